//! An emptied shard copies from both its peers at once.

use std::{ops::Range, sync::Arc, time::Duration};

use tidemark_api::{ErasurePhase, Op, SearchRequest, Wait, WriteRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_env::disk::DiskImage;
use tidemark_sim::{Client, Cluster, Secret, Shape, block_on, filings, within};
use tidemark_wire::{Address, Call, replica::ReadLentFile};
use tokio::time::sleep;

use crate::support::*;

const ALL: Range<u64> = 0..3000;
const DELETED: Range<u64> = 0..200;
const SECRET: Secret = Secret(5001);

async fn write_to_all(client: &Client, ops: impl Fn(Index) -> Vec<Op>) {
    for index in Index::ALL {
        client
            .write(index, WriteRequest { wait: Some(Wait::Searchable), ..ops(index).into() })
            .await
            .unwrap();
    }
}

/// Three replicas that have cooled some tombstones, and a log that has let go of the deletes.
async fn aged() -> (Arc<Cluster>, Client, Vec<Address>) {
    let shape = Shape { partitions: 1, replicas: 3, gateways: 1, retention: seconds(20), ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    write_to_all(&client, |index| ALL.map(|number| filings::put(index, number, 1)).collect()).await;
    write_to_all(&client, |index| vec![SECRET.put(index)]).await;
    write_to_all(&client, |_| DELETED.map(|number| Op::delete(filings::id(number), Revision(1))).collect())
        .await;
    sleep(seconds(90)).await;
    let shards = replicas(&cluster, 0).await;
    assert!(cluster.bed.disk(&shards[1]).snapshot().keys().any(|path| path.ends_with(".tombstones")));
    (cluster, client, shards)
}

fn empty(cluster: &Arc<Cluster>, shard: &Address) {
    cluster.cut_power(shard);
    cluster.bed.disk(shard).restore(&DiskImage::default());
    cluster.boot(shard);
}

fn lent_bytes(cluster: &Cluster, shard: &Address) -> u64 {
    cluster.traffic(shard).methods.get(&ReadLentFile::METHOD).map_or(0, |it| it.bytes_sent)
}

/// Empties the first shard, whose link then takes some seconds over the copy, and waits until both peers are sending.
async fn begin_slow_copy(cluster: &Arc<Cluster>, shards: &[Address]) {
    cluster.bed.network.set_bandwidth(&shards[0], Some(600_000));
    empty(cluster, &shards[0]);
    for _ in 0..3000 {
        if shards[1..].iter().all(|shard| lent_bytes(cluster, shard) > 0) {
            return;
        }
        sleep(Duration::from_millis(10)).await;
    }
    panic!("it does not copy from both");
}

/// The first shard alone answers as the three do, and has none of the deleted filings.
async fn assert_serves_alone(cluster: &Arc<Cluster>, client: &Client, shards: &[Address]) {
    let query = SearchRequest { limit: Some(100), ..filings::query(1) };
    let answer = client.search(query.clone()).await.unwrap();
    sleep(seconds(1)).await;
    shards[1..].iter().for_each(|shard| cluster.cut_power(shard));
    sleep(seconds(2)).await;
    assert_repeats(client, &query, &answer).await;
    assert_eq!(count_held(client, 0..500, answer.session).await, 500 - DELETED.count());
}

#[test]
fn each_peer_sends_a_good_part() {
    block_on(async {
        let (cluster, client, shards) = aged().await;
        empty(&cluster, &shards[0]);
        sleep(seconds(5)).await;
        cluster.until_healthy(seconds(30)).await.unwrap();
        let sent = Vec::from_iter(shards[1..].iter().map(|shard| lent_bytes(&cluster, shard)));
        let stored: usize = cluster.bed.disk(&shards[0]).snapshot().values().map(|file| file.len()).sum();
        let is_part = |&sent: &u64| (stored / 4..stored * 3 / 4).contains(&(sent as usize));
        assert!(sent.iter().all(is_part), "{sent:?} of {stored}");
        assert_serves_alone(&cluster, &client, &shards).await;
    });
}

#[test]
fn the_other_peer_sends_the_rest_when_one_dies_or_hangs() {
    for (lost, hangs) in [(1, false), (2, false), (1, true)] {
        block_on(async {
            let (cluster, client, shards) = aged().await;
            begin_slow_copy(&cluster, &shards).await;
            match hangs {
                true => cluster.bed.speed(&shards[lost]).pause(),
                false => cluster.cut_power(&shards[lost]),
            }
            within(seconds(90), async || cluster.is_ready(&shards[0]).then_some(()).ok_or(())).await.unwrap();
            assert_serves_alone(&cluster, &client, &shards).await;
        });
    }
}

#[test]
fn a_filing_that_is_sealed_and_erased_during_the_copy_is_gone_from_it() {
    block_on(async {
        let (cluster, client, shards) = aged().await;
        begin_slow_copy(&cluster, &shards).await;
        write(&client, Index::Keyword, Op::delete(SECRET.id(), Revision(1))).await.unwrap();
        client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
        let has_finished = async || {
            let erasure = client.call(|gateway| async move { gateway.erasure().await }).await.unwrap();
            (erasure.phase == ErasurePhase::Finished).then_some(()).ok_or(erasure)
        };
        within(seconds(200), has_finished).await.unwrap();
        cluster.until_healthy(seconds(60)).await.unwrap();
        assert_eq!(SECRET.traces(&cluster.bed.disk(&shards[0]).snapshot()), Vec::<String>::new());
        assert_serves_alone(&cluster, &client, &shards).await;
    });
}

#[test]
fn a_power_cut_at_any_moment_of_the_copy_leaves_no_half_store() {
    block_on(async {
        let (cluster, client, shards) = aged().await;
        for steps in (10..150).step_by(12) {
            empty(&cluster, &shards[0]);
            cluster.bed.disk(&shards[0]).fail_after(steps);
            sleep(seconds(4)).await;
            cluster.cut_power(&shards[0]);
            cluster.boot(&shards[0]);
            sleep(seconds(3)).await;
            cluster.until_healthy(seconds(60)).await.unwrap();
        }
        assert_serves_alone(&cluster, &client, &shards).await;
    });
}
