//! What a printer puts between two words of a text: page marks, page and line numbers, running headers and footers.
//!
//! These stay words, so a line that is wrongly taken for one is still found.

use std::ops::Range;

use memchr::{memchr, memmem, memrchr};

use super::{
    codes::is_lead,
    fold, inserts, is_abbreviation,
    lines::{FORM_FEED, Line, MAX_SPACE_BYTES, is_line_end, leading_digits},
};

/// Two courts' filing stamps and a page's number have fewer. It bounds how far a phrase may skip.
pub(crate) const MAX_PRINTED_WORDS: u32 = 40;
const MAX_FOOTER_LINES: usize = 3;
pub(super) const MAX_HEADER_LINES: usize = 5;
/// No page holds more.
pub(super) const MAX_PAGE_BYTES: usize = 8 << 10;
/// A line that comes again sooner than this is no running title.
const LEAST_PAGE_BYTES: usize = 400;
/// A running title without its page's number is this long. A shorter line may be a heading such as `Table 2`.
const TITLE_BYTES: Range<usize> = 8..100;

/// The end of the page's number that begins at `start`, after a star: `*692`, `*364A`, or the digits of `*692nity`.
pub(crate) fn starred_end(text: &str, start: usize) -> Option<usize> {
    let digits = leading_digits(text[start..].get(..6).unwrap_or(&text[start..]));
    if !text[..start].ends_with('*') || !(1..=5).contains(&digits) {
        return None;
    }
    let rest = &text[start + digits..];
    match &rest[..rest.chars().take(3).take_while(|&next| fold::starts_word(next)).map(char::len_utf8).sum()]
    {
        "A" | "B" => Some(start + digits + 1),
        "d" | "st" | "nd" | "rd" | "th" => None,
        _ => Some(start + digits),
    }
}

/// The end of the page mark that begins at `at`, with its star and any brackets.
pub(crate) fn page_mark_end(text: &str, at: usize) -> Option<usize> {
    let rest = &text[at..];
    let starred = rest.strip_prefix('[').unwrap_or(rest).strip_prefix('*')?;
    let end = starred_end(text, text.len() - starred.strip_prefix('*').unwrap_or(starred).len())?;
    Some(end + usize::from(rest.starts_with('[') && text[end..].starts_with(']')))
}

/// The end of the page mark, or of a publisher's mark in brackets, that begins at `at`.
pub(super) fn mark_end(text: &str, at: usize) -> Option<usize> {
    page_mark_end(text, at).or_else(|| inserts::bracketed_end(text, at))
}

/// The form feeds up to two pages before and after the one at `feed`: left and right pages may have different headers.
pub(super) fn other_feeds(text: &str, feed: usize) -> impl Iterator<Item = usize> {
    let bytes = text.as_bytes();
    let earlier = std::iter::successors(Some(feed), |&at| memrchr(FORM_FEED, &bytes[..at]));
    let later = std::iter::successors(Some(feed), |&at| {
        memchr(FORM_FEED, &bytes[at + 1..]).map(|next| at + 1 + next)
    });
    earlier.skip(1).take(2).chain(later.skip(1).take(2))
}

/// The end of the footer that begins with `first`, if it is all that is left of its page.
pub(super) fn footer_end(text: &str, first: Line<'_>) -> Option<usize> {
    let ahead = &text.as_bytes()[first.start..text.len().min(first.start + MAX_SPACE_BYTES)];
    let feed = first.start + memchr(FORM_FEED, ahead)?;
    // Most lines this near a page's end are prose, which goes on in lower case.
    if first.text.as_bytes()[0].is_ascii_lowercase() && !first.is_page_number() && !first.is_stamp() {
        return None;
    }
    let last = Line::before(text, feed);
    let lines = || std::iter::successors(last, |line| line.previous(text)).take(MAX_FOOTER_LINES);
    let count = 1 + lines().position(|line| line.start == first.start)?;
    let is_printed = |(place, line): (usize, Line<'_>)| {
        let on_page =
            |feed| std::iter::successors(Line::before(text, feed), |line| line.previous(text)).nth(place);
        line.is_short()
            && (line.is_page_number()
                || line.is_stamp()
                || line.repeats(other_feeds(text, feed).filter_map(on_page)))
    };
    lines().take(count).enumerate().all(is_printed).then_some(last?.end())
}

/// Whether a line of the text says which opinion a page belongs to.
pub(super) fn has_label(text: &str) -> bool {
    text.lines().any(|line| Line { text: line, start: 0, begins_page: false }.is_label())
}

