//! Listing the keyword index's documents by filter, so that a whole docket can be sealed.
//!
//! A filing that is saved but not yet applied must be listed too, or it would appear after its docket was
//! sealed. So the first page asks the barrier for the newest commit, and no page is read before that one.
//! Pages go by key at the newest readable commit, so a long listing never expires, and sealing one page
//! moves nothing in the next.

use tidemark_api::{ApiError, ListRequest, ListResponse, ListedDocument};
use tidemark_core::{Commit, Commits, DocKey};
use tidemark_wire::shard::List;
use tokio::time::Instant;

use crate::{
    cluster::Cluster,
    error::from_log,
    read::READ_TIMEOUT,
    search::{Cursors, checked_filter},
    shards::Pace,
    view::Wanted,
    write::SUBMIT_TIMEOUT,
};

/// Each partition may send this many ids, of up to 512 bytes.
const PAGE: usize = 2000;

impl Cluster {
    /// Commits at or after every write that has been acknowledged.
    pub async fn acknowledged(&self) -> Result<Commits, ApiError> {
        let wanted = Wanted::within(READ_TIMEOUT);
        Ok(self.pinned(&wanted, |pin| async move { pin.view().await }).await?.seals)
    }

    pub async fn list(&self, request: ListRequest) -> Result<ListResponse, ApiError> {
        let (filter, _) = checked_filter(request.filter.0)?;
        let cursors = Cursors::new(self.id, &("list", &filter, request.past_revisions));
        let mut wanted = Wanted::within(READ_TIMEOUT);
        let (least, after) = match request.cursor {
            Some(cursor) => cursors.read::<(Commit, Option<DocKey>)>(&cursor)?,
            None => (self.acknowledged().await?.keyword, None),
        };
        wanted.session.keyword = least;
        let (filter, past_revisions) = (&filter, request.past_revisions);
        let pages = self.pinned(&wanted, |pin| async move {
            let call = List {
                view: pin.view().await?,
                filter: filter.clone(),
                past_revisions,
                after,
                limit: PAGE as u32 + 1,
            };
            pin.ask_all(&call, Pace::Slow).await
        });
        let mut found: Vec<_> = pages.await?.into_iter().flatten().collect();
        found.sort_unstable_by_key(|document| document.key);
        let cursor = (found.len() > PAGE).then(|| cursors.write(&(least, Some(found[PAGE - 1].key))));
        if past_revisions && cursor.is_none() {
            self.log.place_fence(Instant::now() + SUBMIT_TIMEOUT).await.map_err(from_log)?;
        }
        let documents = found.into_iter().take(PAGE).map(|it| ListedDocument {
            id: it.id,
            revision: it.revision,
            replaced: it.replaced,
        });
        Ok(ListResponse { documents: documents.collect(), cursor })
    }
}
