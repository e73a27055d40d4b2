//! How an opened receipt states its search.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::{RawValue, to_raw_value};
use tidemark_core::DocKey;

use crate::ranking::{ranks_nothing, split_fields};

/// The search as it was sent, but for the parts that would show what is sealed, or be misread.
pub fn stated(request: Box<RawValue>) -> Box<RawValue> {
    let Ok(mut parts) = serde_json::from_str::<BTreeMap<String, &RawValue>>(request.get()) else {
        return json(&BTreeMap::<String, ()>::new());
    };
    let has = |key| parts.get(key).is_some_and(|value| value.get() != "null");
    let text = parts.get("text").and_then(|text| serde_json::from_str::<String>(text.get()).ok());
    let is_listed = |text: &str| ranks_nothing(text, split_fields(text, None).ok().flatten().as_ref());
    let is_sorted = has("sort") || has("since") || (!has("vector") && text.as_deref().is_none_or(is_listed));
    // A sorted page's cursor has the key and the sort value of the hit before the page, which may be sealed by now.
    let cursor = (is_sorted && has("cursor")).then(|| json("withheld"));
    let filter = parts.get("filter").and_then(|filter| listed_if_a_field_repeats(filter));
    if cursor.is_none() && filter.is_none() {
        return request;
    }
    parts.extend(cursor.as_deref().map(|cursor| ("cursor".into(), cursor)));
    parts.extend(filter.as_deref().map(|filter| ("filter".into(), filter)));
    json(&parts)
}

const RELATIONS: [&str; 2] = ["like", "cites"];

/// The filings that a search began from, in the order in which a receipt keeps them.
pub fn sources(request: &RawValue) -> Vec<DocKey> {
    source_ids(request).iter().map(|id| DocKey::of(id)).collect()
}

pub fn source_ids(request: &RawValue) -> Vec<String> {
    let parts = serde_json::from_str::<BTreeMap<String, &RawValue>>(request.get()).unwrap_or_default();
    RELATIONS.iter().filter_map(|&key| serde_json::from_str(parts.get(key)?.get()).ok()).collect()
}

pub fn without_sources(request: &RawValue) -> Box<RawValue> {
    let withheld = json("withheld");
    let mut parts = serde_json::from_str::<BTreeMap<String, &RawValue>>(request.get()).unwrap_or_default();
    for (_, id) in parts.iter_mut().filter(|(key, id)| RELATIONS.contains(&&***key) && id.get() != "null") {
        *id = &withheld;
    }
    json(&parts)
}

/// Most readers of JSON keep only the last of two equal keys, and so would see a wider search.
fn listed_if_a_field_repeats(filter: &RawValue) -> Option<Box<RawValue>> {
    let conditions = filter.deserialize_map(Conditions).ok()?;
    let fields = BTreeSet::from_iter(conditions.iter().map(|(field, _)| field));
    if fields.len() == conditions.len() {
        return None;
    }
    Some(json(&Vec::from_iter(conditions.into_iter().map(|condition| BTreeMap::from([condition])))))
}

fn json(value: &(impl serde::Serialize + ?Sized)) -> Box<RawValue> {
    to_raw_value(value).expect("its keys are strings")
}

struct Conditions;

impl<'de> Visitor<'de> for Conditions {
    type Value = Vec<(String, &'de RawValue)>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a filter")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| entries.next_entry().transpose()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn as_stated(request: &str) -> String {
        stated(RawValue::from_string(request.into()).unwrap()).get().into()
    }

    #[test]
    fn most_searches_stay_as_they_were_sent() {
        for request in
            [r#"{"text": "a", "filter": {"b": 1.50, "a": 2}, "cursor": "c"}"#, r#"{"filter": null}"#]
        {
            assert_eq!(as_stated(request), request);
        }
    }

    #[test]
    fn a_filter_that_names_a_field_twice_becomes_a_list() {
        assert_eq!(
            as_stated(r#"{"filter":{"a":"x","n":1.50,"\u0061":["y"]},"sort":{"n":"asc"},"cursor":"c"}"#),
            r#"{"cursor":"withheld","filter":[{"a":"x"},{"n":1.50},{"a":["y"]}],"sort":{"n":"asc"}}"#
        );
    }
}
