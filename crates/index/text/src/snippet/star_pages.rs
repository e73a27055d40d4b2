//! Finds the stretches of a text whose page is sure, by the marks such as `*692` that begin each page.
//!
//! Treatises and unreported cases are cited by star page too, marks get lost, and footnotes are moved to the end. So a
//! mark alone proves little. A stretch has a page if it lies between the marks of that page and the next, or if it is
//! where the opinion ends and is no longer than a page. Text before the first mark needs a citation of its page, in
//! the caption or the filing's field. A filing with citations there has no pages but those of [one of them](super::reporters).
//!
//! The text of a PDF file has that file's own pages, unless its marks are those of one of its citations.

use std::{borrow::Cow, ops::Range};

use foldhash::HashSet;
use tidemark_core::limits::PAGED_TEXT_START;

use super::{endnotes::Endnotes, reporters::Reports};
use crate::words::{page_mark_end, starred_end};

/// Reporters' syllabi and arguments of counsel are often left out. Numbers further apart belong to different works.
const MOST_PAGES_LEFT_OUT: u32 = 30;
/// A page in two columns. A text may show that its own are longer.
const PAGE_BYTES: usize = 6000;
/// Bounds the memory. A text with more has no pages.
const MOST_MARKS: usize = 1 << 16;
/// These words lead to a cited page.
const LEADS: &[&str] =
    &["at", "p", "pp", "page", "pages", "id", "ib", "ibid", "supra", "infra", "ante", "post"];

#[derive(Default)]
pub(super) struct Pages<'a> {
    /// In the order of the text.
    all: Vec<Page<'a>>,
    /// The filing's citation whose pages these are.
    pub reporter: Option<&'a str>,
}

struct Page<'a> {
    /// From its mark.
    bytes: Range<usize>,
    label: Cow<'a, str>,
}

