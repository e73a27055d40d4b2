//! Finds the map's leader among the log nodes.

use std::{collections::BTreeMap, time::Duration};

use tidemark_rpc::{CallError, Detours, LinkError, Rpc};
use tidemark_wire::{Address, Call, Refusal};
use tokio::time::{Instant, sleep};

/// The pause after a failed call doubles between these. The longest bounds how late a node hears of a new
/// leader, and keeps a thousand nodes that wait for `init` from crowding the log nodes.
const SHORTEST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_millis(300);

pub(crate) struct LeaderFinder {
    detours: Detours,
    /// Never empty.
    pub candidates: Vec<Address>,
    next: usize,
    /// The node that answered last, or that another named as leader.
    likely: Option<Address>,
    pause: Duration,
    /// The candidates whose last answer showed that they and this node were set up differently.
    mismatches: BTreeMap<Address, LinkError>,
}

impl LeaderFinder {
    pub fn new(rpc: Rpc, candidates: Vec<Address>) -> Self {
        assert!(!candidates.is_empty(), "a leader can't be found without candidates");
        Self {
            detours: Detours::new(rpc),
            candidates,
            next: 0,
            likely: None,
            pause: Duration::ZERO,
            mismatches: BTreeMap::new(),
        }
    }

    /// Makes one call to the likeliest leader, after a pause if the last one failed. The error names that node.
    pub async fn attempt<C: Call + Clone>(
        &mut self,
        request: &C,
        limit: Duration,
    ) -> Result<C::Reply, (Address, CallError)> {
        if !self.pause.is_zero() {
            sleep(self.pause).await;
        }
        let target = self.likely.take().unwrap_or_else(|| {
            self.next += 1;
            self.candidates[self.next % self.candidates.len()].clone()
        });
        let helpers = || self.candidates.clone();
        let outcome = self.detours.call(&target, helpers, request, Instant::now() + limit).await.outcome;
        self.mismatches.remove(&target);
        self.pause = (self.pause * 2).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        match &outcome {
            Ok(_) => (self.likely, self.pause) = (Some(target.clone()), Duration::ZERO),
            Err(CallError::Refused(Refusal::NotLeader { leader: Some(leader) })) if *leader != target => {
                (self.likely, self.pause) = (Some(leader.clone()), SHORTEST_PAUSE);
            }
            Err(CallError::Unreachable(error)) if error.needs_operator() => {
                self.mismatches.insert(target.clone(), error.clone());
            }
            Err(_) => {}
        }
        outcome.map_err(|error| (target, error))
    }

    /// After a call has succeeded, the node that answered it.
    pub fn leader(&self) -> Option<Address> {
        self.likely.clone()
    }

    /// An example of the mismatch, if most of `nodes` have one: then it is this node that is set up wrong.
    pub fn rejection_among(&self, nodes: &[Address]) -> Option<(Address, LinkError)> {
        let mismatches: Vec<_> =
            nodes.iter().filter_map(|node| self.mismatches.get_key_value(node)).collect();
        let (address, error) = *mismatches.first()?;
        (2 * mismatches.len() > nodes.len()).then(|| (address.clone(), error.clone()))
    }
}
