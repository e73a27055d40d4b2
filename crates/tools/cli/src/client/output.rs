//! Printing for people, or as JSON for programs.

use std::{
    fmt::Display,
    io::{self, IsTerminal, Write},
};

use anyhow::Result;
use comfy_table::{ContentArrangement, Table, presets};
use serde::Serialize;

#[derive(clap::Args)]
pub struct Format {
    /// Print JSON instead of a table
    #[arg(long, global = true)]
    pub json: bool,
}

impl Format {
    pub fn print<T: Serialize>(&self, value: &T, readable: impl FnOnce(&T) -> String) -> Result<()> {
        print(if self.json { serde_json::to_string_pretty(value)? } else { readable(value) })
    }
}

/// A reader that has gone, such as `head`, changes neither what a command does nor its exit status.
pub fn print(text: impl Display) -> Result<()> {
    unless_reader_has_gone(writeln!(io::stdout(), "{text}").map_err(Into::into))
}

/// Prints to standard error, which may be closed as well.
pub fn note(text: impl Display) {
    let _ = writeln!(io::stderr(), "{text}");
}

/// For the outcome of a step that only prints.
pub fn unless_reader_has_gone(printed: Result<()>) -> Result<()> {
    match printed {
        Err(error) if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) => Ok(()),
        printed => printed,
    }
}

/// Asks whether to go on, if a person is there to answer.
pub fn confirm(warning: impl Display) -> Result<bool> {
    if !io::stdin().is_terminal() {
        return Ok(true);
    }
    eprint!("{warning} Go on? [y/N] ");
    let answer = io::stdin().lines().next().transpose()?.unwrap_or_default().to_lowercase();
    Ok(["y", "yes"].contains(&answer.trim()))
}

/// Aligned columns. Cells may hold users' text, so none of it can act on the terminal.
pub fn table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table
        .load_preset(presets::NOTHING)
        .set_content_arrangement(ContentArrangement::Dynamic)
        .set_header(header);
    table.add_rows(rows.into_iter().map(|row| row.map(|cell| inert(&cell))));
    table.trim_fmt()
}

/// Text on one line, without control characters.
pub fn inert(text: &str) -> String {
    text.replace(char::is_control, " ")
}

/// Such as "1 filing" or "2 filings".
pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or("-".into(), |value| value.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_cannot_move_the_cursor_or_add_a_line() {
        assert_eq!(table(["id"], [["a\x1b[2J\nb".into()]]), " id\n a [2J b");
    }
}