impl<'a> Pages<'a> {
    /// `citations` are the values of the filing's field for those.
    pub fn of(text: &'a str, citations: &[&'a str], notes: &Endnotes) -> Self {
        let marked = Self::marked(text, citations, notes);
        if marked.reporter.is_some() || !text.starts_with(PAGED_TEXT_START) {
            return marked;
        }
        let feeds = || memchr::memchr_iter(b'\x0c', text.as_bytes()).skip(1);
        let bounds = [0].into_iter().chain(feeds()).zip(feeds().chain([text.len()])).take(MOST_MARKS);
        let all = bounds
            .zip(1..)
            .map(|((start, end), number)| Page { bytes: start..end, label: format!("{number}").into() });
        Self { all: all.collect(), reporter: None }
    }

    fn marked(text: &'a str, citations: &[&'a str], notes: &Endnotes) -> Self {
        let mut all = marks(text);
        let Some(first) = all.first() else { return Self::default() };
        let reports = Reports::of(citations, &text[..first.at]);
        vouch(&mut all, &reports);
        let own = own_marks(&all);
        let Some(first) = own.first() else { return Self::default() };
        let lowest = own.iter().find(|mark| mark.look == Look::Own).unwrap_or(first).order.0;
        let reporter = reports.of_first_mark(lowest);
        let whole = own.windows(2).filter(|pair| pair[1].follows(&pair[0]));
        let longest = whole.map(|pair| (pair[1].at - pair[0].at) * 5 / 4).fold(PAGE_BYTES, usize::max);
        // A quotation brings along the marks of the opinion that it is from.
        let is_borrowed = !opens_report(first, &reports) && own.iter().all(|mark| is_quoted(text, mark.at));
        if is_borrowed || (reporter.is_none() && reports.has_field()) {
            return Self::default();
        }
        let mut pages = Vec::from_iter(page_before(first, &reports).filter(|_| all[0].at == first.at));
        let numbers = HashSet::from_iter(own.iter().map(|mark| mark.order.0));
        let has_neighbour = |mark: &StarMark<'_>| {
            mark.order.1.is_some()
                || numbers.contains(&mark.order.0.wrapping_sub(1))
                || numbers.contains(&(mark.order.0 + 1))
        };
        let mut highest = None;
        for (place, mark) in own.iter().enumerate() {
            // Footnotes that were moved take their marks along.
            if mark.look != Look::Own || Some(mark.order) <= highest {
                continue;
            }
            let next = own.get(place + 1);
            let until = next.map_or(text.len(), |next| next.at);
            let end = match (notes.first_within(mark.at..until), next) {
                (start, Some(next)) if next.follows(mark) => {
                    start.filter(|_| notes.are_sure).unwrap_or(until)
                }
                (None, Some(_)) => continue,
                _ if !(has_neighbour(mark)
                    || is_set_as_a_page(text, mark)
                    || opens_report(mark, &reports)) =>
                {
                    continue;
                }
                (start_of_notes, _) => {
                    let mut end = start_of_notes.unwrap_or(until);
                    if end - mark.at > longest || (start_of_notes.is_none() && notes.may_be_unlabelled) {
                        end = text[mark.at..end].find("\n\n").map_or(end, |length| mark.at + length);
                    }
                    if end - mark.at > longest {
                        continue;
                    }
                    // The next page's mark may have been taken for a citation.
                    let later = &all[all.partition_point(|it| it.at <= mark.at)..];
                    let mut inside = later.iter().take_while(|it| it.at < end);
                    inside.find(|it| it.follows(mark)).map_or(end, |it| it.at)
                }
            };
            highest = Some(mark.order);
            pages.push(Page { bytes: mark.at..end, label: mark.label.into() });
        }
        Self { all: pages, reporter }
    }

    /// The part of `bytes` around the byte `at` that is all on known pages.
    pub fn known_around(&self, at: usize, bytes: Range<usize>) -> Option<Range<usize>> {
        let runs = self.touching(&bytes).chunk_by(|one, next| one.bytes.end == next.bytes.start);
        let mut known = runs.map(|run| run[0].bytes.start..run[run.len() - 1].bytes.end);
        known.find(|run| run.contains(&at)).map(|run| run.start.max(bytes.start)..run.end.min(bytes.end))
    }

    /// The first page of `bytes` and the last, if all of them are on known pages.
    pub fn of_bytes(&self, bytes: Range<usize>) -> Option<[&str; 2]> {
        let touching = self.touching(&bytes);
        (self.known_around(bytes.start, bytes.clone())? == bytes)
            .then(|| [&*touching[0].label, &*touching[touching.len() - 1].label])
    }

    pub fn labelled(&self, label: &str) -> Option<Range<usize>> {
        self.all.iter().find(|page| page.label == label).map(|page| page.bytes.clone())
    }

    pub fn last(&self) -> Option<(&str, Range<usize>)> {
        self.all.last().map(|page| (&*page.label, page.bytes.clone()))
    }

    fn touching(&self, bytes: &Range<usize>) -> &[Page<'a>] {
        let rest = &self.all[self.all.partition_point(|page| page.bytes.end <= bytes.start)..];
        &rest[..rest.partition_point(|page| page.bytes.start < bytes.end)]
    }
}

/// The text of the paragraph up to `at`, or a page's worth of it.
fn paragraph_before(text: &str, at: usize) -> &str {
    let before = &text[text.ceil_char_boundary(at.saturating_sub(PAGE_BYTES))..at];
    let lines = before
        .split_inclusive('\n')
        .rev()
        .take_while(|line| !(line.ends_with('\n') && line.trim().is_empty()));
    &before[before.len() - lines.map(str::len).sum::<usize>()..]
}

fn is_quoted(text: &str, at: usize) -> bool {
    let before = paragraph_before(text, at);
    before.matches('"').count() % 2 == 1 || before.rfind('“') > before.rfind('”')
}

/// Whether a mark with no neighbour is still a page's, unlike that of `dialed *69`: it is in brackets, within a word
/// or between sentences.
fn is_set_as_a_page(text: &str, mark: &StarMark<'_>) -> bool {
    let before = paragraph_before(text, mark.at);
    let after = &text[mark.at + 1 + mark.label.len()..];
    let last_word = before.split_whitespace().next_back().unwrap_or_default();
    let is_after_sentence = last_word.starts_with(char::is_lowercase) && last_word.ends_with('.');
    let is_set_apart = before.trim().is_empty()
        || (is_after_sentence && after.trim_start().starts_with(char::is_uppercase))
        || text[mark.at..].starts_with('[')
        || (before.ends_with(char::is_alphabetic) && after.starts_with(char::is_alphabetic));
    is_set_apart && !is_quoted(text, mark.at)
}

