//! Tests quotations and pages against an opinion's text.

mod letters;
mod pattern;
mod search;
mod sense;

use std::{cell::OnceCell, ops::Range};

use letters::{Letters, interruptions};
pub(crate) use pattern::Pattern;
use search::{Budget, Rigour, Search};
use tidemark_text::{Layout, Part, Query};

use crate::{Pin, Quotation, Voice, draft::split_citation};

/// For all of one opinion's quotations. It is about a second's work.
const BUDGET_LETTERS: usize = 1 << 30;
/// Of the places that have a quotation.
const MOST_PLACES: usize = 1000;
/// Of one pin, whose opinions are looked at.
const MOST_PAGES: usize = 16;
/// A page has more, so a text has no more pages after its last mark than it has of these.
const LEAST_PAGE_BYTES: usize = 1000;

#[derive(Debug, thiserror::Error)]
#[error("has quotations that take too long to find in one of its cases; check it in parts")]
pub struct TooHard;

pub struct Opinion<'a> {
    text: &'a str,
    layout: Layout<'a>,
    /// Without what interrupts the text, and with it.
    letters: [OnceCell<Letters>; 2],
    budget: Budget,
}

/// What an opinion has of a quotation.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Quoted {
    pub is_found: bool,
    /// It is found, but its brackets or ellipses may change the sense.
    pub is_altered: bool,
    /// The bytes that have it. If it is not found, those that are most like it, if any are.
    pub source: Option<Range<usize>>,
    /// Its first and last, in the reporter that the draft cites.
    pub pages: Option<[String; 2]>,
    pub is_pin_right: Option<bool>,
    pub part: Option<Part>,
    /// It is in a separate opinion that the draft does not give it to, or the reverse.
    pub is_misattributed: bool,
}

/// `364A` counts as 364.
fn page_number(label: &str) -> Option<u32> {
    label.trim_end_matches(char::is_alphabetic).parse().ok()
}

/// Up to the end of its paragraph, or to the first stop after a word in lower case.
fn first_sentence(text: &str) -> &str {
    let paragraph = text.split("\n\n").next().unwrap_or_default();
    let is_last =
        |&at: &usize| paragraph[..at].rsplit(' ').next().is_some_and(|it| it.starts_with(char::is_lowercase));
    &paragraph[..paragraph.match_indices('.').map(|it| it.0).find(is_last).unwrap_or(paragraph.len())]
}

