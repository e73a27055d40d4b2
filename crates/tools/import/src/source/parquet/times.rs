//! Times, each written in its column's zone, since a time counts on the day that it is written with.
//!
//! Parquet's own types say only that a time is in UTC. Writers that know the zone keep it in a copy of Arrow's schema.

use std::collections::HashMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use jiff::{SignedDuration, Timestamp, civil, fmt::temporal::DateTimeParser, tz::TimeZone};
use parquet::file::metadata::FileMetaData;

use crate::error::excerpt;

/// The zone of a column's values, or those of its members. A list or a map has the zones of its values.
#[derive(Default)]
pub struct Zones {
    own: Option<TimeZone>,
    members: HashMap<String, Zones>,
}

impl Zones {
    /// Its members are the file's wanted columns.
    pub fn of_file(file: &FileMetaData, is_wanted: impl Fn(&str) -> bool) -> Result<Self, String> {
        let entry = file.key_value_metadata().into_iter().flatten().find(|entry| entry.key == "ARROW:schema");
        let Some(encoded) = entry.and_then(|entry| entry.value.as_ref()) else { return Ok(Self::default()) };
        let damaged = "the file is damaged: its Arrow schema can't be read";
        let bytes = BASE64_STANDARD.decode(encoded).map_err(|_| damaged)?;
        // The message follows its length, and in all but old files a marker before that.
        let message = bytes.strip_prefix(&[0xff; 4]).unwrap_or(&bytes).get(4..).ok_or(damaged)?;
        let schema = arrow_ipc::root_as_message(message).ok().and_then(|it| it.header_as_schema());
        let columns = schema.ok_or(damaged)?.fields().into_iter().flatten();
        Self::of_members(columns.filter(|column| column.name().is_some_and(&is_wanted)))
    }

    fn of_members<'a>(fields: impl Iterator<Item = arrow_ipc::Field<'a>>) -> Result<Self, String> {
        let member =
            |field: arrow_ipc::Field| Ok((field.name().unwrap_or_default().into(), Self::of(field)?));
        Ok(Self { own: None, members: fields.map(member).collect::<Result<_, String>>()? })
    }

    fn of(field: arrow_ipc::Field) -> Result<Self, String> {
        if let Some(name) = field.type_as_timestamp().and_then(|it| it.timezone()).filter(|it| !it.is_empty())
        {
            let zone = DateTimeParser::new().parse_time_zone(name).map_err(|_| {
                let name = excerpt(name);
                format!("a column has the time zone {name}, which this machine does not know; install tzdata, or see --ignore")
            })?;
            return Ok(Self { own: Some(zone), members: HashMap::new() });
        }
        let children = field.children().into_iter().flatten();
        match field.type_type() {
            arrow_ipc::Type::Struct_ => Self::of_members(children),
            // Its one child has the members key and value.
            arrow_ipc::Type::Map => Self::of_last(children.flat_map(|entry| entry.children()).flatten()),
            _ => Self::of_last(children),
        }
    }

    fn of_last<'a>(fields: impl Iterator<Item = arrow_ipc::Field<'a>>) -> Result<Self, String> {
        fields.last().map_or_else(|| Ok(Self::default()), Self::of)
    }

    /// Without an Arrow schema nothing has a zone, and so the whole stands for each member.
    pub fn member(&self, name: &str) -> &Self {
        self.members.get(name).unwrap_or(self)
    }

    /// The time that long after 1970 began in UTC.
    pub fn write(&self, since_epoch: SignedDuration) -> Option<String> {
        // A `Timestamp` ends just before 9999-12-31, which often stands for "never".
        let instant = Timestamp::from_duration(since_epoch).unwrap_or(Timestamp::MAX);
        let exact = self.own.as_ref().map_or(0, |zone| zone.to_offset(instant).seconds());
        // Before standard time, offsets have seconds, which some writers round. Rounding up keeps their midnights on their day.
        let minutes = (exact + 59).div_euclid(60);
        let since_local_epoch = since_epoch.checked_add(SignedDuration::from_mins(minutes.into()))?;
        let time = civil::date(1970, 1, 1).at(0, 0, 0, 0).checked_add(since_local_epoch).ok()?;
        let sign = if minutes < 0 { '-' } else { '+' };
        Some(match minutes == 0 {
            // Data frames keep dates as midnights.
            true => format!("{time}Z").trim_end_matches("T00:00:00Z").into(),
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
        let zones = Zones { own: Some(new_york), ..Zones::default() };
        let written =
            |instant: &str| zones.write(instant.parse::<Timestamp>().unwrap().as_duration()).unwrap();
        assert_eq!(written("1857-03-06T04:56:00Z"), "1857-03-06T00:00:00-04:56");
        assert_eq!(written("1857-03-06T04:56:02Z"), "1857-03-06T00:00:02-04:56");
    }
}
