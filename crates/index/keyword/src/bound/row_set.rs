//! Some of a segment's rows: as bits while they are many, and as a list once they are few.

use fixedbitset::FixedBitSet;

use super::bits;
use crate::{encoding::ones, wide::wide};

/// It has its bits, its list, or both.
#[derive(Clone)]
pub(super) struct RowSet {
    count: usize,
    bits: Option<FixedBitSet>,
    listed: Option<Vec<u32>>,
}

impl RowSet {
    /// `rows` ascend.
    pub fn of_list(rows: Vec<u32>) -> Self {
        Self { count: rows.len(), bits: None, listed: Some(rows) }
    }

    pub fn of_bits(bits: FixedBitSet) -> Self {
        let count = wide(
            #[inline(always)]
            || bits::count(bits.as_slice()),
        );
        Self::of_counted_bits(bits, count)
    }

    pub fn of_counted_bits(bits: FixedBitSet, count: usize) -> Self {
        Self { count, bits: Some(bits), listed: None }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn contains(&self, row: u32) -> bool {
        match &self.bits {
            Some(bits) => bits.contains(row as usize),
            None => self.listed.as_ref().is_some_and(|rows| rows.binary_search(&row).is_ok()),
        }
    }

    pub fn listed(&self) -> Option<&[u32]> {
        self.listed.as_deref()
    }

    pub fn bits(&self) -> Option<&FixedBitSet> {
        self.bits.as_ref()
    }

    /// Ascending.
    pub fn list(&mut self) -> &[u32] {
        self.listed.get_or_insert_with(|| {
            let bits = self.bits.as_ref().expect("it has one or the other");
            wide(
                #[inline(always)]
                || bits::list(bits.as_slice(), self.count),
            )
        })
    }

    /// Replaces some ascending places among the rows with the rows.
    pub fn name(&self, places: &mut [u32]) {
        let (Some(bits), None) = (&self.bits, &self.listed) else {
            let rows = self.listed().unwrap_or_default();
            return places.iter_mut().for_each(|place| *place = rows[*place as usize]);
        };
        wide(
            #[inline(always)]
            || {
                let (words, mut at, mut before) = (bits.as_slice(), 0, 0);
                for place in places {
                    for step in [64, 1] {
                        while let Some(count) = words.get(at..at + step).map(|run| bits::count(run) as u32)
                            && before + count <= *place
                        {
                            (at, before) = (at + step, before + count);
                        }
                    }
                    let bit =
                        ones(words[at] as u64).nth((*place - before) as usize).expect("there are so many");
                    *place = 64 * at as u32 + bit;
                }
            },
        );
    }

    pub fn into_list(mut self) -> Vec<u32> {
        self.list();
        self.listed.unwrap_or_default()
    }

    pub fn make_bits(&mut self, segment_rows: u32) -> &FixedBitSet {
        self.bits.get_or_insert_with(|| {
            let mut bits = FixedBitSet::with_capacity(segment_rows as usize);
            self.listed.iter().flatten().for_each(|&row| bits.insert(row as usize));
            bits
        })
    }

    pub fn into_bits(mut self, segment_rows: u32) -> FixedBitSet {
        self.make_bits(segment_rows);
        self.bits.unwrap_or_default()
    }
}
