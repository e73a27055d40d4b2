//! `tidemark admin split`: more partitions for a cluster that serves.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;

use tidemark_core::SLOTS;
use tidemark_gateway::split_status;
use tidemark_map::{ShardsForSplit, current_map};
use tidemark_rpc::Rpc;
use tokio::time::{Instant, sleep};

use super::link::CallerArgs;
use crate::client::{output::print, status::describe_split};

const POLL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Args {
    /// Into how many each partition is split
    #[arg(long, value_name = "K", required_unless_present = "cancel", value_parser = value_parser!(u16).range(2..))]
    by: Option<u16>,
    /// Show the progress, and end when the split has
    #[arg(long)]
    wait: bool,
    /// Only say how many shards the split needs
    #[arg(long, conflicts_with = "wait")]
    dry_run: bool,
    /// It has no effect: a split changes no hold
    #[arg(long, hide = true)]
    accept_changed_holds: bool,
    /// Cancel the split that is under way, unless it has switched
    #[arg(long, conflicts_with_all = ["by", "wait", "dry_run", "accept_changed_holds"])]
    cancel: bool,
    #[command(flatten)]
    caller: CallerArgs,
}

pub async fn run(args: Args) -> Result<()> {
    let (_env, rpc, deadline) = args.caller.connect()?;
    let join = &args.caller.link.join;
    let map = current_map(&rpc, join, deadline).await?;
    let running = split_status(&map);
    let from = running.as_ref().map_or(map.settings.partitions, |split| split.from);
    let Some(by) = args.by else {
        tidemark_map::cancel_split(&rpc, join, from, deadline).await?;
        return print(format!("No split is under way now. The cluster stays at {from} partitions."));
    };
    let to = from.checked_mul(by).filter(|&to| to <= SLOTS);
    let to =
        to.with_context(|| format!("the cluster has {from} partitions, and can have at most {SLOTS}"))?;
    if let Some(split) = running {
        ensure!(split.to == to, "another split is under way. {}", describe_split(&split));
        print(format!("The split from {from} to {to} partitions has begun already."))?;
    } else {
        let ShardsForSplit { needed, free } = ShardsForSplit::count(&map.settings, map.members.iter(), to);
        print(format!(
            "A split from {from} to {to} partitions needs {needed} free shards. The cluster has {free}."
        ))?;
        if args.dry_run {
            return Ok(());
        }
        tidemark_map::begin_split(&rpc, join, to, Instant::now() + args.caller.timeout).await?;
        print("The split has begun, and goes on by itself. `tidemark status` shows its progress.")?;
    }
    if args.wait { wait(&rpc, &args.caller, to).await } else { Ok(()) }
}

async fn wait(rpc: &Rpc, caller: &CallerArgs, to: u16) -> Result<()> {
    let mut shown = String::new();
    let mut version = 0;
    let give_up = Instant::now() + caller.timeout;
    loop {
        let map = current_map(rpc, &caller.link.join, Instant::now() + caller.timeout).await?;
        // The voter that answers may be behind the last one, or not know of the split yet.
        if map.version >= version {
            version = map.version;
            match split_status(&map).filter(|split| split.to == to).as_ref().map(describe_split) {
                Some(progress) if progress == shown => {}
                Some(progress) => {
                    print(&progress)?;
                    shown = progress;
                }
                None if map.settings.partitions.is_multiple_of(to) => {
                    return print(format!("The cluster has {} partitions.", map.settings.partitions));
                }
                None if shown.is_empty() && Instant::now() < give_up => {}
                None => bail!("the split was cancelled"),
            }
        }
        sleep(POLL).await;
    }
}
