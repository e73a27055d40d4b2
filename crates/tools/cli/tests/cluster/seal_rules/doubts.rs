//! Neither a value in doubt, a late lift nor a writer's call gets a filing past a rule in silence.

use serde_json::json;
use tidemark_client::{Client, ClientOptions};
use tidemark_core::Index;
use tidemark_gateway::keys::{self, Role};

use super::SMALL;
use crate::{
    analyst::Desk,
    harness::*,
    seals::{in_docket, settle_as_public, shown},
};

#[tokio::test]
async fn a_seal_over_http_withholds_other_spellings_now_and_later() {
    let cluster = Cluster::start_with(SMALL, |_| {}).await;
    cluster.load(&[in_docket(0, 1, "24-cv-7"), in_docket(1, 1, "24-CV-7")]).await;
    let filter = json!({"filter": {"docket": "24-cv-7"}});
    let made = cluster.post("/v1/seal-rules", filter).await.unwrap();
    assert_eq!((made["documents"].as_array().unwrap().len(), shown(&cluster).await), (2, names([])));

    let arrivals = [in_docket(2, 1, "24–cv–7"), in_docket(3, 1, "24-cv-70")];
    let ops = Vec::from_iter(arrivals.iter().map(|it| it.put("keyword")));
    let answer = cluster.try_write("keyword", json!({"ops": ops})).await.unwrap();
    let rule = cluster.client.seal_rules().await.unwrap().remove(0).id;
    assert_eq!(answer["withheld"], json!([{"id": name(2), "revision": 1, "cause": "value", "rule": rule}]));
    cluster.load_into(&["dense", "token"], &arrivals).await;
    assert_eq!(shown(&cluster).await, names([3]));
    settle_as_public(&cluster, &[2]).await;
    cluster.load(&arrivals).await;
    assert_eq!(shown(&cluster).await, names([2, 3]));
}

#[tokio::test]
async fn a_late_lift_without_a_bound_leaves_the_rule_that_was_made_again() {
    let (cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let mut lifted = Vec::new();
    for _ in 0..3 {
        let session = cluster.write("keyword", json!([])).await["session"].take();
        let rule = json!({"filter": {"docket": "sealed"}, "session": session, "land_within": 1000});
        let made = cluster.post("/v1/seal-rules", rule).await.unwrap();
        for id in &lifted {
            cluster.delete(&format!("/v1/seal-rules/{id}")).await.unwrap_err().assert(
                404,
                "not_found",
                "this id",
            );
        }
        let id = cluster.client.seal_rules().await.unwrap().remove(0).id;
        assert_eq!(made["rule"]["id"], id);
        let said = desk.run(&cluster, &format!("seals lift {id}")).await.unwrap();
        assert!(said.contains(&format!("Lifted rule {id}")), "{said}");
        lifted.push(id);
    }
    assert_eq!(cluster.client.seal_rules().await.unwrap(), []);
}

#[tokio::test]
async fn no_call_of_a_write_key_weakens_a_rule_or_closes_the_cluster() {
    let (mut cluster, desk) = (Cluster::start_with(SMALL, |_| {}).await, Desk::new());
    let path = desk.path().join("keys.json");
    let key = Some(keys::create(&path, "writer", &[Role::Write(Index::Keyword)]).unwrap());
    let gateway = cluster.node("gateway-2");
    gateway.kill().await;
    gateway.arguments.push(format!("--api-keys={}", path.display()));
    gateway.start().unwrap();
    let url = gateway.url().unwrap();
    let writer =
        Gateway { client: Client::new(&ClientOptions { key, ..ClientOptions::new([&url]) }).unwrap(), url };
    writer.client.wait_until_ready(PATIENCE).await.unwrap();

    desk.run(&cluster, "seal --where docket=early --through 1").await.unwrap();
    desk.run(&cluster, "seal --where docket=sealed --forever").await.unwrap();
    let behind = json!({"writer": "slow", "complete_through": "2020-01-01T00:00:00Z"});
    for (rank, path, call) in [
        (1, "/v1/receipts/withhold", json!({"through": 1})),
        (3, "/v1/receipts/withhold", json!({"through": 1, "ended": "2021-01-01T00:00:00Z"})),
        (5, "/v1/seal-rules", json!({"imported": true})),
    ] {
        for docket in ["other", "sealed", "early"] {
            writer.post(path, with(call.clone(), json!({"filter": {"docket": docket}}))).await.unwrap();
        }
        let filings =
            [in_docket(rank, 1, "sealed"), in_docket(rank + 1, 1, "early"), in_docket(0, 1, "open")];
        let ops = Vec::from_iter(filings.iter().map(|it| it.put("keyword")));
        writer.try_write("keyword", with(behind.clone(), json!({"ops": ops}))).await.unwrap();
        cluster.load_into(&["dense", "token"], &filings).await;
        assert_eq!(shown(&cluster).await, names([0]), "{path}");
    }
    let look = cluster.get("/v1/doubts").await.unwrap()["filings"][0]["look"].take();
    let release = writer.post("/v1/doubts/settle", json!({"finding": "public", "looks": [look]})).await;
    assert_eq!(release.unwrap_err().status, 403);
}
