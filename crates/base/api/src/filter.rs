//! The JSON form of a filter.

use std::{fmt, ops::Bound};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, Error, Visitor},
    ser::SerializeMap,
};
use serde_json::{Number, Value, json, value::RawValue};
use tidemark_core::{
    Condition, Filter, Scalar,
    limits::{MAX_FILTER_DEPTH, MAX_FILTER_VALUES, MAX_NESTED_CONDITIONS},
    spelling,
};
use utoipa::ToSchema;

use crate::parse::{json_problem, past_limit};

/// Every field must match: a value, any of a list, or a range of `gt`, `gte`, `lt` and `lte`. A search also takes
/// `{"exists": true}` for a field, `"$not": FILTER` and `"$any": [FILTER, …]`.
#[derive(Clone, Debug, Default, PartialEq, ToSchema)]
#[schema(value_type = Object)]
pub struct SearchFilter(pub Filter);

/// Reads a map entry by entry, so that a field named twice must match both times. It builds no tree of JSON and
/// stops at the limit, so that no filter takes more memory than a valid one.
struct FilterVisitor<'a> {
    room: &'a mut Room,
    /// How many `$not` and `$any` enclose it.
    depth: usize,
}

/// How much more the whole filter may have.
struct Room {
    values: usize,
    nested_conditions: usize,
}

impl FilterVisitor<'_> {
    fn inner<E: Error>(&mut self) -> Result<FilterVisitor<'_>, E> {
        if self.depth == MAX_FILTER_DEPTH {
            return Err(past_limit(MAX_FILTER_DEPTH, "levels of `$not` and `$any`"));
        }
        Ok(FilterVisitor { room: self.room, depth: self.depth + 1 })
    }

    fn count_condition<E: Error>(&mut self) -> Result<(), E> {
        let left = self.room.nested_conditions.checked_sub(usize::from(self.depth > 0));
        let too_many = || past_limit(MAX_NESTED_CONDITIONS, "conditions inside `$not` and `$any`");
        self.room.nested_conditions = left.ok_or_else(too_many)?;
        Ok(())
    }
}

impl<'de> de::DeserializeSeed<'de> for FilterVisitor<'_> {
    type Value = Filter;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Filter, D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for FilterVisitor<'_> {
    type Value = Filter;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object of field names and conditions")
    }

    fn visit_map<A: de::MapAccess<'de>>(mut self, mut entries: A) -> Result<Filter, A::Error> {
        let mut conditions = Vec::new();
        while let Some(name) = entries.next_key::<String>()? {
            self.count_condition()?;
            let within = |error| Error::custom(format_args!("`{name}`: {error}"));
            let condition = match name.as_str() {
                Filter::NOT => Condition::Not(entries.next_value_seed(self.inner()?).map_err(within)?),
                Filter::ANY => {
                    Condition::Any(entries.next_value_seed(ListVisitor(self.inner()?)).map_err(within)?)
                }
                field => {
                    let condition =
                        entries.next_value_seed(ConditionVisitor { field, room: self.room.values });
                    let condition =
                        condition.map_err(|error| Error::custom(format_args!("field {field:?}: {error}")))?;
                    self.room.values =
                        self.room.values.checked_sub(condition.values()).ok_or_else(too_many)?;
                    condition
                }
            };
            conditions.push(match condition {
                Condition::Not(filter) => filter.negated(),
                condition => (name, condition),
            });
        }
        if conditions.is_empty() {
            self.count_condition()?;
        }
        Ok(Filter(conditions))
    }
}

/// Reads the filters of an `$any`.
struct ListVisitor<'a>(FilterVisitor<'a>);

impl<'de> de::DeserializeSeed<'de> for ListVisitor<'_> {
    type Value = Vec<Filter>;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Vec<Filter>, D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for ListVisitor<'_> {
    type Value = Vec<Filter>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list of filters")
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut elements: A) -> Result<Vec<Filter>, A::Error> {
        let FilterVisitor { room, depth } = self.0;
        std::iter::from_fn(|| elements.next_element_seed(FilterVisitor { room, depth }).transpose()).collect()
    }
}

impl<'de> Deserialize<'de> for SearchFilter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let room = &mut Room { values: MAX_FILTER_VALUES, nested_conditions: MAX_NESTED_CONDITIONS };
        deserializer.deserialize_map(FilterVisitor { room, depth: 0 }).map(Self)
    }
}

fn too_many<E: Error>() -> E {
    past_limit(MAX_FILTER_VALUES, "values")
}

/// A long whole number goes to the visitor as text, before the JSON reader can round it.
fn with_all_digits<'de, D: Deserializer<'de>, T>(
    deserializer: D,
    visitor: impl for<'a> Visitor<'a, Value = T>,
) -> Result<T, D::Error> {
    let json = Box::<RawValue>::deserialize(deserializer)?;
    if spelling::is_long_integer(json.get()) {
        return visitor.visit_str(json.get());
    }
    json.deserialize_any(visitor).map_err(|error| Error::custom(json_problem(&error)))
}

struct ConditionVisitor<'a> {
    field: &'a str,
    /// How many more values the filter may have.
    room: usize,
}

impl<'de> de::DeserializeSeed<'de> for ConditionVisitor<'_> {
    type Value = Condition;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Condition, D::Error> {
        with_all_digits(deserializer, self)
    }
}

