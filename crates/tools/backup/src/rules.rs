//! The seal rules in a backup, and what they do to the puts of a restore.

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tidemark_core::{
    record::Delete,
    sealing::{Others, last_revision_to_seal},
};
use tidemark_log::{Screen, Submission};
use tidemark_wire::seals::{Rule, RuleChange, RuleId};

use crate::{
    Backup, Cluster,
    cluster::Failure,
    error::{Error, Result},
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

impl Backup {
    /// Saves the cluster's rules if they have changed. They belong to the backup once the seals file is saved.
    pub(crate) async fn copy_rules(&mut self, cluster: &Cluster) -> Result<()> {
        let book = cluster.seal_rules().await?;
        if book.edition != self.seals.rules.as_ref().map_or(0, |file| file.edition) {
            let name = format!("{}/rules/{}", self.manifest.id, cluster.unique_name());
            self.archive.write(&name, &Vec::from_iter(book.rules.values())).await?;
            self.seals.rules =
                Some(RulesFile { name, edition: book.edition, rules: book.rules.len() as u64 });
        }
        Ok(())
    }

    pub(crate) async fn rules(&self) -> Result<Vec<Rule>> {
        let Some(file) = &self.seals.rules else { return Ok(Vec::new()) };
        self.archive.read(&file.name).await
    }

    /// Adds the rules to a cluster. `is_empty` says that it has no filing which they would have to sweep up.
    pub(crate) async fn restore_rules(&self, cluster: &Cluster, is_empty: bool) -> Result<()> {
        let restore = async |Rule { filter, created, swept }| {
            let rule = RuleId::of(&filter);
            let add = RuleChange::Add { filter, created: Some(created) };
            // If the old cluster swept, its deletes have come along.
            let mark = (swept || is_empty).then_some(RuleChange::MarkSwept { rule, created });
            for change in [add].into_iter().chain(mark) {
                let send = async |deadline| {
                    Failure::unless_gone(cluster.log.change_seal_rules(change.clone(), deadline).await)
                };
                cluster.retry("restore a seal rule", send).await?;
            }
            Ok::<_, Error>(())
        };
        stream::iter(self.rules().await?).map(restore).buffer_unordered(CHANGES_AT_ONCE).try_collect().await
    }
}

/// Turns the keyword puts that match a rule into deletes of their revisions. The filing may have stopped matching
/// since the backup, so later revisions are left to be tested when they arrive.
pub(crate) fn screen(book: &Screen, submission: &mut Submission) {
    submission.screened = Some(book.version);
    let matching = submission.puts.extract_if(.., |put| {
        tidemark_keyword::fields_of(&put.content).is_ok_and(|fields| book.seals(fields))
    });
    submission.deletes.extend(matching.map(|put| Delete {
        key: put.key,
        revision: last_revision_to_seal(put.revision, Others::MayBeLater),
    }));
}
