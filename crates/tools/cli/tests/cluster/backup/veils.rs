//! Veils and stamps reach another cluster by every route: a backup, its follower, a seals file and an audit log.

use serde_json::{Value, json};
use tidemark_core::{Commits, DocKey};
use tidemark_wire::map::Settings;

use super::{
    Place,
    age::{back_up_with_a_fleet, send_watermark},
    refusals::RESTORE,
    two_clusters::{SMALL, restore},
};
use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    seals::{audit_log, in_docket, shown},
};

async fn start() -> Cluster {
    Cluster::start_with(SMALL, |_| {}).await
}

/// These public filings enter a sealed docket under the same revision, which only a veil records.
async fn veil(cluster: &Cluster, ranks: impl Iterator<Item = usize>) {
    let rule = json!({"filter": {"docket": "sealed"}, "imported": true});
    cluster.post("/v1/seal-rules", rule).await.unwrap();
    cluster.load_into(&["keyword"], &Vec::from_iter(ranks.map(|rank| in_docket(rank, 1, "sealed")))).await;
}

#[tokio::test]
async fn a_filing_that_was_veiled_after_the_backup_is_hidden_whichever_way_its_veil_travels() {
    let (source, followed, from_log) = tokio::join!(start(), start(), start());
    let desk = Desk::new();
    let place = Place::folder(&desk.path().join("backup"));
    source.load(&[0, 1, 2, 3].map(|rank| in_docket(rank, 1, "open"))).await;
    veil(&source, 0..1).await;
    assert_says(&place.run("backup create", Some(&source)).await.unwrap(), &["1 veil "]);
    let from_file = restore(&place, &source).await;
    place.run(RESTORE, Some(&from_log)).await.unwrap();
    let scored = async |cluster: &Cluster| {
        let search = json!({"text": "immunity", "session": cluster.load(&[]).await});
        cluster.post("/v1/search", search).await.unwrap()["hits"].take()
    };
    assert_eq!(scored(&from_file).await, scored(&source).await);

    // They are more than a follower keeps in its seals file.
    veil(&source, (1..3).chain(4..5000)).await;
    let correction = [in_docket(2, 1, "corrected")];
    source.load_into(&["keyword"], &correction).await;
    place.run("backup follow --once", Some(&source)).await.unwrap();
    assert_says(&place.run(RESTORE, Some(&followed)).await.unwrap(), &["999 veils"]);
    desk.run(&source, "seals export file").await.unwrap();
    desk.run(&from_file, "seals import file").await.unwrap();
    std::fs::write(desk.path().join("log"), audit_log(&source)).unwrap();
    desk.run(&from_log, "seals import --audit-log log").await.unwrap();
    // Their writers have yet to return, and might deliver the drafts.
    for cluster in [&from_file, &from_log] {
        desk.run(cluster, "open").await.unwrap();
    }

    for (route, cluster) in [("follower", followed), ("file", from_file), ("log", from_log)] {
        assert_eq!(shown(&cluster).await, names([3]), "{route}");
        cluster.load_into(&["keyword"], &correction).await;
        assert_eq!(shown(&cluster).await, names(2..4), "{route}");
    }
}

#[tokio::test]
async fn an_unrelated_clusters_veil_spares_a_correction_whatever_the_two_clusters_commit_numbers() {
    let (source, target) = tokio::join!(start(), start());
    let desk = Desk::new();
    let filings = [in_docket(0, 1, "corrected"), in_docket(1, 1, "open")];
    target.load(&filings).await;
    let last_stamp = target.write("keyword", json!([])).await["commit"].as_u64();
    while source.write("keyword", json!([])).await["commit"].as_u64() <= last_stamp {}
    source.load(&[0, 1].map(|rank| in_docket(rank, 1, "open"))).await;
    veil(&source, 0..2).await;
    source.load(&filings[..1]).await;

    desk.run(&source, "seals export file").await.unwrap();
    desk.run(&target, "seals import file").await.unwrap();
    assert_eq!((shown(&source).await, shown(&target).await), (names([0]), names([0])));
}

