//! One mapped file, and what is known to be sound in it.

use std::{
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use tidemark_env::disk::{Uncached, Watch, cached_parts};

use super::{
    BLOCK_BYTES, Guard, NEVER,
    checksums::Checksums,
    favouring::Needs,
    locking::Window,
    marks::Marks,
    paging::{LastUses, PAGE_BYTES, WINDOW_BYTES},
    trust::TrustedWindows,
    witnessing::Witnessed,
};
use crate::prefetch;

/// Scattered blocks are asked for this many turns before they are verified.
const AHEAD: usize = 4;

/// A mapped file that ends in the CRC-32 of all before it.
pub struct GuardedFile {
    pub(super) guard: Arc<Guard>,
    /// By this, a job finds its notes on the file quickly. Two open files seldom share one.
    pub(super) number: u8,
    pub(super) trusted: TrustedWindows,
    pub(super) uncached: Option<Uncached>,
    pub(super) last_uses: LastUses,
    pub(super) windows: Box<[Window]>,
    pub(super) needs: Needs,
    /// It comes before `bytes`, whose drop must be the one that frees a removed file.
    pub(super) witnessed: Witnessed,
    path: String,
    bytes: Bytes,
    watch: Arc<Watch>,
    checksums: Checksums,
    /// The epoch in which all blocks were verified.
    all_verified: AtomicU64,
    marks: Marks,
}

pub(super) fn blocks_of(bytes: Range<usize>) -> Range<usize> {
    bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES)
}

