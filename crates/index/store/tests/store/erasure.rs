//! What an erasure leaves in the files, and when it may begin.

use std::sync::Arc;

use tidemark_core::{Commit, Commits, Doubt, Index, Revision, SlotRange};
use tidemark_env::MemoryDisk;
use tidemark_requests::{CountWithheld, FindSealed};
use tidemark_segment::SectionWriter;
use tidemark_store::{Erasing, Store, StoreConfig, Tier};
use tidemark_vector::{Directive, Generation, Reach};

use crate::{
    doubts::doubt,
    history::{DENSE_DIMS, Filing, History, Op, TOKEN_DIMS, compact, id, key, open, put, restart},
    queries::Search,
    scenarios::loaded,
};

pub fn erase(store: &Store, cut: Commits) {
    for index in Index::ALL {
        let mut from = Commit::ZERO;
        loop {
            match store.erase_step(index, cut[index], cut, from).unwrap() {
                Erasing::Next(next) => from = next,
                Erasing::Done => break,
                other => panic!("{other:?}"),
            }
        }
    }
}

pub fn files_with(disk: &MemoryDisk, trace: &[u8]) -> Vec<String> {
    let has_trace = |bytes: &[u8]| bytes.windows(trace.len()).any(|window| window == trace);
    disk.snapshot().into_iter().filter(|(_, bytes)| has_trace(bytes)).map(|(path, _)| path).collect()
}

#[test]
fn a_sealed_row_that_a_hold_sees_loses_its_id() {
    const SEALED: u32 = 777;
    // An id beside zeros is also what 0.2.0's erasures left.
    let zeros =
        Filing { vector: vec![0.0; DENSE_DIMS], tokens: vec![0.0; TOKEN_DIMS], ..Filing::from_seed(0) };
    for sealed in [put(SEALED, 1), Op::Put(SEALED, 1, zeros)] {
        let (disk, mut history) = (MemoryDisk::new(0), History::new());
        let store = open(&disk);
        history.commit_to_all((0..20).map(|document| put(document, 1)).chain([sealed]));
        history.commit(Index::Keyword, [Op::Delete(SEALED, 1)]);
        let held = history.view();
        history.hold(held.at);
        history.commit_to_all([Op::Delete(SEALED, 1)]);
        history.expire();
        history.feed(&store);
        compact(&store);
        let answer = Search::default().run(&store, held);
        assert_eq!(files_with(&disk, id(SEALED).as_bytes()).len(), 2);

        erase(&store, history.newest());
        assert_eq!(files_with(&disk, id(SEALED).as_bytes()), [""; 0]);
        assert_eq!(Search::default().run(&restart(store, &disk), held), answer);
    }
}

#[test]
fn an_erasure_waits_for_the_floor_of_a_store_that_restarted_from_an_old_checkpoint() {
    let (disk, mut history) = (MemoryDisk::new(0), History::new());
    let store = open(&disk);
    for revision in 1..3 {
        history.commit_to_all((0..20).map(|document| put(document, revision)));
        history.feed(&store);
        store.checkpoint(Index::Token).unwrap();
    }
    history.commit_to_all([Op::Delete(3, 2)]);
    let cut = history.newest();
    history.expire();
    let settled = history.newest().token.0 as usize;
    history.expire();
    history.feed(&store);
    // This saves the old checkpoint again, with the holds of the newest commit.
    assert!(store.maintain(Index::Token, Tier::Disk).unwrap());

    let store = restart(store, &disk);
    let step = || store.erase_step(Index::Token, cut.token, cut, Commit::ZERO).unwrap();
    assert_eq!(step(), Erasing::Busy);
    store.apply(Index::Token, &history.commits.token[2..settled]);
    store.checkpoint(Index::Token).unwrap();
    assert!(matches!(step(), Erasing::Next(_)));
}

