//! The log should save no more new words than a shard has memory for.

use serde_json::{Value, json};
use tidemark_api::{ErrorCode, HoldRequest, Op};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_sim::{Shape, filings};
use tidemark_wire::map::Role;
use tokio::time::sleep;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn puts_wait_while_the_words_that_are_yet_to_be_applied_may_fill_a_shard() {
    let (cluster, client) =
        loaded(Shape { voters: 1, partitions: 1, replicas: 1, gateways: 1, ..Shape::default() }).await;
    let shard = &cluster.with_role(Role::Shard)[0];
    cluster.limit_memory(shard, 4 << 20);
    cluster.delay_applying(shard, Index::Keyword, seconds(8));
    cluster.until_healthy(seconds(60)).await.unwrap();
    // All of them would take the whole memory.
    for number in 1000..1040 {
        let text = String::from_iter((0..1000).map(|word| format!("w{number}x{word} ")));
        let put = Op::put_text(filings::id(number), Revision(1), text, None);
        if let Err(failure) = write(&client, Index::Keyword, put).await {
            return assert_eq!(failure.code(), Some(ErrorCode::IndexLagging));
        }
        sleep(seconds(1) / 10).await;
    }
    panic!("every put was saved");
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_must_go_alone_is_saved_while_small_puts_go_on() {
    let (cluster, client) =
        loaded(Shape { voters: 1, partitions: 1, replicas: 1, gateways: 1, ..Shape::default() }).await;
    let shard = &cluster.with_role(Role::Shard)[0];
    cluster.limit_memory(shard, 4 << 20);
    cluster.delay_applying(shard, Index::Keyword, seconds(1) / 2);
    cluster.until_healthy(seconds(60)).await.unwrap();
    let put = async |number: u64, words: usize| {
        let put = Op::put_text(filings::id(number), Revision(1), "denied ".repeat(words), None);
        write(&client, Index::Keyword, put).await
    };
    let small = async {
        for number in 1000..1080 {
            put(number, 1).await.unwrap();
            sleep(seconds(1) / 10).await;
        }
    };
    let large = async {
        sleep(seconds(1)).await;
        put(2000, 15_000).await.expect("the large batch has its turn");
    };
    tokio::join!(small, large);
}

fn new_words(number: u64, count: usize) -> Op {
    let text = String::from_iter((0..count).map(|word| format!("w{number}x{word} ")));
    Op::put_text(filings::id(number), Revision(1), text, None)
}

#[tokio::test(start_paused = true)]
async fn batches_that_have_waited_for_their_turn_are_refused_once_earlier_ones_have_filled_the_memory() {
    let (cluster, client) =
        loaded(Shape { voters: 1, partitions: 1, replicas: 1, gateways: 1, ..Shape::default() }).await;
    cluster.limit_memory(&cluster.with_role(Role::Shard)[0], 4 << 20);
    cluster.until_healthy(seconds(60)).await.unwrap();
    // Each takes nearly a quarter of it.
    let puts = (1000..1016).map(|number| write(&client, Index::Keyword, new_words(number, 10_000)));
    let refusals = Vec::from_iter(futures::future::join_all(puts).await.into_iter().filter_map(Result::err));
    assert_eq!(refusals.len(), 15);
    assert!(refusals.iter().all(|it| it.to_string().contains("distinct words")), "{refusals:?}");
}

#[tokio::test(start_paused = true)]
async fn no_gateway_saves_a_batch_with_more_distinct_words_than_its_share() {
    let (cluster, _) =
        loaded(Shape { voters: 1, partitions: 1, replicas: 1, gateways: 3, ..Shape::default() }).await;
    cluster.limit_memory(&cluster.with_role(Role::Shard)[0], 4 << 20);
    cluster.until_healthy(seconds(60)).await.unwrap();
    for (number, client) in (1000..).zip(cluster.clients()) {
        let failure = write(&client, Index::Keyword, new_words(number, 8000)).await.unwrap_err();
        assert_eq!(failure.code(), Some(ErrorCode::TooLarge));
        assert!(failure.to_string().contains("over 3640 distinct words"), "{failure}");
        let ordinary = Op::put_text(filings::id(number), Revision(1), "motion denied ".repeat(8000), None);
        write(&client, Index::Keyword, ordinary).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_batch_must_come_in_parts_once_words_take_half_their_share() {
    let (cluster, client) =
        loaded(Shape { voters: 1, partitions: 1, replicas: 1, gateways: 1, ..Shape::default() }).await;
    cluster.limit_memory(&cluster.with_role(Role::Shard)[0], 4 << 20);
    cluster.until_healthy(seconds(60)).await.unwrap();
    write(&client, Index::Keyword, new_words(1000, 8000)).await.unwrap();
    let failure = write(&client, Index::Keyword, new_words(1001, 8000)).await.unwrap_err();
    assert!(failure.to_string().contains("only 65536 bytes of text"), "{failure}");
    write(&client, Index::Keyword, new_words(1001, 1000)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_restarted_gateway_allows_for_the_words_that_it_had_saved() {
    let (cluster, client) =
        loaded(Shape { voters: 1, partitions: 1, replicas: 1, gateways: 1, ..Shape::default() }).await;
    let shard = &cluster.with_role(Role::Shard)[0];
    cluster.limit_memory(shard, 4 << 20);
    cluster.delay_applying(shard, Index::Keyword, seconds(9));
    cluster.until_healthy(seconds(60)).await.unwrap();
    write(&client, Index::Keyword, new_words(1000, 10_000)).await.unwrap();

    cluster.kill(&client.address);
    cluster.boot(&client.address);
    sleep(seconds(1)).await;
    let failure = write(&client, Index::Keyword, new_words(1001, 10_000)).await.unwrap_err();
    assert!(failure.to_string().contains("has yet to apply as much text"), "{failure}");
}

/// Fills the shard's share with names of fields, deletes those filings, and puts another.
async fn fill_with_names_and_delete(is_held: bool) {
    let shape = Shape { voters: 1, partitions: 1, replicas: 1, retention: seconds(5), ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    cluster.limit_memory(&cluster.with_role(Role::Shard)[0], 4 << 20);
    cluster.until_healthy(seconds(60)).await.unwrap();
    let put = async |number: u64| {
        let fields = Value::from_iter((0..1000).map(|name| (format!("f{number}x{name}"), 1)));
        let op = json!({"op": "put", "id": filings::id(number), "revision": 1, "text": "denied", "fields": fields});
        write(&client, Index::Keyword, serde_json::from_str(&op.to_string()).unwrap()).await
    };
    let mut next = 1000;
    while put(next).await.is_ok() {
        next += 1;
        assert!(next < 1015, "puts went on past the bound");
        sleep(seconds(2)).await;
    }
    if is_held {
        client.place_hold(HoldRequest { ttl_seconds: 3600, ..HoldRequest::default() }).await.unwrap();
    }
    for number in 1000..next {
        delete(&client, number).await.unwrap();
    }
    sleep(seconds(120)).await;
    if let Err(failure) = put(next).await {
        assert!(failure.to_string().contains("distinct words"), "{failure}");
        panic!("deleted names still count");
    }
}

#[tokio::test(start_paused = true)]
async fn deletes_free_the_memory_of_names() {
    fill_with_names_and_delete(false).await;
}

/// An open bug: see journal/bugs/hold-keeps-deleted-names.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "deleted names still count")]
async fn deletes_free_the_memory_of_names_under_a_hold() {
    fill_with_names_and_delete(true).await;
}
