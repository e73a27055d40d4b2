//! The conditional write: look the filings up, decide, and save only if nothing that the decision rests on has changed.
//!
//! A decision rests on two things: the rules that the texts were tested against, and the other puts of the batch's revisions. The
//! leader checks both, and says what it has found if it turns the batch away. The next attempt allows for that, and reads
//! the rows of its [patches](patch) anew.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tidemark_api::{ApiError, Withheld};
use tidemark_core::{CommitStamp, DocKey, Doubt, Index, record::Put};
use tidemark_keyword::text_bytes;
use tidemark_log::Submission;
use tidemark_seals::Orders;
use tidemark_wire::{log::Findings, shard::Standing};
use tokio::time::Instant;

use super::{
    SUBMIT_TIMEOUT, Stamp, Unsaved,
    edits::Patches,
    held::{Question, look_up},
    patch,
    precedence::Precedence,
    stamping::apply_stamp,
};
use crate::{audit::DeleteList, error::unavailable, services::Services};

/// A batch is turned away up to three times for neighbours, and once for each other put or new leader that comes while it looks for the last.
const MOST_ATTEMPTS: usize = 10;
/// For rules that keep changing. It leaves room for the longest look-up.
const RULES_PATIENCE: Duration = Duration::from_secs(25);

pub struct ConditionalWrite<'a> {
    pub index: Index,
    /// Its puts have yet to be stamped.
    pub batch: Submission,
    /// The place of each put among the ops.
    pub places: &'a [usize],
    pub patches: Patches,
    pub stamp: Stamp,
    pub deletes: DeleteList,
    /// Its caller looks the filings up once they are searchable, so their seals need not be looked up now.
    pub is_looked_up_later: bool,
}

/// A saved batch, and what its writer must be told.
pub struct Saved {
    pub stamp: CommitStamp,
    pub puts: Vec<Put>,
    /// The filings whose puts lose to other content of their revisions.
    pub lost: BTreeSet<DocKey>,
    /// Those whose puts are of sealed revisions.
    pub sealed: BTreeSet<DocKey>,
    pub unchecked: BTreeSet<DocKey>,
    pub withheld: Vec<Withheld>,
    /// The ids whose patches were left out.
    pub overtaken: Vec<String>,
}

