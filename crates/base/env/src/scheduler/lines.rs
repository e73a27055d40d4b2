//! The jobs that have not started, in lines for each caller. The caller that has had the least time for its share goes first.
//!
//! So a caller that uses less than its share hardly waits, whatever the others send, and a long line is its owner's alone.
//! No rate is estimated, and it makes no difference through which gateways the jobs came.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use tidemark_core::Stake;

/// A look-up goes ahead of its caller's searches that came up to this long before it, and of other callers' for as long. So
/// a search of three rounds waits in the queue once, and still a flood of look-ups can't starve the searches.
const HEAD_START: Duration = Duration::from_millis(100);
/// A caller that has used less than the others may have all the cores for this long. It covers the jobs of a few waves.
const MOST_CREDIT: Duration = Duration::from_millis(25);
/// One that has used no more of that than a search's first round takes does not lose its place to later callers.
const FIRST_ROUND: Duration = Duration::from_millis(2);
/// One that has used more makes up for this much at most, so a long search on an idle node is not held against it.
const MOST_DEBT: Duration = Duration::from_millis(100);
/// About how many of the latest jobs make up the expected length of a first turn.
const REMEMBERED_TURNS: u32 = 128;
/// Past this many callers, half are forgotten, which forgives them at most [`MOST_DEBT`].
const MOST_REMEMBERED: usize = 4096;

/// Which part of a search a job is. It says nothing of the job's cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// A round before or after the search itself, such as reading statistics or fetching hits.
    Lookup,
    Search,
}

const KINDS: [Kind; 2] = [Kind::Lookup, Kind::Search];

/// One caller's waiting jobs, of which there is at least one.
struct Waiting<Job> {
    /// The seconds that the caller has had, for each of its shares.
    had: f64,
    /// By [`Kind`], in order of arrival.
    lines: [VecDeque<(Instant, Job)>; 2],
}

impl<Job> Waiting<Job> {
    fn first_arrival(&self, kind: Kind) -> Option<Instant> {
        self.lines[kind as usize].front().map(|(arrived, _)| *arrived)
    }

    fn next(&self) -> Option<(Kind, Instant)> {
        match KINDS.map(|kind| self.first_arrival(kind)) {
            [Some(lookup), Some(search)] if lookup > search + HEAD_START => Some((Kind::Search, search)),
            [Some(lookup), _] => Some((Kind::Lookup, lookup)),
            [None, search] => Some((Kind::Search, search?)),
        }
    }
}

pub(super) struct Lines<Job> {
    cores: usize,
    waiting: BTreeMap<Stake, Waiting<Job>>,
    /// What the callers with no waiting job have had.
    resting: BTreeMap<Stake, f64>,
    /// It rises with the time that is served, and is at least what any caller had had when its search started.
    level: f64,
    /// These two are by [`Kind`].
    lengths: [usize; 2],
    mean_turns: [Duration; 2],
}

fn share(stake: Stake) -> f64 {
    stake.share.get().into()
}

impl<Job> Lines<Job> {
    pub fn new(cores: usize, expected_turn: Duration) -> Self {
        let (waiting, resting) = Default::default();
        Self { cores, waiting, resting, level: 0.0, lengths: [0; 2], mean_turns: [expected_turn; 2] }
    }

    pub fn len(&self) -> usize {
        self.lengths.iter().sum()
    }

    pub fn mean_turn(&self, kind: Kind) -> Duration {
        self.mean_turns[kind as usize]
    }

    /// The expected length of all the first turns.
    pub fn work(&self) -> Duration {
        KINDS.iter().map(|&kind| self.mean_turn(kind) * self.lengths[kind as usize] as u32).sum()
    }

    pub fn first_arrival(&self) -> Option<Instant> {
        self.waiting
            .values()
            .flat_map(|waiting| KINDS.map(|kind| waiting.first_arrival(kind)))
            .flatten()
            .min()
    }

    /// What having all the cores for this long adds to a caller's `had`.
    fn all_cores_for(&self, time: Duration, stake: Stake) -> f64 {
        time.as_secs_f64() * self.cores as f64 / share(stake)
    }

    /// What a caller has had if it has all its credit.
    fn least(&self, stake: Stake) -> f64 {
        self.level - self.all_cores_for(MOST_CREDIT, stake)
    }

    fn had(&self, stake: Stake) -> f64 {
        let least = self.least(stake);
        let rested = || self.resting.get(&stake).map_or(least, |had| had.max(least));
        self.waiting.get(&stake).map_or_else(rested, |waiting| waiting.had)
    }

    /// The lowest goes first. Callers that have nearly all their credit rank alike, and so go in order of arrival.
    fn rank(&self, stake: Stake, had: f64, kind: Kind) -> f64 {
        let had = had.max(self.level - self.all_cores_for(MOST_CREDIT - FIRST_ROUND, stake));
        if kind == Kind::Lookup { had - self.all_cores_for(HEAD_START, stake) } else { had }
    }

