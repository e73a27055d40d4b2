//! The exact candidates of many searches, each at its own commits, from a few passes over the corpus.
//!
//! A pass generates every version that an index held during the run. With the searches sorted by commit, those
//! that can see a version are a range.

use std::ops::Range;

use rayon::prelude::*;
use tidemark_core::{DocKey, Index};
use tidemark_workload::{Corpus, Query, Version, document_id};

use super::{
    bm25::{Bm25, Counts},
    history::{History, View},
    reading::{Meaning, Reading, Terms},
};
use crate::requests::{CANDIDATES, Question};

pub struct Job {
    pub question: Question,
    pub query: Query,
    pub view: View,
}

impl Job {
    pub fn has_text(&self) -> bool {
        !self.query.wording.text.is_empty()
    }

    /// Whether its text decides which documents the dense stage may find.
    fn binds_dense(&self) -> bool {
        self.question.has_vector() && !self.query.wording.required.is_empty()
    }
}

#[derive(Default)]
pub struct Truth {
    pub bm25: Bm25,
    pub keyword: Vec<Candidate>,
    pub dense: Vec<Candidate>,
}

#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    pub document: u64,
    pub score: f64,
    /// The order of ties.
    key: DocKey,
}

pub fn solve(corpus: &Corpus, history: &History, jobs: &[Job]) -> Vec<Truth> {
    let mut truths: Vec<Truth> = jobs.iter().map(|_| Truth::default()).collect();

    let pass = Pass::new(corpus, history, jobs, Index::Keyword, Job::has_text);
    let mentions = Mentions::new(&pass);
    let formulas = pass.count_words(&mentions);
    let (keyword, dense) = pass.best_by_words(&mentions, &formulas);
    for (((&(place, _), bm25), keyword), dense) in pass.jobs.iter().zip(formulas).zip(keyword).zip(dense) {
        truths[place] = Truth { bm25, keyword, dense };
    }

    let pass =
        Pass::new(corpus, history, jobs, Index::Dense, |job| job.question.has_vector() && !job.binds_dense());
    for (&(place, _), best) in pass.jobs.iter().zip(pass.best_by_vector()) {
        truths[place].dense = best;
    }
    truths
}

pub fn dot(a: &[f32], b: &[f32]) -> f64 {
    // Sixteen sums side by side vectorise.
    let ((a_lanes, a_rest), (b_lanes, b_rest)) = (a.as_chunks::<16>(), b.as_chunks::<16>());
    let mut sums = [0.0_f32; 16];
    for (a, b) in a_lanes.iter().zip(b_lanes) {
        sums = std::array::from_fn(|lane| sums[lane] + a[lane] * b[lane]);
    }
    let quarters: [f32; 4] =
        std::array::from_fn(|lane| (sums[lane] + sums[lane + 4]) + (sums[lane + 8] + sums[lane + 12]));
    a_rest.iter().zip(b_rest).map(|(a, b)| a * b).chain(quarters).sum::<f32>().into()
}

/// The searches that use one index, in the order of their commits there. A search's place in it is its slot.
struct Pass<'a> {
    corpus: &'a Corpus,
    history: &'a History<'a>,
    index: Index,
    /// Each with its place among all jobs.
    jobs: Vec<(usize, &'a Job)>,
}

impl<'a> Pass<'a> {
    fn new(
        corpus: &'a Corpus,
        history: &'a History,
        jobs: &'a [Job],
        index: Index,
        wanted: fn(&Job) -> bool,
    ) -> Self {
        let mut jobs: Vec<_> = jobs.iter().enumerate().filter(|(_, job)| wanted(job)).collect();
        jobs.sort_by_key(|(_, job)| job.view.at[index]);
        Self { corpus, history, index, jobs }
    }

    /// Calls `visit` with each version and the slots that see it. Returns the state of each thread.
    fn scan<S: Clone + Send + Sync>(
        &self,
        initial: S,
        visit: impl Fn(&mut S, Version, Range<usize>) + Sync,
    ) -> Vec<S> {
        let commits: Vec<_> = self.jobs.iter().map(|(_, job)| job.view.at[self.index]).collect();
        let slot_of = |commit| commits.partition_point(|&pinned| pinned < commit);
        let (documents, threads) = (self.history.documents(), rayon::current_num_threads() as u64);
        let scan_share = |share: u64| {
            let mut state = initial.clone();
            for document in documents * share / threads..documents * (share + 1) / threads {
                for (version, life) in self.history.lifetimes(self.index, document) {
                    let slots = slot_of(life.start)..slot_of(life.end);
                    if !slots.is_empty() {
                        visit(&mut state, version, slots);
                    }
                }
            }
            state
        };
        (0..threads).into_par_iter().map(scan_share).collect()
    }

    fn count_words(&self, mentions: &Mentions) -> Vec<Bm25> {
        let zero =
            |meaning: &Meaning| Counts { documents: 0, words: 0, frequencies: vec![0; meaning.scored.len()] };
        let initial = (mentions.meanings.iter().map(zero).collect::<Vec<_>>(), Reading::default());
        let shares = self.scan(initial, |(counts, text), version, slots| {
            mentions.terms.read(&self.corpus.text(version), text);
            for counts in &mut counts[slots.clone()] {
                counts.documents += 1;
                counts.words += text.length() as u64;
            }
            mentions.each_in(text, &slots, |mention, _| counts[mention.slot].frequencies[mention.place] += 1);
        });
        let formula = |slot| Bm25::new(&shares.iter().map(|(counts, _)| &counts[slot]).collect::<Vec<_>>());
        (0..self.jobs.len()).map(formula).collect()
    }

