//! The leader's part in an upgrade.

use std::sync::Arc;

use tidemark_rpc::Context;
use tidemark_wire::{
    Refusal,
    upgrade::{ClusterLevel, RaiseLevel, Upgrade},
};
use tokio::time::Instant;

use super::Keeper;
use crate::{
    plan::{Observations, levels},
    roster::{Command, History},
};

impl Keeper {
    pub(super) fn upgrade(&self) -> Result<Upgrade, Refusal> {
        self.survey(|history, seen| Ok(levels::describe(&history.level, &history.roster, seen)))
    }

    pub(super) async fn raise_level(
        self: Arc<Self>,
        to: RaiseLevel,
        context: Context,
    ) -> Result<(), Refusal> {
        self.check_heard_all()?;
        let raise = |history: &History, seen: &Observations| {
            levels::raise(&history.level, to.0, &history.roster, seen).map_err(Refusal::Invalid)
        };
        while !self.change_level(context.deadline, raise).await? {}
        Ok(())
    }

    pub(super) async fn advance_level(&self, deadline: Instant) -> Result<bool, Refusal> {
        let env = self.client.env();
        let (oldest, own) = (env.program().oldest, env.spoken());
        self.change_level(deadline, |history, seen| {
            let mut level = history.level.clone();
            // The map can be behind after a stop that skipped a release, or a forced recovery that lost the raise.
            level.spoken = level.spoken.max(if own.is_known { own.level } else { oldest });
            level.rules = level.rules.max(oldest);
            Ok(levels::advance(level, &history.roster, seen))
        })
        .await
    }

    /// Saves what `decide` makes of the level. Returns false if another change of the map got in first.
    async fn change_level(
        &self,
        deadline: Instant,
        decide: impl FnOnce(&History, &Observations) -> Result<ClusterLevel, Refusal>,
    ) -> Result<bool, Refusal> {
        let change = self.survey(|history, seen| {
            let level = decide(history, seen)?;
            Ok((level != history.level).then_some((history.version, level)))
        })?;
        let Some((base, level)) = change else { return Ok(true) };
        let ClusterLevel { spoken, rules, rebuild_first } = &level;
        tracing::info!(%spoken, %rules, ?rebuild_first, "an upgrade has moved on");
        Ok(self.group.commit(&Command::SetLevel { base, level }, deadline).await?.0)
    }

    /// Looks at the map, and at what this leader has heard.
    fn survey<T>(
        &self,
        look: impl FnOnce(&History, &Observations) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        let program = self.client.env().program();
        let outcome = self.read(|history| match history.level.spoken {
            // This node is about to exit.
            level if level > program.newest => Some(Err(Refusal::NotReady(program.remedy(level)))),
            _ => self.term.lock().as_ref().map(|term| look(history, &term.seen)),
        })?;
        outcome.unwrap_or_else(|| Err(self.not_leader()))
    }
}
