//! Token segments: the documents' contents end to end, and where each one ends.

use std::{
    io::{self, Write},
    ops::Range,
};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use tidemark_segment::{Damaged, Format, Origin, Paged, SectionWriter, Sections};
use zerocopy::{
    IntoBytes,
    little_endian::{U32, U64},
};

use super::document::Document;
use crate::{Vectors, entries};

const CONTENTS: &str = "t.data";
/// Where each row's content starts, and then where the last ends.
const BOUNDS: &str = "t.bounds";
/// The rows whose vectors are all zeros. A file of version 1 lacks it, and opening goes through the contents.
const BLANK: &str = "t.blank";

pub struct TokenSegment {
    contents: Paged,
    bounds: Paged,
    blank: FixedBitSet,
}

impl TokenSegment {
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
        self.contents.read(self.span(row))
    }

    /// The first of two steps that let the misses of many rows overlap, in the caches and on the disk.
    pub(super) fn prefetch_span(&self, row: u32) {
        self.bounds.prefetch(row as usize * size_of::<U64>()..(row as usize + 2) * size_of::<U64>());
    }

    /// Where a row is, for [`Paged::read_scattered`].
    pub(super) fn place_of(&self, row: u32) -> (&Paged, Range<usize>) {
        (&self.contents, self.span(row))
    }

    fn span(&self, row: u32) -> Range<usize> {
        self.bounds.span(row as usize + 1, |bound: &U64| bound.get() as usize)
    }
}

pub(super) fn stored(content: &[u8]) -> Document<'_> {
    Document::read(content).expect("contents are checked when a segment is built")
}

fn is_blank(content: &[u8]) -> bool {
    Document::read(content).is_some_and(|document| document.is_blank())
}

fn write<'a>(contents: impl Iterator<Item = &'a [u8]>, out: &mut SectionWriter<'_>) -> io::Result<()> {
    let (mut bounds, mut end, mut blank) = (vec![U64::ZERO], 0, Vec::new());
    out.begin(CONTENTS)?;
    for (row, content) in (0..).zip(contents) {
        if is_blank(content) {
            blank.push(U32::new(row));
        }
        out.write_all(content)?;
        end += content.len() as u64;
        bounds.push(end.into());
    }
    out.section(BOUNDS, bounds.as_bytes())?;
    out.section(BLANK, blank.as_bytes())
}

impl Format for TokenSegment {
    fn build(contents: &[Bytes], out: &mut SectionWriter<'_>) -> io::Result<Vec<u32>> {
        if contents.iter().any(|content| Document::read(content).is_none()) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, Damaged::Malformed("token content")));
        }
        write(contents.iter().map(|content| &content[..]), out)?;
        Ok((0..contents.len() as u32).collect())
    }

    fn merge(inputs: &[(&Self, &[u32])], out: &mut SectionWriter<'_>) -> io::Result<Vec<Origin>> {
        let origins: Vec<Origin> = (0..)
            .zip(inputs)
            .flat_map(|(segment, (_, rows))| rows.iter().map(move |&row| Origin { segment, row }))
            .collect();
        write(origins.iter().map(|origin| inputs[origin.segment as usize].0.bytes(origin.row)), out)?;
        Ok(origins)
    }

    fn open(sections: &Sections) -> Result<Self, Damaged> {
        let (contents, bounds) = (sections.paged(CONTENTS)?, sections.paged(BOUNDS)?);
        if bounds.count::<U64>().checked_sub(1).map(|last| bounds.entry::<U64>(last).get())
            != Some(contents.len() as u64)
        {
            return Err(Damaged::Malformed(BOUNDS));
        }
        let rows = bounds.count::<U64>() as u32 - 1;
        let segment = Self { contents, bounds, blank: FixedBitSet::new() };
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
        (self.span(row).len() + size_of::<U64>()) as u64
    }
}
