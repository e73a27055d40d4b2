//! Writes the batches, several at a time, and moves the bookmark behind them.

use std::{
    collections::{BTreeSet, HashSet, VecDeque},
    mem,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream::FuturesOrdered,
};
use indicatif::ProgressBar;
use serde::Serialize;
use tidemark_client::{
    Client, Loaded, Loader,
    api::{MadeBy, Op, OpKind, Session, Status, Wait, Withheld, WriteRequest},
};
use tidemark_core::{Commit, DocKey, Index, PerIndex};
use tokio::sync::{SetOnce, mpsc};

use crate::{
    Encode, Error, Input, Place, Survey,
    batch::{Batch, Batcher},
    blanks,
    bookmark::Bookmark,
    conflicts::{Compared, Conflicts, Uncovered, forget_redactions, replacing_nothing},
    error::excerpt,
    resume,
};

/// Each waits some tens of milliseconds for its commit to become readable. This also bounds the memory.
const BATCHES_IN_FLIGHT: usize = 8;
/// A redaction waits for no more lag than this in a vector index before it seals its texts.
const SHORT_LAG_MS: u64 = 1000;

pub struct Import {
    pub client: Client,
    pub status: Status,
    /// The newest commits from before any of the input was read.
    pub began_after: PerIndex<Commit>,
    pub input: Input,
    pub survey: Survey,
    /// For the filings that have text and lack vectors.
    pub encode: Option<Encode>,
    pub made_by: Option<MadeBy>,
    /// Where bookmarks are kept.
    pub bookmarks: Option<PathBuf>,
    /// Where imports note, for each cluster, the origins of text files, redactions, and the stamps of unfinished runs.
    pub history: Option<PathBuf>,
    /// How long one batch is retried.
    pub patience: Duration,
    /// Counts the input's bytes.
    pub progress: ProgressBar,
}

#[derive(Debug, Default, Serialize)]
pub struct Outcome {
    /// Filings that an earlier run had saved.
    pub resumed_after: u64,
    /// Whether it kept the stamps of an unfinished run.
    #[serde(skip)]
    pub has_earlier_stamps: bool,
    /// The puts that this run saved.
    pub written: PerIndex<u64>,
    /// Those among them that lost to a higher revision, a later put or a seal.
    pub superseded: PerIndex<u64>,
    /// Filings of which a put lost in that way, in this run or the earlier one.
    #[serde(skip)]
    pub not_taken: u64,
    /// The ids of those that lost to other content of their own revision.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub lost: BTreeSet<String>,
    /// Text files that replaced, by a higher revision, a filing that is not known to have come from them.
    #[serde(skip)]
    pub strangers: u64,
    /// The puts that are saved, but not shown until an admin settles them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub withheld: Vec<Withheld>,
    /// A search with this session sees all the rest.
    pub session: Session,
}

/// What became of one batch.
struct Saved {
    filings: u64,
    input_bytes: u64,
    /// For each write, with how many were puts.
    parts: Vec<(Index, u64, Loaded)>,
}

impl Import {
    /// Returns once every filing is readable.
    pub async fn run(self) -> Result<Outcome, Error> {
        let history = self
            .history
            .as_ref()
            .map(|all| all.join(blake3::hash(self.status.cluster.as_bytes()).to_hex().as_str()));
        let history = history.as_deref();
        let bookmark = &Bookmark::new(&self, history);
        let stamps = self.highest_stamps(bookmark);
        let loader = self.loader().with_stamps_up_to(stamps);
        if !self.input.redact && self.survey.whole_files == 0 {
            let uncovered = SetOnce::new_with(Some(HashSet::new()));
            return self.deliver(loader, bookmark, history, &Compared::default(), &uncovered).await;
        }
        let mut conflicts = Conflicts::new(&self.input, history, self.made_by.as_ref());
        let compared = conflicts.check_texts(&loader).await?;
        // Under lag the vectors are checked while the texts are written, and only the vectors wait for that.
        let mut lagging = None;
        if self.input.redact {
            let status = loader.status().await.map_err(|error| Error::Uncompared(error.into()))?;
            if status.indexes.dense.lag_ms.max(status.indexes.token.lag_ms) > SHORT_LAG_MS {
                lagging = Some(status);
            } else {
                let faults = conflicts.check_vectors(&loader, &status, Error::Uncompared).await?.faults;
                if !faults.is_empty() {
                    return Err(Error::Rejected(faults));
                }
                conflicts.save_vectors();
            }
        }
        conflicts.save_texts();
        let uncovered = SetOnce::new();
        let check = async {
            let mut found = Uncovered::default();
            if let Some(status) = &lagging {
                let loader = self.loader().with_stamps_up_to(stamps);
                found = conflicts.check_vectors(&loader, status, Error::VectorsUnchecked).await?;
                conflicts.save_vectors();
            }
            let _ = uncovered.set(found.ids);
            Ok(found.faults)
        };
        let (faults, outcome) =
            tokio::try_join!(check, self.deliver(loader, bookmark, history, &compared, &uncovered))?;
        if faults.is_empty() { Ok(outcome) } else { Err(Error::VectorsLeft(faults)) }
    }

