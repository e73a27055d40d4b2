//! The record of a list of a few postings, which is what most of a segment's words have.
//!
//! | Part | Form |
//! | --- | --- |
//! | postings | byte: `count << 1 \| 1`, which starts no other record, as no dense list is so short |
//! | how many positions take 1 byte; how many take 2 | 2 bytes |
//! | tfs | a byte each |
//! | rows | one block of [`PLAIN_WIDTH`] |
//! | positions | as in any list |
//!
//! Building and merging go through tens of such lists for each row. Every part has a small bound on its size, so it
//! is copied whole in a few steps, with no loop whose end the processor would guess wrong.

use tidemark_segment::Paged;
use zerocopy::{FromBytes, IntoBytes, little_endian::U32};

use super::blocks::PLAIN_WIDTH;

pub(crate) const SHORT_POSTINGS: usize = 16;
pub(crate) const SHORT_POSITION_BYTES: usize = 64;
const HEAD_BYTES: usize = 3;
/// The longest record.
const MOST_BYTES: usize = HEAD_BYTES + 5 * SHORT_POSTINGS + 1 + SHORT_POSITION_BYTES;

/// A stored record. Its arrays run on past its postings.
#[derive(Clone, Copy)]
pub(crate) struct Short<'a> {
    pub count: usize,
    /// Runs on past the record.
    bytes: &'a [u8],
}

impl<'a> Short<'a> {
    #[inline(always)]
    pub fn read(record: &'a [u8]) -> Option<Self> {
        let head = usize::from(record[0]);
        ((head % 2 == 1) & (head <= 2 * SHORT_POSTINGS + 1))
            .then_some(Self { count: head / 2, bytes: record })
    }

    /// How many positions take 1 byte, and how many take 2.
    #[inline(always)]
    pub fn narrow_positions(self) -> [usize; 2] {
        [self.bytes[1].into(), self.bytes[2].into()]
    }

    #[inline(always)]
    pub fn tfs(self) -> &'a [u8] {
        &self.bytes[HEAD_BYTES..]
    }

    #[inline(always)]
    pub(super) fn block(self) -> &'a [u8] {
        &self.bytes[HEAD_BYTES + self.count..]
    }

    #[inline(always)]
    pub fn rows(self) -> &'a [U32; SHORT_POSTINGS] {
        FromBytes::ref_from_prefix(&self.block()[1..]).expect("the section is padded").0
    }

    /// Where its positions are in the section that it is in.
    #[inline(always)]
    pub fn positions_at(self, section: &Paged) -> usize {
        self.postings().as_ptr_range().end.addr() - section.unnoted().as_ptr().addr()
    }

    /// All of the record before its positions.
    #[inline(always)]
    pub fn postings(self) -> &'a [u8] {
        &self.bytes[..HEAD_BYTES + 5 * self.count + 1]
    }
}

/// A list to be written, of 1 to [`SHORT_POSTINGS`] postings and up to [`SHORT_POSITION_BYTES`] of positions.
pub(crate) struct NewShort {
    pub count: usize,
    pub tfs: [u8; SHORT_POSTINGS],
    pub rows: [U32; SHORT_POSTINGS],
    /// With room to copy too much.
    pub positions: [u8; 2 * SHORT_POSITION_BYTES],
    /// The sum of the positions' [sizes](Self::size).
    pub sizes: u32,
}

impl NewShort {
    pub const EMPTY: Self = Self { count: 0, tfs: [0; _], rows: [U32::ZERO; _], positions: [0; _], sizes: 0 };

    /// Counts bytes of positions that take `1 << width_log` each, in the byte of a number that is for that width.
    #[inline(always)]
    pub fn size(bytes: usize, width_log: u32) -> u32 {
        (bytes as u32) << (8 * width_log)
    }

    /// Appends the record.
    #[inline(always)]
    pub fn write(&self, out: &mut Vec<u8>) {
        let (start, count) = (out.len(), self.count.min(SHORT_POSTINGS));
        let [narrow, middling, wide, _] = self.sizes.to_le_bytes();
        out.extend_from_slice(&[0; MOST_BYTES]);
        let record: &mut [u8; MOST_BYTES] = out.last_chunk_mut().expect("it was just added");
        let (block, positions) = (HEAD_BYTES + count, HEAD_BYTES + 5 * count + 1);
        record[..HEAD_BYTES].copy_from_slice(&[(2 * count + 1) as u8, narrow, middling / 2]);
        record[HEAD_BYTES..][..SHORT_POSTINGS].copy_from_slice(&self.tfs);
        record[block] = PLAIN_WIDTH;
        record[block + 1..][..4 * SHORT_POSTINGS].copy_from_slice(self.rows.as_bytes());
        record[positions..][..SHORT_POSITION_BYTES].copy_from_slice(&self.positions[..SHORT_POSITION_BYTES]);
        out.truncate(start + positions + usize::from(narrow + middling + wide));
    }
}
