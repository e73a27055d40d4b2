//! A light load for long runs, whose check allows for what a forced recovery may lose.
//!
//! Each write puts a new filing into one index, or seals one. Whatever is lost, a read with a write's session shows
//! that write or is refused, and a read at an earlier answer's commit gives that answer or is refused.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidemark_api::{HeldDocument, Op, ReadRequest, ReadResponse, Session};
use tidemark_check::Gateway;
use tidemark_core::{Commit, Index, Revision};
use tidemark_wire::{Address, map::NodeState};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Client, Cluster, filings, run::RECOVERY_PATIENCE, trace, within};

/// Written together at the start, so that the shards have a file which lasts.
const FIRST_FILINGS: u64 = 200;
/// Every filing whose number is a multiple of this is sealed in time. The others never change.
const SEALED_ONE_IN: u64 = 4;
/// How many of the newest filings a read names.
const READ_SIZE: u64 = 60;
const MAX_IDS: usize = 500;

/// When a forced recovery excuses the loss of an acknowledged write.
#[derive(Default)]
pub(crate) struct Losses {
    from: Cell<Option<Instant>>,
    until: Cell<Option<Instant>>,
    /// No shard stops, so what one has shown is kept.
    spares_shards: Cell<bool>,
}

impl Losses {
    pub fn begin(&self, spares_shards: bool) {
        self.from.set(Some(Instant::now()));
        self.spares_shards.set(spares_shards);
    }

    pub fn end(&self) {
        self.until.set(Some(Instant::now()));
    }

    fn excuse(&self, write: &Saved) -> bool {
        self.from.get().is_some_and(|from| from <= write.acknowledged)
            && self.until.get().is_none_or(|until| write.sent < until)
            && !(self.spares_shards.get() && write.was_seen)
    }
}

#[derive(Clone, Debug)]
struct Saved {
    index: Index,
    number: u64,
    is_seal: bool,
    session: Session,
    sent: Instant,
    acknowledged: Instant,
    was_seen: bool,
}

impl Saved {
    fn shows_in(&self, document: &HeldDocument) -> bool {
        let is_sealed = document.deleted_revision.is_some();
        is_sealed || (!self.is_seal && document.revision.is_some())
    }
}

/// What an index held of some filings that never change.
#[derive(Clone)]
struct Answer {
    index: Index,
    commit: Commit,
    ids: Vec<String>,
    held: Vec<bool>,
}

struct Ledger<'a> {
    cluster: &'a Arc<Cluster>,
    losses: &'a Losses,
    random: RefCell<StdRng>,
    filings: Cell<u64>,
    saved: RefCell<Vec<Saved>>,
    answers: RefCell<Vec<Answer>>,
}

/// Runs for as long as `faults` does, and returns what went wrong and a digest of the answers.
pub(crate) async fn run(
    cluster: &Arc<Cluster>,
    seed: u64,
    losses: &Losses,
    faults: impl Future<Output = ()>,
) -> (Vec<String>, u64) {
    let ledger = Ledger {
        cluster,
        losses,
        random: RefCell::new(StdRng::seed_from_u64(!seed)),
        filings: Cell::new(FIRST_FILINGS),
        saved: RefCell::default(),
        answers: RefCell::default(),
    };
    let run = async {
        for index in Index::ALL {
            ledger.write(index, Vec::from_iter(0..FIRST_FILINGS), false).await?;
        }
        tokio::select! {
            biased;
            () = faults => {}
            outcome = async { futures::try_join!(ledger.keep_writing(), ledger.keep_writing(), ledger.keep_reading()) } => {
                outcome?;
            }
        }
        ledger.check_the_end().await
    };
    let failures = Vec::from_iter(run.await.err().map(|error| format!("{error:#}")));
    let answers = ledger.answers.take();
    let summary = Vec::from_iter(answers.iter().map(|answer| (answer.commit, &answer.held)));
    (failures, xxh3_64(format!("{summary:?}").as_bytes()))
}

fn held(response: &ReadResponse) -> Vec<bool> {
    response.documents.iter().map(|document| document.revision.is_some()).collect()
}

