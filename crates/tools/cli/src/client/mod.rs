//! Commands that use a cluster through its HTTP API.

mod audit_log;
pub mod check;
pub mod check_brief;
mod doubts;
pub mod encode;
pub mod erase;
pub mod fields;
mod filter;
mod follow;
pub mod hold;
pub mod import;
mod level;
mod listed;
pub mod lost_batches;
pub mod mcp;
pub mod open;
pub mod output;
pub mod patch;
pub mod receipt;
pub mod seal;
mod seal_file;
mod seal_transfer;
pub mod seals;
pub mod search;
pub mod staleness;
pub mod status;

/// The arguments of a command that has commands of its own.
#[derive(clap::Args)]
pub struct Subcommands<Command: clap::Subcommand> {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    format: output::Format,
    #[command(flatten)]
    client: tidemark_client::ClientOptions,
}
