//! Conditions on a document's fields, and what they mean.
//!
//! Writers spell one value in several ways: `2019` and `"2019"`, a day with a time and without. A seal by filter
//! must find them all, so values are compared by what they say and not by their JSON type. The functions here
//! are the definition. The index's matcher finds the same documents faster.

mod nesting;
mod spans;

use std::{
    cmp::Ordering,
    collections::BTreeMap,
    ops::{Bound, RangeBounds, RangeInclusive},
};

use jiff::civil::{Date, DateTime};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, value::RawValue};

pub use self::spans::Point;
use crate::{
    likeness,
    spelling::{self, DAY_BYTES},
};

/// One field value, or one element of a list field.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Scalar {
    Bool(bool),
    /// Equal to the `Float` of the same value; apart so that large whole numbers compare exactly.
    Integer(i128),
    Float(f64),
    Text(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Condition {
    AnyOf(Vec<Scalar>),
    Range(Bound<Scalar>, Bound<Scalar>),
    /// A query that a value's words must match. Only a search's `text` makes one, so no seal has it. Only a shard's index of
    /// fields can judge it, and [`Filter::matches`] takes it to be unmet.
    Words(String),
    /// The field has a value. Like the two below, it is only for searches.
    Exists,
    /// The document fails this filter. It stands under the name [`Filter::NOT`], which is no field's.
    Not(#[serde(deserialize_with = "nesting::deserialize")] Filter),
    /// The document passes one of these at least. It stands under the name [`Filter::ANY`].
    Any(#[serde(deserialize_with = "nesting::deserialize")] Vec<Filter>),
}

/// Field names with their conditions, all of which must match. An empty filter passes everything.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Filter(pub Vec<(String, Condition)>);

impl Filter {
    pub const NOT: &str = "$not";
    pub const ANY: &str = "$any";

    /// The entry of another filter that passes just what this one fails.
    pub fn negated(self) -> (String, Condition) {
        (Self::NOT.into(), Condition::Not(self))
    }

    /// Whether it has a condition that no seal may have. A seal is remembered by the values that it matched, and these
    /// can match with none.
    pub fn is_only_for_searches(&self) -> bool {
        self.0.iter().any(|(_, condition)| !matches!(condition, Condition::AnyOf(_) | Condition::Range(..)))
    }

    /// Whether a document with these fields passes. They are a JSON object, or empty for none. Any others pass no filter.
    pub fn matches_json(&self, fields: &str) -> bool {
        Self::try_read_fields(fields).is_some_and(|fields| self.matches(&fields))
    }

    /// A document's fields, for [`Self::matches`]. Nothing, if any of them can't be read, which no gateway lets in. The caller
    /// must then hide the document: taken for absent, they would pass every `$not` and escape every rule.
    pub fn try_read_fields(json: &str) -> Option<Map<String, Value>> {
        if json.is_empty() {
            return Some(Map::new());
        }
        let fields: BTreeMap<String, &RawValue> = serde_json::from_str(json).ok()?;
        fields.into_iter().map(|(name, value)| Some((name, Self::read_value(value)?))).collect()
    }

    /// The same for a document that is being shown already, where they decide nothing about that.
    pub fn read_fields(json: &str) -> Map<String, Value> {
        Self::try_read_fields(json).unwrap_or_default()
    }

    /// One field's value, with all its digits.
    pub fn read_value(json: &RawValue) -> Option<Value> {
        match json.get() {
            digits if spelling::is_long_integer(digits) => Some(digits.into()),
            json => serde_json::from_str(json).ok(),
        }
    }

    /// As [`Self::matches_json`], for fields that are parsed once and tested against many filters.
    pub fn matches(&self, fields: &Map<String, Value>) -> bool {
        self.0.iter().all(|(name, condition)| match condition {
            Condition::Not(filter) => !filter.matches(fields),
            Condition::Any(filters) => filters.iter().any(|filter| filter.matches(fields)),
            _ => condition.met_by(&fields.get(name).map(Scalar::all_of).unwrap_or_default()).is_some(),
        })
    }
}

impl Condition {
    /// The first of a field's values that meets it.
    pub(crate) fn met_by<'a>(&self, values: &'a [Scalar]) -> Option<&'a Scalar> {
        match self {
            Self::AnyOf(wanted) => {
                values.iter().find(|value| wanted.iter().any(|wanted| wanted.names(value)))
            }
            Self::Range(low, high) => {
                let range = Between::new(low, high);
                values.iter().find(|value| range.contains(value))
            }
            Self::Exists => values.first(),
            Self::Words(_) | Self::Not(_) | Self::Any(_) => None,
        }
    }

    /// How much it counts towards the limit on a filter's values, apart from any filters inside it.
    pub fn values(&self) -> usize {
        match self {
            Self::AnyOf(values) => values.len().max(1),
            Self::Range(..) => 2,
            Self::Words(_) | Self::Exists | Self::Not(_) | Self::Any(_) => 1,
        }
    }

    /// Refuses what [`Self::check`] must let pass because a rule of an earlier release may have it.
    pub fn check_new(&self) -> Result<(), &'static str> {
        let Self::Range(low, high) = self else { return Ok(()) };
        let ends = || [low, high].into_iter().filter_map(end);
        let range = Between::new(low, high);
        // A year is also a number, and the start of codes such as 2019-1001.
        let is_word = |text: &str| !text.starts_with(|c: char| c.is_ascii_digit());
        let has_word = range.is_plain_text() && ends().filter_map(Scalar::text).any(is_word);
        let is_date = |end: &Scalar| (has_word || end.number().is_none()) && Period::of(end).is_some();
        // Bytes are compared with the space around a bound. After a numeral, it sorts before any code's next byte.
        let is_moved_by_space = |text: &String| match range.numbers {
            Some(_) => text.trim_start() != text,
            None => range.is_plain_text() && text.trim() != text,
        };
        let texts = range.texts.iter().flat_map(|(low, high)| [low, high]);
        let looks_readable = |text| {
            likeness::as_seen(text)
                .is_some_and(|it| spelling::days(&it).is_some() || spelling::is_numeral(&it))
        };
        if ends().filter_map(Scalar::text).any(looks_readable) {
            Err(
                "a bound only looks like a date or a number, since it has invisible or unusual characters; type it anew",
            )
        } else if ends().filter_map(Scalar::text).any(spelling::has_other_time) {
            Err("a time's zone is given by name alone; give its offset, as in 2010-01-31T09:30:00-05:00")
        } else if ends().any(is_date) && range.dates.is_none() {
            // Such as from a date to `now`, which has no date in it.
            Err("one end of the range is a date and the other is not; for an open end, leave that bound out")
        } else if texts.filter_map(end).any(is_moved_by_space) {
            Err("a bound would be compared with the space around it; leave that out")
        } else {
            Ok(())
        }
    }

    /// Its values, or its ends.
    pub fn scalars(&self) -> Vec<&Scalar> {
        match self {
            Self::AnyOf(values) => values.iter().collect(),
            Self::Range(low, high) => [low, high].into_iter().filter_map(end).collect(),
            Self::Words(_) | Self::Exists | Self::Not(_) | Self::Any(_) => Vec::new(),
        }
    }

    /// Refuses a range that would be compared as something other than what its writer meant.
    pub fn check(&self) -> Result<(), String> {
        let Self::Range(low, high) = self else { return Ok(()) };
        let ends: Vec<_> = [low, high].into_iter().filter_map(end).collect();
        for text in ends.iter().filter_map(|end| end.text()).map(spelling::without_zone_name) {
            let has_day = text.get(..DAY_BYTES).and_then(spelling::day).is_some();
            let is_bad_time = has_day && text.len() > DAY_BYTES && spelling::instant(text).is_none();
            let is_short_month = text.split_once(['/', '-']).is_some_and(|(a, b)| {
                let lengths =
                    if text.contains('/') { &[[1, 4], [2, 4], [4, 1], [4, 2]][..] } else { &[[4, 1]] };
                [a, b].into_iter().all(spelling::is_digits) && lengths.contains(&[a.len(), b.len()])
            });
            if is_bad_time || is_short_month || spelling::is_other_date(text) {
                return Err(format!(
                    "{text:?} is not a date as filters take it; write 2010-01-31, 2010-01, 2010 or 2010-01-31T09:30:00Z"
                ));
            } else if spelling::is_quoted(text) {
                return Err(format!("the bound {text} would be compared with its quotes; leave them out"));
            } else if spelling::is_other_number(text) {
                return Err(format!("{text:?} is not a number as filters take it; write it as 1234.5"));
            }
        }
        let Between { numbers, dates, texts, flags, .. } = Between::new(low, high);
        match numbers.is_some() || dates.is_some() || texts.is_some() || flags.is_some() {
            true => Ok(()),
            false => {
                Err("the ends of a range must both be numbers, both be dates or both be other strings".into())
            }
        }
    }
}

