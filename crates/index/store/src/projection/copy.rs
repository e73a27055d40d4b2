//! One dense segment's copy of the fields.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use tidemark_core::{Commit, Index};
use tidemark_fields::{Bands, FieldTest, FieldsSegment, GatheredCodes};
use tidemark_segment::{Origin, SectionWriter, Sections};
use tidemark_vector::{DenseSegment, Subset};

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
/// No more bands are made, nor codes gathered for them, once they take this much.
const KEPT_BYTES_AN_ENTRY: usize = 24;
/// A field is in demand once filters have used one of its bands in this many.
const DEMANDED_BANDS: usize = 4;

/// Some fields of one dense segment's live rows, as of one keyword commit. They are numbered like its entries.
pub struct FieldsCopy {
    pub at: Commit,
    names: Vec<Vec<u8>>,
    pub fields: FieldsSegment,
    /// By the field's place. Each band's entries are kept from when they are first needed.
    bands: Vec<(Box<[OnceLock<Band>]>, Bands)>,
    kept_bytes: AtomicUsize,
}

pub struct Band {
    pub subset: Arc<Subset>,
    /// By the field's place.
    codes: Box<[OnceLock<GatheredCodes>]>,
    is_used: AtomicBool,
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
        let bands = fields.bands().map(|bands| (unset(bands.count()), bands));
        Some(Self { at, names, bands: bands.collect(), fields, kept_bytes: AtomicUsize::new(0) })
    }

    pub fn has_field(&self, name: &str) -> bool {
        self.names.iter().any(|own| own == name.as_bytes())
    }

    pub fn bands(&self, test: &FieldTest<'_>) -> &Bands {
        &self.bands[test.field()].1
    }

    /// Whether a band of the first test's field may be used, with the codes of the others' fields.
    pub fn may_use<'t>(
        &self,
        segment: &DenseSegment,
        (test, band): (&FieldTest<'_>, usize),
        mut others: impl Iterator<Item = &'t FieldTest<'t>>,
    ) -> bool {
        let kept = self.bands[test.field()].0[band].get();
        self.has_room(segment)
            || kept.is_some_and(|kept| others.all(|other| kept.codes[other.field()].get().is_some()))
    }

    pub fn band(&self, segment: &DenseSegment, test: &FieldTest<'_>, band: usize) -> &Band {
        let (kept, bands) = &self.bands[test.field()];
        let band = kept[band].get_or_init(|| self.new_band(segment, &bands.rows(band, test)));
        if !band.is_used.load(Relaxed) {
            band.is_used.store(true, Relaxed);
        }
        band
    }

    fn new_band(&self, segment: &DenseSegment, entries: &[u32]) -> Band {
        let subset = Subset::of_entries(segment, entries);
        self.kept_bytes.fetch_add(subset.bytes(), Relaxed);
        Band { subset, codes: unset(self.bands.len()), is_used: AtomicBool::new(false) }
    }

    fn has_room(&self, segment: &DenseSegment) -> bool {
        self.kept_bytes.load(Relaxed) < KEPT_BYTES_AN_ENTRY * segment.entries() as usize
    }

    /// The names of the fields whose bands are in demand.
    pub fn demanded(&self) -> impl Iterator<Item = &[u8]> {
        self.fields.sizes().zip(&self.bands).filter_map(|((name, _), (kept, _))| {
            let used = kept.iter().filter_map(OnceLock::get).filter(|band| band.is_used.load(Relaxed));
            (used.count() * DEMANDED_BANDS >= kept.len()).then_some(name)
        })
    }

    /// Makes all the bands of these fields. That takes one pass over each column, where a search takes one for each band.
    pub fn prepare(&self, segment: &DenseSegment, names: &[&[u8]]) {
        for (place, ((name, _), (kept, bands))) in self.fields.sizes().zip(&self.bands).enumerate() {
            let is_wanted = names.contains(&name) && self.has_room(segment);
            let all = is_wanted.then(|| self.fields.rows_by_band(place, bands)).flatten();
            for (kept, entries) in kept.iter().zip(all.into_iter().flatten()) {
                kept.get_or_init(|| self.new_band(segment, &entries));
            }
        }
    }

    pub fn codes<'b>(&self, band: &'b Band, test: &FieldTest<'_>) -> &'b GatheredCodes {
        band.codes[test.field()].get_or_init(|| {
            self.kept_bytes.fetch_add(band.subset.entries().len() * test.width().unwrap_or(0), Relaxed);
            test.gather(band.subset.entries())
        })
    }
}

fn unset<T>(count: usize) -> Box<[OnceLock<T>]> {
    (0..count).map(|_| OnceLock::new()).collect()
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
