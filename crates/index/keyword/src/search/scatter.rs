//! Adds up the sparse lists' bounds in one piece, posting by posting, and keeps their rows until the window ends.

use std::ops::Range;

use super::{
    cursor::Cursor,
    grow,
    kernels::{Kernels, LANES},
    plan::Plan,
    route::Piece,
    window::Window,
};
use crate::{
    encoding::ones,
    postings::{BLOCK, CLASSES, LAST_CLASS, Line, QUAD_ROWS, STRETCH},
    segment::MAX_ZONE_ROWS,
};

/// The postings that are added between two tests for the end.
const STEP: usize = 8;
/// With fewer postings than this for each quad, going through them again is quicker than going through all the sums.
const FEW_A_QUAD: usize = 8;

/// A byte for each row of a strip.
pub(super) type Strip = [Line; 8];

/// There is one for any row of 16 bits, so that none has to be checked. Only a piece's are used.
#[repr(C, align(64))]
struct Sums([u8; 1 << u16::BITS]);

impl Default for Sums {
    fn default() -> Self {
        Self([0; _])
    }
}

/// One list's postings in one piece.
#[derive(Clone, Copy)]
struct Span {
    /// Where they end among the offsets.
    end: u32,
    /// From a place among the offsets to its posting. It wraps.
    to_posting: u32,
}

#[derive(Default)]
pub(super) struct Scatter {
    /// One for each sparse list, and any that other segments needed.
    cursors: Vec<Cursor>,
    /// The rows of the window's postings, by piece and then by list, each counted from its piece's first.
    offsets: Vec<u16>,
    /// For each piece and list.
    spans: Vec<Span>,
    /// Each piece's first row, and where its offsets start.
    first_rows: Vec<u32>,
    starts: Vec<u32>,
    /// The places of the last piece's offsets, and their bounds.
    last: Range<usize>,
    bounds: Vec<u8>,
    /// Between pieces they are 0.
    sums: Box<Sums>,
}

impl Scatter {
    #[inline(always)]
    pub fn begin_segment(&mut self, plan: &Plan<'_>, first: Piece) {
        grow(&mut self.cursors, plan.sparse.len(), Cursor::default());
        for (cursor, list) in self.cursors.iter_mut().zip(&plan.sparse) {
            cursor.begin(list);
            cursor.expect(list, first.rows());
        }
    }

