//! `import` beside what the cluster already holds, and over links that misbehave.

mod stamps;

use std::{
    fs,
    sync::{
        Arc, Mutex,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use axum::{
    body::{Bytes, to_bytes},
    extract::Request,
    http::StatusCode,
};
use serde_json::{Value, json};
use tidemark_client::api::ErrorBody;
use tidemark_core::TokenBits;
use tidemark_wire::map::{Role, Settings};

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
    let named =
        json!({"id": "a", "text": "immunity for Jane Doe", "vector": [1, 0, 0, 0], "tokens": [[1, 0, 0, 0]]});
    desk.write("named.jsonl", [named]);
    desk.write("redacted.jsonl", [json!({"id": "a", "text": "immunity for a minor"})]);
    let session = desk.json(&cluster, "import named.jsonl --revision 2").await["session"].take();
    let at = commits(&cluster.search(json!({"session": session})).await);
    cluster.post("/v1/holds", json!({"ttl_seconds": 600, "label": "cited", "at": at})).await.unwrap();

    assert_says(&run("import redacted.jsonl --redact").await.unwrap_err(), &["higher revision"]);
    assert_says(
        &run("import redacted.jsonl --redact --revision 2").await.unwrap_err(),
        &["give it revision 3"],
    );
    assert_eq!(ids(&cluster.search(json!({"at": at, "tokens": null})).await), ["a"]);
    for _ in 0..2 {
        let report = desk.json(&cluster, "import redacted.jsonl --redact --revision 3 --blank-vectors").await;
        assert_eq!((&report["written"]["keyword"], &report["warnings"]), (&json!(1), &json!([])));
    }
    assert_eq!(cluster.search(json!({"at": at, "tokens": null})).await["hits"], json!([]));
    assert_eq!(cluster.get("/v1/documents/a").await.unwrap()["text"], "immunity for a minor");
}

#[tokio::test]
async fn a_redaction_of_vectors_can_be_repeated_where_they_are_stored_in_two_bits() {
    let settings = Settings { partitions: 1, replicas: 1, token_bits: TokenBits::Two, ..SETTINGS };
    let cluster = Cluster::start_with(settings, |_| {}).await;
    let desk = Desk::new();
    let tokens = [[0.9, 0.1, -0.3, 0.2], [0.1, 0.5, 0.7, -0.4]];
    desk.write(
        "new.jsonl",
        [json!({"id": "a", "text": "a minor", "vector": [1, 0, 0, 0], "tokens": tokens})],
    );
    desk.write("old.jsonl", [json!({"id": "a", "text": "Jane Doe"})]);
    desk.run(&cluster, "import old.jsonl").await.unwrap();
    for _ in 0..2 {
        desk.run(&cluster, "import new.jsonl --redact --revision 2").await.unwrap();
    }
}

#[tokio::test]
async fn a_redaction_is_refused_at_a_revision_that_a_plain_import_has_corrected() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let run = async |line| desk.run(&cluster, line).await;
    desk.write("named.jsonl", [json!({"id": "a", "text": "Jane Doe"})]);
    desk.write("redacted.jsonl", [json!({"id": "a", "text": "a minor"})]);
    run("import named.jsonl").await.unwrap();
    run("import redacted.jsonl --revision 2 --redact").await.unwrap();
    run("import named.jsonl --revision 2").await.unwrap();
    run("import redacted.jsonl --revision 2").await.unwrap();
    assert_says(
        &run("import redacted.jsonl --revision 2 --redact").await.unwrap_err(),
        &["give it revision 3"],
    );
    run("import redacted.jsonl --revision 3 --redact").await.unwrap();
}

