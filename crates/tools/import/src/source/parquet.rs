//! Parquet.

use std::fs::File;

use jiff::{Span, Timestamp, civil};
use parquet::{
    basic::{LogicalType, TimeUnit},
    file::reader::{FileReader, SerializedFileReader},
    record::{Field, reader::RowIter},
};
use serde_json::{Number, Value};

use super::{Rows, decode};
use crate::{BadInput, Input, Place, options::column_name};

/// Rows decoded ahead in each column. A row may be megabytes long.
const ROWS_AHEAD: usize = 64;

pub fn rows<'a>(file: Place, input: &'a Input) -> Result<Rows<'a>, BadInput> {
    let opened = File::open(&file.file).map_err(|error| file.bad(error))?;
    let reader = SerializedFileReader::new(opened).map_err(|error| file.bad(error))?;
    // The reader gives times in nanoseconds, which pandas writes, as plain numbers.
    let in_nanoseconds =
        |kind: &LogicalType| matches!(kind, LogicalType::Timestamp(time) if time.unit == TimeUnit::NANOS);
    let columns = reader.metadata().file_metadata().schema_descr().columns().iter();
    let times = columns.filter(|column| column.logical_type_ref().is_some_and(in_nanoseconds));
    let times: Vec<_> = times.map(|column| column.name().to_owned()).collect();
    let rows = RowIter::from_file_into(Box::new(reader)).with_batch_size(ROWS_AHEAD).zip(1..);
    Ok(Box::new(rows.scan(false, move |is_damaged, (row, number)| {
        if *is_damaged {
            return None;
        }
        *is_damaged = row.is_err();
        let place = file.at("row", number);
        let row = row.map_err(|error| place.bad(error)).and_then(|row| {
            // Pandas saves its row numbers under the second name.
            let wanted =
                |name: &str| !input.is_ignored(&column_name(name)) && !name.starts_with("__index_level_");
            let columns = row.get_column_iter().filter(|(name, _)| wanted(name));
            columns
                .map(|(name, field)| match column_value(name, field, &times) {
                    Some(value) => Ok((name.clone(), value)),
                    None => Err(place.bad(format_args!(
                        "`{name}` is not finite, or of a type that has no place in a filing; see --ignore"
                    ))),
                })
                .collect()
        });
        Some(row.map(|row| (place, row)))
    })))
}

fn column_value(name: &String, field: &Field, nanosecond_times: &[String]) -> Option<Value> {
    match field {
        Field::Long(count) if nanosecond_times.contains(name) => value(&Field::TimestampMicros(count / 1000)),
        Field::Group(row) => {
            let member = |(name, field): (&String, _)| {
                Some((name.clone(), column_value(name, field, nanosecond_times)?))
            };
            row.get_column_iter().map(member).collect()
        }
        _ => value(field),
    }
}

fn value(field: &Field) -> Option<Value> {
    let float = |value: f64| Number::from_f64(value).map(Value::Number);
    // Data frames keep dates as midnights. Written as dates, they fall inside ranges that end on their day.
    let time = |time: Timestamp| Some(time.to_string().trim_end_matches("T00:00:00Z").into());
    match field {
        Field::Null => Some(Value::Null),
        Field::Bool(value) => Some((*value).into()),
        Field::Byte(value) => Some((*value).into()),
        Field::Short(value) => Some((*value).into()),
        Field::Int(value) => Some((*value).into()),
        Field::Long(value) => Some((*value).into()),
        Field::UByte(value) => Some((*value).into()),
        Field::UShort(value) => Some((*value).into()),
        Field::UInt(value) => Some((*value).into()),
        Field::ULong(value) => Some((*value).into()),
        Field::Float16(value) => float(value.to_f64()),
        Field::Float(value) => float((*value).into()),
        Field::Double(value) => float(*value),
        Field::Decimal(_) => float(field.to_string().parse().ok()?),
        Field::Str(text) => Some(text.as_str().into()),
        Field::Bytes(bytes) => Some(decode(bytes.data()).ok()?.into()),
        Field::Date(days) => Some(
            civil::date(1970, 1, 1).checked_add(Span::new().try_days(*days).ok()?).ok()?.to_string().into(),
        ),
        Field::TimestampMillis(count) => time(Timestamp::from_millisecond(*count).ok()?),
        Field::TimestampMicros(count) => time(Timestamp::from_microsecond(*count).ok()?),
        Field::ListInternal(list) => list.elements().iter().map(value).collect(),
        Field::MapInternal(map) => map
            .entries()
            .iter()
            .map(|(name, field)| Some((value(name)?.as_str()?.to_owned(), value(field)?)))
            .collect(),
        _ => None,
    }
}
