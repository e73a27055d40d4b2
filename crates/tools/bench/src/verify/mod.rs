//! Judges a run's sampled answers. It shares only the splitting of text with the indexes, and never asks the
//! cluster what it holds.

mod answers;
mod bm25;
mod brute_force;
mod clocks;
mod history;
mod reading;
mod staleness;
mod ties;

use std::{cmp::Reverse, collections::BTreeMap, time::Instant};

use rayon::prelude::*;
use serde::Serialize;
use tidemark_workload::{Corpus, QueryKind};

use self::{
    answers::Judgement,
    brute_force::Job,
    history::{History, View},
};
pub use self::{
    answers::{Quality, Share},
    staleness::Staleness,
};
use crate::record::{Findings, Run};

#[derive(Debug, Default, Serialize)]
pub struct Verification {
    pub answers_checked: usize,
    /// Answers at a commit that a write of unknown outcome may or may not be in.
    pub undecidable: usize,
    pub quality: Quality,
    pub recall_by_kind: BTreeMap<QueryKind, Share>,
    pub recall_by_window: Vec<Share>,
    /// How many pages lack so many of the exact pipeline's top 10.
    pub pages_by_misses: BTreeMap<usize, usize>,
    pub top_ten_misses: Findings,
    pub staleness: Staleness,
    pub violations: Findings,
    pub seconds: f64,
}

pub fn verify(corpus: &Corpus, run: &Run) -> Verification {
    let started = Instant::now();
    let history = History::new(run);
    let (samples, undecidable): (Vec<_>, Vec<_>) = (run.searches.iter().flat_map(|part| &part.samples))
        .partition(|sample| sample.pages.iter().all(|page| history.is_certain(View::of(&page.stages))));
    let jobs: Vec<Job> = (samples.iter())
        .map(|sample| Job {
            question: sample.question,
            query: sample.question.query(corpus, &run.plan.traffic.queries),
            view: View::of(&sample.pages[0].stages),
        })
        .collect();
    let truths = brute_force::solve(corpus, &history, &jobs);
    let judged: Vec<_> = (&samples, &jobs, &truths)
        .into_par_iter()
        .map(|(sample, job, truth)| {
            answers::judge(corpus, run.token_bits, &history, job, truth, &sample.pages)
        })
        .collect();

    let mut verification =
        Verification { answers_checked: samples.len(), undecidable: undecidable.len(), ..Default::default() };
    verification.recall_by_window = run.plan.windows().map(|_| Share::default()).collect();
    for ((Judgement { quality, violations, .. }, job), sample) in judged.iter().zip(&jobs).zip(&samples) {
        *verification.recall_by_kind.entry(job.query.kind).or_default() += quality.recall();
        if let Some(window) = run.plan.window_of(run.plan.time_of(sample.pages[0].stages.dense.commit_time)) {
            verification.recall_by_window[window] += quality.recall();
        }
        if let Share { found, of: of @ 1.. } = quality.top_ten_overlap {
            *verification.pages_by_misses.entry(of - found).or_default() += 1;
        }
        verification.quality.merge(quality);
        verification.violations.merge(violations);
    }
    // The worst pages give the examples.
    let mut misses = Vec::from_iter(judged.iter().map(|it| &it.top_ten_misses));
    misses.sort_by_key(|own| Reverse(own.total()));
    misses.into_iter().for_each(|own| verification.top_ten_misses.merge(own));
    run.searches.iter().for_each(|part| verification.violations.merge(&part.violations));
    verification.staleness = staleness::judge(run, &history, &mut verification.violations);
    Verification { seconds: started.elapsed().as_secs_f64(), ..verification }
}

#[cfg(test)]
mod tests;
