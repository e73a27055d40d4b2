//! Checks that need the whole input: columns that an option names and no row has, and columns of mixed kinds.

use std::{borrow::Cow, collections::BTreeMap};

use serde_json::{Map, Value};
use tidemark_core::spelling;

use crate::{BadInput, Filing, Input, Place, error::excerpt, value};

/// Bounds the memory for input whose every row has new keys.
const MAX_COLUMNS: usize = 10_000;

/// The values of one field.
#[derive(Default)]
struct Column {
    numbers: u64,
    dates: u64,
    words: Sample,
    placeholders: Sample,
    /// Such as `24-1138` or `12A`, which often stand among plain numbers and are meant as they are.
    codes: Sample,
    /// Those of any kind that [may be days](may_be_day).
    odd_days: Sample,
}

#[derive(Default)]
struct Sample {
    count: u64,
    first: Option<(Place, String)>,
}

pub struct Columns<'a> {
    input: &'a Input,
    /// For each of [`Input::named_columns`], whether a row has had it.
    found: Vec<bool>,
    fields: BTreeMap<String, Column>,
}

impl<'a> Columns<'a> {
    pub fn new(input: &'a Input) -> Self {
        // The first part of a stream has shown that the names are not misspelt.
        let are_known = input.piped.as_ref().is_some_and(|part| part.follows_filings);
        Self { input, found: vec![are_known; input.named_columns().count()], fields: BTreeMap::new() }
    }

    pub fn add(&mut self, filing: &Filing) {
        self.found.iter_mut().zip(&filing.has_named).for_each(|(found, has)| *found |= has);
        let fields =
            filing.fields.iter().flat_map(|it| serde_json::from_str::<Map<_, _>>(it.json())).flatten();
        for (name, value) in fields {
            let is_open = !self.input.is_typed(&name) && !self.input.is_prose(&name);
            if is_open && (self.fields.len() < MAX_COLUMNS || self.fields.contains_key(&name)) {
                self.fields.entry(name).or_default().add(&value, &filing.place);
            }
        }
    }

    pub fn faults(&self) -> impl Iterator<Item = BadInput> {
        let missing = self.input.named_columns().zip(&self.found).filter(|(_, found)| !**found);
        let missing = missing.map(|((option, name), _)| {
            let cause = format!("{option} names {}, but the input has no such column or key", excerpt(name));
            Place::file(&self.input.files[0]).bad(cause)
        });
        missing.chain(self.fields.iter().filter_map(|(name, column)| {
            let ordered = column.numbers + column.dates;
            let is_of_odd_days = column.odd_days.count == column.numbers + column.words.count + column.codes.count;
            if let Some((place, text)) = column.odd_days.first.as_ref().filter(|_| is_of_odd_days && !value::is_for_names(name)) {
                return Some(place.bad(format_args!(
                    "`{name}` is {text}, and all its values may be dates that are not YYYY-MM-DD; give their form, as \
                     in --type {name}=%Y%m%d, or keep them with --type {name}=text or --type {name}=number"
                )));
            }
            let are_words_odd = ordered >= column.words.count && !value::is_for_names(name);
            let odd = [&column.placeholders].into_iter().chain(are_words_odd.then_some(&column.words));
            let (place, text) = odd.filter(|_| ordered > 0).find_map(|sample| sample.first.as_ref())?;
            Some(place.bad(format_args!(
                "`{name}` is {text}, among {} that ranges compare; mend it, give --null {text} if it means no \
                 value, or keep it with --type {name}=text",
                column.kind()
            )))
        }))
    }

    pub fn warnings(&self) -> Vec<String> {
        let warning = |(name, column): (&String, &Column)| {
            let ordered = column.numbers + column.dates;
            let is_mixed = ordered >= column.codes.count && !value::is_for_dockets(name);
            let (place, text) = column.codes.first.as_ref().filter(|_| is_mixed)?;
            let cause =
                format!("`{name}` is {text}, among {}. A range of those will not find it.", column.kind());
            Some(place.bad(cause).to_string())
        };
        self.fields.iter().filter_map(warning).collect()
    }
}

