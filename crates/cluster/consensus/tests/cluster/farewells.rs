//! Voters that were stopped in good order return while others are down.

use futures::future::join_all;

use crate::harness::{Cluster, pause};

/// Stops these voters at the same moment.
async fn stop(cluster: &Cluster, names: &str) {
    join_all(names.chars().map(async |name| cluster.node(name).voter.stop().await)).await;
    cluster.kill(names);
    pause(2_000).await;
}

#[tokio::test(start_paused = true)]
async fn a_majority_serves_in_whichever_order_voters_were_stopped() {
    for (voters, steps, running) in [
        ("abc", "-a -b +a", "ac"),
        ("abc", "-ab +a", "ac"),
        ("abc", "-a -b +b -c +a", "ab"),
        ("abc", "-a -b +b -c +c -b +a -c +b", "ab"),
        ("abcde", "-a -b -c +a", "ade"),
        ("abcde", "-abc +b", "bde"),
        ("abcde", "-a -b -c +c -d +b -e +a", "abc"),
    ] {
        let cluster = Cluster::new(1, voters).await;
        for step in steps.split(' ') {
            match step.split_at(1) {
                ("-", names) => stop(&cluster, names).await,
                (_, names) => {
                    cluster.start(names).await;
                    assert!(cluster.writes_within(10_000).await, "{step} of {steps}: {}", cluster.describe());
                    pause(4_000).await;
                }
            }
        }
        cluster.settle(running).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_keeper_that_stops_does_not_revive_a_used_farewell() {
    let cluster = Cluster::new(1, "abc").await;
    stop(&cluster, "a").await;
    let old = cluster.disk('a').snapshot();
    cluster.start("a").await;
    cluster.settle("abc").await;
    cluster.kill("a");
    stop(&cluster, "b").await;
    cluster.disk('a').restore(&old);
    cluster.start("a").await;
    assert!(!cluster.writes_within(10_000).await);
    cluster.start("b").await;
    cluster.settle("abc").await;
}

/// If either keeper alone would do, the voter could commit with one, and then go on with the other from its old disk.
#[tokio::test(start_paused = true)]
async fn a_keeper_that_is_only_silent_is_still_awaited() {
    let cluster = Cluster::new(1, "abc").await;
    stop(&cluster, "a").await;
    cluster.isolate("c");
    cluster.start("a").await;
    assert!(!cluster.writes_within(10_000).await);
    cluster.testbed.network.heal();
    cluster.settle("abc").await;
}
