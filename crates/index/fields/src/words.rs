//! The words of a field's values, for finding the values that match a query.
//!
//! The index lists each word's values by their places in the field's dictionary. It is made in memory when a search
//! first needs it. So a field that nobody searches costs nothing, and any field can be searched at any commit.

use std::{borrow::Cow, collections::BTreeMap, iter, mem};

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use tidemark_segment::Stopped;
use tidemark_text::{Condition, Pattern, Query, Term, TermId, Words};

use crate::{
    FieldsSegment,
    segment::{Field, first_not},
    term,
};

const VALUES_BETWEEN_CHECKS: usize = 1 << 10;
const BYTES_BETWEEN_CHECKS: usize = 16 << 10;
const BYTES_A_STEP: usize = 32 << 10;
const WORDS_A_STEP: usize = 4 << 10;

#[derive(Default)]
pub(crate) struct WordIndex {
    /// Every word in order, with nothing between them.
    spellings: String,
    /// For each word, where it ends in `spellings` and where its list ends in `places`.
    ends: Vec<(usize, usize)>,
    places: Vec<u32>,
}

#[derive(Default)]
pub(crate) struct WordIndexDraft {
    /// How many values have been read.
    read: usize,
    /// Those that have yet to go into the index.
    lists: BTreeMap<Box<str>, Vec<u32>>,
    index: WordIndex,
}

impl WordIndexDraft {
    pub fn step(&mut self, field: &Field<'_>) -> Option<WordIndex> {
        self.read_values(field);
        if self.read < field.term_count() {
            return None;
        }
        let WordIndex { spellings, ends, places } = &mut self.index;
        for (word, list) in iter::from_fn(|| self.lists.pop_first()).take(WORDS_A_STEP) {
            *spellings += &word;
            places.extend(list);
            ends.push((spellings.len(), places.len()));
        }
        if !self.lists.is_empty() {
            return None;
        }
        spellings.shrink_to_fit();
        ends.shrink_to_fit();
        places.shrink_to_fit();
        Some(mem::take(&mut self.index))
    }

    fn read_values(&mut self, field: &Field<'_>) {
        let (mut lists, mut bytes) = (HashMap::<Box<str>, Vec<u32>>::default(), 0);
        while self.read < field.term_count() && bytes < BYTES_A_STEP {
            let (place, term) = (self.read as u32, field.term(self.read));
            let value = term::spelled(term);
            let mut words = Words::new(&value);
            while let Some(word) = words.next_word() {
                match lists.get_mut(word.text) {
                    Some(list) => list.extend((list.last() != Some(&place)).then_some(place)),
                    None => _ = lists.insert(word.text.into(), vec![place]),
                }
            }
            (self.read, bytes) = (self.read + 1, bytes + term.len());
        }
        lists.into_iter().for_each(|(word, list)| self.lists.entry(word).or_default().extend(list));
    }
}

impl WordIndex {
    fn word(&self, number: usize) -> (&str, &[u32]) {
        let start = self.ends[..number].last().copied().unwrap_or_default();
        let end = self.ends[number];
        (&self.spellings[start.0..end.0], &self.places[start.1..end.1])
    }

    /// The number of the first word that does not sort before `text`.
    fn seek(&self, text: &str) -> usize {
        first_not(self.ends.len(), |number| self.word(number).0 < text)
    }

    /// The list of a word, or those of all the words that a root stands for.
    fn lists(&self, term: &Term) -> Vec<&[u32]> {
        let first = self.seek(&term.text);
        let fits = |word: &str| if term.root { word.starts_with(&term.text) } else { word == term.text };
        let words = (first..self.ends.len()).map(|number| self.word(number));
        words.take_while(|(word, _)| fits(word)).map(|(_, list)| list).collect()
    }
}

/// Tells from the lists alone which values have the words that a condition needs.
struct Narrowing<'a> {
    /// By term.
    lists: Vec<Vec<&'a [u32]>>,
}

/// Lists that together have every value which may match. `None` stands for all values.
type Cover<'a> = Option<Vec<&'a [u32]>>;

fn smallest<'a>(covers: impl Iterator<Item = Cover<'a>>) -> Cover<'a> {
    covers.flatten().min_by_key(|lists| lists.iter().map(|list| list.len()).sum::<usize>())
}

fn union<'a>(covers: impl Iterator<Item = Cover<'a>>) -> Cover<'a> {
    covers.collect::<Option<Vec<_>>>().map(|covers| covers.concat())
}

