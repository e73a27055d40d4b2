//! Chooses the passage that best shows why a filing was found.
//!
//! A held search must quote what it did before, so any new way of choosing has to leave older holds theirs.

mod elsewhere;
mod endnotes;
mod headings;
mod layout;
mod parts;
mod passages;
mod reporters;
mod star_pages;

use std::ops::Range;

pub use layout::Layout;
pub use parts::Part;
pub use passages::Passage;
use serde::{Deserialize, Serialize};

use crate::{
    Condition, Mark, Pattern, Places, Query, TermId,
    matching::{distinct, unless_stopped},
    phrase::{Interruptions, phrase_spans},
    scan::Scan,
    spans::{Span, Spans},
};

/// The words of a snippet: two or three lines of a result list.
const WORDS: u32 = 48;
/// The most words shown before the first match.
const LEAD_WORDS: u32 = 12;
/// The most that are shown before a citation, and the least unless its paragraph has fewer.
const CITING_LEAD_WORDS: [u32; 2] = [70, 16];
/// A snippet grows to this many words if it then shows more of what the query requires.
const STRETCHED_WORDS: u32 = 80;
/// The parts of a query share this many matches, and each keeps its earliest. It bounds them to 4 MB.
const MAX_MATCHES: usize = 1 << 18;
/// As plain words these tell nothing, so they are marked only if nothing else is found.
const COMMON_WORDS: &[&str] = &[
    "a", "an", "and", "are", "as", "at", "be", "by", "can", "do", "does", "for", "from", "has", "how", "if",
    "in", "is", "it", "of", "on", "or", "that", "the", "to", "was", "what", "when", "which", "who", "with",
];
/// Cuts a snippet whose words or gaps are absurdly long.
const MAX_BYTES: usize = 2048;
/// The most punctuation, in bytes, that is kept with the first word and with the last.
const EDGE_BYTES: usize = 16;

/// A passage, just as the filing has it, with the query's matches as code-point ranges.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Snippet {
    pub text: String,
    pub highlights: Vec<[u32; 2]>,
    /// Under [`Query::quoting_elsewhere`], passages with what the query requires and this one lacks.
    pub elsewhere: Vec<Snippet>,
    /// Under [`Query::quoting_passages`].
    pub passages: Option<Vec<Passage>>,
}

/// A snippet, and where its text has it.
#[derive(Default)]
struct Cut {
    snippet: Snippet,
    /// The positions of the words that it shows.
    words: Range<u32>,
    bytes: Range<usize>,
}

/// How much a passage may take.
struct Extent {
    words: u32,
    /// The positions that it stays within.
    within: Range<u32>,
    /// It takes up to this many more words at each end, if it then ends at a space and not inside `well-settled`.
    slack: u32,
    /// It begins with the sentence that its first match is cited for.
    is_citing: bool,
}

impl Extent {
    fn of(words: u32) -> Self {
        Self { words, within: 0..u32::MAX, slack: 0, is_citing: false }
    }

    fn for_query(query: &Query) -> Self {
        let is_citing = query.quotes_citations;
        Self { is_citing, ..Self::of(if is_citing { WORDS / 2 } else { WORDS }) }
    }
}

/// A place where some part of the query is found.
struct Match {
    span: Span,
    /// Which part, as a place among the weights.
    part: usize,
}

/// The passage of `text` with the most telling matches, or its beginning if there are none.
/// It gives up as [`Condition::holds`] does.
pub fn snippet<E>(query: &Query, text: &str, stop: &mut dyn FnMut() -> Result<(), E>) -> Result<Snippet, E> {
    Snippets::new(query).of(text, &[], stop)
}

/// Makes the snippets of one query's hits, working out only once what they share.
pub struct Snippets<'q> {
    query: &'q Query,
    /// The telling parts, and then those that count only if none of these is found.
    parts: [Vec<Sought<'q>>; 2],
    scan: Scan<'q>,
}

/// Something in a query that is worth marking.
enum Sought<'q> {
    Word(TermId),
    Pattern(&'q Pattern),
}

impl<'q> Snippets<'q> {
    pub fn new(query: &'q Query) -> Self {
        Self { query, parts: parts_of(query), scan: Scan::for_query(query) }
    }

    /// Another for the same query, with working memory of its own.
    pub fn fresh(&self) -> Self {
        Self::new(self.query)
    }

    /// The field whose values [`Self::of`] wants, if it wants any.
    pub fn citation_field(&self) -> Option<&'q String> {
        self.query.citation_field.as_ref()
    }

    /// As [`snippet`], for a filing that has these values in its field for citations.
    pub fn of<E>(
        &mut self,
        text: &str,
        citations: &[&str],
        stop: &mut dyn FnMut() -> Result<(), E>,
    ) -> Result<Snippet, E> {
        let Self { query, parts: [telling, common], scan } = self;
        scan.read(text);
        let (mut matches, weights) = unless_stopped(scan, stop, |places| {
            let found = match_parts(query, telling, places);
            if found.0.is_empty() { match_parts(query, common, places) } else { found }
        })?;
        matches.sort_by_key(|found| found.span);
        let best = window(query, &matches, &weights).map(|(_, span)| span);
        let Cut { mut snippet, words: shown, .. } = cut(text, scan, &matches, best, Extent::for_query(query));
        if query.passages > 0 {
            snippet.passages =
                Some(passages::best(query, (text, citations), scan, (&matches, &weights), stop)?);
        }
        if query.quotes_elsewhere && query.binds() {
            let sought = unless_stopped(scan, stop, |places| elsewhere::sought(telling, places))?;
            snippet.elsewhere = elsewhere::passages(text, scan, &sought, shown);
        }
        Ok(snippet)
    }
}

