//! Keeps bytes that went bad on the disk out of answers and new files.
//!
//! Segment files are mapped, so the kernel may evict a page and read it again at any moment, unchecked.
//! Checksumming all that a search reads would cost far too much, and is needless while nothing is paged in.
//! So a job runs inside [`checked`], which notes the chunks that it reads. At its end, the disk tells each file's
//! *epoch*, which changes whenever the file's memory may have. The noted chunks that have not been verified in
//! this epoch are verified now. A mismatch is recorded in the [`Guard`], for good, and the job's owner asks the
//! guard before it lets a result out.
//!
//! Whatever a job shares before its end, such as a cache entry, must follow a call of [`verify_reads`]. Then any
//! job that uses it finds the damage recorded too.
//!
//! A read outside any job, as on a helper thread, is verified on the spot. That is safe, but slower.

use std::{
    cell::RefCell,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use tidemark_env::{Disk, disk::Watch};

/// One page, so that verifying pages in nothing that was not read.
pub(crate) const CHUNK_BYTES: usize = 4096;
/// A long job verifies after this many reads. That bounds its notes, and finds a bad page while it is still in
/// memory: read again, it might come back right.
const READS_BETWEEN_CHECKS: usize = 1 << 14;
/// A thread keeps lists of up to this many notes for its next job.
const SPARE_NOTES: usize = 512;
/// Reads are announced to the disk until this many checks in a row have found nothing paged in.
const QUIET_CHECKS: u32 = 16;
/// Page-ins are mostly counted in blocks of 512 bytes, so this is 512 MiB. What was used since that much came in is
/// not asked for again: a system call for each read took a quarter of the CPU.
const RECENT_PAGE_INS: u64 = 1 << 20;
const NEVER: u64 = u64::MAX;

/// Knows whether any of a store's files has been found damaged.
pub struct Guard {
    disk: Arc<dyn Disk>,
    damaged: OnceLock<String>,
    last_page_ins: AtomicU64,
    /// How many more quiet checks would show that the data is in memory.
    unrest: AtomicU32,
}

impl Guard {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, damaged: OnceLock::new(), last_page_ins: NEVER.into(), unrest: 0.into() }
    }

    /// The path of the first such file.
    pub fn damaged(&self) -> Option<&str> {
        self.damaged.get().map(String::as_str)
    }

    /// Brings the files' watches up to date too, which makes it all that their epochs need.
    fn page_ins(&self) -> Option<u64> {
        self.disk.foreign_writes();
        let page_ins = self.disk.page_ins();
        if page_ins == Some(self.last_page_ins.load(Relaxed)) {
            let _ = self.unrest.fetch_update(Relaxed, Relaxed, |unrest| unrest.checked_sub(1));
        } else {
            page_ins.inspect(|&count| self.last_page_ins.store(count, Relaxed));
            self.unrest.store(QUIET_CHECKS, Relaxed);
        }
        page_ins
    }

    pub fn condemn(&self, path: &str) {
        self.damaged.get_or_init(|| path.into());
    }
}

/// A mapped file that ends in the CRC-32 of all before it.
pub struct GuardedFile {
    guard: Arc<Guard>,
    path: String,
    bytes: Bytes,
    watch: Arc<Watch>,
    /// The CRC of all before each chunk, and then of the whole. They come from the pass that checked the file's
    /// own CRC, so they need not be stored.
    checksums: Box<[u32]>,
    /// The epoch in which each chunk was last verified, and that in which all were.
    verified: Box<[AtomicU64]>,
    all_verified: AtomicU64,
}

impl GuardedFile {
    /// Maps a file and reads it through. Nothing, if its checksum does not match.
    pub fn open(guard: &Arc<Guard>, path: &str) -> std::io::Result<Option<Arc<Self>>> {
        let (bytes, watch) = (guard.disk.map(path)?, guard.disk.watch(path)?);
        let epoch = watch.epoch(guard.page_ins()).unwrap_or(NEVER);
        let Some((body, stored)) = bytes.split_last_chunk() else { return Ok(None) };
        let running = body.chunks(CHUNK_BYTES).scan(0, |checksum, chunk| {
            *checksum = extend(*checksum, chunk);
            Some(*checksum)
        });
        let checksums: Box<[u32]> = [0].into_iter().chain(running).collect();
        if checksums.last() != Some(&u32::from_le_bytes(*stored)) {
            return Ok(None);
        }
        let verified = checksums[1..].iter().map(|_| AtomicU64::new(NEVER)).collect();
        let (guard, path, all_verified) = (guard.clone(), path.into(), epoch.into());
        Ok(Some(Arc::new(Self { guard, path, bytes, watch, checksums, verified, all_verified })))
    }

