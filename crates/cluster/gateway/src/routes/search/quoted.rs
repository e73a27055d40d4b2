//! Under `--audit-reads`, records the filings whose values a facet or a warning quotes.
//!
//! A title or a docket tells of the few filings that have it. A court singles out none, and its millions of ids would fill the log.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tidemark_core::{Condition, Scalar};
use tidemark_wire::shard::{Count, Fetch, GapsWanted, PageWanted, Selection};

use super::attempt::Attempt;
use crate::view::Failure;

/// The filings that have a value are recorded if they are no more than this.
pub(super) const FEW: u16 = 10;
/// Each comes with its fields, so this bounds the memory.
const FETCHED_AT_ONCE: usize = 500;

impl Attempt<'_> {
    pub(super) async fn record_facets(
        &self,
        selection: &Selection,
        facets: &BTreeMap<String, BTreeMap<String, u64>>,
    ) -> Result<(), Failure> {
        let mut ids = BTreeSet::new();
        for (field, counts) in facets {
            let rare = counts.iter().filter(|(_, filings)| **filings <= FEW.into());
            let values = rare.map(|(value, _)| Scalar::Text(value.clone())).collect();
            ids.extend(self.ids_with(selection.clone(), field, values).await?);
        }
        self.pin.record("facets", &Vec::from_iter(ids)).await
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
