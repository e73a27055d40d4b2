//! Tells which mention each quotation is attributed to.

use std::ops::Range;

use foldhash::HashMap;

use super::{
    mentions::{Form, Mention},
    prose::{Paragraph, Prose},
    quotes::{MARKS, SINGLE_MARKS, openings},
};

/// Longer ones first. The others say that the authority is not the source of what precedes.
const SIGNALS: [(&str, Signal); 12] = [
    ("see also", Signal::Other),
    ("see generally", Signal::Other),
    ("but see", Signal::Other),
    ("but cf.", Signal::Other),
    ("cf.", Signal::Other),
    ("compare", Signal::Other),
    ("contra", Signal::Other),
    ("accord", Signal::Other),
    ("see", Signal::See),
    ("e.g.", Signal::See),
    ("e. g.", Signal::See),
    ("quoting", Signal::None),
];
/// A shorter quotation may be a term of art or an irony, unless its citation comes right after it.
const LEAST_SURE_WORDS: usize = 4;
const MOST_BLOCK_PARAGRAPHS: usize = 8;

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Signal {
    None,
    See,
    Other,
}

pub struct Source {
    /// A place among the mentions.
    pub mention: usize,
    pub is_sure: bool,
}

/// A draft's mentions, and how they stand to its sentences and quotations.
pub struct Outline<'a> {
    prose: &'a Prose,
    mentions: &'a [Mention],
    /// With their marks, and in order.
    pub quotations: Vec<Range<usize>>,
    /// For each mention, the one in whose parentheses or later history it stands.
    pub owners: Vec<Option<usize>>,
    /// The places of the mentions that are in no quotation.
    own: Vec<usize>,
    /// Where the writer's own sentences begin.
    sentences: Vec<usize>,
    /// The words of each paragraph that begins as a note does, by its label.
    notes: HashMap<&'a str, Range<usize>>,
}

/// The `3` of a text that begins with `[3]`, and what follows it.
fn note_label(text: &str) -> Option<(&str, &str)> {
    let inner = text.strip_prefix('[')?;
    let digits = inner.bytes().take(4).take_while(u8::is_ascii_digit).count();
    Some((&inner[..digits], inner[digits..].strip_prefix(']')?)).filter(|_| digits > 0)
}

/// Where the signal before `at` begins, and which it is.
fn signal_before(text: &str, mut at: usize) -> (usize, Signal) {
    let mut strongest = Signal::None;
    for _ in 0..3 {
        let before = text[..at].trim_end_matches([',', ' ']);
        let found = SIGNALS.iter().find(|(word, _)| {
            before.split_at_checked(before.len().wrapping_sub(word.len())).is_some_and(|(rest, last)| {
                last.eq_ignore_ascii_case(word) && !rest.ends_with(char::is_alphabetic)
            })
        });
        let Some(&(word, signal)) = found else { break };
        at = before.len() - word.len();
        strongest = if signal > strongest { signal } else { strongest };
    }
    (at, strongest)
}

/// Whether it has only signs, a note's number or a remark such as `(emphasis added)`.
fn is_wordless(gap: &str) -> bool {
    if gap.len() > 120 {
        return false;
    }
    let rest = gap.trim_start_matches(|it: char| !it.is_alphabetic());
    let remark = rest.split_once(')').filter(|_| gap[..gap.len() - rest.len()].ends_with('('));
    !remark.map_or(rest, |(_, after)| after).contains(char::is_alphabetic)
}

fn is_history(gap: &str) -> bool {
    let words = ["aff", "rev", "cert.", "vacat", "overrul", "abrogat", "modif", "reh", "appeal", "supersed"];
    gap.len() < 60 && gap.strip_prefix(", ").is_some_and(|rest| words.iter().any(|it| rest.starts_with(it)))
}

fn is_within(ranges: &[Range<usize>], at: usize) -> bool {
    ranges[..ranges.partition_point(|range| range.start < at)].last().is_some_and(|range| at < range.end)
}

