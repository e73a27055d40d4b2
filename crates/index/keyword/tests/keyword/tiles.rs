//! Large segments, whose rows are arranged by their fields.

use std::ops::Bound::Included;

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tidemark_core::{Condition, Filter, Scalar};
use tidemark_fields::FieldsSegment;
use tidemark_keyword::{Instructions, KeywordSegment};
use tidemark_segment::{RowFilter, SectionWriter, Sections};
use tidemark_text::{Query, Syntax};

use crate::support::*;

const DOCUMENTS: usize = 300_000;

/// Each document's court, year and judge. Some have no court.
fn values(document: usize) -> [Option<usize>; 3] {
    let random = &mut StdRng::seed_from_u64(document as u64);
    let court = random.random_bool(0.98).then(|| 60f64.powf(random.random()) as usize);
    [court, Some(random.random_range(1900..2020)), Some(random.random_range(0..9))]
}

fn fields_of(part: &Part) -> FieldsSegment {
    let json = |&document: &usize| {
        let [court, year, judge] = values(document);
        serde_json::json!({ "court": court, "year": year, "judge": judge }).to_string()
    };
    let rows = Vec::from_iter(part.documents.iter().map(json));
    let mut file = Vec::new();
    let mut out = SectionWriter::new(&mut file);
    FieldsSegment::build(rows.iter().map(String::as_str), &mut out).unwrap();
    out.finish().unwrap();
    FieldsSegment::open(&Sections::open(file.into()).unwrap()).unwrap()
}

fn tiled(parts: &[Part], keep: impl Fn(usize) -> bool) -> Part {
    let kept = Vec::from_iter(parts.iter().map(|part| part.rows(&keep)));
    let inputs = Vec::from_iter(parts.iter().zip(&kept).map(|(part, rows)| (&part.segment, &rows[..])));
    let fields = Vec::from_iter(parts.iter().map(fields_of));
    let keys = || FieldsSegment::sort_keys(&Vec::from_iter(&fields));
    let (segment, origins) = written(|out| KeywordSegment::merge_by_keys(&inputs, keys, out));
    let documents = origins.iter().map(|from| parts[from.segment as usize].documents[from.row as usize]);
    Part { segment, documents: documents.collect() }
}

/// For each field, the least and greatest value that pass.
type Ranges = [Option<(usize, usize)>; 3];

fn filter_of(ranges: &Ranges) -> Filter {
    let end = |value: usize| Included(Scalar::Integer(value as i128));
    let named = ["court", "year", "judge"].into_iter().zip(ranges);
    let conditions = named
        .filter_map(|(name, &range)| Some((name.into(), Condition::Range(end(range?.0), end(range?.1)))));
    Filter(conditions.collect())
}

fn passes(ranges: &Ranges, document: usize) -> bool {
    let mut pairs = ranges.iter().zip(values(document));
    pairs.all(|(range, value)| {
        range.is_none_or(|(low, high)| value.is_some_and(|it| (low..=high).contains(&it)))
    })
}

#[test]
fn tiled_segments_answer_as_one_in_order_of_length_does() {
    let random = &mut StdRng::seed_from_u64(1);
    let text = |document: usize| {
        // Some are just either side of the length at which positions get wider.
        let words = if document.is_multiple_of(150) {
            random.random_range(253..260)
        } else {
            random.random_range(5..9)
        };
        random_text(random, 20_000, words)
    };
    let texts = Vec::from_iter((0..DOCUMENTS).map(text));
    let visible = random_flags(random, DOCUMENTS, 0.9);
    let build = |documents: std::ops::Range<usize>| Part::build(&texts, &Vec::from_iter(documents));
    // The large one is made from one that is tiled already, and one that is not.
    let earlier = tiled(&[build(3000..100_000)], |_| true);
    let parts = [build(0..3000), tiled(&[earlier, build(100_000..DOCUMENTS)], |document| visible[document])];
    let fields = parts.each_ref().map(fields_of);
    let whole = one_segment(&texts);
    let plain = Searcher::new(&whole, &visible);
    let searcher = Searcher::new(&parts, &visible);

    let filters: [Ranges; 8] = [
        [None, None, None],
        [Some((1, 1)), None, None],
        [Some((57, 57)), None, None],
        [None, Some((1950, 1965)), None],
        [None, Some((1999, 1999)), None],
        [Some((2, 4)), Some((2000, 2019)), None],
        [Some((3, 3)), None, Some((2, 3))],
        [None, None, Some((4, 4))],
    ];
    for ranges in &filters {
        let filter = filter_of(ranges);
        let matchers = fields.each_ref().map(|fields| fields.matcher(&filter, &|| false).unwrap());
        let is_sorted_by = ranges[..2].iter().any(Option::is_some);
        assert_eq!(matchers[1].groups().is_some(), is_sorted_by, "{ranges:?}");
        let filters = matchers.each_ref().map(|matcher| (!filter.0.is_empty()).then_some(matcher as _));
        let passing = Vec::from_iter((0..DOCUMENTS).map(|document| passes(ranges, document)));
        let plain_words = [1, 2, 4, 8, 40].map(|words| random_text(random, 3000, words));
        let others = ["\"w1 w2\"", "w3 /2 w1", "w1! AND w2!", "w12! w5"].map(String::from);
        for text in plain_words.into_iter().chain(others) {
            let query = Query::parse(&text, Syntax::Legal).unwrap();
            let statistics = plain.statistics(&query);
            let limit = *[10, 100].choose(random).unwrap();
            let expected = plain.best_with(Instructions::best(), &query, &statistics, Some(&passing), limit);
            for instructions in Instructions::available() {
                for floor in [expected.last().map_or(0.0, |last| last.1), f32::NEG_INFINITY] {
                    searcher.floor.set(floor);
                    let hits = searcher.best_under(instructions, &query, &statistics, &filters, limit);
                    assert_eq!(hits, expected, "{text} under {ranges:?}, with {instructions:?}");
                }
            }
        }
    }
}
