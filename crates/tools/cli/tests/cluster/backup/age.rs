//! A restored cluster is as stale as its backup is old.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::http::Method;
use serde_json::json;
use tidemark_backup::Archive;
use tidemark_core::{Index, Timestamp};
use tidemark_env::{Clock, Env, MemoryDisk, SystemClock, TcpNetwork};
use tidemark_rpc::Rpc;

use super::{Place, bucket::Bucket, settled};
use crate::{analyst::Desk, harness::*, staleness::staleness_command};

pub async fn send_watermark(gateway: &Gateway, index: &str, writer: &str) {
    let now = gateway.write(index, json!([])).await["commit_time"].take();
    gateway.try_write(index, json!({"ops": [], "writer": writer, "complete_through": now})).await.unwrap();
}

#[tokio::test]
async fn a_backups_age_counts_until_its_writers_are_back_or_an_admin_accepts_it() {
    let (source, folder) = (Cluster::start().await, tempfile::tempdir().unwrap());
    source.load(&ranked(0..3)).await;
    send_watermark(&source, "dense", "one").await;
    send_watermark(&source, "dense", "two").await;
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();
    let made = Instant::now();
    drop(source);

    let target = Cluster::start().await;
    tokio::time::sleep(Duration::from_secs(5).saturating_sub(made.elapsed())).await;
    place.run("restore --accept-missing-seals", Some(&target)).await.unwrap();
    let as_old_as_the_backup = async || {
        let age_ms = made.elapsed().as_millis() as u64;
        let answer = target.search(json!({"session": settled(&target).await})).await;
        INDEXES.map(|index| answer["stages"][index]["staleness_ms"].as_u64().unwrap() >= age_ms)
    };
    assert_eq!(as_old_as_the_backup().await, [true; 3]);
    send_watermark(&target, "keyword", "new").await;
    send_watermark(&target, "dense", "one").await;
    assert_eq!(as_old_as_the_backup().await, [true; 3]);
    send_watermark(&target, "dense", "two").await;
    assert_eq!(as_old_as_the_backup().await, [true, false, true]);
    staleness_command(&target, "accept-backup").await.unwrap();
    assert_eq!(as_old_as_the_backup().await, [false; 3]);
}

async fn restore(place: &Place, source: &Cluster) -> Cluster {
    let target = Cluster::start().await;
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    target
}

async fn staleness_ms(cluster: &Cluster, index: &str) -> u64 {
    let answer = cluster.search(json!({"session": settled(cluster).await})).await;
    answer["stages"][index]["staleness_ms"].as_u64().unwrap()
}

#[tokio::test]
async fn a_restored_index_is_no_fresher_than_it_was_for_a_missing_filing_or_a_writers_clock() {
    let (source, folder) = (Cluster::start().await, tempfile::tempdir().unwrap());
    source.load_into(&["keyword", "dense"], &ranked(0..1)).await;
    let now = source.write("dense", json!([])).await["commit_time"].take();
    let behind = json!({"ops": [], "writer": "fast", "complete_through": now, "clock_lead_ms": 300_000});
    source.try_write("dense", behind).await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();

    let target = restore(&place, &source).await;
    // No watermark speaks for a filing that is missing.
    send_watermark(&target, "token", "new").await;
    for index in ["dense", "token"] {
        let (old, new) = (staleness_ms(&source, index).await, staleness_ms(&target, index).await);
        assert!(new + 2000 > old, "{index}: {old} ms became {new} ms");
    }
}

#[tokio::test]
async fn a_writer_that_is_removed_during_the_copy_is_awaited() {
    let (source, bucket) = tokio::join!(Cluster::start(), Bucket::start());
    source.load(&ranked(0..20)).await;
    let now = source.client.write(Index::Dense, &Vec::new().into()).await.unwrap().commit_time;
    let behind = now.minus_millis(3_600_000);
    source
        .try_write("dense", json!({"ops": [], "writer": "backfill", "complete_through": behind}))
        .await
        .unwrap();
    send_watermark(&source, "dense", "live").await;

    bucket.close_gate(Method::PUT, "puts-000000", 0);
    let remove = async {
        bucket.wait_at_gate().await;
        source.delete("/v1/indexes/dense/writers/backfill").await.unwrap();
        bucket.open_gate();
    };
    tokio::join!(bucket.place.run("backup create", Some(&source)), remove).0.unwrap();
    let target = restore(&bucket.place, &source).await;
    send_watermark(&target, "dense", "live").await;
    assert!(staleness_ms(&target, "dense").await >= 3_600_000);
}

