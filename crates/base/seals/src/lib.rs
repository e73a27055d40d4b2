//! Seals by filter: their orders, and every verdict on what they cover. Nothing here does any I/O.
//!
//! A cluster's seals are sets of facts, which only grow:
//!
//! | Fact | Kept by |
//! | --- | --- |
//! | A delete, of a filing through a revision | The shards |
//! | A [`Veil`], over a filing's version that matched a filter | The shards |
//! | A [`Doubt`](tidemark_core::Doubt), over a filing that may be sealed, and its settlement | The shards |
//! | A [`SealOrder`], to seal what a filter matches | The keyword sequencer's [`OrderBook`] |
//! | An order's end, the [`EndedOrder`] | The same |
//!
//! Searches look only at deletes, veils and doubts. An order makes those in two ways. Its *sweep* finds the rows that the keyword
//! index has already. Every other row, whether it comes from a writer, a receipt, a backup or a stranded replica, passes
//! through [`Orders::judge`].

mod book;
mod conversions;
mod doubt_index;
pub mod earlier;
mod fact;
mod filter_index;
mod import;
mod order;
mod orders;
mod puts;
mod screen;
pub mod traces;
mod transfer;
pub mod unjudged;
mod verdict;

pub use book::{Kinship, Moment, OrderBook, OrderChange, Refused, RulesVersion};
pub use conversions::Conversions;
pub use fact::{Fact, InvalidFact};
pub use import::{Additions, ExportedVeil, OwnFiling, OwnRow};
pub use order::{End, EndedOrder, Extent, OrderId, RuleId, SealOrder, StandingOrder};
pub use orders::{Edition, EndedOrders, Orders, StandingOrders};
pub use puts::{Delivery, Filing, clearance, is_doubted_edit};
pub use screen::Screen;
pub use tidemark_core::{MatchedValues, Seals, Veil};
pub use transfer::ExportedFact;
pub use verdict::{Citation, OldCluster, Row, Source, Verdict};
