//! A replica that has the only copy of saved writes gives them back to the log before its files are replaced.

use std::{ops::Range, sync::Arc, time::Duration};

use serde_json::json;
use tidemark_api::{ErasurePhase, Op, ReadRequest, SealRuleRequest, Session};
use tidemark_check::Gateway;
use tidemark_core::{Commits, Condition, Filter, Index, Revision, Scalar, Timestamp};
use tidemark_env::{Clock, Disk, state_file};
use tidemark_map::NodeAction;
use tidemark_seals::{Extent, Fact, SealOrder, StandingOrder};
use tidemark_sim::{Client, Cluster, Secret, Shape, filings, within};
use tidemark_wire::{
    Address,
    erasure::{Clean, Cleanness, Goal},
    map::Role,
};
use tokio::time::{Instant, sleep};

use crate::{
    beyond_the_copies::{force_recovery, try_opening_past_down_shards},
    old_disks::until_closed,
    support::*,
    withheld_rows::{settle_all, until_erasure_is},
};

/// Longer than the log keeps a commit that two replicas have saved.
const LOG_MOVES_ON: u64 = 60;

struct Story {
    cluster: Arc<Cluster>,
    client: Client,
    logs: Vec<Address>,
    /// The one replica that has seen the lost writes. It is down.
    witness: Address,
    loss_began: Timestamp,
}

impl Story {
    /// Every log node returns with a disk from before the writes.
    async fn of_lost(writes: impl AsyncFnOnce(&Client)) -> Self {
        Self::of_kept_and_lost(async |_| {}, writes).await
    }

    /// The same, with disks from after `kept`.
    async fn of_kept_and_lost(kept: impl AsyncFnOnce(&Client), writes: impl AsyncFnOnce(&Client)) -> Self {
        let shape =
            Shape { voters: 3, spare_logs: 0, partitions: 1, replicas: 3, gateways: 1, ..Shape::default() };
        let (cluster, client) = loaded(shape).await;
        let (logs, shards) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
        kept(&client).await;
        shards[1..].iter().for_each(|shard| cluster.kill(shard));
        let images = Vec::from_iter(logs.iter().map(|log| cluster.bed.disk(log).snapshot()));
        let loss_began = cluster.bed.clock(&logs[0]).now();
        sleep(seconds(1)).await;
        writes(&client).await;
        sleep(seconds(8)).await;
        cluster.all().iter().for_each(|node| cluster.cut_power(node));
        logs.iter().zip(&images).for_each(|(log, image)| cluster.bed.disk(log).restore(image));
        cluster.all().iter().filter(|node| **node != shards[0]).for_each(|node| cluster.boot(node));
        sleep(seconds(10)).await;
        Self { cluster, client, logs, witness: shards[0].clone(), loss_began }
    }

    /// The witness, of partition 0, alone gets the writes. It is down throughout a recovery, and the cluster is open.
    async fn after_recovery(shape: Shape, writes: impl AsyncFnOnce(&Client)) -> Self {
        let (cluster, client) = loaded(Shape { gateways: 1, ..shape }).await;
        let (logs, witness) = (cluster.with_role(Role::Log), replicas(&cluster, 0).await.remove(0));
        let mut behind = [cluster.with_role(Role::Shard), vec![logs[0].clone()]].concat();
        behind.retain(|node| *node != witness);
        sleep(seconds(8)).await;
        behind.iter().for_each(|node| cluster.kill(node));
        sleep(seconds(3)).await;
        writes(&client).await;
        sleep(seconds(8)).await;
        [&logs[1], &logs[2], &witness].into_iter().for_each(|node| cluster.kill(node));
        logs[1..].iter().for_each(|log| cluster.bed.disk(log).restore(&Default::default()));
        behind.iter().for_each(|node| cluster.boot(node));
        let story = Self { cluster, client, logs, witness, loss_began: Timestamp(0) };
        story.force_recovery().await;
        story.open().await;
        story
    }

    /// No shard is restarted.
    async fn force_recovery(&self) {
        let Self { cluster, logs, .. } = self;
        logs[1..].iter().for_each(|log| cluster.kill(log));
        sleep(seconds(3)).await;
        cluster.force_recovery(&logs[..1]).await.unwrap();
        logs[1..].iter().for_each(|log| cluster.boot(log));
        sleep(seconds(20)).await;
    }

    /// Repeats no seal first. Returns what the closure said.
    async fn open(&self) -> String {
        until_closed(&self.client).await;
        let status = self.client.call(|gateway| async move { gateway.status().await }).await.unwrap();
        let closed = status.closed.unwrap();
        try_opening_past_down_shards(&self.cluster, &self.client).await.unwrap();
        closed.message
    }

    /// The witness speaks before the recovery.
    async fn recover(&self) {
        self.cluster.boot(&self.witness);
        until_closed(&self.client).await;
        self.force_recovery().await;
        self.open().await;
        self.until_healthy().await;
    }

    async fn until_healthy(&self) {
        self.cluster.until_healthy(seconds(60)).await.unwrap();
    }

