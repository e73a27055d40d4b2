//! Finds the rows of a segment that have the words that a condition needs.
//!
//! Each clause narrows the rows that the rarer ones left. While those are many they are bits, and whole lists are
//! combined with them. Once they are few they are listed, and looked up in the lists.

use fixedbitset::{Block, FixedBitSet};
use tidemark_segment::{RowFilter, Stopped};
use tidemark_text::TermId;

use super::{
    join::{self, Found, has, insert},
    lists::Lists,
    need::Need,
    row_set::RowSet,
    wide::wide,
};
use crate::Stop;

/// Listing a row that passes a filter takes as long as reading this many postings.
const FILTERED_ROW_COST: f32 = 4.0;

pub(super) struct Narrowing<'s, 'a> {
    lists: &'s mut Lists<'a>,
    rows: usize,
    /// A bit for each row, clear between uses.
    marks: &'s mut [Block],
    /// The set being narrowed has every row that will be a candidate, so what is found in it serves for scoring.
    is_outermost: bool,
    stop: Stop<'s>,
}

impl<'s, 'a> Narrowing<'s, 'a> {
    /// `marks` is clear, has a bit for each row at least, and is left so.
    pub fn new(lists: &'s mut Lists<'a>, rows: u32, marks: &'s mut [Block], stop: Stop<'s>) -> Self {
        let marks = &mut marks[..rows.div_ceil(Block::BITS) as usize];
        Self { lists, rows: rows as usize, marks, is_outermost: true, stop }
    }

    /// The rows that have what is needed and pass the filter.
    pub fn candidates(&mut self, need: &Need, filter: Option<&dyn RowFilter>) -> Result<RowSet, Stopped> {
        let at_most = need.at_most(&|term| self.lists.terms[term].postings).min(self.rows) as f32;
        let cost = |filter: &dyn RowFilter| FILTERED_ROW_COST * filter.share() + filter.listing_cost();
        if let Some(filter) = filter.filter(|&filter| cost(filter) * (self.rows as f32) < at_most) {
            let (mut set, mut rows) = (RowSet::empty(self.rows), Vec::new());
            filter.list(0..self.rows as u32, &mut rows);
            set.replace(rows);
            self.narrow(need, &mut set)?;
            return Ok(set);
        }
        let mut set = self.all_with(need)?;
        filter.inspect(|&filter| set.apply(filter));
        Ok(set)
    }

    fn all_with(&mut self, need: &Need) -> Result<RowSet, Stopped> {
        if let Need::All(parts) = need
            && let Some((first, others)) = parts.split_first()
        {
            let mut set = self.all_with(first)?;
            others.iter().try_for_each(|part| self.narrow(part, &mut set))?;
            return Ok(set);
        }
        let mut bits = FixedBitSet::with_capacity(self.rows);
        match need {
            Need::Terms(terms) => {
                for &term in terms {
                    (self.stop)()?;
                    self.lists.add_rows(term, bits.as_mut_slice());
                }
            }
            Need::Any(parts) => {
                for part in parts {
                    bits.union_with(self.apart(|this| this.all_with(part))?.bits());
                }
            }
            Need::All(_) | Need::Not(_) => {
                bits.insert_range(..);
                let mut set = RowSet::of_bits(bits);
                self.narrow(need, &mut set)?;
                return Ok(set);
            }
        }
        Ok(RowSet::of_bits(bits))
    }

