//! Judges a history, entry by entry.
//!
//! Writes go into the [`model`]. An answer waits until every batch that could be in its commits is
//! accounted for, and is then compared with the model at those commits. Old commits are forgotten, so
//! memory grows only by a few numbers for each document.

mod answers;
mod batches;
mod commits;
mod erasures;
mod hits;
mod model;
mod ranking;
mod stages;
mod watermarks;

use std::{
    collections::{HashSet, VecDeque},
    time::Duration,
};

use tidemark_api::{ErrorCode, Session, WriteResponse};
use tidemark_core::{Commit, Commits, Index, PerIndex, Timestamp};

use self::{
    batches::OpenBatches,
    commits::CommitLog,
    erasures::{Doubt, Erasures, Excuse},
    model::{Landing, Model},
};
use crate::{
    Promise, Report,
    history::{Batch, Call, Doc, Entry, Header, Moment, SearchKind},
    report::Tally,
};

/// Commits are at least 20 ms apart, so this is over three minutes: longer than the driver holds a view.
const REMEMBERED_COMMITS: u64 = 10_000;
const FORGET_EVERY_ENTRIES: u64 = 10_000;
/// An answer is recorded at most one more call after it came.
const RECORDING_DELAY: Duration = Duration::from_secs(60);
/// Past this, the oldest waiting answer goes unjudged. It is minutes of load.
const MAX_WAITING: usize = 20_000;

/// A broken promise, and the evidence.
type Verdict = Result<(), (Promise, String)>;

macro_rules! require {
    ($holds:expr, $promise:ident, $($evidence:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            return Err(($crate::Promise::$promise, format!($($evidence)+)));
        }
    };
}
use require;

struct Waiting {
    entry: Entry,
    gateway: usize,
    sent: Moment,
    received: Moment,
    /// The commits that the model must know. Zero for an index that plays no part.
    at: Commits,
}

pub struct Oracle {
    header: Header,
    model: Model,
    open: PerIndex<OpenBatches>,
    commits: PerIndex<CommitLog>,
    waiting: VecDeque<Waiting>,
    horizon: Commits,
    /// Pairs of documents that have tied, in the order in which they came.
    ties: HashSet<(Doc, Doc)>,
    erasures: Erasures,
    entries: u64,
    tally: Tally,
}

impl Oracle {
    pub fn new(header: Header) -> Self {
        Self {
            tally: Tally::new(&header),
            header,
            model: Model::default(),
            open: PerIndex::default(),
            commits: PerIndex::default(),
            waiting: VecDeque::new(),
            horizon: Commits::default(),
            ties: HashSet::new(),
            erasures: Erasures::default(),
            entries: 0,
        }
    }

    pub fn feed(&mut self, entry: Entry) {
        self.tally.count(&entry);
        match entry {
            Entry::Sending(name, batch) => {
                self.model.sending(name, &batch);
                self.open[batch.index].sending(name, batch);
            }
            Entry::Wrote { batch, index, session, call } => {
                let verdict = self.wrote(batch, index, session, &call);
                self.tally.note(verdict, Some(call.gateway), call.sent);
            }
            Entry::Landed { batch, index, earliest, latest } => {
                self.open[index].blind_in(earliest..latest);
                let sent = self.open[index].close(batch);
                let verdict =
                    self.landed(sent.as_ref(), Landing { batch, earliest, latest, acknowledged: None });
                self.tally.note(verdict, None, batch);
            }
            Entry::Swept { index, asked, through } => self.open[index].swept(asked, through),
            Entry::Erasure(poll) => self.erasures.saw(poll),
            Entry::Stopped(_) | Entry::Finished(_) => {}
            answer => self.admit(answer),
        }
        self.judge_waiting(MAX_WAITING);
        self.entries += 1;
        if self.entries.is_multiple_of(FORGET_EVERY_ENTRIES) {
            self.forget();
        }
    }

