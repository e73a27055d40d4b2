//! Tells a call that ran out of time for want of a core from one that the cluster failed.

use std::{collections::HashMap, fs, path::PathBuf, time::Duration};

use serde_json::Value;
use tokio::time::Instant;

use crate::harness::{Cluster, Refused, eventually};

/// A gateway's own, for the reads that take no `timeout_ms` and for the rows that a write looks up.
pub const READ_TIMEOUT: Duration = Duration::from_secs(5);
pub const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(10);

impl Cluster {
    /// For a call with much work and this `timeout`. It is made again only if it got 503 at its deadline, and one of the
    /// nodes' threads had waited for a core for half of that time. So on a quiet machine it is made once.
    pub async fn post_heavy(&self, path: &str, body: Value, timeout: Duration) -> Result<Value, Refused> {
        let attempt = async || {
            let (began, before) = (Instant::now(), self.waits_for_cores());
            let outcome = self.post(path, body.clone()).await;
            // A gateway gives up once its next attempt would end too late.
            let is_late = began.elapsed() > timeout * 4 / 5;
            let was_starved = self.waits_for_cores().into_iter().any(|(thread, waited)| {
                waited.saturating_sub(before.get(&thread).copied().unwrap_or_default()) > timeout / 2
            });
            let is_excused = matches!(outcome, Err(Refused { status: 503, .. })) && is_late && was_starved;
            (!is_excused).then_some(outcome)
        };
        eventually("the nodes get enough of the cores", attempt).await
    }

    /// How long each of the nodes' threads has been ready to run and had no core. Only Linux tells.
    fn waits_for_cores(&self) -> HashMap<PathBuf, Duration> {
        let folders = self.local.nodes.iter().filter_map(|node| Some(format!("/proc/{}/task", node.pid()?)));
        let threads = folders.filter_map(|folder| fs::read_dir(folder).ok()).flatten().flatten();
        let wait = |thread: PathBuf| {
            let counts = fs::read_to_string(thread.join("schedstat")).ok()?;
            Some((thread, Duration::from_nanos(counts.split(' ').nth(1)?.parse().ok()?)))
        };
        threads.filter_map(|thread| wait(thread.path())).collect()
    }
}
