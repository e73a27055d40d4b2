//! Times each part of the generator on one core.

use std::{hint::black_box, time::Instant};

use tidemark_workload::{Block, Corpus, CorpusShape, QueryShape, Version};

const COUNT: u64 = 200_000;

fn time<T>(name: &str, make: impl Fn(u64) -> T) {
    let start = Instant::now();
    (0..COUNT).for_each(|number| drop(black_box(make(number))));
    println!("{name:>8}: {:.2} µs", start.elapsed().as_secs_f64() * 1e6 / COUNT as f64);
}

fn main() {
    let corpus = Corpus::new(CorpusShape::default());
    time("text", |number| corpus.text(Version::loaded(number)));
    time("fields", |number| corpus.fields(Version::loaded(number)).json());
    time("vector", |number| corpus.vector(Version::loaded(number)));
    time("tokens", |number| corpus.tokens(Version::loaded(number)));
    time("query", |number| corpus.query(&QueryShape::default(), number));
    time("block", |number| Block(number).events(corpus.shape(), false).last());
}
