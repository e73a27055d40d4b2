//! Writes the batches, several at a time, and moves the bookmark behind them.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet, VecDeque},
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
use tidemark_core::{Commit, DocKey, Index, Level, PerIndex};
use tokio::sync::{SetOnce, mpsc};

use crate::{
    Encode, Error, Input, StreamStamps, Survey,
    batch::{Batch, Batcher},
    blanks,
    bookmark::Bookmark,
    conflicts::{Compared, Conflicts, Uncovered, forget_redactions, replacing_nothing},
    error::excerpt,
    older_vectors::{SavedTexts, SentTexts},
    resume,
};

/// Each waits some tens of milliseconds for its texts to become readable, and as long for its vectors. This also bounds the memory.
const BATCHES_IN_FLIGHT: usize = 16;
/// A redaction waits for no more lag than this in a vector index before it seals its texts.
const SHORT_LAG_MS: u64 = 1000;

pub struct Import {
    pub client: Client,
    pub status: Status,
    /// The newest commits from before any of the input was read.
    pub began_after: PerIndex<Commit>,
    /// For a part of a stream, whose earlier parts may have put the same revisions.
    pub stream: Option<Arc<StreamStamps>>,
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
    /// Is told of each filing that loses or is withheld, at once: the import may never end, or end in an error.
    pub tell: fn(String),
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
        let names_texts = self.status.level >= Level::L8.number();
        let reader = tokio::task::spawn_blocking(move || {
            let skipped = |bytes| {
                progress.inc(bytes);
                progress.reset_eta();
            };
            let send = |batch| sender.blocking_send(batch).is_ok();
            Batcher {
                input: &input,
                encode,
                names_texts,
                replaced: &replaced,
                send: &send,
                skipped: &skipped,
            }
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
                    && keys_in_flight.iter().all(|keys| !batch.places.keys().any(|key| keys.contains(key)))
            };
            if let Some(batch) = next.take_if(may_go) {
                keys_in_flight.push_back(batch.places.keys().copied().collect());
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

    /// Text goes first: if another writer's won, so must its vectors.
    async fn save(
        &self,
        loader: &Arc<Loader>,
        compared: &Compared,
        uncovered: &SetOnce<HashSet<String>>,
        mut batch: Batch,
    ) -> Result<Saved, Error> {
        let [texts, dense, token] = Index::ALL.map(|index| mem::take(&mut batch.ops[index]));
        let (batch, from) = (&batch, &batch.from);
        let unread = |index, cause| Error::Unread { index, from: from.clone(), cause: Box::new(cause) };
        let read = async || {
            loader.read(Index::Keyword, &batch.compared).await.map_err(|cause| unread(Index::Keyword, cause))
        };
        let stop_at = |changed: &[String]| match changed.first() {
            Some(id) => Err(Error::Overtaken { id: excerpt(id), from: from.clone() }),
            None => Ok(()),
        };
        let sent_texts = SentTexts::of(&texts);
        let save_vectors = async |lost: &[String], saved: &[(Index, u64, Loaded)]| {
            let texts = &sent_texts.saved_by(saved.iter().map(|(.., loaded)| loaded));
            let vectors = [(Index::Dense, dense), (Index::Token, token)].into_iter();
            try_join_all(vectors.filter(|(_, ops)| !ops.is_empty()).map(async |(index, ops)| {
                let uncovered = uncovered.wait().await;
                let kept =
                    blanks::drop_needless(loader, index, ops, &batch.blanks[index], self.input.redact).await;
                let (mut ops, zeros) = kept.map_err(|cause| unread(index, cause))?;
                ops.retain(|op| !uncovered.contains(&op.id) && !lost.contains(&op.id));
                self.write(loader, index, ops, &zeros, Some(texts), batch).await
            }))
            .await
        };
        let save_texts =
            async |texts| self.write(loader, Index::Keyword, texts, &HashSet::new(), None, batch).await;
        let (mut parts, vectors) = if batch.compared.is_empty() {
            let parts = save_texts(texts).await?;
            let vectors = save_vectors(&lost_in(&parts), &parts).await?;
            (parts, vectors)
        } else {
            let held = read().await?;
            stop_at(&compared.changed(&held))?;
            // A put that yields has no stamp, so even an older import's would undo it. It only claims its place.
            let new = replacing_nothing(held, &texts);
            let claims = texts.iter().filter(|op| new.contains(&op.id)).cloned().collect();
            self.write(loader, Index::Keyword, claims, &new, None, batch).await?;
            let mut lost = if new.is_empty() { Vec::new() } else { compared.changed(&read().await?) };
            let parts = save_texts(texts.into_iter().filter(|op| !lost.contains(&op.id)).collect()).await?;
            lost.extend(compared.changed(&read().await?));
            let vectors = save_vectors(&[lost.clone(), lost_in(&parts)].concat(), &parts).await?;
            stop_at(&lost)?;
            (parts, vectors)
        };
        parts.extend(vectors.into_iter().flatten());
        Ok(Saved { parts, filings: batch.filings, input_bytes: batch.input_bytes })
    }

    /// The puts of the ids in `yielding` replace none of their own revision, which another writer may have saved since
    /// the index was read. Vectors come with the `texts` that their batch has saved.
    async fn write(
        &self,
        loader: &Arc<Loader>,
        index: Index,
        ops: Vec<Op>,
        yielding: &HashSet<String>,
        texts: Option<&SavedTexts<'_>>,
        batch: &Batch,
    ) -> Result<Vec<(Index, u64, Loaded)>, Error> {
        let version = |op: &Op| (DocKey::of(&op.id), op.revision);
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for op in ops {
            let only_if_newer = yielding.contains(&op.id);
            let stream = self.stream.as_ref().filter(|_| !only_if_newer);
            let raised = stream.and_then(|stream| stream.next(index, version(&op)));
            parts.entry((only_if_newer, raised)).or_default().push(op);
        }
        let writes = parts.into_iter().map(async |((only_if_newer, stamp), ops)| {
            let puts = Vec::from_iter(ops.iter().filter(|op| op.op == OpKind::Put).map(version));
            let (wait, models) = (Some(Wait::Searchable), self.made_by.clone());
            // The loader's stamp is the first commit after the import began. A raised one beats only the stream's own line.
            let began = loader.stamp(index).filter(|_| stamp.is_none() && !only_if_newer);
            let first_stamp = began.map(|next| Commit(next.0.saturating_sub(1).max(1)));
            let write = WriteRequest { wait, models, only_if_newer, stamp, first_stamp, ..ops.into() };
            let again =
                texts.filter(|it| first_stamp.is_some() && it.has_any()).map(|it| (it, write.clone()));
            // In a task of its own, so that several batches are turned into JSON at once.
            let own_loader = loader.clone();
            let loaded = tokio::spawn(async move {
                match stamp {
                    Some(_) => own_loader.load_as_stamped(index, write).await,
                    None => own_loader.load(index, write).await,
                }
            });
            let unsaved = |cause| Error::Unsaved { index, from: batch.from.clone(), cause: Box::new(cause) };
            let mut loaded = loaded.await.expect("a write does not panic").map_err(unsaved)?;
            if let Some((texts, write)) = again {
                texts.replace_older_vectors(loader, index, write, &mut loaded).await.map_err(unsaved)?;
            }
            if let Some(stream) = self.stream.as_ref().filter(|_| !only_if_newer) {
                let beaten: HashSet<_> = loaded.superseded.iter().map(|id| DocKey::of(id)).collect();
                let won = puts.iter().copied().filter(|(key, _)| !beaten.contains(key));
                stream.note_won(index, won, stamp.or(loader.stamp(index)).expect("it has loaded"));
            }
            self.name_losers(index, &loaded, batch);
            Ok((index, puts.len() as u64, loaded))
        });
        try_join_all(writes).await
    }

    fn name_losers(&self, index: Index, loaded: &Loaded, batch: &Batch) {
        let mut fates = BTreeMap::new();
        // A file that is imported again may have any number of these, and its report counts them.
        for id in loaded.superseded.iter().filter(|_| self.input.piped.is_some()) {
            fates.insert(
                id,
                format!("is not taken: that revision is sealed, or the {index} index has a higher one"),
            );
        }
        for id in &loaded.lost {
            fates.insert(
                id,
                format!("lost to another writer's put in the {index} index, and is not saved there"),
            );
        }
        for put in &loaded.withheld {
            fates.insert(&put.id, "is saved, but withheld until an admin decides".into());
        }
        for (id, fate) in fates {
            let place = batch.places.get(&DocKey::of(id)).and_then(|places| places[index].as_ref());
            let remark = place.unwrap_or(&batch.from).bad(format_args!("{id:?} {fate}"));
            self.progress.suspend(|| (self.tell)(remark.to_string()));
        }
    }
}

fn lost_in(parts: &[(Index, u64, Loaded)]) -> Vec<String> {
    parts.iter().flat_map(|(.., loaded)| loaded.lost.clone()).collect()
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
