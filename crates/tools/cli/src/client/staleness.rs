//! `tidemark staleness`.

use anyhow::Result;
use tidemark_client::{
    Client,
    api::{ErrorCode, MissingDocument, MissingResponse, WaiverRequest},
};
use tidemark_core::{Index, Timestamp};
use tidemark_wire::log::{LOST_WRITES, RESTORED_BACKUP};

use super::{
    output::{or_dash, print, table},
    seal::patiently,
};

pub type Args = super::Subcommands<Command>;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the filings that an index lacks and another has, oldest first
    Missing {
        index: Index,
        /// Show the next page
        #[arg(long)]
        cursor: Option<String>,
    },
    /// Stop filings that will never reach an index from counting as its staleness
    Waive {
        index: Index,
        /// Only those that have been missing since this time or earlier [default: all that are missing]
        #[arg(long, value_name = "TIME")]
        through: Option<Timestamp>,
        /// For the audit log
        #[arg(long)]
        reason: String,
    },
    /// Make all that an index lacks count again
    Unwaive { index: Index },
    /// Stop counting the age of the backup that the cluster was restored from, once the writers have delivered again
    AcceptBackup,
    /// Stop counting what a forced recovery may have lost, once the writers have delivered it again
    AcceptLoss,
}

pub async fn run(args: Args) -> Result<()> {
    let client = Client::new(&args.client)?;
    match args.command {
        Command::Missing { index, cursor } => {
            args.format.print(&client.missing(index, cursor.as_deref()).await?, describe)
        }
        Command::Waive { index, through, reason } => {
            let waiver = WaiverRequest { through, reason, ..WaiverRequest::default() };
            args.format.print(&client.waive(index, &waiver).await?, |saved| {
                format!(
                    "Filings that the {index} index has lacked since {} or earlier do not count as staleness. \
                     Searches still cannot find them.",
                    saved.waived_through
                )
            })
        }
        Command::Unwaive { index } => Ok(client.lift_waiver(index).await?),
        Command::AcceptBackup => accept(&client, RESTORED_BACKUP, "backup's age").await,
        Command::AcceptLoss => accept(&client, LOST_WRITES, "forced recovery").await,
    }
}

/// The status leaves out the writers of an index that has no leader, so every index is told.
async fn accept(client: &Client, writer: &str, what: &str) -> Result<()> {
    for index in Index::ALL {
        remove_if_present(client, index, writer).await?;
    }
    print(format!("No {what} counts as staleness."))
}

pub async fn remove_if_present(client: &Client, index: Index, writer: &str) -> Result<()> {
    match patiently(async || client.remove_writer(index, writer).await).await {
        Err(error) if error.code() == Some(ErrorCode::NotFound) => Ok(()),
        removed => Ok(removed?),
    }
}

fn describe(page: &MissingResponse) -> String {
    let row = |document: &MissingDocument| {
        [document.id.clone(), document.since.to_string(), or_dash(document.waived.then_some("yes"))]
    };
    let more = page.cursor.as_ref().map(|cursor| format!("\nThere are more: add --cursor {cursor}"));
    table(["id", "since", "waived"], page.documents.iter().map(row)) + &more.unwrap_or_default()
}
