//! One index's writers, in a process of their own.
//!
//! Each writer has one batch in flight, so its watermark is simply how far it has got, and its commits are in
//! the order of its blocks.

use std::{process::Stdio, sync::Arc};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tidemark_api::{Op, Session, WriteRequest};
use tidemark_client::{Client, ClientOptions};
use tidemark_core::{Commit, Index};
use tidemark_workload::{BURST_FACTOR, Block, EVENTS_PER_BLOCK};
use tokio::{
    io::AsyncWriteExt,
    sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel},
};

use super::{
    Driver, LEDGER_TIME, PATIENCE,
    load::{remove_writer, wait_until_searchable},
};
use crate::{
    ledger::Ledger,
    options::{Part, Source},
    plan::{Plan, Seconds, tick},
    record::Batch,
    requests::{batch_limit, block_ops, writer_name},
};

/// A writer that is behind sends at up to this many times the source's rate.
const CATCH_UP_FACTOR: f64 = 5.0;

#[derive(Serialize, Deserialize)]
pub struct Orders {
    pub plan: Plan,
    pub source: Source,
    pub part: Part,
    pub index: Index,
}

/// Starts this program again as a fleet, and waits for its batches.
pub async fn run_process(connection: &ClientOptions, orders: Orders) -> Result<Vec<Batch>> {
    let mut child = tokio::process::Command::new(std::env::current_exe()?)
        .args(["bench", "fleet"])
        .envs(connection.environment())
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .context("cannot start a writer fleet")?;
    let mut line = serde_json::to_vec(&orders)?;
    line.push(b'\n');
    // The pipe stays open: the fleet stops if it closes.
    let mut input = child.stdin.take().expect("the input is piped");
    input.write_all(&line).await?;
    let output = child.wait_with_output().await?;
    ensure!(output.status.success(), "the {} fleet failed ({})", orders.index, output.status);
    Ok(serde_json::from_slice(&output.stdout)?)
}

/// The fleet's side: orders on standard input, batches on standard output.
pub async fn serve(client: Client) -> Result<()> {
    let line =
        std::io::stdin().lines().next().context("a fleet takes its orders from `tidemark bench run`")??;
    let Orders { plan, source, part, index } = serde_json::from_str(&line)?;
    std::thread::spawn(|| {
        std::io::stdin().lines().map_while(Result::ok).for_each(drop);
        std::process::exit(1);
    });
    let driver = Driver::new(client, &source, plan, part)?;
    driver.clock.sleep_until(LEDGER_TIME).await;
    Ledger::wait_for_run(&driver.client, &driver.plan).await?;
    let writers = part.share(driver.plan.traffic.writers).map(|number| {
        let writer = Writer { driver: driver.clone(), index, number };
        async { tokio::spawn(writer.run()).await? }
    });
    let batches = try_join_all(writers).await?.concat();
    Ok(serde_json::to_writer(std::io::BufWriter::new(std::io::stdout()), &batches)?)
}

struct Writer {
    driver: Arc<Driver>,
    index: Index,
    number: u64,
}

impl Writer {
    async fn run(self) -> Result<Vec<Batch>> {
        let (acknowledged, to_probe) = unbounded_channel();
        let (mut batches, times) = tokio::try_join!(self.write(acknowledged), self.probe(to_probe))?;
        batches.iter_mut().zip(times).for_each(|(batch, time)| batch.searchable = Some(time));
        // A failure here costs nothing: the next run removes what is left.
        remove_writer(&self.driver.client, self.index, self.number).await.ok();
        Ok(batches)
    }

    /// When each acknowledged commit was first seen by a search. One search at a time adds no load to a slow
    /// cluster, and its answer stands for every commit that it has reached.
    async fn probe(&self, mut acknowledged: UnboundedReceiver<Session>) -> Result<Vec<Seconds>> {
        let (mut times, mut reached, mut reached_at) = (Vec::new(), Commit::ZERO, 0.0);
        while let Some(session) = acknowledged.recv().await {
            if session.0[self.index] > reached {
                reached = wait_until_searchable(&self.driver.client, session).await?[self.index];
                reached_at = self.driver.clock.now();
            }
            times.push(reached_at);
        }
        Ok(times)
    }

