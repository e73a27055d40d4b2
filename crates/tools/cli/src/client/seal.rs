//! `tidemark seal`.
//!
//! A revision is sealed everywhere once any one index has saved its delete. The deletes go to all three, so
//! that an index that is down holds nothing up, and so that each drops its content.

use std::{
    io::{self, IsTerminal},
    time::Duration,
};

use anyhow::{Result, anyhow, ensure};
use futures::future::join_all;
use serde::Serialize;
use tidemark_client::{
    Client, ClientOptions,
    api::{ListRequest, Op, ReadRequest, SearchFilter, WriteRequest},
};
use tidemark_core::{
    Commit, Index, PerIndex, Revision,
    limits::{MAX_BATCH_OPS, MAX_READ_IDS, MAX_REVISION},
};

use super::{
    filter::FilterArgs,
    output::{Format, count, or_dash, table},
};

/// Long enough for an election.
const PATIENCE: Duration = Duration::from_secs(10);
/// A listing waits for the keyword index to apply all that it has saved, which may take a minute.
const LISTING_ATTEMPTS: u32 = 30;
/// The look-up after a seal only makes the report fuller.
const LOOK_UP_PATIENCE: Duration = Duration::from_secs(2);
const SHOWN_FILINGS: usize = 50;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("extent").required(true)))]
pub struct Args {
    /// The filings. Or give --where or --filter, for all that the keyword index holds with those fields
    #[arg(value_name = "ID", conflicts_with_all = ["conditions", "filter"])]
    #[arg(required_unless_present_any = ["conditions", "filter"])]
    ids: Vec<String>,
    #[command(flatten)]
    filter: FilterArgs,
    /// Seal every revision up to this one. A later revision can be shown
    #[arg(long, value_name = "REVISION", group = "extent", value_parser = clap::value_parser!(u64).range(1..=MAX_REVISION))]
    through: Option<u64>,
    /// Seal every revision, future ones too
    #[arg(long, group = "extent")]
    forever: bool,
    /// Show what would be sealed, and seal nothing
    #[arg(long)]
    dry_run: bool,
    /// Don't ask before sealing what a filter matches
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Serialize)]
struct Report {
    sealed: bool,
    through: Revision,
    documents: Vec<Document>,
    /// The commit of each index's last deletes. Null if it did not save them all.
    commits: PerIndex<Option<Commit>>,
    warnings: Vec<String>,
}

#[derive(Serialize)]
struct Document {
    id: String,
    /// What the keyword index held, if that is known.
    revision: Option<Revision>,
}

pub async fn run(args: Args) -> Result<()> {
    let client = Client::new(&args.client)?;
    let by_filter = args.ids.is_empty();
    let documents = match by_filter {
        true => matching(&client, args.filter.filter()).await?,
        false => args.ids.into_iter().map(|id| Document { id, revision: None }).collect(),
    };
    ensure!(!documents.is_empty(), "nothing was sealed: no unsealed filing matches.{}", args.filter.advice());
    let through = Revision(args.through.unwrap_or(MAX_REVISION));
    let mut report =
        Report { sealed: false, through, documents, commits: PerIndex::default(), warnings: Vec::new() };
    if !args.dry_run {
        if by_filter && !args.yes && io::stdin().is_terminal() {
            eprint!("{}\nA seal cannot be undone. Go on? [y/N] ", report.describe());
            let answer = io::stdin().lines().next().transpose()?.unwrap_or_default().to_lowercase();
            ensure!(["y", "yes"].contains(&answer.trim()), "nothing was sealed");
        }
        report.seal(&client).await?;
    }
    if !by_filter {
        let _ = tokio::time::timeout(LOOK_UP_PATIENCE, report.look_up(&client)).await;
    }
    let newer = report.documents.iter().filter(|document| document.revision > Some(through)).count() as u64;
    if newer > 0 {
        report
            .warnings
            .push(format!("{} can still be shown, at a revision above {through}.", count(newer, "filing")));
    }
    args.format.print(&report, Report::describe)
}

