//! A filing that had left a docket before its seal stays public, though it kept its revision or its vectors.

use serde_json::json;
use tidemark_wire::map::Settings;

use super::{Place, known_issues::restore, refusals::RESTORE};
use crate::{
    analyst::Desk,
    harness::*,
    seals::{deleted_revision, in_docket, shown},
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
    assert_eq!(deleted_revision(&moved, 2).await, 1, "no index uses it, so its vectors go too");
    for target in [moved, rescued] {
        assert_eq!(shown(&target).await, names([]));
        correct(&target).await;
        assert_eq!(shown(&target).await, names(0..3));
    }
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
