//! Partitions that are far behind, or out of a gateway's reach.

use std::time::Duration;

use tidemark_api::{ErrorCode, HoldRequest, Op, SearchRequest, WaiverRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_sim::{Client, Shape, block_on, filings};
use tidemark_wire::map::Role;
use tokio::time::{Instant, sleep};

use crate::support::*;

fn small() -> Shape {
    Shape { voters: 1, replicas: 1, gateways: 1, ..Shape::default() }
}

async fn is_ready(client: &Client) -> bool {
    client.call(|gateway| async move { gateway.ready().await }).await.is_ok()
}

#[test]
fn searches_and_holds_work_while_one_partition_or_all_are_more_than_the_retention_behind() {
    for lagging in [1, 2] {
        block_on(async {
            let (cluster, client) = loaded(small()).await;
            for partition in 0..lagging {
                cluster.delay_applying(&replicas(&cluster, partition).await[0], Index::Token, seconds(90));
            }
            sleep(seconds(120)).await;
            let answer = client.search(filings::query(0)).await.unwrap();
            assert!((90_000..92_000).contains(&answer.staleness_ms), "{} ms", answer.staleness_ms);
            let limited = SearchRequest { max_staleness_ms: Some(2000), ..filings::query(0) };
            assert_eq!(client.search(limited).await.unwrap_err().code(), Some(ErrorCode::TooStale));

            sleep(seconds(55)).await;
            for at in [None, Some(answer.at())] {
                client
                    .place_hold(HoldRequest { ttl_seconds: 600, at, ..HoldRequest::default() })
                    .await
                    .unwrap();
            }
            sleep(seconds(120)).await;
            assert_repeats(&client, &filings::query(0), &answer).await;
        });
    }
}

#[test]
fn past_the_longest_holdback_the_slow_partition_is_named_and_the_gateway_is_not_ready() {
    block_on(async {
        let (cluster, client) = loaded(small()).await;
        let shard = &replicas(&cluster, 1).await[0];
        cluster.delay_applying(shard, Index::Token, seconds(700));
        sleep(seconds(730)).await;
        let refusal = client.search(filings::query(0)).await.unwrap_err().to_string();
        assert!(refusal.contains("partition 1 is so far behind in the token index"), "{refusal}");
        assert!(!is_ready(&client).await);
        let refusal =
            client.place_hold(HoldRequest { ttl_seconds: 600, ..HoldRequest::default() }).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::Unavailable));

        cluster.delay_applying(shard, Index::Token, seconds(0));
        sleep(seconds(20)).await;
        assert!(is_ready(&client).await);
        assert!(client.search(filings::query(0)).await.unwrap().staleness_ms < 1000);
    });
}

#[test]
fn a_bulk_delete_waits_for_shards_that_trail_and_a_single_seal_does_not() {
    block_on(async {
        let (cluster, client) = loaded(Shape { partitions: 1, ..small() }).await;
        let time_of = async |numbers: std::ops::Range<u64>| {
            let ops = Vec::from_iter(numbers.map(|number| Op::delete(filings::id(number), Revision(1))));
            let began = Instant::now();
            client.write(Index::Keyword, ops.into()).await.unwrap();
            began.elapsed()
        };
        let shard = &replicas(&cluster, 0).await[0];
        for voter in cluster.with_role(Role::Log) {
            cluster.bed.network.cut(shard, &voter);
        }
        // A call for records that was already waiting may still be answered.
        sleep(seconds(1) / 2).await;
        for first in (10_000..70_000).step_by(10_000) {
            assert!(time_of(first..first + 10_000).await < seconds(1) / 2, "a share of deletes goes at once");
        }
        let (bulk, single) = tokio::join!(time_of(70_000..75_000), time_of(0..1));
        assert!((seconds(1)..seconds(3)).contains(&bulk), "the bulk delete took {bulk:?}");
        assert!(single < seconds(1) / 2, "the seal took {single:?}");
    });
}

async fn put(client: &Client, index: Index) -> Result<(), Option<ErrorCode>> {
    write(client, index, filings::put(index, 0, 2)).await.map(drop).map_err(|failure| failure.code())
}

#[test]
fn a_gateway_that_cannot_reach_a_sound_partition_sends_writers_elsewhere() {
    block_on(async {
        let (cluster, cut_off) = loaded(Shape { gateways: 2, ..small() }).await;
        cluster.bed.network.cut(&cut_off.address, &replicas(&cluster, 1).await[0]);
        sleep(seconds(15)).await;
        assert_eq!(put(&cut_off, Index::Dense).await, Err(Some(ErrorCode::Unavailable)));
        assert_eq!(put(&cluster.clients()[1], Index::Dense).await, Ok(()));
    });
}

