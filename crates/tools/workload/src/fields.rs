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
    /// The opinion that real text is from.
    pub case: Option<u32>,
}

impl Fields {
    pub fn json(&self) -> String {
        let case = self.case.map_or(String::new(), |case| format!(r#""case":"{}","#, case_name(case)));
        format!(r#"{{{case}"court":"{}","filed":"{}"}}"#, court_name(self.court), self.filed)
    }
}

fn court_name(court: u32) -> String {
    format!("c{court}")
}

fn case_name(case: u32) -> String {
    format!("o{case}")
}

/// A search's filter. All of its parts must match.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Restriction {
    /// Any court will do if there are none.
    pub courts: Vec<u32>,
    /// Both ends are included.
    pub filed: Option<(Day, Day)>,
    pub case: Option<u32>,
}

impl Restriction {
    pub fn admits(&self, fields: Fields) -> bool {
        (self.courts.is_empty() || self.courts.contains(&fields.court))
            && self.filed.is_none_or(|(first, last)| (first..=last).contains(&fields.filed))
            && self.case.is_none_or(|case| fields.case == Some(case))
    }

    pub fn filter(&self) -> Filter {
        let end = |day: Day| Bound::Included(Scalar::Text(day.to_string()));
        let courts = self.courts.iter().map(|&court| Scalar::Text(court_name(court)));
        let parts = [
            ("case", self.case.map(|case| Condition::AnyOf(vec![Scalar::Text(case_name(case))]))),
            ("court", (!self.courts.is_empty()).then(|| Condition::AnyOf(courts.collect()))),
            ("filed", self.filed.map(|(first, last)| Condition::Range(end(first), end(last)))),
        ];
        Filter(parts.into_iter().filter_map(|(name, condition)| Some((name.into(), condition?))).collect())
    }
}
