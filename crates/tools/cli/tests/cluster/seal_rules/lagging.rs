//! While the keyword index lags, the audit log and the command still say truly what was sealed.

use serde_json::json;
use tidemark_seals::{End, EndedOrder, ExportedFact, Fact};
use tidemark_wire::map::Role;

use super::SMALL;
use crate::{
    analyst::Desk,
    harness::*,
    seals::{FOREVER, audit_log, in_docket, load_as_current},
};

async fn lagging(seconds: u32) -> Cluster {
    let delay = |node: &mut tidemark_local::Node| {
        node.arguments
            .extend((node.plan.role == Role::Shard).then(|| format!("--apply-delay=keyword={seconds}s")))
    };
    Cluster::start_with(SMALL, delay).await
}

#[tokio::test]
async fn the_command_reports_the_filings_that_were_sealed_before_the_index_caught_up() {
    let cluster = lagging(7).await;
    cluster.write("keyword", [in_docket(0, 1, "sealed").put("keyword")]).await;
    let said = Desk::new().run(&cluster, "seal --where docket=sealed --through 2").await.unwrap();
    assert!(said.contains("Sealed 1 filing"), "{said}");
}

#[tokio::test]
async fn a_call_to_withhold_binds_the_backups_that_the_index_can_vouch_for() {
    let mut cluster = lagging(7).await;
    cluster
        .post("/v1/receipts/withhold", json!({"filter": {"docket": "sealed"}, "through": 1}))
        .await
        .unwrap();
    // An export waits for the index, which must therefore stop lagging.
    let shard = cluster.node("shard-1");
    shard.stop().await;
    shard.arguments.retain(|it| !it.starts_with("--apply-delay"));
    cluster.start_stopped().await;
    let mut page = cluster.client.export_seals(None).await.unwrap();
    let mut ends = Vec::new();
    while let Some(cursor) = page.cursor {
        page =
            eventually("the next page", async || cluster.client.export_seals(Some(&cursor)).await.ok()).await;
        ends.append(&mut page.past_seals);
    }
    let mut ends = ends.iter().map(|word| word.parse::<ExportedFact>().unwrap().fact);
    assert!(ends.any(|fact| matches!(fact, Fact::Ended(EndedOrder { end: End::Swept(_), .. }))));
}

#[tokio::test]
async fn no_delete_is_announced_for_a_put_that_a_confirmed_revision_has_replaced() {
    let cluster = lagging(3).await;
    cluster.post("/v1/seal-rules", json!({"filter": {"docket": "sealed"}, "sweep": "none"})).await.unwrap();
    for filing in [in_docket(0, 3, "open"), in_docket(0, 2, "sealed"), in_docket(1, 1, "sealed")] {
        load_as_current(&cluster, &[filing]).await;
    }
    let is_announced = |rank| audit_log(&cluster).contains(&format!("{:?}@{FOREVER}", name(rank)));
    eventually("the true delete is logged", async || is_announced(1).then_some(())).await;
    assert!(!is_announced(0));
}
