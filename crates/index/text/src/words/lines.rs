//! A line of a text, and the shapes by which headers and footers are known.

use std::ops::Range;

use memchr::{memchr_iter, memchr2, memchr3, memrchr3};

pub(super) const FORM_FEED: u8 = 0x0c;
/// A longer line is a paragraph.
const MAX_LINE_BYTES: usize = 200;
/// The most space between two lines of a footer or header.
pub(super) const MAX_SPACE_BYTES: usize = 512;
/// Ruled paper numbers no more lines on a page.
const MAX_LINE_NUMBER: u8 = 32;
/// The words of the line that says which opinion a page belongs to, apart from a judge's name.
const LABEL_WORDS: &[&str] = &[
    "Opinion",
    "of",
    "the",
    "Court",
    "Syllabus",
    "Per",
    "Curiam",
    "Decree",
    "Appendix",
    "Statement",
    "to",
    "opinion",
    "concurring",
    "dissenting",
    "in",
    "part",
    "and",
    "judgment",
    "result",
];

pub(super) fn is_line_end(byte: u8) -> bool {
    matches!(byte, b'\n' | b'\r' | FORM_FEED)
}

/// The length of the gap that `text` begins with, if it is one line end in mid-sentence, before a word in lower case.
#[inline(always)]
pub(super) fn plain_wrap(text: &[u8]) -> Option<usize> {
    let rest =
        [b",", b" ", b"\r"].into_iter().fold(text, |rest, sign| rest.strip_prefix(sign).unwrap_or(rest));
    matches!(rest, [b'\n', b'a'..=b'z', ..]).then(|| text.len() - rest.len() + 1)
}

/// Whether the word and the line above it are each a bare number on a line of its own, as in a table's column.
#[inline]
pub(super) fn is_in_column(text: &[u8], word: &Range<usize>) -> bool {
    let [above @ .., b'0'..=b'9', b'\n'] = &text[..word.start] else { return false };
    text.get(word.end) == Some(&b'\n')
        && text[word.clone()].iter().all(u8::is_ascii_digit)
        && above.iter().rfind(|byte| !byte.is_ascii_digit()) == Some(&b'\n')
}

pub(super) fn leading_digits(text: &str) -> usize {
    text.bytes().take_while(u8::is_ascii_digit).count()
}

/// A line that is not blank, without the space around it.
#[derive(Clone, Copy)]
pub(super) struct Line<'a> {
    pub text: &'a str,
    pub start: usize,
    /// A form feed stands in the space before it.
    pub begins_page: bool,
}

impl<'a> Line<'a> {
    /// The next line from `from`, cut short if it is a paragraph.
    pub fn after(text: &'a str, from: usize) -> Option<Self> {
        let space = &text[from..text.floor_char_boundary(from + MAX_SPACE_BYTES)];
        let rest = space.trim_ascii_start();
        let start = from + space.len() - rest.len() + rest.find(|next: char| !next.is_whitespace())?;
        let line = &text[start..text.floor_char_boundary(start + MAX_LINE_BYTES + 4)];
        let line = &line[..memchr3(b'\n', b'\r', FORM_FEED, line.as_bytes()).unwrap_or(line.len())];
        Some(Self {
            text: line.trim_end(),
            start,
            begins_page: text.as_bytes()[from..start].contains(&FORM_FEED),
        })
    }

    /// The last line that ends by `end`, unless it is a paragraph.
    pub fn before(text: &'a str, end: usize) -> Option<Self> {
        let from = text.floor_char_boundary(end.saturating_sub(MAX_SPACE_BYTES + MAX_LINE_BYTES));
        let last = memrchr3(b'\n', b'\r', FORM_FEED, text[from..end].trim_end().as_bytes());
        Self::after(text, last.map(|at| from + at).or((from == 0).then_some(0))?)
            .filter(|line| line.start < end)
    }

    pub fn end(self) -> usize {
        self.start + self.text.len()
    }

    pub fn next(self, text: &'a str) -> Option<Self> {
        Self::after(text, self.end()).filter(|_| self.is_short())
    }

    pub fn previous(self, text: &'a str) -> Option<Self> {
        Self::before(text, self.start)
    }

    pub fn is_short(self) -> bool {
        self.text.len() <= MAX_LINE_BYTES
    }

