//! One partition of a workload with no network: loads it, then searches it at rest or under steady writes.
//!
//!     cargo bench -p tidemark-store --bench partition -- FOLDER --help
//!
//! A folder that is already loaded is reopened. Times are thread CPU, and leave out making the data.

mod cluster;
mod crowds;
mod dense;
mod options;
mod searches;
mod turnover;
mod walls;

use std::{
    collections::BTreeMap,
    num::NonZero,
    path::Path,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use clap::Parser;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rustix::{
    fs::{self, fadvise},
    mm::{self, madvise},
};
use tidemark_core::{
    Commit, CommitStamp, Index, PutStamp,
    record::{Changes, Delete, Put, Record},
};
use tidemark_env::Env;
use tidemark_store::{Store, StoreConfig, Tier};
use tidemark_vector::{Corpus as _, Directive, Settler, Trainer};
use tidemark_workload::{
    Block, Corpus, CorpusShape, EVENTS_PER_BLOCK, EventKind, Query, Version, document_id,
};

use self::options::Options;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LOAD_COMMIT_DOCUMENTS: u64 = 1000;
const COMMIT_PERIOD: Duration = Duration::from_millis(80);
const RETAINED_COMMITS: u64 = 60_000 / COMMIT_PERIOD.as_millis() as u64;
const CHECKPOINT_PERIOD: Duration = Duration::from_secs(5);
const CHECKPOINT_BYTES: u64 = 64 << 20;

static CORPUS: OnceLock<Corpus> = OnceLock::new();

struct Bench {
    env: Env,
    store: Store,
    corpus: &'static Corpus,
    options: Options,
    timings: Mutex<BTreeMap<String, Vec<Duration>>>,
}

impl Bench {
    fn open(options: Options, folder: &Path) -> Self {
        let Options { dense_dims, token_dims, dump, .. } = options;
        let shape = CorpusShape { dense_dims, token_dims, dump: dump.map(|end| (0, end)), ..options.corpus };
        let env = Env::real(folder).unwrap();
        let corpus = CORPUS.get_or_init(|| Corpus::open(shape, options.opinions.as_deref()).unwrap());
        let config = StoreConfig::new(options.slots(), corpus.shape().dense_dims, corpus.shape().token_dims);
        let config = StoreConfig {
            most_threads: options.opening_threads,
            large_merge_bytes: config.large_merge_bytes / options.haste,
            token_file_cap_bytes: config.token_file_cap_bytes / options.haste,
            ..config
        };
        Self {
            store: Store::open(env.disk(), config).unwrap(),
            env,
            corpus,
            options,
            timings: Mutex::default(),
        }
    }

    fn time<T>(&self, name: impl Into<String>, work: impl FnOnce() -> T) -> T {
        let started = self.env.thread_cpu_time();
        let result = work();
        self.note(name, self.env.thread_cpu_time() - started);
        result
    }

    fn note(&self, name: impl Into<String>, time: Duration) {
        self.timings.lock().entry(name.into()).or_default().push(time);
    }

    fn puts(&self, index: Index, versions: &[Version]) -> Vec<Put> {
        let (corpus, shape) = (&self.corpus, self.corpus.shape());
        let each = |encode: &dyn Fn(Version) -> Bytes| versions.iter().copied().map(encode).collect();
        let contents: Vec<Bytes> = match index {
            Index::Keyword if self.options.bare => {
                each(&|v| tidemark_keyword::encode("", &corpus.fields(v).json()))
            }
            Index::Token if self.options.bare => each(&|_| {
                tidemark_vector::encode_tokens(&vec![1.0; shape.token_dims], shape.token_dims).unwrap()
            }),
            Index::Keyword => each(&|v| tidemark_keyword::encode(&corpus.text(v), &corpus.fields(v).json())),
            Index::Token => {
                let bits = self.options.token_bits;
                each(&|v| {
                    tidemark_vector::encode_tokens_in(bits, &corpus.tokens(v), shape.token_dims).unwrap()
                })
            }
            Index::Dense => {
                let values: Vec<f32> = versions.iter().flat_map(|&version| corpus.vector(version)).collect();
                let codebooks: Vec<_> =
                    self.store.assignment().1.into_values().next_back().into_iter().collect();
                tidemark_vector::encode_dense(&values, shape.dense_dims, &codebooks).unwrap()
            }
        };
        let put = |(&Version { document, revision }, content)| Put {
            key: self.options.key(document),
            id: document_id(document),
            revision,
            stamp: PutStamp::after(Commit::ZERO),
            content,
        };
        versions.iter().zip(contents).map(put).collect()
    }

    fn commit(&self, index: Index, deletes: Vec<Delete>, changes: Changes) {
        let previous = self.store.sealed_stamp(index);
        let stamp = CommitStamp {
            commit: previous.commit.next(),
            time: self.env.now().max(previous.time),
            ..previous
        };
        let floor = Commit(stamp.commit.0.saturating_sub(RETAINED_COMMITS / self.options.haste));
        let commits = [(Record { stamp, deletes, floor, ..Record::default() }, changes)];
        self.time(format!("{index} seal"), || self.store.seal(index, &commits[0].0));
        self.time(format!("{index} apply"), || self.store.apply(index, &commits));
        self.time(format!("{index} merge in memory"), || {
            while self.store.maintain(index, Tier::Memory).unwrap() {}
        });
    }

    /// Runs each index's writes and one more job, with checkpoints and compaction beside them.
    fn with_upkeep(&self, write: impl Fn(Index) + Sync, job: impl FnOnce()) {
        let is_done = &AtomicBool::new(false);
        thread::scope(|scope| {
            for index in Index::ALL {
                scope.spawn(move || self.checkpoint(index, is_done));
                for tier in [Tier::Disk, Tier::NewFiles] {
                    let named = thread::Builder::new().name(format!("merge-{index}"));
                    named.spawn_scoped(scope, move || self.compact(index, tier, is_done)).unwrap();
                }
            }
            thread::scope(|writers| {
                let write = &write;
                Index::ALL.into_iter().for_each(|index| _ = writers.spawn(move || write(index)));
                job();
            });
            is_done.store(true, Relaxed);
        });
        Index::ALL.into_iter().for_each(|index| _ = self.store.checkpoint(index).unwrap());
    }

    fn checkpoint(&self, index: Index, is_done: &AtomicBool) {
        let mut last = Instant::now();
        while !is_done.load(Relaxed) {
            thread::sleep(Duration::from_millis(50));
            let period = CHECKPOINT_PERIOD / self.options.haste as u32;
            if last.elapsed() > period || self.store.unsaved_bytes(index) > CHECKPOINT_BYTES {
                last = Instant::now();
                self.time(format!("{index} checkpoint"), || self.store.checkpoint(index).unwrap());
            }
        }
    }

    fn compact(&self, index: Index, tier: Tier, is_done: &AtomicBool) {
        while !is_done.load(Relaxed) {
            if !self.time(format!("{index} merge on disk"), || self.store.maintain(index, tier).unwrap()) {
                thread::sleep(Duration::from_millis(500));
            }
        }
    }

    fn put_all(&self, index: Index) {
        let documents = self.corpus.shape().documents;
        let step =
            LOAD_COMMIT_DOCUMENTS * if self.options.cluster { self.options.partitions.into() } else { 1 };
        let is_own = |&document: &u64| self.options.slots().contains(self.options.key(document));
        for first in (0..documents).step_by(step as usize) {
            let versions: Vec<_> =
                (first..documents.min(first + step)).filter(is_own).map(Version::loaded).collect();
            self.commit(
                index,
                Vec::new(),
                Changes { puts: self.puts(index, &versions), ..Changes::default() },
            );
        }
    }

    fn load(&self, index: Index) {
        self.put_all(index);
        if index == Index::Dense {
            self.train();
        }
        self.end_retention(index);
    }

    /// Lets all commits so far expire, as a minute of commits would.
    fn end_retention(&self, index: Index) {
        (0..RETAINED_COMMITS).for_each(|_| self.commit(index, Vec::new(), Changes::default()));
    }

    /// Does all that the trainer and the settler have to do, and returns their directives.
    fn train(&self) -> Vec<Bytes> {
        let mut directives = Vec::new();
        let dims = self.corpus.shape().dense_dims;
        let (mut trainer, mut settler) = (Trainer::new(dims, 1), Settler::new(dims, 1));
        while let Some(directive) = (self.time("settler", || settler.step(&self.store, &|| false)))
            .or_else(|| self.time("trainer", || trainer.step(&self.store, Duration::ZERO, &|| false)))
        {
            if !matches!(directive, Directive::Move { .. } | Directive::Settle { .. }) {
                println!("{directive}");
            }
            let changes = Changes { directives: vec![directive.encode()], ..Changes::default() };
            directives.extend(changes.directives.clone());
            self.commit(Index::Dense, Vec::new(), changes);
        }
        directives
    }

    fn blocks_per_commit(&self) -> u64 {
        let writes_per_second = self.corpus.shape().documents * self.options.haste * 30_000 / 20_000_000;
        (writes_per_second * COMMIT_PERIOD.as_millis() as u64).div_ceil(1000 * EVENTS_PER_BLOCK)
    }

    fn churn(&self, index: Index, first_block: u64, started: Instant, duration: Duration) {
        for step in 0..duration.div_duration_f32(COMMIT_PERIOD) as u32 {
            thread::sleep((started + COMMIT_PERIOD * step).saturating_duration_since(Instant::now()));
            let blocks = (0..self.blocks_per_commit())
                .map(|block| Block(first_block + u64::from(step) * self.blocks_per_commit() + block));
            let (mut deletes, mut versions) = (Vec::new(), Vec::new());
            for event in blocks.flat_map(|block| block.events(self.corpus.shape(), false)) {
                match event.kind {
                    EventKind::Delete => deletes.push(Delete {
                        key: self.options.key(event.version.document),
                        revision: event.version.revision,
                    }),
                    _ => versions.push(event.version),
                }
            }
            self.commit(index, deletes, Changes { puts: self.puts(index, &versions), ..Changes::default() });
        }
    }

    fn evict(&self, folder: &Path, percent: u64) {
        const PIECE_BYTES: usize = 2 << 20;
        let random = &mut StdRng::seed_from_u64(1);
        for (path, bytes) in self.store.export().unwrap().iter().filter(|file| file.0.ends_with(".segment")) {
            let file = std::fs::File::open(folder.join(path)).unwrap();
            // SAFETY: the mapping is of a file, so its pages come back as they were.
            unsafe { madvise(bytes.as_ptr().cast_mut().cast(), bytes.len(), mm::Advice::LinuxDontNeed) }
                .unwrap();
            for start in
                (0..bytes.len()).step_by(PIECE_BYTES).filter(|_| random.random_range(0..100) < percent)
            {
                fadvise(&file, start as u64, NonZero::new(PIECE_BYTES as u64), fs::Advice::DontNeed).unwrap();
            }
        }
    }

    /// Prints the timings so far, with each one's share of `writes` writes to one index.
    fn report(&self, title: &str, writes: u64) {
        println!(
            "\n{title}\n{:40}{:>9}{:>11}{:>11}{:>11}{:>11}",
            "µs", "calls", "mean", "p99", "most", "a write"
        );
        for (name, mut times) in std::mem::take(&mut *self.timings.lock()) {
            times.sort_unstable();
            let micros = |time: Duration| time.as_secs_f64() * 1e6;
            let (calls, total) = (times.len(), micros(times.iter().sum()));
            let (p99, most) = (micros(times[calls * 99 / 100]), micros(times[calls - 1]));
            let share = if name.starts_with("search") {
                String::new()
            } else {
                format!("{:.2}", total / writes as f64)
            };
            println!("{name:40}{calls:9}{:11.1}{p99:11.0}{most:11.0}{share:>11}", total / calls as f64);
        }
        Index::ALL.into_iter().for_each(|index| println!("{index}: {:?}", self.store.layout(index)));
        println!("{:?}", self.store.cold_layout());
        let progress = self.store.progress();
        let per_document = |bytes| bytes / progress.documents.keyword.max(1);
        let memory = per_document(self.env.process_usage().anonymous_bytes);
        println!("bytes a document: {} on disk, {memory} in memory", per_document(progress.disk_bytes));
        println!("verified so far: {} MB", self.store.verified_bytes() / 1_000_000);
    }
}

/// Reads a page from the disk so many times a second, as a process does whose idle pages are evicted.
fn page_in_strays(folder: &Path, rate: f64, until: Instant) {
    let path = folder.join("stray");
    std::fs::write(&path, [1; 4096]).unwrap();
    let file = std::fs::File::open(&path).unwrap();
    file.sync_all().unwrap();
    while Instant::now() < until {
        fadvise(&file, 0, None, fs::Advice::DontNeed).unwrap();
        std::fs::read(&path).unwrap();
        thread::sleep(
            Duration::from_secs_f64(1.0 / rate).min(until.saturating_duration_since(Instant::now())),
        );
    }
}

/// What this process has written to files so far. Taking spare pages counts as a write and a read, so reads are left out.
fn written_bytes() -> i64 {
    let counts = std::fs::read_to_string("/proc/self/io").unwrap_or_default();
    let count = |name| counts.lines().find_map(|line| line.strip_prefix(name)?.parse().ok()).unwrap_or(0_i64);
    count("wchar: ") - count("rchar: ")
}

fn main() {
    let options = Options::parse_from(std::env::args().filter(|argument| argument != "--bench"));
    let Some(folder) = &options.folder.clone() else {
        return println!("name a folder to run this benchmark");
    };
    let Options { searchers, evicted, rate, .. } = options;
    let (documents, duration) = (options.corpus.documents, Duration::from_secs(options.seconds));

    if options.cluster {
        return cluster::run(&options, folder);
    }
    let started = Instant::now();
    let bench = Bench::open(options, folder);
    if bench.store.documents() == 0 {
        bench.age();
        bench.with_upkeep(|index| bench.load(index), || ());
        bench.report(&format!("Loaded and trained in {:.0?}", started.elapsed()), documents);
    } else {
        let opened = started.elapsed();
        bench.store.warm_up().unwrap();
        bench.report(&format!("Reopened in {opened:.1?}, and warm after {:.1?}", started.elapsed()), 1);
    }

    if bench.options.train {
        let train = |index| {
            if index == Index::Dense {
                bench.train();
                bench.end_retention(index);
            }
        };
        bench.with_upkeep(train, || ());
        bench.report("Trained", documents);
    }
    if bench.options.turnover > 0 {
        return bench.turn_over(bench.options.turnover);
    }
    if evicted > 0 {
        bench.store.maintain(Index::Dense, Tier::Disk).unwrap();
        bench.evict(folder, evicted);
    }
    if let Some(dumped) = bench.options.dump {
        return bench.search_crowds(dumped);
    }
    if bench.options.walls {
        return bench.search_behind_walls();
    }
    if bench.options.dense_only {
        return bench.search_dense();
    }
    if duration.is_zero() {
        return bench.search_at_rest();
    }

    // Follows on from an earlier run in the same folder.
    let loading_commits =
        documents.div_ceil(LOAD_COMMIT_DOCUMENTS) + RETAINED_COMMITS + bench.aging_commits();
    let first_block = (bench.store.applied().keyword.0 - loading_commits) * bench.blocks_per_commit();
    let written_before = written_bytes();
    let (bench, started) = (&bench, Instant::now());
    let search = move |seed| {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut due = Instant::now();
        while started.elapsed() < duration {
            let Some(query) = bench.queries([Query::draw_number(random)].into_iter()).next() else {
                continue;
            };
            // At a set rate, the time that a search waits for its thread counts.
            due = match rate {
                Some(rate) => {
                    due + Duration::from_secs_f64(searchers as f64 / rate * random.random_range(0.5..1.5))
                }
                None => Instant::now(),
            };
            thread::sleep(due.saturating_duration_since(Instant::now()));
            bench.search(&query);
            bench.note("search: wall time", due.elapsed());
            // The first seconds of a small memory go on learning what to keep in it.
            if started.elapsed().as_secs() < bench.options.settle {
                due = Instant::now();
                bench.timings.lock().retain(|name, _| !name.starts_with("search"));
            }
        }
    };
    bench.with_upkeep(
        |index| bench.churn(index, first_block, started, duration),
        || {
            thread::sleep(4 * COMMIT_PERIOD);
            thread::scope(|scope| {
                (0..searchers).for_each(|seed| _ = scope.spawn(move || search(seed)));
                bench.options.strays.inspect(|&rate| page_in_strays(folder, rate, started + duration));
            });
        },
    );
    let commits = duration.div_duration_f32(COMMIT_PERIOD) as u64;
    let writes = commits * bench.blocks_per_commit() * EVENTS_PER_BLOCK;
    bench.report(&format!("Searched under writes for {duration:?}"), writes);
    println!(
        "bytes written for a write to all three: {}",
        (written_bytes() - written_before) / writes as i64
    );
}
