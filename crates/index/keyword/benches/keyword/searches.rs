//! Searches of one partition of two, laid out as a shard under writes has it, with 7% of the rows hidden.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    fs::File,
    io::{BufWriter, Write},
    path::PathBuf,
    time::Duration,
};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use rayon::prelude::*;
use tidemark_core::{Commit, Filter};
use tidemark_fields::FieldsSegment;
use tidemark_keyword::{Instructions, KeywordSegment, Ranking, Source, Tally, search_with};
use tidemark_segment::{Collector, RowFilter, Scored, Stopped};
use tidemark_text::Statistics;
use tidemark_workload::Corpus;
use xxhash_rust::xxh3::xxh3_64;

use crate::{kinds, open, open_fields, timed, write_documents, write_fields};

/// Each segment's share of 10,000 rows: files near the cap, those still growing, and the latest commits.
const SEGMENTS: [u64; 14] = [2000, 1900, 1800, 1700, 1500, 700, 250, 90, 40, 12, 4, 2, 1, 1];
const COMMIT: Commit = Commit(1);

#[derive(clap::Args)]
pub struct Options {
    /// Where the segments are kept between runs; empty it when the corpus or the format changes
    #[arg(long)]
    folder: PathBuf,
    /// The best rows that a search keeps
    #[arg(long, default_value_t = 70)]
    depth: usize,
    /// Run only these kinds of query
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
    /// Step down this many instruction sets from the best
    #[arg(long, default_value_t = 0)]
    step_down: usize,
    #[arg(long, default_value_t = 4000)]
    queries: u64,
    /// Threads that search at once, and so share the memory's bandwidth
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Chooses the queries
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// Reads a file of the folder, which is written first if it is missing.
fn read(path: PathBuf, write: impl FnOnce(&mut dyn Write)) -> Bytes {
    if !path.exists() {
        write(&mut BufWriter::with_capacity(2 << 20, File::create(&path).expect("the file can be made")));
    }
    // SAFETY: nothing changes the file while it is mapped.
    let map = unsafe { memmap2::Mmap::map(&File::open(&path).expect("the file exists")) }.expect("it maps");
    // A store's files get huge pages, which some file systems lack. Memory has them.
    let mut copy = memmap2::MmapMut::map_anon(map.len()).expect("there is memory");
    _ = copy.advise(memmap2::Advice::HugePage);
    copy.copy_from_slice(&map);
    Bytes::from_owner(copy)
}

fn load(corpus: &Corpus, options: &Options) -> Vec<(KeywordSegment, FieldsSegment)> {
    std::fs::create_dir_all(&options.folder).expect("the folder can be made");
    let start = |place: usize| corpus.shape().documents * SEGMENTS[..place].iter().sum::<u64>() / 10_000;
    let segment = |place: usize| {
        let file = read(options.folder.join(format!("{place}.segment")), |file| {
            write_documents(corpus, start(place)..start(place + 1), file)
        });
        let segment = open(file);
        let fields =
            read(options.folder.join(format!("{place}.fields")), |file| write_fields(&segment, file));
        (segment, open_fields(fields))
    };
    (0..SEGMENTS.len()).into_par_iter().with_max_len(1).map(segment).collect()
}

/// Keeps the best scores. Like the store, it reads a large array for each row that it is offered.
struct Best<'a> {
    hidden: &'a [Vec<u64>],
    depth: usize,
    /// Positive floats order as their bits do.
    scores: BinaryHeap<Reverse<u32>>,
    offered: usize,
}

impl Collector for Best<'_> {
    fn threshold(&self) -> f32 {
        self.scores
            .peek()
            .filter(|_| self.scores.len() == self.depth)
            .map_or(0.0, |least| f32::from_bits(least.0))
    }

    fn offer(&mut self, segment: usize, rows: &[Scored]) {
        self.offered += rows.len();
        for &Scored { row, score } in rows {
            if score >= self.threshold() && self.hidden[segment][row as usize] == 0 {
                self.scores.push(Reverse(score.to_bits()));
                if self.scores.len() > self.depth {
                    self.scores.pop();
                }
            }
        }
    }

    fn check(&mut self) -> Result<(), Stopped> {
        Ok(())
    }
}

impl Ranking for Best<'_> {
    fn places(&self) -> usize {
        self.depth
    }

    fn score_after(&self, ahead: usize) -> Option<f32> {
        let mut scores = Vec::from_iter(self.scores.iter().copied());
        (ahead < scores.len()).then(|| f32::from_bits(scores.select_nth_unstable(ahead).1.0))
    }
}

