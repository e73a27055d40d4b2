//! Decides which rows of a segment meet a query's condition.
//!
//! Set operations on the lists give the rows that may match. Positions are read only for the rows that a
//! search then asks about, which are those that could enter its top k.

use std::ops::RangeInclusive;

use fixedbitset::FixedBitSet;
use tidemark_segment::Stopped;
use tidemark_text::{Condition, Mark, Pattern, Places, Query, Term, TermId};

use crate::{
    KeywordSegment, Stop,
    postings::{Decoded, Postings},
};

/// Probing this many lists for a row takes about as long as reading one word of its text.
const PROBES_PER_WORD: u64 = 3;
/// The words that a query's roots may stand for before rows' texts are read instead of their lists. The limit
/// follows the segment's mean length within this range, whose end keeps the probes' memory to 3 MB.
const PROBED_LISTS: RangeInclusive<u64> = 256..=4096;

/// One query's test of one segment's rows.
pub struct Binding<'a> {
    candidates: FixedBitSet,
    check: Check<'a>,
}

/// How to tell whether a candidate matches.
enum Check<'a> {
    Certain,
    Positions(&'a Condition, Box<RowPlaces<'a>>),
    Text(&'a Query, &'a KeywordSegment),
}

impl<'a> Binding<'a> {
    pub fn new(segment: &'a KeywordSegment, query: &'a Query, stop: Stop<'_>) -> Result<Self, Stopped> {
        let mut sets = RowSets { segment, terms: query.terms(), stop };
        let Some(condition) = query.condition() else {
            let candidates = sets.any(query.terms(), |sets, term| rows_with(segment, term, sets.stop))?;
            return Ok(Self { candidates, check: Check::Certain });
        };
        let candidates = sets.meeting(condition, Doubt::Include)?;
        let check = if !condition.needs_positions() || candidates.is_clear() {
            Check::Certain
        } else if let Some(places) = RowPlaces::new(segment, query) {
            Check::Positions(condition, Box::new(places))
        } else {
            Check::Text(query, segment)
        };
        Ok(Self { candidates, check })
    }

    /// Every row that matches, and perhaps more.
    pub fn candidates(&self) -> &FixedBitSet {
        &self.candidates
    }

    /// Rows may come in any order, though ascending is quickest.
    pub fn matches(&mut self, row: u32, stop: Stop<'_>) -> Result<bool, Stopped> {
        match &mut self.check {
            _ if !self.candidates[row as usize] => Ok(false),
            Check::Certain => Ok(true),
            Check::Positions(condition, places) => {
                places.row = row;
                condition.holds(&mut **places, stop)
            }
            Check::Text(query, segment) => query.try_matches(&segment.text(row), segment.rules(row), stop),
        }
    }
}

/// Tells which of a segment's rows have each of a query's groups, whose words score only there.
pub(crate) struct Groups<'a> {
    patterns: &'a [Pattern],
    places: RowPlaces<'a>,
}

impl<'a> Groups<'a> {
    /// `None` if the query has no group.
    pub fn new(segment: &'a KeywordSegment, query: &'a Query) -> Option<Self> {
        let probe = |term: &Term| Probe::new(term.group.into_iter().flat_map(|_| segment.lists(term)));
        (!query.groups().is_empty()).then(|| Self {
            patterns: query.groups(),
            places: RowPlaces::with_probes(segment, query.terms().iter().map(probe).collect()),
        })
    }

    pub fn count(&self) -> usize {
        self.patterns.len()
    }

    pub fn is_in(&mut self, group: usize, row: u32, stop: Stop<'_>) -> Result<bool, Stopped> {
        self.places.row = row;
        self.patterns[group].is_found(&mut self.places, stop)
    }
}

/// The rows that hold a word, or any word of a root.
pub(crate) fn rows_with(
    segment: &KeywordSegment,
    term: &Term,
    stop: Stop<'_>,
) -> Result<FixedBitSet, Stopped> {
    let mut rows = FixedBitSet::with_capacity(segment.rows() as usize);
    for list in segment.lists(term) {
        stop()?;
        list.add_rows_to(&mut rows);
    }
    Ok(rows)
}

/// What to do with a row that only its positions can decide. A `NOT` turns one into the other.
#[derive(Clone, Copy, PartialEq)]
enum Doubt {
    Include,
    Exclude,
}

struct RowSets<'a, 's> {
    segment: &'a KeywordSegment,
    terms: &'a [Term],
    stop: Stop<'s>,
}

type Found = Result<FixedBitSet, Stopped>;