#[test]
fn a_gateway_that_starts_while_a_partition_is_down_throttles_puts() {
    block_on(async {
        let (cluster, client) = loaded(small()).await;
        cluster.kill(&replicas(&cluster, 1).await[0]);
        cluster.kill(&client.address);
        cluster.boot(&client.address);
        sleep(seconds(15)).await;
        assert_eq!(put(&client, Index::Dense).await, Err(Some(ErrorCode::IndexLagging)));
    });
}

#[test]
fn replicas_that_lag_in_different_indexes_show_the_lag_that_searches_have() {
    block_on(async {
        let (cluster, client) = loaded(Shape { partitions: 1, replicas: 2, ..small() }).await;
        for (shard, index) in replicas(&cluster, 0).await.iter().zip([Index::Dense, Index::Token]) {
            cluster.delay_applying(shard, index, seconds(20));
        }
        sleep(seconds(40)).await;
        let stages = client.search(filings::query(0)).await.unwrap().stages;
        let (behind, _) = stages.iter().find(|(_, stage)| stage.staleness_ms >= 20_000).unwrap();
        let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
        assert!(status.indexes[behind].lag_ms > 19_000, "{:?}", status.indexes[behind]);
        assert_eq!(put(&client, behind).await, Err(Some(ErrorCode::IndexLagging)));
    });
}

/// An open bug: at the bound on lag, puts are refused outright until the shard has ended its step.
#[test]
#[should_panic(expected = "the load stood")]
fn a_load_goes_on_at_the_pace_of_a_slow_shard() {
    // Whether it stands depends on where in a step the bound is reached.
    [8, 7, 9].map(seconds).into_iter().for_each(load_with_steps_of);
}

fn load_with_steps_of(step: Duration) {
    block_on(async {
        let (cluster, client) = loaded(Shape { partitions: 1, ..small() }).await;
        cluster.bed.speed(&replicas(&cluster, 0).await[0]).set_cpu_time(step);
        let (mut saved, mut numbers) = (vec![Instant::now()], 1000..);
        while saved[saved.len() - 1] - saved[0] < seconds(40) {
            let ops = Vec::from_iter(numbers.by_ref().take(5).map(|it| filings::put(Index::Dense, it, 1)));
            while let Err(refusal) = client.write(Index::Dense, ops.clone().into()).await {
                assert_eq!(refusal.code(), Some(ErrorCode::IndexLagging), "{refusal}");
                assert!(saved[0].elapsed() < seconds(120), "the load never went on");
                sleep(seconds(1) / 5).await;
            }
            saved.push(Instant::now());
            sleep(seconds(1) / 5).await;
        }
        let longest = saved.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
        assert!(longest < seconds(4), "the load stood for {longest:?}");
    });
}

#[test]
fn an_index_with_no_watermark_is_stale_by_an_edit_that_it_lacks_if_that_can_change_the_answer() {
    for behind in [Index::Keyword, Index::Token] {
        block_on(async {
            let (_cluster, client) = loaded(small()).await;
            for index in Index::ALL.into_iter().filter(|&index| index != behind) {
                put(&client, index).await.unwrap();
            }
            sleep(seconds(6)).await;
            let limited = SearchRequest { max_staleness_ms: Some(2000), ..filings::query(0) };
            assert_eq!(client.search(limited.clone()).await.is_ok(), behind != Index::Keyword);
            let strict = SearchRequest { same_revision: true, ..limited };
            let refusal = client.search(strict.clone()).await.unwrap_err();
            assert_eq!(refusal.code(), Some(ErrorCode::TooStale));
            assert!(refusal.to_string().contains(&filings::id(0)), "{refusal}");
            assert_eq!(
                client.missing(behind).await.unwrap().documents.len(),
                usize::from(behind == Index::Keyword)
            );
            client.search(SearchRequest { tolerate_missing: Some(1), ..strict.clone() }).await.unwrap();

            let waiver = WaiverRequest { reason: "no new content".into(), ..WaiverRequest::default() };
            client.call(move |it| async move { it.waive(behind, waiver).await }).await.unwrap();
            client.search(strict.clone()).await.unwrap();
            write(&client, Index::Dense, filings::put(Index::Dense, 1, 2)).await.unwrap();
            sleep(seconds(6)).await;
            client.search(strict.clone()).await.expect_err("a waiver covers no later edit");
            for index in [Index::Keyword, Index::Token] {
                write(&client, index, filings::put(index, 1, 2)).await.unwrap();
            }
            sleep(seconds(1)).await;
            client.search(strict).await.unwrap();
        });
    }
}
