//! A withheld draft's vectors stay hidden in every view. An erasure takes no withheld row, and says that it has left them.

use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value, from_value, json, to_value};
use tidemark_api::{DoubtQuery, Erasure, ErasurePhase, HoldRequest, Landing, Op, SettleResponse};
use tidemark_check::Gateway;
use tidemark_core::{Commit, Index, Revision};
use tidemark_sim::{Client, Secret, Shape, block_on, filings, within};
use tokio::time::sleep;

use crate::support::{FILINGS, loaded, replicas, seconds};

pub const NUMBER: u64 = 500;

async fn stamped(client: &Client, index: Index, op: Value) -> Commit {
    let stamp = client.write(index, Vec::new().into()).await.unwrap().commit;
    let request = from_value(json!({"ops": [op], "stamp": stamp, "wait": "searchable"})).unwrap();
    client.write(index, request).await.unwrap().commit
}

pub async fn put_text(client: &Client, number: u64, revision: u64, docket: &str) -> Commit {
    let text = format!("petition {}", Secret(number * revision).word());
    let op = json!({"op": "put", "id": filings::id(number), "revision": revision, "text": text, "fields": {"docket": docket}});
    stamped(client, Index::Keyword, op).await
}

pub async fn put_vectors(client: &Client, revision: u64, content: u64) -> [Commit; 2] {
    let put = |index| {
        let op = Op { revision: Revision(revision), ..filings::put(index, NUMBER, content) };
        stamped(client, index, to_value(op).unwrap())
    };
    [put(Index::Dense).await, put(Index::Token).await]
}

pub async fn make_rule(client: &Client) {
    let rule = from_value(json!({"filter": {"docket": "sealed"}})).unwrap();
    client.call(|gateway| async move { gateway.add_seal_rule(rule).await }).await.unwrap();
}

/// Decides on every filing that is withheld.
pub async fn settle_all(client: &Client, finding: &str, whole: bool) -> SettleResponse {
    let listed = client.call(|gateway| async move { gateway.doubts(DoubtQuery::default()).await }).await;
    let looks = Vec::from_iter(listed.unwrap().filings.into_iter().map(|it| it.look));
    let request = from_value(json!({"finding": finding, "whole": whole, "looks": looks})).unwrap();
    client.call(|gateway| async move { gateway.settle(request).await }).await.unwrap()
}

async fn are_read(client: &Client, at: [Commit; 2]) -> [bool; 2] {
    let is_read = async |index, at| {
        let request = from_value(json!({"ids": [filings::id(NUMBER)], "at": at})).unwrap();
        let held = client.read(index, request).await.unwrap().documents.remove(0);
        held.vector.is_some() || held.tokens.is_some()
    };
    [is_read(Index::Dense, at[0]).await, is_read(Index::Token, at[1]).await]
}

/// With the newest text.
async fn are_scored(client: &Client, [dense, token]: [Commit; 2]) -> bool {
    let keyword = client.write(Index::Keyword, Vec::new().into()).await.unwrap().commit;
    let mut query = to_value(filings::query(1)).unwrap();
    query["text"] = "petition".into();
    query["filter"] = json!({"docket": "open"});
    query["at"] = json!({"keyword": keyword, "dense": dense, "token": token});
    !client.search(from_value(query).unwrap()).await.unwrap().hits.is_empty()
}

async fn begin_erasure(client: &Client) {
    let session = Some(client.write(Index::Keyword, Vec::new().into()).await.unwrap().session);
    let landing = Landing { session, land_within: Some(1000) };
    let erase = |gateway: tidemark_gateway::Gateway| async move { gateway.erase().await };
    client
        .call(move |gateway| async move { gateway.within(Index::Keyword, landing, erase).await })
        .await
        .unwrap();
}

pub async fn until_erasure_is(client: &Client, phase: ErasurePhase) -> Erasure {
    let reached = async || match client.call(|gateway| async move { gateway.erasure().await }).await {
        Ok(erasure) if erasure.phase == phase => Ok(erasure),
        other => Err(format!("{other:?}")),
    };
    within(seconds(600), reached).await.unwrap()
}

/// Returns the ids of the withheld filings that it leaves.
async fn erase(client: &Client) -> Vec<String> {
    begin_erasure(client).await;
    let erasure = until_erasure_is(client, ErasurePhase::Finished).await;
    assert_eq!(erasure.withheld, Some(erasure.withheld_ids.len() as u64));
    assert_eq!(erasure.spared, erasure.withheld_ids, "0.5.0's clients look only at this");
    erasure.withheld_ids
}

