//! One index falls behind the others.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tidemark_wire::map::{Role, Settings};
use tokio::time::sleep;

use crate::harness::*;

/// Restarts these shards so that they apply the token index's commits late, or on time again.
async fn delay_tokens(cluster: &mut Cluster, shards: &[String], delay: &str) {
    for name in shards {
        let node = cluster.node(name);
        node.stop().await;
        node.arguments.push(format!("--apply-delay=token={delay}"));
    }
    cluster.start_stopped().await;
}

fn all_shards(cluster: &Cluster) -> Vec<String> {
    let shards = cluster.local.nodes.iter().filter(|node| node.plan.role == Role::Shard);
    shards.map(|node| node.plan.name.clone()).collect()
}

#[tokio::test]
async fn a_delete_seals_at_once_although_its_index_applies_a_minute_late() {
    let mut cluster = Cluster::start_with(Settings { retention_ms: 600_000, ..SETTINGS }, |_| {}).await;
    let session = cluster.load(&ranked(0..1100)).await;
    let first = cluster.search(json!({"session": session, "candidates": 1050})).await;
    let hold = cluster
        .post("/v1/holds", json!({"ttl_seconds": 3600, "label": "cited", "at": commits(&first)}))
        .await
        .unwrap();
    let shards = all_shards(&cluster);
    delay_tokens(&mut cluster, &shards, "60s").await;

    for sealed in [0..11, 11..1000] {
        let ack = cluster.write("token", deletes(sealed.clone(), 1)).await;
        let (next, last) = (names(sealed.end..sealed.end + 10), name(sealed.end - 1));
        for gateway in &cluster.gateways {
            let answer = gateway.search(json!({})).await;
            let token = &answer["stages"]["token"];
            assert!(
                token["commit"].as_u64() < ack["commit"].as_u64()
                    && token["deletes_through"].as_u64() >= ack["commit"].as_u64()
            );
            assert!(answer["staleness_ms"].as_u64().unwrap() >= 59_000, "{answer}");
            assert_eq!(ids(&answer), next);
            assert_eq!(ids(&gateway.search(json!({"at": hold["at"]})).await), next);
            let page = gateway.search(json!({"cursor": first["cursor"], "candidates": 1050})).await;
            assert_eq!(ids(&page)[0], next[0]);
            assert_eq!(gateway.get(&format!("/v1/documents/{last}")).await.unwrap_err().status, 404);
            assert_eq!(
                gateway.read("keyword", json!({"ids": [last]})).await["documents"][0]["text"],
                Value::Null
            );
        }
    }

    let session = cluster.load_into(&["keyword", "dense"], &ranked([2000])).await;
    assert!(
        cluster.search(json!({"session": session})).await["stages"]["token"]["missing_since"].is_string()
    );
    assert_eq!(cluster.get("/v1/indexes/token/missing").await.unwrap()["documents"][0]["id"], name(2000));
    cluster.write("token", deletes([2000], 1)).await;
    assert_eq!(cluster.gateways[1].get("/v1/indexes/token/missing").await.unwrap()["documents"], json!([]));
}

#[tokio::test]
async fn only_the_lagging_index_is_throttled_and_never_its_deletes() {
    let mut cluster = Cluster::start_with(Settings { lag_bound_ms: 4000, ..SETTINGS }, |_| {}).await;
    let lagging = cluster.replicas(1).await;
    delay_tokens(&mut cluster, &lagging, "8s").await;
    let put = json!({"ops": [Filing::ranked(0).put("token")]});
    cluster.try_write("token", put.clone()).await.unwrap_err().assert(429, "index_lagging", "token");
    cluster.write("token", deletes([1], 1)).await;
    cluster.load_into(&["keyword", "dense"], &ranked([0])).await;

    let status = cluster.get("/v1/status").await.unwrap();
    assert_eq!(INDEXES.map(|index| status["indexes"][index]["throttled"] == true), [false, false, true]);
    assert!(status["indexes"]["token"]["partition_lag_ms"][1].as_u64().unwrap() > 7000, "{status}");
    let limited = json!({"max_staleness_ms": 5000, "timeout_ms": 2000});
    cluster.try_search(limited.clone()).await.unwrap_err().assert(503, "too_stale", "token");

    // One sound replica is enough: the sick one holds back neither writers nor searches.
    delay_tokens(&mut cluster, &lagging[..1], "0s").await;
    let ack =
        eventually("puts are taken again", async || cluster.try_write("token", put.clone()).await.ok()).await;
    for _ in 0..20 {
        let answer = cluster.search(json!({"session": ack["session"], "max_staleness_ms": 5000})).await;
        assert_eq!(ids(&answer), names([0]));
    }
}

#[tokio::test]
async fn an_idle_index_does_not_look_stale() {
    let cluster = Cluster::start().await;
    let first = cluster.search(json!({"session": cluster.load(&ranked(0..3)).await})).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(cluster.search(json!({"max_staleness_ms": 2000})).await["hits"], first["hits"]);
}

#[tokio::test]
async fn a_fleet_without_watermarks_is_seen_to_lag_by_what_it_has_not_delivered() {
    let cluster = Cluster::start().await;
    cluster.load_into(&["keyword", "dense"], &ranked([0])).await;
    let since = Instant::now();
    while since.elapsed() < Duration::from_secs(3) {
        cluster.load(&ranked(1..3)).await;
    }
    let true_lag = since.elapsed().as_millis() as u64;
    let answer = cluster.search(json!({"session": cluster.load(&[]).await})).await;
    assert!(answer["stages"]["token"]["staleness_ms"].as_u64().unwrap() >= true_lag, "{answer}");
    let refused =
        cluster.try_search(json!({"max_staleness_ms": 2000, "timeout_ms": 2000})).await.unwrap_err();
    refused.assert(503, "too_stale", "token");
}

#[tokio::test]
async fn the_status_names_a_lagging_shard_and_a_slow_search_is_logged_without_its_query() {
    let mut cluster = Cluster::start().await;
    cluster.load(&ranked(0..3)).await;
    let late = cluster.replicas(0).await;
    delay_tokens(&mut cluster, &late, "3s").await;
    let session = cluster.load(&ranked(3..9)).await;
    let search = json!({"text": "whistleblower", "session": session, "timeout_ms": 1000});
    cluster.try_search(search).await.unwrap_err();

    let status = cluster.get("/v1/status").await.unwrap();
    let metrics = cluster.client.metrics().await.unwrap();
    for node in status["nodes"].as_array().unwrap() {
        let is_shard = node["role"] == "shard";
        assert_eq!([node["queue_wait_ms"].is_u64(), node["lag_ms"].is_u64()], [is_shard; 2], "{node}");
        assert_eq!(node["delay_ms"].as_f64() > Some(0.0), is_shard, "{node}");
        assert!(node["partition"] != 0 || node["lag_ms"].as_u64() > Some(500), "{node}");
        for name in ["node_lag_seconds", "node_queue_wait_seconds", "node_delay_seconds"] {
            assert_eq!(metrics.contains(&format!("tidemark_{name}{{node={}}}", node["address"])), is_shard);
        }
    }
    let log = crate::seals::audit_log(&cluster);
    let event = log.lines().find(|line| line.contains("slow_search")).expect("the search is logged");
    assert!(event.contains("key=") && event.contains("text_bytes=13"), "{event}");
    assert!(!log.contains("whistleblower"));
}
