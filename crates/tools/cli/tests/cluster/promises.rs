//! The eight promises, with no faults.

use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tidemark_core::{Commits, Timestamp};

use crate::harness::*;

#[tokio::test]
async fn a_saved_batch_is_whole_in_its_commit_and_absent_before() {
    let cluster = Cluster::start().await;
    for index in INDEXES {
        let before = cluster.write(index, json!([])).await["commit"].as_u64().unwrap();
        let ack = cluster
            .write(index, ranked(0..50).iter().map(|filing| filing.put(index)).collect::<Value>())
            .await;
        let commit = ack["commit"].as_u64().unwrap();
        assert!(commit > before);
        for (pin, revision) in [
            (json!({"at": commit}), json!(1)),
            (json!({"session": ack["session"]}), json!(1)),
            (json!({"at": commit - 1}), Value::Null),
        ] {
            let read = cluster.gateways[1].read(index, with(json!({"ids": names(0..50)}), pin)).await;
            let revisions: Vec<_> =
                read["documents"].as_array().unwrap().iter().map(|held| &held["revision"]).collect();
            assert_eq!(revisions, [&revision; 50]);
        }
    }
}

#[tokio::test]
async fn revisions_decide_whatever_order_writes_arrive_in() {
    let cluster = Cluster::start().await;
    let put = |revision: u64, text: &str| json!({"op": "put", "id": "a", "revision": revision, "text": text});
    let delete = |revision: u64| json!({"op": "delete", "id": "a", "revision": revision});
    for (op, held, deleted, text, superseded) in [
        (delete(2), None, Some(2), None, false),
        (put(2, "deleted before it came"), None, Some(2), None, true),
        (put(5, "back"), Some(5), Some(2), Some("back"), false),
        (put(4, "late"), Some(5), Some(2), Some("back"), true),
        (put(5, "same revision, later"), Some(5), Some(2), Some("same revision, later"), false),
        (delete(4), Some(5), Some(4), Some("same revision, later"), false),
        (delete(5), None, Some(5), None, false),
        (delete(1), None, Some(5), None, false),
    ] {
        let stamp = cluster.write("keyword", json!([])).await["commit"].take();
        let batch = json!({"ops": [op], "stamp": stamp, "wait": "searchable"});
        let ack = cluster.try_write("keyword", batch).await.unwrap();
        assert_eq!(ack["superseded"], if superseded { json!(["a"]) } else { json!([]) }, "{op}");
        let read = cluster.read("keyword", json!({"ids": ["a"], "at": ack["commit"]})).await;
        let found = &read["documents"][0];
        assert_eq!(
            json!([found["revision"], found["deleted_revision"], found["text"]]),
            json!([held, deleted, text]),
            "{op}"
        );
    }
}

#[tokio::test]
async fn a_filing_is_left_out_until_all_three_indexes_hold_it() {
    let cluster = Cluster::start().await;
    cluster.load(&ranked(3..30)).await;
    for (rank, late) in [(2, "keyword"), (1, "dense"), (0, "token")] {
        let early: Vec<_> = INDEXES.into_iter().filter(|index| *index != late).collect();
        cluster.load_into(&early, &ranked([rank])).await;
        let session = cluster.load(&[]).await;
        let answer = cluster.search(json!({"session": session})).await;
        assert_eq!(ids(&answer), names(rank + 1..rank + 11));
        for index in INDEXES {
            let stage = &answer["stages"][index];
            assert_eq!(
                (stage["left_out"] == 1, stage["missing_since"].is_string()),
                (index == late, index == late),
                "{answer}"
            );
        }
        let missing = cluster.get(&format!("/v1/indexes/{late}/missing")).await.unwrap();
        assert_eq!(
            missing["documents"],
            json!([{"id": name(rank), "since": answer["stages"][late]["missing_since"]}])
        );
        assert_eq!(cluster.get(&format!("/v1/documents/{}", name(rank))).await.unwrap_err().status, 404);

        let session = cluster.load_into(&[late], &ranked([rank])).await;
        let answer = cluster.search(json!({"session": session})).await;
        assert_eq!(ids(&answer), names(rank..rank + 10));
        assert_eq!(answer["stages"][late]["missing_since"], Value::Null);
    }
}

#[tokio::test]
async fn an_edit_in_transit_does_not_make_a_filing_vanish() {
    let cluster = Cluster::start().await;
    cluster.load(&ranked(0..3)).await;
    cluster.load_into(&["keyword"], &[Filing { revision: 2, ..Filing::ranked(0) }]).await;
    let session = cluster.load(&[]).await;
    let answer = cluster.search(json!({"session": session})).await;
    assert_eq!(answer["hits"][0]["revisions"], json!({"keyword": 2, "dense": 1, "token": 1}));
    assert_eq!(ids(&cluster.search(json!({"session": session, "same_revision": true})).await), names(1..3));
}

