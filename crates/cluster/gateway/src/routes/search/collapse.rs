//! Keeps only the first hit of each group.
//!
//! Every page chooses under the first page's seals, since a seal between pages may bring nothing new in. So if a group's hit
//! is sealed before its page, no other takes its place, and that page says that the list lacks a group.
//!
//! A wall binds as it is now, so no page can choose under the first one's. A sorted list ends with 410 once a match has crossed it.

use std::collections::{BTreeMap, BTreeSet};

use tidemark_api::{Hit, Warning, WarningCode};
use tidemark_core::{DocKey, Filter, Scalar, Since, View, limits::MAX_HITS};
use tidemark_wire::shard::{
    Collapse, Count, Fetch, Fetched, GapsWanted, Group, Grouping, ListGroups, PageWanted, Selection,
    SortPlace,
};

use super::attempt::{AtHand, Attempt};
use crate::{
    ranking::{Place, Ranked},
    view::Failure,
};

/// About the most groups that the partitions together send in one round. Each takes 16 bytes.
const GROUPS_AT_ONCE: u32 = 1 << 18;

/// It is given only for a group that has an unsealed match, so it tells no more than a new search at the same commits does.
fn groups_left_out() -> Warning {
    let message = "A seal since the first page has changed which filings come first in their groups, so this list lacks \
                   a group that still matches. Search again for the whole list, with `at` for the same commits.";
    Warning { code: WarningCode::GroupsLeftOut, field: None, message: message.into() }
}

/// A sorted page of the documents that come first in their groups.
pub(super) struct Firsts {
    /// They may be more than the page's limit.
    pub places: Vec<SortPlace>,
    /// What the next page must choose among.
    pub chosen_in: Place,
    pub warning: Option<Warning>,
}

