//! The filings that another cluster's order might have meant. An operator's own seal names them and fails, but nobody need
//! be waiting for this sweep, so it withholds them.

use tidemark_api::ApiError;
use tidemark_core::{Commit, Index, PutVersion, Veil};
use tidemark_log::Submission;
use tidemark_seals::StandingOrder;
use tidemark_wire::shard::{Doubted, List};

use crate::{
    audit::DeleteList,
    services::Services,
    view::{READ_TIMEOUT, Wanted},
};

const PAGE: usize = 2000;

impl Services {
    /// `least` is the order's own commit, or a later one.
    pub(super) async fn doubt_values(&self, order: &StandingOrder, least: Commit) -> Result<(), ApiError> {
        if order.is_own || order.is_swept_by_ancestor {
            return Ok(());
        }
        let mut after = None;
        loop {
            let mut wanted = Wanted::within(READ_TIMEOUT);
            wanted.session.keyword = self.unless_lost(least);
            let pages = self.views.pinned(&wanted, |pin| async move {
                let call = List {
                    view: pin.view().await?,
                    filter: (*order.order.filter).clone(),
                    past_revisions_from: Some(pin.first_readable().await?),
                    in_doubt: true,
                    doubted: Doubted::ListedUnless(order.cause_of_values()),
                    after,
                    limit: PAGE as u32,
                };
                pin.ask_all(&call).await
            });
            let mut found = Vec::from_iter(pages.await?.into_iter().flatten());
            found.sort_unstable_by_key(|listed| listed.key);
            found.truncate(PAGE);
            let Some(last) = found.last() else { return Ok(()) };
            after = Some(last.key);
            let doubts = found.into_iter().map(|mut it| {
                let version = PutVersion { revision: it.revision, stamp: it.stamp };
                let veil = Veil::new(it.key, version, it.matched.pop_first().unwrap_or_default());
                order.doubt_value(it.id, veil, !it.replaced).into()
            });
            let doubts = Submission { facts: doubts.collect(), ..Submission::default() };
            self.ingest.save(Index::Keyword, doubts, DeleteList::default()).await?;
        }
    }
}
