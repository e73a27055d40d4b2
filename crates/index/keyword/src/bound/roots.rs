//! What the statistics need to know of a root's rows.

use fixedbitset::{Block, FixedBitSet};
use tidemark_segment::Stopped;
use tidemark_text::Term;

use super::{
    join::{self, has, insert},
    lists::Lists,
    wide::wide,
};
use crate::{KeywordSegment, Stop, encoding::ones, postings::BLOCK};

/// How many of the `visible` rows have a word of the root.
pub(crate) fn count_root(
    segment: &KeywordSegment,
    root: &Term,
    visible: &FixedBitSet,
    stop: Stop<'_>,
) -> Result<u64, Stopped> {
    let mut lists = Lists::default();
    lists.push_root(segment, root, stop)?;
    let mut bits = vec![0; visible.as_slice().len()];
    lists.add_sparse_rows(0, &mut bits);
    Ok(join::count_union(&bits, &Vec::from_iter(lists.bitmaps(0).map(|it| it.1)), visible.as_slice()) as u64)
}

/// Each row once for each of the root's words that it has but the first. Nothing, if that makes more than `most`.
pub(crate) fn repeated_rows(
    segment: &KeywordSegment,
    root: &Term,
    most: usize,
    stop: Stop<'_>,
) -> Result<Option<Vec<u32>>, Stopped> {
    let mut lists = Lists::default();
    lists.push_root(segment, root, stop)?;
    let (mut seen, mut repeated) = (vec![0; segment.rows().div_ceil(Block::BITS) as usize], Vec::new());
    wide(
        #[inline(always)]
        || {
            for (number, (_, bitmap)) in lists.bitmaps(0).enumerate() {
                let words = seen.iter_mut().zip(bitmap.words);
                if number == 0 {
                    words.for_each(|(seen, word)| *seen = word.get() as Block);
                    continue;
                }
                for (first, (seen, word)) in (0..).step_by(64).zip(words) {
                    repeated.extend(ones(*seen as u64 & word.get()).map(|bit| first + bit));
                    *seen |= word.get() as Block;
                }
                (repeated.len() <= most).then_some(())?;
            }
            let (mut rows, mut again) = ([0; BLOCK], [0; BLOCK]);
            for (_, blocks) in lists.blocks(0) {
                for block in 0..blocks.blocks() {
                    blocks.prefetch_block(block + join::BLOCKS_AHEAD);
                    let (count, mut kept) = (blocks.unpack(block, &mut rows), 0);
                    for &row in &rows[..count] {
                        again[kept % BLOCK] = row;
                        kept += usize::from(has(&seen, row));
                        insert(&mut seen, row);
                    }
                    repeated.extend_from_slice(&again[..kept]);
                }
                (repeated.len() <= most).then_some(())?;
            }
            for stray in lists.strays_of(0) {
                repeated.extend(has(&seen, stray.row).then_some(stray.row));
                insert(&mut seen, stray.row);
            }
            Some(())
        },
    );
    Ok(Some(repeated).filter(|repeated| repeated.len() <= most))
}
