//! Keeps a backup's seals current.
//!
//! The seals file says which commits it reaches, with their hashes, and the follower goes on from exactly
//! there. If the log no longer has those records, or has others in their place, the follower copies all the
//! shards' deletes and facts that the backup lacks. Those are kept for ever, so no absence can leave a gap, and the log need not wait
//! for a follower that has died.
//!
//! Several may follow one backup. Each replaces only the seals file that it went on from, and else goes on from the other's.

use std::{cell::RefCell, collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use futures::future::try_join_all;
use indicatif::ProgressBar;
use serde::Serialize;
use tidemark_core::{
    Commit, CommitStamp, Commits, FilingFact, Index, PerIndex, Veil,
    limits::MAX_BATCH_OPS,
    record::{Delete, Record},
};
use tidemark_log::LogError;
use tidemark_wire::{Refusal, log::Rejection};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::{
    Archive, Backup, Cluster,
    cluster::Failure,
    contents::{Series, facts_of, outer},
    copy::{Copied, Copier},
    error::{Error, Result},
    known::Known,
};

/// Each round writes the seals file once. S3 is slow to replace one object more often than this.
const ROUND: Duration = Duration::from_secs(1);

/// This many of an index's deletes, about 80 kB, move from the seals file to a file of their own. So do as many facts.
const MAX_RECENT: usize = 4096;

/// Between two reads of the log beside a copy. Each brings up to 20,000 deletes.
const TAIL_PAUSE: Duration = Duration::from_millis(100);

/// An index's deletes and facts since the commit that is being copied.
struct Tail {
    through: CommitStamp,
    deletes: Vec<Delete>,
    doubts: Vec<FilingFact>,
}

pub struct Follower<'a> {
    cluster: &'a Cluster,
    backup: Backup,
    own_deletes: PerIndex<OwnSeries>,
    own_doubts: OwnSeries,
    /// The stored seals may name files that are missing.
    must_mend: bool,
    /// In the log's list. Copies of a backup have its id, but each needs a follower of its own.
    name: String,
}

/// The place of this run's series among the backup's, once it has one. No other run appends to it.
#[derive(Default)]
struct OwnSeries(Option<usize>);

impl OwnSeries {
    /// Moves `recent` to files if there are enough. `new` is the series to begin, if this run has none.
    async fn file<T: Serialize>(
        &mut self,
        archive: &Archive,
        all: &mut Vec<Series>,
        new: Series,
        recent: &mut Vec<T>,
    ) -> Result<()> {
        if recent.len() < MAX_RECENT {
            return Ok(());
        }
        let place = *self.0.get_or_insert_with(|| {
            all.push(new);
            all.len() - 1
        });
        for chunk in recent.chunks(MAX_BATCH_OPS) {
            all[place].append(archive, chunk).await?;
        }
        recent.clear();
        Ok(())
    }
}

impl<'a> Follower<'a> {
    /// Returns once the backup has every delete, fact and seal order that was acknowledged before the call.
    pub async fn start(cluster: &'a Cluster, backup: Backup) -> Result<Self> {
        if backup.manifest.cluster != cluster.id {
            return Err(Error::OtherCluster);
        }
        backup.check_presence().await?;
        // The backup may have been copied to another store.
        backup
            .archive
            .prove_conditions(&format!("{}/tried/{}", backup.manifest.id, cluster.unique_name()))
            .await?;
        let (id, mark) = (backup.manifest.id.clone(), backup.archive.mark());
        let name = if id.ends_with(mark) { id.clone() } else { format!("{id}@{mark}") };
        let (own_deletes, own_doubts) = Default::default();
        let mut follower = Self { cluster, backup, own_deletes, own_doubts, must_mend: true, name };
        follower.catch_up(true).await?;
        // An id with no mark is an earlier release's, whose follower was listed under it.
        if !id.contains('-') {
            unlist(cluster, &id).await?;
        }
        Ok(follower)
    }

    pub fn backup(&self) -> &Backup {
        &self.backup
    }

    pub fn into_backup(self) -> Backup {
        self.backup
    }

