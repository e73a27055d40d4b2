//! A forced recovery ends in a working cluster whose replicas agree, whatever the shards have that the survivors lack.

mod cursors;
mod missing;
mod old_disk;
mod walls;

use std::{ops::Range, sync::Arc};

use serde_json::json;
use tidemark_api::{
    ErrorCode, HoldRequest, Op, OpenRequest, SealRuleRequest, SearchRequest, SearchResponse, Session,
    WriteRequest,
};
use tidemark_check::{Failure, Gateway};
use tidemark_core::{Index, WholeThrough};
use tidemark_env::Clock;
use tidemark_map::{AdminError, NodeAction};
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_wire::{Address, map::Role};
use tokio::time::sleep;

use crate::{beyond_the_copies::force_recovery, support::*};

fn query() -> SearchRequest {
    SearchRequest { limit: Some(200), ..filings::query(0) }
}

async fn search(client: &Client) -> SearchResponse {
    within(seconds(60), async || client.search(query()).await).await.unwrap()
}

/// Each filing has a batch of its own in each index.
async fn put_singly(client: &Client, numbers: Range<u64>) -> Session {
    let mut session = Session::default();
    for number in numbers {
        for index in Index::ALL {
            let put = async || write(client, index, filings::put(index, number, 1)).await;
            session = Session(session.0.merge(within(seconds(20), put).await.unwrap().0));
        }
    }
    session
}

/// Every replica gives the same hits, which it returns.
async fn agreed_hits(cluster: &Arc<Cluster>, client: &Client) -> usize {
    cluster.until_healthy(seconds(90)).await.unwrap();
    // For the last writes to become searchable.
    sleep(seconds(1)).await;
    let answer = search(client).await;
    let partitions = [replicas(cluster, 0).await, replicas(cluster, 1).await];
    for turn in 0..partitions[0].len() {
        let resting = partitions.iter().flat_map(|all| all.iter().filter(move |it| **it != all[turn]));
        resting.clone().for_each(|shard| cluster.kill(shard));
        sleep(seconds(1)).await;
        assert_repeats(client, &query(), &answer).await;
        resting.for_each(|shard| cluster.boot(shard));
        cluster.until_healthy(seconds(20)).await.unwrap();
    }
    answer.hits.len()
}

/// Destroys the other log nodes, and puts empty ones in their places once the recovery is done.
async fn recover_with(cluster: &Arc<Cluster>, survivors: &[Address]) {
    let logs = cluster.with_role(Role::Log);
    let lost = || logs.iter().filter(|log| !survivors.contains(log));
    logs.iter().for_each(|log| cluster.kill(log));
    lost().for_each(|log| cluster.bed.disk(log).restore(&Default::default()));
    survivors.iter().for_each(|log| cluster.boot(log));
    force_recovery(cluster, survivors).await;
    lost().for_each(|log| cluster.boot(log));
}

