//! The first five rules for words, for rows that have not moved to the newest yet and for those that holds keep.
//!
//! Nothing here may change, and the test `earlier_rules_read_as_they_always_have` fails if the helpers that it shares
//! with the newest rules do. A release that need not open such rows can delete this folder.

mod boundary;
mod breaks;
mod fold;
mod footnotes;
mod layout;
mod pages;
mod sections;

use std::ops::Range;

use layout::Layout;
use sections::SectionNumbers;

use super::{
    Mark, Marks, Rules, Word,
    ascii::AsciiWord,
    boundary::has_blank_line,
    is_implied, is_unspaced_word,
    marks::{is_aside, is_thousands},
    ordinary::Run,
    pieces::{self, Pieces},
    ranges, unicode,
};

/// Reads a text's words in order, without allocating for each.
pub(super) struct Reader<'a> {
    text: &'a str,
    rules: Rules,
    /// A query is taken as it is written: no sentence ends among its initials, and its ranges imply nothing.
    is_query: bool,
    /// What the fast path may read: the text, or nothing while a rejoined or an implied word is due.
    quick: &'a [u8],
    /// Where the second half of the last broken word starts.
    resumes: usize,
    /// Just past that place, once the whole word has been read. Words that start before it are inside the break.
    break_end: usize,
    /// Where the last word in pieces ends.
    pieces_end: usize,
    /// The start of the word before the last footnotes, if it is the first half of one.
    parted: Option<usize>,
    /// The words that are due and that the text does not write out, the last first: a range's, or a parted word's whole.
    implied: Vec<String>,
    /// How many more there may be, so that a text of nothing but ranges has hardly more words than another.
    room_for_implied: usize,
    /// Where the search for the next word begins.
    at: usize,
    /// The byte range of the word last read; empty before the first.
    last: (usize, usize),
    head: u128,
    folded: String,
    layout: Layout,
    sections: SectionNumbers,
}

impl<'a> Reader<'a> {
    /// As version 0.3.0 read a query.
    pub fn of_query(text: &'a str) -> Self {
        Self { is_query: true, layout: Layout::plain(), ..Self::under(Rules::Fifth, text) }
    }

    pub fn under(rules: Rules, text: &'a str) -> Self {
        Self {
            text,
            rules,
            is_query: false,
            quick: text.as_bytes(),
            resumes: 0,
            break_end: 0,
            pieces_end: 0,
            parted: None,
            implied: Vec::new(),
            room_for_implied: 1024 + text.len() / 8,
            at: 0,
            last: (0, 0),
            head: 0,
            folded: String::new(),
            layout: if rules >= Rules::Fourth { Layout::of_filing(rules) } else { Layout::plain() },
            sections: SectionNumbers::under(rules),
        }
    }

