//! A long message crosses a thin link at that link's speed, however long that takes.

use std::{sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::StdRng};
use tidemark_api::{Op, Session};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_env::disk::DiskImage;
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_wire::{Address, map::Role};
use tokio::time::{Instant, sleep};

use crate::support::*;

/// Of [`large_batch`], once compressed. At 1 Mbit/s it takes as long as 60 MB do at 20 Mbit/s.
const BATCH_BYTES: u64 = 3_000_000;
const MBIT: u64 = 1_000_000;

async fn one_partition(replicas: u16) -> (Arc<Cluster>, Client, Address) {
    let (cluster, client) = loaded(Shape { partitions: 1, replicas, gateways: 1, ..Shape::default() }).await;
    let shard = cluster.with_role(Role::Shard).remove(0);
    (cluster, client, shard)
}

fn large_batch() -> Vec<Op> {
    let put = |number| {
        let text = StdRng::seed_from_u64(number).sample_iter(Alphanumeric).take(1_000_000).map(char::from);
        Op::put_text(filings::id(number), Revision(1), String::from_iter(text), None)
    };
    (1000..1004).map(put).collect()
}

async fn delete_thirty_thousand(client: &Client) -> Session {
    let mut session = Session::default();
    for first in [10_000, 20_000, 30_000] {
        let deletes = (first..first + 10_000).map(|number| Op::delete(filings::id(number), Revision(1)));
        session = client.write(Index::Keyword, Vec::from_iter(deletes).into()).await.unwrap().session;
    }
    session
}

/// Waits until a search covers the session, and requires that in under one and a half times the link's own time.
async fn assert_readable_in(client: &Client, session: Session, began: Instant, link_time: Duration) {
    let search = async || {
        client.search(tidemark_api::SearchRequest { session: Some(session), ..filings::query(0) }).await
    };
    within(link_time * 3 / 2, search).await.unwrap();
    assert!(began.elapsed() > link_time / 2 && began.elapsed() < link_time * 3 / 2, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_large_batch_reaches_a_shard() {
    let (cluster, client, shard) = one_partition(1).await;
    cluster.bed.network.set_bandwidth(&shard, Some(MBIT));
    let session = client.write(Index::Keyword, large_batch().into()).await.unwrap().session;
    assert_readable_in(&client, session, Instant::now(), seconds(8 * BATCH_BYTES / MBIT)).await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_shard_gets_the_deletes_that_it_missed() {
    let (cluster, client, shard) = one_partition(1).await;
    cluster.kill(&shard);
    let session = delete_thirty_thousand(&client).await;
    cluster.bed.network.set_bandwidth(&shard, Some(MBIT));
    cluster.boot(&shard);
    // A delete takes about 20 bytes.
    assert_readable_in(&client, session, Instant::now(), seconds(6)).await;
}

#[tokio::test(start_paused = true)]
async fn a_restarted_shard_gets_many_batches_from_five_log_nodes() {
    let (cluster, client) =
        loaded(Shape { voters: 5, partitions: 1, replicas: 2, gateways: 1, ..Shape::default() }).await;
    let shard = cluster.with_role(Role::Shard).pop().unwrap();
    cluster.kill(&shard);
    for number in 1000..1006 {
        let text = StdRng::seed_from_u64(number).sample_iter(Alphanumeric).take(56_000).map(char::from);
        let put = Op::put_text(filings::id(number), Revision(1), String::from_iter(text), None);
        client.write(Index::Keyword, vec![put].into()).await.unwrap();
    }
    cluster.bed.network.set_bandwidth(&shard, Some(MBIT / 2));
    cluster.boot(&shard);
    // The batches compress to 250 KB, which take 4 s.
    let is_ready = async || cluster.is_ready(&shard).then_some(()).ok_or("not ready");
    within(seconds(8), is_ready).await.expect("catching up took over twice the link's time");
}

#[tokio::test(start_paused = true)]
async fn an_empty_shard_copies_a_peer() {
    let (cluster, client, shard) = one_partition(2).await;
    client.write(Index::Keyword, large_batch().into()).await.unwrap();
    // Long enough for the log to be trimmed.
    sleep(seconds(45)).await;
    let link_time = seconds(8 * cluster.bed.disk(&shard).used_bytes() / MBIT);
    cluster.cut_power(&shard);
    cluster.bed.disk(&shard).restore(&DiskImage::default());
    cluster.bed.network.set_bandwidth(&shard, Some(MBIT));
    cluster.boot(&shard);
    sleep(link_time / 2).await;
    cluster.until_healthy(link_time).await.unwrap();
}

/// Each reply is short, but hedges and retries would fill the link with them.
#[tokio::test(start_paused = true)]
async fn a_shard_that_missed_only_idle_commits_catches_up() {
    let (cluster, _, shard) = one_partition(2).await;
    sleep(seconds(6)).await;
    cluster.kill(&shard);
    sleep(seconds(25)).await;
    cluster.bed.network.set_bandwidth(&shard, Some(MBIT / 2));
    cluster.boot(&shard);
    cluster.until_healthy(seconds(10)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_large_batch_leaves_a_gateway() {
    let (cluster, client, _) = one_partition(1).await;
    cluster.bed.network.set_bandwidth(&client.address, Some(4 * MBIT));
    let began = Instant::now();
    client.write(Index::Keyword, large_batch().into()).await.unwrap();
    // It sends three copies.
    let link_time = seconds(3 * 8 * BATCH_BYTES / (4 * MBIT));
    assert!(began.elapsed() > link_time / 2 && began.elapsed() < link_time * 3 / 2, "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_restarted_voter_gets_the_deletes_that_it_missed() {
    let (cluster, client, _) = one_partition(1).await;
    let voter = cluster.with_role(Role::Log).remove(0);
    cluster.kill(&voter);
    delete_thirty_thousand(&client).await;
    cluster.bed.network.set_bandwidth(&voter, Some(MBIT));
    cluster.boot(&voter);
    cluster.until_healthy(seconds(25)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_backup_ends_though_a_page_takes_most_of_a_minute() {
    let (cluster, client, _) = one_partition(1).await;
    client.write(Index::Keyword, large_batch().into()).await.unwrap();
    cluster.bed.network.set_bandwidth("backup:1", Some(MBIT / 2));
    let (env, folder, began) = (cluster.bed.env("backup:1"), tempfile::tempdir().unwrap(), Instant::now());
    let (rpc, seeds) = (tidemark_rpc::Rpc::new(env.clone()), cluster.with_role(Role::Log));
    let source = tidemark_backup::Cluster::connect(env, rpc, seeds, seconds(60)).await.unwrap();
    let archive = tidemark_backup::Archive::open(folder.path().to_str().unwrap(), seconds(600)).unwrap();
    let backup = tidemark_backup::create(&source, archive, &indicatif::ProgressBar::hidden()).await.unwrap();
    assert_eq!(backup.manifest.documents().keyword, FILINGS.end + 4);
    assert!(began.elapsed() < seconds(2 * 16 * BATCH_BYTES / MBIT), "{:?}", began.elapsed());
}
