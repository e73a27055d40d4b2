//! One segment's candidates, with their scores and their postings in the roots' sparse lists.

use tidemark_segment::Stopped;
use tidemark_text::TermId;

use super::{
    join::{self, Found, has},
    lists::{Lists, Stray},
    row_set::RowSet,
    wide::wide,
};
use crate::{
    KeywordSegment, Stop,
    bm25::{self, Damping},
    encoding::prefetch,
    postings::{Bitmap, Postings},
};

/// Candidates whose tfs in a dense list are fetched together.
const BATCH: usize = 256;
/// A segment keeps a hit for every so many words of its texts, and [`SPARE_HITS`] more: some 6 bytes a short row.
const WORDS_A_HIT: u64 = 256;
const SPARE_HITS: usize = 4096;

pub(super) struct Part<'a> {
    /// Its place among the sources.
    pub place: usize,
    pub segment: &'a KeywordSegment,
    pub lists: Lists<'a>,
    pub candidates: RowSet,
    /// For each listed candidate, if they have been scored.
    pub scores: Vec<f32>,
    pub hits: Hits,
}

/// A candidate's posting in a sparse list of a root.
#[derive(Clone, Copy)]
pub(super) struct Hit {
    row: u32,
    /// The hit before it in its bucket, counted from 1.
    previous: u32,
    term: u32,
    /// A place in [`Lists::all`], or [`Hit::STRAY`].
    pub list: u32,
    /// For a stray, its place in [`Lists::strays`].
    pub posting: u32,
}

impl Hit {
    pub const STRAY: u32 = u32::MAX;
}

/// A root has too many lists to look a row up in each, so what scoring finds in them is kept, by row.
#[derive(Default)]
pub(super) struct Hits {
    /// The last hit of each bucket of rows, counted from 1.
    buckets: Vec<u32>,
    shift: u32,
    all: Vec<Hit>,
    room: usize,
    /// There were too many to keep, so rows are tested on their texts.
    pub have_overflowed: bool,
}

impl Hits {
    fn new(segment: &KeywordSegment, candidates: usize) -> Self {
        let shift = (segment.rows() as usize / candidates.max(1)).max(1).ilog2();
        Self {
            buckets: vec![0; (segment.rows() >> shift) as usize + 1],
            shift,
            all: Vec::with_capacity(2 * candidates.min(SPARE_HITS)),
            room: (segment.lengths.total() / WORDS_A_HIT) as usize + SPARE_HITS,
            have_overflowed: false,
        }
    }

    #[inline(always)]
    fn add(&mut self, row: u32, term: TermId, list: u32, posting: usize) {
        if self.all.len() == self.room {
            self.have_overflowed = true;
            return;
        }
        let previous =
            std::mem::replace(&mut self.buckets[(row >> self.shift) as usize], self.all.len() as u32 + 1);
        self.all.push(Hit { row, previous, term: term as u32, list, posting: posting as u32 });
    }

    #[inline(always)]
    pub fn of(&self, row: u32, term: TermId) -> impl Iterator<Item = &Hit> {
        let hit = |number: u32| self.all.get((number as usize).wrapping_sub(1));
        let bucket =
            std::iter::successors(
                hit(self.buckets[(row >> self.shift) as usize]),
                move |it| hit(it.previous),
            );
        bucket.filter(move |hit| hit.row == row && hit.term == term as u32)
    }
}

/// What is done with one term's lists.
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub term: TermId,
    pub weight: Option<f32>,
    pub keeps_hits: bool,
}

impl Part<'_> {
    /// Gives each candidate the sum of its terms' scores, in the order of the steps. `before` is room for a
    /// number for every 64 rows.
    pub fn score(
        &mut self,
        steps: &[Step],
        damping: Damping,
        before: &mut [u32],
        stop: Stop<'_>,
    ) -> Result<(), Stopped> {
        let count = self.candidates.list().len();
        if steps.iter().any(|step| step.keeps_hits) {
            self.hits = Hits::new(self.segment, count);
        }
        let (rows, bits) = (self.candidates.listed().unwrap_or_default(), self.candidates.bits().as_slice());
        let lengths = &self.segment.lengths;
        rows.iter().for_each(|&row| lengths.prefetch(row));
        let dampings = Vec::from_iter(rows.iter().map(|&row| damping.of(lengths.of(row))));
        rows.iter().enumerate().rev().for_each(|(place, &row)| before[row as usize / 64] = place as u32);
        let (mut tfs, mut found, mut kept_strays) = (vec![0; count], Vec::new(), Vec::new());
        self.scores = vec![0.0; count];
        for &Step { term, weight, keeps_hits } in steps {
            stop()?;
            wide(
                #[inline(always)]
                || {
                    let place_of = |row: u32| {
                        let word = row as usize / 64;
                        (before[word] + (bits[word] & ((1 << (row % 64)) - 1)).count_ones()) as usize
                    };
                    for place in self.lists.terms[term].sparse.clone() {
                        let list = &self.lists.all[place];
                        self.lists.join(place, Some(rows), bits, &mut found);
                        found.iter().for_each(|it| prefetch(list.small_tfs, it.posting as usize));
                        for &Found { row, posting } in &found {
                            tfs[place_of(row)] += list.tf(posting as usize);
                            if keeps_hits {
                                self.hits.add(row, term, place as u32, posting as usize);
                            }
                        }
                    }
                    for &stray @ Stray { row, tf, .. } in self.lists.strays_of(term) {
                        if has(bits, row) {
                            tfs[place_of(row)] += tf;
                            if keeps_hits && !self.hits.have_overflowed {
                                self.hits.add(row, term, Hit::STRAY, kept_strays.len());
                                kept_strays.push(stray);
                            }
                        }
                    }
                    let Some(weight) = weight else { return tfs.fill(0) };
                    for (place, bitmap) in self.lists.bitmaps(term) {
                        add_dense_tfs(&self.lists.all[place], bitmap, rows, &mut tfs);
                    }
                    // A term that a row lacks adds zero, which changes no bit.
                    for ((score, tf), &damping) in self.scores.iter_mut().zip(&mut tfs).zip(&dampings) {
                        *score += bm25::score(weight, std::mem::take(tf), damping);
                    }
                },
            );
        }
        self.lists.keep_only(kept_strays);
        Ok(())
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
