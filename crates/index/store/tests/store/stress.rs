//! Races: searches against seals, applies, merges and checkpoints, all on their own threads.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    thread,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{Commit, Index, PerIndex, View};
use tidemark_env::{Disk, File, MemoryDisk, Space};
use tidemark_requests::ReadError;
use tidemark_store::{Store, StoreConfig, Tier};

use crate::{
    history::{History, Op, compact, eager_config, open, put, restart},
    model::Model,
    queries::{Search, finds, read},
};

const DOCUMENTS: u32 = 120;
const COMMITS: u64 = 400;
/// Few enough that searches often lose their commit while they run.
const RETAINED_COMMITS: u64 = 3;

#[test]
fn searches_racing_all_upkeep_are_right_or_refused() {
    let random = &mut StdRng::seed_from_u64(5);
    let (mut history, mut model, reference) =
        (History::new(), Model::new(DOCUMENTS), open(&MemoryDisk::new(0)));
    for commit in 1..=COMMITS {
        history.now = history.now.plus_millis(250);
        for index in Index::ALL {
            let ops: Vec<Op> = (0..12)
                .map(|_| (random.random_range(0..DOCUMENTS), commit, random.random_bool(0.08)))
                .map(
                    |(document, revision, deletes)| {
                        if deletes { Op::Delete(document, revision) } else { put(document, revision) }
                    },
                )
                .collect();
            model.commit(index, history.commit(index, ops.clone()), &ops);
        }
    }
    history.feed(&reference);
    compact(&reference);
    for index in Index::ALL {
        for (record, _) in &mut history.commits[index] {
            record.floor = Commit(record.stamp.commit.0.saturating_sub(RETAINED_COMMITS));
        }
    }

    let disk = MemoryDisk::new(5);
    // With an empty sample, filtered searches read cards while those are replaced. The reference goes by links.
    let config = StoreConfig { sampled_one_in: usize::MAX, ..eager_config() };
    let store = Store::open(Arc::new(disk.clone()), config).unwrap();
    let (is_done, answered) = (AtomicBool::new(false), AtomicU32::new(0));
    let search_once = |random: &mut StdRng| {
        let at = store
            .applied()
            .map(|applied| Commit(applied.0.saturating_sub(random.random_range(0..=RETAINED_COMMITS))));
        let view = View { at, seals: store.sealed() };
        let search = Search {
            court: random.random_bool(0.5).then_some(1),
            candidates: 20,
            depth: 20,
            ..Search::default()
        };
        match search.try_run(&store, view) {
            Ok(gathered) => assert_eq!(gathered, search.run(&reference, view), "at {view:?}"),
            Err(refusal) => return assert!(matches!(refusal, ReadError::Expired { .. }), "{refusal}"),
        }
        answered.fetch_add(1, Relaxed);
    };
    thread::scope(|scope| {
        let (store, history, is_done, answered) = (&store, &history, &is_done, &answered);
        let repeat = |mut job: Box<dyn FnMut() + Send + '_>| {
            while !is_done.load(Relaxed) {
                job();
                thread::yield_now();
            }
        };
        let searchers = [0, 1].map(|seed| {
            let mut random = StdRng::seed_from_u64(seed);
            scope.spawn(move || repeat(Box::new(move || search_once(&mut random))))
        });
        let searchers = Arc::new(searchers);
        let appliers = Index::ALL.map(|index| {
            scope.spawn(move || repeat(Box::new(move || _ = store.maintain(index, Tier::Memory).unwrap())));
            for tier in [Tier::Disk, Tier::NewFiles] {
                scope.spawn(move || repeat(Box::new(move || _ = store.maintain(index, tier).unwrap())));
            }
            let seal_and_save = move || {
                let ahead = history.commits[index].iter().skip(store.sealed()[index].0 as usize).take(2);
                let limit = store.applied()[index].0 + 6;
                ahead
                    .filter(|commit| commit.0.stamp.commit.0 < limit)
                    .for_each(|commit| store.seal(index, &commit.0));
                if store.applied()[index].0 >= store.checkpointed()[index].0 + 7 {
                    store.checkpoint(index).unwrap();
                }
            };
            scope.spawn(move || repeat(Box::new(seal_and_save)));
            let searchers = searchers.clone();
            scope.spawn(move || {
                for (done, commit) in (0..).zip(history.commits[index].chunks(1)) {
                    // Keeps the searches in step on a machine of any speed.
                    while answered.load(Relaxed) < done
                        && !searchers.iter().any(|searcher| searcher.is_finished())
                    {
                        thread::yield_now();
                    }
                    store.apply(index, commit);
                }
            })
        });
        let outcomes = appliers.map(|applier| applier.join());
        is_done.store(true, Relaxed);
        outcomes.into_iter().for_each(Result::unwrap);
    });

    compact(&store);
    assert_eq!(store.progress().documents, model.held_documents(history.view()));
    model.check_search(&store, history.view(), &Search::default());
    model.check_documents(&restart(store, &disk), history.view());
}

type Hook = Box<dyn FnOnce() + Send>;

