//! `tidemark import`.

use std::{
    collections::BTreeMap,
    env,
    io::{self, BufWriter, Write},
    mem, panic, process,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use tidemark_client::{
    Client, ClientOptions, Loader, Method, Request,
    api::{MadeBy, MissingResponse, Status, Tokens, Vector, Withheld},
};
use tidemark_core::{Commit, Index, PerIndex};
use tidemark_import::{
    BadInput, Encode, Import, Input, Outcome, Parts, StreamStamps, Survey, documents::Documents,
    file_being_decoded,
};
use tokio::task::block_in_place;

use super::output::{Format, count, note, table, unless_reader_has_gone};
use crate::{
    cluster::interrupted,
    models::{self, ModelFolders},
};

pub const NO_VECTORS_ADVICE: &str = "\
A filing is searchable only once all three indexes hold it. Unless other writers are sending its vectors:
  - to have them made from the text, import into a cluster from `tidemark up --dir NEW --models default`;
  - or, for keyword search alone and no download, import again with --blank-vectors.";

const RESUMED_ADVICE: &str = "this run finished an earlier import, and so replaced nothing that was written after that \
                              began. To replace that too, run the command once more.";

const NOT_SEARCHABLE: &str = "not searchable yet";
/// A stream may run for months.
const MOST_EARLIER_WARNINGS: usize = 100;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    input: Input,
    /// Check the files and print their filings as JSON Lines. It needs no cluster
    #[arg(long)]
    dry_run: bool,
    /// How long to keep retrying a batch that the cluster does not take
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "2min")]
    patience: Duration,
    #[command(flatten)]
    output: Format,
    #[command(flatten)]
    vectors: VectorArgs,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Vectors")]
struct VectorArgs {
    /// On a cluster with no models, give zeros to filings that have no vectors yet, so that keyword search finds them
    #[arg(long)]
    blank_vectors: bool,
    /// Make no vectors from the texts, since `tidemark encode --follow` or another writer does
    #[arg(long, conflicts_with = "blank_vectors")]
    no_vectors: bool,
    /// The model that made the files' `vector`, for a cluster that records its models
    #[arg(long, value_name = "NAME")]
    dense_model: Option<String>,
    /// The model that made the files' `tokens`
    #[arg(long, value_name = "NAME")]
    token_model: Option<String>,
    /// How many threads encode text [default: one for each core]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    #[command(flatten)]
    folders: ModelFolders,
}

#[derive(Serialize)]
struct Failed {
    file: String,
    cause: String,
}

#[derive(Default, Serialize)]
struct Report {
    filings: u64,
    #[serde(flatten)]
    outcome: Outcome,
    seconds: f64,
    /// For each index that got less than all the filings: how many it lacks now, counting to 1,000.
    missing: PerIndex<u64>,
    warnings: Vec<String>,
    /// The PDF and Word files that were not imported.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    failed: Vec<Failed>,
}

pub async fn run(mut args: Args) -> Result<()> {
    report_panics_over_damaged_files();
    rayon::ThreadPoolBuilder::new()
        .num_threads(args.vectors.threads.map_or(0, usize::from))
        .build_global()?;
    let is_stream = args.input.files.iter().any(|file| file == "-");
    if is_stream {
        ensure!(args.input.files.len() == 1, "standard input can't be imported together with files");
        ensure!(
            args.input.format.is_none_or(|it| it == tidemark_import::Format::Jsonl),
            "standard input must be JSON Lines"
        );
    }
    // A redaction never replaces other content of its own revision.
    let stream = (is_stream && !args.input.redact).then(Arc::default);
    let mut run =
        Run { started: Instant::now(), target: None, stream, encode: None, report: Report::default() };
    if !args.dry_run {
        run.target = Some(Target::reach(&args).await?);
    }
    if is_stream {
        run.stream(&args).await?;
    } else {
        let reading = progress_bar("{spinner} Reading PDF and Word files: {human_pos}", 0);
        let documents = Documents::read(&args.input, env::current_exe()?, || reading.inc(1));
        args.input.documents =
            Arc::new(documents.context("the files' texts can't be kept in the temporary folder")?);
        drop(reading);
        run.import(&args, args.input.clone()).await?;
    }
    let failed = &args.input.documents.failed;
    let mut report = run.report;
    report.failed =
        failed.iter().map(|bad| Failed { file: bad.place.to_string(), cause: bad.cause.clone() }).collect();
    if !args.dry_run {
        args.output.print(&report, Report::describe)?;
    }
    let checks = [
        check_none_failed(failed),
        check_none_lost(&report.outcome),
        check_none_withheld(&report.outcome.withheld),
    ];
    let failures = Vec::from_iter(checks.into_iter().filter_map(|check| Some(check.err()?.to_string())));
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
    Ok(())
}

