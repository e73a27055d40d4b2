//! The words of a field's values, for finding the values that match a query.
//!
//! The index lists each word's values by their places in the field's dictionary. It is made in memory when a search
//! first needs it. So a field that nobody searches costs nothing, and any field can be searched at any commit.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use tidemark_segment::Stopped;
use tidemark_text::{Condition, Pattern, Query, Rules, Term, TermId, Words};

use crate::{FieldsSegment, segment::Field, term};

/// Holds repeat searches, so values are split by these rules whatever later ones do for texts.
const RULES: Rules = Rules::Sixth;
const VALUES_BETWEEN_CHECKS: usize = 1 << 10;

pub(crate) struct WordIndex {
    /// Every word in order, with nothing between them.
    spellings: String,
    /// For each word, where it ends in `spellings` and where its list ends in `places`.
    ends: Vec<(usize, usize)>,
    places: Vec<u32>,
}

impl WordIndex {
    pub fn new(field: &Field<'_>) -> Self {
        let mut lists = HashMap::<Box<str>, Vec<u32>>::default();
        for place in 0..field.term_count() as u32 {
            let value = term::spelled(field.term(place as usize));
            let mut words = Words::under(RULES, &value);
            while let Some(word) = words.next_word() {
                match lists.get_mut(word.text) {
                    Some(list) => list.extend((list.last() != Some(&place)).then_some(place)),
                    None => _ = lists.insert(word.text.into(), vec![place]),
                }
            }
        }
        let mut lists = Vec::from_iter(lists);
        lists.sort_unstable();
        let mut index = Self {
            spellings: String::with_capacity(lists.iter().map(|(word, _)| word.len()).sum()),
            ends: Vec::with_capacity(lists.len()),
            places: Vec::with_capacity(lists.iter().map(|(_, list)| list.len()).sum()),
        };
        for (word, list) in lists {
            index.spellings += &word;
            index.places.extend(list);
            index.ends.push((index.spellings.len(), index.places.len()));
        }
        index
    }

    fn word(&self, number: usize) -> (&str, &[u32]) {
        let start = self.ends[..number].last().copied().unwrap_or_default();
        let end = self.ends[number];
        (&self.spellings[start.0..end.0], &self.places[start.1..end.1])
    }

    /// The list of a word, or those of all the words that a root stands for.
    fn lists(&self, term: &Term) -> Vec<&[u32]> {
        let first = crate::segment::first_not(self.ends.len(), |number| self.word(number).0 < &*term.text);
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

impl Field<'_> {
    /// The places of the values that match, ascending.
    fn values_matching(
        &self,
        query: &Query,
        stop: &dyn Fn() -> Result<(), Stopped>,
    ) -> Result<Vec<Range<usize>>, Stopped> {
        let index = self.words();
        let narrowing = Narrowing { lists: query.terms().iter().map(|term| index.lists(term)).collect() };
        let cover = match query.condition() {
            Some(condition) => narrowing.cover(condition),
            None => Some(narrowing.lists.concat()),
        };
        let mut places = cover.map_or_else(|| (0..self.term_count() as u32).collect(), |it| it.concat());
        places.sort();
        places.dedup();
        let mut tester = None;
        let mut found = Vec::new();
        for some in places.chunks(VALUES_BETWEEN_CHECKS) {
            stop()?;
            let mut matches = |place: u32| {
                let Some(condition) = query.condition() else { return true };
                narrowing.may_meet(condition, place)
                    && (!condition.needs_positions()
                        || tester
                            .get_or_insert_with(|| query.tester())
                            .matches(&term::spelled(self.term(place as usize)), RULES))
            };
            found
                .extend(some.iter().filter(|&&place| matches(place)).map(|&it| it as usize..it as usize + 1));
        }
        Ok(found)
    }
}

impl FieldsSegment {
    /// The rows, dead ones too, with a value of the field that matches the query. Nothing, if there are none.
    pub fn rows_with_words(
        &self,
        field: &str,
        query: &Query,
        stop: &dyn Fn() -> Result<(), Stopped>,
    ) -> Result<Option<FixedBitSet>, Stopped> {
        let Some(field) = self.unnoted_field(field) else { return Ok(None) };
        let values = field.values_matching(query, stop)?;
        Ok((!values.is_empty()).then(|| field.rows_of(&values)))
    }
}