#[tokio::test]
async fn a_redaction_is_refused_under_an_unknown_id_and_under_another_filings() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let run = async |line| desk.run(&cluster, line).await;
    let write = |name: &str, text: &str| fs::write(desk.path().join(name), text).unwrap();
    fs::create_dir_all(desk.path().join("all/24")).unwrap();
    write("all/24/complaint.txt", "Jane Doe");
    run("import all").await.unwrap();
    write("all/24/complaint.txt", "a minor");
    let alone = "import all/24/complaint.txt --revision 2 --redact";
    assert_says(&run(alone).await.unwrap_err(), &["never held \"complaint.txt\"", "--id-prefix"]);

    write("complaint.txt", "another case");
    run("import complaint.txt").await.unwrap();
    assert_says(&run(alone).await.unwrap_err(), &["another text under the id"]);
    run("import all/24/complaint.txt --revision 2 --redact --id-prefix 24/").await.unwrap();
    assert_eq!(text_of(&cluster, "24/complaint.txt").await, "a minor");
    assert_eq!(text_of(&cluster, "complaint.txt").await, "another case");

    desk.write("early.jsonl", [json!({"id": "b", "revision": 2, "text": "a minor"})]);
    assert_says(&run("import early.jsonl --redact").await.unwrap_err(), &["seal ID --through 1"]);
    run("seal b --through 1").await.unwrap();
    run("import early.jsonl --redact").await.unwrap();
}

#[tokio::test]
async fn blank_vectors_replace_no_real_ones_but_those_that_are_redacted() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let vectors = |id| json!({"id": id, "vector": [1, 0, 0, 0], "tokens": [[1, 0, 0, 0]]});
    desk.write("earlier.jsonl", [vectors("a")]);
    desk.write("vectors.jsonl", [vectors("b")]);
    desk.write("text.jsonl", ["a", "b", "c"].map(|id| json!({"id": id, "text": "filing"})));
    desk.run(&cluster, "import earlier.jsonl").await.unwrap();
    for (line, expected) in [
        ("import vectors.jsonl text.jsonl --blank-vectors", [1.0, 1.0, 0.0]),
        ("import text.jsonl --blank-vectors --revision 2", [1.0, 1.0, 0.0]),
        ("import text.jsonl --blank-vectors --revision 3 --redact", [0.0, 0.0, 0.0]),
    ] {
        let session = desk.json(&cluster, line).await["session"].take();
        for (index, first) in [("dense", "/vector/0"), ("token", "/tokens/0/0")] {
            let read = cluster.read(index, json!({"ids": ["a", "b", "c"], "session": session})).await;
            let firsts =
                [0, 1, 2].map(|n| read["documents"][n].pointer(first).unwrap().as_f64().unwrap().round());
            assert_eq!(firsts, expected, "{line}");
        }
    }
}

#[tokio::test]
async fn filings_that_any_index_has_sealed_are_reported_as_not_taken() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    for (index, id) in [("dense", "a"), ("keyword", "b")] {
        cluster.write(index, json!([{"op": "delete", "id": id, "revision": 1}])).await;
    }
    desk.write("f.jsonl", [json!({"id": "a", "text": "x"}), json!({"id": "b", "vector": [1, 0, 0, 0]})]);
    assert_says(&desk.run(&cluster, "import f.jsonl").await.unwrap(), &["2 filings not taken"]);
}

#[tokio::test]
async fn a_vector_that_is_too_long_is_found_before_anything_is_written() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    for row in
        [json!({"id": "b", "vector": [1e20, 0, 0, 0]}), json!({"id": "b", "tokens": [[1e20, 0, 0, 0]]})]
    {
        desk.write("f.jsonl", [json!({"id": "a", "text": "x"}), row]);
        let refusal = desk.run(&cluster, "import f.jsonl").await.unwrap_err();
        assert_says(&refusal, &["nothing was imported", "line 2", "longer than 1e18"]);
    }
}

#[tokio::test]
async fn the_closing_report_asks_with_the_imports_session() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let asked = Arc::new(Mutex::new(Vec::new()));
    let noted = asked.clone();
    let noting = proxy(&cluster, move |path, _| {
        noted.lock().unwrap().extend(path.contains("/missing").then(|| path.to_owned()));
        None
    })
    .await;
    desk.write("f.jsonl", [json!({"id": "a", "text": "x"})]);
    let report = desk.json(&noting, "import f.jsonl").await;
    let session = report["session"].as_str().unwrap();
    let paths = ["dense", "token"].map(|index| format!("/v1/indexes/{index}/missing?session={session}"));
    assert_eq!(*asked.lock().unwrap(), paths);
}