impl Attempt<'_> {
    pub(super) fn grouping(&self) -> Option<Grouping> {
        Some(Grouping { fields: self.plan.collapse.clone()? })
    }

    /// As [`Self::page`], of the candidates that come first in their groups.
    pub(super) async fn best_of_groups(
        &self,
        view: View,
        ranking: &[Ranked],
        start: usize,
        at_hand: AtHand,
        grouping: &Grouping,
    ) -> Result<(Vec<Hit>, usize, Option<Warning>), Failure> {
        let keys = Vec::from_iter(ranking.iter().map(|ranked| ranked.key));
        let read = |fetched: Option<Fetched>| group_of(&fetched?.fields, grouping);
        let groups = self.read_each(self.first_view(view), &keys, read).await?;
        let mut seen = BTreeSet::new();
        let kept = (0..groups.len()).filter(|&place| groups[place].is_none_or(|group| seen.insert(group)));
        let kept = Vec::from_iter(kept.filter(|&place| place >= start));
        let rest = Vec::from_iter(kept.iter().map(|&place| ranking[place]));
        let (hits, passed) = self.page(view, &rest, 0, at_hand).await?;

        let mut is_lacking = false;
        if hits.len() < passed {
            let shown = BTreeSet::from_iter(hits.iter().map(|hit| DocKey::of(&hit.id)));
            let sealed = kept[..passed].iter().filter(|&&place| !shown.contains(&keys[place]));
            let headless = BTreeSet::from_iter(sealed.filter_map(|&place| groups[place]));
            let members =
                keys.iter().zip(&groups).filter(|(_, group)| group.is_some_and(|it| headless.contains(&it)));
            let members = Vec::from_iter(members.map(|(&key, _)| key));
            is_lacking = self.read_each(view, &members, |fetched| fetched.is_some()).await?.contains(&true);
        }
        Ok((hits, kept.get(passed).copied().unwrap_or(ranking.len()), is_lacking.then(groups_left_out)))
    }

    /// How many of the selected documents are not the first of their group.
    pub(super) async fn count_folded(
        &self,
        selection: Selection,
        grouping: Grouping,
    ) -> Result<u64, Failure> {
        let most = GROUPS_AT_ONCE / u32::from(self.pin.partitions());
        let mut call = ListGroups { selection, grouping, after: None, most };
        let mut distinct = 0;
        loop {
            let replies = self.pin.ask_all(&call).await?;
            // A partition whose run is full may have any group after that run's last.
            call.after =
                replies.iter().filter_map(|reply| reply.groups.get(most as usize - 1)).min().copied();
            let mut groups = Vec::from_iter(replies.iter().flat_map(|reply| &reply.groups));
            groups.retain(|&&group| call.after.is_none_or(|last| group <= last));
            groups.sort();
            groups.dedup();
            distinct += groups.len() as u64;
            if call.after.is_none() {
                return Ok(replies.iter().map(|reply| reply.members).sum::<u64>() - distinct);
            }
        }
    }

    /// `selection` has the first page's view. Those that are sealed in `view` are left out, since a cursor quotes its page's last place.
    pub(super) async fn first_of_groups(
        &self,
        selection: &Selection,
        view: View,
        mut page: PageWanted,
        grouping: &Grouping,
    ) -> Result<Firsts, Failure> {
        let collapse = |only| Some(Collapse { grouping: grouping.clone(), only });
        let wanted = page.limit as usize;
        let (mut kept, mut is_lacking) = (Vec::new(), false);
        page.collapse = collapse(None);
        loop {
            let (mut next, key_sum) = self.firsts_of_partitions(selection, page.clone()).await?;
            let passed = self.pin.is_walled().then_some(key_sum);
            self.plan.resume.map_or(Ok(()), |place| place.check_passed(|| passed))?;
            let is_last = next.len() < page.limit as usize;
            next.truncate(page.limit as usize);
            page.after = next.last().map(|(place, _)| place.clone());

            // Another partition may have one of the same group on an earlier page.
            let groups =
                BTreeSet::from_iter(next.iter().filter_map(|&(_, member)| member).map(|(group, _)| group));
            let mut firsts = BTreeMap::new();
            if !groups.is_empty() {
                let rivals = PageWanted { after: None, collapse: collapse(Some(groups)), ..page.clone() };
                let (mut rivals, _) = self.firsts_of_partitions(selection, rivals).await?;
                rivals.sort_by_key(|(_, member)| member.map(|(_, is_renewed)| is_renewed));
                for ((_, key), member) in rivals {
                    firsts.entry(member.map(|(group, _)| group)).or_insert(key);
                }
            }
            next.retain(|((_, key), member)| {
                firsts.get(&member.map(|(group, _)| group)).is_none_or(|first| first == key)
            });
            if view != selection.view {
                let keys = Vec::from_iter(next.iter().map(|&((_, key), _)| key));
                let mut unsealed =
                    self.read_each(view, &keys, |fetched| fetched.is_some()).await?.into_iter();
                let sealed = next.extract_if(.., |_| unsealed.next() != Some(true));
                let headless = BTreeSet::from_iter(sealed.filter_map(|(_, member)| Some(member?.0)));
                if !is_lacking && !headless.is_empty() {
                    let any = PageWanted {
                        after: None,
                        limit: 1,
                        collapse: collapse(Some(headless)),
                        ..page.clone()
                    };
                    let unsealed = Selection { view, ..selection.clone() };
                    is_lacking = !self.firsts_of_partitions(&unsealed, any).await?.0.is_empty();
                }
            }
            kept.extend(next.into_iter().map(|(place, _)| place));
            if is_last || kept.len() >= wanted {
                let chosen_in = Place { passed: Since(passed), ..Place::new(selection.view, 0) };
                return Ok(Firsts { places: kept, chosen_in, warning: is_lacking.then(groups_left_out) });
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

    /// With the sum of the partitions' [`key_sum`](tidemark_wire::shard::Counted::key_sum)s.
    async fn firsts_of_partitions(
        &self,
        selection: &Selection,
        page: PageWanted,
    ) -> Result<(Vec<(SortPlace, Option<(Group, bool)>)>, u64), Failure> {
        let count = Count {
            selection: selection.clone(),
            facets: Vec::new(),
            facet_bytes: 0,
            page: Some(page),
            gaps: GapsWanted::default(),
        };
        let replies = self.pin.ask_all(&count).await?;
        let key_sum = replies.iter().map(|reply| reply.key_sum.0).fold(0, u64::wrapping_add);
        let mut places =
            Vec::from_iter(replies.into_iter().flat_map(|reply| reply.page.into_iter().zip(reply.groups)));
        places.sort_unstable();
        Ok((places, key_sum))
    }
}

fn group_of(fields: &str, grouping: &Grouping) -> Option<Group> {
    let fields = Filter::read_fields(fields);
    let least = |field| Scalar::all_of(fields.get(field)?).iter().map(Scalar::spelled).min();
    let values = Vec::from_iter(grouping.fields.iter().map(least));
    grouping.group_of(values.iter().map(Option::as_deref))
}
