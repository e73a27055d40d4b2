//! The value that a field is stored with. Every format passes the same checks.
//!
//! A date or a number in a local spelling would be stored without complaint, and then fall outside every range.
//! Those are refused, until an option says how to read them.

use std::slice;

use jiff::{fmt::strtime::BrokenDownTime, tz::TimeZone};
use serde_json::{Number, Value};
use tidemark_core::spelling::{self, is_digits, is_numeral};

use crate::{
    Input,
    error::excerpt,
    lists,
    options::{CellKind, ListSyntax},
    source::markup,
};

/// Words that name a column of dates.
const DATE_WORDS: [&str; 6] = ["date", "filed", "decided", "argued", "datefiled", "datedecided"];
/// Words that name a column of quantities, in which 12.50 means 12.5.
const QUANTITY_WORDS: [&str; 12] =
    ["amount", "award", "cost", "costs", "damages", "fee", "fees", "fine", "price", "rate", "score", "total"];
const ROUNDED: &str = "which a spreadsheet may have rounded; write it in full";

fn is_named(column: &str, words: &[&str]) -> bool {
    column
        .split(|c: char| !c.is_alphabetic())
        .any(|word| words.iter().any(|it| it.eq_ignore_ascii_case(word)))
}

/// The word that says what a column holds: `fee` in `filing_fee`, and `filed` in `filed_on`.
fn last_word(column: &str) -> &str {
    let is_telling = |word: &&str| !["", "on", "at"].iter().any(|it| it.eq_ignore_ascii_case(word));
    column.rsplit(|c: char| !c.is_alphabetic()).find(is_telling).unwrap_or_default()
}

/// Whether its name says that it holds dates, as `filed_on`, `FiledOn` and `DateTerminated` do.
fn is_for_dates(column: &str) -> bool {
    let name = column.to_ascii_lowercase();
    let word = last_word(&name);
    let stem = word.strip_suffix("on").or(word.strip_suffix("at")).unwrap_or(word);
    // Such as `date_terminated`, but not `date_note`.
    let is_of_event = name.starts_with("date") && word.ends_with("ed");
    is_of_event || DATE_WORDS.contains(&stem)
}

/// Whether it is a year, a month or a day in ISO's form, with at most a time that can be read.
fn is_date(text: &str) -> bool {
    spelling::days(text).is_some() && !spelling::has_other_time(text)
}

/// Whether the column's values name something, so that their spelling matters and their size does not.
pub fn is_for_dockets(column: &str) -> bool {
    is_named(column, &["docket", "docketnumber", "dockets"])
}

/// Whether the column holds dockets, or other names that may look like a quantity or a date, as `1,539` does.
pub fn is_for_names(column: &str) -> bool {
    let name: String =
        column.chars().filter(|it| it.is_alphabetic()).map(|it| it.to_ascii_lowercase()).collect();
    let stem = ["numbers", "number", "num", "nos", "no", "id"].iter().find_map(|end| name.strip_suffix(end));
    ["docket", "dockets", "citation"].iter().any(|it| stem.unwrap_or(&name).ends_with(it))
        || stem.is_some_and(|stem| {
            ["appeal", "case", "cause", "file", "index", "matter", "patent"].contains(&stem)
        })
}

/// Whether a numeral with decimals is a docket's name. A data frame writes 12345 as 12345.0 once its column has a gap.
fn is_decimal_docket(column: &str, numeral: &str, input: &Input) -> bool {
    input.names_of(column).any(is_for_dockets)
        && numeral.split_once('.').is_some_and(|(_, decimals)| decimals != "0")
}

/// Whether what a file writes as a number names something, and so must keep its spelling as text.
pub fn is_name(column: &str, written: &str, input: &Input) -> bool {
    match input.kind(column) {
        _ if !written.contains(['.', 'e', 'E']) => false,
        _ if input.is_null(written) => true,
        Some(CellKind::Text | CellKind::List(_)) => true,
        _ => is_numeral(written) && is_decimal_docket(column, written, input),
    }
}

fn unclear(column: &str, text: &str, what: &str) -> String {
    format!("`{column}` is {}, {what}, or keep it with --type {column}=text", excerpt(text))
}

