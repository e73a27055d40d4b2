//! A stored cluster that is large enough for a codebook keeps every revision of its holds.
//!
//! The release that made it recorded the answers. Its holds lie before, during and after a move of the dense rows
//! from one codebook to the next, and documents were edited and sealed after them. All releases split its words alike,
//! so only an approximate search may differ. It is exact under an earlier codebook, and follows today's rule under the present one.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};
use tidemark_local::{Layout, LocalCluster};
use tidemark_wire::map::Settings;

use crate::{
    harness::*,
    upgrades::{create_to_store, pack, unpack},
};

const RECORD: &str = "record.json";
/// Each of the two partitions gets the 16,384 rows that a codebook needs.
const DOCUMENTS: usize = 34_000;
const DIMS: usize = 64;
const WORDS: &str = "court immunity qualified officer force excessive warrant search seizure appeal appealed \
    appeals denied granted motion dismiss summary judgment contract breach damages patent license habeas \
    capital sentence sentencing jury trial evidence hearsay witness statute claim claims the of and in to";

fn archives() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/replayed")
}

/// What a recorded request is answered with, less what may change from one release to the next.
async fn answer(cluster: &Cluster, path: &str, body: &Value) -> Value {
    let mut answer = cluster.post(path, body.clone()).await.unwrap();
    let Some(hits) = answer["hits"].as_array() else { return answer["documents"].take() };
    let kept = |hit: &Value| ["id", "score", "scores", "revisions", "fields"].map(|key| hit[key].clone());
    let left_out = INDEXES.map(|index| &answer["stages"][index]["left_out"]);
    json!({"hits": hits.iter().map(kept).collect::<Vec<_>>(), "left_out": left_out})
}

fn counts(answer: &Value) -> [u64; 3] {
    [0, 1, 2].map(|stage| answer["left_out"][stage].as_u64().unwrap())
}

/// Each request's path and body, and its answer.
fn recorded(cluster: &mut Cluster) -> Vec<(String, Value, Value)> {
    let record = fs::read(cluster.node("log-1").folder.with_file_name(RECORD)).unwrap();
    serde_json::from_slice(&record).unwrap()
}

/// The answers that replace recorded ones, by their place. [`correct_for_blank_tokens`] makes the file.
fn corrections_file(archive: &Path) -> PathBuf {
    let name = Path::new(archive.file_prefix().unwrap()).with_extension("json.zst");
    archives().with_file_name("corrected").join(name)
}

#[tokio::test]
async fn holds_of_0_1_0_keep_their_filings() {
    replay_holds("2dc3b9e", false).await;
}

#[tokio::test]
async fn holds_of_0_2_0_keep_their_filings() {
    replay_holds("a9b040c", false).await;
}

#[tokio::test]
async fn holds_of_0_3_0_keep_their_filings() {
    replay_holds("34e5082", false).await;
}

#[tokio::test]
async fn holds_of_0_4_0_keep_their_filings() {
    replay_holds("a666f93", false).await;
}

#[tokio::test]
async fn holds_of_0_5_0_keep_their_filings_and_their_recall() {
    replay_holds("8d80439", true).await;
}

