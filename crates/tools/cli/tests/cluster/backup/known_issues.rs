//! Bugs that are still open. Each test is expected to fail, with the message that it names.

use tidemark_wire::map::Settings;

use super::Place;
use crate::{
    analyst::Desk,
    harness::*,
    seals::{in_docket, shown},
};

pub(super) const SMALL: Settings = Settings { partitions: 1, replicas: 1, ..SETTINGS };

pub(super) async fn restore(place: &Place, source: &Cluster) -> Cluster {
    let target = Cluster::start_with(SMALL, |_| {}).await;
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    target
}

#[tokio::test]
#[should_panic(expected = "the lifted rule has sealed a filing in the new cluster")]
async fn a_rule_that_is_lifted_after_a_restore_seals_nothing_in_the_new_cluster() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let (place, desk) = (Place::folder(folder.path()), Desk::new());
    let rule = desk.json(&source, "seal --where docket=reopened --forever").await["rule"]["id"].take();
    place.run("backup create", Some(&source)).await.unwrap();
    let target = restore(&place, &source).await;
    desk.run(&source, &format!("seals lift {}", rule.as_str().unwrap())).await.unwrap();
    target.load(&[in_docket(0, 1, "reopened")]).await;
    assert_eq!(shown(&target).await, names([0]), "the lifted rule has sealed a filing in the new cluster");
}
