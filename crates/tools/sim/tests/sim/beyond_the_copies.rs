//! With more lost than the copies cover, the cluster refuses and says why.

use std::{sync::Arc, time::Duration};

use tidemark_api::{ErrorCode, Op, OpenRequest, ReceiptRequest, SearchRequest};
use tidemark_check::{Failure, Gateway};
use tidemark_core::{Index, Revision};
use tidemark_env::disk::DiskImage;
use tidemark_gateway::Caller;
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_wire::{Address, map::Role};
use tokio::time::{Instant, sleep};

use crate::support::*;

fn swap_disks(cluster: &Arc<Cluster>, nodes: &[Address], images: &[DiskImage]) {
    nodes.iter().for_each(|node| cluster.cut_power(node));
    for (node, image) in nodes.iter().zip(images) {
        cluster.bed.disk(node).restore(image);
        cluster.boot(node);
    }
}

/// Also opens the cluster.
pub async fn force_recovery(cluster: &Arc<Cluster>, survivors: &[Address]) {
    cluster.force_recovery(survivors).await.unwrap();
    open_past_down_shards(cluster, &cluster.clients().remove(0)).await;
}

/// A gateway refuses while a shard is down. Tests of a late witness go past that, as if the surviving map did not list it.
pub async fn open_past_down_shards(cluster: &Cluster, client: &Client) {
    within(seconds(20), async || try_opening_past_down_shards(cluster, client).await).await.unwrap();
}

pub async fn try_opening_past_down_shards(cluster: &Cluster, client: &Client) -> Result<(), ()> {
    let status = client.call(|gateway| async move { gateway.status().await }).await.map_err(drop)?;
    let since = status.closed.and_then(|closed| closed.since).ok_or(())?;
    match client.call(|gateway| async move { gateway.open(OpenRequest { since }).await }).await {
        Err(refusal) if refusal.to_string().contains("these shards are down") => {
            let refusal = refusal.to_string();
            let is_running = |shard: &Address| cluster.all().contains(shard) && cluster.is_running(shard);
            let is_named_and_down =
                |shard: &Address| refusal.contains(&shard.to_string()) && !is_running(shard);
            // Only the map still has the shards that were retired.
            let map = cluster.map().await.map_err(drop)?;
            map.with_role(Role::Shard)
                .any(|shard| is_named_and_down(&shard.address))
                .then_some(())
                .ok_or(())?;
            let (_sender, map) = tokio::sync::watch::channel(Arc::new(map));
            let log =
                tidemark_log::LogClient::new(cluster.bed.env("recovery:1"), cluster.operator.clone(), map);
            log.open(since, Instant::now() + seconds(10)).await.map_err(drop)
        }
        outcome => outcome.map_err(drop),
    }
}

pub async fn open(client: &Client) {
    let open = async || {
        let status = client.call(|gateway| async move { gateway.status().await }).await.map_err(drop)?;
        let since = status.closed.and_then(|closed| closed.since).ok_or(())?;
        client.call(|gateway| async move { gateway.open(OpenRequest { since }).await }).await.map_err(drop)
    };
    within(seconds(20), open).await.unwrap();
}

#[track_caller]
fn assert_unavailable<T: std::fmt::Debug>(outcome: Result<T, Failure>, cause: &str) {
    let failure = outcome.unwrap_err();
    assert_eq!(failure.code(), Some(ErrorCode::Unavailable), "{failure}");
    assert!(failure.to_string().contains(cause), "{failure}");
}

#[tokio::test(start_paused = true)]
async fn with_two_of_three_log_disks_lost_nothing_is_answered_until_a_recovery_is_forced() {
    let (cluster, client) = loaded(Shape { gateways: 1, ..Shape::default() }).await;
    let session = delete(&client, 0).await.unwrap();
    sleep(seconds(1)).await;
    let logs = cluster.with_role(Role::Log);
    swap_disks(&cluster, &logs[1..], &[DiskImage::default(), DiskImage::default()]);
    sleep(seconds(10)).await;
    assert_unavailable(client.search(filings::query(0)).await, "no majority");
    assert_unavailable(delete(&client, 1).await, "the log");

    logs[1..].iter().for_each(|log| cluster.kill(log));
    force_recovery(&cluster, &logs[..1]).await;
    within(seconds(20), async || client.search(filings::query(0)).await).await.unwrap();
    assert_eq!(count_held(&client, FILINGS, session).await, FILINGS.count() - 1);
    within(seconds(20), async || write(&client, Index::Keyword, filings::put(Index::Keyword, 0, 2)).await)
        .await
        .unwrap();

    // The others return as spares and get their votes back, so that the survivor may fail in its turn.
    logs[1..].iter().for_each(|log| cluster.boot(log));
    sleep(seconds(10)).await;
    cluster.until_healthy(seconds(20)).await.unwrap();
    cluster.kill(&logs[0]);
    let session = within(seconds(20), async || delete(&client, 2).await).await.unwrap();
    assert_eq!(count_held(&client, FILINGS, session).await, FILINGS.count() - 1);
}

