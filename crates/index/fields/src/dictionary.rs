//! Finds the terms of a field that meet a condition.
//!
//! Numbers, ISO days and plain text sort as they compare, so binary searches find them. The other terms, such as
//! `"2019"` or `"1850-01"`, are usually few or none, and each is put to the definition in [`tidemark_core`].

use std::{
    collections::BTreeMap,
    ops::{Bound, Range},
    sync::Arc,
};

use parking_lot::RwLock;
use tidemark_core::{
    Between, Condition, Scalar,
    spelling::{self, DAY_BYTES},
};

use crate::{segment::Field, term};

#[derive(Clone, Copy, PartialEq)]
enum Shape {
    /// An ISO day, with or without a time.
    Day,
    /// Any other text that begins as a number does.
    Figure,
    Word,
    /// Text with space around it.
    Padded,
}

/// What a field's text terms look like.
#[derive(Default)]
struct Shapes {
    /// The places of neighbouring terms that have one shape.
    runs: Vec<(Shape, Range<usize>)>,
    /// The places of the padded terms, in the order of their trimmed text.
    padded: Vec<u32>,
}

/// The shapes of the fields that filters have named, by the field's place.
#[derive(Default)]
pub(crate) struct KnownShapes(RwLock<BTreeMap<usize, Arc<Shapes>>>);

impl KnownShapes {
    fn get(&self, field: &Field<'_>) -> Arc<Shapes> {
        let known = self.0.read().get(&field.place).cloned();
        known.unwrap_or_else(|| {
            let shapes = Arc::new(Shapes::of(field));
            tidemark_segment::verify_reads();
            self.0.write().insert(field.place, shapes.clone());
            shapes
        })
    }

    /// The places of the field's terms that meet the condition, as ranges that are disjoint and not empty.
    pub fn terms_matching(&self, field: &Field<'_>, condition: &Condition) -> Vec<Range<usize>> {
        let mut search = Search { field, shapes: &self.get(field), found: Vec::new() };
        match condition {
            Condition::AnyOf(values) => values.iter().for_each(|value| search.value(value)),
            Condition::Range(low, high) => search.range(&Between::new(low, high)),
        }
        let mut found = search.found;
        found.retain(|range| !range.is_empty());
        found.sort_unstable_by_key(|range| range.start);
        found.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            kept.end = if touches { kept.end.max(next.end) } else { kept.end };
            touches
        });
        found
    }
}

impl Shapes {
    fn of(field: &Field<'_>) -> Self {
        let mut shapes = Self::default();
        for place in of_kind(field, term::TEXT) {
            let text = term::text(field.term(place));
            let shape = match text {
                _ if text.trim().len() < text.len() => Shape::Padded,
                _ if spelling::day(text).is_some() => Shape::Day,
                _ if text.starts_with(|c: char| c.is_ascii_digit() || c == '-' || c == '+') => Shape::Figure,
                _ => Shape::Word,
            };
            match shapes.runs.last_mut() {
                Some((last, run)) if *last == shape => run.end += 1,
                _ => shapes.runs.push((shape, place..place + 1)),
            }
            shapes.padded.extend((shape == Shape::Padded).then_some(place as u32));
        }
        shapes.padded.sort_by_key(|&place| term::text(field.term(place as usize)).trim());
        shapes
    }
}

struct Search<'a> {
    field: &'a Field<'a>,
    shapes: &'a Shapes,
    found: Vec<Range<usize>>,
}

