//! Filling the document table from the rows and tombstones of all of a store's files, one part of it at a time.
//!
//! A key that has no row gets no entry. Its [tombstones](crate::tombstones) stay in their files.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use smallvec::SmallVec;
use tidemark_core::{Commit, DocKey, Index, PerIndex};
use tidemark_requests::Removal;
use tidemark_segment::{Damaged, Sections, prefetch};

use super::removals::SavedRemovals;
use crate::{
    documents::Documents,
    retention::Retention,
    segment::Catalog,
    table::{Document, Ordinal, PARTS, Tombstone, Version, part_of, tag},
    tombstones::{Carried, Cold, StoredTombstone, TombstoneSection},
};

/// How many rows ahead a join prefetches.
const AHEAD: usize = 24;

#[derive(Clone, Default)]
struct Row {
    key: DocKey,
    version: Version,
    /// Its place in the file.
    number: u32,
    /// The join finds these two.
    ordinal: Ordinal,
    died: Commit,
}

/// One file's rows and tombstones, by the part of the table that they belong to.
pub struct SortedFile {
    pub index: Index,
    rows: Vec<Row>,
    row_counts: [usize; PARTS],
    /// Nothing, if it has no tombstones after `cooled`.
    section: Option<TombstoneSection>,
    /// The cold store has those up to this commit.
    cooled: Commit,
    carried: Vec<(Commit, Carried)>,
    /// The later ones of the section that may belong to a row.
    tombstones: Vec<Vec<StoredTombstone>>,
    pub removals: Vec<(Commit, Removal)>,
}

/// A bit for the key of each row of any file. About one other key in 25 finds its bit set too.
struct RowKeys(Box<[AtomicU64]>);

impl RowKeys {
    fn bit(&self, key: DocKey) -> (&AtomicU64, u64) {
        (&self.0[((u64::from(tag(key)) * self.0.len() as u64) >> 32) as usize], 1 << (key.0[12] % 64))
    }
}

/// Sorts those of the files' tombstones that may belong to a row. `each` must call its function on every file.
pub fn sort_tombstones(
    files: &mut [&mut SortedFile],
    each: impl Fn(&mut [&mut SortedFile], &(dyn Fn(&mut SortedFile) + Sync)),
) {
    if files.iter().all(|file| file.section.is_none()) {
        return;
    }
    let rows: usize = files.iter().map(|file| file.rows()).sum();
    let keys = RowKeys((0..=rows / 8).map(|_| AtomicU64::new(0)).collect());
    each(files, &|file| {
        for (word, bit) in file.rows.iter().map(|row| keys.bit(row.key)) {
            if word.load(Relaxed) & bit == 0 {
                word.fetch_or(bit, Relaxed);
            }
        }
    });
    each(files, &|SortedFile { section, cooled, tombstones, .. }| {
        for &stored in section.iter().flat_map(TombstoneSection::all).filter(|it| it.commit.get() > *cooled) {
            let (word, bit) = keys.bit(DocKey(stored.key));
            if word.load(Relaxed) & bit != 0 {
                tombstones[part_of(DocKey(stored.key))].push(stored);
            }
        }
    });
}

/// The tombstones that rows need and that have left their own segments, by index and by part of the table.
pub struct WarmTombstones(PerIndex<Vec<Vec<StoredTombstone>>>);

impl WarmTombstones {
    pub fn read<'a>(cold: &Cold, files: impl Iterator<Item = &'a SortedFile>) -> Self {
        let mut sorted = PerIndex::from_fn(|_| vec![Vec::new(); PARTS]);
        let mut add = |key, tombstone: Tombstone| {
            sorted[tombstone.index][part_of(key)].push(StoredTombstone::new(key, tombstone));
        };
        for deleted in cold.warm.iter().flat_map(|file| file.all()) {
            deleted.tombstones.iter().for_each(|&tombstone| add(deleted.key, tombstone));
        }
        for file in files {
            let needed =
                file.carried.iter().filter(|(put, it)| *put > file.cooled && it.is_by(&cold.through));
            needed.for_each(|(_, it)| add(it.key, it.tombstone));
        }
        Self(sorted)
    }
}

