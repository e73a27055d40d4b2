//! `tidemark seals`: listing and lifting rules, deciding on withheld filings, and carrying seals to another cluster.

use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Serialize;
use tidemark_client::{
    Client,
    api::{Lifted, OldSeal, SealRule, SealRuleList},
};
use tidemark_core::{Filter, Revision};
use tidemark_seals::RuleId;

use super::{
    audit_log, doubts,
    filter::FilterArgs,
    output::table,
    seal::patiently,
    seal_file,
    seal_transfer::{export, import},
};

pub type Args = super::Subcommands<Command>;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the rules that `seal --where` has made. With --where or --filter, only those of that very filter
    Rules(FilterArgs),
    /// End a rule, once its docket is public again. What it has withheld stays withheld
    Lift {
        #[arg(value_name = "RULE")]
        id: String,
    },
    /// List the filings that are withheld until an admin decides
    #[command(alias = "doubts")]
    Withheld,
    /// Decide whether withheld filings are public or sealed
    Settle(doubts::Settle),
    /// Write every seal, rule and decision to a file
    Export { file: PathBuf },
    /// Add the seals of such a file, or of audit logs, to this cluster. Running it again changes nothing
    Import {
        #[arg(required_unless_present = "audit_log")]
        file: Option<PathBuf>,
        /// Take them from these gateways' logs, to make again what a restore or a forced recovery has lost
        #[arg(long, value_name = "LOG", num_args = 1.., conflicts_with = "file")]
        audit_log: Vec<PathBuf>,
        /// Your word that no gateway is left out, and that no log was copied before its gateway had ended
        #[arg(long, requires = "audit_log", conflicts_with = "file")]
        logs_are_whole: bool,
    },
}

pub async fn run(Args { command, format, client }: Args) -> Result<()> {
    let client = Client::new(&client)?;
    match command {
        Command::Rules(filter) => {
            format.print(&of_filter(client.seal_rule_list().await?, filter.filter().0), describe_all)
        }
        Command::Lift { id } => format.print(&client.lift_seal_rule(&id).await?, describe_lift),
        Command::Withheld => doubts::list(&client, &format).await,
        Command::Settle(args) => doubts::settle(&client, &format, args).await,
        Command::Export { file } => {
            let totals = export(&client, seal_file::Writer::create(&file)?).await;
            format.print(&totals.context("nothing was exported")?, |totals| format!("Exported {totals}"))
        }
        Command::Import { file: Some(file), .. } => {
            let entries = seal_file::read(&file).context("nothing was imported")?;
            format.print(&import(&client, entries).await.context(UNFINISHED)?, ToString::to_string)
        }
        Command::Import { file: None, audit_log, logs_are_whole } => {
            let (entries, mut unknowns) = audit_log::read(&audit_log).context("nothing was imported")?;
            if logs_are_whole {
                unknowns.take_logs_as_whole();
            }
            let mut report = import(&client, entries).await.context(UNFINISHED)?;
            report.note_unsure_lifts(|rule| unknowns.is_lift_unsure(rule));
            format.print(&report, ToString::to_string)?;
            unknowns.check(&patiently(async || client.status().await).await?)
        }
    }
}

const UNFINISHED: &str = "the import did not finish; run it again";

pub(super) fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("a filter is plain data")
}

/// An old seal has only a hash of its filter, so this is the way to tell which docket it is for.
fn of_filter(mut list: SealRuleList, mut filter: Filter) -> SealRuleList {
    if !filter.0.is_empty() {
        filter.0.sort_by(|a, b| a.0.cmp(&b.0));
        let is_meant = |id: &str| id.parse() == Ok(RuleId::of(&filter));
        list.rules.retain(|it| is_meant(&it.id));
        list.old_seals.retain(|it| is_meant(&it.id));
    }
    list
}

fn extent(through: Option<Revision>) -> String {
    through.map_or("all".into(), |revision| format!("through {revision}"))
}

pub(super) fn describe(rules: &[SealRule]) -> String {
    if rules.is_empty() {
        return "There are no seal rules.".into();
    }
    let row = |rule: &SealRule| {
        let swept = if rule.swept { "yes" } else { "not yet" };
        [rule.id.clone(), rule.created.to_string(), swept.into(), extent(rule.through), json(&rule.filter)]
    };
    table(["rule", "created", "swept", "revisions", "filter"], rules.iter().map(row))
}

fn describe_all(SealRuleList { rules, old_seals }: &SealRuleList) -> String {
    if old_seals.is_empty() {
        return describe(rules);
    }
    format!(
        "{}\n\nThese seals by filter had ended before 0.6.0. Each withholds the puts that match it, until it is lifted. \
         To find a docket's, add the --where that made it:\n{}",
        describe(rules),
        table(["old seal", "revisions"], old_seals.iter().map(|it| [it.id.clone(), extent(it.through)]))
    )
}

fn describe_lift(lifted: &Lifted) -> String {
    let (id, what) = match lifted {
        Lifted::Rule(SealRule { id, filter, .. }) => (id, format!("rule {id}, {}", json(filter))),
        Lifted::OldSeal(OldSeal { id, .. }) => (id, format!("the old seal {id}")),
    };
    format!(
        "Lifted {what}. What it has withheld stays withheld. To release that, run `tidemark seals settle --rule {id} \
         --public --whole`."
    )
}
