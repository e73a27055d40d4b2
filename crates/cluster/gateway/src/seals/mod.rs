//! Seals by filter, and receipts. This module fetches what a verdict needs, and saves what it calls for. The verdicts
//! themselves are those of [`tidemark_seals`].

mod branch;
mod listing;
mod orders;
pub mod receipts;
mod screen;
mod sweep;

use tidemark_api::ApiError;
use tidemark_core::Doubt;
use tidemark_log::Submission;
use tidemark_seals::{Fact, Orders, RuleId};
use tidemark_wire::Refusal;
use tokio::time::Instant;

pub use self::sweep::Sweeps;
use crate::{audit::DeleteList, error::unavailable, ingest::SUBMIT_TIMEOUT, services::Services};

/// The deadline of one call to the log.
fn soon() -> Instant {
    Instant::now() + SUBMIT_TIMEOUT
}

/// Both reads cover every change that has been acknowledged.
impl Services {
    pub async fn seal_orders(&self, deadline: Instant) -> Result<Orders, ApiError> {
        self.log.seal_orders(deadline).await.map_err(no_orders)
    }

    pub(crate) async fn orders_of(&self, rule: RuleId) -> Result<Orders, ApiError> {
        self.log.orders_of(rule, soon()).await.map_err(no_orders)
    }

    /// Adds a doubt to a submission, and to its entry in the audit log.
    pub(crate) fn add_doubt(
        &self,
        id: Option<&str>,
        doubt: Doubt,
        to: &mut Submission,
        listed: &mut DeleteList,
    ) {
        listed.push_fact(id, &Fact::Doubt(doubt.clone()));
        to.facts.push(doubt.into());
    }
}

fn no_orders(refusal: Refusal) -> ApiError {
    unavailable(format!("the log could not give the seal rules ({refusal}); try again, and see /v1/status"))
}
