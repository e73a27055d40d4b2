//! The sketch of a root's merged list, which has no stored one.

use super::{NewList, Postings, Sketch};

/// A sketch starts at a multiple of this many bytes, so that no load of a whole line straddles two.
pub(crate) const SKETCH_ALIGNMENT: usize = 64;

pub(crate) struct SketchInMemory {
    bytes: Vec<u8>,
    start: usize,
}

impl SketchInMemory {
    pub fn new(list: &Postings<'_>, segment_rows: u32) -> Self {
        let (mut rows, mut tfs) = (vec![0; list.count()], vec![0; list.count()]);
        list.for_each(|posting, row| (rows[posting], tfs[posting]) = (row, list.tf(posting)));
        let mut written = Vec::new();
        Sketch::write(NewList { rows: &rows, tfs: &tfs }, segment_rows, &mut written);
        let mut bytes = Vec::<u8>::with_capacity(written.len() + SKETCH_ALIGNMENT);
        let start = bytes.as_ptr().addr().wrapping_neg() % SKETCH_ALIGNMENT;
        bytes.resize(start, 0);
        bytes.extend_from_slice(&written);
        Self { bytes, start }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}
