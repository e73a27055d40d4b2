//! The conditions that are made of other filters: `$not` and `$any`. Each becomes a set of a segment's rows.

use fixedbitset::FixedBitSet;
use tidemark_segment::Stopped;

use crate::{FieldsSegment, Sought};

pub(crate) enum Compound<'f> {
    Not(Sought<'f>),
    Any(Vec<Sought<'f>>),
}

impl Compound<'_> {
    pub(crate) fn rows(&self, segment: &FieldsSegment) -> Result<FixedBitSet, Stopped> {
        let mut rows = FixedBitSet::with_capacity(segment.rows());
        match self {
            Self::Not(sought) => {
                rows.insert_range(..);
                rows.difference_with(&segment.matcher_of(sought)?.rows());
            }
            Self::Any(each) => {
                for sought in each {
                    rows.union_with(&segment.matcher_of(sought)?.rows());
                }
            }
        }
        Ok(rows)
    }
}
