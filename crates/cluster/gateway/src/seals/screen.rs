//! Tests a keyword batch against the standing orders. A put that one of them seals is saved as a delete or a veil.
//!
//! The gateway uses the orders that it last read. If they are out of date, the sequencer rejects the write, and the batch
//! is tested again. So a write makes no extra call unless the orders have changed or one of them matches.
//! It is also tested again if a filing that it would seal has been put since its [`Look`].

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tidemark_api::ApiError;
use tidemark_core::{
    Commit, CommitStamp, Commits, DocKey, Index, PutStamp, PutVersion, Revision, Timestamp, record::Put,
};
use tidemark_log::Submission;
use tidemark_seals::{Filing, Orders, Replay, Row, Seals, Source, StandingOrders, Verdict};
use tidemark_wire::{log::Look, shard::Standing};
use tokio::time::Instant;

use super::{RULES_IN_DOUBT, soon};
use crate::{
    audit::DeleteList,
    error::unavailable,
    ingest::{PartitionLifts, Unsaved},
    services::Services,
    view::Wanted,
};

/// Fewer tests than this take less time than handing them to another thread.
const INLINE_TESTS: usize = 64;
/// A batch waits this long for the shards to apply what has been acknowledged, so that its look is seldom overtaken.
const LAG_PATIENCE: Duration = Duration::from_secs(1);
/// Longer than the index may lag before its puts are throttled.
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(15);

pub(super) fn row(put: &Put) -> Row<'_> {
    let fields = tidemark_keyword::fields_of(&put.content).expect("this gateway encoded it");
    Row { key: put.key, version: put.version(), fields }
}

fn held(standing: &Standing) -> Option<PutVersion> {
    standing.held.keyword.map(|revision| PutVersion { revision, stamp: standing.stamps.keyword })
}

/// The batch's own watermark, less its writer's lead.
pub(super) fn watermark_of(submission: &Submission) -> Option<Timestamp> {
    let lead_ms = submission.leads.iter().map(|(_, lead_ms)| *lead_ms).max().unwrap_or(0);
    submission.watermarks.iter().map(|(_, time)| time.minus_millis(lead_ms)).min()
}

/// The verdict on each matching put, by its place in the batch. The batch's other puts and deletes count as saved.
fn judge(
    orders: &Orders,
    batch: &Submission,
    matches: &[(usize, Standing)],
    lifts: &PartitionLifts,
    replay: Replay,
) -> BTreeMap<usize, Verdict> {
    let mut winners = BTreeMap::new();
    for (place, put) in batch.puts.iter().enumerate() {
        let winner = winners.entry(put.key).or_insert((lifts.version(put), place));
        *winner = (lifts.version(put), place).max(*winner);
    }
    let mut deleted = BTreeMap::new();
    for delete in &batch.deletes {
        let highest = deleted.entry(delete.key).or_insert(delete.revision);
        *highest = delete.revision.max(*highest);
    }
    let verdicts = matches.iter().map(|&(place, ref standing)| {
        let put = &batch.puts[place];
        let (winner, winners_place) = winners[&put.key];
        let deleted = deleted.get(&put.key).map_or(standing.sealed, |&own| standing.sealed.max(own));
        let filing = Filing {
            seals: Seals { deleted, veils: &standing.veils },
            held: held(standing).max((winners_place != place).then_some(winner)),
            is_unsealed: standing.held.keyword > Some(deleted) && !standing.is_veiled,
        };
        let stored = Row { version: lifts.version(put), ..row(put) };
        (place, orders.judge(&stored, Source::Writer { filing, replay }))
    });
    verdicts.collect()
}

/// No put up to this version can weaken the verdict on `put`. So a writer that keeps sending one holds up no seal.
fn highest_harmless(put: &Put, held: PutVersion) -> PutVersion {
    match put.revision > held.revision || put.stamp == PutStamp::ZERO {
        true => PutVersion::whole(Revision(put.revision.0 - 1)),
        false => PutVersion { revision: put.revision, stamp: PutStamp(put.stamp.0 - 1) },
    }
}

