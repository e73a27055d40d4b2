//! A staleness limit holds when the answer is sent, which may be well after its stages were judged.

use std::time::Duration;

use tidemark_api::{ApiError, ErrorCode, Stage, Stages};
use tidemark_core::Index;
use tokio::time::Instant;

/// Stages that were within their request's limit, and go on ageing.
#[derive(Clone, Copy)]
pub struct Judged {
    stages: Stages,
    at: Instant,
    /// The only stage that the limit is for, unless it is for all.
    only: Option<Index>,
    max_staleness_ms: Option<u64>,
}

impl Judged {
    pub fn now(stages: Stages, only: Option<Index>, max_staleness_ms: Option<u64>) -> Self {
        Self { stages, at: Instant::now(), only, max_staleness_ms }
    }

    pub fn elapsed(&self) -> Duration {
        self.at.elapsed()
    }

    /// The stages as they are this long after they were judged.
    pub fn after(&self, passed: Duration) -> Stages {
        let passed_ms = passed.as_micros().div_ceil(1000) as u64;
        self.stages
            .map(|stage| Stage { staleness_ms: stage.staleness_ms.saturating_add(passed_ms), ..*stage })
    }

    /// Refuses if the limit has been passed by then.
    pub fn check_after(&self, passed: Duration) -> Result<(), ApiError> {
        let (stages, limit) = (self.after(passed), self.max_staleness_ms.unwrap_or(u64::MAX));
        let bound = stages.iter().filter(|(index, _)| self.only.is_none_or(|only| only == *index));
        let stalest = bound.map(|(index, stage)| (stage.staleness_ms, index)).max();
        let Some((staleness, index)) = stalest.filter(|&(staleness, _)| staleness > limit) else {
            return Ok(());
        };
        let message = format!(
            "the {index} stage is {staleness} ms stale, over the limit of {limit} ms: this large answer, or its \
             line under --audit-reads, took {} ms to make. Ask for fewer documents, or raise `max_staleness_ms`",
            passed.as_millis()
        );
        Err(ApiError { stages: Some(Box::new(stages)), ..ApiError::new(ErrorCode::TooStale, message) })
    }
}
