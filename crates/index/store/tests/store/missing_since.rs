//! A document is missing since its first unsealed revision reached another index, however many edits follow.

use tidemark_core::{Index, Timestamp, View, Waiver};
use tidemark_env::MemoryDisk;
use tidemark_requests::Missing;
use tidemark_store::Store;

use crate::history::{History, Op, compact, open, put, restart};

fn missing_from_token(store: &Store, view: View) -> Timestamp {
    let request = Missing { view, index: Index::Token, waiver: None, after: None, limit: 10 };
    let [missing] = &store.missing(&request).unwrap()[..] else { panic!("one document is missing") };
    missing.since
}

/// Puts a revision into the keyword and dense indexes, a second after the last commit. Returns its time.
fn edit(history: &mut History, revision: u64) -> Timestamp {
    history.now = history.now.plus_millis(1000);
    history.commit(Index::Keyword, [put(0, revision)]);
    history.commit(Index::Dense, [put(0, revision)]).time
}

/// Whether a waiver from before them covers the document after each of two seals of earlier revisions, and again once
/// all that the store may forget is gone.
fn waived_after_seals(token_has_held_it: bool) -> Vec<bool> {
    let (disk, mut history) = (MemoryDisk::new(0), History::new());
    let mut store = open(&disk);
    if token_has_held_it {
        history.commit_to_all([put(0, 1)]);
    }
    let waiver = Some(Waiver { through: edit(&mut history, 5), granted_at: history.view().at });
    let is_waived = |store: &Store, view| {
        let request = Missing { view, index: Index::Token, waiver, after: None, limit: 10 };
        store.missing(&request).unwrap()[0].is_waived
    };
    let mut verdicts = Vec::new();
    for sealed in [1, 2] {
        history.commit_to_all([Op::Delete(0, sealed)]);
        history.feed(&store);
        verdicts.push(is_waived(&store, history.view()));
        history.expire();
        history.feed(&store);
        compact(&store);
        store = restart(store, &disk);
        verdicts.push(is_waived(&store, history.view()));
    }
    history.now = history.now.plus_millis(1000);
    history.commit(Index::Keyword, [Op::Delete(0, 5), put(0, 6)]);
    history.feed(&store);
    assert!(!is_waived(&store, history.view()), "revision 6 came after the waiver");
    verdicts
}

#[test]
fn sealing_an_earlier_revision_ends_a_waiver_only_if_it_may_have_made_the_document_missing() {
    assert_eq!(waived_after_seals(false), [true; 4]);
    assert_eq!(waived_after_seals(true), [false; 4]);
}

#[test]
fn a_waiver_ends_with_the_seal_of_all_that_it_covered_however_many_edits_followed() {
    for last in [3, 100] {
        let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
        let waiver = Some(Waiver { through: edit(&mut history, 1), granted_at: history.view().at });
        for revision in 2..=last {
            edit(&mut history, revision);
        }
        history.commit_to_all([Op::Delete(0, 1)]);
        history.feed(&store);
        let request = Missing { view: history.view(), index: Index::Token, waiver, after: None, limit: 10 };
        assert!(!store.missing(&request).unwrap()[0].is_waived, "{last} revisions");
    }
}

#[test]
fn edits_after_a_seal_in_one_index_do_not_move_it() {
    let (disk, mut history) = (MemoryDisk::new(0), History::new());
    let mut store = open(&disk);
    history.commit_to_all([put(0, 1)]);
    history.commit(Index::Token, [Op::Delete(0, 1)]);
    history.feed(&store);
    let arrived = edit(&mut history, 2);
    for revision in 3..300 {
        edit(&mut history, revision);
        if revision % 100 == 0 {
            history.expire();
            history.feed(&store);
            compact(&store);
            store = restart(store, &disk);
        }
        history.feed(&store);
        assert_eq!(missing_from_token(&store, history.view()), arrived, "at revision {revision}");
    }
}

/// The token index has only revision 1 of these, and every index then gets the same late seal. Returns when the first
/// unsealed revision arrived, what the store says, and the time of the last edit.
fn after_a_late_seal(revisions: u64, sealed: u64) -> (Timestamp, Timestamp, Timestamp) {
    let (disk, mut history) = (MemoryDisk::new(0), History::new());
    let store = open(&disk);
    history.commit_to_all([put(0, 1)]);
    let times = Vec::from_iter((2..=revisions).map(|revision| edit(&mut history, revision)));
    history.expire();
    history.feed(&store);
    compact(&store);
    let store = restart(store, &disk);
    history.commit_to_all([Op::Delete(0, sealed)]);
    let now = edit(&mut history, revisions + 1);
    history.feed(&store);
    (times[sealed as usize - 1], missing_from_token(&store, history.view()), now)
}

#[test]
fn a_late_seal_may_cut_the_revisions_anywhere() {
    for sealed in 1..32 {
        let (arrived, since, _) = after_a_late_seal(32, sealed);
        assert_eq!(since, arrived, "sealed through {sealed}");
    }
}

#[test]
fn a_seal_among_the_last_32_of_many_revisions_is_dated_exactly() {
    for sealed in 168..200 {
        let (arrived, since, _) = after_a_late_seal(200, sealed);
        assert_eq!(since, arrived, "sealed through {sealed}");
    }
}

#[test]
fn past_the_arrivals_that_are_kept_it_is_early_and_never_late() {
    for sealed in (1..200).step_by(7) {
        let (arrived, since, now) = after_a_late_seal(200, sealed);
        assert!(since <= arrived, "sealed through {sealed}");
        assert!(arrived.millis_since(since) <= now.millis_since(arrived) / 3, "sealed through {sealed}");
    }
}
