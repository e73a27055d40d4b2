//! Measuring recall by brute force, for [`super::fit`].
//!
//! The trainer never sees real queries, so it makes up several kinds. It finds the best rows of each among all the
//! partition's rows, and among fewer, which stands for a filter. Where those rows are filed then says what a search
//! would find at any tolerance. Each kind must reach its target on its own, so that easy queries cannot hide hard ones.

use foldhash::HashMap;
use rand::{Rng, distr::weighted::WeightedIndex, rngs::StdRng};
use tidemark_core::SlotRange;
use zerocopy::IntoBytes;

use super::{Corpus, Sample, Stop, mean, quantile, sample::may_train};
use crate::{
    Codebook, Crew, Vectors,
    cells::{Centroids, LEVELS, Ruler, count_levels, stopping},
    dense::{Goal, JURIES, PROMISED_CANDIDATES, Place, promised_share},
    quantize::{self, narrowed},
};

/// A step of the coarse plane, in multiples of a row's stored scale.
const COARSE_UNIT: f32 = 256.0;
const QUERIES_OF_A_KIND: usize = 192;
const QUERY_GROUPS: usize = KINDS.len() * QUERIES_OF_A_KIND / 64;
/// Each query is followed among one row in each of these many.
const FILTERS: [usize; 4] = [1, 4, 16, 64];
/// Where lengths differ, the best rows are long ones, and mostly strays, which no search misses. A filter may pass none of
/// them. So each query is also followed among these shares of the rows, the shortest, and again among one in so many.
const SHORT_FILTERS: [(f64, usize); 6] = [(0.9, 1), (0.5, 1), (0.5, 4), (0.25, 1), (0.25, 4), (0.25, 16)];
/// A filter, or a seal, may follow the vectors, and leave nothing in the cells near a query. So each is also followed among the
/// eighth of the rows that is most like one document, and among the half that is least like another.
const SIDED_FILTERS: [(f32, f64); 2] = [(1.0, 0.125), (-1.0, 0.5)];
/// Lengths differ if the longest rows are over this many times as long as the others.
const UNEVEN_LENGTH: f32 = 1.01;
/// A query's list is this many times as long as the rows that a search follows.
const LIST_DEPTH: usize = 3;
/// Recall is measured on at least this many of a list's best rows.
const LEAST_MEASURED: usize = 20;
/// A partition of under this many rows needs this much more recall, which costs it little. Many of its cells were added
/// for the very rows that are measured, and fit those of other partitions less well.
const SMALL_ROWS: usize = 400_000;
const SMALL_RECALL_MARGIN: f32 = 0.008;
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
    /// What sets a document apart from the others in its cell, as a few words of it may.
    Detail,
    /// Like no document.
    Random,
    /// Near one of the newest documents.
    Fresh,
    /// About a new subject, on which a few more than `candidates` made-up documents have just arrived.
    Subject,
}

impl Kind {
    /// The promise is 0.95. The margin covers sampling error, rows that sketches hide, and queries unlike the
    /// made-up ones. Those least like a document are the dearest and already the worst case, so they need least. So do
    /// the newest rows, among which are the strays that have just settled.
    /// Each half point more costs about a sixth more rows.
    fn target_recall(self, dims: usize) -> f32 {
        match self {
            Self::Document => 0.97,
            Self::Subject | Self::Blend => 0.967,
            Self::Noisy | Self::Difference | Self::Random | Self::Fresh => 0.96,
            // Real queries of a few words were as hard as these at 384 dimensions.
            Self::Detail => 0.96 + 0.012 * (dims.clamp(64, 384) - 64) as f32 / 320.0,
        }
    }
}

const KINDS: [Kind; 8] = [
    Kind::Document,
    Kind::Noisy,
    Kind::Blend,
    Kind::Difference,
    Kind::Detail,
    Kind::Random,
    Kind::Fresh,
    Kind::Subject,
];

/// Passes one in `every` of the rows that are no longer than `longest`, and lie on its side.
#[derive(Clone, Copy)]
struct Filter {
    every: usize,
    longest: f32,
    side: Option<Side>,
}

/// The rows whose cosine with one of the queries, times `sign`, is at least `least`.
#[derive(Clone, Copy)]
struct Side {
    query: usize,
    sign: f32,
    least: f32,
}

