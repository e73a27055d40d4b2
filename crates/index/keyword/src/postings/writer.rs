//! Gathers one word's postings and writes their record.

use zerocopy::IntoBytes;

use super::{BLOCK, Bitmap, Blocks, LARGE_TF, MARK_SPACING, position_width};
use crate::{
    encoding::{U40, push_varint},
    segment::Lengths,
};

/// A word in at least one row in this many gets a bitmap, which is far quicker to probe. For a rarer word a
/// sweep would read more bytes than it saves: at the limit a bitmap takes 7.5 a posting, and blocks take 1.1.
const DENSE_ONE_IN: usize = 48;

pub(crate) struct ListWriter<'a> {
    lengths: &'a Lengths,
    rows: Vec<u32>,
    impacts: Vec<u8>,
    small_tfs: Vec<u8>,
    large_tfs: Vec<u8>,
    marks: Vec<U40>,
    /// How many positions there are of each width, at half of that width.
    positions: [usize; 3],
}

impl<'a> ListWriter<'a> {
    /// Must follow the last list in a buffer, so that a reader may load whole words.
    pub const PADDING: [u8; 64] = [0; 64];

    pub fn new(lengths: &'a Lengths) -> Self {
        let (rows, impacts, small_tfs, large_tfs, marks) = Default::default();
        Self { lengths, rows, impacts, small_tfs, large_tfs, marks, positions: [0; 3] }
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Rows must ascend. Returns the bytes that each of this row's positions takes.
    #[inline(always)]
    pub fn push(&mut self, row: u32, tf: u32) -> usize {
        let (posting, length) = (self.rows.len(), self.lengths.of(row));
        if posting % MARK_SPACING == 0 && posting > 0 {
            self.marks.push(U40::new(self.positions.iter().sum()));
        }
        if tf >= LARGE_TF.into() {
            self.large_tfs.extend([posting as u32, tf].into_iter().flat_map(u32::to_le_bytes));
        }
        self.rows.push(row);
        self.small_tfs.push(tf.min(LARGE_TF.into()) as u8);
        self.impacts.push(self.lengths.damping().impact(tf, length));
        let width = position_width(length);
        self.positions[width / 2] += tf as usize;
        width
    }

    /// Appends the record of a list that is not empty, and starts a new list.
    pub fn finish(&mut self, positions_at: usize, out: &mut Vec<u8>) {
        let count = self.rows.len();
        let dense = count > BLOCK && count * DENSE_ONE_IN >= self.lengths.rows() as usize;
        push_varint(out, count << 1 | usize::from(dense));
        out.push(self.impacts.iter().copied().max().expect("the list is not empty"));
        for number in [self.large_tfs.len() / 8, positions_at, self.positions[0], self.positions[1]] {
            push_varint(out, number);
        }
        if count > BLOCK {
            let mut start = 0;
            out.extend((0..self.lengths.zones()).map(|zone| {
                let within = self.rows[start..].partition_point(|&row| self.lengths.zone_of(row) <= zone);
                start += within;
                self.impacts[start - within..start].iter().copied().max().unwrap_or(0)
            }));
        }
        if count > MARK_SPACING {
            out.extend_from_slice(self.marks.as_bytes());
        }
        match self.small_tfs[..] {
            [only] => out.push(only),
            _ => out.extend_from_slice(&self.small_tfs),
        }
        if !self.large_tfs.is_empty() {
            out.append(&mut self.large_tfs);
        }
        match dense {
            true => Bitmap::write(&self.rows, self.lengths.rows(), out),
            false => Blocks::write(&self.rows, &self.impacts, out),
        }
        self.rows.clear();
        self.small_tfs.clear();
        self.impacts.clear();
        self.marks.clear();
        self.positions = [0; 3];
    }
}
