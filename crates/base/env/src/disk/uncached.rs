//! Reading many small parts of mapped files from the device at once, and leaving the cache as it is.
//!
//! A page that comes in through the cache must be allocated, mapped and later evicted, and it pushes out one that
//! is wanted more often. These reads take a third as much CPU, and one system call starts them all. They use Linux's
//! older asynchronous calls, because containers often forbid io_uring. See journal/larger-than-memory.md.

use std::{fs, io, ops::Range, path::Path};

use bytes::Bytes;

use super::{Witness, page_ins::excused};

/// A mapped file, open for reads past the cache.
pub struct Uncached(Option<fs::File>);

impl Uncached {
    /// Nothing, if the system or the file system has no such reads.
    pub(super) fn open(path: &Path) -> Option<Self> {
        system::open(path).map(|file| Self(Some(file)))
    }

    /// Drops whole pages from the cache. `mapped` is where the file's bytes from `offset` on are mapped.
    ///
    /// # Safety
    ///
    /// `mapped` must lie in a mapping of a file. Other memory would be zeroed.
    pub unsafe fn evict(&self, offset: usize, mapped: &[u8]) {
        #[cfg(target_os = "linux")]
        if let Some((file, length)) = self.0.as_ref().zip(std::num::NonZero::new(mapped.len() as u64)) {
            use rustix::{fs, mm};
            // SAFETY: the mapping is of a file, so its pages come back as they were.
            let _ = unsafe {
                mm::madvise(mapped.as_ptr().cast_mut().cast(), mapped.len(), mm::Advice::LinuxDontNeed)
            };
            let _ = fs::fadvise(file, offset as u64, Some(length), fs::Advice::DontNeed);
        }
    }

    /// Caches the huge page at `offset` as one, if none of it is cached and the system can. It waits for the read.
    pub fn read_huge_page(&self, offset: usize) {
        // The mapping must not last: in one with this advice, the kernel may read missing pages by itself, uncounted.
        #[cfg(target_os = "linux")]
        if let Some(file) = &self.0 {
            use memmap2::{Advice, MmapOptions};
            // SAFETY: its bytes are never read.
            let mapping =
                unsafe { MmapOptions::new().offset(offset as u64).len(super::HUGE_PAGE_BYTES).map(file) };
            // Without the first advice, the kernel would read the next huge page too.
            let advice = [Advice::Random, Advice::HugePage, Advice::PopulateRead];
            if rustix::param::page_size() == 4096 {
                let _ = mapping.and_then(|mapping| advice.into_iter().try_for_each(|it| mapping.advise(it)));
            }
        }
    }

    /// Tells the system that these cached huge pages are in use, so that it evicts others first.
    pub fn report_uses(&self, parts: impl Iterator<Item = Range<usize>>) {
        if let Some(file) = &self.0 {
            let _ = super::ranking::report_uses(file, parts);
        }
    }

    /// Nothing, where the system has no witnesses.
    pub fn witness(&self) -> Option<Witness> {
        Witness::of(self.0.as_ref()?)
    }

    /// Each of these ranges, in order. No read counts as a page-in.
    pub fn read_all(parts: &[(&Self, Range<usize>)]) -> io::Result<Vec<Bytes>> {
        let files = parts.iter().map(|(file, range)| (file.0.as_ref().expect("it is open"), range.clone()));
        excused(|| system::read_all(&Vec::from_iter(files)))
    }
}

impl Drop for Uncached {
    /// Closing a removed file may free its blocks, which may read the disk.
    fn drop(&mut self) {
        excused(|| self.0 = None);
    }
}

#[cfg(all(target_os = "linux", target_endian = "little"))]
mod system {
    use std::os::{fd::AsRawFd, unix::fs::OpenOptionsExt};

    use parking_lot::Mutex;

    use super::*;

    /// Reads must be of whole blocks, into memory that is aligned like them. No device has larger ones.
    const BLOCK_BYTES: usize = 4096;
    /// The most reads that one thread has under way.
    const DEPTH: usize = 128;

    /// Closing a queue takes tens of milliseconds, so each is kept for the next caller.
    static IDLE_QUEUES: Mutex<Vec<libc::c_ulong>> = Mutex::new(Vec::new());

    /// The kernel's `iocb`. All zeros is a plain read.
    #[derive(Default)]
    #[repr(C)]
    struct Request {
        place: u64,
        key_and_flags: u64,
        operation_and_priority: u32,
        file: u32,
        buffer: u64,
        length: u64,
        offset: u64,
        unused: [u64; 2],
    }

