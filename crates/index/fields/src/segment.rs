//! The stored form of a segment's fields, read in place.

use std::ops::Range;

use bytes::Bytes;
use tidemark_segment::{Damaged, Sections};
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{U16, U32, U64},
};

use crate::known::KnownRows;

pub(crate) const ROWS: &str = "f.rows";
/// One [`FieldEntry`] a field, sorted by name.
pub(crate) const FIELDS: &str = "f.fields";
pub(crate) const NAMES: &str = "f.names";
/// One [`TermEntry`] a term, sorted within each field.
pub(crate) const TERMS: &str = "f.terms";
pub(crate) const TERM_BYTES: &str = "f.values";
/// Each field's column or row lists.
pub(crate) const DATA: &str = "f.data";

/// Where a field's parts end. They start where the previous field's do.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(crate) struct FieldEntry {
    pub name_end: U64,
    pub terms_end: U64,
    pub data_end: U64,
    /// Bytes a row in its column, or zero if it has row lists.
    pub width: u8,
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(crate) struct TermEntry {
    pub bytes_end: U64,
    /// How many rows have this term, summed with the field's earlier terms.
    pub rows_end: U32,
}

/// The fields of a segment's rows, arranged for filtering.
pub struct FieldsSegment {
    rows: u32,
    fields: Bytes,
    names: Bytes,
    terms: Bytes,
    term_bytes: Bytes,
    data: Bytes,
    pub(crate) known: KnownRows,
}

/// A column holds each row's place in the dictionary, or its largest value where the row lacks the field.
#[derive(Clone, Copy)]
pub(crate) enum Layout<'a> {
    Narrow(&'a [u8]),
    Wide(&'a [U16]),
    /// The rows of each term in turn.
    Lists(&'a [U32]),
}

#[derive(Clone, Copy)]
pub(crate) struct Field<'a> {
    pub place: usize,
    pub name: &'a [u8],
    pub layout: Layout<'a>,
    terms: &'a [TermEntry],
    first_byte: usize,
    term_bytes: &'a [u8],
}

fn entries<T: FromBytes + Immutable + Unaligned>(bytes: &[u8]) -> &[T] {
    <[T]>::ref_from_prefix(bytes).expect("any bytes begin with a slice").0
}

impl FieldsSegment {
    pub fn open(sections: &Sections) -> Result<Self, Damaged> {
        let segment = Self {
            rows: U32::read_from_bytes(&sections.get(ROWS)?).map_err(|_| Damaged::Malformed(ROWS))?.get(),
            fields: sections.get(FIELDS)?,
            names: sections.get(NAMES)?,
            terms: sections.get(TERMS)?,
            term_bytes: sections.get(TERM_BYTES)?,
            data: sections.get(DATA)?,
            known: KnownRows::default(),
        };
        let last = entries::<FieldEntry>(&segment.fields).last().copied().unwrap_or_default();
        let lengths = [segment.names.len(), entries::<TermEntry>(&segment.terms).len(), segment.data.len()];
        if [last.name_end, last.terms_end, last.data_end].map(|end| end.get() as usize) != lengths {
            return Err(Damaged::Malformed(FIELDS));
        }
        Ok(segment)
    }

    /// The name and size in bytes of each field.
    pub fn sizes(&self) -> impl Iterator<Item = (&[u8], usize)> {
        self.fields().map(|field| {
            let data = match field.layout {
                Layout::Narrow(column) => column.len(),
                Layout::Wide(column) => size_of_val(column),
                Layout::Lists(rows) => size_of_val(rows),
            };
            let values =
                field.terms.last().map_or(0, |last| last.bytes_end.get() as usize - field.first_byte);
            (field.name, data + values + size_of_val(field.terms))
        })
    }

    pub(crate) fn rows(&self) -> usize {
        self.rows as usize
    }

    pub(crate) fn fields(&self) -> impl Iterator<Item = Field<'_>> {
        (0..entries::<FieldEntry>(&self.fields).len()).map(|place| self.field_at(place))
    }

    pub(crate) fn field(&self, name: &str) -> Option<Field<'_>> {
        let count = entries::<FieldEntry>(&self.fields).len();
        let place = first_not(count, |place| self.field_at(place).name < name.as_bytes());
        (place < count).then(|| self.field_at(place)).filter(|field| field.name == name.as_bytes())
    }

    fn field_at(&self, place: usize) -> Field<'_> {
        let fields = entries::<FieldEntry>(&self.fields);
        let (before, entry) = (fields[..place].last().copied().unwrap_or_default(), fields[place]);
        let span = |end: fn(FieldEntry) -> U64| end(before).get() as usize..end(entry).get() as usize;
        let (data, own_terms) = (&self.data[span(|e| e.data_end)], span(|e| e.terms_end));
        let terms = entries::<TermEntry>(&self.terms);
        Field {
            place,
            name: &self.names[span(|e| e.name_end)],
            layout: match entry.width {
                1 => Layout::Narrow(data),
                2 => Layout::Wide(entries(data)),
                _ => Layout::Lists(entries(data)),
            },
            first_byte: terms[..own_terms.start].last().map_or(0, |term| term.bytes_end.get() as usize),
            terms: &terms[own_terms],
            term_bytes: &self.term_bytes,
        }
    }
}

impl<'a> Field<'a> {
    pub fn term_count(&self) -> usize {
        self.terms.len()
    }

    pub fn term(&self, place: usize) -> &'a [u8] {
        let start = self.terms[..place].last().map_or(self.first_byte, |term| term.bytes_end.get() as usize);
        &self.term_bytes[start..self.terms[place].bytes_end.get() as usize]
    }

    /// The place of the first term that `before` rejects.
    pub fn seek(&self, before: impl Fn(&[u8]) -> bool) -> usize {
        first_not(self.terms.len(), |place| before(self.term(place)))
    }

    /// Where these terms' rows lie in the field's lists. For a column, only its length has a meaning.
    pub fn span(&self, terms: &Range<usize>) -> Range<usize> {
        let end = |place: usize| self.terms[..place].last().map_or(0, |term| term.rows_end.get() as usize);
        end(terms.start)..end(terms.end)
    }

    /// Visits every (row, place of its term).
    pub fn for_each_value(&self, mut visit: impl FnMut(usize, usize)) {
        let mut present = |(row, term): (usize, usize)| {
            if term < self.terms.len() {
                visit(row, term);
            }
        };
        match self.layout {
            Layout::Narrow(codes) => codes.iter().map(|&code| code.into()).enumerate().for_each(present),
            Layout::Wide(codes) => codes.iter().map(|code| code.get().into()).enumerate().for_each(present),
            Layout::Lists(rows) => {
                for term in 0..self.terms.len() {
                    rows[self.span(&(term..term + 1))]
                        .iter()
                        .for_each(|row| present((row.get() as usize, term)));
                }
            }
        }
    }
}

/// Binary search of `0..count` for the first place that `before` rejects.
fn first_not(count: usize, before: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = (0, count);
    while low < high {
        let middle = low.midpoint(high);
        if before(middle) { low = middle + 1 } else { high = middle }
    }
    low
}
