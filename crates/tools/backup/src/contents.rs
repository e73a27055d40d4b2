//! What a backup is made of.
//!
//! Two files say what belongs to it: the manifest, written once and last, and the seals file, which a follower
//! replaces. Each names only files that were saved before it. All other files are written once, under a name
//! with a random part, so neither a crash nor a second writer can spoil what those two describe.

use std::{collections::BTreeSet, sync::Arc};

use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tidemark_core::{
    Commit, CommitStamp, Commits, Doubt, FieldRoles, FilingFact, Index, Numbering, PerIndex, PutStamp,
    Timestamp, Veil,
    record::{Delete, Put, Record, UnstampedPut},
    stored::or_default,
};
use tidemark_seals::RuleId;
use tidemark_wire::{
    log::Awaited,
    map::{EightBitSettings, Settings},
    receipts::ReceiptKey,
    shard::Pasts,
};

use crate::{
    Archive,
    error::{Error, Result},
    orders::OrdersFile,
};

pub const MANIFEST: &str = "manifest";

/// Files of about 4 MiB that are on their way at once. This bounds memory.
pub const FILES_AT_ONCE: usize = 12;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Manifest<S = Settings> {
    /// Random, and then the mark of the place where it was made. It names the folder of the other files.
    pub id: String,
    pub cluster: u128,
    pub settings: S,
    pub at: PerIndex<CommitStamp>,
    pub(crate) puts: Vec<Series>,
    /// The commits in `at`, as clients saw them. Format 4 ends before this field.
    #[serde(deserialize_with = "or_default")]
    pub(crate) outer_at: Option<Commits>,
    /// The clusters that `cluster` was restored from, directly or not.
    #[serde(deserialize_with = "or_default")]
    pub(crate) ancestors: BTreeSet<u128>,
    /// Unused, but part of the format.
    #[serde(deserialize_with = "or_default")]
    pub(crate) _removals: Vec<Series>,
}

impl From<Manifest<EightBitSettings>> for Manifest {
    fn from(old: Manifest<EightBitSettings>) -> Self {
        let Manifest { id, cluster, settings, at, puts, outer_at, ancestors, _removals } = old;
        Self { id, cluster, settings: settings.into(), at, puts, outer_at, ancestors, _removals }
    }
}

/// Every delete, doubt, release and seal order up to some commits: those at the manifest's, and what a follower has added.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Seals {
    pub through: PerIndex<CommitStamp>,
    pub(crate) deletes: Vec<Series>,
    /// Too few to be worth a file yet.
    pub(crate) recent: PerIndex<Vec<Delete>>,
    /// Absent if the cluster has never had an order.
    pub(crate) orders: Option<OrdersFile>,
    /// Up to format 4, what the cluster's clients saw added to its commit numbers.
    pub(crate) commit_offset: u64,
    /// They open the cluster's receipts, also those made after the backup.
    pub(crate) receipt_keys: Vec<ReceiptKey>,
    /// The indexes' writers when the backup was made. Format 1 does not have them.
    pub(crate) writers: Option<PerIndex<Awaited>>,
    /// The times from which the indexes' staleness counted then. Format 2 ends before this field.
    #[serde(deserialize_with = "or_default")]
    pub(crate) complete_through: Option<PerIndex<Timestamp>>,
    /// Unused, but part of the format.
    #[serde(deserialize_with = "or_default")]
    pub(crate) _era: u64,
    /// Those of the rules that the cluster has lost.
    #[serde(deserialize_with = "or_default")]
    pub lost_rules: BTreeSet<RuleId>,
    /// By the command's own clock, a time before it asked for the commits in `through`.
    #[serde(deserialize_with = "or_default")]
    pub(crate) asked: Option<Timestamp>,
    /// The cluster was closed when it was last read, so it lacked seals from before that.
    #[serde(deserialize_with = "or_default")]
    pub is_of_closed_cluster: bool,
    /// The commits in `through`, as clients saw them. Format 4 ends before this field.
    #[serde(deserialize_with = "or_default")]
    pub(crate) outer_through: Option<Commits>,
    /// Only formats 5 to 8 added to this and the next.
    #[serde(deserialize_with = "or_default")]
    pub(crate) veils: Vec<Series>,
    #[serde(deserialize_with = "or_default")]
    pub(crate) recent_veils: Vec<Veil>,
    /// Unused, but part of the format.
    #[serde(deserialize_with = "or_default")]
    pub(crate) _were_rules_in_doubt: bool,
    /// The roles of the cluster's fields when it was last read. Format 6 ends before this field.
    #[serde(deserialize_with = "or_default")]
    pub(crate) roles: Option<FieldRoles>,
    /// Doubts and their releases.
    #[serde(deserialize_with = "or_default")]
    pub(crate) doubts: Vec<Series>,
    /// Too few to be worth a file yet.
    #[serde(deserialize_with = "or_default")]
    pub(crate) recent_doubts: Vec<FilingFact>,
}