    async fn write(&self, to_probe: UnboundedSender<Session>) -> Result<Vec<Batch>> {
        let Driver { client, plan, clock, .. } = &*self.driver;
        let give_up = plan.measured().end + PATIENCE.as_secs_f64();
        let mut batches = Vec::<Batch>::new();
        let mut next = Block(plan.first_block + self.number);
        let mut last_sent = 0.0;
        while plan.blocks().contains(&next.0) {
            clock.sleep_until(plan.send_time(self.index, next).max(last_sent + tick(self.index) / 2.0)).await;
            last_sent = self.stall_if_due().await.unwrap_or(last_sent);
            let now = clock.now();
            ensure!(now < give_up, "the {} fleet is still behind, {PATIENCE:?} after the end", self.index);
            let (ops, blocks) = self.take_due(next, now, now - last_sent);
            last_sent = now;

            let after = Block(next.0 + blocks * plan.traffic.writers);
            let mut write = WriteRequest::from(ops);
            // The plan fixed every change before the run, so the last batch was sent after these were made.
            write.stamp = batches.last().map(|batch| batch.commit);
            if !plan.traffic.no_watermarks {
                write.writer = Some(writer_name(self.index, self.number));
                write.complete_through = Some(plan.timestamp(now.min(plan.due(after) - 0.001)));
                let lead = client.clock_lead_ms(self.index, || plan.timestamp(clock.now()), PATIENCE).await;
                write.clock_lead_ms = Some(lead.with_context(|| format!("cannot write to {}", self.index))?);
            }
            let delivered = client.deliver(self.index, &write, PATIENCE).await;
            let delivered = delivered.with_context(|| format!("cannot write to {}", self.index))?;
            let (commit, previous) =
                (delivered.response.commit, batches.last().map_or(Commit::ZERO, |batch| batch.commit));
            batches.push(Batch {
                first: next,
                blocks,
                sent: now,
                acknowledged: clock.now(),
                commit,
                commit_time: plan.time_of(delivered.response.commit_time),
                deletes_commit: delivered.deletes_ahead.unwrap_or(commit),
                unsure_after: (delivered.failed > 0).then_some(previous),
                throttled: delivered.throttled,
                searchable: None,
            });
            if self.number == 0 {
                to_probe.send(delivered.response.session)?;
            }
            next = after;
        }
        Ok(batches)
    }

    /// Sleeps through the skew, if this is its fleet and its time, and returns when to catch up from.
    async fn stall_if_due(&self) -> Option<Seconds> {
        let Driver { plan, clock, .. } = &*self.driver;
        let (_, during) = plan.disturbance().filter(|_| plan.traffic.skew == Some(self.index))?;
        during.contains(&clock.now()).then_some(())?;
        clock.sleep_until(during.end).await;
        Some(during.end - tick(self.index))
    }

    /// The ops of the blocks that are due from `first` on, and the number of those blocks: at least one.
    fn take_due(&self, first: Block, now: Seconds, since_last: Seconds) -> (Vec<Op>, u64) {
        let Driver { corpus, plan, .. } = &*self.driver;
        let horizon = now.min(plan.due(first) + since_last * CATCH_UP_FACTOR);
        let room = batch_limit(&plan.corpus).saturating_sub(EVENTS_PER_BLOCK * BURST_FACTOR) as usize;
        let (burst, mut ops, mut blocks) = (plan.burst(), Vec::new(), 0);
        for block in plan.writer_blocks(first, u64::MAX) {
            if blocks > 0
                && (plan.due(block) > horizon || !plan.blocks().contains(&block.0) || ops.len() > room)
            {
                break;
            }
            let bursting = burst.as_ref().is_some_and(|burst| burst.covers(self.index, block));
            ops.extend(block_ops(corpus, self.index, block, bursting));
            blocks += 1;
        }
        (ops, blocks)
    }
}