    pub fn path(&self) -> &str {
        &self.path
    }

    /// Unchecked, for a reader that will test the file's own checksum.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Whether somebody has written to the file, as of the disk's last `foreign_writes`.
    pub fn was_written(&self) -> bool {
        self.watch.was_written()
    }

    /// Verifies the whole file as it is in memory, which spares later jobs that work.
    pub fn verify_all(&self) {
        let epoch = self.watch.epoch(self.guard.page_ins());
        self.verify(0..self.verified.len(), epoch);
        self.all_verified.store(epoch.unwrap_or(NEVER), Relaxed);
    }

    /// `epoch` must have been read before this call, so that a page-in during it outdates the result.
    fn verify(&self, chunks: impl Iterator<Item = usize>, epoch: Option<u64>) {
        if epoch == Some(self.all_verified.load(Relaxed)) {
            return;
        }
        let body = &self.bytes[..self.bytes.len() - size_of::<u32>()];
        for chunk in chunks.filter(|&chunk| epoch != Some(self.verified[chunk].load(Relaxed))) {
            let bytes = &body[chunk * CHUNK_BYTES..body.len().min((chunk + 1) * CHUNK_BYTES)];
            if extend(self.checksums[chunk], bytes) != self.checksums[chunk + 1] {
                return self.guard.condemn(&self.path);
            }
            epoch.inspect(|&epoch| self.verified[chunk].store(epoch, Relaxed));
        }
    }

    /// While data is being paged in, asks for `part` early and whole. A fault reads one page, and waits for it.
    #[inline]
    pub(crate) fn read_ahead(&self, part: &[u8]) {
        if self.guard.unrest.load(Relaxed) > 0 && !self.was_just_read(part) {
            self.guard.disk.read_ahead(part);
        }
    }

    /// Whether both ends of `part` were verified so lately that they are most likely still in memory.
    fn was_just_read(&self, part: &[u8]) -> bool {
        let (start, now) = (self.offset_of(part), self.guard.last_page_ins.load(Relaxed));
        let is_recent = |offset: usize| {
            let verified = self.verified.get(offset / CHUNK_BYTES).map_or(NEVER, |epoch| epoch.load(Relaxed));
            verified != NEVER && verified.abs_diff(now) < RECENT_PAGE_INS
        };
        part.is_empty() || (is_recent(start) && is_recent(start + part.len() - 1))
    }

    fn offset_of(&self, part: &[u8]) -> usize {
        part.as_ptr().addr().wrapping_sub(self.bytes.as_ptr().addr())
    }

    /// Notes that this thread's job reads `part`, which lies in the file.
    pub(crate) fn note(self: &Arc<Self>, part: &[u8]) {
        if part.is_empty() {
            return;
        }
        let start = self.offset_of(part);
        let chunks = start / CHUNK_BYTES..(start + part.len()).div_ceil(CHUNK_BYTES).min(self.verified.len());
        if part.len() > CHUNK_BYTES {
            self.read_ahead(part);
        }
        READS.with_borrow_mut(|reads| match reads.jobs {
            0 => self.verify(chunks, None),
            _ => reads.note(self, chunks),
        });
    }
}

fn extend(checksum: u32, bytes: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(checksum);
    hasher.update(bytes);
    hasher.finalize()
}

/// What the job on this thread has read.
struct Reads {
    /// How many calls of [`checked`] are under way.
    jobs: usize,
    files: Vec<FileReads>,
    /// The place in `files` of the last read.
    last: usize,
    since_check: usize,
    /// Emptied lists, which spare the next job their allocation.
    spare: Vec<Vec<Range<u32>>>,
}

struct FileReads {
    file: Arc<GuardedFile>,
    recent: Vec<Range<u32>>,
    /// Chunks of a long job that were verified on the way. It may still be reading them.
    earlier: FixedBitSet,
}

thread_local! {
    static READS: RefCell<Reads> = const { RefCell::new(Reads::NONE) };
}

impl Reads {
    const NONE: Self = Self { jobs: 0, files: Vec::new(), last: 0, since_check: 0, spare: Vec::new() };

    #[inline]
    fn note(&mut self, file: &Arc<GuardedFile>, chunks: Range<usize>) {
        let is_own = |reads: &FileReads| Arc::ptr_eq(&reads.file, file);
        if !self.files.get(self.last).is_some_and(is_own) {
            self.last = self.files.iter().rposition(is_own).unwrap_or_else(|| {
                let (recent, earlier) = (self.spare.pop().unwrap_or_default(), FixedBitSet::new());
                self.files.push(FileReads { file: file.clone(), recent, earlier });
                self.files.len() - 1
            });
        }
        let (recent, chunks) = (&mut self.files[self.last].recent, chunks.start as u32..chunks.end as u32);
        match recent.last_mut() {
            Some(last) if (last.start..=last.end).contains(&chunks.start) => {
                last.end = last.end.max(chunks.end)
            }
            _ => recent.push(chunks),
        }
        self.since_check += 1;
        if self.since_check == READS_BETWEEN_CHECKS {
            self.set_recent_aside();
        }
    }

