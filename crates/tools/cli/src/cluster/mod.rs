//! Commands that run nodes, or talk to them directly.

pub mod admin;
pub mod backup;
mod health;
pub mod init;
pub mod key;
mod link;
pub mod log_file;
mod log_keeper;
mod log_queue;
mod log_syncs;
pub mod node;
mod read_log;
pub mod settings;
mod split;
pub mod up;
mod upgrade;
mod vitals;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

/// A future that completes at SIGINT or SIGTERM. They are caught from this call on.
pub fn interrupted() -> Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
