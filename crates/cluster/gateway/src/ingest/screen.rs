//! Saves a keyword batch under the seal rules: a put that matches one becomes a delete.
//!
//! The gateway uses the rules that it last read. If they are out of date the sequencer rejects the order, and the
//! batch is tested again. So a write makes no extra call, unless the rules have changed or one matches.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tidemark_api::ApiError;
use tidemark_core::{
    CommitStamp, DocKey, Index, Revision,
    limits::MAX_REVISION,
    record::{Delete, Put},
};
use tidemark_log::{Screen, Submission};
use tokio::time::Instant;

use super::{
    queue::{SUBMIT_TIMEOUT, Unsaved},
    save::Ingest,
};
use crate::{audit::DeleteList, error::unavailable, view::Wanted};

/// Fewer tests than this take less time than handing them to another thread.
const INLINE_TESTS: usize = 64;
/// Longer than the index may lag before its puts are throttled.
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(15);

/// Splits off the puts that match a rule.
fn split(book: &Screen, puts: Vec<Put>) -> (Vec<Put>, Vec<Put>) {
    puts.into_iter().partition(|put| {
        book.seals(tidemark_keyword::fields_of(&put.content).expect("this gateway encoded it"))
    })
}

impl Ingest {
    pub async fn save_screened(
        &self,
        original: Submission,
        listed: DeleteList,
    ) -> Result<CommitStamp, ApiError> {
        let (mut book, deadline) = (self.log.last_seal_rules(), Instant::now() + SUBMIT_TIMEOUT);
        loop {
            let mut submission = Submission { screened: Some(book.version), ..original.clone() };
            let mut listed = listed.clone();
            if !book.rules.is_empty() {
                self.screen(book, &mut submission, &mut listed).await?;
            }
            match self.save(Index::Keyword, submission, listed).await {
                Err(Unsaved::RulesChanged) if Instant::now() < deadline => {
                    book = self.seal_rules(deadline).await?
                }
                outcome => return Ok(outcome?),
            }
        }
    }

    async fn screen(
        &self,
        book: Arc<Screen>,
        submission: &mut Submission,
        listed: &mut DeleteList,
    ) -> Result<(), ApiError> {
        let puts = std::mem::take(&mut submission.puts);
        let (matching, rest) = if puts.len() * book.rules.len() <= INLINE_TESTS {
            split(&book, puts)
        } else {
            self.env.run(self.lane_for_puts(Index::Keyword), move || split(&book, puts)).await
        };
        submission.puts = rest;
        if matching.is_empty() {
            return Ok(());
        }
        // Writes may come late or twice. A revision from before the filing stopped matching must not seal those after.
        let mut newest = self.held_revisions(matching.iter().map(|put| put.key).collect()).await?;
        for put in &submission.puts {
            newest.entry(put.key).and_modify(|newest| *newest = put.revision.max(*newest));
        }
        for put in matching {
            let revision =
                if newest[&put.key] > put.revision { put.revision } else { Revision(MAX_REVISION) };
            listed.push(&put.id, revision);
            submission.deletes.push(Delete { key: put.key, revision });
        }
        Ok(())
    }

    /// The revision of each document that the keyword index has acknowledged, or 0.
    async fn held_revisions(&self, keys: Vec<DocKey>) -> Result<BTreeMap<DocKey, Revision>, ApiError> {
        let look_up = async {
            let (mut wanted, keys) = (Wanted::within(LOOK_UP_TIMEOUT), &keys);
            wanted.session.keyword = self.views.acknowledged().await?.keyword;
            self.views.pinned(&wanted, |pin| async move { pin.read(Index::Keyword, None, keys).await }).await
        };
        let held = look_up.await.map_err(|error| {
            unavailable(format!(
                "a put matches a seal rule, and its filing could not be looked up: {}. Nothing was saved; send \
                 the batch again, and its deletes alone at once",
                error.message
            ))
        })?;
        Ok(keys.into_iter().zip(held.iter().map(|held| held.revision.unwrap_or_default())).collect())
    }
}
