//! What a dense search asks of its caller, which alone knows about documents and commits.

use std::{ops::Range, sync::Arc};

use fixedbitset::FixedBitSet;
use tidemark_segment::{Scored, Stopped};

use super::{Bounded, Hopeful, Matching};

/// Keeps the best rows. A row is named by its segment's place in the list being searched, and its number there.
pub trait DenseCollector: Shortcuts {
    /// How many rows it keeps.
    fn depth(&self) -> usize;

    /// A row whose score is strictly below this cannot be kept. It only rises, until [`Self::start_over`].
    fn threshold(&self) -> f32;

    /// Says that these rows, each with its segment, are about to be offered or tested one by one. They are 64
    /// at most. It returns a bit for each that fails the filter. No other rows are offered or tested.
    fn expect(&mut self, rows: impl Iterator<Item = (usize, u32)> + Clone) -> u64;

    /// It may return true if it has thereby found that the row [counts](Self::counts), which spares a call.
    fn offer(&mut self, segment: usize, row: Scored) -> bool;

    /// Whether the row steers the search. One that was sealed after the pinned commits does, though it is not listed.
    fn counts(&self, segment: usize, row: u32) -> bool;

    /// That of the row's document. It may be any, if the row is dead.
    fn slot(&self, segment: usize, row: u32) -> u16;

    /// Forgets the rows that this search has offered.
    fn start_over(&mut self);

    /// Says that the rows it has now must stay in its list, even if it starts over and is offered better ones.
    fn keep_listed(&mut self) {}

    /// A search calls this about every 100 µs of work.
    fn check(&mut self) -> Result<(), Stopped>;
}

/// Ways past ineligible rows that are quicker than testing each. They never change an answer.
pub trait Shortcuts {
    /// Some of a segment's ineligible rows, whose offer would change nothing.
    fn rows_to_skip(&self, _segment: usize) -> Option<Arc<FixedBitSet>> {
        None
    }

    /// Includes those of these strays that are alive, if they are few.
    fn live_strays(&self, _segment: usize, _strays: Range<u32>) -> Option<Arc<[u32]>> {
        None
    }

    /// Drops ineligible rows whose offer would change nothing. A search calls it once it has met many such rows.
    fn weed(&mut self, _rows: &mut Vec<Hopeful>) {}

    /// Drops some of a segment's rows that it would not list, at a few nanoseconds each. It keeps those that may
    /// [count](DenseCollector::counts) and score `steering` or more.
    fn drop_unwanted(&self, _segment: usize, _rows: &mut Vec<Bounded>, _steering: f32) {}

    /// As quickly, drops some items that are ineligible and would not be listed. Each gives its document and the most that it scores.
    fn drop_unreported<T: Copy>(&self, _items: &mut Vec<T>, _describe: impl Fn(&T) -> (u32, f32)) {}

    /// If there is a filter: about how many rows could be scanned in the time that [`Self::matching_rows`] takes.
    fn listing_cost(&self) -> Option<usize>;

    /// The same for another call, if that would leave out rows that the last one gave.
    fn narrowing_cost(&self) -> Option<usize> {
        None
    }

    /// For each segment, its rows that may pass the filter. A search asks once for each of those costs, at most.
    fn matching_rows<'a>(&mut self) -> Vec<Matching<'a>>
    where
        Self: 'a;
}
