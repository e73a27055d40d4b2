//! `tidemark patch`.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    io::{self, BufRead, BufReader},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tidemark_client::{
    Client, ClientOptions, Error, Loader,
    api::{ErrorCode, Fields, ListRequest, Op, SearchFilter, SearchRequest, Session, Withheld, json_problem},
};
use tidemark_core::{Commit, Condition, Filter, Index, Revision, limits::MAX_REVISION};
use tidemark_import::{ColumnType, FieldReader, column_name};

use super::{
    filter::FilterArgs,
    import::check_none_withheld,
    output::{Format, confirm, count, note},
    seal::{list_pages, patiently},
};

/// Most opinions' texts then fit the gateway's limit, and few batches meet another writer's change.
const BATCH_OPS: usize = 1000;
const BATCHES_IN_FLIGHT: usize = 4;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").multiple(true).args(["set", "set_json", "unset"]).conflicts_with("from"))]
pub struct Args {
    /// The filings to change. Or give --where, --filter or --from
    #[arg(value_name = "ID", conflicts_with_all = ["conditions", "filter", "from"])]
    #[arg(required_unless_present_any = ["conditions", "filter", "from"])]
    ids: Vec<String>,
    #[command(flatten)]
    filter: FilterArgs,
    /// JSON Lines, each with id, revision, and set or unset. - is standard input
    #[arg(long, value_name = "FILE", conflicts_with_all = ["conditions", "filter"])]
    from: Option<PathBuf>,
    /// Add or replace a field. The value is read as import reads a cell. May be repeated
    #[arg(long, value_name = "FIELD=VALUE", value_parser = assignment)]
    set: Vec<(String, String)>,
    /// The same for an object of fields, such as {"judges": ["Lynch"], "docket": "12"}
    #[arg(long, value_name = "JSON")]
    set_json: Option<String>,
    /// Read a field's values as import's --type does, such as fee=text or filed=%m/%d/%Y. May be repeated
    #[arg(long = "type", value_name = "FIELD=TYPE")]
    types: Vec<ColumnType>,
    /// Remove these fields
    #[arg(long, value_name = "FIELD,…", value_delimiter = ',')]
    unset: Vec<String>,
    /// Fail unless the keyword index shows this revision [default: the one that it shows]
    #[arg(long, conflicts_with_all = ["conditions", "filter", "from"])]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_REVISION))]
    revision: Option<u64>,
    /// Don't ask before changing what a filter matches
    #[arg(long, short)]
    yes: bool,
    /// How long to keep retrying a batch that the cluster does not take
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "2min")]
    patience: Duration,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    id: String,
    revision: Revision,
    set: Option<Fields>,
    unset: Option<Vec<String>>,
}

#[derive(Default)]
struct Change {
    set: Map<String, Value>,
    unset: Vec<String>,
}

/// A change, and the revision of each filing that gets it.
type Job = (Change, BTreeMap<String, Revision>);

#[derive(Default, Serialize)]
struct Report {
    patched: u64,
    /// The filings that are left as another writer has changed them meanwhile.
    lost: Vec<String>,
    /// Those that now match a rule.
    withheld: Vec<Withheld>,
    /// The matches of the filter that were withheld already, and so could not be patched.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    passed_over: Vec<String>,
    /// A search with this session sees them all.
    session: Session,
}

fn assignment(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("write it as FIELD=VALUE")?;
    let (name, value) = (name.trim(), value.trim());
    ensure!(!name.is_empty() && !value.is_empty(), "it needs a field and a value; --unset removes a field");
    ensure!(!value.starts_with(['[', '{', '"']), "for a list, or a text that begins so, give --set-json");
    Ok((name.into(), value.into()))
}

