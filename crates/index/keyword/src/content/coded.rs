//! A text as the codes of its words, from which a replica indexes it, and later forgets it, without splitting it.
//!
//! | Part | Has |
//! | --- | --- |
//! | Head | [`TAG`], the number of the rules that split it, and three varints: its bytes, its words, and the bytes of its literals |
//! | Two runs of bits | For each word, whether its code takes two bytes, and whether it has a gap's code |
//! | Codes | Each word's spelling in the [book](super::code_book) |
//! | Literals | The spellings that the book lacks, each with its word unless that is the spelling in lower case |
//! | Gaps' codes | What stands before a word, with that word's marks. One space and no mark needs none |
//! | The rest | The marks and bytes of the gaps that the book lacks, and what follows the last word |
//!
//! The gaps and spellings are the text's bytes, whatever the rules. So under other rules the text is unpacked and split again.

use std::{cell::RefCell, hint::select_unpredictable, ops::Range};

use tidemark_core::{Formats, limits::MAX_TEXT_BYTES};
use tidemark_text::{Marks, Words};

use super::code_book::{BOOK, CodeBook, Gap, LITERAL, MAX_SPELLING_BYTES};
use crate::{
    head::{first_bytes, head_of, length_of},
    wide::wide,
};

/// No zstd frame or label begins with it.
const TAG: u8 = 0xc0;
/// Coding is given up once it has taken over half of the text so far, as in another language. These bytes, and a sixteenth
/// of the whole text, allow for the names in a caption.
const MOST_EXCESS_BYTES: usize = 48;
const PLAIN_AT_ONCE: usize = 32;
/// A thread keeps buffers for texts up to this size.
const KEPT_BYTES: usize = 64 << 10;