/// The cluster that is imported into.
struct Target {
    client: Client,
    status: Status,
    /// What was saved by these commits came before the input, and may be replaced. A later correction must stay.
    began_after: PerIndex<Commit>,
}

impl Target {
    /// No input may be read before this returns, or it could undo a correction that is made in between.
    async fn reach(args: &Args) -> Result<Self> {
        let client = Client::new(&args.client)?;
        let start = client.start(Index::Keyword);
        // A wrong address fails at once.
        let mut status = client.status().await?;
        // Only a leader knows an index's newest commit.
        if status.indexes.values().any(|index| index.log.is_none()) {
            status = Loader::new(client.clone(), args.patience).status().await?;
        }
        let set_back = |index| client.set_back_if_late(index, start, status.indexes[index].saved_commit);
        let (keyword, dense, token) =
            tokio::join!(set_back(Index::Keyword), set_back(Index::Dense), set_back(Index::Token));
        Ok(Self { client, began_after: PerIndex { keyword, dense, token }, status })
    }
}

fn saved_so_far(lines: u64) -> String {
    format!("the input is saved through line {lines}, apart from any lines that are named above")
}

/// What the parts of a stream share.
struct Run {
    started: Instant,
    /// A dry run has none.
    target: Option<Target>,
    stream: Option<Arc<StreamStamps>>,
    encode: Option<Encode>,
    report: Report,
}

impl Run {
    async fn stream(&mut self, args: &Args) -> Result<()> {
        let saved_lines = Arc::new(AtomicU64::new(0));
        if !args.dry_run {
            let (signalled, saved_lines) = (interrupted()?, saved_lines.clone());
            tokio::spawn(async move {
                signalled.await;
                note(match saved_lines.load(Relaxed) {
                    0 => "tidemark: interrupted before any line was known to be saved".into(),
                    lines => {
                        format!("tidemark: interrupted; {}. Later lines may be too", saved_so_far(lines))
                    }
                });
                process::exit(130);
            });
        }
        let (mut parts, mut is_empty) = (Parts::of(io::stdin()), true);
        let import_parts = async {
            while let Some(part) =
                block_in_place(|| parts.next_part()).context("standard input can't be read or kept")?
            {
                let last_line = part.last_line;
                let input =
                    Input { files: vec!["standard input".into()], piped: Some(part), ..args.input.clone() };
                self.import(args, input).await?;
                saved_lines.store(last_line, Relaxed);
                is_empty = false;
            }
            anyhow::Ok(())
        };
        import_parts.await.map_err(|error| match saved_lines.load(Relaxed) {
            lines @ 1.. if !args.dry_run => {
                error.context(format!("{}. Of the next part", saved_so_far(lines)))
            }
            _ => error,
        })?;
        ensure!(!is_empty, tidemark_import::Error::Empty);
        Ok(())
    }

