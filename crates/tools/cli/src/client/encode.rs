//! `tidemark encode`: a writer that makes vectors from the keyword index's texts.
//!
//! It works in rounds, each of which lists the changes since the last. After a round every vector is of its filing's text at that
//! round's commit, or of a later one, and only then does the watermark move. The first round lists every filing, and encodes
//! those that lack vectors.
//!
//! A listed filing is passed over if the cluster says that its vectors are up to date, as after a patch of its fields. It can say so
//! only of vectors that came with the hash of their text.
//!
//! Of any others nothing says which text they were made of, and a correction may have kept its revision. So a *renewal* makes them
//! all again, a few between each two rounds, and the watermark waits for its end.

use std::{
    collections::HashSet,
    fs, io,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tidemark_client::{
    Client, ClientOptions, Error, Loader,
    api::{
        ChangedDocument, ChangesRequest, ChangesResponse, ErrorCode, MadeBy, Op, ReadRequest, Session,
        WriteRequest,
    },
};
use tidemark_core::{Commit, Commits, DocKey, Index, Level, PerIndex, Revision, TextHash, Timestamp};
use tidemark_import::Encode;

use super::{
    follow::write_bookmark,
    output::{Format, count, note},
};
use crate::models::{self, ModelFolders};

/// For one call. A follower then begins its page again.
const PATIENCE: Duration = Duration::from_secs(60);
/// Between rounds that find nothing. An idle index commits about as often.
const IDLE_PAUSE: Duration = Duration::from_millis(200);
const FAILURE_PAUSE: Duration = Duration::from_secs(1);
/// An old bookmark of an idle cluster costs nothing, and a sync does.
const IDLE_BOOKMARK_AGE: Duration = Duration::from_secs(60);
/// Usually a few megabytes.
const TEXTS_A_READ: usize = 100;
/// A few seconds' work for a thread, so that filings become searchable as it goes.
const TEXT_BYTES_PER_THREAD: usize = 32 << 10;
/// New filings wait for so many of a renewal's.
const RENEWED_AT_ONCE: usize = 32;
/// A writer that has sent no watermark holds nothing back, so a new one begins with this, which vouches for nothing.
const NO_PROGRESS: Timestamp = Timestamp(1);
/// 32 MB for a renewal.
const MOST_REMEMBERED: usize = 1 << 20;

#[derive(clap::Args)]
pub struct Args {
    /// The indexes to fill. If one model makes both kinds of vector, one process fills both at the cost of one
    #[arg(long, value_name = "dense|token,…", value_delimiter = ',', value_parser = vector_index, default_value = "dense,token")]
    index: Vec<Index>,
    /// Keep running, and pass on the keyword index's watermark
    #[arg(long, short)]
    follow: bool,
    /// The name under which it sends watermarks
    #[arg(long, value_name = "NAME", default_value = "encode", requires = "follow")]
    writer: String,
    /// Where it keeps its place [default: in the cache]
    #[arg(long, value_name = "FILE")]
    bookmark: Option<PathBuf>,
    /// Vouch that each vector of its text's revision was made of that text, as after an import, and spare encoding them again
    #[arg(long, conflicts_with = "follow")]
    trust_vectors: bool,
    /// How many threads encode text [default: one for each core]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    threads: Option<u16>,
    #[command(flatten)]
    folders: ModelFolders,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    client: ClientOptions,
}

fn vector_index(name: &str) -> Result<Index> {
    name.parse().ok().filter(|&index| index != Index::Keyword).context("it is dense or token")
}

/// How far the work has come. Its commits mean nothing to another cluster, or for other indexes.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Bookmark {
    cluster: String,
    indexes: Vec<Index>,
    since: Commit,
    /// Where the round under way will end. A round that begins again keeps it, since it may have skipped some filings.
    through: Option<Commit>,
    cursor: Option<String>,
    /// The next page of a renewal, while one is due.
    renewal: Option<ChangesRequest>,
    /// The cluster must still have these commits of the vector indexes.
    written: Commits,
}

#[derive(Default, Serialize)]
struct Report {
    encoded: u64,
    /// The ids of the texts that the model refused.
    failed: Vec<String>,
    session: Session,
}

struct Text {
    id: String,
    revision: Revision,
    text: String,
}

struct Encoder {
    client: Client,
    encode: Encode,
    made_by: MadeBy,
    /// Whether vectors go with the hash of their text. Before level 8, a gateway may refuse that.
    names_texts: bool,
    writer: Option<String>,
    file: PathBuf,
    bookmark: Bookmark,
    bookmarked: Instant,
    trusts_vectors: bool,
    /// The next page may have been partly encoded before a crash or a failure.
    may_repeat_page: bool,
    /// What is left of the renewal's page.
    renewing: Option<ChangesResponse>,
    /// The filings that have been encoded since the first round began, which a renewal can skip.
    renewed: HashSet<DocKey>,
    report: Report,
}

