//! Opening a receipt: its answer, less the hits that may no longer be shown.
//!
//! Deletes and withholdings bind in every view at once, but a view that lags lacks the latest releases and puts. If those may
//! bring a hit back, it is judged again in a view that has all that was acknowledged.

use std::{collections::BTreeSet, sync::Arc};

use futures::future::try_join;
use tidemark_api::{ApiError, CheckedCitation, Hit, OpenedReceipt, ReceiptRequest, Stage, Stages};
use tidemark_core::{Commit, CommitStamp, Commits, DocKey, PerIndex, PutStamp, Timestamp};
use tidemark_seals::{LaterRules, Orders};
use tidemark_wire::shard::{Fetch, Fetched, Standing};
use tokio::time::timeout_at;

use super::{
    contents::{Contents, read},
    search::{sources, stated, without_sources},
};
use crate::{
    caller::Caller,
    error::overloaded,
    gateway::Gateway,
    heavy::off_thread,
    routes::reading::Reading,
    services::Services,
    view::{READ_TIMEOUT, Reader, Wanted},
};

/// A receipt's hits, and what is known of its history.
struct Case {
    hits: Vec<Hit>,
    stamps: Vec<PutStamp>,
    stages: Stages,
    /// For each index, the time through which it has kept the commits of the receipt's history, if it may have lost any.
    kept_through: PerIndex<Option<Timestamp>>,
    /// No ancestor gave it.
    is_own: bool,
    /// For a receipt of 0.3.0 or earlier, which has no stamps: the highest that a cited row can have, if that is known.
    highest_stamp: Option<PutStamp>,
}

impl Case {
    fn later_rules(&self, orders: &Orders) -> Vec<LaterRules> {
        let stage = &self.stages.keyword;
        let at = CommitStamp { commit: stage.commit, time: stage.commit_time, ..CommitStamp::default() };
        self.hits.iter().map(|hit| orders.later_rules(hit.fields.json(), hit.revisions.keyword, at)).collect()
    }

