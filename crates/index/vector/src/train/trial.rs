//! Measuring recall by brute force on a sample, and fitting a [`Reach`] to the measurements.
//!
//! The trainer never sees real queries, so it makes up several kinds, and follows each to several depths: a
//! deep list in the sample stands for a filtered search, or for many candidates. Each kind must reach the
//! target at each depth on its own, so that easy queries cannot hide hard ones.
//!
//! Rows from a region that the codebook never saw are filed far from the queries that want them, yet are too
//! few to move any kind's mean. So while the newest rows fit worse, their own recall must reach a target too.
//!
//! No list is shallower than the whole index makes possible. In a larger index a query like no document would
//! score as well as an easy one does in this, and allowing for it would make the easy one scan far too much.

use rand::{Rng, distr::weighted::WeightedIndex, rngs::StdRng};

use super::{SLIGHT_DRIFT, Sample, Stop};
use crate::{Codebook, Reach, Vectors, cells::LEVELS, kernel::Kernel};

/// The least recall in any one band of levels, over all kinds of query.
const BAND_RECALL: f32 = 0.95;
/// A band is widened beyond that while each further 1% of the cells would add this many points of recall.
/// Easy queries then make up for hard ones at almost no cost.
const BARGAIN: f32 = 5.0;
/// Each list is about this much deeper than the last, within these bounds.
const DEPTH_STEP: f64 = 3.8;
const DEPTHS: (f64, usize) = (4.0, 3200);
/// A list of the least depth also stands for an index too large for the sample to show, so it needs more recall.
const BEYOND_MARGIN: f32 = 0.005;
/// The recall wanted among the newest rows alone, while they have drifted.
const DRIFTED_RECALL: f32 = 0.97;
const QUERIES_OF_A_KIND: usize = 400;
/// A band of levels is fitted only if it has this many outcomes.
const LEAST_OUTCOMES: usize = 50;
/// A cell is crowded if it has this many times the mean number of rows.
const CROWDED: f64 = 3.0;
/// Rows scored against every query before moving on, so that they are read from memory once.
const BLOCK_BYTES: usize = 128 << 10;

/// How a query is made from rows of the sample.
#[derive(Clone, Copy)]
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
    /// made-up ones. Those least like a document are the dearest and already the worst case, so they need least.
    /// Each half point more costs about a fifth more rows.
    fn target_recall(self) -> f32 {
        match self {
            Self::Document | Self::Fresh => 0.97,
            Self::Noisy | Self::Blend => 0.965,
            Self::Difference | Self::Random => 0.96,
        }
    }
}

const KINDS: [Kind; 6] =
    [Kind::Document, Kind::Noisy, Kind::Blend, Kind::Difference, Kind::Random, Kind::Fresh];

/// Where the true best rows of some queries, to one depth, were filed. Each figure is a sum over the queries.
struct Outcome {
    /// The level of each query's rows as a list.
    row_level: u8,
    queries: usize,
    /// For each level, the share of the rows in cells below it: what stopping there would miss.
    missed: [f32; LEVELS],
    /// For each level, the share of all cells at or above it.
    scanned: [f32; LEVELS],
}

impl Outcome {
    fn add(&mut self, missed: &[f32; LEVELS], scanned: &[f32; LEVELS]) {
        self.queries += 1;
        for (sums, shares) in [(&mut self.missed, missed), (&mut self.scanned, scanned)] {
            sums.iter_mut().zip(shares).for_each(|(sum, share)| *sum += share);
        }
    }

    fn band(&self) -> usize {
        usize::from(self.row_level) / Reach::BAND_LEVELS
    }

    fn floor(&self, floors: &Floors) -> usize {
        floors[usize::from(self.row_level)].into()
    }
}

/// One kind of query at one depth.
struct Class {
    target_recall: f32,
    depth: usize,
    /// Only the sample's rows from this one on count.
    first_row: usize,
    /// One for each level of list that occurred.
    outcomes: Vec<Outcome>,
}

impl Class {
    fn at(&mut self, row_level: u8) -> &mut Outcome {
        let place =
            self.outcomes.iter().position(|outcome| outcome.row_level == row_level).unwrap_or_else(|| {
                self.outcomes.push(Outcome {
                    row_level,
                    queries: 0,
                    missed: [0.0; LEVELS],
                    scanned: [0.0; LEVELS],
                });
                self.outcomes.len() - 1
            });
        &mut self.outcomes[place]
    }

    fn mean(&self, figure: impl Fn(&Outcome) -> f32) -> f32 {
        mean_by_query(self.outcomes.iter(), figure)
    }

    /// How far its recall is below the target, or above it if negative.
    fn shortfall(&self, floors: &Floors) -> f32 {
        self.target_recall - 1.0 + self.mean(|outcome| outcome.missed[outcome.floor(floors)])
    }
}

fn mean_by_query<'a>(outcomes: impl Iterator<Item = &'a Outcome>, figure: impl Fn(&Outcome) -> f32) -> f32 {
    let (sum, queries) = outcomes.fold((0.0, 0), |(sum, queries), o| (sum + figure(o), queries + o.queries));
    sum / queries as f32
}

