//! Of two puts with one revision, an index holds the one with the higher stamp.

use tidemark_core::{Commit, Index, PutStamp, PutVersion, Revision};
use tidemark_requests::{ExportPuts, Fetch, GetStandings, Removal};
use tidemark_store::Store;
use tidemark_vector::{Corpus, Directive, Generation, Sample};

use crate::{
    history::{DENSE_DIMS, Filing, History, Op, compact, key, restart},
    queries::read,
    scenarios::loaded,
};

fn sent_at(commit: u64, content: u64) -> Op {
    Op::Stamped(0, 1, PutStamp::at(Commit(commit)), Filing::from_seed(content))
}

fn removal_of(sent_at: u64) -> Removal {
    Removal {
        key: key(0),
        version: PutVersion { revision: Revision(2), stamp: PutStamp::at(Commit(sent_at)) },
    }
}

/// With 0, it is a put with `only_if_newer`.
fn edit_sent_at(commit: u64) -> Op {
    Op::Stamped(0, 2, PutStamp::at(Commit(commit)), Filing::from_seed(commit))
}

fn exported_stamp(store: &Store, history: &History, index: Index) -> PutStamp {
    let request = ExportPuts { index, at: history.newest()[index], keys: vec![key(0)] };
    store.export_puts(&request, &|| false).unwrap()[0].stamp
}

#[test]
fn a_late_copy_of_a_draft_loses_to_its_correction_after_merges_and_a_restart() {
    let (mut history, disk, store) = loaded(2);
    history.commit_to_all([sent_at(10, 1)]);
    history.commit_to_all([sent_at(20, 2), sent_at(10, 1)]);
    history.expire();
    history.feed(&store);
    let corrected = Index::ALL.map(|index| read(&store, history.view(), index, [0]));
    compact(&store);
    let store = restart(store, &disk);

    history.commit_to_all([sent_at(10, 1), sent_at(20, 3), sent_at(0, 4)]);
    history.feed(&store);
    assert_eq!(Index::ALL.map(|index| read(&store, history.view(), index, [0])), corrected);
    assert_eq!(
        Index::ALL.map(|index| exported_stamp(&store, &history, index)),
        [PutStamp::at(Commit(20)); 3]
    );
}

#[test]
fn a_vector_that_moves_to_a_new_codebook_keeps_its_stamp_and_its_writers_commit() {
    let (mut history, _, store) = loaded(200);
    history.commit(Index::Dense, [sent_at(10, 5)]);
    history.feed(&store);
    let draft = read(&store, history.view(), Index::Dense, [0]);
    let written = history.newest().dense;
    let mut sample = Sample::new(DENSE_DIMS);
    store.sample(200, &mut sample);
    let generation = Generation(1);
    let install = tidemark_vector::train(generation, &sample, 16, 1, &|| false).unwrap();
    history.directives = vec![install.encode(), Directive::Move { generation, below: 256 }.encode()];
    history.commit(Index::Dense, [sent_at(10, 2)]);
    history.feed(&store);
    assert_eq!(read(&store, history.view(), Index::Dense, [0]), draft);
    let standing =
        store.standings(&GetStandings { view: history.view(), keys: vec![key(0)] }).unwrap().remove(0);
    assert_eq!((standing.born.0.dense, standing.dense_written.0), (history.newest().dense, written));

    history.commit(Index::Dense, [sent_at(11, 3)]);
    history.feed(&store);
    assert_eq!(exported_stamp(&store, &history, Index::Dense), PutStamp::at(Commit(11)));
}

#[test]
fn vectors_that_come_before_their_restored_removal_stay_and_late_copies_lose_to_them() {
    for index in [Index::Dense, Index::Token] {
        let (mut history, disk, mut store) = loaded(2);
        history.commit(index, [edit_sent_at(0)]);
        history.commit(index, [Op::RestoreRemoval(removal_of(20))]);
        for _ in 0..2 {
            history.commit(index, [edit_sent_at(10)]);
            history.commit(index, [edit_sent_at(20)]);
            history.expire();
            history.feed(&store);
            assert_eq!(exported_stamp(&store, &history, index), PutStamp::ZERO);
            compact(&store);
            store = restart(store, &disk);
        }

        history.commit(index, [edit_sent_at(21)]);
        history.feed(&store);
        assert_eq!(exported_stamp(&store, &history, index), PutStamp::at(Commit(21)));
    }
}

#[test]
fn a_late_copy_of_removed_vectors_does_not_push_aside_the_new_ones_in_its_commit() {
    for index in [Index::Dense, Index::Token] {
        let (mut history, _, store) = loaded(2);
        history.commit(index, [edit_sent_at(20)]);
        history.commit(index, [Op::Remove(removal_of(20))]);
        history.commit(index, [edit_sent_at(0), edit_sent_at(20)]);
        history.feed(&store);
        assert_eq!(exported_stamp(&store, &history, index), PutStamp::ZERO);
    }
}

#[test]
fn a_text_that_is_sent_again_keeps_its_first_stamp_until_it_changes() {
    let (mut history, disk, mut store) = loaded(0);
    for (stamp, text, first) in [(3, 0, 3), (5, 0, 3), (7, 0, 3), (9, 1, 9)] {
        history.commit_to_all([Op::Stamped(0, 1, PutStamp(stamp), Filing::from_seed(text))]);
        history.expire();
        history.feed(&store);
        compact(&store);
        store = restart(store, &disk);
        let request = Fetch { view: history.view(), keys: vec![key(0)], snippets: None };
        let fetched = store.fetch(&request, &|| false).unwrap().remove(0).unwrap();
        assert_eq!([fetched.stamp, fetched.first_stamp], [stamp, first].map(PutStamp));
    }
}
