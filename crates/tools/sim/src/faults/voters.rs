//! Faults that involve the log nodes together.

use std::time::Duration;

use futures::future::join_all;
use tidemark_api::WriteRequest;
use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_log::ForLeader;
use tidemark_wire::{
    Address,
    log::{GetSequencer, SequencerStatus},
    map::Role,
};
use tokio::time::{Instant, sleep, timeout};

use super::{Faults, Kind, Victim, announce};

/// Long enough for the map to show a node as down.
const AWAY_MS: std::ops::Range<u64> = 4500..7000;
/// By when writes must go on, and for how long they are then watched.
const RESUME_TIME: Duration = Duration::from_secs(4);
const WATCH_TIME: Duration = Duration::from_secs(1);

impl Faults {
    /// A log node returns without its batches, while the disks of all are slow.
    pub(super) async fn recover_slowly(&self) {
        let logs = self.free_log_nodes();
        let Some(victim) = self.one_of(&logs) else { return };
        announce(Kind::SlowRecovery, victim, Duration::ZERO);
        self.lose_disk(self.pick(&[Kind::EmptyDisk, Kind::OldDisk]), victim, self.millis(AWAY_MS)).await;
        self.slow_disks(logs.iter().map(|log| &log.address), &[100, 300, 1500]).await;
    }

    /// The log nodes restart together, beside a copy of one of them.
    pub(super) async fn clone_voter(&self) {
        let logs = self.free_log_nodes();
        let Some(original) = self.one_of(&logs) else { return };
        announce(Kind::ClonedVoter, original, Duration::ZERO);
        logs.iter().for_each(|log| self.cluster.kill(&log.address));
        let clone = self.cluster.boot_clone(original);
        logs.iter().for_each(|log| self.cluster.boot(&log.address));
        self.slow_disks(logs.iter().map(|log| &log.address).chain([&clone]), &[300]).await;
        self.cluster.bed.kill(&clone);
    }

    /// Nobody can call a leader, while its own calls work.
    pub(super) async fn deafen_leader(&self) {
        let (is_alone, index) = (self.strikes_alone().await, self.pick(&Index::ALL));
        let leader = self.sequencer(index).await.and_then(|status| self.claim(status.leader));
        let Some(Victim { address, .. }) = &leader else { return };
        announce(Kind::DeafLeader, address, RESUME_TIME + WATCH_TIME);
        self.cluster.bed.network.deafen(address);
        self.expect_commits(Kind::DeafLeader, index, is_alone && self.cluster.shape.voters > 1).await;
        self.cluster.bed.network.reconnect(address);
    }

    /// The gateways and a leader are cut from each other, in one direction or both. Its peers still hear it.
    pub(super) async fn cut_leader_from_gateways(&self) {
        let (is_alone, index) = (self.strikes_alone().await, self.pick(&Index::ALL));
        let leader = self.sequencer(index).await.and_then(|status| self.claim(status.leader));
        let Some(Victim { address, .. }) = &leader else { return };
        let (kind, network, clients) =
            (Kind::LeaderCutFromGateways, &self.cluster.bed.network, self.cluster.clients());
        announce(kind, address, RESUME_TIME + WATCH_TIME);
        let directions = self.pick(&[0..1, 1..2, 0..2]);
        let both_ways = clients.iter().map(|it| [(&it.address, address), (address, &it.address)]);
        let cuts = Vec::from_iter(both_ways.flat_map(|cuts| cuts[directions.clone()].to_vec()));
        cuts.iter().for_each(|(from, to)| network.cut(from, to));
        sleep(RESUME_TIME).await;
        let written = timeout(WATCH_TIME, clients[0].write(index, WriteRequest::default())).await;
        if is_alone && self.cluster.shape.voters > 1 {
            tracing::info!("judging service under {kind:?} alone");
            if !matches!(written, Ok(Ok(_))) {
                self.outages
                    .borrow_mut()
                    .push(format!("the {index} index took no write under {kind:?} alone"));
            }
        }
        cuts.iter().for_each(|(from, to)| network.mend(from, to));
    }

    /// Another program takes all the free space on the log nodes' disks.
    pub(super) async fn fill_log_disks(&self) {
        let (is_alone, logs) = (self.strikes_alone().await, self.free_log_nodes());
        announce(Kind::DisksFilledByAnother, "log nodes", RESUME_TIME + WATCH_TIME);
        let disks = Vec::from_iter(logs.iter().map(|log| self.cluster.bed.disk(&log.address)));
        disks.iter().for_each(|disk| disk.fill());
        self.expect_commits(Kind::DisksFilledByAnother, Index::Keyword, is_alone).await;
        disks.iter().for_each(|disk| disk.unfill());
    }

    fn free_log_nodes(&self) -> Vec<Victim<'_>> {
        self.cluster.with_role(Role::Log).into_iter().filter_map(|address| self.claim(address)).collect()
    }

    fn one_of<'a>(&self, victims: &'a [Victim<'_>]) -> Option<&'a Address> {
        (!victims.is_empty()).then(|| &victims[self.draw(0..victims.len() as u64) as usize].address)
    }

    async fn slow_disks<'a>(
        &self,
        nodes: impl Iterator<Item = &'a Address> + Clone,
        longest_jobs_ms: &[u64],
    ) {
        for node in nodes.clone() {
            self.cluster.bed.speed(node).set_disk_time(Duration::from_millis(self.pick(longest_jobs_ms)));
        }
        sleep(self.millis(2000..6000)).await;
        nodes.for_each(|node| self.cluster.restore_speed(node));
    }

    /// Whether the cluster is sound, and no other fault will strike meanwhile.
    async fn strikes_alone(&self) -> bool {
        if !self.one_at_a_time.get() {
            return false;
        }
        // For a node to refill its reserve, and for the map to learn of the last fault.
        sleep(Duration::from_secs(1)).await;
        self.cluster.health().await.is_ok()
    }

    /// Lets a fault run its time. If it is `judged`, the index must by then make commits that a client can reach.
    async fn expect_commits(&self, kind: Kind, index: Index, judged: bool) {
        sleep(RESUME_TIME).await;
        let before = self.sequencer(index).await;
        sleep(WATCH_TIME).await;
        let after = self.sequencer(index).await;
        if judged {
            tracing::info!("judging service under {kind:?} alone");
            if before.zip(after).is_none_or(|(before, after)| after.saved.commit <= before.saved.commit) {
                self.outages.borrow_mut().push(format!("the {index} index stood still under {kind:?} alone"));
            }
        }
    }

    pub(super) async fn sequencer(&self, index: Index) -> Option<SequencerStatus> {
        self.sequencers(index).await.into_iter().next()
    }

    /// What each log node says that takes itself for the leader of this index, in any log.
    pub(super) async fn sequencers(&self, index: Index) -> Vec<SequencerStatus> {
        let (request, deadline) = (
            &ForLeader::of_any_log(index, GetSequencer { index }),
            Instant::now() + Duration::from_millis(300),
        );
        let logs = self.cluster.with_role(Role::Log);
        let replies =
            join_all(logs.iter().map(|log| self.cluster.operator.call(log, request, deadline))).await;
        replies.into_iter().filter_map(Result::ok).collect()
    }
}
