//! An erasure removes the values by which filings were sealed, once their rule is lifted.

use std::time::Duration;

use serde_json::{from_value, json};
use tidemark_api::{ErasurePhase, Finding, Op, SealOrderRequest, SettleRequest};
use tidemark_core::{Index, Revision};
use tidemark_env::Disk;
use tidemark_map::NodeAction;
use tidemark_sim::{Cluster, Shape, block_on, within};
use tidemark_wire::{Address, map::Role};
use tokio::time::sleep;

use crate::support::{loaded, seconds, write};

const NAME: &str = "Protected-Minor-Qx7731";

fn files_with_name(cluster: &Cluster, node: &Address) -> Vec<String> {
    let mut files = cluster.bed.disk(node).snapshot();
    files.retain(|_, bytes| bytes.windows(NAME.len()).any(|window| window == NAME.as_bytes()));
    files.into_keys().collect()
}

#[test]
fn an_erasure_takes_a_filter_from_voters_former_voters_absent_voters_and_files_set_aside() {
    block_on(async {
        let shape = Shape { voters: 5, spare_logs: 1, partitions: 1, gateways: 1, ..Shape::default() };
        let (cluster, client) = loaded(shape).await;
        let logs = cluster.with_role(Role::Log);
        let [retired, damaged, away, ..] = &logs[..] else { unreachable!() };
        let fields = from_value(json!({"party": NAME})).unwrap();
        let put = Op::put_text("juvenile", Revision(1), "a petition", Some(fields));
        write(&client, Index::Keyword, put).await.unwrap();
        let order: SealOrderRequest = from_value(json!({"filter": {"party": NAME}, "through": 1})).unwrap();
        let destroy = client.call(|gateway| async move {
            let placed = gateway.seal(order.clone()).await?;
            gateway.seal(SealOrderRequest { cursor: placed.cursor, ..order }).await?;
            let looks = vec![gateway.doubts(Default::default()).await?.filings.remove(0).look];
            gateway.settle(SettleRequest { finding: Finding::Sealed, whole: false, looks }).await?;
            gateway.lift_seal_rule(&placed.rule.unwrap().id).await
        });
        destroy.await.unwrap();

        cluster.administer(retired, NodeAction::Drain).await.unwrap();
        sleep(seconds(20)).await;
        assert!(!cluster.map().await.unwrap().member(retired).unwrap().voter);
        cluster.kill(damaged);
        cluster.bed.disk(damaged).flip_bit("raft/keyword/000000000001.log", 300).unwrap();
        cluster.boot(damaged);
        sleep(seconds(10)).await;
        assert!(!cluster.bed.disk(damaged).list("raft/keyword.aside").unwrap().is_empty());
        cluster.cut_power(away);
        for log in &logs {
            assert!(files_with_name(&cluster, log).iter().any(|path| path.starts_with("raft/")), "{log}");
        }

        client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
        let has_finished = async || {
            let erasure = client.call(|gateway| async move { gateway.erasure().await }).await.unwrap();
            if erasure.phase == ErasurePhase::Finished { Ok(()) } else { Err(erasure) }
        };
        within(seconds(200), has_finished).await.unwrap();
        for node in cluster.all().iter().filter(|node| *node != away) {
            cluster.cut_power(node);
            assert_eq!(files_with_name(&cluster, node), [""; 0], "{node}");
        }

        cluster.all().iter().for_each(|node| cluster.boot(node));
        let until_ready = async {
            while !cluster.is_ready(away) {
                sleep(Duration::from_millis(5)).await;
            }
        };
        tokio::time::timeout(seconds(30), until_ready).await.unwrap();
        assert_eq!(files_with_name(&cluster, away), [""; 0]);
    });
}

#[tokio::test(start_paused = true)]
async fn a_voter_that_has_not_recovered_does_not_deny_a_finished_erasure() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let voter = &cluster.with_role(Role::Log)[0];
    let (disk, request) = (cluster.bed.disk(voter), tidemark_wire::erasure::GetRequiredErasure);
    let old = disk.snapshot();
    client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
    let ask = async || cluster.operator.call(voter, &request, tokio::time::Instant::now() + seconds(1)).await;
    within(seconds(200), async || ask().await.unwrap().ok_or("unfinished")).await.unwrap();
    cluster.cut_power(voter);
    disk.restore(&old);
    cluster.bed.network.set_bandwidth(voter, Some(1_000_000));
    cluster.boot(voter);
    for _ in 0..1000 {
        assert!(!matches!(ask().await, Ok(None)), "it says that no erasure has finished");
        sleep(Duration::from_millis(10)).await;
    }
    assert!(within(seconds(60), ask).await.unwrap().is_some());
}
