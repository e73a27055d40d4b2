//! The first round of a search: this partition's statistics for the query's words.

use std::sync::Arc;

use tidemark_core::{Level, View};
use tidemark_requests::{Prepare, Prepared, ReadError};
use tidemark_segment::Stopped;

use crate::{Scoped, Store, segment::Segment, view::check};

/// Scoring a row of this many bytes takes several times as long as finding it again by its key.
const LONG_TOKEN_ROW_BYTES: u64 = 4 << 10;
/// A segment has up to this many, however few its rows.
const FILE_BYTES: u64 = 64 << 10;

impl Scoped<'_> {
    pub fn prepare(&self, request: &Prepare, stop: &dyn Fn() -> bool) -> Result<Prepared, ReadError> {
        self.with_view(View { at: request.at, seals: request.at }, |reader| {
            let (commit, segments) = (request.at.keyword, &reader.keyword.snapshot.segments);
            let statistics = request.query.as_ref().map(|query| {
                let texts: Vec<_> = segments.iter().map(|segment| &segment.format.text).collect();
                let visible = |place: usize| segments[place].visible_set(commit);
                let mut statistics =
                    self.tally.statistics(query, commit, &texts, visible, &mut || check(stop))?;
                if Level::in_force() >= Level::L8 {
                    reader.discount(&mut statistics, query, stop)?;
                }
                Ok::<_, Stopped>(statistics)
            });
            let is_long = |oldest: &Arc<Segment<_>>| {
                oldest.bytes > LONG_TOKEN_ROW_BYTES * u64::from(oldest.rows()) + FILE_BYTES
            };
            let assignments = &reader.dense.snapshot.assignments;
            let assignment = assignments.at(request.at.dense);
            Ok(Prepared {
                stamps: reader.stamps(),
                statistics: statistics.transpose()?,
                generations: assignment.generations(),
                codebooks: assignment.fingerprint(&assignments.codebooks),
                are_tokens_dear: self.guard.is_memory_short()
                    || reader.token.snapshot.segments.first().is_some_and(is_long),
                gaps: request
                    .gaps
                    .map(|wanted| reader.oldest_gaps(wanted, stop))
                    .transpose()?
                    .unwrap_or_default(),
            })
        })
    }
}

impl Store {
    /// Returns whether there was anything to do.
    pub(crate) fn maintain_tally(&self) -> bool {
        let Some(_turn) = self.tally_upkeep.try_lock() else { return false };
        let snapshot = self.keyword.snapshot();
        let (commit, segments) = (snapshot.applied.commit, &snapshot.segments);
        let texts = Vec::from_iter(segments.iter().map(|segment| &segment.format.text));
        self.tally.maintain(commit, &texts, |place| segments[place].visible_set(commit))
    }
}
