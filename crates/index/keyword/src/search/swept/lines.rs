//! The cache lines that a sweep of many sketches will read in its next zone.
//!
//! A sweep reads a line or two of each sketch in turn, but memory is quicker to give one sketch's lines in a row. So
//! while a zone is added quad by quad, the next is asked for sketch by sketch. See `journal/keyword-paragraphs.md`.

use std::{array, ops::Range, ptr};

use crate::{postings::Sketch, search::stream::grow};

const LINE: usize = 64;
/// With fewer sketches, each just asks for the bytes that follow its own.
const FEWEST_SKETCHES: usize = 12;
/// The lines that are listed between two tests for the end.
const STEP: usize = 32;

#[derive(Default)]
pub(super) struct Lines {
    /// Those after the first `count` mean nothing.
    addresses: Vec<usize>,
    count: usize,
}

impl Lines {
    /// Starts over with the lines of some quads, or with none if the sketches are few.
    #[inline(always)]
    pub fn list(&mut self, sketches: &[(Sketch<'_>, f32)], quads: Range<usize>) {
        self.count = 0;
        if sketches.len() < FEWEST_SKETCHES {
            return;
        }
        for (sketch, _) in sketches {
            let bytes = sketch.bytes_of(quads.clone()).as_ptr_range();
            let first = bytes.start.addr() / LINE;
            let count = bytes.end.addr().div_ceil(LINE) - first;
            grow(&mut self.addresses, self.count + count + STEP, 0);
            let steps =
                self.addresses[self.count..][..count.next_multiple_of(STEP)].as_chunks_mut::<STEP>().0;
            for (place, step) in steps.iter_mut().enumerate() {
                *step = array::from_fn(|line| (first + STEP * place + line) * LINE);
            }
            self.count += count;
        }
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Each step of it starts loading two lines, which is a little more than most sketches have for a quad.
    #[inline(always)]
    pub fn prefetches(&self) -> impl Iterator<Item = ()> {
        let pairs = self.addresses[..self.count.next_multiple_of(2)].as_chunks::<2>().0;
        let prefetch = |&line: &usize| tidemark_segment::prefetch(ptr::without_provenance::<u8>(line));
        pairs.iter().map(move |pair| pair.iter().for_each(prefetch))
    }
}
