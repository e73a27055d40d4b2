use std::{collections::VecDeque, sync::Arc, time::Duration};

use axum::{extract::Request, http::StatusCode};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tidemark_api::{ErrorCode, Op, WriteRequest};
use tidemark_core::{Commit, Index, Revision, Timestamp};
use tokio::sync::watch;

use crate::{Client, ClientOptions};

/// The path, authorization and body of each request.
type Seen = Arc<Mutex<Vec<(String, String, Value)>>>;

/// A gateway that refuses with each of `errors` in turn (`None` lets one through), and then saves everything.
async fn gateway(errors: &[Option<ErrorCode>]) -> (String, Seen) {
    let errors = Arc::new(Mutex::new(VecDeque::from(errors.to_vec())));
    let seen = Seen::default();
    let record = seen.clone();
    // Like a gateway of 0.6.0, it can't tell a late writer its stamp.
    let app = axum::Router::new()
        .route("/v1/indexes/{index}/stamp", axum::routing::get(async || StatusCode::NOT_FOUND));
    let app =
        app.route("/readyz", axum::routing::get(async || "")).fallback(move |request: Request| async move {
            let (head, body) = request.into_parts();
            let body = axum::body::to_bytes(body, usize::MAX).await.unwrap();
            let key = head.headers.get("authorization").map_or("", |value| value.to_str().unwrap());
            record.lock().push((
                head.uri.to_string(),
                key.into(),
                serde_json::from_slice(&body).unwrap_or_default(),
            ));
            let (status, body) = match errors.lock().pop_front().flatten() {
                Some(code) => (code.http_status(), json!({"error": {"code": code, "message": "no"}})),
                None => (200, json!({"commit": 7, "commit_time": Timestamp(0), "session": "7.0.0"})),
            };
            (StatusCode::from_u16(status).unwrap(), body.to_string())
        });
    (serve(app).await, seen)
}

async fn serve(app: axum::Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async { axum::serve(listener, app).await });
    url
}

fn redaction() -> WriteRequest {
    let ops = vec![Op::delete("a", Revision(1)), Op::put_text("a", Revision(2), "redacted", None)];
    let (writer, complete_through) = (Some("w".into()), Some(Timestamp(5)));
    WriteRequest { writer, complete_through, clock_lead_ms: Some(3), ..ops.into() }
}

#[tokio::test]
async fn throttled_deletes_go_ahead_once_and_without_the_watermark() {
    let lagging = Some(ErrorCode::IndexLagging);
    let (url, seen) = gateway(&[None, lagging, None, lagging, Some(ErrorCode::Unavailable)]).await;
    let client = Client::for_url(&url).unwrap();
    let delivered = client.deliver(Index::Keyword, &redaction(), Duration::from_secs(60)).await.unwrap();
    assert_eq!((delivered.throttled, delivered.failed), (2, 1));
    let session = "7.0.0".parse().ok();
    let whole = json!(WriteRequest {
        session,
        stamp: Some(Commit(7)),
        first_stamp: Some(Commit(7)),
        land_within: Some(1000),
        ..redaction()
    });
    let alone = json!({"ops": [{"op": "delete", "id": "a", "revision": 1}]});
    let bodies: Vec<Value> = seen.lock().iter().map(|request| request.2.clone()).collect();
    assert_eq!(bodies, [&json!({"ops": []}), &whole, &alone, &whole, &whole, &whole].map(Value::clone));
}

#[tokio::test]
async fn deletes_go_ahead_of_puts_that_a_gateway_cannot_take() {
    let (url, seen) = gateway(&[None, Some(ErrorCode::Unavailable)]).await;
    let client = Client::for_url(&url).unwrap();
    let delivered = client.deliver(Index::Keyword, &redaction(), Duration::from_secs(60)).await.unwrap();
    assert!(delivered.deletes_ahead.is_some());
    assert_eq!(seen.lock()[2].2, json!({"ops": [{"op": "delete", "id": "a", "revision": 1}]}));
}

#[tokio::test]
async fn a_rejected_batch_is_not_sent_again() {
    let (url, seen) = gateway(&[None, Some(ErrorCode::InvalidRequest)]).await;
    let client = Client::new(&ClientOptions::new([&url, &url])).unwrap();
    let error = client.deliver(Index::Keyword, &redaction(), Duration::from_secs(60)).await.unwrap_err();
    assert_eq!(
        (error.code(), seen.lock().len()),
        (Some(ErrorCode::InvalidRequest), 2),
        "an empty write and the batch"
    );
}

