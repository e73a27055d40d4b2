//! Bulk loading: parts of a size that the link takes, none of which can land after it was reported saved.
//!
//! A gateway that freezes with a request in hand may save it long after another gateway has. Of two puts with one
//! revision the later wins, so that copy would undo a correction made in between. Each attempt therefore names the
//! last commit that it may land in, and a part counts as saved only once the index has reached that commit for
//! every attempt that went unanswered.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tidemark_api::{
    ApiError, ErrorCode, HeldDocument, Op, ReadRequest, Session, Status, WriteRequest, WriteResponse,
};
use tidemark_core::{Commit, Index, PerIndex};
use tokio::time::Instant;

use crate::{Client, Error, deliver::Pauses, landing::FIRST_LAND_WITHIN};

/// Minutes, and so longer than any request is waited for.
const MOST_LAND_WITHIN: u64 = 6400;
/// For this long, a commit that was heard of stands for the newest.
const RECENT: Duration = Duration::from_millis(200);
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
    slow_turn: tokio::sync::Mutex<()>,
    on_widening: Box<dyn Fn(u64) + Send + Sync>,
}

struct Learned {
    /// Half of the smallest part that was refused as too large.
    most_bytes: usize,
    /// The size of a part, while the link is slow.
    slow_bytes: Option<usize>,
    land_within: u64,
    newest: PerIndex<Option<(Session, Instant)>>,
    /// The last commit that any request may land in.
    last: PerIndex<Option<Commit>>,
}

#[derive(Debug, Default)]
pub struct Loaded {
    pub session: Session,
    /// The ids of the puts that lost to a higher revision or a delete, if the writes waited to be searchable.
    pub superseded: Vec<String>,
}

impl Loader {
    pub fn new(client: Client, patience: Duration) -> Self {
        let learned = Learned {
            most_bytes: usize::MAX,
            slow_bytes: None,
            land_within: FIRST_LAND_WITHIN,
            newest: PerIndex::default(),
            last: PerIndex::default(),
        };
        Self {
            client,
            patience,
            learned: learned.into(),
            slow_turn: Default::default(),
            on_widening: Box::new(drop),
        }
    }

    /// Calls `note` with each larger `land_within`, before any request has it. A load that follows an unfinished
    /// one needs the last of these for [`Self::outwait_earlier_loads`].
    pub fn on_widening(self, note: impl Fn(u64) + Send + Sync + 'static) -> Self {
        Self { on_widening: Box::new(note), ..self }
    }

    /// Saves each id's ops in order, in as many batches as it takes. Neighbouring ops on one id stay in one batch.
    /// The write must have no watermark, since its first part would claim the rest.
    pub async fn load(&self, index: Index, mut write: WriteRequest) -> Result<Loaded, Error> {
        assert!(write.complete_through.is_none(), "a write with a watermark can't be split");
        if write.only_if_newer {
            // In a later batch, a put would yield to this load's own earlier one.
            write.ops.sort_by(|one, other| one.id.cmp(&other.id));
        }
        let (mut rest, mut loaded) = (VecDeque::from(std::mem::take(&mut write.ops)), Loaded::default());
        while !rest.is_empty() {
            let saved = self.save_part(index, &mut write, &mut rest).await?;
            loaded.session = loaded.session.merge(saved.session);
            loaded.superseded.extend(saved.superseded.unwrap_or_default());
        }
        Ok(loaded)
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

    /// A session that covers all that the index had saved a moment ago.
    async fn newest(&self, index: Index) -> Result<Session, Error> {
        let known = self.learned.lock().newest[index].filter(|(_, heard)| heard.elapsed() < RECENT);
        match known {
            Some((session, _)) => Ok(session),
            None => self.next_commit(index).await,
        }
    }

    /// Returns once the requests of a load that stopped before this call can't land. `widened` is the last figure
    /// that it gave to [`Self::on_widening`], if any.
    pub async fn outwait_earlier_loads(&self, index: Index, widened: Option<u64>) -> Result<(), Error> {
        let newest = self.next_commit(index).await?.0[index];
        let land_within = widened.unwrap_or(0).clamp(FIRST_LAND_WITHIN, MOST_LAND_WITHIN);
        self.reach(index, Commit(newest.0 + land_within)).await
    }

    /// Returns once no copy of this load's requests can land. A proxy may keep a copy even of one that was answered.
    pub async fn outwait_copies(&self, index: Index) -> Result<(), Error> {
        let Some(last) = self.learned.lock().last[index] else { return Ok(()) };
        self.reach(index, last).await
    }

    /// Empty writes make an idle index commit sooner.
    async fn reach(&self, index: Index, commit: Commit) -> Result<(), Error> {
        while self.next_commit(index).await?.0[index] < commit {}
        Ok(())
    }

    async fn next_commit(&self, index: Index) -> Result<Session, Error> {
        let session =
            self.client.deliver(index, &WriteRequest::default(), self.patience).await?.response.session;
        self.learned.lock().newest[index] = Some((session, Instant::now()));
        Ok(session)
    }

    /// Saves the first of `rest`, and takes them off it.
    async fn save_part(
        &self,
        index: Index,
        write: &mut WriteRequest,
        rest: &mut VecDeque<Op>,
    ) -> Result<WriteResponse, Error> {
        let (mut pauses, mut in_doubt_through) = (None, Commit::ZERO);
        loop {
            let is_slow = self.learned.lock().slow_bytes.is_some();
            let turn = if is_slow { Some(self.slow_turn.lock().await) } else { None };
            let (session, started) = (self.newest(index).await?, Instant::now());
            let pauses = pauses.get_or_insert_with(|| Pauses::until(started + self.patience));
            let (part_bytes, land_within) = self.learned.lock().terms();
            let bytes;
            (write.ops, bytes) = take_part(rest, part_bytes);
            (write.session, write.land_within) = (Some(session), Some(land_within));
            let last = Commit(session.0[index].0 + land_within);
            self.learned.lock().note_last(index, last);
            let outcome = self.client.deliver(index, write, Duration::ZERO).await;
            drop(turn);

            if outcome.as_ref().map_or_else(Error::outcome_unknown, |saved| saved.failed > 0) {
                in_doubt_through = in_doubt_through.max(last);
            }
            let error = match outcome {
                Ok(saved) => {
                    self.learned.lock().note_speed(bytes, started.elapsed());
                    if in_doubt_through > saved.response.commit {
                        self.reach(index, in_doubt_through).await?;
                    }
                    return Ok(saved.response);
                }
                Err(error) => error,
            };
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
                return Err(error);
            }
            if error.outcome_unknown() && self.newest(index).await?.0[index] > last {
                let learned = &mut self.learned.lock().land_within;
                let wider = (2 * land_within).min(MOST_LAND_WITHIN);
                if wider > *learned {
                    (self.on_widening)(wider);
                    *learned = wider;
                }
            }
        }
    }
}

impl Learned {
    fn note_last(&mut self, index: Index, last: Commit) {
        self.last[index] = self.last[index].max(Some(last));
    }

    /// The size of the next part, and the commits that it has to land in.
    fn terms(&self) -> (usize, u64) {
        (self.slow_bytes.map_or(self.most_bytes, |bytes| bytes.min(self.most_bytes)), self.land_within)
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
