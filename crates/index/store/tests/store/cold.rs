//! Old tombstones leave the segments for the cold store, and lose none of their force.

use std::{ops::Range, sync::Arc};

use tidemark_core::{Index, Revision, Waiver, limits::MAX_REVISION};
use tidemark_env::{Disk, MemoryDisk};
use tidemark_requests::{GetStandings, Missing, ReadError, WaiverNotice};
use tidemark_store::{Store, StoreConfig, StoreError, Tier};

use crate::{
    history::{History, Op, compact, copy_of, eager_config, key, open, put, restart},
    queries::finds,
    tombstones::{LIVE, assert_deleted, settle, turn_over},
};

fn in_segments(store: &Store) -> u64 {
    Index::ALL.into_iter().map(|index| store.layout(index).tombstones).sum()
}

fn delete(history: &mut History, documents: Range<u32>, revision: u64) {
    history.commit_to_all(documents.map(|document| Op::Delete(document, revision)));
}

/// A store whose first 600 documents are deleted through revision 5, and in the stacks.
fn aged() -> (History, MemoryDisk, Store) {
    let (mut history, disk) = (History::new(), MemoryDisk::new(1));
    let store = open(&disk);
    turn_over(&mut history, &store, 6);
    delete(&mut history, 10_000..10_000 + LIVE, 5);
    settle(&mut history, &store);
    let cold = store.cold_layout();
    assert!(cold.stacked_documents >= 600 && cold.stacks > 1 && in_segments(&store) == 0, "{cold:?}");
    (history, disk, store)
}

#[test]
fn a_document_deleted_in_all_three_indexes_takes_under_20_bytes_of_disk_and_2_of_memory() {
    const DOCUMENTS: u32 = 120_000;
    let (mut history, disk) = (History::new(), MemoryDisk::new(1));
    let config = StoreConfig { min_stack_documents: 50_000, ..eager_config() };
    let store = Store::open(Arc::new(disk.clone()), config).unwrap();
    for first in (0..DOCUMENTS).step_by(4000) {
        delete(&mut history, first..first + 2000, 40);
        delete(&mut history, first + 2000..first + 4000, MAX_REVISION);
        settle(&mut history, &store);
    }
    let cold = store.cold_layout();
    assert!(
        cold.stacked_documents > u64::from(DOCUMENTS) * 9 / 10 && cold.files <= 3 * cold.stacks,
        "{cold:?}"
    );
    assert!(disk.used_bytes() <= 20 * u64::from(DOCUMENTS), "{} bytes, {cold:?}", disk.used_bytes());
    assert!(cold.memory_bytes <= 2 * u64::from(DOCUMENTS), "{cold:?}");
    assert!(store.progress().disk_bytes >= cold.disk_bytes);

    let store = restart(store, &disk);
    assert!(store.cold_layout().memory_bytes <= 2 * cold.warm_documents + 100, "opening read a stack");
    assert_deleted(&store, history.view(), 0..50, Some(40));
    assert_deleted(&store, history.view(), 2000..2050, Some(MAX_REVISION));
}

#[test]
fn a_copy_of_the_files_refuses_late_puts_and_takes_higher_ones() {
    let (mut history, _, store) = aged();
    let copy = open(&copy_of(&store));
    history.commit_to_all([put(1, 5), put(2, 6)]);
    history.feed(&copy);
    assert!(!finds(&copy, history.view(), 1) && finds(&copy, history.view(), 2));
    assert_deleted(&copy, history.view(), 0..600, Some(5));
}

#[test]
fn a_revived_document_keeps_its_tombstones_through_restarts_and_later_passes() {
    let (mut history, disk, mut store) = aged();
    history.commit(Index::Dense, (0..50).map(|document| put(document, 6)));
    history.feed(&store);
    store.checkpoint(Index::Dense).unwrap();
    for round in 0..3 {
        store = restart(store, &disk);
        history.commit(Index::Keyword, (0..50).map(|document| put(document, 5)));
        history.feed(&store);
        assert_eq!(store.progress().documents.keyword, u64::from(LIVE));
        assert_deleted(&store, history.view(), 0..50, Some(5));
        delete(&mut history, 20_000 + 500 * round..20_500 + 500 * round, 1);
        settle(&mut history, &store);
    }
}

#[test]
fn a_dead_row_that_no_merge_has_dropped_stays_dead_after_a_restart() {
    let (mut history, disk) = (History::new(), MemoryDisk::new(1));
    let config = StoreConfig { max_garbage_percent: 60, ..eager_config() };
    let store = Store::open(Arc::new(disk.clone()), config).unwrap();
    history.commit_to_all((0..2000).map(|document| put(document, 1)));
    settle(&mut history, &store);
    for documents in [0..100, 5000..5400, 6000..7000] {
        delete(&mut history, documents, 1);
        settle(&mut history, &store);
    }
    assert_eq!(store.layout(Index::Token).rows, 2000);
    assert!(store.cold_layout().stacked_documents >= 400);
    let store = restart(store, &disk);
    assert_eq!(Index::ALL.map(|index| store.progress().documents[index]), [1900; 3]);
}

