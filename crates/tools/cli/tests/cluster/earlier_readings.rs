//! A hold repeats the answer that was cited, though a later release reads the query in another way.

use std::path::Path;

use serde_json::{Value, json};

use crate::{harness::*, upgrades::unpack};

#[tokio::test]
async fn a_hold_of_0_3_0_keeps_that_versions_reading_of_a_query() {
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/replayed/34e5082.tar.zst");
    let (mut cluster, _turn) = unpack(&archive).await;
    cluster.start_stopped().await;
    let at = cluster.get("/v1/holds").await.unwrap()["holds"][0]["at"].take();
    let search = async |text: &str, more: Value| {
        cluster.post("/v1/search", with(json!({"text": text, "timeout_ms": 60_000}), more)).await.unwrap()
    };
    // That version took a name's words one by one, and refused neither of these.
    for (text, words) in [
        ("warrant NOT Officer v. Jury", "warrant (NOT officer) jury"),
        ("warrant NOT Summary Judgment", "warrant (NOT summary) judgment"),
    ] {
        let expected = search(words, json!({"at": at, "limit": 10})).await;
        assert_eq!(expected["warnings"], Value::Null);
        let first = search(text, json!({"at": at, "limit": 5})).await;
        let second = search(text, json!({"cursor": first["cursor"], "limit": 5})).await;
        for (page, hits) in [(first, 0..5), (second, 5..10)] {
            assert_eq!(page["hits"], json!(expected["hits"].as_array().unwrap()[hits]), "{text}");
            assert_eq!(page["warnings"][0]["code"], "earlier_reading");
        }
    }

    let text = "warrant NOT Officer v. Jury";
    let newest = search(text, json!({"session": cluster.load(&[]).await})).await;
    let repeated = search(text, json!({"at": commits(&newest)})).await;
    assert_eq!(repeated["understood"], "warrant NOT \"Officer v. Jury\"");
    assert_eq!([&repeated["hits"], &repeated["warnings"]], [&newest["hits"], &Value::Null]);
}
