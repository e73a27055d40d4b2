//! A hold repeats the answer that was cited, though a later release reads the query in another way.

use std::{
    fs,
    path::{Path, PathBuf},
};

use serde_json::{Value, json};
use tidemark_wire::map::Settings;

use crate::{
    harness::*,
    upgrades::{create_to_store, pack, unpack},
};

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

    for text in ["\"[w]arrant\"", "warrant AND 2 How. 210", "T. V. A."] {
        let answer = search(text, json!({"at": at})).await;
        assert!(answer["warnings"].to_string().contains("may_differ"), "{text}");
    }

    let dims = cluster.get("/v1/status").await.unwrap()["dense_dims"].as_u64().unwrap();
    for (exact, code) in [(false, json!("may_differ")), (true, Value::Null)] {
        let answer =
            search("warrant", json!({"at": at, "vector": vec![1; dims as usize], "exact": exact})).await;
        assert_eq!(answer["warnings"][0]["code"], code);
    }

    let text = "warrant NOT Officer v. Jury";
    let newest = search(text, json!({"session": cluster.load(&[]).await})).await;
    let repeated = search(text, json!({"at": commits(&newest)})).await;
    assert_eq!(repeated["understood"], "warrant NOT \"Officer v. Jury\"");
    assert_eq!([&repeated["hits"], &repeated["warnings"]], [&newest["hits"], &Value::Null]);
}

const RECORD: &str = "record.json";
/// Version 0.5.0 reads each of these in another way, or refuses it.
const REREAD: [&str; 17] = [
    "ti(green and states)",
    "ti(\"states\" and central green)",
    "ti(Roe v. Wade, 410 U.S. 113)",
    "citation:410 U.S. 113",
    "ju(white) AND Terry v. Ohio",
    "title: green",
    "warrant party1:acme",
    "warrant -#consent",
    "dui",
    "corps",
    "Jennings v. Coal & Coke Co.",
    "Terry v. Ohio § 1983",
    "warrant AND Title VII § 1983",
    "warrant NOT Terry v. Ohio,392 U.S. 1",
    "Roe v. Wade (1973)",
    "At&t Corp. v. United States",
    "42 U.S.C. § 1983 Terry v. Ohio",
];
/// It reads these alike, and puts their namesakes in another order.
const REORDERED: [&str; 2] = ["Green v. United States", "U.S. v. Wade"];
/// It quotes other passages or pages for these.
const REQUOTED: [&str; 2] = ["laches", "warrant AND automobile AND consent"];

fn archive_of_readings() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored_readings/a666f93.tar.zst")
}

fn request(text: &str, more: Value) -> Value {
    let passages = REQUOTED.contains(&text).then_some(2);
    let options = json!({"ranking": "legal", "plurals": true, "limit": 2, "timeout_ms": 60_000});
    with(with(json!({"text": text, "passages": passages}), options), more)
}

/// The first page, with the second one's hits as `next`.
async fn two_pages(cluster: &Cluster, text: &str, more: Value) -> Option<Value> {
    let mut first = cluster.post("/v1/search", request(text, more)).await.ok()?;
    if first["cursor"].is_string() {
        let second = cluster.post("/v1/search", request(text, json!({"cursor": first["cursor"]})));
        first["next"] = second.await.unwrap()["hits"].take();
    }
    Some(first)
}

#[tokio::test]
async fn holds_and_receipts_of_0_4_0_replay_under_every_changed_reading() {
    let (mut cluster, _turn) = unpack(&archive_of_readings()).await;
    let record = fs::read(cluster.node("log-1").folder.with_file_name(RECORD)).unwrap();
    let record: Vec<(String, Value)> = serde_json::from_slice(&record).unwrap();
    assert_eq!(record.len(), REREAD.len() + REORDERED.len() + REQUOTED.len());
    cluster.start_stopped().await;
    let now = json!({"session": cluster.load(&[]).await});
    let kept = |answer: &Value| ["hits", "next", "understood"].map(|key| answer[key].clone());
    for (text, recorded) in &record {
        let held = two_pages(&cluster, text, json!({"at": commits(recorded)})).await.expect(text);
        assert_eq!(kept(&held), kept(recorded), "{text}");
        assert_eq!(held["warnings"][0]["code"] == "earlier_reading", !REORDERED.contains(&&**text), "{text}");
        let opened = cluster.post("/v1/receipts/open", json!({"receipt": recorded["receipt"]})).await;
        assert_eq!(opened.unwrap()["hits"], recorded["hits"], "{text}");
        let newest = two_pages(&cluster, text, now.clone()).await;
        assert_ne!(newest.as_ref().map(kept), Some(kept(recorded)), "{text}");
    }
}

/// `STORED_PROGRAM=… cargo test -p tidemark --test cluster store_readings -- --ignored`, with the program of 0.4.0.
#[tokio::test]
#[ignore = "it adds a file to tests/stored_readings"]
async fn store_readings_of_0_4_0() {
    let program = std::env::var("STORED_PROGRAM").unwrap();
    let (mut cluster, root) = create_to_store(&program, Settings { replicas: 1, ..SETTINGS }).await;
    let paged = "*560 A warrant for the automobile. ~ A warrant for the automobile. ~ Blackstone, Commentaries *137. ~ \
                 Laches. ~ *561 He gave consent.[1] ~\n\nNOTES\n\n[1] Laches again.";
    let filings = [
        ("Green v. United States", "Affirmed."),
        ("Central Green Co. v. United States", "Green had a warrant. ~ ~ ~"),
        ("Roe v. Wade", "Wade spoke for us. ~ ~ ~"),
        ("United States v. Wade", "Two DUIs, and a warrant under § 1983 and Title VII."),
        ("AT&T Corp. v. United States", "The Corp. had coal."),
        ("Key Tronic Corp. v. United States", "The Corp. sued. ~ ~ ~"),
        ("Terry v. Ohio", "No warrant: Terry v. Ohio, 392 U. S. 1; 42 U.S.C. § 1983."),
        ("Jennings v. Coal & Coke Co.", "Jennings sold coke. See Doe v. Poe."),
        ("Arden v. Bell", paged),
    ];
    let filings = filings.map(|(title, text)| Filing {
        id: title.replace(|sign: char| !sign.is_alphabetic(), ""),
        text: text.replace('~', &"The rest is about costs. ".repeat(20)),
        fields: json!({"title": title, "judges": "White", "citation": "410 U.S. 113"}),
        ..Filing::ranked(0)
    });
    let hold = json!({"ttl_seconds": 315_000_000, "session": cluster.load(&filings).await});
    let at = cluster.post("/v1/holds", hold).await.unwrap()["at"].take();
    let mut record = Vec::new();
    for text in [&REREAD[..], &REORDERED, &REQUOTED].concat() {
        record.push((text, two_pages(&cluster, text, json!({"at": at, "receipt": true})).await.expect(text)));
    }
    cluster.local.stop().await;
    fs::write(root.join(RECORD), json!(record).to_string()).unwrap();
    let file = fs::File::create_new(archive_of_readings()).unwrap();
    zstd::stream::copy_encode(&pack(&cluster, &root).into_inner().unwrap()[..], file, 22).unwrap();
}
