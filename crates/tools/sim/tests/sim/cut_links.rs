//! One link that is cut, between a node and a leader, stops nothing.

use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_log::ForLeader;
use tidemark_sim::{Cluster, Shape, filings, within};
use tidemark_wire::{Address, log::GetSequencer, map::Role};
use tokio::time::{Instant, sleep};

use crate::support::*;

fn sever(cluster: &Cluster, one: &Address, other: &Address) {
    cluster.bed.network.cut(one, other);
    cluster.bed.network.cut(other, one);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_is_cut_from_any_one_voter_takes_seals() {
    for voter in 0..3 {
        let (cluster, client) = loaded(Shape { partitions: 1, ..Shape::default() }).await;
        sever(&cluster, &client.address, &cluster.with_role(Role::Log)[voter]);
        for number in 0..5 {
            let session = delete(&client, number).await.unwrap();
            assert_eq!(count_held(&client, number..number + 1, session).await, 0);
            sleep(seconds(2)).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn shards_that_are_cut_from_any_one_voter_restart_and_let_the_log_be_trimmed() {
    for voter in 0..3 {
        let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
        let logs = cluster.with_role(Role::Log);
        for shard in cluster.with_role(Role::Shard) {
            sever(&cluster, &shard, &logs[voter]);
            cluster.kill(&shard);
            cluster.boot(&shard);
        }
        sleep(seconds(5)).await;
        cluster.until_healthy(seconds(20)).await.unwrap();
        assert!(!client.search(filings::query(0)).await.unwrap().hits.is_empty());

        let sealed = delete(&client, 0).await.unwrap().0.keyword;
        let request = ForLeader::of_any_log(Index::Keyword, GetSequencer { index: Index::Keyword });
        let is_trimmed = async || {
            for log in &logs {
                let status = cluster.operator.call(log, &request, Instant::now() + seconds(1)).await;
                if status.is_ok_and(|status| status.trimmed >= sealed) {
                    return Ok(());
                }
            }
            Err("the log is not trimmed")
        };
        within(seconds(90), is_trimmed).await.unwrap();
    }
}
