//! A store that fails or is away for a while, or that two backups race for.

use std::{fs, process::Stdio, time::Duration};

use axum::http::{Method, StatusCode};

use super::{
    Place,
    bucket::Bucket,
    refusals::{backed_up, refused},
    settled,
};
use crate::{
    analyst::{Desk, assert_says},
    harness::*,
};

#[tokio::test]
async fn a_backup_sits_out_an_outage_and_never_replaces_another() {
    let bucket = Bucket::start().await;
    // More than the S3 client retries by default.
    bucket.state().refusals = vec![("/manifest", StatusCode::SERVICE_UNAVAILABLE); 12];
    let source = backed_up(&bucket.place).await;
    assert_eq!(bucket.state().refusals, []);
    let first = bucket.place.run("backup verify", None).await.unwrap();

    bucket.state().hides_manifest = true;
    refused(bucket.place.run("backup create", Some(&source)).await, "already holds a backup");
    assert_eq!(bucket.place.run("backup verify", None).await.unwrap().lines().next(), first.lines().next());
}

#[tokio::test]
async fn a_follower_sits_out_every_kind_of_refusal() {
    let bucket = Bucket::start().await;
    let source = backed_up(&bucket.place).await;
    bucket.state().writes.clear();
    bucket.state().refusals =
        [409, 409, 403, 403, 401, 401].map(|code| ("/seals", code.try_into().unwrap())).into();
    bucket.place.run("backup follow --once", Some(&source)).await.unwrap();
    assert_eq!(bucket.state().refusals, []);

    // A plain write that landed late would take later seals out of the backup.
    for (code, times) in [(503, 3), (500, 3), (403, 1), (412, 1), (400, 1)] {
        bucket.state().refusals = vec![("/seals", code.try_into().unwrap()); times];
        bucket.place.run("backup follow --once", Some(&source)).await.unwrap();
        let state = bucket.state();
        let mut seals = state.writes.iter().filter(|write| write.path.ends_with("/seals"));
        assert!(seals.all(|write| write.if_match.is_some()), "a plain write followed {code}");
    }
}

#[tokio::test]
async fn a_store_with_no_conditional_writes_is_refused_and_its_backups_can_still_be_read() {
    let (bucket, empty) = tokio::join!(Bucket::start(), Bucket::start());
    let source = backed_up(&bucket.place).await;
    for (bucket, command) in [(&bucket, "backup follow --once"), (&empty, "backup create")] {
        bucket.state().lacks_conditions = true;
        bucket.state().writes.clear();
        refused(bucket.place.run(command, Some(&source)).await, "needs conditional writes");
        assert!(bucket.state().writes.iter().all(|write| !write.path.ends_with("/seals")));
    }
    assert!(empty.state().writes.is_empty());
    assert_says(&bucket.place.run("backup verify", None).await.unwrap(), &["1 delete"]);
}

#[tokio::test]
async fn a_store_that_ignores_either_condition_takes_no_backup_and_no_follower() {
    let (bucket, empty) = tokio::join!(Bucket::start(), Bucket::start());
    let source = backed_up(&bucket.place).await;
    for header in ["If-Match", "If-None-Match"] {
        for (bucket, command) in [(&bucket, "backup follow --once"), (&empty, "backup create")] {
            bucket.state().ignores = Some(header);
            bucket.state().writes.clear();
            refused(bucket.place.run(command, Some(&source)).await, &format!("ignores {header}"));
            assert!(bucket.state().writes.iter().all(|write| !write.path.ends_with("/seals")));
        }
    }
}

#[tokio::test]
async fn a_manifest_that_lands_late_does_not_replace_a_later_backups() {
    let (abandoned, bucket) = tokio::join!(Bucket::start(), Bucket::start());
    let source = backed_up(&abandoned.place).await;
    let late = abandoned.state().writes.pop().unwrap();
    assert!(late.path.ends_with("/manifest"));
    source.write("token", deletes([1], 1)).await;
    bucket.place.run("backup create", Some(&source)).await.unwrap();
    let _ = bucket.state().answer(&Method::PUT, late);
    assert_says(&bucket.place.run("backup verify", None).await.unwrap(), &["2 deletes"]);
}

#[tokio::test]
async fn a_refusal_from_s3_names_the_setting_to_check() {
    let bucket = Bucket::start().await;
    for (status, code, setting) in [
        (404, "NoSuchBucket", "the bucket does not exist"),
        (403, "InvalidAccessKeyId", "AWS_ACCESS_KEY_ID"),
        (403, "SignatureDoesNotMatch", "AWS_SECRET_ACCESS_KEY"),
        (403, "AccessDenied", "s3:ListBucket"),
        (400, "ExpiredToken", "AWS_SESSION_TOKEN"),
        (400, "AuthorizationHeaderMalformed", "AWS_REGION"),
        (301, "PermanentRedirect", "AWS_REGION"),
    ] {
        bucket.state().fault = Some((status.try_into().unwrap(), code));
        refused(bucket.place.run("backup verify", None).await, setting);
    }
}