/// The first passes every row.
fn filters(sources: &Sample, queries: &[Query]) -> Vec<Filter> {
    let mut lengths = Vec::from_iter(sources.real_rows().map(|row| sources.length(row)));
    let top = quantile(&mut lengths, 0.999);
    let short = SHORT_FILTERS.map(|(share, every)| Filter {
        every,
        longest: quantile(&mut lengths, share),
        side: None,
    });
    let short = short.into_iter().filter(|filter| UNEVEN_LENGTH * filter.longest < top);
    let one_in = |every| Filter { every, longest: f32::INFINITY, side: None };
    let sided = SIDED_FILTERS.into_iter().enumerate().map(|(query, (sign, share))| {
        let direction = Vec::from_iter(Centroids::direction(queries[query].narrow.as_bytes()));
        let cosine = |row| sign * sources.direction(row).zip(&direction).map(|(a, b)| a * b).sum::<f32>();
        let least = quantile(&mut Vec::from_iter(sources.real_rows().map(cosine)), 1.0 - share);
        Filter { side: Some(Side { query, sign, least }), ..one_in(1) }
    });
    FILTERS.map(one_in).into_iter().chain(short).chain(sided).collect()
}

/// A search after one of its rounds.
#[derive(Clone, Copy)]
pub(super) struct Step {
    pub late_yield: f32,
    /// Among all its best rows, and among those that did not train the codebook.
    pub recalls: [f32; 2],
    /// The share of the cells that it has scanned.
    pub scanned: f32,
}

/// A row's score and places, and whether it is taken to be unseen by the codebook.
type Filed = (f32, [Place; 2], bool);

pub(super) type Course = Vec<Step>;

pub(super) struct Trial {
    /// Each kind of query under each filter, with its target recall.
    pub classes: Vec<(f32, Vec<Course>)>,
}

impl Trial {
    /// Makes queries from `sources`, whose last `fresh` rows are the newest, and searches a corpus that is filed
    /// under `codebook`. If it `has_seen_many`, recall is also measured without the rows that may have trained it, since other
    /// partitions have none of those. They may be easier to find than the others, or harder.
    pub fn run(
        corpus: &dyn Corpus,
        codebook: &Codebook,
        (sources, fresh): (&Sample, usize),
        has_seen_many: bool,
        random: &mut StdRng,
        stop: Stop<'_>,
    ) -> Option<Self> {
        let search = |lists: &mut Lists<'_>| {
            let mut is_stopped = false;
            corpus.visit(&mut |segment, rows| {
                let planes = Vec::from_iter(rows.iter().map(|&row| segment.coarse_row(row)));
                lists.add(
                    &planes,
                    |at| segment.scale(rows[at]),
                    |at| segment.places(rows[at]),
                    has_seen_many,
                );
                is_stopped = stop();
                !is_stopped
            });
            (!is_stopped).then_some(())
        };
        Self::new(corpus.slots(), codebook, (sources, fresh), random, search)
    }

    /// Searches `rows`, as if they were all of a partition and had been filed and settled under `codebook`.
    pub fn on_sample(
        (rows, slots): (&Sample, SlotRange),
        codebook: &Codebook,
        sources: &Sample,
        crew: Crew,
        random: &mut StdRng,
        stop: Stop<'_>,
    ) -> Option<Self> {
        let places = rows.map_on(crew, |planes| codebook.places(planes).collect(), stop)?;
        let planes = Vec::from_iter(rows.plane.chunks(rows.width()));
        Self::new(slots, codebook, (sources, 0), random, |lists| {
            lists.add(&planes, |row| rows.scales[row] / COARSE_UNIT, |row| places[row], false);
            Some(())
        })
    }

    /// `search` adds every row to the lists, unless it is stopped.
    fn new(
        slots: SlotRange,
        codebook: &Codebook,
        (sources, fresh): (&Sample, usize),
        random: &mut StdRng,
        search: impl FnOnce(&mut Lists<'_>) -> Option<()>,
    ) -> Option<Self> {
        let weights = source_weights(sources, codebook.cells());
        let kinds = KINDS.into_iter().flat_map(|kind| [kind; QUERIES_OF_A_KIND]);
        let queries: Vec<Query> =
            kinds.map(|kind| Query::new(kind, codebook, sources, fresh, &weights, random)).collect();
        let share = promised_share(slots);
        let measured = share.max(LEAST_MEASURED);
        let followed = measured * JURIES * Goal::first(PROMISED_CANDIDATES).followed / PROMISED_CANDIDATES;
        let filters = filters(sources, &queries);
        let mut lists = Lists::new(&queries, &filters, sources, LIST_DEPTH * followed);
        search(&mut lists)?;

        let length =
            mean((0..sources.len()).map(|row| Centroids::length(sources.row(row)) * sources.scales[row]));
        for (query, best) in queries.iter().zip(&mut lists.best[0]).filter(|(query, _)| query.is_subject) {
            best.extend(query.new_documents(codebook, share * 6 / 5, length, random));
        }

        let margin = if lists.rows_seen < SMALL_ROWS { SMALL_RECALL_MARGIN } else { 0.0 };
        let mut classes: Vec<_> = KINDS
            .into_iter()
            .flat_map(|kind| vec![(kind.target_recall(sources.dims) + margin, Vec::new()); filters.len()])
            .collect();
        for (number, query) in queries.iter().enumerate() {
            let (ruler, levels) = codebook.levels(&query.vector);
            let counts = count_levels(levels.iter().copied());
            let scatter = codebook.scatter(&query.vector);
            for (filter, lists) in lists.best.iter_mut().enumerate() {
                let best = &mut lists[number];
                best.sort_unstable_by(|a, b| b.0.total_cmp(&a.0));
                best.truncate(LIST_DEPTH * followed);
                // Another trainer may have added cells, or begun a move.
                let level = |place: Place| {
                    let is_own = place.generation() == codebook.generation().trained();
                    levels.get(usize::from(place.cell())).copied().filter(|_| is_own)
                };
                let highest = |[first, second]: [Place; 2]| level(first).max(level(second));
                let filed = Vec::from_iter(best.iter().map(|&(score, places, is_unseen)| Listed {
                    score: score * COARSE_UNIT * query.length,
                    level: highest(places),
                    is_unseen,
                }));
                if filed.len() >= followed {
                    let course = course(&filed, &counts, (ruler, scatter), (measured, followed));
                    classes[number / QUERIES_OF_A_KIND * filters.len() + filter].1.push(course);
                }
            }
        }
        classes.retain(|(_, courses)| !courses.is_empty());
        Some(Self { classes })
    }
}

