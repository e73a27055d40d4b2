//! `tidemark hold`.

use std::time::Duration;

use anyhow::Result;
use tidemark_client::{
    Client,
    api::{Hold, HoldList, HoldRequest},
};
use tidemark_core::Commits;

use super::output::{or_dash, table};

pub type Args = super::Subcommands<Command>;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Place a hold
    Add {
        /// Who needs it, and why
        label: String,
        /// How long it lasts, such as 12h or 30days
        #[arg(long = "for", value_name = "TIME", value_parser = humantime::parse_duration)]
        lasts: Duration,
        /// The commits to keep, as a search reported them [default: the newest]
        #[arg(long, value_name = "K.D.T")]
        at: Option<Commits>,
    },
    /// List this key's holds, or for an admin everyone's, with the bytes that each keeps
    List,
    /// End a hold before it expires
    End { id: String },
}

pub async fn run(args: Args) -> Result<()> {
    let client = Client::new(&args.client)?;
    match args.command {
        Command::Add { label, lasts, at } => {
            let hold = client
                .place_hold(&HoldRequest { ttl_seconds: lasts.as_secs(), label, at, session: None })
                .await?;
            args.format.print(&hold, |hold| describe(std::slice::from_ref(hold)))
        }
        Command::List => args
            .format
            .print(&HoldList { holds: client.holds().await?, session: None }, |list| describe(&list.holds)),
        Command::End { id } => Ok(client.end_hold(&id).await?),
    }
}

pub(super) fn describe(holds: &[Hold]) -> String {
    let row = |hold: &Hold| {
        [
            hold.id.clone(),
            hold.at.to_string(),
            or_dash(hold.owner.as_ref()),
            or_dash(hold.created),
            hold.expires.to_string(),
            or_dash(hold.bytes),
            hold.label.clone(),
        ]
    };
    table(["id", "commits", "owner", "created", "expires", "bytes", "label"], holds.iter().map(row))
}
