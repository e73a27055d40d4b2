//! Quotes what a query requires and a snippet had no room for.
//!
//! For `negligence /p railroad`, a long paragraph may hold the two words too far apart for one snippet. The further
//! passage then shows the nearest `railroad` that shares a paragraph with `negligence`, and never one that does not.

use std::ops::Range;

use super::{Cut, Extent, MAX_MATCHES, Match, Snippet, Sought, cut};
use crate::{Condition, Pattern, Places, Query, scan::Scan, spans::Span};

const MOST_PASSAGES: usize = 2;
const PASSAGE_WORDS: u32 = 32;

impl Query {
    /// The same query, with snippets that fill [`Snippet::elsewhere`].
    pub fn quoting_elsewhere(mut self) -> Self {
        self.quotes_elsewhere = true;
        self
    }
}

/// For each thing that a reader wants to see, such as each side of a connector, the places where it is part of a match.
pub(super) fn sought(parts: &[Sought<'_>], places: &mut impl Places) -> Vec<Vec<Span>> {
    let mut sought = Vec::new();
    for part in parts {
        let Sought::Pattern(pattern) = part else { continue };
        let room = MAX_MATCHES / parts.len();
        let matched = pattern.spans(places).earliest(room);
        add_sides(pattern, matched, places, &mut sought);
    }
    sought
}

/// As [`sought`], for what a condition requires. Of alternatives, one is enough. They share `room` places.
pub(super) fn required(condition: &Condition, room: usize, places: &mut impl Places) -> Vec<Vec<Span>> {
    match condition {
        Condition::Has(pattern) => {
            let mut sides = Vec::new();
            add_sides(pattern, pattern.spans(places).earliest(room.max(1)), places, &mut sides);
            sides
        }
        Condition::All(parts) => {
            parts.iter().flat_map(|it| required(it, room / parts.len(), places)).collect()
        }
        Condition::Any(parts) => {
            vec![parts.iter().flat_map(|it| required(it, room / parts.len(), places)).flatten().collect()]
        }
        Condition::Not(_) => Vec::new(),
    }
}

/// `matched` are the places of `pattern` that count.
fn add_sides(
    pattern: &Pattern,
    mut matched: Vec<Span>,
    places: &mut impl Places,
    sought: &mut Vec<Vec<Span>>,
) {
    let Pattern::Chain(sides, _) = pattern else { return sought.push(matched) };
    matched.sort();
    for side in sides {
        let mut spans = side.spans(places).earliest(MAX_MATCHES);
        spans.retain(|span| matched.binary_search(span).is_ok());
        // Sides may share their places, as in `a /s a /s a`, and must not multiply the memory.
        spans.truncate(MAX_MATCHES / sides.len());
        spans.shrink_to_fit();
        add_sides(side, spans, places, sought);
    }
}

/// A passage for each of `sought` that the words at `in_snippet` lack, from the nearest of its places.
pub(super) fn passages(
    text: &str,
    scan: &mut Scan<'_>,
    sought: &[Vec<Span>],
    in_snippet: Range<u32>,
) -> Vec<Snippet> {
    let matches = Vec::from_iter(sought.iter().flatten().map(|&span| Match { span, part: 0 }));
    let distance = |span: &&Span| span.first.abs_diff(in_snippet.start);
    let mut shown = vec![in_snippet.clone()];
    let mut passages = Vec::new();
    for spans in sought {
        let is_shown = spans.iter().any(|span| shown.iter().any(|words| words.contains(&span.first)));
        if !is_shown
            && passages.len() < MOST_PASSAGES
            && let Some(&nearest) = spans.iter().min_by_key(distance)
        {
            let Cut { snippet, words, .. } =
                cut(text, scan, &matches, Some(nearest), Extent::of(PASSAGE_WORDS));
            passages.push(snippet);
            shown.push(words);
        }
    }
    passages
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use crate::{Query, Syntax, snippet::snippet};

    /// The text of the snippet, and then of each further passage.
    fn quoted(query: &str, text: &str) -> Vec<String> {
        let query = Query::parse(query, Syntax::Legal).unwrap().quoting_elsewhere();
        let Ok(found) = snippet(&query, text, &mut || Ok::<_, Infallible>(()));
        [found.text].into_iter().chain(found.elsewhere.into_iter().map(|passage| passage.text)).collect()
    }

    #[test]
    fn a_further_passage_is_from_the_paragraph_that_matched() {
        let filler = "The parties went on at length. ".repeat(30);
        let text = format!(
            "Smith against Caption Railroad.\n\n{filler}\n\nNegligence was found. {filler}The guilty railroad paid."
        );
        let passages = quoted("negligence /p railroad", &text);
        assert_eq!(passages.len(), 2);
        assert!(passages[0].starts_with("Negligence") && passages[1] == "The guilty railroad paid.");
        assert_eq!(quoted("negligence railroad", &text).len(), 1);
        assert_eq!(quoted("guilty /s railroad", &text).len(), 1);
        assert_eq!(quoted("smith AND negligence AND guilty", &text).len(), 3);
    }
}
