//! Works out what one commit does to the statistics.

use hashbrown::HashTable;
use tidemark_text::Words;

use super::Totals;
use crate::{KeywordSegment, word_key::WordKey};

/// Some rows of each of some segments.
pub(super) type RowGroups<'a> = [(&'a KeywordSegment, &'a [u32])];

pub(super) fn totals(groups: &RowGroups<'_>) -> Totals {
    let lengths =
        groups.iter().flat_map(|(segment, rows)| rows.iter().map(|&row| u64::from(segment.length(row))));
    Totals { documents: groups.iter().map(|(_, rows)| rows.len() as u64).sum(), length: lengths.sum() }
}

/// The rows' words, each with a number of rows that have it. A word may come more than once.
///
/// A whole segment's dictionary tells this. Other rows are read again, which spares the index a list of words
/// for each row.
pub(super) fn words(groups: &RowGroups<'_>) -> impl Iterator<Item = (WordKey, i32)> {
    let whole = |(segment, rows): &&(&KeywordSegment, &[u32])| rows.len() == segment.rows() as usize;
    let listed = groups.iter().filter(whole).flat_map(|(segment, _)| segment.words());
    let others = groups.iter().filter(|group| !whole(group));
    let others: Vec<_> =
        others.flat_map(|&(segment, rows)| rows.iter().map(move |&row| (segment, row))).collect();
    let read = read_words(&others).into_iter().map(|seen| (seen.key, seen.rows));
    listed.map(|(word, list)| (WordKey::of(word), list.count() as i32)).chain(read)
}

struct Seen {
    key: WordKey,
    rows: i32,
    /// The row that last counted, numbered from 1, so that it counts a repeated word once.
    last_row: u32,
}

fn read_words(rows: &[(&KeywordSegment, u32)]) -> HashTable<Seen> {
    let mut table = HashTable::with_capacity((rows.len() * 64).min(1 << 16));
    for (number, &(segment, row)) in (1..).zip(rows) {
        if let Some(&(segment, next)) = rows.get(number as usize) {
            segment.prefetch_text(next);
        }
        let text = segment.text(row);
        let mut words = Words::new(&text);
        while let Some(word) = words.next_word() {
            let key = WordKey::of_read(&word);
            let entry =
                table.entry(key.table_hash(), |seen: &Seen| seen.key == key, |seen| seen.key.table_hash());
            let seen = entry.or_insert(Seen { key, rows: 0, last_row: 0 }).into_mut();
            seen.rows += i32::from(seen.last_row != number);
            seen.last_row = number;
        }
    }
    table
}
