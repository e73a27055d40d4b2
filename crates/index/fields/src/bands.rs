//! Divides a field's terms into a few hundred **bands**, so that a reader can keep something for each.
//!
//! A frequent term is a band by itself, and the others are grouped with their neighbours. Any narrow condition, whether
//! on values or on a range, then lies in a few bands that have not many more rows than it has.

use std::ops::Range;

use crate::{FieldTest, FieldsSegment};

/// A term stands alone if one row in this many has it. A group ends once it has twice as many.
const ROWS_PER_FREQUENT: usize = 256;

/// The bands of one field.
pub struct Bands {
    /// The first term of each, and then the end of the last.
    bounds: Vec<usize>,
}

/// A band that has some of a condition's terms.
#[derive(Clone, Copy)]
pub struct Overlap {
    pub band: usize,
    /// The rows of the whole band.
    pub rows: usize,
    /// All its terms meet the condition.
    pub is_whole: bool,
}

impl FieldsSegment {
    /// Each field's bands, in the order of the fields.
    pub fn bands(&self) -> impl Iterator<Item = Bands> {
        self.fields().map(|field| {
            let (all, mut bounds) = (field.span(&(0..field.term_count())).len(), vec![0]);
            let is_frequent =
                |terms: Range<usize>, times| field.span(&terms).len() * ROWS_PER_FREQUENT >= times * all;
            for term in 1..field.term_count() {
                if is_frequent(term - 1..term, 1)
                    || is_frequent(term..term + 1, 1)
                    || is_frequent(bounds[bounds.len() - 1]..term, 2)
                {
                    bounds.push(term);
                }
            }
            bounds.push(field.term_count());
            Bands { bounds }
        })
    }

    /// The [rows](Bands::rows) of all a field's bands, in one pass. Nothing, unless it is a column.
    pub fn rows_by_band(&self, place: usize, bands: &Bands) -> Option<Vec<Vec<u32>>> {
        let field = self.fields().nth(place)?;
        let (column, all) = (field.column()?, 0..bands.count());
        let band_of =
            Vec::from_iter(all.clone().flat_map(|band| bands.terms(band).map(move |_| band as u16)));
        let mut rows =
            Vec::from_iter(all.map(|band| Vec::with_capacity(field.span(&bands.terms(band)).len())));
        for row in 0..field.rows() {
            // A row that lacks the field has a code past the last.
            band_of
                .get(usize::from(column.code(row)))
                .inspect(|&&band| rows[usize::from(band)].push(row as u32));
        }
        Some(rows)
    }
}

impl Bands {
    pub fn count(&self) -> usize {
        self.bounds.len() - 1
    }

    fn terms(&self, band: usize) -> Range<usize> {
        self.bounds[band]..self.bounds[band + 1]
    }

    /// The bands that have some of the terms of a test, which must be of this field.
    pub fn overlapping(&self, test: &FieldTest<'_>) -> Vec<Overlap> {
        let (mut found, mut next) = (Vec::new(), 0);
        for terms in &test.terms {
            let first = self.bounds.partition_point(|&bound| bound <= terms.start) - 1;
            let end = self.bounds.partition_point(|&bound| bound < terms.end);
            found.extend((first.max(next)..end).map(|band| {
                let own = self.terms(band);
                let is_whole = terms.start <= own.start && own.end <= terms.end;
                Overlap { band, rows: test.field.span(&own).len(), is_whole }
            }));
            next = end;
        }
        found
    }

    /// A band's rows, ascending. The test must be of this field.
    pub fn rows(&self, band: usize, test: &FieldTest<'_>) -> Vec<u32> {
        test.field.rows_of(&[self.terms(band)]).ones().map(|row| row as u32).collect()
    }
}
