//! The codebook trains itself through crashes, and every replica files each row under the same cell.

use std::time::Duration;

use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_api::{ErrorCode, Op, SearchRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_sim::{Cluster, Shape, filings};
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

#[tokio::test(start_paused = true)]
async fn only_dense_puts_wait_for_cells_and_they_resume_although_the_trainer_dies() {
    /// At this width, an index with no codebook may have 24,576 rows.
    const DIMS: u16 = 768;
    const BATCH: u64 = 1000;
    let shape = Shape { voters: 1, partitions: 1, gateways: 1, dense_dims: DIMS, ..Shape::default() };
    let cluster = Cluster::start(1, shape).await.unwrap();
    let client = cluster.clients().remove(0);
    let put_batch = async |first: u64| {
        let random = &mut StdRng::seed_from_u64(first);
        let mut vector = || (0..DIMS).map(|_| random.random_range(-1.0..1.0)).collect();
        let ops = (first..first + BATCH).map(|it| Op::put_vector(filings::id(it), Revision(1), vector()));
        client.write(Index::Dense, Vec::from_iter(ops).into()).await
    };
    sleep(seconds(2)).await;
    let shards = replicas(&cluster, 0).await;
    shards.iter().for_each(|shard| cluster.delay_applying(shard, Index::Dense, seconds(4)));
    sleep(seconds(15)).await;

    let (mut saved, slowed) = (0, Duration::from_millis(500));
    let is_slowed = async |first| {
        let began = Instant::now();
        put_batch(first).await.unwrap();
        began.elapsed() > slowed
    };
    while !is_slowed(saved).await {
        saved += BATCH;
        // The word takes about 100 ms to reach a gateway.
        sleep(Duration::from_millis(20)).await;
        assert!(saved < 35_000, "nothing bounds the rows that have no cell");
    }
    assert!(saved > 20_000, "{saved}");
    // In the 4 s that they may wait, five go.
    let rush = join_all((1..=12).map(|number| put_batch(saved + number * BATCH))).await;
    let refusals = Vec::from_iter(rush.into_iter().filter_map(Result::err));
    assert!((6..=8).contains(&refusals.len()), "{refusals:?}");
    for refusal in refusals {
        assert!(refusal.code() == Some(ErrorCode::IndexLagging) && refusal.to_string().contains("cells"));
    }
    let began = Instant::now();
    write(&client, Index::Dense, Op::delete(filings::id(0), Revision(1))).await.unwrap();
    write(&client, Index::Keyword, filings::put(Index::Keyword, 1, 1)).await.unwrap();
    assert!(began.elapsed() < slowed);

    cluster.kill(&shards[0]);
    sleep(seconds(60)).await;
    assert!(!is_slowed(saved + 13 * BATCH).await && !is_slowed(saved + 14 * BATCH).await);
    let request = GetCodebook { generation: Generation(1) };
    let codebook = cluster.operator.call(&shards[1], &request, Instant::now() + seconds(1)).await;
    assert!(codebook.unwrap().is_some());
}
