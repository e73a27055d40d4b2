//! The rows that a rule matches, if only hashes of its values are known.

use tidemark_core::{Commit, Digest, HashedFilter, Index};
use tidemark_requests::ListRows;

use crate::{
    history::{Filing, Op, key, of_court},
    scenarios::loaded,
};

#[test]
fn a_hashed_filter_finds_the_unsealed_rows_that_can_still_be_read_in_pages_of_any_size() {
    let (mut history, _disk, store) = loaded(20);
    let in_court = |court| Filing { court, ..Filing::from_seed(0) };
    let commit = |history: &mut crate::history::History, documents: &[u32], revision, court| {
        history.commit(Index::Keyword, documents.iter().map(|&it| Op::Put(it, revision, in_court(court))));
    };
    let [held, deleted, stays, expired] = [101, 102, 103, 104];
    commit(&mut history, &[held, deleted, stays], 1, 99);
    history.hold(history.newest());
    commit(&mut history, &[expired], 1, 99);
    commit(&mut history, &[held, expired], 2, 1);
    history.commit(Index::Dense, [Op::Delete(deleted, 1)]);
    history.expire();
    history.feed(&store);

    let row = |court| Digest::of(&in_court(court).text, &in_court(court).fields());
    let mut expected = [(key(held), vec![row(99), row(1)]), (key(stays), vec![row(99)])];
    expected.sort();
    for limit in [1, 7, 100] {
        let (mut found, mut after) = (Vec::new(), None);
        loop {
            let filters = vec![HashedFilter::of(&of_court(99)).into()];
            let page = store
                .list_rows(
                    &ListRows { view: history.view(), from: Commit::ZERO, filters, after, limit },
                    &|| false,
                )
                .unwrap();
            for filing in page.filings {
                found.push((filing.key, Vec::from_iter(filing.rows.iter().map(|it| it.digest))));
            }
            after = page.last;
            if after.is_none() {
                break;
            }
        }
        assert_eq!(found, expected);
    }
}
