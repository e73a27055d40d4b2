//! Keeps what joins a word to the one before it, so that `10(a)`, `$1,000` and `§ 20-54` match only whole.
//!
//! The words themselves are as ever: `$1,000.50` is `1`, `000` and `50`. Marks say the rest, in two strengths.
//!
//! - A *sign's* mark, such as [`Mark::Decimal`], says only what is written. A query that has the sign demands it.
//! - [`Mark::Continues`] says that the word surely goes on with a number. No match begins at it or ends before it.
//!
//! Where a sign has two readings, the word gets only the first kind, and is found under both. The `4` of
//! `at 113.4 The` may call a footnote, and the `54` of `§§ 20-54` ends a range.

use std::ops::Range;

use super::{
    Mark, Marks,
    lines::{is_line_end, leading_digits},
    lists::{DASHES, follows_federal_code, leading, word_end},
    pages::{page_mark_end, starred_end},
};

/// No number with its commas and its point is longer.
const MAX_NUMBER_BYTES: usize = 32;
const DENOMINATORS: &[&str] = &["2", "3", "4", "5", "6", "8", "10", "16", "32", "100"];
/// Words that begin sentences, and no name or unit.
const OPENING_WORDS: &[&str] = &[
    "a", "although", "an", "as", "at", "because", "but", "he", "however", "id", "if", "in", "it", "on",
    "see", "she", "that", "the", "they", "this", "thus", "under", "we", "when",
];
const SCALES: &[&str] = &["thousand", "million", "billion", "trillion"];

#[derive(Default)]
pub(super) struct Joints {
    /// The last section's number, as far as it has been read, with its subsections.
    section: Range<usize>,
    /// Where the dash of the last range of sections is.
    pub range_dash: usize,
    /// The end of the last word in parentheses.
    enclosed_end: usize,
    /// The last run of asides, and whether it follows a number and a stop, as the header does in `Pp. 6-10. Syllabus (b)`.
    asides: Range<usize>,
    are_asides_apart: bool,
    /// As in `$ *12 1,000`.
    do_asides_follow_dollar_sign: bool,
    /// The number of the last footnote that was called in brackets.
    last_call: Option<u16>,
    /// A dash and a letter follow the last word, as in `384-b`, so the next word has marks however ordinary it looks.
    pub awaits_letter: bool,
}

fn is_digits(word: &str) -> bool {
    leading_digits(word) == word.len()
}

/// Whether the text begins with one letter that stands by itself.
fn is_lone_letter(text: &str) -> bool {
    let text = text.as_bytes();
    text.first().is_some_and(u8::is_ascii_alphabetic) && !text.get(1).is_some_and(u8::is_ascii_alphanumeric)
}

/// Whether the signs around the word plainly join it to nothing, as with most volumes, pages and years.
#[inline]
fn stands_alone(text: &[u8], word: &Range<usize>) -> bool {
    match (&text[..word.start], &text[word.end..]) {
        (
            [.., b'a'..=b'z' | b',' | b';', b' '],
            [b',' | b';' | b'.', b' ', ..] | [b' ', b'E'..=b'O' | b'Q'..=b'Z', ..],
        ) => true,
        ([.., b' ', b'('], [b')', ..]) => word.len() == 4 && text[word.start].is_ascii_digit(),
        _ => false,
    }
}

/// Whether the word may name a subsection: `b`, `12`, `aa` or `viii`.
fn is_label(word: &str) -> bool {
    word.len() <= 3 || (word.len() <= 6 && word.bytes().all(|byte| b"ivxl".contains(&(byte | 0x20))))
}

/// What follows a number, without the page mark that may stand before its unit: the ` percent` of `5 *12 percent`.
fn past_page_mark(rest: &str) -> &str {
    match rest.as_bytes() {
        [b' ' | b'\n', b'*', ..] | [b' ' | b'\n', b'[', b'*', ..] => {
            page_mark_end(rest, 1).map_or(rest, |end| &rest[end..])
        }
        _ => rest,
    }
}

/// Whether `rest`, which follows a number, makes it a percentage.
fn is_percent(rest: &str) -> bool {
    let rest = past_page_mark(rest.strip_prefix(".00").unwrap_or(rest));
    match rest.as_bytes() {
        [b'%', ..] | [b' ', b'%', ..] => true,
        [b' ' | b'\n' | b'\r' | b'-', b'p' | b'P' | b'\n', ..] => {
            let word = rest[1..].trim_start().as_bytes();
            let starts = |text: &[u8], with: &str| {
                text.get(..with.len()).is_some_and(|it| it.eq_ignore_ascii_case(with.as_bytes()))
            };
            starts(word, "per") && starts(word[3..].trim_ascii_start(), "cent")
        }
        _ => false,
    }
}

