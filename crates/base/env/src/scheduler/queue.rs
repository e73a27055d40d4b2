//! Decides which job has a core next. It has no threads and reads no clock.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tidemark_core::Stake;

use super::{
    batch::LONGEST_WAIT,
    lines::{Kind, Lines},
    upkeep,
};
use crate::lanes::LaneLoad;

/// How long a job keeps its core while others wait, for each core of the node. So sixteen slow searches that arrive
/// together hold up the next for 20 ms.
const TURN_PER_CORE: Duration = Duration::from_micros(1250);
/// Handing a core over loses the job's caches, which a shorter turn would not repay.
const SHORTEST_TURN: Duration = Duration::from_millis(3);
/// Nearly all searches need less.
const LONGEST_TURN: Duration = Duration::from_millis(10);
/// While both wait, parked jobs have at least this much time for each second of the new ones': a fifth of the cores.
const LEAST_PARKED_WEIGHT: f64 = 0.25;
/// While both wait, this many parked jobs have as much time as the new ones. See [`Queue::parked_weight`].
const EVEN_WITH_NEW: f64 = 32.0;
/// So many parked jobs are more than clients that wait for their answers usually make. They show an overload of dear searches.
const SWAMPING: usize = 32;
/// A caller's next search then does not start beside this many parked ones of its own, or half as many as there are cores.
const FEWEST_PARKED: usize = 4;
/// Shedding hides the overload from then on. So after a while that limit rises, by one in each step, until it is gone.
const SWAMPED_FOR: Duration = Duration::from_secs(10);
const RISING_STEP: Duration = Duration::from_millis(100);
/// If this many are parked by then, the overload goes on.
const STILL_SWAMPING: usize = 24;
/// And those end in order. One that has had this long may never end, so it no longer counts, and goes last.
const SERVED_IN_ORDER: Duration = Duration::from_millis(500);
/// About how many of the latest first turns make up the mean of what follows one.
const REMEMBERED_JOBS: f64 = 64.0;
/// One in so many of the parked jobs' turns goes to the oldest, so that the longest job ends too. It is few, since
/// a client that gets a slow answer sends another at once.
const TURNS_PER_OLDEST: u64 = 20;
/// Every second turn goes to the oldest parked job that is younger than this, and can still meet the latency goal.
/// Otherwise a dear ordinary search would starve among many that are slightly cheaper.
const IN_TIME: Duration = Duration::from_millis(150);
/// A turn this long is waiting for the disk or a lock, or never asks whether to stop. Its core counts as free.
const STALL: Duration = LONGEST_TURN.saturating_mul(2);
/// Waking a thread costs some tens of microseconds, so a further one must save the queue this much waiting.
const WORTH_A_THREAD: Duration = Duration::from_micros(500);
/// A search that waits this long for its turn shows that the cores are short. A batch that arrives at once waits
/// less, and gateways shed searches only from several times as long.
const CROWDED_WAIT: Duration = Duration::from_millis(15);
/// The cores count as short for this long afterwards, since a queue that has just emptied will soon fill again.
const CROWDED_FOR: Duration = Duration::from_secs(1);
/// The most of the cores that upkeep takes from searches that queue.
const MOST_FOR_UPKEEP: f64 = 0.5;
/// Stands for a caller that has sent nothing yet.
const NEWCOMER: Stake = Stake { caller: u64::MAX, ..Stake::CLUSTER };

/// A job's right to a core, with what the job has had before.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Turn {
    /// Counts up in the order in which jobs start.
    pub job: u64,
    stake: Stake,
    kind: Kind,
    arrived: Instant,
    pub served: Duration,
    pub began: Instant,
    /// Since the job arrived, or its last turn ended.
    waited: Duration,
}

impl Turn {
    /// Only the CPU time that the job has `used` counts. On a small machine, threads that outrank searches often take
    /// the core for longer than a turn, and a cheap job would then be parked among the slow ones.
    pub fn is_over(&self, length: Duration, now: Instant, used: impl FnOnce() -> Duration) -> bool {
        let elapsed = now - self.began;
        elapsed >= length && (elapsed >= STALL || used() >= length)
    }
}