async fn replay_holds(release: &str, has_todays_codebooks: bool) {
    let archive = archives().join(format!("{release}.tar.zst"));
    let (mut cluster, _turn) = unpack(&archive).await;
    let mut record = recorded(&mut cluster);
    assert!(record.len() > 300);
    if let Ok(file) = fs::File::open(corrections_file(&archive)) {
        let corrections: Vec<(usize, Value)> =
            serde_json::from_reader(zstd::Decoder::new(file).unwrap()).unwrap();
        corrections.into_iter().for_each(|(place, answer)| record[place].2 = answer);
    }
    let (mut approximate, mut found_of_exact, mut all_exact) = (Vec::new(), 0, 0);
    // The first time, the shards rebuild their keyword files. The second time, this version has written the files.
    for _ in 0..2 {
        cluster.start_stopped().await;
        for (path, body, expected) in &record {
            let mut found = answer(&cluster, path, body).await;
            if body["vector"].is_array() && body["exact"] != true {
                let exact = answer(&cluster, path, &with(body.clone(), json!({"exact": true}))).await;
                assert!(has_todays_codebooks || found == exact, "{body}");
                assert_scores_alike(&exact, expected, body);
                assert_scores_alike(&exact, &found, body);
                assert_hits_alike(&found, expected, body);
                assert_held(&cluster, [&found, &exact], expected, body).await;
                let [hits, exact] = [&found, &exact].map(|it| it["hits"].as_array().unwrap());
                assert_eq!(hits.len(), exact.len(), "{body}");
                // Keyword hits would hide what the dense stage misses.
                if body["text"].is_null() {
                    found_of_exact +=
                        exact.iter().filter(|it| hits.iter().any(|hit| hit[0] == it[0])).count();
                    all_exact += exact.len();
                }
                approximate.push(found);
                continue;
            }
            // The recorded counts lack the documents that `same_revision` left out.
            if body["same_revision"] == true {
                assert!(
                    counts(&found).into_iter().zip(counts(expected)).all(|(new, old)| new >= old),
                    "{body}"
                );
                found["left_out"] = expected["left_out"].clone();
            }
            assert_eq!(found, *expected, "{path} {body}");
        }
        cluster.local.stop().await;
    }
    let (first, second) = approximate.split_at(approximate.len() / 2);
    assert!(first == second, "a restart changes no approximate answer");
    assert!(100 * found_of_exact >= 95 * all_exact, "{found_of_exact} of {all_exact} exact hits");
}

/// A hit of both answers has the same revisions, fields and dense score.
fn assert_hits_alike(one: &Value, other: &Value, body: &Value) {
    let [one, other] = [one, other].map(|it| it["hits"].as_array().unwrap());
    for old in other {
        let Some(new) = one.iter().find(|new| new[0] == old[0]) else { continue };
        assert_eq!([&new[3], &new[4]], [&old[3], &old[4]], "{body}");
        let scores = [new, old].map(|hit| hit[2]["dense"].as_f64());
        assert!(scores[0] == scores[1] || scores.contains(&None), "{body}");
    }
}

/// The same, and without other stages, no rank scores worse.
fn assert_scores_alike(exact: &Value, recorded: &Value, body: &Value) {
    assert_hits_alike(exact, recorded, body);
    let [exact, recorded] = [exact, recorded].map(|it| it["hits"].as_array().unwrap());
    if body["text"].is_null() && body["tokens"].is_null() {
        let is_no_worse = |(new, old): (&Value, &Value)| new[1].as_f64() >= old[1].as_f64();
        assert!(exact.len() >= recorded.len() && exact.iter().zip(recorded).all(is_no_worse), "{body}");
    }
}

/// A hit that the record lacks has the revisions of the hold, and none is sealed.
async fn assert_held(cluster: &Cluster, answers: [&Value; 2], recorded: &Value, body: &Value) {
    let is_new = |hit: &&Value| !recorded["hits"].as_array().unwrap().iter().any(|old| old[0] == hit[0]);
    for answer in answers {
        let hits = Vec::from_iter(answer["hits"].as_array().unwrap().iter().filter(is_new));
        if hits.is_empty() {
            continue;
        }
        let ids = Vec::from_iter(hits.iter().map(|hit| &hit[0]));
        for (index, content) in INDEXES.into_iter().zip(["text", "vector", "tokens"]) {
            let read = cluster.read(index, json!({"ids": ids, "at": body["at"][index]})).await;
            for (place, hit) in hits.iter().enumerate() {
                let held = &read["documents"][place];
                assert!(held["revision"] == hit[3][index] && !held[content].is_null(), "{hit} {body}");
            }
        }
    }
}

/// Small whole numbers, which keep the archive small.
fn vector(topic: u64, random: &mut StdRng) -> Vec<i8> {
    let mut centre = StdRng::seed_from_u64(topic);
    (0..DIMS).map(|_| centre.random_range(-1..=1) + random.random_range(-1..=1)).collect()
}

