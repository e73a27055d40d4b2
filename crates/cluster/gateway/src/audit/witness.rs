//! Notes in this gateway's log how far the others' go. An import of the logs then fails if one is left out, or was copied early.

use std::time::Duration;

use tidemark_env::Env;
use tidemark_log::LogClient;
use tidemark_wire::seals::LastEvents;
use tokio::time::{Instant, sleep};

use super::{
    EventNumber,
    keeper::{last_kept, write},
};

pub const HEAR_OF: &str = "hear of another gateway's event";
const PAUSE: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_secs(5);

pub async fn witness(env: &Env, log: &LogClient) {
    let mut known = LastEvents::default();
    while let Some(own) = last_kept() {
        if own.number > 0 {
            known.unite(LastEvents([(own.run, (own.number, env.now()))].into()));
        }
        let heard = log.swap_audit_events(&known, Instant::now() + PATIENCE).await.unwrap_or_default();
        let news = Vec::from_iter(
            known
                .unite(heard)
                .0
                .into_iter()
                .map(|(run, (number, time))| format!("{}@{time}", EventNumber { run, number })),
        );
        if !news.is_empty() {
            write(|| tracing::info!(target: "audit", subject = %news.join(" "), "{HEAR_OF}")).await;
        }
        sleep(PAUSE).await;
    }
}
