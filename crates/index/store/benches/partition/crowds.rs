//! What a search costs among near-duplicates: while they are whole, sealed, or missing from the token index.

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash, Hasher},
};

use tidemark_core::{
    Index, Revision,
    record::{Changes, Delete},
};
use tidemark_requests::{Gather, Gathered, Inquiry};
use tidemark_store::Tier;
use tidemark_workload::Version;

use crate::Bench;

/// As in the workload's hard cases, one search in so many aims at the crowd.
const AIMED_ONE_IN: u64 = 3;
const COMMIT_DOCUMENTS: usize = 500;

impl Bench {
    /// It changes the store, so the folder serves only once.
    pub fn search_crowds(&self, dumped: u64) {
        let shape = self.corpus.shape();
        self.search_among("The load's crowd");
        let loaded = (0..shape.documents).filter(|&document| shape.is_near_duplicate(document));
        let seal = |document| Delete { key: self.options.key(document), revision: Revision(1) };
        self.commit(Index::Keyword, loaded.map(seal).collect(), Changes::default());
        self.search_among("Sealed in the keyword index");

        let dump = Vec::from_iter((shape.documents..shape.documents + dumped).map(Version::loaded));
        let deliver = |index, versions: &[Version]| {
            for some in versions.chunks(COMMIT_DOCUMENTS) {
                self.commit(
                    index,
                    Vec::new(),
                    Changes { puts: self.puts(index, some), ..Changes::default() },
                );
            }
        };
        deliver(Index::Keyword, &dump);
        deliver(Index::Dense, &dump);
        self.search_among("A dump that the token index lacks");
        deliver(Index::Token, &dump);
        self.search_among("The whole dump");
    }

    fn search_among(&self, title: &str) {
        let mut digest = DefaultHasher::new();
        let mut timings = BTreeMap::<_, Vec<_>>::new();
        // Upkeep prepares for the kinds of search that it has seen.
        for (is_timed, count) in [(false, 150), (false, 150), (true, self.options.searches)] {
            for index in Index::ALL {
                while self.store.maintain(index, Tier::Disk).unwrap() {}
                (0..2).for_each(|_| self.commit(index, Vec::new(), Changes::default()));
            }
            for number in 0..count {
                self.timings.lock().clear();
                let (aim, query) = match number % AIMED_ONE_IN {
                    0 => ("aimed", self.corpus.query_about(&self.options.queries, number, Version::ORIGINAL)),
                    _ => ("other", self.corpus.query(&self.options.queries, number)),
                };
                let (request, gathered) = self.search_as(&query, &query.kind.to_string(), None);
                if is_timed && number < self.options.recall {
                    self.hash_answer(&request, gathered, &mut digest);
                }
                for (name, times) in
                    std::mem::take(&mut *self.timings.lock()).into_iter().filter(|_| is_timed)
                {
                    timings.entry(name.replace(':', &format!(", {aim}:"))).or_default().extend(times);
                }
            }
        }
        *self.timings.lock() = timings;
        self.report(title, 1);
        println!("digest: {:016x}", digest.finish());
    }

    /// A partition's first reply has more than the answer, and what more depends on the order in which it read.
    fn hash_answer(&self, request: &Gather, first: Gathered, digest: &mut DefaultHasher) {
        let mut inquiry = Inquiry::new(request, vec![first]);
        while let Some(round) = inquiry.next_round() {
            inquiry.take(&round, [self.store.gather(&round.gather, &|| false, &mut |_| ()).unwrap()]);
        }
        for list in inquiry.into_replies().into_iter().flat_map(|reply| [reply.keyword, reply.dense]) {
            list.candidates.iter().for_each(|it| (it.key, it.score.to_bits()).hash(digest));
            list.left_out.iter().for_each(|it| (it.key, it.score.to_bits()).hash(digest));
        }
    }
}
