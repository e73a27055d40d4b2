//! `tidemark check-brief`.

use std::{
    env,
    fs::File,
    io::{self, Read},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use tidemark_client::{
    Client, ClientOptions,
    api::{
        CheckRequest, CheckedCitation, CheckedQuotation, CitationStatus, OpenedReceipt, PinStatus,
        QuotationStatus, Session, Stages, Unchecked,
    },
};
use tidemark_core::{Commits, limits::MAX_DRAFT_BYTES};
use tidemark_import::documents::{Leniency, Reader, is_document};

use super::{
    output::{Format, count, note, table},
    search::{save, stages},
};

/// Of a stretch of the draft in a table.
const EXCERPT_CHARACTERS: usize = 240;

#[derive(clap::Args)]
pub struct Args {
    /// The draft, as a Word or PDF file, plain text or Markdown, or - for standard input
    file: PathBuf,
    /// Write a receipt to this new file. `tidemark receipt FILE` shows the draft's findings at any later time
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Fail unless all that may be a case's citation, page or quotation was tested, and has no fault
    #[arg(long)]
    strict: bool,
    /// Refuse an answer that is staler than this, such as 2s
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    max_staleness: Option<Duration>,
    /// Check at exactly these commits
    #[arg(long, value_name = "K.D.T")]
    at: Option<Commits>,
    /// Use no commits older than these
    #[arg(long, value_name = "K.D.T")]
    session: Option<Commits>,
    /// How long to wait for an answer
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "60s")]
    timeout: Duration,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    client: ClientOptions,
}

