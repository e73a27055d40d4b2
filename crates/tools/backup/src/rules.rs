//! The seal rules in a backup, and what they do to the filings of a restore.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commits, DocKey, Index, Revision, View,
    limits::MAX_BATCH_OPS,
    record::{Delete, Put},
    sealing::{Others, last_revision_to_seal},
};
use tidemark_log::{Screen, Submission};
use tidemark_wire::{
    seals::{PastSeal, Rule, RuleChange, RuleId},
    shard::{Content, GetStandings, Held, List, Read},
};

use crate::{Backup, Cluster, cluster::Failure, error::Result};

/// Changes that are sent together share a commit.
const CHANGES_AT_ONCE: usize = 64;

/// The file that has the rules. They may be large and seldom change, so they are kept out of the seals file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RulesFile {
    name: String,
    edition: u64,
    pub rules: u64,
}

/// What that file has.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Rules {
    standing: Vec<Rule>,
    /// Format 2 ends before this field.
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    past: Vec<PastSeal>,
    #[serde(deserialize_with = "tidemark_core::stored::or_default")]
    imported: BTreeSet<RuleId>,
}

fn id_of(rule: &Rule) -> RuleId {
    RuleId::of(&rule.filter)
}

impl Backup {
    /// Saves the cluster's rules if they have changed. They belong to the backup once the seals file is saved.
    pub(crate) async fn copy_rules(&mut self, cluster: &Cluster) -> Result<()> {
        // The book is of this era or a later one, and of no later one than is read after it.
        let era = cluster.passed().await?.terms.era;
        let book = cluster.seal_rules().await?;
        if book.edition != self.seals.rules.as_ref().map_or(0, |file| file.edition) {
            let is_recovered = cluster.passed().await?.terms.era != self.seals.era;
            let Rules { standing: mut lost, past: own_past, mut imported } = self.rules().await?;
            let mut past = BTreeMap::<_, PastSeal>::new();
            for seal in own_past.iter().chain(&book.past_seals) {
                past.entry((seal.id, seal.through)).or_insert_with(|| seal.clone()).join(seal);
            }
            // A rule that is gone after a forced recovery may never have been lifted. It stays until it is made again.
            lost.retain(|rule| {
                let id = id_of(rule);
                let mut of_its_filter = past.range((id, Revision(0))..=(id, Revision(u64::MAX)));
                let is_lifted = of_its_filter.any(|(_, seal)| seal.ends(rule));
                !book.rules.contains_key(&id)
                    && !is_lifted
                    && (is_recovered || self.seals.lost_rules.contains(&id))
            });
            let lost_ids = BTreeSet::from_iter(lost.iter().map(id_of));
            imported = &(&imported & &lost_ids) | &book.imported;
            let standing = book.rules.values().chain(&lost).cloned().collect();
            let rules = Rules { standing, past: past.into_values().collect(), imported };

            let name = format!("{}/rules/{}", self.manifest.id, cluster.unique_name());
            self.archive.write(&name, &rules).await?;
            self.seals.rules =
                Some(RulesFile { name, edition: book.edition, rules: rules.standing.len() as u64 });
            self.seals.lost_rules = lost_ids;
        }
        self.seals.era = era;
        Ok(())
    }

    pub(crate) async fn rules(&self) -> Result<Rules> {
        let Some(file) = &self.seals.rules else { return Ok(Rules::default()) };
        self.archive.read(&file.name).await
    }

    /// Adds the rules to a cluster, and sweeps up what it holds already. The old cluster's sweep does not stand in for
    /// that: it may have had other revisions than the backup has.
    pub(crate) async fn restore_rules(&self, cluster: &Cluster) -> Result<()> {
        let Rules { standing: rules, past, imported } = self.rules().await?;
        self.apply_past_seals(cluster).await?;
        let add = |rule: &Rule| {
            let (filter, created) = (rule.filter.clone(), Some(rule.created));
            match imported.contains(&id_of(rule)) {
                true => RuleChange::Import { filter, created },
                false => RuleChange::Add { filter, created },
            }
        };
        cluster
            .change_rules(rules.iter().map(add).chain(past.into_iter().map(RuleChange::AddPastSeal)))
            .await?;

        let book = cluster.seal_rules().await?;
        let is_unswept = |rule: &&Rule| restored_copy(&book, rule).is_some_and(|own| !own.swept);
        let least = cluster.newest().await?.map(|stamp| stamp.commit);
        let partitions = (0..).zip(cluster.current_progress().await?);
        let filled = &Vec::from_iter(partitions.filter(|(_, it)| it.documents.keyword > 0).map(|it| it.0));
        let sweep = async |rule: &Rule| {
            for &partition in filled {
                cluster.sweep(rule, partition, least).await?;
            }
            let place = async |deadline| Ok(cluster.log.place_fence(deadline).await?);
            cluster.retry("end a rule's sweep", place).await?;
            let (rule, created) = (id_of(rule), rule.created);
            cluster.change_rule(RuleChange::MarkSwept { rule, created }).await
        };
        let sweeps = stream::iter(rules.iter().filter(is_unswept)).map(sweep);
        sweeps.buffer_unordered(CHANGES_AT_ONCE).try_collect::<()>().await
    }

