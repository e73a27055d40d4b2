//! A run's timetable. Every process works out the same one from the options, the ledger and the start time.

use std::{
    num::NonZeroU64,
    ops::Range,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tidemark_core::{Index, Timestamp};
use tidemark_workload::{Block, CorpusShape, EVENTS_PER_BLOCK};

use crate::{
    ledger::{Burst, Ledger},
    options::Traffic,
};

/// Time since the start of the run.
pub type Seconds = f64;

pub const WINDOW_SECONDS: u32 = 10;
pub const SEARCH_GOAL_MS: f64 = 200.0;
pub const STALENESS_LIMIT_MS: u64 = 5000;
const BURST_SECONDS: Seconds = 15.0;
const SKEW_SECONDS: Seconds = 60.0;
const DUMP_SECONDS: Seconds = 50.0;
const LOSS_SECONDS: Seconds = 25.0;
const ZONE_LOSS_SECONDS: Seconds = 300.0;
const SLOW_MACHINE_SECONDS: Seconds = 60.0;
const FLOOD_FACTOR: u32 = 2;
const OVERLOAD_FACTOR: u32 = 3;
/// After an overload, the cluster has this long to be as it was before.
pub const OVERLOAD_RECOVERY_SECONDS: Seconds = 30.0;
pub const MASS_SEAL_INDEX: Index = Index::Keyword;
/// How far into the skew the mass seal comes.
const MASS_SEAL_AFTER: Seconds = 10.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub corpus: CorpusShape,
    /// This many of the corpus's last documents are left for a later load. An edit of one brings it sooner.
    #[serde(default)]
    pub unloaded: u64,
    pub traffic: Traffic,
    pub start: Timestamp,
    /// Earlier runs delivered all the blocks before this one.
    pub first_block: u64,
    pub earlier_bursts: Vec<Burst>,
    /// An earlier run sealed the load's near-duplicates.
    pub mass_sealed: bool,
}

impl Plan {
    pub fn new(ledger: &Ledger, traffic: Traffic, start: Timestamp) -> Result<Self> {
        let (first_block, earlier_bursts) = (ledger.last_run.end, ledger.bursts.clone());
        let Ledger { corpus, mass_sealed, .. } = *ledger;
        let unloaded = corpus.documents - ledger.last_load_step().end;
        // Its edits would bring documents that the other two indexes lack, which would count as stale.
        ensure!(
            unloaded == 0 || traffic.burst.is_none(),
            "a burst needs the whole corpus; load the rest first"
        );
        let mut plan = Self { corpus, unloaded, traffic, start, first_block, earlier_bursts, mass_sealed };
        ensure!(
            plan.traffic.searches.len() == 1 || plan.traffic.seconds.is_multiple_of(WINDOW_SECONDS),
            "with several rates, --seconds must be a multiple of {WINDOW_SECONDS}"
        );
        if let Some((_, during)) = plan.disturbance() {
            let needed = during.end - plan.measured().start;
            ensure!(during.end < plan.measured().end, "the burst or skew needs --seconds above {needed}");
        }
        if let Some(during) = plan.overload() {
            let needed = during.end + OVERLOAD_RECOVERY_SECONDS - plan.measured().start;
            let measured = plan.measured().end - plan.measured().start;
            ensure!(needed < measured, "the overload and the recovery from it need --seconds above {needed}");
        }
        ensure!(
            plan.flood().is_none_or(|(_, during)| !during.is_empty()),
            "the flood needs --seconds above --calm"
        );
        ensure!(!plan.traffic.fresh_load || first_block == 0, "this cluster has had a run; load a new one");
        let block_after = |seconds| plan.first_block_from(plan.upset_time() + seconds);
        let (upset, dump_end) = (block_after(0.0), block_after(DUMP_SECONDS));
        if plan.traffic.dump {
            ensure!(corpus.dump.is_none(), "this cluster has had its dump; load a new one");
            plan.corpus.dump = Some((upset, dump_end));
        }
        if plan.traffic.drift && corpus.drift_events.is_none() {
            plan.corpus.drift_from = upset;
            plan.corpus.drift_events = NonZeroU64::new((plan.traffic.writes * WINDOW_SECONDS).into());
        }
        ensure!(
            !plan.traffic.mass_seal || (corpus.near_duplicates > 0 && !mass_sealed),
            "a mass seal needs a new cluster, loaded with --near-duplicates"
        );
        Ok(plan)
    }

    /// When the calm ends.
    pub fn upset_time(&self) -> Seconds {
        self.measured().start + f64::from(self.traffic.calm)
    }

    pub fn mass_seal_time(&self) -> Option<Seconds> {
        self.traffic.mass_seal.then(|| self.upset_time() + MASS_SEAL_AFTER)
    }

    /// The shell commands that lose or slow a node or a zone and bring it back, each with its time.
    pub fn loss(&self) -> impl Iterator<Item = (&String, Seconds)> {
        let times = |away| [self.upset_time(), self.upset_time() + away];
        let of_node = self.traffic.loss.iter().zip(times(LOSS_SECONDS));
        let of_zone = self.traffic.zone.iter().zip(times(ZONE_LOSS_SECONDS));
        of_node.chain(of_zone).chain(self.traffic.slow_machine.iter().zip(times(SLOW_MACHINE_SECONDS)))
    }

    /// The flood's rate, and when it runs.
    pub fn flood(&self) -> Option<(f64, Range<Seconds>)> {
        Some(((self.traffic.flood? * FLOOD_FACTOR).into(), self.upset_time()..self.measured().end))
    }

    pub fn overload(&self) -> Option<Range<Seconds>> {
        let start = self.upset_time();
        self.traffic.overload.map(|_| start..start + f64::from(self.traffic.overload_seconds))
    }

