//! Whose a hold is.

use serde_json::{Value, json};
use tidemark_client::{Client, ClientOptions};
use tidemark_gateway::keys::{self, Role};

use crate::harness::*;

#[tokio::test]
async fn a_key_sees_and_ends_only_its_own_holds_and_an_admin_all() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("keys.json");
    let secrets = [("ann", Role::Search), ("bob", Role::Search), ("clerk", Role::Admin)]
        .map(|(name, role)| keys::create(&file, name, &[role]).unwrap());
    let mut cluster = Cluster::start().await;
    let gateway = cluster.local.nodes.last_mut().unwrap();
    gateway.kill().await;
    gateway.arguments.push(format!("--api-keys={}", file.display()));
    cluster.local.start().unwrap();
    let url = &cluster.gateways[1].url;
    let [ann, bob, clerk] = secrets.map(|secret| {
        let options = ClientOptions { key: Some(secret), ..ClientOptions::new([url]) };
        Gateway { url: url.clone(), client: Client::new(&options).unwrap() }
    });
    ann.client.wait_until_ready(PATIENCE).await.unwrap();

    let mut paths = Vec::new();
    for (key, ttl_seconds) in [(&ann, 600), (&bob, 1200), (&bob, 1800)] {
        let hold =
            key.post("/v1/holds", json!({"ttl_seconds": ttl_seconds, "label": "A matter"})).await.unwrap();
        assert!(hold["created"].as_str().unwrap() < hold["expires"].as_str().unwrap());
        paths.push(format!("/v1/holds/{}", hold["id"].as_str().unwrap()));
    }
    let owners = async |key: &Gateway| -> Vec<Value> {
        let list = key.get("/v1/holds").await.unwrap();
        list["holds"].as_array().unwrap().iter().map(|hold| hold["owner"].clone()).collect()
    };
    assert_eq!(owners(&ann).await, ["ann"]);
    assert_eq!(owners(&clerk).await, ["ann", "bob", "bob"]);

    ann.delete(&paths[1]).await.unwrap_err().assert(404, "not_found", "no hold");
    assert_eq!(owners(&bob).await, ["bob", "bob"]);
    bob.delete(&paths[1]).await.unwrap();
    clerk.delete(&paths[0]).await.unwrap();
    assert_eq!(owners(&clerk).await, ["bob"]);
}
