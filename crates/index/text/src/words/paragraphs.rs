//! Decides whether a paragraph ends with a line.
//!
//! The lines nearby show how the text is laid out. It is *wrapped* if one of them runs on in mid-sentence, and that
//! line's width is then the *margin*.
//!
//! | Layout | A paragraph ends |
//! | --- | --- |
//! | A paragraph to a line | With each line |
//! | Wrapped | At a blank line, or where a sentence ends short of the margin or before an indent |
//! | Wrapped and double-spaced | The same, but a single blank line says nothing |

use std::ops::Range;

use memchr::{memchr2, memrchr2};

use super::{
    boundary::{ends_in_stop, has_blank_line, without_number},
    breaks::HYPHENS_WITH_LINE_END,
    lines::{MAX_SPACE_BYTES, is_line_end},
    unicode,
};

/// A line of this width may have ended at the margin. A wider one that does not run on is a whole paragraph.
pub(super) const FULL_WIDTH: Range<usize> = 40..120;
/// A line that runs on shows the margin only if it is this wide. Narrow columns are.
const LEAST_MARGIN: usize = 28;
/// No wrapped line is longer, even where a PDF reader has joined a few at their hyphens.
const MAX_WRAPPED_BYTES: usize = 400;
/// How many lines are looked at in each direction.
const NEARBY_LINES: usize = 3;
/// Letters differ in width, so a full line may have only this share of the characters of another, in percent.
const FULL_PERCENT: usize = 88;
/// A line of footnotes has at least this many characters for every 100 of a line of the text.
const SMALLER_TYPE_PERCENT: usize = 108;

#[derive(Default)]
pub(super) struct Paragraphs {
    /// The last lines that showed their layout had a paragraph each. Short lines after them do too.
    is_unwrapped: bool,
    /// Lines just before this place were wrapped, so one that ends in mid-sentence is no heading.
    wrapped_until: usize,
}

/// A line that is not blank, without the space around it. Of a very long line it is only the nearer end.
#[derive(Clone, Copy)]
struct Measured<'a> {
    text: &'a str,
    start: usize,
    end: usize,
}

/// What a line that runs on says about the lines around it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Wrap {
    margin: usize,
    /// How many line ends follow it.
    spacing: usize,
}

fn line_ends(gap: &[u8]) -> usize {
    let count = |end| gap.iter().filter(|&&byte| byte == end).count();
    count(b'\n').max(count(b'\r'))
}

/// PDFium ends a line after a raised number, and begins the next with the space that followed it.
fn is_after_raised_number(text: &[u8], line_end: usize) -> bool {
    matches!(text[line_end.saturating_sub(1)..], [b'0'..=b'9', b'\r', b'\n', b' ', next, ..] if !next.is_ascii_whitespace())
}

impl<'a> Measured<'a> {
    /// The last one that ends by `at`.
    fn before(text: &'a str, at: usize) -> Option<Self> {
        let bytes = text.as_bytes();
        let end = at
            - bytes[..at].iter().rev().take(MAX_SPACE_BYTES).position(|byte| !byte.is_ascii_whitespace())?;
        let from = text.floor_char_boundary(end.saturating_sub(MAX_WRAPPED_BYTES));
        let start_before =
            |end: usize| memrchr2(b'\n', b'\r', &bytes[from..end]).map_or(from, |at| from + at + 1);
        let mut start = start_before(end);
        if start >= from + 2 && is_after_raised_number(bytes, start - 2) {
            start = start_before(start - 2);
        }
        Some(Self { text, start: end - bytes[start..end].trim_ascii_start().len(), end })
    }

    /// The first one that starts from `at`.
    fn after(text: &'a str, at: usize) -> Option<Self> {
        let bytes = text.as_bytes();
        let start =
            at + bytes[at..].iter().take(MAX_SPACE_BYTES).position(|byte| !byte.is_ascii_whitespace())?;
        let line = &bytes[start..text.ceil_char_boundary(start + MAX_WRAPPED_BYTES)];
        let line = &line[..memchr2(b'\n', b'\r', line).unwrap_or(line.len())];
        Some(Self { text, start, end: start + line.trim_ascii_end().len() })
    }

