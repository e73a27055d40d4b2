//! Finds whose words each stretch of a filing is: the court's, or those of a judge who concurs or dissents.
//!
//! An opinion reaches from its [heading](super::headings) to the next. Footnotes that are gathered after several
//! opinions go with the one that calls them. All else has no part, since a wrong one could be cited as the holding.

use std::ops::Range;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use super::{
    endnotes::{Endnotes, bracketed_label},
    headings::{Heading, heading},
    star_pages::leading_bytes,
};

/// Bounds the memory. A text with more headings, notes or calls has no parts.
const MOST_STRETCHES: usize = 1 << 16;
/// A court does not say these, so an opinion that does has a heading which was not understood.
const OWN_VOTES: [&str; 5] =
    ["I dissent", "I respectfully dissent", "I therefore dissent", "I must dissent", "I concur"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    Majority,
    Concurrence,
    Dissent,
}

/// The byte at which each stretch begins, in order. Neighbours differ.
pub(super) struct Parts(Vec<(usize, Option<Part>)>);

/// Where a stretch begins.
enum Start<'a> {
    Opinion(Option<Part>),
    /// With its label, if it has one as `[3]` is.
    Note(Option<&'a str>),
}

impl Parts {
    pub fn of(text: &str, notes: &Endnotes) -> Self {
        let mut starts = opinions(text);
        if starts.iter().all(|(_, start)| matches!(start, Start::Opinion(None))) {
            return Self(Vec::new());
        }
        let labelled = notes.labelled_starts().map(|at| (at, bracketed_label(text[at..].trim_start())));
        starts.extend(labelled.map(|(at, label)| (at, Start::Note(label))).take(MOST_STRETCHES));
        if starts.len() >= MOST_STRETCHES {
            return Self(Vec::new());
        }
        starts.sort_by_key(|(at, start)| (*at, matches!(start, Start::Note(_))));
        let ends = starts.iter().skip(1).map(|(at, _)| *at).chain([text.len()]);
        let stretches = Vec::from_iter(starts.iter().zip(ends).map(|((at, start), end)| (*at..end, start)));
        let mut parts = attribute(text, &stretches);
        parts.dedup_by_key(|(_, part)| *part);
        Self(parts)
    }

    /// The part that all of `bytes` are in.
    pub fn of_bytes(&self, bytes: &Range<usize>) -> Option<Part> {
        let (part, whole) = self.around(bytes.start);
        part.filter(|_| bytes.end <= whole.end)
    }

    /// The part of the byte `at`, and how far it reaches.
    pub fn around(&self, at: usize) -> (Option<Part>, Range<usize>) {
        let next = self.0.partition_point(|&(start, _)| start <= at);
        let (start, part) = self.0[..next].last().copied().unwrap_or_default();
        (part, start..self.0.get(next).map_or(usize::MAX, |&(start, _)| start))
    }
}

/// The byte at which each opinion begins, whether or not its part is known.
pub(super) fn heading_starts(text: &str) -> Vec<usize> {
    opinions(text).into_iter().map(|(at, _)| at).collect()
}

/// The headings, after a stretch for the caption.
fn opinions(text: &str) -> Vec<(usize, Start<'_>)> {
    let mut starts = vec![(0, Start::Opinion(None))];
    let (mut has_author, mut read_to) = (false, 0);
    let ends = memchr::memchr2_iter(b'\n', b'.', text.as_bytes()).map(|at| at + 1);
    for end in [0].into_iter().chain(ends) {
        if end < read_to || starts.len() >= MOST_STRETCHES {
            continue;
        }
        let at = text.len() - text[end..].trim_start().len();
        read_to = at + 1;
        let Some(is_apart) = sentence_begins(&text[..at]) else { continue };
        let part = match heading(&text[at + leading_bytes(&text[at..])..], is_apart) {
            None => continue,
            Some(Heading::Of(part)) => Some(part),
            Some(Heading::Author) => (!has_author).then_some(Part::Majority),
            Some(Heading::Other) => {
                starts.push((at, Start::Opinion(None)));
                continue;
            }
        };
        has_author = true;
        starts.push((at, Start::Opinion(part)));
    }
    starts
}

/// Whether a paragraph begins after this text, if a sentence may.
fn sentence_begins(before: &str) -> Option<bool> {
    let written = before.trim_end();
    let gap = &before[written.len()..];
    let near = &written[written.ceil_char_boundary(written.len().saturating_sub(200))..];
    let last_word = near.rsplit(char::is_whitespace).next().unwrap_or_default();
    let is_ended = near.ends_with(['.', ':', ']']) && last_word.len() > 4;
    match gap.matches('\n').count() {
        _ if written.is_empty() || gap.contains('\x0c') => Some(true),
        0 => (is_ended && !gap.is_empty() && near.ends_with('.')).then_some(false),
        // A caption's line or a paragraph's number ends with no dot. So does a line that was wrapped.
        1 if !near.rsplit('\n').next().unwrap_or_default().contains(char::is_lowercase) => Some(true),
        1 => is_ended.then_some(true),
        _ => Some(true),
    }
}

fn attribute(text: &str, stretches: &[(Range<usize>, &Start<'_>)]) -> Vec<(usize, Option<Part>)> {
    // For each label, the parts that call it and the number of notes that have it.
    let mut labels = HashMap::<&str, (Vec<Option<Part>>, usize)>::default();
    let mut parts = Vec::new();
    for (bytes, start) in stretches {
        let own = &text[bytes.clone()];
        let part = match **start {
            Start::Opinion(part) => {
                let part = part.filter(|&part| part != Part::Majority || !has_own_vote(own));
                for label in own.match_indices('[').filter_map(|(at, _)| bracketed_label(&own[at..])) {
                    labels.entry(label).or_default().0.push(part);
                }
                part
            }
            Start::Note(label) => {
                label.into_iter().for_each(|label| labels.entry(label).or_default().1 += 1);
                None
            }
        };
        parts.push((bytes.start, part));
    }
    // Notes are in the order of their calls. If a call or a note is lost, only a label that one part calls is sure.
    for (callers, notes) in labels.values_mut() {
        if callers.len() != *notes {
            let only = callers.first().copied().filter(|first| callers.iter().all(|it| it == first));
            *callers = vec![only.flatten().filter(|_| callers.len() > *notes); *notes];
        }
    }
    for ((_, start), (_, part)) in stretches.iter().zip(&mut parts).rev() {
        if let Start::Note(Some(label)) = start {
            *part = labels.get_mut(label).and_then(|(callers, _)| callers.pop()?);
        }
    }
    parts
}

fn has_own_vote(opinion: &str) -> bool {
    opinion.match_indices("I ").any(|(at, _)| {
        OWN_VOTES.iter().any(|vote| opinion[at..].starts_with(vote))
            && opinion[..at].ends_with(char::is_whitespace)
    })
}
