//! One method for each route.

use std::time::Duration;

use hyper::Method;
use percent_encoding::{NON_ALPHANUMERIC, PercentEncode, utf8_percent_encode};
use serde::de::{DeserializeOwned, IgnoredAny};
use tidemark_api::{
    ChangesRequest, ChangesResponse, CheckRequest, CheckResponse, DocumentResponse, DoubtPage, DoubtedFiling,
    Erasure, ErrorCode, FieldRoles, FieldRolesRequest, Hold, HoldList, HoldRequest, HoldsToErase, Landing,
    Lifted, ListRequest, ListResponse, MissingResponse, OpenedReceipt, ReadRequest, ReadResponse,
    ReceiptRequest, SealImport, SealOrderRequest, SealOrderResponse, SealPage, SealRule, SealRuleList,
    SealRuleRequest, SealRuleResponse, SearchRequest, SearchResponse, Session, SettleRequest, SettleResponse,
    Status, SweepProgress, Usage, WaiverRequest, WaiverResponse, WithholdRequest,
};
use tidemark_core::Index;
use tokio::time::Instant;

use crate::{Client, Error, Request};

/// Added to a search's own deadline, for the network.
const SEARCH_GRACE: Duration = Duration::from_secs(1);
const READY_POLL: Duration = Duration::from_millis(50);

fn escaped(text: &str) -> PercentEncode<'_> {
    utf8_percent_encode(text, NON_ALPHANUMERIC)
}

impl Request {
    pub fn search(search: &SearchRequest) -> Self {
        let timeout = Duration::from_millis(search.timeout_ms()) + SEARCH_GRACE;
        Self { timeout, ..Self::post("/v1/search", search) }
    }

    pub fn write(index: Index, write: &impl serde::Serialize) -> Self {
        Self::post(format!("/v1/indexes/{index}/write"), write)
    }
}

impl Client {
    pub async fn search(&self, search: &SearchRequest) -> Result<SearchResponse, Error> {
        self.call(&Request::search(search)).await
    }

    pub async fn check_brief(&self, check: &CheckRequest) -> Result<CheckResponse, Error> {
        let timeout = Duration::from_millis(check.timeout_ms()) + SEARCH_GRACE;
        self.call(&Request { timeout, ..Request::post("/v1/check", check) }).await
    }

    pub async fn open_receipt(&self, receipt: &str) -> Result<OpenedReceipt, Error> {
        self.call(&Request::post("/v1/receipts/open", &ReceiptRequest { receipt: receipt.into() })).await
    }

    pub async fn read(&self, index: Index, read: &ReadRequest) -> Result<ReadResponse, Error> {
        self.call(&Request::post(format!("/v1/indexes/{index}/read"), read)).await
    }

    pub async fn document(&self, id: &str, session: Option<Session>) -> Result<DocumentResponse, Error> {
        let query = session.map_or(String::new(), |session| format!("?session={session}"));
        self.get(format!("/v1/documents/{}{query}", escaped(id))).await
    }

    pub async fn list(&self, list: &ListRequest) -> Result<ListResponse, Error> {
        self.call(&Request::post("/v1/indexes/keyword/list", list)).await
    }

    pub async fn changes(&self, changes: &ChangesRequest) -> Result<ChangesResponse, Error> {
        self.call(&Request::post("/v1/indexes/keyword/changes", changes)).await
    }

    /// Makes a rule and sweeps one page. Call it again until the rule is `swept`.
    pub async fn add_seal_rule(&self, rule: &SealRuleRequest) -> Result<SealRuleResponse, Error> {
        // One that names its rule can't make it again after a lift.
        if rule.created.is_some() {
            return self.call(&Request::post("/v1/seal-rules", rule)).await;
        }
        let request = |Landing { session, land_within }| {
            Request::post("/v1/seal-rules", &SealRuleRequest { session, land_within, ..rule.clone() })
        };
        self.call_bounded(Index::Keyword, request).await
    }

    /// Places an order to seal by filter, or with its cursor goes on with it.
    pub async fn seal(&self, order: &SealOrderRequest) -> Result<SealOrderResponse, Error> {
        // One that has a cursor can't make a rule again after a lift.
        if order.cursor.is_some() {
            return self.call(&Request::post("/v1/seal-orders", order)).await;
        }
        let request = |Landing { session, land_within }| {
            Request::post("/v1/seal-orders", &SealOrderRequest { session, land_within, ..order.clone() })
        };
        self.call_bounded(Index::Keyword, request).await
    }