pub(crate) enum Next<New, Parked> {
    Start(New),
    Resume(Parked),
}

pub(crate) struct Queue<New, Parked> {
    cores: usize,
    pub turn: Duration,
    lines: Lines<New>,
    /// Each with its last turn, whose `began` is when it was parked.
    parked: Vec<(Turn, Parked)>,
    running: Vec<Turn>,
    started: u64,
    parked_turns: u64,
    /// The seconds of a core that parked jobs may have ahead of any new ones, and beyond that, ahead of the new ones
    /// of callers that have had as much as theirs.
    parked_credits: [f64; 2],
    /// When [`SWAMPING`] jobs were last parked.
    swamped_at: Option<Instant>,
    /// Fading sums of the jobs that were parked, and of the seconds of their later turns.
    later: (f64, f64),
    /// The length of all the turns that have ended.
    busy: Duration,
    /// When a turn last began after more than [`CROWDED_WAIT`].
    crowded_at: Option<Instant>,
    /// When each of upkeep's turns ends, the soonest first.
    loans: VecDeque<Instant>,
    /// When its turns so far will be within its part of the cores.
    loans_paid_at: Option<Instant>,
}

impl<New, Parked> Queue<New, Parked> {
    pub fn new(cores: usize) -> Self {
        let lines = Lines::new(cores, WORTH_A_THREAD);
        let (parked, running) = (Vec::new(), Vec::new());
        Self {
            cores,
            turn: (TURN_PER_CORE * cores as u32).clamp(SHORTEST_TURN, LONGEST_TURN),
            lines,
            parked,
            running,
            started: 0,
            parked_turns: 0,
            parked_credits: [0.0; 2],
            swamped_at: None,
            later: (0.0, 0.0),
            busy: Duration::ZERO,
            crowded_at: None,
            loans: VecDeque::new(),
            loans_paid_at: None,
        }
    }

    pub fn push(&mut self, stake: Stake, kind: Kind, job: New, now: Instant) {
        self.lines.push(stake, kind, job, now);
    }

    pub fn parked(&self) -> usize {
        self.parked.len()
    }

    pub fn waiting(&self) -> usize {
        self.parked.len() + self.lines.len()
    }

    /// The time that parked jobs have for each second of the new ones', while both wait.
    ///
    /// A few slow searches are hardly held up, and sixteen clients that send them without pause have a fifth of the
    /// cores, and what the others leave. But under an overload the parked jobs pile up, and soon take over. Few more
    /// are then started, and the wait shows it, so that new work is refused and work that has begun is not wasted.
    ///
    /// They take over only from callers that have had as much as their own, so dear searches hold up no other key's.
    fn parked_weight(&self, against: Option<Stake>) -> f64 {
        (self.parked_for(against).count() as f64 / EVEN_WITH_NEW).powi(3).max(LEAST_PARKED_WEIGHT)
    }

    /// The places of the parked jobs, or of those whose callers have had no more than this one.
    fn parked_for(&self, stake: Option<Stake>) -> impl Iterator<Item = usize> {
        let counts = move |&place: &usize| {
            stake.is_none_or(|it| self.lines.is_no_further(self.parked[place].0.stake, it))
        };
        (0..self.parked.len()).filter(counts)
    }

    /// How many jobs a caller may have parked, under an overload of dear searches. A pile of those would share the cores
    /// until most had run out of time, with their work half done.
    fn most_parked(&self, now: Instant) -> Option<usize> {
        let risen =
            (now - self.swamped_at?).saturating_sub(SWAMPED_FOR).div_duration_f64(RISING_STEP) as usize;
        (risen < SWAMPING).then(|| FEWEST_PARKED.max(self.cores / 2) + risen)
    }

    /// How many of a caller's parked jobs, or of anybody's, must end before its next search starts.
    fn parked_ahead(&self, stake: Option<Stake>, now: Instant) -> usize {
        let Some(most) = self.most_parked(now) else { return 0 };
        let counts = |turn: &Turn| turn.served < SERVED_IN_ORDER && stake.is_none_or(|it| it == turn.stake);
        (self.parked.iter().filter(|(turn, _)| counts(turn)).count() + 1).saturating_sub(most)
    }

