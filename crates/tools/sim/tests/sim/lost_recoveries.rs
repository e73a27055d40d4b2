//! A recovery is forced on a voter that never heard of an earlier one. Shards keep the puts from between the two, whose
//! stamps can be above the second log's numbers. Corrections must beat them all the same.

use std::{sync::Arc, time::Duration};

use serde_json::{from_value, json};
use tidemark_api::{
    DoubtQuery, Finding, Op, ReadRequest, SealImport, SealQuery, SettleRequest, Wait, WriteRequest,
};
use tidemark_check::Gateway;
use tidemark_core::{Commit, Index, Revision, WholeThrough};
use tidemark_sim::{Client, Cluster, Shape, within};
use tidemark_wire::{Address, map::Role};
use tokio::time::sleep;

use crate::{
    beyond_the_copies::{force_recovery, open_past_down_shards},
    corrections::stamped,
    support::*,
};

const INDEX: Index = Index::Keyword;

struct Story {
    cluster: Arc<Cluster>,
    client: Client,
    logs: Vec<Address>,
    shards: Vec<Address>,
}

/// Only a "redaction" has a second revision.
fn put(id: &str, text: &str) -> WriteRequest {
    let fields = from_value(json!({"state": text})).unwrap();
    vec![Op::put_text(id, Revision(1 + u64::from(text == "redaction")), text, Some(fields))].into()
}

impl Story {
    async fn begin(partitions: u16, replicas: u16) -> Self {
        let shape = Shape { voters: 3, spare_logs: 0, partitions, replicas, gateways: 1, ..Shape::default() };
        let (cluster, client) = loaded(shape).await;
        Self { logs: cluster.with_role(Role::Log), shards: cluster.with_role(Role::Shard), cluster, client }
    }

    async fn recover_on(&self, survivor: usize) {
        self.logs.iter().chain([&self.client.address]).for_each(|node| self.cluster.kill(node));
        self.cluster.boot(&self.logs[survivor]);
        self.cluster.boot(&self.client.address);
        sleep(seconds(3)).await;
        force_recovery(&self.cluster, &self.logs[survivor..=survivor]).await;
    }

    /// Each restart adds a random step, so that chance can't put the second recovery's numbers above the first's.
    async fn restart(&self, voter: usize, times: usize) {
        for _ in 0..times {
            self.cluster.cut_power(&self.logs[voter]);
            self.cluster.boot(&self.logs[voter]);
            sleep(seconds(3)).await;
            self.newest().await;
        }
    }

    async fn first_recovery(&self) {
        self.recover_on(0).await;
        self.restart(0, 6).await;
    }

    /// Forces the second recovery while the shards that are `away` are down, and leaves them so.
    async fn second_recovery(&self, away: &[Address]) {
        sleep(seconds(15)).await;
        let lost = self.newest().await;
        away.iter().for_each(|shard| self.cluster.kill(shard));
        self.recover_on(1).await;
        assert!(away.is_empty() || self.newest().await < lost, "no stamp is above the log's numbers");
    }

    /// Gives the second log node two empty fellow voters, loses them, and recovers on it again.
    async fn recover_again(&self) -> WholeThrough {
        let others = [&self.logs[0], &self.logs[2]];
        for log in others {
            self.cluster.cut_power(log);
            self.cluster.bed.disk(log).restore(&Default::default());
            self.cluster.boot(log);
        }
        sleep(seconds(60)).await;
        others.iter().for_each(|log| self.cluster.kill(log));
        sleep(seconds(3)).await;
        let whole = self.cluster.force_recovery(&self.logs[1..2]).await.unwrap().unwrap();
        open_past_down_shards(&self.cluster, &self.client).await;
        sleep(seconds(15)).await;
        whole
    }

    async fn newest(&self) -> Commit {
        stamped(&self.client, WriteRequest::default()).await.stamp.unwrap()
    }

