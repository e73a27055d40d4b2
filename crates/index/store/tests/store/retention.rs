//! What compaction keeps, what it frees, and what happens to a search whose commit expires under it.

use std::sync::Arc;

use tidemark_core::{Index, SlotRange, View};
use tidemark_env::MemoryDisk;
use tidemark_requests::{HoldCosts, ReadError};
use tidemark_store::{Store, StoreConfig, Tier};

use crate::{
    history::{History, Op, compact, eager_config, key, open, put, restart},
    queries::{Search, finds},
    scenarios::loaded,
};

fn rewrite(history: &mut History, store: &Store, documents: u32, revision: u64) {
    history.commit_to_all((0..documents).map(|document| put(document, revision)));
    history.expire();
    history.feed(store);
    compact(store);
}

fn rows(store: &Store) -> [u64; 3] {
    Index::ALL.map(|index| store.layout(index).rows)
}

#[test]
fn a_hold_keeps_exactly_its_own_rows_through_rewrites_and_restarts() {
    let (mut history, disk, mut store) = loaded(200);
    let held = history.view();
    let cited = Search::default().run(&store, held);
    history.hold(held.at);
    for revision in 2..6 {
        rewrite(&mut history, &store, 200, revision);
        store = restart(store, &disk);
        assert_eq!(Search::default().run(&store, View { seals: history.newest(), ..held }), cited);
        assert_eq!(rows(&store), [400; 3]);
    }

    compact(&store);
    let costs = store.hold_costs(&HoldCosts { holds: vec![history.newest(), held.at] }, &|| false).unwrap();
    let progress = store.progress();
    assert_eq!(costs, [0, progress.held_bytes]);
    assert!(
        (progress.disk_bytes / 3..progress.disk_bytes * 2 / 3).contains(&costs[1]),
        "{costs:?} of {progress:?}"
    );

    history.held = Default::default();
    history.commit_to_all([]);
    history.feed(&store);
    compact(&store);
    assert_eq!((rows(&store), store.progress().held_bytes), ([200; 3], 0));
    assert!(matches!(Search::default().try_run(&store, held), Err(ReadError::Expired { .. })));
}

#[test]
fn a_cursor_on_a_hold_keeps_the_seals_of_its_first_page() {
    let (mut history, disk, store) = loaded(1);
    history.commit_to_all([put(0, 5)]);
    let at = history.newest();
    history.hold(at);
    let pages = [2, 5, 9].map(|revision| {
        history.commit(Index::Dense, [Op::Delete(0, revision)]);
        View { at, seals: history.newest() }
    });
    rewrite(&mut history, &store, 1, 20);
    let store = restart(store, &disk);
    assert_eq!(pages.map(|view| finds(&store, view, 0)), [true, false, false]);
}

#[test]
fn a_search_whose_commit_expires_while_it_runs_is_refused() {
    for stage in Index::ALL {
        let (mut history, _, store) = loaded(100);
        let (search, view) = (Search::default(), history.view());
        let request = search.request(view, search.statistics(&store, view).unwrap());
        let outcome = store.gather(&request, &|| false, &mut |ended| {
            if ended == stage {
                rewrite(&mut history, &store, 100, 2);
            }
        });
        assert!(matches!(outcome, Err(ReadError::Expired { .. })), "{outcome:?}");
    }
}

#[test]
fn a_search_is_undisturbed_by_the_removal_of_its_files() {
    let (mut history, disk, store) = loaded(100);
    compact(&store);
    let (search, view) = (Search::default(), history.view());
    let (expected, files) = (search.run(&store, view), store.export().unwrap());
    history.hold(view.at);
    let request = search.request(view, search.statistics(&store, view).unwrap());
    let outcome = store.gather(&request, &|| false, &mut |_| {
        let revision = history.newest().token.0 * 9;
        (0..4).for_each(|step| rewrite(&mut history, &store, 100 - step, revision + u64::from(step)));
        history.commit_to_all((0..1000).map(|document| put(document + 1000, revision)));
    });
    assert_eq!(outcome, Ok(expected));
    assert!(files.iter().any(|(path, _)| tidemark_env::Disk::open(&disk, path).is_err()));
}

#[test]
fn a_lent_file_is_not_rewritten_until_it_has_been_copied() {
    let (mut history, disk, store) = loaded(100);
    compact(&store);
    let mut files = store.export_for(SlotRange::ALL).unwrap();
    for revision in 2..6 {
        rewrite(&mut history, &store, 100, revision);
    }
    assert_eq!(rows(&store), [200; 3]);
    let mut segments = files.iter().filter(|file| file.path.ends_with(".segment"));
    assert!(segments.all(|file| tidemark_env::Disk::open(&disk, &file.path).is_ok()));
    files.retain(|file| !file.path.contains("dense"));
    compact(&store);
    assert_eq!(rows(&store), [200, 100, 200]);
}

#[test]
fn disk_use_levels_off_under_steady_rewriting() {
    let (mut history, disk) = (History::new(), MemoryDisk::new(1));
    let config = StoreConfig { min_file_cap_bytes: 1, max_garbage_percent: 15, ..eager_config() };
    let store = Store::open(Arc::new(disk.clone()), config).unwrap();
    for first in (0..6000).step_by(200) {
        history.commit_to_all((first..first + 200).map(|document| put(document, 1)));
        history.feed(&store);
        compact(&store);
    }
    // Merges that could not finish in this much room would fail the test.
    let live_bytes = disk.used_bytes();
    disk.set_capacity(live_bytes * 17 / 10);
    for round in 0..150_u32 {
        history.floor = history.newest();
        let document =
            |step: u32| u32::from_le_bytes(*key(round * 200 + step).0.first_chunk().unwrap()) % 6000;
        history.commit_to_all((0..200).map(|step| put(document(step), u64::from(round) + 2)));
        history.feed(&store);
        compact(&store);
        assert!(disk.used_bytes() < live_bytes * 14 / 10, "round {round}");
        assert!(Index::ALL.into_iter().all(|index| store.layout(index).segments <= 16), "round {round}");
    }
}

