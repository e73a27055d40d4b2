//! Which process speaks for an address.
//!
//! Raft knows a voter by its address alone. Two processes that advertise one address, as a cloned machine and its
//! original do, would vote twice and could both lead in one term. So every message between replicas carries its
//! sender's [`Claim`], and each voter keeps the highest claim that it knows for each address.
//!
//! - A voter takes a higher claim only from the process that answers when it calls the address. A clone that
//!   can call but is not called is therefore never heard, and is told why.
//! - It ignores requests and replies under a lower claim. So if the address moves to the clone, the original is
//!   shut out, just as if it had crashed and the clone were its restart from an old disk, which recovery covers.
//! - Messages also carry the claims that their sender knows. So the quorum that a recovery rests on has shut out
//!   the earlier process by then, and a barrier that reaches that process also reaches one who knows better.
//! - A candidate that does not know a higher claim may have counted the earlier process's vote, so it gets none from
//!   those who do. It can't win without one of that quorum, and so knew better before it asked anyone.
//! - A process that hears of a higher claim to its own address raises its own and recovers, as after a start.
//!
//! Nothing here is stored. A voter that restarts learns the claims again as it recovers.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_env::Env;
use tidemark_wire::Address;
use tokio::sync::watch;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// Starts at the wall clock, which saves most restarts from raising it. Nothing relies on that clock.
    rank: u64,
    /// Drawn at the process's start.
    process: u64,
}

impl Claim {
    pub fn is_of_same_process(self, other: Self) -> bool {
        self.process == other.process
    }
}

/// The highest claim known for each of some addresses.
pub(crate) type Known = Vec<(Address, Claim)>;

/// What one process claims, and knows of the claims of all.
pub(crate) struct Claims {
    me: Address,
    pub own: watch::Sender<Claim>,
    /// Each was seen to answer at its address, here or by another voter.
    highest: Mutex<BTreeMap<Address, Claim>>,
    /// The claim that each of `highest` has replaced. It is locked only while that is.
    previous: Mutex<BTreeMap<Address, Claim>>,
    /// Set for good once this process is found not to be the one that answers at its address.
    pub address_is_taken: watch::Sender<bool>,
}

impl Claims {
    pub fn new(env: &Env, me: Address) -> Self {
        let own = Claim { rank: env.now().0.max(0) as u64, process: env.random() };
        Self {
            me,
            own: watch::Sender::new(own),
            highest: Mutex::default(),
            previous: Mutex::default(),
            address_is_taken: watch::Sender::new(false),
        }
    }

    pub fn highest(&self, address: &Address) -> Option<Claim> {
        self.highest.lock().get(address).copied()
    }

    /// Whether `later` is the highest claim to the address, and no other is known between `earlier` and it.
    pub fn is_next(&self, address: &Address, earlier: Claim, later: Claim) -> bool {
        let highest = self.highest.lock();
        highest.get(address) == Some(&later) && self.previous.lock().get(address) == Some(&earlier)
    }

    pub fn about<'a>(&self, addresses: impl IntoIterator<Item = &'a Address>) -> Known {
        let highest = self.highest.lock();
        addresses.into_iter().filter_map(|address| Some((address.clone(), *highest.get(address)?))).collect()
    }

    /// Whether a sender still heeds a process that this one knows to be outranked.
    pub fn are_outdated(&self, known: &Known) -> bool {
        known.iter().any(|(address, claim)| self.highest(address) > Some(*claim))
    }

    pub fn learn(&self, known: Known) {
        for (address, claim) in known {
            self.note(&address, claim);
        }
    }

    /// Notes a claim that has answered at `address`. Returns whether no higher one is known.
    pub fn note(&self, address: &Address, claim: Claim) -> bool {
        if *address == self.me {
            self.own.send_if_modified(|own| {
                let is_outranked = claim > *own;
                if is_outranked {
                    own.rank = claim.rank.saturating_add(1);
                }
                is_outranked
            });
        }
        let mut highest = self.highest.lock();
        let highest = highest.entry(address.clone()).or_insert(claim);
        if claim > *highest {
            self.previous.lock().insert(address.clone(), std::mem::replace(highest, claim));
        }
        *highest == claim
    }

    /// Someone has called this process's address and reached another. If others reach this one, it goes on.
    pub fn note_rival(&self) {
        if self.highest(&self.me) != Some(*self.own.borrow()) {
            self.address_is_taken.send_replace(true);
        }
    }
}