/// Revision 1 was cited, the backup has revision 2 in the docket, and revision 3 had left it before the seal. Returns the
/// restored cluster, in which an erasure has had the time to remove that filing, and the request that opens the receipt.
async fn erase_after_a_restore(extent: &str) -> (Cluster, Value) {
    let source = Cluster::start_with(Settings { retention_ms: 1000, ..SMALL }, |_| {}).await;
    let desk = Desk::new();
    let place = Place::folder(&desk.path().join("backup"));
    let session = source.load(&[in_docket(0, 1, "open")]).await;
    let cited = source.search(json!({"receipt": true, "session": session})).await;
    source.load(&[in_docket(0, 2, "old"), in_docket(1, 1, "old")]).await;
    back_up_with_a_fleet(&place, &source).await;
    let session = source.load_into(&["keyword"], &[in_docket(0, 3, "open")]).await;
    source.outlive(&commits(&source.search(json!({"session": session})).await)).await;
    desk.run(&source, &format!("seal --where docket=old {extent}")).await.unwrap();

    let target = restore(&place, &source).await;
    target.post("/v1/erasures", json!({})).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    (target, json!({"receipt": cited["receipt"]}))
}

async fn catch_up_and_finish_deleting(cluster: &Cluster) {
    send_watermark(cluster, "keyword", "fleet").await;
    finish_deleting(cluster).await;
}

async fn finish_deleting(cluster: &Cluster) {
    let phase = async || cluster.get("/v1/erasures/latest").await.unwrap()["phase"].take();
    eventually("the erasure's deletes", async || (phase().await != "deleting").then_some(())).await;
}

#[tokio::test]
async fn an_erasure_waits_for_the_put_that_had_replaced_a_restored_row() {
    for extent in ["--forever", "--through 2"] {
        let (target, receipt) = erase_after_a_restore(extent).await;
        assert_says(&target.get("/v1/erasures/latest").await.unwrap()["nodes"].to_string(), &["caught up"]);
        target.load_into(&["keyword"], &[in_docket(0, 3, "open")]).await;
        catch_up_and_finish_deleting(&target).await;
        assert_eq!(shown(&target).await, names([0]), "{extent}");
        assert_eq!(ids(&target.post("/v1/receipts/open", receipt).await.unwrap()), names([0]), "{extent}");
    }
}

#[tokio::test]
async fn an_erasure_waits_for_the_correction_of_a_filing_that_was_veiled_before_the_backup() {
    let source = start().await;
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    source.load(&[in_docket(0, 1, "open")]).await;
    veil(&source, 0..1).await;
    back_up_with_a_fleet(&place, &source).await;
    source.load_into(&["keyword"], &[in_docket(0, 1, "corrected")]).await;
    assert_eq!(shown(&source).await, names([0]));

    let target = restore(&place, &source).await;
    target.post("/v1/erasures", json!({})).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    target.load_into(&["keyword"], &[in_docket(0, 1, "corrected")]).await;
    catch_up_and_finish_deleting(&target).await;
    assert_eq!(shown(&target).await, names([0]));
}

#[tokio::test]
async fn an_erasure_waits_for_a_correction_that_the_old_cluster_never_had_with_or_without_a_fleet() {
    for has_fleet in [true, false] {
        let (source, desk) = (start().await, Desk::new());
        let place = Place::folder(&desk.path().join("backup"));
        source.load(&[in_docket(0, 1, "open")]).await;
        veil(&source, 0..1).await;
        if has_fleet {
            back_up_with_a_fleet(&place, &source).await;
        } else {
            place.run("backup create", Some(&source)).await.unwrap();
        }

        let target = restore(&place, &source).await;
        target.post("/v1/erasures", json!({})).await.unwrap();
        let waits = async || target.get("/v1/erasures/latest").await.unwrap()["nodes"].to_string();
        eventually("the erasure waits", async || waits().await.contains("caught up").then_some(())).await;
        target.load_into(&["keyword"], &[in_docket(0, 1, "corrected")]).await;
        if has_fleet {
            send_watermark(&target, "keyword", "fleet").await;
        } else {
            desk.run(&target, "staleness accept-backup").await.unwrap();
        }
        finish_deleting(&target).await;
        assert_eq!(shown(&target).await, names([0]), "with a fleet: {has_fleet}");
    }
}

