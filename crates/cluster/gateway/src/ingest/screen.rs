//! Saves keyword batches and sweeps under the seal rules. A put that matches one is not stored, and most often becomes a delete.
//!
//! The gateway uses the rules that it last read. If they are out of date the sequencer rejects the order, and the
//! batch is tested again. So a write makes no extra call, unless the rules have changed or one matches.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use tidemark_api::ApiError;
use tidemark_core::{
    CommitStamp, DocKey, Index, Timestamp,
    record::{Delete, Put},
    sealing::{Others, Replay, last_revision_to_seal},
};
use tidemark_log::{Screen, Submission};
use tidemark_wire::{
    seals::RuleId,
    shard::{GetStandings, Standing},
};
use tokio::time::Instant;

use super::{
    queue::{SUBMIT_TIMEOUT, Unsaved},
    save::Ingest,
};
use crate::{
    audit::DeleteList,
    error::{not_found, unavailable},
    view::Wanted,
};

/// Fewer tests than this take less time than handing them to another thread.
const INLINE_TESTS: usize = 64;
/// Longer than the index may lag before its puts are throttled.
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(15);

pub const RULES_IN_DOUBT: &str = "a forced recovery may have lost the lifting of a seal rule. An admin must check \
    `tidemark seals rules`, lift those that should not stand, and run `tidemark seals confirm`";

/// A put that matches some rules.
struct Match {
    put: Put,
    rules: Vec<RuleId>,
    /// By another put of its batch.
    is_replaced: bool,
}

/// Takes out the puts that match a rule.
fn split(book: &Screen, puts: Vec<Put>) -> (Vec<Match>, Vec<Put>) {
    let (mut matching, mut rest) = (Vec::new(), Vec::with_capacity(puts.len()));
    let mut winners = BTreeMap::new();
    for (place, put) in puts.iter().enumerate() {
        let winner = winners.entry(put.key).or_insert((put.revision, place));
        *winner = (put.revision, place).max(*winner);
    }
    for (place, put) in puts.into_iter().enumerate() {
        let rules =
            book.matching(tidemark_keyword::fields_of(&put.content).expect("this gateway encoded it"));
        let is_replaced = winners[&put.key] != (put.revision, place);
        if rules.is_empty() { rest.push(put) } else { matching.push(Match { put, rules, is_replaced }) }
    }
    (matching, rest)
}

/// The batch's own watermark, less its writer's lead.
fn watermark_of(submission: &Submission) -> Option<Timestamp> {
    let lead_ms = submission.leads.iter().map(|(_, lead_ms)| *lead_ms).max().unwrap_or(0);
    submission.watermarks.iter().map(|(_, time)| time.minus_millis(lead_ms)).min()
}

pub fn lifted_meanwhile() -> ApiError {
    not_found("the rule was lifted meanwhile, so this request sealed nothing")
}

impl Ingest {
    pub async fn save_screened(
        &self,
        original: Submission,
        listed: DeleteList,
    ) -> Result<CommitStamp, ApiError> {
        let (mut book, deadline) = (self.log.last_seal_rules(), Instant::now() + SUBMIT_TIMEOUT);
        // A put that is refused reaches no sequencer, which would tell of newer rules.
        if self.rules_in_doubt().is_some() {
            book = self.seal_rules(deadline).await?;
        }
        loop {
            let mut submission = Submission { screened: Some(book.version), ..original.clone() };
            let mut listed = listed.clone();
            let save = async {
                if !book.rules.is_empty() {
                    self.screen(book, &mut submission, &mut listed).await?;
                }
                self.save(Index::Keyword, submission, listed).await
            };
            match save.await {
                Err(Unsaved::RulesChanged) if Instant::now() < deadline => {
                    book = self.seal_rules(deadline).await?
                }
                outcome => return Ok(outcome?),
            }
        }
    }

    /// Saves a sweep's deletes, unless its rule has been lifted. They bypass the queue, so they never wait for puts.
    pub async fn save_under_rule(
        &self,
        id: RuleId,
        created: Timestamp,
        deletes: Vec<Delete>,
        listed: DeleteList,
    ) -> Result<(), ApiError> {
        let deadline = Instant::now() + SUBMIT_TIMEOUT;
        loop {
            let book = self.seal_rule(id, deadline).await?;
            book.rules.get(&id).filter(|rule| rule.created == created).ok_or_else(lifted_meanwhile)?;
            let submission = Submission {
                deletes: deletes.clone(),
                screened: Some(book.version),
                ..Submission::default()
            };
            let submit = async { Ok(self.log.submit(Index::Keyword, submission, deadline).await?) };
            match self.audited(Index::Keyword, &listed, submit).await {
                Err(Unsaved::RulesChanged) if Instant::now() < deadline => {}
                outcome => return Ok(outcome.map(drop)?),
            }
        }
    }