/// The type of a CSV cell, which says none itself. [`field`] checks it afterwards.
pub fn of_cell(column: &str, cell: &str, delimiter: u8, input: &Input) -> Result<Value, String> {
    let text = cell.trim();
    if input.is_text(column) {
        return Ok(text.into());
    } else if text.is_empty() {
        return Ok(Value::Null);
    } else if let Some(what) = foreign_syntax(column, text, input) {
        return Err(unclear(column, text, &what));
    } else if input.is_id(column)
        || input.is_null(text)
        || ["revision", "vector", "tokens", "fields"].contains(&column)
        || input.kind(column).is_some()
    {
        return Ok(text.into());
    } else if input.names_of(column).any(is_for_names)
        && (spelling::is_other_number(text) || spelling::is_other_date(text))
    {
        return Err(unclear(
            column,
            text,
            "which a spreadsheet may have rewritten as a number or a date; mend it",
        ));
    } else if let Ok(flag) = text.to_ascii_lowercase().parse::<bool>() {
        return Ok(flag.into());
    } else if let Some(has_all_digits) = scientific(text) {
        let number = text
            .parse::<Number>()
            .ok()
            .filter(|_| has_all_digits && !input.names_of(column).any(is_for_dockets));
        return number.map(Value::Number).ok_or_else(|| unclear(column, text, ROUNDED));
    }
    let Some(number) = exact_number(text) else { return Ok(text.into()) };
    let Some((_, decimals)) = text.split_once('.') else { return Ok(number.into()) };
    // Where cells are parted by semicolons, the comma is the decimal mark and the point parts thousands.
    if delimiter == b';' && decimals.len() == 3 {
        let advice = format!("whose point may part thousands; if not, give --type {column}=number");
        return Err(unclear(column, text, &advice));
    }
    // As a number, section 1.10 would become section 1.1.
    let loses_zero = decimals.ends_with('0') && !decimals.trim_matches('0').is_empty();
    let is_name = is_decimal_docket(column, text, input)
        || (loses_zero && !input.names_of(column).any(|it| is_named(it, &QUANTITY_WORDS)));
    Ok(if is_name { text.into() } else { number.into() })
}

fn advice_on_list(column: &str, text: &str) -> String {
    let kind = if lists::items(text, ListSyntax::Usual).is_some() { "list" } else { "bracketed-list" };
    format!("which may be a list in brackets; read it with --type {column}={kind}")
}

/// What a cell is, if another program has written its own syntax into it, which would be stored as part of the value.
fn foreign_syntax(column: &str, text: &str, input: &Input) -> Option<String> {
    let is_open = input.kind(column).is_none() && !input.is_null(text);
    let is_within = |start, end| text.strip_prefix(start).is_some_and(|rest: &str| rest.ends_with(end));
    if !is_open || ["vector", "tokens"].contains(&column) {
        None
    } else if !input.is_id(column) && column != "fields" && lists::within_brackets(text).is_some() {
        Some(advice_on_list(column, text))
    } else if input.is_prose(column) {
        None
    } else if let Some(whole) = text.strip_suffix(".0").filter(|it| input.is_id(column) && is_digits(it)) {
        Some(format!("as a data frame writes a whole number; write it as {whole}"))
    } else if is_within("'", "'") || is_within("=\"", "\"") {
        Some("whose quotes may not be part of the value; remove them".into())
    } else {
        (text == "\\N").then(|| "a database's sign for no value; name it in --null".into())
    }
}

/// The date in ISO's form, with its time and offset if the format has them. Also its year.
fn parse_date(format: &str, text: &str) -> Option<(String, i16)> {
    let parsed = BrokenDownTime::parse(format, text).ok()?;
    let date = parsed.to_date().ok()?;
    let iso = match (parsed.hour(), parsed.offset()) {
        (Some(_), None) if parsed.iana_time_zone().is_some() => {
            // Where clocks change, a time may be missing or come twice.
            let zone = TimeZone::get(parsed.iana_time_zone()?).ok()?;
            let time = zone.to_ambiguous_zoned(parsed.to_datetime().ok()?).unambiguous().ok()?;
            format!("{}{}", time.datetime(), time.strftime("%:z"))
        }
        (None, _) => date.to_string(),
        (Some(_), None) => parsed.to_datetime().ok()?.to_string(),
        (Some(_), Some(_)) => format!("{}{}", parsed.to_datetime().ok()?, parsed.to_string("%:z").ok()?),
    };
    Some((iso, date.year()))
}

/// For a number such as `1.2505E+03`, whether all the digits of its whole part are written.
fn scientific(text: &str) -> Option<bool> {
    let (digits, exponent) = text.split_once(['e', 'E'])?;
    // Without a sign, as in 24E113, it is a code.
    let exponent: i64 =
        exponent.parse().ok().filter(|_| exponent.starts_with(['+', '-']) && is_numeral(digits))?;
    Some(digits.split_once('.').map_or(0, |(_, decimals)| decimals.len() as i64) >= exponent)
}