fn put_number(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_number(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

#[inline]
fn take_number(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

#[inline]
fn take_bytes<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_number(bytes)? as usize;
    bytes.split_off(..length)
}

#[derive(Default)]
struct Parts {
    codes: Vec<u16>,
    /// The spellings of the words after those.
    plain: Vec<u128>,
    /// The positions of the words that have gaps' codes.
    gapped: Vec<u32>,
    gaps: Vec<u8>,
    literals: Vec<u8>,
    rest: Vec<u8>,
}

thread_local!(static PARTS: RefCell<Parts> = RefCell::default());

struct Coder<'a> {
    book: &'a CodeBook,
    text: &'a [u8],
    /// The text is coded up to here.
    at: usize,
    has_given_up: bool,
    parts: &'a mut Parts,
}

impl Coder<'_> {
    /// Zero, which has no code, if it is too long for the book.
    #[inline(always)]
    fn head(&self, span: Range<usize>) -> u128 {
        match self.text[span.start..].first_chunk() {
            _ if span.len() > MAX_SPELLING_BYTES => 0,
            Some(&bytes) => first_bytes(u128::from_le_bytes(bytes), span.len()),
            None => head_of(&self.text[span]),
        }
    }

    /// Codes what stands before a word, and moves past that word.
    #[inline(always)]
    fn pass(&mut self, word: &Range<usize>, marks: u64) {
        let bytes = &self.text[std::mem::replace(&mut self.at, word.end)..word.start];
        if marks != 0 || bytes != b" " {
            self.add_gap(bytes, marks);
        }
    }

    fn add_gap(&mut self, bytes: &[u8], marks: u64) {
        let Parts { codes, plain, gapped, gaps, rest, .. } = &mut self.parts;
        let code = Gap::new(bytes, marks).and_then(|gap| self.book.gap_codes.get(&gap));
        gapped.push((codes.len() + plain.len()) as u32);
        gaps.push(code.copied().unwrap_or(LITERAL as u8));
        if code.is_none() {
            put_number(rest, marks);
            put_bytes(rest, bytes);
        }
    }

    /// Takes a word of letters and digits that is its spelling in lower case. It waits, so that its cache misses overlap
    /// with those of others.
    #[inline(always)]
    fn add_plain(&mut self, spelling: u128) {
        self.book.spellings.prefetch_slot(spelling);
        self.parts.plain.push(spelling);
        if self.parts.plain.len() == PLAIN_AT_ONCE {
            self.code_plain();
        }
    }

    #[inline(never)]
    fn code_plain(&mut self) {
        let (Parts { plain, codes, literals, .. }, spellings) = (&mut self.parts, &self.book.spellings);
        plain.iter().for_each(|&spelling| spellings.prefetch_head(spelling));
        codes.extend(plain.drain(..).map(|spelling| {
            let code = spellings.find(spelling);
            if code == LITERAL {
                put_literal(literals, &spelling.to_le_bytes()[..length_of(spelling)], None);
            }
            code
        }));
        let Parts { codes, gaps, literals, rest, .. } = &self.parts;
        let most_bytes = self.at / 2 + MOST_EXCESS_BYTES + self.text.len() / 16;
        self.has_given_up |= codes.len() + gaps.len() + literals.len() + rest.len() > most_bytes;
    }

    /// Any span from `at` on may stand for any word. It has a code only if the book reads it as that word.
    #[inline(always)]
    fn add(&mut self, span: Range<usize>, marks: u64, word: &[u8], head: u128) {
        self.pass(&span, marks);
        let spelling = self.head(span.clone());
        if is_plain(spelling, span.len(), head) {
            self.add_plain(spelling);
        } else {
            self.add_other(span, word, head);
        }
    }

    #[inline(never)]
    fn add_other(&mut self, span: Range<usize>, word: &[u8], head: u128) {
        self.code_plain();
        let spelling = self.head(span.clone());
        let code = self.book.spellings.find(spelling);
        if length_of(spelling) == span.len() && self.book.word(code) == Some(head) {
            return self.parts.codes.push(code);
        }
        let spelling = &self.text[span];
        let is_lower_case = spelling.iter().map(u8::to_ascii_lowercase).eq(word.iter().copied());
        put_literal(&mut self.parts.literals, spelling, (!is_lower_case).then_some(word));
        self.parts.codes.push(LITERAL);
    }

    #[inline(always)]
    fn read(&mut self, mut words: Words<'_>) {
        loop {
            words.read_ordinary_as_written(
                #[inline(always)]
                |head, spelling, span| {
                    if self.has_given_up {
                    } else if span.start < self.at {
                        self.add(self.at..self.at, 0, &head.to_le_bytes()[..span.len()], head);
                    } else {
                        self.pass(&span, 0);
                        self.add_plain(spelling);
                    }
                },
            );
            let Some((word, marks)) = words.next_with_marks() else { return self.code_plain() };
            if !self.has_given_up {
                // The whole of a broken word, and a word that is only implied, have no bytes of their own.
                let span = if word.start < self.at { self.at..self.at } else { word.start..word.end };
                self.add(span, bits_of(marks), word.text.as_bytes(), word.head);
            }
        }
    }

    fn finish(self) -> Vec<u8> {
        let Parts { codes, gapped, gaps, literals, rest, .. } = self.parts;
        put_bytes(rest, &self.text[self.at..]);
        let bits = codes.len().div_ceil(8);
        let mut out =
            Vec::with_capacity(16 + 2 * (bits + codes.len()) + literals.len() + gaps.len() + rest.len());
        out.extend([TAG, Formats::in_force().words]);
        [self.text.len(), codes.len(), literals.len()]
            .into_iter()
            .for_each(|it| put_number(&mut out, it as u64));
        let (wide, mut end) = (out.len(), out.len() + 2 * bits);
        out.resize(end + 2 * codes.len(), 0);
        for (place, eight) in codes.chunks(8).enumerate() {
            let mut are_wide = 0;
            for (bit, &code) in eight.iter().enumerate() {
                out[end..end + 2].copy_from_slice(&code.to_le_bytes());
                are_wide |= u8::from(code > 255) << bit;
                end += 1 + usize::from(code > 255);
            }
            out[wide + place] = are_wide;
        }
        gapped.iter().for_each(|&position| out[wide + bits + position as usize / 8] |= 1 << (position % 8));
        out.truncate(end);
        [literals, gaps, rest].into_iter().for_each(|part| out.extend_from_slice(part));
        out
    }
}

/// Whether a spelling of this length is in ASCII letters and digits, and gives the word with this head in lower case.
#[inline(always)]
fn is_plain(spelling: u128, length: usize, head: u128) -> bool {
    const ONES: u128 = u128::MAX / 255;
    // Of the bytes that words have, digits and letters alone have one of these two bits and not the top one.
    let is_alphanumeric = (spelling >> 4 | spelling >> 6) & !(spelling >> 7) & ONES;
    let each = first_bytes(ONES, length % 16);
    // Only a letter has the bit that is moved into the place of lower case.
    is_alphanumeric == each && spelling | (spelling >> 1 & (0x20 * each)) == head
}

fn put_literal(out: &mut Vec<u8>, spelling: &[u8], word: Option<&[u8]>) {
    put_number(out, 2 * spelling.len() as u64 + u64::from(word.is_some()));
    out.extend_from_slice(spelling);
    word.into_iter().for_each(|word| put_bytes(out, word));
}

