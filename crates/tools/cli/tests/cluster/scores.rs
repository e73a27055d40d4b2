//! Scores against their formulas, and ranking against a test collection.

use std::{
    collections::{HashMap, HashSet},
    fs,
    io::{BufRead, BufReader},
};

use flate2::read::GzDecoder;
use serde_json::{Value, json};

use crate::harness::*;

#[tokio::test]
async fn each_stage_scores_by_its_formula() {
    let cluster = Cluster::start().await;
    let filing = |id: &str, text: &str, vector| Filing {
        id: id.into(),
        text: text.into(),
        vector,
        ..Filing::ranked(0)
    };
    // It counts in the statistics, although it can't be a hit.
    cluster.load_into(&["keyword"], &[filing("c", "lease of land", [0.0; 4])]).await;
    let filings =
        [filing("a", "Lease lease fraud", [0.6, 0.8, 0.0, 0.0]), filing("b", "fraud", [1.0, 0.0, 0.0, 0.0])];
    let query = json!({"session": cluster.load(&filings).await, "text": "lease fraud fraud", "tokens": [[0, 1, 0, 0], [0.6, 0, 0.8, 0]]});
    let bm25 = |tf: f64, length: f64| {
        (1.0 + 1.5 / 2.5_f64).ln() * tf / (tf + 1.2 * (0.25 + 0.75 * length / (7.0 / 3.0)))
    };
    let close = |found: &Value, expected: f64, error: f64| {
        assert!((found.as_f64().unwrap() - expected).abs() <= error, "{found} is not {expected}")
    };

    let answer = cluster.search(query.clone()).await;
    assert_eq!(ids(&answer), ["a", "b"]);
    let expected =
        [(bm25(2.0, 3.0) + 2.0 * bm25(1.0, 3.0), 0.6, 0.8 + 0.36), (2.0 * bm25(1.0, 1.0), 1.0, 0.6)];
    for (hit, (keyword, dense, token)) in answer["hits"].as_array().unwrap().iter().zip(expected) {
        close(&hit["scores"]["keyword"], keyword, keyword * 1e-4);
        close(&hit["scores"]["dense"], dense, 0.02);
        close(&hit["scores"]["token"], token, 0.04);
        assert_eq!(hit["score"], hit["scores"]["token"]);
    }

    let mut fused = with(query, json!({"text": "lease", "exact": true}));
    fused["tokens"] = Value::Null;
    let answer = cluster.search(fused).await;
    close(&answer["hits"][0]["score"], 1.0 / 61.0 + 1.0 / 62.0, 1e-7);
    close(&answer["hits"][1]["score"], 1.0 / 61.0, 1e-7);
    assert_eq!(
        (ids(&answer), &answer["hits"][1]["scores"]["keyword"]),
        (vec!["a".into(), "b".into()], &Value::Null)
    );
}

#[tokio::test]
async fn a_docket_number_alone_and_an_exclusion_bind_dense_hits() {
    let cluster = Cluster::start().await;
    let texts = ["No. 3:25-cv-00026-ABC, patent license", "No. 3:25-cv-00025, license", "3 cv 25 00025"];
    let filings: Vec<_> =
        (0..3).map(|rank| Filing { text: texts[rank].into(), ..Filing::ranked(rank) }).collect();
    let session = cluster.load(&filings).await;
    for text in
        ["3:25-cv-00025", "No. 3:25-cv-00025", "3:25-cv-00025-ABC", "license -patent", "license % patent"]
    {
        assert_eq!(
            ids(&cluster.search(json!({"text": text, "session": session})).await),
            names([1]),
            "{text}"
        );
    }
    let refused = cluster.try_search(json!({"text": "court:ca1 license"})).await.unwrap_err();
    refused.assert(400, "invalid_request", "use `filter`");
}

#[tokio::test]
async fn keyword_search_on_scifact_matches_the_reference() {
    let Some(folder) = shared_data("scifact") else {
        return skip("SciFact through a cluster", "its data is absent");
    };
    let cluster = Cluster::start().await;
    let text = |value: &Value| value.as_str().unwrap().to_owned();
    let corpus =
        BufReader::new(GzDecoder::new(fs::File::open(folder.join("corpus.jsonl.gz")).unwrap())).lines();
    let filing = |paper: Value| Filing {
        id: text(&paper["_id"]),
        text: text(&paper["title"]) + " " + &text(&paper["text"]),
        ..Filing::ranked(0)
    };
    let filings: Vec<_> = corpus.map(|line| filing(line.unwrap().parse().unwrap())).collect();
    let session = cluster.load(&filings).await;

    let judgments = fs::read_to_string(folder.join("qrels.tsv")).unwrap();
    let mut relevant: HashMap<&str, HashSet<&str>> = HashMap::new();
    for row in judgments.lines().skip(1).map(|line| line.split('\t').collect::<Vec<_>>()) {
        relevant.entry(row[0]).or_default().insert(row[1]);
    }
    let discount = |place: usize| 1.0 / (place as f64 + 2.0).log2();
    let mut scores = Vec::new();
    for line in fs::read_to_string(folder.join("queries.jsonl")).unwrap().lines() {
        let claim: Value = line.parse().unwrap();
        let query = json!({"text": claim["text"], "syntax": "plain", "vector": null, "tokens": null, "session": session});
        let (found, wanted) = (ids(&cluster.search(query).await), &relevant[&*text(&claim["_id"])]);
        let gain: f64 = (0..found.len()).filter(|&place| wanted.contains(&*found[place])).map(discount).sum();
        scores.push(gain / (0..wanted.len().min(10)).map(discount).sum::<f64>());
    }
    let ndcg = scores.iter().sum::<f64>() / scores.len() as f64;
    println!("SciFact nDCG@10 over {} claims: {ndcg:.4}", scores.len());
    assert!((ndcg - 0.6634).abs() < 0.01, "{ndcg}");
}