    /// How long it takes until this much work in first turns is done, and a further job may start.
    fn wait_for(&self, work: Duration, stake: Option<Stake>, now: Instant) -> Duration {
        let ahead = self.parked_ahead(stake, now);
        if ahead == 0 {
            return self.time_for(work, stake);
        }
        let ((parked, seconds), first_turn) = (self.later, self.lines.mean_turn(Kind::Search));
        let to_come = work.div_duration_f64(first_turn) / REMEMBERED_JOBS + ahead as f64 / parked.max(1.0);
        let of_parked = Duration::from_secs_f64(seconds * to_come) / self.cores as u32;
        // Gateways work out a caller's wait as a part of the whole, so that must not leap to many times what sheds them all.
        (work / self.cores as u32 + of_parked).min(LONGEST_WAIT + self.turn)
    }

    /// How long new jobs take to get through this much work.
    fn time_for(&self, work: Duration, stake: Option<Stake>) -> Duration {
        let for_parked = if self.parked.is_empty() { 0.0 } else { self.parked_weight(stake) };
        work.mul_f64((1.0 + for_parked) / self.cores as f64)
    }

    /// How long a new search would wait for its first turn, behind all the others. The work ahead of it shows a burst
    /// at once, and the age of the first in line shows cores that have stopped.
    fn wait(&self, now: Instant) -> Duration {
        self.wait_for(self.lines.work(), None, now).max(now - self.lines.first_arrival().unwrap_or(now))
    }

    /// The same for one caller's job, which goes ahead of those of callers that have had more.
    pub fn wait_of(&self, stake: Stake, kind: Kind, now: Instant) -> Duration {
        let (work, oldest) = self.lines.ahead_of(stake, kind);
        // A look-up adds little to the pile, so it does not wait for that to shrink.
        let wait = match kind {
            Kind::Lookup => self.time_for(work, Some(stake)),
            Kind::Search => self.wait_for(work, Some(stake), now),
        };
        wait.max(now - oldest.unwrap_or(now))
    }

    pub fn load(&self, now: Instant) -> LaneLoad {
        LaneLoad {
            threads: self.cores,
            queued: self.waiting(),
            wait: self.wait(now),
            least_wait: self.wait_of(NEWCOMER, Kind::Search, now),
            // It is longer on a slow or crowded machine.
            wait_per_job: self.time_for(self.lines.mean_turn(Kind::Search), None),
            is_crowded: self.crowded_at.is_some_and(|at| now - at < CROWDED_FOR),
            busy: self.busy,
        }
    }

    /// Whether the waiting jobs are more than the threads that are awake will soon have done.
    pub fn wants_a_thread(&self) -> bool {
        !self.parked.is_empty() || self.lines.work() >= WORTH_A_THREAD * self.running.len() as u32
    }

    fn cores_in_use(&self, now: Instant) -> usize {
        self.running.iter().filter(|turn| now - turn.began < STALL).count()
    }

    /// Whether a core would be left over if every job had one.
    pub fn has_idle_core(&self) -> bool {
        self.running.len() + self.waiting() < self.cores
    }

    /// Leaves the next core that falls free to upkeep, for one of its turns. False, if that has had its part of the cores.
    pub fn lend_core(&mut self, now: Instant) -> bool {
        let start = self.loans_paid_at.map_or(now, |it| it.max(now));
        let may_lend = start < now + upkeep::TURN;
        if may_lend {
            self.loans_paid_at = Some(start + upkeep::TURN.div_f64(MOST_FOR_UPKEEP * self.cores as f64));
            self.loans.push_back(now + upkeep::TURN);
        }
        may_lend
    }

    pub fn has_lapsed_loan(&self, now: Instant) -> bool {
        self.loans.front().is_some_and(|&end| end <= now)
    }

