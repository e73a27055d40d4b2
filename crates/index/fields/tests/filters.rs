//! Filters on built and merged segments agree with their definition, which tests one document's JSON.

mod strategies;

use std::{collections::BTreeSet, io, ops::Bound};

use proptest::{collection::vec, prelude::*};
use serde_json::{Value, json};
use strategies::{PLAIN_TEXT, as_json, condition, plain_scalar};
use tidemark_core::{Condition, Filter, Scalar};
use tidemark_fields::{FieldsSegment, Marker, Sought};
use tidemark_segment::{GROUP_ROWS, Origin, RowFilter, SectionWriter, Sections};

fn written(write: impl FnOnce(&mut SectionWriter<'_>) -> io::Result<()>) -> (FieldsSegment, Vec<u8>) {
    let mut file = Vec::new();
    let mut out = SectionWriter::new(&mut file);
    write(&mut out).unwrap();
    out.finish().unwrap();
    (FieldsSegment::open(&Sections::open(file.clone().into()).unwrap()).unwrap(), file)
}

fn built(rows: &[Value]) -> (FieldsSegment, Vec<u8>) {
    let rows: Vec<String> = rows.iter().map(Value::to_string).collect();
    written(|out| FieldsSegment::build(rows.iter().map(String::as_str), out))
}

fn assert_agrees(segment: &FieldsSegment, rows: &[Value], filter: &Filter) {
    let passes = |row: &Value| filter.matches(row.as_object().unwrap());
    let expected: Vec<usize> = (0..rows.len()).filter(|&row| passes(&rows[row])).collect();
    let matcher = segment.matcher(filter, &|| false).unwrap();
    assert_eq!(matcher.rows().ones().collect::<Vec<_>>(), expected, "{filter:?}");
    assert_eq!((0..rows.len()).filter(|&row| matcher.matches(row as u32)).collect::<Vec<_>>(), expected);
    assert_eq!(
        segment.matcher(filter, &|| false).unwrap().rows(),
        matcher.rows(),
        "rows kept from the first time differ"
    );
    assert!(matcher.at_most() >= expected.len());

    let of_fields = filter.0.iter().filter(|(name, _)| !name.starts_with('$'));
    of_fields.for_each(|only| assert_test_agrees(segment, rows, &Filter(vec![only.clone()])));

    let firsts = (0..rows.len()).step_by(64 * 21);
    for first in firsts.clone().chain(firsts.rev().step_by(2)) {
        let mut blocks = vec![usize::MAX; (rows.len() - first).div_ceil(64).min(21)];
        let is_exact = matcher.sift(first as u32, &mut blocks);
        for (bit, row) in rows[first..].iter().take(64 * 21).enumerate() {
            let is_kept = blocks[bit / 64] >> (bit % 64) & 1 == 1;
            assert!(is_kept == passes(row) || (is_kept && !is_exact), "{filter:?} from {first}");
        }
    }

    let groups = matcher.groups();
    assert!(
        expected.iter().all(|row| groups.is_none_or(|groups| groups[row / GROUP_ROWS as usize])),
        "{filter:?}"
    );

    let (end, mut listed) = (rows.len() as u32, Vec::new());
    let step = (end / 3).max(1).next_multiple_of(128);
    (0..end).step_by(step as usize).for_each(|start| matcher.list(start..end.min(start + step), &mut listed));
    assert!(listed.iter().map(|&row| row as usize).eq(expected), "{filter:?}");
    let (backwards, mut passed) = (Vec::from_iter((0..end).rev()), vec![true; rows.len()]);
    matcher.test(&backwards, &mut passed);
    assert!(passed.into_iter().eq(rows.iter().rev().map(passes)), "{filter:?}");
}

/// Takes one condition. It must give the same rows by its column, and by the bands that it overlaps.
fn assert_test_agrees(segment: &FieldsSegment, rows: &[Value], filter: &Filter) {
    let all = Vec::from_iter(0..rows.len() as u32);
    let passes = |&row: &u32| filter.matches(rows[row as usize].as_object().unwrap());
    let expected = Vec::from_iter(all.iter().copied().filter(passes));
    let Some(test) = segment.tests_of(&Sought::new(filter, &|| false)).unwrap().into_iter().next().unwrap().1
    else {
        return assert_eq!(expected, [0; 0], "{filter:?}");
    };
    let sifted = |marker: Marker<'_>, list: &[u32]| {
        let firsts = Vec::from_iter((0..list.len() as u32).step_by(27));
        let mut masks = Vec::from_iter(list.chunks(27).map(|piece| (1 << piece.len()) - 1));
        marker.sift(&firsts, &mut masks);
        let is_kept = |&place: &usize| masks[place / 27] >> (place % 27) & 1 == 1;
        assert!((0..list.len()).all(|place| is_kept(&place) == marker.passes(place as u32)));
        Vec::from_iter((0..list.len()).filter(is_kept).map(|place| list[place]))
    };
    assert_eq!(sifted(test.marker(), &all), expected, "{filter:?}");

    let (bands, mut banded) = (segment.bands().nth(test.field()).unwrap(), BTreeSet::new());
    let all_bands = segment.rows_by_band(test.field(), &bands);
    for overlap in bands.overlapping(&test) {
        let list = bands.rows(overlap.band, &test);
        assert!(all_bands.as_ref().is_none_or(|all| all[overlap.band] == list));
        let passing = sifted(test.marker_of_list(&list, &test.gather(&list)), &list);
        assert!(!overlap.is_whole || passing == list, "{filter:?}");
        banded.extend(passing);
    }
    assert_eq!(Vec::from_iter(banded), expected, "{filter:?}");
}