    pub fn finish(mut self) -> Report {
        self.judge_waiting(0);
        for Doubt { broken, gateway, sent, excuses } in std::mem::take(&mut self.erasures.doubts) {
            match excuses.into_iter().any(|excuse| self.erasures.allows(excuse)) {
                true => self.tally.report.unjudged += 1,
                false => self.tally.note(Err(broken), Some(gateway), sent),
            }
        }
        self.tally.finish()
    }

    fn wrote(&mut self, name: Moment, index: Index, session: Session, call: &Call<WriteResponse>) -> Verdict {
        let saved = match &call.outcome {
            Ok(saved) => saved,
            Err(failure) if failure.may_be_saved() => {
                self.open[index].in_doubt(name, call.received);
                return Ok(());
            }
            Err(failure) => {
                let Some(batch) = self.open[index].close(name) else { return Ok(()) };
                self.model.refused(name, &batch);
                let invalid = failure.code() == Some(ErrorCode::InvalidRequest);
                require!(batch.spoiled || !invalid, Saved, "a valid {index} batch was rejected: {failure}");
                let needs_stamp = failure.code() == Some(ErrorCode::NeedsStamp);
                require!(
                    !needs_stamp || self.model.may_need_stamp(&batch),
                    Saved,
                    "a sound {index} batch was refused: {failure}"
                );
                let throttled = failure.code() == Some(ErrorCode::IndexLagging);
                let has_puts = batch.changes.iter().any(|change| !change.is_delete());
                require!(has_puts || !throttled, Sealed, "{index} deletes were throttled: {failure}");
                return Ok(());
            }
        };
        let commit = saved.commit;
        let acknowledged = Some((call.received, saved.commit_time));
        self.commits[index].saved(commit, name);
        let batch = self.open[index].close(name);
        self.landed(batch.as_ref(), Landing { batch: name, earliest: commit, latest: commit, acknowledged })?;
        self.saw(index, commit, saved.commit_time, call.received)?;
        for doc in batch.iter().flat_map(|batch| self.model.late_drafts(&self.header.corpus, batch, commit)) {
            let id = self.header.corpus.id(doc);
            let is_told = saved.lost.contains(&id) && saved.superseded.iter().flatten().any(|it| *it == id);
            require!(
                is_told || saved.unchecked.contains(&id) || self.open[index].may_change(doc),
                Saved,
                "a late draft of {id} lost in {index} commit {commit}, and its writer was not told"
            );
        }
        stages::session_returned(session, only(index, commit), saved.session)
    }

    fn landed(&mut self, batch: Option<&Batch>, landing: Landing) -> Verdict {
        let Some(batch) = batch else { return Ok(()) };
        self.model.landed(&self.header.corpus, batch, landing);
        let (index, commit) = (batch.index, landing.latest);
        require!(!batch.spoiled, Saved, "a batch with an invalid op was saved in {index} commit {commit}");
        require!(
            self.commits[index].existed_by(commit).is_none_or(|existed| existed > landing.batch),
            Saved,
            "a batch landed in {index} commit {commit}, which existed before the batch was sent"
        );
        Ok(())
    }

    fn saw(&mut self, index: Index, commit: Commit, time: Timestamp, received: Moment) -> Verdict {
        self.commits[index]
            .saw(commit, time, received)
            .map_err(|clash| (Promise::Saved, format!("{index} {clash}")))
    }

    /// Checks what needs no model, and queues the answer for the rest.
    fn admit(&mut self, entry: Entry) {
        fn span<T>(call: &Call<T>) -> (usize, Moment, Moment) {
            (call.gateway, call.sent, call.received)
        }
        let (at, (gateway, sent, received)) = match &entry {
            Entry::Search(search) => (self.search_envelope(search), span(&search.call)),
            Entry::Read(read) => (self.read_envelope(read), span(&read.call)),
            Entry::Document(document) => (self.document_envelope(document), span(&document.call)),
            Entry::Missing(_, call) => (Ok(call.outcome.is_ok().then(Commits::default)), span(call)),
            _ => return,
        };
        match at {
            Ok(at) => self.waiting.extend(at.map(|at| Waiting { entry, gateway, sent, received, at })),
            Err(broken) => {
                let excuses = Vec::from_iter(expired_hold(&entry).map(Excuse::EndedHold));
                self.erasures.doubts.push(Doubt { broken, gateway, sent, excuses });
            }
        }
    }

