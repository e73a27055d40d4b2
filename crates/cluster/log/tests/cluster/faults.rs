//! Writes and reads while nodes crash, fall silent or have wrong clocks.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use futures::future;
use tidemark_core::{Commit, SlotRange};
use tidemark_env::MemoryDisk;
use tidemark_log::{LastCommit, LogError, Submission};
use tidemark_wire::{Call, log::StoreBatch};
use tokio::time::{Instant, sleep};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn a_silent_follower_barely_delays_writes_or_reads() {
    let cluster = Cluster::start(1, 3, 0).await;
    // One of the two followers is the client's favourite, unless the leader is.
    for node in &cluster.logs {
        if *node == cluster.leader().await {
            continue;
        }
        cluster.bed.network.isolate(node);
        for number in 0..10 {
            let started = Instant::now();
            let commit = cluster.submit(puts([number], 100)).await.commit;
            assert!(started.elapsed() < Duration::from_millis(50), "{:?}", started.elapsed());
            let reply = cluster.client.records(INDEX, Commit(commit.0 - 1), soon()).await.unwrap();
            assert!(started.elapsed() < Duration::from_millis(100), "{:?}", started.elapsed());
            cluster.client.changes(INDEX, &reply.records, SlotRange::ALL, soon()).await.unwrap();
            let limit = Duration::from_millis(if number == 0 { 200 } else { 50 });
            assert!(started.elapsed() < limit, "{:?}", started.elapsed());
        }
        cluster.bed.network.heal();
        sleep(seconds(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn writes_resume_within_two_seconds_of_losing_the_leader() {
    for (seed, silently) in (0..6).zip([false, true].into_iter().cycle()) {
        let cluster = Cluster::start(seed, 3, 0).await;
        cluster.submit(puts([1], 100)).await;
        let leader = cluster.leader().await;
        if silently {
            cluster.bed.network.isolate(&leader)
        } else {
            cluster.bed.crash(&leader)
        }
        let started = Instant::now();
        cluster.submit(puts([2], 100)).await;
        assert!(started.elapsed() < seconds(2), "seed {seed}: {:?}", started.elapsed());
        assert_eq!(cluster.saved_puts().await.len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn an_error_says_whether_the_write_may_have_been_saved() {
    let cluster = Cluster::start(2, 3, 0).await;
    cluster.submit(delete(1)).await;
    cluster.logs.iter().for_each(|node| cluster.bed.network.cut(node, "shard:1"));
    let (unstored, unanswered) = tokio::join!(
        cluster.client.submit(INDEX, puts([2], 100), soon()),
        cluster.client.submit(INDEX, delete(3), soon()),
    );
    assert!(matches!((unstored, unanswered), (Err(LogError::NotSaved(_)), Err(LogError::Unknown(_)))));

    cluster.bed.network.heal();
    let deletes: Vec<_> = cluster.history().await.iter().flat_map(|record| record.deletes.clone()).collect();
    assert_eq!(deletes, [delete(1).deletes, delete(3).deletes].concat());
    assert_eq!(cluster.saved_puts().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_puts_waits_in_the_client_and_lets_deletes_by() {
    let cluster = Cluster::start(4, 3, 0).await;
    cluster.submit(delete(0)).await;
    cluster.bed.network.set_delay(Duration::from_millis(50));
    let flood = future::join_all((0..60).map(|number| cluster.submit(puts([number], 1 << 20))));
    let watch = async {
        sleep(Duration::from_millis(40)).await;
        let sent = cluster.rpc.traffic().methods[&StoreBatch::METHOD].bytes_sent;
        assert!(sent <= 3 * (12 << 20), "{sent} bytes in flight");
        cluster.submit(delete(1)).await.commit
    };
    let (stamps, sealed) = tokio::join!(flood, watch);
    assert!(sealed < stamps[59].commit);
}

#[tokio::test(start_paused = true)]
async fn one_wrong_clock_does_not_move_commit_times() {
    let cluster = Cluster::start(3, 3, 0).await;
    let leader = cluster.leader().await;
    for skew_ms in [60_000, -60_000] {
        cluster.bed.clock(&leader).set_skew_ms(skew_ms);
        for _ in 0..20 {
            sleep(Duration::from_millis(50)).await;
            let error_ms = cluster.submit(delete(1)).await.time.0 - cluster.bed.env("shard:1").now().0;
            assert!(error_ms.abs() < 100, "{error_ms} ms");
        }
    }
}

/// Set `TIDEMARK_SEEDS` for a longer run.
#[tokio::test(start_paused = true)]
async fn under_random_faults_each_write_lands_as_its_answer_said() {
    for seed in 0..std::env::var("TIDEMARK_SEEDS").map_or(6, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        let cluster = Cluster::start(seed, 3, seed as usize % 2).await;
        let (answers, next, done) = (RefCell::new(BTreeMap::new()), Cell::new(0), Cell::new(false));
        let write = async |patience_ms| {
            while !done.get() {
                let number = next.replace(next.get() + 1);
                let deadline = Instant::now() + Duration::from_millis(patience_ms);
                let answer = cluster.client.submit(INDEX, puts([number], 20), deadline).await;
                answers.borrow_mut().insert(number, answer);
                sleep(Duration::from_millis(30)).await;
            }
        };
        let disturb = async {
            for _ in 0..6 {
                random_fault(&cluster).await;
            }
            done.set(true);
        };
        tokio::join!(future::join_all([20, 300, 10_000].map(write)), disturb);

        let mut landed = BTreeMap::new();
        for (commit, put) in cluster.saved_puts().await {
            assert_eq!(landed.insert(put.revision.0, commit), None, "{} landed twice", put.id);
        }
        assert!(landed.len() > 100);
        for (number, answer) in answers.take() {
            if !answer.as_ref().is_err_and(LogError::maybe_saved) {
                assert_eq!(
                    landed.get(&number),
                    answer.as_ref().ok().map(|stamp| &stamp.commit),
                    "{answer:?}"
                );
            }
        }
        cluster.logs.iter().for_each(|node| cluster.bed.kill(node));
        cluster.bed.kill("shard:1");
    }
}

/// Causes one fault, ends it, and waits for the cluster to be whole again.
async fn random_fault(cluster: &Cluster) {
    let (bed, env) = (&cluster.bed, cluster.bed.env("shard:1"));
    let node = match env.random() % 2 {
        0 => cluster.leader().await,
        _ => cluster.logs[env.random() as usize % cluster.logs.len()].clone(),
    };
    let pause = async || sleep(Duration::from_millis(env.random() % 3000)).await;
    let old = bed.disk(&node).snapshot();
    pause().await;
    let kind = env.random() % 6;
    println!("fault {kind} on {node}");
    let stopped = match kind {
        0 => &cluster.logs[..],
        1..=3 => std::slice::from_ref(&node),
        _ => &[],
    };
    stopped.iter().for_each(|node| bed.crash(node));
    match kind {
        2 => bed.disk(&node).restore(&old),
        3 => bed.disk(&node).restore(&MemoryDisk::new(0).snapshot()),
        4 => bed.network.isolate(&node),
        5 => bed.network.cut(&node, "shard:1"),
        _ => {}
    }
    pause().await;
    bed.network.heal();
    for node in stopped {
        cluster.restart(node).await;
    }
    sleep(seconds(3)).await;
    cluster.until_ready().await;
}

#[tokio::test(start_paused = true)]
async fn one_disk_that_hangs_costs_writes_no_more_than_an_election() {
    for hanging in 0..3 {
        let cluster = Cluster::start(1, 3, 0).await;
        cluster.bed.speed(&cluster.logs[hanging]).set_disk_time(seconds(120));
        let mut slowest = Duration::ZERO;
        for number in 0..400 {
            let started = Instant::now();
            let commit = cluster.submit(puts([number], 100)).await.commit;
            let reply = cluster.client.records(INDEX, Commit(commit.0 - 1), soon()).await.unwrap();
            cluster.client.changes(INDEX, &reply.records, SlotRange::ALL, soon()).await.unwrap();
            slowest = slowest.max(started.elapsed());
        }
        assert!(slowest < seconds(2), "node {hanging}: {slowest:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bounded_order_from_before_a_restart_never_lands_after_the_numbers_have_jumped() {
    let cluster = Cluster::start(1, 1, 0).await;
    let commit = Commit(cluster.submit(delete(0)).await.commit.0 + 1000);
    let bounded =
        |known_step| Submission { last_commit: Some(LastCommit { commit, known_step }), ..delete(1) };
    let early = bounded(cluster.client.last_step(INDEX));
    cluster.restart(&cluster.logs[0]).await;
    cluster.until_ready().await;
    assert!(cluster.client.submit(INDEX, early, soon()).await.is_err());

    assert!(cluster.submit(delete(2)).await.commit < commit);
    cluster.submit(bounded(cluster.client.last_step(INDEX))).await;
}
