//! `tidemark import`.

use std::{
    collections::BTreeMap,
    io::{self, BufWriter, Write},
    panic, process,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use tidemark_client::{
    Client, ClientOptions, Method, Request,
    api::{MadeBy, MissingResponse, Status, Tokens, Vector, Withheld},
};
use tidemark_core::{Index, PerIndex};
use tidemark_import::{Encode, Import, Input, Outcome, Survey, file_being_decoded};

use super::output::{Format, count, note, table, unless_reader_has_gone};
use crate::models::{self, ModelFolders};

pub const NO_VECTORS_ADVICE: &str = "\
A filing is searchable only once all three indexes hold it. Unless other writers are sending its vectors:
  - to have them made from the text, import into a cluster from `tidemark up --dir NEW --models default`;
  - or, for keyword search alone and no download, import again with --blank-vectors.";

const RESUMED_ADVICE: &str = "this run finished an earlier import, and so replaced nothing that was written after that \
                              began. To replace that too, run the command once more.";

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
struct Report {
    filings: u64,
    #[serde(flatten)]
    outcome: Outcome,
    seconds: f64,
    /// For each index that got less than all the filings: how many it lacks now, counting to 1,000.
    missing: PerIndex<u64>,
    warnings: Vec<String>,
}

pub async fn run(args: Args) -> Result<()> {
    report_panics_over_damaged_files();
    if args.dry_run {
        return unless_reader_has_gone(print_filings(&args.input));
    }
    let (started, client) = (Instant::now(), Client::new(&args.client)?);
    let status = client.status().await?;
    let declared =
        MadeBy { dense: args.vectors.dense_model.clone(), token: args.vectors.token_model.clone() };
    let checking = progress_bar("{spinner} Checking the input: {human_pos} filings", 0);
    let survey = args.input.survey(Some((&status, &declared)), || checking.inc(1))?;
    drop(checking);

    let encode = args.vectors.encoder(&status, &survey).await?;
    let fed = |index| {
        survey.content[index] == survey.filings
            || (encode.is_some() && survey.content.keyword == survey.filings)
    };
    let short: Vec<_> = Index::ALL.into_iter().filter(|&index| !fed(index)).collect();
    let progress = progress_bar("{wide_bar} {percent}% {msg}, {eta} left", survey.bytes);
    progress.set_message(format!("0 of {} filings", survey.filings));
    if encode.is_none() && survey.encodable > 0 {
        let note = "The cluster has no models, so text without vectors goes to the keyword index alone.";
        progress.suspend(|| crate::client::output::note(note));
    }
    let import = Import {
        client: client.clone(),
        status: status.clone(),
        input: args.input,
        survey: survey.clone(),
        encode,
        // The survey has checked what the user declared against these.
        made_by: (status.models)
            .map(|it| MadeBy { dense: Some(it.dense.fingerprint), token: Some(it.token.fingerprint) }),
        bookmarks: models::cache("imports"),
        history: models::cache("import-history"),
        patience: args.patience,
        progress,
    };
    let outcome = import.run().await?;

    let (seconds, missing) = (started.elapsed().as_secs_f64(), PerIndex::default());
    let mut report =
        Report { filings: survey.filings, outcome, seconds, missing, warnings: survey.warnings.clone() };
    report.warn_of_losses(&survey);
    report.warn_of_gaps(&client, &short, survey.encodable > 0).await;
    args.output.print(&report, Report::describe)?;
    let checks = [check_none_lost(&report.outcome), check_none_withheld(&report.outcome.withheld)];
    let failures = Vec::from_iter(checks.into_iter().filter_map(|check| Some(check.err()?.to_string())));
    ensure!(failures.is_empty(), "{}", failures.join("\n"));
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
    async fn encoder(self, status: &Status, survey: &Survey) -> Result<Option<Encode>> {
        ensure!(
            !(self.blank_vectors && status.models.is_some()),
            "this cluster has models, and would rank filings with blank vectors last; leave --blank-vectors out"
        );
        rayon::ThreadPoolBuilder::new().num_threads(self.threads.map_or(0, usize::from)).build_global()?;
        let blank = (
            Vector(vec![0.0; status.dense_dims]),
            Tokens::new(vec![0.0; status.token_dims], status.token_dims),
        );
        Ok(match &status.models {
            _ if survey.encodable == 0 => None,
            Some(models) => Some(self.folders.open(models.clone()).await?.filings),
            None if self.blank_vectors => Some(Arc::new(move |_| Ok(blank.clone()))),
            None => None,
        })
    }
}

impl Report {
    fn warn_of_losses(&mut self, survey: &Survey) {
        for (number, noun, what) in [
            (survey.other_files, "file", "skipped: in a folder, only .txt and .md files are read"),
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
                self.warnings.push(format!("not searchable yet: the {index} index lacks {over}{filings}."));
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
