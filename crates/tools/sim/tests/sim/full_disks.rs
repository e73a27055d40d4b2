//! A filling disk costs new holds and puts, and nothing else.

use std::{ops::Range, sync::Arc, time::Duration};

use rand::{Rng, SeedableRng, distr::Alphanumeric, rngs::StdRng};
use tidemark_api::{ErasurePhase, ErrorCode, HoldRequest, Op, SearchRequest, Session, Tokens};
use tidemark_check::{Failure, Gateway};
use tidemark_core::{Index, Revision};
use tidemark_sim::{Client, Cluster, DIMENSIONS, Secret, Shape, filings, within};
use tidemark_wire::map::Role;
use tokio::time::sleep;

use crate::support::*;

const CAPACITY: u64 = 3 << 20;
const FIRST_BIG: u64 = 1000;
const IN_LARGE_FILE: Range<u64> = FIRST_BIG..FIRST_BIG + 40;
const SECRET: Secret = Secret(5000);

/// About 10 kB that does not compress.
async fn put_big(client: &Client, number: u64) -> Result<Session, Failure> {
    let text: String =
        StdRng::seed_from_u64(number).sample_iter(Alphanumeric).take(12_000).map(char::from).collect();
    write(client, Index::Keyword, Op::put_text(filings::id(number), Revision(1), text, None)).await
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
    delete(client, FIRST_BIG).await.unwrap();
    client.call(|gateway| async move { gateway.erase().await }).await.unwrap();
    let has_finished = async || {
        let erasure = client.call(|gateway| async move { gateway.erasure().await }).await.unwrap();
        if erasure.phase == ErasurePhase::Finished { Ok(()) } else { Err(erasure) }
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

/// Shards whose disks already have too little room to rewrite their keyword file, which has a sealed filing.
async fn already_too_full(replicas: u16) -> (Arc<Cluster>, Client) {
    let shape =
        Shape { voters: 1, partitions: 1, replicas, gateways: 1, retention: seconds(5), ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    for index in Index::ALL {
        write(&client, index, SECRET.put(index)).await.unwrap();
    }
    for number in IN_LARGE_FILE {
        put_big(&client, number).await.unwrap();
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
    let strike = async {
        while cluster.is_ready(shard) {
            sleep(Duration::from_millis(1)).await;
        }
        // The two changes are the removal of the old file and the sync of its folder.
        disk.fail_after(2);
        sleep(seconds(1)).await;
        assert!(!has_large_file());
        cluster.cut_power(shard);
        disk.stop_failing();
        cluster.boot(shard);
    };
    tokio::join!(erase_one(&client), strike);
    cluster.until_healthy(seconds(30)).await.unwrap();
    SECRET.ensure_gone(&cluster).unwrap();
    assert_each_is_whole(&cluster, &client).await;
}

#[tokio::test(start_paused = true)]
async fn one_of_two_replicas_never_gives_up_a_file_but_erases_all_that_it_has_room_for() {
    let (cluster, client) = already_too_full(2).await;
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

/// A known issue: neither replica may be without its file, and no other node holds the new one for it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "free bytes")]
async fn two_replicas_that_are_already_too_full_are_erased() {
    let (_cluster, client) = already_too_full(2).await;
    erase_one(&client).await;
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
    for first in (FIRST_BIG..).step_by(50).take((24 << 20) / (50 * 500 * DIMENSIONS * 2)) {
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