/// Refuses Excel's escape for a line end, such as `_x000D_`, which some readers of its files leave in a cell.
/// One that stands as a word within a line is only spoken of.
pub fn check_line_ends(column: &str, text: &str, kind: Option<&CellKind>) -> Result<(), String> {
    let escape = text.match_indices("_x000").find_map(|(at, _)| {
        let [.., b'A'..=b'D' | b'a'..=b'd', b'_'] = text.as_bytes().get(at..at + 7)? else { return None };
        let (before, after) = (&text[..at], &text[at + 7..]);
        let is_word = before.ends_with([' ', '"', '\'', '`', '(', '“'])
            && after.starts_with([' ', '"', '\'', '`', ')', '”', ',', '.', ';']);
        (!is_word).then_some(&text[at..at + 7])
    });
    match escape.filter(|_| !matches!(kind, Some(CellKind::Text))) {
        Some(escape) => Err(format!(
            "`{column}` has {escape}, which is Excel's escape for a line end; remove it, or keep it with --type \
             {column}=text"
        )),
        None => Ok(()),
    }
}

/// Refuses an id that other rows may have been given too, so that one filing would replace another.
pub fn check_id(column: &str, id: &str, input: &Input) -> Result<(), String> {
    let id = id.trim();
    check_line_ends(column, id, input.kind(column))?;
    if matches!(input.kind(column), Some(CellKind::Text)) {
        Ok(())
    } else if is_placeholder(id) {
        Err(unclear(column, id, "which stands for no value; give the row an id"))
    } else if scientific(id) == Some(false) {
        Err(unclear(column, id, ROUNDED))
    } else {
        Ok(())
    }
}

/// Whether it is what people and programs write where they have no value.
pub fn is_placeholder(text: &str) -> bool {
    ["n/a", "na", "n.a.", "#n/a", "nan", "nat", "null", "none", "\\n", "-", "--", "?", "unknown", "tbd"]
        .iter()
        .any(|it| it.eq_ignore_ascii_case(text))
}

/// The number of a numeral, unless it has leading zeros or more digits than a number can keep.
pub fn exact_number(text: &str) -> Option<Number> {
    let number: Number = is_numeral(text).then(|| text.parse().ok())??;
    let shortest = if text.contains('.') { text.trim_end_matches('0').trim_end_matches('.') } else { text };
    let is_whole = !number.is_f64();
    let is_kept = || text.contains('.') && number.as_f64().is_some_and(|it| it.to_string() == shortest);
    (is_whole || is_kept()).then_some(number)
}

/// A field as it is stored. Null is no value.
pub fn field(column: &str, kind: Option<&CellKind>, value: Value, input: &Input) -> Result<Value, String> {
    renamed_field(column, column, kind, value, input)
}

