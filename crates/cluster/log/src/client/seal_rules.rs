//! Reading and changing the seal rules.

use std::sync::Arc;

use tidemark_core::{CommitStamp, Index};
use tidemark_wire::{
    Refusal,
    log::Action,
    seals::{GetRule, GetRules, RuleChange, RuleId},
};
use tokio::time::Instant;

use super::{LogClient, LogError, Screen};

impl LogClient {
    /// The rules, with every change that has been acknowledged.
    pub async fn seal_rules(&self, deadline: Instant) -> Result<Arc<Screen>, Refusal> {
        let known = self.last_seal_rules();
        let request = GetRules { known_edition: known.edition };
        let Some(seals) = self.ask_leader(Index::Keyword, &request, deadline).await.reply? else {
            return Ok(known);
        };
        let newer = Arc::new(Screen::new(seals));
        *self.rule_book.lock() = newer.clone();
        Ok(newer)
    }

    /// The same for one filter alone. Its cost does not grow with the number of rules, however often they change.
    pub async fn seal_rule(&self, id: RuleId, deadline: Instant) -> Result<Screen, Refusal> {
        self.ask_leader(Index::Keyword, &GetRule(id), deadline).await.reply.map(Screen::new)
    }

    /// The rules as this client last read them, which may be out of date.
    pub fn last_seal_rules(&self) -> Arc<Screen> {
        self.rule_book.lock().clone()
    }

    /// Places a [`tidemark_core::Fence`].
    pub async fn place_fence(&self, deadline: Instant) -> Result<CommitStamp, LogError> {
        self.order(Index::Keyword, Action::PlaceFence, deadline).await
    }

    pub async fn change_seal_rules(
        &self,
        change: RuleChange,
        deadline: Instant,
    ) -> Result<CommitStamp, LogError> {
        self.order(Index::Keyword, Action::ChangeRules(change), deadline).await
    }
}
