//! Closing a cluster or importing seals, while other gateways place holds and save puts.

use std::{sync::Arc, time::Duration};

use serde_json::{from_value, json};
use tidemark_api::{ErrorCode, HoldRequest, ReadRequest, SealImport};
use tidemark_check::Gateway;
use tidemark_core::{Commit, Condition, Filter, Index, Revision, Scalar, Timestamp};
use tidemark_gateway::keys::Key;
use tidemark_log::LogClient;
use tidemark_seals::{Extent, Fact, SealOrder, StandingOrder};
use tidemark_sim::{Cluster, Shape, filings};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::support::*;

fn shape() -> Shape {
    Shape { partitions: 1, replicas: 1, gateways: 2, ..Shape::default() }
}

/// Another cluster's rule through revision 2, or the old seal that an earlier release left of it.
fn a_rule(is_old: bool) -> SealImport {
    let filter = Filter(vec![("docket".into(), Condition::AnyOf(vec![Scalar::Text("sealed".into())]))]);
    let order = SealOrder::new(filter.into(), Extent::Through(Revision(2)), Timestamp(0), 7);
    let rule = StandingOrder { swept_at: Some(Commit(3)), ..StandingOrder::foreign(order) };
    let fact = if is_old { Fact::Ended(rule.ended()) } else { Fact::Standing(rule) };
    SealImport { seals: Vec::new(), past_seals: vec![fact.to_string()] }
}

/// A hold outlasts a closure, so none may be placed on a commit from one, even for a moment: its gateway could die then.
#[tokio::test(start_paused = true)]
async fn a_hold_that_waits_while_the_cluster_closes_is_never_placed() {
    let cluster = Cluster::start(2, shape()).await.unwrap();
    let map = watch::channel(Arc::new(cluster.map().await.unwrap()));
    let log = LogClient::new(cluster.bed.env("restore:1"), cluster.operator.clone(), map.1);
    let [analyst, admin] = &cluster.clients()[..] else { unreachable!() };
    let shard = &replicas(&cluster, 0).await[0];
    cluster.bed.network.cut(&analyst.address, shard);
    sleep(seconds(3)).await;

    let place = analyst.place_hold(HoldRequest { ttl_seconds: 600, ..HoldRequest::default() });
    let close_and_watch = async {
        sleep(Duration::from_millis(100)).await;
        log.close(Instant::now() + seconds(5)).await.unwrap();
        let closed = admin.search(filings::query(0)).await.unwrap_err();
        assert_eq!(closed.code(), Some(ErrorCode::Unavailable));
        sleep(Duration::from_millis(500)).await;
        cluster.bed.network.mend(&analyst.address, shard);
        loop {
            let list = admin.call(|gateway| async move { gateway.holds(&Key::local()).await }).await;
            assert_eq!(Vec::from_iter(list.unwrap().holds.iter().map(|hold| hold.at)), []);
            sleep(Duration::from_millis(1)).await;
        }
    };
    let placed = tokio::select! {
        placed = place => placed,
        never = close_and_watch => never,
    };
    let refusal = placed.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::Unavailable));
    assert!(refusal.to_string().contains("closed while the hold was being placed"), "{refusal}");
}

/// A late writer's first batch falls before, among and after the steps of another gateway's first import.
#[tokio::test(start_paused = true)]
async fn a_replayed_put_is_withheld_however_it_falls_among_an_imports_steps() {
    let mut shown = Vec::new();
    for (step, is_old) in (0..32).flat_map(|step| [(step, true), (step, false)]) {
        let (cluster, writer) = loaded(Shape { voters: 1, ..shape() }).await;
        let admin = cluster.clients().remove(1);
        let put = json!({"op": "put", "id": filings::id(0), "revision": 2, "text": "x", "fields": {"docket": "sealed"}});
        let late = |ops| json!({"ops": ops, "writer": "late", "complete_through": "2001-01-01T00:00:00Z"});
        let batches = match step % 2 {
            0 => vec![late(json!([put]))],
            _ => vec![late(json!([])), json!({"ops": [put]})],
        };
        let replay = async {
            sleep(Duration::from_millis(3 * step)).await;
            for batch in batches {
                writer.write(Index::Keyword, from_value(batch).unwrap()).await.unwrap();
            }
        };
        let import = async {
            sleep(Duration::from_millis(30)).await;
            let seals = a_rule(is_old);
            admin.call(|gateway| async move { gateway.import_seals(seals).await }).await.unwrap();
            while admin.call(|gateway| async move { gateway.finish_sweeps().await }).await.unwrap().unswept
                > 0
            {}
        };
        tokio::join!(replay, import);
        admin.search(filings::query(0)).await.unwrap();
        let session = Some(admin.write(Index::Keyword, Vec::new().into()).await.unwrap().session);
        let read = ReadRequest { ids: vec![filings::id(0)], session, ..ReadRequest::default() };
        let held = admin.read(Index::Keyword, read).await.unwrap().documents.remove(0);
        assert_eq!(held.revision.map(|it| it.0), Some(2));
        shown.extend(held.text.map(|_| step));
        cluster.all().iter().for_each(|node| cluster.kill(node));
    }
    assert_eq!(shown, [0; 0]);
}
