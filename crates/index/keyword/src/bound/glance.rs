//! Drops the rows in which two words stand too far apart, before the sieve sees them.
//!
//! Few rows that have a phrase's words have the phrase. A glance takes one step of a [route](super::route) for many rows of
//! one segment, straight from the stored positions. It only counts a row's marks: an aside brings two words at most one
//! position closer, and a broken word two. So with one page mark in a row, `"due process"` needs `process` one or two after `due`.

use std::{array, hint::black_box};

use tidemark_segment::prefetch_all;
use tidemark_text::{Mark, TermId};

use super::{
    batch::{NOTED_BYTES, Row},
    bits,
    join::{AHEAD, Joiner},
    part::Part,
    partners::{FAR, LANES, Lanes},
};
use crate::{encoding::prefetch, wide::wide};

/// For fewer rows of a segment, the sieve is quicker, as it overlaps the cache misses of all segments.
const LEAST_ROWS: usize = 48;
/// A row that has the first word more often than this, or the second over [`LANES`] times, passes unread.
const MOST_OWN: usize = 8;
/// A search stops glancing once the rows that passed outnumber those that were dropped by this many.
const PATIENCE: usize = 128;

/// Two words, neither a root. In every match, `partner` stands from `least` to `most` words from `own`.
#[derive(Clone, Copy)]
pub(super) struct Pair {
    pub own: TermId,
    pub partner: TermId,
    pub least: u32,
    pub most: u32,
    pub before: bool,
    pub after: bool,
}

pub(super) struct Glance {
    pair: Pair,
    joiner: Joiner,
    passed: usize,
    dropped: usize,
}

/// Where a posting's positions start in their section, and how many they are.
type Stored = (usize, u32);

impl Glance {
    pub fn new(pair: Pair) -> Self {
        Self { pair, joiner: Joiner::default(), passed: 0, dropped: 0 }
    }

    /// Those of some ascending rows that may match.
    pub fn thin(&mut self, parts: &[Part<'_>], rows: &[Row]) -> Vec<Row> {
        let mut kept = Vec::with_capacity(rows.len());
        for run in rows.chunk_by(|a, b| a.0 == b.0) {
            if run.len() < LEAST_ROWS || self.passed > self.dropped + PATIENCE {
                kept.extend_from_slice(run);
                continue;
            }
            let own = Vec::from_iter(run.iter().map(|&(_, row)| row));
            let gaps = wide(
                #[inline(always)]
                || self.least_gaps(&parts[run[0].0 as usize], &own),
            );
            let mut near = run.to_vec();
            bits::retain(&mut near, |place, _| gaps[place] <= self.pair.most);
            self.passed += near.len();
            self.dropped += run.len() - near.len();
            kept.append(&mut near);
        }
        kept
    }

    /// For each row, a number of words that the pair is at least apart.
    #[inline(always)]
    fn least_gaps(&mut self, part: &Part<'_>, rows: &[u32]) -> Vec<u32> {
        let own = self.locate(part, self.pair.own, rows);
        let partners = self.locate(part, self.pair.partner, rows);
        let section = part.segment.dictionary.section().unnoted();
        let fetch = |place: usize| {
            prefetch(section, own[place].0);
            prefetch(section, partners[place].0);
        };
        (0..rows.len().min(AHEAD)).for_each(fetch);
        let mut gaps = vec![0; rows.len()];
        for (place, (gap, &row)) in gaps.iter_mut().zip(rows).enumerate() {
            fetch((place + AHEAD).min(rows.len() - 1));
            let measured = match part.segment.lengths.position_width(row) {
                1 => self.pair.gap(section, own[place], partners[place], |[position]| position.into()),
                2 => self.pair.gap(section, own[place], partners[place], |it| u16::from_le_bytes(it).into()),
                _ => None,
            };
            *gap = measured.unwrap_or(0);
        }
        for (mark, spared) in [(Mark::Aside, 1), (Mark::Rejoined, 2), (Mark::Resumed, FAR)] {
            let Some(list) = self.joiner.join_word(&part.lists, part.lists.term_of(mark), rows) else {
                continue;
            };
            let found = &self.joiner.found;
            prefetch_all(found.postings.iter().map(|&posting| list.small_tfs[posting as usize..].as_ptr()));
            for (&place, &posting) in found.places.iter().zip(&found.postings) {
                let gap = &mut gaps[place as usize];
                *gap = gap.saturating_sub(list.tf(posting as usize).saturating_mul(spared));
            }
        }
        gaps
    }

    /// Finds a word's positions in each row, and notes those that may be read.
    #[inline(always)]
    fn locate(&mut self, part: &Part<'_>, term: TermId, rows: &[u32]) -> Vec<Stored> {
        let mut all = vec![(0, 0); rows.len()];
        let Some(list) = self.joiner.join_word(&part.lists, term, rows) else { return all };
        let found = &self.joiner.found;
        found.postings.iter().take(AHEAD).for_each(|&posting| list.prefetch_counts(posting as usize));
        let section = part.segment.dictionary.section();
        let mut noted = 0;
        for (at, (&place, &posting)) in found.places.iter().zip(&found.postings).enumerate() {
            if let Some(&ahead) = found.postings.get(at + AHEAD) {
                list.prefetch_counts(ahead as usize);
            }
            let (start, count) = list.positions_of(posting as usize);
            all[place as usize] = (start, count);
            let end =
                start + LANES.min(count as usize) * part.segment.lengths.position_width(rows[place as usize]);
            if end > noted {
                noted = end.next_multiple_of(NOTED_BYTES).min(section.len());
                section.read(start..noted);
            }
        }
        all
    }
}

impl Pair {
    /// The fewest positions from the word to a partner, which is over [`FAR`] if it has none. Nothing, if they are too many.
    #[inline(always)]
    fn gap<const WIDTH: usize>(
        self,
        section: &[u8],
        own: Stored,
        partners: Stored,
        value: impl Fn([u8; WIDTH]) -> u32,
    ) -> Option<u32> {
        if own.1 as usize > MOST_OWN || partners.1 as usize > LANES {
            return None;
        }
        let stored: &[_; LANES] = section[partners.0..].as_chunks().0.first_chunk()?;
        let others: Lanes = array::from_fn(|lane| value(stored[lane]));
        let unless = |is_wanted: bool| if is_wanted { 0 } else { 2 * FAR };
        let mut gaps = [2 * FAR; LANES];
        for position in &section[own.0..].as_chunks().0[..own.1 as usize] {
            // The compiler would otherwise put these few positions in the lanes of its vectors.
            let position = value(*black_box(position));
            gaps = array::from_fn(|lane| {
                let after = others[lane].wrapping_sub(position + self.least) | unless(self.after);
                let before =
                    position.wrapping_sub(self.least).wrapping_sub(others[lane]) | unless(self.before);
                gaps[lane].min(after).min(before)
            });
        }
        let meant: Lanes = array::from_fn(|lane| gaps[lane] | unless((lane as u32) < partners.1));
        Some(meant.into_iter().fold(2 * FAR, u32::min) + self.least)
    }
}
