//! Puts that a cut holds up between a gateway and the log, while their writer corrects them through another.

use std::time::Duration;

use tidemark_core::{Commit, CommitStamp, SlotRange};
use tidemark_env::Clock;
use tidemark_log::{Arrival, LogClient, LogError, Submission};
use tidemark_rpc::Rpc;
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep},
};

use crate::harness::*;

const GATEWAY: &str = "gateway:1";
const DRAFT: usize = 10;
const CORRECTED: usize = 20;
const OVERTAKEN: Result<CommitStamp, LogError> = Err(LogError::Overtaken { in_doubt: false });

/// A put of filing 1, of a content that its length stands for, whose request arrives now.
fn arriving(cluster: &Cluster, content: usize, checked: Commit) -> Submission {
    let (now, first_time) = (Instant::now(), cluster.bed.clock(GATEWAY).now());
    Submission { arrival: Some(Arrival { first: now, first_time, last: now, checked }), ..puts([1], content) }
}

/// A second client, with the commit of a write that it has made.
async fn gateway(cluster: &Cluster) -> (LogClient, Commit) {
    let env = cluster.bed.env(GATEWAY);
    let client = LogClient::new(env.clone(), Rpc::new(env), cluster.shard.map().await.unwrap());
    let saved = client.submit(INDEX, puts([2], 1), soon()).await.unwrap();
    (client, saved.commit)
}

/// Sends the draft, and cuts the gateway off so many milliseconds later.
async fn send_into_cut(cluster: &Cluster, after_ms: u64) -> JoinHandle<Result<CommitStamp, LogError>> {
    let (client, saved) = gateway(cluster).await;
    let draft = arriving(cluster, DRAFT, saved);
    let sent = tokio::spawn(async move { client.submit(INDEX, draft, soon()).await });
    sleep(Duration::from_millis(after_ms)).await;
    cluster.bed.network.isolate(GATEWAY);
    sleep(Duration::from_millis(100)).await;
    sent
}

