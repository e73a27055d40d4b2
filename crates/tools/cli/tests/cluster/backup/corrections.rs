//! A filing had left a docket before its rule. A cluster that gets its history withholds it, and destroys none of it.

use serde_json::{Value, json};
use tidemark_wire::map::Settings;

use super::{Place, refusals::RESTORE, settled, two_clusters::restore};
use crate::{
    analyst::Desk,
    deciding::{make_rule, release, settle},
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

/// Each filing has been corrected, and caught for its first revision. Only a higher one, in all indexes, can be shown.
pub(super) async fn assert_only_new_revisions_return(cluster: &Cluster, extent: &str) {
    if extent == "--forever" {
        release(cluster, &[1, 2]).await;
    }
    settle(cluster, &[0], "--public").await.unwrap_err();
    let first_three =
        async || Vec::from_iter(shown(cluster).await.into_iter().filter(|id| names(0..3).contains(id)));
    assert_eq!(first_three().await, names([2]), "{extent}");
    cluster.load(&[0, 1].map(|rank| in_docket(rank, 2, "open"))).await;
    if extent == "--forever" {
        release(cluster, &[0]).await;
    }
    assert_eq!(shown(cluster).await, names(0..3), "{extent}");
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
        assert_eq!(kept, [true; 3], "an admin may yet release the vectors");
    }
    for target in [moved, rescued] {
        assert_eq!(shown(&target).await, names([]));
        correct(&target).await;
        assert_only_new_revisions_return(&target, "--forever").await;
    }
}

/// Restores a filing that a seal's docket had only when the backup was made. Returns a request that opens a receipt from
/// before that.
async fn restore_a_cited_filing(extent: &str) -> (Cluster, Value) {
    let (source, folder) = (Cluster::start_with(BRIEF, |_| {}).await, tempfile::tempdir().unwrap());
    let place = Place::folder(folder.path());
    let session = source.load(&[in_docket(0, 1, "open")]).await;
    let cited = source.search(json!({"receipt": true, "session": session})).await;
    source.load(&[in_docket(0, 2, "old"), in_docket(1, 1, "old")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    let session = source.load(&[in_docket(0, 3, "open")]).await;
    source.outlive(&commits(&source.search(json!({"session": session})).await)).await;
    Desk::new().run(&source, &format!("seal --where docket=old {extent}")).await.unwrap();

    (restore(&place, &source).await, json!({"receipt": cited["receipt"]}))
}

#[tokio::test]
async fn a_restored_match_is_withheld_with_its_earlier_revisions_until_it_is_released_whole() {
    let case = async |extent| {
        let (target, receipt) = restore_a_cited_filing(extent).await;
        let cited = async || ids(&target.post("/v1/receipts/open", receipt.clone()).await.unwrap());
        assert_eq!(shown(&target).await, names([]), "nothing is copied from the old cluster");
        target.load(&[in_docket(0, 2, "old")]).await;
        assert_eq!((shown(&target).await, cited().await), (names([]), names([])), "{extent}");
        settle(&target, &[0], "--public --whole").await.unwrap();
        assert_eq!(cited().await, names([0]), "{extent}");
    };
    tokio::join!(case("--forever"), case("--through 2"));
}

/// It is restored from a backup that has the three filings and a fourth in the old docket.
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
    place.run(RESTORE, Some(&target)).await.unwrap();
    target
}

#[tokio::test]
async fn a_rule_just_after_the_replay_hides_the_drafts_at_every_commit_and_destroys_no_correction() {
    let case = async |extent, is_imported| {
        let (cluster, desk) = (restored_before_the_corrections().await, Desk::new());
        let hold = json!({"ttl_seconds": 600, "session": settled(&cluster).await});
        let held = json!({"at": cluster.post("/v1/holds", hold).await.unwrap()["at"]});
        correct(&cluster).await;
        if is_imported {
            let other = Cluster::start_with(BRIEF, |_| {}).await;
            make_rule(&other, "old", extent).await;
            desk.run(&other, "seals export seals.jsonl").await.unwrap();
            desk.run(&cluster, "seals import seals.jsonl").await.unwrap();
        } else {
            make_rule(&cluster, "old", extent).await;
        }
        assert_only_new_revisions_return(&cluster, extent).await;
        assert_eq!(ids(&cluster.search(held).await), names([]), "{extent}");
    };
    tokio::join!(case("--forever", false), case("--through 1", false), case("--forever", true));
}

#[tokio::test]
async fn a_late_copy_under_a_rule_withholds_its_filing_once_and_destroys_nothing() {
    let cluster = Cluster::start_with(BRIEF, |_| {}).await;
    cluster.load(&in_old_docket()).await;
    correct_and_expire(&cluster).await;
    make_rule(&cluster, "old", "--forever").await;
    assert_eq!(shown(&cluster).await, names(0..3));

    cluster.load_into(&["keyword"], &in_old_docket()).await;
    cluster.load_into(&["keyword"], &[in_docket(0, 1, "open")]).await;
    assert_only_new_revisions_return(&cluster, "--forever").await;
    cluster.load_into(&["keyword"], &in_old_docket()).await;
    assert_eq!(shown(&cluster).await, names(0..3));
}
