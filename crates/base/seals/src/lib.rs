//! Seals by filter: rules withhold, and people seal. Nothing here does any I/O.
//!
//! A cluster's seals are sets of facts, which only grow:
//!
//! | Fact | Made by | Kept by |
//! | --- | --- | --- |
//! | A delete, of a filing through a revision | A person or a writer | The shards |
//! | A [`Doubt`](tidemark_core::Doubt), which withholds a filing through a revision | A rule | The shards |
//! | Its release | An admin, by a [`Settlement`] | The shards |
//! | A [`SealOrder`], which is a rule | An operator | The keyword sequencer's [`OrderBook`] |
//! | Its lift, the [`EndedOrder`] | An admin | The same |
//!
//! Searches look only at the first three. A rule raises doubts in two ways. Its *sweep* finds the rows that the keyword index has
//! already. Every other row, whether from a writer, a backup or a stranded replica, passes through [`Orders::catch`].

mod book;
mod catch;
mod conversions;
mod doubt_index;
pub mod earlier;
mod fact;
mod filter_index;
mod layers;
mod order;
mod orders;
mod receipts;
mod settle;

pub use book::{Kinship, Moment, OrderBook, OrderChange, Refused, RulesVersion};
pub use catch::{Catcher, Row};
pub use fact::{Fact, InvalidFact};
pub use order::{End, EndedOrder, Extent, OrderId, RuleId, SealOrder, StandingOrder};
pub use orders::{Edition, EndedOrders, Orders, StandingOrders};
pub use receipts::LaterRules;
pub use settle::{Case, Settlement};
