//! Times, each written in its column's zone, since a time counts on the day that it is written with.
//!
//! Parquet's own types say only that a time is in UTC. Writers that know the zone keep it in a copy of Arrow's schema,
//! or in an entry for pandas.

use std::collections::HashMap;

use jiff::{SignedDuration, Timestamp, civil, tz::TimeZone};

use crate::{error::excerpt, options::time_zone};

/// What a file's writer recorded about the times in a column, or in its members. A list or a map has those of its values.
#[derive(Default)]
pub struct Times {
    /// Whether the values are dates or times. Some writers store those as plain numbers, which must not be taken as such.
    pub are_declared: bool,
    pub zone: Option<TimeZone>,
    pub members: HashMap<String, Times>,
}

impl Times {
    pub fn in_zone(name: Option<&str>) -> Result<Self, String> {
        let zone = |name| {
            time_zone(name).map_err(|_| {
                let name = excerpt(name);
                format!("a column has the time zone {name}, which this machine does not know; install tzdata, or see --ignore")
            })
        };
        let zone = name.filter(|name| !name.is_empty()).map(zone).transpose()?;
        Ok(Self { are_declared: true, zone, members: HashMap::new() })
    }

    /// Of a member that has no record, as little is known as of the whole.
    pub fn member(&self, name: &str) -> &Self {
        self.members.get(name).unwrap_or(self)
    }

    /// The time that long after 1970 began, in its own zone or else in `given`. With neither it is a local time.
    pub fn write(&self, since_epoch: SignedDuration, given: Option<&TimeZone>) -> Option<String> {
        let zone = self.zone.as_ref().or(given);
        // A `Timestamp` ends just before 9999-12-31, which often stands for "never".
        let instant = Timestamp::from_duration(since_epoch).unwrap_or(Timestamp::MAX);
        let exact = zone.map_or(0, |zone| zone.to_offset(instant).seconds());
        // Before standard time, offsets have seconds, which some writers round. Rounding up keeps their midnights on their day.
        let minutes = (exact + 59).div_euclid(60);
        let since_local_epoch = since_epoch.checked_add(SignedDuration::from_mins(minutes.into()))?;
        let time = civil::date(1970, 1, 1).at(0, 0, 0, 0).checked_add(since_local_epoch).ok()?;
        let sign = if minutes < 0 { '-' } else { '+' };
        Some(match minutes == 0 {
            // Data frames keep dates as midnights.
            true if time.time() == civil::Time::midnight() => time.date().to_string(),
            true => format!("{time}{}", if zone.is_some() { "Z" } else { "" }),
            false => format!("{time}{sign}{:02}:{:02}", minutes.abs() / 60, minutes.abs() % 60),
        })
    }
}

#[cfg(test)]
mod tests {
    use jiff::tz::Offset;

    use super::*;

    #[test]
    fn a_midnight_keeps_its_day_whether_or_not_its_writer_rounded_the_offset() {
        let new_york = TimeZone::fixed(Offset::from_seconds(-(4 * 3600 + 56 * 60 + 2)).unwrap());
        let times = Times { zone: Some(new_york), ..Times::default() };
        let written =
            |instant: &str| times.write(instant.parse::<Timestamp>().unwrap().as_duration(), None).unwrap();
        assert_eq!(written("1857-03-06T04:56:00Z"), "1857-03-06T00:00:00-04:56");
        assert_eq!(written("1857-03-06T04:56:02Z"), "1857-03-06T00:00:02-04:56");
    }
}
