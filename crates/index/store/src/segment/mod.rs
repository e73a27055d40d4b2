//! A segment: the rows born and the deletes made in a run of consecutive commits.
//!
//! Only neighbours are ever merged, so an index's segments stay in commit order, and a version's birth says
//! which segment has its row.

mod alive;
mod catalog;
mod columns;
mod commit_list;
mod corrections;
mod gone;
mod identities;
mod key_order;
mod locator;
mod versions;
mod write;
mod written;

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, Ordering},
    },
};

use alive::Alive;
pub use catalog::{Catalog, Span};
pub use commit_list::CommitList;
use fixedbitset::FixedBitSet;
pub use gone::{Finds, Gone};
pub use identities::{Keyed, Keys};
use key_order::KeyOrder;
use locator::Locator;
use parking_lot::{Mutex, MutexGuard};
use tidemark_core::{Commit, PutVersion, TextHash, record::Put};
use tidemark_segment::{Damaged, Format, GuardedFile, Sections, prefetch, prefetch_all};
pub use write::{Blanks, Merge, NewRow, NewSeals, build};
pub use written::Written;

use crate::{
    formats::IndexFormat,
    retention::Retention,
    stages::Sample,
    table::{Ordinal, Table},
    view::BlankTokens,
};

/// Whose a row is and when it lived. Not stored: a restart works the deaths out from births and deletes.
struct Life {
    ordinal: Ordinal,
    /// Counted from the segment's first commit.
    born: u32,
    /// Counted likewise, or one of the two marks. Stamped before the commit that ends the row is published,
    /// which is what orders it for readers.
    died: AtomicU32,
}

impl Life {
    const ALIVE: u32 = u32::MAX;
    /// It died so many years of commits after the segment began that the commit is kept apart.
    const DIED_LATE: u32 = u32::MAX - 1;

    /// What to stamp on a row that died. Late deaths go to `note_late` first.
    fn death(span: Span, died: Commit, note_late: impl FnOnce()) -> u32 {
        let offset = u32::try_from(died.0 - span.first.0).ok().filter(|&offset| offset < Self::DIED_LATE);
        offset.unwrap_or_else(|| {
            note_late();
            Self::DIED_LATE
        })
    }
}

/// The bytes of a segment's rows that died at or before the floor.
#[derive(Clone, Copy, Default)]
pub struct Waste {
    /// No readable commit sees these.
    pub garbage_bytes: u64,
    pub held_bytes: u64,
}

#[derive(Default)]
struct Deaths {
    /// In the order of their deaths. Once the segment is published, only ever appended to.
    rows: Vec<u32>,
    /// `waste` covers this many of `rows`, under these holds.
    counted: usize,
    held: Arc<[Commit]>,
    waste: Waste,
    /// A number of `rows`, and the bytes of that many.
    sized: (usize, u64),
}

pub struct Segment<F> {
    pub format: F,
    pub catalog: Catalog,
    /// The number in its file's name, once it has one.
    pub file: Option<u64>,
    pub mapped: Option<Arc<GuardedFile>>,
    pub bytes: u64,
    pub gone: Gone,
    /// Of a keyword segment, made when it is first needed.
    pub sample: OnceLock<Sample>,
    /// Of a token segment, likewise.
    pub blank_tokens: OnceLock<BlankTokens>,
    lives: Box<[Life]>,
    locator: Locator,
    key_order: KeyOrder,
    deaths: Mutex<Deaths>,
    /// The rows that are not in `deaths`. It changes only under that lock.
    alive: Alive,
    late_deaths: Mutex<BTreeMap<u32, Commit>>,
}