    /// It may be dropped at any moment.
    pub async fn run(&mut self) -> Result<Infallible> {
        let mut rounds = interval(ROUND);
        rounds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            rounds.tick().await;
            self.catch_up(false).await?;
        }
    }

    /// Copies again what the backup lacks of earlier followers' files. Returns whether it lacked any.
    async fn mend(&mut self) -> Result<bool> {
        let lacks_orders = matches!(self.backup.orders().await, Err(Error::Missing(_)));
        let later = self.backup.later_folder();
        let mut lacks_files = false;
        let Backup { archive, seals, .. } = &mut self.backup;
        for series in seals.deletes.iter_mut().filter(|series| series.prefix.starts_with(&later)) {
            lacks_files |= series.cut_at_missing::<Delete>(archive).await?;
        }
        for series in seals.veils.iter_mut().filter(|series| series.prefix.starts_with(&later)) {
            lacks_files |= series.cut_at_missing::<Veil>(archive).await?;
        }
        for series in seals.doubts.iter_mut().filter(|series| series.prefix.starts_with(&later)) {
            lacks_files |= series.cut_at_missing::<FilingFact>(archive).await?;
        }
        // Every file is missing while the volume is away.
        self.backup.check_presence().await?;
        if lacks_orders {
            self.backup.seals.orders = None;
        }
        if lacks_files {
            self.copy_tombstones().await?;
        }
        Ok(lacks_orders || lacks_files)
    }

    /// One round. If another follower saves first, it begins again, unless that one has done its work. Otherwise one whose
    /// link is slow would never finish.
    async fn catch_up(&mut self, is_first: bool) -> Result<()> {
        let mut first_loss: Option<(Instant, Commits)> = None;
        loop {
            self.backup.check_presence().await?;
            if self.backup.read_seals().await? {
                (self.own_deletes, self.own_doubts) = Default::default();
            }
            if is_first {
                // A backup of format 1 has none.
                self.backup.seals.receipt_keys = self.cluster.receipt_keys(&[]).await?;
            }
            self.must_mend = self.must_mend && self.mend().await?;
            if let Some((_, wanted)) = first_loss
                && !self.must_mend
                && self.reaches(wanted).await?
            {
                break;
            }
            self.add_later_seals().await?;
            if self.backup.save_seals().await? {
                break;
            }
            let reached = self.backup.seals.through.map(|stamp| stamp.commit);
            if first_loss.get_or_insert((Instant::now(), reached)).0.elapsed()
                > self.backup.archive.patience()
            {
                return Err(Error::OtherFollower(self.backup.archive.to_string()));
            }
        }
        self.must_mend = false;
        try_join_all(Index::ALL.map(|index| self.report(index))).await.map(drop)
    }

    /// Whether the seals reach these commits of this log, and not just the same numbers of one that a forced recovery replaced.
    async fn reaches(&self, wanted: Commits) -> Result<bool> {
        for (index, &through) in self.backup.seals.through.iter() {
            if through.commit < wanted[index] || self.records_after(index, through).await?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn add_later_seals(&mut self) -> Result<()> {
        let (asked, was_closed) = (self.cluster.env.now(), self.cluster.may_lack_seals().await?);
        let newest = self.cluster.newest_past_the_fence().await?;
        for (index, stamp) in newest.iter() {
            if !self.read_log(index, stamp.commit).await? {
                self.copy_tombstones().await?;
                break;
            }
        }
        self.backup.copy_orders(self.cluster).await?;
        self.backup.await_later_writers(self.cluster).await?;
        let numbering = &self.cluster.passed().await?.terms.numbering;
        self.backup.seals.outer_through = Some(outer(numbering, &self.backup.seals.through));
        self.backup.seals.roles = Some(self.cluster.roles().await?);
        self.backup.seals.asked = Some(asked);
        self.backup.seals.is_of_closed_cluster = was_closed || self.cluster.may_lack_seals().await?;
        Ok(())
    }

    /// Adds the deletes and facts up to `newest` at least. Returns false if the log does not go on from the backup.
    async fn read_log(&mut self, index: Index, newest: Commit) -> Result<bool> {
        // A forced recovery has taken the log back, or else this barrier was lower than the last.
        if newest < self.backup.seals.through[index].commit {
            return Ok(false);
        }
        loop {
            let Some(records) = self.records_after(index, self.backup.seals.through[index]).await? else {
                return Ok(false);
            };
            for record in records {
                self.backup.seals.recent[index].extend(&record.deletes);
                self.backup.seals.recent_doubts.extend(facts_of(&record));
                self.backup.seals.through[index] = record.stamp;
            }
            self.file_recent(index).await?;
            if self.backup.seals.through[index].commit >= newest {
                return Ok(true);
            }
        }
    }

    /// The next records, unless the log does not go on from `through`.
    async fn records_after(&self, index: Index, through: CommitStamp) -> Result<Option<Vec<Arc<Record>>>> {
        let read = async |deadline| match self.cluster.log.kept_records(index, through.commit, deadline).await
        {
            Ok(reply) => Ok(reply.records),
            Err(Refusal::Expired { .. }) => Ok(Vec::new()),
            Err(refusal) => Err(Failure::passing(refusal)),
        };
        let records = self.cluster.retry("read the log", read).await?;
        let befores = std::iter::once(through).chain(records.iter().map(|record| record.stamp));
        for (record, before) in records.iter().zip(befores) {
            if !record.continues(before) && !self.skips_only_numbers(index, before, record).await? {
                return Ok(None);
            }
        }
        Ok((!records.is_empty()).then_some(records))
    }

    /// True after a restart of the log. After a forced recovery, the shards may have kept deletes that the log lost.
    async fn skips_only_numbers(&self, index: Index, before: CommitStamp, record: &Record) -> Result<bool> {
        if record.previous_hash != before.hash || !record.may_follow(before.commit) {
            return Ok(false);
        }
        let ask = async |deadline| {
            self.cluster.log.recoveries(index, 0.into(), deadline).await.map_err(Failure::passing)
        };
        Ok(self.cluster.retry("read the log's recoveries", ask).await?.resumed() <= before.commit)
    }

    async fn file_recent(&mut self, index: Index) -> Result<()> {
        let folder = self.new_folder();
        let new = |index, kind| Series::new(index, format!("{folder}/{index}/{kind}"));
        let Backup { archive, seals, .. } = &mut self.backup;
        self.own_deletes[index]
            .file(archive, &mut seals.deletes, new(index, "deletes"), &mut seals.recent[index])
            .await?;
        self.own_doubts
            .file(archive, &mut seals.doubts, new(Index::Keyword, "doubts"), &mut seals.recent_doubts)
            .await
    }

    /// What the backup already has stays, because a forced recovery may have lost some of it.
    ///
    /// The copy may take longer than the log keeps its records, and the next round would then have to copy again. So the
    /// log is read meanwhile.
    async fn copy_tombstones(&mut self) -> Result<()> {
        let (cluster, archive, progress) = (self.cluster, &self.backup.archive, &ProgressBar::hidden());
        let known = &Known::of(&self.backup).await?;
        let copier =
            Copier { cluster, archive, folder: self.new_folder(), with_puts: false, known, progress };
        let tails = PerIndex::<RefCell<Option<Tail>>>::default();
        let begin_tails = async |at: &PerIndex<CommitStamp>| {
            at.iter().for_each(|(index, &through)| {
                _ = tails[index].replace(Some(Tail { through, deletes: Vec::new(), doubts: Vec::new() }))
            });
            Ok(())
        };
        let read_tails = try_join_all(Index::ALL.map(|index| self.read_tail(index, &tails[index])));
        let (Copied { deletes, doubts, .. }, ()) = tokio::select! {
            copied = copier.run(begin_tails) => copied?,
            Err(error) = read_tails => return Err(error),
        };
        self.backup.seals.deletes.extend(deletes.into_iter().filter(|series| series.files > 0));
        self.backup.seals.doubts.extend(doubts);
        for index in Index::ALL {
            let Tail { through, deletes, doubts } = tails[index].take().expect("the copy began it");
            self.backup.seals.recent[index].extend(deletes);
            self.backup.seals.recent_doubts.extend(doubts);
            self.backup.seals.through[index] = through;
            self.file_recent(index).await?;
        }
        Ok(())
    }

    /// Ends if the log does not go on from the tail, which the next round finds too.
    async fn read_tail(&self, index: Index, tail: &RefCell<Option<Tail>>) -> Result<()> {
        loop {
            sleep(TAIL_PAUSE).await;
            let Some(through) = tail.borrow().as_ref().map(|tail| tail.through) else { continue };
            let Some(records) = self.records_after(index, through).await? else { return Ok(()) };
            let mut tail = tail.borrow_mut();
            let tail = tail.as_mut().expect("it has begun");
            for record in records {
                tail.deletes.extend(&record.deletes);
                tail.doubts.extend(facts_of(&record));
                tail.through = record.stamp;
            }
        }
    }

    fn new_folder(&self) -> String {
        format!("{}/{}", self.backup.later_folder(), self.cluster.unique_name())
    }

    /// Tells the log what is saved, which is how a follower that has stopped is noticed.
    async fn report(&self, index: Index) -> Result<()> {
        let (id, copied) = (&self.name, self.backup.seals.through[index].commit);
        let report = async |deadline| match self.cluster.log.follow(index, id, Some(copied), deadline).await {
            // The next round finds that out too, and mends it.
            Ok(_) | Err(LogError::Rejected(Rejection::CommitExpired { .. })) => Ok(()),
            Err(error) => Err(error.into()),
        };
        self.cluster.retry("register the follower", report).await
    }
}

/// The name of each backup that has been followed, and by how many commits it trails each index.
pub async fn followers(cluster: &Cluster) -> Result<BTreeMap<String, PerIndex<Option<u64>>>> {
    let mut followers = BTreeMap::<_, PerIndex<_>>::new();
    for index in Index::ALL {
        let status = cluster.sequencer(index).await?;
        for (id, copied) in status.followers {
            followers.entry(id).or_default()[index] = Some(status.saved.commit.0.saturating_sub(copied.0));
        }
    }
    Ok(followers)
}

/// The marks of places may be left off, if only one row has that id.
pub async fn remove_follower(cluster: &Cluster, id: &str) -> Result<()> {
    let names = Vec::from_iter(followers(cluster).await?.into_keys());
    let places =
        names.iter().filter(|name| name.strip_prefix(id).is_some_and(|rest| rest.starts_with(['-', '@'])));
    match &Vec::from_iter(places)[..] {
        _ if names.iter().any(|name| name == id) => unlist(cluster, id).await,
        [only] => unlist(cluster, only).await,
        _ => Err(Error::NoSuchFollower),
    }
}

async fn unlist(cluster: &Cluster, id: &str) -> Result<()> {
    for index in Index::ALL {
        let remove =
            async |deadline| Failure::unless_gone(cluster.log.follow(index, id, None, deadline).await);
        cluster.retry("remove the follower", remove).await?;
    }
    Ok(())
}
