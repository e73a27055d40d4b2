//! One attempt's commits, and its calls to the shards.
//!
//! An attempt sees its commits only through its [`Pin`], and nothing but its result outlives it. So no
//! answer can mix two attempts.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{
    Commit, Commits, DocKey, Index, Level, Partitioning, PerIndex, Since, SlotRange, Stake, View,
};
use tidemark_log::LogClient;
use tidemark_rpc::{CallError, LinkError};
use tidemark_wire::{
    Refusal,
    shard::{self, GapsWanted, Guarded, Scope, ShardCall},
};

use super::{
    barriers::{Barriers, Seen},
    content::ContentRoom,
    earlier_drafts,
    early_holds::EarlyHolds,
    wanted::Wanted,
};
use crate::{
    caller::Caller,
    error::{from_shard, lost_view, unavailable},
    fanout::{Errand, Seat},
};

/// Why an attempt gave no answer.
pub enum Failure {
    Final(ApiError),
    /// Another attempt may succeed. The error is reported if the deadline comes first.
    Retry(ApiError),
    /// The commits are a little too stale and there is time to wait, or their age is in doubt.
    Wait,
}

impl From<ApiError> for Failure {
    fn from(error: ApiError) -> Self {
        if error.code == ErrorCode::Unavailable { Self::Retry(error) } else { Self::Final(error) }
    }
}

/// One attempt's commits, and the way to the shards.
pub struct Pin<'a> {
    pub(super) barriers: &'a Barriers,
    early_holds: &'a EarlyHolds,
    pub content: &'a ContentRoom,
    /// None, for the cluster's own work.
    pub(super) caller: Option<&'a Caller>,
    pub wanted: &'a Wanted,
    pub at: Commits,
    /// The keyword commit that a fresh search would pin, or the pin's own if that is later.
    now: Commit,
    /// The level that the attempt follows, here and on the shards.
    pub(super) rules: Level,
    seat: Seat,
    /// Whose history shards must share: the latest barrier when the pin was made, and then the pin's own.
    /// A later one would make them wait for commits that the request does not need.
    earlier: Option<Arc<Seen>>,
    passed: OnceLock<Arc<Seen>>,
}

impl<'a> Pin<'a> {
    pub(super) fn new(
        barriers: &'a Barriers,
        early_holds: &'a EarlyHolds,
        content: &'a ContentRoom,
        caller: Option<&'a Caller>,
        wanted: &'a Wanted,
        (at, now): (Commits, Commit),
        seat: Seat,
    ) -> Self {
        Self {
            barriers,
            early_holds,
            content,
            caller,
            wanted,
            at,
            now,
            rules: wanted.rules.unwrap_or_else(|| barriers.rules()),
            seat,
            earlier: barriers.seen(),
            passed: OnceLock::new(),
        }
    }

    /// Passes the seal barrier. Shards show and count documents only in a view, and only this makes one.
    pub async fn view(&self) -> Result<View, Failure> {
        let seen = self.barriers.pass(self.seat.wave.number, self.wanted.deadline).await?;
        let seen = self.passed.get_or_init(|| seen);
        seen.check_kept(self.wanted)?;
        // A cursor's page was ranked under these deletes, and no other commit's rank alike.
        if let Some((index, &lost)) =
            self.wanted.seals.iter().find(|&(index, &it)| seen.terms.is_lost(index, it))
        {
            return Err(lost_view(index, lost).into());
        }
        if let Some(at) = self.wanted.at.keyword {
            self.early_holds.check(seen, at, self.wanted.deadline).await?;
        }
        // Replicas differ in what they hold at a lost commit.
        if self.at.iter().any(|(index, &commit)| seen.terms.is_lost(index, commit)) {
            return Err(unavailable("the shards have yet to pass a forced recovery; see /v1/status").into());
        }
        if !self.at.reaches(&seen.terms.restored_at) && self.wanted.at.values().all(Option::is_none) {
            return Err(unavailable("the shards have yet to apply the end of the restore").into());
        }
        self.wanted.check_rules(seen.terms.level.max(Level::OLDEST))?;
        if self.is_walled() {
            earlier_drafts::check_view(seen, self.wanted, self.at)?;
        }
        let named = self.at.merge(self.wanted.seals);
        // What the watermark names exists, though perhaps only since the barrier began.
        let watermark = self.seat.wave.survey.watermark;
        let unproven =
            |index| if named[index] > watermark[index].max(Commit(1)) { named[index] } else { Commit::ZERO };
        seen.check_exists(Commits::from_fn(unproven), self.wanted.whole_session())?;
        if self.wanted.rules.is_some() && self.barriers.may_have_later_rules(seen, self.at.keyword) {
            return Err(Failure::Wait);
        }
        Ok(View { at: self.at, seals: seen.commits().merge(named) })
    }