#[cfg(feature = "parquet")]
#[test]
fn no_flipped_bit_in_a_parquet_page_header_crashes_import() {
    let (desk, sound) = (Desk::new(), include_bytes!("../../../import/tests/groups.parquet"));
    let file = desk.path().join("f.parquet");
    for (place, bit) in (4..28).flat_map(|place| (0..8).map(move |bit| (place, bit))) {
        let mut bytes = sound.to_vec();
        bytes[place] ^= 1 << bit;
        fs::write(&file, bytes).unwrap();
        let run =
            std::process::Command::new(PROGRAM).args(["import", "--dry-run"]).arg(&file).output().unwrap();
        let said = String::from_utf8_lossy(&run.stderr);
        match run.status.code() {
            Some(0) => assert_eq!(String::from_utf8_lossy(&run.stdout).lines().count(), 8),
            code => assert!(code == Some(1) && said.contains("f.parquet"), "{place}.{bit}: {said}"),
        }
    }
}

/// Imports `first.jsonl` and `second.jsonl` through a proxy that moves the second away once both were checked.
async fn import_while_a_file_goes_away(cluster: &Gateway, desk: &Desk, first: Vec<Value>) {
    desk.write("first.jsonl", first);
    desk.write("second.jsonl", [json!({"id": "last", "text": "right"})]);
    // The import's empty writes give the proxy its turn between the check and the puts.
    let (here, away) = (desk.path().join("second.jsonl"), desk.path().join("away"));
    let paths = (here.clone(), away.clone());
    let moving = proxy(cluster, move |path, _| {
        let _ = path.ends_with("/write").then(|| fs::rename(&paths.0, &paths.1));
        None
    })
    .await;
    let stopped = desk.run(&moving, "import first.jsonl second.jsonl").await.unwrap_err();
    assert_says(&stopped, &["second.jsonl", "What came before is saved"]);
    fs::rename(away, here).unwrap();
}

fn numbered(count: usize) -> Vec<Value> {
    (0..count).map(|id| json!({"id": id, "text": "right", "vector": [0.3, 0.7, 0.1, id]})).collect()
}

#[tokio::test]
async fn an_import_that_loses_a_file_has_saved_all_before_it_and_resumes() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    import_while_a_file_goes_away(&cluster, &desk, numbered(10)).await;
    assert_eq!(text_of(&cluster, "9").await, "right");
    cluster.write("keyword", json!([{"op": "delete", "id": "3", "revision": 1}])).await;
    let report = desk.json(&cluster, "import first.jsonl second.jsonl").await;
    assert_eq!(report["resumed_after"], 10);
    assert_says(&report["warnings"].to_string(), &["1 filing not taken"]);
}

#[tokio::test]
async fn an_import_resumes_at_the_first_filing_that_has_changed_since_it_stopped() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    for (index, put, unchanged) in [
        ("keyword", json!({"op": "put", "id": "700", "revision": 1, "text": "wrong"}), 700),
        ("dense", json!({"op": "put", "id": "5", "revision": 1, "vector": [1, 0, 0, 0]}), 5),
    ] {
        import_while_a_file_goes_away(&cluster, &desk, numbered(2000)).await;
        cluster.correct(index, json!([put])).await;
        let resumed =
            desk.command(&cluster, "import first.jsonl second.jsonl --json").output().await.unwrap();
        let report: Value = serde_json::from_slice(&resumed.stdout).unwrap();
        assert_eq!(report["resumed_after"], unchanged);
        assert_eq!((resumed.status.code(), &report["lost"]), (Some(1), &json!([put["id"]])));
        assert_eq!(desk.json(&cluster, "import first.jsonl second.jsonl").await["resumed_after"], 0);
        assert_eq!(text_of(&cluster, "700").await, "right");
    }
}

#[tokio::test]
async fn a_text_file_does_not_replace_one_that_arrived_after_the_comparison() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    fs::write(desk.path().join("motion.txt"), "Smith v. Jones").unwrap();
    let put = json!({"op": "put", "id": "motion.txt", "revision": 1, "text": "Doe v. Acme"});
    let racing = writing_after_read(&cluster, "keyword", 1, put).await;
    assert_says(&desk.run(&racing, "import motion.txt").await.unwrap_err(), &["another writer changed"]);
    assert_eq!(text_of(&cluster, "motion.txt").await, "Doe v. Acme");
}