    /// Has the gateway work for some seconds on the sweeps that are unfinished.
    pub async fn finish_sweeps(&self) -> Result<SweepProgress, Error> {
        self.call(&Request::post("/v1/seal-orders/sweep", &serde_json::json!({}))).await
    }

    /// Begins an erasure, which ends the holds that keep anything sealed.
    pub async fn erase(&self) -> Result<Erasure, Error> {
        self.call_bounded(Index::Keyword, |landing| Request::post("/v1/erasures", &landing)).await
    }

    pub async fn erasure(&self) -> Result<Erasure, Error> {
        self.get("/v1/erasures/latest").await
    }

    pub async fn holds_to_erase(&self) -> Result<HoldsToErase, Error> {
        self.get("/v1/erasures/holds").await
    }

    pub async fn seal_rules(&self) -> Result<Vec<SealRule>, Error> {
        Ok(self.seal_rule_list().await?.rules)
    }

    /// The rules, with the old seals.
    pub async fn seal_rule_list(&self) -> Result<SealRuleList, Error> {
        self.get("/v1/seal-rules").await
    }

    /// Lifts a rule or an old seal. It releases nothing.
    pub async fn lift_seal_rule(&self, id: &str) -> Result<Lifted, Error> {
        let stood = self.seal_rule_list().await?.find(id);
        let path = format!("/v1/seal-rules/{}", escaped(id));
        // A filter can't be read through an untagged enum, so the id says which kind the answer is.
        let lifted = match id.to_ascii_lowercase().ends_with("-old") {
            true => self.delete_bounded(Index::Keyword, path).await.map(Lifted::OldSeal),
            false => self.delete_bounded(Index::Keyword, path).await.map(Lifted::Rule),
        };
        match lifted {
            // An attempt that went unanswered may have lifted it.
            Err(error) if error.code() == Some(ErrorCode::NotFound) => stood.ok_or(error),
            outcome => outcome,
        }
    }

    pub async fn withhold(&self, seal: &WithholdRequest) -> Result<(), Error> {
        let request = |Landing { session, land_within }| {
            Request::post("/v1/receipts/withhold", &WithholdRequest { session, land_within, ..seal.clone() })
        };
        self.call_bounded::<IgnoredAny>(Index::Keyword, request).await.map(drop)
    }

    pub async fn export_seals(&self, cursor: Option<&str>) -> Result<SealPage, Error> {
        let query = cursor.map_or(String::new(), |cursor| format!("?cursor={}", escaped(cursor)));
        self.get(format!("/v1/seals{query}")).await
    }

    /// Every filing that is withheld until an admin decides.
    pub async fn withheld(&self) -> Result<Vec<DoubtedFiling>, Error> {
        Ok(self.doubts("").await?.filings)
    }

    /// Each filing with the highest revision that a rule withholds, also where a later one is shown.
    /// With `whole`, also those of which it would withhold only revisions that are yet to come.
    pub async fn withheld_by_rule(&self, rule: &str, whole: bool) -> Result<DoubtPage, Error> {
        self.doubts(&format!("?rule={}{}", escaped(rule), if whole { "&whole=true" } else { "" })).await
    }

    async fn doubts(&self, first: &str) -> Result<DoubtPage, Error> {
        let (mut filings, mut query) = (Vec::new(), first.to_owned());
        loop {
            let page: DoubtPage = self.get(format!("/v1/doubts{query}")).await?;
            filings.extend(page.filings);
            let Some(cursor) = page.cursor else { return Ok(DoubtPage { filings, ..page }) };
            query = format!("{first}{}cursor={}", if first.is_empty() { '?' } else { '&' }, escaped(&cursor));
        }
    }

    pub async fn withheld_filing(&self, id: &str) -> Result<Option<DoubtedFiling>, Error> {
        let mut page: DoubtPage = self.get(format!("/v1/doubts?id={}", escaped(id))).await?;
        Ok(page.filings.pop())
    }

    pub async fn settle(&self, request: &SettleRequest) -> Result<SettleResponse, Error> {
        self.call(&Request::post("/v1/doubts/settle", request)).await
    }

    pub async fn import_seals(&self, seals: &SealImport) -> Result<(), Error> {
        self.send(&Request::post("/v1/seals", seals)).await.map(drop)
    }

