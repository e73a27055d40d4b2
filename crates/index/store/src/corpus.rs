//! The dense rows, as the codebook trainer samples them.
//!
//! What is trained on a sample may be used only if [`Store::ensure_sound`] then succeeds.

use std::cmp::Reverse;

use tidemark_core::{Commit, Index, SlotRange};
use tidemark_vector::{Assignment, Codebooks, Corpus, DenseSegment, Sample};

use crate::{Store, segment::Segment};

/// Rows shown to an audit at a time: about a millisecond of its work.
const VISITED_ROWS: usize = 4096;
/// A replica that keeps up with its writes trails the log by less than this.
const BEHIND_MS: u64 = 500;

impl Corpus for Store {
    fn assignment(&self) -> (Assignment, Codebooks) {
        let snapshot = self.dense.snapshot();
        (snapshot.assignments.at(snapshot.applied.commit), snapshot.assignments.codebooks.clone())
    }

    fn documents(&self) -> u64 {
        self.dense.snapshot().documents
    }

    fn slots(&self) -> SlotRange {
        self.config.shape.slots
    }

    fn is_behind(&self) -> bool {
        self.sealed_stamp(Index::Dense).elapsed_ms > self.dense.snapshot().applied.elapsed_ms + BEHIND_MS
    }

    fn sample(&self, rows: usize, into: &mut Sample) {
        tidemark_segment::checked(|| self.sample_evenly(rows, into));
    }

    fn newest(&self, rows: usize, into: &mut Sample) {
        tidemark_segment::checked(|| self.sample_newest(rows, |_, _| true, into));
    }

    fn newly_written(&self, rows: usize, into: &mut Sample) {
        tidemark_segment::checked(|| {
            self.sample_newest(rows, |segment, row| !self.was_refiled(segment, row), into)
        });
    }

    fn strays(&self, rows: usize, into: &mut Sample) -> usize {
        let snapshot = self.dense.snapshot();
        let strays = snapshot.segments.iter().flat_map(|segment| {
            let live = segment.visible_among(segment.format.strays(), snapshot.applied.commit);
            live.map(move |row| (&segment.format, row))
        });
        let count = strays.clone().count();
        if rows > 0 {
            let sampled = strays.step_by(count.div_ceil(rows).max(1));
            tidemark_segment::checked(|| sampled.for_each(|(segment, row)| into.push(segment, row)));
        }
        count
    }

    fn visit(&self, visit: &mut dyn FnMut(&DenseSegment, &[u32]) -> bool) {
        let snapshot = self.dense.snapshot();
        tidemark_segment::checked(|| {
            snapshot.segments.iter().all(|segment| {
                let live: Vec<u32> = segment.visible_rows(snapshot.applied.commit).collect();
                live.chunks(VISITED_ROWS).all(|rows| visit(&segment.format, rows))
            })
        });
    }
}

impl Store {
    /// Whether a row replaced one of its own version, as it does when it is moved or settled.
    fn was_refiled(&self, segment: &Segment<DenseSegment>, row: u32) -> bool {
        let born = segment.born(row);
        let document = self.documents.table.lock(segment.ordinal(row));
        let version = |commit| document.held(Index::Dense, commit).map(|held| held.put_version());
        version(Commit(born.0 - 1)).is_some_and(|before| Some(before) == version(born))
    }

    fn sample_evenly(&self, rows: usize, into: &mut Sample) {
        let snapshot = self.dense.snapshot();
        let mut credit = 0;
        for segment in snapshot.segments.iter() {
            for row in segment.visible_rows(snapshot.applied.commit) {
                credit += rows as u64;
                if credit >= snapshot.documents {
                    credit %= snapshot.documents;
                    into.push(&segment.format, row);
                }
            }
        }
    }

    /// Adds those of the newest rows that it `keeps`.
    fn sample_newest(
        &self,
        rows: usize,
        keeps: impl Fn(&Segment<DenseSegment>, u32) -> bool,
        into: &mut Sample,
    ) {
        let snapshot = self.dense.snapshot();
        let mut wanted = rows;
        for segment in snapshot.segments.iter().rev() {
            let mut live: Vec<u32> = segment.visible_rows(snapshot.applied.commit).collect();
            let is_enough = live.len() > wanted;
            if is_enough {
                // By key within a commit, since the rows' own order would favour some cells.
                live.select_nth_unstable_by_key(wanted, |&row| {
                    (Reverse(segment.born(row)), segment.catalog.identities.mark(row))
                });
                live.truncate(wanted);
            }
            live.iter().filter(|&&row| keeps(segment, row)).for_each(|&row| into.push(&segment.format, row));
            wanted -= live.len();
            if is_enough {
                break;
            }
        }
    }
}
