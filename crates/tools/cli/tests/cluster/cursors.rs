//! A view that the caller makes up shows nothing of a sealed filing.

use std::path::Path;

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use serde_json::{Value, json};
use tidemark_core::Commits;

use crate::{harness::*, upgrades::unpack};

/// The part of a cursor that anyone can compute for a query of their own, and its signature.
fn parts(cursor: &Value) -> (String, String) {
    let bytes = URL_SAFE_NO_PAD.decode(cursor.as_str().unwrap()).unwrap();
    let (.., inner): (u8, Commits, Commits, String) = postcard::from_bytes(&bytes).unwrap();
    let (body, signature) = inner.split_at(inner.find('.').unwrap_or(inner.len()));
    (body.into(), signature.into())
}

#[tokio::test]
async fn only_a_signed_cursor_is_ranked_under_earlier_seals() {
    let cluster = Cluster::start().await;
    let session = cluster.load(&ranked(0..3)).await;
    let search = json!({"candidates": 3, "limit": 1, "session": session});
    let first = cluster.search(search.clone()).await;
    let other = cluster.search(with(search.clone(), json!({"text": "filler"}))).await;
    cluster.write("keyword", deletes([2], 1)).await;

    let resume =
        async |cursor| cluster.gateways[1].try_search(with(search.clone(), json!({"cursor": cursor}))).await;
    let (body, _) = parts(&first["cursor"]);
    for signature in [String::new(), parts(&other["cursor"]).1] {
        resume(json!(format!("{body}{signature}"))).await.unwrap_err().assert(
            410,
            "view_expired",
            "did not sign",
        );
    }
    let page = resume(first["cursor"].clone()).await.unwrap();
    assert_eq!((ids(&page), &page["cut_at"], page.get("warnings")), (names([1]), &json!(3), None));
}

#[tokio::test]
async fn at_level_7_an_unsigned_cursor_goes_on_only_with_a_list_that_no_seal_can_shift() {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored_level7/e40569f.tar.zst");
    let (mut cluster, _turn) = unpack(&archive).await;
    cluster.start_stopped().await;
    let session = cluster.load(&ranked(0..3)).await;
    for options in [json!({}), json!({"collapse": "docket"}), json!({"ranking": "legal"})] {
        let search = with(json!({"sort": {"filed": "asc"}, "limit": 1, "session": session}), options.clone());
        let cursor = &cluster.search(search.clone()).await["cursor"];
        let second = cluster.search(with(search.clone(), json!({"cursor": cursor}))).await;
        let unsigned = cluster.try_search(with(search, json!({"cursor": parts(cursor).0}))).await;
        if options == json!({}) {
            assert_eq!(ids(&unsigned.unwrap()), ids(&second));
        } else {
            unsigned.unwrap_err().assert(410, "view_expired", "did not sign");
        }
    }
    cluster.kill_all().await;
}

/// The parties that can be read in a collapsed list's second cursor. The last of that page was sealed after the first.
async fn quoted_by_a_cursor(cluster: &Cluster) -> Vec<&'static str> {
    let parties = ["Abel", "Baker", "Clark", "Doe, a minor", "Evans", "Frank"];
    let filings = parties.into_iter().zip(ranked(0..6));
    let filings = filings.map(|(it, filing)| Filing { fields: json!({"docket": it, "party": it}), ..filing });
    let session = cluster.load(&Vec::from_iter(filings)).await;
    let mut search =
        json!({"filter": {"party": parties}, "sort": {"party": "asc"}, "collapse": "docket", "limit": 2});
    search["session"] = json!(session);
    search["cursor"] = cluster.search(search.clone()).await["cursor"].take();
    cluster.write("keyword", deletes([3], 1)).await;
    let second = cluster.search(search).await;
    assert_eq!(ids(&second), names([2, 4]));
    let (body, rest) = parts(&second["cursor"]);
    let bytes = [&body, &rest[1..]].map(|part| URL_SAFE_NO_PAD.decode(part).unwrap()).concat();
    parties.into_iter().filter(|party| String::from_utf8_lossy(&bytes).contains(party)).collect()
}

#[tokio::test]
async fn at_level_7_a_collapsed_pages_cursor_quotes_only_a_filing_that_it_showed() {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored_level7/e40569f.tar.zst");
    let (mut cluster, _turn) = unpack(&archive).await;
    cluster.start_stopped().await;
    assert_eq!(quoted_by_a_cursor(&cluster).await, ["Evans"]);
    cluster.kill_all().await;
}

#[tokio::test]
async fn a_collapsed_pages_cursor_quotes_no_filing() {
    assert_eq!(quoted_by_a_cursor(&Cluster::start().await).await, [""; 0]);
}

#[tokio::test]
async fn a_sorted_cursor_hides_its_value_and_cannot_be_altered() {
    let cluster = Cluster::start().await;
    let parties = ["abernathy", "montgomery-fitzwilliam", "zorbex"];
    let filings = parties.into_iter().zip(ranked(0..3));
    let filings = filings.map(|(party, it)| Filing { fields: json!({"party": party}), ..it });
    let session = cluster.load(&Vec::from_iter(filings)).await;
    for options in [json!({}), json!({"collapse": "party"}), json!({"ranking": "legal"})] {
        let mut search = with(json!({"sort": {"party": "asc"}, "limit": 1, "session": session}), options);
        let mut lengths = Vec::new();
        for (rank, party) in parties.into_iter().enumerate() {
            let page = cluster.gateways[rank % 2].search(search.clone()).await;
            assert_eq!(ids(&page), names([rank]));
            if page["cursor"].is_null() {
                continue;
            }
            let (body, rest) = parts(&page["cursor"]);
            let mut bytes = [&body, &rest[1..]].map(|part| URL_SAFE_NO_PAD.decode(part).unwrap()).concat();
            assert!(!String::from_utf8_lossy(&bytes).contains(party));
            lengths.push(bytes.len());
            bytes[0] ^= 1;
            let altered = json!({"cursor": format!(".{}", URL_SAFE_NO_PAD.encode(bytes))});
            let refusal = cluster.try_search(with(search.clone(), altered)).await.unwrap_err();
            refusal.assert(400, "invalid_request", "damaged");
            search["cursor"] = page["cursor"].clone();
        }
        assert_eq!(lengths, [lengths[0]; 2]);
    }
}
