//! Makes a segment from puts: numbers their words, then sorts every occurrence by word with one counting sort.

use std::{io, ops::Range};

use bytes::Bytes;
use hashbrown::HashTable;
use tidemark_segment::SectionWriter;
use tidemark_text::{Boundary, Unit, Words};

use super::{
    Column, FIELDS, LENGTHS, Lengths, TEXTS,
    dictionary::{DictionaryWriter, SortKey},
    unit_word,
};
use crate::{content, word_key::WordKey};

/// Numbers words in the order in which they are first seen.
struct Vocabulary {
    numbers: HashTable<(WordKey, u32)>,
    words: Vec<Known>,
    spellings: Vec<u8>,
}

struct Known {
    spelling: Range<usize>,
    occurrences: u32,
}

impl Vocabulary {
    fn with_capacity(words: usize) -> Self {
        let spellings = Vec::with_capacity(8 * words);
        Self { numbers: HashTable::with_capacity(words), words: Vec::with_capacity(words), spellings }
    }

    /// Counts an occurrence of `word`, and returns its number.
    #[inline(always)]
    fn note(&mut self, word: &[u8], key: WordKey) -> u32 {
        let same = |&(other, number): &(WordKey, u32)| {
            other == key && (word.len() <= WordKey::EXACT_BYTES || self.spelling(number) == word)
        };
        let number = self.numbers.find(key.table_hash(), same).map(|known| known.1).unwrap_or_else(|| {
            let (number, start) = (self.words.len() as u32, self.spellings.len());
            self.spellings.extend_from_slice(word);
            self.words.push(Known { spelling: start..self.spellings.len(), occurrences: 0 });
            self.numbers.insert_unique(key.table_hash(), (key, number), |known| known.0.table_hash());
            number
        });
        self.words[number as usize].occurrences += 1;
        number
    }

    #[inline]
    fn spelling(&self, number: u32) -> &[u8] {
        &self.spellings[self.words[number as usize].spelling.clone()]
    }

    /// The words' numbers, in the order of their spellings.
    fn sorted(&mut self) -> Vec<u32> {
        self.spellings.extend([0; 8]);
        let key = |word: &Known| SortKey::new(&self.spellings[word.spelling.start..], word.spelling.len()).0;
        let mut keyed: Vec<_> = self.words.iter().map(key).zip(0..).collect();
        keyed.sort_unstable_by_key(|&(prefix, _)| prefix);
        for alike in keyed.chunk_by_mut(|a, b| a.0 == b.0) {
            alike.sort_unstable_by_key(|&(_, number)| self.spelling(number));
        }
        keyed.into_iter().map(|(_, number)| number).collect()
    }
}

/// A word's occurrence: its number while it is among its filing's, and its row once it is among its word's.
#[derive(Clone, Copy, Default)]
struct Occurrence {
    owner: u32,
    position: u32,
}

struct Filing<'a> {
    place: u32,
    fields: &'a str,
    frame: &'a [u8],
    length: u32,
    occurrences: Range<usize>,
}

/// Returns the number of words in `text`.
fn read_words(text: &str, vocabulary: &mut Vocabulary, occurrences: &mut Vec<Occurrence>) -> u32 {
    let (mut words, mut position) = (Words::new(text), 0);
    while let Some((word, boundary)) = words.next_with_boundary() {
        occurrences.push(Occurrence {
            owner: vocabulary.note(word.text.as_bytes(), WordKey::of_read(&word)),
            position,
        });
        if boundary != Boundary::None {
            for unit in Unit::ALL.into_iter().filter(|&unit| boundary.ends(unit)) {
                occurrences.push(Occurrence {
                    owner: vocabulary.note(unit_word(unit), WordKey::of(unit_word(unit))),
                    position,
                });
            }
        }
        position += 1;
    }
    position
}

pub(super) fn build(contents: &[Bytes], out: &mut SectionWriter<'_>) -> io::Result<Vec<u32>> {
    let invalid = |damage| io::Error::new(io::ErrorKind::InvalidData, damage);
    let content_bytes: usize = contents.iter().map(Bytes::len).sum();
    let mut vocabulary = Vocabulary::with_capacity((content_bytes / 6).min(1 << 14));
    let mut by_filing = Vec::with_capacity(content_bytes / 3);
    let mut filings = Vec::with_capacity(contents.len());
    for (place, content) in (0..).zip(contents) {
        let (fields, frame) = content::split(content).map_err(invalid)?;
        let start = by_filing.len();
        let length =
            read_words(&content::decompress(frame).map_err(invalid)?, &mut vocabulary, &mut by_filing);
        filings.push(Filing { place, fields, frame, length, occurrences: start..by_filing.len() });
    }
    filings.sort_by_key(|filing| filing.length);
    let lengths = Lengths::from_sorted(filings.iter().map(|filing| filing.length));
    out.section(LENGTHS, lengths.stored())?;
    Column::write(FIELDS, filings.iter().map(|filing| filing.fields.as_bytes()), out)?;
    Column::write(TEXTS, filings.iter().map(|filing| filing.frame), out)?;

    // Each word's next free place in `by_word`, which is its end once all are in.
    let mut ends = Vec::with_capacity(vocabulary.words.len());
    let mut total = 0;
    for word in &vocabulary.words {
        ends.push(total);
        total += word.occurrences as usize;
    }
    let mut by_word = vec![Occurrence::default(); total];
    for (row, filing) in (0..).zip(&filings) {
        for &Occurrence { owner, position } in &by_filing[filing.occurrences.clone()] {
            by_word[ends[owner as usize]] = Occurrence { owner: row, position };
            ends[owner as usize] += 1;
        }
    }
    drop(by_filing);

    let mut writer = DictionaryWriter::new(&lengths, out)?;
    for number in vocabulary.sorted() {
        let (word, end) = (&vocabulary.words[number as usize], ends[number as usize]);
        for in_row in by_word[end - word.occurrences as usize..end].chunk_by(|a, b| a.owner == b.owner) {
            writer.push(in_row[0].owner, in_row.len() as u32, |width, positions| {
                for occurrence in in_row {
                    positions.extend_from_slice(&occurrence.position.to_le_bytes());
                    positions.truncate(positions.len() - 4 + width);
                }
            })?;
        }
        writer.end_word(vocabulary.spelling(number))?;
    }
    writer.finish()?;
    Ok(filings.iter().map(|filing| filing.place).collect())
}
