//! Measuring recall by brute force, and fitting a codebook's tolerance to the measurements.
//!
//! The trainer never sees real queries, so it makes up several kinds. It finds the best rows of each among all the
//! partition's rows, and among fewer, which stands for a filter. Where those rows are filed then says what a search
//! would find at any tolerance. Each kind must reach its target on its own, so that easy queries cannot hide hard ones.

use rand::{Rng, distr::weighted::WeightedIndex, rngs::StdRng};
use zerocopy::IntoBytes;

use super::{Corpus, Sample, Stop, mean, sample::may_train};
use crate::{
    Codebook, DenseSegment, Vectors,
    cells::{Centroids, LEVELS, count_levels, stopping},
    dense::{Leaders, Place},
    quantize::narrowed,
};

const QUERIES_OF_A_KIND: usize = 192;
/// Each query is followed among one row in each of these many.
const FILTERS: [usize; 3] = [1, 8, 64];
/// A query's list is this many times as long as the rows that a search follows.
const LIST_DEPTH: usize = 3;
/// Recall is measured on at least this many of a list's best rows.
const LEAST_MEASURED: usize = 16;
/// The tolerances tried. The greatest keeps some care for queries and rows unlike any in the trial.
const TOLERANCES: std::ops::RangeInclusive<u32> = 0..=50;
const TOLERANCE_STEP: f32 = 0.002;
/// A cell is crowded if it has this many times the mean number of rows.
const CROWDED: f64 = 3.0;

/// How a query is made from rows of the index.
#[derive(Clone, Copy, Debug)]
enum Kind {
    Document,
    /// A document with as much noise again.
    Noisy,
    /// Between two documents.
    Blend,
    /// Like one document and unlike another.
    Difference,
    /// Like no document.
    Random,
    /// Near one of the newest documents.
    Fresh,
}

impl Kind {
    /// The promise is 0.95. The margin covers sampling error, rows that sketches hide, and queries unlike the
    /// made-up ones. Those least like a document are the dearest and already the worst case, so they need least. So do
    /// the newest rows, among which are the strays that have just settled.
    /// Each half point more costs about a sixth more rows.
    fn target_recall(self) -> f32 {
        match self {
            Self::Document => 0.97,
            Self::Noisy | Self::Blend => 0.967,
            Self::Difference | Self::Random | Self::Fresh => 0.962,
        }
    }
}

const KINDS: [Kind; 6] =
    [Kind::Document, Kind::Noisy, Kind::Blend, Kind::Difference, Kind::Random, Kind::Fresh];

/// A search after each of its rounds: its late yield, and its recall.
type Course = Vec<(f32, f32)>;

pub(super) struct Trial {
    /// Each kind of query under each filter.
    classes: Vec<(Kind, Vec<Course>)>,
}

impl Trial {
    /// Makes queries from `sources`, whose last `fresh` rows are the newest, and searches a corpus that is filed
    /// under `codebook`. With `unseen_only` it leaves out the rows that may have trained the codebook.
    pub fn run(
        corpus: &dyn Corpus,
        codebook: &Codebook,
        (sources, fresh): (&Sample, usize),
        unseen_only: bool,
        random: &mut StdRng,
        stop: Stop<'_>,
    ) -> Option<Self> {
        let weights = source_weights(sources, codebook.cells());
        let kinds = KINDS.into_iter().flat_map(|kind| [kind; QUERIES_OF_A_KIND]);
        let queries: Vec<Query> =
            kinds.map(|kind| Query::new(kind, sources, fresh, &weights, random)).collect();
        let (measured, followed) = Leaders::promised(corpus.slots());
        let mut lists = Lists::new(&queries, sources, LIST_DEPTH * followed);
        let mut is_stopped = false;
        corpus.visit(&mut |segment, rows| {
            let mut rows = rows.to_vec();
            rows.retain(|&row| !unseen_only || !may_train(segment.coarse_row(row)));
            lists.add(segment, &rows);
            is_stopped = stop();
            !is_stopped
        });
        if is_stopped {
            return None;
        }

        let mut classes: Vec<_> =
            KINDS.into_iter().flat_map(|kind| FILTERS.map(|_| (kind, Vec::new()))).collect();
        for (number, query) in queries.iter().enumerate() {
            let levels = codebook.levels(&query.vector).1;
            let counts = count_levels(levels.iter().copied());
            for (filter, lists) in lists.best.iter_mut().enumerate() {
                let best = &mut lists[number];
                best.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
                best.truncate(LIST_DEPTH * followed);
                // Another trainer may have added cells, or begun a move.
                let level = |place: Place| {
                    let is_own = place.generation() == codebook.generation().trained();
                    levels.get(usize::from(place.cell())).copied().filter(|_| is_own)
                };
                let filed: Vec<_> = best.iter().map(|&(_, place)| level(place)).collect();
                if filed.len() >= followed {
                    let course = course(&filed, &counts, measured.max(LEAST_MEASURED), followed);
                    classes[number / QUERIES_OF_A_KIND * FILTERS.len() + filter].1.push(course);
                }
            }
        }
        classes.retain(|(_, courses)| !courses.is_empty());
        Some(Self { classes })
    }

