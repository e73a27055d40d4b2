//! A filling disk costs new holds and puts, and nothing else.

use std::{ops::Range, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::StdRng};
use serde_json::{from_value, json};
use tidemark_api::{
    DoubtQuery, ErasurePhase, ErrorCode, Finding, HoldRequest, Op, SealOrderRequest, SearchRequest, Session,
    SettleRequest, Tokens,
};
use tidemark_check::{Failure, Gateway};
use tidemark_core::{Index, Revision};
use tidemark_env::{Disk, disk::DiskImage};
use tidemark_sim::{Client, Cluster, DIMENSIONS, Secret, Shape, block_on, filings, within};
use tidemark_wire::{Address, map::Role};
use tokio::time::{Instant, sleep};

use crate::support::*;

const CAPACITY: u64 = 3 << 20;
const FIRST_BIG: u64 = 1000;
const IN_LARGE_FILE: Range<u64> = FIRST_BIG..FIRST_BIG + 40;
const SECRET: Secret = Secret(5000);

/// About 10 kB that does not compress.
fn big(number: u64) -> Op {
    let text: String =
        StdRng::seed_from_u64(number).sample_iter(Alphanumeric).take(12_000).map(char::from).collect();
    Op::put_text(filings::id(number), Revision(1), text, None)
}

async fn put_big(client: &Client, number: u64) -> Result<Session, Failure> {
    write(client, Index::Keyword, big(number)).await
}

async fn hold(client: &Client) -> Result<String, Failure> {
    Ok(client.place_hold(HoldRequest { ttl_seconds: 3600, ..HoldRequest::default() }).await?.id)
}

/// Puts until one is refused for lack of room, and requires that holds were refused first. Returns the puts that
/// were saved, and a session that has them.
async fn fill(client: &Client, pause: Duration) -> (Range<u64>, Session) {
    let (mut session, mut puts_after_holds_were_refused) = (Session::default(), 0);
    for number in FIRST_BIG..FIRST_BIG + 900 {
        match put_big(client, number).await {
            Ok(saved) => session = saved,
            Err(failure) => {
                assert_eq!(failure.code(), Some(ErrorCode::Overloaded), "{failure}");
                assert!(failure.to_string().contains("disks are nearly full"), "{failure}");
                assert!(puts_after_holds_were_refused > 1);
                assert_eq!(hold(client).await.unwrap_err().code(), Some(ErrorCode::HoldBudget));
                return (FIRST_BIG..number, session);
            }
        }
        match hold(client).await {
            Ok(id) => client.release_hold(&id).await.unwrap(),
            Err(failure) => {
                assert_eq!(failure.code(), Some(ErrorCode::HoldBudget), "{failure}");
                puts_after_holds_were_refused += 1;
            }
        }
        sleep(pause).await;
    }
    panic!("three times the disk's size was saved");
}

/// Returns the first filing that found no room.
async fn put_until_full(client: &Client, mut next: u64) -> u64 {
    // What has yet to be saved counts at its size in memory, so the first refusals pass.
    while within(seconds(15), async || put_big(client, next).await).await.is_ok() {
        next += 1;
        sleep(Duration::from_millis(200)).await;
    }
    next
}

async fn erase_one(client: &Client) {
    begin_erasure(client).await;
    until_erased(client).await;
}

async fn begin_erasure(client: &Client) {
    delete(client, FIRST_BIG).await.unwrap();
    client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
}

async fn until_erased(client: &Client) {
    let has_finished = async || match client.call(|gateway| async move { gateway.erasure().await }).await {
        Ok(erasure) if erasure.phase == ErasurePhase::Finished => Ok(()),
        other => Err(other),
    };
    within(seconds(100), has_finished).await.expect("the erasure is held up");
}

