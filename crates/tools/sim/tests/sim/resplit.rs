//! Filings under earlier rules for words are split again by the cluster itself.

use std::sync::Arc;

use tidemark_api::{HoldRequest, SearchRequest, Status};
use tidemark_check::Gateway;
use tidemark_core::{DocKey, Index, PutStamp, Revision, record::Put};
use tidemark_env::Disk;
use tidemark_log::{LogClient, Submission};
use tidemark_sim::{Client, Cluster, Shape, filings, within};
use tidemark_text::Rules;
use tidemark_wire::{Address, map::NodeState};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use crate::support::*;

/// Puts filings as a restore of an old backup does. Only the newest rules find `immunity` in them.
async fn put_old_filings(cluster: &Arc<Cluster>, client: &Client, count: u64) {
    let numbers = Vec::from_iter(FILINGS.end..FILINGS.end + count);
    for index in [Index::Dense, Index::Token] {
        for numbers in numbers.chunks(5000) {
            let ops = Vec::from_iter(numbers.iter().map(|&number| filings::put(index, number, 1)));
            client.write(index, ops.into()).await.unwrap();
        }
    }
    let put = |&number: &u64| {
        let id = filings::id(number);
        let text = format!("immu\u{fffe}nity{}", " barred".repeat(number as usize % 7));
        let content = tidemark_keyword::encode_under(Rules::Fifth, &text, "{}");
        Put { key: DocKey::of(&id), id, revision: Revision(1), stamp: PutStamp::ZERO, content }
    };
    submit(cluster, Submission { puts: numbers.iter().map(put).collect(), ..Submission::default() }).await;
}

async fn submit(cluster: &Arc<Cluster>, submission: Submission) {
    let map = watch::channel(Arc::new(cluster.map().await.unwrap()));
    let log = LogClient::new(cluster.bed.env("restore:1"), cluster.operator.clone(), map.1);
    log.submit(Index::Keyword, submission, Instant::now() + seconds(20)).await.unwrap();
}

async fn status(client: &Client) -> Status {
    client.call(async |gateway| gateway.status().await).await.unwrap()
}

async fn until_none_is_left(client: &Client) {
    let is_done = async || match status(client).await.documents_to_resplit {
        0 => Ok(()),
        left => Err(left),
    };
    within(seconds(60), is_done).await.unwrap();
}