/// Whether the number that starts at `start` is followed by `dollars`, as in `1,000 dollars` or `5 million dollars`.
fn is_before_dollars(text: &str, start: usize) -> bool {
    let bytes = &text.as_bytes()[start..];
    let is_in_number = |byte: &&u8| byte.is_ascii_digit() || matches!(byte, b',' | b'.');
    let length = bytes.iter().take(MAX_NUMBER_BYTES).take_while(is_in_number).count();
    let rest = past_page_mark(&text[start + length..]);
    let may_be_unit = matches!(rest.as_bytes(), [b' ' | b'\n' | b'-', b'd' | b'D' | b'm' | b'b' | b't', ..]);
    if !may_be_unit || !bytes[length - 1].is_ascii_digit() {
        return false;
    }
    let next = text.len() - rest.len() + 1;
    let scaled = word_end(text, next, SCALES).filter(|&end| text[end..].starts_with([' ', '\n']));
    word_end(text, scaled.map_or(next, |end| end + 1), &["dollars", "dollar"]).is_some()
}

/// Whether the digits after a point may as well call a footnote, as they may in `at 113.4 The`.
fn may_be_call(text: &str, whole: &Range<usize>, digits: &Range<usize>) -> bool {
    let next = text.len() - text[digits.end..].trim_start().len();
    let begins_sentence = next > digits.end
        && matches!(text.as_bytes()[next..], [b'A'..=b'Z', b'a'..=b'z' | b' ', ..])
        && !is_percent(&text[digits.end..])
        && word_end(text, next, SCALES).is_none();
    let are_cents = digits.len() == 2 && text[..whole.start].ends_with(['$', ',']);
    let is_likely = whole.len() >= 3 || word_end(text, next, OPENING_WORDS).is_some();
    begins_sentence && is_likely && digits.len() <= 2 && !are_cents
}

/// Whether a slash makes a fraction of the two, as in `1/2` but not in `1/2/90`.
fn is_fraction(text: &str, above: &Range<usize>, below: &Range<usize>) -> bool {
    let value = |place: &Range<usize>| text[place.clone()].parse::<u8>().ok();
    DENOMINATORS.contains(&&text[below.clone()])
        && value(above).is_some_and(|above| Some(above) < value(below))
        && !text[..above.start].ends_with('/')
        && !text[below.end..].starts_with('/')
}

impl Joints {
    /// All the marks of `word`, given those that its place in the text gives it.
    #[inline]
    pub fn marks(&mut self, text: &str, previous: &Range<usize>, word: &Range<usize>, marks: Marks) -> Marks {
        let bytes = text.as_bytes();
        let was_awaited = std::mem::take(&mut self.awaits_letter);
        if marks.has(Mark::Aside) {
            self.note_aside(text, previous, word);
        }
        if !marks.has(Mark::MaybeSection) && stands_alone(bytes, word) {
            return marks;
        }
        let may_be_joined = was_awaited
            || bytes[word.start].is_ascii_digit()
            || matches!(bytes[..word.start], [.., b'(' | b'['] | [.., b'(', b' '])
            || text[..word.start].ends_with('（');
        match text.get(previous.end..word.start) {
            Some(gap) if may_be_joined => self.read(text, previous, gap, word, marks),
            _ => marks,
        }
    }

    /// Notes whether punctuation parts the aside, and any before it, from a number of the text.
    fn note_aside(&mut self, text: &str, previous: &Range<usize>, word: &Range<usize>) {
        let follows_stop = !previous.is_empty()
            && text.as_bytes()[previous.start].is_ascii_digit()
            && self.section.end != previous.end
            && text[previous.end..].starts_with(['.', ',', ';']);
        if self.asides.end != previous.end || previous.is_empty() {
            (self.asides.start, self.are_asides_apart) = (word.start, follows_stop);
            let gap = text.get(previous.end..word.start).unwrap_or_default();
            self.do_asides_follow_dollar_sign = gap.contains('$');
        }
        self.asides.end = word.end;
    }