/// One of a query's best rows.
struct Listed {
    score: f32,
    /// That of its higher cell. A stray has none.
    level: Option<u8>,
    is_unseen: bool,
}

/// Follows a search that has these best rows. `counts` has the cells at each level.
///
/// While it has found too few of them, it may be following worse rows. Those are taken to be what would stop it soonest: strays
/// that score as much as the last row listed.
fn course(
    filed: &[Listed],
    counts: &[u32; LEVELS],
    (ruler, scatter): (Ruler, Option<f32>),
    (measured, followed): (usize, usize),
) -> Course {
    let (mut course, mut found_after) = (Vec::new(), [0.0; LEVELS]);
    let (mut lowest, mut cells, all_cells) = (LEVELS as u16, 0, counts.iter().sum::<u32>());
    let nearness =
        stopping::nearness((ruler, scatter), all_cells as usize, |level| counts[usize::from(level)] as usize);
    while lowest > 0 {
        let (levels, after) =
            stopping::next_round(lowest, cells, |level| counts[usize::from(level)] as usize);
        found_after[levels.start.into()..levels.end.into()].fill(stopping::found_after(cells, after));
        (lowest, cells) = (levels.start, after);
        let is_found = |row: &&Listed| row.level.is_none_or(|level| u16::from(level) >= lowest);
        let found: Vec<_> = filed.iter().filter(is_found).take(followed).collect();
        let lateness = found.iter().filter_map(|row| Some(found_after[usize::from(row.level?)]));
        let leaders = (followed, followed - lateness.clone().count());
        let last = found.get(followed - 1).copied().unwrap_or(&filed[filed.len() - 1]);
        let lead = last.score - ruler.score_below(lowest);
        let late_yield = stopping::late_yield(lateness, leaders, cells) / stopping::growth(cells);
        let recall = |unseen_only: bool| {
            let measured = filed[..measured].iter().filter(|row| row.is_unseen || !unseen_only);
            let missed = measured.clone().filter(|row| !is_found(row)).count();
            1.0 - missed as f32 / measured.count().max(1) as f32
        };
        course.push(Step {
            late_yield: late_yield.max(stopping::possible_yield(lead, scatter, leaders)) / nearness,
            recalls: [false, true].map(recall),
            scanned: cells as f32 / all_cells as f32,
        });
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
    length: f32,
    narrow: Vec<i8>,
    is_subject: bool,
    /// The rows that it was made from, which would be too easy to find.
    sources: [usize; 2],
}

impl Query {
    fn new(
        kind: Kind,
        codebook: &Codebook,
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
            Kind::Detail => (-codebook.centroids().cosine(sample.row(first), sample.cells[first]), 0.0),
            Kind::Random | Kind::Subject => (0.0, 1e3),
            Kind::Fresh => (0.0, 0.4),
        };
        let other: Vec<f32> = match kind {
            Kind::Detail => Centroids::direction(codebook.centroids().row(sample.cells[first])).collect(),
            _ => sample.direction(second).collect(),
        };
        let values: Vec<f32> = (sample.direction(first).zip(other).take(sample.dims))
            .map(|(a, b)| a + second_weight * b + noise * jitter(sample.dims, random))
            .collect();
        let mut narrow: Vec<i8> = narrowed(&values).0.collect();
        narrow.resize(sample.width(), 0);
        let vector = Vectors::quantize(&values, sample.dims).expect("it is short and finite");
        let length = quantize::length(&values) as f32;
        Self { vector, length, narrow, is_subject: matches!(kind, Kind::Subject), sources: [first, second] }
    }

    /// The scores and places that documents of this length would get, if they and the query were all about one subject.
    fn new_documents(
        &self,
        codebook: &Codebook,
        count: usize,
        length: f32,
        random: &mut StdRng,
    ) -> Vec<Filed> {
        let (dims, centroids) = (codebook.dims(), codebook.centroids());
        let own: Vec<f32> = Centroids::direction(self.narrow.as_bytes()).collect();
        let mut near = |to: &[f32], noise: f32| -> Vec<f32> {
            let padding = std::iter::repeat_n(0.0, to.len() - dims);
            to[..dims].iter().map(|value| value + noise * jitter(dims, random)).chain(padding).collect()
        };
        // The subject has a length of about 1.35, and a document adds as much noise again.
        let subject = near(&own, 0.9);
        let rows: Vec<Vec<u8>> = (0..count)
            .map(|_| narrowed(&near(&subject, 1.35)).0.map(|value| value as u8).collect())
            .collect();
        let rows: Vec<&[u8]> = rows.iter().map(Vec::as_slice).collect();
        let least_fit = codebook.rules().map_or(f32::NEG_INFINITY, |rules| rules.least_fit);
        let file = |(row, places): (&&[u8], [Place; 2])| {
            let cosine: f32 = Centroids::direction(row).zip(&own).map(|(a, b)| a * b).sum();
            let is_stray = centroids.cosine(row, places[0].cell()) < least_fit;
            (cosine * length / COARSE_UNIT, if is_stray { [Place::STRAY; 2] } else { places }, true)
        };
        rows.iter().zip(codebook.places(&rows)).map(file).collect()
    }
}

