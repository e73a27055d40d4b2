//! Shards rebuild an earlier version's keyword files as they open.

#[path = "../../../../index/store/tests/store/aging.rs"]
mod aging;

use tidemark_api::{HoldRequest, SearchRequest};
use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_sim::{Shape, filings, within};
use tokio::time::sleep;

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_shard_that_lacks_room_says_so_and_then_answers_as_its_peer_does() {
    let (cluster, client) = loaded(Shape { voters: 1, partitions: 1, gateways: 1, ..Shape::default() }).await;
    let query = || SearchRequest { total: true, limit: Some(50), ..filings::query(1) };
    let answer = client.search(query()).await.unwrap();
    let hold = HoldRequest { at: Some(answer.at()), ttl_seconds: 3600, ..HoldRequest::default() };
    client.place_hold(hold).await.unwrap();
    let edits = Vec::from_iter(FILINGS.step_by(2).map(|number| filings::put(Index::Keyword, number, 2)));
    client.write(Index::Keyword, edits.into()).await.unwrap();
    sleep(seconds(90)).await;

    let shards = replicas(&cluster, 0).await;
    for shard in &shards {
        cluster.cut_power(shard);
        aging::age_keyword_files(&cluster.bed.disk(shard));
    }
    let full = cluster.bed.disk(&shards[1]);
    full.set_capacity(full.used_bytes() + 2000);
    shards.iter().for_each(|shard| cluster.boot(shard));
    sleep(seconds(10)).await;
    assert_repeats(&client, &query(), &answer).await;
    let status = async || client.call(async |gateway| gateway.status().await).await.unwrap();
    let waiting = status().await;
    let migrations =
        Vec::from_iter(waiting.nodes.iter().filter_map(|it| Some((&*it.address, it.migration?))));
    let [(address, migration)] = migrations[..] else { panic!("{migrations:?}") };
    assert!(address == &*shards[1] && migration.lacking_bytes > 0 && migration.rows_left > 0);
    assert_eq!((waiting.documents_to_resplit, waiting.resplit_lacks_room), (migration.rows_left, true));

    full.set_capacity(1 << 30);
    let is_done = async || (status().await.documents_to_resplit == 0).then_some(()).ok_or("rows are left");
    within(seconds(30), is_done).await.unwrap();
    cluster.until_healthy(seconds(60)).await.unwrap();
    cluster.kill(&shards[0]);
    assert_repeats(&client, &query(), &answer).await;
}
