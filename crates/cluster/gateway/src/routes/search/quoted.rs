//! Under `--audit-reads`, records the filings whose values a facet or a warning quotes.
//!
//! A title or a docket tells of the few filings that have it. A court singles out none, and its millions of ids would fill the log.
//! So a value that many have is recorded itself, as a hash. Whoever asks who learnt of a filing looks for its id and its values.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use futures::future::try_join;
use tidemark_core::{Condition, Scalar, TextHash};
use tidemark_wire::shard::{Count, Fetch, GapsWanted, PageWanted, Selection};

use super::attempt::Attempt;
use crate::view::Failure;

/// The filings that have a value are recorded if they are no more than this.
pub(super) const FEW: u16 = 10;
/// Each comes with its fields, so this bounds the memory.
const FETCHED_AT_ONCE: usize = 500;

/// The first 16 digits of the SHA-256 of `FIELD=VALUE`.
pub(super) fn hashed(field: &str, value: &str) -> String {
    TextHash::hex_of(&format!("{field}={value}"))[..16].into()
}

impl Attempt<'_> {
    pub(super) async fn record_facets(
        &self,
        selection: &Selection,
        facets: &BTreeMap<String, BTreeMap<String, u64>>,
    ) -> Result<(), Failure> {
        let (mut ids, mut common) = (BTreeSet::new(), Vec::new());
        for (field, counts) in facets {
            let (rare, others): (Vec<_>, Vec<_>) = counts.iter().partition(|it| *it.1 <= FEW.into());
            common.extend(others.into_iter().map(|(value, _)| hashed(field, value)));
            let values = rare.into_iter().map(|(value, _)| Scalar::Text(value.clone())).collect();
            ids.extend(self.ids_with(selection.clone(), field, values).await?);
        }
        self.record_quoted("facets", &Vec::from_iter(ids), &common).await
    }

    /// `ids` are of the filings behind rare values, and the `common` ones are [`hashed`].
    pub(super) async fn record_quoted(
        &self,
        what: &str,
        ids: &[String],
        common: &[String],
    ) -> Result<(), Failure> {
        try_join(self.pin.record(what, ids), self.pin.record("values", common)).await.map(drop)
    }

    /// The ids of the filings in `selection` that have one of these values, each of which [`FEW`] have.
    pub(super) async fn ids_with(
        &self,
        mut selection: Selection,
        field: &str,
        values: Vec<Scalar>,
    ) -> Result<Vec<String>, Failure> {
        if values.is_empty() {
            return Ok(Vec::new());
        }
        let (view, limit) = (selection.view, u32::from(FEW) * values.len() as u32);
        Arc::make_mut(&mut selection.filter).0.push((field.into(), Condition::AnyOf(values)));
        let page =
            Some(PageWanted { field: PageWanted::ORDER_OF_IDS.into(), limit, ..PageWanted::default() });
        let count =
            Count { selection, facets: Vec::new(), facet_bytes: 0, page, gaps: GapsWanted::default() };
        let places = Vec::from_iter(self.pin.ask_all(&count).await?.into_iter().flat_map(|reply| reply.page));
        let mut ids = Vec::new();
        for places in places.chunks(FETCHED_AT_ONCE) {
            let keys = Vec::from_iter(places.iter().map(|&(_, key)| key));
            let filings = self.pin.ask_by_key(keys.into_iter(), |keys| Fetch { view, keys, snippets: None });
            ids.extend(filings.await?.into_iter().flatten().map(|filing| filing.id));
        }
        Ok(ids)
    }
}
