//! A model check of voter recovery, changes of voters and the barrier together.
//!
//! Every order of steps is explored, up to a number of elections, writes and restarts. The larger sizes are
//! ignored by default: `cargo test --release -p tidemark-consensus --test model -- --ignored --nocapture`.
//!
//! The model leaves out snapshots, sends a log whole, and takes a roll call and a barrier to read all nodes at one instant.

mod protocol;
mod state;

use std::ops::RangeInclusive;

use protocol::{BARRIERS_COVER, Flaw, NOTHING_LOST, Protocol};
use state::{Nodes, Roster};
use stateright::{Checker, HasDiscoveries, Model};

const THREE: Nodes = 0b111;
const FIVE: Nodes = 0b11111;

/// One election, one write and one restart.
fn group(voters: Nodes) -> Protocol {
    let rosters = Roster::path(voters, voters);
    Protocol {
        rosters,
        elections: 1,
        writes: 1,
        restarts: 1,
        restartable: voters,
        barriers: true,
        farewells: false,
        flaw: None,
    }
}

/// Either the leader or a follower restarts.
fn five_voters() -> Protocol {
    Protocol { restartable: 0b11, ..group(FIVE) }
}

/// Node 3 replaces node 2, from one of the five rosters on the way to a later one. The new rosters, and a new
/// leader's first entry, stand in for writes.
fn replacement(part: RangeInclusive<usize>) -> Protocol {
    Protocol { rosters: Roster::path(THREE, 0b1011)[part].to_vec(), writes: 0, ..group(0b1111) }
}

/// The same, but node 3 replaces the leader.
fn leader_leaving(part: RangeInclusive<usize>) -> Protocol {
    Protocol { rosters: Roster::path(THREE, 0b1110)[part].to_vec(), ..replacement(0..=0) }
}

fn assert_holds(protocol: Protocol) {
    let checker = protocol.clone().checker().threads(2).finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_dfs().join();
    checker.assert_properties();
    println!("{} states: {protocol:?}", checker.unique_state_count());
}

fn assert_breaks(protocol: Protocol, flaw: Flaw, property: &'static str) {
    let checker = Protocol { flaw: Some(flaw), ..protocol }.checker();
    let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
    println!("{flaw:?}: {:?}", checker.assert_any_discovery(property).into_actions());
}

#[test]
fn three_voters_are_safe() {
    assert_holds(Protocol { restarts: 2, ..group(THREE) });
    assert_holds(Protocol { elections: 2, ..group(THREE) });
}

#[test]
fn five_voters_are_safe() {
    assert_holds(Protocol { barriers: false, ..five_voters() });
}

#[test]
fn replacing_a_voter_is_safe() {
    assert_holds(Protocol { elections: 0, ..replacement(0..=4) });
    for step in 0..4 {
        assert_holds(replacement(step..=step + 1));
    }
    assert_holds(Protocol { writes: 1, barriers: false, ..leader_leaving(2..=3) });
    assert_holds(leader_leaving(3..=4));
}

/// A follower restarts twice, and may be stopped in good order.
fn with_farewells(protocol: Protocol) -> Protocol {
    Protocol { farewells: true, restarts: 2, restartable: 0b10, ..protocol }
}

#[test]
fn farewells_are_safe() {
    assert_holds(Protocol { restartable: THREE, ..with_farewells(group(THREE)) });
    assert_holds(Protocol {
        restarts: 3,
        restartable: 0b110,
        barriers: false,
        ..with_farewells(group(THREE))
    });
    assert_holds(Protocol { elections: 0, ..with_farewells(replacement(0..=4)) });
}

#[test]
fn a_weaker_farewell_loses_a_write() {
    assert_breaks(with_farewells(group(THREE)), Flaw::FarewellUsedLate, NOTHING_LOST);
    assert_breaks(with_farewells(group(THREE)), Flaw::FarewellOfSomeKeepers, NOTHING_LOST);
    let five = Protocol { elections: 0, writes: 2, ..with_farewells(group(FIVE)) };
    assert_breaks(five, Flaw::FarewellToAMinority, BARRIERS_COVER);
}

/// This is why a voter that has crashed waits for one that is away, though the two that run are a majority.
#[test]
fn a_majority_that_counts_a_restarted_voter_loses_a_write() {
    assert_breaks(group(THREE), Flaw::RollCallOfAMajority, NOTHING_LOST);
}

#[test]
#[ignore = "takes minutes"]
fn farewells_are_safe_at_larger_sizes() {
    assert_holds(Protocol { restarts: 3, restartable: 0b11, ..with_farewells(group(THREE)) });
    assert_holds(Protocol { writes: 2, ..with_farewells(group(THREE)) });
    assert_holds(Protocol { barriers: false, ..with_farewells(group(FIVE)) });
    for step in 0..4 {
        assert_holds(with_farewells(replacement(step..=step + 1)));
    }
}

#[test]
#[ignore = "takes minutes"]
fn larger_sizes_are_safe() {
    assert_holds(Protocol { restarts: 3, ..group(THREE) });
    assert_holds(Protocol { elections: 2, restarts: 2, barriers: false, ..group(THREE) });
    assert_holds(five_voters());
    assert_holds(Protocol { restarts: 2, restartable: 0b111, barriers: false, ..group(FIVE) });
    assert_holds(replacement(1..=3));
    assert_holds(replacement(2..=4));
    assert_holds(leader_leaving(1..=3));
    assert_holds(leader_leaving(2..=4));
}

#[test]
fn weaker_recovery_loses_a_write() {
    for flaw in [Flaw::TrustTheDisk, Flaw::KeepTheOldBallot, Flaw::AdmitOnAnOldEntry] {
        assert_breaks(group(THREE), flaw, NOTHING_LOST);
    }
    assert_breaks(Protocol { barriers: false, ..five_voters() }, Flaw::RollCallOfAQuorum, NOTHING_LOST);
    assert_breaks(leader_leaving(3..=4), Flaw::FloorOfVotersAlone, NOTHING_LOST);
}

#[test]
fn a_weaker_barrier_misses_a_write() {
    for flaw in [Flaw::AnswerBeforeReady, Flaw::AcknowledgeAtCommit] {
        assert_breaks(group(THREE), flaw, BARRIERS_COVER);
    }
    let calm = Protocol { elections: 0, restarts: 0, ..replacement(0..=4) };
    assert_breaks(calm, Flaw::ChangeWithoutConfirming, BARRIERS_COVER);
}
