//! A veiled draft's vectors stay hidden in every view, and its correction's are neither hidden nor erased.

use serde_json::{Value, from_value, json, to_value};
use tidemark_api::ErasurePhase;
use tidemark_check::Gateway;
use tidemark_core::{Commit, Index};
use tidemark_sim::{Client, Shape, block_on, filings, within};
use tokio::time::sleep;

use crate::support::{loaded, replicas, seconds};

const NUMBER: u64 = 500;
const VECTOR_INDEXES: [Index; 2] = [Index::Dense, Index::Token];

async fn stamped(client: &Client, index: Index, op: Value, wait: &str) -> Commit {
    let stamp = client.write(index, Vec::new().into()).await.unwrap().commit;
    let request = from_value(json!({"ops": [op], "stamp": stamp, "wait": wait})).unwrap();
    client.write(index, request).await.unwrap().commit
}

async fn put_text(client: &Client, revision: u64, docket: &str) -> Commit {
    let id = filings::id(NUMBER);
    let op = json!({"op": "put", "id": id, "revision": revision, "text": "petition", "fields": {"docket": docket}});
    stamped(client, Index::Keyword, op, "searchable").await
}

fn vectors(index: Index, revision: u64, content: u64) -> Value {
    let mut op = to_value(filings::put(index, NUMBER, content)).unwrap();
    op["revision"] = revision.into();
    op
}

async fn put_vectors(client: &Client, revision: u64, content: u64) -> [Commit; 2] {
    let put = |index| stamped(client, index, vectors(index, revision, content), "searchable");
    [put(Index::Dense).await, put(Index::Token).await]
}

async fn seal(client: &Client) {
    let rule = from_value(json!({"filter": {"docket": "sealed"}})).unwrap();
    client.call(|gateway| async move { gateway.add_seal_rule(rule).await }).await.unwrap();
}

async fn are_read(client: &Client, at: [Commit; 2]) -> [bool; 2] {
    let is_read = async |index, at| {
        let request = from_value(json!({"ids": [filings::id(NUMBER)], "at": at})).unwrap();
        let held = client.read(index, request).await.unwrap().documents.remove(0);
        held.vector.is_some() || held.tokens.is_some()
    };
    [is_read(Index::Dense, at[0]).await, is_read(Index::Token, at[1]).await]
}

async fn are_scored(client: &Client, keyword: Commit, [dense, token]: [Commit; 2]) -> bool {
    let mut query = to_value(filings::query(1)).unwrap();
    query["text"] = "petition".into();
    query["filter"] = json!({"docket": "open"});
    query["at"] = json!({"keyword": keyword, "dense": dense, "token": token});
    !client.search(from_value(query).unwrap()).await.unwrap().hits.is_empty()
}

#[test]
fn no_view_has_a_drafts_vectors_once_they_are_replaced_whenever_the_seal_came() {
    for (revision, seals_last, reads_first) in
        [(1, true, true), (1, false, false), (2, true, false), (2, false, true)]
    {
        block_on(async move {
            let (_cluster, client) = loaded(Shape::default()).await;
            put_text(&client, 1, "sealed").await;
            let draft = put_vectors(&client, 1, 1).await;
            let text = put_text(&client, revision, "open").await;
            if !seals_last {
                seal(&client).await;
            }
            let own = put_vectors(&client, revision, 2).await;
            seal(&client).await;

            if reads_first {
                assert_eq!(are_read(&client, draft).await, [false; 2]);
            }
            for mixed in [draft, [draft[0], own[1]], [own[0], draft[1]]] {
                assert!(!are_scored(&client, text, mixed).await, "a draft's vectors were scored");
            }
            assert_eq!(are_read(&client, draft).await, [false; 2]);
            assert!(are_scored(&client, text, own).await);
        });
    }
}

#[test]
fn each_vector_of_a_correction_is_read_at_its_own_commit() {
    for is_swept in [true, false] {
        block_on(async move {
            let (_cluster, client) = loaded(Shape::default()).await;
            put_text(&client, 1, "unassigned").await;
            let used_again = put_vectors(&client, 1, 1).await;
            if !is_swept {
                seal(&client).await;
            }
            put_text(&client, 1, "sealed").await;
            put_text(&client, 1, "open").await;
            if is_swept {
                seal(&client).await;
            }
            let own = [put_vectors(&client, 1, 2).await, put_vectors(&client, 1, 3).await];
            for at in own {
                assert_eq!(are_read(&client, at).await, [true; 2]);
            }
            assert_eq!(are_read(&client, used_again).await, [false; 2]);
        });
    }
}

