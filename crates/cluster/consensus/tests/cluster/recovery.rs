//! Voters that come back with an old, empty or damaged disk.

use std::{collections::BTreeSet, sync::Arc};

use tidemark_consensus::{AdminError, ForcedRecovery, StateMachine, Status, create, new_era};
use tidemark_env::Disk;
use tidemark_rpc::Rpc;
use tidemark_wire::Address;
use tokio::time::Instant;

use crate::harness::{CLUSTER, Cluster, Ledger, address, addresses, after, pause};

async fn force_recovery(
    rpc: &Rpc,
    survivors: &BTreeSet<Address>,
    deadline: Instant,
) -> Result<(), AdminError> {
    let mut recovery = ForcedRecovery::survey(rpc, survivors, deadline).await?;
    if recovery.working_era().is_some() {
        return Err(AdminError::Healthy);
    }
    recovery.check_none_left_out()?;
    recovery.begin(new_era(recovery.highest_era(), Default::default(), 0), deadline).await?;
    recovery.finish(deadline).await
}

#[derive(Clone, Copy, Debug)]
enum Loss {
    Empty,
    Old,
    Damaged,
}

fn first(name: &str) -> char {
    name.chars().next().unwrap()
}

fn damage(cluster: &Cluster, name: char) {
    let segment = cluster.disk(name).list("raft/keyword").unwrap().remove(0);
    cluster.disk(name).flip_bit(&format!("raft/keyword/{segment}"), 300).unwrap();
}

