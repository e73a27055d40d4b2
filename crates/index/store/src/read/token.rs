//! The token stage.

use tidemark_vector::{MaxSim, Vectors};

use super::{Halt, Reader, check, collector::Ranked};
use crate::segment;

/// Documents reranked between two checks for a stop.
const RERANK_BATCH: usize = 128;

/// The token score of each candidate, in order.
pub(super) fn rerank<'a>(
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
