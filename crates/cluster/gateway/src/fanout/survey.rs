//! One look at all the followed replicas, shared by the requests of a wave.

use std::{sync::Arc, time::Duration};

use tidemark_api::ApiError;
use tidemark_core::{CommitStamp, Commits, Index, PerIndex, limits::MAX_HOLDBACK_MS};
use tidemark_wire::shard::{Progress, Room};
use tokio::time::Instant;

use super::{
    replica::{Replica, Replicas, Standing},
    rotation::{Rotation, commits_behind, least},
    shards::Shards,
};
use crate::error::unavailable;

/// Several times what a gather takes, and well short of where searches are shed.
const CROWDED_WAIT: Duration = Duration::from_millis(15);
/// A search that waits this long on every replica has found none of them free.
const BUSY_WAIT: Duration = Duration::from_millis(2);
/// What a commit may age between a replica's report and the answer: the gap between commits, and the search.
const AGEING_MS: u64 = 500;
/// One that trails its partition's best by no more than this would stay in an idle rotation too.
const USUAL_TRAIL_MS: u64 = 300;
/// A replica has only dipped into its reserve while it lacks no more than one part in this many of that.
const DIP_ONE_IN: u64 = 4;

pub struct Survey {
    /// The newest commits that every partition with a live replica can serve.
    pub watermark: Commits,
    /// Every partition has a live replica.
    pub complete: bool,
    pub(super) replicas: Arc<Replicas>,
    standings: Vec<Vec<Standing>>,
}

/// The shortest queue among the replicas that take a partition's searches.
pub(super) fn shortest_wait(partition: &[Standing]) -> Duration {
    partition
        .iter()
        .filter(|standing| standing.is_sound())
        .map(|standing| standing.queue_wait)
        .min()
        .unwrap_or_default()
}

fn is_crowded(partition: &[Standing]) -> bool {
    shortest_wait(partition) > CROWDED_WAIT
}

/// How far each replica is, if it may take searches. A silent one may while no other speaks.
fn usable(partition: &[Standing]) -> Vec<Option<Commits>> {
    let some_speak = partition.iter().any(|standing| standing.is_ready() && !standing.silent);
    let is_usable = |standing: &Standing| standing.is_ready() && !(standing.silent && some_speak);
    partition.iter().map(|standing| is_usable(standing).then_some(standing.applied)).collect()
}

impl Survey {
    /// Also decides which replicas are in the rotation. `saved` is how far the log has come.
    pub fn take(shards: &Shards, rotation: &mut Rotation, saved: Commits) -> Self {
        let (replicas, now) = (shards.replicas(), Instant::now());
        rotation.fit_to(replicas.len() as u16, now);
        let mut standings: Vec<Vec<_>> = replicas
            .iter()
            .map(|partition| partition.iter().map(|replica| replica.standing()).collect())
            .collect();
        let applied: Vec<_> = standings.iter().map(|partition| usable(partition)).collect();
        for (number, partition) in standings.iter().enumerate() {
            if is_crowded(partition) {
                rotation.note_crowded(number, now);
            }
            if shortest_wait(partition) > BUSY_WAIT {
                rotation.note_busy(number, now);
            }
        }
        let decision = rotation.decide(&applied, saved, now);
        let decided = standings.iter_mut().flatten().zip(decision.in_rotation.into_iter().flatten());
        for (replica, (standing, in_rotation)) in replicas.iter().flatten().zip(decided) {
            if std::mem::replace(&mut standing.in_rotation, in_rotation) != in_rotation {
                replica.set_in_rotation(in_rotation);
                shards.metrics.rotation_exits.inc_by((!in_rotation).into());
            }
        }
        Self { watermark: decision.watermark, complete: decision.complete, replicas, standings }
    }

    /// The commits nearest to `wanted` that every partition can serve, if only on one of its replicas.
    pub fn nearest(&self, wanted: Commits) -> Commits {
        if self.watermark.reaches(&wanted) {
            return wanted;
        }
        let of_partition = |partition: &Vec<Standing>| {
            let applied = partition.iter().filter(|it| it.in_rotation).map(|it| it.applied);
            applied.min_by_key(|applied| commits_behind(applied, &wanted)).unwrap_or(self.watermark)
        };
        self.standings.iter().map(of_partition).fold(wanted, least)
    }

