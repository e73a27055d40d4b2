//! Refuses searches past capacity, so that the rest stay fast, and bounds the extra calls that hedges make.
//!
//! The share of searches let in is what it has lately been, scaled up or down as their queue is shorter or longer than
//! it should be. So under any overload the queue settles at one length, and the shards never run dry. Scaling matters:
//! if an empty queue let everything in, a large overload would fill it many times over before that was reported.
//!
//! That length is a trade. A search that is refused is lost, so a rush or a merge may make a long queue. But a queue
//! that lasts only makes every search late, so it is cut once searches have been refused for a while.
//!
//! Each caller has such a share of its own, which goes by its own wait. Shards serve callers fairly, so only one that
//! wants more than its share of their time has a long wait, and only it is refused, through whichever gateways it comes.
//!
//! Gateways [even out](super::evening) what they refuse for the shards. What one refuses for its own threads stays its own.
//!
//! A slow link or a slow search makes no queue, and sheds nothing.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tidemark_api::ApiError;
use tidemark_core::Stake;
use tidemark_wire::shedding::Refusals;
use tokio::time::Instant;

use crate::error::overloaded;

/// Leaves most searches time for all else within 200 ms.
const LONGEST_QUEUE: Duration = Duration::from_millis(90);
/// Under a lasting overload. It is still enough to keep every replica busy.
const STANDING_QUEUE: Duration = Duration::from_millis(35);
/// Refuses every search, a little before the shards would refuse work themselves. Its distance from the length wanted sets
/// how sharply the share answers. An overloaded gateway hears of its searches late, and a sharp answer would swing.
const FULL_QUEUE: Duration = Duration::from_millis(145);
/// About how many waves make up "lately", and "a while".
const REMEMBERED_WAVES: f64 = 32.0;
const LASTING_WAVES: f64 = 256.0;
/// A gateway with no requests makes few waves. So this much of its idle time counts as one.
const IDLE_WAVE: Duration = Duration::from_millis(2);
/// An overload is lasting once this share of searches has been refused for a while.
const LASTING_SHARE: f64 = 0.1;
/// What scaling starts from after a long stall, so that searches are all let in again within a second or so.
const LEAST_SHARE: f64 = 0.05;
/// So much more is let in for a caller that hardly waits while others do. It has had less than its share, and scaling alone
/// would take seconds to mend that.
const REGAINED_SHARE: f64 = 0.2;
/// About how many waves a shard's word on a caller's wait counts for.
const HEARD_WAVES: f64 = 8.0;
/// A queue that is shorter than this says little of whose it would be if it grew.
const TELLING_QUEUE: Duration = Duration::from_millis(20);
/// What a refusal costs the gateway, in searches.
const REFUSAL_COST: f64 = 0.25;
/// A caller that has sent nothing for this many waves is forgotten. That is longer than `Retry-After`.
const FORGOTTEN_WAVES: u32 = 1024;

/// A caller that has been refused less than this share for a while is not worth a call to another gateway.
const SLIGHT_SHARE: f64 = 0.001;
/// Bounds that call. Those who send most come first.
const MOST_EVENED: usize = 256;

/// How long searches wait.
#[derive(Clone, Copy, Default)]
pub struct Waits {
    /// At the shards, behind all the others.
    pub shards: Duration,
    /// There too, for a caller's first.
    pub least: Duration,
    /// For this gateway's own threads.
    pub gateway: Duration,
}

impl Waits {
    pub fn longest(self) -> Duration {
        self.shards.max(self.gateway)
    }
}

#[derive(Default)]
pub struct Shedding(Mutex<State>);

#[derive(Default)]
struct State {
    waits: Waits,
    accounts: BTreeMap<Stake, Account>,
    /// What a caller without an account starts from.
    newcomer: Account,
    /// The shares that searches have been charged since the last refusal. Each refusal falls on a search in
    /// proportion to its charge, so even callers that send one search each lose their part.
    charged: f64,
    is_refusing: bool,
    last_wave: Option<Instant>,
}

/// The share of a caller's searches to refuse for the sake of one queue, and its two moving means.
#[derive(Clone, Default)]
struct Throttle {
    share: f64,
    lately: f64,
    for_a_while: f64,
}

