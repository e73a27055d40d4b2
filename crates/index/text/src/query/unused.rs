//! Drops the terms that a query has numbered and does not use.
//!
//! An `or` in lower case is numbered as a word before it turns out to be an operator. Without its term, `car or truck /s
//! search` is the same query as with `OR`.

use super::{Condition, Pattern, Query, TermId};

impl Query {
    pub(super) fn drop_unused_terms(&mut self) {
        let mut is_used = Vec::from_iter(self.terms.iter().map(|term| term.repeats > 0));
        self.for_each_id(&mut |id| is_used[*id] = true);
        if !is_used.contains(&false) {
            return;
        }
        let kept = Vec::from_iter((0..is_used.len()).filter(|&id| is_used[id]));
        self.for_each_id(&mut |id| *id = kept.partition_point(|earlier| earlier < id));
        self.terms = kept.iter().map(|&id| self.terms[id].clone()).collect();
    }

    pub(super) fn for_each_id(&mut self, visit: &mut impl FnMut(&mut TermId)) {
        self.groups.iter_mut().for_each(|group| group.for_each_id(visit));
        self.forms.iter_mut().flat_map(|form| [&mut form.written, &mut form.added]).for_each(&mut *visit);
        if let Some(condition) = &mut self.condition {
            condition.for_each_id(visit);
        }
    }
}

impl Condition {
    fn for_each_id(&mut self, visit: &mut impl FnMut(&mut TermId)) {
        match self {
            Self::Has(pattern) => pattern.for_each_id(visit),
            Self::All(parts) | Self::Any(parts) => parts.iter_mut().for_each(|part| part.for_each_id(visit)),
            Self::Not(inner) => inner.for_each_id(visit),
        }
    }
}

impl Pattern {
    fn for_each_id(&mut self, visit: &mut impl FnMut(&mut TermId)) {
        match self {
            Self::Phrase(ids) => ids.iter_mut().for_each(visit),
            Self::Spelled(slots) => {
                slots.iter_mut().flat_map(|slot| &mut slot.spellings).flatten().for_each(visit)
            }
            Self::Either(parts) | Self::Chain(parts, _) => {
                parts.iter_mut().for_each(|part| part.for_each_id(visit))
            }
        }
    }
}
