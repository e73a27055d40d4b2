//! A section that stays in its file, and is paged in as it is read.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use zerocopy::{FromBytes, Immutable, Unaligned};

use crate::guard::{CHUNK_BYTES, GuardedFile};

/// Every byte that can sway a result must be noted, so that it is verified if it was paged in. Noting too much
/// is safe. A note takes a few nanoseconds, and nothing for a segment that is not in a file.
#[derive(Clone)]
pub struct Paged {
    pub(crate) bytes: Bytes,
    pub(crate) file: Option<Arc<GuardedFile>>,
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
        /// Enough that finding a group's extent takes a few SIMD steps, and its note is a small part of its scan.
        const GROUP: usize = 32;
        for group in rows.chunks(GROUP).filter(|_| self.file.is_some()) {
            let (least, most) =
                group.iter().fold((u32::MAX, 0), |(least, most), &row| (least.min(row), most.max(row)));
            let extent = least as usize * width..(most as usize + 1) * width;
            if extent.len() <= group.len() * width.max(CHUNK_BYTES / 2) {
                self.read(extent);
            } else {
                group.iter().for_each(|&row| self.note(&self.bytes[row as usize * width..][..width]));
            }
        }
        &self.bytes
    }

    /// The whole section: for prefetching, or for a reader that calls [`Self::note`] with what it uses.
    #[inline]
    pub fn unnoted(&self) -> &[u8] {
        &self.bytes
    }

    /// Notes a part of [`Self::unnoted`].
    #[inline]
    pub fn note(&self, part: &[u8]) {
        if let Some(file) = &self.file {
            file.note(part);
        }
    }
}
