//! Splits CSV into records, strictly.
//!
//! The usual readers take any bytes, so a stray quote silently joins rows or drops characters. This one refuses a
//! quote that is out of place, and says of each record how it was quoted, so that a doubtful file can be refused.

use std::io::{BufRead, Read};

use super::{MAX_ROW_BYTES, Reader, damaged, decode, escapes};
use crate::{
    BadInput, Input, Place,
    options::{Backslashes, Quotes},
};

const BACKSLASH_ADVICE: &str = "a backslash stands before a quote. If the file writes inner quotes as \\\", give \
                                --quotes backslash; if the backslash is part of the text, give --quotes double";

const SPACE_ADVICE: &str = "a space stands before a cell's opening quote. Give --quotes double if the quotes enclose \
                            the cell, or --quotes none if quotes in this file are plain text";

pub struct Record {
    pub place: Place,
    pub cells: Vec<String>,
    /// The places of the cells that stood in quotes.
    pub quoted: Vec<usize>,
    pub doubles_a_quote: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    CellStart,
    Bare,
    Quoted,
    /// After a quote in a quoted cell: its end, or the first of two.
    AfterQuote,
}

/// The records that are not blank. After an error there are no more.
pub struct Records {
    file: Place,
    bytes: Option<Reader>,
    delimiter: u8,
    quotes: Option<Quotes>,
    is_dump: bool,
    line: u64,
    after_return: bool,
}

impl Records {
    pub fn new(file: Place, mut reader: Reader, delimiter: u8, input: &Input) -> Result<Self, BadInput> {
        let mark = "\u{feff}".as_bytes();
        if reader.fill_buf().map_err(|error| file.bad(damaged(error)))?.starts_with(mark) {
            reader.consume(mark.len());
        }
        let (quotes, is_dump) = (input.stated_quotes(), input.backslashes == Some(Backslashes::Escape));
        Ok(Self { file, bytes: Some(reader), delimiter, quotes, is_dump, line: 1, after_return: false })
    }

    /// The next byte, with every kind of line end as a line feed.
    fn byte(&mut self) -> Result<Option<u8>, String> {
        loop {
            let byte = self.bytes.as_mut().and_then(|reader| reader.bytes().next()).transpose();
            let byte = byte.map_err(damaged)?;
            match (std::mem::replace(&mut self.after_return, byte == Some(b'\r')), byte) {
                (true, Some(b'\n')) => {}
                (_, Some(b'\r' | b'\n')) => {
                    self.line += 1;
                    return Ok(Some(b'\n'));
                }
                _ => return Ok(byte),
            }
        }
    }

    /// Moves the buffered bytes before the next one with a meaning into a cell, and counts them.
    fn copy_plain(&mut self, cell: &mut Vec<u8>) -> u64 {
        let Some(reader) = self.bytes.as_mut().filter(|_| !self.after_return) else { return 0 };
        let is_plain = |byte: &&u8| !matches!(byte, b'"' | b'\\' | b'\n' | b'\r') && **byte != self.delimiter;
        let length = reader.buffer().iter().take_while(is_plain).count();
        cell.extend_from_slice(&reader.buffer()[..length]);
        reader.consume(length);
        length as u64
    }

    /// Fills in a record, and says whether the file goes on.
    fn read(&mut self, record: &mut Record) -> Result<bool, String> {
        let (mut state, mut cell, mut length) = (State::CellStart, Vec::new(), 0);
        let (is_backslash, is_unstated) = (self.quotes == Some(Quotes::Backslash), self.quotes.is_none());
        // Whether the previous byte was a backslash that no other has escaped, and whether any quote followed one.
        let (mut after_backslash, mut has_escape) = (false, false);
        let advice = |has_escape: bool, cause: &str| match has_escape && is_unstated {
            true => BACKSLASH_ADVICE.to_owned(),
            false => format!("{cause}. Mend it, or give --quotes none if quotes in this file are plain text"),
        };
        loop {
            if matches!(state, State::Bare | State::Quoted) && !after_backslash {
                length += self.copy_plain(&mut cell);
            }
            let byte = self.byte()?;
            length += 1;
            if length > MAX_ROW_BYTES {
                return Err("the row is longer than 64 MiB; is a quote left open?".into());
            }
            let is_escaped = std::mem::replace(&mut after_backslash, byte == Some(b'\\'));
            has_escape |= is_escaped && byte == Some(b'"');
            match (state, byte) {
                // What a dump escapes ends nothing. The pair is read once its cell is whole.
                (State::Quoted | State::Bare, Some(byte)) if is_escaped && self.is_dump => {
                    cell.push(byte);
                    after_backslash = false;
                }
                (State::Quoted, Some(byte @ (b'"' | b'\\'))) | (State::Bare, Some(byte @ b'"'))
                    if is_escaped && is_backslash =>
                {
                    cell.pop();
                    cell.push(byte);
                    after_backslash = false;
                }
                (State::Quoted, Some(b'"')) => state = State::AfterQuote,
                (State::Quoted, Some(byte)) => cell.push(byte),
                (State::Quoted, None) => {
                    return Err(advice(has_escape, "a quote in this row is never closed"));
                }
                (_, end) if end.is_none_or(|byte| byte == b'\n' || byte == self.delimiter) => {
                    if state == State::AfterQuote && is_unstated && cell.ends_with(b"\\") {
                        return Err(BACKSLASH_ADVICE.into());
                    }
                    record.cells.push(match self.is_dump {
                        true => escapes::unescaped(decode(&cell)?, self.delimiter),
                        false => decode(&cell)?.into(),
                    });
                    cell.clear();
                    state = State::CellStart;
                    if end != Some(self.delimiter) {
                        return Ok(end.is_some());
                    }
                }
                (State::CellStart | State::Bare, Some(b'"'))
                    if self.quotes != Some(Quotes::None) && cell.iter().rev().all(|&byte| byte == b' ') =>
                {
                    if is_unstated && !cell.is_empty() {
                        return Err(SPACE_ADVICE.into());
                    }
                    cell.clear();
                    state = State::Quoted;
                    record.quoted.push(record.cells.len());
                }
                (State::AfterQuote, Some(b'"')) if !is_backslash => {
                    cell.push(b'"');
                    (state, record.doubles_a_quote) = (State::Quoted, true);
                }
                (State::AfterQuote, _) => {
                    decode(&cell)?;
                    let cause = format!(
                        "a quoted cell of this row ends on line {}, and text follows it; a quote is left open, or \
                         one inside the cell is not doubled",
                        self.line
                    );
                    return Err(advice(has_escape, &cause));
                }
                (State::Bare, Some(b'"')) if is_escaped && is_unstated => return Err(BACKSLASH_ADVICE.into()),
                (_, byte) => {
                    cell.extend(byte);
                    state = State::Bare;
                }
            }
        }
    }
}

impl Iterator for Records {
    type Item = Result<Record, BadInput>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.bytes.is_some() {
            let place = self.file.at("line", self.line);
            let mut record = Record { place, cells: Vec::new(), quoted: Vec::new(), doubles_a_quote: false };
            let read = self.read(&mut record);
            if read != Ok(true) {
                self.bytes = None;
            }
            match read {
                Err(cause) => return Some(Err(record.place.bad(cause))),
                Ok(_) if record.cells.iter().all(|cell| cell.trim().is_empty()) => {}
                Ok(_) => return Some(Ok(record)),
            }
        }
        None
    }
}
