//! What a client sends: queries, bodies and cursors.

use rand::{Rng, seq::IndexedRandom};
use serde_json::{Value, json};
use tidemark_api::{ApiError, ErrorCode, MissingQuery, SearchRequest, parse_request};
use tidemark_check::Gateway as _;
use tidemark_core::Index;
use tidemark_gateway::{Caller, Gateway};
use tidemark_sim::{Cluster, Shape, filings};
use tidemark_text::{Query, Syntax, snippet};
use tokio::time::Duration;

use crate::{
    guard::{Guard, cases},
    mutate,
};

#[test]
fn queries() {
    let lines = include_str!("../../../../index/text/tests/legal-queries.jsonl").lines();
    let examples: Vec<Value> = lines.map(|line| serde_json::from_str(line).unwrap()).collect();
    let (guard, mut parsed) = (Guard::new(16 << 20), 0);
    for case in cases(20_000) {
        let random = &mut mutate::random(case);
        let example = examples.choose(random).unwrap();
        let [query, text] = ["query", "text"]
            .map(|key| mutate::bytes(random, example[key].as_str().unwrap().as_bytes(), &mutate::SYNTAX));
        let _case = guard.watch(case, &query);
        let syntax = if case % 8 == 0 { Syntax::Plain } else { Syntax::Legal };
        match Query::parse(&String::from_utf8_lossy(&query), syntax) {
            Ok(query) => {
                let text = String::from_utf8_lossy(&text);
                query.matches(&text);
                snippet(&query, &text, &mut || Ok::<_, ()>(())).unwrap();
                parsed += 1;
            }
            Err(error) => assert!(!error.to_string().is_empty()),
        }
    }
    assert!(parsed > 2000);
}

#[derive(Clone, Copy)]
enum Route {
    Search,
    Write(Index),
    Read(Index),
    Hold,
    Missing,
}

async fn send(gateway: Gateway, route: Route, body: Vec<u8>) -> Result<(), ApiError> {
    match route {
        Route::Search => gateway.search(&Caller::local(), parse_request(&body)?).await.map(drop),
        Route::Write(index) => gateway.write_json(index, body.into()).await.map(drop),
        Route::Read(index) => gateway.read(&Caller::local(), index, parse_request(&body)?).await.map(drop),
        Route::Hold => {
            gateway.place_hold(&tidemark_gateway::keys::Key::local(), parse_request(&body)?).await.map(drop)
        }
        Route::Missing => gateway
            .missing(&Caller::local(), Index::Token, parse_request::<MissingQuery>(&body)?)
            .await
            .map(drop),
    }
}

/// They go through a whole cluster, since what passes the parser must not harm a shard or the log either.
#[tokio::test(start_paused = true)]
async fn bodies_and_cursors() {
    let quick = Shape {
        network_delay: Duration::ZERO,
        disk_time: Duration::ZERO,
        cpu_time: Duration::ZERO,
        ..Shape::default()
    };
    let cluster = Cluster::start(0, Shape { voters: 1, replicas: 1, gateways: 1, ..quick }).await.unwrap();
    let client = cluster.clients().remove(0);
    for index in Index::ALL {
        client
            .write(index, Vec::from_iter((0..50).map(|number| filings::put(index, number, 1))).into())
            .await
            .unwrap();
    }
    let unmatched = (1000..3000).map(|number| filings::put(Index::Dense, number, 1));
    client.write(Index::Dense, Vec::from_iter(unmatched).into()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    let missing = client.missing(Index::Token).await.unwrap();
    let first_page = client.search(filings::query(0)).await.unwrap();
    let (at, vector) = (first_page.at(), [0.5, -0.25, 0.0, 1.0, 0.5, 0.5, -1.0, 0.125]);
    let put = |content: Value| {
        let mut op = json!({"op": "put", "id": "filing-1", "revision": 2});
        op.as_object_mut().unwrap().extend(content.as_object().unwrap().clone());
        json!({"ops": [op, {"op": "delete", "id": "gone", "revision": 1}], "writer": "one",
               "complete_through": "2027-01-01T00:00:00.000Z", "wait": "searchable", "session": "1.1.1"})
    };
    let examples = [
        (Route::Search, json!(SearchRequest { cursor: first_page.cursor, ..filings::query(0) })),
        (
            Route::Search,
            json!({"text": "word1 AND \"word2 word3\" OR wor! /3 word4", "vector": vector, "tokens": [vector],
            "filter": {"court": ["ca1", "scotus"], "year": {"gte": 1990, "lt": 2020.5}, "open": true}, "snippets": true,
            "limit": 10, "candidates": 20, "session": "1.1.1", "max_staleness_ms": 10_000_000_000_000u64}),
        ),
        (
            Route::Search,
            json!({"text": "word1 word2", "vector": "AAAAPwAAAD8AAAA/AAAAPwAAAD8AAAA/AAAAPwAAAD8=", "tokens": [vector, vector],
            "exact": true, "same_revision": true, "syntax": "plain", "snippets": true, "timeout_ms": 500}),
        ),
        (Route::Search, json!({"vector": vector, "at": at, "limit": 5})),
        (
            Route::Write(Index::Keyword),
            put(
                json!({"text": "word1 word2 word3. § 1983", "fields": {"court": ["ca1"], "year": 2001, "open": true}}),
            ),
        ),
        (Route::Write(Index::Dense), put(json!({"vector": vector}))),
        (Route::Write(Index::Token), put(json!({"tokens": [vector, vector]}))),
        (
            Route::Read(Index::Keyword),
            json!({"ids": ["filing-1", "gone"], "at": at.keyword, "session": "1.1.1"}),
        ),
        (Route::Read(Index::Dense), json!({"ids": ["filing-1"], "max_staleness_ms": 5000})),
        (Route::Read(Index::Token), json!({"ids": ["filing-1"]})),
        (Route::Hold, json!({"ttl_seconds": 100_000, "label": "cited", "at": at})),
        (Route::Missing, json!({"cursor": missing.cursor.unwrap()})),
    ];
    for (route, example) in &examples {
        let outcome = client.call(|gateway| send(gateway, *route, example.to_string().into())).await;
        outcome.unwrap_or_else(|failure| panic!("{example} is not sound: {failure}"));
    }

    let (guard, mut answered) = (Guard::new(64 << 20), 0);
    for case in cases(4000) {
        let random = &mut mutate::random(case);
        let (route, mut example) = examples.choose(random).unwrap().clone();
        let body = if random.random_ratio(1, 5) {
            mutate::bytes(
                random,
                example.to_string().as_bytes(),
                &["[", "{\"a\":", "\"", ",", "\\ud800", "e999", "-", "9"],
            )
        } else {
            mutate::json(random, &mut example);
            example.to_string().into()
        };
        let _case = guard.watch(case, &body);
        match client.call(|gateway| send(gateway, route, body.clone())).await {
            Ok(()) => answered += 1,
            // A short deadline may be missed. Otherwise a healthy cluster blames the request.
            Err(failure) if failure.code() == Some(ErrorCode::Unavailable) => {
                assert!(String::from_utf8_lossy(&body).contains("timeout_ms"), "{failure}")
            }
            Err(failure) => assert!(failure.code().is_some(), "{failure}"),
        }
    }
    assert!(answered > 300, "only {answered} requests got past the checks");
    cluster.health().await.unwrap();
}
