//! Decides which job has a core next. It has no threads and reads no clock.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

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
/// One in so many of the parked jobs' turns goes to the oldest, so that the longest job ends too. It is few, since
/// a client that gets a slow answer sends another at once.
const TURNS_PER_OLDEST: u64 = 20;
/// Every second turn goes to the oldest parked job that is younger than this, and can still meet the latency goal.
/// Otherwise a dear ordinary search would starve among many that are slightly cheaper.
const IN_TIME: Duration = Duration::from_millis(150);
/// A look-up goes ahead of the searches that came up to this long before it. So a search of three rounds waits
/// in the queue once, and still a flood of look-ups can't starve the searches.
const HEAD_START: Duration = Duration::from_millis(100);
/// A turn this long is waiting for the disk or a lock, or never asks whether to stop. Its core counts as free.
const STALL: Duration = LONGEST_TURN.saturating_mul(2);
/// Waking a thread costs some tens of microseconds, so a further one must save the queue this much waiting.
const WORTH_A_THREAD: Duration = Duration::from_micros(500);
/// About how many of the latest jobs make up the expected length of a first turn.
const REMEMBERED_TURNS: u32 = 128;

/// Which part of a search a job is. It says nothing of the job's cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A round before or after the search itself, such as reading statistics or fetching hits.
    Lookup,
    Search,
}

/// A job's right to a core, with what the job has had before.
#[derive(Clone, Copy, Debug)]
pub(super) struct Turn {
    /// Counts up in the order in which jobs start.
    pub job: u64,
    kind: Kind,
    arrived: Instant,
    pub served: Duration,
    pub began: Instant,
    /// Since the job arrived, or its last turn ended.
    pub waited: Duration,
}

impl Turn {
    /// Only the CPU time that the job has `used` counts. On a small machine, threads that outrank searches often take
    /// the core for longer than a turn, and a cheap job would then be parked among the slow ones.
    pub fn is_over(&self, length: Duration, now: Instant, used: impl FnOnce() -> Duration) -> bool {
        let elapsed = now - self.began;
        elapsed >= length && (elapsed >= STALL || used() >= length)
    }
}

pub(super) enum Next<New, Parked> {
    Start(New),
    Resume(Parked),
}

/// The jobs of one kind that have not started, in order of arrival.
struct Line<New> {
    jobs: VecDeque<(Instant, New)>,
    mean_turn: Duration,
}

impl<New> Line<New> {
    fn work(&self) -> Duration {
        self.mean_turn * self.jobs.len() as u32
    }

    fn first_arrival(&self) -> Option<Instant> {
        self.jobs.front().map(|(arrived, _)| *arrived)
    }
}

pub(super) struct Queue<New, Parked> {
    pub cores: usize,
    pub turn: Duration,
    /// By [`Kind`].
    lines: [Line<New>; 2],
    /// Each with its last turn, whose `began` is when it was parked.
    parked: Vec<(Turn, Parked)>,
    running: Vec<Turn>,
    started: u64,
    parked_turns: u64,
    /// The seconds of a core that parked jobs may have ahead of new ones.
    parked_credit: f64,
    /// The length of all the turns that have ended.
    pub busy: Duration,
}

impl<New, Parked> Queue<New, Parked> {
    pub fn new(cores: usize) -> Self {
        let lines = [(); 2].map(|()| Line { jobs: VecDeque::new(), mean_turn: WORTH_A_THREAD });
        let (parked, running) = (Vec::new(), Vec::new());
        Self {
            cores,
            turn: (TURN_PER_CORE * cores as u32).clamp(SHORTEST_TURN, LONGEST_TURN),
            lines,
            parked,
            running,
            started: 0,
            parked_turns: 0,
            parked_credit: 0.0,
            busy: Duration::ZERO,
        }
    }

    pub fn push(&mut self, kind: Kind, job: New, now: Instant) {
        self.lines[kind as usize].jobs.push_back((now, job));
    }

    pub fn parked(&self) -> usize {
        self.parked.len()
    }

    pub fn waiting(&self) -> usize {
        self.parked.len() + self.lines.iter().map(|line| line.jobs.len()).sum::<usize>()
    }

    /// The time that parked jobs have for each second of the new ones', while both wait.
    ///
    /// A few slow searches are hardly held up, and sixteen clients that send them without pause have a fifth of the
    /// cores, and what the others leave. But under an overload the parked jobs pile up, and soon take over. Few more
    /// are then started, and the wait shows it, so that new work is refused and work that has begun is not wasted.
    fn parked_weight(&self) -> f64 {
        (self.parked.len() as f64 / EVEN_WITH_NEW).powi(3).max(LEAST_PARKED_WEIGHT)
    }

    /// How long new jobs take to get through this much work.
    fn time_for(&self, work: Duration) -> Duration {
        let for_parked = if self.parked.is_empty() { 0.0 } else { self.parked_weight() };
        work.mul_f64((1.0 + for_parked) / self.cores as f64)
    }

    /// What one more search adds to the wait. It is longer on a slow or crowded machine.
    pub fn wait_per_search(&self) -> Duration {
        self.time_for(self.lines[Kind::Search as usize].mean_turn)
    }

