//! No cursor goes on from a page that rests on lost commits.

use tidemark_api::{SealOrderRequest, SealOrderResponse};

use super::*;

fn shape() -> Shape {
    Shape { voters: 3, spare_logs: 0, partitions: 1, replicas: 2, gateways: 1, ..Shape::default() }
}

/// Destroys every node that saw what `calls` did, and forces a recovery. The cluster stays closed.
async fn lose<T>(cluster: &Arc<Cluster>, calls: impl Future<Output = T>) -> T {
    let (logs, shards) = (cluster.with_role(Role::Log), replicas(cluster, 0).await);
    let kept = [&logs[0], &shards[0]];
    sleep(seconds(1)).await;
    kept.into_iter().for_each(|node| cluster.kill(node));
    let outcome = calls.await;
    for node in [&logs[1], &logs[2], &shards[1]] {
        cluster.kill(node);
        cluster.bed.disk(node).restore(&Default::default());
    }
    kept.into_iter().for_each(|node| cluster.boot(node));
    try_recovery(cluster, &logs[..1]).await.unwrap();
    cluster.all().iter().for_each(|node| cluster.boot(node));
    sleep(seconds(20)).await;
    outcome
}

fn parsed<T: serde::de::DeserializeOwned>(json: serde_json::Value) -> T {
    serde_json::from_str(&json.to_string()).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_held_search_does_not_go_on_under_lost_seals() {
    let (cluster, client) = loaded(shape()).await;
    let hold = HoldRequest { at: None, ttl_seconds: 3600, label: String::new(), session: None };
    let held =
        SearchRequest { at: Some(client.place_hold(hold).await.unwrap().at), limit: Some(3), ..query() };
    let page = lose(&cluster, async {
        within(seconds(20), async || delete(&client, 0).await).await.unwrap();
        client.search(held.clone()).await.unwrap()
    });
    let cursor = Some(page.await.cursor.unwrap());
    open(&client).await.unwrap();
    client.search(held.clone()).await.unwrap();
    let refusal = client.search(SearchRequest { cursor, ..held }).await.map(drop).unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::ViewExpired), "{refusal}");
}

#[tokio::test(start_paused = true)]
async fn a_list_of_news_whose_since_was_lost_has_expired_and_can_begin_again() {
    let (cluster, client) = loaded(shape()).await;
    let pages = lose(&cluster, async {
        let since = Some(put_singly(&client, 100..101).await);
        let session = put_singly(&client, 101..140).await;
        let news = SearchRequest { since, limit: Some(1), vector: None, tokens: None, ..query() };
        let page = client.search(SearchRequest { session: Some(session), ..news.clone() }).await.unwrap();
        (news, page.cursor.unwrap())
    });
    let (news, cursor) = pages.await;
    open(&client).await.unwrap();
    let next = async |cursor| client.search(SearchRequest { cursor: Some(cursor), ..news.clone() }).await;
    let refusal = next(cursor).await.unwrap_err();
    assert_eq!(refusal.code(), Some(ErrorCode::ViewExpired), "{refusal}");
    next(client.search(news.clone()).await.unwrap().cursor.unwrap()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_seal_sweeps_its_lost_pages_again() {
    let (cluster, client) = loaded(shape()).await;
    let put = |number| {
        let id = filings::id(number);
        parsed(json!({"op": "put", "id": id, "revision": 1, "text": "x", "fields": {"docket": "sealed"}}))
    };
    client.write(Index::Keyword, Vec::<Op>::from_iter((100..2200).map(put)).into()).await.unwrap();
    let seal = async |cursor: Option<String>| -> Result<SealOrderResponse, Failure> {
        let request: SealOrderRequest =
            parsed(json!({"filter": {"docket": "sealed"}, "forever": true, "cursor": cursor}));
        client.call(|gateway| async move { gateway.seal(request).await }).await
    };
    let placed = seal(None).await.unwrap();
    let mut page =
        lose(&cluster, within(seconds(20), async || seal(placed.cursor.clone()).await)).await.unwrap();
    assert_eq!(page.documents.len(), 2000);

    while page.cursor.is_some() {
        page = seal(page.cursor).await.unwrap();
    }
    for first in [100, 800, 1500] {
        assert_eq!(count_held(&client, first..first + 700, Session::default()).await, 0);
    }
}