/// Only the leader and the second node get some writes. Then the second loses them, and is left stopped.
async fn lose_one_of_two_copies(loss: Loss) -> (Arc<Cluster>, [String; 3]) {
    let cluster = Cluster::new(1, "abc").await;
    let [leader, loser, laggard] = cluster.by_role("abc");
    let old = cluster.disk(first(&loser)).snapshot();
    cluster.isolate(&laggard);
    cluster.write(5).await;
    cluster.kill(&loser);
    match loss {
        Loss::Empty => cluster.wipe(&loser),
        Loss::Old => cluster.disk(first(&loser)).restore(&old),
        Loss::Damaged => damage(&cluster, first(&loser)),
    }
    (cluster, [leader, loser, laggard])
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_lost_writes_does_not_help_elect_one_that_never_had_them() {
    for loss in [Loss::Empty, Loss::Old, Loss::Damaged] {
        let (cluster, [leader, loser, _]) = lose_one_of_two_copies(loss).await;
        cluster.cut_power(&leader);
        pause(5_000).await;
        cluster.testbed.network.heal();
        cluster.start(&loser).await;
        assert!(!cluster.writes_within(10_000).await, "{loss:?}");
        assert!(cluster.pass(1_000).await.is_none(), "{loss:?}");
        assert!(cluster.status(first(&loser)).waiting.unwrap().contains(&format!("{leader}:1 to start")));

        cluster.start(&leader).await;
        cluster.settle("abc").await;
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_power_cut_the_one_log_with_every_write_leads() {
    for loss in [Loss::Empty, Loss::Old, Loss::Damaged] {
        let (cluster, _) = lose_one_of_two_copies(loss).await;
        cluster.cut_power("abc");
        cluster.testbed.network.heal();
        cluster.start("abc").await;
        cluster.settle("abc").await;
    }
}

#[tokio::test(start_paused = true)]
async fn five_voters_admit_an_empty_one_while_another_is_down() {
    let cluster = Cluster::new(1, "abcde").await;
    // A snapshot of several parts.
    for _ in 0..50 {
        assert!(cluster.try_write(50_000, after(1_000)).await);
    }
    cluster.cut_power("a");
    cluster.wipe("b");
    cluster.start("b").await;
    cluster.settle("bcde").await;
    assert_eq!(cluster.node('b').group.read(|ledger| ledger.padding.len()), 2_500_000);
    cluster.cut_power("c");
    cluster.settle("bde").await;
}

#[tokio::test(start_paused = true)]
async fn every_disk_can_be_lost_in_turn() {
    let cluster = Cluster::new(1, "abc").await;
    for name in ["a", "b", "c", "a"] {
        cluster.write(30).await;
        cluster.wipe(name);
        cluster.start(name).await;
        cluster.settle("abc").await;
    }
}

#[tokio::test(start_paused = true)]
async fn losing_the_best_log_just_after_a_roll_call_does_not_block_the_rest() {
    for millis in [150, 300, 600] {
        let cluster = Cluster::new(1, "abc").await;
        let [leader, ..] = cluster.by_role::<3>("abc");
        cluster.isolate(&leader);
        assert!(!cluster.try_write(0, after(100)).await);
        cluster.cut_power("abc");
        cluster.testbed.network.heal();
        cluster.start("abc").await;
        pause(millis).await;
        cluster.wipe(&leader);
        cluster.start(&leader).await;
        cluster.settle("abc").await;
    }
}

#[tokio::test(start_paused = true)]
async fn two_empty_disks_of_three_wait_for_an_operator() {
    let cluster = Cluster::new(1, "abc").await;
    cluster.write(60).await;
    cluster.settle("abc").await;
    cluster.wipe("ab");
    cluster.start("ab").await;
    assert_eq!(create(&cluster.operator, &addresses("abc"), 1, after(1_000)).await, Ok(CLUSTER));
    assert!(!cluster.writes_within(10_000).await);
    assert!(cluster.status('a').waiting.unwrap().contains("more was lost than the copies cover"));

    force_recovery(&cluster.operator, &addresses("abc"), after(10_000)).await.unwrap();
    cluster.settle("abc").await;
}

#[tokio::test(start_paused = true)]
async fn a_voter_left_out_of_a_forced_recovery_gives_up_its_longer_history() {
    let (cluster, [leader, _, laggard]) = lose_one_of_two_copies(Loss::Empty).await;
    cluster.cut_power(&leader);
    pause(5_000).await;
    cluster.testbed.network.heal();
    force_recovery(&cluster.operator, &addresses(&laggard), after(10_000)).await.unwrap();
    cluster.forget_after(cluster.node(first(&laggard)).group.read(Ledger::stamp).commit);
    cluster.settle(&laggard).await;

    cluster.start(&leader).await;
    cluster.change_voters(first(&laggard), &format!("{leader}{laggard}")).await.unwrap();
    cluster.settle(&format!("{leader}{laggard}")).await;
}

#[tokio::test(start_paused = true)]
async fn forcing_a_healthy_group_is_refused_whichever_nodes_are_named() {
    let cluster = Cluster::new(1, "abc").await;
    let leader = cluster.leader().unwrap();
    let term = cluster.status(leader).leading;
    cluster.start("de").await;
    for named in ["abc", "a", "b", "c", "abcde"] {
        let outcome = force_recovery(&cluster.operator, &addresses(named), after(10_000)).await;
        assert_eq!(outcome, Err(AdminError::Healthy), "{named}");
    }
    assert_eq!(cluster.status(leader).leading, term);
    cluster.settle("abc").await;

    // An election is under way.
    let [leader, follower, _] = cluster.by_role("abc");
    cluster.kill(&leader);
    let outcome = force_recovery(&cluster.operator, &addresses(&follower), after(10_000)).await;
    assert_eq!(outcome, Err(AdminError::Healthy));
}

#[tokio::test(start_paused = true)]
async fn voters_at_new_addresses_name_the_remedy_which_loses_nothing() {
    let cluster = Cluster::new(1, "abc").await;
    cluster.write(5).await;
    cluster.kill("abc");
    for (old, new) in "abc".chars().zip("def".chars()) {
        cluster.disk(new).restore(&cluster.disk(old).snapshot());
    }
    cluster.start("def").await;
    pause(3_000).await;
    let reason = cluster.status('d').waiting.unwrap();
    assert!(
        reason.contains("a:1, b:1, c:1") && reason.contains("force-recovery") && !reason.contains("init"),
        "{reason}"
    );

    force_recovery(&cluster.operator, &addresses("def"), after(20_000)).await.unwrap();
    cluster.barrier.set_seeds(Vec::from_iter(addresses("def")));
    cluster.settle("def").await;
}

#[tokio::test(start_paused = true)]
async fn a_lone_voter_with_a_damaged_log_keeps_the_files_and_refuses_even_after_init() {
    let cluster = Cluster::new(1, "a").await;
    cluster.kill("a");
    damage(&cluster, 'a');
    cluster.start("a").await;
    assert_eq!(create(&cluster.operator, &addresses("a"), 1, after(1_000)).await, Ok(CLUSTER));
    assert!(!cluster.writes_within(5_000).await);
    assert!(cluster.pass(500).await.is_none());
    assert!(!cluster.disk('a').list("raft/keyword.aside").unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_forgot_an_election_does_not_follow_the_deposed_leader() {
    let cluster = Cluster::new(1, "abc").await;
    let [deposed, second, third] = cluster.by_role("abc");
    let cut_off = |other: &str| {
        cluster.testbed.network.cut(&address(first(&deposed)), &address(first(other)));
        cluster.testbed.network.cut(&address(first(other)), &address(first(&deposed)));
    };
    cluster.isolate(&deposed);
    assert!(!cluster.try_write(0, after(100)).await);
    cluster.write(3).await;
    let leader = cluster.leader().unwrap().to_string();
    let forgetful = if leader == second { third } else { second };

    cluster.wipe(&forgetful);
    cluster.testbed.network.heal();
    cut_off(&leader);
    cluster.start(&forgetful).await;
    let mut status = cluster.node(first(&forgetful)).group.status();
    let has_rejoined =
        |status: &Status| status.waiting.as_ref().is_some_and(|why| why.starts_with("catching up"));
    status.wait_for(has_rejoined).await.unwrap();
    cluster.isolate(&leader);
    assert!(!cluster.writes_within(5_000).await);

    cluster.testbed.network.heal();
    cluster.settle("abc").await;
}