impl Throttle {
    /// `whole` is the wait behind all callers.
    fn pass_wave(&mut self, wait: Duration, whole: Duration) {
        let regained = if wait < STANDING_QUEUE / 2 && whole > STANDING_QUEUE { REGAINED_SHARE } else { 0.0 };
        let cut = (LONGEST_QUEUE - STANDING_QUEUE).mul_f64((self.for_a_while / LASTING_SHARE).min(1.0));
        let scale = FULL_QUEUE.saturating_sub(wait).div_duration_f64(FULL_QUEUE - (LONGEST_QUEUE - cut));
        let let_in = (1.0 - self.lately).max(LEAST_SHARE) * scale + regained;
        self.share = 1.0 - let_in.min(1.0);
        self.lately += (self.share - self.lately) / REMEMBERED_WAVES;
        self.for_a_while += (self.share - self.for_a_while) / LASTING_WAVES;
    }
}

#[derive(Clone, Default)]
struct Account {
    /// Only this one is evened with other gateways.
    for_shards: Throttle,
    for_gateway: Throttle,
    /// Fading sums of the seconds that shards have said the caller would wait, and of their whole queues at those times.
    own_waits: f64,
    whole_waits: f64,
    /// A fading sum of what its searches have cost this gateway.
    cost: f64,
    /// A count of its searches, which fades by the clock, since gateways make waves at different paces.
    offered: f64,
    silent_waves: u32,
}

impl Account {
    /// `usual_cost` is that of the caller of a typical search, and `weight` this one's [`Stake::share`].
    fn pass_wave(&mut self, waits: Waits, weight: f64, usual_cost: f64, idle: Duration) {
        let of_shards = self.own_waits / self.whole_waits.max(TELLING_QUEUE.as_secs_f64());
        let at_shards = waits.least.max(waits.shards.mul_f64(of_shards.min(1.0)));
        // The gateway's threads serve all callers alike, so their queue is laid to those that cost it most.
        let of_gateway = ((self.cost + 1.0) / weight / usual_cost.max(f64::EPSILON)).powi(3);
        let at_gateway = waits.gateway.mul_f64(of_gateway.min(1.0));
        // One report of a long queue must not count as many.
        let is_short = at_shards.max(at_gateway) < STANDING_QUEUE;
        let missed = if is_short { idle.div_duration_f64(IDLE_WAVE) as u32 } else { 0 };
        for _ in 0..=missed {
            self.for_shards.pass_wave(at_shards, waits.shards);
            self.for_gateway.pass_wave(at_gateway, waits.gateway);
            self.own_waits -= self.own_waits / HEARD_WAVES;
            self.whole_waits -= self.whole_waits / HEARD_WAVES;
            self.cost -= self.cost / REMEMBERED_WAVES;
            self.silent_waves = self.silent_waves.saturating_add(1);
        }
    }

    /// The share of the caller's searches to refuse.
    fn share(&self) -> f64 {
        1.0 - (1.0 - self.for_shards.share) * (1.0 - self.for_gateway.share)
    }

    fn refusals(&self, stake: Stake) -> Refusals {
        let Throttle { lately, for_a_while, .. } = self.for_shards;
        Refusals {
            stake,
            offered: self.offered as f32,
            lately: lately as f32,
            for_a_while: for_a_while as f32,
        }
    }

    /// The mean is over searches, so the two gateways together let in as many as before.
    fn even_with(&mut self, theirs: &Refusals) {
        let weight = f64::from(theirs.offered) / (f64::from(theirs.offered) + self.offered);
        let shares = [weight, theirs.lately.into(), theirs.for_a_while.into()];
        if shares.iter().all(|share| (0.0..=1.0).contains(share)) {
            let Throttle { lately, for_a_while, .. } = &mut self.for_shards;
            *lately += (f64::from(theirs.lately) - *lately) * weight;
            *for_a_while += (f64::from(theirs.for_a_while) - *for_a_while) * weight;
        }
    }
}

/// Leave to make one search.
pub struct Admitted;

impl Shedding {
    /// Once for each wave. `idle` is how much later than its pace it began, for lack of requests.
    pub fn set_waits(&self, waits: Waits, idle: Duration) {
        let State { accounts, newcomer, waits: latest, is_refusing, last_wave, .. } = &mut *self.0.lock();
        *latest = waits;
        let now = Instant::now();
        let fading = (-(now - last_wave.replace(now).unwrap_or(now)).as_secs_f64()).exp();
        accounts.retain(|_, account| account.silent_waves < FORGOTTEN_WAVES);
        let weight = |stake: &Stake| f64::from(stake.share.get());
        let squares: f64 = accounts.iter().map(|(stake, account)| account.cost.powi(2) / weight(stake)).sum();
        let usual_cost = squares / accounts.values().map(|account| account.cost).sum::<f64>().max(1.0);
        let all = accounts.iter_mut().map(|(stake, account)| (weight(stake), account));
        for (weight, account) in all.chain([(1.0, newcomer)]) {
            account.pass_wave(waits, weight, usual_cost, idle);
            account.offered *= fading;
        }
        *is_refusing = accounts
            .values()
            .any(|it| it.for_shards.for_a_while + it.for_gateway.for_a_while > LASTING_SHARE / 2.0);
    }