fn scalar() -> impl Strategy<Value = Scalar> {
    prop_oneof![
        6 => plain_scalar(),
        1 => (2018_i128..2021).prop_map(Scalar::Integer),
        3 => text().prop_map(Scalar::Text),
    ]
}

fn text() -> impl Strategy<Value = String> {
    prop_oneof![
        PLAIN_TEXT,
        " ?(-?0?[0-3](\\.[05]0?)?|true|9223372036854775808|4/2/1950|2019-CV-1|24-1) ?",
        "20(18|19|20)(-(01|12)(-(01|02|30|31))?)? ?",
        " ?20(19-12-(2[6-9]|3[01])|20-01-0[1-5])([T ](00|10|23):(00|15)(:00(\\.000)?)?(Z|\\+00|-08:00|\\+14:00|x)?|-1)?",
    ]
}

fn row() -> impl Strategy<Value = Value> {
    let value = || scalar().prop_map(as_json);
    (prop::option::of(value()), prop::option::weighted(0.1, value()), vec(text(), 0..4))
        .prop_map(|(common, rare, list)| json!({"common": common, "rare": rare, "list": list}))
}

fn filter() -> impl Strategy<Value = Filter> {
    vec(("common|common|rare|list|absent", condition(scalar)), 0..3).prop_map(Filter)
}

