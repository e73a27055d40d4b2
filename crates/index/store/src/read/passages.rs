//! Reads what the legal ranking needs of a search's best candidates: their facts, and their passages.
//!
//! A passage is four neighbouring blocks of 16 words. All is read from stored positions, and no text is unpacked.

use std::borrow::Cow;

use foldhash::HashMap;
use tidemark_fields::{FIELD_RULES, values_of};
use tidemark_keyword::{KeywordSegment, Probe};
use tidemark_requests::{Describe, Facts, Passages, ReadError, ReadPassages};
use tidemark_text::{Term, Words, citations_in};

use crate::{Store, segment::Location, view::check};

const BLOCK_WORDS: u32 = 16;
const PASSAGE_BLOCKS: usize = 4;
/// A citation in a passage with less of the query is about something else.
const LEAST_VOTING_COVER: f32 = 0.25;
/// Of a filing's own citations, and of the words in one.
const MOST_CITATIONS: usize = 4;
const MOST_CITATION_WORDS: usize = 8;
const MOST_CITATION_BYTES: usize = 256;

impl Store {
    pub fn describe(&self, request: &Describe) -> Result<Vec<Option<Facts>>, ReadError> {
        let roles = &request.roles;
        self.with_view(request.view, |reader| {
            let text = |location: Location| &reader.keyword.snapshot.segments[location.segment].format.text;
            let found = reader.eligible_rows(request.keys.iter().copied());
            found.iter().flatten().for_each(|&it| text(it).prefetch_ends(it.row, false));
            found.iter().flatten().for_each(|&it| text(it).prefetch_row(it.row, false));
            let facts = |fields| {
                let [citations, dates] = values_of(fields, [&roles.citation, &roles.date]);
                Facts { year: year_of(&dates), citations: folded(&citations) }
            };
            Ok(found.into_iter().map(|found| found.map(|it| facts(text(it).fields(it.row)))).collect())
        })
    }

    pub fn read_passages(
        &self,
        request: &ReadPassages,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<Option<Passages>>, ReadError> {
        let is_known =
            |(_, place): &(_, Option<u16>)| place.is_none_or(|it| usize::from(it) < request.candidates.len());
        if request.words.len() > ReadPassages::MOST_WORDS || !request.keys.iter().all(is_known) {
            return Err(ReadError::Invalid("the words or the candidates are out of range".into()));
        }
        self.with_view(request.view, |reader| {
            let found = reader.eligible_rows(request.keys.iter().map(|&(key, _)| key));
            let mut rows =
                Vec::from_iter(found.iter().zip(0..).filter_map(|(&found, place)| Some((found?, place))));
            // A probe is quickest if its rows ascend.
            rows.sort_unstable();
            let mut covers = Covers::new(&request.words);
            let citations = Citations::new(&request.candidates);
            let mut all = vec![None; found.len()];
            for rows in rows.chunk_by(|a, b| a.0.segment == b.0.segment) {
                let segment = &reader.keyword.snapshot.segments[rows[0].0.segment].format.text;
                let mut words = Vec::from_iter(
                    covers.terms.iter().map(|(bit, term)| (*bit, Probe::of_term(segment, term))),
                );
                let mut probes = Probes::new(segment, &citations.terms);
                for &(found, place) in rows {
                    check(stop)?;
                    covers.read(&mut words, found.row, segment.length(found.row));
                    let cited = |voter| citations.cited_by(voter, found.row, &mut probes, &covers);
                    let best_cover = covers.best();
                    let voter = request.keys[place].1.filter(|_| best_cover > LEAST_VOTING_COVER);
                    all[place] = Some(Passages { best_cover, cites: voter.map(cited).unwrap_or_default() });
                }
            }
            Ok(all)
        })
    }
}

fn term(word: &str) -> Term {
    Term { text: word.into(), root: false, repeats: 1, group: None }
}

/// The covers of one filing's passages.
struct Covers {
    /// Each form of each word, with the word's bit.
    terms: Vec<(usize, Term)>,
    /// The cover of each set of the first half of the words, and of the second half.
    halves: [[f32; 1 << Self::HALF]; 2],
    /// For each block, a bit for each of the words that it has. Empty blocks come first, so that every block ends a passage.
    blocks: Vec<u16>,
}

impl Covers {
    const HALF: usize = ReadPassages::MOST_WORDS / 2;

    fn new(words: &[(String, f32)]) -> Self {
        let mut halves = [[0.0; 1 << Self::HALF]; 2];
        for (half, words) in halves.iter_mut().zip(words.chunks(Self::HALF)) {
            for set in 1..half.len() {
                let share = words.get(set.trailing_zeros() as usize).map_or(0.0, |&(_, share)| share);
                half[set] = half[set & (set - 1)] + share;
            }
        }
        let terms = words
            .iter()
            .enumerate()
            .flat_map(|(bit, (forms, _))| forms.split(' ').map(move |form| (bit, term(form))));
        Self { terms: terms.collect(), halves, blocks: Vec::new() }
    }

