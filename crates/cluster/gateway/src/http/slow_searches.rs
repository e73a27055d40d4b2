//! The slow-search log: events with the target `slow_search`, which say who sent what sort of search.
//!
//! A query shows what a lawyer is working on, so an event holds no part of one, nor an error's message.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_api::{ErrorCode, SearchRequest};
use tokio::time::Instant;

use crate::{keys::Key, metrics::Metrics};

/// Well past the latency goal, so that a healthy cluster logs next to nothing.
const SLOW: Duration = Duration::from_millis(500);
/// When a cluster is in trouble every search is slow, and the log must not add to it.
const EVENTS_A_SECOND: u32 = 10;

pub struct SlowSearches {
    metrics: Arc<Metrics>,
    allowance: Mutex<Allowance>,
}

/// Bounds the rate of one kind of event.
pub struct Allowance {
    events_a_second: u32,
    /// When the present second began, and its events so far.
    second: Option<(Instant, u32)>,
    skipped: u64,
}

impl Allowance {
    pub fn new(events_a_second: u32) -> Self {
        Self { events_a_second, second: None, skipped: 0 }
    }

    /// If there is room for an event, how many were skipped since the last.
    pub fn take(&mut self, now: Instant) -> Option<u64> {
        let second = self.second.filter(|(began, _)| now - *began < Duration::from_secs(1));
        let (began, events) = second.unwrap_or((now, 0));
        if events == self.events_a_second {
            self.skipped += 1;
            return None;
        }
        self.second = Some((began, events + 1));
        Some(std::mem::take(&mut self.skipped))
    }
}

/// Times one search, until it is dropped. So a caller who gives up and hangs up is logged too.
pub struct Timed<'a> {
    log: &'a SlowSearches,
    key: &'a Key,
    began: Instant,
    text_bytes: usize,
    candidates: u64,
    exact: bool,
    filtered: bool,
    snippets: bool,
    outcome: Option<Result<(), ErrorCode>>,
}

impl SlowSearches {
    pub fn new(metrics: Arc<Metrics>) -> Self {
        Self { metrics, allowance: Mutex::new(Allowance::new(EVENTS_A_SECOND)) }
    }

    pub fn time<'a>(&'a self, key: &'a Key, search: &SearchRequest) -> Timed<'a> {
        Timed {
            log: self,
            key,
            began: Instant::now(),
            text_bytes: search.text.as_ref().map_or(0, String::len),
            candidates: search.candidates(),
            exact: search.exact,
            filtered: search.filter.is_some(),
            snippets: search.snippets || search.elsewhere,
            outcome: None,
        }
    }
}

impl Timed<'_> {
    pub fn end(mut self, error: Option<ErrorCode>) {
        self.outcome = Some(error.map_or(Ok(()), Err));
    }
}

impl Drop for Timed<'_> {
    fn drop(&mut self) {
        let now = Instant::now();
        let took = now - self.began;
        self.log.metrics.note_search_of(self.key.in_metrics(), took);
        let Some(skipped) = (took >= SLOW).then(|| self.log.allowance.lock().take(now)).flatten() else {
            return;
        };
        let outcome = match self.outcome {
            Some(Ok(())) => "answered".into(),
            Some(Err(code)) => code.to_string(),
            None => "abandoned".into(),
        };
        let Self { text_bytes, candidates, exact, filtered, snippets, .. } = *self;
        let (is_token, name) = (self.key.is_token(), self.key.in_logs().1);
        tracing::info!(
            target: "slow_search",
            key = (!is_token).then(|| display(&name)),
            token = is_token.then(|| display(&name)),
            took_ms = took.as_millis() as u64,
            %outcome,
            text_bytes,
            candidates,
            exact,
            filtered,
            snippets,
            skipped,
            "a search was slow"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_is_cut_to_ten_events_a_second_and_the_rest_are_counted() {
        let (mut allowance, start) = (Allowance::new(EVENTS_A_SECOND), Instant::now());
        let events = (0..1001).filter_map(|millis| allowance.take(start + Duration::from_millis(millis)));
        assert_eq!(Vec::from_iter(events), [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 990]);
    }
}
