//! A query in the form that version 0.2.0 bound its cursors to.
//!
//! Those cursors name commits whose filings have no ranges and no marks of the fourth rules, so what a query seeks only in
//! newer filings makes no difference to them. Whatever else it now reads differently changes this form too.

use serde::{Serialize, Serializer, ser::SerializeTupleVariant};

use super::{Condition, Pattern, Query, QueryError, Syntax, terms::Terms};

pub struct EarlierQuery(Query);

impl EarlierQuery {
    pub fn parse(text: &str, syntax: Syntax) -> Result<Self, QueryError> {
        Query::parse_into(text, syntax, Terms::for_older_filings()).map(Self)
    }
}

struct Earlier<'a, T>(&'a T);

fn each<T>(parts: &[T]) -> Vec<Earlier<'_, T>> {
    parts.iter().map(Earlier).collect()
}

impl Serialize for EarlierQuery {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let Query { terms, condition, binds, groups, .. } = &self.0;
        (terms, condition.as_ref().map(Earlier), binds, each(groups)).serialize(out)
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
