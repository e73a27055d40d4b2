//! Decides which job has a core next. It has no threads and reads no clock.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

/// How long a job keeps its core while others wait. Nine searches in ten need less, and a search that waits out
/// one turn in each of its three rounds has lost little.
pub(super) const TURN: Duration = Duration::from_millis(4);
/// A search that ends this long after it was queued still meets the latency goal of 200 ms.
const IN_TIME: Duration = Duration::from_millis(150);
/// Taking the least served first starves a long job among many slightly shorter ones. So while jobs are parked,
/// these shares of the cores' time go to the oldest of them that is within an age.
///
/// The first lets even the longest job end. It is small, since a client that gets a slow answer at once sends
/// another. The second rescues the dearest ordinary searches. See `journal/one-queue.md` for the alternatives.
const RESERVES: [(f64, Duration); 2] = [(0.05, Duration::MAX), (0.5, IN_TIME)];
/// A look-up goes ahead of the searches that came up to this long before it. So a search of three rounds waits
/// in the queue once, and still a flood of look-ups can't starve the searches.
const HEAD_START: Duration = Duration::from_millis(100);
/// A turn this long is waiting for the disk or a lock, or never asks whether to stop. Its core counts as free.
const STALL: Duration = Duration::from_millis(20);
/// Waking a thread costs some tens of microseconds, so a further one must save the queue this much waiting.
const WORTH_A_THREAD: Duration = Duration::from_micros(500);
/// About how many of the latest jobs make up the expected length of a first turn.
const REMEMBERED_TURNS: u32 = 32;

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
    job: u64,
    kind: Kind,
    arrived: Instant,
    served: Duration,
    pub began: Instant,
    /// Which of the [`RESERVES`] gave it.
    reserve: Option<usize>,
}

pub(super) enum Next<New, Parked> {
    /// With the time that it waited.
    Start(New, Duration),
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
    cores: usize,
    /// By [`Kind`].
    lines: [Line<New>; 2],
    /// Each with its last turn.
    parked: Vec<(Turn, Parked)>,
    running: Vec<Turn>,
    started: u64,
    /// The seconds of a core that each of the [`RESERVES`] has to give.
    due: [f64; RESERVES.len()],
    /// The length of all the turns that have ended.
    pub busy: Duration,
}

impl<New, Parked> Queue<New, Parked> {
    pub fn new(cores: usize) -> Self {
        let lines = [(); 2].map(|()| Line { jobs: VecDeque::new(), mean_turn: WORTH_A_THREAD });
        let (parked, running) = (Vec::new(), Vec::new());
        Self { cores, lines, parked, running, started: 0, due: Default::default(), busy: Duration::ZERO }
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

    /// How long a new job would wait for its first turn. The work ahead of it shows a burst at once, and the age
    /// of the first in line shows cores that have stopped.
    pub fn wait(&self, kind: Kind, now: Instant) -> Duration {
        let ahead = &self.lines[..=kind as usize];
        let oldest = ahead.iter().filter_map(Line::first_arrival).min().unwrap_or(now);
        (ahead.iter().map(Line::work).sum::<Duration>() / self.cores as u32).max(now - oldest)
    }

    /// Whether the waiting jobs are more than the threads that are awake will soon have done.
    pub fn wants_a_thread(&self) -> bool {
        let work: Duration = self.lines.iter().map(Line::work).sum();
        !self.parked.is_empty() || work >= WORTH_A_THREAD * self.running.len() as u32
    }

    fn cores_in_use(&self, now: Instant) -> usize {
        self.running.iter().filter(|turn| now - turn.began < STALL).count()
    }

    /// Begins the next turn, if a core is free and a job waits.
    pub fn next(&mut self, now: Instant) -> Option<(Turn, Next<New, Parked>)> {
        if self.cores_in_use(now) >= self.cores || self.running.len() >= 2 * self.cores {
            return None;
        }
        for (reserve, (_, age)) in RESERVES.into_iter().enumerate() {
            if self.due[reserve] > 0.0
                && let Some(oldest) = self.first_parked(|turn| (now - turn.arrived < age).then_some(turn.job))
            {
                self.due[reserve] -= TURN.as_secs_f64();
                return Some(self.resume(oldest, Some(reserve), now));
            }
        }
        let kind = match self.lines.each_ref().map(Line::first_arrival) {
            [Some(lookup), Some(search)] if lookup > search + HEAD_START => Kind::Search,
            [Some(_), _] => Kind::Lookup,
            [None, Some(_)] => Kind::Search,
            [None, None] => {
                // Within a factor of two the older goes first, so that equals end one by one and seldom switch.
                let least_served =
                    self.first_parked(|turn| Some((turn.served.as_millis().checked_ilog2(), turn.job)))?;
                return Some(self.resume(least_served, None, now));
            }
        };
        let (arrived, job) = self.lines[kind as usize].jobs.pop_front()?;
        self.started += 1;
        let turn =
            Turn { job: self.started, kind, arrived, served: Duration::ZERO, began: now, reserve: None };
        self.running.push(turn);
        Some((turn, Next::Start(job, now - arrived)))
    }

    /// The place of the parked job with the least rank, of those that have one.
    fn first_parked<K: Ord>(&self, rank: impl Fn(&Turn) -> Option<K>) -> Option<usize> {
        let ranked =
            self.parked.iter().enumerate().filter_map(|(place, (turn, _))| Some((rank(turn)?, place)));
        ranked.min().map(|(_, place)| place)
    }

    fn resume(&mut self, place: usize, reserve: Option<usize>, now: Instant) -> (Turn, Next<New, Parked>) {
        let (last, job) = self.parked.swap_remove(place);
        let turn = Turn { began: now, reserve, ..last };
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
            *mean = (*mean * (REMEMBERED_TURNS - 1) + length.min(TURN)) / REMEMBERED_TURNS;
        }
        if let Some(reserve) = turn.reserve {
            self.due[reserve] += TURN.as_secs_f64() - length.as_secs_f64();
        }
        if turn.reserve.is_some() || !self.parked.is_empty() {
            // The bound keeps a reserve that went unused from being paid out in one stretch.
            let most = TURN.as_secs_f64() * self.cores as f64;
            for (due, (share, _)) in self.due.iter_mut().zip(RESERVES) {
                *due = (*due + share * length.as_secs_f64()).min(most);
            }
        }
        self.parked.extend(parked.map(|job| (Turn { served: turn.served + length, ..turn }, job)));
    }

