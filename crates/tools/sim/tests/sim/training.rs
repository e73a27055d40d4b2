//! The codebook trains itself through crashes, and every replica files each row under the same cell.

use tidemark_api::SearchRequest;
use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_sim::{Shape, filings};
use tidemark_vector::Generation;
use tidemark_wire::shard::GetCodebook;
use tokio::time::{Instant, sleep};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn replicas_give_the_same_bits_although_the_trainer_keeps_losing_power() {
    let (cluster, client) = loaded(Shape { voters: 1, partitions: 1, gateways: 1, ..Shape::default() }).await;
    for index in Index::ALL {
        for first in (0..20_000).step_by(5000) {
            let ops = Vec::from_iter((first..first + 5000).map(|number| filings::put(index, number, 2)));
            client.write(index, ops.into()).await.unwrap();
        }
    }
    let shards = replicas(&cluster, 0).await;
    for round in 0..12 {
        // Each answer comes from one replica, and is repeated by the other after it has replayed the log.
        let (first, second) = (&shards[round % 2], &shards[1 - round % 2]);
        let query =
            SearchRequest { text: None, tokens: None, limit: Some(50), ..filings::query(round as u64) };
        cluster.cut_power(second);
        sleep(seconds(1)).await;
        let answer = client.search(query.clone()).await.unwrap();
        cluster.boot(second);
        sleep(seconds(2)).await;
        cluster.bed.speed(first).pause();
        assert_repeats(&client, &query, &answer).await;
        cluster.bed.speed(first).resume();
    }
    for shard in &shards {
        let (request, deadline) = (GetCodebook { generation: Generation(1) }, Instant::now() + seconds(1));
        assert!(
            cluster.operator.call(shard, &request, deadline).await.unwrap().is_some(),
            "nothing was trained"
        );
    }
}
