//! A correction passes a veil, and an earlier text that is sent again with a new stamp does not.

use serde_json::{Value, from_value, json};
use tidemark_check::Gateway;
use tidemark_core::{Commit, Index};
use tidemark_sim::{Client, Shape, block_on};
use tidemark_wire::map::Role;
use tokio::time::sleep;

use crate::support::{loaded, replicas, seconds};

async fn stamp(client: &Client) -> Commit {
    client.write(Index::Keyword, Vec::new().into()).await.unwrap().commit
}

async fn send(client: &Client, id: &str, dockets: &[&str], stamp: Commit) {
    let op = |docket| json!({"op": "put", "id": id, "revision": 1, "text": "Jane Roe", "fields": {"docket": docket}});
    let request = json!({"ops": Value::from_iter(dockets.iter().map(op)), "stamp": stamp});
    client.write(Index::Keyword, from_value(request).unwrap()).await.unwrap();
}

async fn put(client: &Client, id: &str, docket: &str) {
    send(client, id, &[docket], stamp(client).await).await;
}

async fn seal(client: &Client) {
    let rule = from_value(json!({"filter": {"docket": "sealed"}})).unwrap();
    client.call(|gateway| async move { gateway.add_seal_rule(rule).await }).await.unwrap();
}

async fn is_shown(client: &Client, id: &str) -> bool {
    sleep(seconds(2)).await;
    let request = from_value(json!({"ids": [id]})).unwrap();
    client.read(Index::Keyword, request).await.unwrap().documents[0].text.is_some()
}

/// Each filing is named after the docket in which it is put once it has been veiled.
const FILINGS: [&str; 3] = ["first", "second", "corrected"];

async fn assert_only_the_correction_passes(client: &Client) {
    for id in FILINGS {
        put(client, id, id).await;
        assert_eq!(is_shown(client, id).await, id == "corrected", "{id}");
    }
}

#[test]
fn a_veil_knows_its_drafts_after_they_have_expired_whether_a_rule_or_a_sweep_made_it() {
    for is_swept in [false, true] {
        block_on(async move {
            let (_cluster, client) = loaded(Shape { retention: seconds(10), ..Shape::default() }).await;
            for (id, docket) in FILINGS.into_iter().flat_map(|id| [(id, "first"), (id, "second")]) {
                put(&client, id, docket).await;
            }
            sleep(seconds(30)).await;
            if !is_swept {
                seal(&client).await;
            }
            for id in FILINGS {
                put(&client, id, "sealed").await;
                put(&client, id, "open").await;
            }
            seal(&client).await;
            assert_only_the_correction_passes(&client).await;
        });
    }
}

#[test]
fn a_veil_learns_of_a_draft_that_arrives_after_it() {
    block_on(async {
        let (_cluster, client) = loaded(Shape::default()).await;
        seal(&client).await;
        for id in FILINGS {
            put(&client, id, "first").await;
            let early = stamp(&client).await;
            put(&client, id, "sealed").await;
            send(&client, id, &["second"], early).await;
        }
        assert_only_the_correction_passes(&client).await;
    });
}

#[test]
fn a_veil_neither_waits_for_a_draft_that_a_lagging_index_has_yet_to_apply_nor_lets_it_pass() {
    block_on(async {
        let (cluster, client) = loaded(Shape { partitions: 1, ..Shape::default() }).await;
        seal(&client).await;
        put(&client, "a", "first").await;
        assert!(is_shown(&client, "a").await);
        for shard in replicas(&cluster, 0).await {
            cluster.delay_applying(&shard, Index::Keyword, seconds(8));
        }
        sleep(seconds(40)).await;
        put(&client, "a", "second").await;
        put(&client, "a", "sealed").await;
        assert!(!is_shown(&client, "a").await);
        sleep(seconds(25)).await;
        put(&client, "a", "second").await;
        sleep(seconds(25)).await;
        assert!(!is_shown(&client, "a").await);
    });
}

#[test]
fn a_draft_that_was_never_stored_does_not_pass_a_later_veil() {
    block_on(async {
        let (_cluster, client) = loaded(Shape::default()).await;
        let early = stamp(&client).await;
        send(&client, "retried", &["draft"], early).await;
        put(&client, "retried", "second").await;
        send(&client, "retried", &["draft"], early).await;
        put(&client, "late", "second").await;
        send(&client, "late", &["first"], early).await;
        send(&client, "batched", &["first", "second"], early).await;
        send(&client, "repeated", &["second", "second"], early).await;
        seal(&client).await;
        for id in ["late", "batched", "repeated", "retried"] {
            put(&client, id, "sealed").await;
            put(&client, id, "first").await;
            assert_eq!(is_shown(&client, id).await, ["repeated", "retried"].contains(&id), "{id}");
        }
    });
}

#[test]
fn a_draft_that_lost_unchecked_does_not_pass_a_later_veil() {
    block_on(async {
        let shape =
            Shape { voters: 1, partitions: 1, replicas: 1, lag_bound: seconds(600), ..Shape::default() };
        let (cluster, client) = loaded(shape).await;
        let early = stamp(&client).await;
        put(&client, "a", "second").await;
        let [log, shard] = [Role::Log, Role::Shard].map(|role| cluster.with_role(role).remove(0));
        cluster.kill(&log);
        cluster.boot(&log);
        cluster.until_healthy(seconds(60)).await.unwrap();
        cluster.kill(&shard);
        send(&client, "a", &["first"], early).await;
        cluster.boot(&shard);
        cluster.until_healthy(seconds(60)).await.unwrap();

        seal(&client).await;
        put(&client, "a", "sealed").await;
        put(&client, "a", "first").await;
        assert!(!is_shown(&client, "a").await, "the unchecked draft has passed");
    });
}