#[tokio::test]
async fn requests_move_on_from_a_dead_gateway() {
    let dead = tokio::net::TcpSocket::new_v4().unwrap();
    dead.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let (url, seen) = gateway(&[]).await;
    let client =
        Client::new(&ClientOptions::new([format!("http://{}", dead.local_addr().unwrap()), url])).unwrap();
    for _ in 0..4 {
        client.write(Index::Dense, &redaction()).await.unwrap();
    }
    assert_eq!(seen.lock().len(), 8, "four empty writes and four batches");
}

#[tokio::test]
async fn a_later_refusal_does_not_hide_that_a_write_may_be_saved() {
    let (url, _) = gateway(&[None, Some(ErrorCode::Unavailable), Some(ErrorCode::IndexLagging)]).await;
    let client = Client::new(&ClientOptions::new([&url, &url])).unwrap();
    assert!(client.write(Index::Dense, &redaction()).await.unwrap_err().outcome_unknown());
}

#[tokio::test]
async fn nor_does_the_refusal_of_a_retry() {
    let patience = Duration::from_secs(60);
    for way in ["deliver", "patch", "load"] {
        let mut answers = vec![None, Some(ErrorCode::Unavailable), Some(ErrorCode::RevisionDiffers)];
        // A loader makes an empty write after a failure.
        answers.splice(2..2, (way == "load").then_some(None));
        let client = Client::for_url(&gateway(&answers).await.0).unwrap();
        let write = WriteRequest::from(vec![Op::put_text("a", Revision(1), "text", None)]);
        let error = match way {
            "deliver" => client.deliver(Index::Keyword, &write, patience).await.unwrap_err(),
            "patch" => client.patch(write.ops, patience).await.unwrap_err(),
            _ => crate::Loader::new(client, patience).load(Index::Keyword, write).await.unwrap_err(),
        };
        assert_eq!(
            (error.outcome_unknown(), error.code()),
            (true, Some(ErrorCode::RevisionDiffers)),
            "{way}"
        );
    }
}

#[tokio::test]
async fn a_stamp_that_comes_after_a_failure_is_set_back_and_the_watermark_waits_for_the_outcome() {
    let (url, seen) = gateway(&[Some(ErrorCode::Unavailable)]).await;
    let write = WriteRequest { ops: vec![Op::put_text("a", Revision(1), "text", None)], ..redaction() };
    Client::for_url(&url).unwrap().deliver(Index::Keyword, &write, Duration::from_secs(60)).await.unwrap();
    // The pause of at least 50 ms has room for three commits before the gateway's 7.
    assert!((1..=4).contains(&seen.lock()[2].2["stamp"].as_u64().unwrap()));
    let marked = Vec::from_iter(seen.lock().iter().map(|it| it.2.get("complete_through").is_some()));
    assert_eq!(marked, [false, false, false, true]);
}

#[tokio::test]
async fn ids_are_escaped_and_the_key_is_sent() {
    let (url, seen) = gateway(&[Some(ErrorCode::NotFound)]).await;
    let client = Client::new(&ClientOptions { key: Some("k".into()), ..ClientOptions::new([url]) }).unwrap();
    assert_eq!(client.document("../a?é", None).await.unwrap_err().code(), Some(ErrorCode::NotFound));
    assert_eq!(seen.lock()[0], ("/v1/documents/%2E%2E%2Fa%3F%C3%A9".into(), "Bearer k".into(), Value::Null));
}

#[tokio::test]
async fn an_overload_is_not_passed_on_to_the_next_gateway() {
    let (url, seen) = gateway(&[Some(ErrorCode::Overloaded)]).await;
    let client = Client::new(&ClientOptions::new([&url, &url])).unwrap();
    let error = client.search(&Default::default()).await.unwrap_err();
    assert_eq!((error.code(), seen.lock().len()), (Some(ErrorCode::Overloaded), 1));
}

#[tokio::test]
async fn a_crowd_of_requests_is_served_through_few_openings() {
    let (url, seen) = gateway(&[]).await;
    let client = Client::for_url(&url).unwrap();
    let write = |client: Client| async move { client.write(Index::Dense, &redaction()).await };
    let crowd: tokio::task::JoinSet<_> = (0..300).map(|_| write(client.clone())).collect();
    assert!(crowd.join_all().await.iter().all(Result::is_ok));
    assert_eq!(seen.lock().iter().filter(|request| request.2["stamp"] == 7).count(), 300);
}

