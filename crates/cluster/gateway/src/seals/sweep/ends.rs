//! The sweep for imported [old seals](tidemark_seals::EndedOrder::stands). Their own cluster's sweep could not find the rows that only this one has.
//!
//! One pass over all filings serves all such orders. The log lists them until it has ended, so any gateway can make it again.
//! A put from after the import is tested against them as it comes.

use std::{collections::BTreeSet, sync::Arc};

use tidemark_api::ApiError;
use tidemark_core::{Commit, HashedFilter, Index};
use tidemark_log::Submission;
use tidemark_seals::{EndedOrders, OrderChange, OrderId, Orders, Row};
use tidemark_wire::{
    seals::Position,
    shard::{FilingRows, ListRows},
};
use tokio::{
    sync::Mutex,
    time::{Instant, timeout_at},
};

use crate::{
    audit::DeleteList,
    error::from_log,
    ingest::SUBMIT_TIMEOUT,
    seals::branch::Branch,
    services::Services,
    view::{READ_TIMEOUT, Wanted},
};

/// The filings, or the orders, that one commit deals with.
const SAVED_AT_ONCE: usize = 2000;
/// The filings whose fields one call reads, in about a quarter of a second.
const SCANNED_AT_ONCE: u32 = 50_000;

/// How far this gateway's pass has come.
#[derive(Default)]
pub struct EndSweep(Mutex<Option<Pass>>);

struct Pass {
    /// Each with the commit of its import. An order that is lost and imported again has another.
    orders: BTreeSet<(OrderId, Commit)>,
    /// A keyword commit from after their import.
    least: Commit,
    next: Option<Position>,
    branch: Branch,
}

fn unswept(ended: &EndedOrders) -> BTreeSet<(OrderId, Commit)> {
    ended.iter().filter(|it| it.awaits_sweep()).map(|it| (it.id, it.binds_before)).collect()
}

impl Services {
    async fn ended_orders(&self) -> Result<Arc<EndedOrders>, ApiError> {
        Ok(self.seal_orders(Instant::now() + SUBMIT_TIMEOUT).await?.ended)
    }

    /// Begins no page after `until`. Returns how many orders still await a sweep.
    pub(super) async fn sweep_imported_ends(&self, until: Instant) -> Result<usize, ApiError> {
        if let Ok(mut pass) = timeout_at(until, self.ingest.sweeps.ended.0.lock()).await {
            self.go_on(&mut pass, until).await?;
        }
        Ok(unswept(&*self.ended_orders().await?).len())
    }

    async fn go_on(&self, pass: &mut Option<Pass>, until: Instant) -> Result<(), ApiError> {
        let soon = || Instant::now() + SUBMIT_TIMEOUT;
        let ended = self.ended_orders().await?;
        let orders = unswept(&ended);
        if orders.is_empty() {
            *pass = None;
            return Ok(());
        }
        let branch = self.branch().await?;
        pass.take_if(|it| !it.orders.is_subset(&orders) || it.branch != branch);
        if pass.is_none() {
            let least = self
                .log
                .submit(Index::Keyword, Submission::default(), soon())
                .await
                .map_err(from_log)?
                .commit;
            *pass = Some(Pass { orders, least, next: Some(Position::default()), branch });
        }
        let Some(Pass { orders, least, next, .. }) = pass else { return Ok(()) };
        let ids = Vec::from_iter(orders.iter().map(|&(id, _)| id));
        let filters = Vec::from_iter(ids.iter().filter_map(|&id| Some(ended.get(id)?.filter.clone())));
        while let Some(position) = *next {
            if Instant::now() >= until {
                return Ok(());
            }
            let (found, following) = self.scan(&filters, self.unless_lost(*least), position).await?;
            for found in found.chunks(SAVED_AT_ONCE) {
                self.withhold_found(found, &ended).await?;
            }
            *next = following;
        }
        let log = self.log_on(branch);
        log.place_fence(soon()).await.map_err(from_log)?;
        for ids in ids.chunks(SAVED_AT_ONCE) {
            log.change_orders(OrderChange::NoteSwept(ids.to_vec()), soon()).await.map_err(from_log)?;
        }
        Ok(())
    }

    /// One page of the filings with a readable row that a filter matches, and the position of the next.
    async fn scan(
        &self,
        filters: &[Arc<HashedFilter>],
        least: Commit,
        Position { slot, after }: Position,
    ) -> Result<(Vec<FilingRows>, Option<Position>), ApiError> {
        let mut wanted = Wanted::within(READ_TIMEOUT);
        wanted.session.keyword = least;
        let found = self.views.pinned(&wanted, |pin| async move {
            let (view, from) = (pin.view().await?, pin.first_readable().await?);
            let (partition, slots) = pin.partition_with(slot);
            let call = ListRows { view, from, filters: filters.to_vec(), after, limit: SCANNED_AT_ONCE };
            let page = pin.ask(partition, &call).await?;
            Ok((page.filings, Position::next(page.last, slots.end)))
        });
        found.await
    }

    async fn withhold_found(&self, found: &[FilingRows], ended: &Arc<EndedOrders>) -> Result<(), ApiError> {
        let orders = Orders { ended: ended.clone(), ..Orders::default() };
        let (mut doubts, mut listed) = (Submission::default(), DeleteList::default());
        for FilingRows { key, id, rows } in found {
            for it in rows {
                let row = Row { key: *key, version: it.version, fields: &it.fields };
                for doubt in orders.catch_with(&row, || it.digest, |order| order.awaits_sweep()) {
                    self.add_doubt(Some(id), doubt, &mut doubts, &mut listed);
                }
            }
        }
        if !doubts.facts.is_empty() {
            self.ingest.save(Index::Keyword, doubts, listed).await?;
        }
        Ok(())
    }
}
