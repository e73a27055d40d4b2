//! Turns [placeholders](tidemark_core::sealing) into deletes, once no writer can still be on its way to replacing them.
//!
//! Every gateway does so, whenever the shards report some. A delete that is saved twice does no harm.

use std::{sync::Arc, time::Duration};

use tidemark_api::ApiError;
use tidemark_core::{Commit, Index, limits::MAX_BATCH_OPS, record::Delete, sealing::Replay};
use tidemark_log::Submission;
use tidemark_wire::shard::{ListPlaceholders, Listed};
use tokio::time::{Instant, sleep};

use crate::{
    audit::DeleteList,
    ingest::{Ingest, SUBMIT_TIMEOUT},
    view::{READ_TIMEOUT, Wanted},
};

const CHECK_EVERY: Duration = Duration::from_secs(1);
/// Each partition may send this many ids, of up to 512 bytes.
const PAGE: u32 = 2000;

impl Ingest {
    pub async fn keep_sealing_placeholders(self: Arc<Self>) {
        loop {
            sleep(CHECK_EVERY).await;
            if let Err(error) = self.seal_placeholders().await {
                tracing::warn!(cause = %error.message, "the filings that rules hide could not be sealed yet");
            }
        }
    }

    /// Does nothing while writers may be delivering again.
    pub async fn seal_placeholders(&self) -> Result<(), ApiError> {
        if self.count_placeholders() == 0 {
            return Ok(());
        }
        let Some(through) = self.replay_over_by().await? else { return Ok(()) };
        loop {
            let found = self.list_placeholders(through).await?;
            if found.is_empty() {
                return Ok(());
            }
            for part in found.chunks(MAX_BATCH_OPS) {
                let mut listed = DeleteList::default();
                part.iter().for_each(|it| listed.push(&it.id, it.revision));
                let deletes = part.iter().map(|it| Delete { key: it.key, revision: it.revision }).collect();
                self.save(Index::Keyword, Submission { deletes, ..Submission::default() }, listed).await?;
            }
        }
    }

    /// How many can't be sealed yet.
    pub async fn placeholders_in_doubt(&self) -> Result<u64, ApiError> {
        let count = self.count_placeholders();
        Ok(if count > 0 && self.replay_over_by().await?.is_none() { count } else { 0 })
    }

    /// By the shards' last reports.
    fn count_placeholders(&self) -> u64 {
        let wave = self.views.waves.latest();
        wave.survey.furthest(Index::Keyword).flatten().map(|report| report.placeholders).sum()
    }

    /// The newest keyword commit, unless writers may be delivering again. A later placeholder may be of a later replay.
    async fn replay_over_by(&self) -> Result<Option<Commit>, ApiError> {
        let seen = self.views.pass_within(READ_TIMEOUT).await?;
        let book = self.seal_rules(Instant::now() + SUBMIT_TIMEOUT).await?;
        let rules = book.rules.iter().map(|(id, rule)| (rule.created, book.imported.contains(id)));
        let is_over = Replay::of(&seen.terms, seen.keyword_source_time).is_over(rules);
        Ok(is_over.then_some(seen.newest.keyword.commit))
    }

    /// Leaves out any that an acknowledged write has replaced or sealed.
    async fn list_placeholders(&self, through: Commit) -> Result<Vec<Listed>, ApiError> {
        let mut wanted = Wanted::within(READ_TIMEOUT);
        wanted.session.keyword = self.views.acknowledged().await?.keyword;
        let pages = self.views.pinned(&wanted, |pin| async move {
            pin.ask_all(&ListPlaceholders { view: pin.view().await?, through, limit: PAGE }).await
        });
        Ok(pages.await?.concat())
    }
}