    async fn revisions(&self, index: Index, numbers: Range<u64>) -> Vec<Option<u64>> {
        let request = ReadRequest { ids: numbers.map(filings::id).collect(), ..ReadRequest::default() };
        let documents = self.client.read(index, request).await.unwrap().documents;
        documents.iter().map(|document| document.revision.map(|revision| revision.0)).collect()
    }

    async fn text(&self, number: u64) -> String {
        let request = ReadRequest { ids: vec![filings::id(number)], ..ReadRequest::default() };
        self.client.read(Index::Keyword, request).await.unwrap().documents.remove(0).text.unwrap()
    }

    /// Whether the index holds each of these filings, and withholds it.
    async fn withholds(&self, index: Index, numbers: Range<u64>) -> bool {
        let request = ReadRequest { ids: numbers.map(filings::id).collect(), ..ReadRequest::default() };
        let documents = self.client.read(index, request).await.unwrap().documents;
        documents.iter().all(|it| it.veiled && it.text.is_none() && it.vector.is_none())
    }

    async fn assert_has_seal_and_puts(&self) {
        assert_eq!(count_held(&self.client, 0..1, Session::default()).await, 0, "the seal is gone");
        for index in Index::ALL {
            assert_eq!(self.revisions(index, 99..101).await, [Some(2); 2], "{index} puts are gone");
        }
    }
}

async fn seal_and_put(client: &Client) {
    delete(client, 0).await.unwrap();
    for index in Index::ALL {
        client
            .write(index, Vec::from_iter((99..101).map(|it| filings::put(index, it, 2))).into())
            .await
            .unwrap();
    }
}

fn in_docket(number: u64, text: &str, docket: &str) -> Op {
    let fields = serde_json::from_str(&json!({"docket": docket}).to_string()).unwrap();
    Op::put_text(filings::id(number), Revision(1), text, Some(fields))
}

async fn put_text(client: &Client, number: u64, text: &str, docket: &str) {
    write(client, Index::Keyword, in_docket(number, text, docket)).await.unwrap();
}

async fn correct_text(client: &Client, number: u64, text: &str, docket: &str) {
    correct(client, Index::Keyword, in_docket(number, text, docket)).await.unwrap();
}

async fn make_rule(client: &Client, docket: &str) -> String {
    let request: SealRuleRequest = serde_json::from_value(json!({"filter": {"docket": docket}})).unwrap();
    client.call(|gateway| async move { gateway.add_seal_rule(request).await }).await.unwrap().rule.id
}

