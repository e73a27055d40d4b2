//! Reading the orders to seal by filter, which the keyword index's sequencer keeps.

mod audit;

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_core::{DocKey, SLOTS, Since};
use tidemark_seals::{Edition, EndedOrders, OrderId, Orders, RuleId, StandingOrders};

pub use self::audit::LastEvents;
use crate::Call;

/// Asks the keyword index's leader for the lists of orders that differ from the caller's editions. The reply covers every
/// change that has been acknowledged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetOrders {
    pub standing: Edition,
    pub ended: Edition,
    /// The standing orders whose filters the caller has, ascending. The reply leaves those filters empty.
    pub has_filters: Since<8, Vec<OrderId>>,
}

impl Call for GetOrders {
    const METHOD: u16 = 340;
    type Reply = ChangedOrders;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangedOrders {
    pub standing: Option<Arc<StandingOrders>>,
    pub ended: Option<Arc<EndedOrders>>,
}

/// As [`GetOrders`], for the orders with one filter. Their version is that of all the standing orders.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetOrdersOf(pub RuleId);

impl Call for GetOrdersOf {
    const METHOD: u16 = 341;
    type Reply = Orders;
}

/// Where a pass over all filings goes on. It takes the slots in turn, which a split does not change.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Position {
    pub slot: u16,
    pub after: Option<DocKey>,
}

impl Position {
    /// What follows a page of a partition whose slots come before `next_slot`. It ended at `last`, or with the partition.
    pub fn next(last: Option<DocKey>, next_slot: u16) -> Option<Self> {
        Some(Self { slot: last.map_or(next_slot, DocKey::slot), after: last }).filter(|it| it.slot < SLOTS)
    }
}
