//! Veils as release 0.4.0 made them.

use std::ops::Bound;

use tidemark_core::{Condition, DocKey, Filter, PutStamp, PutVersion, Revision, Scalar, Timestamp};
use tidemark_seals::*;

#[test]
#[should_panic(expected = "the correction is sealed")]
fn a_veil_over_a_day_leaves_a_correction_with_a_time_that_its_rule_does_not_cover() {
    let before_noon =
        Condition::Range(Bound::Unbounded, Bound::Excluded(Scalar::Text("2024-03-05T12:00:00Z".into())));
    let rule =
        SealOrder::new(Filter(vec![("filed".into(), before_noon)]).into(), Extent::Forever, Timestamp(0), 7);
    let orders = Orders::restored(vec![StandingOrder::foreign(rule)], Vec::new());
    let (key, version) =
        (DocKey::of("a"), |stamp| PutVersion { revision: Revision(1), stamp: PutStamp(stamp) });
    // That release hashed a day alike under every filter.
    let all_day = Filter(vec![("filed".into(), Condition::AnyOf(vec![Scalar::Text("2024-03-05".into())]))]);
    let veil = Veil::new(key, version(5), MatchedValues::of(&all_day, r#"{"filed": "2024-03-05"}"#));
    let seals = Seals { deleted: Revision(0), veils: &[veil] };

    let correction = Row { key, version: version(6), fields: r#"{"filed": "2024-03-05T15:00:00Z"}"# };
    let source =
        Source::Writer { filing: Filing { seals, ..Filing::default() }, delivery: Delivery::default() };
    assert!(orders.judge(&correction, source).admits, "the rule covers it");
    assert!(!seals.covers(correction.version, || correction.fields), "the correction is sealed");
}
