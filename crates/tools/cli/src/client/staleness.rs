//! `tidemark staleness`.

use std::collections::HashSet;

use anyhow::Result;
use serde::Serialize;
use tidemark_client::{
    Client, Method, Request,
    api::{ErrorCode, MissingDocument, MissingResponse, WaiverRequest},
};
use tidemark_core::{Index, Level, Timestamp};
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
        /// Make one list with the edits that a vector index lacks, as a search with `same_revision` counts them
        #[arg(long)]
        same_revision: bool,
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
        Command::Missing { index, cursor, same_revision } => args
            .format
            .print(&Lacks::find(&client, index, cursor.as_deref(), same_revision).await?, Lacks::describe),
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

#[derive(Serialize)]
struct Lacks {
    #[serde(flatten)]
    page: MissingResponse,
    /// The oldest filings of which a vector index has an earlier revision. Most edits need no new vectors, so these are kept apart.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    edits: Vec<MissingDocument>,
    #[serde(skip)]
    may_omit_edits: bool,
}

impl Lacks {
    async fn find(client: &Client, index: Index, cursor: Option<&str>, same_revision: bool) -> Result<Self> {
        let with_edits = async || {
            let cursor = cursor.map_or(String::new(), |cursor| format!("&cursor={cursor}"));
            let path = format!("/v1/indexes/{index}/missing?same_revision=true{cursor}");
            client.call::<MissingResponse>(&Request::new(Method::GET, path)).await
        };
        // No edit counts before level 8, whose gateways may not know the option.
        let has_edits = index != Index::Keyword && client.status().await?.level >= Level::L8.number();
        let (mut edits, mut may_omit_edits) = (Vec::new(), false);
        if has_edits && same_revision {
            return Ok(Self { page: with_edits().await?, edits, may_omit_edits });
        }
        // In this order, a filing that goes missing meanwhile is not taken for an edit.
        let all = if has_edits { Some(with_edits().await?) } else { None };
        let page = client.missing(index, cursor).await?;
        if let Some(all) = all {
            let listed = HashSet::<_>::from_iter(page.documents.iter().map(|it| &it.id));
            edits = all.documents.into_iter().filter(|it| !listed.contains(&it.id)).collect();
            may_omit_edits = all.cursor.is_some();
        }
        Ok(Self { page, edits, may_omit_edits })
    }

    fn describe(&self) -> String {
        let row = |document: &MissingDocument| {
            [document.id.clone(), document.since.to_string(), or_dash(document.waived.then_some("yes"))]
        };
        let list =
            |documents: &[MissingDocument]| table(["id", "since", "waived"], documents.iter().map(row));
        let mut text = list(&self.page.documents);
        if let Some(cursor) = &self.page.cursor {
            text += &format!("\nThere are more: add --cursor {cursor}");
        }
        if !self.edits.is_empty() {
            text += "\n\nOf these it lacks only an edit, which counts for a search with `same_revision`:\n";
            text += &list(&self.edits);
        }
        if self.may_omit_edits {
            text += "\nTo page through all the edits too, add --same-revision";
        }
        text
    }
}
