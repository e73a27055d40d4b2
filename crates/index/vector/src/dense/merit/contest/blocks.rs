//! A contest's entries that come from the segments.
//!
//! Their sketches go first, and rule out nearly all. A crowd's sketches rule out few. Its rows lie side by side, so they go
//! through the [`Sieve`] first, and only the sketches of what is left are read. Either order drops only what cannot matter.

use fixedbitset::FixedBitSet;
use tidemark_segment::Stopped;

use super::{Contest, MOST_PASSED};
use crate::{
    dense::{
        DenseCollector,
        finder::Sink,
        scan::Sketches,
        sieve::{Limits, Sieve},
    },
    kernel::{BLOCK_ROWS, Block, Blocks, Passed, rows_ahead},
    ranks::extend_passing,
};

/// Entries are a crowd if one in this many passes.
const CROWD_ONE_IN: usize = 8;
/// Until there is a gate all entries pass, so it takes this many to make a crowd, unless many rows have proved ineligible.
const LEAST_UNGATED_CROWD: usize = 8192;
/// One block in this many tells whether a crowd goes on.
const SAMPLED_ONE_IN: usize = 32;
/// A crowd is sifted in pieces that double from the first of these sizes to the second, since the gate rises fastest at first.
const PIECE_ROWS: [usize; 2] = [256, 2048];
/// Sifting a row takes as long as clearing this many bits.
const BITS_A_ROW: usize = 1024;
/// What is left of a crowd is tested once it is this many entries.
const MOST_LEFT: usize = 192;

/// The buffers for a crowd, of which most searches meet none.
#[derive(Default)]
pub(super) struct Crowd {
    /// Whether the last entries were of one.
    pub is_met: bool,
    piece_rows: usize,
    sieve: Sieve,
    /// A piece: entries of one segment, each with its bar and row, and then those rows alone.
    entries: Vec<(u32, f32, u32)>,
    rows: Vec<u32>,
    /// By segment: how many second entries it has sifted. Once those are many, it notes the rows that it has ruled out.
    seconds: Vec<usize>,
    ruled_out: Vec<FixedBitSet>,
    left: Blocks,
}

impl<'a, C: DenseCollector> Sink<'a> for Contest<'a, C> {
    fn collector(&mut self) -> &mut (impl DenseCollector + 'a) {
        self.collector
    }

    fn take(&mut self, blocks: &Blocks) -> Result<(), Stopped> {
        if self.screen_unless_crowd(blocks) {
            if self.passed.len() >= MOST_PASSED {
                self.finish()?;
            }
        } else {
            let mut crowd = std::mem::take(&mut self.crowd);
            self.sift_crowd(blocks, &mut crowd)?;
            self.crowd = crowd;
        }
        self.collector.check()
    }

    fn lacks_rows(&self) -> bool {
        self.boards.lacking() > 0
    }

    fn finds(&self) -> usize {
        self.outcomes.0
    }

    fn count_tests(&mut self) -> usize {
        std::mem::take(&mut self.uncounted_tests)
    }
}

