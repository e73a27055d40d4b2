//! Looking up what this cluster has of the filings that an export or an import concerns.

use std::{collections::BTreeMap, sync::Arc};

use futures::future::try_join_all;
use tidemark_api::ApiError;
use tidemark_core::{Commit, DocKey, HashedFilter};
use tidemark_wire::{
    seals::{Found, Position},
    shard::{ListRows, RowsOf},
};

use crate::{
    services::Services,
    view::{Failure, READ_TIMEOUT, Wanted},
};

/// The filings whose fields one call reads, in about a quarter of a second.
const SCANNED_AT_ONCE: u32 = 50_000;

impl Services {
    /// Reads at the keyword commit `least` or a later one, which it returns. The keys must ascend.
    pub(crate) async fn find_named(
        &self,
        keys: &[DocKey],
        least: Commit,
    ) -> Result<(Commit, Vec<Found>), ApiError> {
        let mut wanted = Wanted::within(READ_TIMEOUT);
        wanted.session.keyword = least;
        let found = self.views.pinned(&wanted, |pin| async move {
            let (view, from, pin) = (pin.view().await?, pin.first_readable().await?, &pin);
            let partition = |key: &DocKey| key.partition(pin.partitions());
            let lists = Vec::from_iter(keys.chunk_by(|a, b| partition(a) == partition(b)).map(
                |mut rest| async move {
                    let mut filings = Vec::new();
                    while let Some(first) = rest.first() {
                        let page = pin
                            .ask(partition(first), &ListRows { view, from, of: RowsOf::Keys(rest.to_vec()) })
                            .await?;
                        rest = &rest[rest.partition_point(|&key| page.last.is_none_or(|last| key <= last))..];
                        filings.extend(page.filings.into_iter().map(|it| (it.key, it)));
                    }
                    Ok::<_, Failure>(filings)
                },
            ));
            let mut rows = BTreeMap::from_iter(try_join_all(lists).await?.into_iter().flatten());
            let standings = pin.standings(view, keys.iter().copied()).await?;
            let found = keys.iter().zip(standings).map(|(&key, standing)| Found {
                key,
                rows: rows.remove(&key),
                standing,
            });
            Ok((view.at.keyword, found.collect()))
        });
        found.await
    }

    /// One page of the filings with a readable row that a filter matches, and the position of the next.
    pub(crate) async fn find_matches(
        &self,
        filters: &[Arc<HashedFilter>],
        least: Commit,
        Position { slot, after }: Position,
    ) -> Result<(Vec<Found>, Option<Position>), ApiError> {
        if filters.is_empty() {
            return Ok((Vec::new(), None));
        }
        let mut wanted = Wanted::within(READ_TIMEOUT);
        wanted.session.keyword = least;
        let found = self.views.pinned(&wanted, |pin| async move {
            let (view, from) = (pin.view().await?, pin.first_readable().await?);
            let (partition, slots) = pin.partition_with(slot);
            let of = RowsOf::Matches { filters: filters.to_vec(), after, limit: SCANNED_AT_ONCE };
            let page = pin.ask(partition, &ListRows { view, from, of }).await?;
            let keys = Vec::from_iter(page.filings.iter().map(|it| it.key));
            let found = page.filings.into_iter().zip(pin.standings(view, keys.into_iter()).await?);
            let found = found.map(|(rows, standing)| Found { key: rows.key, rows: Some(rows), standing });
            Ok((found.collect(), Position::next(page.last, slots.end)))
        });
        found.await
    }
}