fn nested_filter() -> impl Strategy<Value = Filter> {
    let exists = "common|rare|list|absent".prop_map(|name| one(&name, Condition::Exists));
    prop_oneof![filter(), exists].prop_recursive(3, 12, 3, |inner| {
        prop_oneof![
            inner.clone().prop_map(|filter| Filter(vec![filter.negated()])),
            vec(inner.clone(), 0..3).prop_map(|filters| one(Filter::ANY, Condition::Any(filters))),
            vec(inner, 2).prop_map(|both| Filter(both.into_iter().flat_map(|filter| filter.0).collect())),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(100))]

    #[test]
    fn nested_filters_agree_with_the_json(rows in vec(row(), 0..150), filters in vec(nested_filter(), 20)) {
        let segment = built(&rows).0;
        filters.iter().for_each(|filter| assert_agrees(&segment, &rows, filter));
    }

    #[test]
    fn filters_agree_with_the_json(parts in vec(vec(row(), 0..150), 1..4), filters in vec(filter(), 20)) {
        let segments: Vec<FieldsSegment> = parts.iter().map(|rows| built(rows).0).collect();
        let origins: Vec<Origin> = (0..)
            .zip(&parts)
            .flat_map(|(segment, rows)| (0..rows.len() as u32).rev().step_by(2).map(move |row| Origin { segment, row }))
            .collect();
        let kept: Vec<Value> = origins.iter().map(|o| parts[o.segment as usize][o.row as usize].clone()).collect();
        let merged = written(|out| FieldsSegment::merge(&segments.iter().collect::<Vec<_>>(), &origins, out)).0;
        let twice = origins.iter().copied().map(Some).chain([None]).chain(origins.iter().copied().map(Some));
        let twice = Vec::from_iter(twice).into_iter();
        let doubled = written(|out| FieldsSegment::rearrange(&Vec::from_iter(&segments), twice, |_| true, out)).0;
        for filter in &filters {
            assert_agrees(&doubled, &[&kept[..], &[json!({})], &kept[..]].concat(), filter);
            assert_agrees(&segments[0], &parts[0], filter);
            assert_agrees(&merged, &kept, filter);
        }
    }
}

#[test]
fn every_width_of_column_tells_its_last_value_from_an_absent_one() {
    for distinct in [255, 256, 65_535, 65_536] {
        let rows: Vec<Value> = (0..distinct).map(|n| json!({"n": n})).chain([json!({})]).collect();
        let segment = built(&rows).0;
        let from = |least| Condition::Range(Bound::Included(Scalar::Integer(least)), Bound::Unbounded);
        let odd = Condition::AnyOf((distinct - 41..=distinct).step_by(2).map(Scalar::Integer).collect());
        for condition in [from(0), from(133), from(distinct - 3), odd, Condition::Exists] {
            assert_agrees(&segment, &rows, &Filter(vec![("n".into(), condition)]));
        }
    }
}

/// A few values are frequent and most are rare, so that every kind of piece of a column's index is used.
#[test]
fn ranges_and_values_of_every_share_are_found_in_a_skewed_column() {
    let value = |row: usize| (3000_f64.powf((row * 7919 % 9000) as f64 / 9000.0) as i128) * 37 % 3001;
    let rows = Vec::from_iter(
        (0..17_000).map(|row| if row % 9 == 0 { json!({}) } else { json!({"n": value(row)}) }),
    );
    let segment = built(&rows).0;
    for case in 0..36 {
        let (low, width) = (value(case * 131), 1 << (case % 12));
        let [low, high] = [low, low + width].map(|end| Bound::Included(Scalar::Integer(end)));
        let values = (0..1 << (case % 6)).map(|more| Scalar::Integer(value(case + 17 * more)));
        for condition in [Condition::Range(low, high), Condition::AnyOf(values.collect())] {
            assert_agrees(&segment, &rows, &Filter(vec![("n".into(), condition)]));
        }
    }
}

/// Sorted as a merge would: by the first key into three slabs, and each of those by the second.
fn in_tiles(rows: &[Value], segment: &FieldsSegment) -> Vec<Value> {
    let keys = FieldsSegment::sort_keys(&[segment]).unwrap().remove(0);
    let mut order = Vec::from_iter(0..rows.len());
    order.sort_by_key(|&row| keys[row][0]);
    order.chunks_mut(rows.len().div_ceil(3)).for_each(|slab| slab.sort_by_key(|&row| keys[row][1]));
    order.into_iter().map(|row| rows[row].clone()).collect()
}

fn filings() -> Vec<Value> {
    let filing = |row: usize| {
        let scattered = |modulus: usize| row * 7919 % 20_011 % modulus;
        let filed = format!("{}-0{}-11", 1900 + row * 31 % 120, 1 + row % 7);
        let court = (!row.is_multiple_of(41)).then(|| scattered(50));
        json!({ "case": scattered(5000), "court": court, "filed": filed, "judge": scattered(11), "kind": "brief" })
    };
    (0..20_011).map(filing).collect()
}

fn one(name: &str, condition: Condition) -> Filter {
    Filter(vec![(name.into(), condition)])
}

#[test]
fn filters_agree_where_whole_groups_of_rows_pass_or_fail() {
    let rows = in_tiles(&filings(), &built(&filings()).0);
    let (segment, _) = built(&rows);
    let courts = [any_of(json!(0)), any_of(json!(49)), range(json!(7), json!(19))].map(|it| one("court", it));
    let years =
        [("1900", "1938"), ("1950", "1951")].map(|(from, to)| one("filed", range(json!(from), json!(to))));
    for filter in courts.iter().chain(&years) {
        assert!(segment.matcher(filter, &|| false).unwrap().groups().is_some(), "{filter:?}");
        assert_agrees(&segment, &rows, filter);
        for other in [&years[0], &one("judge", any_of(json!(3)))] {
            assert_agrees(&segment, &rows, &Filter([&filter.0[..], &other.0].concat()));
        }
    }
    let many = Condition::AnyOf((0..50).step_by(2).map(Scalar::Integer).collect());
    assert_agrees(&segment, &rows, &one("court", many));
}

#[test]
fn rows_are_sorted_by_a_date_and_a_category_until_searches_favour_another_field() {
    let rows = filings();
    let (segment, _) = built(&rows);
    let filters = [("filed", json!("1901")), ("court", json!(3)), ("judge", json!(3))]
        .map(|(name, value)| one(name, range(value.clone(), value)));
    let sorted_by = || {
        let (tiled, _) = built(&in_tiles(&rows, &segment));
        filters.each_ref().map(|filter| tiled.matcher(filter, &|| false).unwrap().groups().is_some())
    };
    assert_eq!(sorted_by(), [true, true, false]);
    // A case has too few rows to gain from any order.
    (0..100).for_each(|case| drop(segment.matcher(&one("case", any_of(json!(case))), &|| false).unwrap()));
    assert_eq!(sorted_by(), [true, true, false]);
    (0..100).for_each(|_| drop(segment.matcher(&filters[2], &|| false).unwrap()));
    assert_eq!(sorted_by(), [true, false, true]);
}

#[test]
fn every_bound_is_found_among_thousands_of_values_that_start_alike() {
    let spellings: [fn(usize) -> Value; 4] = [
        |n| json!(format!("c{n}")),
        |n| json!(format!("United States District Court {n}")),
        |n| json!(format!("{}-0{}-11T{:02}:00:00Z", 1900 + n / 180, 1 + n / 20 % 9, n % 20)),
        |n| json!(n),
    ];
    let rows = Vec::from_iter((0..6000).map(|n| json!({"value": spellings[n % 4](n / 4 * 2)})));
    let (segment, _) = built(&rows);
    let mut conditions = vec![any_of(json!("1903-02-11")), range(json!("1903-02-11"), json!("1911-05"))];
    for (spell, n) in spellings.iter().flat_map(|spell| (0..3100).step_by(277).map(move |n| (spell, n))) {
        conditions.extend([any_of(spell(n)), range(spell(n), spell(n + 301))]);
    }
    for filter in conditions.into_iter().map(|condition| Filter(vec![("value".into(), condition)])) {
        let expected = (0..rows.len()).filter(|&row| filter.matches(rows[row].as_object().unwrap()));
        assert!(segment.matcher(&filter, &|| false).unwrap().rows().ones().eq(expected), "{filter:?}");
    }
}

#[test]
fn size_follows_the_values_however_they_are_spread() {
    let bytes_a_row =
        |row: fn(usize) -> Value| built(&(0..20_000).map(row).collect::<Vec<_>>()).1.len() / 20_000;
    assert!(bytes_a_row(|n| json!({"court": format!("c{}", n % 200), "filed": n % 500})) <= 4);
    assert!(bytes_a_row(|n| json!({format!("name{n}"): true})) < 60);
    assert!(bytes_a_row(|n| json!({"title": format!("{n:0200}")})) < 220);
}

#[test]
fn a_merge_keeps_no_value_of_a_dropped_row() {
    let segment = built(&[json!({"party": "sealed", "secret": 1}), json!({"party": "public"})]).0;
    let file = written(|out| FieldsSegment::merge(&[&segment], &[Origin { segment: 0, row: 1 }], out)).1;
    let holds = |word: &[u8]| file.windows(word.len()).any(|window| window == word);
    assert_eq!([holds(b"public"), holds(b"sealed"), holds(b"secret")], [true, false, false]);
}

/// The values that a condition finds, in a segment and by the definition alike.
fn found(condition: Condition, values: &Value) -> Value {
    let rows: Vec<Value> = values.as_array().unwrap().iter().map(|value| json!({"f": value})).collect();
    let (segment, filter) = (built(&rows).0, Filter(vec![("f".into(), condition)]));
    assert_agrees(&segment, &rows, &filter);
    segment.matcher(&filter, &|| false).unwrap().rows().ones().map(|row| values[row].clone()).collect()
}

fn any_of(value: Value) -> Condition {
    Condition::AnyOf(Scalar::all_of(&value))
}

/// Both ends are included, and null is no end.
fn range(low: Value, high: Value) -> Condition {
    let end = |value| Scalar::all_of(&value).pop().map_or(Bound::Unbounded, Bound::Included);
    Condition::Range(end(low), end(high))
}

#[test]
fn a_number_matches_whether_or_not_it_is_in_quotes() {
    let years = json!([2019, "2019", 2019.0, " 2019", 999, "999", "n/a", true]);
    let recent = json!([2019, "2019", 2019.0, " 2019"]);
    for year in [json!(2019), json!("2019")] {
        assert_eq!(found(any_of(year.clone()), &years), recent);
        assert_eq!(found(range(year.clone(), Value::Null), &years), recent);
        assert_eq!(found(range(json!(1000), year), &years), recent);
    }
    let large = json!([9_007_199_254_740_992_u64, 9_007_199_254_740_993_u64, "9007199254740993"]);
    assert_eq!(found(range(Value::Null, large[0].clone()), &large), json!([large[0]]));
    assert_eq!(found(any_of(json!(true)), &json!([true, "true", false, 1])), json!([true, "true"]));
}

#[test]
fn a_docket_matches_by_its_spelling_whatever_space_surrounds_it() {
    let dockets = json!(["1.10", "1.10 ", "\u{a0}1.10", "1.1", 1.1, "1.10 A", "007", 7]);
    assert_eq!(found(any_of(json!("1.10")), &dockets), json!(["1.10", "1.10 ", "\u{a0}1.10"]));
    assert_eq!(found(any_of(json!(["1.1", 7])), &dockets), json!(["1.1", 1.1, 7]));
}

#[test]
fn a_bound_covers_its_whole_day_month_or_year() {
    let last_day =
        json!(["2019-12-31", "2019-12-31T00:00:00.000", "2019-12-31 10:15:00+00", "2019-12-31T23:59-08:00"]);
    let all = json!(
        [&last_day.as_array().unwrap()[..], &[json!("2020-01-01T00:00Z"), json!("2018-11-30T23:59")]]
            .concat()
    );
    for (low, high) in [
        (json!("2019-12-01"), json!("2019-12-31")),
        (json!("2019-12"), json!("2019-12")),
        (json!(2019), json!(2019)),
    ] {
        assert_eq!(found(range(low, high), &all), last_day);
    }
    assert_eq!(found(any_of(json!("2019-12-31")), &all), last_day);
    let after = Condition::Range(Bound::Excluded(Scalar::Text("2019-12-31".into())), Bound::Unbounded);
    assert_eq!(found(after, &all), json!(["2020-01-01T00:00Z"]));
    let morning = range(json!("2019-12-31T05:00:00-05:00"), json!("2019-12-31T12:00:00Z"));
    assert_eq!(found(morning, &all), json!(["2019-12-31 10:15:00+00"]));
}

#[test]
fn no_date_is_compared_as_another() {
    let dates = json!(["4/2/1950", "unknown", 1850, "1850", "1850-01", "1850-07-04", "1851"]);
    assert_eq!(found(range(json!("2010-01-01"), Value::Null), &dates), json!([]));
    assert_eq!(found(range(json!("2010"), Value::Null), &dates), json!([]));
    let year = range(json!("1850-01-01"), json!("1850-12-31"));
    assert_eq!(found(year, &dates), json!([1850, "1850", "1850-01", "1850-07-04"]));
    assert_eq!(found(range(json!("1850-02"), json!("1850-12-31")), &dates), json!(["1850-07-04"]));
    assert_eq!(found(range(Value::Null, json!("today")), &json!(["1850-07-04", "alpha"])), json!(["alpha"]));
}

#[test]
fn other_text_is_ordered_by_its_bytes() {
    let texts = json!(["24-1138", "24-900", "25-1", "Zed", "ant", 24]);
    assert_eq!(
        found(range(json!("24-1"), json!("Zed")), &texts),
        json!(["24-1138", "24-900", "25-1", "Zed"])
    );
    assert_eq!(found(range(json!("24"), json!("25")), &texts), json!(["24-1138", "24-900", 24]));
}
