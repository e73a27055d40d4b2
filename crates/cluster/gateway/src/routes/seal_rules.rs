//! Seal rules: making, listing and lifting them, and sweeping up the filings that came before one.
//!
//! Searches know nothing of rules. A rule only ever acts by deletes: those of its sweep, and those into which
//! [the write path](crate::ingest) turns later puts.

use std::sync::Arc;

use tidemark_api::{
    ApiError, ErrorCode, ListRequest, ListedDocument, SealRule, SealRuleList, SealRuleRequest,
    SealRuleResponse, SearchFilter, Sweep, WithholdRequest,
};
use tidemark_core::{
    Closure, Commit, DocKey, Filter, HashedFilter, Index, Revision, Timestamp,
    limits::MAX_REVISION,
    record::Delete,
    sealing::{Others, last_revision_to_seal},
};
use tidemark_log::{LogClient, LogError, Screen, Submission};
use tidemark_wire::{
    log::Rejection,
    seals::{PastSeal, Reach, Rule, RuleChange, RuleId},
};
use tokio::time::Instant;

use super::{
    listing::{Purpose, await_expiry},
    seal_transfer::audit_of,
};
use crate::{
    audit::{Audit, DeleteList},
    error::{from_log, not_found, unavailable},
    gateway::Gateway,
    ingest::{SUBMIT_TIMEOUT, lifted_meanwhile},
    ranking::{check_new_filter, checked_filter},
    services::Services,
};

fn described(book: &Screen, id: RuleId) -> SealRule {
    let (rule, imported) = (&book.rules[&id], book.imported.contains(&id));
    let filter = SearchFilter((*rule.filter).clone());
    SealRule { id: id.to_string(), filter, created: rule.created, swept: rule.swept, imported }
}

fn as_json(filter: &SearchFilter) -> String {
    serde_json::to_string(filter).expect("a filter is plain data")
}

fn sealing_filter(filter: SearchFilter) -> Result<Filter, ApiError> {
    let filter = checked_filter(filter.0)?;
    if filter.0.is_empty() {
        return Err(ApiError::invalid("an empty filter would seal every filing"));
    }
    Ok(filter)
}

impl Gateway {
    pub async fn seal_rules(&self) -> Result<SealRuleList, ApiError> {
        let book = self.services()?.ingest.seal_rules(Instant::now() + SUBMIT_TIMEOUT).await?;
        let mut rules: Vec<_> = book.rules.keys().map(|&id| described(&book, id)).collect();
        rules.sort_by_key(|rule| rule.created);
        Ok(SealRuleList { rules })
    }

    /// Makes the rule if it is new, and sweeps one page. What is sealed is never listed again, so the next request
    /// goes on from there, on any gateway.
    pub async fn add_seal_rule(&self, request: SealRuleRequest) -> Result<SealRuleResponse, ApiError> {
        let ingest = &self.services()?.ingest;
        let filter = sealing_filter(request.filter)?;
        if request.sweep == Sweep::Forever && request.created.is_none() {
            self.check_unless_a_rules(&filter).await?;
        }
        let id = RuleId::of(&filter);
        if let Some(first_created) = request.first_created {
            self.check_not_lifted(&filter, first_created).await?;
        }
        // The leader may have a rule that the sweep's barrier would not cover yet. An acknowledgement rules that out.
        match request.created {
            Some(created) => ingest.save_under_rule(id, created, Vec::new(), DeleteList::default()).await?,
            None => self.make_rule(filter, request.imported, request.first_created).await?,
        }
        let book = ingest.seal_rule(id, Instant::now() + SUBMIT_TIMEOUT).await?;
        let is_meant = |rule: &&Rule| request.created.is_none_or(|created| created == rule.created);
        book.rules.get(&id).filter(is_meant).ok_or_else(lifted_meanwhile)?;
        let rule = described(&book, id);
        if request.sweep == Sweep::None {
            return Ok(SealRuleResponse { rule, documents: Vec::new() });
        }
        self.sweep_page(id, rule, request.sweep).await.map_err(|error| match error.code {
            ErrorCode::NotFound => error,
            // The rule is saved, so this must not look like a refusal.
            _ => {
                unavailable(format!("the rule is in force, but its sweep did not finish: {}", error.message))
            }
        })
    }

    /// A rule that an earlier release made may have a bound which a new filter may not.
    pub(super) async fn check_unless_a_rules(&self, filter: &Filter) -> Result<(), ApiError> {
        let Err(refusal) = check_new_filter(filter) else { return Ok(()) };
        let book = self.services()?.ingest.seal_rules(Instant::now() + SUBMIT_TIMEOUT).await?;
        if book.rules.contains_key(&RuleId::of(&checked_filter(filter.clone())?)) {
            Ok(())
        } else {
            Err(refusal)
        }
    }