    /// The seals by filter that would have covered some of the backup's revisions, had those not expired by then.
    pub(crate) async fn later_past_seals(&self) -> Result<Vec<PastSeal>> {
        let (made, mut past) = (Some(self.manifest.at.keyword.time), self.rules().await?.past);
        past.retain(|seal| made < seal.swept_before);
        Ok(past)
    }

    /// Seals the covered puts that the cluster took before it knew of their seal. The others are left out.
    async fn apply_past_seals(&self, cluster: &Cluster) -> Result<()> {
        let later = &self.later_past_seals().await?;
        if later.is_empty() {
            return Ok(());
        }
        let seal = async |puts: Vec<Put>| {
            let mut deletes = Vec::new();
            for put in cluster.covered(&puts, later).await? {
                if cluster.holds_uncorrected(put).await? {
                    deletes.push(delete(put.key, put.revision));
                }
            }
            if !deletes.is_empty() {
                let submission = Submission { deletes, ..Submission::default() };
                let send = async |deadline| {
                    Ok(cluster.log.submit(Index::Keyword, submission.clone(), deadline).await?)
                };
                cluster.retry("restore a seal by filter", send).await?;
            }
            Ok(())
        };
        self.keyword_puts().try_for_each(seal).await
    }

    /// Lifts the rules that were restored from an earlier state of this backup, and that it has dropped since.
    pub(crate) async fn lift_rules_of(&self, earlier: &Self, cluster: &Cluster) -> Result<()> {
        let Rules { standing, past, .. } = self.rules().await?;
        let (book, restored) = (cluster.seal_rules().await?, earlier.rules().await?.standing);
        let of_this_run = restored.iter().filter(|rule| restored_copy(&book, rule).is_some()).map(id_of);
        // Of a rule that an interrupted run restored, the backup has only the record of its lift.
        let ends_rule = |seal: &&PastSeal| book.rules.get(&seal.id).is_some_and(|rule| seal.ends(rule));
        let of_earlier_runs = past.iter().filter(ends_rule).map(|seal| seal.id);
        let candidates = BTreeSet::from_iter(of_this_run.chain(of_earlier_runs));
        let kept = BTreeSet::from_iter(standing.iter().map(id_of));
        cluster.change_rules((&candidates - &kept).into_iter().map(RuleChange::Lift)).await
    }
}

/// One that was made in the new cluster as well is left to whoever made it.
fn restored_copy<'a>(book: &'a Screen, rule: &Rule) -> Option<&'a Rule> {
    book.rules.get(&id_of(rule)).filter(|own| own.created == rule.created)
}

fn fields(put: &Put) -> &str {
    tidemark_keyword::fields_of(&put.content).unwrap_or_default()
}

impl Cluster {
    /// Turns the keyword puts that match a rule into deletes.
    pub(crate) async fn screen(&self, submission: &mut Submission) -> Result<()> {
        let book = self.seal_rules().await?;
        let deletes =
            self.deletes_to_seal(submission.puts.iter().filter(|put| book.seals(fields(put)))).await?;
        let keys = BTreeSet::from_iter(deletes.iter().map(|delete| delete.key));
        submission.puts.retain(|put| !keys.contains(&put.key));
        submission.deletes.extend(deletes);
        submission.screened = Some(book.version);
        Ok(())
    }

    /// Drops the keyword puts that these seals cover and that no delete hides. The old cluster had replaced those, perhaps
    /// under the same revision, and a delete would hide the replacement too.
    pub(crate) async fn leave_out_covered(&self, puts: &mut Vec<Put>, seals: &[PastSeal]) -> Result<()> {
        if !seals.is_empty() {
            let keys = BTreeSet::from_iter(self.covered(puts, seals).await?.iter().map(|put| put.key));
            puts.retain(|put| !keys.contains(&put.key));
        }
        Ok(())
    }