    async fn import(&mut self, args: &Args, input: Input) -> Result<()> {
        let Some(Target { client, status, began_after }) = &mut self.target else {
            return unless_reader_has_gone(print_filings(&input));
        };
        if input.piped.is_some() {
            *status = Loader::new(client.clone(), args.patience).status().await?;
        }
        let declared =
            MadeBy { dense: args.vectors.dense_model.clone(), token: args.vectors.token_model.clone() };
        let checking = progress_bar("{spinner} Checking the input: {human_pos} filings", 0);
        let survey = input.survey(Some((status, &declared)), || checking.inc(1))?;
        drop(checking);

        if self.encode.is_none() {
            self.encode = args.vectors.encoder(status, &survey).await?;
        }
        let encode = self.encode.clone().filter(|_| survey.encodable > 0);
        let fed = |index| {
            survey.content[index] == survey.filings
                || (encode.is_some() && survey.content.keyword == survey.filings)
        };
        let short: Vec<_> = Index::ALL.into_iter().filter(|&index| !fed(index)).collect();
        let progress = progress_bar("{wide_bar} {percent}% {msg}, {eta} left", survey.bytes);
        progress.set_message(format!("0 of {} filings", survey.filings));
        if status.models.is_none() && encode.is_none() && survey.encodable > 0 && self.report.filings == 0 {
            let note = "The cluster has no models, so text without vectors goes to the keyword index alone.";
            progress.suspend(|| crate::client::output::note(note));
        }
        let import = Import {
            client: client.clone(),
            status: status.clone(),
            began_after: *began_after,
            stream: self.stream.clone(),
            input,
            survey: survey.clone(),
            encode,
            // The survey has checked what the user declared against these.
            made_by: (status.models.clone())
                .map(|it| MadeBy { dense: Some(it.dense.fingerprint), token: Some(it.token.fingerprint) }),
            bookmarks: models::cache("imports"),
            history: models::cache("import-history"),
            patience: args.patience,
            progress,
            tell: note,
        };
        let outcome = import.run().await?;

        let (seconds, warnings) = (self.started.elapsed().as_secs_f64(), survey.warnings.clone());
        let mut report = Report { filings: survey.filings, outcome, seconds, warnings, ..Report::default() };
        report.warn_of_losses(&survey);
        report.warn_of_gaps(client, &short, survey.encodable > 0 && !args.vectors.no_vectors).await;
        report.add_earlier(mem::take(&mut self.report));
        self.report = report;
        Ok(())
    }
}

fn check_none_failed(failed: &[BadInput]) -> Result<()> {
    let list = String::from_iter(failed.iter().map(|bad| format!("\n  {bad}")));
    ensure!(
        failed.is_empty(),
        "all else is done, but {} could not be read:{list}",
        count(failed.len() as u64, "file")
    );
    Ok(())
}

fn check_none_lost(Outcome { lost, .. }: &Outcome) -> Result<()> {
    ensure!(
        lost.is_empty(),
        "{} lost to a put of the same revision that came after the import began. The rest is saved. To replace such a \
         put, run the command once more:{}",
        count(lost.len() as u64, "filing"),
        String::from_iter(lost.iter().take(10).map(|id| format!("\n  {id:?}")))
    );
    Ok(())
}

pub fn check_none_withheld(withheld: &[Withheld]) -> Result<()> {
    let causes = BTreeMap::from_iter(withheld.iter().map(|put| (&put.id, put.cause)));
    ensure!(
        causes.is_empty(),
        "everything is saved, but {} will be withheld until an admin decides. See `tidemark seals withheld`:{}",
        count(causes.len() as u64, "filing"),
        String::from_iter(causes.iter().take(10).map(|(id, cause)| format!("\n  {id:?}: {cause}")))
    );
    Ok(())
}

fn report_panics_over_damaged_files() {
    let usual = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        let Some(file) = file_being_decoded() else { return usual(panic) };
        let cause = panic.payload_as_str().unwrap_or("it can't be decoded");
        note(format_args!("tidemark: {}", file.bad(format_args!("the file is damaged: {cause}"))));
        process::exit(1);
    }));
}

fn print_filings(input: &Input) -> Result<()> {
    input.survey(None, || {})?.warnings.iter().for_each(|warning| note(format_args!("Warning: {warning}")));
    let mut out = BufWriter::new(io::stdout().lock());
    for filing in input.filings() {
        writeln!(out, "{}", serde_json::to_string(&filing?)?)?;
    }
    Ok(out.flush()?)
}

/// It is drawn only on a terminal.
pub fn progress_bar(template: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates are well formed");
    let bar = ProgressBar::new(length).with_style(style).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(200));
    bar
}