    fn apart<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let was_outermost = std::mem::take(&mut self.is_outermost);
        let result = work(self);
        self.is_outermost = was_outermost;
        result
    }

    fn narrow(&mut self, need: &Need, set: &mut RowSet) -> Result<(), Stopped> {
        match need {
            _ if set.count() == 0 => {}
            Need::Terms(terms) => self.narrow_by_terms(terms, true, set)?,
            Need::Not(inner) if let Need::Terms(terms) = &**inner => {
                self.narrow_by_terms(terms, false, set)?
            }
            Need::All(parts) => parts.iter().try_for_each(|part| self.narrow(part, set))?,
            _ if set.is_few() => {
                let mut rows = set.list().to_vec();
                self.apart(|this| this.retain(need, true, &mut rows, set.bits().as_slice()))?;
                set.replace(rows);
            }
            Need::Any(parts) => {
                let mut bits = FixedBitSet::with_capacity(self.rows);
                for part in parts {
                    bits.union_with(self.narrowed(part, set)?.bits());
                }
                *set = RowSet::of_bits(bits);
            }
            Need::Not(inner) => {
                let excluded = self.narrowed(inner, set)?;
                set.edit(|bits| bits.difference_with(excluded.bits()));
            }
        }
        Ok(())
    }

    fn narrowed(&mut self, need: &Need, set: &RowSet) -> Result<RowSet, Stopped> {
        let mut own = set.clone();
        self.apart(|this| this.narrow(need, &mut own))?;
        Ok(own)
    }

    /// Keeps the rows that have one of the terms, or if not `wanted`, those that have none.
    fn narrow_by_terms(&mut self, terms: &[TermId], wanted: bool, set: &mut RowSet) -> Result<(), Stopped> {
        let has_bitmaps = terms.iter().any(|&term| !self.lists.terms[term].dense.is_empty());
        let sparse = terms.iter().flat_map(|&term| self.lists.blocks(term));
        let is_worth_listing = { sparse }.any(|(_, blocks)| join::is_worth_seeking(blocks, set.count()));
        if is_worth_listing || has_bitmaps && set.is_few() {
            set.list();
        }
        let mut found = self.join(terms, wanted, set.listed(), set.bits().as_slice())?;
        if wanted && !has_bitmaps && found.len() <= set.count() / 4 {
            found.sort();
            found.dedup();
            set.replace(found);
        } else if set.is_few() {
            let mut rows = set.list().to_vec();
            self.retain_found(terms, wanted, &found, &mut rows);
            set.replace(rows);
        } else {
            found.iter().for_each(|&row| insert(self.marks, row));
            let bitmaps =
                Vec::from_iter(terms.iter().flat_map(|&term| self.lists.bitmaps(term)).map(|it| it.1));
            set.edit(|bits| join::keep_union(bits.as_mut_slice(), wanted, self.marks, &bitmaps));
        }
        Ok(())
    }

    /// Those of some rows that are in the terms' sparse lists, in ascending runs. `bits` has the rows, and may
    /// have others if they are also listed.
    fn join(
        &mut self,
        terms: &[TermId],
        will_score: bool,
        rows: Option<&[u32]>,
        bits: &[Block],
    ) -> Result<Vec<u32>, Stopped> {
        let (mut found, mut postings) = (Vec::new(), Vec::<Found>::new());
        for &term in terms {
            (self.stop)()?;
            for place in self.lists.terms[term].sparse.clone() {
                self.lists.join(place, rows, bits, &mut postings);
                found.extend(postings.iter().map(|it| it.row));
                if self.is_outermost && will_score {
                    self.lists.keep_joined(place, &postings, self.rows);
                }
            }
            found.extend(
                self.lists.strays_of(term).iter().map(|stray| stray.row).filter(|&row| has(bits, row)),
            );
        }
        Ok(found)
    }

    /// Keeps the rows that have what is needed, or if not `wanted`, those that lack it. All are among `bits`.
    fn retain(
        &mut self,
        need: &Need,
        wanted: bool,
        rows: &mut Vec<u32>,
        bits: &[Block],
    ) -> Result<(), Stopped> {
        match (need, wanted) {
            _ if rows.is_empty() => {}
            (Need::Terms(terms), _) => {
                let found = self.join(terms, false, Some(rows), bits)?;
                self.retain_found(terms, wanted, &found, rows);
            }
            (Need::Not(inner), _) => self.retain(inner, !wanted, rows, bits)?,
            (Need::All(parts), true) | (Need::Any(parts), false) => {
                parts.iter().try_for_each(|part| self.retain(part, wanted, rows, bits))?;
            }
            _ => {
                let mut others = rows.clone();
                self.retain(need, !wanted, &mut others, bits)?;
                self.retain_found(&[], false, &others, rows);
            }
        }
        Ok(())
    }

    /// Keeps the rows that were found or are in the terms' dense lists, or if not `wanted`, the others.
    fn retain_found(&mut self, terms: &[TermId], wanted: bool, found: &[u32], rows: &mut Vec<u32>) {
        wide(
            #[inline(always)]
            || {
                let mut are_there = vec![false; rows.len()];
                if !found.is_empty() {
                    found.iter().for_each(|&row| insert(self.marks, row));
                    are_there
                        .iter_mut()
                        .zip(&*rows)
                        .for_each(|(is_there, &row)| *is_there = has(self.marks, row));
                    found.iter().for_each(|&row| self.marks[row as usize / 64] = 0);
                }
                for &term in terms {
                    for (_, bitmap) in self.lists.bitmaps(term) {
                        join::probe(bitmap, rows, |place, is_there| are_there[place] |= is_there);
                    }
                }
                join::retain(rows, |place, _| are_there[place] == wanted);
            },
        );
    }
}
