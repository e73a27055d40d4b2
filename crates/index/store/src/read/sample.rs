//! A few filings' fields, for the examples in a warning.
//!
//! They are the first eligible ones by key, so every replica finds the same, and a large partition costs no more than a small one.

use tidemark_requests::{ReadError, SampleFields};

use crate::{Scoped, view::check};

/// A reply takes no more filings once it is this large.
const FULL_BYTES: usize = 256 << 10;
/// Sorting this many of a segment's rows takes about as long as coming upon enough of them among all.
const FEW_ROWS: usize = 1 << 14;

impl Scoped<'_> {
    pub fn sample_fields(
        &self,
        request: &SampleFields,
        stop: &dyn Fn() -> bool,
    ) -> Result<Vec<String>, ReadError> {
        self.with_view(request.view, |reader| {
            let (segments, mut matchers, mut few) = (reader.begun_keyword_segments(), Vec::new(), Vec::new());
            for segment in segments {
                check(stop)?;
                let matcher = segment.format.fields.matcher(&request.filter, stop)?;
                few.push((!request.filter.0.is_empty() && matcher.at_most() <= FEW_ROWS).then(|| {
                    let passing = (matcher.at_most() > 0).then(|| matcher.rows().into_ones());
                    let mut rows = Vec::from_iter(passing.into_iter().flatten().map(|row| row as u32));
                    rows.sort_by_cached_key(|&row| segment.catalog.key(row));
                    rows
                }));
                matchers.push(matcher);
            }
            let mut runs = Vec::new();
            for (segment, few) in segments.iter().zip(&few) {
                runs.push((&**segment, few.as_deref().map_or_else(|| segment.rows_by_key(None, stop), Ok)?));
            }
            let rows = reader.first_by_key(&runs, request.most.into(), stop, |_, run, row| {
                let is_eligible = || {
                    let standing = reader.standing(segments[run].ordinal(row), false);
                    standing.is_some_and(|(_, lacks)| !lacks.values().any(|&lacks| lacks))
                };
                (matchers[run].matches(row) && is_eligible()).then_some((run, row))
            })?;
            let (mut sample, mut bytes) = (Vec::new(), 0);
            for (run, row) in rows {
                if bytes < FULL_BYTES {
                    let fields = segments[run].format.text.fields(row);
                    bytes += fields.len();
                    sample.push(fields);
                }
            }
            Ok(sample)
        })
    }
}
