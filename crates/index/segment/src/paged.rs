//! A section that stays in its file, and is paged in as it is read.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use zerocopy::{FromBytes, Immutable, Unaligned};

use crate::{
    guard::{self, BLOCK_BYTES, GuardedFile, Need},
    prefetch,
};

const CACHE_LINE: usize = 64;

/// Every byte that can sway a result must be noted, so that it is verified if it was paged in. Noting too much
/// is safe. A note takes a few nanoseconds, and nothing for a segment that is not in a file.
#[derive(Clone)]
pub struct Paged {
    pub(crate) bytes: Bytes,
    pub(crate) file: Option<Arc<GuardedFile>>,
}

impl From<Bytes> for Paged {
    fn from(bytes: Bytes) -> Self {
        Self { bytes, file: None }
    }
}

impl Paged {
    pub fn empty() -> &'static Self {
        static EMPTY: Paged = Paged { bytes: Bytes::new(), file: None };
        &EMPTY
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    #[inline]
    pub fn read(&self, range: Range<usize>) -> &[u8] {
        let part = &self.bytes[range];
        self.note(part);
        part
    }

    /// A copy in memory, whose reads need no notes. The file's own pages are then among the first to be evicted.
    pub fn copied(self) -> Self {
        let Some(file) = &self.file else { return self };
        file.lower_need(&self.bytes, Need::Idle);
        Self { bytes: Bytes::copy_from_slice(self.read_all()), file: None }
    }

    pub fn read_all(&self) -> &[u8] {
        self.read(0..self.len())
    }

    /// How many of `T` the section holds.
    #[inline]
    pub fn count<T>(&self) -> usize {
        self.len() / size_of::<T>()
    }

    /// Reads from the section as an array of `T`.
    #[inline]
    pub fn entries<T: FromBytes + Immutable + Unaligned>(&self, places: Range<usize>) -> &[T] {
        let bytes = self.read(places.start * size_of::<T>()..places.end * size_of::<T>());
        <[T]>::ref_from_prefix(bytes).expect("any bytes begin with a slice").0
    }

    #[inline]
    pub fn entry<T: FromBytes + Immutable + Unaligned>(&self, place: usize) -> &T {
        &self.entries(place..place + 1)[0]
    }

    /// In an array of where each item ends, one item's start and end.
    #[inline]
    pub fn span<T: FromBytes + Immutable + Unaligned>(
        &self,
        place: usize,
        end: impl Fn(&T) -> usize,
    ) -> Range<usize> {
        let (own, before) =
            self.entries(place.saturating_sub(1)..place + 1).split_last().expect("one or two");
        before.first().map_or(0, &end)..end(own)
    }

    /// The whole section, for a kernel that reads only these rows of `width` bytes.
    pub fn with_rows(&self, rows: &[u32], width: usize) -> &[u8] {
        /// Rows that are tested together, in a few SIMD steps.
        const GROUP: usize = 16;
        let Some(&first) = rows.first().filter(|_| self.noted_file().is_some()) else { return &self.bytes };
        // Rows less than a block apart are noted as one stretch, since there is no block between them.
        let (mut stretch, near) = (first..first, (BLOCK_BYTES / width.max(1)).max(1) as u32);
        let note = |rows: &Range<u32>| self.read(rows.start as usize * width..rows.end as usize * width);
        for group in rows.chunks(GROUP) {
            let strays = (stretch.end..).zip(group).fold(0, |strays, (next, row)| strays | (next ^ row));
            if strays == 0 {
                stretch.end += group.len() as u32;
                continue;
            }
            for &row in group {
                if row.wrapping_sub(stretch.end) >= near {
                    note(&stretch);
                    stretch.start = row;
                }
                stretch.end = row + 1;
            }
        }
        note(&stretch);
        &self.bytes
    }

    /// Says that a short part will soon be read, so that it can come from memory or disk beside others.
    #[inline]
    pub fn prefetch(&self, range: Range<usize>) {
        let part = self.bytes.get(range.start..range.end.min(self.len())).unwrap_or_default();
        part.iter().step_by(CACHE_LINE).for_each(|line| prefetch(line));
        self.read_ahead(part);
    }

    /// Like [`Self::prefetch`], for the disk alone. Reads of over a page do this themselves.
    #[inline]
    pub fn read_ahead(&self, part: &[u8]) {
        if let Some(file) = &self.file {
            file.read_ahead(part);
        }
    }

    /// Reads scattered rows that are seldom wanted again, each a range of a section. Where memory is short, those
    /// that are not in memory come from the disk together, into `copies`, and push nothing out of the cache.
    pub fn read_scattered<'a>(
        rows: impl Iterator<Item = (&'a Self, Range<usize>)>,
        copies: &'a mut Vec<(usize, Bytes)>,
    ) -> Vec<&'a [u8]> {
        let rows = Vec::from_iter(rows.map(|(section, range)| (section, &section.bytes[range])));
        let in_files = rows.iter().enumerate();
        *copies = guard::read_uncached(
            in_files.filter_map(|(place, &(section, row))| Some((place, section.file.as_ref()?, row))),
        );
        let mut copies = copies.iter().peekable();
        let read = |(place, (section, row)): (usize, (&Self, &'a [u8]))| {
            copies.next_if(|copy| copy.0 == place).map(|copy| &copy.1[..]).unwrap_or_else(|| {
                section.note(row);
                row
            })
        };
        rows.into_iter().enumerate().map(read).collect()
    }

    /// The whole section: for prefetching, or for a reader that calls [`Self::note`] with what it uses.
    #[inline]
    pub fn unnoted(&self) -> &[u8] {
        &self.bytes
    }

    /// Notes a part of [`Self::unnoted`].
    #[inline]
    pub fn note(&self, part: &[u8]) {
        if let Some(file) = self.noted_file() {
            file.note(part);
        }
    }

    #[inline]
    fn noted_file(&self) -> Option<&Arc<GuardedFile>> {
        self.file.as_ref().filter(|file| !file.needs_no_notes())
    }
}
