//! `tidemark seals`: listing and lifting rules, and carrying seals and rules to another cluster.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;
use tidemark_client::{
    Client,
    api::{Refill, SealRule, SealRuleList},
};

use super::{
    audit_log,
    output::{count, table},
    seal::patiently,
    seal_file,
    seal_transfer::{export, import},
};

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
    /// Before writers deliver history again: withhold, and don't delete or show, the puts that a seal may have covered
    Refill,
    /// End a refill, once the writers have delivered all their history. A restore, a forced recovery or an import begins one too
    CaughtUp,
    /// List the filings that are withheld because they may be sealed
    Doubts,
    /// Say whether such filings are public or sealed
    Settle(super::doubts::Settle),
    /// Write every delete, veil, rule and lift to a file
    Export { file: PathBuf },
    /// Add the seals of such a file, or of audit logs, to this cluster. Running it again changes nothing
    Import {
        #[arg(required_unless_present = "audit_log")]
        file: Option<PathBuf>,
        /// Take them from these gateways' logs, to make again what a restore or a forced recovery has lost
        #[arg(long, value_name = "LOG", num_args = 1.., conflicts_with = "file")]
        audit_log: Vec<PathBuf>,
        /// Your word that no log was copied before its gateway had ended, where one ends without a stop event
        #[arg(long, requires = "audit_log", conflicts_with = "file")]
        logs_are_whole: bool,
    },
}

pub async fn run(Args { command, format, client }: Args) -> Result<()> {
    let client = Client::new(&client)?;
    match command {
        Command::Rules => format
            .print(&SealRuleList { rules: client.seal_rules().await?, old_seals: Vec::new() }, |list| {
                describe(&list.rules)
            }),
        Command::Lift { id } => format.print(&client.lift_seal_rule(&id).await?, |rule| {
            format!("Lifted rule {}, {}. What it has sealed stays sealed.", rule.id, json(&rule.filter))
        }),
        Command::Confirm => {
            let request = super::open::closure(&client).await?;
            patiently(async || client.confirm_rules(&request).await).await?;
            format.print(&SealRuleList { rules: client.seal_rules().await?, old_seals: Vec::new() }, |list| {
                format!("Confirmed {}.", count(list.rules.len() as u64, "rule"))
            })
        }
        Command::Refill => format.print(&patiently(async || client.begin_refill().await).await?, |_| {
            "The cluster is refilling. Run `tidemark seals caught-up` once the writers have finished.".into()
        }),
        Command::CaughtUp => {
            // A gateway that can't reach the log may know of no refill. The call then fails, as it names none.
            let since = patiently(async || client.status().await).await?.refilling_since.unwrap_or_default();
            patiently(async || client.end_refill(&Refill { since }).await).await?;
            format.print(&serde_json::json!({}), |_| {
                "The cluster is not refilling. `tidemark seals doubts` lists the filings that it withholds.".into()
            })
        }
        Command::Doubts => super::doubts::list(&client, &format).await,
        Command::Settle(args) => super::doubts::settle(&client, &format, args).await,
        Command::Export { file } => {
            let totals = export(&client, seal_file::Writer::create(&file)?).await;
            format.print(&totals.context("nothing was exported")?, |totals| format!("Exported {totals}"))
        }
        Command::Import { file, audit_log, logs_are_whole } => {
            let mut doubts = None;
            let report = match &file {
                Some(file) => import(&client, seal_file::read(file).context("nothing was imported")?).await,
                None => {
                    let (entries, mut found) = audit_log::read(&audit_log).context("nothing was imported")?;
                    if logs_are_whole {
                        found.take_logs_as_whole();
                    }
                    doubts = Some(found);
                    import(&client, entries).await
                }
            };
            let mut report = report.context("the import did not finish; run it again")?;
            report.rules_lifted_elsewhere.retain(|rule| !doubts.iter().any(|it| it.has_unknown_lift(rule)));
            format.print(&report, ToString::to_string)?;
            if let Some(doubts) = doubts {
                let whole_through =
                    audit_log::whole_through(&patiently(async || client.status().await).await?);
                doubts.check(&patiently(async || client.seal_rules().await).await?, whole_through)?;
            }
            report.check()
        }
    }
}

pub(super) fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a filter is plain data")
}

pub(super) fn describe(rules: &[SealRule]) -> String {
    if rules.is_empty() {
        return "There are no seal rules.".into();
    }
    let row = |rule: &SealRule| {
        let swept = if rule.swept { "yes" } else { "not yet" };
        [rule.id.clone(), rule.created.to_string(), swept.into(), json(&rule.filter)]
    };
    table(["rule", "created", "swept", "filter"], rules.iter().map(row))
}
