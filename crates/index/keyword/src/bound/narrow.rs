//! Finds the rows of a segment that have the words that a condition needs.
//!
//! Each clause narrows the rows that the rarer ones left. While those are many they are bits, and whole lists are
//! combined with them. Once they are few they are listed, and looked up in the lists.

use fixedbitset::{Block, FixedBitSet};
use tidemark_segment::{RowFilter, Stopped};
use tidemark_text::{Term, TermId};

use super::{
    join::{self, has, insert},
    lists::Lists,
    need::Need,
    wide::wide,
};
use crate::{KeywordSegment, Stop};

/// Probing a bitmap for one row in this many takes as long as reading it all.
const LISTED_ONE_IN: usize = 128;

/// Some of a segment's rows.
#[derive(Clone)]
pub(super) struct RowSet {
    /// If the rows are listed, this may have others too, until [`Self::settle`].
    pub bits: FixedBitSet,
    pub count: usize,
    pub listed: Option<Vec<u32>>,
}

impl RowSet {
    fn of_bits(bits: FixedBitSet) -> Self {
        let count = wide(
            #[inline(always)]
            || join::count(bits.as_slice()),
        );
        Self { bits, count, listed: None }
    }

    fn of_rows(rows: Vec<u32>, segment_rows: usize) -> Self {
        let mut bits = FixedBitSet::with_capacity(segment_rows);
        let words = bits.as_mut_slice();
        rows.iter().for_each(|&row| insert(words, row));
        Self { bits, count: rows.len(), listed: Some(rows) }
    }

    /// Ascending.
    pub fn list(&mut self) -> &mut Vec<u32> {
        let (bits, count) = (self.bits.as_slice(), self.count);
        self.listed.get_or_insert_with(|| {
            wide(
                #[inline(always)]
                || join::list(bits, count),
            )
        })
    }

    /// Makes the bits and the count agree with a list that has lost rows.
    pub fn settle(&mut self) {
        if let Some(rows) = self.listed.as_ref().filter(|rows| rows.len() < self.count) {
            let words = self.bits.as_mut_slice();
            words.fill(0);
            rows.iter().for_each(|&row| insert(words, row));
            self.count = rows.len();
        }
    }

    fn apply(&mut self, filter: &dyn RowFilter) {
        let rows = self.list();
        let mut passed = vec![true; rows.len()];
        filter.test(rows, &mut passed);
        join::retain(rows, |place, _| passed[place]);
    }
}

pub(super) struct Narrowing<'s, 'a> {
    pub lists: &'s Lists<'a>,
    pub rows: usize,
    /// A bit for each row, clear between uses.
    pub marks: &'s mut [Block],
    pub stop: Stop<'s>,
}

impl Narrowing<'_, '_> {
    /// The rows that have what is needed and pass the filter.
    pub fn candidates(&mut self, need: &Need, filter: Option<&dyn RowFilter>) -> Result<RowSet, Stopped> {
        let at_most = need.at_most(&|term| self.lists.terms[term].postings).min(self.rows) as f32;
        let rarer =
            |filter: &&dyn RowFilter| (filter.share() + filter.listing_cost()) * (self.rows as f32) < at_most;
        let mut set;
        if let Some(filter) = filter.filter(rarer) {
            let mut rows = Vec::new();
            filter.list(0..self.rows as u32, &mut rows);
            set = RowSet::of_rows(rows, self.rows);
            set.listed.take_if(|rows| rows.len() * LISTED_ONE_IN > self.rows);
            self.narrow(need, &mut set)?;
        } else {
            set = self.all_with(need)?;
            filter.inspect(|&filter| set.apply(filter));
        }
        set.settle();
        Ok(set)
    }

    fn all_with(&mut self, need: &Need) -> Result<RowSet, Stopped> {
        let mut bits = FixedBitSet::with_capacity(self.rows);
        match need {
            Need::Terms(terms) => {
                let mut count = 0;
                self.drain_union(
                    terms,
                    #[inline(always)]
                    |first, union| {
                        bits.as_mut_slice()[first..][..union.len()].copy_from_slice(union);
                        count += join::count(union);
                    },
                )?;
                Ok(RowSet { bits, count, listed: None })
            }
            Need::All(parts) if !parts.is_empty() => {
                drop(bits);
                let mut set = self.all_with(&parts[0])?;
                parts[1..].iter().try_for_each(|part| self.narrow(part, &mut set))?;
                Ok(set)
            }
            Need::Any(parts) => {
                for part in parts {
                    let mut own = self.all_with(part)?;
                    own.settle();
                    bits.union_with(&own.bits);
                }
                Ok(RowSet::of_bits(bits))
            }
            Need::All(_) | Need::Not(_) => {
                bits.insert_range(..);
                let mut set = RowSet { bits, count: self.rows, listed: None };
                self.narrow(need, &mut set)?;
                Ok(set)
            }
        }
    }