/// A proxy through which `index` gets `put` from another writer, just after its `nth` read has been answered.
async fn writing_after_read(cluster: &Gateway, index: &'static str, nth: usize, put: Value) -> Gateway {
    let (gateway, reads) = (Arc::new(Gateway::new(cluster.url.clone())), Arc::new(AtomicUsize::new(1)));
    proxy_after(cluster, move |path| {
        let is_due = path.ends_with(&format!("{index}/read")) && reads.fetch_add(1, SeqCst) == nth;
        let (gateway, put) = (gateway.clone(), put.clone());
        async move {
            if is_due {
                gateway.write(index, json!([put])).await;
            }
        }
    })
    .await
}

async fn held_in(cluster: &Gateway, index: &str, id: &str) -> Value {
    let session = cluster.write(index, json!([])).await["session"].clone();
    cluster.read(index, json!({"ids": [id], "session": session})).await["documents"][0].clone()
}

#[tokio::test]
async fn a_text_file_does_not_replace_one_that_arrived_after_the_last_look() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    fs::write(desk.path().join("motion.txt"), "Smith v. Jones").unwrap();
    let put = json!({"op": "put", "id": "motion.txt", "revision": 1, "text": "Doe v. Acme"});
    let racing = writing_after_read(&cluster, "keyword", 2, put).await;
    let refusal = desk.run(&racing, "import motion.txt --blank-vectors").await.unwrap_err();
    assert_says(&refusal, &["another writer changed"]);
    assert_eq!(text_of(&cluster, "motion.txt").await, "Doe v. Acme");
    assert_eq!(held_in(&cluster, "dense", "motion.txt").await["revision"], Value::Null);
}

#[tokio::test]
async fn an_import_that_loses_a_race_for_one_id_gives_the_other_texts_their_vectors() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    for name in ["motion.txt", "order.txt"] {
        fs::write(desk.path().join(name), "Smith v. Jones").unwrap();
    }
    let put = json!({"op": "put", "id": "motion.txt", "revision": 1, "text": "Doe v. Acme"});
    let racing = writing_after_read(&cluster, "keyword", 2, put).await;
    let refusal = desk.run(&racing, "import motion.txt order.txt --blank-vectors").await.unwrap_err();
    assert_says(&refusal, &["another writer changed"]);
    for index in ["dense", "token"] {
        assert_eq!(held_in(&cluster, index, "motion.txt").await["revision"], Value::Null);
        assert_eq!(held_in(&cluster, index, "order.txt").await["revision"], 1);
    }
}

#[tokio::test]
async fn a_redaction_needs_to_write_only_to_the_indexes_that_it_has_content_for() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let only_to = async |indexes: &'static [&str]| {
        let is_other = |path: &str| path.ends_with("/write") && !indexes.iter().any(|it| path.contains(it));
        let client = cluster.client.clone();
        let app = axum::Router::new().fallback(move |request: Request| async move {
            let (head, body) = request.into_parts();
            if is_other(head.uri.path()) {
                let error = json!({"error": {"code": "forbidden", "message": "the key lacks the role"}});
                return (StatusCode::FORBIDDEN, Bytes::from(error.to_string()));
            }
            let body = to_bytes(body, usize::MAX).await.unwrap();
            let request = tidemark_client::Request::new(head.method, head.uri.to_string());
            let answer = client.send(&tidemark_client::Request { body, ..request }).await;
            answer.map_or((StatusCode::BAD_GATEWAY, Bytes::new()), |body| (StatusCode::OK, body))
        });
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async { axum::serve(listener, app).await });
        Gateway::new(url)
    };
    desk.write("named.jsonl", [json!({"id": "a", "text": "Jane Doe"})]);
    desk.write("text.jsonl", [json!({"id": "a", "text": "a minor"})]);
    desk.write("vector.jsonl", [json!({"id": "a", "vector": [0, 1, 0, 0]})]);
    desk.run(&cluster, "import named.jsonl --blank-vectors").await.unwrap();
    desk.run(&only_to(&["keyword"]).await, "import text.jsonl --redact --revision 2").await.unwrap();
    desk.run(&only_to(&["dense"]).await, "import vector.jsonl --redact --revision 2").await.unwrap();
    assert_eq!(held_in(&cluster, "keyword", "a").await["text"], "a minor");
    assert_eq!(held_in(&cluster, "dense", "a").await["revision"], 2);
}

