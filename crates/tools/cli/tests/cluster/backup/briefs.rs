//! The receipt of a check outlives its cluster.

use serde_json::json;

use super::{
    Place,
    two_clusters::{SMALL, restore},
};
use crate::{
    briefs::{check, each, library},
    harness::*,
};

#[tokio::test]
async fn a_checks_receipt_reopens_after_a_restore_less_what_is_sealed() {
    let (source, folder) = (Cluster::start_with(SMALL, |_| {}).await, tempfile::tempdir().unwrap());
    let session = source.load(&library()).await;
    let answer = check(&source, json!({"session": session, "receipt": true})).await;
    let place = Place::folder(folder.path());
    place.run("backup create", Some(&source)).await.unwrap();
    source.write("token", json!([{"op": "delete", "id": "stahl", "revision": 1}])).await;

    let target = restore(&place, &source).await;
    let opened = target.post("/v1/receipts/open", json!({"receipt": answer["receipt"]})).await.unwrap();
    let kept = [0, 1, 2, 4].map(|place| answer["citations"][place].clone());
    assert_eq!((&opened["citations"], &opened["withheld"]), (&json!(kept), &json!([4])));
    assert_eq!(opened["stages"], answer["stages"]);
    let again = check(&target, json!({"session": answer["session"]})).await;
    assert_eq!(each(&again, "/id"), json!(["harlow", "harlow", "harlow", null, null]));
}
