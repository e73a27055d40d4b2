//! Copying one set of commits from the shards, under a hold.

use std::{cell::RefCell, convert::Infallible, time::Duration};

use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tidemark_core::{
    CommitStamp, DocKey, FilingFact, Index, Level, PerIndex, SlotRange, limits::MAX_BATCH_OPS,
};
use tidemark_wire::{
    log::Owner,
    shard::{ExportPasts, ExportPuts, Inventory, Pasts, Stocked},
};
use tokio::time::{Instant, sleep};

use crate::{
    Archive, Backup, Cluster, Manifest, Seals,
    contents::{FILES_AT_ONCE, Series, outer},
    error::{Error, Result},
    known::Known,
};

/// Each page is a pass over the partition's table, so there should be few: ten for 2.5 million documents, of
/// 5 MB each.
const INVENTORY_PAGE: u32 = 250_000;

/// The hold of a backup that is killed ends by itself after this.
const HOLD_TIME: Duration = Duration::from_secs(600);
const RENEWAL_INTERVAL: Duration = Duration::from_secs(120);
const RELEASE_TIME: Duration = Duration::from_secs(5);

/// Backs up the newest commits, which cover every write that has been acknowledged.
pub async fn create(cluster: &Cluster, mut archive: Archive, progress: &ProgressBar) -> Result<Backup> {
    check_unused(&archive).await?;
    progress.set_message("copying");
    progress.set_length(0);
    for slots in cluster.slot_ranges() {
        progress.inc_length(cluster.wait_for(slots.start, |_| None).await?.documents.values().sum());
    }
    let id = format!("{}-{}", cluster.unique_name(), archive.mark());
    archive.begin_backup(&id)?;
    archive.prove_conditions(&format!("{id}/begun")).await?;
    // A writer may be removed between the commits to copy and any later look.
    let earlier_writers = cluster.writers().await?;
    let (asked, was_closed) = (cluster.env.now(), cluster.may_lack_seals().await?);
    let known = &Known::default();
    let copier = Copier { cluster, archive: &archive, folder: id.clone(), with_puts: true, known, progress };
    let (Copied { at, puts, deletes, doubts }, mut age) =
        copier.run(async |at| cluster.age(at, asked).await).await?;
    age.await_also(earlier_writers);
    age.await_also(cluster.writers().await?);
    let outer_at = Some(outer(&cluster.passed().await?.terms.numbering, &at));
    let ancestors = cluster.sequencer(Index::Keyword).await?.ancestors;
    let receipt_keys = cluster.receipt_keys(&[]).await?;
    let mut backup = Backup {
        archive,
        manifest: Manifest {
            id,
            cluster: cluster.id,
            settings: cluster.settings.clone(),
            at,
            puts,
            outer_at,
            ancestors,
            _removals: Vec::new(),
        },
        seals: Seals {
            through: at,
            deletes,
            doubts,
            outer_through: outer_at,
            receipt_keys,
            roles: Some(cluster.roles().await?),
            writers: Some(age.awaited),
            complete_through: Some(age.complete_through),
            asked: Some(asked),
            ..Seals::default()
        },
        stored_seals: Default::default(),
    };
    backup.copy_orders(cluster).await?;
    backup.seals.is_of_closed_cluster = was_closed || cluster.may_lack_seals().await?;
    backup.save_first_seals().await?;
    backup.read_seals().await?;
    // Another run may have finished here meanwhile, and be followed.
    check_unused(&backup.archive).await?;
    backup.save_manifest().await?;
    Ok(backup)
}

async fn check_unused(archive: &Archive) -> Result<()> {
    Backup::manifest(archive).await?.map_or(Ok(()), |_| Err(Error::AlreadyExists(archive.to_string())))
}

fn facts(Stocked { doubts, settled, .. }: &Stocked) -> impl Iterator<Item = FilingFact> {
    doubts.iter().cloned().map(FilingFact::from).chain(settled.iter().copied().map(FilingFact::from))
}

pub(crate) struct Copier<'a> {
    pub cluster: &'a Cluster,
    pub archive: &'a Archive,
    pub folder: String,
    /// Otherwise the deletes, doubts and releases alone.
    pub with_puts: bool,
    /// What is left out.
    pub known: &'a Known,
    pub progress: &'a ProgressBar,
}

pub(crate) struct Copied {
    pub at: PerIndex<CommitStamp>,
    pub puts: Vec<Series>,
    pub deletes: Vec<Series>,
    pub doubts: Vec<Series>,
}