    fn written(self) -> &'a str {
        &self.text[self.start..self.end]
    }

    fn is_very_long(self) -> bool {
        self.end - self.start >= MAX_WRAPPED_BYTES - 1
    }

    /// In characters, with a run of spaces as one.
    fn width(self) -> usize {
        let bytes = self.written().as_bytes();
        let is_counted = |(&before, &byte): (&u8, &u8)| {
            u16::from((byte & 0xc0 != 0x80) & ((byte != b' ') | (before != b' ')))
        };
        1 + usize::from(bytes.iter().zip(&bytes[1..]).map(is_counted).fold(0, u16::wrapping_add))
    }

    fn is_wide(self) -> bool {
        self.is_very_long() || (self.end - self.start >= FULL_WIDTH.end && self.width() >= FULL_WIDTH.end)
    }

    /// Its last printed line, where PDFium has joined several.
    fn last_printed(self) -> Self {
        let may_be_joined = memchr2(0x02, 0xef, self.written().as_bytes()).is_some();
        let last = may_be_joined.then(|| self.written().rsplit(HYPHENS_WITH_LINE_END).next()).flatten();
        last.filter(|last| !last.is_empty())
            .map_or(self, |last| Self { start: self.end - last.len(), ..self })
    }

    fn indent(self) -> usize {
        let space = self.text.as_bytes()[..self.start].iter().rev().take(MAX_WRAPPED_BYTES);
        space
            .map_while(|byte| match byte {
                b' ' => Some(1),
                b'\t' => Some(8),
                _ => None,
            })
            .sum()
    }

    /// Nothing, unless it runs on into `next` in mid-sentence.
    fn wrap_into(self, next: Self) -> Option<Wrap> {
        let bytes = self.text.as_bytes();
        let runs_on = bytes[next.start].is_ascii_lowercase()
            && bytes.get(next.start + 1).is_some_and(|second| !b".)".contains(second))
            && !b".:;?!".contains(&bytes[self.end - 1])
            && !self.is_very_long()
            && !is_after_raised_number(bytes, self.end);
        let margin = runs_on.then(|| self.last_printed().width()).filter(|&width| width >= LEAST_MARGIN)?;
        Some(Wrap { margin, spacing: line_ends(&bytes[self.end..next.start]) })
    }

    /// Each of the nearest lines above it, with the line after that one.
    fn pairs_above(mut self) -> impl Iterator<Item = (Self, Self)> {
        let step = move || {
            Self::before(self.text, self.start)
                .filter(|_| !self.is_very_long())
                .map(|above| (above, std::mem::replace(&mut self, above)))
        };
        std::iter::from_fn(step).take(NEARBY_LINES)
    }

    /// It and the nearest lines below it, each with the line after that one.
    fn pairs_below(mut self) -> impl Iterator<Item = (Self, Self)> {
        let step = move || {
            Self::after(self.text, self.end)
                .filter(|_| !self.is_very_long())
                .map(|below| (std::mem::replace(&mut self, below), below))
        };
        std::iter::from_fn(step).take(NEARBY_LINES)
    }

    /// Whether the first word of `next` would have fitted on it.
    fn is_short_of(self, margin: usize, next: Self) -> bool {
        let mut width = self.last_printed().width();
        // pdftotext joins a line that ends in a hyphen to the next, and leaves no trace of where.
        while width > margin * 5 / 4 {
            width -= margin;
        }
        let word = next.written().bytes().take_while(|&byte| byte != b' ').count();
        100 * (width + 1 + word) < FULL_PERCENT * margin
    }

    /// Whether it is set further in than the lines on both sides of it.
    fn is_indented_after(self, above: Self) -> bool {
        let indent = self.indent();
        let is_beyond = |other: Self| indent >= other.indent() + 2;
        indent >= 2 && is_beyond(above) && Self::after(self.text, self.end).is_none_or(is_beyond)
    }
}

fn first_wrap<'a>(mut pairs: impl Iterator<Item = (Measured<'a>, Measured<'a>)>) -> Option<Wrap> {
    pairs.find_map(|(line, next)| line.wrap_into(next))
}

impl Paragraphs {
    /// Whether the text is wrapped before `end` or after `start`.
    pub fn is_wrapped(text: &str, end: usize, start: usize) -> bool {
        Measured::before(text, end).and_then(|line| first_wrap(line.pairs_above())).is_some()
            || Measured::after(text, start).and_then(|line| first_wrap(line.pairs_below())).is_some()
    }

