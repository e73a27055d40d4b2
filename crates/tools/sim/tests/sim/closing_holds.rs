//! A hold outlasts a closure, so none may be placed on a commit from one, even for a moment: its gateway could die then.

use std::time::Duration;

use serde_json::{from_value, json};
use tidemark_api::{ErrorCode, HoldRequest, SealImport, SealQuery};
use tidemark_check::Gateway;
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
