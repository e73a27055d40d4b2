//! What the audit log records, whatever becomes of the gateway.

use std::fs;

use serde_json::json;
use tokio::process::Command;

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
async fn deletes_and_rules_are_repeated_by_what_the_log_says() {
    let plain = ["Pen\u{303}a", "No.\u{a0}24-1138", "ศาลฎีกา", "O'Brien"];
    let escaped = ["CA1\\2019", "a\"@1 \"b", "nul\0", "x\nforged", "x\u{85}forged", "x\u{2028}forged"];
    let ids = [&plain[..], &escaped].concat();
    let (old, new) = tokio::join!(Cluster::start(), Cluster::start());
    let ops = Vec::from_iter(ids.iter().map(|id| json!({"op": "delete", "id": id, "revision": 7})));
    old.post("/v1/indexes/keyword/write", json!({"ops": ops})).await.unwrap();
    let rule = old.post("/v1/seal-rules", json!({"filter": {"docket": ids}})).await.unwrap();
    let log = audit_log(&old);
    assert!(!log.split(['\n', '\u{85}', '\u{2028}']).any(|line| line.starts_with("forged")));
    let subject = |action| {
        let line = log.lines().find(|line| line.contains(action)).unwrap();
        line.split_once("subject=").unwrap().1.split_once(' ').unwrap().1
    };

    let entries = Vec::from_iter(subject("about to delete").split_terminator("@7").map(str::trim));
    let (keys, quoted): (Vec<_>, Vec<_>) = entries.into_iter().partition(|entry| entry.starts_with("key:"));
    let names = quoted.iter().filter(|entry| !entry.contains('\\')).map(|entry| entry.trim_matches('"'));
    let seal = async |words: &[&str]| {
        outcome(Command::new(PROGRAM).args(["seal", "--url", &new.url]).args(words)).await.unwrap()
    };
    seal(&Vec::from_iter(names.chain(keys).chain(["--through", "7"]))).await;
    let read = new.read("keyword", json!({"ids": ids, "session": new.load(&[]).await})).await;
    for (place, id) in ids.iter().enumerate() {
        assert_eq!(read["documents"][place]["deleted_revision"], 7, "{id:?}");
        assert_eq!(serde_json::from_str::<String>(quoted[place]).unwrap(), *id);
    }

    let made = seal(&["--forever", "--filter", subject("about to add seal rule")]).await;
    assert!(made.contains(rule["rule"]["id"].as_str().unwrap()));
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
