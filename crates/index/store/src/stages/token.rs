//! The token stage.

use foldhash::{HashMap, HashMapExt};
use tidemark_core::{Commit, Index, PerIndex};
use tidemark_requests::{ReadError, Rerank};
use tidemark_vector::{MaxSim, Vectors};

use super::best::Ranked;
use crate::{
    Scoped,
    segment::Location,
    table::Ordinal,
    view::{Halt, Reader, check},
};

/// Documents reranked between two checks for a stop.
const RERANK_BATCH: usize = 192;

/// The token score of each candidate, in order.
pub(super) fn rerank<'a>(
    reader: &Reader<'_>,
    tokens: &Vectors,
    candidates: impl Iterator<Item = &'a Ranked>,
    stop: &dyn Fn() -> bool,
) -> Result<Vec<f32>, Halt> {
    let version = |ranked: &Ranked| {
        (ranked.document.ordinal, ranked.document.born.token.expect("a candidate is in every view"))
    };
    // A document that both stages found is scored once.
    let count = candidates.size_hint().0;
    let (mut versions, mut known) = (Vec::with_capacity(count), HashMap::with_capacity(count));
    let place = |ranked: &Ranked| {
        *known.entry(ranked.document.ordinal.0).or_insert_with(|| {
            versions.push(version(ranked));
            versions.len() - 1
        })
    };
    let places: Vec<_> = candidates.map(place).collect();
    let scores = score(reader, tokens, &versions, stop)?;
    Ok(places.into_iter().map(|place| scores[place]).collect())
}

impl Scoped<'_> {
    pub fn rerank(&self, request: &Rerank, stop: &dyn Fn() -> bool) -> Result<Vec<Option<f32>>, ReadError> {
        if !request.tokens.is_empty() && request.tokens.dims() != self.config.shape.token_dims {
            return Err(ReadError::Invalid("the query's vectors have the wrong size".into()));
        }
        self.with_trusted_view(request.view, true, |reader| {
            let table = &reader.documents.table;
            let doubted = PerIndex { token: reader.doubts_corrections(Index::Token), ..PerIndex::default() };
            let version = |ordinal: Option<Ordinal>| {
                let ordinal = ordinal?;
                let born =
                    reader.vouched(ordinal, &table.sight(ordinal, &reader.view), &reader.view, doubted);
                Some((ordinal, born.token?)).filter(|_| !reader.is_walled(ordinal, born.keyword))
            };
            let versions =
                Vec::from_iter(table.find_all(request.keys.iter().copied()).into_iter().map(version));
            let held = Vec::from_iter(versions.iter().flatten().copied());
            let mut scores = score(reader, &request.tokens, &held, stop)?.into_iter();
            Ok(versions.iter().map(|version| version.and_then(|_| scores.next())).collect())
        })
    }
}

/// Takes versions that the token index holds at the view.
fn score(
    reader: &Reader<'_>,
    tokens: &Vectors,
    versions: &[(Ordinal, Commit)],
    stop: &dyn Fn() -> bool,
) -> Result<Vec<f32>, Halt> {
    let segments = &reader.token.snapshot.segments;
    let mut rows = Vec::with_capacity(versions.len());
    for location in Location::of_held(segments, versions) {
        let Location { segment, row } = location.ok_or(Halt::RowGone)?;
        rows.push((&segments[segment].format, row));
    }
    let (max_sim, mut scores) = (MaxSim::new(tokens), Vec::with_capacity(rows.len()));
    for batch in rows.chunks(RERANK_BATCH) {
        check(stop)?;
        scores.extend(max_sim.score(batch));
    }
    Ok(scores)
}