#[tokio::test]
async fn an_erasure_leaves_a_cited_revision_though_the_restored_row_is_never_replaced() {
    let (target, receipt) = erase_after_a_restore("--forever").await;
    catch_up_and_finish_deleting(&target).await;
    let opened = target.post("/v1/receipts/open", receipt).await.unwrap();
    assert_eq!(ids(&opened), names([0]));
}

#[tokio::test]
async fn a_draft_that_was_stamped_before_the_backup_undoes_no_restored_correction() {
    let source = start().await;
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    let stamp = source.write("keyword", json!([])).await["commit"].take();
    source.load(&[in_docket(0, 1, "corrected")]).await;
    place.run("backup create", Some(&source)).await.unwrap();

    let target = restore(&place, &source).await;
    let late = json!({"ops": [in_docket(0, 1, "draft").put("keyword")], "stamp": stamp});
    let session = target.try_write("keyword", late).await.unwrap()["session"].take();
    assert_eq!(target.search(json!({"session": session})).await["hits"][0]["fields"]["docket"], "corrected");
}

/// A public draft enters a sealed docket after the backup, and has no correction yet. Returns the old and the restored cluster.
async fn restore_an_uncorrected_veil(desk: &Desk) -> (Cluster, Cluster) {
    let source = start().await;
    let place = Place::folder(&desk.path().join("backup"));
    source.load(&[in_docket(0, 1, "draft")]).await;
    send_watermark(&source, "keyword", "fleet").await;
    place.run("backup create", Some(&source)).await.unwrap();
    veil(&source, 0..1).await;
    send_watermark(&source, "keyword", "fleet").await;
    let target = start().await;
    // `Place::run` would open the cluster.
    let words = format!("restore --seals-from={}", source.local.layout.seeds());
    outcome(&mut place.command(&words, Some(&target))).await.unwrap();
    (source, target)
}

#[tokio::test]
async fn a_correction_after_a_restore_is_shown_and_the_old_clusters_seals_file_leaves_it() {
    let desk = Desk::new();
    let (source, target) = restore_an_uncorrected_veil(&desk).await;
    target.load_into(&["keyword"], &[in_docket(0, 1, "corrected")]).await;
    send_watermark(&target, "keyword", "fleet").await;
    assert_eq!(shown(&target).await, names([0]));

    desk.run(&source, "seals export file").await.unwrap();
    desk.run(&target, "seals import file").await.unwrap();
    assert_eq!(shown(&target).await, names([0]), "after the import");
}

#[tokio::test]
async fn a_veiled_draft_that_writers_deliver_again_after_a_restore_is_never_shown() {
    let (_source, target) = restore_an_uncorrected_veil(&Desk::new()).await;
    let session = target.load_into(&["keyword"], &[in_docket(0, 1, "draft")]).await;
    assert_eq!(ids(&target.search(json!({"session": session})).await), names([]));

    target.load_into(&["keyword"], &[in_docket(0, 1, "sealed")]).await;
    send_watermark(&target, "keyword", "fleet").await;
    assert_eq!(shown(&target).await, names([]));
}

/// Restores a backup with `count` veiled drafts, for writers that send no watermarks. `first` runs on the old cluster.
async fn restore_veiled_drafts(count: usize, first: impl AsyncFnOnce(&Cluster)) -> Cluster {
    let (source, target) =
        tokio::join!(start(), Cluster::start_with(Settings { partitions: 2, ..SMALL }, |_| {}));
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    first(&source).await;
    source.load(&Vec::from_iter((0..count).map(|rank| in_docket(rank, 1, "draft")))).await;
    veil(&source, 0..count).await;
    place.run("backup create", Some(&source)).await.unwrap();
    let words = format!("restore --seals-from={}", source.local.layout.seeds());
    outcome(&mut place.command(&words, Some(&target))).await.unwrap();
    target
}

