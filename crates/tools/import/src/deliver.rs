//! Writes the batches, several at a time, and moves the bookmark behind them.

use std::{
    collections::{HashSet, VecDeque},
    mem,
    path::PathBuf,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, future::try_join_all, stream::FuturesOrdered};
use indicatif::ProgressBar;
use serde::Serialize;
use tidemark_client::{
    Client, Loader,
    api::{MadeBy, OpKind, Session, Wait, WriteRequest},
};
use tidemark_core::{DocKey, Index, PerIndex};
use tokio::sync::mpsc;

use crate::{
    Encode, Error, Input, Survey,
    batch::{Batch, Batcher},
    bookmark::Bookmark,
    conflicts::Conflicts,
    unfinished::Mark,
};

/// Each waits some tens of milliseconds for its commit to become readable. This also bounds the memory.
const BATCHES_IN_FLIGHT: usize = 8;

pub struct Import {
    pub client: Client,
    pub cluster: String,
    pub input: Input,
    pub survey: Survey,
    /// For the filings that have text and lack vectors.
    pub encode: Option<Encode>,
    pub made_by: Option<MadeBy>,
    /// Where bookmarks are kept.
    pub bookmarks: Option<PathBuf>,
    /// Where imports note, for each cluster, the origins of text files and whether they finished.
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
    /// The puts that this run saved.
    pub written: PerIndex<u64>,
    /// Those among them that lost to a higher revision or a delete.
    pub superseded: PerIndex<u64>,
    /// Text files that replaced, by a higher revision, a filing that is not known to have come from them.
    #[serde(skip)]
    pub strangers: u64,
    /// A search with this session sees them all.
    pub session: Session,
}

/// What became of one batch.
struct Saved {
    filings: u64,
    input_bytes: u64,
    /// For each index that had puts: how many, how many were superseded, and the session.
    parts: Vec<(Index, u64, u64, Session)>,
}

impl Import {
    /// Returns once every filing is readable.
    pub async fn run(self) -> Result<Outcome, Error> {
        let loader = Arc::new(Loader::new(self.client.clone(), self.patience));
        let history = self
            .history
            .as_ref()
            .map(|all| all.join(blake3::hash(self.cluster.as_bytes()).to_hex().as_str()));
        let marks = history.as_ref().map(|history| history.join("unfinished"));
        let abandoned = marks.as_deref().map(Mark::abandoned).unwrap_or_default();
        if !abandoned.is_empty() {
            try_join_all(Index::ALL.map(|index| loader.outwait_earlier_loads(index))).await?;
            abandoned.into_iter().for_each(Mark::remove);
        }
        let mut strangers = 0;
        if self.input.redact || self.survey.whole_files > 0 {
            let session = loader.newest(Index::Keyword).await?;
            let conflicts = Conflicts { client: &self.client, session, input: &self.input };
            strangers = conflicts.check(history.map(|history| history.join("origins"))).await?;
        }
        let mark = marks.as_deref().and_then(Mark::place);
        let bookmark = Bookmark::new(
            self.bookmarks.as_deref(),
            &self.cluster,
            self.survey.hash,
            self.encode.is_some(),
            self.input.redact,
        );
        let resumed_after = bookmark.read().min(self.survey.filings - 1);
        let (sender, mut batches) = mpsc::channel(BATCHES_IN_FLIGHT);
        let (input, encode, progress, hash) =
            (self.input.clone(), self.encode.clone(), self.progress.clone(), self.survey.hash);
        let reader = tokio::task::spawn_blocking(move || {
            let skipped = |bytes| {
                progress.inc(bytes);
                progress.reset_eta();
            };
            let send = |batch| sender.blocking_send(batch).is_ok();
            Batcher { input: &input, encode, send: &send, skipped: &skipped }.run(resumed_after, hash)
        });

        let (mut outcome, mut done) =
            (Outcome { resumed_after, strangers, ..Outcome::default() }, resumed_after);
        let (mut in_flight, mut keys_in_flight) = (FuturesOrdered::new(), VecDeque::<HashSet<DocKey>>::new());
        let (mut next, mut has_more) = (None::<Batch>, true);
        while has_more || next.is_some() || !in_flight.is_empty() {
            // Of two puts with one revision the later wins, so they must reach every index in the same order.
            let may_go = |batch: &mut Batch| {
                in_flight.len() < BATCHES_IN_FLIGHT
                    && keys_in_flight.iter().all(|keys| keys.is_disjoint(&batch.keys))
            };
            if let Some(mut batch) = next.take_if(may_go) {
                keys_in_flight.push_back(mem::take(&mut batch.keys));
                in_flight.push_back(self.save(&loader, batch));
            }
            tokio::select! {
                batch = batches.recv(), if has_more && next.is_none() => (has_more, next) = (batch.is_some(), batch),
                Some(saved) = in_flight.next() => {
                    let saved = saved?;
                    keys_in_flight.pop_front();
                    outcome.add(&saved);
                    done += saved.filings;
                    bookmark.write(done);
                    self.progress.inc(saved.input_bytes);
                    self.progress.set_message(format!("{done} of {} filings", self.survey.filings));
                }
            }
        }
        bookmark.remove();
        mark.into_iter().for_each(Mark::remove);
        reader.await.expect("the reader does not panic")?;
        Ok(outcome)
    }

    async fn save(&self, loader: &Arc<Loader>, mut batch: Batch) -> Result<Saved, Error> {
        let parts = Index::ALL.map(|index| (index, mem::take(&mut batch.ops[index])));
        let from = &batch.from;
        let writes = parts.into_iter().filter(|(_, ops)| !ops.is_empty()).map(async |(index, ops)| {
            let (loader, count) =
                (loader.clone(), ops.iter().filter(|op| op.op == OpKind::Put).count() as u64);
            let write =
                WriteRequest { wait: Some(Wait::Searchable), models: self.made_by.clone(), ..ops.into() };
            // In a task of its own, so that several batches are turned into JSON at once.
            let loaded = tokio::spawn(async move { loader.load(index, write).await }).await;
            match loaded.expect("a write does not panic") {
                Ok(loaded) => Ok((index, count, loaded.superseded, loaded.session)),
                Err(cause) => Err(Error::Unsaved { index, from: from.clone(), cause: cause.into() }),
            }
        });
        Ok(Saved {
            parts: try_join_all(writes).await?,
            filings: batch.filings,
            input_bytes: batch.input_bytes,
        })
    }
}

impl Outcome {
    fn add(&mut self, saved: &Saved) {
        for &(index, written, superseded, session) in &saved.parts {
            self.written[index] += written;
            self.superseded[index] += superseded;
            self.session = self.session.merge(session);
        }
    }
}