    async fn send(&self, write: &WriteRequest) {
        within(seconds(30), async || self.client.write(INDEX, write.clone()).await).await.unwrap();
    }

    async fn save(&self, id: &str, text: &str) -> WriteRequest {
        let write = stamped(&self.client, put(id, text)).await;
        self.send(&write).await;
        write
    }

    /// A put of the text "sealed" then withholds its filing.
    async fn add_rule(&self) {
        let rule = from_value(json!({"filter": {"state": "sealed"}})).unwrap();
        self.client.call(|gateway| async move { gateway.add_seal_rule(rule).await }).await.unwrap();
    }

    async fn export_seals(&self) -> SealImport {
        let (mut past_seals, mut cursor) = (Vec::new(), None);
        loop {
            let query = SealQuery { cursor };
            let page =
                self.client.call(|gateway| async move { gateway.export_seals(query).await }).await.unwrap();
            past_seals.extend(page.past_seals);
            cursor = page.cursor;
            if cursor.is_none() {
                return SealImport { seals: Vec::new(), past_seals };
            }
        }
    }

    async fn import_seals(&self, seals: SealImport) {
        self.client.call(|gateway| async move { gateway.import_seals(seals).await }).await.unwrap();
    }

    async fn settle_as_public(&self, id: &str) {
        assert_eq!(self.text_of(id).await, None);
        let query = DoubtQuery { id: Some(id.into()), ..DoubtQuery::default() };
        let settle = self.client.call(|gateway| async move {
            let looks = vec![gateway.doubts(query).await?.filings.remove(0).look];
            gateway.settle(SettleRequest { finding: Finding::Public, whole: false, looks }).await
        });
        assert!(settle.await.unwrap().changed.is_empty());
    }

    async fn boot(&self, shards: &[Address]) {
        shards.iter().for_each(|shard| self.cluster.boot(shard));
        for shard in shards {
            let is_ready = async || self.cluster.is_ready(shard).then_some(()).ok_or("not ready");
            within(seconds(90), is_ready).await.unwrap();
        }
    }

    async fn text_of(&self, id: &str) -> Option<String> {
        let read = async || {
            let session = Some(self.client.write(INDEX, WriteRequest::default()).await?.session);
            self.client.read(INDEX, ReadRequest { ids: vec![id.into()], session, ..Default::default() }).await
        };
        within(seconds(30), read).await.unwrap().documents.remove(0).text
    }

