//! A document's court and filing date, and filters on them.

use std::{fmt, ops::Bound};

use jiff::{SignedDuration, civil};
use tidemark_core::{Condition, Filter, Scalar};

pub(crate) const COURTS: u32 = 200;
/// Fifty years.
pub(crate) const DAYS: u32 = 18_262;

/// Days since the start of 1977.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Day(pub u32);

impl Day {
    /// The day before which `share` of the documents were filed. Filings per day grow steadily.
    pub(crate) fn at_share(share: f64) -> Self {
        Self(((f64::from(DAYS) * share.sqrt()) as u32).min(DAYS - 1))
    }
}

impl fmt::Display for Day {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (civil::date(1977, 1, 1) + SignedDuration::from_hours(24 * i64::from(self.0))).fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fields {
    /// 0 is the busiest.
    pub court: u32,
    pub filed: Day,
}

impl Fields {
    pub fn json(&self) -> String {
        format!(r#"{{"court":"{}","filed":"{}"}}"#, court_name(self.court), self.filed)
    }
}

fn court_name(court: u32) -> String {
    format!("c{court}")
}

/// A search's filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restriction {
    Court(u32),
    /// Both ends are included.
    Filed(Day, Day),
}

impl Restriction {
    pub fn admits(self, fields: Fields) -> bool {
        match self {
            Self::Court(court) => fields.court == court,
            Self::Filed(first, last) => (first..=last).contains(&fields.filed),
        }
    }

    pub fn filter(self) -> Filter {
        let end = |day: Day| Bound::Included(Scalar::Text(day.to_string()));
        Filter(vec![match self {
            Self::Court(court) => ("court".into(), Condition::AnyOf(vec![Scalar::Text(court_name(court))])),
            Self::Filed(first, last) => ("filed".into(), Condition::Range(end(first), end(last))),
        }])
    }
}
