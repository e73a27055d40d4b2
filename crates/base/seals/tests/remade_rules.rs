//! An imported rule is made this cluster's own while writers go on.

use std::sync::Arc;

use tidemark_core::{Commit, Condition, DocKey, Filter, PutStamp, PutVersion, Revision, Scalar, Timestamp};
use tidemark_seals::*;

#[test]
fn a_doubted_edit_that_is_sent_again_before_the_sweep_is_only_veiled() {
    let filter = Arc::new(Filter(vec![("docket".into(), Condition::AnyOf(vec![Scalar::Integer(1)]))]));
    let at = |edition| Moment {
        commit: Commit(edition),
        time: Timestamp(0),
        edition,
        shown_through: None,
        is_earlier: false,
    };
    let edit = |stamp| Row {
        key: DocKey::of("a"),
        version: PutVersion { revision: Revision(1), stamp: PutStamp(stamp) },
        fields: r#"{"docket": 1}"#,
    };
    let judge = |book: &OrderBook, row, filing| {
        book.orders().judge(&row, Source::Writer { filing, delivery: Delivery::default() })
    };
    let mut book = OrderBook::default();
    let standing =
        vec![StandingOrder::foreign(SealOrder::new(filter.clone(), Extent::Forever, Timestamp(0), 7))];
    book.change(&OrderChange::Unite { standing, ended: Vec::new(), kinship: Kinship::Restored }, at(1))
        .unwrap();
    let public = Filing { held: Some(edit(1).version), is_unsealed: true, ..Filing::default() };
    let doubts = &judge(&book, edit(2), public).doubts;

    book.change(&OrderChange::Place { filter, extent: Extent::Forever, nonce: 8 }, at(2)).unwrap();
    let shown = Filing { held: Some(edit(2).version), held_fields: Some(edit(2).fields), ..public };
    assert!(judge(&book, edit(3), shown).delete.is_some());
    let verdict = judge(&book, edit(3), Filing { doubts, ..shown });
    assert_eq!((verdict.admits, verdict.veils.len(), verdict.delete), (false, 1, None));
}
