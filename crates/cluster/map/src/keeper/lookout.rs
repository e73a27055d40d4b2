//! Asks other nodes whether a recovery has replaced this node's log, and tells the [fence](tidemark_consensus::Fence).
//!
//! A node that the map shows as up follows this log, so each round asks only the voters and the nodes that are down. The map may be
//! out of date after a start, a pause or a cut, so all are asked then, and the fence stays shut until they have had time to answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use tidemark_consensus::{Fence, is_replaced};
use tidemark_wire::{
    Address,
    fence::{Follower, WhichEra},
    map::{NodeState, Role},
};
use tokio::time::{Instant, sleep, sleep_until};

use super::Keeper;

const ROUND: Duration = Duration::from_secs(1);
/// For the round that the fence waits for. A node that is slower is heard in a later one.
const FIRST_ROUND: Duration = Duration::from_millis(500);
/// For the round after a cut. It outlasts an attempt to connect that the cut has swallowed, and leaves time for the next round.
const ROUND_AFTER_CUT: Duration = Duration::from_millis(1500);
/// A shard is asked in each round that has had no yes for this long.
const VOTERS_TIME: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Lookout {
    /// That of the node's log, in the last round.
    era: u64,
    /// Those that have named that era since it changed, or the node started or paused.
    heard: BTreeSet<Address>,
    /// The answers that are sure signs of a later log. Each counts until its node answers otherwise, or leaves the map.
    witnesses: BTreeMap<Address, Follower>,
}

/// The shards and log nodes that a node knows of.
#[derive(Default)]
struct Nodes {
    all: BTreeSet<Address>,
    shards: BTreeSet<Address>,
    voters: BTreeSet<Address>,
    down: BTreeSet<Address>,
}

impl Keeper {
    pub(super) async fn look_out(self: Arc<Self>) {
        let (fence, mut lookout) = (self.voter.fence(), Lookout::default());
        let (mut returns, mut was_cut) = (fence.returns(), false);
        let mut asked = None;
        let is_good = |asked: Option<Instant>| asked.is_some_and(|it| it.elapsed() < Fence::GOOD_FOR);
        loop {
            returns.mark_unchanged();
            let (began, is_first) = (Instant::now(), was_cut || !is_good(asked));
            if is_first {
                lookout.heard.clear();
            }
            let patience = if was_cut {
                ROUND_AFTER_CUT
            } else if is_first {
                fence.expect_backing(FIRST_ROUND + VOTERS_TIME);
                FIRST_ROUND
            } else {
                ROUND
            };
            let round = async {
                let replaced_below = self.ask_around(&mut lookout, patience).await;
                // A round that the node has slept through opens nothing.
                if is_first || is_good(asked) {
                    asked = Some(began);
                }
                fence.set_outlook(replaced_below, asked);
                if is_good(asked) {
                    sleep_until(began + ROUND).await;
                }
            };
            was_cut = tokio::select! {
                biased;
                _ = returns.changed() => true,
                () = round => false,
                never = self.seek_backing(began) => match never {},
            };
        }
    }

    /// So a voter that only lacks a peer, and has no writes to confirm, does not take itself for cut off.
    async fn seek_backing(&self, round_began: Instant) -> Infallible {
        sleep(VOTERS_TIME).await;
        if !self.voter.fence().is_backed_since(round_began) {
            self.voter.fence().ask_shards(self.group.era(), &WhichEra).await;
        }
        std::future::pending().await
    }

