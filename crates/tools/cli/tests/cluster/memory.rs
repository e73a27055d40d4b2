//! A rush of large answers waits or is refused. It does not fill the nodes' memory.

use futures::future::join_all;

use crate::harness::*;

#[tokio::test]
async fn a_rush_for_one_large_filing_does_not_fill_its_replicas() {
    const TEXT_BYTES: usize = 4 << 20;
    const READERS: usize = 400;
    let cluster = Cluster::start().await;
    let filing = Filing { text: " ".repeat(TEXT_BYTES), ..Filing::ranked(0) };
    let session = cluster.load(&[filing]).await;
    let path = format!("/v1/documents/{}?session={}", name(0), session.as_str().unwrap());
    let read = async || cluster.get(&path).await.map(|found| found["text"].as_str().unwrap().len());
    for answer in join_all((0..READERS).map(|_| read())).await {
        match answer {
            Ok(bytes) => assert_eq!(bytes, TEXT_BYTES),
            Err(refused) => assert!([429, 503].contains(&refused.status), "{refused:?}"),
        }
    }
    // An idle node keeps what it has freed, so this shows the peak.
    let usage = cluster.get("/v1/usage").await.unwrap();
    for node in usage["nodes"].as_array().unwrap().iter().filter(|node| node["role"] == "shard") {
        assert!(node["anonymous_bytes"].as_u64().unwrap() < (READERS * TEXT_BYTES / 4) as u64, "{node}");
    }
    assert_eq!(read().await.unwrap(), TEXT_BYTES);
}
