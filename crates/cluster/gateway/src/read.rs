//! Looking documents up by id, and listing those that an index lacks.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures::future::try_join_all;
use parking_lot::Mutex;
use tidemark_api::{
    ApiError, DocumentQuery, DocumentResponse, HeldDocument, MissingDocument, MissingQuery, MissingResponse,
    ReadRequest, ReadResponse, Session,
};
use tidemark_core::{
    Commit, Commits, DocKey, Index, PerIndex, Timestamp, View,
    limits::{MAX_ID_BYTES, MAX_READ_IDS},
};
use tidemark_wire::{
    Call,
    shard::{Content, Fetched, GapsWanted, GetDocument, Held, Missing, Prepare, Read},
};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, timeout_at},
};

use crate::{
    cluster::Cluster,
    error::{check_at_most, not_found, overloaded},
    search::{Cursors, stored_fields},
    shards::Pace,
    staleness::Evidence,
    view::{Failure, Pin, Wanted},
};

/// These calls take no `timeout_ms`, and may move many megabytes.
pub const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// The most content in one answer: sixteen of the largest documents.
const MAX_READ_BYTES: usize = 128 << 20;
/// The content of all the reads being gathered: three of the largest.
const MAX_GATHERED_BYTES: usize = 3 * MAX_READ_BYTES;
/// Calls for content that one partition has at once. Each takes about a millisecond for a usual filing.
const MAX_CONTENT_CALLS: usize = 8;
/// The hits that long pages fetch at once: 512 MiB, if each has the largest fields.
const MAX_FETCHED_HITS: usize = 8192;
/// A page of no more hits takes no turn. The limit on running searches bounds those.
const FEW_HITS: usize = 16;
const MISSING_PAGE: usize = 1000;

/// Bounds the memory that content takes on its way to an answer. A reply's size is unknown until a shard has
/// built it, so a rush for one large filing would otherwise fill every replica of its partition.
pub struct ContentRoom {
    calls: Vec<Semaphore>,
    gathered_bytes: Semaphore,
    fetched_hits: Semaphore,
}

impl ContentRoom {
    pub fn new(partitions: u16) -> Self {
        Self {
            calls: (0..partitions).map(|_| Semaphore::new(MAX_CONTENT_CALLS)).collect(),
            gathered_bytes: Semaphore::new(MAX_GATHERED_BYTES),
            fetched_hits: Semaphore::new(MAX_FETCHED_HITS),
        }
    }

    /// Waits until a page of this many hits may be fetched.
    pub async fn for_page(
        &self,
        hits: usize,
        deadline: Instant,
    ) -> Result<Option<SemaphorePermit<'_>>, ApiError> {
        if hits <= FEW_HITS {
            return Ok(None);
        }
        let room = timeout_at(deadline, self.fetched_hits.acquire_many(hits as u32)).await;
        Ok(room.map_err(|_| overloaded("too many long pages of hits are waiting"))?.ok())
    }
}

impl Cluster {
    pub async fn read(&self, index: Index, request: ReadRequest) -> Result<ReadResponse, ApiError> {
        check_at_most("`ids`", request.ids.len(), MAX_READ_IDS, "ids")?;
        for (place, id) in request.ids.iter().enumerate().filter(|(_, id)| id.len() > MAX_ID_BYTES) {
            check_at_most(&format!("`ids[{place}]`"), id.len(), MAX_ID_BYTES, "bytes")?;
        }
        let session = request.session.unwrap_or_default().0;
        // The other indexes' part of the session is passed on, but not waited for.
        let mut wanted =
            Wanted { max_staleness_ms: request.max_staleness_ms, ..Wanted::within(READ_TIMEOUT) };
        (wanted.session[index], wanted.at[index], wanted.seals) = (session[index], request.at, session);
        let keys: &Vec<_> = &request.ids.iter().map(|id| DocKey::of(id)).collect();

        let (stamp, held) = self
            .pinned(&wanted, |pin| async move {
                let view = pin.view().await?;
                let held = pin.read(index, Some(view.seals), keys).await?;
                let stamp = if pin.wanted.max_staleness_ms.is_some() {
                    let (evidence, _) = pin.get_document(view, None, pin.gaps_wanted()).await?;
                    pin.stages(&evidence, &[index]).await?;
                    evidence.stamps[index]
                } else {
                    let partition = keys.first().map_or(0, |key| key.partition(self.settings.partitions));
                    pin.ask(partition, Prepare { at: view.at, query: None, gaps: None }, Pace::Lookup)
                        .await?
                        .stamps[index]
                };
                Ok((stamp, held))
            })
            .await?;
        let documents = request.ids.into_iter().zip(held).map(|(id, held)| held_document(index, id, held));
        Ok(ReadResponse {
            commit: stamp.commit,
            commit_time: stamp.time,
            session: session_after(session, index, stamp.commit),
            documents: documents.collect(),
        })
    }

