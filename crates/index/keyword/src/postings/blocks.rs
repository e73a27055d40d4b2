//! The rows of a rarer word: blocks of 128 bit-packed gaps.
//!
//! A block is its bit width and then its gaps. Full blocks use the SIMD layout of `BitPacker4x`; a shorter
//! last one packs its gaps end to end. A list of several blocks starts with a table of them.

#[cfg(target_arch = "x86_64")]
pub(crate) mod dealt;
#[cfg(target_arch = "x86_64")]
mod last;

use bitpacking::{BitPacker, BitPacker4x};
use zerocopy::little_endian::U32;

use crate::encoding::{Reader, prefetch};

pub(crate) const BLOCK: usize = BitPacker4x::BLOCK_LEN;
/// A short block of this width holds its rows themselves, and not their gaps. No gap needs so many bits.
pub(super) const PLAIN_WIDTH: u8 = 32;

#[derive(Clone, Copy)]
pub(crate) struct Blocks<'a> {
    count: usize,
    /// For each block but the last, its last row and where it ends in `packed`.
    last_rows: &'a [U32],
    ends: &'a [U32],
    /// Runs on past the list's own bytes.
    packed: &'a [u8],
}

/// One block's rows, padded with `u32::MAX`.
#[derive(Clone)]
pub(crate) struct Decoded {
    pub rows: [u32; BLOCK],
    block: usize,
    /// The block answers for rows from `low` to `high`, both included.
    low: u32,
    high: u32,
}

impl Default for Decoded {
    fn default() -> Self {
        Self { rows: [0; BLOCK], block: 0, low: 1, high: 0 }
    }
}

impl Decoded {
    /// Readies it for another list.
    pub fn forget(&mut self) {
        (self.block, self.low, self.high) = (0, 1, 0);
    }

    /// The posting of `rows[0]`.
    pub fn first_posting(&self) -> usize {
        self.block * BLOCK
    }

    /// Whether `row` could be in no other block.
    #[inline(always)]
    pub fn covers(&self, row: u32) -> bool {
        (self.low..=self.high).contains(&row)
    }
}

/// How many of a block's rows come before `row`.
#[inline(always)]
pub(crate) fn rank_in_block(rows: &[u32; BLOCK], row: u32) -> usize {
    // Comparing them all takes a few SIMD instructions, and no step waits for another.
    rows.iter().map(|&other| u32::from(other < row)).sum::<u32>() as usize
}

impl<'a> Blocks<'a> {
    pub(super) fn write(rows: &[u32], out: &mut Vec<u8>) {
        let (table, entries) = (out.len(), (rows.len() - 1) / BLOCK);
        out.resize(table + entries * 8, 0);
        let (packed, mut previous) = (out.len(), 0);
        for (index, block) in rows.chunks(BLOCK).enumerate() {
            if block.len() == BLOCK {
                let packer = BitPacker4x::new();
                let width = packer.num_bits_sorted(previous, block);
                out.push(width);
                let start = out.len();
                out.resize(start + BitPacker4x::compressed_block_size(width), 0);
                packer.compress_sorted(previous, block, &mut out[start..], width);
            } else {
                write_short_block(previous, block, out);
            }
            previous = block[block.len() - 1];
            if index < entries {
                let end = (out.len() - packed) as u32;
                out[table + index * 4..][..4].copy_from_slice(&previous.to_le_bytes());
                out[table + (entries + index) * 4..][..4].copy_from_slice(&end.to_le_bytes());
            }
        }
    }

    /// Leaves `reader` at the end of the list, or past it.
    #[inline]
    pub(super) fn read(reader: &mut Reader<'a>, count: usize, segment_rows: u32) -> Self {
        let entries = (count - 1) / BLOCK;
        let (last_rows, ends): (_, &[U32]) = (reader.array(entries), reader.array(entries));
        let packed = reader.0;
        // Where the last block really starts is in the table, but reading that would wait for memory.
        let at_most = entries + 1 + (count * (segment_rows.max(1).ilog2() as usize + 1)).div_ceil(8);
        reader.array::<u8>(at_most.min(packed.len()));
        Self { count, last_rows, ends, packed }
    }

