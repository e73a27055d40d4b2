//! Runs a source, nine writers and some sessions as one task, and records what they send and receive.

mod audit;
mod erasures;
mod receipts;
mod routing;
mod session;
mod source;
mod writer;

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use futures::future::{join, join_all, join3};
use tidemark_api::{ReadRequest, Session};
use tidemark_core::{Commit, Commits, Index, PerIndex, Timestamp, TokenBits};
use tokio::time::{Instant, sleep, timeout};

use self::{
    receipts::Receipts,
    routing::{READERS, Routing},
    source::Delivery,
};
use crate::{
    Failure, Gateway,
    history::{Call, Corpus, Doc, Entry, Header, Moment, Read},
    random::Random,
};

const WRITERS_PER_INDEX: usize = 3;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub struct Options {
    pub corpus: Corpus,
    /// Whether the cluster holds nobody else's documents or writers. If so, BM25 statistics are worked out
    /// from the writes, and writers send watermarks and sometimes stall.
    pub alone: bool,
    /// How long the cluster promises to keep a replaced commit.
    pub retention: Duration,
    pub sessions: usize,
    /// The mean pause between one writer's or session's requests.
    pub pace: Duration,
    /// How long the cluster may take, once the load has stopped, to accept the last writes and the audit.
    pub patience: Duration,
}

impl Options {
    /// For an empty cluster with the default retention and token bits.
    pub fn new(seed: u64, dense_dims: usize, token_dims: usize) -> Self {
        let mut random = Random::new(&[seed]);
        let letters: String = (0..8).map(|_| char::from(b'a' + random.below(26) as u8)).collect();
        Self {
            corpus: Corpus {
                name: format!("check{letters}"),
                seed,
                dense_dims,
                token_dims,
                token_bits: TokenBits::default(),
            },
            alone: true,
            retention: Duration::from_secs(60),
            sessions: 8,
            pace: Duration::from_millis(80),
            patience: Duration::from_secs(120),
        }
    }

    pub fn header(&self, gateways: &[impl Gateway]) -> Header {
        let gateways = gateways.iter().map(Gateway::name).collect();
        Header { corpus: self.corpus.clone(), alone: self.alone, retention: self.retention, gateways }
    }
}

/// Loads the cluster until `stop`, reads back all that was written, and then deletes it.
pub async fn drive(
    gateways: &[impl Gateway],
    options: &Options,
    stop: impl Future<Output = ()>,
    mut record: impl FnMut(Entry),
) {
    assert!(!gateways.is_empty(), "the check needs a gateway");
    let run = &Run {
        gateways,
        options,
        sink: RefCell::new(&mut record),
        began: Instant::now(),
        last_moment: Cell::default(),
        give_up_at: Cell::default(),
        random: RefCell::new(Random::new(&[options.corpus.seed, 1])),
        routing: RefCell::new(Routing::new(gateways.len(), options.alone)),
        newest: Cell::default(),
        acknowledged_at: PerIndex::default(),
        watermarks_land_by: PerIndex::default(),
        cluster_time: Cell::default(),
        docs_made: Cell::default(),
        filings: RefCell::default(),
        backlogs: PerIndex::default(),
        receipts: PerIndex::default(),
    };
    let stopping = async {
        stop.await;
        run.give_up_at.set(Some(Instant::now() + options.patience));
        run.record(Entry::Stopped(run.now()));
    };
    let writers = Index::ALL.map(|index| join_all((0..WRITERS_PER_INDEX).map(move |n| run.writer(index, n))));
    let sessions = join_all((0..options.sessions).map(|number| run.session(number)));
    let load = join3(run.source(), join_all(writers), sessions);
    let work = async {
        join3(stopping, load, join_all(Index::ALL.map(|index| run.sweeper(index)))).await;
        let audited = run.audit().await;
        let (removed, deleted) = join(run.remove_writers(), run.delete_everything()).await;
        [audited, removed, deleted].into_iter().filter_map(Result::err).collect()
    };
    run.record(Entry::Finished(run.watch_erasures(work).await));
}

