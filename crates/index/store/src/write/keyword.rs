//! Applying keyword commits, in stages that a shard can spread over threads.
//!
//! Building a segment and reading the dying rows' words are four fifths of the work, and need only the outcome
//! that was decided for their commits. So several runs of commits can be built at once. A row that dies in one run
//! may have been born in another that is not published yet; its words are read when its death is.

use std::sync::Arc;

use tidemark_core::{
    CommitStamp,
    record::{Changes, Record},
};
use tidemark_keyword::{Change, KeywordSegment};

use super::steps;
use crate::{
    Store, StoreError,
    formats::KeywordFormat,
    index::Outcome,
    segment::{self, Segment},
};

type Keyword = Arc<Segment<KeywordFormat>>;

/// A run of keyword commits whose winning puts are known.
pub struct Decided {
    commits: Vec<(Record, Changes)>,
    outcome: Outcome,
}

impl Decided {
    pub fn first_stamp(&self) -> CommitStamp {
        self.commits[0].0.stamp
    }
}

/// A run of keyword commits that is ready to be published.
pub struct Built {
    decided: Decided,
    segment: Option<Keyword>,
    /// It was built without a row that one of its puts must be compared with.
    is_provisional: bool,
    statistics: Statistics,
}

/// What a run of commits does to the BM25 statistics.
struct Statistics {
    /// One for each commit, unless none changes anything.
    changes: Vec<Change>,
    /// The places in [`Outcome::ended`] of the deaths that `changes` lacks, ascending.
    uncounted: Vec<usize>,
}

impl Statistics {
    /// Takes the uncounted deaths whose rows are in `segments`, by commit.
    fn take_deaths<'a>(
        &mut self,
        outcome: &Outcome,
        segments: &'a [Keyword],
    ) -> Vec<Vec<(&'a KeywordSegment, u32)>> {
        let versions = Vec::from_iter(self.uncounted.iter().map(|&death| outcome.ended[death]));
        let mut locations = segment::locate_all(segments, &versions).into_iter();
        let mut rows = vec![Vec::new(); outcome.place_of(outcome.span.last) + 1];
        self.uncounted.retain(|&death| {
            let found = locations.next().flatten();
            let row = found.map(|found| (&segments[found.segment].format.text, found.row));
            rows[outcome.place_of(outcome.ended_by[death])].extend(row);
            found.is_none()
        });
        rows
    }
}

impl Store {
    /// The first stage of [`Self::apply`] for the next keyword commits, of which there must be one at least.
    /// Calls must not overlap, but earlier runs need not have been published.
    pub fn decide_keyword(&self, commits: Vec<(Record, Changes)>) -> Result<Decided, StoreError> {
        self.checked(|| Decided { outcome: self.keyword.decide(&steps(&commits)), commits })
    }

    /// The second stage, for any number of runs at once and in any order.
    pub fn build_keyword(&self, decided: Decided) -> Result<Built, StoreError> {
        self.checked(|| {
            let Decided { commits, outcome } = &decided;
            let (published, is_provisional) = {
                let snapshot = self.keyword.snapshot();
                (snapshot.segments.clone(), outcome.repeats_a_row_after(snapshot.applied.commit))
            };
            let segment = outcome.build(&steps(commits), &published);
            let mut statistics =
                Statistics { changes: Vec::new(), uncounted: Vec::from_iter(0..outcome.ended.len()) };
            if let Some(new) = &segment {
                let segments = Vec::from_iter(published.iter().chain([new]).cloned());
                let deaths = statistics.take_deaths(outcome, &segments);
                let commit_of = |row| outcome.place_of(new.born(row));
                statistics.changes = self.tally.changes(&new.format.text, commit_of, &deaths);
            }
            Built { decided, segment, is_provisional, statistics }
        })
    }

    /// The last stage, in the order of the first.
    pub fn publish_keyword(&self, built: Built) -> Result<(), StoreError> {
        let Built { decided: Decided { commits, outcome }, mut segment, is_provisional, mut statistics } =
            built;
        self.checked(|| {
            if is_provisional {
                segment = outcome.build(&steps(&commits), &self.keyword.snapshot().segments);
            }
            self.keyword.publish(&steps(&commits), &outcome, segment, None, |segments| {
                let deaths = statistics.take_deaths(&outcome, segments);
                let late = statistics.changes.iter_mut().zip(&deaths).filter(|(_, rows)| !rows.is_empty());
                late.for_each(|(change, rows)| change.add_deaths(rows));
                tidemark_segment::verify_reads();
                for ((record, _), change) in commits.iter().zip(&statistics.changes) {
                    self.tally.apply(record.stamp.commit, change);
                }
            });
            self.documents.gaps.prune();
            self.feed_table();
        })
    }
}
