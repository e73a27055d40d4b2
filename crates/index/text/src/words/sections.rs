//! Marks the numbers that may be a section's, so that a query for `§ 1983` need not find the year.
//!
//! ```text
//! sections = lead number { {detail} joint {detail} number }
//! lead     = "§" | "section", or an abbreviation of it | a code's name
//! detail   = a parenthesis | "et seq." | a bracket or a quote
//! ```
//!
//! Asides and footnotes may stand before any number. A list ties its members to a code, and so is read strictly. Here a
//! wrong guess only adds a filing, and a missed one hides it, so every doubt goes to the section.

use std::ops::Range;

use super::{
    Mark, Marks,
    codes::{is_lead, names_code},
    lists::{DASHES, JOINING_WORDS, is_reporter, leading, word_end},
    pages::skip_printed,
};

/// No parenthesis between two sections is longer.
pub(super) const MAX_BETWEEN_BYTES: usize = 400;

#[derive(Default)]
pub(super) struct SectionNumbers {
    /// The first word of the last section.
    last: Option<Range<usize>>,
    /// The end of an aside that stands where a section may, or of a lead that is in pieces.
    lead_end: Option<usize>,
    /// The last footnotes stand where a section may.
    is_due_after_footnotes: bool,
}

/// Whether only details and a joint stand between the section at `last` and the word at `start`.
pub(super) fn is_joined(text: &str, last: &Range<usize>, start: usize) -> bool {
    // A word of prose after the section ends its list.
    if let [b' ', b'b'..=b'd' | b'f'..=b'n' | b'p'..=b's' | b'u'..=b'z', ..] | [b' ', b'o', b'f', ..] =
        text.as_bytes()[last.end..start]
    {
        return false;
    }
    let number = |at: usize| leading(&text[at..], u8::is_ascii_digit);
    let is_part =
        |next: char| next.is_ascii_alphanumeric() || matches!(next, '.' | ':') || DASHES.contains(&next);
    let rest = text[last.end..start].trim_start_matches(is_part);
    if rest.is_empty() {
        // `1-16` may be a range, but `2000e-5` is one section.
        let [low, high] = [last.start, start].map(|at| (number(at).len(), number(at)));
        return text[last.end..start].strip_prefix(DASHES) == Some("") && high > low;
    }
    let (mut at, mut depth, mut has_joint) = (start - rest.len(), 0_u32, false);
    loop {
        if depth == 0 {
            at = skip_printed(text, at);
        }
        let Some(next) = text.get(at..start).and_then(|rest| rest.chars().next()) else {
            return has_joint && depth == 0;
        };
        let mut end = at + next.len_utf8();
        match next {
            '(' => depth += 1,
            ')' => depth = depth.saturating_sub(1),
            _ if depth > 0 || matches!(next, '[' | ']' | '"' | '“' | '”') => {}
            _ if matches!(next, ',' | ';') || DASHES.contains(&next) => has_joint = true,
            _ => {
                let joint = word_end(text, at, JOINING_WORDS);
                let Some(word) = joint.or_else(|| word_end(text, at, &["et", "seq.", "seq"])) else {
                    return false;
                };
                (end, has_joint) = (word, has_joint || joint.is_some());
            }
        }
        at = end;
    }
}

impl SectionNumbers {
    /// Notes the whole of a word in pieces, which ends at `end`.
    pub fn note_rejoined(&mut self, word: &str, end: usize) {
        if is_lead(word) {
            self.lead_end = Some(end);
        }
    }

    /// What `word` adds to the `marks` that it has.
    #[inline]
    pub fn marks(
        &mut self,
        text: &str,
        previous: Range<usize>,
        word: Range<usize>,
        is_number: bool,
        marks: Marks,
    ) -> Marks {
        if !is_number && !marks.has(Mark::Aside) && !marks.has(Mark::Footnotes) {
            return Marks::NONE;
        }
        let is_listed = |last: &Range<usize>| {
            let is_volume = || word.len() <= 3 && is_reporter(text, skip_printed(text, word.end));
            word.start - last.end <= MAX_BETWEEN_BYTES && is_joined(text, last, word.start) && !is_volume()
        };
        let gap = text.get(previous.end..word.start).unwrap_or_default();
        let is_led = (!gap.is_ascii() && gap.contains('§'))
            || self.lead_end == Some(previous.end)
            || (marks.has(Mark::Resumed) && self.is_due_after_footnotes)
            || is_lead(&text[previous.clone()])
            || names_code(text, &previous, word.start)
            // Illinois writes an act's number first, as in `735 ILCS 5/2-619`.
            || (gap == "/" && self.last.as_ref() == Some(&previous));
        let is_due = is_led || self.last.as_ref().is_some_and(is_listed);
        if marks.has(Mark::Footnotes) {
            self.is_due_after_footnotes = is_due;
        }
        if is_due && marks.has(Mark::Aside) {
            self.lead_end = Some(word.end);
        }
        // The brackets of `§ [14]` look like a footnote's mark, but a page's number is no section.
        let is_printed = marks.has(Mark::Aside) && !(is_led && text[..word.start].ends_with('['));
        let is_section = is_due && is_number && !is_printed;
        if is_section {
            self.last = Some(word);
        }
        Marks::when(is_section, Mark::MaybeSection)
    }
}
