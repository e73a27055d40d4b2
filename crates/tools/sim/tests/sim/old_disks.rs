//! When most voters return with old disks, whoever has seen a lost commit finds out.

use std::sync::Arc;

use tidemark_api::{ErrorCode, HoldRequest, ReadRequest, SearchRequest, Session, WriteRequest};
use tidemark_check::{Failure, Gateway};
use tidemark_core::{Commit, Commits, Index};
use tidemark_env::Clock;
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_wire::{Address, map::Role, shard::GetProgress};
use tokio::time::{Instant, sleep};

use crate::{beyond_the_copies::force_recovery, support::*};

fn shape() -> Shape {
    Shape { voters: 3, spare_logs: 0, partitions: 1, gateways: 1, ..Shape::default() }
}

/// The voters take a seal while the `absent` are down, and then return with disks from before it. Returns the seal's session.
async fn lose_a_seal(cluster: &Arc<Cluster>, client: &Client, absent: &[Address]) -> Session {
    let logs = cluster.with_role(Role::Log);
    absent.iter().for_each(|node| cluster.kill(node));
    // With no shard up, the fence needs the third voter. Otherwise that is away, and keeps its own disk.
    let has_shard = cluster.with_role(Role::Shard).iter().any(|shard| cluster.is_running(shard));
    let (present, away) = logs.split_at(if has_shard { 2 } else { 3 });
    away.iter().for_each(|log| cluster.kill(log));
    let images = Vec::from_iter(present.iter().map(|log| cluster.bed.disk(log).snapshot()));
    sleep(seconds(5)).await;
    let session = delete(client, 0).await.unwrap();
    sleep(seconds(1)).await;
    for (log, image) in logs.iter().zip(&images) {
        cluster.cut_power(log);
        cluster.bed.disk(log).restore(image);
    }
    logs.iter().for_each(|log| cluster.boot(log));
    session
}