#[test]
fn the_warm_file_shrinks_after_a_mass_delete_though_no_other_delete_follows() {
    let (mut history, disk) = (History::new(), MemoryDisk::new(1));
    let store = open(&disk);
    history.commit_to_all((0..1000).map(|document| put(document, 1)));
    settle(&mut history, &store);
    delete(&mut history, 0..900, 1);
    (0..2).for_each(|_| settle(&mut history, &store));
    let cold = store.cold_layout();
    assert_eq!((cold.warm_documents, cold.stacked_documents), (0, 900));
}

#[test]
fn a_hold_keeps_no_tombstone_in_the_segments_and_sees_none_of_the_later_ones() {
    let (mut history, disk, store) = aged();
    let held = history.view();
    history.hold(held.at);
    delete(&mut history, 0..300, 9);
    delete(&mut history, 30_000..30_300, 9);
    settle(&mut history, &store);
    assert_eq!(in_segments(&store), 0);
    let store = restart(store, &disk);
    assert_deleted(&store, held, 0..300, Some(5));
    assert_deleted(&store, held, 30_000..30_300, None);
    assert_deleted(&store, history.view(), 0..300, Some(9));
}

/// A tombstone that had lost its commit would seem to be older than the waiver, which would then cover the document.
#[test]
fn a_delete_after_a_waiver_ends_it_though_the_documents_other_index_lags_for_long() {
    let (mut history, disk) = (History::new(), MemoryDisk::new(1));
    let store = open(&disk);
    history.commit(Index::Keyword, [put(0, 1)]);
    let through = history.commit(Index::Dense, [put(0, 2)]).time;
    history.now = history.now.plus_millis(1000);
    history.commit(Index::Keyword, []);
    let notice = WaiverNotice { lacking: Index::Keyword, through };
    history.commits.keyword.last_mut().unwrap().1.directives.push(notice.encode());
    let waiver = Some(Waiver { through, granted_at: history.newest() });
    history.commit(Index::Keyword, (0..100).map(|document| Op::Delete(document, 1)));
    for round in 1..6 {
        history.commit(Index::Token, (0..400).map(|document| Op::Delete(1000 * round + document, 1)));
        history.expire();
        for index in [Index::Keyword, Index::Token] {
            store.apply(index, &history.commits[index][store.applied()[index].0 as usize..]);
        }
        compact(&store);
    }
    history.feed(&store);
    let request = Missing {
        view: history.view(),
        index: Index::Keyword,
        waiver,
        after: None,
        limit: 9,
        with_edits: Default::default(),
    };
    assert!(!store.missing(&request).unwrap()[0].is_waived);
}

#[test]
fn a_power_cut_or_a_failed_write_at_any_step_loses_no_tombstone() {
    let (mut history, _, store) = aged();
    delete(&mut history, 600..1100, 5);
    for _ in 0..2 {
        history.expire();
        history.feed(&store);
        Index::ALL.into_iter().for_each(|index| _ = store.checkpoint(index).unwrap());
    }
    for (steps, goes_on) in (0..).step_by(3).zip([false, true].into_iter().cycle()) {
        let disk = copy_of(&store);
        let copy = open(&disk);
        disk.fail_after(steps);
        let work = || {
            while copy.maintain(Index::Token, Tier::Disk)? {}
            Ok::<_, StoreError>(())
        };
        let has_finished = work().is_ok();
        if goes_on {
            disk.stop_failing();
            work().unwrap();
            assert_eq!(disk.list("store/tombstones").unwrap().len(), copy.cold_layout().files + 1);
        }
        let copy = restart(copy, &disk);
        assert_eq!(Index::ALL.map(|index| copy.progress().documents[index]), [0; 3]);
        assert_deleted(&copy, history.view(), 550..750, Some(5));
        if has_finished {
            assert!(steps > 20 && copy.cold_layout().stacked_documents > 1000, "{steps}");
            return;
        }
    }
}

