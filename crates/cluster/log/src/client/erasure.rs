//! The calls of an erasure that both its leader and the gateways make.

use std::{collections::BTreeSet, time::Duration};

use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesUnordered,
};
use tidemark_core::{Commit, Commits, Index, Level, Partition};
use tidemark_rpc::CallError;
use tidemark_wire::{
    Address, Refusal,
    erasure::{
        Clean, Cleanness, Erasures, FindSealed, GetErasures, GetRequiredErasure, Goal, SealedFound, Step,
        Survey,
    },
    log::{Action, GetHolds, Hold, Write},
    map::{Member, NodeState, Role},
};
use tokio::time::Instant;

use super::{LogClient, LogError};
use crate::placement;

/// A node answers from its memory, or after listing a few folders.
const NODE_PATIENCE: Duration = Duration::from_secs(2);
const COMMIT_PATIENCE: Duration = Duration::from_secs(10);

pub struct RequiredErasure {
    /// Of the last erasure that is known to have finished.
    pub goal: Option<Goal>,
    /// Most voters have answered, so no later one has.
    pub is_sure: bool,
}

impl LogClient {
    pub async fn erasures(&self, deadline: Instant) -> Result<Erasures, Refusal> {
        self.ask_leader(Index::Keyword, &GetErasures, deadline).await.reply
    }

    pub(crate) fn voter_set(&self) -> BTreeSet<Address> {
        placement::voters(&self.map()).into_iter().collect()
    }

    /// Asks the voters until most have answered. The leader need not be within reach.
    pub async fn required_erasure(&self, deadline: Instant) -> RequiredErasure {
        let voters = placement::voters(&self.map());
        let ask = |voter| self.call(voter, &GetRequiredErasure, deadline);
        let answers = FuturesUnordered::from_iter(voters.iter().map(ask))
            .filter_map(|reply| std::future::ready(reply.ok()));
        let majority = voters.len() / 2 + 1;
        let known: Vec<_> = answers.take(majority).collect().await;
        RequiredErasure {
            is_sure: known.len() == majority,
            goal: known.into_iter().flatten().max_by_key(|goal| goal.cut.keyword),
        }
    }

    pub async fn take_erasure_step(&self, step: Step, deadline: Instant) -> Result<(), LogError> {
        self.order(Index::Keyword, Action::Erase(step), deadline).await.map(drop)
    }

    /// Makes an empty commit in each index. They follow all that had been saved before the call.
    pub(crate) async fn commit_nothing(&self, deadline: Instant) -> Result<Commits, LogError> {
        let commit = |index| self.order(index, Action::Write(Write::default()), deadline);
        let (keyword, dense, token) =
            tokio::try_join!(commit(Index::Keyword), commit(Index::Dense), commit(Index::Token))?;
        Ok(Commits { keyword: keyword.commit, dense: dense.commit, token: token.commit })
    }

    /// Makes empty commits up to `target`. Batches expire by a count of commits, which takes an idle index three minutes.
    pub(crate) async fn hurry_to(&self, target: Commits) -> Result<(), LogError> {
        while !self.commit_nothing(Instant::now() + COMMIT_PATIENCE).await?.reaches(&target) {}
        Ok(())
    }

    /// The holds whose scores rest on a revision that `seals` cover, with any that a failed call left in only some
    /// indexes. Those that have reached an erasure's `cut` are left out. Then come the other holds on an old codebook.
    /// The replicas that judge this have `applied` these commits, and those of the holds.
    pub async fn holds_keeping_sealed(
        &self,
        seals: Commits,
        mut applied: Commits,
        cut: Option<Commits>,
        deadline: Instant,
    ) -> Result<(Vec<Hold>, Vec<Hold>), Refusal> {
        let list = |index| async move {
            self.ask_leader(index, &GetHolds { index, owner: None }, deadline).await.reply
        };
        let mut holds = Vec::new();
        for (index, mut own) in Index::ALL.into_iter().zip(try_join_all(Index::ALL.map(list)).await?) {
            own.retain(|hold| cut.is_none_or(|cut| !hold.at.reaches(&cut)));
            // A replica that is behind a hold would take rows that had ended by then to be in it.
            applied[index] = own.iter().map(|hold| hold.at[index]).fold(applied[index], Commit::max);
            holds.extend(own);
        }
        holds.sort_by(|a, b| a.id.cmp(&b.id));
        holds.dedup_by(|a, b| a.id == b.id);
        if holds.is_empty() {
            return Ok(Default::default());
        }
        let request = FindSealed { seals, holds: holds.iter().map(|hold| hold.at).collect(), limit: 0 };
        let survey = |partition| self.survey(partition, applied, &request, deadline);
        let found = try_join_all(self.map().serving().partitions().map(survey)).await?;
        let (mut keeping, mut doubted) = (Vec::new(), Vec::new());
        for (place, hold) in holds.into_iter().enumerate() {
            if found.iter().any(|found| found.keeping[place]) {
                keeping.push(hold);
            } else if found.iter().flat_map(|it| &it.old_codebooks).any(|it| it.contains(&hold.at.dense)) {
                doubted.push(hold);
            }
        }
        Ok((keeping, doubted))
    }

    /// Asks the partition's ready replicas in turn, from one chosen at random.
    pub(crate) async fn survey(
        &self,
        partition: Partition,
        applied: Commits,
        request: &FindSealed,
        deadline: Instant,
    ) -> Result<SealedFound, Refusal> {
        let map = self.map();
        let slots = map.slots(partition);
        let survey = Survey { slots, applied, request: request.clone() };
        let mut replicas = Vec::from_iter(map.scattered_ready(partition));
        let mut cause = "it has no ready replica".to_owned();
        while !replicas.is_empty() {
            let replica = replicas.swap_remove(self.env.random() as usize % replicas.len());
            // Log nodes of level 7 can't pass it on.
            let helpers = || if self.env.level() >= Level::L8 { placement::voters(&map) } else { Vec::new() };
            match self.detours.call(&replica.address, helpers, &survey, deadline).await.outcome {
                Ok(found) => return Ok(found),
                Err(error) => cause = error.to_string(),
            }
        }
        Err(Refusal::NotReady(format!("partition {partition} cannot be looked through: {cause}")))
    }

    /// Asks nodes how far they are from a goal. `None` stands for one that is down.
    pub async fn cleanness(
        &self,
        goal: Goal,
        nodes: &[Member],
        has_turn: impl Fn(&Address) -> bool,
    ) -> Vec<Option<Cleanness>> {
        let (deadline, has_turn) = (Instant::now() + NODE_PATIENCE, &has_turn);
        let ask = |Member { address, role, state, .. }: Member| async move {
            // A gateway's files have no content.
            if role == Role::Gateway {
                return Some(Cleanness::Clean);
            }
            match self.rpc.call(&address, &Clean { goal, has_turn: has_turn(&address) }, deadline).await {
                Ok(Cleanness::Away) => None,
                Ok(cleanness) => Some(cleanness),
                Err(CallError::Refused(refusal)) => Some(Cleanness::Waiting(refusal.to_string())),
                Err(_) if state == NodeState::Down => None,
                Err(error) => Some(Cleanness::Silent(format!("it did not answer: {error}"))),
            }
        };
        join_all(nodes.iter().cloned().map(ask)).await
    }
}
