//! Finds the parts of a filter that may be misspelt although some filing passes the whole.

use std::collections::BTreeSet;

use tidemark_api::Hit;
use tidemark_core::{Condition, Filter, Scalar};

/// The hits whose fields are read, to spare asking about the values of a list that is no longer.
const MOST_HITS_READ: usize = 32;

/// A list, or a condition on one field under `$not` or `$any`.
pub(super) struct Part<'a> {
    pub field: &'a String,
    condition: &'a Condition,
    /// The places of the list's values that no filing is known to have. Any other condition counts as one value.
    pub unproved: Vec<usize>,
}

impl Part<'_> {
    pub fn is_list(&self) -> bool {
        is_list(self.condition)
    }

    /// A filter's entry for the values in these places.
    pub fn entry(&self, places: &[usize]) -> (String, Condition) {
        let condition = match self.condition {
            Condition::AnyOf(values) => {
                Condition::AnyOf(places.iter().map(|&it| values[it].clone()).collect())
            }
            other => other.clone(),
        };
        (self.field.clone(), condition)
    }
}

fn is_list(condition: &Condition) -> bool {
    matches!(condition, Condition::AnyOf(values) if values.len() > 1)
}

pub(super) fn has_parts(filter: &Filter) -> bool {
    filter.is_only_for_searches() || filter.0.iter().any(|(_, condition)| is_list(condition))
}

/// Leaves out the values that the hits have.
pub(super) fn unproved_parts<'a>(
    entries: impl Iterator<Item = &'a (String, Condition)>,
    hits: &[Hit],
) -> Vec<Part<'a>> {
    let mut parts = Vec::new();
    entries.for_each(|entry| add_parts(entry, false, &mut parts));
    let mut hits = hits.iter().take(MOST_HITS_READ);
    loop {
        parts.retain(|part| !part.unproved.is_empty());
        let Some(hit) = hits.next().filter(|_| parts.iter().any(Part::is_list)) else { return parts };
        let fields = Filter::read_fields(hit.fields.json());
        for Part { field, condition, unproved } in &mut parts {
            if let (Condition::AnyOf(values), Some(stored)) = (condition, fields.get(*field))
                && values.len() <= MOST_HITS_READ
            {
                let stored = BTreeSet::from_iter(Scalar::all_of(stored).iter().map(Scalar::spelled));
                unproved.retain(|&place| !stored.contains(&values[place].spelled()));
            }
        }
    }
}

fn add_parts<'a>((field, condition): &'a (String, Condition), is_nested: bool, parts: &mut Vec<Part<'a>>) {
    match condition {
        Condition::Not(inner) => inner.0.iter().for_each(|entry| add_parts(entry, true, parts)),
        Condition::Any(all) => {
            all.iter().flat_map(|inner| &inner.0).for_each(|entry| add_parts(entry, true, parts))
        }
        _ if !is_nested && !is_list(condition) => {}
        Condition::AnyOf(values) => {
            parts.push(Part { field, condition, unproved: (0..values.len()).collect() })
        }
        _ => parts.push(Part { field, condition, unproved: vec![0] }),
    }
}
