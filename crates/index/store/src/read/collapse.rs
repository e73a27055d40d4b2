//! Finds a partition's first document for each value of a field, in the order of a sorted page.

use std::collections::BTreeMap;

use fixedbitset::FixedBitSet;
use tidemark_core::DocKey;
use tidemark_fields::{Ranks, SortKey};
use tidemark_requests::{Collapse, Group, PageWanted};
use tidemark_segment::Stopped;

use super::count::{Part, ROWS_BETWEEN_CHECKS};
use crate::view::check;

/// Under a millisecond of work.
const VALUES_BETWEEN_CHECKS: usize = 1 << 10;

pub(super) struct Collapsed {
    /// For each part, the rows that are left.
    pub rows: Vec<FixedBitSet>,
    /// The first document of each group.
    firsts: Vec<(DocKey, Group)>,
}

impl Collapsed {
    pub fn of(
        parts: &[Part<'_>],
        order: &PageWanted,
        Collapse { field, only }: &Collapse,
        stop: &dyn Fn() -> bool,
    ) -> Result<Self, Stopped> {
        let mut firsts = BTreeMap::<Group, (SortKey<'_>, DocKey, usize, usize)>::new();
        let mut left = Vec::from_iter(parts.iter().map(|(_, rows)| FixedBitSet::with_capacity(rows.len())));
        for (part, (segment, rows)) in parts.iter().enumerate() {
            let fields = &segment.format.fields;
            let Ranks { keys, of_row: ranks } =
                fields.ranks(&order.field, order.is_descending, rows, &|| check(stop))?;
            let (values, of_row) = fields.least_values(field, rows, &|| check(stop))?;
            let mut own_firsts = vec![None; values.len()];
            for (count, row) in rows.ones().enumerate() {
                if count % ROWS_BETWEEN_CHECKS == 0 {
                    check(stop)?;
                }
                let Some(first) = own_firsts.get_mut(of_row[row] as usize) else {
                    left[part].set(row, only.is_none());
                    continue;
                };
                let own = (ranks[row], segment.catalog.key(row as u32), row);
                *first = Some(first.map_or(own, |first| own.min(first)));
            }
            for (place, (value, first)) in values.iter().zip(own_firsts).enumerate() {
                if place % VALUES_BETWEEN_CHECKS == 0 {
                    check(stop)?;
                }
                let group = Group::of(value);
                if let Some((rank, key, row)) =
                    first.filter(|_| only.as_ref().is_none_or(|only| only.contains(&group)))
                {
                    let own = (keys[rank as usize].clone(), key, part, row);
                    if firsts.get(&group).is_none_or(|first| own < *first) {
                        firsts.insert(group, own);
                    }
                }
            }
        }
        firsts.values().for_each(|&(_, _, part, row)| left[part].insert(row));
        Ok(Self { rows: left, firsts: firsts.into_iter().map(|(group, first)| (first.1, group)).collect() })
    }

    /// The groups of some of the documents that are left.
    pub fn groups_of(&self, keys: impl Iterator<Item = DocKey> + Clone) -> Vec<Option<Group>> {
        let mut groups = BTreeMap::from_iter(keys.clone().map(|key| (key, None)));
        for &(key, group) in &self.firsts {
            groups.entry(key).and_modify(|own| *own = Some(group));
        }
        keys.map(|key| groups[&key]).collect()
    }
}