    async fn assert_text(&self, id: &str, expected: &str) {
        assert_eq!(self.text_of(id).await.as_deref(), Some(expected), "{id}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_wins_whether_or_not_a_shard_is_there_to_tell_of_the_first_recovery() {
    for away in [0, 1] {
        let story = Story::begin(1, 1).await;
        story.first_recovery().await;
        story.save("a", "draft").await;
        story.second_recovery(&story.shards[..away]).await;
        story.shards.iter().for_each(|shard| story.cluster.boot(shard));
        story.save("a", "corrected").await;
        sleep(seconds(15)).await;
        story.assert_text("a", "corrected").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_correction_wins_though_the_log_was_over_a_week_old_at_both_recoveries() {
    let story = Story::begin(1, 1).await;
    story.cluster.all().iter().for_each(|node| story.cluster.kill(node));
    sleep(Duration::from_secs(8 * 24 * 3600)).await;
    story.cluster.boot(&story.shards[0]);
    story.first_recovery().await;
    story.save("a", "draft").await;
    story.second_recovery(&[]).await;
    story.save("a", "corrected").await;
    story.assert_text("a", "corrected").await;
}

#[tokio::test(start_paused = true)]
async fn corrections_from_before_the_shards_return_win_and_keep_their_order() {
    let story = Story::begin(2, 2).await;
    let ids = ["a", "b", "c", "d", "e", "f"];
    story.first_recovery().await;
    for id in ids.into_iter().chain(["left", "delayed"]) {
        story.save(id, "draft").await;
    }
    story.second_recovery(&story.shards).await;
    let mut late_copies = Vec::new();
    for id in ids {
        late_copies.push(story.save(id, "second draft").await);
        late_copies.push(story.save(id, "corrected").await);
    }
    story.restart(1, 1).await;
    let delayed = stamped(&story.client, put("delayed", "corrected")).await;
    // More steps than a barrier usually carries.
    story.restart(1, 34).await;
    story.boot(&story.shards).await;
    story.assert_text("left", "draft").await;

    // The lifts outlast a restart.
    story.shards.iter().for_each(|shard| story.cluster.cut_power(shard));
    story.restart(1, 1).await;
    story.boot(&story.shards).await;
    story.send(&delayed).await;
    story.assert_text("delayed", "corrected").await;
    story.save(ids[0], "final").await;
    for write in late_copies.iter().rev() {
        story.send(write).await;
    }
    story.assert_text(ids[0], "final").await;
    for id in &ids[1..] {
        story.assert_text(id, "corrected").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_returns_late_hands_over_its_puts_and_undoes_no_correction() {
    for has_peer_followed in [false, true] {
        let story = Story::begin(1, 2).await;
        let (peer, late) = story.shards.split_at(1);
        peer.iter().filter(|_| !has_peer_followed).for_each(|shard| story.cluster.kill(shard));
        story.first_recovery().await;
        story.save("only-there", "draft").await;
        sleep(seconds(15)).await;
        story.cluster.kill(&peer[0]);
        for (id, text) in [("only-there", "corrected"), ("earlier", "draft"), ("later", "draft")] {
            story.save(id, text).await;
        }
        story.second_recovery(late).await;
        story.boot(peer).await;
        story.save("earlier", "corrected").await;
        story.boot(late).await;
        story.assert_text("later", "draft").await;
        story.save("later", "corrected").await;
        for id in ["only-there", "earlier", "later"] {
            story.assert_text(id, "corrected").await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_historys_doubt_hides_its_draft_and_lets_the_redaction_be_released() {
    for replicas in [1, 2] {
        let story = Story::begin(1, replicas).await;
        let (away, peers) = story.shards.split_at(1);
        peers.iter().for_each(|shard| story.cluster.kill(shard));
        story.first_recovery().await;
        story.save("hidden", "earlier").await;
        story.add_rule().await;
        story.save("hidden", "sealed").await;
        story.save("a", "sealed").await;
        story.second_recovery(away).await;
        story.boot(peers).await;
        story.save("a", "redaction").await;
        story.boot(away).await;
        story.settle_as_public("a").await;
        story.assert_text("a", "redaction").await;
        assert_eq!(story.text_of("hidden").await, None);
    }
}

#[tokio::test(start_paused = true)]
async fn a_draft_that_comes_before_its_doubt_returns_is_withheld() {
    let story = Story::begin(1, 1).await;
    story.first_recovery().await;
    story.save("a", "draft").await;
    story.add_rule().await;
    story.save("a", "sealed").await;
    story.second_recovery(&story.shards).await;
    story.save("a", "draft").await;
    story.boot(&story.shards).await;
    assert_eq!(story.text_of("a").await, None, "the draft is shown");
}

#[tokio::test(start_paused = true)]
async fn a_draft_that_a_peer_took_before_its_doubt_was_handed_over_is_withheld() {
    let story = Story::begin(1, 2).await;
    let (witness, peer) = story.shards.split_at(1);
    story.cluster.kill(&peer[0]);
    story.first_recovery().await;
    story.add_rule().await;
    for (id, text) in [("a", "draft"), ("a", "sealed"), ("b", "draft"), ("b", "sealed")] {
        story.save(id, text).await;
    }
    story.second_recovery(witness).await;
    story.boot(peer).await;
    story.save("a", "draft").await;
    story.save("b", "redaction").await;
    story.boot(witness).await;
    assert_eq!(story.text_of("a").await, None, "the draft is shown");
    story.settle_as_public("b").await;
    story.assert_text("b", "redaction").await;
}

/// Two puts of a filing are stamped while its shard is away, so the partition lifts both. Returns the second, which is unsent.
async fn delay_across_a_lift(text: &str) -> (Story, WriteRequest) {
    let story = Story::begin(1, 1).await;
    story.first_recovery().await;
    story.save("a", "draft").await;
    story.second_recovery(&story.shards).await;
    story.save("a", "earlier").await;
    let delayed = stamped(&story.client, put("a", text)).await;
    story.boot(&story.shards).await;
    (story, delayed)
}

#[tokio::test(start_paused = true)]
async fn a_delayed_put_that_matches_a_rule_withholds_the_lifted_put_before_it() {
    let (story, delayed) = delay_across_a_lift("sealed").await;
    story.add_rule().await;
    story.send(&delayed).await;
    assert_eq!(story.text_of("a").await, None);

    story.save("a", "redaction").await;
    story.settle_as_public("a").await;
    story.send(&delayed).await;
    story.assert_text("a", "redaction").await;
}

#[tokio::test(start_paused = true)]
async fn a_delayed_put_that_replaces_a_lifted_one_is_not_called_superseded() {
    let (story, delayed) = delay_across_a_lift("corrected").await;
    let write = WriteRequest { wait: Some(Wait::Searchable), ..delayed };
    let send = async || story.client.write(INDEX, write.clone()).await;
    assert_eq!(within(seconds(30), send).await.unwrap().superseded, Some(vec![]));
    story.assert_text("a", "corrected").await;

    story.save("a", "final").await;
    assert_eq!(within(seconds(30), send).await.unwrap().superseded, Some(vec!["a".into()]));
}

#[tokio::test(start_paused = true)]
async fn a_doubt_that_was_exported_from_a_lost_history_lets_the_redaction_be_released() {
    let story = Story::begin(1, 2).await;
    let (lost, peer) = story.shards.split_at(1);
    story.cluster.kill(&peer[0]);
    story.first_recovery().await;
    story.add_rule().await;
    story.save("a", "sealed").await;
    sleep(seconds(15)).await;
    let seals = story.export_seals().await;
    story.second_recovery(lost).await;
    story.boot(peer).await;
    story.save("a", "redaction").await;
    story.import_seals(seals).await;
    story.settle_as_public("a").await;
    story.assert_text("a", "redaction").await;
}

/// The lost history's stamps are above the log's numbers at the first import, and among those that it has stepped over at the second.
#[tokio::test(start_paused = true)]
async fn a_lost_historys_exported_doubt_hides_earlier_puts_and_no_released_one_whenever_it_is_imported() {
    for restarts in [0, 24] {
        let story = Story::begin(1, 2).await;
        let (lost, peer) = story.shards.split_at(1);
        story.save("hidden", "earlier").await;
        sleep(seconds(15)).await;
        story.cluster.kill(&peer[0]);
        story.first_recovery().await;
        story.add_rule().await;
        story.save("hidden", "sealed").await;
        story.save("a", "sealed").await;
        sleep(seconds(15)).await;
        let seals = story.export_seals().await;
        let lost_commit = story.newest().await;
        story.second_recovery(lost).await;
        story.boot(peer).await;
        story.save("a", "redaction").await;
        story.restart(1, restarts).await;
        assert_eq!(story.newest().await > lost_commit, restarts > 0);
        story.import_seals(seals).await;
        story.settle_as_public("a").await;
        let texts = [story.text_of("a").await, story.text_of("hidden").await];
        assert_eq!(texts, [Some("redaction".into()), None], "after {restarts} restarts");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_historys_exported_doubt_hides_the_put_that_a_shard_kept_from_that_history() {
    let story = Story::begin(1, 2).await;
    let (lost, kept) = story.shards.split_at(1);
    story.first_recovery().await;
    story.save("hidden", "earlier").await;
    sleep(seconds(15)).await;
    story.cluster.kill(&kept[0]);
    story.add_rule().await;
    story.save("hidden", "sealed").await;
    story.save("a", "sealed").await;
    let seals = story.export_seals().await;
    story.second_recovery(lost).await;
    story.save("a", "redaction").await;
    story.boot(kept).await;
    story.assert_text("hidden", "earlier").await;
    story.import_seals(seals).await;
    story.settle_as_public("a").await;
    assert_eq!([story.text_of("a").await, story.text_of("hidden").await], [Some("redaction".into()), None]);
}

/// All disks go back to a time long after a recovery. The lost doubt's stamp is then above the log's numbers, or among those
/// that restarts have stepped over, just as if that recovery had lost it.
#[tokio::test(start_paused = true)]
async fn an_exported_doubt_that_old_disks_lost_hides_the_puts_since_an_earlier_recovery() {
    for restarts in [0, 24] {
        let story = Story::begin(1, 1).await;
        story.recover_on(0).await;
        story.save("a", "earlier").await;
        let nodes = [&story.logs[0], &story.shards[0], &story.client.address];
        let old_disks = nodes.map(|node| story.cluster.bed.disk(node).snapshot());
        story.restart(0, 6).await;
        story.add_rule().await;
        story.save("a", "sealed").await;
        let seals = story.export_seals().await;
        let lost_commit = story.newest().await;
        for (node, disk) in nodes.into_iter().zip(&old_disks) {
            story.cluster.cut_power(node);
            story.cluster.bed.disk(node).restore(disk);
        }
        nodes.into_iter().for_each(|node| story.cluster.boot(node));
        story.assert_text("a", "earlier").await;
        story.restart(0, restarts).await;
        assert_eq!(story.newest().await > lost_commit, restarts > 0);

        story.import_seals(seals).await;
        assert_eq!(story.text_of("a").await, None, "{restarts} restarts");
        story.save("a", "redaction").await;
        story.settle_as_public("a").await;
        story.assert_text("a", "redaction").await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_exported_doubt_that_is_imported_again_leaves_a_put_that_was_found_public() {
    let story = Story::begin(1, 2).await;
    let (lost, peer) = story.shards.split_at(1);
    story.cluster.kill(&peer[0]);
    story.first_recovery().await;
    story.add_rule().await;
    story.save("a", "sealed").await;
    let seals = story.export_seals().await;
    story.second_recovery(lost).await;
    story.boot(peer).await;
    story.save("a", "redaction").await;
    story.recover_again().await;
    story.import_seals(seals.clone()).await;
    story.settle_as_public("a").await;

    story.save("a", "redaction").await;
    story.import_seals(seals).await;
    story.assert_text("a", "redaction").await;
}

/// The lost history's stamps are among the numbers that a third recovery steps over, as those of its own lost commits are.
#[tokio::test(start_paused = true)]
async fn a_lost_historys_exported_doubt_lets_the_redaction_be_released_after_a_further_recovery() {
    let story = Story::begin(1, 2).await;
    let (lost, peer) = story.shards.split_at(1);
    story.save("hidden", "earlier").await;
    sleep(seconds(15)).await;
    story.cluster.kill(&peer[0]);
    story.first_recovery().await;
    story.add_rule().await;
    story.save("hidden", "sealed").await;
    story.save("a", "sealed").await;
    sleep(seconds(15)).await;
    let seals = story.export_seals().await;
    story.second_recovery(lost).await;
    story.boot(peer).await;
    story.save("a", "redaction").await;
    story.recover_again().await;
    story.import_seals(seals).await;
    story.settle_as_public("a").await;
    assert_eq!([story.text_of("a").await, story.text_of("hidden").await], [Some("redaction".into()), None]);
}
