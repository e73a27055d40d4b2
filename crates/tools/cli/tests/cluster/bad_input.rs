//! Bad input gets a 4xx that names the cause, and saves nothing.

use serde_json::{Value, json};
use tidemark_client::{Method, Request};

use crate::harness::*;

#[tokio::test]
async fn one_bad_op_rejects_its_batch_and_is_named() {
    let cluster = Cluster::start().await;
    for (index, change, status, cause) in [
        ("keyword", json!({"revision": 0}), 400, "revision"),
        ("keyword", json!({"revision": 1_u64 << 53}), 400, "revision"),
        ("keyword", json!({"revision": 1.5}), 400, "revision"),
        ("keyword", json!({"text": null}), 400, "text"),
        ("keyword", json!({"txet": "a"}), 400, "txet"),
        ("keyword", json!({"vector": [1, 0, 0, 0]}), 400, "vector"),
        ("keyword", json!({"fields": {"judge": {"name": "a"}}}), 400, "judge"),
        ("keyword", json!({"fields": {"long": "a".repeat(65 << 10)}}), 413, "fields"),
        ("keyword", json!({"text": "a".repeat((8 << 20) + 1)}), 413, "text"),
        ("dense", json!({"vector": [1, 0]}), 400, "dimensions"),
        ("dense", json!({"vector": [1e39, 0, 0, 0]}), 400, "vector"),
        ("token", json!({"tokens": []}), 400, "tokens"),
        ("token", json!({"tokens": vec![[1, 0, 0, 0]; 4097]}), 413, "4096"),
    ] {
        let ops = json!([
            Filing::ranked(0).put(index),
            deletes([2], 9)[0],
            with(Filing::ranked(1).put(index), change)
        ]);
        let refused = cluster.try_write(index, json!({"ops": ops})).await.unwrap_err();
        for named in [cause, "ops[2]", "filing-1"] {
            refused.assert(status, if status == 400 { "invalid_request" } else { "too_large" }, named);
        }
    }
    let many = cluster.try_write("dense", json!({"ops": deletes(0..10_001, 1)})).await.unwrap_err();
    many.assert(413, "too_large", "10000");

    let session = cluster.load(&[]).await;
    for index in INDEXES {
        let read = cluster.read(index, json!({"ids": names(0..3), "session": session})).await;
        for held in read["documents"].as_array().unwrap() {
            assert_eq!((&held["revision"], &held["deleted_revision"]), (&Value::Null, &Value::Null));
        }
    }
}

#[tokio::test]
async fn a_bad_search_is_told_why() {
    let cluster = Cluster::start().await;
    let first = cluster.search(json!({"session": cluster.load(&ranked(0..20)).await})).await;
    for (change, status, cause) in [
        (json!({"text": null, "vector": null}), 400, "text"),
        (json!({"limt": 5}), 400, "limt"),
        (json!({"vector": [1]}), 400, "dimensions"),
        (json!({"session": "1.2"}), 400, "session"),
        (json!({"filter": {"filed": {"after": "2010"}}}), 400, "after"),
        (json!({"at": {"keyword": 1, "dense": 999_999, "token": 1}}), 400, "dense"),
        (json!({"cursor": "nonsense"}), 400, "cursor"),
        (json!({"cursor": first["cursor"], "text": "another query"}), 400, "cursor"),
        (json!({"limit": 1001}), 413, "limit"),
        (json!({"candidates": 2001}), 413, "candidates"),
        (json!({"text": "word ".repeat(1025)}), 413, "1024"),
        (json!({"tokens": vec![[1, 0, 0, 0]; 257]}), 413, "256"),
    ] {
        let refused = cluster.try_search(change).await.unwrap_err();
        refused.assert(status, if status == 400 { "invalid_request" } else { "too_large" }, cause);
    }
    cluster.post("/v1/indexes/sparse/read", json!({"ids": []})).await.unwrap_err().assert(
        404,
        "not_found",
        "sparse",
    );
}

#[tokio::test]
async fn an_option_that_a_call_would_not_read_is_refused() {
    let cluster = Cluster::start().await;
    let session = cluster.load(&ranked(0..2)).await;
    let schema = cluster.get("/openapi.json").await.unwrap();
    let paths = schema["paths"].as_object().unwrap().iter().filter(|(path, _)| path.starts_with("/v1/"));
    for (path, operations) in paths {
        let path = path.replace("{index}", "dense").replace(['{', '}'], "");
        for (method, operation) in operations.as_object().unwrap() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let in_address = Request::new(method.clone(), format!("{path}?dry_run=true"));
            let in_body = Request { method, ..Request::post(&path, &json!({"dry_run": true})) };
            let requests = [Some(in_address), operation["requestBody"].is_null().then_some(in_body)];
            for request in requests.into_iter().flatten() {
                cluster.send(request).await.unwrap_err().assert(400, "invalid_request", "dry_run");
            }
        }
    }
    assert!(cluster.get("/v1/erasures/latest").await.is_err(), "no erasure has begun");

    let document = format!("/v1/documents/filing-0?session={}", session.as_str().unwrap());
    assert_eq!(cluster.get(&document).await.unwrap()["id"], "filing-0");
    cluster.get("/readyz?probe=1").await.unwrap();
    cluster.post("/v1/erasures?", json!({})).await.unwrap();
}

#[tokio::test]
async fn a_huge_query_is_answered_or_refused_and_the_gateway_lives() {
    let cluster = Cluster::start().await;
    let session = cluster.load(&ranked(0..2)).await;
    for text in [format!("immunity 25cv{}", "1".repeat(70_000)), "(.)".repeat(80_000) + " immunity"] {
        assert_eq!(ids(&cluster.search(json!({"text": text, "session": session})).await), names(0..2));
    }
    let refused = cluster.try_search(json!({"text": "(.)".repeat(2_000_000)})).await.unwrap_err();
    refused.assert(413, "too_large", "262144 bytes");
}