    fn read(
        &mut self,
        text: &str,
        previous: &Range<usize>,
        gap: &str,
        word: &Range<usize>,
        marks: Marks,
    ) -> Marks {
        let bytes = text.as_bytes();
        let is_number = bytes[word.start].is_ascii_digit();
        let follows_number = !previous.is_empty() && bytes[previous.start].is_ascii_digit();
        let in_section = !previous.is_empty() && self.section.end == previous.end;
        let mut own = Marks::NONE;
        if gap != " " {
            own = match (is_number, follows_number || in_section) {
                (true, true) => self.of_later_digits(text, previous, gap, word, marks, in_section),
                (false, true) if gap.strip_prefix(DASHES) == Some("") => {
                    // In `§ 1983—a law`, the dash is the sentence's.
                    let is_word = matches!(bytes[word.start..], [b'a' | b'A' | b'I', b' ', b'a'..=b'z', ..]);
                    Marks::of(Mark::Dashed) | Marks::when(in_section && !is_word, Mark::Continues)
                }
                _ => Marks::NONE,
            };
            if !self.is_next_call(text, gap, word, marks)
                && self.is_enclosed(text, previous, gap, word, marks, in_section)
            {
                (own, self.enclosed_end) = (Marks::of(Mark::Enclosed), word.end);
            }
        }
        if is_number {
            own = own | of_amount(text, previous, gap, word, own) | Marks::of_fraction(&text[word.end..]);
            let follows_asides = self.asides.end == previous.end && !marks.has(Mark::Aside);
            let awaits_sum = follows_asides && self.do_asides_follow_dollar_sign && !gap.contains([',', ';']);
            own = own | Marks::when(awaits_sum, Mark::Money);
        }
        // A footnote's number continues nothing, but a header has numbers of its own.
        if marks.has(Mark::Aside) && self.asides.start == word.start {
            own = own.without(Mark::Continues).without(Mark::Money);
        }
        let goes_on = own.has(Mark::Continues);
        if in_section && (goes_on || own.has(Mark::Enclosed)) {
            self.section.end = word.end;
        } else if marks.has(Mark::MaybeSection) && !goes_on {
            self.section = word.clone();
        }
        self.awaits_letter = is_number && text[word.end..].strip_prefix(DASHES).is_some_and(is_lone_letter);
        own | if goes_on { marks.without(Mark::MaybeSection) } else { marks }
    }

    /// The marks that the gap gives to digits that follow a number, or a section's subsection.
    fn of_later_digits(
        &self,
        text: &str,
        previous: &Range<usize>,
        gap: &str,
        word: &Range<usize>,
        marks: Marks,
        in_section: bool,
    ) -> Marks {
        let signed = |mark, is_sure| Marks::of(mark) | Marks::when(is_sure, Mark::Continues);
        let written = &text[word.clone()];
        // A line may end inside a section's number.
        let sign = gap.trim_end();
        let is_tight = sign.len() == gap.len();
        let is_wrapped = gap.bytes().any(is_line_end) && !marks.has(Mark::Paragraph);
        match sign {
            "," if is_tight && leading_digits(written) == 3 => {
                let is_group = previous.len() <= 3 && is_digits(&text[previous.clone()]);
                // `§§ 101,102` is a list that lacks its space.
                if is_group { signed(Mark::Thousands, !marks.has(Mark::LaterSection)) } else { Marks::NONE }
            }
            "." if is_tight => {
                let adds_nothing =
                    written == "00" && !matches!(text.as_bytes()[word.end..], [b'.', b'0'..=b'9', ..]);
                // No section of the United States Code has a point.
                let is_call = may_be_call(text, previous, word)
                    || (in_section && follows_federal_code(text, self.section.start));
                signed(Mark::Decimal, !is_call && !adds_nothing)
                    | Marks::when(adds_nothing && !in_section, Mark::Aside)
            }
            "." => Marks::when(in_section && is_wrapped, Mark::Decimal),
            "/" => Marks::when(is_tight && !in_section && is_fraction(text, previous, word), Mark::Continues),
            ":" if is_tight => signed(Mark::Colon, in_section),
            _ if sign.trim_start().strip_prefix(DASHES) == Some("") => {
                let is_range = previous.end == self.range_dash || marks.has(Mark::LaterSection);
                // A range of pages has no subsection, as `Rule 10b-5(a)` does.
                let has_subsection =
                    matches!(text.as_bytes()[word.end..], [b'(', ..] | [b' ', b'(', _, b')', ..]);
                let is_part = if in_section {
                    is_tight || is_wrapped || self.section.start < previous.start
                } else {
                    has_subsection
                };
                signed(Mark::Dashed, is_part && !is_range && !sign.starts_with(' '))
            }
            // `§ 1.401(a)-1` is one section, but `§§ 8(a)-10` is a range.
            _ if in_section && sign.strip_prefix(')').and_then(|it| it.strip_prefix(DASHES)) == Some("") => {
                let mut number = text[self.section.clone()].bytes().take(MAX_NUMBER_BYTES);
                Marks::when(number.any(|byte| byte == b'.'), Mark::Continues)
            }
            _ => Marks::NONE,
        }
    }

