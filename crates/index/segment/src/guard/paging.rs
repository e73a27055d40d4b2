//! Reading files that do not fit in memory, with few and overlapped reads of the disk.
//!
//! A fault reads one page and waits for it. So while data is being paged in, what a job is about to read is asked for
//! early. Rows that are seldom wanted twice are read past the cache, so that they push nothing out of it.

use std::{
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use tidemark_env::disk::{HUGE_PAGE_BYTES, Uncached, cached_parts};

use super::{GuardedFile, file::blocks_of, reads};

pub(super) const PAGE_BYTES: usize = 4096;
/// Passes over a file read this much at a time, and a search that waits behind it loses under a millisecond. It is also
/// what is locked together, and locking less would split the huge pages.
pub(super) const WINDOW_BYTES: usize = HUGE_PAGE_BYTES;
/// A tick of the clock, in page-ins, which are mostly counted in blocks of 512 bytes: 32 MiB.
pub(super) const TICK_PAGE_INS: u64 = 1 << 16;
/// A page that was used within this many ticks is not asked for: a system call for each read took a quarter of the CPU.
const LIKELY_CACHED_TICKS: u8 = 8;
/// A row whose page is wanted twice within this many ticks is let into the cache. So popular rows stay there.
const POPULAR_TICKS: u8 = 1;

/// The tick at which each page was last wanted while data was being paged in, or 0.
pub(super) struct LastUses {
    pages: usize,
    ticks: OnceLock<Box<[AtomicU8]>>,
}

impl LastUses {
    pub fn new(bytes: usize) -> Self {
        Self { pages: bytes / PAGE_BYTES + 1, ticks: OnceLock::new() }
    }
}

impl GuardedFile {
    /// Notes a use of the page at `offset`, and returns how many ticks ago the last one was.
    fn use_page(&self, offset: usize) -> u8 {
        let LastUses { pages, ticks } = &self.last_uses;
        let last =
            &ticks.get_or_init(|| (0..*pages).map(|_| AtomicU8::new(0)).collect())[offset / PAGE_BYTES];
        let now = self.guard.tick.load(Relaxed).max(1);
        let before = last.load(Relaxed);
        if before != now {
            last.store(now, Relaxed);
        }
        if before == 0 { u8::MAX } else { now.wrapping_sub(before) }
    }

    /// While data is being paged in, asks for `part` early and whole.
    #[inline]
    pub(crate) fn read_ahead(&self, part: &[u8]) {
        if self.guard.is_paging() && !part.is_empty() {
            self.read_ahead_unless_recent(part);
        }
    }

    fn read_ahead_unless_recent(&self, part: &[u8]) {
        let Range { start, end } = self.range_of(part);
        let is_in_memory = |window| self.is_locked(window) || self.witnessed.was_whole(window);
        if (start / WINDOW_BYTES..end.div_ceil(WINDOW_BYTES)).all(is_in_memory) {
            return;
        }
        let mut age = self.use_page(start);
        if (end - 1) / PAGE_BYTES != start / PAGE_BYTES {
            age = age.max(self.use_page(end - 1));
        }
        if age >= LIKELY_CACHED_TICKS {
            self.guard.disk.read_ahead(part);
        }
    }

    /// Asks for the window of this number, if the file has one. Where memory is short, returns the parts that were
    /// not in it.
    pub(super) fn read_window(&self, number: usize) -> Vec<Range<usize>> {
        let Some(window) = self.bytes().chunks(WINDOW_BYTES).nth(number) else { return Vec::new() };
        let (start, mut absent) = (number * WINDOW_BYTES, Vec::new());
        if self.guard.is_memory_short() {
            let mut from = 0;
            for cached in cached_parts(window).into_iter().chain(Some(window.len()..window.len())) {
                absent.extend((from < cached.start).then_some(start + from..start + cached.start));
                from = cached.end;
            }
        }
        self.guard.disk.read_ahead(window);
        absent
    }

    pub(super) fn evict(&self, part: Range<usize>) {
        if let Some(file) = &self.uncached {
            // SAFETY: only a real disk opens files for reads past the cache, and its bytes are a mapping of the file.
            unsafe { file.evict(part.start, &self.bytes()[part]) };
        }
    }

    /// Brings a part of the file into memory in long reads, ahead of the searches that will want it.
    pub(crate) fn warm(&self, part: &[u8]) {
        for window in part.chunks(WINDOW_BYTES) {
            self.guard.disk.read_ahead(window);
            // Waiting for each keeps the disk's queue short.
            std::hint::black_box(window.last().copied());
        }
    }

    /// Whether `part` should be read past the cache. If not, it is on its way.
    #[inline]
    fn is_better_uncached(&self, part: &[u8]) -> bool {
        let range = self.range_of(part);
        if self.uncached.is_none() || part.is_empty() || !self.guard.is_memory_short() {
            self.read_ahead(part);
            return false;
        } else if self.is_locked(range.start / WINDOW_BYTES) || self.is_cached(range.clone()) {
            return false;
        }
        self.count_use(&blocks_of(range.clone()), 1);
        let is_popular = self.use_page(range.start) < POPULAR_TICKS;
        if is_popular {
            self.guard.disk.read_ahead(part);
        }
        !is_popular
    }
}

/// Verified copies of those of `parts` that are not in memory, each with its place among them. The caller reads the
/// others in place.
pub(crate) fn read_uncached<'a>(
    parts: impl Iterator<Item = (usize, &'a Arc<GuardedFile>, &'a [u8])>,
) -> Vec<(usize, Bytes)> {
    let absent = Vec::from_iter(parts.filter(|(_, file, part)| file.is_better_uncached(part)));
    if absent.is_empty() {
        return Vec::new();
    }
    let wanted = Vec::from_iter(absent.iter().map(|(_, file, part)| {
        (file.uncached.as_ref().expect("it was looked at"), file.bytes_of(&blocks_of(file.range_of(part))))
    }));
    let Ok(copies) = Uncached::read_all(&wanted) else {
        absent.iter().for_each(|(_, file, part)| file.guard.disk.read_ahead(part));
        return Vec::new();
    };
    let verified =
        absent.into_iter().zip(wanted).zip(copies).map(|(((place, file, part), (_, read)), copy)| {
            if !file.judge(blocks_of(read.clone()), &copy) {
                reads::involve(file);
            }
            let start = file.range_of(part).start - read.start;
            (place, copy.slice(start..start + part.len()))
        });
    verified.collect()
}