impl Scalar {
    /// A value, or a list's elements. Nulls and objects have none, so they never match.
    pub fn all_of(value: &Value) -> Vec<Self> {
        match value {
            Value::Bool(value) => vec![Self::Bool(*value)],
            Value::Number(value) => {
                value.as_i128().map(Self::Integer).or(value.as_f64().map(Self::Float)).into_iter().collect()
            }
            Value::String(value) => vec![Self::Text(value.clone())],
            Value::Array(elements) => elements.iter().flat_map(Self::all_of).collect(),
            Value::Null | Value::Object(_) => Vec::new(),
        }
    }

    /// The number that a numeral stands for.
    pub fn of_numeral(text: &str) -> Option<Self> {
        let number = || text.parse().map(Self::Integer).or(text.parse().map(Self::Float)).ok();
        spelling::is_numeral(text).then(number)?
    }

    /// Text without the space around it, and anything else in its shortest spelling.
    pub fn spelled(&self) -> String {
        match self {
            Self::Bool(value) => value.to_string(),
            Self::Integer(value) => value.to_string(),
            // Adding zero turns -0 into 0.
            Self::Float(value) if value.fract() == 0.0 => format!("{:.0}", value + 0.0),
            Self::Float(value) => value.to_string(),
            Self::Text(text) => text.trim().into(),
        }
    }

