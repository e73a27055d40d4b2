//! Picks a row's text and fields out of nested values, and out of several columns of which any may be filled.
//!
//! A *source* is one or more paths with `|` between them, of which the first that has a value counts. A *path* is a column
//! and then keys, with dots between them, and goes through every element of a list. So `casebody.opinions.text|plain_text`
//! is the texts of all a case's opinions, or its plain text if it has none. Paths that go through the same list are chosen
//! between in each element. A value counts only if something is left of it once it is read.

use std::collections::BTreeSet;

use serde_json::{Map, Value};

use crate::{
    Input,
    error::excerpt,
    filing::{Row, members_of_fields},
    options::column_name,
    source::markup,
    value,
};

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

/// Takes a path and a value at it, and says whether that held anything.
type Take<'t, 'a> = &'t mut dyn FnMut(&str, &'a Value) -> Result<bool, String>;

/// A path on its way into a row.
struct Path<'a> {
    whole: &'a str,
    rest: &'a str,
}

/// Offers the values of each path in turn, until one has held anything. Says whether one did.
fn first_filled<'a>(
    entries: &[(String, &'a Value)],
    paths: &[Path],
    take: Take<'_, 'a>,
) -> Result<bool, String> {
    for first in 0..paths.len() {
        let mut is_filled = false;
        for (name, value) in entries {
            let rests = Vec::from_iter(
                paths[first..].iter().map_while(|path| Some(Path { rest: below(path.rest, name)?, ..*path })),
            );
            is_filled |= first_filled_within(value, &rests, take)?;
        }
        if is_filled {
            return Ok(true);
        }
    }
    Ok(false)
}

fn first_filled_within<'a>(value: &'a Value, paths: &[Path], take: Take<'_, 'a>) -> Result<bool, String> {
    let deeper = paths.split(|path| path.rest.is_empty()).next().unwrap_or_default();
    let is_filled = match value {
        _ if deeper.is_empty() => false,
        Value::Object(members) => first_filled(
            &Vec::from_iter(members.iter().map(|(name, it)| (column_name(name), it))),
            deeper,
            take,
        )?,
        Value::Array(elements) => {
            return elements
                .iter()
                .try_fold(false, |any, it| Ok(first_filled_within(it, paths, take)? || any));
        }
        _ => false,
    };
    Ok(is_filled || (deeper.len() < paths.len() && take(paths[deeper.len()].whole, value)?))
}

fn offer<'a>(row: &'a Row, source: &str, input: &Input, take: Take<'_, 'a>) -> Result<bool, String> {
    let columns = row.iter().map(|(name, value)| (column_name(name), value));
    let columns = Vec::from_iter(columns.filter(|(name, _)| !input.is_left_unread(name)));
    let paths = if has_column(row, source) { vec![source] } else { source.split('|').collect() };
    first_filled(&columns, &Vec::from_iter(paths.into_iter().map(|whole| Path { whole, rest: whole })), take)
}

/// A source's texts as plain paragraphs. Each is converted alone, since one may be markup and the next not.
fn text(row: &Row, source: &str, input: &Input) -> Result<String, String> {
    let mut parts = Vec::new();
    offer(row, source, input, &mut |_, value| {
        let before = parts.len();
        for part in elements(vec![value]).filter(|part| !part.is_null()) {
            let written = part.as_str().ok_or_else(|| {
                format!("`{source}` is not text; name the key that holds it, as in casebody.opinions.text")
            })?;
            let plain = markup::converted(source, written, input)?.unwrap_or_else(|| written.into());
            parts.extend((!plain.trim().is_empty() && !input.is_null(written.trim())).then_some(plain));
        }
        Ok(parts.len() > before)
    })?;
    Ok(parts.join("\n\n"))
}

/// Makes a column of each member of `fields` that `--fields` reads, and lets paths go into a cell's JSON.
pub fn lift_members(row: &mut Row, input: &Input) -> Result<(), String> {
    let has_text = input.text_column.iter().flat_map(|it| it.split('|')).any(|it| it.starts_with("fields."));
    let is_read = (has_text || !input.fields.is_empty()) && !input.is_ignored("fields");
    let Some(at) =
        row.iter().position(|(name, it)| is_read && column_name(name) == "fields" && !it.is_null())
    else {
        return Ok(());
    };
    let may_be_object =
        row[at].1.as_str().is_some_and(|it| it.trim_start().starts_with('{') && it.contains(':'));
    let is_picked_whole = input.names_of("fields").count() > 1 || input.is_text("fields");
    let members = match members_of_fields(row[at].1.clone(), input) {
        // It is an ordinary column.
        Err(_) if is_picked_whole || !may_be_object => return Ok(()),
        members => members?,
    };
    if !is_picked_whole {
        row[at].1 = members.clone().into();
    }
    for (name, value) in members.iter().filter(|(_, value)| !value.is_null()) {
        let column = column_name(name);
        if input.is_picked(&column) && !input.has_role(&column) && !input.is_member_ignored(&column) {
            row.retain(|(name, other)| {
                column_name(name) != column || !(other.is_null() || other == "" || other == value)
            });
            if has_column(row, &column) {
                return Err(format!(
                    "{} appears twice, as a column and with another value in `fields`; give --ignore fields.{column} to \
                     take the column, or name fields.{column} in --fields",
                    excerpt(name)
                ));
            }
            row.push((column, value.clone()));
        }
    }
    Ok(())
}

