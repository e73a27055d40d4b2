//! The stored form of a segment's fields, read in place.

mod gradual;

use std::{
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use gradual::Gradual;
use tidemark_segment::{Damaged, Paged, Sections, Stopped};
use zerocopy::{
    FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned,
    little_endian::{U16, U32, U64},
};

use crate::{
    column_index::{ColumnIndex, shared, sorted},
    extents::Extents,
    listing::KeptVerdicts,
    shapes::{Shapes, ShapesDraft},
    sweep::{Codes, Column},
    words::{WordIndex, WordIndexDraft},
};

pub(crate) const ROWS: &str = "f.rows";
/// One [`FieldEntry`] a field, sorted by name.
pub(crate) const FIELDS: &str = "f.fields";
pub(crate) const NAMES: &str = "f.names";
/// One [`TermEntry`] a term, sorted within each field.
pub(crate) const TERMS: &str = "f.terms";
pub(crate) const TERM_BYTES: &str = "f.values";
/// Each field's column or row lists.
pub(crate) const DATA: &str = "f.data";

/// Where a field's parts end. They start where the previous field's do.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(crate) struct FieldEntry {
    pub name_end: U64,
    pub terms_end: U64,
    pub data_end: U64,
    /// Bytes a row in its column, or zero if it has row lists.
    pub width: u8,
}

#[derive(Clone, Copy, Default, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(crate) struct TermEntry {
    pub bytes_end: U64,
    /// How many rows have this term, summed with the field's earlier terms.
    pub rows_end: U32,
}

/// The fields of a segment's rows, arranged for filtering.
pub struct FieldsSegment {
    rows: u32,
    fields: Bytes,
    names: Bytes,
    terms: Paged,
    term_bytes: Paged,
    data: Paged,
    /// By the field's place.
    made: Box<[Made]>,
    pub(crate) verdicts: KeptVerdicts,
}

/// What is made of a field when a filter first needs it.
#[derive(Default)]
struct Made {
    shapes: Gradual<Shapes, ShapesDraft>,
    index: OnceLock<Box<ColumnIndex>>,
    extents: OnceLock<Option<Box<Extents>>>,
    /// How many filters have had a condition on it that sorting would speed up.
    broad_searches: AtomicU64,
    words: Gradual<WordIndex, WordIndexDraft>,
}

