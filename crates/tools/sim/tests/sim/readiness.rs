//! A gateway says that it is ready only while searches work.

use tidemark_check::Gateway;
use tidemark_sim::{Shape, filings, within};
use tidemark_wire::map::Role;
use tokio::time::sleep;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_gateway_is_not_ready_while_a_partition_is_cut_off_from_the_log() {
    let (cluster, client) = loaded(Shape { gateways: 1, ..Shape::default() }).await;
    let ready = async || client.call(|gateway| async move { gateway.ready().await }).await;
    let mut outcomes = Vec::new();
    for shard in replicas(&cluster, 1).await {
        cluster.with_role(Role::Log).iter().for_each(|log| cluster.bed.network.cut(&shard, log));
        sleep(seconds(8)).await;
        outcomes.push((ready().await.is_ok(), client.search(filings::query(0)).await.is_ok()));
    }
    assert_eq!(outcomes, [(true, true), (false, false)]);
    cluster.bed.network.heal();
    within(seconds(20), ready).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_gateway_is_not_ready_from_the_first_search_that_fails() {
    for cut_from in [Role::Log, Role::Gateway] {
        let (cluster, client) = loaded(Shape { gateways: 1, ..Shape::default() }).await;
        for shard in replicas(&cluster, 1).await {
            cluster.with_role(cut_from).iter().for_each(|node| cluster.bed.network.cut(&shard, node));
        }
        sleep(seconds(1) / 2).await;
        let ready = client.call(|gateway| async move { gateway.ready().await });
        let (ready, search) = tokio::join!(ready, client.search(filings::query(0)));
        assert!(search.is_err() && ready.is_err(), "{ready:?} with shards cut from each {cut_from} node");
    }
}
