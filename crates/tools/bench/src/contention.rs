//! `tidemark bench contention`: how ordinary searches fare beside clients that send dear ones without pause.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use clap::ValueEnum;
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::Exp1;
use tidemark_api::SearchRequest;
use tidemark_client::{Client, ClientOptions};
use tidemark_workload::{Corpus, QueryKind, QueryShape};
use tokio::time::{Instant, sleep_until};

use crate::{
    drive::usage::Usage,
    latency::Latency,
    report::spread,
    requests::{Kind, Question},
};

/// Long enough that a dear search is answered, however small its share.
const DEAR_TIMEOUT_MS: u64 = 30_000;
/// The latency goal.
const IN_TIME: Duration = Duration::from_millis(200);
/// The dear searches' numbers start here, apart from the ordinary ones'.
const FIRST_DEAR: u64 = 1 << 32;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// Ordinary searches a second
    #[arg(long, value_name = "RATE", value_parser = clap::value_parser!(u32).range(1..))]
    searches: u32,
    /// What the other clients send, one kind after another. The ordinary searches run alone first
    #[arg(long, value_name = "KIND", value_delimiter = ',', num_args = 0.., default_value = "exact,paragraph,candidates")]
    beside: Vec<Dear>,
    /// Clients that send those, each as soon as it has its last answer
    #[arg(long, default_value_t = 16)]
    clients: u16,
    /// How long each kind is measured
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..))]
    seconds: u16,
    #[command(flatten)]
    queries: QueryShape,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Dear {
    /// Scans of every vector
    Exact,
    /// Pasted paragraphs
    Paragraph,
    /// 2,000 candidates a stage
    Candidates,
}

#[derive(Clone)]
struct Sender {
    client: Client,
    corpus: Arc<Corpus>,
    queries: QueryShape,
}

impl Sender {
    /// The time since `due` at which the answer came, unless the search failed.
    async fn search(&self, dear: Option<Dear>, number: u64, due: Instant) -> Option<Duration> {
        let queries = match dear {
            Some(Dear::Paragraph) if self.corpus.shape().opinions.is_some() => {
                QueryShape { only: Some(QueryKind::Paragraph), ..self.queries }
            }
            Some(Dear::Paragraph) => QueryShape { query_words: Some(80), ..self.queries },
            _ => self.queries,
        };
        let request = SearchRequest {
            exact: dear == Some(Dear::Exact),
            candidates: (dear == Some(Dear::Candidates)).then_some(2000),
            timeout_ms: dear.map(|_| DEAR_TIMEOUT_MS),
            ..Question::new(Kind::Pipeline, number).request(&self.corpus, &queries).1
        };
        self.client.search(&request).await.ok().map(|_| due.elapsed())
    }

    /// They arrive at random times, whatever the cluster does.
    async fn ordinary(&self, rate: u32, end: Instant) -> Result<Vec<Option<Duration>>> {
        let (mut random, mut due, mut sent) = (StdRng::seed_from_u64(0), Instant::now(), Vec::new());
        while due < end {
            sleep_until(due).await;
            let (sender, number) = (self.clone(), sent.len() as u64);
            sent.push(tokio::spawn(async move { sender.search(None, number, due).await }));
            due += Duration::from_secs_f64(random.sample::<f64, _>(Exp1) / f64::from(rate));
        }
        Ok(try_join_all(sent).await?)
    }

    async fn without_pause(self, dear: Dear, client: u16, end: Instant) -> Vec<Option<Duration>> {
        let mut times = Vec::new();
        while Instant::now() < end {
            let number = FIRST_DEAR * (1 + u64::from(client)) + times.len() as u64;
            let answer = tokio::time::timeout_at(end, self.search(Some(dear), number, Instant::now())).await;
            times.extend(answer);
        }
        times
    }
}

pub async fn run(connection: &ClientOptions, corpus: Corpus, options: &Options) -> Result<()> {
    let client = Client::new(connection)?;
    let mut usage = Usage::new(connection, &client.status().await?)?;
    let sender = Sender { client, corpus: Arc::new(corpus), queries: options.queries };
    let seconds = f64::from(options.seconds);
    for dear in [None].into_iter().chain(options.beside.iter().copied().map(Some)) {
        usage.spent(async { Ok(()) }).await?;
        let end = Instant::now() + Duration::from_secs_f64(seconds);
        let start = |(dear, client)| tokio::spawn(sender.clone().without_pause(dear, client, end));
        let clients = Vec::from_iter(dear.into_iter().cycle().zip(0..options.clients).map(start));
        let (ordinary, cpu) = usage.spent(sender.ordinary(options.searches, end)).await?;
        let in_time = ordinary.iter().flatten().filter(|&&time| time < IN_TIME).count() as f64 / seconds;
        let searching = ["prepare", "keyword", "dense", "token", "fetch"].map(|work| cpu.get(work));
        let cores = searching.into_iter().flatten().sum::<f64>() / seconds;
        let name = dear.map_or("alone".into(), |dear| format!("{dear:?}").to_lowercase());
        println!("{name:<11} ordinary: {}; {in_time:.0}/s in time", describe(&ordinary, seconds));
        if dear.is_some() {
            println!("{:<11} dear: {}", "", describe(&try_join_all(clients).await?.concat(), seconds));
        }
        println!("{:<11} all the searches took {cores:.2} cores of the shards", "");
    }
    Ok(())
}

fn describe(times: &[Option<Duration>], seconds: f64) -> String {
    let mut latency = Latency::default();
    for time in times {
        match time {
            Some(time) => latency.record(time.as_secs_f64()),
            None => latency.miss(),
        }
    }
    let summary = latency.summary();
    let answered = (summary.count - summary.misses) as f64 / seconds;
    format!("{answered:.1}/s answered, {} failed, {}", summary.misses, spread(&summary))
}
