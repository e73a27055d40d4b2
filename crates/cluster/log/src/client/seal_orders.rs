//! Reading and changing the orders to seal by filter.

use std::sync::Arc;

use tidemark_core::{CommitStamp, Index, Timestamp};
use tidemark_seals::{EndedOrder, Kinship, OrderChange, Orders, RuleId, StandingOrder, StandingOrders};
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
    /// All the orders, with every change that has been acknowledged.
    pub async fn seal_orders(&self, deadline: Instant) -> Result<Orders, Refusal> {
        self.refresh_orders(true, deadline).await
    }

    /// The same without the ended orders, which may be many and which no put is tested against.
    pub async fn standing_orders(&self, deadline: Instant) -> Result<Arc<StandingOrders>, Refusal> {
        Ok(self.refresh_orders(false, deadline).await?.standing)
    }

    /// The same for one filter alone. Its cost does not grow with the number of orders, however often they change.
    pub async fn orders_of(&self, rule: RuleId, deadline: Instant) -> Result<Orders, Refusal> {
        self.ask_leader(Index::Keyword, &GetOrdersOf(rule), deadline).await.reply
    }

    /// The standing orders as this client last read them, which may be out of date.
    pub fn last_standing_orders(&self) -> Arc<StandingOrders> {
        self.seal_orders.lock().standing.clone()
    }

    async fn refresh_orders(&self, wants_ended: bool, deadline: Instant) -> Result<Orders, Refusal> {
        let known = self.seal_orders.lock().clone();
        let request =
            GetOrders { standing: known.standing.edition, ended: wants_ended.then_some(known.ended.edition) };
        let ChangedOrders { standing, ended } =
            self.ask_leader(Index::Keyword, &request, deadline).await.reply?;
        let mut cached = self.seal_orders.lock();
        if let Some(standing) = &standing {
            cached.standing = standing.clone();
        }
        if let Some(ended) = &ended {
            cached.ended = ended.clone();
        }
        Ok(Orders { standing: standing.unwrap_or(known.standing), ended: ended.unwrap_or(known.ended) })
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

    /// See [`tidemark_seals::Screen`].
    pub async fn begin_refill(&self, deadline: Instant) -> Result<CommitStamp, LogError> {
        self.order(Index::Keyword, Action::BeginRefill, deadline).await
    }

    /// Ends a refill that began at this commit time or earlier.
    pub async fn end_refill(&self, through: Timestamp, deadline: Instant) -> Result<CommitStamp, LogError> {
        self.order(Index::Keyword, Action::EndRefill(through), deadline).await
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
