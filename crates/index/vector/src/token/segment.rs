//! Token segments: the documents' contents end to end, and where each one ends.

use std::{
    io::{self, Write},
    ops::Range,
};

use bytes::Bytes;
use tidemark_segment::{Damaged, Format, Origin, Paged, SectionWriter, Sections};
use zerocopy::{IntoBytes, little_endian::U64};

use super::document::Document;
use crate::Vectors;

const CONTENTS: &str = "t.data";
/// Where each row's content starts, and then where the last ends.
const BOUNDS: &str = "t.bounds";

pub struct TokenSegment {
    contents: Paged,
    bounds: Paged,
}

impl TokenSegment {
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

fn write<'a>(contents: impl Iterator<Item = &'a [u8]>, out: &mut SectionWriter<'_>) -> io::Result<()> {
    let (mut bounds, mut end) = (vec![U64::ZERO], 0);
    out.begin(CONTENTS)?;
    for content in contents {
        out.write_all(content)?;
        end += content.len() as u64;
        bounds.push(end.into());
    }
    out.section(BOUNDS, bounds.as_bytes())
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
        Ok(Self { contents, bounds })
    }

    fn row_bytes(&self, row: u32) -> u64 {
        (self.span(row).len() + size_of::<U64>()) as u64
    }
}