#[tokio::test]
async fn batches_share_an_empty_write_only_if_it_is_sent_after_they_began() {
    let (url, seen) = gateway(&[]).await;
    let client = Client::for_url(&url).unwrap();
    let write = redaction();
    let send = async || client.write(Index::Dense, &write).await.unwrap();
    let empty_writes = || seen.lock().iter().filter(|request| request.2 == json!({"ops": []})).count();
    send().await;
    send().await;
    assert_eq!(empty_writes(), 2);
    // The first may go at once, and alone.
    tokio::join!(send(), send(), send(), send(), send(), send(), send(), send());
    assert!((3..=5).contains(&empty_writes()), "{}", empty_writes());
}

#[tokio::test]
async fn a_load_makes_an_empty_write_only_at_first_and_after_a_failure() {
    let (url, seen) = gateway(&[None, Some(ErrorCode::Unavailable)]).await;
    let loader = crate::Loader::new(Client::for_url(&url).unwrap(), Duration::from_secs(60));
    for _ in 0..2 {
        loader.load(Index::Keyword, vec![Op::put_text("a", Revision(1), "text", None)].into()).await.unwrap();
    }
    let stamps = Vec::from_iter(seen.lock().iter().map(|request| request.2["stamp"].as_u64()));
    assert_eq!(stamps, [None, Some(7), None, Some(7), Some(7)]);
}

#[tokio::test]
async fn a_watermark_goes_with_the_lead_of_this_machines_clock() {
    let (url, seen) = gateway(&[]).await;
    let before = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let write = WriteRequest { clock_lead_ms: None, ..redaction() };
    Client::for_url(&url).unwrap().deliver(Index::Keyword, &write, Duration::from_secs(60)).await.unwrap();
    let seen = seen.lock();
    assert_eq!(seen[0].2, json!({"ops": []}));
    // The gateway's clock stands at 1970.
    assert!(seen.last().unwrap().2["clock_lead_ms"].as_u64().unwrap() >= before);
}

/// A gateway that answers with `name`, but only while the watch is true. Its probes may ignore the watch.
async fn gated_gateway(name: &'static str, answers_probes: bool) -> (String, watch::Sender<bool>) {
    let (open, gate) = watch::channel(true);
    let app = axum::Router::new().fallback(move |request: Request| {
        let mut gate = gate.clone();
        async move {
            let is_let_through = answers_probes && request.uri() == "/readyz";
            gate.wait_for(|open| *open || is_let_through).await.unwrap();
            name
        }
    });
    (serve(app).await, open)
}

#[tokio::test]
async fn a_silent_gateway_is_left_until_it_speaks_again() {
    let ((first, open), (second, _open)) = tokio::join!(gated_gateway("1", false), gated_gateway("2", false));
    let client = Client::new(&ClientOptions::new([first, second])).unwrap();
    let write = crate::Request::write(Index::Dense, &redaction());
    open.send_replace(false);
    let mut unknown = 0;
    for _ in 0..10 {
        let answer = client.call_counting::<u32>(&write, &mut unknown);
        assert_eq!(tokio::time::timeout(Duration::from_secs(30), answer).await.unwrap().unwrap(), 2);
    }
    assert_eq!(unknown, 1);
    open.send_replace(true);
    let returns = async { while client.call::<u32>(&write).await.unwrap() != 1 {} };
    tokio::time::timeout(Duration::from_secs(30), returns).await.unwrap();
}

#[tokio::test]
async fn a_slow_request_to_a_live_gateway_is_not_sent_again() {
    let ((first, one), (second, two)) = tokio::join!(gated_gateway("1", true), gated_gateway("2", true));
    let client = Client::new(&ClientOptions::new([first, second])).unwrap();
    let set_open = |open| [&one, &two].map(|gate| gate.send_replace(open));
    set_open(false);
    let (write, mut unknown) = (crate::Request::write(Index::Dense, &redaction()), 0);
    let (answer, _) = tokio::join!(client.call_counting::<u32>(&write, &mut unknown), async {
        tokio::time::sleep(Duration::from_millis(2200)).await;
        set_open(true)
    });
    assert_eq!((answer.is_ok(), unknown), (true, 0));
}

