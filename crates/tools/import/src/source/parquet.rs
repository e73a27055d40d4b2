//! Parquet.

mod arrow;
mod counts;
mod pages;
mod pandas;
mod times;

use std::{fs::File, iter, sync::Arc};

use jiff::{SignedDuration, Span, civil};
use parquet::{
    basic::{ConvertedType, LogicalType, TimeUnit, Type as Physical},
    file::{
        metadata::FileMetaData,
        reader::{FileReader, SerializedFileReader},
    },
    record::{Field, reader::RowIter},
    schema::types::Type,
};
use serde_json::{Map, Number, Value};

use self::{pages::WithoutEmptyPages, pandas::Frame, times::Times};
use super::{Rows, decode, decoding::decoding, jsonl};
use crate::{BadInput, Input, Place, error::excerpt, options::column_name, value};

/// Rows decoded ahead in each column. A row may be megabytes long.
const ROWS_AHEAD: usize = 64;

pub fn rows<'a>(file: Place, input: &'a Input) -> Result<Rows<'a>, BadInput> {
    let mut rows = decoding(&file, || open(file.clone(), input))?;
    Ok(Box::new(iter::from_fn(move || decoding(&file, || rows.next()))))
}

fn open<'a>(file: Place, input: &'a Input) -> Result<Rows<'a>, BadInput> {
    let opened = File::open(&file.file).map_err(|error| file.bad(error))?;
    let reader = SerializedFileReader::new(opened).map_err(|error| file.bad(error))?;
    counts::check(&reader).map_err(|error| file.bad(format_args!("the file is damaged: {error}")))?;
    let about = reader.metadata().file_metadata();
    let schema = about.schema();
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
                            .ok_or_else(|| place.bad(unfit(name)))?,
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
    let times = entry("ARROW:schema").map(|schema| arrow::read(schema, &is_wanted));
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

/// The type of the values in a list or a map, however deep it lies.
fn innermost(column: &Type) -> &Type {
    let last = column.is_group().then(|| column.get_fields().last()).flatten();
    last.map_or(column, |member| innermost(member))
}

/// The type of a list's elements or a map's values.
fn element_of(column: &Type) -> &Type {
    let last = |it: &'_ Type| it.is_group().then(|| it.get_fields().len() - 1);
    let Some(repeated) = last(column).map(|_| &*column.get_fields()[0]) else { return column };
    // Old writers repeat the element itself, with no group around it.
    let is_bare = repeated.name() == "array" || repeated.name().ends_with("_tuple");
    match (column.get_basic_info().converted_type(), last(repeated)) {
        (ConvertedType::LIST, Some(0)) if !is_bare => &repeated.get_fields()[0],
        (ConvertedType::LIST, _) => repeated,
        (ConvertedType::MAP | ConvertedType::MAP_KEY_VALUE, Some(value)) => &repeated.get_fields()[value],
        _ => column,
    }
}

