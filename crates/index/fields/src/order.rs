//! Chooses the two fields that a merged segment's rows are sorted by. The choice changes no answer.
//!
//! They are the columns that broad filters have named most often. Until searches have shown that, they are a date
//! and a category, such as `filed` and `court`.

use std::{cmp::Reverse, sync::atomic::Ordering::Relaxed};

use tidemark_core::spelling;

use crate::{FieldsSegment, segment::Field, term, write::dictionary};

/// A condition that passes fewer than one row in this many is served by a list of its rows, in any order of them.
const BROAD_ONE_IN: usize = 1024;
/// Fewer filters than this may be chance.
const TELLING_SEARCHES: u64 = 32;

impl FieldsSegment {
    /// The fields to sort by, if any is worth it. The one with more values comes first. A field that has no partner comes twice.
    pub fn sorting_fields<'a>(inputs: &[&'a Self]) -> Option<[&'a str; 2]> {
        let largest = inputs.iter().max_by_key(|input| input.rows())?;
        let columns = largest.fields().filter(|field| field.column().is_some());
        let mut candidates = Vec::from_iter(columns.filter_map(|field| Candidate::new(&field, inputs)));
        candidates.retain(|it| {
            it.searches > 0 || it.variety > 1 && (it.is_date || it.variety <= BROAD_ONE_IN as u64)
        });
        let mut take_best = |wants_date: bool| {
            let merit = |it: &Candidate<'_>| (it.searches, it.is_date == wants_date, it.variety);
            let best = (0..candidates.len()).max_by_key(|&place| merit(&candidates[place]))?;
            Some(candidates.swap_remove(best))
        };
        let first = take_best(true)?;
        // Two dates of a filing mostly rise together, so sorting by one serves both.
        let second = take_best(!first.is_date);
        let mut chosen = [&first, second.as_ref().unwrap_or(&first)];
        chosen.sort_by_key(|it| Reverse(it.variety));
        Some(chosen.map(|it| it.name))
    }

    /// For each input and row, the ranks of its values of the chosen fields. Nothing, if no field is worth sorting by.
    pub fn sort_keys(inputs: &[&Self]) -> Option<Vec<Vec<[u32; 2]>>> {
        let names = Self::sorting_fields(inputs)?;
        let mut keys = Vec::from_iter(inputs.iter().map(|input| vec![[u32::MAX; 2]; input.rows()]));
        for (key, name) in names.into_iter().enumerate() {
            let columns = inputs.iter().zip(&mut keys).filter_map(|(input, keys)| {
                let field = input.field(name)?;
                Some((field, field.column()?, keys))
            });
            let columns = Vec::from_iter(columns);
            let terms =
                columns.iter().flat_map(|(field, ..)| (0..field.term_count()).map(|at| field.term(at)));
            let (_, ranks) = dictionary(terms.collect());
            let mut ranks = &ranks[..];
            for (field, column, keys) in columns {
                let own = ranks.split_off(..field.term_count()).expect("each term has a rank");
                for (row, keys) in keys.iter_mut().enumerate() {
                    keys[key] = own.get(usize::from(column.code(row))).copied().unwrap_or(u32::MAX);
                }
            }
        }
        Some(keys)
    }
}

impl Field<'_> {
    /// Notes a condition on this column that passes so many rows, if sorting by the column would speed it up.
    pub(crate) fn note_condition(&self, passing: usize) {
        if passing * BROAD_ONE_IN > self.rows() && 2 * passing < self.rows() {
            self.broad_searches().fetch_add(1, Relaxed);
        }
    }
}

struct Candidate<'a> {
    name: &'a str,
    /// Zero, unless they are telling.
    searches: u64,
    is_date: bool,
    /// One in this many pairs of rows have the same value.
    variety: u64,
}

impl<'a> Candidate<'a> {
    fn new(field: &Field<'a>, inputs: &[&FieldsSegment]) -> Option<Self> {
        let name = str::from_utf8(field.name).ok()?;
        let searches = inputs.iter().filter_map(|input| input.unnoted_field(name));
        let searches = searches.map(|field| field.broad_searches().load(Relaxed)).max()?;
        let absent = field.rows().saturating_sub(field.span(&(0..field.term_count())).len());
        let counts = (0..field.term_count()).map(|code| field.span(&(code..code + 1)).len()).chain([absent]);
        let alike: u64 = counts.map(|rows| (rows as u64).pow(2)).sum();
        Some(Self {
            name,
            searches: if searches >= TELLING_SEARCHES { searches } else { 0 },
            is_date: spelling::day(term::text(field.term(field.term_count() / 2))).is_some(),
            variety: ((field.rows() as u64).pow(2) + alike / 2) / alike.max(1),
        })
    }
}
