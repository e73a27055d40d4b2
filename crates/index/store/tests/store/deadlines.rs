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
