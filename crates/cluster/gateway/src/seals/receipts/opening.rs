//! Opening a receipt: its answer, less the hits that may no longer be shown.

use std::sync::Arc;

use futures::future::try_join;
use tidemark_api::{ApiError, Hit, OpenedReceipt, ReceiptRequest, Stages};
use tidemark_core::{Commit, CommitStamp, DocKey, PerIndex, PutStamp, Timestamp};
use tidemark_seals::{LaterRules, Orders};
use tidemark_wire::shard::{Fetch, Fetched, Standing};
use tokio::time::timeout_at;

use super::{
    contents::{Contents, read},
    search::stated,
};
use crate::{
    error::overloaded,
    gateway::Gateway,
    heavy::off_thread,
    routes::reading::Reading,
    services::Services,
    view::{READ_TIMEOUT, Wanted},
};

/// A receipt's hits, and all that decides whether they are shown.
struct Case {
    hits: Vec<Hit>,
    stamps: Vec<PutStamp>,
    standings: Vec<Standing>,
    stages: Stages,
    orders: Orders,
    /// For each index, the time through which it has kept the commits of the receipt's history, if it may have lost any.
    kept_through: PerIndex<Option<Timestamp>>,
    /// No ancestor gave it.
    is_own: bool,
    /// For a receipt of 0.3.0 or earlier, which has no stamps: the highest that a cited row can have, if that is known.
    highest_stamp: Option<PutStamp>,
}

/// What becomes of a hit.
#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Shown,
    Withheld,
    /// A later rule matches it, and that rule's sweep may have come too late to find the cited text. So it is shown only if
    /// searches show that very text.
    ShownIfCurrent,
}

impl Case {
    fn judge(&self, place: usize) -> Outcome {
        if !self.is_surely_undeleted(place) {
            return Outcome::Withheld;
        }
        let (hit, stage) = (&self.hits[place], &self.stages.keyword);
        let at = CommitStamp { commit: stage.commit, time: stage.commit_time, ..CommitStamp::default() };
        match self.orders.later_rules(hit.fields.json(), hit.revisions.keyword, at) {
            LaterRules::None => Outcome::Shown,
            LaterRules::Swept => Outcome::ShownIfCurrent,
            LaterRules::Unswept => Outcome::Withheld,
        }
    }

    /// Another put of the cited revision may be its redaction, or a draft that a restore brought back.
    fn cites(&self, place: usize, current: &Fetched) -> bool {
        let hit = &self.hits[place];
        let is_that_put = match self.stamps.get(place) {
            // A text that is sent again gets a new stamp. Another history may have had another text between the two.
            Some(stamp) if self.is_own && self.kept_through.keyword.is_none() => {
                (current.first_stamp..=current.stamp).contains(stamp)
            }
            Some(stamp) => [current.first_stamp, current.stamp].contains(stamp),
            None => Some(current.first_stamp) <= self.highest_stamp,
        };
        is_that_put
            && current.revisions.keyword == hit.revisions.keyword
            && current.fields == hit.fields.json()
    }

    /// False if any of a hit's three revisions is deleted or withheld, or might be deleted by a delete that a restore
    /// or a forced recovery lost.
    fn is_surely_undeleted(&self, place: usize) -> bool {
        let standing = &self.standings[place];
        self.hits[place].revisions.iter().all(|(index, &revision)| {
            let held = standing.held[index];
            let is_known = match self.kept_through[index] {
                None => true,
                Some(kept) if self.stages[index].commit_time <= kept => held >= Some(revision),
                // A later revision proves nothing here: it may be the redaction of one that was lost.
                Some(_) => held == Some(revision),
            };
            revision > standing.sealed && standing.doubt_over(revision).is_none() && is_known
        })
    }
}

impl Gateway {
    pub async fn open_receipt(&self, request: ReceiptRequest) -> Result<OpenedReceipt, ApiError> {
        self.reading(Reading::Filings, self.sort_out_receipt(request)).await
    }

    async fn sort_out_receipt(&self, request: ReceiptRequest) -> Result<OpenedReceipt, ApiError> {
        let services @ Services { views, ring, .. } = self.services()?;
        let wanted = Wanted::within(READ_TIMEOUT);
        let turn = timeout_at(wanted.deadline, ring.openings.acquire()).await;
        let _turn = turn.map_err(|_| overloaded("too many receipts are being opened"))?;
        let (Contents { request, hits, stamps, stages, era }, key) =
            read(self.env(), ring, request.receipt, wanted.deadline).await?;

        let keys = &Vec::from_iter(hits.iter().map(|hit| DocKey::of(&hit.id)));
        let standings = views.pinned(&wanted, |pin| async move {
            let view = pin.view().await?;
            pin.standings(view, keys.iter().copied()).await
        });
        let (standings, orders) = try_join(standings, services.seal_orders(wanted.deadline)).await?;
        let kept_through = PerIndex::from_fn(|index| key.losses.kept_through(index, era));
        // The rows of those releases are stamped by the log's own numbers, which say nothing of an ancestor's rows.
        let is_own = key.losses.backup().is_none();
        let own_commit = stages.keyword.commit.0.checked_sub(views.numbering().offsets.keyword);
        let highest_stamp = own_commit.filter(|_| is_own).map(|own| PutStamp::before(Commit(own)));
        let case =
            Arc::new(Case { hits, stamps, standings, stages, orders, kept_through, is_own, highest_stamp });

        let judged = case.clone();
        let judge =
            move || (stated(request), Vec::from_iter((0..judged.hits.len()).map(|it| judged.judge(it))));
        let (request, mut outcomes) = off_thread(self.env(), wanted.deadline, judge).await?;

        // This view is later than the orders, so it has all that their sweeps have withheld.
        let unsure =
            Vec::from_iter((0..keys.len()).filter(|&place| outcomes[place] == Outcome::ShownIfCurrent));
        if !unsure.is_empty() {
            let keys = &Vec::from_iter(unsure.iter().map(|&place| keys[place]));
            let current = views.pinned(&wanted, |pin| async move {
                let view = pin.view().await?;
                pin.ask_by_key(keys.iter().copied(), |keys| Fetch { view, keys, snippets: None }).await
            });
            for (place, current) in unsure.into_iter().zip(current.await?) {
                if current.is_some_and(|current| case.cites(place, &current)) {
                    outcomes[place] = Outcome::Shown;
                }
            }
        }

        let mut opened = OpenedReceipt { request, hits: Vec::new(), withheld: Vec::new(), stages };
        for ((rank, hit), outcome) in (1..).zip(&case.hits).zip(outcomes) {
            match outcome {
                Outcome::Shown => opened.hits.push(hit.clone()),
                Outcome::Withheld | Outcome::ShownIfCurrent => opened.withheld.push(rank),
            }
        }
        Ok(opened)
    }
}
