//! The table's steps: from the rows that have been born and have died to its entries.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use foldhash::HashMap;
use tidemark_core::Commit;
use tidemark_fields::{FieldsSegment, NO_VALUE, Tagging};
use tidemark_segment::prefetch;
use tidemark_vector::{ANY_TAG, Codebook, Crew, DenseSegment, Generation, RowId, TableWriter, Tags};

use super::{Pair, Published, Step, TagCounts};
use crate::{
    formats::KeywordFormat,
    index::Snapshot,
    segment::{self, Segment},
    table::Ordinal,
};

/// A step's lows are this many commits before the last step's. Views trail by about three, and each one more adds entries for
/// the documents that are edited most.
const TRAILING_COMMITS: u64 = 8;
/// Those of a document that has no keyword row.
const NO_TAGS: Tags = [NO_VALUE; 2];

type Keyword = Snapshot<KeywordFormat>;
type Dense = Snapshot<DenseSegment>;

/// A commit in the upper 48 bits, and tags in the rest.
#[derive(Clone, Copy, PartialEq)]
struct Stamped(u64);

impl Stamped {
    const NONE: Self = Self::new(Commit::ZERO, NO_TAGS);

    const fn new(commit: Commit, tags: Tags) -> Self {
        Self(commit.0 << u16::BITS | u16::from_le_bytes(tags) as u64)
    }

    fn commit(self) -> Commit {
        Commit(self.0 >> u16::BITS)
    }

    fn tags(self) -> Tags {
        (self.0 as u16).to_le_bytes()
    }
}

pub struct Feed {
    writer: TableWriter,
    taggings: Arc<[Tagging]>,
    counts: TagCounts,
    /// As they were when the tags were chosen.
    first_counts: TagCounts,
    built_at: Commit,
    steps: VecDeque<Step>,
    /// By ordinal, as of the last step: the birth of the document's dense row, or zero, and its tags. A delete of its keyword row
    /// changes nothing here.
    latest: Vec<Stamped>,
    /// The documents whose tags have replaced others since the low: when, and which. If that happened twice, those are any.
    earlier: HashMap<u32, Stamped>,
    /// The dense rows that have died since the low, in about that order: each one's death, document and birth.
    deaths: VecDeque<(Commit, Ordinal, Commit)>,
    /// How many rows it has taken in since a search last came.
    pub unsearched_rows: u64,
}

pub fn fields_of(keyword: &Keyword) -> Vec<&FieldsSegment> {
    keyword.segments.iter().map(|segment| &segment.format.fields).collect()
}

fn row_id(ordinal: Ordinal, born: Commit) -> RowId {
    RowId { document: ordinal.0, born: born.0 }
}

fn tags_by_row(taggings: &[Tagging], segment: &Segment<KeywordFormat>) -> impl Fn(u32) -> Tags + use<> {
    let tags = [0, 1].map(|tag| taggings.get(tag).map(|tagging| tagging.tags(&segment.format.fields)));
    move |row| match tags.each_ref().map(|tags| tags.as_ref().map_or(NO_VALUE, |tags| tags[row as usize])) {
        // A row with neither field may pass a filter on others, so its tags must differ from those of no row. Any value
        // will do for one of them.
        NO_TAGS => [0, NO_VALUE],
        tags => tags,
    }
}

fn born_after<F>(segment: &Segment<F>, after: Commit) -> impl Iterator<Item = u32> {
    let rows = if segment.span().last > after { segment.rows() } else { 0 };
    (0..rows).filter(move |&row| segment.born(row) > after)
}

fn entry(latest: &mut Vec<Stamped>, Ordinal(ordinal): Ordinal) -> &mut Stamped {
    let length = ordinal as usize + 1;
    if length > latest.len() {
        latest.resize(length, Stamped::NONE);
    }
    &mut latest[ordinal as usize]
}

