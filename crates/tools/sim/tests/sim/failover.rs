//! Losing one node costs no answer and little time.

mod slow_replicas;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tidemark_api::{ErrorCode, HoldRequest, ReadRequest, SearchRequest};
use tidemark_check::{Gateway, Options};
use tidemark_core::{DocKey, Index, PerIndex};
use tidemark_sim::{Client, Cluster, DIMENSIONS, Shape, filings};
use tidemark_wire::{
    Address, Call,
    shard::{Fetch, Gather, Prepare},
};
use tokio::time::{Instant, sleep};

use crate::support::*;

#[derive(Clone, Copy, Debug)]
enum Loss {
    Crash,
    Silence,
}

impl Loss {
    fn inflict(self, cluster: &Cluster, victim: &Address) {
        match self {
            Self::Crash => cluster.kill(victim),
            Self::Silence => cluster.bed.speed(victim).pause(),
        }
    }

    fn undo(self, cluster: &Arc<Cluster>, victim: &Address) {
        match self {
            Self::Crash => cluster.boot(victim),
            Self::Silence => cluster.bed.speed(victim).resume(),
        }
    }
}

const STEPS: [u16; 3] = [Prepare::METHOD, Gather::METHOD, Fetch::METHOD];

/// Edits all the time, so that every commit ranks differently and the replicas are at different ones.
async fn keep_editing(client: Client) {
    for edit in 0.. {
        let index = Index::ALL[edit as usize % 3];
        let ops = (0..10).map(|place| filings::put(index, (edit * 7 + place) % FILINGS.end, 2 + edit));
        client.write(index, Vec::from_iter(ops).into()).await.unwrap();
    }
}

async fn sweep_the_moment_of(loss: Loss) {
    // A step then takes 6 ms or more, and the whole search about 30.
    let shape = Shape {
        voters: 1,
        partitions: 2,
        gateways: 1,
        network_delay: Duration::from_millis(3),
        ..Shape::default()
    };
    let (cluster, client) = loaded(shape).await;
    let editor = tokio::task::spawn_local(keep_editing(client.clone()));
    let calls =
        |step| cluster.traffic(&client.address).methods.get(&step).map_or(0, |method| method.calls_made);
    let mut steps_tried_again = BTreeSet::new();
    // Only the first three moments fall in the first step, and a search may go to replicas that are spared.
    let again = (0..3).flat_map(|moment_ms| [moment_ms; 4]);
    for (case, moment_ms) in (0..40).chain(again).enumerate() {
        // With one replica of each partition lost, most searches meet a loss.
        let victims =
            [replicas(&cluster, 0).await.remove(case % 2), replicas(&cluster, 1).await.remove(case / 2 % 2)];
        let (query, before) = (filings::query(case as u64), STEPS.map(calls));
        let (answer, ()) = tokio::join!(client.search(query.clone()), async {
            sleep(Duration::from_millis(moment_ms)).await;
            victims.iter().for_each(|victim| loss.inflict(&cluster, victim));
        });
        let answer = answer.unwrap_or_else(|failure| panic!("{loss:?} after {moment_ms} ms: {failure}"));
        let tried_again = STEPS.into_iter().zip(before).filter(|&(step, before)| calls(step) - before > 2);
        steps_tried_again.extend(tried_again.map(|(step, _)| step));

        victims.iter().for_each(|victim| loss.undo(&cluster, victim));
        sleep(Duration::from_millis(700)).await;
        cluster.until_healthy(seconds(10)).await.unwrap();
        assert_repeats(&client, &query, &answer).await;
    }
    assert_eq!(steps_tried_again, BTreeSet::from(STEPS), "the sweep must cut every step short");
    assert!(!editor.is_finished());
}

#[tokio::test(start_paused = true)]
async fn killing_a_replica_at_each_step_of_a_search_changes_no_bit() {
    tokio::task::LocalSet::new().run_until(sweep_the_moment_of(Loss::Crash)).await;
}

#[tokio::test(start_paused = true)]
async fn pausing_a_replica_at_each_step_of_a_search_changes_no_bit() {
    tokio::task::LocalSet::new().run_until(sweep_the_moment_of(Loss::Silence)).await;
}

