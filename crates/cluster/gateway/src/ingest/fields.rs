//! Checks a document's fields without building them, since they are stored as the JSON that was sent.

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor},
};
use serde_json::value::RawValue;
use tidemark_api::ApiError;

/// Returns their names. `key` is what the op calls them.
pub fn check<'a>(key: &str, json: &'a str) -> Result<Vec<Cow<'a, str>>, ApiError> {
    serde_json::Deserializer::from_str(json)
        .deserialize_map(Object)
        .map_err(|error| ApiError::invalid(format!("`{key}`: {}", tidemark_api::json_problem(&error))))
}

/// The names and values, in the order in which they are written.
pub fn entries(json: &str) -> Result<Vec<(String, &RawValue)>, ApiError> {
    serde_json::Deserializer::from_str(json)
        .deserialize_map(Entries)
        .map_err(|error| ApiError::invalid(format!("the fields: {}", tidemark_api::json_problem(&error))))
}

struct Entries;

impl<'de> Visitor<'de> for Entries {
    type Value = Vec<(String, &'de RawValue)>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| entries.next_entry().transpose()).collect()
    }
}

#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

struct Object;

impl<'de> Visitor<'de> for Object {
    type Value = Vec<Cow<'de, str>>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut names = Vec::new();
        while let Some(Text(name)) = entries.next_key()? {
            entries
                .next_value_seed(Value)
                .map_err(|error| Error::custom(format_args!("field {name:?}: {error}")))?;
            names.push(name);
        }
        names.sort_unstable();
        match names.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(Error::custom(format_args!("field {:?} appears twice", pair[0]))),
            None => Ok(names),
        }
    }
}

struct Value;

impl<'de> DeserializeSeed<'de> for Value {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! accept {
    ($($visit:ident: $kind:ty),*) => {$(
        fn $visit<E: Error>(self, _: $kind) -> Result<(), E> {
            Ok(())
        }
    )*};
}

impl<'de> Visitor<'de> for Value {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string, a number, a boolean or a list of strings")
    }

    accept!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_f64: f64, visit_str: &str);

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<(), A::Error> {
        while elements.next_element::<Text<'_>>()?.is_some() {}
        Ok(())
    }
}