    /// The kernel's `io_event`.
    #[derive(Clone, Copy, Default)]
    #[repr(C)]
    struct Completion {
        place: u64,
        request: u64,
        result: i64,
        unused: i64,
    }

    fn take_queue() -> io::Result<libc::c_ulong> {
        let mut queue = IDLE_QUEUES.lock().pop().unwrap_or(0);
        // SAFETY: the call only fills in `queue`.
        if queue == 0 && unsafe { libc::syscall(libc::SYS_io_setup, DEPTH, &raw mut queue) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(queue)
    }

    pub fn open(path: &Path) -> Option<fs::File> {
        let queue = take_queue().ok()?;
        IDLE_QUEUES.lock().push(queue);
        fs::OpenOptions::new().read(true).custom_flags(libc::O_DIRECT).open(path).ok()
    }

    pub fn read_all(parts: &[(&fs::File, Range<usize>)]) -> io::Result<Vec<Bytes>> {
        let blocks = |range: &Range<usize>| {
            range.start / BLOCK_BYTES * BLOCK_BYTES..range.end.next_multiple_of(BLOCK_BYTES)
        };
        let mut buffer = vec![0; BLOCK_BYTES + parts.iter().map(|part| blocks(&part.1).len()).sum::<usize>()];
        let base = buffer.as_mut_ptr();
        let mut next = base.align_offset(BLOCK_BYTES);
        let (mut requests, mut wanted) = (Vec::new(), Vec::new());
        for (place, (file, range)) in (0..).zip(parts) {
            let blocks = blocks(range);
            requests.push(Request {
                place,
                file: file.as_raw_fd() as u32,
                buffer: base.wrapping_add(next).expose_provenance() as u64,
                length: blocks.len() as u64,
                offset: blocks.start as u64,
                ..Request::default()
            });
            wanted.push(next + range.start - blocks.start..next + range.end - blocks.start);
            next += blocks.len();
        }
        let queue = take_queue()?;
        let needed = |place: usize| parts[place].1.end - blocks(&parts[place].1).start;
        // SAFETY: each request has a stretch of `buffer` to itself.
        let outcome = requests.chunks_mut(DEPTH).try_for_each(|some| unsafe { run(queue, some, needed) });
        IDLE_QUEUES.lock().push(queue);
        let buffer = Bytes::from(buffer);
        outcome.map(|()| wanted.into_iter().map(|range| buffer.slice(range)).collect())
    }

    /// Returns only when every read that it started has ended.
    ///
    /// # Safety
    ///
    /// The requests' buffers must be the caller's to write.
    unsafe fn run(
        queue: libc::c_ulong,
        requests: &mut [Request],
        needed: impl Fn(usize) -> usize,
    ) -> io::Result<()> {
        let pointers = Vec::from_iter(requests.iter_mut().map(std::ptr::from_mut));
        // SAFETY: the requests and their buffers outlive the reads.
        let started = unsafe { libc::syscall(libc::SYS_io_submit, queue, pointers.len(), pointers.as_ptr()) };
        let mut left = usize::try_from(started).map_err(|_| io::Error::last_os_error())?;
        let mut outcome = if left == requests.len() { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) };
        let mut completions = [Completion::default(); DEPTH];
        while left > 0 {
            let (into, no_limit) = (completions.as_mut_ptr(), std::ptr::null::<libc::timespec>());
            // SAFETY: there is room for `left` completions.
            let ended = unsafe { libc::syscall(libc::SYS_io_getevents, queue, left, left, into, no_limit) };
            let Ok(ended) = usize::try_from(ended) else {
                if io::Error::last_os_error().kind() != io::ErrorKind::Interrupted {
                    // The kernel may still write to the buffers, so not even a panic may free them.
                    std::process::abort();
                }
                continue;
            };
            for &Completion { place, result, .. } in &completions[..ended] {
                match usize::try_from(result) {
                    Err(_) => outcome = Err(io::Error::from_raw_os_error(-result as i32)),
                    Ok(read) if read < needed(place as usize) => {
                        outcome = Err(io::ErrorKind::UnexpectedEof.into())
                    }
                    Ok(_) => {}
                }
            }
            left -= ended;
        }
        outcome
    }
}

#[cfg(not(all(target_os = "linux", target_endian = "little")))]
mod system {
    use super::*;

    pub fn open(_: &Path) -> Option<fs::File> {
        None
    }

    pub fn read_all(_: &[(&fs::File, Range<usize>)]) -> io::Result<Vec<Bytes>> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
