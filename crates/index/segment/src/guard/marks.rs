//! Which blocks of a file have been verified in the present epoch.

use std::{
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;

use super::{BLOCK_BYTES, paging::PAGE_BYTES};
use crate::prefetch;

const BLOCKS: usize = PAGE_BYTES / BLOCK_BYTES;
/// Looking up one mark takes about as long as verifying this much of a file in one pass.
const BYTES_WORTH_A_LOOK: usize = 256;

pub(super) struct Marks {
    pages: usize,
    /// For each page: an epoch, and below it a bit for each block. Made when the file is first doubted.
    stamps: OnceLock<Box<[AtomicU64]>>,
    /// An epoch, and how many runs have been looked up in it.
    looks: Mutex<(u64, usize)>,
}

/// The pages of a run, each with those of its blocks that are in the run.
fn by_page(run: &Range<usize>) -> impl Iterator<Item = (usize, Range<usize>, u64)> {
    (run.start / BLOCKS..run.end.div_ceil(BLOCKS)).map(|page| {
        let blocks = run.start.max(page * BLOCKS)..run.end.min((page + 1) * BLOCKS);
        let bits = ((1 << blocks.len()) - 1) << (blocks.start % BLOCKS);
        (page, blocks, bits)
    })
}

/// The bits of a stamp, if it is of this epoch.
fn bits_in(stamp: &AtomicU64, epoch: u64) -> u64 {
    Some(stamp.load(Relaxed) ^ epoch << BLOCKS).filter(|bits| bits >> BLOCKS == 0).unwrap_or(0)
}

impl Marks {
    pub fn new(blocks: usize) -> Self {
        Self { pages: blocks.div_ceil(BLOCKS), stamps: OnceLock::new(), looks: Mutex::default() }
    }

    fn stamps(&self) -> &[AtomicU64] {
        self.stamps.get_or_init(|| (0..self.pages).map(|_| AtomicU64::new(0)).collect())
    }

    /// The parts of these runs that have no marks of this epoch.
    pub fn lacking(&self, runs: &[Range<usize>], epoch: u64) -> Vec<Range<usize>> {
        let mut looks = self.looks.lock();
        *looks = (epoch, runs.len() + if looks.0 == epoch { looks.1 } else { 0 });
        drop(looks);
        let (stamps, mut lacking) = (self.stamps(), Vec::<Range<usize>>::new());
        runs.iter().for_each(|run| prefetch(stamps.as_ptr().wrapping_add(run.start / BLOCKS)));
        for (page, blocks, bits) in runs.iter().flat_map(by_page) {
            if bits_in(&stamps[page], epoch) & bits != bits {
                match lacking.last_mut() {
                    Some(last) if last.end == blocks.start => last.end = blocks.end,
                    _ => lacking.push(blocks),
                }
            }
        }
        lacking
    }

    /// Of two threads that mark one page at once, one may lose its marks. That only costs time.
    pub fn add(&self, run: &Range<usize>, epoch: u64) {
        for (page, _, bits) in by_page(run) {
            let stamp = &self.stamps()[page];
            stamp.store(epoch << BLOCKS | bits_in(stamp, epoch) | bits, Relaxed);
        }
    }

    /// Whether one epoch has spent as much on looking up marks as a pass over the file costs. The count then starts again.
    pub fn have_cost_a_pass(&self) -> bool {
        let (_, looks) = &mut *self.looks.lock();
        let is_due = *looks * BYTES_WORTH_A_LOOK > self.pages * PAGE_BYTES;
        if is_due {
            *looks = 0;
        }
        is_due
    }
}