async fn put_everywhere(client: &Client, numbers: &[u64], revision: u64) {
    for index in Index::ALL {
        let ops = Vec::from_iter(numbers.iter().map(|&number| filings::put(index, number, revision)));
        within(seconds(20), async || client.write(index, ops.clone().into()).await).await.unwrap();
    }
    sleep(seconds(1)).await;
}

/// When the operator begins to adopt. Until then the lost voters' log may still run, for all that a gateway knows which has
/// slept through the recovery, so it must not follow the forced one.
#[derive(Clone, Copy, PartialEq)]
enum Word {
    BeforeWaking,
    AfterWaking,
}

async fn assert_refuses_all(sleeper: &Client, receipt: &str) {
    // By then the gateway has called every log node.
    let end = Instant::now() + seconds(6);
    while Instant::now() < end {
        let request = ReceiptRequest { receipt: receipt.into() };
        let (opened, found, saved) = tokio::join!(
            sleeper.call(|gateway| async move { gateway.open_receipt(&Caller::local(), request).await }),
            sleeper.search(filings::query(0)),
            delete(sleeper, 2),
        );
        for refusal in [opened.unwrap_err(), found.unwrap_err(), saved.unwrap_err()] {
            assert_eq!(refusal.code(), Some(ErrorCode::Unavailable), "{refusal}");
        }
        sleep(Duration::from_millis(200)).await;
    }
}

/// A receipt for every filing, and their ids in its order.
async fn cite_all(client: &Client) -> (String, Vec<String>) {
    let request = SearchRequest { receipt: true, limit: Some(200), ..filings::query(0) };
    let answer = within(seconds(20), async || client.search(request.clone()).await).await.unwrap();
    (answer.receipt.unwrap(), answer.hits.into_iter().map(|hit| hit.id).collect())
}

async fn assert_withholds(client: &Client, (receipt, ids): &(String, Vec<String>), numbers: &[u64]) {
    let open = async || {
        let request = ReceiptRequest { receipt: receipt.clone() };
        client.call(|gateway| async move { gateway.open_receipt(&Caller::local(), request).await }).await
    };
    let ranks = within(seconds(20), open).await.unwrap().withheld;
    let mut withheld = Vec::from_iter(ranks.into_iter().map(|rank| ids[rank as usize - 1].clone()));
    withheld.sort();
    assert_eq!(withheld, Vec::from_iter(numbers.iter().copied().map(filings::id)));
}

#[tokio::test(start_paused = true)]
async fn after_a_forced_recovery_a_receipt_withholds_what_may_have_been_sealed_and_no_more() {
    for word in [Word::BeforeWaking, Word::AfterWaking] {
        open_receipts_after_a_recovery(word).await;
    }
}

async fn open_receipts_after_a_recovery(word: Word) {
    let (cluster, client) = loaded(Shape { gateways: 2, ..Shape::default() }).await;
    let early = cite_all(&client).await;
    // This gateway has the ring, and sleeps through all that is lost.
    let sleeper = cluster.clients().remove(1);
    assert_withholds(&sleeper, &early, &[]).await;
    cluster.bed.speed(&sleeper.address).pause();
    put_everywhere(&client, &[0], 2).await;
    let logs = cluster.with_role(Role::Log);
    let kept = [vec![logs[0].clone(), client.address.clone()], cluster.with_role(Role::Shard)].concat();
    let old_disks = Vec::from_iter(kept.iter().map(|node| cluster.bed.disk(node).snapshot()));
    sleep(seconds(1)).await;

    put_everywhere(&client, &[1, 100], 2).await;
    let late = cite_all(&client).await;
    for number in [1, 100] {
        write(&client, Index::Keyword, Op::delete(filings::id(number), Revision(2))).await.unwrap();
    }
    logs[1..].iter().for_each(|log| cluster.retire(log));
    swap_disks(&cluster, &kept, &old_disks);
    cluster.force_recovery_alone(&logs[..1]).await.unwrap();
    open(&client).await;
    if word == Word::BeforeWaking {
        cluster.keep_adopting(&logs[..1]);
    }
    // The source has only the redaction of one filing, and nothing of the other.
    put_everywhere(&client, &[1], 3).await;
    cluster.bed.speed(&sleeper.address).resume();
    let after = cite_all(&client).await;
    put_everywhere(&client, &[1], 4).await;
    let assert_receipts = async |client| {
        assert_withholds(client, &late, &[1, 100]).await;
        assert_withholds(client, &early, &[]).await;
        assert_withholds(client, &after, &[]).await;
    };
    assert_receipts(&client).await;
    if word == Word::AfterWaking {
        assert_refuses_all(&sleeper, &late.0).await;
        cluster.keep_adopting(&logs[..1]);
    }
    assert_receipts(&sleeper).await;
}

