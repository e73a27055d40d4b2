//! Finds the rows that have some codes of a column without reading the column.
//!
//! Those rows are the exclusive or of a few *pieces*, each of which is made in memory when a filter first needs it:
//!
//! | Piece | Serves | Most bytes a row, for all of them |
//! | --- | --- | --- |
//! | The rows below one of 32 cuts, as bits | Wide ranges, from two cuts | 4 |
//! | The rows of a frequent code, as bits | Common values | 12, and 2 if values follow Zipf's law |
//! | A run of all the rows, sorted by code | Rare values, narrow ranges, and the ends of wide ones | 4 |

use std::{
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use fixedbitset::FixedBitSet;

use crate::segment::{Field, Layout};

const CUTS: usize = 32;
/// Reading a bit for every row takes as long as setting the bits of one row in this many.
const ROWS_PER_SET: usize = 256;
/// As [`ROWS_PER_SET`], for the rows of one code. They are in order, so their bits can be set a few at a time in the nearest cache.
const ROWS_PER_SET_IN_ORDER: usize = 96;

/// A code, and the rows that have it or that are below it.
type Kept = (usize, OnceLock<FixedBitSet>);

pub(crate) struct ColumnIndex {
    /// Ascending, from the first code to past the last.
    cuts: Vec<Kept>,
    frequent: Vec<Kept>,
    sorted: OnceLock<Box<[u32]>>,
    /// A filter has read `sorted`.
    is_sorted_used: AtomicBool,
}

/// The first two name places in the index, and a run names codes.
enum Piece {
    Below(usize),
    Frequent(usize),
    Run(Range<usize>),
}

/// One way to find the rows of some codes. Its methods take the column that it was made for.
#[derive(Default)]
pub(crate) struct Recipe {
    pieces: Vec<Piece>,
}

impl ColumnIndex {
    pub fn new(field: &Field<'_>) -> Self {
        let (mut cuts, mut frequent, mut since_cut) = (vec![0], Vec::new(), 0);
        for code in 0..field.term_count() {
            let rows = field.span(&(code..code + 1)).len();
            frequent.extend((rows * ROWS_PER_SET_IN_ORDER >= field.rows()).then_some(code));
            since_cut += rows;
            if since_cut * CUTS >= field.rows() || code + 1 == field.term_count() {
                cuts.push(code + 1);
                since_cut = 0;
            }
        }
        let kept = |codes: Vec<usize>| codes.into_iter().map(|code| (code, OnceLock::new())).collect();
        Self {
            cuts: kept(cuts),
            frequent: kept(frequent),
            sorted: OnceLock::new(),
            is_sorted_used: false.into(),
        }
    }

    pub fn is_sorted_used(&self) -> bool {
        self.is_sorted_used.load(Relaxed)
    }

    /// The cheapest way to the rows of some ranges of codes, which are disjoint.
    pub fn recipe(&self, field: &Field<'_>, ranges: &[Range<usize>]) -> Recipe {
        let [mut all, mut by_values, mut by_cuts]: [Recipe; 3] = Default::default();
        for codes in ranges {
            let mut next = codes.start;
            for place in place_of(&self.frequent, codes.start)..place_of(&self.frequent, codes.end) {
                by_values.pieces.extend([Piece::Run(next..self.frequent[place].0), Piece::Frequent(place)]);
                next = self.frequent[place].0 + 1;
            }
            by_values.pieces.push(Piece::Run(next..codes.end));
            if by_values.cost(field) > 1.0 {
                for end in [codes.start, codes.end] {
                    let between = |place: usize| self.cuts[place].0.min(end)..self.cuts[place].0.max(end);
                    let after = place_of(&self.cuts, end);
                    let rows = |&place: &usize| field.span(&between(place)).len();
                    let nearest = std::cmp::min_by_key(after, after.saturating_sub(1), rows);
                    by_cuts.pieces.extend((nearest > 0).then_some(Piece::Below(nearest)));
                    by_cuts.pieces.push(Piece::Run(between(nearest)));
                }
            }
            let is_cut = !by_cuts.pieces.is_empty() && by_cuts.cost(field) < by_values.cost(field);
            all.pieces.append(if is_cut { &mut by_cuts.pieces } else { &mut by_values.pieces });
            by_values.pieces.clear();
            by_cuts.pieces.clear();
        }
        all.pieces.retain(|piece| !matches!(piece, Piece::Run(codes) if codes.is_empty()));
        all
    }

    /// Widens ascending ranges to the cuts around them, so that finding their rows needs no run.
    pub fn widen(&self, ranges: &[Range<usize>]) -> Vec<Range<usize>> {
        let mut wide: Vec<Range<usize>> = Vec::new();
        for codes in ranges {
            let start = self.cuts[place_of(&self.cuts, codes.start + 1) - 1].0;
            let end = self.cuts[place_of(&self.cuts, codes.end)].0;
            match wide.last_mut() {
                Some(last) if last.end >= start => last.end = end,
                _ => wide.push(start..end),
            }
        }
        wide
    }
}

/// The place of the first code that is at least this one.
fn place_of(kept: &[Kept], code: usize) -> usize {
    kept.partition_point(|(own, _)| *own < code)
}

impl Recipe {
    /// The time that it takes, counted in passes over a bit for every row.
    pub fn cost(&self, field: &Field<'_>) -> f32 {
        let cost = |piece: &Piece| match piece {
            Piece::Run(codes) => {
                let rows_per_set = if codes.len() == 1 { ROWS_PER_SET_IN_ORDER } else { ROWS_PER_SET };
                (field.span(codes).len() * rows_per_set) as f32 / field.rows() as f32
            }
            _ => 1.0,
        };
        self.pieces.iter().map(cost).sum()
    }

    fn run_codes(&self) -> impl Iterator<Item = &Range<usize>> {
        self.pieces.iter().filter_map(|piece| if let Piece::Run(codes) = piece { Some(codes) } else { None })
    }

    /// Its runs of one code.
    pub fn ascending_runs<'a>(&self, field: &Field<'a>) -> impl Iterator<Item = &'a [u32]> {
        self.run_codes().filter(|codes| codes.len() == 1).map(|codes| run(field, codes))
    }

    /// The exclusive or of its runs of at least so many codes, if it has any.
    pub fn runs(&self, field: &Field<'_>, least_codes: usize) -> Option<FixedBitSet> {
        let mut toggled = None;
        for codes in self.run_codes().filter(|codes| codes.len() >= least_codes) {
            let toggled = toggled.get_or_insert_with(|| FixedBitSet::with_capacity(field.rows()));
            run(field, codes).iter().for_each(|&row| toggled.toggle(row as usize));
        }
        toggled
    }

    /// Its other pieces.
    pub fn sets<'a>(&self, field: &Field<'a>) -> impl Iterator<Item = &'a FixedBitSet> {
        self.pieces.iter().filter_map(|piece| match *piece {
            Piece::Below(place) => Some(kept(field, &field.index().cuts[place], |code| 0..code)),
            Piece::Frequent(place) => {
                Some(kept(field, &field.index().frequent[place], |code| code..code + 1))
            }
            Piece::Run(_) => None,
        })
    }

    pub fn rows(&self, field: &Field<'_>) -> FixedBitSet {
        let mut sets = self.sets(field);
        let first = self.runs(field, 1).or_else(|| sets.next().cloned());
        let mut rows = first.unwrap_or_else(|| FixedBitSet::with_capacity(field.rows()));
        sets.for_each(|set| rows ^= set);
        rows
    }

    /// The rows in order, if they can be had without a bit for every row.
    pub fn listed(&self, field: &Field<'_>) -> Option<Vec<u32>> {
        let runs = self.pieces.iter().map(|piece| match piece {
            Piece::Run(codes) if codes.len() == 1 => Some(run(field, codes)),
            _ => None,
        });
        let mut rows = runs.collect::<Option<Vec<_>>>()?.concat();
        // The stable sort merges the runs.
        rows.sort();
        Some(rows)
    }
}

