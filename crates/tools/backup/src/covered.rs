//! The backup's keyword puts that a seal by filter covers, and that no delete hides.
//!
//! The old cluster's sweep passed over such a put, so it had been replaced there. It must not be shown. But a delete binds its
//! revision in every index, and the replacement may have the same revision, or still use its vectors. So the put is left out, or
//! replaced if it has been restored already. It is deleted only if the old cluster has no use for its revision, and nothing else
//! would keep it out of sight: a delete also binds the lower revisions, which receipts may cite.
//!
//! A replacement of the same revision does not yield, so it may only take the place of what is known to be the restore's own.

use std::collections::{BTreeMap, BTreeSet};

use futures::TryStreamExt;
use tidemark_core::{
    Commit, DocKey, Index, PutStamp, Revision, View,
    record::{Delete, Put},
    sealing::may_be_in_use,
};
use tidemark_log::Submission;
use tidemark_wire::{
    seals::PastSeal,
    shard::{Content, ExportPuts, GetStandings, Held, Read, ShardCall, Standing},
};

use crate::{
    Backup, Cluster,
    cluster::Failure,
    error::{Error, Result},
};

/// Those that came after the backup.
pub(crate) struct SealsByFilter {
    /// They cover every put that matches.
    pub binding: Vec<PastSeal>,
    /// The old cluster never swept for these, as it can't for an imported one, and may show a filing that matches. They
    /// cover only the puts that it has replaced, which its receipts withhold.
    pub unswept: Vec<PastSeal>,
}

impl SealsByFilter {
    fn is_empty(&self) -> bool {
        self.binding.is_empty() && self.unswept.is_empty()
    }
}

pub(crate) struct Cover<'a> {
    pub seals: SealsByFilter,
    pub cluster: &'a Cluster,
    /// Without it, any revision may still be in use.
    pub old_cluster: Option<&'a Cluster>,
}

/// A keyword put as a cluster holds it.
#[derive(PartialEq)]
struct Version {
    revision: Revision,
    fields: String,
    text: String,
}

impl Version {
    /// In all that a seal by filter sees.
    fn is_like(&self, put: &Put) -> bool {
        self.revision == put.revision && self.fields == fields(put)
    }

    fn is(&self, put: &Put) -> bool {
        self.is_like(put) && tidemark_keyword::text_of(&put.content).is_ok_and(|text| text == self.text)
    }

    fn is_covered_by<'a>(&'a self, seals: impl Iterator<Item = &'a PastSeal>) -> bool {
        PastSeal::cover(seals, std::iter::once((self.revision, &*self.fields)))[0]
    }
}

/// What this run has copied from the old cluster. Nothing in the new cluster tells a copy from a writer's put.
pub(crate) struct Copies {
    made: BTreeMap<DocKey, Copied>,
    may_follow_others: bool,
}

impl Copies {
    /// An earlier run may have made some if the cluster has filings.
    pub fn new(may_follow_others: bool) -> Self {
        Self { made: BTreeMap::new(), may_follow_others }
    }
}

struct Copied {
    put: Put,
    /// They match it, but had ended when the old cluster still showed it.
    outlived: Vec<PastSeal>,
}

