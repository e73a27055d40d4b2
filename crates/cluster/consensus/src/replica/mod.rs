//! One group on one node.

mod handlers;
mod leading;
mod lifecycle;
mod speaking;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

pub(crate) use handlers::routes;
use openraft::{EntryPayload, LogIdOptionExt};
use parking_lot::Mutex;
use tidemark_core::{Allowances, Commit};
use tidemark_env::Env;
use tidemark_rpc::Rpc;
use tidemark_wire::Address;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::Instant,
};

use self::{handlers::ArrivingSnapshot, lifecycle::Order};
use crate::{
    GroupId, Retention, Status,
    barrier::Knowledge,
    claims::{Claim, Claims},
    contact::Contact,
    messages::Lineage,
    raft::{LogId, Raft},
    recovery::{Holding, Wait},
    roster::Roster,
    storage::Storage,
};

/// How long a roll call includes a node that is not known to be a member. Members call far more often.
const CONTACT_MEMORY: Duration = Duration::from_secs(10);

/// What a node's replicas share.
#[derive(Clone)]
pub(crate) struct Host {
    pub env: Env,
    pub rpc: Rpc,
    pub me: Address,
    pub claims: Arc<Claims>,
    pub greetings: Arc<Greetings>,
    pub contact: Arc<Contact>,
    pub retention: Retention,
}

/// When each node last greeted this one, which shows that it can call here.
pub(crate) type Greetings = Mutex<BTreeMap<Address, Instant>>;

pub(crate) struct Replica {
    pub group: GroupId,
    pub me: Address,
    pub storage: Storage,
    pub status: watch::Sender<Status>,
    env: Env,
    rpc: Rpc,
    claims: Arc<Claims>,
    greetings: Arc<Greetings>,
    contact: Arc<Contact>,
    retention: Retention,
    state: Mutex<State>,
    orders: mpsc::Sender<(Order, oneshot::Sender<()>)>,
    /// The sender of each append that came while Raft was not running.
    leader_heard: watch::Sender<Option<Address>>,
    /// Held during a change of voters. It says when the last one was asked for.
    changing_voters: tokio::sync::Mutex<Instant>,
    arriving_snapshot: Mutex<Option<ArrivingSnapshot>>,
}

struct State {
    incarnation: u64,
    claim: Claim,
    /// None until recovery has found bounds.
    running: Option<Running>,
    /// The latest entry that recovery heard to be committed.
    committed: Option<LogId>,
    contacts: BTreeMap<Address, Instant>,
}

#[derive(Clone)]
struct Running {
    raft: Raft,
    /// No log below this gets the replica's vote.
    floor: LogId,
}

impl Replica {
    pub fn start(host: Host, group: GroupId, storage: Storage) -> Arc<Self> {
        let Host { env, rpc, me, claims, greetings, contact, retention } = host;
        // Orders are rare, and a sender that finds no room waits or tries again.
        let (orders, queue) = mpsc::channel(1);
        let state = State {
            incarnation: env.random(),
            claim: *claims.own.borrow(),
            running: None,
            committed: None,
            contacts: BTreeMap::new(),
        };
        let replica = Arc::new(Self {
            group,
            me,
            storage,
            status: watch::Sender::default(),
            env,
            rpc,
            claims,
            greetings,
            contact,
            retention,
            state: Mutex::new(state),
            orders,
            leader_heard: watch::Sender::default(),
            changing_voters: tokio::sync::Mutex::new(Instant::now()),
            arriving_snapshot: Mutex::default(),
        });
        replica.env.spawn(replica.clone().live(queue));
        replica
    }

    pub fn lineage(&self) -> Option<Lineage> {
        self.storage.log.contents().head.lineage
    }

    /// The roster as of the last applied entry.
    pub fn roster(&self) -> Arc<Roster> {
        self.storage.machine.applied().roster.clone()
    }

    fn running(&self) -> Option<Running> {
        self.state.lock().running.clone()
    }