    /// The number or boolean that has this one's spelling. The docket `1.10` and the code `007` have none.
    pub fn typed(&self) -> Option<Self> {
        let Some(text) = self.text() else { return Some(self.clone()) };
        let typed = text.parse().ok().map(Self::Bool).or_else(|| Self::of_numeral(text));
        typed.filter(|typed| typed.spelled() == text)
    }

    /// Whether a filter with this value finds a stored one: they are spelled alike, or it is a time on this day.
    pub fn names(&self, stored: &Self) -> bool {
        let (wanted, stored) = (self.spelled(), stored.spelled());
        wanted == stored
            || (wanted.len() == DAY_BYTES && stored.starts_with(&wanted) && spelling::day(&stored).is_some())
    }

    /// Whether it is an ISO day, with no time.
    pub fn is_day(&self) -> bool {
        self.text().is_some_and(|text| text.len() == DAY_BYTES && spelling::day(text).is_some())
    }

    /// The ISO day or time that it only [looks like](likeness::as_seen).
    pub fn date_as_seen(&self) -> Option<String> {
        self.text().and_then(likeness::as_seen).filter(|seen| spelling::day(seen).is_some())
    }

    /// Whether it has digits, and so may be a date, but is no ISO one. No list of dates' spellings is ever whole.
    pub fn may_be_any_date(&self) -> bool {
        self.spelled().contains(char::is_numeric) && Period::of(self).is_none()
    }

    /// Whether it is a double past 64 bits, which is what 0.2.0 and earlier made of a long whole number.
    pub fn may_be_rounded(&self) -> bool {
        matches!(*self, Self::Float(value) if value >= u64::MAX as f64 || value <= i64::MIN as f64)
    }

    fn text(&self) -> Option<&str> {
        if let Self::Text(text) = self { Some(text.trim()) } else { None }
    }

    fn number(&self) -> Option<Self> {
        match self {
            Self::Bool(_) => None,
            Self::Text(text) => Self::of_numeral(text.trim()),
            number => Some(number.clone()),
        }
    }

    /// The nearest float and then the distance from it, which orders numbers exactly.
    fn magnitude(&self) -> Option<(f64, i128)> {
        match *self {
            Self::Integer(value) => Some((value as f64, value - value as f64 as i128)),
            Self::Float(value) => Some((value, 0)),
            _ => None,
        }
    }
}

type Ends<T> = (Bound<T>, Bound<T>);

fn end<T>(bound: &Bound<T>) -> Option<&T> {
    match bound {
        Bound::Included(value) | Bound::Excluded(value) => Some(value),
        Bound::Unbounded => None,
    }
}

fn read_end<T>(bound: &Bound<Scalar>, read: impl Fn(&Scalar) -> Option<T>) -> Option<Bound<T>> {
    Some(match bound {
        Bound::Included(value) => Bound::Included(read(value)?),
        Bound::Excluded(value) => Bound::Excluded(read(value)?),
        Bound::Unbounded => Bound::Unbounded,
    })
}

