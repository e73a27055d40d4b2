//! Each limit is tried at its value and far above it, and with clients that stall or hang up.

use std::{fs, time::Duration};

use futures::future::{join_all, try_join_all};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::{Value, json};
use tidemark_wire::map::Settings;
use tokio::{
    io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader},
    net::TcpStream,
    time::sleep,
};

use crate::harness::*;

const SMALL: Settings = Settings { partitions: 1, replicas: 1, ..SETTINGS };
const MIB: usize = 1 << 20;

/// A body with something of the given size in it.
type BodyOfSize = fn(usize) -> Value;

fn put(index: &str, change: Value) -> Value {
    json!({"ops": [with(Filing::ranked(1).put(index), change)]})
}

fn batch_with_field_names(count: usize) -> Value {
    let put = |first: usize| {
        let fields = Value::from_iter((first..count.min(first + 4000)).map(|name| (name.to_string(), 1)));
        json!({"op": "put", "id": format!("names-{first}"), "revision": 1, "text": "a", "fields": fields})
    };
    json!({"ops": Vec::from_iter((0..count).step_by(4000).map(put))})
}

/// Deletes, padded with spaces to a size in bytes.
fn padded_batch(bytes: usize) -> String {
    let batch = json!({"ops": deletes([9], 1)}).to_string();
    " ".repeat(bytes - batch.len()) + &batch
}

/// Sends the start of a request, or all of it, and leaves the connection open.
async fn send(cluster: &Cluster, path: &str, announced: usize, body: &str) -> TcpStream {
    let mut socket = TcpStream::connect(cluster.url.trim_start_matches("http://")).await.unwrap();
    let head = format!("POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {announced}\r\n\r\n");
    socket.write_all((head + body).as_bytes()).await.unwrap();
    socket
}

async fn status(mut socket: TcpStream) -> u16 {
    let mut line = *b"HTTP/1.1 000";
    socket.read_exact(&mut line).await.unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

#[tokio::test]
async fn each_limit_takes_its_value_and_refuses_more() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    cluster.load(&ranked(0..2)).await;
    let (keyword, token, search) = ("/v1/indexes/keyword/write", "/v1/indexes/token/write", "/v1/search");
    let limits: [(&str, usize, usize, BodyOfSize); _] = [
        (keyword, 512, MIB, |n| put("keyword", json!({"id": "i".repeat(n)}))),
        (keyword, 8 * MIB, 32 * MIB, |n| put("keyword", json!({"text": &"word ".repeat(n / 4)[..n]}))),
        (keyword, 64 << 10, 8 * MIB, |n| put("keyword", json!({"fields": {"f": "v".repeat(n - 8)}}))),
        (keyword, 100_000, MIB, batch_with_field_names),
        (token, 4096, 400_000, |n| put("token", json!({"tokens": vec![[1, 0, 0, 0]; n]}))),
        (token, 10_000, 200_000, |n| json!({"ops": deletes(100..100 + n, 1)})),
        (search, 1024, MIB, |n| json!({"text": "immunity".to_owned() + &" a".repeat(n - 1)})),
        (search, 256, 400_000, |n| json!({"text": "immunity", "tokens": vec![[1, 0, 0, 0]; n]})),
        (search, 1000, usize::MAX, |n| json!({"text": "immunity", "limit": n})),
        (search, 2000, usize::MAX, |n| json!({"text": "immunity", "candidates": n})),
        (search, 10_000, MIB, |n| json!({"text": "immunity", "filter": {"rank": vec![0; n]}})),
        ("/v1/indexes/dense/read", 1000, MIB, |n| json!({"ids": vec!["a"; n]})),
    ];
    for (path, limit, far_above, body) in limits {
        let mut options = if path == search { json!({"timeout_ms": 60_000}) } else { json!({}) };
        if path.ends_with("/write") {
            options["stamp"] = cluster.post(path, json!({"ops": []})).await.unwrap()["commit"].take();
        }
        cluster.post(path, with(body(limit), options)).await.unwrap();
        for size in [limit + 1, far_above] {
            cluster.post(path, body(size)).await.unwrap_err().assert(413, "too_large", &limit.to_string());
        }
    }
    for (bytes, expected) in [(64 * MIB, 200), (64 * MIB + 1, 413)] {
        assert_eq!(status(send(&cluster, keyword, bytes, &padded_batch(bytes)).await).await, expected);
    }
    assert_eq!(status(send(&cluster, keyword, 1 << 40, "{").await).await, 413);
    let mut endless_header = TcpStream::connect(cluster.url.trim_start_matches("http://")).await.unwrap();
    endless_header
        .write_all(format!("GET / HTTP/1.1\r\nX: {}", "x".repeat(33 << 10)).as_bytes())
        .await
        .unwrap();
    assert_eq!(status(endless_header).await, 431);
    assert_eq!(ids(&cluster.search(json!({"session": cluster.load(&[]).await})).await), names(0..2));
}

