//! Finds the rows of a segment that have the words that a condition needs.
//!
//! Each clause narrows the rows that the rarer ones left. While those are many they are bits, and whole lists are
//! combined with them. Once they are few they are listed, and looked up in the lists.

use fixedbitset::FixedBitSet;
use tidemark_segment::{RowFilter, Stopped};
use tidemark_text::TermId;

use super::{
    bits,
    join::{self, Joiner},
    lists::{Lists, TermLists},
    need::Need,
    row_set::RowSet,
    scope::Scope,
};
use crate::{Stop, wide::wide};

// Costs, in the time that it takes to set the bit of one posting: about a nanosecond.
/// Listing a row that passes a filter, and looking it up.
const FILTERED_ROW_COST: f32 = 12.0;
/// Testing a listed row against a filter.
const TESTED_ROW_COST: f32 = 10.0;
/// Listing a row, and looking it up in a bitmap. Looking it up in a sparse list costs 1.
const LISTED_ROW_COST: usize = 6;
const PROBE_COST: usize = 2;
/// A pass over the bits takes as long as one row in this many.
const ROWS_A_STEP: usize = 64;
/// Sorting the postings of up to one row in this many is quicker than clearing and listing bits.
pub(super) const SORTED_ONE_IN: usize = 1024;

pub(super) struct Narrowing<'s, 'a> {
    pub lists: &'s Lists<'a>,
    pub rows: u32,
    /// No set that it makes has a row outside this.
    pub scope: Scope<'s>,
    pub joiner: &'s mut Joiner,
    pub stop: Stop<'s>,
}

impl Narrowing<'_, '_> {
    /// The rows that have what is needed and pass the filter.
    pub fn candidates(&mut self, need: &Need, filter: Option<&dyn RowFilter>) -> Result<RowSet, Stopped> {
        let Some(filter) = filter else { return self.all_with(need) };
        let (clauses, rows) = (need.clauses(), self.rows as f32);
        let (share, listing_cost) = (filter.share(), filter.listing_cost() * rows);
        let share_of_set = (share / self.scope.share().max(share)).min(1.0);
        if FILTERED_ROW_COST * share * rows + listing_cost < self.cost(need).min(self.at_most(need)) as f32 {
            let mut passing = Vec::new();
            filter.list(0..self.rows, &mut passing);
            return self.narrow(need, RowSet::of_list(passing));
        }
        // The filter goes before the first clause that it would spare more than it costs.
        let (mut set, mut next) = (self.all_with(&clauses[0])?, 1);
        while let Some(clause) = clauses.get(next) {
            let tests = TESTED_ROW_COST * set.count() as f32;
            let cost = if set.listed().is_some() { tests } else { tests.min(listing_cost) };
            if 5.0 * cost < (1.0 - share_of_set) * (self.cost(clause) as f32).min(4.0 * tests) {
                break;
            }
            (set, next) = (self.narrow(clause, set)?, next + 1);
        }
        let set = self.apply(filter, set);
        clauses[next..].iter().try_fold(set, |set, clause| self.narrow(clause, set))
    }

    fn at_most(&self, need: &Need) -> usize {
        need.at_most(&|term| self.lists.terms[term].postings)
    }

    /// The cost of combining all of a need's lists with bits.
    fn cost(&self, need: &Need) -> usize {
        let share = self.scope.share();
        need.sum(&|term| {
            let own = &self.lists.terms[term];
            // A block that reaches into the scope is read whole.
            (own.sparse_postings as f32 * share.sqrt()) as usize
                + own.dense.len() * (share * self.rows as f32) as usize / ROWS_A_STEP
        })
    }

    fn apply(&self, filter: &dyn RowFilter, mut set: RowSet) -> RowSet {
        if TESTED_ROW_COST * set.count() as f32
            > self.rows as f32 * (filter.listing_cost() + 1.0 / ROWS_A_STEP as f32)
        {
            let mut bits = set.into_bits(self.rows);
            let is_applied = filter.sift(0, bits.as_mut_slice());
            set = RowSet::of_bits(bits);
            if is_applied {
                return set;
            }
        }
        let mut rows = set.into_list();
        let mut passed = vec![true; rows.len()];
        filter.test(&rows, &mut passed);
        bits::retain(&mut rows, |place, _| passed[place]);
        RowSet::of_list(rows)
    }

    fn all_with(&mut self, need: &Need) -> Result<RowSet, Stopped> {
        let no_rows = FixedBitSet::with_capacity;
        match need {
            Need::All(parts) if let Some((first, others)) = parts.split_first() => {
                let set = self.all_with(first)?;
                others.iter().try_fold(set, |set, part| self.narrow(part, set))
            }
            Need::Terms(terms) => {
                let own = || terms.iter().map(|&term| &self.lists.terms[term]);
                let is_one_list = own().map(|own| own.sparse.len() + own.strays.len()).sum::<usize>() <= 1;
                if own().all(|own| own.dense.is_empty())
                    && (is_one_list || self.at_most(need) * SORTED_ONE_IN <= self.rows as usize)
                {
                    let mut rows = self.lists.sparse_rows(terms, self.scope);
                    self.scope.retain(&mut rows);
                    return Ok(RowSet::of_list(rows));
                }
                let mut bits = no_rows(self.rows as usize);
                self.add_sparse_rows(terms, bits.as_mut_slice())?;
                let count =
                    bits::add_bitmaps(bits.as_mut_slice(), &self.lists.all_bitmaps(terms), self.scope);
                if self.scope.is_whole() {
                    return Ok(RowSet::of_counted_bits(bits, count));
                }
                self.scope.clear_others(bits.as_mut_slice());
                Ok(RowSet::of_bits(bits))
            }
            Need::Any(parts) => {
                let mut bits = no_rows(self.rows as usize);
                for part in parts {
                    bits.union_with(&self.all_with(part)?.into_bits(self.rows));
                }
                Ok(RowSet::of_bits(bits))
            }
            Need::All(_) | Need::Not(_) => {
                let mut bits = no_rows(self.rows as usize);
                bits.insert_range(..);
                self.scope.clear_others(bits.as_mut_slice());
                self.narrow(need, RowSet::of_bits(bits))
            }
        }
    }

