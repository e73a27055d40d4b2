//! Keeps words that nearly every filing has from being a match by themselves.
//!
//! A ranking buries the filings that have only the `v.` of a case's name. A list of what is new does not. The words are
//! fixed, since their frequencies would tell of sealed filings.

use super::{Condition, Pattern, Query, TermId};
use crate::{
    citations::{SUFFIXES, VERSUS, is_of_civil_rights, is_year},
    snippet::COMMON_WORDS,
};

/// Beside [`COMMON_WORDS`], which can't grow without changing held snippets.
const SMALL_WORDS: &str = "about after against all any been before but could did et ex had have he her his i into its \
    may must my no not one re shall she should such than their there they this under were where whether why without would";
/// In a case's name, these stand for a party to countless others.
const GOVERNMENTS: &[&str] = &["commonwealth", "people", "state", "states", "united", "us"];

impl Query {
    /// The query that plain words such as `the` and `v.` are not enough for, unless it has no others.
    pub fn needing_a_telling_word(self) -> Self {
        if self.binds {
            return self;
        }
        let versus = self.terms.iter().position(|term| VERSUS.contains(&&*term.text));
        let is_written =
            |&id: &TermId| self.terms[id].repeats > 0 && !VERSUS.contains(&&*self.terms[id].text);
        let parties = versus.map(|at| [(0..at).rfind(is_written), (at..self.terms.len()).find(is_written)]);
        let is_common = |id: TermId| {
            let id = self.forms.iter().find(|form| form.added == id).map_or(id, |form| form.written);
            let (term, word) = (&self.terms[id], &*self.terms[id].text);
            // A party may be called May or Does, and 1983 is a section too.
            let is_party = parties.is_some_and(|it| it.contains(&Some(id))) && word != "the";
            let is_small = COMMON_WORDS.contains(&word) || SMALL_WORDS.split(' ').any(|small| small == word);
            let is_of_any_name = [VERSUS, GOVERNMENTS, SUFFIXES].iter().any(|words| words.contains(&word))
                || (is_year(word) && !is_of_civil_rights(word));
            !term.root
                && term.group.is_none()
                && ((is_small && !is_party) || (versus.is_some() && is_of_any_name))
        };
        let all = self.clone().binding().condition.map(alternatives).unwrap_or_default();
        let (common, telling): (Vec<_>, Vec<_>) = all
            .into_iter()
            .partition(|it| matches!(it, Condition::Has(pattern) if has_only(pattern, &is_common)));
        if common.is_empty() || telling.is_empty() {
            return self;
        }
        Self { condition: Some(Condition::Any(telling)), ..self }
    }
}

fn alternatives(condition: Condition) -> Vec<Condition> {
    match condition {
        Condition::Any(parts) => parts.into_iter().flat_map(alternatives).collect(),
        other => vec![other],
    }
}

/// Whether each word is `common`, as the query spells it.
fn has_only(pattern: &Pattern, common: &impl Fn(TermId) -> bool) -> bool {
    match pattern {
        Pattern::Phrase(terms) => terms.iter().copied().all(common),
        Pattern::Spelled(slots) => {
            slots.iter().filter_map(|it| it.spellings.first()).flatten().copied().all(common)
        }
        Pattern::Either(parts) | Pattern::Chain(parts, _) => parts.iter().all(|part| has_only(part, common)),
    }
}
