//! The further rounds of a search that asks for the legal ranking.
//!
//! They run under the same view as the search's gather. So only filings that are eligible there, and that pass the filter,
//! are looked up or lend their citations, and a later page finds the first one's ranking again.

use std::{cmp::Reverse, sync::Arc};

use tidemark_api::{Reason, Warning, WarningCode};
use tidemark_core::{DocKey, FieldRoles, Formula, PerIndex, View};
use tidemark_text::{Citing, Query};
use tidemark_wire::shard::{Case, Further, Gather, KeywordStage, LookUp, Prepare};
use tokio::time::Instant;

use super::attempt::{Attempt, Candidates, keyword_stage};
use crate::{
    ranking::{Legal, Order, Ranked, Tiers, by_stages},
    view::Failure,
};

/// The legal ranking as it applies at the pinned commits.
pub(super) struct LegalAttempt<'a> {
    attempt: &'a Attempt<'a>,
    legal: &'a Legal,
    query: &'a Arc<Query>,
    roles: Arc<FieldRoles>,
}

/// The cases that a query cites, best first.
#[derive(Default)]
struct Cases {
    cited: Vec<Case>,
    is_cut: bool,
    /// For each index, those that would be among them if it had received them.
    left_out: PerIndex<Vec<DocKey>>,
}

impl<'a> Attempt<'a> {
    /// Nothing, unless the search is ranked so. The pin must have passed its barrier.
    pub(super) async fn legal(&'a self) -> Result<Option<LegalAttempt<'a>>, Failure> {
        let (Some(legal), Some(query)) = (&self.plan.legal, &self.plan.query) else { return Ok(None) };
        let commit = self.pin.at.keyword;
        // A shard can report a commit that was made after the pin's barrier began, and the roles may have changed in it.
        let mut seen = self.views.barriers.seen();
        let seen = loop {
            if let Some(seen) = seen.filter(|seen| seen.newest.keyword.commit >= commit) {
                break seen;
            }
            let patience = self.plan.wanted.deadline.saturating_duration_since(Instant::now());
            seen = Some(Box::pin(self.views.pass_within(patience)).await?);
        };
        let history = &seen.terms.ranking;
        Ok(match history.formula_at(commit) {
            Formula::Stages => None,
            Formula::First => {
                Some(LegalAttempt { attempt: self, legal, query, roles: history.roles_at(commit).clone() })
            }
        })
    }

    /// For a search that is not ranked as it asked.
    pub(super) fn earlier_ranking(&self) -> Option<Warning> {
        let message = "These commits are from a version that had no legal ranking, so the hits are in the order that it \
                       gave them. A search of newer commits may put other filings first.";
        self.plan.legal.as_ref().map(|_| Warning {
            code: WarningCode::EarlierRanking,
            field: None,
            message: message.into(),
        })
    }
}

impl LegalAttempt<'_> {
    /// `found` is what the stages gave for `gather`.
    pub async fn rank(&self, gather: &Gather, mut found: Candidates) -> Result<Candidates, Failure> {
        let plain = std::mem::take(&mut found.ranking);
        let mut tiers = Tiers::default();
        let cases = self.look_up(gather.view).await?;
        tiers.add_cases(Reason::CitedCase, &cases.cited);

        let mut are_citing_cut = false;
        match &self.legal.citing {
            Citing::None => {}
            Citing::All => {
                are_citing_cut = found.is_cut;
                tiers.add(Some(Reason::HasCitation), by_stages(plain.clone()));
            }
            Citing::Some(query) => {
                let statistics = gather.keyword.as_ref().expect("the search has a text").statistics.clone();
                let stage = KeywordStage { query: Arc::new(query.clone()), statistics };
                let citing = self.gather(gather, stage).await?;
                are_citing_cut = citing.is_cut;
                found.note(citing.is_cut, citing.left_out);
                tiers.add(Some(Reason::HasCitation), by_stages(citing.ranking));
            }
        }
        // Past a cut, a filing of the next tier might belong to the one before.
        if !are_citing_cut && let Some(stage) = self.parallel_stage(&cases).await? {
            let parallel = self.gather(gather, stage).await?;
            found.note(parallel.is_cut, parallel.left_out);
            // Their BM25 is that of another query.
            let unscored = |hit: Ranked| Ranked { scores: PerIndex { keyword: None, ..hit.scores }, ..hit };
            tiers.add(
                Some(Reason::HasParallelCitation),
                by_stages(parallel.ranking).into_iter().map(unscored),
            );
        }
        tiers.add(None, by_stages(plain));
        found.note(cases.is_cut, cases.left_out);
        Ok(Candidates { ranking: tiers.into_ranking(), ..found })
    }

    /// What this ranking finds beyond the text's matches, for a total, facets and a sorted list.
    pub async fn further_matches(&self, view: View) -> Result<Further, Failure> {
        let cases = self.look_up(view).await?;
        let keyword = self.parallel_stage(&cases).await?;
        let listed = cases.cited.iter().map(|case| case.key);
        Ok(Further { keyword, keys: listed.chain(cases.left_out.values().flatten().copied()).collect() })
    }

    async fn look_up(&self, view: View) -> Result<Cases, Failure> {
        let Attempt { plan, pin, .. } = self.attempt;
        let Some(citations) = self.legal.cited.clone() else { return Ok(Cases::default()) };
        let call = LookUp {
            view,
            filter: plan.filter.clone(),
            same_revision: plan.same_revision,
            roles: self.roles.clone(),
            citations,
            required: self.legal.has_operators.then(|| self.query.clone()),
            most: plan.candidates,
        };
        let mut cases = Cases::default();
        for reply in pin.ask_all(&call).await? {
            cases.cited.extend(reply.cited);
            for (key, lacking) in reply.left_out {
                lacking
                    .iter()
                    .filter(|(_, lacks)| **lacks)
                    .for_each(|(index, _)| cases.left_out[index].push(key));
            }
        }
        cases.cited.sort_unstable_by_key(|case| (Reverse(case.words), case.key));
        cases.is_cut = cases.cited.len() >= plan.candidates as usize;
        cases.cited.truncate(plan.candidates as usize);
        Ok(cases)
    }

    async fn parallel_stage(&self, cases: &Cases) -> Result<Option<KeywordStage>, Failure> {
        let pin = &self.attempt.pin;
        let Some(query) = self.legal.parallel_query(self.query, &cases.cited) else { return Ok(None) };
        let query = Arc::new(query);
        let replies = pin.ask_all(&Prepare { at: pin.at, query: Some(query.clone()), gaps: None }).await?;
        Ok(Some(keyword_stage(query, &replies)))
    }

    /// Runs the keyword stage again for another query.
    async fn gather(&self, first: &Gather, stage: KeywordStage) -> Result<Candidates, Failure> {
        let gather = Gather { keyword: Some(stage), dense: None, ..first.clone() };
        let order = if gather.tokens.is_some() { Order::Token } else { Order::Stage };
        let (replies, merged) = self.attempt.merge(self.attempt.pin.ask_all(&gather).await?, &gather).await?;
        Ok(Candidates::of(&replies, &merged, order))
    }
}