    /// A list of one block, which `packed` starts with.
    #[inline]
    pub(super) fn single(count: usize, packed: &'a [u8]) -> Self {
        Self { count, last_rows: &[], ends: &[], packed }
    }

    pub(super) fn prefetch(&self) {
        prefetch(self.last_rows, 0);
        prefetch(self.ends, 0);
        (0..(self.count / 32 + 1).min(4)).for_each(|line| prefetch(self.packed, 64 * line));
    }

    /// Starts loading where its blocks are.
    #[inline(always)]
    pub fn prefetch_table(&self) {
        for entry in (0..self.last_rows.len().min(512)).step_by(16).chain(self.last_rows.len().checked_sub(1))
        {
            prefetch(self.last_rows, entry);
            prefetch(self.ends, entry);
        }
        prefetch(self.packed, 0);
    }

    /// No later row is in this block.
    #[inline(always)]
    pub fn last_row(&self, block: usize) -> u32 {
        self.last_rows.get(block).map_or(u32::MAX, |last| last.get())
    }

    /// Starts loading a block, if there is one.
    #[inline(always)]
    pub fn prefetch_block(&self, block: usize) {
        if block < self.blocks() {
            let start = block.checked_sub(1).map_or(0, |before| self.ends[before].get() as usize);
            (0..4).for_each(|line| prefetch(self.packed, start + 64 * line));
        }
    }

    /// Starts loading the part of the table that comes some way after a block's.
    #[inline(always)]
    pub fn prefetch_table_after(&self, block: usize) {
        prefetch(self.last_rows, block + 24);
        prefetch(self.ends, block + 24);
    }

    pub fn blocks(&self) -> usize {
        self.last_rows.len() + 1
    }

    /// Pads a short block with `u32::MAX`. Returns the number of its rows.
    #[inline(always)]
    pub fn unpack(&self, block: usize, rows: &mut [u32; BLOCK]) -> usize {
        let (previous, packed) = self.start_of(block);
        let (width, packed) = (packed[0], &packed[1..]);
        let count = (self.count - block * BLOCK).min(BLOCK);
        #[cfg(target_arch = "x86_64")]
        if let Some(dealable) = self.dealable(block).filter(|_| dealt::is_supported()) {
            // SAFETY: the feature is present.
            unsafe { dealt::unpack_in_order(dealable, rows) };
            return count;
        }
        #[cfg(target_arch = "x86_64")]
        if count == BLOCK && width <= super::x86::MAX_WIDTH && is_x86_feature_detected!("avx512f") {
            // SAFETY: the feature is present.
            unsafe { super::x86::unpack(previous, packed, width, rows) };
            return count;
        }
        if count == BLOCK {
            BitPacker4x::new().decompress_sorted(previous, packed, rows, width);
        } else {
            *rows = [u32::MAX; BLOCK];
            #[cfg(target_arch = "x86_64")]
            if last::suits(packed, width, count) {
                // SAFETY: the feature is present.
                unsafe { last::unpack(previous, packed, width, count, rows) };
                return count;
            }
            read_short_block(previous, packed, width, count, |index, row| rows[index] = row);
        }
        count
    }

    /// Unpacks a full block with the row of posting `4 * turn + hand` at `32 * hand + turn`, if that is quicker than
    /// [`Self::unpack`]. Returns whether it did.
    #[inline(always)]
    #[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
    pub fn deal(&self, block: usize, rows: &mut [u32; BLOCK]) -> bool {
        #[cfg(target_arch = "x86_64")]
        if let Some(dealable) = self.dealable(block).filter(|_| dealt::is_supported()) {
            // SAFETY: the feature is present.
            unsafe { dealt::unpack(dealable, rows) };
            return true;
        }
        false
    }

