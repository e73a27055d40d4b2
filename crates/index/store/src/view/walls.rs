//! Which keyword rows a caller's wall hides.
//!
//! A row's fields never change, so a wall is put to each segment once, and the result is kept for the caller's later reads.
//! To such a caller, a document is unknown unless the view has an unsealed keyword row of it that is not hidden.
//! That row may then [vouch](super::vouching) for the document's vectors.
//!
//! A filing that has moved behind the wall is hidden at earlier commits too. So a call also names the keyword commit that a
//! fresh search would pin, and the document's row there must pass as well. Every replica has the same row at that commit.
//!
//! The stages meet documents by their ordinals, and finding a row takes two cache misses. So the ordinals of hidden rows
//! are kept too, as **suspects**, and only those are looked up. Most walls hide little, and then cost a search one bit for
//! each document that scores well.

use std::{
    borrow::Cow,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use parking_lot::Mutex;
use tidemark_core::{Commit, Condition, Filter, Index};
use tidemark_fields::Sought;
use tidemark_requests::{Gather, ReadError, Scope, Wall};
use tidemark_segment::{RowFilter, Stopped, verify_reads};

use super::{Pinned, Reader, uncounted::Uncounted};
use crate::{
    Scoped, Store,
    formats::KeywordFormat,
    segment::{self, Location, Segment},
    table::Ordinal,
};

/// A wall takes up to about a byte and a half a row, so this keeps some sixty for a shard of three million filings.
const KEPT_BYTES: usize = 256 << 20;
const SAMPLED_ROWS: usize = 64;
const MOSTLY: f32 = 0.7;

type Segments = [Arc<Segment<KeywordFormat>>];

/// The screens that were used last.
#[derive(Default)]
pub struct Screens(Mutex<Kept>);

#[derive(Default)]
struct Kept {
    /// Each with the number of its last use.
    screens: HashMap<Wall, (Arc<Screen>, u64)>,
    uses: u64,
    bytes: usize,
}

/// A wall, put to one list of keyword segments. It keeps none of them alive.
struct Screen {
    filter: Arc<Filter>,
    segments: Weak<Segments>,
    hidden: Vec<Arc<Hidden>>,
    /// Nothing, if the wall hides too much for them to spare any work.
    suspects: Option<Arc<Suspects>>,
    bytes: usize,
}

/// A wall, as it binds one read.
pub struct Screened<'a> {
    store: &'a Store,
    screen: Arc<Screen>,
    segments: Arc<Segments>,
    /// The keyword commit that is read.
    at: Commit,
    /// The one at which a document must pass too. It is no earlier.
    now: Commit,
}

/// One segment's hidden rows, dead ones too.
pub(super) struct Hidden {
    segment: Weak<Segment<KeywordFormat>>,
    pub rows: FixedBitSet,
    pub uncounted: Uncounted,
    count: usize,
    /// Evenly spaced among them.
    sample: Box<[u32]>,
}

/// Includes the ordinal of every hidden row. A wall's screens share it, and bits are only ever set. Ordinals past its end wrap.
struct Suspects(Box<[AtomicU64]>);

impl Suspects {
    fn with_room(ordinals: usize) -> Self {
        Self((0..ordinals.div_ceil(64).next_power_of_two()).map(|_| AtomicU64::new(0)).collect())
    }

    #[inline]
    fn bit(&self, Ordinal(ordinal): Ordinal) -> (&AtomicU64, u64) {
        (&self.0[(ordinal as usize / 64) & (self.0.len() - 1)], 1 << (ordinal % 64))
    }

    #[inline]
    fn contains(&self, ordinal: Ordinal) -> bool {
        let (word, bit) = self.bit(ordinal);
        word.load(Relaxed) & bit != 0
    }

    fn insert(&self, ordinal: Ordinal) {
        let (word, bit) = self.bit(ordinal);
        word.fetch_or(bit, Relaxed);
    }
}

impl Screens {
    fn last(&self, wall: &Wall) -> Option<Arc<Screen>> {
        let kept = &mut *self.0.lock();
        let (screen, used) = kept.screens.get_mut(wall)?;
        kept.uses += 1;
        *used = kept.uses;
        Some(screen.clone())
    }

    fn keep(&self, wall: &Wall, screen: Arc<Screen>) {
        let kept = &mut *self.0.lock();
        kept.uses += 1;
        kept.bytes += screen.bytes;
        let mut gone = kept.screens.insert(wall.detached(), (screen, kept.uses));
        loop {
            kept.bytes -= gone.map_or(0, |(screen, _)| screen.bytes);
            if kept.bytes <= KEPT_BYTES {
                return;
            }
            let idlest = kept.screens.iter().min_by_key(|(_, (_, used))| used).map(|(wall, _)| wall.clone());
            gone = idlest.and_then(|wall| kept.screens.remove(&wall));
        }
    }
}

