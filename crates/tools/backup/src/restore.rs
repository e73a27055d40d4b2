//! Filling an empty cluster from a backup, through its log.
//!
//! Every delete, withholding and rule is saved before the first put is sent. A restored put keeps its stamp, which is lower
//! than any that the new cluster gives. So it is harmless to send everything again, and writers may work meanwhile.
//!
//! Each index's sequencer knows of the restore while it runs. That tells a second run that the documents it finds are
//! its own, and keeps the cluster closed to analysts.

use futures::{TryStreamExt, future::try_join_all};
use indicatif::ProgressBar;
use tidemark_core::{
    Commit, Index, Level, Model, PerIndex, RankingHistory, RoleChange, TextHash, TokenBits, record::Put,
};
use tidemark_log::Submission;
use tidemark_wire::{
    log::StandIn,
    map::Settings,
    shard::{Progress, Room},
};
use tokio::time::{Instant, sleep_until};

use crate::{
    Backup, Cluster, Follower, Seals,
    cluster::Failure,
    contents::{FILES_AT_ONCE, Puts},
    error::{Error, Result},
    offsets,
    overtaken::Overtaken,
    sealing::Sealing,
};

/// A backup, and a cluster that has been found fit to take it.
pub struct Restore<'a> {
    cluster: &'a Cluster,
    backup: &'a Backup,
    seals_missing: bool,
    old_cluster: Option<&'a Cluster>,
}

impl<'a> Restore<'a> {
    /// Checks the cluster and every file, and changes nothing.
    pub async fn prepare(cluster: &'a Cluster, backup: &'a Backup, progress: &ProgressBar) -> Result<Self> {
        check_vectors(&backup.manifest.settings, &cluster.settings)?;
        let restore = Self { cluster, backup, seals_missing: false, old_cluster: None };
        restore.check_vacant().await?;
        backup.verify(progress).await?;
        backup.archive.check_level(cluster.env.level())?;
        // That may have taken hours.
        restore.check_vacant().await?;
        Ok(restore)
    }

    /// Says whether the old cluster may have had seals that the backup lacks.
    pub fn with_seals_missing(self, seals_missing: bool) -> Self {
        Self { seals_missing, ..self }
    }

    /// Names the backup's cluster, whose seals are then read once more after the puts.
    pub fn with_seals_from(self, old_cluster: Option<&'a Cluster>) -> Self {
        Self { old_cluster, ..self }
    }

    /// The cluster's token bits, if they are fewer than the backup's. Token vectors are then rounded again.
    pub fn fewer_token_bits(&self) -> Option<TokenBits> {
        Some(self.cluster.settings.token_bits).filter(|&bits| bits < self.backup.manifest.settings.token_bits)
    }

    /// Returns, once everything is readable, the seals that were restored.
    pub async fn run(self, progress: &ProgressBar) -> Result<Seals> {
        let offsets = self.offsets().await?;
        let slot_ends = Instant::now() + offsets::SLOT_TIME;
        self.backup.begin_restore(self.cluster, offsets).await?;
        if self.seals_missing {
            self.close().await?;
        }

        self.backup.begin("restoring", progress);
        let sealing = &Sealing::new(self.cluster, self.backup);
        sealing.unite(self.backup, progress).await?;
        let has_earlier_rows = !self.is_empty().await?;
        let overtaken = Overtaken::new(self.cluster);
        let put = |(index, puts)| self.put(index, puts, sealing, &overtaken, progress);
        self.backup.puts().try_for_each_concurrent(FILES_AT_ONCE, put).await?;
        overtaken.mark_vectors().await?;
        let followed = self.unite_last_seals(sealing).await?;
        if has_earlier_rows || followed.seals.orders != self.backup.seals.orders {
            sealing.test_earlier_rows().await?;
        }
        // The old cluster may have been recovered by force meanwhile.
        let is_closed_since = followed.seals.is_of_closed_cluster && !self.seals_missing;
        if is_closed_since {
            self.close().await?;
        }
        let are_seals_missing = self.seals_missing || is_closed_since;
        self.inherit_roles(&followed.seals).await?;
        self.inherit_receipt_keys(&followed.seals, are_seals_missing).await?;
        sealing.await_sweeps().await?;
        self.cluster.current_progress().await?;
        sleep_until(slot_ends).await;

        // Only these marks let a second run in, so they go when no work is left.
        let log = &self.cluster.log;
        for index in Index::ALL {
            let remove = async |deadline| {
                Failure::unless_gone(log.end_restore(index, &self.backup.manifest.id, deadline).await)
            };
            self.cluster.retry("end the restore", remove).await?;
        }
        self.cluster.current_progress().await?;
        Ok(followed.seals)
    }

