//! The dense stage alone, by kind of filter, with its recall.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
    sync::Arc,
};

use rand::{SeedableRng, rngs::StdRng, seq::index};
use tidemark_core::{Index, View};
use tidemark_requests::{Candidate, DenseStage, Gather};
use tidemark_store::Tier;
use tidemark_vector::{Corpus as _, Vectors};
use tidemark_workload::Query;

use crate::Bench;

const COURTS: usize = 200;

impl Bench {
    /// The searches run twice. The first time makes the lists of the filters' values, and measures recall.
    pub fn search_dense(&self) {
        while self.store.maintain(Index::Dense, Tier::Disk).unwrap() {}
        let queries = (0..self.options.searches).map(|number| {
            let mut query = self.corpus.query(&self.options.queries, number);
            if self.options.courts > 0 {
                let courts = index::sample(&mut StdRng::seed_from_u64(number), COURTS, self.options.courts);
                query.restriction.get_or_insert_default().courts =
                    courts.iter().map(|court| court as u32).collect();
            }
            query
        });
        let requests: Vec<_> =
            queries.map(|query| (filter_kind(&query), self.dense_request(&query))).collect();
        let mut recalls = BTreeMap::<_, Vec<f64>>::new();
        for (number, (kind, request)) in (0..).zip(&requests) {
            let found = self.gather_dense(request);
            if number < 50 {
                while self.store.maintain(Index::Dense, Tier::Disk).unwrap() {}
            }
            if number < self.options.recall {
                let dense = request.dense.clone().map(|stage| DenseStage { exact: true, ..stage });
                let mut best = self.gather_dense(&Gather { dense, ..request.clone() });
                best.truncate(request.candidates.div_ceil(self.options.partitions.into()) as usize);
                let hits = best.iter().filter(|best| found.iter().any(|found| found.key == best.key)).count();
                recalls
                    .entry(kind)
                    .or_default()
                    .extend((!best.is_empty()).then(|| hits as f64 / best.len() as f64));
            }
        }
        let mut digest = DefaultHasher::new();
        for (kind, request) in &requests {
            let found = self.time("search: dense", || {
                self.time(format!("search: dense, {kind}"), || self.gather_dense(request))
            });
            found.iter().for_each(|candidate| (candidate.key, candidate.score.to_bits()).hash(&mut digest));
        }
        self.report("Searched at rest", 1);
        for (kind, recalls) in recalls {
            println!(
                "recall, {kind}: {:.3} over {}",
                recalls.iter().sum::<f64>() / recalls.len() as f64,
                recalls.len()
            );
        }
        println!("digest: {:016x}", digest.finish());
    }

    pub fn dense_request(&self, query: &Query) -> Gather {
        let vector = Arc::new(Vectors::quantize(&query.vector, self.corpus.shape().dense_dims).unwrap());
        let probes = self.store.assignment().1.values().next_back().map(|codebook| codebook.probes(&vector));
        Gather {
            gaps: Default::default(),
            hints: Default::default(),
            view: View { at: self.store.applied(), seals: self.store.sealed() },
            keyword: None,
            dense: Some(DenseStage::new(vector, probes.into_iter().collect(), false)),
            tokens: None,
            filter: Arc::new(query.restriction.as_ref().map(|it| it.filter()).unwrap_or_default()),
            same_revision: false,
            candidates: self.options.candidates,
            depth: self.options.depth(),
        }
    }

    fn gather_dense(&self, request: &Gather) -> Vec<Candidate> {
        self.store.gather(request, &|| false, &mut |_| ()).unwrap().dense.candidates
    }
}

pub fn filter_kind(query: &Query) -> &'static str {
    match query.restriction.as_ref().map(|it| (it.case.is_some(), !it.courts.is_empty(), it.filed.is_some()))
    {
        None => "no filter",
        Some((true, ..)) => "a case",
        Some((_, true, true)) => "courts and years",
        Some((_, true, false)) => "courts",
        Some(_) => "years",
    }
}
