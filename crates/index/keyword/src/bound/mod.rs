//! Searches whose query has a condition: phrases, citations, operators and connectors.
//!
//! The work is shared by the keyword and the dense stage, and goes from cheap steps for many rows to dear ones
//! for few:
//!
//! 1. The *candidates* are the rows that pass the filter and have the words that the condition [needs](need).
//! 2. Each gets its exact score, one term at a time. If they are very many and the query has no root, the
//!    [plain search](crate::search) takes them as its filter instead.
//! 3. Positions are read only for the candidates that a stage would keep: first for a [sieve], and then for the
//!    exact test. If matches are so few that the stages would ask about most candidates, all are sifted at once.

mod batch;
mod every;
mod hits;
mod join;
mod lists;
mod narrow;
mod need;
mod part;
mod rank;
mod roots;
mod row_set;
mod score;
mod sieve;
mod tester;

use tidemark_segment::Stopped;
use tidemark_text::{Condition, Mark, Pattern, Query, Statistics};

use crate::wide::{self, wide};
use batch::Row;
pub use every::matching_rows;
use lists::Lists;
use narrow::Narrowing;
use need::Need;
use part::Part;
pub(crate) use roots::count_root;
use row_set::RowSet;
use score::{Scorer, Step};
use tester::Tester;

use crate::{
    KeywordSegment, Source, Stop,
    bm25::{self, Damping},
    segment::WordHash,
};

/// With fewer matches than this, the stages would test most candidates, and that is quicker in their own order.
const FEW_MATCHES: usize = 800;
/// The matches are estimated from this many candidates, or from more until [`LEAST_SAMPLED_MATCHES`] pass.
const FIRST_SAMPLE: usize = 32;
const LEAST_SAMPLED_MATCHES: usize = 5;
/// Candidates that are sifted between two allocations.
const SIFTED_AT_ONCE: usize = 4096;

/// The rows of some segments that match a query with a condition. A row is named by its source's place.
pub struct Matches<'a> {
    query: &'a Query,
    statistics: &'a Statistics,
    /// The sources that have candidates, and for each source its place among those.
    parts: Vec<Part<'a>>,
    part_of: Vec<Option<u32>>,
    /// Nothing, if every candidate matches.
    tester: Option<Tester<'a>>,
    are_scores_exact: bool,
    estimate: usize,
}

