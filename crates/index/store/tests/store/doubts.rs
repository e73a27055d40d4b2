//! A doubt hides a filing at once and in every view, and its settlement brings back all that was put meanwhile.

use tidemark_core::{
    Doubt, Index, PerIndex, Revision, Settled, Timestamp, View, Waiver, limits::MAX_REVISION,
};
use tidemark_requests::{CountWithheld, FindSealed, Missing, SealedFound};
use tidemark_store::Store;

use crate::{
    erasure::{erase, files_with},
    history::{DENSE_DIMS, Filing, History, Op, compact, copy_of, id, key, open, put, restart},
    queries::{Search, finds, keys, read},
    scenarios::loaded,
};

const FILING: u32 = 777;

pub fn doubt(document: u32, through: u64) -> Op {
    Op::Doubt(Doubt::through(key(document), Revision(through), 1))
}

pub fn settle(document: u32) -> Op {
    Op::Settle(Settled::release(key(document), 1))
}

#[test]
fn a_doubted_crowd_that_searches_have_learnt_to_skip_comes_back_with_its_settlement() {
    let (mut history, _, store) = loaded(60);
    let search = Search {
        text: "writ".into(),
        vector: vec![1.0; DENSE_DIMS],
        candidates: 50,
        depth: 50,
        ..Search::default()
    };
    let best =
        Filing { text: "writ writ writ writ".into(), vector: vec![9.0; DENSE_DIMS], ..Filing::from_seed(0) };
    let crowd = 100..3000;
    history.commit_to_all(crowd.clone().map(|document| Op::Put(document, 1, best.clone())));
    history.commit(Index::Keyword, crowd.map(|document| doubt(document, 1)));
    history.feed(&store);
    for _ in 0..2 {
        let found = search.run(&store, history.view());
        assert!([found.keyword, found.dense].iter().all(|list| !keys(list).contains(&key(FILING))));
    }
    assert_eq!(store.progress().doubts, 2900);

    history.commit(Index::Keyword, [settle(FILING), Op::Delete(100, 1)]);
    history.feed(&store);
    let found = search.run(&store, history.view());
    assert_eq!([found.keyword, found.dense].map(|list| keys(&list)[0]), [key(FILING); 2]);
    assert_eq!(store.progress().doubts, 2898);
}

#[test]
fn no_erasure_takes_a_withheld_row() {
    let (mut history, disk, store) = loaded(3);
    history.commit_to_all([put(FILING, 1)]);
    history.commit(Index::Keyword, [doubt(FILING, 1)]);
    history.expire();
    history.feed(&store);
    compact(&store);
    let store = restart(store, &disk);
    let request = FindSealed { seals: history.newest(), holds: Vec::new(), limit: 100 };
    assert_eq!(store.find_sealed(&request).unwrap(), SealedFound::default());
    assert!(!finds(&store, history.view(), FILING));

    history.commit(Index::Keyword, [settle(FILING)]);
    history.feed(&store);
    assert!(finds(&store, history.view(), FILING));
}

#[test]
fn a_settlement_outlasts_its_filings_rows_until_that_is_deleted_for_ever() {
    let (mut history, disk, mut store) = loaded(3);
    history.commit(Index::Keyword, [settle(FILING)]);
    for (deleted, is_kept) in [(1, true), (MAX_REVISION, false)] {
        history.commit_to_all([Op::Delete(FILING, deleted)]);
        for _ in 0..3 {
            history.expire();
            history.feed(&store);
            compact(&store);
        }
        for _ in 0..2 {
            let request = tidemark_requests::GetStandings { view: history.view(), keys: vec![key(FILING)] };
            assert_eq!(store.standings(&request).unwrap()[0].settled.len(), usize::from(is_kept));
            store = restart(store, &disk);
        }
    }
}

#[test]
fn an_erasure_leaves_an_id_only_in_an_open_doubt() {
    let (mut history, disk, store) = loaded(3);
    let ids = ["settled-QZXJ", "deleted-QZXJ", "for-ever-QZXJ", "open-QZXJ"];
    let named = |(document, id): (u32, &str)| match doubt(document, 1) {
        Op::Doubt(doubt) => Op::Doubt(Doubt { id: Some(id.into()), ..doubt }),
        other => other,
    };
    history.commit(Index::Keyword, (FILING..).zip(ids).map(named));
    history.feed(&store);
    compact(&store);
    history.commit(Index::Keyword, [settle(FILING), Op::Delete(FILING + 2, MAX_REVISION)]);
    history.commit(Index::Dense, [Op::Delete(FILING + 1, 1)]);
    let cut = history.newest();
    history.expire();
    history.feed(&store);
    compact(&store);
    erase(&store, cut);
    assert_eq!(ids.map(|id| files_with(&disk, id.as_bytes()).len()), [0, 0, 0, 1]);
    let store = restart(store, &disk);
    history.commit_to_all([put(FILING, 1), put(FILING + 3, 1)]);
    history.feed(&store);
    assert_eq!([FILING, FILING + 3].map(|it| finds(&store, history.view(), it)), [true, false]);
}

