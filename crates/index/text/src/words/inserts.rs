//! Finds the marks that publishers put into a text for a footnote or a page, beyond a plain `[6]` or `*692`.
//!
//! | For | Examples |
//! | --- | --- |
//! | A footnote | `[FN1]`, `FN1`, `n1`, `[Footnote 2/1]`, `[^1]`, `[3, 4]`, `\3\` |
//! | A page | `[[Page 81301]]`, `[[Page 124 STAT. 119]]`, `[p120]`, `[410 U.S. 113, 120]` |
//! | A paragraph or a headnote | `{¶ 12}`, `[HN1]` |
//!
//! Their words are asides, so one that is wrongly taken for such a mark is still found.

use std::ops::Range;

use super::{lines::leading_digits, lists::is_any_of};

/// The longest, `[[Page 124 STAT. 1119]]` and `[Start Printed Page 81301]`, have fewer.
const MAX_BYTES: usize = 32;
const FOOTNOTE_LEADS: &[&str] = &["fn", "footnote"];
const OTHER_LEADS: &[&str] = &["n", "note", "hn", "p", "pg", "page", "start"];
/// The other words that may stand before the last number.
const INNER_WORDS: &[&str] = &["printed", "page", "stat", "u", "s"];

/// Whether a word is, by its [head](super::Word::head), `n` or `fn` and a number.
#[inline(always)]
pub(super) fn may_be_bare(head: u128) -> bool {
    matches!(head.to_le_bytes(), [b'n', b'0'..=b'9', ..] | [b'f', b'n', b'0'..=b'9', ..])
}

/// Whether the word is `FN1` or `n1`.
fn is_bare(word: &str) -> bool {
    let number = ["FN", "Fn", "fn", "n"].iter().find_map(|lead| word.strip_prefix(lead));
    number.is_some_and(|number| (1..=3).contains(&number.len()) && leading_digits(number) == number.len())
}

/// Where the `FN1` of a word such as `causeFN1` starts.
pub(super) fn glued_start(word: &str) -> Option<usize> {
    let start = word.trim_end_matches(|last: char| last.is_ascii_digit()).strip_suffix("FN")?.len();
    (word.starts_with(|first: char| first.is_ascii_alphabetic())
        && word[..start].ends_with(|last: char| last.is_ascii_lowercase())
        && is_bare(&word[start..]))
    .then_some(start)
}

/// Whether the text between the brackets is a mark's. In parentheses, only a footnote's can be told from prose.
fn is_inside(inside: &str, opening: u8) -> bool {
    let is_sign = |sign: char| " .,/*^¶:-".contains(sign);
    if !inside.chars().all(|it| it.is_ascii_alphanumeric() || is_sign(it)) {
        return false;
    }
    let mut words = inside.split(is_sign).filter(|word| !word.is_empty());
    let Some(first) = words.next() else { return false };
    let lead = &first[..first.find(|next: char| next.is_ascii_digit()).unwrap_or(first.len())];
    let has_number = |word: &str| word.len() <= 8 && word.contains(|it: char| it.is_ascii_digit());
    let is_roman = |word: &str| word.bytes().all(|byte| b"ivx".contains(&byte));
    if lead.is_empty() {
        let are_calls = inside.split(',').all(|it| matches!(it.trim().parse(), Ok(1..1000)));
        let is_page = inside.contains(", ") && (inside.contains(" U.S. ") || inside.contains(" U. S. "));
        return match opening {
            // A plain `[6]` is read with the page marks.
            b'[' if are_calls => inside.contains(','),
            _ => {
                (are_calls || is_page || inside.starts_with(['^', '¶']))
                    && words.all(|word| has_number(word) || is_any_of(word, INNER_WORDS))
            }
        };
    }
    // The first footnote is often starred or lettered: `[FN*]`, `[FNa1]`.
    let is_footnote = is_any_of(lead, FOOTNOTE_LEADS) || (first.starts_with("FN") && lead.len() == 3);
    let last = words.clone().next_back().unwrap_or(first);
    (is_footnote || (opening != b'(' && is_any_of(lead, OTHER_LEADS)))
        && (has_number(last) || is_roman(last) || (is_footnote && first.starts_with("FN")))
        && words.all(|word| has_number(word) || is_roman(word) || is_any_of(word, INNER_WORDS))
}

/// The end of the mark whose bracket is at `open`, if one begins there.
pub(super) fn bracketed_end(text: &str, open: usize) -> Option<usize> {
    let closing = match text.as_bytes()[open..] {
        // Most brackets hold one letter, or a short number that is read with the page marks.
        [b'[', _, b']', ..] | [b'[', b'0'..=b'9', _, b']', ..] => return None,
        [b'[', ..] => ']',
        [b'{', ..] => '}',
        [b'<', ..] => '>',
        [b'(', b'F' | b'f', ..] => ')',
        [b'\\', ..] => '\\',
        _ => return None,
    };
    let opening = text.as_bytes()[open];
    let nearby = &text[open..text.floor_char_boundary(open + MAX_BYTES)];
    let brackets = 1 + usize::from(nearby.starts_with("[["));
    let (inside, after) = nearby[brackets..].split_once(closing)?;
    // The brackets of `§ 240[1, 2]` hold subsections.
    let is_subsection = inside.starts_with(|it: char| it.is_ascii_digit())
        && opening == b'['
        && text[..open].ends_with(|it: char| it.is_ascii_digit());
    let end = open + nearby.len() - after.len() + usize::from(brackets == 2 && after.starts_with(']'));
    (!is_subsection && is_inside(inside, opening)).then_some(end)
}

/// Whether a word that follows no bracket may begin a mark.
#[inline]
pub(super) fn may_begin(word: &[u8]) -> bool {
    matches!(word, [b'n', b'0'..=b'9', ..] | [b'F' | b'f', b'N' | b'n', b'0'..=b'9', ..])
}

/// The place of the mark that `word` is the first word of, if there is one. The gap before the word starts at `gap`.
pub(super) fn beginning_with(text: &str, gap: usize, word: &Range<usize>) -> Option<Range<usize>> {
    let signs = text[gap..word.start].trim_end_matches(['*', '^', '¶', ' ']);
    let open =
        (gap + signs.len()).checked_sub(if signs.ends_with("[[") { 2 } else { 1 }).filter(|&at| at >= gap);
    let bracketed = open.and_then(|open| Some(open..bracketed_end(text, open)?));
    bracketed.or_else(|| is_bare(&text[word.clone()]).then(|| word.clone()))
}

/// Whether the line is only a page's mark: `[[Page 81301]]`, `Start Printed Page 81301` or `Page 410 U. S. 120`.
pub(super) fn is_page_line(line: &str) -> bool {
    let is_cited_page = line.strip_prefix("Page ").is_some_and(|rest| {
        let parts = rest.split_once(" U. S. ").or_else(|| rest.split_once(" U.S. "));
        parts.is_some_and(|(volume, page)| [volume, page].iter().all(|it| it.parse::<u16>().is_ok()))
    });
    is_cited_page
        || line.strip_prefix("Start Printed Page ").is_some_and(|page| leading_digits(page) == page.len())
        || (bracketed_end(line, 0) == Some(line.len()) && line.contains(['P', 'p', 'U']))
}
