//! One dense segment's copy of the fields, and running a filter on it.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::RwLock;
use tidemark_core::{Commit, Condition, Filter, Index, Scalar};
use tidemark_fields::FieldsSegment;
use tidemark_segment::{Origin, SectionWriter, Sections};
use tidemark_vector::{Matching, Subset};

use super::{BATCH, Dense};
use crate::{
    formats::KeywordFormat,
    index::Snapshot,
    segment,
    table::{Ordinal, Table},
};

/// The memory that the copied fields may take.
const BYTES_A_ROW: usize = 16;
/// A field that takes less than a byte in this many rows has too few matches to be worth copying.
const RAREST_FIELD: usize = 8;
/// A condition on up to this many values is answered from the rows kept for each.
const MOST_VALUES: usize = 8;
/// A kept value takes up to 8 bytes a row and 4 KiB. A copy keeps this many, and one more for this many rows.
const KEPT_VALUES: (usize, usize) = (256, 2048);

/// Some fields of one dense segment's live rows, as of one keyword commit. They are numbered like its entries.
pub struct FieldsCopy {
    pub at: Commit,
    names: Vec<Vec<u8>>,
    fields: FieldsSegment,
    /// The rows of the values that filters have named.
    values: RwLock<BTreeMap<String, Arc<Subset>>>,
}

/// The rows of a segment that may pass a filter, with what it takes to go through them.
pub struct Projected<'a> {
    pub matching: Matching<'a>,
    pub at_most: usize,
    /// The rows of columns that are tested, if every cell is scanned.
    pub swept: usize,
}

impl FieldsCopy {
    /// Copies the fields of these rows, which must be of different documents. Nothing, if none is worth copying.
    pub fn new(
        table: &Table,
        keyword: &Snapshot<KeywordFormat>,
        segment: &Dense,
        live: &[u32],
    ) -> Option<Self> {
        let (at, names) = (keyword.applied.commit, common_fields(keyword)?);
        let mut origins = vec![None; segment.rows() as usize];
        for batch in live.chunks(BATCH) {
            batch.iter().for_each(|&row| table.prefetch(segment.ordinal(row)));
            let held = |ordinal: Ordinal| Some((ordinal, table.born_at(ordinal, Index::Keyword, at)?));
            let (rows, versions): (Vec<u32>, Vec<_>) =
                batch.iter().filter_map(|&row| Some((row, held(segment.ordinal(row))?))).unzip();
            for (row, location) in rows.into_iter().zip(segment::locate_all(&keyword.segments, &versions)) {
                origins[row as usize] =
                    location.map(|found| Origin { segment: found.segment as u32, row: found.row });
            }
        }
        segment.format.owners().for_each(|row| origins.push(origins[row as usize]));

        let inputs: Vec<&FieldsSegment> =
            keyword.segments.iter().map(|segment| &segment.format.fields).collect();
        let mut bytes = Vec::new();
        let mut out = SectionWriter::new(&mut bytes);
        FieldsSegment::rearrange(
            &inputs,
            origins.into_iter(),
            |name| names.iter().any(|own| own == name),
            &mut out,
        )
        .and_then(|()| out.finish())
        .ok()?;
        let fields = Sections::open(bytes.into()).and_then(|sections| FieldsSegment::open(&sections));
        let fields = fields.expect("fields read back as they were written");
        Some(Self { at, names, fields, values: RwLock::default() })
    }

    /// Starts from the values of the narrowest condition that has few, and tests the others' columns.
    pub fn project(&self, segment: &Dense, filter: &Filter) -> Projected<'_> {
        let mut conditions: Vec<_> =
            filter.0.iter().filter(|(name, _)| self.names.iter().any(|own| own == name.as_bytes())).collect();
        let listed = conditions.iter().enumerate().filter_map(|(place, (name, condition))| {
            let Condition::AnyOf(values) = condition else { return None };
            let values = Some(values).filter(|values| values.len() <= MOST_VALUES)?;
            let subsets: Vec<_> =
                values.iter().map(|value| self.rows_with(segment, name, value)).collect::<Option<_>>()?;
            Some((subsets.iter().map(|subset| subset.rows().len()).sum::<usize>(), place, subsets))
        });
        let (mut at_most, mut among) = (segment.rows() as usize, None);
        if let Some((rows, place, subsets)) = listed.min_by_key(|&(rows, ..)| rows) {
            conditions.remove(place);
            (at_most, among) = (rows, Some(subsets));
        }
        let rest = Filter(conditions.into_iter().cloned().collect());
        let passing = (!rest.0.is_empty()).then(|| self.fields.matcher(&rest));
        let swept = if among.is_none() && passing.is_some() { at_most } else { 0 };
        // The copy counts entries, of which most rows have two.
        let rows_of =
            |entries: usize| entries * segment.rows() as usize / segment.format.entries().max(1) as usize;
        at_most = passing.as_ref().map_or(at_most, |matcher| rows_of(matcher.at_most()).min(at_most));
        Projected { matching: Matching { among, passing, ..Matching::default() }, at_most, swept }
    }

    /// Nothing, if there is no room to keep them.
    fn rows_with(&self, segment: &Dense, name: &str, value: &Scalar) -> Option<Arc<Subset>> {
        let key = format!("{name:?}{value:?}");
        let kept = self.values.read();
        if let Some(subset) = kept.get(&key) {
            return Some(subset.clone());
        }
        let has_room = kept.len() < KEPT_VALUES.0 + segment.rows() as usize / KEPT_VALUES.1;
        drop(kept);
        let matcher =
            self.fields.matcher(&Filter(vec![(name.into(), Condition::AnyOf(vec![value.clone()]))]));
        if matcher.at_most() == 0 {
            return Some(Subset::new(&segment.format, Vec::new()));
        } else if !has_room {
            return None;
        }
        let all = Matching { passing: Some(matcher), ..Matching::default() }.to_set(&segment.format);
        let subset = Subset::of_entries(&segment.format, all.ones().map(|row| row as u32).collect());
        self.values.write().insert(key, subset.clone());
        Some(subset)
    }
}

/// The fields to copy, going by the largest keyword segment: the smallest first, while they fit.
fn common_fields(keyword: &Snapshot<KeywordFormat>) -> Option<Vec<Vec<u8>>> {
    let largest = keyword.segments.iter().max_by_key(|segment| segment.rows())?;
    let rows = largest.rows() as usize;
    let mut fields: Vec<_> =
        largest.format.fields.sizes().filter(|&(_, bytes)| bytes * RAREST_FIELD >= rows).collect();
    fields.sort_by_key(|&(_, bytes)| bytes);
    let mut room = rows * BYTES_A_ROW;
    let fitting = fields.into_iter().map_while(|(name, bytes)| {
        room = room.checked_sub(bytes)?;
        Some(name.to_vec())
    });
    Some(fitting.collect::<Vec<_>>()).filter(|names| !names.is_empty())
}