/// A column holds each row's place in the dictionary, or its largest value where the row lacks the field.
#[derive(Clone, Copy)]
pub(crate) enum Layout<'a> {
    Narrow(&'a [u8]),
    Wide(&'a [U16]),
    /// The rows of each term in turn.
    Lists(&'a [U32]),
}

#[derive(Clone, Copy)]
pub(crate) struct Field<'a> {
    pub place: usize,
    pub name: &'a [u8],
    pub layout: Layout<'a>,
    segment: &'a FieldsSegment,
    /// Among the terms of all fields.
    first_term: usize,
    term_count: usize,
}

fn entries<T: FromBytes + Immutable + Unaligned>(bytes: &[u8]) -> &[T] {
    <[T]>::ref_from_prefix(bytes).expect("any bytes begin with a slice").0
}

impl FieldsSegment {
    pub fn open(sections: &Sections) -> Result<Self, Damaged> {
        let fields = sections.get(FIELDS)?;
        let segment = Self {
            rows: U32::read_from_bytes(&sections.get(ROWS)?).map_err(|_| Damaged::Malformed(ROWS))?.get(),
            names: sections.get(NAMES)?,
            terms: sections.paged(TERMS)?,
            term_bytes: sections.paged(TERM_BYTES)?,
            data: sections.paged(DATA)?,
            made: entries::<FieldEntry>(&fields).iter().map(|_| Made::default()).collect(),
            verdicts: KeptVerdicts::default(),
            fields,
        };
        let last = entries::<FieldEntry>(&segment.fields).last().copied().unwrap_or_default();
        let lengths = [segment.names.len(), segment.terms.count::<TermEntry>(), segment.data.len()];
        if [last.name_end, last.terms_end, last.data_end].map(|end| end.get() as usize) != lengths {
            return Err(Damaged::Malformed(FIELDS));
        }
        Ok(segment)
    }

    /// Makes the dearest parts of the indexes that filters have used in `others`, so that no search waits for them here.
    pub fn warm_like(&self, others: &[&Self]) {
        let is_used = |other: &&Self, name: &[u8]| {
            let field = str::from_utf8(name).ok().and_then(|name| other.field(name));
            field
                .and_then(|field| other.made[field.place].index.get())
                .is_some_and(|index| index.is_sorted_used())
        };
        for field in self.fields().filter(|field| !matches!(field.layout, Layout::Lists(_))) {
            if others.iter().any(|other| is_used(other, field.name)) {
                let _ = field.shapes(&|| Ok(()));
                sorted(&field);
            }
            let name = str::from_utf8(field.name).ok();
            let theirs = others.iter().filter_map(|other| other.unnoted_field(name?));
            let searches = theirs.map(|field| field.broad_searches().load(Relaxed)).max().unwrap_or(0);
            // Halving lets fields that are no longer searched fade.
            field.broad_searches().store(searches / 2, Relaxed);
            if searches > 0 {
                field.extents();
            }
        }
        for other in others {
            let searched = (0..other.made.len()).filter(|&place| other.made[place].words.is_made());
            for name in searched.filter_map(|place| str::from_utf8(other.name(place)).ok()) {
                self.unnoted_field(name).map(|field| field.words(&|| Ok(())));
            }
        }
    }

    /// The memory that its fields take before any filter has used them.
    pub fn bytes_of_names(&self) -> u64 {
        (self.fields.len() + self.names.len() + size_of_val(&*self.made)) as u64
    }

    /// The name and size in bytes of each field.
    pub fn sizes(&self) -> impl Iterator<Item = (&[u8], usize)> {
        self.fields().map(|field| {
            let data = match field.layout {
                Layout::Narrow(column) => column.len(),
                Layout::Wide(column) => size_of_val(column),
                Layout::Lists(rows) => size_of_val(rows),
            };
            let last = field.term_count.checked_sub(1);
            let values = last.map_or(0, |last| field.term_span(last).end - field.term_span(0).start);
            (field.name, data + values + field.term_count * size_of::<TermEntry>())
        })
    }

    pub(crate) fn rows(&self) -> usize {
        self.rows as usize
    }

    pub(crate) fn fields(&self) -> impl Iterator<Item = Field<'_>> {
        (0..entries::<FieldEntry>(&self.fields).len()).map(|place| self.field_at(place).noted())
    }

    pub(crate) fn field(&self, name: &str) -> Option<Field<'_>> {
        self.unnoted_field(name).map(Field::noted)
    }

    /// For a reader of a few rows, which must note what it reads of the layout.
    pub(crate) fn unnoted_field(&self, name: &str) -> Option<Field<'_>> {
        let count = entries::<FieldEntry>(&self.fields).len();
        let place = first_not(count, |place| self.name(place) < name.as_bytes());
        (place < count && self.name(place) == name.as_bytes()).then(|| self.field_at(place))
    }

    /// Where one of a field's parts lies.
    fn span(&self, place: usize, end: fn(&FieldEntry) -> U64) -> Range<usize> {
        let fields = entries::<FieldEntry>(&self.fields);
        fields[..place].last().map_or(0, |before| end(before).get() as usize)
            ..end(&fields[place]).get() as usize
    }

    fn name(&self, place: usize) -> &[u8] {
        &self.names[self.span(place, |entry| entry.name_end)]
    }

    fn field_at(&self, place: usize) -> Field<'_> {
        let data = &self.data.unnoted()[self.span(place, |entry| entry.data_end)];
        let terms = self.span(place, |entry| entry.terms_end);
        Field {
            place,
            name: self.name(place),
            layout: match entries::<FieldEntry>(&self.fields)[place].width {
                1 => Layout::Narrow(data),
                2 => Layout::Wide(entries(data)),
                _ => Layout::Lists(entries(data)),
            },
            segment: self,
            first_term: terms.start,
            term_count: terms.len(),
        }
    }
}

impl<'a> Field<'a> {
    /// Those of its segment.
    pub fn rows(&self) -> usize {
        self.segment.rows()
    }

    /// Notes all of its column or lists.
    pub fn noted(self) -> Self {
        self.segment.data.read(self.segment.span(self.place, |entry| entry.data_end));
        self
    }

    /// Notes one row of its column.
    #[inline]
    pub fn note_row(&self, row: usize) {
        match self.layout {
            Layout::Narrow(column) => self.segment.data.note(&column[row..=row]),
            Layout::Wide(column) => self.segment.data.note(column[row].as_bytes()),
            Layout::Lists(_) => unreachable!("only a column is read by row"),
        }
    }