pub async fn run(mut args: Args) -> Result<()> {
    args.index.sort();
    args.index.dedup();
    let client = Client::new(&args.client)?;
    let status = client.status().await?;
    let models = status
        .models
        .context("this cluster has no models to make vectors with; see `tidemark up --models`")?;
    let name =
        format!("{}-{}", status.cluster, Vec::from_iter(args.index.iter().map(Index::to_string)).join("-"));
    let in_cache = || Some(models::cache("encode")?.join(name));
    let file = args.bookmark.or_else(in_cache).context("there is no home folder; give --bookmark")?;
    let fresh = Bookmark { cluster: status.cluster, indexes: args.index, ..Bookmark::default() };
    let saved = match fs::read(&file) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => anyhow::Ok(None),
        bytes => {
            bytes.map_err(Into::into).and_then(|bytes| Ok(Some(serde_json::from_slice::<Bookmark>(&bytes)?)))
        }
    };
    let saved = saved.with_context(|| format!("cannot read the bookmark {}", file.display()))?;
    let saved = saved.filter(|it| (&it.cluster, &it.indexes) == (&fresh.cluster, &fresh.indexes));
    file.parent().map(fs::create_dir_all).transpose().context("cannot make the bookmark's folder")?;

    rayon::ThreadPoolBuilder::new().num_threads(args.threads.map_or(0, usize::from)).build_global()?;
    let made_by = MadeBy {
        dense: Some(models.dense.fingerprint.clone()),
        token: Some(models.token.fingerprint.clone()),
    };
    let loaded = args.folders.open(models).await?;
    let mut encoder = Encoder {
        client,
        encode: match fresh.indexes[..] {
            [index] => (loaded.filings_for)(index),
            _ => loaded.filings,
        },
        made_by,
        names_texts: false,
        writer: args.follow.then_some(args.writer),
        file,
        trusts_vectors: args.trust_vectors,
        may_repeat_page: saved.is_some(),
        renewing: None,
        renewed: HashSet::new(),
        bookmark: saved.unwrap_or(fresh),
        bookmarked: Instant::now(),
        report: Report::default(),
    };
    encoder.bookmark.renewal.take_if(|_| args.trust_vectors);
    if let Some(name) = &encoder.writer {
        let is_new = |&&index: &&Index| status.indexes[index].writers.iter().all(|it| it.name != *name);
        for &index in encoder.bookmark.indexes.iter().filter(is_new) {
            let (writer, complete_through) = (Some(name.clone()), Some(NO_PROGRESS));
            let write =
                WriteRequest { writer, complete_through, clock_lead_ms: Some(0), ..WriteRequest::default() };
            encoder.client.deliver(index, &write, PATIENCE).await?;
        }
    }
    encoder.work().await?;
    let report = encoder.report;
    args.format.print(&report, |it| format!("Encoded {}.", count(it.encoded, "filing")))?;
    anyhow::ensure!(
        report.failed.is_empty(),
        "{} could not be encoded",
        count(report.failed.len() as u64, "filing")
    );
    Ok(())
}

impl Encoder {
    /// One round, or with a writer's name all that will ever come.
    async fn work(&mut self) -> Result<()> {
        let (mut is_failing, mut has_caught_up) = (false, false);
        loop {
            let (before, is_resumed) = (self.report.encoded, self.bookmark.through.is_some());
            let error = match async {
                self.renew_some().await?;
                self.round().await
            }
            .await
            {
                Ok(()) if self.bookmark.renewal.is_some() => continue,
                Ok(()) if self.writer.is_none() && !is_resumed => return Ok(()),
                Ok(()) => {
                    if self.writer.is_some() && (is_failing || !has_caught_up) {
                        note(format!(
                            "Up to date, after {}. Following.",
                            count(self.report.encoded, "filing")
                        ));
                    }
                    (is_failing, has_caught_up) = (false, true);
                    if self.report.encoded == before {
                        tokio::time::sleep(IDLE_PAUSE).await;
                    }
                    continue;
                }
                Err(error) => error,
            };
            match error.downcast_ref::<Error>() {
                Some(Error::Refused { error, .. })
                    if error.unknown_session || error.code == ErrorCode::ViewExpired =>
                {
                    note("The cluster has lost some commits, so every filing is listed again.");
                    (self.renewing, self.renewed, self.may_repeat_page) = Default::default();
                    let Bookmark { cluster, indexes, .. } = std::mem::take(&mut self.bookmark);
                    self.bookmark = Bookmark { cluster, indexes, ..Bookmark::default() };
                }
                Some(cause) if cause.is_transient() && self.writer.is_some() => {
                    if !std::mem::replace(&mut is_failing, true) {
                        note(format!("{cause}\nTrying again, with nothing missed."));
                    }
                    // A write that got no answer may have been saved.
                    self.may_repeat_page = true;
                }
                _ => return Err(error),
            }
            tokio::time::sleep(FAILURE_PAUSE).await;
        }
    }

