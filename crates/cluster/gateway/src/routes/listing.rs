//! Listing the keyword index's documents by filter, so that a whole docket can be sealed.
//!
//! A filing that is saved but not yet applied must be listed too, or it would appear after its docket was
//! sealed. So the first page asks the barrier for the newest commit, and no page is read before that one.
//! Pages go by key at the newest readable commit, so a long listing never expires, and sealing one page
//! moves nothing in the next.

use std::{collections::BTreeSet, time::Duration};

use tidemark_api::{ApiError, ListRequest, ListResponse, ListedDocument};
use tidemark_core::{Commit, DocKey, sealing::may_be_in_use};
use tidemark_wire::shard::{GetStandings, List, Listed};
use tokio::time::{Instant, sleep};

use crate::{
    error::{from_log, unavailable},
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    ranking::{Cursors, checked_filter},
    services::Services,
    view::{READ_TIMEOUT, Wanted},
};

/// Each partition may send this many ids, of up to 512 bytes.
const PAGE: usize = 2000;
/// Long enough for the tries of `tidemark seal` to outlast the default retention.
const EXPIRY_PAUSE: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    Own,
    /// The sweep for another cluster's rule. What that cluster's sweep found has come as deletes.
    Import,
}

pub(super) async fn await_expiry() -> ApiError {
    sleep(EXPIRY_PAUSE).await;
    unavailable(
        "a revision that matches has just been replaced, perhaps by writers that deliver again. Try again once the \
         retention has passed, so that its correction stays public",
    )
}

impl Gateway {
    pub async fn list(&self, request: ListRequest) -> Result<ListResponse, ApiError> {
        self.check_unless_a_rules(&request.filter.0).await?;
        self.list_any(request, Purpose::Own).await
    }

    /// Takes a stored rule's filter too.
    pub(super) async fn list_any(
        &self,
        request: ListRequest,
        purpose: Purpose,
    ) -> Result<ListResponse, ApiError> {
        let Services { cluster, log, views, ingest, .. } = self.services()?;
        let filter = checked_filter(request.filter.0)?;
        let cursors = Cursors::new(*cluster, &("list", &filter, request.past_revisions, request.in_doubt));
        let mut wanted = Wanted::within(READ_TIMEOUT);
        let (least, after) = match request.cursor {
            Some(cursor) => cursors.read::<(Commit, Option<DocKey>)>(&cursor)?,
            None => (views.acknowledged().await?.keyword, None),
        };
        wanted.session.keyword = least;
        let (filter, past_revisions, in_doubt) = (&filter, request.past_revisions, request.in_doubt);
        let pages = views.pinned(&wanted, |pin| async move {
            let view = pin.view().await?;
            let call = List {
                view,
                filter: filter.clone(),
                // What a restore has replaced can't be read, and the replacement may still use its vectors.
                past_revisions_from: past_revisions.then(|| pin.restored_at().keyword),
                in_doubt,
                after,
                limit: PAGE as u32 + 1,
            };
            pin.ask_all(&call).await
        });
        let mut found: Vec<_> = pages.await?.into_iter().flatten().collect();
        // This revision may have expired long ago in the history that writers have delivered again, and sealing it would
        // hide its correction. Until it expires here, a closed cluster shows it to no analyst.
        let is_closed = views.closed().is_some();
        if is_closed && purpose == Purpose::Own && found.iter().any(|document| document.is_expiring) {
            return Err(await_expiry().await);
        }
        found.sort_unstable_by_key(|document| document.key);
        let cursor = (found.len() > PAGE).then(|| cursors.write(&(least, Some(found[PAGE - 1].key))));
        found.truncate(PAGE);
        let expiring = self.left_to_expire(&found, purpose, &wanted).await?;
        if past_revisions && cursor.is_none() {
            log.place_fence(Instant::now() + SUBMIT_TIMEOUT).await.map_err(from_log)?;
        }
        let may_be_replaced = past_revisions && ingest.replay().may_lack_revisions();
        let documents = found.into_iter().map(|it| ListedDocument {
            id: it.id,
            revision: it.revision,
            replaced: it.replaced,
            may_be_replaced: may_be_replaced && !it.replaced,
            expiring: expiring.contains(&it.key),
        });
        Ok(ListResponse { documents: documents.collect(), cursor })
    }

    /// The replaced revisions that a seal waits for, and deletes only if a hold then keeps them. It ends as a seal that was
    /// made that much later would. An open cluster shows them at earlier commits meanwhile, so a seal of its own waits only
    /// where a delete would hide a correction that writers may have delivered again.
    async fn left_to_expire(
        &self,
        found: &[Listed],
        purpose: Purpose,
        wanted: &Wanted,
    ) -> Result<BTreeSet<DocKey>, ApiError> {
        let Services { views, ingest, .. } = self.services()?;
        let replaced = &Vec::from_iter(found.iter().filter(|document| document.is_expiring));
        let keys = || replaced.iter().map(|document| document.key);
        if purpose == Purpose::Import {
            return Ok(keys().collect());
        }
        if replaced.is_empty() || !ingest.replay().has_ever_begun() {
            return Ok(BTreeSet::new());
        }
        let standings = views.pinned(wanted, |pin| async move {
            let view = pin.view().await?;
            pin.ask_by_key(keys(), |keys| GetStandings { view, keys }).await
        });
        let documents = replaced.iter().zip(standings.await?);
        let in_use = documents.filter(|(document, standing)| may_be_in_use(document.revision, standing.held));
        Ok(in_use.map(|(document, _)| document.key).collect())
    }
}
