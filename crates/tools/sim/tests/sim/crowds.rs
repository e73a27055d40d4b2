//! However many replicas a partition has, and whatever befalls them together, few of them read the log.

use std::{collections::BTreeMap, sync::Arc};

use tidemark_api::{Op, Session};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_sim::{Client, Cluster, Shape, block_on, filings};
use tidemark_wire::{
    Address, Call,
    log::{FetchBatches, GetRecords},
    map::Role,
    replica::ReadLentFile,
};
use tokio::time::sleep;

use crate::support::{assert_repeats, loaded, replicas, seconds};

const CROWD: usize = 40;
/// The first three, and a few that had both their parents fail.
const FEW: usize = 6;

/// One partition under a stream of writes.
async fn busy(replicas: u16) -> (Arc<Cluster>, Client) {
    let (cluster, client) = loaded(Shape { partitions: 1, replicas, gateways: 1, ..Shape::default() }).await;
    let writer = client.clone();
    tokio::spawn(async move {
        for revision in 2.. {
            for index in Index::ALL {
                let _ = writer.write(index, vec![filings::put(index, revision % 100, revision)].into()).await;
            }
        }
    });
    (cluster, client)
}

/// For each shard, the calls of one kind that it has made and served since it started.
fn calls<C: Call>(cluster: &Cluster) -> BTreeMap<Address, (u64, u64)> {
    let count = |shard: Address| {
        let method = cluster.traffic(&shard).methods.get(&C::METHOD).copied().unwrap_or_default();
        (shard, (method.calls_made, method.calls_served))
    };
    cluster.with_role(Role::Shard).into_iter().map(count).collect()
}

/// How many shards ask the log for records or batches during `event`.
async fn log_readers(cluster: &Cluster, event: impl Future<Output = ()>) -> usize {
    let look = || [calls::<GetRecords>(cluster), calls::<FetchBatches>(cluster)];
    let before = look();
    event.await;
    let after = look();
    let has_read = |shard: &&Address| {
        before
            .iter()
            .zip(&after)
            .any(|(then, now)| now[*shard].0 > then.get(*shard).map_or(0, |calls| calls.0))
    };
    after[0].keys().filter(has_read).count()
}

async fn assert_serves(cluster: &Arc<Cluster>, client: &Client) {
    cluster.until_healthy(seconds(30)).await.unwrap();
    let query = filings::query(1);
    let answer = client.search(query.clone()).await.unwrap();
    for _ in 0..2 * CROWD {
        assert_repeats(client, &query, &answer).await;
    }
}

#[test]
fn an_election_sends_no_replica_to_the_log() {
    block_on(async {
        let (cluster, client) = busy(CROWD as u16).await;
        sleep(seconds(2)).await;
        let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
        let leader = status.indexes.keyword.leader.unwrap().into();
        let election = async {
            cluster.cut_power(&leader);
            sleep(seconds(6)).await;
        };
        assert_eq!(log_readers(&cluster, election).await, 3);
        cluster.boot(&leader);
        assert_serves(&cluster, &client).await;
    });
}

#[test]
fn replicas_that_lose_a_parent_and_those_that_return_follow_their_peers() {
    block_on(async {
        let (cluster, client) = busy(CROWD as u16).await;
        sleep(seconds(2)).await;
        let rack = &replicas(&cluster, 0).await[..5];
        let outage = async {
            rack.iter().for_each(|shard| cluster.bed.network.isolate(shard));
            rack.iter().for_each(|shard| cluster.cut_power(shard));
            sleep(seconds(15)).await;
        };
        let readers = log_readers(&cluster, outage).await;
        assert!(readers <= FEW, "{readers}");

        cluster.bed.network.heal();
        rack.iter().for_each(|shard| cluster.boot(shard));
        assert_serves(&cluster, &client).await;
        // One that has become a root fetches a few batches a second. Replaying the outage takes hundreds.
        let fetched = |shard| cluster.traffic(shard).methods.get(&FetchBatches::METHOD).copied();
        let bytes: Vec<_> =
            rack.iter().map(|shard| fetched(shard).map_or(0, |it| it.bytes_received)).collect();
        assert!(bytes.iter().all(|&bytes| bytes < 20_000), "{bytes:?}");
    });
}

#[test]
fn a_crowd_of_empty_replicas_fills_from_peers_and_from_each_other() {
    block_on(async {
        let (cluster, client) = busy(3).await;
        // All of it is still in the log, from the first commit on.
        let mut session = Session::default();
        for number in 1000..1020 {
            let put = Op::put_text(filings::id(number), Revision(1), noise(number, 400_000), None);
            session = client.write(Index::Keyword, vec![put].into()).await.unwrap().session;
        }
        assert_ne!(session, Session::default());
        sleep(seconds(6)).await;

        let crowd = Vec::from_iter((0..CROWD).map(|_| cluster.add(Role::Shard, false)));
        sleep(seconds(1)).await;
        assert_serves(&cluster, &client).await;
        let from_log = |shard| cluster.traffic(shard).methods.get(&FetchBatches::METHOD).copied();
        let from_log: u64 = crowd.iter().filter_map(from_log).map(|method| method.bytes_received).sum();
        assert!(from_log < 1 << 20, "{from_log}");
        let served = Vec::from_iter(calls::<ReadLentFile>(&cluster).into_values().map(|(_, served)| served));
        let (most, all) = (*served.iter().max().unwrap(), served.iter().sum::<u64>());
        assert!(all > 0 && most < all / 4, "{served:?}");
    });
}

/// One long word that does not compress much.
fn noise(seed: u64, bytes: usize) -> String {
    use rand::{
        SeedableRng,
        distr::{Alphanumeric, SampleString},
        rngs::StdRng,
    };
    Alphanumeric.sample_string(&mut StdRng::seed_from_u64(seed), bytes)
}