impl RowSets<'_, '_> {
    fn meeting(&mut self, condition: &Condition, doubt: Doubt) -> Found {
        match condition {
            Condition::Has(pattern) if doubt == Doubt::Exclude && pattern.needs_positions() => {
                Ok(self.none())
            }
            Condition::Has(pattern) => self.with_terms_of(pattern),
            Condition::All(parts) => self.all(parts, |sets, part| sets.meeting(part, doubt)),
            Condition::Any(parts) => self.any(parts, |sets, part| sets.meeting(part, doubt)),
            Condition::Not(inner) => {
                let opposite = if doubt == Doubt::Include { Doubt::Exclude } else { Doubt::Include };
                let mut rows = self.meeting(inner, opposite)?;
                rows.toggle_range(..);
                Ok(rows)
            }
        }
    }

    fn with_terms_of(&mut self, pattern: &Pattern) -> Found {
        match pattern {
            Pattern::Phrase(terms) => self.with_all(terms),
            Pattern::Spelled(slots) => {
                let filled = Vec::from_iter(slots.iter().filter(|slot| !slot.may_be_empty()));
                self.all(&filled, |sets, slot| sets.any(&slot.spellings, |sets, terms| sets.with_all(terms)))
            }
            Pattern::Either(parts) => self.any(parts, Self::with_terms_of),
            Pattern::Chain(parts, _) => self.all(parts, Self::with_terms_of),
        }
    }

    fn with_all(&mut self, terms: &[TermId]) -> Found {
        self.all(terms, |sets, &term| rows_with(sets.segment, &sets.terms[term], sets.stop))
    }

    fn none(&self) -> FixedBitSet {
        FixedBitSet::with_capacity(self.segment.rows() as usize)
    }

    fn any<T>(&mut self, parts: &[T], mut rows_of: impl FnMut(&mut Self, &T) -> Found) -> Found {
        let mut rows = self.none();
        for part in parts {
            rows.union_with(&rows_of(self, part)?);
        }
        Ok(rows)
    }

    /// `parts` is not empty.
    fn all<T>(&mut self, parts: &[T], mut rows_of: impl FnMut(&mut Self, &T) -> Found) -> Found {
        let mut rows = rows_of(self, &parts[0])?;
        for part in &parts[1..] {
            if rows.is_clear() {
                break;
            }
            rows.intersect_with(&rows_of(self, part)?);
        }
        Ok(rows)
    }
}

/// Reads the positions of one term, or of one mark, row by row.
struct Probe<'a> {
    lists: Vec<(Postings<'a>, Decoded)>,
    /// The row that `positions` belongs to.
    row: Option<u32>,
    positions: Vec<u32>,
}

impl<'a> Probe<'a> {
    fn new(lists: impl Iterator<Item = Postings<'a>>) -> Self {
        Self {
            lists: lists.map(|list| (list, Decoded::default())).collect(),
            row: None,
            positions: Vec::new(),
        }
    }

    fn positions(&mut self, row: u32) -> &[u32] {
        if self.row.replace(row) != Some(row) {
            self.positions.clear();
            for (list, decoded) in &mut self.lists {
                if let Some(posting) = list.find(row, decoded) {
                    list.append_positions(posting, &mut self.positions);
                }
            }
            if self.lists.len() > 1 {
                self.positions.sort();
            }
        }
        &self.positions
    }
}

struct RowPlaces<'a> {
    row: u32,
    terms: Vec<Probe<'a>>,
    marks: [Probe<'a>; Mark::ALL.len()],
}

impl<'a> RowPlaces<'a> {
    /// `None` if the roots stand for too many words.
    fn new(segment: &'a KeywordSegment, query: &Query) -> Option<Self> {
        let mean_length = segment.lengths.total() / u64::from(segment.rows().max(1));
        let allowed = (PROBES_PER_WORD * mean_length).clamp(*PROBED_LISTS.start(), *PROBED_LISTS.end());
        let mut spare = allowed as usize + query.terms().len();
        let terms = query.terms().iter().map(|term| {
            let probe = Probe::new(segment.lists(term).take(spare + 1));
            spare = spare.checked_sub(probe.lists.len())?;
            Some(probe)
        });
        Some(Self::with_probes(segment, terms.collect::<Option<_>>()?))
    }

    fn with_probes(segment: &'a KeywordSegment, terms: Vec<Probe<'a>>) -> Self {
        Self { row: 0, terms, marks: Mark::ALL.map(|mark| Probe::new(segment.marked(mark).into_iter())) }
    }
}

impl Places for RowPlaces<'_> {
    fn has(&mut self, term: TermId) -> bool {
        self.terms[term].lists.iter_mut().any(|(list, decoded)| list.find(self.row, decoded).is_some())
    }

    fn positions(&mut self, term: TermId) -> &[u32] {
        self.terms[term].positions(self.row)
    }

    fn marked(&mut self, mark: Mark) -> &[u32] {
        self.marks[mark as usize].positions(self.row)
    }
}
