//! Texts that are tiny once packed, and huge to index.

use std::time::Duration;

use futures::future::try_join_all;
use tidemark_api::{Op, ReadRequest};
use tidemark_check::Gateway;
use tidemark_core::{Index, Revision};
use tidemark_sim::{Cluster, Shape, filings, within};
use tidemark_wire::map::Role;

use crate::guard::Guard;

const WORDS: usize = 2 << 20;
/// Indexing keeps 8 bytes for each word in one allocation. The limits below leave room for the simulated disk, whose
/// files are allocations too.
const BYTES_FOR_A_TEXT: usize = 8 * WORDS;

/// Writes rounds of texts of 4 MiB, each round's all at once, while the only shard is away.
async fn catch_up(rounds: u64, at_once: u64, most_texts_indexed_together: usize) {
    let shape = Shape { voters: 1, partitions: 1, replicas: 1, gateways: 1, ..Shape::default() };
    let cluster = Cluster::start(1, shape).await.unwrap();
    let (client, shard) = (cluster.clients().remove(0), cluster.with_role(Role::Shard).remove(0));
    let guard = Guard::new(most_texts_indexed_together * BYTES_FOR_A_TEXT);
    let _case = guard.watch(0, b"0 0 0");
    cluster.kill(&shard);
    let mut sessions = Vec::new();
    for round in 0..rounds {
        let put = |number| {
            Op::put_text(filings::id(round * at_once + number), Revision(1), "0 ".repeat(WORDS), None)
        };
        let writes = (0..at_once).map(|number| client.write(Index::Keyword, vec![put(number)].into()));
        sessions.extend(try_join_all(writes).await.unwrap().into_iter().map(|saved| saved.session));
    }
    cluster.boot(&shard);
    let request =
        ReadRequest { ids: vec![filings::id(0)], session: sessions.pop(), ..ReadRequest::default() };
    let read =
        within(Duration::from_secs(30), async || client.read(Index::Keyword, request.clone()).await).await;
    assert_eq!(read.unwrap().documents[0].text.as_ref().map(String::len), Some(2 * WORDS));
    cluster.until_healthy(Duration::from_secs(30)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_shard_indexes_a_backlog_of_them_a_few_at_a_time() {
    catch_up(10, 1, 8).await;
}

#[tokio::test(start_paused = true)]
async fn those_that_arrive_together_do_not_all_share_a_commit() {
    catch_up(1, 20, 16).await;
}
