//! Splitting old keyword rows into words again, under the newest rules.
//!
//! A row is resplit by being put again from its stored text, with its own version, as a row moves between codebooks.
//! Its old self dies at that commit, so earlier views and holds still see it, and score as they did.
//!
//! The directive names its documents, and what it does to one depends on no other. So every store that holds a document
//! resplits it at the same commit: a partition's replicas, and a split's parent and children too.

use std::collections::HashSet;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidemark_core::{
    Commit, DocKey, Index, PutVersion, SlotRange,
    record::{Changes, Put},
};

use super::MovedRows;
use crate::{
    Store, StoreError,
    formats::KeywordFormat,
    index::Snapshot,
    segment::{self, Segment},
};

/// Old texts are mostly on the disk, which is asked for this many at once.
const ROWS_READ_TOGETHER: usize = 64;

/// A directive in the keyword index's log.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resplit {
    /// Those of them whose rows are under earlier rules are resplit.
    pub keys: Vec<DocKey>,
    /// The size of their texts and fields when they were chosen.
    pub text_bytes: u32,
}

/// The directive of 0.4.0, which a log may still hold. It has one partition resplit its oldest rows, so a child can't
/// carry out its parent's.
#[derive(Deserialize)]
struct ResplitOldest {
    slots: SlotRange,
    most_rows: u32,
    text_bytes: u32,
}

impl ResplitOldest {
    const LEAD: u32 = 3;
}

impl Resplit {
    /// What tells it from the other kinds of directive.
    const LEAD: u32 = 7;

    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&(Self::LEAD, self)).expect("writing to memory cannot fail").into()
    }
}

/// The rows that one commit has one store resplit.
pub enum Resplitting {
    Named(Resplit),
    /// By a directive of 0.4.0. The rows end with the one that brings their texts and fields to `text_bytes`.
    Oldest {
        most_rows: u32,
        text_bytes: u32,
    },
}

impl Resplitting {
    pub fn text_bytes(&self) -> usize {
        let (Self::Named(Resplit { text_bytes, .. }) | Self::Oldest { text_bytes, .. }) = self;
        *text_bytes as usize
    }
}

/// A commit's directives of one kind.
fn directives<T: DeserializeOwned>(changes: &Changes, lead: u32) -> impl Iterator<Item = T> {
    changes.directives.iter().filter_map(move |directive| {
        let (_, rest) = postcard::take_from_bytes::<u32>(directive).ok().filter(|(it, _)| *it == lead)?;
        postcard::from_bytes(rest).ok()
    })
}

/// The rows under earlier rules that the index holds at `commit`.
fn rows_left(segment: &Segment<KeywordFormat>, commit: Commit) -> FixedBitSet {
    let mut rows = segment.format.text.under_earlier_rules().clone();
    if !rows.is_empty() {
        rows.intersect_with(&segment.visible_set(commit));
    }
    rows
}

/// The first `most` of those, in the order of their births and then of their keys.
fn oldest_left(segment: &Segment<KeywordFormat>, commit: Commit, most: usize) -> Vec<u32> {
    let mut rows = Vec::from_iter(rows_left(segment, commit).ones().map(|row| row as u32));
    if rows.len() > most {
        // Keys may have to come from the disk, so only those of the earliest commits are read.
        let (_, &mut cut, _) = rows.select_nth_unstable_by_key(most, |&row| segment.born(row));
        rows.retain(|&row| segment.born(row) <= segment.born(cut));
    }
    rows.sort_by_cached_key(|&row| (segment.born(row), segment.catalog.key(row)));
    rows.truncate(most);
    rows
}

type Row<'a> = (&'a Segment<KeywordFormat>, u32);

/// The oldest rows that are left. They follow from the commits alone, however the files have been merged.
fn oldest(snapshot: &Snapshot<KeywordFormat>, most_rows: u32) -> Vec<Row<'_>> {
    let (applied, most) = (snapshot.applied.commit, most_rows as usize);
    // Segments are in the order of their rows' births.
    let rows = snapshot.segments.iter().flat_map(|segment| {
        oldest_left(segment, applied, most).into_iter().map(move |row| (&**segment, row))
    });
    rows.take(most).collect()
}