impl Feed {
    /// Takes in the rows that the two indexes hold now.
    pub fn build(keyword: &Keyword, dense: &Dense, names: &[&str], dims: usize, crew: Crew) -> Self {
        let through = Pair { keyword: keyword.applied.commit, dense: dense.applied.commit };
        let taggings: Arc<[Tagging]> =
            names.iter().map(|name| Tagging::new(name, &fields_of(keyword))).collect();
        let mut latest = vec![Stamped::NONE; keyword.documents as usize];
        let mut counts = [[0; 256]; 2];
        for segment in keyword.segments.iter() {
            let tags_of = tags_by_row(&taggings, segment);
            for row in segment.visible_rows(through.keyword) {
                *entry(&mut latest, segment.ordinal(row)) = Stamped::new(Commit::ZERO, tags_of(row));
                retag(&mut counts, NO_TAGS, tags_of(row));
            }
        }
        for segment in dense.segments.iter() {
            for row in segment.visible_rows(through.dense) {
                let own = entry(&mut latest, segment.ordinal(row));
                *own = Stamped::new(segment.born(row), own.tags());
            }
        }

        let describe = |place: usize, row: u32| {
            let segment = &dense.segments[place];
            let id = row_id(segment.ordinal(row), segment.born(row));
            let current = latest.get(id.document as usize)?;
            (current.commit().0 == id.born).then_some((id, current.tags()))
        };
        let segments = Vec::from_iter(dense.segments.iter().map(|segment| &segment.format));
        let generations = dense.assignments.at(through.dense).generations();
        let codebooks: Vec<&Codebook> =
            generations.iter().map(|it| &*dense.assignments.codebooks[it]).collect();
        Self {
            writer: TableWriter::build(&segments, (&codebooks, dims), crew, describe),
            taggings,
            counts,
            first_counts: counts,
            built_at: through.keyword,
            steps: [Step { number: 0, through, lows: through }].into(),
            latest,
            earlier: HashMap::default(),
            deaths: VecDeque::new(),
            unsearched_rows: 0,
        }
    }

    pub fn published(&self) -> Published {
        Published {
            table: self.writer.table().clone(),
            taggings: self.taggings.clone(),
            counts: self.counts,
            steps: self.steps.clone(),
        }
    }

    fn last_step(&self) -> Step {
        *self.steps.back().expect("the last step is kept")
    }

    /// Whether it would do better if it were built again, to tag by these fields.
    pub fn is_outdated(&self, names: &[&str]) -> bool {
        /// Fields that are about equally in demand must not have it built over and over. These take five minutes under load.
        const LEAST_AGE_COMMITS: u64 = 7500;
        let own = BTreeSet::from_iter(self.taggings.iter().map(Tagging::name));
        let is_old =
            own.is_empty() || self.last_step().through.keyword.0 > self.built_at.0 + LEAST_AGE_COMMITS;
        // New values, such as later dates, all get the tag of their nearest old one.
        let spare = self.counts[0].iter().sum::<u32>() / 32;
        let mut counts = self.counts.as_flattened().iter().zip(self.first_counts.as_flattened());
        is_old && own != BTreeSet::from_iter(names.iter().copied())
            || counts.any(|(&now, &first)| now.saturating_sub(spare) / 4 > first)
    }

    /// Takes a step to the commits of these snapshots, unless it is there already.
    pub fn step(&mut self, keyword: &Keyword, dense: &Dense) {
        let last = self.last_step();
        let through = Pair { keyword: keyword.applied.commit, dense: dense.applied.commit };
        if through == last.through {
            return;
        }
        let low = |low: Commit, through: Commit| low.max(Commit(through.0.saturating_sub(TRAILING_COMMITS)));
        let lows = Pair {
            keyword: low(last.lows.keyword, last.through.keyword),
            dense: low(last.lows.dense, last.through.dense),
        };
        self.deaths.retain(|&(died, ..)| died > lows.dense);
        self.earlier.retain(|_, earlier| earlier.commit() > lows.keyword);
        self.earlier.shrink_to(4 * self.earlier.len());
        let retagged = self.take_in_keyword_rows(keyword, last.through.keyword);
        self.pair_with_old_rows(dense, retagged);
        self.take_in_dense_rows(dense, last.through.dense);
        self.take_in_deaths(dense, last.through.dense);

        let latest = &self.latest;
        let number =
            self.writer.step(|id, tags| latest[id.document as usize] == Stamped::new(Commit(id.born), tags));
        self.steps.push_back(Step { number, through, lows });
        let floors = Pair { keyword: keyword.retention.floor, dense: dense.retention.floor };
        while self.steps.get(1).is_some_and(|second| floors.reaches(second.through)) {
            self.steps.pop_front();
        }
        self.writer.forget(self.steps[0].number, &generations_since(dense, floors.dense));
    }

