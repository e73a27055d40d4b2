//! Token segments: the documents' contents end to end, and where each one ends.

use std::{io, ops::Range};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use tidemark_segment::{
    Damaged, EarlierEnds, Format, Origin, Paged, SectionWriter, Sections, StringSections, Strings,
};
use zerocopy::{IntoBytes, little_endian::U32};

use super::document::Document;
use crate::{Vectors, entries};

const CONTENTS: StringSections = StringSections {
    strings: "t.data",
    ends: "t.at",
    earlier_ends: Some(EarlierEnds { name: "t.bounds", width: 8, has_start: true }),
};
/// The rows whose vectors are all zeros. A file of version 1 lacks it, and opening goes through the contents.
const BLANK: &str = "t.blank";

pub struct TokenSegment {
    contents: Strings,
    blank: FixedBitSet,
}

impl TokenSegment {
    pub fn rows(&self) -> u32 {
        self.contents.rows()
    }

    /// The rows whose vectors are all zeros, and so say nothing of their documents. It has no length if there are none.
    pub fn blank_rows(&self) -> &FixedBitSet {
        &self.blank
    }

    /// A row's token vectors, as stored.
    pub fn vectors(&self, row: u32) -> Vectors {
        stored(self.bytes(row)).vectors()
    }

    /// The content of a put that would store this row again.
    pub fn content(&self, row: u32) -> Bytes {
        Bytes::copy_from_slice(self.bytes(row))
    }

    pub(super) fn bytes(&self, row: u32) -> &[u8] {
        self.contents.get(row)
    }

    /// The first of two steps that let the misses of many rows overlap, in the caches and on the disk.
    pub(super) fn prefetch_span(&self, row: u32) {
        self.contents.prefetch_end(row);
    }

    /// Where a row is, for [`Paged::read_scattered`].
    pub(super) fn place_of(&self, row: u32) -> (&Paged, Range<usize>) {
        self.contents.place(row)
    }
}

pub(super) fn stored(content: &[u8]) -> Document<'_> {
    Document::read(content).expect("contents are checked when a segment is built")
}

fn is_blank(content: &[u8]) -> bool {
    Document::read(content).is_some_and(|document| document.is_blank())
}

/// `are_blank` says for each row.
fn write_blank(are_blank: impl Iterator<Item = bool>, out: &mut SectionWriter<'_>) -> io::Result<()> {
    let rows = (0..).zip(are_blank).filter(|&(_, is_blank)| is_blank).map(|(row, _)| U32::new(row));
    out.section(BLANK, Vec::from_iter(rows).as_bytes())
}

impl Format for TokenSegment {
    fn build(contents: &[Bytes], out: &mut SectionWriter<'_>) -> io::Result<Vec<u32>> {
        if contents.iter().any(|content| Document::read(content).is_none()) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, Damaged::Malformed("token content")));
        }
        Strings::write(CONTENTS, contents.iter().map(|content| &content[..]), out)?;
        write_blank(contents.iter().map(|content| is_blank(content)), out)?;
        Ok((0..contents.len() as u32).collect())
    }

    fn merge(inputs: &[(&Self, &[u32])], out: &mut SectionWriter<'_>) -> io::Result<Vec<Origin>> {
        let mut origins = Vec::with_capacity(inputs.iter().map(|(_, rows)| rows.len()).sum());
        for (segment, (_, rows)) in (0..).zip(inputs) {
            origins.extend(rows.iter().map(|&row| Origin { segment, row }));
        }
        let source = |origin: &Origin| inputs[origin.segment as usize].0;
        Strings::merge(CONTENTS, &origins, |origin| &source(origin).contents, out)?;
        write_blank(origins.iter().map(|origin| source(origin).blank.contains(origin.row as usize)), out)?;
        Ok(origins)
    }

    fn open(sections: &Sections) -> Result<Self, Damaged> {
        let segment = Self { contents: Strings::open(CONTENTS, sections)?, blank: FixedBitSet::new() };
        let rows = segment.rows();
        let blank: Vec<u32> = match sections.get(BLANK) {
            Ok(listed) => entries::<U32>(&listed).iter().map(|row| row.get()).collect(),
            Err(_) => (0..rows).filter(|&row| is_blank(segment.bytes(row))).collect(),
        };
        if blank.iter().any(|&row| row >= rows) {
            return Err(Damaged::Malformed(BLANK));
        }
        Ok(Self { blank: blank.into_iter().map(|row| row as usize).collect(), ..segment })
    }

    fn row_bytes(&self, row: u32) -> u64 {
        (self.contents.span(row).len() + self.contents.end_bytes()) as u64
    }
}