/// What must still hold when these verdicts are saved.
///
/// A put that has lost stays lost, so a verdict that seals nothing needs no check. The exception is a put that only a veil
/// which spares earlier versions stands for, since that depends on whether the filing is shown.
fn look_behind(
    verdicts: &BTreeMap<usize, Verdict>,
    orders: &StandingOrders,
    batch: &Submission,
    matches: &[(usize, Standing)],
    at: Commit,
) -> Option<Look> {
    let (mut filings, mut unswept) = (BTreeMap::new(), BTreeSet::new());
    for (place, standing) in matches {
        let (put, Verdict { delete, veils, .. }) = (&batch.puts[*place], &verdicts[place]);
        let beaten = held(standing).unwrap_or_default().max(PutVersion::whole(standing.sealed));
        let seen = if delete.is_some() || !veils.is_empty() {
            Some(beaten.max(highest_harmless(put, beaten)))
        } else {
            Some(beaten)
                .filter(|&it| it < put.version() && standing.veils.iter().any(|veil| veil.spares_earlier))
        };
        if let Some(seen) = seen {
            filings
                .entry(put.key)
                .and_modify(|other: &mut PutVersion| *other = seen.min(*other))
                .or_insert(seen);
            let matching = orders.matching(row(put).fields);
            unswept.extend(matching.iter().filter(|it| !it.is_swept).map(|it| it.order.id));
        }
    }
    (!filings.is_empty()).then(|| Look { at, filings, unswept: Vec::from_iter(unswept) })
}

impl Services {
    /// Returns the commit, and the ids of the puts that came after an erasure had deleted their veiled revisions.
    pub async fn save_screened(
        &self,
        batch: &Arc<Submission>,
        listed: &DeleteList,
    ) -> Result<(CommitStamp, Vec<String>), Unsaved> {
        let deadline = soon();
        let mut standing = self.log.last_standing_orders();
        let mut least = Commit::ZERO;
        loop {
            let conversions = standing.conversions.clone();
            let save = async {
                self.refuse_doubts(standing.clone(), batch).await?;
                let mut listed = listed.clone();
                let screened = self.screen(standing, batch, least, &mut listed).await?;
                Box::pin(self.close_for_replay(&screened)).await?;
                self.ingest.save(Index::Keyword, screened, listed).await
            };
            match save.await {
                Err(Unsaved::Overtaken { through, .. }) if Instant::now() < deadline => {
                    (least, standing) = (through, self.log.last_standing_orders())
                }
                Err(Unsaved::RulesChanged) if Instant::now() < deadline => {
                    standing = self.standing_orders().await?
                }
                outcome => {
                    let late = batch.puts.iter().filter(|put| conversions.has_deleted(put.key, put.revision));
                    let ids = BTreeSet::from_iter(late.map(|put| put.id.clone()));
                    return Ok((outcome?, Vec::from_iter(ids)));
                }
            }
        }
    }

    async fn screen(
        &self,
        standing: Arc<StandingOrders>,
        batch: &Arc<Submission>,
        least: Commit,
        listed: &mut DeleteList,
    ) -> Result<Submission, Unsaved> {
        let mut screened = Submission { screened: Some(standing.version), ..Submission::clone(batch) };
        let (verdicts, look) = self.verdicts(standing, batch, least).await?;
        screened.look = look;
        let mut places = 0..;
        screened
            .puts
            .retain(|_| places.next().and_then(|place| verdicts.get(&place)).is_none_or(|it| it.admits));
        for (place, verdict) in verdicts {
            self.add_verdict(&batch.puts[place].id, verdict, &mut screened, listed);
        }
        Ok(screened)
    }

    /// Adds a verdict's delete and veils to a submission, and to its entry in the audit log.
    pub(super) fn add_verdict(
        &self,
        id: &str,
        verdict: Verdict,
        to: &mut Submission,
        listed: &mut DeleteList,
    ) {
        if let Some(delete) = verdict.delete {
            listed.push(id, delete.revision);
            to.deletes.push(delete);
        }
        for veil in verdict.veils {
            listed.push_veil(Some(id), &self.exported(&veil));
            to.veils.push(veil);
        }
    }

    /// The look-up is at the keyword commit `least` or a later one.
    async fn verdicts(
        &self,
        known: Arc<StandingOrders>,
        batch: &Arc<Submission>,
        least: Commit,
    ) -> Result<(BTreeMap<usize, Verdict>, Option<Look>), Unsaved> {
        let version = known.version;
        let tests = batch.puts.len() * known.iter().len();
        let find = move |batch: &Submission| {
            let is_match = |&place: &usize| !known.matching(row(&batch.puts[place]).fields).is_empty();
            Vec::from_iter((0..batch.puts.len()).filter(is_match))
        };
        let places = if tests == 0 { Vec::new() } else { self.run_tests(tests, batch, find).await };
        if places.is_empty() {
            return Ok((BTreeMap::new(), None));
        }
        let saved = Commits { keyword: self.views.acknowledged().await?.keyword, ..Commits::default() };
        self.views.readable(saved, Instant::now() + LAG_PATIENCE).await;
        let keys = places.iter().map(|&place| batch.puts[place].key).collect();
        let (at, standings) = self.standings(least, keys).await?;
        let lifts = self.lifts_for_puts(Index::Keyword, &batch.puts).await?;
        // The audit log is replayed after a loss, so it should name no seal by a rule that has been lifted. The same rules
        // may also have been made again, or imported.
        let standing = self.standing_orders().await?;
        if standing.version != version {
            return Err(Unsaved::RulesChanged);
        }
        let doubted_at = self.rules_doubted_at();
        let replay = self.replay(watermark_of(batch));
        let decide = move |batch: &Submission| {
            if let Some(doubted_at) = doubted_at {
                places
                    .iter()
                    .try_for_each(|&place| refuse_if_doubted(&standing, &batch.puts[place], doubted_at))?;
            }
            let orders = Orders { standing, ..Orders::default() };
            let matches = Vec::from_iter(places.into_iter().zip(standings));
            let verdicts = judge(&orders, batch, &matches, &lifts, replay);
            let look = look_behind(&verdicts, &orders.standing, batch, &matches, at);
            Ok::<_, ApiError>((verdicts, look))
        };
        let (verdicts, look) = self.run_tests(tests, batch, decide).await?;
        if at < saved.keyword {
            self.check_look(&look).await?;
        }
        Ok((verdicts, look))
    }

