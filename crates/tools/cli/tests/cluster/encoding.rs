//! `tidemark encode`, and the list of changes that it follows.

use std::process::Stdio;

use serde_json::{Value, json};
use tidemark_encoder::Encoder;

use crate::{harness::*, models::start};

fn text(id: &str, revision: u64, text: &str) -> Value {
    json!({"op": "put", "id": id, "revision": revision, "text": text, "fields": {"docket": id}})
}

/// Whether the dense index has the vector of this text.
async fn has(cluster: &Cluster, encoder: &Encoder, id: &str, text: &str) -> Option<()> {
    let held = cluster.read("dense", json!({"ids": [id]})).await;
    let (held, own) = (held["documents"][0]["vector"].as_array()?, encoder.filing(text).unwrap().vector);
    held.iter()
        .zip(own)
        .all(|(held, own)| (held.as_f64().unwrap() - f64::from(own)).abs() < 0.01)
        .then_some(())
}

/// A listing tells of the vectors that the shards have applied.
async fn until_applied(cluster: &Cluster) {
    for index in ["dense", "token"] {
        cluster.try_write(index, json!({"ops": [], "wait": "searchable"})).await.unwrap();
    }
}

#[tokio::test]
async fn a_patch_is_not_encoded_unless_the_text_was_set_back_or_its_vectors_name_none() {
    let (cluster, encoder, desk) = start().await;
    let ids = ["plain", "corrected", "set-back", "unnamed"];
    cluster.write("keyword", json!(ids.map(|id| text(id, 1, "tax")))).await;
    let encode = async || {
        until_applied(&cluster).await;
        desk.json(&cluster, "encode --threads 1").await["encoded"].take()
    };
    assert_eq!(encode().await, 4);
    cluster.correct("keyword", json!([text("corrected", 1, "immunity")])).await;
    assert_eq!(encode().await, 1);
    desk.run(&cluster, &format!("patch {} --set court=ca1", ids.join(" "))).await.unwrap();
    assert_eq!(encode().await, 0);

    for words in ["immunity", "tax"] {
        cluster.correct("keyword", json!([text("set-back", 1, words)])).await;
    }
    let (vector, models) =
        (encoder.filing("warrant").unwrap().vector, cluster.get("/v1/status").await.unwrap());
    let stamp = cluster.write("dense", json!([])).await["commit"].take();
    let put = json!({"op": "put", "id": "unnamed", "revision": 1, "vector": vector});
    let models = json!({"dense": models["models"]["dense"]["fingerprint"]});
    cluster.try_write("dense", json!({"ops": [put], "stamp": stamp, "models": models})).await.unwrap();
    desk.run(&cluster, &format!("patch {} --set court=ca2", ids.join(" "))).await.unwrap();
    assert_eq!(encode().await, 2);
    eventually("it has its vector", async || has(&cluster, &encoder, "unnamed", "tax").await).await;
}

#[tokio::test]
async fn a_follower_fills_its_index_passes_on_the_watermark_and_resumes_after_a_kill() {
    let (cluster, encoder, desk) = start().await;
    let follow = |index| {
        desk.command(&cluster, &format!("encode --follow --index {index} --threads 1"))
            .stderr(Stdio::null())
            .spawn()
            .unwrap()
    };
    let delivered = async |ops: Value, time: &str| {
        let stamp = cluster.write("keyword", json!([])).await["commit"].take();
        let batch = json!({"ops": ops, "stamp": stamp, "writer": "court", "complete_through": time});
        cluster.try_write("keyword", batch).await.unwrap();
    };
    let reaches = async |index: &str, time: &str| {
        let has_it = async || {
            (cluster.get("/v1/status").await.ok()?["indexes"][index]["source_time"] == time).then_some(())
        };
        eventually("the watermark is passed on", has_it).await;
    };
    let times = [1, 2, 3].map(|day| format!("2020-01-0{day}T00:00:00.000Z"));
    delivered(
        json!([text("a", 1, "water rights"), text("b", 1, "search warrant"), text("c", 1, "")]),
        &times[0],
    )
    .await;
    let mut dense = follow("dense");
    reaches("dense", &times[0]).await;
    assert!(has(&cluster, &encoder, "a", "water rights").await.is_some());

    // No search lists these changes yet, since the token index lacks the filings.
    delivered(json!([text("a", 2, "tax"), text("b", 1, "immunity")]), &times[1]).await;
    reaches("dense", &times[1]).await;
    assert!(
        has(&cluster, &encoder, "a", "tax")
            .await
            .and(has(&cluster, &encoder, "b", "immunity").await)
            .is_some()
    );

    dense.kill().await.unwrap();
    let redaction = [json!({"op": "delete", "id": "a", "revision": 2}), text("a", 3, "officers")];
    delivered(
        json!([redaction[0], redaction[1], text("b", 1, "water rights"), text("d", 1, "tax")]),
        &times[2],
    )
    .await;
    let _followers = [follow("dense"), follow("token")];
    for index in ["dense", "token"] {
        reaches(index, &times[2]).await;
    }
    assert!(
        has(&cluster, &encoder, "b", "water rights")
            .await
            .and(has(&cluster, &encoder, "a", "officers").await)
            .is_some()
    );
    let all =
        cluster.post("/v1/search", json!({"text": "tax", "same_revision": true, "timeout_ms": 30_000})).await;
    assert_eq!(ids(&all.unwrap()).len(), 4);
}

