//! Listing the keyword index's filings by filter, so that a whole docket can be sealed.
//!
//! A filing that is saved but not yet applied must be listed too, or it would appear after its docket was
//! sealed. So no page is read before a commit that covers all that had been acknowledged at the start.
//! Pages go by key at the newest readable commit, so a long listing never expires, and sealing one page
//! moves nothing in the next.

use std::time::Duration;

use tidemark_api::{ApiError, ListRequest, ListResponse, ListedDocument, Session};
use tidemark_core::{Commit, Commits, DocKey, Filter, Index};
use tidemark_wire::shard::{Doubted, List, Listed};
use tokio::time::Instant;

use super::soon;
use crate::{
    caller::Caller,
    error::from_log,
    gateway::Gateway,
    keys::Role,
    ranking::{Cursors, checked_filter},
    routes::reading::Reading,
    services::Services,
    view::{Pin, READ_TIMEOUT, Reader, Wanted},
};

/// Each partition may send this many ids, of up to 512 bytes.
const PAGE: usize = 2000;
/// For a shard's pass over all of a filter's matches. Clients wait 45 s for an answer, and a commit is readable for 60.
const LONG_PASS: Duration = Duration::from_secs(35);

#[derive(Clone, Copy)]
pub struct Listing<'a> {
    pub filter: &'a Filter,
    pub past_revisions: bool,
    pub in_doubt: bool,
    pub doubted: Doubted,
    /// No page is read before this keyword commit.
    pub least: Commit,
    /// None, for a sweep.
    pub reader: Option<Reader<'a>>,
}

pub struct Page {
    pub at: Commits,
    pub found: Vec<Listed>,
    /// The next page begins after this key, if there is one.
    pub last: Option<DocKey>,
}

pub fn described(Listed { id, revision, replaced, .. }: Listed) -> ListedDocument {
    ListedDocument { id, revision, replaced }
}

impl Gateway {
    pub async fn list(&self, caller: &Caller, request: ListRequest) -> Result<ListResponse, ApiError> {
        Ok(self.reading(caller, Reading::Index, |reader| self.list_page(reader, request)).await?.1)
    }

    async fn list_page(
        &self,
        reader: Reader<'_>,
        request: ListRequest,
    ) -> Result<(Commits, ListResponse), ApiError> {
        let services = self.services()?;
        let ListRequest { filter, past_revisions, in_doubt, cursor } = request;
        services.check_unless_a_rules(&filter.0).await?;
        let filter = &checked_filter(filter.0)?;
        let cursors = Cursors::new(
            reader.caller.cursor_realm(services.cluster),
            &("list", filter, past_revisions, in_doubt),
        );
        let is_first = cursor.is_none();
        let (least, after) = match cursor {
            Some(cursor) => cursors.read::<(Commit, Option<DocKey>)>(&cursor)?,
            None => (services.views.acknowledged().await?.keyword, None),
        };
        // A seal's dry run must find a filing that an admin may yet release. Nobody else may learn of one.
        let may_seal = reader.caller.key().has_any(&[Role::Write(Index::Keyword)]);
        let doubted = if past_revisions && may_seal { Doubted::Listed } else { Doubted::Hidden };
        let Page { at, found, last } = match services
            .list(Listing { filter, past_revisions, in_doubt, doubted, least, reader: Some(reader) }, after)
            .await
        {
            // The cursor keeps the commit to wait for. A retry without one would wait for a later commit each time.
            Err(_) if is_first && services.lags_behind(least) => {
                let cursor = Some(cursors.write(&(least, after)));
                return Ok((
                    Commits::default(),
                    ListResponse { documents: Vec::new(), session: Session::default(), cursor },
                ));
            }
            page => page?,
        };
        if past_revisions && last.is_none() {
            services.log.place_fence(soon()).await.map_err(from_log)?;
        }
        let documents = found.into_iter().map(described).collect();
        let cursor = last.map(|_| cursors.write(&(least, last)));
        let at = services.views.numbering().outward(at);
        Ok((at, ListResponse { documents, session: Session(at), cursor }))
    }
}

impl Services {
    /// A keyword commit that was noted to wait for, or if it has been lost since, the one at which the index resumed.
    pub(super) fn unless_lost(&self, mut commit: Commit) -> Commit {
        let Some(seen) = self.views.barriers.seen() else { return commit };
        let gaps = || seen.terms.lost.iter().chain(&seen.terms.skipped);
        while let Some((_, gap)) =
            gaps().find(|(index, gap)| *index == Index::Keyword && gap.contains(&commit))
        {
            commit = gap.end;
        }
        commit
    }

    /// Whether every partition answers, but not all have applied this keyword commit.
    pub(super) fn lags_behind(&self, commit: Commit) -> bool {
        let wave = self.views.waves.latest();
        wave.survey.complete && wave.survey.watermark.keyword < commit
    }

    pub(super) async fn list(&self, listing: Listing<'_>, after: Option<DocKey>) -> Result<Page, ApiError> {
        let began = Instant::now();
        let page = self.list_within(READ_TIMEOUT, listing, after).await;
        let wave = self.views.waves.latest();
        // An outage or a lag is reported at once. Shards that are only slow would fail again in the same time.
        let are_shards_ready = wave.survey.complete && wave.survey.watermark.keyword >= listing.least;
        if page.is_err() && began.elapsed() > READ_TIMEOUT / 2 && are_shards_ready {
            return self.list_within(LONG_PASS, listing, after).await;
        }
        page
    }

    async fn list_within(
        &self,
        timeout: Duration,
        listing: Listing<'_>,
        after: Option<DocKey>,
    ) -> Result<Page, ApiError> {
        let Listing { filter, past_revisions, in_doubt, doubted, least, reader } = listing;
        let mut wanted = Wanted::within(timeout);
        wanted.session.keyword = least;
        let attempt = async |pin: Pin<'_>| {
            let view = pin.view().await?;
            let call = List {
                view,
                filter: filter.clone(),
                past_revisions_from: if past_revisions { Some(pin.first_readable().await?) } else { None },
                in_doubt,
                doubted,
                after,
                limit: PAGE as u32 + 1,
            };
            Ok((pin.at, pin.ask_all(&call).await?))
        };
        let (at, pages) = match reader {
            Some(reader) => reader.pinned(&wanted, &attempt).await,
            None => self.views.pinned(&wanted, &attempt).await,
        }?;
        let mut found = Vec::from_iter(pages.into_iter().flatten());
        found.sort_unstable_by_key(|listed| listed.key);
        let last = (found.len() > PAGE).then(|| found[PAGE - 1].key);
        found.truncate(PAGE);
        Ok(Page { at, found, last })
    }
}
