//! The keyword files of an earlier version are rebuilt from their text, and every view answers as in a new store.

use std::sync::Arc;

use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_core::{Index, Level, View};
use tidemark_env::{Disk, MemoryDisk};
use tidemark_requests::{Gathered, Migration};
use tidemark_store::{Store, StoreConfig, StoreError};

use crate::{aging::age_keyword_files, history::*, queries::*};

const DOCUMENTS: u32 = 60;

/// A store with several files, holds, edits and deletes, and a last file that has no row.
struct Aged {
    history: History,
    views: Vec<View>,
    disk: MemoryDisk,
    expected: Vec<Gathered>,
}

impl Aged {
    fn new(seed: u64) -> Self {
        let random = &mut StdRng::seed_from_u64(seed);
        let disk = MemoryDisk::new(seed);
        let (store, mut history, mut views) = (open(&disk), History::new(), Vec::new());
        for revision in 1..7 {
            let mut op = |document| match random.random_range(0..8) {
                0 if revision > 1 => Some(Op::Delete(document, revision - 1)),
                1..4 => Some(put(document, revision)),
                _ => None,
            };
            history.commit_to_all(Vec::from_iter((0..DOCUMENTS).filter_map(&mut op)));
            if revision % 2 == 1 {
                views.push(history.view());
                history.hold(history.newest());
            }
            if revision == 4 {
                history.expire();
            }
            history.feed(&store);
            if revision == 3 { compact(&store) } else { _ = store.checkpoint(Index::Keyword).unwrap() }
        }
        views.push(history.view());
        history.commit(Index::Keyword, [Op::Delete(0, 9)]);
        history.feed(&store);
        Index::ALL.into_iter().for_each(|index| _ = store.checkpoint(index).unwrap());
        views.push(history.view());
        views.extend(views.clone().into_iter().map(|view| View { seals: history.newest(), ..view }));
        assert!(store.layout(Index::Keyword).segments > 3);

        let expected = answers(&store, &views);
        assert!(expected.iter().filter(|it| !keys(&it.keyword).is_empty()).count() > expected.len() / 2);
        drop(store);
        age_keyword_files(&disk);
        Self { history, views, disk, expected }
    }

    fn assert_opens_whole(&self) {
        assert_eq!(answers(&open(&self.disk), &self.views), self.expected);
        let names = self.disk.list("store/keyword").unwrap();
        assert!(names.iter().all(|name| name.ends_with(".segment") || name == "manifest"), "{names:?}");
    }

    fn migrate(&self) -> (Result<(), StoreError>, Vec<Migration>) {
        let (disk, notes): (Arc<dyn Disk>, _) = (Arc::new(self.disk.clone()), Mutex::new(Vec::new()));
        (
            Store::migrate(&disk, &eager_config(), None, &|it| notes.lock().push(it)).map(drop),
            notes.into_inner(),
        )
    }
}

fn answers(store: &Store, views: &[View]) -> Vec<Gathered> {
    let searches = [("court appeal breach", None), ("court /3 appeal", None), ("lien writ", Some(1))];
    let searches = searches.map(|(text, court)| Search { text: text.into(), court, ..Search::default() });
    views.iter().flat_map(|&view| searches.iter().map(move |search| search.run(store, view))).collect()
}

#[test]
fn every_view_answers_as_in_a_new_store_and_later_commits_follow() {
    for seed in 0..10 {
        let mut aged = Aged::new(seed);
        aged.assert_opens_whole();

        // A row that dies takes its words out of the statistics.
        aged.history.commit_to_all((0..DOCUMENTS).step_by(2).map(|document| put(document, 10)));
        let [migrated, new] = [open(&aged.disk), open(&MemoryDisk::new(0))].map(|store| {
            aged.history.feed(&store);
            compact(&store);
            answers(&store, &[aged.history.view()])
        });
        assert_eq!(migrated, new);
    }
}

#[test]
fn it_may_lose_power_at_any_step() {
    // Without room in memory, the parts go to the disk.
    let steps = [u64::MAX, 0].map(|cache_room| {
        let aged = Aged::new(1);
        let image = aged.disk.snapshot();
        let mut points = Vec::new();
        for changes in 0.. {
            aged.disk.restore(&image);
            aged.disk.set_cache_room(cache_room);
            aged.disk.fail_after(changes);
            let (outcome, _) = aged.migrate();
            aged.disk.stop_failing();
            aged.disk.crash();
            points.extend(aged.migrate().1.first().map(|it| it.rows_left));
            aged.assert_opens_whole();
            if outcome.is_ok() {
                points.dedup();
                assert!(points.len() > 3, "it must go on from where it stopped: {points:?}");
                return changes;
            }
        }
        unreachable!()
    });
    assert!(steps[0] < steps[1], "{steps:?}");
}

