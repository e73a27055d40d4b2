//! What the audit log records, whatever becomes of the gateway.

use std::fs;

use serde_json::json;

use crate::{harness::*, seals::audit_log};

fn has_event(log: &str, parts: &[&str]) -> bool {
    log.lines().any(|line| line.contains(" audit: ") && parts.iter().all(|part| line.contains(part)))
}

#[tokio::test]
async fn a_delete_is_named_before_it_is_sent_to_the_log() {
    let mut cluster = Cluster::start().await;
    cluster.load(&[Filing::ranked(0)]).await;
    let request = json!({"ops": [{"op": "delete", "id": "unanswered", "revision": 1}]});
    for voter in ["log-1", "log-2", "log-3"] {
        cluster.node(voter).kill().await;
    }
    let named = async {
        while !audit_log(&cluster).contains("unanswered") {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        biased;
        () = named => {}
        _ = cluster.post("/v1/indexes/keyword/write", request) => {}
    }
    assert!(has_event(&audit_log(&cluster), &["about to delete", "\"unanswered\"@1"]));
}

#[tokio::test]
async fn holds_that_an_erasure_ends_and_admins_reads_are_recorded() {
    let cluster = Cluster::start().await;
    let session = cluster.load(&[Filing::ranked(0)]).await;
    let hold = cluster.post("/v1/holds", json!({"ttl_seconds": 3600, "session": session})).await.unwrap();
    cluster.write("keyword", deletes(0..1, 1)).await;
    cluster.post("/v1/erasures", json!({})).await.unwrap();
    let id = hold["id"].as_str().unwrap();
    let mut logs = cluster.local.nodes.iter().map(|node| &node.log_file);
    eventually("the hold's end is recorded", async || {
        let is_recorded = |file| has_event(&fs::read_to_string(file).unwrap(), &["end hold", id, "done"]);
        logs.clone().any(is_recorded).then_some(())
    })
    .await;

    cluster.get("/v1/seal-rules").await.unwrap();
    assert!(logs.any(|file| has_event(&fs::read_to_string(file).unwrap(), &["/v1/seal-rules", "key="])));
}
