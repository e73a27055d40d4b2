//! `tidemark seals export` and `tidemark seals import`.

use std::{collections::BTreeSet, fmt, sync::Arc};

use anyhow::{Result, ensure};
use serde::Serialize;
use tidemark_client::{
    Client,
    api::{SealImport, SealRule, SearchFilter},
};
use tidemark_core::{Timestamp, limits::MAX_BATCH_OPS};
use tidemark_seals::{ExportedFact, Fact, RuleId, SealOrder, StandingOrder};

use super::{
    output::count,
    seal::patiently,
    seal_file::{self, Entry, Totals},
    seals::{describe, json},
};

/// For one request: about 10,000 veils.
const FACT_BYTES: usize = 1 << 20;

pub async fn export(client: &Client, mut file: seal_file::Writer) -> Result<Totals> {
    let mut cursor = None;
    loop {
        let page = patiently(async || client.export_seals(cursor.as_deref()).await).await?;
        page.seals.into_iter().try_for_each(|seal| file.add(Entry::Seal(seal)))?;
        page.past_seals.into_iter().try_for_each(|word| file.add(Entry::of_fact(word)?))?;
        cursor = page.cursor;
        if cursor.is_none() {
            return file.finish();
        }
    }
}

/// What an import did, and what it leaves to the operator.
#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    totals: Totals,
    /// This cluster has lifted them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    rules_left_out: Vec<SearchFilter>,
    /// Why the cluster is closed to searches, if it is.
    #[serde(skip_serializing_if = "Option::is_none")]
    closed: Option<String>,
    /// One of the rules that were left out has no id of its own, so only clocks say that the lift was of that very rule.
    #[serde(skip)]
    is_lift_in_doubt: bool,
    #[serde(skip)]
    other_rules: Vec<SealRule>,
}

/// Sends the entries in requests of a bounded size.
struct Batches<'a> {
    client: &'a Client,
    next: SealImport,
    fact_bytes: usize,
}

impl Batches<'_> {
    async fn add_fact(&mut self, word: String) -> Result<()> {
        self.fact_bytes += word.len();
        self.next.past_seals.push(word);
        self.send_if_full().await
    }

    async fn send_if_full(&mut self) -> Result<()> {
        if self.next.seals.len() == MAX_BATCH_OPS || self.fact_bytes >= FACT_BYTES {
            self.send().await
        } else {
            Ok(())
        }
    }

    async fn send(&mut self) -> Result<()> {
        patiently(async || self.client.import_seals(&self.next).await).await?;
        self.next = SealImport::default();
        self.fact_bytes = 0;
        Ok(())
    }
}

/// The standing orders go last. One whose end is among the entries then never sweeps, and the others' sweeps find only
/// what the deletes and veils have left.
pub async fn import(client: &Client, entries: impl Iterator<Item = Result<Entry>>) -> Result<Report> {
    let mut batches = Batches { client, next: SealImport::default(), fact_bytes: 0 };
    let mut totals = Totals::default();
    let mut standing = Vec::new();
    let mut ended = BTreeSet::new();
    for entry in entries {
        let entry = entry?;
        totals.add(&entry);
        match entry {
            Entry::Seal(seal) => {
                batches.next.seals.push(seal);
                batches.send_if_full().await?;
            }
            Entry::Veil(word) => batches.add_fact(word).await?,
            Entry::Order(word) | Entry::PastSeal(word) => match word.parse::<ExportedFact>()?.fact {
                Fact::Standing(StandingOrder { order, .. }) => standing.push(order),
                Fact::Ended(order) => {
                    ended.insert(order.id);
                    batches.add_fact(word).await?;
                }
                Fact::Veil(_) => batches.add_fact(word).await?,
            },
            Entry::Rule(filter) => standing.push(earlier_rule(filter, Timestamp(0))),
            Entry::DatedRule { filter, created } => standing.push(earlier_rule(filter, created)),
            Entry::TidemarkSeals(_) | Entry::End(_) => {}
        }
    }
    batches.send().await?;
    standing.retain(|order| !ended.contains(&order.id));
    for order in &standing {
        let fact = Fact::Standing(StandingOrder::foreign(order.clone()));
        batches.add_fact(ExportedFact::new(fact, None).to_string()).await?;
    }
    batches.send().await?;

    while patiently(async || client.finish_sweeps().await).await?.unswept > 0 {}
    let closed = patiently(async || client.status().await).await?.closed;
    standing.retain(SealOrder::is_rule);
    standing.sort_by_key(SealOrder::rule);
    standing.dedup_by_key(|order| order.rule());
    let imported = BTreeSet::from_iter(standing.iter().map(SealOrder::rule));
    let mut rules = patiently(async || client.seal_rules().await).await?;
    let is_imported = |rule: &mut SealRule| rule.id.parse().is_ok_and(|id| imported.contains(&id));
    let in_force =
        BTreeSet::<RuleId>::from_iter(rules.extract_if(.., is_imported).flat_map(|rule| rule.id.parse()));
    standing.retain(|order| !in_force.contains(&order.rule()));
    totals.rules = in_force.len() as u64;
    Ok(Report {
        totals,
        rules_left_out: standing.iter().map(|order| SearchFilter((*order.filter).clone())).collect(),
        closed: closed.map(|closed| closed.message),
        is_lift_in_doubt: standing
            .iter()
            .any(|it| *it == SealOrder::of_earlier_rule(it.filter.clone(), it.created)),
        other_rules: rules,
    })
}

fn earlier_rule(filter: SearchFilter, created: Timestamp) -> SealOrder {
    SealOrder::of_earlier_rule(Arc::new(filter.0), created)
}

impl Report {
    pub fn check(&self) -> Result<()> {
        ensure!(
            !self.is_lift_in_doubt,
            "all else was imported, but a rule of an earlier release seems to have been lifted here, and was left out. If \
             the old cluster still has it, its filings are NOT sealed here: run `tidemark seal --filter FILTER --forever`"
        );
        Ok(())
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} and {}.", count(self.seals, "delete"), count(self.rules, "rule"))?;
        if self.veils + self.past_seals > 0 {
            write!(
                f,
                " With them came {} and {}.",
                count(self.veils, "veil"),
                count(self.past_seals, "ended order")
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Imported {}", self.totals)?;
        for filter in &self.rules_left_out {
            write!(f, "\nWarning: the rule {} has been lifted here, and stays lifted.", json(filter))?;
        }
        if !self.other_rules.is_empty() {
            write!(
                f,
                "\nThe file lacks these rules, which go on sealing here:\n{}",
                describe(&self.other_rules)
            )?;
        }
        self.closed.as_ref().map_or(Ok(()), |message| write!(f, "\nNote that {message}."))
    }
}