impl Column {
    fn add(&mut self, value: &Value, place: &Place) {
        if let Some(text) = value.as_str().map(Cow::from).or_else(|| Some(value.as_u64()?.to_string().into()))
            && may_be_day(&text)
        {
            self.odd_days.add(&text, place);
        }
        let text = match value {
            Value::Number(_) => return self.numbers += 1,
            Value::Array(elements) => return elements.iter().for_each(|element| self.add(element, place)),
            Value::String(text) if !text.is_empty() => text,
            _ => return,
        };
        let is_code = text.contains(|c: char| c.is_ascii_digit())
            && text.chars().all(|c| c.is_alphanumeric() || "-:/._()".contains(c));
        let sample = match text {
            _ if spelling::is_numeral(text) => return self.numbers += 1,
            _ if spelling::days(text).is_some() => return self.dates += 1,
            _ if value::is_placeholder(text) => &mut self.placeholders,
            _ if is_code => &mut self.codes,
            _ => &mut self.words,
        };
        sample.add(text, place);
    }

    fn kind(&self) -> &'static str {
        if self.dates > self.numbers { "dates" } else { "numbers" }
    }
}

impl Sample {
    fn add(&mut self, text: &str, place: &Place) {
        self.count += 1;
        self.first.get_or_insert_with(|| (place.clone(), excerpt(text)));
    }
}

/// Whether it has the numbers of a day, in any language or order, and is not in ISO's form: `20190402`, `02APR2019`,
/// `2 avril 2019`. One such value may be anything, but a column of them is one of dates.
fn may_be_day(text: &str) -> bool {
    /// `the 22nd day of September, 2019` is shorter.
    const MOST_BYTES: usize = 40;
    if text.len() > MOST_BYTES || spelling::days(text).is_some() {
        return false;
    }
    let is_year = |it: &str| it.len() == 4 && ("1700"..="2100").contains(&it);
    let is_up_to = |most, it: &str| it.len() <= 2 && it.parse().is_ok_and(|it: u8| (1..=most).contains(&it));
    let numbers: Vec<_> = text.split(|c: char| !c.is_ascii_digit()).filter(|it| !it.is_empty()).collect();
    let has_time = text.contains(':');
    match numbers[..] {
        [all] if all == text && [8, 12, 14].contains(&all.len()) => {
            is_year(&all[..4]) && is_up_to(12, &all[4..6]) && is_up_to(31, &all[6..8])
        }
        // With its year first, as in `2019 UKSC 5`, it is a citation.
        [day, year, ref time @ ..] if is_year(year) => {
            let after_day = text.split_once(day).map_or("", |(_, rest)| rest);
            let between = after_day.split_once(year).map_or("", |(between, _)| between);
            is_up_to(31, day)
                && (time.is_empty() || has_time)
                && between.split(|c: char| !c.is_alphabetic()).any(may_be_month)
        }
        [first, middle, last, ref time @ ..] if time.is_empty() || has_time => {
            is_up_to(31, middle)
                && ((is_year(first) && is_up_to(31, last)) || (is_up_to(31, first) && is_year(last)))
        }
        _ => false,
    }
}

/// Any long or accented word may be a month in some language. A short one is more often a code, as `CV` and `CFR` are.
fn may_be_month(word: &str) -> bool {
    const ROMAN: &str = "i ii iii iv v vi vii viii ix x xi xii";
    const STARTS: &str = "abr ago agu aou apr ara aug avr cze dec des dez dic eki ene eyl feb fev gen giu gru haz ian \
        iul iun jan jui jul jun kas kwi lip lis lug lut mag mai maj mar may mei mrt nis nov oca oct okt ott out paz \
        sep set sie sty tem wrz";
    let word = word.to_lowercase();
    word.len() > 4
        || !word.is_ascii()
        || ROMAN.split(' ').any(|it| it == word)
        || STARTS.split(' ').any(|it| word.starts_with(it))
}
