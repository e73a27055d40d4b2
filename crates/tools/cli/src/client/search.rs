//! `tidemark search`.

use std::{
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use serde_json::Value;
use tidemark_client::{
    Client, ClientOptions,
    api::{
        CollapseBy, Direction, Hit, Passage, Ranking, Reason, SearchRequest, SearchResponse, Session, Stages,
        Syntax,
    },
};
use tidemark_core::{Commits, Filter, Index, limits::MAX_CANDIDATES};

use super::{
    filter::{FilterArgs, SearchFilterArgs},
    follow::FollowArgs,
    output::{Format, count, or_dash, table},
};

/// Of a field in a table. `--json` has them whole.
const FIELD_CHARACTERS: usize = 100;

#[derive(clap::Args)]
pub struct Args {
    /// A question, or terms and connectors: '"probable cause" /s warrant!'. Leave it out to list what a filter matches
    #[arg(required_unless_present_any = ["cites", "like", "conditions", "filter", "except", "has", "lacks", "total", "facets", "sort", "since", "follow", "bookmark"])]
    text: Vec<String>,
    /// Only the filings that cite the one with this id, each with its citing sentence
    #[arg(long, value_name = "ID")]
    cites: Option<String>,
    /// In place of a text: the filings that are like the one with this id
    #[arg(long, value_name = "ID", conflicts_with = "text")]
    like: Option<String>,
    #[command(flatten)]
    filter: FilterArgs,
    #[command(flatten)]
    search_filter: Box<SearchFilterArgs>,
    /// How many hits to show [default: 10]
    #[arg(long, short = 'n')]
    limit: Option<u64>,
    /// How many filings each gathering stage puts forward [default: 100]
    #[arg(long)]
    candidates: Option<u64>,
    /// Count every filing that matches the text and the filter
    #[arg(long)]
    total: bool,
    /// Count those filings by their values of this field. May be repeated
    #[arg(long = "facet", value_name = "FIELD")]
    facets: Vec<String>,
    /// List all those filings in the order of this field, such as filed or filed:desc
    #[arg(long, value_name = "FIELD[:asc|:desc]", value_parser = order)]
    sort: Option<(String, Direction)>,
    /// List only the matches that became eligible, or were changed, after these commits
    #[arg(long, value_name = "K.D.T")]
    since: Option<Commits>,
    #[command(flatten)]
    follow: FollowArgs,
    /// Take the text as words alone, with no operators or quotes
    #[arg(long)]
    plain: bool,
    /// `legal` puts the case that the text cites or names first. `stages` orders by the token score, or else by BM25
    #[arg(long, value_name = "legal|stages", value_parser = ranking, default_value = "legal")]
    ranking: Ranking,
    /// Let each word find its plural or singular too. Write #word for one that must be exact
    #[arg(long)]
    plurals: bool,
    /// Show only the first hit for each value of this field, such as docket. Repeat it with a field that tells equal values
    /// apart, such as court
    #[arg(long, value_name = "FIELD")]
    collapse: Vec<String>,
    /// Show up to this many passages of each hit, with their pages; 1 to 10
    #[arg(long, value_name = "COUNT")]
    passages: Option<u64>,
    /// Quote no snippets, which take nearly all the time of a long list
    #[arg(long)]
    no_snippets: bool,
    /// Use no vectors, although the cluster has models
    #[arg(long)]
    keyword_only: bool,
    /// Leave out filings whose revision differs between the indexes
    #[arg(long)]
    same_revision: bool,
    /// Refuse an answer that is staler than this, such as 2s
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    max_staleness: Option<Duration>,
    /// Leave this many of each stage's oldest missing filings out of its staleness, up to 100
    #[arg(long, value_name = "COUNT")]
    tolerate_missing: Option<u64>,
    /// Repeat a search at exactly these commits
    #[arg(long, value_name = "K.D.T")]
    at: Option<Commits>,
    /// Use no commits older than these
    #[arg(long, value_name = "K.D.T")]
    session: Option<Commits>,
    /// Show the next page of the same search
    #[arg(long)]
    cursor: Option<String>,
    /// Write a receipt to this new file. `tidemark receipt FILE` shows the same answer at any later time
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// How long to wait for an answer
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "10s")]
    timeout: Duration,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(args: Args) -> Result<()> {
    let milliseconds = |time: Duration| time.as_millis().try_into().unwrap_or(u64::MAX);
    let request = SearchRequest {
        text: (!args.text.is_empty()).then(|| args.text.join(" ")),
        filter: Some(args.search_filter.added_to(args.filter.filter())),
        cites: args.cites,
        like: args.like,
        limit: args.limit,
        candidates: args.candidates,
        syntax: args.plain.then_some(Syntax::Plain),
        ranking: Some(args.ranking),
        keyword_only: args.keyword_only,
        same_revision: args.same_revision,
        max_staleness_ms: args.max_staleness.map(milliseconds),
        tolerate_missing: args.tolerate_missing,
        at: args.at,
        session: args.session.map(Session),
        cursor: args.cursor,
        timeout_ms: Some(milliseconds(args.timeout)),
        plurals: args.plurals,
        collapse: (!args.collapse.is_empty()).then_some(CollapseBy::Fields(args.collapse)),
        passages: args.passages,
        snippets: !args.no_snippets,
        receipt: args.receipt.is_some(),
        total: args.total,
        facets: Some(args.facets).filter(|fields| !fields.is_empty()),
        sort: args.sort.map(|sort| [sort].into()),
        since: args.since.map(Session),
        ..SearchRequest::default()
    };
    let client = Client::new(&args.client)?;
    if args.follow.is_wanted() {
        return args.follow.run(&client, request, args.format.json).await;
    }
    let response = client.search(&request).await?;
    if let Some(path) = &args.receipt {
        save(response.receipt.as_deref().context("the gateway gave no receipt")?, path)?;
    }
    args.format.print(&response, |response| {
        let hits = match &response.hits[..] {
            [] if args.since.is_some() && left_out(response).is_empty() => "Nothing is new.".into(),
            [] if args.since.is_some() => "Nothing new can be listed yet.".into(),
            [] => format!("No hits.{}", args.filter.advice()),
            hits => hit_table(hits),
        };
        let more = match (&response.cursor, args.since) {
            (Some(cursor), _) => format!("\nNext page: --cursor {cursor}"),
            (None, Some(_)) => format!("\nNext time: --since {}", response.session),
            (None, None) => String::new(),
        };
        let understood =
            String::from_iter(response.understood.iter().map(|query| format!("Understood as: {query}\n\n")));
        let warnings =
            String::from_iter(response.warnings.iter().map(|it| format!("Warning: {}\n\n", it.message)));
        format!(
            "{hits}\n\n{warnings}{understood}{}{}\n\n{}{}Repeat this search: --at {}{more}",
            counts(response),
            stages(&response.stages),
            left_out(response),
            cut(response),
            response.at(),
        )
    })
}

