//! Reading and changing the orders to seal by filter.

use std::sync::Arc;

use tidemark_core::{CommitStamp, Index, Since};
use tidemark_seals::{EndedOrder, Kinship, OrderChange, Orders, RuleId, StandingOrder};
use tidemark_wire::{
    Refusal,
    log::Action,
    seals::{ChangedOrders, GetOrders, GetOrdersOf, LastEvents},
};
use tokio::time::Instant;

use super::{LogClient, LogError};

/// A union of this size holds up Raft's link, and so the index's writes, only briefly.
const UNION_BYTES: usize = 512 << 10;

impl LogClient {
    /// The orders with one filter, with every change that has been acknowledged. Its cost does not grow with the number of orders, however often they change.
    pub async fn orders_of(&self, rule: RuleId, deadline: Instant) -> Result<Orders, Refusal> {
        self.ask_leader(Index::Keyword, &GetOrdersOf(rule), deadline).await.reply
    }

    /// The orders as this client last read them, which may be out of date.
    pub fn last_seal_orders(&self) -> Orders {
        self.seal_orders.lock().clone()
    }

    /// All the orders, with every change that has been acknowledged.
    pub async fn seal_orders(&self, deadline: Instant) -> Result<Orders, Refusal> {
        let known = self.last_seal_orders();
        let has_filters = Since(known.standing.long_ones().collect());
        let request = GetOrders { standing: known.standing.edition, ended: known.ended.edition, has_filters };
        let ChangedOrders { mut standing, mut ended } =
            self.ask_leader(Index::Keyword, &request, deadline).await.reply?;
        if let Some(standing) = &mut standing {
            Arc::get_mut(standing).expect("it has just been read").succeed(&known.standing);
        }
        if let Some(ended) = &mut ended {
            Arc::get_mut(ended).expect("it has just been read").succeed(&known.ended);
        }
        let orders =
            Orders { standing: standing.unwrap_or(known.standing), ended: ended.unwrap_or(known.ended) };
        *self.seal_orders.lock() = orders.clone();
        Ok(orders)
    }

    pub async fn swap_audit_events(
        &self,
        known: &LastEvents,
        deadline: Instant,
    ) -> Result<LastEvents, Refusal> {
        self.ask_leader(Index::Keyword, known, deadline).await.reply
    }

    /// Places a [`tidemark_core::Fence`].
    pub async fn place_fence(&self, deadline: Instant) -> Result<CommitStamp, LogError> {
        self.order(Index::Keyword, Action::PlaceFence, deadline).await
    }

    pub async fn change_orders(
        &self,
        change: OrderChange,
        deadline: Instant,
    ) -> Result<CommitStamp, LogError> {
        self.order(Index::Keyword, Action::ChangeOrders(change), deadline).await
    }

    /// Adds another cluster's orders and ends, in as many commits as that takes. Each gets as long as there now is until
    /// `deadline`. Repeating it changes nothing.
    pub async fn unite_orders(
        &self,
        standing: Vec<StandingOrder>,
        ended: Vec<EndedOrder>,
        kinship: Kinship,
        deadline: Instant,
    ) -> Result<(), LogError> {
        let patience = deadline - Instant::now();
        for union in OrderChange::unions(standing, ended, kinship, UNION_BYTES) {
            self.change_orders(union, Instant::now() + patience).await?;
        }
        Ok(())
    }
}