    /// Whether no job is getting anywhere. They may all be waiting for a lock that a parked job holds.
    pub fn is_stalled(&self, now: Instant) -> bool {
        self.cores_in_use(now) == 0
    }

    /// Gives a turn to the job that was parked after `last`, free core or not. Nothing, if it has one already.
    pub fn force(&mut self, last: Turn, now: Instant) -> Option<Turn> {
        let place = self.parked.iter().position(|(turn, _)| turn.job == last.job)?;
        Some(self.resume(place, None, now).0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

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
                let (turn, Next::Start((name, needed), _) | Next::Resume((name, needed))) =
                    self.queue.next(self.now)?;
                self.now += needed.min(TURN);
                self.queue.end(turn, (needed > TURN).then(|| (name, needed - TURN)), self.now);
                Some(name)
            };
            std::iter::from_fn(turn).take(turns).collect()
        }
    }

    #[test]
    fn the_least_served_job_goes_first_and_look_ups_before_searches() {
        let mut machine = Machine::new();
        machine.add(Kind::Search, 'L', 1000);
        assert_eq!(machine.run(50), "L".repeat(50));
        machine.queue.due = Default::default();
        machine.add(Kind::Search, 's', 1);
        machine.add(Kind::Search, 'm', 10);
        machine.add(Kind::Lookup, 'f', 1);
        // The long job's first turn is from its reserve.
        assert_eq!(machine.run(8), "fLsmmmLL");
    }

    #[test]
    fn the_oldest_job_has_its_share_under_any_load() {
        for other_millis in [1, 4, 12] {
            let mut machine = Machine::new();
            machine.add(Kind::Search, 'L', 100_000);
            machine.run(50);
            (0..2000).for_each(|_| machine.add(Kind::Search, 's', other_millis));
            let began = machine.now;
            let turns = machine.run(1000).matches('L').count();
            let share = (TURN * turns as u32).div_duration_f64(machine.now - began);
            assert!((0.045..0.055).contains(&share), "{share}");
        }
    }

    #[test]
    fn a_dear_search_ends_in_time_among_clients_that_send_cheaper_ones_without_pause() {
        let mut machine = Machine::new();
        machine.add(Kind::Search, 'D', 40);
        let (began, mut turns) = (machine.now, 0);
        while turns < 10 {
            (machine.queue.waiting()..16).for_each(|_| machine.add(Kind::Search, 's', 8));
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
        (0..350).for_each(|_| machine.add(Kind::Search, 's', 2));
        machine.run(350);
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