fn ranking(name: &str) -> Result<Ranking> {
    serde_json::from_value(name.into()).ok().context("it is `legal` or `stages`")
}

fn describe(reason: Reason) -> &'static str {
    match reason {
        Reason::CitedCase => "the cited case",
        Reason::NamedCase => "the named case",
        Reason::SimilarName => "a similar name",
        Reason::NameDiffers => "has the citation, under another name",
        Reason::HasCitation => "has the citation",
        Reason::HasParallelCitation => "has a parallel citation",
        Reason::Other => "another reason",
    }
}

/// A direction that went unread would be taken for part of the field's name, and the hits would be in no order.
fn order(sort: &str) -> Result<(String, Direction)> {
    let Some((field, direction)) = sort.rsplit_once([':', ' ']) else {
        return Ok((sort.into(), Direction::Asc));
    };
    match direction.to_lowercase().as_str() {
        "asc" | "ascending" => Ok((field.trim_end_matches(':').into(), Direction::Asc)),
        "desc" | "descending" => Ok((field.trim_end_matches(':').into(), Direction::Desc)),
        _ if !sort.contains(':') => Ok((sort.into(), Direction::Asc)),
        _ => {
            anyhow::bail!("the direction is :asc or :desc; if the whole is the field's name, add one of them")
        }
    }
}

/// The total and the facets, if the search asked for them.
fn counts(response: &SearchResponse) -> String {
    let total = response.total.map(|total| format!("Total: {}.\n\n", count(total, "filing")));
    let facets = response.facets.iter().flatten().map(|(field, values)| {
        let mut values = Vec::from_iter(values);
        values.sort_by(|a, b| b.1.cmp(a.1));
        let rows = values.iter().map(|(value, filings)| [value.to_string(), filings.to_string()]);
        let is_cut = response.facets_cut.iter().flatten().any(|cut| cut == field);
        let note = if is_cut { "\nThese are the commonest values, and there are more." } else { "" };
        format!("{}{note}\n\n", table([field.as_str(), "filings"], rows))
    });
    total.into_iter().chain(facets).collect()
}

/// Never replaces a file, since an earlier receipt cannot be made again.
pub fn save(receipt: &str, path: &Path) -> Result<()> {
    let saved = File::create_new(path).and_then(|mut file| {
        writeln!(file, "{receipt}")?;
        file.sync_all()
    });
    saved.with_context(|| format!("cannot write the receipt to {}", path.display()))
}

/// On the last page of a list that may not have every match, says so.
fn cut(response: &SearchResponse) -> String {
    let Some(candidates) = response.cut_at.filter(|_| response.cursor.is_none()) else {
        return String::new();
    };
    let remedy = match (candidates as usize) < MAX_CANDIDATES {
        true => format!("Raise --candidates, up to {MAX_CANDIDATES}, or narrow the search"),
        false => "Narrow the search".into(),
    };
    format!("The list was cut at {candidates} candidates, and more filings may match. {remedy}.\n")
}

pub fn hit_table(hits: &[Hit]) -> String {
    table(["id", "revision", "score", "filing"], hits.iter().flat_map(hit_rows))
}