    /// Nothing, if the next word has marks however ordinary it looks.
    #[inline(always)]
    pub fn ordinary_run(&mut self) -> Option<Run<'_>> {
        (!self.layout.is_interrupted()).then_some(Run {
            text: self.quick,
            at: &mut self.at,
            last: &mut self.last,
            wraps_end: 0,
            stops_at_glued_numbers: false,
        })
    }

    pub fn next_with_marks(&mut self) -> Option<(Word<'_>, Marks)> {
        let previous = self.last;
        let plain = self.advance()?;
        let is_ordinary = matches!(self.text.as_bytes().get(previous.1..self.last.0), Some(b" " | b", "))
            && !(self.head as u8).is_ascii_digit()
            && !self.layout.is_interrupted();
        let marks = if is_ordinary { Marks::NONE } else { self.marks_after(previous) };
        Some((self.current(plain), marks))
    }

    /// The marks of the word last read.
    fn marks_after(&mut self, (previous_start, previous_end): (usize, usize)) -> Marks {
        let (text, (start, end)) = (self.text, self.last);
        let is_in_break = start < self.break_end;
        let is_rejoined = is_in_break && start == previous_start;
        if is_rejoined && self.reads_sections() {
            self.sections.note_rejoined(&self.folded, end);
        }
        match self.rules {
            Rules::Sixth => unreachable!("the newest rules have their own reader"),
            Rules::Fourth | Rules::Fifth if (start, end) == (previous_start, previous_end) => {
                let is_range = is_implied(&self.folded);
                Marks::of(Mark::Aside)
                    | Marks::when(is_range && ranges::is_block(&self.folded), Mark::LaterSection)
                    | Marks::when(!is_range, Mark::Parted)
            }
            Rules::Fourth | Rules::Fifth if is_rejoined && self.layout.is_aside_past(self.resumes) => {
                Marks::of(Mark::Aside) | Marks::of(Mark::Rejoined)
            }
            Rules::Third | Rules::Fourth | Rules::Fifth if is_rejoined => {
                self.layout.rejoined(start, self.resumes)
            }
            Rules::Third | Rules::Fourth | Rules::Fifth => {
                self.marks_in_layout(previous_start..previous_end, is_in_break)
            }
            Rules::Second if is_rejoined => Marks::of(Mark::Rejoined),
            // Only a page's number stands between the halves of a broken word, and nothing ends there.
            Rules::Second if is_in_break => Marks::when(text.as_bytes()[start].is_ascii_digit(), Mark::Aside),
            Rules::Second => {
                boundary::marks_of_stops(text, previous_start..previous_end, start)
                    | Marks::of_signs(text, previous_end, start)
                    | Marks::when(is_aside(text, start..end), Mark::Aside)
            }
            Rules::First => boundary::between(text, previous_start..previous_end, start).marks(),
        }
    }

    fn reads_sections(&self) -> bool {
        self.rules >= Rules::Fourth && !self.is_query
    }

    /// The marks of a word that the text writes out, from [`Rules::Third`]. Any words that it implies become due.
    #[inline(always)]
    fn marks_in_layout(&mut self, previous: Range<usize>, is_in_break: bool) -> Marks {
        let (text, (start, end)) = (self.text, self.last);
        let is_thousands = self.rules >= Rules::Fourth && is_thousands(text, previous.clone(), start..end);
        let mut marks = self.layout.marks(text, previous.clone(), start..end, is_in_break);
        let is_ascii_number = text.as_bytes()[start].is_ascii_digit();
        let is_wide_number =
            self.rules >= Rules::Fifth && !is_ascii_number && (self.head as u8).is_ascii_digit();
        if is_wide_number {
            let gap = text.get(previous.end..start).unwrap_or_default();
            marks = marks | Marks::when(gap.trim_end().ends_with('§'), Mark::Section);
        }
        if self.reads_sections() {
            let is_number = is_ascii_number || is_wide_number;
            marks = marks | self.sections.marks(text, previous.clone(), start..end, is_number, marks);
        }
        if self.rules >= Rules::Fifth && marks.has(Mark::Footnotes) {
            self.parted = footnotes::is_first_half(text, &previous).then_some(previous.start);
        }
        let first_half = self.parted.take_if(|_| marks.has(Mark::Resumed));
        // Nothing may stand between a first half and its whole.
        let is_unbroken = end > self.resumes;
        if let Some(range) = self.layout.take_range(end).filter(|_| is_unbroken && self.room_for_implied > 0)
        {
            (self.implied, self.quick) = (range.words(), &[]);
            self.room_for_implied = self.room_for_implied.saturating_sub(self.implied.len());
        } else if let Some(whole) =
            first_half.filter(|_| is_unbroken).and_then(|first| footnotes::whole(text, first, start))
        {
            (self.implied, self.quick) = (vec![whole], &[]);
        }
        marks | Marks::when(is_thousands, Mark::Thousands)
    }

    #[inline]
    fn current(&self, plain: bool) -> Word<'_> {
        let (start, end) = self.last;
        Word { text: if plain { &self.text[start..end] } else { &self.folded }, head: self.head, start, end }
    }

    /// Moves to the next word. Returns whether it is written as it folds; if not, it is in `self.folded`.
    #[inline]
    fn advance(&mut self) -> Option<bool> {
        self.advance_ascii().or_else(|| self.advance_folding().map(|()| false))
    }

    /// Reads a short ASCII word that no special rule can touch, as nearly all are. Otherwise returns `None`.
    #[inline]
    fn advance_ascii(&mut self) -> Option<bool> {
        let word = AsciiWord::next(self.quick, self.at)?;
        self.head = word.head;
        self.last = (word.start, word.end);
        self.at = word.end;
        Some(word.is_plain_or_fold(&mut self.folded))
    }

    fn advance_folding(&mut self) -> Option<()> {
        if let Some(word) = self.implied.pop() {
            self.folded = word;
            self.note_folded(self.last.0, self.last.1);
            if self.implied.is_empty() {
                self.quick = self.text.as_bytes();
            }
            return Some(());
        }
        if self.quick.is_empty() && !self.text.is_empty() {
            self.rejoin();
            return Some(());
        }
        self.folded.clear();
        let mut start = self.at;
        while self.folded.is_empty() {
            start = self.at + self.text[self.at..].find(fold::starts_word)?;
            let end = self.page_mark_end(start).unwrap_or(self.text.len());
            self.at = start + fold::fold_word(&self.text[start..end], self.rules, &mut self.folded);
        }
        let bytes = self.text.as_bytes();
        let may_be_broken =
            !bytes[self.at - 1].is_ascii() || matches!(bytes.get(self.at), Some(b'-' | b'*' | b'[' | 0x80..));
        // The words of a header between two halves are neither broken nor joined to the second half.
        let is_between_halves = start < self.resumes;
        if may_be_broken
            && self.rules != Rules::First
            && !is_between_halves
            && !self.is_amid_headers()
            && !is_unspaced_word(&self.folded)
        {
            self.at = self.over_soft_breaks(self.at);
            if let Some(found) = breaks::break_after(self.text, self.at, self.rules) {
                (self.resumes, self.quick) = (found.resumes, &[]);
            }
        }
        let mut end = if is_between_halves { self.resumes } else { self.text.len() };
        if self.rules >= Rules::Fourth
            && start >= self.resumes
            && let Some(pieces) = self.pieces(start)
        {
            (end, self.resumes, self.pieces_end) = (pieces.second_start, pieces.last_start, pieces.end);
            self.quick = &[];
        }
        if let [letter] = *self.folded.as_bytes()
            && letter.is_ascii_alphabetic()
        {
            self.join_initials(end);
        }
        self.note_folded(start, self.at);
        self.skip_possessive();
        Some(())
    }

    /// Whether the word just read is in a header or footer, and another line of those follows its own.
    ///
    /// The text after them has no second half of it, and to look for one would read them all again for each hyphen.
    fn is_amid_headers(&self) -> bool {
        self.rules >= Rules::Fifth && !self.is_query && self.layout.has_line_aside_after(self.text, self.at)
    }

    /// The pieces of the word that has been read from `start` so far, if it has several.
    fn pieces(&self, start: usize) -> Option<Pieces> {
        let first = self.text.as_bytes()[start];
        if first.is_ascii_digit() || is_unspaced_word(&self.folded) {
            return None;
        }
        let is_initial = first.is_ascii_alphabetic() && self.at == start + 1 && start >= self.break_end;
        pieces::of_word(self.text, self.at, &[])
            .or_else(|| is_initial.then(|| pieces::of_initials(self.text, start, self.is_query))?)
    }

    /// The end of the page's number that starts at `start`, if it is a word by itself whatever follows.
    fn page_mark_end(&self, start: usize) -> Option<usize> {
        (self.rules >= Rules::Third && self.text[..start].ends_with('*'))
            .then(|| pages::starred_end(self.text, start))?
    }

    fn note_folded(&mut self, start: usize, end: usize) {
        self.last = (start, end);
        self.head = self.folded.bytes().take(16).rev().fold(0, |head, byte| head << 8 | u128::from(byte));
    }

    /// Extends the word that ends at `end` over each soft hyphen at a line end, and returns its new end.
    fn over_soft_breaks(&mut self, mut end: usize) -> usize {
        while let Some(found) =
            breaks::break_after(self.text, end, self.rules).filter(|found| found.is_certain)
        {
            end = found.resumes + fold::fold_word(&self.text[found.resumes..], self.rules, &mut self.folded);
        }
        end
    }

    /// Extends the first half of a broken word to the whole. The search goes on from the end of the first half.
    fn rejoin(&mut self) {
        (self.quick, self.break_end) = (self.text.as_bytes(), self.resumes + 1);
        let mut end = if self.resumes < self.pieces_end { self.at } else { self.resumes };
        loop {
            end += self.text[end..].find(fold::starts_word).expect("a letter is at `resumes`");
            end += fold::fold_word(&self.text[end..], self.rules, &mut self.folded);
            if end >= self.pieces_end {
                break;
            }
        }
        let end = self.over_soft_breaks(end);
        self.note_folded(self.last.0, end);
    }

    /// Extends a single letter over the initials after it: `U.S.C`, `U.S.C.` and `U. S. C.` alike. None is past `end`.
    fn join_initials(&mut self, end: usize) {
        while let Some(after_dot) = self.text[self.at..end].strip_prefix('.') {
            let rest = after_dot.trim_start();
            let gap = &after_dot[..after_dot.len() - rest.len()];
            if matches!(rest.as_bytes(), [b'0'..=b'9', ..] | [_, b'a'..=b'z', ..]) {
                return;
            }
            let joined = self.folded.len();
            // Two characters tell whether a letter stands alone, however long the word is.
            let peek = rest.char_indices().nth(2).map_or(rest, |(end, _)| &rest[..end]);
            let width = fold::fold_word(peek, self.rules, &mut self.folded);
            let joins = match self.folded.as_bytes()[joined - 1..] {
                [before, letter] if letter.is_ascii_alphabetic() && !self.goes_on(&rest[width..]) => {
                    // The "v." of a case name stays apart from its parties, as in "U. S. v. J. Smith".
                    let versus = before == b'v' || letter == b'v';
                    gap.is_empty() || (rest[width..].starts_with('.') && !versus && !has_blank_line(gap))
                }
                _ => false,
            };
            if !joins {
                self.folded.truncate(joined);
                return;
            }
            self.at += 1 + gap.len() + width;
        }
    }

    /// Whether a word in a script with spaces would continue into `rest`.
    fn goes_on(&self, rest: &str) -> bool {
        rest.starts_with(|next| {
            fold::starts_word(next) && (self.rules == Rules::First || !unicode::is_unspaced(next))
        })
    }

    /// Steps over an `'s` after the word, or after its dot as in `Inc.'s`.
    fn skip_possessive(&mut self) {
        let rest = &self.text[self.at..];
        let after = rest.strip_prefix('.').unwrap_or(rest).strip_prefix(fold::is_apostrophe);
        if let Some(after) = after.and_then(|after| after.strip_prefix(['s', 'S']))
            && !self.goes_on(after)
        {
            self.at = self.text.len() - after.len();
        }
    }
}
