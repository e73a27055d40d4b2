//! JSON Lines: one object on each line.

use std::{
    collections::BTreeMap,
    fmt,
    io::{BufRead, Read},
    iter,
};

use serde::{Deserializer, de};
use serde_json::{Value, value::RawValue};
use tidemark_core::spelling::is_numeral;

use super::{MAX_ROW_BYTES, Reader, Rows, damaged, decode};
use crate::{Input, Place, filing::Row, options::column_name, value};

pub fn rows(reader: Reader, file: Place, input: &Input) -> Rows<'_> {
    let (mut reader, mut bytes, mut number) =
        (Some(reader), Vec::new(), input.piped.as_ref().map_or(0, |part| part.lines_before));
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
                Err(error) => Err(place.bad(damaged(error))),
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
                        parse(line, Entries { input, is_row: true })
                            .map(|row| (place.clone(), row))
                            .map_err(|cause| place.bad(cause)),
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

fn parse(line: &str, entries: Entries<'_>) -> Result<Row, String> {
    let mut json = serde_json::Deserializer::from_str(line);
    let row = json.deserialize_map(entries).and_then(|row| json.end().map(|()| row));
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

/// The object under `fields`, which a table's cell may hold too.
pub fn parse_fields(json: &str, input: &Input) -> Result<Value, String> {
    let mut members = serde_json::Map::new();
    for (name, value) in parse(json, Entries { input, is_row: false })? {
        if members.insert(name.clone(), value).is_some() {
            return Err(format!("{name:?} appears twice in `fields`"));
        }
    }
    Ok(members.into())
}

/// A column's value, where another format holds it as JSON.
#[cfg(feature = "parquet")]
pub fn parse_value(name: &str, json: &str, input: &Input) -> Result<Value, String> {
    Entries { input, is_row: true }.value(&column_name(name), json.trim())
}

/// Unlike a map, keeps a key that is written twice, so that it is refused.
struct Entries<'a> {
    input: &'a Input,
    /// If not, they are the members of `fields`.
    is_row: bool,
}

impl<'de> de::Visitor<'de> for Entries<'_> {
    type Value = Row;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a JSON object")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut entries: A) -> Result<Row, A::Error> {
        let mut row = Row::new();
        while let Some(name) = entries.next_key::<String>()? {
            let column = column_name(&name);
            let is_content = self.input.is_text(&column) || ["vector", "tokens"].contains(&&*column);
            let value = match self.is_row && is_content {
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
    fn value(&self, column: &str, json: &str) -> Result<Value, String> {
        let value = if self.is_row && column == "fields" && json.starts_with('{') {
            return parse_fields(json, self.input);
        } else if json.contains('{') && self.input.is_picked(column) {
            // The first reading bounds the depth.
            json.parse::<Value>().and_then(|_| self.nested(column, json))
        } else if json.starts_with('[') {
            serde_json::from_str(json).and_then(|elements: Vec<&RawValue>| {
                elements.iter().map(|element| self.scalar(column, element.get())).collect()
            })
        } else {
            self.scalar(column, json)
        };
        value.map_err(|error| tidemark_client::api::json_problem(&error))
    }

    /// A value that fields are picked from. Each scalar in it is read as a column of its own, named by its `path`.
    fn nested(&self, path: &str, json: &str) -> serde_json::Result<Value> {
        if json.starts_with('{') {
            let members: BTreeMap<String, &RawValue> = serde_json::from_str(json)?;
            let member = |(name, json): (String, &RawValue)| {
                self.nested(&format!("{path}.{}", column_name(&name)), json.get()).map(|value| (name, value))
            };
            members.into_iter().map(member).collect()
        } else if json.starts_with('[') {
            serde_json::from_str::<Vec<&RawValue>>(json)?
                .iter()
                .map(|json| self.nested(path, json.get()))
                .collect()
        } else {
            self.scalar(path, json)
        }
    }

    /// A number whose digits matter and would not survive becomes text: a docket 1.10, or an id of 25 digits.
    fn scalar(&self, column: &str, json: &str) -> serde_json::Result<Value> {
        let is_number = json.starts_with(|c: char| c.is_ascii_digit() || c == '-');
        let is_text = is_number && (is_too_long(json) || value::is_name(column, json, self.input));
        if is_text { Ok(json.into()) } else { json.parse() }
    }
}

/// A decimal is taken for a double, however long: SQLite writes 19.99 as 19.989999999999998436.
fn is_too_long(number: &str) -> bool {
    is_numeral(number) && !number.contains('.') && value::exact_number(number).is_none()
}