fn tokens(count: usize, random: &mut StdRng) -> Vec<[i8; 4]> {
    (0..count).map(|_| std::array::from_fn(|_| random.random_range(-2..=2))).collect()
}

fn words(count: usize, random: &mut StdRng) -> Vec<&'static str> {
    let all: Vec<_> = WORDS.split_whitespace().collect();
    (0..count).map(|_| *all.choose(random).unwrap()).collect()
}

/// Puts these documents, on topics from `first_topic` on, and returns a session that covers them.
async fn put(
    cluster: &Cluster,
    indexes: &[&str],
    numbers: &[usize],
    revision: u64,
    first_topic: u64,
) -> Value {
    let mut session = json!("0.0.0");
    for &index in indexes {
        for numbers in numbers.chunks(5000) {
            let op = |&number: &usize| {
                let random = &mut StdRng::seed_from_u64(number as u64 * 16 + revision);
                let content = match index {
                    "keyword" => json!({
                        "text": format!("{}. {}.", words(3, random).join(" "), words(2 + number % 3, random).join(" ")),
                        "fields": {"court": format!("ca{}", number % 16 * (number % 13) / 16), "year": 1980 + number % 40},
                    }),
                    "dense" => json!({"vector": vector(first_topic + number as u64 % 150, random)}),
                    _ => json!({"tokens": tokens(1 + number % 2, random)}),
                };
                with(json!({"op": "put", "id": name(number), "revision": revision}), content)
            };
            let body = json!({"ops": numbers.iter().map(op).collect::<Vec<_>>(), "session": session});
            session = cluster.try_write(index, body).await.unwrap()["session"].take();
        }
    }
    session
}

/// Searches of every stage and kind.
fn searches() -> Vec<Value> {
    let random = &mut StdRng::seed_from_u64(1);
    let search = |number: usize| {
        let [a, b, c] = words(3, random)[..] else { unreachable!() };
        let text = match number % 7 {
            0 => format!("\"{a} {b}\" {c}"),
            1 => format!("({a} OR {b}) AND {c}"),
            2 => format!("sentenc! /s {a}"),
            3 => format!("appeal! /2 {a} AND NOT {b}"),
            _ => format!("{a} {b} {c}"),
        };
        let topic = [number as u64, 1000 + number as u64, 5000 + number as u64][number % 3];
        let search = json!({
            "text": text.replace("and", "jury"), "vector": vector(topic, random), "tokens": tokens(3, random),
            "limit": 100, "timeout_ms": 60_000,
        });
        let stages = match number % 4 {
            0 => json!({}),
            1 => json!({"tokens": null}),
            _ => json!({"text": null, "tokens": null}),
        };
        let options = match number % 11 {
            0 => json!({"filter": {"court": "ca1"}}),
            1 => json!({"filter": {"court": ["ca9", "ca10"], "year": {"gte": 2000}}}),
            2 => json!({"filter": {"year": {"gte": 1990, "lt": 1995}}}),
            3 => json!({"candidates": 1000}),
            4 => json!({"limit": 10, "candidates": 10}),
            5 => json!({"exact": true}),
            6 => json!({"same_revision": true}),
            7 => json!({"vector": null, "text": text.replace("and", "jury")}),
            _ => json!({}),
        };
        with(with(search, stages), options)
    };
    (0..90).map(search).collect()
}

