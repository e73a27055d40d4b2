//! Judges a run's sampled answers. It shares no code with the indexes, and never asks the cluster what it holds.

mod answers;
mod brute_force;
mod history;
mod staleness;

use std::time::Instant;

use rayon::prelude::*;
use serde::Serialize;
use tidemark_workload::Corpus;

pub use self::{answers::Quality, staleness::Staleness};
use self::{
    brute_force::Job,
    history::{History, View},
};
use crate::record::{Findings, Run};

#[derive(Debug, Default, Serialize)]
pub struct Verification {
    pub answers_checked: usize,
    /// Answers at a commit that a write of unknown outcome may or may not be in.
    pub undecidable: usize,
    pub quality: Quality,
    pub staleness: Staleness,
    pub violations: Findings,
    pub seconds: f64,
}

pub fn verify(run: &Run) -> Verification {
    let started = Instant::now();
    let (corpus, history) = (Corpus::new(run.plan.corpus), History::new(&run.plan, &run.batches));
    let (samples, undecidable): (Vec<_>, Vec<_>) = (run.searches.iter().flat_map(|part| &part.samples))
        .partition(|sample| sample.pages.iter().all(|page| history.is_certain(View::of(&page.stages))));
    let jobs: Vec<Job> = (samples.iter())
        .map(|sample| Job {
            question: sample.question,
            query: sample.question.query(&corpus, &run.plan.traffic.queries),
            view: View::of(&sample.pages[0].stages),
        })
        .collect();
    let truths = brute_force::solve(&corpus, &history, &jobs);
    let judged: Vec<_> = (&samples, &jobs, &truths)
        .into_par_iter()
        .map(|(sample, job, truth)| answers::judge(&corpus, &history, job, truth, &sample.pages))
        .collect();

    let mut verification =
        Verification { answers_checked: samples.len(), undecidable: undecidable.len(), ..Default::default() };
    for (quality, violations) in &judged {
        verification.quality.merge(quality);
        verification.violations.merge(violations);
    }
    run.searches.iter().for_each(|part| verification.violations.merge(&part.violations));
    verification.staleness = staleness::judge(run, &history, &mut verification.violations);
    Verification { seconds: started.elapsed().as_secs_f64(), ..verification }
}

#[cfg(test)]
mod tests;
