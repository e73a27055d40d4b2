//! Several passages of one filing, each with its place in the text, its page and its part.

use std::{cmp::Reverse, ops::Range};

use serde::{Deserialize, Serialize};

use super::{
    Cut, Extent, MAX_BYTES, MAX_MATCHES, Match, Snippet, cut,
    elsewhere::required,
    endnotes::Endnotes,
    parts::{Part, Parts},
    star_pages::{Pages, leading_bytes},
    window,
};
use crate::{Query, matching::unless_stopped, scan::Scan, spans::Span};

/// Enough for a docket number or a section with its subsections.
const SLACK_WORDS: u32 = 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Passage {
    pub text: String,
    /// In code points of the passage.
    pub highlights: Vec<[u32; 2]>,
    /// In code points of the filing.
    pub place: Range<u32>,
    /// The page on which it begins, such as `692` or `364A`. Nothing, unless all of it is on pages that are sure.
    pub page: Option<String>,
    /// The page on which it ends, if that is a later one.
    pub last_page: Option<String>,
    /// The one of the filing's citations that has those pages.
    pub reporter: Option<String>,
    pub part: Option<Part>,
}

impl Query {
    /// The same query, with snippets that have up to `count` [`super::Snippet::passages`].
    pub fn quoting_passages(mut self, count: u8) -> Self {
        self.passages = count;
        self
    }

    /// The same query, with the snippets and passages that `other` asks for.
    pub fn quoting_as(mut self, other: &Self) -> Self {
        (self.passages, self.quotes_elsewhere) = (other.passages, other.quotes_elsewhere);
        self
    }

    /// The same query, with snippets and passages that show what their citations are cited for, which comes before them.
    pub fn quoting_citations(mut self) -> Self {
        self.quotes_citations = true;
        self
    }

    /// The same query, with passages whose pages are those of a citation in this field.
    pub fn with_citations_in(mut self, field: &str) -> Self {
        self.citation_field = Some(field.into());
        self
    }
}

/// The words that better passages have left, with the weight of their best matches and where those are.
type Stretch = (u32, Option<Span>, Range<u32>);

/// The best first. Each is cut from the words that the better ones have left. `matches` are in order.
pub(super) fn best<E>(
    query: &Query,
    (text, citations): (&str, &[&str]),
    scan: &mut Scan<'_>,
    (matches, weights): (&[Match], &[u32]),
    stop: &mut dyn FnMut() -> Result<(), E>,
) -> Result<Vec<Passage>, E> {
    let notes = Endnotes::of(text);
    let (pages, parts) = (Pages::of(text, citations, &notes), Parts::of(text, &notes));
    let mut unshown = match query.condition().filter(|_| query.binds()) {
        Some(condition) => unless_stopped(scan, stop, |places| required(condition, MAX_MATCHES, places))?,
        None => Vec::new(),
    };
    let stretch = |words| best_within(query, matches, weights, words);
    // A text with no match gives its beginning.
    let mut stretches = vec![stretch(0..u32::MAX).unwrap_or((0, None, 0..u32::MAX))];
    let (mut passages, mut taken) = (Vec::new(), Vec::new());
    while passages.len() < query.passages.into()
        && let Some((_, span, words)) = take_next(query, &mut stretches, &unshown)
    {
        stop()?;
        let extent = Extent { within: words.clone(), slack: SLACK_WORDS, ..Extent::for_query(query) };
        let mut made = cut(text, scan, matches, span, extent);
        made.end_on_a_whole_word(text, scan);
        if let Some(span) = span {
            let rest = [words.start..made.words.start, made.words.end.max(span.first + 1)..words.end];
            stretches.extend(rest.into_iter().filter_map(stretch));
            stretches.sort_by_key(|&(weight, span, _)| (weight, Reverse(span)));
        }
        unshown.retain(|spans| !spans.iter().any(|span| made.words.contains(&span.first)));
        taken.iter().for_each(|bytes| made.stay_out_of(text, bytes));
        made.stay_on_known_pages(text, &pages);
        made.stay_in_one_part(text, &parts);
        if !made.bytes.is_empty() {
            made.drop_leading_mark(text);
            taken.push(made.bytes.clone());
            passages.push(placed(text, made, &pages, &parts));
        }
    }
    Ok(passages)
}

fn best_within(query: &Query, matches: &[Match], weights: &[u32], words: Range<u32>) -> Option<Stretch> {
    let [first, end] = [words.start, words.end].map(|at| matches.partition_point(|it| it.span.first < at));
    let (weight, span) = window(query, matches.get(first..end)?, weights)?;
    Some((weight, Some(span), words))
}

