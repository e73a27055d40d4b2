//! The end of a run: read everything back, then leave the cluster as it was found.

use std::time::Duration;

use tidemark_api::{ErrorCode, Op, Session, WriteRequest};
use tidemark_core::{Commit, Commits, Index, Revision, limits::MAX_REVISION};
use tokio::time::{Instant, sleep};

use super::{READERS, RETRY_PAUSE, Run, WRITERS_PER_INDEX};
use crate::{
    Failure, Gateway,
    history::{Doc, Entry, Query, SearchKind},
};

const DOCS_PER_CALL: usize = 500;
/// The clean-up gets this long even if the audit used up the patience.
const CLEAN_UP_PATIENCE: Duration = Duration::from_secs(10);

impl<G: Gateway> Run<'_, G> {
    /// Reads every document from every index, at or after the last acknowledged commits.
    pub(super) async fn audit(&self) -> Result<(), String> {
        let session = Session(self.newest.get());
        let mut reached = session.0;
        let step = "read back what was written";
        for index in Index::ALL {
            for docs in self.all_docs().chunks(DOCS_PER_CALL) {
                let read = async || {
                    let read = self.ask_for(index, docs, None, session, None).await;
                    let commit = read.call.outcome.as_ref().map(|answer| answer.commit).map_err(Clone::clone);
                    self.record(Entry::Read(read));
                    commit
                };
                reached[index] = reached[index].max(self.insist(step, Duration::ZERO, read).await?);
            }
        }
        let everything =
            Query { vector: Some(0), own_only: true, limit: 1000, candidates: 1000, ..Query::default() };
        let search = async || self.search(&everything, SearchKind::Newest, session, None, None).await.outcome;
        reached = reached.merge(self.insist("search", Duration::ZERO, search).await?.at());
        self.settle_doubts(reached).await?;
        match self
            .backlogs
            .iter()
            .find(|(_, writers)| writers.iter().any(|backlog| !backlog.borrow().is_empty()))
        {
            Some((index, _)) => Err(format!("the {index} index never took the last writes")),
            None => Ok(()),
        }
    }

    async fn settle_doubts(&self, through: Commits) -> Result<(), String> {
        for index in Index::ALL {
            let sweep = async || self.sweep(index, through[index]).await;
            self.insist("find the writes of unknown outcome", Duration::ZERO, sweep).await?;
        }
        Ok(())
    }

    /// Makes empty writes, which make an idle index commit sooner, until it has reached `commit`.
    async fn reach(&self, index: Index, commit: Commit) -> Result<(), String> {
        let mut reached = self.newest.get()[index];
        while reached < commit {
            let write = async |gateway: &G| gateway.write(index, WriteRequest::default()).await;
            let write = async || self.call(READERS, write).await.outcome;
            reached =
                self.insist("wait out its unanswered watermarks", CLEAN_UP_PATIENCE, write).await?.commit;
        }
        Ok(())
    }

    pub(super) async fn remove_writers(&self) -> Result<(), String> {
        for index in Index::ALL.into_iter().filter(|&index| self.has_watermarks(index)) {
            self.reach(index, self.watermarks_land_by[index].get()).await?;
            for name in (0..WRITERS_PER_INDEX).map(|number| self.writer_name(number)) {
                let remove = async || match self
                    .call(READERS, async |gateway| gateway.remove_writer(index, &name).await)
                    .await
                    .outcome
                {
                    Err(failure) if failure.code() == Some(ErrorCode::NotFound) => Ok(()),
                    outcome => outcome,
                };
                self.insist(&format!("remove the {index} writer {name}"), CLEAN_UP_PATIENCE, remove).await?;
            }
        }
        Ok(())
    }

    /// The deletes are for good, so a batch that lands even later changes nothing.
    pub(super) async fn delete_everything(&self) -> Result<(), String> {
        let all_docs = self.all_docs();
        let delete = |&doc| Op::delete(self.options.corpus.id(doc), Revision(MAX_REVISION));
        for index in Index::ALL {
            for docs in all_docs.chunks(DOCS_PER_CALL) {
                let write = async || {
                    let request = docs.iter().map(delete).collect::<Vec<_>>().into();
                    self.call(READERS, async |gateway| gateway.write(index, request).await).await.outcome
                };
                self.insist("delete its documents", CLEAN_UP_PATIENCE, write).await?;
            }
        }
        Ok(())
    }

    fn all_docs(&self) -> Vec<Doc> {
        (0..self.docs_made.get()).map(Doc).collect()
    }

    /// Repeats an attempt until it succeeds, or both the run's patience and `at_least` are used up.
    async fn insist<T>(
        &self,
        step: &str,
        at_least: Duration,
        attempt: impl AsyncFn() -> Result<T, Failure>,
    ) -> Result<T, String> {
        let began = Instant::now();
        loop {
            match attempt().await {
                Ok(answer) => return Ok(answer),
                Err(failure) if self.out_of_patience() && began.elapsed() >= at_least => {
                    return Err(format!("the check could not {step}: {failure}"));
                }
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
    }
}
