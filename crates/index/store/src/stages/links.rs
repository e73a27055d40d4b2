//! Goes from many keyword rows to the dense rows of their documents.
//!
//! Through the document table that takes seven cache misses a row, so each keyword row remembers the dense row that
//! was last found for it, with its cells. Rows never change their documents, and a document has at most one dense row at a commit.
//! So a link is right whenever its dense row is visible, and any other is found afresh. Nothing has to keep links
//! up to date, and they cannot change an answer.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use parking_lot::Mutex;
use tidemark_core::{Commit, Index};
use tidemark_segment::{Stopped, prefetch, verify_reads};
use tidemark_vector::{DenseSegment, LooseRow};
use zerocopy::transmute;

use crate::{
    formats::KeywordFormat,
    segment::{self, Location, Segment},
    view::{Reader, check},
};

/// A link has a dense row's number in a space where each segment starts a new page. The first page means "none".
const PAGE_ROWS: u32 = 1 << 20;
const PAGES: usize = (u32::MAX / PAGE_ROWS) as usize + 1;
/// Rows are looked up this many at a time, with their cache misses overlapped.
const BATCH: usize = 256;
const AHEAD: usize = 64;
const ROWS_BETWEEN_CHECKS: usize = 4096;

type Table = Arc<[AtomicU64]>;

#[derive(Default)]
pub struct Links(Mutex<Numbering>);

/// A page is never given out twice. When they run out, all links are forgotten.
#[derive(Default)]
struct Numbering {
    used_pages: usize,
    first_pages: Vec<(Weak<Segment<DenseSegment>>, usize)>,
    tables: Vec<(Weak<Segment<KeywordFormat>>, Table)>,
}

fn find<'a, S, T>(known: &'a [(Weak<S>, T)], segment: &Arc<S>) -> Option<&'a T> {
    known.iter().find(|(own, _)| own.as_ptr() == Arc::as_ptr(segment)).map(|(_, value)| value)
}

fn pages(segment: &Segment<DenseSegment>) -> usize {
    segment.rows().div_ceil(PAGE_ROWS) as usize
}

impl Numbering {
    fn first_page(&mut self, segment: &Arc<Segment<DenseSegment>>) -> usize {
        find(&self.first_pages, segment).copied().unwrap_or_else(|| {
            let first = self.used_pages + 1;
            self.used_pages += pages(segment);
            self.first_pages.push((Arc::downgrade(segment), first));
            first
        })
    }

    fn table(&mut self, segment: &Arc<Segment<KeywordFormat>>) -> Table {
        find(&self.tables, segment).cloned().unwrap_or_else(|| {
            let table: Table = (0..segment.rows()).map(|_| AtomicU64::new(0)).collect();
            self.tables.push((Arc::downgrade(segment), table.clone()));
            table
        })
    }
}

impl Links {
    /// Segments of under `least_rows` are soon merged away, and have no links from them or to them.
    pub(super) fn follower<'a>(&self, reader: &'a Reader<'a>, least_rows: u32) -> Follower<'a> {
        let (keyword, dense) = (&reader.keyword.snapshot.segments, &reader.dense.snapshot.segments);
        let mut numbering = self.0.lock();
        numbering.first_pages.retain(|(segment, _)| segment.strong_count() > 0);
        numbering.tables.retain(|(segment, _)| segment.strong_count() > 0);
        if numbering.used_pages + dense.iter().map(|segment| pages(segment)).sum::<usize>() >= PAGES {
            *numbering = Numbering::default();
        }
        let tables =
            keyword.iter().map(|own| (own.rows() >= least_rows).then(|| numbering.table(own))).collect();
        let first_pages =
            dense.iter().map(|own| (own.rows() >= least_rows).then(|| numbering.first_page(own)));
        let first_pages = Vec::from_iter(first_pages);
        let mut owners = vec![u16::MAX; numbering.used_pages + 1];
        drop(numbering);

        let mut first_links = Vec::with_capacity(dense.len());
        for (place, (segment, first_page)) in dense.iter().zip(first_pages).enumerate() {
            let first_page = first_page.filter(|_| place < u16::MAX.into());
            first_page.inspect(|&first| owners[first..first + pages(segment)].fill(place as u16));
            first_links.push(first_page.map(|first| first as u32 * PAGE_ROWS));
        }
        let found = vec![Vec::new(); dense.len()];
        Follower { reader, tables, owners, first_links, unlinked: Vec::new(), pending: Vec::new(), found }
    }
}

/// Gathers the dense rows of one search.
pub(super) struct Follower<'a> {
    reader: &'a Reader<'a>,
    /// By keyword segment.
    tables: Vec<Option<Table>>,
    /// For each page, the place of its dense segment.
    owners: Vec<u16>,
    /// By dense segment.
    first_links: Vec<Option<u32>>,
    /// Keyword rows that wait to be looked up.
    unlinked: Vec<Location>,
    /// New links. A second cell comes from a file, so they are shared only once that has been verified.
    pending: Vec<(Location, u64)>,
    found: Vec<Vec<LooseRow>>,
}

