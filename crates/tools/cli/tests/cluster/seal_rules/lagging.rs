//! While the keyword index lags, the audit log and the command still say truly what was withheld.

use serde_json::json;
use tidemark_seals::{End, EndedOrder, Fact};
use tidemark_wire::map::Role;

use super::SMALL;
use crate::{
    analyst::Desk,
    harness::*,
    seals::{audit_log, in_docket, load_as_current},
};

async fn lagging(seconds: u32) -> Cluster {
    let delay = |node: &mut tidemark_local::Node| {
        node.arguments
            .extend((node.plan.role == Role::Shard).then(|| format!("--apply-delay=keyword={seconds}s")))
    };
    Cluster::start_with(SMALL, delay).await
}

#[tokio::test]
async fn the_command_reports_the_filings_that_were_withheld_before_the_index_caught_up() {
    let cluster = lagging(7).await;
    cluster.write("keyword", [in_docket(0, 1, "sealed").put("keyword")]).await;
    let report = Desk::new().json(&cluster, "seal --where docket=sealed --through 2").await;
    assert_eq!(
        Vec::from_iter(report["documents"].as_array().unwrap().iter().map(|it| &it["id"])),
        [&json!(name(0))]
    );
}

#[tokio::test]
async fn a_call_to_withhold_does_not_wait_for_the_index() {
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
    let mut ends = ends.iter().map(|word| word.parse::<Fact>().unwrap());
    assert!(ends.any(|fact| matches!(fact, Fact::Ended(EndedOrder { end: End::Lifted(_), .. }))));
}

#[tokio::test]
async fn no_delete_is_announced_for_a_match() {
    let cluster = lagging(3).await;
    cluster.post("/v1/seal-rules", json!({"filter": {"docket": "sealed"}, "sweep": "none"})).await.unwrap();
    for filing in [in_docket(0, 3, "open"), in_docket(0, 2, "sealed"), in_docket(1, 1, "sealed")] {
        load_as_current(&cluster, &[filing]).await;
    }
    let is_named = |rank| audit_log(&cluster).contains(&format!("({:?})=", name(rank)));
    eventually("both are logged", async || (is_named(0) && is_named(1)).then_some(())).await;
    assert!(!audit_log(&cluster).contains("\"@"));
}
