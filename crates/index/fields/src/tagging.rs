//! Gives each value of a field one of a few hundred **tags**, which mean the same in every segment.
//!
//! A tag stands for a range of terms. A frequent term has one to itself, and the others share with their neighbours. So a
//! narrow condition, whether on values or on a range, passes a few tags that have not many more rows than it has.

use std::{borrow::Cow, collections::BTreeMap};

use tidemark_segment::prefetch;

use crate::{FieldsSegment, Matcher, Sought, segment::Layout};

/// The tag of a row that lacks the field.
pub const NO_VALUE: u8 = 254;
/// The tag of a row whose values have several.
pub const SEVERAL: u8 = 255;

pub struct Tagging {
    name: String,
    /// The least term of each tag but the first, after its [`head`].
    cuts: Vec<(u128, Box<[u8]>)>,
}

/// A term's first bytes, as a number that sorts as they do. It mostly settles a comparison without a call or a cache miss.
fn head(term: &[u8]) -> u128 {
    let mut bytes = [0; size_of::<u128>()];
    bytes.iter_mut().zip(term).for_each(|(own, &byte)| *own = byte);
    u128::from_be_bytes(bytes)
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
        Self { name: name.into(), cuts: cuts_with(room).map(|term| (head(term), term.into())).collect() }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    fn tag(&self, term: &[u8]) -> u8 {
        let own = (head(term), term);
        self.cuts.partition_point(|(head, cut)| (*head, &**cut) <= own) as u8
    }

    /// Each row's tag.
    pub fn tags(&self, segment: &FieldsSegment) -> Vec<u8> {
        let mut tags = vec![NO_VALUE; segment.rows()];
        let Some(field) = segment.field(&self.name) else { return tags };
        let of_codes = Vec::from_iter((0..field.term_count()).map(|code| self.tag(field.term(code))));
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
    /// condition on the field, or its search has been stopped. Each segment comes with its matcher of that filter.
    pub fn passing<'a, 'm: 'a>(
        &self,
        sought: &Sought<'_>,
        segments: impl Iterator<Item = (&'a FieldsSegment, &'a Matcher<'m>)>,
    ) -> Option<Vec<u8>> {
        let (_, condition) = sought.fields.iter().find(|(name, _)| *name == self.name)?;
        let mut ends = Vec::new();
        for (segment, matcher) in segments.filter(|(_, matcher)| matcher.at_most() > 0) {
            let Some(field) = segment.unnoted_field(&self.name) else { continue };
            let codes = match matcher.terms_of(&field) {
                Some(codes) => Cow::Borrowed(codes),
                None => Cow::Owned(condition.in_field(&field, sought).ok()?),
            };
            let codes = codes.iter().filter(|codes| !codes.is_empty());
            ends.extend(codes.map(|codes| [codes.start, codes.end - 1].map(|code| field.term(code))));
        }
        ends.as_flattened().iter().for_each(|term| prefetch(term.as_ptr()));
        let mut passes = [false; NO_VALUE as usize];
        for [first, last] in ends {
            let lowest = self.tag(first);
            let highest = if std::ptr::eq(first, last) { lowest } else { self.tag(last) };
            passes[lowest.into()..=highest.into()].fill(true);
        }
        Some((0..NO_VALUE).filter(|&tag| passes[usize::from(tag)]).collect())
    }
}