async fn lift_rule(client: &Client, id: String) {
    client.call(|gateway| async move { gateway.lift_seal_rule(&id).await }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_recovery_after_old_disks_keeps_what_one_replica_had_and_what_was_written_since() {
    for wait in [0, LOG_MOVES_ON] {
        let story = Story::of_lost(seal_and_put).await;
        let since = delete(&story.client, 1).await.unwrap();
        sleep(seconds(wait)).await;
        story.recover().await;
        story.assert_has_seal_and_puts().await;
        assert_eq!(count_held(&story.client, FILINGS, since).await, 98);
    }
}

#[tokio::test(start_paused = true)]
async fn a_witness_that_was_away_until_after_the_recovery_reports_the_loss_and_makes_it_good() {
    for wait in [0, LOG_MOVES_ON] {
        let story = Story::of_lost(seal_and_put).await;
        sleep(seconds(wait)).await;
        story.force_recovery().await;
        story.open().await;
        story.cluster.boot(&story.witness);
        sleep(seconds(5)).await;
        let message = story.open().await;
        let is_named = |ms| message.contains(&format!("seals after {}", story.loss_began.minus_millis(ms)));
        assert!((0..1000).any(is_named), "the loss began at {}: {message}", story.loss_began);
        story.until_healthy().await;
        story.assert_has_seal_and_puts().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_witness_whose_loss_the_recovery_has_named_does_not_close_the_cluster_again() {
    let story = Story::of_lost(seal_and_put).await;
    story.cluster.boot(&story.witness);
    until_closed(&story.client).await;
    story.cluster.kill(&story.witness);
    story.force_recovery().await;
    story.open().await;
    story.cluster.boot(&story.witness);
    story.until_healthy().await;
    story.assert_has_seal_and_puts().await;
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_was_ahead_and_down_throughout_a_recovery_loses_nothing() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let (logs, shards) = (cluster.with_role(Role::Log), replicas(&cluster, 0).await);
    [&logs[0], &shards[1]].into_iter().for_each(|node| cluster.kill(node));
    sleep(seconds(3)).await;
    seal_and_put(&client).await;
    sleep(seconds(8)).await;
    [&logs[1], &logs[2], &shards[0]].into_iter().for_each(|node| cluster.kill(node));
    logs[1..].iter().for_each(|log| cluster.bed.disk(log).restore(&Default::default()));
    [&logs[0], &shards[1]].into_iter().for_each(|node| cluster.boot(node));
    let story = Story { cluster, client, logs, witness: shards[0].clone(), loss_began: Timestamp(0) };
    story.force_recovery().await;
    story.open().await;
    story.cluster.boot(&story.witness);
    story.until_healthy().await;
    story.assert_has_seal_and_puts().await;
}

#[tokio::test(start_paused = true)]
async fn a_handover_brings_back_doubts_with_their_texts_and_settlements() {
    let list = async |client: &Client| {
        client.call(|gateway| async move { gateway.doubts(Default::default()).await }).await.unwrap().filings
    };
    let story = Story::of_kept_and_lost(
        async |client| {
            let filter =
                Filter(vec![("docket".into(), Condition::AnyOf(vec![Scalar::Text("sealed".into())]))]);
            let rule =
                StandingOrder::foreign(SealOrder::new(filter.into(), Extent::Forever, Timestamp(0), 7));
            let import = json!({"seals": [], "past_seals": [Fact::Standing(rule).to_string()]});
            let import = serde_json::from_value(import).unwrap();
            client.call(|gateway| async move { gateway.import_seals(import).await }).await.unwrap();
            while client.call(async |gateway| gateway.finish_sweeps().await).await.unwrap().unswept > 0 {}
        },
        async |client| {
            put_text(client, 1001, "found public", "sealed").await;
            let looks = vec![list(client).await.remove(0).look];
            let request =
                tidemark_api::SettleRequest { finding: tidemark_api::Finding::Public, whole: false, looks };
            client.call(|gateway| async move { gateway.settle(request).await }).await.unwrap();
            put_text(client, 1002, "in doubt", "sealed").await;
        },
    )
    .await;
    story.cluster.boot(&story.witness);
    until_closed(&story.client).await;
    story.cluster.kill(&story.witness);
    story.force_recovery().await;
    story.open().await;
    story.cluster.boot(&story.witness);
    story.until_healthy().await;
    let listed = Vec::from_iter(
        list(&story.client).await.into_iter().map(|it| (it.id.unwrap(), it.revision.is_some())),
    );
    assert_eq!(listed, [(filings::id(1002), true)]);
    let request = ReadRequest { ids: [1001, 1002].map(filings::id).into(), ..ReadRequest::default() };
    let documents = story.client.read(Index::Keyword, request).await.unwrap().documents;
    assert_eq!(Vec::from_iter(documents.iter().map(|it| it.text.as_deref())), [Some("found public"), None]);
}

#[tokio::test(start_paused = true)]
async fn an_index_gets_back_its_own_delete_though_another_index_has_the_same() {
    let delete = || Op::delete(filings::id(100), Revision(1));
    let story = Story::of_kept_and_lost(
        async |client| _ = write(client, Index::Keyword, delete()).await.unwrap(),
        async |client| _ = write(client, Index::Dense, delete()).await.unwrap(),
    )
    .await;
    story.recover().await;
    let request = ReadRequest { ids: vec![filings::id(100)], ..ReadRequest::default() };
    let documents = story.client.read(Index::Dense, request).await.unwrap().documents;
    assert_eq!(documents[0].deleted_revision, Some(Revision(1)));
}

#[tokio::test(start_paused = true)]
async fn a_text_that_only_another_index_has_sealed_is_handed_over_unless_an_erasure_has_come_between() {
    for is_erased in [false, true] {
        let secret = Secret(1001);
        let story =
            Story::after_recovery(Shape { partitions: 1, replicas: 3, ..Shape::default() }, async |client| {
                write(client, Index::Keyword, secret.put(Index::Keyword)).await.unwrap();
                write(client, Index::Dense, Op::delete(secret.id(), Revision(1))).await.unwrap();
            })
            .await;
        if is_erased {
            story.client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
            until_erasure_is(&story.client, ErasurePhase::Finished).await;
        }
        story.cluster.boot(&story.witness);
        story.until_healthy().await;
        let request = ReadRequest { ids: vec![secret.id()], ..ReadRequest::default() };
        let held = story.client.read(Index::Keyword, request).await.unwrap().documents.remove(0);
        assert_eq!((held.revision, held.text), (Some(Revision(1)).filter(|_| !is_erased), None));
        assert_eq!(secret.ensure_gone(&story.cluster).is_ok(), is_erased);
    }
}

#[tokio::test(start_paused = true)]
async fn a_handover_brings_back_no_vectors_of_a_sealed_filing_that_was_erased_meanwhile() {
    hand_over_settled_vectors(Return::AfterErasure).await;
}

#[tokio::test(start_paused = true)]
async fn an_erasure_takes_sealed_vectors_that_are_handed_over_while_it_deletes() {
    hand_over_settled_vectors(Return::WhileDeleting).await;
}

#[tokio::test(start_paused = true)]
async fn an_erasure_takes_sealed_vectors_that_were_handed_over_before_it() {
    hand_over_settled_vectors(Return::BeforeErasure).await;
}

/// When the witness starts.
#[derive(PartialEq)]
enum Return {
    BeforeErasure,
    WhileDeleting,
    AfterErasure,
}

async fn hand_over_settled_vectors(when: Return) {
    let (kept, lost) = (Secret(5), Secret(1001));
    let story =
        Story::after_recovery(Shape { partitions: 1, replicas: 3, ..Shape::default() }, async |client| {
            for index in [Index::Dense, Index::Token] {
                write(client, index, lost.put(index)).await.unwrap();
            }
        })
        .await;
    let client = &story.client;
    let rule = serde_json::from_value(json!({"filter": {"docket": "sealed"}, "imported": true})).unwrap();
    client.call(|gateway| async move { gateway.add_seal_rule(rule).await }).await.unwrap();
    for secret in [kept, lost] {
        correct_text(client, secret.0, "a draft", "sealed").await;
    }
    settle_all(client, "sealed", false).await;
    if when != Return::AfterErasure {
        for shard in story.cluster.with_role(Role::Shard).iter().filter(|it| **it != story.witness) {
            story.cluster.kill(shard);
            story.cluster.boot(shard);
        }
        sleep(seconds(20)).await;
    }
    let erase = async || client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
    if when == Return::BeforeErasure {
        story.cluster.boot(&story.witness);
        sleep(seconds(5)).await;
    }
    if when == Return::WhileDeleting {
        // Giving this delete to the other indexes makes the phase last for over a second.
        write(client, Index::Keyword, Op::delete(filings::id(6), Revision(1))).await.unwrap();
    }
    erase().await;
    if when == Return::WhileDeleting {
        story.cluster.boot(&story.witness);
    }
    assert_eq!(until_erasure_is(client, ErasurePhase::Finished).await.withheld, Some(0));
    if when == Return::AfterErasure {
        story.cluster.boot(&story.witness);
    }
    story.until_healthy().await;
    for secret in [kept, lost] {
        secret.ensure_gone(&story.cluster).expect("sealed content stayed");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_put_undoes_no_later_correction_and_escapes_no_later_seal_by_filter() {
    let story = Story::of_lost(async |client| {
        for (number, docket) in [(100, "public"), (101, "ruled"), (102, "lifted"), (103, "public")] {
            put_text(client, number, "lost", docket).await;
            write(client, Index::Dense, filings::put(Index::Dense, number, 1)).await.unwrap();
        }
    })
    .await;
    correct_text(&story.client, 100, "corrected", "public").await;
    make_rule(&story.client, "ruled").await;
    lift_rule(&story.client, make_rule(&story.client, "lifted").await).await;
    story.recover().await;
    assert_eq!([story.text(100).await, story.text(103).await], ["corrected", "lost"]);
    for index in [Index::Keyword, Index::Dense] {
        assert!(story.withholds(index, 101..103).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_put_escapes_no_later_seal_by_filter_though_the_clocks_went_back() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let (logs, shards) = (cluster.with_role(Role::Log), replicas(&cluster, 0).await);
    [&logs[0], &shards[1]].into_iter().for_each(|node| cluster.kill(node));
    sleep(seconds(20)).await;
    put_text(&client, 100, "lost", "sealed").await;
    sleep(seconds(8)).await;
    [&logs[1], &logs[2], &shards[0]].into_iter().for_each(|node| cluster.kill(node));
    logs[1..].iter().for_each(|log| cluster.bed.disk(log).restore(&Default::default()));
    logs.iter().for_each(|log| cluster.bed.clock(log).set_skew_ms(-300_000));
    [&logs[0], &shards[1]].into_iter().for_each(|node| cluster.boot(node));
    let story = Story { cluster, client, logs, witness: shards[0].clone(), loss_began: Timestamp(0) };
    story.force_recovery().await;
    story.open().await;
    lift_rule(&story.client, make_rule(&story.client, "sealed").await).await;
    story.cluster.boot(&story.witness);
    story.until_healthy().await;
    assert!(story.withholds(Index::Keyword, 100..101).await);
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_loses_its_peers_while_it_hands_over_can_be_chosen_by_another_recovery() {
    let story = Story::of_lost(async |client| put_text(client, 100, "lost", "public").await).await;
    let Story { cluster, logs, witness, .. } = &story;
    cluster.boot(witness);
    until_closed(&story.client).await;
    // It can't compare itself with them, so its handover has begun and not ended.
    for peer in &cluster.with_role(Role::Shard)[1..] {
        cluster.bed.network.cut(witness, peer);
    }
    story.force_recovery().await;
    assert!(!cluster.is_ready(witness));
    cluster.with_role(Role::Shard)[1..].iter().for_each(|peer| cluster.retire(peer));
    sleep(seconds(20)).await;
    cluster.force_recovery(logs).await.unwrap();
    sleep(seconds(30)).await;
    assert!(cluster.is_ready(witness));
}

#[tokio::test(start_paused = true)]
async fn a_lost_put_is_withheld_and_not_dropped_if_the_lifting_of_its_rule_was_lost_with_it() {
    let rule = std::cell::OnceCell::new();
    let make = async |client: &Client| rule.set(make_rule(client, "lifted").await).unwrap();
    let lift = async |client: &Client| lift_rule(client, rule.get().unwrap().clone()).await;
    let story = Story::of_kept_and_lost(make, async |client| {
        lift(client).await;
        put_text(client, 100, "public again", "lifted").await;
    })
    .await;
    story.cluster.boot(&story.witness);
    until_closed(&story.client).await;
    story.force_recovery().await;
    lift(&story.client).await;
    story.open().await;
    story.until_healthy().await;
    assert!(story.withholds(Index::Keyword, 100..101).await);
    settle_all(&story.client, "public", false).await;
    assert_eq!(story.text(100).await, "public again");
}

#[tokio::test(start_paused = true)]
async fn a_doubt_that_only_one_replica_had_is_given_back() {
    let story = Story::of_lost(async |client| {
        make_rule(client, "sealed").await;
        correct_text(client, 0, "moved", "sealed").await;
    })
    .await;
    story.recover().await;
    let request = ReadRequest { ids: (0..2).map(filings::id).collect(), ..ReadRequest::default() };
    let read = story.client.read(Index::Keyword, request).await.unwrap().documents;
    assert_eq!(Vec::from_iter(read.iter().map(|it| it.text.is_some())), [false, true]);
}

#[tokio::test(start_paused = true)]
async fn a_lost_put_that_has_been_erased_since_reaches_no_disk_again() {
    let secret = Secret(1001);
    let story = Story::of_lost(async |client| {
        for index in Index::ALL {
            write(client, index, secret.put(index)).await.unwrap();
        }
    })
    .await;
    let Story { cluster, client, .. } = &story;
    delete(client, secret.0).await.unwrap();
    client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
    let has_finished = async || match client.call(|gateway| async move { gateway.erasure().await }).await {
        Ok(erasure) if erasure.phase == tidemark_api::ErasurePhase::Finished => Ok(()),
        other => Err(other),
    };
    within(seconds(200), has_finished).await.unwrap();
    story.recover().await;
    secret.ensure_gone(cluster).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_seal_that_a_replica_had_yet_to_apply_outlives_the_recovery() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let (logs, shards) = (cluster.with_role(Role::Log), replicas(&cluster, 0).await);
    shards.iter().for_each(|shard| cluster.delay_applying(shard, Index::Keyword, seconds(10)));
    sleep(seconds(15)).await;
    cluster.kill(&logs[0]);
    sleep(seconds(3)).await;
    delete(&client, 0).await.unwrap();
    sleep(seconds(1)).await;
    logs[1..].iter().for_each(|lost| cluster.retire(lost));
    cluster.boot(&logs[0]);
    force_recovery(&cluster, &logs[..1]).await;
    cluster.until_healthy(seconds(90)).await.unwrap();
    let session = delete(&client, 1).await.unwrap();
    sleep(seconds(15)).await;
    assert_eq!(count_held(&client, 0..1, session).await, 0, "the seal is gone");
}

#[tokio::test(start_paused = true)]
async fn a_lost_correction_under_the_same_revision_is_kept() {
    let story = Story::of_lost(async |client| correct_text(client, 1, "corrected", "public").await).await;
    story.recover().await;
    assert_eq!(story.text(1).await, "corrected", "the correction is gone");
}

#[tokio::test(start_paused = true)]
async fn a_lost_correction_undoes_no_later_one_whenever_that_lands() {
    for delay_ms in [100, 250] {
        let shape = Shape { partitions: 1, ..Shape::default() };
        let story = Story::after_recovery(shape, async |client| {
            correct_text(client, 1, "lost", "public").await;
            correct_text(client, 2, "lost", "public").await;
        })
        .await;
        let Story { cluster, client, witness, .. } = &story;
        cluster.bed.network.set_extra_delay(witness, Duration::from_millis(30));
        cluster.boot(witness);
        // It compares each index, and once more just before it sends the puts.
        let has_compared = || {
            let mut methods = cluster.traffic(witness).methods.into_values();
            methods.any(|it| it.name.contains("GetStandings") && it.calls_made > 3)
        };
        let deadline = Instant::now() + seconds(20);
        while !has_compared() {
            assert!(Instant::now() < deadline, "the witness found no put to send");
            sleep(Duration::from_millis(5)).await;
        }
        sleep(Duration::from_millis(delay_ms)).await;
        correct_text(client, 1, "later", "public").await;
        story.until_healthy().await;
        assert_eq!([story.text(1).await, story.text(2).await], ["later", "lost"], "after {delay_ms}");
    }
}

/// Gives filing `number`, under revision 1, the contents of filing `of`.
fn put_as(index: Index, number: u64, of: u64) -> Op {
    let mut put = json!(filings::put(index, of, 1));
    put["id"] = filings::id(number).into();
    serde_json::from_str(&put.to_string()).unwrap()
}

async fn put_vector(client: &Client, number: u64, of: u64) {
    correct(client, Index::Dense, put_as(Index::Dense, number, of)).await.unwrap();
}

/// Filings 1 and 2 get the vector of 50 in lost commits, and 2 then gets that of 51. A new codebook moves both.
async fn with_moved_vectors() -> Story {
    let story = Story::after_recovery(Shape { partitions: 1, ..Shape::default() }, async |client| {
        put_vector(client, 1, 50).await;
        put_vector(client, 2, 50).await;
    })
    .await;
    put_vector(&story.client, 2, 51).await;
    for first in (1000..21_000).step_by(5000) {
        let ops = Vec::from_iter((first..first + 5000).map(|number| filings::put(Index::Dense, number, 1)));
        story.client.write(Index::Dense, ops.into()).await.unwrap();
    }
    sleep(seconds(30)).await;
    story
}

async fn assert_has_last_vectors(story: &Story) {
    story.cluster.boot(&story.witness);
    story.until_healthy().await;
    let request = ReadRequest { ids: [1, 2, 50, 51].map(filings::id).into(), ..ReadRequest::default() };
    let documents = story.client.read(Index::Dense, request).await.unwrap().documents;
    let vectors = Vec::from_iter(documents.into_iter().map(|document| document.vector.unwrap()));
    let are_close =
        |a: usize, b: usize| vectors[a].iter().zip(&vectors[b]).all(|(a, b)| (a - b).abs() < 0.01);
    assert!(are_close(1, 3), "the later correction is undone");
    assert!(are_close(0, 2), "the lost correction is gone");
}

#[tokio::test(start_paused = true)]
async fn a_move_to_a_new_codebook_hides_neither_a_lost_correction_nor_a_later_one() {
    assert_has_last_vectors(&with_moved_vectors().await).await;
}

/// journal/bugs/last-copy-refilled.md
#[tokio::test(start_paused = true)]
async fn a_lost_correction_of_a_moved_vector_is_kept_though_the_log_has_moved_on() {
    let story = with_moved_vectors().await;
    story.cluster.administer(&story.witness, NodeAction::Forget).await.unwrap();
    story.cluster.add(Role::Shard, false);
    sleep(seconds(2 * LOG_MOVES_ON)).await;
    assert_has_last_vectors(&story).await;
}

/// journal/bugs/last-copy-refilled.md
#[tokio::test(start_paused = true)]
async fn a_lost_correction_of_a_moved_vector_is_kept_through_a_second_recovery() {
    let story = with_moved_vectors().await;
    story.force_recovery().await;
    story.open().await;
    assert_has_last_vectors(&story).await;
}

async fn correct_everywhere(client: &Client, number: u64, of: u64) {
    for index in Index::ALL {
        correct(client, index, put_as(index, number, of)).await.unwrap();
    }
}

/// The indexes in which filing `number` has the contents of filing `of`.
async fn corrected_indexes(client: &Client, number: u64, of: u64) -> Vec<Index> {
    let mut indexes = Vec::new();
    for index in Index::ALL {
        let request = ReadRequest { ids: [number, of].map(filings::id).into(), ..ReadRequest::default() };
        let mut documents = client.read(index, request).await.unwrap().documents;
        documents[0].id = documents[1].id.clone();
        if json!(documents[0]) == json!(documents[1]) {
            indexes.push(index);
        }
    }
    indexes
}

/// Three replicas, of which the last two are down. In lost commits, both saw these filings get the contents of 50,
/// and only the last saw them get those of 51. Filing 100 is new.
async fn with_two_witnesses(filings: &[u64]) -> (Story, Vec<Address>) {
    let (cluster, client) =
        loaded(Shape { partitions: 1, replicas: 3, gateways: 1, ..Shape::default() }).await;
    let (logs, shards) = (cluster.with_role(Role::Log), replicas(&cluster, 0).await);
    cluster.kill(&logs[0]);
    for (shard, of) in shards.iter().zip([50, 51]) {
        cluster.kill(shard);
        sleep(seconds(3)).await;
        for &number in filings {
            correct_everywhere(&client, number, of).await;
        }
        sleep(seconds(8)).await;
    }
    [&logs[1], &logs[2], &shards[2]].into_iter().for_each(|node| cluster.kill(node));
    logs[1..].iter().for_each(|log| cluster.bed.disk(log).restore(&Default::default()));
    [&logs[0], &shards[0]].into_iter().for_each(|node| cluster.boot(node));
    let story = Story { cluster, client, logs, witness: shards[2].clone(), loss_began: Timestamp(0) };
    story.force_recovery().await;
    story.open().await;
    (story, shards)
}

#[tokio::test(start_paused = true)]
async fn of_two_witnesses_with_different_lost_corrections_the_later_wins_unless_a_writer_has_spoken() {
    for (order, pause) in [([1, 2], LOG_MOVES_ON), ([2, 1], 5)] {
        let (story, shards) = with_two_witnesses(&[1, 2, 100]).await;
        story.cluster.boot(&shards[order[0]]);
        sleep(seconds(pause)).await;
        // The very contents that the earlier witness has.
        correct_everywhere(&story.client, 2, 50).await;
        story.cluster.boot(&shards[order[1]]);
        story.until_healthy().await;
        for (number, of) in [(1, 51), (100, 51), (2, 50)] {
            let indexes = corrected_indexes(&story.client, number, of).await;
            assert_eq!(indexes, Index::ALL, "filing {number}, with {order:?} {pause} s apart");
        }
    }
}

/// All the lost filings take longer to upload than the writer leaves between two corrections.
#[tokio::test(start_paused = true)]
async fn a_handover_over_a_thin_link_goes_on_while_a_writer_corrects_its_filings() {
    let story = Story::after_recovery(Shape { partitions: 1, ..Shape::default() }, async |client| {
        for number in 100..300 {
            let word = |place: u64| {
                format!("{:x} ", (number * 1000 + place).wrapping_pow(7).wrapping_mul(u64::MAX / 7))
            };
            put_text(client, number, &String::from_iter((0..150).map(word)), "public").await;
        }
    })
    .await;
    story.cluster.boot(&story.witness);
    story.cluster.bed.network.set_bandwidth(&story.witness, Some(2_000_000));
    for number in 100..200 {
        correct_text(&story.client, number, "corrected", "public").await;
        sleep(seconds(1) / 2).await;
    }
    assert_eq!(story.revisions(Index::Keyword, 200..300).await, [Some(1); 100]);
    for number in 100..200 {
        assert_eq!(story.text(number).await, "corrected");
    }
}

/// Both find that the partition lacks filing 100, and the later one's batch is slower to reach the log.
#[tokio::test(start_paused = true)]
async fn of_two_witnesses_that_return_at_once_the_later_wins() {
    let (story, shards) = with_two_witnesses(&[100]).await;
    for (witness, delay_ms) in [(&shards[1], 30), (&shards[2], 31)] {
        story.cluster.boot(witness);
        story.cluster.bed.network.set_extra_delay(witness, Duration::from_millis(delay_ms));
    }
    story.until_healthy().await;
    assert_eq!(corrected_indexes(&story.client, 100, 51).await, Index::ALL);
}

/// journal/bugs/last-copy-refilled.md
#[tokio::test(start_paused = true)]
async fn of_two_witnesses_the_later_wins_though_the_log_has_moved_on() {
    let (story, shards) = with_two_witnesses(&[1, 2, 100]).await;
    story.cluster.boot(&shards[1]);
    story.cluster.administer(&shards[2], NodeAction::Forget).await.unwrap();
    sleep(seconds(2 * LOG_MOVES_ON)).await;
    story.cluster.boot(&shards[2]);
    story.until_healthy().await;
    assert_eq!(corrected_indexes(&story.client, 1, 51).await, Index::ALL, "the last correction is gone");
}

/// Once the second recovery has replaced the basis, the log no longer shows that the peer had been ahead of the witness.
#[tokio::test(start_paused = true)]
async fn a_witness_undoes_no_later_lost_correction_that_its_peer_kept_through_two_recoveries() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let (logs, shards) = (cluster.with_role(Role::Log), replicas(&cluster, 0).await);
    cluster.kill(&logs[0]);
    sleep(seconds(3)).await;
    correct_everywhere(&client, 1, 50).await;
    sleep(seconds(8)).await;
    cluster.kill(&shards[0]);
    correct_everywhere(&client, 1, 51).await;
    sleep(seconds(8)).await;
    logs[1..].iter().for_each(|log| cluster.kill(log));
    logs[1..].iter().for_each(|log| cluster.bed.disk(log).restore(&Default::default()));
    cluster.boot(&logs[0]);
    let story = Story { cluster, client, logs, witness: shards[0].clone(), loss_began: Timestamp(0) };
    for _ in 0..2 {
        story.force_recovery().await;
        story.open().await;
    }
    story.cluster.boot(&story.witness);
    story.until_healthy().await;
    assert_eq!(corrected_indexes(&story.client, 1, 51).await, Index::ALL);
}

/// A new shard has taken the witness's place, so its partition can do without it. Half of the lost filings are its own.
async fn with_a_surplus_witness() -> Story {
    let story = Story::after_recovery(Shape { partitions: 2, ..Shape::default() }, async |client| {
        for number in 100..120 {
            put_text(client, number, "lost", "public").await;
        }
    })
    .await;
    story.cluster.add(Role::Shard, false);
    sleep(seconds(10)).await;
    story
}

/// The witness returns on a slow disk, so that the map acts on the drain before the witness meets the recovery.
async fn assert_hands_over_despite_drain(story: &Story, drained: &Address, partition: Option<u16>) {
    let Story { cluster, client, witness, .. } = story;
    cluster.boot(witness);
    cluster.bed.speed(witness).set_disk_time(Duration::from_millis(500));
    sleep(seconds(2)).await;
    cluster.administer(drained, NodeAction::Drain).await.unwrap();
    sleep(seconds(8)).await;
    cluster.restore_speed(witness);
    sleep(seconds(5)).await;
    assert_eq!(
        cluster.map().await.unwrap().member(witness).unwrap().partition.map(|it| it.number),
        partition
    );
    assert_eq!(count_held(client, 100..120, Session::default()).await, 10, "the lost filings are gone");
}

#[tokio::test(start_paused = true)]
async fn a_witness_hands_over_though_it_is_moved_as_it_returns() {
    let story = with_a_surplus_witness().await;
    assert_hands_over_despite_drain(&story, &replicas(&story.cluster, 1).await[0], Some(1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_witness_hands_over_though_it_is_drained_as_it_returns() {
    let story = with_a_surplus_witness().await;
    assert_hands_over_despite_drain(&story, &story.witness, None).await;
}

#[tokio::test(start_paused = true)]
async fn a_witness_shows_as_drained_only_once_it_has_handed_over() {
    let Story { cluster, client, witness, .. } = &with_a_surplus_witness().await;
    cluster.boot(witness);
    cluster.bed.speed(witness).set_disk_time(Duration::from_millis(500));
    sleep(seconds(2)).await;
    cluster.administer(witness, NodeAction::Drain).await.unwrap();
    until_drained(client, witness).await;
    cluster.retire(witness);
    sleep(seconds(2)).await;
    assert_eq!(count_held(client, 100..120, Session::default()).await, 10, "the lost filings are gone");
}

#[tokio::test(start_paused = true)]
async fn a_shard_whose_disk_fails_shows_as_drained_though_it_is_never_ready() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let leaver = replicas(&cluster, 0).await.remove(0);
    cluster.add(Role::Shard, false);
    cluster.bed.disk(&leaver).fail_after(0);
    sleep(seconds(20)).await;
    cluster.administer(&leaver, NodeAction::Drain).await.unwrap();
    until_drained(&client, &leaver).await;
}

async fn until_drained(client: &Client, shard: &Address) {
    let is_drained = async || {
        let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
        let drained = status.nodes.into_iter().find(|node| *node.address == **shard && node.drained);
        drained.ok_or("it is still draining")
    };
    within(seconds(120), is_drained).await.unwrap();
}

/// The witness alone has a seal, a correction and two filings. The log has filled while it was away.
async fn with_a_full_log() -> Story {
    let story = Story::after_recovery(Shape { partitions: 1, ..Shape::default() }, async |client| {
        seal_and_put(client).await;
        correct_text(client, 1, "corrected", "public").await;
        put_text(client, 101, "lost", "sealed").await;
        write(client, Index::Dense, filings::put(Index::Dense, 101, 1)).await.unwrap();
    })
    .await;
    lift_rule(&story.client, make_rule(&story.client, "sealed").await).await;
    fill_log(&story).await;
    story
}

async fn fill_log(story: &Story) {
    story.logs.iter().for_each(|log| story.cluster.bed.disk(log).set_capacity(1 << 20));
    for count in [200, 1] {
        let ops = Vec::from_iter((1000..1000 + count).map(|number| filings::put(Index::Keyword, number, 1)));
        while story.client.write(Index::Keyword, ops.clone().into()).await.is_ok() {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_witness_whose_handover_waits_for_room_serves_once_it_is_the_last_replica() {
    // They take more room than the witness's own copy frees.
    let text = String::from_iter((0..8000u32).map(|word| format!("{:x} ", word.wrapping_mul(2_654_435_761))));
    let story = Story::after_recovery(Shape { partitions: 2, ..Shape::default() }, async |client| {
        for number in 100..120 {
            put_text(client, number, &text, "public").await;
        }
    })
    .await;
    let Story { cluster, client, witness, .. } = &story;
    let peer = replicas(cluster, 0).await.into_iter().find(|shard| shard != witness).unwrap();
    // Its absence keeps the log full.
    let absent = replicas(cluster, 1).await.remove(0);
    cluster.kill(&absent);
    fill_log(&story).await;
    cluster.boot(witness);
    sleep(seconds(15)).await;
    assert!(!cluster.bed.disk(witness).list("handover").unwrap().is_empty());
    cluster.kill(&peer);
    sleep(seconds(10)).await;
    client.search(filings::query(0)).await.unwrap();

    cluster.bed.disk(&peer).restore(&Default::default());
    [&peer, &absent].into_iter().for_each(|shard| cluster.boot(shard));
    let is_handed_over =
        async || cluster.bed.disk(witness).list("handover").unwrap().pop().map_or(Ok(()), Err);
    story.logs.iter().for_each(|log| cluster.bed.disk(log).set_capacity(1 << 30));
    within(seconds(120), is_handed_over).await.unwrap();
    story.until_healthy().await;
    assert_eq!(count_held(client, 100..120, Session::default()).await, 10, "the lost filings are gone");
}

#[tokio::test(start_paused = true)]
async fn an_erasure_waits_for_a_spare_that_has_nothing_but_its_handover() {
    let (cluster, _) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let spare = cluster.add(Role::Shard, true);
    cluster.until_healthy(seconds(30)).await.unwrap();
    let cleanness = async || {
        let start = Commits::default();
        let request = Clean { goal: Goal { cut: start, settled: start, forced: start }, has_turn: true };
        cluster.operator.call(&spare, &request, Instant::now() + seconds(1)).await.unwrap()
    };
    assert_eq!(cleanness().await, Cleanness::Clean);
    // One of a later version is never delivered, as if the log were full.
    state_file::save(&cluster.bed.disk(&spare), "handover/parcel", u32::MAX, &"sealed text").unwrap();
    sleep(seconds(1)).await;
    assert!(matches!(cleanness().await, Cleanness::Waiting(_)));
}

#[tokio::test(start_paused = true)]
async fn a_handover_that_finds_the_log_full_outlives_the_witnesss_files_and_a_power_cut() {
    let story = with_a_full_log().await;
    let Story { cluster, client, witness, .. } = &story;
    let names = |folder| cluster.bed.disk(witness).list(folder).unwrap();
    let old_files = names("store/keyword");
    cluster.boot(witness);
    let deadline = Instant::now() + seconds(30);
    while names("handover").is_empty() || names("store/keyword").iter().any(|name| old_files.contains(name)) {
        assert!(Instant::now() < deadline, "the witness and the log wait for each other");
        sleep(Duration::from_millis(1)).await;
    }
    cluster.cut_power(witness);
    cluster.boot(witness);
    story.until_healthy().await;
    story.assert_has_seal_and_puts().await;
    assert_eq!(story.text(1).await, "corrected");
    assert!(story.withholds(Index::Dense, 101..102).await, "a rule covers it");
    assert!(names("handover").is_empty());
    write(client, Index::Keyword, in_docket(200, "there is room", "public"))
        .await
        .expect("the log stays full");
}
