//! One group on one node.

mod forgetting;
mod handlers;
mod leading;
mod lifecycle;
mod second_log;
mod speaking;
mod vouching;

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

use self::lifecycle::Order;
use crate::{
    Fence, FollowedEra, GroupId, Mandate, Retention, Status,
    barrier::{Knowledge, SeenRoster},
    claims::{Claim, Claims},
    contact::Contact,
    era::is_of_era,
    messages::Lineage,
    parts::Arriving,
    raft::{LogId, Raft},
    recovery::{self, Holding, Wait, farewell::Farewells},
    roster::Roster,
    round_trips::RoundTrips,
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
    pub round_trips: Arc<RoundTrips>,
    pub fence: Arc<Fence>,
    pub retention: Retention,
    /// See [`crate::Voter::set_acquaintances`].
    pub acquaintances: Arc<Mutex<BTreeSet<Address>>>,
    /// See [`crate::Voter::set_possible_voters`].
    pub possible_voters: Arc<Mutex<BTreeSet<Address>>>,
    /// A roster that a shard or a gateway has seen, and that is later than this node's disk.
    pub forgotten: Arc<Mutex<Option<SeenRoster>>>,
    /// See [`crate::Voter::follow`].
    pub followed: Arc<Mutex<FollowedEra>>,
    /// Whether the node serves other voters' calls yet.
    pub is_routed: watch::Sender<bool>,
}

/// When each node last greeted this one, which shows that it can call here.
pub(crate) type Greetings = Mutex<BTreeMap<Address, Instant>>;

pub(crate) struct Replica {
    pub group: GroupId,
    pub me: Address,
    pub storage: Storage,
    pub status: watch::Sender<Status>,
    host: Host,
    state: Mutex<State>,
    orders: mpsc::Sender<(Order, oneshot::Sender<()>)>,
    /// The sender of each append that came while Raft was not running.
    leader_heard: watch::Sender<Option<Address>>,
    /// Held during a change of voters. It says when the last call for one ended.
    changing_voters: tokio::sync::Mutex<Instant>,
    /// The snapshot or the entries that the leader is sending in parts.
    arriving: Mutex<Arriving>,
    /// The commit that a [`Draft`](crate::Draft) may make, or zero.
    pub drafted: Mutex<Commit>,
}

struct State {
    incarnation: u64,
    claim: Claim,
    /// None until recovery has found bounds.
    running: Option<Running>,
    /// The latest entry that recovery heard to be committed.
    committed: Option<LogId>,
    contacts: BTreeMap<Address, Instant>,
    /// This process founded the group or forced its recovery, so its log is not an old one.
    began_lineage: bool,
    /// A command that a living leader made after the last roll call, which shows that its log did not go back then.
    since_roll_call: Option<LogId>,
    /// Raft has run in this process, so its predecessor's farewell no longer bounds what it may forget.
    has_taken_part: bool,
    /// The incarnation whose disk an operator has vouched for, until Raft runs.
    vouched_for: Option<u64>,
    /// The era and the roster's entry for which a shard has [vouched](vouching).
    vouched_by_shard: Option<(u64, u64)>,
    farewells: Farewells,
    /// The files of this incarnation and lineage have nothing from before this commit.
    forgotten: Option<((u64, Option<Lineage>), Commit)>,
}

#[derive(Clone)]
struct Running {
    raft: Raft,
    /// No log below this gets the replica's vote.
    floor: LogId,
}

impl Replica {
    pub fn env(&self) -> &Env {
        &self.host.env
    }

    pub fn start(host: Host, group: GroupId, storage: Storage) -> Arc<Self> {
        // Orders are rare, and a sender that finds no room waits or tries again.
        let (orders, queue) = mpsc::channel(1);
        let state = State {
            incarnation: host.env.random(),
            claim: *host.claims.own.borrow(),
            running: None,
            committed: None,
            contacts: BTreeMap::new(),
            began_lineage: false,
            since_roll_call: None,
            has_taken_part: false,
            vouched_for: None,
            vouched_by_shard: None,
            farewells: Farewells::default(),
            forgotten: None,
        };
        let replica = Arc::new(Self {
            group,
            me: host.me.clone(),
            storage,
            status: watch::Sender::default(),
            host,
            state: Mutex::new(state),
            orders,
            leader_heard: watch::Sender::default(),
            changing_voters: tokio::sync::Mutex::new(Instant::now()),
            arriving: Mutex::default(),
            drafted: Mutex::default(),
        });
        replica.host.env.spawn(replica.clone().live(queue));
        replica.host.env.spawn(recovery::watch_for_second_log(replica.clone()));
        replica.host.env.spawn(replica.clone().seek_vouching());
        replica
    }

