//! Losing any one of three zones loses nothing, and service goes on.

use std::sync::Arc;

use tidemark_api::Session;
use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_env::disk::DiskImage;
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_wire::{Address, log::GetRecords, map::Role};
use tokio::time::{Instant, sleep};

use crate::support::*;

/// The client's gateway is in `zone1`.
async fn in_three_zones(shape: Shape) -> (Arc<Cluster>, Client) {
    let replicas = shape.replicas.max(3);
    let (cluster, _) = loaded(Shape { zones: 3, partitions: 1, replicas, gateways: 2, ..shape }).await;
    let client = cluster.clients().remove(1);
    (cluster, client)
}

async fn until_serving(client: &Client) -> Session {
    let put = async || write(client, Index::Keyword, filings::put(Index::Keyword, 1000, 1)).await;
    let session = within(seconds(10), put).await.unwrap();
    within(seconds(10), async || client.search(filings::query(0)).await).await.unwrap();
    session
}

/// Returns the surviving log nodes too.
async fn without_a_zone(voters: usize) -> (Arc<Cluster>, Client, Vec<Address>) {
    let (cluster, client) = in_three_zones(Shape { voters, ..Shape::default() }).await;
    cluster.destroy_zone("zone0");
    until_serving(&client).await;
    let logs = cluster.with_role(Role::Log);
    (cluster, client, logs)
}

async fn trust_disks(cluster: &Cluster) -> Result<Vec<Address>, String> {
    let logs = cluster.with_role(Role::Log);
    let outcome = tidemark_map::trust_disks(&cluster.operator, &logs, Instant::now() + seconds(10)).await;
    outcome.map(Vec::from_iter).map_err(|error| error.to_string())
}