impl Copier<'_> {
    /// `first` runs as soon as the commits are held.
    pub async fn run<T>(
        &self,
        first: impl AsyncFnOnce(&PerIndex<CommitStamp>) -> Result<T>,
    ) -> Result<(Copied, T)> {
        let (at, hold) = self.hold(None).await?;
        let hold = RefCell::new(hold);
        let serving = self.cluster.serving();
        let parts = serving.partitions().flat_map(|partition| Index::ALL.map(|index| (partition, index)));
        let copies = stream::iter(parts)
            .map(|(partition, index)| self.copy(partition.number, serving.slots(partition), index, &at));
        let work =
            async { Ok((first(&at).await?, copies.buffer_unordered(FILES_AT_ONCE).try_collect().await?)) };
        let outcome = tokio::select! {
            copied = work => copied,
            Err(error) = self.keep_holding(at, &hold) => Err(error),
        };
        self.release(hold.take()).await;
        let (found, (puts, deletes, mut doubts)) = outcome?;
        Vec::retain(&mut doubts, |series: &Series| series.files > 0);
        Ok((Copied { at, puts, deletes, doubts }, found))
    }

    /// Holds `at`, or else the newest commits. Returns them with the hold's id.
    async fn hold(&self, at: Option<PerIndex<CommitStamp>>) -> Result<(PerIndex<CommitStamp>, String)> {
        let place = async |deadline| {
            let at = if let Some(at) = at { at } else { self.cluster.pass_barrier(deadline).await? };
            let (label, commits) = (format!("backup {}", self.folder), at.map(|stamp| stamp.commit));
            Ok((
                at,
                self.cluster.log.place_hold(Owner::Backup, label, commits, HOLD_TIME, deadline).await?.id,
            ))
        };
        self.cluster.retry("hold the commits to copy", place).await
    }

    async fn keep_holding(&self, at: PerIndex<CommitStamp>, hold: &RefCell<String>) -> Result<Infallible> {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let (_, renewed) = self.hold(Some(at)).await?;
            self.release(hold.replace(renewed)).await;
        }
    }

    /// If this fails, the hold soon expires.
    async fn release(&self, hold: String) {
        let _ = self.cluster.log.release_hold(&hold, None, Instant::now() + RELEASE_TIME).await;
    }

    /// A level 7 backup has no place for them.
    async fn pasts(&self, index: Index, at: &PerIndex<CommitStamp>, mut keys: &[DocKey]) -> Result<Pasts> {
        let mut all = Pasts::default();
        while !keys.is_empty() && self.cluster.env.level() >= Level::L8 {
            let own = |slots: SlotRange| keys.partition_point(|&key| slots.contains(key));
            let export =
                |slots| ExportPasts { index, at: at.map(|it| it.commit), keys: keys[..own(slots)].into() };
            let (answered, pasts) = self.cluster.ask(keys[0].slot(), at, export).await?;
            all.0.extend(pasts.0);
            keys = &keys[own(answered)..];
        }
        Ok(all)
    }

    /// Returns the puts, deletes and facts of one index in one partition. If that is split meanwhile, its
    /// children supply the rest in turn.
    async fn copy(
        &self,
        partition: u16,
        slots: SlotRange,
        index: Index,
        at: &PerIndex<CommitStamp>,
    ) -> Result<(Series, Series, Series)> {
        let series = |kind| Series::new(index, format!("{}/{index}/{partition}/{kind}", self.folder));
        let [mut puts, mut deletes, mut doubts] = ["puts", "deletes", "doubts"].map(series);
        let mut request = Inventory { index, at: at[index].commit, after: None, limit: INVENTORY_PAGE };
        let mut slot = slots.start;
        loop {
            let (answered, page) = self.cluster.ask(slot, at, |_| request.clone()).await?;
            let (all_deletes, all_facts) =
                (page.iter().filter_map(Stocked::delete), page.iter().flat_map(facts));
            for chunk in Vec::from_iter(all_deletes.filter(|it| !self.known.has_delete(index, it)))
                .chunks(MAX_BATCH_OPS)
            {
                deletes.append(self.archive, chunk).await?;
            }
            for chunk in Vec::from_iter(all_facts.filter(|it| !self.known.has_fact(it))).chunks(MAX_BATCH_OPS)
            {
                doubts.append(self.archive, chunk).await?;
            }
            let held: Vec<_> =
                page.iter().filter(|entry| self.with_puts && entry.is_held).map(|entry| entry.key).collect();
            let mut rest = &held[..];
            while !rest.is_empty() {
                let export = |slots: SlotRange| {
                    let keys =
                        rest.iter().copied().take(MAX_BATCH_OPS).take_while(|key| slots.contains(*key));
                    ExportPuts { index, at: request.at, keys: keys.collect() }
                };
                let (_, rows) = self.cluster.ask(rest[0].slot(), at, export).await?;
                let pasts = self.pasts(index, at, &rest[..rows.len()]).await?;
                puts.append_puts(self.archive, &rows, pasts).await?;
                self.progress.inc(rows.len() as u64);
                rest = &rest[rows.len()..];
            }
            match page.get(INVENTORY_PAGE as usize - 1) {
                Some(last) => {
                    request.after = Some(last.key);
                    slot = last.key.slot();
                }
                None if answered.end < slots.end => slot = answered.end,
                None => return Ok((puts, deletes, doubts)),
            }
        }
    }
}
