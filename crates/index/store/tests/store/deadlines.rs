//! The reads that are no stage of a search stop when they are told to.

use tidemark_core::{FieldRoles, Index};
use tidemark_env::MemoryDisk;
use tidemark_requests::{Describe, GetStandings, HoldCosts, Missing, Read, ReadError};

use crate::history::{History, key, open, put};

#[test]
fn reads_that_go_through_documents_can_be_stopped() {
    let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
    history.commit_to_all((0..100).map(|document| put(document, 1)));
    let holds = vec![history.newest()];
    history.commit(Index::Keyword, (0..10_000).map(|document| put(document, 2)));
    history.feed(&store);

    let (view, index, stop) = (history.view(), Index::Dense, &|| true);
    let keys = || Vec::from_iter((0..100).map(key));
    let (at, text_at, seals) = (view.at.dense, view.at.keyword, Some(view.seals));
    let roles = FieldRoles {
        searchable: Vec::new(),
        title: "title".into(),
        citation: "citation".into(),
        date: "date".into(),
    }
    .into();
    let errors = [
        store
            .try_missing(
                &Missing {
                    view,
                    index,
                    waiver: None,
                    after: None,
                    limit: 10,
                    with_edits: Default::default(),
                },
                stop,
            )
            .err(),
        store.read(&Read { index, at, text_at, seals, keys: keys() }, stop).err(),
        store.hold_costs(&HoldCosts { holds }, stop).err(),
        store.describe(&Describe { view, keys: keys(), roles }, stop).err(),
        store.try_standings(&GetStandings { view, keys: keys() }, stop).err(),
    ];
    assert!(errors.iter().all(|error| matches!(error, Some(ReadError::Stopped))), "{errors:?}");
}

#[test]
fn a_read_of_a_commit_with_no_watermark_needs_no_time_for_a_pass_over_the_table() {
    for is_held in [false, true] {
        let (store, mut history) = (open(&MemoryDisk::new(0)), History::new());
        history.commit_to_all((0..5000).map(|document| put(document, 1)));
        history.commit(Index::Dense, [put(0, 2)]);
        let before_watermarks = history.view();
        if is_held {
            history.hold(before_watermarks.at);
        }
        history.has_watermark = |_, _| true;
        // Two of these pass the floor over every commit that has no watermark.
        for _ in 0..3 {
            history.now = history.now.plus_millis(600_000);
            history.expire();
            history.feed(&store);
        }
        history.commit(Index::Dense, [put(1, 2)]);
        history.feed(&store);
        history.has_watermark = |_, _| false;
        history.commit_to_all([]);
        history.feed(&store);

        let hurried = |view| {
            let (index, with_edits) = (Index::Keyword, tidemark_core::Since(true));
            let request = Missing { view, index, waiver: None, after: None, limit: 10, with_edits };
            store.try_missing(&request, &|| true).map(|missing| missing.len())
        };
        assert_eq!(hurried(history.view()), Ok(2));
        assert!(!is_held || hurried(before_watermarks) == Ok(1));
    }
}
