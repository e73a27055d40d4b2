//! Finds a partition's first document of each group, in the order of a sorted page.

use std::{
    array,
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
};

use fixedbitset::FixedBitSet;
use foldhash::{HashMap, fast::FixedState};
use tidemark_core::DocKey;
use tidemark_fields::{Ranks, SortKey};
use tidemark_requests::{Collapse, Group, Grouping};
use tidemark_segment::Stopped;

use super::count::{Order, Part, ROWS_BETWEEN_CHECKS, lots};
use crate::view::check;

/// Under a millisecond of work.
const VALUES_BETWEEN_CHECKS: usize = 1 << 10;

pub(super) fn groups_at_most(parts: &[Part<'_>], grouping: &Grouping) -> usize {
    let by_part = parts.iter().map(|(segment, rows)| {
        let values =
            grouping.fields.iter().map(|field| segment.format.fields.values_at_most(field, rows) + 1);
        values.fold(1, usize::saturating_mul).min(rows.count_ones(..))
    });
    by_part.sum()
}

/// Calls `visit` with the part, the row and the group of each document that is in one.
pub(super) fn each_group(
    parts: &[Part<'_>],
    grouping: &Grouping,
    lot: usize,
    stop: &dyn Fn() -> bool,
    mut visit: impl FnMut(usize, usize, Group),
) -> Result<(), Stopped> {
    for (part, segment, rows) in lots(parts, grouping.fields.iter().collect(), lot) {
        let least = |field: &String| segment.format.fields.least_values(field, &rows, &|| check(stop));
        let columns = grouping.fields.iter().map(least).collect::<Result<Vec<_>, _>>()?;
        let mut known = HashMap::default();
        for (count, row) in rows.ones().enumerate() {
            if count % VALUES_BETWEEN_CHECKS == 0 {
                check(stop)?;
            }
            if known.len() == lot {
                known.clear();
            }
            let group = known
                .entry(places_of(&columns, row))
                .or_insert_with_key(|&it| group_at(grouping, &columns, it));
            if let Some(group) = *group {
                visit(part, row, group);
            }
        }
    }
    Ok(())
}

/// A field's values, and by row the place of its own among them.
type Column<'a> = (Vec<Cow<'a, str>>, Vec<u32>);
type Places = [u32; Grouping::MOST_FIELDS];

fn places_of(columns: &[Column<'_>], row: usize) -> Places {
    array::from_fn(|field| columns.get(field).map_or(0, |(_, of_row)| of_row[row]))
}

fn group_at(grouping: &Grouping, columns: &[Column<'_>], places: Places) -> Option<Group> {
    let values = columns.iter().zip(places).map(|((values, _), place)| values.get(place as usize));
    grouping.group_of(values.map(|value| value.map(AsRef::as_ref)))
}

/// Divides the documents by their groups' hashes, so that each share has about `lot` groups at most, and all their members.
pub(super) struct Shares {
    count: u8,
    /// By part and row, unless the one share has them all. The first has the documents that are in no group.
    of_row: Vec<Vec<u8>>,
}

impl Shares {
    pub fn of(
        parts: &[Part<'_>],
        Collapse { grouping, only }: &Collapse,
        lot: usize,
        stop: &dyn Fn() -> bool,
    ) -> Result<Self, Stopped> {
        const UNWANTED: u8 = u8::MAX;
        let groups = groups_at_most(parts, grouping);
        if groups <= lot {
            return Ok(Self { count: 1, of_row: Vec::new() });
        }
        let count = only.as_ref().map_or(groups, BTreeSet::len).div_ceil(lot).clamp(1, UNWANTED.into()) as u8;
        let mut of_row = Vec::from_iter(parts.iter().map(|(_, rows)| vec![0; rows.len()]));
        each_group(parts, grouping, lot, stop, |part, row, group| {
            of_row[part][row] = match only.as_ref().is_none_or(|only| only.contains(&group)) {
                true => (FixedState::default().hash_one(group) % u64::from(count)) as u8,
                false => UNWANTED,
            };
        })?;
        Ok(Self { count, of_row })
    }

    /// For each share, its rows of each part.
    pub fn rows(&self, parts: &[Part<'_>]) -> impl Iterator<Item = Vec<FixedBitSet>> {
        (0..self.count).map(move |share| {
            let mut own = Vec::from_iter(parts.iter().map(|&(_, rows)| rows.clone()));
            for ((own, of_row), (_, rows)) in own.iter_mut().zip(&self.of_row).zip(parts) {
                rows.ones().filter(|&row| of_row[row] != share).for_each(|row| own.remove(row));
            }
            own
        })
    }
}

pub(super) struct Collapsed {
    /// For each part, the rows that are left.
    pub rows: Vec<FixedBitSet>,
    /// The first document of each group, in the order of the groups, and whether it is only renewed.
    pub firsts: Vec<(DocKey, (Group, bool))>,
}

impl Collapsed {
    /// `new` has the ordinals of the new documents, if others may be renewed.
    pub fn of(
        parts: &[Part<'_>],
        new: Option<&FixedBitSet>,
        order: &Order<'_>,
        Collapse { grouping, only }: &Collapse,
        lot: usize,
        stop: &dyn Fn() -> bool,
    ) -> Result<Self, Stopped> {
        let mut firsts = BTreeMap::<Group, (bool, SortKey<'_>, DocKey, usize, usize)>::new();
        let mut left = Vec::from_iter(parts.iter().map(|(_, rows)| FixedBitSet::with_capacity(rows.len())));
        for (part, segment, rows) in
            lots(parts, grouping.fields.iter().chain([&order.page.field]).collect(), lot)
        {
            let fields = &segment.format.fields;
            let Ranks { keys, of_row: ranks } = order.ranks(segment, &rows, stop)?;
            let least =
                grouping.fields.iter().map(|field| fields.least_values(field, &rows, &|| check(stop)));
            let columns = least.collect::<Result<Vec<_>, _>>()?;
            let mut own_firsts = HashMap::default();
            for (count, row) in rows.ones().enumerate() {
                if count % ROWS_BETWEEN_CHECKS == 0 {
                    check(stop)?;
                }
                let places = places_of(&columns, row);
                let value = columns.first().and_then(|(values, of_row)| values.get(of_row[row] as usize));
                if !value.is_some_and(|value| grouping.groups(value)) {
                    left[part].set(row, only.is_none());
                    continue;
                }
                let is_renewed = new.is_some_and(|new| !new.contains(segment.ordinal(row as u32).0 as usize));
                let own = (is_renewed, ranks[row], segment.catalog.key(row as u32), row);
                own_firsts.entry(places).and_modify(|first| *first = own.min(*first)).or_insert(own);
            }
            for (count, (places, (is_renewed, rank, key, row))) in own_firsts.into_iter().enumerate() {
                if count % VALUES_BETWEEN_CHECKS == 0 {
                    check(stop)?;
                }
                if let Some(group) = group_at(grouping, &columns, places)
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
        Ok(Self { rows: left, firsts })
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
