//! Crashes at moments that the load chooses, such as the middle of a sweep.

use tidemark_core::Index;
use tidemark_wire::Address;
use tokio::{sync::watch, time::timeout_at};

use super::{Faults, Kind};

impl Faults {
    /// Each cue names a gateway at work. This crashes it or the keyword index's leader, for as long as
    /// [`Faults::inflict`] draws faults.
    pub async fn crash_on_cue(&self, mut cues: watch::Receiver<Option<Address>>) {
        self.one_at_a_time.set(false);
        while !self.over() && matches!(timeout_at(self.end.get(), cues.changed()).await, Ok(Ok(()))) {
            let gateway = cues.borrow().clone();
            let victim = if self.one_in(2) {
                gateway
            } else {
                self.sequencer(Index::Keyword).await.map(|status| status.leader)
            };
            if let Some(victim) = victim.and_then(|address| self.claim(address)) {
                tracing::info!("fault in a sweep");
                self.restart(Kind::Crash, &victim.address, self.millis(0..500)).await;
            }
            cues.mark_unchanged();
        }
    }
}
