//! One index's replicated state: a pure function of the ticks that its Raft group has committed.

mod clocks;
mod erasures;
pub mod format1;
pub mod format5;
mod history;
mod holds;
mod levels;
mod provenance;
mod recoveries;
mod refill;
mod retention;
mod seals;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidemark_core::{
    Allowances, Commit, CommitStamp, Fence, Index, Level, Lifts, Numbering, Partition, PerIndex,
    RankingHistory, ReadTerms, Since, Timestamp, WholeThrough,
    record::{BatchId, BatchRef, Delete, HeldChange, Record},
    stored::or_default,
};
use tidemark_seals::{Kinship, OrderBook, OrderChange};
use tidemark_wire::{
    Address, Refusal,
    erasure::Erasures,
    log::{
        Action, Awaited, Hold, Kept, Leads, Order, Owner, Records, Rejection, SequencerStatus, StandIn, Write,
    },
    recovery::{Lack, Recoveries},
};

use self::{
    clocks::Clocks,
    history::History,
    holds::Holds,
    levels::Levels,
    provenance::{Loss, Provenance},
    recoveries::RecoveryBook,
    refill::RefillCauses,
    retention::Retention,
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

/// A step in the numbers that clients see is up to 43 years of commits at their fastest. See [`Numbering`].
const RANDOM_STEP: u64 = 1 << 36;
const LEAST_STEP: u64 = 1 << 24;
/// A forced recovery keeps puts that the lost commits stamped, so it must pass any steps that those took. This passes 32 of
/// the longest, and is taken once more for each recovery that may have been lost too.
const LEAST_RECOVERY_STEP: u64 = 1 << 41;
/// Numbers must stay below 2^53, so restarts take no more steps after about 32,000.
const MOST_STEPPED: u64 = 1 << 50;

/// What the leader proposes. Each tick but an interruption or a skip makes exactly one commit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tick {
    /// The level that it was proposed at. Replaying it must make the same record, so a change to what ticks do leaves
    /// those of earlier levels as they were.
    pub level: Level,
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
    /// Nothing reads it. It makes snapshots differ at the level that tests upgrade to.
    rehearsed: Since<{ Level::REHEARSAL.number() }, u64>,
    newest: CommitStamp,
    history: History,
    retention: Retention,
    holds: Holds,
    writers: BTreeMap<String, Timestamp>,
    /// Every order that was decided and has not expired, by expiry and id.
    decided: BTreeMap<(Commit, u128), Outcome>,
    /// No record depends on it.
    clocks: Clocks,
    seal_orders: OrderBook,
    /// Only the keyword index's is used.
    fence: Fence,
    erasures: Erasures,
    recoveries: RecoveryBook,
    provenance: Provenance,
    /// The last commit that a release before 0.4.0 made.
    last_third_commit: Commit,
    /// By partition, for those that have any. Snapshots of format 6 end before it.
    #[serde(deserialize_with = "or_default")]
    lifts: BTreeMap<Partition, PerIndex<Lifts>>,
    /// Only the keyword index's is used, and no record depends on it. Snapshots of format 6 end before it.
    #[serde(deserialize_with = "or_default")]
    ranking: RankingHistory,
    /// What the next recovery must count as lost. Snapshots of format 7 end before it.
    #[serde(deserialize_with = "or_default")]
    lack: Option<Lack>,
    /// The last commit that a release before 0.5.0 made. Snapshots of format 8 end before it.
    #[serde(deserialize_with = "or_default")]
    last_fourth_commit: Commit,
    #[serde(deserialize_with = "or_default")]
    refill_causes: RefillCauses,
    /// The last commit that a release before 0.6.0 made. Snapshots of format 9 end before it.
    #[serde(deserialize_with = "or_default")]
    last_earlier_commit: Commit,
    #[serde(deserialize_with = "or_default")]
    levels: Levels,
}