#[test]
fn no_view_has_a_drafts_vectors_whenever_they_and_the_rule_came() {
    for (rule_comes_last, draft_comes_late) in [(true, true), (true, false), (false, true), (false, false)] {
        block_on(async move {
            let (_cluster, client) = loaded(Shape::default()).await;
            put_text(&client, NUMBER, 1, "sealed").await;
            let early = if draft_comes_late { None } else { Some(put_vectors(&client, 1, 1).await) };
            put_text(&client, NUMBER, 2, "open").await;
            if !rule_comes_last {
                make_rule(&client).await;
                assert!(settle_all(&client, "public", false).await.changed.is_empty());
            }
            let draft = if let Some(early) = early { early } else { put_vectors(&client, 1, 1).await };
            let own = [put_vectors(&client, 2, 2).await, put_vectors(&client, 2, 3).await];
            if rule_comes_last {
                make_rule(&client).await;
                assert!(settle_all(&client, "public", false).await.changed.is_empty());
            }

            for mixed in [draft, [draft[0], own[1][1]], [own[1][0], draft[1]]] {
                assert!(!are_scored(&client, mixed).await, "a draft's vectors were scored");
            }
            assert_eq!(are_read(&client, draft).await, [false; 2]);
            for at in own {
                assert_eq!((are_read(&client, at).await, are_scored(&client, at).await), ([true; 2], true));
            }
        });
    }
}

#[test]
fn a_correction_that_keeps_its_revision_is_not_released_with_its_drafts_vectors() {
    block_on(async {
        let (_cluster, client) = loaded(Shape::default()).await;
        put_text(&client, NUMBER, 1, "sealed").await;
        let draft = put_vectors(&client, 1, 1).await;
        put_text(&client, NUMBER, 1, "open").await;
        make_rule(&client).await;
        let own = put_vectors(&client, 1, 2).await;
        assert_eq!(settle_all(&client, "public", false).await.refused.len(), 1);
        for at in [draft, own] {
            assert_eq!((are_read(&client, at).await, are_scored(&client, at).await), ([false; 2], false));
        }
    });
}

#[test]
fn an_erasure_names_a_withheld_filing_until_it_is_sealed() {
    block_on(async {
        let (cluster, client) = loaded(Shape { partitions: 1, ..Shape::default() }).await;
        make_rule(&client).await;
        put_text(&client, NUMBER, 1, "sealed").await;
        begin_erasure(&client).await;
        until_erasure_is(&client, ErasurePhase::Expiring).await;
        put_vectors(&client, 1, 1).await;
        assert_eq!(
            until_erasure_is(&client, ErasurePhase::Finished).await.withheld_ids,
            [filings::id(NUMBER)]
        );
        Secret(NUMBER).ensure_gone(&cluster).expect_err("a withheld filing was erased");

        settle_all(&client, "sealed", false).await;
        assert_eq!(erase(&client).await, [""; 0]);
        Secret(NUMBER).ensure_gone(&cluster).unwrap();
    });
}

/// No list of withheld filings has it, since every index has the released revision.
#[test]
fn an_erasure_names_a_withheld_draft_that_only_a_hold_keeps() {
    for is_held in [false, true] {
        block_on(async move {
            let (cluster, client) = loaded(Shape { partitions: 1, ..Shape::default() }).await;
            put_text(&client, NUMBER, 1, "sealed").await;
            put_vectors(&client, 1, 1).await;
            if is_held {
                let hold =
                    HoldRequest { ttl_seconds: 100_000, label: String::new(), at: None, session: None };
                client.place_hold(hold).await.unwrap();
            }
            make_rule(&client).await;
            put_text(&client, NUMBER, 2, "open").await;
            put_vectors(&client, 2, 2).await;
            settle_all(&client, "public", false).await;
            if is_held {
                assert_eq!(erase(&client).await, [filings::id(NUMBER)]);
                client
                    .write(Index::Keyword, vec![Op::delete(filings::id(NUMBER), Revision(1))].into())
                    .await
                    .unwrap();
            }
            assert_eq!(erase(&client).await, [""; 0]);
            Secret(NUMBER).ensure_gone(&cluster).unwrap();
            client.document(&filings::id(NUMBER), Default::default()).await.expect("its redaction is gone");
        });
    }
}

#[test]
fn withheld_filings_that_are_corrected_while_an_erasure_begins_lose_nothing() {
    block_on(async {
        let (_cluster, client) = loaded(Shape { partitions: 1, gateways: 2, ..Shape::default() }).await;
        make_rule(&client).await;
        join_all(FILINGS.map(|number| put_text(&client, number, 1, "sealed"))).await;
        let correct = async |number: u64| {
            sleep(Duration::from_millis(10 * number)).await;
            put_text(&client, number, 1, "open").await;
        };
        let erasure = async {
            sleep(Duration::from_millis(100)).await;
            erase(&client).await
        };
        let (_, left) = tokio::join!(join_all(FILINGS.map(correct)), erasure);
        assert_eq!(left.len(), FILINGS.count());

        settle_all(&client, "public", true).await;
        for number in FILINGS {
            let document = client.document(&filings::id(number), Default::default()).await.unwrap();
            assert!(document.fields.json().contains("open"));
        }
    });
}

#[test]
fn an_erasure_of_settled_filings_ends_while_any_index_stays_a_minute_behind() {
    for index in Index::ALL {
        block_on(async move {
            let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
            make_rule(&client).await;
            put_text(&client, NUMBER, 1, "sealed").await;
            put_vectors(&client, 1, 1).await;
            settle_all(&client, "sealed", false).await;
            for shard in replicas(&cluster, 0).await {
                cluster.delay_applying(&shard, index, seconds(60));
            }
            sleep(seconds(70)).await;
            assert_eq!(erase(&client).await, [""; 0]);
            Secret(NUMBER).ensure_gone(&cluster).unwrap();
        });
    }
}
