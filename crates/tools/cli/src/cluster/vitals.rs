//! What a node tells operators about its machine, by way of its heartbeats.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tidemark_env::{Env, Lane};
use tidemark_map::MapClient;
use tidemark_wire::map::Vitals;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

const INTERVAL: Duration = Duration::from_secs(1);
/// Linux gives times in `/proc/stat` in hundredths of a second.
const MILLIS_A_TICK: u64 = 10;

static WARNINGS: AtomicU64 = AtomicU64::new(0);

/// Counts the warnings and errors that the process logs.
pub struct CountWarnings;

impl<S: Subscriber> Layer<S> for CountWarnings {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        if *event.metadata().level() <= Level::WARN {
            WARNINGS.fetch_add(1, Relaxed);
        }
    }
}

pub async fn report(env: Env, membership: MapClient) {
    loop {
        let disk = env.disk();
        let read = move || (disk.space().ok(), std::fs::read_to_string("/proc/stat").unwrap_or_default());
        let (space, statistics) = env.run(Lane::Raft, read).await;
        membership.set_vitals(Vitals {
            disk_free_bytes: space.map(|space| space.free_bytes),
            disk_total_bytes: space.map(|space| space.total_bytes),
            warnings: WARNINGS.load(Relaxed),
            stolen_ms: stolen_ms(&statistics),
        });
        tokio::time::sleep(INTERVAL).await;
    }
}

/// From the text of `/proc/stat`, whose first line has totals and is followed by one for each core.
fn stolen_ms(statistics: &str) -> Option<u64> {
    let ticks: u64 = statistics.split_whitespace().nth(8)?.parse().ok()?;
    let cores = statistics.lines().skip(1).take_while(|line| line.starts_with("cpu")).count();
    (ticks * MILLIS_A_TICK).checked_div(cores as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_time_is_the_mean_of_the_cores() {
        let statistics =
            "cpu  1 2 3 4 5 6 7 300 0 0\ncpu0 1 1 1 1 1 1 1 100 0 0\ncpu1 0 1 2 3 4 5 6 200 0 0\nintr 9";
        assert_eq!([stolen_ms(statistics), stolen_ms("")], [Some(1500), None]);
    }
}