#[test]
fn segments_are_evicted_last_whether_they_were_written_or_found() {
    let (_, disk, store) = loaded(200);
    compact(&store);
    let rebooted = MemoryDisk::new(2);
    rebooted.restore(&disk.snapshot());
    let _reopened = open(&rebooted);
    let segments = Vec::from_iter(disk.snapshot().into_keys().filter(|path| path.ends_with(".segment")));
    assert!(segments.len() >= 3);
    for path in segments {
        assert!(disk.is_kept_cached(&path).unwrap() && rebooted.is_kept_cached(&path).unwrap(), "{path}");
    }
}

#[test]
fn a_tight_disk_is_rid_of_garbage_that_an_ample_one_keeps() {
    let mut history = History::new();
    let disk = MemoryDisk::new(1);
    let config = StoreConfig { min_file_cap_bytes: 1, max_garbage_percent: 10, ..eager_config() };
    let store = Store::open(Arc::new(disk.clone()), config).unwrap();
    for first in (0..6000).step_by(200) {
        history.commit_to_all((first..first + 200).map(|document| put(document, 1)));
        history.feed(&store);
        compact(&store);
    }
    rewrite(&mut history, &store, 600, 2);
    assert_eq!(store.layout(Index::Token).rows, 6600);

    disk.set_capacity(disk.used_bytes() * 114 / 100);
    let frees_rows = |_| {
        store.maintain(Index::Token, Tier::Disk).unwrap();
        store.layout(Index::Token).rows < 6600
    };
    assert!((0..10).any(frees_rows));
    // The merge's inputs keep their room until the next call.
    assert!(store.doubled_bytes() > 0);
    compact(&store);
    assert_eq!(store.doubled_bytes(), 0);
}

#[test]
fn a_disk_that_a_hold_has_nearly_filled_empties_when_the_hold_ends() {
    let (mut history, disk) = (History::new(), MemoryDisk::new(1));
    let store =
        Store::open(Arc::new(disk.clone()), StoreConfig { min_file_cap_bytes: 1, ..eager_config() }).unwrap();
    for step in 0..45 {
        if step == 30 {
            history.hold(history.newest());
        }
        let (revision, documents) = if step < 30 { (1, 30) } else { (2, 15) };
        history.commit_to_all((step % documents..6000).step_by(30).map(|document| put(document, revision)));
        history.expire();
        history.feed(&store);
        compact(&store);
    }
    assert_eq!(rows(&store), [9000; 3]);
    disk.set_capacity(disk.used_bytes() * 11 / 10);
    history.held = Default::default();
    history.commit_to_all([]);
    history.feed(&store);
    compact(&store);
    assert_eq!(rows(&store), [6000; 3]);
}

#[test]
fn repeated_deletes_leave_one_tombstone_for_each_document() {
    let (mut history, _, store) = loaded(50);
    for revision in 1..=40 {
        history.commit_to_all(
            (0..50).flat_map(|document| [Op::Delete(document, revision), put(document, revision + 1)]),
        );
    }
    history.expire();
    history.feed(&store);
    compact(&store);
    let in_files = store.layout(Index::Token).tombstones + store.cold_layout().tombstones;
    assert_eq!((rows(&store), in_files), ([50; 3], 3 * 50));
}

#[test]
fn a_store_whose_edits_have_filled_the_disk_frees_what_has_expired_since_it_last_applied() {
    let (mut history, disk, store) = loaded(200);
    let (held, kept) = (history.view(), Search::default().run(&store, history.view()));
    history.hold(held.at);
    compact(&store);
    disk.set_capacity(30 * disk.used_bytes());
    // Small edits, under a hold that keeps each, go on until no index can save any more.
    for revision in 2.. {
        history.commit_to_all((0..20).map(|document| put((revision as u32 * 20 + document) % 200, revision)));
        history.hold(history.newest());
        history.feed(&store);
        if Index::ALL.map(|index| store.checkpoint(index)).iter().all(Result::is_err) {
            break;
        }
    }

    // A shard then applies nothing more, but it goes on sealing.
    history.held = held.at.map(|&commit| vec![commit]);
    history.expire();
    for index in Index::ALL {
        store.seal(index, &history.commits[index].last().unwrap().0);
    }
    assert!(Index::ALL.map(|index| store.checkpoint(index)).iter().all(Result::is_err));
    for index in Index::ALL {
        while store.maintain(index, Tier::Disk).unwrap() {}
    }
    compact(&store);
    assert_eq!((store.checkpointed(), rows(&store)), (store.applied(), [400; 3]));

    let store = restart(store, &disk);
    history.feed(&store);
    assert_eq!(Search::default().run(&store, held), kept);
}

#[test]
fn edits_that_fit_the_disk_are_saved_when_no_merge_can_come_before_them() {
    let (mut history, disk, store) = loaded(200);
    compact(&store);
    history.commit_to_all((0..100).map(|document| put(document, 2)));
    history.expire();
    history.feed(&store);
    // Another program leaves room for the edits, but less than a twentieth of the disk.
    let used = disk.used_bytes();
    let other = tidemark_env::Disk::create(&disk, "other").unwrap();
    other.append(&vec![0; 100 * used as usize]).unwrap();
    disk.set_capacity(disk.used_bytes() + 2 * used);
    compact(&store);
    assert_eq!(store.checkpointed(), store.applied());
}
