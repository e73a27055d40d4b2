//! The cluster's clock, which all gateways read alike whatever their own clocks say.

use tidemark_api::{ApiError, Clock};
use tidemark_core::Index;
use tidemark_log::Submission;
use tokio::time::Instant;

use crate::{error::from_log, gateway::Gateway, ingest::SUBMIT_TIMEOUT};

impl Gateway {
    /// A time that was read after this call began.
    pub async fn clock(&self) -> Result<Clock, ApiError> {
        let (log, deadline) = (&self.services()?.log, Instant::now() + SUBMIT_TIMEOUT);
        let saved = log.submit(Index::Keyword, Submission::default(), deadline).await.map_err(from_log)?;
        Ok(Clock { now: saved.time })
    }
}