    pub fn is_walled(&self) -> bool {
        self.caller.is_some_and(Caller::is_walled)
    }

    /// Refuses a read of vectors by id if a text from before the upgrade could vouch for them. It follows [`Self::view`].
    pub async fn check_vectors_readable(&self, log: &LogClient) -> Result<(), ApiError> {
        match self.passed.get().filter(|_| self.is_walled()) {
            Some(seen) => earlier_drafts::check_read(seen, self.wanted, log).await,
            None => Ok(()),
        }
    }

    /// No request can read a keyword commit before this one, as far as the pin's barrier has shown.
    pub async fn first_readable(&self) -> Result<Commit, ApiError> {
        let Some(seen) = self.passed.get() else { return Ok(Commit::ZERO) };
        self.early_holds.first_readable(seen, self.wanted.deadline).await
    }

    /// Under the waivers that the pin's barrier showed, or before that the latest.
    pub fn gaps_wanted(&self) -> GapsWanted {
        let waivers =
            self.passed.get().or(self.earlier.as_ref()).map(|seen| seen.waivers).unwrap_or_default();
        // An edit may need no new vectors, but a text that is behind its vectors is always stale.
        let with_edits =
            Since(PerIndex::from_fn(|index| index == Index::Keyword || self.wanted.same_revision));
        GapsWanted { waivers, tolerated: self.wanted.tolerate_missing, with_ids: false, with_edits }
    }

    /// Whether no other request shares this one's wave.
    pub fn is_alone(&self) -> bool {
        self.seat.wave.requests <= 1
    }

    pub fn wave_number(&self) -> u64 {
        self.seat.wave.number
    }

    /// It stays the same throughout the attempt, also if a split switches.
    pub fn partitions(&self) -> u16 {
        self.seat.wave.survey.partitions()
    }

    /// The number and slots of the partition that has this slot.
    pub fn partition_with(&self, slot: u16) -> (u16, SlotRange) {
        let all = Partitioning { initial: self.partitions(), factor: 1 };
        let partition = all.of_slot(slot);
        (partition.number, all.slots(partition))
    }

    /// Calls one partition.
    pub async fn ask<C: ShardCall>(&self, partition: u16, call: &C) -> Result<C::Reply, Failure> {
        Ok(self.ask_each([partition], call).await?.remove(0))
    }

    /// Calls every partition. The replies are in their order.
    pub async fn ask_all<C: ShardCall>(&self, call: &C) -> Result<Vec<C::Reply>, Failure> {
        self.ask_each(0..self.partitions(), call).await
    }

    /// Makes the same call to each of these partitions.
    pub async fn ask_each<C: ShardCall>(
        &self,
        partitions: impl IntoIterator<Item = u16>,
        call: &C,
    ) -> Result<Vec<C::Reply>, Failure> {
        self.ask_each_at(self.at, partitions, call).await
    }

    /// The same, for a call that names these commits in place of the pin's.
    pub(super) async fn ask_each_at<C: ShardCall>(
        &self,
        at: Commits,
        partitions: impl IntoIterator<Item = u16>,
        call: &C,
    ) -> Result<Vec<C::Reply>, Failure> {
        let call = self.encode(call);
        self.round::<C>(at, partitions.into_iter().map(|partition| (partition, call.clone())).collect()).await
    }

    /// Asks each partition about its own keys, and puts the replies back in the order of the keys.
    pub async fn ask_by_key<T, C: ShardCall<Reply = Vec<T>>>(
        &self,
        keys: impl Iterator<Item = DocKey>,
        call: impl Fn(Vec<DocKey>) -> C,
    ) -> Result<Vec<T>, Failure> {
        let keys = KeysByPartition::new(keys, self.partitions());
        let calls = keys.groups().map(|(partition, keys)| (partition, self.encode(&call(keys)))).collect();
        Ok(keys.in_order(self.round::<C>(self.at, calls).await?))
    }

