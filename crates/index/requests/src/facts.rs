//! What the legal ranking reads in a filing's fields. Shards and gateways both do, and holds repeat it.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tidemark_core::FieldRoles;
use tidemark_fields::values_of;
use tidemark_text::{Words, citations_in};

/// Of a filing's own citations, and of the words in one.
const MOST_CITATIONS: usize = 4;
const MOST_CITATION_WORDS: usize = 8;
const MOST_CITATION_BYTES: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Facts {
    pub year: Option<i16>,
    /// A line for each of its own citations, as folded words with spaces between them: `410 us 113`.
    pub citations: String,
}

impl Facts {
    /// `fields` is a filing's stored JSON.
    pub fn of(fields: &str, roles: &FieldRoles) -> Self {
        let [citations, dates] = values_of(fields, [&roles.citation, &roles.date]);
        Self { year: year_of(&dates), citations: folded(&citations) }
    }
}

/// As [`Facts::citations`].
fn folded(values: &[Cow<'_, str>]) -> String {
    let mut lines = String::new();
    let mut count = 0;
    let mut add = |citation: &str| {
        let start = lines.len();
        let mut words = Words::new(citation);
        let mut length = 0;
        while let Some(word) = words.next_word() {
            lines.extend([if length == 0 { "" } else { " " }, word.text]);
            length += 1;
        }
        // A volume, a reporter and a page.
        if (3..=MOST_CITATION_WORDS).contains(&length) && count < MOST_CITATIONS {
            lines.push('\n');
            count += 1;
        } else {
            lines.truncate(start);
        }
    };
    for value in values.iter().take(MOST_CITATIONS).filter(|value| value.len() <= MOST_CITATION_BYTES) {
        match value.contains([',', ';', '(']) {
            true => citations_in(value).into_iter().for_each(&mut add),
            false => add(value),
        }
    }
    lines
}

/// The year that a date begins with.
pub fn year_of(dates: &[Cow<'_, str>]) -> Option<i16> {
    dates.first()?.get(..4).filter(|year| tidemark_core::spelling::is_digits(year))?.parse().ok()
}
