//! Reading the orders to seal by filter, which the keyword index's sequencer keeps.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidemark_seals::{Edition, EndedOrders, Orders, RuleId, StandingOrders};

use crate::Call;

/// Asks the keyword index's leader for the lists of orders that differ from the caller's editions. The reply covers every
/// change that has been acknowledged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetOrders {
    pub standing: Edition,
    /// `None` if the ended orders are not wanted.
    pub ended: Option<Edition>,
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