#[test]
fn an_erasure_keeps_the_vectors_of_a_correction_whose_text_is_late() {
    for lag in [0, 20] {
        block_on(async move {
            let (cluster, client) = loaded(Shape { partitions: 1, ..Shape::default() }).await;
            put_text(&client, 1, "unassigned").await;
            put_vectors(&client, 1, 1).await;
            seal(&client).await;
            put_text(&client, 1, "sealed").await;
            for shard in replicas(&cluster, 0).await {
                cluster.delay_applying(&shard, Index::Dense, seconds(lag));
            }
            for index in VECTOR_INDEXES {
                stamped(&client, index, vectors(index, 1, 2), "saved").await;
            }
            client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
            let finished = async || {
                let erasure = client.call(|gateway| async move { gateway.erasure().await }).await.unwrap();
                if erasure.phase == ErasurePhase::Finished { Ok(erasure) } else { Err(erasure.phase) }
            };
            assert_eq!(within(seconds(600), finished).await.unwrap().spared, [filings::id(NUMBER)]);

            put_text(&client, 1, "open").await;
            sleep(seconds(lag)).await;
            client.document(&filings::id(NUMBER), Default::default()).await.expect("it lost its vectors");
        });
    }
}

#[test]
fn an_erasure_names_a_filing_whose_veiled_vectors_came_back_while_it_ran() {
    block_on(async {
        let (_cluster, client) = loaded(Shape { partitions: 1, ..Shape::default() }).await;
        put_text(&client, 1, "unassigned").await;
        seal(&client).await;
        put_text(&client, 1, "sealed").await;
        let until = async |phase| {
            let reached = async || {
                let erasure = client.call(|gateway| async move { gateway.erasure().await }).await.unwrap();
                if erasure.phase == phase { Ok(erasure) } else { Err(erasure.phase) }
            };
            within(seconds(600), reached).await.unwrap()
        };
        client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
        until(ErasurePhase::Expiring).await;
        put_vectors(&client, 1, 1).await;
        assert_eq!(until(ErasurePhase::Finished).await.spared, [filings::id(NUMBER)]);
        // The first erasure that begins after they came leaves them too.
        for spared in [1, 0] {
            client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
            assert_eq!(until(ErasurePhase::Finished).await.spared.len(), spared);
        }
    });
}

#[test]
fn a_drafts_vectors_are_sealed_as_soon_as_a_session_has_read_their_replacement() {
    for phase_ms in [0, 7, 14] {
        block_on(async move {
            let (_cluster, client) = loaded(Shape::default()).await;
            put_text(&client, 1, "sealed").await;
            let draft = put_vectors(&client, 1, 1).await;
            put_text(&client, 1, "open").await;
            seal(&client).await;
            sleep(std::time::Duration::from_millis(phase_ms)).await;
            let own = stamped(&client, Index::Dense, vectors(Index::Dense, 1, 2), "saved").await;
            let read = json!({"ids": [filings::id(NUMBER)], "session": format!("0.{own}.0")});
            client.read(Index::Dense, from_value(read).unwrap()).await.unwrap();
            assert_eq!(are_read(&client, draft).await, [false, true]);
        });
    }
}

/// An open bug: see journal/bugs/late-seal-takes-corrections-vectors.md.
#[test]
#[should_panic(expected = "a correction's vectors were sealed")]
fn vectors_that_came_between_a_corrections_text_and_the_seal_stay_public_once_replaced() {
    block_on(async {
        let (_cluster, client) = loaded(Shape::default()).await;
        put_text(&client, 1, "sealed").await;
        put_vectors(&client, 1, 1).await;
        put_text(&client, 1, "open").await;
        let own = put_vectors(&client, 1, 2).await;
        seal(&client).await;
        assert_eq!(are_read(&client, own).await, [true; 2]);
        put_vectors(&client, 1, 3).await;
        assert_eq!(are_read(&client, own).await, [true; 2], "a correction's vectors were sealed");
    });
}