/// Each node in turn, and so each Raft group's leader too. It stays away for longer than it takes to be marked down.
fn lose_each_node(loss: Loss) {
    let victims = ["log0", "log1", "log2", "shard0", "shard1", "shard2", "shard3", "gateway1"];
    let mut longest_gap: f64 = 0.0;
    for victim in victims.map(|name| Address::from(format!("{name}:1"))) {
        let report = tidemark_sim::block_on(async {
            let cluster = Cluster::start(2, Shape::default()).await.unwrap();
            let mut survivors = cluster.clients();
            survivors.retain(|client| client.address != victim);
            let options = Options { sessions: 4, ..Options::new(2, DIMENSIONS, DIMENSIONS) };
            let fault = async {
                sleep(seconds(1)).await;
                loss.inflict(&cluster, &victim);
                sleep(seconds(5)).await;
            };
            tidemark_check::run(&survivors, &options, fault).await
        });
        let service = &report.availability;
        let gap = service.write_gaps.values().map(|gap| gap.seconds).fold(0.0, f64::max);
        let searches_went_on = service
            .windows
            .iter()
            .all(|window| window.failed_searches == 0 && window.search_p99_ms.is_some_and(|p99| p99 < 200.0));
        assert!(report.passed() && searches_went_on && gap < 2.0, "{loss:?} of {victim}:\n{report}");
        longest_gap = longest_gap.max(gap);
    }
    assert!(longest_gap > 0.7, "no leader was lost");
}

#[test]
fn any_node_may_crash_with_no_failed_search_and_writes_resume_within_two_seconds() {
    lose_each_node(Loss::Crash);
}

#[test]
fn any_node_may_fall_silent_with_no_failed_search_and_writes_resume_within_two_seconds() {
    lose_each_node(Loss::Silence);
}

#[tokio::test(start_paused = true)]
async fn a_read_at_a_kept_commit_is_not_expired_by_another_indexs_old_watermark() {
    let shape = Shape {
        voters: 1,
        partitions: 2,
        replicas: 1,
        gateways: 1,
        retention: seconds(2),
        ..Shape::default()
    };
    let (cluster, client) = loaded(shape).await;
    let at = client.search(filings::query(0)).await.unwrap().at();
    client
        .place_hold(HoldRequest { ttl_seconds: 600, at: Some(at), ..HoldRequest::default() })
        .await
        .unwrap();
    sleep(seconds(1)).await;
    // One partition holds the watermark back, and the other moves on from it.
    cluster.bed.network.cut("log0:1", &replicas(&cluster, 0).await[0]);
    sleep(seconds(5)).await;
    let in_the_other = FILINGS.map(filings::id).find(|id| DocKey::of(id).partition(2) == 1);
    let request =
        ReadRequest { ids: Vec::from_iter(in_the_other), at: Some(at.dense), ..ReadRequest::default() };
    let outcome = client.read(Index::Dense, request).await;
    assert_ne!(outcome.err().and_then(|failure| failure.code()), Some(ErrorCode::ViewExpired));
}

async fn leaders(client: &Client) -> PerIndex<Option<String>> {
    let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
    status.indexes.map(|index| index.leader.clone())
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_no_gateway_reaches_hands_over_and_then_none_does() {
    let (cluster, client) =
        loaded(Shape { partitions: 1, replicas: 1, gateways: 1, ..Shape::default() }).await;
    let network = &cluster.bed.network;
    for (number, directions) in (0..).zip([0..1, 1..2, 0..2]) {
        let leader = Address::from(leaders(&client).await.keyword.unwrap());
        let cuts = &[(&client.address, &leader), (&leader, &client.address)][directions];
        cuts.iter().for_each(|(from, to)| network.cut(from, to));
        let began = Instant::now();
        delete(&client, number).await.unwrap();
        assert!(began.elapsed() < seconds(4), "{:?} under {cuts:?}", began.elapsed());
        // The map has moved too, or it could not give the key.
        sleep(seconds(4)).await;
        client.search(SearchRequest { receipt: true, ..filings::query(0) }).await.unwrap();

        let settled = leaders(&client).await;
        cuts.iter().for_each(|(from, to)| network.mend(from, to));
        sleep(seconds(5)).await;
        cluster.bed.speed(&client.address).pause();
        sleep(seconds(5)).await;
        cluster.bed.speed(&client.address).resume();
        for _ in 0..5 {
            sleep(seconds(1)).await;
            assert_eq!(leaders(&client).await, settled);
        }
    }
}
