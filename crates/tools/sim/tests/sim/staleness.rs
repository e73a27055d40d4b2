//! Staleness is neither understated nor much overstated, over stretches of time too long for real clusters.

use std::{ops::Range, sync::Arc, time::Duration};

use tidemark_api::{
    ErrorCode, Op, ReceiptRequest, SearchRequest, SearchResponse, Wait, WaiverRequest, WriteRequest,
};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision, Timestamp};
use tidemark_env::Clock;
use tidemark_gateway::Caller;
use tidemark_sim::{Client, Cluster, Shape, block_on, filings};
use tidemark_wire::{Call, map::Role, shard::Gather};
use tokio::time::sleep;

use crate::support::*;

const JUMP_MS: i64 = 15 * 60 * 1000;

fn small() -> Shape {
    Shape { replicas: 1, gateways: 1, ..Shape::default() }
}

async fn put(client: &Client, index: Index, numbers: Range<u64>, revision: u64) {
    let ops = Vec::from_iter(numbers.map(|number| filings::put(index, number, revision)));
    client.write(index, WriteRequest { wait: Some(Wait::Searchable), ..ops.into() }).await.unwrap();
}

async fn send_watermark(client: &Client, index: Index, time: Timestamp) {
    let (writer, wait) = (Some("fleet".into()), Some(Wait::Searchable));
    let request = WriteRequest { writer, complete_through: Some(time), wait, ..WriteRequest::default() };
    client.write(index, request).await.unwrap();
}

fn true_time(cluster: &Cluster) -> Timestamp {
    cluster.bed.clock("writer:1").now()
}

async fn search(client: &Client) -> SearchResponse {
    client.search(filings::query(0)).await.unwrap()
}

fn limited(limit_ms: u64) -> SearchRequest {
    SearchRequest { max_staleness_ms: Some(limit_ms), ..filings::query(0) }
}

fn set_log_clocks(cluster: &Cluster, count: usize, skew_ms: i64) {
    cluster.with_role(Role::Log)[..count].iter().for_each(|log| cluster.bed.clock(log).set_skew_ms(skew_ms));
}

async fn restart(cluster: &Arc<Cluster>, roles: &[Role]) {
    let nodes = Vec::from_iter(roles.iter().flat_map(|&role| cluster.with_role(role)));
    nodes.iter().for_each(|node| cluster.kill(node));
    sleep(seconds(1)).await;
    nodes.iter().for_each(|node| cluster.boot(node));
    cluster.until_healthy(seconds(30)).await.unwrap();
}

#[track_caller]
fn assert_about(staleness_ms: u64, least_ms: u64) {
    assert!((least_ms..least_ms + 1000).contains(&staleness_ms), "{staleness_ms} ms for {least_ms}");
}

#[test]
fn neither_a_watermark_nor_time_hides_missing_filings_and_a_doomed_search_does_not_gather() {
    block_on(async {
        let (cluster, client) = loaded(Shape { voters: 1, ..small() }).await;
        put(&client, Index::Keyword, 100..150, 1).await;
        for (wait, total_ms) in [(60, 60_000), (550, 610_000)] {
            sleep(seconds(wait)).await;
            send_watermark(&client, Index::Token, true_time(&cluster)).await;
            assert_about(search(&client).await.stages.token.staleness_ms, total_ms);
        }
        let gathers = || cluster.traffic(&client.address).methods[&Gather::METHOD].calls_made;
        let before = gathers();
        assert_eq!(client.search(limited(2000)).await.unwrap_err().code(), Some(ErrorCode::TooStale));
        assert_eq!(gathers(), before);
    });
}

#[test]
fn a_writer_that_inherits_older_work_moves_its_watermark_back() {
    block_on(async {
        let (cluster, client) = loaded(small()).await;
        for behind_ms in [0, 600_000, 0] {
            send_watermark(&client, Index::Dense, true_time(&cluster).minus_millis(behind_ms)).await;
            assert_about(search(&client).await.staleness_ms, behind_ms);
        }
    });
}

