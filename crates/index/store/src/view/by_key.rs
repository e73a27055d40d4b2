//! The keyword index's rows in the order of their keys.

use itertools::Itertools;
use tidemark_core::DocKey;
use tidemark_segment::Stopped;

use super::{Reader, check};
use crate::{formats::KeywordFormat, segment::Segment};

/// Under a millisecond of work.
const ROWS_BETWEEN_CHECKS: usize = 1 << 12;

/// Some rows of one segment, by key.
pub type Run<'a> = (&'a Segment<KeywordFormat>, &'a [u32]);

impl Reader<'_> {
    /// What `take` makes of the first `most` rows that it takes. It is given those of the `runs` that the view holds, by key,
    /// each with the place of its run.
    pub fn first_by_key<'a, T>(
        &self,
        runs: &[Run<'a>],
        most: usize,
        stop: &dyn Fn() -> bool,
        mut take: impl FnMut(DocKey, usize, u32) -> Option<T>,
    ) -> Result<Vec<T>, Stopped> {
        let keyed = |(run, &(segment, rows)): (usize, &Run<'a>)| {
            rows.iter().map(move |&row| (segment.catalog.key(row), run, row))
        };
        let mut taken = Vec::new();
        for (count, (key, run, row)) in
            (1_usize..).zip(runs.iter().enumerate().map(keyed).kmerge_by(|a, b| a.0 < b.0))
        {
            if taken.len() == most {
                break;
            }
            if count.is_multiple_of(ROWS_BETWEEN_CHECKS) {
                check(stop)?;
            }
            if runs[run].0.is_visible(row, self.view.at.keyword) {
                taken.extend(take(key, run, row));
            }
        }
        Ok(taken)
    }
}