/// Whether the filing is cited at the mark's page, or at the one before.
fn opens_report(mark: &StarMark<'_>, reports: &Reports<'_>) -> bool {
    reports.begin_on(mark.order.0) || reports.begin_on(mark.order.0.wrapping_sub(1))
}

/// All before the first mark, if the filing is cited at the page before it. If it is cited at the mark's own page too,
/// those may be two reporters, and the opinion may begin at the mark.
fn page_before(first: &StarMark<'_>, reports: &Reports<'_>) -> Option<Page<'static>> {
    let (number @ 2.., None) = first.order else { return None };
    (first.look == Look::Own
        && first.at <= PAGE_BYTES
        && reports.begin_on(number - 1)
        && !reports.begin_on(number))
    .then(|| Page { bytes: 0..first.at, label: (number - 1).to_string().into() })
}

#[derive(Clone, Copy)]
struct StarMark<'a> {
    at: usize,
    label: &'a str,
    /// The number, and the letter of a page such as `364A`.
    order: (u32, Option<char>),
    look: Look,
}

/// What the words beside a mark suggest.
#[derive(Clone, Copy, PartialEq)]
enum Look {
    Own,
    /// As in `Commentaries *137 says`. A page can end there too.
    Either,
    /// As in `Commentaries *137 (1769)` or `Venn, at *4 n.2`. Only the next page's mark shows that a page ended there.
    LikelyCited,
    /// As in `id., at *4.`
    Cited,
}

impl StarMark<'_> {
    fn follows(&self, last: &Self) -> bool {
        match self.order {
            (number, None) => number == last.order.0 + 1,
            (number, Some('A')) => last.order == (number, None),
            (number, _) => last.order == (number, Some('A')),
        }
    }
}

/// Those with one star. More stars are a parallel reporter's.
fn marks(text: &str) -> Vec<StarMark<'_>> {
    let found = memchr::memchr_iter(b'*', text.as_bytes()).filter_map(|star| {
        let label = &text[star + 1..starred_end(text, star + 1).filter(|_| !text[..star].ends_with('*'))?];
        let digits = label.trim_end_matches(['A', 'B']);
        let at = star - usize::from(text[..star].ends_with('['));
        let end = page_mark_end(text, at)?;
        // Reprints have the first edition's pages in the margin, as `[*735` and `*736]`.
        let is_marginal = at < star && !text[..end].ends_with(']');
        let look = if is_marginal { Look::Cited } else { look(&text[..at], &text[end..]) };
        Some(StarMark {
            at,
            label,
            order: (digits.parse().ok()?, label[digits.len()..].chars().next()),
            look,
        })
    });
    Some(Vec::from_iter(found.take(MOST_MARKS + 1))).filter(|all| all.len() <= MOST_MARKS).unwrap_or_default()
}

fn look(before: &str, after: &str) -> Look {
    let before = &before[before.ceil_char_boundary(before.len().saturating_sub(64))..];
    // No page begins with the sign that ends a clause.
    if after.starts_with(|next| ".,;:)]-–—".contains(next)) {
        return Look::Cited;
    }
    if before.trim_end_matches([' ', '\t']).replace('\r', "").ends_with("\n\n") {
        return Look::Own;
    }
    let mut words = before.split_whitespace().rev();
    let [last, second_last] = [(); 2].map(|()| words.next().unwrap_or_default());
    let bare = last.trim_matches(|sign: char| !sign.is_alphanumeric());
    let is_mark = |word: &str| word.split_once('*').is_some_and(|it| it.1.starts_with(char::is_numeric));
    let is_in_list = (is_mark(last) && last.ends_with([',', '-', '–', '—']))
        || (is_mark(second_last) && ["and", "or", "to", "through", "&", "-", "–"].contains(&last));
    let is_led = is_in_list
        || ["WL", "LEXIS"].iter().any(|service| service.eq_ignore_ascii_case(second_last))
        || LEADS.iter().any(|lead| lead.eq_ignore_ascii_case(bare));
    let is_like_a_pin = ["(", "n.", "nn.", "& n"].iter().any(|it| after.trim_start().starts_with(it))
        || (is_led && second_last.ends_with([',', '.']));
    let either = if is_like_a_pin { Look::LikelyCited } else { Look::Either };
    match is_led {
        true if after.trim_start().starts_with(char::is_alphanumeric) => either,
        true => Look::Cited,
        false
            if bare.starts_with(|first: char| !first.is_lowercase())
                || last.ends_with('(')
                || last == "op."
                || bare.ends_with(char::is_numeric) =>
        {
            either
        }
        false => Look::Own,
    }
}

