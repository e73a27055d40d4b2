//! Changing the roles of fields, which the keyword index's sequencer keeps.

use tidemark_core::{CommitStamp, Index, RoleChange};
use tidemark_wire::log::Action;
use tokio::time::Instant;

use super::{LogClient, LogError};

impl LogClient {
    /// The change binds from the returned commit on.
    pub async fn change_roles(&self, change: RoleChange, deadline: Instant) -> Result<CommitStamp, LogError> {
        self.order(Index::Keyword, Action::ChangeRoles(change), deadline).await
    }
}
