//! No mistake or old disk makes a second log, and one that exists all the same acknowledges nothing.

mod frozen;
mod mistakes;

use std::{sync::Arc, time::Duration};

use tidemark_api::{ErrorCode, ReadRequest, SearchRequest, Session};
use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_env::disk::DiskImage;
use tidemark_log::ForLeader;
use tidemark_map::{AdminError, NodeAction};
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_wire::{Address, log::GetSequencer, map::Role};
use tokio::time::{Instant, sleep};

use crate::support::*;

fn shape(voters: usize, spare_logs: usize) -> Shape {
    Shape { voters, spare_logs, partitions: 1, gateways: 1, ..Shape::default() }
}

async fn leads(cluster: &Cluster, node: &Address) -> bool {
    let request = ForLeader::of_any_log(Index::Keyword, GetSequencer { index: Index::Keyword });
    cluster.operator.call(node, &request, Instant::now() + Duration::from_millis(200)).await.is_ok()
}

async fn until_voters(cluster: &Cluster, wanted: impl Fn(&[Address]) -> bool) {
    let are_wanted = async || {
        let map = cluster.map().await.map_err(|_| Vec::new())?;
        let voters = Vec::from_iter(map.members.iter().filter(|it| it.voter).map(|it| it.address.clone()));
        if wanted(&voters) { Ok(()) } else { Err(voters) }
    };
    within(seconds(60), are_wanted).await.unwrap();
}

async fn force_recovery(cluster: &Cluster, node: &Address) -> Result<(), AdminError> {
    cluster.force_recovery_alone(std::slice::from_ref(node)).await.map(drop)
}

async fn force_without(cluster: &Cluster, node: &Address, shards: &[Address]) -> Result<(), AdminError> {
    let (env, deadline) = (cluster.bed.env("recovery:1"), Instant::now() + seconds(20));
    tidemark_map::force_recovery(&env, &cluster.operator, std::slice::from_ref(node), shards, deadline).await
}

/// The operator can't reach these shards, and wrongly says that they are switched off.
async fn force_by_mistake(cluster: &Cluster, node: &Address, shards: &[Address]) {
    shards.iter().for_each(|shard| cluster.bed.network.cut("operator:1", shard));
    force_without(cluster, node, shards).await.unwrap();
    shards.iter().for_each(|shard| cluster.bed.network.mend("operator:1", shard));
}

/// Seals filings one by one around `fault`. All those that were acknowledged must then be sealed.
async fn assert_seals_hold(cluster: &Arc<Cluster>, client: &Client, fault: impl Future<Output = ()>) {
    let seal = async {
        let mut sealed = Vec::new();
        for number in 1..60 {
            sealed.extend(delete(client, number).await.ok().map(|_| number));
            sleep(Duration::from_millis(100)).await;
        }
        sealed
    };
    let (sealed, ()) = tokio::join!(seal, fault);
    cluster.until_healthy(seconds(30)).await.unwrap();
    let session = delete(client, 0).await.unwrap();
    assert!(sealed.len() > 50, "only {sealed:?} were acknowledged");
    for number in sealed {
        assert_eq!(count_held(client, number..number + 1, session).await, 0, "filing {number} is shown");
    }
}

async fn restart_leader(cluster: &Arc<Cluster>, voters: &[Address]) {
    for voter in voters {
        if leads(cluster, voter).await {
            cluster.kill(voter);
            sleep(seconds(3)).await;
            return cluster.boot(voter);
        }
    }
    panic!("no voter leads");
}

