//! What a printer puts between two words of a text: page marks, page and line numbers, running headers and footers.
//!
//! These stay words, so a line that is wrongly taken for one is still found. They are read so from [`Rules::Third`].

use memchr::{memchr, memchr3, memrchr, memrchr3};

use super::{Rules, fold};

pub(super) const FORM_FEED: u8 = 0x0c;
/// Two courts' filing stamps and a page's number have fewer. It bounds how far a phrase may skip.
pub(crate) const MAX_PRINTED_WORDS: u32 = 40;
const MAX_FOOTER_LINES: usize = 3;
const MAX_HEADER_LINES: usize = 5;
/// A longer line is a paragraph.
const MAX_LINE_BYTES: usize = 200;
/// The most space between two lines of a footer or header.
pub(super) const MAX_SPACE_BYTES: usize = 512;
/// Ruled paper numbers no more lines on a page.
const MAX_LINE_NUMBER: u8 = 32;
/// The words of the line that says which opinion a page belongs to, apart from a judge's name.
const LABEL_WORDS: &str = "Opinion of the Court Syllabus Per Curiam Decree Appendix Statement to opinion concurring \
                           dissenting in part and judgment result";

pub(super) fn is_line_end(byte: u8) -> bool {
    matches!(byte, b'\n' | b'\r' | FORM_FEED)
}

fn leading_digits(text: &str) -> usize {
    text.bytes().take_while(u8::is_ascii_digit).count()
}

/// The end of the page's number that begins at `start`, after a star: `*692`, `*364A`, or the digits of `*692nity`.
pub(super) fn starred_end(text: &str, start: usize) -> Option<usize> {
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
pub(super) fn page_mark_end(text: &str, at: usize) -> Option<usize> {
    let rest = &text[at..];
    let starred = rest.strip_prefix('[').unwrap_or(rest).strip_prefix('*')?;
    let end = starred_end(text, text.len() - starred.strip_prefix('*').unwrap_or(starred).len())?;
    Some(end + usize::from(rest.starts_with('[') && text[end..].starts_with(']')))
}

/// A line that is not blank, without the space around it.
#[derive(Clone, Copy)]
struct Line<'a> {
    text: &'a str,
    start: usize,
    /// A form feed stands in the space before it.
    begins_page: bool,
}

impl<'a> Line<'a> {
    /// The next line from `from`, cut short if it is a paragraph.
    fn after(text: &'a str, from: usize) -> Option<Self> {
        let space = &text[from..text.floor_char_boundary(from + MAX_SPACE_BYTES)];
        let start = from + space.find(|next: char| !next.is_whitespace())?;
        let line = &text[start..text.floor_char_boundary(start + MAX_LINE_BYTES + 4)];
        let line = &line[..memchr3(b'\n', b'\r', FORM_FEED, line.as_bytes()).unwrap_or(line.len())];
        Some(Self { text: line.trim_end(), start, begins_page: text[from..start].contains('\u{c}') })
    }

    /// The last line that ends by `end`, unless it is a paragraph.
    fn before(text: &'a str, end: usize) -> Option<Self> {
        let from = text.floor_char_boundary(end.saturating_sub(MAX_SPACE_BYTES + MAX_LINE_BYTES));
        let last = memrchr3(b'\n', b'\r', FORM_FEED, text[from..end].trim_end().as_bytes());
        Self::after(text, last.map(|at| from + at).or((from == 0).then_some(0))?)
            .filter(|line| line.start < end)
    }

    fn end(self) -> usize {
        self.start + self.text.len()
    }

    fn next(self, text: &'a str) -> Option<Self> {
        Self::after(text, self.end()).filter(|_| self.is_short())
    }

    fn previous(self, text: &'a str) -> Option<Self> {
        Self::before(text, self.start)
    }

    fn is_short(self) -> bool {
        self.text.len() <= MAX_LINE_BYTES
    }

    /// `8`, `- 8 -`, `[8]`, `ii`, `A-8`, `8a`, `Page 8 of 20`.
    fn is_page_number(self) -> bool {
        let bare = self.text.trim_matches(['-', '–', '—', '[', ']', '(', ')', ' ']);
        let bare =
            ["Page ", "PAGE ", "App. ", "A-"].iter().find_map(|lead| bare.strip_prefix(lead)).unwrap_or(bare);
        let is_number = |number: &str| {
            let number = number.strip_suffix('a').unwrap_or(number);
            (1..=4).contains(&number.len()) && leading_digits(number) == number.len()
        };
        let is_roman = (1..=6).contains(&bare.len()) && bare.bytes().all(|byte| b"ivx".contains(&byte));
        is_roman || bare.splitn(2, " of ").all(is_number)
    }

    /// `Case 1:20-cv-00417 Document 12 Filed 01/02/20 Page 3 of 20`, and the like.
    fn is_stamp(self) -> bool {
        let has = |word| self.text.len() > "PageID".len() && self.text.contains(word);
        let signs =
            [has("Case"), has("Doc") || has("DOC") || has("ECF"), has("Filed") || has("FILED"), has("Page")];
        has("PageID") || signs.into_iter().filter(|&sign| sign).count() >= 3
    }