impl Search<'_> {
    fn value(&mut self, wanted: &Scalar) {
        let (field, spelled) = (self.field, wanted.spelled());
        self.found.extend(wanted.typed().map(|typed| locate(field, &term::of_scalar(&typed))));
        // The times of a day begin with it.
        let is_day = spelled.len() == DAY_BYTES && spelling::day(&spelled).is_some();
        let is_near = |text: &str| if is_day { text.starts_with(&spelled) } else { text == spelled };
        let text = |place: usize| term::text(field.term(place));
        let first = field.seek(|term| term::precedes_text(term, &spelled));
        let plain = (first..field.term_count()).take_while(|&place| is_near(text(place)));
        let padded = &self.shapes.padded;
        let first = padded.partition_point(|&place| text(place as usize).trim() < spelled.as_str());
        let padded = padded[first..].iter().map(|&place| place as usize);
        let near = plain.chain(padded.take_while(|&place| is_near(text(place).trim())));
        self.test(near, |value| wanted.names(value));
    }

    fn range(&mut self, range: &Between) {
        let (field, contains) = (self.field, |value: &Scalar| range.contains(value));
        if range.flags.is_some() {
            self.test(of_kind(field, term::BOOL), contains);
        }
        if let Some((low, high)) = &range.numbers {
            let ends = [low, high].map(|end| end.as_ref().map(term::of_scalar));
            self.found.push(within(field, term::NUMBER, ends, usize::MAX));
        } else if range.dates.is_some() {
            let years = [1000, 9999].map(|year| Bound::Included(term::of_scalar(&Scalar::Integer(year))));
            self.test(within(field, term::NUMBER, years, usize::MAX), contains);
        }

        let texts = |(low, high): (Bound<String>, Bound<String>), compared_bytes| {
            let ends = [low, high].map(|end| end.map(|text| term::of_scalar(&Scalar::Text(text))));
            within(field, term::TEXT, ends, compared_bytes)
        };
        let plain = range.texts.clone().filter(|_| range.is_plain_text()).map(|ends| texts(ends, usize::MAX));
        let days = range.dates.as_ref().map(|dates| dates.days().map(|ends| texts(ends, 1 + DAY_BYTES)));
        for (shape, run) in &self.shapes.runs {
            let clip = |places: &Range<usize>| places.start.max(run.start)..places.end.min(run.end);
            match (shape, &plain, &days) {
                (Shape::Figure | Shape::Word, Some(plain), _) => self.found.push(clip(plain)),
                (Shape::Figure | Shape::Padded, ..) => self.test(run.clone(), contains),
                (Shape::Day, _, Some([sure, possible])) => {
                    let (sure, possible) = (clip(sure), clip(possible));
                    let doubtful = match sure.is_empty() {
                        true => [possible, 0..0],
                        false => [possible.start..sure.start, sure.end..possible.end],
                    };
                    self.test(doubtful.into_iter().flatten(), contains);
                    self.found.push(sure);
                }
                (Shape::Day | Shape::Word, ..) => {}
            }
        }
    }

    fn test(&mut self, places: impl Iterator<Item = usize>, passes: impl Fn(&Scalar) -> bool) {
        let passing = places.filter(|&place| passes(&term::to_scalar(self.field.term(place))));
        self.found.extend(passing.map(|place| place..place + 1));
    }
}

fn of_kind(field: &Field<'_>, kind: u8) -> Range<usize> {
    within(field, kind, [Bound::Unbounded, Bound::Unbounded], 0)
}

/// The terms of one kind whose first `compared_bytes` lie between two ends.
fn within(
    field: &Field<'_>,
    kind: u8,
    [low, high]: [Bound<Vec<u8>>; 2],
    compared_bytes: usize,
) -> Range<usize> {
    let below = |end: &[u8]| field.seek(|term| term < end);
    let through = |end: &[u8]| field.seek(|term| &term[..term.len().min(compared_bytes)] <= end);
    let start = match &low {
        Bound::Included(end) => below(end),
        Bound::Excluded(end) => through(end),
        Bound::Unbounded => below(&[kind]),
    };
    let end = match &high {
        Bound::Included(end) => through(end),
        Bound::Excluded(end) => below(end),
        Bound::Unbounded => below(&[kind + 1]),
    };
    start..end
}

/// The place of a term, or an empty range where it would be.
fn locate(field: &Field<'_>, wanted: &[u8]) -> Range<usize> {
    let place = field.seek(|term| term < wanted);
    place..place + usize::from(place < field.term_count() && field.term(place) == wanted)
}
