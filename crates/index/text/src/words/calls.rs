//! Finds the numbers in a text that call its footnotes, where a PDF reader has written them as plain digits.
//!
//! A *call* is the `3` of `no warrant.3 The car`. It is *answered* by the `3` that begins the footnote. A call stays a
//! word, and is an aside, so a phrase is found with it or without it.
//!
//! Some shapes are doubtful, such as `at 113.4 The` and `years, 4 and`. Those count only if the number is the next
//! one, and a line further down the page begins with it.

use std::ops::Range;

use memchr::memchr2_iter;

use super::{is_abbreviation, lines::leading_digits, lists::is_any_of, pages::MAX_PAGE_BYTES, unicode};

/// Abbreviations that no number belongs to, unlike the `p.` of `p.3`.
const CLOSING_ABBREVIATIONS: &[&str] =
    &["al", "co", "corp", "ibid", "id", "inc", "jr", "llc", "llp", "ltd", "sr"];
/// After this many words such as `term12` that call nothing, a text is taken to be full of such names.
const GLUED_TRIES: u8 = 4;
/// How far the capital and the stop of a word's sentence are looked for.
const SENTENCE_BYTES: usize = 2000;
/// No page has more footnotes.
const MOST_ON_A_PAGE: u16 = 12;

#[derive(Default)]
pub(super) struct Calls {
    /// The number of the last call, and where it ends.
    number: u16,
    end: usize,
    /// The calls above this number have not been answered.
    answered: u16,
    /// The number of the last call before this page.
    last_page: u16,
    glued_tries: u8,
    /// How many more bytes may be searched for answers. It keeps the cost of any text in proportion to its length.
    search_bytes: usize,
}

enum Shape {
    Sure,
    Doubtful,
}

/// One to three digits, of which the first is no zero.
#[inline]
fn number_of(word: &[u8]) -> Option<u16> {
    let is_number =
        matches!(word, [b'1'..=b'9', ..]) && word.len() <= 3 && word.iter().all(u8::is_ascii_digit);
    is_number.then(|| word.iter().fold(0, |number, digit| 10 * number + u16::from(digit - b'0')))
}

/// Whether a number that `rest` follows is complete, unlike the `3` of `3.5` or `3(a)`.
fn is_complete(rest: &str) -> bool {
    let rest = rest.strip_prefix([',', ';', '.', ':', ')']).unwrap_or(rest);
    rest.chars()
        .next()
        .is_none_or(|next| next.is_whitespace() || matches!(next, '—' | '\u{97}' | ')' | '"' | '”'))
}

/// Whether the number ends a date, as in `in 1983` or `May 5, 1983`.
fn is_year(text: &str, number: &Range<usize>) -> bool {
    if !matches!(text.as_bytes()[number.clone()], [b'1', b'7'..=b'9', _, _] | [b'2', b'0', _, _]) {
        return false;
    }
    let nearby = &text[text.floor_char_boundary(number.start.saturating_sub(16))..number.start];
    let word = nearby.split_whitespace().next_back().unwrap_or_default();
    is_any_of(word, &["in", "of", "since", "until", "by", "before", "after"])
        || word.strip_suffix(',').and_then(|day| number_of(day.as_bytes())).is_some_and(|day| day <= 31)
}

