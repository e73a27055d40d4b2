//! Draws faults from a seed, inflicts them and takes them back.
//!
//! A run uses a random few of the kinds, so that some runs have many of a rare one. Up to three faults overlap,
//! and together they may stop the service. What they never do is lose more than the copies cover: see [`disks`].

mod cues;
mod disks;
mod members;
mod mishaps;
mod network;
mod placement;
mod processes;
mod upgrade;
mod voters;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use clap::ValueEnum;
use futures::future::join_all;
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};
use tidemark_wire::{Address, map::Role};
use tokio::time::{Instant, sleep};

pub(crate) use self::mishaps::Mishap;
use crate::Cluster;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Kind {
    Stop,
    Crash,
    PowerLoss,
    SilentPowerLoss,
    FailingDisk,
    Pause,
    Blackout,
    Isolation,
    Partition,
    OneWayPartition,
    Delay,
    ClockJump,
    SlowNode,
    FullDisk,
    EmptyDisk,
    OldDisk,
    FlippedBit,
    AddNode,
    Drain,
    SwappedDisks,
    MovedMachine,
    ZoneOutage,
    ThinLink,
    SlowRecovery,
    ClonedVoter,
    DeafLeader,
    DisksFilledByAnother,
    LeaderCutFromGateways,
}

/// Longer than the log is kept, and than a dead node keeps its place.
const LONG_ABSENCE_MS: Range<u64> = 38_000..45_000;
/// A run with a long absence costs three usual ones.
const LONG_RUNS_ONE_IN: u32 = 10;
const USUAL_RUN: Duration = Duration::from_secs(8);

pub(crate) struct Faults {
    cluster: Arc<Cluster>,
    random: RefCell<StdRng>,
    /// The machines whose process or disk a fault is working on.
    busy: RefCell<BTreeSet<Address>>,
    losses: disks::Losses,
    draining: RefCell<Vec<Address>>,
    added: Cell<usize>,
    has_thin_link: Cell<bool>,
    end: Cell<Instant>,
    /// No two faults of this run overlap.
    one_at_a_time: Cell<bool>,
    /// An operator restarts nodes meanwhile.
    is_upgrading: Cell<bool>,
    /// Service that a fault took away though it struck alone, and should not have.
    pub outages: RefCell<Vec<String>>,
    /// Some runs keep their gateways, whose long memory is a case of its own.
    restarts_gateways: bool,
}

/// One fault's sole use of a machine.
struct Victim<'a> {
    faults: &'a Faults,
    address: Address,
}

impl Drop for Victim<'_> {
    fn drop(&mut self) {
        self.faults.busy.borrow_mut().remove(&self.address);
    }
}

impl Faults {
    pub fn new(cluster: Arc<Cluster>, mut random: StdRng) -> Self {
        Self {
            restarts_gateways: random.random_ratio(2, 3),
            cluster,
            random: RefCell::new(random),
            busy: RefCell::default(),
            losses: disks::Losses::default(),
            draining: RefCell::default(),
            added: Cell::default(),
            one_at_a_time: Cell::default(),
            is_upgrading: Cell::default(),
            outages: RefCell::default(),
            has_thin_link: Cell::default(),
            end: Cell::new(Instant::now()),
        }
    }

    /// Returns once every fault has been taken back, and every drain has finished.
    pub async fn inflict(&self) -> Result<()> {
        let count = self.draw(2..9) as usize;
        let kinds: Vec<Kind> =
            Kind::value_variants().choose_multiple(&mut self.random.borrow_mut(), count).copied().collect();
        let absence = self.one_in(LONG_RUNS_ONE_IN).then(|| self.millis(LONG_ABSENCE_MS));
        self.end.set(Instant::now() + USUAL_RUN + absence.unwrap_or_default());
        let stream = async || {
            while !self.over() {
                // Sparser in a long run, so that the log goes on without the absent node.
                sleep(self.millis(0..if absence.is_some() { 8000 } else { 1500 })).await;
                self.inflict_one(self.pick(&kinds)).await;
            }
        };
        let absent = async {
            if let Some(absence) = absence {
                self.long_absence(absence).await;
            }
        };
        let streams = self.draw(1..4);
        self.one_at_a_time.set(streams == 1 && absence.is_none() && !self.is_upgrading.get());
        futures::join!(absent, join_all((0..streams).map(|_| stream())));
        self.finish_drains().await
    }

