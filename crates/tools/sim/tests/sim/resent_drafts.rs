//! No text of a caught revision is shown, whenever it is sent, and a release is refused while that revision has two.

use serde_json::{Value, from_value, json};
use tidemark_api::{DoubtQuery, Finding, SettleRequest};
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

/// Returns whether it was taken.
async fn release(client: &Client, id: &str) -> bool {
    let query = DoubtQuery { id: Some(id.into()), ..DoubtQuery::default() };
    let settle = client.call(|gateway| async move {
        let looks = vec![gateway.doubts(query).await?.filings.remove(0).look];
        gateway.settle(SettleRequest { finding: Finding::Public, whole: false, looks }).await
    });
    settle.await.unwrap().changed.is_empty()
}

/// Each filing is named after the docket in which it is put once it has been caught.
const FILINGS: [&str; 3] = ["first", "second", "corrected"];

async fn assert_only_a_higher_revision_passes(client: &Client, ids: &[&str]) {
    for id in ids {
        put(client, id, id).await;
        assert!(!release(client, id).await && !is_shown(client, id).await, "{id}");
        let redaction = json!({"ops": [{"op": "put", "id": id, "revision": 2, "text": "a minor"}]});
        client.write(Index::Keyword, from_value(redaction).unwrap()).await.unwrap();
        assert!(!is_shown(client, id).await && release(client, id).await, "{id}");
        put(client, id, "sealed").await;
        assert!(is_shown(client, id).await, "{id}");
    }
}

#[test]
fn no_expired_draft_passes_whether_a_writer_or_a_sweep_met_the_rule() {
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
            assert_only_a_higher_revision_passes(&client, &FILINGS).await;
        });
    }
}

#[test]
fn no_draft_passes_that_arrives_after_the_match() {
    block_on(async {
        let (_cluster, client) = loaded(Shape::default()).await;
        seal(&client).await;
        for id in FILINGS {
            put(&client, id, "first").await;
            let early = stamp(&client).await;
            put(&client, id, "sealed").await;
            send(&client, id, &["second"], early).await;
        }
        assert_only_a_higher_revision_passes(&client, &FILINGS).await;
    });
}

#[test]
fn a_rule_neither_waits_for_a_draft_that_a_lagging_index_has_yet_to_apply_nor_lets_it_pass() {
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
fn a_match_that_is_never_stored_withholds_its_revision() {
    block_on(async {
        let (_cluster, client) = loaded(Shape::default()).await;
        seal(&client).await;
        let early = stamp(&client).await;
        put(&client, "late", "second").await;
        send(&client, "late", &["sealed"], early).await;
        send(&client, "batched", &["sealed", "second"], early).await;
        send(&client, "repeated", &["sealed", "sealed"], early).await;
        assert!(!is_shown(&client, "late").await && !is_shown(&client, "batched").await);
        assert_only_a_higher_revision_passes(&client, &["late", "batched"]).await;
        assert!(release(&client, "repeated").await && is_shown(&client, "repeated").await);
    });
}

#[test]
fn a_match_is_withheld_and_its_batch_is_saved_while_its_shard_is_down() {
    block_on(async {
        let shape =
            Shape { voters: 1, partitions: 1, replicas: 1, lag_bound: seconds(600), ..Shape::default() };
        let (cluster, client) = loaded(shape).await;
        seal(&client).await;
        let early = stamp(&client).await;
        put(&client, "a", "second").await;
        let [log, shard] = [Role::Log, Role::Shard].map(|role| cluster.with_role(role).remove(0));
        cluster.kill(&log);
        cluster.boot(&log);
        cluster.until_healthy(seconds(60)).await.unwrap();
        cluster.kill(&shard);
        send(&client, "a", &["sealed"], early).await;
        let op = json!({"op": "put", "id": "b", "revision": 1, "text": "x", "fields": {"docket": "sealed"}});
        let request = from_value(json!({"ops": [op], "stamp": stamp(&client).await})).unwrap();
        let answer = client.write(Index::Keyword, request).await.unwrap();
        assert_eq!((answer.unchecked, &*answer.withheld[0].id), (vec!["b".into()], "b"));
        cluster.boot(&shard);
        cluster.until_healthy(seconds(60)).await.unwrap();
        assert!(!is_shown(&client, "a").await && !is_shown(&client, "b").await);
        assert_only_a_higher_revision_passes(&client, &["a"]).await;
    });
}
