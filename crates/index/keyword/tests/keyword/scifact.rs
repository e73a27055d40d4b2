//! Ranking quality on SciFact (Wadden et al., 2020; BEIR's layout), where `../shared/data` has it.

use std::{
    collections::HashSet,
    fs::File,
    io::{self, BufRead, BufReader, Read, Write},
    path::Path,
};

use flate2::read::GzDecoder;
use serde_json::Value;
use tidemark_text::{Query, Syntax};

use crate::support::*;

fn lines(file: impl Read) -> impl Iterator<Item = String> {
    BufReader::new(file).lines().map(Result::unwrap)
}

#[test]
fn scifact_ranks_as_well_as_the_reference_bm25() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../../shared/data/scifact");
    if !folder.exists() {
        // The test runner would hide `eprintln!`.
        return writeln!(io::stderr(), "SKIPPED SciFact's ranking: there is no {}", folder.display())
            .unwrap();
    }
    let open = |name| File::open(folder.join(name)).unwrap();
    let json = |line: String| serde_json::from_str::<Value>(&line).unwrap();
    let get = |record: &Value, key: &str| record[key].as_str().unwrap().to_owned();
    let corpus: Vec<Value> = lines(GzDecoder::new(open("corpus.jsonl.gz"))).map(json).collect();
    let claims: Vec<Value> = lines(open("queries.jsonl")).map(json).collect();
    let judgments: HashSet<String> = lines(open("qrels.tsv")).collect();
    let texts: Vec<String> =
        corpus.iter().map(|record| get(record, "title") + " " + &get(record, "text")).collect();
    let (parts, visible) = (one_segment(&texts), vec![true; texts.len()]);
    let searcher = Searcher::new(&parts, &visible);

    for syntax in [Syntax::Plain, Syntax::Legal] {
        let gain = |rank: usize| 1.0 / (rank as f64 + 2.0).log2();
        let ndcg = claims.iter().map(|claim| {
            let id = get(claim, "_id") + "\t";
            let hits = searcher.best(&Query::parse(&get(claim, "text"), syntax).unwrap(), 10);
            let relevant =
                |&rank: &usize| judgments.contains(&format!("{id}{}\t1", get(&corpus[hits[rank].0], "_id")));
            let ideal = judgments.iter().filter(|line| line.starts_with(&id)).count().min(10);
            (0..hits.len()).filter(relevant).map(gain).sum::<f64>() / (0..ideal).map(gain).sum::<f64>()
        });
        let mean = ndcg.sum::<f64>() / claims.len() as f64;
        println!("{syntax:?}: nDCG@10 {mean:.4}");
        assert!((mean - 0.6634).abs() < 0.01, "{syntax:?}: {mean}");
    }
}
