//! The rows of a segment that may pass a search's conditions, in forms that are quick to read cell by cell.

use std::{convert::Infallible, ops::Range, sync::Arc};

use fixedbitset::{Block, FixedBitSet};
use tidemark_fields::Matcher;

use super::{
    DenseSegment,
    directory::{CellSet, Directory},
};
use crate::{Generation, kernel::Kernel};

/// Rows of neighbouring cells are listed together, up to about this many, so prefetching runs across them.
const LIST_ROWS: usize = 4096;
/// The start of each cell's rows is a cache miss, so it is asked for this many cells early.
const RANGES_AHEAD: usize = 6;

/// Some rows of one segment. With a directory of their own, cells that have none of them cost nothing.
pub struct Subset {
    rows: Box<[u32]>,
    directory: Directory,
}

impl Subset {
    pub fn new(segment: &DenseSegment, mut rows: Vec<u32>) -> Arc<Self> {
        rows.sort_unstable();
        rows.dedup();
        Arc::new(Self { directory: segment.directory.narrowed_to(&rows), rows: rows.into() })
    }

    /// Ascending.
    pub fn rows(&self) -> &[u32] {
        &self.rows
    }
}

/// A set that includes a segment's visible rows that pass the conditions. Its parts may overlap.
/// The default is every row.
#[derive(Default)]
pub struct Matching<'a> {
    /// The rows in any of these, if there is such a limit,
    pub among: Option<Vec<Arc<Subset>>>,
    /// that also pass this, which is numbered like the segment,
    pub passing: Option<Matcher<'a>>,
    /// and these rows too.
    pub besides: Vec<Arc<Subset>>,
}

impl Matching<'_> {
    pub fn only(subset: Arc<Subset>) -> Self {
        Self { among: Some(vec![subset]), ..Self::default() }
    }

    pub fn add(&mut self, subset: Arc<Subset>) {
        if !subset.rows.is_empty() && (self.among.is_some() || self.passing.is_some()) {
            self.besides.push(subset);
        }
    }

    pub fn to_set(&self, segment: &DenseSegment) -> FixedBitSet {
        let mut set = FixedBitSet::with_capacity(segment.rows() as usize);
        let Ok(()) = self.list(segment, None, &mut Lists::default(), |rows| {
            set.extend(rows.iter().map(|&row| row as usize));
            Ok::<(), Infallible>(())
        });
        set
    }

    /// Passes on the set's rows in these cells, or in all, a list at a time.
    pub(super) fn list<E>(
        &self,
        segment: &DenseSegment,
        cells: Option<(Generation, &CellSet)>,
        lists: &mut Lists,
        mut take: impl FnMut(&[u32]) -> Result<(), E>,
    ) -> Result<(), E> {
        let passing = self.passing.as_ref();
        match (&self.among, passing) {
            (Some(_), _) => {}
            (None, None) => lists.add(&segment.directory, cells, |_| (), list_all, &mut take)?,
            (None, Some(matcher)) => lists.add(
                &segment.directory,
                cells,
                |range| matcher.prefetch(range),
                #[inline(always)]
                |range, list| list_passing(matcher, range, list),
                &mut take,
            )?,
        }
        let among = self.among.iter().flatten().map(|subset| (subset, passing));
        for (subset, passing) in among.chain(self.besides.iter().map(|subset| (subset, None))) {
            lists.add(
                &subset.directory,
                cells,
                |range| tidemark_segment::prefetch(&subset.rows[range.start as usize]),
                #[inline(always)]
                |range, list| {
                    let rows = &subset.rows[range.start as usize..];
                    match (passing, rows.first_chunk::<8>()) {
                        // Most runs are short, and one copy of fixed length takes no wrong branch.
                        (None, Some(first)) if range.len() <= first.len() => {
                            list.extend_from_slice(first);
                            list.truncate(list.len() - first.len() + range.len());
                        }
                        (None, _) => list.extend_from_slice(&rows[..range.len()]),
                        (Some(matcher), _) => {
                            list.extend(rows[..range.len()].iter().filter(|&&row| matcher.matches(row)))
                        }
                    }
                },
                &mut take,
            )?;
        }
        lists.flush(&mut take)
    }
}

/// Buffers that last for a search.
#[derive(Default)]
pub(super) struct Lists {
    ranges: Vec<Range<u32>>,
    rows: Vec<u32>,
}

impl Lists {
    #[inline(always)]
    fn add<E>(
        &mut self,
        directory: &Directory,
        cells: Option<(Generation, &CellSet)>,
        prefetch: impl Fn(Range<u32>),
        expand: impl Fn(Range<u32>, &mut Vec<u32>),
        take: &mut impl FnMut(&[u32]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.ranges.clear();
        match cells {
            Some((generation, cells)) => directory.find(generation, cells, &mut self.ranges),
            None => self.ranges.extend(Some(0..directory.rows()).filter(|all| !all.is_empty())),
        }
        self.ranges.iter().take(RANGES_AHEAD).cloned().for_each(&prefetch);
        let mut next = 0;
        while next < self.ranges.len() {
            Kernel::best().run(
                #[inline(always)]
                || {
                    // Bounding the rows looked at too keeps the checks for a stop coming.
                    let mut looked_at = 0;
                    while next < self.ranges.len()
                        && self.rows.len() < LIST_ROWS
                        && looked_at < 64 * LIST_ROWS
                    {
                        self.ranges.get(next + RANGES_AHEAD).cloned().map(&prefetch);
                        let range = &mut self.ranges[next];
                        let end = range.end.min(range.start + LIST_ROWS as u32);
                        let part = std::mem::replace(&mut range.start, end)..end;
                        next += usize::from(end == range.end);
                        looked_at += part.len();
                        expand(part, &mut self.rows);
                    }
                },
            );
            if next < self.ranges.len() {
                self.flush(take)?;
            }
        }
        Ok(())
    }

    fn flush<E>(&mut self, take: &mut impl FnMut(&[u32]) -> Result<(), E>) -> Result<(), E> {
        let result = take(&self.rows);
        self.rows.clear();
        result
    }
}

#[inline(always)]
fn list_all(range: Range<u32>, list: &mut Vec<u32>) {
    // Steps of a fixed length, with the excess dropped, spare most wrong branches.
    let length = list.len() + range.len();
    list.extend(range.start..range.start.saturating_add(range.len().next_multiple_of(64) as u32));
    list.truncate(length);
}

/// Adds the rows of a range, of at most [`LIST_ROWS`], that pass a filter.
#[inline(always)]
fn list_passing(matcher: &Matcher<'_>, range: Range<u32>, list: &mut Vec<u32>) {
    const STEP: usize = 8;
    let blocks = &mut [0; LIST_ROWS / Block::BITS as usize][..range.len().div_ceil(Block::BITS as usize)];
    matcher.mark(range.start, blocks);
    blocks[blocks.len() - 1] &= Block::MAX >> (blocks.len() * Block::BITS as usize - range.len());
    let mut length = list.len();
    let count: u32 = blocks.iter().map(|bits| bits.count_ones()).sum();
    list.resize(length + count as usize + STEP, 0);
    for (first, &mut mut bits) in range.step_by(Block::BITS as usize).zip(blocks) {
        // Writing several rows at a time, and then over those that weren't there, spares most wrong branches.
        loop {
            for row in &mut list[length..length + STEP] {
                *row = first.wrapping_add(bits.trailing_zeros());
                length += usize::from(bits != 0);
                bits &= bits.wrapping_sub(1);
            }
            if bits == 0 {
                break;
            }
        }
    }
    list.truncate(length);
}
