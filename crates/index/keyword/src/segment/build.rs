//! Makes a segment from puts: numbers their words, then sorts every occurrence by word with one counting sort.

use std::{io, ops::Range};

use bytes::Bytes;
use tidemark_segment::{SectionWriter, Strings};
use tidemark_text::{Mark, Marks, Words};

use super::{
    Lengths, StoredFields, TEXTS,
    dictionary::{DictionaryWriter, Spelling},
    mark_word,
    vocabulary::Vocabulary,
};
use crate::{
    content::{
        self, Coded,
        code_book::{BOOK, CODES, LITERAL},
    },
    encoding::prefetch,
    postings::{NewList, NewShort, SHORT_POSTINGS},
    wide::wide,
    word_key::WordKey,
};

/// The most distinct words to make room for at first: those of some two thousand short filings.
const EXPECTED_WORDS: usize = 1 << 16;

struct Filing<'a> {
    place: u32,
    fields: &'a str,
    frame: &'a [u8],
    length: u32,
    /// Where its words are in [`Texts::numbers`], and its marks in [`Texts::marks`].
    words: Range<usize>,
    marks: Range<usize>,
}

/// The filings' words as numbers.
struct Texts {
    vocabulary: Vocabulary,
    numbers: Vec<u32>,
    /// The number of a mark's reserved word, and a position that has the mark.
    marks: Vec<(u32, u32)>,
    mark_numbers: Vec<u32>,
    /// Those of the filing being read.
    keys: Vec<WordKey>,
    coded: CodedWords,
}

#[derive(Default)]
struct CodedWords {
    /// The number of each code's word. It is 0, which is a mark's, until the code is first met.
    numbers: Vec<u32>,
    /// Those of the filing being read, and the positions of its literals and new codes.
    codes: Vec<u16>,
    unnumbered: Vec<u32>,
    new_numbers: Vec<u32>,
    folded: Vec<u8>,
}

impl Texts {
    fn new(content_bytes: usize) -> Self {
        let (mut vocabulary, mut mark_numbers) =
            (Vocabulary::with_room_for((content_bytes / 6).min(EXPECTED_WORDS)), Vec::new());
        vocabulary.number(&Mark::ALL.map(|mark| WordKey::of(mark_word(mark))), &mut mark_numbers);
        let numbers = Vec::with_capacity(content_bytes / 3);
        Self {
            vocabulary,
            numbers,
            marks: Vec::new(),
            mark_numbers,
            keys: Vec::new(),
            coded: CodedWords::default(),
        }
    }

    /// Returns the number of words in `text`.
    #[inline(never)]
    fn read(&mut self, text: &str) -> u32 {
        let mut words = Words::new(text);
        self.keys.clear();
        wide(
            #[inline(always)]
            || loop {
                words.read_ordinary(
                    #[inline(always)]
                    |head| self.keys.push(self.vocabulary.expect(WordKey::of_ordinary(head))),
                );
                let Some((word, marks)) = words.next_with_marks() else { break };
                if marks != Marks::NONE {
                    let position = self.keys.len() as u32;
                    self.marks.extend(marks.iter().map(|mark| (self.mark_numbers[mark as usize], position)));
                }
                let key = self.vocabulary.key(&word);
                self.keys.push(self.vocabulary.expect(key));
            },
        );
        self.vocabulary.number(&self.keys, &mut self.numbers);
        self.keys.len() as u32
    }

    /// As [`Self::read`]. Only literals, and codes that no earlier filing had, go through the vocabulary.
    #[inline(never)]
    fn read_coded(&mut self, text: &Coded<'_>) -> Option<u32> {
        let Self { vocabulary, keys, marks, mark_numbers, .. } = self;
        let CodedWords { numbers: by_code, codes, unnumbered, new_numbers, folded } = &mut self.coded;
        by_code.resize(CODES, 0);
        text.read_codes(codes);
        let (start, mut count) = (self.numbers.len(), 0);
        self.numbers.extend(codes.iter().map(|&code| by_code[usize::from(code) % CODES]));
        let numbers = &mut self.numbers[start..];
        unnumbered.resize(codes.len(), 0);
        for (position, &number) in (0..).zip(&*numbers) {
            unnumbered[count] = position;
            count += usize::from(number == 0);
        }
        let (book, mut literals) = (&*BOOK, text.literals());
        keys.clear();
        for &position in &unnumbered[..count] {
            let key = match codes[position as usize] {
                LITERAL => vocabulary.key_of_text(literals.next_word(folded)?),
                code => vocabulary.key_of_head(book.word(code)?),
            };
            keys.push(vocabulary.expect(key));
        }
        let mut are_sound = true;
        text.read_marks(|mark, position| match mark_numbers.get(mark) {
            Some(&number) if (position as usize) < codes.len() => marks.push((number, position)),
            _ => are_sound = false,
        })?;
        new_numbers.clear();
        vocabulary.number(keys, new_numbers);
        for (&position, &number) in unnumbered.iter().zip(&*new_numbers) {
            (numbers[position as usize], by_code[usize::from(codes[position as usize]) % CODES]) =
                (number, number);
        }
        by_code[usize::from(LITERAL)] = 0;
        are_sound.then_some(codes.len() as u32)
    }

