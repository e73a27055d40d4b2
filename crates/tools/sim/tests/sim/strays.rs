//! A shard returns from a lost history whose recoveries took its commit numbers past writes that the log has kept.

use std::sync::Arc;

use tidemark_api::{ErrorCode, HoldRequest, OpenRequest, ReadRequest, SearchRequest, WriteRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Timestamp, WholeThrough};
use tidemark_env::Clock;
use tidemark_log::LogClient;
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_wire::{Address, map::Role};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::{beyond_the_copies::open_past_down_shards, support::*};

/// Filings: one that only the lost history has, one that only the log's has, and one that only the log's has deleted.
const LOST_PUT: u64 = 200;
const KEPT_PUT: u64 = 201;
const KEPT_DELETE: u64 = 0;

/// Giving up no batch is a recovery that loses nothing, and skips a million numbers like any other.
pub async fn recover_while_working(cluster: &Cluster, client: &Client) {
    let (_sender, map) = watch::channel(Arc::new(cluster.map().await.unwrap()));
    let log = LogClient::new(cluster.bed.env("recovery:1"), cluster.operator.clone(), map);
    for index in Index::ALL {
        log.give_up_batches(index, Default::default(), Instant::now() + seconds(10)).await.unwrap();
    }
    sleep(seconds(30)).await;
    open_past_down_shards(cluster, client).await;
}

struct Story {
    cluster: Arc<Cluster>,
    client: Client,
    logs: Vec<Address>,
    shards: Vec<Address>,
}

impl Story {
    async fn begin(replicas: u16) -> Self {
        let shape =
            Shape { voters: 3, spare_logs: 0, partitions: 1, replicas, gateways: 1, ..Shape::default() };
        let (cluster, client) = loaded(shape).await;
        sleep(seconds(15)).await;
        Self { logs: cluster.with_role(Role::Log), shards: cluster.with_role(Role::Shard), cluster, client }
    }

    async fn run_command(&self, voter: usize) -> WholeThrough {
        self.cluster.force_recovery_alone(&self.logs[voter..=voter]).await.unwrap().unwrap()
    }

    /// Runs the command, and opens the cluster.
    async fn force(&self, voter: usize) -> WholeThrough {
        let whole = self.run_command(voter).await;
        open_past_down_shards(&self.cluster, &self.client).await;
        whole
    }

    /// Leaves one log node running. The shards and the gateway are not restarted.
    fn leave_only(&self, survivor: usize) {
        self.logs.iter().for_each(|log| self.cluster.kill(log));
        self.cluster.boot(&self.logs[survivor]);
    }

    /// Without a shard, a gateway that works may say that the index lags.
    async fn gateway_works_after_a_while(&self) -> bool {
        sleep(seconds(30)).await;
        let put = write(&self.client, Index::Keyword, filings::put(Index::Keyword, KEPT_PUT, 1)).await;
        put.err().is_none_or(|refusal| refusal.code() == Some(ErrorCode::IndexLagging))
    }

    /// Goes on with one log node, and a gateway that remembers nothing.
    async fn recover_on(&self, survivor: usize) {
        self.logs.iter().chain([&self.client.address]).for_each(|node| self.cluster.cut_power(node));
        self.cluster.bed.disk(&self.client.address).restore(&Default::default());
        self.cluster.boot(&self.logs[survivor]);
        self.cluster.boot(&self.client.address);
        sleep(seconds(3)).await;
        self.force(survivor).await;
    }

    /// Takes the first shard through two recoveries, and stops it. The second log node then goes on, knowing of neither.
    async fn lose_two_recoveries(&self) {
        self.shards[1..].iter().for_each(|shard| self.cluster.kill(shard));
        self.recover_on(0).await;
        sleep(seconds(15)).await;
        recover_while_working(&self.cluster, &self.client).await;
        self.put(LOST_PUT).await;
        sleep(seconds(15)).await;
        self.cluster.kill(&self.shards[0]);
        self.recover_on(1).await;
        self.cluster.keep_adopting(&self.logs[1..2]);
    }

    async fn adopt(&self, voter: usize) -> Vec<Address> {
        Vec::from_iter(self.cluster.adopt(&self.logs[voter..=voter]).await.unwrap())
    }

    async fn put(&self, number: u64) {
        let put = async || write(&self.client, Index::Keyword, filings::put(Index::Keyword, number, 1)).await;
        within(seconds(30), put).await.unwrap();
    }

    /// Returns a time before both writes.
    async fn write_what_the_log_keeps(&self) -> Timestamp {
        let before = self.cluster.bed.clock(&self.logs[1]).now();
        self.put(KEPT_PUT).await;
        delete(&self.client, KEPT_DELETE).await.unwrap();
        before
    }

