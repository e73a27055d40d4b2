//! Gives a search that has only text its vectors, on a cluster that records its models.

use std::{sync::Arc, time::Duration};

use tidemark_api::{ApiError, MadeBy, SearchRequest, Tokens, Vector};
use tidemark_core::{Index, Models, Stake};
use tidemark_env::{Env, Lane};

use tokio::time::{Instant, timeout_at};

use crate::{
    error::{overloaded, unavailable},
    ranking::{check_timeout, parse_query},
};

/// Once a caller's texts wait this long for a thread, its next are refused, so that those admitted stay fast.
const LONGEST_QUEUE: Duration = Duration::from_millis(250);

/// Turns a question into a dense vector and token vectors.
///
/// The same text must give the same bits on every gateway, or cursors and replays would not hold.
pub trait QueryEncoder: Send + Sync {
    fn encode(&self, text: &str) -> Result<(Vector, Tokens), ApiError>;
}

/// A gateway's encoder, once it has one.
pub fn loaded(encoder: Option<&Arc<dyn QueryEncoder>>) -> Result<Arc<dyn QueryEncoder>, ApiError> {
    encoder
        .cloned()
        .ok_or_else(|| unavailable("this gateway is still loading the cluster's models; try again"))
}

/// Adds the vectors that the request lacks, or checks the origin of those that it has.
pub async fn complete(
    mut request: SearchRequest,
    stake: Stake,
    env: &Env,
    models: Option<&Models>,
    encoder: Option<&Arc<dyn QueryEncoder>>,
) -> Result<SearchRequest, ApiError> {
    let brought = [(Index::Dense, request.vector.is_some()), (Index::Token, request.tokens.is_some())];
    for (index, _) in brought.into_iter().filter(|&(_, present)| present) {
        if request.keyword_only {
            return Err(ApiError::invalid("a search with `keyword_only` takes no `vector` or `tokens`"));
        }
        MadeBy::check(request.models.as_ref(), index, models)?;
    }
    let has_text_alone = request.text.is_some() && request.vector.is_none() && request.tokens.is_none();
    // What is new is listed by its words, so vectors would go unused.
    if models.is_none() || request.keyword_only || request.since.is_some() || !has_text_alone {
        return Ok(request);
    }

    let encoder = loaded(encoder)?;
    let deadline = Instant::now() + check_timeout(&request)?;
    let busy = || overloaded("there is more text to encode than this gateway can do in time");
    if env.wait_of(stake) > LONGEST_QUEUE {
        return Err(busy());
    }
    let encode = env.run_for(stake, Lane::Search, move || {
        let text = request.text.as_deref().unwrap_or_default();
        let query = parse_query(text, request.syntax)?;
        let sought = query.sought();
        // With no word, nothing matches. Operators mean nothing to a model, and to it a word after NOT is a
        // word wanted.
        if !sought.is_empty() {
            let (vector, tokens) = encoder.encode(if query.binds() { &sought } else { text })?;
            (request.vector, request.tokens) = (Some(vector), Some(tokens));
        }
        Ok::<_, ApiError>(request)
    });
    let mut request = timeout_at(deadline, encode).await.map_err(|_| busy())??;
    let left = deadline.saturating_duration_since(Instant::now());
    request.timeout_ms = Some((left.as_millis() as u64).max(1));
    Ok(request)
}
