//! Which of a veiled filing's vectors are sealed for good, and which an erasure takes.

use tidemark_core::{Commits, Index, MarkKind, PutStamp, SlotRange, VectorMark, View, limits::MAX_REVISION};
use tidemark_env::MemoryDisk;
use tidemark_requests::{FindSealed, GetDueMarks, SealedFound};
use tidemark_store::Store;

use crate::{
    doubts::{doubt, settle},
    erasure::erase,
    history::{Filing, History, Op, child_of, compact, key, open, restart, veil},
    queries::{finds, read},
    scenarios::loaded,
};

const SEALED_COURT: u32 = 8;
const PUBLIC_COURT: u32 = 9;
const FILING: u32 = 777;

struct Story {
    history: History,
    disk: MemoryDisk,
    store: Store,
    /// One for each put of vectors.
    holds: Vec<Commits>,
}

impl Story {
    /// Revision 1 is veiled, and has vectors.
    fn veiled() -> Self {
        let (history, disk, store) = loaded(3);
        let mut story = Self { history, disk, store, holds: Vec::new() }.text(1, SEALED_COURT).vectors(1, 0);
        let mark = VectorMark { key: key(FILING), kind: MarkKind::Veiled, at: story.history.newest() };
        let veil = veil(FILING, 1, PutStamp::after(mark.at.keyword), SEALED_COURT);
        story.history.commit(Index::Keyword, [Op::Veil(veil), Op::Mark(mark)]);
        story
    }

    /// Revision 1 has vectors, and all revisions are in doubt.
    fn doubted() -> Self {
        let (history, disk, store) = loaded(3);
        let mut story = Self { history, disk, store, holds: Vec::new() }.text(1, SEALED_COURT).vectors(1, 0);
        story.history.commit(Index::Keyword, [doubt(FILING, MAX_REVISION)]);
        story
    }

    fn found_public(mut self) -> Self {
        let mark = VectorMark { key: key(FILING), kind: MarkKind::Corrected, at: self.history.newest() };
        self.history.commit(Index::Keyword, [settle(FILING), Op::Mark(mark)]);
        self
    }

    fn expired(mut self) -> Self {
        self.history.expire();
        self.history.feed(&self.store);
        compact(&self.store);
        self
    }

    fn text(mut self, revision: u64, court: u32) -> Self {
        self.history
            .commit(Index::Keyword, [Op::Put(FILING, revision, Filing { court, ..Filing::from_seed(1) })]);
        self
    }

    fn vectors(mut self, revision: u64, content: u64) -> Self {
        for index in [Index::Dense, Index::Token] {
            self.history.commit(index, [Op::Put(FILING, revision, Filing::from_seed(content))]);
        }
        self.holds.push(self.history.newest());
        self.history.hold(self.history.newest());
        self.history.commit_to_all([]);
        self
    }

    fn due(&self) -> Vec<VectorMark> {
        self.history.feed(&self.store);
        self.store.due_marks(&GetDueMarks { view: self.history.view(), limit: 9 }, &|| false).unwrap().marks
    }

    fn marked(mut self) -> Self {
        let due = self.due();
        self.history.commit(Index::Keyword, due.into_iter().map(Op::Mark));
        assert_eq!(self.due(), []);
        self
    }

    /// Whether each put of vectors can be read, and is scored beside the newest text, after a restart and a split.
    fn shown(self) -> Vec<bool> {
        let Self { mut history, disk, store, holds } = self.marked();
        history.expire();
        history.feed(&store);
        compact(&store);
        let store = open(&child_of(&restart(store, &disk), SlotRange::ALL));
        let is_shown = |held: Commits| {
            let seals = history.newest();
            let view = View { at: Commits { keyword: seals.keyword, ..held }, seals };
            let is_found = finds(&store, view, FILING);
            for index in [Index::Dense, Index::Token] {
                assert_eq!(read(&store, view, index, [FILING])[0].content.is_some(), is_found);
            }
            is_found
        };
        holds.into_iter().map(is_shown).collect()
    }

