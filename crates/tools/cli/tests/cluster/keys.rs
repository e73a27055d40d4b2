//! What each kind of API key gets to see, and replacing the cluster key.

use std::{path::Path, time::Instant};

use serde_json::{Value, json};
use tidemark_client::{Client, ClientOptions};
use tidemark_core::Index;
use tidemark_gateway::keys::{self, Role};
use tidemark_rpc::ClusterKey;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::{analyst::Desk, deciding::make_rule, harness::*, seals::in_docket};

#[tokio::test]
async fn to_a_key_that_may_only_search_a_sealed_id_reads_like_an_unknown_one() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("keys.json");
    let mut cluster = Cluster::start().await;
    cluster.load(&ranked(0..4)).await;
    cluster.write("keyword", deletes([0], 1)).await;
    cluster.write("dense", deletes([1], 1)).await;
    let redacted = json!({"op": "put", "id": name(2), "revision": 2, "text": "redacted"});
    let session = cluster.write("keyword", json!([deletes([2], 1)[0], redacted])).await["session"].take();

    let [(_, analyst), (_, admin)] = with_keys(&mut cluster, &path, [&[Role::Search], &[Role::Admin]]).await;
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

/// It waits for a veiled id, so a quick answer would show that an id is not one.
#[tokio::test]
async fn an_analysts_read_of_vectors_waits_for_its_sessions_texts_even_for_an_unknown_id() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("keys.json");
    let key = keys::create(&path, "analyst", &[Role::Search]).unwrap();
    let delay = |node: &mut tidemark_local::Node| {
        let is_shard = node.plan.role == tidemark_wire::map::Role::Shard;
        node.arguments.extend(is_shard.then(|| "--apply-delay=keyword=2s".into()));
    };
    let mut cluster = Cluster::start_with(SETTINGS, delay).await;
    let gateway = cluster.node("gateway-2");
    gateway.kill().await;
    gateway.arguments.push(format!("--api-keys={}", path.display()));
    gateway.start().unwrap();
    let url = gateway.url().unwrap();
    let client = Client::new(&ClientOptions { key: Some(key), ..ClientOptions::new([&url]) }).unwrap();
    client.wait_until_ready(PATIENCE).await.unwrap();
    let analyst = Gateway { client, url };

    let began = Instant::now();
    let body = json!({"ids": names([9]), "session": cluster.load_into(&["keyword"], &ranked(0..1)).await});
    let answer = async || analyst.post("/v1/indexes/token/read", body.clone()).await.ok();
    eventually("the read is answered", answer).await;
    assert!(began.elapsed().as_secs() >= 1);
}

#[tokio::test]
async fn the_cluster_key_is_replaced_while_searches_and_writes_go_on() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("cluster.pem");
    let [old, new] = [(); 2].map(|()| ClusterKey::generate_pem().unwrap());
    std::fs::write(&path, &old).unwrap();
    let mut cluster = Cluster::start().await;
    cluster.load(&ranked(0..2)).await;
    cluster.kill_all().await;
    for node in &mut cluster.local.nodes {
        node.arguments.push(format!("--cluster-key={}", path.display()));
    }
    cluster.start_stopped().await;
    let pids = |cluster: &Cluster| Vec::from_iter(cluster.local.nodes.iter().map(|node| node.pid()));
    let started = pids(&cluster);

    for (step, file) in [format!("{old}{new}"), format!("{new}{old}"), new.clone()].into_iter().enumerate() {
        std::fs::write(&path, file).unwrap();
        eventually("every node has read the file", async || {
            assert_eq!(ids(&cluster.search(json!({})).await)[..2], names(0..2));
            let changes = |log| std::fs::read_to_string(log).unwrap().matches("cluster keys changed").count();
            cluster.local.nodes.iter().all(|node| changes(&node.log_file) > step).then_some(())
        })
        .await;
        let session = cluster.load(&ranked([2 + step])).await;
        assert_eq!(ids(&cluster.search(json!({"session": session})).await), names(0..3 + step));
    }
    assert_eq!(pids(&cluster), started);
}

/// Starts the second gateway again with a key for each list of roles, named by its place.
async fn with_keys<const N: usize>(
    cluster: &mut Cluster,
    file: &Path,
    roles: [&[Role]; N],
) -> [(String, Gateway); N] {
    let secrets: [_; N] =
        std::array::from_fn(|place| keys::create(file, &format!("key-{place}"), roles[place]).unwrap());
    let gateway = cluster.node("gateway-2");
    gateway.kill().await;
    gateway.arguments.push(format!("--api-keys={}", file.display()));
    gateway.start().unwrap();
    let url = gateway.url().unwrap();
    cluster.gateways[1].client.wait_until_ready(PATIENCE).await.unwrap();
    secrets.map(|key| {
        let client =
            Client::new(&ClientOptions { key: Some(key.clone()), ..ClientOptions::new([&url]) }).unwrap();
        (key, Gateway { client, url: url.clone() })
    })
}

#[tokio::test]
async fn only_a_key_that_may_make_rules_lists_withheld_filings() {
    let (mut cluster, desk) = (Cluster::start().await, Desk::new());
    make_rule(&cluster, "sealed", "--forever").await;
    cluster.load(&[in_docket(0, 1, "sealed")]).await;
    let writer = |index| [Role::Search, Role::Write(index)];
    let roles = [&writer(Index::Dense)[..], &writer(Index::Keyword)];
    let holders = with_keys(&mut cluster, &desk.path().join("keys.json"), roles).await;
    for ((_, gateway), count) in holders.iter().zip([0, 1]) {
        let request = json!({"filter": {"docket": "sealed"}, "past_revisions": true});
        let listed = gateway.post("/v1/indexes/keyword/list", request).await.unwrap();
        assert_eq!(listed["documents"].as_array().unwrap().len(), count);
    }
}

#[tokio::test]
async fn a_key_that_is_revoked_while_its_body_arrives_gets_no_answer() {
    let (mut cluster, desk) = (Cluster::start().await, Desk::new());
    let roles = [&[Role::Search][..], &[Role::Admin]];
    let [(secret, analyst), _] = with_keys(&mut cluster, &desk.path().join("keys.json"), roles).await;
    let mut link = TcpStream::connect(analyst.url.trim_start_matches("http://")).await.unwrap();
    // Each megabyte lets the body pause for longer.
    let (begun, rest) = (" ".repeat(7 << 20), r#"{"text": "immunity"}"#);
    let length = begun.len() + rest.len();
    let head = format!(
        "POST /v1/search HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {secret}\r\nContent-Length: {length}\r\n\r\n"
    );
    link.write_all((head + &begun).as_bytes()).await.unwrap();
    desk.run(&cluster, "key revoke keys.json --name key-0").await.unwrap();
    eventually("the key is refused", async || analyst.get("/v1/status").await.err()).await;
    link.write_all(rest.as_bytes()).await.unwrap();
    let mut status = [0; 12];
    link.read_exact(&mut status).await.unwrap();
    assert_eq!(str::from_utf8(&status), Ok("HTTP/1.1 401"));
}