    async fn screen(
        &self,
        book: Arc<Screen>,
        submission: &mut Submission,
        listed: &mut DeleteList,
    ) -> Result<(), Unsaved> {
        let puts = std::mem::take(&mut submission.puts);
        let (matching, rest) = if puts.len() * book.rules.len() <= INLINE_TESTS {
            split(&book, puts)
        } else {
            let book = book.clone();
            self.env.run(self.lane_for_puts(Index::Keyword), move || split(&book, puts)).await
        };
        submission.puts = rest;
        if matching.is_empty() {
            return Ok(());
        }
        let mut standings = self.standings(matching.iter().map(|it| it.put.key).collect()).await?;
        // The audit log is replayed after a loss, so it should name no delete by a rule that has been lifted.
        // The same rules may also have been made again, or imported.
        let (version, book) = (book.version, self.seal_rules(Instant::now() + SUBMIT_TIMEOUT).await?);
        if book.version != version {
            return Err(Unsaved::RulesChanged);
        }
        for Delete { key, revision } in &submission.deletes {
            standings.entry(*key).and_modify(|it| it.sealed = it.sealed.max(*revision));
        }
        let (replay, watermark) = (self.replay(), watermark_of(submission));
        let doubted_at = self.rules_in_doubt();
        for Match { put, rules, is_replaced } in matching {
            if doubted_at.is_some_and(|at| rules.iter().all(|id| book.rules[id].created < at)) {
                return Err(unavailable(format!(
                    "a put matches rule {}, but {RULES_IN_DOUBT}. Nothing was saved; send the batch again, and its \
                     deletes alone at once",
                    rules[0]
                )).into());
            }
            let Standing { sealed, held, stamps, .. } = standings[&put.key];
            // It would change nothing, and what is held has been tested itself.
            if held.keyword == Some(put.revision) && put.stamp <= stamps.keyword {
                continue;
            }
            // A delete would take the public revisions below it too, which receipts may cite.
            if is_replaced || held.keyword > Some(put.revision) {
                continue;
            }
            let is_replay = rules.iter().all(|id| {
                replay.may_predate_rule(book.rules[id].created, book.imported.contains(id), watermark)
            });
            let highest = held.keyword.unwrap_or_default().max(sealed);
            let others = if is_replay { Others::MayBeLater } else { Others::UpTo(highest) };
            let revision = last_revision_to_seal(put.revision, others);
            listed.push(&put.id, revision);
            submission.deletes.push(Delete { key: put.key, revision });
        }
        Ok(())
    }

    /// What the last barrier said. A look-up or a listing has just passed one.
    pub fn replay(&self) -> Replay {
        let seen = self.views.barriers.seen();
        seen.map_or_else(Replay::default, |seen| Replay::of(&seen.terms, seen.keyword_source_time))
    }

    /// As of the last barrier.
    fn rules_in_doubt(&self) -> Option<Timestamp> {
        self.views.barriers.seen()?.terms.rules_in_doubt
    }

    /// Covers all that the keyword index has acknowledged, and every index's deletes.
    async fn standings(&self, keys: Vec<DocKey>) -> Result<BTreeMap<DocKey, Standing>, ApiError> {
        let look_up = async {
            let (mut wanted, keys) = (Wanted::within(LOOK_UP_TIMEOUT), &keys);
            wanted.session.keyword = self.views.acknowledged().await?.keyword;
            let standings = self.views.pinned(&wanted, |pin| async move {
                let view = pin.view().await?;
                pin.ask_by_key(keys.iter().copied(), |keys| GetStandings { view, keys }).await
            });
            standings.await
        };
        let standings = look_up.await.map_err(|error| {
            unavailable(format!(
                "a put matches a seal rule, and its filing could not be looked up: {}. Nothing was saved; send \
                 the batch again, and its deletes alone at once",
                error.message
            ))
        })?;
        Ok(keys.into_iter().zip(standings).collect())
    }
}
