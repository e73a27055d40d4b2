//! The part of a citation after its name, which says where to look: `113`, `at 153`, `§ 1983` or `art. I, § 8`.

use crate::{Mark, written::Written};

pub(crate) const SECTION_WORDS: &[&str] = &["sec", "secs", "section", "sections"];
/// After a section of the United States Code, these name the law that is printed below it.
pub(crate) const NOTES: &[&str] = &["note", "notes", "nt"];
/// The last words of the names of publications whose page numbers have a comma, as in `85 Fed. Reg. 12,345`.
pub(crate) const LONG_PAGED: &[&str] = &["fr", "rec", "reg"];
/// The divisions of a code that may have a Roman numeral.
pub(super) const LARGE_DIVISIONS: &[&str] = &[
    "amdt",
    "amend",
    "amendment",
    "art",
    "article",
    "ch",
    "chap",
    "chapter",
    "part",
    "pt",
    "subch",
    "subpart",
    "subpt",
    "tit",
    "title",
];
/// The other words that may stand before a number.
const SMALL_DIVISIONS: &[&str] = &["c", "no", "number", "p", "page", "par", "para", "pp", "r", "rule", "s"];
/// The only divisions that may follow a section.
pub(super) const CLAUSES: &[&str] = &["cl", "clause"];
/// The one division that has no number.
pub(super) const PREAMBLE: &[&str] = &["pmbl"];

/// What stands before a number.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lead {
    Nothing,
    Comma,
    /// The `at` of a short citation.
    At,
    Division,
    /// `§`, `¶` or a word for them.
    Sign,
}

pub(super) struct Locator {
    /// What stands before the first number.
    pub lead: Lead,
    /// The place of the first number.
    pub number: usize,
    pub end: usize,
    /// Some number has a [`Lead::Sign`].
    pub is_signed: bool,
}

/// Whether the text may name a subsection: `b`, `12` or `iii`.
pub(crate) fn is_label(text: &str) -> bool {
    let is_all =
        |most: usize, fits: fn(u8) -> bool| (1..=most).contains(&text.len()) && text.bytes().all(fits);
    is_all(1, |byte| byte.is_ascii_alphabetic())
        || is_all(2, |byte| byte.is_ascii_digit())
        || is_all(4, |byte| b"ivx".contains(&byte))
}

/// Whether the words begin with a number such as `12,345`.
pub(crate) fn has_thousands(words: &[Written<'_>]) -> bool {
    matches!(words, [high, low, ..]
        if high.is_number() && high.text.len() <= 3 && low.is_number() && low.text.len() == 3 && low.gap == ",")
}

pub(super) fn is_roman(folded: &str) -> bool {
    (1..=6).contains(&folded.len()) && folded.bytes().all(|byte| b"ivx".contains(&byte))
}

pub(crate) fn is_year(folded: &str) -> bool {
    matches!(folded.parse(), Ok(1600..2200))
}

/// Splits `f3d` into `f` and `3d`. The first part may be empty.
pub(crate) fn split_series(word: &str) -> Option<(&str, &str)> {
    let (name, series) = word.split_at(word.find(|next: char| next.is_ascii_digit())?);
    matches!(&series[1..], "d" | "nd" | "rd" | "th").then_some((name, series))
}

/// The end of the number that begins at `start`, with all that is attached to it, as in `2000e-2(a)`.
pub(super) fn number_end(words: &[Written<'_>], start: usize) -> Option<usize> {
    words.get(start).filter(|word| word.starts_with_digit())?;
    let parts = words[start + 1..].iter().take_while(|word| {
        // Nebraska has a `§ 81-8,209`.
        let is_in_section = word.marks.has(Mark::Continues) && words[start].marks.has(Mark::MaybeSection);
        is_in_section
            || (word.is_attached() && !word.gap.contains([',', ';']) && !word.marks.has(Mark::LaterSection))
    });
    let end = start + 1 + parts.count();
    words[start..end].iter().all(|word| !word.root && !word.is_unspaced()).then_some(end)
}

/// Reads one number and what leads to it, from `at`. Returns the lead, the number's place and its end.
fn step(words: &[Written<'_>], at: usize) -> Option<(Lead, usize, usize)> {
    let word = words.get(at)?;
    if word.is_one_of(PREAMBLE) {
        return Some((Lead::Division, at, at + 1));
    }
    // Some services print `P66,984` for `¶ 66,984`, and others letter their pages, as in `D2629`.
    let is_paragraph = word
        .raw
        .strip_prefix(['P', 'D', 'S'])
        .is_some_and(|rest| rest.len() > 1 && rest.parse::<u32>().is_ok());
    if is_paragraph && !word.root {
        let has_more = words.get(at + 1).is_some_and(|next| next.gap == "," && next.starts_with_digit());
        return Some((Lead::Division, at, at + 1 + usize::from(has_more)));
    }
    let (lead, number) = if word.starts_with_digit() {
        let unsigned = if word.gap.contains(',') { Lead::Comma } else { Lead::Nothing };
        (if word.gap.contains(['§', '¶']) { Lead::Sign } else { unsigned }, at)
    } else if word.is_one_of(SECTION_WORDS) {
        (Lead::Sign, at + 1)
    } else if word.is_one_of(&["at"]) {
        (Lead::At, at + 1 + usize::from(words.get(at + 1)?.is_one_of(&["p", "pp", "page"])))
    } else if [LARGE_DIVISIONS, SMALL_DIVISIONS, CLAUSES].iter().any(|divisions| word.is_one_of(divisions)) {
        (Lead::Division, at + 1)
    } else {
        return None;
    };
    let first = words.get(number)?;
    if first.root || !words[at + 1..=number].iter().all(|word| word.follows_only(".§")) {
        return None;
    }
    let before = &words[number - 1];
    let may_have_comma = first.gap.contains('¶')
        || before.is_one_of(LONG_PAGED)
        || (!first.gap.contains('§') && before.is_one_of(&["at", "eo", "no", "order", "p", "par", "para"]));
    let end = if word.is_one_of(LARGE_DIVISIONS) && is_roman(&first.text) {
        number + 1
    } else if may_have_comma && has_thousands(&words[number..]) {
        number + 2
    } else {
        number_end(words, number)?
    };
    let is_series = lead != Lead::Sign && end == number + 1 && split_series(&first.text).is_some();
    (!is_series).then_some((lead, number, end))
}

impl Locator {
    /// The locator that begins at `start`, which is after a name.
    pub fn read(words: &[Written<'_>], start: usize) -> Option<Self> {
        let (lead, number, end) = step(words, start)?;
        let mut locator = Self { lead, number, end, is_signed: lead == Lead::Sign };
        // A law's number may have a section after it, as in `Pub. L. 111-148, § 1101`, but a page has none.
        let is_numbered_law = lead == Lead::Nothing && !words[0].starts_with_digit();
        while (is_numbered_law || matches!(lead, Lead::Division | Lead::Sign))
            && let Some((next, _, end)) = step(words, locator.end)
        {
            let word = &words[locator.end];
            let goes_on = match locator.is_signed {
                true => word.is_one_of(CLAUSES),
                false => {
                    next == Lead::Sign
                        || [LARGE_DIVISIONS, CLAUSES, &["par", "para"]].iter().any(|it| word.is_one_of(it))
                }
            };
            if !goes_on || !word.follows_only(".,§¶") {
                break;
            }
            locator.end = end;
            locator.is_signed |= next == Lead::Sign;
        }
        Some(locator)
    }
}
