//! The container of every segment file: named sections, then their table, then a footer.
//!
//! Each section starts at a multiple of 64 bytes. A table entry is an 8-byte name, an offset and a length.
//! The footer holds the number of sections, the format version, a magic word and a CRC-32 of all before it.
//! In a file, the last section has the checksums of the blocks before it.

use std::{
    io::{self, Write},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use tidemark_core::Formats;
use tidemark_env::disk::HUGE_PAGE_BYTES;
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{U32, U64},
};

use crate::{
    GuardedFile, Paged,
    guard::{BLOCK_BYTES, CHECKSUMS, Need},
};

/// All versions are laid out alike. Version 2 has a section that a program which reads only version 1 would lose in a
/// merge. Versions 3 and 4 each give a meaning to a bit that was always clear: of a tombstone, and of a row's revisions.
/// Version 4 also sets the tombstone's bit in more cases. Version 5 adds sections, such as those of stamps and veils.
/// Version 6 adds those of an erasure's removals, of versions in columns and of writers' commits. Its keyword rows need
/// not be in order of length. Version 7 adds those of keyword rows' drafts. In version 8, a vector row's drafts
/// may include those of lower revisions. Version 9 has no drafts, and its doubts have more causes. It has shorter
/// offsets and token scales, templates for fields, and no whole keys beside vectors.
const VERSION: u32 = Formats::READABLE.segment as u32;
const MAGIC: [u8; 4] = *b"TMSG";
const ALIGNMENT: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damaged {
    #[error("its checksum does not match")]
    Checksum,
    #[error("its {0} is malformed")]
    Malformed(&'static str),
    /// Not damage to repair: the data must be left alone for a newer program.
    #[error("it has format version {0}, newer than this program reads; upgrade tidemark")]
    Newer(u32),
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Entry {
    name: [u8; 8],
    offset: U64,
    length: U64,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Footer {
    sections: U32,
    version: U32,
    magic: [u8; 4],
}

fn padded(name: &str) -> [u8; 8] {
    let mut bytes = [0; 8];
    bytes[..name.len()].copy_from_slice(name.as_bytes());
    bytes
}

/// Streams sections to a file or a buffer. Writes go to the section last begun.
pub struct SectionWriter<'a> {
    out: &'a mut dyn Write,
    /// A container that never leaves memory has none.
    checksum: Option<crc32fast::Hasher>,
    written: u64,
    table: Vec<Entry>,
    /// The checksum before each block so far. Empty, unless they are to be stored.
    blocks: Vec<U32>,
}

impl<'a> SectionWriter<'a> {
    pub fn new(out: &'a mut dyn Write) -> Self {
        Self {
            out,
            checksum: Some(crc32fast::Hasher::new()),
            written: 0,
            table: Vec::new(),
            blocks: Vec::new(),
        }
    }

    /// For a container that will be mapped from a file.
    pub fn with_block_checksums(out: &'a mut dyn Write) -> Self {
        Self { blocks: vec![U32::ZERO], ..Self::new(out) }
    }

    fn pad_to(&mut self, multiple: usize) -> io::Result<()> {
        let padding = self.written.next_multiple_of(multiple as u64) - self.written;
        self.emit(&[0; BLOCK_BYTES][..padding as usize])
    }

    /// Ends the current section and begins one with a name of at most 8 bytes.
    pub fn begin(&mut self, name: &'static str) -> io::Result<()> {
        self.pad_to(ALIGNMENT)?;
        self.table.push(Entry { name: padded(name), offset: self.written.into(), length: 0.into() });
        Ok(())
    }

    /// Writes a whole section.
    pub fn section(&mut self, name: &'static str, bytes: &[u8]) -> io::Result<()> {
        self.begin(name)?;
        self.write_all(bytes)
    }

    pub fn finish(mut self) -> io::Result<()> {
        if !self.blocks.is_empty() {
            self.pad_to(BLOCK_BYTES)?;
            let blocks = std::mem::take(&mut self.blocks);
            self.section(CHECKSUMS, blocks.as_bytes())?;
        }
        let table = std::mem::take(&mut self.table);
        self.emit(table.as_bytes())?;
        self.emit(
            Footer {
                sections: (table.len() as u32).into(),
                version: u32::from(Formats::in_force().segment).into(),
                magic: MAGIC,
            }
            .as_bytes(),
        )?;
        self.out.write_all(&self.checksum.unwrap_or_default().finalize().to_le_bytes())
    }

    fn emit(&mut self, bytes: &[u8]) -> io::Result<()> {
        if let Some(checksum) = &mut self.checksum {
            let (mut rest, mut room) = (bytes, BLOCK_BYTES - self.written as usize % BLOCK_BYTES);
            while !self.blocks.is_empty() && rest.len() >= room {
                checksum.update(&rest[..room]);
                self.blocks.push(checksum.clone().finalize().into());
                (rest, room) = (&rest[room..], BLOCK_BYTES);
            }
            checksum.update(rest);
        }
        self.written += bytes.len() as u64;
        self.out.write_all(bytes)
    }
}

impl Write for SectionWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.table.last_mut().expect("a section was begun").length += bytes.len() as u64;
        self.emit(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

/// The footer and the table that end a container.
fn ending(container: &[u8]) -> Result<(&Footer, &[Entry]), Damaged> {
    let body = &container[..container.len().saturating_sub(size_of::<u32>())];
    let (body, footer) = Footer::ref_from_suffix(body).map_err(|_| Damaged::Malformed("footer"))?;
    if footer.magic != MAGIC {
        return Err(Damaged::Malformed("footer"));
    }
    if footer.version.get() > VERSION {
        return Err(Damaged::Newer(footer.version.get()));
    }
    let (_, table) = <[Entry]>::ref_from_suffix_with_elems(body, footer.sections.get() as usize)
        .map_err(|_| Damaged::Malformed("section table"))?;
    Ok((footer, table))
}

impl Entry {
    fn is_among(&self, names: &[&str]) -> bool {
        names.iter().any(|name| self.name == padded(name))
    }

    fn range(&self, container_bytes: usize) -> Option<Range<usize>> {
        let start = self.offset.get() as usize;
        Some(start..start.checked_add(self.length.get() as usize).filter(|&end| end <= container_bytes)?)
    }
}

/// Where a container that may be damaged says that a section is.
pub(crate) fn find_unverified(container: &[u8], name: &str) -> Option<Range<usize>> {
    ending(container).ok()?.1.iter().find(|entry| entry.name == padded(name))?.range(container.len())
}

/// A verified container. Its bytes have no particular alignment in memory.
#[derive(Clone)]
pub struct Sections {
    whole: Paged,
    table: Vec<Entry>,
}

impl Sections {
    /// For a container in memory. Reads every byte to verify the checksum.
    pub fn open(bytes: Bytes) -> Result<Self, Damaged> {
        let (body, checksum) = bytes.split_last_chunk().ok_or(Damaged::Checksum)?;
        if crc32fast::hash(body) != u32::from_le_bytes(*checksum) {
            return Err(Damaged::Checksum);
        }
        Self::read_table(Paged { bytes, file: None })
    }

    /// Makes a container that never leaves memory, and so needs no checksum. `write` must finish it.
    pub fn in_memory(
        expected_bytes: usize,
        write: impl FnOnce(SectionWriter<'_>) -> io::Result<()>,
    ) -> io::Result<Self> {
        // The allocator has pages at hand for a buffer of whole huge pages.
        let unit = if expected_bytes < HUGE_PAGE_BYTES { 1 } else { HUGE_PAGE_BYTES };
        let mut bytes = Vec::with_capacity(expected_bytes.next_multiple_of(unit));
        write(SectionWriter { checksum: None, ..SectionWriter::new(&mut bytes) })?;
        if bytes.capacity() - bytes.len() > (bytes.len() / 8).max(unit) {
            bytes.shrink_to_fit();
        }
        Self::read_table(Bytes::from(bytes).into()).map_err(io::Error::other)
    }

    pub fn of_file(file: Arc<GuardedFile>) -> Result<Self, Damaged> {
        Self::read_table(Paged { bytes: file.bytes().clone(), file: Some(file) })
    }

    fn read_table(whole: Paged) -> Result<Self, Damaged> {
        let (footer, table) = ending(whole.unnoted())?;
        whole.note(footer.as_bytes());
        whole.note(table.as_bytes());
        Ok(Self { table: table.to_vec(), whole })
    }

    /// A small section. It is copied out of a file, so it needs no more checks, and cannot be paged out.
    pub fn get(&self, name: &'static str) -> Result<Bytes, Damaged> {
        Ok(self.paged(name)?.copied().bytes)
    }

    /// A large section, read in place.
    pub fn paged(&self, name: &'static str) -> Result<Paged, Damaged> {
        let entry =
            self.table.iter().find(|entry| entry.name == padded(name)).ok_or(Damaged::Malformed(name))?;
        let bytes = self.whole.bytes.slice(entry.range(self.whole.len()).ok_or(Damaged::Malformed(name))?);
        Ok(Paged { bytes, file: self.whole.file.clone() })
    }

    /// Says which sections to evict first: the `idle` ones, and then the other `cold` ones.
    pub fn rank(&self, cold: &[&str], idle: &[&str]) {
        let Some(file) = self.file() else { return };
        for (names, need) in [(cold, Need::Scattered), (idle, Need::Idle)] {
            let runs = self.table.chunk_by(|a, b| a.is_among(names) == b.is_among(names));
            for run in runs.filter(|run| run[0].is_among(names)) {
                let ranges = run.iter().filter_map(|entry| entry.range(self.whole.len()));
                let joined = ranges.reduce(|first, next| first.start..next.end).unwrap_or_default();
                file.lower_need(&self.whole.unnoted()[joined.start..joined.end.max(joined.start)], need);
            }
        }
    }

    /// Brings all the sections but the `cold` ones into memory.
    pub fn warm(&self, cold: &[&str]) {
        let Some(file) = self.file() else { return };
        let hot = self.table.iter().filter(|entry| !entry.is_among(cold));
        hot.filter_map(|entry| entry.range(self.whole.len()))
            .for_each(|at| file.warm(&self.whole.unnoted()[at]));
    }

    /// The size of the whole container.
    pub fn size(&self) -> u64 {
        self.whole.len() as u64
    }

    pub fn file(&self) -> Option<&Arc<GuardedFile>> {
        self.whole.file.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sections_read_back_and_any_flipped_bit_is_noticed() {
        let mut file = Vec::new();
        let mut out = SectionWriter::new(&mut file);
        out.section("first", b"abc").unwrap();
        out.section("second", b"defg").unwrap();
        out.finish().unwrap();
        let sections = Sections::open(file.clone().into()).unwrap();
        assert_eq!(sections.get("second").unwrap(), &b"defg"[..]);
        assert_eq!(sections.get("third"), Err(Damaged::Malformed("third")));
        for bit in 0..file.len() * 8 {
            let mut flipped = file.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(Sections::open(flipped.into()).err(), Some(Damaged::Checksum));
        }
    }
}
