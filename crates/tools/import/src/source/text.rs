//! Text, PDF and Word files, each one filing. Its id is its path below the folder that was named, and its title its name.

use std::{
    io::Read,
    path::{Path, PathBuf},
};

use tidemark_core::limits::MAX_TEXT_BYTES;
use walkdir::{DirEntry, WalkDir};

use super::{Rows, compression::plain_name, decode, format_of, is_document, is_html, open};
use crate::{BadInput, Format, Input, Place, filing::Row, options::Markup};

/// The files that are not hidden, in one fixed order.
fn walk(root: &Path) -> impl Iterator<Item = walkdir::Result<DirEntry>> {
    let is_shown =
        |entry: &DirEntry| entry.depth() == 0 || !entry.file_name().as_encoded_bytes().starts_with(b".");
    let entries =
        WalkDir::new(root).follow_links(true).sort_by_file_name().into_iter().filter_entry(is_shown);
    entries.filter(|entry| !entry.as_ref().is_ok_and(|entry| !entry.file_type().is_file()))
}

fn is_wanted(entry: &DirEntry, input: &Input) -> bool {
    // A folder may hold each filing both as text and as a web page.
    let own_format =
        format_of(entry.path()).filter(|_| !is_html(entry.path()) || input.markup == Some(Markup::Html));
    entry.depth() == 0 || (input.format.or(own_format) == Some(Format::Text) && !is_stand_in(entry.path()))
}

/// Whether it is a PDF or Word file whose text lies beside it, or the lock that Word puts beside an open file.
fn is_stand_in(path: &Path) -> bool {
    let is_lock = path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"~$"));
    is_document(path)
        && (is_lock || path.with_extension("txt").exists() || path.with_added_extension("txt").exists())
}

/// The input's PDF and Word files.
pub fn document_files(input: &Input) -> Vec<PathBuf> {
    let roots = input.files.iter().filter(|root| input.format_of(root) == Some(Format::Text));
    let entries = roots.flat_map(|root| walk(root)).flatten();
    entries
        .filter(|entry| is_document(entry.path()) && is_wanted(entry, input))
        .map(DirEntry::into_path)
        .collect()
}

/// How many files in the input's folders are not read.
pub fn other_files(input: &Input) -> u64 {
    let roots = input.files.iter().filter(|_| input.piped.is_none());
    roots.flat_map(|root| walk(root)).flatten().filter(|entry| !is_wanted(entry, input)).count() as u64
}

pub fn rows<'a>(root: &'a Path, input: &'a Input) -> Rows<'a> {
    Box::new(walk(root).filter_map(move |entry| match entry {
        Ok(entry) if is_document(entry.path()) && !input.documents.has(entry.path()) => None,
        Ok(entry) => is_wanted(&entry, input).then(|| row(root, &entry, input)),
        Err(error) => Some(Err(Place::file(root).bad(error))),
    }))
}

fn row(root: &Path, entry: &DirEntry, input: &Input) -> Result<(Place, Row), BadInput> {
    let place = Place::file(entry.path());
    let below = entry.path().strip_prefix(root).ok().filter(|_| entry.depth() > 0);
    let id = below
        .unwrap_or(Path::new(entry.file_name()))
        .to_str()
        .ok_or_else(|| place.bad("its name is not UTF-8"))?;
    let id = plain_name(id);
    let title = Path::new(id).file_stem().unwrap_or_default().to_string_lossy();

    let text = if is_document(entry.path()) { String::new() } else { plain_text(&place)? };
    let row = vec![
        (input.id_column.clone().unwrap_or("id".into()), format!("{}{id}", input.id_prefix).into()),
        (input.text_column.last().cloned().unwrap_or_default(), text.into()),
        ("title".into(), title.into()),
    ];
    Ok((place, row))
}

fn plain_text(place: &Place) -> Result<String, BadInput> {
    let mut bytes = Vec::new();
    open(place)?.take(MAX_TEXT_BYTES as u64 + 1).read_to_end(&mut bytes).map_err(|error| place.bad(error))?;
    if bytes.len() > MAX_TEXT_BYTES {
        return Err(place.bad(format_args!("the text has more than the limit of {MAX_TEXT_BYTES} bytes")));
    } else if crate::documents::is_document(&bytes) {
        return Err(place.bad("it is not plain text; a PDF or Word file's name must end in .pdf or .docx"));
    }
    Ok(decode(&bytes).map_err(|cause| place.bad(cause))?.trim().replace("\r\n", "\n").replace('\r', "\n"))
}