/// The positions of every word that a passage around the window may show, and of every match that it may show part of.
fn nearby_positions(
    window: Option<Span>,
    matches: &[Match],
    (lead, words): (u32, u32),
    slack: u32,
) -> Range<u32> {
    let Span { first, last } = window.unwrap_or(Span { first: 0, last: 0 });
    let shown = first.saturating_sub(lead + slack)..(last + 1).max(first + words) + slack;
    let spans = matches.iter().map(|found| found.span);
    let touching = spans.filter(|span| span.last >= shown.start && span.first < shown.end);
    touching.fold(shown.clone(), |all, span| all.start.min(span.first)..all.end.max(span.last + 1))
}

/// The run of matches that the snippet shows, and its weight.
fn window(query: &Query, matches: &[Match], weights: &[u32]) -> Option<(u32, Span)> {
    let mut best = best_window(matches, weights, WORDS - LEAD_WORDS);
    if query.binds() {
        let stretched = best_window(matches, weights, STRETCHED_WORDS - LEAD_WORDS);
        best = stretched.filter(|stretched| best.is_some_and(|best| stretched.0 > best.0)).or(best);
    }
    best
}

/// A passage around the window.
fn cut(
    text: &str,
    scan: &mut Scan<'_>,
    matches: &[Match],
    window: Option<Span>,
    Extent { words, within, slack, is_citing }: Extent,
) -> Cut {
    let [lead, least_lead] = if is_citing { CITING_LEAD_WORDS } else { [LEAD_WORDS, 0] };
    let nearby = nearby_positions(window, matches, (lead, words), slack);
    let offsets = scan.offsets(text, nearby.clone());
    let Some(last_offsets) = offsets.last() else { return Default::default() };
    let offsets_of = |position: u32| *offsets.get((position - nearby.start) as usize).unwrap_or(last_offsets);
    let (first, last) = match window {
        Some(window) => {
            let mut last_start = |mark, until: u32| {
                let starts = scan.marked(mark);
                starts[..starts.partition_point(|&start| start <= until)].last().copied().unwrap_or(0)
            };
            let paragraph = if is_citing { last_start(Mark::Paragraph, window.first) } else { 0 };
            let sentence = last_start(Mark::Sentence, window.first.saturating_sub(least_lead));
            let mut first = sentence.max(paragraph).max(window.first.saturating_sub(lead)).max(within.start);
            while offsets_of(window.first).0 - offsets_of(first).0 > MAX_BYTES / 2 {
                first += 1;
            }
            let counted_from = if is_citing { window.first } else { first };
            (first, window.last.max(counted_from + words - 1).min(within.end - 1))
        }
        None => (0, words - 1),
    };
    let is_spaced = |left: u32| {
        let (end, next) = (offsets_of(left).1, offsets.get((left + 1 - nearby.start) as usize));
        next.is_none_or(|next| text.get(end..next.0).is_some_and(|gap| gap.contains(char::is_whitespace)))
    };
    let mut earlier = (within.start..=first).rev().take(slack as usize);
    let whole = earlier.find(|&at| at == within.start || is_spaced(at - 1));
    let first =
        whole.filter(|&at| offsets_of(first).0.abs_diff(offsets_of(at).0) <= MAX_BYTES / 8).unwrap_or(first);
    let last = (last..within.end).take(slack as usize).find(|&at| is_spaced(at)).unwrap_or(last);
    let (mut start, mut end) = (offsets_of(first).0, offsets_of(last).1);
    let is_edge = |character: char| !character.is_whitespace() && !character.is_alphanumeric();
    let before = &text[text.ceil_char_boundary(start.saturating_sub(EDGE_BYTES))..start];
    start -= before.len() - before.trim_end_matches(is_edge).len();
    let after = &text[end..text.floor_char_boundary(end + EDGE_BYTES)];
    end += after.len() - after.trim_start_matches(is_edge).len();
    end = end.min(text.floor_char_boundary(start + MAX_BYTES));

    let code_point = |byte: usize| text[start..byte.clamp(start, end)].chars().count() as u32;
    let mut highlights: Vec<[u32; 2]> = Vec::new();
    let interruptions = Interruptions::of(scan);
    let shown = matches.iter().filter(|found| found.span.last >= first && found.span.first <= last);
    let mut marked = Vec::from_iter(shown.flat_map(|found| interruptions.around_footnotes(found.span)));
    marked.sort();
    for span in marked {
        let from = code_point(offsets_of(span.first).0);
        let to = code_point(offsets_of(span.last).1);
        match highlights.last_mut() {
            Some([_, previous]) if from < *previous => *previous = to.max(*previous),
            _ if from < to => highlights.push([from, to]),
            _ => {}
        }
    }
    let past_last = nearby.start + offsets.partition_point(|word| word.1 <= end) as u32;
    let snippet = Snippet { text: text[start..end].to_owned(), highlights, ..Snippet::default() };
    Cut { snippet, words: first..past_last, bytes: start..end }
}