    /// Every occurrence, by word in the given order and then by row and position; and where each word's occurrences end.
    #[inline(never)]
    fn invert(&self, filings: &[Filing<'_>], order: &[u32]) -> (Vec<Occurrence>, Vec<u32>) {
        assert!(
            self.numbers.len() + self.marks.len() < u32::MAX as usize,
            "a step has fewer than 2^32 words"
        );
        let mut next = vec![0_u32; self.vocabulary.len()];
        self.numbers.iter().for_each(|&number| next[number as usize] += 1);
        self.marks.iter().for_each(|&(number, _)| next[number as usize] += 1);
        let mut total = 0;
        for &number in order {
            total += std::mem::replace(&mut next[number as usize], total);
        }
        let mut occurrences = vec![Occurrence::default(); total as usize];
        for (row, filing) in (0..).zip(filings) {
            if let Some(Filing { words, .. }) = filings.get(row as usize + 2) {
                words.clone().step_by(16).take(16).for_each(|word| prefetch(&self.numbers, word));
            }
            let mut place = |number: u32, position| {
                occurrences[next[number as usize] as usize] = Occurrence { row, position };
                next[number as usize] += 1;
            };
            (0..)
                .zip(&self.numbers[filing.words.clone()])
                .for_each(|(position, &number)| place(number, position));
            self.marks[filing.marks.clone()].iter().for_each(|&(number, position)| place(number, position));
        }
        (occurrences, order.iter().map(|&number| next[number as usize]).collect())
    }
}

#[derive(Clone, Copy, Default)]
struct Occurrence {
    row: u32,
    position: u32,
}

pub(super) fn build(contents: &[Bytes], out: &mut SectionWriter<'_>) -> io::Result<Vec<u32>> {
    let invalid = |damage| io::Error::new(io::ErrorKind::InvalidData, damage);
    let mut texts = Texts::new(contents.iter().map(Bytes::len).sum());
    let mut filings = Vec::with_capacity(contents.len());
    for (place, content) in (0..).zip(contents) {
        contents.get(place as usize + 1).inspect(|next| content::prefetch(next));
        let (fields, frame) = content::split(content).map_err(invalid)?;
        let (first_word, first_mark) = (texts.numbers.len(), texts.marks.len());
        let length = match Coded::of_rules_in_force(frame) {
            Some(coded) => texts.read_coded(&coded).ok_or_else(|| invalid(content::MALFORMED))?,
            None => texts.read(&content::decompress(frame).map_err(invalid)?),
        };
        let (words, marks) = (first_word..texts.numbers.len(), first_mark..texts.marks.len());
        filings.push(Filing { place, fields, frame, length, words, marks });
    }
    filings.sort_unstable_by_key(|filing| (filing.length, filing.place));
    let lengths = Lengths::write(&Vec::from_iter(filings.iter().map(|filing| filing.length)), out)?;
    StoredFields::write(filings.iter().map(|filing| filing.fields), out)?;
    Strings::write(TEXTS, filings.iter().map(|filing| filing.frame), out)?;

    let order = texts.vocabulary.sorted();
    // The keys are gathered now, while the sort has left them in the cache.
    let keys = texts.vocabulary.keys(&order);
    let (occurrences, ends) = texts.invert(&filings, &order);
    let mut writer = DictionaryWriter::new(&lengths, out)?;
    let words = keys.iter().map(|key| texts.vocabulary.spelling(key));
    write_words(words, &occurrences, &ends, &lengths, &mut writer)?;
    writer.finish()?;
    Ok(filings.iter().map(|filing| filing.place).collect())
}

/// `ends` has where each word's occurrences end, among them all.
#[inline(never)]
fn write_words<'a>(
    words: impl Iterator<Item = Spelling<'a>>,
    occurrences: &[Occurrence],
    ends: &[u32],
    lengths: &Lengths,
    writer: &mut DictionaryWriter<'_, '_>,
) -> io::Result<()> {
    wide(
        #[inline(always)]
        || {
            let (mut rows, mut tfs) = (vec![0; lengths.rows() as usize], vec![0; lengths.rows() as usize]);
            let (mut short, mut start) = (NewShort::EMPTY, 0);
            for (word, &end) in words.zip(ends) {
                let own = &occurrences[std::mem::replace(&mut start, end as usize)..end as usize];
                if (1..=SHORT_POSTINGS).contains(&own.len()) {
                    let (mut end, mut sizes) = (0, 0);
                    short.count = each_posting(own, |posting, tf, Occurrence { row, position }| {
                        let width = lengths.position_width(row);
                        (short.rows[posting], short.tfs[posting]) = (row.into(), tf as u8);
                        short.positions[end..][..4].copy_from_slice(&position.to_le_bytes());
                        (end, sizes) = (end + width, sizes + NewShort::size(width, width as u32 / 2));
                    });
                    short.sizes = sizes;
                    writer.add_short(word, &short)?;
                } else {
                    let positions = writer.positions();
                    let mut end = positions.len();
                    positions.resize(end + 4 * own.len(), 0);
                    let room = &mut positions[..];
                    let count = each_posting(own, |posting, tf, Occurrence { row, position }| {
                        (rows[posting], tfs[posting]) = (row, tf);
                        room[end..][..4].copy_from_slice(&position.to_le_bytes());
                        end += lengths.position_width(row);
                    });
                    positions.truncate(end);
                    writer.end_word(word, NewList { rows: &rows[..count], tfs: &tfs[..count] })?;
                }
            }
            Ok(())
        },
    )
}

/// Visits each of a word's occurrences, with its posting and that posting's tf so far. Returns how many postings there are.
#[inline(always)]
fn each_posting(occurrences: &[Occurrence], mut visit: impl FnMut(usize, u32, Occurrence)) -> usize {
    let (mut count, mut last_row, mut tf) = (0, u32::MAX, 0);
    for &occurrence in occurrences {
        count += usize::from(occurrence.row != last_row);
        tf = tf * u32::from(occurrence.row == last_row) + 1;
        last_row = occurrence.row;
        visit(count - 1, tf, occurrence);
    }
    count
}
