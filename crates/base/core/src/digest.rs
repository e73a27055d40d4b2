//! Tells whether two puts have the same content, without keeping either.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;

/// The first 128 bits of a BLAKE3 hash of a filing's text and fields. How it is made is part of the stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 16]);

impl Digest {
    /// It goes by what the fields say, so their order, spaces and escapes make no difference, and 2.0 is 2.
    pub fn of(text: &str, fields_json: &str) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("tidemark filing content, version 1");
        add(&mut hasher, b't', text.as_bytes());
        match serde_json::from_str::<BTreeMap<String, Value>>(fields_json) {
            Ok(fields) => {
                for (name, value) in &fields {
                    add(&mut hasher, b'k', name.as_bytes());
                    add_value(&mut hasher, value);
                }
            }
            // No gateway stores such fields.
            Err(_) => add(&mut hasher, b'?', fields_json.as_bytes()),
        }
        Self(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// Names an order, a doubt or a note. How it is made is part of the stored format.
pub fn short_hash(value: &impl Serialize) -> u64 {
    let encoded = postcard::to_stdvec(value).expect("it is plain data");
    u64::from_le_bytes(*blake3::hash(&encoded).as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

fn add(hasher: &mut blake3::Hasher, kind: u8, bytes: &[u8]) {
    hasher.update(&[kind]).update(&(bytes.len() as u64).to_le_bytes()).update(bytes);
}

fn add_value(hasher: &mut blake3::Hasher, value: &Value) {
    match value {
        Value::String(text) => add(hasher, b's', text.as_bytes()),
        Value::Number(number) => {
            let float = number.as_f64().unwrap_or_default();
            let is_whole = float.fract() == 0.0 && float.abs() <= u64::MAX as f64;
            match number.as_i128().or(is_whole.then_some(float as i128)) {
                Some(whole) => add(hasher, b'i', &whole.to_le_bytes()),
                None => add(hasher, b'f', &float.to_le_bytes()),
            }
        }
        Value::Array(values) => {
            add(hasher, b'l', &(values.len() as u64).to_le_bytes());
            values.iter().for_each(|value| add_value(hasher, value));
        }
        other => add(hasher, b'o', other.to_string().as_bytes()),
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn the_spelling_of_fields_makes_no_difference() {
        let plain = Digest::of("text", r#"{"court":"é","pages":2,"tags":["a","b"]}"#);
        assert_eq!(plain, Digest::of("text", r#"{ "tags": ["a", "b"], "pages": 2.0, "court": "\u00e9" }"#));
    }

    #[test]
    fn any_change_of_a_text_or_a_value_makes_one() {
        let contents = [
            ("a", "{}"),
            ("a ", "{}"),
            ("a", r#"{"n":1}"#),
            ("a", r#"{"n":1.5}"#),
            ("a", r#"{"n":"1"}"#),
            ("a", r#"{"n":true}"#),
            ("a", r#"{"m":1}"#),
            ("a", r#"{"n":["1"]}"#),
            ("a", r#"{"n":["1","2"]}"#),
            ("a", r#"{"n":["2","1"]}"#),
            ("a", r#"{"n":["12"]}"#),
            ("a", r#"{"n":9007199254740992}"#),
            ("a", r#"{"n":9007199254740993}"#),
        ];
        let digests = BTreeSet::from(contents.map(|(text, fields)| Digest::of(text, fields)));
        assert_eq!(digests.len(), contents.len());
    }
}
