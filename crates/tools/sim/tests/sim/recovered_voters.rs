//! A forced recovery takes the newest log that runs, and the cluster then finds its new voters.

use std::sync::Arc;

use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_map::NodeAction;
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_wire::{Address, map::Role};
use tokio::time::sleep;

use crate::{
    beyond_the_copies::{force_recovery, open},
    support::*,
};

async fn with_spares(spare_logs: usize) -> (Arc<Cluster>, Client, Vec<Address>) {
    let (cluster, client) =
        loaded(Shape { spare_logs, partitions: 1, gateways: 1, ..Shape::default() }).await;
    let logs = cluster.with_role(Role::Log);
    (cluster, client, logs)
}

async fn until_voters(cluster: &Cluster, patience: u64, wanted: impl Fn(&[Address]) -> bool) {
    let are_wanted = async || {
        let map = cluster.map().await.map_err(|_| Vec::new())?;
        let voters = Vec::from_iter(map.members.iter().filter(|it| it.voter).map(|it| it.address.clone()));
        if wanted(&voters) { Ok(()) } else { Err(voters) }
    };
    within(seconds(patience), are_wanted).await.unwrap();
}

/// The first three of the six log nodes have become spares. Filing 0 was sealed after that.
async fn with_former_voters() -> (Arc<Cluster>, Client, Vec<Address>) {
    let (cluster, client, logs) = with_spares(3).await;
    for old in &logs[..3] {
        cluster.administer(old, NodeAction::Drain).await.unwrap();
        until_voters(&cluster, 60, |voters| voters.len() == 3 && !voters.contains(old)).await;
    }
    for old in &logs[..3] {
        cluster.administer(old, NodeAction::Undrain).await.unwrap();
    }
    sleep(seconds(3)).await;
    delete(&client, 0).await.unwrap();
    sleep(seconds(3)).await;
    (cluster, client, logs)
}

async fn assert_works_without_filing_0(client: &Client) {
    let put = async || write(client, Index::Keyword, filings::put(Index::Keyword, 100, 1)).await;
    let session = within(seconds(10), put).await.unwrap();
    within(seconds(20), async || client.search(filings::query(0)).await).await.unwrap();
    assert_eq!(count_held(client, 0..101, session).await, 100);
}

async fn try_recovery(cluster: &Cluster, named: &[Address]) -> Result<(), String> {
    cluster.force_recovery(named).await.map(drop).map_err(|it| it.to_string())
}

#[tokio::test(start_paused = true)]
async fn a_recovery_that_leaves_out_a_running_node_with_a_newer_log_is_refused() {
    let (cluster, client, logs) = with_former_voters().await;
    logs[4..].iter().for_each(|lost| cluster.retire(lost));
    sleep(seconds(3)).await;
    let refusal = try_recovery(&cluster, &logs[..3]).await.unwrap_err();
    assert!(refusal.contains(&format!("a newer log is on {}", logs[3])), "{refusal}");
    force_recovery(&cluster, &logs[3..4]).await;
    assert_works_without_filing_0(&client).await;
}

#[tokio::test(start_paused = true)]
async fn running_nodes_find_the_former_voters_that_a_recovery_has_named() {
    let (cluster, client, logs) = with_former_voters().await;
    logs[3..].iter().for_each(|lost| cluster.retire(lost));
    force_recovery(&cluster, &logs[..3]).await;
    cluster.until_healthy(seconds(30)).await.unwrap();
    assert_works_without_filing_0(&client).await;
}

#[tokio::test(start_paused = true)]
async fn a_recovery_ends_a_change_of_voters() {
    for survivor in [0, 1] {
        let (cluster, client, logs) = with_spares(1).await;
        delete(&client, 0).await.unwrap();
        // The newcomer dies before the map knows, so the change begins and can't end.
        cluster.retire(&logs[3]);
        cluster.administer(&logs[0], NodeAction::Drain).await.unwrap();
        until_voters(&cluster, 3, |voters| voters.len() == 4).await;
        sleep(seconds(1)).await;
        let survivor = &logs[survivor..=survivor];
        logs[..3].iter().filter(|log| !survivor.contains(log)).for_each(|lost| cluster.retire(lost));
        force_recovery(&cluster, survivor).await;
        until_voters(&cluster, 10, |voters| voters == survivor).await;
        assert_works_without_filing_0(&client).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_former_voter_is_not_forced_while_it_reaches_voters_that_the_operator_does_not() {
    let (cluster, client, logs) = with_former_voters().await;
    logs[3..].iter().for_each(|voter| cluster.bed.network.cut("operator:1", voter));
    // A shard would refuse first.
    let shards = cluster.with_role(Role::Shard);
    shards.iter().for_each(|shard| cluster.kill(shard));
    let refusal = try_recovery(&cluster, &logs[..3]).await.unwrap_err();
    assert!(refusal.contains(&format!("a newer log is on {}", logs[3])), "{refusal}");
    shards.iter().for_each(|shard| cluster.boot(shard));
    assert_works_without_filing_0(&client).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_away_follows_the_former_voters_only_once_it_is_adopted() {
    let (cluster, client, logs) = with_former_voters().await;
    let away = cluster.with_role(Role::Shard).remove(0);
    cluster.kill(&away);
    logs[3..].iter().for_each(|lost| cluster.retire(lost));
    cluster.force_recovery_alone(&logs[..3]).await.unwrap();
    cluster.boot(&away);
    sleep(seconds(40)).await;
    assert!(!cluster.is_ready(&away));
    let adopted = cluster.adopt(&logs[..3]).await;
    assert_eq!(adopted.unwrap(), [away].into());
    open(&client).await;
    cluster.until_healthy(seconds(30)).await.unwrap();
    assert_works_without_filing_0(&client).await;
}
