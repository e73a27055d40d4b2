//! Measures how searches and applying share the cores: `taskset -c 0-3 cargo run --release --example apply_share`.
//!
//! Searches of 0.5 ms arrive at a fixed rate, while some indexes have an endless backlog of 20 ms apply jobs.

use std::{sync::Arc, time::Duration};

use futures::future::{join_all, try_join_all};
use tidemark_core::Index;
use tidemark_env::{Env, Lane, MemoryDisk};
use tokio::time::{Instant, interval};

const RUN: Duration = Duration::from_secs(3);
const SEARCH: Duration = Duration::from_micros(500);
const APPLY: Duration = Duration::from_millis(20);

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    println!("search load %  indexes in a burst  apply % of cores  search p50 ms  p99 ms");
    for (load_percent, bursting) in [(0, 3), (50, 0), (50, 1), (50, 3), (75, 1), (150, 1)] {
        let env = Env::real_with(Arc::new(MemoryDisk::default()), cores);
        let end = Instant::now() + RUN;
        let backlogs = join_all(Index::ALL[..bursting].iter().map(|&index| apply_until(&env, index, end)));
        let (applied, latencies) =
            tokio::join!(backlogs, search_until(&env, cores * 2 * load_percent / 100, end));
        let share = 100.0 * applied.iter().sum::<Duration>().div_duration_f64(RUN) / cores as f64;
        let [p50, p99] = [50, 99].map(|percent| {
            latencies.get(latencies.len() * percent / 100).map_or(0.0, |time| time.as_secs_f64() * 1e3)
        });
        println!("{load_percent:13}  {bursting:18}  {share:16.0}  {p50:13.1}  {p99:6.1}");
    }
}

async fn work(env: Env, lane: Lane, length: Duration) {
    let clock = env.clone();
    env.run(lane, move || {
        let until = clock.thread_cpu_time() + length;
        while clock.thread_cpu_time() < until {}
    })
    .await;
}

async fn apply_until(env: &Env, index: Index, end: Instant) -> Duration {
    let mut applied = Duration::ZERO;
    while Instant::now() < end {
        work(env.clone(), Lane::Apply(index), APPLY).await;
        applied += APPLY;
    }
    applied
}

/// Returns the latencies, sorted.
async fn search_until(env: &Env, per_millisecond: usize, end: Instant) -> Vec<Duration> {
    let mut ticks = interval(Duration::from_millis(1));
    let mut searches = Vec::new();
    while let due = ticks.tick().await
        && due < end
    {
        for env in std::iter::repeat_n(env.clone(), per_millisecond) {
            searches.push(tokio::spawn(async move {
                work(env, Lane::Search, SEARCH).await;
                due.elapsed()
            }));
        }
    }
    let mut latencies = try_join_all(searches).await.expect("no search panics");
    latencies.sort();
    latencies
}