#[inline(always)]
fn bits_of(marks: Marks) -> u64 {
    marks.iter().map(|mark| 1 << mark as u8).sum()
}

/// Nothing if the book does not suit the text. It is split to its end even then, as a [trial](crate::trial_split).
pub(super) fn pack(text: &str) -> Option<Vec<u8>> {
    PARTS.with_borrow_mut(|parts| {
        parts.codes.clear();
        parts.plain.clear();
        parts.gapped.clear();
        [&mut parts.gaps, &mut parts.literals, &mut parts.rest].into_iter().for_each(Vec::clear);
        let mut coder = Coder { book: &BOOK, text: text.as_bytes(), at: 0, has_given_up: false, parts };
        wide(
            #[inline(always)]
            || coder.read(Words::new(text)),
        );
        let packed = (!coder.has_given_up).then(|| coder.finish());
        if text.len() > KEPT_BYTES {
            *parts = Parts::default();
        }
        packed
    })
}

/// A packed text, read in place. Its methods give nothing if it is malformed.
pub(crate) struct Coded<'a> {
    rules: u8,
    pub(super) text_bytes: usize,
    words: usize,
    wide: &'a [u8],
    gapped: &'a [u8],
    /// It goes on past the codes, so that two bytes can be read for each.
    codes: &'a [u8],
    literals: &'a [u8],
    gaps: &'a [u8],
    rest: &'a [u8],
}

impl<'a> Coded<'a> {
    /// Nothing for a zstd frame too.
    #[inline(always)]
    pub(super) fn open(stored: &'a [u8]) -> Option<Self> {
        let &[TAG, rules, ref rest @ ..] = stored else { return None };
        let mut rest = rest;
        let mut number = || take_number(&mut rest).filter(|&it| it <= u32::MAX.into()).map(|it| it as usize);
        let (text_bytes, words, literal_bytes) = (number()?, number()?, number()?);
        let (wide, gapped) = (rest.split_off(..words.div_ceil(8))?, rest.split_off(..words.div_ceil(8))?);
        let ones = |bits: &[u8]| bits.iter().map(|it| it.count_ones() as usize).sum::<usize>();
        let codes = rest;
        rest.split_off(..words + ones(wide))?;
        let (literals, gaps) = (rest.split_off(..literal_bytes)?, rest.split_off(..ones(gapped))?);
        (text_bytes <= MAX_TEXT_BYTES && !rest.is_empty()).then_some(Self {
            rules,
            text_bytes,
            words,
            wide,
            gapped,
            codes,
            literals,
            gaps,
            rest,
        })
    }

    /// The text's codes, if it has any and the rules in force made them.
    #[inline(always)]
    pub fn of_rules_in_force(stored: &'a [u8]) -> Option<Self> {
        Self::open(stored).filter(|coded| coded.rules == Formats::in_force().words)
    }

    /// Leaves each word's code in `codes`.
    #[inline(always)]
    pub fn read_codes(&self, codes: &mut Vec<u16>) {
        codes.clear();
        codes.resize(self.words, LITERAL);
        let mut at = 0;
        for (eight, &are_wide) in codes.chunks_mut(8).zip(self.wide) {
            for (bit, code) in eight.iter_mut().enumerate() {
                let is_wide = usize::from(are_wide >> bit & 1);
                *code = u16::from_le_bytes([self.codes[at], self.codes[at + 1]]) & [0xff, 0xffff][is_wide];
                at += 1 + is_wide;
            }
        }
    }

    /// Whether one word in eight or more continues a run of eight words that has come before.
    pub(super) fn repeats_itself(&self) -> bool {
        const SLOT_BITS: u32 = 12;
        let (mut codes, mut seen) = (Vec::new(), [0_u16; (1 << SLOT_BITS) + 1]);
        self.read_codes(&mut codes);
        // Of a long text, only the runs with some hashes are looked at, so that the slots suffice. The others go to the last.
        let unsampled_bits = (codes.len() >> SLOT_BITS).checked_ilog2().map_or(0, |bits| bits + 1);
        let (mut run, mut sampled, mut repeated) = (0_u64, 0, 0);
        for &code in &codes {
            run = (run << 8).wrapping_add(u64::from(code).wrapping_mul(0x9e37_79b9_7f4a_7c15));
            let hash = (run ^ run >> 29).wrapping_mul(0xd6e8_feb8_6659_fd93);
            let is_sampled = hash.leading_zeros() >= unsampled_bits;
            let slot =
                select_unpredictable(is_sampled, (hash >> 32) as usize % (1 << SLOT_BITS), 1 << SLOT_BITS);
            let tag = (hash >> 16) as u16;
            sampled += usize::from(is_sampled);
            repeated += usize::from(is_sampled & (std::mem::replace(&mut seen[slot], tag) == tag));
        }
        // A text of a few runs, over and over, may have none of those hashes.
        8 * repeated >= sampled || sampled < codes.len() >> (unsampled_bits + 1)
    }