/// The end of the header that begins with `first`. Without a form feed, only a slip opinion's is recognised.
fn header_end(text: &str, first: Line<'_>) -> Option<usize> {
    let from = |first| std::iter::successors(Some(first), |line: &Line<'_>| line.next(text));
    let is_slip = first.says_how_to_cite()
        || (first.text.starts_with(|digit: char| digit.is_ascii_digit())
            && (first.is_numbered() || first.is_numbered_title())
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

/// No fewer than the words of the text.
pub(super) fn words_at_most(text: &str) -> usize {
    let runs = text.as_bytes().split(|byte| !byte.is_ascii_alphanumeric()).filter(|run| !run.is_empty());
    let others = || text.chars().filter(|&next| !next.is_ascii() && fold::starts_word(next)).count();
    runs.count() + if text.is_ascii() { 0 } else { others() }
}

/// Whether a line that begins so is no header, because one of its first words is in lower case and is not a title's.
pub(super) fn is_prose(line: &[u8]) -> bool {
    const IN_TITLES: [&[u8]; 13] =
        [b"al", b"and", b"as", b"et", b"ex", b"for", b"in", b"of", b"re", b"rel", b"to", b"v", b"vs"];
    let line = &line[..line.len().min(TITLE_BYTES.end)];
    let is_prose_at = |start: usize| {
        let word = &line[start..];
        let word = &word[..word.iter().take_while(|byte| byte.is_ascii_lowercase()).take(4).count()];
        !word.is_empty() && (word.len() > 3 || !IN_TITLES.contains(&word))
    };
    line.first().is_some_and(u8::is_ascii_lowercase)
        || line
            .windows(2)
            .take_while(|pair| pair[0] >= b' ')
            .enumerate()
            .any(|(at, pair)| matches!(pair, [b' ', b'a'..=b'z']) && is_prose_at(at + 1))
}

/// Whether the line stands on a page nearby too, with any page number.
fn is_running_title(text: &str, line: Line<'_>) -> bool {
    let is_numbering = |next: char| next.is_ascii_digit() || matches!(next, ' ' | '\t' | '-');
    let title = line.text.trim_matches(is_numbering);
    if !TITLE_BYTES.contains(&title.len())
        || !title.starts_with(char::is_uppercase)
        || title.ends_with([',', ';', ':'])
    {
        return false;
    }
    let bytes = text.as_bytes();
    let is_edge = |beyond: Option<&u8>| beyond.is_none_or(|&byte| is_line_end(byte));
    let is_text = |byte: &&u8| !is_numbering(char::from(**byte));
    let recurs = |within: Range<usize>| {
        memmem::find_iter(&bytes[within.clone()], title).take(4).map(|at| within.start + at).any(|at| {
            is_edge(bytes[..at].iter().rev().take(MAX_SPACE_BYTES).find(is_text))
                && is_edge(bytes[at + title.len()..].iter().take(MAX_SPACE_BYTES).find(is_text))
        })
    };
    let behind = |distance: usize| line.start.saturating_sub(distance);
    let ahead = |distance: usize| text.len().min(line.end() + distance);
    recurs(behind(MAX_PAGE_BYTES)..behind(LEAST_PAGE_BYTES))
        || recurs(ahead(LEAST_PAGE_BYTES)..ahead(MAX_PAGE_BYTES))
}

/// Whether the line is a page's number that can be nothing else: `- 8 -` or `Page 8 of 20`, but not `8` or `(8)`.
fn is_plainly_page_number(line: Line<'_>) -> bool {
    const DASHES: [char; 3] = ['-', '–', '—'];
    let is_dashed = line.text.starts_with(DASHES) && line.text.ends_with(DASHES);
    let text = line.text.trim_matches(|sign: char| DASHES.contains(&sign) || sign.is_whitespace());
    ((is_dashed || line.text.starts_with('P')) && Line { text, ..line }.is_page_number())
        || inserts::is_page_line(line.text)
}

fn is_bare_number(line: Line<'_>) -> bool {
    line.text.len() <= 3 && leading_digits(line.text) == line.text.len()
}

/// The end of the lines from `first` that part two pages with no form feed: page numbers, stamps and running titles.
///
/// A bare number may be a footnote's, and a title may be a heading. So either counts only beside another such line,
/// or where a sentence goes on in lower case after it.
fn page_break_end(text: &str, first: Line<'_>) -> Option<usize> {
    let may_follow_title = |next: Line<'_>| {
        next.text.starts_with(char::is_lowercase) || is_bare_number(next) || is_plainly_page_number(next)
    };
    let mut last: Option<Line<'_>> = None;
    let [mut is_sure, mut has_number, mut has_title] = [false; 3];
    for _ in 0..MAX_HEADER_LINES {
        let Some(line) = last.map_or(Some(first), |last| last.next(text)) else { break };
        if !line.is_short() || line.begins_page || is_prose(line.text.as_bytes()) {
            break;
        } else if is_bare_number(line) && !has_number {
            has_number = true;
        } else if is_plainly_page_number(line)
            || (["Case", "USCA", "Appellate Case"].iter().any(|lead| line.text.starts_with(lead))
                && line.is_stamp())
        {
            is_sure = true;
        } else if (last.is_some() || line.next(text).is_some_and(may_follow_title))
            && is_running_title(text, line)
        {
            has_title = true;
        } else {
            break;
        }
        last = Some(line);
    }
    let last = last?;
    let interrupts = || last.next(text).is_some_and(|next| next.text.starts_with(char::is_lowercase));
    (is_sure || (has_number && has_title) || (interrupts() && !is_awaited(text, first))).then(|| last.end())
}

/// Whether the line before this one ends in what a number must follow, such as `§` or `410 U.S.`
fn is_awaited(text: &str, line: Line<'_>) -> bool {
    let word = line
        .previous(text)
        .and_then(|before| before.text.rsplit(char::is_whitespace).next())
        .unwrap_or_default();
    word.ends_with(['§', '¶', '$'])
        || word.strip_suffix('.').is_some_and(is_abbreviation)
        || ["2d", "3d", "4th"].iter().any(|series| word.ends_with(series))
        || is_lead(word)
}

/// Whether the number stands alone on its line below wrapped text, as a page's or a footnote's may.
pub(super) fn is_lone_number(text: &str, number: &Range<usize>) -> bool {
    if !text[number.end..].trim_start_matches(' ').starts_with(['\n', '\r']) {
        return false;
    }
    let line = Line::before(text, number.end).filter(|&line| is_bare_number(line));
    line.is_some_and(|line| line.previous(text).is_some_and(Line::is_short) && !is_awaited(text, line))
}

/// Whether a page's number is among the lines that begin in the gap.
pub(super) fn has_page_number(text: &str, gap: Range<usize>) -> bool {
    std::iter::successors(Line::after(text, gap.start), |line| line.next(text))
        .take_while(|line| line.end() <= gap.end)
        .any(|line| line.is_page_number() && !line.is_ruled(text))
}

/// Whether the next line begins in lower case, and with no Roman numeral. Nothing that a printer adds does.
#[inline]
fn goes_on(text: &str, from: usize) -> bool {
    let first = text.as_bytes()[from..].iter().take(MAX_SPACE_BYTES).find(|byte| !byte.is_ascii_whitespace());
    first.is_some_and(|first| first.is_ascii_lowercase() && !matches!(first, b'i' | b'v' | b'x'))
}

/// The end of the footers, headers and line numbers that follow the line which ends at `from`, if any do.
pub(super) fn printed_end(text: &str, from: usize) -> Option<usize> {
    let mut end = from;
    let mut words = 0;
    while !goes_on(text, end)
        && let Some(line) = Line::after(text, end)
    {
        let whole_lines = footer_end(text, line).or_else(|| header_end(text, line));
        let number_end = || line.is_ruled(text).then(|| line.start + leading_digits(line.text));
        let Some(further) = whole_lines.or_else(number_end).or_else(|| page_break_end(text, line)) else {
            break;
        };
        words += words_at_most(&text[line.start..further]).max(1);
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
#[inline]
pub(super) fn skip_printed(text: &str, from: usize) -> usize {
    if let [b' ', next, ..] = text.as_bytes()[from..]
        && next.is_ascii_alphanumeric()
    {
        return from + 1;
    }
    let skip_space = |from: usize| {
        let space = &text[from..text.floor_char_boundary(from + MAX_SPACE_BYTES)];
        from + space.len() - space.trim_start().len()
    };
    let mut at = skip_space(from);
    if text[from..at].bytes().any(is_line_end) {
        at = printed_end(text, from).map_or(at, skip_space);
    }
    // Two editions' page marks may stand together.
    for _ in 0..2 {
        at = mark_end(text, at).map_or(at, skip_space);
    }
    at
}