/// A gateway that answers probes and empty writes at once, and holds other batches until the watch says how they end.
async fn holding_gateway() -> (String, watch::Sender<Option<StatusCode>>, Arc<Mutex<u32>>) {
    let ((ending, gate), batches) = (watch::channel(Some(StatusCode::OK)), Arc::new(Mutex::new(0)));
    let count = batches.clone();
    let app = axum::Router::new().fallback(move |body: String| {
        let (mut gate, count) = (gate.clone(), count.clone());
        async move {
            let mut status = StatusCode::OK;
            if body.contains("delete") {
                *count.lock() += 1;
                status = gate.wait_for(Option::is_some).await.unwrap().unwrap();
            }
            (status, json!({"commit": 7, "commit_time": Timestamp(0), "session": "7.0.0"}).to_string())
        }
    });
    (serve(app).await, ending, batches)
}

async fn deliver_a_delete(client: &Client, patience: Duration) -> Result<crate::Delivered, crate::Error> {
    let write = vec![Op::delete("a", Revision(1))].into();
    let delivery = client.deliver(Index::Keyword, &write, patience);
    tokio::time::timeout(Duration::from_secs(30), delivery).await.expect("the batch is still held")
}

/// A client that has earned this many copies.
async fn seasoned(urls: [String; 2], copies: u32) -> Client {
    let client = Client::new(&ClientOptions::new(urls)).unwrap();
    for _ in 0..10 * copies {
        client.deliver(Index::Keyword, &WriteRequest::default(), Duration::ZERO).await.unwrap();
    }
    client
}

#[tokio::test]
async fn batches_go_round_a_gateway_whose_disk_hangs() {
    let ((hung, ending, held), (sound, _ending, _)) = tokio::join!(holding_gateway(), holding_gateway());
    let client = seasoned([hung, sound], 10).await;
    ending.send_replace(None);
    let mut failed = 0;
    while *held.lock() == 0 {
        failed += deliver_a_delete(&client, Duration::ZERO).await.unwrap().failed;
    }
    assert!(failed > 0, "the held batch may yet be saved");
    for _ in 0..20 {
        deliver_a_delete(&client, Duration::ZERO).await.unwrap();
    }
    assert!(*held.lock() < 5, "{held:?}");
}

#[tokio::test]
async fn copies_are_few_when_every_gateway_is_slow() {
    let ((first, one, ones), (second, two, twos)) = tokio::join!(holding_gateway(), holding_gateway());
    let client = seasoned([first, second], 2).await;
    let end_with = |ending| [&one, &two].map(|gate| gate.send_replace(ending));
    let arrived = || *ones.lock() + *twos.lock();
    end_with(None);
    let deliver = |client: Client| async move { deliver_a_delete(&client, Duration::ZERO).await };
    let crowd: tokio::task::JoinSet<_> = (0..20).map(|_| deliver(client.clone())).collect();
    tokio::time::sleep(Duration::from_secs(1)).await;
    end_with(Some(StatusCode::OK));
    assert!(crowd.join_all().await.iter().all(Result::is_ok));
    assert!(arrived() <= 22, "{}", arrived());
}

#[tokio::test]
async fn a_refusal_does_not_hide_that_a_copy_may_be_saved() {
    let ((first, one, ones), (second, two, twos)) = tokio::join!(holding_gateway(), holding_gateway());
    let client = seasoned([first, second], 1).await;
    let end_with = |ending| [&one, &two].map(|gate| gate.send_replace(ending));
    end_with(None);
    let (outcome, _) = tokio::join!(deliver_a_delete(&client, Duration::ZERO), async {
        while *ones.lock() + *twos.lock() < 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        end_with(Some(StatusCode::TOO_MANY_REQUESTS))
    });
    assert!(outcome.unwrap_err().outcome_unknown());
}

#[tokio::test]
async fn a_writer_that_never_searches_leaves_a_slow_gateway() {
    let slow_writes = Arc::new(Mutex::new(0));
    let (count, (quick, _)) = (slow_writes.clone(), gateway(&[]).await);
    let slow =
        axum::Router::new().route("/readyz", axum::routing::get(async || "")).fallback(async move || {
            *count.lock() += 1;
            tokio::time::sleep(Duration::from_millis(200)).await;
            json!({"commit": 7, "commit_time": Timestamp(0), "session": "7.0.0"}).to_string()
        });
    seasoned([serve(slow).await, quick], 20).await;
    assert!(*slow_writes.lock() < 40, "{slow_writes:?} of 200");
}