#[test]
fn a_revision_above_a_doubt_is_missing_from_the_indexes_that_have_only_doubted_ones() {
    let (mut history, _, store) = loaded(0);
    history.commit_to_all([put(FILING, 1)]);
    history.commit(Index::Keyword, [doubt(FILING, 1)]);
    history.now = history.now.plus_millis(10_000);
    let edited = history.commit(Index::Keyword, [put(FILING, 2)]);
    history.feed(&store);
    assert!(!finds(&store, history.view(), FILING));
    let since = PerIndex::from_fn(|index| {
        let request = Missing {
            view: history.view(),
            index,
            waiver: None,
            after: None,
            limit: 1,
            with_edits: Default::default(),
        };
        store.missing(&request).unwrap().pop().map(|it| it.since)
    });
    assert_eq!(since, PerIndex { keyword: None, dense: Some(edited.time), token: Some(edited.time) });
    assert_ne!(Search::default().run(&store, history.view()).gaps, PerIndex::default());
}

pub fn shown(store: &Store, view: View, document: u32) -> [bool; 3] {
    Index::ALL.map(|index| read(store, view, index, [document])[0].content.is_some())
}

#[test]
fn a_replica_that_lags_hides_a_filing_whether_its_row_is_published_in_hand_or_yet_to_come() {
    for stages_done in 0..4 {
        let (mut history, _, store) = loaded(3);
        history.commit_to_all([put(FILING, 1)]);
        let first_page = history.view();
        history.commit(Index::Keyword, [doubt(FILING, 1)]);
        let seal_after = |stage| {
            let commits = history.commits.keyword.iter().filter(|_| stage == stages_done);
            commits.for_each(|(record, _)| store.seal(Index::Keyword, record));
        };
        seal_after(0);
        let decided = store.decide_keyword(history.commits.keyword[1..2].to_vec()).unwrap();
        seal_after(1);
        let built = store.build_keyword(decided).unwrap();
        seal_after(2);
        store.publish_keyword(built).unwrap();
        seal_after(3);
        for index in [Index::Dense, Index::Token] {
            store.apply(index, &history.commits[index][1..]);
        }

        let view = View { seals: history.newest(), ..first_page };
        assert_eq!(store.applied(), view.at);
        assert!(!finds(&store, view, FILING) && finds(&store, first_page, FILING), "{stages_done}");
        assert_eq!([FILING, 0].map(|it| shown(&store, view, it)), [[false; 3], [true; 3]]);
        assert_eq!(Search::default().run(&store, view).gaps, PerIndex::default());
    }
}

/// The vectors of a correction and of its draft can come in any order with its text. Only their revisions tell them apart.
#[test]
fn no_pairing_of_commits_shows_a_withheld_revision_beside_its_correction() {
    let (mut history, disk, store) = loaded(3);
    let mut holds = Vec::new();
    for (index, revision) in [(Index::Keyword, 1), (Index::Dense, 1), (Index::Keyword, 2), (Index::Token, 1)]
    {
        history.commit(index, [put(FILING, revision)]);
        holds.push(history.newest());
        history.hold(history.newest());
    }
    history.commit(Index::Keyword, [doubt(FILING, 1)]);
    history.commit_to_all([put(FILING, 2)]);
    history.expire();
    history.feed(&store);
    compact(&store);
    let (store, seals) = (restart(store, &disk), history.newest());
    assert!(finds(&store, history.view(), FILING));
    for (held, has_correction) in holds.into_iter().zip([false, false, true, true]) {
        assert_eq!(shown(&store, View { at: held, seals }, FILING), [has_correction, false, false]);
        let at = PerIndex { keyword: seals.keyword, ..held };
        assert_eq!(shown(&store, View { at, seals }, FILING), [true, false, false]);
    }
}

#[test]
fn a_copy_of_the_files_hides_an_earlier_revision_that_arrives_after_the_doubt() {
    let (mut history, _, store) = loaded(3);
    history.commit(Index::Keyword, [doubt(FILING, 2), doubt(FILING, 2), doubt(1, 2), Op::Delete(1, 2)]);
    history.expire();
    history.feed(&store);
    assert_eq!(store.unsaved_doubts().len(), 1, "a doubt that is repeated or already deleted is not stored");
    compact(&store);
    assert_eq!(store.unsaved_doubts(), []);

    let copy = open(&copy_of(&store));
    history.commit_to_all([put(FILING, 1)]);
    history.feed(&copy);
    assert!(finds(&copy, history.view(), 0) && !finds(&copy, history.view(), FILING));
}

