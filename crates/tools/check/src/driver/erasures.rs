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
        self.poll_erasure().await;
        let mut work = pin!(work);
        loop {
            let poll = async {
                sleep(POLL_TIME).await;
                self.poll_erasure().await;
            };
            if let Either::Left((outcome, _)) = select(&mut work, pin!(poll)).await {
                self.poll_erasure().await;
                return outcome;
            }
        }
    }

    async fn poll_erasure(&self) {
        let sent = self.now();
        let answers =
            join_all(self.gateways.iter().map(|gateway| timeout(POLL_TIME, gateway.erasure()))).await;
        let Some(latest) = answers.into_iter().find_map(|answer| answer.ok()?.ok()) else { return };
        let holds = latest.iter().flat_map(|erasure| &erasure.ended_holds);
        self.record(Entry::Erasure(ErasurePoll {
            sent,
            received: self.now(),
            number: latest.as_ref().map_or(0, |erasure| erasure.number),
            is_deleting: latest.as_ref().is_some_and(|erasure| erasure.phase == ErasurePhase::Deleting),
            ended_holds: holds
                .filter(|hold| hold.label == self.options.corpus.name)
                .map(|hold| hold.at)
                .collect(),
        }));
    }
}