impl ConditionalWrite<'_> {
    /// Once an attempt is in doubt, no error may say that nothing is saved.
    pub async fn save(self, services: &Services) -> Result<Saved, ApiError> {
        let mut is_in_doubt = false;
        self.make_attempts(services, &mut is_in_doubt).await.map_err(|error| match is_in_doubt {
            true => unavailable(format!(
                "the log did not answer one attempt at the batch, and a later one failed with {}. It may yet be saved; \
                 sending it again is safe",
                error.code
            )),
            false => error,
        })
    }

    async fn make_attempts(self, services: &Services, is_in_doubt: &mut bool) -> Result<Saved, ApiError> {
        let Self { index, mut batch, places, patches, stamp, deletes, is_looked_up_later } = self;
        // A text that the batch itself replaces is never stored, but its vectors may be.
        let texts = if index == Index::Keyword { batch.puts.clone() } else { Vec::new() };
        let (has_texts, patches) = (!texts.is_empty() || !patches.all.is_empty(), Arc::new(patches));
        let contenders = apply_stamp(&mut batch.puts, stamp.value).into_iter();
        let mut precedence =
            Precedence::new(index, stamp, contenders.map(|(put, at)| (put, places[at])).collect());
        let look_ups = &services.ingest.look_ups[index];
        let forgotten_through = look_ups.forgotten_through();
        let mut findings = Findings { forgotten_through, through: forgotten_through, ..Findings::default() };
        let mut orders = if has_texts { services.log.last_seal_orders() } else { Orders::default() };
        let mut caught = services.screen(&orders, texts.clone()).await?;
        let mut standings = None;
        let deadline = Instant::now() + RULES_PATIENCE;
        loop {
            let wants_seals =
                has_texts && !is_looked_up_later && standings.is_none() && may_withhold(services, &orders);
            let question = Question {
                seals_of: texts.iter().filter(|_| wants_seals).map(|put| put.key).collect(),
                ..precedence.question(&findings)
            };
            let found = look_up(services, index, question).await;
            precedence.decide(&std::mem::take(&mut findings), &found)?;
            if is_looked_up_later {
                precedence.refuse_unchecked()?;
            }
            precedence.stamp(&mut batch.puts);
            if wants_seals {
                standings = Some(found.standings);
            }

            let patched = patch::resolve(services, &patches, stamp.value).await?;
            let caught_patched = services.screen(&orders, patched.puts.clone()).await?;

            let screened = has_texts.then(|| orders.version());
            let checks = precedence.checks().into_iter().chain(patched.check()).collect();
            let mut attempt = Submission { screened, checks, ..batch.clone() };
            attempt.puts.extend_from_slice(&patched.puts);
            attempt.text_bytes += patched.puts.iter().map(|put| text_bytes(&put.content)).sum::<usize>();
            let mut listed = deletes.clone();
            for (id, doubt) in caught.iter().chain(&caught_patched) {
                services.add_doubt(Some(id), doubt.clone(), &mut attempt, &mut listed);
            }
            let outcome = services.ingest.save(index, attempt, listed).await;
            *is_in_doubt |= matches!(outcome, Err(Unsaved::TurnedAway { in_doubt: true, .. }));
            match outcome {
                Err(Unsaved::TurnedAway { found, .. }) if batch.times_turned_away + 1 < MOST_ATTEMPTS => {
                    batch.times_turned_away += 1;
                    look_ups.note(&found);
                    findings = found;
                }
                Err(Unsaved::RulesChanged) if Instant::now() < deadline => {
                    orders = services.seal_orders(Instant::now() + SUBMIT_TIMEOUT).await?;
                    caught = services.screen(&orders, texts.clone()).await?;
                }
                outcome => {
                    let (lost, unchecked) = (precedence.lost(), precedence.unchecked());
                    batch.puts.extend(patched.puts);
                    let (sealed, withheld) = Default::default();
                    let (puts, overtaken) = (batch.puts, patched.overtaken);
                    let mut saved =
                        Saved { stamp: outcome?, puts, lost, sealed, unchecked, withheld, overtaken };
                    if let Some(mut standings) = standings {
                        standings.extend(patched.standings);
                        saved.note_seals(
                            &standings,
                            caught.into_iter().chain(caught_patched).map(|(_, doubt)| doubt),
                        );
                    }
                    return Ok(saved);
                }
            }
        }
    }
}

/// A forced recovery may have lost every rule, while the shards still have their doubts.
fn may_withhold(services: &Services, orders: &Orders) -> bool {
    !orders.is_empty() || services.views.barriers.seen().is_some_and(|seen| !seen.terms.lost.is_empty())
}

impl Saved {
    /// `standings` are from before the batch, which has added the doubts `caught`.
    fn note_seals(&mut self, standings: &BTreeMap<DocKey, Standing>, caught: impl Iterator<Item = Doubt>) {
        let mut raised = BTreeMap::<_, Vec<_>>::new();
        caught.for_each(|doubt| raised.entry(doubt.key).or_default().push(doubt));
        let unknown = Standing::default();
        let mut has_unsealed = BTreeMap::new();
        for put in &self.puts {
            let now = standings.get(&put.key).unwrap_or_else(|| {
                self.unchecked.insert(put.key);
                &unknown
            });
            let is_unsealed = now.sealed < put.revision;
            *has_unsealed.entry(put.key).or_insert(false) |= is_unsealed;
            let is_open = |doubt: &&Doubt| now.settled.iter().all(|it| it.nonce != doubt.nonce);
            let mut doubts = raised.get(&put.key).into_iter().flatten().filter(is_open).chain(&now.doubts);
            if let Some(doubt) = doubts.find(|it| is_unsealed && put.revision <= it.through) {
                self.withheld.push(Withheld::new(put.id.clone(), put.revision, doubt));
            }
        }
        self.sealed
            .extend(has_unsealed.into_iter().filter(|(_, is_unsealed)| !is_unsealed).map(|(key, _)| key));
    }
}