    fn narrow(&mut self, need: &Need, set: &mut RowSet) -> Result<(), Stopped> {
        if set.count * LISTED_ONE_IN <= self.rows {
            set.list();
        }
        if let Some(rows) = &mut set.listed {
            return self.retain(need, true, rows, set.bits.as_slice());
        }
        match need {
            Need::Terms(terms) => self.combine(terms, 0, set),
            Need::All(parts) => parts.iter().try_for_each(|part| self.narrow(part, set)),
            Need::Any(parts) => {
                let mut bits = FixedBitSet::with_capacity(self.rows);
                for part in parts {
                    bits.union_with(&self.narrowed(part, set)?);
                }
                *set = RowSet::of_bits(bits);
                Ok(())
            }
            Need::Not(inner) => {
                if let Need::Terms(terms) = &**inner {
                    return self.combine(terms, Block::MAX, set);
                }
                let excluded = self.narrowed(inner, set)?;
                set.bits.difference_with(&excluded);
                *set = RowSet::of_bits(std::mem::take(&mut set.bits));
                Ok(())
            }
        }
    }

    fn narrowed(&mut self, need: &Need, set: &RowSet) -> Result<FixedBitSet, Stopped> {
        let mut own = set.clone();
        self.narrow(need, &mut own)?;
        own.settle();
        Ok(own.bits)
    }

    /// Keeps the rows that have one of the terms, or with all bits of `flip` set, those that have none.
    fn combine(&mut self, terms: &[TermId], flip: Block, set: &mut RowSet) -> Result<(), Stopped> {
        let (bits, mut count) = (set.bits.as_mut_slice(), 0);
        self.drain_union(
            terms,
            #[inline(always)]
            |first, union| {
                let own = &mut bits[first..][..union.len()];
                own.iter_mut().zip(union).for_each(|(own, union)| *own &= union ^ flip);
                count += join::count(own);
            },
        )?;
        set.count = count;
        Ok(())
    }

    /// As [`join::drain_union`], for all the lists of the terms.
    #[inline(always)]
    fn drain_union(&mut self, terms: &[TermId], take: impl FnMut(usize, &[Block])) -> Result<(), Stopped> {
        let (lists, marks, mut bitmaps) = (self.lists, &mut *self.marks, Vec::new());
        for &term in terms {
            (self.stop)()?;
            wide(
                #[inline(always)]
                || {
                    for (_, blocks) in lists.blocks(term) {
                        join::scatter(blocks, marks);
                    }
                    lists.strays_of(term).iter().for_each(|stray| insert(marks, stray.row));
                },
            );
            bitmaps.extend(lists.bitmaps(term).map(|(_, bitmap)| bitmap));
        }
        wide(
            #[inline(always)]
            || join::drain_union(marks, &bitmaps, take),
        );
        Ok(())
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
                (self.stop)()?;
                wide(
                    #[inline(always)]
                    || self.retain_terms(terms, wanted, rows, bits),
                );
            }
            (Need::Not(inner), _) => self.retain(inner, !wanted, rows, bits)?,
            (Need::All(parts), true) | (Need::Any(parts), false) => {
                parts.iter().try_for_each(|part| self.retain(part, wanted, rows, bits))?;
            }
            _ => {
                let mut others = rows.clone();
                self.retain(need, !wanted, &mut others, bits)?;
                others.iter().for_each(|&row| insert(self.marks, row));
                join::retain(rows, |_, row| !has(self.marks, row));
                others.iter().for_each(|&row| self.marks[row as usize / 64] = 0);
            }
        }
        Ok(())
    }

    #[inline(always)]
    fn retain_terms(&mut self, terms: &[TermId], wanted: bool, rows: &mut Vec<u32>, bits: &[Block]) {
        let (lists, mut found, mut marked) = (self.lists, vec![false; rows.len()], Vec::new());
        for &term in terms {
            for (_, bitmap) in lists.bitmaps(term) {
                join::probe(bitmap, rows, |place, is_there| found[place] |= is_there);
            }
            for (_, blocks) in lists.blocks(term) {
                join::join_blocks(blocks, rows, bits, |row, _| marked.push(row));
            }
            marked.extend(lists.strays_of(term).iter().map(|stray| stray.row).filter(|&row| has(bits, row)));
        }
        marked.iter().for_each(|&row| insert(self.marks, row));
        if marked.is_empty() {
            join::retain(rows, |place, _| found[place] == wanted);
        } else {
            join::retain(rows, |place, row| (found[place] | has(self.marks, row)) == wanted);
        }
        marked.iter().for_each(|&row| self.marks[row as usize / 64] = 0);
    }
}

/// How many of the `visible` rows have a word of the root.
pub(crate) fn count_root(
    segment: &KeywordSegment,
    root: &Term,
    visible: &FixedBitSet,
    stop: Stop<'_>,
) -> Result<u64, Stopped> {
    let (mut lists, visible, mut count) = (Lists::default(), visible.as_slice(), 0);
    lists.push_root(segment, root, stop)?;
    let marks = &mut vec![0; visible.len()];
    Narrowing { lists: &lists, rows: segment.rows() as usize, marks, stop }.drain_union(
        &[0],
        #[inline(always)]
        |first, union| {
            let both = union.iter().zip(&visible[first..][..union.len()]);
            count += both.map(|(union, visible)| u64::from((union & visible).count_ones())).sum::<u64>();
        },
    )?;
    Ok(count)
}
