//! A handover does not make a filing seem to be missing for less long.

use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_sim::{Shape, filings};
use tidemark_wire::map::Role;
use tokio::time::sleep;

use crate::{beyond_the_copies::force_recovery, support::*};

#[tokio::test(start_paused = true)]
async fn a_put_that_is_handed_over_is_missing_elsewhere_since_it_was_first_saved() {
    for (holder, lacking) in
        [(Index::Keyword, Index::Dense), (Index::Dense, Index::Token), (Index::Token, Index::Keyword)]
    {
        let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
        let (logs, shards) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
        let behind = [&logs[0], &shards[0]];
        behind.into_iter().for_each(|node| cluster.kill(node));
        sleep(seconds(3)).await;
        let put = async |revision| {
            client.write(holder, vec![filings::put(holder, 200, revision)].into()).await.unwrap()
        };
        let first_saved = put(1).await.commit_time;
        put(2).await;
        sleep(seconds(12)).await;
        [&logs[1], &logs[2], &shards[1]].into_iter().for_each(|node| cluster.kill(node));
        logs[1..].iter().for_each(|log| cluster.bed.disk(log).restore(&Default::default()));
        behind.into_iter().for_each(|node| cluster.boot(node));
        force_recovery(&cluster, &logs[..1]).await;
        sleep(seconds(30)).await;

        for _ in 0..2 {
            cluster.all().iter().for_each(|node| cluster.boot(node));
            sleep(seconds(15)).await;
            cluster.until_healthy(seconds(60)).await.unwrap();
            let answer = client.search(filings::query(0)).await.unwrap();
            assert_eq!(answer.stages[lacking].missing_since, Some(first_saved));
            shards.iter().for_each(|shard| cluster.cut_power(shard));
        }
    }
}
