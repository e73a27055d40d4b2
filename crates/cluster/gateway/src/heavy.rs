//! Work that is too long for the threads that serve requests.

use std::pin::pin;

use tidemark_api::ApiError;
use tidemark_env::{Env, Lane};
use tokio::{
    sync::oneshot,
    time::{Instant, timeout_at},
};

use crate::error::overloaded;

/// Every request shares a few threads for such work, so none may wait for one past its deadline. Work that has begun
/// can't be stopped, and is bounded by the request's size, so its result is worth waiting for.
pub async fn off_thread<T: Send + 'static>(
    env: &Env,
    deadline: Instant,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, ApiError> {
    let (begin, mut begun) = oneshot::channel();
    let level = tidemark_core::Level::in_force();
    let mut done = pin!(env.run(Lane::Heavy, move || {
        let _ = begin.send(());
        level.apply(work)
    }));
    match timeout_at(deadline, &mut done).await {
        Ok(result) => Ok(result),
        Err(_) if begun.try_recv().is_ok() => Ok(done.await),
        Err(_) => {
            Err(overloaded("the gateway has more large requests and answers than it can handle in time"))
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use tidemark_api::ErrorCode;
    use tidemark_env::disk::RealDisk;

    use super::*;

    #[tokio::test]
    async fn work_waits_for_a_thread_only_until_its_deadline() {
        let folder = tempfile::tempdir().unwrap();
        let env = Env::real_with(Arc::new(RealDisk::open(folder.path()).unwrap()), 1);
        let ((begin, begun), (end, ended)) = (oneshot::channel(), oneshot::channel());
        let hog = move || begin.send(()).is_ok() && ended.blocking_recv().is_ok();
        let soon = || Instant::now() + Duration::from_millis(50);
        let behind = async {
            begun.await.unwrap();
            let refused = off_thread(&env, soon(), || ()).await;
            end.send(()).unwrap();
            refused.unwrap_err().code
        };
        let ahead = off_thread(&env, soon() + Duration::from_secs(60), hog);
        let (ahead, behind) = tokio::join!(ahead, behind);
        assert_eq!((ahead.unwrap(), behind), (true, ErrorCode::Overloaded));
    }
}
