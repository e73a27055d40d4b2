//! A Parquet value as JSON, unless the file has lost what a filter would need of it.

use jiff::{SignedDuration, Span, civil};
use parquet::{
    basic::{ConvertedType, LogicalType, TimeUnit},
    record::Field,
    schema::types::Type,
};
use serde_json::{Number, Value};

use super::{times::Times, unfit};
use crate::{
    Input,
    options::column_name,
    source::{decode, jsonl},
    value,
};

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

pub fn value(
    field: &Field,
    name: &str,
    column: &Type,
    times: &Times,
    input: &Input,
) -> Result<Value, String> {
    // A value that is picked gets its field's type by its whole path.
    let name_of = |key: &str| {
        let path = column_name(&format!("{name}.{key}"));
        if input.is_picked(&path) { path } else { key.into() }
    };
    match field {
        Field::Group(row) => (row.get_column_iter())
            .map(|(key, field)| {
                let mut members = column.is_group().then(|| column.get_fields()).into_iter().flatten();
                let member = members.find(|member| member.name() == key).ok_or_else(|| unfit(name))?;
                Ok((key.clone(), value(field, &name_of(key), member, times.member(key), input)?))
            })
            .collect(),
        Field::ListInternal(list) => {
            let column = Some(element_of(column)).filter(|it| it.is_group()).unwrap_or(column);
            list.elements().iter().map(|element| value(element, name, column, times, input)).collect()
        }
        Field::MapInternal(map) => (map.entries().iter())
            .map(|(key, field)| {
                let key =
                    value(key, name, column, times, input)?.as_str().ok_or_else(|| unfit(name))?.to_owned();
                // A map's values are fields, and so are no vector's numbers.
                let field = value(field, &name_of(&key), element_of(column), times, input)?;
                Ok((key, field))
            })
            .collect(),
        _ => {
            let value = single(field, name, column, times, input).ok_or_else(|| unfit(name))?;
            let doubt = doubt(field, &value, name, column, times, input);
            doubt.map(|doubt| format!("`{name}` is {value}, {doubt}")).map_or(Ok(value), Err)
        }
    }
}

/// Why a single value may not be the one that was saved, with the remedy.
fn doubt(
    field: &Field,
    value: &Value,
    name: &str,
    column: &Type,
    times: &Times,
    input: &Input,
) -> Option<String> {
    let has_lost_digits = |bits: u32, digits: u32| {
        let number = value.as_f64().unwrap_or(0.0).abs();
        (name.eq_ignore_ascii_case("revision") || input.names_of(name).any(value::is_for_names))
            && (number >= f64::from(1 << bits)
                || (number.fract() != 0.0 && number.to_string().len() as u32 > digits + 1))
    };
    let too_long = || "which has more digits than its float can hold; save the column as text".into();
    match field {
        _ if ["vector", "tokens"].contains(&name) || input.is_member_ignored(name) => None,
        Field::Float(_) => has_lost_digits(f32::MANTISSA_DIGITS, f32::DIGITS).then(too_long),
        Field::Float16(_) => has_lost_digits(11, 3).then(too_long),
        Field::Decimal(_) => {
            let digits = value.as_str().filter(|it| it.ends_with('0') && input.kind(name).is_none())?;
            (value::is_name(name, digits, input) && !input.is_null(digits)).then(|| {
                format!(
                    "whose last zeros may be its column's padding; give --type {name}=number if they are, or --type \
                     {name}=text if they are part of it"
                )
            })
        }
        // Midnight in UTC is how a date is kept.
        _ if is_instant(field, column, times) && times.zone.is_none() && input.time_zone.is_none() => {
            value.as_str()?.contains('T').then(|| {
                "a time in UTC, and the file does not say in which zone its day counts; give --time-zone, such as \
                 America/New_York or UTC"
                    .into()
            })
        }
        _ => None,
    }
}

/// Whether it is a time in UTC, and not one on a local clock.
fn is_instant(field: &Field, column: &Type, times: &Times) -> bool {
    let is_time = matches!(field, Field::TimestampMillis(_) | Field::TimestampMicros(_));
    match innermost(column).get_basic_info().logical_type_ref() {
        Some(LogicalType::Timestamp(kind)) => {
            kind.is_adjusted_to_u_t_c && (is_time || matches!(field, Field::Long(_)))
        }
        // The old type INT96 does not say, but Arrow's schema gives every instant a zone.
        _ => is_time && (times.zone.is_some() || !times.are_declared),
    }
}

fn single(field: &Field, name: &str, column: &Type, times: &Times, input: &Input) -> Option<Value> {
    // Data frames write NaN where they have no value.
    let float = |value: f64| {
        if value.is_nan() { Some(Value::Null) } else { Number::from_f64(value).map(Value::Number) }
    };
    let time = |since_epoch| {
        times
            .write(since_epoch, input.time_zone.as_ref().filter(|_| is_instant(field, column, times)))
            .map(Value::String)
    };
    let time_of_day =
        |since: SignedDuration| Some(civil::Time::midnight().checked_add(since).ok()?.to_string().into());
    let logical = || innermost(column).get_basic_info().logical_type_ref();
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
        Field::Float(value) if column.is_primitive() && value.fract() != 0.0 => {
            float(value.to_string().parse().ok()?)
        }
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
        Field::Group(_) | Field::ListInternal(_) | Field::MapInternal(_) => None,
    }
}