#[tokio::test(start_paused = true)]
async fn init_founds_nothing_on_a_spare() {
    let (cluster, _) = loaded(shape(3, 1)).await;
    let logs = cluster.with_role(Role::Log);
    let init = async || {
        let (env, deadline) = (cluster.bed.env("init:1"), Instant::now() + seconds(20));
        tidemark_map::init(&env, &cluster.operator, &logs[3..], cluster.shape.settings(), deadline).await
    };
    assert!(matches!(init().await, Err(AdminError::AlreadyExists(_))));
    logs[..3].iter().for_each(|voter| cluster.kill(voter));
    let refusal = init().await.unwrap_err().to_string();
    sleep(seconds(3)).await;
    assert!(!leads(&cluster, &logs[3]).await);
    assert!(refusal.contains("log3:1 already belongs to a cluster"), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_new_spare_gives_up_the_groups_that_init_founded_before_it_joined() {
    let (cluster, client) = loaded(shape(3, 0)).await;
    let voters = cluster.with_role(Role::Log);
    let spare = [cluster.add(Role::Log, false)];
    voters.iter().for_each(|voter| cluster.bed.network.cut(&spare[0], voter));
    let (env, deadline) = (cluster.bed.env("init:1"), Instant::now() + seconds(20));
    tidemark_map::init(&env, &cluster.operator, &spare, cluster.shape.settings(), deadline).await.unwrap();
    cluster.bed.network.heal();
    cluster.until_healthy(seconds(20)).await.unwrap();
    assert_seals_hold(&cluster, &client, restart_leader(&cluster, &voters)).await;
    assert!(!leads(&cluster, &spare[0]).await);
}

/// All three of the first voters have been replaced. One was off at the time, and is back as a spare.
async fn with_a_former_voter() -> (Arc<Cluster>, Client, Address) {
    let (cluster, client) = loaded(shape(3, 3)).await;
    let former = replace_voters(&cluster).await;
    cluster.until_healthy(seconds(30)).await.unwrap();
    (cluster, client, former)
}

async fn replace_voters(cluster: &Arc<Cluster>) -> Address {
    let logs = cluster.with_role(Role::Log);
    cluster.kill(&logs[0]);
    for old in &logs[..3] {
        cluster.administer(old, NodeAction::Drain).await.unwrap();
        until_voters(cluster, |voters| voters.len() == 3 && !voters.contains(old)).await;
    }
    sleep(seconds(5)).await;
    logs[1..3].iter().for_each(|old| cluster.retire(old));
    cluster.boot(&logs[0]);
    logs[0].clone()
}

#[tokio::test(start_paused = true)]
async fn a_recovery_that_names_a_former_voter_is_refused_while_the_present_ones_work() {
    let (cluster, _, former) = with_a_former_voter().await;
    let refusal = force_recovery(&cluster, &former).await.unwrap_err().to_string();
    assert!(refusal.contains("still has a majority"), "{refusal}");
}

/// Cuts the former voter, the operator and `others` from the voters, which it returns.
async fn cut_off_former_voter(cluster: &Cluster, former: &Address, others: &[Address]) -> Vec<Address> {
    cluster.administer(former, NodeAction::Undrain).await.unwrap();
    let voters = cluster.with_role(Role::Log).split_off(1);
    for node in [&"operator:1".into(), former].into_iter().chain(others) {
        voters.iter().for_each(|voter| cluster.bed.network.cut(node, voter));
    }
    voters
}

#[tokio::test(start_paused = true)]
async fn a_former_voter_that_is_cut_off_is_not_forced_until_the_cluster_has_lost_its_voters() {
    let (cluster, client, former) = with_a_former_voter().await;
    let voters = cut_off_former_voter(&cluster, &former, &[]).await;
    // One that starts calls its seeds, though it has a leader.
    let restart_shard = async {
        let shard = &cluster.with_role(Role::Shard)[0];
        sleep(seconds(10)).await;
        cluster.kill(shard);
        cluster.boot(shard);
    };
    for restarts in [false, true] {
        if restarts {
            cluster.kill(&former);
            cluster.boot(&former);
        }
        let refusal = force_recovery(&cluster, &former).await.unwrap_err().to_string();
        assert!(refusal.contains("still reaches a majority") && !refusal.contains("in time"), "{refusal}");
    }
    assert!(tokio::join!(force_recovery(&cluster, &former), restart_shard).0.is_err());
    client.search(filings::query(0)).await.unwrap();
    voters.iter().for_each(|voter| cluster.retire(voter));
    force_recovery(&cluster, &former).await.unwrap();
}

/// A recovery was forced on a former voter while it, the operator and a shard were cut from the voters, which go on
/// working. The other shards were said to be off, and that one has since been retired.
async fn with_a_rival_log() -> (Arc<Cluster>, Client, Address, Vec<Address>) {
    let (cluster, client, former) = with_a_former_voter().await;
    let spare = cluster.add(Role::Shard, true);
    cluster.until_healthy(seconds(30)).await.unwrap();
    let voters = force_rival_log(&cluster, &former, spare).await;
    (cluster, client, former, voters)
}

/// Returns the true voters.
async fn force_rival_log(cluster: &Arc<Cluster>, former: &Address, spare: Address) -> Vec<Address> {
    let voters = cut_off_former_voter(cluster, former, std::slice::from_ref(&spare)).await;
    let unseen = Vec::from_iter(cluster.with_role(Role::Shard).into_iter().filter(|shard| *shard != spare));
    force_by_mistake(cluster, former, &unseen).await;
    cluster.retire(&spare);
    cluster.bed.network.heal();
    voters
}

/// journal/bugs/rival-recovery-takes-over.md
#[tokio::test(start_paused = true)]
async fn nodes_that_miss_the_voters_for_a_while_do_not_go_over_to_a_rival_log() {
    let (cluster, client, former, voters) = with_a_rival_log().await;
    let shards = cluster.with_role(Role::Shard);
    sleep(seconds(5)).await;
    shards.iter().for_each(|shard| cluster.kill(shard));
    let session = delete(&client, 0).await.unwrap();
    voters[1..].iter().for_each(|voter| cluster.kill(voter));
    shards.iter().for_each(|shard| cluster.boot(shard));
    sleep(seconds(15)).await;
    voters[1..].iter().for_each(|voter| cluster.boot(voter));
    sleep(seconds(15)).await;
    assert_eq!(count_held(&client, 0..1, Session::default()).await, 0, "the seal is lost");
    client.search(SearchRequest { session: Some(session), ..filings::query(0) }).await.unwrap();

    // The way out that the rival's log gives.
    return_with(&cluster, &former, &DiskImage::default());
    cluster.until_healthy(seconds(30)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_new_gateway_does_not_follow_a_rival_log_while_the_voters_are_out_of_its_sight() {
    let (cluster, client, former, voters) = with_a_rival_log().await;
    sleep(seconds(20)).await;
    for node in [&former, &client.address] {
        voters.iter().for_each(|voter| cluster.bed.network.cut(node, voter));
    }
    return_with(&cluster, &client.address, &DiskImage::default());
    sleep(seconds(30)).await;
    assert!(delete(&client, 0).await.is_err(), "the rival log took a seal");
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_missed_a_recovery_waits_for_adoption_or_if_new_until_the_lost_log_nodes_are_accounted_for()
 {
    for (is_new, remedy) in [(true, "adopt"), (false, "adopt"), (true, "forget"), (true, "replace")] {
        let (cluster, client) = loaded(shape(3, 0)).await;
        let logs = cluster.with_role(Role::Log);
        let (survivor, lost) = (&logs[0], &logs[1..]);
        lost.iter().chain([&client.address]).for_each(|node| cluster.kill(node));
        sleep(seconds(3)).await;
        force_recovery(&cluster, survivor).await.unwrap();
        cluster.kill(survivor);
        cluster.boot(survivor);
        match is_new {
            true => return_with(&cluster, &client.address, &DiskImage::default()),
            false => cluster.boot(&client.address),
        }
        sleep(seconds(30)).await;
        assert!(delete(&client, 0).await.is_err(), "it followed by itself");

        for log in lost {
            match remedy {
                "forget" => cluster.administer(log, NodeAction::Forget).await.unwrap(),
                "replace" => return_with(&cluster, log, &DiskImage::default()),
                _ => drop(cluster.adopt(&logs).await),
            }
        }
        for number in 0..2 {
            within(seconds(30), async || delete(&client, number).await).await.unwrap();
            sleep(seconds(30)).await;
            cluster.kill(&client.address);
            cluster.boot(&client.address);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_is_new_or_was_long_away_does_not_follow_a_rival_log_while_the_voters_work() {
    for (is_new, gateway_sees_voters) in [(true, true), (true, false), (false, true), (false, false)] {
        let (cluster, client) = loaded(Shape { gateways: 2, ..shape(3, 3) }).await;
        let other = cluster.clients().remove(1);
        sleep(seconds(5)).await;
        cluster.kill(&other.address);
        let former = replace_voters(&cluster).await;
        let spare = cluster.add(Role::Shard, true);
        sleep(seconds(15)).await;
        let voters = force_rival_log(&cluster, &former, spare).await;
        if is_new {
            cluster.bed.disk(&other.address).restore(&DiskImage::default());
        }
        // Only one of the two reaches the voters.
        let blind = if gateway_sees_voters { &former } else { &other.address };
        voters.iter().for_each(|voter| cluster.bed.network.cut(blind, voter));
        cluster.boot(&other.address);
        sleep(seconds(20)).await;
        cluster.bed.network.heal();
        if within(seconds(10), async || delete(&other, 0).await).await.is_ok() {
            sleep(seconds(1)).await;
            assert_eq!(count_held(&client, 0..1, Session::default()).await, 0, "the seal is lost");
        }

        // Once the rival's node is emptied, it leads the gateway to the voters.
        return_with(&cluster, &former, &DiskImage::default());
        cluster.boot(&other.address);
        let session = within(seconds(60), async || delete(&other, 1).await).await.unwrap();
        assert_eq!(count_held(&client, 1..2, session).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_was_forced_out_of_sight_of_the_voters_acknowledges_nothing() {
    let (cluster, client, former, voters) = with_a_rival_log().await;
    let fault = async {
        restart_leader(&cluster, &voters).await;
        sleep(seconds(10)).await;
        assert!(leads(&cluster, &former).await);
        let others = cluster.all().into_iter().filter(|node| *node != former);
        others.for_each(|node| assert!(cluster.is_ready(&node), "{node} is not ready"));
        client.call(|gateway| async move { gateway.ready().await }).await.unwrap();
        client.search(filings::query(0)).await.unwrap();
        // It follows its own map by now, so the cluster can't be healthy with it.
        cluster.retire(&former);
    };
    assert_seals_hold(&cluster, &client, fault).await;
}

/// The cluster has grown to three voters. The image is of the first one's disk from before that.
async fn grown_from_one(spares_at_first: usize) -> (Arc<Cluster>, Client, DiskImage) {
    let (cluster, client) = loaded(shape(1, spares_at_first)).await;
    let first = cluster.with_role(Role::Log).remove(0);
    let image = cluster.bed.disk(&first).snapshot();
    (spares_at_first..2).for_each(|_| drop(cluster.add(Role::Log, false)));
    cluster.until_healthy(seconds(20)).await.unwrap();
    tidemark_map::set_voter_count(&cluster.operator, &[first], 3, Instant::now() + seconds(5)).await.unwrap();
    sleep(seconds(10)).await;
    (cluster, client, image)
}

fn return_with(cluster: &Arc<Cluster>, node: &Address, image: &DiskImage) {
    cluster.cut_power(node);
    cluster.bed.disk(node).restore(image);
    cluster.boot(node);
}

#[tokio::test(start_paused = true)]
async fn a_voter_whose_disk_is_from_when_it_was_alone_does_not_go_on_alone() {
    for spares_at_first in [0, 2] {
        let (cluster, client, image) = grown_from_one(spares_at_first).await;
        let first = cluster.with_role(Role::Log).remove(0);
        let fault = async {
            return_with(&cluster, &first, &image);
            for _ in 0..20 {
                assert!(!leads(&cluster, &first).await);
                sleep(Duration::from_millis(40)).await;
            }
        };
        assert_seals_hold(&cluster, &client, fault).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_that_goes_on_alone_while_cut_off_acknowledges_nothing_and_then_rejoins() {
    for restarts_gateway in [false, true] {
        // The old disk knows of no other log node, or it would wait for them.
        let (cluster, client, image) = grown_from_one(0).await;
        let logs = cluster.with_role(Role::Log);
        let fault = async {
            for other in &logs[1..] {
                cluster.bed.network.cut(&logs[0], other);
                cluster.bed.network.cut(other, &logs[0]);
            }
            // These would remind it of the other voters.
            let witnesses = [cluster.with_role(Role::Shard), vec![client.address.clone()]].concat();
            witnesses.iter().for_each(|node| cluster.bed.network.cut(node, &logs[0]));
            return_with(&cluster, &logs[0], &image);
            sleep(seconds(3)).await;
            assert!(leads(&cluster, &logs[0]).await);
            witnesses.iter().for_each(|node| cluster.bed.network.mend(node, &logs[0]));
            // For a while it is the only leader that the gateway reaches.
            logs[1..].iter().for_each(|other| cluster.bed.network.cut(&client.address, other));
            sleep(seconds(2)).await;
            logs[1..].iter().for_each(|other| cluster.bed.network.mend(&client.address, other));
            if restarts_gateway {
                cluster.kill(&client.address);
                cluster.boot(&client.address);
            }
            sleep(seconds(4)).await;
            cluster.bed.network.heal();
        };
        assert_seals_hold(&cluster, &client, fault).await;
        // It is a true copy again.
        cluster.kill(&logs[1]);
        let session = delete(&client, 60).await.unwrap();
        assert_eq!(count_held(&client, 60..61, session).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_that_starts_before_the_other_voters_waits_for_them() {
    start_old_disk_first(2).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_from_before_any_other_log_node_joined_waits_too() {
    start_old_disk_first(0).await;
}

async fn start_old_disk_first(known_spares: usize) {
    let (cluster, client, image) = grown_from_one(known_spares).await;
    let logs = cluster.with_role(Role::Log);
    delete(&client, 1).await.unwrap();
    logs[1..].iter().for_each(|other| cluster.cut_power(other));
    return_with(&cluster, &logs[0], &image);
    cluster.kill(&client.address);
    cluster.boot(&client.address);
    for _ in 0..30 {
        sleep(seconds(1)).await;
        assert!(!leads(&cluster, &logs[0]).await, "the old disk leads");
    }
    logs[1..].iter().for_each(|other| cluster.boot(other));
    cluster.until_healthy(seconds(30)).await.unwrap();
    let session = delete(&client, 0).await.unwrap();
    assert_eq!(count_held(&client, 0..3, session).await, 1);
}

async fn restart_and_lead(cluster: &Arc<Cluster>, node: &Address) {
    cluster.kill(node);
    cluster.boot(node);
    sleep(seconds(3)).await;
    assert!(leads(cluster, node).await);
}

#[tokio::test(start_paused = true)]
async fn a_sole_voter_does_not_wait_for_a_spare_that_it_saw_go_down() {
    let (cluster, _) = loaded(shape(1, 1)).await;
    let logs = cluster.with_role(Role::Log);
    cluster.kill(&logs[1]);
    sleep(seconds(10)).await;
    restart_and_lead(&cluster, &logs[0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_sole_voter_does_not_wait_for_a_drained_spare() {
    let (cluster, _) = loaded(shape(1, 1)).await;
    let logs = cluster.with_role(Role::Log);
    cluster.administer(&logs[1], NodeAction::Drain).await.unwrap();
    sleep(seconds(5)).await;
    cluster.kill(&logs[1]);
    restart_and_lead(&cluster, &logs[0]).await;
}

#[tokio::test(start_paused = true)]
async fn a_forced_recovery_ends_the_wait_for_a_spare_that_was_lost_with_the_power() {
    let (cluster, _) = loaded(shape(1, 1)).await;
    let logs = cluster.with_role(Role::Log);
    logs.iter().for_each(|node| cluster.cut_power(node));
    cluster.boot(&logs[0]);
    sleep(seconds(10)).await;
    assert!(!leads(&cluster, &logs[0]).await);
    force_recovery(&cluster, &logs[0]).await.unwrap();
    assert!(leads(&cluster, &logs[0]).await);
    sleep(seconds(10)).await;
    restart_and_lead(&cluster, &logs[0]).await;
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_that_has_gone_on_alone_stops_when_a_gateway_remembers_more_voters() {
    let (cluster, client, image) = grown_from_one(0).await;
    let logs = cluster.with_role(Role::Log);
    delete(&client, 1).await.unwrap();
    cluster.all().iter().for_each(|node| cluster.cut_power(node));
    return_with(&cluster, &logs[0], &image);
    sleep(seconds(5)).await;
    assert!(leads(&cluster, &logs[0]).await, "nobody has told it otherwise");
    cluster.boot(&client.address);
    for _ in 0..10 {
        assert!(delete(&client, 2).await.is_err(), "the old disk has acknowledged a seal");
        sleep(seconds(1)).await;
        assert!(!leads(&cluster, &logs[0]).await);
    }
    cluster.all().iter().for_each(|node| cluster.boot(node));
    cluster.until_healthy(seconds(30)).await.unwrap();
    let session = delete(&client, 0).await.unwrap();
    assert_eq!(count_held(&client, 0..3, session).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_missed_the_return_to_one_voter_does_not_stop_that_voter() {
    let (cluster, client, _) = grown_from_one(0).await;
    let logs = cluster.with_role(Role::Log);
    cluster.kill(&client.address);
    tidemark_map::set_voter_count(&cluster.operator, &logs, 1, Instant::now() + seconds(5)).await.unwrap();
    until_voters(&cluster, |voters| voters.len() == 1).await;
    let map = cluster.map().await.unwrap();
    let sole = &map.members.iter().find(|member| member.voter).unwrap().address;
    sleep(seconds(5)).await;
    logs.iter().filter(|log| *log != sole).for_each(|log| cluster.kill(log));
    sleep(seconds(10)).await;
    restart_and_lead(&cluster, sole).await;
    cluster.boot(&client.address);
    within(seconds(20), async || delete(&client, 0).await).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_new_gateway_does_not_follow_an_old_disk_while_all_that_know_better_are_silent() {
    let (cluster, client, image) = grown_from_one(0).await;
    delete(&client, 1).await.unwrap();
    cluster.all().iter().for_each(|node| cluster.cut_power(node));
    return_with(&cluster, &cluster.with_role(Role::Log)[0], &image);
    return_with(&cluster, &cluster.with_role(Role::Shard)[0], &DiskImage::default());
    return_with(&cluster, &client.address, &DiskImage::default());
    sleep(seconds(20)).await;
    assert!(delete(&client, 2).await.is_err(), "the old disk has acknowledged a seal");
}

#[tokio::test(start_paused = true)]
async fn a_new_gateway_follows_a_restarted_sole_voter_on_the_word_of_a_shard_or_an_operator() {
    for has_shard in [true, false] {
        let (cluster, client) = loaded(shape(1, 0)).await;
        let logs = cluster.with_role(Role::Log);
        cluster.all().iter().for_each(|node| cluster.cut_power(node));
        cluster.boot(&logs[0]);
        return_with(&cluster, &client.address, &DiskImage::default());
        sleep(seconds(5)).await;
        if has_shard {
            cluster.boot(&cluster.with_role(Role::Shard)[0]);
        } else {
            cluster.adopt(&logs).await.unwrap();
        }
        within(seconds(5), async || delete(&client, 0).await).await.unwrap();
    }
}

/// journal/bugs/stopped-voter-waits-for-crashed-one.md
#[tokio::test(start_paused = true)]
async fn a_farewell_is_void_once_its_voter_has_gone_on_by_an_operators_word() {
    let (cluster, client) = loaded(shape(3, 0)).await;
    let logs = cluster.with_role(Role::Log);
    cluster.stop(&logs[0]).await;
    sleep(seconds(3)).await;
    let image = cluster.bed.disk(&logs[0]).snapshot();
    cluster.bed.network.isolate(&logs[2]);
    cluster.kill(&logs[1]);
    logs[..2].iter().for_each(|voter| cluster.boot(voter));
    sleep(seconds(3)).await;
    tidemark_map::trust_disks(&cluster.operator, &logs[..2], Instant::now() + seconds(20)).await.unwrap();
    within(seconds(15), async || delete(&client, 0).await).await.unwrap();
    sleep(seconds(2)).await;
    logs[..2].iter().for_each(|voter| cluster.kill(voter));
    sleep(seconds(30)).await;
    cluster.bed.network.heal();
    cluster.bed.network.isolate(&logs[1]);
    return_with(&cluster, &logs[0], &image);
    for _ in 0..20 {
        sleep(seconds(1)).await;
        assert!(!leads(&cluster, &logs[0]).await && !leads(&cluster, &logs[2]).await);
    }
}

/// Three of five voters are stopped in good order, a fourth crashes, and so many of these return.
async fn after_three_stops_and_a_crash(returning: usize) -> (Arc<Cluster>, Client) {
    let (cluster, client) = loaded(shape(5, 0)).await;
    let logs = cluster.with_role(Role::Log);
    delete(&client, 1).await.unwrap();
    for voter in &logs[..3] {
        cluster.stop(voter).await;
        sleep(seconds(3)).await;
    }
    cluster.kill(&logs[3]);
    logs[..returning].iter().for_each(|voter| cluster.boot(voter));
    (cluster, client)
}

#[tokio::test(start_paused = true)]
async fn five_voters_resume_once_three_that_stopped_and_one_that_crashed_are_back() {
    let (_cluster, client) = after_three_stops_and_a_crash(4).await;
    within(seconds(30), async || delete(&client, 0).await).await.unwrap();
}

/// They can't tell their disks from old ones: see journal/bugs/five-voters-cannot-return.md.
#[tokio::test(start_paused = true)]
async fn without_the_one_that_crashed_they_wait_until_their_disks_are_trusted() {
    let (cluster, client) = after_three_stops_and_a_crash(3).await;
    let waited = within(seconds(30), async || delete(&client, 0).await).await;
    assert!(waited.is_err(), "the voters went on with disks that may be old");
    let logs = cluster.with_role(Role::Log);
    tidemark_map::trust_disks(&cluster.operator, &logs[..3], Instant::now() + seconds(20)).await.unwrap();
    let session = within(seconds(15), async || delete(&client, 0).await).await.unwrap();
    assert_eq!(count_held(&client, 0..3, session).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_with_a_slow_disk_has_saved_the_recovery_when_the_command_ends() {
    let (cluster, client) = loaded(shape(3, 0)).await;
    let logs = cluster.with_role(Role::Log);
    logs[1..].iter().for_each(|voter| cluster.kill(voter));
    sleep(seconds(3)).await;
    cluster.bed.speed(&client.address).set_disk_time(seconds(8));
    force_recovery(&cluster, &logs[0]).await.unwrap();
    cluster.cut_power(&client.address);
    sleep(seconds(30)).await;
    cluster.boot(&client.address);
    within(seconds(30), async || delete(&client, 0).await).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_missed_a_recovery_says_what_it_waits_for() {
    for restarts in [true, false] {
        let (cluster, client) = loaded(shape(3, 0)).await;
        let (logs, speed) = (cluster.with_role(Role::Log), cluster.bed.speed(&client.address));
        speed.pause();
        logs[1..].iter().for_each(|voter| cluster.kill(voter));
        sleep(seconds(3)).await;
        force_recovery(&cluster, &logs[0]).await.unwrap();
        speed.resume();
        if restarts {
            cluster.kill(&client.address);
            cluster.boot(&client.address);
        }
        sleep(seconds(20)).await;
        for refusal in
            [delete(&client, 0).await.unwrap_err(), client.search(filings::query(0)).await.unwrap_err()]
        {
            assert!(refusal.to_string().contains("tidemark admin adopt"), "{refusal}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn forgotten_voters_that_were_only_frozen_confirm_nothing() {
    let (cluster, client) = loaded(Shape { gateways: 2, ..shape(3, 0) }).await;
    let logs = cluster.with_role(Role::Log);
    sleep(seconds(5)).await;
    let frozen = [&logs[1], &logs[2], &client.address].map(|node| cluster.bed.speed(node));
    frozen.iter().for_each(|speed| speed.pause());
    sleep(seconds(10)).await;
    force_recovery(&cluster, &logs[0]).await.unwrap();
    let forced = delete(&cluster.clients()[1], 1).await.unwrap();
    sleep(seconds(10)).await;
    for voter in &logs[1..] {
        let (voter, deadline) = (voter.clone(), Instant::now() + seconds(10));
        tidemark_map::administer(&cluster.operator, &logs[..1], voter, NodeAction::Forget, deadline)
            .await
            .unwrap();
    }
    cluster.bed.network.cut(&client.address, &logs[0]);
    frozen.iter().for_each(|speed| speed.resume());
    let confirmed = within(seconds(90), async || delete(&client, 0).await).await;
    // The gateway may rightly have gone over to the forced log, whose numbers are far higher.
    assert!(!confirmed.is_ok_and(|session| session.0.keyword < forced.0.keyword));
}
