//! Tells which of a filing's citations its page marks belong to.
//!
//! A mark does not name its reporter. But an opinion's first mark comes soon after the page that its citation has: of
//! `554 U.S. 570` and `128 S. Ct. 2783`, only the second can lead to `*2787`.

use crate::{Query, citations_in};

/// Old reports begin with long arguments of counsel, which texts often leave out.
const MOST_PAGES_BEFORE_FIRST_MARK: u32 = 200;
/// A syllabus is no longer. Further on, only the caption can show that a mark is not another reporter's.
const MOST_PAGES_WITHOUT_CAPTION: u32 = 30;
/// An opinion's own citation stands within its first bytes.
const CAPTION_BYTES: usize = 300;
/// Of the filing's citations. Each is parsed.
const MOST_CITATIONS: usize = 16;
const MOST_VALUE_BYTES: usize = 512;

#[derive(Clone, Copy)]
struct Report<'a> {
    citation: &'a str,
    first_page: u32,
}

impl<'a> Report<'a> {
    /// The citations of a volume and a page in a short text.
    fn all_in(text: &'a str) -> impl Iterator<Item = Self> {
        citations_in(text).into_iter().filter_map(|citation| {
            let (volume_and_name, page) = citation.rsplit_once([' ', '.', ','])?;
            let is_report = citation.starts_with(|first: char| first.is_ascii_digit())
                && volume_and_name.contains(char::is_alphabetic)
                && !citation.contains(['§', '¶']);
            // These number each case, and its pages from 1.
            let is_online =
                volume_and_name.split(' ').any(|it| ["WL", "LEXIS"].contains(&&*it.to_uppercase()));
            let first_page = if is_online { 1 } else { page.parse().ok()? };
            is_report.then_some(Self { citation, first_page })
        })
    }

    /// They may be spelled otherwise, or be as `5 U.S. 137` and `1 Cranch 137` are.
    fn is(self, other: Self) -> bool {
        self.first_page == other.first_page
            && Query::of_citations(&[self.citation]).is_some_and(|query| query.matches(other.citation))
    }

    fn leads_to(self, mark: u32, most_pages: u32) -> bool {
        mark.checked_sub(self.first_page).is_some_and(|pages| pages <= most_pages)
    }
}

/// Where a filing is reported.
pub(super) struct Reports<'a> {
    in_field: Vec<Report<'a>>,
    in_caption: Vec<Report<'a>>,
}

impl<'a> Reports<'a> {
    /// `citations` are the values of the filing's field for those, and `before` its text before its first mark.
    pub fn of(citations: &[&'a str], before: &'a str) -> Self {
        let values = citations.iter().take(MOST_CITATIONS).filter(|value| value.len() <= MOST_VALUE_BYTES);
        // A line of prose may cite any case.
        let is_prose = |word: &str| word.len() > 3 && word.starts_with(char::is_lowercase);
        let lines = before[..before.floor_char_boundary(CAPTION_BYTES)].lines();
        let caption = lines.take_while(|line| !line.split_whitespace().any(is_prose));
        Self {
            in_field: values.flat_map(|value| Report::all_in(value)).take(MOST_CITATIONS).collect(),
            in_caption: caption.flat_map(Report::all_in).collect(),
        }
    }

    pub fn has_field(&self) -> bool {
        !self.in_field.is_empty()
    }

    /// Whether one of the reports begins on this page.
    pub fn begin_on(&self, page: u32) -> bool {
        self.in_field.iter().chain(&self.in_caption).any(|report| report.first_page == page)
    }

    /// The citation in the field whose pages begin with this mark. Nothing, if two may.
    pub fn of_first_mark(&self, mark: u32) -> Option<&'a str> {
        let leading = |reports: &[Report<'a>], most_pages| {
            Vec::from_iter(reports.iter().copied().filter(|report| report.leads_to(mark, most_pages)))
        };
        // The caption was printed with the marks, so it decides if it has any citation that fits.
        let mut fitting = leading(&self.in_caption, MOST_PAGES_BEFORE_FIRST_MARK);
        if fitting.is_empty() {
            fitting = leading(&self.in_field, MOST_PAGES_WITHOUT_CAPTION);
        }
        let (&report, others) = fitting.split_first()?;
        let own = self.in_field.iter().find(|own| own.is(report))?;
        others.iter().all(|other| other.is(report)).then_some(own.citation)
    }
}
