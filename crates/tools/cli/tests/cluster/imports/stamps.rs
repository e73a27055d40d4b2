//! No import, and no `tidemark patch`, undoes a correction that was made after it first began.

use std::{process::Stdio, time::Duration};

use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines},
    process::{Child, ChildStderr, Command},
    time::timeout,
};

use super::*;
use crate::feeding::typeset::{self, Page, pdf};

fn correction(id: &str) -> Value {
    json!({"op": "put", "id": id, "revision": 1, "text": "corrected"})
}

/// A proxy through which `id` is corrected, just after the `nth` answer to a path with this ending.
async fn correcting_after(cluster: &Gateway, ending: &'static str, nth: usize, id: &'static str) -> Gateway {
    let (gateway, answers) = (Arc::new(Gateway::new(cluster.url.clone())), AtomicUsize::new(1));
    proxy_after(cluster, move |path| {
        let (is_due, gateway) =
            (path.ends_with(ending) && answers.fetch_add(1, SeqCst) == nth, gateway.clone());
        async move {
            if is_due {
                correct_later(&gateway, id).await;
            }
        }
    })
    .await
}

#[tokio::test]
async fn the_last_of_an_inputs_repeats_wins_but_not_over_a_correction() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let batch = |number: usize| (0..2000).map(move |id| json!({"id": id, "text": format!("draft {number}")}));
    desk.write("repeats.jsonl", (0..8).flat_map(batch));
    let said =
        desk.run(&correcting_after(&cluster, "keyword/write", 1, "7").await, "import repeats.jsonl").await;
    assert_eq!([text_of(&cluster, "6").await, text_of(&cluster, "7").await], ["draft 7", "corrected"]);
    assert_says(&said.unwrap_err(), &["1 filing lost", "\"7\""]);
}

/// A proxy whose first `leaderless` statuses name no leader. It runs `then` before it passes on each status that names all.
async fn with_statuses<F: Future<Output = ()> + Send + 'static>(
    cluster: &Gateway,
    leaderless: usize,
    then: impl Fn(usize) -> F + Send + Sync + 'static,
) -> Gateway {
    let (gateway, then) = (Arc::new(Gateway::new(cluster.url.clone())), Arc::new(then));
    let (asked, rest) = (Arc::new(AtomicUsize::new(0)), gateway.clone());
    let status = async move || {
        let led = async || {
            let status = gateway.get("/v1/status").await.ok()?;
            status["indexes"].as_object()?.values().all(|it| !it["log"].is_null()).then_some(status)
        };
        let mut status = loop {
            if let Some(status) = led().await {
                break status;
            }
        };
        match asked.fetch_add(1, SeqCst).checked_sub(leaderless) {
            Some(number) => then(number).await,
            None => status["indexes"]["keyword"]["log"] = Value::Null,
        }
        status.to_string()
    };
    let pass_on = async move |request: Request| {
        let (head, body) = request.into_parts();
        let body = to_bytes(body, usize::MAX).await.unwrap();
        let request = tidemark_client::Request {
            body,
            ..tidemark_client::Request::new(head.method, head.uri.to_string())
        };
        rest.client.send(&request).await.map_err(|_| StatusCode::BAD_GATEWAY)
    };
    let app = axum::Router::new().route("/v1/status", axum::routing::get(status)).fallback(pass_on);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async { axum::serve(listener, app).await });
    Gateway::new(url)
}

async fn correct_later(gateway: &Gateway, id: &str) {
    // What comes within one commit of the import's start counts as simultaneous.
    gateway.write("keyword", json!([])).await;
    gateway.correct("keyword", json!([correction(id)])).await;
}

