//! The columns that a partitioned table keeps only in its folders' names, as in `court=ca1/part-0.parquet`.
//!
//! Other folders have an `=` too, such as a share's `smb-share:server=nas`. So only those count that stand directly above
//! a file of rows, and that have no bare colon or comma before the `=`. One further up may be a table's too, as in
//! `docket=24-1138/batch-1/part-0.parquet`, so the user must say whether it is.

use std::path::{self, Path};

use percent_encoding::percent_decode_str;
use serde_json::Value;

use super::parse_fields;
use crate::{BadInput, Format, Input, Place, filing::Row, options::column_name, value};

/// The folder of the rows that have no value.
const NO_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";
/// What other writers name that folder. Each may be a real value too.
const DOUBTFUL_VALUES: [&str; 5] = ["null", "none", "nan", "nat", "<na>"];

/// The names and cells that the folders above a file give its rows, the nearest first.
#[derive(Default)]
pub struct FolderColumns {
    near: Vec<(String, String)>,
    /// Those above a plain folder.
    far: Vec<(String, String)>,
}

impl FolderColumns {
    pub fn of(file: &Path, format: Option<Format>) -> Result<Self, BadInput> {
        if format.is_none_or(|format| format == Format::Text) {
            return Ok(Self::default());
        }
        let unreadable = |error| Place::file(file).bad(error);
        let written = path::absolute(file).map_err(unreadable)?;
        // A link may be what has the name, or may lead to it.
        let real_folder = written.with_file_name("").canonicalize().map_err(unreadable)?;
        let real_file = written.canonicalize().map_err(unreadable)?;
        let folders = [written.parent(), Some(&real_folder), real_file.parent()];
        let names = |folder: &'_ Path| Vec::from_iter(folder.iter().rev().map(|name| column(name.to_str()?)));
        let mut columns = Self::default();
        for folder in folders.into_iter().flatten() {
            columns.near.extend(names(folder).into_iter().map_while(|it| it));
        }
        columns.far.extend(
            [&real_folder, &real_file.with_file_name("")].into_iter().flat_map(|it| names(it)).flatten(),
        );
        Ok(columns)
    }

    /// Adds the columns that the row lacks.
    pub fn add_to(&self, row: &mut Row, input: &Input) -> Result<(), String> {
        let (near, far) = (self.near.iter().map(|it| (it, false)), self.far.iter().map(|it| (it, true)));
        for ((name, cell), is_far) in near.chain(far) {
            if has_column(row, name, input) {
                continue;
            } else if is_far && !input.is_ignored(name) && input.kind(name).is_none() {
                return Err(format!(
                    "the folder {name}={cell} further up may be a column of this table; give --type {name}=text to \
                     add it to each row, or --ignore {name}"
                ));
            }
            let is_doubtful = DOUBTFUL_VALUES.iter().any(|it| it.eq_ignore_ascii_case(cell));
            let value = match cell == NO_VALUE || input.is_ignored(name) {
                true => Value::Null,
                false if is_doubtful && !input.is_null(cell) && input.kind(name).is_none() => {
                    return Err(format!(
                        "the folder {name}={cell} may stand for no value; give --null '{cell}' if it does, or keep it \
                         with --type {name}=text"
                    ));
                }
                false => value::of_cell(name, cell, b',', input)?,
            };
            row.push((name.clone(), value));
        }
        Ok(())
    }
}

fn column(folder: &str) -> Option<(String, String)> {
    let (name, cell) = folder.split_once('=')?;
    let decoded = |text| percent_decode_str(text).decode_utf8().ok();
    let column = column_name(&decoded(name)?);
    let is_column = !column.is_empty() && !name.contains([':', ',']);
    is_column.then_some((column, decoded(cell)?.into()))
}

fn has_column(row: &Row, column: &str, input: &Input) -> bool {
    let has_member = |fields: &Value| {
        fields.as_object().is_some_and(|it| it.keys().any(|member| column_name(member) == column))
    };
    row.iter().any(|(name, value)| match (column_name(name).as_str(), value) {
        (name, _) if name == column || (input.is_id(name) && input.is_id(column)) => true,
        ("fields", Value::String(json)) => parse_fields(json, input).is_ok_and(|fields| has_member(&fields)),
        ("fields", fields) => has_member(fields),
        _ => false,
    })
}
