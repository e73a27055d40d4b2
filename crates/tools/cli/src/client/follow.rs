//! `tidemark search --follow` and `--bookmark`: a chain of searches, each for what is new since the last.
//!
//! A search's hits are printed before its place is saved. So a run that is cut short may repeat filings, and misses none.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::Display,
    fs,
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use tidemark_client::{
    Client, Error,
    api::{ErrorCode, Hit, SearchRequest, SearchResponse, Session},
};
use tidemark_core::limits::MAX_HITS;
use tokio::time::sleep;

use super::{
    output::{count, note, unless_reader_has_gone},
    search::hit_table,
};

/// These make sense for one page of one search.
const OF_ONE_PAGE: [&str; 6] = ["at", "cursor", "receipt", "total", "facets", "limit"];

/// An index that is this stale is behind by more than its writers' usual delay.
const BEHIND: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct FollowArgs {
    /// Keep running, and list each filing that comes to match, or is put again. It begins now, or at --since
    #[arg(long, short, conflicts_with_all = OF_ONE_PAGE)]
    follow: bool,
    /// How long --follow waits between two searches
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, default_value = "2s", requires = "follow")]
    every: Duration,
    /// List all that is new since the commits in this file, and then update it. Give each saved search its own
    #[arg(long, value_name = "FILE", conflicts_with_all = OF_ONE_PAGE)]
    bookmark: Option<PathBuf>,
}

impl FollowArgs {
    pub fn is_wanted(&self) -> bool {
        self.follow || self.bookmark.is_some()
    }

    pub async fn run(&self, client: &Client, mut request: SearchRequest, as_json: bool) -> Result<()> {
        if let Some(path) = &self.bookmark {
            request.since = read_bookmark(path)?.or(request.since);
        }
        // Warnings and faults recur with every search, and are told when they begin.
        let mut told = BTreeSet::new();
        let mut has_begun = false;
        loop {
            // Each under what stays the same while it lasts.
            let mut remarks = BTreeMap::new();
            match whole_list(client, &request).await {
                Ok(list) => {
                    if let failed @ Err(_) = print_hits(&list.hits, as_json) {
                        return unless_reader_has_gone(failed);
                    }
                    if let Some(path) = &self.bookmark {
                        write_bookmark(path, list.session)?;
                    }
                    if request.since.is_none() {
                        note(format!("Filings that come after {} will be listed.", list.session));
                    } else if !has_begun || !list.hits.is_empty() {
                        let filings = count(list.hits.len() as u64, "new filing");
                        note(format!("{filings}, through commits {}.", list.session));
                    }
                    remarks.extend(
                        list.warnings
                            .iter()
                            .map(|it| (it.message.clone(), format!("Warning: {}", it.message))),
                    );
                    remarks.extend(self.lags(&list));
                    request.since = Some(list.session);
                    request.session = None;
                    has_begun = true;
                }
                Err(error)
                    if has_begun
                        && (error.is_transient() || error.code() == Some(ErrorCode::ViewExpired)) =>
                {
                    let remark = "A search failed. Trying again, with nothing missed.";
                    if !told.contains(remark) {
                        note(error);
                    }
                    remarks.insert(remark.into(), remark.into());
                }
                Err(error) => return Err(error.into()),
            }
            remarks.iter().filter(|(about, _)| !told.contains(*about)).for_each(|(_, remark)| note(remark));
            told = remarks.into_keys().collect();
            if !self.follow {
                return Ok(());
            }
            sleep(self.every).await;
        }
    }

    /// An empty list must not pass for proof that nothing was filed. With `--follow`, a brief gap is the next search's to fill.
    fn lags(&self, list: &SearchResponse) -> impl Iterator<Item = (String, String)> {
        list.stages.iter().filter_map(|(index, stage)| {
            let (behind, left_out) =
                (Duration::from_secs(stage.staleness_ms.div_ceil(1000)), stage.left_out.unwrap_or(0));
            let effect = match left_out {
                0 => "so new filings may be missing".into(),
                _ => format!("and has left out at least {}", count(left_out.into(), "filing")),
            };
            let time = humantime::format_duration(behind);
            let remark = format!(
                "Warning: the {index} index is {time} behind, {effect}. They will be listed once it has them."
            );
            (behind > BEHIND || (left_out > 0 && !self.follow)).then(|| (index.to_string(), remark))
        })
    }
}

/// The first page, with the hits of all. They are gathered before any is printed, so that a slow reader can't outlast
/// their commits. With no `since` yet, the list is empty, and only gives the commits to begin from.
async fn whole_list(client: &Client, request: &SearchRequest) -> Result<SearchResponse, Error> {
    if request.since.is_none() {
        let probe = SearchRequest { since: Some(Session::default()), limit: Some(1), ..request.clone() };
        return Ok(SearchResponse { hits: Vec::new(), ..client.search(&probe).await? });
    }
    let mut request = SearchRequest { limit: Some(MAX_HITS as u64), ..request.clone() };
    let mut list = client.search(&request).await?;
    request.session = None;
    request.max_staleness_ms = None;
    request.cursor = list.cursor.take();
    while request.cursor.is_some() {
        let page = client.search(&request).await?;
        list.hits.extend(page.hits);
        request.cursor = page.cursor;
    }
    Ok(list)
}

fn print_hits(hits: &[Hit], as_json: bool) -> Result<()> {
    let mut out = io::stdout().lock();
    if as_json {
        for hit in hits {
            writeln!(out, "{}", serde_json::to_string(hit)?)?;
        }
    } else if !hits.is_empty() {
        writeln!(out, "{}\n", hit_table(hits))?;
    }
    Ok(out.flush()?)
}

/// Nothing, if there is no such file yet.
fn read_bookmark(path: &Path) -> Result<Option<Session>> {
    let read = || match fs::read_to_string(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => anyhow::Ok(None),
        text => Ok(Some(text?.trim().parse()?)),
    };
    read().with_context(|| format!("cannot read the bookmark {}", path.display()))
}

/// A crash leaves the old place or the new.
pub fn write_bookmark(path: &Path, place: impl Display) -> Result<()> {
    let write = || {
        let path = std::path::absolute(path)?;
        let mut draft = tempfile::NamedTempFile::new_in(path.parent().context("it is not a file")?)?;
        writeln!(draft, "{place}")?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        anyhow::Ok(())
    };
    write().with_context(|| format!("cannot write the bookmark {}", path.display()))
}
