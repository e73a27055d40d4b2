//! Opening a receipt: its answer, less the hits that may no longer be shown.

use futures::future::try_join;
use tidemark_api::{ApiError, Hit, OpenedReceipt, ReceiptRequest, Stages};
use tidemark_core::{DocKey, PerIndex, Timestamp};
use tidemark_wire::shard::{GetStandings, Standing};
use tokio::time::timeout_at;

use crate::{
    error::overloaded,
    gateway::Gateway,
    heavy::off_thread,
    receipts::{Contents, read},
    services::Services,
    view::{READ_TIMEOUT, Wanted},
};

impl Gateway {
    pub async fn open_receipt(&self, request: ReceiptRequest) -> Result<OpenedReceipt, ApiError> {
        self.unless_closed(self.sort_out_receipt(request)).await
    }

    async fn sort_out_receipt(&self, request: ReceiptRequest) -> Result<OpenedReceipt, ApiError> {
        let Services { views, ingest, ring, .. } = self.services()?;
        let wanted = Wanted::within(READ_TIMEOUT);
        let turn = timeout_at(wanted.deadline, ring.openings.acquire()).await;
        let _turn = turn.map_err(|_| overloaded("too many receipts are being opened"))?;
        let (Contents { request, hits, stages, era }, key) =
            read(self.env(), ring, request.receipt, wanted.deadline).await?;

        let keys: &Vec<_> = &hits.iter().map(|hit| DocKey::of(&hit.id)).collect();
        let standings = views.pinned(&wanted, |pin| async move {
            let view = pin.view().await?;
            pin.ask_by_key(keys.iter().copied(), |keys| GetStandings { view, keys }).await
        });
        // A rule also covers the cited revisions that no index holds any more, which its sweep could not find.
        let (standings, rules) = try_join(standings, ingest.seal_rules(wanted.deadline)).await?;

        let kept_through = PerIndex::from_fn(|index| key.losses.kept_through(index, era));
        let sort_out = move || {
            let mut opened = OpenedReceipt { request, hits: Vec::new(), withheld: Vec::new(), stages };
            for (rank, (hit, standing)) in (1..).zip(hits.into_iter().zip(standings)) {
                match is_withheld(&hit, &stages, &standing, &kept_through) || rules.seals(hit.fields.json()) {
                    true => opened.withheld.push(rank),
                    false => opened.hits.push(hit),
                }
            }
            opened
        };
        off_thread(self.env(), wanted.deadline, sort_out).await
    }
}

/// Whether any of a hit's revisions is sealed, or might be under a seal that a restore or a forced recovery lost.
fn is_withheld(
    hit: &Hit,
    stages: &Stages,
    standing: &Standing,
    kept_through: &PerIndex<Option<Timestamp>>,
) -> bool {
    hit.revisions.iter().any(|(index, &revision)| {
        let held = standing.held[index];
        let is_known = match kept_through[index] {
            None => true,
            Some(kept) if stages[index].commit_time <= kept => held >= Some(revision),
            // A later revision proves nothing here: it may be the redaction of one that was lost.
            Some(_) => held == Some(revision),
        };
        revision <= standing.sealed || !is_known
    })
}