fn read_ends<T>(
    low: &Bound<Scalar>,
    high: &Bound<Scalar>,
    read: impl Fn(&Scalar) -> Option<T>,
) -> Option<Ends<T>> {
    read_end(low, &read).zip(read_end(high, &read))
}

/// A range, in each way that both of its ends can be read. `2010` is a number and also a year.
pub struct Between {
    pub numbers: Option<Ends<Scalar>>,
    /// The same ends with all their digits, except where one was given as a double.
    numerals: [Option<String>; 2],
    pub dates: Option<Dates>,
    /// Ordered by bytes.
    pub texts: Option<Ends<String>>,
    pub flags: Option<Ends<bool>>,
}

impl Between {
    pub fn new(low: &Bound<Scalar>, high: &Bound<Scalar>) -> Self {
        Self {
            numbers: read_ends(low, high, Scalar::number),
            numerals: [low, high]
                .map(|bound| end(bound).filter(|end| !matches!(end, Scalar::Float(_))).map(Scalar::spelled)),
            dates: read_ends(low, high, Period::of_bound).map(Dates),
            texts: read_ends(
                low,
                high,
                |end| if let Scalar::Text(text) = end { Some(text.clone()) } else { None },
            ),
            flags: read_ends(low, high, |end| if let Scalar::Bool(flag) = end { Some(*flag) } else { None }),
        }
    }

    /// Whether its ends are text that says neither numbers nor dates.
    pub fn is_plain_text(&self) -> bool {
        self.texts.is_some() && self.numbers.is_none() && self.dates.is_none()
    }

    /// The range with its ends [as they are seen](likeness::as_seen), unless they are that already.
    pub fn as_seen(&self) -> Option<Self> {
        let (low, high) = self.texts.as_ref()?;
        [low, high].into_iter().filter_map(end).find_map(|it| likeness::as_seen(it))?;
        let seen = |text: &String| Scalar::Text(likeness::as_seen(text).unwrap_or_else(|| text.clone()));
        Some(Self::new(&low.as_ref().map(seen), &high.as_ref().map(seen)))
    }

    /// Whether it contains the value, or would by some reading of a date or number that has no clear one, or as either is seen.
    pub fn may_contain(&self, value: &Scalar) -> bool {
        self.may_contain_as_written(value)
            || self.as_seen().is_some_and(|it| it.may_contain_as_written(value))
    }

    fn may_contain_as_written(&self, value: &Scalar) -> bool {
        if value.text().and_then(likeness::as_seen).is_some_and(|seen| self.contains(&Scalar::Text(seen))) {
            return true;
        }
        if let Some((dates, period)) = self.dates.as_ref().zip(Period::of(value)) {
            return self.contains(value) || dates.overlaps(&period);
        }
        let is_judged = match value.text().filter(|_| value.number().is_none()) {
            _ if self.numbers.is_none() => self.dates.is_none(),
            // Numerals in quotes bound codes too, but no date or number in another spelling.
            Some(text) => {
                self.texts.is_some() && !spelling::is_other_date(text) && !spelling::is_other_number(text)
            }
            None => true,
        };
        self.contains(value) || (!is_judged && value.may_be_any_date())
    }

    pub fn contains(&self, value: &Scalar) -> bool {
        if let Scalar::Bool(flag) = value {
            return self.flags.is_some_and(|flags| flags.contains(flag));
        } else if let Some(((low, high), number)) = self.numbers.as_ref().zip(value.number()) {
            let passes = |bound: &Bound<Scalar>, numeral: &Option<String>, inward| {
                let Some(end) = end(bound) else { return true };
                let side = match value.text().zip(numeral.as_deref()) {
                    Some((value, end)) => Some(spelling::compare_numerals(value, end)),
                    None => number.magnitude().partial_cmp(&end.magnitude()),
                };
                side == Some(inward) || (side == Some(Ordering::Equal) && matches!(bound, Bound::Included(_)))
            };
            return passes(low, &self.numerals[0], Ordering::Greater)
                && passes(high, &self.numerals[1], Ordering::Less);
        } else if let Some((dates, period)) = self.dates.as_ref().zip(Period::of(value)) {
            return dates.contains(&period);
        }
        let (Some(texts), Some(text)) = (&self.texts, value.text()) else { return false };
        // Numerals in quotes also bound codes such as 24-1138. A date is only ever compared as a date.
        let is_code = || text.starts_with(|c: char| c.is_ascii_digit()) && !spelling::is_other_date(text);
        (self.is_plain_text() || (self.numbers.is_some() && is_code()))
            && spelling::day(text).is_none()
            && texts.contains(&text.to_owned())
    }
}

