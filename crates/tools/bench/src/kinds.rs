//! `tidemark bench kinds`: what each kind of search costs on an idle cluster.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result};
use clap::ValueEnum;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tidemark_api::SearchRequest;
use tidemark_client::{Client, ClientOptions};
use tidemark_workload::{Corpus, QueryKind, QueryShape};
use tokio::time::Instant;

use crate::{
    drive::usage::Usage,
    latency::Latency,
    report::{shares, spread},
    requests::{Kind, Question},
};

/// Long enough that no search of a slow build is cut off.
const TIMEOUT_MS: u64 = 30_000;
const IDLE_SAMPLE: Duration = Duration::from_secs(2);

#[derive(Debug, clap::Args)]
pub struct Options {
    /// Searches of each kind. Every run sends the same ones
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    each: u64,
    /// Searches in flight
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u16).range(1..))]
    clients: u16,
    #[command(flatten)]
    queries: QueryShape,
}

pub async fn run(connection: &ClientOptions, corpus: Corpus, options: &Options) -> Result<()> {
    let (client, corpus) = (Client::new(connection)?, Arc::new(corpus));
    let mut usage = Usage::new(connection, &client.status().await?)?;
    usage.spent(async { Ok(()) }).await?;
    let idle = usage.spent(tokio::time::sleep(IDLE_SAMPLE).map(Ok)).await?.1;
    let is_mixed = corpus.shape().opinions.is_some() && options.queries.only.is_none();
    let kinds = QueryKind::value_variants().iter().filter(|_| is_mixed).map(|&kind| Some(kind));
    for only in kinds.chain([options.queries.only]) {
        let (queries, started) = (QueryShape { only, ..options.queries }, Instant::now());
        let search = |number| {
            let request = Question::new(Kind::Pipeline, number).request(&corpus, &queries).1;
            let (client, request) = (&client, SearchRequest { timeout_ms: Some(TIMEOUT_MS), ..request });
            async move {
                let sent = Instant::now();
                client
                    .search(&request)
                    .await
                    .with_context(|| format!("cannot search for {:?}", request.text))?;
                anyhow::Ok(sent.elapsed().as_secs_f64())
            }
        };
        let searches = stream::iter(0..options.each).map(search).buffer_unordered(options.clients.into());
        let (times, cpu): (Vec<f64>, _) = usage.spent(searches.try_collect()).await?;
        let idle_share = started.elapsed().as_secs_f64() / IDLE_SAMPLE.as_secs_f64();
        let above_idle = |(name, seconds): (&String, &f64)| {
            let micros = (seconds - idle.get(name).unwrap_or(&0.0) * idle_share) * 1e6 / options.each as f64;
            (micros >= 0.5 && !name.contains('_')).then(|| (name.clone(), micros))
        };
        let mut latency = Latency::default();
        times.into_iter().for_each(|time| latency.record(time));
        let name = only.map_or("all".into(), |kind| kind.to_string());
        let micros = cpu.iter().filter_map(above_idle).collect();
        println!("{name:<11} {}; {}", shares(&micros, 0), spread(&latency.summary()));
    }
    Ok(())
}
