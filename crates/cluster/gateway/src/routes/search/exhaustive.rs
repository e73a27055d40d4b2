//! One attempt at a search that asks for a total, facets or an order.
//!
//! Every page counts and lists under the seals of its own barrier. A sorted page begins after the value and key
//! of the previous page's last hit, so a seal between pages only removes. [Collapsing](super::collapse) goes by the first page's seals,
//! and so does the list of what the legal ranking finds through other filings.

use std::collections::BTreeMap;

use futures::future::try_join;
use tidemark_api::{ApiError, Direction, SearchResponse};
use tidemark_core::{Commits, Index, PerIndex, View, limits::MAX_VALUE_BYTES};
use tidemark_text::Query;
use tidemark_wire::shard::{
    Count, Counted, FacetPart, FacetWanted, Further, Gather, PageWanted, Selection, Since, SortPlace,
};

use super::{
    attempt::{Attempt, answer},
    collapse::Firsts,
    legal::LegalAttempt,
    roles::Applied,
    since::voids_since,
};
use crate::{
    audit,
    ranking::{Commonest, Exhaustive, Place, Ranked, Reading},
    staleness::Evidence,
    view::Failure,
};

/// About the most that the partitions together send of facets in one round.
const FACET_BYTES: usize = 4 << 20;

impl Attempt<'_> {
    pub async fn run_exhaustive(&self, wanted: &Exhaustive) -> Result<SearchResponse, Failure> {
        let Self { plan, pin, .. } = self;
        let ((prepared, gather), view) = try_join(self.prepare(), pin.view()).await?;
        let mut evidence = Evidence::new(prepared[0].stamps, view.seals, plan.wanted.tolerate_missing);
        evidence.set_gaps(prepared.iter().map(|reply| &reply.gaps));
        // Neither a wait nor a refusal needs any counting.
        pin.stages(&evidence, &Index::ALL).await?;

        let fields = wanted.facets.as_deref().unwrap_or_default();
        let from_start = |field: &String| FacetWanted { field: field.clone(), from: String::new() };
        let mut applied = self.apply_roles().await?;
        let mut gather = Gather { view, filter: applied.filter.clone(), ..gather };
        if let Some(Reading { query, legal }) = &wanted.counted {
            gather.keyword = Some(self.stage_of(Query::clone(query)).await?);
            applied.legal =
                applied.legal.zip(legal.as_deref()).map(|(own, legal)| LegalAttempt { legal, ..own });
        }
        let mut count = Count {
            selection: self.selection(wanted, &applied, &gather).await?,
            facets: fields.iter().map(from_start).collect(),
            facet_bytes: (FACET_BYTES / usize::from(pin.partitions()) / fields.len().max(1)) as u32,
            page: wanted.sort.as_ref().map(|(field, direction)| PageWanted {
                field: field.clone(),
                is_descending: *direction == Direction::Desc,
                after: wanted.after.clone(),
                limit: plan.limit as u32 + 1,
                collapse: None,
            }),
            gaps: pin.gaps_wanted(),
        };
        let listed_in = self.first_view(view);
        let mut listed = count.selection.clone();
        if listed_in != view && count.page.is_some() {
            let first = self.selection(wanted, &applied, &Gather { view: listed_in, ..gather }).await?;
            listed = Selection { view, ..first };
        }
        let (mut places, mut folded, mut about_groups) = (Vec::new(), None, None);
        let mut chosen_in = Place::new(listed_in, 0);
        if let Some(grouping) = self.grouping().filter(|_| wanted.folded) {
            folded = Some(Box::pin(self.count_folded(count.selection.clone(), grouping)).await?);
        }
        if let Some(grouping) = self.grouping()
            && let Some(page) = count.page.take()
        {
            let selection = Selection { view: listed_in, ..listed };
            Firsts { places, chosen_in, warning: about_groups } =
                Box::pin(self.first_of_groups(&selection, view, page, &grouping)).await?;
        } else if listed != count.selection {
            let list = Count { selection: listed, facets: Vec::new(), page: count.page.take(), ..count };
            places.extend(pin.ask_all(&list).await?.into_iter().flat_map(|reply| reply.page));
        }
        let mut replies = pin.ask_all(&count).await?;
        places.extend(replies.iter_mut().flat_map(|reply| std::mem::take(&mut reply.page)));
        let audited = audit::read_keeper().map(|_| count.selection.clone());
        let facets = self.facets(count, take_facets(&mut replies)).await?;
        let cut = Vec::from_iter(facets.iter().filter(|(_, it)| it.has_more).map(|(field, _)| field.clone()));
        let facets = BTreeMap::from_iter(facets.into_iter().map(|(field, it)| (field, it.into_counts())));
        if let Some(selection) = audited {
            Box::pin(self.record_facets(&selection, &facets)).await?;
        }
        let total = wanted.total.then(|| replies.iter().map(|reply| reply.total).sum());
        let mut response = match wanted.sort {
            Some(_) => self.sorted_page(view, &applied, (places, chosen_in), replies, evidence).await?,
            None => self.run_in(std::future::ready(Ok(view))).await?,
        };
        (response.total, response.folded) = (total, folded);
        response.warnings.extend(applied.warning.filter(voids_since));
        response.warnings.extend(about_groups);
        if wanted.facets.is_some() {
            (response.facets, response.facets_cut) = (Some(facets), Some(cut));
        }
        Ok(response)
    }

    /// What matches in the view of `gather`.
    async fn selection(
        &self,
        wanted: &Exhaustive,
        applied: &Applied<'_>,
        gather: &Gather,
    ) -> Result<Selection, Failure> {
        let mut since = wanted.since.map(|commits| Since { commits, ..Since::default() });
        let mut further = Further::default();
        if let Some(since) = &mut since {
            if applied.warning.as_ref().is_some_and(voids_since) {
                since.commits = Commits::default();
            }
            if let Some(legal) = &applied.legal {
                (further, since.renewed) = Box::pin(legal.further_news(gather, since.commits)).await?;
            }
        } else if let Some(legal) = &applied.legal {
            further = Box::pin(legal.further_matches(gather)).await?;
        }
        let Gather { view, keyword, filter, same_revision, .. } = gather.clone();
        // The plan has refused any text without words but one that asks for everything.
        let keyword = keyword.filter(|stage| !stage.query.terms().is_empty());
        Ok(Selection { view, keyword, further, filter, same_revision, since })
    }

    /// Merges each partition's `runs` for `count`, and asks for the rest of any facet that they left unfinished.
    async fn facets(
        &self,
        mut count: Count,
        mut runs: Vec<Vec<FacetPart>>,
    ) -> Result<BTreeMap<String, Commonest>, Failure> {
        let mut facets = BTreeMap::<String, Commonest>::new();
        let (mut put_off, mut finished_bytes) = (Vec::new(), 0);
        count.page = None;
        loop {
            let mut partitions = Vec::from_iter(runs.into_iter().map(Vec::into_iter));
            let mut unfinished = Vec::new();
            for FacetWanted { field, .. } in count.facets {
                let runs = partitions.iter_mut().filter_map(Iterator::next).collect();
                let facet = facets.entry(field.clone()).or_default();
                match facet.add(runs) {
                    Some(from) => unfinished.push(FacetWanted { field, from }),
                    None => finished_bytes += facet.bytes(),
                }
            }
            if finished_bytes > MAX_VALUE_BYTES {
                let message = format!(
                    "the values of `facets` have over {MAX_VALUE_BYTES} bytes; ask for fewer fields, or narrow the search"
                );
                return Err(ApiError::too_large(message).into());
            }
            unfinished.append(&mut put_off);
            if unfinished.is_empty() {
                return Ok(facets);
            }
            // Long values may yet give way to commoner ones. Meanwhile only one facet grows, which bounds the memory.
            if facets.values().map(Commonest::bytes).sum::<usize>() > MAX_VALUE_BYTES {
                put_off = unfinished.split_off(1);
            }
            count.facets = unfinished;
            runs = take_facets(&mut self.pin.ask_all(&count).await?);
        }
    }

    async fn sorted_page(
        &self,
        view: View,
        applied: &Applied<'_>,
        (mut places, chosen_in): (Vec<SortPlace>, Place),
        replies: Vec<Counted>,
        mut evidence: Evidence,
    ) -> Result<SearchResponse, Failure> {
        let Self { plan, pin, .. } = self;
        evidence.set_gaps(replies.iter().map(|reply| &reply.gaps));
        let left_out = |index| replies.iter().map(|reply| reply.left_out[index]).fold(0, u32::saturating_add);
        evidence.left_out = Some(PerIndex::from_fn(left_out));

        places.sort_unstable();
        let cursor =
            (places.len() > plan.limit).then(|| plan.cursors.write(&(chosen_in, &places[plan.limit - 1])));
        let ranking = Vec::from_iter(places.into_iter().take(plan.limit).map(|(_, key)| Ranked::of(key)));
        let (hits, _) = self.page(view, &ranking, 0, Vec::new()).await?;
        let mut warnings = self.warnings(view, &applied.filter, &hits).await;
        warnings.extend(self.about_citations(view, applied.legal.as_ref(), &[]).await?);
        let stages = pin.stages(&evidence, &Index::ALL).await?;
        Ok(SearchResponse { cursor, warnings, ..answer(hits, stages, view) })
    }
}

fn take_facets(replies: &mut [Counted]) -> Vec<Vec<FacetPart>> {
    replies.iter_mut().map(|reply| std::mem::take(&mut reply.facets)).collect()
}
