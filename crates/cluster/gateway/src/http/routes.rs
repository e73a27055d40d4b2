//! One handler for each route. Their annotations make `/openapi.json`.

use std::sync::{Arc, LazyLock};

use axum::{
    Router,
    extract::{Path, Query, Request, State},
    http::header::CONTENT_TYPE,
    middleware,
    response::IntoResponse,
    routing::{delete, get, post},
};
use bytes::Bytes;
use serde_json::json;
use tidemark_api::{self as api, ApiError, ErrorBody};
use tidemark_core::{Index, UnknownIndex};
use tidemark_wire::{log::StandIn, map::NodeAction};
use tracing::Instrument;
use utoipa::{
    OpenApi,
    openapi::{
        Content, Ref, ResponseBuilder,
        security::{Http, HttpAuthScheme, SecurityScheme},
    },
};

use super::{
    access::Access,
    changes, check, console, erasure, fields, lost_batches, me, seals,
    service::{Answer, Refused, Service, Shared, around, caller, done, json_text, to_json},
    sessions,
};
use crate::{caller::Caller, error::not_found, gateway::Gateway, keys::Role};

/// A read of more ids is a bulk read.
const FEW_IDS: usize = 2;

/// All the routes, for a server or for a test to call without a socket.
pub fn router(gateway: Gateway, access: Access) -> Router {
    let service = Arc::new(Service::new(gateway, access));
    Router::new()
        .merge(changes::routes())
        .merge(check::routes())
        .merge(console::routes())
        .merge(seals::routes())
        .merge(erasure::routes())
        .merge(fields::routes())
        .merge(lost_batches::routes())
        .route("/readyz", get(readyz))
        .route("/metrics", get(metrics))
        .route("/openapi.json", get(async || json_text(SCHEMA.clone())))
        .route("/v1/search", post(search))
        .route("/v1/receipts/open", post(open_receipt))
        .route("/v1/documents/{*id}", get(document))
        .route("/v1/indexes/{index}/write", post(write))
        .route("/v1/indexes/{index}/stamp", get(stamp))
        .route("/v1/indexes/{index}/read", post(read))
        .route("/v1/indexes/keyword/list", post(list))
        .route("/v1/indexes/{index}/missing", get(missing))
        .route("/v1/indexes/{index}/waiver", post(waive).delete(lift_waiver))
        .route("/v1/indexes/{index}/writers/{*name}", delete(remove_writer))
        .route("/v1/sessions/merge", post(sessions::merge_sessions))
        .route("/v1/holds", get(holds).post(place_hold))
        .route("/v1/holds/{id}", delete(release_hold))
        .route("/v1/me", get(me::me))
        .route("/v1/open", post(open))
        .route("/v1/status", get(status))
        .route("/v1/usage", get(usage))
        .route("/v1/nodes/{address}", delete(forget))
        .route("/v1/nodes/{address}/drain", post(drain).delete(undrain))
        .fallback(async || Refused(not_found("there is no such route; /openapi.json lists them")))
        .layer(middleware::from_fn_with_state(service.clone(), around))
        .with_state(service)
}

#[derive(OpenApi)]
#[openapi(
    info(title = "Tidemark", description = "Three-stage search over pinned commits."),
    paths(
        open_receipt, check::check, changes::changes,
        search, document, write, stamp, read, list, missing, remove_writer, holds, place_hold, release_hold, status, usage,
        open, waive, lift_waiver, forget, drain, undrain, readyz, metrics,
        erasure::erase, erasure::erasure, erasure::holds_to_erase,
        sessions::merge_sessions, me::me,
        fields::field_roles, fields::change_field_roles,
        lost_batches::lost_batches, lost_batches::give_up_batches,
        seals::seal, seals::finish_sweeps,
        seals::add_seal_rule, seals::seal_rules, seals::lift_seal_rule, seals::withhold,
        seals::doubts, seals::settle, seals::export_seals, seals::import_seals
    ),
    components(schemas(ErrorBody)),
    security((), ("key" = []))
)]
struct Schema;

