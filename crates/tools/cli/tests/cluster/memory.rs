//! A rush of large answers waits or is refused. It does not fill the nodes' memory.

use std::time::Duration;

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde_json::{Value, json};
use tidemark_client::Request;
use tidemark_wire::map::Settings;
use tokio::time::timeout;

use crate::harness::*;

#[tokio::test]
async fn a_rush_for_one_large_filing_does_not_fill_its_replicas() {
    const TEXT_BYTES: usize = 4 << 20;
    const READERS: usize = 400;
    let mut cluster = Cluster::start().await;
    let filing = Filing { text: " ".repeat(TEXT_BYTES), ..Filing::ranked(0) };
    let session = cluster.load(&[filing]).await;
    let path = format!("/v1/documents/{}?session={}", name(0), session.as_str().unwrap());
    let read = async || cluster.get(&path).await.map(|found| found["text"].as_str().unwrap().len());
    for answer in join_all((0..READERS).map(|_| read())).await {
        match answer {
            Ok(bytes) => assert_eq!(bytes, TEXT_BYTES),
            Err(refused) => assert!([429, 503].contains(&refused.status), "{refused:?}"),
        }
    }
    assert_eq!(read().await.unwrap(), TEXT_BYTES);
    for shard in (1..=4).map(|number| format!("shard-{number}")) {
        let peak = cluster.peak_bytes(&shard);
        assert!(peak < READERS * TEXT_BYTES / 4, "{shard}: {peak}");
    }
}

#[tokio::test]
async fn a_rush_for_long_pages_of_large_fields_does_not_fill_the_shards() {
    const FIELD_BYTES: usize = 20_000;
    const HITS: usize = 400;
    const SEARCHERS: usize = 200;
    let mut cluster = Cluster::start_with(Settings { partitions: 1, replicas: 1, ..SETTINGS }, |_| {}).await;
    let fields = json!({"summary": "a".repeat(FIELD_BYTES)});
    let filings: Vec<_> =
        (0..HITS).map(|rank| Filing { fields: fields.clone(), ..Filing::ranked(rank) }).collect();
    let query = json!({"session": cluster.load(&filings).await, "limit": HITS});
    let search = async || cluster.try_search(query.clone()).await.map(|found| ids(&found).len());
    assert_eq!(search().await.unwrap(), HITS);
    for answer in join_all((0..SEARCHERS).map(|_| search())).await {
        match answer {
            Ok(hits) => assert_eq!(hits, HITS),
            Err(refused) => assert!([429, 503].contains(&refused.status), "{refused:?}"),
        }
    }
    let peak = cluster.peak_bytes("shard-1");
    assert!(peak < SEARCHERS * HITS * FIELD_BYTES / 2, "{peak}");
}

#[tokio::test]
async fn control_characters_count_toward_a_reads_limit_as_json_writes_them() {
    let cluster = Cluster::start().await;
    let session = cluster.load(&[Filing { text: "\u{1}".repeat(2 << 20), ..Filing::ranked(0) }]).await;
    // A read can't ask for more than its 5 s, which a busy machine may use up.
    let read = async |copies| {
        let request = json!({"ids": vec![name(0); copies], "session": session});
        let attempt = async || {
            Some(cluster.post("/v1/indexes/keyword/read", request.clone()).await)
                .filter(|answer| !matches!(answer, Err(Refused { status: 503, .. })))
        };
        eventually("the read ends in time", attempt).await
    };
    assert_eq!(read(1).await.unwrap()["documents"][0]["text"].as_str().unwrap().len(), 2 << 20);
    read(12).await.map(|_| ()).unwrap_err().assert(413, "too_large", "read fewer at a time");
}

#[tokio::test]
async fn a_rush_of_listings_of_holds_does_not_fill_the_log_nodes() {
    const HOLDS: usize = 2000;
    const LABEL_BYTES: usize = 1000;
    const LISTERS: usize = 300;
    let mut cluster = Cluster::start().await;
    let hold = json!({"ttl_seconds": 3600, "label": "a".repeat(LABEL_BYTES)});
    for _ in 0..HOLDS / 50 {
        for placed in join_all((0..50).map(|_| cluster.post("/v1/holds", hold.clone()))).await {
            placed.unwrap();
        }
    }
    let list = async || cluster.get("/v1/holds").await.map(|list| list["holds"].as_array().unwrap().len());
    let answers = join_all((0..LISTERS).map(|_| list())).await;
    assert!(answers.iter().any(Result::is_ok), "every listing was refused");
    for answer in answers {
        match answer {
            Ok(holds) => assert_eq!(holds, HOLDS),
            Err(refused) => assert!([429, 503].contains(&refused.status), "{refused:?}"),
        }
    }
    assert_eq!(list().await.unwrap(), HOLDS);
    for node in ["log-1", "log-2", "log-3"] {
        let peak = cluster.peak_bytes(node);
        assert!(peak < LISTERS * HOLDS * LABEL_BYTES / 2, "{node}: {peak}");
    }
}

#[tokio::test]
async fn large_searches_that_have_to_wait_are_bounded_in_bytes() {
    let mut cluster = Cluster::start_with(Settings { partitions: 1, replicas: 1, ..SETTINGS }, |_| {}).await;
    cluster.load(&ranked(0..1)).await;
    cluster.node("shard-1").pause();
    let search = json!({"text": "a", "timeout_ms": 60_000});
    let body = (search.to_string() + &" ".repeat(6 << 20)).into_bytes().into();
    let search = Request { body, ..Request::post("/v1/search", &search) };
    let mut open = FuturesUnordered::new();
    // The bounds leave room for 85 that wait, and 64 that are being received.
    while open.len() < 200 {
        open.push(cluster.send(search.clone()));
        while let Ok(Some(answer)) = timeout(Duration::from_millis(30), open.next()).await {
            if answer.unwrap_err().error["message"].as_str().unwrap().contains("too many large searches") {
                assert!(open.len() >= 80, "only {} were let in", open.len());
                drop(open);
                cluster.node("shard-1").resume();
                eventually("a large search is answered", async || cluster.send(search.clone()).await.ok())
                    .await;
                return;
            }
        }
    }
    panic!("1,200 MiB of searches are open");
}