#[tokio::test]
async fn an_index_that_has_no_leader_is_not_skipped_when_the_backup_is_accepted() {
    let (source, folder) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();
    let mut target = restore(&place, &source).await;

    ["log-1", "log-2"].into_iter().for_each(|name| target.node(name).pause());
    let gateway = Gateway::new(target.url.clone());
    let has_no_leader = async || {
        let status = gateway.client.status().await.ok()?;
        status.indexes.values().all(|index| index.writers.is_empty()).then_some(())
    };
    eventually("the status lists no writers", has_no_leader).await;
    let (desk, resume) = (Desk::new(), async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        ["log-1", "log-2"].into_iter().for_each(|name| target.node(name).resume());
    });
    tokio::join!(desk.run(&gateway, "staleness accept-backup"), resume).0.unwrap();
    let answer = target.search_through_faults(json!({"session": settled(&target).await})).await.unwrap();
    assert!(INDEXES.iter().all(|index| answer["stages"][index]["source_time"].is_null()), "{answer}");
}

/// To the command, that is how commit times look after the log nodes' clocks were ahead.
struct HourBehind;

impl Clock for HourBehind {
    fn now(&self) -> Timestamp {
        SystemClock.now().minus_millis(3_600_000)
    }
}

#[tokio::test]
async fn a_backup_is_not_dated_in_the_future() {
    let (source, folder) = (Cluster::start().await, tempfile::tempdir().unwrap());
    let env = Env::simulated(
        Arc::new(HourBehind),
        Arc::new(MemoryDisk::new(0)),
        Arc::new(TcpNetwork::default()),
        1,
    );
    let seeds = source.local.layout.seeds().split(',').map(Into::into).collect();
    let cluster =
        tidemark_backup::Cluster::connect(env.clone(), Rpc::new(env), seeds, PATIENCE).await.unwrap();
    let archive = Archive::open(folder.path().to_str().unwrap(), PATIENCE).unwrap();
    let backup = tidemark_backup::create(&cluster, archive, &indicatif::ProgressBar::hidden()).await.unwrap();
    assert!(backup.seals.reach() <= HourBehind.now());
    let follower = tidemark_backup::Follower::start(&cluster, backup).await.unwrap();
    assert!(follower.backup().seals.reach() <= HourBehind.now());

    let target = restore(&Place::folder(folder.path()), &source).await;
    assert!(staleness_ms(&target, "keyword").await >= 3_600_000);
}

#[tokio::test]
async fn a_restore_tells_the_writers_to_go_back_to_the_slowest_watermark_and_not_to_the_last_seals() {
    let ((source, target), folder) =
        (tokio::join!(Cluster::start(), Cluster::start()), tempfile::tempdir().unwrap());
    let behind = json!({"ops": [], "writer": "backfill", "complete_through": "2020-06-15T12:00:00Z"});
    source.try_write("dense", behind).await.unwrap();
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();
    place.run("backup follow --once", Some(&source)).await.unwrap();
    let said = place.run("restore --accept-missing-seals", Some(&target)).await.unwrap();
    assert!(said.contains("deliver again from 2020-06-15"), "{said}");
}

/// It has neither its writers' leads nor the times of its missing filings.
#[tokio::test]
async fn a_backup_of_format_1_passes_no_limit_until_an_admin_accepts_it() {
    let (folder, target) = (tempfile::tempdir().unwrap(), Cluster::start().await);
    let archive = zstd::Decoder::new(&include_bytes!("format-1.tar.zst")[..]).unwrap();
    tar::Archive::new(archive).unpack(&folder).unwrap();
    Place::folder(folder.path()).run("restore --accept-missing-seals", Some(&target)).await.unwrap();
    const TEN_YEARS_MS: u64 = 10 * 365 * 86_400_000;
    for index in INDEXES {
        send_watermark(&target, index, "fleet").await;
        assert!(staleness_ms(&target, index).await > TEN_YEARS_MS);
    }
    staleness_command(&target, "accept-backup").await.unwrap();
    assert!(staleness_ms(&target, "keyword").await < 3_600_000);
}
