//! `tidemark seals`: listing and lifting rules, and carrying seals and rules to another cluster.

use std::{collections::BTreeSet, path::PathBuf};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::Either, stream};
use serde::Serialize;
use tidemark_client::{
    Client,
    api::{ErrorCode, SealImport, SealRule, SealRuleList, SearchFilter, Sweep},
};
use tidemark_core::{Index, Timestamp, limits::MAX_BATCH_OPS};
use tidemark_wire::log::RESTORED_BACKUP;

use super::{
    output::{count, table},
    seal::{begin_sweep, make_rule, patiently, sweep},
    seal_file::{self, Entry, Totals},
    staleness::remove_if_present,
};

/// The rules that an import makes at once. They share commits.
const RULES_AT_ONCE: usize = 8;
/// For one request: about 2,000 past seals, which take a few commits.
const PAST_SEAL_BYTES: usize = 100_000;

pub type Args = super::Subcommands<Command>;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the rules that `seal --where … --forever` has left
    Rules,
    /// Stop a rule from sealing later filings. What it has sealed stays sealed
    Lift {
        #[arg(value_name = "RULE")]
        id: String,
    },
    /// After a forced recovery, let the rules that stand act again. Lift the others first
    Confirm,
    /// Write every seal and rule to a file
    Export { file: PathBuf },
    /// Add the seals and rules of such a file to this cluster. It is safe to run again
    Import {
        file: PathBuf,
        /// The writers have delivered all their history here, so the rules may seal for ever what arrives next
        #[arg(long)]
        caught_up: bool,
        /// The old cluster still has all the file's rules, so make those too that have been lifted here
        #[arg(long)]
        remake_lifted: bool,
    },
}

pub async fn run(Args { command, format, client }: Args) -> Result<()> {
    let client = Client::new(&client)?;
    let did = |verb| {
        move |it: &Totals| format!("{verb} {} and {}.", count(it.seals, "delete"), count(it.rules, "rule"))
    };
    match command {
        Command::Rules => {
            format.print(&SealRuleList { rules: client.seal_rules().await? }, |list| describe(&list.rules))
        }
        Command::Lift { id } => format.print(&client.lift_seal_rule(&id).await?, |rule| {
            format!("Lifted rule {}, {}. What it has sealed stays sealed.", rule.id, json(&rule.filter))
        }),
        Command::Confirm => {
            let request = super::open::closure(&client).await?;
            patiently(async || client.confirm_rules(&request).await).await?;
            format.print(&SealRuleList { rules: client.seal_rules().await? }, |list| {
                format!("Confirmed {}.", count(list.rules.len() as u64, "rule"))
            })
        }
        Command::Export { file } => {
            let totals = export(&client, seal_file::Writer::create(&file)?).await;
            format.print(&totals.context("nothing was exported")?, did("Exported"))
        }
        Command::Import { file, caught_up, remake_lifted } => {
            let (mut totals, entries) = seal_file::read(&file).context("nothing was imported")?;
            let Imported { own, others, lifted } = import(&client, entries, caught_up, remake_lifted)
                .await
                .context("the import did not finish; run it again")?;
            totals.rules -= lifted.len() as u64;
            format.print(&Report { totals, rules_left_out: &lifted }, |report| {
                did("Imported")(&report.totals) + note_imported(&own) + &warn_of(&others)
            })?;
            refuse_lifted(&lifted)
        }
    }
}

async fn export(client: &Client, mut file: seal_file::Writer) -> Result<Totals> {
    for rule in patiently(async || client.seal_rules().await).await? {
        file.add(Entry::DatedRule { filter: rule.filter, created: rule.created })?;
    }
    let mut cursor = None;
    loop {
        let page = patiently(async || client.export_seals(cursor.as_deref()).await).await?;
        page.seals.into_iter().try_for_each(|seal| file.add(Entry::Seal(seal)))?;
        page.past_seals.into_iter().try_for_each(|seal| file.add(Entry::PastSeal(seal)))?;
        cursor = page.cursor;
        if cursor.is_none() {
            return file.finish();
        }
    }
}

#[derive(Serialize)]
struct Report<'a> {
    #[serde(flatten)]
    totals: Totals,
    #[serde(skip_serializing_if = "<[_]>::is_empty")]
    rules_left_out: &'a [SearchFilter],
}

/// The rules, after an import.
struct Imported {
    /// The file's.
    own: Vec<SealRule>,
    others: Vec<SealRule>,
    /// Those of the file that this cluster has lifted.
    lifted: Vec<SearchFilter>,
}

