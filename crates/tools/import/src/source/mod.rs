//! Reads each format into rows, one at a time.

mod compression;
mod decoding;
mod escapes;
mod folders;
mod jsonl;
pub mod markup;
#[cfg(feature = "parquet")]
mod parquet;
mod piped;
mod records;
mod table;
mod table_logs;
mod text;

use std::{
    fs::File,
    io::{self, BufReader, Read},
    iter,
    path::Path,
};

use tidemark_core::limits::MAX_BATCH_BYTES;
use tokio::sync::mpsc;

use self::folders::FolderColumns;
pub use self::{
    decoding::file_being_decoded,
    jsonl::parse_fields,
    piped::{Part, Parts},
    text::{document_files, other_files},
};
use crate::{
    BadInput, Filing, Format, Input, Place,
    filing::Row,
    options::{Backslashes, Quotes},
};

/// No larger row could be sent. It bounds the memory that a file with no line ends takes.
const MAX_ROW_BYTES: u64 = MAX_BATCH_BYTES as u64;

/// What one group may hold, apart from its last filing.
const GROUP_BYTES: usize = 16 << 20;
const GROUP_FILINGS: usize = 2000;

const BUFFER_BYTES: usize = 256 << 10;

type Reader = BufReader<Box<dyn Read>>;

/// After an error that leaves the rest of a file unreadable, it ends.
type Rows<'a> = Box<dyn Iterator<Item = Result<(Place, Row), BadInput>> + 'a>;

impl Input {
    /// Every filing, in the order of the files.
    pub fn filings(&self) -> impl Iterator<Item = Result<Filing, BadInput>> {
        self.files.iter().flat_map(move |path| {
            let is_whole_file = self.format_of(path) == Some(Format::Text);
            let rows = self.rows(path).unwrap_or_else(|bad| Box::new(iter::once(Err(bad))));
            rows.map(move |row| {
                let (place, row) = row?;
                // It is no markup, whatever signs it has.
                let text = self.documents.text(&place.file).transpose().map_err(|error| place.bad(error))?;
                let filing = Filing::new(row, self, place)?;
                Ok(Filing { is_whole_file, text: text.or(filing.text), ..filing })
            })
        })
    }

    /// The wanted filings, a few at a time, read on a thread of their own.
    pub(crate) fn groups(
        &self,
        is_wanted: impl Fn(&Self, &Filing) -> bool + Send + 'static,
    ) -> mpsc::Receiver<Result<Vec<Filing>, BadInput>> {
        let (input, (sender, groups)) = (self.clone(), mpsc::channel(1));
        tokio::task::spawn_blocking(move || {
            let wanted = |filing: &Result<_, _>| filing.as_ref().map_or(true, |it| is_wanted(&input, it));
            let mut filings = input.filings().filter(wanted).peekable();
            while filings.peek().is_some() {
                let mut bytes = 0;
                let group = iter::from_fn(|| {
                    let filing = filings.next_if(|_| bytes < GROUP_BYTES)?;
                    bytes += filing.as_ref().map_or(0, Filing::bytes);
                    Some(filing)
                });
                if sender.blocking_send(group.take(GROUP_FILINGS).collect()).is_err() {
                    return;
                }
            }
        });
        groups
    }

    /// Refuses an option that would have no effect on these files, and files that must not be read together.
    pub(crate) fn check_options(&self) -> Result<(), BadInput> {
        table_logs::check_together(&self.files)?;
        if let Some(field) = self.fields.iter().find(|field| self.has_role(&field.name)) {
            let cause = format!(
                "--fields names `{}`, which import reads anyway; leave it out, or give the field another name",
                field.name
            );
            return Err(Place::file(&self.files[0]).bad(cause));
        }
        // A file of no known format has its own fault.
        let formats: Option<Vec<_>> = self.files.iter().map(|path| self.format_of(path)).collect();
        let Some(formats) = formats else { return Ok(()) };
        let with_rows = formats.iter().position(|&format| format != Format::Text);
        let (file, cause) = match with_rows {
            Some(file) if !self.id_prefix.is_empty() => (
                file,
                "--id-prefix is only for text files, and this file's rows would keep their ids; write the prefix \
                 into those, and import the file without the option",
            ),
            None if self.id_column.is_some() => {
                (0, "--id-column is for files with rows, and a text file's id is its name; leave it out")
            }
            _ if self.replace && !formats.contains(&Format::Text) => (
                0,
                "--replace is for text files, and a row always replaces the filing with its id and revision; leave it out",
            ),
            _ if self.allow_gaps && !formats.contains(&Format::Text) => {
                (0, "--allow-gaps is for PDF and Word files, and there is none; leave it out")
            }
            _ if self.time_zone.is_some() && !formats.contains(&Format::Parquet) => {
                (0, "--time-zone is for Parquet, and no file is read as that; leave it out")
            }
            _ if self.exported && !formats.contains(&Format::Parquet) => {
                (0, "--exported is for Parquet, and no file is read as that; leave it out")
            }
            _ if self.quotes.is_some() && !formats.contains(&Format::Csv) => {
                (0, "--quotes is for CSV, and no file is read as that; leave it out, or give --format csv")
            }
            _ if self.backslashes.is_some() && !formats.contains(&Format::Csv) => (
                0,
                "--backslashes is for CSV, and no file is read as that; leave it out, or give --format csv",
            ),
            _ if self.backslashes == Some(Backslashes::Escape) && self.quotes == Some(Quotes::Backslash) => (
                0,
                "--backslashes escape can't be combined with --quotes backslash; give --quotes double if cells stand in quotes, and otherwise leave it out",
            ),
            _ => return Ok(()),
        };
        Err(Place::file(&self.files[file]).bad(cause))
    }

