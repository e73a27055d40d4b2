//! One backup is restored twice.

use std::time::Duration;

use serde_json::json;

use super::{
    Place, settled,
    two_clusters::{SMALL, restore},
};
use crate::harness::*;

#[tokio::test]
async fn a_session_from_a_restore_on_a_faster_clock_is_refused_as_unknown() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();
    let on_slower_clock = restore(&place, &source).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let session = settled(&*restore(&place, &source).await).await;
    let answer = on_slower_clock.search_through_faults(json!({"session": session})).await;
    let refused = answer.unwrap_err();
    assert_eq!((refused.status, &refused.error["unknown_session"]), (400, &json!(true)));
}
