//! What each kind of API key gets to see.

use serde_json::{Value, json};
use tidemark_client::{Client, ClientOptions};
use tidemark_gateway::keys::{self, Role};

use crate::harness::*;

#[tokio::test]
async fn to_a_key_that_may_only_search_a_sealed_id_reads_like_an_unknown_one() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("keys.json");
    let secrets =
        [Role::Search, Role::Admin].map(|role| keys::create(&path, &role.to_string(), &[role]).unwrap());
    let mut cluster = Cluster::start().await;
    cluster.load(&ranked(0..4)).await;
    cluster.write("keyword", deletes([0], 1)).await;
    cluster.write("dense", deletes([1], 1)).await;
    let redacted = json!({"op": "put", "id": name(2), "revision": 2, "text": "redacted"});
    let session = cluster.write("keyword", json!([deletes([2], 1)[0], redacted])).await["session"].take();

    let gateway = cluster.node("gateway-2");
    gateway.kill().await;
    gateway.arguments.push(format!("--api-keys={}", path.display()));
    gateway.start().unwrap();
    let url = gateway.url().unwrap();
    let [analyst, admin] = secrets.map(|key| Gateway {
        client: Client::new(&ClientOptions { key: Some(key), ..ClientOptions::new([&url]) }).unwrap(),
        url: url.clone(),
    });
    admin.client.wait_until_ready(PATIENCE).await.unwrap();
    let seen = async |gateway: &Gateway, index, ranks: &[usize]| -> Value {
        let read = gateway.read(index, json!({"ids": names(ranks.to_vec()), "session": session})).await;
        read["documents"]
            .as_array()
            .unwrap()
            .iter()
            .map(|it| json!([it["revision"], it["deleted_revision"]]))
            .collect()
    };
    let unknown = json!([null, null]);
    assert_eq!(
        seen(&analyst, "keyword", &[0, 1, 2, 3, 9]).await,
        json!([unknown, unknown, [2, null], [1, null], unknown])
    );
    assert_eq!(seen(&analyst, "token", &[0, 3]).await, json!([unknown, [1, null]]));
    assert_eq!(seen(&admin, "keyword", &[0, 1, 2]).await, json!([[null, 1], [1, null], [2, 1]]));
}
