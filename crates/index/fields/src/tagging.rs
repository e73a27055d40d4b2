//! Gives each value of a field one of a few hundred **tags**, which mean the same in every segment.
//!
//! A tag stands for a range of terms. A frequent term has one to itself, and the others share with their neighbours. So a
//! narrow condition, whether on values or on a range, passes a few tags that have not many more rows than it has.

use std::collections::BTreeMap;

use crate::{
    FieldsSegment, Sought,
    segment::{Field, Layout},
};

/// The tag of a row that lacks the field.
pub const NO_VALUE: u8 = 254;
/// The tag of a row whose values have several.
pub const SEVERAL: u8 = 255;

pub struct Tagging {
    name: String,
    /// The least term of each tag but the first.
    cuts: Vec<Box<[u8]>>,
}

impl Tagging {
    /// Spreads the rows of these segments about evenly over the tags.
    pub fn new(name: &str, segments: &[&FieldsSegment]) -> Self {
        let mut rows = BTreeMap::<&[u8], usize>::new();
        let columns =
            segments.iter().filter_map(|segment| segment.field(name)).filter(|it| it.column().is_some());
        for field in columns {
            for code in 0..field.term_count() {
                *rows.entry(field.term(code)).or_default() += field.span(&(code..code + 1)).len();
            }
        }
        // A term starts a new tag unless it fits the last one's room.
        let cuts_with = |room: usize| {
            let mut taken = 0;
            let starts = rows.iter().filter(move |&(_, &rows)| {
                let is_new = taken > 0 && taken + rows > room;
                taken = if is_new { rows } else { taken + rows };
                is_new
            });
            starts.map(|(&term, _)| term)
        };
        let rooms = std::iter::successors(Some(1), |room| Some(room + 1 + room / 8));
        let mut fitting = rooms.filter(|&room| cuts_with(room).nth(usize::from(NO_VALUE) - 1).is_none());
        let room = fitting.next().expect("one tag has room for all");
        Self { name: name.into(), cuts: cuts_with(room).map(Box::from).collect() }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    fn tag(&self, field: &Field<'_>, code: usize) -> u8 {
        let term = field.term(code);
        self.cuts.partition_point(|cut| **cut <= *term) as u8
    }

    /// Each row's tag.
    pub fn tags(&self, segment: &FieldsSegment) -> Vec<u8> {
        let mut tags = vec![NO_VALUE; segment.rows()];
        let Some(field) = segment.field(&self.name) else { return tags };
        let of_codes = Vec::from_iter((0..field.term_count()).map(|code| self.tag(&field, code)));
        if let Layout::Lists(lists) = field.layout {
            for (code, &tag) in of_codes.iter().enumerate() {
                for row in &lists[field.span(&(code..code + 1))] {
                    let own = &mut tags[row.get() as usize];
                    *own = if *own == NO_VALUE || *own == tag { tag } else { SEVERAL };
                }
            }
        } else if let Some(column) = field.column() {
            for (row, tag) in tags.iter_mut().enumerate() {
                *tag = of_codes.get(usize::from(column.code(row))).copied().unwrap_or(NO_VALUE);
            }
        }
        tags
    }

    /// The tags, other than [`SEVERAL`], that these segments' rows may have if they pass a filter. Nothing, if it has no
    /// condition on the field, or its search has been stopped.
    pub fn passing<'a>(
        &self,
        sought: &Sought<'_>,
        segments: impl Iterator<Item = &'a FieldsSegment>,
    ) -> Option<Vec<u8>> {
        let (_, condition) = sought.fields.iter().find(|(name, _)| *name == self.name)?;
        let mut passes = [false; NO_VALUE as usize];
        for field in segments.filter_map(|segment| segment.unnoted_field(&self.name)) {
            for codes in
                condition.in_field(&field, sought).ok()?.into_iter().filter(|codes| !codes.is_empty())
            {
                let first = self.tag(&field, codes.start);
                let last = if codes.len() == 1 { first } else { self.tag(&field, codes.end - 1) };
                passes[first.into()..=last.into()].fill(true);
            }
        }
        Some((0..NO_VALUE).filter(|&tag| passes[usize::from(tag)]).collect())
    }
}
