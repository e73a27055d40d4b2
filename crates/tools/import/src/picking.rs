//! Picks a row's text and fields out of nested values, and out of several columns of which any may be filled.
//!
//! A *source* is one or more paths with `|` between them, of which the first that has a value counts. A *path* is a column
//! and then keys, with dots between them, and goes through every element of a list. So `casebody.opinions.text|plain_text`
//! is the texts of all a case's opinions, or its plain text if it has none.

use serde_json::Value;

use crate::{Input, filing::Row, options::column_name};

/// Whether a source reads this column. A column's own name may have a dot or a bar.
pub fn reads(source: &str, column: &str) -> bool {
    source == column || source.split('|').any(|path| below(path, column).is_some())
}

/// What is left of a path after a name that it begins with.
fn below<'a>(path: &'a str, name: &str) -> Option<&'a str> {
    let rest = path.strip_prefix(name)?;
    if rest.is_empty() { Some(rest) } else { rest.strip_prefix('.') }
}

/// The values at a path among a row's columns or an object's members.
fn find<'a>(entries: &mut dyn Iterator<Item = (&'a String, &'a Value)>, path: &str) -> Vec<&'a Value> {
    entries
        .filter_map(|(name, value)| Some(within(value, below(path, &column_name(name))?)))
        .flatten()
        .collect()
}

fn within<'a>(value: &'a Value, path: &str) -> Vec<&'a Value> {
    match value {
        _ if path.is_empty() => vec![value],
        Value::Object(members) => find(&mut members.iter(), path),
        Value::Array(elements) => elements.iter().flat_map(|element| within(element, path)).collect(),
        _ => Vec::new(),
    }
}

fn find_in<'a>(row: &'a Row, path: &str) -> Vec<&'a Value> {
    find(&mut row.iter().map(|(name, value)| (name, value)), path)
}

pub fn has_column(row: &Row, column: &str) -> bool {
    row.iter().any(|(name, _)| column_name(name) == column)
}

/// Whether the row has the path, even with no value.
pub fn has_path(row: &Row, path: &str) -> bool {
    !find_in(row, path).is_empty()
}

/// The values of the first of a source's paths that has any.
fn first_filled<'a>(row: &'a Row, source: &str) -> Vec<&'a Value> {
    let is_filled = |value: &&Value| match value {
        Value::String(text) => !text.trim().is_empty(),
        Value::Array(elements) => !elements.is_empty(),
        other => !other.is_null(),
    };
    let mut each =
        source.split('|').map(|path| Vec::from_iter(find_in(row, path).into_iter().filter(is_filled)));
    each.find(|values| !values.is_empty()).unwrap_or_default()
}

fn elements(values: Vec<&Value>) -> impl Iterator<Item = &Value> {
    values.into_iter().flat_map(|value| value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice))
}

/// Gives the row a column for each source of its text and each of `--fields`, in place of those that they read.
pub fn pick(mut row: Row, input: &Input) -> Result<Row, String> {
    let mut picked = Row::new();
    let mut sources = Vec::new();
    for source in input.text_column.iter().filter(|it| it.contains(['.', '|']) && !has_column(&row, it)) {
        let parts: Option<Vec<_>> = elements(first_filled(&row, source)).map(Value::as_str).collect();
        let parts = parts.ok_or_else(|| {
            format!("`{source}` is not text; name the key that holds it, as in casebody.opinions.text")
        })?;
        if row.iter().any(|(name, _)| reads(source, &column_name(name))) {
            picked.push((source.clone(), parts.join("\n\n").into()));
        }
        sources.push(source);
    }
    for field in &input.fields {
        let value = match first_filled(&row, &field.source) {
            values if values.len() > 1 => elements(values).cloned().collect(),
            values => values.first().map_or(Value::Null, |&value| value.clone()),
        };
        picked.push((field.name.clone(), value));
    }
    if !picked.is_empty() {
        let is_field =
            |column: &str| input.fields.is_empty() && !sources.iter().any(|source| reads(source, column));
        row.retain(|(name, _)| {
            let column = column_name(name);
            is_field(&column) || input.has_role(&column)
        });
        row.append(&mut picked);
    }
    Ok(row)
}