    pub async fn missing(&self, index: Index, cursor: Option<&str>) -> Result<MissingResponse, Error> {
        let query = cursor.map_or(String::new(), |cursor| format!("?cursor={}", escaped(cursor)));
        self.get(format!("/v1/indexes/{index}/missing{query}")).await
    }

    pub async fn waive(&self, index: Index, waiver: &WaiverRequest) -> Result<WaiverResponse, Error> {
        let request = |Landing { session, land_within }| {
            let waiver = WaiverRequest { session, land_within, ..waiver.clone() };
            Request::post(format!("/v1/indexes/{index}/waiver"), &waiver)
        };
        self.call_bounded(index, request).await
    }

    pub async fn lift_waiver(&self, index: Index) -> Result<(), Error> {
        self.delete_bounded::<IgnoredAny>(index, format!("/v1/indexes/{index}/waiver")).await.map(drop)
    }

    pub async fn remove_writer(&self, index: Index, name: &str) -> Result<(), Error> {
        let path = format!("/v1/indexes/{index}/writers/{}", escaped(name));
        self.delete_bounded::<IgnoredAny>(index, path).await.map(drop)
    }

    pub async fn place_hold(&self, hold: &HoldRequest) -> Result<Hold, Error> {
        self.call(&Request { repeatable: false, ..Request::post("/v1/holds", hold) }).await
    }

    pub async fn holds(&self) -> Result<Vec<Hold>, Error> {
        Ok(self.get::<HoldList>("/v1/holds").await?.holds)
    }

    pub async fn end_hold(&self, id: &str) -> Result<(), Error> {
        self.send(&Request::new(Method::DELETE, format!("/v1/holds/{}", escaped(id)))).await.map(drop)
    }

    pub async fn open(&self, request: &tidemark_api::OpenRequest) -> Result<(), Error> {
        self.send(&Request::post("/v1/open", request)).await.map(drop)
    }

    /// Lists the batches of puts that no running log node has.
    pub async fn lost_batches(&self) -> Result<tidemark_api::LostBatches, Error> {
        self.get("/v1/lost-batches").await
    }

    /// Has the indexes go on without these lost batches, which closes the cluster.
    pub async fn give_up_batches(
        &self,
        request: &tidemark_api::GiveUpRequest,
    ) -> Result<tidemark_api::GiveUpResponse, Error> {
        self.call(&Request::post("/v1/lost-batches/give-up", request)).await
    }

    pub async fn field_roles(&self) -> Result<FieldRoles, Error> {
        self.get("/v1/fields").await
    }

    /// Returns the roles after the change.
    pub async fn change_field_roles(&self, request: &FieldRolesRequest) -> Result<FieldRoles, Error> {
        let request = |Landing { session, land_within }| {
            Request::post("/v1/fields", &FieldRolesRequest { session, land_within, ..request.clone() })
        };
        self.call_bounded(Index::Keyword, request).await
    }

    pub async fn status(&self) -> Result<Status, Error> {
        self.get("/v1/status").await
    }

    /// The CPU time and memory that the nodes have used.
    pub async fn usage(&self) -> Result<Usage, Error> {
        self.get("/v1/usage").await
    }

    /// One gateway's Prometheus metrics.
    pub async fn metrics(&self) -> Result<String, Error> {
        Ok(String::from_utf8_lossy(&self.send(&Request::new(Method::GET, "/metrics")).await?).into())
    }

    /// Waits until a gateway can answer searches, or returns the last error once `patience` has run out.
    pub async fn wait_until_ready(&self, patience: Duration) -> Result<(), Error> {
        let deadline = Instant::now() + patience;
        let request = Request { timeout: patience.max(SEARCH_GRACE), ..Request::new(Method::GET, "/readyz") };
        loop {
            match self.send(&request).await {
                Err(error) if error.is_transient() && Instant::now() < deadline => {
                    tokio::time::sleep(READY_POLL).await;
                }
                outcome => return outcome.map(drop),
            }
        }
    }

    async fn get<T: DeserializeOwned>(&self, path: impl Into<String>) -> Result<T, Error> {
        self.call(&Request::new(Method::GET, path)).await
    }

    async fn delete_bounded<T: DeserializeOwned>(&self, index: Index, path: String) -> Result<T, Error> {
        let request = |Landing { session, land_within }| {
            let query = session
                .zip(land_within)
                .map(|(session, commits)| format!("?session={session}&land_within={commits}"));
            Request::new(Method::DELETE, format!("{path}{}", query.unwrap_or_default()))
        };
        self.call_bounded(index, request).await
    }
}
