//! The store's own sections of a segment: whose each row is, and the deletes and facts of the segment's commits.

use std::io::{self, Write};

use tidemark_core::{Commit, DocKey, FilingFact, Veil};
use tidemark_requests::Removal;
use tidemark_segment::{Damaged, SectionWriter, Sections};
use zerocopy::{FromBytes, IntoBytes};

use super::{
    CommitList, corrections::Corrections, identities::Identities, versions::VersionSections,
    written::WrittenSections,
};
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
    pub identities: Identities,
    pub(super) versions: VersionSections,
    pub written: WrittenSections,
    pub corrections: Corrections,
    pub tombstones: TombstoneSection,
    /// Only earlier releases made any.
    pub veils: CommitList<Veil>,
    pub facts: CommitList<FilingFact>,
    pub removals: CommitList<Removal>,
    pub carried: CommitList<Carried>,
}

impl Catalog {
    /// The segment also needs [`Identities`], [`VersionSections`] and a [`TombstoneSection`].
    pub fn write_span(span: Span, out: &mut SectionWriter<'_>) -> io::Result<()> {
        out.section("s.span", [PackedCommit::from(span.first), span.last.into()].as_bytes())
    }

    pub fn open(sections: &Sections) -> Result<Self, Damaged> {
        let [first, last] = <[PackedCommit; 2]>::read_from_bytes(&sections.get("s.span")?)
            .map_err(|_| Damaged::Malformed("s.span"))?;
        Ok(Self {
            span: Span { first: first.get(), last: last.get() },
            identities: Identities::open(sections)?,
            versions: VersionSections::open(sections)?,
            written: WrittenSections::open(sections),
            corrections: Corrections::open(sections)?,
            tombstones: TombstoneSection::open(sections)?,
            veils: CommitList::open(sections),
            facts: CommitList::open(sections),
            removals: CommitList::open(sections),
            carried: CommitList::open(sections),
        })
    }

    pub fn rows(&self) -> u32 {
        self.identities.rows()
    }

    /// Of a keyword segment.
    pub fn keys(&self) -> &[[u8; 16]] {
        self.identities.keys()
    }

    /// Every row's version.
    pub fn versions(&self) -> Result<Vec<Version>, Damaged> {
        self.versions.read(self.rows() as usize)
    }

    #[inline]
    pub fn key(&self, row: u32) -> DocKey {
        self.identities.key(row)
    }

    pub fn prefetch_id_end(&self, row: u32) {
        self.identities.prefetch_id_end(row);
    }

    pub fn prefetch_id(&self, row: u32) {
        self.identities.prefetch_id(row);
    }

    pub fn id(&self, row: u32) -> &str {
        self.identities.id(row)
    }

    /// The mean over all rows.
    pub fn row_bytes(&self) -> u64 {
        let versions = self.versions.bytes() + self.written.bytes() + self.corrections.bytes();
        (self.identities.row_bytes() + versions / self.rows() as usize) as u64
    }
}
