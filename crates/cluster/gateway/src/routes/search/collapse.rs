//! Keeps only the first hit for each value of a field.
//!
//! Every page chooses under the first page's seals. So if a group's hit is sealed between two pages, no other takes its
//! place: that one might belong on a page that has been shown.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_core::{Filter, Scalar, View, limits::MAX_HITS};
use tidemark_wire::shard::{Collapse, Count, Fetch, GapsWanted, Group, PageWanted, Selection, SortPlace};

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
        let mut groups = Vec::with_capacity(ranking.len());
        for lot in ranking.chunks(MAX_HITS) {
            let _room = self.pin.content.for_page(lot.len(), self.plan.wanted.deadline).await?;
            let keys = Vec::from_iter(lot.iter().map(|ranked| ranked.key));
            let fetched =
                self.pin.ask_by_key(keys.into_iter(), |keys| Fetch { view, keys, snippets: None }).await?;
            groups.extend(fetched.into_iter().map(|fetched| group_of(&fetched?.fields, field)));
        }
        let mut seen = BTreeSet::new();
        Ok((0..groups.len()).filter(|&place| groups[place].is_none_or(|group| seen.insert(group))).collect())
    }

    /// A sorted page of the documents that come first in their groups. It may have more than the page's limit.
    pub(super) async fn first_of_groups(
        &self,
        selection: &Selection,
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
            kept.extend(next.into_iter().map(|(place, _)| place));
            if is_last || kept.len() >= wanted {
                return Ok(kept);
            }
            page.limit = (4 * page.limit).min(MAX_HITS as u32);
        }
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
