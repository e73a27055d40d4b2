//! What a restore does about seals that came after the backup, and about the old cluster's commit numbers.

use serde_json::{Value, json};
use tidemark_wire::map::Settings;

use super::{
    Place,
    refusals::{RESTORE, refused},
    settled,
};
use crate::{
    analyst::{Desk, assert_says},
    deciding::release,
    harness::*,
    seals::{in_docket, shown},
};

const SMALL: Settings = Settings { partitions: 1, replicas: 1, retention_ms: 3_600_000, ..SETTINGS };

#[tokio::test]
async fn a_seal_after_the_follower_stopped_is_fetched_or_the_restore_is_refused() {
    let (folder, desk) = (tempfile::tempdir().unwrap(), Desk::new());
    let (place, source) = (Place::folder(folder.path()), Cluster::start_with(SMALL, |_| {}).await);
    source.load(&ranked(0..3)).await;
    place.run("backup create", Some(&source)).await.unwrap();
    place.run("backup follow --once", Some(&source)).await.unwrap();
    desk.run(&source, "seal filing-0 --forever").await.unwrap();

    let target = Cluster::start_with(SMALL, |_| {}).await;
    refused(place.run("restore", Some(&target)).await, "--accept-missing-seals");
    let from = |cluster: &Cluster| format!("restore --seals-from={}", cluster.local.layout.seeds());
    refused(place.run(&from(&target), Some(&target)).await, "not the cluster that the backup was made from");
    assert_eq!(shown(&target).await, names([]));
    place.run(&from(&source), Some(&target)).await.unwrap();
    assert_eq!(shown(&target).await, names(1..3));
}

#[tokio::test]
async fn backups_and_followers_carry_the_rules() {
    let (folder, desk) = (tempfile::tempdir().unwrap(), Desk::new());
    let place = Place::folder(folder.path());
    let source = Cluster::start_with(Settings { retention_ms: 1000, ..SMALL }, |_| {}).await;
    source.load(&[in_docket(0, 1, "before"), in_docket(1, 1, "after"), in_docket(2, 1, "open")]).await;
    desk.run(&source, "seal --where docket=before --forever").await.unwrap();
    let lifted = desk.json(&source, "seal --where docket=lifted --forever").await["rule"]["id"].take();
    assert_says(&place.run("backup create", Some(&source)).await.unwrap(), &["2 seal rules"]);

    // When this docket is sealed, only the backup still has the filing in it.
    let session = source.load(&[in_docket(1, 2, "open")]).await;
    source.outlive(&commits(&source.search(json!({"session": session})).await)).await;
    assert_eq!(desk.json(&source, "seal --where docket=after --forever").await["documents"], json!([]));
    desk.run(&source, &format!("seals lift {}", lifted.as_str().unwrap())).await.unwrap();
    place.run("backup follow --once", Some(&source)).await.unwrap();
    let rules = desk.json(&source, "seals rules").await;
    drop(source);

    let target = Cluster::start().await;
    place.run(RESTORE, Some(&target)).await.unwrap();
    assert_eq!(shown(&target).await, names([2]));
    assert_eq!(desk.json(&target, "seals rules").await, rules);
    let later = [(1, "open"), (3, "before"), (4, "after"), (5, "lifted")];
    target.load(&later.map(|(rank, docket)| in_docket(rank, 2, docket))).await;
    release(&target, &[1]).await;
    assert_eq!(shown(&target).await, names([1, 2, 5]));
}