impl SortedFile {
    pub fn new(index: Index, sections: &Sections, cooled: Commit) -> Result<Self, Damaged> {
        let catalog = Catalog::open(sections)?;
        let (keys, mut row_counts) =
            (Vec::from_iter((0..catalog.rows()).map(|row| catalog.key(row))), [0; PARTS]);
        keys.iter().for_each(|&key| row_counts[part_of(key)] += 1);
        let mut total = 0;
        let mut places = row_counts.map(|count| {
            total += count;
            total - count
        });
        let mut rows = vec![Row::default(); total];
        for ((number, key), version) in (0..).zip(keys).zip(catalog.versions()?) {
            let place = &mut places[part_of(key)];
            rows[*place] = Row { key, version, number, ordinal: Ordinal::default(), died: Commit::NEVER };
            *place += 1;
        }
        let removals = catalog.removals.read()?;
        Ok(Self {
            index,
            rows,
            row_counts,
            section: Some(catalog.tombstones).filter(|it| it.count() > 0 && catalog.span.last > cooled),
            cooled,
            carried: catalog.carried.read()?,
            tombstones: vec![Vec::new(); PARTS],
            removals,
        })
    }

    pub fn rows(&self) -> usize {
        self.rows.len()
    }

    /// Each row's ordinal, birth and death, in the file's order. Every part must have been entered.
    pub fn into_lives(self) -> Vec<(Ordinal, Commit, Commit)> {
        let mut lives = vec![Default::default(); self.rows.len()];
        for row in self.rows {
            lives[row.number as usize] = (row.ordinal, row.version.born(), row.died);
        }
        lives
    }
}

/// What one file has for one part.
struct Share<'a> {
    index: Index,
    rows: &'a mut [Row],
    tombstones: &'a [StoredTombstone],
}

/// A row or tombstone. A share's tombstones are counted after its rows.
#[derive(Clone, Copy)]
struct Mention {
    key: DocKey,
    share: u32,
    place: u32,
}

/// What all the files have for one part of the table.
pub struct Part<'a> {
    number: usize,
    shares: Vec<Share<'a>>,
}

pub fn parts<'a>(files: impl Iterator<Item = &'a mut SortedFile>, warm: &'a WarmTombstones) -> Vec<Part<'a>> {
    let mut parts = Vec::from_iter((0..PARTS).map(|number| Part { number, shares: Vec::new() }));
    for SortedFile { index, rows, row_counts, tombstones, .. } in files {
        let mut rest = &mut rows[..];
        for ((part, &count), tombstones) in parts.iter_mut().zip(&*row_counts).zip(&*tombstones) {
            let rows = rest.split_off_mut(..count).expect("the rows were counted");
            part.shares.push(Share { index: *index, rows, tombstones });
        }
    }
    for (index, tombstones) in warm.0.iter() {
        for (part, tombstones) in parts.iter_mut().zip(tombstones) {
            part.shares.push(Share { index, rows: &mut [], tombstones });
        }
    }
    parts
}

