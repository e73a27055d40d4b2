//! The token stage.

use foldhash::{HashMap, HashMapExt};
use tidemark_vector::{MaxSim, Vectors};

use super::best::Ranked;
use crate::{
    segment::Location,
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
    let segments = &reader.token.snapshot.segments;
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
    let mut rows = Vec::with_capacity(versions.len());
    for location in Location::of_held(segments, &versions) {
        let Location { segment, row } = location.ok_or(Halt::RowGone)?;
        rows.push((&segments[segment].format, row));
    }
    let (max_sim, mut scores) = (MaxSim::new(tokens), Vec::with_capacity(rows.len()));
    for batch in rows.chunks(RERANK_BATCH) {
        check(stop)?;
        scores.extend(max_sim.score(batch));
    }
    Ok(places.into_iter().map(|place| scores[place]).collect())
}