/// So many of these values make a vector of about unit length.
fn jitter(dims: usize, random: &mut StdRng) -> f32 {
    (3.0 / dims as f32).sqrt() * random.random_range(-1.0..1.0_f32)
}

/// Each query's best rows so far, under each filter.
struct Lists<'a> {
    filters: &'a [Filter],
    /// For a row's plane, the queries that were made from it, as bits. Such a row is in none of their lists, so it raises no
    /// bar, and a crowd of its copies must be passed over at once.
    made_from: HashMap<&'a [u8], [u64; QUERY_GROUPS]>,
    /// The queries in the place of centroids, so that a row is scored against all of them at once.
    scorer: Centroids,
    depth: usize,
    rows_seen: usize,
    bars: Vec<Vec<f32>>,
    best: Vec<Vec<Vec<Filed>>>,
}

impl<'a> Lists<'a> {
    fn new(queries: &'a [Query], filters: &'a [Filter], sources: &'a Sample, depth: usize) -> Self {
        let narrow: Vec<i8> = queries.iter().flat_map(|query| query.narrow.iter().copied()).collect();
        let mut made_from: HashMap<_, [u64; QUERY_GROUPS]> = HashMap::default();
        for (number, query) in queries.iter().enumerate() {
            for source in query.sources {
                made_from.entry(sources.row(source)).or_default()[number / 64] |= 1 << (number % 64);
            }
        }
        Self {
            filters,
            made_from,
            scorer: Centroids::new(narrow.as_bytes(), sources.width()),
            depth,
            rows_seen: 0,
            bars: vec![vec![f32::NEG_INFINITY; queries.len()]; filters.len()],
            best: vec![vec![Vec::new(); queries.len()]; filters.len()],
        }
    }