#[test]
fn clocks_that_jump_ahead_and_return_hide_nothing_and_leave_no_trace() {
    for (jumping, loses_a_node) in [(2, None), (3, None), (2, Some(0)), (2, Some(1)), (2, Some(2))] {
        block_on(async {
            let (cluster, client) = loaded(small()).await;
            put(&client, Index::Keyword, 100..150, 1).await;
            put(&client, Index::Dense, 100..150, 1).await;
            let since = tokio::time::Instant::now();
            sleep(seconds(5)).await;
            set_log_clocks(&cluster, jumping, JUMP_MS);
            let lost = loses_a_node.map(|place: usize| cluster.with_role(Role::Log).remove(place));
            lost.iter().for_each(|log| cluster.kill(log));
            sleep(seconds(4)).await;
            set_log_clocks(&cluster, jumping, 0);
            lost.iter().for_each(|log| cluster.boot(log));
            sleep(seconds(4)).await;
            let least_ms = since.elapsed().as_millis() as u64;
            assert!(search(&client).await.stages.token.staleness_ms >= least_ms);

            put(&client, Index::Token, 100..150, 1).await;
            for restarted in [&[][..], &[Role::Log, Role::Shard, Role::Gateway]] {
                restart(&cluster, restarted).await;
                // A writer's first watermark is aged by all the time that commit times may ever have lost.
                for index in [Index::ALL; 2].concat() {
                    send_watermark(&client, index, true_time(&cluster)).await;
                }
                assert_about(search(&client).await.staleness_ms, 0);
            }
        });
    }
}

#[test]
fn commit_times_follow_clocks_that_stay_ahead() {
    block_on(async {
        let (cluster, client) = loaded(small()).await;
        cluster.all().iter().for_each(|node| cluster.bed.clock(node).set_skew_ms(JUMP_MS));
        sleep(seconds(2)).await;
        assert!(client.search(limited(2000)).await.unwrap_err().to_string().contains("have jumped"));
        sleep(seconds(20)).await;
        assert_about(search(&client).await.staleness_ms, 0);
    });
}

#[test]
fn an_outage_counts_in_full_though_every_clock_was_set_back_during_it() {
    block_on(async {
        let (cluster, client) = loaded(small()).await;
        put(&client, Index::Keyword, 100..101, 1).await;
        let (since, logs) = (tokio::time::Instant::now(), cluster.with_role(Role::Log));
        sleep(seconds(2)).await;
        logs.iter().for_each(|log| cluster.bed.speed(log).pause());
        sleep(seconds(40)).await;
        cluster.all().iter().for_each(|node| cluster.bed.clock(node).set_skew_ms(-30_000));
        logs.iter().for_each(|log| cluster.bed.speed(log).resume());
        restart(&cluster, &[Role::Gateway]).await;
        sleep(seconds(3)).await;
        let least_ms = since.elapsed().as_millis() as u64;
        assert!(search(&client).await.stages.token.staleness_ms >= least_ms);
    });
}

#[test]
fn restarts_on_slow_links_add_nothing_to_an_old_gap() {
    block_on(async {
        let (cluster, client) = loaded(small()).await;
        put(&client, Index::Keyword, 100..101, 1).await;
        let (since, logs) = (tokio::time::Instant::now(), cluster.with_role(Role::Log));
        for delay_ms in [[100, 0]; 15].concat() {
            let delay = Duration::from_millis(delay_ms);
            logs.iter().for_each(|log| cluster.bed.network.set_extra_delay(log, delay));
            restart(&cluster, if delay_ms > 0 { &[Role::Log] } else { &[] }).await;
        }
        let least_ms = since.elapsed().as_millis() as u64;
        assert_about(search(&client).await.stages.token.staleness_ms, least_ms);
    });
}

#[test]
fn a_gateway_that_was_paused_does_not_add_the_pause_to_a_cursors_age() {
    block_on(async {
        let (cluster, paused) = loaded(Shape { gateways: 2, ..small() }).await;
        let other = cluster.clients().remove(1);
        cluster.bed.speed(&paused.address).pause();
        sleep(seconds(10)).await;
        let cursor = search(&other).await.cursor;
        sleep(Duration::from_millis(500)).await;
        cluster.bed.speed(&paused.address).resume();
        let page = paused.search(SearchRequest { cursor, ..limited(5000) }).await.unwrap();
        assert_about(page.staleness_ms, 500);
    });
}

