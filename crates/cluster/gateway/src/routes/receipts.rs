//! Opening a receipt: its answer, less the hits that may no longer be shown.

use futures::future::try_join;
use tidemark_api::{ApiError, Hit, OpenedReceipt, ReceiptRequest, Stage, Stages};
use tidemark_core::{DocKey, PerIndex, Timestamp};
use tidemark_wire::{
    seals::PastSeal,
    shard::{Fetch, Fetched, GetStandings, Standing},
};
use tokio::time::timeout_at;

use crate::{
    error::overloaded,
    gateway::Gateway,
    heavy::off_thread,
    receipts::{Contents, read, stated},
    services::Services,
    view::{READ_TIMEOUT, Views, Wanted},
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
        let judge = move || {
            let Stage { commit, commit_time, .. } = stages.keyword;
            let later = rules.past_seals.iter().filter(|seal| seal.reach.includes(commit, commit_time));
            let covered =
                PastSeal::cover(later, hits.iter().map(|hit| (hit.revisions.keyword, hit.fields.json())));
            let judged = hits.into_iter().zip(standings).zip(covered).map(|((hit, standing), is_covered)| {
                if rules.seals(hit.fields.json()) || is_withheld(&hit, &stages, &standing, &kept_through) {
                    (hit, Verdict::Withheld)
                } else if is_covered {
                    (hit, Verdict::WithheldUnlessPublic)
                } else {
                    (hit, Verdict::Shown)
                }
            });
            (stated(request), Vec::from_iter(judged))
        };
        let (request, mut judged) = off_thread(self.env(), wanted.deadline, judge).await?;
        clear_public_hits(views, &wanted, &mut judged).await?;

        let mut opened = OpenedReceipt { request, hits: Vec::new(), withheld: Vec::new(), stages };
        for (rank, (hit, verdict)) in (1..).zip(judged) {
            match verdict {
                Verdict::Shown => opened.hits.push(hit),
                Verdict::Withheld | Verdict::WithheldUnlessPublic => opened.withheld.push(rank),
            }
        }
        Ok(opened)
    }
}

#[derive(PartialEq)]
enum Verdict {
    Shown,
    Withheld,
    /// Only a past seal covers it. One that was repeated after a loss also covers what was filed after the first.
    WithheldUnlessPublic,
}

/// Shows the hits in doubt that any search would show now, in the cited revision and with the cited fields.
async fn clear_public_hits(
    views: &Views,
    wanted: &Wanted,
    judged: &mut [(Hit, Verdict)],
) -> Result<(), ApiError> {
    let in_doubt = Vec::from_iter(judged.iter_mut().filter(|it| it.1 == Verdict::WithheldUnlessPublic));
    if in_doubt.is_empty() {
        return Ok(());
    }
    let keys = &Vec::from_iter(in_doubt.iter().map(|(hit, _)| DocKey::of(&hit.id)));
    let public = views.pinned(wanted, |pin| async move {
        let view = pin.view().await?;
        pin.ask_by_key(keys.iter().copied(), |keys| Fetch { view, keys, snippets: None }).await
    });
    for ((hit, verdict), public) in in_doubt.into_iter().zip(public.await?) {
        let is_cited =
            |it: Fetched| it.revisions.keyword == hit.revisions.keyword && it.fields == hit.fields.json();
        if public.is_some_and(is_cited) {
            *verdict = Verdict::Shown;
        }
    }
    Ok(())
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