impl<'a> Opinion<'a> {
    /// `citations` are the values of the filing's field for those.
    pub fn new(text: &'a str, citations: &[&'a str]) -> Self {
        Self {
            text,
            layout: Layout::of(text, citations),
            letters: Default::default(),
            budget: Budget(BUDGET_LETTERS),
        }
    }

    /// The paragraph near its start that names the parties, often more fully than its title does.
    pub fn caption(&self) -> Option<String> {
        const NEAR_BYTES: usize = 1200;
        let head = &self.text[..self.text.floor_char_boundary(NEAR_BYTES)];
        let paragraph = head
            .split("\n\n")
            .take(8)
            .find(|it| it.lines().any(|line| line.trim() == "v.") || it.contains(" v. "))?;
        let words = paragraph.split_whitespace().take_while(|it| {
            !["no.", "nos.", "certiorari", "appeal", "error"].contains(&&*it.to_lowercase())
        });
        let caption = Vec::from_iter(words).join(" ");
        // Prose that cites another case has more in lower case.
        (caption.matches(char::is_uppercase).count() > caption.matches(char::is_lowercase).count())
            .then_some(caption)
    }

    fn is_paged_as(&self, citation: &str) -> bool {
        let query = Query::of_citations(&[citation]);
        self.layout.reporter().zip(query).is_some_and(|(reporter, query)| query.matches(reporter))
    }

    /// Whether the report at `citation` has the pin's pages. Nothing, if the text does not show where it ends.
    pub fn has_pages(&self, citation: &str, pin: &Pin) -> Option<bool> {
        let (_, first) = split_citation(citation)?;
        // These number each case, and its pages from 1.
        if citation.contains(" WL ") || citation.contains("LEXIS") {
            return None;
        }
        if !pin.begins_within(&(first..=u32::MAX)) {
            return Some(false);
        }
        let (label, bytes) = self.layout.last_page().filter(|_| self.is_paged_as(citation))?;
        let last = page_number(label)?;
        if pin.last_page() <= last {
            // A note's number is known only if the text has its label.
            return pin.notes().iter().all(|note| self.text.contains(&format!("[{note}]"))).then_some(true);
        }
        let further = 1 + (self.text.len() - bytes.start) / LEAST_PAGE_BYTES;
        (pin.last_page() > last + further as u32).then_some(false)
    }

    /// Whether the opinion that has this byte may be the one that the draft speaks of.
    fn is_spoken_by(&self, at: usize, voice: &Voice) -> bool {
        const HEADING_BYTES: usize = 300;
        let (part, headings) = (self.layout.part(&(at..at + 1)), self.layout.headings());
        // The first is the caption's.
        let start = headings[1..headings.partition_point(|&it| it <= at)].last();
        let near = start
            .map_or("", |&start| &self.text[start..self.text.floor_char_boundary(start + HEADING_BYTES)]);
        voice.fits(part, first_sentence(near))
    }

    /// Whether one of the pin's pages has nothing of the opinion that the draft speaks of, or else the whole text has not.
    pub fn is_misattributed(&self, citation: &str, pin: Option<&Pin>, voice: &Voice) -> bool {
        let starts =
            pin.filter(|_| self.is_paged_as(citation)).into_iter().flat_map(Pin::starts).take(MOST_PAGES);
        let pages = starts.filter_map(|page| self.layout.page(&page.to_string()));
        let is_anothers = |bytes: Range<usize>| {
            let headings = self.layout.headings();
            let [from, to] = [bytes.start, bytes.end].map(|at| headings.partition_point(|&it| it < at));
            !headings[from..to].iter().chain([&bytes.start]).any(|&at| self.is_spoken_by(at, voice))
        };
        pages.chain(voice.is_separate().then_some(0..self.text.len())).any(is_anothers)
    }

    fn search<'s>(text: &'s str, letters: &'s [OnceCell<Letters>; 2], is_whole: bool) -> Search<'s> {
        let read = || Letters::of(text, &if is_whole { Vec::new() } else { interruptions(text) });
        Search { text, letters: letters[usize::from(is_whole)].get_or_init(read), rigour: Rigour::NoNegation }
    }

    /// The bytes of each place that has it, and whether its sense may be another there.
    fn places(&mut self, pattern: &Pattern) -> Result<(Vec<Range<usize>>, bool), TooHard> {
        let omitting = pattern.omits_citations.then(|| pattern.written.omitting_citations());
        for runs in [&pattern.written].into_iter().chain(&omitting) {
            for is_whole in [false, true] {
                let search = Self::search(self.text, &self.letters, is_whole);
                let mut found = search.all(runs, &mut self.budget)?;
                // The draft means the closest match. If that turns the sense round, words from elsewhere do not mend it.
                let shortest = |all: &[Range<usize>]| all.iter().map(Range::len).min();
                if !found.is_empty() && runs.joints.iter().any(|joint| joint.has_ellipsis) {
                    let any = Search { rigour: Rigour::Anything, ..search }.all(runs, &mut self.budget)?;
                    if shortest(&any) < shortest(&found) {
                        found.clear();
                    }
                }
                let mut is_altered = false;
                if !found.is_empty() && !runs.joints.iter().all(|joint| joint.is_plain()) {
                    let harmless =
                        Search { rigour: Rigour::Harmless, ..search }.all(runs, &mut self.budget)?;
                    is_altered = harmless.is_empty()
                        || (runs.joints.iter().any(|joint| joint.has_ellipsis)
                            && shortest(&harmless) > shortest(&found));
                    found = if is_altered { found } else { harmless };
                }
                let places = found.iter().take(MOST_PLACES).map(|it| search.letters.source(self.text, it));
                // An ellipsis does not lead from one judge's words to another's.
                let places = Vec::from_iter(places.filter(|bytes| !self.layout.spans_opinions(bytes)));
                if !places.is_empty() {
                    return Ok((places, is_altered));
                }
            }
        }
        Ok((Vec::new(), false))
    }

    /// `citation` is the one of the case's own that the pin belongs to.
    pub fn find(
        &mut self,
        quotation: &Quotation,
        citation: &str,
        pin: Option<&Pin>,
    ) -> Result<Quoted, TooHard> {
        let (places, is_altered) = self.places(&quotation.pattern)?;
        let is_paged = !places.is_empty() && self.is_paged_as(citation);
        let each = places.into_iter().map(|bytes| {
            let pages = self.layout.pages(bytes.clone()).filter(|_| is_paged);
            let numbers = pages.and_then(|[first, last]| Some(page_number(first)?..=page_number(last)?));
            Quoted {
                is_found: true,
                is_altered,
                pages: pages.map(|pages| pages.map(String::from)),
                is_pin_right: pin.zip(numbers).map(|(pin, pages)| pin.touches(&pages)),
                part: self.layout.part(&bytes),
                is_misattributed: !self.is_spoken_by(bytes.start, &quotation.voice),
                source: Some(bytes),
            }
        });
        // The page is wrong only if it is so for every place.
        let rank = |it: &Quoted| {
            let pin = it.is_pin_right.map_or(1, |is_right| if is_right { 0 } else { 2 });
            (
                pin,
                it.is_misattributed,
                it.part != Some(Part::Majority),
                it.pages.is_none(),
                it.source.as_ref().map(Range::len),
            )
        };
        if let Some(best) = each.min_by_key(rank) {
            return Ok(best);
        }
        let search = Self::search(self.text, &self.letters, false);
        let nearest =
            search.nearest(&quotation.pattern.written, &mut self.budget)?.filter(|it| !it.is_empty());
        Ok(Quoted { source: nearest.map(|it| search.letters.source(self.text, &it)), ..Quoted::default() })
    }
}
