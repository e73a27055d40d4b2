//! A forced recovery ends in a working cluster whose replicas agree, whatever the shards have that the survivors lack.

use std::{ops::Range, sync::Arc};

use tidemark_api::{ErrorCode, HoldRequest, SearchRequest, SearchResponse, Session};
use tidemark_check::Gateway;
use tidemark_core::Index;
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