    /// Without those that are sealed.
    async fn covered<'a>(&self, puts: &'a [Put], seals: &[PastSeal]) -> Result<Vec<&'a Put>> {
        let covered = PastSeal::cover(seals.iter(), puts.iter().map(|put| (put.revision, fields(put))));
        let mut covered = Vec::from_iter(puts.iter().zip(covered).filter(|it| it.1).map(|it| it.0));
        let deletes = self.deletes_to_seal(covered.iter().copied()).await?;
        let unsealed = BTreeSet::from_iter(deletes.iter().map(|delete| delete.key));
        covered.retain(|put| unsealed.contains(&put.key));
        Ok(covered)
    }

    /// Whether the keyword index holds this put or a later revision. A correction under the same revision is neither.
    async fn holds_uncorrected(&self, put: &Put) -> Result<bool> {
        let least = self.newest().await?.map(|stamp| stamp.commit);
        let read = |view: View| Read {
            index: Index::Keyword,
            at: view.at.keyword,
            seals: Some(view.seals),
            keys: vec![put.key],
        };
        let reply = self.ask_newest(put.key.partition(self.settings.partitions), least, read).await?;
        Ok(reply.documents.iter().any(|Held { revision, content, .. }| {
            let is_same =
                matches!(content, Some(Content::Keyword { fields: held, .. }) if held == fields(put));
            *revision > Some(put.revision) || is_same
        }))
    }

    /// One that another index has sealed gets none, since it would then leave the statistics and change others' scores.
    async fn deletes_to_seal(&self, puts: impl Iterator<Item = &Put>) -> Result<Vec<Delete>> {
        let mut by_partition = BTreeMap::<_, Vec<_>>::new();
        for put in puts {
            let partition = put.key.partition(self.settings.partitions);
            by_partition.entry(partition).or_default().push(delete(put.key, put.revision));
        }
        let mut needed = Vec::new();
        for (partition, deletes) in by_partition {
            let least = self.newest().await?.map(|stamp| stamp.commit);
            let call = |view| GetStandings { view, keys: deletes.iter().map(|delete| delete.key).collect() };
            let standings = self.ask_newest(partition, least, call).await?;
            let unsealed = deletes.iter().zip(standings).filter(|(delete, it)| it.sealed < delete.revision);
            needed.extend(unsealed.map(|(delete, _)| delete));
        }
        Ok(needed)
    }

    async fn change_rules(&self, changes: impl Iterator<Item = RuleChange>) -> Result<()> {
        let sends = stream::iter(changes).map(|change| self.change_rule(change));
        sends.buffer_unordered(CHANGES_AT_ONCE).try_collect().await
    }

    async fn change_rule(&self, change: RuleChange) -> Result<()> {
        let send =
            async |deadline| Failure::unless_gone(self.log.change_seal_rules(change.clone(), deadline).await);
        self.retry("restore a seal rule", send).await
    }

    /// Seals what a partition holds of the rule's filings, at `least` or later, unless the rule is lifted.
    async fn sweep(&self, rule: &Rule, partition: u16, least: Commits) -> Result<()> {
        let mut after = None;
        loop {
            let (filter, limit) = (&*rule.filter, MAX_BATCH_OPS as u32);
            let list = |view| List {
                view,
                filter: filter.clone(),
                past_revisions: true,
                in_doubt: false,
                after,
                limit,
            };
            let page = self.ask_newest(partition, least, list).await?;
            let Some(last) = page.last() else { return Ok(()) };
            let deletes = Vec::from_iter(page.iter().map(|it| delete(it.key, it.revision)));
            let send = async |deadline| {
                let book = self.log.seal_rules(deadline).await.map_err(Failure::passing)?;
                if book.rules.contains_key(&RuleId::of(filter)) {
                    let (deletes, screened) = (deletes.clone(), Some(book.version));
                    let submission = Submission { deletes, screened, ..Submission::default() };
                    self.log.submit(Index::Keyword, submission, deadline).await?;
                }
                Ok(())
            };
            self.retry("sweep for a seal rule", send).await?;
            after = Some(last.key);
        }
    }
}

/// The filing may have stopped matching since the backup, so later revisions are left to be tested when they arrive.
fn delete(key: DocKey, matching: Revision) -> Delete {
    Delete { key, revision: last_revision_to_seal(matching, Others::MayBeLater) }
}
