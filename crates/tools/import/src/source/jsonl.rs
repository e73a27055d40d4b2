//! JSON Lines: one object on each line.

use std::{
    fmt,
    io::{BufRead, Read},
    iter,
};

use serde::{Deserializer, de};
use serde_json::{Value, value::RawValue};
use tidemark_core::spelling::{is_digits, is_numeral};

use super::{MAX_ROW_BYTES, Reader, Rows, decode};
use crate::{
    Input, Place,
    filing::Row,
    options::{CellKind, column_name},
    value,
};

pub fn rows(reader: Reader, file: Place, input: &Input) -> Rows<'_> {
    let (mut reader, mut bytes, mut number) = (Some(reader), Vec::new(), 0);
    Box::new(iter::from_fn(move || {
        loop {
            number += 1;
            let place = file.at("line", number);
            bytes.clear();
            let line = match reader.as_mut()?.take(MAX_ROW_BYTES).read_until(b'\n', &mut bytes) {
                Ok(0) => return None,
                Ok(length) if length as u64 == MAX_ROW_BYTES => {
                    Err(place.bad("the line is longer than 64 MiB"))
                }
                Ok(_) => decode(&bytes).map(str::trim).map_err(|cause| place.bad(cause)),
                Err(error) => Err(place.bad(format_args!("the file is damaged or cut short: {error}"))),
            };
            let line = line.and_then(|line| match line == "{" || line.starts_with('[') {
                true => Err(place
                    .bad("JSON Lines has one whole object on each line; `jq -c '.[]'` converts an array")),
                false => Ok(line),
            });
            match line {
                Ok("") => {}
                Ok(line) => {
                    return Some(
                        parse(line, input).map(|row| (place.clone(), row)).map_err(|cause| place.bad(cause)),
                    );
                }
                Err(bad) => {
                    reader = None;
                    return Some(Err(bad));
                }
            }
        }
    }))
}

fn parse(line: &str, input: &Input) -> Result<Row, String> {
    let mut json = serde_json::Deserializer::from_str(line);
    let row = json.deserialize_map(Entries(input)).and_then(|row| json.end().map(|()| row));
    row.map_err(|error| {
        let problem = tidemark_client::api::json_problem(&error).replace(" at line 1 column", " at column");
        let (before, rest) = line.split_at_checked(error.column().saturating_sub(1)).unwrap_or_default();
        if error.is_syntax() && (rest.starts_with("NaN") || rest.starts_with("Infinity")) {
            format!("{problem}. JSON has no NaN or Infinity; write null for no value")
        } else if before.trim_end_matches([' ', '\t']).ends_with('\r') {
            "its lines end in a carriage return alone; save it with LF or CRLF line ends".into()
        } else {
            problem
        }
    })
}

/// Unlike a map, keeps a key that is written twice, so that it is refused.
struct Entries<'a>(&'a Input);

impl<'de> de::Visitor<'de> for Entries<'_> {
    type Value = Row;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a JSON object")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut entries: A) -> Result<Row, A::Error> {
        let mut row = Row::new();
        while let Some(name) = entries.next_key::<String>()? {
            let column = column_name(&name);
            let value = match self.0.is_text(&column) || ["vector", "tokens"].contains(&&*column) {
                true => entries.next_value()?,
                false => self
                    .value(&column, entries.next_value::<&RawValue>()?.get())
                    .map_err(de::Error::custom)?,
            };
            row.push((name, value));
        }
        Ok(row)
    }
}

impl Entries<'_> {
    /// A number whose digits matter and would not survive becomes text: a docket 1.10, or an id of 25 digits.
    fn value(&self, column: &str, json: &str) -> Result<Value, String> {
        if column == "fields" && json.starts_with('{') {
            let mut members = serde_json::Map::new();
            for (name, value) in parse(json, self.0)? {
                if members.insert(name.clone(), value).is_some() {
                    return Err(format!("{name:?} appears twice in `fields`"));
                }
            }
            return Ok(members.into());
        }
        let is_name = value::is_for_dockets(column) || matches!(self.0.kind(column), Some(CellKind::Text));
        let is_long = is_digits(json.trim_start_matches('-')) && value::exact_number(json).is_none();
        if is_long || (is_name && json.contains('.') && is_numeral(json)) {
            return Ok(json.into());
        }
        json.parse().map_err(|error| tidemark_client::api::json_problem(&error))
    }
}
