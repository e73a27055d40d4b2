//! Lets a query's words find their plurals and singulars.
//!
//! Each form is a scoring term of its own, so `damage` is searched as `damage OR damages`. They are added only once the
//! query's tokens have been read, and so never change what is taken for a citation, a name or an operator.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{
    Pattern, Query, Slot, TermId, lexer::is_quote, operator::HYPHENS, spelling::Phrase, terms::Terms,
};
use crate::{Statistics, Words, inflection::other_forms};

/// A term that was added as the plural or singular of one that the query has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Form {
    pub written: TermId,
    pub added: TermId,
}

impl Form {
    /// The same form in a query that keeps only these terms, which ascend.
    pub(super) fn among(self, kept: &[TermId]) -> Option<Self> {
        Some(Self {
            written: kept.binary_search(&self.written).ok()?,
            added: kept.binary_search(&self.added).ok()?,
        })
    }
}

impl Query {
    /// A term's text, and then those of its other forms. Nothing, if it is itself a form of an earlier term that scores.
    pub fn forms_of(&self, id: TermId) -> Option<Vec<&str>> {
        let is_of_earlier =
            |form: &Form| form.added == id && form.written < id && self.terms[form.written].repeats > 0;
        let mut ids =
            Vec::from_iter(self.forms.iter().filter(|form| form.written == id).map(|form| form.added));
        ids.insert(0, id);
        (!self.forms.iter().any(is_of_earlier)).then(|| ids.iter().map(|&id| &*self.terms[id].text).collect())
    }

    /// Raises each added form's frequency, so that it weighs about a quarter of what the word's commonest form does. At full
    /// weight a noun would count twice, and a rare plural would outscore the word itself: see `journal/plurals.md`.
    pub fn pool_forms(&self, Statistics { documents, frequencies, .. }: &mut Statistics) {
        // A weight is about the logarithm of `documents / frequency`.
        let halve = |frequency: u64| frequency.saturating_mul(*documents).isqrt();
        let is_written = |id| self.forms.iter().any(|form| form.written == id);
        let mut raised = Vec::new();
        for forms in self.forms.chunk_by(|one, next| one.written == next.written) {
            let added = forms.iter().map(|form| form.added);
            let commonest =
                added.clone().map(|id| frequencies[id]).fold(frequencies[forms[0].written], u64::max);
            raised.extend(added.filter(|&id| !is_written(id)).map(|id| (id, halve(halve(commonest)))));
        }
        raised.into_iter().for_each(|(id, frequency)| frequencies[id] = frequency);
    }
}

impl Terms {
    /// Numbers the other forms of a term. A root and a citation's word have none.
    pub(super) fn add_forms(&mut self, written: TermId) -> Vec<TermId> {
        let term = &self.list[written];
        if term.root || term.group.is_some() {
            return Vec::new();
        }

        let added = Vec::from_iter(other_forms(&term.text).iter().map(|form| self.id(form, false, None)));
        if self.forms.iter().all(|form| form.written != written) {
            self.forms.extend(added.iter().map(|&added| Form { written, added }));
        }
        added
    }
}

/// Whether the word that begins at `start` is marked as exact. The mark covers all of `#co-defendant`.
pub(super) fn is_exact(query: &str, start: usize) -> bool {
    query[..start].trim_end_matches(|sign: char| sign.is_ascii_alphabetic() || sign == '-').ends_with('#')
}

/// The offset of an unquoted `#` that would be lost, as in `#(a OR b)`, or that would hide the sign before it, as in `-#a`.
pub(super) fn misplaced_mark(query: &str) -> Option<usize> {
    let mut is_quoted = false;
    query.char_indices().find_map(|(at, sign)| {
        is_quoted ^= is_quote(sign);
        let after = query[at..].strip_prefix('#').filter(|_| !is_quoted)?;
        let before = query[..at].strip_suffix(|last| HYPHENS.contains(&last) || "–!%&".contains(last));
        let hides_sign = before
            .is_some_and(|it| it.chars().next_back().is_none_or(|last| last.is_whitespace() || last == '('))
            && after.starts_with(|next: char| next.is_alphabetic() || is_quote(next));
        (hides_sign || after.starts_with('(')).then_some(at)
    })
}

fn exact_words(query: &str, place: Range<usize>) -> Vec<String> {
    let mut words = Words::of_query(&query[place.clone()]);
    let mut exact = Vec::new();
    while let Some(word) = words.next_word() {
        exact.extend(is_exact(query, place.start + word.start).then(|| word.text.to_owned()));
    }
    exact
}

impl Phrase {
    pub(super) fn with_forms(mut self, query: &str, terms: &mut Terms) -> Self {
        let exact = exact_words(query, self.place.clone());
        self.place.start -= usize::from(query[..self.place.start].ends_with('#'));
        let alone = |&id: &TermId| Slot::of(vec![vec![id]]);
        let mut slots = match &self.pattern {
            Pattern::Phrase(ids) => ids.iter().map(alone).collect(),
            Pattern::Spelled(slots) => slots.clone(),
            // It is a citation, in several orders.
            Pattern::Either(_) => return self,
            Pattern::Chain(..) => unreachable!("a phrase has no connector"),
        };
        let mut added = Vec::new();
        for slot in
            slots.iter_mut().filter(|slot| !slot.may_be_empty() && !slot.is_page && slot.demands.is_empty())
        {
            for spelling in slot.spellings.clone() {
                let (&last, before) = spelling.split_last().expect("the slot is never empty");
                if !self.scoring.contains(&last) || exact.contains(&terms.list[last].text) {
                    continue;
                }
                for form in terms.add_forms(last) {
                    let spelling = [before, &[form]].concat();
                    slot.spellings.extend((!slot.spellings.contains(&spelling)).then_some(spelling));
                    added.push(form);
                }
            }
        }
        if added.is_empty() {
            return self;
        }
        self.scoring.extend(added);
        self.pattern = match self.pattern.needs_positions() {
            true => Pattern::Spelled(slots),
            false => Pattern::Either(slots.remove(0).spellings.into_iter().map(Pattern::Phrase).collect()),
        };
        self
    }
}