#[derive(Deserialize)]
struct SealsOfFormat1 {
    through: PerIndex<CommitStamp>,
    _followed: bool,
    deletes: Vec<Series>,
    recent: PerIndex<Vec<Delete>>,
}

impl From<SealsOfFormat1> for Seals {
    fn from(SealsOfFormat1 { through, deletes, recent, .. }: SealsOfFormat1) -> Self {
        Self { through, deletes, recent, ..Self::default() }
    }
}

/// A file of puts. It ends before their pasts if they have none, as all do before level 8.
#[derive(Deserialize)]
pub(crate) struct Puts {
    pub puts: Vec<Put>,
    #[serde(deserialize_with = "or_default")]
    pub pasts: Pasts,
}

/// Numbered files of one index's puts, deletes or facts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Series {
    pub index: Index,
    pub prefix: String,
    pub files: u64,
    pub rows: u64,
}

impl Series {
    pub fn new(index: Index, prefix: String) -> Self {
        Self { index, prefix, files: 0, rows: 0 }
    }

    fn name(&self, file: u64) -> String {
        format!("{}-{file:06}", self.prefix)
    }

    pub async fn append<T: Serialize>(&mut self, archive: &Archive, rows: &[T]) -> Result<()> {
        self.append_file(archive, &rows, rows.len()).await
    }

    /// Writes a file of [`Puts`].
    pub async fn append_puts(&mut self, archive: &Archive, puts: &[Put], pasts: Pasts) -> Result<()> {
        match pasts.0.is_empty() {
            true => self.append(archive, puts).await,
            false => self.append_file(archive, &(puts, pasts), puts.len()).await,
        }
    }

    async fn append_file(&mut self, archive: &Archive, contents: &impl Serialize, rows: usize) -> Result<()> {
        archive.write(&self.name(self.files), contents).await?;
        self.files += 1;
        self.rows += rows as u64;
        Ok(())
    }

    /// Ends the series before its first missing file, and says whether there was one.
    pub async fn cut_at_missing<T: DeserializeOwned>(&mut self, archive: &Archive) -> Result<bool> {
        let names = Vec::from_iter((0..self.files).map(|file| self.name(file)));
        let reads = stream::iter(&names).map(|name| archive.read::<Vec<T>>(name));
        let (mut reads, mut files, mut rows) = (reads.buffered(FILES_AT_ONCE), 0, 0);
        while let Some(read) = reads.next().await {
            if let Err(Error::Missing(_)) = read {
                (self.files, self.rows) = (files, rows);
                return Ok(true);
            }
            (files, rows) = (files + 1, rows + read?.len() as u64);
        }
        Ok(false)
    }
}

impl Manifest {
    pub fn documents(&self) -> PerIndex<u64> {
        let of = |index| self.puts.iter().filter(move |series| series.index == index);
        PerIndex::from_fn(|index| of(index).map(|series| series.rows).sum())
    }
}

impl Seals {
    /// Every delete that the cluster had at this time is in the backup. Commit times never go back, so they stay
    /// ahead for as long as the log nodes' clocks once were.
    pub fn reach(&self) -> Timestamp {
        self.through.values().map(|stamp| stamp.time).chain(self.asked).min().unwrap_or_default()
    }

    /// Differs once a follower has added anything.
    pub fn contents(&self) -> impl PartialEq + use<> {
        (self.count(), self.fact_count(), self.orders.clone())
    }

    pub fn rule_count(&self) -> u64 {
        self.orders.as_ref().map_or(0, |file| file.rules)
    }

