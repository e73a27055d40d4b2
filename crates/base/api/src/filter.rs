//! The JSON form of a filter.

use std::ops::Bound;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use serde_json::{Map, Number, Value};
use tidemark_core::{Condition, Filter, Scalar};
use utoipa::ToSchema;

/// Every field must match: a value, any of a list, or a range of `gt`, `gte`, `lt` and `lte`.
#[derive(Clone, Debug, Default, PartialEq, ToSchema)]
#[schema(value_type = Object)]
pub struct SearchFilter(pub Filter);

/// Reads a map entry by entry, so that a field named twice must match both times.
struct FilterVisitor;

impl<'de> de::Visitor<'de> for FilterVisitor {
    type Value = SearchFilter;

    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("an object of field names and conditions")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut entries: A) -> Result<SearchFilter, A::Error> {
        let mut conditions = Vec::new();
        while let Some((field, value)) = entries.next_entry::<String, Value>()? {
            let condition = condition(value)
                .map_err(|problem| de::Error::custom(format_args!("field {field:?}: {problem}")))?;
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

fn condition(value: Value) -> Result<Condition, String> {
    match value {
        Value::Object(bounds) => range(bounds),
        Value::Array(values) => {
            values.into_iter().map(scalar).collect::<Result<_, _>>().map(Condition::AnyOf)
        }
        value => Ok(Condition::AnyOf(vec![scalar(value)?])),
    }
}

fn range(bounds: Map<String, Value>) -> Result<Condition, String> {
    let (mut low, mut high) = (Bound::Unbounded, Bound::Unbounded);
    if bounds.is_empty() {
        return Err("a range needs at least one of gt, gte, lt and lte".into());
    }
    if bounds.values().any(Value::is_string) && !bounds.values().all(Value::is_string) {
        return Err("the ends of a range must both be strings or both be numbers".into());
    }
    for (key, value) in bounds {
        let (end, bound): (_, fn(Scalar) -> Bound<Scalar>) = match key.as_str() {
            "gt" => (&mut low, Bound::Excluded),
            "gte" => (&mut low, Bound::Included),
            "lt" => (&mut high, Bound::Excluded),
            "lte" => (&mut high, Bound::Included),
            _ => return Err(format!("unknown key {key:?} in a range; use gt, gte, lt or lte")),
        };
        if *end != Bound::Unbounded {
            return Err("a range takes one of gt and gte, and one of lt and lte".into());
        }
        *end = bound(scalar(value)?);
    }
    Ok(Condition::Range(low, high))
}

fn scalar(value: Value) -> Result<Scalar, String> {
    let scalar = match value {
        Value::Bool(value) => Some(Scalar::Bool(value)),
        Value::String(text) => Some(Scalar::Text(text)),
        Value::Number(number) => number.as_i128().map(Scalar::Integer).or(number.as_f64().map(Scalar::Float)),
        Value::Null | Value::Array(_) | Value::Object(_) => None,
    };
    scalar.ok_or_else(|| "a value to match must be a string, a number or a boolean".into())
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
