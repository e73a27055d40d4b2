//! Asks other nodes whether a recovery has replaced this node's log, and tells the [fence](tidemark_consensus::Fence).
//!
//! A node that the map shows as up follows this log, so each round asks only the voters and the nodes that are down. The map may be
//! out of date after a start or a pause, so all are asked then, and the fence stays shut until they have had time to answer.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::future::join_all;
use tidemark_consensus::is_replaced;
use tidemark_wire::{
    Address,
    fence::{Follower, WhichEra},
    map::{NodeState, Role},
};
use tokio::time::{Instant, sleep_until};

use super::Keeper;

const ROUND: Duration = Duration::from_secs(1);
/// For the round that the fence waits for. A node that is slower is heard in a later one.
const FIRST_ROUND: Duration = Duration::from_millis(500);
/// From a round's beginning. It outlasts the next round, and is less than it takes to force a recovery, open it and seal.
const GOOD_FOR: Duration = Duration::from_secs(3);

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
        let (mut lookout, mut good_until) = (Lookout::default(), Instant::now());
        loop {
            let began = Instant::now();
            let is_first = began >= good_until;
            if is_first {
                lookout.heard.clear();
            }
            let replaced_below =
                self.ask_around(&mut lookout, if is_first { FIRST_ROUND } else { ROUND }).await;
            // A round that the node has slept through opens nothing.
            if is_first || Instant::now() < good_until {
                good_until = began + GOOD_FOR;
            }
            self.voter.fence().set_outlook(replaced_below, good_until);
            if Instant::now() < good_until {
                sleep_until(began + ROUND).await;
            }
        }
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
            tracing::warn!(%witness, "a forced recovery has replaced this log, so it confirms no write and serves no search");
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
            Some((node.clone(), self.voter.fence().call(node, &WhichEra, deadline).await.ok()?))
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
