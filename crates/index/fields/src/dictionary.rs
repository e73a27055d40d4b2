//! Finds the terms of a field that meet a condition.
//!
//! Numbers, ISO days and plain text sort as they compare, so binary searches find them. The other terms, such as
//! `"2019"` or `"1850-01"`, are usually few or none, and each is put to the definition in [`tidemark_core`].

use std::{
    cell::RefCell,
    collections::BTreeSet,
    ops::{Bound, Range},
};

use tidemark_core::{Between, Condition, Filter, Scalar, likeness, spelling::DAY_BYTES};

use tidemark_segment::Stopped;
use tidemark_text::{Query, Syntax};

use crate::{
    FieldWords,
    compound::Compound,
    listing::Resumed,
    segment::Field,
    shapes::{SPACING, Shape, Shapes},
    term,
};

/// Testing terms of this size in all takes well under a millisecond.
const BYTES_BETWEEN_CHECKS: usize = 8 << 10;
/// Seeking a value, or passing a run of terms, takes about as long as testing this much.
const STEP_BYTES: usize = 16;
/// Recalling this many verdicts counts as testing one byte.
const RECALLS_A_BYTE: usize = 16;

/// A filter with its values spelled as terms, which is done once for all segments.
///
/// It carries its search's `stop`, so no filter can be put to a segment without one.
pub struct Sought<'f> {
    pub(crate) fields: Vec<(&'f str, SoughtTerms<'f>)>,
    pub(crate) compounds: Vec<Compound<'f>>,
    pub(crate) resumed: Option<&'f RefCell<Resumed>>,
    stop: &'f dyn Fn() -> bool,
}

pub(crate) enum SoughtTerms<'f> {
    AnyOf(Vec<SoughtValue<'f>>),
    Range(Box<SoughtRange>),
    Words(Box<Query>),
    Every,
    /// Also the terms that can't be judged, since they or the condition can be read in more than one way.
    OrInDoubt(Box<Self>),
}

pub(crate) struct SoughtValue<'f> {
    value: &'f Scalar,
    typed: Option<Vec<u8>>,
    /// The term of its spelling.
    text: Vec<u8>,
    is_day: bool,
}

type Ends = [Bound<Vec<u8>>; 2];

pub(crate) struct SoughtRange {
    between: Between,
    numbers: Option<Ends>,
    plain: Option<Ends>,
    /// The days that are surely inside, and those that may be.
    days: Option<[Ends; 2]>,
}

impl<'f> Sought<'f> {
    pub fn new(filter: &'f Filter, stop: &'f dyn Fn() -> bool) -> Self {
        let mut fields = Vec::with_capacity(filter.0.len());
        let mut compounds = Vec::new();
        for (name, condition) in &filter.0 {
            let mut add = |terms| fields.push((&name[..], terms));
            match condition {
                Condition::AnyOf(values) => {
                    add(SoughtTerms::AnyOf(values.iter().map(SoughtValue::new).collect()))
                }
                Condition::Range(low, high) => {
                    add(SoughtTerms::Range(SoughtRange::new(Between::new(low, high)).into()))
                }
                // A gateway has parsed it already.
                Condition::Words(text) => {
                    add(SoughtTerms::Words(Query::parse(text, Syntax::Legal).unwrap_or_default().into()))
                }
                Condition::Exists => add(SoughtTerms::Every),
                Condition::Not(filter) => compounds.push(Compound::Not(Self::new(filter, stop))),
                Condition::Any(filters) => compounds
                    .push(Compound::Any(filters.iter().map(|filter| Self::new(filter, stop)).collect())),
            }
        }
        Self { fields, compounds, resumed: None, stop }
    }

    pub(crate) fn check(&self) -> Result<(), Stopped> {
        if (self.stop)() { Err(Stopped) } else { Ok(()) }
    }

    /// Whether it has a `$not` or an `$any`. Only a [`crate::Matcher`] applies those, so a row that passes the tests of
    /// all its fields may still fail.
    pub fn has_compounds(&self) -> bool {
        !self.compounds.is_empty()
    }

