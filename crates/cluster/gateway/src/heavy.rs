//! Work that is too long for the threads that serve requests.

use tidemark_api::ApiError;
use tidemark_env::{Env, Lane};
use tokio::time::{Instant, timeout_at};

use crate::error::overloaded;

/// Every request shares a few threads for such work, so none may wait for them past its deadline.
pub async fn off_thread<T: Send + 'static>(
    env: &Env,
    deadline: Instant,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ApiError> {
    let done = timeout_at(deadline, env.run(Lane::Heavy, work)).await;
    done.map_err(|_| overloaded("the gateway has more large requests and answers than it can handle in time"))
}
