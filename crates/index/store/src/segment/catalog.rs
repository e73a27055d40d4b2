//! The store's own sections of a segment: whose each row is, and the deletes and facts of the segment's commits.

use std::{
    io::{self, Write},
    ops::Range,
};

use tidemark_core::{Commit, DocKey, FilingFact, Veil};
use tidemark_requests::Removal;
use tidemark_segment::{Damaged, Paged, SectionWriter, Sections, undecodable};
use zerocopy::{FromBytes, IntoBytes, little_endian::U32};

use super::{CommitList, versions::VersionSections, written::WrittenSections};
use crate::{
    table::{Version, packed::PackedCommit},
    tombstones::{Carried, TombstoneSection},
};

/// The first and last of the commits that a segment covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub first: Commit,
    pub last: Commit,
}

impl Span {
    /// Rows count their births from the first commit, in 32 bits.
    pub const MAX_COMMITS: u64 = u32::MAX as u64;
}

/// Gathers small items into long writes, which checksum and compress several times quicker.
pub(super) fn write_each<T>(
    items: impl Iterator<Item = T>,
    mut out: impl Write,
    mut append: impl FnMut(T, &mut Vec<u8>),
) -> io::Result<()> {
    const WRITE_BYTES: usize = 64 << 10;
    let mut buffer = Vec::new();
    for item in items {
        append(item, &mut buffer);
        if buffer.len() >= WRITE_BYTES {
            out.write_all(&buffer)?;
            buffer.clear();
        }
    }
    out.write_all(&buffer)
}

pub struct Catalog {
    pub span: Span,
    keys: Paged,
    versions: VersionSections,
    pub written: WrittenSections,
    id_ends: Paged,
    ids: Paged,
    pub tombstones: TombstoneSection,
    /// Only earlier releases made any.
    pub veils: CommitList<Veil>,
    pub facts: CommitList<FilingFact>,
    pub removals: CommitList<Removal>,
    pub carried: CommitList<Carried>,
}

impl Catalog {
    /// Each of the three iterators gives the rows in the format's order.
    /// The segment also needs a [`TombstoneSection`].
    pub fn write<'a>(
        span: Span,
        keys: impl Iterator<Item = DocKey>,
        versions: impl Iterator<Item = &'a Version>,
        ids: impl ExactSizeIterator<Item = &'a [u8]>,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        out.section("s.span", [PackedCommit::from(span.first), span.last.into()].as_bytes())?;
        out.begin("s.keys")?;
        write_each(keys, &mut *out, |key, buffer| buffer.extend_from_slice(&key.0))?;

        VersionSections::write(versions, out)?;

        out.begin("s.ids")?;
        let (mut id_ends, mut end) = (Vec::with_capacity(ids.len()), 0);
        write_each(ids, &mut *out, |id, buffer| {
            buffer.extend_from_slice(id);
            end += id.len();
            id_ends.push(U32::new(end as u32));
        })?;
        u32::try_from(end).map_err(io::Error::other)?;
        out.section("s.idends", id_ends.as_bytes())
    }

    pub fn open(sections: &Sections) -> Result<Self, Damaged> {
        let [first, last] = <[PackedCommit; 2]>::read_from_bytes(&sections.get("s.span")?)
            .map_err(|_| Damaged::Malformed("s.span"))?;
        let catalog = Self {
            span: Span { first: first.get(), last: last.get() },
            keys: sections.paged("s.keys")?,
            versions: VersionSections::open(sections)?,
            written: WrittenSections::open(sections),
            id_ends: sections.paged("s.idends")?,
            ids: sections.paged("s.ids")?,
            tombstones: TombstoneSection::open(sections)?,
            veils: CommitList::open(sections),
            facts: CommitList::open(sections),
            removals: CommitList::open(sections),
            carried: CommitList::open(sections),
        };
        let fits = catalog.id_ends.len() == catalog.rows() * size_of::<U32>();
        if fits { Ok(catalog) } else { Err(Damaged::Malformed("catalog")) }
    }

    fn rows(&self) -> usize {
        self.keys.count::<DocKey>()
    }

    pub fn keys(&self) -> &[[u8; 16]] {
        self.keys.read_all().as_chunks().0
    }

    pub fn keys_of(&self, rows: std::ops::Range<u32>) -> &[[u8; 16]] {
        self.keys.entries(rows.start as usize..rows.end as usize)
    }

    /// Every row's version.
    pub fn versions(&self) -> Result<Vec<Version>, Damaged> {
        self.versions.read(self.rows())
    }

    pub fn key(&self, row: u32) -> DocKey {
        DocKey(*self.keys.entry(row as usize))
    }

    fn id_span(&self, row: u32) -> Range<usize> {
        self.id_ends.span(row as usize, |end: &U32| end.get() as usize)
    }

    pub fn prefetch_id_end(&self, row: u32) {
        self.id_ends.prefetch(row as usize * size_of::<U32>()..(row as usize + 1) * size_of::<U32>());
    }

    pub fn prefetch_id(&self, row: u32) {
        self.ids.prefetch(self.id_span(row));
    }

    pub fn id(&self, row: u32) -> &str {
        str::from_utf8(self.id_bytes(row)).unwrap_or_else(|_| undecodable("id"))
    }

    pub fn id_bytes(&self, row: u32) -> &[u8] {
        self.ids.read(self.id_span(row))
    }

    /// The mean over all rows, since ids are short and finding one's length would miss the cache.
    pub fn row_bytes(&self) -> u64 {
        let versions = self.versions.bytes() + self.written.bytes();
        ((self.keys.len() + versions + self.id_ends.len() + self.ids.len()) / self.rows()) as u64
    }
}
