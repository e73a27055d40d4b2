//! The seal barrier: a commit of each index that covers every write acknowledged before it began.
//!
//! It needs no leader and no clock. A write is acknowledged only once a quorum has *applied* it. The barrier
//! takes the answer that is furthest along, once a quorum of that answer's roster has answered. Suppose that
//! answer lacked an acknowledged write:
//!
//! - If the write was made under the same roster, the two quorums share a voter, which is further along.
//! - If under a later one, then a quorum of the very next roster had applied that roster, since both a write
//!   and a further change wait for this. Quorums of consecutive rosters share a voter too.
//!
//! Either way it was not the furthest. A restart doesn't break this, because a voter answers only once it has
//! applied all that was committed before it started.
//!
//! That holds within one log. A node can also lead a second one, as when a sole voter's old disk is back, and it
//! then answers with a roster of its own. So a client remembers the latest roster that it has seen, and goes by an
//! earlier one only if a quorum of the latest has answered too. Its calls to a leader carry the same as a [`Mandate`].

mod client;
mod rule;
mod seen;

use std::sync::Arc;

pub use client::Barrier;
pub(crate) use rule::Knowledge;
pub use rule::Mandate;
pub(crate) use seen::SeenRoster;
pub use seen::SeenRosters;
use tidemark_core::{Allowances, CommitStamp, Commits, PerIndex, ReadTerms, Timestamp, WholeThrough};
use tidemark_wire::Address;
use tokio::time::Instant;

#[derive(Clone, Debug)]
pub struct Passed {
    /// At or after every commit that was acknowledged before `started`. A later barrier may give a lower one.
    pub stamps: PerIndex<CommitStamp>,
    /// As of those stamps.
    pub allowances: PerIndex<Arc<Allowances>>,
    /// As of those stamps.
    pub terms: ReadTerms,
    /// See [`ReadTerms::last_before_walls`].
    pub last_before_walls: Commits,
    /// No commit above these existed at `started`, acknowledged or not.
    pub ceiling: Commits,
    /// Whether the leader answered, so that the ceiling also covers a tick that no other voter had yet.
    pub heard_leader: PerIndex<bool>,
    /// A voter that has applied each stamp.
    pub sources: PerIndex<Address>,
    pub leaders: PerIndex<Option<Address>>,
    /// The wall clocks of the voters that answered, read after `started`.
    pub clocks: Vec<Timestamp>,
    pub started: Instant,
}

/// The longest that an index goes without a commit.
const IDLE_MS: u64 = 250;

impl Passed {
    /// How far the log is whole, for people to look up in the audit log and the source. Commit times may be far ahead of
    /// those, so each time is taken no later than its age allows, by a clock that shows `now`.
    pub fn whole_by_clock(&self, now: Timestamp) -> Option<WholeThrough> {
        let stamped = now.minus_millis(self.started.elapsed().as_millis() as u64 + IDLE_MS);
        let by_clock = |time: Timestamp| {
            let ages_ms = self.stamps.iter().map(|(index, newest)| {
                newest.time.millis_since(time).saturating_add(self.allowances[index].lost_since_ms(time))
            });
            time.min(stamped.minus_millis(ages_ms.fold(0, u64::max)))
        };
        let whole = self.terms.whole_through?;
        Some(WholeThrough { seals: by_clock(whole.seals), writes: by_clock(whole.writes) })
    }
}
