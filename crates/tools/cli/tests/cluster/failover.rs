//! Replicas die, stall and come back. Whichever answers, the answer is the same.

use std::{
    fs,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use serde_json::{Value, json};
use tidemark_client::api::NodeState;
use tidemark_wire::map::Settings;
use tokio::time::sleep;
use walkdir::WalkDir;

use crate::harness::*;

/// One partition, so that stopping one shard sends every call to the other.
const PAIR: Settings = Settings { partitions: 1, ..SETTINGS };

/// The keyword file that holds the loaded filings, once there is one.
fn largest_segment(shard: &Path) -> Option<PathBuf> {
    let files = fs::read_dir(shard.join("store/keyword")).ok()?.flatten();
    let (bytes, path) = files.filter_map(|file| Some((file.metadata().ok()?.len(), file.path()))).max()?;
    (bytes > 20_000).then_some(path)
}

#[tokio::test]
async fn pages_join_up_across_replicas_with_different_files() {
    let mut cluster = Cluster::start_with(PAIR, |_| {}).await;
    // One replica applies commit by commit. The other catches up in one step, into different segments.
    cluster.node("shard-2").kill().await;
    for start in (0..100).step_by(10) {
        cluster
            .load(
                &(start..start + 10)
                    .map(|rank| Filing { id: name(rank), ..Filing::ranked(0) })
                    .collect::<Vec<_>>(),
            )
            .await;
    }
    cluster.write("keyword", deletes(35..65, 1)).await;
    let whole = cluster.search(json!({"session": cluster.load(&[]).await, "limit": 50})).await;
    cluster.start_stopped().await;

    let (mut paged, mut next) = (Vec::new(), json!({"at": commits(&whole)}));
    for page in 0..10 {
        let stalled = if page % 2 == 0 { "shard-1" } else { "shard-2" };
        cluster.node(stalled).pause();
        let answer = cluster.search(with(next, json!({"limit": 5}))).await;
        cluster.node(stalled).resume();
        paged.extend(answer["hits"].as_array().unwrap().clone());
        next = json!({"cursor": answer["cursor"]});
    }
    assert_eq!(Value::from(paged), whole["hits"]);
}

#[tokio::test]
async fn a_returning_replica_never_shows_what_was_deleted_while_it_was_away() {
    let mut cluster = Cluster::start_with(PAIR, |_| {}).await;
    cluster.search(json!({"session": cluster.load(&ranked(0..20)).await})).await;
    cluster.node("shard-2").kill().await;
    // A batch in flight when the other replica dies is on both in the end, or on neither.
    cluster.write("dense", deletes([0], 1)).await;
    let filings = ranked(20..2000);
    let Cluster { local, gateways, .. } = &mut cluster;
    let doomed = local.nodes.iter_mut().find(|node| node.plan.name == "shard-1").unwrap();
    let (session, ()) = tokio::join!(gateways[0].load(&filings), doomed.kill());

    let mut answers = Vec::new();
    for alone in ["shard-2", "shard-1"] {
        cluster.node(alone).start().unwrap();
        assert_eq!(ids(&cluster.search_through_faults(json!({})).await.unwrap()), names(1..11));
        let pin = answers.first().map_or(json!({"session": session}), |first| json!({"at": commits(first)}));
        answers.push(cluster.search(with(pin, json!({"limit": 1000}))).await);
        cluster.node(alone).kill().await;
    }
    assert_eq!(answers[0]["hits"], answers[1]["hits"]);
}

/// Forgets shards that are down, as an operator would, and waits until no log node archives commits for them.
async fn give_up_on(cluster: &mut Cluster, shards: &[&str]) {
    for name in shards {
        let path = format!("/v1/nodes/{}", cluster.node(name).plan.address);
        eventually("the shard is down and forgotten", async || cluster.delete(&path).await.ok()).await;
    }
    for name in ["log-1", "log-2", "log-3"] {
        let archive = cluster.node(name).folder.join("archive");
        let is_empty = || WalkDir::new(&archive).into_iter().flatten().all(|it| it.file_type().is_dir());
        eventually("the archive is empty", async || is_empty().then_some(())).await;
    }
}

#[tokio::test]
async fn replicas_that_are_older_than_the_log_empty_or_damaged_refill_from_a_peer() {
    let mut cluster = Cluster::start_with(Settings { replicas: 5, ..PAIR }, |_| {}).await;
    cluster.load(&ranked(0..500)).await;
    let folder = cluster.node("shard-5").folder.clone();
    eventually("a segment is on disk", async || largest_segment(&folder)).await;
    sleep(Duration::from_secs(1)).await;
    let (old, empty, damaged) = ("shard-3", "shard-4", "shard-5");
    for name in [old, empty, damaged] {
        cluster.node(name).kill().await;
    }
    fs::remove_dir_all(&cluster.node(empty).folder).unwrap();
    let path = largest_segment(&folder).unwrap();
    let mut bytes = fs::read(&path).unwrap();
    bytes[1000] ^= 4;
    fs::write(&path, bytes).unwrap();

    cluster.write("token", deletes([0], 1)).await;
    cluster.load(&ranked(500..600)).await;
    let backlog = async || {
        cluster
            .client
            .metrics()
            .await
            .ok()?
            .lines()
            .filter(|line| line.starts_with("tidemark_log_backlog_bytes"))
            .map(|line| line.ends_with(" 0.0"))
            .reduce(|a, b| a && b)?
            .then_some(())
    };
    eventually("the log has been trimmed", backlog).await;
    give_up_on(&mut cluster, &[old, empty, damaged]).await;
    cluster.start_stopped().await;
    let expected = cluster.search(json!({"limit": 600})).await;
    assert_eq!(ids(&expected), names(1..600));

    for alone in [old, empty, damaged] {
        assert!(fs::read_to_string(&cluster.node(alone).log_file).unwrap().contains("copying from a peer"));
        let others: Vec<_> = (1..=5).map(|n| format!("shard-{n}")).filter(|name| name != alone).collect();
        others.iter().for_each(|name| cluster.node(name).pause());
        let answer =
            cluster.search_through_faults(json!({"at": commits(&expected), "limit": 600})).await.unwrap();
        others.iter().for_each(|name| cluster.node(name).resume());
        assert_eq!(answer["hits"], expected["hits"]);
    }
}

#[tokio::test]
async fn a_file_that_goes_bad_under_a_running_shard_is_found_and_replaced() {
    damage_is_found_and_replaced(|_| b"rot".into()).await;
}

#[tokio::test]
async fn half_a_file_that_goes_bad_under_a_running_shard_reaches_no_answer() {
    damage_is_found_and_replaced(|file_bytes| vec![1; file_bytes / 2]).await;
}

async fn damage_is_found_and_replaced(rot: fn(usize) -> Vec<u8>) {
    let mut cluster = Cluster::start_with(PAIR, |_| {}).await;
    let expected =
        cluster.search(json!({"session": cluster.load(&ranked(0..500)).await, "limit": 500})).await;
    let shard = cluster.node("shard-2");
    let path = eventually("a segment is on disk", async || largest_segment(&shard.folder)).await;
    let (log_file, rot) = (shard.log_file.clone(), rot(fs::metadata(&path).unwrap().len() as usize));
    fs::File::options().write(true).open(path).unwrap().write_all_at(&rot, 1000).unwrap();
    for _ in 0..20 {
        assert_eq!(cluster.search(json!({"limit": 500})).await["hits"], expected["hits"]);
    }
    let copied =
        async || fs::read_to_string(&log_file).unwrap().contains("copying from a peer").then_some(());
    eventually("the shard refills", copied).await;
    eventually("its copy is whole", async || {
        let log = fs::read_to_string(&cluster.node("shard-2").log_file).unwrap();
        (log.matches("the shard has caught up").count() == 2).then_some(())
    })
    .await;
    cluster.node("shard-1").kill().await;
    assert_eq!(cluster.search_through_faults(json!({"limit": 500})).await.unwrap()["hits"], expected["hits"]);
}

#[tokio::test]
async fn nothing_is_answered_while_the_log_is_out_of_reach() {
    let mut cluster = Cluster::start().await;
    let first = cluster.search(json!({"session": cluster.load(&ranked(0..3)).await})).await;
    ["log-1", "log-2"].into_iter().for_each(|name| cluster.node(name).pause());
    sleep(Duration::from_secs(5)).await;
    for pin in [json!({"max_staleness_ms": 2000}), json!({}), json!({"at": commits(&first)})] {
        assert_eq!(cluster.try_search(with(pin, json!({"timeout_ms": 500}))).await.unwrap_err().status, 503);
    }
    ["log-1", "log-2"].into_iter().for_each(|name| cluster.node(name).resume());
    assert_eq!(
        cluster.search_through_faults(json!({"max_staleness_ms": 2000})).await.unwrap()["hits"],
        first["hits"]
    );
}

#[tokio::test]
async fn without_a_majority_dead_voters_show_as_down_and_the_refusal_gives_the_remedy() {
    let mut cluster = Cluster::start().await;
    let mut dead = Vec::new();
    for name in ["log-2", "log-3"] {
        cluster.node(name).kill().await;
        dead.push(cluster.node(name).plan.address.clone());
    }
    let are_down = async || {
        let nodes = cluster.client.status().await.unwrap().nodes;
        let down = nodes.iter().filter(|node| dead.contains(&node.address) && node.state == NodeState::Down);
        (down.count() == dead.len()).then_some(())
    };
    eventually("both show as down", are_down).await;

    let refused = cluster.try_search(json!({"timeout_ms": 500})).await.unwrap_err();
    refused.assert(503, "unavailable", "start the voters that /v1/status shows as down");
}