#[test]
fn a_disk_that_tombstones_have_filled_frees_itself() {
    let (mut history, disk) = (History::new(), MemoryDisk::new(1));
    let config = StoreConfig { min_stack_documents: 1 << 20, ..eager_config() };
    let store = Store::open(Arc::new(disk.clone()), config).unwrap();
    for first in (0..40_000).step_by(1000) {
        delete(&mut history, first..first + 1000, 5);
        history.expire();
        history.feed(&store);
        Index::ALL.into_iter().for_each(|index| _ = store.checkpoint(index).unwrap());
    }
    let full = disk.used_bytes();
    disk.set_capacity(full + full / 20);
    let store = restart(store, &disk);
    (0..12).for_each(|_| compact(&store));
    assert!(disk.used_bytes() < full / 3, "{} of {full}", disk.used_bytes());
    assert_deleted(&store, history.view(), 0..50, Some(5));
}

#[test]
fn a_store_that_lacks_a_cold_file_or_has_an_older_manifest_is_damaged() {
    let (mut history, disk, store) = aged();
    let older = disk.snapshot();
    delete(&mut history, 40_000..40_500, 1);
    settle(&mut history, &store);
    let is_damaged =
        |disk| matches!(Store::open(Arc::new(disk), eager_config()), Err(StoreError::Damaged { .. }));
    for name in disk.list("store/tombstones").unwrap() {
        let copy = copy_of(&store);
        copy.remove(&format!("store/tombstones/{name}")).unwrap();
        assert!(is_damaged(copy), "{name}");
    }
    for folder in ["store/tombstones", "store/dense"] {
        let copy = copy_of(&store);
        for (path, bytes) in older.iter().filter(|(path, _)| path.starts_with(folder)) {
            copy.replace(path, bytes).unwrap();
        }
        assert!(is_damaged(copy), "{folder}");
    }
}

#[test]
fn damage_to_a_cold_file_is_found_by_scrubbing_and_by_a_look_up_and_revives_nothing() {
    let (mut history, disk, store) = aged();
    let view = history.view();
    history.commit_to_all((0..600).map(|document| put(document, 5)));
    let path = stacked_file(&disk);
    for is_written in [false, true] {
        let disk = copy_of(&store);
        let copy = open(&disk);
        disk.flip_bit(&path, 20).unwrap();
        let found = (0..200).find_map(|_| copy.scrub().err());
        assert!(matches!(found, Some(StoreError::Damaged { file, .. }) if file == path));
        if is_written {
            history.feed(&copy);
            assert!(Index::ALL.into_iter().all(|index| copy.checkpoint(index).is_err()));
        }
        let keys = (0..600).chain(10_000..10_000 + LIVE).map(key).collect();
        assert!(matches!(copy.standings(&GetStandings { view, keys }), Err(ReadError::Unsound(_))));
    }
    let standings = store.standings(&GetStandings { view, keys: vec![key(0)] });
    assert_eq!(standings.unwrap()[0].sealed, Revision(5));
}

fn cold_files(disk: &MemoryDisk) -> impl Iterator<Item = String> {
    disk.snapshot().into_keys().filter(|path| path.ends_with(".tombstones"))
}

/// The oldest is in a stack.
fn stacked_file(disk: &MemoryDisk) -> String {
    cold_files(disk).min().unwrap()
}

#[test]
fn a_store_does_not_open_with_damage_in_any_cold_file() {
    let (_, disk, store) = aged();
    for path in cold_files(&disk) {
        let disk = copy_of(&store);
        disk.flip_bit(&path, 20).unwrap();
        let error = Store::open(Arc::new(disk), eager_config()).err();
        assert!(
            matches!(&error, Some(StoreError::Damaged { file, .. }) if *file == path),
            "{path}: {error:?}"
        );
    }
}

#[test]
fn scrubbing_reaches_the_cold_files_although_a_segment_is_saved_after_each_of_its_steps() {
    let (mut history, disk, store) = aged();
    let path = stacked_file(&disk);
    disk.rot_under_cache(&path, 2).unwrap();
    let found = (0..disk.snapshot().len() as u32).find_map(|step| {
        history.commit_to_all([put(50_000 + step, 1)]);
        history.feed(&store);
        store.checkpoint(Index::Dense).unwrap();
        store.scrub().err()
    });
    assert!(matches!(&found, Some(StoreError::Damaged { file, .. }) if *file == path), "{found:?}");
}

#[test]
fn a_failed_read_of_a_cold_file_is_not_taken_for_damage_and_revives_nothing() {
    let (mut history, disk, store) = aged();
    let path = stacked_file(&disk);
    disk.set_bad_sector(&path, Some(0)).unwrap();
    history.commit_to_all((0..600).map(|document| put(document, 5)));
    history.feed(&store);
    let error = store.checkpoint(Index::Keyword).err();
    assert!(matches!(&error, Some(StoreError::FailedRead { file, .. }) if *file == path), "{error:?}");

    disk.set_bad_sector(&path, None).unwrap();
    drop(store);
    let store = open(&disk);
    history.feed(&store);
    assert_deleted(&store, history.view(), 0..600, Some(5));
}
