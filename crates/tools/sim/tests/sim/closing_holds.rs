//! Closing a cluster for imported seals, while other gateways place holds and save puts.

use std::time::Duration;

use serde_json::{from_value, json};
use tidemark_api::{ErrorCode, HoldRequest, SealImport, SealQuery};
use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_gateway::keys::Key;
use tidemark_sim::{Cluster, Shape, filings};
use tokio::time::sleep;

use crate::support::*;

fn shape() -> Shape {
    Shape { partitions: 1, replicas: 1, gateways: 2, ..Shape::default() }
}

/// Importing it closes an empty cluster.
async fn a_lifted_rule() -> SealImport {
    let cluster = Cluster::start(1, shape()).await.unwrap();
    let rule = from_value(json!({"filter": {"docket": "sealed"}})).unwrap();
    let client = cluster.clients().remove(0);
    let export = client.call(|gateway| async move {
        let added = gateway.add_seal_rule(rule).await?;
        gateway.lift_seal_rule(&added.rule.id).await?;
        let standing = gateway.export_seals(SealQuery { cursor: None }).await?;
        gateway.export_seals(SealQuery { cursor: standing.cursor }).await
    });
    let past_seals = export.await.unwrap().past_seals;
    assert_eq!(past_seals.len(), 1);
    cluster.all().iter().for_each(|node| cluster.kill(node));
    SealImport { seals: Vec::new(), past_seals }
}

/// A hold outlasts a closure, so none may be placed on a commit from one, even for a moment: its gateway could die then.
#[tokio::test(start_paused = true)]
async fn a_hold_that_waits_while_the_cluster_closes_is_never_placed() {
    let seals = a_lifted_rule().await;
    let cluster = Cluster::start(2, shape()).await.unwrap();
    let [analyst, admin] = &cluster.clients()[..] else { unreachable!() };
    let shard = &replicas(&cluster, 0).await[0];
    cluster.bed.network.cut(&analyst.address, shard);
    sleep(seconds(3)).await;

    let place = analyst.place_hold(HoldRequest { ttl_seconds: 600, ..HoldRequest::default() });
    let close_and_watch = async {
        sleep(Duration::from_millis(100)).await;
        admin.call(|gateway| async move { gateway.import_seals(seals).await }).await.unwrap();
        let closed = admin.search(filings::query(0)).await.unwrap_err();
        assert_eq!(closed.code(), Some(ErrorCode::Unavailable));
        sleep(Duration::from_millis(500)).await;
        cluster.bed.network.mend(&analyst.address, shard);
        loop {
            let list = admin.call(|gateway| async move { gateway.holds(&Key::local()).await }).await;
            assert_eq!(Vec::from_iter(list.unwrap().holds.iter().map(|hold| hold.at)), []);
            sleep(Duration::from_millis(1)).await;
        }
    };
    let placed = tokio::select! {
        placed = place => placed,
        never = close_and_watch => never,
    };
    let refusal = placed.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::Unavailable));
    assert!(refusal.to_string().contains("closed while the hold was being placed"), "{refusal}");
}

/// A late writer's first batch falls before, among and after the steps of another gateway's first import.
#[tokio::test(start_paused = true)]
async fn a_replay_closes_the_cluster_however_it_falls_among_an_imports_steps() {
    let seals = a_lifted_rule().await;
    let mut left_open = Vec::new();
    for step in 0..32 {
        let (cluster, writer) = loaded(Shape { voters: 1, ..shape() }).await;
        let admin = cluster.clients().remove(1);
        let put = json!({"op": "put", "id": filings::id(0), "revision": 2, "text": "x", "fields": {"docket": "sealed"}});
        let late = |ops| json!({"ops": ops, "writer": "late", "complete_through": "2001-01-01T00:00:00Z"});
        let batches = match step % 2 {
            0 => vec![late(json!([put]))],
            _ => vec![late(json!([])), json!({"ops": [put]})],
        };
        let replay = async {
            sleep(Duration::from_millis(3 * step)).await;
            for batch in batches {
                writer.write(Index::Keyword, from_value(batch).unwrap()).await.unwrap();
            }
        };
        let import = async {
            sleep(Duration::from_millis(30)).await;
            let seals = seals.clone();
            admin.call(|gateway| async move { gateway.import_seals(seals).await }).await.unwrap();
        };
        tokio::join!(replay, import);
        if !admin.search(filings::query(0)).await.is_err_and(|it| it.to_string().contains("caught up")) {
            left_open.push(step);
        }
        cluster.all().iter().for_each(|node| cluster.kill(node));
    }
    assert_eq!(left_open, [0; 0]);
}
