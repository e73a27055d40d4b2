//! `tidemark init`: the only thing that creates a cluster.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tidemark_log::LogClient;
use tidemark_map::AdminError;
use tidemark_wire::map::Settings;
use tokio::sync::watch;

use super::{
    link::CallerArgs,
    settings::{self, SettingsArgs},
};
use crate::client::{fields::RoleArgs, output::print};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    caller: CallerArgs,
    /// Succeed if the cluster already exists with the same settings, or has only been split since
    #[arg(long)]
    if_needed: bool,
    #[command(flatten)]
    settings: SettingsArgs,
    #[command(flatten)]
    roles: RoleArgs,
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(
        args.settings.partitions.is_some(),
        "init needs --partitions; aim at 2-5 million documents in each"
    );
    let roles = args.roles.request()?;
    let settings = args.settings.over(&Settings { replicas: 3, ..settings::LOCAL }).await?;
    let (env, rpc, deadline) = args.caller.connect()?;
    let seeds = &args.caller.link.join;
    print(format_args!("Waiting for the log nodes {}...", seeds.join(", ")))?;
    let outcome = match tidemark_map::init(&env, &rpc, seeds, settings.clone(), deadline).await {
        Ok(_) => format!("Created a cluster with {}.", settings::describe(&settings)),
        Err(AdminError::AlreadyExists(found))
            if args.if_needed && settings::may_have_begun_with(&found, &settings) =>
        {
            "The cluster already exists.".into()
        }
        Err(error) => return Err(error.into()),
    };
    if let Some(roles) = roles {
        let (_sender, map) =
            watch::channel(Arc::new(tidemark_map::current_map(&rpc, seeds, deadline).await?));
        let saved = LogClient::new(env, rpc, map).change_roles(roles.into(), deadline).await;
        saved.context("the cluster exists, but its fields may lack their roles; run `tidemark fields`")?;
    }
    print(outcome)
}
