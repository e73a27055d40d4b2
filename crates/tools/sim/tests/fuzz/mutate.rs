//! Turns sound input into nearly sound input, which gets further into a parser than noise does.

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

/// Lengths and counts at their limits, as fixed-width integers and as varints.
pub const EXTREMES: &[&[u8]] = &[
    &[0; 4],
    &[0xff; 4],
    &[0xff; 8],
    &[0xff, 0xff, 0xff, 0x7f],
    &[0, 0, 0, 0x80],
    &[0, 0, 0xc0, 0x7f],
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1],
];

pub fn random(case: u64) -> StdRng {
    StdRng::seed_from_u64(case)
}

/// Makes one to four changes, some with the `fragments`.
pub fn bytes(random: &mut StdRng, sound: &[u8], fragments: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = sound.to_vec();
    for _ in 0..random.random_range(1..=4) {
        let (length, near_edge) = (bytes.len(), random.random_range(0..=bytes.len().min(64)));
        let anywhere = random.random_range(0..=length);
        let start = *[near_edge, length - near_edge, anywhere, anywhere].choose(random).unwrap();
        let end = (start + random.random_range(0..16)).min(length);
        let fragment = fragments.choose(random).unwrap().as_ref();
        let (replaced, with) = match random.random_range(0..12) {
            0..3 if start < length => (start..start + 1, vec![bytes[start] ^ 1 << random.random_range(0..8)]),
            0..6 => (start..(start + fragment.len()).min(length), fragment.to_vec()),
            6..8 => (start..start, fragment.to_vec()),
            8 => (start..end, Vec::new()),
            9 => (start..start, bytes[start..end].repeat(random.random_range(1..300))),
            10 => (start..start, fragment.repeat(random.random_range(1..2000))),
            _ => (start..length, Vec::new()),
        };
        bytes.splice(replaced, with);
    }
    bytes
}

/// Changes one value somewhere inside, and keeps the whole valid JSON.
pub fn json(random: &mut StdRng, value: &mut Value) {
    let children: Vec<&mut Value> = match value {
        Value::Object(members) => members.values_mut().collect(),
        Value::Array(items) => items.iter_mut().collect(),
        _ => Vec::new(),
    };
    if !children.is_empty() && random.random_ratio(9, 10) {
        let place = random.random_range(0..children.len());
        return json(random, children.into_iter().nth(place).unwrap());
    }
    let odd = [
        json!(null),
        json!(true),
        json!(0),
        json!(1),
        json!(-1),
        json!(0.5),
        json!(1000),
        json!(2000),
        json!(60_000),
        json!(u32::MAX),
        json!((1u64 << 53) - 1),
        json!(i64::MAX),
        json!(i64::MIN),
        json!(u64::MAX),
        json!(3e38),
        json!(-3e38),
        json!(1e-45),
        json!(1e308),
        json!(""),
        json!("\0"),
        json!("é".repeat(400)),
        json!("0.0.0"),
        json!("18446744073709551615.18446744073709551615.1"),
        json!("0001-01-01T00:00:00Z"),
        json!("9999-12-30T00:00:00Z"),
        json!([]),
        json!({}),
        json!([[]]),
        json!({"gte": 1e308, "lt": "a"}),
        json!([value]),
        json!(vec![&value; 40]),
    ];
    *value = match value.as_str() {
        Some(text) if random.random() => {
            String::from_utf8_lossy(&bytes(random, text.as_bytes(), &SYNTAX)).into()
        }
        _ => odd.choose(random).unwrap().clone(),
    };
}

/// Of queries.
pub const SYNTAX: [&str; 30] = [
    "(",
    ")",
    "\"",
    "“",
    "”",
    " AND ",
    " OR ",
    " NOT ",
    "NOT (",
    " /s ",
    " /p ",
    " /3 ",
    " +2 ",
    " /0 ",
    " /4294967296 ",
    "!",
    "a! ",
    "*",
    "§",
    "¶ ",
    ".",
    "-",
    "'",
    "’s",
    "\u{301}",
    "İ",
    "ﬃ",
    "\n\n",
    "法",
    " word1 ",
];