    fn says_how_to_cite(self) -> bool {
        self.text.strip_prefix("Cite").is_some_and(|rest| rest.trim_start().starts_with("as"))
    }

    /// `Opinion of the Court`, `THOMAS, J., dissenting`.
    fn is_label(self) -> bool {
        let is_listed = |word: &str| LABEL_WORDS.split(' ').any(|listed| listed == word);
        let words = || {
            self.text.split(|next: char| next == ',' || next.is_whitespace()).filter(|word| !word.is_empty())
        };
        words().any(|word| matches!(word, "Opinion" | "Syllabus" | "Curiam" | "Decree" | "J." | "JJ."))
            && words().all(|word| is_listed(word) || !word.contains(char::is_lowercase))
    }

    /// It is in capitals, as a title is.
    fn is_title(self) -> bool {
        self.text.contains(char::is_uppercase)
            && self
                .text
                .split(' ')
                .all(|word| matches!(word, "v." | "vs.") || !word.contains(char::is_lowercase))
    }

    /// It has a page's number at one end, set apart from the rest.
    fn is_numbered(self) -> bool {
        let is_digit = |next: char| next.is_ascii_digit();
        let (rest, lead) = (self.text.trim_start_matches(is_digit), self.text.trim_end_matches(is_digit));
        (rest.starts_with("  ") && rest.trim_start().starts_with(char::is_uppercase)) || lead.ends_with("  ")
    }

    /// A page's number and a title that is too long to be set apart from it.
    fn is_numbered_title(self) -> bool {
        self.text[leading_digits(self.text)..].starts_with(' ') && self.is_title()
    }

    /// A case's name and nothing more, unlike a line of prose that cites it.
    fn is_caption(self) -> bool {
        let is_named = |word: &str| {
            word.starts_with(char::is_uppercase) || ["v.", "vs.", "of", "et", "al.", "&"].contains(&word)
        };
        self.text.contains(" v. ")
            && !self.text.ends_with([',', ';'])
            && self.text.split_whitespace().all(is_named)
    }

    /// Whether it is no part of a sentence, and differs from one of the `others` only in its numbers and spaces.
    fn repeats(self, mut others: impl Iterator<Item = Self>) -> bool {
        let letters = |line: Self| line.text.bytes().filter(|byte| !byte.is_ascii_digit() && *byte != b' ');
        !self.text.starts_with(char::is_lowercase)
            && !self.text.ends_with(['.', ',', ';', ':'])
            && others.any(|other| letters(self).eq(letters(other)))
    }

    /// The number that ruled paper or a transcript has in its margin.
    fn margin_number(self) -> Option<u8> {
        let (digits, rest) = self.text.split_at(leading_digits(self.text));
        digits
            .parse()
            .ok()
            .filter(|&number| number <= MAX_LINE_NUMBER && (rest.is_empty() || rest.starts_with([' ', '\t'])))
    }

    /// Whether it is one of three lines in a row that are numbered in order.
    fn is_ruled(self, text: &'a str) -> bool {
        let Some(number) = self.margin_number() else { return false };
        let in_order = |step: fn(Self, &'a str) -> Option<Self>, by: i8| {
            let follow = |&(line, number): &(Self, u8)| {
                let next = step(line, text)?;
                next.margin_number()
                    .filter(|&own| Some(own) == number.checked_add_signed(by))
                    .map(|own| (next, own))
            };
            std::iter::successors(follow(&(self, number)), follow).take(2).count()
        };
        in_order(Self::next, 1) + in_order(Self::previous, -1) >= 2
    }
}

/// The form feeds up to two pages before and after the one at `feed`: left and right pages may have different headers.
fn other_feeds(text: &str, feed: usize) -> impl Iterator<Item = usize> {
    let bytes = text.as_bytes();
    let earlier = std::iter::successors(Some(feed), |&at| memrchr(FORM_FEED, &bytes[..at]));
    let later = std::iter::successors(Some(feed), |&at| {
        memchr(FORM_FEED, &bytes[at + 1..]).map(|next| at + 1 + next)
    });
    earlier.skip(1).take(2).chain(later.skip(1).take(2))
}

/// The end of the footer that begins with `first`, if it is all that is left of its page.
fn footer_end(text: &str, first: Line<'_>) -> Option<usize> {
    let ahead = &text.as_bytes()[first.start..text.len().min(first.start + MAX_SPACE_BYTES)];
    let feed = first.start + memchr(FORM_FEED, ahead)?;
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

/// No fewer than the words of the text.
fn words_at_most(text: &str) -> usize {
    let runs = text.split(|next: char| !next.is_ascii_alphanumeric()).filter(|run| !run.is_empty());
    runs.count() + text.chars().filter(|&next| !next.is_ascii() && fold::starts_word(next)).count()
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
    let skip_space = |from: usize| {
        let space = &text[from..text.floor_char_boundary(from + MAX_SPACE_BYTES)];
        from + space.len() - space.trim_start().len()
    };
    let mut at = skip_space(from);
    if text[from..at].bytes().any(is_line_end) {
        at = printed_end(text, from, rules).map_or(at, skip_space);
    }
    // Two editions' page marks may stand together.
    for _ in 0..2 {
        at = page_mark_end(text, at).map_or(at, skip_space);
    }
    at
}
