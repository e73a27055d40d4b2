//! Where a broken word goes on, under the earlier rules.

use super::{fold, pages};
use crate::words::{
    Rules,
    breaks::{Break, MAX_BREAK_BYTES},
    marks::is_aside,
};

/// The break after the word that ends at `end`, if a hyphen and a line's or page's end part it from more letters,
/// or a page mark alone does.
pub(super) fn break_after(text: &str, end: usize, rules: Rules) -> Option<Break> {
    if text[..end].trim_end_matches('\u{ad}').ends_with(|last: char| last.is_ascii_digit()) {
        return None;
    }
    let is_letter = |at: usize| text[at..].starts_with(|next| fold::is_spaced_letter(next, rules));
    let resuming = |resumes: usize| {
        let goes_on = rules >= Rules::Third && is_letter(resumes);
        goes_on.then_some(Break { resumes, is_certain: false })
    };
    // A soft hyphen is read as part of the first half.
    let (rest, is_soft) = match text[end..].strip_prefix(['-', '‐', '‑']) {
        Some(rest) => (rest, false),
        None if text[..end].ends_with('\u{ad}') => (&text[end..], true),
        None => return resuming(pages::page_mark_end(text, end)?),
    };
    if rules >= Rules::Third {
        let resumes = pages::skip_printed_under(rules, text, text.len() - rest.len());
        if text[end..resumes].contains(char::is_alphanumeric) {
            return resuming(resumes);
        }
    }
    let limit = text.len() - rest.len() + rest.floor_char_boundary(MAX_BREAK_BYTES);
    let skip =
        |from: usize, skipped: fn(char) -> bool| limit - text[from..limit].trim_start_matches(skipped).len();
    let next = skip(text.len() - rest.len(), char::is_whitespace);
    if is_letter(next) {
        let ends_line = text[end..next].contains(['\n', '\r', '\u{c}', '\u{85}', '\u{2028}']);
        return (is_soft || ends_line).then_some(Break { resumes: next, is_certain: is_soft });
    }
    // Two hyphens are a dash.
    if rest.starts_with('-') {
        return None;
    }
    let number = skip(next, |sign| matches!(sign, '*' | '[' | '-') || sign.is_whitespace());
    let number = number..skip(number, |digit| digit.is_ascii_digit());
    let resumes = skip(number.end, |sign| matches!(sign, ']' | '-') || sign.is_whitespace());
    let goes_on = !number.is_empty() && resumes > number.end && is_letter(resumes);
    (goes_on && is_aside(text, number)).then_some(Break { resumes, is_certain: false })
}
