//! Looking documents up by id, and listing those that an index lacks.

use tidemark_api::{
    ApiError, DocumentQuery, DocumentResponse, HeldDocument, MissingDocument, MissingQuery, MissingResponse,
    ReadRequest, ReadResponse, Session,
};
use tidemark_core::{
    Commits, DocKey, Index, Since, Timestamp,
    limits::{MAX_ID_BYTES, MAX_READ_IDS},
};
use tidemark_log::LogClient;
use tidemark_wire::shard::{Content, Fetched, Held, Missing, Prepare};

use super::reading::Reading;
use crate::{
    caller::Caller,
    error::{check_at_most, not_found},
    gateway::Gateway,
    ranking::Cursors,
    services::Services,
    staleness::Judged,
    view::{LAG_PATIENCE, READ_TIMEOUT, Reader, Wanted, session_after, stored_fields},
};

const MISSING_PAGE: usize = 1000;

impl Gateway {
    pub async fn read(
        &self,
        caller: &Caller,
        index: Index,
        request: ReadRequest,
    ) -> Result<ReadResponse, ApiError> {
        let (response, judged) = self.read_to_encode(caller, index, request).await?;
        self.check_fresh(judged).map(|()| response)
    }

    /// For a caller with more work to do on the answer, which ends with [`Self::check_fresh`].
    pub(crate) async fn read_to_encode(
        &self,
        caller: &Caller,
        index: Index,
        request: ReadRequest,
    ) -> Result<(ReadResponse, Option<Judged>), ApiError> {
        let (Services { views, log, .. }, mut judged) = (self.services()?, None);
        let kept = &mut judged;
        let response = self.reading(caller, Reading::Index, |reader| {
            views.numbered((index, request), move |(index, request)| async move {
                let (mut response, judged) = read(reader, log, index, request).await?;
                if caller.is_analyst() {
                    hide_seals(&mut response);
                }
                *kept = judged;
                Ok((index, response))
            })
        });
        let (_, response) = response.await?;
        Ok((response, judged))
    }

    /// Refuses a read that has passed its limit since it was judged.
    pub(crate) fn check_fresh(&self, judged: Option<Judged>) -> Result<(), ApiError> {
        let numbering = self.services()?.views.numbering();
        let checked = judged.map_or(Ok(()), |judged| judged.check_after(judged.elapsed()));
        numbering.outward(checked)
    }

    pub async fn document(
        &self,
        caller: &Caller,
        id: &str,
        query: DocumentQuery,
    ) -> Result<DocumentResponse, ApiError> {
        let views = &self.services()?.views;
        let document = |reader| views.numbered(query, move |query| document(reader, id, query));
        self.reading(caller, Reading::Filings, document).await
    }

    /// Each page is of the newest readable commits, so a long listing never expires.
    pub async fn missing(
        &self,
        caller: &Caller,
        index: Index,
        query: MissingQuery,
    ) -> Result<MissingResponse, ApiError> {
        let Services { cluster, views, .. } = self.services()?;
        let page = |reader| views.numbered(query, move |query| missing(reader, *cluster, index, query));
        let (at, page) = self.reading(caller, Reading::Index, page).await?;
        Ok(MissingResponse { session: Session(at), ..page })
    }
}

/// That a filing was sealed or redacted may itself be secret. So to an analyst, a sealed id reads like an unknown one.
fn hide_seals(response: &mut ReadResponse) {
    for document in &mut response.documents {
        let is_shown = document.text.is_some() || document.vector.is_some() || document.tokens.is_some();
        document.revision = document.revision.filter(|_| is_shown);
        document.deleted_revision = None;
        document.veiled = false;
    }
}

async fn missing(
    reader: Reader<'_>,
    cluster: u128,
    index: Index,
    query: MissingQuery,
) -> Result<(Commits, MissingResponse), ApiError> {
    let cursors = Cursors::new(reader.caller.cursor_realm(cluster), &("missing", index));
    let after = query.cursor.map(|cursor| cursors.read::<(Timestamp, DocKey)>(&cursor)).transpose()?;
    let (session, same_revision) = (query.session.unwrap_or_default().0, query.same_revision);
    let wanted = Wanted { session, same_revision, ..Wanted::within(READ_TIMEOUT) };
    let pages = reader.pinned(&wanted, |pin| async move {
        let (view, gaps) = (pin.view().await?, pin.gaps_wanted());
        let (waiver, with_edits) = (gaps.waivers[index], Since(gaps.with_edits.0[index]));
        let call = Missing { view, index, waiver, after, limit: MISSING_PAGE as u32 + 1, with_edits };
        Ok((pin.at, pin.ask_all(&call).await?, waiver.map(|waiver| waiver.through)))
    });
    let (at, pages, waived_through) = pages.await?;
    let mut found: Vec<_> = pages.into_iter().flatten().collect();
    found.sort_unstable_by_key(|document| (document.since, document.key));
    let has_more = found.len() > MISSING_PAGE;
    found.truncate(MISSING_PAGE);
    let cursor = found.last().filter(|_| has_more).map(|last| cursors.write(&(last.since, last.key)));
    let documents = found.into_iter().map(|document| MissingDocument {
        id: document.id,
        since: document.since,
        waived: document.is_waived,
    });
    Ok((
        at,
        MissingResponse {
            documents: documents.collect(),
            waived_through,
            session: Session::default(),
            cursor,
        },
    ))
}