    /// Has the leader check a look that may be older than an acknowledged put. The audit log names a delete before it is
    /// saved, and an import of the log repeats one that has no outcome. So it must not name one that is overtaken already.
    pub(super) async fn check_look(&self, look: &Option<Look>) -> Result<(), Unsaved> {
        if look.is_some() {
            self.log
                .submit(Index::Keyword, Submission { look: look.clone(), ..Submission::default() }, soon())
                .await?;
        }
        Ok(())
    }

    /// As of the last barrier, which a look-up has just passed.
    fn replay(&self, watermark: Option<Timestamp>) -> Replay {
        let Some(seen) = self.views.barriers.seen() else { return Replay::No };
        // The source time says nothing of a writer that sends no watermarks.
        let is_silent = watermark.is_none() && seen.keyword_source_time.is_some();
        match seen.terms.refilled_since {
            _ if seen.terms.closure.is_some() || self.writers_are_behind(watermark) => Replay::Yes,
            Some(since) if is_silent && seen.terms.is_refill_unconfirmed => Replay::Unannounced(since),
            _ => Replay::No,
        }
    }

    pub(super) async fn run_tests<T: Send + 'static>(
        &self,
        tests: usize,
        batch: &Arc<Submission>,
        work: impl FnOnce(&Submission) -> T + Send + 'static,
    ) -> T {
        if tests <= INLINE_TESTS {
            return work(batch);
        }
        let batch = batch.clone();
        self.ingest.env.run(self.ingest.lane_for_puts(Index::Keyword), move || work(&batch)).await
    }

    /// Covers all that the keyword index has acknowledged, and every index's deletes.
    pub async fn acknowledged_standings(&self, keys: &[DocKey]) -> Result<Vec<Standing>, ApiError> {
        self.standings_from(self.views.acknowledged().await?.keyword, keys).await
    }

    /// Covers the keyword puts through the commit `least`, and every delete and veil that has been acknowledged.
    pub async fn standings_from(&self, least: Commit, keys: &[DocKey]) -> Result<Vec<Standing>, ApiError> {
        Ok(self.look_up(least, keys).await?.1)
    }

    /// The same, with the keyword commit that was read.
    async fn look_up(&self, least: Commit, keys: &[DocKey]) -> Result<(Commit, Vec<Standing>), ApiError> {
        let mut wanted = Wanted::for_write(LOOK_UP_TIMEOUT);
        wanted.session.keyword = least;
        let standings = self.views.pinned(&wanted, |pin| async move {
            let view = pin.view().await?;
            Ok((view.at.keyword, pin.standings(view, keys.iter().copied()).await?))
        });
        standings.await
    }

    /// The same for a batch's matching puts, with a refusal that tells their writer what to do.
    pub(super) async fn standings(
        &self,
        least: Commit,
        keys: Vec<DocKey>,
    ) -> Result<(Commit, Vec<Standing>), ApiError> {
        self.look_up(least, &keys).await.map_err(|error| {
            unavailable(format!(
                "a put matches a seal rule, and its filing could not be looked up: {}. Nothing was saved; send \
                 the batch again, and its deletes alone at once",
                error.message
            ))
        })
    }
}

fn refuse_if_doubted(standing: &StandingOrders, put: &Put, doubted_at: Timestamp) -> Result<(), ApiError> {
    let orders = standing.matching(row(put).fields);
    match orders.first().filter(|_| orders.iter().all(|it| it.order.created < doubted_at)) {
        None => Ok(()),
        Some(first) => Err(unavailable(format!(
            "a put matches rule {}, but {RULES_IN_DOUBT}. Nothing was saved; send the batch again, and its deletes \
             alone at once",
            first.order.rule()
        ))),
    }
}
