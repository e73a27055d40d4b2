//! The remedies for a document that never reaches one index, and limits on large answers.

use std::time::Duration;

use serde_json::{Value, json};
use tidemark_wire::map::{Role, Settings};
use tokio::{process::Command, time::sleep};

use crate::harness::*;

pub async fn staleness_command(gateway: &Gateway, words: &str) -> Result<String, String> {
    outcome(Command::new(PROGRAM).args(["staleness", "--url", &gateway.url]).args(words.split(' '))).await
}

#[tokio::test]
async fn a_missing_document_is_named_and_can_be_tolerated_waived_sealed_or_delivered() {
    let cluster = Cluster::start().await;
    cluster.load(&ranked(0..3)).await;
    for rank in 3..6 {
        cluster.load_into(&["keyword", "dense"], &ranked([rank])).await;
        sleep(Duration::from_millis(10)).await;
    }
    sleep(Duration::from_secs(6)).await;
    let missing = cluster.get("/v1/indexes/token/missing").await.unwrap()["documents"].take();
    let search = async |tolerated: u64| {
        cluster.try_search(json!({"max_staleness_ms": 5000, "tolerate_missing": tolerated})).await
    };
    let is_refused_for = async |tolerated, rank| {
        let refused = search(tolerated).await.unwrap_err();
        for words in [&name(rank), "Deliver", "seal", "waive", "tolerate_missing"] {
            refused.assert(503, "too_stale", words);
        }
    };
    is_refused_for(0, 3).await;
    is_refused_for(2, 5).await;
    assert_eq!(search(3).await.unwrap()["stages"]["token"]["missing_since"], missing[0]["since"]);
    search(101).await.unwrap_err().assert(413, "too_large", "tolerate_missing");

    let waive = async |body| cluster.post("/v1/indexes/token/waiver", body).await.unwrap_err();
    waive(json!({"reason": " "})).await.assert(400, "invalid_request", "reason");
    waive(json!({"reason": "all", "through": "2999-01-01T00:00:00Z"})).await.assert(
        400,
        "invalid_request",
        "through",
    );
    let through = missing[0]["since"].as_str().unwrap();
    staleness_command(&cluster.gateways[1], &format!("waive token --reason blank --through {through}"))
        .await
        .unwrap();
    is_refused_for(0, 4).await;
    let listed = staleness_command(&cluster, "missing token").await.unwrap();
    assert_eq!((listed.matches("yes").count(), listed.contains(&name(3))), (1, true), "{listed}");

    cluster.load_into(&["token"], &ranked([4])).await;
    cluster.search(json!({"session": cluster.load(&[]).await})).await;
    cluster.write("dense", deletes([5], 1)).await;
    assert_eq!(search(0).await.unwrap()["stages"]["token"]["missing_since"], Value::Null);
    staleness_command(&cluster, "unwaive token").await.unwrap();
    is_refused_for(0, 3).await;
}

#[tokio::test]
async fn a_waiver_outlasts_edits_and_seals_of_lower_revisions() {
    let cluster = Cluster::start().await;
    let edit = async |revision: u64| {
        let put = json!({"op": "put", "id": name(0), "revision": revision, "text": "a scan"});
        cluster.try_write("keyword", json!({"ops": [put]})).await.unwrap();
    };
    let is_waived = async || {
        let path = format!("/v1/indexes/token/missing?session={}", cluster.load(&[]).await.as_str().unwrap());
        cluster.get(&path).await.unwrap()["documents"][0]["waived"] == true
    };
    cluster.load(&ranked([0])).await;
    cluster.post("/v1/seal-rules", json!({"filter": {"docket": "another"}})).await.unwrap();
    // The token index keeps the revision that this seals.
    cluster.write("keyword", deletes([0], 1)).await;
    for count in 1..=70 {
        edit(10 * count).await;
    }
    staleness_command(&cluster, "waive token --reason scan").await.unwrap();
    for count in 71..=170 {
        edit(10 * count).await;
    }
    for (sealed, expected) in [(2, true), (699, true), (700, false)] {
        for index in ["keyword", "dense", "token"] {
            cluster.write(index, deletes([0], sealed)).await;
        }
        assert_eq!(is_waived().await, expected, "sealed through {sealed}");
    }
}

#[tokio::test]
async fn a_read_that_passes_its_limit_while_it_is_encoded_is_refused() {
    let cluster = Cluster::start_with(Settings { replicas: 1, token_dims: 32, ..SETTINGS }, |_| {}).await;
    // 1,000 vectors of 32 bytes, and a scale for each, in base64.
    let (int8, scales) = ("ITFB".repeat(10_666) + "ITE=", "KUtLOylLSzspS0s7".repeat(333) + "KUtLOw==");
    for first in (0..300).step_by(30) {
        let put =
            |id| json!({"op": "put", "id": id, "revision": 1, "tokens": {"int8": int8, "scales": scales}});
        let ops = Vec::from_iter(names(first..first + 30).into_iter().map(put));
        cluster.try_write("token", json!({"ops": ops, "wait": "searchable"})).await.unwrap();
    }
    // The limit must run out during the encoding, and when that is depends on the machine. So each try moves it closer.
    let mut limit_ms = 400;
    eventually("the encoding takes a read past its limit", async || {
        let read = json!({"ids": names(0..300), "max_staleness_ms": limit_ms});
        match cluster.post("/v1/indexes/token/read", read).await {
            Err(refused) if format!("{refused:?}").contains("large answer") => {
                refused.assert(503, "too_stale", "token");
                return Some(());
            }
            Err(_) => limit_ms += limit_ms / 3,
            Ok(_) => limit_ms -= limit_ms / 4,
        }
        None
    })
    .await;
}

#[tokio::test]
async fn a_read_is_as_stale_as_the_filing_that_a_lagging_index_has_saved_and_its_own_lacks() {
    let delay = |node: &mut tidemark_local::Node| {
        node.arguments.extend((node.plan.role == Role::Shard).then(|| "--apply-delay=keyword=3s".into()));
    };
    let cluster = Cluster::start_with(Settings { partitions: 1, replicas: 1, ..SETTINGS }, delay).await;
    cluster.write("keyword", json!([Filing::ranked(1).put("keyword")])).await;
    sleep(Duration::from_millis(1000)).await;

    let (path, read) = ("/v1/indexes/dense/read", json!({"ids": [name(1)]}));
    let limited = with(read.clone(), json!({"max_staleness_ms": 1000}));
    cluster.post(path, limited).await.unwrap_err().assert(503, "too_stale", "dense");
    assert!(cluster.read("dense", read).await["documents"][0]["revision"].is_null());
}
