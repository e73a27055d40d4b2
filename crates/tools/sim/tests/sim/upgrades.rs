//! Upgrades of one node at a time, to the level that exists only for tests.

use std::{cell::Cell, sync::Arc, time::Duration};

use tidemark_api::{CheckRequest, ErrorCode, HoldRequest, SearchRequest, SearchResponse, WarningCode};
use tidemark_check::Gateway;
use tidemark_core::{Commit, Index, Level, Program};
use tidemark_log::LogClient;
use tidemark_map::NodeAction;
use tidemark_rpc::Rpc;
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_wire::{Address, map::Role};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::support::*;

const OLD: Program = Program::RELEASE;
const NEW: Program = Program::REHEARSAL;

fn in_three_zones() -> Shape {
    Shape { replicas: 3, zones: 3, ..Shape::default() }
}

/// As the runbook has it.
async fn roll(cluster: &Arc<Cluster>, nodes: &[Address], program: Program) {
    for node in nodes {
        cluster.replace_program(node, program).await;
        within(seconds(20), async || cluster.check_safe_to_stop(node).await).await.unwrap();
    }
}

async fn finish(cluster: &Cluster) {
    assert_eq!(cluster.finish_upgrade().await.unwrap(), Level::REHEARSAL);
    within(seconds(30), async || cluster.check_upgrade_has_ended().await).await.unwrap();
}

async fn refusal(cluster: &Cluster) -> String {
    let refusal = cluster.finish_upgrade().await.unwrap_err().to_string();
    assert_eq!(cluster.map().await.unwrap().level.spoken, Level::NEWEST);
    refusal
}

/// Only the next level's rule for words finds anything by it.
fn respelled() -> SearchRequest {
    SearchRequest { text: Some("vvord1".into()), ..SearchRequest::default() }
}

fn may_differ(answer: &SearchResponse) -> bool {
    answer.warnings.iter().any(|warning| warning.code == WarningCode::MayDiffer)
}