    #[cfg(target_arch = "x86_64")]
    #[inline(always)]
    pub fn dealable(&self, block: usize) -> Option<dealt::Dealable<'a>> {
        let (previous, packed) = self.start_of(block);
        let (&width, packed) = packed.split_first()?;
        dealt::Dealable::new(previous, packed, width).filter(|_| (block + 1) * BLOCK <= self.count)
    }

    /// The row that a block's gaps start from, and its bytes.
    #[inline(always)]
    fn start_of(&self, block: usize) -> (u32, &'a [u8]) {
        match block.checked_sub(1) {
            Some(before) => (self.last_rows[before].get(), &self.packed[self.ends[before].get() as usize..]),
            None => (0, self.packed),
        }
    }

    /// The only block that could hold `row`. It is quickest to find a little after `near`.
    #[inline(always)]
    pub fn covering(&self, row: u32, near: usize) -> usize {
        let is_before = |last: &U32| last.get() < row;
        let (earlier, later) = self.last_rows.split_at(near);
        if !earlier.last().is_none_or(is_before) {
            return earlier.partition_point(is_before);
        }
        match later.first_chunk::<16>() {
            Some(next) if !is_before(&next[15]) => near + next.iter().filter(|last| is_before(last)).count(),
            _ => near + later.partition_point(is_before),
        }
    }

    /// Leaves in `decoded` the block that covers `row`.
    #[inline(always)]
    pub fn seek(&self, row: u32, decoded: &mut Decoded) {
        if !decoded.covers(row) {
            let block = self.covering(row, decoded.block);
            decoded.block = block;
            decoded.low = block.checked_sub(1).map_or(0, |before| self.last_rows[before].get() + 1);
            decoded.high = self.last_row(block);
            self.unpack(block, &mut decoded.rows);
        }
    }

    #[inline(always)]
    pub(super) fn for_each(&self, mut visit: impl FnMut(usize, u32)) {
        if self.count < BLOCK {
            // Most lists are a few rows, for which even clearing a buffer would be most of the work.
            return read_short_block(0, &self.packed[1..], self.packed[0], self.count, visit);
        }
        let mut rows = [0; BLOCK];
        for block in 0..self.blocks() {
            let count = self.unpack(block, &mut rows);
            for (index, &row) in rows[..count].iter().enumerate() {
                visit(block * BLOCK + index, row);
            }
        }
    }
}

fn write_short_block(previous: u32, rows: &[u32], out: &mut Vec<u8>) {
    let gaps = || rows.iter().scan(previous, |previous, &row| Some(row - std::mem::replace(previous, row)));
    let width = u32::BITS - gaps().fold(0, |all, gap| all | gap).leading_zeros();
    out.push(width as u8);
    let (mut pending, mut bits) = (0u64, 0);
    for gap in gaps() {
        pending |= u64::from(gap) << bits;
        bits += width;
        if bits >= 32 {
            out.extend_from_slice(&(pending as u32).to_le_bytes());
            (pending, bits) = (pending >> 32, bits - 32);
        }
    }
    let end = out.len() + bits.div_ceil(8) as usize;
    out.extend_from_slice(&(pending as u32).to_le_bytes());
    out.truncate(end);
}

/// Reads 8 bytes at a time, which the padding after the last list allows.
#[inline(always)]
fn read_short_block(
    mut previous: u32,
    packed: &[u8],
    width: u8,
    count: usize,
    mut visit: impl FnMut(usize, u32),
) {
    let kept = if width == PLAIN_WIDTH { 0 } else { u32::MAX };
    let (mask, width) = ((1u64 << width) - 1, usize::from(width));
    let packed = &packed[..count * width / 8 + 8];
    for index in 0..count {
        let bit = index * width;
        // SAFETY: `bit` is below `count * width`, so the 8 bytes are within `packed`.
        let window = unsafe { packed.as_ptr().add(bit / 8).cast::<u64>().read_unaligned() };
        previous = (previous & kept) + (u64::from_le(window) >> (bit % 8) & mask) as u32;
        visit(index, previous);
    }
}
