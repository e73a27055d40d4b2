//! What the log does when nothing fails.

use std::time::Duration;

use bytes::Bytes;
use futures::future;
use tidemark_core::{Commit, Commits, Index, SlotRange, Timestamp, limits};
use tidemark_log::{ForLeader, LogError, Submission};
use tidemark_wire::log::{Action, GetHolds, Order, Owner, Rejection, Submit};
use tokio::time::{Instant, sleep};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn each_partition_gets_its_puts_and_every_directive() {
    for voters in [1, 3] {
        let cluster = Cluster::start(1, voters, 0).await;
        let directives = vec![Bytes::from_static(b"new codebook")];
        let stamp = cluster.submit(Submission { directives: directives.clone(), ..puts(0..200, 50) }).await;
        let reply = cluster.client.records(INDEX, Commit(stamp.commit.0 - 1), soon()).await.unwrap();
        assert_eq!(reply.records[0].stamp, stamp);

        for partition in 0..3 {
            let slots = SlotRange::of_partition(partition, 3);
            let changes = cluster.client.changes(INDEX, &reply.records[..1], slots, soon()).await.unwrap();
            let mut expected = puts(0..200, 50).puts;
            expected.retain(|put| slots.contains(put.key));
            expected.sort_by_key(|put| put.key.slot());
            assert_eq!((&changes[0].puts, &changes[0].directives), (&expected, &directives));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn commits_are_prompt_when_idle_and_paced_under_load() {
    let cluster = Cluster::start(2, 3, 0).await;
    for number in 0..10 {
        sleep(Duration::from_millis(333)).await;
        let started = Instant::now();
        cluster.submit(puts([number], 50)).await;
        assert!(started.elapsed() < Duration::from_millis(50), "{:?}", started.elapsed());
    }
    let writes = (0..1000).map(async |number| {
        sleep(Duration::from_millis(number)).await;
        cluster.submit(puts([number], 50)).await.commit.0
    });
    let commits = future::join_all(writes).await;
    assert!((20..=52).contains(&(commits[999] - commits[0])), "{} commits", commits[999] - commits[0]);

    let history = cluster.history().await;
    assert!(history.windows(2).all(|pair| pair[1].stamp.time.millis_since(pair[0].stamp.time) <= 250));
}

#[tokio::test(start_paused = true)]
async fn the_largest_batch_is_saved_and_a_larger_one_refused() {
    let cluster = Cluster::start(3, 3, 0).await;
    cluster.submit(puts(0..8, limits::MAX_TEXT_BYTES)).await;
    let saved = cluster.saved_puts().await;
    assert!(
        saved.len() == 8 && saved.iter().all(|(_, got)| *got == put(got.revision.0, limits::MAX_TEXT_BYTES))
    );
    let refused = cluster.client.submit(INDEX, puts(0..13, limits::MAX_TEXT_BYTES), soon()).await;
    assert!(matches!(refused, Err(LogError::TooLarge { .. })));
}

#[tokio::test(start_paused = true)]
async fn watermarks_give_the_source_time_until_their_writer_is_removed() {
    let cluster = Cluster::start(4, 3, 0).await;
    let watermarks = vec![("early".to_string(), Timestamp(10)), ("late".to_string(), Timestamp(20))];
    let stamp = cluster.submit(Submission { watermarks: watermarks.clone(), ..Submission::default() }).await;
    assert_eq!(stamp.source_time, Some(Timestamp(10)));
    assert_eq!(cluster.client.status(INDEX, soon()).await.unwrap().writers, watermarks);
    let remove = async || cluster.client.remove_writer(INDEX, "early", soon()).await;
    assert_eq!(remove().await.unwrap().source_time, Some(Timestamp(20)));
    assert_eq!(remove().await, Err(Rejection::NotFound.into()));
}

#[tokio::test(start_paused = true)]
async fn a_hold_is_in_all_three_indexes_or_none() {
    let cluster = Cluster::start(5, 3, 0).await;
    let client = &cluster.client;
    let held = async |index| {
        sleep(seconds(1)).await;
        let records = client.records(index, Commit::ZERO, soon()).await.unwrap().records;
        records.iter().fold(Vec::new(), |held, record| record.held.applied_to(&held).unwrap_or(held))
    };
    sleep(seconds(1)).await;
    let at = Commits::from_fn(|_| Commit(2));
    let bad = client
        .place_hold(Owner::Backup, "bad".into(), Commits { token: Commit(9999), ..at }, seconds(60), soon())
        .await;
    assert!(matches!(bad, Err(LogError::Rejected(Rejection::CommitAhead { index: Index::Token, .. }))));
    assert_eq!((client.holds(None, soon()).await.unwrap(), held(Index::Dense).await), (vec![], vec![]));

    let hold = client.place_hold(Owner::Backup, "cited".into(), at, seconds(60), soon()).await.unwrap();
    sleep(RETENTION).await;
    assert_eq!(client.holds(None, soon()).await.unwrap(), std::slice::from_ref(&hold));
    assert_eq!(future::join_all(Index::ALL.map(held)).await, [[Commit(2)]; 3]);

    client.release_hold(&hold.id, None, soon()).await.unwrap();
    assert!(future::join_all(Index::ALL.map(held)).await.iter().all(Vec::is_empty));
    assert_eq!(client.release_hold(&hold.id, None, soon()).await, Err(Rejection::NotFound.into()));
    let late = client.place_hold(Owner::Backup, "late".into(), at, seconds(60), soon()).await;
    assert!(matches!(late, Err(LogError::Rejected(Rejection::CommitExpired { .. }))));
}

#[tokio::test(start_paused = true)]
async fn the_part_of_a_hold_that_a_dying_gateway_left_is_hidden_and_then_swept() {
    let cluster = Cluster::start(6, 1, 0).await;
    let (client, node, at) = (&cluster.client, &cluster.logs[0], Commits::default());
    let whole = client.place_hold(Owner::Backup, "cited".into(), at, seconds(3600), soon()).await.unwrap();
    let action = Action::PlaceHold {
        id: "part".into(),
        label: String::new(),
        at,
        ttl_ms: 3_600_000,
        owner: Owner::Backup,
    };
    let order = Order { id: 1, expires: Commit(1000), action }.into();
    cluster
        .rpc
        .call(
            node,
            &ForLeader::of_any_log(
                INDEX,
                Submit {
                    index: INDEX,
                    order,
                    leads: Vec::new(),
                    puts: Vec::new(),
                    checks: Vec::new(),
                    known_step: None,
                },
            ),
            soon(),
        )
        .await
        .unwrap()
        .outcome
        .unwrap();

    let parts = async || {
        cluster
            .rpc
            .call(node, &ForLeader::of_any_log(INDEX, GetHolds { index: INDEX, owner: None }), soon())
            .await
            .unwrap()
            .len()
    };
    assert_eq!((parts().await, client.holds(None, soon()).await.unwrap()), (2, vec![whole.clone()]));
    sleep(seconds(125)).await;
    assert_eq!((parts().await, client.holds(None, soon()).await.unwrap()), (1, vec![whole]));
}