    async fn round(&mut self) -> Result<()> {
        loop {
            let request = ChangesRequest { since: self.bookmark.since, cursor: self.bookmark.cursor.clone() };
            let page = self.outdated(&request).await?;
            let through = *self.bookmark.through.get_or_insert(page.through);
            let is_first = request.since == Commit::ZERO || page.unknown_since;
            let has_work = !page.documents.is_empty();
            if has_work {
                let wanted = self.wanted(&page.documents, is_first);
                if is_first {
                    self.save_bookmark()?;
                }
                self.fill(&wanted, page.through).await?;
            }
            self.may_repeat_page = false;
            let is_last = page.cursor.is_none();
            if is_last {
                // Even with no watermark to send, this shows whether the cluster still has what was written.
                let is_complete = page.through == through && self.bookmark.renewal.is_none();
                self.write_empty(is_complete.then_some(&page)).await?;
                if self.bookmark.renewal.is_none() {
                    self.renewed = HashSet::new();
                }
                (self.bookmark.since, self.bookmark.through) = (through, None);
            }
            self.bookmark.cursor = page.cursor;
            if has_work || self.writer.is_none() || self.bookmarked.elapsed() > IDLE_BOOKMARK_AGE {
                self.save_bookmark()?;
            }
            if is_last {
                return Ok(());
            }
        }
    }

    /// A page of changes, less the filings whose vectors are up to date.
    async fn outdated(&self, request: &ChangesRequest) -> Result<ChangesResponse, Error> {
        let mut page = self.client.changes(request).await?;
        page.documents.retain(|it| self.bookmark.indexes.iter().any(|index| !it.up_to_date.contains(index)));
        Ok(page)
    }

    fn save_bookmark(&mut self) -> Result<()> {
        self.bookmarked = Instant::now();
        write_bookmark(&self.file, serde_json::to_string(&self.bookmark)?)
    }

    /// Makes an empty write to each index, with the watermark that a last page gives.
    async fn write_empty(&mut self, last_page: Option<&ChangesResponse>) -> Result<(), Error> {
        let (writer, page) = self.writer.clone().zip(last_page).unzip();
        let empty = async |index| {
            let session =
                Commits::from_fn(|it| if it == index { self.bookmark.written[index] } else { Commit::ZERO });
            let write = WriteRequest {
                writer: writer.clone(),
                complete_through: page.map(|page| page.complete_through),
                clock_lead_ms: page.map(|page| page.clock_lead_ms),
                session: Some(Session(session)),
                ..WriteRequest::default()
            };
            Ok::<_, Error>(self.client.deliver(index, &write, PATIENCE).await?.response.session)
        };
        for session in
            futures::future::try_join_all(self.bookmark.indexes.iter().map(|&index| empty(index))).await?
        {
            self.bookmark.written = self.bookmark.written.merge(session.0);
        }
        self.report.session = Session(self.bookmark.written);
        Ok(())
    }

    /// The lowest revision of a filing's vectors.
    fn least(&self, filing: &ChangedDocument) -> Option<Revision> {
        self.bookmark.indexes.iter().map(|&index| filing.revisions[index]).min().flatten()
    }

    /// The filings that a round deals with. A first one leaves those that have vectors to a renewal.
    fn wanted(&mut self, listed: &[ChangedDocument], is_first: bool) -> Vec<ChangedDocument> {
        let with_vectors = |it: &ChangedDocument| self.least(it) == it.revisions.keyword;
        let has_some = listed.iter().any(with_vectors);
        // A repeated page has this writer's own vectors, which are no cause for a renewal.
        let leaves_them =
            is_first && (self.trusts_vectors || self.bookmark.renewal.is_some() || !self.may_repeat_page);
        let wanted = listed
            .iter()
            .filter(|it| self.least(it) < it.revisions.keyword || (with_vectors(it) && !leaves_them));
        let wanted = wanted.cloned().collect();
        if leaves_them && has_some && !self.trusts_vectors && self.bookmark.renewal.is_none() {
            note(
                "No bookmark says which texts the cluster's vectors were made of, so they are made again. See --trust-vectors.",
            );
            self.bookmark.renewal = Some(ChangesRequest::default());
        }
        wanted
    }

