//! A restored cluster is as stale as its backup is old.

use std::time::{Duration, Instant};

use serde_json::json;

use super::{Place, settled};
use crate::{harness::*, staleness::staleness_command};

async fn send_watermark(gateway: &Gateway, index: &str, writer: &str) {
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
    assert_eq!(as_old_as_the_backup().await, [false, true, true]);
    send_watermark(&target, "dense", "two").await;
    assert_eq!(as_old_as_the_backup().await, [false, false, true]);
    staleness_command(&target, "accept-backup").await.unwrap();
    assert_eq!(as_old_as_the_backup().await, [false; 3]);
}
