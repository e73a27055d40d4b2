//! Sweeps: sealing the matches that the keyword index had before an order.
//!
//! All that a sweep must remember is in the log, since an order is listed as unswept and what is sealed is never listed
//! again. So any gateway can carry on with it, and two may do so at once. The request that places an order sweeps for it,
//! page by page. Every gateway also looks out for a sweep that has stopped, and finishes it.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, future::join, stream};
use tidemark_api::{ApiError, ErrorCode, ListedDocument, SweepProgress};
use tidemark_core::{Commit, DocKey, Index, PerIndex, PutVersion};
use tidemark_log::Submission;
use tidemark_seals::{End, Fact, OrderChange, OrderId, StandingOrder, Veil};
use tokio::time::{Instant, sleep, timeout};

use super::{
    listing::{Listing, Page, described},
    soon,
};
use crate::{
    audit::{Audit, DeleteList},
    error::{from_log, not_found},
    gateway::Gateway,
    ingest::Unsaved,
    services::Services,
};

/// A sweep that has got no further in this time is taken to have lost its caller or its gateway.
const WATCH_PAUSE: Duration = Duration::from_secs(3);
/// The sweeps that run at once, after an import or a restore.
const SWEEPS_AT_ONCE: usize = 16;
/// The ends of this many sweeps share a commit.
const ENDED_TOGETHER: usize = 256;
/// One call sweeps for this long, so that no proxy gives up on it.
const CALL_TIME: Duration = Duration::from_secs(8);
/// The seal is in force without the vector indexes' deletes, so a page waits no longer than an election for them.
const VECTORS_PATIENCE: Duration = Duration::from_secs(3);

/// What one page of a sweep did.
#[derive(Default)]
pub struct Swept {
    pub documents: Vec<ListedDocument>,
    /// Where each index saved its deletes and veils, in the log's own numbers.
    pub commits: PerIndex<Option<Commit>>,
    /// The next page begins after this key, if there is one.
    pub last: Option<DocKey>,
}

pub fn lifted_meanwhile() -> ApiError {
    not_found("the rule was lifted meanwhile, so this request sealed nothing")
}

fn listing(order: &StandingOrder, least: Commit) -> Listing<'_> {
    Listing { filter: &order.order.filter, past_revisions: true, in_doubt: false, least }
}

impl Gateway {
    /// Sweeps for a while, for every order that needs it.
    pub async fn finish_sweeps(&self) -> Result<SweepProgress, ApiError> {
        let services = self.services()?;
        let until = Instant::now() + CALL_TIME;
        services.sweep_all(&services.unswept().await?, Some(until)).await?;
        Ok(SweepProgress { unswept: services.unswept().await?.len() })
    }
}

impl Services {
    pub async fn watch_sweeps(&self) {
        let mut last_look = Look::default();
        loop {
            sleep(WATCH_PAUSE).await;
            if let Err(error) = self.take_over_stopped_sweeps(&mut last_look).await
                && !last_look.unswept.is_empty()
            {
                tracing::warn!(
                    cause = error.message,
                    "a seal's sweep is unfinished, and will be tried again"
                );
            }
        }
    }

    async fn take_over_stopped_sweeps(&self, last_look: &mut Look) -> Result<(), ApiError> {
        let mut orders = self.unswept().await?;
        let mut look = Look { unswept: orders.iter().map(|it| it.order.id).collect(), next: None };
        if let Some(oldest) = orders.first() {
            let page = self.list(listing(oldest, Commit::ZERO), None).await?;
            let next = page.found.iter().find(|listed| listed.revision <= oldest.order.extent.through());
            look.next = Some((oldest.order.id, next.map(|listed| listed.key)));
        }
        let before = std::mem::replace(last_look, look);
        orders.retain(|it| before.next == last_look.next && before.unswept.contains(&it.order.id));
        self.sweep_all(&orders, None).await
    }

    /// Oldest first. An operator's rule that a lost commit may have lifted is left until an admin has confirmed it.
    async fn unswept(&self) -> Result<Vec<StandingOrder>, ApiError> {
        let mut orders =
            Vec::from_iter(self.standing_orders().await?.iter().filter(|it| !it.is_swept).cloned());
        if !orders.is_empty() {
            self.views.acknowledged().await?;
        }
        let doubted_at = self.rules_doubted_at();
        orders.retain(|it| !(it.is_own && it.order.is_rule() && Some(it.order.created) < doubted_at));
        orders.sort_by_key(|it| it.order.created);
        Ok(orders)
    }

