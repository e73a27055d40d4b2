//! How a list goes on while filings cross a wall.

use super::*;

#[tokio::test]
async fn a_list_loses_a_filing_that_moves_behind_the_wall_and_skips_no_other() {
    let (cluster, _desk, ann) = with_walled_analyst().await;
    let session = cluster.load(&ranked(0..6)).await;
    let request = json!({"text": "immunity", "limit": 2, "session": session, "timeout_ms": 30_000});
    let first = ann.post("/v1/search", request.clone()).await.unwrap();
    ann.post("/v1/holds", json!({"ttl_seconds": 600, "at": commits(&first)})).await.unwrap();
    assert_eq!(ids(&first), names([0, 1]));
    let next = with(request, json!({"cursor": first["cursor"]}));
    let wall_off = async |rank| {
        let patch = json!({"op": "patch", "id": name(rank), "revision": 1, "set": {"matter": "M-7"}});
        cluster.correct("keyword", vec![patch]).await;
        let is_gone = async || (!ids(&ann.search(json!({})).await).contains(&name(rank))).then_some(());
        eventually("the move is searchable", is_gone).await;
    };
    wall_off(2).await;
    assert_eq!(ids(&ann.post("/v1/search", next.clone()).await.unwrap()), names([3, 4]));
    for index in INDEXES {
        let read = ann.read(index, json!({"ids": names([2, 3]), "at": commits(&first)[index]})).await;
        assert_eq!(
            [0, 1].map(|place| read["documents"][place]["revision"].as_u64()),
            [None, Some(1)],
            "{index}"
        );
    }
    wall_off(0).await;
    ann.post("/v1/search", next).await.unwrap_err().assert(410, "view_expired", "earlier pages");
}
