//! Filters for listings, which a seal retries until they end.
//!
//! Testing every value of a large field can take longer than one call may. So a segment keeps the verdicts of its last
//! listings, and a retry or the next page goes on where they end.

use std::{cell::RefCell, collections::VecDeque, sync::Arc};

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use tidemark_core::{DocKey, Filter};
use tidemark_segment::Stopped;

use crate::{FieldsSegment, Sought};

/// A gateway sweeps for 16 orders at once, and each has a listing of matches and one of doubts.
const KEPT_LISTINGS: usize = 64;
/// Fewer tests take about a millisecond, and should not push out a long listing.
const LEAST_KEPT_TESTS: u64 = 4 << 10;

/// The outcomes of a filter's first tests of a segment's terms. The tests come in the same order each time.
#[derive(Clone, Default)]
struct Verdicts {
    count: u64,
    /// A bit for each test, in words that come with their places. Empty words are left out.
    passed: Vec<(u64, u64)>,
}

/// By a hash of the filter, the latest last.
#[derive(Default)]
pub(crate) struct KeptVerdicts(Mutex<VecDeque<(DocKey, Arc<Verdicts>)>>);

/// One call's way through the tests.
pub(crate) struct Resumed {
    verdicts: Arc<Verdicts>,
    next_test: u64,
    next_word: usize,
}

impl Resumed {
    /// The next test's outcome, if an earlier call has found it.
    #[inline]
    pub fn recall(&mut self) -> Option<bool> {
        let (Verdicts { count, passed }, test) = (&*self.verdicts, self.next_test);
        if test == *count {
            return None;
        }
        self.next_test += 1;
        self.next_word += usize::from(passed.get(self.next_word).is_some_and(|word| word.0 < test / 64));
        Some(
            passed
                .get(self.next_word)
                .is_some_and(|word| word.0 == test / 64 && word.1 >> (test % 64) & 1 == 1),
        )
    }

    /// Adds the outcome of a test that could not be recalled.
    pub fn note(&mut self, passes: bool) {
        let (Verdicts { count, passed }, test) = (Arc::make_mut(&mut self.verdicts), self.next_test);
        if passes {
            match passed.last_mut().filter(|word| word.0 == test / 64) {
                Some(word) => word.1 |= 1 << (test % 64),
                None => passed.push((test / 64, 1 << (test % 64))),
            }
        }
        (*count, self.next_test) = (test + 1, test + 1);
    }
}

impl FieldsSegment {
    pub fn listed_rows(&self, filter: &Filter, stop: &dyn Fn() -> bool) -> Result<FixedBitSet, Stopped> {
        self.resume(filter, false, stop)
    }

    /// The rows that don't match, but would by another reading of a value. It may read every value of a field.
    pub fn rows_in_doubt(&self, filter: &Filter, stop: &dyn Fn() -> bool) -> Result<FixedBitSet, Stopped> {
        let mut rows = self.resume(filter, true, stop)?;
        rows.difference_with(&self.listed_rows(filter, stop)?);
        Ok(rows)
    }

    fn resume(
        &self,
        filter: &Filter,
        or_in_doubt: bool,
        stop: &dyn Fn() -> bool,
    ) -> Result<FixedBitSet, Stopped> {
        let (kept, key) = (&self.verdicts.0, DocKey::of(&format!("{or_in_doubt} {filter:?}")));
        let verdicts = kept.lock().iter().find(|it| it.0 == key).map(|it| it.1.clone()).unwrap_or_default();
        let resumed = RefCell::new(Resumed { verdicts, next_test: 0, next_word: 0 });
        let mut sought = Sought::new(filter, stop);
        sought.resumed = Some(&resumed);
        let sought = if or_in_doubt { sought.or_in_doubt() } else { sought };
        let rows = self.matcher_of(&sought).map(|matcher| matcher.rows());

        let mut verdicts = resumed.borrow().verdicts.clone();
        if verdicts.count >= LEAST_KEPT_TESTS {
            // Other calls will rely on the terms that this one has read.
            tidemark_segment::verify_reads();
            let mut kept = kept.lock();
            let earlier = kept.iter().position(|it| it.0 == key).and_then(|place| kept.remove(place));
            if let Some((_, further)) = earlier.filter(|it| it.1.count > verdicts.count) {
                verdicts = further;
            }
            if kept.len() == KEPT_LISTINGS {
                kept.pop_front();
            }
            kept.push_back((key, verdicts));
        }
        rows
    }
}
