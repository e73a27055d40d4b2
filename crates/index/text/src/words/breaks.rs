//! Finds where a word goes on after a hyphen at the end of a line or a page.

use std::ops::Range;

use super::{fold, marks::is_aside, pages, pieces};

const HYPHENS: [char; 3] = ['-', '‐', '‑'];
pub(super) const PDFIUM_HYPHEN: u8 = 0x02;
/// Microsoft Word's optional hyphen.
pub(super) const WORD_HYPHEN: u8 = 0x1f;
/// Each stands for a hyphen together with its line end. PDFium writes the first two, and programs that read scans the third.
pub(super) const HYPHENS_WITH_LINE_END: [char; 3] = [PDFIUM_HYPHEN as char, '\u{fffe}', '¬'];
/// Each shows where a line may end, which can be inside a word or between two. The second is a space of no width.
pub(super) const OPTIONAL_BREAKS: [char; 2] = [WORD_HYPHEN as char, '\u{200b}'];
/// The most bytes of space, dashes and a page's number that may part the halves of a word.
pub(super) const MAX_BREAK_BYTES: usize = 256;

/// A word that goes on after a hyphen.
pub(super) struct Break {
    /// Where its second half starts.
    pub resumes: usize,
    /// The hyphen is soft, and no page number follows it: the halves are certainly one word.
    pub is_certain: bool,
}

/// The break after the word that ends at `end`, if a hyphen and a line's or page's end part it from more letters,
/// or a page mark alone does.
pub(super) fn break_after(text: &str, end: usize) -> Option<Break> {
    if text[..end].trim_end_matches('\u{ad}').ends_with(|last: char| last.is_ascii_digit()) {
        return None;
    }
    // A bracket may close the first half, and may hold all of the second: `qual[i]-`, `requir-` `[ing]`.
    let end = end + usize::from(text[end..].starts_with(']') && has_hyphen(&text[end + 1..]));
    let is_letter = |at: usize| begins_with_letter(&text[at..]);
    let resuming = |resumes: usize| is_letter(resumes).then_some(Break { resumes, is_certain: false });
    if let Some(rest) = text[end..].strip_prefix(HYPHENS_WITH_LINE_END) {
        let line = text.len() - rest.len();
        return resuming(pages::skip_printed(text, pages::printed_end(text, line).unwrap_or(line)));
    }
    // A soft hyphen is read as part of the first half.
    let (rest, is_soft) = match text[end..].strip_prefix(HYPHENS) {
        Some(rest) => (rest, false),
        None if text[..end].ends_with('\u{ad}') => (&text[end..], true),
        // Footnotes' numbers follow whole words.
        None if matches!(text.as_bytes()[end..], [b'[', b'0'..=b'9', ..]) => return None,
        None => return resuming(pages::mark_end(text, end)?),
    };
    let resumes = pages::skip_printed(text, text.len() - rest.len());
    if text[end..resumes].contains(char::is_alphanumeric) {
        return resuming(resumes);
    }
    let limit = text.len() - rest.len() + rest.floor_char_boundary(MAX_BREAK_BYTES);
    let skip =
        |from: usize, skipped: fn(char) -> bool| limit - text[from..limit].trim_start_matches(skipped).len();
    let next = skip(text.len() - rest.len(), char::is_whitespace);
    let next = next + usize::from(is_bracketed_ending(&text[next..]));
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

pub(super) fn begins_with_letter(text: &str) -> bool {
    text.starts_with(fold::is_spaced_letter)
}

/// Whether the text begins with letters in lower case and in brackets, and no more letters follow those.
fn is_bracketed_ending(text: &str) -> bool {
    let Some(rest) = text.strip_prefix('[') else { return false };
    let after = rest.trim_start_matches(|letter: char| letter.is_ascii_lowercase());
    after.len() + 1 < rest.len() && after.strip_prefix(']').is_some_and(|after| !begins_with_letter(after))
}

/// Whether the text begins with a hyphen that may end a line.
pub(super) fn has_hyphen(text: &str) -> bool {
    text.starts_with(HYPHENS_WITH_LINE_END)
        || text.strip_prefix(HYPHENS).is_some_and(|rest| rest.starts_with(char::is_whitespace))
}

/// Whether a hyphen breaks off the word that stands before footnotes.
pub(super) fn is_first_half(text: &str, word: &Range<usize>) -> bool {
    let written = &text[word.clone()];
    begins_with_letter(written) && (has_hyphen(&text[word.end..]) || written.ends_with('\u{ad}'))
}

/// The folded word whose halves start at these places, if the second is one of letters.
pub(super) fn whole(text: &str, first: usize, second: usize) -> Option<String> {
    begins_with_letter(&text[second..]).then(|| {
        let mut whole = String::new();
        for half in [first, second] {
            let end = half + fold::fold_word(&text[half..], &mut whole);
            pieces::fold_rest(text, end, &mut whole);
        }
        whole
    })
}