/// How much a number looks like a call, by the word and the signs before it and by the text after it.
fn shape(text: &str, previous: &Range<usize>, number: &Range<usize>) -> Option<Shape> {
    let word = &text[previous.clone()];
    let gap = &text[previous.end..number.start];
    let signs = gap.trim_end();
    // Signs after a space open something, as in `said "3` or `a .38`, unless they end an ellipsis.
    let last_signs = signs.rsplit(char::is_whitespace).next()?;
    let is_closing = last_signs.len() == signs.len() || (last_signs.len() > 1 && last_signs.starts_with('.'));
    if !is_closing || !signs.ends_with(['.', ',', ';', ':', '?', '!', ')', ']', '"', '”', '\'', '’']) {
        return None;
    }
    let after = text[number.end..].trim_start();
    let goes_on = after.starts_with(unicode::is_lowercase);
    let is_spaced = signs.len() < gap.len();
    // `below. 3. The claim` numbers an item.
    if is_spaced && after.starts_with(['.', ')']) {
        return None;
    }
    let follows_digit = word.ends_with(|last: char| last.is_ascii_digit());
    let is_sure = match signs {
        "." | "," | ":" | "'" | "\"" if follows_digit => {
            if word.len() == 1 || signs == ":" || (signs == "." && goes_on) {
                return None;
            }
            is_year(text, previous)
        }
        "." if is_abbreviation(word) => {
            let is_acronym = word.len() > 2 && word.bytes().all(|byte| byte.is_ascii_uppercase());
            (is_any_of(word, CLOSING_ABBREVIATIONS) || (is_acronym && !goes_on)).then_some(true)?
        }
        "." => !goes_on || is_any_of(word, &["etc", "seq"]),
        // `12(b)6` is a subsection.
        ")" => word.len() > 2,
        _ => true,
    };
    Some(if is_sure && !is_spaced { Shape::Sure } else { Shape::Doubtful })
}

/// Whether the word stands in a sentence, after a word of letters alone.
fn is_in_prose(text: &[u8], word: &Range<usize>) -> bool {
    let before = &text[word.start.saturating_sub(SENTENCE_BYTES)..word.start];
    let mut neighbour = before.iter().rev().skip_while(|byte| !byte.is_ascii_alphanumeric());
    neighbour.next().is_some_and(u8::is_ascii_alphabetic)
        && before.iter().rev().any(u8::is_ascii_uppercase)
        && text[word.end..].iter().take(SENTENCE_BYTES).any(|byte| b".?!".contains(byte))
}

impl Calls {
    pub fn of_filing(text: &str) -> Self {
        Self { glued_tries: GLUED_TRIES, search_bytes: 8 * text.len(), ..Self::default() }
    }

    /// Whether the word is the number that the next call may have.
    #[inline]
    pub fn is_next(&self, word: &[u8]) -> bool {
        number_of(word).is_some_and(|number| self.may_be_next(number))
    }

    /// One call may have been missed.
    fn may_be_next(&self, number: u16) -> bool {
        (self.number + 1..=self.number + 2).contains(&number)
    }

    /// Whether the word is the last call.
    pub fn is_last(&self, word: &Range<usize>) -> bool {
        word.end == self.end
    }

    fn note(&mut self, number: u16, end: usize) {
        if number <= self.answered || number - self.answered > MOST_ON_A_PAGE {
            self.answered = number - 1;
        }
        self.number = number;
        self.end = end;
    }

    /// Whether a line less than a page after the number begins with it.
    fn is_answered_below(&mut self, text: &str, number: &Range<usize>) -> bool {
        let rest = &text.as_bytes()[number.end..];
        let page = &rest[..rest.len().min(MAX_PAGE_BYTES).min(self.search_bytes)];
        let found = memchr2_iter(b'\n', b'\r', page).find(|&end| {
            let line = &page[end + 1..];
            let line = &line[line.iter().take_while(|&&byte| byte == b' ').count()..];
            let after = line.strip_prefix(text[number.clone()].as_bytes());
            matches!(after, Some([b' ' | b'\t' | b'\n' | b'\r' | b'A'..=b'Z', ..]))
        });
        self.search_bytes -= found.unwrap_or(page.len());
        found.is_some()
    }

