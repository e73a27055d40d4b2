//! Goes from many keyword rows to the dense rows of their documents.
//!
//! Through the document table that takes four cache misses a row, so each keyword row remembers the dense row that
//! was last found for it. Rows never change their documents, and a document has at most one dense row at a commit.
//! So a link is right whenever its dense row is visible, and any other is found afresh. Nothing has to keep links
//! up to date, and they cannot change an answer.

use std::sync::{
    Arc, Weak,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use fixedbitset::FixedBitSet;
use parking_lot::Mutex;
use tidemark_core::{Commit, Index};
use tidemark_segment::{Stopped, prefetch_far};
use tidemark_vector::DenseSegment;

use super::{Reader, check};
use crate::{
    formats::KeywordFormat,
    segment::{self, Location, Segment},
};

/// A link is a dense row's number in a space where each segment starts a new page. The first page means "none".
const PAGE_ROWS: u32 = 1 << 20;
const PAGES: usize = (u32::MAX / PAGE_ROWS) as usize + 1;
/// Rows are looked up this many at a time, with their cache misses overlapped.
const BATCH: usize = 64;
const AHEAD: usize = 32;
const ROWS_BETWEEN_CHECKS: usize = 4096;
/// Copying this many bits of a segment's visible rows takes as long as asking about one row.
const BITS_A_ROW: usize = 2048;

type Table = Arc<[AtomicU32]>;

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
            let table: Table = (0..segment.rows()).map(|_| AtomicU32::new(0)).collect();
            self.tables.push((Arc::downgrade(segment), table.clone()));
            table
        })
    }
}

impl Links {
    /// For a search that will follow about `count` rows. Segments of under `least_rows` are soon merged away, and
    /// have no links from them or to them.
    pub(super) fn follower<'a>(&self, reader: &'a Reader<'a>, least_rows: u32, count: usize) -> Follower<'a> {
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
        drop(numbering);

        let (mut owners, mut targets) = (vec![u16::MAX; PAGES], Vec::new());
        for (place, (segment, first_page)) in dense.iter().zip(first_pages).enumerate() {
            let first_page = first_page.filter(|_| place < u16::MAX.into());
            first_page.inspect(|&first| owners[first..first + pages(segment)].fill(place as u16));
            let at = reader.view.at.dense;
            let is_worth_bits =
                first_page.is_some() && segment.span().last <= at && count * BITS_A_ROW > total(dense);
            targets.push(Target {
                first_link: first_page.map(|first| first as u32 * PAGE_ROWS),
                visible: is_worth_bits.then(|| segment.visible_set(at)),
            });
        }
        Follower { reader, tables, owners, targets, found: vec![Vec::new(); dense.len()] }
    }
}

fn total(segments: &[Arc<Segment<DenseSegment>>]) -> usize {
    segments.iter().map(|segment| segment.rows() as usize).sum()
}

struct Target {
    first_link: Option<u32>,
    visible: Option<FixedBitSet>,
}

/// Gathers the dense rows of one search.
pub(super) struct Follower<'a> {
    reader: &'a Reader<'a>,
    /// By keyword segment.
    tables: Vec<Option<Table>>,
    /// For each page, the place of its dense segment.
    owners: Vec<u16>,
    /// By dense segment.
    targets: Vec<Target>,
    pub found: Vec<Vec<u32>>,
}

impl Follower<'_> {
    /// Adds the visible dense row of each visible row of a keyword segment, and perhaps of the others.
    pub fn follow(&mut self, place: usize, rows: &[u32], stop: &dyn Fn() -> bool) -> Result<(), Stopped> {
        let table = self.tables[place].clone();
        let mut unlinked = Vec::new();
        for some in rows.chunks(ROWS_BETWEEN_CHECKS) {
            check(stop)?;
            match &table {
                Some(table) => self.follow_links(table, some, &mut unlinked),
                None => unlinked.extend(some),
            }
            unlinked.chunks(BATCH).for_each(|batch| self.look_up(place, batch));
            unlinked.clear();
        }
        Ok(())
    }

    /// A row's link is asked for, read, and tested for visibility in three steps, each [`AHEAD`] rows after the last.
    fn follow_links(&mut self, table: &[AtomicU32], rows: &[u32], unlinked: &mut Vec<u32>) {
        let (dense, at) = (&self.reader.dense.snapshot.segments, self.reader.view.at.dense);
        let mut read = [(usize::MAX, 0); AHEAD];
        for step in 0..rows.len() + 2 * AHEAD {
            rows.get(step).inspect(|&&row| prefetch_far(table.as_ptr().wrapping_add(row as usize)));
            if let Some(&row) = rows.get(step.wrapping_sub(2 * AHEAD)) {
                let (owner, dense_row) = read[step % AHEAD];
                let is_visible = self.targets.get(owner).is_some_and(|target| match &target.visible {
                    Some(bits) => bits.contains(dense_row as usize),
                    None => dense[owner].is_visible(dense_row, at),
                });
                if is_visible { self.found[owner].push(dense_row) } else { unlinked.push(row) }
            }
            if let Some(&row) = rows.get(step.wrapping_sub(AHEAD)) {
                let link = table[row as usize].load(Relaxed);
                let owner = usize::from(self.owners[(link / PAGE_ROWS) as usize]);
                let Some(Target { first_link: Some(first), visible }) = self.targets.get(owner) else {
                    read[step % AHEAD] = (usize::MAX, 0);
                    continue;
                };
                read[step % AHEAD] = (owner, link - first);
                match visible {
                    Some(bits) => prefetch_far(&bits.as_slice()[(link - first) as usize / 64]),
                    None => dense[owner].prefetch_row(link - first),
                }
            }
        }
    }

    /// Goes through the document table, and leaves links to the rows that are still alive.
    fn look_up(&mut self, place: usize, rows: &[u32]) {
        let (keyword, dense) =
            (&self.reader.keyword.snapshot.segments[place], &self.reader.dense.snapshot.segments);
        let (documents, at) = (&self.reader.documents.table, self.reader.view.at);
        rows.iter().for_each(|&row| keyword.prefetch_row(row));
        let visible = rows.iter().filter(|&&row| keyword.is_visible(row, at.keyword));
        visible.clone().for_each(|&row| documents.prefetch(keyword.ordinal(row)));
        let held = |ordinal| Some((ordinal, documents.born_at(ordinal, Index::Dense, at.dense)?));
        let (rows, versions): (Vec<u32>, Vec<_>) =
            visible.filter_map(|&row| Some((row, held(keyword.ordinal(row))?))).unzip();
        for (row, location) in rows.into_iter().zip(segment::locate_all(dense, &versions)) {
            let Some(Location { segment, row: dense_row }) = location else { continue };
            self.found[segment].push(dense_row);
            if let (Some(table), Some(first)) = (&self.tables[place], self.targets[segment].first_link)
                && dense[segment].died(dense_row) == Commit::NEVER
            {
                table[row as usize].store(first + dense_row, Relaxed);
            }
        }
    }
}