    async fn close(&self) -> Result<()> {
        let close = async |deadline| Ok(self.cluster.log.close(deadline).await?);
        self.cluster.retry("close the cluster", close).await.map(drop)
    }

    /// Adds what the old cluster has sealed during the restore, and returns the backup with all of it.
    async fn unite_last_seals(&self, sealing: &Sealing<'_>) -> Result<Backup> {
        let Some(old_cluster) = self.old_cluster else { return Ok(self.backup.clone()) };
        let follower = Follower::start(old_cluster, self.backup.clone()).await;
        let followed = follower.map_err(|error| Error::LastSeals(error.into()))?.into_backup();
        if followed.seals.contents() != self.backup.seals.contents() {
            sealing.unite(&followed, &ProgressBar::hidden()).await?;
        }
        Ok(followed)
    }

    /// A role that an admin has already given to another field in this cluster stays there.
    async fn inherit_roles(&self, seals: &Seals) -> Result<()> {
        let Some(saved) = seals.roles.clone() else { return Ok(()) };
        let (own, usual) = (self.cluster.roles().await?, RankingHistory::default().newest_roles().clone());
        let change = RoleChange {
            searchable: (own.searchable == usual.searchable).then_some(saved.searchable),
            title: (own.title == usual.title).then_some(saved.title),
            citation: (own.citation == usual.citation).then_some(saved.citation),
            date: (own.date == usual.date).then_some(saved.date),
        };
        if change.applied_to(&own) == own {
            return Ok(());
        }
        let give = async |deadline| Ok(self.cluster.log.change_roles(change.clone(), deadline).await?);
        self.cluster.retry("give the fields their roles", give).await.map(drop)
    }

    /// From here on the old cluster's receipts open, so its seals must be in place.
    async fn inherit_receipt_keys(&self, seals: &Seals, are_seals_missing: bool) -> Result<()> {
        let mut keys = seals.receipt_keys.clone();
        let backed_up = self.backup.manifest.at.map(|stamp| stamp.time);
        if let Some(own) = keys.first_mut() {
            own.losses.note_backup(backed_up);
        }
        if are_seals_missing {
            keys.iter_mut().for_each(|key| key.losses.add_as_inherited());
        }
        self.cluster.receipt_keys(&keys).await.map(drop)
    }

    /// Moves the commit numbers that clients see above the old cluster's, so that none of those is taken for one here.
    async fn offsets(&self) -> Result<PerIndex<u64>> {
        let now = self.cluster.newest().await?.keyword.time.max(self.cluster.env.now());
        let Backup { manifest, seals, .. } = self.backup;
        let old_newest = seals.commits().values().copied().max().unwrap_or_default();
        Ok(offsets::choose(now, manifest.at.keyword.time, old_newest, || self.cluster.env.random()))
    }

    async fn is_empty(&self) -> Result<bool> {
        let partitions = self.cluster.current_progress().await?;
        Ok(partitions.iter().flat_map(|it| it.documents.values()).all(|&count| count == 0))
    }

    /// Deletes are no obstacle: an operator may add the seals that the backup lacks before restoring it.
    async fn check_vacant(&self) -> Result<()> {
        let mut is_rerun = false;
        for index in Index::ALL {
            for (stand_in, _) in self.cluster.sequencer(index).await?.stand_ins {
                match stand_in {
                    StandIn::Restore(id) if id == self.backup.manifest.id => is_rerun = true,
                    StandIn::Restore(id) => return Err(Error::OtherRestore(id.escape_debug().to_string())),
                    StandIn::Backup | StandIn::Loss => {}
                }
            }
        }
        if self.is_empty().await? || is_rerun {
            return Ok(());
        }
        // A restore's last step puts its backup's key next to the cluster's own.
        let keys = self.cluster.receipt_keys(&[]).await?;
        let made = self.backup.manifest.at.map(|stamp| stamp.time);
        if keys.get(1).and_then(|key| key.losses.backup()) != Some(made) {
            return Err(Error::NotEmpty);
        }
        Err(Error::AlreadyRestored)
    }