impl GuardedFile {
    /// Maps a file, and reads only its checksums. Nothing, if those are damaged.
    pub fn open(guard: &Arc<Guard>, path: &str) -> io::Result<Option<Arc<Self>>> {
        // The watch comes last, or it would count these two openings as another program's.
        let (bytes, uncached) = (guard.disk.map(path)?, guard.disk.open_uncached(path));
        let watch = guard.disk.watch(path)?;
        let Some(checksums) = Checksums::of(&bytes, |part| guard.disk.read_ahead(part)) else {
            return Ok(None);
        };
        let file = Arc::new(Self {
            guard: guard.clone(),
            number: guard.opened_files.fetch_add(1, Relaxed) as u8,
            trusted: TrustedWindows::new(bytes.len()),
            uncached,
            last_uses: LastUses::new(bytes.len()),
            windows: (0..bytes.len().div_ceil(WINDOW_BYTES)).map(|_| Window::default()).collect(),
            needs: Needs::new(bytes.len()),
            witnessed: Witnessed::new(bytes.len()),
            path: path.into(),
            bytes,
            watch,
            marks: Marks::new(checksums.blocks()),
            checksums,
            all_verified: NEVER.into(),
        });
        guard.trust.add(&file);
        if file.uncached.is_some() {
            guard.opened.lock().push(Arc::downgrade(&file));
        }
        Ok(Some(file))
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

    #[inline]
    pub(super) fn range_of(&self, part: &[u8]) -> Range<usize> {
        let start = part.as_ptr().addr().wrapping_sub(self.bytes.as_ptr().addr());
        start..start + part.len()
    }

    /// Where some blocks lie. The file's own checksum is in none.
    pub(super) fn bytes_of(&self, blocks: &Range<usize>) -> Range<usize> {
        let end = (blocks.end * BLOCK_BYTES).min(self.bytes.len() - size_of::<u32>());
        (blocks.start * BLOCK_BYTES).min(end)..end
    }

    pub(super) fn blocks(&self) -> usize {
        self.checksums.blocks()
    }

    /// Empty, past the end of the file.
    pub(super) fn window_bytes(&self, number: usize) -> &[u8] {
        self.bytes.chunks(WINDOW_BYTES).nth(number).unwrap_or_default()
    }

    pub(super) fn window_range(&self, number: usize) -> Range<usize> {
        number * WINDOW_BYTES..self.bytes.len().min((number + 1) * WINDOW_BYTES)
    }

    pub(super) fn blocks_of_window(&self, window: usize) -> Range<usize> {
        let blocks = blocks_of(window * WINDOW_BYTES..(window + 1) * WINDOW_BYTES);
        blocks.start.min(self.blocks())..blocks.end.min(self.blocks())
    }

    /// Where the file stores a block's checksum.
    pub(super) fn offset_of_checksum(&self, block: usize) -> Option<usize> {
        self.checksums.stored_before(block).map(|stored| self.range_of(stored).start)
    }

    /// How often other programs have used the file. Nothing, while one may be using it.
    pub(super) fn foreign_uses(&self) -> Option<u64> {
        self.watch.epoch(Some(0))
    }

    pub(super) fn epoch(&self, page_ins: Option<u64>) -> Option<u64> {
        self.watch.epoch(page_ins)
    }

    pub(super) fn is_verified(&self, epoch: Option<u64>) -> bool {
        epoch == Some(self.all_verified.load(Relaxed))
    }

    /// Verifies the parts of the file that are in memory, and reads no others. Returns whether that was all of it,
    /// which spares later jobs the work.
    pub fn verify_cached(&self) -> bool {
        let epoch = self.epoch(self.guard.page_ins());
        let mut is_whole = true;
        for (_, window) in by_window(&(0..self.blocks())) {
            is_whole &= self.verify_if_cached(window);
        }
        if is_whole {
            self.all_verified.store(epoch.unwrap_or(NEVER), Relaxed);
            self.guard.trust.note_news();
        }
        is_whole
    }

    /// Calls [`Self::verify_cached`], unless the whole file is known to be sound.
    fn verify_cached_if_doubted(&self) {
        if !self.is_verified(self.epoch(self.guard.page_ins())) {
            self.verify_cached();
        }
    }

    /// The same, once the jobs of this epoch have spent as long on looking up marks as that call would take.
    pub fn verify_cached_if_due(&self) {
        if self.marks.have_cost_a_pass() {
            self.verify_cached_if_doubted();
        }
    }

    /// Verifies the whole file, unless it is in memory and known to be sound. A bad sector is an error here, where
    /// through the mapping it would be a signal.
    pub fn verify_before_use(&self) -> io::Result<()> {
        self.verify_cached_if_doubted();
        by_window(&(0..self.blocks()))
            .filter(|(_, window)| !self.is_cached(self.bytes_of(window)))
            .try_for_each(|(_, window)| self.verify_on_device(window))
    }

    /// For a window that may have been evicted since it was used. It is not brought in again.
    pub(super) fn verify_window(&self, blocks: Range<usize>) {
        if !self.is_trusted(blocks.start * BLOCK_BYTES / WINDOW_BYTES, self.foreign_uses())
            && !self.verify_if_cached(blocks.clone())
            && self.verify_on_device(blocks.clone()).is_err()
        {
            self.verify_in_place(blocks);
        }
    }

    /// Verifies runs of blocks in place. `epoch` must have been read before this call, so that a page-in during it
    /// outdates the result.
    pub(super) fn verify(&self, runs: &[Range<usize>], epoch: Option<u64>) {
        // Where memory is short, no epoch lasts.
        let epoch = epoch.filter(|_| !self.guard.is_memory_short());
        let lacking = epoch.map(|epoch| self.marks.lacking(runs, epoch));
        let runs = lacking.as_deref().unwrap_or(runs);
        if self.guard.is_paging() {
            // A job may note more than it reads, so these need not be in memory.
            let long = runs.iter().map(|run| self.bytes_of(run)).filter(|range| range.len() > 2 * PAGE_BYTES);
            long.for_each(|range| self.guard.disk.read_ahead(&self.bytes[range]));
        }
        let ask_for = |run: &Range<usize>| {
            self.checksums.prefetch(run.start);
            self.bytes[self.bytes_of(run)].iter().step_by(64).take(32).for_each(|line| prefetch(line));
        };
        let mut ahead = runs.iter();
        ahead.by_ref().take(AHEAD).for_each(ask_for);
        for run in runs {
            ahead.next().map(ask_for);
            // A mark follows the verdict, so a job that relies on it finds any damage recorded.
            if self.verify_in_place(run.clone()) {
                epoch.inspect(|&epoch| self.marks.add(run, epoch));
            }
        }
        if !runs.is_empty() {
            let blocks: usize = runs.iter().map(Range::len).sum();
            self.guard.busy.verified_bytes.fetch_add((blocks * BLOCK_BYTES) as u64, Relaxed);
        }
    }

    /// Condemns the file unless `bytes` are what these blocks should hold.
    pub(super) fn judge(&self, blocks: Range<usize>, bytes: &[u8]) -> bool {
        let is_sound = self.checksums.agree(blocks, bytes);
        if !is_sound {
            self.guard.condemn(&self.path);
        }
        is_sound
    }

    pub(super) fn verify_in_place(&self, blocks: Range<usize>) -> bool {
        self.judge(blocks.clone(), &self.bytes[self.bytes_of(&blocks)])
    }

    /// Where the file cannot be read past the cache, all of it counts as cached, and is read ahead instead.
    fn cached_parts(&self, range: Range<usize>) -> Vec<Range<usize>> {
        let part = &self.bytes[range];
        if self.uncached.is_some() {
            return cached_parts(part);
        }
        self.guard.disk.read_ahead(part);
        Vec::from_iter(Some(0..part.len()))
    }

    pub(super) fn is_cached(&self, range: Range<usize>) -> bool {
        self.cached_parts(range.clone()).iter().map(Range::len).sum::<usize>() == range.len()
    }

    /// Verifies those of the blocks that are in memory, and returns whether all were, and sound.
    fn verify_if_cached(&self, blocks: Range<usize>) -> bool {
        self.bytes_of(&blocks).len()
            == self.verified_cached_parts(blocks).iter().map(Range::len).sum::<usize>()
    }

    /// The same, but returns where the sound ones lie.
    pub(super) fn verified_cached_parts(&self, blocks: Range<usize>) -> Vec<Range<usize>> {
        let range = self.bytes_of(&blocks);
        let parts = self
            .cached_parts(range.clone())
            .into_iter()
            .map(|part| range.start + part.start..range.start + part.end);
        parts.filter(|part| self.verify_in_place(blocks_of(part.clone()))).collect()
    }

    fn verify_on_device(&self, blocks: Range<usize>) -> io::Result<()> {
        if let Some(file) = &self.uncached {
            self.judge(blocks.clone(), &Uncached::read_all(&[(file, self.bytes_of(&blocks))])?[0]);
        }
        Ok(())
    }
}

/// The windows of a run of blocks, each with its part of the run.
#[inline]
pub(super) fn by_window(run: &Range<usize>) -> impl Iterator<Item = (usize, Range<usize>)> {
    const BLOCKS: usize = WINDOW_BYTES / BLOCK_BYTES;
    (run.start / BLOCKS..run.end.div_ceil(BLOCKS))
        .map(|number| (number, run.start.max(number * BLOCKS)..run.end.min((number + 1) * BLOCKS)))
}

/// Each file with the number of each of its windows.
pub(super) fn windows_of(files: &[Arc<GuardedFile>]) -> impl Iterator<Item = (&GuardedFile, usize)> + Clone {
    files.iter().flat_map(|file| (0..file.windows.len()).map(move |number| (&**file, number)))
}