    /// An imported record has swept nothing, so it does not count as a lift here.
    async fn check_not_lifted(&self, filter: &Filter, created: Timestamp) -> Result<(), ApiError> {
        let id = RuleId::of(filter);
        let book = self.services()?.ingest.seal_rule(id, Instant::now() + SUBMIT_TIMEOUT).await?;
        let rule = Rule { filter: Arc::new(filter.clone()), created, swept: true };
        let is_its_lift = |seal: &PastSeal| seal.swept_before.is_some() && seal.ends(&rule);
        if !book.rules.contains_key(&id) && book.past_seals.iter().any(is_its_lift) {
            return Err(not_found(
                "the rule has been lifted here since `first_created`, so it was not made again",
            ));
        }
        Ok(())
    }

    async fn make_rule(
        &self,
        filter: Filter,
        is_imported: bool,
        first_created: Option<Timestamp>,
    ) -> Result<(), ApiError> {
        let (log, ingest) = (&self.log_for_change()?, &self.services()?.ingest);
        let id = RuleId::of(&filter);
        let own =
            ingest.seal_rule(id, Instant::now() + SUBMIT_TIMEOUT).await?.rules.get(&id).map(|it| it.created);
        let subject = format!("{id} {}", as_json(&SearchFilter(filter.clone())));
        // An import of the very rule that a restore brought does not make it again.
        let (filter, created) = (Arc::new(filter), first_created.filter(|_| first_created == own));
        let add = match is_imported {
            true => RuleChange::Import { filter, created },
            false => RuleChange::Add { filter, created },
        };
        let add = change_rules(log, add);
        if own.is_some() {
            return add.await;
        }
        Audit::begin("add seal rule", subject).around(add, |()| "done".into()).await
    }

    async fn sweep_page(
        &self,
        id: RuleId,
        rule: SealRule,
        sweep: Sweep,
    ) -> Result<SealRuleResponse, ApiError> {
        let Services { log, ingest, .. } = self.services()?;
        let purpose = if sweep == Sweep::Matching { Purpose::Import } else { Purpose::Own };
        let (documents, swept) = self.next_to_seal(rule.filter.clone(), purpose).await?;
        let (mut listed, mut deletes) = (DeleteList::default(), Vec::new());
        for document in &documents {
            let others = if sweep == Sweep::Forever { document.others() } else { Others::MayBeLater };
            let revision = last_revision_to_seal(document.revision, others);
            listed.push(&document.id, revision);
            deletes.push(Delete { key: DocKey::of(&document.id), revision });
        }
        ingest.save_under_rule(id, rule.created, deletes, listed).await?;
        if swept && !rule.swept {
            let mark = change_rules(log, RuleChange::MarkSwept { rule: id, created: rule.created }).await;
            // A rule that is gone by now was lifted after its sweep, which the caller must hear of.
            mark.or_else(|error| if error.code == ErrorCode::NotFound { Ok(()) } else { Err(error) })?;
        }
        Ok(SealRuleResponse { rule: SealRule { swept, ..rule }, documents })
    }

    /// The first matches that need not wait for a revision to expire, and whether no others are left.
    async fn next_to_seal(
        &self,
        filter: SearchFilter,
        purpose: Purpose,
    ) -> Result<(Vec<ListedDocument>, bool), ApiError> {
        let mut request = ListRequest { filter, past_revisions: true, ..ListRequest::default() };
        let mut must_wait = false;
        loop {
            let mut page = self.list_any(request.clone(), purpose).await?;
            must_wait |= page.documents.iter().any(|document| document.expiring);
            page.documents.retain(|document| !document.expiring);
            if !must_wait || !page.documents.is_empty() {
                return Ok((page.documents, !must_wait && page.cursor.is_none()));
            }
            if page.cursor.is_none() {
                return Err(await_expiry().await);
            }
            request.cursor = page.cursor;
        }
    }

    pub async fn lift_seal_rule(&self, id: &str) -> Result<SealRule, ApiError> {
        let audit = Audit::begin("lift seal rule", format!("{id:?}"));
        let (log, ingest) = (&self.log_for_change()?, &self.services()?.ingest);
        let lift = async {
            let book = ingest.seal_rules(Instant::now() + SUBMIT_TIMEOUT).await?;
            let found = id.parse().ok().and_then(|id| book.rules.get_key_value(&id));
            let (&id, rule) = found.ok_or_else(no_such_rule)?;
            // A rule that is lifted before its sweep ends is a mistake, and what it has not reached stays readable.
            if rule.swept {
                let seal = past_seal(log, &rule.filter, Revision(MAX_REVISION)).await?;
                let stood_until = self.may_have_been_lifted_at(rule).await?.unwrap_or(seal.ended);
                let seal = PastSeal { swept_before: Some(stood_until), ..seal };
                // The old cluster may go on giving receipts, all with lower numbers than any commit here.
                match book.restored.get(&id).filter(|&&swept_by| swept_by != Commit::NEVER) {
                    Some(&swept_by) => {
                        let seal = PastSeal { reach: Reach::through_commit(swept_by), ..seal };
                        let audit = audit_of(std::slice::from_ref(&seal));
                        audit.around(add_past_seal(log, seal), |()| "done".into()).await?
                    }
                    None => {
                        let audit =
                            audit_of(&[seal.offset_by(self.services()?.views.numbering().offsets.keyword)]);
                        audit.around(self.add_own_past_seal(log, seal), |()| "done".into()).await?
                    }
                }
            }
            change_rules(log, RuleChange::Lift(id)).await?;
            Ok(described(&book, id))
        };
        audit.around(lift, |rule| format!("lifted {}", as_json(&rule.filter))).await
    }

