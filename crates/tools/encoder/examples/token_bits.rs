//! Measures what `--token-bits` does to the default model's scores, on filings in JSON Lines that have a `text`.
//!
//!     cargo run --release -p tidemark-encoder --example token_bits -- MODEL_CACHE < filings.jsonl
//!
//! Twenty words from the middle of each filing are a query, and each query is scored against every filing. An error is
//! that of a score, divided by the query's vectors.

use std::{env, error::Error, io};

use rayon::prelude::*;
use tidemark_core::TokenBits;
use tidemark_encoder::Library;

const QUERY_WORDS: usize = 20;
const TOP: usize = 10;

fn main() -> Result<(), Box<dyn Error>> {
    let cache = env::args().nth(1).ok_or("name a folder for the model")?;
    let encoder = Library { cache: Some(cache.into()), folders: Vec::new() }.choose("default", "default")?;
    let dims = encoder.token_dims();
    let mut filings = Vec::new();
    let mut queries = Vec::new();
    for line in io::stdin().lines() {
        let filing: serde_json::Value = serde_json::from_str(&line?)?;
        let text = filing["text"].as_str().ok_or("a filing has no `text`")?;
        let words = Vec::from_iter(text.split_whitespace());
        let middle = Vec::from_iter(words[words.len() / 2..].iter().copied().take(QUERY_WORDS));
        queries.push(encoder.query(&middle.join(" "))?.tokens);
        filings.push(encoder.filing(text)?.tokens);
    }
    let vectors = filings.iter().map(Vec::len).sum::<usize>() / dims / filings.len();
    println!("{} filings of {vectors} vectors", filings.len());

    let scores_against = |filings: &[Vec<f32>]| -> Vec<Vec<f32>> {
        let scores = |query: &Vec<f32>| filings.iter().map(|filing| score(query, filing, dims)).collect();
        queries.par_iter().map(scores).collect()
    };
    let exact = scores_against(&filings);
    println!("bits  mean error     p99    most  top {TOP} kept  same best");
    for bits in TokenBits::ROTATED {
        let rough = scores_against(&Vec::from_iter(filings.iter().map(|it| bits.as_stored(it, dims))));
        let mut errors =
            Vec::from_iter(exact.concat().iter().zip(rough.concat()).map(|(a, b)| (a - b).abs()));
        errors.sort_by(f32::total_cmp);
        let mean = errors.iter().sum::<f32>() / errors.len() as f32;
        let [p99, most] = [errors.len() * 99 / 100, errors.len() - 1].map(|place| errors[place]);
        let kept = |depth| {
            let shared = |(exact, rough): (&Vec<f32>, &Vec<f32>)| {
                let rough = best(rough, depth);
                best(exact, depth).iter().filter(|filing| rough.contains(filing)).count()
            };
            exact.iter().zip(&rough).map(shared).sum::<usize>() as f32 / (depth * exact.len()) as f32
        };
        println!("{bits:4}{mean:12.4}{p99:8.4}{most:8.4}{:13.3}{:11.3}", kept(TOP), kept(1));
    }
    Ok(())
}

/// The mean, over the query's vectors, of the best dot product with one of the filing's.
fn score(query: &[f32], filing: &[f32], dims: usize) -> f32 {
    let best = |wanted| filing.chunks(dims).map(|row| dot(wanted, row)).fold(f32::MIN, f32::max);
    query.chunks(dims).map(best).sum::<f32>() / (query.len() / dims) as f32
}

/// The default model's dimensions are a multiple of 16.
fn dot(a: &[f32], b: &[f32]) -> f32 {
    let mut lanes = [0.0; 16];
    for (a, b) in a.as_chunks::<16>().0.iter().zip(b.as_chunks::<16>().0) {
        lanes = std::array::from_fn(|lane| lanes[lane] + a[lane] * b[lane]);
    }
    lanes.iter().sum()
}

fn best(scores: &[f32], depth: usize) -> Vec<usize> {
    let mut order = Vec::from_iter(0..scores.len());
    order.sort_by(|&a, &b| scores[b].total_cmp(&scores[a]));
    order.truncate(depth);
    order
}
