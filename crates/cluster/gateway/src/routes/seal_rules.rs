//! Seal rules: making, listing and lifting them, and sweeping up the filings that came before one.
//!
//! Searches know nothing of rules. A rule only ever acts by deletes: those of its sweep, and those into which
//! [the write path](crate::ingest) turns later puts.

use std::sync::Arc;

use tidemark_api::{
    ApiError, ListRequest, SealRule, SealRuleList, SealRuleRequest, SealRuleResponse, SearchFilter,
};
use tidemark_core::{DocKey, Index, record::Delete};
use tidemark_log::{LogClient, LogError, Submission};
use tidemark_wire::{
    log::Rejection,
    seals::{Rule, RuleChange, RuleId},
};
use tokio::time::Instant;

use crate::{
    audit::{Audit, DeleteList},
    error::{from_log, not_found},
    gateway::Gateway,
    ingest::SUBMIT_TIMEOUT,
    ranking::checked_filter,
    services::Services,
};

fn described(id: RuleId, rule: &Rule) -> SealRule {
    let filter = SearchFilter((*rule.filter).clone());
    SealRule { id: id.to_string(), filter, created: rule.created, swept: rule.swept }
}

fn as_json(filter: &SearchFilter) -> String {
    serde_json::to_string(filter).expect("a filter is plain data")
}

fn lifted_meanwhile() -> ApiError {
    not_found("the rule was lifted while it was being made")
}

impl Gateway {
    pub async fn seal_rules(&self) -> Result<SealRuleList, ApiError> {
        let book = self.services()?.ingest.seal_rules(Instant::now() + SUBMIT_TIMEOUT).await?;
        let mut rules: Vec<_> = book.rules.iter().map(|(id, rule)| described(*id, rule)).collect();
        rules.sort_by_key(|rule| rule.created);
        Ok(SealRuleList { rules })
    }

    /// Makes the rule if it is new, and sweeps one page. What is sealed is never listed again, so the next request
    /// goes on from there, on any gateway.
    pub async fn add_seal_rule(&self, request: SealRuleRequest) -> Result<SealRuleResponse, ApiError> {
        let Services { log, ingest, .. } = self.services()?;
        let filter = checked_filter(request.filter.0)?;
        if filter.0.is_empty() {
            return Err(ApiError::invalid("an empty filter would seal every filing"));
        }
        let id = RuleId::of(&filter);
        let mut book = ingest.seal_rules(Instant::now() + SUBMIT_TIMEOUT).await?;
        let is_new = !book.rules.contains_key(&id);
        let subject = format!("{id} {}", as_json(&SearchFilter(filter.clone())));
        // Also for a rule that the leader has: only an acknowledgement says that the sweep's barrier will cover it.
        let add = change_rules(log, RuleChange::Add { filter: Arc::new(filter.clone()), created: None });
        if is_new {
            Audit::begin("add seal rule", subject).around(add, |()| "done".into()).await?;
            book = ingest.seal_rules(Instant::now() + SUBMIT_TIMEOUT).await?;
        } else {
            add.await?;
        }
        let rule = book.rules.get(&id).ok_or_else(lifted_meanwhile)?;

        let page =
            self.list(ListRequest { filter: SearchFilter(filter), past_revisions: true, cursor: None });
        let page = page.await?;
        let (mut listed, mut deletes) = (DeleteList::default(), Vec::new());
        for document in &page.documents {
            let revision = document.last_revision_to_seal();
            listed.push(&document.id, revision);
            deletes.push(Delete { key: DocKey::of(&document.id), revision });
        }
        if !deletes.is_empty() {
            let submission = Submission { deletes, ..Submission::default() };
            ingest.save(Index::Keyword, submission, listed).await?;
        }
        let swept = page.cursor.is_none();
        if swept && !rule.swept {
            change_rules(log, RuleChange::MarkSwept { rule: id, created: rule.created }).await?;
        }
        Ok(SealRuleResponse { rule: SealRule { swept, ..described(id, rule) }, documents: page.documents })
    }

    pub async fn lift_seal_rule(&self, id: &str) -> Result<SealRule, ApiError> {
        let audit = Audit::begin("lift seal rule", format!("{id:?}"));
        let Services { log, ingest, .. } = self.services()?;
        let lift = async {
            let book = ingest.seal_rules(Instant::now() + SUBMIT_TIMEOUT).await?;
            let found = id.parse().ok().and_then(|id| book.rules.get_key_value(&id));
            let (&id, rule) = found.ok_or_else(no_such_rule)?;
            change_rules(log, RuleChange::Lift(id)).await?;
            Ok(described(id, rule))
        };
        audit.around(lift, |rule| format!("lifted {}", as_json(&rule.filter))).await
    }
}

async fn change_rules(log: &LogClient, change: RuleChange) -> Result<(), ApiError> {
    let is_lift = matches!(change, RuleChange::Lift(_));
    match log.change_seal_rules(change, Instant::now() + SUBMIT_TIMEOUT).await {
        Ok(_) => Ok(()),
        Err(LogError::Rejected(Rejection::NotFound)) if is_lift => Err(no_such_rule()),
        Err(LogError::Rejected(Rejection::NotFound)) => Err(lifted_meanwhile()),
        Err(error) => Err(from_log(error)),
    }
}

fn no_such_rule() -> ApiError {
    not_found("no seal rule has this id; GET /v1/seal-rules lists them")
}