#[test]
fn a_store_that_lost_power_on_its_way_to_new_words_opens_at_either_level() {
    let aged = Aged::new(1);
    aged.assert_opens_whole();
    let image = aged.disk.snapshot();
    let open_at = |level| Store::open(Arc::new(aged.disk.clone()), StoreConfig { level, ..eager_config() });
    for changes in 0.. {
        aged.disk.restore(&image);
        aged.disk.fail_after(changes);
        let has_ended = open_at(Level::REHEARSAL).is_ok();
        aged.disk.stop_failing();
        aged.disk.crash();
        let store = open_at(Level::NEWEST).unwrap();
        assert_eq!(store.level().apply(|| answers(&store, &aged.views)), aged.expected);
        if has_ended {
            return assert!(store.level() == Level::REHEARSAL && changes > 10);
        }
    }
}

#[test]
fn a_put_is_the_same_whatever_level_packed_it() {
    let pack = |level: Level, text| level.apply(|| tidemark_keyword::encode(text, "{}"));
    let (old, new) = (pack(Level::NEWEST, "writ"), pack(Level::REHEARSAL, "writ"));
    // Version 0.5.0 also put its number before the text.
    let released = [&[6], &old[1..7], &[6], &old[7..]].concat();
    assert!(
        old != new && tidemark_keyword::is_same(&old, &new) && tidemark_keyword::is_same(&old, &released)
    );
    assert!(!tidemark_keyword::is_same(&old, &pack(Level::NEWEST, "wit")));
}

#[test]
fn it_counts_down_the_rows_and_runs_only_once() {
    let aged = Aged::new(2);
    let (outcome, notes) = aged.migrate();
    outcome.unwrap();
    let rows = open(&aged.disk).layout(Index::Keyword).rows;
    assert!(notes.iter().all(|it| it.rows == rows) && notes.is_sorted_by(|a, b| a.rows_left > b.rows_left));
    assert_eq!([notes[0].rows_left, notes[notes.len() - 1].rows_left], [rows, 0]);
    assert_eq!(aged.migrate().1, []);
}

#[test]
fn it_says_how_much_disk_it_lacks_and_goes_on_once_there_is_room() {
    let aged = Aged::new(3);
    aged.disk.set_capacity(aged.disk.used_bytes() + 100);
    let (outcome, notes) = aged.migrate();
    assert!(matches!(outcome, Err(StoreError::Io { .. })));
    assert!(notes.last().unwrap().lacking_bytes > 0);
    aged.disk.set_capacity(1 << 20);
    aged.assert_opens_whole();
}

#[test]
fn the_room_that_it_asks_for_is_enough_for_every_file() {
    let (disk, mut history) = (MemoryDisk::new(0), History::new());
    let store = open(&disk);
    for documents in [0..1, 1..500] {
        history.commit_to_all(documents.map(|document| put(document, 1)));
        history.feed(&store);
        store.checkpoint(Index::Keyword).unwrap();
    }
    let views = vec![history.view()];
    let expected = answers(&store, &views);
    drop(store);
    age_keyword_files(&disk);
    let aged = Aged { history, views, disk, expected };
    let full = aged.disk.used_bytes();
    aged.disk.set_capacity(full);
    aged.disk.set_capacity(full + aged.migrate().1.last().unwrap().lacking_bytes);
    aged.migrate().0.unwrap();
}

#[test]
fn a_damaged_file_is_never_rebuilt_under_a_fresh_checksum() {
    let aged = Aged::new(4);
    let name =
        aged.disk.list("store/keyword").unwrap().into_iter().filter(|it| it.ends_with(".segment")).min();
    aged.disk.flip_bit(&format!("store/keyword/{}", name.unwrap()), 40).unwrap();
    let changes = aged.disk.changes();
    assert!(matches!(aged.migrate().0, Err(StoreError::Damaged { .. })));
    assert_eq!(aged.disk.changes(), changes);
}

#[test]
fn a_file_of_many_parts_keeps_each_row_with_its_key() {
    let disk = MemoryDisk::new(0);
    let (store, mut history) = (open(&disk), History::new());
    let long = |document: u32| {
        let filing = Filing::from_seed(document.into());
        let text =
            format!("{} own{document} {}", filing.text, "costs ".repeat(70_000 - 300 * document as usize));
        Op::Put(document, 1, Filing { text, ..filing })
    };
    history.commit_to_all((0..150).map(long));
    history.feed(&store);
    compact(&store);
    let mut aged =
        Aged { expected: answers(&store, &[history.view()]), views: vec![history.view()], history, disk };
    drop(store);
    age_keyword_files(&aged.disk);
    assert!(aged.migrate().1.len() > 3, "there is a note for each part");
    aged.assert_opens_whole();
    let (store, view) = (open(&aged.disk), aged.views.remove(0));
    for document in 0..150 {
        let search = Search { text: format!("\"own{document}\""), ..Search::default() };
        assert_eq!(keys(&search.run(&store, view).keyword), [key(document)]);
    }
}