static SCHEMA: LazyLock<Bytes> = LazyLock::new(|| {
    let mut schema = Schema::openapi();
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    schema.components.get_or_insert_default().add_security_scheme("key", bearer);
    let error = Content::new(Some(Ref::from_schema_name("ErrorBody")));
    let error =
        ResponseBuilder::new().description("A refusal or failure").content("application/json", error).build();
    for path in schema.paths.paths.values_mut() {
        for operation in [&mut path.get, &mut path.post, &mut path.delete].into_iter().flatten() {
            operation.tags = None;
            operation.responses.responses.insert("default".into(), error.clone().into());
        }
    }
    schema.to_pretty_json().expect("a schema is plain data").into()
});

fn index_named(name: &str) -> Result<Index, ApiError> {
    name.parse().map_err(|error: UnknownIndex| not_found(error.to_string()))
}

impl Service {
    async fn administer(&self, request: Request, address: &str, action: NodeAction) -> Answer {
        let key = self.allow(&request, &[Role::Admin])?;
        self.gateway.administer(address, action).instrument(caller(&key)).await?;
        done(&json!({ "address": address }))
    }
}

/// Succeeds once searches can be answered.
#[utoipa::path(get, path = "/readyz", security(()), responses((status = 200, description = "Ready")))]
async fn readyz(State(service): Shared) -> Answer {
    service.gateway.ready().await?;
    done(&json!({ "ready": true }))
}

/// Prometheus metrics.
#[utoipa::path(get, path = "/metrics", responses((status = 200, description = "The metrics", body = String)))]
async fn metrics(State(service): Shared, request: Request) -> Answer {
    service.allow(&request, &[])?;
    let kind = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    Ok(([(CONTENT_TYPE, kind)], service.gateway.metrics().await).into_response())
}

/// Searches at one pinned commit of each index.
#[utoipa::path(
    post, path = "/v1/search", request_body = api::SearchRequest,
    responses((status = 200, description = "One page of hits", body = api::SearchResponse))
)]
async fn search(State(service): Shared, request: Request) -> Answer {
    let (key, body) = service.body(request, Role::Search).await?;
    let caller = Caller::of(key.clone());
    let (admitted, _room) = (service.gateway.admit(&caller)?, service.room_to_wait(&body)?);
    let search: api::SearchRequest = service.parse(body.clone()).await?;
    let for_receipt = search.receipt.then_some(body);
    let sent = if let Some(body) = for_receipt { Some(service.parse(body).await?) } else { None };
    let timed = service.slow_searches.time(&key, &search);
    let answer = service.gateway.search_as_sent(&caller, admitted, search, sent).await;
    timed.end(answer.as_ref().err().map(|error| error.code));
    service.answer(to_json(&answer?))
}

/// Returns the answer that a receipt was made of, less the hits that have been sealed.
#[utoipa::path(
    post, path = "/v1/receipts/open", request_body = api::ReceiptRequest,
    responses((status = 200, description = "The answer", body = api::OpenedReceipt))
)]
async fn open_receipt(State(service): Shared, request: Request) -> Answer {
    let (key, receipt, _room) = service.query(request).await?;
    service.answer(to_json(&service.gateway.open_receipt(&Caller::of(key), receipt).await?))
}

/// Returns an eligible document's text and fields.
#[utoipa::path(
    get, path = "/v1/documents/{id}", params(("id" = String, Path), api::DocumentQuery),
    responses((status = 200, description = "The document", body = api::DocumentResponse))
)]
async fn document(
    State(service): Shared,
    Path(id): Path<String>,
    Query(query): Query<api::DocumentQuery>,
    request: Request,
) -> Answer {
    let key = service.allow(&request, &[Role::Search])?;
    service.answer(to_json(&service.gateway.document(&Caller::of(key), &id, query).await?))
}

/// Saves a batch of puts and deletes in one commit.
#[utoipa::path(
    post, path = "/v1/indexes/{index}/write", params(("index" = String, Path)), request_body = api::WriteRequest,
    responses((status = 200, description = "Saved", body = api::WriteResponse))
)]
async fn write(State(service): Shared, Path(index): Path<String>, request: Request) -> Answer {
    let index = index_named(&index)?;
    let (key, body) = service.body(request, Role::Write(index)).await?;
    let saved = service.gateway.write_json(index, body).instrument(caller(&key)).await?;
    done(&saved)
}

/// Gives a writer whose empty write came late the stamp that it would have got.
#[utoipa::path(
    get, path = "/v1/indexes/{index}/stamp", params(("index" = String, Path), api::StampQuery),
    responses((status = 200, description = "The stamp", body = api::StampResponse))
)]
async fn stamp(State(service): Shared, Path(index): Path<String>, request: Request) -> Answer {
    let index = index_named(&index)?;
    service.allow(&request, &[Role::Write(index)])?;
    let Query(query) =
        Query::try_from_uri(request.uri()).map_err(|error| ApiError::invalid(error.body_text()))?;
    done(&service.gateway.stamp(index, query).await?)
}