    /// Finds what [`Filter::may_match`] does.
    pub(crate) fn or_in_doubt(self) -> Self {
        let fields =
            self.fields.into_iter().map(|(name, terms)| (name, SoughtTerms::OrInDoubt(terms.into())));
        Self { fields: fields.collect(), ..self }.with_inner(Self::surely, Self::or_in_doubt)
    }

    /// Finds what [`Filter::surely_matches`] does.
    pub fn surely(self) -> Self {
        self.with_inner(Self::or_in_doubt, Self::surely)
    }

    /// Changes the filters inside each `$not`, and each `$any`.
    fn with_inner(self, of_not: fn(Self) -> Self, of_any: fn(Self) -> Self) -> Self {
        let compounds = self.compounds.into_iter().map(|compound| match compound {
            Compound::Not(inner) => Compound::Not(of_not(inner)),
            Compound::Any(each) => Compound::Any(each.into_iter().map(of_any).collect()),
        });
        Self { compounds: compounds.collect(), ..self }
    }
}

impl<'f> SoughtValue<'f> {
    fn new(value: &'f Scalar) -> Self {
        Self {
            value,
            typed: value.typed().map(|typed| term::of_scalar(&typed)),
            is_day: value.is_day(),
            text: term::of_scalar(&Scalar::Text(value.spelled())),
        }
    }
}

impl SoughtRange {
    fn new(between: Between) -> Self {
        let texts = |(low, high): (Bound<String>, Bound<String>)| {
            [low, high].map(|end| end.map(|text| term::of_scalar(&Scalar::Text(text))))
        };
        Self {
            numbers: between
                .numbers
                .as_ref()
                .map(|(low, high)| [low, high].map(|end| end.as_ref().map(term::of_scalar))),
            plain: between.texts.clone().filter(|_| between.is_plain_text()).map(texts),
            days: between.dates.as_ref().map(|dates| dates.days().map(texts)),
            between,
        }
    }
}

impl SoughtTerms<'_> {
    /// The places of the field's terms that meet the condition, as ranges that are disjoint and not empty.
    pub fn in_field(&self, field: &Field<'_>, whole: &Sought<'_>) -> Result<Vec<Range<usize>>, Stopped> {
        whole.check()?;
        let mut search = Search {
            field,
            shapes: field.shapes(&|| whole.check())?,
            found: Vec::new(),
            whole,
            unchecked_bytes: 0,
            outcome: Ok(()),
        };
        search.terms(self);
        search.outcome?;
        let mut found = search.found;
        found.retain(|range| !range.is_empty());
        found.sort_unstable_by_key(|range| range.start);
        found.dedup_by(|next, kept| {
            let touches = next.start <= kept.end;
            kept.end = if touches { kept.end.max(next.end) } else { kept.end };
            touches
        });
        Ok(found)
    }
}

struct Search<'a> {
    field: &'a Field<'a>,
    shapes: &'a Shapes,
    found: Vec<Range<usize>>,
    whole: &'a Sought<'a>,
    unchecked_bytes: usize,
    /// After a stop every loop ends at once, and `found` is of no use.
    outcome: Result<(), Stopped>,
}

