//! Bulk loading: parts of a size that the link takes.
//!
//! A loader is for content that was fixed before the loader was made, such as that of files. So it takes one stamp in each
//! index and keeps it, and even a load of hours undoes no correction that is made meanwhile. One stamp can't order two
//! calls, so they must not put the same id and revision.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use parking_lot::Mutex;
use tidemark_api::{
    ApiError, ErrorCode, HeldDocument, Op, ReadRequest, Session, Status, Withheld, WriteRequest,
    WriteResponse,
};
use tidemark_core::{Commit, Index, PerIndex};
use tokio::{sync::OnceCell, time::Instant};

use crate::{Client, Error, deliver::Pauses};

/// At least two minutes, and so longer than any request is waited for. It keeps a request of a load that was stopped from
/// adding its filings much later.
const LAND_WITHIN: u64 = 6400;
/// An attempt that fails after this long is put down to the link.
const SLOW_FAILURE: Duration = Duration::from_secs(5);
/// On a slow link, parts go one at a time, starting at this size.
const FIRST_SLOW_BYTES: usize = 256 << 10;
/// They are then sized to take this long.
const SLOW_PART_TIME: Duration = Duration::from_secs(2);
/// A link that takes this much in that time is not slow.
const FAST_BYTES: usize = 8 << 20;
/// Usually a few megabytes. A read that is too large is split.
const IDS_A_READ: usize = 200;

/// Shared by the tasks of one load, which learn about the link together.
pub struct Loader {
    client: Client,
    /// How long one part is retried.
    patience: Duration,
    learned: Mutex<Learned>,
    stamps: PerIndex<OnceCell<Commit>>,
    highest_stamps: PerIndex<Option<Commit>>,
    slow_turn: tokio::sync::Mutex<()>,
}

struct Learned {
    /// Half of the smallest part that was refused as too large.
    most_bytes: usize,
    /// The size of a part, while the link is slow.
    slow_bytes: Option<usize>,
    /// The newest commit of each index that this loader has written in, or 0.
    written: Session,
    /// The commits that no later request has named in its session. The newest does not stand for them, since the cluster
    /// may have lost one and then saved a part that was under way beside it.
    unvouched: PerIndex<BTreeSet<Commit>>,
}

#[derive(Debug, Default)]
pub struct Loaded {
    pub session: Session,
    /// That of the first part.
    pub first_commit: Option<Commit>,
    /// The ids of the puts that lost to a higher revision, a higher stamp or a seal, if the writes waited to be searchable.
    pub superseded: Vec<String>,
    /// Those of them that may still be wanted.
    pub lost: Vec<String>,
    pub withheld: Vec<Withheld>,
}

impl Loader {
    pub fn new(client: Client, patience: Duration) -> Self {
        let learned = Learned {
            most_bytes: usize::MAX,
            slow_bytes: None,
            written: Session::default(),
            unvouched: PerIndex::default(),
        };
        Self {
            client,
            patience,
            learned: learned.into(),
            stamps: PerIndex::default(),
            highest_stamps: PerIndex::default(),
            slow_turn: Default::default(),
        }
    }

    /// For content that was fixed before these commits were made, and so must lose to all that has been stamped since.
    pub fn with_stamps_up_to(self, highest_stamps: PerIndex<Option<Commit>>) -> Self {
        Self { highest_stamps, ..self }
    }

    /// The stamp in an index. Until that has been taken, the highest that it may be.
    pub fn stamp(&self, index: Index) -> Option<Commit> {
        self.stamps[index].get().copied().into_iter().chain(self.highest_stamps[index]).min()
    }

    /// Takes the stamp for an index now, and not with the first batch. If this fails, that batch tries again.
    pub async fn begin(&self, index: Index) {
        let take = async || {
            let saved = self.client.write(index, &WriteRequest::default()).await?;
            self.learned.lock().note_written(index, &saved);
            Ok::<_, Error>(saved.commit)
        };
        let _ = self.stamps[index].get_or_try_init(take).await;
    }

    /// Saves the ops in as many batches as it takes. They keep the write's own stamp, if it is below the loader's.
    /// The write must have no watermark, since its first part would claim the rest.
    pub async fn load(&self, index: Index, mut write: WriteRequest) -> Result<Loaded, Error> {
        let take = async || self.next_commit(index).await.map(|session| session.0[index]);
        self.stamps[index].get_or_try_init(take).await?;
        write.stamp = self.stamp(index).into_iter().chain(write.stamp).min();
        self.load_as_stamped(index, write).await
    }