    /// The watermark for a request with a limit on staleness. A busy rotation keeps replicas that trail, and this passes over
    /// those that would get the request refused. It is ahead of the watermark only in commits that `newest` proves saved.
    pub fn watermark_within(&self, limit_ms: u64, newest: &PerIndex<CommitStamp>) -> Commits {
        let of_partition = |partition: &Vec<Standing>| {
            let serving = partition.iter().filter(|it| it.in_rotation);
            let reports = serving.filter_map(|it| Some((it.applied, it.progress.as_ref()?.applied)));
            let needed_ms = PerIndex::from_fn(|index| {
                let best = reports.clone().map(|(_, stamps)| stamps[index].elapsed_ms).max().unwrap_or(0);
                let for_limit = (newest[index].elapsed_ms + AGEING_MS).saturating_sub(limit_ms);
                for_limit.min(best.saturating_sub(USUAL_TRAIL_MS))
            });
            let fresh = reports
                .filter(|(_, stamps)| stamps.iter().all(|(index, it)| it.elapsed_ms >= needed_ms[index]));
            fresh.map(|(applied, _)| applied).reduce(least).unwrap_or(self.watermark)
        };
        self.standings.iter().map(of_partition).fold(newest.map(|it| it.commit), least).merge(self.watermark)
    }

    /// How long a search would wait for a thread in the partition where that is longest.
    pub fn queue_wait(&self) -> Duration {
        self.standings.iter().map(|partition| shortest_wait(partition)).max().unwrap_or_default()
    }

    /// The same for a caller's first search, which may go ahead of the others.
    pub fn least_wait(&self) -> Duration {
        let sound = |partition: &Vec<Standing>| {
            partition.iter().filter(|it| it.is_sound()).map(|it| it.least_wait).min()
        };
        self.standings.iter().filter_map(sound).max().unwrap_or_default()
    }

    /// Whether searches queue on all of a partition's replicas that take them.
    pub fn is_crowded(&self, partition: usize) -> bool {
        is_crowded(&self.standings[partition])
    }

    /// The mean, over the replicas that take searches, of what one adds to the queue.
    pub fn wait_per_search(&self) -> Duration {
        let sound = || self.standings.iter().flatten().filter(|standing| standing.is_sound());
        sound().map(Standing::wait_per_search).sum::<Duration>() / sound().count().max(1) as u32
    }

    pub fn partitions(&self) -> u16 {
        self.replicas.len() as u16
    }

    /// The first partition that has no live replica.
    pub fn dead_partition(&self) -> Option<usize> {
        (0..self.standings.len()).find(|&partition| !self.is_live(partition))
    }

    pub fn is_live(&self, partition: usize) -> bool {
        self.standings[partition].iter().any(Standing::is_ready)
    }

    /// Fails if one partition is so far behind that another has dropped the watermark's commit.
    pub fn check_overlap(&self) -> Result<(), ApiError> {
        for index in Index::ALL {
            let has_dropped = |partition: &Vec<Standing>| {
                live_reports(partition).map(|report| report.oldest[index]).min() > Some(self.watermark[index])
            };
            let applied = self
                .furthest(index)
                .enumerate()
                .filter_map(|(number, it)| Some((it?.applied[index].commit, number)));
            if let Some((_, slowest)) = applied.min().filter(|_| self.standings.iter().any(has_dropped)) {
                return Err(unavailable(format!(
                    "partition {slowest} is so far behind in the {index} index that the others no longer keep its \
                     commit, which they do for up to {} minutes past the retention. Give its shards room or time \
                     to catch up, or replace them; see /v1/status",
                    MAX_HOLDBACK_MS / 60_000
                )));
            }
        }
        Ok(())
    }

    /// The first partition in which every live replica's seals trail `newest` by more than `lag_ms`.
    pub fn partition_without_seals(&self, newest: &PerIndex<CommitStamp>, lag_ms: u64) -> Option<usize> {
        let keeps_up = |report: &Progress| {
            newest.iter().all(|(index, newest)| newest.elapsed_ms <= report.sealed[index].elapsed_ms + lag_ms)
        };
        self.standings.iter().position(|partition| !live_reports(partition).any(keeps_up))
    }