    /// The commits that they reach, as the cluster's clients saw them.
    pub fn commits(&self) -> Commits {
        self.outer_through.unwrap_or_else(|| self.as_clients_saw(&self.through))
    }

    /// For the commits of a file of format 4 or earlier.
    fn as_clients_saw(&self, stamps: &PerIndex<CommitStamp>) -> Commits {
        stamps.map(|stamp| Commit(stamp.commit.0 + self.commit_offset))
    }

    /// Its withholdings and releases. One that a follower has copied again counts again.
    pub fn fact_count(&self) -> u64 {
        let filed = self.veils.iter().chain(&self.doubts).map(|series| series.rows).sum::<u64>();
        filed + (self.recent_veils.len() + self.recent_doubts.len()) as u64
    }

    pub fn count(&self) -> u64 {
        let recent = self.recent.values().map(|deletes| deletes.len() as u64);
        self.deletes.iter().map(|series| series.rows).chain(recent).sum()
    }
}

#[derive(Clone)]
pub struct Backup {
    pub(crate) archive: Archive,
    pub manifest: Manifest,
    pub seals: Seals,
    /// The seals file as this run last read or wrote it. No other version is ever replaced.
    pub(crate) stored_seals: Arc<[u8]>,
}

impl Backup {
    pub async fn open(archive: Archive) -> Result<Self> {
        let manifest =
            Self::manifest(&archive).await?.ok_or_else(|| Error::NoManifest(archive.to_string()))?;
        let id = manifest.id.clone();
        let mut backup = Self { archive, manifest, seals: Seals::default(), stored_seals: Arc::default() };
        backup.read_seals().await?;
        backup.archive.continue_backup(&id);
        Ok(backup)
    }

    /// Takes the stored seals in place of this run's, if another run has replaced them. Returns whether one has.
    pub(crate) async fn read_seals(&mut self) -> Result<bool> {
        let name = seals_name(&self.manifest);
        let bytes = self.archive.fetch(&name).await?;
        let is_new = self.stored_seals.is_empty() || bytes != *self.stored_seals;
        if is_new {
            self.seals = self.archive.decode_either(&name, &bytes, 1, |old: SealsOfFormat1| old.into())?;
            self.stored_seals = bytes.into();
        }
        Ok(is_new)
    }

    /// Fails if the backup has been removed, or another has taken its place.
    pub(crate) async fn check_presence(&self) -> Result<()> {
        match Self::manifest(&self.archive).await? {
            Some(found) if found.id == self.manifest.id => Ok(()),
            _ => Err(Error::Away(self.archive.to_string())),
        }
    }

    /// The commits that it is a copy of, as the cluster's clients saw them.
    pub fn commits(&self) -> Commits {
        self.manifest.outer_at.unwrap_or_else(|| self.seals.as_clients_saw(&self.manifest.at))
    }

    /// Reads every file, and checks it.
    pub async fn verify(&self, progress: &ProgressBar) -> Result<()> {
        self.begin("verifying", progress);
        let count = async |rows: usize| {
            progress.inc(rows as u64);
            Ok(())
        };
        self.orders().await?;
        self.facts().try_for_each(|facts| count(facts.len())).await?;
        self.deletes().try_for_each(|(_, deletes)| count(deletes.len())).await?;
        self.puts().try_for_each(|(_, file)| count(file.puts.len())).await
    }

    pub(crate) async fn manifest(archive: &Archive) -> Result<Option<Manifest>> {
        match archive.read_either(MANIFEST, 5, |old: Manifest<EightBitSettings>| old.into()).await {
            Err(Error::Missing(_)) => Ok(None),
            found => found.map(Some),
        }
    }

    pub(crate) async fn save_first_seals(&self) -> Result<()> {
        self.archive.write_once(&seals_name(&self.manifest), &self.seals).await
    }

    /// Returns false, and saves nothing, if another run has replaced the file since this one read it.
    pub(crate) async fn save_seals(&mut self) -> Result<bool> {
        self.archive.replace(&seals_name(&self.manifest), &mut self.stored_seals, &self.seals).await
    }