fn elements(values: Vec<&Value>) -> impl Iterator<Item = &Value> {
    values.into_iter().flat_map(|value| value.as_array().map_or(std::slice::from_ref(value), Vec::as_slice))
}

/// Gives the row a column for each source of its text and each of `--fields`, in place of those that they read.
/// The fields have the values that are to be stored. Also returns the sources of text that it has read, and so converted.
pub fn pick(mut row: Row, input: &Input) -> Result<(Row, Vec<&String>), String> {
    let mut picked = Row::new();
    let mut sources = Vec::new();
    for source in input.text_column.iter().filter(|it| it.contains(['.', '|']) && !has_column(&row, it)) {
        if row.iter().any(|(name, _)| reads(source, &column_name(name))) {
            picked.push((source.clone(), text(&row, source, input)?.into()));
        }
        sources.push(source);
    }
    for field in &input.fields {
        let mut values = Vec::new();
        offer(&row, &field.source, input, &mut |path, written| {
            let read =
                value::renamed_field(&field.name, path, input.kind_at(field, path), written.clone(), input)?;
            let is_filled = elements(vec![&read])
                .any(|it| !it.is_null() && it != "" && !it.as_object().is_some_and(Map::is_empty));
            values.extend(is_filled.then_some(read));
            Ok(is_filled)
        })?;
        let value = match values.len() {
            0 | 1 => values.pop().unwrap_or_default(),
            _ => elements(values.iter().collect()).cloned().collect(),
        };
        picked.push((field.name.clone(), value));
    }
    if !picked.is_empty() {
        if input.fields.is_empty() {
            check_beside_texts(&row, input)?;
        }
        let is_field =
            |column: &str| input.fields.is_empty() && !sources.iter().any(|source| reads(source, column));
        row.retain_mut(|(name, value)| {
            let column = column_name(name);
            if let ("fields", Value::Object(members), []) = (&*column, value, &*input.fields) {
                let is_text = |path: String| sources.iter().any(|source| reads(source, &path));
                members.retain(|name, _| !is_text(format!("fields.{}", column_name(name))));
                return true;
            }
            is_field(&column) || input.has_role(&column)
        });
        row.append(&mut picked);
    }
    Ok((row, sources))
}

/// Whether a text is read from a column, or from a member of `fields`, that the path goes into.
fn is_beside_text(path: &str, input: &Input) -> bool {
    let mut holders = path.match_indices('.').map(|(end, _)| &path[..end]).filter(|&it| it != "fields");
    holders.any(|holder| input.text_column.iter().any(|source| reads(source, holder)))
}

/// Whether `--ignore` has a meaning for this path below a column.
pub fn can_be_left_out(path: &str, input: &Input) -> bool {
    let is_member = path.strip_prefix("fields.").is_some_and(|member| !member.contains('.'));
    let is_read = input.is_picked(path) || input.text_column.iter().any(|source| reads(source, path));
    !is_read && (is_member || is_beside_text(path, input))
}

/// Refuses the values that would be dropped with the column that a text is taken out of.
fn check_beside_texts(row: &Row, input: &Input) -> Result<(), String> {
    let mut unread = BTreeSet::new();
    for (name, value) in row.iter().filter(|(_, value)| value.is_object() || value.is_array()) {
        let column = column_name(name);
        if input.text_column.iter().any(|source| reads(source, &column)) {
            find_unread(&column, value, input, &mut unread);
        }
    }
    let Some(first) = unread.first() else { return Ok(()) };
    Err(format!(
        "`{first}` stands beside the text, and would be lost; name what to keep, as in --fields {}={first}, or give --ignore {}",
        first.rsplit('.').next().unwrap_or_default(),
        Vec::from_iter(unread.iter().take(20).cloned()).join(",")
    ))
}

fn find_unread(path: &str, value: &Value, input: &Input, unread: &mut BTreeSet<String>) {
    match value {
        _ if value.is_null() || value == "" || input.is_text(path) || input.is_ignored(path) => {}
        Value::Array(elements) => elements.iter().for_each(|it| find_unread(path, it, input, unread)),
        Value::Object(members) => {
            for (name, member) in members {
                find_unread(&format!("{path}.{}", column_name(name)), member, input, unread);
            }
        }
        _ => unread.extend(is_beside_text(path, input).then(|| path.into())),
    }
}