/// Holds each dense commit until the rows have moved to a new codebook. Keeps the holds just before the move, in it
/// and just after it. A hold's size says which it is: it keeps the rows that moved later.
async fn hold_a_move(cluster: &Cluster, mut at: Value) -> Vec<Value> {
    let holds = eventually("the rows move", async || {
        let newest = cluster.get("/v1/status").await.unwrap()["indexes"]["dense"]["readable_commit"].take();
        while at["dense"].as_u64() < newest.as_u64() {
            at["dense"] = (at["dense"].as_u64().unwrap() + 1).into();
            cluster.post("/v1/holds", json!({"at": at, "ttl_seconds": 315_000_000})).await.unwrap();
        }
        let mut holds = cluster.get("/v1/holds").await.unwrap()["holds"].as_array()?.clone();
        holds.sort_by_key(|hold| hold["at"]["dense"].as_u64());
        let is_over = holds.len() > 20 && holds[holds.len() - 20]["bytes"] == 0;
        (is_over && holds[0]["bytes"].as_u64()? > 0).then_some(holds)
    });
    let holds = holds.await;
    let during = holds.iter().position(|hold| hold["bytes"] != holds[0]["bytes"]).unwrap();
    let after = holds.iter().position(|hold| hold["bytes"] == 0).unwrap();
    let kept = [during - 1, during, after + 1];
    for (_, hold) in holds.iter().enumerate().filter(|(place, _)| !kept.contains(place)) {
        cluster.delete(&format!("/v1/holds/{}", hold["id"].as_str().unwrap())).await.unwrap();
    }
    kept.map(|place| holds[place].clone()).into()
}

/// Run at each release, with its program:
/// `STORED_PROGRAM=… STORED_NAME=… cargo test -p tidemark --test cluster store_holds -- --ignored`.
#[tokio::test]
#[ignore = "it adds a file to tests/replayed"]
async fn store_holds_of_a_release() {
    let [program, archive_name] = ["STORED_PROGRAM", "STORED_NAME"].map(|name| std::env::var(name).unwrap());
    let settings = Settings { replicas: 1, dense_dims: DIMS as u16, retention_ms: 5000, ..SETTINGS };
    let (mut cluster, root) = create_to_store(&program, settings).await;

    let all: Vec<usize> = (0..DOCUMENTS).collect();
    put(&cluster, &INDEXES, &all, 1, 0).await;
    put(&cluster, &INDEXES[..2], &Vec::from_iter(DOCUMENTS..DOCUMENTS + 300), 1, 0).await;
    // Long enough for the first codebook. Then new topics call for a second.
    tokio::time::sleep(std::time::Duration::from_secs(12)).await;
    let session = put(&cluster, &INDEXES, &all[..24_000], 2, 1000).await;
    let newest = async |session: Value| {
        commits(&cluster.post("/v1/search", json!({"text": "court", "session": session})).await.unwrap())
    };
    let at = newest(session).await;
    let mut holds = hold_a_move(&cluster, at).await;

    let session = put(&cluster, &INDEXES[..1], &all[3000..5000], 3, 0).await;
    let at = newest(session).await;
    holds.push(cluster.post("/v1/holds", json!({"at": at, "ttl_seconds": 315_000_000})).await.unwrap());
    put(&cluster, &INDEXES, &all[4500..5500], 4, 5000).await;
    // Later seals: a few of each search's best, and for some searches so many that they go on to a second band.
    for (number, search) in searches().into_iter().enumerate().filter(|(number, _)| number % 3 < 2) {
        let found = cluster.post("/v1/search", with(search, json!({"at": holds[1]["at"]}))).await.unwrap();
        let best = ids(&found).into_iter().take(if number % 4 == 2 { 80 } else { 3 });
        let ops: Vec<_> = best.map(|id| json!({"op": "delete", "id": id, "revision": 4})).collect();
        cluster.write(INDEXES[number % 3], ops).await;
    }
    // Long enough for the log to be trimmed. Then only the log has the last writes of one partition.
    tokio::time::sleep(std::time::Duration::from_secs(45)).await;
    cluster.node("shard-1").kill().await;
    let session = put(&cluster, &INDEXES, &all[6000..6100], 5, 0).await;
    cluster.local.stop().await;

    let mut archive = pack(&cluster, &root);
    cluster.start_stopped().await;
    let mut requests = Vec::new();
    for hold in &holds {
        let held = |search| ("/v1/search".to_owned(), with(search, json!({"at": hold["at"]})));
        requests.extend(searches().into_iter().map(held));
    }
    for index in INDEXES {
        let (path, ids) = (format!("/v1/indexes/{index}/read"), names((0..DOCUMENTS + 300).step_by(97)));
        requests.push((path.clone(), json!({"ids": ids, "session": session})));
        requests.push((path, json!({"ids": ids, "at": holds[1]["at"][index]})));
    }
    let mut record = Vec::new();
    for (path, body) in requests {
        record.push(json!([path, body, answer(&cluster, &path, &body).await]));
    }
    fs::write(root.join(RECORD), json!(record).to_string()).unwrap();
    archive.append_path_with_name(root.join(RECORD), RECORD).unwrap();
    let file = fs::File::create_new(archives().join(format!("{archive_name}.tar.zst"))).unwrap();
    zstd::stream::copy_encode(&archive.into_inner().unwrap()[..], file, 22).unwrap();
}

