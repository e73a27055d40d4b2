//! Finds the footnotes at the foot of a page that stand between the halves of a sentence.
//!
//! They stay part of the text, and a phrase may go through them as well as over them, so a wrong guess hides nothing.

use std::ops::Range;

use memchr::memrchr;

use super::{
    Mark, Marks,
    boundary::{ends_in_stop, has_blank_line, is_abbreviation},
    calls::Calls,
    lines::{FORM_FEED, Line, MAX_SPACE_BYTES, is_line_end, leading_digits},
    pages::{self, MAX_PAGE_BYTES, has_label},
    paragraphs::Paragraphs,
    unicode,
};

#[derive(Default)]
pub(super) struct Footnotes {
    /// Where those of this page start.
    start: Option<Start>,
    /// Whether this page has any, in mid-sentence or not.
    is_below_text: bool,
    /// Those of the last page broke off in mid-sentence, so this page has the rest.
    runs_on: bool,
}

#[derive(Clone, Copy)]
struct Start {
    at: usize,
    /// A start that is only a guess gives way to a later one, and counts only if the page's end bears it out.
    is_sure: bool,
}

/// Two words of the text with a line end between them. Only signs, space and what the printer put there part them.
pub(super) struct LineBreak {
    pub previous: Range<usize>,
    pub word: Range<usize>,
    pub ends_sentence: bool,
    /// Whether a form feed is less than a page ahead.
    pub is_before_feed: bool,
}

/// The lines of a gap that neither word beside it stands on.
pub(super) fn whole_lines(gap: &str) -> &str {
    gap.split_once('\n').and_then(|(_, rest)| rest.rsplit_once('\n')).unwrap_or_default().0
}

/// Whether a line of the gap is a rule.
pub(super) fn has_rule(gap: &str) -> bool {
    gap.bytes().any(|byte| matches!(byte, b'-' | b'_' | 0x80..))
        && whole_lines(gap)
            .lines()
            .map(str::trim)
            .any(|line| line.len() >= 6 && line.chars().all(|sign| matches!(sign, '—' | '–' | '-' | '_')))
}

/// Whether the word is a number that may begin a footnote, and is no citation's volume.
pub(super) fn is_numbered(text: &str, word: &Range<usize>) -> bool {
    let is_number = word.len() <= 3 && text[word.clone()].bytes().all(|byte| byte.is_ascii_digit());
    if !is_number || !text[..word.start].ends_with(char::is_whitespace) {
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

/// Whether the gap has a form feed, a header, or a page's number where there are no form feeds.
/// Letters on a word's own line, such as a possessive's, are no header's.
fn turns_page(text: &str, gap: Range<usize>, is_before_feed: bool) -> bool {
    let signs = &text[gap.clone()];
    if !signs.bytes().any(|byte| byte == FORM_FEED || byte.is_ascii_alphanumeric()) {
        return false;
    }
    let lines = signs.trim_matches(|sign| sign != '\n' && sign != '\r');
    signs.contains('\u{c}')
        || lines.contains(|next: char| next.is_ascii_alphabetic())
        || (!is_before_feed && pages::has_page_number(text, gap))
}

/// Whether the blank line in the gap is one of many, as in double-spaced text.
fn is_double_spaced(text: &str, gap: Range<usize>) -> bool {
    let bytes = text.as_bytes();
    let above = &bytes[gap.start.saturating_sub(MAX_SPACE_BYTES)..gap.start];
    let follows_blank = memrchr(b'\n', above).is_some_and(|end| {
        matches!(above[..end], [.., b'\n'] | [.., b'\n', b'\r']) || above.get(end + 1) == Some(&FORM_FEED)
    });
    follows_blank && bytes[gap].iter().filter(|&&byte| byte == b'\n').count() == 2
}

fn ends_line_in_stop(gap: &str) -> bool {
    gap.lines().next().is_some_and(ends_in_stop)
}

impl Footnotes {
    /// Whether the rest of the last page's footnotes is still to come on this one.
    pub fn awaits_rest(&self) -> bool {
        self.runs_on && !self.is_below_text
    }

    /// Notes what stands before the second half of a broken word. Footnotes that end in a hyphen still end with their page.
    pub fn pass_break(&mut self, text: &str, between: Range<usize>, is_before_feed: bool, calls: &mut Calls) {
        if turns_page(text, between, is_before_feed) {
            self.end_page(false, calls);
        }
    }

    fn end_page(&mut self, ends_sentence: bool, calls: &mut Calls) {
        *self = Self { runs_on: self.is_below_text && !ends_sentence, ..Self::default() };
        calls.end_page();
    }

    /// The marks of the word after the break.
    pub fn marks(&mut self, text: &str, at: LineBreak, calls: &mut Calls) -> Marks {
        let LineBreak { previous, word, ends_sentence, is_before_feed } = at;
        let gap = &text[previous.end..word.start];
        self.start.take_if(|start| word.start - start.at > MAX_PAGE_BYTES);
        if turns_page(text, previous.end..word.start, is_before_feed) {
            let is_stopped = ends_sentence || ends_line_in_stop(gap);
            let resumes = self.start.is_some_and(|start| {
                // No sentence begins in lower case, so such a page goes on from further up.
                let is_borne_out = is_stopped && text[word.start..].starts_with(unicode::is_lowercase);
                // A label among them shows that a header was missed, and that the sentence went on there.
                (start.is_sure
                    || self.runs_on
                    || (is_borne_out && (self.is_below_text || !is_abbreviation(&text[previous.clone()]))))
                    && !has_label(whole_lines(&text[start.at..previous.end]))
            });
            self.end_page(is_stopped, calls);
            return Marks::when(resumes, Mark::Resumed);
        }
        // The numbers of three short footnotes look like those of ruled paper, and have been passed over.
        let passed_over = gap.bytes().position(|byte| byte.is_ascii_digit()).map(|at| previous.end + at);
        let is_unruled =
            |_: &usize| Line::before(text, previous.end).is_some_and(|line| line.margin_number().is_none());
        let number =
            passed_over.filter(is_unruled).map(|start| start..start + leading_digits(&text[start..]));
        let answers = calls.answer(text, number.as_ref().unwrap_or(&word));
        let is_numbered = text.as_bytes()[word.start].is_ascii_digit() && is_numbered(text, &word);
        let is_set_apart = has_blank_line(gap);
        // Captions have typed rules too, but above capitals.
        let is_below_rule =
            || (!gap.is_ascii() || !text.as_bytes()[word.start].is_ascii_uppercase()) && has_rule(gap);
        let is_sure = answers || (is_set_apart && (is_numbered || is_below_rule()));
        let is_among_them = self.is_below_text || self.start.is_some_and(|start| start.is_sure);
        self.is_below_text |= answers || (self.runs_on && is_sure);
        let is_likely = || {
            let may_run_on = || is_set_apart && !is_double_spaced(text, previous.end..word.start);
            is_numbered
                || (is_before_feed && may_run_on())
                || (self.awaits_rest() && Paragraphs::is_in_smaller_type(text, word.start))
        };
        // A footnote that runs on may begin in lower case, which must not hide the end of a sentence above it.
        let has_ended =
            || ends_line_in_stop(gap) && !(gap.starts_with('.') && is_abbreviation(&text[previous.clone()]));
        let begins = !ends_sentence && !is_among_them && (is_sure || is_likely()) && !has_ended();
        if begins {
            self.start = Some(Start { at: word.start, is_sure });
        }
        Marks::when(begins, Mark::Footnotes)
    }
}