/// The file appears only with the first status that has the newest commits, so an import that reads it earlier fails.
#[tokio::test]
async fn a_correction_that_is_made_while_the_input_is_checked_stays() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let line = |id| json!({"id": id, "text": "draft"}).to_string().into_bytes();
    for (name, id, content, leaderless) in [
        ("a.jsonl", "a", line("a"), 0),
        ("b.jsonl", "b", line("b"), 2),
        ("c.pdf", "c.pdf", pdf([Page::from(typeset::line(72, 700, 12, "draft"))]), 0),
    ] {
        let (gateway, file) = (Arc::new(Gateway::new(cluster.url.clone())), desk.path().join(name));
        let proxy = with_statuses(&cluster, leaderless, move |number| {
            let gateway = gateway.clone();
            fs::write(&file, &content).unwrap();
            async move {
                if number == 0 {
                    correct_later(&gateway, id).await;
                }
            }
        })
        .await;
        let replace = if name.ends_with(".pdf") { " --replace" } else { "" };
        let said = desk.run(&proxy, &format!("import {name}{replace}")).await;
        assert_eq!(text_of(&cluster, id).await, "corrected", "{name}");
        assert_says(&said.unwrap_err(), &["1 filing lost", &format!("{id:?}")]);
    }
}

/// A running `tidemark import -`.
struct Stream {
    import: Child,
    said: Lines<BufReader<ChildStderr>>,
    lines: u64,
}

impl Stream {
    fn start(mut command: Command) -> Self {
        let mut import =
            command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
        Self { said: BufReader::new(import.stderr.take().unwrap()).lines(), import, lines: 0 }
    }

    async fn send(&mut self, id: &str, text: &str) {
        let line = format!("{}\n", json!({"id": id, "text": text}));
        self.import.stdin.as_mut().unwrap().write_all(line.as_bytes()).await.unwrap();
        self.lines += 1;
    }

    async fn save(&mut self, cluster: &Gateway, id: &str, text: &str) {
        self.send(id, text).await;
        eventually("the line is saved", async || (text_of(cluster, id).await == text).then_some(())).await;
    }

    async fn await_remark(&mut self, words: &str) {
        let said = async { while !self.said.next_line().await.unwrap().expect(words).contains(words) {} };
        timeout(Duration::from_secs(60), said).await.expect(words);
    }

    async fn lose(&mut self, id: &str) {
        self.send(id, "draft").await;
        self.await_remark(&format!("line {}: {id:?} lost", self.lines)).await;
    }
}

#[tokio::test]
async fn a_stream_replaces_its_own_lines_and_no_correction_and_names_each_loser_at_once() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    cluster.correct("keyword", json!([correction("own")])).await;
    let mut stream = Stream::start(desk.command(&cluster, "import -"));
    for text in ["first", "second", "third"] {
        stream.save(&cluster, "own", text).await;
    }
    cluster.correct("keyword", json!([correction("own"), correction("unsent")])).await;
    for id in ["unsent", "own", "own"] {
        stream.lose(id).await;
        assert_eq!(text_of(&cluster, id).await, "corrected");
    }
    stream.save(&cluster, "last", "draft").await;
    let id = stream.import.id().unwrap().to_string();
    assert!(Command::new("kill").args(["-TERM", &id]).status().await.unwrap().success());
    stream.await_remark("interrupted; the input is saved through line").await;
}

#[tokio::test]
async fn a_line_whose_text_loses_leaves_no_vectors() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let mut stream = Stream::start(desk.command(&cluster, "import - --blank-vectors"));
    stream.save(&cluster, "first", "draft").await;
    cluster.correct("keyword", json!([correction("a")])).await;
    stream.lose("a").await;
    stream.import.wait().await.unwrap();
    assert_eq!(held_in(&cluster, "dense", "a").await["revision"], Value::Null);
}

#[tokio::test]
async fn a_stream_whose_next_part_finds_no_room_says_how_far_it_is_saved() {
    let (cluster, desk, room) = (Cluster::start().await, Desk::new(), tempfile::tempdir().unwrap());
    let mut command = desk.command(&cluster, "import -");
    command.env("TMPDIR", room.path());
    let mut stream = Stream::start(command);
    stream.save(&cluster, "a", "draft").await;
    drop(room);
    // The second part's file may have been made already. Otherwise the import may have ended.
    let _ = stream.import.stdin.as_mut().unwrap().write_all(b"{\"id\": \"b\", \"text\": \"draft\"}\n").await;
    stream.await_remark("the input is saved through line").await;
}