    pub fn column(&self) -> Option<Column<'a>> {
        match self.layout {
            Layout::Narrow(column) => Some(Column::Narrow(column)),
            Layout::Wide(column) => Some(Column::Wide(zerocopy::transmute_ref!(column))),
            Layout::Lists(_) => None,
        }
    }

    /// The rows of some ascending ranges of terms, by a pass over the column or over their lists.
    pub fn rows_of(&self, terms: &[Range<usize>]) -> FixedBitSet {
        let Layout::Lists(lists) = self.layout else {
            return Codes::new(terms).sweep(self.noted().column().expect("it has no lists"));
        };
        let mut rows = FixedBitSet::with_capacity(self.rows());
        for listed in terms.iter().map(|terms| &lists[self.span(terms)]) {
            self.segment.data.note(listed.as_bytes());
            listed.iter().for_each(|row| rows.insert(row.get() as usize));
        }
        rows
    }

    pub fn rows_with(&self, term: usize) -> impl Iterator<Item = u32> + use<'a> {
        let span = self.span(&(term..term + 1));
        let (listed, of_column) = match self.layout {
            Layout::Lists(lists) => (&lists[span], &[][..]),
            _ => (&[][..], &sorted(self)[span]),
        };
        self.segment.data.note(listed.as_bytes());
        listed.iter().map(|row| row.get()).chain(of_column.iter().copied())
    }

    /// It must be a column.
    pub fn index(&self) -> &'a ColumnIndex {
        shared::<Box<_>>(&self.segment.made[self.place].index, || Box::new(ColumnIndex::new(self)))
    }

    pub fn extents(&self) -> Option<&'a Extents> {
        shared(&self.segment.made[self.place].extents, || Extents::new(self).map(Box::new)).as_deref()
    }

    pub fn broad_searches(&self) -> &'a AtomicU64 {
        &self.segment.made[self.place].broad_searches
    }

    pub fn shapes(&self, stop: &dyn Fn() -> Result<(), Stopped>) -> Result<&'a Shapes, Stopped> {
        self.segment.made[self.place].shapes.get(|draft| draft.step(self), stop)
    }

    pub fn words(&self, stop: &dyn Fn() -> Result<(), Stopped>) -> Result<&'a WordIndex, Stopped> {
        self.segment.made[self.place].words.get(|draft| draft.step(self), stop)
    }

    pub fn term_count(&self) -> usize {
        self.term_count
    }

    pub fn term(&self, place: usize) -> &'a [u8] {
        self.segment.term_bytes.read(self.term_span(place))
    }

    fn term_span(&self, place: usize) -> Range<usize> {
        self.segment.terms.span(self.first_term + place, |term: &TermEntry| term.bytes_end.get() as usize)
    }

    /// The first of these places whose term `before` rejects, or their end.
    pub fn seek(&self, places: Range<usize>, before: impl Fn(&[u8]) -> bool) -> usize {
        /// So few terms take a few cache lines, which are best asked for together.
        const FEW: usize = 16;
        if (1..=FEW).contains(&places.len()) {
            let bytes = self.term_span(places.start).start..self.term_span(places.end - 1).end;
            self.segment.term_bytes.prefetch(bytes.start..bytes.end.min(bytes.start + 64 * FEW));
        }
        places.start + first_not(places.len(), |place| before(self.term(places.start + place)))
    }

    /// Where these terms' rows lie in the field's lists. For a column, only its length has a meaning.
    pub fn span(&self, terms: &Range<usize>) -> Range<usize> {
        let term = |place: usize| self.segment.terms.entry::<TermEntry>(self.first_term + place);
        let end = |place: usize| place.checked_sub(1).map_or(0, |last| term(last).rows_end.get() as usize);
        end(terms.start)..end(terms.end)
    }
}

/// Binary search of `0..count` for the first place that `before` rejects.
pub(crate) fn first_not(count: usize, before: impl Fn(usize) -> bool) -> usize {
    let (mut low, mut high) = (0, count);
    while low < high {
        let middle = low.midpoint(high);
        if before(middle) { low = middle + 1 } else { high = middle }
    }
    low
}

#[cfg(test)]
mod tests {
    use tidemark_core::{Condition, Filter, Scalar};
    use tidemark_segment::SectionWriter;

    use super::*;

    fn segment() -> FieldsSegment {
        let rows =
            Vec::from_iter((0..20_000).map(|row| format!(r#"{{"case":{},"page":{row}}}"#, row % 5000)));
        let mut file = Vec::new();
        let mut out = SectionWriter::new(&mut file);
        FieldsSegment::build(rows.iter().map(String::as_str), &mut out).unwrap();
        out.finish().unwrap();
        FieldsSegment::open(&Sections::open(file.into()).unwrap()).unwrap()
    }

    #[test]
    fn a_merged_segment_gets_the_indexes_that_filters_use_and_passes_on_no_others() {
        let [searched, merged, later] = [(); 3].map(|()| segment());
        let filter = Filter(vec![("case".into(), Condition::AnyOf(vec![Scalar::Integer(7)]))]);
        assert_eq!(searched.matcher(&filter, &|| false).unwrap().rows().count_ones(..), 4);
        merged.warm_like(&[&searched]);
        later.warm_like(&[&merged]);
        let indexed = |segment: &FieldsSegment| {
            Vec::from_iter(segment.made.iter().map(|made| made.index.get().is_some()))
        };
        assert_eq!([indexed(&merged), indexed(&later)], [[true, false], [false, false]]);
    }
}