/// Reads documents as one index has them at one commit.
#[utoipa::path(
    post, path = "/v1/indexes/{index}/read", params(("index" = String, Path)), request_body = api::ReadRequest,
    responses((status = 200, description = "One entry for each id", body = api::ReadResponse))
)]
async fn read(State(service): Shared, Path(index): Path<String>, request: Request) -> Answer {
    let index = index_named(&index)?;
    let (key, read, _room) = service.query(request).await?;
    service.answer(service.read_json(&Caller::of(key), index, read).await?)
}

impl Service {
    async fn read_json(
        &self,
        caller: &Caller,
        index: Index,
        read: api::ReadRequest,
    ) -> Result<Vec<u8>, ApiError> {
        if read.ids.len() <= FEW_IDS {
            return Ok(to_json(&self.gateway.read(caller, index, read).await?));
        }
        let _turn = tokio::time::timeout(crate::view::READ_TIMEOUT, self.bulk_reads.acquire())
            .await
            .map_err(|_| crate::error::overloaded("too many reads are waiting"))?;
        let (response, judged) = self.gateway.read_to_encode(caller, index, read).await?;
        // A staleness limit holds when the answer is sent, so such an answer waits for no thread.
        let encode = move || to_json(&response);
        let json = if judged.is_some() { encode() } else { self.off_thread(encode).await? };
        self.gateway.check_fresh(judged).map(|()| json)
    }
}

/// Lists every unsealed document that the keyword index holds and a filter matches.
#[utoipa::path(
    post, path = "/v1/indexes/keyword/list", request_body = api::ListRequest,
    responses((status = 200, description = "One page", body = api::ListResponse))
)]
async fn list(State(service): Shared, request: Request) -> Answer {
    let (key, list, _room) = service.query(request).await?;
    service.answer(to_json(&service.gateway.list(&Caller::of(key), list).await?))
}

/// Lists the documents that another index holds and this one has not received, oldest first.
#[utoipa::path(
    get, path = "/v1/indexes/{index}/missing", params(("index" = String, Path), api::MissingQuery),
    responses((status = 200, description = "One page", body = api::MissingResponse))
)]
async fn missing(
    State(service): Shared,
    Path(index): Path<String>,
    Query(query): Query<api::MissingQuery>,
    request: Request,
) -> Answer {
    let index = index_named(&index)?;
    let key = service.allow(&request, &[Role::Search, Role::Write(index)])?;
    service.answer(to_json(&service.gateway.missing(&Caller::of(key), index, query).await?))
}

/// Stops the documents that an index has lacked since some time or earlier from counting as staleness.
#[utoipa::path(
    post, path = "/v1/indexes/{index}/waiver", params(("index" = String, Path)), request_body = api::WaiverRequest,
    responses((status = 200, description = "Saved", body = api::WaiverResponse))
)]
async fn waive(State(service): Shared, Path(index): Path<String>, request: Request) -> Answer {
    let index = index_named(&index)?;
    let (key, body) = service.body(request, Role::Admin).await?;
    let waiver: api::WaiverRequest = service.parse(body).await?;
    let landing = api::Landing { session: waiver.session, land_within: waiver.land_within };
    let waive = service.gateway.within(index, landing, async |gateway| gateway.waive(index, waiver).await);
    done(&waive.instrument(caller(&key)).await?)
}

/// Makes all that an index lacks count as staleness again.
#[utoipa::path(
    delete, path = "/v1/indexes/{index}/waiver", params(("index" = String, Path), api::Landing),
    responses((status = 200, description = "Lifted"))
)]
async fn lift_waiver(
    State(service): Shared,
    Path(index): Path<String>,
    Query(landing): Query<api::Landing>,
    request: Request,
) -> Answer {
    let index = index_named(&index)?;
    let key = service.allow(&request, &[Role::Admin])?;
    let lift = service.gateway.within(index, landing, async |gateway| gateway.lift_waiver(index).await);
    lift.instrument(caller(&key)).await?;
    done(&json!({ "waived_through": null }))
}

