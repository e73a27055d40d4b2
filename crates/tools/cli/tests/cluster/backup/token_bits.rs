//! Restores between clusters of different token bits.

use serde_json::{Value, json};
use tidemark_core::TokenBits;
use tidemark_wire::map::Settings;

use super::{Place, refusals::RESTORE};
use crate::harness::*;

const DIMS: usize = 21;
const FILINGS: usize = 60;

fn tokens(seed: usize) -> Vec<Vec<f32>> {
    let vector =
        |row| Vec::from_iter((1..=DIMS).map(|dim| ((seed * 5 + row) as f32 * dim as f32).sin() * 0.3));
    (1..3 + seed % 3).map(vector).collect()
}

async fn start(token_bits: TokenBits) -> Cluster {
    let settings = Settings { partitions: 1, replicas: 1, token_dims: DIMS as u16, token_bits, ..SETTINGS };
    Cluster::start_with(settings, |_| {}).await
}

async fn put_tokens(cluster: &Cluster, numbers: std::ops::Range<usize>) {
    let put = |number| json!({"op": "put", "id": name(number), "revision": 1, "tokens": tokens(number)});
    cluster.write("token", Value::from_iter(numbers.map(put))).await;
}

/// Each filing's token vectors and its score, which has been checked against those.
async fn held(cluster: &Cluster, count: usize) -> Vec<(Vec<Vec<f32>>, f64)> {
    let session = cluster.load(&[]).await;
    let query = tokens(1000);
    let found = cluster.search(json!({"tokens": query, "limit": 100, "session": session})).await;
    let read = cluster.read("token", json!({"ids": names(0..count), "session": session})).await;
    let with_score = |document: &Value| {
        let stored: Vec<Vec<f32>> = serde_json::from_value(document["tokens"].clone()).unwrap();
        let hit = found["hits"].as_array().unwrap().iter().find(|hit| hit["id"] == document["id"]).unwrap();
        let dot = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| f64::from(a * b)).sum::<f64>();
        let best = |wanted: &Vec<f32>| stored.iter().map(|it| dot(wanted, it)).fold(f64::MIN, f64::max);
        let score = hit["scores"]["token"].as_f64().unwrap();
        assert!((score - query.iter().map(best).sum::<f64>()).abs() < 0.002, "{hit}");
        (stored, score)
    };
    read["documents"].as_array().unwrap().iter().map(with_score).collect()
}

/// How far the filings' vectors are from those that were put, relative to their length.
fn error(held: &[(Vec<Vec<f32>>, f64)], first: usize) -> f32 {
    let stored = held[first..].iter().flat_map(|(vectors, _)| vectors.concat());
    let given = Vec::from_iter((first..held.len()).flat_map(|number| tokens(number).concat()));
    let distance: f32 = stored.zip(&given).map(|(stored, given)| (stored - given).powi(2)).sum();
    (distance / given.iter().map(|value| value * value).sum::<f32>()).sqrt()
}

async fn restored(source: &Cluster, token_bits: TokenBits) -> (Cluster, String) {
    let folder = tempfile::tempdir().unwrap();
    let place = Place::folder(folder.path());
    place.run("backup create", Some(source)).await.unwrap();
    let target = start(token_bits).await;
    let said = place.run(RESTORE, Some(&target)).await.unwrap();
    (target, said)
}

#[tokio::test]
async fn a_restore_rounds_vectors_to_fewer_bits_and_keeps_them_under_more() {
    let four = start(TokenBits::Four).await;
    assert_eq!(four.get("/v1/status").await.unwrap()["token_bits"], 4);
    four.load_into(&["keyword", "dense"], &ranked(0..FILINGS + 10)).await;
    put_tokens(&four, 0..FILINGS).await;
    let in_four = error(&held(&four, FILINGS).await, 0);
    assert!((0.05..0.13).contains(&in_four), "{in_four}");

    let (two, said) = restored(&four, TokenBits::Two).await;
    drop(four);
    assert!(said.contains("have 4 bits, and are rounded to this cluster's 2"), "{said}");
    let in_two = held(&two, FILINGS).await;
    assert!((0.25..0.42).contains(&error(&in_two, 0)), "{}", error(&in_two, 0));

    let (eight, said) = restored(&two, TokenBits::Eight).await;
    assert!(!said.contains("rounded"), "{said}");
    put_tokens(&eight, FILINGS..FILINGS + 10).await;
    let mixed = held(&eight, FILINGS + 10).await;
    assert_eq!(mixed[..FILINGS], in_two);
    assert!(error(&mixed, FILINGS) < 0.02);
}
