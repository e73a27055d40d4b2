//! One condition of a filter, for a reader that goes through scattered pieces of a segment's rows, or of a list of them.

use std::{cell::OnceCell, ops::Range};

use fixedbitset::FixedBitSet;
use tidemark_segment::Stopped;

use crate::{
    FieldsSegment, PIECE_ROWS, Sought,
    dictionary::SoughtTerms,
    segment::Field,
    sweep::{Codes, Column},
};

/// A condition, compiled against one segment.
pub struct FieldTest<'a> {
    pub(crate) field: Field<'a>,
    /// Ascending, disjoint and not empty.
    pub(crate) terms: Vec<Range<usize>>,
    codes: Option<Codes>,
    /// For a field that is not a column.
    rows: OnceCell<FixedBitSet>,
}

/// A column's codes for a list of rows, in the list's order. Testing those takes a miss for many rows, and not for each.
pub struct GatheredCodes(Box<[u8]>);

/// A test of the places in a list, or of the rows themselves.
#[derive(Clone, Copy)]
pub struct Marker<'a>(Source<'a>);

#[derive(Clone, Copy)]
enum Source<'a> {
    Column(&'a Codes, Column<'a>),
    Rows(&'a FixedBitSet, Option<&'a [u32]>),
}

impl FieldsSegment {
    /// Each condition's field, with its test unless no row meets it. See also [`Sought::has_compounds`].
    pub fn tests_of<'f>(
        &self,
        sought: &Sought<'f>,
    ) -> Result<Vec<(&'f str, Option<FieldTest<'_>>)>, Stopped> {
        let test = |name, condition: &SoughtTerms<'_>| {
            let Some(field) = self.field(name) else { return Ok(None) };
            let terms = condition.in_field(&field, sought)?;
            Ok((!terms.is_empty()).then(|| {
                let codes = field.column().map(|_| Codes::new(&terms));
                FieldTest { field, terms, codes, rows: OnceCell::new() }
            }))
        };
        sought.fields.iter().map(|(name, condition)| Ok((*name, test(name, condition)?))).collect()
    }
}

impl FieldTest<'_> {
    /// The field's place among those of its segment.
    pub fn field(&self) -> usize {
        self.field.place
    }

    /// No more rows than this pass.
    pub fn at_most(&self) -> usize {
        self.terms.iter().map(|terms| self.field.span(terms).len()).sum()
    }

    /// The bytes a row of its column. Without one, a marker takes a step for each row that passes.
    pub fn width(&self) -> Option<usize> {
        self.field.column().map(|column| if matches!(column, Column::Narrow(_)) { 1 } else { 2 })
    }

    pub fn gather(&self, rows: &[u32]) -> GatheredCodes {
        GatheredCodes(match self.field.column() {
            Some(Column::Narrow(column)) => rows.iter().map(|&row| column[row as usize]).collect(),
            Some(Column::Wide(column)) => {
                Vec::from_iter(rows.iter().map(|&row| column[row as usize])).into_flattened().into()
            }
            None => Box::default(),
        })
    }

    pub fn marker(&self) -> Marker<'_> {
        Marker(match (&self.codes, self.field.column()) {
            (Some(codes), Some(column)) => Source::Column(codes, column),
            _ => Source::Rows(self.rows.get_or_init(|| self.field.rows_of(&self.terms)), None),
        })
    }

    /// `gathered` must be what a test of the same field made of this list.
    pub fn marker_of_list<'m>(
        &'m self,
        rows: &'m [u32],
        GatheredCodes(gathered): &'m GatheredCodes,
    ) -> Marker<'m> {
        Marker(match self.marker().0 {
            Source::Column(codes, Column::Narrow(_)) => Source::Column(codes, Column::Narrow(gathered)),
            Source::Column(codes, Column::Wide(_)) => {
                Source::Column(codes, Column::Wide(gathered.as_chunks().0))
            }
            Source::Rows(set, _) => Source::Rows(set, Some(rows)),
        })
    }
}

impl Marker<'_> {
    #[inline]
    pub fn passes(self, place: u32) -> bool {
        match self.0 {
            Source::Column(codes, column) => codes.contains(column.code(place as usize)),
            Source::Rows(set, list) => set.contains(list.map_or(place, |list| list[place as usize]) as usize),
        }
    }

    /// Asks for what [`Self::passes`] will read.
    #[inline]
    pub fn prefetch(self, place: u32) {
        if let Source::Column(_, column) = self.0 {
            column.prefetch(place as usize);
        }
    }

    /// Asks for what [`Self::sift`] will read.
    #[inline]
    pub fn prefetch_pieces(self, firsts: &[u32]) {
        for &first in firsts {
            self.prefetch(first);
            self.prefetch(first + (PIECE_ROWS as u32 - 1));
        }
    }

    /// Clears the bits of the places that fail. The lowest bit of each mask is that of its place in `firsts`.
    pub fn sift(self, firsts: &[u32], masks: &mut [u32]) {
        if let Source::Column(codes, column) = self.0 {
            return codes.sift(column, firsts, masks);
        }
        for (&first, mask) in firsts.iter().zip(masks) {
            let places = 0..u32::BITS - mask.leading_zeros();
            *mask &= places.rfold(0, |bits, bit| bits << 1 | u32::from(self.passes(first + bit)));
        }
    }
}
