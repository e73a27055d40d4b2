//! The last look of a restore, for keyword rows that landed without being tested against a seal.
//!
//! Writers may put history before the restore has brought the veil or the ended order that covered it. And an operator may
//! import seals before the restore has brought the rows that they concern. Or the old cluster has imported them after the backup, when it
//! no longer had those rows.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use tidemark_core::{Commit, DocKey, Index, PutStamp, SLOTS, View};
use tidemark_log::Submission;
use tidemark_seals::{Additions, End, EndedOrder, OwnFiling, Row};
use tidemark_wire::{
    seals::Found,
    shard::{Inventory, ListRows, RowsOf},
};

use crate::{Backup, Cluster, error::Result};

/// The filings that one call looks at.
const PAGE: u32 = 50_000;
const SAVED_AT_ONCE: usize = 2000;

impl Cluster {
    /// The backup's seals and puts must all be in place. If it `has_asked` the old cluster, that has said which rows it shows.
    pub(crate) async fn judge_untested(&self, backup: &Backup, has_asked: bool) -> Result<()> {
        let first_commit = Commit(self.passed().await?.terms.numbering.offsets.keyword);
        let is_writers = |row: &Row| row.version.stamp >= PutStamp::at(first_commit);

        let restored = BTreeSet::from_iter(backup.veils().try_concat().await?);
        let judge = |filing: &OwnFiling| filing.doubt_past_veils(|veil| restored.contains(veil), is_writers);
        self.in_pages(async |slot, after| {
            let call =
                |_, view: View| Inventory { index: Index::Keyword, at: view.at.keyword, after, limit: PAGE };
            let filings = self.ask_newest(slot, self.newest().await?.map(|it| it.commit), call).await?;
            let shown = filings.iter().filter(|it| it.is_held && !it.is_veiled && !it.veils.is_empty());
            let mut keys = Vec::from_iter(shown.map(|it| it.key));
            while !keys.is_empty() {
                let last = self.judge_page(slot, RowsOf::Keys(keys.clone()), judge).await?;
                keys.retain(|&key| last.is_some_and(|last| last < key));
            }
            Ok(filings.get(PAGE as usize - 1).map(|it| it.key))
        })
        .await?;

        let theirs = backup.orders().await?.ended;
        let is_undecided = |it: &&EndedOrder| !has_asked && it.was_imported_after(backup.commits().keyword);
        let undecided = BTreeSet::from_iter(theirs.iter().filter(is_undecided).map(|it| it.id));
        let restored = BTreeSet::from_iter(theirs.iter().map(|it| it.id));
        let ended = self.seal_orders().await?.ended;
        let is_untested = |order: &EndedOrder, row: &Row| {
            let is_imported = matches!(order.end, End::Unswept | End::Imported(None));
            if restored.contains(&order.id) {
                is_writers(row) || undecided.contains(&order.id)
            } else {
                is_imported
            }
        };
        let judge = |filing: &OwnFiling| filing.import_ends(&ended, is_untested);
        let filters =
            Vec::from_iter(ended.iter().filter(|it| it.may_cover_replays()).map(|it| it.filter.clone()));
        if filters.is_empty() {
            return Ok(());
        }
        let matches = |after| RowsOf::Matches { filters: filters.clone(), after, limit: PAGE };
        self.in_pages(async |slot, after| self.judge_page(slot, matches(after), judge).await).await
    }

    /// `page` is given a slot of its partition, and returns its last key unless it has ended that partition.
    async fn in_pages(
        &self,
        page: impl AsyncFn(u16, Option<DocKey>) -> Result<Option<DocKey>>,
    ) -> Result<()> {
        let (mut slot, mut after) = (0, None);
        while slot < SLOTS {
            after = page(slot, after).await?;
            // A split meanwhile can only make this lower.
            let end = self.slot_ranges().map(|slots| slots.end).find(|&end| slot < end).unwrap_or(SLOTS);
            slot = after.map_or(end, DocKey::slot);
        }
        Ok(())
    }

    /// Only held rows matter, since no commit from before the end of a restore can be read.
    async fn judge_page(
        &self,
        slot: u16,
        of: RowsOf,
        judge: impl Fn(&OwnFiling) -> Additions,
    ) -> Result<Option<DocKey>> {
        let call = |_, view| ListRows { view, from: Commit::NEVER, of: of.clone() };
        let mut page = self.ask_newest(slot, self.newest().await?.map(|it| it.commit), call).await?;
        while !page.filings.is_empty() {
            let filings = page.filings.split_off(page.filings.len().saturating_sub(SAVED_AT_ONCE));
            let mut standings = self.standings(filings.iter().map(|it| it.key)).await?;
            let mut doubts = Submission::default();
            for rows in filings {
                let standing = standings.remove(&rows.key).unwrap_or_default();
                doubts
                    .facts
                    .extend(judge(&Found { key: rows.key, rows: Some(rows), standing }.filing()).facts);
            }
            if !doubts.facts.is_empty() {
                self.submit(Index::Keyword, doubts).await?;
            }
        }
        Ok(page.last)
    }
}
