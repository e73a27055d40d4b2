//! The seal rules in a backup: copying them, and making them in a restored cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commit, Commits, HashedFilter, Index, Revision,
    limits::{MAX_BATCH_OPS, MAX_REVISION},
    record::Delete,
};
use tidemark_log::{Screen, Submission};
use tidemark_wire::{
    seals::{PastSeal, Reach, Rule, RuleChange, RuleId},
    shard::List,
};

use crate::{
    Backup, Cluster,
    cluster::Failure,
    covered::{Copies, Cover, SealsByFilter},
    error::Result,
};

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

/// The filter and revision of the past seal that lifting the rule leaves.
fn lift_of(rule: &Rule) -> (RuleId, Revision) {
    (id_of(rule), Revision(MAX_REVISION))
}

impl Backup {
    /// Saves the cluster's rules if they have changed. They belong to the backup once the seals file is saved.
    pub(crate) async fn copy_rules(&mut self, cluster: &Cluster) -> Result<()> {
        // The book is of this era or a later one, and of no later one than is read after it.
        let terms = &cluster.passed().await?.terms;
        let book = cluster.seal_rules().await?;
        let is_short = self.seals.rule_count() < (book.rules.len() + self.seals.lost_rules.len()) as u64;
        let is_confirmed = is_short && terms.rules_in_doubt.is_none();
        if is_confirmed || book.edition != self.seals.rules.as_ref().map_or(0, |file| file.edition) {
            let is_recovered = cluster.passed().await?.terms.era != self.seals.era;
            let Rules { standing: mut lost, past: own_past, mut imported } = self.rules().await?;
            let mut past = BTreeMap::<_, PastSeal>::new();
            for seal in own_past.iter().chain(&book.past_seals) {
                past.entry((seal.id, seal.through)).or_insert_with(|| seal.clone()).join(seal);
            }
            let is_lifted = |rule: &Rule| past.get(&lift_of(rule)).is_some_and(|seal| seal.ends(rule));
            // The recovery may have revived a rule whose lifting the backup saw. It stays out unless an admin confirms it.
            let is_revived = |rule: &Rule| {
                terms.rules_in_doubt.is_some()
                    && is_lifted(rule)
                    && !book.past_seals.iter().any(|seal| seal.id == id_of(rule) && seal.ends(rule))
            };
            // A rule that is gone after a forced recovery may never have been lifted. It stays until it is made again.
            lost.retain(|rule| {
                let id = id_of(rule);
                book.rules.get(&id).is_none_or(is_revived)
                    && !is_lifted(rule)
                    && (is_recovered || self.seals.lost_rules.contains(&id))
            });
            let lost_ids = BTreeSet::from_iter(lost.iter().map(id_of));
            imported = &(&imported & &lost_ids) | &book.imported;
            let standing =
                book.rules.values().filter(|rule| !is_revived(rule)).chain(&lost).cloned().collect();
            let rules = Rules { standing, past: past.into_values().collect(), imported };

            let name = format!("{}/rules/{}", self.manifest.id, cluster.unique_name());
            self.archive.write(&name, &rules).await?;
            self.seals.rules =
                Some(RulesFile { name, edition: book.edition, rules: rules.standing.len() as u64 });
            self.seals.lost_rules = lost_ids;
        }
        self.seals.era = terms.era;
        Ok(())
    }

    pub(crate) async fn rules(&self) -> Result<Rules> {
        let Some(file) = &self.seals.rules else { return Ok(Rules::default()) };
        self.archive.read(&file.name).await
    }

