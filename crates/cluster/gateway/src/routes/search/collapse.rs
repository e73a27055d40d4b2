//! Keeps only the first hit for each value of a field.
//!
//! Every page chooses under the first page's seals. So if a group's hit is sealed between two pages, no other takes its
//! place: that one might belong on a page that has been shown.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_core::{DocKey, Filter, Scalar, View, limits::MAX_HITS};
use tidemark_wire::shard::{
    Collapse, Count, Fetch, Fetched, GapsWanted, Group, PageWanted, Selection, SortPlace,
};

use super::attempt::Attempt;
use crate::{ranking::Ranked, view::Failure};

impl Attempt<'_> {
    /// The places in `ranking` of the candidates that are kept.
    pub(super) async fn best_of_groups(
        &self,
        view: View,
        ranking: &[Ranked],
        field: &str,
    ) -> Result<Vec<usize>, Failure> {
        let keys = Vec::from_iter(ranking.iter().map(|ranked| ranked.key));
        let groups = self.read_each(view, &keys, |fetched| group_of(&fetched?.fields, field)).await?;
        let mut seen = BTreeSet::new();
        Ok((0..groups.len()).filter(|&place| groups[place].is_none_or(|group| seen.insert(group))).collect())
    }

    /// A sorted page of the documents that come first in their groups. It may have more than the page's limit.
    ///
    /// `selection` has the first page's view. Those that are sealed in `view` are left out, since a cursor quotes its page's last place.
    pub(super) async fn first_of_groups(
        &self,
        selection: &Selection,
        view: View,
        mut page: PageWanted,
        field: &str,
    ) -> Result<Vec<SortPlace>, Failure> {
        let collapse = |only| Some(Collapse { field: field.into(), only });
        let wanted = page.limit as usize;
        let mut kept = Vec::new();
        page.collapse = collapse(None);
        loop {
            let mut next = self.firsts_of_partitions(selection, page.clone()).await?;
            let is_last = next.len() < page.limit as usize;
            next.truncate(page.limit as usize);
            page.after = next.last().map(|(place, _)| place.clone());

            // Another partition may have one of the same group on an earlier page.
            let groups = BTreeSet::from_iter(next.iter().filter_map(|&(_, group)| group));
            let mut firsts = BTreeMap::new();
            if !groups.is_empty() {
                let rivals = PageWanted { after: None, collapse: collapse(Some(groups)), ..page.clone() };
                for ((_, key), group) in self.firsts_of_partitions(selection, rivals).await? {
                    firsts.entry(group).or_insert(key);
                }
            }
            next.retain(|((_, key), group)| firsts.get(group).is_none_or(|first| first == key));
            if view != selection.view {
                let keys = Vec::from_iter(next.iter().map(|&((_, key), _)| key));
                let mut unsealed =
                    self.read_each(view, &keys, |fetched| fetched.is_some()).await?.into_iter();
                next.retain(|_| unsealed.next() == Some(true));
            }
            kept.extend(next.into_iter().map(|(place, _)| place));
            if is_last || kept.len() >= wanted {
                return Ok(kept);
            }
            page.limit = (4 * page.limit).min(MAX_HITS as u32);
        }
    }

    /// Fetches the documents, and keeps only what `read` makes of each. It gets `None` for one that is sealed in `view`.
    async fn read_each<T>(
        &self,
        view: View,
        keys: &[DocKey],
        read: impl Fn(Option<Fetched>) -> T,
    ) -> Result<Vec<T>, Failure> {
        let mut all = Vec::with_capacity(keys.len());
        for lot in keys.chunks(MAX_HITS) {
            let _room = self.pin.content.for_page(lot.len(), self.plan.wanted.deadline).await?;
            let lot = lot.to_vec();
            let fetched =
                self.pin.ask_by_key(lot.into_iter(), |keys| Fetch { view, keys, snippets: None }).await?;
            all.extend(fetched.into_iter().map(&read));
        }
        Ok(all)
    }

    async fn firsts_of_partitions(
        &self,
        selection: &Selection,
        page: PageWanted,
    ) -> Result<Vec<(SortPlace, Option<Group>)>, Failure> {
        let count = Count {
            selection: selection.clone(),
            facets: Vec::new(),
            facet_bytes: 0,
            page: Some(page),
            gaps: GapsWanted::default(),
        };
        let replies = self.pin.ask_all(&count).await?;
        let mut places =
            Vec::from_iter(replies.into_iter().flat_map(|reply| reply.page.into_iter().zip(reply.groups)));
        places.sort_unstable();
        Ok(places)
    }
}

fn group_of(fields: &str, field: &str) -> Option<Group> {
    let values = Scalar::all_of(Filter::read_fields(fields).get(field)?);
    Some(Group::of(&values.iter().map(Scalar::spelled).min()?))
}
