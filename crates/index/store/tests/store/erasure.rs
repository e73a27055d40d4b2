//! What an erasure leaves in the files, and when it may begin.

use tidemark_core::{Commit, Commits, Index};
use tidemark_env::MemoryDisk;
use tidemark_requests::FindSealed;
use tidemark_segment::SectionWriter;
use tidemark_store::{Erasing, Store, Tier};
use tidemark_vector::{Directive, Generation, Reach};

use crate::{
    history::{DENSE_DIMS, Filing, History, Op, TOKEN_DIMS, compact, id, open, put, restart},
    queries::Search,
};

fn erase(store: &Store, cut: Commits) {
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

fn files_with(disk: &MemoryDisk, trace: &[u8]) -> Vec<String> {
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
    let install = Directive::Install { codebook: codebook.into(), reach: Reach::EVERYTHING };
    let moved = Directive::Move { generation: Generation(generation), below: 256 };
    history.directives = vec![install.encode(), moved.encode()];
    history.commit_to_all([]);
}

/// 0.1.0's trainer could make a centroid of one row.
#[test]
fn a_sealed_vector_that_is_a_centroid_of_a_held_codebook_is_erased() {
    for (sealed, is_copied) in [(0, true), (20, false)] {
        let (disk, mut history) = (MemoryDisk::new(0), History::new());
        let store = open(&disk);
        let lone = Filing { vector: LONE.map(f32::from).to_vec(), ..Filing::from_seed(0) };
        let other = |document| {
            Op::Put(document, 1, Filing { vector: axis(document).map(f32::from).to_vec(), ..lone.clone() })
        };
        history.commit_to_all((1..16).map(other).chain([put(20, 1), Op::Put(0, 1, lone.clone())]));
        train(&mut history, 1, 1, LONE);
        history.commit_to_all([Op::Delete(sealed, 1)]);
        let held = history.newest();
        history.hold(held);
        history.expire();
        history.feed(&store);
        compact(&store);
        let request = FindSealed { seals: held, holds: vec![held], limit: 0 };
        let found = store.find_sealed(&request).unwrap();
        assert_eq!((found.keeping, found.has_old_codebook), (vec![is_copied], true));

        train(&mut history, 2, 4, [1; DENSE_DIMS]);
        history.feed(&store);
        let found = store.find_sealed(&request).unwrap();
        assert_eq!((found.keeping, found.has_old_codebook), (vec![is_copied], false));

        if is_copied {
            assert!(files_with(&disk, &LONE).iter().any(|path| path.ends_with("codebook")));
            let cut = history.newest();
            history.held = Default::default();
            history.expire();
            history.feed(&store);
            Index::ALL.into_iter().for_each(|index| _ = store.checkpoint(index).unwrap());
            erase(&store, cut);
            assert_eq!(files_with(&disk, &LONE), [""; 0]);
        }
    }
}

/// Whether a survey finds that a hold keeps the first centroid, a copy of a sealed row, beside these other rows.
fn finds_the_copy(others: impl Iterator<Item = Op>) -> bool {
    let (disk, mut history) = (MemoryDisk::new(0), History::new());
    let store = open(&disk);
    let sealed = Filing { vector: LONE.map(f32::from).to_vec(), ..Filing::from_seed(0) };
    history.commit_to_all(others.chain([Op::Put(0, 1, sealed)]));
    train(&mut history, 1, 1, LONE);
    history.commit_to_all([Op::Delete(0, 1)]);
    let held = history.newest();
    history.hold(held);
    history.expire();
    history.feed(&store);
    compact(&store);
    store.find_sealed(&FindSealed { seals: held, holds: vec![held], limit: 0 }).unwrap().keeping[0]
}

#[test]
fn a_copied_centroid_is_found_among_unrelated_rows() {
    assert!(finds_the_copy((1..20).map(|document| put(document, 1))));
}

/// Once the sealed row is merged away, a copy can only be inferred from how the other rows lie around it.
#[test]
#[should_panic(expected = "a known bug: the hold is not ended")]
fn a_copied_centroid_is_found_in_a_cell_that_other_rows_fill_evenly() {
    let around =
        |cell| LONE.iter().zip(axis(cell)).map(|(&at, by)| f32::from(at) + f32::from(by) / 4.0).collect();
    let vectors = (1..16).map(|cell| axis(cell).map(f32::from).to_vec()).chain((0..16).map(around));
    let others =
        (1..).zip(vectors).map(|(id, vector)| Op::Put(id, 1, Filing { vector, ..Filing::from_seed(0) }));
    assert!(finds_the_copy(others), "a known bug: the hold is not ended");
}
