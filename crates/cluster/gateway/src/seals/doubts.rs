//! Values that a seal's filter does not match, but might have meant. No seal may destroy such a filing, or pass over it in silence.

use std::{collections::BTreeMap, sync::Arc};

use tidemark_api::{ApiError, ErrorCode};
use tidemark_core::{Commit, Filter};
use tidemark_log::Submission;
use tidemark_seals::StandingOrders;

use super::{listing::Listing, screen::row};
use crate::services::Services;

/// Keeps an error's message under 26 kB.
const NAMED_FILINGS: usize = 50;

impl Services {
    /// Fails if an unsealed filing has a value in doubt, at the keyword commit `least` or a later one.
    pub(super) async fn check_doubts(&self, filter: &Filter, least: Commit) -> Result<(), ApiError> {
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

    /// The batch without the puts that a rule might have meant, and their ids, each with its rule.
    pub(super) async fn hold_back_doubts(
        &self,
        orders: Arc<StandingOrders>,
        batch: &Arc<Submission>,
    ) -> (Arc<Submission>, BTreeMap<String, String>) {
        let tests = batch.puts.len() * orders.iter().len();
        let find = move |batch: &Submission| {
            let rules = batch.puts.iter().map(|put| orders.doubting(row(put).fields));
            BTreeMap::from_iter(rules.enumerate().filter_map(|(place, rule)| Some((place, rule?))))
        };
        let doubted = if tests == 0 { BTreeMap::new() } else { self.run_tests(tests, batch, find).await };
        let withheld = doubted.iter().map(|(&place, rule)| (batch.puts[place].id.clone(), rule.to_string()));
        let (mut rest, mut places) = (batch.clone(), 0..);
        if !doubted.is_empty() {
            Arc::make_mut(&mut rest)
                .puts
                .retain(|_| places.next().is_some_and(|it| !doubted.contains_key(&it)));
        }
        (rest, withheld.collect())
    }
}
