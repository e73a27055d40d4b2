//! The arrivals of a [version](super) after its first and before its own.
//!
//! Each is a *step* from the last: so many revisions and milliseconds, as postcard writes them. A step of no revisions is no
//! arrival, but gives the last one's bound, less its time.
//!
//! Every edit asks several times when the revisions after another index's came, and those are among the last. So in memory
//! the steps are followed by their sum, from which they can be read backwards.

use std::{fmt, ops::Deref, slice};

use crate::table::varints::{read, read_unsigned};

/// Revisions and milliseconds.
pub type Step = (u64, i64);

const SUM_BYTES: usize = 16;

/// It derefs to the bytes that files and entries store.
#[derive(Clone, Default)]
pub struct Between(Box<[u8]>);

impl Between {
    /// `sum` must be that of the steps which are arrivals.
    pub(super) fn with_sum(steps: &[u8], (revisions, millis): Step) -> Self {
        if steps.is_empty() {
            return Self::default();
        }
        Self([steps, &revisions.to_le_bytes(), &millis.to_le_bytes()].concat().into())
    }

    /// From the first arrival to the last of these.
    #[inline]
    pub(super) fn sum(&self) -> Step {
        let sum = self.0.last_chunk::<SUM_BYTES>().map_or(0, |bytes| u128::from_le_bytes(*bytes));
        (sum as u64, (sum >> 64) as i64)
    }

    #[inline]
    pub(super) fn steps(&self) -> Steps<'_> {
        Steps(self.iter())
    }
}

impl From<&[u8]> for Between {
    fn from(bytes: &[u8]) -> Self {
        let arrivals = Steps(bytes.iter()).filter(|step| step.0 > 0);
        let add = |sum: Step, step: Step| (sum.0.wrapping_add(step.0), sum.1.wrapping_add(step.1));
        Self::with_sum(bytes, arrivals.fold((0, 0), add))
    }
}

impl Deref for Between {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0[..self.0.len().saturating_sub(SUM_BYTES)]
    }
}

impl<'a> IntoIterator for &'a Between {
    type Item = &'a u8;
    type IntoIter = slice::Iter<'a, u8>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl fmt::Debug for Between {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(f)
    }
}

#[cfg(test)]
thread_local!(pub static STEPS_READ: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });

pub(super) struct Steps<'a>(slice::Iter<'a, u8>);

impl Iterator for Steps<'_> {
    type Item = Step;

    #[inline]
    fn next(&mut self) -> Option<Step> {
        #[cfg(test)]
        STEPS_READ.set(STEPS_READ.get() + 1);
        (self.0.len() > 0).then(|| (read_unsigned(&mut self.0), read::<1>(&mut self.0)[0]))
    }
}

impl DoubleEndedIterator for Steps<'_> {
    #[inline]
    fn next_back(&mut self) -> Option<Step> {
        // Only a number's last byte is under 0x80.
        let without_last = |bytes: &[u8]| {
            bytes[..bytes.len().saturating_sub(1)].iter().rposition(|&it| it < 0x80).map_or(0, |end| end + 1)
        };
        let bytes = self.0.as_slice();
        let (rest, last) = bytes.split_at(without_last(&bytes[..without_last(bytes)]));
        self.0 = rest.iter();
        Self(last.iter()).next()
    }
}
