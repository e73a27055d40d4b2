//! Two processes that advertise one address. The harness checks that no commit ever means two things, and that
//! every barrier covers all that was acknowledged.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;

use crate::harness::{Cluster, address, after, pause};

/// Stopped voters `abc`, and `A` with a copy of the disk of `a`.
async fn cloned(seed: u64) -> Arc<Cluster> {
    let cluster = Cluster::new(seed, "abc").await;
    cluster.write(3).await;
    cluster.kill("abc");
    cluster.disk('A').restore(&cluster.disk('a').snapshot());
    cluster
}

/// Writes through every node that takes itself for the leader.
async fn work(cluster: &Cluster, names: &str, rounds: usize) {
    for _ in 0..rounds {
        for name in names.chars() {
            cluster.try_write_through(name, 0, after(500)).await;
        }
        cluster.pass(100).await;
        pause(100).await;
    }
}

fn is_refused(cluster: &Cluster, name: char) -> bool {
    cluster.node(name).voter.refused().now_or_never().is_some()
}

#[tokio::test(start_paused = true)]
async fn a_clone_that_starts_with_its_original_is_refused() {
    for seed in 0..16 {
        let cluster = cloned(seed).await;
        cluster.start("Aabc").await;
        for name in "Aabc".chars() {
            cluster.testbed.speed(&address(name)).set_disk_time(Duration::from_millis(300));
        }
        work(&cluster, "Aabc", 30).await;
        assert!(is_refused(&cluster, 'A') && !cluster.status('A').ready, "seed {seed}");
        assert!(!is_refused(&cluster, 'a'));
        cluster.settle("abc").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_clone_cannot_stand_in_for_an_original_that_is_down() {
    let cluster = cloned(1).await;
    cluster.start("Abc").await;
    assert!(!cluster.writes_within(5_000).await);
    cluster.start("a").await;
    cluster.settle("abc").await;
    pause(3_000).await;
    assert!(is_refused(&cluster, 'A'));
}

#[tokio::test(start_paused = true)]
async fn an_address_that_leads_to_both_machines_does_not_split_the_log() {
    for seed in 0..12 {
        let cluster = cloned(seed).await;
        let network = &cluster.testbed.network;
        let cut = |one, other| {
            network.cut(&address(one), &address(other));
            network.cut(&address(other), &address(one));
        };
        cluster.start("abc").await;
        cluster.settle("abc").await;

        // The address moves to the clone while the original is cut off, and both voters take it in.
        cluster.isolate("a");
        for caller in "Abc".chars() {
            network.redirect(&address(caller), &address('a'), &address('A'));
        }
        cluster.testbed.clock(&address('A')).set_skew_ms(if seed % 2 == 0 { 0 } else { -60_000 });
        cluster.start("A").await;
        cluster.settle("Abc").await;

        // It moves back for `c` alone, and each of the two machines has one voter to itself.
        network.redirect(&address('c'), &address('a'), &address('a'));
        network.reconnect(&address('a'));
        [('A', 'c'), ('a', 'b'), ('b', 'c')].into_iter().for_each(|(one, other)| cut(one, other));
        work(&cluster, "Aabc", 60).await;

        cluster.kill("A");
        network.heal();
        cluster.settle("abc").await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_clone_of_a_sole_voter_is_refused() {
    let cluster = Cluster::new(1, "a").await;
    cluster.disk('A').restore(&cluster.disk('a').snapshot());
    cluster.start("A").await;
    pause(3_000).await;
    assert!(is_refused(&cluster, 'A') && !is_refused(&cluster, 'a'));
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_clock_has_gone_back_rejoins() {
    let cluster = Cluster::new(1, "abc").await;
    cluster.kill("a");
    cluster.testbed.clock(&address('a')).set_skew_ms(-3_600_000);
    cluster.start("a").await;
    cluster.settle("abc").await;
    assert!(!is_refused(&cluster, 'a'));
}
