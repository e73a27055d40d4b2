//! A look-up at a lagging index leaves no false delete in the audit log, which may be imported after a loss.

use serde_json::json;
use tidemark_wire::map::Role;

use super::SMALL;
use crate::{
    harness::*,
    seals::{FOREVER, audit_log, in_docket},
};

#[tokio::test]
async fn no_delete_is_announced_for_a_put_that_a_confirmed_revision_has_replaced() {
    let delay = |node: &mut tidemark_local::Node| {
        node.arguments.extend((node.plan.role == Role::Shard).then(|| "--apply-delay=keyword=3s".into()))
    };
    let cluster = Cluster::start_with(SMALL, delay).await;
    cluster.post("/v1/seal-rules", json!({"filter": {"docket": "sealed"}, "sweep": "none"})).await.unwrap();
    for filing in [in_docket(0, 3, "open"), in_docket(0, 2, "sealed"), in_docket(1, 1, "sealed")] {
        cluster.write("keyword", [filing.put("keyword")]).await;
    }
    let is_announced = |rank| audit_log(&cluster).contains(&format!("{:?}@{FOREVER}", name(rank)));
    eventually("the true delete is logged", async || is_announced(1).then_some(())).await;
    assert!(!is_announced(0));
}