impl Scoped<'_> {
    /// Nothing, if the caller has no wall. The read must end with [`Screened::check_readable`].
    pub(crate) fn screened(
        &self,
        keyword: &Pinned<KeywordFormat>,
    ) -> Result<Option<Screened<'_>>, ReadError> {
        let at = keyword.stamp.commit;
        let (wall, now) = match self.scope {
            Scope::Whole => return Ok(None),
            Scope::Behind(wall) => (wall, at),
            Scope::BehindAlsoAt(wall, now) => (wall, at.max(*now)),
        };
        keyword.snapshot.check_readable(now)?;
        let segments = keyword.snapshot.segments.clone();
        Ok(Some(Screened { store: self, screen: self.screen(wall, &segments)?, segments, at, now }))
    }
}

impl Store {
    /// No lock is held while a screen is made, so reads that come together may each make it.
    fn screen(&self, wall: &Wall, segments: &Arc<Segments>) -> Result<Arc<Screen>, ReadError> {
        let last = self.screens.last(wall);
        let filter = match last {
            Some(last) if std::ptr::addr_eq(last.segments.as_ptr(), Arc::as_ptr(segments)) => {
                return Ok(last);
            }
            Some(ref last) => last.filter.clone(),
            None => {
                Arc::new(wall.filter().ok_or_else(|| ReadError::Invalid("the wall is malformed".into()))?)
            }
        };
        let known = last.as_ref().map_or(&[][..], |last| &last.hidden);
        let find = |segment| known.iter().find(|it| it.segment.as_ptr() == Arc::as_ptr(segment));
        let sought = Sought::new(&filter, &|| false).surely();
        let hidden = segments.iter().map(|segment| match find(segment) {
            Some(known) => Ok(known.clone()),
            None => Hidden::of(segment, &sought).map(Arc::new),
        });
        let hidden = hidden.collect::<Result<Vec<_>, Stopped>>().map_err(|_| ReadError::Stopped)?;
        verify_reads();

        let rows: usize = segments.iter().map(|it| it.rows() as usize).sum();
        let hides_little =
            hidden.iter().map(|it| it.count).sum::<usize>() * self.config.walled_one_in <= rows;
        let suspects = hides_little.then(|| {
            let ordinals = self.documents.table.length() as usize;
            let shared = last.as_ref().and_then(|last| last.suspects.clone());
            let shared = shared.filter(|it| 64 * it.0.len() >= ordinals);
            let new = segments.iter().zip(&hidden).filter(|it| shared.is_none() || find(it.0).is_none());
            let suspects = shared.clone().unwrap_or_else(|| Arc::new(Suspects::with_room(ordinals)));
            for (segment, hidden) in new {
                hidden.rows.ones().for_each(|row| suspects.insert(segment.ordinal(row as u32)));
            }
            suspects
        });
        let bytes = 8 * wall.as_bytes().len()
            + hidden.iter().map(|it| it.bytes()).sum::<usize>()
            + suspects.as_ref().map_or(0, |it| size_of_val(&*it.0))
            + size_of::<Screen>();
        let screen =
            Screen { filter: filter.clone(), segments: Arc::downgrade(segments), hidden, suspects, bytes };
        let screen = Arc::new(screen);
        self.screens.keep(wall, screen.clone());
        Ok(screen)
    }
}

impl Hidden {
    fn of(segment: &Arc<Segment<KeywordFormat>>, wall: &Sought<'_>) -> Result<Self, Stopped> {
        let mut rows = FixedBitSet::with_capacity(segment.rows() as usize);
        rows.insert_range(..);
        rows.difference_with(&segment.format.fields.matcher_of(wall)?.rows());
        let count = rows.count_ones(..);
        let rows = if count == 0 { FixedBitSet::new() } else { rows };
        let sample = rows.ones().step_by(count.div_ceil(SAMPLED_ROWS).max(1)).map(|row| row as u32).collect();
        Ok(Self { segment: Arc::downgrade(segment), rows, uncounted: Uncounted::default(), count, sample })
    }

    fn bytes(&self) -> usize {
        let of_rows = self.rows.len() / 8 + Uncounted::most_bytes(self.rows.len() as u32);
        size_of::<Self>() + size_of_val(&*self.sample) + of_rows
    }
}

