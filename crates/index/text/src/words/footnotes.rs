//! Finds the footnotes at the foot of a page that stand between the halves of a sentence.
//!
//! They stay part of the text, and a phrase may go through them as well as over them, so a wrong guess hides nothing.

use std::ops::Range;

use super::{
    Mark, Marks, Rules,
    boundary::{Boundary, has_blank_line, is_abbreviation},
    fold,
    pages::{has_label, is_line_end},
};

/// No page holds more.
const MAX_PAGE_BYTES: usize = 8 << 10;

#[derive(Default)]
pub(super) struct Footnotes {
    /// Where those of this page start.
    start: Option<usize>,
}

/// The lines of a gap that neither word beside it stands on.
fn whole_lines(gap: &str) -> &str {
    gap.split_once('\n').and_then(|(_, rest)| rest.rsplit_once('\n')).unwrap_or_default().0
}

/// Whether a line of the gap is a rule.
fn has_rule(gap: &str) -> bool {
    whole_lines(gap)
        .lines()
        .map(str::trim)
        .any(|line| line.len() >= 6 && line.chars().all(|sign| "—–-_".contains(sign)))
}

/// Whether the gap has a form feed or a header. Letters on a word's own line, such as a possessive's, are no header's.
fn turns_page(gap: &str, rules: Rules) -> bool {
    let lines =
        if rules >= Rules::Fifth { gap.trim_matches(|sign| sign != '\n' && sign != '\r') } else { gap };
    gap.contains('\u{c}') || lines.contains(|next: char| next.is_ascii_alphabetic())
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
    /// Notes what stands before the second half of a broken word. Footnotes that end in a hyphen still end with their page.
    pub fn pass_break(&mut self, between: &str, rules: Rules) {
        self.start.take_if(|_| rules >= Rules::Fifth && turns_page(between, rules));
    }

    /// The marks of `word`. Only signs, space and what the printer put there part it from `previous`.
    pub fn marks(&mut self, text: &str, previous: Range<usize>, word: &Range<usize>, rules: Rules) -> Marks {
        let gap = &text[previous.end..word.start];
        if previous.is_empty() || !gap.bytes().any(is_line_end) {
            return Marks::NONE;
        }
        self.start.take_if(|start| word.start - *start > MAX_PAGE_BYTES);
        if turns_page(gap, rules) {
            // A label among them shows that a header was missed, and that the sentence went on there.
            let is_one_page =
                |start: usize| rules < Rules::Fifth || !has_label(whole_lines(&text[start..previous.end]));
            return Marks::when(self.start.take().is_some_and(is_one_page), Mark::Resumed);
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
