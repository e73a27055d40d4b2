//! Sets of places in a text, in bounded memory.
//!
//! In 8 MiB of `0 0 0…`, every phrase of zeros is found four million times, and a query can keep dozens of such
//! sets at once. So places that crowd a text are kept as bits: half a megabyte for each length, where a list takes 32.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;

/// A shorter list is too small to be worth packing.
const LONG_LIST: usize = 4096;
/// Bits take less room than a list where at least one position in this many begins a span.
const BITS_PER_SPAN: usize = 8 * size_of::<Span>();

/// The positions of the first and last word of a place where a pattern is found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Span {
    pub first: u32,
    pub last: u32,
}

#[derive(Default)]
pub(crate) struct Spans {
    /// Ascending and distinct.
    listed: Vec<Span>,
    /// For each difference between `last` and `first`, the `first`s.
    packed: BTreeMap<u32, FixedBitSet>,
}

/// Where the spans of a set begin and where they end, each ascending.
pub(crate) struct Ends {
    firsts: Vec<u32>,
    lasts: Vec<u32>,
}

impl Ends {
    pub fn last_before(&self, at: u32) -> Option<u32> {
        self.lasts[..self.lasts.partition_point(|&last| last < at)].last().copied()
    }

    pub fn first_from(&self, at: u32) -> Option<u32> {
        self.firsts.get(self.firsts.partition_point(|&first| first < at)).copied()
    }
}

fn unpack(width: u32, firsts: &FixedBitSet) -> impl Iterator<Item = Span> {
    firsts.ones().map(move |first| Span { first: first as u32, last: first as u32 + width })
}

impl Spans {
    /// `listed` is ascending and distinct.
    pub fn new(listed: Vec<Span>) -> Self {
        let mut spans = Self { listed, packed: BTreeMap::new() };
        spans.pack();
        spans
    }

    fn pack(&mut self) {
        let Some(last) = self.listed.last().filter(|_| self.listed.len() >= LONG_LIST) else { return };
        let (positions, mut counts) = (last.first as usize + 1, BTreeMap::<u32, usize>::new());
        self.listed.iter().for_each(|span| *counts.entry(span.last - span.first).or_default() += 1);
        for (width, _) in counts.into_iter().filter(|&(_, count)| count * BITS_PER_SPAN >= positions) {
            self.packed.entry(width).or_default();
        }
        self.listed.retain(|span| {
            let firsts = self.packed.get_mut(&(span.last - span.first));
            firsts.map(|firsts| firsts.grow_and_insert(span.first as usize)).is_none()
        });
        self.listed.shrink_to_fit();
    }

    pub fn add(&mut self, other: Self) {
        for (width, firsts) in other.packed {
            self.packed.entry(width).or_default().union_with(&firsts);
        }
        self.listed.extend(other.listed);
        self.listed.sort();
        self.listed.dedup();
        self.pack();
    }

    pub fn is_empty(&self) -> bool {
        self.listed.is_empty() && self.packed.values().all(FixedBitSet::is_clear)
    }

    pub fn len(&self) -> usize {
        self.listed.len() + self.packed.values().map(|firsts| firsts.count_ones(..)).sum::<usize>()
    }

    pub fn retain(&mut self, keeps: impl Fn(&Span) -> bool) {
        self.listed.retain(&keeps);
        for (&width, firsts) in &mut self.packed {
            let all = firsts.clone();
            unpack(width, &all)
                .filter(|span| !keeps(span))
                .for_each(|span| firsts.remove(span.first as usize));
        }
    }

    pub fn ends(&self) -> Ends {
        let mut firsts = Vec::from_iter(self.listed.iter().map(|span| span.first));
        let mut lasts = Vec::from_iter(self.listed.iter().map(|span| span.last));
        if !self.packed.is_empty() {
            let (mut first_bits, mut last_bits) = (FixedBitSet::new(), FixedBitSet::new());
            for (&width, bits) in &self.packed {
                first_bits.union_with(bits);
                unpack(width, bits).for_each(|span| last_bits.grow_and_insert(span.last as usize));
            }
            firsts.extend(first_bits.ones().map(|first| first as u32));
            lasts.extend(last_bits.ones().map(|last| last as u32));
            firsts.sort();
        }
        lasts.sort();
        Ends { firsts, lasts }
    }

    /// The first `count` spans, in order.
    pub fn earliest(mut self, count: usize) -> Vec<Span> {
        for (&width, firsts) in &self.packed {
            self.listed.extend(unpack(width, firsts).take(count));
            self.listed.sort();
            self.listed.dedup();
            self.listed.truncate(count);
        }
        self.listed.truncate(count);
        self.listed
    }
}
