//! What earlier runs did to a cluster, kept in the cluster itself so that any machine can go on from there.
//!
//! The ledger is one more document, with no words and zero vectors, so no search finds it. All three indexes
//! hold it, or two of them would count as stale.

use std::{ops::Range, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidemark_api::{Fields, Op, ReadRequest, Session, Tokens, Wait, WriteRequest};
use tidemark_client::Client;
use tidemark_core::{Index, Revision};
use tidemark_workload::{Block, CorpusShape};
use tokio::time::{Instant, sleep};

use crate::{drive::PATIENCE, plan::Plan};

pub const LEDGER_ID: &str = "bench-ledger";
/// Covers the generator too: what one version loaded, another cannot check.
const VERSION: u32 = 2;
const READ_PAUSE: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Burst {
    pub index: Index,
    pub blocks: Range<u64>,
}

impl Burst {
    pub fn covers(&self, index: Index, block: Block) -> bool {
        self.index == index && self.blocks.contains(&block.0)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ledger {
    pub corpus: CorpusShape,
    /// The number of documents at the end of each step of the load. The last step may have been cut short.
    #[serde(default)]
    load_steps: Vec<u64>,
    runs: u64,
    /// The blocks that the last run set out to deliver. It may have been cut short.
    pub last_run: Range<u64>,
    pub last_writers: u64,
    pub bursts: Vec<Burst>,
    #[serde(default)]
    pub mass_sealed: bool,
}

/// The ledger document's fields, whose values cannot be objects.
#[derive(Serialize, Deserialize)]
struct Stored {
    version: u32,
    ledger: String,
}

impl Ledger {
    /// For a load of the documents below `up_to`.
    pub fn new(corpus: CorpusShape, up_to: u64) -> Self {
        Self {
            corpus,
            load_steps: vec![up_to],
            runs: 0,
            last_run: 0..0,
            last_writers: 0,
            bursts: Vec::new(),
            mass_sealed: false,
        }
    }

    pub fn with_load_step(mut self, up_to: u64) -> Self {
        self.load_steps.push(up_to);
        self
    }

    /// The documents of the load's last step. Those past it are not loaded.
    pub fn last_load_step(&self) -> Range<u64> {
        match self.load_steps[..] {
            [] => 0..self.corpus.documents,
            [end] => 0..end,
            [.., start, end] => start..end,
        }
    }

    pub fn with_run(&self, plan: &Plan) -> Self {
        let bursts = self.bursts.iter().cloned().chain(plan.burst()).collect();
        Self {
            load_steps: self.load_steps.clone(),
            runs: self.runs + 1,
            last_run: plan.blocks(),
            last_writers: plan.traffic.writers,
            bursts,
            corpus: plan.corpus,
            mass_sealed: self.mass_sealed || plan.traffic.mass_seal,
        }
    }

    pub async fn read(client: &Client, session: Session) -> Result<Option<Self>> {
        let request =
            ReadRequest { ids: vec![LEDGER_ID.into()], session: Some(session), ..Default::default() };
        let found = client.read(Index::Keyword, &request).await?.documents.pop();
        let Some(fields) = found.and_then(|document| document.fields) else { return Ok(None) };
        let stored: Stored =
            serde_json::from_str(fields.json()).context("the benchmark's ledger is damaged")?;
        ensure!(
            stored.version == VERSION,
            "another version of `tidemark bench` loaded this cluster; use a new one"
        );
        Ok(Some(serde_json::from_str(&stored.ledger)?))
    }

    /// Returns once the saved ledger has this run.
    pub async fn wait_for_run(client: &Client, plan: &Plan) -> Result<()> {
        let give_up = Instant::now() + PATIENCE;
        loop {
            match Self::read(client, Session::default()).await {
                Ok(Some(ledger)) if ledger.last_run == plan.blocks() => return Ok(()),
                _ if Instant::now() < give_up => sleep(READ_PAUSE).await,
                Ok(_) => {
                    bail!("part 1 has not noted this run in the ledger; start it, with the same options")
                }
                Err(error) => return Err(error.context("cannot read the benchmark's ledger")),
            }
        }
    }

    pub async fn write(&self, client: &Client) -> Result<()> {
        let revision = Revision(self.runs + self.load_steps.len().max(1) as u64);
        let fields = Fields::from_value(&Stored { version: VERSION, ledger: serde_json::to_string(self)? })?;
        let CorpusShape { dense_dims, token_dims, .. } = self.corpus;
        let puts = [
            (Index::Dense, Op::put_vector(LEDGER_ID, revision, vec![0.0; dense_dims])),
            (
                Index::Token,
                Op::put_tokens(LEDGER_ID, revision, Tokens::new(vec![0.0; token_dims], token_dims)),
            ),
            (Index::Keyword, Op::put_text(LEDGER_ID, revision, "", Some(fields))),
        ];
        for (index, put) in puts {
            let write = WriteRequest { wait: Some(Wait::Searchable), ..vec![put].into() };
            client.deliver(index, &write, PATIENCE).await.context("cannot write the benchmark's ledger")?;
        }
        Ok(())
    }
}