impl<'a> Narrowing<'a> {
    fn cover(&self, condition: &Condition) -> Cover<'a> {
        match condition {
            Condition::Has(pattern) => self.cover_of_pattern(pattern),
            Condition::All(parts) => smallest(parts.iter().map(|part| self.cover(part))),
            Condition::Any(parts) => union(parts.iter().map(|part| self.cover(part))),
            Condition::Not(_) => None,
        }
    }

    fn cover_of_pattern(&self, pattern: &Pattern) -> Cover<'a> {
        let of_run = |terms: &Vec<TermId>| smallest(terms.iter().map(|&term| Some(self.lists[term].clone())));
        match pattern {
            Pattern::Phrase(terms) => of_run(terms),
            Pattern::Spelled(slots) => {
                let filled = slots.iter().filter(|slot| !slot.may_be_empty());
                smallest(filled.map(|slot| union(slot.spellings.iter().map(of_run))))
            }
            Pattern::Either(patterns) => union(patterns.iter().map(|it| self.cover_of_pattern(it))),
            Pattern::Chain(patterns, _) => smallest(patterns.iter().map(|it| self.cover_of_pattern(it))),
        }
    }

    /// It is the whole answer if the condition needs no positions.
    fn may_meet(&self, condition: &Condition, place: u32) -> bool {
        match condition {
            Condition::Has(pattern) => self.may_have(pattern, place),
            Condition::All(parts) => parts.iter().all(|part| self.may_meet(part, place)),
            Condition::Any(parts) => parts.iter().any(|part| self.may_meet(part, place)),
            Condition::Not(inner) => inner.needs_positions() || !self.may_meet(inner, place),
        }
    }

    fn may_have(&self, pattern: &Pattern, place: u32) -> bool {
        let has = |&term: &TermId| self.lists[term].iter().any(|list| list.binary_search(&place).is_ok());
        match pattern {
            Pattern::Phrase(terms) => terms.iter().all(has),
            Pattern::Spelled(slots) => slots
                .iter()
                .all(|slot| slot.may_be_empty() || slot.spellings.iter().any(|run| run.iter().all(has))),
            Pattern::Either(patterns) => patterns.iter().any(|it| self.may_have(it, place)),
            Pattern::Chain(patterns, _) => patterns.iter().all(|it| self.may_have(it, place)),
        }
    }
}

/// One field of a segment, with the index of its words. A value is named by its place in the field's dictionary.
pub struct FieldWords<'a> {
    field: Field<'a>,
    index: &'a WordIndex,
}

impl FieldsSegment {
    /// Nothing, if no row has the field.
    pub fn words(
        &self,
        field: &str,
        stop: &dyn Fn() -> Result<(), Stopped>,
    ) -> Result<Option<FieldWords<'_>>, Stopped> {
        self.unnoted_field(field).map(|field| FieldWords::of(field, stop)).transpose()
    }
}

impl<'a> FieldWords<'a> {
    pub(crate) fn of(field: Field<'a>, stop: &dyn Fn() -> Result<(), Stopped>) -> Result<Self, Stopped> {
        Ok(Self { field, index: field.words(stop)? })
    }

    /// The values that have a word, ascending.
    pub fn list(&self, word: &str) -> &'a [u32] {
        let found = Some(self.index.seek(word)).filter(|&number| number < self.index.ends.len());
        found.map(|number| self.index.word(number)).filter(|it| it.0 == word).map_or(&[], |(_, list)| list)
    }

    pub fn value(&self, place: u32) -> Cow<'a, str> {
        term::spelled(self.field.term(place as usize))
    }

    /// The rows that have a value, dead ones too.
    pub fn rows(&self, place: u32) -> impl Iterator<Item = u32> + use<'a> {
        self.field.rows_with(place as usize)
    }

    fn covered(
        &self,
        cover: Cover<'_>,
        stop: &dyn Fn() -> Result<(), Stopped>,
    ) -> Result<FixedBitSet, Stopped> {
        let mut places = FixedBitSet::with_capacity(self.field.term_count());
        places.set_range(.., cover.is_none());
        let mut unchecked_bytes = 0;
        for list in cover.into_iter().flatten() {
            places.extend(list.iter().map(|&place| place as usize));
            unchecked_bytes += size_of_val(list);
            if unchecked_bytes >= BYTES_BETWEEN_CHECKS {
                stop()?;
                unchecked_bytes = 0;
            }
        }
        Ok(places)
    }

    /// The values that match, ascending.
    pub fn matching(
        &self,
        query: &Query,
        stop: &dyn Fn() -> Result<(), Stopped>,
    ) -> Result<Vec<u32>, Stopped> {
        let index = self.index;
        let narrowing = Narrowing { lists: query.terms().iter().map(|term| index.lists(term)).collect() };
        let cover = match query.condition() {
            Some(condition) => narrowing.cover(condition),
            None => Some(narrowing.lists.concat()),
        };
        let places = self.covered(cover, stop)?;
        // A root may have a list for each value, and looking into one takes about as long as reading a byte.
        let list_count: usize = narrowing.lists.iter().map(Vec::len).sum();
        let mut tester = None;
        let mut found = Vec::new();
        let mut unchecked_bytes = 0;
        for (count, place) in places.ones().map(|place| place as u32).enumerate() {
            if count % VALUES_BETWEEN_CHECKS == 0 || unchecked_bytes >= BYTES_BETWEEN_CHECKS {
                stop()?;
                unchecked_bytes = 0;
            }
            let matches = query.condition().is_none_or(|condition| {
                narrowing.may_meet(condition, place)
                    && (!condition.needs_positions() || {
                        let value = self.value(place);
                        unchecked_bytes += value.len();
                        tester.get_or_insert_with(|| query.tester()).matches(&value)
                    })
            });
            unchecked_bytes += list_count;
            found.extend(matches.then_some(place));
        }
        Ok(found)
    }
}
