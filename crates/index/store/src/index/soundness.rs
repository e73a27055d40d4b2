//! Running jobs so that none of their results rests on a damaged file.

use std::sync::atomic::Ordering::SeqCst;

use tidemark_core::{Index, Level};
use tidemark_requests::ReadError;
use tidemark_segment::{Damaged, Guard};

use super::{IndexStore, files};
use crate::{Store, StoreError, formats::IndexFormat, store::with_index};

/// Runs a job, and throws its result away if any file has been found damaged, by this job or another.
pub fn checked<T>(guard: &Guard, job: impl FnOnce() -> T) -> Result<T, StoreError> {
    ensure_sound(guard)?;
    // While replicas take turns to rebuild, the cluster's level has other words than this store.
    let level = Some(Level::in_force()).filter(|it| it.has_words_of(guard.level)).unwrap_or(guard.level);
    let result = level.apply(|| tidemark_segment::checked(job));
    ensure_sound(guard).map(|()| result)
}

/// As [`checked`], for a job that goes through whole sections.
pub fn checked_in_order<T: 'static>(guard: &Guard, job: impl FnOnce() -> T) -> Result<T, StoreError> {
    checked(guard, || tidemark_segment::checked_in_order(job))
}

fn ensure_sound(guard: &Guard) -> Result<(), StoreError> {
    let Some(path) = guard.damaged() else { return Ok(()) };
    Err(match guard.failed_read() {
        Some(error) => StoreError::FailedRead { file: path.into(), cause: error.to_string() },
        None => StoreError::damaged(path)(Damaged::Checksum),
    })
}

impl Store {
    /// Fails once any read has met damage. From then on the store answers, applies and saves nothing.
    pub fn ensure_sound(&self) -> Result<(), StoreError> {
        ensure_sound(&self.guard)
    }

    pub(crate) fn checked<T>(&self, job: impl FnOnce() -> T) -> Result<T, StoreError> {
        self.verify_written_files();
        checked(&self.guard, job)
    }

    /// The refusal sends the gateway to another replica.
    pub(crate) fn answer<T>(&self, job: impl FnOnce() -> Result<T, ReadError>) -> Result<T, ReadError> {
        self.checked(job).map_err(|error| ReadError::Unsound(error.to_string()))?
    }

    /// A job would notice a write at its end, but nonsense or a shortened file might stop the process first.
    fn verify_written_files(&self) {
        let writes = self.disk.foreign_writes();
        if self.verified_writes.load(SeqCst) < writes {
            let _verifying = self.verifying_writes.lock();
            if self.verified_writes.load(SeqCst) < writes {
                for index in Index::ALL {
                    with_index!(self, index, |store| store.verify_written_files());
                }
                self.verified_writes.store(writes, SeqCst);
            }
        }
    }
}

impl<F: IndexFormat> IndexStore<F> {
    fn verify_written_files(&self) {
        let snapshot = self.snapshot.load_full();
        let mapped = snapshot.segments.iter().filter_map(|segment| segment.mapped.as_ref());
        for path in mapped.filter(|file| file.was_written()).map(|file| file.path()) {
            // A merge may have removed the file by now. Other failures are left to the job's own check.
            if let Ok(Err(StoreError::Damaged { .. })) =
                self.disk.open(path).map(|file| files::verify(path, &*file))
            {
                self.guard.condemn(path);
            }
        }
    }

    /// Verifies a saved file on the device, and what is in memory of it.
    pub fn scrub(&self, path: &str) -> Result<(), StoreError> {
        if let Some(file) = self.open_saved(path)? {
            files::verify_on_device(path, &*file)?;
        }
        // This follows the closing, which begins an epoch in which searches would otherwise verify what they read.
        self.snapshot.load_full().mapped(path).map(|file| file.verify_cached());
        ensure_sound(&self.guard)
    }
}