#[test]
fn a_withheld_crowd_takes_no_places_in_an_old_view_and_that_hides_no_release_from_later_ones() {
    let (mut history, disk, store) = loaded(60);
    let search = Search { vector: vec![1.0; DENSE_DIMS], candidates: 50, depth: 50, ..Search::default() };
    let public = search.run(&store, history.view()).dense;
    let best = Filing { vector: vec![9.0; DENSE_DIMS], ..Filing::from_seed(0) };
    let crowd = 100..3000;
    history.commit_to_all(crowd.clone().map(|document| Op::Put(document, 1, best.clone())));
    let before = history.newest();
    history.commit(Index::Keyword, crowd.map(|document| doubt(document, 1)));
    let withheld = history.newest();
    history.commit(Index::Keyword, [settle(FILING)]);
    history.feed(&store);
    Index::ALL.into_iter().for_each(|index| _ = store.checkpoint(index).unwrap());

    let store = restart(store, &disk);
    for at in [before, withheld, withheld] {
        assert_eq!(search.run(&store, View { at, seals: history.newest() }).dense, public);
    }
    assert_eq!(keys(&search.run(&store, history.view()).dense)[0], key(FILING));
}

pub fn later(history: &mut History, index: Index, op: Op) -> Timestamp {
    history.now = history.now.plus_millis(1000);
    history.commit(index, [op]).time
}

/// Since when each document is missing, and whether it is waived.
pub fn missing(store: &Store, view: View, index: Index, waiver: Option<Waiver>) -> Vec<(Timestamp, bool)> {
    let found = store
        .missing(&Missing { view, index, waiver, after: None, limit: 10, with_edits: Default::default() })
        .unwrap();
    found.iter().map(|it| (it.since, it.is_waived)).collect()
}

#[test]
fn a_withheld_filing_is_missing_from_no_index() {
    let (mut history, _, store) = loaded(3);
    history.commit(Index::Dense, [put(FILING, 1)]);
    history.commit(Index::Keyword, [doubt(FILING, 1)]);
    history.feed(&store);
    assert_eq!(Search::default().run(&store, history.view()).gaps, PerIndex::default());
}

#[test]
fn a_waiver_does_not_cover_a_filing_that_a_later_doubt_takes_from_an_index() {
    let (mut history, _, store) = loaded(3);
    history.commit_to_all([put(FILING, 1)]);
    let through = later(&mut history, Index::Dense, put(FILING, 2));
    let earlier = history.newest();
    history.commit(Index::Keyword, [doubt(FILING, 1)]);
    history.feed(&store);
    for (granted_at, is_waived) in [(earlier, false), (history.newest(), true)] {
        let waiver = Some(Waiver { through, granted_at });
        for lacking in [Index::Keyword, Index::Token] {
            assert_eq!(missing(&store, history.view(), lacking, waiver), [(through, is_waived)]);
        }
    }
}

#[test]
fn an_erasure_counts_the_withheld_rows_that_an_index_or_a_hold_keeps() {
    let (mut history, _, store) = loaded(0);
    let [live, only_vector, held, replaced, sealed, released, replaced_later, sealed_later] =
        [0, 1, 2, 3, 4, 5, 6, 7];
    history.commit_to_all([put(held, 1)]);
    history.hold(history.newest());
    history
        .commit_to_all([live, replaced, sealed, released, replaced_later, sealed_later].map(|it| put(it, 1)));
    history.commit(Index::Token, [put(only_vector, 1)]);
    history.commit(Index::Keyword, (0..9).map(|it| doubt(it, 1)).chain([settle(released)]));
    history.commit_to_all([put(held, 2), put(replaced, 2), Op::Delete(sealed, 1)]);
    let cut = history.newest();
    history.commit_to_all([put(replaced_later, 2), Op::Delete(sealed_later, 1)]);
    history.feed(&store);

    let request = CountWithheld { view: history.view(), cut, most_ids: 9 };
    let mut count = store.count_withheld(&request, &|| false).unwrap();
    count.ids.sort();
    assert_eq!(
        (count.filings, count.ids),
        (5, [live, only_vector, held, replaced_later, sealed_later].map(id).into())
    );
}

/// Each caught text has a doubt of its own.
#[test]
fn a_doubt_for_each_of_many_drafts_is_noted_at_once() {
    let (mut history, _, store) = loaded(3);
    (0..800).for_each(|seed| history.commit_to_all([Op::Put(FILING, 1, Filing::from_seed(seed))]));
    history.feed(&store);
    let doubts = (0..800).map(|nonce| Op::Doubt(Doubt::through(key(FILING), Revision(1), nonce)));
    history.commit(Index::Keyword, doubts);
    let (done, noted) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        history.feed(&store);
        done.send([0, FILING].map(|document| finds(&store, history.view(), document)))
    });
    assert_eq!(noted.recv_timeout(std::time::Duration::from_secs(60)), Ok([true, false]));
}
