//! Puts all values on one line, so that conditions can be indexed as intervals.
//!
//! If a value meets a condition, one of the value's points lies in one of the condition's spans. The reverse need not hold.

use std::ops::{Bound, RangeInclusive};

use super::{Between, Condition, DAY_BYTES, Period, Scalar, end};

/// A value, read in one way.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Point(Reading, Vec<u8>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Reading {
    Spelling,
    Flag,
    Number,
    Day,
    Text,
    /// Text that is no number, which numerals in quotes may bound.
    Code,
}

/// Above every text, since UTF-8 never has this byte, and above every number.
const HIGHEST: [u8; 8] = [0xff; 8];

impl Scalar {
    pub fn points(&self) -> Vec<Point> {
        let spelled = self.spelled();
        let number = self.number();
        let text = self.text().map(Vec::from);
        let readings = [
            // A filter's day also finds the times on that day, which begin with it.
            (Reading::Spelling, spelled.get(..DAY_BYTES).map(Vec::from)),
            (Reading::Flag, matches!(self, Self::Bool(_)).then(Vec::new)),
            (Reading::Number, number.as_ref().map(sortable)),
            (Reading::Day, Period::of(self).map(|period| period.days.start().to_string().into())),
            (Reading::Code, text.clone().filter(|_| number.is_none())),
            (Reading::Text, text),
            (Reading::Spelling, Some(spelled.into())),
        ];
        readings.into_iter().filter_map(|(reading, bytes)| Some(Point(reading, bytes?))).collect()
    }
}

impl Condition {
    pub fn spans(&self) -> Vec<RangeInclusive<Point>> {
        match self {
            Self::Words(_) | Self::Exists | Self::Not(_) | Self::Any(_) => Vec::new(),
            Self::AnyOf(values) => {
                let points = values.iter().map(|value| Point(Reading::Spelling, value.spelled().into()));
                points.map(|point| point.clone()..=point).collect()
            }
            Self::Range(low, high) => {
                let range = Between::new(low, high);
                let bytes = |text: &String| text.clone().into_bytes();
                let text_reading = match range.numbers {
                    Some(_) => Some(Reading::Code),
                    None => range.is_plain_text().then_some(Reading::Text),
                };
                let spans = [
                    range.flags.map(|ends| span(Reading::Flag, &ends, |_| Vec::new())),
                    range.numbers.map(|ends| span(Reading::Number, &ends, sortable)),
                    range.dates.map(|dates| span(Reading::Day, &dates.days()[1], bytes)),
                    range.texts.zip(text_reading).map(|(ends, reading)| span(reading, &ends, bytes)),
                ];
                spans.into_iter().flatten().filter(|span| !span.is_empty()).collect()
            }
        }
    }
}

fn span<T>(
    reading: Reading,
    (low, high): &(Bound<T>, Bound<T>),
    bytes: impl Fn(&T) -> Vec<u8>,
) -> RangeInclusive<Point> {
    let low = end(low).map_or(Vec::new(), &bytes);
    let high = end(high).map_or(HIGHEST.into(), &bytes);
    Point(reading, low)..=Point(reading, high)
}

/// The nearest double, in bytes that sort as doubles do.
fn sortable(number: &Scalar) -> Vec<u8> {
    // Adding zero turns -0 into 0.
    let nearest = number.magnitude().map_or(0.0, |(nearest, _)| nearest + 0.0);
    let bits = if nearest < 0.0 { !nearest.to_bits() } else { nearest.to_bits() | 1 << 63 };
    bits.to_be_bytes().into()
}
