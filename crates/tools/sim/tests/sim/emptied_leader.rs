//! A voter with an emptied disk can come to lead the map before it has joined. It must then let itself in.

use tidemark_env::disk::DiskImage;
use tidemark_sim::{Cluster, Shape};
use tidemark_wire::{
    Address,
    map::{GetVitals, Role},
};
use tokio::time::{Instant, sleep};

use crate::support::*;

async fn leader_of_map(cluster: &Cluster) -> Address {
    for log in cluster.with_role(Role::Log) {
        if cluster.operator.call(&log, &GetVitals, Instant::now() + seconds(1)).await.is_ok() {
            return log;
        }
    }
    panic!("the map has no leader");
}

#[tokio::test(start_paused = true)]
async fn an_emptied_voter_that_leads_the_map_before_it_has_joined_gets_in() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    // With no shard to pass the fence by, it catches up with Raft and stays outside.
    let (shards, emptied) = (cluster.with_role(Role::Shard), cluster.with_role(Role::Log).pop().unwrap());
    shards.iter().for_each(|shard| cluster.kill(shard));
    cluster.cut_power(&emptied);
    cluster.bed.disk(&emptied).restore(&DiskImage::default());
    cluster.boot(&emptied);
    for restarts in 0.. {
        sleep(seconds(5)).await;
        let leader = leader_of_map(&cluster).await;
        if leader == emptied {
            break;
        }
        assert!(restarts < 10, "the lead never came to the emptied voter");
        cluster.stop(&leader).await;
        cluster.boot(&leader);
    }
    assert!(cluster.check_safe_to_stop(&emptied).await.unwrap_err().to_string().contains("has not joined"));

    shards.iter().for_each(|shard| cluster.boot(shard));
    cluster.until_healthy(seconds(30)).await.unwrap();
    assert_eq!(leader_of_map(&cluster).await, emptied);
    let session = delete(&client, 0).await.unwrap();
    assert_eq!(count_held(&client, 0..2, session).await, 1);
}
