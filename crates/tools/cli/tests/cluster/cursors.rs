//! A view that the caller makes up shows nothing of a sealed filing.

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use serde_json::{Value, json};
use tidemark_core::Commits;

use crate::harness::*;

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
        async |cursor| cluster.gateways[1].search(with(search.clone(), json!({"cursor": cursor}))).await;
    let (body, _) = parts(&first["cursor"]);
    for signature in [String::new(), parts(&other["cursor"]).1] {
        let page = resume(json!(format!("{body}{signature}"))).await;
        assert_eq!(page["cut_at"], Value::Null, "the sealed filing was a candidate");
        assert_eq!((ids(&page), &page["warnings"][0]["code"]), (names([1]), &json!("unsigned_cursor")));
    }
    let page = resume(first["cursor"].clone()).await;
    assert_eq!((ids(&page), &page["cut_at"], page.get("warnings")), (names([1]), &json!(3), None));
}