    /// Whether the line at `start` holds clearly more than each of the lines above it, as one in smaller type does.
    pub fn is_in_smaller_type(text: &str, start: usize) -> bool {
        Measured::after(text, start).is_some_and(|line| {
            let width = line.last_printed().width();
            line.pairs_above()
                .all(|(above, _)| 100 * width >= SMALLER_TYPE_PERCENT * above.last_printed().width())
        })
    }

    /// Whether a paragraph ends in the gap after a word. The next word of the text starts at `next`, which is
    /// past the gap's end if a header or the like stands between.
    pub fn ends(&mut self, text: &str, gap: Range<usize>, next: usize, ends_sentence: bool) -> bool {
        let signs = &text[gap.clone()];
        let is_interrupted = gap.end < next;
        let is_blank = has_blank_line(signs);
        let goes_on = !ends_sentence && text[next..].starts_with(unicode::is_lowercase);
        if (is_interrupted && !ends_sentence) || (goes_on && !is_blank && !signs.contains(['.', ';', ':'])) {
            return false;
        }
        if !is_blank && !ends_sentence && gap.start < self.wrapped_until && !signs.contains(['.', ':']) {
            return false;
        }
        let Some(line_end) = signs.bytes().position(is_line_end).map(|at| gap.start + at) else {
            return is_blank;
        };
        let Some(line) = Measured::before(text, line_end) else { return is_blank };
        let was_unwrapped = std::mem::replace(&mut self.is_unwrapped, false);
        if line.is_very_long() || (is_blank && line.last_printed().is_wide()) {
            self.is_unwrapped = !is_blank;
            return true;
        }
        if is_blank && !ends_sentence {
            // Double-spaced filings have a blank line after every line.
            let runs_on = goes_on || !signs.contains(['.', '?', '!', ':']);
            if runs_on {
                return line.indent() + gap.start.saturating_sub(line.start) < FULL_WIDTH.start;
            }
        }
        let next_line = text.as_bytes()[line_end..next].iter().rposition(|&byte| is_line_end(byte));
        let Some(below) = next_line.and_then(|at| Measured::after(text, line_end + at)) else {
            return is_blank;
        };
        if is_after_raised_number(text.as_bytes(), line_end) {
            return false;
        }
        // A blank line is in doubt only if the very next lines are double-spaced.
        let lines = if is_blank && !is_interrupted { 2 } else { NEARBY_LINES };
        let wrap_above = first_wrap(line.pairs_above().take(lines));
        // An abbreviation or a colon may end a paragraph too.
        let may_end = ends_sentence || (!goes_on && signs.contains(['.', ':']));
        // The narrower margin counts, so the one below matters only for a line that is short of the one above.
        let is_settled = wrap_above.is_some_and(|wrap| !may_end || !line.is_short_of(wrap.margin, below));
        let wraps = [wrap_above, first_wrap(below.pairs_below().take(if is_settled { 0 } else { lines }))];
        let Some(wrap) =
            wraps.into_iter().flatten().min().filter(|wrap| !is_blank || wrap.margin < FULL_WIDTH.end)
        else {
            let is_close =
                |(line, next): &(Measured<'_>, Measured<'_>)| !has_blank_line(&text[line.end..next.start]);
            let above = line.pairs_above().take_while(is_close).map(|(above, _)| above);
            let further = below.pairs_below().take_while(is_close).map(|(_, further)| further);
            self.is_unwrapped = !is_blank
                && (was_unwrapped
                    || [line, below].into_iter().chain(above).chain(further).any(|it| {
                        it.last_printed().is_wide()
                            && (it.is_very_long()
                                || ends_in_stop(without_number(it.written()))
                                || it.written().ends_with([':', ';', ']']))
                    }));
            return is_blank || self.is_unwrapped || (ends_sentence && below.is_indented_after(line));
        };
        self.wrapped_until = next + MAX_WRAPPED_BYTES;
        if !is_interrupted && line_ends(signs.as_bytes()) > wraps[0].unwrap_or(wrap).spacing {
            return true;
        }
        // Most lines that end in an abbreviation run on, so such a line must be far shorter.
        let is_short =
            || line.is_short_of(wrap.margin, below) && (ends_sentence || 3 * line.width() < 2 * wrap.margin);
        may_end && (is_short() || below.is_indented_after(line))
    }
}
