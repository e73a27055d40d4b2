//! Searches that share a wave get their hits with their candidates, and wait little for their rounds.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tidemark_api::{Op, SearchRequest, Wait, WriteRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_env::Kind;
use tidemark_sim::{Shape, block_on, filings};
use tidemark_wire::{
    Call,
    map::Role,
    shard::{Fetch, Rerank},
};
use tokio::time::{Instant, sleep};

use crate::support::*;

/// In the order of token scores or of one stage, with a cut that leaves some of every partition's candidates out.
fn query(number: u64) -> SearchRequest {
    let mut query = SearchRequest { candidates: Some(40), ..filings::query(number) };
    query.tokens.take_if(|_| number % 4 == 3);
    query.vector.take_if(|_| number % 4 == 3);
    query
}

#[test]
fn few_pages_need_a_fetch_and_each_is_what_a_lone_search_gets() {
    for partitions in 1..=3 {
        block_on(async {
            let (cluster, client) =
                loaded(Shape { voters: 1, gateways: 1, partitions, ..Shape::default() }).await;
            let fetches =
                || cluster.traffic(&client.address).methods.get(&Fetch::METHOD).map_or(0, |it| it.calls_made);
            let mut fetched = 0;
            for pair in (0..40).map(|number| [query(2 * number), query(2 * number + 1)]) {
                let before = fetches();
                let answers = join_all(pair.clone().map(|query| client.search(query))).await;
                fetched += usize::from(fetches() > before);
                for (query, answer) in pair.iter().zip(answers) {
                    assert_repeats(&client, query, &answer.unwrap()).await;
                }
            }
            assert!(fetched <= 8, "{fetched} of 40 pairs fetched from {partitions} partitions");
        });
    }
}

#[test]
fn scouts_and_a_round_for_token_scores_change_no_page() {
    let pages = |partitions, is_memory_short: bool| {
        block_on(async {
            let shape = Shape { voters: 1, gateways: 1, partitions, replicas: 1, ..Shape::default() };
            let (cluster, client) = loaded(shape).await;
            if is_memory_short {
                cluster.bed.disk(&cluster.with_role(Role::Shard)[1]).set_cache_room(0);
                sleep(seconds(8)).await;
            }
            let mut pages = Vec::new();
            for number in 0..30 {
                let shortly =
                    |query| SearchRequest { candidates: Some(10), limit: Some(4), snippets: true, ..query };
                let pair = [2 * number, 2 * number + 1].map(query).map(shortly);
                for answer in join_all(pair.clone().map(|it| client.search(it))).await.into_iter().zip(pair) {
                    let (first, query) = (answer.0.unwrap(), answer.1);
                    let second =
                        client.search(SearchRequest { cursor: first.cursor, ..query }).await.unwrap();
                    let hits = first.hits.into_iter().chain(second.hits);
                    pages.push(Vec::from_iter(hits.map(|hit| (hit.id, hit.score, hit.scores, hit.snippet))));
                }
            }
            let reranks =
                cluster.traffic(&client.address).methods.get(&Rerank::METHOD).map_or(0, |it| it.calls_made);
            assert_eq!(reranks > 0, is_memory_short);
            pages
        })
    };
    let expected = pages(1, false);
    assert!(expected.iter().all(|page| page.len() > 4));
    for (partitions, is_memory_short) in [(16, false), (16, true), (2, true)] {
        assert_eq!(
            pages(partitions, is_memory_short),
            expected,
            "{partitions} partitions, {is_memory_short}"
        );
    }
}

#[test]
fn a_slow_and_a_killed_shard_among_many_cost_no_search_and_little_time() {
    block_on(async {
        let network_delay = Duration::from_millis(2);
        let (cluster, client) =
            loaded(Shape { partitions: 16, replicas: 2, gateways: 1, network_delay, ..Shape::default() })
                .await;
        for shard in cluster.with_role(Role::Shard) {
            cluster.bed.speed(&shard).set_search_cost(|_, kind| match kind {
                Kind::Lookup => Duration::ZERO,
                Kind::Search => Duration::from_millis(1),
            });
        }
        sleep(seconds(1)).await;
        let (slow, killed) = (replicas(&cluster, 7).await.remove(0), replicas(&cluster, 9).await.remove(0));
        let faults = async {
            sleep(Duration::from_millis(300)).await;
            cluster.bed.speed(&slow).set_rivals(3);
            cluster.kill(&killed);
        };
        let search = async |number| {
            sleep(Duration::from_millis(2 * number)).await;
            let query = SearchRequest { limit: Some(2), candidates: Some(10), ..filings::query(number) };
            let began = Instant::now();
            client.search(query).await.unwrap();
            began.elapsed().as_millis()
        };
        let (mut took, ()) = tokio::join!(join_all((0..600).map(search)), faults);
        took.sort_unstable();
        let (median, p99) = (took[300], took[594]);
        assert!(median < 55 && p99 < 100, "the median is {median} ms, and p99 {p99}");
    });
}

