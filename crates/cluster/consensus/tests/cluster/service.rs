//! Creating a group, and keeping it in service.

use std::time::Duration;

use tidemark_consensus::{AdminError, ProposeError, create};
use tokio::time::Instant;

use crate::harness::{CLUSTER, Cluster, address, addresses, after, pause};

#[tokio::test(start_paused = true)]
async fn groups_of_one_three_and_five_survive_a_power_cut() {
    for voters in ["a", "abc", "abcde"] {
        let cluster = Cluster::new(1, voters).await;
        cluster.write(100).await;
        cluster.cut_power(voters);
        cluster.start(voters).await;
        cluster.settle(voters).await;
    }
}

#[tokio::test(start_paused = true)]
async fn only_init_creates_a_group_and_only_once() {
    let cluster = Cluster::uninitialised(1, "ab").await;
    assert!(!cluster.writes_within(5_000).await);
    let voters = addresses("abc");
    assert_eq!(
        create(&cluster.operator, &voters, 1, after(500)).await,
        Err(AdminError::Absent(addresses("c")))
    );

    cluster.start("c").await;
    assert_eq!(create(&cluster.operator, &voters, CLUSTER, after(500)).await, Ok(CLUSTER));
    cluster.settle("abc").await;

    cluster.wipe("a");
    cluster.start("a").await;
    assert_eq!(create(&cluster.operator, &voters, 2, after(500)).await, Ok(CLUSTER));
    cluster.settle("abc").await;
    assert_eq!(cluster.node('a').voter.cluster(), Some(CLUSTER));
}

