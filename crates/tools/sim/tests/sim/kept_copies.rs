//! A copy that no replica uses any more can be the last of what a forced recovery has lost.

use tidemark_api::WriteRequest;
use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_env::Disk;
use tidemark_sim::{Shape, filings, within};
use tidemark_wire::map::Role;
use tokio::time::sleep;

use crate::{beyond_the_copies::force_recovery, support::*};

#[tokio::test(start_paused = true)]
async fn a_retired_parent_that_returns_after_a_forced_recovery_hands_over() {
    let shape = Shape { voters: 3, spare_logs: 0, partitions: 1, gateways: 1, ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    let logs = cluster.with_role(Role::Log);
    let parents = cluster.with_role(Role::Shard);
    cluster.add_shards_for(2, true).await.unwrap();
    let children =
        Vec::from_iter(cluster.with_role(Role::Shard).into_iter().filter(|it| !parents.contains(it)));
    cluster.begin_split(2).await.unwrap();
    let has_switched = async || cluster.map().await.unwrap().partitionings().retiring().ok_or("filling");
    within(seconds(60), has_switched).await.unwrap();
    sleep(seconds(1)).await;

    // Only the parents and the log nodes that are then lost get these, which are for both children.
    children.iter().chain(&logs[..1]).for_each(|node| cluster.kill(node));
    sleep(seconds(5)).await;
    for number in 0..10 {
        delete(&client, number).await.unwrap();
        write(&client, Index::Keyword, filings::put(Index::Keyword, 200 + number, 1)).await.unwrap();
    }
    sleep(seconds(15)).await;
    parents.iter().for_each(|parent| cluster.kill(parent));
    logs[1..].iter().for_each(|log| cluster.retire(log));
    children.iter().chain(&logs[..1]).for_each(|node| cluster.boot(node));
    sleep(seconds(3)).await;
    force_recovery(&cluster, &logs[..1]).await;
    assert_eq!(cluster.until_split_ends().await.unwrap(), 2);

    let deleted_and_put = async || {
        let session = client.write(Index::Keyword, WriteRequest::default()).await.unwrap().session;
        [count_held(&client, 0..10, session).await, count_held(&client, 200..210, session).await]
    };
    assert_eq!(deleted_and_put().await, [10, 0]);
    cluster.boot(&parents[0]);
    sleep(seconds(30)).await;
    assert_eq!(deleted_and_put().await, [0, 10]);
    let folders = cluster.bed.disk(&parents[0]).list("").unwrap();
    assert!(!folders.iter().any(|it| it.starts_with("kept-")), "{folders:?}");
}
