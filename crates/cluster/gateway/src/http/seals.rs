//! The routes for seals by filter and their doubts, and for carrying seals to another cluster.

use std::sync::Arc;

use axum::{
    Router,
    extract::{Path, Query, Request, State},
    routing::{delete, get, post},
};
use serde_json::json;
use tidemark_api as api;
use tidemark_core::Index;
use tracing::Instrument;

use super::service::{Answer, Service, Shared, caller, done, to_json};
use crate::keys::Role;

pub fn routes() -> Router<Arc<Service>> {
    Router::new()
        .route("/v1/seal-orders", post(seal))
        .route("/v1/seal-orders/sweep", post(finish_sweeps))
        .route("/v1/seal-rules", get(seal_rules).post(add_seal_rule))
        .route("/v1/seal-rules/{id}", delete(lift_seal_rule))
        .route("/v1/receipts/withhold", post(withhold))
        .route("/v1/doubts", get(doubts))
        .route("/v1/doubts/settle", post(settle))
        .route("/v1/seals", get(export_seals).post(import_seals))
}

/// Makes a rule that withholds what a filter matches. It is in force once the answer has no cursor.
#[utoipa::path(
    post, path = "/v1/seal-orders", request_body = api::SealOrderRequest,
    responses((status = 200, description = "The order is saved", body = api::SealOrderResponse))
)]
async fn seal(State(service): Shared, request: Request) -> Answer {
    let (key, body) = service.body(request, Role::Write(Index::Keyword)).await?;
    let order: api::SealOrderRequest = service.parse(body).await?;
    let landing = api::Landing { session: order.session, land_within: order.land_within };
    let seal = service.gateway.within(Index::Keyword, landing, async |gateway| gateway.seal(order).await);
    done(&seal.instrument(caller(&key)).await?)
}

/// Works for some seconds on the rules' unfinished sweeps, and says how many are left.
#[utoipa::path(
    post, path = "/v1/seal-orders/sweep",
    responses((status = 200, description = "What is left", body = api::SweepProgress))
)]
async fn finish_sweeps(State(service): Shared, request: Request) -> Answer {
    let key = service.allow(&request, &[Role::Admin])?;
    done(&service.gateway.finish_sweeps().instrument(caller(&key)).await?)
}

/// Makes a seal rule if it is new, and withholds a page of the filings that already match.
#[utoipa::path(
    post, path = "/v1/seal-rules", request_body = api::SealRuleRequest,
    responses((status = 200, description = "The rule is in force", body = api::SealRuleResponse))
)]
async fn add_seal_rule(State(service): Shared, request: Request) -> Answer {
    let (key, body) = service.body(request, Role::Write(Index::Keyword)).await?;
    let rule: api::SealRuleRequest = service.parse(body).await?;
    let landing = api::Landing { session: rule.session, land_within: rule.land_within };
    let add =
        service.gateway.within(Index::Keyword, landing, async |gateway| gateway.add_seal_rule(rule).await);
    done(&add.instrument(caller(&key)).await?)
}

/// Lists the seal rules.
#[utoipa::path(
    get, path = "/v1/seal-rules", responses((status = 200, description = "The rules", body = api::SealRuleList))
)]
async fn seal_rules(State(service): Shared, request: Request) -> Answer {
    service.allow(&request, &[Role::Admin])?;
    service.answer(to_json(&service.gateway.seal_rules().await?))
}

/// Lifts a seal rule. What it has withheld stays withheld.
#[utoipa::path(
    delete, path = "/v1/seal-rules/{id}", params(("id" = String, Path), api::Landing),
    responses((status = 200, description = "The rule that was lifted", body = api::Lifted))
)]
async fn lift_seal_rule(
    State(service): Shared,
    Path(id): Path<String>,
    Query(landing): Query<api::Landing>,
    request: Request,
) -> Answer {
    let key = service.allow(&request, &[Role::Admin])?;
    let lift =
        service.gateway.within(Index::Keyword, landing, async |gateway| gateway.lift_seal_rule(&id).await);
    done(&lift.instrument(caller(&key)).await?)
}

/// Makes every receipt so far withhold the hits that match, whether or not an index still holds their revisions.
#[utoipa::path(
    post, path = "/v1/receipts/withhold", request_body = api::WithholdRequest,
    responses((status = 200, description = "Saved"))
)]
async fn withhold(State(service): Shared, request: Request) -> Answer {
    let (key, body) = service.body(request, Role::Write(Index::Keyword)).await?;
    let seal: api::WithholdRequest = service.parse(body).await?;
    let landing = api::Landing { session: seal.session, land_within: seal.land_within };
    let withhold =
        service.gateway.within(Index::Keyword, landing, async |gateway| gateway.withhold(seal).await);
    withhold.instrument(caller(&key)).await?;
    done(&json!({}))
}

/// Lists every index's deletes, and the past seals by filter.
#[utoipa::path(
    get, path = "/v1/seals", params(api::SealQuery),
    responses((status = 200, description = "One page", body = api::SealPage))
)]
async fn export_seals(
    State(service): Shared,
    Query(query): Query<api::SealQuery>,
    request: Request,
) -> Answer {
    service.allow(&request, &[Role::Admin])?;
    let page = service.gateway.export_seals(query).await?;
    service.answer(service.off_thread(move || to_json(&page)).await?)
}

/// Saves what another cluster listed.
#[utoipa::path(
    post, path = "/v1/seals", request_body = api::SealImport, responses((status = 200, description = "Saved"))
)]
async fn import_seals(State(service): Shared, request: Request) -> Answer {
    let (key, body) = service.body(request, Role::Admin).await?;
    let import: api::SealImport = service.parse(body).await?;
    let saved = import.seals.len() + import.past_seals.len();
    service.gateway.import_seals(import).instrument(caller(&key)).await?;
    done(&json!({ "saved": saved }))
}

/// Lists the filings that are withheld.
#[utoipa::path(
    get, path = "/v1/doubts", params(api::DoubtQuery),
    responses((status = 200, description = "One page", body = api::DoubtPage))
)]
async fn doubts(State(service): Shared, Query(query): Query<api::DoubtQuery>, request: Request) -> Answer {
    service.allow(&request, &[Role::Admin])?;
    done(&service.gateway.doubts(query).await?)
}

/// Releases listed filings, or seals them.
#[utoipa::path(
    post, path = "/v1/doubts/settle", request_body = api::SettleRequest,
    responses((status = 200, description = "Settled, but for those in `changed`", body = api::SettleResponse))
)]
async fn settle(State(service): Shared, request: Request) -> Answer {
    let (key, body) = service.body(request, Role::Admin).await?;
    done(&service.gateway.settle(service.parse(body).await?).instrument(caller(&key)).await?)
}
