//! What walls cost a search, and the dense stage's recall behind them.

use std::{ops::Bound, sync::Arc, time::Duration};

use tidemark_core::{Condition, Filter, Index, Level, Scalar};
use tidemark_requests::{DenseStage, Fetch, Gather, KeywordStage, Prepare, Scope, Wall};
use tidemark_store::{Scoped, Tier};
use tidemark_text::Syntax;
use tidemark_vector::Vectors;
use tidemark_workload::{Query, Version};

use crate::Bench;

const HIDDEN_SHARES: [f64; 6] = [0.01, 0.1, 0.5, 0.9, 0.99, 0.999];
const SAMPLED_DOCUMENTS: u64 = 20_000;
/// The walls take turns after so many searches, so that they meet the machine in the same state.
const TURN: usize = 200;
const PAGE: usize = 10;

impl Bench {
    pub fn search_behind_walls(&self) {
        let queries = Vec::from_iter(self.queries(0..self.options.searches));
        let walls = self.walls();
        for _ in 0..2 {
            for (_, scope) in &walls {
                queries.iter().take(TURN).for_each(|it| self.search_within(self.store.within(scope), it));
            }
            for index in [Index::Keyword, Index::Dense] {
                while self.store.maintain(index, Tier::Disk).unwrap() {}
                self.commit(index, Vec::new(), Default::default());
            }
        }
        let turns = Vec::from_iter(queries.chunks(TURN));
        let mut times = vec![Duration::ZERO; walls.len()];
        for turn in 0..turns.len() {
            for (place, (_, scope)) in walls.iter().enumerate() {
                let began = self.env.thread_cpu_time();
                let own = turns[(turn + 3 * place) % turns.len()];
                own.iter().for_each(|query| self.search_within(self.store.within(scope), query));
                times[place] += self.env.thread_cpu_time() - began;
            }
        }
        println!("\n{:36}{:>9}{:>9}{:>11}{:>9}", "wall", "µs", "ratio", "recall", "filtered");
        for ((name, scope), time) in walls.iter().zip(&times) {
            let checked = || queries.iter().take(self.options.recall as usize);
            let [plain, filtered] = [false, true].map(|is_filtered| {
                let own = checked().filter(|query| query.restriction.is_some() == is_filtered);
                let recalls = Vec::from_iter(own.filter_map(|it| self.recall(self.store.within(scope), it)));
                recalls.iter().sum::<f64>() / recalls.len() as f64
            });
            let (micros, ratio) =
                (time.as_secs_f64() * 1e6 / queries.len() as f64, time.div_duration_f64(times[0]));
            println!("{name:36}{micros:9.0}{ratio:9.3}{plain:11.3}{filtered:9.3}");
        }
    }

    /// They hide the earliest filings, the smallest courts, or whole opinions. Only the last have to do with the vectors.
    fn walls(&self) -> Vec<(String, Scope)> {
        let step = (self.corpus.shape().documents / SAMPLED_DOCUMENTS).max(1) as usize;
        let documents = (0..self.corpus.shape().documents).step_by(step);
        let sample = Vec::from_iter(documents.map(|it| self.corpus.fields(Version::loaded(it))));
        let (mut days, mut courts): (Vec<_>, Vec<_>) = sample.iter().map(|it| (it.filed, it.court)).unzip();
        days.sort_unstable();
        courts.sort_unstable_by(|a, b| b.cmp(a));
        let mut cases = Vec::from_iter(sample.iter().filter_map(|it| Some(format!("o{}", it.case?))));
        cases.sort_unstable();
        let mut walls = vec![("none".into(), Scope::Whole)];
        let mut add = |field: &str, hidden: usize, condition| {
            let wall = Wall::new(&Filter(vec![Filter(vec![(field.into(), condition)]).negated()]));
            let percent = 100.0 * hidden as f64 / sample.len() as f64;
            walls.push((format!("hides {percent:.1}% by {field}"), Scope::Behind(wall)));
        };
        for share in HIDDEN_SHARES {
            let place = (share * sample.len() as f64) as usize;
            let before =
                |first: String| Condition::Range(Bound::Unbounded, Bound::Excluded(Scalar::Text(first)));
            add("filed", place, before(days[place].to_string()));
            if let Some(first) = cases.get(place) {
                add("case", place, before(first.clone()));
            }
            let mut hidden = Vec::from_iter(courts.iter().copied().filter(|&court| court > courts[place]));
            let count = hidden.len();
            hidden.dedup();
            if share <= 0.5 {
                let names = hidden.iter().map(|court| Scalar::Text(format!("c{court}")));
                add("court", count, Condition::AnyOf(names.collect()));
            }
        }
        walls
    }

    fn search_within(&self, store: Scoped<'_>, query: &Query) {
        let syntax = if query.wording.is_plain { Syntax::Plain } else { Syntax::Legal };
        let text = Arc::new(tidemark_text::Query::parse(&query.wording.text, syntax).unwrap());
        let dense = self.dense_request(query);
        let prepare = Prepare { at: dense.view.at, query: Some(text.clone()), gaps: None };
        let prepared = Level::NEWEST.apply(|| store.prepare(&prepare, &|| false));
        let statistics = Arc::new(prepared.unwrap().statistics.unwrap());
        let tokens =
            Some(Arc::new(Vectors::quantize(&query.tokens, self.corpus.shape().token_dims).unwrap()));
        let request = Gather { keyword: Some(KeywordStage { query: text, statistics }), tokens, ..dense };
        let gathered = store.gather(&request, &|| false, &mut |_| ()).unwrap();
        let keys = gathered.keyword.candidates.iter().take(PAGE).map(|candidate| candidate.key).collect();
        store.fetch(&Fetch { view: request.view, keys, snippets: None }, &|| false).unwrap();
    }

    fn recall(&self, store: Scoped<'_>, query: &Query) -> Option<f64> {
        let gather =
            |request: &Gather| store.gather(request, &|| false, &mut |_| ()).unwrap().dense.candidates;
        let request = self.dense_request(query);
        let found = gather(&request);
        let dense = request.dense.clone().map(|stage| DenseStage { exact: true, ..stage });
        let mut best = gather(&Gather { dense, ..request });
        best.truncate(self.options.candidates.div_ceil(self.options.partitions.into()) as usize);
        let hits = best.iter().filter(|best| found.iter().any(|found| found.key == best.key)).count();
        (!best.is_empty()).then(|| hits as f64 / best.len() as f64)
    }
}