/// A page may end after a name, where a cited one could stand too. The filing's citation shows that the first mark is its
/// own, if that is of its first page or the next, or if it is a little later and the next page's mark follows.
fn vouch(all: &mut [StarMark<'_>], reports: &Reports<'_>) {
    let [first, rest @ ..] = all else { return };
    let is_followed = rest.first().is_some_and(|next| next.follows(first));
    if first.look == Look::Either
        && (opens_report(first, reports) || (is_followed && reports.of_first_mark(first.order.0).is_some()))
    {
        first.look = Look::Own;
    }
}

/// The marks of the text's own series. Those that do not look [`Look::Own`] afterwards may still end a page.
fn own_marks<'a>(all: &[StarMark<'a>]) -> Vec<StarMark<'a>> {
    let mut own = series(all);
    // A doubtful mark is the text's own if it goes on from a sure one, or leads up to one, and no sure one has its page.
    let mut sure = Vec::from_iter(own.iter().filter(|it| it.look == Look::Own).map(|it| it.order));
    sure.sort_unstable();
    for is_forward in [true, false] {
        let mut last: Option<StarMark<'_>> = None;
        for mark in &mut own {
            let is_next = |last| {
                if is_forward {
                    mark.follows(&last) && mark.look != Look::LikelyCited
                } else {
                    last.follows(mark)
                }
            };
            if last.is_some_and(is_next) && sure.binary_search(&mark.order).is_err() {
                mark.look = Look::Own;
            }
            last = (mark.look == Look::Own).then_some(*mark).or(last);
        }
        own.reverse();
    }
    // Between two pages that follow each other, the rest are cited.
    let stretches = Vec::from_iter(own.chunk_by(|_, next| next.look != Look::Own));
    let kept = stretches.iter().enumerate().flat_map(|(place, stretch)| {
        let is_whole = stretches.get(place + 1).is_some_and(|next| next[0].follows(&stretch[0]));
        if is_whole { &stretch[..1] } else { stretch }
    });
    kept.copied().collect()
}

/// The marks whose numbers lie together and that most look like the text's own. Nothing, if others look so too.
fn series<'a>(all: &[StarMark<'a>]) -> Vec<StarMark<'a>> {
    let mut marks = Vec::from_iter(all.iter().copied().filter(|it| it.look != Look::Cited));
    marks.sort_by_key(|it| it.order);
    let together = marks.chunk_by(|one, next| next.order.0 - one.order.0 <= MOST_PAGES_LEFT_OUT);
    let sure = |marks: &[StarMark<'_>]| marks.iter().filter(|it| it.look == Look::Own).count();
    let mut rivals = Vec::from_iter(together.map(|marks| (sure(marks), marks)));
    rivals.sort_by_key(|it| it.0);
    let (most, best) = rivals.pop().unwrap_or_default();
    let second = rivals.pop().unwrap_or_default().0;
    // A quotation may bring a mark or two along. More may be a second reporter's, whose pages can be four times as long.
    if most == second || (second > 1 && most <= second * 5) {
        return Vec::new();
    }
    let mut best = best.to_vec();
    best.sort_by_key(|it| it.at);
    best
}

/// The length of the mark that begins `text`, with the space after it, or 0.
pub(super) fn leading_bytes(text: &str) -> usize {
    page_mark_end(text, 0).map_or(0, |end| text.len() - text[end..].trim_start().len())
}
