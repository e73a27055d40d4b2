//! Latency histograms that can be saved and merged.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use crate::plan::Seconds;

/// Times are kept to within 1%, and rounded up.
const SIGNIFICANT_DIGITS: u8 = 2;

/// A miss counts as slower than any answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Saved", into = "Saved")]
pub struct Latency {
    micros: Histogram<u64>,
    misses: u64,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    /// Microseconds, and how many took that long.
    counts: Vec<(u64, u64)>,
    misses: u64,
}

/// A quantile is `None` if it falls among the misses, or if nothing was measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Summary {
    pub count: u64,
    pub misses: u64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// Of the answers.
    pub max_ms: Option<f64>,
}

impl Summary {
    pub fn p99_under(&self, limit_ms: f64) -> bool {
        self.p99_ms.is_some_and(|p99| p99 < limit_ms)
    }
}

impl Latency {
    pub fn record(&mut self, time: Seconds) {
        self.record_many((time * 1e6) as u64, 1);
    }

    fn record_many(&mut self, micros: u64, count: u64) {
        self.micros.record_n(micros, count).expect("the histogram grows");
    }

    pub fn miss(&mut self) {
        self.misses += 1;
    }

    pub fn summary(&self) -> Summary {
        let answers = self.micros.len();
        let count = answers + self.misses;
        let at_rank = |rank: u64| {
            // Half a rank lower, so that rounding cannot reach the next.
            let micros = self.micros.value_at_quantile((rank as f64 - 0.5) / answers as f64);
            (1..=answers).contains(&rank).then_some(micros as f64 / 1000.0)
        };
        let percentile = |percent: u64| at_rank((count * percent).div_ceil(100));
        Summary {
            count,
            misses: self.misses,
            p50_ms: percentile(50),
            p99_ms: percentile(99),
            max_ms: at_rank(answers),
        }
    }
}

impl Default for Latency {
    fn default() -> Self {
        Self { micros: Histogram::new(SIGNIFICANT_DIGITS).expect("the precision is valid"), misses: 0 }
    }
}

impl<'a> std::iter::Sum<&'a Self> for Latency {
    fn sum<I: Iterator<Item = &'a Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |mut total, part| {
            total.micros.add(&part.micros).expect("the histogram grows");
            total.misses += part.misses;
            total
        })
    }
}

impl From<Latency> for Saved {
    fn from(latency: Latency) -> Self {
        let counts =
            latency.micros.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value()));
        Self { counts: counts.collect(), misses: latency.misses }
    }
}

impl From<Saved> for Latency {
    fn from(saved: Saved) -> Self {
        let mut latency = Self { misses: saved.misses, ..Self::default() };
        saved.counts.into_iter().for_each(|(micros, count)| latency.record_many(micros, count));
        latency
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_are_slower_than_any_answer_after_saving_and_merging() {
        let mut part = Latency::default();
        (1..=99).for_each(|millis| part.record(f64::from(millis) / 1000.0));
        part.miss();
        let saved: Latency = serde_json::from_value(serde_json::to_value(&part).unwrap()).unwrap();
        let mut merged: Latency = [&part, &saved].into_iter().sum();
        let summary = merged.summary();
        assert_eq!((summary.count, summary.p50_ms.unwrap().floor()), (200, 50.0));
        assert!(summary.p99_under(100.0) && !summary.p99_under(99.0));
        merged.miss();
        assert_eq!(merged.summary().p99_ms, None);
        assert_eq!(Latency::default().summary(), Summary::default());
    }
}
