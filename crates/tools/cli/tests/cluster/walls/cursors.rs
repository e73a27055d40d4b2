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

#[tokio::test]
async fn a_sorted_list_of_groups_skips_none_when_a_filing_comes_back_from_behind_the_wall() {
    let (cluster, _desk, ann) = with_walled_analyst().await;
    let filing = |(rank, (matter, docket))| Filing {
        fields: json!({"matter": matter, "docket": docket, "filed": rank}),
        ..Filing::ranked(rank)
    };
    let places = [("M-1", "a"), ("M-1", "b"), ("M-1", "a")];
    let session = cluster.load(&Vec::from_iter(places.into_iter().enumerate().map(filing))).await;
    let hold = ann.post("/v1/holds", json!({"ttl_seconds": 600, "session": session})).await.unwrap();
    let move_to = async |matter| {
        let patch = json!({"op": "patch", "id": name(0), "revision": 1, "set": {"matter": matter}});
        cluster.correct("keyword", vec![patch]).await;
        let is_shown = async || ids(&ann.search(json!({})).await).contains(&name(0));
        let has_moved = async || (is_shown().await == (matter == "M-1")).then_some(());
        eventually("the move is searchable", has_moved).await;
    };
    move_to("M-7").await;
    let request = json!({"filter": {}, "sort": {"filed": "asc"}, "collapse": "docket", "limit": 1, "timeout_ms": 30_000});
    let first = ann.post("/v1/search", with(request.clone(), json!({"at": hold["at"]}))).await.unwrap();
    assert_eq!(ids(&first), names([1]));
    let next = with(request, json!({"cursor": first["cursor"]}));
    assert_eq!(ids(&ann.post("/v1/search", next.clone()).await.unwrap()), names([2]));
    move_to("M-1").await;
    match ann.post("/v1/search", next).await {
        Ok(page) => assert!(ids(&page) == names([2]), "a group is skipped"),
        Err(refusal) => refusal.assert(410, "view_expired", "earlier pages"),
    }
}
