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
    let watermark = json!({"ops": [], "writer": "w", "complete_through": "2020-01-01T00:00:00.000Z"});
    cluster.try_write("dense", watermark).await.unwrap();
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

#[tokio::test]
async fn status_and_metrics_name_each_node_writer_and_key() {
    let mut cluster = Cluster::start().await;
    let late =
        json!({"ops": [], "writer": "the \"night\" shift", "complete_through": "2020-01-01T00:00:00.000Z"});
    cluster.try_write("dense", late).await.unwrap();
    cluster.search(json!({})).await;
    let status = eventually("every node has told of its disk", async || {
        let status = cluster.client.status().await.unwrap();
        status.nodes.iter().all(|node| node.disk_free_bytes.is_some()).then_some(status)
    })
    .await;
    assert!(
        status
            .nodes
            .iter()
            .all(|node| node.disk_free_bytes < node.disk_total_bytes && node.warnings.is_some())
    );
    let shown = crate::commands::tidemark(&["status", "--url", &cluster.url]).await.unwrap();
    assert!(shown.contains("The writer the \"night\" shift of the dense index is"), "{shown}");

    let victim = cluster.replicas(0).await.remove(0);
    cluster.node(&victim).kill().await;
    let down = format!("tidemark_node_up{{node=\"{}\"}} 0", cluster.node(&victim).plan.address);
    let names_it = async || Some(cluster.client.metrics().await.unwrap()).filter(|text| text.contains(&down));
    let metrics = eventually("the metrics name the node that is down", names_it).await;
    for line in [
        r#"tidemark_writer_timestamp_seconds{index="dense",writer="the \"night\" shift"} 1577836800"#,
        r#"tidemark_key_requests_total{key="local"}"#,
        r#"tidemark_key_search_seconds_total{key="local"}"#,
    ] {
        assert!(metrics.contains(line), "{line} is not in {metrics}");
    }
}

#[tokio::test]
async fn status_says_whether_the_load_would_survive_a_loss() {
    let mut cluster = Cluster::start().await;
    cluster.search(json!({"session": cluster.load(&ranked(0..20)).await})).await;
    let headroom = async |cluster: &Cluster| cluster.client.status().await.unwrap().headroom;
    let before = eventually("the nodes have told of their cores", async || headroom(&cluster).await).await;
    assert!(before.shard.load.is_some() && before.zone.is_none(), "{before:?}");
    cluster.node("shard-1").kill().await;
    let last_copy = async || headroom(&cluster).await.filter(|it| it.shard.load.is_none());
    let after = eventually("a partition has one copy", last_copy).await;
    let shown = crate::commands::tidemark(&["status", "--url", &cluster.url]).await.unwrap();
    let line = format!("It would not survive the loss of shard {}, which would leave", after.shard.lost);
    assert!(!after.shard.survives && shown.contains(&line), "{shown}");
}
