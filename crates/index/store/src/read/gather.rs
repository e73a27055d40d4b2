//! The first two rounds of a search: statistics, then candidates with their token scores.

use fixedbitset::FixedBitSet;
use tidemark_core::Index;
use tidemark_keyword::Source;
use tidemark_segment::Stopped;
use tidemark_vector::{MaxSim, Vectors};
use tidemark_wire::{
    Refusal,
    shard::{Candidate, Gather, Gathered, KeywordStage, LeftOut, Prepare, Prepared, StageList, View},
};

use super::{
    Halt, Reader, check,
    collector::{Ranked, StageCollector},
    conditions::{Conditions, SegmentFilters},
    dense,
    scarce::{Pass, Scarcity},
};
use crate::{Store, segment};

/// Documents reranked between two checks for a stop.
const RERANK_BATCH: usize = 128;

type Stage = (Vec<Ranked>, Vec<LeftOut>);

impl Store {
    pub fn prepare(&self, request: &Prepare, stop: &dyn Fn() -> bool) -> Result<Prepared, Refusal> {
        self.with_view(View { at: request.at, seals: request.at }, |reader| {
            let (commit, segments) = (request.at.keyword, &reader.keyword.snapshot.segments);
            let statistics = request.query.as_ref().map(|query| {
                let texts: Vec<_> = segments.iter().map(|segment| &segment.format.text).collect();
                let visible = |place: usize| segments[place].visible_set(commit);
                self.tally.statistics(query, commit, &texts, visible, &mut || check(stop))
            });
            Ok(Prepared {
                stamps: reader.stamps(),
                statistics: statistics.transpose()?,
                generations: reader.dense.snapshot.filings.at(request.at.dense).generations(),
            })
        })
    }

    /// Calls `lap` as each stage that runs ends, so that the caller can time them.
    pub fn gather(
        &self,
        request: &Gather,
        stop: &dyn Fn() -> bool,
        lap: &mut dyn FnMut(Index),
    ) -> Result<Gathered, Refusal> {
        self.check_query(request)?;
        self.with_view(request.view, |reader| {
            let missing_since = reader.missing_since();
            let filters = SegmentFilters::new(&reader.keyword, &request.filter);
            let scarcity = reader.scarcity(self.config.scarce_documents);
            let (mut keyword, mut dense) = (Stage::default(), Stage::default());
            if let Some(stage) = &request.keyword {
                keyword = search_keyword(reader, request, stage, filters.as_ref(), scarcity.as_ref(), stop)?;
                lap(Index::Keyword);
            }
            if let Some(stage) = &request.dense {
                let query = request.keyword.as_ref().map(|stage| &*stage.query);
                let conditions = Conditions::new(&reader.keyword, filters.as_ref(), query, stop);
                let segments = &reader.dense.snapshot.segments;
                let mut collector = StageCollector::new(reader, segments, request, conditions, stop);
                dense::search(
                    self,
                    stage,
                    request.candidates,
                    &request.filter,
                    scarcity.as_ref(),
                    &mut collector,
                )?;
                dense = collector.finish()?;
                lap(Index::Dense);
            }
            let mut token_scores = Vec::new();
            if let Some(tokens) = &request.tokens {
                token_scores = rerank(reader, tokens, keyword.0.iter().chain(&dense.0), stop)?;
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
            Ok(Gathered { keyword: list(keyword), dense: list(dense), missing_since })
        })
    }

    /// Gateways never send these, but the kernels must not be left to find out.
    fn check_query(&self, request: &Gather) -> Result<(), Refusal> {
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
            Err(Refusal::Invalid("the query's vectors or statistics have the wrong size".into()))
        }
    }
}

fn search_keyword(
    reader: &Reader<'_>,
    request: &Gather,
    stage: &KeywordStage,
    filters: Option<&SegmentFilters<'_>>,
    scarcity: Option<&Scarcity>,
    stop: &dyn Fn() -> bool,
) -> Result<Stage, Stopped> {
    let segments = &reader.keyword.snapshot.segments;
    let mut collector = StageCollector::new(reader, segments, request, None, stop);
    let mut search = |pass, rows: Option<&[FixedBitSet]>| {
        // A replica may be well ahead of the view, and its newest segments then have nothing to offer.
        let begun = segments.iter().take_while(|segment| segment.span().first <= reader.view.at.keyword);
        let sources = begun.enumerate().map(|(place, segment)| Source {
            segment: &segment.format.text,
            filter: rows.map(|rows| &rows[place] as _).or(filters.map(|filters| filters.of_segment(place))),
        });
        collector.pass = pass;
        tidemark_keyword::search(
            &sources.collect::<Vec<_>>(),
            &stage.query,
            &stage.statistics,
            &mut collector,
        )
    };
    if let Some(scarcity) = scarcity
        && let Some(mut rare) = scarcity.rare_rows(reader, segments)
    {
        if let Some(filters) = filters {
            rare.iter_mut().enumerate().for_each(|(place, rare)| *rare &= filters.rows(place));
        }
        search(Pass::Rare(scarcity.lacks_plenty), Some(&rare))?;
        search(Pass::Plentiful(scarcity.lacks_plenty), None)?;
    } else {
        search(Pass::All, None)?;
    }
    collector.finish()
}

/// The token score of each candidate, in order.
fn rerank<'a>(
    reader: &Reader<'_>,
    tokens: &Vectors,
    candidates: impl Iterator<Item = &'a Ranked>,
    stop: &dyn Fn() -> bool,
) -> Result<Vec<f32>, Halt> {
    let segments = &reader.token.snapshot.segments;
    let version =
        |ranked: &Ranked| (ranked.ordinal, ranked.born.token.expect("a candidate is in every view"));
    let versions: Vec<_> = candidates.map(version).collect();
    let rows = segment::locate_all(segments, &versions).into_iter().map(|location| {
        location.map(|location| (&segments[location.segment].format, location.row)).ok_or(Halt::RowGone)
    });
    let rows: Vec<_> = rows.collect::<Result<_, _>>()?;
    let (max_sim, mut scores) = (MaxSim::new(tokens), Vec::with_capacity(rows.len()));
    for batch in rows.chunks(RERANK_BATCH) {
        check(stop)?;
        scores.extend(max_sim.score(batch));
    }
    Ok(scores)
}
