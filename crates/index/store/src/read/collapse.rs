//! Finds a partition's first document of each group, in the order of a sorted page.

use std::{array, collections::BTreeMap};

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use tidemark_core::DocKey;
use tidemark_fields::{Ranks, SortKey};
use tidemark_requests::{Collapse, Group, Grouping, PageWanted};
use tidemark_segment::Stopped;

use super::count::{Part, ROWS_BETWEEN_CHECKS};
use crate::view::check;

/// Under a millisecond of work.
const VALUES_BETWEEN_CHECKS: usize = 1 << 10;

pub(super) struct Collapsed {
    /// For each part, the rows that are left.
    pub rows: Vec<FixedBitSet>,
    /// The first document of each group, in the order of the groups, and whether it is only renewed.
    pub firsts: Vec<(DocKey, (Group, bool))>,
    /// How many documents are in any group.
    pub members: u64,
}

impl Collapsed {
    /// `new` has the ordinals of the new documents, if others may be renewed.
    pub fn of(
        parts: &[Part<'_>],
        new: Option<&FixedBitSet>,
        order: &PageWanted,
        Collapse { grouping, only }: &Collapse,
        stop: &dyn Fn() -> bool,
    ) -> Result<Self, Stopped> {
        let mut firsts = BTreeMap::<Group, (bool, SortKey<'_>, DocKey, usize, usize)>::new();
        let mut left = Vec::from_iter(parts.iter().map(|(_, rows)| FixedBitSet::with_capacity(rows.len())));
        let mut members = 0;
        for (part, (segment, rows)) in parts.iter().enumerate() {
            let fields = &segment.format.fields;
            let Ranks { keys, of_row: ranks } =
                fields.ranks(&order.field, order.is_descending, rows, &|| check(stop))?;
            let least = grouping.fields.iter().map(|field| fields.least_values(field, rows, &|| check(stop)));
            let columns = least.collect::<Result<Vec<_>, _>>()?;
            let mut own_firsts = HashMap::<[u32; Grouping::MOST_FIELDS], _>::default();
            for (count, row) in rows.ones().enumerate() {
                if count % ROWS_BETWEEN_CHECKS == 0 {
                    check(stop)?;
                }
                let places = array::from_fn(|field| columns.get(field).map_or(0, |(_, of_row)| of_row[row]));
                let value = columns.first().and_then(|(values, of_row)| values.get(of_row[row] as usize));
                if !value.is_some_and(|value| grouping.groups(value)) {
                    left[part].set(row, only.is_none());
                    continue;
                }
                members += 1;
                let is_renewed = new.is_some_and(|new| !new.contains(segment.ordinal(row as u32).0 as usize));
                let own = (is_renewed, ranks[row], segment.catalog.key(row as u32), row);
                own_firsts.entry(places).and_modify(|first| *first = own.min(*first)).or_insert(own);
            }
            for (count, (places, (is_renewed, rank, key, row))) in own_firsts.into_iter().enumerate() {
                if count % VALUES_BETWEEN_CHECKS == 0 {
                    check(stop)?;
                }
                let values =
                    columns.iter().zip(places).map(|((values, _), place)| values.get(place as usize));
                if let Some(group) = grouping.group_of(values.map(|value| value.map(AsRef::as_ref)))
                    && only.as_ref().is_none_or(|only| only.contains(&group))
                {
                    let own = (is_renewed, keys[rank as usize].clone(), key, part, row);
                    if firsts.get(&group).is_none_or(|first| own < *first) {
                        firsts.insert(group, own);
                    }
                }
            }
        }
        firsts.values().for_each(|&(.., part, row)| left[part].insert(row));
        let firsts = firsts.into_iter().map(|(group, first)| (first.2, (group, first.0))).collect();
        Ok(Self { rows: left, firsts, members })
    }

    /// The groups of some of the documents that are left.
    pub fn groups_of(&self, keys: impl Iterator<Item = DocKey> + Clone) -> Vec<Option<(Group, bool)>> {
        let mut groups = BTreeMap::from_iter(keys.clone().map(|key| (key, None)));
        for &(key, group) in &self.firsts {
            groups.entry(key).and_modify(|own| *own = Some(group));
        }
        keys.map(|key| groups[&key]).collect()
    }
}