/// Checks that each call takes the commits which the others give, and returns a search's answer.
async fn use_own_commits(cluster: &Cluster) -> Value {
    let saved = cluster.write("keyword", deletes([99], 1)).await;
    let answer = cluster.search(json!({"session": settled(cluster).await, "limit": 2})).await;
    let at = commits(&answer);
    assert!(at["keyword"].as_u64() > saved["commit"].as_u64());
    assert_eq!(cluster.search(json!({"at": at, "limit": 2})).await["hits"], answer["hits"]);
    let next = json!({"cursor": answer["cursor"], "session": answer["session"], "limit": 2});
    assert_eq!(commits(&cluster.search(next).await), at);
    assert_eq!(cluster.post("/v1/holds", json!({"ttl_seconds": 600, "at": at})).await.unwrap()["at"], at);
    assert_eq!(cluster.get("/v1/holds").await.unwrap()["holds"][0]["at"], at);
    let read = cluster.read("keyword", json!({"ids": [name(99)], "at": saved["commit"]})).await;
    assert_eq!((&read["commit"], &read["documents"][0]["deleted_revision"]), (&saved["commit"], &json!(1)));
    let path = format!("/v1/documents/filing-4?session={}", answer["session"].as_str().unwrap());
    assert!(commits(&cluster.get(&path).await.unwrap())["dense"].as_u64() >= at["dense"].as_u64());
    let status = cluster.get("/v1/status").await.unwrap();
    assert!(status["indexes"]["keyword"]["saved_commit"].as_u64() >= saved["commit"].as_u64());
    answer
}

#[tokio::test]
async fn the_commits_of_the_old_cluster_are_refused_after_each_restore() {
    let (mut old, mut answers) = (Cluster::start_with(SMALL, |_| {}).await, Vec::new());
    old.load(&ranked(0..5)).await;
    for sealed in 0..2 {
        answers.push(use_own_commits(&old).await);
        old.write("dense", deletes([sealed], 1)).await;
        let folder = tempfile::tempdir().unwrap();
        let place = Place::folder(folder.path());
        let backed_up =
            super::commits_after("is of commits ", &place.run("backup create", Some(&old)).await.unwrap());
        old.search(json!({"at": backed_up})).await;

        let new = Cluster::start_with(SMALL, |_| {}).await;
        place.run(RESTORE, Some(&new)).await.unwrap();
        for answer in &answers {
            let (at, gateway) = (commits(answer), &new.gateways[1]);
            for (path, body) in [
                ("/v1/search", json!({"text": "immunity", "at": at})),
                ("/v1/holds", json!({"ttl_seconds": 60, "at": at})),
                ("/v1/indexes/dense/read", json!({"ids": [name(4)], "at": at["dense"]})),
            ] {
                gateway.post(path, body).await.unwrap_err().assert(410, "view_expired", "restored");
            }
            let next = gateway.try_search(json!({"cursor": answer["cursor"], "limit": 2})).await;
            next.unwrap_err().assert(400, "invalid_request", "cursor");
            gateway.search(json!({"session": answer["session"]})).await;
        }
        old = new;
    }
    old.kill_all().await;
    old.start_stopped().await;
    assert_eq!(ids(&use_own_commits(&old).await), names(2..4));
}

/// It has six filings. The first was sealed before it was made, and a follower added the seal of the second.
#[tokio::test]
async fn a_backup_of_format_1_is_restored_with_its_seals() {
    let (folder, target) = (tempfile::tempdir().unwrap(), Cluster::start().await);
    let archive = zstd::Decoder::new(&include_bytes!("format-1.tar.zst")[..]).unwrap();
    tar::Archive::new(archive).unpack(&folder).unwrap();
    Place::folder(folder.path()).run(RESTORE, Some(&target)).await.unwrap();
    assert_eq!(shown(&target).await, names(2..6));
}

#[tokio::test]
async fn writers_that_deliver_again_do_not_make_a_rule_seal_a_filing_which_had_left_its_docket() {
    let (folder, desk) = (tempfile::tempdir().unwrap(), Desk::new());
    let place = Place::folder(folder.path());
    let source = Cluster::start_with(Settings { retention_ms: 1000, ..SMALL }, |_| {}).await;
    place.run("backup create", Some(&source)).await.unwrap();
    // The backup has neither revision, and no tombstone tells of the first.
    let history = [in_docket(0, 1, "sealed"), in_docket(0, 2, "open")];
    source.load(&history[..1]).await;
    let session = source.load(&history[1..]).await;
    source.outlive(&commits(&source.search(json!({"session": session})).await)).await;
    assert_eq!(desk.json(&source, "seal --where docket=sealed --forever").await["documents"], json!([]));

    let target = Cluster::start_with(SMALL, |_| {}).await;
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    target.load(&history[..1]).await;
    assert_eq!(shown(&target).await, names([]));
    target.load(&history[1..]).await;
    release(&target, &[0]).await;
    assert_eq!(shown(&target).await, names([0]));

    desk.run(&target, "staleness accept-backup").await.unwrap();
    desk.run(&target, "seal --where docket=sealed --forever").await.unwrap();
    target.load(&[in_docket(1, 1, "sealed")]).await;
    target.load(&[in_docket(1, 2, "open")]).await;
    assert_eq!(shown(&target).await, names([0]));
}

