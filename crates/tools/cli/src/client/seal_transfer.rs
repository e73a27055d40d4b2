//! `tidemark seals export` and `tidemark seals import`.

use std::{collections::BTreeSet, fmt, sync::Arc};

use anyhow::{Result, ensure};
use serde::Serialize;
use tidemark_client::{
    Client,
    api::{DoubtedFiling, SealImport, SealRule, SearchFilter, Status},
};
use tidemark_core::{Doubt, Timestamp, Veil, limits::MAX_BATCH_OPS};
use tidemark_seals::{End, ExportedFact, ExportedVeil, Extent, Fact, RuleId, SealOrder, StandingOrder};

use super::{
    doubts,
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
    /// The filings in doubt that the imported seals concern.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    withheld: Vec<DoubtedFiling>,
    #[serde(skip)]
    is_refilling: bool,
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
    /// The other cluster has lifted its own rules with these filters.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub rules_lifted_elsewhere: Vec<SealRule>,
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

/// The orders go last, so their sweeps find only what the deletes and veils have left. The ends precede those that stand,
/// but the lift of a rule that was made again follows it, so that one always stands.
pub async fn import(client: &Client, entries: impl Iterator<Item = Result<Entry>>) -> Result<Report> {
    let mut batches = Batches { client, next: SealImport::default(), fact_bytes: 0 };
    let mut totals = Totals::default();
    let mut standing = Vec::new();
    let mut ended = BTreeSet::new();
    let mut ends = Vec::new();
    let mut keys = BTreeSet::new();
    for entry in entries {
        let entry = entry?;
        totals.add(&entry);
        match entry {
            Entry::Seal(seal) => {
                batches.next.seals.push(seal);
                batches.send_if_full().await?;
            }
            Entry::Settlement(word) => batches.add_fact(word).await?,
            Entry::Order(word) | Entry::PastSeal(word) | Entry::Veil(word) | Entry::Doubt(word) => {
                match word.parse::<ExportedFact>()?.fact {
                    Fact::Standing(StandingOrder { order, .. }) => standing.push(order),
                    Fact::Ended(order) => {
                        ended.insert(order.id);
                        ends.push((order, word));
                    }
                    Fact::Veil(Veil { key, .. })
                    | Fact::ExportedVeil(ExportedVeil { veil: Veil { key, .. }, .. })
                    | Fact::Doubt(Doubt { key, .. }) => {
                        keys.insert(u128::from_be_bytes(key.0));
                        batches.add_fact(word).await?;
                    }
                    Fact::FoundPublic(_) | Fact::Note(_) => batches.add_fact(word).await?,
                }
            }
            Entry::Rule(filter) => standing.push(earlier_rule(filter, Timestamp(0))),
            Entry::DatedRule { filter, created } => standing.push(earlier_rule(filter, created)),
            Entry::TidemarkSeals(_) | Entry::End(_) => {}
        }
    }
    standing.retain(|order| !ended.contains(&order.id));
    let lifts =
        ends.iter().filter(|(it, _)| it.through == Extent::Forever.through() && it.end != End::Recorded);
    let lifted = BTreeSet::from_iter(lifts.map(|(lift, _)| lift.id.rule));
    let filters = BTreeSet::from_iter(standing.iter().map(SealOrder::rule));
    // An earlier release's lift names no order, and keeps a rule out only by coming before it.
    let (last, first): (Vec<_>, Vec<_>) = ends
        .into_iter()
        .partition(|(lift, _)| filters.contains(&lift.id.rule) && !matches!(lift.end, End::Earlier(_)));
    for (_, word) in first {
        batches.add_fact(word).await?;
    }
    batches.send().await?;
    for order in &standing {
        let fact = Fact::Standing(StandingOrder::foreign(order.clone()));
        batches.add_fact(ExportedFact::new(fact, None).to_string()).await?;
    }
    batches.send().await?;
    for (_, word) in last {
        batches.add_fact(word).await?;
    }
    batches.send().await?;

    while patiently(async || client.finish_sweeps().await).await?.unswept > 0 {}
    let Status { closed, refilling_since, .. } = patiently(async || client.status().await).await?;
    let orders = BTreeSet::from_iter(ended.iter().map(|id| id.rule).chain(filters));
    let mut withheld = patiently(async || client.doubts().await).await?;
    withheld.retain(|filing| {
        let mut rules = filing.doubts.iter().filter_map(|doubt| doubt.rule.as_ref()?.parse().ok());
        rules.any(|rule| orders.contains(&rule))
            || u128::from_str_radix(&filing.key, 16).is_ok_and(|key| keys.contains(&key))
    });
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
        withheld,
        is_refilling: refilling_since.is_some(),
        rules_left_out: standing.iter().map(|order| SearchFilter((*order.filter).clone())).collect(),
        closed: closed.map(|closed| closed.message),
        is_lift_in_doubt: standing
            .iter()
            .any(|it| *it == SealOrder::of_earlier_rule(it.filter.clone(), it.created)),
        rules_lifted_elsewhere: rules
            .extract_if(.., |it| it.id.parse().is_ok_and(|id| lifted.contains(&id)))
            .collect(),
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
        ensure!(
            self.rules_lifted_elsewhere.is_empty(),
            "all was imported, but the other cluster has lifted rules that were also made separately, and those STILL seal \
             here. Run `tidemark seals lift RULE` for each. If one should stand, make it on the other cluster too:\n{}",
            describe(&self.rules_lifted_elsewhere)
        );
        ensure!(
            self.withheld.is_empty(),
            "all was imported, but the seals may or may not cover these filings, so they are withheld:\n{}",
            doubts::describe(&self.withheld)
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
        if self.is_refilling {
            write!(
                f,
                "\nThe cluster is refilling. Run `tidemark seals caught-up` once the writers have caught up."
            )?;
        }
        self.closed.as_ref().map_or(Ok(()), |message| write!(f, "\nNote that {message}."))
    }
}
