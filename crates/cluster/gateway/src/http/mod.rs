//! The API over HTTP. Nothing here decides an answer; that is [`Gateway`](crate::Gateway)'s work.

mod access;
mod body;
mod changes;
mod check;
mod connection;
mod console;
mod erasure;
mod fields;
mod jwks;
mod lost_batches;
mod me;
mod outflow;
mod pace;
mod routes;
mod seals;
mod server;
mod service;
mod sessions;
mod slow_searches;
mod unread;
mod unsent;

pub use access::Access;
pub use jwks::Tokens;
pub use routes::router;
pub use server::{Config, Server, ServerError, Tls};

pub use crate::tokens::Issuer;
