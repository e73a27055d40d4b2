//! What the store makes of the veils, findings, traces and removals in the logs and files of 0.4.0 and 0.5.0.

use tidemark_core::{
    Digest, Doubt, Index, PutStamp, PutVersion, Revision, Settled, View, limits::MAX_REVISION, short_hash,
};
use tidemark_requests::{FindSealed, GetStandings, Removal, SealedFound};
use tidemark_store::Store;

use crate::{
    doubts::{doubt, later, missing, shown},
    erasure::{erase, files_with},
    history::{Filing, History, Op, compact, id, key, put, restart, veil},
    queries::{finds, read},
    scenarios::loaded,
};

const FILING: u32 = 777;

fn release_all(history: &mut History, store: &Store) {
    let standing = store.standings(&GetStandings { view: history.view(), keys: vec![key(FILING)] });
    let release = |doubt: &Doubt| Op::Settle(Settled::release(doubt.key, doubt.nonce));
    history.commit(Index::Keyword, standing.unwrap()[0].doubts.iter().map(release));
    history.feed(store);
}

/// All the filings that are withheld, and those that the upgrade has.
fn counts(store: &Store) -> [u64; 2] {
    [store.progress().doubts, store.progress().doubts_of_upgrade]
}

/// Takes the filing from every index, as an erasure of those releases did.
fn remove(history: &mut History, store: &Store, revision: u64) {
    let standing = store.standings(&GetStandings { view: history.view(), keys: vec![key(FILING)] }).unwrap();
    for index in Index::ALL {
        let version = PutVersion { revision: Revision(revision), stamp: standing[0].stamps[index] };
        history.commit(index, [Op::Remove(Removal { key: key(FILING), version })]);
    }
    let cut = history.newest();
    history.expire();
    history.feed(store);
    Index::ALL.into_iter().for_each(|index| _ = store.checkpoint(index).unwrap());
    erase(store, cut);
}

#[test]
fn a_veil_withholds_its_whole_revision_and_destroys_nothing() {
    let (mut history, disk, store) = loaded(3);
    history.commit_to_all([put(FILING, 1)]);
    history.commit(Index::Keyword, [Op::Veil(veil(FILING, 1)), doubt(0, 1)]);
    history.commit(Index::Keyword, [Op::Put(FILING, 1, Filing::from_seed(9))]);
    history.expire();
    history.feed(&store);
    compact(&store);
    let store = restart(store, &disk);
    assert_eq!((shown(&store, history.view(), FILING), counts(&store)), ([false; 3], [2, 1]));
    let request = FindSealed { seals: history.newest(), holds: Vec::new(), limit: 100 };
    assert_eq!(store.find_sealed(&request).unwrap(), SealedFound::default());

    release_all(&mut history, &store);
    history.commit(Index::Keyword, [Op::Veil(veil(FILING, 1))]);
    history.feed(&store);
    assert!(finds(&store, history.view(), FILING), "a replay undoes no release");
    assert_eq!(counts(&store), [1, 0]);
}

#[test]
fn a_public_finding_is_reopened_in_every_view_until_an_admin_decides_again() {
    let (mut history, disk, store) = loaded(3);
    history.commit_to_all([put(FILING, 1)]);
    history.commit(Index::Keyword, [doubt(FILING, 1)]);
    let finding = Op::Settle(Settled { key: key(FILING), nonce: 1, public: Some(Digest::of("text", "{}")) });
    history.commit(Index::Keyword, [finding.clone()]);
    history.commit_to_all([put(FILING, 5)]);
    let held = history.newest();
    history.hold(held);
    history.feed(&store);
    compact(&store);
    let store = restart(store, &disk);
    assert_eq!((shown(&store, history.view(), FILING), counts(&store)), ([false; 3], [1, 1]));

    release_all(&mut history, &store);
    history.commit(Index::Keyword, [finding]);
    history.feed(&store);
    compact(&store);
    let store = restart(store, &disk);
    assert!(finds(&store, history.view(), FILING));
    assert_eq!(shown(&store, View { at: held, seals: history.newest() }, FILING), [false; 3]);
}

