//! A search: prepare beside the barrier, gather, merge, and fetch one page.
//!
//! A later page gathers under the first page's seals, which gives the same ranking bit for bit. It then
//! fetches and counts under its own barrier's, which can only remove.

mod admission;
mod cursor;
pub mod encode;
mod merge;
mod plan;

use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use tidemark_api::{ApiError, Fields, Hit, SearchRequest, SearchResponse, Session, Snippet};
use tidemark_core::{Index, View};
use tidemark_env::Lane;
use tidemark_text::Statistics;
use tidemark_wire::shard::{
    DenseStage, Fetch, Fetched, GapsWanted, Gather, Gathered, KeywordStage, Prepare, Prepared,
};
use tokio::time::{Instant, timeout_at};

pub use admission::Admission;
pub use cursor::Cursors;
use cursor::Place;
use merge::{Merged, Ranked, first_depth};
use plan::Plan;
pub use plan::{check_timeout, checked_filter};

use crate::{
    cluster::Cluster,
    error::overloaded,
    shards::Pace,
    staleness::Evidence,
    view::{Failure, Pin},
};

/// More would only queue on the shards' few threads for them, holding memory there.
pub const MAX_HEAVY_SEARCHES: usize = 32;

/// A longer text is parsed off the threads that serve other searches.
const INLINE_TEXT_BYTES: usize = 16 << 10;

/// A page that mass sealing has emptied asks for ever more keys at once, up to this many.
const MAX_FETCH_KEYS: usize = 1000;

fn shed() -> ApiError {
    overloaded("there are more searches than can be answered in time")
}

impl Cluster {
    pub fn check_search_room(&self) -> Result<(), ApiError> {
        if self.admission.has_room() { Ok(()) } else { Err(shed()) }
    }

    pub async fn search(&self, request: SearchRequest) -> Result<SearchResponse, ApiError> {
        let plan = if request.text.as_ref().is_some_and(|text| text.len() > INLINE_TEXT_BYTES) {
            let (settings, id) = (self.settings.clone(), self.id);
            self.env.run(Lane::Heavy, move || Plan::new(request, &settings, id)).await?
        } else {
            Plan::new(request, &self.settings, self.id)?
        };
        let response = self.pinned(&plan.wanted, |pin| self.admit(&plan, pin)).await?;
        self.waves.note_answered(response.at());
        // A later page or a cited search is old by choice, which says nothing of the cluster's health.
        if plan.wanted.at.values().all(Option::is_none) {
            self.metrics.note_stages(&response.stages);
        }
        Ok(response)
    }

    async fn admit(&self, plan: &Plan, pin: Pin<'_>) -> Result<SearchResponse, Failure> {
        let search = Attempt { cluster: self, plan, pin };
        if plan.pace == Pace::Slow {
            let turn = timeout_at(plan.wanted.deadline, self.heavy_searches.acquire()).await;
            let _turn = turn.map_err(|_| overloaded("too many long or exact searches are waiting"))?;
            return search.run().await;
        }
        let permit = self.admission.admit(Instant::now());
        let permit = permit.ok_or_else(shed)?;
        let response = search.run().await?;
        permit.finish(Instant::now());
        Ok(response)
    }
}

struct Attempt<'a> {
    cluster: &'a Cluster,
    plan: &'a Plan,
    pin: Pin<'a>,
}