fn read_draft(path: &Path, is_strict: bool) -> Result<String> {
    let mut source: Box<dyn Read> =
        if path.as_os_str() == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut bytes = Vec::new();
    source.by_ref().take(MAX_DRAFT_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    if is_document(&bytes) {
        // A filed brief often has scanned exhibits, and a draft has changes that are yet to be accepted.
        let reader = Reader {
            program: env::current_exe()?,
            leniency: Leniency { allow_gaps: true, accept_changes: true, as_draft: true },
        };
        let document = reader.read(bytes.chain(source)).map_err(anyhow::Error::msg)?;
        document.left_out.iter().for_each(|part| note(format!("Warning: the check leaves out {part}.")));
        ensure!(!(is_strict && document.has_gaps), "--strict needs every page to be read");
        bytes = document.text.into_bytes();
    } else if bytes.starts_with(b"{\\rtf") || bytes.contains(&0) {
        bail!("it is not plain text; save it as .docx, as PDF, or as text in UTF-8");
    }
    ensure!(bytes.len() <= MAX_DRAFT_BYTES, "it has over {MAX_DRAFT_BYTES} bytes; check it in parts");
    String::from_utf8(bytes).ok().context("it is not UTF-8; save it in that encoding")
}

pub async fn run(args: Args) -> Result<()> {
    let milliseconds = |time: Duration| time.as_millis().try_into().unwrap_or(u64::MAX);
    let request = CheckRequest {
        text: read_draft(&args.file, args.strict)
            .with_context(|| format!("cannot read {}", args.file.display()))?,
        receipt: args.receipt.is_some(),
        session: args.session.map(Session),
        at: args.at,
        max_staleness_ms: args.max_staleness.map(milliseconds),
        timeout_ms: Some(milliseconds(args.timeout)),
    };
    let checked = Client::new(&args.client)?.check_brief(&request).await?;
    if let Some(path) = &args.receipt {
        save(checked.receipt.as_deref().context("the gateway gave no receipt")?, path)?;
    }
    args.format.print(&checked, |it| describe(&request.text, &it.citations, &it.unchecked, &it.stages))?;
    let faults = checked.citations.iter().filter(|citation| citation.has_fault()).count();
    ensure!(!args.strict || faults == 0, "found a fault in {}", count(faults as u64, "citation"));
    let untested = count_untested(&checked.unchecked);
    ensure!(!args.strict || untested == 0, "could not check {}", count(untested, "place"));
    Ok(())
}

fn count_untested(unchecked: &[Unchecked]) -> u64 {
    unchecked.iter().filter(|it| it.may_be_of_a_case()).count() as u64
}

pub fn describe_receipt(opened: &OpenedReceipt) -> String {
    let draft = serde_json::from_str::<CheckRequest>(opened.request.get()).unwrap_or_default().text;
    let (citations, unchecked) = (opened.citations.as_deref(), opened.unchecked.as_deref());
    let withheld = match opened.withheld.len() {
        0 => "No finding is withheld.".into(),
        some => format!("Withheld, as their cases are or may be sealed: {}.", count(some as u64, "finding")),
    };
    let findings =
        describe(&draft, citations.unwrap_or_default(), unchecked.unwrap_or_default(), &opened.stages);
    format!("{findings}\n\n{withheld}")
}

/// A draft, by code points.
struct Draft {
    characters: Vec<char>,
    line_ends: Vec<usize>,
}

fn on_one_line(text: &str) -> String {
    let line = Vec::from_iter(text.split_whitespace()).join(" ");
    line.char_indices().nth(EXCERPT_CHARACTERS).map_or(line.clone(), |(end, _)| format!("{}…", &line[..end]))
}

impl Draft {
    fn new(text: &str) -> Self {
        let characters = Vec::from_iter(text.chars());
        Self { line_ends: (0..characters.len()).filter(|&at| characters[at] == '\n').collect(), characters }
    }

    fn line(&self, start: u32) -> String {
        (self.line_ends.partition_point(|&end| end < start as usize) + 1).to_string()
    }

    fn excerpt(&self, start: u32, end: u32) -> String {
        on_one_line(&String::from_iter(self.characters.get(start as usize..end as usize).unwrap_or_default()))
    }

    /// `unchecked` is in order.
    fn citation_rows(&self, citation: &CheckedCitation, unchecked: &[Unchecked]) -> Vec<[String; 3]> {
        let later = &unchecked[unchecked.partition_point(|it| it.start < citation.start)..];
        let verdict = match citation.status {
            CitationStatus::NotFound => "NOT FOUND",
            CitationStatus::Other => "NOT PASSED",
            CitationStatus::NameDiffers if citation.name_in_doubt => "NAME IN DOUBT",
            CitationStatus::NameDiffers => "NAME DIFFERS",
            CitationStatus::Found if citation.pin == Some(PinStatus::Wrong) => "NO SUCH PAGE",
            CitationStatus::Found if citation.other_year.is_some() => "WRONG YEAR",
            CitationStatus::Found if later.first().is_some_and(|it| it.start < citation.end) => {
                "PARTLY CHECKED"
            }
            CitationStatus::Found => "found",
        };
        let mut what = self.excerpt(citation.start, citation.end);
        if let Some(id) = &citation.id {
            let title = on_one_line(citation.title.as_deref().unwrap_or("a filing with no title"));
            let year = String::from_iter(citation.other_year.map(|year| format!(" ({year})")));
            what += &format!(" → {title}{year} [{id}]");
        }
        let own = [self.line(citation.start), verdict.into(), what];
        [own].into_iter().chain(citation.quotations().flat_map(|it| self.quotation_rows(it))).collect()
    }

    fn quotation_rows(&self, quotation: &CheckedQuotation) -> Vec<[String; 3]> {
        let mut verdict = match (quotation.status, &quotation.page, quotation.pin) {
            (QuotationStatus::NotFound, ..) => "WORDS NOT FOUND".into(),
            (QuotationStatus::Other, ..) | (.., Some(PinStatus::Other)) => "NOT PASSED".into(),
            (_, Some(page), Some(PinStatus::Wrong)) => format!("WRONG PAGE: at {page}"),
            (_, Some(page), _) => format!("quoted at {page}"),
            (_, None, _) => "quoted, page unknown".into(),
        };
        if quotation.status == QuotationStatus::Found {
            verdict += &quotation.part.map_or(", part unknown".into(), |part| format!(", {part}"));
        }
        let words = format!("  \"{}\"", self.excerpt(quotation.start, quotation.end));
        let nearest = quotation.source.iter().filter(|_| quotation.status == QuotationStatus::NotFound);
        let nearest = nearest
            .map(|it| [String::new(), "the case has".into(), format!("  \"{}\"", on_one_line(&it.text))]);
        [[self.line(quotation.start), verdict, words]].into_iter().chain(nearest).collect()
    }
}

fn describe(
    draft: &str,
    citations: &[CheckedCitation],
    unchecked: &[Unchecked],
    all_stages: &Stages,
) -> String {
    let draft = Draft::new(draft);
    let rest = unchecked.iter().map(|it| {
        [
            draft.line(it.start),
            if it.may_be_of_a_case() { "NOT CHECKED" } else { "not checked" }.into(),
            format!("{it}: {}", draft.excerpt(it.start, it.end)),
        ]
    });
    let rows = Vec::from_iter(citations.iter().flat_map(|it| draft.citation_rows(it, unchecked)).chain(rest));
    let findings =
        if rows.is_empty() { String::new() } else { table(["line", "finding", "draft"], rows) + "\n\n" };
    let lacking = all_stages.iter().filter_map(|(index, stage)| {
        let filings = count(stage.left_out.filter(|&some| some > 0)?.into(), "cited filing");
        Some(format!("\nWarning: the {index} index has not received {filings}."))
    });
    format!(
        "{findings}{}, {} with a fault, and {} not checked. A case that is found may still be bad law.{}\n\n{}",
        count(citations.len() as u64, "case citation"),
        citations.iter().filter(|citation| citation.has_fault()).count(),
        count(count_untested(unchecked), "place"),
        String::from_iter(lacking),
        stages(all_stages),
    )
}
