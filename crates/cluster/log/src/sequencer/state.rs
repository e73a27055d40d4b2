//! One index's replicated state: a pure function of the ticks that its Raft group has committed.

mod clocks;
mod door;
mod erasures;
pub mod format1;
mod history;
mod holds;
mod loss;
mod past_seals;
mod recoveries;
mod restored;
mod retention;
mod seal_rules;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidemark_core::{
    Allowances, Commit, CommitStamp, Fence, Index, ReadTerms, Timestamp, WholeThrough,
    record::{BatchId, BatchRef, Delete, HeldChange, Record},
};
use tidemark_wire::{
    Address, Refusal,
    erasure::Erasures,
    log::{
        Action, Hold, Kept, Leads, Order, Owner, RESTORED_BACKUP, Records, Rejection, SequencerStatus, Write,
        is_restores_mark,
    },
    recovery::Recoveries,
    seals::{FilterSeals, RuleBook, RuleId},
};

use self::{
    clocks::Clocks,
    door::Door,
    history::History,
    holds::Holds,
    loss::Loss,
    past_seals::PastSeals,
    recoveries::RecoveryBook,
    restored::Restored,
    retention::Retention,
    seal_rules::{Origins, SealRules},
};
pub use self::{
    clocks::Readings,
    history::{Trim, one_reply},
    recoveries::sole_order,
};

/// How many commits ahead an order may expire: 30 s at the fastest pace. Its outcome is kept that long.
pub const ORDER_LIFETIME_COMMITS: u64 = 1500;

/// Several for each machine of the largest cluster. Every commit looks at each of them.
pub const MAX_WRITERS: usize = 4096;

/// Every voter keeps untrimmed deletes in memory, and in its snapshot. This is 480 MB of them, and about an hour's
/// at full rate.
const MAX_UNTRIMMED_DELETES: u64 = 20_000_000;

/// Several times as long as a commit waits to be trimmed while the shards are well.
const TRIMMING_BLOCKED_MS: u64 = 120_000;

/// The rules that a tick was proposed under. Replaying it must make the same record, so a change to what ticks do
/// leaves those of older formats as they were.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rules {
    Format1,
    Format2,
    Format3,
}

/// What the leader proposes. Each tick but an interruption or a skip makes exactly one commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tick {
    pub rules: Rules,
    pub index: Index,
    pub time: Timestamp,
    /// The leader's last commit, and the milliseconds that its monotonic clock has counted since. They are
    /// ignored if another commit came between, whose leader may have counted them too.
    pub since: Option<(Commit, u64)>,
    pub retention_ms: u64,
    pub trim: Trim,
    pub orders: Vec<Arc<Order>>,
    /// For the orders' watermarks.
    pub leads: Leads,
    pub readings: Readings,
}

pub type Outcome = Result<CommitStamp, Rejection>;

/// What a tick did.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ticked {
    pub stamp: CommitStamp,
    /// One for each order. A repeated order gets the outcome of its first appearance.
    pub outcomes: Vec<Outcome>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    newest: CommitStamp,
    history: History,
    retention: Retention,
    holds: Holds,
    writers: BTreeMap<String, Timestamp>,
    restored: Restored,
    /// Every order that was decided and has not expired, by expiry and id.
    decided: BTreeMap<(Commit, u128), Outcome>,
    /// No record depends on it.
    clocks: Clocks,
    seal_rules: SealRules,
    /// Only the keyword index's is used, as with the next two.
    commit_offset: u64,
    fence: Fence,
    /// Older snapshots end before this field or a later one, so new ones go last.
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    erasures: Erasures,
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    recoveries: RecoveryBook,
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    door: Door,
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    past_seals: PastSeals,
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    imported_rules: BTreeSet<RuleId>,
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    loss: Loss,
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    restored_rules: BTreeMap<RuleId, Commit>,
}

