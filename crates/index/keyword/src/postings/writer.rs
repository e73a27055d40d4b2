//! Writes one word's record.

use zerocopy::IntoBytes;

use super::{BLOCK, Bitmap, Blocks, LARGE_TF, MARK_SPACING};
use crate::{
    encoding::{U40, push_varint},
    segment::Lengths,
};

/// Must follow the last list in a buffer, so that a reader may load whole words.
pub(crate) const PADDING: [u8; 64] = [0; 64];

/// A word in at least one row in this many gets a bitmap, which is far quicker to probe. For a rarer word a
/// sweep would read more bytes than it saves: at the limit a bitmap takes 7.5 a posting, and blocks take 1.1.
const DENSE_ONE_IN: usize = 48;

#[inline(always)]
pub(super) fn is_dense(postings: usize, segment_rows: u32) -> bool {
    postings > BLOCK && postings * DENSE_ONE_IN >= segment_rows as usize
}

/// One word's postings in a segment: at least one row, ascending, and the word's tf in each.
#[derive(Clone, Copy)]
pub(crate) struct NewList<'a> {
    pub rows: &'a [u32],
    pub tfs: &'a [u32],
}

impl NewList<'_> {
    /// Appends the record.
    #[inline(always)]
    pub fn write(self, lengths: &Lengths, positions_at: usize, out: &mut Vec<u8>) {
        let Self { rows, tfs } = self;
        let dense = is_dense(rows.len(), lengths.rows());
        let (mut large, mut narrow, mut middling) = (0, 0, 0);
        for (&row, &tf) in rows.iter().zip(tfs) {
            let width = lengths.position_width(row);
            large += usize::from(tf >= LARGE_TF.into());
            narrow += tf as usize * usize::from(width == 1);
            middling += tf as usize * usize::from(width == 2);
        }
        push_varint(out, rows.len() << 1 | usize::from(dense));
        for number in [large, positions_at, narrow, middling] {
            push_varint(out, number);
        }
        let mut before = 0;
        for run in tfs[..tfs.len() - 1].as_chunks::<MARK_SPACING>().0 {
            before += run.iter().map(|&tf| tf as usize).sum::<usize>();
            out.extend_from_slice(U40::new(before).as_bytes());
        }
        out.extend(tfs.iter().map(|&tf| tf.min(LARGE_TF.into()) as u8));
        if large > 0 {
            let large = (0_u32..).zip(tfs).filter(|&(_, &tf)| tf >= LARGE_TF.into());
            out.extend(large.flat_map(|(posting, &tf)| [posting, tf]).flat_map(u32::to_le_bytes));
        }
        if dense {
            Bitmap::write(rows, lengths.rows(), out);
        } else {
            Blocks::write(rows, out);
        }
    }
}
