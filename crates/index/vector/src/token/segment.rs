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

/// A merge reads no more at once, so that what it has read is verified while it is still in memory.
const COPY_BYTES: usize = 64 << 10;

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

/// Ends a segment whose contents have been written.
fn write_lists(bounds: &[U64], blank: &[U32], out: &mut SectionWriter<'_>) -> io::Result<()> {
    out.section(BOUNDS, bounds.as_bytes())?;
    out.section(BLANK, blank.as_bytes())
}

impl Format for TokenSegment {
    fn build(contents: &[Bytes], out: &mut SectionWriter<'_>) -> io::Result<Vec<u32>> {
        if contents.iter().any(|content| Document::read(content).is_none()) {
            return Err(io::Error::new(io::ErrorKind::InvalidData, Damaged::Malformed("token content")));
        }
        let mut bounds = vec![U64::ZERO];
        let mut blank = Vec::new();
        out.begin(CONTENTS)?;
        for (row, content) in contents.iter().enumerate() {
            if is_blank(content) {
                blank.push(U32::new(row as u32));
            }
            out.write_all(content)?;
            bounds.push(bounds[row] + content.len() as u64);
        }
        write_lists(&bounds, &blank, out)?;
        Ok((0..contents.len() as u32).collect())
    }

    fn merge(inputs: &[(&Self, &[u32])], out: &mut SectionWriter<'_>) -> io::Result<Vec<Origin>> {
        let mut origins = Vec::with_capacity(inputs.iter().map(|(_, rows)| rows.len()).sum());
        let mut bounds = vec![U64::ZERO];
        let mut blank = Vec::new();
        out.begin(CONTENTS)?;
        for (segment, &(input, rows)) in (0..).zip(inputs) {
            // Neighbouring rows are copied together, which checksums them sooner.
            for run in rows.chunk_by(|row, next| row + 1 == *next) {
                let own: &[U64] = input.bounds.entries(run[0] as usize..run[0] as usize + run.len() + 1);
                for (&row, span) in run.iter().zip(own.windows(2)) {
                    if input.blank.contains(row as usize) {
                        blank.push(U32::new(origins.len() as u32));
                    }
                    bounds.push(bounds[origins.len()] + span[1].get().saturating_sub(span[0].get()));
                    origins.push(Origin { segment, row });
                }
                let [start, end] = [0, run.len()].map(|place| own[place].get() as usize);
                for start in (start..end).step_by(COPY_BYTES) {
                    out.write_all(input.contents.read(start..end.min(start + COPY_BYTES)))?;
                }
            }
        }
        write_lists(&bounds, &blank, out)?;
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