impl Search<'_> {
    /// Counts the work that is about to be done, and says whether to do it.
    fn may_spend(&mut self, bytes: usize) -> bool {
        self.unchecked_bytes += bytes;
        if self.unchecked_bytes >= BYTES_BETWEEN_CHECKS {
            self.unchecked_bytes = 0;
            self.outcome = self.outcome.and_then(|()| self.whole.check());
        }
        self.outcome.is_ok()
    }

    fn terms(&mut self, sought: &SoughtTerms<'_>) {
        match sought {
            SoughtTerms::AnyOf(values) => {
                for value in values {
                    if self.may_spend(STEP_BYTES) {
                        self.value(value);
                    }
                }
            }
            SoughtTerms::Range(range) => self.range(range),
            SoughtTerms::Words(query) => {
                let stop = &|| self.whole.check();
                match FieldWords::of(*self.field, stop).and_then(|words| words.matching(query, stop)) {
                    Ok(places) => {
                        self.found.extend(places.into_iter().map(|it| it as usize..it as usize + 1))
                    }
                    Err(stopped) => self.outcome = Err(stopped),
                }
            }
            SoughtTerms::Every => self.found.push(0..self.field.term_count()),
            SoughtTerms::OrInDoubt(inner) => {
                self.terms(inner);
                match &**inner {
                    SoughtTerms::AnyOf(values) => self.doubtful_values(values),
                    SoughtTerms::Range(range) => {
                        self.doubtful_range(range);
                        if let Some(seen) = range.between.as_seen().map(SoughtRange::new) {
                            self.range(&seen);
                            self.doubtful_range(&seen);
                        }
                    }
                    SoughtTerms::Words(_) | SoughtTerms::Every | SoughtTerms::OrInDoubt(_) => {}
                }
            }
        }
    }

    /// The places of the texts that are no plain ISO day.
    fn other_texts(shapes: &Shapes) -> impl Iterator<Item = usize> {
        shapes.runs.iter().filter(|(shape, _)| *shape != Shape::Day).flat_map(|(_, run)| run.clone())
    }

    fn doubtful_values(&mut self, values: &[SoughtValue<'_>]) {
        let sought = BTreeSet::from_iter(values.iter().map(|value| likeness::plain(term::text(&value.text))));
        for term in sought.iter().filter_map(|plain| likeness::typed(plain)).map(|it| term::of_scalar(&it)) {
            self.found.push(self.below(&term)..self.through(&term, usize::MAX));
        }
        self.test(Self::other_texts(self.shapes), |own| {
            let own = own.spelled();
            likeness::plain_parts(&own).any(|part| sought.contains(&*part))
        });
        let dates = Vec::from_iter(values.iter().filter_map(|it| it.value.date_as_seen()).map(Scalar::Text));
        self.terms(&SoughtTerms::AnyOf(dates.iter().map(SoughtValue::new).collect()));
        if values.iter().any(|value| value.is_day) || dates.iter().any(Scalar::is_day) {
            self.test(self.numbers().chain(Self::other_texts(self.shapes)), Scalar::may_be_any_date);
        }
    }

    fn doubtful_range(&mut self, SoughtRange { between, days, .. }: &SoughtRange) {
        let (shapes, may_contain) = (self.shapes, |value: &Scalar| between.may_contain(value));
        self.test(Self::other_texts(shapes), may_contain);
        let Some([sure, possible]) = days else { return };
        self.test(if between.numbers.is_some() { self.years() } else { self.numbers() }, may_contain);
        let [sure, possible] =
            [sure, possible].map(|ends| self.within(shapes.texts.clone(), ends, 1 + DAY_BYTES));
        self.test(possible.filter(|place| !sure.contains(place)), may_contain);
    }

    fn numbers(&self) -> Range<usize> {
        self.shapes.numbers_from..self.shapes.texts.start
    }

    /// The places of the numbers that may be years.
    fn years(&self) -> Range<usize> {
        let years = [1000, 9999].map(|year| Bound::Included(term::of_scalar(&Scalar::Integer(year))));
        self.within(self.numbers(), &years, usize::MAX)
    }

    fn value(&mut self, &SoughtValue { value, ref typed, ref text, is_day }: &SoughtValue<'_>) {
        let (field, spelled) = (self.field, term::text(text));
        if let Some(typed) = typed.as_ref().filter(|_| self.shapes.texts.start > 0) {
            self.found.push(self.below(typed)..self.through(typed, usize::MAX));
        }
        // The times of a day begin with it.
        let is_near = |text: &str| if is_day { text.starts_with(spelled) } else { text == spelled };
        let first = self.below(text);
        let text = |place: usize| term::text(field.term(place));
        let plain = (first..field.term_count()).take_while(|&place| is_near(text(place)));
        let padded = &self.shapes.padded;
        let first = padded.partition_point(|&place| text(place as usize).trim() < spelled);
        let padded = padded[first..].iter().map(|&place| place as usize);
        let near = plain.chain(padded.take_while(|&place| is_near(text(place).trim())));
        self.test(near, |own| value.names(own));
    }

    fn range(&mut self, SoughtRange { between, numbers, plain, days }: &SoughtRange) {
        let (shapes, contains) = (self.shapes, |value: &Scalar| between.contains(value));
        if between.flags.is_some() {
            self.test(0..shapes.numbers_from, contains);
        }
        let all_numbers = shapes.numbers_from..shapes.texts.start;
        if let Some(ends) = numbers {
            self.found.push(self.within(all_numbers, ends, usize::MAX));
        } else if days.is_some() && !all_numbers.is_empty() {
            self.test(self.years(), contains);
        }

        let plain = plain.as_ref().map(|ends| self.within(shapes.texts.clone(), ends, usize::MAX));
        let days = days.as_ref().map(|[sure, possible]| {
            let places = self.within(shapes.texts.clone(), sure, 1 + DAY_BYTES);
            let wider =
                (sure != possible).then(|| self.within(shapes.texts.clone(), possible, 1 + DAY_BYTES));
            [places.clone(), wider.unwrap_or(places)]
        });
        for (shape, run) in &shapes.runs {
            if !self.may_spend(STEP_BYTES) {
                return;
            }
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
        let mut resumed = self.whole.resumed.map(RefCell::borrow_mut);
        for place in places {
            let known = resumed.as_mut().and_then(|it| it.recall());
            let term = if known.is_none() { self.field.term(place) } else { &[] };
            if !self.may_spend(term.len() + usize::from(place.is_multiple_of(RECALLS_A_BYTE))) {
                return;
            }
            let test = || {
                let passes = passes(&term::to_scalar(term));
                resumed.iter_mut().for_each(|it| it.note(passes));
                passes
            };
            if known.unwrap_or_else(test) {
                match self.found.last_mut().filter(|last| last.start < place && last.end == place) {
                    Some(last) => last.end += 1,
                    None => self.found.push(place..place + 1),
                }
            }
        }
    }

    /// The terms among `all`, which are those of the ends' kind, whose first `compared_bytes` lie between two ends.
    fn within(&self, all: Range<usize>, [low, high]: &Ends, compared_bytes: usize) -> Range<usize> {
        let start = match low {
            Bound::Included(end) => self.below(end),
            Bound::Excluded(end) => self.through(end, compared_bytes),
            Bound::Unbounded => all.start,
        };
        let end = match high {
            Bound::Included(end) => self.through(end, compared_bytes),
            Bound::Excluded(end) => self.below(end),
            Bound::Unbounded => all.end,
        };
        start..end
    }

    /// How many terms are less than `end`.
    fn below(&self, end: &[u8]) -> usize {
        let start = term::start(end, 0);
        self.field.seek(self.around(start, start), |term| term < end)
    }

    /// How many terms' first `compared_bytes` are at most `end`.
    fn through(&self, end: &[u8], compared_bytes: usize) -> usize {
        let compared = &end[..end.len().min(compared_bytes)];
        let filler = if compared.len() == compared_bytes { u8::MAX } else { 0 };
        let places = self.around(term::start(compared, 0), term::start(compared, filler));
        self.field.seek(places, |term| &term[..term.len().min(compared_bytes)] <= end)
    }

    /// Places before which all terms start with less than `least`, and after which with more than `most`.
    fn around(&self, least: u128, most: u128) -> Range<usize> {
        let starts = &self.shapes.starts;
        let first = count_less(starts, least);
        let mut count = starts[first..].iter().take(2).take_while(|&&start| start <= most).count();
        if count == 2 {
            count = starts[first..].partition_point(|&start| start <= most);
        }
        (first * SPACING).saturating_sub(SPACING - 1)
            ..((first + count) * SPACING).min(self.field.term_count())
    }
}

/// Each step reads several places at once, since those wait for memory together.
fn count_less(sorted: &[u128], wanted: u128) -> usize {
    const WAYS: usize = 16;
    let (mut first, mut rest) = (0, sorted);
    while !rest.is_empty() {
        let step = rest.len().div_ceil(WAYS);
        let passed = step * rest.chunks_exact(step).filter(|part| part[step - 1] < wanted).count();
        (first, rest) = (first + passed, &rest[passed..rest.len().min(passed + step - 1)]);
    }
    first
}