#[tokio::test]
async fn a_resumed_import_undoes_no_correction_and_a_new_one_replaces_all() {
    let (cluster, desk, line) = (Cluster::start().await, Desk::new(), "import first.jsonl second.jsonl");
    let held = async || {
        let vector = held_in(&cluster, "dense", "5").await["vector"][0].as_f64().unwrap().round();
        json!([text_of(&cluster, "700").await, text_of(&cluster, "last").await, vector])
    };
    import_while_a_file_goes_away(&cluster, &desk, numbered(2000)).await;
    cluster.correct("keyword", json!([correction("700"), correction("last")])).await;
    cluster.correct("dense", json!([{"op": "put", "id": "5", "revision": 1, "vector": [1, 0, 0, 0]}])).await;
    let said = desk.run(&cluster, line).await.unwrap_err();
    assert_eq!(held().await, json!(["corrected", "corrected", 1.0]));
    assert_says(&said, &["3 filings lost", "once more"]);
    assert!(!desk.run(&cluster, line).await.unwrap().contains("not taken"));
    assert_eq!(held().await, json!(["right", "right", 0.0]));
}

#[tokio::test]
async fn a_new_text_file_and_a_redaction_beat_a_late_put_that_began_before_them() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    fs::write(desk.path().join("order.txt"), "corrected").unwrap();
    for (revision, line) in [(1, "import order.txt"), (2, "import order.txt --redact --revision 2")] {
        let stamp = cluster.write("keyword", json!([])).await["commit"].take();
        assert_eq!(desk.json(&cluster, line).await["written"]["keyword"], 1);
        let draft = json!({"op": "put", "id": "order.txt", "revision": revision, "text": "draft"});
        cluster.try_write("keyword", json!({"ops": [draft], "stamp": stamp})).await.unwrap();
        assert_eq!(text_of(&cluster, "order.txt").await, "corrected", "{line}");
    }
}

#[tokio::test]
async fn a_redaction_is_no_repeat_once_another_writer_has_put_its_revision() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    for (index, key, secret, clean) in [
        ("keyword", "text", json!("Jane Doe"), json!("a minor")),
        ("dense", "vector", json!([1, 0, 0, 0]), json!([0, 1, 0, 0])),
    ] {
        cluster.write("keyword", json!([correction(index)])).await;
        desk.write("clean.jsonl", [json!({"id": index, "revision": 2, key: clean})]);
        for _ in 0..3 {
            desk.run(&cluster, "import clean.jsonl --redact").await.unwrap();
        }
        for content in [secret, clean] {
            cluster.correct(index, json!([{"op": "put", "id": index, "revision": 2, key: content}])).await;
        }
        for _ in 0..2 {
            assert_says(
                &desk.run(&cluster, "import clean.jsonl --redact").await.unwrap_err(),
                &["give it revision 3"],
            );
        }
    }
}

#[tokio::test]
async fn an_import_that_cannot_keep_its_stamps_writes_nothing() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    desk.write("a.jsonl", [json!({"id": "a", "text": "draft"})]);
    desk.write("import-history", []);
    assert_says(&desk.run(&cluster, "import a.jsonl").await.unwrap_err(), &["TIDEMARK_CACHE"]);
    assert_eq!(text_of(&cluster, "a").await, Value::Null);
}

#[tokio::test]
async fn a_rule_never_meets_an_old_revision_that_the_input_replaces() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    desk.run(&cluster, "seal --where docket=24-1138 --forever --yes").await.unwrap();
    let filing =
        |revision, docket| json!({"id": "a", "revision": revision, "text": "order", "docket": docket});
    let others = (0..5000).map(|id| json!({"id": id, "text": "other"}));
    desk.write("a.jsonl", [filing(1, "24-1138")].into_iter().chain(others).chain([filing(2, "24-1183")]));
    assert_says(&desk.run(&cluster, "import a.jsonl").await.unwrap(), &["1 filing replaced"]);
    assert_eq!(text_of(&cluster, "a").await, "order");
}