fn kept<'a>(field: &Field<'_>, (code, rows): &'a Kept, codes: fn(usize) -> Range<usize>) -> &'a FixedBitSet {
    shared(rows, || field.rows_of(&[codes(*code)]))
}

fn run<'a>(field: &Field<'a>, codes: &Range<usize>) -> &'a [u32] {
    if !field.index().is_sorted_used() {
        field.index().is_sorted_used.store(true, Relaxed);
    }
    &sorted(field)[field.span(codes)]
}

/// A column's rows in the order of their codes. For a large one, making this takes as long as many searches.
pub(crate) fn sorted<'a>(field: &Field<'a>) -> &'a [u32] {
    shared::<Box<[u32]>>(&field.index().sorted, || {
        let mut next =
            Vec::from_iter((0..field.term_count()).map(|code| field.span(&(code..code + 1)).start));
        let mut sorted = vec![0; field.rows()];
        let mut place = |(row, code): (u32, usize)| {
            // A row that lacks the field has a code past the last.
            let Some(next) = next.get_mut(code) else { return };
            // Only a damaged column has more rows than its terms say.
            if let Some(place) = sorted.get_mut(*next) {
                *place = row;
            }
            *next += 1;
        };
        match field.noted().layout {
            Layout::Narrow(column) => (0..).zip(column.iter().map(|&code| code.into())).for_each(&mut place),
            Layout::Wide(column) => {
                (0..).zip(column.iter().map(|code| code.get().into())).for_each(&mut place)
            }
            Layout::Lists(_) => unreachable!("only a column has an index"),
        }
        sorted.into()
    })
}

/// Makes a value once, and checks what was read for it before any other search can have it.
pub(crate) fn shared<T>(cell: &OnceLock<T>, make: impl FnOnce() -> T) -> &T {
    cell.get_or_init(|| {
        let made = make();
        tidemark_segment::verify_reads();
        made
    })
}
