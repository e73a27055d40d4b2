//! Bugs that are still open. Each test is expected to fail, with the message that it names.

use std::time::Duration;

use serde_json::json;
use tidemark_wire::map::Settings;

use super::{Place, settled};
use crate::{
    analyst::Desk,
    harness::*,
    seals::{in_docket, shown},
};

const SMALL: Settings = Settings { partitions: 1, replicas: 1, ..SETTINGS };

async fn restore(place: &Place, source: &Cluster) -> Cluster {
    let target = Cluster::start_with(SMALL, |_| {}).await;
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    target
}

#[tokio::test]
#[should_panic(expected = "the other restore's session is refused")]
async fn a_session_from_a_restore_on_a_faster_clock_asks_for_nothing() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();
    let on_slower_clock = restore(&place, &source).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let session = settled(&*restore(&place, &source).await).await;
    let answer = on_slower_clock.search_through_faults(json!({"session": session})).await;
    assert!(answer.is_ok(), "the other restore's session is refused");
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
