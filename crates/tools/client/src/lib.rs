//! A client for the HTTP API.
//!
//! A [`Client`] spreads requests over its gateways, the quicker ones getting more, and tries the next when one fails or
//! falls silent. A batch that is late goes to a second gateway too. It keeps no session: pass each response's `session` to the next request.

mod clock;
mod connections;
mod copies;
mod deliver;
mod error;
mod landing;
mod liveness;
mod load;
mod options;
mod patch;
mod routes;
mod speed;
mod stamps;
mod transport;

pub use deliver::Delivered;
pub use error::Error;
pub use hyper::Method;
pub use load::{Loaded, Loader};
pub use options::ClientOptions;
pub use stamps::Start;
pub use tidemark_api as api;
pub use transport::{Client, Request};

#[cfg(test)]
mod tests;