#[tokio::test]
async fn later_writes_change_nothing_at_a_pinned_commit() {
    let cluster = Cluster::start().await;
    let session = cluster.load(&ranked(0..200)).await;
    let first = cluster.search(json!({"session": session, "limit": 50})).await;
    let rewritten: Vec<_> =
        (0..300).map(|rank| Filing { id: name(rank), revision: 2, ..Filing::ranked(300 - rank) }).collect();
    let session = cluster.load(&rewritten).await;
    assert_eq!(ids(&cluster.search(json!({"session": session})).await), names((290..300).rev()));
    for gateway in &cluster.gateways {
        let replay = gateway.search(json!({"at": commits(&first), "limit": 50})).await;
        assert_eq!((&replay["hits"], commits(&replay)), (&first["hits"], commits(&first)));
    }
}

#[tokio::test]
async fn a_session_never_goes_backwards_on_any_gateway() {
    let cluster = Cluster::start().await;
    let parse = |session: &Value| session.as_str().unwrap().parse::<Commits>().unwrap();
    let first = cluster.search(json!({})).await;
    let mut session = first["session"].clone();
    for rank in (0..12).rev() {
        let written = parse(&cluster.gateways[rank % 2].load(&ranked([rank])).await).merge(parse(&session));
        let answer = cluster.gateways[(rank + 1) % 2].search(json!({"session": written.to_string()})).await;
        assert_eq!(ids(&answer)[0], name(rank));
        let pinned: Commits = serde_json::from_value(commits(&answer)).unwrap();
        session = answer["session"].clone();
        assert!(pinned.reaches(&written) && parse(&session).reaches(&pinned), "{answer}");
    }
    let behind = cluster.try_search(json!({"session": session, "at": commits(&first)})).await.unwrap_err();
    behind.assert(409, "session_ahead", "session");
    cluster.try_search(json!({"session": "1.1.999999"})).await.unwrap_err().assert(
        400,
        "invalid_request",
        "token",
    );
}

#[tokio::test]
async fn a_search_is_refused_rather_than_answered_past_its_staleness_limit() {
    let cluster = Cluster::start().await;
    let first = cluster.search(json!({"session": cluster.load(&ranked(0..20)).await})).await;
    let answered = Instant::now();
    tokio::time::sleep(Duration::from_millis(1100)).await;
    let waited = answered.elapsed().as_millis() as u64;
    let replay = cluster.search(json!({"at": commits(&first)})).await;
    assert!(replay["staleness_ms"].as_u64().unwrap() >= waited, "{replay}");
    for old in [json!({"at": commits(&first)}), json!({"cursor": first["cursor"]})] {
        cluster.try_search(with(old, json!({"max_staleness_ms": 1000}))).await.unwrap_err().assert(
            503,
            "too_stale",
            "",
        );
    }

    let now: Timestamp = first["oldest_commit_time"].as_str().unwrap().parse().unwrap();
    let behind = Timestamp(now.0 - 60_000);
    let ack = cluster
        .try_write("dense", json!({"ops": [], "writer": "dense-07", "complete_through": behind}))
        .await
        .unwrap();
    let answer = cluster.search(json!({"session": ack["session"]})).await;
    assert_eq!(answer["stages"]["dense"]["source_time"], json!(behind));
    assert!(answer["staleness_ms"].as_u64().unwrap() >= 60_000);
    let limited = json!({"session": ack["session"], "max_staleness_ms": 30_000, "timeout_ms": 3000});
    let refused = cluster.try_search(limited.clone()).await.unwrap_err();
    refused.assert(503, "too_stale", "dense");
    assert!(refused.error["stages"]["dense"]["staleness_ms"].as_u64().unwrap() >= 60_000);

    cluster.delete("/v1/indexes/dense/writers/dense-07").await.unwrap();
    assert_eq!(
        ids(&cluster.search(with(limited, json!({"session": cluster.load(&[]).await}))).await),
        names(0..10)
    );
}

#[tokio::test]
async fn a_writers_fast_clock_hides_no_staleness() {
    let cluster = Cluster::start().await;
    let first = cluster.search(json!({"session": cluster.load(&ranked(0..10)).await})).await;
    let now: Timestamp = first["oldest_commit_time"].as_str().unwrap().parse().unwrap();
    let ahead = now.plus_millis(300_000);
    cluster.try_write("dense", json!({"ops": [], "writer": "w", "complete_through": ahead})).await.unwrap();
    // This writer is as far ahead and says so, which shows that it is also two minutes behind its source.
    let lagging = now.plus_millis(180_000);
    let declared = json!({"ops": [], "writer": "w", "complete_through": lagging, "clock_lead_ms": 300_000});
    let ack = cluster.try_write("token", declared).await.unwrap();
    tokio::time::sleep(Duration::from_millis(1500)).await;

    let stages = &cluster.search(json!({"session": ack["session"]})).await["stages"];
    assert_eq!(stages["dense"]["source_time"], json!(ahead));
    assert!(stages["dense"]["staleness_ms"].as_u64().unwrap() >= 1500, "{stages}");
    assert!(stages["token"]["staleness_ms"].as_u64().unwrap() >= 121_500, "{stages}");
}

