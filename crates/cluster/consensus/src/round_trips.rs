//! How long each voter needs to reach a majority, so that a leader whose links or cores are slow gives way to a quicker voter.
//!
//! Raft keeps a leader for as long as it is heard in time, but every write pays several of its round trips. Each voter
//! times its greetings, and tells the others how long a majority takes to answer it. Only the quickest of the last few
//! greetings counts: a busy machine or a lost packet makes some of them late, and a slow link makes all of them late.
//!
//! A machine that is short of cores, as when its host takes them, still has quick greetings: it sends them only while it runs.
//! But it is late whenever it must wake. So each voter also times its own timers, and adds what they say a write would lose.
//! A core that is taken in short slices makes no timer late, and still halves all work. So it adds what that would lose too.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use parking_lot::Mutex;
use tidemark_wire::Address;
use tokio::time::Instant;

/// A greeting counts for this long, in which time there are about a dozen.
const MEMORY: Duration = Duration::from_secs(3);

/// Another voter must be quicker by this factor and by [`LEAST_GAIN`] more, so that two which are alike never swap.
const LEAST_FACTOR: u32 = 2;
const LEAST_GAIN: Duration = Duration::from_millis(50);

/// A write wakes its leader about this often, counting the tick that it waits behind.
const WAKES_PER_WRITE: u32 = 8;
/// The timers that count: eight seconds of them. Fewer would leave two machines that are alike too far apart by chance.
const WAKES_REMEMBERED: usize = 32;
/// A timer that is later counts as this late, so that it takes several pauses to cost the lead, however long they are.
const LATEST_WAKE: Duration = Duration::from_millis(50);

/// What a write counts as losing if all of its leader's cores are taken. A share of them counts by its square, since each write
/// takes longer, and waits behind more. So a leader that has lost half gives way to a voter that has lost under 30%, and one that has
/// lost a quarter to none.
const WITHOUT_CORES: Duration = Duration::from_millis(800);

struct Greeted {
    answered: Instant,
    round_trip: Duration,
    /// What the other voter said that it needs to reach a majority.
    its_majority: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct RoundTrips {
    /// The recent ones of each other voter, oldest first.
    greetings: Mutex<BTreeMap<Address, VecDeque<Greeted>>>,
    /// How late this node's last timers were, newest first.
    wakes: Mutex<VecDeque<Duration>>,
    /// The share of its cores that has lately been taken.
    stolen: Mutex<f64>,
}

impl RoundTrips {
    /// This node has woken for a timer that was `due`.
    pub fn note_wake(&self, due: Instant) {
        let mut wakes = self.wakes.lock();
        wakes.truncate(WAKES_REMEMBERED - 1);
        wakes.push_front(due.elapsed().min(LATEST_WAKE));
    }

    pub fn note_stolen(&self, share: f64) {
        *self.stolen.lock() = share;
    }

    pub fn note(&self, voter: &Address, asked: Instant, its_majority: Option<Duration>) {
        let mut voters = self.greetings.lock();
        voters.retain(|_, greetings| {
            greetings.retain(|greeted| greeted.answered.elapsed() < MEMORY);
            !greetings.is_empty()
        });
        let greeted = Greeted { answered: Instant::now(), round_trip: asked.elapsed(), its_majority };
        voters.entry(voter.clone()).or_default().push_back(greeted);
    }

    /// The round trip to one voter, if it has answered lately.
    pub fn to(&self, voter: &Address) -> Option<Duration> {
        let all = self.greetings.lock();
        let recent = all.get(voter)?.iter().filter(|greeted| greeted.answered.elapsed() < MEMORY);
        recent.map(|greeted| greeted.round_trip).min()
    }

    /// The round trip within which a majority of `voters` answers `me`, if one has lately, and the time that `me` loses for lack of cores.
    pub fn to_majority(&self, voters: &BTreeSet<Address>, me: &Address) -> Option<Duration> {
        let mut times = Vec::from_iter(
            voters.iter().filter_map(|it| if it == me { Some(Duration::ZERO) } else { self.to(it) }),
        );
        times.sort_unstable();
        let lateness = self.wakes.lock().iter().sum::<Duration>() / WAKES_REMEMBERED as u32;
        let theft = WITHOUT_CORES.mul_f64(self.stolen.lock().powi(2));
        Some(*times.get(voters.len() / 2)? + lateness * WAKES_PER_WRITE + theft)
    }

    /// Those of `voters` that have reached a majority far sooner than `me` does, in all their recent greetings.
    pub fn far_quicker(&self, voters: &BTreeSet<Address>, me: &Address) -> BTreeSet<Address> {
        let Some(own) = self.to_majority(voters, me) else { return BTreeSet::new() };
        let is_quick = |greeted: &Greeted| {
            greeted
                .its_majority
                .is_some_and(|its| its.saturating_mul(LEAST_FACTOR) < own.saturating_sub(LEAST_GAIN))
        };
        let all = self.greetings.lock();
        let quicker = all.iter().filter(|(voter, greetings)| {
            let is_heard = greetings.back().is_some_and(|last| last.answered.elapsed() < MEMORY);
            voters.contains(*voter) && is_heard && greetings.iter().all(is_quick)
        });
        quicker.map(|(voter, _)| voter.clone()).collect()
    }
}
