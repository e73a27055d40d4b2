//! An earlier release's hold has its filings, and is read and split by today's rules. Its receipts keep their answers.

use std::{
    fs,
    path::{Path, PathBuf},
};

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tidemark_wire::map::Settings;

use crate::{
    harness::*,
    upgrades::{create_to_store, pack, unpack},
};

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

fn archive(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/{name}.tar.zst"))
}

fn record<T: DeserializeOwned>(cluster: &mut Cluster) -> T {
    serde_json::from_slice(&fs::read(cluster.node("log-1").folder.with_file_name(RECORD)).unwrap()).unwrap()
}

fn warnings(answer: &Value) -> Vec<&str> {
    answer["warnings"].as_array().into_iter().flatten().map(|it| it["code"].as_str().unwrap()).collect()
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
async fn a_hold_of_0_4_0_is_read_as_a_new_search_is_and_its_receipts_keep_every_hit() {
    let (mut cluster, _turn) = unpack(&archive("stored_readings/a666f93")).await;
    let record: Vec<(String, Value)> = record(&mut cluster);
    assert_eq!(record.len(), REREAD.len() + REORDERED.len() + REQUOTED.len());
    cluster.start_stopped().await;
    let now = json!({"session": cluster.load(&[]).await});
    let kept = |answer: &Value| ["hits", "next", "understood"].map(|key| answer[key].clone());
    for (text, recorded) in &record {
        let held = two_pages(&cluster, text, json!({"at": commits(recorded)})).await;
        let newest = two_pages(&cluster, text, now.clone()).await;
        assert_eq!(held.as_ref().map(kept), newest.as_ref().map(kept), "{text}");
        assert_ne!(held.as_ref().map(kept), Some(kept(recorded)), "{text}");
        if let Some((held, newest)) = held.zip(newest) {
            assert_eq!(warnings(&held), [warnings(&newest), vec!["may_differ"]].concat(), "{text}");
            let repeated = two_pages(&cluster, text, json!({"at": commits(&newest)})).await.unwrap();
            assert_eq!((kept(&repeated), warnings(&repeated)), (kept(&newest), warnings(&newest)), "{text}");
            if recorded["cursor"].is_string() {
                let later = cluster.post("/v1/search", request(text, json!({"cursor": recorded["cursor"]})));
                later.await.unwrap_err().assert(410, "view_expired", "before an upgrade");
            }
        }
        let opened = cluster.post("/v1/receipts/open", json!({"receipt": recorded["receipt"]})).await;
        assert_eq!(opened.unwrap()["hits"], recorded["hits"], "{text}");
    }
}

/// `make.py`, beside the archive, says what is in it.
#[tokio::test]
async fn replicas_that_stopped_at_different_points_of_a_resplit_give_the_bits_of_a_new_cluster() {
    const TEXTS: [&str; 6] = [
        "immunity costs",
        "\"qualified immunity\"",
        "§ 10(a)",
        "\"$1,000\"",
        "18 U.S.C. § 1001",
        "§ 1985 costs",
    ];
    let answers = async |cluster: &Cluster, pin: &Value| {
        let mut answers = Vec::new();
        for text in TEXTS {
            let search =
                json!({"text": text, "total": true, "limit": 100, "snippets": true, "timeout_ms": 60_000});
            let search = with(search, pin.clone());
            let answer =
                eventually("it answers", async || cluster.post("/v1/search", search.clone()).await.ok())
                    .await;
            assert!(answer["total"].as_u64() > Some(1000), "{text}");
            assert_eq!(warnings(&answer) == ["may_differ"], pin["at"].is_object(), "{text}");
            answers.push([answer["hits"].clone(), answer["total"].clone()]);
        }
        answers
    };
    let (mut old, _turn) = unpack(&archive("stored_resplit/8d80439")).await;
    let holds: Vec<Value> = record(&mut old);
    let new = Cluster::start().await;
    let ids = holds[0]["puts"].as_array().unwrap().iter().map(|put| put["id"].as_str().unwrap().to_owned());
    let filings = Vec::from_iter(ids.map(|id| Filing { id, ..Filing::ranked(0) }));
    for filings in filings.chunks(5000) {
        new.load_into(&INDEXES[1..], filings).await;
    }
    let mut expected = Vec::new();
    for hold in &holds {
        for puts in hold["puts"].as_array().unwrap().chunks(5000) {
            new.write("keyword", puts).await;
        }
        expected.push(answers(&new, &json!({"session": new.load(&[]).await})).await);
    }
    for stopped in ["shard-1", "shard-2"] {
        old.start_stopped().await;
        old.node(stopped).stop().await;
        for (hold, expected) in holds.iter().zip(&expected) {
            assert!(
                answers(&old, &json!({"at": hold["at"]})).await == *expected,
                "{} without {stopped}",
                hold["at"]
            );
        }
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
    let file = fs::File::create_new(archive("stored_readings/a666f93")).unwrap();
    zstd::stream::copy_encode(&pack(&cluster, &root).into_inner().unwrap()[..], file, 22).unwrap();
}