    /// Whether the word is the next footnote's number in brackets, as the `4` of `§ 1983[4]` is after `[3]`. It notes each.
    fn is_next_call(&mut self, text: &str, gap: &str, word: &Range<usize>, marks: Marks) -> bool {
        let Some(number) = gap.ends_with('[').then(|| text[word.clone()].parse::<u16>().ok()).flatten()
        else {
            return false;
        };
        let is_next = self.last_call.is_some_and(|last| number.checked_sub(last) == Some(1));
        if is_next || (marks.has(Mark::Aside) && !gap.ends_with("][")) {
            self.last_call = Some(number);
        }
        is_next
    }

    /// Whether the word is a label in parentheses, and nothing parts it from a number that comes before it.
    fn is_enclosed(
        &self,
        text: &str,
        previous: &Range<usize>,
        gap: &str,
        word: &Range<usize>,
        marks: Marks,
        in_section: bool,
    ) -> bool {
        let (written, rest) = (&text[word.clone()], &text.as_bytes()[word.end..]);
        let follows_label = !previous.is_empty() && self.enclosed_end == previous.end;
        let follows_number = !previous.is_empty() && text.as_bytes()[previous.start].is_ascii_digit();
        let is_page_mark = || starred_end(text, previous.start) == Some(previous.end);
        if !is_label(written) {
            return false;
        }
        let Some(before) = gap.strip_suffix(' ').unwrap_or(gap).strip_suffix('(') else {
            // New York writes `§ 240[1][a]`, and some write `12(b)6`.
            return match gap {
                "[" => follows_number && rest.starts_with(b"]") && !marks.has(Mark::Aside),
                "][" | "] [" | ")[" => follows_label && rest.starts_with(b"]"),
                " [" => in_section && rest.starts_with(b"]"),
                ")" => follows_label,
                "（" | "）（" => text[word.end..].starts_with('）'),
                _ => false,
            };
        };
        let is_closed = matches!(rest, [b')', ..] | [b' ', b')', ..])
            || (matches!(before, "" | ")") && matches!(rest, [b'-' | b',', ..]) && written.len() <= 2);
        let is_apart = follows_number
            && !follows_label
            && match before.trim_end() {
                "" => marks.has(Mark::Paragraph) && !in_section,
                // A statute begins `SEC. 10. (a) The Board`.
                "." => !in_section,
                "]" => !in_section && !is_page_mark(),
                _ => !marks.has(Mark::LaterSubsection),
            };
        is_closed && !is_apart && !(self.are_asides_apart && self.asides.end == previous.end)
    }
}

/// The marks that a sign or a word for a unit gives a number. `own` are those that its gap gives it.
fn of_amount(text: &str, previous: &Range<usize>, gap: &str, word: &Range<usize>, own: Marks) -> Marks {
    let percent = Marks::when(is_percent(&text[word.end..]), Mark::Percent);
    if own.has(Mark::Thousands) || own.has(Mark::Decimal) {
        return percent;
    }
    let signs = gap.strip_suffix('.').unwrap_or(gap);
    let is_money = signs.trim_end().ends_with('$')
        || &text[previous.clone()] == "USD"
        // Old deeds write cents as `76/100 dollars`.
        || (!own.has(Mark::Continues) && is_before_dollars(text, word.start));
    let begins_with_point = signs.len() < gap.len()
        && (signs.ends_with(['$', '(', ' ', '\n']) || (signs.is_empty() && previous.is_empty()));
    // People write `.38 caliber` with its point or without, but `$.50` is not `$50`.
    let is_fraction = begins_with_point && (is_money || percent != Marks::NONE);
    let is_whole_word = leading(&text[word.start..], u8::is_ascii_digit).len() == word.len();
    percent
        | Marks::when(is_money, Mark::Money)
        | if is_fraction && is_whole_word {
            Marks::of(Mark::Decimal) | Marks::of(Mark::Continues)
        } else {
            Marks::NONE
        }
}
