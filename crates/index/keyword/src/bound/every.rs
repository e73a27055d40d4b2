//! Every row that matches a query, with no ranking.

use fixedbitset::FixedBitSet;
use tidemark_segment::Stopped;
use tidemark_text::{Condition, Query, Statistics};

use super::{Matches, need::Need};
use crate::{Source, Stop};

/// Candidates whose verdicts are held at once.
const TESTED_AT_ONCE: usize = 4096;

/// For each source, the rows that pass its filter and match the query.
pub fn matching_rows(
    sources: &[Source<'_>],
    query: &Query,
    statistics: &Statistics,
    stop: Stop<'_>,
) -> Result<Vec<FixedBitSet>, Stopped> {
    let mut matches = if query.condition().is_some_and(Condition::needs_positions) {
        Matches::new(sources, query, statistics, stop)?
    } else {
        by_words_alone(sources, query, statistics, stop)?
    };
    let none = |source: &Source<'_>| FixedBitSet::with_capacity(source.segment.rows() as usize);
    let mut found = Vec::from_iter(sources.iter().map(none));
    for at in 0..matches.parts.len() {
        let part = &mut matches.parts[at];
        let rows = &mut found[part.place];
        let Some(tester) = &mut matches.tester else {
            part.candidates.unpack();
            rows.union_with(part.candidates.bits());
            continue;
        };
        for some in part.candidates.list().to_vec().chunks(TESTED_AT_ONCE) {
            let some = Vec::from_iter(some.iter().map(|&row| (at as u32, row)));
            tester.test(&matches.parts, &some, stop)?;
            rows.extend(tester.take_matches().map(|(_, row)| row as usize));
        }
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
    let need = query.condition().map_or_else(|| Need::Terms((0..query.terms().len()).collect()), Need::of);
    matches.find_candidates(sources, need, stop, |_, _| Ok(()))?;
    Ok(matches)
}
