//! The seal rules in a backup, and what they do to the filings of a restore.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidemark_core::{
    Commits, DocKey, Index, Revision,
    limits::MAX_BATCH_OPS,
    record::Delete,
    sealing::{Others, last_revision_to_seal},
};
use tidemark_log::{Screen, Submission};
use tidemark_wire::{
    seals::{Rule, RuleChange, RuleId},
    shard::List,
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

impl Backup {
    /// Saves the cluster's rules if they have changed. They belong to the backup once the seals file is saved.
    pub(crate) async fn copy_rules(&mut self, cluster: &Cluster) -> Result<()> {
        // The book is of this era or a later one, and of no later one than is read after it.
        let era = cluster.passed().await?.terms.era;
        let book = cluster.seal_rules().await?;
        if book.edition != self.seals.rules.as_ref().map_or(0, |file| file.edition) {
            let is_recovered = cluster.passed().await?.terms.era != self.seals.era;
            let lost = self.lost_rules(&book, is_recovered).await?;
            let rules = Vec::from_iter(book.rules.values().chain(lost.values()));
            let name = format!("{}/rules/{}", self.manifest.id, cluster.unique_name());
            self.archive.write(&name, &rules).await?;
            self.seals.rules = Some(RulesFile { name, edition: book.edition, rules: rules.len() as u64 });
            self.seals.lost_rules = lost.into_keys().collect();
        }
        self.seals.era = era;
        Ok(())
    }

    /// A rule that is gone after a forced recovery may never have been lifted. It stays until the cluster has it again.
    async fn lost_rules(&self, book: &Screen, is_recovered: bool) -> Result<BTreeMap<RuleId, Rule>> {
        if !is_recovered && self.seals.lost_rules.is_empty() {
            return Ok(BTreeMap::new());
        }
        let is_lost = |id: &RuleId| {
            !book.rules.contains_key(id) && (is_recovered || self.seals.lost_rules.contains(id))
        };
        let own = self.rules().await?.into_iter().map(|rule| (RuleId::of(&rule.filter), rule));
        Ok(own.filter(|(id, _)| is_lost(id)).collect())
    }

    pub(crate) async fn rules(&self) -> Result<Vec<Rule>> {
        let Some(file) = &self.seals.rules else { return Ok(Vec::new()) };
        self.archive.read(&file.name).await
    }

    /// Adds the rules to a cluster, and sweeps up what it holds already. The old cluster's sweep does not stand in for
    /// that: it may have had other revisions than the backup has.
    pub(crate) async fn restore_rules(&self, cluster: &Cluster) -> Result<()> {
        let rules = self.rules().await?;
        let add = |rule: &Rule| {
            cluster.change_rule(RuleChange::Add { filter: rule.filter.clone(), created: Some(rule.created) })
        };
        stream::iter(&rules).map(add).buffer_unordered(CHANGES_AT_ONCE).try_collect::<()>().await?;

        let book = cluster.seal_rules().await?;
        // One that was made here as well is left to whoever made it.
        let is_unswept = |rule: &&Rule| {
            book.rules
                .get(&RuleId::of(&rule.filter))
                .is_some_and(|it| it.created == rule.created && !it.swept)
        };
        let least = cluster.newest().await?.map(|stamp| stamp.commit);
        let partitions = (0..).zip(cluster.current_progress().await?);
        let filled = &Vec::from_iter(partitions.filter(|(_, it)| it.documents.keyword > 0).map(|it| it.0));
        let sweep = async |rule: &Rule| {
            for &partition in filled {
                cluster.sweep(rule, partition, least).await?;
            }
            let place = async |deadline| Ok(cluster.log.place_fence(deadline).await?);
            cluster.retry("end a rule's sweep", place).await?;
            let (rule, created) = (RuleId::of(&rule.filter), rule.created);
            cluster.change_rule(RuleChange::MarkSwept { rule, created }).await
        };
        let sweeps = stream::iter(rules.iter().filter(is_unswept)).map(sweep);
        sweeps.buffer_unordered(CHANGES_AT_ONCE).try_collect::<()>().await
    }
}

impl Cluster {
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

/// Turns the keyword puts that match a rule into deletes.
pub(crate) fn screen(book: &Screen, submission: &mut Submission) {
    submission.screened = Some(book.version);
    let matching = submission.puts.extract_if(.., |put| {
        tidemark_keyword::fields_of(&put.content).is_ok_and(|fields| book.seals(fields))
    });
    submission.deletes.extend(matching.map(|put| delete(put.key, put.revision)));
}