    async fn has(&self, number: u64) -> bool {
        let read = async || {
            let session = Some(self.client.write(Index::Keyword, WriteRequest::default()).await?.session);
            let request = ReadRequest { ids: vec![filings::id(number)], session, ..Default::default() };
            self.client.read(Index::Keyword, request).await
        };
        within(seconds(30), read).await.unwrap().documents[0].text.is_some()
    }

    async fn until_ready(&self, shard: usize) {
        let is_ready = async || self.cluster.is_ready(&self.shards[shard]).then_some(()).ok_or("not ready");
        within(seconds(90), is_ready).await.unwrap();
    }

    /// The first shard must serve only after a recovery has told the admin to go back to `before`.
    async fn assert_waits_for_a_recovery_from(&self, before: Timestamp) {
        sleep(seconds(60)).await;
        assert!(!self.cluster.is_ready(&self.shards[0]), "it serves without acknowledged writes");
        let whole = self.force(1).await;
        assert!(whole.seals.max(whole.writes) <= before, "{whole:?} is after {before}");
        self.until_ready(0).await;
        assert!(self.has(LOST_PUT).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_last_replica_that_is_ahead_of_a_recovery_waits_for_one_that_names_what_it_lacks() {
    for has_log_overtaken_it in [true, false] {
        let story = Story::begin(1).await;
        story.lose_two_recoveries().await;
        let before = story.write_what_the_log_keeps().await;
        if has_log_overtaken_it {
            recover_while_working(&story.cluster, &story.client).await;
        }
        story.cluster.boot(&story.shards[0]);
        story.assert_waits_for_a_recovery_from(before).await;

        story.cluster.cut_power(&story.shards[0]);
        story.cluster.boot(&story.shards[0]);
        story.write_what_the_log_keeps().await;
        assert!(story.has(KEPT_PUT).await && !story.has(KEPT_DELETE).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_is_ahead_of_a_recovery_hands_over_and_copies_its_peer() {
    for has_log_overtaken_it in [true, false] {
        let story = Story::begin(2).await;
        story.lose_two_recoveries().await;
        story.write_what_the_log_keeps().await;
        if has_log_overtaken_it {
            recover_while_working(&story.cluster, &story.client).await;
        }
        story.shards.iter().for_each(|shard| story.cluster.boot(shard));
        story.until_ready(0).await;
        story.cluster.kill(&story.shards[1]);
        let held = [story.has(LOST_PUT).await, story.has(KEPT_PUT).await, story.has(KEPT_DELETE).await];
        assert_eq!(held, [true, true, false]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_recovery_on_a_better_disk_does_not_vouch_for_what_the_shard_skipped_at_the_first() {
    let story = Story::begin(2).await;
    story.cluster.kill(&story.shards[0]);
    story.cluster.kill(&story.logs[0]);
    let before = story.write_what_the_log_keeps().await;
    sleep(seconds(10)).await;
    let hold = HoldRequest { ttl_seconds: 3600, ..HoldRequest::default() };
    let at = Some(story.client.place_hold(hold).await.unwrap().at);
    sleep(seconds(1)).await;
    story.cluster.kill(&story.shards[1]);

    story.recover_on(0).await;
    story.cluster.keep_adopting(&story.logs[..1]);
    story.cluster.boot(&story.shards[0]);
    story.put(LOST_PUT).await;
    sleep(seconds(30)).await;
    story.recover_on(1).await;
    story.assert_waits_for_a_recovery_from(before).await;
    let refusal = story.client.search(SearchRequest { at, ..filings::query(0) }).await.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::ViewExpired), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_followed_two_lost_recoveries_serves_once_it_is_adopted_and_recovered_from() {
    let story = Story::begin(1).await;
    for survivor in [0, 2] {
        story.recover_on(survivor).await;
        story.put(LOST_PUT).await;
        sleep(seconds(15)).await;
    }
    story.cluster.kill(&story.shards[0]);
    story.recover_on(1).await;
    let before = story.write_what_the_log_keeps().await;
    story.cluster.boot(&story.shards[0]);
    sleep(seconds(20)).await;
    assert_eq!(story.adopt(1).await, story.shards);
    story.assert_waits_for_a_recovery_from(before).await;
}

/// It has the only record of a delete, so its peer must not serve as if nothing were lost.
#[tokio::test(start_paused = true)]
async fn a_shard_that_followed_two_lost_recoveries_closes_the_cluster_while_it_waits_to_be_adopted() {
    let story = Story::begin(2).await;
    story.cluster.kill(&story.shards[1]);
    for survivor in [0, 2] {
        story.recover_on(survivor).await;
        story.put(LOST_PUT).await;
        delete(&story.client, 1).await.unwrap();
        sleep(seconds(15)).await;
    }
    story.cluster.kill(&story.shards[0]);
    story.recover_on(1).await;
    story.cluster.boot(&story.shards[1]);
    sleep(seconds(20)).await;
    story.adopt(1).await;
    story.until_ready(1).await;
    assert!(story.has(1).await, "the log has the delete");

    story.cluster.boot(&story.shards[0]);
    sleep(seconds(20)).await;
    let status = story.client.call(|gateway| async move { gateway.status().await }).await.unwrap();
    assert_eq!(status.awaiting_adoption, [story.shards[0].to_string()]);
    assert!(status.closed.is_some(), "the cluster is open");

    let since = status.closed.unwrap().since.unwrap();
    let refusal = story.client.call(|gateway| async move { gateway.open(OpenRequest { since }).await }).await;
    assert!(refusal.unwrap_err().to_string().contains("tidemark admin adopt"));
    story.adopt(1).await;
    story.until_ready(0).await;
    open_past_down_shards(&story.cluster, &story.client).await;
    story.cluster.kill(&story.shards[0]);
    assert!(!story.has(1).await, "the peer has the deleted filing");
}

/// Neither recovery knows of the other.
#[tokio::test(start_paused = true)]
async fn running_nodes_follow_a_second_recovery_whichever_voter_it_is_forced_on() {
    for [first, second] in [[0, 1], [1, 0]] {
        let story = Story::begin(1).await;
        for (survivor, filing) in [(first, LOST_PUT), (second, KEPT_PUT)] {
            story.leave_only(survivor);
            sleep(seconds(10)).await;
            story.force(survivor).await;
            story.put(filing).await;
            assert!(story.has(LOST_PUT).await && story.has(filing).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_status_says_that_a_shard_waits_to_be_adopted() {
    let story = Story::begin(1).await;
    for survivor in [0, 2] {
        story.recover_on(survivor).await;
        sleep(seconds(15)).await;
    }
    story.cluster.kill(&story.shards[0]);
    story.recover_on(1).await;
    story.cluster.boot(&story.shards[0]);
    sleep(seconds(20)).await;
    let status = story.client.call(|gateway| async move { gateway.status().await }).await.unwrap();
    assert_eq!(story.adopt(1).await, story.shards);
    assert_eq!(status.awaiting_adoption, [story.shards[0].to_string()]);
}

/// The gateway takes some seconds to find the new log.
#[tokio::test(start_paused = true)]
async fn a_second_recovery_that_is_forced_at_once_adopts_the_running_nodes() {
    let story = Story::begin(1).await;
    story.leave_only(1);
    sleep(seconds(10)).await;
    story.force(1).await;
    assert!(story.gateway_works_after_a_while().await);

    story.leave_only(0);
    story.run_command(0).await;
    sleep(seconds(30)).await;
    let left_out = story.adopt(0).await;
    assert!(story.gateway_works_after_a_while().await);
    assert!(left_out.is_empty(), "the recovery left out running nodes: {left_out:?}");
}

/// No shard tells the third recovery how far the first two took the commit numbers that the gateway saw.
#[tokio::test(start_paused = true)]
async fn a_running_gateway_follows_a_third_recovery_that_no_shard_attends() {
    let story = Story::begin(1).await;
    for survivor in [0, 1] {
        story.leave_only(survivor);
        sleep(seconds(12)).await;
        story.force(survivor).await;
        assert!(story.gateway_works_after_a_while().await);
    }
    story.cluster.kill(&story.shards[0]);
    story.leave_only(2);
    sleep(seconds(12)).await;
    story.run_command(2).await;
    let has_followed = story.gateway_works_after_a_while().await;

    story.cluster.kill(&story.client.address);
    story.cluster.boot(&story.client.address);
    assert!(story.gateway_works_after_a_while().await);
    assert!(has_followed, "the gateway needed a restart");
}

#[tokio::test(start_paused = true)]
async fn a_running_gateway_follows_a_third_recovery_that_was_forced_before_it_called() {
    let story = Story::begin(1).await;
    for survivor in [0, 1] {
        story.leave_only(survivor);
        sleep(seconds(12)).await;
        story.force(survivor).await;
        assert!(story.gateway_works_after_a_while().await);
    }
    story.cluster.kill(&story.shards[0]);
    story.cluster.bed.network.cut(&story.client.address, &story.logs[2]);
    story.leave_only(2);
    story.run_command(2).await;
    story.cluster.bed.network.heal();
    for _ in 0..2 {
        sleep(seconds(12)).await;
        story.cluster.adopt(&story.logs[2..]).await.unwrap();
    }
    assert!(story.gateway_works_after_a_while().await, "the gateway needed a restart");
}
