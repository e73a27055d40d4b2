//! What only the copy of Arrow's schema in a Parquet file says about its columns.

use arrow_ipc::{Field, Type};
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::{basic::Type as Physical, schema::types::Type as Stored};

use super::{of_foreign_type, times::Times};

/// Extension types whose stored values mean what they seem to. A period of pandas, say, is stored as a bare count.
const PLAIN_EXTENSIONS: [&str; 5] = [
    "arrow.fixed_shape_tensor",
    "arrow.json",
    "arrow.uuid",
    "datasets.features.features.Array",
    "ray.data.arrow_tensor",
];

/// The times of the wanted columns. It refuses a column whose values would be misread.
pub fn read(encoded: &str, stored: &Stored, is_wanted: impl Fn(&str) -> bool) -> Result<Times, String> {
    let damaged = "the file is damaged: its Arrow schema can't be read";
    let bytes = BASE64_STANDARD.decode(encoded).map_err(|_| damaged)?;
    // The message follows its length, and in all but old files a marker before that.
    let message = bytes.strip_prefix(&[0xff; 4]).unwrap_or(&bytes).get(4..).ok_or(damaged)?;
    let schema = arrow_ipc::root_as_message(message).ok().and_then(|it| it.header_as_schema());
    let columns = schema.ok_or(damaged)?.fields().into_iter().flatten();
    if let Some(column) = first_unlike(columns.clone().collect(), stored) {
        return Err(format!("the file is damaged: its two schemas differ on the name or type of `{column}`"));
    }
    let wanted = columns.filter(|column| is_wanted(name(column)));
    let members = wanted.map(|column| Ok((name(&column).into(), times(column, name(&column))?)));
    Ok(Times { members: members.collect::<Result<_, String>>()?, ..Times::default() })
}

fn name<'a>(field: &Field<'a>) -> &'a str {
    field.name().unwrap_or_default()
}

/// No checksum covers a file's schema, but Arrow's repeats it. One with other columns was left by an earlier writer.
fn first_unlike<'a>(fields: Vec<Field>, group: &'a Stored) -> Option<&'a str> {
    let members = Some(group.get_fields()).filter(|it| it.len() == fields.len())?;
    fields.iter().zip(members).find_map(|(field, member)| {
        let physical = member.is_primitive().then(|| member.get_physical_type());
        let is_alike = match (field.type_type(), physical) {
            (Type::Int, Some(it)) => [Physical::INT32, Physical::INT64].contains(&it),
            (Type::FloatingPoint, Some(it)) => {
                [Physical::FLOAT, Physical::DOUBLE, Physical::FIXED_LEN_BYTE_ARRAY].contains(&it)
            }
            (Type::Bool, Some(it)) => it == Physical::BOOLEAN,
            (Type::Struct_, None) => {
                first_unlike(field.children().into_iter().flatten().collect(), member).is_none()
            }
            _ => true,
        };
        (!is_alike || name(field) != member.name()).then(|| member.name())
    })
}

/// `field` is the column itself, or lies within it.
fn times(field: Field, column: &str) -> Result<Times, String> {
    let mut entries = field.custom_metadata().into_iter().flatten();
    let extension =
        entries.find(|entry| entry.key() == Some("ARROW:extension:name")).and_then(|it| it.value());
    if let Some(kind) = extension.filter(|kind| !PLAIN_EXTENSIONS.iter().any(|plain| kind.starts_with(plain)))
    {
        return Err(of_foreign_type(column, kind));
    }
    let mut children = field.children().into_iter().flatten();
    let inner = match field.type_type() {
        Type::Duration => return Err(of_foreign_type(column, "duration")),
        Type::Timestamp | Type::Date | Type::Time => {
            return Times::in_zone(field.type_as_timestamp().and_then(|it| it.timezone()));
        }
        Type::Struct_ => {
            let members = children.map(|child| Ok((name(&child).into(), times(child, column)?)));
            return Ok(Times { members: members.collect::<Result<_, String>>()?, ..Times::default() });
        }
        // Its one child has the members key and value.
        Type::Map => children.flat_map(|entry| entry.children()).flatten().next_back(),
        _ => children.next_back(),
    };
    inner.map_or_else(|| Ok(Times::default()), |inner| times(inner, column))
}