    fn loader(&self) -> Loader {
        Loader::new(self.client.clone(), self.patience)
    }

    /// The first commits after the import first began. They beat all that was saved by then, and no later correction.
    fn highest_stamps(&self, bookmark: &Bookmark) -> PerIndex<Option<Commit>> {
        let earlier = bookmark.stamps();
        PerIndex::from_fn(|index| earlier[index].into_iter().chain([self.began_after[index].next()]).min())
    }

    /// No vectors are written until `uncovered` is known, and then none for its ids.
    async fn deliver(
        &self,
        loader: Loader,
        bookmark: &Bookmark,
        history: Option<&Path>,
        compared: &Compared,
        uncovered: &SetOnce<HashSet<String>>,
    ) -> Result<Outcome, Error> {
        let has_earlier_stamps = bookmark.stamps().values().any(Option::is_some);
        let bookmarked = bookmark.read().min(self.survey.filings - 1);
        let resumed = resume::find(&loader, &self.input, bookmarked, self.encode.is_some()).await?;
        let resumed_after = resumed.after;

        let is_fed = |&index: &Index| {
            self.survey.content[index] > 0 || (self.encode.is_some() && self.survey.encodable > 0)
        };
        let fed = Index::ALL.into_iter().filter(is_fed);
        if let Some(history) = history.filter(|_| !self.input.redact) {
            fed.clone().for_each(|index| forget_redactions(history, index));
        }
        join_all(fed.map(|index| loader.begin(index))).await;
        let loader = Arc::new(loader);
        let keep_stamps = || bookmark.keep_stamps(PerIndex::from_fn(|index| loader.stamp(index)));
        keep_stamps()?;
        let (sender, mut batches) = mpsc::channel(BATCHES_IN_FLIGHT);
        let (input, encode, progress) = (self.input.clone(), self.encode.clone(), self.progress.clone());
        let (hash, replaced) = (self.survey.hash, self.survey.replaced.clone());
        let reader = tokio::task::spawn_blocking(move || {
            let skipped = |bytes| {
                progress.inc(bytes);
                progress.reset_eta();
            };
            let send = |batch| sender.blocking_send(batch).is_ok();
            Batcher { input: &input, encode, replaced: &replaced, send: &send, skipped: &skipped }
                .run(resumed_after, hash)
        });

        let mut done = resumed_after;
        let mut outcome = Outcome {
            resumed_after,
            has_earlier_stamps,
            not_taken: resumed.not_taken,
            strangers: compared.strangers,
            ..Outcome::default()
        };
        let (mut in_flight, mut keys_in_flight) = (FuturesOrdered::new(), VecDeque::<HashSet<DocKey>>::new());
        let (mut next, mut has_more) = (None::<Batch>, true);
        while has_more || next.is_some() || !in_flight.is_empty() {
            // A batch may read what the cluster holds under its ids, and must then find the earlier batches' puts.
            let may_go = |batch: &mut Batch| {
                in_flight.len() < BATCHES_IN_FLIGHT
                    && keys_in_flight.iter().all(|keys| keys.is_disjoint(&batch.keys))
            };
            if let Some(mut batch) = next.take_if(may_go) {
                keys_in_flight.push_back(mem::take(&mut batch.keys));
                in_flight.push_back(self.save(&loader, compared, uncovered, batch));
            }
            tokio::select! {
                batch = batches.recv(), if has_more && next.is_none() => (has_more, next) = (batch.is_some(), batch),
                Some(saved) = in_flight.next() => {
                    if matches!(saved, Err(Error::Overtaken { .. })) {
                        // The texts of these may be saved already, and must get their vectors.
                        while in_flight.next().await.is_some() {}
                    }
                    let saved = saved?;
                    keys_in_flight.pop_front();
                    outcome.add(&saved);
                    done += saved.filings;
                    keep_stamps()?;
                    bookmark.write(done);
                    self.progress.inc(saved.input_bytes);
                    self.progress.set_message(format!("{done} of {} filings", self.survey.filings));
                }
            }
        }
        reader.await.expect("the reader does not panic")?;
        loader.finish().await.map_err(|error| Error::Unconfirmed(error.into()))?;
        bookmark.remove();
        Ok(outcome)
    }