#[tokio::test]
async fn a_rule_that_a_forced_recovery_loses_stays_in_the_backup() {
    let (folder, mut cluster) = (tempfile::tempdir().unwrap(), Cluster::start_with(SMALL, |_| {}).await);
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&cluster)).await.unwrap();
    let make = async |cluster: &Cluster, docket: &str| {
        let request = json!({"filter": {"docket": docket}, "sweep": "none"});
        eventually("the rule is made", async || cluster.post("/v1/seal-rules", request.clone()).await.ok())
            .await
    };
    let follow = async |cluster: &Cluster| {
        place.run("backup follow --once", Some(cluster)).await.unwrap();
        place.run("backup verify", None).await.unwrap()
    };
    cluster.node("log-3").kill().await;
    let lost = make(&cluster, "lost").await["rule"]["id"].as_str().unwrap().to_owned();
    assert_says(&follow(&cluster).await, &["1 seal rule"]);

    cluster.kill_all().await;
    for name in ["log-3", "shard-1", "gateway-1"] {
        cluster.node(name).start().unwrap();
    }
    let survivor = cluster.node("log-3").plan.address.to_string();
    crate::commands::tidemark(&["admin", "force-recovery", "--accept-data-loss", "--join", &survivor])
        .await
        .unwrap();
    assert_says(&follow(&cluster).await, &["1 seal rule", &lost]);
    make(&cluster, "later").await;
    assert_says(&follow(&cluster).await, &["2 seal rules", &lost]);

    make(&cluster, "lost").await;
    assert!(!follow(&cluster).await.contains(&lost));
    cluster.delete(&format!("/v1/seal-rules/{lost}")).await.unwrap();
    assert_says(&follow(&cluster).await, &["1 seal rule"]);
}