#[tokio::test]
async fn a_follower_waits_for_a_folder_that_is_away() {
    let (volumes, desk) = (tempfile::tempdir().unwrap(), Desk::new());
    let [here, away] = ["here", "away"].map(|name| volumes.path().join(name));
    let place = Place::folder(&here);
    let source = backed_up(&place).await;
    // The next change of the rules then has a file to read.
    desk.run(&source, "seal --where rank=6 --forever").await.unwrap();
    let _follower = place.command("backup follow", Some(&source)).stdout(Stdio::null()).spawn().unwrap();
    place.wait_for_seals(&settled(&source).await).await;

    fs::rename(&here, &away).unwrap();
    desk.run(&source, "seal --where rank=7 --forever").await.unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert!(!here.exists(), "the follower made its folder anew");
    fs::rename(&away, &here).unwrap();
    place.wait_for_seals(&settled(&source).await).await;
    assert_says(&place.run("backup verify", None).await.unwrap(), &["2 seal rules"]);
}

/// As a follower of 0.2.0 left it, if the folder was away.
#[tokio::test]
async fn a_follower_mends_a_backup_that_lacks_files_of_an_earlier_one() {
    let (folder, desk) = (tempfile::tempdir().unwrap(), Desk::new());
    let place = Place::folder(folder.path());
    let source = backed_up(&place).await;
    desk.run(&source, "seal --where rank=7 --forever").await.unwrap();
    source.write("dense", deletes(100..5100, 1)).await;
    place.run("backup follow --once", Some(&source)).await.unwrap();
    for path in files_under(folder.path()).into_keys() {
        if path.iter().any(|part| part == "later" || part == "rules") {
            fs::remove_file(path).unwrap();
        }
    }
    refused(place.run("backup verify", None).await, "incomplete");
    place.run("backup follow --once", Some(&source)).await.unwrap();
    assert_says(&place.run("backup verify", None).await.unwrap(), &["1 seal rule"]);

    let target = Cluster::start().await;
    let from = format!("restore --seals-from={}", source.local.layout.seeds());
    place.run(&from, Some(&target)).await.unwrap();
    let read = serde_json::json!({"ids": [name(5099)], "session": settled(&target).await});
    assert_eq!(target.read("dense", read).await["documents"][0]["deleted_revision"], 1);
}

#[tokio::test]
async fn a_write_that_lands_late_takes_no_seal_out_of_the_backup() {
    let bucket = Bucket::start().await;
    let source = backed_up(&bucket.place).await;
    bucket.place.run("backup follow --once", Some(&source)).await.unwrap();
    let late = bucket.state().writes.pop().unwrap();
    assert!(late.path.ends_with("/seals"));
    source.write("token", deletes([1], 1)).await;
    bucket.place.run("backup follow --once", Some(&source)).await.unwrap();
    let _ = bucket.state().answer(&Method::PUT, late);
    assert_says(&bucket.place.run("backup verify", None).await.unwrap(), &["2 deletes"]);
}

/// Seals a filing, and waits until the log has dropped the record of that.
async fn seal_and_trim(source: &Cluster, rank: usize) {
    let ops = serde_json::json!([deletes([rank], 1)[0], Filing::ranked(100 + rank).put("keyword")]);
    source.write("keyword", ops).await;
    let has_backlog = async || {
        !source.client.metrics().await.unwrap().contains("tidemark_log_backlog_bytes{index=\"keyword\"} 0")
    };
    eventually("the put is in the log", async || has_backlog().await.then_some(())).await;
    eventually("the log is trimmed", async || (!has_backlog().await).then_some(())).await;
}

#[tokio::test]
async fn a_follower_whose_copy_outlasts_the_log_has_the_deletes_from_meanwhile() {
    let (source, bucket) = tokio::join!(Cluster::start(), Bucket::start());
    bucket.place.run("backup create", Some(&source)).await.unwrap();
    seal_and_trim(&source, 0).await;
    bucket.close_gate(Method::PUT, "deletes-000000", 0);
    let meanwhile = async {
        bucket.wait_at_gate().await;
        seal_and_trim(&source, 1).await;
        bucket.open_gate();
    };
    tokio::join!(bucket.place.run("backup follow --once", Some(&source)), meanwhile).0.unwrap();
    assert_says(&bucket.place.run("backup verify", None).await.unwrap(), &["2 deletes"]);
}

#[tokio::test]
async fn a_late_follower_stores_only_the_deletes_that_the_backup_lacks() {
    let (source, bucket) = tokio::join!(Cluster::start(), Bucket::start());
    source.write("keyword", deletes(1000..1020, 1)).await;
    bucket.place.run("backup create", Some(&source)).await.unwrap();
    source.write("keyword", deletes([1000], 2)).await;
    seal_and_trim(&source, 0).await;
    bucket.place.run("backup follow --once", Some(&source)).await.unwrap();
    assert!(bucket.state().writes.iter().any(|write| write.path.contains("/later/")), "the log still served");
    assert_says(&bucket.place.run("backup verify", None).await.unwrap(), &["22 deletes"]);
}
