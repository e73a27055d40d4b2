//! One backup is restored twice.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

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

/// Each second has a million numbers, so a session asks nothing of a restore that begins in a later second.
#[tokio::test]
async fn a_restore_ends_with_lower_numbers_than_any_that_follows_it() {
    let (source, target) =
        tokio::join!(Cluster::start_with(SMALL, |_| {}), Cluster::start_with(SMALL, |_| {}));
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();
    let now = || SystemTime::now().duration_since(UNIX_EPOCH).unwrap();
    // With a whole second ahead, so small a restore could end in the same one.
    tokio::time::sleep(Duration::from_secs(1) - Duration::from_nanos(now().subsec_nanos().into())).await;
    place.run(&format!("restore --seals-from={}", source.local.layout.seeds()), Some(&target)).await.unwrap();
    let least_of_next = now().as_secs() * 1_000_000;
    let session = settled(&target).await;
    let mut commits = session.as_str().unwrap().split('.').map(|commit| commit.parse::<u64>().unwrap());
    // On a busy machine, an election can make an index take a step.
    assert!(commits.any(|commit| commit < least_of_next), "the next restore could be below {session}");
}