impl<'a> Matches<'a> {
    /// The query must have a condition.
    pub fn new(
        sources: &[Source<'a>],
        query: &'a Query,
        statistics: &'a Statistics,
        stop: Stop<'_>,
    ) -> Result<Self, Stopped> {
        let condition = query.condition().expect("the query has a condition");
        let mut matches = Self {
            query,
            statistics,
            parts: Vec::new(),
            part_of: vec![None; sources.len()],
            tester: Tester::new(query, condition),
            are_scores_exact: query.groups().iter().all(|group| requires(condition, group)),
            estimate: 0,
        };
        let damping = Damping::new(statistics.documents, statistics.total_length);
        let mut scorer = Scorer::new(matches.steps(), damping, sources.iter().map(|source| source.segment));
        // A root's positions cannot be found unless it is scored.
        let (has_roots, mut are_all_scored) = (query.terms().iter().any(|term| term.root), true);
        matches.find_candidates(sources, Need::of(condition), stop, |part, stop| {
            are_all_scored &= has_roots || part.is_worth_scoring();
            if are_all_scored { scorer.score(part, stop) } else { Ok(()) }
        })?;
        matches.estimate = matches.sample(stop)?;
        if matches.estimate < FEW_MATCHES {
            matches.sift_all(stop)?;
        }
        if !are_all_scored && matches.parts.iter().all(Part::is_worth_scoring) {
            let mut unscored = matches.parts.iter_mut().filter(|part| part.scores.is_empty());
            unscored.try_for_each(|part| scorer.score(part, stop))?;
            are_all_scored = true;
        }
        matches.are_scores_exact &= are_all_scored;
        Ok(matches)
    }

    /// The terms that score, in the order in which they are added, and then the other terms and marks that are tested.
    fn steps(&self) -> Vec<Step> {
        let (terms, tested) = (self.query.terms(), self.tester.as_ref().map_or(&[][..], |it| &it.columns));
        let step = |column: usize, weight| Step {
            column,
            weight,
            is_root: terms.get(column).is_some_and(|term| term.root),
            is_tested: tested.binary_search(&column).is_ok(),
        };
        let scoring = bm25::weigh(self.query, self.statistics).into_iter();
        let others = tested.iter().filter(|&&column| terms.get(column).is_none_or(|term| term.repeats == 0));
        scoring
            .map(|(term, weight)| step(term, Some(weight)))
            .chain(others.map(|&column| step(column, None)))
            .collect()
    }

    fn find_candidates(
        &mut self,
        sources: &[Source<'a>],
        mut need: Need,
        stop: Stop<'_>,
        mut then: impl FnMut(&mut Part<'a>, Stop<'_>) -> Result<(), Stopped>,
    ) -> Result<(), Stopped> {
        let hashes = Vec::from_iter(self.query.terms().iter().map(|term| WordHash::of(term.text.as_bytes())));
        let dictionaries = || sources.iter().map(|source| &source.segment.dictionary);
        dictionaries().for_each(|dictionary| hashes.iter().for_each(|&hash| dictionary.prefetch_slot(hash)));
        dictionaries().for_each(|dictionary| hashes.iter().for_each(|&hash| dictionary.prefetch_entry(hash)));
        let most_rows = sources.iter().map(|source| source.segment.rows()).max().unwrap_or(0);
        let mut marks = vec![0; most_rows.div_ceil(64) as usize];
        for (place, &Source { segment, filter }) in sources.iter().enumerate() {
            let mut lists = self.open(segment, &hashes, stop)?;
            let postings = |term: usize| lists.terms[term].postings;
            if need.at_most(&postings) == 0 || filter.is_some_and(|filter| filter.share() == 0.0) {
                continue;
            }
            need.put_rarest_first(&postings);
            if let Some(tester) = self.tester.as_mut().filter(|_| segment.rows() == most_rows) {
                tester.sieve.put_strictest_first(&postings);
            }
            let candidates =
                Narrowing::new(&mut lists, segment.rows(), &mut marks, stop).candidates(&need, filter)?;
            if candidates.count() == 0 {
                continue;
            }
            for mark in Mark::ALL {
                let is_read = self.tester.as_ref().is_some_and(|tester| tester.reads(mark));
                lists.push_word(is_read.then(|| segment.marked(mark)).flatten());
            }
            let mut part = Part::new(place, segment, lists, candidates);
            then(&mut part, stop)?;
            part.candidates.pack();
            self.part_of[place] = Some(self.parts.len() as u32);
            self.parts.push(part);
        }
        Ok(())
    }

    fn open(
        &self,
        segment: &'a KeywordSegment,
        hashes: &[WordHash],
        stop: Stop<'_>,
    ) -> Result<Lists<'a>, Stopped> {
        let mut lists = Lists::default();
        for (term, &hash) in self.query.terms().iter().zip(hashes) {
            if term.root {
                lists.push_root(segment, term.text.as_bytes(), stop)?;
            } else {
                lists.push_word(
                    segment.dictionary.find(term.text.as_bytes(), hash).map(|it| segment.postings(it)),
                );
            }
        }
        Ok(lists)
    }

    /// About how many candidates pass the sieve. It looks no closer than is needed to tell that they are few.
    fn sample(&mut self, stop: Stop<'_>) -> Result<usize, Stopped> {
        let count = self.candidate_count();
        let Some(tester) = self.tester.as_mut().filter(|_| count >= FEW_MATCHES) else { return Ok(count) };
        let (mut stride, finest) = (count / FIRST_SAMPLE, FEW_MATCHES / LEAST_SAMPLED_MATCHES);
        loop {
            let mut passed = 0;
            tester.sift(&self.parts, &every_nth(&self.parts, stride), stop, |_| passed += 1)?;
            if passed >= LEAST_SAMPLED_MATCHES || stride <= finest {
                return Ok(passed * stride);
            }
            stride = (stride / 4).max(finest);
        }
    }

    fn sift_all(&mut self, stop: Stop<'_>) -> Result<(), Stopped> {
        let Some(tester) = self.tester.as_mut().filter(|tester| !tester.sieve.passes_all()) else {
            return Ok(());
        };
        for at in 0..self.parts.len() {
            let (rows, mut kept) = (self.parts[at].candidates.list().to_vec(), Vec::new());
            for (first, some) in (0..).step_by(SIFTED_AT_ONCE).zip(rows.chunks(SIFTED_AT_ONCE)) {
                let some = Vec::from_iter(some.iter().map(|&row| (at as u32, row)));
                tester.sift(&self.parts, &some, stop, |place| kept.push(first + place))?;
            }
            let part = &mut self.parts[at];
            part.scores = kept.iter().filter_map(|&place| part.scores.get(place)).copied().collect();
            part.candidates =
                RowSet::packed(kept.iter().map(|&place| rows[place]).collect(), part.segment.rows());
        }
        self.estimate = self.candidate_count();
        Ok(())
    }

    /// No more rows than this match.
    pub fn candidate_count(&self) -> usize {
        self.parts.iter().map(|part| part.candidates.count()).sum()
    }

    /// About how many do.
    pub fn estimate(&self) -> usize {
        self.estimate
    }

    /// Every row of a source that matches, and perhaps more, ascending.
    pub fn candidates(&mut self, source: usize) -> &[u32] {
        match self.part_of.get(source) {
            Some(&Some(part)) => self.parts[part as usize].candidates.list(),
            _ => &[],
        }
    }

    fn candidate(&self, source: usize, row: u32) -> Option<Row> {
        let part = (*self.part_of.get(source)?)?;
        self.parts[part as usize].candidates.contains(row).then_some((part, row))
    }

    /// Tests these rows together, which is several times quicker than when [`Self::has`] tests each.
    pub fn expect(
        &mut self,
        rows: impl Iterator<Item = (usize, u32)>,
        stop: Stop<'_>,
    ) -> Result<(), Stopped> {
        let mut rows = Vec::from_iter(rows.filter_map(|(source, row)| self.candidate(source, row)));
        let Some(tester) = &mut self.tester else { return Ok(()) };
        rows.retain(|&row| tester.verdict(row).is_none());
        rows.sort_unstable();
        tester.test(&self.parts, &rows, stop)
    }

    /// Whether the row passes its source's filter and matches the query.
    pub fn has(&mut self, source: usize, row: u32, stop: Stop<'_>) -> Result<bool, Stopped> {
        let Some(row) = self.candidate(source, row) else { return Ok(false) };
        let Some(tester) = &mut self.tester else { return Ok(true) };
        if let Some(verdict) = tester.verdict(row) {
            return Ok(verdict);
        }
        tester.test(&self.parts, &[row], stop)?;
        Ok(tester.verdict(row) == Some(true))
    }
}

/// Whether every row that meets the condition has the pattern.
fn requires(condition: &Condition, pattern: &Pattern) -> bool {
    match condition {
        Condition::Has(own) => own == pattern,
        Condition::All(parts) => parts.iter().any(|part| requires(part, pattern)),
        Condition::Any(parts) => parts.iter().all(|part| requires(part, pattern)),
        Condition::Not(_) => false,
    }
}

/// About one candidate in every `stride`, evenly spread.
fn every_nth(parts: &[Part<'_>], stride: usize) -> Vec<Row> {
    /// Words of bits that are counted at once.
    const RUN: usize = 64;
    let (mut sample, mut to_skip) = (Vec::new(), stride / 2);
    for (at, Part { candidates, .. }) in (0..).zip(parts) {
        if let Some(rows) = candidates.listed() {
            sample.extend(rows.iter().skip(to_skip).step_by(stride).map(|&row| (at, row)));
            to_skip = (to_skip + stride - rows.len() % stride) % stride;
            continue;
        }
        wide(
            #[inline(always)]
            || {
                for (first, run) in (0..).step_by(64 * RUN).zip(candidates.bits().as_slice().chunks(RUN)) {
                    let count = join::count(run);
                    if to_skip < count {
                        let rows = join::list(run, count).into_iter().skip(to_skip).step_by(stride);
                        sample.extend(rows.map(|row| (at, first + row)));
                    }
                    to_skip = if to_skip < count {
                        (to_skip + stride - count % stride) % stride
                    } else {
                        to_skip - count
                    };
                }
            },
        );
    }
    sample
}
