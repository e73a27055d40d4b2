//! The JSON form of a filter.

use std::{fmt, ops::Bound};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{self, Error, Visitor},
};
use serde_json::{Number, Value, value::RawValue};
use tidemark_core::{Condition, Filter, Scalar, limits::MAX_FILTER_VALUES, spelling};
use utoipa::ToSchema;

use crate::parse::{json_problem, past_limit};

/// Every field must match: a value, any of a list, or a range of `gt`, `gte`, `lt` and `lte`.
#[derive(Clone, Debug, Default, PartialEq, ToSchema)]
#[schema(value_type = Object)]
pub struct SearchFilter(pub Filter);

/// Reads a map entry by entry, so that a field named twice must match both times. It builds no tree of JSON and
/// stops at the limit, so that no filter takes more memory than a valid one.
struct FilterVisitor;

impl<'de> Visitor<'de> for FilterVisitor {
    type Value = SearchFilter;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object of field names and conditions")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut entries: A) -> Result<SearchFilter, A::Error> {
        let (mut conditions, mut room) = (Vec::new(), MAX_FILTER_VALUES);
        while let Some(field) = entries.next_key::<String>()? {
            let condition = entries.next_value_seed(ConditionVisitor { room });
            let condition =
                condition.map_err(|error| Error::custom(format_args!("field {field:?}: {error}")))?;
            room = room.checked_sub(condition.values()).ok_or_else(too_many)?;
            conditions.push((field, condition));
        }
        Ok(SearchFilter(Filter(conditions)))
    }
}

impl<'de> Deserialize<'de> for SearchFilter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(FilterVisitor)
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

struct ConditionVisitor {
    /// How many more values the filter may have.
    room: usize,
}

impl<'de> de::DeserializeSeed<'de> for ConditionVisitor {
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

impl<'de> Visitor<'de> for ConditionVisitor {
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
        serializer.collect_map(self.0.0.iter().map(|(field, condition)| (field, condition_json(condition))))
    }
}

fn condition_json(condition: &Condition) -> Value {
    match condition {
        Condition::AnyOf(values) => values.iter().map(scalar_json).collect(),
        Condition::Range(low, high) => [(low, "gt", "gte"), (high, "lt", "lte")]
            .into_iter()
            .filter_map(|(bound, excluded, included)| match bound {
                Bound::Excluded(value) => Some((excluded, scalar_json(value))),
                Bound::Included(value) => Some((included, scalar_json(value))),
                Bound::Unbounded => None,
            })
            .collect(),
        Condition::Words(_) => {
            unreachable!("a gateway makes these of a search's text, and sends them only to shards")
        }
    }
}

fn scalar_json(scalar: &Scalar) -> Value {
    match scalar {
        Scalar::Bool(value) => (*value).into(),
        Scalar::Integer(value) => Number::from_i128(*value).map_or((*value as f64).into(), Value::Number),
        Scalar::Float(value) => (*value).into(),
        Scalar::Text(text) => text.as_str().into(),
    }
}