#[tokio::test]
async fn a_delete_in_any_index_seals_a_filing_on_every_route_at_once() {
    let cluster = Cluster::start().await;
    let session = cluster.load(&ranked(0..30)).await;
    let first = cluster.search(json!({"session": session})).await;
    for (rank, index) in INDEXES.into_iter().enumerate() {
        cluster.write(index, deletes([rank, 10 + rank], 1)).await;
        let other = &cluster.gateways[1];
        let left = || (rank + 1..10).chain(rank + 11..30);
        assert_eq!(ids(&other.search(json!({"at": commits(&first)})).await), names(left().take(10)));
        assert_eq!(ids(&other.search(json!({"session": session})).await), names(left().take(10)));
        assert_eq!(ids(&other.search(json!({"cursor": first["cursor"]})).await)[0], name(11 + rank));
        let sealed = other.get(&format!("/v1/documents/{}", name(rank))).await.unwrap_err();
        let unknown = other.get("/v1/documents/filing-x").await.unwrap_err();
        assert_eq!((sealed.status, &sealed.error["code"]), (404, &unknown.error["code"]));
        for (reader, content) in INDEXES.into_iter().zip(["text", "vector", "tokens"]) {
            let read = other
                .read(reader, json!({"ids": [name(rank), name(9)], "at": commits(&first)[reader]}))
                .await;
            let [sealed, open] = [&read["documents"][0], &read["documents"][1]];
            assert!(
                sealed["revision"] == 1 && sealed[content].is_null() && sealed["fields"].is_null(),
                "{read}"
            );
            assert!(!open[content].is_null(), "{read}");
        }
    }
}

#[tokio::test]
async fn a_redaction_shows_only_once_every_index_has_it() {
    let cluster = Cluster::start().await;
    cluster.load(&ranked(0..2)).await;
    let redacted = Filing { revision: 2, text: "immunity redacted".into(), ..Filing::ranked(0) };
    cluster.write("keyword", json!([deletes([0], 1)[0], redacted.put("keyword")])).await;
    assert_eq!(ids(&cluster.search(json!({"session": cluster.load(&[]).await})).await), names([1]));
    cluster.load_into(&["dense", "token"], &[redacted]).await;
    let session = cluster.load(&[]).await;
    let document =
        cluster.get(&format!("/v1/documents/filing-0?session={}", session.as_str().unwrap())).await.unwrap();
    assert_eq!(document["text"], "immunity redacted");
}

#[tokio::test]
async fn ineligible_and_filtered_filings_take_no_place() {
    let cluster = Cluster::start().await;
    cluster.load_into(&["keyword", "dense"], &ranked(0..300)).await;
    let session = cluster.load(&ranked(300..1600)).await;
    cluster.write("token", deletes(300..500, 1)).await;
    for mut query in [json!({}), json!({"text": null}), json!({"vector": null})] {
        (query["session"], query["candidates"]) = (session.clone(), json!(10));
        let mut filtered = query.clone();
        filtered["filter"] = json!({"court": ["scotus", "ca2"], "rank": {"gt": 599}});
        assert_eq!(ids(&cluster.search(query).await), names(500..510));
        assert_eq!(ids(&cluster.search(filtered).await), names((699..1600).step_by(100)));
    }
}

#[tokio::test]
async fn pages_of_tied_scores_join_up_and_a_seal_between_them_only_removes() {
    let cluster = Cluster::start().await;
    let tied: Vec<_> = (0..100).map(|rank| Filing { id: name(rank), ..Filing::ranked(0) }).collect();
    let session = cluster.load(&tied).await;
    let whole = cluster.search(json!({"session": session, "limit": 50, "candidates": 50})).await;
    let mut expected = whole["hits"].as_array().unwrap().clone();

    let mut page = cluster.search(json!({"at": commits(&whole), "limit": 5, "candidates": 50})).await;
    let mut paged = page["hits"].as_array().unwrap().clone();
    for sealed in [expected[1]["id"].clone(), expected.remove(22)["id"].clone()] {
        cluster.write("dense", json!([{"op": "delete", "id": sealed, "revision": 1}])).await;
    }
    for gateway in cluster.gateways.iter().cycle() {
        if page["cursor"].is_null() {
            break;
        }
        page = gateway.search(json!({"cursor": page["cursor"], "limit": 5, "candidates": 50})).await;
        assert_eq!(commits(&page), commits(&whole));
        paged.extend(page["hits"].as_array().unwrap().clone());
    }
    assert_eq!(paged, expected);
}
