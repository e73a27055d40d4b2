//! The footnotes that stand between the halves of a sentence, under the fourth and fifth rules.

use std::ops::Range;

use super::boundary;
pub(super) use crate::words::breaks::whole;
use crate::words::{
    Mark, Marks, Rules,
    boundary::{Boundary, has_blank_line},
    breaks::begins_with_letter,
    footnotes::{has_rule, is_numbered, whole_lines},
    lines::is_line_end,
    pages::{MAX_PAGE_BYTES, has_label},
};

#[derive(Default)]
pub(super) struct Footnotes {
    /// Where those of this page start.
    start: Option<usize>,
}

/// Whether the gap has a form feed or a header. Letters on a word's own line, such as a possessive's, are no header's.
fn turns_page(gap: &str, rules: Rules) -> bool {
    let lines =
        if rules >= Rules::Fifth { gap.trim_matches(|sign| sign != '\n' && sign != '\r') } else { gap };
    gap.contains('\u{c}') || lines.contains(|next: char| next.is_ascii_alphabetic())
}

/// Whether a hyphen breaks off the word that stands before footnotes.
pub(super) fn is_first_half(text: &str, word: &Range<usize>) -> bool {
    let (written, rest) = (&text[word.clone()], &text[word.end..]);
    let has_hyphen =
        rest.strip_prefix(['-', '‐', '‑']).is_some_and(|rest| rest.starts_with(char::is_whitespace));
    begins_with_letter(written) && (has_hyphen || written.ends_with('\u{ad}'))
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
            && (has_rule(gap) || (has_blank_line(gap) && is_numbered(text, word)))
            && boundary::across(text, previous, word.start, word.start) == Boundary::None;
        if begins {
            self.start = Some(word.start);
        }
        Marks::when(begins, Mark::Footnotes)
    }
}
