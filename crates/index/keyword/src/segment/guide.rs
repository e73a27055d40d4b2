//! Finds the words that a root stands for with few cache misses.
//!
//! A binary search of a large dictionary waits for memory some forty times. The guide has the first bytes of every
//! few words, so it leaves a short run of entries, which are fetched together.

use std::{ops::Range, sync::OnceLock};

use tidemark_segment::checked_apart;

use super::{Dictionary, Entry};
use crate::{
    encoding::{U40, array, prefetch},
    head::{head_mask, head_of},
};

/// The words for each of the guide's. It takes two bytes a word. A search fetches about as many entries in vain.
const SPACING: usize = 4;
/// How many entries ahead one is asked for.
const AHEAD: usize = 64;

/// [`Entry::start`] of every [`SPACING`]th word. It is made when a root is first looked up.
#[derive(Default)]
pub(super) struct Guide(OnceLock<Box<[u64]>>);

/// A binary search of a guide, in steps, so that several can wait for memory together.
pub(crate) struct RootSearch<'a, 'r> {
    dictionary: &'a Dictionary,
    root: &'r [u8],
    starts: &'a [u64],
    /// The least start of the root's words, and the places in `starts` where that may belong.
    least: u64,
    left: Range<usize>,
    /// Once it has ended: a part of the dictionary's order that covers the root's words.
    order: Option<&'a [U40]>,
}

fn padded(root: &[u8], filler: u8) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|at| *root.get(at).unwrap_or(&filler)))
}

impl<'a, 'r> RootSearch<'a, 'r> {
    pub fn new(dictionary: &'a Dictionary, root: &'r [u8]) -> Self {
        let starts = dictionary.guide.0.get_or_init(|| {
            checked_apart(|| {
                let order: &[U40] = array(dictionary.order.read_all());
                let start = |place: usize| {
                    let ahead = order.get(place + AHEAD * SPACING);
                    ahead.inspect(|at| prefetch(dictionary.section().unnoted(), at.get()));
                    dictionary.entry(order[place]).start()
                };
                (0..order.len()).step_by(SPACING).map(start).collect()
            })
        });
        Self { dictionary, root, starts, least: padded(root, 0), left: 0..starts.len(), order: None }
    }

    /// Returns whether there are more steps to take.
    #[inline]
    pub fn step(&mut self) -> bool {
        let Range { start, end } = self.left;
        if start < end {
            let middle = start.midpoint(end);
            self.left = std::hint::select_unpredictable(
                self.starts[middle] < self.least,
                middle + 1..end,
                start..middle,
            );
            prefetch(self.starts, self.left.start.midpoint(self.left.end));
            return true;
        }
        if self.order.is_none() {
            let (most, order) = (padded(self.root, u8::MAX), &self.dictionary.order);
            let end = start + self.starts[start..].iter().take_while(|&&own| own <= most).count();
            let order: &[U40] =
                order.entries(start.saturating_sub(1) * SPACING..(end * SPACING).min(order.count::<U40>()));
            order
                .iter()
                .take(2 * AHEAD)
                .step_by(8)
                .chain(order.last())
                .for_each(|at| tidemark_segment::prefetch(at));
            self.order = Some(order);
        }
        false
    }

    fn fetch(&self, at: &U40) {
        prefetch(self.dictionary.section().unnoted(), at.get());
        prefetch(self.dictionary.section().unnoted(), at.get() + 32);
    }

    pub fn prefetch_entries(&self) {
        self.order.into_iter().flatten().take(AHEAD).for_each(|at| self.fetch(at));
    }

    /// Those of the root's words, in order. All the steps must have been taken.
    pub fn entries(self) -> impl Iterator<Item = Entry<'a>> + use<'a, 'r> {
        let (order, dictionary, root) =
            (self.order.expect("the search has ended"), self.dictionary, self.root);
        // The guide tells only eight bytes apart, so the first word of a longer root may be anywhere.
        let may_precede = if root.len() <= size_of::<u64>() { SPACING.min(order.len()) } else { order.len() };
        let (head, kept) = (head_of(root), head_mask(root.len()));
        let is_own = move |entry: &Entry<'_>| {
            entry.word.len() >= root.len()
                && entry.head() & kept == head
                && (root.len() <= 16 || entry.word.starts_with(root))
        };
        let first = order[..may_precede].partition_point(|&at| {
            let entry = dictionary.entry(at);
            let (own, sought) = (entry.head().swap_bytes(), head.swap_bytes());
            own < sought || own == sought && entry.word < root
        });
        let entries = (first..order.len()).map(move |place| {
            order.get(place + AHEAD - SPACING).inspect(|at| self.fetch(at));
            dictionary.entry(order[place])
        });
        entries.take_while(is_own)
    }
}
