//! The store's own sections of a segment: whose each row is, and the deletes of the segment's commits.

use std::io::{self, Write};

use bytes::Bytes;
use tidemark_core::{Commit, DocKey};
use tidemark_segment::{Damaged, SectionWriter, Sections};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, little_endian::U32};

use crate::table::{
    Version,
    packed::{PackedCommit, PackedRevision},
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

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct StoredRow {
    pub key: [u8; 16],
    pub version: Version,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub struct StoredTombstone {
    pub key: [u8; 16],
    pub commit: PackedCommit,
    pub revision: PackedRevision,
}

pub struct Catalog {
    pub span: Span,
    rows: Bytes,
    id_ends: Bytes,
    ids: Bytes,
    tombstones: Bytes,
}

impl Catalog {
    /// `rows` gives each row with its id, in the format's row order.
    pub fn write<'a>(
        span: Span,
        rows: impl Iterator<Item = (&'a StoredRow, &'a str)>,
        tombstones: &[StoredTombstone],
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        let (mut ids, mut id_ends) = (Vec::new(), Vec::new());
        out.section("s.span", [PackedCommit::from(span.first), span.last.into()].as_bytes())?;
        out.begin("s.rows")?;
        for (row, id) in rows {
            out.write_all(row.as_bytes())?;
            ids.extend_from_slice(id.as_bytes());
            id_ends.push(U32::new(ids.len().try_into().map_err(io::Error::other)?));
        }
        out.section("s.idends", id_ends.as_bytes())?;
        out.section("s.ids", &ids)?;
        out.section("s.tombs", tombstones.as_bytes())
    }

    pub fn open(sections: &Sections) -> Result<Self, Damaged> {
        let [first, last] = <[PackedCommit; 2]>::read_from_bytes(&sections.get("s.span")?)
            .map_err(|_| Damaged::Malformed("s.span"))?;
        let catalog = Self {
            span: Span { first: first.get(), last: last.get() },
            rows: sections.get("s.rows")?,
            id_ends: sections.get("s.idends")?,
            ids: sections.get("s.ids")?,
            tombstones: sections.get("s.tombs")?,
        };
        let fits = catalog.rows.len() == catalog.id_ends.len() / 4 * size_of::<StoredRow>()
            && catalog.id_ends.len().is_multiple_of(4)
            && catalog.tombstones.len().is_multiple_of(size_of::<StoredTombstone>());
        if fits { Ok(catalog) } else { Err(Damaged::Malformed("catalog")) }
    }

    pub fn rows(&self) -> &[StoredRow] {
        FromBytes::ref_from_bytes(&self.rows).expect("checked on opening")
    }

    pub fn tombstones(&self) -> &[StoredTombstone] {
        FromBytes::ref_from_bytes(&self.tombstones).expect("checked on opening")
    }

    pub fn key(&self, row: u32) -> DocKey {
        DocKey(self.rows()[row as usize].key)
    }

    fn id_bytes(&self, row: u32) -> &[u8] {
        let ends = <[U32]>::ref_from_bytes(&self.id_ends).expect("checked on opening");
        let start = row.checked_sub(1).map_or(0, |previous| ends[previous as usize].get());
        &self.ids[start as usize..ends[row as usize].get() as usize]
    }

    pub fn id(&self, row: u32) -> &str {
        str::from_utf8(self.id_bytes(row)).expect("ids were written from strings, and checksummed")
    }

    pub fn row_bytes(&self, row: u32) -> u64 {
        (size_of::<StoredRow>() + size_of::<U32>() + self.id_bytes(row).len()) as u64
    }
}