    /// Makes the backup whole.
    pub(crate) async fn save_manifest(&mut self) -> Result<()> {
        self.archive.write_once(MANIFEST, &self.manifest).await?;
        // The one that was there may be this run's own, if the store's first answer was lost.
        let saved = Self::manifest(&self.archive).await?;
        if saved.ok_or_else(|| Error::NoManifest(self.archive.to_string()))?.id != self.manifest.id {
            return Err(Error::AlreadyExists(self.archive.to_string()));
        }
        self.archive.continue_backup(&self.manifest.id);
        Ok(())
    }

    /// Sets a progress bar up for a pass over all rows.
    pub(crate) fn begin(&self, pass: &'static str, progress: &ProgressBar) {
        progress.reset();
        progress.set_message(pass);
        progress.set_length(
            self.manifest.documents().values().sum::<u64>() + self.seals.count() + self.seals.fact_count(),
        );
    }

    pub(crate) fn deletes(&self) -> impl Stream<Item = Result<(Index, Vec<Delete>)>> {
        let recent = self.seals.recent.iter().map(|(index, deletes)| Ok((index, deletes.clone())));
        read_files(self.seals.deletes.iter(), async |name| self.archive.read(&name).await)
            .chain(stream::iter(recent))
    }

    /// Its doubts and releases. An earlier release's veils come as doubts, and the store converts its other facts.
    pub(crate) fn facts(&self) -> impl Stream<Item = Result<Vec<FilingFact>>> {
        let Seals { veils, recent_veils, doubts, recent_doubts, .. } = &self.seals;
        let veils = read_files(veils.iter(), async |name| self.archive.read::<Vec<Veil>>(&name).await);
        let veils = veils.map_ok(|(_, veils)| of_veils(&veils).collect());
        let filed = read_files(doubts.iter(), async |name| self.archive.read(&name).await);
        let recent = [Ok(of_veils(recent_veils).collect()), Ok(recent_doubts.clone())];
        veils.chain(filed.map_ok(|(_, facts)| facts)).chain(stream::iter(recent))
    }

    /// Where followers put their files.
    pub(crate) fn later_folder(&self) -> String {
        format!("{}/later", self.manifest.id)
    }

    pub(crate) fn puts(&self) -> impl Stream<Item = Result<(Index, Puts)>> {
        read_files(self.manifest.puts.iter(), async |name| self.read_puts(&name).await)
    }

    /// Format 4 has no stamps, so its puts lose to any that a writer sends under the same revision.
    async fn read_puts(&self, name: &str) -> Result<Puts> {
        let stamped = |puts: Vec<UnstampedPut>| Puts {
            puts: puts.into_iter().map(|put| put.stamped(PutStamp::ZERO)).collect(),
            pasts: Pasts::default(),
        };
        self.archive.read_either(name, 4, stamped).await
    }
}

fn of_veils(veils: &[Veil]) -> impl Iterator<Item = FilingFact> {
    veils.iter().map(|veil| Doubt::of_veil(veil).into())
}

/// What a backup keeps of a record's facts. The log may still have records from before an upgrade.
pub(crate) fn facts_of(record: &Record) -> impl Iterator<Item = FilingFact> {
    let facts = record.facts.iter().filter(|it| matches!(it, FilingFact::Doubt(_) | FilingFact::Settled(_)));
    of_veils(&record.veils).chain(facts.cloned())
}

/// Takes a file from each series in turn, so that a restore keeps all indexes and partitions busy.
fn read_files<'a, T>(
    all: impl Iterator<Item = &'a Series> + Clone,
    read: impl AsyncFn(String) -> Result<T> + Copy,
) -> impl Stream<Item = Result<(Index, T)>> {
    let longest = all.clone().map(|series| series.files).max().unwrap_or(0);
    let files = (0..longest).flat_map(move |file| {
        all.clone().filter(move |series| file < series.files).map(move |series| (series, file))
    });
    let read = move |(series, file): (&'a Series, u64)| async move {
        Ok((series.index, read(series.name(file)).await?))
    };
    stream::iter(files).map(read).buffer_unordered(FILES_AT_ONCE)
}

pub(crate) fn outer(numbering: &Numbering, stamps: &PerIndex<CommitStamp>) -> Commits {
    numbering.outer_commits(stamps.map(|stamp| stamp.commit))
}

fn seals_name(manifest: &Manifest) -> String {
    format!("{}/seals", manifest.id)
}
