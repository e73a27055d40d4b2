//! Two voters and a gateway are frozen, a recovery is forced without them, and then they wake.

use tidemark_api::OpenRequest;
use tidemark_backup::{Archive, Backup, Follower};

use super::*;

struct Story {
    cluster: Arc<Cluster>,
    /// Of the gateway that was frozen.
    client: Client,
    /// The first was forced.
    logs: Vec<Address>,
    shards: Vec<Address>,
    /// Of the forced log's delete of filing 1.
    forced: Session,
    /// Of the forced voter, from before the recovery.
    old_disk: DiskImage,
}

impl Story {
    /// Ends with the recovery. Any spare is frozen too.
    async fn begin(spare_logs: usize) -> Self {
        let (cluster, client) = loaded(Shape { gateways: 2, ..shape(3, spare_logs) }).await;
        let (logs, shards) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
        sleep(seconds(5)).await;
        logs[1..].iter().chain([&client.address]).for_each(|node| cluster.bed.speed(node).pause());
        sleep(seconds(10)).await;
        let old_disk = cluster.bed.disk(&logs[0]).snapshot();
        force_recovery(&cluster, &logs[0]).await.unwrap();
        let forced = delete(&cluster.clients()[1], 1).await.unwrap();
        Self { cluster, client, logs, shards, forced, old_disk }
    }

    fn wake(&self) {
        self.logs[1..]
            .iter()
            .chain([&self.client.address])
            .for_each(|node| self.cluster.bed.speed(node).resume());
    }

    fn kill_all_that_know(&self) {
        self.shards.iter().chain(&self.logs[..1]).for_each(|node| self.cluster.kill(node));
    }

    /// The forced log would never have such a delete.
    async fn assert_confirms_nothing(&self) {
        let confirmed = within(seconds(90), async || delete(&self.client, 0).await).await;
        // The gateway may rightly have gone over to the forced log, whose numbers are far higher.
        let is_lost = confirmed.is_ok_and(|session| session.0.keyword < self.forced.0.keyword);
        assert!(!is_lost, "the replaced log confirmed a delete");
    }
}

#[tokio::test(start_paused = true)]
async fn woken_voters_confirm_nothing_while_only_the_shards_know_of_the_recovery() {
    let story = Story::begin(0).await;
    story.cluster.kill(&story.logs[0]);
    story.wake();
    story.assert_confirms_nothing().await;
}

#[tokio::test(start_paused = true)]
async fn woken_voters_confirm_nothing_while_only_the_forced_voter_knows() {
    let story = Story::begin(0).await;
    story.shards.iter().for_each(|shard| story.cluster.kill(shard));
    story.wake();
    story.assert_confirms_nothing().await;
}

#[tokio::test(start_paused = true)]
async fn woken_voters_confirm_nothing_while_all_that_know_are_down() {
    let story = Story::begin(0).await;
    story.kill_all_that_know();
    story.wake();
    story.assert_confirms_nothing().await;
}

#[tokio::test(start_paused = true)]
async fn woken_voters_confirm_nothing_once_they_and_the_shards_have_restarted() {
    let story = Story::begin(0).await;
    story.kill_all_that_know();
    story.wake();
    for node in story.logs[1..].iter().chain(&story.shards) {
        sleep(seconds(3)).await;
        story.cluster.stop(node).await;
        story.cluster.boot(node);
    }
    story.assert_confirms_nothing().await;
}

#[tokio::test(start_paused = true)]
async fn woken_voters_can_give_no_spare_the_forced_voters_place() {
    let story = Story::begin(1).await;
    story.kill_all_that_know();
    story.wake();
    story.assert_confirms_nothing().await;
}

#[tokio::test(start_paused = true)]
async fn no_new_or_emptied_node_answers_for_woken_voters() {
    let story = Story::begin(0).await;
    story.kill_all_that_know();
    story.wake();
    story.cluster.add(Role::Shard, true);
    for node in [&story.shards[0], &story.logs[0]] {
        return_with(&story.cluster, node, &DiskImage::default());
    }
    story.assert_confirms_nothing().await;
}

