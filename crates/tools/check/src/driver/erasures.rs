//! Follows the cluster's erasures, which commit deletes and end holds without being asked by this run.

use std::{pin::pin, time::Duration};

use futures::future::{Either, join_all, select};
use tidemark_api::ErasurePhase;
use tokio::time::{sleep, timeout};

use super::Run;
use crate::{
    Gateway,
    history::{Entry, ErasurePoll},
};

/// The pause between polls, and the time that each is given. Longer ones leave more answers in doubt.
const POLL_TIME: Duration = Duration::from_secs(1);

impl<G: Gateway> Run<'_, G> {
    /// Polls before `work`, while it runs, and after it.
    pub(super) async fn watch_erasures<T>(&self, work: impl Future<Output = T>) -> T {
        let mut last = None;
        self.poll_erasure(&mut last).await;
        let mut work = pin!(work);
        let outcome = loop {
            let poll = async {
                sleep(POLL_TIME).await;
                self.poll_erasure(&mut last).await;
            };
            if let Either::Left((outcome, _)) = select(&mut work, pin!(poll)).await {
                break outcome;
            }
        };
        self.poll_erasure(&mut last).await;
        outcome
    }

    async fn poll_erasure(&self, last: &mut Option<ErasurePoll>) {
        let sent = self.now();
        let answers =
            join_all(self.gateways.iter().map(|gateway| timeout(POLL_TIME, gateway.erasure()))).await;
        let Some(latest) = answers.into_iter().find_map(|answer| answer.ok()?.ok()) else { return };
        let holds = latest.iter().flat_map(|erasure| &erasure.ended_holds);
        let poll = ErasurePoll {
            sent,
            received: self.now(),
            number: latest.as_ref().map_or(0, |erasure| erasure.number),
            is_deleting: latest.as_ref().is_some_and(|erasure| erasure.phase == ErasurePhase::Deleting),
            ended_holds: holds
                .filter(|hold| hold.label == self.options.corpus.name)
                .map(|hold| hold.at)
                .collect(),
        };
        let may_have_deleted =
            last.as_ref().is_some_and(|last| last.is_deleting || last.number != poll.number);
        if may_have_deleted && !self.stopped() {
            self.retire_receipts();
        }
        self.record(Entry::Erasure(last.insert(poll).clone()));
    }
}
