//! A filing that had left a docket before its seal stays public, though it kept its revision or its vectors.

use serde_json::json;
use tidemark_wire::map::Settings;

use super::{Place, refusals::RESTORE, settled, two_clusters::restore};
use crate::{
    analyst::Desk,
    harness::*,
    seals::{in_docket, shown},
};

const BRIEF: Settings = Settings { partitions: 1, replicas: 1, retention_ms: 1000, ..SETTINGS };

pub(super) fn in_old_docket() -> [Filing; 3] {
    [0, 1, 2].map(|rank| in_docket(rank, 1, "old"))
}

/// The first filing keeps its revision, the second its vectors, and the third neither.
pub(super) async fn correct(cluster: &Cluster) {
    cluster.load_into(&["keyword"], &[in_docket(1, 2, "open")]).await;
    cluster.load(&[in_docket(0, 1, "open"), in_docket(2, 2, "open")]).await;
}

pub(super) async fn correct_and_expire(cluster: &Cluster) {
    correct(cluster).await;
    cluster.outlive(&commits(&cluster.search(json!({"session": cluster.load(&[]).await})).await)).await;
}

#[tokio::test]
async fn a_restore_under_a_rule_seals_nothing_that_a_corrected_filing_uses() {
    let (source, folder) = (Cluster::start_with(BRIEF, |_| {}).await, tempfile::tempdir().unwrap());
    let place = Place::folder(folder.path());
    source.load(&in_old_docket()).await;
    place.run("backup create", Some(&source)).await.unwrap();
    correct_and_expire(&source).await;
    Desk::new().run(&source, "seal --where docket=old --forever").await.unwrap();

    let (moved, rescued) = tokio::join!(restore(&place, &source), Cluster::start_with(BRIEF, |_| {}));
    place.run(RESTORE, Some(&rescued)).await.unwrap();
    for index in ["dense", "token"] {
        let vectors = moved.read(index, json!({"ids": names(0..3), "session": settled(&moved).await})).await;
        let kept = [0, 1, 2].map(|rank| vectors["documents"][rank]["revision"] == 1);
        assert_eq!(kept, [true; 3], "a correction may use the vectors again");
    }
    for target in [moved, rescued] {
        assert_eq!(shown(&target).await, names([]));
        correct(&target).await;
        assert_eq!(shown(&target).await, names(0..3));
    }
}

