//! A veil hides a filing at once and in every view, and leaves its public correction.

use tidemark_core::{
    Commit, Index, MarkKind, PerIndex, PutStamp, Revision, Timestamp, VectorMark, Veil, View, Waiver,
};
use tidemark_env::MemoryDisk;
use tidemark_requests::{FindSealed, GetDueMarks, Held, Missing, MissingDocument};
use tidemark_store::Store;

use crate::{
    erasure::{erase, files_with},
    history::{DENSE_DIMS, Filing, History, Op, compact, id, key, open, put, restart, veil},
    queries::{Search, finds, keys, read},
    scenarios::loaded,
};

const SEALED_COURT: u32 = 8;
const PUBLIC_COURT: u32 = 9;
const FILING: u32 = 777;

/// As a gateway saves it, so that an erasure takes the vectors from before it.
fn veil_with_mark(history: &mut History, veil: Veil) {
    let mark = VectorMark { key: veil.key, kind: MarkKind::Veiled, at: history.newest() };
    history.commit(Index::Keyword, [Op::Veil(veil), Op::Mark(mark)]);
}

fn in_court(revision: u64, court: u32) -> Op {
    Op::Put(FILING, revision, Filing { court, ..Filing::from_seed(revision) })
}

/// Commits what a gateway makes of puts in the sealed court.
fn veil_all(history: &mut History, documents: impl IntoIterator<Item = u32>, revision: u64) {
    let stamp = PutStamp::after(history.newest().keyword);
    let veils = documents.into_iter().map(|document| Op::Veil(veil(document, revision, stamp, SEALED_COURT)));
    history.commit(Index::Keyword, veils);
}

fn later(history: &mut History, index: Index, op: Op) -> Timestamp {
    history.now = history.now.plus_millis(1000);
    history.commit(index, [op]).time
}

fn missing(store: &Store, view: View, index: Index, waiver: Option<Waiver>) -> Vec<(Timestamp, bool)> {
    let found = store.missing(&Missing { view, index, waiver, after: None, limit: 10 }).unwrap();
    found.iter().map(|&MissingDocument { since, is_waived, .. }| (since, is_waived)).collect()
}

/// Does an erasure's work in the log and in the store.
fn erase_all(history: &mut History, store: &Store) {
    let request = FindSealed { seals: history.newest(), holds: Vec::new(), limit: 100 };
    for (index, rows) in store.find_sealed(&request).unwrap().veiled.iter() {
        assert!(rows.iter().all(|row| row.key == key(FILING)));
        history.commit(index, rows.iter().copied().map(Op::Remove));
    }
    let cut = history.newest();
    history.expire();
    history.feed(store);
    Index::ALL.into_iter().for_each(|index| _ = store.checkpoint(index).unwrap());
    erase(store, cut);
}

#[test]
fn a_replica_that_lags_hides_a_filing_whether_its_row_is_published_in_hand_or_yet_to_come() {
    for stages_done in 0..4 {
        let (mut history, _, store) = loaded(3);
        history.commit_to_all([in_court(1, SEALED_COURT)]);
        let first_page = history.view();
        // With no stamp, only the row's fields show that it is covered.
        history.commit(Index::Keyword, [Op::Veil(veil(FILING, 1, PutStamp::ZERO, SEALED_COURT))]);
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
        assert!(Index::ALL.into_iter().all(|index| read(&store, view, index, [FILING])[0].content.is_none()));
        assert!(Index::ALL.into_iter().all(|index| read(&store, view, index, [0])[0].content.is_some()));
        assert_eq!(Search::default().run(&store, view).gaps, PerIndex::default());
    }
}