impl State {
    pub fn tick(&mut self, mut tick: Tick) -> Ticked {
        let previous = self.newest;
        tick.level = self.levels.at_least(tick.level);
        if tick.level >= Level::L6 && previous.commit == self.last_fourth_commit {
            self.upgrade_refill(tick.time.max(previous.time));
        }
        if tick.level >= Level::L7 && previous.commit == self.last_earlier_commit {
            // The next commit's own edition is the last one's hash.
            self.seal_orders.upgrade((!previous.hash).max(1));
        }
        let resumed = match tick.orders.first().map(|order| &order.action) {
            Some(Action::Interrupt(survivors)) => {
                self.recoveries.interrupted = Some(survivors.clone());
                return Ticked { stamp: previous, outcomes: Vec::new() };
            }
            Some(Action::Skip(through)) => {
                self.recoveries.skip(*through, tick.time);
                if tick.orders[0].id != 0 && self.provenance.steps[tick.index].sum() < MOST_STEPPED {
                    // A step needs an unused number before it, which stands for all those that it passes over.
                    self.recoveries.skip(previous.commit.next(), tick.time);
                    self.take_random_step(&tick, self.recoveries.skipping_through.next(), LEAST_STEP);
                }
                return Ticked { stamp: previous, outcomes: Vec::new() };
            }
            Some(Action::Resume { commit, lost_batches, writes_through }) => {
                let whole = WholeThrough { seals: previous.time, writes: *writes_through };
                self.resume(tick.index, (*commit, tick.time.max(previous.time)), lost_batches, whole)
            }
            _ => None,
        };
        if let Some(first) = resumed.filter(|_| tick.orders[0].id != 0) {
            let recoveries = super::resumption::recoveries_between(previous.commit, first);
            self.take_random_step(&tick, first, recoveries * LEAST_RECOVERY_STEP);
        }
        let since = tick.since.filter(|(last, _)| *last == previous.commit);
        let passed_ms = since.map_or(0, |(_, ms)| ms);
        let readable_from = self.readable_from(tick.level);
        let writes = match tick.level < Level::L6 {
            true => previous.source_time.map_or(previous.time, |source| source.min(previous.time)),
            false => self.provenance.loss.writes_whole_at(&previous, &self.clocks.allowances),
        };
        let whole = WholeThrough { seals: previous.time, writes };
        let mut record = Record {
            stamp: CommitStamp {
                commit: resumed.unwrap_or_else(|| {
                    self.recoveries.number_next(tick.index, previous.commit, whole, readable_from)
                }),
                time: tick.time.max(previous.time),
                elapsed_ms: previous.elapsed_ms + passed_ms,
                ..CommitStamp::default()
            },
            previous_hash: previous.hash,
            is_of_earlier_release: tick.level < Level::L6,
            ..Record::default()
        };
        let commit = record.stamp.commit;
        if tick.level >= Level::L4 {
            self.seal_orders.date_earlier_sweeps(self.moment(tick.level, &record));
        } else {
            self.last_third_commit = commit;
        }
        self.levels.note_commit(tick.level, previous.commit);
        if tick.level < Level::L7 {
            self.last_earlier_commit = commit;
        }
        if tick.level < Level::L5 {
            self.ranking.last_without_formula = commit;
        }
        if record.is_of_earlier_release {
            self.last_fourth_commit = commit;
        }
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
                    .push((key, self.carry_out(tick.level, tick.index, &order.action, &leads, &mut record)));
            }
        }

        let mut doubted_from = self.provenance.stand_ins().map(|(_, time)| time).min();
        if tick.level >= Level::L6
            && let Some(through) = &mut self.provenance.loss.writes_through
        {
            *through = self.clocks.all_vouched(&self.writers).fold(*through, Timestamp::min);
            doubted_from = Some(Loss::SOURCE_TIME);
        }
        record.stamp.source_time = self.writers.values().copied().chain(doubted_from).min();
        self.clocks.note_commit(&record.stamp, &self.writers, doubted_from);
        if let Some(claimed) = record.stamp.source_time.filter(|_| tick.level < Level::L6) {
            let source_time = claimed.minus_millis(self.clocks.allowances.lead_ms(commit));
            self.provenance.door.note_source_time(source_time, &record.stamp);
        }
        record.floor = self.retention.advance(previous.commit, &record.stamp, tick.retention_ms);
        record.held = self.holds.advance(tick.level, tick.index, record.stamp.elapsed_ms);
        if resumed.is_some() {
            self.provenance.door.close(record.stamp.time);
        }
        if resumed.is_some() || commit > previous.commit.next() {
            // Replicas that come from the lost commits know of other holds.
            record.held = HeldChange::All(self.holds.announced.iter().copied().collect());
        }
        record.stamp.hash = record.digest();
        let stamp = record.stamp;
        self.newest = stamp;
        self.provenance.loss.last_trimmed =
            self.history.append(record, tick.trim).or(self.provenance.loss.last_trimmed);

        self.decided.extend(results.into_iter().map(|(key, result)| (key, result.map(|()| stamp))));
        let outcome = |order: &Arc<Order>| {
            self.decided.get(&(order.expires, order.id)).cloned().unwrap_or(Err(Rejection::OrderExpired))
        };
        Ticked { stamp, outcomes: tick.orders.iter().map(outcome).collect() }
    }

    /// Makes the numbers that clients see jump at `first`. The random id of the tick's order gives the jump's length. In
    /// the logs of releases that took no steps, that id is 0.
    fn take_random_step(&mut self, tick: &Tick, first: Commit, least: u64) {
        self.take_step(tick.level, tick.index, first, least + tick.orders[0].id as u64 % RANDOM_STEP);
    }

    /// The steps and unused numbers after this commit are remembered, however many they are.
    fn readable_from(&self, level: Level) -> Commit {
        if level < Level::L6 { Commit::NEVER } else { self.retention.floor() }
    }

    fn take_step(&mut self, level: Level, index: Index, first: Commit, step: u64) {
        // A replica that has yet to apply some commits may need a lift of their stamps.
        let oldest = self.history.trimmed().min(self.readable_from(level));
        let is_needed = |commits: Range<Commit>| {
            commits.end > oldest || self.holds.announced.range(commits).next().is_some()
        };
        self.provenance.steps[index].take(first, step, is_needed);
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
        let lack = self.lack.take();
        let last_kept = lack.map_or(last, |lack| lack.after.min(last));
        self.recoveries.resume(index, (last_kept, resumed), lost_batches.clone(), untrimmed);
        let whole = self.recoveries.take_losses(lack.map_or(whole, |lack| lack.whole.earliest(whole)));
        let writers = self.writers.keys().cloned().collect();
        let first_lost = self.provenance.loss.note_recovery(&mut self.recoveries.past, whole, time, writers);
        self.holds.release_from(index, first_lost);
        self.provenance.restored.awaited.get_or_insert(Awaited::Admin);
        Some(resumed)
    }

    fn carry_out(
        &mut self,
        level: Level,
        index: Index,
        action: &Action,
        leads: &BTreeMap<String, u64>,
        record: &mut Record,
    ) -> Result<(), Rejection> {
        match action {
            Action::Write(write) => self.write(level, write, leads, record),
            Action::RemoveWriter(name) => {
                self.clocks.remove_writer(name);
                let is_found = StandIn::named(name)
                    .is_some_and(|it| self.end_stand_in(level, &it, index, &record.stamp))
                    || self.writers.remove(name).is_some();
                if is_found { Ok(()) } else { Err(Rejection::NotFound) }
            }
            Action::BeginRestore(restore) => {
                if index == Index::Keyword {
                    self.offset_commits(restore.offsets, record);
                }
                self.provenance.ancestors.extend(&restore.ancestors);
                self.provenance.restoring.insert(restore.backup.clone());
                self.note_backup(level, restore.complete_through, restore.awaited.clone(), record.stamp.time);
                Ok(())
            }
            Action::Waive(waiver) => {
                self.clocks.allowances.waiver = *waiver;
                Ok(())
            }
            Action::MarkRestored { through, awaited } => {
                self.note_backup(level, *through, awaited.clone(), record.stamp.time);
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
            Action::Follow { name, copied } => {
                self.levels.followers.remove(name);
                self.history.follow(index, name, *copied)
            }
            Action::FollowUpTo { name, copied, newest } => {
                self.history.follow(index, name, Some(*copied))?;
                self.levels.followers.insert(name.clone(), *newest);
                Ok(())
            }
            Action::ChangeRules(change) => {
                self.change_orders(level, record, Some(Kinship::Stranger), |book, now| {
                    book.replay(change, now)
                })
            }
            Action::ChangeOrders(change) => {
                let imported = match change {
                    OrderChange::Unite { kinship, .. } | OrderChange::ImportEnds { kinship, .. } => {
                        Some(*kinship)
                    }
                    _ => None,
                };
                self.change_orders(level, record, imported, |book, now| book.change(change, now))?;
                record.deletes.extend(change.deletes());
                Ok(())
            }
            Action::ChangeRoles(change) => {
                self.ranking.change(record.stamp.commit, change);
                Ok(())
            }
            Action::PlaceFence => {
                self.fence = Fence { commit: record.stamp.commit, floor: self.retention.floor() };
                Ok(())
            }
            Action::Erase(step) => {
                erasures::take(level, &mut self.erasures, step, &record.stamp);
                Ok(())
            }
            Action::OffsetCommits(offset) => {
                self.offset_commits(PerIndex::from_fn(|_| *offset), record);
                Ok(())
            }
            Action::OfferBasis { partition, basis } => {
                self.recoveries.offer_basis(*partition, **basis);
                Ok(())
            }
            Action::OfferLiftedBasis { partition, basis, lifts } => {
                let is_chosen = self.recoveries.offer_basis(*partition, **basis);
                for index in Index::ALL {
                    if let Some(lift) = lifts[index].clone().filter(|_| is_chosen) {
                        self.lifts.entry(*partition).or_default()[index].add(lift);
                    }
                }
                Ok(())
            }
            Action::Step { first, least } => {
                if !self.provenance.steps[index].has_step(*first, *least) {
                    // The leader announces the unused number before it goes on. The step has room to spare, so that one
                    // serves all the partitions, and passes the stamps of the replicas that are still away.
                    let unused = record.stamp.commit.next();
                    self.recoveries.skip(unused, record.stamp.time);
                    self.take_step(level, index, unused.next(), least + LEAST_RECOVERY_STEP);
                }
                Ok(())
            }
            Action::Close => {
                self.provenance.door.close(record.stamp.time);
                Ok(())
            }
            Action::AwaitWriters => {
                self.provenance.door.catching_up_to = Some(record.stamp.time);
                Ok(())
            }
            Action::BeginRefill => {
                self.begin_backfill(record.stamp.time);
                Ok(())
            }
            Action::EndRefill(through) => {
                self.end_refill(*through);
                Ok(())
            }
            Action::NoteLoss(of, seen) => {
                self.recoveries.note_loss(*of, *seen);
                Ok(())
            }
            Action::NoteLack(lack) => {
                self.lack = Some(self.lack.map_or(*lack, |noted| noted.merge(*lack)));
                Ok(())
            }
            Action::Open(through) => {
                self.provenance.door.open(*through, &record.stamp);
                self.provenance.loss.open(*through, level < Level::L6);
                Ok(())
            }
            Action::ConfirmRules(_) => Ok(()),
            Action::RecoverAgain(stranded_at) => {
                (self.recoveries.interrupted, self.provenance.loss.stranded_at) =
                    (Some(BTreeSet::new()), Some(*stranded_at));
                Ok(())
            }
            Action::GiveUpBatches(batches) => {
                self.recoveries.interrupted.get_or_insert_default();
                self.provenance.loss.given_up.extend(batches);
                Ok(())
            }
            // These act before the commit is numbered.
            Action::Interrupt(_) | Action::Resume { .. } | Action::Skip(_) => Ok(()),
        }
    }

    /// A second run of a restore keeps the numbers of the first.
    fn offset_commits(&mut self, offsets: PerIndex<u64>, record: &Record) {
        if self.provenance.offsets.keyword == 0 {
            self.provenance.offsets = offsets;
            self.seal_orders.offset_by(offsets.keyword, seals::edition_of(record));
        }
    }

    fn write(
        &mut self,
        level: Level,
        write: &Write,
        leads: &BTreeMap<String, u64>,
        record: &mut Record,
    ) -> Result<(), Rejection> {
        self.check_screening(level, write)?;
        let names = write.watermarks.iter().map(|(name, _)| name);
        let newcomers: BTreeSet<_> = names.filter(|name| !self.writers.contains_key(*name)).collect();
        let stand_ins = if level < Level::L6 { self.provenance.stand_ins().count() } else { 0 };
        if self.writers.len() + stand_ins + newcomers.len() > MAX_WRITERS {
            return Err(Rejection::TooManyWriters { limit: MAX_WRITERS as u32 });
        }
        for (name, time) in &write.watermarks {
            let lead_ms = leads.get(name).copied();
            self.clocks.note_watermark(level, name, *time, lead_ms, record.stamp.time);
            let watermark = self.writers.entry(name.clone()).or_insert(*time);
            *watermark = if level == Level::L1 { (*watermark).max(*time) } else { *time };
            if level < Level::L4 && StandIn::named(name).is_some() {
                self.provenance.take_stand_ins(&mut self.writers);
            }
            self.provenance.note_watermark(level, name, *time);
        }
        record.batches.extend(write.batch.clone());
        record.deletes.extend(&write.deletes);
        record.veils.extend_from_slice(&write.screening.veils);
        record.facts.extend_from_slice(&write.screening.facts);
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
        let deletes = || self.history.untrimmed().map(|record| record.seal_weight() as u64).sum::<u64>();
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

    pub fn newest_level(&self) -> Level {
        self.levels.newest
    }

    /// For a snapshot that a release before 0.5.0 wrote.
    pub fn with_earlier_readings(mut self) -> Self {
        self.last_fourth_commit = self.newest.commit;
        self
    }

    /// For a snapshot that a release before 0.6.0 wrote.
    pub fn of_earlier_release(mut self) -> Self {
        self.last_earlier_commit = self.newest.commit;
        self
    }

    /// For a snapshot that an earlier release wrote.
    pub fn without_legal_ranking(mut self) -> Self {
        self.ranking.last_without_formula = self.newest.commit;
        self
    }

    pub fn erasures(&self) -> &Erasures {
        &self.erasures
    }

    /// It is whole only for the keyword index, which keeps the offsets.
    fn numbering(&self) -> Numbering {
        Numbering { offsets: self.provenance.offsets, steps: self.provenance.steps.clone() }
    }

    pub fn last_step(&self, index: Index) -> Commit {
        self.provenance.steps[index].last()
    }

    pub fn read_terms(&self) -> ReadTerms {
        ReadTerms {
            numbering: self.numbering(),
            fence: self.fence,
            lost: self.recoveries.past.iter().map(|it| (it.index, it.lost.clone())).collect(),
            skipped: self.recoveries.skipped(),
            skipping_through: self.recoveries.skipping_through,
            is_interrupted: self.survivors().is_some(),
            closure: self.provenance.closure(),
            whole_through: self.recoveries.whole_through(self.provenance.loss.whole_through()),
            restored_at: self.provenance.door.restored_at,
            ranking: self.ranking.clone(),
            level: self.levels.newest,
            last_earlier_commit: self.last_earlier_commit.max(self.levels.last_of_earlier_rules),
            before_walls: Since(Some(self.last_earlier_commit)),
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

    /// The last commit of the furthest replica whose lack has been noted, or 0.
    pub fn furthest_stray(&self) -> Commit {
        self.lack.map_or(Commit::ZERO, |lack| lack.through)
    }

    /// The batches that an admin has given up, until the index has resumed without them.
    pub fn given_up_batches(&self) -> BTreeSet<BatchId> {
        self.provenance.loss.given_up.clone()
    }

    pub fn recoveries(&self, partition: Partition) -> Recoveries {
        let inherited = || self.lifts.iter().filter(|(owner, _)| owner.covers(partition));
        let lifts = PerIndex::from_fn(|index| inherited().map(|(_, lifts)| &lifts[index]).collect());
        self.recoveries.of_partition(partition, &self.provenance.loss, lifts)
    }

    /// The time from which writers must deliver again, if these batches are lost.
    pub fn writes_whole_through(&self, lost_batches: &BTreeSet<BatchId>) -> Timestamp {
        self.provenance
            .loss
            .writes_whole_through(self.history.untrimmed(), lost_batches, &self.clocks.allowances)
            .unwrap_or(self.newest.time)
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
            stand_ins: self.provenance.stand_ins().collect(),
            awaited: self.provenance.restored.awaited_writers(),
            ancestors: self.provenance.ancestors.clone(),
            followers: self.history.followers(),
            level: self.levels.newest,
            old_followers: self.levels.too_old_for_next(self.history.followers.keys()),
        }
    }
}

/// Whether an order may land in `commit`. One that expires too far ahead comes from another history.
fn is_current(order: &Order, commit: Commit) -> bool {
    (commit.0..=commit.0 + ORDER_LIFETIME_COMMITS).contains(&order.expires.0)
}

#[cfg(test)]
mod tests;