impl<'a> Outline<'a> {
    pub fn new(prose: &'a Prose, mentions: &'a [Mention], quotations: Vec<Range<usize>>) -> Self {
        let note = |Paragraph { bytes, .. }: &Paragraph| {
            note_label(&prose.text[bytes.clone()])
                .map(|(label, words)| (label, bytes.end - words.len()..bytes.end))
        };
        let (notes, (owners, own, sentences)) =
            (prose.paragraphs.iter().filter_map(note).collect(), Default::default());
        let mut outline = Self { prose, mentions, quotations, owners, own, sentences, notes };
        outline.add_blocks();
        let (quotations, owners) = (&outline.quotations, &mut outline.owners);
        let mut open = Vec::<usize>::new();
        for (place, mention) in mentions.iter().enumerate() {
            while open.pop_if(|owner| mentions[*owner].tail_end <= mention.bytes.start).is_some() {}
            let follows = |last: &usize| {
                let gap = prose.text.get(mentions[*last].tail_end..mention.bytes.start);
                gap.is_some_and(is_history)
            };
            owners.push(match place.checked_sub(1) {
                Some(last) if mention.is_parallel => owners[last],
                last => open.last().copied().or(last.filter(follows)),
            });
            open.push(place);
        }
        outline.own =
            (0..mentions.len()).filter(|&it| !is_within(quotations, mentions[it].bytes.start)).collect();

        let cited = Vec::from_iter(mentions.iter().map(|mention| mention.bytes.clone()));
        let is_led_quotation = |at: usize| prose.text[..at].ends_with(":\n") && is_within(quotations, at + 1);
        let starts = prose.sentences().iter().copied();
        let mut sentences = Vec::from_iter(
            starts
                .filter(|&at| !is_within(quotations, at) && !is_within(&cited, at) && !is_led_quotation(at)),
        );
        // The dot of `Id.` ends a sentence too.
        let ends = mentions.iter().map(|mention| mention.bytes.end).filter(|&end| {
            prose.text[..end].ends_with('.') && !prose.text[end..].trim_start().starts_with([',', ';', '('])
        });
        sentences.extend(ends);
        sentences.sort_unstable();
        outline.sentences = sentences;
        outline
    }

    /// A block has no marks. It is set off or led to by a colon, and a bare citation follows it.
    fn add_blocks(&mut self) {
        let Self { prose, mentions, .. } = *self;
        let (text, paragraphs) = (&prose.text, &prose.paragraphs);
        let mut blocks = Vec::<Range<usize>>::new();
        for (place, mention) in mentions.iter().enumerate().filter(|(_, it)| it.form != Form::Other) {
            let at = text[..mention.bytes.start].trim_end_matches('(').len();
            let own = paragraphs.partition_point(|paragraph| paragraph.bytes.start <= at) - 1;
            let is_first = paragraphs[own].bytes.start == at;
            let is_last = || {
                let rest = text.get(mentions[self.last_parallel(place)].tail_end..paragraphs[own].bytes.end);
                (paragraphs[own].is_marked || paragraphs[own].indent > 0)
                    && prose.begins_sentence(at)
                    && rest.is_some_and(is_wordless)
            };
            let Some(last) = (if is_first { own.checked_sub(1) } else { is_last().then_some(own) }) else {
                continue;
            };
            let style = |place: usize| (paragraphs[place].indent, paragraphs[place].is_marked);
            let is_set_off = paragraphs[last].is_marked || (is_first && style(last).0 > style(own).0);
            let alike = (0..last).rev().take_while(|&it| is_set_off && style(it) == style(last));
            let earliest = alike.take(MOST_BLOCK_PARAGRAPHS).last().unwrap_or(last);
            let is_led = |&it: &usize| text[..paragraphs[it].bytes.start].ends_with(":\n");
            // Most paragraphs have an indented first line, so that alone shows little.
            let start = paragraphs[earliest].bytes.start;
            let is_bare = !text[start..at].contains(MARKS)
                && mentions[..place].last().is_none_or(|it| it.bytes.end <= start);
            let unled = (paragraphs[last].is_marked || (is_set_off && is_bare)).then_some(earliest);
            let Some(first) = (earliest..=last).rev().find(is_led).or(unled) else { continue };
            let block = paragraphs[first].bytes.start..text[..at].trim_end().len();
            // It has marks after all, or the last of its sentences has.
            let is_marked = is_within(&self.quotations, block.start + 1)
                || (!is_first && is_within(&self.quotations, block.end.saturating_sub(1)))
                || is_within(&self.quotations, block.end);
            if !is_marked
                && !block.is_empty()
                && !self.runs_on(place)
                && blocks.last().is_none_or(|it| it.end <= block.start)
            {
                blocks.push(block);
            }
        }
        blocks.extend(self.blocks_with_no_citation_after(&blocks));
        blocks.sort_by_key(|block| block.start);
        self.quotations.retain(|inner| !is_within(&blocks, inner.start));
        self.quotations.extend(blocks);
        self.quotations.sort_by_key(|quotation| quotation.start);
    }

