//! Finds the footnotes at the foot of a page that stand between the halves of a sentence.
//!
//! They stay part of the text, and a phrase may go through them as well as over them, so a wrong guess hides nothing.

use std::ops::Range;

use super::{
    Mark, Marks, Rules,
    boundary::{Boundary, has_blank_line, is_abbreviation},
    fold,
    pages::is_line_end,
};

/// No page holds more.
const MAX_PAGE_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Footnotes {
    /// Where those of this page start.
    start: Option<usize>,
}

/// Whether a line of the gap is a rule.
fn has_rule(gap: &str) -> bool {
    let lines =
        gap.split_once('\n').and_then(|(_, rest)| rest.rsplit_once('\n')).unwrap_or_default().0.lines();
    lines.map(str::trim).any(|line| line.len() >= 6 && line.chars().all(|sign| "—–-_".contains(sign)))
}

/// Whether the word is a number that begins a paragraph, and is no citation's volume.
fn is_numbered(text: &str, gap: &str, word: &Range<usize>) -> bool {
    let is_number = word.len() <= 3 && text[word.clone()].bytes().all(|byte| byte.is_ascii_digit());
    if !is_number || !has_blank_line(gap) || !gap.ends_with(char::is_whitespace) {
        return false;
    }
    let rest = text[word.end..].trim_start();
    let space = &text[word.end..text.len() - rest.len()];
    let (next, after) = rest.split_at(rest.bytes().take_while(u8::is_ascii_alphabetic).count());
    let is_volume = after.starts_with('.') && is_abbreviation(next) && !space.bytes().any(is_line_end);
    !space.is_empty()
        && !is_volume
        && rest.starts_with(|first: char| first.is_ascii_uppercase() || "\"“".contains(first))
}

fn begins_with_letter(text: &str) -> bool {
    text.starts_with(|first| fold::is_spaced_letter(first, Rules::Fifth))
}

/// Whether a hyphen breaks off the word that stands before footnotes.
pub(super) fn is_first_half(text: &str, word: &Range<usize>) -> bool {
    let (written, rest) = (&text[word.clone()], &text[word.end..]);
    let has_hyphen =
        rest.strip_prefix(['-', '‐', '‑']).is_some_and(|rest| rest.starts_with(char::is_whitespace));
    begins_with_letter(written) && (has_hyphen || written.ends_with('\u{ad}'))
}

/// The folded word whose halves start at these places, if the second is one of letters.
pub(super) fn whole(text: &str, first: usize, second: usize) -> Option<String> {
    begins_with_letter(&text[second..]).then(|| {
        let mut whole = String::new();
        for half in [first, second] {
            fold::fold_word(&text[half..], Rules::Fifth, &mut whole);
        }
        whole
    })
}

impl Footnotes {
    /// The marks of `word`. Only signs, space and what the printer put there part it from `previous`.
    pub fn marks(&mut self, text: &str, previous: Range<usize>, word: &Range<usize>) -> Marks {
        let gap = &text[previous.end..word.start];
        if previous.is_empty() || !gap.bytes().any(is_line_end) {
            return Marks::NONE;
        }
        self.start.take_if(|start| word.start - *start > MAX_PAGE_BYTES);
        // Letters there are a header's.
        if gap.contains(|next: char| next == '\u{c}' || next.is_ascii_alphabetic()) {
            return Marks::when(self.start.take().is_some(), Mark::Resumed);
        }
        let begins = self.start.is_none()
            && (has_rule(gap) || is_numbered(text, gap, word))
            && Boundary::across(text, previous, word.start, word.start) == Boundary::None;
        if begins {
            self.start = Some(word.start);
        }
        Marks::when(begins, Mark::Footnotes)
    }
}