#[test]
fn a_gateway_that_was_cut_off_does_not_add_the_cut_however_short_the_timeout() {
    block_on(async {
        let (cluster, client) = loaded(small()).await;
        let (network, logs) = (&cluster.bed.network, cluster.with_role(Role::Log));
        for timeout_ms in [30, 60, 100, 200, 400, 800, 2000] {
            logs.iter().for_each(|log| network.cut(&client.address, log));
            sleep(seconds(3)).await;
            logs.iter().for_each(|log| network.mend(&client.address, log));
            let request = &SearchRequest { timeout_ms: Some(timeout_ms), ..filings::query(0) };
            let client = &client;
            let answers = futures::future::join_all((0..100).map(|place| async move {
                sleep(Duration::from_millis(20 * place)).await;
                client.search(request.clone()).await
            }))
            .await;
            assert!(answers[99].is_ok(), "{timeout_ms} ms: {:?}", answers[99]);
            for answer in answers {
                match answer {
                    Ok(answer) => assert_about(answer.staleness_ms, 0),
                    Err(failure) => assert_eq!(failure.code(), Some(ErrorCode::Unavailable), "{failure}"),
                }
            }
        }
    });
}

#[test]
fn same_revision_reports_the_edits_that_an_index_lacks() {
    block_on(async {
        let (_cluster, client) = loaded(small()).await;
        put(&client, Index::Keyword, 0..50, 2).await;
        put(&client, Index::Dense, 0..50, 2).await;
        for (same_revision, left_out) in [(true, 50), (false, 0)] {
            let answer = client.search(SearchRequest { same_revision, ..filings::query(0) }).await.unwrap();
            let reported = Vec::from_iter(answer.stages.values().map(|stage| stage.left_out.unwrap()));
            assert_eq!(reported, [0, 0, left_out]);
        }
    });
}

#[test]
fn a_waiver_outlasts_a_restart_of_everything_and_covers_nothing_later() {
    block_on(async {
        let (cluster, client) = loaded(Shape::default()).await;
        put(&client, Index::Keyword, 100..300, 1).await;
        sleep(seconds(5)).await;
        for index in [Index::Dense, Index::Token] {
            let request = WaiverRequest { reason: "scans with no text".into(), ..WaiverRequest::default() };
            client.call(|gateway| async move { gateway.waive(index, request).await }).await.unwrap();
        }
        restart(&cluster, &[Role::Log, Role::Shard, Role::Gateway]).await;
        for client in cluster.clients().iter().cycle().take(10) {
            assert_eq!(client.search(limited(1000)).await.unwrap().stages.token.missing_since, None);
        }
        put(&client, Index::Keyword, 300..301, 1).await;
        sleep(seconds(3)).await;
        assert_about(search(&client).await.staleness_ms, 3000);
    });
}

#[test]
fn the_time_that_a_large_receipt_takes_counts_in_the_answer_and_in_the_receipt() {
    check_staleness_of_large_receipts(seconds(1));
}

#[test]
fn a_gateway_that_stalls_over_a_large_receipt_overstates_staleness_by_under_a_second() {
    check_staleness_of_large_receipts(seconds(4));
}

fn check_staleness_of_large_receipts(longest_job: std::time::Duration) {
    block_on(async {
        let (cluster, client) = loaded(small()).await;
        let fields = || serde_json::from_value(serde_json::json!({"title": "v. ".repeat(400)})).ok();
        let ops = FILINGS.map(|number| Op::put_text(filings::id(number), Revision(2), "word0", fields()));
        let request = WriteRequest { wait: Some(Wait::Searchable), ..Vec::from_iter(ops).into() };
        client.write(Index::Keyword, request).await.unwrap();
        for _ in 0..10 {
            cluster.bed.speed(&client.address).set_cpu_time(longest_job);
            let (limit, timeout_ms) = (Some(100), Some(20_000));
            let request = SearchRequest { limit, timeout_ms, receipt: true, ..filings::query(0) };
            let answer = client.search(request).await.unwrap();
            let age_ms = true_time(&cluster).millis_since(answer.oldest_commit_time);
            assert!(answer.staleness_ms + 2 >= age_ms, "{} ms for {age_ms}", answer.staleness_ms);
            assert!(answer.staleness_ms < age_ms + 1000, "{} ms for {age_ms}", answer.staleness_ms);
            // An opening has a short timeout of its own.
            cluster.bed.speed(&client.address).set_cpu_time(seconds(1));
            let open = ReceiptRequest { receipt: answer.receipt.unwrap() };
            let opened = client
                .call(|gateway| async move { gateway.open_receipt(&Caller::local(), open).await })
                .await;
            assert_eq!(opened.unwrap().stages, answer.stages);
        }
    });
}