    /// The paragraphs that are marked with `>`, or follow one such as `As Miranda, 384 U.S. at 444, explains:`, and are none
    /// of the `known`.
    fn blocks_with_no_citation_after(&self, known: &[Range<usize>]) -> Vec<Range<usize>> {
        let Prose { text, paragraphs, .. } = self.prose;
        let cites = |bytes: &Range<usize>| {
            let next = self.mentions.get(self.mentions.partition_point(|it| it.bytes.start < bytes.start));
            next.is_some_and(|it| it.bytes.start < bytes.end)
        };
        let is_block = |&(place, block): &(usize, &Paragraph)| {
            let is_led = paragraphs[..place].last().is_some_and(|lead| {
                text[lead.bytes.clone()].ends_with(':')
                    && cites(&lead.bytes)
                    && (block.indent > lead.indent || !cites(&block.bytes))
            });
            let is_free = |others: &&[Range<usize>]| {
                let ends = [block.bytes.start + 1, block.bytes.end.saturating_sub(1), block.bytes.end];
                !ends.into_iter().any(|at| is_within(others, at))
            };
            (is_led || (block.is_marked && !cites(&block.bytes)))
                && [known, &self.quotations].iter().all(is_free)
        };
        paragraphs.iter().enumerate().filter(is_block).map(|(_, block)| block.bytes.clone()).collect()
    }

    /// Whether it has marks, or is set off and no list. Any other paragraph may be the writer's own.
    fn is_surely_quoted(&self, quotation: &Range<usize>) -> bool {
        let Prose { text, paragraphs, .. } = self.prose;
        let place = paragraphs.partition_point(|paragraph| paragraph.bytes.start <= quotation.start) - 1;
        let is_set_off =
            paragraphs[..place].last().is_some_and(|lead| paragraphs[place].indent > lead.indent);
        let words = &text[quotation.clone()];
        words.starts_with(MARKS)
            || words.starts_with(SINGLE_MARKS)
            || paragraphs[place].is_marked
            || (is_set_off && words.starts_with(|it: char| it.is_alphabetic() || it == '['))
    }

    /// The last of the citations that are parallel to this one.
    pub fn last_parallel(&self, place: usize) -> usize {
        place + self.mentions[place + 1..].iter().take(16).take_while(|next| next.is_parallel).count()
    }

    fn first_parallel(&self, place: usize) -> usize {
        place - self.mentions[..=place].iter().rev().take(16).take_while(|it| it.is_parallel).count()
    }

    pub fn is_quoted(&self, place: usize) -> bool {
        self.own.binary_search(&place).is_err()
    }

    /// Whether the mention is the subject of a sentence, as in `Miranda, 384 U.S. 436, held that`.
    fn runs_on(&self, place: usize) -> bool {
        let rest = &self.prose.text[self.mentions[self.last_parallel(place)].tail_end..];
        let words = rest.trim_start_matches([',', ' ']);
        words.starts_with(char::is_lowercase)
            && !is_history(&rest[..rest.floor_char_boundary(20)])
            && !["quot", "citing", "at ", "n.", "see ", "emphasis", "slip"]
                .iter()
                .any(|it| words.starts_with(it))
    }

    /// The starts of the sentences that begin in these bytes, or right after them.
    pub fn sentences_in(&self, bytes: Range<usize>) -> &[usize] {
        let rest = &self.sentences[self.sentences.partition_point(|&at| at < bytes.start)..];
        &rest[..rest.partition_point(|&at| at <= bytes.end)]
    }