    pub fn literals(&self) -> Literals<'a> {
        Literals(self.literals)
    }

    /// Visits each mark's number, with the position of its word. It reads to the end, and so finds a text that is cut short.
    #[inline(always)]
    pub fn read_marks(&self, mut visit: impl FnMut(usize, u32)) -> Option<()> {
        let (book, mut gaps, mut rest) = (&*BOOK, self.gaps.iter(), self.rest);
        for (first, bits) in (0..).step_by(64).zip(self.gapped.chunks(8)) {
            for position in ones(head_of(bits) as u64) {
                let marks = match *gaps.next()? {
                    0 => take_gap(&mut rest)?.0,
                    code => book.gaps[usize::from(code)].marks,
                };
                ones(marks).for_each(|mark| visit(mark as usize, first + position));
            }
        }
        take_bytes(&mut rest).filter(|_| rest.is_empty()).map(drop)
    }

    pub(super) fn text(&self) -> Option<String> {
        const SPACE: u64 = 1 << 56 | b' ' as u64;
        let (book, mut codes) = (&*BOOK, Vec::new());
        let Self { mut literals, gaps, mut rest, .. } = *self;
        self.read_codes(&mut codes);
        codes.iter().for_each(|&code| book.spellings.prefetch_number(code));
        // Short strings are written whole, and then partly overwritten.
        let (mut bytes, mut end, mut gaps_read) = (vec![0; self.text_bytes + size_of::<u128>()], 0, 0);
        let text = &mut bytes[..];
        for (position, &code) in codes.iter().enumerate() {
            // Whether a word has a gap's code can't be foreseen, so no branch depends on that.
            let is_gapped = self.gapped[position / 8] >> (position % 8) & 1 == 1;
            let gap = book.gaps[usize::from(gaps.get(gaps_read).copied().unwrap_or(0))].bytes;
            gaps_read += usize::from(is_gapped);
            end = match select_unpredictable(is_gapped, gap, SPACE) {
                0 if gaps[gaps_read - 1] == 0 => write(text, end, take_gap(&mut rest)?.1)?,
                gap => write(text, end, &gap.to_le_bytes()).map(|_| end + (gap >> 56) as usize)?,
            };
            end = match book.spellings.get(code) {
                0 => write(text, end, take_literal(&mut literals)?.0)?,
                spelling => write(text, end, &spelling.to_le_bytes()).map(|_| end + length_of(spelling))?,
            };
        }
        end = write(text, end, take_bytes(&mut rest)?)?;
        bytes.truncate(end);
        String::from_utf8(bytes).ok().filter(|text| text.len() == self.text_bytes)
    }
}

/// Returns where the bytes end, if they fit.
#[inline(always)]
fn write(text: &mut [u8], at: usize, bytes: &[u8]) -> Option<usize> {
    text.get_mut(at..at + bytes.len())?.copy_from_slice(bytes);
    Some(at + bytes.len())
}

/// The words of a text's [`LITERAL`] codes, in order.
pub(crate) struct Literals<'a>(&'a [u8]);

impl Literals<'_> {
    /// Nothing after the last, or if it is malformed.
    #[inline]
    pub fn next_word<'b>(&mut self, folded: &'b mut Vec<u8>) -> Option<&'b str> {
        let (spelling, word) = take_literal(&mut self.0)?;
        folded.clear();
        match word {
            Some(word) => folded.extend_from_slice(word),
            None => folded.extend(spelling.iter().map(u8::to_ascii_lowercase)),
        }
        str::from_utf8(folded).ok().filter(|word| !word.is_empty() && !word.contains('\0'))
    }
}

/// A spelling, and its word unless that is the spelling in lower case.
#[inline]
fn take_literal<'a>(literals: &mut &'a [u8]) -> Option<(&'a [u8], Option<&'a [u8]>)> {
    let number = take_number(literals)? as usize;
    let spelling = literals.split_off(..number / 2)?;
    Some((spelling, if number % 2 == 1 { Some(take_bytes(literals)?) } else { None }))
}

/// A gap's marks and bytes.
fn take_gap<'a>(rest: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    Some((take_number(rest)?, take_bytes(rest)?))
}

#[inline(always)]
fn ones(mut bits: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let place = (bits != 0).then(|| bits.trailing_zeros())?;
        bits &= bits - 1;
        Some(place)
    })
}