    fn survey(&self) -> SealedFound {
        self.history.feed(&self.store);
        let request = FindSealed { seals: self.history.newest(), holds: self.holds.clone(), limit: 9 };
        self.store.find_sealed(&request).unwrap()
    }
}

#[test]
fn a_drafts_vectors_are_sealed_for_good_once_the_correction_has_its_own() {
    for revision in [1, 2] {
        let corrected = || Story::veiled().text(revision, PUBLIC_COURT);
        assert_eq!(corrected().shown(), [true]);
        assert_eq!(corrected().vectors(revision, 1).shown(), [false, true]);
        assert_eq!(corrected().marked().vectors(revision, 1).shown(), [false, true]);
        assert_eq!(Story::veiled().vectors(revision, 1).text(revision, PUBLIC_COURT).shown(), [false, true]);
    }
}

#[test]
fn a_drafts_vectors_stay_its_own_if_they_come_late_or_are_sent_again() {
    let corrected = |revision| Story::veiled().text(revision, PUBLIC_COURT).marked();
    assert_eq!(corrected(2).vectors(1, 1).vectors(2, 2).shown(), [false, false, true]);
    assert_eq!(corrected(1).vectors(1, 0).vectors(1, 2).shown(), [false, false, true]);
}

#[test]
fn a_drafts_vectors_stay_its_own_if_they_are_delivered_again_after_the_corrections() {
    let corrected = Story::veiled().text(1, PUBLIC_COURT).marked().vectors(1, 1);
    assert_eq!(corrected.vectors(1, 0).vectors(1, 1).shown(), [false, false, false, true]);
}

/// The correction's own vectors are replaced, and expire, before anyone asks for marks.
fn is_draft_shown_after_expiry(revision: u64) -> bool {
    let mut story = Story::veiled().text(revision, PUBLIC_COURT);
    story.history.hold(story.history.newest());
    story.history.commit_to_all([]);
    for index in [Index::Dense, Index::Token] {
        story.history.commit(index, [Op::Put(FILING, revision, Filing::from_seed(1))]);
    }
    let mut story = story.text(3, PUBLIC_COURT).vectors(3, 2);
    story.history.expire();
    story.history.feed(&story.store);
    compact(&story.store);
    story.shown()[0]
}

#[test]
fn a_drafts_vectors_are_sealed_though_those_of_the_correction_have_expired() {
    assert!(![1, 2].into_iter().any(is_draft_shown_after_expiry), "the draft's vectors are shown");
}

/// A known issue. See journal/bugs/hold-gives-veiled-vectors.md.
#[test]
#[should_panic(expected = "the correction's vectors are sealed")]
fn a_corrections_vectors_that_came_before_its_text_outlast_later_edits() {
    let story = Story::veiled().vectors(1, 1).text(1, PUBLIC_COURT).marked().vectors(1, 2);
    assert!(story.shown()[1], "the correction's vectors are sealed");
}

#[test]
fn a_corrections_vectors_outlast_later_edits() {
    let corrected = || Story::veiled().text(1, PUBLIC_COURT).marked();
    assert_eq!(corrected().vectors(1, 0).shown(), [true, true]);
    assert_eq!(corrected().text(2, PUBLIC_COURT).vectors(2, 1).shown(), [true, true]);
    assert_eq!(corrected().vectors(1, 1).vectors(1, 2).shown(), [false, true, true]);
}

#[test]
fn vectors_that_were_sent_again_stay_public_whichever_copies_have_been_merged_away() {
    let mut story = Story::veiled().text(1, PUBLIC_COURT).marked();
    for _ in 0..8 {
        story.history.floor.dense.0 = story.history.newest().dense.0 - 2;
        story.history.commit(Index::Dense, [Op::Put(FILING, 1, Filing::from_seed(0))]);
        story.history.feed(&story.store);
        compact(&story.store);
        assert_eq!(story.due(), []);
    }
}

