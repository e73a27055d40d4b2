//! A load of seal rules, and its check.
//!
//! Rules are made and lifted for one docket after another, while writers file into those very dockets and move
//! filings out of them, and an admin releases those. Every call is repeated until it succeeds, so faults leave late copies of each kind.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde_json::{Value, json};
use tidemark_api::{
    DoubtQuery, ErrorCode, Fields, Finding, Op, SealOrderRequest, SealRule, SealRuleRequest, SearchRequest,
    SearchResponse, Session, SettleRequest,
};
use tidemark_check::{Failure, Gateway};
use tidemark_core::{Index, Revision};
use tokio::time::Instant;
use xxhash_rust::xxh3::Xxh3;

use crate::{Client, Cluster, callers::Callers, filings, trace};

/// No rule matches it.
const OPEN_DOCKET: u64 = 0;
const WRITERS: usize = 3;
/// With this many at most, one search lists every filing.
const MAX_FILINGS: u64 = 1000;

/// When one revision was first sent to the keyword index, and when it was acknowledged.
struct Filed {
    docket: u64,
    sent: Instant,
    saved: Option<Instant>,
}

struct Rule {
    /// Otherwise it withholds only first revisions.
    is_forever: bool,
    swept: Option<Instant>,
    lift_begun: Option<Instant>,
    /// Left out if an attempt to make the rule failed, since a late copy of that may make it again.
    gone: Option<Instant>,
}

struct Load {
    callers: Callers,
    /// By id and revision.
    filed: RefCell<BTreeMap<(String, Revision), Filed>>,
    filings: Cell<u64>,
    /// The filings whose second revisions an admin has asked to release.
    released: RefCell<BTreeSet<String>>,
    /// The rule for docket 1 is first.
    rules: RefCell<Vec<Rule>>,
    session: Cell<Session>,
    failures: RefCell<Vec<String>>,
    digest: RefCell<Xxh3>,
}

/// Runs for as long as `faults` does, and returns what went wrong and a digest of the answers.
pub async fn run(cluster: &Arc<Cluster>, seed: u64, faults: impl Future<Output = ()>) -> (Vec<String>, u64) {
    let load = Load {
        callers: Callers::new(cluster, seed),
        filed: RefCell::default(),
        filings: Cell::default(),
        released: RefCell::default(),
        rules: RefCell::default(),
        session: Cell::default(),
        failures: RefCell::default(),
        digest: RefCell::default(),
    };
    let faults = async {
        faults.await;
        load.callers.note_calm();
        Ok(())
    };
    let writers = futures::future::try_join_all((0..WRITERS).map(|_| load.file()));
    let outcome = match futures::try_join!(faults, writers, load.seal(), load.release(), load.search()) {
        Ok(_) => load.check_the_end().await,
        Err(failure) => Err(failure),
    };
    let mut failures = load.failures.take();
    failures.extend(outcome.err().map(|failure| format!("service did not return: {failure}")));
    (failures, load.digest.borrow().digest())
}

fn everything() -> SearchRequest {
    SearchRequest { text: Some("filing".into()), limit: Some(MAX_FILINGS as _), ..SearchRequest::default() }
}

fn in_docket(docket: u64) -> Value {
    json!({"docket": format!("docket-{docket}")})
}

impl Load {
    async fn write(&self, index: Index, op: Op) -> Result<(), Failure> {
        let saved =
            self.callers.insist(async |client| client.write(index, vec![op.clone()].into()).await).await?;
        self.session.set(self.session.get().merge(saved.session));
        Ok(())
    }

    async fn put(&self, id: &str, revision: Revision, docket: u64) -> Result<(), Failure> {
        let (key, fields) = ((id.to_owned(), revision), Fields::from_value(&in_docket(docket)));
        self.filed.borrow_mut().insert(key.clone(), Filed { docket, sent: Instant::now(), saved: None });
        self.write(Index::Keyword, Op::put_text(id, revision, "filing", fields.ok())).await?;
        self.filed.borrow_mut().entry(key).and_modify(|filed| filed.saved = Some(Instant::now()));
        Ok(())
    }

    async fn file(&self) -> Result<(), Failure> {
        while self.callers.pause(200).await && self.filings.get() < MAX_FILINGS {
            let number = self.filings.replace(self.filings.get() + 1);
            let (id, newest) = (filings::id(number), self.rules.borrow().len() as u64);
            // The other indexes get it first, so that only the rule stands between it and a search.
            let vectors =
                [Index::Dense, Index::Token].map(|index| self.write(index, filings::put(index, number, 1)));
            futures::future::try_join_all(vectors).await?;
            let docket = self.callers.draw(newest.saturating_sub(1)..newest + 2);
            self.put(&id, Revision(1), docket).await?;
            if number.is_multiple_of(3) {
                self.put(&id, Revision(2), OPEN_DOCKET).await?;
                // The other indexes' first revisions are withheld with the keyword index's.
                for index in [Index::Dense, Index::Token] {
                    self.write(index, filings::put(index, number, 2)).await?;
                }
            }
        }
        Ok(())
    }

