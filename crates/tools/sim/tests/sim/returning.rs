//! A replica that has been away keeps its files.

use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_sim::{Shape, block_on, filings};
use tidemark_wire::{Call, replica::LendFiles};
use tokio::time::sleep;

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