    /// The earliest time of a lifting that a forced recovery may have lost, after which matching filings were public.
    async fn may_have_been_lifted_at(&self, rule: &Rule) -> Result<Option<Timestamp>, ApiError> {
        let terms = &self.services()?.views.pass_within(SUBMIT_TIMEOUT).await?.terms;
        let is_older = matches!(terms.closure, Some(Closure::SealsMayBeLost(at)) if rule.created < at);
        Ok(terms.whole_through.filter(|_| is_older).map(|whole| whole.seals))
    }

    pub async fn withhold(&self, request: WithholdRequest) -> Result<(), ApiError> {
        let (filter, through) = (sealing_filter(request.filter)?, request.through);
        if !(1..=MAX_REVISION).contains(&through.0) {
            return Err(ApiError::invalid("`through` must be from 1 to 2^53-1"));
        }
        let log = &self.log_for_change()?;
        let mut seal = past_seal(log, &filter, through).await?;
        if let Some(ended) = request.ended.filter(|&ended| ended < seal.ended) {
            (seal.ended, seal.reach) = (ended, Reach::through_time(ended));
        }
        // This comes first so that the audit log has its outcome, without which a repeat would bind no backup.
        let is_shown = self.shows_a_match(&filter, through).await;
        seal.swept_before = match is_shown {
            Ok(false) => Some(seal.ended),
            _ => request.swept_before.map(|time| time.min(seal.ended)),
        };
        let audit = audit_of(&[seal.offset_by(self.services()?.views.numbering().offsets.keyword)]);
        let withhold = async {
            self.add_own_past_seal(log, seal).await?;
            is_shown.map(drop).map_err(|error| {
                unavailable(format!(
                    "receipts withhold it, but backups may not; send it again: {}",
                    error.message
                ))
            })
        };
        audit.around(withhold, |()| "done".into()).await
    }

    /// Gives the seal its commit as clients see it. A restore that begins meanwhile changes that number.
    async fn add_own_past_seal(&self, log: &LogClient, seal: PastSeal) -> Result<(), ApiError> {
        let views = &self.services()?.views;
        loop {
            let offset = views.numbering().offsets.keyword;
            add_past_seal(log, seal.offset_by(offset)).await?;
            if views.pass_within(SUBMIT_TIMEOUT).await?.terms.numbering.offsets.keyword == offset {
                return Ok(());
            }
        }
    }

    /// Whether a filing's current revision matches, is unsealed, and is no higher than `through`.
    async fn shows_a_match(&self, filter: &Filter, through: Revision) -> Result<bool, ApiError> {
        let mut cursor = None;
        loop {
            let filter = SearchFilter(filter.clone());
            let request = ListRequest { filter, cursor, ..ListRequest::default() };
            let page = self.list_any(request, Purpose::Own).await?;
            let is_shown = page.documents.iter().any(|document| document.revision <= through);
            cursor = page.cursor;
            if is_shown || cursor.is_none() {
                return Ok(is_shown);
            }
        }
    }
}

/// One that binds every receipt so far.
async fn past_seal(log: &LogClient, filter: &Filter, through: Revision) -> Result<PastSeal, ApiError> {
    let now = log.submit(Index::Keyword, Submission::default(), Instant::now() + SUBMIT_TIMEOUT).await;
    let (id, now) = (RuleId::of(filter), now.map_err(from_log)?);
    let (filter, reach) = (Arc::new(HashedFilter::of(filter)), Reach::through_commit(now.commit));
    Ok(PastSeal { id, filter, through, ended: now.time, swept_before: None, reach })
}

pub(super) async fn add_past_seal(log: &LogClient, seal: PastSeal) -> Result<(), ApiError> {
    change_rules(log, RuleChange::AddPastSeal(seal)).await
}

async fn change_rules(log: &LogClient, change: RuleChange) -> Result<(), ApiError> {
    match log.change_seal_rules(change, Instant::now() + SUBMIT_TIMEOUT).await {
        Ok(_) => Ok(()),
        Err(LogError::Rejected(Rejection::NotFound)) => Err(no_such_rule()),
        Err(error) => Err(from_log(error)),
    }
}

fn no_such_rule() -> ApiError {
    not_found("no seal rule has this id; GET /v1/seal-rules lists them")
}
