//! An alert on a metric that does not exist never fires, and Prometheus does not complain.

use serde_json::json;

use crate::harness::*;

const ALERTS: &str = include_str!("../../../../../deploy/alerts.yml");

#[tokio::test]
async fn the_example_alerts_name_metrics_that_gateways_serve() {
    let cluster = Cluster::start().await;
    let folder = tempfile::tempdir().unwrap();
    let (place, seeds) = (folder.path().to_str().unwrap(), cluster.local.layout.seeds());
    for step in [&["backup", "create"][..], &["backup", "follow", "--once"]] {
        crate::commands::tidemark(&[step, &[place, "--join", &seeds]].concat()).await.unwrap();
    }
    cluster.search(json!({"session": cluster.load(&ranked(0..3)).await})).await;
    cluster.get("/v1/documents/unknown").await.unwrap_err();

    let words = ALERTS.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let named: Vec<_> = words.filter(|word| word.starts_with("tidemark_")).collect();
    assert!(named.len() > 10);
    for name in named {
        let is_served = async || {
            let metrics = cluster.client.metrics().await.unwrap();
            metrics.lines().any(|line| line.split(['{', ' ']).next() == Some(name)).then_some(())
        };
        eventually(&format!("{name} is served"), is_served).await;
    }
}

#[tokio::test]
async fn paging_and_replays_do_not_count_as_stale_answers() {
    let cluster = Cluster::start().await;
    let first = cluster.search(json!({"session": cluster.load(&ranked(0..20)).await})).await;
    cluster.search(json!({"cursor": first["cursor"]})).await;
    cluster.search(json!({"at": commits(&first)})).await;
    let metrics = cluster.client.metrics().await.unwrap();
    assert!(metrics.contains("tidemark_staleness_seconds_count{index=\"dense\"} 1\n"), "{metrics}");
}
