//! Several passages of one filing, each with its place in the text and its page.

use std::{cmp::Reverse, ops::Range};

use serde::{Deserialize, Serialize};

use super::{Cut, MAX_BYTES, Match, WORDS, cut, star_pages, window};
use crate::{Query, scan::Scan};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Passage {
    pub text: String,
    /// In code points of the passage.
    pub highlights: Vec<[u32; 2]>,
    /// In code points of the filing.
    pub place: Range<u32>,
    /// The page on which it begins, such as `692` or `364A`.
    pub page: Option<String>,
}

impl Query {
    /// The same query, with snippets that have up to `count` [`super::Snippet::passages`].
    pub fn quoting_passages(mut self, count: u8) -> Self {
        self.passages = count;
        self
    }
}

/// The best first. Each is cut from the words that the better ones have left. `matches` are in order.
pub(super) fn best<E>(
    query: &Query,
    text: &str,
    scan: &mut Scan<'_>,
    (matches, weights): (&[Match], &[u32]),
    stop: &mut dyn FnMut() -> Result<(), E>,
) -> Result<Vec<Passage>, E> {
    let best_within = |words: Range<u32>| {
        let [first, end] =
            [words.start, words.end].map(|at| matches.partition_point(|it| it.span.first < at));
        let (weight, span) = window(query, matches.get(first..end)?, weights)?;
        Some((weight, Some(span), words))
    };
    // A text with no match gives its beginning.
    let mut stretches = vec![best_within(0..u32::MAX).unwrap_or((0, None, 0..u32::MAX))];
    let mut passages = Vec::new();
    while passages.len() < query.passages.into()
        && let Some((_, span, words)) = stretches.pop()
    {
        stop()?;
        let mut made = cut(text, scan, matches, span, WORDS, words.clone());
        end_on_a_whole_word(text, scan, &mut made);
        if let Some(span) = span {
            let rest = [words.start..made.words.start, made.words.end.max(span.first + 1)..words.end];
            stretches.extend(rest.into_iter().filter_map(best_within));
            stretches.sort_by_key(|&(weight, span, _)| (weight, Reverse(span)));
        }
        passages.extend((!made.bytes.is_empty()).then(|| placed(text, made)));
    }
    Ok(passages)
}

/// The limit on bytes may have cut a word in two. That word is left whole for another passage.
fn end_on_a_whole_word(text: &str, scan: &Scan<'_>, Cut { snippet, words, bytes }: &mut Cut) {
    if bytes.len() + char::MAX.len_utf8() <= MAX_BYTES {
        return;
    }
    let next = scan.offsets(text, words.end..words.end + 1);
    let Some(&(start, _)) = next.first().filter(|word| (bytes.start + 1..bytes.end).contains(&word.0)) else {
        return;
    };
    snippet.text = text[bytes.start..start].trim_end().into();
    bytes.end = bytes.start + snippet.text.len();
    let length = snippet.text.chars().count() as u32;
    snippet.highlights.retain_mut(|[from, to]| {
        *to = length.min(*to);
        from < to
    });
}

fn placed(text: &str, Cut { snippet, mut bytes, .. }: Cut) -> Passage {
    // A passage that opened with a page mark would be on a later page than the marks before it say.
    let mark = &snippet.text[..star_pages::leading_bytes(&snippet.text)];
    let mut dropped = mark.chars().count() as u32;
    if mark == snippet.text || snippet.highlights.first().is_some_and(|first| first[0] < dropped) {
        dropped = 0;
    } else {
        bytes.start += mark.len();
    }
    let start = text[..bytes.start].chars().count() as u32;
    Passage {
        text: text[bytes.clone()].into(),
        highlights: snippet.highlights.iter().map(|ends| ends.map(|at| at - dropped)).collect(),
        place: start..start + text[bytes.clone()].chars().count() as u32,
        page: star_pages::page_at(text, bytes.start).map(Into::into),
    }
}
