//! The first round of a search: this partition's statistics for the query's words.

use tidemark_core::View;
use tidemark_requests::{Prepare, Prepared, ReadError};

use crate::{Scoped, Store, view::check};

impl Scoped<'_> {
    pub fn prepare(&self, request: &Prepare, stop: &dyn Fn() -> bool) -> Result<Prepared, ReadError> {
        self.with_view(View { at: request.at, seals: request.at }, |reader| {
            let (commit, segments) = (request.at.keyword, &reader.keyword.snapshot.segments);
            let statistics = request.query.as_ref().map(|query| {
                let texts: Vec<_> = segments.iter().map(|segment| &segment.format.text).collect();
                let visible = |place: usize| segments[place].visible_set(commit);
                self.tally.statistics(query, commit, &texts, visible, &mut || check(stop))
            });
            let assignments = &reader.dense.snapshot.assignments;
            let assignment = assignments.at(request.at.dense);
            Ok(Prepared {
                stamps: reader.stamps(),
                statistics: statistics.transpose()?,
                generations: assignment.generations(),
                gaps: request.gaps.map(|wanted| reader.oldest_gaps(wanted)).transpose()?.unwrap_or_default(),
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