    async fn renew_some(&mut self) -> Result<()> {
        // A first round that is under way comes first.
        let Some(request) = self.bookmark.renewal.as_ref().filter(|_| self.bookmark.through.is_none()) else {
            return Ok(());
        };
        let mut page = match self.renewing.take() {
            Some(page) => page,
            None => self.outdated(request).await?,
        };
        page.documents.retain(|it| {
            self.least(it) == it.revisions.keyword && !self.renewed.contains(&DocKey::of(&it.id))
        });
        let some = page.documents.split_off(page.documents.len().saturating_sub(RENEWED_AT_ONCE));
        self.fill(&some, page.through).await?;
        if !page.documents.is_empty() {
            self.renewing = Some(page);
            return Ok(());
        }
        self.bookmark.renewal =
            page.cursor.map(|it| ChangesRequest { since: Commit::ZERO, cursor: Some(it) });
        self.save_bookmark()
    }

    /// It reads the texts at the keyword commit `through`, or a later one.
    async fn fill(&mut self, wanted: &[ChangedDocument], through: Commit) -> Result<()> {
        if wanted.is_empty() {
            return Ok(());
        }
        // An upgrade may be finished while it runs.
        self.names_texts = self.names_texts || self.client.status().await?.level >= Level::L8.number();
        // The stamps come before the texts are read, so that no vector of an older text beats one of a later text.
        self.write_empty(None).await?;
        let loader = Loader::new(self.client.clone(), PATIENCE)
            .with_stamps_up_to(self.bookmark.written.map(|&it| Some(it)));
        for changed in wanted.chunks(TEXTS_A_READ) {
            let session = Commits { keyword: through, ..Commits::default() };
            let ids = changed.iter().map(|it| it.id.clone()).collect();
            let mut texts = self
                .read(ids, ReadRequest { session: Some(Session(session)), ..ReadRequest::default() })
                .await?;
            while !texts.is_empty() {
                let (enough, mut bytes) = (TEXT_BYTES_PER_THREAD * rayon::current_num_threads(), 0);
                let fills = |it: &Text| {
                    bytes += it.text.len();
                    bytes >= enough
                };
                let fitting = texts.iter().position(fills).map_or(texts.len(), |last| last + 1);
                self.encode_and_save(&loader, texts.drain(..fitting).collect()).await?;
            }
        }
        Ok(loader.finish().await?)
    }

    /// It leaves out the filings that are sealed or withheld by now.
    async fn read(&self, ids: Vec<String>, terms: ReadRequest) -> Result<Vec<Text>, Error> {
        let (mut texts, mut rest, mut step) = (Vec::new(), &ids[..], ids.len());
        while !rest.is_empty() {
            let (ids, later) = rest.split_at(step.min(rest.len()));
            match self.client.read(Index::Keyword, &ReadRequest { ids: ids.to_vec(), ..terms.clone() }).await
            {
                Err(error) if error.status() == Some(413) && ids.len() > 1 => step = ids.len() / 2,
                read => {
                    let held = read?.documents.into_iter();
                    texts.extend(
                        held.filter_map(|it| {
                            Some(Text { revision: it.revision?, text: it.text?, id: it.id })
                        }),
                    );
                    rest = later;
                }
            }
        }
        Ok(texts)
    }

    async fn encode_and_save(&mut self, loader: &Loader, texts: Vec<Text>) -> Result<()> {
        let encode = self.encode.clone();
        let work = move || {
            Vec::from_par_iter(texts.into_par_iter().with_max_len(1).map(|it| (encode(&it.text), it)))
        };
        let (mut ops, mut encoded) = (PerIndex::<Vec<Op>>::default(), Vec::new());
        for (made, Text { id, revision, text }) in tokio::task::spawn_blocking(work).await? {
            match made {
                Ok((vector, tokens)) => {
                    let text_sha256 = self.names_texts.then(|| TextHash::hex_of(&text));
                    ops.dense.push(Op {
                        text_sha256: text_sha256.clone(),
                        ..Op::put_vector(&id, revision, vector.0)
                    });
                    encoded.push(DocKey::of(&id));
                    ops.token.push(Op { text_sha256, ..Op::put_tokens(id, revision, tokens) });
                }
                Err(cause) => {
                    note(format!("Warning: {id:?} could not be encoded: {cause}"));
                    self.report.failed.extend(self.writer.is_none().then_some(id));
                }
            }
        }
        let writes = self.bookmark.indexes.iter().map(|&index| {
            let write =
                WriteRequest { models: Some(self.made_by.clone()), ..std::mem::take(&mut ops[index]).into() };
            loader.load(index, write)
        });
        for loaded in futures::future::try_join_all(writes).await? {
            self.bookmark.written = self.bookmark.written.merge(loaded.session.0);
        }
        self.report.encoded += encoded.len() as u64;
        self.renewed.extend(encoded.into_iter().take(MOST_REMEMBERED - self.renewed.len()));
        Ok(())
    }
}
