//! Brings a cluster to where a run can start: loaded, and with all that earlier runs set out to write.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use indicatif::{ProgressBar, ProgressStyle};
use tidemark_api::{ErrorCode, Op, ReadRequest, Session, Status};
use tidemark_client::Client;
use tidemark_core::{Commits, Index, Revision};
use tidemark_workload::{BURST_FACTOR, Block, CorpusShape, EVENTS_PER_BLOCK, Version, document_id};

use super::PATIENCE;
use crate::{
    ledger::Ledger,
    options::{Part, Source},
    requests::{batch_limit, block_ops, put, searchable_probe, writer_name},
};

/// With the next, enough to keep a large cluster busy, in about 100 MB.
const BATCHES_IN_FLIGHT: usize = 24;
const DOCUMENTS_PER_BATCH: u64 = 1000;
/// All that eight parts have in flight as they end.
const PROBED_BATCHES: usize = 8 * BATCHES_IN_FLIGHT;
const DELETES_PER_BATCH: u64 = 5000;
/// 6,000 deletes a second, among 20 million documents.
const DAILY_DELETES_PER_DOCUMENT: f64 = 25.92;
const MAX_DAYS: f64 = 3650.0;
/// The documents that an old cluster has deleted have numbers that no run reaches.
const FIRST_RETIRED: u64 = 10_000_000_000;
pub const EMPTY: &str = "the cluster is empty; run `tidemark bench load` first";
const PROBE_PAUSE: Duration = Duration::from_millis(100);
/// Time enough for one machine to deliver all of a long run again.
const REDELIVERY_PATIENCE: Duration = Duration::from_secs(30 * 60);

/// The status and the ledger, once all that is saved can be read.
async fn inspect(client: &Client) -> Result<(Status, Option<Ledger>)> {
    client
        .status()
        .await
        .or_else(|error| if error.code().is_some() { Ok(Status::default()) } else { Err(error) })?;
    client.wait_until_ready(PATIENCE).await?;
    let saved = Session(client.status().await?.indexes.map(|index| index.saved_commit));
    wait_until_searchable(client, saved).await?;
    Ok((client.status().await?, Ledger::read(client, saved).await?))
}

/// Loads this part's share of the documents below `up_to` that earlier steps left. Loading again changes nothing.
///
/// Runs may come between the steps. What they edited or deleted has a higher revision than the load's, and so stays.
pub async fn load(
    client: &Client,
    source: &Source,
    corpus: CorpusShape,
    up_to: u64,
    part: Part,
) -> Result<()> {
    ensure!(up_to <= corpus.documents, "--up-to is at most --documents, which is {}", corpus.documents);
    let (status, ledger) = inspect(client).await?;
    let generator = source.open(CorpusShape {
        dense_dims: status.dense_dims,
        token_dims: status.token_dims,
        ..corpus
    })?;
    let corpus = *generator.shape();
    let noted = match ledger.clone() {
        Some(ledger) => {
            ensure!(ledger.corpus == corpus, "this cluster holds another corpus: {:?}", ledger.corpus);
            let reached = ledger.last_load_step().end;
            ensure!(up_to >= reached, "an earlier load went up to {reached}; --up-to is at least that");
            if up_to == reached {
                ledger
            } else {
                ensure_loaded(client, &status, &ledger).await?;
                ledger.with_load_step(up_to)
            }
        }
        None => {
            // Another part may have written its ledger to the other two indexes already.
            let empty = status.indexes.values().all(|index| index.documents <= 1) || part.count > 1;
            ensure!(empty, "this cluster holds other documents; a benchmark needs one of its own");
            Ledger::new(corpus, up_to)
        }
    };
    // Parts that begin together write the same ledger, under the same revision.
    if ledger.as_ref() != Some(&noted) {
        noted.write(client).await?;
    }
    let all_batches = last_step_batches(&noted);
    let batches = part.share(all_batches.len() as u64).map(|number| all_batches[number as usize].clone());
    let started = Instant::now();
    let puts = move |index, document| vec![put(&generator, index, Version::loaded(document))];
    let (count, longest_gap) = write_all(client, "loading", batches.collect(), Arc::new(puts)).await?;
    let seconds = started.elapsed().as_secs_f64();
    let rate = count as f64 / seconds;
    println!("Loaded {count} documents into all three indexes in {seconds:.1} s ({rate:.0} a second).");
    println!("The longest time in which no batch was saved was {:.1} s.", longest_gap.as_secs_f64());
    Ok(())
}

