//! Power losses at every step, full disks, damaged files and copies from a peer.

use std::sync::Arc;

use tidemark_core::{Index, SlotRange, View, record::HeldChange};
use tidemark_env::{Disk, MemoryDisk, state_file};
use tidemark_store::{FOLDER, RECOVERIES_FILE, Store, StoreConfig, StoreError, Tier};
use tidemark_vector::{Corpus, Directive, Generation, Sample};

use crate::{
    history::{DENSE_DIMS, History, Op, TOKEN_DIMS, compact, eager_config, open, put, restart},
    queries::{Search, finds},
    scenarios::loaded,
};

/// A checkpointed store, and later commits that delete, edit and move to a codebook.
fn with_backlog() -> (History, MemoryDisk) {
    let (mut history, disk, store) = loaded(60);
    compact(&store);
    let mut sample = Sample::new(DENSE_DIMS);
    store.sample(60, &mut sample);
    let install = tidemark_vector::train(Generation(1), &sample, 16, 1, &|| false).unwrap();
    history.directives =
        vec![install.encode(), Directive::Move { generation: Generation(1), below: 100 }.encode()];
    history.commit_to_all(
        (0..40).map(|document| if document < 10 { Op::Delete(document, 1) } else { put(document, 2) }),
    );
    history.expire();
    (history, disk)
}

fn upkeep(store: &Store) -> Result<(), StoreError> {
    for index in Index::ALL {
        store.checkpoint(index)?;
        while store.maintain(index, Tier::Disk)? {}
    }
    Ok(())
}

fn files(disk: &MemoryDisk) -> Vec<String> {
    let in_folder = |index: &'static str| {
        disk.list(&format!("store/{index}"))
            .unwrap()
            .into_iter()
            .map(move |name| format!("store/{index}/{name}"))
    };
    ["keyword", "dense", "token", "tombstones"].into_iter().flat_map(in_folder).collect()
}

fn assert_no_stray_files(store: &Store, disk: &MemoryDisk) {
    let mut named: Vec<_> = store.export().unwrap().into_iter().map(|(path, _)| path).collect();
    let mut found = files(disk);
    named.sort();
    found.sort();
    assert_eq!(found, named);
}

#[test]
fn a_power_loss_at_any_step_of_checkpoints_and_merges_loses_nothing() {
    let (history, disk) = with_backlog();
    let (image, undisturbed) = (disk.snapshot(), open(&disk));
    history.feed(&undisturbed);
    let expected = Search::default().run(&undisturbed, history.view());
    for steps in 0.. {
        let mut finished = false;
        for seed in 0..4 {
            let disk = MemoryDisk::new(seed);
            disk.restore(&image);
            let store = open(&disk);
            history.feed(&store);
            disk.fail_after(steps);
            finished = upkeep(&store).is_ok();
            let promised = store.checkpointed();

            let store = restart(store, &disk);
            assert!(store.applied().reaches(&promised), "after {steps} steps");
            assert_no_stray_files(&store, &disk);
            history.feed(&store);
            assert_eq!(Search::default().run(&store, history.view()), expected, "after {steps} steps");
        }
        if finished {
            return assert!(steps > 40, "only {steps} steps were tried");
        }
    }
}

#[test]
fn a_full_disk_costs_nothing_but_time() {
    let (history, disk) = with_backlog();
    let store = open(&disk);
    history.feed(&store);
    let expected = Search::default().run(&store, history.view());
    let mut failures = 0;
    for capacity in (disk.used_bytes()..).step_by(97) {
        disk.set_capacity(capacity);
        match upkeep(&store) {
            Ok(()) => break,
            Err(StoreError::Io { .. }) => failures += 1,
            Err(error) => panic!("{error}"),
        }
        assert_eq!(Search::default().run(&store, history.view()), expected);
    }
    assert!(failures > 20);
    assert_no_stray_files(&store, &disk);
    assert_eq!(Search::default().run(&restart(store, &disk), history.view()), expected);
}

#[test]
fn segments_stay_few_however_long_the_disk_is_full() {
    let (mut history, disk, store) = loaded(300);
    disk.set_capacity(0);
    for document in 0..300 {
        history.commit(Index::Dense, [Op::Delete(document, 1)]);
        history.feed(&store);
        while store.maintain(Index::Dense, Tier::Memory).unwrap() {}
        assert!(store.checkpoint(Index::Dense).is_err());
    }
    assert!(store.layout(Index::Dense).segments < 12, "{:?}", store.layout(Index::Dense));
}

#[test]
fn damage_to_any_file_is_reported_by_name() {
    let (history, disk) = with_backlog();
    let store = open(&disk);
    history.feed(&store);
    compact(&store);
    let recoveries = format!("{FOLDER}/{RECOVERIES_FILE}");
    state_file::save(&disk, &recoveries, 1, &[0_u8; 3]).unwrap();
    let paths = [files(&disk), vec![recoveries]].concat();
    assert!(paths.iter().any(|path| path.ends_with(".codebook")));
    let is_about = |error: Option<StoreError>, path: &str| matches!(error, Some(StoreError::Damaged { file, .. }) if file == path);
    let reopened = |disk: &MemoryDisk| Store::open(Arc::new(disk.clone()), eager_config()).err();
    for path in &paths {
        disk.flip_bit(path, 12_345).unwrap();
        assert!(is_about(reopened(&disk), path), "{path}");
        assert!(is_about((0..paths.len()).find_map(|_| store.scrub().err()), path), "{path}");
        disk.flip_bit(path, 12_345).unwrap();
        (0..paths.len()).for_each(|_| store.scrub().unwrap());
    }
    disk.remove(&paths[0]).unwrap();
    assert!(is_about(reopened(&disk), &paths[0]));
}

