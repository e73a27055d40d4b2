//! A call that is held up on its way, and arrives after the client has got through, does nothing.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    body::{Bytes, to_bytes},
    http::{Method, StatusCode},
};
use serde_json::{Value, json};
use tidemark_client::{Client, ClientOptions, Error, Loader};
use tidemark_core::Index;
use tidemark_wire::map::Role;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
};

use crate::harness::*;

/// With none of the sender's headers, as a proxy may drop them.
fn on_the_wire(method: &Method, path: &str, body: &Bytes) -> Vec<u8> {
    let head = format!("{method} {path} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n");
    [format!("{head}content-length: {}\r\n\r\n", body.len()).as_bytes(), body].concat()
}

async fn deliver(url: &str, request: &[u8]) -> (StatusCode, String) {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://")).await.unwrap();
    stream.write_all(request).await.unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).await.unwrap();
    (answer[9..12].parse().unwrap(), answer.split_once("\r\n\r\n").unwrap().1.into())
}

/// Makes a call through a proxy that keeps its first change and answers 504. Returns that copy.
async fn first_copy<T>(gateway: &Gateway, call: impl AsyncFnOnce(Client) -> Result<T, Error>) -> Vec<u8> {
    unanswered(gateway, |_| Vec::new(), call).await
}

/// Before its 504, the proxy delivers the requests that `arriving` makes of that copy.
async fn unanswered<T>(
    gateway: &Gateway,
    arriving: fn(Vec<u8>) -> Vec<Vec<u8>>,
    call: impl AsyncFnOnce(Client) -> Result<T, Error>,
) -> Vec<u8> {
    let kept = Arc::new(Mutex::new(None));
    let (keeping, url) = (kept.clone(), gateway.url.clone());
    let proxy = axum::Router::new().fallback(async move |request: axum::extract::Request| {
        let (head, body) = request.into_parts();
        let body = to_bytes(body, usize::MAX).await.unwrap();
        let request = on_the_wire(&head.method, &head.uri.to_string(), &body);
        let is_change = head.method != Method::GET && body != r#"{"ops":[]}"#;
        if is_change && keeping.lock().unwrap().is_none() {
            for request in arriving(request.clone()) {
                deliver(&url, &request).await;
            }
            *keeping.lock().unwrap() = Some(request);
            return (StatusCode::GATEWAY_TIMEOUT, String::new());
        }
        deliver(&url, &request).await
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async { axum::serve(listener, proxy).await });
    call(Client::new(&ClientOptions::new([&url, &url])).unwrap()).await.unwrap();
    kept.lock().unwrap().take().unwrap()
}

async fn assert_too_late(gateway: &Gateway, copy: &[u8]) {
    let (status, body) = deliver(&gateway.url, copy).await;
    assert!(status == 503 && body.contains("`land_within`"), "{status} {body}");
}

fn parsed<T: serde::de::DeserializeOwned>(body: &Value) -> T {
    serde_json::from_value(body.clone()).unwrap()
}

#[tokio::test]
async fn a_late_erasure_ends_no_newer_hold() {
    let cluster = Cluster::start().await;
    cluster.load(&ranked(0..2)).await;
    let copy = first_copy(&cluster, async |client| client.erase().await).await;
    let hold = cluster.post("/v1/holds", json!({"ttl_seconds": 3600, "label": "brief"})).await.unwrap();
    cluster.write("keyword", deletes([1], 1)).await;
    assert_too_late(&cluster, &copy).await;
    assert_eq!(cluster.get("/v1/erasures/latest").await.unwrap()["number"], 1);
    assert_eq!(cluster.get("/v1/holds").await.unwrap()["holds"][0]["id"], hold["id"]);
}

#[tokio::test]
async fn late_copies_neither_make_nor_lift_a_rule() {
    let cluster = Cluster::start().await;
    let rule = json!({"filter": {"docket": "24-1138"}});
    let rules = async || cluster.client.seal_rules().await.unwrap();
    let making = first_copy(&cluster, async |client| client.add_seal_rule(&parsed(&rule)).await).await;
    let id = rules().await.remove(0).id;
    let lifting = first_copy(&cluster, async |client| client.lift_seal_rule(&id).await).await;
    assert_too_late(&cluster, &making).await;
    assert!(rules().await.is_empty());
    cluster.client.add_seal_rule(&parsed(&rule)).await.unwrap();
    assert_too_late(&cluster, &lifting).await;
    assert_eq!(rules().await.len(), 1);
}

async fn assert_needs_bound(gateway: &Gateway, path: &str, body: Value) {
    gateway.post(path, body).await.unwrap_err().assert(400, "invalid_request", "`land_within`");
}

#[tokio::test]
async fn a_copy_without_a_bound_makes_no_lifted_rule_again() {
    let cluster = Cluster::start().await;
    let filter = json!({"docket": "24-1138"});
    for _ in 0..2 {
        cluster.post("/v1/seal-rules", json!({"filter": filter})).await.unwrap();
    }
    cluster.client.lift_seal_rule(&cluster.client.seal_rules().await.unwrap()[0].id).await.unwrap();
    assert_needs_bound(&cluster, "/v1/seal-rules", json!({"filter": filter})).await;
    assert_needs_bound(&cluster, "/v1/seal-orders", json!({"filter": filter, "forever": true})).await;
    assert!(cluster.client.seal_rules().await.unwrap().is_empty());
}

#[tokio::test]
async fn a_copy_of_an_erasure_without_a_bound_ends_no_newer_hold() {
    let cluster = Cluster::start().await;
    for _ in 0..2 {
        cluster.post("/v1/erasures", json!({})).await.unwrap();
    }
    let session = cluster.load(&ranked(0..2)).await;
    let hold = json!({"ttl_seconds": 3600, "label": "brief", "session": session});
    cluster.post("/v1/holds", hold).await.unwrap();
    cluster.write("keyword", deletes([1], 1)).await;
    assert_needs_bound(&cluster, "/v1/erasures", json!({})).await;
    assert_eq!(cluster.get("/v1/erasures/latest").await.unwrap()["number"], 2);
}

#[tokio::test]
async fn late_copies_undo_no_change_of_roles() {
    let cluster = Cluster::start().await;
    let first = json!({"title": "first"});
    let copy = first_copy(&cluster, async |client| client.change_field_roles(&parsed(&first)).await).await;
    for _ in 0..2 {
        cluster.post("/v1/fields", json!({"title": "second"})).await.unwrap();
    }
    assert_too_late(&cluster, &copy).await;
    assert_needs_bound(&cluster, "/v1/fields", first.clone()).await;
    assert_eq!(cluster.client.field_roles().await.unwrap().title, "second");
    assert_eq!(cluster.client.change_field_roles(&parsed(&first)).await.unwrap().title, "first");
}

#[tokio::test]
async fn a_lift_whose_answer_is_lost_is_reported_as_done() {
    let cluster = Cluster::start().await;
    cluster.post("/v1/seal-rules", json!({"filter": {"docket": "24-1138"}})).await.unwrap();
    let id = cluster.client.seal_rules().await.unwrap().remove(0).id;
    unanswered(&cluster, |copy| vec![copy], async |client| client.lift_seal_rule(&id).await).await;
    assert!(cluster.client.seal_rules().await.unwrap().is_empty());
    assert_eq!(cluster.client.lift_seal_rule(&id).await.unwrap_err().status(), Some(404));
}

#[tokio::test]
async fn late_copies_change_no_waiver_and_remove_no_writer() {
    let cluster = Cluster::start().await;
    let waiver = parsed(&json!({"reason": "scans with no text"}));
    let copy = first_copy(&cluster, async |client| client.waive(Index::Token, &waiver).await).await;
    assert_too_late(&cluster, &copy).await;
    let copy = first_copy(&cluster, async |client| client.lift_waiver(Index::Token).await).await;
    assert_too_late(&cluster, &copy).await;
    let watermark = json!({"ops": [], "writer": "w", "complete_through": "2020-01-01T00:00:00Z"});
    cluster.try_write("dense", watermark).await.unwrap();
    let copy = first_copy(&cluster, async |client| client.remove_writer(Index::Dense, "w").await).await;
    assert_too_late(&cluster, &copy).await;
}

#[tokio::test]
async fn a_late_watermark_does_not_bring_back_a_removed_writer() {
    let cluster = Cluster::start().await;
    let watermark = parsed(&json!({"ops": [], "writer": "w", "complete_through": "2020-01-01T00:00:00Z"}));
    let copy = first_copy(&cluster, async |client| {
        client.deliver(Index::Dense, &watermark, PATIENCE).await?;
        client.remove_writer(Index::Dense, "w").await
    });
    assert_too_late(&cluster, &copy.await).await;
}

#[tokio::test]
async fn a_late_copy_withholds_nothing_from_newer_receipts() {
    let cluster = Cluster::start().await;
    let seal = parsed(&json!({"filter": {"docket": "24-1138"}, "through": 1}));
    let copy = first_copy(&cluster, async |client| client.withhold(&seal).await).await;
    assert_too_late(&cluster, &copy).await;
}

async fn assert_corrected(cluster: &Cluster) {
    let session = cluster.write("keyword", json!([])).await["session"].take();
    let read = cluster.read("keyword", json!({"ids": ["a"], "session": session})).await;
    assert!(read["documents"][0]["text"] != "draft", "the draft has undone the correction");
}

#[tokio::test]
async fn a_stamped_copy_that_was_kept_whole_undoes_no_correction() {
    let cluster = Cluster::start().await;
    let put = |text| json!([{"op": "put", "id": "a", "revision": 1, "text": text}]);
    let take_stamp = async || cluster.write("keyword", json!([])).await["commit"].take();
    for _ in 0..2 {
        let draft = json!({"ops": put("draft"), "stamp": take_stamp().await, "wait": "searchable"});
        assert_eq!(cluster.try_write("keyword", draft.clone()).await.unwrap()["superseded"], json!([]));
        assert_eq!(cluster.try_write("keyword", draft.clone()).await.unwrap()["superseded"], json!([]));
        let stamp = take_stamp().await;
        cluster.gateways[1]
            .try_write("keyword", json!({"ops": put("corrected"), "stamp": stamp}))
            .await
            .unwrap();
        assert_eq!(cluster.try_write("keyword", draft).await.unwrap()["superseded"], json!(["a"]));
        assert_corrected(&cluster).await;
    }
}

#[tokio::test]
async fn a_stamp_of_0_or_from_the_future_is_refused() {
    let cluster = Cluster::start().await;
    let newest = cluster.write("keyword", json!([])).await["commit"].as_u64().unwrap();
    for stamp in [0, newest + 100_000, u64::MAX] {
        let draft =
            json!({"ops": [{"op": "put", "id": "a", "revision": 1, "text": "draft"}], "stamp": stamp});
        cluster.try_write("keyword", draft).await.unwrap_err().assert(400, "invalid_request", "empty write");
    }
    assert_corrected(&cluster).await;
}

#[tokio::test]
async fn a_put_that_loses_a_tie_is_listed_as_superseded_unless_it_is_a_retry() {
    let cluster = Cluster::start().await;
    for index in ["keyword", "dense", "token"] {
        let stamp = cluster.write(index, json!([])).await["commit"].take();
        let draft = Filing::ranked(0).put(index);
        let mut correction = Filing::ranked(9).put(index);
        correction["id"] = draft["id"].clone();
        for (op, lost) in [(&draft, json!([])), (&draft, json!([])), (&correction, json!([draft["id"]]))] {
            let batch = json!({"ops": [op], "stamp": stamp, "wait": "searchable"});
            assert_eq!(cluster.try_write(index, batch).await.unwrap()["superseded"], lost, "{index}");
        }
    }
}

#[tokio::test]
async fn a_correction_beats_a_draft_that_was_just_acknowledged_to_another_client() {
    let cluster = Cluster::start().await;
    let mut commits = Vec::new();
    for turn in 0..40 {
        let mut batch = json!({"ops": [{"op": "put", "id": "a", "revision": 1, "text": turn.to_string()}]});
        let gateway = &cluster.gateways[turn % 2];
        // The stamp is that of an empty write, or the draft's own commit. The two follow each other in all four ways.
        if turn % 4 >= 2 {
            batch["stamp"] = json!(commits.last());
        }
        let commit = match turn % 4 {
            0 | 1 => json!(gateway.client.write(Index::Keyword, &parsed(&batch)).await.unwrap().commit),
            _ => eventually("the batch is saved", async || {
                gateway.try_write("keyword", batch.clone()).await.ok()
            })
            .await["commit"]
                .take(),
        };
        commits.push(commit);
    }
    for (turn, commit) in commits.into_iter().enumerate() {
        let read = cluster.read("keyword", json!({"ids": ["a"], "at": commit})).await;
        assert_eq!(read["documents"][0]["text"], turn.to_string());
    }
}

#[tokio::test]
async fn a_held_up_batch_is_saved_in_any_index_if_only_its_own_retry_came_first() {
    let cluster = Cluster::start().await;
    for index in ["keyword", "dense", "token"] {
        let ops = json!([Filing::ranked(0).put(index)]);
        let finish = send_head_to(&cluster, index, json!({"ops": ops})).await;
        cluster.write(index, json!([])).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        cluster.write(index, ops).await;
        let answer = finish().await;
        assert!(answer.starts_with("HTTP/1.1 200"), "{index}: {answer}");
    }
}

#[tokio::test]
async fn a_client_that_sends_its_batch_again_undoes_no_correction() {
    let cluster = Cluster::start().await;
    let draft = json!({"ops": [{"op": "put", "id": "a", "revision": 1, "text": "draft"}]});
    let then_corrected = |copy: Vec<u8>| {
        let draft: Value =
            serde_json::from_str(str::from_utf8(&copy).unwrap().lines().last().unwrap()).unwrap();
        let ops = json!([{"op": "put", "id": "a", "revision": 1, "text": "corrected"}]);
        let correction = json!({"ops": ops, "stamp": draft["stamp"].as_u64().unwrap() + 1}).to_string();
        vec![copy, on_the_wire(&Method::POST, "/v1/indexes/keyword/write", &correction.into())]
    };
    let load = async |client| Loader::new(client, PATIENCE).load(Index::Keyword, parsed(&draft)).await;
    let copy = unanswered(&cluster, then_corrected, load).await;
    assert!(String::from_utf8(copy).unwrap().contains("draft"));
    assert_corrected(&cluster).await;
}

#[tokio::test]
async fn land_within_needs_a_session() {
    let cluster = Cluster::start().await;
    let refusal = cluster.post("/v1/erasures", json!({"land_within": 100})).await.unwrap_err();
    refusal.assert(400, "invalid_request", "needs `session`");
}

#[tokio::test]
async fn a_malformed_bound_is_refused() {
    let cluster = Cluster::start().await;
    let session = cluster.write("dense", json!([])).await["session"].take();
    for (session, bound) in [(session.as_str().unwrap(), "-1"), ("soon", "100")] {
        let body = json!({"session": session, "land_within": bound.parse::<i64>().unwrap()});
        assert_eq!(cluster.post("/v1/erasures", body).await.unwrap_err().status, 400);
        let path = format!("/v1/indexes/dense/writers/w?session={session}&land_within={bound}");
        assert_eq!(cluster.delete(&path).await.unwrap_err().status, 400);
    }
}

async fn held_up(gateway: &Gateway, ops: &Value, meanwhile: impl Future) -> String {
    let meanwhile = async {
        meanwhile.await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    };
    body_after(gateway, ops, meanwhile).await
}

/// Sends the head of a batch, runs `meanwhile` once the gateway has read it, and then sends the body.
async fn body_after(gateway: &Gateway, ops: &Value, meanwhile: impl Future) -> String {
    let finish = send_head(gateway, json!({"ops": ops})).await;
    meanwhile.await;
    finish().await
}

/// Calling the result sends the body, and gives the answer.
async fn send_head(gateway: &Gateway, batch: Value) -> impl AsyncFnOnce() -> String + use<> {
    send_head_to(gateway, "keyword", batch).await
}

async fn send_head_to(gateway: &Gateway, index: &str, batch: Value) -> impl AsyncFnOnce() -> String + use<> {
    let body = batch.to_string();
    let head = format!(
        "POST /v1/indexes/{index}/write HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\
         expect: 100-continue\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    let mut stream = TcpStream::connect(gateway.url.trim_start_matches("http://")).await.unwrap();
    stream.write_all(head.as_bytes()).await.unwrap();
    stream.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).await.unwrap();
    async move || {
        stream.write_all(body.as_bytes()).await.unwrap();
        let mut answer = String::new();
        stream.read_to_string(&mut answer).await.unwrap();
        answer
    }
}

#[tokio::test]
async fn a_held_up_batch_that_matches_a_rule_seals_no_correction() {
    let cluster = Cluster::start().await;
    cluster.post("/v1/seal-rules", json!({"filter": {"docket": "wrong"}})).await.unwrap();
    let put = |docket| json!([{"op": "put", "id": "a", "revision": 1, "text": docket, "fields": {"docket": docket}}]);
    let answer = held_up(&cluster, &put("wrong"), cluster.write("keyword", put("right"))).await;
    assert!(answer.starts_with("HTTP/1.1 409") && answer.contains("needs_stamp"), "{answer}");
    let session = cluster.write("keyword", json!([])).await["session"].take();
    let read = cluster.read("keyword", json!({"ids": ["a"], "session": session})).await;
    assert_eq!(read["documents"][0]["text"], "right");
}

#[tokio::test]
async fn a_late_stamped_draft_that_matches_a_rule_seals_no_correction() {
    let cluster = Cluster::start().await;
    cluster.post("/v1/seal-rules", json!({"filter": {"docket": "wrong"}})).await.unwrap();
    let put = |docket| json!([{"op": "put", "id": "a", "revision": 1, "text": docket, "fields": {"docket": docket}}]);
    let stamp = cluster.write("keyword", json!([])).await["commit"].take();
    cluster.write("keyword", put("right")).await;
    let late = cluster.try_write("keyword", json!({"ops": put("wrong"), "stamp": stamp})).await.unwrap();
    assert_eq!((&late["superseded"], &late["withheld"][0]["id"]), (&json!(["a"]), &json!("a")));
    let looks = [cluster.get("/v1/doubts").await.unwrap()["filings"][0]["look"].take()];
    let release = json!({"finding": "public", "whole": true, "looks": looks});
    let session = cluster.post("/v1/doubts/settle", release).await.unwrap()["session"].take();
    let read = cluster.read("keyword", json!({"ids": ["a"], "session": session})).await;
    assert_eq!(read["documents"][0]["text"], "right");
}

#[tokio::test]
async fn a_held_up_batch_is_refused_if_a_withheld_put_has_replaced_its_revision_meanwhile() {
    let cluster = Cluster::start().await;
    cluster.post("/v1/seal-rules", json!({"filter": {"docket": "wrong"}})).await.unwrap();
    let put = |docket| json!([{"op": "put", "id": "a", "revision": 1, "text": docket, "fields": {"docket": docket}}]);
    cluster.write("keyword", put("first")).await;
    let answer = held_up(
        &cluster,
        &put("right"),
        cluster.client.write(Index::Keyword, &parsed(&json!({"ops": put("wrong")}))),
    )
    .await;
    assert!(answer.starts_with("HTTP/1.1 409") && answer.contains("needs_stamp"), "{answer}");
}

#[tokio::test]
async fn a_draft_that_matches_a_rule_seals_no_correction_that_it_yields_to_or_that_was_edited_since() {
    let cluster = Cluster::start().await;
    cluster.post("/v1/seal-rules", json!({"filter": {"docket": "wrong"}})).await.unwrap();
    let put = |id: &str, docket| json!([{"op": "put", "id": id, "revision": 1, "text": "a", "fields": {"docket": docket}}]);
    cluster.write("keyword", put("a", "right")).await;
    cluster.try_write("keyword", json!({"ops": put("a", "wrong"), "only_if_newer": true})).await.unwrap();

    let correct_and_edit = async {
        cluster.write("keyword", put(&name(0), "right")).await;
        let session = cluster.load(&[Filing { revision: 2, ..Filing::ranked(0) }]).await;
        cluster.search(json!({"session": session})).await;
    };
    let answer = held_up(&cluster, &put(&name(0), "wrong"), correct_and_edit).await;
    let session = cluster.write("keyword", json!([])).await["session"].take();
    let read = cluster.read("keyword", json!({"ids": ["a", name(0)], "session": session})).await;
    let is_sealed = |place: usize| !read["documents"][place]["deleted_revision"].is_null();
    assert_eq!([is_sealed(0), is_sealed(1)], [false; 2], "{answer}");
}

/// A proxy that holds up a body may have held up its head too.
#[tokio::test]
async fn a_held_up_body_undoes_nothing_saved_since_its_head_whichever_head_came_first() {
    let cluster = Cluster::start().await;
    let put = |text| json!([{"op": "put", "id": "a", "revision": 1, "text": text}]);
    let finish_correction = send_head(&cluster, json!({"ops": put("corrected")})).await;
    tokio::time::sleep(Duration::from_millis(200)).await;
    let correct = async { assert!(finish_correction().await.starts_with("HTTP/1.1 200")) };
    let answer = held_up(&cluster, &put("draft"), correct).await;
    assert!(answer.starts_with("HTTP/1.1 409") && answer.contains("needs_stamp"), "{answer}");
}

#[tokio::test]
async fn a_batch_whose_body_was_held_up_replaces_nothing() {
    let cluster = Cluster::start().await;
    let put = |id, text| json!([{"op": "put", "id": id, "revision": 1, "text": text}]);
    let text = async || {
        let session = cluster.write("keyword", json!([])).await["session"].take();
        cluster.read("keyword", json!({"ids": ["a"], "session": session})).await["documents"][0]["text"]
            .take()
    };
    let answer = held_up(&cluster, &put("a", "draft"), cluster.write("keyword", put("a", "corrected"))).await;
    assert_eq!(text().await, "corrected");
    assert!(answer.starts_with("HTTP/1.1 409") && answer.contains("needs_stamp"), "{answer}");

    let answer = held_up(&cluster, &put("a", "draft"), cluster.write("keyword", put("b", "other"))).await;
    assert_eq!(text().await, "corrected", "{answer}");
    assert!(answer.starts_with("HTTP/1.1 409") && answer.contains("needs_stamp"), "{answer}");

    let answer = held_up(&cluster, &put("c", "final"), cluster.write("keyword", put("c", "final"))).await;
    assert!(answer.starts_with("HTTP/1.1 200"), "only its own retry overtook it: {answer}");
}

#[tokio::test]
async fn a_held_up_batch_undoes_no_correction_though_it_is_within_its_last_commit() {
    let cluster = Cluster::start().await;
    let put = |text| json!([{"op": "put", "id": "a", "revision": 1, "text": text}]);
    let session = cluster.write("keyword", json!([])).await["session"].take();
    let draft = json!({"ops": put("draft"), "session": session, "land_within": 1000});
    let finish = send_head(&cluster, draft).await;
    cluster.write("keyword", put("corrected")).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    finish().await;
    assert_corrected(&cluster).await;
}

#[tokio::test]
async fn a_lagging_index_neither_lets_a_held_up_draft_win_nor_refuses_another_batch() {
    let delay = |node: &mut tidemark_local::Node| {
        let is_shard = node.plan.role == Role::Shard;
        node.arguments.extend(is_shard.then(|| "--apply-delay=keyword=6s".into()));
    };
    let cluster = Cluster::start_with(SETTINGS, delay).await;
    let put = |id, text| json!([{"op": "put", "id": id, "revision": 1, "text": text}]);
    let correct = async {
        let stamp = cluster.write("keyword", put("a", "draft")).await["commit"].take();
        cluster.try_write("keyword", json!({"ops": put("a", "corrected"), "stamp": stamp})).await.unwrap();
    };
    body_after(&cluster, &put("a", "draft"), correct).await;
    cluster.try_write("keyword", json!({"ops": [], "wait": "searchable"})).await.unwrap();
    assert_eq!(cluster.read("keyword", json!({"ids": ["a"]})).await["documents"][0]["text"], "corrected");

    let answer = held_up(&cluster, &put("b", "draft"), cluster.write("keyword", put("c", "other"))).await;
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
}

#[tokio::test]
async fn a_slow_body_may_correct_a_put_that_was_acknowledged_just_before_its_head() {
    let cluster = Cluster::start().await;
    let put = |text| json!([{"op": "put", "id": "a", "revision": 1, "text": text}]);
    for _ in 0..10 {
        let draft =
            cluster.client.write(Index::Keyword, &parsed(&json!({"ops": put("draft")}))).await.unwrap();
        let finish = send_head(&cluster, json!({"ops": put("corrected"), "stamp": draft.commit})).await;
        tokio::time::sleep(Duration::from_millis(40)).await;
        let answer = finish().await;
        assert!(answer.starts_with("HTTP/1.1 200") && !answer.contains("superseded"), "{answer}");
    }
}