fn last_step_batches(ledger: &Ledger) -> Vec<Range<u64>> {
    let step = ledger.last_load_step();
    let size = batch_limit(&ledger.corpus).min(DOCUMENTS_PER_BATCH);
    (0..(step.end - step.start).div_ceil(size)).map(|number| batch(number, size, step.clone())).collect()
}

/// Fails if the load's last step was cut short.
///
/// Until the first run, the count of documents tells. A run changes that count, so a later step is judged by its last batches.
async fn ensure_loaded(client: &Client, status: &Status, ledger: &Ledger) -> Result<()> {
    let step = ledger.last_load_step();
    let incomplete =
        format!("the load up to {} is incomplete; run that `tidemark bench load` again", step.end);
    if ledger.last_run.end == 0 {
        ensure!(status.indexes.values().all(|index| index.documents > step.end), incomplete);
    } else if step.start > 0 {
        let last_batches = last_step_batches(ledger).into_iter().rev().take(PROBED_BATCHES);
        let ids = last_batches.map(|batch| document_id(batch.start)).collect();
        let readable = Session(status.indexes.map(|index| index.readable_commit));
        let request = ReadRequest { ids, session: Some(readable), ..Default::default() };
        for index in Index::ALL {
            let found = client.read(index, &request).await?.documents;
            ensure!(
                found.iter().all(|it| it.revision.is_some() || it.deleted_revision.is_some()),
                incomplete
            );
        }
    }
    Ok(())
}

/// Delivers this part's share of the deletes that so many days of the full workload bring, in proportion to the corpus.
pub async fn age(client: &Client, days: f64, part: Part) -> Result<()> {
    ensure!((0.0..=MAX_DAYS).contains(&days), "--days is from 0 to {MAX_DAYS}");
    let ledger = inspect(client).await?.1.context(EMPTY)?;
    let all = (days * DAILY_DELETES_PER_DOCUMENT * ledger.corpus.documents as f64) as u64;
    let batches = part.share(all.div_ceil(DELETES_PER_BATCH)).map(|n| batch(n, DELETES_PER_BATCH, 0..all));
    let delete = |_, number| vec![Op::delete(document_id(FIRST_RETIRED + number), Revision(1))];
    let (count, _) = write_all(client, "deleting", batches.collect(), Arc::new(delete)).await?;
    println!("Left {count} tombstones in each index.");
    Ok(())
}

/// The ledger of a loaded cluster, after finishing the last run's writes if it was cut short.
pub async fn prepare(client: &Client, source: &Source, part: Part) -> Result<Option<Ledger>> {
    let (status, Some(ledger)) = inspect(client).await? else { return Ok(None) };
    ensure_loaded(client, &status, &ledger).await?;
    if part.is_first() {
        let writers =
            Index::ALL.into_iter().flat_map(|index| (0..ledger.last_writers).map(move |n| (index, n)));
        try_join_all(writers.map(|(index, writer)| remove_writer(client, index, writer))).await?;
    }
    // Each writer delivers in order, so its last block vouches for the rest.
    let Range { start, end } = ledger.last_run;
    let last_blocks = end.saturating_sub(ledger.last_writers).max(start)..end;
    let give_up = Instant::now() + REDELIVERY_PATIENCE;
    while !holds_appends(client, &ledger.corpus, last_blocks.clone()).await? {
        if !part.is_first() {
            ensure!(Instant::now() < give_up, "part 1 has not finished the last run's writes");
            tokio::time::sleep(PROBE_PAUSE).await;
            continue;
        }
        let size = (batch_limit(&ledger.corpus) / (EVENTS_PER_BLOCK * BURST_FACTOR)).max(1);
        let (generator, bursts) = (source.reopen(ledger.corpus)?, ledger.bursts.clone());
        let ops = Arc::new(move |index, block| {
            let burst = bursts.iter().any(|burst| burst.covers(index, Block(block)));
            block_ops(&generator, index, Block(block), burst).collect()
        });
        for blocks in [start..last_blocks.start, last_blocks] {
            let batches =
                (0..(blocks.end - blocks.start).div_ceil(size)).map(|n| batch(n, size, blocks.clone()));
            write_all(client, "finishing the last run", batches.collect(), ops.clone()).await?;
        }
        break;
    }
    Ok(Some(ledger))
}