/// The same for one that is picked from `path`. Either name may say what it holds.
pub fn renamed_field(
    column: &str,
    path: &str,
    kind: Option<&CellKind>,
    value: Value,
    input: &Input,
) -> Result<Value, String> {
    let is_called = |test: fn(&str) -> bool| test(column) || (path != column && test(path));
    let local_date = |text: &str| {
        let advice = match spelling::has_other_time(text) {
            true => format!(
                "whose time is not HH:MM:SS; give its form, as in --type '{column}=%Y-%m-%d %I:%M %p'"
            ),
            false => format!("a date that is not YYYY-MM-DD; give its form, as in --type {column}=%m/%d/%Y"),
        };
        Err(unclear(column, text, &advice))
    };
    let mut texts =
        value.as_array().map_or(slice::from_ref(&value), Vec::as_slice).iter().filter_map(Value::as_str);
    texts.try_for_each(|text| check_line_ends(column, text, kind))?;
    let item = |item: &str| match item.trim() {
        item if input.is_null(item) => Ok(Value::Null),
        item if spelling::is_other_date(item) => local_date(item),
        item => Ok(item.into()),
    };
    // A text column that is kept as a field has been converted already.
    let is_kept = input.text_column.iter().any(|it| it == column)
        || (input.markup.is_none() && matches!(kind, Some(CellKind::Text)));
    let plain = |text: &str| match is_kept {
        true => Ok(text.trim().to_owned()),
        false => {
            markup::converted(column, text, input).map(|plain| plain.unwrap_or_else(|| text.trim().into()))
        }
    };
    let written = match &value {
        Value::String(text) if input.is_null(text.trim()) => return Ok(Value::Null),
        Value::String(text) => plain(text)?,
        Value::Array(elements) => {
            let element = |element: &Value| match kind {
                Some(CellKind::List(_)) => {
                    element.as_str().map_or_else(|| Ok(element.clone()), |it| item(&plain(it)?))
                }
                _ => renamed_field(column, path, kind, element.clone(), input),
            };
            let elements: Vec<_> = elements.iter().map(element).collect::<Result<_, _>>()?;
            return Ok(elements.into_iter().filter(|element| !element.is_null()).collect());
        }
        Value::Null | Value::Object(_) => return Ok(value),
        other => other.to_string(),
    };
    let unclear = |what: &str| Err(unclear(column, &written, what));
    let has_digit = value.is_string() && written.contains(|c: char| c.is_ascii_digit());
    match kind {
        _ if input.is_null(&written) => Ok(Value::Null),
        None if is_called(is_for_names) && has_lost_digits(&value) => {
            unclear("which has more digits than a float can hold; save the column as text")
        }
        Some(CellKind::Text) => Ok(written.into()),
        Some(_) if written.is_empty() => Ok(Value::Null),
        Some(CellKind::Number) if value.is_number() => Ok(value),
        Some(CellKind::Number) => match exact_number(&written) {
            Some(number) => Ok(number.into()),
            None => unclear("which is no number that can be kept exactly; mend it, name it in --null"),
        },
        Some(&CellKind::List(syntax)) => {
            let Some(items) = lists::items(&written, syntax) else {
                return unclear(&match syntax {
                    ListSyntax::Bracketed => {
                        "a list in another form; write it as a JSON array of strings".into()
                    }
                    _ => format!(
                        "which may be a list in another form; give --type {column}=bracketed-list if it is, --type \
                         {column}=plain-list if the brackets are part of an item"
                    ),
                });
            };
            let items = items.iter().filter(|it| !it.trim().is_empty());
            items.map(|it| item(it)).filter(|it| it != &Ok(Value::Null)).collect()
        }
        Some(CellKind::Date(format)) => match parse_date(format, &written) {
            Some((iso, 1000..)) => Ok(iso.into()),
            Some(_) => unclear("whose year does not say its century; write it with four digits"),
            None if is_date(&written) => Ok(written.into()),
            None => unclear(&format!("which is no date of the form {format}; mend it, name it in --null")),
        },
        None if !input.is_text(column) && lists::is_printed(&written) => {
            unclear(&advice_on_list(column, &written))
        }
        None if input.is_prose(column) || is_for_names(column) => {
            Ok(if value.is_string() { written.into() } else { value })
        }
        None if spelling::is_other_date(&written) => local_date(&written),
        None if spelling::is_other_number(&written) => {
            unclear("a number with a comma, a unit or spaces; write it as 1234.5")
        }
        None if is_called(|it| {
            (is_named(it, &DATE_WORDS) || is_for_dates(it)) && !is_named(it, &["by", "id"])
        }) && is_counted_date(&written) =>
        {
            unclear(&format!(
                "a spreadsheet's count of days, or another date with no clear form; save the column as dates, give its \
             form, as in --type {column}=%Y%m%d"
            ))
        }
        None if is_date(&written) && value.is_string() => Ok(written.into()),
        // Whatever its spelling, it is not in the one form that filters read.
        None if has_digit && is_called(is_for_dates) => local_date(&written),
        None if has_digit
            && is_called(|it| is_named(last_word(it), &QUANTITY_WORDS))
            && !is_numeral(&written) =>
        {
            unclear("which is no plain number; write it as 1234.5")
        }
        None => Ok(if value.is_string() { written.into() } else { value }),
    }
}

/// Whether it is a float too large for every whole number to have its own. A data frame makes floats of a column with a gap.
fn has_lost_digits(value: &Value) -> bool {
    value.is_f64() && value.as_f64().is_some_and(|it| it.abs() >= (1_u64 << f64::MANTISSA_DIGITS) as f64)
}

/// Whether it is a date that has lost its form: days since 1900, seconds since 1970, `20190402` or `4/2019`.
fn is_counted_date(text: &str) -> bool {
    let is_count =
        is_numeral(text) && text.trim_start_matches('-').split('.').next().is_some_and(|it| it.len() > 4);
    let is_month = text.split_once(['/', '-']).is_some_and(|(a, b)| is_digits(a) && is_digits(b));
    is_count || (is_month && spelling::days(text).is_none())
}