    /// Returns the documents whose tags have changed, with each of their new ones.
    fn take_in_keyword_rows(&mut self, keyword: &Keyword, after: Commit) -> Vec<(Ordinal, Tags)> {
        let mut births = Vec::new();
        for segment in keyword.segments.iter().filter(|segment| segment.span().last > after) {
            let tags_of = tags_by_row(&self.taggings, segment);
            births.extend(
                born_after(segment, after).map(|row| (segment.born(row), segment.ordinal(row), tags_of(row))),
            );
        }
        births.sort_unstable_by_key(|&(born, ..)| born);
        births.iter().for_each(|&(_, ordinal, _)| prefetch(entry(&mut self.latest, ordinal)));
        births.retain(|&(born, ordinal, tags)| {
            let own = entry(&mut self.latest, ordinal);
            let old = own.tags();
            if tags != old {
                if old != NO_TAGS {
                    self.earlier
                        .entry(ordinal.0)
                        .and_modify(|earlier| *earlier = Stamped::new(born, [ANY_TAG; 2]))
                        .or_insert(Stamped::new(born, old));
                }
                *own = Stamped::new(own.commit(), tags);
                retag(&mut self.counts, old, tags);
            }
            tags != old
        });
        births.into_iter().map(|(_, ordinal, tags)| (ordinal, tags)).collect()
    }

    /// Gives new tags to the dense rows that were alive at the last step, or have died since the low.
    fn pair_with_old_rows(&mut self, dense: &Dense, mut retagged: Vec<(Ordinal, Tags)>) {
        retagged.sort_unstable();
        retagged.dedup();
        let alive = retagged
            .iter()
            .map(|&(ordinal, tags)| ((ordinal, self.latest[ordinal.0 as usize].commit()), tags));
        let dead = self.deaths.iter().take(if retagged.is_empty() { 0 } else { usize::MAX }).flat_map(
            |&(_, ordinal, born)| {
                let own = retagged[retagged.partition_point(|&(other, _)| other < ordinal)..].iter();
                own.take_while(move |&&(other, _)| other == ordinal)
                    .map(move |&(_, tags)| ((ordinal, born), tags))
            },
        );
        let (versions, tags): (Vec<_>, Vec<_>) =
            alive.filter(|&((_, born), _)| born > Commit::ZERO).chain(dead).unzip();
        let locations = segment::locate_all(&dense.segments, &versions);
        let rows = locations.iter().flatten().map(|found| (&dense.segments[found.segment].format, found.row));
        DenseSegment::prefetch_entries(rows);
        for ((location, (ordinal, born)), tags) in locations.into_iter().zip(versions).zip(tags) {
            // A merge has dropped it only if no readable commit holds it.
            if let Some(found) = location {
                self.writer.add(
                    &dense.segments[found.segment].format,
                    found.row,
                    row_id(ordinal, born),
                    tags,
                );
            }
        }
    }

    fn take_in_dense_rows(&mut self, dense: &Dense, after: Commit) {
        for segment in dense.segments.iter() {
            born_after(segment, after)
                .for_each(|row| prefetch(entry(&mut self.latest, segment.ordinal(row))));
            for row in born_after(segment, after) {
                let id = row_id(segment.ordinal(row), segment.born(row));
                let own = entry(&mut self.latest, segment.ordinal(row));
                *own = Stamped::new(own.commit().max(segment.born(row)), own.tags());
                self.writer.add(&segment.format, row, id, own.tags());
                if let Some(earlier) = self.earlier.get(&id.document) {
                    self.writer.add(&segment.format, row, id, earlier.tags());
                }
                self.unsearched_rows += 1;
            }
        }
    }

    fn take_in_deaths(&mut self, dense: &Dense, after: Commit) {
        for segment in dense.segments.iter() {
            let rows = segment.deaths_between(after, dense.applied.commit);
            DenseSegment::prefetch_entries(rows.iter().map(|&row| (&segment.format, row)));
            for row in rows {
                let own = entry(&mut self.latest, segment.ordinal(row));
                if own.commit() == segment.born(row) {
                    *own = Stamped::new(Commit::ZERO, own.tags());
                }
                self.deaths.push_back((segment.died(row), segment.ordinal(row), segment.born(row)));
                self.writer.note_death(&segment.format, row, segment.ordinal(row).0);
            }
        }
    }
}

/// Documents with no tags are not counted.
fn retag(counts: &mut TagCounts, old: Tags, new: Tags) {
    for (tag, counts) in counts.iter_mut().enumerate() {
        counts[usize::from(old[tag])] -= u32::from(old != NO_TAGS);
        counts[usize::from(new[tag])] += u32::from(new != NO_TAGS);
    }
}

/// Those that are in use at any commit from this one on.
fn generations_since(dense: &Dense, floor: Commit) -> Vec<Generation> {
    let later = dense
        .assignments
        .history
        .iter()
        .filter(|&&(from, _)| from > floor)
        .map(|&(_, assignment)| assignment);
    later.chain([dense.assignments.at(floor)]).flat_map(|assignment| assignment.generations()).collect()
}