pub fn run(corpus: &Corpus, options: &Options) {
    let loaded = load(corpus, options);
    let segments: Vec<&KeywordSegment> = loaded.iter().map(|(segment, _)| segment).collect();
    // By their fields, so that the same documents are hidden in any order of rows.
    let hide = |segment: &&KeywordSegment| {
        let is_hidden = |row| xxh3_64(segment.fields(row).as_bytes()) % 100 < 7;
        Vec::from_iter((0..segment.rows()).map(|row| is_hidden(row).into()))
    };
    let hidden: Vec<Vec<u64>> = segments.iter().map(hide).collect();
    let visible = |place: usize| {
        let mut rows = FixedBitSet::with_capacity(hidden[place].len());
        rows.extend((0..rows.len()).filter(|&row| hidden[place][row] == 0));
        rows
    };
    let mut rebuilding = Duration::ZERO;
    let tally = timed(&mut rebuilding, || Tally::rebuild(COMMIT, &segments, visible));
    let instructions = Vec::from_iter(Instructions::available()).into_iter().rev().nth(options.step_down);
    let instructions = instructions.expect("there are that many instruction sets");
    let searchers =
        rayon::ThreadPoolBuilder::new().num_threads(options.threads).build().expect("threads start");
    println!("statistics rebuilt in {rebuilding:.2?}; {instructions:?}; times in µs");
    println!("kind           mean     p50     p99     max  offered  statistics  recounted  score sum");

    for &(kind, fewer) in kinds::of(corpus)
        .iter()
        .filter(|kind| options.only.is_empty() || options.only.contains(&kind.0.into()))
    {
        let numbers = (options.seed * options.queries..).take(options.queries.div_ceil(fewer) as usize);
        let (queries, filters): (Vec<_>, Vec<_>) =
            numbers.map(|number| kinds::search(corpus, kind, number)).unzip();
        // Makes the parts of the columns' indexes that these filters need.
        for (filter, (_, fields)) in
            filters.iter().flat_map(|filter| loaded.iter().map(move |own| (filter, own)))
        {
            fields.matcher(filter, &|| false).unwrap().rows();
            fields.matcher(filter, &|| false).unwrap().sift(0, &mut [0]);
        }
        let [mut counting, mut recounting] = [Duration::ZERO; 2];
        let share_at = |query, at| {
            tally.statistics(query, at, &segments, visible, &mut || Ok(())).expect("nothing stops it")
        };
        let of_two_partitions = |query| {
            let (share, mut statistics) =
                (timed(&mut counting, || share_at(query, COMMIT)), Statistics::default());
            (0..2).for_each(|_| statistics.add(&share));
            statistics.total_length += statistics.total_length / 50;
            statistics
        };
        let statistics = Vec::from_iter(queries.iter().map(of_two_partitions));
        let measure = |((query, filter), statistics): ((_, &Filter), _)| {
            let mut best =
                Best { hidden: &hidden, depth: options.depth, scores: BinaryHeap::new(), offered: 0 };
            let search = || {
                let matchers = loaded.iter().map(|(_, fields)| {
                    (!filter.0.is_empty()).then(|| fields.matcher(filter, &|| false).unwrap())
                });
                let matchers = Vec::from_iter(matchers);
                let sources = segments.iter().zip(&matchers).map(|(segment, matcher)| Source {
                    segment,
                    filter: matcher.as_ref().map(|matcher| matcher as _),
                });
                search_with(instructions, &Vec::from_iter(sources), query, statistics, &mut best)
            };
            let mut time = Duration::ZERO;
            timed(&mut time, search).expect("nothing stops it");
            let scores =
                best.scores.into_sorted_vec().into_iter().map(|score| f64::from(f32::from_bits(score.0)));
            (time, best.offered, scores.sum::<f64>())
        };
        let searches = queries.par_iter().zip(&filters).zip(&statistics).with_max_len(1);
        let results: Vec<_> = searchers.install(|| searches.map(measure).collect());
        let mut times = Vec::from_iter(results.iter().map(|result| result.0));
        let (offered, score_sum) = results.iter().fold((0, 0.0), |sums, it| (sums.0 + it.1, sums.1 + it.2));
        // No log reaches this commit.
        queries.iter().for_each(|query| drop(timed(&mut recounting, || share_at(query, Commit::ZERO))));
        times.sort();
        let mean = |total: Duration| total.as_micros() / queries.len() as u128;
        let [p50, p99, max] =
            [50, 99, 100].map(|percent| times[(times.len() - 1) * percent / 100].as_micros());
        let (searching, counting, recounting) = (mean(times.iter().sum()), mean(counting), mean(recounting));
        let offered = offered / queries.len();
        println!(
            "{kind:12}{searching:7} {p50:7} {p99:7} {max:7} {offered:8} {counting:11} {recounting:10}  {score_sum:.3}"
        );
    }
}
