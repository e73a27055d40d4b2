//! Keeps a veiled draft's vectors out of a restored cluster, if the old cluster has replaced them.
//!
//! A correction uses its draft's vectors until it has its own. Writers deliver it again in any order, so its text would show
//! vectors that the old cluster had sealed for good. A follower notes which of the backup's vectors have been replaced, and a
//! restore leaves those out whose text is veiled. That loses nothing, since their replacements are delivered again too.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    time::Duration,
};

use futures::TryStreamExt;
use tidemark_core::{
    DocKey, FilingFact, Index, MarkKind, PutStamp, Revision, Seals, Settled, Veil,
    record::{Put, Record},
    short_hash,
};
use tidemark_wire::shard::Standing;
use tokio::time::timeout;

use crate::{Backup, Cluster, Manifest, error::Result};

const VECTOR_INDEXES: [Index; 2] = [Index::Dense, Index::Token];

/// For the filings of one file of veils. The seals come from the log, and must be copied even if the shards are gone.
const SHARDS_PATIENCE: Duration = Duration::from_secs(10);

impl Manifest {
    /// It names this backup, since the restored cluster and its own backups inherit it.
    fn replacement_note(&self, key: DocKey, index: Index) -> Settled {
        Settled { key, nonce: short_hash(&("replaced vector", &self.id, index)), public: None }
    }

    /// The notes that a record's vector marks call for.
    pub(crate) fn replacements_in(&self, record: &Record) -> Vec<FilingFact> {
        let mut notes = Vec::new();
        for fact in record.facts.iter() {
            if let FilingFact::VectorMark(mark) = fact
                && mark.kind == MarkKind::Replaced
            {
                let later = VECTOR_INDEXES.into_iter().filter(|&it| mark.at[it] > self.at[it].commit);
                notes.extend(later.map(|index| FilingFact::from(self.replacement_note(mark.key, index))));
            }
        }
        notes
    }
}

/// The vectors that a restore leaves out, each with the revision through which its filing is veiled.
#[derive(Default)]
pub(crate) struct DraftVectors(BTreeMap<(DocKey, Index), Revision>);

impl DraftVectors {
    pub fn has(&self, index: Index, put: &Put) -> bool {
        self.0.get(&(put.key, index)).is_some_and(|&through| put.revision <= through)
    }
}

fn veiled_through(veils: &[Veil]) -> Revision {
    Seals { veils, ..Seals::default() }.vectors_through(false)
}

impl Backup {
    async fn noted_replacements(&self) -> Result<BTreeSet<(DocKey, Index)>> {
        let (mut files, mut noted) = (pin!(self.doubts()), BTreeSet::new());
        while let Some(facts) = files.try_next().await? {
            for fact in facts {
                let FilingFact::Settled(note) = fact else { continue };
                let vectors = VECTOR_INDEXES.into_iter().map(|index| (note.key, index));
                noted.extend(
                    vectors.filter(|&(key, index)| note == self.manifest.replacement_note(key, index)),
                );
            }
        }
        Ok(noted)
    }

    /// A put that a shard gave back after a forced recovery is born again, but keeps its version.
    fn is_replaced(&self, index: Index, now: &Standing) -> bool {
        now.born[index] > self.manifest.at[index].commit
            && (now.held[index] > Some(veiled_through(&now.veils))
                || now.stamps[index] >= PutStamp::at(self.commits()[index]))
    }

    /// Asks the shards about the veiled filings, since a mark is saved only once a request names a past view.
    pub(crate) async fn unnoted_replacements(&self, cluster: &Cluster) -> Result<Vec<FilingFact>> {
        let (mut files, mut replaced) = (pin!(self.veils()), BTreeSet::new());
        while let Some(veils) = files.try_next().await? {
            let standings = cluster.standings(Vec::from_iter(veils.iter().map(|veil| veil.key)).into_iter());
            let Ok(Ok(standings)) = timeout(SHARDS_PATIENCE, standings).await else { break };
            for (key, now) in standings.into_iter().filter(|(_, now)| !now.veils.is_empty()) {
                let indexes = VECTOR_INDEXES.into_iter().filter(|&index| self.is_replaced(index, &now));
                replaced.extend(indexes.map(|index| (key, index)));
            }
        }
        if !replaced.is_empty() {
            replaced = &replaced - &self.noted_replacements().await?;
        }
        Ok(replaced
            .into_iter()
            .map(|(key, index)| self.manifest.replacement_note(key, index).into())
            .collect())
    }

    pub(crate) async fn draft_vectors(&self) -> Result<DraftVectors> {
        let replaced = self.noted_replacements().await?;
        if replaced.is_empty() {
            return Ok(DraftVectors::default());
        }
        let mut veiled = BTreeMap::from_iter(replaced.iter().map(|&(key, _)| (key, Vec::new())));
        for veil in self.veils().try_concat().await? {
            veiled.entry(veil.key).and_modify(|veils| veils.push(veil));
        }
        let mut texts = pin!(self.keyword_puts());
        while let Some(puts) = texts.try_next().await? {
            for put in puts {
                let fields = || tidemark_keyword::fields_of(&put.content).unwrap_or_default();
                let spare_it =
                    |veils: &Vec<Veil>| Veil::first_covering(veils, put.version(), fields).is_none();
                if veiled.get(&put.key).is_some_and(spare_it) {
                    veiled.remove(&put.key);
                }
            }
        }
        let drafts = replaced.into_iter().filter_map(|it| Some((it, veiled_through(veiled.get(&it.0)?))));
        Ok(DraftVectors(drafts.collect()))
    }
}
