//! Stored texts that are not the value which a seal names, but that a person would take for it.

use std::borrow::Cow;

use icu_properties::{CodePointSetData, props::DefaultIgnorableCodePoint};
use serde_json::{Map, Value};
use unicode_normalization::UnicodeNormalization;

use crate::{
    Between, Condition, Filter, Scalar,
    spelling::{self, DAY_BYTES, is_digits, is_numeral},
};

const DASHES: &str = "‐‑‒–—―−⁃˗֊⸺⸻﹘﹣─";
const APOSTROPHES: &str = "‘’‚‛′‵ʹʻʼʽˈ´`ꞌ";
const QUOTES: &str = "“”„‟″‶ʺˮ";
/// It has a width and no ink, but Unicode does not count it as a space.
const BLANK_BRAILLE: char = '\u{2800}';

/// Small Cyrillic and Greek letters, of which the small or the capital form looks like the Latin letter below.
const FOREIGN_LETTERS: &str = "авекмнорстухіјѕһԁԛԝαβεζηικμνορτυχ";
const LATIN_LETTERS: &str = "abekmhopctyxijshdqwabezhikmnoptyx";

impl Filter {
    /// Whether the fields match, or would by another reading of some values. Those are the values *in doubt*.
    pub fn may_match(&self, fields: &Map<String, Value>) -> bool {
        self.0.iter().all(|(name, condition)| {
            let stored = fields.get(name).map(Scalar::all_of).unwrap_or_default();
            match condition {
                Condition::AnyOf(wanted) => {
                    let readings = Vec::from_iter(stored.iter().flat_map(Reading::of_stored));
                    condition.met_by(&stored).is_some()
                        || wanted.iter().flat_map(Reading::of_wanted).any(|it| readings.contains(&it))
                }
                Condition::Range(low, high) => {
                    stored.iter().any(|it| Between::new(low, high).may_contain(it))
                }
                Condition::Not(filter) => !filter.surely_matches(fields),
                Condition::Any(filters) => filters.iter().any(|filter| filter.may_match(fields)),
                Condition::Words(_) | Condition::Exists => condition.met_by(&stored).is_some(),
            }
        })
    }

    /// Whether the fields match however the values in doubt are read. This is a wall's test: `m-7` is not surely the matter
    /// `M-7`, and not surely another one.
    pub fn surely_matches(&self, fields: &Map<String, Value>) -> bool {
        self.0.iter().all(|(name, condition)| match condition {
            Condition::Not(filter) => !filter.may_match(fields),
            Condition::Any(filters) => filters.iter().any(|filter| filter.surely_matches(fields)),
            _ => condition.met_by(&fields.get(name).map(Scalar::all_of).unwrap_or_default()).is_some(),
        })
    }
}

/// A way to read a value. A rule's value and a stored one are alike if they share one. A lifted rule keeps
/// [hashes](crate::HashedFilter) of its readings, so how they are made is part of the stored format.
#[derive(PartialEq)]
pub(crate) enum Reading {
    /// A text's [`plain`] form.
    Text(String),
    /// The spelling of a number or boolean.
    Typed(String),
    /// A stored ISO day or time, and a rule's value that only looks like it.
    Date(String),
    /// A rule's day, and whatever may be a date that can't be read.
    AnyDate,
}

impl Reading {
    pub fn of_wanted(wanted: &Scalar) -> impl Iterator<Item = Self> {
        let plain = plain(&wanted.spelled()).into_owned();
        let typed = typed(&plain).map(|it| Self::Typed(it.spelled()));
        let date = wanted.date_as_seen();
        let is_day = wanted.is_day() || date.as_ref().is_some_and(|it| it.len() == DAY_BYTES);
        [Some(Self::Text(plain)), typed, date.map(Self::Date), is_day.then_some(Self::AnyDate)]
            .into_iter()
            .flatten()
    }

    pub fn of_stored(stored: &Scalar) -> Vec<Self> {
        let own = stored.spelled();
        let mut readings = match stored {
            Scalar::Text(_) if spelling::day(&own).is_some() => {
                vec![Self::Date(own[..DAY_BYTES].into()), Self::Date(own)]
            }
            Scalar::Text(_) => plain_parts(&own).map(|part| Self::Text(part.into_owned())).collect(),
            _ => vec![Self::Typed(own)],
        };
        readings.extend(stored.may_be_any_date().then_some(Self::AnyDate));
        readings
    }
}

