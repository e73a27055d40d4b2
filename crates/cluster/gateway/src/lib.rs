//! The gateway: the HTTP API, pinning, the stages of a search and the write path.
//!
//! [`Gateway`] has one typed method for each route, and takes all that it needs from an `Env`, so it also
//! runs in a simulation. [`http`] puts it on a socket. A gateway keeps nothing on disk.
//!
//! Imports run one way: `http`, `routes` and `seals`, `services`, `ingest`, `ranking`, `view`, `fanout`.

pub mod audit;
mod caller;
mod encoder;
mod error;
mod fanout;
mod gateway;
mod heavy;
pub mod http;
mod ingest;
pub mod keys;
mod metrics;
mod numbering;
mod ranking;
mod routes;
mod seals;
mod services;
mod staleness;
mod tokens;
mod view;

pub use caller::Caller;
pub use encoder::QueryEncoder;
pub use gateway::Gateway;
pub use routes::status::split_status;