    /// The same with the write's own stamp, even if that is above the loader's.
    pub async fn load_as_stamped(&self, index: Index, mut write: WriteRequest) -> Result<Loaded, Error> {
        assert!(write.complete_through.is_none(), "a write with a watermark can't be split");
        write.land_within = Some(LAND_WITHIN);
        // Parts share a stamp, so the ops of one id keep their order only within a part.
        write.ops.sort_by(|one, other| one.id.cmp(&other.id));
        let (mut rest, mut loaded) = (VecDeque::from(std::mem::take(&mut write.ops)), Loaded::default());
        while !rest.is_empty() {
            let saved = self.save_part(index, &mut write, &mut rest).await?;
            loaded.first_commit.get_or_insert(saved.commit);
            loaded.withheld.extend(saved.withheld);
            loaded.lost.extend(saved.lost);
            loaded.session = loaded.session.merge(saved.session);
            loaded.superseded.extend(saved.superseded.unwrap_or_default());
        }
        Ok(loaded)
    }

    /// Fails if the cluster has lost any part that it confirmed to this loader.
    pub async fn finish(&self) -> Result<(), Error> {
        for index in Index::ALL {
            let unvouched = self.learned.lock().unvouched[index].len();
            for _ in 0..unvouched {
                self.next_commit(index).await?;
            }
        }
        Ok(())
    }

    /// What the index holds of each id, with all that it had saved when this was called.
    pub async fn read(&self, index: Index, ids: &[String]) -> Result<Vec<HeldDocument>, Error> {
        if ids.is_empty() {
            return Ok(Vec::new());
        }
        let session = match self.next_commit(index).await {
            Err(error) if error.code() == Some(ErrorCode::Forbidden) => saved_in(&self.status().await?),
            session => session?,
        };
        self.read_with(index, ids, session, None).await
    }

    /// What the index held of each id at the time of `status`, or later if that commit has expired.
    pub async fn read_as_of(
        &self,
        index: Index,
        ids: &[String],
        status: &Status,
    ) -> Result<Vec<HeldDocument>, Error> {
        let session = saved_in(status);
        match self.read_with(index, ids, session, Some(session.0[index])).await {
            Err(error) if error.status() == Some(410) => self.read_with(index, ids, session, None).await,
            held => held,
        }
    }

    /// What the index held of each id just before this commit.
    pub async fn read_before(
        &self,
        index: Index,
        ids: &[String],
        commit: Commit,
    ) -> Result<Vec<HeldDocument>, Error> {
        self.read_with(index, ids, Session::default(), Some(Commit(commit.0.saturating_sub(1)))).await
    }

    /// A status that every index's leader has answered for, so that it has their newest commits. Any key may ask.
    pub async fn status(&self) -> Result<Status, Error> {
        let mut pauses = Pauses::until(Instant::now() + self.patience);
        loop {
            let error = match self.client.status().await {
                Ok(status) if status.indexes.values().all(|index| index.log.is_some()) => return Ok(status),
                Ok(_) => {
                    let error =
                        ApiError::new(ErrorCode::Unavailable, "an index has no leader; see /v1/status");
                    Error::Refused { status: 503, error, retry_after: None }
                }
                Err(error) if error.is_transient() => error,
                Err(error) => return Err(error),
            };
            if !pauses.wait(&error).await {
                return Err(error);
            }
        }
    }

    async fn read_with(
        &self,
        index: Index,
        ids: &[String],
        session: Session,
        at: Option<Commit>,
    ) -> Result<Vec<HeldDocument>, Error> {
        let (mut held, mut step, mut pauses, session) = (Vec::new(), IDS_A_READ, None, Some(session));
        while held.len() < ids.len() {
            let ids = ids[held.len()..].iter().take(step).cloned().collect();
            match self.client.read(index, &ReadRequest { ids, session, at, ..ReadRequest::default() }).await {
                Ok(response) => {
                    held.extend(response.documents);
                    pauses = None;
                }
                Err(error) if error.status() == Some(413) && step > 1 => step /= 2,
                Err(error) => {
                    let pauses = pauses.get_or_insert_with(|| Pauses::until(Instant::now() + self.patience));
                    if !error.is_transient() || !pauses.wait(&error).await {
                        return Err(error);
                    }
                }
            }
        }
        Ok(held)
    }

    /// A session that covers all that the index has saved.
    async fn next_commit(&self, index: Index) -> Result<Session, Error> {
        Ok(self.deliver(index, &mut WriteRequest::default(), self.patience).await?.session)
    }