/// Those among `ids` whose token vectors are all zeros at a commit. By chance, about one document in 1,250 is.
async fn blank_among(cluster: &Cluster, ids: &[String], at: &Value) -> Vec<String> {
    let is_blank = |document: &&Value| {
        let tokens: Option<Vec<Vec<f32>>> = serde_json::from_value(document["tokens"].clone()).unwrap();
        tokens.is_some_and(|tokens| tokens.concat().iter().all(|&value| value == 0.0))
    };
    let mut blank = Vec::new();
    for ids in ids.chunks(1000) {
        let read = cluster.read("token", json!({"ids": ids, "at": at})).await;
        let documents = read["documents"].as_array().unwrap().iter().filter(is_blank);
        blank.extend(documents.map(|document| document["id"].as_str().unwrap().to_owned()));
    }
    blank
}

/// Releases up to 0.2.0 scored documents with blank token vectors, which a search with `tokens` now leaves out. The
/// right hits are those that the release itself gives once these documents are sealed. Only the token stage's
/// `left_out`, which a seal does not raise, is this version's. Run it as [`store_holds_of_a_release`] is run.
#[tokio::test]
#[ignore = "it adds a file to tests/corrected"]
async fn correct_for_blank_tokens() {
    let [program, archive_name] = ["STORED_PROGRAM", "STORED_NAME"].map(|name| std::env::var(name).unwrap());
    let archive = archives().join(format!("{archive_name}.tar.zst"));
    let (mut cluster, turn) = unpack(&archive).await;
    let mut searches = Vec::from_iter(recorded(&mut cluster).into_iter().enumerate());
    searches.retain(|(_, (_, body, _))| body["tokens"].is_array());
    cluster.start_stopped().await;
    let mut token_counts = Vec::new();
    for (_, (path, body, _)) in &searches {
        token_counts.push(counts(&answer(&cluster, path, body).await)[2]);
    }
    cluster.kill_all().await;
    drop(turn);

    let (mut cluster, _turn) = unpack(&archive).await;
    let root = cluster.node("log-1").folder.parent().unwrap().to_owned();
    let http = [cluster.url.trim_start_matches("http://").to_owned()];
    cluster.local =
        LocalCluster::new(Path::new(&program), &root, Layout::load(&root).unwrap().unwrap(), &http);
    cluster.start_stopped().await;
    let mut held = Vec::from_iter(searches.iter().map(|(_, (_, body, _))| &body["at"]["token"]));
    held.dedup();
    let blank = blank_among(&cluster, &names(0..DOCUMENTS), held[0]).await;
    for at in held {
        assert_eq!(blank_among(&cluster, &names(0..DOCUMENTS), at).await, blank);
    }
    let seals = blank.iter().map(|id| json!({"op": "delete", "id": id, "revision": 5}));
    cluster.write("token", Vec::from_iter(seals)).await;

    let mut corrections = Vec::new();
    for ((place, (path, body, expected)), token_count) in searches.iter().zip(token_counts) {
        let mut answer = answer(&cluster, path, body).await;
        if body["same_revision"] != true {
            assert!((counts(expected)[2]..=counts(expected)[2] + blank.len() as u64).contains(&token_count));
            answer["left_out"][2] = token_count.into();
        }
        if answer != *expected {
            corrections.push((place, answer));
        }
    }
    let file = fs::File::create_new(corrections_file(&archive)).unwrap();
    zstd::stream::copy_encode(json!(corrections).to_string().as_bytes(), file, 22).unwrap();
}
