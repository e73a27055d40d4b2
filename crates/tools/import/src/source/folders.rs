//! Columns that a partitioned table keeps only in its folders' names, as in `court=ca1/part-0.parquet`.
//!
//! A filing without such a field would be missed by every filter and seal on it.

use std::path::{self, Path};

use serde_json::{Map, Value};

use crate::{BadInput, Filing, Input, Place, filing::Row, options::column_name};

/// The columns that the folders above a file name.
pub fn columns(file: &Path) -> Vec<String> {
    let file = path::absolute(file).unwrap_or_else(|_| file.into());
    let folders = file.parent().into_iter().flatten();
    let names = folders.filter_map(|folder| Some(column_name(folder.to_str()?.split_once('=')?.0)));
    names.filter(|name| !name.is_empty()).collect()
}

/// The row's filing, unless its fields lack one of those `columns`.
pub fn filing(mut row: Row, columns: &[String], input: &Input, place: Place) -> Result<Filing, BadInput> {
    let is_in_row = |column: &&String| row.iter().any(|(name, _)| column_name(name) == **column);
    let (ignored, wanted): (Vec<_>, Vec<_>) =
        columns.iter().filter(|column| !is_in_row(column)).partition(|column| input.is_ignored(column));
    row.extend(ignored.into_iter().map(|column| (column.clone(), Value::Null)));
    let filing = Filing::new(row, input, place)?;
    let Some(fields) = filing.fields.as_ref().filter(|_| !wanted.is_empty()) else { return Ok(filing) };
    let fields: Map<_, _> = serde_json::from_str(fields.json()).expect("fields are an object");
    match wanted.into_iter().find(|column| !fields.keys().any(|name| column_name(name) == **column)) {
        Some(column) => Err(filing.place.bad(format_args!(
            "`{column}` is in a folder's name but not in this row, so no filter on it would find the filing; write \
             the column into the files, or give --ignore {column}"
        ))),
        None => Ok(filing),
    }
}