    pub async fn document(&self, id: &str, query: DocumentQuery) -> Result<DocumentResponse, ApiError> {
        check_at_most("the id", id.len(), MAX_ID_BYTES, "bytes")?;
        let wanted = Wanted { session: query.session.unwrap_or_default().0, ..Wanted::within(READ_TIMEOUT) };
        self.pinned(&wanted, |pin| async move {
            let view = pin.view().await?;
            let (evidence, document) =
                pin.get_document(view, Some(DocKey::of(id)), pin.gaps_wanted()).await?;
            // The same words whether it is sealed or unknown.
            let (Fetched { id, revisions, fields, .. }, text) = document.ok_or_else(|| {
                not_found("no document with this id is available; one shows once all three indexes hold it")
            })?;
            let stages = pin.stages(&evidence, &[]).await?;
            self.waves.note_answered(view.at);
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

    /// Each page is of the newest readable commits, so a long listing never expires.
    pub async fn missing(&self, index: Index, query: MissingQuery) -> Result<MissingResponse, ApiError> {
        let cursors = Cursors::new(self.id, &("missing", index));
        let after = query.cursor.map(|cursor| cursors.read::<(Timestamp, DocKey)>(&cursor)).transpose()?;
        let wanted = Wanted::within(READ_TIMEOUT);
        let pages = self.pinned(&wanted, |pin| async move {
            let (view, waiver) = (pin.view().await?, pin.gaps_wanted().waivers[index]);
            let call = Missing { view, index, waiver, after, limit: MISSING_PAGE as u32 + 1 };
            Ok((pin.ask_all(&call, Pace::Slow).await?, waiver.map(|waiver| waiver.through)))
        });
        let (pages, waived_through) = pages.await?;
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
        Ok(MissingResponse { documents: documents.collect(), waived_through, cursor })
    }
}

impl Pin<'_> {
    /// What one index holds of each key. With `seals`, the content too.
    pub async fn read(
        &self,
        index: Index,
        seals: Option<Commits>,
        keys: &[DocKey],
    ) -> Result<Vec<Held>, Failure> {
        let (bytes, charges) = (&AtomicUsize::new(0), &Mutex::new(Vec::new()));
        self.ask_by_key(keys.iter().copied(), |partition, keys| async move {
            let mut held = Vec::with_capacity(keys.len());
            // A large reply stops early.
            while held.len() < keys.len() {
                let call = Read { index, at: self.at[index], seals, keys: keys[held.len()..].to_vec() };
                let documents = self.ask_in_turn(partition, call, seals.is_some()).await?.documents;
                assert!(!documents.is_empty(), "a shard answers for at least one key");
                let added = documents.iter().flat_map(|held| &held.content).map(content_bytes).sum();
                if bytes.fetch_add(added, Relaxed) + added > MAX_READ_BYTES {
                    let message =
                        format!("these documents hold over {MAX_READ_BYTES} bytes; read fewer at a time");
                    return Err(ApiError::too_large(message).into());
                }
                let charge = self.cluster.content.gathered_bytes.try_acquire_many(added as u32);
                charges.lock().push(charge.map_err(|_| overloaded("too many large reads are running"))?);
                held.extend(documents);
            }
            Ok(held)
        })
        .await
    }

    /// A call that brings content first waits for a turn at its partition.
    async fn ask_in_turn<C: Call>(
        &self,
        partition: u16,
        call: C,
        brings_content: bool,
    ) -> Result<C::Reply, Failure> {
        let turn = self.cluster.content.calls[usize::from(partition)].acquire_many(brings_content.into());
        let _turn = timeout_at(self.wanted.deadline, turn)
            .await
            .map_err(|_| overloaded(format!("too many reads are waiting for partition {partition}")))?;
        self.ask(partition, call, Pace::Slow).await
    }

    /// What all partitions know of the view's staleness, and the document if `key` names an eligible one.
    pub async fn get_document(
        &self,
        view: View,
        key: Option<DocKey>,
        gaps: GapsWanted,
    ) -> Result<(Evidence, Option<(Fetched, String)>), Failure> {
        let partitions = self.partitions();
        let calls = (0..partitions).map(|partition| {
            let key = key.filter(|key| key.partition(partitions) == partition);
            self.ask_in_turn(partition, GetDocument { view, key, gaps }, key.is_some())
        });
        let replies = try_join_all(calls).await?;
        let mut evidence = Evidence::new(replies[0].stamps, view.seals, gaps.tolerated);
        evidence.left_out = Some(PerIndex::default());
        evidence.set_gaps(replies.iter().map(|reply| &reply.gaps));
        Ok((evidence, replies.into_iter().find_map(|reply| reply.document)))
    }
}

/// The session of a client that has also seen one commit of one index.
pub fn session_after(session: Commits, index: Index, commit: Commit) -> Session {
    Session(PerIndex::from_fn(|other| if other == index { commit } else { Commit::ZERO }).merge(session))
}

/// About the size of the content as JSON.
fn content_bytes(content: &Content) -> usize {
    match content {
        Content::Keyword { text, fields } => {
            // JSON writes these in six bytes each.
            let is_control = |byte: &u8| *byte < b' ' && !b"\x08\t\n\x0c\r".contains(byte);
            text.len() + 5 * text.bytes().filter(is_control).count() + fields.len()
        }
        Content::Vectors(vectors) => vectors.len() * vectors.dims() * 12,
    }
}

fn held_document(index: Index, id: String, held: Held) -> HeldDocument {
    let Held { revision, deleted_revision, content } = held;
    let bare = HeldDocument { id, revision, deleted_revision, ..HeldDocument::default() };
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
