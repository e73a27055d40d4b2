//! Turning commits into a segment in memory.
//!
//! Everything here is stamped with a commit that is not yet published, so searches cannot see it half done.

use std::{cmp::Reverse, sync::Arc};

use tidemark_core::Commit;
use tidemark_wire::record::{Put, Record};

use super::{IndexStore, Pruner, Snapshot};
use crate::{
    documents::own_deletes,
    filings::Filings,
    formats::IndexFormat,
    segment::{self, Location, NewRow, Segment, Span, StoredRow, StoredTombstone},
    table::Ordinal,
};

/// One commit, with its puts in order.
#[derive(Clone, Copy)]
pub struct Step<'a> {
    pub record: &'a Record,
    pub puts: &'a [Put],
}

/// The rows that one commit began and ended.
pub struct Delta {
    pub commit: Commit,
    pub born: Vec<Location>,
    pub died: Vec<Location>,
}

/// What a run of commits changes, in commit order.
#[derive(Default)]
struct Outcome<'a> {
    rows: Vec<NewRow<'a>>,
    tombstones: Vec<StoredTombstone>,
    /// Each version that ends, by its birth; and for each, the commit that ends it.
    ended: Vec<(Ordinal, Commit)>,
    ended_by: Vec<Commit>,
}

impl Outcome<'_> {
    fn end(&mut self, ordinal: Ordinal, born: Commit, commit: Commit) {
        self.ended.push((ordinal, born));
        self.ended_by.push(commit);
    }
}

impl<F: IndexFormat> IndexStore<F> {
    /// Applies the next commits. `observe` sees each one's changes, in order, before any is published.
    pub fn apply(
        &self,
        steps: &[Step<'_>],
        filings: Option<Arc<Filings>>,
        mut observe: impl FnMut(&[Arc<Segment<F>>], &Delta),
    ) {
        let (Some(first), Some(last)) = (steps.first(), steps.last()) else { return };
        let span = Span { first: first.record.stamp.commit, last: last.record.stamp.commit };
        let mut pruner = self.writer.lock();
        let mut next = Snapshot::clone(&self.snapshot());

        let mut outcome = Outcome::default();
        for &Step { record, puts } in steps {
            assert_eq!(
                record.stamp.commit,
                next.applied.commit.next(),
                "{} commits apply in order",
                F::INDEX
            );
            self.seal(record);
            self.apply_deletes(record, &mut outcome, &mut pruner);
            self.apply_puts(record, puts, &mut outcome, &mut pruner);
            next.applied = record.stamp;
            next.retention.follow(record);
        }

        if !(outcome.rows.is_empty() && outcome.tombstones.is_empty()) {
            let segment = segment::build(span, &outcome.rows, &outcome.tombstones)
                .expect("gateways check every put's content, and the log checksums it");
            next.segments = next.segments.iter().cloned().chain([Arc::new(segment)]).collect();
            next.documents = next.documents + outcome.rows.len() as u64 - outcome.ended.len() as u64;
            for delta in stamp_deaths(&next.segments, &outcome) {
                observe(&next.segments, &delta);
            }
        }

        next.retention = next.retention.keeping(next.applied.commit);
        next.filings = filings.unwrap_or(next.filings);
        next.filings = next.filings.pruned(&next.retention).map_or(next.filings, Arc::new);
        let retention = next.retention.clone();
        // Rows that a codebook moves were read from files.
        tidemark_segment::verify_reads();
        self.snapshot.store(Arc::new(next));
        self.timeline.write().prune(&retention);
        pruner.prune(&self.documents.table, F::INDEX, &retention);
    }

    /// The tombstones are in the table already. This finds the rows that they end, and keeps them for the file.
    fn apply_deletes(&self, record: &Record, outcome: &mut Outcome<'_>, pruner: &mut Pruner) {
        let (commit, previous) = (record.stamp.commit, Commit(record.stamp.commit.0 - 1));
        for delete in own_deletes(record, self.config.shape.slots) {
            let ordinal = self.documents.table.find_or_add(delete.key);
            let document = self.documents.table.lock(ordinal);
            if document.deleted(F::INDEX, previous) >= delete.revision {
                continue;
            }
            let (key, revision) = (delete.key.0, delete.revision.into());
            outcome.tombstones.push(StoredTombstone { key, commit: commit.into(), revision });
            if document.tombstone_at(F::INDEX, previous).is_some() {
                pruner.note(commit, ordinal);
            }
            if let Some(held) =
                document.held(F::INDEX, previous).filter(|held| held.revision() <= delete.revision)
            {
                outcome.end(ordinal, held.born(), commit);
            }
        }
    }

    fn apply_puts<'a>(
        &self,
        record: &Record,
        puts: &'a [Put],
        outcome: &mut Outcome<'a>,
        pruner: &mut Pruner,
    ) {
        // Only a commit's winning put for each document can ever be seen: the highest, and then the latest.
        let mut winners: Vec<(usize, &Put)> = puts.iter().enumerate().collect();
        winners.sort_unstable_by_key(|&(place, put)| (put.key, Reverse((put.revision, place))));
        winners.dedup_by_key(|(_, put)| put.key);

        for (_, put) in winners {
            let ordinal = self.documents.table.find_or_add(put.key);
            let Some(born) = self.documents.put(F::INDEX, &record.stamp, ordinal, put.revision) else {
                continue;
            };
            let stored = StoredRow { key: put.key, id: &put.id, version: born.version };
            outcome.rows.push(NewRow { ordinal, stored, content: &put.content });
            if let Some(replaced) = born.replaced {
                outcome.end(ordinal, replaced, record.stamp.commit);
            }
            if born.has_predecessor {
                pruner.note(record.stamp.commit, ordinal);
            }
        }
    }
}

/// Ends rows in `segments`, of which the last is the new one. Returns each commit's changes.
fn stamp_deaths<F>(segments: &[Arc<Segment<F>>], outcome: &Outcome<'_>) -> Vec<Delta> {
    let (place, new) = (segments.len() - 1, &segments[segments.len() - 1]);
    let Span { first, last } = new.span();
    let empty = |commit| Delta { commit: Commit(commit), born: Vec::new(), died: Vec::new() };
    let mut deltas: Vec<Delta> = (first.0..=last.0).map(empty).collect();
    for row in 0..new.rows() {
        deltas[(new.born(row).0 - first.0) as usize].born.push(Location { segment: place, row });
    }
    for (location, &commit) in
        segment::locate_all(segments, &outcome.ended).into_iter().zip(&outcome.ended_by)
    {
        let location = location.expect("a version that is held has a row");
        segments[location.segment].end(location.row, commit);
        deltas[(commit.0 - first.0) as usize].died.push(location);
    }
    deltas.retain(|delta| !(delta.born.is_empty() && delta.died.is_empty()));
    deltas
}