    /// `8`, `- 8 -`, `[8]`, `ii`, `A-8`, `8a`, `Page 8 of 20`.
    pub fn is_page_number(self) -> bool {
        let bare = self.text.trim_matches(['-', '–', '—', '[', ']', '(', ')', ' ']);
        let bare =
            ["Page ", "PAGE ", "App. ", "A-"].iter().find_map(|lead| bare.strip_prefix(lead)).unwrap_or(bare);
        let is_number = |number: &str| {
            let number = number.strip_suffix('a').unwrap_or(number);
            (1..=4).contains(&number.len()) && leading_digits(number) == number.len()
        };
        let is_roman = (1..=6).contains(&bare.len()) && bare.bytes().all(|byte| b"ivx".contains(&byte));
        is_roman || (leading_digits(bare) > 0 && bare.splitn(2, " of ").all(is_number))
    }

    /// `Case 1:20-cv-00417 Document 12 Filed 01/02/20 Page 3 of 20`, and the like.
    pub fn is_stamp(self) -> bool {
        let has = |word: &str| {
            memchr_iter(word.as_bytes()[0], self.text.as_bytes()).any(|at| self.text[at..].starts_with(word))
        };
        if memchr2(b'C', b'P', self.text.as_bytes()).is_none() {
            return false;
        }
        let signs =
            [has("Case"), has("Doc") || has("DOC") || has("ECF"), has("Filed") || has("FILED"), has("Page")];
        has("PageID") || signs.into_iter().filter(|&sign| sign).count() >= 3
    }

    pub fn says_how_to_cite(self) -> bool {
        self.text.strip_prefix("Cite").is_some_and(|rest| rest.trim_start().starts_with("as"))
    }

    /// `Opinion of the Court`, `THOMAS, J., dissenting`.
    pub fn is_label(self) -> bool {
        let words = || {
            self.text.split(|next: char| next == ',' || next.is_whitespace()).filter(|word| !word.is_empty())
        };
        words().all(|word| !word.contains(char::is_lowercase) || LABEL_WORDS.contains(&word))
            && words().any(|word| matches!(word, "Opinion" | "Syllabus" | "Curiam" | "Decree" | "J." | "JJ."))
    }

    /// It is in capitals, as a title is.
    pub fn is_title(self) -> bool {
        self.text.contains(char::is_uppercase)
            && self
                .text
                .split(' ')
                .all(|word| matches!(word, "v." | "vs.") || !word.contains(char::is_lowercase))
    }

    /// It has a page's number at one end, set apart from the rest.
    pub fn is_numbered(self) -> bool {
        let is_digit = |next: char| next.is_ascii_digit();
        let (rest, lead) = (self.text.trim_start_matches(is_digit), self.text.trim_end_matches(is_digit));
        (rest.starts_with("  ") && rest.trim_start().starts_with(char::is_uppercase)) || lead.ends_with("  ")
    }

    /// A page's number and a title that is too long to be set apart from it.
    pub fn is_numbered_title(self) -> bool {
        self.text[leading_digits(self.text)..].starts_with(' ') && self.is_title()
    }

    /// A case's name and nothing more, unlike a line of prose that cites it.
    pub fn is_caption(self) -> bool {
        let is_named = |word: &str| {
            word.starts_with(char::is_uppercase) || ["v.", "vs.", "of", "et", "al.", "&"].contains(&word)
        };
        self.text.contains(" v. ")
            && !self.text.ends_with([',', ';'])
            && self.text.split_whitespace().all(is_named)
    }

    /// Whether it is no part of a sentence, and differs from one of the `others` only in its numbers and spaces.
    pub fn repeats(self, mut others: impl Iterator<Item = Self>) -> bool {
        let letters = |line: Self| line.text.bytes().filter(|byte| !byte.is_ascii_digit() && *byte != b' ');
        !self.text.starts_with(char::is_lowercase)
            && !self.text.ends_with(['.', ',', ';', ':'])
            && others.any(|other| letters(self).eq(letters(other)))
    }

    /// The number that ruled paper or a transcript has in its margin.
    pub fn margin_number(self) -> Option<u8> {
        let (digits, rest) = self.text.split_at(leading_digits(self.text));
        digits
            .parse()
            .ok()
            .filter(|&number| number <= MAX_LINE_NUMBER && (rest.is_empty() || rest.starts_with([' ', '\t'])))
    }

    /// Whether it is one of three lines in a row that are numbered in order.
    pub fn is_ruled(self, text: &'a str) -> bool {
        let Some(number) = self.margin_number() else { return false };
        let in_order = |step: fn(Self, &'a str) -> Option<Self>, by: i8| {
            let follow = |&(line, number): &(Self, u8)| {
                let next = step(line, text)?;
                next.margin_number()
                    .filter(|&own| Some(own) == number.checked_add_signed(by))
                    .map(|own| (next, own))
            };
            std::iter::successors(follow(&(self, number)), follow).take(2).count()
        };
        in_order(Self::next, 1) + in_order(Self::previous, -1) >= 2
    }
}