impl Part<'_> {
    /// Enters the part's documents and their gaps, and gives each row its ordinal and death. Returns the documents
    /// in which each index will have something to forget, with the commit that the floor must reach first.
    pub fn enter(
        mut self,
        Documents { table, gaps, .. }: &Documents,
        retentions: &PerIndex<Retention>,
        removals: &SavedRemovals,
    ) -> PerIndex<Vec<(Commit, Ordinal)>> {
        let mentions = self.mentions();
        let is_row =
            |mention: &Mention| (mention.place as usize) < self.shares[mention.share as usize].rows.len();
        let by_key = mentions.chunk_by(|one, next| one.key == next.key);
        let documents = Vec::from_iter(by_key.filter(|own| own.iter().any(is_row)));
        let first = table.add_part(self.number, &Vec::from_iter(documents.iter().map(|own| own[0].key)));

        let oldest = retentions.map(Retention::oldest);
        let mut ahead = documents.iter().copied().flatten().skip(AHEAD);
        let mut successions = PerIndex::<Vec<_>>::default();
        for (ordinal, &own) in (first.0..).map(Ordinal).zip(&documents) {
            for mention in ahead.by_ref().take(own.len()) {
                self.shares[mention.share as usize]
                    .rows
                    .get(mention.place as usize)
                    .inspect(|&row| prefetch(row));
            }
            let mut document = table.lock(ordinal);
            let mut has_past = self.fill(&mut document, ordinal, own);
            for &removal in removals.of(document.key) {
                has_past[removal.index] = true;
                document.add_removal(removal);
            }
            for index in Index::ALL.into_iter().filter(|&index| has_past[index]) {
                self.end_rows(&document, index, own);
                let retention = &retentions[index];
                let commits: SmallVec<[Commit; 4]> = document.successions(index).collect();
                let is_due = |commit: &Commit| *commit <= retention.floor;
                // The pruner has to know of what only a hold keeps.
                let is_held_back = commits.iter().any(is_due) && document.prune(index, retention);
                let pending = commits.into_iter().filter(|commit| is_held_back || !is_due(commit));
                successions[index].extend(pending.map(|commit| (commit, ordinal)));
            }
            gaps.restore(ordinal, &document, &oldest);
        }
        successions
    }

    /// Those of one key lie together, in the order of the files.
    fn mentions(&self) -> Vec<Mention> {
        let mut unsorted = Vec::new();
        for (share, Share { rows, tombstones, .. }) in (0..).zip(&self.shares) {
            let keys = rows.iter().map(|row| row.key).chain(tombstones.iter().map(|it| DocKey(it.key)));
            unsorted.extend((0..).zip(keys).map(|(place, key)| Mention { key, share, place }));
        }
        // Sorting plain numbers is several times quicker, and few keys share a tag.
        let tagged = (0..).zip(&unsorted).map(|(place, mention)| u64::from(tag(mention.key)) << 32 | place);
        let mut order = Vec::from_iter(tagged);
        order.sort_unstable();
        let mut mentions = Vec::from_iter(order.into_iter().map(|tagged| unsorted[tagged as u32 as usize]));
        for alike in mentions.chunk_by_mut(|one, next| tag(one.key) == tag(next.key)) {
            if alike.iter().any(|mention| mention.key != alike[0].key) {
                alike.sort_by_key(|mention| mention.key);
            }
        }
        mentions
    }

    /// Returns which indexes have a tombstone or more than one version.
    fn fill(&mut self, document: &mut Document, ordinal: Ordinal, own: &[Mention]) -> PerIndex<bool> {
        let mut has_past = PerIndex::<bool>::default();
        for mention in own {
            let Share { index, rows, tombstones } = &mut self.shares[mention.share as usize];
            if let Some(row) = rows.get_mut(mention.place as usize) {
                row.ordinal = ordinal;
                has_past[*index] |= document.latest(*index).is_some();
                document.insert_version(*index, row.version.clone());
            } else {
                let stored = tombstones[mention.place as usize - rows.len()];
                has_past[*index] = true;
                document.add_tombstone(stored.of_index(*index));
            }
        }
        has_past
    }

    fn end_rows(&mut self, document: &Document, index: Index, own: &[Mention]) {
        // They ascend by birth.
        let deaths: SmallVec<[(Commit, Commit); 4]> = document.deaths(index).collect();
        for mention in own {
            let share = &mut self.shares[mention.share as usize];
            if share.index == index
                && let Some(row) = share.rows.get_mut(mention.place as usize)
                && let Ok(found) = deaths.binary_search_by_key(&row.version.born(), |&(born, _)| born)
            {
                // A tombstone from another replica's stack has forgotten its commit.
                row.died = deaths[found].1.max(row.version.born());
            }
        }
    }
}
