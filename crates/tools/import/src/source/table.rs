//! CSV, with the delimiter under which the header has an id column.

use std::{collections::HashSet, iter};

use serde_json::Value;
use tidemark_core::spelling::is_digits;

use super::{
    Rows, escapes, open,
    records::{Record, Records},
};
use crate::{
    BadInput, Input, Place,
    error::excerpt,
    filing::Row,
    options::{CellKind, column_name},
    value,
};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// Files with these are often written with no quoting at all.
const RARE_DELIMITERS: [u8; 2] = *b"\t|";
const SUM_LABELS: [&str; 4] = ["total", "totals", "subtotal", "sum"];
const QUOTES_ADVICE: &str =
    "Give --quotes none if quotes in this file are plain text, or --quotes double if they enclose cells";
const BACKSLASHES_ADVICE: &str = "Give --backslashes escape if the file is a database's dump, which writes a line break \
                                  as \\n, with --quotes double if cells stand in quotes; or --backslashes plain if \
                                  backslashes are part of the text";

pub fn rows<'a>(file: Place, input: &'a Input) -> Result<Rows<'a>, BadInput> {
    let (mut no_id, mut unreadable) = (None, None);
    for delimiter in DELIMITERS {
        let mut records = Records::new(file.clone(), open(&file)?, delimiter, input)?;
        let header = match records.next() {
            None => return Ok(Box::new(iter::empty())),
            Some(Ok(header)) => header,
            // Quoted names can't be read with the wrong delimiter.
            Some(Err(bad)) => {
                unreadable.get_or_insert(bad);
                continue;
            }
        };
        let names: Vec<_> = header.cells.iter().map(|name| column_name(name)).collect();
        if let Some(id_column) = names.iter().position(|name| input.is_id(name)) {
            let is_settled = input.stated_quotes().is_some() || !header.quoted.is_empty();
            let quoting = Quoting { delimiter, columns: names.len(), id_column, is_settled, doubtful: None };
            return Ok(Box::new(Table { input, names, records, quoting }));
        }
        no_id.get_or_insert_with(|| {
            header.place.bad(format_args!(
                "the header {} has no id column; remove any lines above the header, or give --id-column",
                excerpt(&header.cells.join(","))
            ))
        });
    }
    Err(no_id.or(unreadable).expect("a delimiter was tried"))
}

struct Table<'a> {
    input: &'a Input,
    names: Vec<String>,
    records: Records,
    quoting: Quoting,
}

impl Iterator for Table<'_> {
    type Item = Result<(Place, Row), BadInput>;

    fn next(&mut self) -> Option<Self::Item> {
        let Some(record) = self.records.next() else { return self.quoting.finish().map(Err) };
        Some(record.and_then(|record| {
            if self.input.stated_quotes().is_none() {
                self.quoting.check(&record)?;
            }
            if self.input.backslashes.is_none() {
                check_backslashes(&self.names, &record, self.quoting.delimiter, self.input)?;
            }
            let row = row(&self.names, record.cells, self.quoting.delimiter, self.input);
            Ok((record.place.clone(), row.map_err(|cause| record.place.bad(cause))?))
        }))
    }
}

/// Refuses a file that is as sound with its quotes as text as with them around cells. Files with tabs or bars are
/// often written with no quoting at all, and a paragraph of a filing may well begin and end with a quote.
struct Quoting {
    delimiter: u8,
    columns: usize,
    id_column: usize,
    /// Whether the file has shown that it quotes its cells.
    is_settled: bool,
    /// The first row that the two readings differ on.
    doubtful: Option<Place>,
}

impl Quoting {
    fn check(&mut self, record: &Record) -> Result<(), BadInput> {
        if record.quoted.is_empty() {
            return Ok(());
        }
        let (delimiter, is_rare) = (char::from(self.delimiter), RARE_DELIMITERS.contains(&self.delimiter));
        let spans_lines = record.cells.iter().any(|cell| cell.contains('\n'));
        if !is_rare && !spans_lines {
            return Ok(());
        }
        let written = record.cells.join(&delimiter.to_string());
        let lines = || written.split('\n').filter(|line| !line.trim().is_empty());
        let are_rows = lines().all(|line| line.split(delimiter).count() == self.columns);
        // Prose has commas too, so there each line must also begin with an id like the first.
        let shape =
            |line: &str| line.split(delimiter).next().unwrap_or_default().replace(char::is_numeric, "");
        let are_alike = || lines().all(|line| shape(line) == shape(&written) && !line.starts_with(delimiter));
        if are_rows && lines().count() > 1 && (is_rare || are_alike()) {
            let cause = "a quoted cell of this row runs over lines that look like rows of their own";
            return Err(record.place.bad(format_args!("{cause}. {QUOTES_ADVICE}")));
        }
        self.is_settled |= record.doubles_a_quote || record.quoted.contains(&self.id_column) || !are_rows;
        if is_rare {
            self.doubtful.get_or_insert_with(|| record.place.clone());
        }
        Ok(())
    }