    /// Whether the word is a call. If so, it is noted.
    pub fn read(&mut self, text: &str, previous: &Range<usize>, word: &Range<usize>) -> bool {
        let Some(number) = number_of(text[word.clone()].as_bytes()).filter(|_| !previous.is_empty()) else {
            return false;
        };
        let is_next = self.may_be_next(number);
        if !is_next && matches!(text.as_bytes()[word.start - 1], b' ' | b'\n' | b'(' | b'[' | b'*' | b'-') {
            return false;
        }
        // Two calls may stand together, as in `warrant.3,4`.
        let is_second = is_next && self.is_last(previous) && &text[previous.end..word.start] == ",";
        let rest = &text[word.end..];
        let is_first = rest
            .strip_prefix(',')
            .is_some_and(|next| number_of(&next.as_bytes()[..leading_digits(next)]) == Some(number + 1));
        let is_call = (is_first || is_complete(rest))
            && match is_second.then_some(Shape::Sure).or_else(|| shape(text, previous, word)) {
                Some(Shape::Sure) => true,
                Some(Shape::Doubtful) => is_next && self.is_answered_below(text, word),
                None => false,
            };
        if is_call {
            self.note(number, word.end);
        }
        is_call
    }

    /// Whether numbers that touch a word are still looked at.
    #[inline]
    pub fn may_be_glued(&self) -> bool {
        self.glued_tries > 0
    }

    /// Where the call starts, if the word ends in one, as `immunity1` may. The call is noted.
    pub fn glued(&mut self, text: &str, word: Range<usize>) -> Option<usize> {
        let letters = text[word.clone()].trim_end_matches(|last: char| last.is_ascii_digit()).as_bytes();
        let digits = word.start + letters.len()..word.end;
        if !self.may_be_glued() || letters.len() < 3 || !letters.iter().all(u8::is_ascii_alphabetic) {
            return None;
        }
        if !is_in_prose(text.as_bytes(), &word) {
            self.glued_tries -= 1;
            return None;
        }
        let number = number_of(text[digits.clone()].as_bytes()).filter(|_| is_complete(&text[word.end..]))?;
        let is_sure = (letters.len() > 3 || self.may_be_next(number))
            && letters[1..].iter().all(u8::is_ascii_lowercase);
        (is_sure || (self.may_be_next(number) && self.is_answered_below(text, &digits))).then(|| {
            self.note(number, word.end);
            digits.start
        })
    }

    /// Whether the word is the number of a call that has had no answer.
    pub fn is_unanswered(&self, word: &str) -> bool {
        number_of(word.as_bytes()).is_some_and(|number| self.answered < number && number <= self.number)
    }

    /// Whether the word is the number that the next footnote must have.
    pub fn may_answer(&self, word: &str) -> bool {
        self.answered < self.number && number_of(word.as_bytes()) == Some(self.answered + 1)
    }

    /// Whether the word, which begins a line, answers a call. If so, that is noted.
    pub fn answer(&mut self, text: &str, word: &Range<usize>) -> bool {
        let rest = &text[word.end..];
        let Some(number) = number_of(text[word.clone()].as_bytes()) else { return false };
        let answers = self.is_unanswered(&text[word.clone()])
            && (rest.starts_with(". ")
                || rest.starts_with(|next: char| next.is_whitespace() || next.is_ascii_uppercase()));
        if answers {
            self.answered = number;
        }
        answers
    }

    /// The end of the number at `start`, if it is an answer that touches its footnote's first word, as in `3See`.
    pub fn glued_answer_end(&self, text: &str, start: usize) -> Option<usize> {
        let end = start + leading_digits(&text[start..]);
        let is_answer = self.may_be_glued()
            && matches!(text.as_bytes()[end..], [b'A'..=b'Z', b'a'..=b'z', ..])
            && self.is_unanswered(&text[start..end])
            && text[..start].trim_end_matches(' ').ends_with(['\n', '\r']);
        is_answer.then_some(end)
    }

    /// A call is answered on its own page or on the next, or not at all.
    pub fn end_page(&mut self) {
        let overdue = std::mem::replace(&mut self.last_page, self.number);
        if overdue <= self.number {
            self.answered = self.answered.max(overdue);
        }
    }
}