    /// The keyword stage's candidates, and the dense stage's where the text binds it.
    fn best_by_words(
        &self,
        mentions: &Mentions,
        formulas: &[Bm25],
    ) -> (Vec<Vec<Candidate>>, Vec<Vec<Candidate>>) {
        let best = vec![Best::new(f64::MIN); self.jobs.len()];
        let initial = (best.clone(), best, vec![0.0; self.jobs.len()], Reading::default());
        let shares = self.scan(initial, |(by_words, by_vector, scores, text), version, slots| {
            mentions.terms.read(&self.corpus.text(version), text);
            scores[slots.clone()].fill(0.0);
            mentions.each_in(text, &slots, |Mention { slot, place }, occurrences| {
                scores[slot] += formulas[slot].term(place, occurrences, text.length());
            });
            for slot in slots.filter(|&slot| scores[slot] > 0.0) {
                let (job, ranks) = (self.jobs[slot].1, scores[slot] >= by_words[slot].floor);
                if !(ranks || job.binds_dense()) || !mentions.meanings[slot].admits(text) {
                    continue;
                }
                if ranks {
                    self.offer(&mut by_words[slot], job, version, scores[slot]);
                }
                if job.binds_dense()
                    && let Some(held) = self.history.eligible(version.document, job.view)
                {
                    let score = dot(
                        &job.query.vector,
                        &self.corpus.vector(Version { revision: held.dense, ..version }),
                    );
                    self.offer(&mut by_vector[slot], job, version, score);
                }
            }
        });
        let (by_words, by_vector): (Vec<_>, Vec<_>) =
            shares.into_iter().map(|share| (share.0, share.1)).unzip();
        (Best::merge(by_words.into_iter()), Best::merge(by_vector.into_iter()))
    }

    fn best_by_vector(&self) -> Vec<Vec<Candidate>> {
        let queries: Vec<f32> = self.jobs.iter().flat_map(|(_, job)| &job.query.vector).copied().collect();
        let shares = self.scan(vec![Best::new(f64::MIN); self.jobs.len()], |best, version, slots| {
            let vector = self.corpus.vector(version);
            for slot in slots {
                let score = dot(&queries[slot * vector.len()..][..vector.len()], &vector);
                if score >= best[slot].floor {
                    self.offer(&mut best[slot], self.jobs[slot].1, version, score);
                }
            }
        });
        Best::merge(shares.into_iter())
    }

    fn offer(&self, best: &mut Best, job: &Job, version: Version, score: f64) {
        let document = version.document;
        let Some(held) = self.history.eligible(document, job.view) else { return };
        let fields = || self.corpus.fields(Version { document, revision: held.keyword });
        if job.query.restriction.as_ref().is_none_or(|restriction| restriction.admits(fields())) {
            best.push(Candidate { document, score, key: DocKey::of(&document_id(document)) });
        }
    }
}

/// One scored term of one query.
#[derive(Clone, Copy)]
struct Mention {
    slot: usize,
    place: usize,
}

struct Mentions {
    terms: Terms,
    /// For each slot.
    meanings: Vec<Meaning>,
    /// Each in the order of their slots.
    by_term: Vec<Vec<Mention>>,
}

impl Mentions {
    fn new(pass: &Pass) -> Self {
        let mut terms = Terms::default();
        let meanings: Vec<_> = pass.jobs.iter().map(|(_, job)| terms.add(&job.query.wording)).collect();
        let mut by_term = vec![Vec::new(); terms.count()];
        for (slot, meaning) in meanings.iter().enumerate() {
            for (place, &term) in meaning.scored.iter().enumerate() {
                by_term[term].push(Mention { slot, place });
            }
        }
        Self { terms, meanings, by_term }
    }

    /// Calls `visit` with each mention, by these slots, of a term of the text, and how often the text has it.
    fn each_in(&self, text: &Reading, slots: &Range<usize>, mut visit: impl FnMut(Mention, usize)) {
        for &term in text.found() {
            for &mention in self.by_term[term].iter().filter(|mention| slots.contains(&mention.slot)) {
                visit(mention, text.occurrences(term));
            }
        }
    }
}

#[derive(Clone)]
struct Best {
    candidates: Vec<Candidate>,
    /// Nothing lower can be among the best.
    floor: f64,
}

impl Best {
    fn new(floor: f64) -> Self {
        Self { candidates: Vec::new(), floor }
    }

    fn push(&mut self, candidate: Candidate) {
        self.candidates.push(candidate);
        if self.candidates.len() == 2 * CANDIDATES {
            keep_best(&mut self.candidates);
            self.floor = self.candidates[CANDIDATES - 1].score;
        }
    }

    fn merge(shares: impl Iterator<Item = Vec<Self>>) -> Vec<Vec<Candidate>> {
        let mut merged: Vec<Vec<Candidate>> = Vec::new();
        for share in shares {
            merged.resize(share.len(), Vec::new());
            merged.iter_mut().zip(share).for_each(|(all, best)| all.extend(best.candidates));
        }
        merged.iter_mut().for_each(keep_best);
        merged
    }
}

fn keep_best(candidates: &mut Vec<Candidate>) {
    candidates.sort_by(|a, b| b.score.total_cmp(&a.score).then(a.key.cmp(&b.key)));
    candidates.truncate(CANDIDATES);
}