    /// The write names an earlier commit as its session, so it fails if the cluster has lost that.
    async fn deliver(
        &self,
        index: Index,
        write: &mut WriteRequest,
        patience: Duration,
    ) -> Result<WriteResponse, Error> {
        let (mut session, newest) = (Session::default(), self.learned.lock().written.0[index]);
        let unvouched = self.learned.lock().unvouched[index].pop_first();
        session.0[index] = unvouched.unwrap_or(newest);
        write.session = Some(session).filter(|_| newest > Commit::ZERO);
        write.land_within =
            write.land_within.and(Some(LAND_WITHIN + newest.0.saturating_sub(session.0[index].0)));
        let outcome = self.client.deliver(index, write, patience).await;
        let mut learned = self.learned.lock();
        match &outcome {
            Ok(saved) => learned.note_written(index, &saved.response),
            Err(_) => learned.unvouched[index].extend(unvouched),
        }
        Ok(outcome?.response)
    }

    /// Saves the first of `rest`, and takes them off it.
    async fn save_part(
        &self,
        index: Index,
        write: &mut WriteRequest,
        rest: &mut VecDeque<Op>,
    ) -> Result<WriteResponse, Error> {
        let (mut pauses, mut unanswered) = (None, 0);
        loop {
            let is_slow = self.learned.lock().slow_bytes.is_some();
            let turn = if is_slow { Some(self.slow_turn.lock().await) } else { None };
            let started = Instant::now();
            let pauses = pauses.get_or_insert_with(|| Pauses::until(started + self.patience));
            let part_bytes = self.learned.lock().part_bytes();
            let bytes;
            (write.ops, bytes) = take_part(rest, part_bytes);
            let outcome = self.deliver(index, write, Duration::ZERO).await;
            drop(turn);

            let error = match outcome {
                Ok(saved) => {
                    self.learned.lock().note_speed(bytes, started.elapsed());
                    return Ok(saved);
                }
                Err(error) => error,
            };
            unanswered += u32::from(error.outcome_unknown());
            let can_split = write.ops.iter().any(|op| op.id != write.ops[0].id);
            write.ops.drain(..).rev().for_each(|op| rest.push_front(op));
            if error.status() == Some(413) && can_split {
                let most_bytes = &mut self.learned.lock().most_bytes;
                *most_bytes = (*most_bytes).min(bytes / 2);
                continue;
            } else if started.elapsed() >= SLOW_FAILURE {
                self.learned.lock().slow_bytes = Some(FIRST_SLOW_BYTES);
            }
            if !error.is_transient() || !pauses.wait(&error).await {
                return Err(error.after_unanswered(unanswered));
            }
            if error.outcome_unknown() {
                // The index may be past the part's last commit. The stamp stays as it is.
                self.next_commit(index).await.map_err(|error| error.after_unanswered(unanswered))?;
            }
        }
    }
}

impl Learned {
    fn note_written(&mut self, index: Index, saved: &WriteResponse) {
        self.written = self.written.merge(saved.session);
        self.unvouched[index].insert(saved.commit);
    }

    fn part_bytes(&self) -> usize {
        self.slow_bytes.map_or(self.most_bytes, |bytes| bytes.min(self.most_bytes))
    }

    fn note_speed(&mut self, bytes: usize, took: Duration) {
        // A small part's time is mostly the commit's, and says nothing about the link.
        if self.slow_bytes.is_some() && bytes >= FIRST_SLOW_BYTES / 4 {
            let in_time = bytes as f64 * SLOW_PART_TIME.div_duration_f64(took);
            self.slow_bytes =
                Some((in_time as usize).max(FIRST_SLOW_BYTES / 2)).filter(|&it| it < FAST_BYTES);
        }
    }
}

fn saved_in(status: &Status) -> Session {
    Session(status.indexes.map(|index| index.saved_commit))
}

/// The first ops, up to about `most_bytes` of JSON but at least those of one id. Also their size.
fn take_part(rest: &mut VecDeque<Op>, most_bytes: usize) -> (Vec<Op>, usize) {
    let (mut part, mut bytes) = (Vec::<Op>::new(), 0);
    while let Some(op) = rest.pop_front_if(|op| {
        part.last().is_none_or(|last| last.id == op.id || bytes + json_bytes(op) <= most_bytes)
    }) {
        bytes += json_bytes(&op);
        part.push(op);
    }
    (part, bytes)
}

fn json_bytes(op: &Op) -> usize {
    const KEYS_BYTES: usize = 64;
    let text = op.text.as_ref().map_or(0, String::len) + op.fields.as_ref().map_or(0, |it| it.json().len());
    let floats =
        op.vector.as_ref().map_or(0, |it| it.0.len()) + op.tokens.as_ref().map_or(0, |it| it.values.len());
    // Vectors go as base64.
    KEYS_BYTES + op.id.len() + text + floats * size_of::<f32>() * 4 / 3
}