#[tokio::test]
async fn a_redaction_seals_the_text_before_it_waits_for_a_lagging_vector_index() {
    let delay = |node: &mut tidemark_local::Node| {
        let is_shard = node.plan.role == Role::Shard;
        node.arguments.extend(is_shard.then(|| "--apply-delay=dense=4s".into()));
    };
    let (cluster, desk) = (Cluster::start_with(SETTINGS, delay).await, Desk::new());
    desk.write("named.jsonl", ["a", "b"].map(|id| json!({"id": id, "text": "Jane Doe"})));
    let redacted = |id| json!({"id": id, "text": "a minor", "vector": [0, 1, 0, 0]});
    desk.write("redacted.jsonl", ["a", "b"].map(redacted));
    desk.run(&cluster, "import named.jsonl").await.unwrap();
    cluster.write("dense", json!([{"op": "put", "id": "a", "revision": 2, "vector": [1, 0, 0, 0]}])).await;

    let refusal = desk.run(&cluster, "import redacted.jsonl --redact --revision 2").await.unwrap_err();
    assert_says(&refusal, &["dense index holds \"a\"", "give it revision 3"]);
    for (id, first) in [("a", 1.0), ("b", 0.0)] {
        assert_eq!(held_in(&cluster, "keyword", id).await["text"], "a minor");
        let vector = async || {
            let held = cluster.post("/v1/indexes/dense/read", json!({"ids": [id]})).await.ok()?;
            held["documents"][0]["vector"][0].as_f64()
        };
        assert_eq!(eventually("the vector is readable", vector).await.round(), first);
    }
    let again = desk.run(&cluster, "import redacted.jsonl --redact --revision 2").await;
    assert_says(&again.unwrap_err(), &["give it revision 3"]);
}

#[tokio::test]
async fn blank_vectors_replace_no_real_ones_that_arrived_after_the_last_look() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    desk.write("text.jsonl", ["a", "b"].map(|id| json!({"id": id, "text": "filing"})));
    let put = json!({"op": "put", "id": "a", "revision": 1, "vector": [1, 0, 0, 0]});
    let racing = writing_after_read(&cluster, "dense", 1, put).await;
    desk.run(&racing, "import text.jsonl --blank-vectors").await.unwrap();
    for (id, first) in [("a", 1.0), ("b", 0.0)] {
        assert_eq!(held_in(&cluster, "dense", id).await["vector"][0].as_f64().unwrap().round(), first);
    }
}

#[tokio::test]
async fn a_redaction_is_refused_at_a_revision_whose_vectors_it_would_leave() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let run = async |line| desk.run(&cluster, line).await;
    desk.write("named.jsonl", [json!({"id": "a", "text": "Jane Doe"})]);
    desk.write("redacted.jsonl", [json!({"id": "a", "text": "a minor"})]);
    desk.write("old.jsonl", [json!({"id": "a", "vector": [1, 0, 0, 0], "tokens": [[1, 0, 0, 0]]})]);
    desk.write("new.jsonl", [json!({"id": "a", "vector": [0, 1, 0, 0], "tokens": [[0, 1, 0, 0]]})]);
    run("import named.jsonl").await.unwrap();
    run("import old.jsonl --revision 2").await.unwrap();
    for line in ["import new.jsonl --redact --revision 2", "import redacted.jsonl --redact --revision 2"] {
        assert_says(&run(line).await.unwrap_err(), &["dense index", "give it revision 3"]);
    }

    // Text and vectors may be redacted apart, in either order, and again.
    for line in [
        "import redacted.jsonl --redact --revision 3 --blank-vectors",
        "import new.jsonl --redact --revision 3",
        "import new.jsonl --redact --revision 4",
        "import redacted.jsonl --redact --revision 4",
        "import new.jsonl --redact --revision 4",
        "import old.jsonl --revision 4",
        "import new.jsonl --revision 4",
    ] {
        run(line).await.unwrap();
    }
    assert_says(&run("import new.jsonl --redact --revision 4").await.unwrap_err(), &["give it revision 5"]);
}