    /// How far the class that fares worst falls below its target.
    pub fn worst_shortfall(&self, tolerance: f32) -> f32 {
        let recall = |course: &Course| {
            course.iter().find(|&&(late_yield, _)| late_yield <= tolerance).map_or(1.0, |&(_, recall)| recall)
        };
        let shortfalls = self
            .classes
            .iter()
            .map(|(kind, courses)| kind.target_recall() - mean(courses.iter().map(recall)));
        shortfalls.fold(0.0, f32::max)
    }

    /// The greatest tolerance at which every class meets its target.
    pub fn fit(&self) -> f32 {
        let mut tolerances = TOLERANCES.rev().map(|steps| steps as f32 * TOLERANCE_STEP);
        tolerances.find(|&tolerance| self.worst_shortfall(tolerance) == 0.0).unwrap_or(0.0)
    }
}

/// Follows a search whose best rows are in cells at these levels, or are strays. `counts` has the cells at each level.
fn course(filed: &[Option<u8>], counts: &[u32; LEVELS], measured: usize, followed: usize) -> Course {
    let (mut course, mut found_after) = (Vec::new(), [0.0; LEVELS]);
    let (mut lowest, mut cells) = (LEVELS, 0);
    while lowest > 0 {
        let (before, levels);
        (before, (levels, cells)) = (
            cells,
            stopping::next_round(lowest as u16, cells, false, |level| counts[usize::from(level)] as usize),
        );
        lowest = levels.start.into();
        found_after[lowest..levels.end.into()].fill(stopping::found_after(before, cells));
        let is_found = |level: &&Option<u8>| level.is_none_or(|level| usize::from(level) >= lowest);
        let found = filed.iter().filter(is_found).take(followed);
        if found.clone().count() == followed {
            let found = found.flatten().map(|&level| found_after[usize::from(level)]);
            let recall = filed[..measured].iter().filter(is_found).count() as f32 / measured as f32;
            course.push((stopping::late_yield(found, followed as f32, cells), recall));
        }
    }
    course
}

/// Draws rows evenly, but from a crowded cell no more often than from a merely large one. Near-duplicates
/// are easy to find, and as most of the queries they would hide the misses of the rest.
fn source_weights(sample: &Sample, cells: usize) -> WeightedIndex<f64> {
    let mut sizes = vec![0.0; usize::from(u16::MAX) + 1];
    sample.cells.iter().for_each(|&cell| sizes[usize::from(cell)] += 1.0);
    let large = CROWDED * (sample.len() as f64 / cells as f64).max(1.0);
    let weights = sample.cells.iter().map(|&cell| (large / sizes[usize::from(cell)]).min(1.0));
    WeightedIndex::new(weights).expect("the sample has rows")
}

struct Query {
    vector: Vectors,
    narrow: Vec<i8>,
    /// The rows that it was made from, which would be too easy to find.
    sources: [usize; 2],
}