#[tokio::test]
async fn a_rule_that_is_made_again_after_a_restore_leaves_the_revisions_that_have_yet_to_arrive() {
    let (folder, desk) = (tempfile::tempdir().unwrap(), Desk::new());
    let place = Place::folder(folder.path());
    let (source, target) =
        tokio::join!(Cluster::start_with(SMALL, |_| {}), Cluster::start_with(SMALL, |_| {}));
    source.load(&[in_docket(0, 1, "sealed")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    desk.run(&target, "seal --where docket=sealed --forever").await.unwrap();
    assert_eq!(shown(&target).await, names([]));
    target.load(&[in_docket(0, 2, "open")]).await;
    release(&target, &[0]).await;
    assert_eq!(shown(&target).await, names([0]));
}

#[tokio::test]
async fn a_seal_that_only_the_shards_kept_through_a_forced_recovery_reaches_the_backup() {
    let (folder, mut cluster) = (tempfile::tempdir().unwrap(), Cluster::start_with(SMALL, |_| {}).await);
    let place = Place::folder(folder.path());
    cluster.load(&ranked(0..2)).await;
    place.run("backup create", Some(&cluster)).await.unwrap();
    place.run("backup follow --once", Some(&cluster)).await.unwrap();
    // The survivor has all that the backup has, so its log will go on from there.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    cluster.node("log-3").kill().await;
    let seal = json!({"ops": deletes([0], 1), "wait": "searchable"});
    eventually("the seal is applied", async || cluster.try_write("keyword", seal.clone()).await.ok()).await;

    for name in ["log-1", "log-2"] {
        cluster.node(name).kill().await;
    }
    cluster.node("log-3").start().unwrap();
    let survivor = cluster.node("log-3").plan.address.to_string();
    crate::commands::tidemark(&["admin", "force-recovery", "--accept-data-loss", "--join", &survivor])
        .await
        .unwrap();
    place.run("backup follow --once", Some(&cluster)).await.unwrap();
    assert_says(&place.run("backup verify", None).await.unwrap(), &["1 delete"]);
}

#[tokio::test]
async fn a_follower_needs_no_shard_after_the_log_nodes_have_restarted() {
    let (folder, mut cluster) = (tempfile::tempdir().unwrap(), Cluster::start_with(SMALL, |_| {}).await);
    let place = Place::folder(folder.path());
    cluster.load(&ranked(0..2)).await;
    place.run("backup create", Some(&cluster)).await.unwrap();
    place.run("backup follow --once", Some(&cluster)).await.unwrap();
    for name in ["shard-1", "log-1", "log-2", "log-3"] {
        cluster.node(name).kill().await;
    }
    for name in ["log-1", "log-2", "log-3"] {
        cluster.node(name).start().unwrap();
    }
    // The restarted voters confirm nothing until a shard has vouched for them. It is gone again before the seal.
    let is_vouched = async {
        loop {
            cluster.start_stopped().await;
            cluster.node("shard-1").kill().await;
            if cluster.try_write("keyword", json!({"ops": []})).await.is_ok() {
                break;
            }
        }
    };
    tokio::time::timeout(PATIENCE, is_vouched).await.unwrap();
    let seal = json!({"ops": deletes([0], 1)});
    eventually("the seal is saved", async || cluster.try_write("keyword", seal.clone()).await.ok()).await;
    let follow = tokio::time::timeout(PATIENCE, place.run("backup follow --once", Some(&cluster)));
    follow.await.unwrap().unwrap();
    assert!(!place.run("backup verify", None).await.unwrap().contains(" 0 deletes"));
}

#[tokio::test]
async fn a_filing_that_matches_a_rule_and_is_sealed_already_stays_in_the_restored_statistics() {
    let (folder, desk) = (tempfile::tempdir().unwrap(), Desk::new());
    let (source, target) = tokio::join!(Cluster::start_with(SMALL, |_| {}), Cluster::start());
    source
        .load(&[0, 1, 2, 3].map(|rank| in_docket(rank, 1, if rank == 0 { "open" } else { "sealed" })))
        .await;
    source.write("token", deletes(1..4, 1)).await;
    desk.run(&source, "seal --where docket=sealed --forever").await.unwrap();
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();
    place.run(RESTORE, Some(&target)).await.unwrap();
    let hits = async |cluster: &Cluster| {
        let search = json!({"text": "immunity", "session": settled(cluster).await});
        cluster.post("/v1/search", search).await.unwrap()["hits"].take()
    };
    assert_eq!((hits(&target).await, shown(&target).await), (hits(&source).await, names([0])));
}

#[tokio::test]
async fn a_backup_of_a_closed_cluster_does_not_claim_that_its_seals_are_whole() {
    let (folder, start) = (tempfile::tempdir().unwrap(), || Cluster::start_with(SMALL, |_| {}));
    let (first, closed, last) = tokio::join!(start(), start(), start());
    let [earlier, later] = ["earlier", "later"].map(|name| Place::folder(&folder.path().join(name)));
    earlier.run("backup create", Some(&first)).await.unwrap();
    outcome(&mut earlier.command(RESTORE, Some(&closed))).await.unwrap();
    assert_says(&later.run("backup create", Some(&closed)).await.unwrap(), &["was closed"]);
    let said = later.run(RESTORE, Some(&last)).await.unwrap();
    assert!(said.contains("from the time of that loss") && !said.contains("sealed after"), "{said}");

    crate::closure::open(&closed).await;
    assert!(!later.run("backup follow --once", Some(&closed)).await.unwrap().contains("was closed"));
}