    /// Returns an era below which every log has been replaced.
    async fn ask_around(&self, lookout: &mut Lookout, patience: Duration) -> u64 {
        let (nodes, era) = (self.known_nodes(), self.group.era());
        if std::mem::replace(&mut lookout.era, era) != era {
            lookout.heard.clear();
        }
        let is_later = |answer: &Follower| answer.era > Some(era);
        let is_due = |node: &&Address| {
            !lookout.heard.contains(*node)
                || lookout.witnesses.contains_key(*node)
                || nodes.voters.contains(*node)
                || nodes.down.contains(*node)
        };
        let (due, others): (Vec<_>, Vec<_>) = nodes.all.iter().partition(is_due);
        let mut answers = self.ask_eras(due, patience).await;
        if answers.values().any(is_later) {
            answers.extend(self.ask_eras(others, FIRST_ROUND).await);
        }
        // One that has yet to enter this era is asked again.
        lookout
            .heard
            .extend(answers.iter().filter(|(_, it)| it.era == Some(era)).map(|(node, _)| node.clone()));
        if answers.values().any(|answer| answer.is_shard_of(era)) {
            self.client.note_shard_in(era);
        }
        let agrees = |voter: &Address| answers.get(voter).is_some_and(|it| it.era == Some(era));
        if nodes.shards.is_empty() || nodes.voters.intersection(&nodes.all).all(agrees) {
            self.voter.fence().note_backing();
        }

        let agreeing = answers.values().filter(|answer| answer.is_shard_of(era)).count();
        let silent = nodes.shards.iter().filter(|shard| !answers.contains_key(*shard)).count();
        let shows = |(node, answer): &(&Address, &Follower), have_most_shards| {
            is_replaced(era, **answer, nodes.voters.contains(*node), have_most_shards)
        };
        let had_witness = !lookout.witnesses.is_empty();
        lookout.witnesses.retain(|node, answer| {
            shows(&(node, answer), true) && nodes.all.contains(node) && !answers.contains_key(node)
        });
        let sure = answers.iter().filter(|it| shows(it, true));
        lookout.witnesses.extend(sure.map(|(node, answer)| (node.clone(), *answer)));
        if let Some(witness) = lookout.witnesses.keys().next().filter(|_| !had_witness) {
            tracing::warn!(
                %witness,
                remedy = "adopt this node on the forced log. If every node that followed that log is lost for good, restart this log's voters",
                "a forced recovery has replaced this log, so it confirms no write and serves no search"
            );
        }

        // Nodes look for the forced log only once they are turned away. But if it is gone, its shards must be able to come back.
        let present = || answers.iter().filter(|it| shows(it, agreeing > silent));
        let leads_on =
            present().find(|(_, answer)| agreeing == 0 || answer.role == Role::Log && answer.has_had_shard.0);
        self.admission.lock().replaced_by = leads_on.map(|(node, _)| (node.clone(), era));
        let signs = present().map(|(_, answer)| answer).chain(lookout.witnesses.values());
        if signs.count() > 0 { era + 1 } else { 0 }
    }

    async fn ask_eras(&self, nodes: Vec<&Address>, patience: Duration) -> BTreeMap<Address, Follower> {
        let deadline = Instant::now() + patience;
        let ask = async |node: &Address| {
            let call = || self.voter.fence().call(node, &WhichEra, deadline);
            let answer = match call().await {
                // It may have waited for a connection that was begun during the cut.
                Err(_) if patience == ROUND_AFTER_CUT => call().await,
                answer => answer,
            };
            Some((node.clone(), answer.ok()?))
        };
        join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// None, on a spare that has no log. The node's files name some before it has applied the map.
    fn known_nodes(&self) -> Nodes {
        let mut nodes = Nodes::default();
        if self.voter.cluster().is_none() {
            return nodes;
        }
        nodes.shards = self.client.listed_shards().borrow().clone().unwrap_or_default();
        nodes.voters = self.client.saved_voters().into_iter().collect();
        let _ = self.read(|history| {
            for member in history.roster.members().filter(|member| member.role != Role::Gateway) {
                let address = || member.address.clone();
                nodes.all.insert(address());
                nodes.shards.extend((member.role == Role::Shard).then(address));
                nodes.voters.extend(member.voter.then(address));
                nodes.down.extend((member.state == NodeState::Down).then(address));
            }
        });
        nodes.all.extend(&nodes.shards | &nodes.voters);
        nodes.all.remove(&self.client.identity().address);
        nodes
    }
}
