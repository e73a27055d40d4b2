//! A walled caller in a cluster of 0.5.0, which kept no times of corrections.

use std::path::Path;

use serde_json::{Value, json};

use super::{NOT_M7, add_key, holder, keys_of};
use crate::{analyst::Desk, harness::*, upgrades::unpack};

#[tokio::test]
async fn no_commit_or_hold_of_an_earlier_release_vouches_for_vectors() {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored_veils/8d80439.tar.zst");
    let ((mut cluster, _turn), desk) = (unpack(&archive).await, Desk::new());
    cluster.start_stopped().await;
    let session = cluster.load(&[]).await;
    let ann = add_key(&cluster, &desk, &format!("--name ann --role search --filter {NOT_M7}")).await;
    let admin = add_key(&cluster, &desk, "--name root --role admin").await;
    let bob = add_key(&cluster, &desk, "--name bob --role search").await;
    let gateway = cluster.local.nodes.iter_mut().rfind(|it| it.plan.name.starts_with("gateway")).unwrap();
    gateway.kill().await;
    gateway.arguments.push(keys_of(&desk));
    gateway.start().unwrap();
    let [ann, admin, bob] = [ann, admin, bob].map(|secret| holder(&cluster, &secret));
    admin.client.wait_until_ready(PATIENCE).await.unwrap();

    let query =
        |more: Value| with(json!({"text": "motion", "vector": [1, 0, 0, 0], "timeout_ms": 30_000}), more);
    let holds = admin.get("/v1/holds").await.unwrap()["holds"].take();
    let old = &holds.as_array().unwrap().iter().find(|it| it["label"] == "last").unwrap()["at"];
    let hold = admin.post("/v1/holds", json!({"ttl_seconds": 600, "session": session})).await.unwrap();
    let new = &hold["at"];
    let found = ann.post("/v1/search", query(json!({"at": new}))).await.unwrap();
    let wanted = json!({"ids": [found["hits"][0]["id"].as_str().unwrap()]});
    for index in INDEXES {
        let mixed = query(json!({"at": with(new.clone(), json!({index: old[index]}))}));
        let (path, read) = (format!("/v1/indexes/{index}/read"), |at: &Value| {
            with(wanted.clone(), json!({"at": at[index]}))
        });
        for (path, request) in [("/v1/search", mixed), (&path, read(old))] {
            bob.post(path, request.clone()).await.unwrap();
            ann.post(path, request).await.unwrap_err().assert(
                403,
                "forbidden",
                "commit is from before the upgrade",
            );
        }
        bob.post(&path, read(new)).await.unwrap();
        match ann.post(&path, read(new)).await {
            Ok(_) => assert_eq!(index, "keyword"),
            Err(refusal) => refusal.assert(403, "forbidden", "a hold from before the upgrade"),
        }
    }

    for hold in holds.as_array().unwrap() {
        admin.client.end_hold(hold["id"].as_str().unwrap()).await.unwrap();
    }
    let read = ann.post("/v1/indexes/dense/read", wanted).await.unwrap();
    assert!(!read["documents"][0]["vector"].is_null(), "{read}");
}