/// Runs a hook once, when a merge has written its file and has not yet published it. The second runs while a manifest is saved.
struct InterruptingDisk(MemoryDisk, Mutex<Option<Hook>>, Mutex<Option<Hook>>);

impl Disk for InterruptingDisk {
    fn map(&self, path: &str) -> io::Result<Bytes> {
        let hook = self.1.lock().take();
        hook.into_iter().for_each(|hook| hook());
        self.0.map(path)
    }

    fn watch(&self, path: &str) -> io::Result<Arc<tidemark_env::disk::Watch>> {
        self.0.watch(path)
    }

    fn foreign_writes(&self) -> u64 {
        self.0.foreign_writes()
    }

    fn foreign_uses(&self) -> u64 {
        self.0.foreign_uses()
    }

    fn page_ins(&self) -> Option<u64> {
        self.0.page_ins()
    }

    fn create(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.0.create(path)
    }

    fn open(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.0.open(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let hook = self.2.lock().take();
        hook.into_iter().for_each(|hook| hook());
        self.0.rename(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.0.remove(path)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.0.list(folder)
    }

    fn sync_dir(&self, folder: &str) -> io::Result<()> {
        self.0.sync_dir(folder)
    }

    fn space(&self) -> io::Result<Space> {
        self.0.space()
    }
}

#[test]
fn the_last_checkpoint_is_lent_while_the_next_hangs() {
    let disk = Arc::new(InterruptingDisk(MemoryDisk::new(1), Mutex::new(None), Mutex::new(None)));
    let store = Arc::new(Store::open(disk.clone(), eager_config()).unwrap());
    let mut history = History::new();
    let mut checkpoint = |document| {
        history.commit_to_all([put(document, 1)]);
        history.feed(&store);
        store.checkpoint(Index::Keyword).unwrap();
    };
    checkpoint(0);
    let (saved, lender) = (store.export().unwrap(), store.clone());
    *disk.2.lock() = Some(Box::new(move || {
        let (sender, lent) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(lender.export().unwrap()));
        assert!(
            lent.recv_timeout(std::time::Duration::from_secs(30)).expect("lending waits for the disk")
                == saved
        );
    }));
    checkpoint(1);
    assert!(disk.2.lock().is_none());
}

#[test]
fn a_delete_made_while_a_compaction_runs_is_not_lost() {
    for index in Index::ALL {
        let disk = Arc::new(InterruptingDisk(MemoryDisk::new(1), Mutex::new(None), Mutex::new(None)));
        let store = Arc::new(Store::open(disk.clone(), eager_config()).unwrap());
        let mut history = History::new();
        for document in 0..12 {
            history.commit_to_all([put(document, 1)]);
            history.feed(&store);
            store.checkpoint(index).unwrap();
        }
        history.commit(index, [Op::Delete(0, 1)]);
        history.expire();
        let history = Arc::new(history);
        *disk.1.lock() = Some(Box::new({
            let (history, store) = (history.clone(), store.clone());
            move || history.feed(&store)
        }));
        assert!(store.maintain(index, Tier::Disk).unwrap());
        assert_eq!(store.applied(), history.newest());

        let check = |store: &Store| {
            assert!(!finds(store, history.view(), 0) && finds(store, history.view(), 1));
            assert_eq!(read(store, history.view(), index, [0])[0].revision, None);
            assert_eq!(store.progress().documents, PerIndex::from_fn(|other| 12 - u64::from(other == index)));
        };
        check(&store);
        compact(&store);
        assert_eq!(store.layout(index).rows, 11);
        disk.0.crash();
        check(&open(&disk.0));
    }
}

#[test]
fn files_saved_during_a_large_merge_are_merged_beside_it() {
    let disk = Arc::new(InterruptingDisk(MemoryDisk::new(1), Mutex::new(None), Mutex::new(None)));
    let config = StoreConfig { large_merge_bytes: 30_000, ..eager_config() };
    let (store, history) =
        (Arc::new(Store::open(disk.clone(), config).unwrap()), Arc::new(Mutex::new(History::new())));
    let save = {
        let (store, history) = (store.clone(), history.clone());
        move |documents: std::ops::Range<_>| {
            for document in documents {
                history.lock().commit_to_all([put(document, 1)]);
                history.lock().feed(&store);
                store.checkpoint(Index::Keyword).unwrap();
            }
        }
    };
    save(0..30);
    assert!(!store.maintain(Index::Keyword, Tier::NewFiles).unwrap());
    *disk.1.lock() = Some(Box::new({
        let store = store.clone();
        move || {
            save(30..38);
            assert!(store.maintain(Index::Keyword, Tier::NewFiles).unwrap());
            assert_eq!(store.layout(Index::Keyword).segments, 31);
        }
    }));
    assert!(store.maintain(Index::Keyword, Tier::Disk).unwrap());

    Index::ALL.into_iter().for_each(|index| _ = store.checkpoint(index).unwrap());
    disk.0.crash();
    for store in [&*store, &open(&disk.0)] {
        assert_eq!((store.layout(Index::Keyword).segments, store.layout(Index::Keyword).rows), (2, 38));
        assert!([0, 29, 30, 37].into_iter().all(|document| finds(store, history.lock().view(), document)));
    }
}
