//! Showing and changing the roles of fields. The keyword index's sequencer keeps them, and every barrier reports them.

use std::{sync::Arc, time::Duration};

use tidemark_api::{ApiError, FieldRoles, FieldRolesRequest};
use tidemark_core::{Commits, Index, RankingHistory, RoleChange};
use tokio::time::Instant;

use crate::{
    audit::Audit,
    error::{from_log, unavailable},
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    view::READ_TIMEOUT,
};

/// A change is answered once searches see it, or after this long if the shards lag.
const SHARD_PATIENCE: Duration = Duration::from_secs(3);

impl Gateway {
    pub async fn field_roles(&self) -> Result<FieldRoles, ApiError> {
        let seen = self.services()?.views.pass_within(READ_TIMEOUT).await?;
        Ok(seen.terms.ranking.newest_roles().as_ref().clone().into())
    }

    pub async fn change_field_roles(&self, request: FieldRolesRequest) -> Result<FieldRoles, ApiError> {
        let session = request.session;
        let change = RoleChange::from(request);
        let audit = Audit::begin("change roles of fields", format!("{:.2000}", format!("{change:?}")));
        let views = &self.services()?.views;
        let save = async {
            change.check().map_err(ApiError::invalid)?;
            let seen = views.pass_within(SUBMIT_TIMEOUT).await?;
            let roles = seen.terms.ranking.newest_roles();
            if seen.terms.ranking.is_full() && change.applied_to(roles) != **roles {
                return Err(ApiError::too_large(format!(
                    "the roles of fields have been changed {} times, which is the limit",
                    RankingHistory::MOST_CHANGES
                )));
            }
            // A second copy of a call can come within its bound.
            let known = session.map(|it| seen.terms.numbering.inner(Index::Keyword, it.0.keyword));
            let is_overtaken =
                known.is_some_and(|known| !Arc::ptr_eq(seen.terms.ranking.roles_at(known), roles));
            if is_overtaken && seen.terms.ranking.would_go_back(&change) {
                return Err(unavailable(
                    "the roles have changed since this call's `session`, so it changed nothing",
                ));
            }
            let harm = async {
                let ranking = &views.pass_within(SUBMIT_TIMEOUT).await?.terms.ranking;
                Ok(ranking.would_go_back(&change).then_some("bring back roles that have been changed since"))
            };
            let log = self.unless_late_copy(harm).await?.log_for_change()?;
            let saved = log.change_roles(change, Instant::now() + SUBMIT_TIMEOUT).await.map_err(from_log)?;
            views
                .readable(
                    Commits { keyword: saved.commit, ..Commits::default() },
                    Instant::now() + SHARD_PATIENCE,
                )
                .await;
            Ok(())
        };
        audit.around(save, |()| "done".into()).await?;
        self.field_roles().await
    }
}
