//! Keeps words that nearly every filing has from being a match by themselves.
//!
//! A ranking buries the filings that have only the `v.` of a case's name. A list of what is new does not. The words are
//! fixed, since their frequencies would tell of sealed filings.

use super::{Condition, Pattern, Query, TermId};
use crate::{
    citations::{SUFFIXES, VERSUS, is_year},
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
        let names_case = self.terms.iter().any(|term| VERSUS.contains(&&*term.text));
        let is_common = |id: TermId| {
            let (term, word) = (&self.terms[id], &*self.terms[id].text);
            !term.root
                && term.group.is_none()
                && ([COMMON_WORDS, VERSUS].iter().any(|words| words.contains(&word))
                    || SMALL_WORDS.split(' ').any(|small| small == word)
                    || (names_case
                        && (GOVERNMENTS.contains(&word) || SUFFIXES.contains(&word) || is_year(word))))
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
