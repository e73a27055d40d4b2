//! Backups and seals files have the deletes that have left the segments for the cold store.

use serde_json::json;
use tidemark_wire::map::Settings;

use super::{
    Place,
    two_clusters::{SMALL, restore},
};
use crate::{analyst::Desk, harness::*};

#[tokio::test]
async fn a_restore_and_an_import_get_every_cold_tombstone() {
    let (mut source, imported) = tokio::join!(
        Cluster::start_with(Settings { retention_ms: 1000, ..SMALL }, |_| {}),
        Cluster::start_with(SMALL, |_| {})
    );
    for index in ["keyword", "dense", "token"] {
        source.write(index, deletes(0..1000, 7)).await;
    }
    let store = source.node("shard-1").folder.join("store");
    let bytes = |folder| {
        let files = std::fs::read_dir(store.join(folder)).into_iter().flatten().flatten();
        files.flat_map(|file| file.metadata()).map(|file| file.len()).sum::<u64>()
    };
    let has_moved = || bytes("tombstones") > 15_000 && bytes("keyword") < 15_000;
    eventually("the tombstones leave the segments", async || has_moved().then_some(())).await;

    let desk = Desk::new();
    let place = Place::folder(&desk.path().join("backup"));
    place.run("backup create", Some(&source)).await.unwrap();
    desk.run(&source, "seals export file").await.unwrap();
    desk.run(&imported, "seals import file").await.unwrap();
    for cluster in [restore(&place, &source).await, imported] {
        let request = json!({"ids": names(0..1000), "session": cluster.load(&[]).await});
        let read = cluster.read("keyword", request).await;
        assert!((0..1000).all(|place| read["documents"][place]["deleted_revision"] == 7));
    }
}