impl Screened<'_> {
    /// The table may have forgotten where documents were, if a commit has expired during the read.
    pub fn check_readable(&self) -> Result<(), ReadError> {
        let snapshot = self.store.keyword.snapshot();
        snapshot.check_readable(self.at).and_then(|()| snapshot.check_readable(self.now))
    }

    /// Nothing, if all of a segment's rows pass.
    pub(super) fn of_segment(&self, segment: usize) -> Option<&Hidden> {
        Some(&*self.screen.hidden[segment]).filter(|it| it.count > 0)
    }

    fn fails(&self, Location { segment, row }: Location) -> bool {
        self.screen.hidden[segment].rows.contains(row as usize)
    }

    #[inline]
    fn is_suspect(&self, ordinal: Ordinal) -> bool {
        self.screen.suspects.as_ref().is_none_or(|suspects| suspects.contains(ordinal))
    }

    fn version_fails(&self, ordinal: Ordinal, born: Commit) -> bool {
        segment::locate(&self.segments, ordinal, born).is_none_or(|location| self.fails(location))
    }

    /// Whether the document has got a row that fails since the commit that is read, and still has it.
    fn has_moved(&self, ordinal: Ordinal) -> bool {
        let latest = || self.store.documents.table.born_at(ordinal, Index::Keyword, self.now);
        self.at < self.now
            && self.is_suspect(ordinal)
            && latest().is_some_and(|born| born > self.at && self.version_fails(ordinal, born))
    }

    #[inline]
    fn hides_row(&self, location @ Location { segment, row }: Location) -> bool {
        self.fails(location) || self.at < self.now && self.has_moved(self.segments[segment].ordinal(row))
    }

    /// `born` is the birth of the document's unsealed keyword row in the view, if it has one.
    #[inline]
    pub fn hides(&self, ordinal: Ordinal, born: Option<Commit>) -> bool {
        let Some(born) = born else { return true };
        self.is_suspect(ordinal) && (self.version_fails(ordinal, born) || self.has_moved(ordinal))
    }

    fn remove_hidden(&self, place: usize, rows: &mut FixedBitSet) {
        rows.difference_with(&self.screen.hidden[place].rows);
        if self.at < self.now {
            let segment = &self.segments[place];
            for row in segment.deaths_between(self.at, self.now) {
                if rows.contains(row as usize) && self.has_moved(segment.ordinal(row)) {
                    rows.remove(row as usize);
                }
            }
        }
    }
}

impl Reader<'_> {
    /// As [`Screened::hides`].
    #[inline]
    pub fn is_walled(&self, ordinal: Ordinal, born: Option<Commit>) -> bool {
        self.screen.as_ref().is_some_and(|screen| screen.hides(ordinal, born))
    }

    /// The same for a document that has yet to be looked up.
    pub fn is_document_walled(&self, ordinal: Ordinal) -> bool {
        self.screen.is_some()
            && self.is_walled(ordinal, self.documents.table.sight(ordinal, &self.view).born.keyword)
    }

    #[inline]
    pub fn is_row_walled(&self, location: Location) -> bool {
        self.screen.as_ref().is_some_and(|screen| screen.hides_row(location))
    }

    /// Takes the hidden ones out of some rows of a keyword segment.
    pub fn remove_walled(&self, segment: usize, rows: &mut FixedBitSet) {
        if let Some(screen) = &self.screen {
            screen.remove_hidden(segment, rows);
        }
    }

    /// Adds a wall that hides much to the search's filter, so that the stages pass over its rows in bulk. That changes no answer.
    pub fn narrowed<'r>(
        &self,
        request: &'r Gather,
        stop: &dyn Fn() -> bool,
    ) -> Result<Cow<'r, Gather>, Stopped> {
        let Some(Screened { screen, .. }) = &self.screen else { return Ok(Cow::Borrowed(request)) };
        let both = || Filter(request.filter.0.iter().chain(&screen.filter.0).cloned().collect());
        let filter = if self.is_mostly_walled(screen, &request.filter, stop)? {
            // The stages take a filter's conditions to be independent, and would seek far more rows than there are. This is counted.
            Filter(vec![(Filter::ANY.into(), Condition::Any(vec![both()]))])
        } else if screen.suspects.is_none() {
            both()
        } else {
            return Ok(Cow::Borrowed(request));
        };
        Ok(Cow::Owned(Gather { filter: Arc::new(filter), ..request.clone() }))
    }

    /// Whether a filter seems to pass few rows but hidden ones, as it does if it names a walled matter. It goes by one segment.
    fn is_mostly_walled(
        &self,
        screen: &Screen,
        filter: &Filter,
        stop: &dyn Fn() -> bool,
    ) -> Result<bool, Stopped> {
        let fullest = self.keyword.snapshot.segments.iter().zip(&screen.hidden).max_by_key(|it| it.1.count);
        let Some((segment, hidden)) = fullest.filter(|it| it.1.count > 0 && !filter.0.is_empty()) else {
            return Ok(false);
        };
        let matcher = segment.format.fields.matcher(filter, stop)?;
        let passing = hidden.sample.iter().filter(|&&row| matcher.matches(row)).count();
        let walled = (hidden.count * passing) as f32 / hidden.sample.len() as f32;
        Ok(walled > MOSTLY * matcher.share() * segment.rows() as f32)
    }
}