impl Query {
    fn new(
        kind: Kind,
        sample: &Sample,
        fresh: usize,
        weights: &WeightedIndex<f64>,
        random: &mut StdRng,
    ) -> Self {
        let first = match kind {
            Kind::Fresh if fresh > 0 => random.random_range(sample.len() - fresh..sample.len()),
            Kind::Document => random.random_range(0..sample.len()),
            _ => random.sample(weights),
        };
        let second = random.sample(weights);
        let (second_weight, noise) = match kind {
            Kind::Document => (0.0, 0.0),
            Kind::Noisy => (0.0, 1.0),
            Kind::Blend => (1.0, 0.0),
            Kind::Difference => (-1.0, 0.0),
            Kind::Random => (0.0, 1e3),
            Kind::Fresh => (0.0, 0.4),
        };
        // Uniform values up to this size make a vector of length `noise`.
        let noise = noise * (3.0 / sample.dims as f32).sqrt();
        let values: Vec<f32> = (sample.direction(first).zip(sample.direction(second)).take(sample.dims))
            .map(|(a, b)| a + second_weight * b + noise * random.random_range(-1.0..1.0_f32))
            .collect();
        let mut narrow: Vec<i8> = narrowed(&values).0.collect();
        narrow.resize(sample.width(), 0);
        let vector = Vectors::quantize(&values, sample.dims).expect("it is short and finite");
        Self { vector, narrow, sources: [first, second] }
    }
}

/// Each query's best rows so far, under each filter.
struct Lists<'a> {
    queries: &'a [Query],
    sources: &'a Sample,
    /// The queries in the place of centroids, so that a row is scored against all of them at once.
    scorer: Centroids,
    depth: usize,
    rows_seen: usize,
    bars: [Vec<f32>; FILTERS.len()],
    best: [Vec<Vec<(f32, Place)>>; FILTERS.len()],
}

impl<'a> Lists<'a> {
    fn new(queries: &'a [Query], sources: &'a Sample, depth: usize) -> Self {
        let narrow: Vec<i8> = queries.iter().flat_map(|query| query.narrow.iter().copied()).collect();
        Self {
            queries,
            sources,
            scorer: Centroids::new(narrow.as_bytes(), sources.width()),
            depth,
            rows_seen: 0,
            bars: FILTERS.map(|_| vec![f32::NEG_INFINITY; queries.len()]),
            best: FILTERS.map(|_| vec![Vec::new(); queries.len()]),
        }
    }

    fn add(&mut self, segment: &DenseSegment, rows: &[u32]) {
        let planes: Vec<&[u8]> = rows.iter().map(|&row| segment.coarse_row(row)).collect();
        self.scorer.for_each_scores(
            &planes,
            #[inline(always)]
            |number, scores| {
                let (row, scale) = (rows[number], segment.scale(rows[number]));
                self.rows_seen += 1;
                let passed = FILTERS.iter().take_while(|&&every| self.rows_seen.is_multiple_of(every));
                for (bars, lists) in self.bars.iter_mut().zip(&mut self.best).take(passed.count()) {
                    let groups = scores.as_chunks::<64>().0.iter().zip(bars.as_chunks_mut::<64>().0);
                    for (first, (scores, bars)) in (0..).step_by(64).zip(groups) {
                        let mut better = (0..64).fold(0_u64, |bits, place| {
                            bits | u64::from(scores[place] * scale > bars[place]) << place
                        });
                        while better != 0 {
                            let place = better.trailing_zeros() as usize;
                            better &= better - 1;
                            let is_source = |&source: &usize| self.sources.row(source) == planes[number];
                            if self.queries[first + place].sources.iter().any(is_source) {
                                continue;
                            }
                            let best = &mut lists[first + place];
                            best.push((scores[place] * scale, segment.place(row)));
                            if best.len() >= 2 * self.depth {
                                let descending = |a: &(f32, Place), b: &(f32, Place)| b.0.total_cmp(&a.0);
                                bars[place] = best.select_nth_unstable_by(self.depth - 1, descending).1.0;
                                best.truncate(self.depth);
                            }
                        }
                    }
                }
            },
        );
    }
}
