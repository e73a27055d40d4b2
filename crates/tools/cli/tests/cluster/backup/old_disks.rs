//! A follower of a cluster whose disks have all been set back.

use std::fs;

use tidemark_wire::map::Settings;

use super::{Place, settled};
use crate::{
    analyst::{Desk, assert_says},
    harness::*,
    seals::in_docket,
};

#[tokio::test]
async fn a_rule_stays_in_the_backup_when_the_cluster_returns_without_it() {
    let mut source = Cluster::start_with(Settings { partitions: 1, replicas: 1, ..SETTINGS }, |_| {}).await;
    let desk = Desk::new();
    let place = Place::folder(&desk.path().join("backup"));
    source.load(&[in_docket(0, 1, "open")]).await;
    place.run("backup create", Some(&source)).await.unwrap();
    source.kill_all().await;
    let folders = Vec::from_iter(source.local.nodes.iter().map(|node| node.folder.clone()));
    let old_files = Vec::from_iter(folders.iter().flat_map(|folder| files_under(folder)));

    source.start_stopped().await;
    desk.run(&source, "seal --where docket=sealed --forever").await.unwrap();
    place.run("backup follow --once", Some(&source)).await.unwrap();

    source.kill_all().await;
    folders.iter().for_each(|folder| fs::remove_dir_all(folder).unwrap());
    for (path, bytes) in old_files {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, bytes).unwrap();
    }
    source.start_stopped().await;
    settled(&source).await;
    assert_says(&desk.run(&source, "seals rules").await.unwrap(), &["no seal rules"]);
    place.run("backup follow --once", Some(&source)).await.unwrap();
    assert_says(&place.run("backup verify", None).await.unwrap(), &["1 seal rule", "Make them again"]);
}
