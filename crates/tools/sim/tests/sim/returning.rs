//! A replica that has been away keeps its files.

use std::time::Duration;

use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_log::ForLeader;
use tidemark_sim::{Shape, block_on, filings};
use tidemark_wire::{Call, log::GetSequencer, map::Role, replica::LendFiles, shard::GetProgress};
use tokio::time::{Instant, sleep};

use crate::support::{assert_repeats, loaded, replicas, seconds};

#[test]
fn a_replica_that_was_away_for_minutes_catches_up_from_the_log_and_copies_nothing() {
    block_on(async {
        let (cluster, client) =
            loaded(Shape { partitions: 1, replicas: 3, gateways: 1, ..Shape::default() }).await;
        sleep(seconds(6)).await;
        let shards = replicas(&cluster, 0).await;
        cluster.cut_power(&shards[0]);
        for revision in 2..62 {
            for index in Index::ALL {
                client.write(index, vec![filings::put(index, revision, revision)].into()).await.unwrap();
            }
            sleep(seconds(3)).await;
        }
        let status = async || client.call(|gateway| async move { gateway.status().await }).await.unwrap();
        let log = status().await.indexes.token.log.unwrap();
        assert!(log.kept_ms > 180_000 && log.archived_bytes > 0 && log.room_bytes > 0, "{log:?}");

        cluster.boot(&shards[0]);
        cluster.until_healthy(seconds(10)).await.unwrap();
        let loans = cluster.traffic(&shards[0]).methods.get(&LendFiles::METHOD).map_or(0, |it| it.calls_made);
        assert_eq!(loans, 0);
        sleep(seconds(30)).await;
        assert_eq!(status().await.indexes.token.log.unwrap().archived_bytes, 0);

        let query = filings::query(1);
        let answer = client.search(query.clone()).await.unwrap();
        shards[1..].iter().for_each(|shard| cluster.cut_power(shard));
        assert_repeats(&client, &query, &answer).await;
    });
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_of_all_log_nodes_just_after_a_trim_leaves_no_hole_in_the_archives() {
    cut_power_after_a_trim(true).await;
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_just_after_the_first_trim_that_leaves_a_replica_behind() {
    cut_power_after_a_trim(false).await;
}

async fn cut_power_after_a_trim(is_archive_in_use: bool) {
    let (cluster, _) = loaded(Shape { partitions: 1, replicas: 3, gateways: 1, ..Shape::default() }).await;
    sleep(seconds(6)).await;
    let (logs, shards) = (cluster.with_role(Role::Log), replicas(&cluster, 0).await);
    let manifest = || cluster.bed.disk(&shards[0]).snapshot().remove("store/keyword/manifest");
    let earlier = manifest();
    while manifest() == earlier {
        sleep(Duration::from_millis(10)).await;
    }
    let progress =
        cluster.operator.call(&shards[0], &GetProgress, Instant::now() + seconds(1)).await.unwrap();
    // For the map to hear of that checkpoint.
    sleep(seconds(1)).await;
    cluster.cut_power(&shards[0]);
    sleep(seconds(if is_archive_in_use { 60 } else { 0 })).await;
    let trimmed = async || {
        let request = ForLeader::of_any_log(Index::Keyword, GetSequencer { index: Index::Keyword });
        for log in &logs {
            if let Ok(status) = cluster.operator.call(log, &request, Instant::now() + seconds(1)).await {
                return status.trimmed;
            }
        }
        panic!("no voter leads");
    };
    let before = trimmed().await.max(progress.applied.keyword.commit);
    while trimmed().await <= before {
        sleep(Duration::from_millis(2)).await;
    }
    logs.iter().for_each(|log| cluster.cut_power(log));
    logs.iter().for_each(|log| cluster.boot(log));
    sleep(seconds(10)).await;

    cluster.boot(&shards[0]);
    cluster.until_healthy(seconds(20)).await.unwrap();
    let loans = cluster.traffic(&shards[0]).methods.get(&LendFiles::METHOD).map_or(0, |it| it.calls_made);
    assert_eq!(loans, 0);
}