    /// Takes some rows' coarse planes, and functions that give the scale and the places of each by its number among them.
    fn add(
        &mut self,
        planes: &[&[u8]],
        scale_of: impl Fn(usize) -> f32,
        places_of: impl Fn(usize) -> [Place; 2],
        has_seen_many: bool,
    ) {
        self.scorer.for_each_scores(
            planes,
            #[inline(always)]
            |number, scores| {
                let scale = scale_of(number);
                self.rows_seen += 1;
                let coarse_length = Centroids::length(planes[number]);
                let length = coarse_length * (scale * COARSE_UNIT);
                let is_off = |side: Side| side.sign * scores[side.query] < side.least * coarse_length;
                let own = self.made_from.get(planes[number]).unwrap_or(&[0; QUERY_GROUPS]);
                for ((filter, bars), lists) in self.filters.iter().zip(&mut self.bars).zip(&mut self.best) {
                    if !self.rows_seen.is_multiple_of(filter.every)
                        || length > filter.longest
                        || filter.side.is_some_and(is_off)
                    {
                        continue;
                    }
                    let groups = scores.as_chunks::<64>().0.iter().zip(bars.as_chunks_mut::<64>().0);
                    for (first, (scores, bars)) in (0..).step_by(64).zip(groups) {
                        let mut better = (0..64).fold(0_u64, |bits, place| {
                            bits | u64::from(scores[place] * scale > bars[place]) << place
                        });
                        better &= !own[first / 64];
                        while better != 0 {
                            let place = better.trailing_zeros() as usize;
                            better &= better - 1;
                            let best = &mut lists[first + place];
                            best.push((
                                scores[place] * scale,
                                places_of(number),
                                !has_seen_many || !may_train(planes[number]),
                            ));
                            if best.len() >= 2 * self.depth {
                                let descending = |a: &Filed, b: &Filed| b.0.total_cmp(&a.0);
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

#[test]
fn every_kind_of_query_aims_clear_above_the_promise() {
    for (kind, dims) in KINDS.into_iter().flat_map(|kind| [8, 64, 384].map(|dims| (kind, dims))) {
        assert!(kind.target_recall(dims) >= 0.96, "{kind:?} at {dims} dimensions");
    }
}

#[test]
fn misses_count_whether_or_not_their_rows_trained_the_codebook() {
    let scores = Vec::from_iter((0..2048).map(|cell| cell as f32));
    let (ruler, levels) = Ruler::measure(&scores, 1.0);
    let counts = count_levels(levels.iter().copied());
    // One row in four is unseen. A tenth of the rows, all of one sort, are in the furthest cell, and the rest in the nearest.
    for (first_missed, shortfall) in [(0, 0.2), (1, 0.1)] {
        let listed = |row: usize| Listed {
            score: 1.0,
            level: Some(levels[if row % 10 == first_missed { 0 } else { 2047 }]),
            is_unseen: row.is_multiple_of(4),
        };
        let course = course(&Vec::from_iter((0..400).map(listed)), &counts, (ruler, None), (100, 132));
        let found = Trial { classes: vec![(1.0, vec![course])] }.worst_shortfall(0.09);
        assert!((found - shortfall).abs() < 1e-4, "{found}");
    }
}

#[test]
fn a_trial_sees_searches_stop_at_cells_that_a_filter_has_emptied() {
    use rand::SeedableRng;

    use crate::{Directive, Generation, cells::Rules};

    const DIMS: usize = 64;
    let random = &mut StdRng::seed_from_u64(1);
    let mut any = || Vec::from_iter((0..DIMS).map(|_| jitter(DIMS, random)));
    let (groups, mut rows) = ([any(), any()], Sample::new(DIMS));
    for group in groups.iter().flat_map(|group| std::iter::repeat_n(group, 20_000)) {
        let values = Vec::from_iter(any().iter().zip(group).map(|(own, shared)| own + shared));
        let (row, scale) = narrowed(&values);
        rows.plane.extend(row.map(|value| value as u8));
        rows.scales.push(scale / quantize::length(&values) as f32);
        rows.cells.push(0);
    }
    let Some(Directive::Install { codebook, .. }) = crate::train(Generation(1), &rows, 1280, 1, &|| false)
    else {
        panic!("training makes a codebook");
    };
    let newest = Codebook::open(codebook).unwrap();
    let rules = Rules { scatter: None, ..newest.rules().unwrap() };
    let cells = (newest.centroids().rows(), &vec![newest.fit(); newest.cells()][..]);
    let careless = Codebook::new(Generation(1), DIMS, cells, newest.fit(), rules).unwrap();
    rows.assign(newest.centroids(), &|| false);

    let shortfalls = [careless, newest].map(|codebook| {
        let trial =
            Trial::on_sample((&rows, SlotRange::ALL), &codebook, &rows, Crew::ALONE, random, &|| false);
        trial.unwrap().worst_shortfall(0.02)
    });
    assert!(shortfalls[0] > 0.2 && shortfalls[1] == 0.0, "{shortfalls:?}");
}
