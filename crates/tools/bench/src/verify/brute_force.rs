//! The exact candidates of many searches, each at its own commits, from a few passes over the corpus.
//!
//! A pass generates every version that an index held during the run. With the searches sorted by commit, those
//! that can see a version are a range.

use std::ops::Range;

use rayon::prelude::*;
use tidemark_core::{DocKey, Index};
use tidemark_workload::{Corpus, Form, Query, VOCABULARY, Version, Word, document_id};

use super::history::{History, View};
use crate::requests::{CANDIDATES, Question};

const K1: f64 = 1.2;
const B: f64 = 0.75;

pub struct Job {
    pub question: Question,
    pub query: Query,
    pub view: View,
}

#[derive(Default)]
pub struct Truth {
    pub bm25: Bm25,
    pub keyword: Vec<Candidate>,
    /// `None` without a vector, or if a phrase binds the dense stage: that would take every document's text.
    pub dense: Option<Vec<Candidate>>,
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

    let pass = Pass::new(corpus, history, jobs, Index::Keyword, |job| job.question.has_text());
    let mentions = Mentions::new(&pass);
    let formulas = pass.count_words(&mentions);
    let best = pass.best_by_words(&mentions, &formulas);
    for ((&(place, _), bm25), keyword) in pass.jobs.iter().zip(formulas).zip(best) {
        truths[place] = Truth { bm25, keyword, dense: None };
    }

    let has_dense_truth = |job: &Job| job.question.has_vector() && job.query.form == Form::AnyWord;
    let pass = Pass::new(corpus, history, jobs, Index::Dense, has_dense_truth);
    for (&(place, _), best) in pass.jobs.iter().zip(pass.best_by_vector()) {
        truths[place].dense = Some(best);
    }
    truths
}

/// BM25, with one commit's statistics.
#[derive(Clone, Default)]
pub struct Bm25 {
    /// For each word of the query, in order.
    weights: Vec<f64>,
    mean_length: f64,
}

impl Bm25 {
    pub fn score(&self, query: &[Word], text: &[Word]) -> f64 {
        let term =
            |(place, word)| self.term(place, text.iter().filter(|&other| other == word).count(), text.len());
        query.iter().enumerate().map(term).sum()
    }

    fn term(&self, place: usize, occurrences: usize, length: usize) -> f64 {
        let occurrences = occurrences as f64;
        self.weights[place] * occurrences
            / (occurrences + K1 * (1.0 - B + B * length as f64 / self.mean_length))
    }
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
        #[derive(Clone)]
        struct Counts {
            documents: u64,
            words: u64,
            frequencies: Vec<u64>,
        }

        let zero = |(_, job): &(_, &Job)| Counts {
            documents: 0,
            words: 0,
            frequencies: vec![0; job.query.words.len()],
        };
        let shares = self.scan(self.jobs.iter().map(zero).collect::<Vec<_>>(), |counts, version, slots| {
            let text = self.corpus.words(version);
            for counts in &mut counts[slots.clone()] {
                counts.documents += 1;
                counts.words += text.len() as u64;
            }
            mentions
                .each_in(&text, &slots, |mention, _| counts[mention.slot].frequencies[mention.place] += 1);
        });
        let formula = |(slot, (_, job)): (usize, &(usize, &Job))| {
            let total = |part: &dyn Fn(&Counts) -> u64| {
                shares.iter().map(|share| part(&share[slot])).sum::<u64>() as f64
            };
            // The ledger is a document too, with no words.
            let documents = total(&|counts| counts.documents) + 1.0;
            let weight = |place: usize| {
                let frequency = total(&|counts| counts.frequencies[place]);
                ((documents - frequency + 0.5) / (frequency + 0.5)).ln_1p()
            };
            let weights = (0..job.query.words.len()).map(weight).collect();
            Bm25 { weights, mean_length: total(&|counts| counts.words) / documents }
        };
        self.jobs.iter().enumerate().map(formula).collect()
    }

    fn best_by_words(&self, mentions: &Mentions, formulas: &[Bm25]) -> Vec<Vec<Candidate>> {
        let initial = (vec![Best::new(0.0); self.jobs.len()], vec![0.0; self.jobs.len()]);
        let shares = self.scan(initial, |(best, scores), version, slots| {
            let text = self.corpus.words(version);
            scores[slots.clone()].fill(0.0);
            mentions.each_in(&text, &slots, |Mention { slot, place }, occurrences| {
                scores[slot] += formulas[slot].term(place, occurrences, text.len());
            });
            for slot in slots {
                let (score, job) = (scores[slot], self.jobs[slot].1);
                if score > 0.0 && score >= best[slot].floor && job.query.admits(&text) {
                    self.offer(&mut best[slot], job, version, score);
                }
            }
        });
        Best::merge(shares.into_iter().map(|(best, _)| best))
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
        if job.query.restriction.is_none_or(|restriction| restriction.admits(fields())) {
            best.push(Candidate { document, score, key: DocKey::of(&document_id(document)) });
        }
    }
}

/// One word of one query.
#[derive(Clone, Copy)]
struct Mention {
    slot: usize,
    place: usize,
}

struct Mentions {
    /// Says the same as `by_word`, and fits the cache.
    mentioned: Vec<bool>,
    by_word: Vec<Vec<Mention>>,
}

impl Mentions {
    fn new(pass: &Pass) -> Self {
        let mut by_word = vec![Vec::new(); VOCABULARY as usize];
        for (slot, (_, job)) in pass.jobs.iter().enumerate() {
            for (place, &word) in job.query.words.iter().enumerate() {
                by_word[word as usize].push(Mention { slot, place });
            }
        }
        Self { mentioned: by_word.iter().map(|mentions| !mentions.is_empty()).collect(), by_word }
    }

    /// Calls `visit` with each mention, by these slots, of a word of the text, and how often the text has it.
    fn each_in(&self, text: &[Word], slots: &Range<usize>, mut visit: impl FnMut(Mention, usize)) {
        let mut words = text.to_vec();
        words.retain(|&word| self.mentioned[word as usize]);
        words.sort_unstable();
        for run in words.chunk_by(|a, b| a == b) {
            for &mention in
                self.by_word[run[0] as usize].iter().filter(|mention| slots.contains(&mention.slot))
            {
                visit(mention, run.len());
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
