//! Gives every candidate of a segment its exact score, one term at a time.

use tidemark_segment::Stopped;

use super::{
    hits::{Hit, Hits},
    join::{self, Found, has},
    lists::Stray,
    part::Part,
    wide::wide,
};
use crate::{
    KeywordSegment, Stop,
    bm25::{self, Damping},
    encoding::{ones, prefetch},
    postings::{BLOCK, Bitmap, Postings},
};

/// Candidates whose tfs in a dense list are fetched together.
const BATCH: usize = 256;
/// Finding the hits of a word that does not score pays if it has no more postings than this for each candidate.
const CHEAP_POSTINGS: usize = 16;

/// What is done with the lists of one term or mark.
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub column: usize,
    pub weight: Option<f32>,
    pub is_root: bool,
    /// Its positions may be read.
    pub is_tested: bool,
}

pub(super) struct Scorer {
    /// In the order in which a score adds them.
    steps: Vec<Step>,
    damping: Damping,
    /// For every 64 rows that have a candidate, the candidates before them.
    before: Vec<u32>,
    tfs: Vec<u32>,
    found: Vec<Found>,
}

impl Scorer {
    pub fn new<'a>(
        steps: Vec<Step>,
        damping: Damping,
        segments: impl Iterator<Item = &'a KeywordSegment>,
    ) -> Self {
        let words = segments.map(|segment| segment.rows().div_ceil(64)).max().unwrap_or(0);
        Self { steps, damping, before: vec![0; words as usize], tfs: Vec::new(), found: Vec::new() }
    }

    pub fn score(&mut self, part: &mut Part<'_>, stop: Stop<'_>) -> Result<(), Stopped> {
        part.candidates.unpack();
        let (rows, lengths) = (part.candidates.list(), &part.segment.lengths);
        rows.iter().for_each(|&row| lengths.prefetch(row));
        rows.iter().enumerate().rev().for_each(|(place, &row)| self.before[row as usize / 64] = place as u32);
        let dampings = Vec::from_iter(rows.iter().map(|&row| self.damping.of(lengths.of(row))));
        self.tfs.resize(rows.len(), 0);
        part.scores = vec![0.0; rows.len()];
        if self.steps.iter().any(|step| step.is_tested) {
            part.hits = Hits::new(part.segment, rows.len());
        }
        let mut kept_strays = Vec::new();
        for at in 0..self.steps.len() {
            let step @ Step { column, weight, is_root, is_tested } = self.steps[at];
            let is_cheap = part.lists.terms[column].postings <= BLOCK + CHEAP_POSTINGS * dampings.len();
            if weight.is_none() && !is_root && !is_cheap {
                continue;
            }
            stop()?;
            wide(
                #[inline(always)]
                || {
                    self.add_tfs(part, step, &mut kept_strays);
                    let Some(weight) = weight else { return self.tfs.fill(0) };
                    // A term that a row lacks adds zero, which changes no bit.
                    for ((score, tf), &damping) in part.scores.iter_mut().zip(&mut self.tfs).zip(&dampings) {
                        *score += bm25::score(weight, std::mem::take(tf), damping);
                    }
                },
            );
            part.lists.terms[column].has_hits = is_tested && !part.hits.have_overflowed;
            part.is_tested_by_text |= is_tested && is_root && part.hits.have_overflowed;
        }
        part.lists.keep_only(kept_strays);
        Ok(())
    }

    #[inline(always)]
    fn add_tfs(&mut self, part: &mut Part<'_>, step: Step, kept_strays: &mut Vec<Stray>) {
        let (Part { lists, hits, candidates, .. }, Step { column, is_tested, .. }) = (part, step);
        let (rows, bits) = (candidates.listed().unwrap_or_default(), candidates.bits().as_slice());
        let place_of = |row: u32| {
            let word = row as usize / 64;
            (self.before[word] + (bits[word] & ((1 << (row % 64)) - 1)).count_ones()) as usize
        };
        for place in lists.terms[column].sparse.clone() {
            let list = &lists.all[place];
            lists.join(place, Some(rows), bits, &mut self.found);
            for found in &self.found {
                prefetch(list.small_tfs, found.posting as usize);
            }
            for &Found { row, posting } in &self.found {
                self.tfs[place_of(row)] += list.tf(posting as usize);
                if is_tested {
                    hits.add(row, column, place as u32, posting as usize);
                }
            }
        }
        for &stray @ Stray { row, tf, .. } in lists.strays_of(column) {
            if has(bits, row) {
                self.tfs[place_of(row)] += tf;
                if is_tested && !hits.have_overflowed {
                    hits.add(row, column, Hit::STRAY, kept_strays.len());
                    kept_strays.push(stray);
                }
            }
        }
        for (place, bitmap) in lists.bitmaps(column).filter(|_| step.weight.is_some()) {
            let list = &lists.all[place];
            if rows.len() < bits.len() {
                add_dense_tfs(list, bitmap, rows, &mut self.tfs);
                continue;
            }
            // With a candidate in most words, it is quicker to visit only those that the list has.
            self.found.clear();
            for (first, (&own, word)) in (0..).step_by(64).zip(bits.iter().zip(bitmap.words)) {
                for row in ones(own as u64 & word.get()).map(|bit| first + bit) {
                    self.found.push(Found { row, posting: bitmap.rank(row) as u32 });
                }
            }
            for &Found { row, posting } in &self.found {
                self.tfs[place_of(row)] += list.tf(posting as usize);
            }
        }
    }
}

#[inline(always)]
fn add_dense_tfs(list: &Postings<'_>, bitmap: &Bitmap<'_>, rows: &[u32], tfs: &mut [u32]) {
    let (mut places, mut postings) = ([0; BATCH], [0; BATCH]);
    for (rows, tfs) in rows.chunks(BATCH).zip(tfs.chunks_mut(BATCH)) {
        let mut found = 0;
        join::probe(bitmap, rows, |place, is_there| {
            places[found % BATCH] = place as u8;
            found += usize::from(is_there);
        });
        let places = &places[..found];
        places.iter().for_each(|&place| prefetch(bitmap.ranks, rows[usize::from(place)] as usize / 128));
        for (posting, &place) in postings.iter_mut().zip(places) {
            *posting = bitmap.rank(rows[usize::from(place)]) as u32;
            prefetch(list.small_tfs, *posting as usize);
        }
        for (&posting, &place) in postings.iter().zip(places) {
            tfs[usize::from(place)] += list.tf(posting as usize);
        }
    }
}
