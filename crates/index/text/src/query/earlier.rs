//! A query as an earlier release read it, and the form that its cursors are bound to.
//!
//! A search at a commit of an earlier release is read in this way, so that a hold repeats what was cited. So is a later
//! page of such a search, since a cursor is an offset in a list and holds only for the very query that made the list.

use serde::{Serialize, Serializer, ser::SerializeTupleVariant};

use super::{Condition, Manner, Pattern, Query, QueryError, Syntax};
use crate::{
    Mark,
    citations::split_series,
    written::{Written, joined},
};

/// The spellings of reporters and codes that both releases knew.
const REPORTERS: &[&[&str]] = &[
    &["us", "u s"],
    &["usc", "usca", "uscs", "u s c", "us code"],
    &["cfr", "c f r"],
    &["s ct", "sct", "sup ct"],
    &["l ed", "led"],
    &["f supp", "fsupp", "fed supp"],
    &["f app x", "f appx", "fed appx", "fed app x"],
    &["fed reg", "fr"],
    &["ne", "n e"],
    &["nw", "n w"],
    &["se", "s e"],
    &["sw", "s w"],
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Release {
    /// Version 0.4.0, whose grammar is today's but for fields, `#` and plurals.
    Fourth,
    /// Version 0.3.0.
    Third,
    /// Version 0.2.0, which also did not look for sections in ranges.
    Second,
}

pub struct EarlierQuery {
    pub query: Query,
    /// As [`Query::understand`] gives it.
    pub understood: String,
    /// This release would look for something else, or would refuse the text.
    pub is_outdated: bool,
    release: Release,
}

impl EarlierQuery {
    pub fn parse(text: &str, syntax: Syntax, release: Release) -> Result<Self, QueryError> {
        let (query, understood) =
            Query::understand_as(text, syntax, Manner { release: Some(release), ..Manner::default() })?;
        let tidied = |mut query: Query| {
            query.drop_unused_terms();
            query
        };
        let is_outdated = Query::parse(text, syntax).map(tidied) != Ok(tidied(query.clone()));
        Ok(Self { query, understood, is_outdated, release })
    }
}

pub(super) fn reporter_spellings(name: &[Written<'_>]) -> Vec<String> {
    let name = joined(&name[..name.iter().take_while(|word| !word.marks.has(Mark::Aside)).count().max(1)]);
    let (base, series) = split_series(&name).unwrap_or((&name, ""));
    let alone = [base.trim_end()];
    let bases = REPORTERS.iter().copied().find(|spellings| spellings.contains(&alone[0])).unwrap_or(&alone);
    let short = series.replace("nd", "d").replace("rd", "d");
    let forms = |base| [format!("{base} {short}"), format!("{base}{short}"), format!("{base} {series}")];
    bases.iter().flat_map(forms).collect()
}

/// Serializes a part of a query as version 0.2.0 did.
struct Earlier<'a, T>(&'a T);

fn each<T>(parts: &[T]) -> Vec<Earlier<'_, T>> {
    parts.iter().map(Earlier).collect()
}

impl Serialize for EarlierQuery {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Query { terms, condition, binds, groups, has_first_snippets, .. } = &self.query;
        match self.release {
            Release::Fourth => (terms, condition, binds, groups, false, false).serialize(out),
            Release::Third => (terms, condition, binds, groups, has_first_snippets).serialize(out),
            Release::Second => (terms, condition.as_ref().map(Earlier), binds, each(groups)).serialize(out),
        }
    }
}

impl Serialize for Earlier<'_, Condition> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        const NAME: &str = "Condition";
        match self.0 {
            Condition::Has(pattern) => out.serialize_newtype_variant(NAME, 0, "Has", &Earlier(pattern)),
            Condition::All(parts) => out.serialize_newtype_variant(NAME, 1, "All", &each(parts)),
            Condition::Any(parts) => out.serialize_newtype_variant(NAME, 2, "Any", &each(parts)),
            Condition::Not(inner) => out.serialize_newtype_variant(NAME, 3, "Not", &Earlier(&**inner)),
        }
    }
}

impl Serialize for Earlier<'_, Pattern> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        const NAME: &str = "Pattern";
        match self.0 {
            Pattern::Phrase(terms) => out.serialize_newtype_variant(NAME, 0, "Phrase", terms),
            Pattern::Spelled(slots) => {
                let slots = slots.iter().map(|slot| (&slot.spellings, slot.sign, slot.list, slot.is_page));
                out.serialize_newtype_variant(NAME, 1, "Spelled", &Vec::from_iter(slots))
            }
            Pattern::Either(parts) => out.serialize_newtype_variant(NAME, 2, "Either", &each(parts)),
            Pattern::Chain(sides, connectors) => {
                let mut chain = out.serialize_tuple_variant(NAME, 3, "Chain", 2)?;
                chain.serialize_field(&each(sides))?;
                chain.serialize_field(connectors)?;
                chain.end()
            }
        }
    }
}
