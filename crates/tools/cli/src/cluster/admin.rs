//! `tidemark admin`: the steps that a cluster does not take by itself.

use anyhow::{Result, ensure};
use tidemark_core::WholeThrough;
use tidemark_wire::{Address, map::NodeAction};

use super::{
    backup::WHOLE_AUDIT_LOG,
    link::{self, CallerArgs},
    split, upgrade,
};
use crate::client::{lost_batches, output::print};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Move a node's partition or vote elsewhere, so that it can be switched off
    Drain(NodeArgs),
    /// Take back a drain
    Undrain(NodeArgs),
    /// Take a node that is down off the map
    Forget(NodeArgs),
    /// Change how many log nodes vote. Start any new ones first
    Voters {
        /// 1, 3 or 5
        count: u8,
        #[command(flatten)]
        caller: CallerArgs,
    },
    /// Split every partition while the cluster serves, on shards that have joined
    Split(split::Args),
    /// End an upgrade of one node at a time
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// List the batches of puts that no running log node has, or give them up so that their index can go on
    LostBatches(lost_batches::Args),
    /// Let a majority of the voters go on without the others, after one of that majority has crashed or lost power
    ///
    /// Such a voter waits for the absent ones, because it can't tell its own disk from an older copy. This command says
    /// that every running voter has the disk which it last ran on. If that is true, nothing is lost. Don't run it after
    /// restoring a log node from a snapshot.
    TrustDisks {
        #[command(flatten)]
        caller: CallerArgs,
    },
    /// Let the nodes that have missed a forced recovery follow the log nodes in --join
    ///
    /// `tidemark status` names them. They give up the log that they had, so run this only if its voters are lost for good.
    Adopt {
        #[command(flatten)]
        caller: CallerArgs,
    },
    /// Carry on with only the log nodes in --join, when the others are lost for good
    ForceRecovery {
        /// Confirms that writes which only the lost nodes had are gone, deletes among them
        #[arg(long)]
        accept_data_loss: bool,
        /// The shards that are switched off, joined by commas. Every other must answer. Keep them off while the lost log
        /// nodes may run, or they make a second cluster with those. If no survivor is among the latest voters, name those too
        #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = link::address)]
        without: Vec<Address>,
        #[command(flatten)]
        caller: CallerArgs,
    },
}

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's address, as `tidemark status` shows it
    #[arg(value_parser = link::address)]
    node: Address,
    #[command(flatten)]
    caller: CallerArgs,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Drain(args) => act(args, NodeAction::Drain).await,
        Command::Undrain(args) => act(args, NodeAction::Undrain).await,
        Command::Forget(args) => act(args, NodeAction::Forget).await,
        Command::Voters { count, caller } => {
            let (_env, rpc, deadline) = caller.connect()?;
            tidemark_map::set_voter_count(&rpc, &caller.link.join, count, deadline).await?;
            print("Saved. `tidemark status` shows which log nodes vote.")
        }
        Command::Split(args) => split::run(args).await,
        Command::Upgrade(command) => upgrade::run(command).await,
        Command::LostBatches(args) => lost_batches::run(args).await,
        Command::TrustDisks { caller } => {
            let (_env, rpc, deadline) = caller.connect()?;
            let waiting = Vec::from_iter(tidemark_map::trust_disks(&rpc, &caller.link.join, deadline).await?);
            if waiting.is_empty() {
                return print("A majority of the voters works already, so nothing was changed.");
            }
            print(format!("The log works again, with the disk of {}.", waiting.join(" and of ")))
        }
        Command::Adopt { caller } => {
            let (_env, rpc, deadline) = caller.connect()?;
            let adopted = tidemark_map::adopt(&rpc, &caller.link.join, deadline).await?;
            if adopted.is_empty() {
                return print(
                    "No node is being turned away. One that waits needs these log nodes in its --join.",
                );
            }
            tidemark_map::check_following(&rpc, &caller.link.join, &adopted, deadline).await?;
            print(format!("These nodes now follow the log: {}.", Vec::from_iter(adopted).join(", ")))
        }
        Command::ForceRecovery { accept_data_loss, without, caller } => {
            ensure!(
                accept_data_loss,
                "this can lose saved writes and bring back sealed filings; add --accept-data-loss to go on"
            );
            let (env, rpc, deadline) = caller.connect()?;
            let whole =
                tidemark_log::force_recovery(&env, &rpc, &caller.link.join, &without, deadline).await?;
            let Some(WholeThrough { seals, writes }) = whole else {
                return print("The recovery has ended, and the cluster is open.");
            };
            print(format!(
                "The surviving log nodes now make up the cluster. It may have lost seals, so it is closed to searches.\n\
                 1. With the writers stopped, repeat the deletes and lifts since {seals}. {WHOLE_AUDIT_LOG}\n\
                 2. Check `tidemark seals rules`, and make any missing rules.\n\
                 3. Have the writers deliver again from before {writes}, and run \
                 `tidemark staleness accept-loss` once they all have.\n\
                 4. Run `tidemark open`. Until then /readyz fails, so name a gateway directly, not a load balancer.\n\
                 The runbook \"Opening a closed cluster\" has the details."
            ))
        }
    }
}

async fn act(args: NodeArgs, action: NodeAction) -> Result<()> {
    let (_env, rpc, deadline) = args.caller.connect()?;
    tidemark_map::administer(&rpc, &args.caller.link.join, args.node, action, deadline).await?;
    print(match action {
        NodeAction::Drain => "Saved. Stop the node once `tidemark status` shows it as drained.",
        _ => "Saved. `tidemark status` shows the node's state.",
    })
}