#[test]
fn segments_outlast_a_manifest_that_is_missing_for_a_while() {
    let (history, disk, store) = loaded(60);
    compact(&store);
    let (before, expected) = (files(&disk), Search::default().run(&store, history.view()));
    drop(store);
    for index in Index::ALL {
        let manifest = format!("store/{index}/manifest");
        disk.rename(&manifest, "elsewhere").unwrap();
        let opened = Store::open(Arc::new(disk.clone()), eager_config());
        disk.rename("elsewhere", &manifest).unwrap();
        assert_eq!(files(&disk), before);
        assert!(matches!(opened, Err(StoreError::Damaged { file, .. }) if file == manifest));
    }
    assert_eq!(Search::default().run(&open(&disk), history.view()), expected);
}

#[test]
fn a_power_loss_in_the_first_checkpoint_is_not_taken_for_damage() {
    let (history, _, undisturbed) = loaded(60);
    let expected = Search::default().run(&undisturbed, history.view());
    for steps in 0.. {
        let disk = MemoryDisk::new(steps);
        let store = open(&disk);
        history.feed(&store);
        disk.fail_after(steps);
        let finished = upkeep(&store).is_ok();
        let store = restart(store, &disk);
        history.feed(&store);
        assert_eq!(Search::default().run(&store, history.view()), expected, "after {steps} steps");
        if finished {
            return assert!(steps > 20, "only {steps} steps were tried");
        }
    }
}

#[test]
fn a_merge_does_not_hide_damage_under_a_new_checksum() {
    let (history, disk) = with_backlog();
    let store = open(&disk);
    history.feed(&store);
    store.checkpoint(Index::Token).unwrap();
    let (before, damaged) = (files(&disk), "store/token/0000000001.segment");
    disk.flip_bit(damaged, 999).unwrap();
    let merged = store.maintain(Index::Token, Tier::Disk);
    assert!(matches!(merged, Err(StoreError::Damaged { file, .. }) if file == damaged));
    assert_eq!(files(&disk), before);
}

#[test]
fn newer_or_foreign_files_are_refused_and_left_alone() {
    let (_, disk) = with_backlog();
    let before = files(&disk);
    let other = StoreConfig::new(SlotRange::of_partition(0, 2), DENSE_DIMS, TOKEN_DIMS);
    assert!(matches!(Store::open(Arc::new(disk.clone()), other), Err(StoreError::Mismatch(_))));
    let next = u32::from(tidemark_core::Formats::READABLE.manifest) + 1;
    state_file::save(&disk, "store/dense/manifest", next, &()).unwrap();
    let opened = Store::open(Arc::new(disk.clone()), eager_config());
    assert!(matches!(opened, Err(StoreError::Newer { version, .. }) if version == next));
    assert_eq!(files(&disk), before);
}

#[test]
fn a_copy_of_a_peers_files_gives_the_same_answers() {
    let (mut history, disk) = with_backlog();
    let peer = open(&disk);
    history.feed(&peer);
    compact(&peer);
    let exported = peer.export().unwrap();
    history.commit_to_all((0..60).map(|document| put(document, 3)));
    history.expire();
    history.feed(&peer);
    compact(&peer);

    let (_, stale, old) = loaded(5);
    compact(&old);
    Store::wipe(&stale).unwrap();
    for (path, bytes) in &exported {
        let (first, second) = bytes.split_at(bytes.len() / 2);
        Store::install(&stale, path, 0, first, false).unwrap();
        Store::install(&stale, path, first.len() as u64, second, true).unwrap();
    }
    assert!(Store::install(&stale, "raft/vote", 0, &exported[0].1, true).is_err());
    let copy = restart(old, &stale);
    assert_eq!(copy.applied().dense.0, 3);
    history.feed(&copy);
    assert_eq!(Search::default().run(&copy, history.view()), Search::default().run(&peer, history.view()));
}

#[test]
fn commits_that_are_too_far_apart_for_one_file_are_saved_in_several() {
    let (disk, mut history) = (MemoryDisk::new(0), History::new());
    let store = open(&disk);
    let mut commit = |store: &Store, ops: Vec<Op>| {
        history.commit_to_all(ops);
        for index in Index::ALL {
            let commits = &mut history.commits[index];
            let (record, _) = commits.last_mut().unwrap();
            record.stamp.commit.0 += 1 << 30;
            record.held = HeldChange::All(Vec::new());
            store.apply(index, &commits[commits.len() - 1..]);
        }
        store.applied()
    };
    let views = Vec::from_iter((0..7).map(|document| commit(&store, vec![put(document, 1)])));
    compact(&store);
    let store = restart(store, &disk);
    let seals = commit(&store, vec![put(6, 2), Op::Delete(5, 1)]);
    let shown = |at| Vec::from_iter((0..7).filter(|&it| finds(&store, View { at, seals }, it)));
    assert_eq!([shown(views[3]), shown(seals)], [vec![0, 1, 2, 3], vec![0, 1, 2, 3, 4, 6]]);
}