impl<F: Format> Segment<F> {
    /// `rows` gives each row's ordinal, birth and death.
    pub fn open(
        sections: &Sections,
        file: Option<u64>,
        rows: impl Iterator<Item = (Ordinal, Commit, Commit)>,
    ) -> Result<Self, Damaged> {
        let catalog = Catalog::open(sections)?;
        let (mut dead, mut late_deaths) = (Vec::new(), BTreeMap::new());
        let lives = rows.enumerate().map(|(row, (ordinal, born, died))| {
            let mut death = Life::ALIVE;
            if died != Commit::NEVER {
                dead.push((died, row as u32));
                death = Life::death(catalog.span, died, || _ = late_deaths.insert(row as u32, died));
            }
            Life { ordinal, born: (born.0 - catalog.span.first.0) as u32, died: death.into() }
        });
        let lives: Box<[Life]> = lives.collect();
        dead.sort_unstable();
        let deaths = Deaths { rows: dead.into_iter().map(|(_, row)| row).collect(), ..Deaths::default() };
        let alive = Alive::all(lives.len());
        deaths.rows.iter().for_each(|&row| alive.remove(row));
        Ok(Self {
            format: F::open(sections)?,
            file,
            mapped: sections.file().cloned(),
            bytes: sections.size(),
            locator: Locator::new(lives.iter().map(|life| (life.ordinal, life.born))),
            key_order: KeyOrder::default(),
            gone: Gone::default(),
            sample: OnceLock::new(),
            blank_tokens: OnceLock::new(),
            deaths: Mutex::new(deaths),
            alive,
            late_deaths: Mutex::new(late_deaths),
            catalog,
            lives,
        })
    }

    fn row_bytes(&self, row: u32) -> u64 {
        self.format.row_bytes(row) + self.catalog.row_bytes()
    }

    /// Takes time only for the rows that the floor has passed since the last call, unless the holds changed.
    pub fn waste(&self, retention: &Retention) -> Waste {
        let (mut waste, counted, uncounted) = {
            let deaths = self.deaths.lock();
            let (waste, counted) = if deaths.held == retention.held {
                (deaths.waste, deaths.counted)
            } else {
                Default::default()
            };
            let passed = deaths.rows[counted..].partition_point(|&row| self.died(row) <= retention.floor);
            (waste, counted, deaths.rows[counted..][..passed].to_vec())
        };
        for &row in &uncounted {
            let is_held = retention.sees(self.born(row), self.died(row));
            *(if is_held { &mut waste.held_bytes } else { &mut waste.garbage_bytes }) += self.row_bytes(row);
        }
        let mut deaths = self.deaths.lock();
        (deaths.waste, deaths.counted) = (waste, counted + uncounted.len());
        deaths.held = retention.held.clone();
        waste
    }

    /// The bytes of the rows that had died by `commit`. Takes time only for the deaths since the last call's commit.
    pub fn dead_bytes(&self, commit: Commit) -> u64 {
        let mut deaths = self.deaths.lock();
        let dead = deaths.rows.partition_point(|&row| self.died(row) <= commit);
        let (known, known_bytes) = if deaths.sized.0 <= dead { deaths.sized } else { (0, 0) };
        let further = deaths.rows[known..dead].to_vec();
        let further_bytes: u64 =
            MutexGuard::unlocked(&mut deaths, || further.iter().map(|&row| self.row_bytes(row)).sum());
        deaths.sized = (dead, known_bytes + further_bytes);
        known_bytes + further_bytes
    }

    /// The birth, death and size of each row that has died.
    pub fn dead_rows(&self) -> impl Iterator<Item = (Commit, Commit, u64)> {
        self.deaths_after(0).into_iter().map(|row| (self.born(row), self.died(row), self.row_bytes(row)))
    }
}

impl<F: IndexFormat> Segment<F> {
    /// A put that would make this row again, unless `commit`, which holds the row, has expired.
    pub fn put(&self, row: u32, table: &Table, commit: Commit) -> Option<Put> {
        let PutVersion { revision, stamp } =
            table.lock(self.ordinal(row)).held(F::INDEX, commit)?.put_version();
        let id = self.catalog.id(row).into();
        let content = TextHash::join(self.catalog.written.text_hash(row), self.format.encode(row));
        Some(Put { key: self.catalog.key(row), id, revision, stamp, content })
    }
}