    async fn inflict_one(&self, kind: Kind) {
        match kind {
            Kind::Blackout => return self.blackout().await,
            Kind::Partition => return self.partition(kind, false).await,
            Kind::OneWayPartition => return self.partition(kind, true).await,
            Kind::SlowRecovery => return self.recover_slowly().await,
            Kind::ClonedVoter => return self.clone_voter().await,
            Kind::DeafLeader => return self.deafen_leader().await,
            Kind::LeaderCutFromGateways => return self.cut_leader_from_gateways().await,
            Kind::DisksFilledByAnother => return self.fill_log_disks().await,
            Kind::AddNode => return self.add_node(),
            Kind::SwappedDisks => return self.swap_disks().await,
            Kind::MovedMachine => return self.move_machine().await,
            Kind::ZoneOutage => return self.cut_off_zone().await,
            Kind::ThinLink => return self.thin_link().await,
            _ => {}
        }
        let role = self.pick(&[Role::Log, Role::Log, Role::Log, Role::Shard, Role::Shard, Role::Gateway]);
        let Some(victim) = self.victim(role) else { return };
        let address = &victim.address;
        match kind {
            Kind::Stop | Kind::Crash | Kind::PowerLoss | Kind::SilentPowerLoss | Kind::FailingDisk => {
                self.restart(kind, address, self.duration()).await
            }
            Kind::Pause => self.pause(address, self.duration()).await,
            Kind::SlowNode => self.slow_down(address).await,
            Kind::ClockJump => self.jump_clock(address),
            Kind::Isolation => self.isolate(address, self.duration()).await,
            Kind::Delay => self.delay(address).await,
            Kind::FullDisk => self.fill_disk(address).await,
            Kind::EmptyDisk | Kind::OldDisk | Kind::FlippedBit => {
                self.lose_disk(kind, address, self.duration()).await
            }
            Kind::Drain => self.drain(address).await,
            _ => unreachable!("the others choose their own victims"),
        }
    }

    async fn long_absence(&self, duration: Duration) {
        let Some(victim) = self.victim(self.pick(&[Role::Log, Role::Shard, Role::Shard])) else { return };
        tracing::info!(address = &*victim.address, ?duration, "fault LongAbsence");
        match self.pick(&[Kind::PowerLoss, Kind::Pause, Kind::Isolation, Kind::EmptyDisk, Kind::OldDisk]) {
            Kind::Pause => self.pause(&victim.address, duration).await,
            Kind::Isolation => self.isolate(&victim.address, duration).await,
            Kind::PowerLoss => self.restart(Kind::PowerLoss, &victim.address, duration).await,
            loss => self.lose_disk(loss, &victim.address, duration).await,
        }
    }

    fn over(&self) -> bool {
        Instant::now() >= self.end.get()
    }

    fn victim(&self, role: Role) -> Option<Victim<'_>> {
        let mut free = self.cluster.with_role(role);
        free.retain(|address| !self.busy.borrow().contains(address));
        let address = free.choose(&mut self.random.borrow_mut())?.clone();
        self.claim(address)
    }

    fn claim(&self, address: Address) -> Option<Victim<'_>> {
        self.busy.borrow_mut().insert(address.clone()).then(|| Victim { faults: self, address })
    }

    /// From a blip, through an election, to past the time at which a node counts as down.
    fn duration(&self) -> Duration {
        let longest = self.pick(&[100, 1000, 2500, 2500, 6000]);
        self.millis(0..longest)
    }

    fn millis(&self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.draw(range))
    }

    fn draw(&self, range: Range<u64>) -> u64 {
        self.random.borrow_mut().random_range(range)
    }

    fn one_in(&self, count: u32) -> bool {
        self.random.borrow_mut().random_ratio(1, count)
    }

    fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices.choose(&mut self.random.borrow_mut()).expect("there is a choice").clone()
    }
}

fn announce(kind: Kind, address: &str, duration: Duration) {
    tracing::info!(address, ?duration, "fault {kind:?}");
}