/// What the parts of the driver share. No borrow is held across an await.
struct Run<'a, G> {
    gateways: &'a [G],
    options: &'a Options,
    sink: RefCell<&'a mut dyn FnMut(Entry)>,
    began: Instant,
    last_moment: Cell<Moment>,
    /// Set when the load stops.
    give_up_at: Cell<Option<Instant>>,
    random: RefCell<Random>,
    routing: RefCell<Routing>,
    /// The newest commits that were acknowledged.
    newest: Cell<Commits>,
    /// When each index last acknowledged a batch.
    acknowledged_at: PerIndex<Cell<Option<Instant>>>,
    /// The last commit in which a watermark that got no answer may land.
    watermarks_land_by: PerIndex<Cell<Commit>>,
    /// The newest commit time. Watermarks are made of it, so that this machine's wall clock plays no part.
    cluster_time: Cell<Option<Timestamp>>,
    docs_made: Cell<u32>,
    /// The documents that the source is working on.
    filings: RefCell<Vec<Doc>>,
    backlogs: PerIndex<[RefCell<Vec<Delivery>>; WRITERS_PER_INDEX]>,
    receipts: PerIndex<RefCell<Receipts>>,
}

impl<G: Gateway> Run<'_, G> {
    fn now(&self) -> Moment {
        let now = Moment((self.began.elapsed().as_nanos() as u64).max(self.last_moment.get().0 + 1));
        self.last_moment.set(now);
        now
    }

    fn record(&self, entry: Entry) {
        self.sink.borrow_mut()(entry);
    }

    /// A generator of its own for one part of the driver.
    fn fork_random(&self) -> Random {
        Random::new(&[self.random.borrow_mut().seed()])
    }

    fn new_doc(&self) -> Doc {
        Doc(self.docs_made.replace(self.docs_made.get() + 1))
    }

    fn stopped(&self) -> bool {
        self.give_up_at.get().is_some()
    }

    fn out_of_patience(&self) -> bool {
        self.give_up_at.get().is_some_and(|limit| Instant::now() >= limit)
    }

    async fn pause(&self, random: &mut Random) {
        sleep(random.up_to(self.options.pace * 2)).await;
    }

    async fn call<T>(&self, lane: usize, send: impl AsyncFnOnce(&G) -> Result<T, Failure>) -> Call<T> {
        let (gateway, patience) = self.routing.borrow_mut().begin(lane, &mut self.random.borrow_mut());
        let sent = self.now();
        let outcome = timeout(patience, send(&self.gateways[gateway])).await;
        let outcome = outcome.unwrap_or_else(|_| Err(Failure::Unknown(format!("no answer in {patience:?}"))));
        self.routing.borrow_mut().end(gateway, lane, matches!(outcome, Err(Failure::Unknown(_))));
        Call { gateway, sent, received: self.now(), outcome }
    }

    /// Reads without recording.
    async fn ask_for(
        &self,
        index: Index,
        docs: &[Doc],
        at: Option<Commit>,
        session: Session,
        max_staleness_ms: Option<u64>,
    ) -> Read {
        self.ask_in(READERS, index, docs, at, session, max_staleness_ms).await
    }

    async fn ask_in(
        &self,
        lane: usize,
        index: Index,
        docs: &[Doc],
        at: Option<Commit>,
        session: Session,
        max_staleness_ms: Option<u64>,
    ) -> Read {
        let ids = docs.iter().map(|&doc| self.options.corpus.id(doc)).collect();
        let request = ReadRequest { ids, at, session: Some(session), max_staleness_ms };
        let call = self.call(lane, async |gateway| gateway.read(index, request).await).await;
        Read { index, docs: docs.into(), at, session, max_staleness_ms, call }
    }
}