/// Searches and writes without a pause, through whichever gateway runs. Any other failure is a panic.
async fn keep_asking(cluster: &Arc<Cluster>, held: &SearchResponse, rounds: &Cell<u64>) {
    // Each commit's level, as the answers show it.
    let (mut last_old, mut first_new) = (Commit::ZERO, Commit::NEVER);
    loop {
        let round = rounds.replace(rounds.get() + 1);
        let mut clients = cluster.clients();
        clients.rotate_left(round as usize % 2);
        let is_ready = async |client: &Client| client.call(async |it| it.ready().await).await.is_ok();
        let client =
            &clients[usize::from(!cluster.is_ready(&clients[0].address) || !is_ready(&clients[0]).await)];
        let process = cluster.program(&client.address);
        let asked = async {
            write(client, Index::Keyword, filings::put(Index::Keyword, 1, 2 + round)).await?;
            let again = client.search(SearchRequest { at: Some(held.at()), ..filings::query(1) }).await?;
            Ok::<_, tidemark_check::Failure>((again, client.search(respelled()).await?))
        };
        match asked.await {
            Ok((again, fresh)) => {
                assert_eq!(
                    serde_json::to_string(&again.hits).unwrap(),
                    serde_json::to_string(&held.hits).unwrap()
                );
                match fresh.hits.is_empty() {
                    true => last_old = last_old.max(fresh.at().keyword),
                    false if may_differ(&fresh) => {}
                    false => first_new = first_new.min(fresh.at().keyword),
                }
                assert!(last_old < first_new, "commit {last_old} has the old rules, and {first_new} the new");
            }
            // A simulated gateway does not drain.
            Err(failure) => assert_ne!(cluster.program(&client.address), process, "{failure}"),
        }
        sleep(Duration::from_millis(7)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_search_or_write_fails_while_a_cluster_goes_half_way_and_back_and_then_all_the_way() {
    let (cluster, client) = loaded(in_three_zones()).await;
    let paged = || SearchRequest { limit: Some(10), ..filings::query(1) };
    let held = client.search(paged()).await.unwrap();
    client
        .place_hold(HoldRequest { at: Some(held.at()), ttl_seconds: 3600, ..HoldRequest::default() })
        .await
        .unwrap();
    let next_page = || SearchRequest { cursor: held.cursor.clone(), ..paged() };
    let status = async || client.call(async |gateway| gateway.status().await).await.unwrap();
    let (all, rounds) = (cluster.all(), Cell::new(0));
    let half = Vec::from_iter(all.iter().step_by(2).cloned());

    let operator = async {
        roll(&cluster, &half, NEW).await;
        let mixed = status().await;
        let versions = Vec::from_iter(mixed.nodes.iter().map(|node| node.version.as_deref().unwrap()));
        assert_eq!(
            versions,
            Vec::from_iter([NEW, OLD].map(Program::version).into_iter().cycle().take(all.len()))
        );
        assert!(refusal(&cluster).await.contains(&format!(
            "don't know level {}: {}",
            Level::REHEARSAL,
            all[1]
        )));
        roll(&cluster, &half, OLD).await;
        roll(&cluster, &all, NEW).await;
        assert_eq!((status().await.level, cluster.files_of_next_level()), (Level::NEWEST.number(), vec![]));
        assert!(client.search(respelled()).await.unwrap().hits.is_empty());
        assert!(!may_differ(&client.search(next_page()).await.unwrap()));
        finish(&cluster).await;
        sleep(seconds(2)).await;
    };
    tokio::select! { biased; () = operator => {}, () = keep_asking(&cluster, &held, &rounds) => {} }
    assert!(rounds.get() > 300, "only {} rounds", rounds.get());

    assert_eq!(status().await.level, Level::REHEARSAL.number());
    assert!(!cluster.files_of_next_level().is_empty());
    let fresh = client.search(respelled()).await.unwrap();
    assert!(!fresh.hits.is_empty() && !may_differ(&fresh));
    let older = client.search(SearchRequest { at: Some(held.at()), ..respelled() }).await.unwrap();
    assert!(!older.hits.is_empty() && may_differ(&older));
    assert_eq!(client.search(next_page()).await.unwrap_err().code(), Some(ErrorCode::ViewExpired));
    assert_eq!(cluster.finish_upgrade().await.unwrap(), Level::REHEARSAL, "it may be repeated");
}

#[tokio::test(start_paused = true)]
async fn finishing_waits_for_absent_nodes_old_followers_and_splits() {
    let (cluster, _) = loaded(Shape { partitions: 1, spare_shards: 1, ..Shape::default() }).await;
    cluster.install_on_new_machines(NEW);
    roll(&cluster, &cluster.all(), NEW).await;

    let spare = cluster.with_role(Role::Shard).pop().unwrap();
    cluster.retire(&spare);
    sleep(seconds(5)).await;
    assert!(refusal(&cluster).await.contains(&format!("may have the earlier program: {spare}")));
    cluster.administer(&spare, NodeAction::Forget).await.unwrap();

    let follow = async |program| {
        let (env, deadline) = (cluster.bed.env("backup:1").running(program), Instant::now() + seconds(5));
        let map = watch::channel(Arc::new(cluster.map().await.unwrap())).1;
        let log = LogClient::new(env.clone(), Rpc::new(env), map);
        let newest = log.status(Index::Dense, deadline).await.unwrap().saved.commit;
        log.follow(Index::Dense, "nightly", Some(newest), deadline).await.unwrap();
    };
    follow(OLD).await;
    let gateway = &cluster.with_role(Role::Gateway)[..1];
    roll(&cluster, gateway, OLD).await;
    assert!(refusal(&cluster).await.contains(&format!("{}. Restart each with the new program", gateway[0])));
    roll(&cluster, gateway, NEW).await;
    assert!(refusal(&cluster).await.contains("nightly. Restart each `tidemark backup follow`"));
    follow(NEW).await;

    cluster.add_shards_for(2, true).await.unwrap();
    cluster.begin_split(2).await.unwrap();
    assert!(refusal(&cluster).await.contains("a split is under way"));
    cluster.until_split_ends().await.unwrap();
    finish(&cluster).await;
}

#[tokio::test(start_paused = true)]
async fn a_program_that_is_too_old_or_too_new_says_what_to_do_and_harms_nothing() {
    let (cluster, client) = loaded(in_three_zones()).await;
    let victims = [Role::Log, Role::Shard, Role::Gateway].map(|role| cluster.with_role(role).pop().unwrap());
    let exit_of = async |node: &Address, program| {
        cluster.replace_program(node, program).await;
        within(seconds(10), async || cluster.exit(node).ok_or("it still runs")).await.unwrap()
    };
    for node in &victims {
        let exit = exit_of(node, Program { oldest: Level::REHEARSAL, ..NEW }).await;
        assert!(exit.contains("too new") && exit.contains("one release at a time"), "{exit}");
        assert_eq!(cluster.map().await.unwrap().level.spoken, Level::NEWEST);
        roll(&cluster, std::slice::from_ref(node), NEW).await;
    }

    let old_disks = victims.clone().map(|node| cluster.bed.disk(&node).snapshot());
    roll(&cluster, &cluster.all(), NEW).await;
    finish(&cluster).await;
    for (node, old_disk) in victims.iter().zip(old_disks) {
        cluster.kill(node);
        let own_disk = cluster.bed.disk(node).snapshot();
        for disk in [own_disk, Default::default(), old_disk] {
            cluster.cut_power(node);
            cluster.bed.disk(node).restore(&disk);
            let exit = exit_of(node, OLD).await;
            assert!(
                exit.contains("too old") && exit.contains("run the version that the other nodes run"),
                "{exit}"
            );
        }
        roll(&cluster, std::slice::from_ref(node), NEW).await;
        assert!(!client.search(respelled()).await.unwrap().hits.is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_stop_of_every_node_may_skip_a_release() {
    let (cluster, client) = loaded(Shape::default()).await;
    sleep(seconds(10)).await;
    cluster.all().iter().for_each(|node| cluster.kill(node));
    for node in cluster.all() {
        cluster.replace_program(&node, Program { oldest: Level::REHEARSAL, ..NEW }).await;
    }
    cluster.until_healthy(seconds(30)).await.unwrap();
    assert!(!client.search(respelled()).await.unwrap().hits.is_empty());
    assert_eq!(count_held(&client, FILINGS, Default::default()).await, FILINGS.count());
}

#[tokio::test(start_paused = true)]
async fn it_is_not_safe_to_stop_a_node_while_another_is_away() {
    let (cluster, _) = loaded(Shape::default()).await;
    let [logs, shards, gateways] =
        [Role::Log, Role::Shard, Role::Gateway].map(|role| cluster.with_role(role));
    for (nodes, cause) in
        [(logs, "the log node"), (shards, "1 of 2 replicas ready"), (gateways, "the gateway")]
    {
        cluster.kill(&nodes[0]);
        sleep(seconds(8)).await;
        let reason = cluster.check_safe_to_stop(&nodes[1]).await.unwrap_err().to_string();
        assert!(reason.contains(cause), "{reason}");
        cluster.boot(&nodes[0]);
        within(seconds(20), async || cluster.check_safe_to_stop(&nodes[0]).await).await.unwrap();
        cluster.health().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_draft_is_read_by_the_same_rules_as_the_filings_that_it_quotes() {
    let (cluster, client) = loaded(Shape::default()).await;
    let fields = serde_json::json!({"title": "Brown v. Walker", "citation": "161 U.S. 591"});
    let text = "The witness was bound to answer when the law would shield him.";
    let filing =
        serde_json::json!({"op": "put", "id": filings::id(1), "revision": 2, "text": text, "fields": fields});
    let session =
        write(&client, Index::Keyword, serde_json::from_str(&filing.to_string()).unwrap()).await.unwrap();
    let check = async || {
        let text = "\"The witness was bound to answer when the law would shield him.\" Brown v. Walker, 161 U.S. 591 (1896).";
        let request = CheckRequest { text: text.into(), session: Some(session), ..CheckRequest::default() };
        let answer = client
            .call(async |gateway| gateway.check(&tidemark_gateway::Caller::local(), request).await)
            .await
            .unwrap();
        serde_json::to_value(&answer.citations[0]).unwrap()
    };
    let before = check().await;
    assert_eq!([&before["status"], &before["quotation"]["status"]], ["found"; 2]);
    roll(&cluster, &cluster.all(), NEW).await;
    finish(&cluster).await;
    assert_eq!(check().await, before);
}

#[tokio::test(start_paused = true)]
async fn a_forced_recovery_from_before_the_finish_does_not_take_the_level_back() {
    let (cluster, client) = loaded(Shape::default()).await;
    roll(&cluster, &cluster.all(), NEW).await;
    let logs = cluster.with_role(Role::Log);
    let old_disk = cluster.bed.disk(&logs[0]).snapshot();
    finish(&cluster).await;
    let session = write(&client, Index::Keyword, filings::put(Index::Keyword, FILINGS.end, 1)).await.unwrap();
    assert_eq!(count_held(&client, FILINGS.end..FILINGS.end + 1, session).await, 1);
    sleep(seconds(10)).await;

    logs.iter().for_each(|log| cluster.cut_power(log));
    cluster.bed.disk(&logs[0]).restore(&old_disk);
    cluster.boot(&logs[0]);
    sleep(seconds(10)).await;
    crate::beyond_the_copies::force_recovery(&cluster, &logs[..1]).await;
    let answer = within(seconds(60), async || client.search(respelled()).await).await.unwrap();
    assert!(!answer.hits.is_empty());
    cluster.check_upgrade_has_ended().await.unwrap();
    assert_eq!(count_held(&client, 0..FILINGS.end + 1, answer.session).await, FILINGS.count() + 1);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_slept_through_the_switch_takes_a_cursor_from_after_it() {
    let (cluster, client) = loaded(Shape::default()).await;
    roll(&cluster, &cluster.all(), NEW).await;
    let sleeper = cluster.clients().remove(1);
    let speed = cluster.bed.speed(&sleeper.address);
    speed.pause();
    finish(&cluster).await;
    let first = SearchRequest { limit: Some(10), ..filings::query(1) };
    let next = SearchRequest { cursor: client.search(first.clone()).await.unwrap().cursor, ..first };
    let expected = client.search(next.clone()).await.unwrap();

    let (page, ()) = tokio::join!(biased; sleeper.search(next), async { speed.resume() });
    assert_eq!(
        serde_json::to_string(&page.unwrap().hits).unwrap(),
        serde_json::to_string(&expected.hits).unwrap()
    );
}

#[tokio::test(start_paused = true)]
async fn a_folder_from_another_cluster_does_not_bring_its_level() {
    let (upgraded, _) = loaded(Shape::default()).await;
    roll(&upgraded, &upgraded.all(), NEW).await;
    finish(&upgraded).await;
    let gateway = upgraded.with_role(Role::Gateway).remove(0);
    let note = upgraded.bed.disk(&gateway).snapshot().remove("level").unwrap();
    upgraded.all().iter().for_each(|node| upgraded.kill(node));

    let other = Cluster::start(2, Shape::default()).await.unwrap();
    other.kill(&gateway);
    let mut folder = other.bed.disk(&gateway).snapshot();
    folder.insert("level".into(), note);
    other.bed.disk(&gateway).restore(&folder);
    roll(&other, &[gateway], NEW).await;
    assert_eq!(other.map().await.unwrap().level.spoken, Level::NEWEST);
}

/// An open bug: once searches have switched to the first replica with the new words, both others rebuild at once.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "one zone's loss stopped the searches")]
async fn three_replicas_outlive_a_zone_while_they_rebuild() {
    let (cluster, _) = loaded(Shape { partitions: 1, ..in_three_zones() }).await;
    roll(&cluster, &cluster.all(), NEW).await;
    let shards = cluster.with_role(Role::Shard);
    // So few filings would be rebuilt at once.
    shards.iter().for_each(|shard| cluster.bed.speed(shard).set_disk_time(seconds(1)));
    cluster.finish_upgrade().await.unwrap();
    let (serving, rebuilding) = loop {
        let (serving, rebuilding): (Vec<_>, Vec<_>) = shards.iter().partition(|it| cluster.is_ready(it));
        if serving.len() == 1 || cluster.check_upgrade_has_ended().await.is_ok() {
            break (serving, rebuilding);
        }
        sleep(Duration::from_millis(10)).await;
    };
    // On a real shard it takes minutes.
    rebuilding.iter().for_each(|shard| cluster.bed.speed(shard).pause());
    let zone = cluster.map().await.unwrap().member(serving[0]).unwrap().zone.clone().unwrap();
    cluster.destroy_zone(&zone);
    let search = within(seconds(10), async || cluster.clients()[0].search(filings::query(1)).await).await;
    assert!(search.is_ok(), "one zone's loss stopped the searches: {search:?}");
}

/// An open bug: it waits for 9/8 of its largest keyword file, whatever the rebuilt one needs.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it waited for room that it did not need")]
async fn a_shard_with_room_for_its_rebuilt_files_does_not_wait() {
    let (cluster, client) = loaded(Shape { voters: 1, partitions: 1, gateways: 1, ..Shape::default() }).await;
    let puts = Vec::from_iter((1000..3000).map(|number| filings::put(Index::Keyword, number, 1)));
    client.write(Index::Keyword, puts.into()).await.unwrap();
    for node in cluster.all() {
        cluster.replace_program(&node, NEW).await;
    }
    sleep(seconds(90)).await;
    let largest_file = |shard: &Address| {
        let files = cluster.bed.disk(shard).snapshot().into_iter();
        files
            .filter(|(path, _)| path.starts_with("store/keyword/"))
            .map(|it| it.1.len() as u64)
            .max()
            .unwrap()
    };
    let tight = &replicas(&cluster, 0).await[0];
    let (disk, free_bytes) = (cluster.bed.disk(tight), largest_file(tight) * 11 / 10);
    disk.set_capacity(disk.used_bytes() + free_bytes);
    cluster.finish_upgrade().await.unwrap();
    sleep(seconds(30)).await;
    let status = client.call(async |gateway| gateway.status().await).await.unwrap();

    disk.set_capacity(1 << 30);
    within(seconds(60), async || cluster.check_upgrade_has_ended().await).await.unwrap();
    assert!(largest_file(tight) < free_bytes, "the rebuilt file is too large");
    assert!(!status.resplit_lacks_room, "it waited for room that it did not need");
}