pub async fn until_closed(client: &Client) {
    let closed = async || match client.call(|gateway| async move { gateway.status().await }).await {
        Ok(status) if status.closed.is_some() => Ok(()),
        _ => Err("the cluster is open"),
    };
    within(seconds(10), closed).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_session_is_refused_once_most_voters_old_disks_have_lost_its_commit() {
    let (cluster, client) = loaded(shape()).await;
    let shards = cluster.with_role(Role::Shard);
    let before = delete(&client, 1).await.unwrap();
    let lost = lose_a_seal(&cluster, &client, &shards).await;
    cluster.kill(&client.address);
    cluster.all().iter().for_each(|node| cluster.boot(node));
    sleep(seconds(30)).await;
    let search = async |session, at| client.search(SearchRequest { session, at, ..filings::query(0) }).await;

    let kept = search(Some(before), None).await.unwrap();
    let refusal = search(Some(lost), None).await.map(drop);
    assert!(matches!(&refusal, Err(Failure::Refused(error)) if error.unknown_session), "{refusal:?}");
    let at = Commits { keyword: lost.0.keyword, ..kept.at() };
    assert_eq!(search(None, Some(at)).await.unwrap_err().code(), Some(ErrorCode::ViewExpired));
    let write = WriteRequest { session: Some(lost), ..Vec::new().into() };
    assert_eq!(
        client.write(Index::Keyword, write).await.unwrap_err().code(),
        Some(ErrorCode::InvalidRequest)
    );

    let hold = async |session| {
        let request = HoldRequest { ttl_seconds: 60, label: String::new(), at: None, session: Some(session) };
        client.place_hold(request).await.map(drop)
    };
    hold(before).await.unwrap();
    let unborn = Session(Commits { token: Commit(kept.at().token.0 + 1_000_000), ..before.0 });
    let read = async |session| {
        let request = ReadRequest { ids: vec!["a".into()], session: Some(session), ..Default::default() };
        client.read(Index::Dense, request).await.map(drop)
    };
    read(before).await.unwrap();
    for refusal in [hold(lost).await, hold(unborn).await, read(lost).await, read(unborn).await] {
        assert!(matches!(&refusal, Err(Failure::Refused(error)) if error.unknown_session), "{refusal:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_has_seen_a_lost_commit_closes_the_cluster() {
    let (cluster, client) = loaded(shape()).await;
    let behind = cluster.with_role(Role::Shard).split_off(1);
    lose_a_seal(&cluster, &client, &behind).await;
    cluster.kill(&client.address);
    cluster.all().iter().for_each(|node| cluster.boot(node));
    until_closed(&client).await;

    // The way out that the docs give.
    let logs = cluster.with_role(Role::Log);
    logs[1..].iter().for_each(|log| cluster.kill(log));
    sleep(seconds(3)).await;
    force_recovery(&cluster, &logs[..1]).await;
    cluster.with_role(Role::Shard).iter().for_each(|shard| cluster.kill(shard));
    cluster.all().iter().for_each(|node| cluster.boot(node));
    cluster.until_healthy(seconds(90)).await.unwrap();
    client.search(filings::query(0)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_seen_a_lost_commit_closes_the_cluster() {
    let (cluster, client) = loaded(shape()).await;
    lose_a_seal(&cluster, &client, &cluster.with_role(Role::Shard)).await;
    sleep(seconds(10)).await;
    cluster.kill(&client.address);
    cluster.all().iter().for_each(|node| cluster.boot(node));
    until_closed(&client).await;
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_skips_numbers_but_keeps_sessions_and_views_and_the_cluster_open() {
    let (cluster, client) = loaded(shape()).await;
    let session = delete(&client, 0).await.unwrap();
    let query = SearchRequest { session: Some(session), ..filings::query(0) };
    let answer = client.search(query.clone()).await.unwrap();
    cluster.all().iter().for_each(|node| cluster.cut_power(node));
    sleep(seconds(3600)).await;
    cluster.all().iter().for_each(|node| cluster.boot(node));
    cluster.until_healthy(seconds(30)).await.unwrap();
    assert_repeats(&client, &query, &answer).await;
    assert!(delete(&client, 1).await.unwrap().0.keyword.0 > session.0.keyword.0 + 3600 * 50);
    assert!(client.call(|gateway| async move { gateway.status().await }).await.unwrap().closed.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_recovery_after_old_disks_names_the_time_at_which_the_loss_began() {
    for shard_is_witness in [true, false] {
        let (cluster, client) = loaded(shape()).await;
        let (shards, logs) = (cluster.with_role(Role::Shard), cluster.with_role(Role::Log));
        // An earlier gap, in which nothing was lost.
        logs.iter().for_each(|log| cluster.cut_power(log));
        sleep(seconds(5)).await;
        logs.iter().for_each(|log| cluster.boot(log));
        sleep(seconds(30)).await;
        let began = cluster.bed.clock(&logs[0]).now();
        lose_a_seal(&cluster, &client, &shards[usize::from(shard_is_witness)..]).await;
        sleep(seconds(if shard_is_witness { 0 } else { 10 })).await;
        cluster.kill(&client.address);
        cluster.all().iter().for_each(|node| cluster.boot(node));
        until_closed(&client).await;
        sleep(seconds(20)).await;

        logs[1..].iter().for_each(|log| cluster.kill(log));
        sleep(seconds(3)).await;
        let whole = cluster.force_recovery(&logs[..1]).await;
        let whole = whole.unwrap().unwrap();
        for time in [whole.seals, whole.writes] {
            assert!((began.minus_millis(1000)..=began).contains(&time), "{time} is not just before {began}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_has_seen_a_lost_commit_closes_the_cluster_though_the_log_has_moved_on() {
    let (cluster, client) = loaded(Shape { replicas: 3, ..shape() }).await;
    let (shards, logs) = (cluster.with_role(Role::Shard), cluster.with_role(Role::Log));
    shards[1..].iter().for_each(|shard| cluster.kill(shard));
    let images = Vec::from_iter(logs.iter().map(|log| cluster.bed.disk(log).snapshot()));
    sleep(seconds(2)).await;
    delete(&client, 0).await.unwrap();
    sleep(seconds(12)).await;
    cluster.all().iter().for_each(|node| cluster.cut_power(node));
    logs.iter().zip(&images).for_each(|(log, image)| cluster.bed.disk(log).restore(image));
    cluster.all().iter().filter(|node| **node != shards[0]).for_each(|node| cluster.boot(node));
    sleep(seconds(90)).await;
    cluster.boot(&shards[0]);
    until_closed(&client).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_session_is_refused_though_the_clocks_went_back_with_the_disks() {
    let (cluster, client) = loaded(shape()).await;
    let lost = lose_a_seal(&cluster, &client, &cluster.with_role(Role::Shard)).await;
    cluster.with_role(Role::Log).iter().for_each(|log| cluster.bed.clock(log).set_skew_ms(-60_000));
    cluster.kill(&client.address);
    cluster.all().iter().for_each(|node| cluster.boot(node));
    sleep(seconds(30)).await;
    let refusal = client.search(SearchRequest { session: Some(lost), ..filings::query(0) }).await.map(drop);
    assert!(matches!(&refusal, Err(Failure::Refused(error)) if error.unknown_session), "{refusal:?}");
}

#[tokio::test(start_paused = true)]
async fn a_hold_and_a_session_keep_their_numbers_through_more_restarts_than_barriers_list() {
    let (cluster, client) = loaded(Shape { voters: 1, replicas: 1, ..shape() }).await;
    let session = delete(&client, 0).await.unwrap();
    let query = SearchRequest { session: Some(session), ..filings::query(0) };
    let answer = client.search(query.clone()).await.unwrap();
    let hold = HoldRequest { at: Some(answer.at()), ttl_seconds: 3600, ..HoldRequest::default() };
    client.place_hold(hold).await.unwrap();
    let log = &cluster.with_role(Role::Log)[0];
    for _ in 0..35 {
        cluster.cut_power(log);
        cluster.boot(log);
        sleep(seconds(4)).await;
    }
    assert!(client.search(query.clone()).await.unwrap().at().keyword.0 > 35 << 33);
    assert_repeats(&client, &query, &answer).await;
}

#[tokio::test(start_paused = true)]
async fn fast_clocks_are_skipped_over_only_once() {
    const DAY_MS: u64 = 86_400_000;
    let (cluster, client) = loaded(shape()).await;
    let logs = cluster.with_role(Role::Log);
    logs[..2].iter().for_each(|log| cluster.bed.clock(log).set_skew_ms(DAY_MS as i64));
    for _ in 0..3 {
        logs.iter().for_each(|log| cluster.cut_power(log));
        logs.iter().for_each(|log| cluster.boot(log));
        sleep(seconds(15)).await;
    }
    delete(&client, 0).await.unwrap();
    let shard = &cluster.with_role(Role::Shard)[0];
    let progress = cluster.operator.call(shard, &GetProgress, Instant::now() + seconds(1)).await.unwrap();
    let commit = progress.applied.keyword.commit;
    assert_eq!(commit.0 / (DAY_MS / 20), 1, "{commit}");
}

/// The disks are then those of a power cut before the seal, so the cluster must go on: journal/old-disks-without-a-witness.md.
#[tokio::test(start_paused = true)]
async fn old_disks_that_no_node_contradicts_resume_as_after_a_power_cut() {
    let (cluster, client) = loaded(shape()).await;
    lose_a_seal(&cluster, &client, &cluster.with_role(Role::Shard)).await;
    cluster.kill(&client.address);
    cluster.all().iter().for_each(|node| cluster.boot(node));
    sleep(seconds(30)).await;
    cluster.health().await.unwrap();
    assert_eq!(count_held(&client, 1..FILINGS.end, Session::default()).await, FILINGS.count() - 1);
    assert_eq!(count_held(&client, 0..1, Session::default()).await, 1, "the old disks had the seal");
}

#[tokio::test(start_paused = true)]
async fn a_lost_session_is_refused_though_the_clocks_hide_a_long_loss() {
    let (cluster, client) = loaded(shape()).await;
    let logs = cluster.with_role(Role::Log);
    cluster.with_role(Role::Shard).iter().for_each(|shard| cluster.kill(shard));
    let images = Vec::from_iter(logs.iter().map(|log| cluster.bed.disk(log).snapshot()));
    sleep(seconds(140)).await;
    let lost = delete(&client, 0).await.unwrap();
    cluster.all().iter().for_each(|node| cluster.cut_power(node));
    for (log, image) in logs.iter().zip(&images) {
        cluster.bed.disk(log).restore(image);
        cluster.bed.clock(log).set_skew_ms(-200_000);
    }
    cluster.all().iter().for_each(|node| cluster.boot(node));
    sleep(seconds(40)).await;
    let answer = client.search(SearchRequest { session: Some(lost), ..filings::query(0) }).await;
    assert!(
        matches!(answer, Err(Failure::Refused(error)) if error.unknown_session),
        "the lost session is answered"
    );
}

#[tokio::test(start_paused = true)]
async fn a_lost_cursor_is_refused_though_the_log_uses_its_own_numbers_again() {
    let (cluster, client) = loaded(Shape { replicas: 1, ..shape() }).await;
    let nodes = cluster.all();
    let page = async |cursor| client.search(SearchRequest { cursor, ..filings::query(0) }).await;
    let kept = page(None).await.unwrap();
    let hold = HoldRequest { at: Some(kept.at()), ttl_seconds: 3600, ..HoldRequest::default() };
    client.place_hold(hold).await.unwrap();
    sleep(seconds(1)).await;
    let images = Vec::from_iter(nodes.iter().map(|node| cluster.bed.disk(node).snapshot()));
    sleep(seconds(140)).await;
    let lost = page(None).await.unwrap().cursor;
    nodes.iter().for_each(|node| cluster.cut_power(node));
    for (node, image) in nodes.iter().zip(&images) {
        cluster.bed.disk(node).restore(image);
        cluster.bed.clock(node).set_skew_ms(-200_000);
        cluster.boot(node);
    }
    sleep(seconds(40)).await;
    assert_eq!(page(lost).await.map(drop).map_err(|it| it.code()), Err(Some(ErrorCode::ViewExpired)));
    assert_eq!(page(kept.cursor.clone()).await.unwrap().at(), kept.at());
    let first = page(None).await.unwrap();
    assert_eq!(page(first.cursor.clone()).await.unwrap().at(), first.at());
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_has_seen_a_lost_commit_says_in_its_status_that_the_cluster_is_closed() {
    let (cluster, client) = loaded(shape()).await;
    lose_a_seal(&cluster, &client, &cluster.with_role(Role::Shard)).await;
    sleep(seconds(10)).await;
    until_closed(&client).await;
}

#[tokio::test(start_paused = true)]
async fn a_session_with_a_lost_commit_is_refused_after_a_merge_too() {
    let (cluster, client) = loaded(shape()).await;
    let kept = delete(&client, 1).await.unwrap();
    let lost = lose_a_seal(&cluster, &client, &cluster.with_role(Role::Shard)).await;
    cluster.kill(&client.address);
    cluster.all().iter().for_each(|node| cluster.boot(node));
    sleep(seconds(30)).await;
    let later = client.search(filings::query(0)).await.unwrap().session;
    let merge = async |sessions: [Session; 2]| {
        client.call(|gateway| async move { gateway.merge_sessions(&sessions).await }).await
    };
    assert_eq!(merge([kept, later]).await.unwrap(), later);
    let unborn = Session(Commits { token: Commit(later.0.token.0 + 1_000_000), ..kept.0 });
    for (sessions, named) in [([lost, later], "[0]"), ([later, lost], "[1]"), ([kept, unborn], "[1]")] {
        let refusal = merge(sessions).await;
        let is_named =
            |error: &tidemark_api::ApiError| error.unknown_session && error.message.contains(named);
        assert!(matches!(&refusal, Err(Failure::Refused(error)) if is_named(error)), "{refusal:?}");
    }
}