#[tokio::test(start_paused = true)]
async fn the_forced_voters_old_disk_answers_for_no_woken_voters() {
    let story = Story::begin(0).await;
    story.kill_all_that_know();
    return_with(&story.cluster, &story.logs[0], &story.old_disk);
    story.wake();
    story.cluster.add(Role::Shard, true);
    story.assert_confirms_nothing().await;
}

#[tokio::test(start_paused = true)]
async fn a_recovery_on_a_former_voter_is_refused_until_the_later_ones_are_named() {
    let (cluster, _) = loaded(shape(3, 1)).await;
    let logs = cluster.with_role(Role::Log);
    cluster.kill(&logs[0]);
    let is_replaced = async || {
        let map = cluster.map().await.map_err(drop)?;
        let votes = |log| map.member(log).is_some_and(|it| it.voter);
        (!votes(&logs[0]) && votes(&logs[3])).then_some(()).ok_or(())
    };
    within(seconds(900), is_replaced).await.unwrap();
    sleep(seconds(5)).await;
    logs[1..].iter().for_each(|log| cluster.bed.speed(log).pause());
    cluster.boot(&logs[0]);
    sleep(seconds(10)).await;

    // Any one shard knows of them.
    let shards = cluster.with_role(Role::Shard);
    for shard in &shards {
        let others = Vec::from_iter(shards.iter().filter(|it| *it != shard).cloned());
        others.iter().for_each(|other| cluster.kill(other));
        let refusal = force_without(&cluster, &logs[0], &others).await.unwrap_err().to_string();
        assert!(refusal.ends_with(&format!("--without {}", logs[1..].join(","))), "{refusal}");
        others.iter().for_each(|other| cluster.boot(other));
        sleep(seconds(5)).await;
    }
    assert!(!leads(&cluster, &logs[0]).await);
    force_without(&cluster, &logs[0], &logs[1..]).await.unwrap();
}

/// They then give up their log, while the delete waits to be confirmed.
#[tokio::test(start_paused = true)]
async fn woken_voters_confirm_nothing_as_they_join_the_forced_log() {
    let story = Story::begin(0).await;
    story.cluster.bed.network.cut(&story.client.address, &story.logs[0]);
    story.cluster.keep_adopting(&story.logs[..1]);
    story.wake();
    story.assert_confirms_nothing().await;
    until_voters(&story.cluster, |voters| voters.len() == 3).await;
}

#[tokio::test(start_paused = true)]
async fn a_woken_gateway_shows_no_filing_that_the_forced_log_has_sealed_and_serves_once_it_is_adopted() {
    let story = Story::begin(0).await;
    let Story { cluster, client, logs, .. } = &story;
    crate::beyond_the_copies::open(&cluster.clients()[1]).await;
    story.wake();
    for _ in 0..20 {
        let request = ReadRequest { ids: vec![filings::id(1)], ..ReadRequest::default() };
        let (read, found) =
            tokio::join!(client.read(Index::Keyword, request), client.search(filings::query(0)));
        assert!(read.is_err() && found.is_err(), "the replaced log's gateway answered: {read:?}");
        sleep(seconds(1)).await;
    }

    // The replaced log's nodes are named too, and must adopt nobody.
    let adopted = cluster.adopt(logs).await.unwrap();
    assert_eq!(adopted, logs[1..].iter().chain([&client.address]).cloned().collect());
    until_voters(cluster, |voters| voters.len() == 3).await;
    cluster.until_healthy(seconds(30)).await.unwrap();
    let session = delete(client, 0).await.unwrap();
    assert_eq!(count_held(client, 0..3, session).await, 1);
}