    /// How far the furthest live replica is by some measure, in the partition where that is least. One with none holds up nobody.
    pub fn slowest_live<T: Ord>(&self, measure: impl Fn(&Progress) -> T) -> Option<T> {
        self.standings.iter().filter_map(|partition| live_reports(partition).map(&measure).max()).min()
    }

    pub fn replicas(&self) -> impl Iterator<Item = (&Arc<Replica>, &Standing)> {
        self.replicas.iter().flatten().zip(self.standings.iter().flatten())
    }

    /// For each partition, the last report of the replica that is furthest in `index`, preferring those that
    /// take searches, and then live ones. One that is ahead in this index but behind in another takes none.
    pub fn furthest(&self, index: Index) -> impl Iterator<Item = Option<&Progress>> {
        self.standings.iter().map(move |partition| {
            let reports =
                partition.iter().filter_map(|standing| Some((standing, standing.progress.as_deref()?)));
            let furthest = reports.max_by_key(|(standing, report)| {
                (standing.in_rotation, standing.is_ready(), report.applied[index].commit)
            });
            furthest.map(|(_, report)| report)
        })
    }

    /// How far each partition that has ever reported trails the saved commit.
    pub fn lags_ms(&self, index: Index, saved: CommitStamp) -> impl Iterator<Item = Option<u64>> {
        let lag = move |report: &Progress| saved.elapsed_ms.saturating_sub(report.applied[index].elapsed_ms);
        self.furthest(index).map(move |report| report.map(lag))
    }

    /// The reports of the live replicas.
    pub fn reports(&self) -> impl Iterator<Item = &Progress> {
        self.standings.iter().flat_map(|partition| live_reports(partition))
    }

    /// Whether dense puts must wait for the trainer. A replica that takes no searches, as when it lags, holds up nobody.
    pub fn awaits_cells(&self) -> bool {
        let sound = self.standings.iter().flatten().filter(|standing| standing.is_sound());
        sound.filter_map(|standing| standing.progress.as_deref()).any(|report| report.awaits_cells)
    }

    /// Every replica applies each put, so one that has no memory for more words is enough.
    pub fn is_vocabulary_full(&self) -> bool {
        self.reports().any(|report| report.is_vocabulary_full)
    }

    /// That of the partition's smallest replica, even if it is away: it will have to apply what it has missed.
    pub fn least_memory_bytes(&self, partition: usize) -> u64 {
        let known = self.standings[partition].iter().filter_map(|it| it.progress.as_ref()?.memory_bytes);
        known.min().unwrap_or(u64::MAX)
    }

    /// Why puts find no room, unless enough disks have it: two of each partition, since the log is trimmed only once
    /// two have the data. One full disk among three holds up nobody. Nor, while one of three is away, does a second that
    /// has only dipped into its reserve: refilling the first is just when that happens.
    pub fn lack_of_room(&self) -> Option<String> {
        let is_full = |report: &&Progress| report.room < Room::Puts;
        let (number, partition) = self.standings.iter().enumerate().find(|(_, partition)| {
            let with_room = live_reports(partition).filter(|report| !is_full(report)).count();
            let has_dipped = |it: &Progress| it.lacking_bytes * DIP_ONE_IN <= it.reserve_bytes;
            let is_passing = partition.len() > live_reports(partition).count()
                && with_room == 1
                && live_reports(partition).all(has_dipped);
            with_room < live_reports(partition).count().min(2) && !is_passing
        })?;
        let live = self.replicas[number].iter().zip(partition).filter(|(_, standing)| standing.is_ready());
        let full = live.filter_map(|(replica, it)| Some((replica, it.progress.as_deref().filter(is_full)?)));
        let (replica, report) = full.min_by_key(|(_, report)| report.lacking_bytes)?;
        Some(format!(
            "partition {number}'s disks are nearly full: {} lacks {} MiB of the {} MiB that it keeps free for seals and merges",
            replica.address,
            report.lacking_bytes.div_ceil(1 << 20),
            report.reserve_bytes.div_ceil(1 << 20),
        ))
    }
}

fn live_reports(partition: &[Standing]) -> impl Iterator<Item = &Progress> {
    partition
        .iter()
        .filter(|standing| standing.is_ready())
        .filter_map(|standing| standing.progress.as_deref())
}
