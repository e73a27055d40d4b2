//! `tidemark seals doubts` and `tidemark seals settle`.

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tidemark_client::{
    Client,
    api::{DoubtPage, DoubtedFiling, Finding, SettleRequest},
};

use super::{
    listed::{self, Listing, ListingFile},
    output::{Format, confirm, count, note, table},
    seal::patiently,
};

/// A message that is about something else names no more filings than this.
const MOST_NAMED: usize = 20;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("finding").required(true))]
#[command(group = clap::ArgGroup::new("filings").required(true))]
pub struct Settle {
    #[arg(value_name = "ID", group = "filings")]
    ids: Vec<String>,
    /// Every filing whose doubts all come from this rule
    #[arg(long, group = "filings")]
    rule: Option<String>,
    /// Every filing that `tidemark seals doubts` lists
    #[arg(long, group = "filings")]
    all: bool,
    /// Show them, with the text that the cluster now holds
    #[arg(long, group = "finding")]
    public: bool,
    /// Seal them. That cannot be undone
    #[arg(long, group = "finding")]
    sealed: bool,
    /// With --rule or --all, don't ask first
    #[arg(long)]
    yes: bool,
}

impl Settle {
    /// An admin who names a filing that the listing lacks has heard of it in another way.
    fn has_changed(&self, filing: &DoubtedFiling, listed: &Listing) -> bool {
        match listed.get(&filing.key) {
            Some(digest) => *digest != filing.digest,
            None => self.ids.is_empty() && !listed.is_empty(),
        }
    }
}

#[derive(Default, Serialize)]
struct Report {
    settled: Vec<String>,
    changed: Vec<String>,
}

pub async fn list(client: &Client, format: &Format) -> Result<()> {
    let filings = patiently(async || client.doubts().await).await?;
    ListingFile::of_cluster(client).await?.keep(&listed::of(&filings));
    format.print(&DoubtPage { filings, cursor: None }, |page| describe(&page.filings))
}

pub async fn settle(client: &Client, format: &Format, args: Settle) -> Result<()> {
    let (finding, word) = if args.public { (Finding::Public, "public") } else { (Finding::Sealed, "sealed") };
    let file = ListingFile::of_cluster(client).await.context("nothing was settled")?;
    let mut listed = file.read().context("nothing was settled")?;
    let mut filings = chosen(client, &args).await.context("nothing was settled")?;
    let unseen = filings.extract_if(.., |filing| args.has_changed(filing, &listed));
    let mut report = Report { changed: unseen.map(|filing| name(&filing)).collect(), ..Report::default() };
    if args.ids.is_empty() && !filings.is_empty() && !args.yes {
        note(rows(&filings));
        if !confirm(format!("This settles {} as {word}.", count(filings.len() as u64, "filing")))? {
            bail!("nothing was settled");
        }
    }
    for part in filings.chunks(SettleRequest::MAX_LOOKS) {
        let request =
            SettleRequest { finding, whole: false, looks: part.iter().map(|it| it.look.clone()).collect() };
        let answer = patiently(async || client.settle(&request).await).await;
        let changed = answer.context("some may not be settled; see `tidemark seals doubts`")?.changed;
        for filing in part {
            (if changed.contains(&filing.key) { &mut report.changed } else { &mut report.settled })
                .push(name(filing));
            listed.remove(&filing.key);
        }
    }
    // Otherwise the listing stays, so that the same command fails again.
    if report.changed.is_empty() {
        file.keep(&listed);
    }
    format.print(&report, |it| format!("Settled {} as {word}.", count(it.settled.len() as u64, "filing")))?;
    ensure!(
        report.changed.is_empty(),
        "these changed meanwhile, and were not settled: {:?}. Look at them again with `tidemark seals doubts`",
        report.changed
    );
    Ok(())
}

async fn chosen(client: &Client, Settle { ids, rule, .. }: &Settle) -> Result<Vec<DoubtedFiling>> {
    let mut filings = Vec::new();
    for id in std::collections::BTreeSet::from_iter(ids) {
        let filing = patiently(async || client.doubts_of(id).await).await?;
        filings
            .push(filing.with_context(|| format!("{id:?} is under no doubt; see `tidemark seals doubts`"))?);
    }
    if ids.is_empty() {
        filings = patiently(async || client.doubts().await).await?;
    }
    if let Some(rule) = rule {
        let rule = rule
            .parse::<tidemark_seals::RuleId>()
            .ok()
            .with_context(|| format!("{rule:?} is no rule's id"))?
            .to_string();
        filings.retain(|filing| filing.doubts.iter().all(|doubt| doubt.rule.as_ref() == Some(&rule)));
        ensure!(
            !filings.is_empty(),
            "no filing is in doubt by rule {rule} alone; see `tidemark seals doubts`"
        );
    }
    Ok(filings)
}

fn name(filing: &DoubtedFiling) -> String {
    filing.id.clone().unwrap_or_else(|| format!("key:{}", filing.key))
}

fn rows(filings: &[DoubtedFiling]) -> String {
    let rows = filings.iter().flat_map(|filing| {
        let revision = filing.revision.map_or("-".into(), |it| it.to_string());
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
        "Withheld until an admin says whether they are sealed: {}. `tidemark seals doubts` lists them, and \
         `tidemark seals settle ID --public` or `--sealed` decides.",
        count(filings, "filing")
    )
}

pub(super) fn describe(filings: &[DoubtedFiling]) -> String {
    match filings {
        [] => "No filing is in doubt.".into(),
        _ => format!("{}\n{}", rows(filings), summary(filings.len() as u64)),
    }
}

/// Names the filings that an erasure leaves, if there are any.
pub(super) async fn note_unerased(client: &Client) {
    match client.doubts().await {
        Ok(filings) if filings.is_empty() => {}
        Ok(filings) => note(format!(
            "No erasure removes a filing in doubt:\n{}\n{}",
            rows(&filings[..filings.len().min(MOST_NAMED)]),
            summary(filings.len() as u64)
        )),
        Err(error) => {
            note(format!("No erasure removes a filing in doubt, and those could not be listed: {error}"))
        }
    }
}
