//! Stored texts that are not the value which a seal names, but that a person would take for it.

use std::borrow::Cow;

use serde_json::{Map, Value};

use crate::{
    Between, Condition, Filter, Scalar,
    spelling::{self, is_digits, is_numeral},
};

const DASHES: [char; 5] = ['‐', '‑', '–', '—', '−'];

impl Filter {
    /// Whether the fields match, or would by another reading of some values. Those are the values *in doubt*.
    pub fn may_match(&self, fields: &Map<String, Value>) -> bool {
        self.0.iter().all(|(name, condition)| {
            let stored = fields.get(name).map(Scalar::all_of).unwrap_or_default();
            match condition {
                Condition::AnyOf(wanted) => {
                    stored.iter().any(|it| wanted.iter().any(|wanted| may_name(wanted, it)))
                }
                Condition::Range(low, high) => {
                    stored.iter().any(|it| Between::new(low, high).may_contain(it))
                }
                _ => condition.met_by(&stored).is_some(),
            }
        })
    }
}

fn may_name(wanted: &Scalar, stored: &Scalar) -> bool {
    let (sought, own) = (plain(&wanted.spelled()).into_owned(), stored.spelled());
    let is_alike = match stored {
        Scalar::Text(_) => spelling::day(&own).is_none() && parts(&own).any(|part| plain(part) == sought),
        _ => typed(&sought).is_some_and(|typed| typed.spelled() == own),
    };
    is_alike || wanted.names(stored) || (wanted.is_day() && stored.may_be_any_date())
}

/// The number or boolean that a [`plain`] value may have been stored as. Those have lost their spelling, so 12.5 may have
/// been `12.50`, and true `TRUE`.
pub fn typed(plain: &str) -> Option<Scalar> {
    plain.parse().ok().map(Scalar::Bool).or_else(|| Scalar::of_numeral(plain))
}

/// The value in small letters, without what a spreadsheet, a data frame or a word processor adds: `1,539` and `1539.0`
/// become `1539`, and `24–CV–1138` becomes `24-cv-1138`.
pub fn plain(value: &str) -> Cow<'_, str> {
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
    } else if value.contains(|next: char| next.is_uppercase() || DASHES.contains(&next)) {
        value.replace(DASHES, "-").to_lowercase().into()
    } else {
        value.into()
    }
}

/// The text, and its items if it may be a list that was stored as one text: `['a', 'b']`, `a; b` or `24-1138, 24-1139`.
pub fn parts(text: &str) -> impl Iterator<Item = &str> {
    let inside = text.strip_prefix(['[', '{', '(']).and_then(|rest| rest.strip_suffix([']', '}', ')']));
    let quoted = inside.into_iter().flat_map(|inside| inside.split('\'').chain(inside.split('"')));
    let list = inside.unwrap_or(text);
    // The comma of `Acme, Inc.` parts no items.
    let is_of_numbers = text.split(", ").all(|item| item.starts_with(|first: char| first.is_ascii_digit()));
    let comma = if inside.is_some() { Some(",") } else { is_of_numbers.then_some(", ") };
    let items = list.split(';').chain(comma.into_iter().flat_map(|comma| list.split(comma)));
    [text].into_iter().chain(quoted).chain(items).map(str::trim).filter(|part| !part.is_empty())
}