#[tokio::test(start_paused = true)]
async fn a_filling_shard_refuses_holds_then_puts_and_serves_again_once_deletes_have_made_room() {
    let shape = Shape { voters: 1, partitions: 1, gateways: 1, retention: seconds(5), ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    cluster.with_role(Role::Shard).iter().for_each(|shard| cluster.bed.disk(shard).set_capacity(CAPACITY));
    let query = filings::query(0);
    let cited = client.search(query.clone()).await.unwrap();
    client
        .place_hold(HoldRequest { ttl_seconds: 3600, at: Some(cited.at()), ..HoldRequest::default() })
        .await
        .unwrap();

    let (saved, session) = fill(&client, Duration::from_millis(200)).await;

    // A power cut on full disks loses neither the writes nor the held view.
    sleep(seconds(6)).await;
    for shard in cluster.with_role(Role::Shard) {
        cluster.cut_power(&shard);
        cluster.boot(&shard);
    }
    cluster.until_healthy(seconds(10)).await.unwrap();
    assert_eq!(count_held(&client, saved.clone(), session).await, saved.clone().count());
    assert_repeats(&client, &query, &cited).await;

    for number in saved.clone() {
        delete(&client, number).await.unwrap();
    }
    within(seconds(60), async || put_big(&client, saved.end).await).await.unwrap();
    within(seconds(60), async || hold(&client).await).await.unwrap();
    assert_repeats(&client, &query, &cited).await;
}

#[tokio::test(start_paused = true)]
async fn a_small_disk_that_has_filled_itself_has_room_to_erase_and_to_free_rows_from_every_file() {
    let shape = Shape { voters: 1, partitions: 1, gateways: 1, retention: seconds(5), ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    cluster.with_role(Role::Shard).iter().for_each(|shard| cluster.bed.disk(shard).set_capacity(CAPACITY));
    sleep(seconds(7)).await;
    let next = put_until_full(&client, FIRST_BIG).await;

    erase_one(&client).await;
    for number in (FIRST_BIG..next).step_by(3) {
        delete(&client, number).await.unwrap();
    }
    within(seconds(60), async || put_big(&client, next).await).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_full_disk_has_room_to_erase_from_a_file_that_was_made_for_a_larger_one() {
    let shape = Shape { voters: 1, partitions: 1, gateways: 1, retention: seconds(5), ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    for number in IN_LARGE_FILE {
        put_big(&client, number).await.unwrap();
    }
    sleep(seconds(7)).await;
    cluster.with_role(Role::Shard).iter().for_each(|shard| cluster.bed.disk(shard).set_capacity(CAPACITY));
    put_until_full(&client, IN_LARGE_FILE.end).await;
    erase_one(&client).await;
}

#[tokio::test(start_paused = true)]
async fn deletes_free_a_disk_that_short_filings_have_filled() {
    const BATCH: u64 = 100;
    let (cluster, client) = loaded(small(1)).await;
    cluster.with_role(Role::Shard).iter().for_each(|shard| cluster.bed.disk(shard).set_capacity(CAPACITY));
    let short = |number| Op::put_text(filings::id(number), Revision(1), "denied".to_owned(), None);
    let put = async |from| {
        client.write(Index::Keyword, Vec::from_iter((from..from + BATCH).map(short)).into()).await
    };
    let mut next = FIRST_BIG;
    while within(seconds(15), async || put(next).await).await.is_ok() {
        next += BATCH;
    }
    let deletes = (FIRST_BIG..next).map(|number| Op::delete(filings::id(number), Revision(1)));
    let deletes = Vec::from_iter(deletes);
    let batches = deletes.chunks(10_000).map(|batch| client.write(Index::Keyword, batch.to_vec().into()));
    futures::future::try_join_all(batches).await.unwrap();
    sleep(seconds(60)).await;
    put(next).await.unwrap();
    erase_one(&client).await;
}

fn small(replicas: u16) -> Shape {
    Shape { voters: 1, partitions: 1, replicas, gateways: 1, retention: seconds(5), ..Shape::default() }
}

/// Shards whose disks already have too little room to rewrite their keyword file, which has a sealed filing.
async fn already_too_full(replicas: u16) -> (Arc<Cluster>, Client) {
    too_full_with(small(replicas), 0).await
}

async fn too_full_with(shape: Shape, more_filings: usize) -> (Arc<Cluster>, Client) {
    let (cluster, client) = loaded(shape).await;
    for index in Index::ALL {
        write(&client, index, SECRET.put(index)).await.unwrap();
    }
    for number in IN_LARGE_FILE {
        put_big(&client, number).await.unwrap();
    }
    if more_filings > 0 {
        let puts = Vec::from_iter((IN_LARGE_FILE.end..).take(more_filings).map(big));
        client.write(Index::Keyword, puts.into()).await.unwrap();
    }
    sleep(seconds(7)).await;
    for disk in cluster.with_role(Role::Shard).iter().map(|shard| cluster.bed.disk(shard)) {
        disk.set_capacity(disk.used_bytes() + 250_000);
        assert!(SECRET.traces(&disk.snapshot()).iter().any(|trace| trace.contains("token")));
    }
    delete(&client, SECRET.0).await.unwrap();
    (cluster, client)
}

/// Requires of each shard in turn that it has the large file's unsealed filings after a power cut.
async fn assert_each_is_whole(cluster: &Arc<Cluster>, client: &Client) {
    let shards = cluster.with_role(Role::Shard);
    shards.iter().for_each(|shard| cluster.cut_power(shard));
    for shard in &shards {
        cluster.boot(shard);
        sleep(seconds(8)).await;
        assert_eq!(count_held(client, IN_LARGE_FILE, Session::default()).await, IN_LARGE_FILE.count() - 1);
        cluster.cut_power(shard);
    }
}

#[tokio::test(start_paused = true)]
async fn three_replicas_that_are_already_too_full_replace_their_files_in_turn_while_searches_go_on() {
    let (cluster, client) = already_too_full(3).await;
    let search = async {
        loop {
            client.search(filings::query(0)).await.unwrap();
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        biased;
        () = erase_one(&client) => {}
        () = search => {}
    }
    SECRET.ensure_gone(&cluster).unwrap();
    assert_each_is_whole(&cluster, &client).await;
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_loses_power_between_the_old_file_and_the_new_copies_a_peer() {
    let (cluster, client) = already_too_full(3).await;
    let shard = &cluster.with_role(Role::Shard)[0];
    let disk = cluster.bed.disk(shard);
    let has_large_file = || disk.snapshot().values().any(|bytes| bytes.len() > 250_000);
    let until_readiness_is = async |wanted| {
        while cluster.is_ready(shard) != wanted {
            sleep(Duration::from_millis(1)).await;
        }
    };
    let strike = async {
        // The shard's probe of its disk can use up the changes first. It then tries the swap again.
        for _ in 0..3 {
            until_readiness_is(true).await;
            until_readiness_is(false).await;
            // The two changes are the removal of the old file and the sync of its folder.
            disk.fail_after(2);
            sleep(seconds(1)).await;
            let is_between_the_files = !has_large_file();
            cluster.cut_power(shard);
            disk.stop_failing();
            cluster.boot(shard);
            if is_between_the_files {
                return;
            }
        }
        panic!("no power cut came between the two files");
    };
    tokio::join!(erase_one(&client), strike);
    cluster.until_healthy(seconds(30)).await.unwrap();
    SECRET.ensure_gone(&cluster).unwrap();
    assert_each_is_whole(&cluster, &client).await;
}

/// The limit: the new file has to be somewhere before the old one goes.
#[tokio::test(start_paused = true)]
async fn with_no_room_on_any_disk_one_of_two_replicas_never_gives_up_a_file_but_erases_all_that_it_can() {
    let (cluster, client) = already_too_full(2).await;
    // The log parks nothing in the last quarter of its disk.
    let log = cluster.bed.disk(&cluster.with_role(Role::Log)[0]);
    log.set_capacity(100 << 20);
    let ballast = log.create("ballast").unwrap();
    ballast.allocate(80 << 20).unwrap();
    client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
    sleep(seconds(100)).await;
    for disk in cluster.with_role(Role::Shard).iter().map(|shard| cluster.bed.disk(shard)) {
        let traces = SECRET.traces(&disk.snapshot());
        assert!(!traces.is_empty() && traces.iter().all(|trace| trace.contains("keyword")), "{traces:?}");
        disk.set_capacity(CAPACITY);
    }
    sleep(seconds(20)).await;
    SECRET.ensure_gone(&cluster).unwrap();
}

#[tokio::test(start_paused = true)]
async fn two_replicas_that_are_already_too_full_are_erased() {
    let (cluster, client) = already_too_full(2).await;
    erase_one(&client).await;
    assert_erased_and_whole(&cluster, &client).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_that_is_larger_than_the_available_memory_is_parked_in_parts() {
    let (cluster, client) = too_full_with(small(3), 560).await;
    for disk in cluster.with_role(Role::Shard).iter().map(|shard| cluster.bed.disk(shard)) {
        assert!(disk.snapshot().values().any(|bytes| bytes.len() > 5 << 20));
        disk.set_cache_room(4 << 20);
    }
    erase_one(&client).await;
    assert_erased_and_whole(&cluster, &client).await;
}

async fn assert_erased_and_whole(cluster: &Arc<Cluster>, client: &Client) {
    cluster.until_healthy(seconds(60)).await.unwrap();
    SECRET.ensure_gone(cluster).unwrap();
    sleep(seconds(5)).await;
    assert_eq!(hosts(cluster), [], "a parked file is left");
    assert_each_is_whole(cluster, client).await;
}

/// The nodes that have a parked file.
fn hosts(cluster: &Cluster) -> Vec<Address> {
    let has_one = |node: &Address| !cluster.bed.disk(node).list("parked").unwrap().is_empty();
    cluster.all().into_iter().filter(has_one).collect()
}

/// Lets the first shard that closes its store make this many changes to its disk, and then cuts its power.
/// Returns that shard, and whether it is without the large file.
async fn cut_power_in_the_swap(cluster: &Arc<Cluster>, changes: u64) -> (Address, bool) {
    let shards = cluster.with_role(Role::Shard);
    let deadline = Instant::now() + seconds(100);
    let shard = loop {
        assert!(Instant::now() < deadline, "no shard closed its store");
        match shards.iter().find(|shard| !cluster.is_ready(shard)) {
            Some(shard) => break shard.clone(),
            None => sleep(Duration::from_millis(1)).await,
        }
    };
    let disk = cluster.bed.disk(&shard);
    disk.fail_after(changes);
    sleep(seconds(1)).await;
    cluster.cut_power(&shard);
    let has_it =
        disk.snapshot().iter().any(|(path, bytes)| path.ends_with(".segment") && bytes.len() > 250_000);
    (shard, !has_it)
}

/// Saving the note of a parked file takes five changes, and removing the old file takes two.
const CHANGES_TO_REMOVE_THE_OLD_FILE: u64 = 7;

#[tokio::test(start_paused = true)]
async fn a_lone_replica_outlives_a_power_cut_at_every_step_of_the_swap() {
    let (cluster, client) = already_too_full(1).await;
    let shard = &cluster.with_role(Role::Shard)[0];
    let log = &cluster.with_role(Role::Log)[0];
    begin_erasure(&client).await;
    let mut changes = 0;
    while !cut_power_in_the_swap(&cluster, changes).await.1 {
        assert!(changes < CHANGES_TO_REMOVE_THE_OLD_FILE);
        changes += 1;
        cluster.boot(shard);
        cluster.until_healthy(seconds(30)).await.unwrap();
    }

    // The shard waits for a host that is down.
    cluster.cut_power(log);
    cluster.boot(shard);
    sleep(seconds(20)).await;
    cluster.cut_power(shard);
    cluster.boot(log);
    sleep(seconds(5)).await;

    let disk = cluster.bed.disk(shard);
    let mut changes = 0;
    while disk.open("store/parked").is_ok() {
        assert!(changes < 30);
        disk.fail_after(changes);
        changes += 1;
        cluster.boot(shard);
        sleep(seconds(2)).await;
        cluster.cut_power(shard);
    }
    assert!(changes > 5, "fetching a file takes five changes");
    cluster.boot(shard);
    until_erased(&client).await;
    assert_erased_and_whole(&cluster, &client).await;
}

/// Cuts a shard's power while it has only a parked file, and empties the disk of one of the `candidates`.
async fn lose_a_disk_in_the_swap(replicas: u16, candidates: fn(&Cluster) -> Vec<Address>) {
    let (cluster, client) = too_full_with(Shape { voters: 3, ..small(replicas) }, 0).await;
    begin_erasure(&client).await;
    let (shard, is_without_it) = cut_power_in_the_swap(&cluster, CHANGES_TO_REMOVE_THE_OLD_FILE).await;
    assert!(is_without_it);
    let lost = &candidates(&cluster).into_iter().find(|node| *node != shard).unwrap();
    cluster.cut_power(lost);
    cluster.bed.disk(lost).restore(&DiskImage::new());
    cluster.boot(lost);
    // Long enough for a host to let go of a file that it wrongly takes for unneeded.
    sleep(seconds(15)).await;
    cluster.boot(&shard);
    until_erased(&client).await;
    assert_erased_and_whole(&cluster, &client).await;
}

#[tokio::test(start_paused = true)]
async fn the_other_replica_may_lose_its_disk_while_a_file_is_parked() {
    lose_a_disk_in_the_swap(2, |cluster| cluster.with_role(Role::Shard)).await;
}

#[tokio::test(start_paused = true)]
async fn the_host_of_a_parked_file_may_lose_its_disk() {
    lose_a_disk_in_the_swap(2, hosts).await;
}

#[tokio::test(start_paused = true)]
async fn a_host_of_a_lone_replicas_parked_file_may_lose_its_disk() {
    lose_a_disk_in_the_swap(1, hosts).await;
}

/// Cuts a lone replica's power while it has only a parked file, which two of three voters keep.
async fn lone_replica_in_the_swap(more_filings: usize) -> (Arc<Cluster>, Client, Address) {
    let (cluster, client) = too_full_with(Shape { voters: 3, ..small(1) }, more_filings).await;
    begin_erasure(&client).await;
    let (shard, is_without_it) = cut_power_in_the_swap(&cluster, CHANGES_TO_REMOVE_THE_OLD_FILE).await;
    assert!(is_without_it);
    // With the only shard down, the fence lets an emptied voter in only on an operator's word.
    cluster.keep_adopting(&cluster.with_role(Role::Log));
    (cluster, client, shard)
}

/// A host's disk gets a new address when all the log nodes move. Here only the parked file does, to a node that is down at first.
#[tokio::test(start_paused = true)]
async fn a_parked_file_is_found_at_another_address() {
    let (cluster, client, shard) = lone_replica_in_the_swap(0).await;
    let hosts = hosts(&cluster);
    let other = cluster.with_role(Role::Log).into_iter().find(|log| !hosts.contains(log)).unwrap();
    cluster.stop(&other).await;
    let mut image = cluster.bed.disk(&other).snapshot();
    for disk in hosts.iter().map(|host| cluster.bed.disk(host)) {
        for (path, bytes) in disk.snapshot().into_iter().filter(|(path, _)| path.starts_with("parked/")) {
            disk.remove(&path).unwrap();
            image.insert(path, bytes);
        }
    }
    cluster.bed.disk(&other).restore(&image);
    cluster.boot(&shard);
    sleep(seconds(10)).await;
    cluster.boot(&other);
    until_erased(&client).await;
    assert_erased_and_whole(&cluster, &client).await;
}

#[tokio::test(start_paused = true)]
async fn a_parked_file_outlives_the_loss_of_each_host_in_turn() {
    let (cluster, client, shard) = lone_replica_in_the_swap(0).await;
    for host in [hosts(&cluster), cluster.with_role(Role::Log)].concat() {
        cluster.cut_power(&host);
        cluster.bed.disk(&host).restore(&DiskImage::new());
        cluster.boot(&host);
        sleep(seconds(10)).await;
    }
    assert_ne!(hosts(&cluster), [], "no log node has the parked file");
    cluster.boot(&shard);
    until_erased(&client).await;
    assert_erased_and_whole(&cluster, &client).await;
}

/// An operator replaces the next disk as soon as every log node is ready.
#[tokio::test(start_paused = true)]
async fn log_nodes_are_not_all_ready_while_one_disk_has_the_last_copy_of_a_parked_file() {
    let (cluster, client, shard) = lone_replica_in_the_swap(560).await;
    let logs = cluster.with_role(Role::Log);
    // Two copies of its 13 MB take 20 s, far longer than the rest of catching up.
    logs.iter().for_each(|log| cluster.bed.network.set_bandwidth(log, Some(10_000_000)));
    let mut in_turn = logs.clone();
    in_turn.sort_by_key(|log| !hosts(&cluster).contains(log));
    for host in in_turn {
        cluster.cut_power(&host);
        cluster.bed.disk(&host).restore(&DiskImage::new());
        cluster.boot(&host);
        let deadline = Instant::now() + seconds(60);
        while !logs.iter().all(|log| cluster.is_ready(log)) {
            assert!(Instant::now() < deadline, "a log node is not ready");
            sleep(Duration::from_millis(1)).await;
        }
        assert!(hosts(&cluster).len() >= 2, "only {:?} has the parked file", hosts(&cluster));
    }
    cluster.boot(&shard);
    until_erased(&client).await;
    assert_erased_and_whole(&cluster, &client).await;
}

/// Restarts a log node with its parked file changed, and waits until every log node is ready.
async fn return_with(cluster: &Arc<Cluster>, log: &Address, change: impl FnOnce(&mut DiskImage, String)) {
    cluster.cut_power(log);
    let mut image = cluster.bed.disk(log).snapshot();
    let path = image.keys().find(|path| path.starts_with("parked/")).unwrap().clone();
    change(&mut image, path);
    cluster.bed.disk(log).restore(&image);
    cluster.boot(log);
    let logs = cluster.with_role(Role::Log);
    let are_ready = async || logs.iter().all(|log| cluster.is_ready(log)).then_some(()).ok_or("not ready");
    within(seconds(60), are_ready).await.unwrap();
    sleep(seconds(10)).await;
}

#[tokio::test(start_paused = true)]
async fn damage_to_a_parked_file_is_mended_and_not_passed_on() {
    let (cluster, client, shard) = lone_replica_in_the_swap(0).await;
    let logs = cluster.with_role(Role::Log);
    within(seconds(30), async || (hosts(&cluster) == logs).then_some(()).ok_or("uncopied")).await.unwrap();
    return_with(&cluster, &logs[0], |image, path| image.get_mut(&path).unwrap()[0] ^= 1).await;
    for log in &logs[1..] {
        return_with(&cluster, log, |image, _| image.clear()).await;
    }
    cluster.boot(&shard);
    until_erased(&client).await;
    assert_erased_and_whole(&cluster, &client).await;
}

#[tokio::test(start_paused = true)]
async fn a_file_that_was_parked_without_a_checksum_is_still_copied_and_fetched() {
    let (cluster, client, shard) = lone_replica_in_the_swap(0).await;
    let logs = cluster.with_role(Role::Log);
    within(seconds(30), async || (hosts(&cluster) == logs).then_some(()).ok_or("uncopied")).await.unwrap();
    return_with(&cluster, &logs[0], |image, path| {
        let bytes = image.remove(&path).unwrap();
        image.insert(path.strip_suffix(".checked").unwrap().into(), bytes[..bytes.len() - 4].to_vec());
        logs[1..].iter().for_each(|log| cluster.bed.disk(log).remove("parked").unwrap());
    })
    .await;
    return_with(&cluster, &logs[0], |image, _| image.clear()).await;
    cluster.boot(&shard);
    until_erased(&client).await;
    assert_erased_and_whole(&cluster, &client).await;
}

#[tokio::test(start_paused = true)]
async fn damage_to_a_file_that_was_parked_without_a_checksum_never_replaces_a_sound_copy() {
    for damaged in [1, 2] {
        let (cluster, client, shard) = lone_replica_in_the_swap(0).await;
        let logs = cluster.with_role(Role::Log);
        let is_copied = async || (hosts(&cluster) == logs).then_some(()).ok_or("uncopied");
        within(seconds(30), is_copied).await.unwrap();
        for (place, log) in logs.iter().enumerate() {
            cluster.cut_power(log);
            let mut image = cluster.bed.disk(log).snapshot();
            let path = image.keys().find(|path| path.starts_with("parked/")).unwrap().clone();
            let mut bytes = image.remove(&path).unwrap();
            bytes.truncate(bytes.len() - 4);
            bytes[0] ^= u8::from(place < damaged);
            image.insert(path.strip_suffix(".checked").unwrap().into(), bytes);
            cluster.bed.disk(log).restore(&image);
        }
        logs.iter().for_each(|log| cluster.boot(log));
        return_with(&cluster, &logs[0], |_, _| {}).await;
        for log in logs.iter().rev() {
            return_with(&cluster, log, |image, _| image.clear()).await;
        }
        cluster.boot(&shard);
        until_erased(&client).await;
        assert_erased_and_whole(&cluster, &client).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_last_copy_of_a_parked_file_holds_no_log_node_back_and_is_copied_once_it_reads() {
    let (cluster, client, shard) = lone_replica_in_the_swap(0).await;
    let logs = cluster.with_role(Role::Log);
    let host = hosts(&cluster).remove(0);
    let disk = cluster.bed.disk(&host);
    let path = format!("parked/{}", disk.list("parked").unwrap()[0]);
    disk.set_bad_sector(&path, Some(0)).unwrap();
    logs.iter().filter(|log| **log != host).for_each(|log| cluster.bed.disk(log).remove("parked").unwrap());
    sleep(seconds(20)).await;
    assert!(logs.iter().all(|log| cluster.is_ready(log)));

    disk.set_bad_sector(&path, None).unwrap();
    within(seconds(20), async || (hosts(&cluster) == logs).then_some(()).ok_or("uncopied")).await.unwrap();
    cluster.boot(&shard);
    until_erased(&client).await;
    assert_erased_and_whole(&cluster, &client).await;
}

#[tokio::test(start_paused = true)]
async fn a_host_cannot_read_a_parked_file_and_lets_go_of_it_once_the_shard_is_replaced() {
    let (cluster, client) = already_too_full(2).await;
    begin_erasure(&client).await;
    let (shard, _) = cut_power_in_the_swap(&cluster, CHANGES_TO_REMOVE_THE_OLD_FILE).await;
    let mut image = cluster.bed.disk(&hosts(&cluster)[0]).snapshot();
    image.retain(|path, _| path.starts_with("parked/"));
    let id = filings::id(FIRST_BIG + 1);
    let has_id = |bytes: &Vec<u8>| bytes.windows(id.len()).any(|window| window == id.as_bytes());
    assert!(!image.values().any(has_id));

    cluster.retire(&shard);
    cluster.add(Role::Shard, true);
    within(seconds(120), async || hosts(&cluster).is_empty().then_some(()).ok_or(())).await.unwrap();
    until_erased(&client).await;
    SECRET.ensure_gone(&cluster).unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_catches_up_on_a_small_disk_saves_files_that_it_can_rewrite_when_full() {
    const DISK_BYTES: u64 = 80 << 20;
    let shape = Shape { voters: 1, partitions: 1, replicas: 2, gateways: 1, ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    sleep(seconds(7)).await;
    let away = &replicas(&cluster, 0).await[0];
    cluster.cut_power(away);
    cluster.bed.disk(away).set_capacity(DISK_BYTES);
    let tokens = Tokens::new(vec![0.25; 500 * DIMENSIONS], DIMENSIONS);
    for first in (FIRST_BIG..).step_by(50).take((18 << 20) / (50 * 500 * (DIMENSIONS + 2))) {
        let put = |number| Op::put_tokens(filings::id(number), Revision(1), tokens.clone());
        client.write(Index::Token, Vec::from_iter((first..first + 50).map(put)).into()).await.unwrap();
    }
    cluster.boot(away);
    cluster.until_healthy(seconds(30)).await.unwrap();
    sleep(seconds(7)).await;

    let sizes = Vec::from_iter(cluster.bed.disk(away).snapshot().values().map(|bytes| bytes.len() as u64));
    assert!(sizes.iter().sum::<u64>() > DISK_BYTES / 5, "{sizes:?}");
    assert!(sizes.iter().all(|&size| size < DISK_BYTES / 10), "{sizes:?}");
}

#[tokio::test(start_paused = true)]
async fn a_filling_log_refuses_holds_then_puts_but_not_deletes_and_serves_again_once_it_can_be_trimmed() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    cluster.with_role(Role::Log).iter().for_each(|log| cluster.bed.disk(log).set_capacity(CAPACITY));
    let query = SearchRequest { limit: Some(20), ..filings::query(0) };
    let cited = client.search(query.clone()).await.unwrap();
    // With one replica of two away, the log may not be trimmed.
    let absent = replicas(&cluster, 0).await.remove(0);
    cluster.cut_power(&absent);

    let (saved, _) = fill(&client, Duration::ZERO).await;
    let session = delete(&client, saved.start).await.unwrap();
    assert_eq!(count_held(&client, saved.start..saved.end + 1, session).await, saved.clone().count() - 1);
    assert_repeats(&client, &query, &cited).await;

    cluster.boot(&absent);
    let session = within(seconds(60), async || put_big(&client, saved.end).await).await.unwrap();
    within(seconds(60), async || hold(&client).await).await.unwrap();
    cluster.kill(&replicas(&cluster, 0).await.remove(1));
    assert_eq!(count_held(&client, saved.start..saved.end + 1, session).await, saved.count());
}

#[tokio::test(start_paused = true)]
async fn a_search_with_a_session_is_answered_while_another_program_fills_every_disk() {
    let (cluster, client) = loaded(Shape { partitions: 1, gateways: 1, ..Shape::default() }).await;
    let search = async |session| {
        let answer = client.search(SearchRequest { session: Some(session), ..filings::query(0) }).await;
        assert!(!answer.unwrap().hits.is_empty());
    };
    let mut session = Session::default();
    for number in FIRST_BIG..FIRST_BIG + 50 {
        session = put_big(&client, number).await.unwrap();
    }
    for number in FIRST_BIG..FIRST_BIG + 30 {
        cluster.all().iter().for_each(|node| cluster.bed.disk(node).fill());
        search(session).await;
        session = delete(&client, number).await.unwrap();
        sleep(seconds(1)).await;
    }

    // With no reserve either, the log stands still just after a write.
    session = delete(&client, FIRST_BIG + 30).await.unwrap();
    cluster.with_role(Role::Log).iter().for_each(|log| cluster.bed.disk(log).set_capacity(0));
    for _ in 0..30 {
        search(session).await;
        sleep(seconds(1)).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the deletes freed nothing")]
async fn deletes_free_a_disk_that_another_program_has_filled() {
    let (cluster, client) = loaded(small(1)).await;
    for number in IN_LARGE_FILE {
        put_big(&client, number).await.unwrap();
    }
    sleep(seconds(10)).await;
    let disk = cluster.bed.disk(&cluster.with_role(Role::Shard)[0]);
    let full_bytes = disk.used_bytes();
    disk.fill();
    let deletes = IN_LARGE_FILE.map(|number| Op::delete(filings::id(number), Revision(1)));
    client.write(Index::Keyword, Vec::from_iter(deletes).into()).await.unwrap();
    sleep(seconds(90)).await;
    assert!(disk.used_bytes() < full_bytes - 300_000, "the deletes freed nothing");
}

#[tokio::test(start_paused = true)]
async fn distinct_words_or_names_that_fill_their_share_of_memory_stop_keyword_puts_until_they_are_deleted() {
    let (cluster, client) = loaded(small(1)).await;
    cluster.limit_memory(&cluster.with_role(Role::Shard)[0], 4 << 20);
    cluster.until_healthy(seconds(60)).await.unwrap();
    let mut next = FIRST_BIG;
    for are_names in [false, true] {
        let put = async |number: u64| {
            let words = Vec::from_iter((0..1000).map(|word| format!("w{number}x{word}")));
            let fields = serde_json::Map::from_iter(
                words.iter().filter(|_| are_names).map(|it| (it.clone(), 1.into())),
            );
            let text = if are_names { "denied".into() } else { words.join(" ") };
            let op = serde_json::json!({"op": "put", "id": filings::id(number), "revision": 1, "text": text, "fields": fields});
            write(&client, Index::Keyword, serde_json::from_str(&op.to_string()).unwrap()).await
        };
        let first = next;
        let failure = loop {
            match put(next).await {
                Ok(_) => next += 1,
                Err(failure) => break failure,
            }
            assert!(next < first + 15, "puts went on past the bound");
            sleep(seconds(2)).await;
        };
        assert!(next > first && failure.to_string().contains("distinct words"), "{failure}");
        assert_eq!(failure.code(), Some(ErrorCode::Overloaded));
        write(&client, Index::Dense, filings::put(Index::Dense, first, 1)).await.unwrap();
        let deletes =
            Vec::from_iter((first..next).map(|number| Op::delete(filings::id(number), Revision(1))));
        client.write(Index::Keyword, deletes.into()).await.unwrap();
        sleep(seconds(30)).await;
        put(next).await.unwrap();
        next += 1;
    }
}

/// Fills a disk with short filings, withholds them by a rule, and settles them as sealed.
async fn fill_and_seal_by_filter(vectors: &[Index]) {
    const BATCH: u64 = 200;
    let (cluster, client) = loaded(small(1)).await;
    cluster.bed.disk(&cluster.with_role(Role::Shard)[0]).set_capacity(CAPACITY);
    let put = async |from| {
        let short = |number| json!({"op": "put", "id": filings::id(number), "revision": 1, "text": "denied", "fields": {"docket": "sealed"}});
        for &index in vectors {
            let puts = (from..from + BATCH).map(|number| filings::put(index, number, 1));
            client.write(index, Vec::from_iter(puts).into()).await?;
        }
        let request = json!({"ops": Vec::from_iter((from..from + BATCH).map(short))});
        client.write(Index::Keyword, from_value(request).unwrap()).await
    };
    let mut next = FIRST_BIG;
    while within(seconds(15), async || put(next).await).await.is_ok() {
        next += BATCH;
    }
    let seal = client.call(move |gateway| async move {
        let mut cursor = None;
        loop {
            let request = from_value(json!({"filter": {"docket": "sealed"}, "forever": true})).unwrap();
            cursor = gateway.seal(SealOrderRequest { cursor, ..request }).await?.cursor;
            if cursor.is_none() {
                break;
            }
        }
        loop {
            let page = gateway.doubts(DoubtQuery { cursor, ..DoubtQuery::default() }).await?;
            for filings in page.filings.chunks(SettleRequest::MAX_LOOKS) {
                let looks = filings.iter().map(|it| it.look.clone()).collect();
                gateway.settle(SettleRequest { finding: Finding::Sealed, whole: false, looks }).await?;
            }
            cursor = page.cursor;
            if cursor.is_none() {
                return Ok(());
            }
        }
    });
    seal.await.unwrap();
    sleep(seconds(120)).await;
    if let Err(failure) = put_big(&client, next + BATCH).await {
        assert!(failure.to_string().contains("disks are nearly full"), "{failure}");
        panic!("the seal freed nothing");
    }
}

#[test]
fn a_seal_by_filter_frees_a_disk_that_short_filings_have_filled() {
    block_on(fill_and_seal_by_filter(&[Index::Dense, Index::Token]));
}

#[test]
fn a_seal_by_filter_frees_a_full_disk_of_filings_that_have_no_tokens() {
    block_on(fill_and_seal_by_filter(&[Index::Dense]));
}

#[tokio::test(start_paused = true)]
async fn vectors_that_wait_in_the_log_are_not_refused_while_the_disk_has_room_for_them() {
    const DISK_BYTES: u64 = 20 << 20;
    let (cluster, client) = loaded(small(1)).await;
    let shard = &cluster.with_role(Role::Shard)[0];
    cluster.delay_applying(shard, Index::Token, seconds(8));
    cluster.until_healthy(seconds(60)).await.unwrap();
    let disk = cluster.bed.disk(shard);
    disk.set_capacity(DISK_BYTES);
    let tokens = Tokens::new(vec![0.25; 500 * DIMENSIONS], DIMENSIONS);
    let put = |number| Op::put_tokens(filings::id(number), Revision(1), tokens.clone());
    for first in (FIRST_BIG..).step_by(50) {
        let batch = Vec::from_iter((first..first + 50).map(put));
        if let Err(failure) = client.write(Index::Token, batch.into()).await {
            assert!(failure.to_string().contains("disks are nearly full"), "{failure}");
            break;
        }
        sleep(Duration::from_millis(150)).await;
    }
    sleep(seconds(20)).await;
    assert!(disk.used_bytes() > DISK_BYTES / 4 * 3, "puts were refused at {} bytes", disk.used_bytes());
}

/// Filings of about 1.9 kB in all three indexes, as the benchmark's are.
#[tokio::test(start_paused = true)]
async fn a_disk_of_the_size_that_the_docs_advise_takes_its_filings() {
    const DISK_BYTES: u64 = 12 << 20;
    const BATCH: u64 = 50;
    let (cluster, client) = loaded(small(1)).await;
    let disk = cluster.bed.disk(&cluster.with_role(Role::Shard)[0]);
    disk.set_capacity(DISK_BYTES);
    sleep(seconds(7)).await;
    let text = |number| {
        let word = String::from_iter(
            StdRng::seed_from_u64(number).sample_iter(Alphanumeric).take(920).map(char::from),
        );
        Op::put_text(filings::id(number), Revision(1), word, None)
    };
    let put = async |from| {
        for index in Index::ALL {
            let put =
                |number| if index == Index::Keyword { text(number) } else { filings::put(index, number, 1) };
            client.write(index, Vec::from_iter((from..from + BATCH).map(put)).into()).await?;
        }
        Ok::<_, Failure>(())
    };
    let mut next = FIRST_BIG;
    while within(seconds(15), async || put(next).await).await.is_ok() {
        next += BATCH;
        sleep(Duration::from_millis(200)).await;
    }
    let (used_bytes, count) = (disk.used_bytes(), next - FIRST_BIG);
    assert!((1700..2100).contains(&(used_bytes / count)), "{count} filings took {used_bytes} bytes");
    assert!(used_bytes * 6 / 5 > DISK_BYTES, "puts were refused at {used_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn while_a_replica_is_away_another_may_dip_into_its_reserve_but_not_spend_it() {
    let (cluster, client) = loaded(small(3)).await;
    for number in IN_LARGE_FILE {
        put_big(&client, number).await.unwrap();
    }
    sleep(seconds(7)).await;
    let shards = cluster.with_role(Role::Shard);
    cluster.kill(&shards[0]);
    let put = async || write(&client, Index::Dense, filings::put(Index::Dense, 0, 1)).await;
    // How much is free on each of these disks when puts are first refused, as they all shrink.
    let free_at_refusal = async |shards: &[Address]| {
        let disks = Vec::from_iter(shards.iter().map(|shard| cluster.bed.disk(shard)));
        for free_bytes in (0..40).rev().map(|step| step * 25_000) {
            disks.iter().for_each(|disk| disk.set_capacity(disk.used_bytes() + free_bytes));
            sleep(seconds(11)).await;
            if put().await.is_err() {
                disks.iter().for_each(|disk| disk.set_capacity(CAPACITY));
                return free_bytes;
            }
        }
        panic!("puts went on with no room at all");
    };
    let (on_both, on_one) = (free_at_refusal(&shards[1..]).await, free_at_refusal(&shards[1..2]).await);
    assert!((on_both * 2 / 3..on_both * 5 / 6).contains(&on_one), "{on_one} against {on_both}");
}

#[tokio::test(start_paused = true)]
async fn a_shortage_that_passes_stops_no_writer_and_one_that_lasts_is_named() {
    let (cluster, client) = loaded(small(2)).await;
    for number in IN_LARGE_FILE {
        put_big(&client, number).await.unwrap();
    }
    sleep(seconds(7)).await;
    let shard = &cluster.with_role(Role::Shard)[0];
    let disk = cluster.bed.disk(shard);
    let largest_bytes = disk.snapshot().values().map(Vec::len).max().unwrap() as u64;
    disk.set_capacity(disk.used_bytes() + 2 * largest_bytes);
    sleep(seconds(11)).await;
    let put = async || write(&client, Index::Dense, filings::put(Index::Dense, 0, 1)).await;
    let take_room_of_a_file = || disk.create("replaced").unwrap().allocate(largest_bytes).unwrap();

    for _ in 0..3 {
        sleep(seconds(1)).await;
        take_room_of_a_file();
        for _ in 0..20 {
            put().await.unwrap();
            sleep(Duration::from_millis(200)).await;
        }
        disk.remove("replaced").unwrap();
    }

    take_room_of_a_file();
    sleep(seconds(12)).await;
    let cause = format!("partition 0's disks are nearly full: {shard} lacks 1 MiB of the ");
    let failure = put().await.unwrap_err();
    assert!(failure.to_string().contains(&cause), "{failure}");
    let status = client.call(|gateway| async move { gateway.status().await }).await.unwrap();
    assert!(
        status.indexes.values().all(|it| it.throttled_because.as_ref().is_some_and(|it| it.contains(&cause)))
    );
    disk.remove("replaced").unwrap();
    within(seconds(1), put).await.unwrap();
}
