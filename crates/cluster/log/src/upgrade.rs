//! `tidemark admin upgrade finish`: raises the cluster's level, once nothing stands in the way.

use std::sync::Arc;

use tidemark_core::{Index, Level};
use tidemark_env::Env;
use tidemark_map::AdminError;
use tidemark_rpc::Rpc;
use tidemark_wire::{
    Address, Refusal,
    erasure::Phase,
    log::{SequencerStatus, StandIn},
    upgrade::Upgrade,
};
use tokio::{sync::watch, time::Instant};

use crate::LogClient;

/// An operator's handle on a cluster's level.
pub struct Upgrader {
    env: Env,
    rpc: Rpc,
    log_nodes: Vec<Address>,
}

/// What is left of an upgrade that has been finished.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Remaining {
    /// These shards rebuild their words, while the others answer by the old ones.
    FirstShards(Vec<Address>),
    /// The logs have yet to make a commit at the new level.
    Commits,
    /// The new rules are in force, and these shards answer once they have rebuilt their words.
    OtherShards(Vec<Address>),
    Nothing,
}

impl Upgrader {
    pub fn new(env: Env, rpc: Rpc, log_nodes: Vec<Address>) -> Self {
        Self { env, rpc, log_nodes }
    }

    /// Raises the level if any node's program has a later one, and returns the level. It may be repeated.
    pub async fn finish(&self, deadline: Instant) -> Result<Level, AdminError> {
        let Upgrade { level, builds, .. } = self.state(deadline).await?;
        let next = level.spoken.next();
        if level.rules < level.spoken
            || (builds.values().all(|it| it.newest < next) && self.env.program().newest < next)
        {
            return Ok(level.spoken);
        }
        if self.env.program().newest < next {
            return Err(AdminError::Invalid(format!(
                "this program does not know level {next}; run the new one"
            )));
        }
        // The map's leader tests this too, but the runbook has the nodes before the followers.
        tidemark_map::check_programs(builds.iter(), next).map_err(AdminError::Invalid)?;
        self.check_logs(next, deadline).await?;
        tidemark_map::raise_level(&self.rpc, &self.log_nodes, next, deadline).await?;
        Ok(next)
    }

    async fn check_logs(&self, next: Level, deadline: Instant) -> Result<(), AdminError> {
        let log = self.log(deadline).await?;
        for index in Index::ALL {
            check(&log.status(index, deadline).await.map_err(silent(index))?, next)
                .map_err(AdminError::Invalid)?;
        }
        let erasure = log.erasures(deadline).await.map_err(silent(Index::Keyword))?.latest;
        if erasure.is_some_and(|it| !matches!(it.phase, Phase::Finished(..))) {
            return Err(AdminError::Invalid(
                "an erasure is under way; `tidemark erase --status` shows how far it is".into(),
            ));
        }
        Ok(())
    }

    /// What the cluster has yet to do before it is wholly at `level`.
    pub async fn remaining(&self, level: Level, deadline: Instant) -> Result<Remaining, AdminError> {
        let state = self.state(deadline).await?;
        if state.level.rules < level {
            return Ok(Remaining::FirstShards(Vec::from_iter(
                &state.to_rebuild & &state.level.rebuild_first,
            )));
        }
        let log = self.log(deadline).await?;
        for index in Index::ALL {
            if log.status(index, deadline).await.map_err(silent(index))?.level < level {
                return Ok(Remaining::Commits);
            }
        }
        Ok(match state.to_rebuild.is_empty() {
            true => Remaining::Nothing,
            false => Remaining::OtherShards(Vec::from_iter(state.to_rebuild)),
        })
    }

    async fn state(&self, deadline: Instant) -> Result<Upgrade, AdminError> {
        tidemark_map::upgrade(&self.rpc, &self.log_nodes, deadline).await
    }

    async fn log(&self, deadline: Instant) -> Result<LogClient, AdminError> {
        let map = tidemark_map::current_map(&self.rpc, &self.log_nodes, deadline).await?;
        Ok(LogClient::new(self.env.clone(), self.rpc.clone(), watch::channel(Arc::new(map)).1))
    }
}

fn silent(index: Index) -> impl Fn(Refusal) -> AdminError {
    move |cause| AdminError::Unavailable {
        address: format!("the {index} index's leader").into(),
        cause: cause.into(),
    }
}

fn check(status: &SequencerStatus, next: Level) -> Result<(), String> {
    if status.stand_ins.iter().any(|(it, _)| matches!(it, StandIn::Restore(_))) {
        return Err("a restore is under way; wait for its end".into());
    }
    if !status.old_followers.is_empty() {
        return Err(format!(
            "the followers of these backups don't know level {next}: {}. Restart each `tidemark backup follow` with the new \
             program, or remove it with `tidemark backup followers --remove`",
            status.old_followers.join(", ")
        ));
    }
    Ok(())
}
