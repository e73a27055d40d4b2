//! Finds the block quotations, which have no marks.

use std::{ops::Range, sync::LazyLock};

use regex::Regex;

use super::{
    mentions::{Form, Mention},
    prose::{Paragraph, Prose},
    quotes::MARKS,
    sheet::pattern,
    sources::{is_within, is_wordless, last_parallel, runs_on, signal_before},
};

/// Fewer words in lower case make a heading or a signature.
const LEAST_PROSE_WORDS: usize = 4;
/// In spaces.
const LEAST_INDENT: usize = 2;

/// The label of a heading, or of a list's item.
static LABEL: LazyLock<Regex> =
    LazyLock::new(|| pattern(r"^(?:\(?(?:[0-9]{1,3}|[A-Za-z]|[ivxIVX]+)[.)]|[-•+]) "));

fn is_prose(words: &str) -> bool {
    words.split(' ').filter(|it| it.starts_with(char::is_lowercase)).nth(LEAST_PROSE_WORDS - 1).is_some()
}

pub struct Block {
    pub bytes: Range<usize>,
    /// It is set off. Any other paragraph may be the writer's own.
    pub is_sure: bool,
    /// A citation follows it, and another leads to it or ends it.
    pub is_disputed: bool,
}

struct Finder<'a> {
    prose: &'a Prose,
    mentions: &'a [Mention],
    /// Those in marks.
    quotations: &'a [Range<usize>],
}