#[test]
fn a_trace_withholds_the_next_revision_unless_that_had_come() {
    for had_come in [false, true] {
        let (mut history, _, store) = loaded(3);
        let note = |nonce| Op::Settle(Settled { key: key(FILING), nonce, public: None });
        history.commit(Index::Keyword, [Op::Delete(FILING, 3), note(3 ^ 0xa7c4_0e5b_91d3_62f8)]);
        history.commit(Index::Keyword, had_come.then(|| note(short_hash(&("end of traces", Revision(3))))));
        history.commit_to_all([put(FILING, MAX_REVISION - 1)]);
        history.feed(&store);
        assert_eq!(shown(&store, history.view(), FILING), [had_come; 3]);
    }
}

#[test]
fn an_erased_filing_stays_erased_and_its_correction_is_missing_until_it_has_all_its_vectors() {
    let (mut history, disk, store) = loaded(20);
    history.commit_to_all([put(FILING, 2)]);
    history.commit(Index::Keyword, [Op::Veil(veil(FILING, 2))]);
    history.feed(&store);
    let highest = store.highest_stamps();
    remove(&mut history, &store, 2);
    assert_eq!(files_with(&disk, id(FILING).as_bytes()), [""; 0]);
    let store = restart(store, &disk);
    assert_eq!(store.highest_stamps(), highest, "a forced recovery must step past the removed rows");
    assert_eq!(counts(&store), [0, 0]);

    history.commit_to_all([put(FILING, 1)]);
    history.commit(Index::Keyword, [Op::Stamped(FILING, 2, PutStamp::ZERO, Filing::from_seed(1))]);
    history.feed(&store);
    assert_eq!(Index::ALL.map(|it| read(&store, history.view(), it, [FILING])[0].revision), [None; 3]);

    let corrected = later(&mut history, Index::Keyword, put(FILING, 3));
    history.feed(&store);
    for lacking in [Index::Dense, Index::Token] {
        assert_eq!(missing(&store, history.view(), lacking, None), [(corrected, false)]);
    }
    history.commit_to_all([put(FILING, 3)]);
    history.feed(&store);
    assert!(finds(&store, history.view(), FILING));
}

#[test]
fn an_erased_filing_gives_up_its_entry_once_every_index_has_deleted_it() {
    let (mut history, disk, store) = loaded(20);
    history.commit_to_all([put(FILING, 1)]);
    history.commit(Index::Keyword, [Op::Veil(veil(FILING, 1))]);
    history.feed(&store);
    remove(&mut history, &store, 1);
    history.commit_to_all([Op::Delete(FILING, 1)]);
    history.expire();
    history.feed(&store);
    compact(&store);
    assert_eq!(restart(store, &disk).table_entries(), 20);
}

#[test]
fn a_correction_is_missing_from_its_own_time_once_an_erasure_has_taken_its_drafts_vector() {
    let (mut history, _, store) = loaded(0);
    for revision in [1, 2] {
        history.commit_to_all([Op::Stamped(FILING, revision, PutStamp::ZERO, Filing::from_seed(1))]);
        history.now = history.now.plus_millis(10_000);
    }
    history.commit(Index::Keyword, [Op::Veil(veil(FILING, 2))]);
    let corrected = later(&mut history, Index::Keyword, put(FILING, 3));
    let version = PutVersion { revision: Revision(2), stamp: PutStamp::ZERO };
    history.commit(Index::Dense, [Op::Remove(Removal { key: key(FILING), version })]);
    history.feed(&store);
    assert_eq!(missing(&store, history.view(), Index::Dense, None), [(corrected, false)]);
}

/// A release names the doubts that one replica has listed, so all must have the same.
#[test]
fn a_veil_that_an_earlier_release_left_out_of_its_files_makes_no_doubt_in_a_replay() {
    let (mut history, _, store) = loaded(3);
    history.commit(Index::Keyword, [Op::Veil(veil(FILING, 2))]);
    history.commit(Index::Keyword, [Op::Veil(veil(FILING, 1))]);
    history.feed(&store);
    let standing = store.standings(&GetStandings { view: history.view(), keys: vec![key(FILING)] });
    assert_eq!(standing.unwrap()[0].doubts, [Doubt::of_veil(&veil(FILING, 2))]);
}
