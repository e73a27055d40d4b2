//! Works out what one commit does to the statistics.

use hashbrown::HashTable;
use tidemark_text::Words;

use super::Totals;
use crate::{KeywordSegment, word_key::WordKey};

struct Change {
    key: WordKey,
    documents: i32,
    /// The row that last counted, by its number in this commit, so that it counts a repeated word once.
    last_row: u32,
}

#[derive(Default)]
pub(super) struct Changes {
    words: HashTable<Change>,
    rows_read: u32,
    documents: i64,
    length: i64,
}

impl Changes {
    pub fn of(born: &[(&KeywordSegment, &[u32])], died: &[(&KeywordSegment, &[u32])]) -> Self {
        let rows: usize = born.iter().chain(died).map(|(_, rows)| rows.len()).sum();
        let mut changes =
            Self { words: HashTable::with_capacity((rows * 48).min(1 << 16)), ..Self::default() };
        for (groups, sign) in [(born, 1), (died, -1)] {
            for &(segment, rows) in groups {
                changes.count(segment, rows, sign);
            }
        }
        changes
    }

    fn count(&mut self, segment: &KeywordSegment, rows: &[u32], sign: i32) {
        self.documents += i64::from(sign) * rows.len() as i64;
        self.length += i64::from(sign) * rows.iter().map(|&row| i64::from(segment.length(row))).sum::<i64>();
        if rows.len() == segment.rows() as usize {
            for (word, list) in segment.words() {
                self.change_of(WordKey::of(word)).documents += sign * list.count() as i32;
            }
            return;
        }
        for &row in rows {
            self.rows_read += 1;
            let number = self.rows_read;
            let text = segment.text(row);
            let mut words = Words::new(&text);
            while let Some(word) = words.next_word() {
                let change = self.change_of(WordKey::of_read(&word));
                change.documents += sign * i32::from(change.last_row != number);
                change.last_row = number;
            }
        }
    }

    #[inline(always)]
    fn change_of(&mut self, key: WordKey) -> &mut Change {
        let entry =
            self.words.entry(key.table_hash(), |change| change.key == key, |change| change.key.table_hash());
        entry.or_insert(Change { key, documents: 0, last_row: 0 }).into_mut()
    }

    /// Each word, and by how much its number of documents changes.
    pub fn words(&self) -> impl Iterator<Item = (WordKey, i32)> {
        self.words.iter().map(|change| (change.key, change.documents))
    }

    pub fn totals_after(&self, before: Totals) -> Totals {
        Totals {
            documents: before.documents.strict_add_signed(self.documents),
            length: before.length.strict_add_signed(self.length),
        }
    }
}