#[test]
fn snippets_are_what_a_lone_search_gets_and_only_long_texts_and_passages_need_a_fetch() {
    block_on(async {
        let (cluster, client) =
            loaded(Shape { voters: 1, gateways: 1, partitions: 2, ..Shape::default() }).await;
        let fetches =
            || cluster.traffic(&client.address).methods.get(&Fetch::METHOD).map_or(0, |it| it.calls_made);
        let put = |number: u64| {
            let (word, sentences) =
                if number < 8 { ("replevin", 10 + number) } else { ("trover", 20 * number) };
            let filler = "The café's clerk read § 12(b). ".repeat(sentences as usize);
            let text = format!("A writ of {word} lay. {filler}Denied, with costs in {word}.");
            Op::put_text(filings::id(number), Revision(2), if number == 8 { word.into() } else { text }, None)
        };
        let puts = WriteRequest { wait: Some(Wait::Searchable), ..Vec::from_iter((0..12).map(put)).into() };
        client.write(Index::Keyword, puts).await.unwrap();
        for (query, needs_a_fetch) in [
            (json!({"text": "replevin", "snippets": true}), false),
            (json!({"text": "writ /s replev! AND denied", "elsewhere": true}), false),
            (json!({"text": "trover", "snippets": true}), true),
            (json!({"text": "replevin", "passages": 2}), true),
        ] {
            let query: SearchRequest = serde_json::from_value(query).unwrap();
            let query = SearchRequest { limit: Some(4), ..query };
            let before = fetches();
            let answers = join_all([(); 2].map(|()| client.search(query.clone()))).await;
            assert_eq!(fetches() > before, needs_a_fetch, "{query:?}");
            for answer in answers.into_iter().map(Result::unwrap) {
                assert!(answer.hits.iter().all(|hit| hit.snippet.is_some() || hit.passages.is_some()));
                assert_repeats(&client, &query, &answer).await;
            }
        }
    });
}

#[test]
fn a_long_page_is_fetched_in_pieces_that_suit_its_fields() {
    block_on(async {
        let shape = Shape { voters: 1, gateways: 1, partitions: 1, replicas: 1, ..Shape::default() };
        let (cluster, client) = loaded(shape).await;
        let fetches =
            || cluster.traffic(&client.address).methods.get(&Fetch::METHOD).map_or(0, |it| it.calls_made);
        let query = SearchRequest { text: Some("motion".into()), limit: Some(100), ..Default::default() };
        let mut pages = Vec::new();
        // After the first 32 hits, a piece has room for 26 of the large ones.
        for (revision, field_bytes, pieces) in [(2, 10, 2), (3, 40_000, 4)] {
            let fields = format!(r#"{{"summary":"{}"}}"#, "a".repeat(field_bytes));
            let put = |number| {
                let fields = Some(serde_json::from_str(&fields).unwrap());
                Op::put_text(filings::id(number), Revision(revision), "motion".to_owned(), fields)
            };
            let puts =
                WriteRequest { wait: Some(Wait::Searchable), ..Vec::from_iter(FILINGS.map(put)).into() };
            let session = Some(client.write(Index::Keyword, puts).await.unwrap().session);
            let before = fetches();
            let answer = client.search(SearchRequest { session, ..query.clone() }).await.unwrap();
            assert_eq!((answer.hits.len(), fetches() - before), (100, pieces));
            pages.push(Vec::from_iter(answer.hits.into_iter().map(|hit| hit.id)));
        }
        assert_eq!(pages[0], pages[1]);
    });
}

#[test]
fn pausing_a_replica_at_any_moment_changes_no_bit_of_a_waves_answers() {
    block_on(async {
        let network_delay = Duration::from_millis(3);
        let shape = Shape { voters: 1, gateways: 1, partitions: 2, network_delay, ..Shape::default() };
        let (cluster, client) = loaded(shape).await;
        for moment_ms in 0..24 {
            let victim =
                cluster.bed.speed(&replicas(&cluster, moment_ms % 2).await[usize::from(moment_ms / 2 % 2)]);
            let queries = [0, 1, 2, 3].map(query);
            let (answers, ()) =
                tokio::join!(join_all(queries.clone().map(|query| client.search(query))), async {
                    sleep(Duration::from_millis(moment_ms.into())).await;
                    victim.pause();
                });
            victim.resume();
            sleep(Duration::from_millis(700)).await;
            for (query, answer) in queries.iter().zip(answers) {
                assert_repeats(&client, query, &answer.unwrap()).await;
            }
        }
    });
}
