//! What a printer puts between two words, as the third, fourth and fifth rules know it.

use memchr::{memchr, memrchr};

use crate::words::{
    Rules,
    lines::{Line, leading_digits},
    pages::{MAX_HEADER_LINES, MAX_PRINTED_WORDS, footer_end, other_feeds, skip_with, words_at_most},
};
pub(super) use crate::words::{
    lines::{FORM_FEED, MAX_SPACE_BYTES, is_line_end},
    pages::{page_mark_end, starred_end},
};

/// The end of the header that begins with `first`. Without a form feed, only a slip opinion's is recognised.
fn header_end(text: &str, first: Line<'_>, rules: Rules) -> Option<usize> {
    let from = |first| std::iter::successors(Some(first), |line: &Line<'_>| line.next(text));
    let is_slip = first.says_how_to_cite()
        || (first.text.starts_with(|digit: char| digit.is_ascii_digit())
            && (first.is_numbered() || (rules >= Rules::Fifth && first.is_numbered_title()))
            && from(first).skip(1).take(2).any(Line::is_label));
    if !first.begins_page && !is_slip {
        return None;
    }
    let feed = first.begins_page.then(|| memrchr(FORM_FEED, &text.as_bytes()[..first.start])).flatten();
    let mut end = None;
    for (place, line) in from(first).take(MAX_HEADER_LINES).enumerate() {
        let on_page = |feed| from(Line::after(text, feed)?).nth(place);
        let interrupts = |next: Line<'_>| {
            next.text.starts_with(char::is_lowercase)
                || next.is_label()
                || next.is_page_number()
                || next.is_stamp()
        };
        let is_printed = line.is_page_number()
            || line.is_stamp()
            || line.is_label()
            || line.says_how_to_cite()
            || (line.is_numbered() && (is_slip || !line.is_ruled(text)))
            || (place == 0 && (is_slip || line.is_caption()))
            || (line.is_title() && line.next(text).is_some_and(interrupts))
            || feed.is_some_and(|feed| line.repeats(other_feeds(text, feed).filter_map(on_page)));
        if !is_printed || !line.is_short() || (place > 0 && line.begins_page) {
            break;
        }
        end = Some(line.end());
        if line.is_label() {
            break;
        }
    }
    end
}

/// The end of the footers, headers and line numbers that follow the line which ends at `from`, if any do.
pub(super) fn printed_end(text: &str, from: usize, rules: Rules) -> Option<usize> {
    // Most lines are far from a form feed, and begin with neither a number nor `Cite`.
    let ahead = &text.as_bytes()[from..text.len().min(from + 2 * MAX_SPACE_BYTES)];
    let may_begin =
        matches!(ahead.trim_ascii_start(), [b'0'..=b'9' | 0xc2, ..] | [b'C', b'i', b't', b'e', ..]);
    if !may_begin && memchr(FORM_FEED, ahead).is_none() {
        return None;
    }
    let (mut end, mut words) = (from, 0);
    while let Some(line) = Line::after(text, end) {
        let whole_lines = footer_end(text, line).or_else(|| header_end(text, line, rules));
        let number_end = || line.is_ruled(text).then(|| line.start + leading_digits(line.text));
        let Some(further) = whole_lines.or_else(number_end) else { break };
        words += words_at_most(&text[end..further]).max(1);
        if words > MAX_PRINTED_WORDS as usize {
            break;
        }
        end = further;
        if end < line.end() {
            break;
        }
    }
    (end > from).then_some(end)
}

/// Where the text goes on after `from`, past any space and whatever the printer put there.
/// Citations and lists are read with the headers of [`Rules::Third`].
pub(super) fn skip_printed(text: &str, from: usize) -> usize {
    skip_printed_under(Rules::Third, text, from)
}

/// As [`skip_printed`], with the headers that `rules` know.
pub(super) fn skip_printed_under(rules: Rules, text: &str, from: usize) -> usize {
    skip_with(text, from, || printed_end(text, from, rules))
}