    /// What follows each mark that nothing closes, as far as it may be meant to go.
    pub fn unclosed(&self) -> Vec<Range<usize>> {
        let Self { prose: Prose { text, paragraphs, .. }, mentions, quotations, .. } = self;
        let starts = Vec::from_iter(openings(text));
        let words = |(place, &at): (usize, &usize)| {
            let ends = [
                starts.get(place + 1).copied(),
                mentions.get(mentions.partition_point(|it| it.bytes.start <= at)).map(|it| it.bytes.start),
                paragraphs
                    .get(paragraphs.partition_point(|it| it.bytes.start <= at))
                    .map(|it| it.bytes.start),
            ];
            let end = ends.into_iter().flatten().min().unwrap_or(text.len());
            let start = text.ceil_char_boundary(at + 1);
            (!is_within(quotations, at + 1)).then(|| start..start + text[start..end].trim_end().len())
        };
        starts.iter().enumerate().filter_map(words).collect()
    }

    /// The citation that a note begins with, if the quotation calls that note, or the rest of its sentence does.
    fn source_in_note(&self, quotation: &Range<usize>, is_long: bool) -> Option<Source> {
        const NEAR_BYTES: usize = 400;
        let Self { prose: Prose { text, .. }, mentions, own, .. } = self;
        let first_from =
            |at| own.get(own.partition_point(|&place| mentions[place].bytes.start < at)).copied();
        let rest = &text[quotation.end..text.floor_char_boundary(quotation.end + NEAR_BYTES)];
        let rest = rest.split('\n').next()?;
        let (at, (label, _)) =
            rest.match_indices('[').find_map(|(at, _)| Some((at, note_label(&rest[at..])?)))?;
        let (call, is_adjacent) = (quotation.end + at, is_wordless(&rest[..at]));
        let is_nearer = |start: usize| {
            start < call || (start < quotation.end + rest.len() && is_wordless(&text[call..start]))
        };
        let is_parted = first_from(quotation.end).is_some_and(|it| is_nearer(mentions[it].bytes.start))
            || (!is_adjacent && !self.sentences_in(quotation.end..call - 1).is_empty());
        let note = self.notes.get(label).filter(|_| !is_parted)?;
        let mention = first_from(note.start).filter(|&it| mentions[it].bytes.start < note.end)?;
        let (lead, signal) = signal_before(text, mentions[mention].bytes.start);
        let is_sure = signal != Signal::Other && (is_adjacent || is_long);
        is_wordless(&text[note.start..lead.max(note.start)]).then_some(Source { mention, is_sure })
    }

    pub fn source_of(&self, quotation: &Range<usize>) -> Option<Source> {
        let Self { prose: Prose { text, .. }, mentions, own, owners, .. } = self;
        let is_long = text[quotation.clone()].split([' ', '\n']).nth(LEAST_SURE_WORDS - 1).is_some();
        let split = own.partition_point(|&place| mentions[place].bytes.start < quotation.start);
        let mut around = std::iter::successors(own[..split].last().copied(), |&place| owners[place]).take(16);
        if let Some(owner) = around.clone().find(|&place| quotation.start < mentions[place].tail_end) {
            return Some(Source { mention: self.first_parallel(owner), is_sure: true });
        }
        let earlier = around
            .find(|&place| owners[place].is_none())
            .filter(|&place| self.sentences_in(mentions[place].tail_end..quotation.start).is_empty());
        let earlier = earlier.map(|it| Source {
            mention: self.first_parallel(it),
            is_sure: is_long && self.is_surely_quoted(quotation),
        });

        if let Some(noted) = self.source_in_note(quotation, is_long) {
            return earlier.or(Some(noted));
        }
        let Some(&next) = own.get(split) else { return earlier };
        let (lead, signal) = signal_before(text, mentions[next].bytes.start);
        let gap = quotation.end..lead.max(quotation.end);
        let is_adjacent = is_wordless(&text[gap.clone()]);
        let later = Source { mention: next, is_sure: signal != Signal::Other && (is_adjacent || is_long) };
        match self.sentences_in(gap.clone()).first() {
            Some(&start) if !is_wordless(&text[start..gap.end]) => earlier,
            Some(_) if self.runs_on(next) => {
                earlier.or(Some(Source { is_sure: is_adjacent && is_long, ..later }))
            }
            // It stands later in the same sentence.
            None if !is_adjacent => earlier.or(Some(later)),
            _ if signal == Signal::None => Some(later),
            _ => earlier.or(Some(later)),
        }
    }
}