impl State {
    pub fn tick(&mut self, mut tick: Tick) -> Ticked {
        let previous = self.newest;
        let resumed = match tick.orders.first().map(|order| &order.action) {
            Some(Action::Interrupt(survivors)) => {
                self.recoveries.interrupted = Some(survivors.clone());
                return Ticked { stamp: previous, outcomes: Vec::new() };
            }
            Some(Action::Skip(through)) => {
                self.recoveries.skip(*through, tick.time);
                return Ticked { stamp: previous, outcomes: Vec::new() };
            }
            Some(Action::Resume { commit, lost_batches, writes_through }) => {
                let whole = WholeThrough { seals: previous.time, writes: *writes_through };
                self.resume(tick.index, (*commit, tick.time.max(previous.time)), lost_batches, whole)
            }
            _ => None,
        };
        let since = tick.since.filter(|(last, _)| *last == previous.commit);
        let passed_ms = since.map_or(0, |(_, ms)| ms);
        let mut record = Record {
            stamp: CommitStamp {
                commit: resumed.unwrap_or_else(|| self.recoveries.number_next(tick.index, previous)),
                time: tick.time.max(previous.time),
                elapsed_ms: previous.elapsed_ms + passed_ms,
                ..CommitStamp::default()
            },
            previous_hash: previous.hash,
            ..Record::default()
        };
        let commit = record.stamp.commit;
        self.clocks.note_tick(previous.time, record.stamp.time, since.is_some(), tick.readings);
        // Collecting keeps a writer's last lead, which after sorting is its largest.
        tick.leads.sort_unstable();
        let leads = tick.leads.into_iter().collect();
        while let Some(oldest) = self.decided.first_entry().filter(|oldest| oldest.key().0 < commit) {
            drop(oldest.remove());
        }

        // Orders are judged against the previous floor, so a hold and the floor that passes its commit may
        // share a record, but the hold never comes later.
        let mut fresh = BTreeSet::new();
        let mut results = Vec::new();
        for order in &tick.orders {
            let key = (order.expires, order.id);
            if is_current(order, commit) && !self.has_decided(order) && fresh.insert(key) {
                results
                    .push((key, self.carry_out(tick.rules, tick.index, &order.action, &leads, &mut record)));
            }
        }

        record.stamp.source_time = self.writers.values().min().copied();
        self.clocks.note_commit(&record.stamp, &self.writers);
        record.floor = self.retention.advance(previous.commit, &record.stamp, tick.retention_ms);
        record.held = self.holds.advance(tick.rules, tick.index, record.stamp.elapsed_ms);
        if resumed.is_some() {
            self.door.close(record.stamp.time);
        }
        if resumed.is_some() || commit > previous.commit.next() {
            // Replicas that come from the lost commits know of other holds.
            record.held = HeldChange::All(self.holds.announced.iter().copied().collect());
        }
        record.stamp.hash = record.digest();
        let stamp = record.stamp;
        self.newest = stamp;
        self.loss.last_trimmed = self.history.append(record, tick.trim).or(self.loss.last_trimmed);

        self.decided.extend(results.into_iter().map(|(key, result)| (key, result.map(|()| stamp))));
        let outcome = |order: &Arc<Order>| {
            self.decided.get(&(order.expires, order.id)).cloned().unwrap_or(Err(Rejection::OrderExpired))
        };
        Ticked { stamp, outcomes: tick.orders.iter().map(outcome).collect() }
    }

    /// Returns the commit to make, unless the index has resumed already.
    fn resume(
        &mut self,
        index: Index,
        (commit, time): (Commit, Timestamp),
        lost_batches: &BTreeSet<BatchId>,
        whole: WholeThrough,
    ) -> Option<Commit> {
        self.recoveries.interrupted.as_ref()?;
        let (last, untrimmed) = (self.newest.commit, self.history.untrimmed());
        let resumed = commit.max(last.next());
        self.recoveries.resume(index, (last, resumed), lost_batches.clone(), untrimmed);
        let whole = self.recoveries.take_losses(whole);
        let first_lost = self.loss.note_recovery(&mut self.recoveries.past, whole, time, &mut self.writers);
        self.holds.release_from(index, first_lost);
        self.restored.note_recovery();
        Some(resumed)
    }

