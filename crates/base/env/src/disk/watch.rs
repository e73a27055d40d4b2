//! Noticing when the memory of a mapped file may have changed.
//!
//! A mapped page changes in two ways: it is evicted and read from the disk again, or somebody writes to the
//! file. The kernel counts this process's reads of the disk. Any other reader or writer has to open the file,
//! which inotify reports.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

/// Who else has used one file, as of the last [`super::Disk::foreign_writes`].
#[derive(Default)]
pub struct Watch {
    uses: AtomicU64,
    is_exposed: AtomicBool,
    was_written: AtomicBool,
}

impl Watch {
    /// While this stays the same, so does the file's memory. Nothing, if it may change at any moment.
    pub fn epoch(&self, page_ins: Option<u64>) -> Option<u64> {
        let uses = self.uses.load(SeqCst);
        (!self.is_exposed.load(SeqCst)).then_some(page_ins? + uses)
    }

    pub fn was_written(&self) -> bool {
        self.was_written.load(SeqCst)
    }

    pub(super) fn note_write(&self) {
        self.was_written.store(true, SeqCst);
        self.uses.fetch_add(1, SeqCst);
    }

    /// For a file that cannot be watched.
    fn exposed() -> Self {
        Self { is_exposed: true.into(), ..Self::default() }
    }
}

pub(super) use system::Watcher;

#[cfg(target_os = "linux")]
mod system {
    use std::{
        collections::BTreeMap,
        mem::MaybeUninit,
        os::fd::OwnedFd,
        path::Path,
        sync::{Arc, OnceLock, Weak},
    };

    use parking_lot::Mutex;
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

    use super::*;

    #[derive(Default)]
    pub struct Watcher {
        /// Made for the first watch, since a user may have only 128 of them.
        queue: OnceLock<OwnedFd>,
        /// By watch descriptor. The kernel ends a watch when its file is gone.
        watches: Mutex<BTreeMap<i32, Weak<Watch>>>,
        /// Set while events have left the queue and have not reached their watches.
        is_draining: AtomicBool,
        writes: AtomicU64,
        uses: AtomicU64,
    }

    impl Watcher {
        pub fn watch(&self, path: &Path) -> Arc<Watch> {
            self.try_watch(path).unwrap_or_else(|error| {
                tracing::warn!(%error, ?path, "inotify refused this file, so every read of it is checksummed");
                Arc::new(Watch::exposed())
            })
        }

        fn try_watch(&self, path: &Path) -> rustix::io::Result<Arc<Watch>> {
            let mut watches = self.watches.lock();
            let queue = match self.queue.get() {
                Some(queue) => queue,
                None => {
                    let queue = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
                    self.queue.get_or_init(|| queue)
                }
            };
            self.drain(queue, &mut watches);
            let wanted = WatchFlags::OPEN | WatchFlags::ACCESS | WatchFlags::MODIFY | WatchFlags::CLOSE;
            let known = watches.entry(inotify::add_watch(queue, path, wanted)?).or_default();
            let watch = known.upgrade().unwrap_or_default();
            *known = Arc::downgrade(&watch);
            Ok(watch)
        }

        /// Takes no lock unless there is news, so that searches never wait for one another here.
        pub fn foreign_writes(&self) -> u64 {
            if let Some(queue) = self.queue.get()
                && (rustix::io::ioctl_fionread(queue) != Ok(0) || self.is_draining.load(SeqCst))
            {
                self.drain(queue, &mut self.watches.lock());
            }
            self.writes.load(SeqCst)
        }

        pub fn foreign_uses(&self) -> u64 {
            self.uses.load(SeqCst)
        }

        fn drain(&self, queue: &OwnedFd, watches: &mut BTreeMap<i32, Weak<Watch>>) {
            self.is_draining.store(true, SeqCst);
            let mut buffer = [MaybeUninit::uninit(); 4096];
            let mut events = inotify::Reader::new(queue, &mut buffer);
            while let Ok(event) = events.next() {
                if event.events().contains(ReadFlags::QUEUE_OVERFLOW) {
                    let all = watches.values().filter_map(Weak::upgrade);
                    all.for_each(|watch| self.note(&watch, ReadFlags::MODIFY));
                } else if event.events().contains(ReadFlags::IGNORED) {
                    watches.remove(&event.wd());
                } else if let Some(watch) = watches.get(&event.wd()).and_then(Weak::upgrade) {
                    self.note(&watch, event.events());
                }
            }
            self.is_draining.store(false, SeqCst);
        }

        /// A read or write is reported only once it is over, so a file counts as exposed from an open to the
        /// next close. Opens cannot be counted, since the kernel folds like events into one.
        fn note(&self, watch: &Watch, event: ReadFlags) {
            watch.uses.fetch_add(1, SeqCst);
            if event.contains(ReadFlags::MODIFY) {
                watch.note_write();
                self.writes.fetch_add(1, SeqCst);
            } else if !event.contains(ReadFlags::ACCESS) {
                watch.is_exposed.store(event.contains(ReadFlags::OPEN), SeqCst);
            }
            self.uses.fetch_add(1, SeqCst);
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    use std::{path::Path, sync::Arc};

    use super::*;

    #[derive(Default)]
    pub struct Watcher(());

    impl Watcher {
        pub fn watch(&self, _: &Path) -> Arc<Watch> {
            Arc::new(Watch::exposed())
        }

        pub fn foreign_writes(&self) -> u64 {
            0
        }

        pub fn foreign_uses(&self) -> u64 {
            0
        }
    }
}