/// The rules come last, so that their sweeps find only what the seals have left. The seals have what the old cluster
/// sealed for ever. It may show a later revision of anything else that matches here.
async fn import(
    client: &Client,
    entries: impl Iterator<Item = Result<Entry>>,
    is_caught_up: bool,
    remakes_lifted: bool,
) -> Result<Imported> {
    let (mut filters, mut batch, mut past_bytes) = (Vec::new(), SealImport::default(), 0);
    for entry in entries {
        match entry? {
            Entry::Rule(filter) => filters.push((filter, Timestamp(0))),
            Entry::DatedRule { filter, created } => filters.push((filter, created)),
            Entry::Seal(seal) => batch.seals.push(seal),
            Entry::PastSeal(seal) => {
                past_bytes += seal.len();
                batch.past_seals.push(seal);
            }
            Entry::TidemarkSeals(_) | Entry::End(_) => {}
        }
        if batch.seals.len() == MAX_BATCH_OPS || past_bytes >= PAST_SEAL_BYTES {
            patiently(async || client.import_seals(&batch).await).await?;
            (batch, past_bytes) = Default::default();
        }
    }
    patiently(async || client.import_seals(&batch).await).await?;
    // A sweep starts over whenever the rules change, so all are made first.
    let make = async |(filter, created): (SearchFilter, _)| {
        let make = |first_created| make_rule(client, filter.clone(), !is_caught_up, first_created);
        match make(Some(created)).await {
            Err(error) if error.code() == Some(ErrorCode::NotFound) => match remakes_lifted {
                true => make(None).await.map(Either::Left),
                false => Ok(Either::Right(filter)),
            },
            made => made.map(Either::Left),
        }
    };
    let (mut made, mut rules, mut lifted) =
        (stream::iter(filters).map(make).buffer_unordered(RULES_AT_ONCE), Vec::new(), Vec::new());
    while let Some(outcome) = made.try_next().await? {
        match outcome {
            Either::Left(rule) => rules.push(rule),
            Either::Right(filter) => lifted.push(filter),
        }
    }
    let imported = BTreeSet::from_iter(rules.iter().map(|rule| rule.id.clone()));
    // A sweep that waits for a revision to expire must not keep the other rules from their turn.
    let sweeps = stream::iter(rules).map(|rule| begin_sweep(client, rule, Sweep::Matching));
    let unswept: Vec<_> = sweeps.buffer_unordered(RULES_AT_ONCE).collect().await;
    let sweeps =
        stream::iter(unswept.into_iter().flatten()).map(|rule| sweep(client, rule, Sweep::Matching, drop));
    sweeps.buffer_unordered(RULES_AT_ONCE).map_ok(drop).try_collect::<()>().await?;
    if is_caught_up {
        confirm_refill(client).await?;
    }
    let all = patiently(async || client.seal_rules().await).await?;
    let (own, others) = all.into_iter().partition(|rule| imported.contains(&rule.id));
    Ok(Imported { own, others, lifted })
}

/// Says of the keyword index what `staleness accept-backup` does, unless that would change its staleness.
async fn confirm_refill(client: &Client) -> Result<()> {
    let writers = patiently(async || client.status().await).await?.indexes.keyword.writers;
    if !writers.is_empty() && writers.iter().all(|writer| writer.name != RESTORED_BACKUP) {
        remove_if_present(client, Index::Keyword, RESTORED_BACKUP).await?;
    }
    Ok(())
}

fn note_imported(rules: &[SealRule]) -> &'static str {
    if !rules.iter().any(|rule| rule.imported) {
        return "";
    }
    "\nAn imported rule seals only the revisions that match. Once the writers have caught up, run \
     `tidemark seals import FILE --caught-up`, and it will seal for ever."
}

fn warn_of(others: &[SealRule]) -> String {
    if others.is_empty() {
        return String::new();
    }
    let advice = "Lift any that the old cluster has lifted.";
    format!("\nWarning: the file lacks these rules, which go on sealing here. {advice}\n{}", describe(others))
}

/// Nothing here shows whether the old cluster has lifted such a rule too, and either guess would do lasting harm.
fn refuse_lifted(filters: &[SearchFilter]) -> Result<()> {
    ensure!(
        filters.is_empty(),
        "all else was imported, but each of these rules has been lifted here, and was left out:\n{}\n\
         If the old cluster still has one, its filings are NOT sealed here. Export again, and if that file fails too, \
         import it with --remake-lifted",
        Vec::from_iter(filters.iter().map(json)).join("\n")
    );
    Ok(())
}

fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a filter is plain data")
}

fn describe(rules: &[SealRule]) -> String {
    if rules.is_empty() {
        return "There are no seal rules.".into();
    }
    let row = |rule: &SealRule| {
        let swept = if rule.swept { "yes" } else { "no: run its seal again" };
        let imported = if rule.imported { ", imported" } else { "" };
        [rule.id.clone(), rule.created.to_string(), format!("{swept}{imported}"), json(&rule.filter)]
    };
    table(["rule", "created", "swept", "filter"], rules.iter().map(row)) + note_imported(rules)
}
