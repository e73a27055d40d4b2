//! `tidemark demo`: the promises at work on a real local cluster. Each step checks what it claims.

mod filings;

use std::{env, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use filings::Filing;
use tidemark_client::{
    Client, ClientOptions, Error,
    api::{ErrorCode, Hit, Op, SearchRequest, SearchResponse, Session, WriteRequest},
};
use tidemark_core::{Index, Timestamp};
use tidemark_local::{Layout, LocalCluster};

use crate::{
    client::output::{or_dash, print, table},
    cluster::{interrupted, settings, up},
};

const START_PATIENCE: Duration = Duration::from_secs(60);
const QUERY: &str = "denying qualified immunity after a traffic stop";
const NEW_QUERY: &str = "qualified immunity for drone surveillance";

pub async fn run() -> Result<()> {
    let interrupted = interrupted()?;
    let folder = tempfile::Builder::new().prefix("tidemark-demo-").tempdir()?;
    let layout = Layout::new(up::SHAPE, settings::LOCAL)?;
    let mut cluster =
        LocalCluster::new(&env::current_exe()?, folder.path(), layout, &up::SHAPE.free_addresses(1)?);
    let outcome = tokio::select! {
        outcome = show(&mut cluster) => outcome,
        () = interrupted => Ok(()),
    };
    cluster.stop().await;
    outcome
}

async fn show(cluster: &mut LocalCluster) -> Result<()> {
    print("Starting 3 log nodes, 2 x 2 shards and a gateway, each in its own process...")?;
    cluster.start()?;
    let ready = async { cluster.init().await.and(cluster.wait_until_ready().await) };
    tokio::time::timeout(START_PATIENCE, ready).await.context("the cluster did not start")??;
    let mut demo =
        Demo { client: Client::new(&ClientOptions::new(cluster.urls()))?, session: Session::default() };

    let corpus = filings::corpus();
    for index in Index::ALL {
        demo.write(index, corpus.iter().map(|filing| filing.put(index)).collect::<Vec<_>>()).await?;
    }
    print(format_args!(
        "Loaded {} made-up filings into the keyword, dense and token indexes.",
        corpus.len()
    ))?;

    heading("1. A search pins one commit of each index, and says how old each is")?;
    let first = demo.search(filings::search(QUERY)).await?;
    demo.seal(&first).await?;
    demo.late_reranker().await?;
    demo.stale_fleet().await?;
    print("\nDone. `tidemark up --dir data` starts a cluster that keeps running.")
}

struct Demo {
    client: Client,
    session: Session,
}

impl Demo {
    async fn seal(&mut self, first: &SearchResponse) -> Result<()> {
        let best = first.hits.first().context("the search found nothing")?;
        heading("2. A filing that one index has deleted is sealed in all three")?;
        print(format_args!("Deleting {} from the dense index alone.", best.id))?;
        self.write(Index::Dense, vec![Op::delete(&best.id, best.revisions.dense)]).await?;
        let after = self.search(filings::search(QUERY)).await?;
        let replay =
            self.client.search(&SearchRequest { at: Some(first.at()), ..filings::search(QUERY) }).await?;
        ensure!(!shows(&after, &best.id) && !shows(&replay, &best.id), "a sealed filing was shown");
        print(format_args!(
            "{} is gone. It is also gone from a replay at the first search's commits, {}.",
            best.id,
            first.at()
        ))
    }

    async fn late_reranker(&mut self) -> Result<()> {
        heading("3. A filing that the reranker lacks is left out, not scored as zero")?;
        let filing = Filing::new("filing-new", "Opinion on qualified immunity for drone surveillance");
        print("Writing filing-new to the keyword and dense indexes, but not to the token store.")?;
        for index in [Index::Keyword, Index::Dense] {
            self.write(index, vec![filing.put(index)]).await?;
        }
        let before = self.search(filings::search(NEW_QUERY)).await?;
        ensure!(
            !shows(&before, &filing.id) && before.stages.token.left_out == Some(1),
            "the filing was not left out"
        );
        print("The token stage reports one filing left out. Now its token vectors arrive.")?;
        self.write(Index::Token, vec![filing.put(Index::Token)]).await?;
        let after = self.search(filings::search(NEW_QUERY)).await?;
        ensure!(shows(&after, &filing.id), "the filing did not appear");
        Ok(())
    }

    async fn stale_fleet(&mut self) -> Result<()> {
        heading("4. A search that would be too stale is refused")?;
        print("A token writer reports that it is 60 s behind its source. The search allows 5 s.")?;
        let now = self.client.write(Index::Token, &WriteRequest::default()).await?.commit_time;
        let watermark = Some(Timestamp(now.0 - 60_000));
        self.write(
            Index::Token,
            WriteRequest {
                writer: Some("token-01".into()),
                complete_through: watermark,
                ..WriteRequest::default()
            },
        )
        .await?;
        let limited = SearchRequest {
            max_staleness_ms: Some(5000),
            session: Some(self.session),
            ..filings::search(QUERY)
        };
        match self.client.search(&limited).await {
            Err(Error::Refused { status, error, .. }) if error.code == ErrorCode::TooStale => {
                print(format_args!("\n {status} {}: {}", error.code, error.message))
            }
            Err(error) => Err(error.into()),
            Ok(_) => bail!("a search was answered past its staleness limit"),
        }
    }

    async fn write(&mut self, index: Index, request: impl Into<WriteRequest>) -> Result<()> {
        self.session = self.session.merge(self.client.write(index, &request.into()).await?.session);
        Ok(())
    }

    async fn search(&mut self, request: SearchRequest) -> Result<SearchResponse> {
        let request = SearchRequest { session: Some(self.session), timeout_ms: Some(10_000), ..request };
        let response = self.client.search(&request).await?;
        self.session = response.session;
        let stages = response.stages.iter().map(|(index, stage)| {
            [
                index.to_string(),
                stage.commit.to_string(),
                format!("{} ms", stage.staleness_ms),
                stage.left_out.unwrap_or(0).to_string(),
            ]
        });
        print(format_args!(
            "\n > {}\n{}\n\n{}\n",
            request.text.unwrap_or_default(),
            table(["id", "score", "court", "title"], response.hits.iter().map(hit_row)),
            table(["stage", "commit", "age", "left out"], stages)
        ))?;
        Ok(response)
    }
}

fn hit_row(hit: &Hit) -> [String; 4] {
    let fields: serde_json::Value = serde_json::from_str(hit.fields.json()).unwrap_or_default();
    [
        hit.id.clone(),
        format!("{:.2}", hit.score),
        or_dash(fields["court"].as_str()),
        or_dash(fields["title"].as_str()),
    ]
}

fn shows(response: &SearchResponse, id: &str) -> bool {
    response.hits.iter().any(|hit| hit.id == id)
}

fn heading(text: &str) -> Result<()> {
    print(format_args!("\n{text}\n{}", "-".repeat(text.len())))
}