    fn encode<C: ShardCall>(&self, call: &C) -> Bytes {
        let newest = self.passed.get().or(self.earlier.as_ref()).map(|seen| seen.newest).unwrap_or_default();
        let mut fence =
            self.passed.get().map_or(Commit::ZERO, |seen| seen.terms.fence.needed_for(self.at.keyword));
        let mut scope = self.caller.map_or(Scope::Whole, Caller::scope);
        // A wall tests the keyword rows, whichever index is read.
        if let Scope::Behind(wall) = scope {
            (scope, fence) = match self.rules >= Level::L8 {
                true => (Scope::BehindAlsoAt(wall, self.now), fence.max(self.now)),
                false => (Scope::Behind(wall), fence.max(self.at.keyword)),
            };
        }
        let history = newest.map(|stamp| (stamp.commit, stamp.hash));
        let stake = self.caller.map_or(Stake::CLUSTER, Caller::stake);
        shard::encode(self.rules, &Guarded { history, fence, rules: Some(self.rules), stake, scope, call })
    }

    /// Hands the calls to the convoy, and waits for all their replies.
    async fn round<C: ShardCall>(
        &self,
        at: Commits,
        calls: Vec<(u16, Bytes)>,
    ) -> Result<Vec<C::Reply>, Failure> {
        let deadline = self.wanted.deadline;
        let (errands, answers): (Vec<_>, Vec<_>) = (calls.into_iter())
            .map(|(partition, call)| {
                let (errand, answer) = Errand::new::<C>(partition, at, call, deadline);
                (errand, (partition, answer))
            })
            .unzip();
        self.seat.convoy.ask(errands);
        let mut replies = Vec::with_capacity(answers.len());
        for (partition, answer) in answers {
            let answer = answer.until(deadline).await;
            let reply = answer.and_then(|reply| Ok(shard::decode(&reply).ok_or(LinkError::Malformed)?));
            replies.push(reply.map_err(|error| self.failure(at, partition, error))?);
        }
        Ok(replies)
    }

    fn failure(&self, at: Commits, partition: u16, error: CallError) -> Failure {
        match error {
            // Only commits that the client named can be too old for good.
            CallError::Refused(Refusal::Expired { index, wanted, .. })
                if self.wanted.at[index] != Some(at[index])
                    || (index, wanted) == (Index::Keyword, self.now) && wanted != at.keyword =>
            {
                let moved_on =
                    || unavailable(format!("partition {partition} has moved on from the pinned commits"));
                Failure::Retry(self.seat.wave.survey.check_overlap().err().unwrap_or_else(moved_on))
            }
            // Clients take a plain timeout to another gateway, which would only add to the overload.
            CallError::Timeout | CallError::Refused(Refusal::DeadlinePassed)
                if self.seat.wave.survey.is_crowded(partition.into()) =>
            {
                from_shard(partition, Refusal::Overloaded.into()).into()
            }
            error => from_shard(partition, error).into(),
        }
    }
}

/// Keys, each with its partition and its first place, sorted.
pub(super) struct KeysByPartition(Vec<(u16, usize, DocKey)>);

impl KeysByPartition {
    pub fn new(keys: impl Iterator<Item = DocKey>, partitions: u16) -> Self {
        let mut keys =
            Vec::from_iter(keys.zip(0..).map(|(key, place)| (key.partition(partitions), place, key)));
        keys.sort_unstable();
        Self(keys)
    }

    pub fn groups(&self) -> impl Iterator<Item = (u16, Vec<DocKey>)> {
        self.0.chunk_by(|a, b| a.0 == b.0).map(|group| (group[0].0, group.iter().map(|key| key.2).collect()))
    }

    /// Puts the replies for the groups in the order in which the keys were given.
    pub fn in_order<T>(&self, replies: Vec<Vec<T>>) -> Vec<T> {
        let mut found: Vec<(usize, T)> =
            self.0.iter().map(|key| key.1).zip(replies.into_iter().flatten()).collect();
        assert_eq!(found.len(), self.0.len(), "a shard answers for every key");
        found.sort_unstable_by_key(|&(place, _)| place);
        found.into_iter().map(|(_, found)| found).collect()
    }
}
