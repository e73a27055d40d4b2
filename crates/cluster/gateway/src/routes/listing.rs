//! Listing the keyword index's documents by filter, so that a whole docket can be sealed.
//!
//! A filing that is saved but not yet applied must be listed too, or it would appear after its docket was
//! sealed. So the first page asks the barrier for the newest commit, and no page is read before that one.
//! Pages go by key at the newest readable commit, so a long listing never expires, and sealing one page
//! moves nothing in the next.

use std::time::Duration;

use tidemark_api::{ApiError, ListRequest, ListResponse, ListedDocument};
use tidemark_core::{Commit, DocKey};
use tidemark_wire::shard::List;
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
        // hide its correction. Until it expires here, a closed cluster shows it to no analyst, and an import is unfinished.
        let is_replayed = views.closed().is_some() || purpose == Purpose::Import;
        let must_wait = is_replayed && found.iter().any(|document| document.is_expiring);
        // An open cluster shows the other matches, so they don't wait. A sweep asks for the first page until there is no next.
        if purpose == Purpose::Import {
            found.retain(|document| !document.is_expiring);
        }
        if must_wait && (purpose == Purpose::Own || found.is_empty()) {
            sleep(EXPIRY_PAUSE).await;
            return Err(unavailable(
                "a revision that matches has just been replaced, perhaps by writers that deliver again. Try again once the \
                 retention has passed, so that its correction stays public",
            ));
        }
        found.sort_unstable_by_key(|document| document.key);
        let last = found.iter().take(PAGE).next_back().map(|document| document.key);
        let cursor = (found.len() > PAGE || must_wait).then(|| cursors.write(&(least, last)));
        if past_revisions && cursor.is_none() {
            log.place_fence(Instant::now() + SUBMIT_TIMEOUT).await.map_err(from_log)?;
        }
        let may_be_replaced = past_revisions && ingest.replay().may_lack_revisions();
        let documents = found.into_iter().take(PAGE).map(|it| ListedDocument {
            id: it.id,
            revision: it.revision,
            replaced: it.replaced,
            may_be_replaced: may_be_replaced && !it.replaced,
        });
        Ok(ListResponse { documents: documents.collect(), cursor })
    }
}