impl VectorArgs {
    async fn encoder(&self, status: &Status, survey: &Survey) -> Result<Option<Encode>> {
        ensure!(
            !(self.blank_vectors && status.models.is_some()),
            "this cluster has models, and would rank filings with blank vectors last; leave --blank-vectors out"
        );
        let blank = (
            Vector(vec![0.0; status.dense_dims]),
            Tokens::new(vec![0.0; status.token_dims], status.token_dims),
        );
        Ok(match &status.models {
            _ if survey.encodable == 0 || self.no_vectors => None,
            Some(models) => Some(self.folders.clone().open(models.clone()).await?.filings),
            None if self.blank_vectors => Some(Arc::new(move |_| Ok(blank.clone()))),
            None => None,
        })
    }
}

impl Report {
    /// What the indexes lacked after a stream's earlier parts may have come since.
    fn add_earlier(&mut self, earlier: Self) {
        let (own, outcome) = (&mut self.outcome, earlier.outcome);
        self.filings += earlier.filings;
        own.resumed_after += outcome.resumed_after;
        for index in Index::ALL {
            own.written[index] += outcome.written[index];
            own.superseded[index] += outcome.superseded[index];
        }
        own.lost.extend(outcome.lost);
        own.withheld.extend(outcome.withheld);
        own.session = own.session.merge(outcome.session);
        let lasting = earlier.warnings.into_iter().filter(|warning| !warning.starts_with(NOT_SEARCHABLE));
        self.warnings.splice(..0, lasting.take(MOST_EARLIER_WARNINGS));
    }

    fn warn_of_losses(&mut self, survey: &Survey) {
        for (number, noun, what) in [
            (
                survey.other_files,
                "file",
                "skipped: in a folder, only .txt and .md files are read, and the .pdf and .docx files that have no .txt beside them",
            ),
            (survey.empty, "filing", "had no text"),
            (
                survey.replaced.texts(),
                "filing",
                "replaced by a later one in the input with the same id and revision, or by a higher revision",
            ),
            (
                self.outcome.strangers,
                "filing",
                "in the cluster replaced by a file of the same name and a higher revision",
            ),
            (
                self.outcome.not_taken,
                "filing",
                "not taken: that revision is sealed, or the cluster holds a higher one or a later correction",
            ),
        ] {
            self.warnings.extend((number > 0).then(|| format!("{} {what}.", count(number, noun))));
        }
        if self.outcome.not_taken > 0 && self.outcome.has_earlier_stamps {
            self.warnings.push(RESUMED_ADVICE.into());
        }
    }

    /// Asks the cluster, since other writers or an earlier import may have sent what this input lacks.
    async fn warn_of_gaps(&mut self, client: &Client, short: &[Index], has_bare_text: bool) {
        for &index in short {
            // Without the session, another gateway than the one that took the writes may not see them yet.
            let path = format!("/v1/indexes/{index}/missing?session={}", self.outcome.session);
            let (number, has_more) =
                match client.call::<MissingResponse>(&Request::new(Method::GET, path)).await {
                    Ok(page) => (page.documents.len() as u64, page.cursor.is_some()),
                    Err(_) => (self.filings - self.outcome.written[index], false),
                };
            self.missing[index] = number;
            if number > 0 {
                let (over, filings) = (if has_more { "over " } else { "" }, count(number, "filing"));
                self.warnings.push(format!("{NOT_SEARCHABLE}: the {index} index lacks {over}{filings}."));
            }
        }
        if let Some(last) =
            self.warnings.last_mut().filter(|_| has_bare_text && self.missing.dense + self.missing.token > 0)
        {
            *last += &format!("\n{NO_VECTORS_ADVICE}");
        }
    }

    fn describe(&self) -> String {
        let rows =
            self.outcome.written.iter().map(|(index, written)| [index.to_string(), written.to_string()]);
        let resumed = match self.outcome.resumed_after {
            0 => String::new(),
            earlier => format!(", resuming after {earlier}"),
        };
        let mut lines = vec![
            format!("Imported {} in {:.1} s{resumed}.\n", count(self.filings, "filing"), self.seconds),
            table(["index", "written"], rows),
        ];
        lines.extend(self.warnings.iter().map(|warning| format!("Warning: {warning}")));
        lines.join("\n")
    }
}