/// Stops a writer's watermark from counting. Removing `restored-backup`, `forced-recovery` or a restore's own mark takes an admin.
#[utoipa::path(
    delete, path = "/v1/indexes/{index}/writers/{name}",
    params(("index" = String, Path), ("name" = String, Path), api::Landing),
    responses((status = 200, description = "The commit that removed it", body = api::WriteResponse))
)]
async fn remove_writer(
    State(service): Shared,
    Path((index, name)): Path<(String, String)>,
    Query(landing): Query<api::Landing>,
    request: Request,
) -> Answer {
    let index = index_named(&index)?;
    let role = if StandIn::named(&name).is_some() { Role::Admin } else { Role::Write(index) };
    let key = service.allow(&request, &[role])?;
    let remove =
        service.gateway.within(index, landing, async |gateway| gateway.remove_writer(index, &name).await);
    done(&remove.instrument(caller(&key)).await?)
}

/// Lists the key's holds, or to an admin everyone's, with what each costs.
#[utoipa::path(get, path = "/v1/holds", responses((status = 200, description = "The holds", body = api::HoldList)))]
async fn holds(State(service): Shared, request: Request) -> Answer {
    let key = service.allow(&request, &[Role::Search])?;
    service.answer(to_json(&service.gateway.holds(&key).await?))
}

/// Keeps three commits readable for a time.
#[utoipa::path(
    post, path = "/v1/holds", request_body = api::HoldRequest,
    responses((status = 200, description = "The hold", body = api::Hold))
)]
async fn place_hold(State(service): Shared, request: Request) -> Answer {
    let (key, hold, _room) = service.query(request).await?;
    done(&service.gateway.place_hold(&key, hold).instrument(caller(&key)).await?)
}

/// Ends one of the key's holds, or for an admin anyone's.
#[utoipa::path(
    delete, path = "/v1/holds/{id}", params(("id" = String, Path)), responses((status = 200, description = "Ended"))
)]
async fn release_hold(State(service): Shared, Path(id): Path<String>, request: Request) -> Answer {
    let key = service.allow(&request, &[Role::Search])?;
    service.gateway.release_hold(&key, &id).instrument(caller(&key)).await?;
    done(&json!({ "id": id }))
}

/// Lets analysts into a cluster that was closed because it may have lost seals.
#[utoipa::path(
    post, path = "/v1/open", request_body = api::OpenRequest, responses((status = 200, description = "It is open"))
)]
async fn open(State(service): Shared, request: Request) -> Answer {
    let (key, body) = service.body(request, Role::Admin).await?;
    service.gateway.open(service.parse(body).await?).instrument(caller(&key)).await?;
    done(&json!({ "closed": null }))
}

/// The state of each index and node.
#[utoipa::path(get, path = "/v1/status", responses((status = 200, description = "The state", body = api::Status)))]
async fn status(State(service): Shared, request: Request) -> Answer {
    service.allow(&request, &[])?;
    done(&service.gateway.status().await?)
}

/// The CPU time and memory of this gateway, and of every shard and log node that answers.
#[utoipa::path(get, path = "/v1/usage", responses((status = 200, description = "The totals", body = api::Usage)))]
async fn usage(State(service): Shared, request: Request) -> Answer {
    service.allow(&request, &[Role::Admin])?;
    done(&service.gateway.usage().await?)
}

/// Takes a node that is down off the cluster's map.
#[utoipa::path(
    delete, path = "/v1/nodes/{address}", params(("address" = String, Path)),
    responses((status = 200, description = "Forgotten"))
)]
async fn forget(State(service): Shared, Path(address): Path<String>, request: Request) -> Answer {
    service.administer(request, &address, NodeAction::Forget).await
}

/// Hands a node's partition or vote to another node.
#[utoipa::path(
    post, path = "/v1/nodes/{address}/drain", params(("address" = String, Path)),
    responses((status = 200, description = "Draining has begun"))
)]
async fn drain(State(service): Shared, Path(address): Path<String>, request: Request) -> Answer {
    service.administer(request, &address, NodeAction::Drain).await
}

/// Takes back a drain.
#[utoipa::path(
    delete, path = "/v1/nodes/{address}/drain", params(("address" = String, Path)),
    responses((status = 200, description = "The node stays"))
)]
async fn undrain(State(service): Shared, Path(address): Path<String>, request: Request) -> Answer {
    service.administer(request, &address, NodeAction::Undrain).await
}