impl<F> Segment<F> {
    pub fn span(&self) -> Span {
        self.catalog.span
    }

    pub fn rows(&self) -> u32 {
        self.lives.len() as u32
    }

    #[inline]
    pub fn ordinal(&self, row: u32) -> Ordinal {
        self.lives[row as usize].ordinal
    }

    #[inline]
    pub fn born(&self, row: u32) -> Commit {
        Commit(self.span().first.0 + u64::from(self.lives[row as usize].born))
    }

    /// The commit in which a writer put the row. That is before its birth if the store has put it again since.
    #[inline]
    pub fn written(&self, row: u32) -> Commit {
        self.catalog.written.commit(row).unwrap_or_else(|| self.born(row))
    }

    pub fn first_put(&self, row: u32) -> Written {
        Written {
            commit: self.written(row),
            stamp_rise: self.catalog.written.stamp_rise(row),
            corrected: self.catalog.corrections.time_of(row),
            text_hash: self.catalog.written.text_hash(row),
        }
    }

    #[inline]
    pub fn died(&self, row: u32) -> Commit {
        match self.lives[row as usize].died.load(Ordering::Acquire) {
            Life::ALIVE => Commit::NEVER,
            Life::DIED_LATE => self.late_deaths.lock()[&row],
            offset => Commit(self.span().first.0 + u64::from(offset)),
        }
    }

    /// Whether the index holds this row at `commit`.
    #[inline]
    pub fn is_visible(&self, row: u32, commit: Commit) -> bool {
        self.born(row) <= commit && commit < self.died(row)
    }

    /// Like [`Self::is_visible`], but it may leave out a row that has died since. It seldom reads more than a bit.
    #[inline]
    pub fn is_surely_visible(&self, row: u32, commit: Commit) -> bool {
        if self.span().last <= commit { self.alive.contains(row) } else { self.is_visible(row, commit) }
    }

    /// Asks for what [`Self::is_surely_visible`] reads.
    #[inline]
    pub fn prefetch_visibility(&self, row: u32, commit: Commit) {
        if self.span().last <= commit { self.alive.prefetch(row) } else { self.prefetch_row(row) }
    }

    /// The rows that the index holds at `commit`. Unless the segment has later births, this costs only a copy
    /// of the bits and a step for each later death.
    pub fn visible_set(&self, commit: Commit) -> FixedBitSet {
        if self.span().first > commit {
            return FixedBitSet::with_capacity(self.rows() as usize);
        }
        let (mut visible, revived) = {
            let deaths = self.deaths.lock();
            let by_then = deaths.rows.partition_point(|&row| self.died(row) <= commit);
            (self.alive.before(self.lives.len()), deaths.rows[by_then..].to_vec())
        };
        revived.into_iter().for_each(|row| visible.insert(row as usize));
        if self.span().last > commit {
            (0..self.rows())
                .filter(|&row| self.born(row) > commit)
                .for_each(|row| visible.remove(row as usize));
        }
        visible
    }

    /// Those of a few rows that the index holds at `commit`.
    pub fn visible_among(&self, rows: Range<u32>, commit: Commit) -> impl Iterator<Item = u32> + Clone {
        rows.filter(move |&row| self.is_visible(row, commit))
    }

    /// Those of these rows that have not died by `commit`. Nothing, unless that is under a third of them.
    pub fn few_visible(&self, rows: Range<u32>, commit: Commit) -> Option<Vec<u32>> {
        /// So few rows are scanned sooner than their lives are looked at.
        const LEAST_ROWS: usize = 512;
        if rows.len() < LEAST_ROWS {
            return None;
        }
        let deaths = self.deaths.lock();
        // A view is nearly always recent, so the deaths after it are looked for from the end.
        let mut later = 0;
        while later < deaths.rows.len() && self.died(deaths.rows[deaths.rows.len() - 1 - later]) > commit {
            later = 2 * later + 16;
        }
        let alive = self.alive.before(rows.end as usize);
        if later > rows.len() || 3 * alive.count_ones(rows.start as usize..) >= rows.len() {
            return None;
        }
        let later = deaths.rows.iter().rev().take(later).filter(|row| rows.contains(row));
        let mut visible: Vec<u32> = later.copied().filter(|&row| self.died(row) > commit).collect();
        visible.extend(alive.ones().map(|row| row as u32).filter(|row| rows.contains(row)));
        Some(visible)
    }

