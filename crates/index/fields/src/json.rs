//! Reads a few fields out of a row's JSON.

use std::{borrow::Cow, fmt};

use serde::{
    Deserialize, Deserializer,
    de::{IgnoredAny, MapAccess, Visitor},
};
use serde_json::value::RawValue;
use tidemark_core::{Filter, Scalar};

/// It is borrowed unless it has an escape.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

struct Wanted<'n, const N: usize>([&'n String; N]);

impl<'a, const N: usize> Visitor<'a> for Wanted<'_, N> {
    type Value = [Option<&'a RawValue>; N];

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut values = [None; N];
        while let Some(Text(name)) = entries.next_key()? {
            if self.0.iter().any(|wanted| **wanted == name) {
                let value = entries.next_value()?;
                values
                    .iter_mut()
                    .zip(self.0)
                    .filter(|(_, wanted)| **wanted == name)
                    .for_each(|(it, _)| *it = Some(value));
            } else {
                entries.next_value::<IgnoredAny>()?;
            }
        }
        Ok(values)
    }
}

fn texts(value: &RawValue) -> Vec<Cow<'_, str>> {
    let texts = match value.get().as_bytes()[0] {
        b'"' => serde_json::from_str(value.get()).map(|text| vec![text]).ok(),
        b'[' => serde_json::from_str(value.get()).ok(),
        _ => None,
    };
    match texts {
        Some(texts) => texts.into_iter().map(|Text(text)| text).collect(),
        None => {
            Filter::read_value(value).iter().flat_map(Scalar::all_of).map(|it| it.spelled().into()).collect()
        }
    }
}

/// The values that a row has in each of these fields, as texts.
pub fn values_of<'a, const N: usize>(json: &'a str, names: [&String; N]) -> [Vec<Cow<'a, str>>; N] {
    let values = serde_json::Deserializer::from_str(json).deserialize_map(Wanted(names));
    values.unwrap_or([None; N]).map(|value| value.map(texts).unwrap_or_default())
}
