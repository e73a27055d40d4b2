//! The value that a CSV cell stands for.
//!
//! A filter compares numbers with numbers and text with text, by bytes. So a date or a number in a local
//! spelling would be stored without complaint and then fall outside every range. Those are refused instead.

use jiff::civil::Date;
use serde_json::{Number, Value};

use crate::{Input, error::excerpt, options::CellKind};

const MONTHS: [&str; 12] =
    ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];

pub fn value(column: &str, cell: &str, delimiter: u8, input: &Input) -> Result<Value, String> {
    let text = cell.trim();
    if input.is_text(column) {
        return Ok(text.into());
    } else if text.is_empty() {
        return Ok(Value::Null);
    } else if input.is_id(column) || ["revision", "vector", "tokens", "fields"].contains(&column) {
        return Ok(text.into());
    }
    let unclear = |what: &str| {
        Err(format!("`{column}` is {}, {what}, or keep it with --type {column}=text", excerpt(text)))
    };
    match input.types.iter().rfind(|given| given.column == column).map(|given| &given.kind) {
        Some(CellKind::Text) => Ok(text.into()),
        Some(CellKind::Number) => {
            number(text).map_or_else(|| unclear("which is no number; mend it"), |it| Ok(it.into()))
        }
        Some(CellKind::List) => Ok(text.split(';').map(str::trim).filter(|item| !item.is_empty()).collect()),
        Some(CellKind::Date(format)) => match Date::strptime(format, text) {
            Ok(date) => Ok(date.to_string().into()),
            Err(_) => unclear(&format!("which is no date of the form {format}; mend it")),
        },
        None if is_local_date(text) => {
            unclear(&format!("a date that is not YYYY-MM-DD; give its form, as in --type {column}=%m/%d/%Y"))
        }
        None if is_day_count(column, text) => {
            unclear("a spreadsheet's count of days; save the column as dates")
        }
        None if is_local_number(text) => unclear("a number with a comma or spaces; write it as 1234.5"),
        // Where cells are parted by semicolons, the comma is the decimal mark and the point parts thousands.
        None if delimiter == b';'
            && number(text).is_some()
            && text.split_once('.').is_some_and(|(_, rest)| rest.len() == 3) =>
        {
            unclear(&format!("whose point may part thousands; if not, give --type {column}=number"))
        }
        None if text.eq_ignore_ascii_case("true") => Ok(true.into()),
        None if text.eq_ignore_ascii_case("false") => Ok(false.into()),
        None => Ok(number(text).map_or_else(|| text.into(), Value::Number)),
    }
}

/// Leading zeros, a letter or more digits than a number can keep make it a code, which stays text.
fn number(text: &str) -> Option<Number> {
    let number: Number = text.parse().ok().filter(|_| !text.contains(['e', 'E']))?;
    (!number.is_f64() || text.contains('.')).then_some(number)
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn is_local_date(text: &str) -> bool {
    let is_month = |part: &str| {
        part.len() <= 9
            && part.get(..3).is_some_and(|start| MONTHS.contains(&start.to_ascii_lowercase().as_str()))
    };
    let is_day = |part: &str| part.len() <= 2 && part.parse().is_ok_and(|day: u8| (1..=31).contains(&day));
    let is_year = |part: &str| is_digits(part) && [2, 4].contains(&part.len());
    let mut parts =
        text.split(['/', '.', '-', ' ', ',']).filter(|part| !part.is_empty() && !part.contains(':'));
    let is_iso = text.get(..10).is_some_and(|start| start.parse::<Date>().is_ok());
    let (Some(a), Some(b), Some(c), None | Some("AM" | "PM")) =
        (parts.next(), parts.next(), parts.next(), parts.next())
    else {
        return false;
    };
    let is_day_or_month = |part| is_day(part) || is_month(part);
    !is_iso && is_day_or_month(b) && ((is_day_or_month(a) && is_year(c)) || (is_year(a) && is_day(c)))
}

/// A spreadsheet saves a date that has lost its format as the days since 1900.
fn is_day_count(column: &str, text: &str) -> bool {
    let is_for_dates = column.split([' ', '_', '-']).any(|word| ["date", "filed", "decided"].contains(&word));
    is_for_dates && text.len() == 5 && is_digits(text)
}

fn is_local_number(text: &str) -> bool {
    const MARKS: [char; 4] = [',', '\'', '\u{a0}', '\u{202f}'];
    text.contains(MARKS)
        && text.trim_start_matches('-').split(|c| c == '.' || MARKS.contains(&c)).all(is_digits)
}