    fn add_sparse_rows(&mut self, terms: &[TermId], bits: &mut [usize]) -> Result<(), Stopped> {
        terms.iter().try_for_each(|&term| self.lists.add_sparse_rows(term, self.scope, bits, self.stop))
    }

    fn narrow(&mut self, need: &Need, set: RowSet) -> Result<RowSet, Stopped> {
        if let Need::All(parts) = need {
            return parts.iter().try_fold(set, |set, part| self.narrow(part, set));
        }
        let look_ups = |own: &TermLists| own.sparse.len() + PROBE_COST * own.dense.len();
        let row_cost = LISTED_ROW_COST + need.sum(&|term| look_ups(&self.lists.terms[term]));
        let listed_cost = if set.listed().is_some() { row_cost / 3 } else { row_cost } * set.count();
        if listed_cost < self.cost(need) + self.rows as usize / ROWS_A_STEP {
            let mut rows = set.into_list();
            self.retain(need, true, &mut rows)?;
            return Ok(RowSet::of_list(rows));
        }
        let mut bits = set.into_bits(self.rows);
        match need {
            Need::Terms(terms) => return self.combine(terms, true, bits),
            Need::Not(inner) if let Need::Terms(terms) = &**inner => return self.combine(terms, false, bits),
            Need::Not(inner) => bits.difference_with(&self.narrowed(inner, &bits)?),
            Need::Any(parts) | Need::All(parts) => {
                let all = std::mem::replace(&mut bits, FixedBitSet::with_capacity(self.rows as usize));
                for part in parts {
                    bits.union_with(&self.narrowed(part, &all)?);
                }
            }
        }
        Ok(RowSet::of_bits(bits))
    }

    fn narrowed(&mut self, need: &Need, bits: &FixedBitSet) -> Result<FixedBitSet, Stopped> {
        Ok(self.narrow(need, RowSet::of_bits(bits.clone()))?.into_bits(self.rows))
    }

    /// Keeps the rows that have one of the terms, or if not `wanted`, those that have none.
    fn combine(&mut self, terms: &[TermId], wanted: bool, mut bits: FixedBitSet) -> Result<RowSet, Stopped> {
        let marks = &mut self.joiner.spare_bits()[..bits.as_slice().len()];
        terms.iter().try_for_each(|&term| self.lists.add_sparse_rows(term, self.scope, marks, self.stop))?;
        let count =
            bits::keep_union(bits.as_mut_slice(), wanted, marks, &self.lists.all_bitmaps(terms), self.scope);
        Ok(RowSet::of_counted_bits(bits, count))
    }

    /// Keeps the rows that have what is needed, or if not `wanted`, those that lack it.
    fn retain(&mut self, need: &Need, wanted: bool, rows: &mut Vec<u32>) -> Result<(), Stopped> {
        match (need, wanted) {
            _ if rows.is_empty() => {}
            (Need::Terms(terms), _) => {
                (self.stop)()?;
                self.retain_by_terms(terms, wanted, rows);
            }
            (Need::Not(inner), _) => self.retain(inner, !wanted, rows)?,
            (Need::All(parts), true) | (Need::Any(parts), false) => {
                parts.iter().try_for_each(|part| self.retain(part, wanted, rows))?;
            }
            _ => {
                let (mut others, mut next) = (rows.clone(), 0);
                self.retain(need, !wanted, &mut others)?;
                bits::retain(rows, |_, row| {
                    let is_other = others.get(next) == Some(&row);
                    next += usize::from(is_other);
                    !is_other
                });
            }
        }
        Ok(())
    }

    fn retain_by_terms(&mut self, terms: &[TermId], wanted: bool, rows: &mut Vec<u32>) {
        let (lists, joiner, bitmaps) = (self.lists, &mut *self.joiner, self.lists.all_bitmaps(terms));
        wide(
            #[inline(always)]
            || {
                bitmaps.iter().for_each(|bitmap| join::prefetch_probe(bitmap, rows));
                if let ([bitmap], true) =
                    (&bitmaps[..], terms.iter().all(|&it| lists.terms[it].sparse_postings == 0))
                {
                    return join::retain(bitmap, wanted, rows);
                }
                joiner.join_sparse(lists, terms, rows);
                joiner.end_rows(rows);
                let places = &joiner.found.places;
                if wanted
                    && bitmaps.is_empty()
                    && joiner.found.lists().count() <= 1
                    && places.is_sorted_by(|a, b| a < b)
                {
                    return *rows = places.iter().map(|&place| rows[place as usize]).collect();
                }
                let mut are_there = vec![false; rows.len()];
                places.iter().for_each(|&place| are_there[place as usize] = true);
                for bitmap in bitmaps {
                    join::probe(bitmap, rows, |place, is_there| are_there[place] |= is_there);
                }
                bits::retain(rows, |place, _| are_there[place] == wanted);
            },
        );
    }
}