fn read_ahead<'a>(rows: &[Row<'a>]) -> impl Iterator<Item = Row<'a>> {
    rows.chunks(ROWS_READ_TOGETHER).flat_map(|lot| {
        lot.iter().for_each(|(segment, row)| segment.format.text.prefetch_ends(*row, true));
        lot.iter().for_each(|(segment, row)| segment.format.text.prefetch_row(*row, true));
        lot.iter().copied()
    })
}

impl Store {
    /// How many of the keyword index's documents are still under earlier rules for words.
    pub fn documents_to_resplit(&self) -> u64 {
        let snapshot = self.keyword.snapshot();
        snapshot.segments.iter().map(|it| rows_left(it, snapshot.applied.commit).count_ones(..) as u64).sum()
    }

    /// A directive for the oldest rows that are left. They end with the one that brings them to `text_bytes`.
    pub fn next_resplit(&self, most_rows: u32, text_bytes: u32) -> Result<Resplit, StoreError> {
        self.checked(|| {
            let (snapshot, mut next) = (self.keyword.snapshot(), Resplit::default());
            for (segment, row) in read_ahead(&oldest(&snapshot, most_rows)) {
                if next.text_bytes >= text_bytes {
                    break;
                }
                next.text_bytes += tidemark_keyword::text_bytes(&segment.format.text.content(row)) as u32;
                next.keys.push(segment.catalog.key(row));
            }
            next
        })
    }

    /// What a keyword commit asks this store to resplit.
    pub fn resplit_in(&self, changes: &Changes) -> Option<Resplitting> {
        let (slots, mut seen) = (self.config.shape.slots, HashSet::new());
        let oldest = directives::<ResplitOldest>(changes, ResplitOldest::LEAD).find(|it| it.slots == slots);
        if let Some(ResplitOldest { most_rows, text_bytes, .. }) = oldest {
            return Some(Resplitting::Oldest { most_rows, text_bytes });
        }
        let mut all = Resplit::default();
        for Resplit { mut keys, text_bytes } in directives(changes, Resplit::LEAD) {
            keys.retain(|&key| slots.contains(key) && seen.insert(key));
            if !keys.is_empty() {
                all.keys.extend(keys);
                all.text_bytes = all.text_bytes.saturating_add(text_bytes);
            }
        }
        (!all.keys.is_empty()).then_some(Resplitting::Named(all))
    }

    /// The puts that carry that out, in the commit after the last one that was published.
    pub(super) fn puts_to_resplit(&self, resplit: Resplitting) -> MovedRows {
        let (snapshot, table) = (self.keyword.snapshot(), &self.documents.table);
        let applied = snapshot.applied.commit;
        let old_row = |key| {
            let ordinal = table.find(key)?;
            let born = table.born_at(ordinal, Index::Keyword, applied)?;
            let found = segment::locate(&snapshot.segments, ordinal, born)?;
            let segment = &*snapshot.segments[found.segment];
            segment
                .format
                .text
                .under_earlier_rules()
                .contains(found.row as usize)
                .then_some((segment, found.row))
        };
        let (rows, most_bytes) = match resplit {
            Resplitting::Named(named) => (named.keys.into_iter().filter_map(old_row).collect(), usize::MAX),
            Resplitting::Oldest { most_rows, text_bytes } => {
                (oldest(&snapshot, most_rows), text_bytes as usize)
            }
        };
        let mut moved = MovedRows::default();
        let mut bytes = 0;
        for (segment, row) in read_ahead(&rows) {
            if bytes >= most_bytes {
                break;
            }
            let held = self
                .documents
                .table
                .lock(segment.ordinal(row))
                .held(Index::Keyword, applied)
                .map(|it| it.put_version());
            let PutVersion { revision, stamp } = held.expect("the newest commit is readable");
            let text = &segment.format.text;
            let content = text.content(row);
            bytes += tidemark_keyword::text_bytes(&content);
            let put = Put {
                key: segment.catalog.key(row),
                id: segment.catalog.id(row).into(),
                revision,
                stamp,
                content,
            };
            moved.push(put, segment.written(row));
        }
        moved
    }
}