fn parts_of(query: &Query) -> [Vec<Sought<'_>>; 2] {
    let mut patterns = Vec::new();
    // What is left of a term's repeats once the patterns have had theirs is its use as a plain word.
    let mut plain_uses: Vec<u32> = query.terms().iter().map(|term| term.repeats).collect();
    if let Some(condition) = query.condition() {
        collect_wanted(condition, &mut patterns);
    }
    patterns.extend(query.groups());
    for pattern in &patterns {
        for_each_term(pattern, &mut |term| {
            let forms = query.forms.iter().filter(|form| form.written == term).map(|form| form.added);
            forms.chain([term]).for_each(|term| plain_uses[term] = plain_uses[term].saturating_sub(1));
        });
    }
    let plain = (0..plain_uses.len()).filter(|&term| plain_uses[term] > 0);
    let is_common =
        |&id: &TermId| !query.terms()[id].root && COMMON_WORDS.contains(&query.terms()[id].text.as_str());
    let (common, plain): (Vec<_>, Vec<_>) = plain.partition(is_common);
    // Unquoted words stand in the condition too, if they are what finds the filing.
    let is_common_word = |pattern: &&Pattern| {
        !query.binds() && matches!(pattern, Pattern::Phrase(ids) if ids.len() == 1 && is_common(&ids[0]))
    };
    let (common_patterns, patterns): (Vec<_>, Vec<_>) =
        distinct(&patterns).copied().partition(is_common_word);
    [(patterns, plain), (common_patterns, common)].map(|(patterns, words)| {
        patterns.into_iter().map(Sought::Pattern).chain(words.into_iter().map(Sought::Word)).collect()
    })
}

/// The matches, and the weight of each part that has any.
fn match_parts(query: &Query, parts: &[Sought<'_>], places: &mut impl Places) -> (Vec<Match>, Vec<u32>) {
    let (mut matches, mut weights) = (Vec::new(), Vec::new());
    for part in parts {
        // With no corpus at hand, long words and those that this text uses little count as the telling ones.
        let mut letters = 0;
        let mut count = |term: TermId| letters += query.terms()[term].text.len().min(10) as u32;
        let spans = match *part {
            Sought::Word(term) if !places.has(term) => continue,
            Sought::Word(term) => {
                count(term);
                Spans::new(phrase_spans(&[term], places))
            }
            Sought::Pattern(pattern) => {
                for_each_term(pattern, &mut count);
                pattern.spans(places)
            }
        };
        let part = weights.len();
        weights.push(letters * 64 / (spans.len() as u32 + 3).ilog2());
        matches
            .extend(spans.earliest(MAX_MATCHES / parts.len()).into_iter().map(|span| Match { span, part }));
    }
    (matches, weights)
}

fn collect_wanted<'a>(condition: &'a Condition, patterns: &mut Vec<&'a Pattern>) {
    match condition {
        Condition::Has(pattern) => patterns.push(pattern),
        Condition::All(parts) | Condition::Any(parts) => {
            parts.iter().for_each(|part| collect_wanted(part, patterns))
        }
        Condition::Not(_) => {}
    }
}

fn for_each_term(pattern: &Pattern, visit: &mut impl FnMut(TermId)) {
    match pattern {
        Pattern::Phrase(terms) => terms.iter().copied().for_each(visit),
        Pattern::Spelled(slots) => slots.iter().flat_map(|slot| &slot.spellings[0]).copied().for_each(visit),
        Pattern::Either(parts) | Pattern::Chain(parts, _) => {
            parts.iter().for_each(|part| for_each_term(part, visit))
        }
    }
}

/// The earliest of the heaviest runs of matches that begin within `words` words, and its weight.
/// A part weighs only once in a run; its further matches break ties.
fn best_window(matches: &[Match], weights: &[u32], words: u32) -> Option<(u32, Span)> {
    let mut counts = vec![0u32; weights.len()];
    let (mut weight, mut end) = (0, 0);
    let mut best: Option<((u32, usize), Span)> = None;
    for (start, leading) in matches.iter().enumerate() {
        while let Some(next) = matches.get(end).filter(|next| next.span.first < leading.span.first + words) {
            weight += if counts[next.part] == 0 { weights[next.part] } else { 0 };
            counts[next.part] += 1;
            end += 1;
        }
        let merit = (weight, end - start);
        if best.is_none_or(|(most, _)| merit > most) {
            best = Some((merit, Span { first: leading.span.first, last: matches[end - 1].span.last }));
        }
        counts[leading.part] -= 1;
        weight -= if counts[leading.part] == 0 { weights[leading.part] } else { 0 };
    }
    best.map(|((weight, _), window)| (weight, window))
}
