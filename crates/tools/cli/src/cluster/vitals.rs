//! What a node tells operators about its machine, by way of its heartbeats.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tidemark_env::{Env, Lane};
use tidemark_map::MapClient;
use tidemark_wire::map::{CoreUse, Vitals};
use tokio::time::Instant;
use tracing::{Event, Level, Subscriber};
use tracing_subscriber::layer::{Context, Layer};

const INTERVAL: Duration = Duration::from_secs(1);
/// About how far back the use of the cores goes. It is longer than a rush or a merge.
const REMEMBERED: Duration = Duration::from_secs(20);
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

/// Makes moving means of running totals.
#[derive(Default)]
struct CoreMeter {
    /// The time, and the totals then of CPU time and of searches' turns.
    last: Option<(Instant, [Duration; 2])>,
    /// Fading sums of the seconds that have passed, and of what each total has gained.
    seconds: f32,
    gains: [f32; 2],
}

impl CoreMeter {
    fn read(&mut self, cores: usize, totals: [Duration; 2], now: Instant) -> Option<CoreUse> {
        let (then, before) = self.last.replace((now, totals))?;
        let kept = (-(now - then).div_duration_f32(REMEMBERED)).exp();
        self.seconds = self.seconds * kept + (now - then).as_secs_f32();
        self.gains =
            [0, 1].map(|it| self.gains[it] * kept + totals[it].saturating_sub(before[it]).as_secs_f32());
        let [busy, searching] = self.gains.map(|gain| gain / self.seconds);
        Some(CoreUse { cores: cores as u16, busy, searching })
    }
}

pub async fn report(env: Env, membership: MapClient) {
    let mut meter = CoreMeter::default();
    loop {
        let disk = env.disk();
        let read = move || (disk.space().ok(), std::fs::read_to_string("/proc/stat").unwrap_or_default());
        let (space, statistics) = env.run(Lane::Raft, read).await;
        let searches = env.load(Lane::Search);
        membership.set_vitals(Vitals {
            disk_free_bytes: space.map(|space| space.free_bytes),
            disk_total_bytes: space.map(|space| space.total_bytes),
            warnings: WARNINGS.load(Relaxed),
            stolen_ms: stolen_ms(&statistics),
            core_use: meter.read(searches.threads, [env.process_usage().cpu, searches.busy], Instant::now()),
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
    fn the_use_of_the_cores_is_right_at_once_and_follows_a_change() {
        let (mut meter, mut now, mut totals) = (CoreMeter::default(), Instant::now(), [Duration::ZERO; 2]);
        assert_eq!(meter.read(8, totals, now), None);
        let mut after = |seconds, busy: u32, searching: u32| {
            let second = |_| {
                (now, totals) =
                    (now + INTERVAL, [totals[0] + INTERVAL * busy, totals[1] + INTERVAL * searching]);
                meter.read(8, totals, now)
            };
            let last = Vec::from_iter((0..seconds).map(second)).pop().flatten().unwrap();
            [last.busy, last.searching].map(|cores| (cores * 10.0).round() / 10.0)
        };
        assert_eq!([after(1, 3, 2), after(100, 3, 2), after(1, 8, 8)], [[3.0, 2.0], [3.0, 2.0], [3.2, 2.3]]);
        assert_eq!(after(120, 6, 5), [6.0, 5.0]);
    }

    #[test]
    fn stolen_time_is_the_mean_of_the_cores() {
        let statistics =
            "cpu  1 2 3 4 5 6 7 300 0 0\ncpu0 1 1 1 1 1 1 1 100 0 0\ncpu1 0 1 2 3 4 5 6 200 0 0\nintr 9";
        assert_eq!([stolen_ms(statistics), stolen_ms("")], [Some(1500), None]);
    }
}