fn value(field: &Field, name: &str, column: &Type, times: &Times, input: &Input) -> Option<Value> {
    // Data frames write NaN where they have no value.
    let float = |value: f64| {
        if value.is_nan() { Some(Value::Null) } else { Number::from_f64(value).map(Value::Number) }
    };
    let time = |since_epoch| times.write(since_epoch).map(Value::String);
    let time_of_day =
        |since: SignedDuration| Some(civil::Time::midnight().checked_add(since).ok()?.to_string().into());
    let logical = || innermost(column).get_basic_info().logical_type_ref();
    // A value that is picked gets its field's type by its whole path.
    let name_of = |key: &str| {
        let path = column_name(&format!("{name}.{key}"));
        if input.is_picked(&path) { path } else { key.into() }
    };
    match field {
        Field::Null => Some(Value::Null),
        Field::Bool(value) => Some((*value).into()),
        Field::Byte(value) => Some((*value).into()),
        Field::Short(value) => Some((*value).into()),
        Field::Int(value) => (!times.are_declared).then(|| (*value).into()),
        // The reader gives times in nanoseconds, which pandas writes, as plain numbers.
        Field::Long(count) => match logical() {
            Some(LogicalType::Timestamp(kind)) => time(match kind.unit {
                TimeUnit::MILLIS => SignedDuration::from_millis(*count),
                TimeUnit::MICROS => SignedDuration::from_micros(*count),
                TimeUnit::NANOS => SignedDuration::from_nanos(*count),
            }),
            Some(LogicalType::Time(_)) => time_of_day(SignedDuration::from_nanos(*count)),
            _ => (!times.are_declared).then(|| (*count).into()),
        },
        Field::UByte(value) => Some((*value).into()),
        Field::UShort(value) => Some((*value).into()),
        Field::UInt(value) => Some((*value).into()),
        Field::ULong(value) => Some((*value).into()),
        Field::Float16(value) => float(value.to_f64()),
        // Widened as it is, 0.1 would be stored as 0.10000000149. A vector's numbers are narrowed again.
        Field::Float(value) if column.is_primitive() => float(value.to_string().parse().ok()?),
        Field::Float(value) => float((*value).into()),
        Field::Double(value) => float(*value),
        Field::Decimal(_) => {
            let digits = field.to_string();
            // Every value has as many decimals as its column, so those of 12345.0000 are no part of a docket's name.
            let is_padding = |decimals: &str| {
                decimals.is_empty()
                    || (input.kind(name).is_none() && decimals.bytes().all(|digit| digit == b'0'))
            };
            let digits =
                digits.split_once('.').filter(|(_, it)| is_padding(it)).map_or(&*digits, |(whole, _)| whole);
            let is_name = value::is_name(name, digits, input);
            Some(
                value::exact_number(digits).filter(|_| !is_name).map_or_else(|| digits.into(), Value::Number),
            )
        }
        Field::Str(json) if innermost(column).get_basic_info().converted_type() == ConvertedType::JSON => {
            jsonl::parse_value(name, json, input).ok()
        }
        Field::Str(text) => Some(text.as_str().into()),
        Field::Bytes(bytes) if logical() == Some(&LogicalType::Uuid) => {
            let hex = format!("{:032x}", u128::from_be_bytes(bytes.data().try_into().ok()?));
            Some([&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-").into())
        }
        Field::Bytes(bytes) => Some(decode(bytes.data()).ok()?.into()),
        Field::Date(days) => Some(
            civil::date(1970, 1, 1).checked_add(Span::new().try_days(*days).ok()?).ok()?.to_string().into(),
        ),
        Field::TimeMillis(count) => time_of_day(SignedDuration::from_millis((*count).into())),
        Field::TimeMicros(count) => time_of_day(SignedDuration::from_micros(*count)),
        Field::TimestampMillis(count) => time(SignedDuration::from_millis(*count)),
        Field::TimestampMicros(count) => time(SignedDuration::from_micros(*count)),
        Field::Group(row) => {
            let members: &[Arc<Type>] = column.is_group().then(|| column.get_fields())?;
            let member = |(key, field): (&String, _)| {
                let member = members.iter().find(|member| member.name() == key)?;
                Some((key.clone(), value(field, &name_of(key), member, times.member(key), input)?))
            };
            row.get_column_iter().map(member).collect::<Option<Map<_, _>>>().map(Value::Object)
        }
        Field::ListInternal(list) => {
            let column = Some(element_of(column)).filter(|it| it.is_group()).unwrap_or(column);
            list.elements().iter().map(|element| value(element, name, column, times, input)).collect()
        }
        Field::MapInternal(map) => (map.entries().iter())
            .map(|(key, field)| {
                let key = value(key, name, column, times, input)?.as_str()?.to_owned();
                // A map's values are fields, and so are no vector's numbers.
                let field = value(field, &name_of(&key), element_of(column), times, input)?;
                Some((key, field))
            })
            .collect(),
    }
}