    fn read(&mut self, words: &mut [(usize, Probe<'_>)], row: u32, length: u32) {
        self.blocks.clear();
        self.blocks.resize((length / BLOCK_WORDS) as usize + PASSAGE_BLOCKS, 0);
        let blocks = &mut self.blocks[PASSAGE_BLOCKS - 1..];
        for &mut (bit, ref mut word) in words {
            word.positions(row)
                .iter()
                .for_each(|position| blocks[(position / BLOCK_WORDS) as usize] |= 1 << bit);
        }
    }

    fn of(&self, passage: &[u16]) -> f32 {
        let set = usize::from(passage.iter().fold(0, |set, block| set | block));
        self.halves[0][set % (1 << Self::HALF)] + self.halves[1][(set >> Self::HALF) % (1 << Self::HALF)]
    }

    fn best(&self) -> f32 {
        // No cover is negative, so their bits are in their order.
        let covers = self.blocks.windows(PASSAGE_BLOCKS).map(|passage| self.of(passage).to_bits());
        f32::from_bits(covers.max().unwrap_or(0))
    }

    fn ending_at(&self, position: u32) -> f32 {
        self.of(&self.blocks[(position / BLOCK_WORDS) as usize..][..PASSAGE_BLOCKS])
    }
}

/// The candidates' own citations, as phrases.
struct Citations<'a> {
    candidates: &'a [Facts],
    terms: Vec<&'a str>,
    /// The places in `terms` of all the phrases' words.
    words: Vec<usize>,
    /// Each phrase's candidate, and its words.
    phrases: Vec<(u16, std::ops::Range<usize>)>,
}

/// One segment's lists of the citations' words. Each is looked up when it is first needed.
struct Probes<'a> {
    segment: &'a KeywordSegment,
    words: &'a [&'a str],
    probes: Vec<Option<Probe<'a>>>,
}

impl<'a> Probes<'a> {
    fn new(segment: &'a KeywordSegment, words: &'a [&'a str]) -> Self {
        Self { segment, words, probes: words.iter().map(|_| None).collect() }
    }

    fn positions(&mut self, word: usize, row: u32) -> &[u32] {
        self.probes[word]
            .get_or_insert_with(|| Probe::of_term(self.segment, &term(self.words[word])))
            .positions(row)
    }
}

impl<'a> Citations<'a> {
    fn new(candidates: &'a [Facts]) -> Self {
        let mut citations = Self { candidates, terms: Vec::new(), words: Vec::new(), phrases: Vec::new() };
        let mut places = HashMap::default();
        for (candidate, facts) in (0..).zip(candidates) {
            for line in facts.citations.lines().filter(|line| line.contains(' ')) {
                let start = citations.words.len();
                for word in line.split(' ') {
                    citations.words.push(*places.entry(word).or_insert_with(|| {
                        citations.terms.push(word);
                        citations.terms.len() - 1
                    }));
                }
                citations.phrases.push((candidate, start..citations.words.len()));
            }
        }
        citations
    }

    fn cited_by(&self, voter: u16, row: u32, probes: &mut Probes<'_>, covers: &Covers) -> Vec<(u16, f32)> {
        let own = &self.candidates[usize::from(voter)];
        let mut cites = Vec::<(u16, f32)>::new();
        // By the last word of a reporter's name, its positions in passages that may vote. Most filings have few or none.
        let mut anchors = HashMap::<usize, Vec<u32>>::default();
        let mut found = Vec::new();
        for (candidate, words) in &self.phrases {
            let other = &self.candidates[usize::from(*candidate)];
            if other.year.zip(own.year).is_some_and(|(other, own)| other > own) {
                continue;
            }
            let words = &self.words[words.clone()];
            let anchor = words.len() - 2;
            found.clone_from(anchors.entry(words[anchor]).or_insert_with(|| {
                let positions = probes.positions(words[anchor], row).iter().copied();
                positions.filter(|&position| covers.ending_at(position) > LEAST_VOTING_COVER).collect()
            }));
            for (offset, &word) in words.iter().enumerate().filter(|&(offset, _)| offset != anchor) {
                if !found.is_empty() {
                    let positions = probes.positions(word, row);
                    let wanted = |at: u32| (at + offset as u32).checked_sub(anchor as u32);
                    found.retain(|&at| wanted(at).is_some_and(|it| positions.binary_search(&it).is_ok()));
                }
            }
            // An opinion begins with its own citation, which another record of the same decision shares.
            let is_own = || other.citations.lines().any(|line| own.citations.lines().any(|own| own == line));
            let best = found.iter().map(|&at| covers.ending_at(at)).reduce(f32::max);
            match (best.filter(|_| !is_own()), cites.last_mut()) {
                (Some(cover), Some(last)) if last.0 == *candidate => last.1 = last.1.max(cover),
                (Some(cover), _) => cites.push((*candidate, cover)),
                (None, _) => {}
            }
        }
        cites
    }
}

/// As [`Facts::citations`].
fn folded(values: &[Cow<'_, str>]) -> String {
    let mut lines = String::new();
    let mut count = 0;
    let mut add = |citation: &str| {
        let start = lines.len();
        let mut words = Words::under(FIELD_RULES, citation);
        let mut length = 0;
        while let Some(word) = words.next_word() {
            lines.extend([if length == 0 { "" } else { " " }, word.text]);
            length += 1;
        }
        // A volume, a reporter and a page.
        if (3..=MOST_CITATION_WORDS).contains(&length) && count < MOST_CITATIONS {
            lines.push('\n');
            count += 1;
        } else {
            lines.truncate(start);
        }
    };
    for value in values.iter().take(MOST_CITATIONS).filter(|value| value.len() <= MOST_CITATION_BYTES) {
        match value.contains([',', ';', '(']) {
            true => citations_in(value).into_iter().for_each(&mut add),
            false => add(value),
        }
    }
    lines
}

/// The year that a date begins with.
pub(super) fn year_of(dates: &[Cow<'_, str>]) -> Option<i16> {
    dates.first()?.get(..4).filter(|year| tidemark_core::spelling::is_digits(year))?.parse().ok()
}