/// The methods by which a visitor takes each kind of scalar, and gives it to `$wrap`.
macro_rules! visit_scalars {
    ($wrap:expr) => {
        visit_scalars!($wrap; visit_bool: bool => Bool, visit_i64: i64 => Integer, visit_u64: u64 => Integer,
            visit_f64: f64 => Float, visit_str: &str => Text);
    };
    ($wrap:expr; $($visit:ident: $kind:ty => $variant:ident),*) => {$(
        fn $visit<E: Error>(self, value: $kind) -> Result<Self::Value, E> {
            Ok($wrap(Scalar::$variant(value.into())))
        }
    )*};
}

impl<'de> Visitor<'de> for ConditionVisitor<'_> {
    type Value = Condition;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string, a number, a boolean, a list of those or a range")
    }

    visit_scalars!(|value| Condition::AnyOf(vec![value]));

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut elements: A) -> Result<Condition, A::Error> {
        let mut values = Vec::new();
        while let Some(value) = elements.next_element_seed(ScalarVisitor)? {
            if values.len() == self.room {
                return Err(too_many());
            }
            values.push(value);
        }
        Ok(Condition::AnyOf(values))
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut bounds: A) -> Result<Condition, A::Error> {
        let (mut low, mut high) = (Bound::Unbounded, Bound::Unbounded);
        while let Some(key) = bounds.next_key::<String>()? {
            let (end, bound): (_, fn(Scalar) -> Bound<Scalar>) = match key.as_str() {
                "gt" => (&mut low, Bound::Excluded),
                "gte" => (&mut low, Bound::Included),
                "lt" => (&mut high, Bound::Excluded),
                "lte" => (&mut high, Bound::Included),
                "exists" => {
                    let exists = bounds.next_value()?;
                    let has_bound = (low, high) != (Bound::Unbounded, Bound::Unbounded);
                    if has_bound || bounds.next_key::<de::IgnoredAny>()?.is_some() {
                        return Err(Error::custom("`exists` takes no other key beside it"));
                    }
                    let lacking = || Condition::Not(Filter(vec![(self.field.into(), Condition::Exists)]));
                    return Ok(if exists { Condition::Exists } else { lacking() });
                }
                _ => {
                    return Err(Error::custom(format_args!(
                        "unknown key {key:?} in a range; use gt, gte, lt or lte"
                    )));
                }
            };
            if *end != Bound::Unbounded {
                return Err(Error::custom("a range takes one of gt and gte, and one of lt and lte"));
            }
            *end = bound(bounds.next_value_seed(ScalarVisitor)?);
        }
        if matches!((&low, &high), (Bound::Unbounded, Bound::Unbounded)) {
            return Err(Error::custom("a range needs at least one of gt, gte, lt and lte"));
        }
        let range = Condition::Range(low, high);
        range.check().map_err(Error::custom)?;
        Ok(range)
    }
}

struct ScalarVisitor;

impl<'de> de::DeserializeSeed<'de> for ScalarVisitor {
    type Value = Scalar;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<Scalar, D::Error> {
        with_all_digits(deserializer, self)
    }
}

impl Visitor<'_> for ScalarVisitor {
    type Value = Scalar;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string, a number or a boolean")
    }

    visit_scalars!(std::convert::identity);
}

impl Serialize for SearchFilter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        AsJson(&self.0).serialize(serializer)
    }
}

/// It is written entry by entry, since it may name a field twice.
struct AsJson<'a>(&'a Filter);

impl Serialize for AsJson<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut entries = serializer.serialize_map(Some(self.0.0.len()))?;
        for (name, condition) in &self.0.0 {
            match condition {
                Condition::AnyOf(values) => {
                    entries.serialize_entry(name, &Vec::from_iter(values.iter().map(scalar_json)))
                }
                Condition::Range(low, high) => entries.serialize_entry(name, &range_json(low, high)),
                Condition::Exists => entries.serialize_entry(name, &json!({"exists": true})),
                Condition::Not(filter) => match &filter.0[..] {
                    [(field, Condition::Exists)] => entries.serialize_entry(field, &json!({"exists": false})),
                    _ => entries.serialize_entry(name, &AsJson(filter)),
                },
                Condition::Any(filters) => {
                    entries.serialize_entry(name, &Vec::from_iter(filters.iter().map(AsJson)))
                }
                // No request has these, but 0.4.0 imported rules unchecked, and an admin must see one to lift it.
                Condition::Words(words) => entries.serialize_entry(name, &json!({"words": words})),
            }?;
        }
        entries.end()
    }
}

fn range_json(low: &Bound<Scalar>, high: &Bound<Scalar>) -> Value {
    [(low, "gt", "gte"), (high, "lt", "lte")]
        .into_iter()
        .filter_map(|(bound, excluded, included)| match bound {
            Bound::Excluded(value) => Some((excluded, scalar_json(value))),
            Bound::Included(value) => Some((included, scalar_json(value))),
            Bound::Unbounded => None,
        })
        .collect()
}

fn scalar_json(scalar: &Scalar) -> Value {
    match scalar {
        Scalar::Bool(value) => (*value).into(),
        Scalar::Integer(value) => Number::from_i128(*value).map_or((*value as f64).into(), Value::Number),
        Scalar::Float(value) => (*value).into(),
        Scalar::Text(text) => text.as_str().into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rule_that_no_request_could_make_can_be_listed() {
        let filter = SearchFilter(Filter(vec![("title".into(), Condition::Words("roe".into()))]));
        assert_eq!(json!(filter), json!({"title": {"words": "roe"}}));
    }
}
