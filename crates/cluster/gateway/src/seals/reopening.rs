//! Opening a restored cluster that waits for its writers, once nothing that they could deliver would be shown wrongly.
//!
//! Say that a restore brings a veil over revision 1. A draft of that revision would pass for a correction if it were sent again,
//! so the cluster is closed. Once the index holds revision 2 the draft loses, and the wait protects nothing. Writers that send no
//! watermarks would never end it.
//!
//! A put of revision 1 ends nothing, since it may be that very draft. Nor does any put end the wait for an ended order, which
//! names no filings.

use std::time::Duration;

use tidemark_api::{ApiError, OpenRequest};
use tidemark_core::{Closure, DocKey, Index, ReadTerms, SLOTS, Timestamp, Veil};
use tidemark_seals::EndedOrder;
use tidemark_wire::shard::Inventory;
use tokio::time::sleep;

use super::soon;
use crate::{
    gateway::Gateway,
    services::Services,
    view::{READ_TIMEOUT, Wanted},
};

const PAUSE: Duration = Duration::from_secs(1);
/// Each page is a pass over a partition's table, and about 2 MB.
const PAGE: u32 = 100_000;
/// One exposed filing is all that is sought, so few are looked up at a time.
const LOOKED_UP_AT_ONCE: usize = 1000;

impl Gateway {
    pub(crate) async fn watch_closure(&self, services: &Services) {
        let mut exposed = None;
        loop {
            sleep(PAUSE).await;
            if let Err(error) = self.open_unless_exposed(services, &mut exposed).await {
                tracing::debug!(cause = error.message, "cannot tell yet whether the cluster may open");
            }
        }
    }

    /// A filing is *exposed* if a veiled draft of it would be shown, were it sent again. `exposed` is the last one that was found.
    /// While it stays so, no other is looked at. The search then goes on from it, and only a whole pass that finds none opens.
    async fn open_unless_exposed(
        &self,
        services: &Services,
        exposed: &mut Option<DocKey>,
    ) -> Result<(), ApiError> {
        let since = services.views.barriers.seen().and_then(|seen| settled_wait(&seen.terms));
        let Some(since) = since else { return Ok(()) };
        if services.first_exposed(exposed.as_slice()).await?.is_some() || services.awaits_history().await? {
            return Ok(());
        }
        if exposed.is_some() {
            *exposed = services.find_exposed(*exposed).await?;
        }
        if exposed.is_none() {
            *exposed = services.find_exposed(None).await?;
        }
        // An order may have ended during the pass. An import that closes the cluster anew makes the opening fail.
        if exposed.is_none() && !services.awaits_history().await? {
            self.open(OpenRequest { since }).await?;
        }
        Ok(())
    }
}

/// Since when the cluster has waited for its writers, if the restore or import that closed it has added its orders. An import
/// closes the cluster first, and would otherwise seem to have no ended order.
fn settled_wait(terms: &ReadTerms) -> Option<Timestamp> {
    match terms.closure? {
        Closure::CatchingUp(since) if Some(since) <= terms.refilled_since => Some(since),
        _ => None,
    }
}

impl Services {
    /// Whether an ended order may cover what the writers deliver.
    async fn awaits_history(&self) -> Result<bool, ApiError> {
        Ok(self.seal_orders(soon()).await?.ended.iter().any(EndedOrder::may_cover_replays))
    }

    async fn find_exposed(&self, mut after: Option<DocKey>) -> Result<Option<DocKey>, ApiError> {
        let acknowledged = self.views.acknowledged().await?.keyword;
        let mut slot = after.map_or(0, DocKey::slot);
        while slot < SLOTS {
            let mut wanted = Wanted::within(READ_TIMEOUT);
            wanted.session.keyword = acknowledged;
            let page = self.views.pinned(&wanted, |pin| async move {
                let (partition, slots) = pin.partition_with(slot);
                let inventory = Inventory { index: Index::Keyword, at: pin.at.keyword, after, limit: PAGE };
                Ok((slots, pin.ask(partition, &inventory).await?))
            });
            let (slots, filings) = page.await?;
            let veiled = filings.iter().filter(|filing| filing.veils.iter().any(Veil::rests_on_stamps));
            let veiled = Vec::from_iter(veiled.map(|filing| filing.key));
            if let Some(key) = self.first_exposed(&veiled).await? {
                return Ok(Some(key));
            }
            after = filings.get(PAGE as usize - 1).map(|last| last.key);
            slot = after.map_or(slots.end, DocKey::slot);
        }
        Ok(None)
    }

    async fn first_exposed(&self, keys: &[DocKey]) -> Result<Option<DocKey>, ApiError> {
        for keys in keys.chunks(LOOKED_UP_AT_ONCE) {
            let standings = self.acknowledged_standings(keys).await?;
            let place = standings.iter().position(|it| it.veils.iter().any(|veil| it.may_show_draft(veil)));
            if let Some(place) = place {
                return Ok(Some(keys[place]));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_lost_seals_nor_an_import_that_has_yet_to_add_its_ends_is_a_settled_wait() {
        let wait = |closure, refilled_since: Option<i64>| {
            let refilled_since = refilled_since.map(Timestamp);
            settled_wait(&ReadTerms { closure: Some(closure), refilled_since, ..ReadTerms::default() })
        };
        let since = Timestamp(20);
        assert_eq!(wait(Closure::CatchingUp(since), Some(30)), Some(since));
        assert_eq!(wait(Closure::CatchingUp(since), Some(10)), None);
        assert_eq!(wait(Closure::CatchingUp(since), None), None);
        assert_eq!(wait(Closure::SealsMayBeLost(since), Some(30)), None);
    }
}