#[test]
fn a_correction_uses_the_vectors_again_and_a_hold_keeps_hiding_the_draft() {
    for revision in [1, 2] {
        let (mut history, disk, store) = loaded(3);
        history.commit_to_all([in_court(1, SEALED_COURT)]);
        let held = history.newest();
        history.hold(held);
        veil_all(&mut history, [FILING], 1);
        history.feed(&store);
        for index in Index::ALL {
            let hidden = read(&store, history.view(), index, [FILING]).remove(0);
            assert_eq!((hidden.revision, hidden.is_veiled, hidden.content), (Some(Revision(1)), true, None));
        }

        history.commit(Index::Keyword, [in_court(revision, PUBLIC_COURT)]);
        history.expire();
        history.feed(&store);
        compact(&store);
        let store = restart(store, &disk);
        assert!(finds(&store, history.view(), FILING));
        assert!(!finds(&store, View { at: held, seals: history.newest() }, FILING));
    }
}

/// Whether a read of a past commit gives the filing's vectors. The gateway saves the marks that are due, and adds the newest texts.
fn is_read_at(history: &mut History, store: &Store, index: Index, at: Commit) -> bool {
    let due = store.due_marks(&GetDueMarks { view: history.view(), limit: 9 }, &|| false).unwrap();
    history.commit(Index::Keyword, due.marks.into_iter().map(Op::Mark));
    history.feed(store);
    let mut view = history.view();
    view.at[index] = at;
    let documents = read(store, view, index, [FILING, 0]);
    assert!(documents[1].content.is_some());
    documents[0].content.is_some()
}

#[test]
fn a_held_read_hides_a_drafts_vectors_but_not_those_of_its_correction_or_a_later_revision() {
    let (mut history, disk, store) = loaded(3);
    let holds = [(1, SEALED_COURT), (1, PUBLIC_COURT), (2, PUBLIC_COURT)].map(|(revision, court)| {
        history.now = history.now.plus_millis(60_000);
        history.commit_to_all([Op::Put(
            FILING,
            revision,
            Filing { court, ..Filing::from_seed(court.into()) },
        )]);
        let held = history.newest();
        history.hold(held);
        held
    });
    history.commit(Index::Keyword, [Op::Veil(veil(FILING, 1, PutStamp::ZERO, SEALED_COURT))]);
    history.expire();
    history.feed(&store);
    compact(&store);
    let store = restart(store, &disk);
    for index in [Index::Dense, Index::Token] {
        let shown = holds.map(|held| is_read_at(&mut history, &store, index, held[index]));
        assert_eq!(shown, [false, true, true], "{index}");
    }
}

#[test]
fn a_held_read_hides_a_drafts_vectors_whose_clock_was_ahead() {
    let (mut history, _, store) = loaded(3);
    history.commit(Index::Keyword, [in_court(1, SEALED_COURT)]);
    history.now = history.now.plus_millis(60_000);
    history.commit(Index::Token, [in_court(1, SEALED_COURT)]);
    let held = history.newest();
    history.hold(held);
    history.commit_to_all([in_court(2, PUBLIC_COURT)]);
    history.commit(Index::Keyword, [Op::Veil(veil(FILING, 1, PutStamp::ZERO, SEALED_COURT))]);
    history.feed(&store);
    assert!(!is_read_at(&mut history, &store, Index::Token, held.token));
}

#[test]
fn a_held_read_hides_a_drafts_vectors_on_a_replica_that_has_yet_to_apply_their_replacement() {
    let (mut history, _, late) = loaded(3);
    history.commit_to_all([in_court(1, SEALED_COURT)]);
    let held = history.newest();
    history.hold(held);
    history.now = history.now.plus_millis(60_000);
    history.commit(Index::Keyword, [Op::Veil(veil(FILING, 1, PutStamp::ZERO, SEALED_COURT))]);
    let corrected = history.commit(Index::Keyword, [in_court(2, PUBLIC_COURT)]).commit;
    history.feed(&late);
    history.commit_to_all([in_court(2, PUBLIC_COURT)]);
    let current = open(&MemoryDisk::new(1));
    history.feed(&current);
    for index in [Index::Dense, Index::Token] {
        assert!(!is_read_at(&mut history, &current, index, held[index]));
        history.commits.keyword.iter().for_each(|(record, _)| late.seal(Index::Keyword, record));
        let seals = PerIndex { keyword: history.newest().keyword, ..held };
        let view = View { at: PerIndex { keyword: corrected, ..held }, seals };
        let documents = read(&late, view, index, [FILING, 0]);
        assert_eq!([0, 1].map(|place| documents[place].content.is_some()), [false, true], "{index}");
    }
}