#[tokio::test]
async fn a_rush_for_large_receipts_does_not_fill_the_gateway() {
    const FIELD_BYTES: usize = 60_000;
    const HITS: usize = 200;
    const SEARCHERS: usize = 350;
    let settings = Settings { partitions: 1, replicas: 1, ..SETTINGS };
    let mut cluster = Cluster::start_with(settings, |_| {}).await;
    // Text that does not compress makes receipts slow, and too large in the end.
    let noise = || String::from_iter((0..FIELD_BYTES).map(|_| rand::random_range('a'..='z')));
    let filing = |rank| Filing { fields: json!({"summary": noise()}), ..Filing::ranked(rank) };
    let session = cluster.load(&Vec::from_iter((0..HITS).map(filing))).await;
    let query = |limit| json!({"session": session, "limit": limit, "receipt": true, "timeout_ms": 60_000});
    for answer in join_all((0..SEARCHERS).map(|_| cluster.try_search(query(HITS)))).await {
        assert!([413, 429, 503].contains(&answer.map(drop).unwrap_err().status));
    }
    assert!(cluster.search(query(10)).await["receipt"].is_string());
    let peak = cluster.peak_bytes("gateway-1");
    assert!(peak < SEARCHERS * HITS * FIELD_BYTES / 2, "{peak}");
}

/// A node inherits its cores from the thread that starts it.
async fn start_on_at_most(cores: usize, settings: Settings) -> Cluster {
    let (all, mut some) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    (0..CpuSet::MAX_CPU).filter(|&core| all.is_set(core)).take(cores).for_each(|core| some.set(core));
    sched_setaffinity(None, &some).unwrap();
    let cluster = Cluster::start_with(settings, |_| {}).await;
    sched_setaffinity(None, &all).unwrap();
    cluster
}

#[tokio::test]
async fn long_values_sort_without_filling_a_shard_and_too_many_for_one_answer_are_refused() {
    const FILINGS: usize = 300;
    const SEARCHERS: usize = 100;
    // Each core adds about 7 MiB, and would add 27 if a search copied the values.
    let mut cluster = start_on_at_most(16, Settings { partitions: 1, replicas: 1, ..SETTINGS }).await;
    let summary = |rank| json!({"summary": format!("{}{rank:03}", "a".repeat(60_000))});
    let filings =
        Vec::from_iter((0..FILINGS).map(|rank| Filing { fields: summary(rank), ..Filing::ranked(rank) }));
    let all = json!({"session": cluster.load(&filings).await, "timeout_ms": 60_000});
    let sorted = with(all.clone(), json!({"sort": {"summary": "desc"}, "limit": 2}));
    let first = cluster.search(sorted.clone()).await;
    let second = cluster.search(with(sorted.clone(), json!({"cursor": first["cursor"]}))).await;
    assert_eq!([ids(&first), ids(&second)].concat(), names((FILINGS - 4..FILINGS).rev()));

    let before = cluster.peak_bytes("shard-1");
    for answer in join_all((0..SEARCHERS).map(|_| cluster.try_search(sorted.clone()))).await {
        match answer {
            Ok(found) => assert_eq!(ids(&found), ids(&first)),
            Err(refused) => assert!([429, 503].contains(&refused.status), "{refused:?}"),
        }
    }
    let added = cluster.peak_bytes("shard-1") - before;
    assert!(added < 200 << 20, "{added}");

    // A gateway goes on shedding for a while after a rush.
    let answer = async |search: Value| {
        let is_shed = |answer: &_| matches!(answer, Err(Refused { status: 429 | 503, .. }));
        let attempt = async || Some(cluster.try_search(search.clone()).await).filter(|it| !is_shed(it));
        eventually("the rush is over", attempt).await.map(|found| ids(&found).len())
    };
    assert_eq!(answer(sorted.clone()).await.unwrap(), 2);
    let long_page = answer(with(sorted, json!({"limit": 100}))).await;
    long_page.unwrap_err().assert(400, "invalid_request", "lower `limit`");
    let facets = answer(with(all, json!({"facets": ["summary"]}))).await;
    facets.unwrap_err().assert(413, "too_large", "`facets`");
}

#[tokio::test]
async fn a_rush_for_snippets_of_a_huge_filing_does_not_fill_a_shard() {
    const SEARCHERS: usize = 100;
    let mut cluster = Cluster::start_with(Settings { partitions: 1, replicas: 1, ..SETTINGS }, |_| {}).await;
    let session = cluster.load(&[Filing { text: "0 ".repeat(3 << 20), ..Filing::ranked(0) }]).await;
    let query = json!({"text": "0", "snippets": true, "session": session, "timeout_ms": 60_000});
    cluster.search(query.clone()).await;
    for answer in join_all((0..SEARCHERS).map(|_| cluster.try_search(query.clone()))).await {
        answer.map_or_else(
            |refused| assert!([429, 503].contains(&refused.status), "{refused:?}"),
            |found| assert_eq!(ids(&found), names([0])),
        );
    }
    let peak = cluster.peak_bytes("shard-1");
    assert!(peak < 1500 << 20, "{peak}");
    eventually("there is room again", async || cluster.try_search(query.clone()).await.ok()).await;
}