#[tokio::test(start_paused = true)]
async fn a_search_that_sleeps_through_a_forced_recovery_gives_no_receipt_for_a_lost_seal() {
    let cases = [Word::BeforeWaking, Word::AfterWaking].map(|word| [0, 4, 6, 8].map(|ms| (word, ms)));
    for (word, pause_after_ms) in cases.concat() {
        let (cluster, client) = loaded(Shape { gateways: 2, ..Shape::default() }).await;
        let sleeper = cluster.clients().remove(1);
        let (receipt, _) = cite_all(&sleeper).await;
        let logs = cluster.with_role(Role::Log);
        let kept = [vec![logs[0].clone(), client.address.clone()], cluster.with_role(Role::Shard)].concat();
        let old_disks = Vec::from_iter(kept.iter().map(|node| cluster.bed.disk(node).snapshot()));
        put_everywhere(&client, &[100], 2).await;

        let request =
            SearchRequest { receipt: true, limit: Some(200), timeout_ms: Some(60_000), ..filings::query(0) };
        let (answer, ()) = tokio::join!(sleeper.search(request), async {
            sleep(Duration::from_millis(pause_after_ms)).await;
            cluster.bed.speed(&sleeper.address).pause();
            write(&client, Index::Keyword, Op::delete(filings::id(100), Revision(2))).await.unwrap();
            logs[1..].iter().for_each(|log| cluster.retire(log));
            swap_disks(&cluster, &kept, &old_disks);
            cluster.force_recovery_alone(&logs[..1]).await.unwrap();
            open(&client).await;
            if word == Word::BeforeWaking {
                cluster.keep_adopting(&logs[..1]);
            }
            put_everywhere(&client, &[100], 3).await;
            cluster.bed.speed(&sleeper.address).resume();
            if word == Word::AfterWaking {
                assert_refuses_all(&sleeper, &receipt).await;
                cluster.keep_adopting(&logs[..1]);
            }
        });
        let Ok(answer) = answer else { continue };
        let cites_it =
            answer.hits.iter().any(|hit| hit.id == filings::id(100) && hit.revisions.keyword.0 == 2);
        let cited = (answer.receipt.unwrap(), answer.hits.into_iter().map(|hit| hit.id).collect());
        assert_withholds(&client, &cited, if cites_it { &[100] } else { &[] }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_forced_recovery_that_loses_nothing_withholds_nothing() {
    let (cluster, client) = loaded(Shape { gateways: 1, ..Shape::default() }).await;
    let cited = cite_all(&client).await;
    put_everywhere(&client, &[0], 2).await;
    let logs = cluster.with_role(Role::Log);
    logs.iter().for_each(|log| cluster.kill(log));
    cluster.boot(&logs[0]);
    force_recovery(&cluster, &logs[..1]).await;
    assert_withholds(&client, &cited, &[]).await;
}

#[tokio::test(start_paused = true)]
async fn with_every_log_disk_rolled_back_a_sealed_filing_does_not_return() {
    let (cluster, client) = loaded(Shape { gateways: 1, ..Shape::default() }).await;
    let logs = cluster.with_role(Role::Log);
    let old_disks = Vec::from_iter(logs.iter().map(|log| cluster.bed.disk(log).snapshot()));
    delete(&client, 0).await.unwrap();
    sleep(seconds(1)).await;
    swap_disks(&cluster, &logs, &old_disks);
    sleep(seconds(10)).await;
    assert_unavailable(client.search(filings::query(0)).await, "more was lost than the copies cover");

    // A new gateway has no memory of the lost commits, but the shards have.
    cluster.kill(&client.address);
    cluster.boot(&client.address);
    sleep(seconds(5)).await;
    assert_unavailable(client.search(filings::query(0)).await, "the cluster is closed");
    open(&client).await;
    assert_unavailable(client.search(filings::query(0)).await, "partition");
}

#[tokio::test(start_paused = true)]
async fn with_every_replica_of_a_partition_lost_searches_are_refused_until_one_disk_is_found() {
    let (cluster, client) = loaded(Shape { voters: 1, gateways: 1, ..Shape::default() }).await;
    // Long enough for the log to be trimmed.
    sleep(seconds(45)).await;
    let lost = replicas(&cluster, 1).await;
    let found = cluster.bed.disk(&lost[0]).snapshot();
    swap_disks(&cluster, &lost, &[DiskImage::default(), DiskImage::default()]);
    sleep(seconds(5)).await;
    assert_unavailable(client.search(filings::query(0)).await, "partition 1");
    let session = delete(&client, 0).await.unwrap();

    swap_disks(&cluster, &lost[..1], &[found]);
    cluster.until_healthy(seconds(20)).await.unwrap();
    assert_eq!(count_held(&client, FILINGS, session).await, FILINGS.count() - 1);
}

#[tokio::test(start_paused = true)]
async fn spares_take_the_places_of_a_destroyed_voter_and_replica_so_that_more_may_be_lost() {
    let shape = Shape { partitions: 1, gateways: 1, spare_logs: 1, spare_shards: 1, ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    let (logs, shards) = (cluster.with_role(Role::Log), replicas(&cluster, 0).await);
    cluster.retire(&logs[0]);
    cluster.retire(&shards[0]);
    sleep(seconds(45)).await;
    cluster.retire(&logs[1]);
    cluster.retire(&shards[1]);
    let session = within(seconds(10), async || delete(&client, 0).await).await.unwrap();
    assert_eq!(count_held(&client, FILINGS, session).await, FILINGS.count() - 1);
}