    fn format_of(&self, path: &Path) -> Option<Format> {
        match self.piped {
            Some(_) => Some(Format::Jsonl),
            None if path.is_dir() => Some(Format::Text),
            None => self.format.or(format_of(path)),
        }
    }

    fn rows<'a>(&'a self, path: &'a Path) -> Result<Rows<'a>, BadInput> {
        let place = Place::file(path);
        if let Some(part) = &self.piped {
            return Ok(jsonl::rows(
                BufReader::with_capacity(BUFFER_BYTES, Box::new(part.reader())),
                place,
                self,
            ));
        }
        let metadata = path.metadata().map_err(|error| place.bad(error))?;
        if !metadata.is_dir() && !metadata.is_file() {
            return Err(place.bad("the input is read twice, so it must be a file or a folder, not a pipe; - reads JSON Lines from one"));
        }
        if self.format_of(path) != Some(Format::Text) {
            table_logs::check(path)?;
        }
        let columns = FolderColumns::of(path, self.format_of(path))?;
        Ok(Box::new(self.rows_in_file(path)?.map(move |row| {
            let (place, mut row) = row?;
            columns.add_to(&mut row, self).map_err(|cause| place.bad(cause))?;
            Ok((place, row))
        })))
    }

    fn rows_in_file<'a>(&'a self, path: &'a Path) -> Result<Rows<'a>, BadInput> {
        let place = Place::file(path);
        match self.format_of(path) {
            Some(Format::Jsonl) => Ok(jsonl::rows(open(&place)?, place, self)),
            Some(Format::Csv) => table::rows(place, self),
            #[cfg(feature = "parquet")]
            Some(Format::Parquet) => parquet::rows(place, self),
            #[cfg(not(feature = "parquet"))]
            Some(Format::Parquet) => Err(place.bad("this tidemark was built without the `parquet` feature")),
            Some(Format::Text) => Ok(text::rows(path, self)),
            None => Err(place
                .bad("its name does not end in .jsonl, .csv, .tsv, .parquet, .pdf, .docx, .txt or .html; give --format")),
        }
    }
}

fn lower_case_name(path: &Path) -> String {
    path.file_name().unwrap_or_default().to_string_lossy().to_lowercase()
}

fn format_of(path: &Path) -> Option<Format> {
    match compression::plain_name(&lower_case_name(path)).rsplit_once('.')?.1 {
        "jsonl" | "ndjson" | "json" => Some(Format::Jsonl),
        "csv" | "tsv" => Some(Format::Csv),
        "parquet" => Some(Format::Parquet),
        "txt" | "md" => Some(Format::Text),
        _ => (is_html(path) || is_document(path)).then_some(Format::Text),
    }
}

fn is_html(path: &Path) -> bool {
    let name = lower_case_name(path);
    [".html", ".htm"].iter().any(|ending| compression::plain_name(&name).ends_with(ending))
}

fn is_document(path: &Path) -> bool {
    let name = lower_case_name(path);
    [".pdf", ".docx"].iter().any(|ending| compression::plain_name(&name).ends_with(ending))
}

pub fn open(place: &Place) -> Result<Reader, BadInput> {
    let file = File::open(&place.file).map_err(|error| place.bad(error))?;
    let bytes =
        compression::contents(file, &lower_case_name(&place.file)).map_err(|error| place.bad(error))?;
    Ok(BufReader::with_capacity(BUFFER_BYTES, bytes))
}

/// A reader must not be read after it has failed: a decoder may then report a clean end, or never return.
fn damaged(error: io::Error) -> String {
    format!("the file is damaged or cut short: {error}")
}

fn decode(bytes: &[u8]) -> Result<&str, String> {
    compression::check_plain(bytes)?;
    let text = str::from_utf8(bytes).map_err(|_| "it is not UTF-8 text; save the file as UTF-8")?;
    if bytes.contains(&0) {
        return Err("it holds a NUL byte, as UTF-16 and binary files do; save the file as UTF-8 text".into());
    }
    Ok(text.trim_start_matches('\u{feff}'))
}