impl Ledger<'_> {
    fn pick<T: Clone>(&self, choices: &[T]) -> Option<T> {
        choices.choose(&mut self.random.borrow_mut()).cloned()
    }

    /// Half of the time, one of the last few.
    fn pick_place(&self, count: usize) -> Option<usize> {
        let mut random = self.random.borrow_mut();
        let first = if random.random() { count.saturating_sub(20) } else { 0 };
        (count > 0).then(|| random.random_range(first..count))
    }

    fn any_client(&self) -> Client {
        self.pick(&self.cluster.clients()).expect("a cluster has a gateway")
    }

    fn any_index(&self) -> Index {
        self.pick(&Index::ALL).expect("there is a choice")
    }

    async fn pause(&self) {
        let pause_ms = self.random.borrow_mut().random_range(1..500);
        sleep(Duration::from_millis(pause_ms)).await;
    }

    async fn read(&self, index: Index, request: ReadRequest) -> Result<ReadResponse> {
        self.any_client().read(index, request).await.map_err(|failure| anyhow!("{failure}"))
    }

    async fn write(&self, index: Index, numbers: Vec<u64>, is_seal: bool) -> Result<Session> {
        let op = |&number: &u64| match is_seal {
            true => Op::delete(filings::id(number), Revision(1)),
            false => filings::put(index, number, 1),
        };
        let (sent, ops) = (Instant::now(), Vec::from_iter(numbers.iter().map(op)));
        let response = self.any_client().write(index, ops.into()).await;
        let (session, acknowledged) =
            (response.map_err(|failure| anyhow!("{failure}"))?.session, Instant::now());
        tracing::trace!(target: "history", ?index, ?numbers, is_seal, ?session, "saved");
        let saved = |number| Saved { index, number, is_seal, session, sent, acknowledged, was_seen: false };
        self.saved.borrow_mut().extend(numbers.into_iter().map(saved));
        Ok(session)
    }

    async fn keep_writing(&self) -> Result<()> {
        loop {
            self.pause().await;
            let (number, index) = (self.filings.replace(self.filings.get() + 1), self.any_index());
            let _ = self.write(index, vec![number], false).await;
            if number.is_multiple_of(SEALED_ONE_IN) {
                self.pause().await;
                let _ = self.write(index, vec![number], true).await;
            }
        }
    }

    async fn keep_reading(&self) -> Result<()> {
        loop {
            self.pause().await;
            self.read_own_write().await?;
            let _ = self.note_answer(self.any_index(), self.filings.get().saturating_sub(READ_SIZE)).await;
            let place = self.pick_place(self.answers.borrow().len());
            if let Some(answer) = place.map(|place| self.answers.borrow()[place].clone()) {
                self.repeat(&answer).await?;
            }
        }
    }

    async fn read_own_write(&self) -> Result<()> {
        let place = self.pick_place(self.saved.borrow().len()).expect("the first filings are saved");
        let write = self.saved.borrow()[place].clone();
        let request = ReadRequest {
            ids: vec![filings::id(write.number)],
            session: Some(write.session),
            ..Default::default()
        };
        if let Ok(response) = self.read(write.index, request).await {
            ensure!(
                write.shows_in(&response.documents[0]),
                "its session does not show {write:?}: {response:?}"
            );
            self.saved.borrow_mut()[place].was_seen = true;
            trace::add("writes read with their sessions".into(), 1);
        }
        Ok(())
    }

    async fn note_answer(&self, index: Index, first: u64) -> Result<Answer> {
        let numbers = (first..self.filings.get()).filter(|number| !number.is_multiple_of(SEALED_ONE_IN));
        let ids = Vec::from_iter(numbers.take(MAX_IDS).map(filings::id));
        let response = self.read(index, ReadRequest { ids: ids.clone(), ..Default::default() }).await?;
        let answer = Answer { index, commit: response.commit, ids, held: held(&response) };
        self.answers.borrow_mut().push(answer.clone());
        Ok(answer)
    }

    /// Says whether the read was answered.
    async fn repeat(&self, Answer { index, commit, ids, held: before }: &Answer) -> Result<bool> {
        let request = ReadRequest { ids: ids.clone(), at: Some(*commit), ..Default::default() };
        let Ok(response) = self.read(*index, request).await else { return Ok(false) };
        let now = held(&response);
        let changed = Vec::from_iter((0..ids.len()).filter(|&at| before[at] != now[at]).map(|at| &ids[at]));
        ensure!(changed.is_empty(), "two reads of {index} commit {commit} differ in {changed:?}");
        trace::add("reads repeated".into(), 1);
        Ok(true)
    }

    /// Each replica must have every write that is not excused, and the same of the others.
    async fn check_the_end(&self) -> Result<()> {
        let mut session = Session::default();
        for index in Index::ALL {
            let last = async || self.write(index, vec![self.filings.get()], false).await;
            session = session.merge(within(RECOVERY_PATIENCE, last).await?);
        }
        let (map, running) = (self.cluster.map().await?, self.cluster.all());
        let ready = |partition| {
            let ready = map.replicas(partition).filter(|member| member.state == NodeState::Ready);
            Vec::from_iter(ready.map(|member| member.address.clone()).filter(|it| running.contains(it)))
        };
        let partitions: Vec<Vec<Address>> = (0..map.settings.partitions).map(ready).collect();
        let (network, clients, mut first) = (&self.cluster.bed.network, self.cluster.clients(), None);
        for turn in 0..partitions.iter().map(Vec::len).max().unwrap_or_default() {
            let others =
                partitions.iter().flat_map(|all| all.iter().filter(|it| **it != all[turn % all.len()]));
            let cuts =
                Vec::from_iter(others.flat_map(|shard| clients.iter().map(move |it| (&it.address, shard))));
            cuts.iter().for_each(|(from, to)| network.cut(from, to));
            let shown = self.read_all(session).await?;
            ensure!(
                *first.get_or_insert_with(|| shown.clone()) == shown,
                "the replicas have different writes"
            );
            cuts.iter().for_each(|(from, to)| network.mend(from, to));
        }
        let lost = first.iter().flatten().filter(|is_shown| !**is_shown).count();
        trace::add("writes lost in a forced recovery".into(), lost as u64);
        Ok(())
    }

    /// Which of the saved writes are shown.
    async fn read_all(&self, session: Session) -> Result<Vec<bool>> {
        let (saved, mut shown) = (self.saved.borrow().clone(), Vec::new());
        for index in Index::ALL {
            for writes in Vec::from_iter(saved.iter().filter(|write| write.index == index)).chunks(MAX_IDS) {
                let ids = writes.iter().map(|write| filings::id(write.number)).collect();
                let request = ReadRequest { ids, session: Some(session), ..Default::default() };
                let response =
                    within(RECOVERY_PATIENCE, async || self.read(index, request.clone()).await).await?;
                for (write, document) in writes.iter().zip(&response.documents) {
                    ensure!(write.shows_in(document) || self.losses.excuse(write), "{write:?} is lost");
                    shown.push(write.shows_in(document));
                }
            }
        }
        Ok(shown)
    }
}