    /// Whether a hit is shown. Nothing, if a later view may show it. `current` is what searches show, if that has been fetched.
    fn judge(
        &self,
        place: usize,
        later: LaterRules,
        standing: &Standing,
        current: Option<&Fetched>,
    ) -> Option<bool> {
        let revisions = self.hits[place].revisions;
        let hidden = standing.sealed.max(standing.stays_withheld);
        if later == LaterRules::Unswept || revisions.values().any(|&revision| revision <= hidden) {
            return Some(false);
        }
        // A later rule's sweep may have come too late to find the cited text, so searches must show that very text.
        if later == LaterRules::Swept && !self.cites(place, current?) {
            let cited = (revisions.keyword, self.stamps.get(place));
            let is_replaced = current.is_some_and(|it| (it.revisions.keyword, Some(&it.stamp)) >= cited);
            return is_replaced.then_some(false);
        }
        self.is_surely_undeleted(place, standing).then_some(true)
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
    fn is_surely_undeleted(&self, place: usize, standing: &Standing) -> bool {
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

async fn are_shown(reader: Reader<'_>, wanted: &Wanted, keys: &[DocKey]) -> Result<bool, ApiError> {
    let found = reader.pinned(wanted, |pin| async move {
        let view = pin.view().await?;
        pin.ask_by_key(keys.iter().copied(), |keys| Fetch { view, keys, snippets: None }).await
    });
    Ok(found.await?.iter().all(Option::is_some))
}

impl Gateway {
    pub async fn open_receipt(
        &self,
        caller: &Caller,
        request: ReceiptRequest,
    ) -> Result<OpenedReceipt, ApiError> {
        self.reading(caller, Reading::Filings, |reader| self.sort_out_receipt(reader, request)).await
    }

    async fn sort_out_receipt(
        &self,
        reader: Reader<'_>,
        request: ReceiptRequest,
    ) -> Result<OpenedReceipt, ApiError> {
        let services @ Services { views, ring, .. } = self.services()?;
        let wanted = Wanted::within(READ_TIMEOUT);
        let turn = timeout_at(wanted.deadline, ring.openings.acquire()).await;
        let _turn = turn.map_err(|_| overloaded("too many receipts are being opened"))?;
        let (Contents { request, hits, stamps, stages, era, wall, sources: source_fields, findings }, key) =
            read(self.env(), ring, request.receipt, wanted.deadline).await?;

        let keys = &Vec::from_iter(hits.iter().map(|hit| DocKey::of(&hit.id)));
        let standings = reader.pinned(&wanted, |pin| async move {
            let view = pin.view().await?;
            Ok((pin.standings(view, keys.iter().copied()).await?, view.seals))
        });
        let ((standings, acknowledged), orders) =
            try_join(standings, services.seal_orders(wanted.deadline)).await?;
        let kept_through = PerIndex::from_fn(|index| key.losses.kept_through(index, era));
        // The rows of those releases are stamped by the log's own numbers, which say nothing of an ancestor's rows.
        let is_own = key.losses.backup().is_none();
        let own_commit = stages.keyword.commit.0.checked_sub(views.numbering().offsets.keyword);
        let highest_stamp = own_commit.filter(|_| is_own).map(|own| PutStamp::before(Commit(own)));
        let case = Arc::new(Case { hits, stamps, stages, kept_through, is_own, highest_stamp });

        let judged = case.clone();
        let filter = reader.caller.key().filter().cloned();
        let is_from_beyond = filter.is_some() && wall != reader.caller.wall_mark();
        let judge = move || {
            let fails = |fields: &str| filter.as_ref().is_some_and(|it| !it.passes(fields));
            // Its fields vouch for no other revision's number or scores.
            let is_mixed = |hit: &Hit| hit.revisions.values().any(|&it| it != hit.revisions.keyword);
            let is_walled = |hit: &Hit| fails(hit.fields.json()) || is_from_beyond && is_mixed(hit);
            let sources = if is_from_beyond { sources(&request) } else { Vec::new() };
            let were_shown =
                source_fields.len() == sources.len() && !source_fields.iter().any(|it| fails(it));
            (
                stated(request),
                (sources, were_shown),
                judged.later_rules(&orders),
                Vec::from_iter(judged.hits.iter().map(is_walled)),
            )
        };
        let (mut request, (sources, were_shown), later, mut are_walled) =
            off_thread(self.env(), wanted.deadline, judge).await?;
        // Filings that cite a walled one, or are like it, tell what it is.
        let may_be_told = sources.is_empty() || were_shown && are_shown(reader, &wanted, &sources).await?;
        if !may_be_told {
            request = without_sources(&request);
            are_walled.fill(true);
        }
        let mut verdicts = Vec::from_iter((0..keys.len()).map(|it| match are_walled[it] {
            true => Some(false),
            false => case.judge(it, later[it], &standings[it], None),
        }));

        // These views are later than the orders, so they have all that their sweeps have withheld. The first waits for nothing.
        for session in [Commits::default(), acknowledged] {
            let unsure = Vec::from_iter((0..keys.len()).filter(|&place| verdicts[place].is_none()));
            if unsure.is_empty() {
                break;
            }
            let (wanted, keys) =
                (Wanted { session, ..wanted }, &Vec::from_iter(unsure.iter().map(|&it| keys[it])));
            let now = reader.pinned(&wanted, |pin| async move {
                let view = pin.view().await?;
                let current =
                    pin.ask_by_key(keys.iter().copied(), |keys| Fetch { view, keys, snippets: None });
                try_join(pin.standings(view, keys.iter().copied()), current).await
            });
            let (standings, current) = now.await?;
            for ((place, standing), current) in unsure.into_iter().zip(standings).zip(current) {
                verdicts[place] = case.judge(place, later[place], &standing, current.as_ref());
            }
        }

        let mut opened = OpenedReceipt {
            request,
            hits: Vec::new(),
            citations: None,
            unchecked: None,
            withheld: Vec::new(),
            stages: stages
                .map(|stage| Stage { left_out: stage.left_out.filter(|_| !is_from_beyond), ..*stage }),
        };
        for ((rank, hit), is_shown) in (1..).zip(&case.hits).zip(verdicts) {
            match is_shown {
                Some(true) => opened.hits.push(hit.clone()),
                _ => opened.withheld.push(rank),
            }
        }
        if let Some((mut citations, unchecked)) = findings {
            let shown = BTreeSet::from_iter(opened.hits.iter().map(|hit| &hit.id));
            let is_shown =
                |citation: &CheckedCitation| citation.id.as_ref().is_none_or(|id| shown.contains(id));
            opened.withheld = (1..).zip(&citations).filter(|it| !is_shown(it.1)).map(|it| it.0).collect();
            citations.retain(is_shown);
            (opened.citations, opened.unchecked) = (Some(citations), Some(unchecked));
        }
        Ok(opened)
    }
}