impl Finder<'_> {
    /// The places of the mentions that begin in these bytes.
    fn mentions_in(&self, bytes: &Range<usize>) -> Range<usize> {
        let [first, end] =
            [bytes.start, bytes.end].map(|at| self.mentions.partition_point(|it| it.bytes.start < at));
        first..end
    }

    fn begins_with_citation(&self, paragraph: &Paragraph) -> bool {
        self.mentions_in(&paragraph.bytes).next().is_some_and(|place| {
            let (lead, _) = signal_before(&self.prose.text, self.mentions[place].bytes.start);
            is_wordless(&self.prose.text[paragraph.bytes.start..lead.max(paragraph.bytes.start)])
                && !runs_on(self.prose, self.mentions, place)
        })
    }

    /// Where the citation that ends the paragraph begins, with its signal.
    fn closing_citation(&self, paragraph: &Paragraph) -> Option<usize> {
        let text = &self.prose.text;
        let places = self.mentions_in(&paragraph.bytes).rev().take(8);
        let starts = places.filter_map(|place| {
            let mention = &self.mentions[place];
            let rest =
                text.get(self.mentions[last_parallel(self.mentions, place)].tail_end..paragraph.bytes.end)?;
            let lead = signal_before(text, mention.bytes.start).0.max(paragraph.bytes.start);
            let words = text[paragraph.bytes.start..lead].trim_end_matches([' ', '(', '—', '–', '-']);
            let is_apart = words.is_empty() || words.ends_with(['.', '?', '!', '”', '"', '…', ']']);
            (is_apart && is_wordless(rest) && !mention.is_parallel)
                .then_some(paragraph.bytes.start + words.len())
        });
        starts.min()
    }

    /// As `In Miranda, 384 U.S. at 444, the Court said:` does.
    fn ends_in_its_source(&self, lead: &Paragraph) -> bool {
        self.mentions_in(&lead.bytes).next_back().is_some_and(|it| {
            !self.prose.text[self.mentions[it].tail_end.min(lead.bytes.end)..lead.bytes.end].contains('.')
        })
    }

    /// The blocks of a run of paragraphs. With no citation after it, each may end in its own.
    fn parts(&self, run: &[Paragraph], is_cited_after: bool) -> Vec<Range<usize>> {
        let (mut all, mut start) = (Vec::new(), run[0].bytes.start);
        for paragraph in run.iter().filter(|_| !is_cited_after) {
            if let Some(end) = self.closing_citation(paragraph) {
                all.push(start..start.max(self.prose.text[..end].trim_end().len()));
                start = paragraph.bytes.end + 1;
            }
        }
        all.push(start..run[run.len() - 1].bytes.end);
        all.retain(|block| !block.is_empty());
        all
    }

    fn all(&self) -> Vec<Block> {
        let Prose { text, paragraphs, .. } = self.prose;
        let words = |paragraph: &Paragraph| &text[paragraph.bytes.clone()];
        let mut indents =
            Vec::from_iter(paragraphs.iter().filter(|it| is_prose(words(it))).map(|it| it.indent));
        indents.sort_unstable();
        let usual = indents.get(indents.len().saturating_sub(1) / 2).copied().unwrap_or(0);
        let (mut all, mut place) = (Vec::new(), 0);
        while let Some(first) = paragraphs.get(place) {
            let is_beside = |other: &&Paragraph| {
                self.prose.note_at(other.bytes.start) == self.prose.note_at(first.bytes.start)
            };
            let lead = paragraphs[..place].last().filter(is_beside);
            let is_set_off = first.is_marked || first.indent >= usual + LEAST_INDENT;
            let is_further_in = lead.is_some_and(|it| first.indent >= it.indent + LEAST_INDENT);
            let is_led = lead.is_some_and(|it| words(it).ends_with(':'));
            let is_alike = |other: &&Paragraph| {
                (is_set_off || (is_further_in && is_led))
                    && is_beside(other)
                    && other.is_marked == first.is_marked
                    && (first.is_marked || other.indent.abs_diff(first.indent) < LEAST_INDENT)
            };
            let is_item = LABEL.is_match(words(first));
            // A heading is no part of the block below it.
            let count = if is_led || (is_prose(words(first)) && !is_item) {
                paragraphs[place + 1..].iter().take_while(is_alike).count()
            } else {
                0
            };
            let run = &paragraphs[place..=place + count];
            place += run.len();

            let bytes = first.bytes.start..run[count].bytes.end;
            let next = paragraphs.get(place).filter(is_beside);
            let is_cited_after = next.is_some_and(|it| self.begins_with_citation(it));
            let is_bare = self.mentions_in(&bytes).is_empty();
            let cites_case =
                |it: &Paragraph| self.mentions_in(&it.bytes).any(|it| self.mentions[it].form != Form::Other);
            let is_plain = !is_item && (is_prose(&text[bytes.clone()]) || is_led);
            let is_block = match is_set_off || (is_further_in && is_led) {
                true => {
                    is_plain
                        || (is_cited_after
                            && is_bare
                            && (is_led || (!is_item && words(first).ends_with('.'))))
                        || (is_led && lead.is_some_and(cites_case))
                }
                false if is_led => is_cited_after || (is_bare && lead.is_some_and(cites_case)),
                false => {
                    is_further_in
                        && is_cited_after
                        && is_bare
                        && !words(first).contains(MARKS)
                        && next.is_some_and(|it| it.indent < first.indent)
                }
            };
            let is_sure = (is_set_off || is_further_in) && !is_item;
            let has_marks = |block: &Range<usize>| {
                let ends =
                    [block.start + 1, block.end.saturating_sub(2)].map(|at| is_within(self.quotations, at));
                is_within(self.quotations, block.start)
                    || is_within(self.quotations, block.end)
                    || if is_sure { ends == [true; 2] } else { ends != [false; 2] }
            };
            // With quotations and citations of its own, a mere indent may be the writer's. The detector lists it.
            let quotes_cases = |block: &Range<usize>| {
                is_set_off
                    && !first.is_marked
                    && !(is_led && is_cited_after)
                    && text[block.clone()].contains(MARKS)
                    && self.mentions_in(block).any(|it| self.mentions[it].is_reported())
            };
            let is_disputed = is_cited_after
                && (self.closing_citation(&run[count]).is_some()
                    || lead.is_some_and(|it| is_led && self.ends_in_its_source(it)));
            if is_block {
                all.extend(
                    self.parts(run, is_cited_after)
                        .into_iter()
                        .filter(|it| !has_marks(it) && !quotes_cases(it))
                        .map(|bytes| Block { bytes, is_sure, is_disputed }),
                );
            }
        }
        all
    }
}

/// In order.
pub fn all_in(prose: &Prose, mentions: &[Mention], quotations: &[Range<usize>]) -> Vec<Block> {
    Finder { prose, mentions, quotations }.all()
}