/// Restores a filing that a seal's docket had only when the backup was made. Returns the hits of a receipt from before that.
pub(super) async fn restore_a_cited_filing(extent: &str) -> (Cluster, Vec<String>) {
    let (source, folder) = (Cluster::start_with(BRIEF, |_| {}).await, tempfile::tempdir().unwrap());
    let place = Place::folder(folder.path());
    let session = source.load(&[in_docket(0, 1, "open")]).await;
    let cited = source.search(json!({"receipt": true, "session": session})).await;
    source.load(&[in_docket(0, 2, "old"), in_docket(1, 1, "old")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    let session = source.load(&[in_docket(0, 3, "open")]).await;
    source.outlive(&commits(&source.search(json!({"session": session})).await)).await;
    Desk::new().run(&source, &format!("seal --where docket=old {extent}")).await.unwrap();

    let target = restore(&place, &source).await;
    let opened = target.post("/v1/receipts/open", json!({"receipt": cited["receipt"]})).await.unwrap();
    (target, ids(&opened))
}

#[tokio::test]
async fn a_restore_under_a_rule_leaves_a_cited_revision_from_before_the_filing_matched() {
    assert_eq!(restore_a_cited_filing("--forever").await.1, names([0]));
}

#[tokio::test]
async fn a_revision_that_a_restore_left_out_is_not_shown_if_a_writer_delivers_it() {
    for extent in ["--forever", "--through 2"] {
        let (target, _) = restore_a_cited_filing(extent).await;
        assert_eq!(shown(&target).await, names([]), "nothing is copied from the old cluster");
        target.load(&[in_docket(0, 2, "old")]).await;
        assert_eq!(shown(&target).await, names([]), "{extent}");
    }
}

#[tokio::test]
async fn a_lost_rule_that_is_made_again_just_after_the_replay_seals_no_correction() {
    let (source, target) = tokio::join!(
        Cluster::start_with(BRIEF, |_| {}),
        Cluster::start_with(Settings { retention_ms: 600_000, ..BRIEF }, |_| {})
    );
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    source.load(&in_old_docket()).await;
    source.load(&[in_docket(3, 1, "old")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    assert!(place.command(RESTORE, Some(&target)).output().await.unwrap().status.success());
    correct(&target).await;
    Desk::new().run(&target, "seal --where docket=old --forever").await.unwrap();
    crate::closure::open(&target).await;
    assert_eq!(shown(&target).await, names(0..3));
}

/// An open cluster, restored from a backup that has the three filings and a fourth in the old docket.
async fn restored_before_the_corrections() -> Cluster {
    let (source, target) = tokio::join!(
        Cluster::start_with(BRIEF, |_| {}),
        Cluster::start_with(Settings { retention_ms: 600_000, ..BRIEF }, |_| {})
    );
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    source.load(&in_old_docket()).await;
    source.load(&[in_docket(3, 1, "old")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    target
}

#[tokio::test]
async fn a_seal_by_filter_just_after_the_replay_seals_no_correction() {
    let seal = async |extent| {
        let (cluster, desk) = (restored_before_the_corrections().await, Desk::new());
        let before =
            json!({"at": commits(&cluster.search(json!({"session": settled(&cluster).await})).await)});
        correct(&cluster).await;
        desk.run(&cluster, "staleness accept-backup").await.unwrap();
        desk.run(&cluster, &format!("seal --where docket=old {extent}")).await.unwrap();
        assert_eq!(ids(&cluster.search(before).await), names([]), "{extent}");
        assert_eq!(shown(&cluster).await, names(0..3), "{extent}");
    };
    tokio::join!(seal("--forever"), seal("--through 1"));
}

#[tokio::test]
async fn a_seal_hides_a_draft_that_a_hold_keeps_and_leaves_its_correction() {
    let seal = async |extent| {
        let cluster = restored_before_the_corrections().await;
        let hold = json!({"ttl_seconds": 600, "session": settled(&cluster).await});
        let held = json!({"at": cluster.post("/v1/holds", hold).await.unwrap()["at"]});
        correct(&cluster).await;
        Desk::new().run(&cluster, &format!("seal --where docket=old {extent}")).await.unwrap();
        assert_eq!(ids(&cluster.search(held).await), names([]), "{extent}");
        assert_eq!(shown(&cluster).await, names(0..3), "{extent}");
    };
    tokio::join!(seal("--forever"), seal("--through 1"));
}

#[tokio::test]
async fn an_import_just_after_the_replay_seals_no_correction() {
    let (source, target) = tokio::join!(
        Cluster::start_with(BRIEF, |_| {}),
        Cluster::start_with(Settings { retention_ms: 600_000, ..BRIEF }, |_| {})
    );
    let desk = Desk::new();
    desk.run(&source, "seal --where docket=old --forever").await.unwrap();
    desk.run(&source, "seals export seals.jsonl").await.unwrap();
    target.load(&in_old_docket()).await;
    target.load(&[in_docket(3, 1, "old")]).await;
    correct(&target).await;
    assert!(desk.run(&target, "seals import seals.jsonl").await.unwrap_err().contains(&name(3)));
    assert_eq!(shown(&target).await, names(0..3));
}

#[tokio::test]
async fn a_late_copy_under_a_rule_seals_nothing_that_a_corrected_filing_uses() {
    let cluster = Cluster::start_with(BRIEF, |_| {}).await;
    cluster.load(&in_old_docket()).await;
    correct_and_expire(&cluster).await;
    Desk::new().run(&cluster, "seal --where docket=old --forever").await.unwrap();

    cluster.load_into(&["keyword"], &in_old_docket()[1..]).await;
    cluster.load_into(&["keyword"], &[in_docket(0, 1, "old"), in_docket(0, 1, "open")]).await;
    assert_eq!(shown(&cluster).await, names(0..3));
    cluster.load_into(&["keyword"], &[in_docket(0, 1, "open"), in_docket(0, 1, "old")]).await;
    assert_eq!(shown(&cluster).await, names(1..3));
}

/// Without the old cluster, the return looks like a late copy of the put that the backup has.
#[tokio::test]
async fn a_return_to_a_sealed_docket_is_shown_after_a_restore_once_it_is_found_public() {
    let (source, folder) = (Cluster::start_with(BRIEF, |_| {}).await, tempfile::tempdir().unwrap());
    let place = Place::folder(folder.path());
    source.load(&in_old_docket()).await;
    source.load(&[in_docket(3, 1, "old")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    correct_and_expire(&source).await;
    Desk::new().run(&source, "seal --where docket=old --through 1").await.unwrap();
    let returned = [Filing { text: "immunity, redacted".into(), ..in_docket(0, 1, "old") }];
    source.load(&returned).await;
    assert_eq!(shown(&source).await, names(0..3));

    let (moved, rescued) = tokio::join!(restore(&place, &source), Cluster::start_with(BRIEF, |_| {}));
    place.run(RESTORE, Some(&rescued)).await.unwrap();
    for target in [moved, rescued] {
        correct(&target).await;
        target.load(&returned).await;
        crate::refills::settle_as_public(&target, &[0]).await;
        assert_eq!(shown(&target).await, names(0..3));
        Desk::new().run(&target, "seals caught-up").await.unwrap();
        target.load(&[in_docket(0, 2, "old")]).await;
        assert_eq!(shown(&target).await, names(0..3));
    }
}