impl Cover<'_> {
    /// For each covered put that the old cluster no longer uses, the revision through which no index is to be restored.
    pub async fn retire_unused(&self, backup: &Backup) -> Result<BTreeMap<DocKey, Revision>> {
        let mut retired = BTreeMap::new();
        let Some(old_cluster) = self.old_cluster.filter(|_| !self.seals.is_empty()) else {
            return Ok(retired);
        };
        let mut files = std::pin::pin!(backup.keyword_puts());
        while let Some(puts) = files.try_next().await? {
            let mut unused = self.covered(&puts).await?;
            let standings = old_cluster.standings(unused.iter().map(|put| put.key)).await?;
            unused.retain(|put| !is_in_use(put.revision, &standings[&put.key]));
            retired.extend(unused.iter().map(|put| (put.key, put.revision)));
            // A rule also stops a writer that delivers the put again. A past seal does not.
            let past_seals = self.seals.binding.iter().filter(|seal| seal.swept_before.is_some());
            self.delete(matching(past_seals, &unused).into_iter().map(delete).collect()).await?;
        }
        Ok(retired)
    }

    /// Takes the covered puts out of those that are about to be restored.
    pub async fn keep_out(&self, puts: &mut Vec<Put>) -> Result<()> {
        let covered = self.covered(puts).await?;
        let keys = BTreeSet::from_iter(covered.iter().map(|put| put.key));
        puts.retain(|put| !keys.contains(&put.key));
        Ok(())
    }

    /// Takes back the covered puts that were restored before their seal was known. Returns false if it must be called
    /// again with newer seals, since it has found the old cluster further on than those.
    ///
    /// A copy may come to be covered in its turn. One can only stand in place of a put that some seal covers.
    pub async fn take_back(&self, backup: &Backup, copies: &mut Copies) -> Result<bool> {
        if self.seals.binding.is_empty() {
            return Ok(true);
        }
        let (all_seals, mut is_done) = (backup.seals_by_filter(|_| true).await?.binding, true);
        let mut files = std::pin::pin!(backup.keyword_puts());
        while let Some(puts) = files.try_next().await? {
            let mut deletes = Vec::new();
            let mut suspects = matching(all_seals.iter(), &Vec::from_iter(&puts));
            let standings = self.cluster.standings(suspects.iter().map(|put| put.key)).await?;
            suspects.retain(|put| standings[&put.key].held.keyword > Some(standings[&put.key].sealed));
            for put in suspects {
                let Some(held) = self.cluster.held(put.key).await? else { continue };
                let copied = copies.made.get(&put.key).filter(|copied| held.is(&copied.put));
                let outlived = copied.map_or(&[][..], |copied| &copied.outlived);
                if !held.is_covered_by(self.seals.binding.iter().filter(|seal| !outlived.contains(seal))) {
                    continue;
                }
                let is_own = copied.is_some() || held.is(put);
                match self.replacement(put.key, held.revision, held.is_like(put)).await? {
                    None if held.is_like(put) => deletes.push(delete(put)),
                    None => {}
                    Some(other) if self.meets_lifted_rule(&other, backup, &all_seals).await? => {
                        is_done = false;
                    }
                    // It was filed after the seal.
                    Some(same) if held.is(&same) => {}
                    Some(other) if is_own || other.revision > held.revision => {
                        is_done = false;
                        self.copy(other, &held, copies).await?;
                    }
                    // It may be sealed, or a correction that the old cluster lacks.
                    Some(other) if copies.may_follow_others || held.is_like(put) => {
                        return Err(Error::TwoContents { id: other.id, revision: other.revision });
                    }
                    // It is a writer's.
                    Some(_) => {}
                }
            }
            self.delete(deletes).await?;
        }
        Ok(is_done)
    }

    /// What the old cluster has in a revision's place, unless it is the backup's and a delete would do no harm. Any other
    /// may be a writer's, and public.
    async fn replacement(
        &self,
        key: DocKey,
        revision: Revision,
        is_the_backups: bool,
    ) -> Result<Option<Put>> {
        let Some(old_cluster) = self.old_cluster else { return Ok(None) };
        let is_wanted = async || -> Result<bool> {
            let standing = old_cluster.standings([key]).await?[&key].clone();
            let has_one = standing.sealed < revision && standing.held.keyword >= Some(revision);
            Ok(has_one && (!is_the_backups || is_in_use(revision, &standing)))
        };
        if !is_wanted().await? {
            return Ok(None);
        }
        let export = |view: View| ExportPuts { index: Index::Keyword, at: view.at.keyword, keys: vec![key] };
        let puts = old_cluster.ask_about(key, export).await;
        // The old cluster may have sealed it just now.
        if puts.is_err() && !is_wanted().await? {
            return Ok(None);
        }
        Ok(puts?.pop())
    }

    /// Whether the put matches one of the backup's rules that the old cluster has lifted since, and that would seal it here.
    async fn meets_lifted_rule(&self, put: &Put, backup: &Backup, all_seals: &[PastSeal]) -> Result<bool> {
        let Some(old_cluster) = self.old_cluster else { return Ok(false) };
        let book = old_cluster.seal_rules().await?;
        let rules = all_seals.iter().filter(|seal| seal.swept_before.is_none());
        let lifted = rules
            .filter(|rule| !book.rules.contains_key(&rule.id) && !backup.seals.lost_rules.contains(&rule.id));
        Ok(!matching(lifted, &[put]).is_empty())
    }

    async fn copy(&self, put: Put, replaced: &Version, copies: &mut Copies) -> Result<()> {
        let is_yielding = put.revision > replaced.revision;
        let mut stamp = PutStamp::ZERO;
        if !is_yielding {
            // A writer may have come while the old cluster was asked. One that comes later gets a higher stamp.
            let passed = self.cluster.passed().await?;
            stamp = PutStamp::after(tidemark_core::Commit(
                passed.stamps.keyword.commit.0 + passed.terms.numbering.offsets.keyword,
            ));
            if self.cluster.held(put.key).await?.as_ref() != Some(replaced) {
                return Ok(());
            }
        }
        let (puts, text_bytes) =
            (vec![Put { stamp, ..put.clone() }], tidemark_keyword::text_bytes(&put.content));
        let submission = Submission { puts, text_bytes, ..Submission::default() };
        self.cluster.submit(Index::Keyword, submission).await?;

        let ended = self.seals.binding.iter().filter(|seal| seal.swept_before.is_some());
        let outlived = ended.filter(|&seal| !matching(std::iter::once(seal), &[&put]).is_empty());
        copies.made.insert(put.key, Copied { outlived: outlived.cloned().collect(), put });
        Ok(())
    }

    async fn covered<'a>(&self, puts: &'a [Put]) -> Result<Vec<&'a Put>> {
        if self.seals.is_empty() {
            return Ok(Vec::new());
        }
        let puts = Vec::from_iter(puts);
        let mut covered = self.cluster.unsealed(matching(self.seals.binding.iter(), &puts)).await?;
        let Some(old_cluster) = self.old_cluster.filter(|_| !self.seals.unswept.is_empty()) else {
            return Ok(covered);
        };
        let keys = BTreeSet::from_iter(covered.iter().map(|put| put.key));
        let mut suspects = matching(self.seals.unswept.iter(), &puts);
        suspects.retain(|put| !keys.contains(&put.key));
        for put in self.cluster.unsealed(suspects).await? {
            let held = old_cluster.held(put.key).await?;
            if held.is_some_and(|held| held.revision >= put.revision && !held.is_like(put)) {
                covered.push(put);
            }
        }
        Ok(covered)
    }

    async fn delete(&self, deletes: Vec<Delete>) -> Result<()> {
        if !deletes.is_empty() {
            self.cluster.submit(Index::Keyword, Submission { deletes, ..Submission::default() }).await?;
        }
        Ok(())
    }
}