#[tokio::test(start_paused = true)]
async fn shards_that_are_ahead_of_the_survivor_keep_what_they_have_and_lost_numbers_are_refused() {
    // The second is longer than the shards keep old commits.
    for behind in [seconds(8), seconds(150)] {
        let (cluster, client) = loaded(Shape { gateways: 1, ..Shape::default() }).await;
        let (survivor, before) = (cluster.with_role(Role::Log).remove(0), search(&client).await);
        let hold = |at| HoldRequest { at: Some(at), ttl_seconds: 3600, label: String::new(), session: None };
        client.place_hold(hold(before.at())).await.unwrap();
        sleep(seconds(45)).await;
        cluster.kill(&survivor);
        let lost_session = put_singly(&client, 100..105).await;
        within(seconds(20), async || delete(&client, 100).await).await.unwrap();
        sleep(behind).await;
        let lost_view = search(&client).await.at();
        client.place_hold(hold(lost_view)).await.unwrap();
        recover_with(&cluster, &[survivor]).await;

        put_singly(&client, 105..107).await;
        assert_eq!(agreed_hits(&cluster, &client).await, 106);
        assert_repeats(&client, &query(), &before).await;
        client.search(SearchRequest { session: Some(before.session), ..query() }).await.unwrap();
        let refusal = client.search(SearchRequest { at: Some(lost_view), ..query() }).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::ViewExpired), "{refusal}");
        let refusal =
            client.search(SearchRequest { session: Some(lost_session), ..query() }).await.unwrap_err();
        assert!(refusal.to_string().contains("lost in a forced recovery"), "{refusal}");
        let refusal = client.place_hold(hold(lost_view)).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::ViewExpired), "{refusal}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_behind_the_others_copies_them_even_if_it_returns_late() {
    let (cluster, client) = loaded(Shape { gateways: 1, replicas: 3, ..Shape::default() }).await;
    let (survivor, shards) = (cluster.with_role(Role::Log).remove(0), replicas(&cluster, 0).await);
    sleep(seconds(45)).await;
    [&survivor, &shards[0], &shards[1]].into_iter().for_each(|node| cluster.kill(node));
    put_singly(&client, 100..110).await;
    sleep(seconds(1)).await;
    recover_with(&cluster, &[survivor]).await;
    cluster.boot(&shards[0]);
    assert_eq!(search(&client).await.hits.len(), 110);
    sleep(seconds(90)).await;
    cluster.boot(&shards[1]);
    assert_eq!(agreed_hits(&cluster, &client).await, 110);
}

#[tokio::test(start_paused = true)]
async fn commits_whose_batches_are_lost_stop_nothing() {
    for has_one_applied_them in [false, true] {
        let (cluster, client) = loaded(Shape { voters: 5, gateways: 1, ..Shape::default() }).await;
        sleep(seconds(7)).await;
        let (logs, mut shards) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
        if has_one_applied_them {
            shards = vec![replicas(&cluster, 0).await.remove(0), replicas(&cluster, 1).await.remove(1)];
        }
        shards.iter().for_each(|shard| cluster.kill(shard));
        put_singly(&client, 100..140).await;
        delete(&client, 0).await.unwrap();
        sleep(seconds(1)).await;
        recover_with(&cluster, &logs[..2]).await;
        shards.iter().for_each(|shard| cluster.boot(shard));

        let hits = agreed_hits(&cluster, &client).await;
        match has_one_applied_them {
            true => assert_eq!(hits, 139),
            false => {
                assert!((110..139).contains(&hits), "only some batches are lost, but there are {hits} hits")
            }
        }
        let session = put_singly(&client, 100..140).await;
        assert_eq!(count_held(&client, 0..140, session).await, 139);
        assert_eq!(agreed_hits(&cluster, &client).await, 139);
    }
}

#[tokio::test(start_paused = true)]
async fn power_cuts_and_a_second_recovery_on_the_way_past_the_first_leave_the_replicas_agreeing() {
    for cut_after_ms in (0..1500).step_by(300) {
        let (cluster, client) = loaded(Shape { voters: 5, gateways: 1, ..Shape::default() }).await;
        let (logs, shards) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
        sleep(seconds(7)).await;
        for (shard, first) in shards.iter().zip((100..).step_by(5)) {
            cluster.cut_power(shard);
            put_singly(&client, first..first + 5).await;
        }
        recover_with(&cluster, &logs[..2]).await;
        shards.iter().for_each(|shard| cluster.boot(shard));
        sleep(std::time::Duration::from_millis(cut_after_ms)).await;
        shards.iter().for_each(|shard| cluster.cut_power(shard));
        if cut_after_ms % 600 == 0 {
            sleep(seconds(20)).await;
            recover_with(&cluster, &logs[..1]).await;
        }
        shards.iter().for_each(|shard| cluster.boot(shard));
        assert!(agreed_hits(&cluster, &client).await >= 100);
    }
}

async fn closure(client: &Client) -> OpenRequest {
    let since = async || {
        let status = client.call(|gateway| async move { gateway.status().await }).await.map_err(drop)?;
        status.closed.and_then(|closed| closed.since).ok_or(())
    };
    OpenRequest { since: within(seconds(20), since).await.unwrap() }
}