impl Follower<'_> {
    /// Adds the visible dense row of each of these rows of a keyword segment that is visible.
    pub fn follow(&mut self, place: usize, rows: &[u32], stop: &dyn Fn() -> bool) -> Result<(), Stopped> {
        for some in rows.chunks(ROWS_BETWEEN_CHECKS) {
            check(stop)?;
            self.follow_links(place, some);
            if self.unlinked.len() >= BATCH {
                self.look_up_unlinked();
            }
        }
        Ok(())
    }

    /// By dense segment.
    pub fn finish(mut self) -> Vec<Vec<LooseRow>> {
        self.look_up_unlinked();
        if !self.pending.is_empty() {
            verify_reads();
        }
        for (Location { segment, row }, link) in self.pending {
            self.tables[segment].as_ref().inspect(|table| table[row as usize].store(link, Relaxed));
        }
        self.found
    }

    /// A row's link is asked for, read, and tested for visibility in three steps, each [`AHEAD`] rows after the last.
    fn follow_links(&mut self, place: usize, rows: &[u32]) {
        let location = |row| Location { segment: place, row };
        let Some(table) = &self.tables[place] else {
            return self.unlinked.extend(rows.iter().copied().map(location));
        };
        let (keyword, dense) =
            (&*self.reader.keyword.snapshot.segments[place], &self.reader.dense.snapshot.segments[..]);
        let (at, mut read) = (self.reader.view.at, [None::<(u16, LooseRow)>; AHEAD]);
        for &row in rows.iter().take(AHEAD) {
            prefetch(table.as_ptr().wrapping_add(row as usize));
        }
        for step in 0..rows.len() + AHEAD {
            if let Some(&row) = rows.get(step + AHEAD) {
                prefetch(table.as_ptr().wrapping_add(row as usize));
            }
            if let Some(&row) = rows.get(step.wrapping_sub(AHEAD)) {
                match read[step % AHEAD].map(|(owner, loose)| (usize::from(owner), loose)) {
                    Some((owner, loose))
                        if dense[owner].is_surely_visible(loose.row, at.dense)
                            && keyword.is_surely_visible(row, at.keyword) =>
                    {
                        self.found[owner].push(loose)
                    }
                    _ => self.unlinked.push(location(row)),
                }
            }
            if let Some(&row) = rows.get(step) {
                keyword.prefetch_visibility(row, at.keyword);
                let [link, cells]: [u32; 2] = transmute!(table[row as usize].load(Relaxed));
                read[step % AHEAD] = self.owners.get((link / PAGE_ROWS) as usize).and_then(|&owner| {
                    let row = link - (*self.first_links.get(usize::from(owner))?)?;
                    dense[usize::from(owner)].prefetch_visibility(row, at.dense);
                    Some((owner, LooseRow { row, cells: transmute!(cells) }))
                });
            }
        }
    }

    fn look_up_unlinked(&mut self) {
        let mut unlinked = std::mem::take(&mut self.unlinked);
        unlinked.chunks(BATCH).for_each(|batch| self.look_up(batch));
        unlinked.clear();
        self.unlinked = unlinked;
    }

    /// Goes through the document table, and notes links to the rows that are still alive.
    fn look_up(&mut self, rows: &[Location]) {
        let (keyword, dense) = (&self.reader.keyword.snapshot.segments, &self.reader.dense.snapshot.segments);
        let (documents, at) = (&self.reader.documents.table, self.reader.view.at);
        let ordinal = |own: Location| keyword[own.segment].ordinal(own.row);
        rows.iter().for_each(|own| keyword[own.segment].prefetch_row(own.row));
        let mut rows = rows.to_vec();
        rows.retain(|own| keyword[own.segment].is_visible(own.row, at.keyword));
        rows.iter().for_each(|&own| documents.prefetch(ordinal(own)));
        let mut versions = Vec::with_capacity(rows.len());
        rows.retain(|&own| {
            let born = documents.born_at(ordinal(own), Index::Dense, at.dense);
            born.inspect(|&born| versions.push((ordinal(own), born))).is_some()
        });
        let mut pairs = Vec::with_capacity(rows.len());
        pairs.extend(
            segment::locate_all(dense, &versions)
                .into_iter()
                .zip(rows)
                .filter_map(|(to, from)| Some((to?, from))),
        );
        pairs.iter().for_each(|(to, _)| dense[to.segment].format.prefetch_loose(to.row));
        pairs.sort_unstable_by_key(|(to, _)| to.segment);
        for pairs in pairs.chunk_by(|(a, _), (b, _)| a.segment == b.segment) {
            let place = pairs[0].0.segment;
            let found = dense[place].format.loose_rows(&Vec::from_iter(pairs.iter().map(|(to, _)| to.row)));
            self.pending.extend(pairs.iter().zip(&found).filter_map(|(&(_, from), loose)| {
                self.tables[from.segment]
                    .as_ref()
                    .filter(|_| dense[place].died(loose.row) == Commit::NEVER)?;
                Some((from, transmute!([self.first_links[place]? + loose.row, transmute!(loose.cells)])))
            }));
            self.found[place].extend(found);
        }
    }
}
