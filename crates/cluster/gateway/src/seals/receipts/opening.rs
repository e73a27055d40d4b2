//! Opening a receipt: its answer, less the hits that may no longer be shown.

use std::sync::Arc;

use futures::future::try_join;
use tidemark_api::{ApiError, Hit, OpenedReceipt, ReceiptRequest, Stages};
use tidemark_core::{Commit, CommitStamp, DocKey, PerIndex, PutStamp, PutVersion, Revision, Timestamp, Veil};
use tidemark_seals::{Citation, Orders, Row, unjudged};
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
    is_after_backup: bool,
    origin: Origin,
}

/// Where a receipt lies in this cluster's history. Those of 0.3.0 and earlier have no stamps, so this must place their hits.
#[derive(Clone, Copy)]
struct Origin {
    /// The receipt's keyword commit, as clients saw it.
    commit: Commit,
    /// What a restore has added to this cluster's numbers.
    offset: u64,
    is_inherited: bool,
}

impl Origin {
    /// The highest stamp that this cluster can have for a cited row. None if a veil may cover the row, and nothing can tell.
    fn stamp(self, cited: Revision, veils: &[Veil]) -> Option<PutStamp> {
        match self.commit.0.checked_sub(self.offset).filter(|_| !self.is_inherited) {
            // The rows of those releases are stamped by the log's own numbers.
            Some(own) => Some(PutStamp::before(Commit(own))),
            None if veils.iter().any(|veil| veil.version.revision == cited && !veil.spares_earlier) => None,
            None => Some(PutStamp::before(self.commit.max(Commit(self.offset)))),
        }
    }
}

impl Case {
    /// `current` is the filing as a search would show it now.
    fn shows(&self, place: usize, current: Option<&Fetched>) -> bool {
        let hit = &self.hits[place];
        let standing = &self.standings[place];
        let key = DocKey::of(&hit.id);
        let stage = &self.stages.keyword;
        let unstated = || self.origin.stamp(hit.revisions.keyword, &standing.veils);
        let Some(stamp) = self.stamps.get(place).copied().or_else(unstated) else { return false };
        let cited = Row {
            key,
            version: PutVersion { revision: hit.revisions.keyword, stamp },
            fields: hit.fields.json(),
        };
        let citation = Citation {
            at: CommitStamp { commit: stage.commit, time: stage.commit_time, ..CommitStamp::default() },
            shown: current.map(|it| Row {
                key,
                version: PutVersion { revision: it.revisions.keyword, stamp: it.stamp },
                fields: &it.fields,
            }),
        };
        self.is_surely_undeleted(place)
            && !unjudged::withholds_hit(&standing.settled, &cited)
            && !self.orders.withholds(&cited, citation)
    }

    /// False if any of a hit's three revisions is deleted or under a doubt, or might be deleted by a delete that a restore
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
        let is_after_backup =
            key.losses.backup().is_some_and(|backup| backup.keyword < stages.keyword.commit_time);
        let origin = Origin {
            commit: stages.keyword.commit,
            offset: views.numbering().offsets.keyword,
            is_inherited: key.losses.backup().is_some(),
        };
        let case =
            Arc::new(Case { hits, stamps, standings, stages, orders, kept_through, is_after_backup, origin });

        let judged = case.clone();
        let judge = move || {
            (stated(request), Vec::from_iter((0..judged.hits.len()).map(|place| judged.shows(place, None))))
        };
        let (request, mut is_shown) = off_thread(self.env(), wanted.deadline, judge).await?;

        // An ended order also matches filings that came after it. What searches show now may clear those.
        let in_doubt = Vec::from_iter(
            (0..keys.len()).filter(|&place| !is_shown[place] && case.is_surely_undeleted(place)),
        );
        if !in_doubt.is_empty() && !case.orders.ended.is_empty() {
            let keys = &Vec::from_iter(in_doubt.iter().map(|&place| keys[place]));
            let current = views.pinned(&wanted, |pin| async move {
                let view = pin.view().await?;
                pin.ask_by_key(keys.iter().copied(), |keys| Fetch { view, keys, snippets: None }).await
            });
            let current = current.await?;
            let judged = case.clone();
            let judge_again = move || {
                for (place, current) in in_doubt.into_iter().zip(current) {
                    is_shown[place] = judged.shows(place, current.as_ref());
                }
                is_shown
            };
            is_shown = off_thread(self.env(), wanted.deadline, judge_again).await?;
        }

        let mut opened = OpenedReceipt { request, hits: Vec::new(), withheld: Vec::new(), stages };
        for ((rank, hit), is_shown) in (1..).zip(&case.hits).zip(is_shown) {
            match is_shown {
                true => opened.hits.push(hit.clone()),
                false => opened.withheld.push(rank),
            }
        }
        Ok(opened)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::{Condition, Filter, MatchedValues, Scalar};

    use super::*;

    #[test]
    fn an_unstamped_hit_passes_a_veil_only_if_it_surely_came_after_the_veiled_put() {
        const OFFSET: u64 = 1 << 50;
        let filter = Filter(vec![("docket".into(), Condition::AnyOf(vec![Scalar::Integer(7)]))]);
        let version = |stamp| PutVersion { revision: Revision(1), stamp };
        let is_shown = |commit, is_inherited, veiled| {
            let veils =
                [Veil::new(DocKey::of("a"), version(veiled), MatchedValues::of(&filter, r#"{"docket": 7}"#))];
            let stamp =
                Origin { commit: Commit(commit), offset: OFFSET, is_inherited }.stamp(Revision(1), &veils);
            stamp.is_some_and(|stamp| !veils[0].covers(version(stamp), || "{}"))
        };
        let born_in_20 = PutStamp::before(Commit(20));
        assert_eq!([19, 21].map(|commit| is_shown(OFFSET + commit, false, born_in_20)), [false, true]);
        assert_eq!([PutStamp::ZERO, born_in_20].map(|veiled| is_shown(21, true, veiled)), [false, false]);
    }
}