    fn carry_out(
        &mut self,
        rules: Rules,
        index: Index,
        action: &Action,
        leads: &BTreeMap<String, u64>,
        record: &mut Record,
    ) -> Result<(), Rejection> {
        match action {
            Action::Write(write) => self.write(rules, write, leads, record),
            Action::RemoveWriter(name) => {
                self.clocks.remove_writer(name);
                let watermark = self.writers.remove(name);
                self.restored.note_removal(name, &self.writers);
                if is_restores_mark(name, watermark.ok_or(Rejection::NotFound)?) {
                    self.door.restored_at[index] = record.stamp.commit;
                    // The old cluster may have made rules until now.
                    self.door.refilled_since = Some(record.stamp.time);
                }
                Ok(())
            }
            Action::Waive(waiver) => {
                self.clocks.allowances.waiver = *waiver;
                Ok(())
            }
            Action::MarkRestored { through, awaited } => {
                self.writers.insert(RESTORED_BACKUP.into(), record.stamp.time.min(*through));
                self.restored.begin(awaited.clone());
                self.door.refilled_since = Some(record.stamp.time);
                Ok(())
            }
            Action::PlaceHold { id, label, at, ttl_ms, owner } => {
                let expires = record.stamp.time.plus_millis(*ttl_ms);
                let created = (*owner != Owner::Unknown).then_some(record.stamp.time);
                let hold = Hold {
                    id: id.clone(),
                    label: label.clone(),
                    at: *at,
                    expires,
                    owner: owner.clone(),
                    created,
                };
                if let Some(lost) = self.recoveries.lost_around(at[index]) {
                    return Err(Rejection::CommitExpired { index, wanted: at[index], oldest: lost.end });
                }
                let readable = self.retention.floor()..=self.newest.commit;
                self.holds.place(index, hold, readable, record.stamp.elapsed_ms.saturating_add(*ttl_ms))
            }
            Action::ReleaseHold { id, owner } => self.holds.release(id, owner.as_ref()),
            Action::Follow { name, copied } => self.history.follow(index, name, *copied),
            Action::ChangeRules(change) => {
                let (past, imported_before) = (&mut self.past_seals, self.imported_rules.len());
                let origins =
                    Origins { imported: &mut self.imported_rules, restored: &mut self.restored_rules };
                self.seal_rules.change(change, past, origins, &record.stamp, record.previous_hash)?;
                if self.imported_rules.len() > imported_before {
                    self.door.refilled_since = Some(record.stamp.time);
                }
                Ok(())
            }
            Action::PlaceFence => {
                self.fence = Fence { commit: record.stamp.commit, floor: self.retention.floor() };
                Ok(())
            }
            Action::Erase(step) => {
                erasures::take(&mut self.erasures, step, &record.stamp);
                Ok(())
            }
            Action::OffsetCommits(offset) => {
                if self.commit_offset == 0 {
                    self.commit_offset = *offset;
                    self.seal_rules.offset_past_seals(&mut self.past_seals, *offset, record.previous_hash);
                }
                Ok(())
            }
            Action::OfferBasis { partition, basis } => {
                self.recoveries.offer_basis(*partition, **basis);
                Ok(())
            }
            Action::Close => {
                self.door.close(record.stamp.time);
                Ok(())
            }
            Action::NoteLoss(of, seen) => {
                self.recoveries.note_loss(*of, *seen);
                Ok(())
            }
            Action::Open(through) => {
                self.door.open(*through);
                self.loss.open(*through, &mut self.writers);
                Ok(())
            }
            Action::ConfirmRules(through) => {
                self.loss.confirm_rules(*through);
                Ok(())
            }
            Action::RecoverAgain(stranded_at) => {
                (self.recoveries.interrupted, self.loss.stranded_at) =
                    (Some(BTreeSet::new()), Some(*stranded_at));
                Ok(())
            }
            // These act before the commit is numbered.
            Action::Interrupt(_) | Action::Resume { .. } | Action::Skip(_) => Ok(()),
        }
    }

    fn write(
        &mut self,
        rules: Rules,
        write: &Write,
        leads: &BTreeMap<String, u64>,
        record: &mut Record,
    ) -> Result<(), Rejection> {
        self.seal_rules.check(write)?;
        let names = write.watermarks.iter().map(|(name, _)| name);
        let newcomers: BTreeSet<_> = names.filter(|name| !self.writers.contains_key(*name)).collect();
        if self.writers.len() + newcomers.len() > MAX_WRITERS {
            return Err(Rejection::TooManyWriters { limit: MAX_WRITERS as u32 });
        }
        for (name, time) in &write.watermarks {
            let lead_ms = leads.get(name).copied();
            self.clocks.note_watermark(rules, name, *time, lead_ms, record.stamp.time);
            let watermark = self.writers.entry(name.clone()).or_insert(*time);
            *watermark = if rules == Rules::Format1 { (*watermark).max(*time) } else { *time };
            self.loss.note_watermark(name, *time, &mut self.writers);
            // The restore's own mark, in 1970, is no sign of the writers' return.
            if *time > Timestamp(0) && self.restored.note_watermark(name) {
                self.writers.remove(RESTORED_BACKUP);
            }
        }
        record.batches.extend(write.batch.clone());
        record.deletes.extend(&write.deletes);
        Ok(())
    }

    pub fn has_decided(&self, order: &Order) -> bool {
        self.decided.contains_key(&(order.expires, order.id))
    }

    pub fn newest(&self) -> CommitStamp {
        self.newest
    }

    /// The time that it should be by the newest commit, and the voter's clock that has advanced least since.
    pub fn expected_time(&self, voters: &[(Address, Timestamp)]) -> Option<Timestamp> {
        self.clocks.least_passed_ms(voters).map(|passed_ms| self.newest.time.plus_millis(passed_ms))
    }

    pub fn clock_allowances(&self) -> &Allowances {
        &self.clocks.allowances
    }

    /// The records after `after`: none if there are none yet.
    pub fn records(&self, index: Index, after: Commit) -> Result<Records, Refusal> {
        let records = self.history.after(after).map_err(|oldest| Refusal::Expired {
            index,
            wanted: after.next(),
            oldest,
        })?;
        Ok(Records { records, newest: self.newest.commit, trimmed: self.history.trimmed(), waited: false })
    }

