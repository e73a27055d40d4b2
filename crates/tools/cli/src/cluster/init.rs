//! `tidemark init`: the only thing that creates a cluster.

use anyhow::{Result, ensure};
use tidemark_map::AdminError;
use tidemark_wire::map::Settings;

use super::{
    link::CallerArgs,
    settings::{self, SettingsArgs},
};
use crate::client::output::print;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    caller: CallerArgs,
    /// Succeed if the cluster already exists with the same settings
    #[arg(long)]
    if_needed: bool,
    #[command(flatten)]
    settings: SettingsArgs,
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(
        args.settings.partitions.is_some(),
        "init needs --partitions; aim at 2-5 million documents in each"
    );
    let settings = args.settings.over(&Settings { replicas: 3, ..settings::LOCAL }).await?;
    let (env, rpc, deadline) = args.caller.connect()?;
    let seeds = &args.caller.link.join;
    print(format_args!("Waiting for the log nodes {}...", seeds.join(", ")))?;
    match tidemark_map::init(&env, &rpc, seeds, settings.clone(), deadline).await {
        Ok(_) => print(format_args!("Created a cluster with {}.", settings::describe(&settings))),
        Err(AdminError::AlreadyExists(found)) if args.if_needed && found == settings => {
            print("The cluster already exists.")
        }
        Err(error) => Err(error.into()),
    }
}