#[tokio::test]
async fn a_restored_cluster_shows_the_edits_that_pass_its_veils_and_no_draft_at_any_commit() {
    let target = restore_veiled_drafts(6, async |_| {}).await;
    let mut by_key = [0, 1, 2, 3, 4, 5];
    by_key.sort_by_key(|&rank| DocKey::of(&name(rank)));
    let [deleted, ref edited @ .., last] = by_key;
    target.write("keyword", json!([{"op": "delete", "id": name(deleted), "revision": 1}])).await;
    target.load(&edited.map(|rank| in_docket(rank, 2, "open"))).await;
    let in_replay = target.load(&[in_docket(last, 1, "draft")]).await;
    assert_eq!(shown(&target).await, names((0..6).filter(|rank| edited.contains(rank))));

    target.load(&[in_docket(last, 2, "open")]).await;
    assert_eq!(shown(&target).await, names((0..6).filter(|&rank| rank != deleted)));
    let in_replay: Commits = in_replay.as_str().unwrap().parse().unwrap();
    assert!(!ids(&target.search(json!({"at": in_replay})).await).contains(&name(last)));
}

#[tokio::test]
async fn a_restored_cluster_withholds_an_ended_seals_match_though_edits_have_passed_its_veils() {
    let target = restore_veiled_drafts(1, async |source| {
        source.load(&[in_docket(9, 1, "ended")]).await;
        Desk::new().run(source, "seal --where docket=ended --through 1").await.unwrap();
    });
    let target = target.await;
    target.load(&[in_docket(0, 2, "open"), in_docket(8, 1, "ended")]).await;
    assert_eq!(shown(&target).await, names([0]));
}

/// The revision that each index shows of the first filing.
async fn revisions(cluster: &Cluster) -> Value {
    let read = json!({"ids": [name(0)], "session": cluster.load(&[]).await});
    let mut revisions = Vec::new();
    for index in ["keyword", "dense", "token"] {
        revisions.push(cluster.read(index, read.clone()).await["documents"][0]["revision"].take());
    }
    revisions.into()
}

#[tokio::test]
async fn vectors_that_had_lost_to_an_erased_row_still_lose_after_each_restore() {
    let mut cluster = start().await;
    cluster.load(&[in_docket(0, 2, "sealed")]).await;
    let rule = json!({"filter": {"docket": "sealed"}, "imported": true});
    cluster.post("/v1/seal-rules", rule).await.unwrap();
    eventually("the sweep", async || shown(&cluster).await.is_empty().then_some(())).await;
    cluster.post("/v1/erasures", json!({})).await.unwrap();
    catch_up_and_finish_deleting(&cluster).await;

    for restores in 0..3 {
        if restores > 0 {
            let folder = tempfile::tempdir().unwrap();
            let place = Place::folder(folder.path());
            place.run("backup create", Some(&cluster)).await.unwrap();
            cluster = restore(&place, &cluster).await;
        }
        cluster.load(&[in_docket(0, 1, "open")]).await;
        cluster.load_into(&["keyword"], &[in_docket(0, 2, "corrected")]).await;
        send_watermark(&cluster, "keyword", "fleet").await;
        assert_eq!(revisions(&cluster).await, json!([2, null, null]), "after {restores} restores");
    }
    cluster.load(&[in_docket(0, 2, "corrected")]).await;
    assert_eq!(revisions(&cluster).await, json!([2, 2, 2]));
}

#[tokio::test]
async fn a_text_that_had_lost_to_a_row_which_the_restore_leaves_out_still_loses() {
    let source = Cluster::start_with(Settings { retention_ms: 1000, ..SMALL }, |_| {}).await;
    let desk = Desk::new();
    let place = Place::folder(&desk.path().join("backup"));
    source.load(&[in_docket(0, 2, "old")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    let session = source.load_into(&["keyword"], &[in_docket(0, 2, "corrected")]).await;
    source.outlive(&commits(&source.search(json!({"session": session})).await)).await;
    desk.run(&source, "seal --where docket=old --forever").await.unwrap();

    let target = restore(&place, &source).await;
    target.load(&[in_docket(0, 1, "open")]).await;
    assert_eq!(shown(&target).await, names([]));
    target.load_into(&["keyword"], &[in_docket(0, 2, "corrected")]).await;
    assert_eq!(shown(&target).await, names([0]));
}