    /// Begins no page after `until`.
    async fn sweep_all(&self, orders: &[StandingOrder], until: Option<Instant>) -> Result<(), ApiError> {
        for orders in orders.chunks(ENDED_TOGETHER).take_while(|_| is_before(until)) {
            let least = self.commit_after_orders().await?;
            let sweeps = Vec::from_iter(orders.iter().map(|order| self.sweep_pages(order, least, until)));
            let outcomes: Vec<_> = stream::iter(sweeps).buffered(SWEEPS_AT_ONCE).collect().await;
            let finished = orders.iter().zip(&outcomes).filter(|(_, outcome)| matches!(outcome, Ok(true)));
            self.end_sweeps(&Vec::from_iter(finished.map(|(order, _)| order))).await?;
            // An order that was lifted needs no more.
            if let Some(error) =
                outcomes.into_iter().filter_map(Result::err).find(|it| it.code != ErrorCode::NotFound)
            {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Returns whether it came to the last page.
    async fn sweep_pages(
        &self,
        order: &StandingOrder,
        least: Commit,
        until: Option<Instant>,
    ) -> Result<bool, ApiError> {
        let mut after = None;
        while is_before(until) {
            after = self.sweep_page(order, least, after).await?.last;
            if after.is_none() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The leader may show an order that no barrier covers yet. A sweep must read from a commit that does.
    pub(super) async fn commit_after_orders(&self) -> Result<Commit, ApiError> {
        Ok(self.log.submit(Index::Keyword, Submission::default(), soon()).await.map_err(from_log)?.commit)
    }

    /// `least` is the order's own commit, or a later one.
    pub(super) async fn sweep_page(
        &self,
        order: &StandingOrder,
        least: Commit,
        after: Option<DocKey>,
    ) -> Result<Swept, ApiError> {
        let Page { found, last } = self.list(listing(order, least), after).await?;
        let mut swept = Swept { last, ..Swept::default() };
        if found.is_empty() {
            return Ok(swept);
        }
        let writers_are_behind = self.writers_are_behind(None);
        let mut seals = Submission::default();
        let mut audited = DeleteList::default();
        for listed in found {
            let version = PutVersion { revision: listed.revision, stamp: listed.stamp };
            let veils = listed.matched.iter().map(|matched| Veil::new(listed.key, version, matched.clone()));
            let mut verdicts =
                Vec::from_iter(veils.map(|veil| order.sweep(veil, !listed.replaced, writers_are_behind)));
            verdicts.dedup();
            for verdict in verdicts {
                self.add_verdict(&listed.id, verdict, &mut seals, &mut audited);
            }
            swept.documents.push(described(listed, writers_are_behind));
        }
        swept.commits.keyword = self.save_under(order, &seals, &audited).await?;
        if swept.commits.keyword.is_none() {
            return Ok(Swept::default());
        }
        if !seals.deletes.is_empty() {
            let audited = audited.without_veils();
            let drop_vectors = async |index| {
                let deletes = Submission { deletes: seals.deletes.clone(), ..Submission::default() };
                let saved =
                    timeout(VECTORS_PATIENCE, self.ingest.save(index, deletes, audited.clone())).await;
                Some(saved.ok()?.ok()?.commit)
            };
            (swept.commits.dense, swept.commits.token) =
                join(drop_vectors(Index::Dense), drop_vectors(Index::Token)).await;
        }
        Ok(swept)
    }

    /// Saves a page's seals only while their order stands. Returns `None` if another gateway has finished the order. They
    /// bypass the queue, so they never wait for puts.
    async fn save_under(
        &self,
        order: &StandingOrder,
        seals: &Submission,
        audited: &DeleteList,
    ) -> Result<Option<Commit>, ApiError> {
        let id = order.order.id;
        let deadline = soon();
        loop {
            let orders = self.orders_of(id.rule).await?;
            if orders.standing.get(id).is_none() {
                let is_finished = orders.ended.get(id).is_some_and(|it| it.end != End::Withdrawn);
                return if is_finished && !order.order.is_rule() {
                    Ok(None)
                } else {
                    Err(lifted_meanwhile())
                };
            }
            let submission = Submission { screened: Some(orders.standing.version), ..seals.clone() };
            let submit = async { Ok(self.log.submit(Index::Keyword, submission, deadline).await?) };
            match self.ingest.audited(Index::Keyword, audited, submit).await {
                Err(Unsaved::RulesChanged) if Instant::now() < deadline => {}
                outcome => return Ok(Some(outcome?.commit)),
            }
        }
    }

    /// Notes that these orders have had their last pages. That ends those which are no rules.
    pub(super) async fn end_sweeps(&self, orders: &[&StandingOrder]) -> Result<(), ApiError> {
        if orders.is_empty() {
            return Ok(());
        }
        let fence = self.log.place_fence(soon()).await.map_err(from_log)?.commit;
        let swept_at = Some(self.views.numbering().outer(Index::Keyword, fence));
        let unswept = Vec::from_iter(orders.iter().filter(|order| !order.is_swept));
        let facts = Vec::from_iter(unswept.iter().map(|&&order| {
            let swept = StandingOrder { swept_at: order.swept_at.or(swept_at), ..order.clone() };
            if order.order.is_rule() { Fact::Standing(swept) } else { Fact::Ended(swept.ended()) }
        }));
        let change = OrderChange::NoteSwept(unswept.iter().map(|it| it.order.id).collect());
        let note = async { self.log.change_orders(change, soon()).await.map(drop).map_err(from_log) };
        Audit::of_facts(self.cluster, &facts).around(note, |()| "done".into()).await
    }
}

/// What a gateway saw when it last looked for sweeps that have stopped.
#[derive(Default)]
struct Look {
    unswept: BTreeSet<OrderId>,
    /// The oldest of them, and the first filing that it has yet to seal.
    next: Option<(OrderId, Option<DocKey>)>,
}

fn is_before(until: Option<Instant>) -> bool {
    until.is_none_or(|until| Instant::now() < until)
}