    /// Waits for the shards that take the puts, which keeps the restore to their pace and their disks' room.
    async fn put(
        &self,
        index: Index,
        Puts { mut puts, pasts }: Puts,
        sealing: &Sealing<'_>,
        overtaken: &Overtaken<'_>,
        progress: &ProgressBar,
    ) -> Result<()> {
        let fewer_bits = self.fewer_token_bits().filter(|_| index == Index::Token);
        let keeps_hashes = self.cluster.env.level() >= Level::L8;
        for put in
            puts.iter_mut().filter(|_| index != Index::Keyword && (fewer_bits.is_some() || !keeps_hashes))
        {
            let (hash, vectors) = TextHash::split(&put.content);
            let vectors =
                fewer_bits.map_or(vectors.clone(), |bits| tidemark_vector::reduce_tokens(bits, &vectors));
            put.content = TextHash::join(hash.filter(|_| keeps_hashes), vectors);
        }
        let serving = self.cluster.serving();
        let mut partitions = Vec::from_iter(puts.iter().map(|put| serving.slots(serving.of_key(put.key))));
        partitions.dedup();
        let rows = puts.len() as u64;
        let texts = if index == Index::Keyword { puts.clone() } else { Vec::new() };
        let mut commit = Commit::ZERO;
        for mut submission in submissions(index, puts) {
            submission.directives.extend(pasts.directive_for(&submission.puts));
            commit = sealing.submit(index, submission).await?.commit;
        }
        let obstacle = |progress: &Progress| match progress.room {
            Room::DeletesOnly => Some("its disk is nearly full"),
            _ => (progress.applied[index].commit < commit).then_some("it is behind the log"),
        };
        try_join_all(partitions.into_iter().map(|slots| self.cluster.wait_for(slots.start, obstacle)))
            .await?;
        overtaken.look_at(&texts, commit).await?;
        progress.inc(rows);
        Ok(())
    }
}

/// A model is known by its fingerprint, since its folder may have moved.
fn check_vectors(backup: &Settings, cluster: &Settings) -> Result<()> {
    let identity = |settings: &Settings| {
        let models = settings.models.clone().map(|it| (it.dense.fingerprint, it.token.fingerprint));
        (settings.dense_dims, settings.token_dims, models)
    };
    let describe = |Settings { dense_dims, token_dims, models, .. }: &Settings| {
        let named = |model: &Model| format!("{model} ({:.12})", model.fingerprint);
        let models =
            models.as_ref().map(|it| format!("the models {} and {}", named(&it.dense), named(&it.token)));
        let models = models.as_deref().unwrap_or("no models");
        format!("{dense_dims} dense and {token_dims} token dimensions with {models}")
    };
    if identity(backup) == identity(cluster) {
        return Ok(());
    }
    Err(Error::OtherVectors { backup: describe(backup), cluster: describe(cluster) })
}

/// Cuts a file's puts by the unpacked size of their texts, since a shard indexes each submission all at once.
fn submissions(index: Index, puts: Vec<Put>) -> Vec<Submission> {
    const FULL_TEXT_BYTES: usize = 32 << 20;
    let mut submissions = vec![Submission::default()];
    for put in puts {
        if submissions.last().is_some_and(|last| last.text_bytes >= FULL_TEXT_BYTES) {
            submissions.push(Submission::default());
        }
        let last = submissions.last_mut().expect("there is one from the start");
        if index == Index::Keyword {
            last.text_bytes += tidemark_keyword::text_bytes(&put.content);
        }
        last.puts.push(put);
    }
    submissions
}

#[cfg(test)]
mod tests {
    use tidemark_core::Models;

    use super::*;

    fn settings(partitions: u16, model: Option<(&str, &str)>) -> Settings {
        let models = model.map(|(name, fingerprint)| {
            let model = Model { name: name.into(), revision: None, fingerprint: fingerprint.into() };
            Models { dense: model.clone(), token: model }
        });
        let (retention_ms, lag_bound_ms) = (60_000, 10_000);
        Settings {
            partitions,
            replicas: 1,
            dense_dims: 8,
            token_dims: 8,
            retention_ms,
            lag_bound_ms,
            models,
            token_bits: TokenBits::Eight,
        }
    }

    #[test]
    fn models_match_by_their_fingerprints_alone() {
        let backup = settings(2, Some(("/models/a", "1f")));
        let fits = |model| check_vectors(&backup, &settings(5, model)).is_ok();
        assert!(fits(Some(("/moved/a", "1f"))));
        assert!(!fits(Some(("/models/a", "2e"))));
        assert!(!fits(None));
    }
}