    /// Judges the answers that are ready, and gives up on the oldest until at most `keep` wait.
    fn judge_waiting(&mut self, keep: usize) {
        while let Some(&Waiting { at, received, .. }) = self.waiting.front() {
            let mut pinned = at.iter().filter(|(_, commit)| **commit > Commit::ZERO);
            let settled = at.iter().all(|(index, &commit)| self.open[index].settled(commit, received));
            if !settled && self.waiting.len() <= keep {
                return;
            }
            let known = settled
                && pinned.all(|(index, &at)| at >= self.horizon[index] && !self.open[index].is_blind_at(at));
            let Waiting { entry, gateway, sent, .. } = self.waiting.pop_front().expect("there is a front");
            match known.then(|| self.judge(&entry)).flatten() {
                Some(Ok(())) => self.tally.judged(&entry),
                Some(Err(broken)) => {
                    self.tally.judged(&entry);
                    let (excuses, broken) = match self.judge_despite_early_deletes(&entry) {
                        Ok(()) => (self.early_deletes(broken.0, at, received), broken),
                        Err(unexplained) => (Vec::new(), unexplained),
                    };
                    self.erasures.doubts.push(Doubt { broken, gateway, sent, excuses });
                }
                None => self.tally.report.unjudged += 1,
            }
        }
    }

    /// The deletes that could have broken this promise by landing early. None can make an answer show too much.
    fn early_deletes(&self, promise: Promise, at: Commits, received: Moment) -> Vec<Excuse> {
        if matches!(promise, Promise::Sealed | Promise::Intersection) {
            return Vec::new();
        }
        let excuse = |(index, &commit): (Index, &Commit)| {
            let sent = self.model.first_awaited_delete(index, commit)?;
            let existed = self.commits[index].existed_by(commit).unwrap_or(received);
            (commit > Commit::ZERO && sent < existed).then_some(Excuse::EarlyDelete { sent, existed })
        };
        at.iter().filter_map(excuse).collect()
    }

    /// None if the order of two batches in one commit, which no client can know, decides the answer.
    fn judge(&mut self, entry: &Entry) -> Option<Verdict> {
        Some(match entry {
            Entry::Search(search) => return self.judge_search(search, search.call.outcome.as_ref().ok()?),
            Entry::Read(read) => self.judge_read(read, read.call.outcome.as_ref().ok()?),
            Entry::Document(document) => self.judge_document(document),
            Entry::Missing(index, call) => self.judge_missing(*index, call),
            _ => Ok(()),
        })
    }

    fn forget(&mut self) {
        self.horizon = self.commits.map(|log| log.before_newest(REMEMBERED_COMMITS)).merge(self.horizon);
        // A repeated search is also judged as of its original, which came after its commits.
        let existed = Index::ALL.map(|index| self.commits[index].existed_by(self.horizon[index]));
        let oldest =
            existed.into_iter().flatten().chain(self.waiting.front().map(|waiting| waiting.sent)).min();
        let before = Moment(oldest.unwrap_or_default().0.saturating_sub(RECORDING_DELAY.as_nanos() as u64));
        self.model.forget(self.horizon, before);
        for index in Index::ALL {
            self.commits[index].forget(self.horizon[index]);
            self.open[index].forget(self.horizon[index]);
        }
        let current: HashSet<_> = self.model.current().map(|(doc, _)| doc).collect();
        self.ties.retain(|(first, second)| current.contains(first) && current.contains(second));
    }
}

/// The commits of a search under a hold that was told that they had expired.
fn expired_hold(entry: &Entry) -> Option<Commits> {
    let Entry::Search(search) = entry else { return None };
    let SearchKind::Repeat { original, held: true } = &search.kind else { return None };
    (search.call.outcome.as_ref().err()?.code() == Some(ErrorCode::ViewExpired)).then_some(original.at)
}

fn only(index: Index, commit: Commit) -> Commits {
    Commits::from_fn(|other| if other == index { commit } else { Commit::ZERO })
}
