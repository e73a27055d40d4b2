//! A filing's pages and parts, for a reader that finds its own passages.

use std::ops::Range;

use super::{
    endnotes::Endnotes,
    parts::{Part, Parts, heading_starts},
    star_pages::Pages,
};

/// It gives what a [passage](super::Passage) of the same bytes would have.
pub struct Layout<'a> {
    pages: Pages<'a>,
    parts: Parts,
    headings: Vec<usize>,
}

impl<'a> Layout<'a> {
    /// `citations` are the values of the filing's field for those.
    pub fn of(text: &'a str, citations: &[&'a str]) -> Self {
        let notes = Endnotes::of(text);
        let (pages, parts) = (Pages::of(text, citations, &notes), Parts::of(text, &notes));
        Self { pages, parts, headings: heading_starts(text) }
    }

    /// The citation that its pages belong to.
    pub fn reporter(&self) -> Option<&'a str> {
        self.pages.reporter
    }

    /// The first page of `bytes` and the last, if all of them are on known pages.
    pub fn pages(&self, bytes: Range<usize>) -> Option<[&str; 2]> {
        self.pages.of_bytes(bytes)
    }

    /// The last that is known, and its bytes.
    pub fn last_page(&self) -> Option<(&str, Range<usize>)> {
        self.pages.last()
    }

    pub fn part(&self, bytes: &Range<usize>) -> Option<Part> {
        self.parts.of_bytes(bytes)
    }

    /// The bytes of the page with this label.
    pub fn page(&self, label: &str) -> Option<Range<usize>> {
        self.pages.labelled(label)
    }

    /// The byte at which each opinion begins, whether or not its part is known.
    pub fn headings(&self) -> &[usize] {
        &self.headings
    }

    /// Whether an opinion's heading stands within the bytes, or they lead into the notes of another part.
    pub fn spans_opinions(&self, bytes: &Range<usize>) -> bool {
        let [first, last] = [bytes.start, bytes.end - 1].map(|at| self.parts.around(at).0);
        let next = self.headings.get(self.headings.partition_point(|&at| at <= bytes.start));
        next.is_some_and(|&at| at < bytes.end) || first.zip(last).is_some_and(|(first, last)| first != last)
    }
}