#[tokio::test(start_paused = true)]
async fn an_init_that_was_cut_short_is_finished_by_the_next() {
    for millis in 0..40 {
        let cluster = Cluster::uninitialised(millis, "abc").await;
        let _ = create(&cluster.operator, &addresses("abc"), 1, after(millis)).await;
        cluster.cut_power("abc");
        cluster.start("abc").await;
        create(&cluster.operator, &addresses("abc"), 2, after(5_000)).await.unwrap();
        cluster.settle("abc").await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_acknowledgement_takes_three_round_trips_at_most() {
    let cluster = Cluster::new(1, "abc").await;
    cluster.testbed.network.set_delay(Duration::from_millis(5));
    for _ in 0..20 {
        pause(37).await;
        assert!(cluster.try_write(0, after(31)).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_follower_names_the_leader() {
    let cluster = Cluster::new(1, "abc").await;
    let leader = cluster.leader().unwrap();
    let follower = cluster.node(if leader == 'a' { 'b' } else { 'a' }).group;
    let refusal = ProposeError::NotLeader { leader: Some(address(leader)) };
    assert_eq!(follower.propose(&(0, String::new()), after(100)).await, Err(refusal.clone()));
    assert_eq!(follower.catch_up(after(100)).await, Err(refusal));
    assert_eq!(cluster.node(leader).group.catch_up(after(100)).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn writes_resume_within_two_seconds_of_losing_the_leader() {
    for seed in 0..24 {
        let voters = if seed % 2 == 0 { "abc" } else { "abcde" };
        let cluster = Cluster::new(seed, voters).await;
        pause(seed * 13).await;
        let leader = cluster.leader().unwrap();
        match seed % 3 {
            0 => cluster.cut_power(&leader.to_string()),
            1 => cluster.isolate(&leader.to_string()),
            _ => voters
                .chars()
                .for_each(|other| cluster.testbed.network.cut(&address(leader), &address(other))),
        }
        assert!(cluster.writes_within(2_000).await, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_can_send_but_not_hear_is_replaced() {
    let cluster = Cluster::new(1, "abc").await;
    let leader = cluster.leader().unwrap();
    "abc".chars().for_each(|other| cluster.testbed.network.cut(&address(other), &address(leader)));
    assert!(cluster.writes_within(2_500).await);
}

#[tokio::test(start_paused = true)]
async fn neither_a_short_stall_nor_a_returning_follower_unseats_the_leader() {
    let cluster = Cluster::new(1, "abc").await;
    let leader = cluster.leader().unwrap();
    let (term, [_, follower, _]) = (cluster.status(leader).leading, cluster.by_role("abc"));
    for (node, millis) in [(leader.to_string(), 550), (follower, 5_000)] {
        cluster.isolate(&node);
        pause(millis).await;
        cluster.testbed.network.heal();
        pause(3_000).await;
        assert_eq!(cluster.status(leader).leading, term);
    }
}

#[tokio::test(start_paused = true)]
async fn a_graceful_stop_hands_over_at_once() {
    let cluster = Cluster::new(1, "abc").await;
    let (leader, began) = (cluster.leader().unwrap(), Instant::now());
    cluster.node(leader).voter.stop().await;
    cluster.kill(&leader.to_string());
    cluster.write(1).await;
    assert!(began.elapsed() < Duration::from_millis(100), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_leader_with_a_full_disk_hands_over() {
    let cluster = Cluster::new(1, "abc").await;
    let leader = cluster.leader().unwrap();
    cluster.disk(leader).set_capacity(0);
    for _ in 0..100 {
        assert!(cluster.writes_within(2_000).await);
        pause(20).await;
    }
    assert_ne!(cluster.leader(), Some(leader));
    cluster.disk(leader).set_capacity(u64::MAX);
    cluster.settle("abc").await;
}

#[tokio::test(start_paused = true)]
async fn full_disks_stop_writes_but_not_barriers_until_there_is_room() {
    for voters in ["a", "abc"] {
        let cluster = Cluster::new(1, voters).await;
        voters.chars().for_each(|name| cluster.disk(name).set_capacity(cluster.disk(name).used_bytes() + 10));
        assert!(!cluster.writes_within(5_000).await);
        assert!(cluster.pass(100).await.is_some());
        voters.chars().for_each(|name| cluster.disk(name).set_capacity(u64::MAX));
        cluster.settle(voters).await;
        cluster.cut_power(voters);
        cluster.start(voters).await;
        cluster.settle(voters).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_disk_holds_only_a_snapshot_and_the_recent_log() {
    let cluster = Cluster::new(1, "abc").await;
    cluster.write(1_000).await;
    assert!(cluster.disk('a').used_bytes() < 20_000, "{}", cluster.disk('a').used_bytes());
}

#[tokio::test(start_paused = true)]
async fn one_wrong_clock_does_not_move_the_median() {
    let cluster = Cluster::new(1, "abc").await;
    cluster.testbed.clock(&address('a')).set_skew_ms(60_000);
    pause(1_000).await;
    let true_time = cluster.testbed.env("operator:1").now();
    for name in "abc".chars() {
        let median = cluster.node(name).voter.clocks(crate::harness::WRITTEN).unwrap().median;
        assert!((median.0 - true_time.0).abs() <= 2, "{name} has {median} at {true_time}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_state_of_the_group_makes_a_storm_of_calls() {
    let cluster = Cluster::new(1, "abc").await;
    let check = async |state: &str| {
        let nodes: Vec<_> = "abc".chars().filter_map(|name| cluster.running(name)).collect();
        let methods = || nodes.iter().flat_map(|node| node.rpc.traffic().methods.into_values());
        let calls = || methods().map(|method| method.calls_made).sum::<u64>();
        let before = calls();
        pause(4_000).await;
        let per_second = (calls() - before) / 4;
        assert!(per_second < 300, "{state}: {per_second} calls a second");
    };
    check("idle").await;
    let [leader, follower, _] = cluster.by_role("abc");
    cluster.kill(&leader);
    check("one down").await;
    cluster.kill(&follower);
    cluster.start(&follower).await;
    check("one down and one waiting").await;
    cluster.start(&leader).await;
    check("recovering").await;
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_can_call_but_not_be_called_hands_over_for_good() {
    for seed in 0..6 {
        let cluster = Cluster::new(seed, "abc").await;
        let deaf = cluster.leader().unwrap();
        cluster.testbed.network.deafen(&address(deaf));
        pause(3_000).await;
        for _ in 0..20 {
            assert!(cluster.leader().is_some_and(|leader| leader != deaf), "{}", cluster.describe());
            assert!(cluster.writes_within(500).await && cluster.pass(100).await.is_some());
            pause(500).await;
        }
        cluster.testbed.network.heal();
        cluster.settle("abc").await;
    }
}
