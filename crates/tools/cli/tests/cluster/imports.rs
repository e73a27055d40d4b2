//! `import` beside what the cluster already holds, and over links that misbehave.

use std::{
    fs,
    sync::{Arc, Mutex},
};

use axum::{
    body::{Bytes, to_bytes},
    extract::Request,
    http::StatusCode,
};
use serde_json::{Value, json};
use tidemark_client::api::ErrorBody;

use crate::{
    analyst::{Desk, assert_says},
    harness::*,
};

async fn text_of(cluster: &Gateway, id: &str) -> Value {
    let session = cluster.write("keyword", json!([])).await["session"].clone();
    cluster.read("keyword", json!({"ids": [id], "session": session})).await["documents"][0]["text"].clone()
}

#[tokio::test]
async fn a_text_file_never_silently_replaces_another_of_its_name() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let run = async |line| desk.run(&cluster, line).await;
    let write = |folder: &str, text: &str| {
        fs::create_dir_all(desk.path().join(folder)).unwrap();
        fs::write(desk.path().join(folder).join("complaint.txt"), text).unwrap();
    };
    write("A", "first");
    write("B", "second");
    run("import A/complaint.txt").await.unwrap();
    for line in ["import B/complaint.txt", "import B"] {
        assert_says(
            &run(line).await.unwrap_err(),
            &["another text under the id \"complaint.txt\"", "--id-prefix"],
        );
    }
    run("import B --id-prefix B/").await.unwrap();
    assert_eq!(text_of(&cluster, "complaint.txt").await, "first");
    assert_eq!(text_of(&cluster, "B/complaint.txt").await, "second");

    write("A", "first, corrected");
    run("import A").await.unwrap();
    assert_eq!(text_of(&cluster, "complaint.txt").await, "first, corrected");
    run("import B --replace").await.unwrap();
    assert_says(&run("import A --revision 2").await.unwrap(), &["replaced by a file of the same name"]);
}

#[tokio::test]
async fn a_redaction_leaves_nothing_of_the_old_text_under_a_hold() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let run = async |line| desk.run(&cluster, line).await;
    desk.write("named.jsonl", [json!({"id": "a", "text": "immunity for Jane Doe"})]);
    desk.write("redacted.jsonl", [json!({"id": "a", "text": "immunity for a minor"})]);
    let session =
        desk.json(&cluster, "import named.jsonl --blank-vectors --revision 2").await["session"].take();
    let at = commits(&cluster.search(json!({"session": session})).await);
    cluster.post("/v1/holds", json!({"ttl_seconds": 600, "label": "cited", "at": at})).await.unwrap();

    assert_says(&run("import redacted.jsonl --redact").await.unwrap_err(), &["higher revision"]);
    assert_says(
        &run("import redacted.jsonl --redact --revision 2").await.unwrap_err(),
        &["give it revision 3"],
    );
    assert_eq!(ids(&cluster.search(json!({"at": at})).await), ["a"]);
    for _ in 0..2 {
        let report = desk.json(&cluster, "import redacted.jsonl --redact --revision 3 --blank-vectors").await;
        assert_eq!((&report["written"]["keyword"], &report["warnings"]), (&json!(1), &json!([])));
    }
    assert_eq!(cluster.search(json!({"at": at})).await["hits"], json!([]));
    assert_eq!(cluster.get("/v1/documents/a").await.unwrap()["text"], "immunity for a minor");
}

/// A proxy in front of a gateway. It answers in the gateway's place where `intercept` gives a status.
async fn proxy(
    gateway: &Gateway,
    intercept: impl Fn(&str, &Bytes) -> Option<u16> + Send + Sync + 'static,
) -> Gateway {
    let (client, intercept) = (gateway.client.clone(), Arc::new(intercept));
    let app = axum::Router::new().fallback(move |request: Request| async move {
        let (head, body) = request.into_parts();
        let (path, body) = (head.uri.to_string(), to_bytes(body, usize::MAX).await.unwrap());
        let (status, body) = match intercept(&path, &body) {
            Some(status) => (status, "<html>No.</html>".into()),
            None => match client
                .send(&tidemark_client::Request { body, ..tidemark_client::Request::new(head.method, path) })
                .await
            {
                Ok(body) => (200, body),
                Err(tidemark_client::Error::Refused { status, error, .. }) => {
                    (status, json!(ErrorBody { error }).to_string().into())
                }
                Err(_) => (502, Bytes::new()),
            },
        };
        (StatusCode::from_u16(status).unwrap(), body)
    });
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async { axum::serve(listener, app).await });
    Gateway::new(url)
}

#[tokio::test]
async fn a_request_that_a_frozen_gateway_kept_cannot_undo_a_correction() {
    correct_after_a_kept_request("import a.jsonl", true).await;
}

#[tokio::test]
async fn a_request_of_an_import_that_gave_up_cannot_undo_a_correction() {
    correct_after_a_kept_request("import a.jsonl --patience 0s", false).await;
}

async fn correct_after_a_kept_request(first_import: &str, succeeds: bool) {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let kept = Arc::new(Mutex::new(None));
    let keeper = kept.clone();
    let freezing = proxy(&cluster, move |path, body| {
        let (mut kept, write) = (keeper.lock().unwrap(), serde_json::from_slice::<Value>(body).ok()?);
        let is_first_put = path.contains("keyword") && write["ops"] != json!([]) && kept.is_none();
        is_first_put.then(|| kept.replace(write)).and(Some(504))
    })
    .await;
    for (text, line, succeeds) in [("draft", first_import, succeeds), ("corrected", "import a.jsonl", true)] {
        desk.write("a.jsonl", [json!({"id": "a", "text": text})]);
        assert_eq!(desk.run(&freezing, line).await.is_ok(), succeeds);
    }
    let draft = kept.lock().unwrap().take().unwrap();
    let late = cluster.try_write("keyword", draft).await;
    assert_eq!(text_of(&cluster, "a").await, "corrected");
    assert_eq!(late.unwrap_err().status, 503);
}

#[tokio::test]
async fn batches_shrink_to_fit_a_proxys_limit() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let limited = proxy(&cluster, |_, body| (body.len() > 1 << 20).then_some(413)).await;
    let row = |id: usize, words: usize| json!({"id": id, "text": "\"quoted\" ".repeat(words)});
    desk.write("many.jsonl", (0..300).map(|id| row(id, 1000)));
    assert_eq!(desk.json(&limited, "import many.jsonl --blank-vectors").await["warnings"], json!([]));
    let listed = cluster.post("/v1/indexes/keyword/list", json!({})).await.unwrap();
    assert_eq!(listed["documents"].as_array().unwrap().len(), 300);

    desk.write("huge.jsonl", [row(0, 200_000)]);
    assert_says(&desk.run(&limited, "import huge.jsonl").await.unwrap_err(), &["huge.jsonl, line 1", "413"]);
}