#[test]
fn a_copy_of_the_files_hides_an_earlier_revision_that_arrives_after_the_veil() {
    let (mut history, _, store) = loaded(3);
    veil_all(&mut history, [FILING], 2);
    history.expire();
    history.feed(&store);
    assert_eq!(store.unsaved_veils().len(), 1);
    compact(&store);
    assert_eq!(store.unsaved_veils(), []);

    let disk = MemoryDisk::new(2);
    for (path, bytes) in store.export().unwrap() {
        Store::install(&disk, &path, 0, &bytes, true).unwrap();
    }
    let copy = open(&disk);
    history.commit_to_all([in_court(1, PUBLIC_COURT)]);
    history.feed(&copy);
    assert!(finds(&copy, history.view(), 0) && !finds(&copy, history.view(), FILING));
}

#[test]
fn a_veiled_crowd_takes_no_places_in_a_held_search_and_comes_back_with_its_corrections() {
    let (mut history, _, store) = loaded(60);
    let search = Search { vector: vec![1.0; DENSE_DIMS], candidates: 50, depth: 50, ..Search::default() };
    let public = search.run(&store, history.view()).dense;
    let best = |court| Filing { court, vector: vec![9.0; DENSE_DIMS], ..Filing::from_seed(0) };
    let crowd = 100..3000;
    history.commit_to_all(crowd.clone().map(|document| Op::Put(document, 1, best(SEALED_COURT))));
    let held = history.newest();
    veil_all(&mut history, crowd, 1);
    history.feed(&store);
    // The searches at the newest commits leave the crowd with its segment, for later ones to skip.
    for at in [held, history.newest(), history.newest()] {
        assert_eq!(search.run(&store, View { at, seals: history.newest() }).dense, public);
    }

    history.commit(Index::Keyword, [Op::Put(FILING, 1, best(PUBLIC_COURT))]);
    history.feed(&store);
    assert_eq!(keys(&search.run(&store, history.view()).dense)[0], key(FILING));
}

#[test]
fn a_search_of_an_old_view_after_a_restart_hides_no_correction_from_later_views() {
    let (mut history, disk, store) = loaded(60);
    let search = Search { vector: vec![1.0; DENSE_DIMS], candidates: 50, depth: 50, ..Search::default() };
    let public = search.run(&store, history.view()).dense;
    let best = |court| Filing { court, vector: vec![9.0; DENSE_DIMS], ..Filing::from_seed(0) };
    let crowd = 100..3000;
    history.commit_to_all(crowd.clone().map(|document| Op::Put(document, 1, best(SEALED_COURT))));
    veil_all(&mut history, crowd, 1);
    let veiled = history.newest();
    history.commit(Index::Keyword, [Op::Put(FILING, 1, best(PUBLIC_COURT))]);
    history.feed(&store);
    Index::ALL.into_iter().for_each(|index| _ = store.checkpoint(index).unwrap());
    drop(store);

    let store = open(&disk);
    assert_eq!(search.run(&store, View { at: veiled, seals: history.newest() }).dense, public);
    assert_eq!(keys(&search.run(&store, history.view()).dense)[0], key(FILING));
}

#[test]
fn puts_that_became_veils_change_no_score_and_are_not_missing() {
    let (mut history, _, store) = loaded(60);
    let before = Search::default().run(&store, history.view());
    history.commit(Index::Dense, (100..400).map(|document| put(document, 1)));
    veil_all(&mut history, 100..400, 1);
    history.commit(Index::Token, (100..300).map(|document| put(document, 1)));
    history.feed(&store);
    assert_eq!(Search::default().run(&store, history.view()), before);
}