    /// How long a new job would wait for its first turn. The work ahead of it shows a burst at once, and the age
    /// of the first in line shows cores that have stopped.
    pub fn wait(&self, kind: Kind, now: Instant) -> Duration {
        let ahead = &self.lines[..=kind as usize];
        let oldest = ahead.iter().filter_map(Line::first_arrival).min().unwrap_or(now);
        self.time_for(ahead.iter().map(Line::work).sum()).max(now - oldest)
    }

    /// Whether the waiting jobs are more than the threads that are awake will soon have done.
    pub fn wants_a_thread(&self) -> bool {
        let work: Duration = self.lines.iter().map(Line::work).sum();
        !self.parked.is_empty() || work >= WORTH_A_THREAD * self.running.len() as u32
    }

    fn cores_in_use(&self, now: Instant) -> usize {
        self.running.iter().filter(|turn| now - turn.began < STALL).count()
    }

    /// Whether a core would be left over if every job had one.
    pub fn has_idle_core(&self) -> bool {
        self.running.len() + self.waiting() < self.cores
    }

    /// Begins the next turn, if a core is free and a job waits.
    pub fn next(&mut self, now: Instant) -> Option<(Turn, Next<New, Parked>)> {
        if self.cores_in_use(now) >= self.cores || self.running.len() >= 2 * self.cores {
            return None;
        }
        let kind = match self.lines.each_ref().map(Line::first_arrival) {
            [None, None] => return self.next_parked(now),
            _ if self.parked_credit > 0.0 && !self.parked.is_empty() => {
                self.parked_credit -= self.turn.as_secs_f64();
                return self.next_parked(now);
            }
            [Some(lookup), Some(search)] if lookup > search + HEAD_START => Kind::Search,
            [Some(_), _] => Kind::Lookup,
            [None, Some(_)] => Kind::Search,
        };
        let (arrived, job) = self.lines[kind as usize].jobs.pop_front()?;
        self.started += 1;
        let turn = Turn {
            job: self.started,
            kind,
            arrived,
            served: Duration::ZERO,
            began: now,
            waited: now - arrived,
        };
        self.running.push(turn);
        Some((turn, Next::Start(job)))
    }

    fn next_parked(&mut self, now: Instant) -> Option<(Turn, Next<New, Parked>)> {
        let number = self.parked_turns + 1;
        // The least served goes first. Within a factor of two it is the older, so that equals end one by one.
        let rank = |turn: &Turn| {
            let goes_by_age =
                number.is_multiple_of(TURNS_PER_OLDEST) || number % 2 == 1 && now - turn.arrived < IN_TIME;
            ((!goes_by_age).then(|| turn.served.as_micros().checked_ilog2()), turn.job)
        };
        let place = (0..self.parked.len()).min_by_key(|&place| rank(&self.parked[place].0))?;
        self.parked_turns = number;
        Some(self.resume(place, now))
    }

    fn resume(&mut self, place: usize, now: Instant) -> (Turn, Next<New, Parked>) {
        let (last, job) = self.parked.swap_remove(place);
        let turn = Turn { began: now, waited: now - last.began, ..last };
        self.running.push(turn);
        (turn, Next::Resume(job))
    }

    /// Ends a turn. A job that has more to do is parked under the given handle.
    pub fn end(&mut self, turn: Turn, parked: Option<Parked>, now: Instant) {
        self.running.retain(|running| running.job != turn.job);
        let length = now - turn.began;
        self.busy += length;
        if turn.served.is_zero() {
            let mean = &mut self.lines[turn.kind as usize].mean_turn;
            *mean = (*mean * (REMEMBERED_TURNS - 1) + length.min(self.turn)) / REMEMBERED_TURNS;
            // The bound keeps credit that went unused from being spent in one stretch.
            let earned = length.min(STALL).as_secs_f64() * self.parked_weight();
            self.parked_credit = self.parked_credit.min(self.turn.as_secs_f64() * self.cores as f64) + earned;
        }
        self.parked
            .extend(parked.map(|job| (Turn { served: turn.served + length, began: now, ..turn }, job)));
    }

    /// Whether no job is getting anywhere. They may all be waiting for a lock that a parked job holds.
    pub fn is_stalled(&self, now: Instant) -> bool {
        self.cores_in_use(now) == 0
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
            self.queue.push(kind, (name, MS * millis), self.now);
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
        assert!(machine.queue.wait(Kind::Search, machine.now) > IN_TIME && machine.queue.parked() < 50);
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
        assert_eq!(machine.queue.wait(Kind::Search, machine.now), Duration::ZERO);
        (0..50).for_each(|_| machine.add(Kind::Search, 's', 2));
        let wait = |kind, later| machine.queue.wait(kind, machine.now + later).as_millis();
        assert_eq!(
            [wait(Kind::Search, MS), wait(Kind::Lookup, MS), wait(Kind::Search, 300 * MS)],
            [99, 0, 300]
        );
    }

    #[test]
    fn a_stalled_turn_frees_its_core_once() {
        let mut machine = Machine::new();
        (0..3).for_each(|_| machine.add(Kind::Search, 's', 1));
        let starts = [0, 1, 21, 500].map(|millis| machine.queue.next(machine.now + MS * millis).is_some());
        assert_eq!(starts, [true, false, true, false]);
    }
}