    /// Text goes first where it was compared with the cluster: if another writer's won, so must its vectors.
    async fn save(
        &self,
        loader: &Arc<Loader>,
        compared: &Compared,
        uncovered: &SetOnce<HashSet<String>>,
        mut batch: Batch,
    ) -> Result<Saved, Error> {
        let [texts, dense, token] = Index::ALL.map(|index| mem::take(&mut batch.ops[index]));
        let from = &batch.from;
        let unread = |index, cause| Error::Unread { index, from: from.clone(), cause: Box::new(cause) };
        let read = async || {
            loader.read(Index::Keyword, &batch.compared).await.map_err(|cause| unread(Index::Keyword, cause))
        };
        let stop_at = |changed: &[String]| match changed.first() {
            Some(id) => Err(Error::Overtaken { id: excerpt(id), from: from.clone() }),
            None => Ok(()),
        };
        let save_vectors = async |lost: &[String]| {
            let vectors = [(Index::Dense, dense), (Index::Token, token)].into_iter();
            try_join_all(vectors.filter(|(_, ops)| !ops.is_empty()).map(async |(index, ops)| {
                let uncovered = uncovered.wait().await;
                let kept =
                    blanks::drop_needless(loader, index, ops, &batch.blanks[index], self.input.redact).await;
                let (mut ops, zeros) = kept.map_err(|cause| unread(index, cause))?;
                ops.retain(|op| !uncovered.contains(&op.id) && !lost.contains(&op.id));
                self.write(loader, index, ops, &zeros, from).await
            }))
            .await
        };
        let save_texts = async |texts| self.write(loader, Index::Keyword, texts, &HashSet::new(), from).await;
        let (mut parts, vectors) = if batch.compared.is_empty() {
            tokio::try_join!(save_texts(texts), save_vectors(&[]))?
        } else {
            let held = read().await?;
            stop_at(&compared.changed(&held))?;
            // A put that yields has no stamp, so even an older import's would undo it. It only claims its place.
            let new = replacing_nothing(held, &texts);
            let claims = texts.iter().filter(|op| new.contains(&op.id)).cloned().collect();
            self.write(loader, Index::Keyword, claims, &new, from).await?;
            let mut lost = if new.is_empty() { Vec::new() } else { compared.changed(&read().await?) };
            let parts = save_texts(texts.into_iter().filter(|op| !lost.contains(&op.id)).collect()).await?;
            lost.extend(compared.changed(&read().await?));
            let vectors = save_vectors(&lost).await?;
            stop_at(&lost)?;
            (parts, vectors)
        };
        parts.extend(vectors.into_iter().flatten());
        Ok(Saved { parts, filings: batch.filings, input_bytes: batch.input_bytes })
    }

    /// The puts of the ids in `yielding` replace none of their own revision, which another writer may have saved since
    /// the index was read.
    async fn write(
        &self,
        loader: &Arc<Loader>,
        index: Index,
        ops: Vec<Op>,
        yielding: &HashSet<String>,
        from: &Place,
    ) -> Result<Vec<(Index, u64, Loaded)>, Error> {
        let (yielding, plain): (Vec<_>, _) = ops.into_iter().partition(|op| yielding.contains(&op.id));
        let parts = [(true, yielding), (false, plain)].into_iter().filter(|(_, ops)| !ops.is_empty());
        let writes = parts.map(async |(only_if_newer, ops)| {
            let (loader, count) =
                (loader.clone(), ops.iter().filter(|op| op.op == OpKind::Put).count() as u64);
            let (wait, models) = (Some(Wait::Searchable), self.made_by.clone());
            let write = WriteRequest { wait, models, only_if_newer, ..ops.into() };
            // In a task of its own, so that several batches are turned into JSON at once.
            let loaded = tokio::spawn(async move { loader.load(index, write).await }).await;
            match loaded.expect("a write does not panic") {
                Ok(loaded) => Ok((index, count, loaded)),
                Err(cause) => Err(Error::Unsaved { index, from: from.clone(), cause: cause.into() }),
            }
        });
        try_join_all(writes).await
    }
}

impl Outcome {
    fn add(&mut self, saved: &Saved) {
        let mut not_taken = HashSet::new();
        for (index, written, loaded) in &saved.parts {
            self.written[*index] += written;
            self.superseded[*index] += loaded.superseded.len() as u64;
            self.session = self.session.merge(loaded.session);
            not_taken.extend(&loaded.superseded);
            self.lost.extend(loaded.lost.iter().cloned());
            self.withheld.extend_from_slice(&loaded.withheld);
        }
        self.not_taken += not_taken.len() as u64;
    }
}
