//! JSON Lines: one object on each line.

use std::{
    fmt,
    io::{BufRead, Read},
    iter,
};

use serde::{Deserializer, de};

use super::{MAX_ROW_BYTES, Rows, decode};
use crate::{Place, filing::Row};

pub fn rows<'a>(reader: Box<dyn BufRead>, file: Place) -> Rows<'a> {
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
                        parse(line).map(|row| (place.clone(), row)).map_err(|cause| place.bad(cause)),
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

fn parse(line: &str) -> Result<Row, String> {
    let mut json = serde_json::Deserializer::from_str(line);
    let row = json.deserialize_map(Entries).and_then(|row| json.end().map(|()| row));
    row.map_err(|error| tidemark_client::api::json_problem(&error).replace(" at line 1 column", " at column"))
}

/// Unlike a map, keeps a key that is written twice, so that it is refused.
struct Entries;

impl<'de> de::Visitor<'de> for Entries {
    type Value = Row;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a JSON object")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut entries: A) -> Result<Row, A::Error> {
        iter::from_fn(|| entries.next_entry().transpose()).collect()
    }
}
