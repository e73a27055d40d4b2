//! A recovery is forced on one of the voters while the other two work out of its sight. Any shard that it reaches refuses
//! that, so the operator has to say that they are all switched off.

use tidemark_wire::map::GetCallers;

use super::*;

/// Returns the log nodes, of which the first was forced.
async fn with_a_forced_voter() -> (Arc<Cluster>, Client, Vec<Address>) {
    with_a_forced_voter_ahead_by(0).await
}

async fn with_a_forced_voter_ahead_by(skew_ms: i64) -> (Arc<Cluster>, Client, Vec<Address>) {
    let (cluster, client, logs) = with_a_voter_cut_off().await;
    cluster.bed.clock(&logs[0]).set_skew_ms(skew_ms);
    force_by_mistake(&cluster, &logs[0], &cluster.with_role(Role::Shard)).await;
    (cluster, client, logs)
}

/// The operator sees only the first log node, too.
async fn with_a_voter_cut_off() -> (Arc<Cluster>, Client, Vec<Address>) {
    let (cluster, client) = loaded(shape(3, 0)).await;
    let logs = cluster.with_role(Role::Log);
    for (node, voter) in [&"operator:1".into(), &logs[0]].into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        cluster.bed.network.cut(node, &logs[voter]);
        cluster.bed.network.cut(&logs[voter], node);
    }
    sleep(seconds(10)).await;
    (cluster, client, logs)
}

async fn following(cluster: &Cluster, leader: &Address) -> Vec<Address> {
    let callers = cluster.operator.call(leader, &GetCallers, Instant::now() + seconds(5)).await;
    Vec::from_iter(callers.unwrap().following)
}

