//! Splitting old keyword rows into words again, under the newest rules.
//!
//! A row is resplit by being put again from its stored text, with its own version, as a row moves between codebooks.
//! Its old self dies at that commit, so earlier views and holds still see it, and score as they did.
//!
//! The directive names no rows, and there is no position to keep: each one takes the oldest rows that are left. Those
//! follow from the commits alone, however a replica's files have been merged, so all replicas take the same ones.

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, Index, PutVersion, SlotRange,
    record::{Changes, Put},
};
use tidemark_text::Rules;

use super::MovedRows;
use crate::{Store, formats::KeywordFormat, segment::Segment};

/// Old texts are mostly on the disk, which is asked for this many at once.
const ROWS_READ_TOGETHER: usize = 64;

/// A directive in the keyword index's log. It has one partition resplit some of its rows.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Resplit {
    pub slots: SlotRange,
    pub most_rows: u32,
    /// The rows end with the one that brings their texts and fields to this size.
    pub text_bytes: u32,
}

impl Resplit {
    /// What tells it from the other kinds of directive.
    const LEAD: u32 = 3;
    /// A directive that is replayed must do what it first did, so later rules need a directive of their own.
    const RULES: Rules = Rules::Sixth;

    pub fn encode(self) -> Bytes {
        postcard::to_stdvec(&(Self::LEAD, self)).expect("writing to memory cannot fail").into()
    }

    /// Nothing, if it is any other directive.
    fn decode(directive: &[u8]) -> Option<Self> {
        const { assert!(Self::RULES as u8 == Rules::NEWEST as u8) };
        let (lead, resplit): (u32, Self) = postcard::from_bytes(directive).ok()?;
        (lead == Self::LEAD).then_some(resplit)
    }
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

impl Store {
    /// How many of the keyword index's documents are still under earlier rules for words.
    pub fn documents_to_resplit(&self) -> u64 {
        let snapshot = self.keyword.snapshot();
        snapshot.segments.iter().map(|it| rows_left(it, snapshot.applied.commit).count_ones(..) as u64).sum()
    }

    /// What a keyword commit asks this partition to resplit. Of several directives, the first counts.
    pub fn resplit_in(&self, changes: &Changes) -> Option<Resplit> {
        changes
            .directives
            .iter()
            .filter_map(|it| Resplit::decode(it))
            .find(|it| it.slots == self.config.shape.slots)
    }

    /// The puts that carry out the directive, in the commit after the last one that was published.
    pub(super) fn puts_to_resplit(&self, resplit: Resplit) -> MovedRows {
        let snapshot = self.keyword.snapshot();
        let applied = snapshot.applied.commit;
        let most = resplit.most_rows as usize;
        // Segments are in the order of their rows' births.
        let rows = snapshot.segments.iter().flat_map(|segment| {
            oldest_left(segment, applied, most).into_iter().map(move |row| (segment, row))
        });
        let rows = Vec::from_iter(rows.take(most));
        let mut moved = MovedRows::default();
        let mut bytes = 0;
        for lot in rows.chunks(ROWS_READ_TOGETHER) {
            lot.iter().for_each(|(segment, row)| segment.format.text.prefetch_ends(*row, true));
            lot.iter().for_each(|(segment, row)| segment.format.text.prefetch_row(*row, true));
            for &(segment, row) in lot {
                if bytes >= resplit.text_bytes as usize {
                    return moved;
                }
                let held = self
                    .documents
                    .table
                    .lock(segment.ordinal(row))
                    .held(Index::Keyword, applied)
                    .map(|it| it.put_version());
                let PutVersion { revision, stamp } = held.expect("the newest commit is readable");
                let text = &segment.format.text;
                // A text that breaks the splitter stays as it is, behind all the others that are left.
                let rules = if tidemark_keyword::can_split(&text.text(row)) {
                    Resplit::RULES
                } else {
                    text.rules(row)
                };
                let content = text.content_under(rules, row);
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
        }
        moved
    }
}