    pub fn push(&mut self, stake: Stake, kind: Kind, job: Job, now: Instant) {
        let had = self.had(stake);
        let waiting = self.waiting.entry(stake).or_insert_with(|| Waiting { had, lines: Default::default() });
        waiting.lines[kind as usize].push_back((now, job));
        self.lengths[kind as usize] += 1;
    }

    /// Whether one caller has had about as much as another, or less.
    pub fn is_no_further(&self, stake: Stake, than: Stake) -> bool {
        stake == than || self.had(stake) <= self.had(than) + self.all_cores_for(MOST_CREDIT, stake)
    }

    /// Whose job is next.
    pub fn first(&self) -> Option<Stake> {
        let firsts = self.waiting.iter().filter_map(|(&stake, waiting)| {
            let (kind, arrived) = waiting.next()?;
            Some((self.rank(stake, waiting.had, kind), arrived, stake))
        });
        Some(firsts.min_by(|a, b| a.0.total_cmp(&b.0).then(a.1.cmp(&b.1)))?.2)
    }

    pub fn next_kind(&self, stake: Stake) -> Option<Kind> {
        Some(self.waiting.get(&stake)?.next()?.0)
    }

    /// A caller's next job, with the time of its arrival.
    pub fn pop(&mut self, stake: Stake) -> Option<(Kind, Instant, Job)> {
        let (kind, _) = self.waiting.get(&stake)?.next()?;
        self.level = self.level.max(self.rank(stake, self.had(stake), kind));
        let waiting = self.waiting.get_mut(&stake)?;
        let (arrived, job) = waiting.lines[kind as usize].pop_front()?;
        self.lengths[kind as usize] -= 1;
        if waiting.next().is_none() {
            self.resting.insert(stake, waiting.had);
            self.waiting.remove(&stake);
            self.forget_the_lightest();
        }
        Some((kind, arrived, job))
    }

    fn forget_the_lightest(&mut self) {
        if self.resting.len() > MOST_REMEMBERED {
            let mut resting = Vec::from_iter(std::mem::take(&mut self.resting));
            resting.select_nth_unstable_by(MOST_REMEMBERED / 2, |a, b| b.1.total_cmp(&a.1));
            self.resting.extend(resting.drain(..MOST_REMEMBERED / 2));
        }
    }

    /// Counts a turn, the first or a later one, against its caller. `begun` has the callers of the other jobs that have started.
    ///
    /// The level rises too. Otherwise a stream of rested callers would all enter below one that has been charged for its first
    /// round, and that one would never be served. It rises by only half the turn's part for each share, so that callers that
    /// never rest still use up their credit.
    pub fn charge(&mut self, stake: Stake, length: Duration, begun: impl Iterator<Item = Stake>) {
        // Look-ups have that much in hand, and a flood of them must use it up.
        let most = self.level + self.all_cores_for(HEAD_START + MOST_DEBT, stake);
        let had = most.min(self.had(stake).max(self.least(stake)) + length.as_secs_f64() / share(stake));
        let others = begun.filter(|it| !self.waiting.contains_key(it)).chain(self.waiting.keys().copied());
        let shares = share(stake) + others.filter(|&it| it != stake).map(share).sum::<f64>();
        self.level += length.as_secs_f64() / shares / 2.0;
        match self.waiting.get_mut(&stake) {
            Some(waiting) => waiting.had = had,
            None => _ = self.resting.insert(stake, had),
        }
    }

    pub fn note_first_turn(&mut self, kind: Kind, length: Duration) {
        let mean = &mut self.mean_turns[kind as usize];
        *mean = (*mean * (REMEMBERED_TURNS - 1) + length) / REMEMBERED_TURNS;
    }

    /// The expected length of the first turns that would come before a new job's, and when the oldest of its caller's
    /// own among them arrived.
    pub fn ahead_of(&self, stake: Stake, kind: Kind) -> (Duration, Option<Instant>) {
        let work = |of: &Waiting<Job>, kind| self.mean_turn(kind) * of.lines[kind as usize].len() as u32;
        let own_lines = || {
            let kinds = &KINDS[..=kind as usize];
            self.waiting.get(&stake).into_iter().flat_map(|own| kinds.iter().map(move |&kind| (own, kind)))
        };
        let own: Duration = own_lines().map(|(own, kind)| work(own, kind)).sum();
        let rank = self.rank(stake, self.had(stake) + own.as_secs_f64() / share(stake), kind);
        let others =
            self.waiting.iter().filter(|(other, _)| **other != stake).flat_map(|(&other, waiting)| {
                KINDS.map(|kind| {
                    let lead = (rank - self.rank(other, waiting.had, kind)) * share(other);
                    let due = Duration::try_from_secs_f64(lead).map(|lead| lead + self.mean_turn(kind));
                    due.unwrap_or_default().min(work(waiting, kind))
                })
            });
        (own + others.sum::<Duration>(), own_lines().filter_map(|(own, kind)| own.first_arrival(kind)).min())
    }
}
