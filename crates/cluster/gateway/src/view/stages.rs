//! Enforces the staleness limit on a pinned request.

use std::time::Duration;

use tidemark_api::Stages;
use tidemark_core::{CommitStamp, Index, View};
use tidemark_wire::shard::GapsWanted;

use super::pin::{Failure, Pin};
use crate::{
    audit::{self, ReadEvents},
    error::unavailable,
    staleness::{Evidence, Judge, Verdict},
};

/// The longest that a request waits for fresher commits.
const FRESHNESS_WAIT: Duration = Duration::from_millis(1000);

impl Pin<'_> {
    /// Under `--audit-reads`, logs the filings that `what` tells of, apart from an answer's own. It waits, so it comes before the
    /// last call of [`Self::stages`].
    pub async fn record(&self, what: &str, ids: &[impl AsRef<str>]) -> Result<(), Failure> {
        if let (Some(keeper), Some(caller), false) = (audit::read_keeper(), self.caller, ids.is_empty()) {
            let head = format!("{what} at {}", self.at);
            Box::pin(ReadEvents::new(caller.key(), &head, ids.iter().map(AsRef::as_ref)).keep(keeper))
                .await?;
        }
        Ok(())
    }

    /// The stages as of now, or a refusal if one of `bound` is past the limit. An answer is made from the
    /// last call of this, with no waiting in between.
    ///
    /// The evidence may be partial, or from before the barrier. So a refusal rests on asking every partition again,
    /// which also gets the missing document's id.
    pub async fn stages(&self, evidence: &Evidence, bound: &[Index]) -> Result<Stages, Failure> {
        let mut verdict = self.judge(evidence, |judge| judge.verdict(bound));
        let mut confirmed = None;
        if matches!(verdict, Verdict::TooStale(..)) {
            let view = View { at: self.at, seals: evidence.seals };
            let (mut again, _) =
                self.get_document(view, None, GapsWanted { with_ids: true, ..self.gaps_wanted() }).await?;
            again.left_out = evidence.left_out;
            verdict = self.judge(confirmed.insert(again), |judge| judge.verdict(bound));
        }
        match verdict {
            Verdict::Answer(stages) => Ok(stages),
            Verdict::Wait => Err(Failure::Wait),
            Verdict::TooStale(index, stages) => {
                let evidence = confirmed.as_ref().unwrap_or(evidence);
                let refusal = self.judge(evidence, |judge| judge.refusal(index, stages));
                let missing = evidence.counted_gap(index).and_then(|gap| gap.id.as_deref());
                self.record("refusal", missing.as_slice()).await?;
                Err(Failure::Final(refusal))
            }
            Verdict::Unknown(index) => Err(unavailable(format!(
                "this gateway has not yet seen the {index} index commit, so its staleness is unknown; try again, \
                 and check that it has a leader in /v1/status"
            ))
            .into()),
        }
    }

    /// How much older a commit's source may be than its times say, since clocks can be wrong.
    pub fn clock_allowance_ms(&self, index: Index, stamp: &CommitStamp) -> u64 {
        self.barriers.with_history(|history, _| history.allowance_ms(index, stamp, None))
    }

    fn judge<T>(&self, evidence: &Evidence, ask: impl FnOnce(Judge<'_>) -> T) -> T {
        let wanted = self.wanted;
        let patience = FRESHNESS_WAIT.min((wanted.deadline - wanted.arrived) / 2);
        self.barriers.with_history(|history, now| {
            ask(Judge {
                history,
                now,
                evidence,
                max_staleness_ms: wanted.max_staleness_ms,
                is_named: wanted.at.map(Option::is_some),
                has_time_to_wait: now.monotonic < wanted.arrived + patience,
            })
        })
    }
}