pub async fn run(args: Args) -> Result<()> {
    let (client, reader) = (Client::new(&args.client)?, FieldReader::new(args.types.clone()));
    let change = if args.from.is_none() { args.change(&reader)? } else { Change::default() };
    // Whatever is changed from here on stays, even if the input or the answer to a question is long in coming.
    let stamp = client.stamp_for_patches(args.patience).await.context("nothing was patched")?;
    let mut report = Report::default();
    let jobs = match &args.from {
        Some(file) => {
            read_lines(file, &reader).with_context(|| format!("nothing was patched: {}", file.display()))?
        }
        None if args.ids.is_empty() => {
            vec![(
                change,
                args.matches(&client, &mut report.passed_over).await.context("nothing was patched")?,
            )]
        }
        None => vec![(change, args.named(&client).await.context("nothing was patched")?)],
    };
    let mut ops = to_ops(&client, jobs).await.context("nothing was patched")?;
    // One filing's patches share a batch, and so keep their order.
    ops.sort_by(|one, other| one.id.cmp(&other.id));
    let mut batches = Vec::<Vec<Op>>::new();
    for filing in ops.chunk_by(|one, other| one.id == other.id) {
        match batches.last_mut().filter(|batch| batch.len() < BATCH_OPS) {
            Some(batch) => batch.extend_from_slice(filing),
            None => batches.push(filing.to_vec()),
        }
    }
    let (report, failure) = (Mutex::new(report), Mutex::new(None));
    let save_unless_failed = async |batch| {
        if failure.lock().is_none()
            && let Err(error) = save(&client, stamp, batch, args.patience, &report).await
        {
            failure.lock().get_or_insert(error);
        }
    };
    stream::iter(batches).for_each_concurrent(BATCHES_IN_FLIGHT, &save_unless_failed).await;
    let report = report.into_inner();
    if let Some(error) = failure.into_inner() {
        let saved = format!("{} of {} patches are known to be saved", report.patched, ops.len());
        return Err(match error.code() {
            Some(ErrorCode::NeedsStamp) if !error.outcome_unknown() => anyhow!(
                "{saved}. Another writer has changed some of the other filings meanwhile. If the patches should replace \
                 that change, run the command again"
            ),
            _ => anyhow!(error).context(saved),
        });
    }
    args.format.print(&report, |it| format!("Patched {}.", count(it.patched, "filing")))?;
    let outcomes = [
        check_none_lost(&report.lost),
        check_none_withheld(&report.withheld),
        check_none_passed_over(&report.passed_over),
    ];
    let failures = Vec::from_iter(outcomes.iter().filter_map(|it| Some(it.as_ref().err()?.to_string())));
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

fn check_none_lost(lost: &[String]) -> Result<()> {
    ensure!(
        lost.is_empty(),
        "{} lost to a change that came after the command began. The rest is saved. To replace that change, run the \
         command again:{}",
        count(lost.len() as u64, "filing"),
        String::from_iter(lost.iter().take(10).map(|id| format!("\n  {id:?}")))
    );
    Ok(())
}

fn check_none_passed_over(ids: &[String]) -> Result<()> {
    ensure!(
        ids.is_empty(),
        "the filter also matches {} that can't be patched while withheld. Run the command again after any release:{}",
        count(ids.len() as u64, "filing"),
        String::from_iter(ids.iter().map(|id| format!("\n  {id:?}")))
    );
    Ok(())
}

async fn to_ops(client: &Client, jobs: Vec<Job>) -> Result<Vec<Op>> {
    let mut stored_names = BTreeMap::new();
    let names = jobs.iter().flat_map(|(change, _)| change.set.keys().chain(&change.unset));
    for name in BTreeSet::from_iter(names) {
        stored_names.insert(name, stored_name(client, name).await?);
    }
    let mut ops = Vec::new();
    for (Change { set, unset }, filings) in &jobs {
        let renamed = BTreeMap::from_iter(set.iter().map(|(name, value)| (&stored_names[name], value)));
        ensure!(renamed.len() == set.len(), "a field is set twice, in two spellings");
        let (set, unset) =
            (Fields::from_value(&renamed)?, Vec::from_iter(unset.iter().map(|it| stored_names[it].clone())));
        ops.extend(filings.iter().map(|(id, revision)| Op::patch(id, *revision, set.clone(), unset.clone())));
    }
    Ok(ops)
}

/// Import stores the column `Matter` as `matter`, but other writers keep their capitals. So a name is taken as written, unless the
/// library has it only as import writes it. The gateway refuses a name if the filing itself has another spelling.
async fn stored_name(client: &Client, written: &str) -> Result<String> {
    let is_known = async |name: &str| {
        let filter = Some(SearchFilter(Filter(vec![(name.into(), Condition::Exists)])));
        let search =
            SearchRequest { filter, limit: Some(1), timeout_ms: Some(20_000), ..SearchRequest::default() };
        match patiently(async || client.search(&search).await).await {
            Err(error) if error.code() == Some(ErrorCode::Forbidden) => Ok(false),
            found => found
                .map(|it| !it.hits.is_empty())
                .with_context(|| format!("cannot look for the field {name:?}")),
        }
    };
    let imported = column_name(written);
    let is_imported = imported != written && is_known(&imported).await? && !is_known(written).await?;
    Ok(if is_imported { imported } else { written.into() })
}

/// Sends a batch in parts if its filings are too large together, or are written too often.
async fn save(
    client: &Client,
    stamp: Commit,
    ops: Vec<Op>,
    patience: Duration,
    report: &Mutex<Report>,
) -> Result<(), Error> {
    let filings = Vec::from_iter(ops.chunk_by(|one, other| one.id == other.id));
    let (mut rest, mut size, mut most, mut unanswered) = (&filings[..], filings.len(), filings.len(), 0);
    while !rest.is_empty() {
        let (part, later) = rest.split_at(size.min(rest.len()));
        let can_split = part.len() > 1;
        match client.patch_from(stamp, part.concat(), can_split, patience).await {
            Err(error)
                if can_split
                    && (error.status() == Some(413) || error.code() == Some(ErrorCode::NeedsStamp)) =>
            {
                unanswered += u32::from(error.outcome_unknown());
                size = part.len() / 2;
                most = if error.status() == Some(413) { size } else { most };
            }
            saved => {
                let saved = saved.map_err(|error| error.after_unanswered(unanswered))?;
                let mut report = report.lock();
                let taken = part.iter().filter(|ops| !saved.lost.contains(&ops[0].id));
                report.patched += taken.map(|ops| ops.len() as u64).sum::<u64>();
                report.lost.extend(saved.lost);
                report.withheld.extend(saved.withheld);
                report.session = report.session.merge(saved.session);
                (rest, size) = (later, most.min(2 * size));
            }
        }
    }
    Ok(())
}

fn read_lines(file: &Path, reader: &FieldReader) -> Result<Vec<Job>> {
    let lines: Box<dyn BufRead> =
        if file == "-" { Box::new(io::stdin().lock()) } else { Box::new(BufReader::new(File::open(file)?)) };
    let mut jobs = Vec::new();
    for (number, line) in (1..).zip(lines.lines()) {
        let line = line.with_context(|| format!("line {number}"))?;
        let line = line.trim_start_matches('\u{feff}').trim();
        if !line.is_empty() {
            let Line { id, revision, set, unset } = serde_json::from_str(line)
                .map_err(|error| anyhow!("line {number}: {}", json_problem(&error)))?;
            ensure!(set.is_some() || unset.is_some(), "line {number} needs `set` or `unset`");
            let set = reader
                .object(set.unwrap_or_default().json())
                .map_err(|cause| anyhow!("line {number}: {cause}"))?;
            jobs.push((Change { set, unset: unset.unwrap_or_default() }, [(id, revision)].into()));
        }
    }
    Ok(jobs)
}

impl Args {
    fn change(&self, reader: &FieldReader) -> Result<Change> {
        let json = self.set_json.as_deref().unwrap_or("{}");
        let mut set = reader.object(json).map_err(|cause| anyhow!("--set-json: {cause}"))?;
        for (name, text) in &self.set {
            let value = reader.cell(name, text).map_err(|cause| anyhow!("--set: {cause}"))?;
            ensure!(
                set.insert(name.clone(), value).is_none(),
                "{name} is set twice; a list needs --set-json"
            );
        }
        ensure!(!set.is_empty() || !self.unset.is_empty(), "give --set, --set-json or --unset");
        Ok(Change { set, unset: self.unset.clone() })
    }

    async fn named(&self, client: &Client) -> Result<BTreeMap<String, Revision>> {
        if let Some(revision) = self.revision {
            return Ok(self.ids.iter().map(|id| (id.clone(), Revision(revision))).collect());
        }
        let held = Loader::new(client.clone(), self.patience).read(Index::Keyword, &self.ids).await;
        let held = held.context("without --revision, the filings must be read first")?.into_iter();
        held.map(|it| match it.revision.filter(|_| it.text.is_some()) {
            Some(revision) => Ok((it.id, revision)),
            None => Err(anyhow!("the keyword index shows no filing {:?}", it.id)),
        })
        .collect()
    }

    async fn matches(
        &self,
        client: &Client,
        withheld: &mut Vec<String>,
    ) -> Result<BTreeMap<String, Revision>> {
        let filter = self.filter.filter();
        ensure!(!filter.0.0.is_empty(), "an empty filter would change every filing");
        let list = async |past_revisions, in_doubt| {
            let request = ListRequest { filter: filter.clone(), past_revisions, in_doubt, cursor: None };
            let listed = list_pages(client, request).await?.into_iter().filter(|it| !it.replaced);
            anyhow::Ok(BTreeMap::from_iter(listed.map(|it| (it.id, it.revision))))
        };
        // Only a list of past revisions has the withheld filings. Any others that it adds have come since the first list.
        let mut shown = list(false, false).await?;
        let mut unshown = list(true, false).await?;
        unshown.retain(|id, _| !shown.contains_key(id));
        if !unshown.is_empty() {
            shown.extend(list(false, false).await?);
        }
        withheld.extend(unshown.into_keys().filter(|id| !shown.contains_key(id)));
        let in_doubt = list(false, true).await?;
        if let Some(id) = in_doubt.keys().next() {
            let filings = count(in_doubt.len() as u64, "filing");
            note(format_args!(
                "Warning: this leaves out {filings}, such as {id:?}, with another spelling of the filter's value."
            ));
        }
        ensure!(!shown.is_empty() || !withheld.is_empty(), "no filing matches.{}", self.filter.advice());
        let question = format!("This would change {}.", count(shown.len() as u64, "filing"));
        ensure!(shown.is_empty() || self.yes || confirm(question)?, "you said no");
        Ok(shown)
    }
}