    /// Those of the callers that are being refused for the shards' sake.
    pub fn refusals(&self) -> Vec<Refusals> {
        let State { accounts, .. } = &*self.0.lock();
        let refused = accounts.iter().filter(|(_, account)| account.for_shards.for_a_while > SLIGHT_SHARE);
        let mut refusals = Vec::from_iter(refused.map(|(stake, account)| account.refusals(*stake)));
        refusals.sort_by(|a, b| b.offered.total_cmp(&a.offered));
        refusals.truncate(MOST_EVENED);
        refusals
    }

    /// Takes the mean of this gateway's refusals and another's. Returns its own as they were.
    ///
    /// A gateway that meets no queue takes no part. The other may be cut off from the replicas that have room.
    pub fn even_with(&self, theirs: &[Refusals]) -> Vec<Refusals> {
        let State { accounts, waits, .. } = &mut *self.0.lock();
        if waits.shards < TELLING_QUEUE {
            return Vec::new();
        }
        Vec::from_iter(theirs.iter().filter_map(|theirs| {
            let account = accounts.get_mut(&theirs.stake)?;
            let own = account.refusals(theirs.stake);
            account.even_with(theirs);
            Some(own)
        }))
    }

    /// Takes in how long some callers would wait at a shard whose whole queue is `whole`.
    pub fn hear(&self, waits: &[(Stake, Duration)], whole: Duration) {
        for (stake, wait) in waits {
            if let Some(account) = self.0.lock().accounts.get_mut(stake) {
                account.own_waits += wait.min(&whole).as_secs_f64();
                account.whole_waits += whole.as_secs_f64();
            }
        }
    }

    pub fn queue_wait(&self) -> Duration {
        self.0.lock().waits.longest()
    }

    /// Whether some caller's overload has lasted.
    pub fn is_refusing(&self) -> bool {
        self.0.lock().is_refusing
    }

    pub fn admit(&self, stake: Stake) -> Result<Admitted, ApiError> {
        let State { accounts, newcomer, charged, .. } = &mut *self.0.lock();
        let account = accounts.entry(stake).or_insert_with(|| newcomer.clone());
        account.silent_waves = 0;
        account.offered += 1.0;
        *charged += account.share();
        if *charged < 1.0 {
            account.cost += 1.0;
            return Ok(Admitted);
        }
        *charged -= 1.0;
        account.cost += REFUSAL_COST;
        Err(overloaded(
            "there are more searches than can be answered in time, and this key has had its share",
        ))
    }
}

/// Bounds the extra calls caused by slowness, which under overload would only add to it. Calls that
/// replace those to a silent, lagging or dead replica are free, as are those that one has refused.
#[derive(Default)]
pub struct HedgeBudget {
    /// In calls: each ordinary one pays back one.
    spent: AtomicI64,
}

impl HedgeBudget {
    /// One hedge for this many calls, in the long run.
    const PRICE: i64 = 100;
    /// Covers the calls that a busy gateway sends to a replica before noticing that it is slow.
    const BURST: i64 = 256 * Self::PRICE;

    pub fn earn(&self, calls: usize) {
        if self.spent.load(Relaxed) > 0 {
            self.spent.fetch_sub(calls as i64, Relaxed);
        }
    }