#[tokio::test(start_paused = true)]
async fn puts_that_a_zone_acknowledged_over_thin_links_outlive_it() {
    for (voters, spare_logs) in [(5, 0), (3, 3), (3, 6)] {
        let (cluster, survivor) = in_three_zones(Shape { voters, spare_logs, ..Shape::default() }).await;
        let doomed = cluster.in_zone("zone0");
        for log in cluster.with_role(Role::Log).iter().filter(|log| !doomed.contains(log)) {
            cluster.bed.network.set_bandwidth(log, Some(2_000_000));
        }
        // The batch takes a second to leave the zone, and its order a few milliseconds.
        let puts = Vec::from_iter((100..3000).map(|number| filings::put(Index::Keyword, number, 1)));
        cluster.clients()[0].write(Index::Keyword, puts.into()).await.unwrap();
        cluster.destroy_zone("zone0");
        cluster.bed.network.heal();
        let session = until_serving(&survivor).await;
        assert_eq!(count_held(&survivor, 2000..3000, session).await, 1000);
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_is_refused_while_only_one_zone_can_store_it_and_a_delete_is_not() {
    let (cluster, client) = in_three_zones(Shape { spare_logs: 3, ..Shape::default() }).await;
    let roomy = cluster.in_zone("zone1");
    for log in cluster.with_role(Role::Log).iter().filter(|log| !roomy.contains(log)) {
        cluster.bed.disk(log).fill();
    }
    sleep(seconds(2)).await;
    let refusal = write(&client, Index::Keyword, filings::put(Index::Keyword, 100, 1)).await.unwrap_err();
    assert!(refusal.to_string().contains("full"), "{refusal}");
    delete(&client, 0).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn puts_go_on_in_one_zone_if_that_has_most_of_the_voters() {
    let (cluster, client) = loaded(Shape { zones: 2, partitions: 1, ..Shape::default() }).await;
    cluster.destroy_zone("zone1");
    until_serving(&client).await;
}

#[tokio::test(start_paused = true)]
async fn the_log_is_not_trimmed_on_the_word_of_two_replicas_in_one_zone() {
    let (cluster, client) = in_three_zones(Shape { replicas: 4, ..Shape::default() }).await;
    let elsewhere = &cluster.with_role(Role::Shard)[1..3];
    elsewhere.iter().for_each(|shard| cluster.kill(shard));
    let commit = until_serving(&client).await.0.keyword;
    let is_kept = async || {
        let request = GetRecords { index: Index::Keyword, after: commit, era: u64::MAX };
        cluster
            .operator
            .call(&cluster.with_role(Role::Log)[0], &request, Instant::now() + seconds(1))
            .await
            .is_ok()
    };
    sleep(seconds(90)).await;
    assert!(is_kept().await);
    cluster.boot(&elsewhere[0]);
    sleep(seconds(60)).await;
    assert!(!is_kept().await);
}

#[tokio::test(start_paused = true)]
async fn with_a_zone_lost_the_other_voters_can_be_stopped_and_started_in_turn() {
    for voters in [3, 5] {
        let (cluster, client, logs) = without_a_zone(voters).await;
        for (log, number) in logs.iter().chain(&logs).zip(0..) {
            let old_disk = cluster.bed.disk(log).snapshot();
            delete(&client, number).await.unwrap();
            cluster.stop(log).await;
            if number == 2 {
                cluster.bed.disk(log).restore(&old_disk);
            }
            cluster.boot(log);
            let session = until_serving(&client).await;
            assert_eq!(count_held(&client, 0..number + 1, session).await, 0);
            within(seconds(20), async || cluster.is_ready(log).then_some(()).ok_or("not ready"))
                .await
                .unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_farewell_is_void_once_a_later_process_has_taken_part() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let logs = cluster.with_role(Role::Log);
    let [lost, restarted, keeper] = &logs[..] else { unreachable!() };
    // The voter that will be lost must be no keeper, or its silence alone would void the farewell.
    cluster.bed.network.isolate(lost);
    sleep(seconds(3)).await;
    cluster.stop(restarted).await;
    cluster.bed.network.heal();
    let old_disk = cluster.bed.disk(restarted).snapshot();
    cluster.boot(restarted);
    sleep(seconds(5)).await;
    cluster.bed.network.isolate(keeper);
    sleep(seconds(3)).await;
    delete(&client, 0).await.unwrap();
    cluster.kill(lost);
    cluster.kill(restarted);
    cluster.bed.disk(restarted).restore(&old_disk);
    cluster.boot(restarted);
    cluster.bed.network.heal();
    sleep(seconds(15)).await;
    assert!(!cluster.is_ready(restarted), "two voters that lack the seal have gone on");
    cluster.boot(lost);
    cluster.until_healthy(seconds(20)).await.unwrap();
    assert_eq!(count_held(&client, 0..1, Session::default()).await, 0);
}

#[tokio::test(start_paused = true)]
async fn with_a_zone_lost_voters_that_crash_go_on_once_their_disks_are_trusted() {
    for (voters, crashes) in [(3, 1), (3, 2), (5, 1), (5, 3)] {
        let (cluster, client, logs) = without_a_zone(voters).await;
        assert_eq!(trust_disks(&cluster).await, Ok(Vec::new()));
        let sealed = delete(&client, 0).await.unwrap();
        logs[..crashes].iter().for_each(|log| cluster.cut_power(log));
        logs.iter().for_each(|log| cluster.boot(log));
        sleep(seconds(10)).await;
        client.search(filings::query(0)).await.unwrap_err();
        assert_eq!(trust_disks(&cluster).await.unwrap(), logs[..crashes]);
        until_serving(&client).await;
        assert_eq!(count_held(&client, FILINGS, sealed).await, 99);
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_is_not_trusted() {
    let (cluster, _, logs) = without_a_zone(3).await;
    cluster.cut_power(&logs[0]);
    cluster.bed.disk(&logs[0]).restore(&DiskImage::default());
    cluster.boot(&logs[0]);
    sleep(seconds(3)).await;
    let refusal = trust_disks(&cluster).await.unwrap_err();
    assert!(refusal.contains("no majority"), "{refusal}");
}
