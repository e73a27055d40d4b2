//! What a text says about a word's place, beyond the word itself. The index lists the positions of each mark.

use std::ops::{BitOr, Range};

use serde::{Deserialize, Serialize};

use super::{Unit, fold};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    /// The word begins a sentence, other than the first.
    Sentence,
    Paragraph,
    /// It is the number of a page or a footnote, which phrases and distances pass over.
    Aside,
    /// It is the whole of a word that a hyphen broke at a line end, and stands between the two halves.
    /// Nothing in the text tells `immu-nity` from `well-known`, so both readings are kept.
    Rejoined,
    /// It follows `&`.
    Ampersand,
    /// It follows `§`.
    Section,
}

impl Mark {
    pub const ALL: [Self; 6] =
        [Self::Sentence, Self::Paragraph, Self::Aside, Self::Rejoined, Self::Ampersand, Self::Section];
}

impl From<Unit> for Mark {
    fn from(unit: Unit) -> Self {
        match unit {
            Unit::Sentence => Self::Sentence,
            Unit::Paragraph => Self::Paragraph,
        }
    }
}

/// The marks of one word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Marks(u8);

impl Marks {
    pub const NONE: Self = Self(0);

    #[inline]
    pub(super) fn when(holds: bool, mark: Mark) -> Self {
        Self(u8::from(holds) << mark as u8)
    }

    #[inline]
    pub fn has(self, mark: Mark) -> bool {
        self.0 & 1 << mark as u8 != 0
    }

    #[inline]
    pub fn iter(self) -> impl Iterator<Item = Mark> {
        Mark::ALL.into_iter().filter(move |&mark| self.has(mark))
    }

    /// Those that the signs around the word at `word` give it. The word before it ends at `previous_end`.
    #[inline]
    pub(super) fn of_signs(text: &str, previous_end: usize, word: Range<usize>) -> Self {
        let bytes = text.as_bytes();
        let sign = match bytes[previous_end..word.start].trim_ascii_end() {
            [.., b'&'] | [.., b'&', 0xc2, 0xa0] => Self::when(true, Mark::Ampersand),
            _ => Self::NONE,
        };
        if !bytes[word.start].is_ascii_digit() {
            return sign;
        }
        let gap = &text[previous_end..word.start];
        sign | Self::when(gap.trim_end().ends_with('§'), Mark::Section)
            | Self::when(is_aside(text, word), Mark::Aside)
    }
}

impl BitOr for Marks {
    type Output = Self;

    #[inline]
    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

/// The most bytes of space, dashes and a page's number that may part the halves of a word.
const MAX_BREAK_BYTES: usize = 256;

/// Recognises `*692`, `[*692]`, a footnote's `[6]`, and `-8-` at the foot of a page.
fn is_aside(text: &str, word: Range<usize>) -> bool {
    let (before, number, after) = (&text[..word.start], &text[word.clone()], &text[word.end..]);
    if number.len() > 5 || !number.bytes().all(|byte| byte.is_ascii_digit()) {
        return false;
    }
    if let Some(before) = before.strip_suffix('[') {
        // The brackets of `§ 240[1]` hold a subsection.
        return number.len() <= 3
            && after.starts_with(']')
            && !before.ends_with(|last: char| last.is_ascii_digit());
    }
    let after_dash = after.strip_prefix(' ').unwrap_or(after).strip_prefix('-');
    let ends_page = |rest: &str| rest.trim_start_matches([' ', '\r', '\n']).starts_with('\u{c}');
    before.ends_with('*')
        || ((before.ends_with('-') || before.ends_with("- ")) && after_dash.is_some_and(ends_page))
}

/// A word that goes on after a hyphen.
pub(super) struct Break {
    /// Where its second half starts.
    pub resumes: usize,
    /// The hyphen is soft, and no page number follows it: the halves are certainly one word.
    pub is_certain: bool,
}

/// The break after the word that ends at `end`, if a hyphen and a line's or page's end part it from more letters.
pub(super) fn break_after(text: &str, end: usize) -> Option<Break> {
    // A soft hyphen is read as part of the first half.
    let (rest, is_soft) = match text[end..].strip_prefix(['-', '‐', '‑']) {
        Some(rest) => (rest, false),
        None if text[..end].ends_with('\u{ad}') => (&text[end..], true),
        None => return None,
    };
    if text[..end].trim_end_matches('\u{ad}').ends_with(|last: char| last.is_ascii_digit()) {
        return None;
    }
    let limit = text.len() - rest.len() + rest.floor_char_boundary(MAX_BREAK_BYTES);
    let skip =
        |from: usize, skipped: fn(char) -> bool| limit - text[from..limit].trim_start_matches(skipped).len();
    let next = skip(text.len() - rest.len(), char::is_whitespace);
    if text[next..].starts_with(fold::is_spaced_letter) {
        let ends_line = text[end..next].contains(['\n', '\r', '\u{c}', '\u{85}', '\u{2028}']);
        return (is_soft || ends_line).then_some(Break { resumes: next, is_certain: is_soft });
    }
    // Two hyphens are a dash.
    if rest.starts_with('-') {
        return None;
    }
    let number = skip(next, |sign| matches!(sign, '*' | '[' | '-') || sign.is_whitespace());
    let number = number..skip(number, |digit| digit.is_ascii_digit());
    let resumes = skip(number.end, |sign| matches!(sign, ']' | '-') || sign.is_whitespace());
    let goes_on =
        !number.is_empty() && resumes > number.end && text[resumes..].starts_with(fold::is_spaced_letter);
    (goes_on && is_aside(text, number)).then_some(Break { resumes, is_certain: false })
}
