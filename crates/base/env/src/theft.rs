//! Measures how much of a core is taken from this process, by its host, by a quota or by other programs.
//!
//! Only some hosts say what they take. So a thread wakes at a set time, and watches the clock for a moment. Wherever
//! the clock jumps, and for as long as the thread woke late, something else had the core. Lateness alone would not do: a thread
//! that wakes often goes first, and loses the core only once it has run for some milliseconds.
//!
//! The measurements are in journal/a-starved-leader.md.

use std::{
    collections::VecDeque,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use crate::usage;

/// Between two looks. It is no multiple of a scheduler's tick or a quota's period.
pub(crate) const INTERVAL: Duration = Duration::from_millis(251);
/// Several of a scheduler's time slices.
pub(crate) const LOOK: Duration = Duration::from_millis(12);
/// Sixteen seconds of them. A host that takes a core for long at once gives each look all or nothing, and fewer would
/// leave two machines that are alike too far apart by chance.
pub(crate) const LOOKS: u32 = 64;
/// Longer than an interrupt, and shorter than a time slice.
const JUMP: Duration = Duration::from_micros(200);
/// A look that loses more than this is a sign of theft, and so is waking late by as much.
const SIGN: Duration = Duration::from_millis(2);
/// While this many in a row have had no sign, the thread watches at only one look in so many. That takes 0.6% of a core, and not 5%.
const CALM_LOOKS: usize = 8;

/// The mean share of a core that was taken lately, which a thread keeps up to date for as long as this exists.
pub(crate) struct Theft(Arc<Mutex<f64>>);

impl Theft {
    pub fn watch(cores: usize) -> Self {
        let share = Arc::new(Mutex::new(0.0));
        let (shown, mut looks) = (Arc::downgrade(&share), Looks::default());
        let watch = move || {
            let mut due = Instant::now();
            loop {
                // After a long pause, the looks that were missed are not made up.
                due = (due + INTERVAL).max(Instant::now());
                thread::sleep(due.saturating_duration_since(Instant::now()));
                looks.add(due.elapsed(), || look(due + LOOK, cores as u32));
                let Some(shown) = shown.upgrade() else { return };
                *shown.lock() = looks.share();
            }
        };
        if let Err(error) = thread::Builder::new().name("theft".into()).spawn(watch) {
            tracing::warn!(%error, "this node can't tell whether it is short of cores");
        }
        Self(share)
    }

    pub fn share(&self) -> f64 {
        *self.0.lock()
    }
}

/// How much of the look that ends at `end` went to others than this process.
fn look(end: Instant, cores: u32) -> Duration {
    let own_others = || usage::process_cpu_time().saturating_sub(usage::thread_cpu_time());
    let (before, began) = (own_others(), Instant::now());
    let ran = time_run(end, Instant::now);
    // What did not fit on the other cores was done on this one. A node's own work would follow it anywhere, so it is no theft.
    let own = own_others().saturating_sub(before).saturating_sub(began.elapsed() * (cores - 1));
    LOOK.saturating_sub(ran + own)
}

/// Reads the clock until `end`, and adds up the time between readings that follow closely.
fn time_run(end: Instant, mut now: impl FnMut() -> Instant) -> Duration {
    let (mut last, mut ran) = (now(), Duration::ZERO);
    while last < end {
        let next = now();
        if next - last < JUMP {
            ran += next - last;
        }
        last = next;
    }
    ran
}

/// What the last looks lost, newest first.
#[derive(Default)]
struct Looks {
    lost: VecDeque<Duration>,
    made: usize,
}

impl Looks {
    /// The thread has woken so `late`, and `watch` spends the rest of the look.
    fn add(&mut self, late: Duration, watch: impl FnOnce() -> Duration) {
        self.made += 1;
        let has_sign = late > SIGN || self.lost.iter().take(CALM_LOOKS).any(|lost| *lost > SIGN);
        let lost = if has_sign || self.made.is_multiple_of(CALM_LOOKS) { watch() } else { late };
        self.lost.truncate(LOOKS as usize - 1);
        self.lost.push_front(lost);
    }

    fn share(&self) -> f64 {
        self.lost.iter().sum::<Duration>().div_duration_f64(LOOK * LOOKS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Makes looks on a core that is away for the end of every `period`. Returns the share and how many were watched.
    /// If a waking thread `goes_first`, each look begins a period.
    fn measure(period: Duration, away: Duration, goes_first: bool, count: u32) -> (f64, u32) {
        let (origin, mut looks, mut watched) = (Instant::now(), Looks::default(), 0);
        for due in (1..=count).map(|number| origin + INTERVAL * number) {
            let when_running = |time: Instant| {
                let since = time - if goes_first { due } else { origin };
                let into = Duration::from_nanos((since.as_nanos() % period.as_nanos()) as u64);
                if into < period - away { time } else { time + (period - into) }
            };
            let mut time = when_running(due);
            looks.add(time - due, || {
                watched += 1;
                let clock = || {
                    time = when_running(time + MS / 50);
                    time
                };
                LOOK.saturating_sub(time_run(due + LOOK, clock))
            });
        }
        (looks.share(), watched)
    }

    #[test]
    fn half_a_core_is_seen_to_be_taken_however_it_is_sliced() {
        for (period_ms, goes_first) in [(1, false), (6, false), (6, true), (24, false), (100, false)] {
            let (share, _) = measure(period_ms * MS, period_ms * MS / 2, goes_first, LOOKS + 8);
            assert!((0.4..0.6).contains(&share), "{share} with slices of {period_ms} ms");
        }
    }

    #[test]
    fn a_core_that_nobody_takes_is_seldom_watched() {
        let (share, watched) = measure(MS, Duration::ZERO, false, LOOKS);
        assert!(share < 0.01 && watched == 8, "{share}, {watched}");
    }
}