#[test]
fn the_public_successor_of_a_veiled_filing_is_missing_from_its_own_time() {
    let (mut history, _, store) = loaded(3);
    history.commit_to_all([in_court(1, SEALED_COURT)]);
    veil_all(&mut history, [FILING], 1);
    let arrived = later(&mut history, Index::Dense, in_court(2, PUBLIC_COURT));
    history.feed(&store);
    for lacking in [Index::Keyword, Index::Token] {
        assert_eq!(missing(&store, history.view(), lacking, None), [(arrived, false)]);
    }
}

#[test]
fn a_waiver_of_a_veiled_draft_does_not_cover_its_successor() {
    for revision in [1, 2] {
        let (mut history, _, store) = loaded(3);
        later(&mut history, Index::Keyword, in_court(1, SEALED_COURT));
        let through = later(&mut history, Index::Dense, in_court(1, SEALED_COURT));
        let waiver = Some(Waiver { through, granted_at: history.newest() });
        veil_all(&mut history, [FILING], 1);
        let arrived = later(&mut history, Index::Keyword, in_court(revision, PUBLIC_COURT));
        history.feed(&store);
        assert_eq!(missing(&store, history.view(), Index::Token, waiver), [(arrived, false)]);
    }
}

#[test]
fn a_waiver_does_not_cover_a_filing_that_a_later_veil_takes_from_the_keyword_index() {
    let (mut history, _, store) = loaded(3);
    history.commit_to_all([in_court(1, SEALED_COURT)]);
    let through = later(&mut history, Index::Dense, in_court(2, PUBLIC_COURT));
    let earlier = history.newest();
    veil_all(&mut history, [FILING], 1);
    history.feed(&store);
    for (granted_at, is_waived) in [(earlier, false), (history.newest(), true)] {
        let waiver = Some(Waiver { through, granted_at });
        assert_eq!(missing(&store, history.view(), Index::Keyword, waiver), [(through, is_waived)]);
    }

    erase_all(&mut history, &store);
    let waiver = Some(Waiver { through, granted_at: earlier });
    assert_eq!(missing(&store, history.view(), Index::Keyword, waiver), [(through, false)]);
}

#[test]
fn an_erasure_removes_a_veiled_filing_and_leaves_its_revision_to_a_correction() {
    for indexes in [&Index::ALL[..], &[Index::Dense, Index::Token]] {
        let (mut history, disk, store) = loaded(20);
        let unaffected = history.newest();
        indexes.iter().for_each(|&index| _ = history.commit(index, [in_court(1, SEALED_COURT)]));
        let stamp = PutStamp::after(history.newest().keyword);
        veil_with_mark(&mut history, veil(FILING, 1, stamp, SEALED_COURT));
        history.feed(&store);
        compact(&store);
        assert_eq!(files_with(&disk, id(FILING).as_bytes()).len(), indexes.len());
        let request =
            FindSealed { seals: history.newest(), holds: vec![unaffected, history.newest()], limit: 0 };
        assert_eq!(store.find_sealed(&request).unwrap().keeping, [false, true]);

        erase_all(&mut history, &store);
        assert_eq!(files_with(&disk, id(FILING).as_bytes()), [""; 0]);
        let store = restart(store, &disk);
        assert_eq!(
            read(&store, history.view(), Index::Keyword, [FILING])[0],
            Held { is_veiled: true, ..Held::default() }
        );

        let corrected = later(&mut history, Index::Keyword, in_court(1, PUBLIC_COURT));
        history.feed(&store);
        for lacking in [Index::Dense, Index::Token] {
            assert_eq!(missing(&store, history.view(), lacking, None), [(corrected, false)]);
        }
        history.commit(Index::Dense, [in_court(1, PUBLIC_COURT)]);
        history.commit(Index::Token, [Op::Stamped(FILING, 1, PutStamp::ZERO, Filing::from_seed(1))]);
        history.feed(&store);
        assert!(finds(&store, history.view(), FILING));
    }
}

