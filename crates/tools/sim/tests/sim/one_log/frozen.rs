//! Two voters and a gateway are frozen, a recovery is forced without them, and then they wake.

use super::*;

/// Says whether the woken gateway gets a delete confirmed, which the forced log would never have.
async fn confirms_after_waking(meanwhile: impl AsyncFnOnce(&Cluster, &[Address])) -> bool {
    let (cluster, client) = loaded(Shape { gateways: 2, ..shape(3, 0) }).await;
    let logs = cluster.with_role(Role::Log);
    sleep(seconds(5)).await;
    let frozen = [&logs[1], &logs[2], &client.address].map(|node| cluster.bed.speed(node));
    frozen.iter().for_each(|speed| speed.pause());
    sleep(seconds(10)).await;
    force_recovery(&cluster, &logs[0]).await.unwrap();
    let on_forced_log = delete(&cluster.clients()[1], 1).await.unwrap();
    meanwhile(&cluster, &logs).await;
    frozen.iter().for_each(|speed| speed.resume());
    let confirmed = within(seconds(30), async || delete(&client, 0).await).await;
    // The gateway may rightly have gone over to the forced log, whose numbers are far higher.
    confirmed.is_ok_and(|session| session.0.keyword < on_forced_log.0.keyword)
}

#[tokio::test(start_paused = true)]
async fn woken_voters_confirm_nothing_while_only_the_shards_know_of_the_recovery() {
    assert!(!confirms_after_waking(async |cluster, logs| cluster.kill(&logs[0])).await);
}

#[tokio::test(start_paused = true)]
async fn woken_voters_confirm_nothing_while_only_the_forced_voter_knows() {
    let kill_shards = async |cluster: &Cluster, _: &[Address]| {
        cluster.with_role(Role::Shard).iter().for_each(|shard| cluster.kill(shard));
    };
    assert!(!confirms_after_waking(kill_shards).await);
}

/// They then give up their log at once, while the delete waits to be confirmed.
#[tokio::test(start_paused = true)]
async fn woken_voters_that_were_forgotten_confirm_nothing_as_they_join_the_forced_log() {
    let forget = async |cluster: &Cluster, logs: &[Address]| {
        sleep(seconds(10)).await;
        for voter in &logs[1..] {
            let deadline = Instant::now() + seconds(10);
            tidemark_map::administer(
                &cluster.operator,
                &logs[..1],
                voter.clone(),
                NodeAction::Forget,
                deadline,
            )
            .await
            .unwrap();
        }
        cluster.bed.network.cut(&cluster.with_role(Role::Gateway)[0], &logs[0]);
    };
    assert!(!confirms_after_waking(forget).await);
}

/// An open bug: see journal/bugs/replaced-log-resumes.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the replaced log confirmed a delete")]
async fn woken_voters_confirm_nothing_while_all_that_know_are_down() {
    let kill_all = async |cluster: &Cluster, logs: &[Address]| {
        cluster.with_role(Role::Shard).iter().chain(&logs[..1]).for_each(|node| cluster.kill(node));
    };
    assert!(!confirms_after_waking(kill_all).await, "the replaced log confirmed a delete");
}
