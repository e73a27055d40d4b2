//! `tidemark admin upgrade`: the step that ends an upgrade.

use std::time::Duration;

use anyhow::Result;
use tidemark_log::{Remaining, Upgrader};
use tokio::time::{Instant, sleep};

use super::link::CallerArgs;
use crate::client::output::print;

const POLL: Duration = Duration::from_millis(500);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Raise the cluster's level, once every node runs the new program. After it, none can go back
    ///
    /// It shows the progress, and ends when the cluster is wholly at the new level. If it is interrupted the cluster goes on,
    /// and running it again shows the rest.
    Finish {
        #[command(flatten)]
        caller: CallerArgs,
    },
}

pub async fn run(Command::Finish { caller }: Command) -> Result<()> {
    let (env, rpc, deadline) = caller.connect()?;
    let upgrader = Upgrader::new(env, rpc, caller.link.join);
    let level = upgrader.finish(deadline).await?;
    let mut shown = None;
    loop {
        let remaining = upgrader.remaining(level, Instant::now() + caller.timeout).await?;
        let progress = match remaining {
            Remaining::FirstShards(shards) if shards.is_empty() => {
                "Waiting until every partition has a ready replica with the new words.".into()
            }
            Remaining::FirstShards(shards) => {
                format!("Rebuilding the keyword index first on {}.", shards.join(", "))
            }
            Remaining::Commits => format!("Waiting for each index to commit at level {level}."),
            Remaining::OtherShards(shards) => {
                format!(
                    "Searches follow level {level}. Rebuilding the keyword index on {}.",
                    shards.join(", ")
                )
            }
            Remaining::Nothing => return print(format!("The cluster is at level {level}.")),
        };
        if shown.as_ref() != Some(&progress) {
            print(shown.insert(progress))?;
        }
        sleep(POLL).await;
    }
}