pub(super) async fn remove_writer(client: &Client, index: Index, writer: u64) -> Result<()> {
    match client.remove_writer(index, &writer_name(index, writer)).await {
        Err(error) if error.code() != Some(ErrorCode::NotFound) => {
            Err(error).context("cannot remove a writer")
        }
        _ => Ok(()),
    }
}

async fn holds_appends(client: &Client, corpus: &CorpusShape, blocks: Range<u64>) -> Result<bool> {
    let appends: Vec<Version> = blocks.map(|block| Block(block).appended(corpus)).collect();
    let ids = appends.iter().map(|append| document_id(append.document)).collect();
    let request = ReadRequest { ids, ..Default::default() };
    for index in Index::ALL.into_iter().filter(|_| !appends.is_empty()) {
        let held = client.read(index, &request).await?.documents;
        if held.iter().zip(&appends).any(|(held, append)| held.revision != Some(append.revision)) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn batch(number: u64, size: u64, all: Range<u64>) -> Range<u64> {
    let start = all.start + number * size;
    start..all.end.min(start + size)
}

/// Writes the ops of each numbered item to all three indexes, and returns the number of items once they are
/// searchable, with the longest time between two batches that all three had saved.
async fn write_all(
    client: &Client,
    title: &'static str,
    batches: Vec<Range<u64>>,
    ops: Arc<impl Fn(Index, u64) -> Vec<Op> + Send + Sync + 'static>,
) -> Result<(u64, Duration)> {
    let count = batches.iter().map(|batch| batch.end - batch.start).sum();
    let style = ProgressStyle::with_template("{msg} {wide_bar} {human_pos}/{human_len}, {eta} left")?;
    let progress = ProgressBar::new(count).with_style(style).with_message(title);
    let write = |index, items: Range<u64>| {
        let (client, ops) = (client.clone(), ops.clone());
        async move {
            let generate = move || items.flat_map(|item| ops(index, item)).collect::<Vec<_>>().into();
            let request = tokio::task::spawn_blocking(generate).await?;
            let delivered =
                tokio::spawn(async move { client.deliver(index, &request, PATIENCE).await }).await?;
            anyhow::Ok(delivered.with_context(|| format!("cannot write to {index}"))?.response.session)
        }
    };
    let (mut saved_at, mut longest_gap) = (Instant::now(), Duration::ZERO);
    let session = stream::iter(batches)
        .map(|items| async {
            let sessions = try_join_all(Index::ALL.map(|index| write(index, items.clone()))).await?;
            progress.inc(items.count() as u64);
            anyhow::Ok(sessions)
        })
        .buffer_unordered(BATCHES_IN_FLIGHT)
        .inspect(|_| {
            longest_gap = longest_gap.max(std::mem::replace(&mut saved_at, Instant::now()).elapsed())
        })
        .try_fold(Session::default(), async |all, sessions| {
            Ok(sessions.into_iter().fold(all, Session::merge))
        })
        .await?;
    wait_until_searchable(client, session).await?;
    progress.finish_and_clear();
    Ok((count, longest_gap))
}

/// Returns the commits at which a search was answered.
pub(super) async fn wait_until_searchable(client: &Client, session: Session) -> Result<Commits> {
    let (probe, deadline) = (searchable_probe(session), Instant::now() + PATIENCE);
    loop {
        match client.search(&probe).await {
            Err(error) if error.is_transient() && Instant::now() < deadline => {
                tokio::time::sleep(PROBE_PAUSE).await
            }
            outcome => {
                return outcome.map(|found| found.at()).context("saved writes did not become searchable");
            }
        }
    }
}