/// Empties the forced node. Nothing may be lost then, and the cluster must not have been closed.
async fn assert_mistake_is_undone(
    cluster: &Arc<Cluster>,
    client: &Client,
    forced: &Address,
    session: Session,
) {
    return_with(cluster, forced, &DiskImage::default());
    cluster.bed.network.heal();
    cluster.until_healthy(seconds(60)).await.unwrap();
    assert_eq!(count_held(client, 0..2, session).await, 1);
    client.search(SearchRequest { session: Some(session), ..filings::query(0) }).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn one_shard_that_reaches_its_voters_refuses_the_recovery_and_nothing_is_changed() {
    let (cluster, client, logs) = with_a_voter_cut_off().await;
    let shards = cluster.with_role(Role::Shard);
    logs[1..].iter().for_each(|voter| cluster.bed.network.cut(&shards[0], voter));
    // A name on the command line does not outweigh the shard's own answer.
    for without in [&[], &shards[..]] {
        let refusal = force_without(&cluster, &logs[0], without).await.unwrap_err();
        assert!(matches!(refusal, AdminError::VotersWork(_)), "{refusal}");
    }
    cluster.bed.network.heal();
    cluster.until_healthy(seconds(20)).await.unwrap();
    let session = delete(&client, 0).await.unwrap();
    assert_eq!(count_held(&client, 0..2, session).await, 1);
}

#[tokio::test(start_paused = true)]
async fn working_voters_that_meet_the_forced_one_go_on_and_lose_nothing() {
    let (cluster, client, logs) = with_a_forced_voter().await;
    cluster.bed.network.heal();
    sleep(seconds(40)).await;
    let session = delete(&client, 0).await.unwrap();
    assert_eq!(following(&cluster, &logs[0]).await, logs[..1], "the forced log has gained a node");
    assert_mistake_is_undone(&cluster, &client, &logs[0], session).await;
}

#[tokio::test(start_paused = true)]
async fn no_node_goes_over_while_the_true_voters_are_away() {
    for restarts_shards in [false, true] {
        let (cluster, client, logs) = with_a_forced_voter().await;
        let session = delete(&client, 0).await.unwrap();
        logs[1..].iter().for_each(|voter| cluster.kill(voter));
        for shard in cluster.with_role(Role::Shard).iter().filter(|_| restarts_shards) {
            cluster.kill(shard);
            cluster.boot(shard);
        }
        sleep(seconds(30)).await;
        assert!(delete(&client, 1).await.is_err(), "the forced log took a seal");
        logs[1..].iter().for_each(|voter| cluster.boot(voter));
        assert_mistake_is_undone(&cluster, &client, &logs[0], session).await;
    }
}

#[tokio::test(start_paused = true)]
async fn true_voters_that_restart_keep_their_logs() {
    let (cluster, client, logs) = with_a_forced_voter().await;
    let session = delete(&client, 0).await.unwrap();
    cluster.bed.network.heal();
    for voter in &logs[1..] {
        cluster.kill(voter);
        cluster.boot(voter);
        sleep(seconds(30)).await;
    }
    assert!(delete(&client, 1).await.is_err(), "the forced log took a seal");
    assert_mistake_is_undone(&cluster, &client, &logs[0], session).await;
}

#[tokio::test(start_paused = true)]
async fn voters_that_outlived_the_recovery_join_it_once_they_are_adopted() {
    let (cluster, client, logs) = with_a_forced_voter().await;
    logs[1..].iter().for_each(|voter| cluster.kill(voter));
    cluster.bed.network.heal();
    logs[1..].iter().for_each(|voter| cluster.boot(voter));
    sleep(seconds(20)).await;
    let adopted = cluster.adopt(&logs[..1]).await;
    assert!(logs[1..].iter().all(|voter| adopted.as_ref().unwrap().contains(voter)));
    until_voters(&cluster, |voters| voters.len() == 3).await;
    sleep(seconds(10)).await;
    cluster.kill(&logs[0]);
    within(seconds(20), async || delete(&client, 0).await).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn true_voters_keep_their_logs_though_the_forced_ones_clock_is_ahead() {
    let (cluster, _, logs) = with_a_forced_voter_ahead_by(3_600_000).await;
    logs[1..].iter().for_each(|voter| cluster.kill(voter));
    cluster.bed.network.heal();
    logs[1..].iter().for_each(|voter| cluster.boot(voter));
    sleep(seconds(60)).await;
    let map = tidemark_map::current_map(&cluster.operator, &logs[..1], Instant::now() + seconds(5)).await;
    assert!(!map.unwrap().member(&logs[1]).unwrap().voter, "the true voters went over");
}

#[tokio::test(start_paused = true)]
async fn a_forced_voter_that_restarts_among_the_true_ones_does_not_pass_for_healthy() {
    let (cluster, client, logs) = with_a_forced_voter().await;
    cluster.kill(&logs[0]);
    cluster.bed.network.heal();
    let session = delete(&client, 0).await.unwrap();
    cluster.boot(&logs[0]);
    sleep(seconds(20)).await;
    let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
    let forced = status.nodes.iter().find(|node| *node.address == *logs[0]).unwrap();
    assert_ne!(forced.state, tidemark_api::NodeState::Ready);
    assert_mistake_is_undone(&cluster, &client, &logs[0], session).await;
}

#[tokio::test(start_paused = true)]
async fn no_shard_goes_over_though_the_forced_voters_clock_is_ahead() {
    let (cluster, client, logs) = with_a_forced_voter_ahead_by(3_600_000).await;
    let session = delete(&client, 0).await.unwrap();
    logs[1..].iter().for_each(|voter| cluster.kill(voter));
    sleep(seconds(60)).await;
    logs[1..].iter().for_each(|voter| cluster.boot(voter));
    assert_mistake_is_undone(&cluster, &client, &logs[0], session).await;
}

#[tokio::test(start_paused = true)]
async fn an_emptied_shard_does_not_join_the_forced_log() {
    let (cluster, client, logs) = with_a_forced_voter().await;
    let session = delete(&client, 0).await.unwrap();
    cluster.bed.network.heal();
    sleep(seconds(3)).await;
    let shard = &cluster.with_role(Role::Shard)[0];
    return_with(&cluster, shard, &DiskImage::default());
    sleep(seconds(60)).await;
    assert!(!following(&cluster, &logs[0]).await.contains(shard), "the shard went over");
    assert_mistake_is_undone(&cluster, &client, &logs[0], session).await;
}

/// An open bug: see journal/bugs/emptied-nodes-beside-a-mistaken-log.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the true log stays down")]
async fn the_true_log_resumes_though_a_voter_was_emptied_while_it_stood_still() {
    let (cluster, client, logs) = with_a_forced_voter().await;
    let session = delete(&client, 0).await.unwrap();
    cluster.bed.network.heal();
    sleep(seconds(3)).await;
    return_with(&cluster, &logs[1], &DiskImage::default());
    sleep(seconds(30)).await;
    return_with(&cluster, &logs[0], &DiskImage::default());
    assert!(cluster.until_healthy(seconds(60)).await.is_ok(), "the true log stays down");
    assert_eq!(count_held(&client, 0..2, session).await, 1);
}

#[tokio::test(start_paused = true)]
async fn no_shard_goes_over_though_the_forced_voter_has_a_gateway_and_a_clock_that_is_ahead() {
    let (cluster, client) = loaded(Shape { gateways: 2, ..shape(3, 0) }).await;
    let (logs, other) = (cluster.with_role(Role::Log), cluster.clients().remove(1));
    cluster.bed.clock(&logs[0]).set_skew_ms(3_600_000);
    for node in [&"operator:1".into(), &logs[0], &other.address] {
        for voter in &logs[1..] {
            cluster.bed.network.cut(node, voter);
            cluster.bed.network.cut(voter, node);
        }
    }
    sleep(seconds(10)).await;
    force_by_mistake(&cluster, &logs[0], &cluster.with_role(Role::Shard)).await;
    delete(&client, 0).await.unwrap();
    logs[1..].iter().for_each(|voter| cluster.kill(voter));
    sleep(seconds(60)).await;
    assert_eq!(following(&cluster, &logs[0]).await, [other.address, logs[0].clone()], "a node went over");
}