    pub fn spend(&self) -> bool {
        let pay = |spent| (spent < Self::BURST).then_some(spent + Self::PRICE);
        self.spent.fetch_update(Relaxed, Relaxed, pay).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const ONLY: Stake = Stake::CLUSTER;

    /// Reports a queue that is all one caller's.
    fn report_own(shedding: &Shedding, wait: Duration, idle: Duration) {
        shedding.hear(&[(ONLY, wait)], wait);
        shedding.set_waits(Waits { shards: wait, ..Waits::default() }, idle);
    }

    /// Offers searches to shards that finish four a millisecond, and whose queue is known 100 ms late. Returns the
    /// last second's refusals, answers and longest wait in milliseconds.
    fn serve(offered_per_ms: impl Fn(u64) -> u64) -> (u64, u64, u64) {
        let (shedding, mut queued, mut reports) = (Shedding::default(), 0, VecDeque::from([0; 100]));
        let mut outcome = (0, 0, 0);
        for tick in 0..6000 {
            if tick == 5000 {
                outcome = (0, 0, 0);
            }
            reports.push_back(queued / 4);
            let report = Duration::from_millis(reports.pop_front().unwrap());
            if tick % 10 == 0 {
                report_own(&shedding, report, Duration::ZERO);
            }
            let admitted = (0..offered_per_ms(tick)).filter(|_| shedding.admit(ONLY).is_ok()).count() as u64;
            let answered = (queued + admitted).min(4);
            queued = queued + admitted - answered;
            outcome = (
                outcome.0 + offered_per_ms(tick) - admitted,
                outcome.1 + answered,
                outcome.2.max(queued / 4),
            );
        }
        outcome
    }

    #[test]
    fn overload_is_shed_and_the_rest_stay_fast() {
        for offered in [5, 8, 12, 24] {
            let (_, answered, longest) = serve(|_| offered);
            assert!(
                answered == 4000 && longest < 60,
                "{offered}: {answered} answered, after up to {longest} ms"
            );
        }
    }

    #[test]
    fn an_idle_gateway_stops_refusing_within_a_second() {
        let (shedding, mut waves) = (Shedding::default(), 0);
        shedding.admit(ONLY).unwrap();
        (0..500).for_each(|_| report_own(&shedding, FULL_QUEUE, Duration::ZERO));
        while (0..100).any(|_| shedding.admit(ONLY).is_err()) {
            report_own(&shedding, Duration::ZERO, Duration::from_millis(35));
            waves += 1;
        }
        assert!(waves <= 25, "it took {waves} waves of 40 ms");
    }

    /// The gateway's own threads get through 40 searches a wave. Returns each caller's answers in the last 100 waves.
    fn serve_at_the_gateway(offers: impl Fn(u64) -> Vec<(Stake, u64)>) -> BTreeMap<u64, u64> {
        let (shedding, mut queued, mut answers) = (Shedding::default(), 0u64, BTreeMap::new());
        for wave in 0..1000 {
            let gateway = Duration::from_millis(queued / 4);
            assert!(wave < 900 || gateway < LONGEST_QUEUE, "{gateway:?}");
            shedding.set_waits(Waits { gateway, ..Waits::default() }, Duration::ZERO);
            for (stake, offered) in offers(wave) {
                let admitted = (0..offered).filter(|_| shedding.admit(stake).is_ok()).count() as u64;
                *answers.entry(stake.caller).or_default() += if wave >= 900 { admitted } else { 0 };
                queued += admitted;
            }
            queued = queued.saturating_sub(40);
        }
        answers
    }

    #[test]
    fn a_gateway_that_is_itself_overloaded_refuses_the_caller_that_costs_it_most() {
        let (usual, flood) = (Stake { caller: 1, ..ONLY }, Stake { caller: 2, ..ONLY });
        let answers =
            serve_at_the_gateway(|wave| vec![(usual, 19), (flood, if wave > 300 { 80 } else { 0 })]);
        assert!(answers[&1] == 1900 && answers[&2] > 2000, "{answers:?}");
        let weighty = Stake { share: 4.try_into().unwrap(), ..usual };
        assert_eq!(serve_at_the_gateway(|_| vec![(weighty, 30), (flood, 80)])[&1], 3000);
    }

    #[test]
    fn an_overload_by_callers_that_send_one_search_each_is_shed() {
        let answers = serve_at_the_gateway(|wave| {
            Vec::from_iter((0..60).map(|it| (Stake { caller: (wave * 60 + it) % 9000, ..ONLY }, 1)))
        });
        assert!(answers.values().sum::<u64>().abs_diff(4000) < 100);
    }

    #[test]
    fn what_a_gateway_refuses_for_its_own_threads_is_not_passed_on() {
        let shedding = Shedding::default();
        shedding.admit(ONLY).unwrap();
        (0..500).for_each(|_| {
            shedding.set_waits(Waits { gateway: FULL_QUEUE, ..Waits::default() }, Duration::ZERO)
        });
        assert!(shedding.admit(ONLY).is_err() && shedding.refusals().is_empty());
    }

    #[test]
    fn a_short_rush_refuses_nothing() {
        assert_eq!(serve(|tick| if (5100..5180).contains(&tick) { 8 } else { 3 }).0, 0);
    }

    #[test]
    fn refusals_end_within_a_second_of_the_overload() {
        assert_eq!(serve(|tick| if tick < 4000 { 12 } else { 3 }).0, 0);
        let after_half_a_second = serve(|tick| if tick < 4500 { 12 } else { 3 }).0;
        assert!(after_half_a_second < 300, "{after_half_a_second} of 3,000 were refused");
    }
}
