//! Where sentences and paragraphs end, under the earlier rules.

use std::ops::Range;

use crate::words::{
    Mark, Marks,
    boundary::{Boundary, has_blank_line, is_abbreviation},
    unicode,
};

/// A line with this many bytes may have ended at the margin. A longer one is a whole paragraph.
const FULL_LINE: Range<usize> = 40..120;

/// Those of the word at `start` if a sentence or a paragraph ends between `previous` and it.
#[inline]
pub(super) fn marks_of_stops(text: &str, previous: Range<usize>, start: usize) -> Marks {
    let gap = &text[previous.end..start];
    if gap.len() < 2 {
        return Marks::NONE;
    }
    // These stops have no space after them.
    let ends_sentence = previous.end > 0 && !gap.is_ascii() && gap.contains(['。', '！', '？']);
    between(text, previous, start).marks() | Marks::when(ends_sentence, Mark::Sentence)
}

/// As [`between`], where a header or the like begins at `gap_end`. The blank lines around that end nothing.
pub(super) fn across(text: &str, previous: Range<usize>, gap_end: usize, next: usize) -> Boundary {
    let gap = &text[previous.end..gap_end];
    let is_stopped =
        gap.contains(['?', '!']) || (gap.contains('.') && !is_abbreviation(&text[previous.clone()]));
    if is_stopped || gap.starts_with(']') { of_gap(text, previous, gap_end, next) } else { Boundary::None }
}

/// Judges the gap between the word at `previous` and the one that starts at `next`.
#[inline]
pub(super) fn between(text: &str, previous: Range<usize>, next: usize) -> Boundary {
    of_gap(text, previous, next, next)
}

fn of_gap(text: &str, previous: Range<usize>, gap_end: usize, next: usize) -> Boundary {
    let (word, gap, following) = (&text[previous.clone()], &text[previous.end..gap_end], &text[next..]);
    if word.is_empty() || gap.len() < 2 || gap == ", " {
        return Boundary::None;
    }
    // A footnote mark is a word, which may stand between a sentence's stop and the space after it.
    let before_mark = gap.strip_prefix(']').and_then(|_| text[..previous.start].strip_suffix('['));
    if before_mark.is_some_and(|before| before.trim_end_matches(['"', '”', ')']).ends_with('.'))
        && following.starts_with(unicode::is_uppercase)
    {
        return if has_blank_line(gap) { Boundary::Paragraph } else { Boundary::Sentence };
    }
    let stop = gap.bytes().rposition(|byte| matches!(byte, b'.' | b'?' | b'!')).map(|at| &gap[at..]);
    let spaced = |stop: &&str| {
        *stop == ". " || (stop.contains(char::is_whitespace) && !stop.contains([',', ';', ':']))
    };
    let lower_case = |text: &str| text.starts_with(unicode::is_lowercase);
    let ends_sentence = stop.filter(spaced).is_some_and(|stop| {
        let continues = lower_case(following) && !lower_case(word);
        !(continues || (stop.starts_with('.') && gap.starts_with('.') && is_abbreviation(word)))
    });
    if has_blank_line(gap) {
        // Double-spaced filings have a blank line after every line.
        let line = text.as_bytes()[..previous.end].iter().rev().take(FULL_LINE.end);
        let full_line = FULL_LINE.contains(&line.take_while(|&&byte| byte != b'\n').count());
        let runs_on = lower_case(following) || (stop.is_none() && !gap.contains(':'));
        if ends_sentence || !(full_line && runs_on) {
            return Boundary::Paragraph;
        }
    }
    if ends_sentence { Boundary::Sentence } else { Boundary::None }
}