    pub fn visible_rows(&self, commit: Commit) -> impl Iterator<Item = u32> + use<F> {
        self.visible_set(commit).into_ones().map(|row| row as u32)
    }

    #[inline]
    pub fn prefetch_row(&self, row: u32) {
        prefetch(&self.lives[row as usize]);
    }

    /// Like [`Self::prefetch_row`], for many rows that lie far apart.
    #[inline]
    pub fn prefetch_rows(&self, rows: &[u32]) {
        let lives = rows.iter().map(|&row| self.lives.as_ptr().wrapping_add(row as usize));
        prefetch_all(lives.clone());
        // One in eight ends in the next line.
        prefetch_all(lives.map(|life| life.wrapping_add(1).wrapping_byte_sub(1)));
    }

    fn offset(&self, born: Commit) -> u32 {
        born.0.wrapping_sub(self.span().first.0) as u32
    }

    pub fn find(&self, ordinal: Ordinal, born: Commit) -> Option<u32> {
        let mut candidates = self.locator.candidates(ordinal, self.offset(born));
        candidates.find(|&row| self.ordinal(row) == ordinal && self.born(row) == born)
    }

    /// Ends a row, unless it has ended already.
    pub fn end(&self, row: u32, died: Commit) {
        let mut deaths = self.deaths.lock();
        if self.died(row) == Commit::NEVER {
            let death = Life::death(self.span(), died, || _ = self.late_deaths.lock().insert(row, died));
            self.lives[row as usize].died.store(death, Ordering::Release);
            deaths.rows.push(row);
            self.alive.remove(row);
        }
    }

    /// Ends rows whose deaths may be older than some that are noted already. Only before publishing.
    fn end_late(&self, late: &[(Commit, u32)]) {
        let Some(earliest) = late.iter().map(|death| death.0).min() else { return };
        let in_order = self.deaths.lock().rows.partition_point(|&row| self.died(row) <= earliest);
        late.iter().for_each(|&(died, row)| self.end(row, died));
        self.deaths.lock().rows[in_order..].sort_by_cached_key(|&row| self.died(row));
    }

    pub fn live_rows(&self) -> usize {
        self.lives.len() - self.death_count()
    }

    fn death_count(&self) -> usize {
        self.deaths.lock().rows.len()
    }

    /// The rows that died after one commit and by another.
    pub fn deaths_between(&self, after: Commit, through: Commit) -> Vec<u32> {
        let deaths = self.deaths.lock();
        let later = deaths.rows.iter().rev().copied().take_while(|&row| self.died(row) > after);
        later.filter(|&row| self.died(row) <= through).collect()
    }

    fn deaths_after(&self, count: usize) -> Vec<u32> {
        self.deaths.lock().rows[count..].to_vec()
    }
}

/// A row among an index's segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Location {
    pub segment: usize,
    pub row: u32,
}

/// The segment that has the rows born at this commit, with its place.
pub fn covering<F>(segments: &[Arc<Segment<F>>], born: Commit) -> Option<(usize, &Segment<F>)> {
    let place = segments.partition_point(|segment| segment.span().last < born);
    segments.get(place).map(|segment| (place, &**segment))
}

/// The row of a document's version, unless compaction has dropped it.
pub fn locate<F>(segments: &[Arc<Segment<F>>], ordinal: Ordinal, born: Commit) -> Option<Location> {
    let (place, segment) = covering(segments, born)?;
    segment.find(ordinal, born).map(|row| Location { segment: place, row })
}