    /// Begins the next turn, if a core is free and a job waits.
    pub fn next(&mut self, now: Instant) -> Option<(Turn, Next<New, Parked>)> {
        while self.loans.pop_front_if(|end| *end <= now).is_some() {}
        if self.cores_in_use(now) + self.loans.len() >= self.cores || self.running.len() >= 2 * self.cores {
            return None;
        }
        let Some(stake) = self.lines.first() else { return self.next_parked(None, now) };
        if self.lines.next_kind(stake) == Some(Kind::Search) && self.parked_ahead(Some(stake), now) > 0 {
            return self.next_parked(Some(stake), now);
        }
        for (credit, of) in [None, Some(stake)].into_iter().enumerate() {
            if self.parked_credits[credit] > 0.0 && self.parked_for(of).next().is_some() {
                self.parked_credits[credit] -= self.turn.as_secs_f64();
                return self.next_parked(of, now);
            }
        }
        let (kind, arrived, job) = self.lines.pop(stake)?;
        self.started += 1;
        let turn = Turn {
            job: self.started,
            stake,
            kind,
            arrived,
            served: Duration::ZERO,
            began: now,
            waited: now - arrived,
        };
        self.begin(turn);
        Some((turn, Next::Start(job)))
    }

    fn begin(&mut self, turn: Turn) {
        if turn.waited > CROWDED_WAIT {
            self.crowded_at = Some(turn.began);
        }
        self.running.push(turn);
    }

    fn next_parked(&mut self, of: Option<Stake>, now: Instant) -> Option<(Turn, Next<New, Parked>)> {
        let number = self.parked_turns + 1;
        // The least served goes first. Within a factor of two it is the older, so that equals end one by one.
        let is_swamped = self.most_parked(now).is_some();
        let rank = |turn: &Turn| {
            if number.is_multiple_of(TURNS_PER_OLDEST) {
                return (None, turn.job);
            }
            // A caller that has several parked is the overload's cause, and none of its jobs will be in time.
            let is_in_order = is_swamped
                && turn.served < SERVED_IN_ORDER
                && self.parked.iter().filter(|(other, _)| other.stake == turn.stake).nth(2).is_some();
            let is_rescued = !is_in_order && number % 2 == 1 && now - turn.arrived < IN_TIME;
            let served = if is_in_order { self.turn * 4 } else { turn.served };
            ((!is_rescued).then(|| served.as_micros().checked_ilog2()), turn.job)
        };
        let place = self.parked_for(of).min_by_key(|&place| rank(&self.parked[place].0))?;
        self.parked_turns = number;
        Some(self.resume(place, now))
    }

    fn resume(&mut self, place: usize, now: Instant) -> (Turn, Next<New, Parked>) {
        let (last, job) = self.parked.swap_remove(place);
        let turn = Turn { began: now, waited: now - last.began, ..last };
        self.begin(turn);
        (turn, Next::Resume(job))
    }

    /// Ends a turn. A job that has more to do is parked under the given handle.
    pub fn end(&mut self, turn: Turn, parked: Option<Parked>, now: Instant) {
        self.running.retain(|running| running.job != turn.job);
        let length = now - turn.began;
        self.busy += length;
        let begun = self.running.iter().chain(self.parked.iter().map(|(turn, _)| turn));
        self.lines.charge(turn.stake, length, begun.map(|turn| turn.stake));
        if turn.served.is_zero() {
            // Time that another program took from the turn counts too: the next job has waited for it.
            self.lines.note_first_turn(turn.kind, length.min(STALL));
            let weights = [LEAST_PARKED_WEIGHT, self.parked_weight(Some(turn.stake)) - LEAST_PARKED_WEIGHT];
            for (credit, weight) in self.parked_credits.iter_mut().zip(weights).filter(|it| it.1 > 0.0) {
                // The bound keeps credit that went unused from being spent in one stretch.
                let kept = credit.min(self.turn.as_secs_f64() * self.cores as f64);
                *credit = kept + length.min(STALL).as_secs_f64() * weight;
            }
            if self.parked.is_empty() {
                self.parked_credits[1] = 0.0;
            }
            if turn.kind == Kind::Search {
                let kept = 1.0 - 1.0 / REMEMBERED_JOBS;
                self.later = (self.later.0 * kept + f64::from(parked.is_some()), self.later.1 * kept);
            }
            let swamping = if self.most_parked(now).is_some() { STILL_SWAMPING } else { SWAMPING };
            if parked.is_some() && self.parked.len() + 1 >= swamping.max(self.cores) {
                self.swamped_at = Some(now);
            }
        } else {
            self.later.1 += length.as_secs_f64();
        }
        self.parked
            .extend(parked.map(|job| (Turn { served: turn.served + length, began: now, ..turn }, job)));
    }