#[test]
fn a_put_that_had_lost_to_an_erased_row_still_loses() {
    let (mut history, disk, store) = loaded(3);
    history.commit_to_all([in_court(2, SEALED_COURT)]);
    let sparing = Veil { spares_earlier: true, ..Veil::whole(key(FILING), Revision(2)) };
    veil_with_mark(&mut history, sparing);
    history.feed(&store);
    erase_all(&mut history, &store);
    let store = restart(store, &disk);
    history.commit_to_all([in_court(1, PUBLIC_COURT)]);
    history.feed(&store);
    for index in Index::ALL {
        assert_eq!(read(&store, history.view(), index, [FILING])[0].revision, None);
    }
}

/// A forced recovery must step past these, or no vector of the filing could be put again.
#[test]
fn the_highest_stamps_include_those_of_erased_rows() {
    let (mut history, disk, store) = loaded(3);
    history.commit_to_all([in_court(1, SEALED_COURT)]);
    veil_all(&mut history, [FILING], 1);
    history.feed(&store);
    let highest = store.highest_stamps();
    erase_all(&mut history, &store);
    assert_eq!(restart(store, &disk).highest_stamps(), highest);
}

#[test]
fn an_erased_filing_gives_up_its_entry_once_every_index_has_deleted_it() {
    let (mut history, disk, store) = loaded(20);
    history.commit_to_all([in_court(1, SEALED_COURT)]);
    veil_all(&mut history, [FILING], 1);
    history.feed(&store);
    erase_all(&mut history, &store);
    history.commit_to_all([Op::Delete(FILING, 1)]);
    history.expire();
    history.feed(&store);
    compact(&store);
    assert_eq!(restart(store, &disk).table_entries(), 20);
}

#[test]
fn an_erasure_removes_a_veiled_draft_and_spares_its_correction() {
    let (mut history, disk, store) = loaded(20);
    let draft =
        Filing { court: SEALED_COURT, other_field: Some("\"Qx7vKz9jW\"".into()), ..Filing::from_seed(0) };
    history.commit_to_all([Op::Put(FILING, 1, draft)]);
    history.feed(&store);
    compact(&store);
    veil_all(&mut history, [FILING], 1);
    history.commit(Index::Keyword, [in_court(1, PUBLIC_COURT)]);
    history.feed(&store);
    assert_eq!(files_with(&disk, b"Qx7vKz9jW").len(), 1);
    erase_all(&mut history, &store);
    assert_eq!(files_with(&disk, b"Qx7vKz9jW"), [""; 0]);
    assert!(finds(&store, history.view(), FILING));
}

#[test]
fn a_veil_that_is_repeated_or_already_deleted_is_not_stored() {
    let (mut history, _, store) = loaded(3);
    let whole = |document| Op::Veil(Veil::whole(key(document), Revision(2)));
    history.commit(Index::Keyword, [whole(0), whole(1), Op::Delete(1, 2)]);
    history.commit(Index::Keyword, [whole(0), Op::Veil(veil(0, 2, PutStamp::at(Commit(2)), SEALED_COURT))]);
    history.feed(&store);
    assert_eq!(store.unsaved_veils(), [Veil::whole(key(0), Revision(2))]);
}

/// This took hours when each veil tested every row against all the others.
#[test]
fn a_veil_for_each_of_many_drafts_is_noted_at_once() {
    let (mut history, _, store) = loaded(3);
    let other_field = Some(format!("{:?}", Vec::from_iter(0..200)));
    for court in 0..800 {
        let draft = Filing { court, other_field: other_field.clone(), ..Filing::from_seed(0) };
        history.commit_to_all([Op::Put(FILING, 1, draft)]);
    }
    Index::ALL.into_iter().for_each(|index| store.apply(index, &history.commits[index][1..]));
    let stamp = PutStamp::before(Commit(401));
    history.commit(Index::Keyword, (0..400).map(|court| Op::Veil(veil(FILING, 1, stamp, court))));
    let (done, noted) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        history.feed(&store);
        let is_shown = |commit| {
            let view = View { at: PerIndex::from_fn(|_| Commit(commit)), ..history.view() };
            finds(&store, view, FILING)
        };
        done.send([401, 402].map(is_shown))
    });
    assert_eq!(noted.recv_timeout(std::time::Duration::from_secs(60)), Ok([false, true]));
}
