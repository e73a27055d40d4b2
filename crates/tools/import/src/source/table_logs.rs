//! Refuses the files of a table whose log says which of them count.
//!
//! Such a table keeps its replaced files beside the current ones. Reading them all would bring back deleted rows and
//! undo redactions.

use std::{
    io,
    path::{self, Path},
};

use super::lower_case_name;
use crate::{BadInput, Place};

/// Each kind of table, with what its top folder holds.
const LOGS: [(&str, &str); 4] = [
    ("a Delta table", "_delta_log"),
    ("a Hudi table", ".hoodie"),
    ("a Paimon table", "schema/schema-0"),
    ("the output of a Spark stream", "_spark_metadata"),
];

/// Iceberg's own files are soon met in its `metadata` folder. Another folder of that name may be huge.
const MAX_METADATA_FILES: usize = 200;

pub fn check(file: &Path) -> Result<(), BadInput> {
    let place = Place::file(file);
    // A link may lead into a table, or be part of one.
    for path in [path::absolute(file), file.canonicalize()] {
        let path = path.map_err(|error| place.bad(error))?;
        let mut members = path.ancestors().take_while(|member| member.file_name().is_some());
        if let Some((kind, folder)) = members.find_map(|member| table_with(member).zip(member.parent())) {
            return Err(place.bad(format_args!(
                "it lies in {}, {kind}, whose files may hold deleted, replaced or uncommitted rows; export the \
                 table's current rows to another folder, and import those",
                folder.display()
            )));
        }
    }
    Ok(())
}

/// The kind of table whose top folder directly holds this file or folder.
fn table_with(member: &Path) -> Option<&'static str> {
    let folder = member.parent()?;
    match lower_case_name(member).as_str() {
        "_temporary" => Some("the output of an unfinished Spark job"),
        name if name.starts_with("ducklake-") && name.ends_with(".parquet") => Some("a DuckLake table"),
        _ if has_iceberg_log(folder).unwrap_or(false) => Some("an Iceberg table"),
        _ => LOGS.into_iter().find(|(_, log)| folder.join(log).exists()).map(|(kind, _)| kind),
    }
}

fn has_iceberg_log(folder: &Path) -> io::Result<bool> {
    let files = folder.join("metadata").read_dir()?.flatten().take(MAX_METADATA_FILES);
    let mut names = files.map(|file| lower_case_name(&file.path()));
    Ok(names.any(|name| name.contains(".metadata.json") || name.ends_with("-m0.avro")))
}