/// The number or boolean that a [`plain`] value may have been stored as. Those have lost their spelling, so 12.5 may have
/// been `12.50`, and true `TRUE`.
pub fn typed(plain: &str) -> Option<Scalar> {
    plain.parse().ok().map(Scalar::Bool).or_else(|| Scalar::of_numeral(plain))
}

/// The text as a reader sees it: with one form of each letter, dash, quote and space, and without what is invisible. `None` if it
/// is that already, but for the spaces around it.
pub fn as_seen(text: &str) -> Option<String> {
    let is_usual = |byte: u8| matches!(byte, b' '..=b'~') && byte != b'`';
    if text.bytes().all(is_usual) && !text.contains("  ") {
        return None;
    }
    let invisible = CodePointSetData::new::<DefaultIgnorableCodePoint>();
    let seen = |it: char| match it {
        _ if it.is_whitespace() || it == BLANK_BRAILLE => Some(' '),
        _ if it.is_control() || invisible.contains(it) => None,
        _ if DASHES.contains(it) => Some('-'),
        _ if APOSTROPHES.contains(it) => Some('\''),
        _ if QUOTES.contains(it) => Some('"'),
        _ => Some(it),
    };
    // Normalising takes `´` apart, and makes `−` of a raised minus.
    let normal = String::from_iter(text.chars().filter_map(seen).nfkc().filter_map(seen));
    Some(Vec::from_iter(normal.split_whitespace()).join(" ")).filter(|seen| seen != text.trim())
}

/// The value [as it is seen](as_seen), in small letters, and without what a spreadsheet or a data frame adds: `1,539` and `1539.0`
/// become `1539`, and `24–CV–1138` becomes `24-cv-1138`.
pub fn plain(value: &str) -> Cow<'_, str> {
    match as_seen(value) {
        Some(seen) => plain_of_seen(&seen).into_owned().into(),
        None => plain_of_seen(value),
    }
}

fn plain_of_seen(value: &str) -> Cow<'_, str> {
    let value = match value.split_once('.') {
        Some((whole, zeros))
            if zeros.bytes().all(|byte| byte == b'0') && is_numeral(&value.replace(',', "")) =>
        {
            whole
        }
        _ => value,
    };
    let has_thousands = value.split_once(',').is_some_and(|(first, rest)| {
        is_digits(first) && rest.split(',').all(|group| group.len() == 3 && is_digits(group))
    });
    if has_thousands {
        value.replace(',', "").into()
    } else if !value.is_ascii() {
        // By way of capitals, `ß` meets `SS`, and `ς` meets `σ`.
        let small = value
            .chars()
            .flat_map(char::to_lowercase)
            .flat_map(char::to_uppercase)
            .flat_map(char::to_lowercase);
        let latin = |it| {
            FOREIGN_LETTERS
                .chars()
                .zip(LATIN_LETTERS.chars())
                .find(|pair| pair.0 == it)
                .map_or(it, |pair| pair.1)
        };
        String::from_iter(small.nfd().map(latin)).into()
    } else if value.contains(|next: char| next.is_ascii_uppercase()) {
        value.to_ascii_lowercase().into()
    } else {
        value.into()
    }
}

/// The [`plain`] form of a text and of each of its items, as it is stored and as it is seen.
pub fn plain_parts(text: &str) -> impl Iterator<Item = Cow<'_, str>> {
    let seen = as_seen(text).map(|seen| Vec::from_iter(parts(&seen).map(|it| plain(it).into_owned().into())));
    parts(text).map(plain).chain(seen.into_iter().flatten())
}

/// The text, and its items if it may be a list that was stored as one text: `['a', 'b']`, `a; b` or `24-1138, 24-1139`.
pub(crate) fn parts(text: &str) -> impl Iterator<Item = &str> {
    let inside = text.strip_prefix(['[', '{', '(']).and_then(|rest| rest.strip_suffix([']', '}', ')']));
    let quoted = inside.into_iter().flat_map(|inside| inside.split('\'').chain(inside.split('"')));
    let list = inside.unwrap_or(text);
    // The comma of `Acme, Inc.` parts no items.
    let is_of_numbers = text.split(", ").all(|item| item.starts_with(|first: char| first.is_ascii_digit()));
    let comma = if inside.is_some() { Some(",") } else { is_of_numbers.then_some(", ") };
    let items = list.split(';').chain(comma.into_iter().flat_map(|comma| list.split(comma)));
    [text].into_iter().chain(quoted).chain(items).map(str::trim).filter(|part| !part.is_empty())
}
