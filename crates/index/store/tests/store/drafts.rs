//! A keyword row carries the digests of what its revision had before it.

use std::collections::BTreeSet;

use tidemark_core::{Digest, Index, SlotRange};
use tidemark_requests::List;
use tidemark_store::Store;

use crate::{
    history::{Filing, History, Op, child_of, compact, of_court, open, restart},
    scenarios::loaded,
};

const COURT: u32 = 9;

fn edition(number: u32) -> Filing {
    Filing { text: format!("edition {number}"), court: COURT, ..Filing::from_seed(0) }
}

fn put(revision: u64, number: u32) -> Op {
    Op::Put(777, revision, edition(number))
}

fn digests(numbers: impl IntoIterator<Item = u32>) -> Option<BTreeSet<Digest>> {
    Some(numbers.into_iter().map(edition).map(|it| Digest::of(&it.text, &it.fields())).collect())
}

fn drafts(store: &Store, history: &History) -> Option<BTreeSet<Digest>> {
    let (view, filter) = (history.view(), of_court(COURT));
    let request = List {
        view,
        filter,
        past_revisions_from: None,
        in_doubt: false,
        doubted: Default::default(),
        after: None,
        limit: 9,
    };
    store.list(&request, &|| false).unwrap().remove(0).drafts
}

#[test]
fn drafts_outlast_their_rows_however_the_commits_are_applied() {
    for commits_a_run in [1, 2, 9] {
        let (mut history, disk, store) = loaded(3);
        let applied = history.commits.keyword.len();
        for ops in [vec![put(1, 0)], vec![put(2, 1)], vec![put(2, 2), put(2, 3)], vec![put(2, 3)]] {
            history.commit(Index::Keyword, ops);
        }
        for run in history.commits.keyword[applied..].chunks(commits_a_run) {
            store.apply(Index::Keyword, run);
        }
        assert_eq!(drafts(&store, &history), digests([1, 2]));

        history.expire();
        history.feed(&store);
        compact(&store);
        let store = open(&child_of(&restart(store, &disk), SlotRange::ALL));
        for (op, expected) in [(put(2, 4), digests([1, 2, 3])), (put(3, 5), digests([]))] {
            history.commit(Index::Keyword, [op]);
            history.feed(&store);
            assert_eq!(drafts(&store, &history), expected);
        }
    }
}

#[test]
fn the_drafts_of_a_revision_that_is_edited_without_end_become_unknown() {
    let (mut history, _, store) = loaded(3);
    for number in 0..20 {
        history.commit(Index::Keyword, [put(1, number)]);
        history.feed(&store);
        compact(&store);
        assert_eq!(drafts(&store, &history), digests(0..number).filter(|_| number <= 16));
    }
}
