//! Following a file that an operator may change under a running node.

use std::{fmt::Display, time::Duration};

use crate::{Env, Lane};

const INTERVAL: Duration = Duration::from_secs(2);

/// Runs `reload` every two seconds. Only the first of several failures in a row is logged.
pub async fn reload_forever<E: Display>(
    env: &Env,
    what: &str,
    reload: impl Fn() -> Result<(), E> + Clone + Send + 'static,
) {
    let mut is_failing = false;
    loop {
        tokio::time::sleep(INTERVAL).await;
        let reload = reload.clone();
        // Not the background lane, where a training can take minutes.
        let error = env.run(Lane::Raft, move || reload().err().map(|error| format!("{error:#}"))).await;
        if let (Some(error), false) = (&error, is_failing) {
            tracing::error!(error, "{what} stay as they were");
        }
        is_failing = error.is_some();
    }
}