pub fn hit_rows(hit: &Hit) -> Vec<[String; 4]> {
    let mut fields = Filter::read_fields(hit.fields.json());
    let shown = |value: &Value| {
        let text = value.as_str().map_or_else(|| value.to_string(), String::from);
        text.char_indices()
            .nth(FIELD_CHARACTERS)
            .map_or(text.clone(), |(end, _)| format!("{}…", &text[..end]))
    };
    let title = fields.remove("title").map(|title| shown(&title));
    let others = fields.iter().map(|(name, value)| format!("{name}: {}", shown(value)));
    let reason = hit.reason.map(|reason| format!("[{}]", describe(reason)));
    let description = title.into_iter().chain(reason).chain(others).collect::<Vec<_>>().join(" | ");
    let revision = match hit.revisions.values().all(|&revision| revision == hit.revisions.keyword) {
        true => hit.revisions.keyword.to_string(),
        false => hit.revisions.values().map(ToString::to_string).collect::<Vec<_>>().join("/"),
    };
    let quoted = quotations(hit).into_iter().map(|text| [String::new(), String::new(), String::new(), text]);
    [[hit.id.clone(), revision, format!("{:.3}", hit.score), description]].into_iter().chain(quoted).collect()
}

/// The hit's passages, or else its snippet, each on one line.
fn quotations(hit: &Hit) -> Vec<String> {
    let line = |text: &str| text.split_whitespace().collect::<Vec<_>>().join(" ");
    let Some(passages) = &hit.passages else {
        return hit.snippet.iter().map(|snippet| line(&snippet.text)).collect();
    };
    passages.iter().map(|passage| format!("[{}] {}", source(passage), line(&passage.text))).collect()
}

/// Such as `dissent, 128 S. Ct. 2783, at 2827`.
fn source(passage: &Passage) -> String {
    let part = passage.part.flatten().map(|part| part.to_string());
    let pages = match (&passage.page, &passage.last_page) {
        (Some(page), Some(last)) => format!("at {page}-{last}"),
        (Some(page), None) => format!("at {page}"),
        (None, _) => "no page".into(),
    };
    Vec::from_iter([part, passage.reporter.clone().flatten(), Some(pages)].into_iter().flatten()).join(", ")
}

pub fn stages(stages: &Stages) -> String {
    let rows = stages.iter().map(|(index, stage)| {
        let age = match stage.staleness_ms {
            ms @ ..10_000 => format!("{ms} ms"),
            ms => humantime::format_duration(Duration::from_secs(ms.div_ceil(1000))).to_string(),
        };
        let left_out = or_dash(stage.left_out.filter(|&count| count > 0));
        [index.to_string(), stage.commit.to_string(), stage.commit_time.to_string(), age, left_out]
    });
    table(["stage", "commit", "commit time", "staleness", "left out"], rows)
}

fn left_out(response: &SearchResponse) -> String {
    let lacking = || response.stages.iter().filter(|(_, stage)| stage.left_out > Some(0));
    let mut warnings: String = lacking()
        .map(|(index, stage)| {
            let filings = count(stage.left_out.unwrap_or(0).into(), "filing");
            format!("Warning: left out at least {filings} that the {index} index has not received.\n")
        })
        .collect();
    if response.hits.is_empty() && lacking().any(|(index, _)| index != Index::Keyword) {
        warnings += &format!("{}\n", super::import::NO_VECTORS_ADVICE);
    }
    warnings
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_number_is_shown_whole() {
        let hit = r#"{"id": "a", "score": 1, "scores": {"keyword": 1, "dense": null, "token": null},
            "revisions": {"keyword": 1, "dense": 1, "token": 1},
            "fields": {"case": 9400111899223197428490}}"#;
        assert_eq!(hit_rows(&serde_json::from_str(hit).unwrap())[0][3], "case: 9400111899223197428490");
    }

    #[test]
    fn names_from_a_newer_cluster_are_passed_over() {
        let hit = r#"{"id": "a", "score": 1, "scores": {"keyword": 1, "dense": null, "token": null},
            "revisions": {"keyword": 1, "dense": 1, "token": 1}, "fields": {}, "reason": "new"}"#;
        assert_eq!(hit_rows(&serde_json::from_str(hit).unwrap())[0][3], "[another reason]");
        let warning: tidemark_client::api::Warning =
            serde_json::from_str(r#"{"code": "new", "message": "Mind."}"#).unwrap();
        assert_eq!(warning.message, "Mind.");
    }

    #[test]
    fn a_direction_is_read_or_refused() {
        for sort in ["filed:desc", "filed:DESC", "filed:descending", "filed desc", "filed: desc"] {
            assert_eq!(order(sort).unwrap(), ("filed".into(), Direction::Desc), "{sort}");
        }
        assert_eq!(order("date filed").unwrap(), ("date filed".into(), Direction::Asc));
        assert_eq!(order("dc:date:asc").unwrap(), ("dc:date".into(), Direction::Asc));
        assert!(order("filed:newest").is_err());
    }
}