impl<C: DenseCollector> Contest<'_, C> {
    /// Says that the next entries from the segments are likely to be a crowd.
    pub fn expect_crowd(&mut self) {
        self.crowd.is_met = true;
    }

    /// Returns false, having added no entry, if they are a crowd.
    fn screen_unless_crowd(&mut self, blocks: &Blocks) -> bool {
        let before = self.passed.len();
        if self.crowd.is_met && blocks.size() > 0 {
            let sample = blocks.sample(SAMPLED_ONE_IN);
            self.screen(&sample);
            if self.passed.drain(before..).len() * CROWD_ONE_IN >= sample.size() {
                return false;
            }
        }
        self.screen(blocks);
        let is_opening = self.lacking() > 0 && !self.meets_ineligible();
        let least = if is_opening { LEAST_UNGATED_CROWD } else { MOST_PASSED };
        let is_crowd = self.passed.len() - before > least.max(blocks.size() / CROWD_ONE_IN);
        if is_crowd {
            self.passed.truncate(before);
        }
        if blocks.size() > least {
            self.crowd.is_met = is_crowd;
        }
        !is_crowd
    }

    /// Adds the entries whose promises reach the gate to those that wait.
    fn screen(&mut self, blocks: &Blocks) {
        if self.has_sketches {
            let least = self.least_lead();
            let query = &self.promises.query;
            let sketches =
                self.sketches.get_or_insert_with(|| Sketches::new(self.segments, query.is_of_signs));
            return sketches.screen(query, least, blocks, &mut self.passed);
        }
        let pass = |segment| move |entry| Passed::new(segment, entry, f32::INFINITY);
        for run in &blocks.runs {
            self.passed.extend((run.first..run.first + run.count).map(pass(run.segment)));
        }
        for &list in &blocks.lists {
            self.passed.extend(blocks.listed(list).iter().copied().map(pass(list.segment)));
        }
    }

    fn sift_crowd(&mut self, blocks: &Blocks, crowd: &mut Crowd) -> Result<(), Stopped> {
        crowd.seconds.resize(self.segments.len(), 0);
        crowd.ruled_out.resize_with(self.segments.len(), FixedBitSet::new);
        for (all, listed) in [(&blocks.runs[..], None), (&blocks.lists[..], Some(blocks))] {
            for mut own in all.chunk_by(|a, b| a.segment == b.segment) {
                while let Some(&Block { segment, .. }) = own.first() {
                    crowd.piece_rows = (2 * crowd.piece_rows).clamp(PIECE_ROWS[0], PIECE_ROWS[1]);
                    let piece;
                    (piece, own) = own.split_at(own.len().min(crowd.piece_rows / BLOCK_ROWS));
                    self.list_piece(segment as usize, (piece, listed), crowd);
                    self.sift_piece(segment as usize, crowd);
                    if self.passed.len() >= MOST_LEFT {
                        self.finish()?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Takes runs, or else lists with the blocks that have their entries. It leaves out the rows that are known not to matter.
    fn list_piece(&self, place: usize, (piece, listed): (&[Block], Option<&Blocks>), crowd: &mut Crowd) {
        let (segment, ruled_out) = (self.segments[place], &crowd.ruled_out[place]);
        let gone = self.gone[place].as_deref().unwrap_or(ruled_out);
        let judge = |entry, bar, row: u32| {
            ((entry, bar, row), !(gone.contains(row as usize) | ruled_out.contains(row as usize)))
        };
        crowd.entries.clear();
        for &block @ Block { first, count, bar, .. } in piece {
            let entries = first..first + count;
            if let Some(blocks) = listed {
                let own = blocks.listed(block).iter().zip(&blocks.bars[first as usize..]);
                extend_passing(&mut crowd.entries, own.map(|(&it, &bar)| judge(it, bar, segment.row_of(it))));
                crowd.seconds[place] +=
                    blocks.listed(block).iter().filter(|&&it| it >= segment.rows()).count();
            } else if let Some(rows) = segment.owners_of(&entries) {
                extend_passing(
                    &mut crowd.entries,
                    entries.zip(rows).map(|(it, row)| judge(it, bar, row.get())),
                );
                crowd.seconds[place] += rows.len();
            } else {
                extend_passing(&mut crowd.entries, entries.map(|row| judge(row, bar, row)));
            }
        }
    }

    fn sift_piece(&mut self, place: usize, crowd: &mut Crowd) {
        let Crowd { sieve, entries, rows, left, seconds, ruled_out, .. } = crowd;
        let (segment, ruled_out) = (self.segments[place], &mut ruled_out[place]);
        rows.clear();
        rows.extend(entries.iter().map(|&(.., row)| row));
        rows.iter().take(rows_ahead(segment.width())).for_each(|&row| segment.prefetch_coarse(row));
        let limits = Limits { gate: self.gate(), steering: self.boards.steering(self.segments_round) };
        let kept = sieve.sift((place, segment), (rows, rows.len()), (&self.scorer, limits), self.collector);
        // The limits only rise, and a row's other entry is in no earlier round.
        if seconds[place] * BITS_A_ROW > segment.rows() as usize {
            ruled_out.grow(segment.rows() as usize);
            rows.iter().for_each(|&row| ruled_out.insert(row as usize));
            kept.iter().for_each(|own| ruled_out.remove(own.row as usize));
        }
        left.clear();
        for &(entry, bar, _) in kept.iter().map(|own| &entries[own.place as usize]) {
            left.rows.push(entry);
            left.bars.push(bar);
        }
        left.end_list(place as u32);
        self.screen(left);
    }
}
