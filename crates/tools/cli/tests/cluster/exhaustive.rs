//! Totals, facets and sorted lists.

use serde_json::{Value, json};
use tidemark_core::DocKey;
use tokio::process::Command;

use crate::harness::*;

const FILINGS: usize = 1200;

/// Every tenth has no date, and many share one.
fn year(rank: usize) -> Option<usize> {
    (!rank.is_multiple_of(10)).then_some(1990 + rank * 7 % 31)
}

fn filing(rank: usize) -> Filing {
    let fields = json!({
        "court": if rank.is_multiple_of(3) { "scotus" } else { "ca1" },
        // The commonest value sorts last, and a list has it in two spellings.
        "docket": if rank >= 1190 { json!(["9999", " 9999"]) } else { json!(rank) },
    });
    let fields = with(fields, json!({"filed": year(rank).map(|year| format!("{year}-06-01"))}));
    let text = if rank.is_multiple_of(2) { "qualified immunity" } else { "immunity is qualified" };
    Filing { text: text.into(), fields, ..Filing::ranked(rank) }
}

fn newest_first(ranks: impl Iterator<Item = usize>) -> Vec<String> {
    let mut ranks = Vec::from_iter(ranks);
    ranks.sort_by_key(|&rank| (std::cmp::Reverse(year(rank)), DocKey::of(&name(rank))));
    names(ranks)
}

#[tokio::test]
async fn every_eligible_match_is_counted_and_listed_in_order() {
    let cluster = Cluster::start().await;
    cluster.load_into(&["keyword", "dense"], &[filing(FILINGS)]).await;
    let session = cluster.load(&Vec::from_iter((0..FILINGS).map(filing))).await;
    let asked = json!({"total": true, "facets": ["court", "docket", "judge"], "session": session});
    let first = cluster.search(with(asked, json!({"receipt": true}))).await;
    assert_eq!((&first["total"], &first["facets_cut"]), (&json!(FILINGS), &json!(["docket"])));
    assert_eq!(first["facets"]["court"], json!({"ca1": 800, "scotus": 400}));
    assert_eq!(first["facets"]["judge"], json!({}));
    let dockets = first["facets"]["docket"].as_object().unwrap();
    assert_eq!((dockets.len(), &dockets["9999"], &dockets["0"]), (1000, &json!(10), &json!(1)));
    let at = commits(&first);
    let plain = cluster.search(json!({"at": at})).await;
    assert_eq!((&plain["hits"], plain.get("total"), plain.get("facets")), (&first["hits"], None, None));
    let opened = cluster.post("/v1/receipts/open", json!({"receipt": first["receipt"]})).await.unwrap();
    assert_eq!((opened.get("total"), opened.get("facets")), (None, None));

    let total =
        async |extra: Value| cluster.search(with(json!({"total": true}), extra)).await["total"].take();
    assert_eq!(total(json!({"text": "\"qualified immunity\"", "filter": {"court": "scotus"}})).await, 200);
    assert_eq!(total(json!({"text": "estoppel immun!"})).await, FILINGS);
    assert_eq!(total(json!({"text": "estoppel"})).await, 0);
    assert_eq!(total(json!({"text": "*"})).await, FILINGS);
    let signs = cluster.try_search(json!({"text": "...", "total": true})).await;
    signs.unwrap_err().assert(400, "invalid_request", "no words");
    assert_eq!(total(json!({"text": null, "filter": {"court": "ca1"}})).await, 800);

    // Filings are sealed after the first page, through an index that the list does not read.
    let sorted = json!({"sort": {"filed": "desc"}, "total": true, "limit": 170, "candidates": 5});
    let mut page = cluster.search(with(sorted.clone(), json!({"at": at}))).await;
    assert_eq!((&page["stages"]["token"]["left_out"], &page["cut_at"]), (&json!(1), &Value::Null));
    let mut listed = ids(&page);
    let (shown, cursor) = (listed.clone(), page["cursor"].clone());
    cluster.write("token", deletes(0..100, 1)).await;
    while !page["cursor"].is_null() {
        page = cluster.gateways[1].search(with(sorted.clone(), json!({"cursor": page["cursor"]}))).await;
        assert_eq!(page["total"], FILINGS - 100);
        listed.extend(ids(&page));
    }
    assert_eq!(listed, newest_first((0..FILINGS).filter(|&rank| rank >= 100 || shown.contains(&name(rank)))));
    assert_eq!(total(json!({"at": at})).await, FILINGS - 100);

    let session = cluster.load_into(&["dense"], &[Filing { revision: 2, ..filing(500) }]).await;
    assert_eq!(total(json!({"session": session})).await, FILINGS - 100);
    assert_eq!(total(json!({"session": session, "same_revision": true})).await, FILINGS - 101);

    for (request, status, code, cause) in [
        (json!({"sort": {"filed": "asc"}, "cursor": cursor}), 400, "invalid_request", "another query"),
        (json!({"cursor": cursor}), 400, "invalid_request", "another query"),
        (json!({"sort": {"filed": "asc", "court": "asc"}}), 400, "invalid_request", "exactly one field"),
        (json!({"sort": {"filed": "newest"}}), 400, "invalid_request", "desc"),
        (json!({"facets": names(0..17)}), 413, "too_large", "`facets`"),
    ] {
        cluster.try_search(request).await.unwrap_err().assert(status, code, cause);
    }

    let words =
        ["search", "immunity", "--total", "--facet=court", "--sort=filed:desc", "--url", &cluster.url];
    let printed = outcome(Command::new(PROGRAM).args(words)).await.unwrap();
    let lines = Vec::from_iter(printed.lines().map(|line| Vec::from_iter(line.split_whitespace())));
    assert_eq!(lines[1][0], newest_first(100..FILINGS)[0], "{printed}");
    assert!(printed.replace(',', "").contains("Total: 1100 filings."), "{printed}");
    assert!(printed.contains("Understood as: immunity\n"), "{printed}");
    assert!(lines.contains(&vec!["scotus", "366"]), "{printed}");
}

#[tokio::test]
async fn long_rare_values_that_give_way_to_common_ones_do_not_count_against_the_size_of_facets() {
    let cluster = Cluster::start().await;
    let common = Vec::from_iter((0..1000).map(|value| format!("z{value}")));
    let filing = |rank| {
        let value = if rank < 2 { json!(common) } else { json!(format!("{rank:03}{}", "a".repeat(30_000))) };
        Filing { fields: json!({"one": value, "two": value}), ..Filing::ranked(rank) }
    };
    let session = cluster.load(&Vec::from_iter((0..200).map(filing))).await;
    let found =
        cluster.search(json!({"session": session, "facets": ["one", "two"], "timeout_ms": 60_000})).await;
    let counts = Value::from_iter(common.iter().map(|value| (value, 2)));
    assert_eq!(found["facets"], json!({"one": counts, "two": counts}));
    assert_eq!(found["facets_cut"], json!(["one", "two"]));
}