#[tokio::test]
async fn a_text_that_is_set_back_is_encoded_again_and_a_new_follower_vouches_for_nothing() {
    let (cluster, encoder, desk) = start().await;
    cluster.write("keyword", json!([text("a", 1, "water rights")])).await;
    let mut follower =
        desk.command(&cluster, "encode --follow --threads 1").stderr(Stdio::null()).spawn().unwrap();
    let source_time = async || {
        cluster.get("/v1/status").await.ok()?["indexes"]["dense"]["source_time"].as_str().map(String::from)
    };
    eventually("it has caught up", async || source_time().await.filter(|it| it.as_str() > "2000")).await;
    let signal = |name: &str| {
        std::process::Command::new("kill").args([name, &follower.id().unwrap().to_string()]).status()
    };
    signal("-STOP").unwrap();
    desk.write("wrong.jsonl", [json!({"id": "a", "text": "tax"})]);
    desk.run(&cluster, "import wrong.jsonl").await.unwrap();
    cluster.correct("keyword", json!([text("a", 1, "water rights")])).await;
    signal("-CONT").unwrap();
    eventually("it has its own vector", async || has(&cluster, &encoder, "a", "water rights").await).await;
    follower.kill().await.unwrap();

    // This one can't list the changes, and so never ends a round.
    let blind = crate::imports::proxy_after(&cluster, |path| {
        let is_listing = path.ends_with("/changes");
        async move {
            if is_listing {
                std::future::pending().await
            }
        }
    })
    .await;
    let _new = desk.command(&blind, "encode --follow --writer new").stderr(Stdio::null()).spawn().unwrap();
    eventually("it holds the index back", async || source_time().await.filter(|it| it.starts_with("1970")))
        .await;
}