/// A reach, worked out for every level.
type Floors = [u8; LEVELS];

fn floors(reach: &Reach) -> Floors {
    std::array::from_fn(|level| reach.floor(level as u8))
}

pub(super) struct Trial {
    classes: Vec<Class>,
}

impl Trial {
    /// Searches a sample that is filed under `codebook`, and whose last rows are `fresh`, the newest.
    /// A search with no filter wants the best `wanted_share` of all rows.
    pub fn run(
        codebook: &Codebook,
        sample: &Sample,
        fresh: &Sample,
        wanted_share: f64,
        random: &mut StdRng,
        stop: Stop<'_>,
    ) -> Option<Self> {
        let least = (wanted_share * sample.len() as f64).max(DEPTHS.0);
        let depths = std::iter::successors(Some(least), |depth| Some(depth * DEPTH_STEP));
        let most = DEPTHS.1.min(sample.len() / 4);
        let shallower = depths.map(|depth| depth as usize).take_while(|&depth| 3 * depth <= 2 * most);
        let depths: Vec<usize> =
            shallower.chain(Some(most).filter(|&most| most >= DEPTHS.0 as usize)).collect();
        let Some(&deepest) = depths.last() else { return Some(Self { classes: Vec::new() }) };

        let sources = sources(sample, codebook.cells());
        let drifted = fresh.has_drifted(codebook, SLIGHT_DRIFT);
        let mut classes = Vec::new();
        for kind in KINDS {
            let query = |_| Query::new(kind, sample, fresh.len(), &sources, random);
            let queries: Vec<Query> = (0..QUERIES_OF_A_KIND).map(query).collect();
            let mut own = Vec::new();
            for &depth in &depths {
                let margin = if depth == DEPTHS.0 as usize { BEYOND_MARGIN } else { 0.0 };
                let class = |target_recall, first_row| Class {
                    target_recall,
                    depth,
                    first_row,
                    outcomes: Vec::new(),
                };
                own.push(class(kind.target_recall() + margin, 0));
                if drifted && matches!(kind, Kind::Document | Kind::Fresh) {
                    own.push(class(DRIFTED_RECALL, sample.len() - fresh.len()));
                }
            }
            for (query, best) in queries.iter().zip(best_rows(&queries, sample, deepest, stop)?) {
                let (ruler, levels) = codebook.levels(&query.vector);
                let scanned = shares_below(levels.iter().copied()).map(|below| 1.0 - below);
                for class in &mut own {
                    let depth = class.depth;
                    let Some(best) = best.get(..depth) else { break };
                    let counted =
                        best.iter().map(|&(_, row)| row as usize).filter(|&row| row >= class.first_row);
                    let filed: Vec<u8> = counted.map(|row| levels[usize::from(sample.cells[row])]).collect();
                    if filed.is_empty() {
                        continue;
                    }
                    let row_level = ruler.list_level(best[depth / 2].0, best[depth - 1].0);
                    class.at(row_level).add(&shares_below(filed.into_iter()), &scanned);
                }
            }
            classes.extend(own.into_iter().filter(|class| !class.outcomes.is_empty()));
        }
        Some(Self { classes })
    }

    /// How far the kind and depth that fares worst falls below its target.
    pub fn worst_shortfall(&self, reach: &Reach) -> f32 {
        let floors = floors(reach);
        self.classes.iter().map(|class| class.shortfall(&floors)).fold(0.0, f32::max)
    }

    /// The geometric mean over the classes of the share of cells scanned, so that cheap ones count as much as dear.
    pub fn cost(&self, reach: &Reach) -> f32 {
        let floors = floors(reach);
        let scanned = |class: &Class| class.mean(|outcome| outcome.scanned[outcome.floor(&floors)]);
        mean(self.classes.iter().map(|class| (scanned(class) + 1e-4).ln())).exp()
    }

    /// A narrow reach under which every class meets its target.
    pub fn fit(&self) -> Reach {
        let mut reach = self.fit_pooled();
        // Take the widening that mends the most for its cost, until nothing is left to mend.
        while self.shortfall(&reach) > 0.0 {
            let (shortfall, cost) = (self.shortfall(&reach), self.cost(&reach));
            let worth =
                |wider: &Reach| (shortfall - self.shortfall(wider)) / (self.cost(wider) / cost - 0.999);
            let choices = (0..Reach::BANDS).flat_map(|band| [1, 3].map(|levels| reach.widened(band, levels)));
            let best = choices.map(|wider| (worth(&wider), wider)).max_by(|a, b| a.0.total_cmp(&b.0));
            let everywhere = Reach(reach.0.map(|floor| floor.saturating_sub(1)));
            reach = best.filter(|&(worth, _)| worth > 0.0).map_or(everywhere, |(_, wider)| wider);
        }
        reach
    }

    fn shortfall(&self, reach: &Reach) -> f32 {
        let floors = floors(reach);
        self.classes.iter().map(|class| class.shortfall(&floors).max(0.0)).sum()
    }