/// A restore tells its operator to seal again from the time that the backup's seals reach.
#[tokio::test(start_paused = true)]
async fn no_backup_takes_its_seals_to_be_current_on_the_word_of_woken_voters() {
    let (cluster, client) = loaded(Shape { gateways: 2, ..shape(3, 0) }).await;
    let (logs, env) = (cluster.with_role(Role::Log), cluster.bed.env("backup:1"));
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let archive =
        |place: usize| Archive::open(folders[place].path().to_str().unwrap(), seconds(600)).unwrap();
    let (rpc, progress) = (tidemark_rpc::Rpc::new(env.clone()), &indicatif::ProgressBar::hidden());
    let source =
        tidemark_backup::Cluster::connect(env.clone(), rpc, logs.clone(), seconds(60)).await.unwrap();
    let backup = tidemark_backup::create(&source, archive(0), progress).await.unwrap();
    let mut follower = Follower::start(&source, backup).await.unwrap();

    let frozen = || logs[1..].iter().chain([&client.address]).map(|node| cluster.bed.speed(node));
    logs.iter().take(1).chain(&cluster.with_role(Role::Shard)).for_each(|it| {
        logs[1..].iter().for_each(|voter| cluster.bed.network.cut(voter, it));
    });
    cluster.bed.network.cut("backup:1", &logs[0]);
    frozen().for_each(|it| it.pause());
    sleep(seconds(10)).await;
    force_recovery(&cluster, &logs[0]).await.unwrap();
    let before_the_seal = env.now();
    delete(&cluster.clients()[1], 1).await.unwrap();
    sleep(seconds(5)).await;
    frozen().for_each(|it| it.resume());
    sleep(seconds(5)).await;
    delete(&client, 2).await.unwrap_err();

    let (followed, created) =
        tokio::join!(follower.run(), tidemark_backup::create(&source, archive(1), progress));
    assert!(followed.is_err() && created.is_err());
    let backup = Backup::open(archive(0)).await.unwrap();
    assert!(
        backup.seals.reach() < before_the_seal,
        "it lacks the seal, and reaches {}",
        backup.seals.reach()
    );
    assert!(Follower::start(&source, backup).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_recovery_can_be_forced_on_woken_voters_once_the_forced_log_is_lost() {
    let story = Story::begin(0).await;
    let Story { cluster, client, logs, .. } = &story;
    sleep(seconds(15)).await;
    cluster.retire(&logs[0]);
    story.wake();
    sleep(seconds(10)).await;
    cluster.force_recovery(&logs[1..]).await.unwrap();
    // The shards lack what those committed on waking, so the runbook says to recover again.
    sleep(seconds(15)).await;
    crate::beyond_the_copies::force_recovery(cluster, &logs[1..]).await;
    cluster.until_healthy(seconds(60)).await.unwrap();
    let session = delete(client, 0).await.unwrap();
    assert_eq!(count_held(client, 0..3, session).await, 1);
}

/// The third voter is down while a shard joins, so only the other shards know of that one.
#[tokio::test(start_paused = true)]
async fn a_recovery_needs_every_shard_even_one_that_the_survivor_never_heard_of() {
    let (cluster, client) = loaded(shape(3, 0)).await;
    let (logs, shards) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
    cluster.kill(&logs[0]);
    sleep(seconds(5)).await;
    let late = cluster.add(Role::Shard, true);
    within(seconds(10), async || {
        cluster.map().await.ok().filter(|map| map.member(&late).is_some()).ok_or(())
    })
    .await
    .unwrap();
    logs[1..].iter().chain([&late]).for_each(|node| cluster.kill(node));
    shards.iter().for_each(|shard| cluster.cut_power(shard));
    shards.iter().chain(&logs[..1]).for_each(|node| cluster.boot(node));

    let refusal = force_without(&cluster, &logs[0], &[]).await.unwrap_err().to_string();
    assert!(refusal.ends_with(&format!("--without {late}")), "{refusal}");
    assert!(!leads(&cluster, &logs[0]).await);
    force_without(&cluster, &logs[0], std::slice::from_ref(&late)).await.unwrap();

    // It may have the last record of a seal, so the cluster stays closed for it.
    let open = async || {
        let status = client.call(|gateway| async move { gateway.status().await }).await.map_err(drop)?;
        let since = status.closed.and_then(|closed| closed.since).ok_or(())?;
        let opened = client.call(|gateway| async move { gateway.open(OpenRequest { since }).await }).await;
        opened.expect_err("it opened without the shard").to_string().contains(&*late).then_some(()).ok_or(())
    };
    within(seconds(60), open).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn writes_need_every_voter_or_any_one_shard() {
    let (cluster, client) = loaded(shape(3, 0)).await;
    let (logs, shards) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
    shards.iter().for_each(|shard| cluster.kill(shard));
    delete(&client, 0).await.unwrap();
    cluster.kill(&logs[0]);
    sleep(seconds(5)).await;
    assert_eq!(delete(&client, 1).await.unwrap_err().code(), Some(ErrorCode::Unavailable));
    let refusal = delete(&client, 1).await.unwrap_err().to_string();
    assert!(refusal.contains("every voter or any one shard"), "{refusal}");
    for shard in &shards {
        cluster.boot(shard);
        delete(&client, 2).await.unwrap();
        cluster.cut_power(shard);
    }
}

#[tokio::test(start_paused = true)]
async fn restarted_voters_confirm_writes_once_a_shard_has_vouched_for_them() {
    let (cluster, client) = loaded(shape(3, 0)).await;
    let (logs, shards) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
    shards.iter().chain(&logs).for_each(|node| cluster.kill(node));
    logs.iter().for_each(|log| cluster.boot(log));
    sleep(seconds(10)).await;
    assert_eq!(delete(&client, 0).await.unwrap_err().code(), Some(ErrorCode::Unavailable));
    cluster.boot(&shards[0]);
    sleep(seconds(5)).await;
    cluster.kill(&shards[0]);
    delete(&client, 0).await.unwrap();
}

/// The mean time of a delete, and how often the shards were asked for the fence, in 100 deletes.
async fn cost_of_writes(cluster: &Cluster, client: &Client) -> (Duration, u64) {
    let asked = || {
        let traffic = cluster.with_role(Role::Shard).into_iter().map(|shard| cluster.traffic(&shard));
        let methods = traffic.flat_map(|traffic| traffic.methods.into_values());
        methods.filter(|method| method.name.ends_with("WhichEra")).map(|it| it.calls_served).sum::<u64>()
    };
    let (before, mut time) = (asked(), Duration::ZERO);
    for number in 0..100 {
        sleep(Duration::from_millis(50)).await;
        let began = Instant::now();
        delete(client, number).await.unwrap();
        time += began.elapsed();
    }
    (time / 100, asked() - before)
}

#[tokio::test(start_paused = true)]
async fn a_dead_voter_costs_a_write_one_call_and_no_round_trip() {
    let (cluster, client) = loaded(shape(3, 0)).await;
    let (usual_time, usual_calls) = cost_of_writes(&cluster, &client).await;
    cluster.kill(&cluster.with_role(Role::Log)[2]);
    sleep(seconds(5)).await;
    let (time, calls) = cost_of_writes(&cluster, &client).await;
    println!("all up: {usual_time:?}, {usual_calls} calls; a voter dead: {time:?}, {calls} calls");
    assert!(usual_calls < calls && (100..110).contains(&calls));
    assert!(time < usual_time + 2 * cluster.shape.network_delay);
}

/// With one replica, only the forced voter is left to know of the recovery.
#[tokio::test(start_paused = true)]
async fn woken_voters_confirm_and_show_nothing_beside_a_shards_old_disk() {
    for (replicas, forced_voter_runs) in [(3, true), (3, false), (1, true)] {
        let (cluster, client) = loaded(Shape { gateways: 2, replicas, ..shape(3, 0) }).await;
        let (logs, shards) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
        sleep(seconds(10)).await;
        let old_disk = cluster.bed.disk(&shards[0]).snapshot();
        logs[1..].iter().chain([&client.address]).for_each(|node| cluster.bed.speed(node).pause());
        sleep(seconds(10)).await;
        force_recovery(&cluster, &logs[0]).await.unwrap();
        let forced = delete(&cluster.clients()[1], 1).await.unwrap();
        sleep(seconds(3)).await;
        return_with(&cluster, &shards[0], &old_disk);
        cluster.kill(&logs[0]);
        forced_voter_runs.then(|| cluster.boot(&logs[0]));
        sleep(seconds(3)).await;
        let story = Story { cluster, client, logs, shards, forced, old_disk };
        story.wake();
        let shows_nothing = async {
            for _ in 0..20 {
                assert!(
                    story.client.search(filings::query(0)).await.is_err(),
                    "the replaced log served a search"
                );
            }
        };
        tokio::join!(story.assert_confirms_nothing(), shows_nothing);
    }
}

/// The voters ran all the time, and the cut is mended at each point of their rounds. The shard's link may be the first.
#[tokio::test(start_paused = true)]
async fn voters_that_were_cut_off_confirm_nothing_beside_a_shards_old_disk() {
    for moment in 0..4 {
        let (cluster, client) = loaded(Shape { gateways: 2, ..shape(3, 0) }).await;
        let (logs, shards) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
        sleep(seconds(10)).await;
        let old_disk = cluster.bed.disk(&shards[0]).snapshot();
        let lost = [logs[1].clone(), logs[2].clone(), client.address.clone()];
        let others = cluster.all().into_iter().chain(["operator:1".into()]).filter(|it| !lost.contains(it));
        for (one, other) in others.flat_map(|other| lost.iter().map(move |one| (one, other.clone()))) {
            cluster.bed.network.cut(one, &other);
            cluster.bed.network.cut(&other, one);
        }
        sleep(seconds(10)).await;
        force_recovery(&cluster, &logs[0]).await.unwrap();
        let forced = delete(&cluster.clients()[1], 1).await.unwrap();
        return_with(&cluster, &shards[0], &old_disk);
        let mend = async {
            sleep(seconds(2) + moment * Duration::from_millis(250)).await;
            for node in &lost {
                cluster.bed.network.mend(node, &shards[0]);
                cluster.bed.network.mend(&shards[0], node);
            }
            sleep(Duration::from_millis(200)).await;
            cluster.bed.network.heal();
        };
        let seal = async |number: u64| {
            sleep(number as u32 * Duration::from_millis(100)).await;
            delete(&client, number).await.is_ok_and(|session| session.0.keyword < forced.0.keyword)
        };
        let (are_lost, ()) = tokio::join!(futures::future::join_all((2..60).map(seal)), mend);
        assert!(!are_lost.contains(&true), "the replaced log confirmed a delete");
    }
}

#[tokio::test(start_paused = true)]
async fn woken_voters_confirm_nothing_beside_a_shard_that_was_said_to_be_off() {
    let story = beside_a_shard_that_was_said_to_be_off().await;
    story.wake();
    story.assert_confirms_nothing().await;
}

/// A limit: such a shard runs beside the woken voters, and they can reach no node that knows better.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the replaced log confirmed a delete")]
async fn woken_voters_confirm_nothing_beside_such_a_shard_while_all_that_know_are_down() {
    let story = beside_a_shard_that_was_said_to_be_off().await;
    story.shards[1..].iter().chain(&story.logs[..1]).for_each(|node| story.cluster.kill(node));
    story.wake();
    story.assert_confirms_nothing().await;
}

/// An open bug: the voters rightly stay stopped, but the refusal blames absent voters.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the refusal does not name the recovery")]
async fn a_refusal_names_the_recovery_even_once_all_that_followed_it_are_lost() {
    let story = beside_a_shard_that_was_said_to_be_off().await;
    story.wake();
    sleep(seconds(5)).await;
    story.shards[1..].iter().chain(&story.logs[..1]).for_each(|node| story.cluster.kill(node));
    sleep(seconds(15)).await;
    let refusal = format!("{:?}", story.client.search(filings::query(0)).await.unwrap_err());
    assert!(refusal.contains("forced recovery"), "the refusal does not name the recovery: {refusal}");
}

async fn beside_a_shard_that_was_said_to_be_off() -> Story {
    let (cluster, client) = loaded(Shape { gateways: 2, ..shape(3, 0) }).await;
    let (logs, shards) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
    logs[1..].iter().chain([&client.address, &shards[0]]).for_each(|node| cluster.bed.speed(node).pause());
    sleep(seconds(10)).await;
    force_without(&cluster, &logs[0], &shards[..1]).await.unwrap();
    let forced = delete(&cluster.clients()[1], 1).await.unwrap();
    cluster.bed.speed(&shards[0]).resume();
    Story { cluster, client, logs, shards, forced, old_disk: DiskImage::default() }
}