    #[cold]
    fn set_recent_aside(&mut self) {
        self.verify(false);
        for FileReads { file, recent, earlier } in &mut self.files {
            for chunks in recent.drain(..) {
                earlier.grow(file.verified.len());
                earlier.insert_range(chunks.start as usize..chunks.end as usize);
            }
        }
        self.since_check = 0;
    }

    fn verify(&self, with_earlier: bool) {
        let mut known: Option<(&Arc<Guard>, Option<u64>)> = None;
        for FileReads { file, recent, earlier } in &self.files {
            let same_disk = known.filter(|(guard, _)| Arc::ptr_eq(guard, &file.guard));
            let (_, page_ins) =
                *known.insert(same_disk.unwrap_or_else(|| (&file.guard, file.guard.page_ins())));
            let epoch = file.watch.epoch(page_ins);
            file.verify(recent.iter().cloned().flatten().map(|chunk| chunk as usize), epoch);
            if with_earlier {
                file.verify(earlier.ones(), epoch);
            }
        }
    }
}

/// Runs a job, and then verifies what it read. Ask the [`Guard`] before using its result.
pub fn checked<T>(job: impl FnOnce() -> T) -> T {
    struct Running;
    impl Drop for Running {
        fn drop(&mut self) {
            READS.with_borrow_mut(|reads| {
                reads.verify(true);
                reads.jobs -= 1;
                if reads.jobs == 0 {
                    let lists = reads.files.drain(..).map(|file| file.recent);
                    reads.spare.extend(lists.filter(|list| list.capacity() <= SPARE_NOTES));
                    reads.spare.iter_mut().for_each(Vec::clear);
                    reads.since_check = 0;
                }
            });
        }
    }
    READS.with_borrow_mut(|reads| reads.jobs += 1);
    let _running = Running;
    job()
}

/// Runs a small job within another, and verifies only what it reads itself. So it must note all that it uses.
///
/// While pages are coming in, each [`verify_reads`] goes over all that its job has read. A long job that shares many
/// things makes each of them in here, or its cost would be quadratic.
pub fn checked_apart<T: 'static>(job: impl FnOnce() -> T) -> T {
    struct SetAside(Reads);
    impl Drop for SetAside {
        fn drop(&mut self) {
            READS.with_borrow_mut(|reads| std::mem::swap(reads, &mut self.0));
        }
    }
    let _outer = SetAside(READS.replace(Reads::NONE));
    checked(job)
}

/// Verifies what this thread's job has read so far. Call it before sharing anything made from that.
pub fn verify_reads() {
    READS.with_borrow(|reads| reads.verify(true));
}

/// Stands in for a value that could not be decoded, and that will be thrown away with its job's result.
/// With no damage to blame, that is a bug.
#[cold]
pub fn undecodable<T: Default>(what: &str) -> T {
    verify_reads();
    let is_damaged = |reads: &FileReads| reads.file.guard.damaged().is_some();
    assert!(READS.with_borrow(|reads| reads.files.iter().any(is_damaged)), "a sound {what} can be decoded");
    T::default()
}

#[cfg(test)]
mod tests {
    use tidemark_env::MemoryDisk;

    use super::*;

    #[test]
    fn a_job_apart_verifies_its_own_reads_and_leaves_the_others_to_their_job() {
        let disk = MemoryDisk::new(1);
        let body = vec![7; 2 * CHUNK_BYTES];
        disk.replace("file", &[&body[..], &crc32fast::hash(&body).to_le_bytes()].concat()).unwrap();
        for damaged_chunk in [0, 1] {
            let guard = Arc::new(Guard::new(Arc::new(disk.clone())));
            let mut file = GuardedFile::open(&guard, "file").unwrap().unwrap();
            let spoiled = Arc::get_mut(&mut file).unwrap();
            spoiled.checksums[2 * damaged_chunk] ^= 1;
            spoiled.all_verified = NEVER.into();
            checked(|| {
                file.note(&file.bytes[..1]);
                checked_apart(|| file.note(&file.bytes[CHUNK_BYTES..][..1]));
                assert_eq!(guard.damaged().is_some(), damaged_chunk == 1);
            });
            assert_eq!(guard.damaged(), Some("file"));
        }
    }
}