    async fn seal(&self) -> Result<(), Failure> {
        while self.callers.pause(600).await {
            let place = self.rules.borrow().len();
            let is_forever = place % 3 < 2;
            self.rules.borrow_mut().push(Rule { is_forever, swept: None, lift_begun: None, gone: None });
            let (filter, attempts) = (in_docket(place as u64 + 1), Cell::new(0));
            let rule = match is_forever {
                true => self.make_rule(&filter, &attempts).await?,
                false => self.make_rule_through_1(&filter, &attempts).await?,
            };
            self.rules.borrow_mut()[place].swept = Some(Instant::now());
            trace::add("seal rules made".into(), 1);
            if place % 2 == 1 && self.callers.pause(600).await {
                self.rules.borrow_mut()[place].lift_begun = Some(Instant::now());
                self.callers.insist(async |client| lift(client, rule.id.clone()).await).await?;
                self.rules.borrow_mut()[place].gone = (attempts.get() == 1).then(Instant::now);
                trace::add("seal rules lifted".into(), 1);
            }
        }
        Ok(())
    }

    async fn make_rule(&self, filter: &Value, attempts: &Cell<u32>) -> Result<SealRule, Failure> {
        let add = async |client: &Client, created| {
            let request: SealRuleRequest =
                serde_json::from_value(json!({"filter": filter, "created": created}))
                    .expect("it is a request");
            client.call(|gateway| async move { Ok(gateway.add_seal_rule(request).await?.rule) }).await
        };
        let make = async |client: &Client| {
            attempts.set(attempts.get() + 1);
            add(client, None).await
        };
        let rule = self.callers.insist(make).await?;
        // A sweep that a fault has stopped answers with what it had withheld by then.
        let finish = async |client: &Client| match add(client, Some(rule.created)).await?.swept {
            true => Ok(()),
            false => Err(Failure::Unknown("the sweep has not ended".into())),
        };
        if !rule.swept {
            self.callers.insist(finish).await?;
        }
        Ok(rule)
    }

    async fn make_rule_through_1(&self, filter: &Value, attempts: &Cell<u32>) -> Result<SealRule, Failure> {
        let mut cursor = None;
        loop {
            let request: SealOrderRequest =
                serde_json::from_value(json!({"filter": filter, "through": 1, "cursor": cursor}))
                    .expect("it is a request");
            let send = async |client: &Client| {
                attempts.set(attempts.get() + u32::from(request.cursor.is_none()));
                let request = request.clone();
                client.call(|gateway| async move { gateway.seal(request).await }).await
            };
            let answer = self.callers.insist(send).await?;
            cursor = answer.cursor;
            if cursor.is_none() {
                return Ok(answer.rule.expect("every answer has it"));
            }
        }
    }

    /// Releases the filings that have left their dockets. Nothing is tried again, so some calls land late.
    async fn release(&self) -> Result<(), Failure> {
        while self.callers.pause(1500).await {
            self.settle(self.callers.any_client(), false).await.ok();
        }
        Ok(())
    }

    /// Releases some withheld filings `whole`, or else some withheld second revisions. Returns how many it chose.
    async fn settle(&self, client: &Client, whole: bool) -> Result<usize, Failure> {
        let (mut filings, mut query) = (Vec::new(), DoubtQuery::default());
        loop {
            let page = client.call(move |gateway| async move { gateway.doubts(query).await }).await?;
            filings.extend(page.filings);
            let Some(cursor) = page.cursor else { break };
            query = DoubtQuery { cursor: Some(cursor), ..DoubtQuery::default() };
        }
        filings.retain(|it| whole || it.revision == Some(Revision(2)) && !it.only_vectors);
        filings.truncate(SettleRequest::MAX_LOOKS);
        self.released.borrow_mut().extend(filings.iter().filter_map(|it| it.id.clone()));
        let (count, looks) = (filings.len(), filings.into_iter().map(|it| it.look).collect());
        let request = SettleRequest { finding: Finding::Public, whole, looks };
        let answer = client.call(|gateway| async move { gateway.settle(request).await }).await?;
        if !answer.refused.is_empty() {
            self.fail(format!("the release of {:?} was refused", answer.refused));
        }
        self.session.set(self.session.get().merge(answer.session));
        trace::add("withheld filings released".into(), (count - answer.changed.len()) as u64);
        Ok(count)
    }

