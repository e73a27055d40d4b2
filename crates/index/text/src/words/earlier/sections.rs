//! The numbers that may be a section's, under the fourth and fifth rules.

use std::ops::Range;

use super::pages::skip_printed;
use crate::words::{
    Mark, Marks, Rules,
    codes::is_lead,
    lists::is_reporter,
    sections::{MAX_BETWEEN_BYTES, is_joined},
};

#[derive(Default)]
pub(super) struct SectionNumbers {
    /// Whether `Code` is a lead.
    follows_code: bool,
    /// The first word of the last section.
    last: Option<Range<usize>>,
    /// The end of an aside that stands where a section may, or of a lead that is in pieces.
    lead_end: Option<usize>,
    /// The last footnotes stand where a section may.
    is_due_after_footnotes: bool,
}

impl SectionNumbers {
    pub fn under(rules: Rules) -> Self {
        Self { follows_code: rules >= Rules::Fifth, ..Self::default() }
    }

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
            let is_volume =
                || word.len() <= 3 && is_reporter(text, skip_printed(text, word.end), skip_printed);
            word.start - last.end <= MAX_BETWEEN_BYTES
                && is_joined(text, last, word.start, skip_printed)
                && !is_volume()
        };
        let gap = text.get(previous.end..word.start).unwrap_or_default();
        // A sentence may end in `Code`, and the next begin with a volume.
        let is_after_code = || {
            text[previous.clone()].eq_ignore_ascii_case("code") && gap.trim_end_matches('*').trim().is_empty()
        };
        let is_led = gap.contains('§')
            || (self.follows_code && is_after_code())
            || self.lead_end == Some(previous.end)
            || (marks.has(Mark::Resumed) && self.is_due_after_footnotes)
            || is_lead(&text[previous]);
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
