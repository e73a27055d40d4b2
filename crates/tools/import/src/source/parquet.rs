//! Parquet.

mod counts;
mod pages;
mod times;

use std::{fs::File, iter, sync::Arc};

use jiff::{SignedDuration, Span, civil};
use parquet::{
    basic::{ConvertedType, LogicalType, TimeUnit},
    file::reader::{FileReader, SerializedFileReader},
    record::{Field, reader::RowIter},
    schema::types::Type,
};
use serde_json::{Map, Number, Value};

use self::{pages::WithoutEmptyPages, times::Zones};
use super::{Rows, decode, decoding::decoding};
use crate::{BadInput, Input, Place, options::column_name, value};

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
    let schema = reader.metadata().file_metadata().schema();
    // Pandas saves its row numbers under the second name.
    let is_wanted = |name: &str| !input.is_ignored(&column_name(name)) && !name.starts_with("__index_level_");
    let (columns, ignored): (Vec<_>, Vec<_>) =
        schema.get_fields().iter().cloned().partition(|column| is_wanted(column.name()));
    if let Some(column) = columns.iter().find(|column| !is_readable(column)) {
        return Err(file.bad(unfit(column.name())));
    } else if columns.is_empty() {
        return Err(file.bad("it has no columns to read"));
    }
    let zones =
        Zones::of_file(reader.metadata().file_metadata(), is_wanted).map_err(|cause| file.bad(cause))?;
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
                        value(field, name, column, zones.member(name), input)
                            .ok_or_else(|| place.bad(unfit(name)))?,
                    ))
                });
                values.chain(ignored.iter().map(|column| Ok((column.name().into(), Value::Null)))).collect()
            });
        Some(row.map(|row| (place, row)))
    })))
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

fn value(field: &Field, name: &str, column: &Type, zones: &Zones, input: &Input) -> Option<Value> {
    // Data frames write NaN where they have no value.
    let float = |value: f64| {
        if value.is_nan() { Some(Value::Null) } else { Number::from_f64(value).map(Value::Number) }
    };
    let time = |since_epoch| zones.write(since_epoch).map(Value::String);
    let time_of_day =
        |since: SignedDuration| Some(civil::Time::midnight().checked_add(since).ok()?.to_string().into());
    let logical = || innermost(column).get_basic_info().logical_type_ref();
    match field {
        Field::Null => Some(Value::Null),
        Field::Bool(value) => Some((*value).into()),
        Field::Byte(value) => Some((*value).into()),
        Field::Short(value) => Some((*value).into()),
        Field::Int(value) => Some((*value).into()),
        // The reader gives times in nanoseconds, which pandas writes, as plain numbers.
        Field::Long(count) => match logical() {
            Some(LogicalType::Timestamp(kind)) => time(match kind.unit {
                TimeUnit::MILLIS => SignedDuration::from_millis(*count),
                TimeUnit::MICROS => SignedDuration::from_micros(*count),
                TimeUnit::NANOS => SignedDuration::from_nanos(*count),
            }),
            Some(LogicalType::Time(_)) => time_of_day(SignedDuration::from_nanos(*count)),
            _ => Some((*count).into()),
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
            let digits = digits.trim_end_matches('.');
            let is_name = value::is_name(name, digits, input);
            Some(
                value::exact_number(digits).filter(|_| !is_name).map_or_else(|| digits.into(), Value::Number),
            )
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
            let member = |(name, field): (&String, _)| {
                let member = members.iter().find(|member| member.name() == name)?;
                Some((name.clone(), value(field, name, member, zones.member(name), input)?))
            };
            row.get_column_iter().map(member).collect::<Option<Map<_, _>>>().map(Value::Object)
        }
        Field::ListInternal(list) => {
            list.elements().iter().map(|element| value(element, name, column, zones, input)).collect()
        }
        Field::MapInternal(map) => (map.entries().iter())
            .map(|(key, field)| {
                let key = value(key, name, column, zones, input)?.as_str()?.to_owned();
                // A map's values are fields, and so are no vector's numbers.
                let field = value(field, &key, innermost(column), zones, input)?;
                Some((key, field))
            })
            .collect(),
    }
}