async fn matching(client: &Client, filter: SearchFilter) -> Result<Vec<Document>> {
    ensure!(!filter.0.0.is_empty(), "an empty filter would seal every filing");
    let (mut request, mut documents, mut failures) = (ListRequest { filter, cursor: None }, Vec::new(), 0);
    loop {
        match client.list(&request).await {
            Err(error) if error.code().is_some() && error.is_transient() && failures < LISTING_ATTEMPTS => {
                failures += 1;
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            Err(error) => return Err(anyhow!(error).context("nothing was sealed")),
            Ok(page) => {
                let found =
                    page.documents.into_iter().map(|it| Document { id: it.id, revision: Some(it.revision) });
                documents.extend(found);
                request.cursor = page.cursor;
                if request.cursor.is_none() {
                    documents.sort_by(|a, b| a.id.cmp(&b.id));
                    return Ok(documents);
                }
            }
        }
    }
}

impl Report {
    async fn seal(&mut self, client: &Client) -> Result<()> {
        let delete_all = async |index| {
            let mut commit = None;
            for documents in self.documents.chunks(MAX_BATCH_OPS) {
                let ops: Vec<_> =
                    documents.iter().map(|document| Op::delete(&document.id, self.through)).collect();
                commit =
                    Some(client.deliver(index, &WriteRequest::from(ops), PATIENCE).await?.response.commit);
            }
            Ok::<_, tidemark_client::Error>(commit)
        };
        let mut failures = Vec::new();
        for (index, outcome) in Index::ALL.into_iter().zip(join_all(Index::ALL.map(delete_all)).await) {
            match outcome {
                Ok(commit) => self.commits[index] = commit,
                Err(error) => failures.push((index, error)),
            }
        }
        if failures.len() == Index::ALL.len() {
            return Err(
                anyhow!(failures.remove(0).1).context("no index confirmed the seal, so don't rely on it")
            );
        }
        self.sealed = true;
        self.warnings.extend(failures.iter().map(|(index, error)| {
            format!("the seal is in force, but the {index} index did not save its deletes: {error}")
        }));
        Ok(())
    }

    /// Finds what was held just before the seal, so that a mistyped id does not pass unnoticed.
    async fn look_up(&mut self, client: &Client) -> Option<()> {
        let at = if self.sealed { Some(Commit(self.commits.keyword?.0 - 1)) } else { None };
        let mut unknown = 0;
        for documents in self.documents.chunks_mut(MAX_READ_IDS) {
            let ids = documents.iter().map(|document| document.id.clone()).collect();
            let read =
                client.read(Index::Keyword, &ReadRequest { ids, at, ..ReadRequest::default() }).await.ok()?;
            for (document, held) in documents.iter_mut().zip(read.documents) {
                document.revision = held.revision;
                unknown += u64::from(held.revision.is_none() && held.deleted_revision.is_none());
            }
        }
        if unknown > 0 {
            self.warnings.push(format!(
                "the keyword index has never held {} given here. Check the spelling; a seal also binds a filing that \
                 arrives later.",
                count(unknown, "id")
            ));
        }
        Some(())
    }

    fn describe(&self) -> String {
        let rows = self.documents.iter().take(SHOWN_FILINGS).map(|it| [it.id.clone(), or_dash(it.revision)]);
        let mut lines = vec![table(["id", "revision held"], rows)];
        lines.extend(
            self.documents.len().checked_sub(SHOWN_FILINGS + 1).map(|more| format!(" and {} more", more + 1)),
        );
        let filings = count(self.documents.len() as u64, "filing");
        let extent = match self.through.0 {
            MAX_REVISION => "for ever".into(),
            revision => format!("through revision {revision}"),
        };
        lines.push(format!(
            "\n{} {filings} {extent}.",
            if self.sealed { "Sealed" } else { "This would seal" }
        ));
        lines.extend(self.warnings.iter().map(|warning| format!("Warning: {warning}")));
        lines.join("\n")
    }
}