/// As the command does it, so the cluster stays closed.
async fn try_recovery(cluster: &Cluster, survivors: &[Address]) -> Result<WholeThrough, AdminError> {
    Ok(cluster.force_recovery(survivors).await?.unwrap())
}

pub async fn open(client: &Client) -> Result<(), Failure> {
    let request = closure(client).await;
    client.call(|gateway| async move { gateway.open(request).await }).await
}

#[tokio::test(start_paused = true)]
async fn a_rule_whose_lifting_was_lost_destroys_nothing_and_one_that_was_kept_withholds() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let make = async |docket: &str| {
        let request: SealRuleRequest = serde_json::from_value(json!({"filter": {"docket": docket}})).unwrap();
        client.call(|gateway| async move { gateway.add_seal_rule(request).await }).await.unwrap().rule.id
    };
    let lift = async |id: String| {
        let lift = |gateway: tidemark_gateway::Gateway| async move { gateway.lift_seal_rule(&id).await };
        client.call(lift).await.unwrap()
    };
    let file = async |number, docket: &str| {
        let op = json!({"op": "put", "id": filings::id(number), "revision": 1, "text": "x", "fields": {"docket": docket}});
        write(&client, Index::Keyword, serde_json::from_str(&op.to_string()).unwrap()).await
    };
    let (lifted, logs) = (make("lifted").await, cluster.with_role(Role::Log));
    make("kept").await;
    sleep(seconds(1)).await;
    cluster.kill(&logs[0]);
    sleep(seconds(3)).await;
    lift(lifted.clone()).await;
    logs[1..].iter().for_each(|lost| cluster.retire(lost));
    cluster.boot(&logs[0]);
    try_recovery(&cluster, &logs[..1]).await.unwrap();
    within(seconds(30), async || file(100, "other").await).await.unwrap();
    sleep(seconds(10)).await;

    file(101, "lifted").await.unwrap();
    let session = file(102, "kept").await.unwrap();
    open(&client).await.unwrap();
    assert_eq!(count_held(&client, 101..103, session).await, 0);
    lift(lifted).await;
    let release = client.call(|gateway| async move {
        let query = tidemark_api::DoubtQuery { id: Some(filings::id(101)), ..Default::default() };
        let looks = vec![gateway.doubts(query).await?.filings.remove(0).look];
        gateway
            .settle(tidemark_api::SettleRequest {
                finding: tidemark_api::Finding::Public,
                whole: true,
                looks,
            })
            .await
    });
    let session = session.merge(release.await.unwrap().session);
    assert_eq!(count_held(&client, 100..102, session).await, 2);
    assert_eq!(count_held(&client, 102..103, session).await, 0);
}

