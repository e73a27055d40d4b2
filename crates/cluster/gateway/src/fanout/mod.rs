//! The way to the shards: when requests start, which replicas they use, and what happens when one does not answer.
//!
//! A message costs far more than the calls in it. So requests start in [`waves`], and those of one [`convoy`] make
//! each round of calls together, in one batch for each partition. [`delivery`] sees every call answered.
//! Each reply brings the replica's load, from which alone [`replica`]s are chosen and [`shedding`] refuses searches.
//! [`evening`] spreads those refusals over the gateways.

mod codebooks;
mod convoy;
mod delivery;
mod evening;
mod replica;
mod rotation;
mod shards;
mod shedding;
mod survey;
mod waves;

pub use delivery::Errand;
pub use shards::Shards;
pub use shedding::Admitted;
pub use survey::Survey;
pub use waves::{Seat, Waves};

#[cfg(test)]
mod tests;