    pub fn holding(&self) -> Holding {
        let Status { leading, ready, .. } = *self.status.borrow();
        let elected = self.running().is_some_and(|running| running.raft.is_leader());
        let state = self.state.lock();
        let log = self.storage.log.contents();
        let applied = self.storage.machine.applied();
        let committed = log.head.committed.as_ref().max(applied.log_id.as_ref());
        let mut rosters = Vec::from_iter(applied.log_id.is_some().then(|| Roster::clone(&applied.roster)));
        for (&index, entry) in log.entries.range(applied.log_id.next_index()..) {
            if let EntryPayload::Membership(membership) = &entry.payload {
                if index < committed.next_index() {
                    rosters.clear();
                }
                rosters.push(membership.into());
            }
        }
        let last_time = log.entries.values().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Normal(command) => self.storage.machine.time_of(command),
            _ => None,
        });
        Holding {
            incarnation: state.incarnation,
            lineage: log.head.lineage,
            whole: log.head.whole,
            ballot: log.head.vote.as_ref().map(|vote| vote.leader_id.clone()),
            last: log.last().max(applied.log_id.as_ref()).cloned(),
            last_time: last_time.unwrap_or_default().max(applied.stamp.time),
            committed: committed.max(state.committed.as_ref()).cloned(),
            rosters,
            elected,
            leading: leading.is_some(),
            ready,
        }
    }

    /// This replica's part of a barrier, if it is ready.
    pub fn knowledge(&self) -> Option<(Knowledge, Arc<Allowances>)> {
        // Read first: a replica stops being ready before it takes a new claim.
        let claim = self.claim();
        // Held throughout, so that the storage can't be set aside meanwhile.
        let status = self.status.borrow();
        let log = self.storage.log.contents();
        let applied = self.storage.machine.applied();
        let unapplied = log.last().next_index().saturating_sub(applied.log_id.next_index());
        let lineage = log.head.lineage.filter(|_| status.ready)?;
        let known = Knowledge {
            claim,
            lineage,
            applied: applied.log_id.next_index(),
            roster: applied.roster.clone(),
            stamp: applied.stamp,
            terms: applied.terms.clone(),
            ceiling: Commit(applied.stamp.commit.0 + unapplied),
            leader: status.leader.clone(),
        };
        Some((known, applied.allowances.clone()))
    }

    pub fn note_contact(&self, address: &Address) {
        let contacts = &mut self.state.lock().contacts;
        contacts.retain(|_, heard| heard.elapsed() < CONTACT_MEMORY);
        contacts.insert(address.clone(), Instant::now());
    }

    pub fn contacts(&self) -> BTreeSet<Address> {
        let contacts = &self.state.lock().contacts;
        let recent = contacts.iter().filter(|(_, heard)| heard.elapsed() < CONTACT_MEMORY);
        recent.map(|(address, _)| address.clone()).collect()
    }

    /// Gives up this replica's history if another node's has superseded it.
    pub fn note_lineage(&self, other: Lineage) {
        if self.lineage().is_some_and(|own| other.supersedes(own)) {
            let _ = self.orders.try_send((Order::GiveWayTo(other), oneshot::channel().0));
        }
    }

    pub async fn next_leader_heard(&self) -> Address {
        let mut heard = self.leader_heard.subscribe();
        heard.changed().await.expect("the replica holds the sender");
        heard.borrow().clone().expect("only addresses are sent")
    }

    pub fn report_waiting(&self, wait: &Wait) {
        let reason = Some(wait.to_string());
        if self.update_status(|status| status.waiting = reason) {
            match wait {
                Wait::Lost => {
                    tracing::error!(group = %self.group, reason = %wait, "a Raft group can't recover")
                }
                _ => {
                    tracing::info!(group = %self.group, reason = %wait, "taking no part in a Raft group yet")
                }
            }
        }
    }

    /// Returns whether anything changed.
    fn update_status(&self, edit: impl FnOnce(&mut Status)) -> bool {
        self.status.send_if_modified(|status| {
            let before = status.clone();
            edit(status);
            *status != before
        })
    }
}