#[tokio::test]
async fn a_load_goes_on_in_smaller_batches_after_a_slow_upload() {
    let saved = Arc::new(Mutex::new(Vec::new()));
    let record = saved.clone();
    let app = axum::Router::new().fallback(move |body: bytes::Bytes| async move {
        if body.len() > 600_000 {
            tokio::time::sleep(Duration::from_secs(5)).await;
            return (StatusCode::REQUEST_TIMEOUT, String::new());
        }
        record.lock().push(serde_json::from_slice::<WriteRequest>(&body).unwrap().ops);
        (StatusCode::OK, json!({"commit": 7, "commit_time": Timestamp(0), "session": "7.0.0"}).to_string())
    });
    let loader = crate::Loader::new(Client::for_url(&serve(app).await).unwrap(), Duration::from_secs(60));
    let redact = |id: u32| {
        [
            Op::delete(id.to_string(), Revision(1)),
            Op::put_text(id.to_string(), Revision(2), "x".repeat(100_000), None),
        ]
    };
    let ops: Vec<_> = (0..7).flat_map(redact).collect();
    loader.load(Index::Keyword, ops.clone().into()).await.unwrap();
    assert!(saved.lock().iter().all(|batch| batch.len() % 2 == 0), "a delete stays with its put");
    assert!(saved.lock().concat() == ops);
}

#[tokio::test]
async fn puts_are_not_parted_from_others_of_their_id() {
    let (url, seen) = gateway(&[None, Some(ErrorCode::TooLarge)]).await;
    let loader = crate::Loader::new(Client::for_url(&url).unwrap(), Duration::from_secs(60));
    let puts = [("a", "first"), ("b", "other"), ("c", "other"), ("a", "final")];
    let ops = Vec::from(puts.map(|(id, text)| Op::put_text(id, Revision(1), text, None)));
    let both = [ops[0].clone(), ops[3].clone()];
    loader.load(Index::Keyword, ops.into()).await.unwrap();
    let sent =
        |request: &(_, _, Value)| serde_json::from_str::<WriteRequest>(&request.2.to_string()).unwrap().ops;
    let parts = Vec::from_iter(seen.lock()[2..].iter().map(sent));
    assert!(parts.len() > 1 && parts.iter().any(|part| *part == both), "{parts:?}");
}

#[tokio::test]
async fn a_load_has_the_cluster_vouch_for_each_of_its_commits() {
    let sessions = Arc::new(Mutex::new(Vec::new()));
    let record = sessions.clone();
    let app = axum::Router::new().fallback(move |body: bytes::Bytes| async move {
        let mut sessions = record.lock();
        let commit = sessions.len() + 1;
        // The fourth request is lost, and so checks nothing.
        sessions.push(serde_json::from_slice::<WriteRequest>(&body).unwrap().session.filter(|_| commit != 4));
        let saved =
            json!({"commit": commit, "commit_time": Timestamp(0), "session": format!("{commit}.0.0")});
        (if commit == 4 { StatusCode::BAD_GATEWAY } else { StatusCode::OK }, saved.to_string())
    });
    let loader = crate::Loader::new(Client::for_url(&serve(app).await).unwrap(), Duration::from_secs(60));
    let load = || loader.load(Index::Keyword, vec![Op::put_text("a", Revision(1), "text", None)].into());
    load().await.unwrap();
    tokio::try_join!(load(), load(), load(), load()).unwrap();
    loader.finish().await.unwrap();
    let sessions = sessions.lock();
    let checked = Vec::from_iter(sessions.iter().flatten().map(|session| session.0.keyword.0));
    // One stamp, five parts, the lost request and the empty write after it.
    assert!((1..=8).all(|commit| commit == 4 || checked.contains(&commit)), "{checked:?}");
}

#[tokio::test]
async fn searches_leave_a_gateway_that_sheds_them() {
    let (shedding, shed) = gateway(&[Some(ErrorCode::Overloaded); 1000]).await;
    let client = Client::new(&ClientOptions::new([shedding, gateway(&[]).await.0])).unwrap();
    for _ in 0..1000 {
        let _ = client.send(&crate::Request::post("/v1/search", &json!({}))).await;
    }
    assert!(shed.lock().len() < 300, "it got {}", shed.lock().len());
}