    /// Half of the searches look back at the commits of an earlier one, which a rule binds just the same.
    async fn search(&self) -> Result<(), Failure> {
        let mut earlier = Vec::new();
        while self.callers.pause(100).await {
            let at = self.callers.pick(&earlier).filter(|_| self.callers.one_in(2));
            let began = Instant::now();
            if let Ok(answer) = self.callers.any_client().search(SearchRequest { at, ..everything() }).await {
                self.check_nothing_sealed(&answer, began);
                earlier.extend(at.is_none().then(|| answer.at()));
            }
        }
        Ok(())
    }

    /// A swept rule covers every matching put, except one that may have landed after it was lifted. That hides the revision in
    /// all three indexes. A rule for ever also hides the next, unless the filing may have left the docket before it.
    fn check_nothing_sealed(&self, answer: &SearchResponse, began: Instant) {
        let (filed, rules) = (self.filed.borrow(), self.rules.borrow());
        for hit in &answer.hits {
            self.digest.borrow_mut().update(hit.id.as_bytes());
            let put = &filed[&(hit.id.clone(), Revision(1))];
            let moved = filed.get(&(hit.id.clone(), Revision(2)));
            let is_sealed = rule_for(&rules, put).is_some_and(|rule| {
                let Some(swept) = rule.swept.filter(|&swept| swept < began) else { return false };
                let is_caught = moved.is_none_or(|moved| swept < moved.sent);
                let hides_next = rule.is_forever && !self.released.borrow().contains(&hit.id);
                let has_first = hit.revisions.values().any(|&it| it == Revision(1));
                (hit.revisions.keyword == Revision(1) || is_caught && (has_first || hides_next))
                    && rule.lift_begun.is_none_or(|lift| put.saved.is_some_and(|saved| saved < lift))
            });
            if is_sealed {
                self.fail(format!("{} is shown, though a rule withholds docket {}", hit.id, put.docket));
            }
        }
        trace::add("hits judged against seal rules".into(), answer.hits.len() as u64);
    }

    /// Also requires every filing that no rule can have met, every rule that was not lifted, and after a release every filing.
    async fn check_the_end(&self) -> Result<(), Failure> {
        let (request, began) =
            (SearchRequest { session: Some(self.session.get()), ..everything() }, Instant::now());
        let answer = self.callers.insist(async |client| client.search(request.clone()).await).await?;
        let list =
            async |client: &Client| client.call(|gateway| async move { gateway.seal_rules().await }).await;
        let listed = self.callers.insist(list).await?.rules;
        self.check_nothing_sealed(&answer, began);
        self.check_spared(&answer, &listed);

        while self.callers.insist(async |client| self.settle(client, true).await).await? > 0 {}
        let request = SearchRequest { session: Some(self.session.get()), ..everything() };
        let shown =
            self.callers.insist(async |client| client.search(request.clone()).await).await?.hits.len();
        if shown as u64 != self.filings.get() {
            self.fail(format!(
                "only {shown} of {} filings are shown once all are released",
                self.filings.get()
            ));
        }
        Ok(())
    }

    fn check_spared(&self, answer: &SearchResponse, listed: &[SealRule]) {
        let (filed, rules) = (self.filed.borrow(), self.rules.borrow());
        for ((id, _), first) in filed.iter().filter(|((_, revision), _)| *revision == Revision(1)) {
            let moved = filed.get(&(id.clone(), Revision(2))).and_then(|moved| moved.saved);
            let is_spared = rule_for(&rules, first).is_none_or(|rule| {
                (moved.is_some() && !rule.is_forever) || rule.gone.is_some_and(|gone| gone < first.sent)
            });
            if is_spared && !answer.hits.iter().any(|hit| hit.id == *id) {
                self.fail(format!("{id} is hidden, though no rule covers it"));
            }
        }
        for (docket, rule) in (1..).zip(rules.iter()) {
            let is_listed = listed.iter().any(|it| it.filter.0.matches_json(&in_docket(docket).to_string()));
            if (rule.lift_begun.is_none() && !is_listed) || (rule.gone.is_some() && is_listed) {
                self.fail(format!("the list of rules is wrong about docket {docket}"));
            }
        }
    }

    fn fail(&self, failure: String) {
        tracing::error!(failure, "a seal rule was broken");
        self.failures.borrow_mut().push(failure);
    }
}

fn rule_for<'a>(rules: &'a [Rule], put: &Filed) -> Option<&'a Rule> {
    rules.get(put.docket.checked_sub(1)? as usize)
}

/// A rule that is not found was lifted by an earlier attempt.
pub(crate) async fn lift(client: &Client, id: String) -> Result<(), Failure> {
    match client.call(|gateway| async move { gateway.lift_seal_rule(&id).await }).await {
        Err(failure) if failure.code() != Some(ErrorCode::NotFound) => Err(failure),
        _ => Ok(()),
    }
}
