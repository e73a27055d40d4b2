//! Values that a seal's filter does not match, but might have meant. No seal may destroy such a filing, or pass over it in silence.

use std::sync::Arc;

use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, Filter};
use tidemark_log::Submission;
use tidemark_seals::StandingOrders;

use super::{listing::Listing, screen::row};
use crate::{ingest::Unsaved, services::Services};

/// Keeps an error's message under 26 kB.
const NAMED_FILINGS: usize = 50;

impl Services {
    /// Fails if an unsealed filing has a value in doubt, at the keyword commit `least` or a later one.
    pub(super) async fn check_doubts(&self, filter: &Filter, least: Commit) -> Result<(), ApiError> {
        let least = self.unless_lost(least);
        let found =
            self.list(Listing { filter, past_revisions: true, in_doubt: true, least }, None).await?.found;
        let ids = Vec::from_iter(found.iter().take(NAMED_FILINGS).map(|listed| &listed.id));
        let more = if found.len() > ids.len() { " and others" } else { "" };
        let message = format!(
            "the matches are sealed, but these filings have a value that can be read in two ways, and are still shown: \
             {ids:?}{more}. Delete by id those that are meant. POST /v1/indexes/keyword/list lists them with `in_doubt`"
        );
        if ids.is_empty() { Ok(()) } else { Err(ApiError::new(ErrorCode::ValuesInDoubt, message)) }
    }

    /// Refuses a batch with a put that a rule might have meant. Saving the rest alone could show a draft without its
    /// redaction, or a delete without its put.
    pub(super) async fn refuse_doubts(
        &self,
        orders: Arc<StandingOrders>,
        batch: &Arc<Submission>,
    ) -> Result<(), Unsaved> {
        let (version, tests) = (orders.version, batch.puts.len() * orders.iter().len());
        let find = move |batch: &Submission| {
            let named = |put| Some((put, orders.doubting(row(put).fields)?));
            let doubted = batch.puts.iter().filter_map(named).take(NAMED_FILINGS);
            Vec::from_iter(doubted.map(|(put, rule)| format!("{:?} (rule {rule})", put.id)))
        };
        let doubted = if tests == 0 { Vec::new() } else { self.run_tests(tests, batch, find).await };
        if doubted.is_empty() {
            return Ok(());
        }
        if self.standing_orders().await?.version != version {
            return Err(Unsaved::RulesChanged);
        }
        let message = format!(
            "a seal rule would match these puts by another reading of a value: {}. Nothing was saved. Send the batch \
             without them, or spell those values as the rule does if they are sealed, and plainly otherwise if not",
            doubted.join(", ")
        );
        Err(ApiError::new(ErrorCode::ValuesInDoubt, message).into())
    }
}