    pub fn lineage(&self) -> Option<Lineage> {
        self.storage.log.contents().head.lineage
    }

    /// The roster as of the last applied entry.
    pub fn roster(&self) -> Arc<Roster> {
        self.storage.machine.applied().roster.clone()
    }

    pub fn rpc(&self) -> &Rpc {
        &self.host.rpc
    }

    pub fn round_trip_to(&self, voter: &Address) -> Option<Duration> {
        self.host.round_trips.to(voter)
    }

    fn followed_era(&self) -> Option<u64> {
        self.host.followed.lock().get()
    }

    /// The era that the node follows, if this replica's log is of that.
    fn current_era(&self) -> Option<u64> {
        let lineage = self.lineage()?;
        self.followed_era().filter(|era| is_of_era(lineage.era, *era))
    }

    pub fn has_taken_part(&self) -> bool {
        self.state.lock().has_taken_part
    }

    pub fn with_farewells<T>(&self, work: impl FnOnce(&mut Farewells) -> T) -> T {
        work(&mut self.state.lock().farewells)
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
        let mut committed_roster = applied.membership.log_id().clone();
        let mut newest_roster = committed_roster.clone();
        for (&index, entry) in log.entries.range(applied.log_id.next_index()..) {
            if let EntryPayload::Membership(membership) = &entry.payload {
                if index < committed.next_index() {
                    rosters.clear();
                    committed_roster = Some(entry.log_id.clone());
                }
                newest_roster = Some(entry.log_id.clone());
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
            committed_roster,
            newest_roster,
            cluster: self.host.rpc.cluster(),
            acquaintances: self.host.acquaintances.lock().clone(),
            elected,
            leading: leading.is_some(),
            ready,
            is_vouched_for: state.vouched_for == Some(state.incarnation),
            farewell: None,
        }
    }

    /// This replica's part of a barrier, if it is ready.
    pub fn knowledge(&self) -> Option<(Knowledge, Arc<Allowances>)> {
        // Read first: a replica stops being ready before it takes a new claim.
        let claim = self.claim();
        // Read before the log, which has a draft's command by the time that the draft ends.
        let drafted = *self.drafted.lock();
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
            roster_entry: applied.membership.log_id().clone(),
            stamp: applied.stamp,
            terms: applied.terms.clone(),
            entries: applied.log_id.next_index() + unapplied,
            ceiling: Commit(applied.stamp.commit.max(applied.terms.skipping_through).0 + unapplied)
                .max(drafted),
            leader: status.leader.clone(),
        };
        Some((known, applied.allowances.clone()))
    }

    /// Whether this replica's log has all that `mandate` stands for, as that of the group's leader does.
    pub fn fulfils(&self, mandate: &Mandate) -> bool {
        let log = self.storage.log.contents();
        let applied = self.storage.machine.applied();
        // A follower can apply an entry before the leader does.
        let has_roster = mandate.roster_entry.as_ref().is_none_or(|wanted| {
            applied.membership.log_id().as_ref() >= Some(wanted)
                || log.entries.get(&wanted.index).is_some_and(|entry| entry.log_id == *wanted)
        });
        let length = log.last().next_index().max(applied.log_id.next_index());
        log.head.lineage == Some(mandate.lineage) && has_roster && length >= mandate.applied
    }

    /// See [`crate::Group::may_have_gone_back`].
    pub fn may_have_gone_back(&self) -> bool {
        let Some(command) = self.state.lock().since_roll_call.clone() else { return true };
        let log = self.storage.log.contents();
        log.entries.get(&command.index).is_none_or(|entry| entry.log_id != command)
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
                Wait::MayHaveGrown(_) => {
                    tracing::warn!(group = %self.group, reason = %wait, "taking no part in a Raft group yet")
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