#[tokio::test]
async fn an_import_saves_all_and_then_fails_for_a_withheld_filing() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    desk.run(&cluster, "seal --where docket=24-cv-7 --forever --yes").await.unwrap();
    desk.write("a.jsonl", ["24-CV-7", "24-cv-8"].map(|id| json!({"id": id, "text": "order", "docket": id})));
    for _ in 0..2 {
        let said = desk.run(&cluster, "import a.jsonl").await.unwrap_err();
        assert_says(&said, &["1 filing will be withheld", "24-CV-7"]);
    }
    assert_eq!(text_of(&cluster, "24-cv-8").await, "order");
}

/// The command's first write is for its stamp. By its second, it has yet to send the fifth batch, which has the 9s.
#[tokio::test]
async fn a_patch_leaves_a_field_that_is_corrected_while_it_runs_and_keeps_a_change_of_another() {
    let (cluster, desk) = (Cluster::start().await, Desk::new());
    let ids = || (0..4000).chain(9001..9004).map(|id| format!("{id:04}"));
    desk.write("all.jsonl", ids().map(|id| json!({"id": id, "text": "order", "status": "open"})));
    desk.run(&cluster, "import all.jsonl").await.unwrap();
    for nth in [1, 2] {
        let state = Arc::new((Gateway::new(cluster.url.clone()), tokio::sync::Mutex::new(0)));
        let proxy = proxy_after(&cluster, move |_| {
            let state = state.clone();
            async move {
                let (gateway, mut answers) = (&state.0, state.1.lock().await);
                *answers += 1;
                if *answers == nth {
                    let set = |id, set| json!({"op": "patch", "id": id, "revision": 1, "set": set});
                    let ops = [set("9001", json!({"status": nth})), set("9002", json!({"judge": nth}))];
                    gateway.correct("keyword", json!(ops)).await;
                }
            }
        })
        .await;
        let status = format!("shut {nth}");
        desk.write("shut.jsonl", ids().map(|id| json!({"id": id, "revision": 1, "set": {"status": status}})));
        let said = desk.run(&proxy, "patch --from shut.jsonl").await;
        for (id, fields) in [
            ("9001", json!({"status": nth})),
            ("9002", json!({"status": status, "judge": nth})),
            ("9003", json!({"status": status})),
        ] {
            assert_eq!(held_in(&cluster, "keyword", id).await["fields"], fields);
        }
        assert_says(&said.unwrap_err(), &["1 filing lost", "\"9001\""]);
    }
}

#[tokio::test]
async fn a_patch_whose_first_stamp_has_expired_leaves_every_filing_that_was_written_since() {
    let settings = tidemark_wire::map::Settings { retention_ms: 2000, lag_bound_ms: 1000, ..SETTINGS };
    let cluster = Cluster::start_with(settings, |_| {}).await;
    let stamp = async || cluster.write("keyword", json!([])).await["commit"].take();
    cluster.write("keyword", json!(["a", "b", "c"].map(correction))).await;
    let set = |id, set| json!({"op": "patch", "id": id, "revision": 1, "set": set});
    let (older, first) = (stamp().await, stamp().await);
    let begun_earlier = json!({"ops": [set("c", json!({"status": "stayed"}))], "stamp": older});
    cluster.try_write("keyword", begun_earlier).await.unwrap();
    cluster.correct("keyword", json!([set("a", json!({"judge": "Lynch"}))])).await;
    let read = json!({"ids": ["a"], "at": first});
    let has_expired = async || cluster.post("/v1/indexes/keyword/read", read.clone()).await.err();
    eventually("the commit expires", async || has_expired().await.filter(|it| it.status == 410)).await;
    let ops = ["a", "b", "c"].map(|id| set(id, json!({"status": "shut"})));
    let batch = json!({"ops": ops, "stamp": stamp().await, "first_stamp": first});
    assert_eq!(cluster.try_write("keyword", batch).await.unwrap()["lost"], json!(["a", "c"]));
    assert_eq!(held_in(&cluster, "keyword", "b").await["fields"], json!({"status": "shut"}));
    let reversed = json!({"ops": ops, "stamp": first, "first_stamp": stamp().await});
    cluster.try_write("keyword", reversed).await.unwrap_err().assert(400, "invalid_request", "first_stamp");
}
