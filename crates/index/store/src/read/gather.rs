//! The second round of a search: runs the stages, and lists their candidates with token scores.

use tidemark_core::Index;
use tidemark_requests::{Candidate, Gather, Gathered, ReadError, StageList};
use tidemark_vector::Vectors;

use super::{
    collector::{Ranked, Stage, StageCollector},
    conditions::{Conditions, SegmentFilters},
    dense, keyword, token,
};
use crate::Store;

impl Store {
    /// Calls `lap` as each stage that runs ends, so that the caller can time them.
    pub fn gather(
        &self,
        request: &Gather,
        stop: &dyn Fn() -> bool,
        lap: &mut dyn FnMut(Index),
    ) -> Result<Gathered, ReadError> {
        self.check_query(request)?;
        self.with_view(request.view, |reader| {
            let gaps = reader.oldest_gaps(request.gaps)?;
            let filters = SegmentFilters::new(&reader.keyword, &request.filter);
            let scarcity = reader.scarcity(self.config.scarce_documents, reader.needs(request));
            let (mut keyword, mut dense) = (Stage::default(), Stage::default());
            let mut required = None;
            if let Some(stage) = &request.keyword {
                self.keyword.demand.count_search();
                let (filters, scarcity) = (filters.as_ref(), scarcity.as_ref());
                let mut matches = keyword::matches(reader, stage, filters, stop)?;
                let collector = StageCollector::new(reader, &reader.keyword.snapshot.segments, request, stop);
                keyword = keyword::search(self, stage, filters, matches.as_mut(), scarcity, collector)?;
                required = matches.filter(|_| stage.query.binds());
                lap(Index::Keyword);
            }
            if let Some(stage) = &request.dense {
                self.dense.demand.count_search();
                let conditions = Conditions::new(reader, filters.as_ref(), required, stop);
                let segments = &reader.dense.snapshot.segments;
                let mut collector = StageCollector::new(reader, segments, request, stop);
                dense::search(self, stage, request, conditions, scarcity.as_ref(), &mut collector)?;
                dense = collector.finish()?;
                lap(Index::Dense);
            }
            let mut token_scores = Vec::new();
            if let Some(tokens) = &request.tokens {
                token_scores = token::rerank(reader, tokens, keyword.0.iter().chain(&dense.0), stop)?;
                lap(Index::Token);
            }

            let mut token_scores = token_scores.into_iter();
            let mut list = |(best, left_out): Stage| {
                let candidates = best.iter().map(|&Ranked { key, score, .. }| Candidate {
                    key,
                    score,
                    token_score: token_scores.next().unwrap_or(0.0),
                });
                StageList { candidates: candidates.collect(), left_out }
            };
            Ok(Gathered { keyword: list(keyword), dense: list(dense), gaps })
        })
    }

    /// Gateways never send these, but the kernels must not be left to find out.
    fn check_query(&self, request: &Gather) -> Result<(), ReadError> {
        let shape = &self.config.shape;
        let has_width = |vectors: &Vectors, dims| vectors.is_empty() || vectors.dims() == dims;
        let fits = request.tokens.as_ref().is_none_or(|tokens| has_width(tokens, shape.token_dims))
            && request
                .dense
                .as_ref()
                .is_none_or(|stage| stage.vector.len() == 1 && has_width(&stage.vector, shape.dense_dims))
            && request
                .keyword
                .as_ref()
                .is_none_or(|stage| stage.statistics.frequencies.len() == stage.query.terms().len());
        if fits {
            Ok(())
        } else {
            Err(ReadError::Invalid("the query's vectors or statistics have the wrong size".into()))
        }
    }
}
