//! Copies of the commonest fields in the dense segments' row order, so that a filter becomes a set of dense
//! rows in one pass over a column. Going from each matching keyword row to its dense row instead costs
//! several cache misses a match.
//!
//! A copy lives in memory, and only narrows what is scored: every candidate is still tested against its
//! keyword row. So it may name too many rows, but never too few. Take a search at keyword commit K, and a
//! document whose keyword row there passes the filter. That row was born
//!
//! - by the time of the copy, which is not used for an earlier K. Then it is the row that was copied;
//! - or later, up to `Projections::keyword_through`. Then the document's dense rows are listed as unknown;
//! - or later still. The search looks those few rows up for itself.

use std::{
    cmp::Reverse,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use arc_swap::{ArcSwap, Guard};
use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use tidemark_core::{Commit, Commits, Filter, Index, Revision};
use tidemark_fields::{FieldsSegment, Matcher};
use tidemark_segment::{Origin, SectionWriter, Sections, verify_reads};
use tidemark_vector::DenseSegment;

use crate::{
    Store,
    formats::KeywordFormat,
    index::Snapshot,
    segment::{self, Segment},
    table::{Ordinal, Table},
};

/// A copy is made afresh once one live row in this many is unknown to it, but not within this many keyword
/// commits of the last time.
const STALE_SHARE: usize = 32;
const LEAST_AGE_COMMITS: u64 = 200;
/// The memory that the copied fields may take.
const BYTES_A_ROW: usize = 16;
/// A field that takes less than a byte in this many rows has too few matches to be worth copying.
const RAREST_FIELD: usize = 8;
/// Documents are looked up this many at a time, with their cache misses overlapped.
pub const BATCH: usize = 64;

type Dense = Arc<Segment<DenseSegment>>;

/// Some fields of one dense segment's live rows, as of one keyword commit.
struct FieldsCopy {
    at: Commit,
    names: Vec<Vec<u8>>,
    fields: FieldsSegment,
}

#[derive(Clone)]
struct Projection {
    segment: Weak<Segment<DenseSegment>>,
    copy: Arc<FieldsCopy>,
    /// The rows whose fields may differ from the copy's, with their deaths, the latest first.
    unknown: Vec<(Reverse<Commit>, u32)>,
}

#[derive(Default)]
pub struct Projections {
    /// Keyword rows born up to here are accounted for.
    pub keyword_through: Commit,
    /// Dense rows that died by here are not.
    dense_from: Commit,
    list: Vec<Projection>,
}

#[derive(Default)]
pub struct Projector {
    current: ArcSwap<Projections>,
    /// No copies are made until a filtered search has come, so that a first load doesn't pay for them.
    is_wanted: AtomicBool,
    refreshing: Mutex<()>,
}

impl Projector {
    /// A store that opens with rows is about to take its share of the searches, so it should not wait for one.
    pub fn new(has_rows: bool) -> Self {
        Self { is_wanted: has_rows.into(), ..Self::default() }
    }

    /// The copies, for a filtered search.
    pub fn current(&self) -> Guard<Arc<Projections>> {
        if !self.is_wanted.load(Relaxed) {
            self.is_wanted.store(true, Relaxed);
        }
        self.current.load()
    }
}

/// One dense segment's rows that may pass a filter, apart from keyword rows after `keyword_through`.
pub struct Projected<'a> {
    matcher: Matcher<'a>,
    unknown: &'a [(Reverse<Commit>, u32)],
}

impl Projected<'_> {
    pub fn at_most(&self) -> usize {
        self.matcher.at_most() + self.unknown.len()
    }

    pub fn rows(&self) -> FixedBitSet {
        let mut rows = self.matcher.rows();
        self.unknown.iter().for_each(|&(_, row)| rows.insert(row as usize));
        rows
    }
}

impl Projections {
    /// Nothing, if the segment has no copy that serves these commits.
    pub fn project(&self, segment: &Dense, filter: &Filter, at: Commits) -> Option<Projected<'_>> {
        let Projection { copy, unknown, .. } = self.find(segment)?;
        if at.keyword < copy.at || at.dense < self.dense_from {
            return None;
        }
        let copied = filter.0.iter().filter(|(name, _)| copy.names.iter().any(|own| own == name.as_bytes()));
        let alive = unknown.partition_point(|&(Reverse(died), _)| died > at.dense);
        Some(Projected {
            matcher: copy.fields.matcher(&Filter(copied.cloned().collect())),
            unknown: &unknown[..alive],
        })
    }

    fn find(&self, segment: &Dense) -> Option<&Projection> {
        self.list.iter().find(|projection| projection.segment.as_ptr() == Arc::as_ptr(segment))
    }
}

impl Store {
    /// Catches the copies up with the keyword index, and makes those that are missing or stale.
    /// `coming` is a merged segment that is about to be published.
    pub(crate) fn refresh_projections(&self, coming: Option<&Dense>) {
        if !self.projector.is_wanted.load(Relaxed) {
            return;
        }
        let _refreshing = self.projector.refreshing.lock();
        let (old, table) = (self.projector.current.load_full(), &self.documents.table);
        let (keyword, dense) = (Arc::clone(&self.keyword.snapshot()), Arc::clone(&self.dense.snapshot()));
        // Searches at held commits below the floor do without the copies.
        let dense_from = dense.retention.floor;

        let mut projections: Vec<Option<Projection>> =
            dense.segments.iter().map(|segment| old.find(segment).cloned()).collect();
        if projections.iter().any(Option::is_some) {
            for location in rewritten(table, &keyword, old.keyword_through, &dense.segments) {
                if let Some(projection) = &mut projections[location.segment] {
                    projection.unknown.push((Reverse(Commit::NEVER), location.row));
                }
            }
        }
        let large = dense
            .segments
            .iter()
            .zip(projections)
            .chain(coming.map(|segment| (segment, None)))
            .filter(|(segment, _)| segment.rows() >= self.config.min_projected_rows);
        let list = large.filter_map(|(segment, projection)| {
            let kept = projection.map(|projection| projection.tidied(segment, dense_from));
            kept.filter(|projection| !projection.is_stale(segment, keyword.applied.commit))
                .or_else(|| Some(Projection::new(table, &keyword, segment)?.tidied(segment, dense_from)))
        });
        let (keyword_through, list) = (keyword.applied.commit, list.collect());
        verify_reads();
        self.projector.current.store(Arc::new(Projections { keyword_through, dense_from, list }));
    }
}