#[tokio::test]
async fn a_huge_filter_takes_no_more_memory_than_its_body() {
    let mut cluster = Cluster::start_with(SMALL, |_| {}).await;
    let before = cluster.peak_bytes("gateway-1");
    for (element, expected) in [(r#"{"":0},"#, 400), ("0,", 413)] {
        let body =
            format!(r#"{{"text": "a", "filter": {{"f": [{}0]}}}}"#, element.repeat(7 * MIB / element.len()));
        assert_eq!(status(send(&cluster, "/v1/search", body.len(), &body).await).await, expected);
    }
    // As trees of JSON values, they take 700 and 250 MB.
    assert!(cluster.peak_bytes("gateway-1") < before + 100 * MIB);
}

#[tokio::test]
async fn clients_that_stall_or_hang_up_delay_nobody_and_leave_nothing_open() {
    let mut cluster = Cluster::start_with(SMALL, |_| {}).await;
    let large = Filing { text: "word ".repeat(MIB), ..Filing::ranked(50) };
    let session = cluster.load(&[ranked(0..10), vec![large]].concat()).await;
    let pid = cluster.node("gateway-1").pid().unwrap();
    let descriptors = || fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count();
    let before = descriptors();

    let read = json!({"ids": [name(50)], "session": session}).to_string();
    let search = json!({"text": "word /s word", "snippets": true, "timeout_ms": 60_000}).to_string();
    let mut stalled = Vec::new();
    for _ in 0..100 {
        stalled.push(send(&cluster, "/v1/indexes/keyword/write", 64 * MIB, r#"{"ops": ["#).await);
        stalled.push(send(&cluster, "/v1/search", 100, "{").await);
        // Nobody takes this answer, or waits for the next.
        stalled.push(send(&cluster, "/v1/indexes/keyword/read", read.len(), &read).await);
        drop(send(&cluster, "/v1/search", search.len(), &search).await);
    }
    let delete = json!({"ops": deletes([0], 1), "session": session});
    let session = cluster.try_write("keyword", delete).await.unwrap()["session"].take();
    assert_eq!(ids(&cluster.search(json!({"session": session, "limit": 9})).await), names(1..10));

    // The gateway ends a body that has stopped arriving, with an error that clients retry.
    assert_eq!(status(stalled.swap_remove(0)).await, 503);
    drop(stalled);
    // It may have opened another link to each node.
    let spare = 2 * cluster.local.nodes.len();
    eventually("the connections are closed", async || (descriptors() <= before + spare).then_some(())).await;
    let reads = (0..4).map(|_| cluster.read("keyword", json!({"ids": [name(50)]})));
    for read in join_all(reads).await {
        assert_eq!(read["documents"][0]["text"].as_str().unwrap().len(), 5 * MIB);
    }
}

/// Lowers the gateway's limit on files, and opens more connections than it then takes.
async fn fill_with_idle_clients(cluster: &mut Cluster) -> Vec<TcpStream> {
    const FILES: u64 = 400;
    let pid = cluster.node("gateway-1").pid().unwrap();
    let limit = Rlimit { current: Some(FILES), maximum: Some(FILES) };
    prlimit(Pid::from_raw(pid as i32), Resource::Nofile, limit).unwrap();
    let address = cluster.url.trim_start_matches("http://").to_owned();
    let idle = try_join_all((0..FILES).map(|_| TcpStream::connect(&address))).await.unwrap();
    let open = || fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as u64;
    eventually("it has accepted most of them", async || (open() >= FILES * 3 / 4).then_some(())).await;
    idle
}

#[tokio::test]
async fn idle_clients_leave_a_gateway_files_for_its_own_calls() {
    let mut cluster = Cluster::start_with(SMALL, |_| {}).await;
    let session = cluster.load(&ranked(0..10)).await;
    let shard = cluster.replicas(0).await.remove(0);
    cluster.node(&shard).kill().await;
    let _idle = fill_with_idle_clients(&mut cluster).await;

    cluster.node(&shard).start().unwrap();
    let found = cluster.search_through_faults(json!({"session": session})).await.unwrap();
    assert_eq!(ids(&found), names(0..10));
}

#[tokio::test]
async fn a_batch_that_waited_for_its_connection_replaces_only_what_came_before_it() {
    let mut cluster = Cluster::start_with(SMALL, |_| {}).await;
    let put = |id, text| json!([{"op": "put", "id": id, "revision": 1, "text": text}]);
    let stamp = cluster.write("keyword", put("b", "draft")).await["commit"].take();
    let idle = fill_with_idle_clients(&mut cluster).await;
    let mut waiting = Vec::new();
    for (ops, stamp) in [(put("a", "draft"), Value::Null), (put("b", "corrected"), stamp)] {
        let body = json!({"ops": ops, "stamp": stamp}).to_string();
        waiting.push(send(&cluster, "/v1/indexes/keyword/write", body.len(), &body).await);
    }
    // This goes over a connection that is open already.
    cluster.write("keyword", put("a", "corrected")).await;
    sleep(Duration::from_millis(100)).await;
    drop(idle);

    let statuses = join_all(waiting.into_iter().map(status)).await;
    let session = cluster.write("keyword", json!([])).await["session"].take();
    let read = cluster.read("keyword", json!({"ids": ["a", "b"], "session": session})).await;
    assert_eq!([0, 1].map(|place| &read["documents"][place]["text"]), ["corrected"; 2]);
    assert_eq!(statuses, [409, 200]);
}

async fn connect(cluster: &Cluster) -> BufReader<TcpStream> {
    BufReader::new(TcpStream::connect(cluster.url.trim_start_matches("http://")).await.unwrap())
}

async fn send_put(socket: &mut BufReader<TcpStream>, id: &str, text: &str) {
    send_stamped(socket, id, text, Value::Null).await;
}

async fn send_stamped(socket: &mut BufReader<TcpStream>, id: &str, text: &str, stamp: Value) {
    let body =
        json!({"ops": [{"op": "put", "id": id, "revision": 1, "text": text}], "stamp": stamp}).to_string();
    let head = format!(
        "POST /v1/indexes/keyword/write HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    socket.write_all((head + &body).as_bytes()).await.unwrap();
}

/// Reads an answer to its end, and returns its status.
async fn answered(socket: &mut BufReader<TcpStream>) -> u16 {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        assert!(socket.read_line(&mut head).await.unwrap() > 0);
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    let mut body = vec![0; length.parse().unwrap()];
    socket.read_exact(&mut body).await.unwrap();
    println!("{}", String::from_utf8_lossy(&body));
    head[9..12].parse().unwrap()
}

/// Only a correction has one.
async fn stamp_for(cluster: &Cluster, text: &str) -> Value {
    if text == "corrected" { cluster.write("keyword", json!([])).await["commit"].take() } else { Value::Null }
}

async fn text_of(cluster: &Cluster, id: &str) -> Value {
    let session = cluster.write("keyword", json!([])).await["session"].take();
    cluster.read("keyword", json!({"ids": [id], "session": session})).await["documents"][0]["text"].take()
}

#[tokio::test]
async fn of_two_batches_that_waited_for_their_connections_the_first_undoes_no_acknowledged_second() {
    let mut cluster = Cluster::start_with(SMALL, |_| {}).await;
    cluster.write("keyword", json!([])).await;
    let idle = fill_with_idle_clients(&mut cluster).await;
    let (ids, draft) = (names(0..12), String::from_iter((0..3000).map(|word| format!("w{word} "))));
    let mut waiting = Vec::new();
    for id in &ids {
        for text in [&draft, "corrected"] {
            waiting.push(connect(&cluster).await);
            send_put(waiting.last_mut().unwrap(), id, text).await;
            sleep(Duration::from_millis(25)).await;
        }
    }
    drop(idle);

    let statuses = join_all(waiting.iter_mut().map(answered)).await;
    for (id, pair) in ids.iter().zip(statuses.chunks(2)) {
        let expected = match pair {
            [409, 200] => json!("corrected"),
            [200, 409] => json!(draft),
            _ => panic!("{id}: {pair:?}"),
        };
        assert!(text_of(&cluster, id).await == expected, "{id}: {pair:?}");
    }
}

#[tokio::test]
async fn a_connection_that_waited_may_correct_its_own_acknowledged_draft() {
    let mut cluster = Cluster::start_with(SMALL, |_| {}).await;
    cluster.write("keyword", json!([])).await;
    let idle = fill_with_idle_clients(&mut cluster).await;
    let mut socket = connect(&cluster).await;
    sleep(Duration::from_millis(150)).await;
    drop(idle);
    for text in ["draft", "corrected"] {
        send_stamped(&mut socket, "a", text, stamp_for(&cluster, text).await).await;
        assert_eq!(answered(&mut socket).await, 200, "{text}");
        sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test]
async fn a_batch_that_lay_unread_through_a_short_pause_undoes_no_correction() {
    let mut cluster = Cluster::start_with(SMALL, |_| {}).await;
    let mut open = connect(&cluster).await;
    send_put(&mut open, "first", "first").await;
    assert_eq!(answered(&mut open).await, 200);
    cluster.node("gateway-1").pause();
    sleep(Duration::from_millis(50)).await;
    let mut new = connect(&cluster).await;
    send_put(&mut new, "new", "draft").await;
    send_put(&mut open, "open", "draft").await;
    sleep(Duration::from_millis(150)).await;
    let put = |id| json!({"op": "put", "id": id, "revision": 1, "text": "corrected"});
    cluster.gateways[1].write("keyword", json!([put("new"), put("open")])).await;
    sleep(Duration::from_millis(100)).await;
    cluster.node("gateway-1").resume();
    assert_eq!([answered(&mut new).await, answered(&mut open).await], [409; 2]);
}

#[tokio::test]
async fn a_short_pause_that_is_over_refuses_no_correction() {
    let mut cluster = Cluster::start_with(SMALL, |_| {}).await;
    let mut pool = [connect(&cluster).await, connect(&cluster).await];
    cluster.write("keyword", json!([])).await;
    cluster.node("gateway-1").pause();
    sleep(Duration::from_millis(120)).await;
    cluster.node("gateway-1").resume();
    for (socket, text) in pool.iter_mut().zip(["draft", "corrected"]) {
        sleep(Duration::from_millis(300)).await;
        send_stamped(socket, "a", text, stamp_for(&cluster, text).await).await;
        assert_eq!(answered(socket).await, 200, "{text}");
    }
    assert_eq!(text_of(&cluster, "a").await, "corrected");
}
