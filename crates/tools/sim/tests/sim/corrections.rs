//! A correction that keeps its revision wins over its draft, whatever holds the draft up.

use std::time::Duration;

use tidemark_api::{Op, ReadRequest, WriteRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_sim::{Client, Cluster, Shape, within};
use tidemark_wire::map::Role;
use tokio::time::sleep;

use crate::support::*;

const INDEX: Index = Index::Keyword;

fn put(id: &str, text: &str) -> WriteRequest {
    vec![Op::put_text(id, Revision(1), text, None)].into()
}

async fn stamped(client: &Client, write: WriteRequest) -> WriteRequest {
    let saved = within(seconds(30), async || client.write(INDEX, WriteRequest::default()).await).await;
    WriteRequest { stamp: Some(saved.unwrap().commit), ..write }
}

async fn text_of(client: &Client, id: &str) -> Option<String> {
    let session = Some(client.write(INDEX, WriteRequest::default()).await.unwrap().session);
    let read = ReadRequest { ids: vec![id.into()], session, ..ReadRequest::default() };
    client.read(INDEX, read).await.unwrap().documents.remove(0).text
}

/// Begins a fault at each step of a draft's way through the first gateway. Its writer gives up after 100 ms, and sends a
/// correction through the second. `fault` also gets the round's number. The network heals `lasts` later.
async fn correct_during(lasts: Duration, fault: impl Fn(&Cluster, &Client, usize)) {
    let (cluster, first) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    let second = cluster.clients().remove(1);
    for round in 0..48 {
        let id = format!("corrected-{round}");
        let mut draft = put(&id, "draft");
        if round & 1 != 0 {
            draft = stamped(&first, draft).await;
        }
        let sender = first.clone();
        let late = tokio::spawn(async move { sender.write(INDEX, draft).await });
        sleep(Duration::from_millis(round as u64 / 4)).await;
        fault(&cluster, &first, round);
        let correct = async {
            sleep(Duration::from_millis(100)).await;
            let mut correction = put(&id, "corrected");
            if round & 2 != 0 {
                correction = stamped(&second, correction).await;
            }
            within(seconds(30), async || second.write(INDEX, correction.clone()).await).await.unwrap();
        };
        let heal = async {
            sleep(lasts).await;
            cluster.bed.network.heal();
        };
        tokio::join!(correct, heal);
        let outcome = late.await.unwrap();
        if outcome.is_err() {
            // It may land yet.
            sleep(seconds(1)).await;
        }
        assert_eq!(text_of(&second, &id).await.as_deref(), Some("corrected"), "round {round}: {outcome:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_draft_whose_gateway_is_cut_off_undoes_no_correction() {
    for lasts in [Duration::from_millis(100), Duration::from_millis(400), seconds(4)] {
        correct_during(lasts, |cluster, first, _| cluster.bed.network.isolate(&first.address)).await;
    }
}

/// In some rounds the voter is the leader. No commit is then made between the draft and its correction.
#[tokio::test(start_paused = true)]
async fn a_draft_that_waits_for_an_election_undoes_no_correction() {
    let cut_off_voter = |cluster: &Cluster, _: &Client, round: usize| {
        cluster.bed.network.isolate(&cluster.with_role(Role::Log)[round % 3])
    };
    correct_during(seconds(3), cut_off_voter).await;
}

#[tokio::test(start_paused = true)]
async fn a_draft_that_waits_for_all_the_voters_undoes_no_correction() {
    let cut_off_log = |cluster: &Cluster, _: &Client, _| {
        cluster.with_role(Role::Log).iter().for_each(|voter| cluster.bed.network.isolate(voter))
    };
    for lasts in [Duration::from_millis(400), seconds(3)] {
        correct_during(lasts, cut_off_log).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_just_after_its_acknowledged_draft_is_taken_though_a_voter_dies() {
    for voter in 0..3 {
        let (cluster, first) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
        let second = cluster.clients().remove(1);
        first.write(INDEX, put("a", "draft")).await.unwrap();
        cluster.kill(&cluster.with_role(Role::Log)[voter]);
        second.write(INDEX, put("a", "corrected")).await.unwrap();
        assert_eq!(text_of(&second, "a").await.as_deref(), Some("corrected"));
    }
}

#[tokio::test(start_paused = true)]
async fn stamps_keep_their_order_when_a_restart_skips_commit_numbers() {
    let (cluster, client) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    let draft = stamped(&client, put("a", "draft")).await;
    client.write(INDEX, draft.clone()).await.unwrap();
    let correction = stamped(&client, put("a", "corrected")).await;
    let voters = cluster.with_role(Role::Log);
    voters.iter().for_each(|voter| cluster.cut_power(voter));
    sleep(seconds(10)).await;
    voters.iter().for_each(|voter| cluster.boot(voter));
    let last = stamped(&client, put("a", "final")).await;
    assert!(last.stamp.unwrap().0 > correction.stamp.unwrap().0 + 100, "no numbers were skipped");
    for (write, expected) in
        [(&correction, "corrected"), (&draft, "corrected"), (&last, "final"), (&correction, "final")]
    {
        client.write(INDEX, write.clone()).await.unwrap();
        assert_eq!(text_of(&client, "a").await.as_deref(), Some(expected));
    }
}
