//! `tidemark seals withheld` and `tidemark seals settle`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tidemark_client::{
    Client, Error,
    api::{DoubtCause, DoubtPage, DoubtedFiling, Finding, SettleRequest},
};
use tidemark_seals::RuleId;

use super::{
    listed::SeenFiles,
    output::{Format, confirm, count, note, or_dash, table},
    seal::patiently,
};

/// A message names no more filings than this.
const MOST_NAMED: usize = 20;

/// A correction that kept its revision tempts an admin to release it whole.
pub(super) const WHOLE: &str =
    "Never use --whole for a redaction: it shows the draft too, in old receipts and by its vectors";

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("finding").required(true))]
#[command(group = clap::ArgGroup::new("filings").required(true))]
pub struct Settle {
    #[arg(value_name = "ID", group = "filings")]
    ids: Vec<String>,
    /// Every filing that this rule withholds. With --sealed or --whole, also the drafts of those that are shown. With --public, none that is
    /// withheld for another cause too. With --whole, a lifted rule also stops withholding from older receipts
    #[arg(long, group = "filings")]
    rule: Option<String>,
    /// Every filing that `tidemark seals withheld` lists
    #[arg(long, group = "filings")]
    all: bool,
    /// Show the listed revision and later ones. Earlier ones stay withheld
    #[arg(long, group = "finding")]
    public: bool,
    /// With --public, show every revision that is not sealed, drafts included, as after a mistake or an unsealing
    #[arg(long, conflicts_with = "sealed")]
    whole: bool,
    /// Seal the listed revision and earlier ones, which cannot be undone. Later ones stay withheld
    #[arg(long, group = "finding")]
    sealed: bool,
    /// With --rule or --all, don't ask first
    #[arg(long)]
    yes: bool,
}

impl Settle {
    /// As it is when `--sealed` is repeated, with nothing new to seal.
    fn has_no_effect_on(&self, filing: &DoubtedFiling) -> bool {
        self.sealed && filing.revision.is_none()
    }

    /// Whether a release from the rule shows nothing that another cause withholds.
    fn stays_within(&self, rule: &str, filing: &DoubtedFiling) -> bool {
        let doubts = filing.doubts.iter().filter(|it| self.whole || filing.revision <= Some(it.through));
        let (own, others): (Vec<_>, Vec<_>) = doubts.partition(|it| it.is_of(rule));
        !own.is_empty() && others.is_empty()
    }

    fn decision(&self) -> (Finding, &'static str) {
        match (self.public, self.whole) {
            (true, true) => (Finding::Public, "wholly public"),
            (true, false) => (Finding::Public, "public"),
            (false, _) => (Finding::Sealed, "sealed"),
        }
    }
}

#[derive(Default, Serialize)]
struct Report {
    settled: Vec<String>,
    changed: Vec<String>,
    /// They need a text under a higher revision, or `--whole`.
    refused: Vec<String>,
    /// `--rule` passed over them.
    left: Vec<String>,
    /// The rule is lifted, and now withholds nothing from older receipts.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    rule_released: bool,
}

impl Report {
    fn describe(&self, decision: &str) -> String {
        let rule = if self.rule_released { " Older receipts no longer heed the rule." } else { "" };
        let settled = format!("Settled {} as {decision}.{rule}", count(self.settled.len() as u64, "filing"));
        match &self.left[..] {
            [] => settled,
            left => format!("{settled}\nWarning: {}.", left_out(left)),
        }
    }

    fn check(&self) -> Result<()> {
        let changed = (!self.changed.is_empty()).then(|| {
            format!(
                "these changed meanwhile, and were not settled: {}. Look at them again with `tidemark seals withheld`",
                some(&self.changed)
            )
        });
        let refused = (!self.refused.is_empty()).then(|| {
            format!(
                "these were not released, since only their vectors are withheld, or another text of their revision or a higher one was \
                 caught: {}. Have each sent to all three indexes under a higher revision. {WHOLE}",
                some(&self.refused)
            )
        });
        let failures = Vec::from_iter(changed.into_iter().chain(refused));
        ensure!(failures.is_empty(), "{}", failures.join("\n"));
        Ok(())
    }
}

fn left_out(names: &[String]) -> String {
    format!("these are withheld for another cause too, so settle them by id: {}", some(names))
}

fn some(names: &[String]) -> String {
    let more = if names.len() > MOST_NAMED { format!(", {} in all", names.len()) } else { String::new() };
    format!("{:?}{more}", &names[..names.len().min(MOST_NAMED)])
}

pub async fn list(client: &Client, format: &Format) -> Result<()> {
    let filings = patiently(async || client.withheld().await).await?;
    SeenFiles::of_cluster(client).await?.keep_listing(&filings);
    format.print(&page_of(filings), |page| describe(&page.filings))
}