/// [`locate`] for many versions, with their cache misses overlapped.
pub fn locate_all<F>(segments: &[Arc<Segment<F>>], versions: &[(Ordinal, Commit)]) -> Vec<Option<Location>> {
    /// About as many misses as a core keeps in flight, a few times over.
    const BATCH: usize = 64;
    let mut locations = vec![None; versions.len()];
    for (batch, found) in versions.chunks(BATCH).zip(locations.chunks_mut(BATCH)) {
        prefetch_all(found.iter_mut().zip(batch).filter_map(|(found, &(ordinal, born))| {
            let (place, segment) = covering(segments, born)?;
            *found = Some(Location { segment: place, row: 0 });
            Some(segment.locator.slot_address(ordinal, segment.offset(born)))
        }));
        prefetch_all(found.iter_mut().zip(batch).filter_map(|(found, &(ordinal, born))| {
            let place = found.take()?.segment;
            let segment = &segments[place];
            let row = segment.locator.candidates(ordinal, segment.offset(born)).next()?;
            *found = Some(Location { segment: place, row });
            Some(segment.lives.as_ptr().wrapping_add(row as usize))
        }));
        for (found, &(ordinal, born)) in found.iter_mut().zip(batch) {
            if let Some(Location { segment: place, row }) = *found
                && (segments[place].ordinal(row), segments[place].born(row)) != (ordinal, born)
            {
                *found = segments[place].find(ordinal, born).map(|row| Location { segment: place, row });
            }
        }
    }
    locations
}

#[cfg(test)]
mod tests {
    use tidemark_core::{CommitStamp, DocKey, Index, PutStamp, Revision};
    use tidemark_vector::TokenSegment;

    use super::*;
    use crate::table::{Contender, Document};

    /// Rows of equal size, all born at commit 7.
    fn segment_of(rows: u32) -> Segment<TokenSegment> {
        let stamp = CommitStamp { commit: Commit(7), ..CommitStamp::default() };
        let version = Document::default()
            .put(Index::Token, &stamp, Contender::sent_before(stamp.commit, 1), &Default::default())
            .unwrap()
            .version;
        let puts = Vec::from_iter((0..rows).map(|row| Put {
            key: DocKey::of(&row.to_string()),
            id: row.to_string(),
            revision: Revision(1),
            stamp: PutStamp::ZERO,
            content: tidemark_vector::encode_tokens(&[1.0, 0.0], 2).unwrap(),
        }));
        let row = |(put, row)| NewRow {
            ordinal: Ordinal(row),
            version: &version,
            written: Written::in_commit(stamp.commit),
            put,
        };
        let span = Span { first: Commit(7), last: Commit(7) };
        build(span, &Vec::from_iter(puts.iter().zip(0..).map(row)), &NewSeals::default()).unwrap()
    }

    #[test]
    fn a_row_may_die_any_number_of_commits_after_its_birth() {
        for later in [1, u64::from(u32::MAX) - 2, u64::from(u32::MAX) - 1, u32::MAX.into(), 1 << 40] {
            let segment = segment_of(1);
            segment.end(0, Commit(7 + later));
            assert!(segment.is_visible(0, Commit(6 + later)) && !segment.is_visible(0, Commit(7 + later)));
        }
    }

    #[test]
    fn dead_bytes_are_right_in_whatever_order_commits_are_asked_about() {
        let segment = segment_of(4);
        for (row, died) in [(2, 8), (0, 10), (3, 10)] {
            segment.end(row, Commit(died));
        }
        assert!(segment.row_bytes(0) > 0);
        for (commit, dead) in [(7, 0), (9, 1), (10, 3), (12, 3), (8, 1), (11, 3)] {
            assert_eq!(segment.dead_bytes(Commit(commit)), dead * segment.row_bytes(0), "at {commit}");
        }
    }
}
