//! A doubt hides a filing at once and in every view, and its settlement brings back all that was put meanwhile.

use tidemark_core::{
    Cause, Doubt, Index, PerIndex, PutStamp, Revision, Sealing, Settled, limits::MAX_REVISION,
};
use tidemark_requests::{FindSealed, Missing, SealedFound};

use crate::{
    erasure::{erase, files_with},
    history::{DENSE_DIMS, Filing, Op, compact, key, put, restart, veil},
    queries::{Search, finds, keys},
    scenarios::loaded,
};

const FILING: u32 = 777;

pub fn doubt(document: u32, through: u64) -> Op {
    let (key, through) = (key(document), Revision(through));
    Op::Doubt(Doubt {
        key,
        nonce: 1,
        id: None,
        through,
        cause: Cause::EarlierText,
        if_sealed: Sealing::Delete(through),
    })
}

pub fn settle(document: u32) -> Op {
    Op::Settle(Settled { key: key(document), nonce: 1, public: None })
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
fn no_erasure_takes_a_doubted_text_or_the_veiled_vectors_that_it_would_use() {
    let (mut history, disk, store) = loaded(3);
    let in_court = |court| Op::Put(FILING, 1, Filing { court, ..Filing::from_seed(1) });
    history.commit_to_all([in_court(8)]);
    history.commit(Index::Keyword, [Op::Veil(veil(FILING, 1, PutStamp::ZERO, 8))]);
    history.commit(Index::Keyword, [in_court(9), doubt(FILING, 1)]);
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
    assert_eq!(restart(store, &disk).progress().doubts, 1);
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
        let request = Missing { view: history.view(), index, waiver: None, after: None, limit: 1 };
        store.missing(&request).unwrap().pop().map(|it| it.since)
    });
    assert_eq!(since, PerIndex { keyword: None, dense: Some(edited.time), token: Some(edited.time) });
    assert_ne!(Search::default().run(&store, history.view()).gaps, PerIndex::default());
}