    /// False once trimming has been blocked for so long that more deletes would exhaust the memory, or the disk
    /// space that Raft needs to commit the trimming itself.
    pub fn has_room_for_deletes(&self, free_bytes: u64) -> bool {
        let waited = |oldest: &Arc<Record>| self.newest.elapsed_ms - oldest.stamp.elapsed_ms;
        let deletes = || self.history.untrimmed().map(|record| record.deletes.len() as u64).sum::<u64>();
        self.history.untrimmed().next().map_or(0, waited) < TRIMMING_BLOCKED_MS
            || deletes() <= MAX_UNTRIMMED_DELETES.min(free_bytes / size_of::<Delete>() as u64)
    }

    /// The last trimmed commit, and the time of the next.
    pub fn untrimmed_start(&self) -> (Commit, Timestamp) {
        (self.history.trimmed(), self.history.untrimmed().next().map_or(self.newest, |it| it.stamp).time)
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.history.backlog_bytes()
    }

    pub fn holds(&self, owner: Option<&Owner>) -> Vec<Hold> {
        self.holds.list(owner)
    }

    pub fn seal_rules(&self) -> &RuleBook {
        self.seal_rules.book()
    }

    pub fn filter_seals(&self) -> FilterSeals {
        let (book, imported) = (self.seal_rules().clone(), self.imported_rules.clone());
        FilterSeals { book, past: self.past_seals.list(), imported, restored: self.restored_rules.clone() }
    }

    pub fn seals_of_filter(&self, id: RuleId) -> FilterSeals {
        let book = self.seal_rules();
        let rules = book.rules.get(&id).map(|rule| (id, rule.clone())).into_iter().collect();
        let imported = self.imported_rules.get(&id).copied().into_iter().collect();
        let restored = self.restored_rules.get(&id).map(|&swept_by| (id, swept_by)).into_iter().collect();
        FilterSeals {
            book: RuleBook { rules, ..*book },
            past: self.past_seals.of_filter(id),
            imported,
            restored,
        }
    }

    pub fn erasures(&self) -> &Erasures {
        &self.erasures
    }

    pub fn read_terms(&self) -> ReadTerms {
        ReadTerms {
            commit_offset: self.commit_offset,
            fence: self.fence,
            lost: self.recoveries.past.iter().map(|it| (it.index, it.lost.clone())).collect(),
            skipped: self.recoveries.skipped(),
            skipping_through: self.recoveries.skipping_through,
            is_interrupted: self.survivors().is_some(),
            closure: self.door.closure(&self.writers),
            whole_through: self.recoveries.whole_through(self.loss.whole_through()),
            rules_in_doubt: self.loss.rules_in_doubt(self.seal_rules.book()),
            restored_at: self.door.restored_at,
            refilled_since: self.door.refilled_since,
            is_refill_unconfirmed: self.restored.is_unconfirmed(),
            era: 0,
        }
    }

    /// The highest number that a history which went on from the newest commit can have used by `now`.
    pub fn reachable(&self, now: Timestamp) -> Commit {
        self.recoveries.reachable(self.newest, now)
    }

    /// Whether a skip has been announced, and the commit after it has yet to be made.
    pub fn is_skipping(&self) -> bool {
        self.recoveries.skipping_through > self.newest.commit
    }

    /// The log nodes that a forced recovery named, until the index has resumed. There are none if no voter was lost.
    pub fn survivors(&self) -> Option<&BTreeSet<Address>> {
        self.recoveries.interrupted.as_ref()
    }

    pub fn recoveries(&self, partition: u16) -> Recoveries {
        self.recoveries.of_partition(partition, &self.loss)
    }

    /// The time from which writers must deliver again, if these batches are lost.
    pub fn writes_whole_through(&self, lost_batches: &BTreeSet<BatchId>) -> Timestamp {
        self.loss.writes_whole_through(self.history.untrimmed(), lost_batches).unwrap_or(self.newest.time)
    }

    pub fn untrimmed_batches(&self) -> Vec<BatchRef> {
        self.history.untrimmed().flat_map(|record| record.batches.clone()).collect()
    }

    pub fn status(&self, leader: Address, kept: Kept) -> SequencerStatus {
        SequencerStatus {
            leader,
            saved: self.newest,
            floor: self.retention.floor(),
            trimmed: self.history.trimmed(),
            backlog_bytes: self.backlog_bytes(),
            kept,
            writers: self.writers.clone().into_iter().collect(),
            awaited: self.restored.awaited(),
            followers: self.history.followers(),
        }
    }
}

/// Whether an order may land in `commit`. One that expires too far ahead comes from another history.
fn is_current(order: &Order, commit: Commit) -> bool {
    (commit.0..=commit.0 + ORDER_LIFETIME_COMMITS).contains(&order.expires.0)
}

#[cfg(test)]
mod tests;