/// A proxy in front of a gateway. It answers in the gateway's place where `intercept` gives a status.
async fn proxy(
    gateway: &Gateway,
    intercept: impl Fn(&str, &Bytes) -> Option<u16> + Send + Sync + 'static,
) -> Gateway {
    serve_proxy(gateway, intercept, |_| async {}).await
}

/// A proxy that keeps each answer back until `after` is done with its path.
pub async fn proxy_after<F: Future<Output = ()> + Send + 'static>(
    gateway: &Gateway,
    after: impl Fn(&str) -> F + Send + Sync + 'static,
) -> Gateway {
    serve_proxy(gateway, |_, _| None, after).await
}

pub async fn serve_proxy<F: Future<Output = ()> + Send + 'static>(
    gateway: &Gateway,
    intercept: impl Fn(&str, &Bytes) -> Option<u16> + Send + Sync + 'static,
    after: impl Fn(&str) -> F + Send + Sync + 'static,
) -> Gateway {
    let (client, intercept, after) = (gateway.client.clone(), Arc::new(intercept), Arc::new(after));
    let app = axum::Router::new().fallback(move |request: Request| async move {
        let (head, body) = request.into_parts();
        let (path, body) = (head.uri.to_string(), to_bytes(body, usize::MAX).await.unwrap());
        let (status, body) = match intercept(&path, &body) {
            Some(status) => (status, "<html>No.</html>".into()),
            None => match client
                .send(&tidemark_client::Request {
                    body,
                    ..tidemark_client::Request::new(head.method, path.clone())
                })
                .await
            {
                Ok(body) => (200, body),
                Err(tidemark_client::Error::Refused { status, error, .. }) => {
                    (status, json!(ErrorBody { error }).to_string().into())
                }
                Err(_) => (502, Bytes::new()),
            },
        };
        after(&path).await;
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

#[tokio::test]
async fn a_copy_of_an_answered_request_cannot_undo_a_correction() {
    let (cluster, desk, kept) = (Cluster::start().await, Desk::new(), Arc::new(Mutex::new(None)));
    let keeper = kept.clone();
    let copy = move |_: &str, body: &Bytes| {
        let write =
            serde_json::from_slice::<Value>(body).ok().filter(|write| write["ops"][0]["text"] == "draft")?;
        *keeper.lock().unwrap() = Some(write);
        None
    };
    desk.write("a.jsonl", [json!({"id": "a", "text": "draft"})]);
    desk.run(&serve_proxy(&cluster, copy, |_: &str| async {}).await, "import a.jsonl").await.unwrap();
    cluster.correct("keyword", json!([{"op": "put", "id": "a", "revision": 1, "text": "corrected"}])).await;
    let draft = kept.lock().unwrap().take().unwrap();
    cluster.try_write("keyword", draft).await.unwrap();
    assert_eq!(text_of(&cluster, "a").await, "corrected");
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
    cluster.try_write("keyword", draft).await.unwrap();
    assert_eq!(text_of(&cluster, "a").await, "corrected");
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

#[tokio::test]
async fn a_load_replaces_no_correction_that_was_made_after_it_began() {
    let cluster = Cluster::start().await;
    let put = |id, text| json!({"op": "put", "id": id, "revision": 1, "text": text});
    let client = tidemark_client::Client::for_url(&cluster.url).unwrap();
    let loader = tidemark_client::Loader::new(client, std::time::Duration::from_secs(60));
    let load = async |ops: Value| {
        let write = serde_json::from_str(&json!({"ops": ops}).to_string()).unwrap();
        loader.load(tidemark_core::Index::Keyword, write).await.unwrap()
    };
    load(json!([put("a", "draft"), put("a", "final")])).await;
    cluster.write("keyword", json!([put("b", "corrected")])).await;
    load(json!([put("c", "other")])).await;
    load(json!([put("b", "draft")])).await;
    let held = loader.read(tidemark_core::Index::Keyword, &["a".into(), "b".into()]).await.unwrap();
    assert_eq!(Vec::from_iter(held.into_iter().flat_map(|it| it.text)), ["final", "corrected"]);
}
