//! CSV, with the delimiter under which the header has an id column.

use std::{
    cell::Cell,
    io::{self, Read},
    rc::Rc,
};

use csv::{ByteRecord, ReaderBuilder};

use super::{MAX_ROW_BYTES, Rows, cell, decode, open};
use crate::{BadInput, Input, Place, error::excerpt, filing::Row, options::column_name};

const DELIMITERS: [u8; 4] = *b",;\t|";
const SUM_LABELS: [&str; 4] = ["total", "totals", "subtotal", "sum"];
/// Read after the file. A quote that is never closed swallows it, and would otherwise go unnoticed.
const LAST_LINE: &str = "\n\u{1}end\u{1}";

pub fn rows<'a>(file: Place, input: &'a Input) -> Result<Rows<'a>, BadInput> {
    let mut first_try = None;
    for delimiter in DELIMITERS {
        let mut lines = Lines::open(&file, delimiter)?;
        let Some(header) = lines.next() else { return Ok(Box::new(std::iter::empty())) };
        let (place, header) = header?;
        let names: Vec<_> = header.iter().map(|name| column_name(name)).collect();
        if names.iter().any(|name| input.is_id(name)) {
            return Ok(Box::new(lines.map(move |line| {
                let (place, cells) = line?;
                let row = row(&names, cells, delimiter, input).map_err(|cause| place.bad(cause))?;
                Ok((place, row))
            })));
        }
        first_try.get_or_insert_with(|| {
            place.bad(format_args!(
                "the header {} has no id column; remove any lines above the header, or give --id-column",
                excerpt(&header.join(","))
            ))
        });
    }
    Err(first_try.expect("a delimiter was tried"))
}

fn row(names: &[String], cells: Vec<String>, delimiter: u8, input: &Input) -> Result<Row, String> {
    let named = names.iter().rposition(|name| !name.is_empty()).map_or(0, |last| last + 1);
    if cells.len() < named || cells.iter().skip(names.len()).any(|cell| !cell.trim().is_empty()) {
        let (found, wanted) = (cells.len(), names.len());
        return Err(format!(
            "the row has {found} cells and the header {wanted}; put quotes around cells that hold the delimiter"
        ));
    }
    if names
        .iter()
        .zip(&cells)
        .all(|(name, cell)| name.len() >= cell.trim().len() && *name == column_name(cell))
    {
        return Err("the row repeats the header; remove it".into());
    }
    if is_sum(names, &cells, input) {
        return Err("the row is a spreadsheet's total, not a filing; remove it".into());
    }
    // A column with no name is padding, or a data frame's row numbers.
    let wanted = names.iter().zip(cells).filter(|(name, _)| !name.is_empty() && !input.is_ignored(name));
    wanted.map(|(name, cell)| Ok((name.clone(), cell::value(name, &cell, delimiter, input)?))).collect()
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

/// The rows that are not blank.
struct Lines {
    file: Place,
    reader: Option<csv::Reader<Box<dyn Read>>>,
    record: ByteRecord,
    allowance: Rc<Cell<u64>>,
}

impl Lines {
    fn open(file: &Place, delimiter: u8) -> Result<Self, BadInput> {
        let allowance = Rc::new(Cell::new(0));
        let bytes = Source {
            after_return: false,
            inner: open(file)?.chain(LAST_LINE.as_bytes()),
            allowance: allowance.clone(),
        };
        let reader = ReaderBuilder::new()
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true)
            .from_reader(Box::new(bytes) as Box<dyn Read>);
        Ok(Self { file: file.clone(), reader: Some(reader), record: ByteRecord::new(), allowance })
    }
}

impl Iterator for Lines {
    type Item = Result<(Place, Vec<String>), BadInput>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut reader = self.reader.take()?;
        loop {
            self.allowance.set(MAX_ROW_BYTES);
            let read = reader.read_byte_record(&mut self.record);
            let bytes = self.record.as_slice();
            let is_open = bytes.ends_with(LAST_LINE.as_bytes());
            // Counted back from the row's end, since the reader's own start is that of any blank lines before it.
            let line_ends = bytes.iter().filter(|&&byte| byte == b'\n').count() + usize::from(!is_open);
            let place =
                self.file.at("line", reader.position().line().saturating_sub(line_ends as u64).max(1));
            match read {
                Err(error) => return Some(Err(place.bad(error))),
                Ok(_) if is_open => {
                    return Some(Err(place.bad("a quote in this row is never closed")));
                }
                Ok(more) if !more || bytes == LAST_LINE.trim_start().as_bytes() => return None,
                Ok(_) if bytes.trim_ascii().is_empty() => continue,
                Ok(_) => {}
            }
            let cells = self.record.iter().map(|cell| decode(cell).map(String::from));
            let cells = cells.collect::<Result<_, _>>().map_err(|cause| place.bad(cause));
            self.reader = cells.is_ok().then_some(reader);
            return Some(cells.map(|cells| (place, cells)));
        }
    }
}

/// Makes every line end a line feed, and fails once one row has used up its allowance.
struct Source<R> {
    inner: R,
    allowance: Rc<Cell<u64>>,
    after_return: bool,
}

impl<R: Read> Read for Source<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.inner.read(buffer)?;
        let left = self.allowance.get().checked_sub(length as u64);
        let too_long = || io::Error::other("the row is longer than 64 MiB; is a quote left open?");
        self.allowance.set(left.ok_or_else(too_long)?);
        let mut kept = 0;
        for place in 0..length {
            let byte = buffer[place];
            buffer[kept] = if byte == b'\r' { b'\n' } else { byte };
            kept += usize::from(!(self.after_return && byte == b'\n'));
            self.after_return = byte == b'\r';
        }
        if kept == 0 && length > 0 { self.read(buffer) } else { Ok(kept) }
    }
}
