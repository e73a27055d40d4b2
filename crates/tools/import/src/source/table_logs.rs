//! Refuses the files of a table whose log says which of them count.
//!
//! Such a table keeps its replaced files beside the current ones. Reading them all would bring back deleted rows and
//! undo redactions.

use std::{
    collections::HashMap,
    io,
    path::{self, Path, PathBuf},
};

use tidemark_core::spelling::is_digits;

use super::lower_case_name;
use crate::{BadInput, Place};

/// Each kind of table, with what its top folder holds.
const LOGS: [(&str, &str); 4] = [
    ("a Delta table", "_delta_log"),
    ("a Hudi table", ".hoodie"),
    ("a Paimon table", "schema/schema-0"),
    ("the output of a Spark stream", "_spark_metadata"),
];

/// Each kind of table, with a column or a note that its Parquet files have wherever they are copied.
const NAMES: [(&str, &str); 4] = [
    ("a Delta table", "_change_type"),
    ("a Hudi table", "_hoodie_commit_time"),
    ("a Paimon table", "_VALUE_KIND"),
    ("an Iceberg table", "iceberg.schema"),
];
const DELTA_WRITERS: [&str; 5] =
    ["com.databricks", "delta-rs", "org.apache.spark", "parquet-mr-trino", "delta-kernel"];
const UUID_BYTES: usize = 36;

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

/// `names` are those of a Parquet file's columns and notes.
#[cfg_attr(not(feature = "parquet"), expect(dead_code))]
pub fn check_names<'a>(file: &Place, mut names: impl Iterator<Item = &'a str>) -> Result<(), BadInput> {
    match names.find_map(|name| NAMES.into_iter().find(|&(_, sign)| sign == name)) {
        Some((kind, sign)) => Err(file.bad(format_args!(
            "it has `{sign}`, as a file of {kind} does, and so may hold deleted or replaced rows; export the table's \
             current rows without that, and import those"
        ))),
        None => Ok(()),
    }
}

/// A Delta table's file has no sign of its own, so any is in doubt whose name or writer is that of such a file.
/// `signs` are the name of its writer, and those of its notes.
#[cfg_attr(not(feature = "parquet"), expect(dead_code))]
pub fn check_writer<'a>(file: &Place, mut signs: impl Iterator<Item = &'a str>) -> Result<(), BadInput> {
    let writes_tables = |sign: &str| DELTA_WRITERS.iter().any(|writer| sign.contains(writer));
    if write_of(&lower_case_name(&file.file)).is_none() && !signs.any(writes_tables) {
        return Ok(());
    }
    Err(file.bad(
        "by its name or its writer, it may be a Delta table's file that was copied without its log, and so may hold \
         deleted or replaced rows; export the table's current rows, and import those with --exported",
    ))
}

/// The UUID in a name such as `part-00000-UUID-c000.parquet` or `0-UUID-0.parquet`.
fn write_of(name: &str) -> Option<&str> {
    let (number, rest) = name.strip_suffix(".parquet")?.trim_start_matches("part-").split_once('-')?;
    rest.get(..UUID_BYTES).filter(|it| is_digits(number) && it.split('-').map(str::len).eq([8, 4, 4, 4, 12]))
}

/// Spark names all the files of an export by one UUID, and a file
/// that replaces another has a new one.
pub fn check_together(files: &[PathBuf]) -> Result<(), BadInput> {
    let mut writes = HashMap::new();
    for file in files {
        let name = lower_case_name(file);
        let Some(uuid) = write_of(&name).filter(|_| name.starts_with("part-")) else { continue };
        if writes.entry(file.parent()).or_insert_with(|| uuid.to_owned()) != uuid {
            check(file)?;
            return Err(Place::file(file).bad(
                "it comes from another write than a file beside it, as in a Delta table that was copied without its log, \
                 and so may hold deleted or replaced rows; export the table's current rows in one write, and import those",
            ));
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
