//! `tidemark seals export` and `tidemark seals import`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use anyhow::Result;
use serde::Serialize;
use tidemark_client::{
    Client,
    api::{SealImport, SealRule, SealRuleList, SearchFilter},
};
use tidemark_core::{Revision, Timestamp, limits::MAX_BATCH_OPS};
use tidemark_seals::{End, Extent, Fact, RuleId, SealOrder, StandingOrder};

use super::{
    doubts,
    output::count,
    seal::patiently,
    seal_file::{self, Entry, Totals},
    seals::{describe, json},
};

/// For one request: about 8,000 withholdings.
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
    /// The filings that the cluster now withholds.
    withheld: u64,
    /// This cluster has lifted them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    rules_left_out: Vec<SearchFilter>,
    /// Audit logs name their lifts, but not whether those were saved.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    rules_perhaps_lifted: Vec<SealRule>,
    /// Why the cluster is closed to searches, if it is.
    #[serde(skip_serializing_if = "Option::is_none")]
    closed: Option<String>,
    #[serde(skip)]
    imported_rules: Vec<SealRule>,
    #[serde(skip)]
    other_rules: Vec<SealRule>,
    #[serde(skip)]
    old_seals: u64,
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

    /// Returns once these and all earlier entries are saved.
    async fn send_all(&mut self, words: impl IntoIterator<Item = String>) -> Result<()> {
        for word in words {
            self.add_fact(word).await?;
        }
        self.send().await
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

/// All that hides goes before all that shows, so an import that is cut short shows nothing which it would hide in the end.
pub async fn import(client: &Client, entries: impl Iterator<Item = Result<Entry>>) -> Result<Report> {
    let mut batches = Batches { client, next: SealImport::default(), fact_bytes: 0 };
    let mut totals = Totals::default();
    let (mut standing, mut ends, mut releases) = (Vec::new(), Vec::new(), Vec::new());
    for entry in entries {
        let entry = entry?;
        totals.add(&entry);
        match entry {
            Entry::Seal(seal) => {
                batches.next.seals.push(seal);
                batches.send_if_full().await?;
            }
            Entry::Order(word)
            | Entry::PastSeal(word)
            | Entry::Veil(word)
            | Entry::Doubt(word)
            | Entry::Settlement(word) => match word.parse::<Fact>()? {
                Fact::Standing(StandingOrder { order, .. }) => standing.push(order),
                Fact::Ended(order) => ends.push((order, word)),
                Fact::FoundPublic(it) | Fact::Note(it) if it.reopened().is_none() => releases.push(word),
                _ => batches.add_fact(word).await?,
            },
            Entry::Rule(filter) => standing.push(earlier_rule(filter, Timestamp(0))),
            Entry::DatedRule { filter, created } => standing.push(earlier_rule(filter, created)),
            Entry::TidemarkSeals(_) | Entry::End(_) => {}
        }
    }
    let ended = BTreeSet::from_iter(ends.iter().map(|(end, _)| end.id));
    standing.retain(|order| !ended.contains(&order.id));
    // Ends make room, so they go first. But the lift of a rule that was made again follows it, so that one always stands.
    // A lift of 0.3.0 or earlier names no order, and keeps a rule out only by coming before it.
    let filters = BTreeSet::from_iter(standing.iter().map(SealOrder::rule));
    let (last, first): (Vec<_>, Vec<_>) = ends
        .into_iter()
        .partition(|(end, _)| filters.contains(&end.id.rule) && !matches!(end.end, End::Earlier(_)));
    let word = |order: &SealOrder| Fact::Standing(StandingOrder::foreign(order.clone())).to_string();
    batches.send_all(first.into_iter().map(|(_, word)| word)).await?;
    batches.send_all(standing.iter().map(word)).await?;
    batches.send_all(last.into_iter().map(|(_, word)| word)).await?;
    while patiently(async || client.finish_sweeps().await).await?.unswept > 0 {}
    batches.send_all(releases).await?;
    Report::new(client, totals, standing).await
}

fn earlier_rule(filter: SearchFilter, created: Timestamp) -> SealOrder {
    SealOrder::of_earlier_rule(Arc::new(filter.0), created)
}

/// Orders that share it are one rule to users.
type Name = (Option<RuleId>, Revision);

fn name(rule: &SealRule) -> Name {
    (rule.id.parse().ok(), rule.through.unwrap_or(Extent::Forever.through()))
}

impl Report {
    async fn new(client: &Client, mut totals: Totals, sent: Vec<SealOrder>) -> Result<Self> {
        let mut sent =
            BTreeMap::from_iter(sent.into_iter().map(|it| ((Some(it.rule()), it.extent.through()), it)));
        let SealRuleList { rules, old_seals } = patiently(async || client.seal_rule_list().await).await?;
        let (imported_rules, other_rules): (Vec<_>, _) =
            rules.into_iter().partition(|rule| sent.remove(&name(rule)).is_some());
        totals.rules = imported_rules.len() as u64;
        Ok(Self {
            totals,
            withheld: patiently(async || client.withheld().await).await?.len() as u64,
            rules_left_out: sent.values().map(|order| SearchFilter((*order.filter).clone())).collect(),
            rules_perhaps_lifted: Vec::new(),
            closed: patiently(async || client.status().await).await?.closed.map(|closed| closed.message),
            imported_rules,
            other_rules,
            old_seals: old_seals.len() as u64,
        })
    }

    pub fn note_unsure_lifts(&mut self, is_unsure: impl Fn(RuleId) -> bool) {
        let rules = self.imported_rules.iter().chain(&self.other_rules);
        self.rules_perhaps_lifted = rules.filter(|it| name(it).0.is_some_and(&is_unsure)).cloned().collect();
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} and {}.", count(self.seals, "delete"), count(self.rules, "rule"))?;
        let withholdings = self.veils + self.doubts;
        if withholdings + self.past_seals > 0 {
            let ends = count(self.past_seals, "ended rule");
            write!(f, " With them came {} and {ends}.", count(withholdings, "withholding"))?;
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
        if !self.rules_perhaps_lifted.is_empty() {
            let rules = describe(&self.rules_perhaps_lifted);
            write!(
                f,
                "\nWarning: the logs don't say whether these rules were lifted, so they stand:\n{rules}"
            )?;
        }
        if !self.other_rules.is_empty() {
            write!(
                f,
                "\nThe file lacks these rules, which go on withholding here:\n{}",
                describe(&self.other_rules)
            )?;
        }
        if self.old_seals > 0 {
            let old_seals = count(self.old_seals, "old seal");
            write!(f, "\nPuts are also tested against {old_seals}, which `tidemark seals rules` lists.")?;
        }
        if self.withheld > 0 {
            write!(f, "\n{}", doubts::summary(self.withheld))?;
        }
        self.closed.as_ref().map_or(Ok(()), |message| write!(f, "\nNote that {message}."))
    }
}