impl Attempt<'_> {
    async fn run(&self) -> Result<SearchResponse, Failure> {
        let Self { cluster, plan, pin } = self;
        let mut end_step = cluster.metrics.search_steps(plan.wanted.arrived);
        end_step("pin");
        let ((prepared, gather), view) = try_join(self.prepare(), pin.view()).await?;
        end_step("prepare");
        let mut evidence = Evidence::new(prepared[0].stamps, view.seals, plan.wanted.tolerate_missing);
        evidence.set_gaps(prepared.iter().map(|reply| &reply.gaps));
        // Neither a wait nor a refusal needs any gathering.
        pin.stages(&evidence, &Index::ALL).await?;
        let gather = Gather { gaps: pin.gaps_wanted(), ..gather };

        let first = plan.resume.unwrap_or(Place { view, offset: 0 });
        let first_view = View { at: view.at, seals: first.view.seals.merge(view.at) };
        let (mut replies, mut merged) = self.gather(Gather { view: first_view, ..gather.clone() }).await?;
        let (ranking, cut_at) = (merged.rank(plan.order()), merged.is_cut().then_some(plan.candidates));
        if first_view != view {
            (replies, merged) = self.gather(Gather { view, tokens: None, ..gather }).await?;
        }
        end_step("gather");
        evidence.left_out = Some(merged.left_out(&replies));
        evidence.set_gaps(replies.iter().map(|reply| &reply.gaps));
        pin.stages(&evidence, &Index::ALL).await?;

        let (hits, offset) = self.page(view, &ranking, first.offset as usize).await?;
        end_step("fetch");
        let next = Place { view: first_view, offset: offset as u32 };
        let stages = pin.stages(&evidence, &Index::ALL).await?;
        Ok(SearchResponse {
            hits,
            stages,
            oldest_commit_time: stages.values().map(|stage| stage.commit_time).min().unwrap_or_default(),
            staleness_ms: stages.values().map(|stage| stage.staleness_ms).max().unwrap_or_default(),
            session: Session(view.at),
            cursor: (offset < ranking.len()).then(|| plan.cursors.write(&next)),
            cut_at,
            receipt: None,
        })
    }

    /// Learns the commits' stamps and statistics, and builds the call that gathers, all but what the barrier tells.
    async fn prepare(&self) -> Result<(Vec<Prepared>, Gather), Failure> {
        let Self { cluster, plan, pin } = self;
        let gaps = plan.wanted.max_staleness_ms.map(|_| pin.gaps_wanted());
        let prepare = Prepare { at: pin.at, query: plan.query.clone(), gaps };
        let replies = match plan.query {
            Some(_) => pin.ask_all(&prepare, plan.pace.for_lookups()).await?,
            // There are no statistics to add up, and one partition's gaps show an index that lags.
            None => {
                let partition = (pin.at.dense.0 % u64::from(cluster.settings.partitions)) as u16;
                vec![pin.ask(partition, prepare, plan.pace.for_lookups()).await?]
            }
        };
        let keyword = plan.query.clone().map(|query| {
            let mut statistics = Statistics::default();
            replies.iter().flat_map(|reply| &reply.statistics).for_each(|share| statistics.add(share));
            KeywordStage { query, statistics: Arc::new(statistics) }
        });
        let dense = plan.vector.clone().map(|vector| {
            let codebooks = cluster.shards.codebooks();
            // A lone partition would rank the cells no slower itself, and needs more than a hint holds if it is small.
            let saves_work = !plan.exact && cluster.settings.partitions > 1;
            let in_use = codebooks
                .iter()
                .filter(|book| saves_work && replies[0].generations.contains(&book.generation()));
            DenseStage {
                probes: in_use.map(|book| book.probes(&vector)).collect(),
                vector,
                exact: plan.exact,
            }
        });
        let gather = Gather {
            view: View { at: pin.at, seals: pin.at },
            keyword,
            dense,
            tokens: plan.tokens.clone(),
            filter: plan.filter.clone(),
            same_revision: plan.same_revision,
            candidates: plan.candidates,
            depth: first_depth(plan.candidates, cluster.settings.partitions),
            gaps: GapsWanted::default(),
        };
        Ok((replies, gather))
    }

    async fn gather(&self, gather: Gather) -> Result<(Vec<Gathered>, Merged), Failure> {
        let Gather { candidates, depth, .. } = gather;
        let mut replies = self.pin.ask_all(&gather, self.plan.pace).await?;
        let merged = Merged::of(&replies, candidates);
        let short: Vec<_> = (0..)
            .zip(&mut replies)
            .filter(|(_, reply)| depth < candidates && merged.may_hold_more(reply, depth))
            .collect();
        if short.is_empty() {
            return Ok((replies, merged));
        }
        let in_full = &Gather { depth: candidates, ..gather };
        try_join_all(short.into_iter().map(|(partition, reply)| async move {
            self.cluster.metrics.count_extra_call("deeper");
            *reply = self.pin.ask(partition, in_full.clone(), self.plan.pace).await?;
            Ok::<_, Failure>(())
        }))
        .await?;
        let merged = Merged::of(&replies, candidates);
        Ok((replies, merged))
    }

    /// The first hits from `offset` on that are still eligible, and the place after the last of them.
    async fn page(
        &self,
        view: View,
        ranking: &[Ranked],
        mut offset: usize,
    ) -> Result<(Vec<Hit>, usize), Failure> {
        let limit = self.plan.limit;
        let most = limit.min(ranking.len());
        let _room = self.cluster.content.for_page(most, self.plan.wanted.deadline).await?;
        let mut hits = Vec::with_capacity(most);
        let mut count = limit;
        while hits.len() < limit && offset < ranking.len() {
            let wanted = &ranking[offset..ranking.len().min(offset + count)];
            for (ranked, fetched) in wanted.iter().zip(self.fetch(view, wanted).await?) {
                if hits.len() < limit {
                    hits.extend(fetched.map(|fetched| hit(ranked, fetched)));
                    offset += 1;
                }
            }
            count = (2 * count).min(MAX_FETCH_KEYS);
        }
        Ok((hits, offset))
    }

    async fn fetch(&self, view: View, wanted: &[Ranked]) -> Result<Vec<Option<Fetched>>, Failure> {
        let pace = if self.plan.snippets.is_some() { Pace::Slow } else { self.plan.pace.for_lookups() };
        let keys = wanted.iter().map(|ranked| ranked.key);
        self.pin
            .ask_by_key(keys, |partition, keys| {
                self.pin.ask(partition, Fetch { view, keys, snippets: self.plan.snippets.clone() }, pace)
            })
            .await
    }
}

fn hit(ranked: &Ranked, fetched: Fetched) -> Hit {
    let snippet = fetched.snippet.map(|snippet| Snippet {
        text: snippet.text,
        highlights: snippet.highlights.into_iter().map(<(u32, u32)>::from).collect(),
    });
    Hit {
        id: fetched.id,
        score: ranked.score,
        scores: ranked.scores,
        revisions: fetched.revisions,
        fields: stored_fields(fetched.fields),
        snippet,
    }
}

pub fn stored_fields(json: String) -> Fields {
    Fields::from_json(json).expect("fields are checked on the way in and checksummed since")
}