/// Two offsets from UTC differ by less than this many days.
const ZONE_DAYS: i32 = 3;

/// A year, a month, a day or a time.
struct Period {
    days: RangeInclusive<Date>,
    time: TimeOfDay,
}

#[derive(Clone, Copy)]
enum TimeOfDay {
    None,
    Utc(DateTime),
    /// One is written, but can't be read.
    Unknown,
}

impl Period {
    fn of(value: &Scalar) -> Option<Self> {
        let text = value.spelled();
        let days = spelling::days(&text)?;
        let time = match text.len() {
            ..=DAY_BYTES => TimeOfDay::None,
            _ => spelling::instant(&text).map_or(TimeOfDay::Unknown, TimeOfDay::Utc),
        };
        Some(Self { days, time })
    }

    fn of_bound(bound: &Scalar) -> Option<Self> {
        Self::of(&Scalar::Text(spelling::without_zone_name(&bound.spelled()).into()))
    }

    /// How one of its days, or its time, compares with a bound, if that can be known. Against a time, a bare day is
    /// its midnight.
    fn compare(&self, day: Date, bound: &Self) -> Option<Ordering> {
        let by_days = day.cmp(&day.clamp(*bound.days.start(), *bound.days.end()));
        match (self.time, bound.time) {
            (_, TimeOfDay::None | TimeOfDay::Unknown) => Some(by_days),
            (TimeOfDay::None, TimeOfDay::Utc(time)) => Some(DateTime::from(day).cmp(&time)),
            (TimeOfDay::Utc(own), TimeOfDay::Utc(time)) => Some(own.cmp(&time)),
            (TimeOfDay::Unknown, TimeOfDay::Utc(_)) => {
                ((day - *bound.days.start()).get_days().abs() >= ZONE_DAYS).then_some(by_days)
            }
        }
    }

    /// Whether one of its days lies on the inner side of a bound, if that can be known.
    fn passes(&self, day: Date, bound: &Bound<Self>, inward: Ordering) -> Option<bool> {
        Some(match bound {
            Bound::Included(bound) => self.compare(day, bound)? != inward.reverse(),
            Bound::Excluded(bound) => self.compare(day, bound)? == inward,
            Bound::Unbounded => true,
        })
    }
}

/// A range of dates. Each end covers its whole year, month or day.
pub struct Dates(Ends<Period>);

impl Dates {
    /// A stored year or month must lie wholly inside.
    fn contains(&self, period: &Period) -> bool {
        period.passes(*period.days.start(), &self.0.0, Ordering::Greater) == Some(true)
            && period.passes(*period.days.end(), &self.0.1, Ordering::Less) == Some(true)
    }

    fn overlaps(&self, period: &Period) -> bool {
        period.passes(*period.days.end(), &self.0.0, Ordering::Greater) != Some(false)
            && period.passes(*period.days.start(), &self.0.1, Ordering::Less) != Some(false)
    }

    /// Two ranges of written days: all values of the first are inside, and none beyond the second may be.
    pub fn days(&self) -> [Ends<String>; 2] {
        let day = |bound: &Bound<Period>, is_low: bool, inward: i32| {
            let takes_first = matches!(bound, Bound::Included(_)) == is_low;
            bound.as_ref().map(|period| {
                let day = if takes_first { period.days.start() } else { period.days.end() };
                let shift = if !matches!(period.time, TimeOfDay::Utc(_)) {
                    0
                } else if is_low {
                    inward
                } else {
                    -inward
                };
                match day.checked_add(jiff::Span::new().days(shift)) {
                    Ok(day) => day.to_string(),
                    Err(_) => "9999-99-99".into(),
                }
            })
        };
        [ZONE_DAYS, -ZONE_DAYS].map(|inward| (day(&self.0.0, true, inward), day(&self.0.1, false, inward)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_that_cannot_be_read_pass_no_negation() {
        let lacks_matter = Filter(vec![Filter(vec![("matter".into(), Condition::Exists)]).negated()]);
        let fields =
            ["", "{}", r#"{"matter": 7"#, r#"["matter"]"#, r#"{"matter": 1e999}"#, r#"{"matter": "\ud800"}"#];
        assert_eq!(fields.map(|it| lacks_matter.matches_json(it)), [true, true, false, false, false, false]);
    }
}