    /// Keeps up recall in each band over all classes together, so that easy regions cannot hide hard ones.
    fn fit_pooled(&self) -> Reach {
        let mut reach = Reach::EVERYTHING;
        for band in 0..Reach::BANDS {
            let all = self.classes.iter().flat_map(|class| &class.outcomes);
            let outcomes = all.filter(|outcome| outcome.band() == band);
            let queries: usize = outcomes.clone().map(|outcome| outcome.queries).sum();
            if queries < LEAST_OUTCOMES {
                reach.0[band] = reach.0[band.saturating_sub(1)];
                continue;
            }
            let missed = |level: u8| mean_by_query(outcomes.clone(), |o| o.missed[usize::from(level)]);
            let scanned = |level: u8| mean_by_query(outcomes.clone(), |o| o.scanned[usize::from(level)]);
            // Allow for half a query's worth of misses that so few outcomes did not happen to show.
            let allowed = 1.0 - BAND_RECALL - 0.5 / queries as f32;
            let enough = (0..=u8::MAX).take_while(|&level| missed(level) <= allowed);
            let price = |level: &u8| missed(*level) + BARGAIN * scanned(*level);
            reach.0[band] = enough.min_by(|a, b| price(a).total_cmp(&price(b))).unwrap_or(0);
        }
        (0..Reach::BANDS).fold(reach, |reach, band| reach.widened(band, 0))
    }
}

/// Zero if there are no values.
pub(super) fn mean(values: impl Iterator<Item = f32>) -> f32 {
    let (sum, count) = values.fold((0.0, 0_u32), |(sum, count), value| (sum + f64::from(value), count + 1));
    (sum / f64::from(count.max(1))) as f32
}

/// For each level, the share of these levels that are below it.
fn shares_below(levels: impl ExactSizeIterator<Item = u8>) -> [f32; LEVELS] {
    let (total, mut counts, mut below) = (levels.len() as f32, [0_u32; LEVELS], 0);
    levels.for_each(|level| counts[usize::from(level)] += 1);
    counts.map(|count| {
        below += count;
        (below - count) as f32 / total
    })
}

/// Draws rows evenly, but from a crowded cell no more often than from a merely large one. Near-duplicates
/// are easy to find, and as most of the queries they would hide the misses of the rest.
fn sources(sample: &Sample, cells: usize) -> WeightedIndex<f64> {
    let mut sizes = vec![0.0; cells];
    sample.cells.iter().for_each(|&cell| sizes[usize::from(cell)] += 1.0);
    let large = CROWDED * sample.len() as f64 / cells as f64;
    let weights = sample.cells.iter().map(|&cell| (large / sizes[usize::from(cell)]).min(1.0));
    WeightedIndex::new(weights).expect("the sample has rows")
}

struct Query {
    vector: Vectors,
    /// The rows that it was made from, which would be too easy to find. One may be sampled twice.
    sources: [usize; 2],
}

impl Query {
    fn new(
        kind: Kind,
        sample: &Sample,
        fresh: usize,
        sources: &WeightedIndex<f64>,
        random: &mut StdRng,
    ) -> Self {
        let first = match kind {
            Kind::Fresh if fresh > 0 => random.random_range(sample.len() - fresh..sample.len()),
            Kind::Document => random.random_range(0..sample.len()),
            _ => random.sample(sources),
        };
        let second = random.sample(sources);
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
        Self {
            vector: Vectors::quantize(&values, sample.dims).expect("it is short and finite"),
            sources: [first, second],
        }
    }
}

/// Each query's best `depth` rows with their scores, best first.
fn best_rows(
    queries: &[Query],
    sample: &Sample,
    depth: usize,
    stop: Stop<'_>,
) -> Option<Vec<Vec<(f32, u32)>>> {
    let descending = |a: &(f32, u32), b: &(f32, u32)| b.0.total_cmp(&a.0);
    let prepared: Vec<(Vec<i16>, f32)> =
        queries.iter().map(|query| query.vector.first(sample.width())).collect();
    let mut lists = vec![(f32::NEG_INFINITY, Vec::new()); queries.len()];
    let all: Vec<u32> = (0..sample.len() as u32).collect();
    for rows in all.chunks(BLOCK_BYTES / sample.width()) {
        if stop() {
            return None;
        }
        let mut dots = vec![0; rows.len()];
        for ((query, (values, scale)), (bar, best)) in queries.iter().zip(&prepared).zip(&mut lists) {
            Kernel::best().row_dots(values, &sample.plane, rows, &mut dots);
            for ((&row, &dot), row_scale) in rows.iter().zip(&dots).zip(&sample.scales[rows[0] as usize..]) {
                let score = dot as f32 * row_scale * scale;
                if score > *bar && !query.sources.iter().any(|&source| sample.same(source, row as usize)) {
                    best.push((score, row));
                }
            }
            if best.len() >= 2 * depth {
                *bar = best.select_nth_unstable_by(depth - 1, descending).1.0;
                best.truncate(depth);
            }
        }
    }
    lists.iter_mut().for_each(|(_, best)| best.sort_unstable_by(descending));
    Some(lists.into_iter().map(|(_, best)| best).collect())
}
