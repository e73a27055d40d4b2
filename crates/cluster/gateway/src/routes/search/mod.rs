//! Searching: shedding, the query's vectors, the plan, attempts until one has an answer, and the receipt.

mod attempt;
mod citations;
mod collapse;
mod early_hits;
mod exhaustive;
mod legal;
mod legal_lists;
mod quoted;
mod related;
mod roles;
mod signature;
mod since;
mod unmatched;
mod unproved;
mod upgraded;

use serde_json::value::{RawValue, to_raw_value};
use tidemark_api::{ApiError, SearchRequest, SearchResponse};
use tidemark_core::Level;
use tokio::time::Instant;

use attempt::Attempt;
pub(super) use attempt::{part, star_page};
pub(super) use citations::cases_at;
pub(super) use roles::roles_at;
use signature::{Signer, check_unsigned, is_sorted};
pub(super) use since::is_own_commit;

use super::{reading::Reading, shown::Citable};
use crate::{
    caller::Caller,
    encoder,
    fanout::Admitted,
    gateway::Gateway,
    heavy::off_thread,
    ranking::{Plan, check_timeout},
    seals::receipts::Issuer,
    services::Services,
    view::Reader,
};

/// A longer text is parsed off the threads that serve other searches.
const INLINE_TEXT_BYTES: usize = 16 << 10;

impl Gateway {
    pub async fn search(&self, caller: &Caller, request: SearchRequest) -> Result<SearchResponse, ApiError> {
        let sent = request.receipt.then(|| to_raw_value(&request).expect("a request is plain data"));
        self.search_as_sent(caller, self.admit(caller)?, request, sent).await
    }

    /// A search that is shed need not even be parsed.
    pub(crate) fn admit(&self, caller: &Caller) -> Result<Admitted, ApiError> {
        self.services().map_or(Ok(Admitted), |services| services.views.waves.shedding.admit(caller.stake()))
    }

    /// With `sent`, which is the JSON of `request`, the answer has a receipt that quotes it.
    pub(crate) async fn search_as_sent(
        &self,
        caller: &Caller,
        _: Admitted,
        mut request: SearchRequest,
        sent: Option<Box<RawValue>>,
    ) -> Result<SearchResponse, ApiError> {
        let Services { settings, views, ring, .. } = self.services()?;
        let issuer = match sent {
            Some(sent) => Some(Box::pin(Issuer::new(ring, caller, &mut request, sent)).await?),
            None => None,
        };
        let mut request =
            encoder::complete(request, caller.stake(), self.env(), settings.models.as_ref(), self.encoder())
                .await?;
        let search = |reader| async move {
            // The answer is refused if the era changes meanwhile, so a receipt never claims a later one.
            let (era, max_staleness_ms) = (views.era(), request.max_staleness_ms);
            let sources = Vec::from_iter(request.like.iter().chain(&request.cites).cloned());
            let warning = since::check(views, &mut request).await?;
            let deadline = Instant::now() + check_timeout(&request)?;
            let search = |request| {
                self.by_current_rules(request, move |it| self.plan_and_search(reader, it, deadline))
            };
            let mut answer = views.numbered(request, search).await?;
            answer.warnings.extend(warning);
            Ok(Citable { answer: (answer, sources), era, max_staleness_ms })
        };
        let Citable { answer: (answer, _), era, .. } = self.reading(caller, Reading::Filings, search).await?;
        match issuer {
            Some(issuer) => Box::pin(issuer.issue(self.env(), answer, era)).await,
            None => Ok(answer),
        }
    }

    async fn plan_and_search(
        &self,
        reader: Reader<'_>,
        mut request: SearchRequest,
        deadline: Instant,
    ) -> Result<SearchResponse, ApiError> {
        let Services { cluster, settings, shards, views, ring, .. } = self.services()?;
        // A wait for the key after the search would make its staleness too low.
        let signer = Signer::of(ring, deadline).await?;
        let is_unsigned = request.cursor.as_mut().is_some_and(|cursor| !signer.strip(cursor));
        let (wants_forms, cluster) = (request.forms, reader.caller.cursor_realm(*cluster));
        let mut plan = if request.text.as_ref().is_some_and(|text| text.len() > INLINE_TEXT_BYTES) {
            let settings = settings.clone();
            let planned = off_thread(self.env(), deadline, move || Plan::new(request, &settings, cluster));
            Box::pin(planned).await??
        } else {
            Plan::new(request, settings, cluster)?
        };
        if is_unsigned {
            check_unsigned(&plan)?;
        }
        (plan.wanted.deadline, plan.wanted.rules) = (deadline, Some(Level::in_force()));
        let understood = plan.understood.take();
        let first_seals = plan.resume.filter(|_| !is_unsigned).map(|place| place.view.seals);
        let (plan, metrics) = (&plan, self.counters());
        let mut response = reader
            .pinned(&plan.wanted, |pin| async move {
                let attempt = Attempt { plan, first_seals, pin, shards, views, metrics };
                match &plan.exhaustive {
                    _ if plan.cites.or(plan.like).is_some() => Box::pin(attempt.run_related()).await,
                    None => attempt.run().await,
                    Some(wanted) => Box::pin(attempt.run_exhaustive(wanted)).await,
                }
            })
            .await?;
        views.note_answered(response.at());
        // A later page or a cited search is old by choice, which says nothing of the cluster's health.
        if plan.wanted.at.values().all(Option::is_none) {
            metrics.note_stages(&response.stages);
        }
        response.warnings.extend(plan.warning.clone());

        response.warnings.extend(upgraded::may_differ(
            views,
            response.at().keyword,
            plan.wanted.at.keyword.is_some(),
        ));
        if let Some(cursor) = &mut response.cursor {
            match Level::in_force() >= Level::L8 && (is_sorted(plan) || reader.caller.is_walled()) {
                true => signer.encrypt(cursor),
                false => signer.sign(cursor),
            }
        }
        Ok(SearchResponse { understood, forms: wants_forms.then(|| plan.forms()), ..response })
    }
}
