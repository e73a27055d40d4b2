//! Every row that matches a query, with no ranking.

use fixedbitset::FixedBitSet;
use tidemark_segment::Stopped;
use tidemark_text::{Condition, Query, Statistics};

use super::{Matches, join::Joiner, need::Need};
use crate::{Source, Stop};

/// For each source, the rows that pass its filter and match the query.
pub fn matching_rows(
    sources: &[Source<'_>],
    query: &Query,
    statistics: &Statistics,
    stop: Stop<'_>,
) -> Result<Vec<FixedBitSet>, Stopped> {
    let mut matches = if query.condition().is_some_and(Condition::needs_positions) {
        Matches::new(sources, query, statistics, usize::MAX, stop)?
    } else {
        by_words_alone(sources, query, statistics, stop)?
    };
    matches.test_all(stop)?;
    let none = |source: &Source<'_>| FixedBitSet::with_capacity(source.segment.rows() as usize);
    let mut found = Vec::from_iter(sources.iter().map(none));
    for part in matches.parts {
        found[part.place] = part.candidates.into_bits(part.segment.rows());
    }
    Ok(found)
}

/// For a query that reads no positions, so that every candidate matches and none needs a score.
fn by_words_alone<'a>(
    sources: &[Source<'a>],
    query: &'a Query,
    statistics: &'a Statistics,
    stop: Stop<'_>,
) -> Result<Matches<'a>, Stopped> {
    let mut matches = Matches {
        query,
        statistics,
        parts: Vec::new(),
        part_of: vec![None; sources.len()],
        tester: None,
        are_scores_exact: false,
        estimate: 0,
    };
    let mut joiner = Joiner::new(sources);
    matches.find_candidates(sources, Need::of(query), &mut joiner, None, stop)?;
    joiner.put_back();
    Ok(matches)
}
