//! Listing what has changed in the keyword index, for a writer that makes vectors from its texts.
//!
//! Pages go by key at the newest readable commit, so a long listing never expires. The first page's commit is the next `since`.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_api::{ApiError, ChangedDocument, ChangesRequest, ChangesResponse, ErrorCode, Session};
use tidemark_core::{Commit, Commits, DocKey, Index, Timestamp};
use tidemark_wire::shard::{ListChanges, Scope};

use super::{reading::Reading, search::is_own_commit, shown::Shown};
use crate::{
    caller::Caller,
    error::lost_view,
    gateway::Gateway,
    ranking::Cursors,
    view::{Pin, READ_TIMEOUT, Reader, Wanted},
};

/// One read takes as many ids.
const PAGE: usize = 1000;
/// A shard may have to pass over all its documents. Clients wait 45 s for an answer.
const LONG_PASS: Duration = Duration::from_secs(35);

/// What a listing's first page found.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Start {
    /// As clients count.
    through: Commit,
    complete_through: Timestamp,
    clock_lead_ms: u64,
}

impl Shown for ChangesResponse {
    fn head(&self) -> String {
        format!("changes through keyword {}", self.through)
    }

    fn ids(&self) -> impl Iterator<Item = &str> {
        self.documents.iter().map(|document| &*document.id)
    }
}

impl Gateway {
    pub async fn changes(
        &self,
        caller: &Caller,
        request: ChangesRequest,
    ) -> Result<ChangesResponse, ApiError> {
        if !matches!(caller.scope(), Scope::Whole) {
            return Err(ApiError::new(
                ErrorCode::Forbidden,
                "a caller with a filter can't list changes; search with `since`",
            ));
        }
        let services = self.services()?;
        let page =
            self.reading(caller, Reading::Index, |reader| page(reader, services.cluster, request)).await;
        page.map_err(|error| services.views.numbering().outward(error))
    }
}

async fn page(
    reader: Reader<'_>,
    cluster: u128,
    request: ChangesRequest,
) -> Result<ChangesResponse, ApiError> {
    let cursors = Cursors::new(cluster, &("changes", request.since));
    let (start, after) =
        request.cursor.map(|cursor| cursors.read::<(Start, DocKey)>(&cursor)).transpose()?.unzip();
    let keyword = start.map_or(request.since, |start| start.through);
    let seen = reader.pass_to_judge(Commits { keyword, ..Commits::default() }, READ_TIMEOUT).await?;
    let numbering = &seen.terms.numbering;
    let is_own = |commit| {
        commit <= numbering.outer(Index::Keyword, seen.commits().keyword)
            && is_own_commit(&seen.terms, Index::Keyword, commit)
    };
    if let Some(Start { through, .. }) = start.filter(|start| !is_own(start.through)) {
        return Err(lost_view(Index::Keyword, through));
    }
    let unknown_since = !is_own(request.since);
    let since = if unknown_since { Commit::ZERO } else { numbering.inner(Index::Keyword, request.since) };
    let mut wanted = Wanted::within(LONG_PASS);
    // A first page covers all that has been acknowledged.
    let newest = seen.commits();
    wanted.session.keyword =
        start.map_or(newest.keyword, |start| numbering.inner(Index::Keyword, start.through));
    let attempt = async |pin: Pin<'_>| {
        let view = pin.view().await?;
        let pages = pin.ask_all(&ListChanges { view, since, after, limit: PAGE as u32 + 1 }).await?;
        let start = match start {
            Some(start) => start,
            None => {
                let stamp = pin.get_document(view, None, pin.gaps_wanted()).await?.0.stamps.keyword;
                Start {
                    through: reader.numbering().outer(Index::Keyword, stamp.commit),
                    complete_through: stamp.source_time.map_or(stamp.time, |time| time.min(stamp.time)),
                    clock_lead_ms: pin.clock_allowance_ms(Index::Keyword, &stamp),
                }
            }
        };
        Ok((start, pages, Session(reader.numbering().outer_commits(view.at))))
    };
    let (start, pages, session) = reader.pinned(&wanted, &attempt).await?;
    let mut found = Vec::from_iter(pages.into_iter().flatten());
    found.sort_unstable_by_key(|changed| changed.key);
    let cursor = (found.len() > PAGE).then(|| cursors.write(&(start, found[PAGE - 1].key)));
    let documents = found
        .into_iter()
        .take(PAGE)
        .map(|it| ChangedDocument {
            id: it.id,
            revisions: it.revisions,
            up_to_date: Index::ALL.into_iter().filter(|&index| it.is_up_to_date.0[index]).collect(),
        })
        .collect();
    let Start { through, complete_through, clock_lead_ms } = start;
    Ok(ChangesResponse {
        documents,
        through,
        complete_through,
        clock_lead_ms,
        unknown_since,
        session,
        cursor,
    })
}