async fn last_content(cluster: &Cluster) -> usize {
    sleep(seconds(1)).await;
    let saved = cluster.saved_puts().await;
    saved.iter().rfind(|(_, put)| put.id == "filing-1").unwrap().1.content.len()
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_a_cut_held_up_undoes_no_correction() {
    for (after_ms, elects) in (0..6).flat_map(|after_ms| [(after_ms, false), (after_ms, true)]) {
        let cluster = Cluster::start(after_ms, 3, 0).await;
        let sent = send_into_cut(&cluster, after_ms).await;
        let retry = cluster.submit(arriving(&cluster, DRAFT, Commit::ZERO)).await;
        cluster.submit(arriving(&cluster, CORRECTED, retry.commit)).await;
        if elects {
            cluster.restart(&cluster.leader().await).await;
            cluster.submit(puts([3], 1)).await;
        }
        cluster.bed.network.heal();
        let outcome = sent.await.unwrap();
        assert_eq!(last_content(&cluster).await, CORRECTED, "cut after {after_ms} ms: {outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_overtaken_batch_with_an_unanswered_copy_is_left_in_no_doubt() {
    for after_ms in 0..8 {
        let cluster = Cluster::start(after_ms, 3, 0).await;
        let leader = cluster.leader().await;
        let sent = send_into_cut(&cluster, after_ms).await;
        cluster.submit(arriving(&cluster, CORRECTED, Commit::ZERO)).await;
        // The old leader keeps its copy, and the gateway turns to the next.
        cluster.bed.network.isolate(&leader);
        cluster.bed.network.reconnect(GATEWAY);
        let outcome = sent.await.unwrap();
        cluster.bed.network.heal();

        assert_eq!(last_content(&cluster).await, CORRECTED);
        let draft = cluster.saved_puts().await.into_iter().find(|(_, put)| put.content.len() == DRAFT);
        let expected = draft.map(|(commit, _)| commit).ok_or(LogError::Overtaken { in_doubt: false });
        assert_eq!(outcome.map(|stamp| stamp.commit), expected, "cut after {after_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn a_held_up_batch_is_saved_if_only_its_retry_overtook_it() {
    for elects in [false, true] {
        let cluster = Cluster::start(7, 3, 0).await;
        let sent = send_into_cut(&cluster, 0).await;
        cluster.submit(arriving(&cluster, DRAFT, Commit::ZERO)).await;
        if elects {
            cluster.restart(&cluster.leader().await).await;
        }
        cluster.bed.network.heal();
        sent.await.unwrap().unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_wins_though_its_gateway_has_not_heard_of_what_it_corrects() {
    let cluster = Cluster::start(8, 3, 0).await;
    let (client, saved) = gateway(&cluster).await;
    for idle in [0, 10] {
        sleep(seconds(idle)).await;
        cluster.submit(puts([1], DRAFT)).await;
        client.submit(INDEX, arriving(&cluster, CORRECTED, saved), soon()).await.unwrap();
        assert_eq!(last_content(&cluster).await, CORRECTED);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_whose_monotonic_clock_stood_still_undoes_no_correction() {
    let cluster = Cluster::start(9, 3, 0).await;
    let (client, saved) = gateway(&cluster).await;
    let Arrival { first_time, .. } = arriving(&cluster, DRAFT, saved).arrival.unwrap();
    sleep(seconds(1)).await;
    cluster.submit(puts([1], CORRECTED)).await;
    let mut draft = arriving(&cluster, DRAFT, saved);
    draft.arrival.as_mut().unwrap().first_time = first_time;
    assert_eq!(client.submit(INDEX, draft, soon()).await, OVERTAKEN);
}

#[tokio::test(start_paused = true)]
async fn a_yielding_put_overtakes_whether_it_won_or_lost() {
    for contents in [&[(CORRECTED, true)][..], &[(CORRECTED, false), (DRAFT, true)]] {
        let cluster = Cluster::start(10, 3, 0).await;
        let (client, saved) = gateway(&cluster).await;
        let draft = arriving(&cluster, DRAFT, saved);
        sleep(seconds(1)).await;
        for &(content, is_yielding) in contents {
            cluster.submit(Submission { is_yielding, ..puts([1], content) }).await;
        }
        assert_eq!(client.submit(INDEX, draft, soon()).await, OVERTAKEN, "{contents:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_delete_in_the_place_of_a_held_up_put_is_turned_away() {
    let cluster = Cluster::start(11, 3, 0).await;
    let (client, saved) = gateway(&cluster).await;
    let draft = arriving(&cluster, DRAFT, saved);
    sleep(seconds(1)).await;
    cluster.submit(puts([1], CORRECTED)).await;
    let seal = Submission { arrival: draft.arrival, marks_as_sent: Some(draft.marks()), ..delete(1) };
    assert_eq!(client.submit(INDEX, seal, soon()).await, OVERTAKEN);
}

#[tokio::test(start_paused = true)]
async fn skipped_commit_numbers_hide_no_correction() {
    let cluster = Cluster::start(12, 3, 0).await;
    let (client, saved) = gateway(&cluster).await;
    let draft = arriving(&cluster, DRAFT, saved);
    let corrected = cluster.submit(puts([1], CORRECTED)).await.commit;
    cluster.logs.iter().for_each(|node| cluster.bed.kill(node));
    for node in &cluster.logs {
        cluster.bed.clock(node).set_skew_ms(-30_000);
        cluster.restart(node).await;
    }
    assert!(cluster.submit(puts([3], 1)).await.commit.0 > corrected.0 + 1000);
    assert_eq!(client.submit(INDEX, draft, soon()).await, OVERTAKEN);
}

#[tokio::test(start_paused = true)]
async fn looks_at_the_log_take_turns() {
    let cluster = Cluster::start(13, 3, 0).await;
    let commits = (Commit::ZERO, cluster.submit(puts([1], CORRECTED)).await.commit);
    let (marks, delay) = (puts([1], DRAFT).marks(), Duration::from_millis(5));
    cluster.bed.network.set_delay(delay);
    let began = Instant::now();
    let looks =
        (0..200).map(|_| cluster.client.has_other_content(INDEX, commits, SlotRange::ALL, &marks, soon()));
    assert_eq!(futures::future::join_all(looks).await, vec![Ok(true); 200]);
    assert!(began.elapsed() >= 200 / 4 * 2 * delay, "{:?}", began.elapsed());
}
