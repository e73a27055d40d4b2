//! Applies the roles of fields that a search's pinned commit has.

use std::sync::Arc;

use tidemark_api::Warning;
use tidemark_core::{Commits, FieldRoles, Filter};
use tidemark_text::Query;
use tokio::time::Instant;

use super::{attempt::Attempt, legal::LegalAttempt, since};
use crate::{
    ranking::with_field_queries,
    view::{Failure, Pin, Seen, Views},
};

/// What a search does at its commits.
pub(super) struct Applied<'a> {
    /// The request's, and the conditions on fields in its text.
    pub filter: Arc<Filter>,
    pub legal: Option<LegalAttempt<'a>>,
    pub warning: Option<Warning>,
}

impl<'a> Attempt<'a> {
    /// The pin must have passed its barrier.
    pub(super) async fn apply_roles(&'a self) -> Result<Applied<'a>, Failure> {
        let plan = self.plan;
        let mut applied = Applied { filter: plan.filter.clone(), legal: None, warning: None };
        if plan.legal.is_none() && plan.field_queries.is_empty() {
            return Ok(applied);
        }
        let seen = seen_through(self.views, &self.pin).await?;
        let roles = seen.terms.ranking.roles_at(self.pin.at.keyword);
        let since = plan.exhaustive.as_ref().and_then(|it| it.since).filter(|&it| it != Commits::default());
        let earlier = since.map_or(roles, |since| seen.terms.ranking.roles_at(since.keyword));
        applied.legal = plan.legal.as_deref().map(|legal| LegalAttempt {
            attempt: self,
            legal,
            roles: roles.clone(),
            has_new_roles: earlier.title != roles.title || earlier.citation != roles.citation,
        });
        if !plan.field_queries.is_empty() {
            applied.filter = Arc::new(with_field_queries(&plan.filter, &plan.field_queries, roles)?);
            let has_new_fields = earlier != roles
                && with_field_queries(&plan.filter, &plan.field_queries, earlier)
                    .is_ok_and(|earlier| earlier != *applied.filter);
            applied.warning = has_new_fields.then(since::new_fields);
        }
        Ok(applied)
    }

    /// What the hits' snippets and passages are made with. The pin must have passed its barrier.
    pub(super) async fn snippets(&self) -> Result<Option<Arc<Query>>, Failure> {
        let Some(query) = self.plan.snippets.as_deref().filter(|_| self.plan.shows_passages) else {
            return Ok(self.plan.snippets.clone());
        };
        let roles = roles_at(self.views, &self.pin).await?;
        Ok(Some(Arc::new(query.clone().with_citations_in(&roles.citation))))
    }
}

/// The pin must have passed its barrier.
pub async fn roles_at(views: &Views, pin: &Pin<'_>) -> Result<Arc<FieldRoles>, Failure> {
    Ok(seen_through(views, pin).await?.terms.ranking.roles_at(pin.at.keyword).clone())
}

/// What a barrier has seen of the pinned keyword commit, or of a later one.
async fn seen_through(views: &Views, pin: &Pin<'_>) -> Result<Arc<Seen>, Failure> {
    // A shard can report a commit that was made after the pin's barrier began, and the roles may have changed in it.
    let mut seen = views.barriers.seen();
    loop {
        if let Some(seen) = seen.filter(|seen| seen.has_terms_through(pin.at.keyword)) {
            return Ok(seen);
        }
        let patience = pin.wanted.deadline.saturating_duration_since(Instant::now());
        seen = Some(Box::pin(views.pass_within(patience)).await?);
    }
}
