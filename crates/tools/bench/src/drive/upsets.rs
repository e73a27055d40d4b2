//! What some hard cases do to the cluster in the middle of a run.

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tidemark_api::Op;
use tidemark_core::{Revision, limits::MAX_REVISION};
use tidemark_workload::document_id;

use super::{Driver, PATIENCE};
use crate::{plan::MASS_SEAL_INDEX, record::MassSeal};

const DELETES_PER_BATCH: usize = 10_000;

/// Seals all of the load's near-duplicates at once, for good.
pub(super) async fn mass_seal(driver: &Driver) -> Result<Vec<MassSeal>> {
    let Driver { client, plan, part, clock, .. } = driver;
    let Some(time) = plan.mass_seal_time().filter(|_| part.is_first()) else { return Ok(Vec::new()) };
    let documents: Vec<u64> =
        (0..plan.corpus.documents).filter(|&it| plan.corpus.is_near_duplicate(it)).collect();
    clock.sleep_until(time).await;
    let seal = async |documents: &[u64]| {
        let deletes: Vec<Op> =
            documents.iter().map(|&it| Op::delete(document_id(it), Revision(MAX_REVISION))).collect();
        let delivered =
            client.deliver(MASS_SEAL_INDEX, &deletes.into(), PATIENCE).await.context("cannot seal")?;
        ensure!(delivered.failed == 0, "the mass seal had to be sent twice, so its commit is not known");
        Ok(MassSeal { through_document: documents[documents.len() - 1], commit: delivered.response.commit })
    };
    try_join_all(documents.chunks(DELETES_PER_BATCH).map(seal)).await
}

/// Runs the user's commands that kill or slow a node or a zone, and undo that.
pub(super) async fn loss(driver: &Driver) -> Result<()> {
    let Driver { plan, part, clock, .. } = driver;
    for (command, time) in plan.loss().filter(|_| part.is_first()) {
        clock.sleep_until(time).await;
        let status = tokio::process::Command::new("sh").args(["-c", command]).status().await?;
        ensure!(status.success(), "`{command}` failed ({status})");
    }
    Ok(())
}
