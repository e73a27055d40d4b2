//! A correction that keeps its revision wins over its draft, whatever holds the draft up.

mod precedence;

mod lagging_text;

use std::time::Duration;

use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidemark_api::{ErrorCode, Op, ReadRequest, Wait, WriteRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_sim::{Client, Cluster, Shape, within};
use tidemark_wire::map::Role;
use tokio::time::{Instant, sleep};

use crate::support::*;

const INDEX: Index = Index::Keyword;

fn put(id: &str, text: &str) -> WriteRequest {
    vec![Op::put_text(id, Revision(1), text, None)].into()
}

pub async fn stamped(client: &Client, write: WriteRequest) -> WriteRequest {
    let saved = within(seconds(30), async || client.write(INDEX, WriteRequest::default()).await).await;
    WriteRequest { stamp: Some(saved.unwrap().commit), ..write }
}

async fn text_of(client: &Client, id: &str) -> Option<String> {
    let session = Some(client.write(INDEX, WriteRequest::default()).await.unwrap().session);
    let read = ReadRequest { ids: vec![id.into()], session, ..ReadRequest::default() };
    client.read(INDEX, read).await.unwrap().documents.remove(0).text
}

/// Sends a correction until it is confirmed, and returns how many stamps that took. A draft without a stamp that lands after
/// the first was taken beats it, and the answer says so.
async fn correct(client: &Client, id: &str) -> usize {
    for attempt in 1..=2 {
        let correction = stamped(client, put(id, "corrected")).await;
        let saved =
            within(seconds(30), async || client.write(INDEX, correction.clone()).await).await.unwrap();
        let waiting = WriteRequest { wait: Some(Wait::Searchable), ..correction };
        let saved = match saved.unchecked.is_empty() {
            true => saved,
            false => within(seconds(60), async || client.write(INDEX, waiting.clone()).await).await.unwrap(),
        };
        if saved.superseded.is_none_or(|ids| ids.is_empty()) {
            return attempt;
        }
    }
    panic!("one draft has beaten two corrections of {id}")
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
        let correction = async {
            sleep(Duration::from_millis(100)).await;
            let attempts = correct(&second, &id).await;
            assert!(
                attempts == 1 || round & 1 == 0,
                "it lost to a draft with an older stamp in round {round}"
            );
        };
        let heal = async {
            sleep(lasts).await;
            cluster.bed.network.heal();
        };
        tokio::join!(correction, heal);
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

/// Says whether a batch that is held up on its way to the gateway is saved.
async fn send_after(client: &Client, write: WriteRequest, held_up: Duration) -> bool {
    sleep(held_up).await;
    client.write(INDEX, write).await.is_ok()
}

/// The rounds begin at every phase of the commits and of the gateways' barriers, on an idle index and then on a busy one.
#[tokio::test(start_paused = true)]
async fn a_draft_that_comes_at_any_time_around_its_correction_does_not_undo_it() {
    let (cluster, first) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    let clients = cluster.clients();
    // With this lag the shard knows of neither when the other comes.
    cluster.delay_applying(&cluster.with_role(Role::Shard)[0], INDEX, seconds(2));
    sleep(seconds(5)).await;
    let mut outcomes = std::collections::BTreeSet::new();
    for round in 0..100 {
        if round == 50 {
            let busy = first.clone();
            tokio::spawn(async move { while busy.write(INDEX, WriteRequest::default()).await.is_ok() {} });
        }
        let (id, second) = (format!("corrected-{round}"), &clients[round as usize % 2]);
        sleep(Duration::from_millis(round % 50 * 3)).await;
        let draft = send_after(&first, put(&id, "draft"), Duration::from_millis(round % 50));
        outcomes.insert(tokio::join!(draft, correct(second, &id)));
    }
    assert_eq!(Vec::from_iter(outcomes), [(false, 1), (true, 1), (true, 2)]);
    sleep(seconds(3)).await;
    let ids = (0..100).map(|round| format!("corrected-{round}")).collect();
    for held in first.read(INDEX, ReadRequest { ids, ..ReadRequest::default() }).await.unwrap().documents {
        assert_eq!(held.text.as_deref(), Some("corrected"), "{}", held.id);
    }
}

#[tokio::test(start_paused = true)]
async fn a_draft_is_refused_however_soon_it_follows_an_acknowledged_correction() {
    let (cluster, first) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    let clients = cluster.clients();
    for round in 0..96 {
        let id = format!("corrected-{round}");
        sleep(Duration::from_millis(round % 23)).await;
        clients[round as usize % 2].write(INDEX, put(&id, "corrected")).await.unwrap();
        sleep(Duration::from_millis([0, 10, 100, 500][round as usize / 2 % 4])).await;
        cluster.bed.network.set_extra_delay(&first.address, Duration::from_millis(round / 8));
        let refusal = first.write(INDEX, put(&id, "draft")).await.unwrap_err();
        assert_eq!(refusal.code(), Some(ErrorCode::NeedsStamp), "round {round}");
        cluster.bed.network.heal();
        assert_eq!(text_of(&first, &id).await.as_deref(), Some("corrected"), "round {round}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_whose_gateway_was_cut_off_before_the_draft_came_wins() {
    let (cluster, first) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    let (second, network) = (cluster.clients().remove(1), &cluster.bed.network);
    for round in 0..12 {
        let id = format!("corrected-{round}");
        network.isolate(&second.address);
        sleep(Duration::from_millis(200)).await;
        let faults = async {
            sleep(Duration::from_millis(round)).await;
            network.isolate(&first.address);
            sleep(Duration::from_millis(200)).await;
            network.reconnect(&second.address);
        };
        let correction = async {
            sleep(Duration::from_millis(100)).await;
            correct(&second, &id).await;
            network.heal();
        };
        let _ = tokio::join!(first.write(INDEX, put(&id, "draft")), faults, correction);
        assert_eq!(text_of(&second, &id).await.as_deref(), Some("corrected"), "round {round}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_stamped_draft_loses_to_a_put_without_a_stamp_that_was_sent_later_and_came_first() {
    let (cluster, first) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    let second = cluster.clients().remove(1);
    let draft = stamped(&first, put("a", "draft")).await;
    second.write(INDEX, put("a", "corrected")).await.unwrap();
    for _ in 0..2 {
        assert_eq!(first.write(INDEX, draft.clone()).await.unwrap().superseded.unwrap(), ["a"]);
        assert_eq!(text_of(&first, "a").await.as_deref(), Some("corrected"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_new_filing_that_comes_during_an_outage_is_saved_when_that_ends() {
    let (cluster, client) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    cluster.bed.network.isolate(&client.address);
    let heal = async {
        sleep(seconds(4)).await;
        cluster.bed.network.heal();
    };
    tokio::join!(client.write(INDEX, put("a", "new")), heal).0.unwrap();
}

#[tokio::test(start_paused = true)]
async fn batches_keep_their_order_through_a_restart_of_the_voters() {
    for voters in [1, 3] {
        let (cluster, first) = loaded(Shape { voters, partitions: 1, replicas: 1, ..Shape::default() }).await;
        let second = cluster.clients().remove(1);
        first.write(INDEX, put("acknowledged", "draft")).await.unwrap();
        let sound = stamped(&first, put("acknowledged", "corrected")).await;
        let logs = cluster.with_role(Role::Log);
        logs.iter().for_each(|log| cluster.kill(log));
        let boot = async {
            sleep(seconds(1)).await;
            logs.iter().for_each(|log| cluster.boot(log));
        };
        let correction = async {
            sleep(Duration::from_millis(100)).await;
            correct(&second, "abandoned").await
        };
        let (new, sound, ..) = tokio::join!(
            second.write(INDEX, put("new", "filed")),
            first.write(INDEX, sound),
            first.write(INDEX, put("abandoned", "draft")),
            correction,
            boot
        );
        new.unwrap();
        assert_eq!(sound.unwrap().superseded, None);
        for (id, text) in [("new", "filed"), ("acknowledged", "corrected"), ("abandoned", "corrected")] {
            assert_eq!(text_of(&second, id).await.as_deref(), Some(text), "{id} with {voters} voters");
        }
    }
}

/// Each request may be held up, and the network cuts off gateways and voters at random.
#[tokio::test(start_paused = true)]
async fn no_acknowledged_correction_loses_whatever_holds_it_or_its_draft_up() {
    let (cluster, client) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    let clients = cluster.clients();
    let nodes = [cluster.with_role(Role::Log), cluster.with_role(Role::Gateway)].concat();
    let end = Instant::now() + seconds(40);
    let one_of = |random: &mut StdRng, ms: &[u64]| Duration::from_millis(*ms.choose(random).unwrap());
    let faults = async {
        let random = &mut StdRng::seed_from_u64(0);
        while Instant::now() < end {
            sleep(Duration::from_millis(random.random_range(50..400))).await;
            let count = random.random_range(1..=2);
            nodes.choose_multiple(random, count).for_each(|node| cluster.bed.network.isolate(node));
            sleep(one_of(random, &[60, 200, 600, 2000])).await;
            cluster.bed.network.heal();
        }
    };
    let way = |random: &mut StdRng| {
        let waits = [0, 0, 10, 40, 80, 300];
        (clients.choose(random).unwrap().clone(), one_of(random, &waits) + one_of(random, &waits))
    };
    let writer = async |seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut drafts = Vec::new();
        while Instant::now() < end {
            let id = format!("corrected-{seed}-{}", drafts.len());
            let ((client, held_up), draft) = (way(random), put(&id, "draft"));
            drafts.push((id.clone(), tokio::spawn(async move { send_after(&client, draft, held_up).await })));
            sleep(one_of(random, &[21, 30, 60, 200])).await;
            let (client, held_up) = way(random);
            sleep(held_up).await;
            correct(&client, &id).await;
        }
        drafts
    };
    let ((), drafts) = tokio::join!(faults, join_all((1..=24).map(writer)));
    let (ids, drafts): (Vec<_>, Vec<_>) = drafts.into_iter().flatten().unzip();
    assert!(ids.len() > 500, "only {} corrections were saved", ids.len());
    join_all(drafts).await;
    let session = Some(client.write(INDEX, WriteRequest::default()).await.unwrap().session);
    for ids in ids.chunks(100) {
        let read = ReadRequest { ids: ids.into(), session, ..ReadRequest::default() };
        for held in client.read(INDEX, read).await.unwrap().documents {
            assert_eq!(held.text.as_deref(), Some("corrected"), "{}", held.id);
        }
    }
}

/// The two are joined into one submission with a third batch, which has nothing to do with them.
#[tokio::test(start_paused = true)]
async fn of_two_batches_that_come_together_one_is_refused_unless_they_agree() {
    let (_cluster, client) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    let send = |id, text| send_after(&client, put(id, text), Duration::from_millis(60));
    let saved = join_all([
        send("a", "one"),
        send("a", "other"),
        send("b", "same"),
        send("b", "same"),
        send("c", "new"),
    ]);
    let saved = saved.await;
    assert_eq!(saved[1..], [!saved[0], true, true, true]);
    assert_eq!(text_of(&client, "a").await.as_deref(), Some(if saved[0] { "one" } else { "other" }));
}

#[tokio::test(start_paused = true)]
async fn a_held_up_batch_without_a_rival_does_not_wait_for_a_lagging_shard() {
    let (cluster, client) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    cluster.delay_applying(&cluster.with_role(Role::Shard)[0], INDEX, seconds(3));
    let began = Instant::now();
    assert!(send_after(&client, put("a", "new"), Duration::from_millis(300)).await);
    assert!(began.elapsed() < seconds(1), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_held_up_batch_waits_out_any_lag_that_is_within_the_bound() {
    let shape = Shape { partitions: 1, replicas: 1, lag_bound: seconds(60), ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    cluster.delay_applying(&cluster.with_role(Role::Shard)[0], INDEX, seconds(18));
    sleep(seconds(25)).await;
    let send = || send_after(&client, put("a", "new"), Duration::from_millis(300));
    assert_eq!(tokio::join!(send(), send()), (true, true));
}

#[tokio::test(start_paused = true)]
async fn a_correction_just_after_its_acknowledged_draft_is_taken_though_a_voter_dies() {
    for voter in 0..3 {
        let (cluster, first) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
        let second = cluster.clients().remove(1);
        let stamp = Some(first.write(INDEX, put("a", "draft")).await.unwrap().commit);
        cluster.kill(&cluster.with_role(Role::Log)[voter]);
        second.write(INDEX, WriteRequest { stamp, ..put("a", "corrected") }).await.unwrap();
        assert_eq!(text_of(&second, "a").await.as_deref(), Some("corrected"));
    }
}

/// The two voters that are left disagree on whether the draft had been saved when the correction came.
#[tokio::test(start_paused = true)]
async fn a_correction_just_after_its_draft_is_taken_though_the_leader_dies_while_another_voter_is_behind() {
    let (cluster, first) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    let second = cluster.clients().remove(1);
    let status = first.call(|gateway| async move { gateway.status().await }).await.unwrap();
    let (leader, followers): (Vec<_>, Vec<_>) = (cluster.with_role(Role::Log).into_iter())
        .partition(|voter| status.indexes[INDEX].leader.as_deref() == Some(&**voter));
    cluster.bed.network.cut(&leader[0], &followers[0]);
    let mut stamp = None;
    for _ in 0..3 {
        stamp = Some(first.write(INDEX, put("a", "draft")).await.unwrap().commit);
    }
    cluster.kill(&leader[0]);
    second.write(INDEX, WriteRequest { stamp, ..put("a", "corrected") }).await.unwrap();
    assert_eq!(text_of(&second, "a").await.as_deref(), Some("corrected"));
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

#[tokio::test(start_paused = true)]
async fn a_write_that_must_ask_an_overloaded_shard_waits_for_it() {
    let (cluster, client) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    let shard = cluster.bed.speed(&cluster.with_role(Role::Shard)[0]);
    shard.set_overloaded(true);
    let relief = async {
        sleep(seconds(3)).await;
        shard.set_overloaded(false);
    };
    let send = || send_after(&client, put("a", "new"), Duration::from_millis(300));
    let searchable = WriteRequest { wait: Some(Wait::Searchable), ..put("b", "new") };
    let (first, second, searchable, ()) =
        tokio::join!(send(), send(), client.write(INDEX, searchable), relief);
    assert_eq!((first, second, searchable.is_ok()), (true, true, true));
}

/// Nobody can read the sealed row, but its words count in the other filings' scores until the keyword index has the delete.
#[tokio::test(start_paused = true)]
async fn a_late_draft_replaces_no_correction_that_another_index_has_sealed() {
    let (_cluster, client) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
    let score = async |session| {
        let search = serde_json::from_value(serde_json::json!({"text": "petition", "session": session}));
        client.search(search.unwrap()).await.unwrap().hits[0].scores.keyword.unwrap()
    };
    write(&client, INDEX, Op::put_text(tidemark_sim::filings::id(0), Revision(2), "petition", None))
        .await
        .unwrap();
    client.write(INDEX, put("a", "a draft petition")).await.unwrap();
    correct(&client, "a").await;
    write(&client, Index::Token, Op::delete("a", Revision(1))).await.unwrap();
    sleep(seconds(1)).await;
    let before = score(None).await;

    let late = client.write(INDEX, put("a", "a draft petition")).await.unwrap();
    assert_eq!(score(Some(late.session)).await, before);
    assert!(late.lost.is_empty() && late.unchecked.is_empty(), "{late:?}");
}
