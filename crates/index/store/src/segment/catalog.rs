//! The store's own sections of a segment: whose each row is, and the deletes, veils and removals of the segment's commits.

use std::{
    io::{self, Write},
    ops::Range,
};

use tidemark_core::{Commit, DocKey, PutStamp, Veil};
use tidemark_requests::Removal;
use tidemark_segment::{Damaged, Paged, SectionWriter, Sections, undecodable};
use zerocopy::{
    FromBytes, Immutable, IntoBytes,
    little_endian::{U32, U64},
};

use super::CommitList;
use crate::{
    table::{FixedVersion, Version, packed::PackedCommit},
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

fn write_compressed<T: IntoBytes + Immutable>(
    name: &'static str,
    items: impl ExactSizeIterator<Item = T>,
    out: &mut SectionWriter<'_>,
) -> io::Result<()> {
    out.begin(name)?;
    let mut compressed = zstd::Encoder::new(out, 1)?;
    compressed.set_pledged_src_size(Some((items.len() * size_of::<T>()) as u64))?;
    write_each(items, &mut compressed, |item, buffer| buffer.extend_from_slice(item.as_bytes()))?;
    compressed.finish().map(drop)
}

fn read_compressed<T: FromBytes + IntoBytes + Default + Clone>(
    name: &'static str,
    section: &Paged,
    count: usize,
) -> Result<Vec<T>, Damaged> {
    let mut items = vec![T::default(); count];
    let bytes = zstd::bulk::decompress_to_buffer(section.read_all(), items.as_mut_bytes());
    if bytes.ok() == Some(count * size_of::<T>()) { Ok(items) } else { Err(Damaged::Malformed(name)) }
}

pub struct Catalog {
    pub span: Span,
    keys: Paged,
    /// Compressed to about a sixth, since only opening and merging read them.
    versions: Paged,
    /// The puts' stamps, compressed likewise. A file from before version 5 lacks them.
    stamps: Option<Paged>,
    /// In postcard, the row and [`Version::between`] of the few versions that have any. A file of version 1 lacks it.
    between: Option<Paged>,
    id_ends: Paged,
    ids: Paged,
    pub tombstones: TombstoneSection,
    pub veils: CommitList<Veil>,
    pub removals: CommitList<Removal>,
    pub carried: CommitList<Carried>,
}

impl Catalog {
    /// Each of the three iterators gives the rows in the format's order. Only 4 bytes a row are held in memory.
    /// The segment also needs a [`TombstoneSection`].
    pub fn write<'a>(
        span: Span,
        keys: impl Iterator<Item = DocKey>,
        versions: impl ExactSizeIterator<Item = &'a Version> + Clone,
        ids: impl ExactSizeIterator<Item = &'a str>,
        out: &mut SectionWriter<'_>,
    ) -> io::Result<()> {
        out.section("s.span", [PackedCommit::from(span.first), span.last.into()].as_bytes())?;
        out.begin("s.keys")?;
        write_each(keys, &mut *out, |key, buffer| buffer.extend_from_slice(&key.0))?;

        write_compressed("s.vers", versions.clone().map(|version| version.fixed), out)?;
        write_compressed("s.stamps", versions.clone().map(|version| U64::new(version.stamp.0)), out)?;
        out.begin("s.revs")?;
        let between = (0_u32..).zip(versions).filter(|(_, version)| !version.between.is_empty());
        write_each(between, &mut *out, |(row, version), buffer| {
            postcard::to_io(&(row, &version.between), buffer).expect("writing to memory cannot fail");
        })?;

        out.begin("s.ids")?;
        let (mut id_ends, mut end) = (Vec::with_capacity(ids.len()), 0);
        write_each(ids, &mut *out, |id, buffer| {
            buffer.extend_from_slice(id.as_bytes());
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
            versions: sections.paged("s.vers")?,
            stamps: sections.paged("s.stamps").ok(),
            between: sections.paged("s.revs").ok(),
            id_ends: sections.paged("s.idends")?,
            ids: sections.paged("s.ids")?,
            tombstones: TombstoneSection::open(sections)?,
            veils: CommitList::open(sections),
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
        let mut versions = self.unstamped_versions()?;
        match &self.stamps {
            Some(section) => {
                let stamps = read_compressed::<U64>("s.stamps", section, self.rows())?;
                versions
                    .iter_mut()
                    .zip(stamps)
                    .for_each(|(version, stamp)| version.stamp = PutStamp(stamp.get()));
            }
            // A replica that reads the same put from an old batch of the log gives it the same stamp.
            None => versions.iter_mut().for_each(|version| version.stamp = PutStamp::before(version.born())),
        }
        Ok(versions)
    }

    fn unstamped_versions(&self) -> Result<Vec<Version>, Damaged> {
        let fixed = read_compressed::<FixedVersion>("s.vers", &self.versions, self.rows())?;
        let Some(mut rest) = self.between.as_ref().map(Paged::read_all) else {
            return Ok(fixed.into_iter().map(Version::with_unknown_between).collect());
        };
        let mut versions =
            Vec::from_iter(fixed.into_iter().map(|fixed| Version { fixed, ..Version::default() }));
        while !rest.is_empty() {
            let (row, between): (u32, &[u8]);
            ((row, between), rest) =
                postcard::take_from_bytes(rest).map_err(|_| Damaged::Malformed("s.revs"))?;
            versions.get_mut(row as usize).ok_or(Damaged::Malformed("s.revs"))?.between = between.into();
        }
        Ok(versions)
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
        str::from_utf8(self.ids.read(self.id_span(row))).unwrap_or_else(|_| undecodable("id"))
    }

    /// The mean over all rows, since ids are short and finding one's length would miss the cache.
    pub fn row_bytes(&self) -> u64 {
        let optional: usize = self.between.iter().chain(&self.stamps).map(Paged::len).sum();
        ((self.keys.len() + self.versions.len() + optional + self.id_ends.len() + self.ids.len())
            / self.rows()) as u64
    }
}