fn query() -> SearchRequest {
    serde_json::from_str(r#"{"text": "immunity", "total": true, "limit": 50}"#).unwrap()
}

#[tokio::test(start_paused = true)]
async fn replicas_give_the_same_bits_although_the_one_with_the_job_keeps_losing_power() {
    const OLD: u64 = 15_000;
    let (cluster, client) = loaded(Shape { voters: 1, partitions: 1, gateways: 1, ..Shape::default() }).await;
    let shards = replicas(&cluster, 0).await;
    // Lag slows the job down, so that it lasts through the faults.
    shards.iter().for_each(|shard| cluster.delay_applying(shard, Index::Keyword, seconds(2)));
    cluster.until_healthy(seconds(60)).await.unwrap();
    put_old_filings(&cluster, &client, OLD).await;
    sleep(seconds(6)).await;

    let mut answers = Vec::new();
    for round in 0..3 {
        let first = &shards[round % 2];
        let second = &shards[1 - round % 2];
        cluster.cut_power(first);
        let answer = client.search(query()).await.unwrap();
        client
            .place_hold(HoldRequest { at: Some(answer.at()), ttl_seconds: 3600, ..HoldRequest::default() })
            .await
            .unwrap();
        cluster.boot(first);
        sleep(seconds(5)).await;
        cluster.bed.speed(second).pause();
        assert_repeats(&client, &query(), &answer).await;
        cluster.bed.speed(second).resume();
        answers.push(answer);
    }
    let totals = Vec::from_iter(answers.iter().map(|answer| answer.total.unwrap()));
    assert!(totals[0] < totals[2] && totals[2] < OLD, "the faults missed the job: {totals:?}");

    until_none_is_left(&client).await;
    assert_eq!(client.search(query()).await.unwrap().total, Some(OLD));
    let since = Some(answers[0].session);
    assert_eq!(client.search(SearchRequest { since, ..query() }).await.unwrap().total, Some(0));
    for answer in &answers {
        assert_repeats(&client, &query(), answer).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_job_waits_while_any_replica_is_short_of_disk_and_the_status_says_so() {
    let (cluster, client) = loaded(Shape { voters: 1, partitions: 1, gateways: 1, ..Shape::default() }).await;
    let disk = cluster.bed.disk(&replicas(&cluster, 0).await[1]);
    let capacity = 20 << 20;
    disk.set_capacity(capacity);
    disk.replace("other", &vec![0; capacity as usize * 82 / 100]).unwrap();
    sleep(seconds(2)).await;
    put_old_filings(&cluster, &client, 100).await;
    sleep(seconds(10)).await;
    let waiting = status(&client).await;
    assert_eq!((waiting.documents_to_resplit, waiting.resplit_lacks_room), (100, true));

    disk.set_capacity(2 * capacity);
    until_none_is_left(&client).await;
    assert!(!status(&client).await.resplit_lacks_room);
}

#[tokio::test(start_paused = true)]
async fn children_get_the_new_words_from_a_parent_that_was_away_during_the_job() {
    const OLD: u64 = 300;
    let (cluster, client) = loaded(Shape { voters: 1, partitions: 1, gateways: 1, ..Shape::default() }).await;
    let shards = replicas(&cluster, 0).await;
    sleep(seconds(10)).await;
    cluster.kill(&shards[1]);
    sleep(seconds(6)).await;
    put_old_filings(&cluster, &client, OLD).await;
    sleep(seconds(12)).await;
    let answer = client.search(query()).await.unwrap();
    assert_eq!(answer.total, Some(OLD));
    let hold = HoldRequest { at: Some(answer.at()), ttl_seconds: 3600, ..HoldRequest::default() };
    client.place_hold(hold).await.unwrap();

    cluster.add_shards_for(3, true).await.unwrap();
    sleep(seconds(3)).await;
    cluster.kill(&shards[0]);
    cluster.begin_split(2).await.unwrap();
    cluster.boot(&shards[1]);
    assert_eq!(cluster.until_split_ends().await.unwrap(), 2);
    assert_repeats(&client, &query(), &answer).await;
}

async fn until_children_are_ready(cluster: &Cluster, count: usize) -> Vec<Address> {
    let ready = async || {
        let mut members = cluster.map().await.unwrap().members;
        members.retain(|it| it.state == NodeState::Ready && it.partition.is_some_and(|it| it.factor == 2));
        let ready = Vec::from_iter(members.into_iter().map(|it| it.address));
        Some(ready).filter(|it| it.len() == count).ok_or("the children are not ready")
    };
    within(seconds(20), ready).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_parent_lends_its_files_although_it_applies_no_new_commit() {
    let (cluster, _) = loaded(Shape { voters: 1, partitions: 1, gateways: 1, ..Shape::default() }).await;
    for shard in replicas(&cluster, 0).await {
        cluster.delay_applying(&shard, Index::Keyword, seconds(60));
    }
    sleep(seconds(80)).await;
    cluster.add_shards_for(2, true).await.unwrap();
    cluster.begin_split(2).await.unwrap();
    until_children_are_ready(&cluster, 4).await;
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_child_that_returns_in_the_next_split_follows_its_parents_directives() {
    const OLD: u64 = 300;
    let (cluster, client) = loaded(Shape { voters: 1, partitions: 1, gateways: 1, ..Shape::default() }).await;
    let before = cluster.all();
    cluster.add_shards_for(2, true).await.unwrap();
    let spares = Vec::from_iter(cluster.all().into_iter().filter(|it| !before.contains(it)));
    sleep(seconds(10)).await;
    // Without this one, the split can't switch.
    cluster.kill(&spares[0]);
    cluster.begin_split(2).await.unwrap();
    let children = until_children_are_ready(&cluster, 3).await;
    put_old_filings(&cluster, &client, OLD).await;
    sleep(seconds(10)).await;
    children.iter().for_each(|child| cluster.kill(child));
    cluster.cancel_split(1).await.unwrap();
    sleep(seconds(10)).await;
    let answer = client.search(query()).await.unwrap();
    assert_eq!(answer.total, Some(OLD));
    let hold = HoldRequest { at: Some(answer.at()), ttl_seconds: 3600, ..HoldRequest::default() };
    client.place_hold(hold).await.unwrap();

    // They begin the next split before their copies are removed.
    spares.iter().for_each(|spare| cluster.boot(spare));
    cluster.begin_split(2).await.unwrap();
    assert_eq!(cluster.until_split_ends().await.unwrap(), 2);
    assert_repeats(&client, &query(), &answer).await;
}

#[tokio::test(start_paused = true)]
async fn a_split_in_the_middle_of_the_job_keeps_a_holds_bits_and_the_children_finish_it() {
    const OLD: u64 = 7000;
    let (cluster, client) = loaded(Shape { voters: 1, partitions: 1, gateways: 1, ..Shape::default() }).await;
    for shard in replicas(&cluster, 0).await {
        cluster.delay_applying(&shard, Index::Keyword, seconds(2));
    }
    cluster.add_shards_for(2, true).await.unwrap();
    cluster.until_healthy(seconds(60)).await.unwrap();
    put_old_filings(&cluster, &client, OLD).await;
    sleep(seconds(8)).await;
    cluster.begin_split(2).await.unwrap();
    let answer = client.search(query()).await.unwrap();
    assert!((1..OLD).contains(&answer.total.unwrap()), "the split missed the job: {:?}", answer.total);
    let hold = HoldRequest { at: Some(answer.at()), ttl_seconds: 3600, ..HoldRequest::default() };
    client.place_hold(hold).await.unwrap();

    assert_eq!(cluster.until_split_ends().await.unwrap(), 2);
    until_none_is_left(&client).await;
    assert_eq!(client.search(query()).await.unwrap().total, Some(OLD));
    assert_repeats(&client, &query(), &answer).await;
}

#[tokio::test(start_paused = true)]
async fn children_that_version_0_4_0_filled_before_its_resplit_are_filled_again() {
    const OLD: u64 = 300;
    let (cluster, client) = loaded(Shape { voters: 1, partitions: 1, gateways: 1, ..Shape::default() }).await;
    let before = cluster.all();
    cluster.add_shards_for(2, true).await.unwrap();
    let spares = Vec::from_iter(cluster.all().into_iter().filter(|it| !before.contains(it)));
    sleep(seconds(10)).await;
    // Without this one, the split can't switch.
    cluster.kill(&spares[0]);
    cluster.begin_split(2).await.unwrap();
    let children = until_children_are_ready(&cluster, 3).await;
    put_old_filings(&cluster, &client, OLD).await;
    // In postcard: kind 3, slots 0 to 4,096, 300 rows and 1 MiB.
    let directive = vec![3_u8, 0, 0x80, 0x20, 0xac, 0x02, 0x80, 0x80, 0x40];
    submit(&cluster, Submission { directives: vec![directive.into()], ..Submission::default() }).await;
    sleep(seconds(10)).await;
    let answer = client.search(query()).await.unwrap();
    assert_eq!(answer.total, Some(OLD));
    let hold = HoldRequest { at: Some(answer.at()), ttl_seconds: 3600, ..HoldRequest::default() };
    client.place_hold(hold).await.unwrap();

    cluster.all().iter().for_each(|node| cluster.kill(node));
    // That version left no such note.
    children.iter().for_each(|child| cluster.bed.disk(child).remove("store/copied").unwrap());
    cluster.all().iter().for_each(|node| cluster.boot(node));
    assert_eq!(cluster.until_split_ends().await.unwrap(), 2);
    assert_repeats(&client, &query(), &answer).await;
}