pub async fn settle(client: &Client, format: &Format, args: Settle) -> Result<()> {
    let (finding, decision) = args.decision();
    let files = SeenFiles::of_cluster(client).await.context("nothing was settled")?;
    let seen = files.read().context("nothing was settled")?;
    let command = format!("{decision} {}", args.rule.as_deref().unwrap_or_default());
    let mut report = Report::default();
    let DoubtPage { mut filings, lifted, .. } =
        chosen(client, &args, &mut report).await.context("nothing was settled")?;
    let unseen = filings.extract_if(.., |it| seen.has_changed(it, &command) && !args.has_no_effect_on(it));
    report.changed.extend(unseen.map(|filing| name(&filing)));
    if args.ids.is_empty() && !(filings.is_empty() && lifted.is_empty()) && !args.yes {
        note(rows(&filings));
        let warning = match (args.sealed, lifted.is_empty()) {
            (true, _) => " That cannot be undone.",
            (false, true) => "",
            (false, false) => {
                " Older receipts will then show every draft that only this rule kept from them."
            }
        };
        if !confirm(format!(
            "This settles {} as {decision}.{warning}",
            count(filings.len() as u64, "filing")
        ))? {
            bail!("nothing was settled");
        }
    }
    files.keep_decision(seen, &command, &filings);
    for part in filings.chunks(SettleRequest::MAX_LOOKS) {
        let looks = part.iter().map(|it| it.look.clone()).collect();
        let request = SettleRequest { finding, whole: args.whole, looks };
        let answer = patiently(async || client.settle(&request).await).await;
        let answer = answer.context("some may not be settled; see `tidemark seals withheld`")?;
        for filing in part {
            if answer.refused.contains(&filing.key) {
                report.refused.push(name(filing));
            } else if answer.changed.contains(&filing.key) {
                report.changed.push(name(filing));
            } else {
                report.settled.push(name(filing));
            }
        }
    }
    for looks in lifted.chunks(SettleRequest::MAX_LOOKS) {
        let request = SettleRequest { finding, whole: args.whole, looks: looks.into() };
        let answer = patiently(async || client.settle(&request).await).await;
        answer.context("older receipts may still heed the rule; run this again")?;
        report.rule_released = true;
    }
    format.print(&report, |it| it.describe(decision))?;
    report.check()
}

async fn chosen(client: &Client, args: &Settle, report: &mut Report) -> Result<DoubtPage> {
    let needs_all = args.ids.is_empty() || args.ids.iter().any(|id| id.starts_with("key:"));
    let DoubtPage { filings: mut all, lifted, .. } = match &args.rule {
        Some(rule) if rule.parse::<RuleId>().is_err() => DoubtPage::default(),
        Some(rule) if args.sealed || args.whole => {
            patiently(async || by_rule(client, rule, args.whole).await).await?
        }
        _ if needs_all => page_of(patiently(async || client.withheld().await).await?),
        _ => DoubtPage::default(),
    };
    if let Some(rule) = &args.rule {
        let mut is_known = false;
        if args.public {
            // What a release has left withheld yields only to a whole one.
            let yields = |cause| args.whole || cause != DoubtCause::EarlierRevision;
            all.retain(|filing| filing.doubts.iter().any(|it| it.is_of(rule) && yields(it.cause)));
            is_known = !all.is_empty();
            // One of which nothing is held has no id to be settled by. `seals withheld` will list any revision that comes.
            let left = all.extract_if(.., |it| !args.stays_within(rule, it));
            report.left.extend(left.filter(|it| it.id.is_some() || !it.only_drafts).map(|it| name(&it)));
        }
        if all.is_empty() && lifted.is_empty() {
            ensure!(report.left.is_empty(), "{}", left_out(&report.left));
            let rules = patiently(async || client.seal_rule_list().await).await?;
            ensure!(
                is_known || rules.find(rule).is_some(),
                "no filing is withheld by rule {rule:?}, and no rule has that id; see `tidemark seals rules`"
            );
        }
    }
    if args.ids.is_empty() {
        return Ok(DoubtPage { lifted, ..page_of(all) });
    }
    let mut named = Vec::new();
    for id in BTreeSet::from_iter(&args.ids) {
        let filing = match all.iter().find(|it| name(it) == *id) {
            Some(filing) => Some(filing.clone()),
            None => patiently(async || client.withheld_filing(id).await).await?,
        };
        named.push(filing.with_context(|| format!("{id:?} is not withheld; see `tidemark seals withheld`"))?);
    }
    Ok(page_of(named))
}

fn page_of(filings: Vec<DoubtedFiling>) -> DoubtPage {
    DoubtPage { filings, ..DoubtPage::default() }
}

async fn by_rule(client: &Client, rule: &str, whole: bool) -> Result<DoubtPage, Error> {
    match client.withheld_by_rule(rule, whole).await {
        Err(Error::Refused { error, .. }) if error.message.contains("unknown field `whole`") => {
            note(
                "Warning: a gateway of 0.6.0 lists neither the drafts of filings that are shown, nor revisions yet to come. \
                 To release those too, run this again after the upgrade.",
            );
            client.withheld().await.map(page_of)
        }
        listed => listed,
    }
}

fn name(filing: &DoubtedFiling) -> String {
    filing.id.clone().unwrap_or_else(|| format!("key:{}", filing.key))
}

fn rows(filings: &[DoubtedFiling]) -> String {
    let rows = filings.iter().flat_map(|filing| {
        let remark = match filing {
            DoubtedFiling { only_drafts: true, .. } => " (only drafts)",
            DoubtedFiling { only_vectors: true, .. } => " (only vectors)",
            DoubtedFiling { needs_revision: true, .. } => " (needs a higher one)",
            _ => "",
        };
        let revision = or_dash(filing.revision) + remark;
        filing.doubts.iter().map(move |doubt| {
            [
                name(filing),
                revision.clone(),
                doubt.rule.clone().unwrap_or("-".into()),
                doubt.cause.to_string(),
            ]
        })
    });
    table(["filing", "revision", "rule", "why"], rows)
}

pub(super) fn summary(filings: u64) -> String {
    format!(
        "Withheld until an admin decides: {}. `tidemark seals withheld` lists them, and \
         `tidemark seals settle ID --public` or `--sealed` decides.",
        count(filings, "filing")
    )
}

pub(super) fn describe(filings: &[DoubtedFiling]) -> String {
    match filings {
        [] => "No filing is withheld.".into(),
        _ => format!("{}\n{}", rows(filings), summary(filings.len() as u64)),
    }
}