    /// Whether no job is getting anywhere. They may all be waiting for a lock that a parked job holds.
    pub fn is_stalled(&self, now: Instant) -> bool {
        self.cores_in_use(now) == 0 && self.loans.back().is_none_or(|&end| end <= now)
    }

    /// Gives a turn to the job that was parked after `last`, free core or not. Nothing, if it has one already.
    pub fn force(&mut self, last: Turn, now: Instant) -> Option<Turn> {
        let place = self.parked.iter().position(|(turn, _)| turn.job == last.job)?;
        Some(self.resume(place, now).0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const TURN: Duration = SHORTEST_TURN;

    /// One core, on which each job is its name and the time that it still needs.
    struct Machine {
        queue: Queue<(char, Duration), (char, Duration)>,
        now: Instant,
    }

    impl Machine {
        fn new() -> Self {
            Self { queue: Queue::new(1), now: Instant::now() }
        }

        fn add(&mut self, kind: Kind, name: char, millis: u32) {
            self.add_for(Stake::CLUSTER, kind, name, millis);
        }

        fn add_for(&mut self, stake: Stake, kind: Kind, name: char, millis: u32) {
            self.queue.push(stake, kind, (name, MS * millis), self.now);
        }

        /// The names of the jobs that have the next turns.
        fn run(&mut self, turns: usize) -> String {
            let turn = || {
                let (turn, Next::Start((name, needed)) | Next::Resume((name, needed))) =
                    self.queue.next(self.now)?;
                self.now += needed.min(TURN);
                self.queue.end(turn, (needed > TURN).then(|| (name, needed - TURN)), self.now);
                Some(name)
            };
            std::iter::from_fn(turn).take(turns).collect()
        }
    }

    #[test]
    fn a_job_that_lost_its_core_keeps_its_turn_unless_it_has_stalled() {
        let mut machine = Machine::new();
        machine.add(Kind::Search, 's', 1);
        let (turn, _) = machine.queue.next(machine.now).unwrap();
        let is_over = |elapsed, used| turn.is_over(TURN, machine.now + elapsed, || used);
        assert!(!is_over(MS, MS) && is_over(TURN, TURN));
        assert!(!is_over(TURN * 3, MS) && is_over(TURN * 3, TURN));
        assert!(is_over(STALL, MS));
    }

    #[test]
    fn the_least_served_job_goes_first_and_look_ups_before_searches() {
        let mut machine = Machine::new();
        machine.add(Kind::Search, 'L', 1000);
        assert_eq!(machine.run(50), "L".repeat(50));
        machine.add(Kind::Search, 's', 1);
        machine.add(Kind::Search, 'm', 8);
        machine.add(Kind::Lookup, 'f', 1);
        // The long job's first turn comes of its credit.
        assert_eq!(machine.run(8), "LfsmmmLL");
    }

    #[test]
    fn sixteen_endless_jobs_have_a_fifth_of_the_time_under_any_load() {
        for other_millis in [1, 3] {
            let mut machine = Machine::new();
            (0..16).for_each(|_| machine.add(Kind::Search, 'L', 100_000));
            machine.run(100);
            (0..2000).for_each(|_| machine.add(Kind::Search, 's', other_millis));
            let began = machine.now;
            let turns = machine.run(1000).matches('L').count();
            let share = (TURN * turns as u32).div_duration_f64(machine.now - began);
            assert!((0.19..0.21).contains(&share), "{share}");
        }
    }

    #[test]
    fn the_longest_job_ends_among_clients_that_send_shorter_ones_without_pause() {
        let mut machine = Machine::new();
        machine.add(Kind::Search, 'L', 300);
        let turns = (0..5000).filter(|_| {
            (machine.queue.waiting()..16).for_each(|_| machine.add(Kind::Search, 's', 12));
            machine.run(1) == "L"
        });
        assert_eq!(turns.count(), 100);
    }

    #[test]
    fn an_overload_of_long_jobs_shows_in_the_wait() {
        let mut machine = Machine::new();
        // Their first turns alone would fit.
        for _ in 0..1000 {
            machine.add(Kind::Search, 's', 9);
            machine.run(2);
        }
        assert!(machine.queue.wait(machine.now) > IN_TIME && machine.queue.parked() < 50);
    }

    #[test]
    fn an_overload_of_dear_jobs_parks_few_and_is_forgotten_when_it_has_passed() {
        let (mut machine, mut most_parked) = (Machine::new(), 0);
        for turn in 0..20_000 {
            if machine.queue.wait_of(Stake::CLUSTER, Kind::Search, machine.now) < 100 * MS {
                machine.add(Kind::Search, 'D', 60);
            }
            machine.run(1);
            most_parked = most_parked.max(if turn > 1000 { machine.queue.parked() } else { 0 });
        }
        assert_eq!(most_parked, STILL_SWAMPING);
        let add_for_sixteen_clients = |machine: &mut Machine| {
            (machine.queue.waiting()..16).for_each(|_| machine.add(Kind::Search, 'D', 60))
        };
        for _ in 0..5000 {
            add_for_sixteen_clients(&mut machine);
            machine.run(1);
        }
        assert!(machine.queue.wait(machine.now) < 10 * MS);
    }

    #[test]
    fn a_dear_search_ends_in_time_among_clients_that_send_cheaper_ones_without_pause() {
        let mut machine = Machine::new();
        machine.add(Kind::Search, 'D', 30);
        let (began, mut turns) = (machine.now, 0);
        while turns < 10 {
            (machine.queue.waiting()..16).for_each(|_| machine.add(Kind::Search, 's', 9));
            turns += machine.run(1).matches('D').count();
        }
        assert!(machine.now - began < IN_TIME);
    }

    #[test]
    fn a_flood_of_look_ups_delays_a_search_by_their_head_start_only() {
        let mut machine = Machine::new();
        machine.add(Kind::Search, 's', 1);
        let passed = (0..1000).take_while(|_| {
            machine.add(Kind::Lookup, 'f', 1);
            machine.run(1) == "f"
        });
        assert_eq!(passed.count(), 101);
    }

    #[test]
    fn the_wait_shows_a_burst_at_once_and_a_stall_as_it_lasts() {
        let mut machine = Machine::new();
        (0..1400).for_each(|_| machine.add(Kind::Search, 's', 2));
        machine.run(1400);
        assert_eq!(machine.queue.wait(machine.now), Duration::ZERO);
        (0..50).for_each(|_| machine.add(Kind::Search, 's', 2));
        let wait = |kind, later| machine.queue.wait_of(Stake::CLUSTER, kind, machine.now + later).as_millis();
        assert_eq!(
            [wait(Kind::Search, MS), wait(Kind::Lookup, MS), wait(Kind::Search, 300 * MS)],
            [99, 0, 300]
        );
    }

    fn stake(caller: u64, share: u16) -> Stake {
        Stake { caller, share: share.try_into().unwrap() }
    }

    #[test]
    fn callers_that_all_wait_have_time_by_their_shares_whatever_their_jobs_cost() {
        let mut machine = Machine::new();
        for (stake, kind, name, millis) in [
            (stake(1, 1), Kind::Search, 'a', 1),
            (stake(2, 1), Kind::Search, 'b', 3),
            (stake(3, 3), Kind::Search, 'c', 2),
            (stake(4, 1), Kind::Lookup, 'd', 1),
        ] {
            (0..5000).for_each(|_| machine.add_for(stake, kind, name, millis));
        }
        machine.run(300);
        let turns = machine.run(2300);
        let millis =
            [('a', 1), ('b', 3), ('c', 2), ('d', 1)].map(|(name, each)| turns.matches(name).count() * each);
        assert!(
            millis.iter().zip([600, 600, 1800, 600]).all(|(had, due)| had.abs_diff(due) < 10),
            "{millis:?}"
        );
    }

    #[test]
    fn a_long_line_is_its_callers_alone() {
        let (mut machine, flood, light) = (Machine::new(), stake(1, 1), stake(2, 1));
        (0..1500).for_each(|_| machine.add_for(flood, Kind::Search, 'f', 1));
        machine.run(1000);
        let wait = |machine: &Machine, stake| machine.queue.wait_of(stake, Kind::Search, machine.now);
        for _ in 0..10 {
            assert!(wait(&machine, flood) > 400 * MS && wait(&machine, light).is_zero());
            assert_eq!(machine.queue.load(machine.now).least_wait, Duration::ZERO);
            (0..4).for_each(|_| machine.add_for(light, Kind::Search, 'l', 1));
            assert_eq!(machine.run(9), "llllfffff");
        }
    }

    #[test]
    fn a_pile_of_parked_jobs_holds_up_only_its_callers_new_ones() {
        let (mut machine, dear, light) = (Machine::new(), stake(1, 1), stake(2, 1));
        (0..200).for_each(|_| machine.add_for(dear, Kind::Search, 'D', 100_000));
        for _ in 0..3000 {
            machine.add_for(light, Kind::Search, 'l', 1);
            assert!(machine.queue.wait_of(light, Kind::Search, machine.now) < 10 * MS);
            assert!(machine.run(3).contains('l'));
        }
        assert!((32..200).contains(&machine.queue.parked()), "{}", machine.queue.parked());
    }

    #[test]
    fn many_callers_with_one_job_each_go_in_order_and_all_see_the_wait() {
        let mut machine = Machine::new();
        for (caller, name) in (1..=26).rev().zip('a'..='z') {
            machine.add_for(stake(caller, 1), Kind::Search, name, 1);
            machine.now += Duration::from_micros(1);
        }
        let load = machine.queue.load(machine.now);
        assert_eq!((load.least_wait, machine.run(26)), (load.wait, String::from_iter('a'..='z')));
    }

    #[test]
    fn a_stream_of_rested_callers_starves_none_that_has_just_had_a_round() {
        let (mut machine, mut callers) = (Machine::new(), 2..);
        machine.add_for(stake(1, 1), Kind::Lookup, 'p', 1);
        machine.run(1);
        let mut add_rested = |machine: &mut Machine| {
            for caller in callers.by_ref().take(20_usize.saturating_sub(machine.queue.waiting())) {
                machine.add_for(stake(caller, 1), Kind::Search, 'r', 2);
            }
        };
        add_rested(&mut machine);
        machine.add_for(stake(1, 1), Kind::Search, 's', 2);
        let passed = (0..1000).take_while(|_| {
            add_rested(&mut machine);
            machine.run(1) == "r"
        });
        assert!(passed.count() <= 20);
    }

    #[test]
    fn time_that_nobody_wanted_is_soon_forgiven() {
        let (mut machine, early, late) = (Machine::new(), stake(1, 1), stake(2, 1));
        machine.add_for(early, Kind::Search, 'e', 9000);
        machine.run(3000);
        (0..1000).for_each(|_| machine.add_for(late, Kind::Search, 'l', 1));
        machine.add_for(early, Kind::Search, 'e', 1);
        assert!(machine.run(230).contains('e'));
    }

    #[test]
    fn upkeep_takes_half_of_the_cores_at_most() {
        for cores in [1, 2, 8] {
            let (mut queue, began, mut searched) = (Queue::<(), ()>::new(cores), Instant::now(), 0);
            for now in (0..1000).map(|millis| began + MS * millis) {
                while queue.lend_core(now) {}
                (0..cores).for_each(|_| queue.push(Stake::CLUSTER, Kind::Search, (), now));
                for (turn, _) in Vec::from_iter(std::iter::from_fn(|| queue.next(now))) {
                    queue.end(turn, None, now + MS);
                    searched += 1;
                }
            }
            assert!((470..520).contains(&(searched / cores)), "{searched} on {cores}");
        }
    }

    #[test]
    fn a_stalled_turn_frees_its_core_once() {
        let mut machine = Machine::new();
        (0..3).for_each(|_| machine.add(Kind::Search, 's', 1));
        let starts = [0, 1, 21, 500].map(|millis| machine.queue.next(machine.now + MS * millis).is_some());
        assert_eq!(starts, [true, false, true, false]);
    }
}
