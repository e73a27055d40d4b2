//! Adding, replacing and draining voters.

use crate::harness::{Cluster, addresses, after, pause};

#[tokio::test(start_paused = true)]
async fn a_group_grows_from_one_voter_to_five_and_drains_to_three_others() {
    let cluster = Cluster::new(1, "a").await;
    cluster.start("bcde").await;
    for (through, target) in [('a', "abc"), ('b', "abcde"), ('c', "cde")] {
        cluster.write(50).await;
        cluster.change_voters(through, target).await.unwrap();
        cluster.settle(target).await;
        assert_eq!(cluster.status(through).voters, addresses(target));
    }
    cluster.cut_power("abcde");
    cluster.start("cde").await;
    cluster.settle("cde").await;
}

#[tokio::test(start_paused = true)]
async fn a_replaced_voter_is_not_awaited_after_a_power_cut() {
    let cluster = Cluster::new(1, "abc").await;
    cluster.wipe("c");
    cluster.start("d").await;
    cluster.change_voters('a', "abd").await.unwrap();
    pause(10).await;
    cluster.cut_power("abd");
    cluster.start("abd").await;
    cluster.settle("abd").await;
}

#[tokio::test(start_paused = true)]
async fn a_change_to_dead_nodes_fails_and_harms_nothing() {
    let cluster = Cluster::new(1, "abc").await;
    cluster.cut_power("c");
    for target in ["abd", "ac"] {
        assert!(cluster.change_voters('a', target).await.is_err());
        cluster.settle("ab").await;
        assert_eq!(cluster.status('a').voters, addresses("abc"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_cut_short_at_any_moment_leaves_a_working_group() {
    for millis in (0..300).step_by(7) {
        let cluster = Cluster::new(millis, "abc").await;
        cluster.start("d").await;
        let _ = cluster.node('a').voter.change_voters(addresses("abd"), after(millis)).await;
        cluster.cut_power("abcd");
        cluster.start("abcd").await;
        cluster.settle("ab").await;
        cluster.change_voters('a', "abd").await.unwrap();
        cluster.settle("abd").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_retired_leader_with_the_longest_log_does_not_block_an_election() {
    let cluster = Cluster::new(1, "abc").await;
    cluster.start("d").await;
    let [leader, second, third] = cluster.by_role("abc");
    let (target, node) = (format!("{second}{third}d"), cluster.node(cluster.leader().unwrap()));
    let mut status = node.group.status();
    tokio::select! {
        biased;
        _ = status.wait_for(|status| status.voters == addresses(&target)) => {}
        _ = node.voter.change_voters(addresses(&target), after(10_000)) => panic!("the leader never applied the change"),
    }
    cluster.isolate(&leader);
    assert!(!cluster.try_write(0, after(50)).await);
    cluster.cut_power("abcd");
    cluster.testbed.network.heal();
    cluster.start("abcd").await;
    cluster.write(1).await;
    cluster.change_voters('d', &target).await.unwrap();
    cluster.settle(&target).await;
}