#[test]
fn a_file_that_is_replaced_from_memory_loses_its_sealed_rows_and_keeps_a_holds_answer() {
    const SEALED: u32 = 777;
    let disk = MemoryDisk::new(0);
    let mut history = History::new();
    let mut store = open(&disk);
    history.commit_to_all((0..20).chain([SEALED]).map(|document| put(document, 1)));
    history.feed(&store);
    compact(&store);
    history.commit(Index::Keyword, [Op::Delete(SEALED, 1)]);
    let held = history.view();
    history.hold(held.at);
    history.commit_to_all([Op::Delete(SEALED, 1), put(3, 2)]);
    history.expire();
    history.feed(&store);
    Index::ALL.into_iter().for_each(|index| _ = store.checkpoint(index).unwrap());
    let answers = |store: &Store| [held, history.view()].map(|view| Search::default().run(store, view));
    let before = answers(&store);

    let cut = history.newest();
    for index in Index::ALL {
        let Erasing::Rebuild(rebuilder) =
            store.erase_step_in_memory(index, cut[index], cut, Commit::ZERO).unwrap()
        else {
            panic!("the first {index} file has a sealed row")
        };
        let (whole, bytes) = rebuilder.part(0..u64::MAX).unwrap();
        let parts = (0..bytes).step_by(1000).map(|start| rebuilder.part(start..start + 1000).unwrap().0);
        assert_eq!(Vec::from_iter(parts).concat(), whole);
        let file = rebuilder.file;
        drop((store, rebuilder));
        assert!(file.fits(&disk, bytes).unwrap());
        file.remove_old(&disk).unwrap();
        Store::install(&disk, &file.path(), 0, &whole, true).unwrap();
        disk.crash();
        store = open(&disk);
    }
    assert_eq!(files_with(&disk, id(SEALED).as_bytes()), [""; 0]);
    assert_eq!(answers(&store), before);
}

#[test]
fn a_large_checkpoint_makes_files_that_its_disk_can_rewrite_when_full() {
    let disk = MemoryDisk::new(0);
    let mut history = History::new();
    let store = open(&disk);
    for first in (0..400).step_by(20) {
        history.commit(Index::Keyword, (first..first + 20).map(|document| put(document, 1)));
        history.feed(&store);
    }
    let disk_bytes = 2 * store.unsaved_bytes(Index::Keyword);
    disk.set_capacity(disk_bytes);
    store.checkpoint(Index::Keyword).unwrap();
    assert!(store.room_to_rewrite_any_file() < disk_bytes / 10);
    assert_eq!(restart(store, &disk).progress().documents.keyword, 400);
}

const LONE: [u8; DENSE_DIMS] = [127, 3, 90, 17, 64, 41, 8, 111];

/// The vectors of the other filings, each of which has a cell: the axes, in both directions.
fn axis(document: u32) -> [i8; DENSE_DIMS] {
    let mut plane = [0; DENSE_DIMS];
    plane[document as usize / 2] = if document.is_multiple_of(2) { 127 } else { -127 };
    plane
}

/// Installs a codebook whose first centroid is this, and moves the rows to it.
fn train(history: &mut History, generation: u32, version: u32, centroid: [u8; DENSE_DIMS]) {
    let (mut codebook, mut cells) = (Vec::new(), [0; 16 * 16]);
    for (cell, plane) in (0..).zip(cells.chunks_mut(16)) {
        let values = if cell == 0 { centroid } else { axis(cell).map(|value| value as u8) };
        plane[..DENSE_DIMS].copy_from_slice(&values);
    }
    let mut out = SectionWriter::new(&mut codebook);
    let header = [version, generation, DENSE_DIMS as u32, 0.7_f32.to_bits()];
    out.section("c.header", &header.map(u32::to_le_bytes).concat()).unwrap();
    out.section("c.cells", &cells).unwrap();
    out.section("c.length", &1_f32.to_le_bytes().repeat(16)).unwrap();
    if version > 2 {
        out.section("c.rules", &[0, 0, 16].map(u32::to_le_bytes).concat()).unwrap();
        out.section("c.long", &1e3_f32.to_le_bytes()).unwrap();
    }
    out.finish().unwrap();
    let install = Directive::Install { codebook: codebook.into(), reach: Reach::default() };
    let moved = Directive::Move { generation: Generation(generation), below: 256 };
    history.directives = vec![install.encode(), moved.encode()];
    history.commit_to_all([]);
}