    /// The part of the warm-up that shows what writes cost without searches.
    pub fn writes_alone(&self) -> Range<Seconds> {
        0.0..f64::from(self.traffic.warm_up) / 2.0
    }

    pub fn measured(&self) -> Range<Seconds> {
        self.step(0).start..self.step(self.traffic.searches.len() - 1).end
    }

    /// When the `number`th rate is measured.
    pub fn step(&self, number: usize) -> Range<Seconds> {
        let start = f64::from(self.traffic.warm_up) + number as f64 * f64::from(self.traffic.seconds);
        start..start + f64::from(self.traffic.seconds)
    }

    fn overload_rate(&self) -> Option<u32> {
        self.traffic.overload.map(|capacity| capacity * OVERLOAD_FACTOR)
    }

    pub fn top_search_rate(&self) -> u32 {
        self.traffic.searches.iter().copied().chain(self.overload_rate()).max().unwrap_or(0)
    }

    pub fn search_rate(&self, time: Seconds) -> f64 {
        let is_overloaded = self.overload().is_some_and(|during| during.contains(&time));
        if let Some(rate) = self.overload_rate().filter(|_| is_overloaded) {
            return rate.into();
        }
        let step = ((time - self.measured().start) / f64::from(self.traffic.seconds)) as usize;
        self.traffic.searches[step.min(self.traffic.searches.len() - 1)].into()
    }

    /// The measured time, cut into windows.
    pub fn windows(&self) -> impl Iterator<Item = Range<Seconds>> + use<> {
        let (Range { start, end }, length) = (self.measured(), f64::from(WINDOW_SECONDS));
        (0..((end - start) / length).ceil() as u32)
            .map(move |number| start + f64::from(number) * length)
            .map(move |start| start..end.min(start + length))
    }

    pub fn window_of(&self, time: Seconds) -> Option<usize> {
        let measured = self.measured();
        measured.contains(&time).then(|| ((time - measured.start) / f64::from(WINDOW_SECONDS)) as usize)
    }

    /// The index with a burst or a skew, and when.
    pub fn disturbance(&self) -> Option<(Index, Range<Seconds>)> {
        let start = self.upset_time();
        let burst = self.traffic.burst.map(|index| (index, start..start + BURST_SECONDS));
        burst.or(self.traffic.skew.map(|index| (index, start..start + SKEW_SECONDS)))
    }

    pub fn burst(&self) -> Option<Burst> {
        let (index, during) = self.disturbance().filter(|_| self.traffic.burst.is_some())?;
        Some(Burst { index, blocks: self.first_block_from(during.start)..self.first_block_from(during.end) })
    }

    pub fn blocks(&self) -> Range<u64> {
        self.first_block..self.first_block_from(self.measured().end)
    }

    /// The first block that is due at or after `time`.
    pub fn first_block_from(&self, time: Seconds) -> u64 {
        self.first_block + (time * self.blocks_per_second()).ceil() as u64
    }

    /// When the source has the block's events.
    pub fn due(&self, block: Block) -> Seconds {
        (block.0 - self.first_block) as f64 / self.blocks_per_second()
    }

    fn blocks_per_second(&self) -> f64 {
        f64::from(self.traffic.writes) / EVENTS_PER_BLOCK as f64
    }

    /// Writers take the blocks in turn. These are the `count` blocks of one writer from `first` on.
    pub fn writer_blocks(&self, first: Block, count: u64) -> impl Iterator<Item = Block> + use<> {
        let writers = self.traffic.writers;
        (0..count).map(move |turn| Block(first.0 + turn * writers))
    }

    /// When a block's writer should send it: at its next tick. Writers tick in turn.
    pub fn send_time(&self, index: Index, block: Block) -> Seconds {
        let writers = self.traffic.writers;
        let phase = ((block.0 - self.first_block) % writers) as f64 / writers as f64;
        ((self.due(block) / tick(index) - phase).ceil() + phase) * tick(index)
    }

    pub fn timestamp(&self, time: Seconds) -> Timestamp {
        Timestamp(self.start.0 + (time * 1000.0).floor() as i64)
    }

    pub fn time_of(&self, timestamp: Timestamp) -> Seconds {
        (timestamp.0 - self.start.0) as f64 / 1000.0
    }
}

/// The time between one writer's batches. Each fleet has its own pace.
pub fn tick(index: Index) -> Seconds {
    match index {
        Index::Keyword => 0.1,
        Index::Dense => 0.08,
        Index::Token => 0.125,
    }
}

pub fn since_epoch() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Tells the time since the start by the monotonic clock.
#[derive(Clone, Copy)]
pub struct Clock {
    set_at: Instant,
    time_when_set: Seconds,
}

impl Clock {
    pub fn new(plan: &Plan) -> Self {
        // If the thread is put aside between the two readings, the clock is ahead by that long. So of three tries,
        // the one whose readings are closest counts.
        let read = || {
            let (set_at, wall) = (Instant::now(), since_epoch());
            (set_at.elapsed(), set_at, wall)
        };
        let (_, set_at, wall) = read().min(read()).min(read());
        Self { set_at, time_when_set: wall.as_secs_f64() - plan.start.0 as f64 / 1000.0 }
    }

    pub fn now(&self) -> Seconds {
        self.time_when_set + self.set_at.elapsed().as_secs_f64()
    }

    pub fn until(&self, time: Seconds) -> Duration {
        Duration::from_secs_f64((time - self.now()).max(0.0))
    }

    pub async fn sleep_until(&self, time: Seconds) {
        tokio::time::sleep(self.until(time)).await;
    }
}
