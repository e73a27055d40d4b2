//! Deleted documents leave the table, and stay deleted.

use std::{ops::Range, thread};

use tidemark_core::{Index, Revision, View};
use tidemark_env::MemoryDisk;
use tidemark_requests::{GetStandings, Inventory, Read};
use tidemark_store::{Store, Tier};

use crate::history::{History, Op, compact, key, open, put, restart};

pub const LIVE: u32 = 100;

/// Each round puts new documents and deletes those of the round before. Returns the deleted ones.
pub fn turn_over(history: &mut History, store: &Store, rounds: u32) -> Range<u32> {
    for round in 0..=rounds {
        let old = round.saturating_sub(1) * LIVE..round * LIVE;
        let new = (round * LIVE..(round + 1) * LIVE).map(|document| put(document, 1));
        history.commit_to_all(new.chain(old.map(|document| Op::Delete(document, 5))));
        settle(history, store);
    }
    0..rounds * LIVE
}

/// Lets the store free all the entries that it can.
pub fn settle(history: &mut History, store: &Store) {
    for _ in 0..2 {
        history.expire();
        history.feed(store);
        compact(store);
    }
}

/// Checks what receipts, reads and backups are told of the documents.
pub fn assert_deleted(store: &Store, view: View, documents: Range<u32>, revision: Option<u64>) {
    let (keys, revision) = (Vec::from_iter(documents.map(key)), revision.map(Revision));
    let standings = store.standings(&GetStandings { view, keys: keys.clone() }).unwrap();
    assert!(standings.iter().all(|standing| standing.sealed == revision.unwrap_or_default()));
    for (index, &at) in view.at.iter() {
        let read = store
            .read(
                &Read { index, at, text_at: view.at.keyword, seals: Some(view.seals), keys: keys.clone() },
                &|| false,
            )
            .unwrap();
        assert_eq!(
            Vec::from_iter(read.documents.iter().map(|it| it.deleted_revision)),
            vec![revision; keys.len()]
        );

        let (mut request, mut listed) = (Inventory { index, at, after: None, limit: 70 }, Vec::new());
        while let page @ [.., last] = &store.inventory(&request, &|| false).unwrap()[..] {
            request.after = Some(last.key);
            listed.extend_from_slice(page);
        }
        assert!(listed.is_sorted_by(|one, next| one.key < next.key));
        let deleted = |key| listed.iter().find(|it| it.key == key).and_then(|it| it.deleted_revision);
        assert!(keys.iter().all(|&key| deleted(key) == revision));
    }
}

#[test]
fn the_table_levels_off_under_twenty_tombstones_a_document_and_loses_none() {
    let (mut history, disk) = (History::new(), MemoryDisk::new(1));
    let store = open(&disk);
    let deleted = turn_over(&mut history, &store, 20);
    assert_eq!(store.table_entries(), 2 * LIVE);
    assert_deleted(&store, history.view(), deleted.clone(), Some(5));

    let store = restart(store, &disk);
    assert_eq!(store.table_entries(), LIVE);
    assert_deleted(&store, history.view(), deleted, Some(5));
}

#[test]
fn a_tombstone_in_a_file_beats_a_late_put_or_delete_and_yields_to_a_higher_one() {
    let (mut history, disk) = (History::new(), MemoryDisk::new(1));
    let store = open(&disk);
    turn_over(&mut history, &store, 4);
    let late = (0..100).map(|document| put(document, 5)).chain((100..200).map(|it| Op::Delete(it, 3)));
    let higher = (200..300).map(|document| put(document, 6)).chain((300..400).map(|it| Op::Delete(it, 9)));
    history.commit_to_all(late.chain(higher));
    history.feed(&store);
    let check = |store: &Store, view| {
        assert_eq!(Index::ALL.map(|index| store.progress().documents[index]), [200; 3]);
        assert_deleted(store, view, 0..300, Some(5));
        assert_deleted(store, view, 300..400, Some(9));
    };
    check(&store, history.view());
    settle(&mut history, &store);
    check(&store, history.view());
    check(&restart(store, &disk), history.view());
}

#[test]
fn a_hold_sees_only_the_earlier_of_the_tombstones_in_files() {
    let (mut history, disk) = (History::new(), MemoryDisk::new(1));
    let store = open(&disk);
    history.commit_to_all((1000..1050).map(|document| Op::Delete(document, 2)));
    let held = history.view();
    history.hold(held.at);
    history.commit_to_all((1000..1050).map(|document| Op::Delete(document, 7)));
    let deleted = turn_over(&mut history, &store, 5);
    assert_eq!(store.table_entries(), 2 * LIVE, "a hold keeps no entry of a document that it does not see");
    assert_deleted(&store, held, 1000..1050, Some(2));
    assert_deleted(&store, held, deleted, None);
    assert_deleted(&store, history.view(), 1000..1050, Some(7));
}

/// The three indexes apply, save and free entries at their own pace, and each sends deleted documents again.
#[test]
fn no_deleted_document_returns_while_entries_are_freed_and_used_again() {
    const ROUNDS: u32 = 150;
    let mut history = History::new();
    for round in 0..ROUNDS {
        let new = (round * 20..round * 20 + 20).flat_map(|document| [put(document, 1), put(document / 2, 1)]);
        let old = round.saturating_sub(1) * 20..round * 20;
        history.floor = history.newest();
        history.commit_to_all(new.chain(old.map(|document| Op::Delete(document, 5))));
    }
    let store = &open(&MemoryDisk::new(1));
    thread::scope(|scope| {
        let follow = |index| {
            for commit in history.commits[index].chunks(1) {
                store.apply(index, commit);
                store.checkpoint(index).unwrap();
                while store.maintain(index, Tier::Disk).unwrap() {}
                assert_eq!(store.progress().documents[index], 20);
            }
        };
        let followers = Index::ALL.map(|index| scope.spawn(move || follow(index)));
        while !followers.iter().all(|follower| follower.is_finished()) {
            let view = View { at: store.applied(), seals: store.applied() };
            let deleted = 0..view.at.values().max().unwrap().0.saturating_sub(1) as u32 * 20;
            // A view that expires meanwhile is refused.
            let standings = store.standings(&GetStandings { view, keys: deleted.map(key).collect() });
            assert!(standings.iter().flatten().all(|standing| standing.sealed == Revision(5)));
        }
    });
    assert_deleted(store, history.view(), 0..(ROUNDS - 1) * 20, Some(5));
}