#[test]
fn a_partition_with_no_seal_owns_up_to_an_old_codebook_that_anothers_rows_trained() {
    let config = StoreConfig::new(SlotRange::of_partition(1, 2), DENSE_DIMS, TOKEN_DIMS);
    let (store, mut history) = (Store::open(Arc::new(MemoryDisk::new(0)), config).unwrap(), History::new());
    assert_eq!(store.old_codebooks(), None);
    train(&mut history, 1, 1, LONE);
    history.feed(&store);
    assert!(store.old_codebooks().is_some());
}

/// 0.1.0's trainer could make a centroid of one row. Whether that row was sealed or replaced leaves no trace.
#[test]
fn a_hold_on_an_old_codebook_is_never_ended_for_it_and_the_store_owns_up_to_it_until_its_file_is_gone() {
    let lone = Filing { vector: LONE.map(f32::from).to_vec(), ..Filing::from_seed(0) };
    let at = |document, vector| Op::Put(document, 1, Filing { vector, ..lone.clone() });
    let around = |cell| LONE.iter().zip(axis(cell)).map(|(&at, by)| f32::from(at) + f32::from(by) / 4.0);
    // With rows all around it, the copy looks like their mean.
    for (sealed, replaced, rows_around) in [(0, 20, 0), (20, 0, 0), (0, 20, 16)] {
        let (disk, mut history) = (MemoryDisk::new(0), History::new());
        let store = open(&disk);
        history.commit_to_all((1..16).map(|cell| at(cell, axis(cell).map(f32::from).to_vec())));
        history.commit_to_all((0..rows_around).map(|cell| at(100 + cell, around(cell).collect())));
        history.commit_to_all([put(20, 1), Op::Put(0, 1, lone.clone())]);
        train(&mut history, 1, 1, LONE);
        history.feed(&store);
        assert_eq!(store.old_codebooks(), None, "nothing is sealed");

        history.commit_to_all([Op::Delete(sealed, 1), put(replaced, 2)]);
        let held = history.newest();
        history.hold(held);
        history.expire();
        history.feed(&store);
        compact(&store);
        let request = FindSealed { seals: held, holds: vec![held], limit: 0 };
        let found = store.find_sealed(&request).unwrap();
        assert_eq!((found.has_old_codebook(), found.keeping), (true, vec![false]));

        train(&mut history, 2, 4, [1; DENSE_DIMS]);
        history.feed(&store);
        let found = store.find_sealed(&request).unwrap();
        assert_eq!((found.has_old_codebook(), found.keeping), (false, vec![false]));
        let store = restart(store, &disk);
        history.feed(&store);
        let is_in_doubt = |commit| store.old_codebooks().unwrap().iter().any(|it| it.contains(&commit));
        assert_eq!([held, history.newest()].map(|at| is_in_doubt(at.dense)), [true, false]);

        let cut = history.newest();
        history.held = Default::default();
        history.expire();
        history.feed(&store);
        assert!(files_with(&disk, &LONE).iter().any(|path| path.ends_with("codebook")));
        assert_eq!(store.old_codebooks(), Some(vec![]));
        Index::ALL.into_iter().for_each(|index| _ = store.checkpoint(index).unwrap());
        assert_eq!(store.old_codebooks(), None);
        erase(&store, cut);
        assert!(!files_with(&disk, &LONE).iter().any(|path| sealed == 0 || path.ends_with("codebook")));
    }
}

/// A seal by filter covers such a draft if it matches, but its sweep cannot see it.
#[test]
fn an_erasure_removes_an_expired_draft_that_has_no_tombstone_or_veil() {
    let (disk, mut history) = (MemoryDisk::new(0), History::new());
    let store = open(&disk);
    let draft = Op::Put(777, 1, Filing { text: "zzminorsname".into(), ..Filing::from_seed(0) });
    history.commit_to_all((0..200).map(|document| put(document, 1)).chain([draft]));
    history.feed(&store);
    compact(&store);
    history.commit_to_all([put(777, 2)]);
    history.expire();
    history.feed(&store);
    Index::ALL.into_iter().for_each(|index| store.checkpoint(index).map(drop).unwrap());
    assert_eq!(files_with(&disk, b"minorsname").len(), 1);

    erase(&store, history.newest());
    assert_eq!(files_with(&disk, b"minorsname"), [""; 0]);
}