#[tokio::test]
async fn import_and_encode_name_the_text_of_their_vectors() {
    let (cluster, _, desk) = start().await;
    let hash = format!(r#""text_sha256":"{}""#, tidemark_core::TextHash::hex_of("tax"));
    let refuse_unnamed = move |path: &str, body: &axum::body::Bytes| {
        let body = String::from_utf8_lossy(body);
        (!path.contains("keyword") && body.contains(r#""put""#) && !body.contains(&hash)).then_some(400)
    };
    let proxy = crate::imports::serve_proxy(&cluster, refuse_unnamed, |_| async {}).await;
    desk.write("f.jsonl", [json!({"id": "a", "text": "tax"})]);
    assert_eq!(desk.json(&proxy, "import f.jsonl").await["written"]["token"], 1);
    cluster.write("keyword", json!([text("b", 1, "tax")])).await;
    assert_eq!(desk.json(&proxy, "encode --trust-vectors").await["encoded"], 1);
}

#[tokio::test]
async fn a_withheld_text_is_encoded_only_once_it_is_released() {
    let (cluster, encoder, desk) = start().await;
    desk.run(&cluster, "seal --where docket=b --forever").await.unwrap();
    desk.write("f.jsonl", [json!({"id": "a", "text": "tax"})]);
    assert_eq!(desk.json(&cluster, "import f.jsonl --no-vectors").await["written"]["dense"], 0);
    cluster.write("keyword", json!([text("b", 1, "immunity")])).await;
    assert_eq!(desk.json(&cluster, "encode").await["encoded"], 1);
    assert_eq!(desk.json(&cluster, "encode").await["encoded"], 0);
    desk.run(&cluster, "seals withheld").await.unwrap();
    desk.run(&cluster, "seals settle b --public").await.unwrap();
    assert_eq!(desk.json(&cluster, "encode").await["encoded"], 1);
    eventually("it has its vector", async || has(&cluster, &encoder, "b", "immunity").await).await;
    assert_eq!(cluster.get("/v1/status").await.unwrap()["indexes"]["dense"]["writers"], json!([]));
}

#[tokio::test]
async fn a_chain_of_listings_misses_no_change() {
    let cluster = Cluster::start().await;
    cluster.load_into(&["keyword"], &ranked(0..1500)).await;
    cluster.load_into(&["dense"], &ranked(0..2)).await;
    let changes = async |body| cluster.post("/v1/indexes/keyword/changes", body).await.unwrap();
    let count = |page: &Value| page["documents"].as_array().unwrap().len();
    let first = changes(json!({"since": 0})).await;
    cluster
        .write(
            "keyword",
            json!([
                Filing { revision: 2, ..Filing::ranked(1) }.put("keyword"),
                Filing::ranked(2).put("keyword")
            ]),
        )
        .await;
    let second = changes(json!({"since": 0, "cursor": first["cursor"]})).await;
    assert_eq!(
        (count(&first), count(&second), &second["cursor"], &second["through"]),
        (1000, 500, &json!(null), &first["through"])
    );

    cluster.write("keyword", json!([Filing { revision: 2, ..Filing::ranked(3) }.put("keyword")])).await;
    cluster.write("token", deletes([3], 2)).await;
    let next = changes(json!({"since": first["through"]})).await;
    assert_eq!(
        next["documents"],
        json!([{"id": name(1), "revisions": {"keyword": 2, "dense": 1, "token": null}}])
    );
    assert_eq!(count(&changes(json!({"since": next["through"]})).await), 0);
    let unknown = changes(json!({"since": 1u64 << 50})).await;
    assert_eq!((count(&unknown), &unknown["unknown_since"]), (1000, &json!(true)));
}

#[tokio::test]
async fn with_no_bookmark_of_its_cluster_it_finds_a_correction_that_kept_its_revision() {
    let (cluster, encoder, desk) = start().await;
    let line = "encode --threads 1 --bookmark place";
    cluster.write("keyword", (0..40).map(|id| text(&id.to_string(), 1, "tax")).collect::<Value>()).await;
    assert_eq!(desk.json(&cluster, line).await["encoded"], 40);
    let file = desk.path().join("place");
    let own: Value = serde_json::from_slice(&std::fs::read(&file).unwrap()).unwrap();
    // It is lost, it is of the cluster before a restore, or it names commits that a recovery has lost.
    let others =
        [json!({"cluster": "another"}), json!({"since": 1u64 << 50})].map(|it| with(own.clone(), it));
    let bookmarks = [None].into_iter().chain(others.map(Some));
    for (new, (bookmark, corrected)) in (1..).zip(bookmarks.zip(["water rights", "immunity", "officers"])) {
        cluster
            .correct("keyword", json!([text("7", 1, corrected), text(&format!("new-{new}"), 1, "tax")]))
            .await;
        until_applied(&cluster).await;
        match bookmark {
            Some(bookmark) => std::fs::write(&file, bookmark.to_string()).unwrap(),
            None => std::fs::remove_file(&file).unwrap(),
        }
        assert_eq!(desk.json(&cluster, line).await["encoded"], 2, "the others name their texts");
        eventually("it has its vector", async || has(&cluster, &encoder, "7", corrected).await).await;
        assert_eq!(desk.json(&cluster, line).await["encoded"], 0);
    }
    std::fs::remove_file(&file).unwrap();
    assert_eq!(desk.json(&cluster, &format!("{line} --trust-vectors")).await["encoded"], 0);
    assert_eq!(desk.json(&cluster, line).await["encoded"], 0);

    std::fs::remove_file(&file).unwrap();
    let (all, time) = ((0..40).map(|id| text(&id.to_string(), 1, "warrant")), "2020-01-01T00:00:00.000Z");
    cluster.correct("keyword", all.collect::<Value>()).await;
    cluster
        .try_write("keyword", json!({"ops": [], "writer": "court", "complete_through": time}))
        .await
        .unwrap();
    let _follower =
        desk.command(&cluster, &format!("{line} --follow")).stderr(Stdio::null()).spawn().unwrap();
    let status = async || cluster.get("/v1/status").await.ok();
    let has_watermark = async || status().await.filter(|it| it["indexes"]["dense"]["source_time"] == time);
    eventually("the watermark is passed on", has_watermark).await;
    for id in 0..40 {
        assert!(
            has(&cluster, &encoder, &id.to_string(), "warrant").await.is_some(),
            "{id} comes after the watermark"
        );
    }
}
