//! Parquet.

mod arrow;
mod counts;
mod footer;
mod pages;
mod pandas;
mod times;
mod values;

use std::{fs::File, iter};

use parquet::{
    basic::{ConvertedType, LogicalType, Type as Physical},
    file::{
        metadata::FileMetaData,
        reader::{FileReader, SerializedFileReader},
    },
    record::reader::RowIter,
    schema::types::Type,
};
use serde_json::Value;

use self::{pages::WithoutEmptyPages, pandas::Frame, times::Times, values::value};
use super::{Rows, decoding::decoding, table_logs};
use crate::{BadInput, Input, Place, error::excerpt, options::column_name};

/// Rows decoded ahead in each column. A row may be megabytes long.
const ROWS_AHEAD: usize = 64;

pub fn rows<'a>(file: Place, input: &'a Input) -> Result<Rows<'a>, BadInput> {
    let mut rows = decoding(&file, || open(file.clone(), input))?;
    Ok(Box::new(iter::from_fn(move || decoding(&file, || rows.next()))))
}

fn open<'a>(file: Place, input: &'a Input) -> Result<Rows<'a>, BadInput> {
    let opened = File::open(&file.file).map_err(|error| file.bad(error))?;
    let copy = opened.try_clone().map_err(|error| file.bad(error))?;
    let reader = SerializedFileReader::new(copy).map_err(|error| file.bad(error))?;
    counts::check(&reader).map_err(|error| file.bad(format_args!("the file is damaged: {error}")))?;
    let about = reader.metadata().file_metadata();
    let schema = about.schema();
    let notes = about.key_value_metadata().into_iter().flatten().map(|entry| entry.key.as_str());
    table_logs::check_names(
        &file,
        notes.clone().chain(schema.get_fields().iter().map(|column| column.name())),
    )?;
    if !input.exported {
        table_logs::check_writer(&file, notes.chain(about.created_by()))?;
    }
    let is_wanted = |name: &str| !input.is_ignored(&column_name(name));
    let (columns, ignored): (Vec<_>, Vec<_>) = schema
        .get_fields()
        .iter()
        .cloned()
        .partition(|it| is_wanted(it.name()) && !is_row_numbers(it, input));
    let mut ignored: Vec<String> = ignored.iter().map(|column| column.name().into()).collect();
    if let Some(column) = columns.iter().find(|column| !is_readable(column)) {
        return Err(file.bad(unfit(column.name())));
    } else if let Some(index) = columns.iter().find(|column| is_unnamed_index(column, input)) {
        return Err(file.bad(format_args!(
            "`{}` is a data frame's index that has no name; name it, or see --id-column and --ignore",
            index.name()
        )));
    } else if columns.is_empty() {
        return Err(file.bad("it has no columns to read"));
    }
    let (times, frame) = writers_notes(about, is_wanted).map_err(|cause| file.bad(cause))?;
    footer::check(&opened, about.schema_descr())
        .map_err(|cause| file.bad(format_args!("the file is damaged: {cause}")))?;
    let mut ranges = Vec::new();
    for range in frame.ranges().filter(|range| !has_column(about, &range.name)) {
        if is_wanted(&range.name) {
            range.check(about.num_rows()).map_err(|cause| file.bad(cause))?;
            ranges.push(range);
        } else {
            ignored.push(range.name);
        }
    }
    let projection = Type::group_type_builder(schema.name()).with_fields(columns.clone()).build();
    let rows = projection.and_then(|columns| {
        RowIter::from_file_into(Box::new(WithoutEmptyPages(reader))).project(Some(columns))
    });
    let rows = rows.map_err(|error| file.bad(error))?.with_batch_size(ROWS_AHEAD).zip(1..);
    Ok(Box::new(rows.scan(false, move |is_damaged, (row, number)| {
        if *is_damaged {
            return None;
        }
        *is_damaged = row.is_err();
        let place = file.at("row", number);
        let row =
            row.map_err(|error| place.bad(format_args!("the file is damaged: {error}"))).and_then(|row| {
                let values = row.get_column_iter().zip(&columns).map(|((name, field), column)| {
                    Ok((
                        name.clone(),
                        value(field, name, column, times.member(name), input)
                            .map_err(|cause| place.bad(cause))?,
                    ))
                });
                let counted = ranges.iter().map(|it| (it.name.clone(), it.at(number as i64 - 1).into()));
                let ignored = ignored.iter().map(|name| (name.clone(), Value::Null));
                values.chain(counted.chain(ignored).map(Ok)).collect()
            });
        Some(row.map(|row| (place, row)))
    })))
}

/// What the file's writer recorded beside Parquet's own types.
fn writers_notes(about: &FileMetaData, is_wanted: impl Fn(&str) -> bool) -> Result<(Times, Frame), String> {
    let entry = |key| about.key_value_metadata()?.iter().find(|entry| entry.key == key)?.value.as_deref();
    let times = entry("ARROW:schema").map(|schema| arrow::read(schema, about.schema(), &is_wanted));
    let mut times = times.transpose()?.unwrap_or_default();
    let frame = entry("pandas").map(Frame::parse).transpose()?.unwrap_or_default();
    // The entry outlives a column that another program drops.
    frame.explain(&mut times, |name| is_wanted(name) && has_column(about, name))?;
    Ok((times, frame))
}

fn has_column(about: &FileMetaData, name: &str) -> bool {
    about.schema().get_fields().iter().any(|column| column.name() == name)
}

fn is_unnamed_index(column: &Type, input: &Input) -> bool {
    column.name().starts_with("__index_level_") && !input.is_id(column.name())
}

/// Whether it is a data frame's index of whole numbers that has no name. Any other index holds real values.
fn is_row_numbers(column: &Type, input: &Input) -> bool {
    let info = column.get_basic_info();
    is_unnamed_index(column, input)
        && column.is_primitive()
        && [Physical::INT32, Physical::INT64].contains(&column.get_physical_type())
        && matches!(info.logical_type_ref(), None | Some(LogicalType::Integer { .. }))
}

fn of_foreign_type(column: &str, kind: &str) -> String {
    format!(
        "`{column}` has the type {}, whose stored values would be misread; save it as text, a date or a number, or \
         see --ignore",
        excerpt(kind)
    )
}

fn unfit(name: &str) -> String {
    format!("`{name}` is infinite, or of a type that has no place in a filing; see --ignore")
}

/// The row reader ends the process on a type that it does not know, or on a list or map of the wrong shape.
fn is_readable(column: &Type) -> bool {
    let (info, kind) = (column.get_basic_info(), column.get_basic_info().converted_type());
    if column.is_primitive() {
        return info.has_repetition() && kind != ConvertedType::INTERVAL;
    }
    let is_repeated = |it: &Type| it.get_basic_info().repetition() == parquet::basic::Repetition::REPEATED;
    let members = column.get_fields();
    info.has_repetition()
        && members.iter().all(|member| is_readable(member))
        && match (kind, members) {
            (_, []) => false,
            (ConvertedType::LIST, members) => matches!(members, [only] if is_repeated(only)),
            (ConvertedType::MAP | ConvertedType::MAP_KEY_VALUE, [entry]) if entry.is_group() => {
                is_repeated(entry) && matches!(entry.get_fields(), [key] | [key, _] if key.is_primitive())
            }
            // Old writers mark a map's entries so too.
            (ConvertedType::MAP_KEY_VALUE, _) => is_repeated(column),
            (kind, _) => kind != ConvertedType::MAP,
        }
}