#[test]
fn a_replica_that_has_noted_a_mark_past_the_view_names_its_commit() {
    let story = Story::veiled().text(2, PUBLIC_COURT).vectors(2, 1);
    let view = story.history.view();
    let story = story.marked();
    let reply = story.store.due_marks(&GetDueMarks { view, limit: 9 }, &|| false).unwrap();
    assert_eq!((reply.marks, reply.noted), (vec![], view.seals.keyword.next()));
}

#[test]
fn an_erasure_ends_a_hold_in_which_a_correction_used_its_drafts_vectors() {
    let mut story = Story::veiled().text(2, PUBLIC_COURT);
    story.holds = vec![story.history.newest()];
    assert_eq!(story.survey().keeping, [false]);
    assert_eq!(story.vectors(2, 1).survey().keeping, [true, false]);
}

#[test]
fn vectors_that_came_after_the_veil_outlast_one_erasure() {
    let taken = |story: &Story| story.survey().veiled.values().map(Vec::len).collect::<Vec<_>>();
    assert_eq!(taken(&Story::veiled().vectors(1, 0)), [1, 1, 1]);
    let mut story = Story::veiled().vectors(1, 1);
    assert_eq!(taken(&story), [1, 0, 0]);

    let cut = story.history.newest();
    story.history.held = Default::default();
    story.history.expire();
    story.history.feed(&story.store);
    compact(&story.store);
    erase(&story.store, cut);
    assert_eq!(taken(&story), [1, 1, 1]);
}

#[test]
fn a_veil_without_a_mark_spares_all_vectors_once() {
    let mut story = Story::veiled().text(2, SEALED_COURT).vectors(2, 1);
    let stamp = PutStamp::after(story.history.newest().keyword);
    story.history.commit(Index::Keyword, [Op::Veil(veil(FILING, 2, stamp, SEALED_COURT))]);
    assert_eq!(Vec::from_iter(story.survey().veiled.values().map(Vec::len)), [1, 0, 0]);
}

/// A known issue. The second vectors are another draft's, from a writer that lags behind the corrected text.
#[test]
#[should_panic(expected = "the late draft's vectors are shown")]
fn a_drafts_vectors_that_first_come_after_the_corrected_text_are_sealed() {
    let story = Story::veiled().text(1, PUBLIC_COURT).marked().vectors(1, 1).vectors(1, 2);
    assert!(!story.shown()[1], "the late draft's vectors are shown");
}

#[test]
fn vectors_that_a_correction_kept_stay_public_though_those_of_later_edits_have_expired() {
    for revision in [1, 2] {
        let mut story = Story::veiled().text(revision, PUBLIC_COURT).vectors(1, 0).text(3, PUBLIC_COURT);
        for content in [1, 2] {
            story.history.commit(Index::Dense, [Op::Put(FILING, 3, Filing::from_seed(content))]);
        }
        assert_eq!(story.text(4, PUBLIC_COURT).vectors(4, 3).expired().shown(), [true; 3]);
    }
}

#[test]
fn a_finding_that_a_redaction_is_public_gives_back_no_vectors_of_its_draft() {
    for revision in [1, 2] {
        let redacted = || Story::doubted().text(revision, PUBLIC_COURT);
        assert_eq!(redacted().found_public().shown(), [true]);
        assert_eq!(redacted().vectors(revision, 1).found_public().shown(), [false, true]);
        assert_eq!(
            redacted().found_public().vectors(revision, 1).vectors(revision, 2).shown(),
            [false, true, true]
        );
        let edited = redacted().vectors(revision, 1).found_public().text(3, PUBLIC_COURT).vectors(3, 2);
        assert_eq!(edited.expired().shown(), [false, true, true]);
    }
}

#[test]
fn vectors_that_a_correction_kept_stay_public_though_a_later_revision_replaces_its_copy_of_them() {
    let corrected = Story::veiled().text(1, PUBLIC_COURT).marked();
    assert_eq!(corrected.text(2, PUBLIC_COURT).vectors(2, 0).vectors(2, 1).shown(), [true; 3]);
}