    /// Adds the rules to a cluster, and sweeps up what it holds already. The old cluster's sweep does not stand in for
    /// that: it may have had other revisions than the backup has.
    ///
    /// Returns false, and adds none, if the old cluster's seals must be read again first.
    pub(crate) async fn restore_rules(
        &self,
        cluster: &Cluster,
        old_cluster: Option<&Cluster>,
        copies: &mut Copies,
    ) -> Result<bool> {
        let Rules { standing: rules, past, imported } = self.rules().await?;
        if cluster.has_filings().await? {
            let book = cluster.seal_rules().await?;
            let seals =
                self.seals_by_filter(|rule| !book.rules.get(&id_of(rule)).is_some_and(|own| own.swept));
            let cover = Cover { seals: seals.await?, cluster, old_cluster };
            if !cover.take_back(self, copies).await? {
                return Ok(false);
            }
        }
        let old_newest = match old_cluster.filter(|_| rules.iter().any(|rule| rule.swept)) {
            Some(old_cluster) => old_cluster.newest_as_clients_see_it().await?,
            None => Commit::NEVER,
        };
        let add = |rule: &Rule| {
            let is_in_force = rule.swept && !self.seals.lost_rules.contains(&id_of(rule));
            RuleChange::Restore {
                filter: rule.filter.clone(),
                created: rule.created,
                is_imported: imported.contains(&id_of(rule)),
                swept_by: if is_in_force { old_newest } else { Commit::NEVER },
            }
        };
        cluster
            .change_rules(
                rules
                    .iter()
                    .map(add)
                    .chain(past.into_iter().map(PastSeal::inherited).map(RuleChange::AddPastSeal)),
            )
            .await?;

        let book = cluster.seal_rules().await?;
        let unswept = rules.iter().filter_map(|rule| restored_copy(&book, rule)).filter(|own| !own.swept);
        let least = cluster.newest().await?.map(|stamp| stamp.commit);
        let filled = &cluster.filled_partitions().await?;
        let sweep = async |rule: &Rule| {
            for &partition in filled {
                cluster.sweep(rule, partition, least).await?;
            }
            let (rule, created) = (id_of(rule), rule.created);
            cluster.change_rule(RuleChange::MarkSwept { rule, created }).await
        };
        let sweeps = stream::iter(unswept).map(sweep);
        sweeps.buffer_unordered(CHANGES_AT_ONCE).try_collect::<()>().await?;
        Ok(true)
    }

    /// The chosen rules, and the past seals that would have covered some of the backup's revisions, had those not expired by then.
    pub(crate) async fn seals_by_filter(&self, is_chosen: impl Fn(&Rule) -> bool) -> Result<SealsByFilter> {
        let (Rules { standing, past, .. }, made) = (self.rules().await?, self.manifest.at.keyword.time);
        let (mut binding, mut unswept): (Vec<_>, Vec<_>) =
            past.into_iter().partition(|seal| Some(made) < seal.swept_before);
        // Seals of one filter share a record, whose sweep may be an earlier one's. Its reach then shows the later seal.
        // `ended` would not do, since an inherited seal has it by another cluster's clock.
        let commit = self.commits().keyword;
        let is_used_since = |seal: &PastSeal| match seal.through == Revision(MAX_REVISION) {
            // A lifting that is repeated after a recovery has a later commit than the rule stood for.
            true => seal.reach.with_commit(None).includes(commit, made),
            false => seal.reach.includes(commit, made),
        };
        unswept.retain(|seal| made < seal.ended && (seal.swept_before.is_none() || is_used_since(seal)));
        binding.extend(standing.iter().filter(|rule| is_chosen(rule)).map(|rule| {
            let ((id, through), filter) = (lift_of(rule), Arc::new(HashedFilter::of(&rule.filter)));
            let (ended, reach) = (rule.created, Reach::through_time(rule.created));
            PastSeal { id, filter, through, ended, swept_before: None, reach }
        }));
        Ok(SealsByFilter { binding, unswept })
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
    book.rules.get(&id_of(rule)).filter(|_| book.restored.contains_key(&id_of(rule)))
}

impl Cluster {
    /// The keyword index's.
    async fn newest_as_clients_see_it(&self) -> Result<Commit> {
        let passed = self.passed().await?;
        Ok(passed.terms.numbering.outer(Index::Keyword, passed.stamps.keyword.commit))
    }

    pub(crate) async fn has_filings(&self) -> Result<bool> {
        Ok(!self.filled_partitions().await?.is_empty())
    }

    async fn filled_partitions(&self) -> Result<Vec<u16>> {
        let partitions = (0..).zip(self.current_progress().await?);
        Ok(partitions.filter(|(_, it)| it.documents.keyword > 0).map(|it| it.0).collect())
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

    /// Seals what a partition holds of the rule's filings, at `least` or later, unless the rule is lifted. Past
    /// revisions are spared, since none can be read once the restore has ended.
    async fn sweep(&self, rule: &Rule, partition: u16, least: Commits) -> Result<()> {
        let mut after = None;
        loop {
            let (filter, limit) = (&*rule.filter, MAX_BATCH_OPS as u32);
            let list = |view| List {
                view,
                filter: filter.clone(),
                past_revisions_from: None,
                in_doubt: false,
                after,
                limit,
            };
            let page = self.ask_newest(partition, least, list).await?;
            let Some(last) = page.last() else { return Ok(()) };
            let deletes = Vec::from_iter(page.iter().map(|it| Delete { key: it.key, revision: it.revision }));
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
