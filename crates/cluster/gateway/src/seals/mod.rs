//! Seals by filter, and receipts. This module fetches what a verdict needs, and saves what it calls for. The verdicts
//! themselves are those of [`tidemark_seals`].

mod branch;
mod doubts;
mod drafts;
mod listing;
mod orders;
pub mod receipts;
mod refill;
mod screen;
mod sweep;

use std::sync::Arc;

use tidemark_api::ApiError;
use tidemark_core::Timestamp;
use tidemark_seals::{Orders, RuleId, StandingOrders};
use tidemark_wire::Refusal;
use tokio::time::Instant;

pub use self::{screen::Screened, sweep::SweepTargets};
use crate::{error::unavailable, ingest::SUBMIT_TIMEOUT, services::Services};

pub const RULES_IN_DOUBT: &str = "a forced recovery may have lost the lifting of a seal rule. An admin must check \
    `tidemark seals rules`, lift those that should not stand, and run `tidemark seals confirm`";

/// The deadline of one call to the log.
fn soon() -> Instant {
    Instant::now() + SUBMIT_TIMEOUT
}

/// Each of the three reads covers every change that has been acknowledged.
impl Services {
    pub async fn seal_orders(&self, deadline: Instant) -> Result<Orders, ApiError> {
        self.log.seal_orders(deadline).await.map_err(no_orders)
    }

    pub async fn standing_orders(&self) -> Result<Arc<StandingOrders>, ApiError> {
        self.log.standing_orders(soon()).await.map_err(no_orders)
    }

    async fn orders_of(&self, rule: RuleId) -> Result<Orders, ApiError> {
        self.log.orders_of(rule, soon()).await.map_err(no_orders)
    }

    /// As of the last barrier, a rule from before this time may have been lifted in a lost commit.
    fn rules_doubted_at(&self) -> Option<Timestamp> {
        self.views.barriers.seen()?.terms.rules_in_doubt
    }

    /// As of the last barrier.
    fn is_refilling(&self) -> bool {
        self.views.barriers.seen().is_some_and(|seen| seen.terms.refilled_since.is_some())
    }
}

fn no_orders(refusal: Refusal) -> ApiError {
    unavailable(format!("the log could not give the seal rules ({refusal}); try again, and see /v1/status"))
}