    pub fn begin_window(&mut self) {
        self.spans.clear();
        self.first_rows.clear();
        self.starts.clear();
        self.last = 0..0;
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.cursors) + size_of_val(&*self.offsets) + self.spans.capacity() * size_of::<Span>()
    }

    /// Those of the whole window.
    #[inline(always)]
    pub fn postings(&self) -> usize {
        self.last.end
    }

    /// Adds up the window's current piece, and starts loading the next.
    #[inline(always)]
    pub fn add(
        &mut self,
        kernels: impl Kernels,
        plan: &Plan<'_>,
        window: &Window,
        piece: Piece,
        next: Piece,
    ) {
        // A tf of 15 stands for all larger ones.
        let classes = std::array::from_fn(|tf| if tf < 15 { CLASSES[tf] } else { LAST_CLASS });
        let (start, rows, mut count) = (self.last.end, piece.rows(), 0);
        self.first_rows.push(rows.start);
        self.starts.push(start as u32);
        for (cursor, list) in self.cursors.iter_mut().zip(&plan.sparse) {
            cursor.expect(list, next.rows());
            grow(&mut self.offsets, start + count + MAX_ZONE_ROWS + BLOCK, 0);
            grow(&mut self.bounds, count + MAX_ZONE_ROWS + BLOCK, 0);
            let to_posting = cursor.seek(kernels, list, rows.start).wrapping_sub(start + count) as u32;
            let table = kernels.look_up(window.table(list.list), &classes);
            let room = (&mut self.offsets[start + count..], &mut self.bounds[count..]);
            count += cursor.take(kernels, list, rows.clone(), &table, room);
            self.spans.push(Span { end: (start + count) as u32, to_posting });
        }
        self.last = start..start + count;
        if count > 0 {
            self.bounds[count..][..STEP].fill(0);
            let padded = count.next_multiple_of(STEP);
            add_each(&mut self.sums, &self.offsets[start..][..padded], &self.bounds[..padded]);
        }
    }

    #[inline(always)]
    pub fn are_few(&self, piece: Piece) -> bool {
        self.last.len() < FEW_A_QUAD * piece.span().len()
    }

    /// Visits each posting's row, counted from the piece's first, if its sum reaches what its quad needs. It clears
    /// the sums if `CLEARS`, and then visits no row twice, provided that no need is 0.
    #[inline(always)]
    pub fn reaching<const CLEARS: bool>(&mut self, needs: &[u8; STRETCH], mut visit: impl FnMut(u32, u8)) {
        for &offset in &self.offsets[self.last.clone()] {
            let sum = &mut self.sums.0[usize::from(offset)];
            let sum = if CLEARS { std::mem::take(sum) } else { *sum };
            if sum >= needs[usize::from(offset) / QUAD_ROWS as usize % STRETCH] {
                visit(offset.into(), sum);
            }
        }
    }

    /// Those of the piece, by quad.
    #[inline(always)]
    pub fn sums(&mut self) -> &mut [[Strip; 2]; STRETCH] {
        let strips = self.sums.0.as_chunks_mut().0.as_chunks_mut().0;
        strips.as_chunks_mut().0.first_chunk_mut().expect("they have a zone")
    }

    /// That of a row, counted from the piece's first.
    #[inline(always)]
    pub fn sum(&self, offset: u32) -> u8 {
        self.sums.0[usize::from(offset as u16)]
    }

    /// Undoes [`Self::add`], in all but the quads that are `clear`.
    #[inline(always)]
    pub fn clear(&mut self, piece: Piece, clear: u16) {
        let others = !u64::from(clear) & ((1 << piece.span().len()) - 1);
        if self.last.len() < FEW_A_QUAD * others.count_ones() as usize {
            self.offsets[self.last.clone()].iter().for_each(|&offset| self.sums.0[usize::from(offset)] = 0);
        } else {
            ones(others).for_each(|quad| self.sums()[quad as usize % STRETCH] = [[[0; _]; _]; _]);
        }
    }

    /// Visits each sparse list that has a row of the window, by its place among those, with the row's posting.
    #[inline(always)]
    pub fn find(&self, kernels: impl Kernels, lists: usize, row: u32, mut visit: impl FnMut(usize, usize)) {
        let piece = self.first_rows.partition_point(|&first| first <= row) - 1;
        let spans = &self.spans[piece * lists..][..lists];
        let Some(last) = spans.last() else { return };
        let (start, sought) = (self.starts[piece], (row - self.first_rows[piece]) as u16);
        let steps = self.offsets[start as usize..].as_chunks().0;
        for (first, offsets) in (start..last.end).step_by(2 * LANES).zip(steps) {
            for at in ones(kernels.equal(offsets, sought).into()).map(|lane| first + lane) {
                let list = spans.partition_point(|span| span.end <= at);
                if let Some(span) = spans.get(list) {
                    visit(list, at.wrapping_add(span.to_posting) as usize);
                }
            }
        }
    }
}

#[inline(never)]
fn add_each(Sums(sums): &mut Sums, offsets: &[u16], bounds: &[u8]) {
    for (offsets, bounds) in offsets.as_chunks::<STEP>().0.iter().zip(bounds.as_chunks::<STEP>().0) {
        for (&offset, &bound) in offsets.iter().zip(bounds) {
            let sum = &mut sums[usize::from(offset)];
            let is_over;
            (*sum, is_over) = sum.overflowing_add(bound);
            // A saturating sum takes twice the instructions, and nearly none is too large.
            if is_over {
                saturate(sum);
            }
        }
    }
}

#[cold]
#[inline(never)]
fn saturate(sum: &mut u8) {
    *sum = u8::MAX;
}