/// The dense rows, of any age, of the documents that got a keyword row after `since`.
fn rewritten(
    table: &Table,
    keyword: &Snapshot<KeywordFormat>,
    since: Commit,
    dense: &[Dense],
) -> Vec<segment::Location> {
    let mut ordinals = Vec::new();
    for segment in keyword.segments.iter().filter(|segment| segment.span().last > since) {
        ordinals.extend(
            (0..segment.rows()).filter(|&row| segment.born(row) > since).map(|row| segment.ordinal(row)),
        );
    }
    // A much-edited document has many rows in both indexes, and is gone through once.
    ordinals.sort_unstable();
    ordinals.dedup();
    let mut versions = Vec::new();
    for batch in ordinals.chunks(BATCH) {
        batch.iter().for_each(|&ordinal| table.prefetch(ordinal));
        for &ordinal in batch {
            let document = table.lock(ordinal);
            versions.extend(
                document.versions_above(Index::Dense, Revision(0)).map(|version| (ordinal, version.born())),
            );
        }
    }
    segment::locate_all(dense, &versions).into_iter().flatten().collect()
}

impl Projection {
    /// Nothing, if no field is worth copying.
    fn new(table: &Table, keyword: &Snapshot<KeywordFormat>, segment: &Dense) -> Option<Self> {
        let (at, names) = (keyword.applied.commit, common_fields(keyword)?);
        // Only live rows are copied, as a document has one at most.
        let (live, dead): (Vec<u32>, Vec<u32>) =
            (0..segment.rows()).partition(|&row| segment.died(row) == Commit::NEVER);
        let mut origins = vec![None; segment.rows() as usize];
        for batch in live.chunks(BATCH) {
            batch.iter().for_each(|&row| table.prefetch(segment.ordinal(row)));
            let held =
                |ordinal: Ordinal| Some((ordinal, table.lock(ordinal).held(Index::Keyword, at)?.born()));
            let (rows, versions): (Vec<u32>, Vec<_>) =
                batch.iter().filter_map(|&row| Some((row, held(segment.ordinal(row))?))).unzip();
            for (row, location) in rows.into_iter().zip(segment::locate_all(&keyword.segments, &versions)) {
                origins[row as usize] =
                    location.map(|found| Origin { segment: found.segment as u32, row: found.row });
            }
        }

        let inputs: Vec<&FieldsSegment> =
            keyword.segments.iter().map(|segment| &segment.format.fields).collect();
        let mut bytes = Vec::new();
        let mut out = SectionWriter::new(&mut bytes);
        FieldsSegment::rearrange(
            &inputs,
            origins.into_iter(),
            |name| names.iter().any(|own| own == name),
            &mut out,
        )
        .and_then(|()| out.finish())
        .ok()?;
        let fields = Sections::open(bytes.into()).and_then(|sections| FieldsSegment::open(&sections));
        let copy = Arc::new(FieldsCopy {
            at,
            names,
            fields: fields.expect("fields read back as they were written"),
        });
        let unknown = dead.into_iter().map(|row| (Reverse(Commit::NEVER), row)).collect();
        Some(Self { segment: Arc::downgrade(segment), copy, unknown })
    }

    /// Notes the deaths of unknown rows, and forgets the rows that died by `dense_from`.
    fn tidied(mut self, segment: &Dense, dense_from: Commit) -> Self {
        self.unknown.retain_mut(|(Reverse(died), row)| {
            if *died == Commit::NEVER {
                *died = segment.died(*row);
            }
            *died > dense_from
        });
        self.unknown.sort();
        self.unknown.dedup();
        self
    }

    fn is_stale(&self, segment: &Dense, keyword: Commit) -> bool {
        let alive = self.unknown.partition_point(|&(Reverse(died), _)| died == Commit::NEVER);
        alive * STALE_SHARE > segment.rows() as usize && keyword.0 >= self.copy.at.0 + LEAST_AGE_COMMITS
    }
}

/// The fields to copy, going by the largest keyword segment: the smallest first, while they fit.
fn common_fields(keyword: &Snapshot<KeywordFormat>) -> Option<Vec<Vec<u8>>> {
    let largest = keyword.segments.iter().max_by_key(|segment| segment.rows())?;
    let rows = largest.rows() as usize;
    let mut fields: Vec<_> =
        largest.format.fields.sizes().filter(|&(_, bytes)| bytes * RAREST_FIELD >= rows).collect();
    fields.sort_by_key(|&(_, bytes)| bytes);
    let mut room = rows * BYTES_A_ROW;
    let fitting = fields.into_iter().map_while(|(name, bytes)| {
        room = room.checked_sub(bytes)?;
        Some(name.to_vec())
    });
    Some(fitting.collect::<Vec<_>>()).filter(|names| !names.is_empty())
}