#[test]
fn an_erasure_leaves_no_id_in_a_doubt_that_reaches_above_the_delete() {
    let (mut history, disk, store) = loaded(3);
    let doubt = Doubt::through(key(777), Revision(9), 1);
    history.commit(Index::Keyword, [Op::Doubt(Doubt { id: Some("QZXJ".into()), ..doubt })]);
    history.feed(&store);
    compact(&store);
    history.commit(Index::Keyword, [Op::Delete(777, 1)]);
    let cut = history.newest();
    history.expire();
    history.feed(&store);
    compact(&store);
    assert_eq!(files_with(&disk, b"QZXJ").len(), 1);
    erase(&store, cut);
    assert_eq!(files_with(&disk, b"QZXJ").len(), 0);
}

#[test]
fn a_withheld_draft_that_outlived_the_cut_counts_until_the_next_erasure() {
    let (mut history, disk, store) = loaded(0);
    history.commit_to_all([put(0, 1), put(1, 1)]);
    history.commit(Index::Keyword, [doubt(0, 1), doubt(1, 1)]);
    history.commit_to_all([put(0, 2)]);
    let cut = history.newest();
    history.commit_to_all([put(1, 2)]);
    history.expire();
    history.feed(&store);
    compact(&store);
    let store = restart(store, &disk);
    history.feed(&store);
    let counted = |cut| {
        let request = CountWithheld { view: history.view(), cut, most_ids: 9 };
        store.count_withheld(&request, &|| false).unwrap().ids
    };
    assert_eq!([counted(cut), counted(history.newest())], [vec![id(1)], vec![]]);
}

#[test]
fn an_edit_after_the_cut_counts_only_if_it_replaced_a_withheld_draft() {
    let (mut history, _disk, store) = loaded(0);
    history.commit_to_all([put(0, 1), put(1, 1), put(2, 1)]);
    history.commit(Index::Keyword, [doubt(0, 1), doubt(1, 1), doubt(2, 1)]);
    history.commit_to_all([put(0, 2), put(1, 2)]);
    history.expire();
    history.feed(&store);
    compact(&store);
    let cut = history.newest();
    history.commit(Index::Keyword, [Op::Doubt(Doubt::through(key(1), Revision(2), 77))]);
    for revision in [3, 4] {
        history.commit_to_all([put(0, revision), put(1, revision), put(2, revision)]);
        history.expire();
        history.feed(&store);
        compact(&store);
    }
    let request = CountWithheld { view: history.view(), cut, most_ids: 9 };
    let mut counted = store.count_withheld(&request, &|| false).unwrap().ids;
    counted.sort();
    assert_eq!(counted, [id(1), id(2)]);
}

#[test]
fn an_edit_after_the_cut_does_not_count_after_restarts_unless_a_later_doubt_covers_what_it_replaced() {
    tidemark_core::Level::L8.apply(edit_and_restart);
}

fn edit_and_restart() {
    let (mut history, disk, mut store) = loaded(0);
    history.commit_to_all([put(0, 1), put(1, 1)]);
    history.commit(Index::Keyword, [doubt(0, 1), doubt(1, 1)]);
    history.commit_to_all([put(0, 2), put(1, 2)]);
    let cut = history.newest();
    let counted = |store: &Store, history: &History| {
        store
            .count_withheld(&CountWithheld { view: history.view(), cut, most_ids: 9 }, &|| false)
            .unwrap()
            .ids
    };
    for revision in [3, 4] {
        history.commit_to_all([put(0, revision), put(1, revision)]);
        history.expire();
        history.feed(&store);
        compact(&store);
        store = restart(store, &disk);
        history.feed(&store);
        assert_eq!(counted(&store, &history), [""; 0]);
    }
    history.commit(Index::Keyword, [Op::Doubt(Doubt::through(key(1), Revision(2), 77))]);
    history.feed(&store);
    assert_eq!(counted(&store, &history), [id(1)]);
    let store = restart(store, &disk);
    history.feed(&store);
    assert!(counted(&store, &history).contains(&id(1)));
}
