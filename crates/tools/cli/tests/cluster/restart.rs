//! Killing every process, and starting again.

use serde_json::json;

use crate::harness::*;

#[tokio::test]
async fn everything_acknowledged_survives_killing_every_process() {
    let mut cluster = Cluster::start().await;
    for (round, index) in INDEXES.into_iter().enumerate() {
        // Better filings each round, and the best of them sealed just before the kill.
        let best = 200 - 100 * round;
        let session = cluster.load(&ranked(best..best + 100)).await;
        cluster.write(index, deletes([best], 1)).await;
        let last = cluster.search(json!({"session": session})).await;
        let unread = Filing { id: format!("last-{round}"), ..Filing::ranked(0) };
        let ack = cluster.write("keyword", json!([unread.put("keyword")])).await;

        cluster.kill_all().await;
        cluster.start_stopped().await;

        assert_eq!(ids(&cluster.search(json!({})).await), names(best + 1..best + 11));
        let read = cluster.read("keyword", json!({"ids": [unread.id], "at": ack["commit"]})).await;
        assert_eq!(
            (&read["documents"][0]["text"], &read["commit_time"]),
            (&json!(unread.text), &ack["commit_time"])
        );
        let next = cluster.write("keyword", json!([])).await;
        assert!(
            next["commit"].as_u64() > ack["commit"].as_u64()
                && next["commit_time"].as_str() >= ack["commit_time"].as_str()
        );
        assert_eq!(cluster.gateways[1].search(json!({"at": commits(&last)})).await["hits"], last["hits"]);
    }
}