    fn finish(&mut self) -> Option<BadInput> {
        let place = self.doubtful.take().filter(|_| !self.is_settled)?;
        Some(place.bad(format_args!("a cell stands in quotes that may be part of its text. {QUOTES_ADVICE}")))
    }
}

fn row(names: &[String], cells: Vec<String>, delimiter: u8, input: &Input) -> Result<Row, String> {
    let named = names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
    if cells.len() < named || cells.iter().skip(names.len()).any(|cell| !cell.trim().is_empty()) {
        let (found, wanted) = (cells.len(), names.len());
        return Err(format!(
            "the row has {found} cells and the header {wanted}; put quotes around cells that hold the delimiter"
        ));
    }
    if is_header(names, &cells, input) {
        return Err(
            "the row repeats the header; remove it, or import the rows below it as a file of their own"
                .into(),
        );
    }
    if is_sum(names, &cells, input) {
        return Err("the row is a spreadsheet's total, not a filing; remove it".into());
    }
    // A column with no name is padding, or a data frame's row numbers.
    for (place, cell) in cells.iter().map(|cell| cell.trim()).enumerate().take(names.len()) {
        let is_row_number = place == 0 && is_digits(cell);
        if names[place].is_empty() && !cell.is_empty() && !is_row_number {
            let (number, cell) = (place + 1, excerpt(cell));
            return Err(format!(
                "column {number} holds {cell}, and has no name; name it in the header, or remove it"
            ));
        }
    }
    let value = |name: &str, cell: String| match input.is_ignored(name) {
        true => Ok(Value::Null),
        false => value::of_cell(name, &cell, delimiter, input),
    };
    let named = names.iter().zip(cells).filter(|(name, _)| !name.is_empty());
    named.map(|(name, cell)| Ok((name.clone(), value(name, cell)?))).collect()
}

/// Refuses a row that would be another one if the file were a database's dump.
fn check_backslashes(
    names: &[String],
    record: &Record,
    delimiter: u8,
    input: &Input,
) -> Result<(), BadInput> {
    for (place, (name, cell)) in names.iter().zip(&record.cells).enumerate() {
        let may_go_on = cell.ends_with('\\') && record.quoted.binary_search(&place).is_err();
        // JSON has escapes of its own, whose backslashes a dump would double.
        let is_read_as_json = || {
            let may_be_json = name == "fields" || matches!(input.kind(name), Some(CellKind::List(_)));
            may_be_json && !cell.contains(r"\\") && is_json(cell)
        };
        let is_dropped = || input.is_ignored(name) || (input.is_null(cell) && !input.is_text(name));
        if may_go_on || (escapes::may_be_in(cell, delimiter) && !is_dropped() && !is_read_as_json()) {
            let cause = format!("`{name}` has a backslash that may be an escape. {BACKSLASHES_ADVICE}");
            return Err(record.place.bad(cause));
        }
    }
    Ok(())
}

/// Whether the row has the names of the id's column and of most others, in any order, as where files were joined.
fn is_header(names: &[String], cells: &[String], input: &Input) -> bool {
    let longest = names.iter().map(String::len).max().unwrap_or(0);
    let written = || cells.iter().filter(|cell| cell.trim().len() <= longest).map(|cell| column_name(cell));
    written().any(|cell| input.is_id(&cell)) && {
        let (written, named) =
            (HashSet::<_>::from_iter(written()), names.iter().filter(|name| !name.is_empty()));
        2 * named.clone().filter(|name| written.contains(*name)).count() > named.count()
    }
}

fn is_json(cell: &str) -> bool {
    serde_json::from_str::<Value>(cell).is_ok_and(|it| it.is_object() || it.is_array())
}

/// Whether the id is a label such as `Total` or `ca1 Total`, with at most a count where the text should be.
fn is_sum(names: &[String], cells: &[String], input: &Input) -> bool {
    let columns = || names.iter().zip(cells.iter().map(|cell| cell.trim()));
    let is_label = |cell: &str| {
        let word = cell.trim_end_matches(':').rsplit(' ').next().unwrap_or_default();
        SUM_LABELS.iter().any(|label| word.eq_ignore_ascii_case(label))
    };
    let is_content = |name: &str| input.is_text(name) || ["vector", "tokens"].contains(&name);
    columns().any(|(name, cell)| input.is_id(name) && is_label(cell))
        && columns().all(|(name, cell)| !is_content(name) || cell.bytes().all(|byte| byte.is_ascii_digit()))
}