/// The last of the stretches, which is the best, unless another place shows more of what is required and still `unshown`.
fn take_next(query: &Query, stretches: &mut Vec<Stretch>, unshown: &[Vec<Span>]) -> Option<Stretch> {
    let best = stretches.last()?.1;
    let is_in_best = |span: &Span| best.is_some_and(|best| (best.first..=best.last).contains(&span.first));
    let in_best = unshown.iter().filter(|spans| spans.iter().any(is_in_best)).count();
    let of_parts = unshown.iter().enumerate();
    let mut wanted =
        Vec::from_iter(of_parts.flat_map(|(part, it)| it.iter().map(move |&span| Match { span, part })));
    wanted.sort_by_key(|found| found.span);
    let weights = vec![1; unshown.len()];
    let others = stretches.iter().enumerate();
    let others =
        others.filter_map(|(place, it)| Some((place, best_within(query, &wanted, &weights, it.2.clone())?)));
    match others.max_by_key(|(_, other)| other.0).filter(|(_, other)| other.0 as usize > in_best) {
        Some((place, other)) => {
            stretches.remove(place);
            Some(other)
        }
        None => stretches.pop(),
    }
}

impl Cut {
    /// Keeps only these of its bytes, less any space at an end that moves.
    fn narrow(&mut self, text: &str, Range { start, end }: Range<usize>) {
        let kept = if start > self.bytes.start { text[start..end].trim_start() } else { &text[start..end] };
        let (start, kept) = (end - kept.len(), if end < self.bytes.end { kept.trim_end() } else { kept });
        let [dropped, length] = [&text[self.bytes.start..start], kept].map(|it| it.chars().count() as u32);
        self.snippet.highlights.retain_mut(|ends| {
            *ends = ends.map(|at| at.saturating_sub(dropped).min(length));
            ends[0] < ends[1]
        });
        self.snippet.text = kept.into();
        self.bytes = start..start + kept.len();
    }

    /// The bytes of the text from its first match to its last.
    fn marked_bytes(&self) -> Option<Range<usize>> {
        let Snippet { text, highlights, .. } = &self.snippet;
        let byte = |point: u32| {
            self.bytes.start + text.char_indices().nth(point as usize).map_or(text.len(), |it| it.0)
        };
        Some(byte(highlights.first()?[0])..byte(highlights.last()?[1]))
    }

    /// The limit on bytes may have cut a word in two. That word is left whole for another passage.
    fn end_on_a_whole_word(&mut self, text: &str, scan: &Scan<'_>) {
        let Range { start, end } = self.bytes;
        if end - start + char::MAX.len_utf8() > MAX_BYTES
            && let Some(next) = scan.offsets(text, self.words.end..self.words.end + 1).first()
            && (start + 1..end).contains(&next.0)
        {
            self.narrow(text, start..next.0);
        }
    }

    /// Two neighbours would both take the signs between their words.
    fn stay_out_of(&mut self, text: &str, taken: &Range<usize>) {
        let Range { start, end } = self.bytes;
        if start < taken.end && taken.start < end {
            self.narrow(text, if start < taken.start { start..taken.start } else { taken.end.min(end)..end });
        }
    }

    /// If its matches have a page, it gives up the words around them that have none, such as the first of the footnotes.
    fn stay_on_known_pages(&mut self, text: &str, pages: &Pages<'_>) {
        if let Some(marked) = self.marked_bytes()
            && let Some(known) = pages.known_around(marked.start, self.bytes.clone())
            && marked.end <= known.end
        {
            self.narrow(text, known);
        }
    }

    /// If its matches are in one opinion, it gives up the words around them that are another's.
    fn stay_in_one_part(&mut self, text: &str, parts: &Parts) {
        if let Some(marked) = self.marked_bytes()
            && let (Some(_), part) = parts.around(marked.start)
            && marked.end <= part.end
        {
            self.narrow(text, part.start.max(self.bytes.start)..part.end.min(self.bytes.end));
        }
    }

    fn drop_leading_mark(&mut self, text: &str) {
        let start = self.bytes.start + leading_bytes(&self.snippet.text);
        let is_marked = self.marked_bytes().is_some_and(|marked| marked.start < start);
        if (self.bytes.start + 1..self.bytes.end).contains(&start) && !is_marked {
            self.narrow(text, start..self.bytes.end);
        }
    }
}

fn placed(text: &str, Cut { snippet, bytes, .. }: Cut, pages: &Pages<'_>, parts: &Parts) -> Passage {
    let start = text[..bytes.start].chars().count() as u32;
    let part = parts.of_bytes(&bytes);
    let ends = pages.of_bytes(bytes);
    Passage {
        place: start..start + snippet.text.chars().count() as u32,
        text: snippet.text,
        highlights: snippet.highlights,
        page: ends.map(|[first, _]| first.into()),
        last_page: ends.filter(|[first, last]| first != last).map(|[_, last]| last.into()),
        reporter: ends.and(pages.reporter).map(String::from),
        part,
    }
}
