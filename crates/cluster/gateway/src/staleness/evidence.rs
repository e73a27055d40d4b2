//! What the shards said about a view.

use tidemark_core::{CommitStamp, Commits, Index, PerIndex, Timestamp};
use tidemark_wire::shard::{Gap, OldestGaps};

#[derive(Clone, Debug)]
pub struct Evidence {
    pub stamps: PerIndex<CommitStamp>,
    pub seals: Commits,
    /// Unknown until the search has gathered.
    pub left_out: Option<PerIndex<u32>>,
    /// The cluster's oldest, as far as the first that the request does not tolerate.
    gaps: OldestGaps,
    tolerated: usize,
}

impl Evidence {
    pub fn new(stamps: PerIndex<CommitStamp>, seals: Commits, tolerated: u8) -> Self {
        Self { stamps, seals, left_out: None, gaps: OldestGaps::default(), tolerated: tolerated.into() }
    }

    /// Takes the gaps from partitions' shares.
    pub fn set_gaps<'a>(&mut self, shares: impl Iterator<Item = &'a OldestGaps> + Clone) {
        self.gaps = PerIndex::from_fn(|index| {
            let mut gaps = Vec::from_iter(shares.clone().flat_map(|share| &share[index]).cloned());
            gaps.sort_unstable();
            gaps.truncate(self.tolerated + 1);
            gaps
        });
    }

    pub fn missing_since(&self, index: Index) -> Option<Timestamp> {
        self.gaps[index].first().map(|gap| gap.since)
    }

    /// The oldest missing document that counts as staleness.
    pub fn counted_gap(&self, index: Index) -> Option<&Gap> {
        self.gaps[index].get(self.tolerated)
    }
}
