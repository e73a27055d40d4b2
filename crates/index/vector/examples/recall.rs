//! Trains one partition's dense index, then measures its searches' recall and time on one thread.
//!
//!     cargo run --release -p tidemark-vector --example recall -- SHAPE ROWS PARTITIONS
//!
//! SHAPE is standard, uniform, duplicates, wide, lengths, offset or drift.

#[allow(dead_code)]
#[path = "../tests/vector/partition.rs"]
mod partition;

use std::{hint::black_box, time::Instant};

use fixedbitset::FixedBitSet;
use partition::{Partition, Search, recall};
use rand::{Rng, SeedableRng, rngs::StdRng};
use rand_distr::StandardNormal;
use tidemark_vector::{Corpus as _, Trainer, Vectors, encode_dense};
use tidemark_workload::{Corpus, CorpusShape, Version};

const QUERIES: usize = 200;
/// Shares of the rows in each segment, as merging leaves them under a steady stream of writes.
const LAYOUT: [f64; 10] = [50.0, 25.0, 12.0, 8.0, 3.0, 1.3, 0.5, 0.15, 0.04, 0.01];

fn noise(seed: u64, dims: usize) -> impl Iterator<Item = f32> {
    let values = StdRng::seed_from_u64(seed).sample_iter::<f32, _>(StandardNormal);
    values.take(dims).map(move |value| value / (dims as f32).sqrt())
}

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let shape = arguments.get(1).map_or("standard", String::as_str);
    let rows: u64 = arguments.get(2).map_or(2_500_000, |rows| rows.parse().expect("ROWS is a number"));
    let dims = if shape == "wide" { 768 } else { 64 };
    let near_duplicates = if shape == "duplicates" { 100_000 } else { 0 };
    let standard =
        CorpusShape { documents: rows, dense_dims: dims, near_duplicates, ..CorpusShape::default() };
    let (corpus, drifted) = (Corpus::new(standard), Corpus::new(CorpusShape { seed: 2, ..standard }));
    let vector = |document: u64| -> Vec<f32> {
        let vector = if document < rows { &corpus } else { &drifted }.vector(Version::loaded(document));
        match shape {
            "uniform" => noise(document, dims).collect(),
            "lengths" => noise(document, 1)
                .flat_map(|z| vector.iter().map(move |value| value * (0.3 * z).exp()))
                .collect(),
            "offset" => {
                vector.iter().zip(noise(0, dims)).map(|(value, common)| 0.5 * value + common).collect()
            }
            _ => vector,
        }
    };
    let queries = |documents: &mut dyn Iterator<Item = u64>| -> Vec<Vectors> {
        let blurred =
            |d: u64| vector(d).iter().zip(noise(!d, dims)).map(|(v, n)| v + 0.5 * n).collect::<Vec<_>>();
        documents.take(QUERIES).map(|document| Vectors::quantize(&blurred(document), dims).unwrap()).collect()
    };

    let (mut partition, mut trainer) = (Partition::new(dims), Trainer::new(dims, 1));
    partition.partitions = arguments.get(3).map_or(8, |count| count.parse().expect("PARTITIONS is a number"));
    let mut settle = |partition: &mut Partition, second: u64| {
        let start = Instant::now();
        let directives: Vec<String> =
            partition.settle(&mut trainer, second).iter().map(ToString::to_string).collect();
        println!("trainer and moves: {:.1?}, {directives:?}", start.elapsed());
        partition.merge(&LAYOUT);
    };
    for first in (0..rows).step_by(100_000) {
        partition.add(&(first..rows.min(first + 100_000)).flat_map(vector).collect::<Vec<_>>(), true);
    }
    settle(&mut partition, 0);
    let usual = queries(&mut (0..rows).step_by(997));
    let start = Instant::now();
    usual.iter().for_each(|query| drop(black_box(partition.hints(query))));
    println!("probe hints: {:.1?} a query", start.elapsed() / QUERIES as u32);
    let (batch, codebooks) = ((0..4096).flat_map(vector).collect::<Vec<_>>(), partition.assignment().1);
    for size in [1, 64] {
        let start = Instant::now();
        let codebooks: Vec<_> = codebooks.values().cloned().collect();
        batch.chunks(size * dims).for_each(|batch| drop(black_box(encode_dense(batch, dims, &codebooks))));
        println!("encoding and filing, {size} at a time: {:.1?} a vector", start.elapsed() / 4096);
    }

    measure("all rows", &partition, &usual, 1.0);
    if shape == "duplicates" {
        measure(
            "near the duplicates",
            &partition,
            &queries(&mut (0..rows).step_by((rows / 100_000) as usize)),
            1.0,
        );
    }
    if shape == "drift" {
        partition.add(&(rows..rows + rows / 5).flat_map(vector).collect::<Vec<_>>(), true);
        let fresh = queries(&mut (rows..).step_by(97));
        for second in [60, 120, 180] {
            measure("drifted rows", &partition, &fresh, 1.0);
            settle(&mut partition, second);
        }
        measure("drifted rows", &partition, &fresh, 1.0);
        return measure("old rows", &partition, &usual, 1.0);
    }
    let foreign: Vec<_> = (0..QUERIES as u64)
        .map(|q| Vectors::quantize(&noise(!q, dims).collect::<Vec<_>>(), dims).unwrap())
        .collect();
    measure("random queries", &partition, &foreign, 1.0);
    for share in [0.5, 0.17, 0.05, 0.02, 0.005, 0.001, 0.0001] {
        measure("filtered", &partition, &usual, share);
    }
}

/// Prints the recall, and the median of three timings for each way to search.
fn measure(name: &str, partition: &Partition, queries: &[Vectors], share: f64) {
    let partitions = partition.partitions;
    let (random, documents) = (&mut StdRng::seed_from_u64(7), partition.documents() as usize);
    let sets: Vec<FixedBitSet> =
        (0..16).map(|_| (0..documents).filter(|_| random.random_bool(share)).collect()).collect();
    let hints: Vec<_> = queries.iter().map(|query| partition.hints(query)).collect();
    let searches: Vec<Search<'_>> = (queries.iter().zip(&hints).zip(sets.iter().cycle()))
        .map(|((query, probes), set)| {
            let eligible = (share < 1.0).then_some(set);
            let (depth, listing_cost) =
                (if partitions < 8 { 100 } else { 30 }, eligible.map(|set| 8 * set.count_ones(..)));
            Search { probes, partitions, depth, eligible, listing_cost, ..Search::new(query) }
        })
        .collect();
    print!("{name} ({share}), 1 of {partitions}: recall {:.3}", recall(partition, &searches));
    let mut ways = vec![("chosen", searches.clone())];
    if share < 1.0 {
        let told = |listing_cost, exact| {
            searches.iter().map(|&search| Search { listing_cost, exact, ..search }).collect()
        };
        ways.extend([
            ("whole cells", told(None, false)),
            ("listed cells", told(Some(0), false)),
            ("all listed", told(Some(0), true)),
        ]);
    }
    let mut times = vec![Vec::new(); ways.len()];
    for _ in 0..3 {
        for ((_, searches), times) in ways.iter().zip(&mut times) {
            let start = Instant::now();
            searches.iter().for_each(|&search| drop(black_box(partition.search(search))));
            times.push(start.elapsed().as_micros() / searches.len() as u128);
        }
    }
    for ((way, _), mut times) in ways.into_iter().zip(times) {
        times.sort_unstable();
        print!("; {way} {} µs", times[1]);
    }
    println!();
}
