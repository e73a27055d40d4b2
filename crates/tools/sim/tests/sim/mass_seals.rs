//! A search that meets a mass seal which the shards have yet to apply.

use std::time::Duration;

use tidemark_api::{Op, SearchRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_sim::{Shape, filings};
use tidemark_wire::map::Role;
use tokio::time::{Instant, sleep};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_search_is_pinned_again_past_a_seal_of_its_best_hits_unless_that_takes_long() {
    let shape = Shape { voters: 1, partitions: 2, replicas: 1, gateways: 1, ..Shape::default() };
    let (cluster, client) = loaded(shape).await;
    for index in Index::ALL {
        for first in (0..40_000).step_by(5000) {
            let ops = Vec::from_iter((first..first + 5000).map(|number| filings::put(index, number, 2)));
            client.write(index, ops.into()).await.unwrap();
        }
    }
    sleep(seconds(30)).await;
    for (number, lag_ms, is_pinned_past) in [(1, 100, true), (2, 1500, false)] {
        for shard in cluster.with_role(Role::Shard) {
            cluster.delay_applying(&shard, Index::Keyword, Duration::from_millis(lag_ms));
        }
        cluster.until_healthy(seconds(30)).await.unwrap();
        sleep(seconds(3)).await;
        let query = SearchRequest { text: None, tokens: None, ..filings::query(number) };
        let many = SearchRequest { limit: Some(300), candidates: Some(300), ..query.clone() };
        let best = Vec::from_iter(client.search(many).await.unwrap().hits.into_iter().map(|hit| hit.id));
        let deletes = Vec::from_iter(best.iter().map(|id| Op::delete(id.clone(), Revision(2))));
        let seal = client.write(Index::Keyword, deletes.into()).await.unwrap().commit;

        let began = Instant::now();
        let answer = client.search(query.clone()).await.unwrap();
        assert!(began.elapsed() < Duration::from_millis(500), "{:?}", began.elapsed());
        assert_eq!(answer.at().keyword >= seal, is_pinned_past, "with a lag of {lag_ms} ms");
        assert!(answer.hits.len() == 10 && answer.hits.iter().all(|hit| !best.contains(&hit.id)));
        assert_repeats(&client, &query, &answer).await;
    }
}