async fn read(
    reader: Reader<'_>,
    log: &LogClient,
    index: Index,
    request: ReadRequest,
) -> Result<(ReadResponse, Option<Judged>), ApiError> {
    check_at_most("`ids`", request.ids.len(), MAX_READ_IDS, "ids")?;
    for (place, id) in request.ids.iter().enumerate().filter(|(_, id)| id.len() > MAX_ID_BYTES) {
        check_at_most(&format!("`ids[{place}]`"), id.len(), MAX_ID_BYTES, "bytes")?;
    }
    let session = request.session.unwrap_or_default().0;
    // The other indexes' part of the session is passed on, but not waited for at first.
    let mut wanted = Wanted { max_staleness_ms: request.max_staleness_ms, ..Wanted::within(READ_TIMEOUT) };
    (wanted.session[index], wanted.at[index], wanted.seals) = (session[index], request.at, session);
    // The keyword index has the releases of withheld vectors. A read that names its commit must see every confirmed one.
    let with_releases = async |mut wanted: Wanted| {
        wanted.session.keyword = session.keyword;
        if request.at.is_some() && index != Index::Keyword {
            let keyword = reader.acknowledged().await?.keyword;
            wanted.deadline +=
                reader.outwait_lag(Commits { keyword, ..Commits::default() }, LAG_PATIENCE).await;
            wanted.session.keyword = keyword.max(session.keyword);
        }
        Ok::<_, ApiError>(wanted)
    };
    if reader.caller.is_analyst() {
        // Waiting only after meeting a withheld filing would show that there is one.
        wanted = with_releases(wanted).await?;
    }
    let keys: &Vec<_> = &request.ids.iter().map(|id| DocKey::of(id)).collect();

    let read_as = |wanted: Wanted| async move {
        reader
            .pinned(&wanted, |pin| async move {
                let view = pin.view().await?;
                if index != Index::Keyword {
                    pin.check_vectors_readable(log).await?;
                }
                let held = pin.read(index, Some(view.seals), keys).await?;
                let (stamp, judged) = if pin.wanted.max_staleness_ms.is_some() {
                    let (evidence, _) = pin.get_document(view, None, pin.gaps_wanted()).await?;
                    let stages = pin.stages(&evidence, &[index]).await?;
                    (
                        evidence.stamps[index],
                        Some(Judged::now(stages, Some(index), pin.wanted.max_staleness_ms)),
                    )
                } else {
                    let partition = keys.first().map_or(0, |key| key.partition(pin.partitions()));
                    let prepared =
                        pin.ask(partition, &Prepare { at: view.at, query: None, gaps: None }).await?;
                    (prepared.stamps[index], None)
                };
                Ok((stamp, judged, held))
            })
            .await
    };
    let (mut stamp, mut judged, mut held) = read_as(wanted).await?;
    if !reader.caller.is_analyst() && held.iter().any(|it| it.is_withheld) {
        let later = with_releases(wanted).await?;
        if wanted.session.keyword < later.session.keyword {
            (stamp, judged, held) = read_as(later).await?;
        }
    }
    let documents = request.ids.into_iter().zip(held).map(|(id, held)| held_document(index, id, held));
    let response = ReadResponse {
        commit: stamp.commit,
        commit_time: stamp.time,
        session: session_after(session, index, stamp.commit),
        documents: documents.collect(),
    };
    Ok((response, judged))
}

async fn document(reader: Reader<'_>, id: &str, query: DocumentQuery) -> Result<DocumentResponse, ApiError> {
    check_at_most("the id", id.len(), MAX_ID_BYTES, "bytes")?;
    let wanted = Wanted { session: query.session.unwrap_or_default().0, ..Wanted::within(READ_TIMEOUT) };
    reader
        .pinned(&wanted, |pin| async move {
            let view = pin.view().await?;
            let (evidence, document) =
                pin.get_document(view, Some(DocKey::of(id)), pin.gaps_wanted()).await?;
            // The same words whether it is sealed or unknown.
            let (Fetched { id, revisions, fields, .. }, text) = document.ok_or_else(|| {
                not_found("no document with this id is available; one shows once all three indexes hold it")
            })?;
            let stages = pin.stages(&evidence, &[]).await?;
            reader.note_answered(view.at);
            Ok(DocumentResponse {
                id,
                text,
                fields: stored_fields(fields),
                revisions,
                stages,
                session: Session(view.at),
            })
        })
        .await
}

fn held_document(index: Index, id: String, held: Held) -> HeldDocument {
    let Held { revision, deleted_revision, content, is_withheld } = held;
    let bare =
        HeldDocument { id, revision, deleted_revision, veiled: is_withheld, ..HeldDocument::default() };
    match content {
        None => bare,
        Some(Content::Keyword { text, fields }) => {
            HeldDocument { text: Some(text), fields: Some(stored_fields(fields)), ..bare }
        }
        Some(Content::Vectors(vectors)) if index == Index::Dense => {
            HeldDocument { vector: vectors.to_floats().pop(), ..bare }
        }
        Some(Content::Vectors(vectors)) => HeldDocument { tokens: Some(vectors.to_floats()), ..bare },
    }
}