#[tokio::test(start_paused = true)]
async fn watermarks_do_not_hide_lost_batches_until_an_admin_accepts_the_loss() {
    let (cluster, client) = loaded(Shape { voters: 5, partitions: 1, gateways: 1, ..Shape::default() }).await;
    let now = || cluster.bed.clock("writer:1").now();
    let deliver = async |ops: Vec<Op>, through| {
        let request =
            WriteRequest { writer: Some("fleet".into()), complete_through: Some(through), ..ops.into() };
        within(seconds(20), async || client.write(Index::Keyword, request.clone()).await)
            .await
            .unwrap()
            .session
    };
    deliver(Vec::new(), now()).await;
    sleep(seconds(45)).await;
    let (logs, shards) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
    shards.iter().for_each(|shard| cluster.kill(shard));
    let mut source = Vec::new();
    for number in 100..140 {
        source.push((filings::put(Index::Keyword, number, 1), now()));
        deliver(vec![filings::put(Index::Keyword, number, 1)], now()).await;
    }
    sleep(seconds(1)).await;
    logs[2..].iter().for_each(|lost| cluster.retire(lost));
    let whole = try_recovery(&cluster, &logs[..2]).await.unwrap();
    shards.iter().for_each(|shard| cluster.boot(shard));
    within(seconds(10), async || open(&client).await).await.unwrap();
    sleep(seconds(20)).await;
    let source_time = async |session| {
        let request = SearchRequest { vector: None, tokens: None, session: Some(session), ..query() };
        client.search(request).await.unwrap().stages.keyword.source_time.unwrap()
    };

    let session = deliver(Vec::new(), now()).await;
    assert!(count_held(&client, 100..140, session).await < 40, "no batch was lost");
    assert!(source_time(session).await < whole.seals, "the writer's new watermark hides the loss");
    deliver(Vec::new(), whole.writes.minus_millis(1)).await;
    let again = source.into_iter().filter(|(_, time)| *time > whole.writes).map(|(op, _)| op);
    let caught_up = now();
    assert_eq!(source_time(deliver(again.collect(), caught_up).await).await.0, 0);
    let accept = client.call(|it| async move { it.remove_writer(Index::Keyword, "forced-recovery").await });
    let session = accept.await.unwrap().session;
    assert_eq!((count_held(&client, 100..140, session).await, source_time(session).await), (40, caught_up));
}

#[tokio::test(start_paused = true)]
async fn a_second_recovery_on_working_voters_goes_on_from_a_replica_that_missed_the_first() {
    let (cluster, client) = loaded(Shape { gateways: 1, ..Shape::default() }).await;
    let (logs, shards) = (cluster.with_role(Role::Log), replicas(&cluster, 0).await);
    sleep(seconds(45)).await;
    [&logs[0], &shards[1]].into_iter().for_each(|node| cluster.kill(node));
    put_singly(&client, 100..110).await;
    recover_with(&cluster, &logs[..1]).await;
    put_singly(&client, 110..120).await;
    sleep(seconds(60)).await;
    let between = search(&client).await;
    let refusal = try_recovery(&cluster, &logs).await.unwrap_err().to_string();
    assert!(refusal.contains("still has a majority"), "{refusal}");

    cluster.kill(&shards[0]);
    cluster.bed.disk(&shards[0]).restore(&Default::default());
    shards.iter().for_each(|shard| cluster.boot(shard));
    sleep(seconds(20)).await;
    client.search(query()).await.unwrap_err();
    try_recovery(&cluster, &logs).await.unwrap();
    open(&client).await.unwrap();
    assert!((110..120).contains(&agreed_hits(&cluster, &client).await));
    assert_eq!(count_held(&client, 110..120, Session::default()).await, 10);
    let refusal = client.search(SearchRequest { at: Some(between.at()), ..query() }).await.unwrap_err();
    assert!(refusal.to_string().contains("forced recovery"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn the_cluster_stays_closed_until_a_shard_that_is_down_has_returned_or_is_forgotten() {
    for returns in [true, false] {
        let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
        let (logs, mut peers) = (cluster.with_role(Role::Log), replicas(&cluster, 0).await);
        let witness = peers.remove(0);
        let behind = || peers.iter().chain(&logs[..1]);
        behind().for_each(|node| cluster.kill(node));
        within(seconds(20), async || delete(&client, 0).await).await.unwrap();
        sleep(seconds(15)).await;
        cluster.kill(&witness);
        logs[1..].iter().for_each(|lost| cluster.retire(lost));
        behind().for_each(|node| cluster.boot(node));
        try_recovery(&cluster, &logs[..1]).await.unwrap();
        sleep(seconds(30)).await;

        let refusal = open(&client).await.unwrap_err().to_string();
        assert!(refusal.contains(&*witness) && refusal.contains("`tidemark admin forget`"), "{refusal}");
        match returns {
            true => cluster.boot(&witness),
            false => cluster.administer(&witness, NodeAction::Forget).await.unwrap(),
        }
        within(seconds(30), async || open(&client).await).await.unwrap();
        assert_eq!(count_held(&client, 0..1, Session::default()).await, usize::from(!returns));
    }
}