fn matching<'a: 'b, 'b>(seals: impl Iterator<Item = &'b PastSeal>, puts: &[&'a Put]) -> Vec<&'a Put> {
    let covered = PastSeal::cover(seals, puts.iter().map(|put| (put.revision, fields(put))));
    puts.iter().zip(covered).filter(|it| it.1).map(|it| *it.0).collect()
}

fn is_in_use(revision: Revision, standing: &Standing) -> bool {
    standing.sealed < revision && may_be_in_use(revision, standing.held)
}

fn fields(put: &Put) -> &str {
    tidemark_keyword::fields_of(&put.content).unwrap_or_default()
}

/// The filing may have stopped matching since the backup, so later revisions are left to be tested when they arrive.
fn delete(put: &Put) -> Delete {
    Delete { key: put.key, revision: put.revision }
}

impl Cluster {
    /// Saves a restore's submission. A keyword put that matches one of this cluster's rules becomes a delete.
    pub(crate) async fn submit(&self, index: Index, submission: Submission) -> Result<Commit> {
        let submit = async |_| {
            let mut submission = submission.clone();
            if index == Index::Keyword && !submission.puts.is_empty() {
                self.screen(&mut submission).await.map_err(Failure::passing)?;
            }
            Ok(self
                .window
                .carry(async |deadline| self.log.submit(index, submission, deadline).await)
                .await?
                .commit)
        };
        self.retry("write to the log", submit).await
    }

    async fn screen(&self, submission: &mut Submission) -> Result<()> {
        let book = self.seal_rules().await?;
        let matching = submission.puts.iter().filter(|put| book.seals(fields(put))).collect();
        let deletes = Vec::from_iter(self.unsealed(matching).await?.into_iter().map(delete));
        let keys = BTreeSet::from_iter(deletes.iter().map(|delete| delete.key));
        submission.puts.retain(|put| !keys.contains(&put.key));
        submission.deletes.extend(deletes);
        submission.screened = Some(book.version);
        Ok(())
    }

    /// One that another index has sealed is restored as it is, since it counts in the statistics behind others' scores.
    async fn unsealed<'a>(&self, mut puts: Vec<&'a Put>) -> Result<Vec<&'a Put>> {
        let standings = self.standings(puts.iter().map(|put| put.key)).await?;
        puts.retain(|put| standings[&put.key].sealed < put.revision);
        Ok(puts)
    }

    async fn standings(&self, keys: impl IntoIterator<Item = DocKey>) -> Result<BTreeMap<DocKey, Standing>> {
        let mut by_partition = BTreeMap::<_, Vec<_>>::new();
        for key in keys {
            by_partition.entry(key.partition(self.settings.partitions)).or_default().push(key);
        }
        let mut all = BTreeMap::new();
        for keys in by_partition.into_values() {
            let standings = self.ask_about(keys[0], |view| GetStandings { view, keys: keys.clone() }).await?;
            all.extend(keys.into_iter().zip(standings));
        }
        Ok(all)
    }

    /// What the keyword index holds of a filing, unless that is sealed.
    async fn held(&self, key: DocKey) -> Result<Option<Version>> {
        let read = |view: View| Read {
            index: Index::Keyword,
            at: view.at.keyword,
            seals: Some(view.seals),
            keys: vec![key],
        };
        Ok(match self.ask_about(key, read).await?.documents.pop() {
            Some(Held {
                revision: Some(revision), content: Some(Content::Keyword { fields, text }), ..
            }) => Some(Version { revision, fields, text }),
            _ => None,
        })
    }

    /// Asks a filing's partition, once it has all that has been acknowledged.
    async fn ask_about<C: ShardCall>(&self, key: DocKey, call: impl Fn(View) -> C) -> Result<C::Reply> {
        let least = self.newest().await?.map(|stamp| stamp.commit);
        self.ask_newest(key.partition(self.settings.partitions), least, call).await
    }
}
