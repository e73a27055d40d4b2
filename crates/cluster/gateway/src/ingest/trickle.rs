//! Slows dense puts while too many rows lack a good cell.
//!
//! Training and moving take as long as the shards' cores need, which may be a minute. Refusing every put for that long would
//! stop the fresh filings along with the load that caused it. So puts go on at a rate that the trainer outpaces.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_api::{ApiError, ErrorCode};
use tidemark_log::Submission;
use tokio::time::{Instant, sleep, timeout};

use crate::fanout::Waves;

/// For each partition: about 15,000 rows a second of 64 dimensions. One core files several times as many.
const BYTES_A_SECOND: f64 = 2e6;
/// After this long the rate falls in proportion to the time, so that even a starved trainer gains on the load.
const FULL_RATE_FOR: Duration = Duration::from_secs(10);
/// No batch holds up the next for longer, however large it is.
const LONGEST_GAP: Duration = Duration::from_secs(2);
/// A batch that has had no turn by then is refused, well before its client would give up on it.
const PATIENCE: Duration = Duration::from_secs(4);
/// The same for one with deletes, which its client then sends alone.
const PATIENCE_WITH_DELETES: Duration = Duration::from_millis(250);
/// A steady writer's batches take less. They do not wait behind a load's, but count against the rate.
const SMALL: Duration = Duration::from_millis(50);
const POLL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Trickle {
    line: tokio::sync::Mutex<()>,
    spell: Mutex<Option<Spell>>,
}

/// A stretch of time in which puts are slowed.
#[derive(Clone, Copy)]
struct Spell {
    began: Instant,
    /// When the batches that have gone will have been paid for.
    paid_at: Instant,
}

impl Trickle {
    /// Waits for a dense batch's turn, for as long as puts are slowed.
    pub async fn admit(&self, batch: &Submission, waves: &Waves, gateways: usize) -> Result<(), ApiError> {
        let is_on = || waves.latest().survey.awaits_cells();
        if batch.puts.is_empty() || !is_on() {
            return Ok(());
        }
        let rate = BYTES_A_SECOND * f64::from(waves.latest().survey.partitions()) / gateways.max(1) as f64;
        let bytes: usize = batch.puts.iter().map(|put| put.content.len()).sum();
        let patience = if batch.deletes.is_empty() { PATIENCE } else { PATIENCE_WITH_DELETES };
        if self.pass(Duration::from_secs_f64(bytes as f64 / rate), patience, is_on).await {
            return Ok(());
        }
        let message = "vectors have come faster than the dense index files them in cells, and more would make \
             searches slow. Nothing was saved. Send the batch again shortly, and its deletes alone at once";
        Err(ApiError::new(ErrorCode::IndexLagging, message))
    }

    /// `price` is how long the batch takes at the full rate. False, if it had no turn in time.
    async fn pass(&self, price: Duration, patience: Duration, is_on: impl Fn() -> bool) -> bool {
        let turn = async {
            let (_place, credit) = match price < SMALL {
                true => (None, 2 * LONGEST_GAP),
                false => (Some(self.line.lock().await), POLL),
            };
            while is_on() && !self.pays(price, credit) {
                sleep(POLL).await;
            }
        };
        timeout(patience, turn).await.is_ok()
    }

    /// Counts a batch against the rate, unless the earlier ones are further ahead of that than `credit`.
    fn pays(&self, price: Duration, credit: Duration) -> bool {
        let (mut spell, now) = (self.spell.lock(), Instant::now());
        let latest = spell.filter(|it| now < it.paid_at + PATIENCE);
        let Spell { began, paid_at } = latest.unwrap_or(Spell { began: now, paid_at: now });
        let start = paid_at.max(now);
        let may_go = start < now + credit;
        if may_go {
            let price = price.mul_f64((now - began).div_duration_f64(FULL_RATE_FOR).max(1.0));
            *spell = Some(Spell { began, paid_at: start + price.min(LONGEST_GAP) });
        }
        may_go
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const MINUTE: Duration = Duration::from_secs(60);

    /// Sends batches one after another for `span`, with a pause after each. Returns the time that those which went were
    /// worth, and the longest wait for one.
    async fn write(
        trickle: &Trickle,
        span: Duration,
        price: Duration,
        pause: Duration,
    ) -> (Duration, Duration) {
        let (end, mut sent, mut longest) = (Instant::now() + span, Duration::ZERO, Duration::ZERO);
        while Instant::now() < end {
            let began = Instant::now();
            while !trickle.pass(price, PATIENCE, || Instant::now() < end).await {}
            (sent, longest) = (sent + price, longest.max(began.elapsed()));
            sleep(pause).await;
        }
        (sent, longest)
    }

    /// Loaders write beside a steady writer that wants a fifth of the full rate, and must never wait. Returns the time that
    /// all their batches were worth, and the loaders' longest wait.
    async fn load(loaders: usize, span: Duration) -> (Duration, Duration) {
        let trickle = Trickle::default();
        let load = join_all((0..loaders).map(|_| write(&trickle, span, 100 * MS, MS)));
        let (load, steady) = tokio::join!(load, write(&trickle, span, 20 * MS, 100 * MS));
        assert!(steady.1.is_zero(), "{steady:?}");
        (load.iter().chain([&steady]).map(|it| it.0).sum(), load.iter().map(|it| it.1).max().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn a_load_goes_on_at_the_full_rate_at_first_and_steady_writers_pass_it() {
        let (sent, longest) = load(24, FULL_RATE_FOR).await;
        // Each loader's last batch goes at the end.
        assert!(sent.abs_diff(FULL_RATE_FOR + 2400 * MS) < 200 * MS, "{sent:?}");
        assert!(longest < PATIENCE, "{longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_load_then_goes_on_at_a_falling_rate_and_steady_writers_pass_it() {
        // Ten seconds at the full rate and 10 ln 6 at the falling one, with the batches that go at the end.
        let (sent, _) = load(24, MINUTE).await;
        assert!((30..32).contains(&sent.as_secs()), "{sent:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_loader_is_refused_only_once_the_rate_leaves_it_no_turn_in_time() {
        // After 30 s a batch costs 300 ms, and the steady writer takes three fifths of the time. So five have turns in 3.75 s.
        let (_, longest) = load(5, 30_000 * MS).await;
        assert!(longest < PATIENCE, "{longest:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn the_largest_batches_go_every_two_seconds_and_small_ones_cannot_outrun_the_rate() {
        assert!(write(&Trickle::default(), MINUTE, MINUTE, Duration::ZERO).await.1 <= LONGEST_GAP);
        let trickle = Trickle::default();
        let small = join_all((0..100).map(|_| write(&trickle, MINUTE, 5 * MS, MS))).await;
        // The rate's 28 s, their credit of four, and the last hundred.
        assert_eq!(small.iter().map(|it| it.0).sum::<Duration>().as_secs(), 32);
    }
}
