//! Trimmed commits that one log node keeps on its disk, for replicas that are away or far behind.
//!
//! Raft's state has every untrimmed record, in memory and in each snapshot, so it can't wait hours for a replica.
//! The archive can: it takes no part in Raft, a start does not read it, and its memory is a few numbers a file.
//! Two replicas of every partition have all that is in it. So nothing repairs it, it may have holes, and it gives
//! up its oldest commits whenever anything else needs the space.
//!
//! A *page* is a run of records, with the places of those of their batches that this node has. A file of batches
//! that a page names is moved here when the batch store has done with it, and removed with the last such page.

pub(crate) mod page;
mod tending;

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    ops::RangeInclusive,
    sync::Arc,
};

use parking_lot::Mutex;
use tidemark_core::{Commit, Commits, Index, PerIndex, SlotRange, Timestamp, record::Record};
use tidemark_env::{Disk, state_file};
use tidemark_wire::batch::{Layout, Slice};

use self::page::Label;
pub use self::{
    page::{Page, Place},
    tending::tend,
};
use crate::store::{batch_file_name, batch_file_number, batch_folder};

/// The pages of each index that stay decoded: a few megabytes, and enough for several replicas that catch up.
const CACHED_PAGES: usize = 16;

/// All three indexes' archives, which give way together so that they reach back equally far.
/// Calls that take no path or disk return at once. The others block.
pub struct Archive {
    disk: Arc<dyn Disk>,
    /// Never held across a call of the disk.
    shelves: Mutex<PerIndex<Shelf>>,
}

#[derive(Default)]
struct Shelf {
    /// Ascending, each with its size.
    pages: VecDeque<(Label, u64)>,
    files: BTreeMap<u64, KeptFile>,
    /// Of the pages, and of the files that have been moved here.
    bytes: u64,
    cached: VecDeque<Arc<Page>>,
}

#[derive(Default)]
struct KeptFile {
    /// How many pages name it.
    pages: usize,
    /// Known once it has been moved here.
    bytes: Option<u64>,
}

/// How far back one index's archive reaches.
pub struct Extent {
    /// The commit before its first, and the time of that first one.
    pub start: Option<(Commit, Timestamp)>,
    pub bytes: u64,
}

/// What the archive had at one moment.
pub struct Contents {
    /// Its last commits. No later one has a batch in its files.
    pub through: Commits,
    files: PerIndex<Vec<u64>>,
}

fn folder(index: Index) -> String {
    format!("archive/{index}")
}

fn file_path(index: Index, file: u64) -> String {
    format!("{}/{}", folder(index), batch_file_name(file))
}

fn page_path(index: Index, label: &Label) -> String {
    format!("{}/{label}", folder(index))
}

impl Shelf {
    fn add(&mut self, label: Label, bytes: u64) {
        label.files.clone().for_each(|file| self.files.entry(file).or_default().pages += 1);
        self.bytes += bytes;
        self.pages.push_back((label, bytes));
    }

    /// Returns false if no page names the file.
    fn adopt(&mut self, file: u64, bytes: u64) -> bool {
        let Some(kept) = self.files.get_mut(&file) else { return false };
        self.bytes = self.bytes + bytes - kept.bytes.replace(bytes).unwrap_or(0);
        true
    }

    /// Forgets the first page. Returns the paths to remove, and their size.
    fn pop(&mut self, index: Index) -> (Vec<String>, u64) {
        let Some((label, mut bytes)) = self.pages.pop_front() else { return Default::default() };
        let mut paths = vec![page_path(index, &label)];
        let is_unnamed = |_: &u64, kept: &mut KeptFile| {
            kept.pages -= 1;
            kept.pages == 0
        };
        for (file, kept) in self.files.extract_if(label.files.clone(), is_unnamed) {
            paths.extend(kept.bytes.map(|_| file_path(index, file)));
            bytes += kept.bytes.unwrap_or(0);
        }
        self.cached.retain(|page| page.first() != label.first);
        self.bytes -= bytes;
        (paths, bytes)
    }

    fn labels(&self, commits: &RangeInclusive<Commit>) -> impl Iterator<Item = &Label> {
        let start = self.pages.partition_point(|(label, _)| label.last < *commits.start());
        self.pages.range(start..).map(|(label, _)| label).take_while(|label| label.first <= *commits.end())
    }
}

impl Archive {
    /// Reads only names and sizes.
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let shelves = PerIndex::try_from_fn(|index| {
            let (mut shelf, names) = (Shelf::default(), disk.list(&folder(index))?);
            let path = |name: &str| format!("{}/{name}", folder(index));
            let (pages, others): (Vec<_>, Vec<_>) =
                names.iter().partition(|name| Label::parse(name).is_some());
            for name in pages {
                shelf.add(Label::parse(name).expect("it was parsed above"), disk.open(&path(name))?.size()?);
            }
            for name in others {
                let bytes = disk.open(&path(name))?.size()?;
                if !batch_file_number(name).is_some_and(|file| shelf.adopt(file, bytes)) {
                    disk.remove(&path(name))?;
                }
            }
            Ok::<_, io::Error>(shelf)
        })?;
        Ok(Self { disk, shelves: Mutex::new(shelves) })
    }

    /// No page names a file of this number or above.
    pub fn next_file(&self, index: Index) -> u64 {
        self.shelves.lock()[index].files.last_key_value().map_or(0, |(file, _)| file + 1)
    }

    /// The last commit that it has.
    pub fn newest(&self, index: Index) -> Commit {
        self.shelves.lock()[index].pages.back().map_or(Commit::ZERO, |(label, _)| label.last)
    }

    pub fn extent(&self, index: Index) -> Extent {
        let shelf = &self.shelves.lock()[index];
        let start = shelf.pages.front().map(|(label, _)| (Commit(label.first.0 - 1), label.time));
        Extent { start, bytes: shelf.bytes }
    }

    /// Of all three indexes.
    pub fn bytes(&self) -> u64 {
        self.shelves.lock().values().map(|shelf| shelf.bytes).sum()
    }

    pub fn has_any_of(&self, index: Index, commits: &RangeInclusive<Commit>) -> bool {
        self.shelves.lock()[index].labels(commits).next().is_some()
    }

    /// Adds a page that comes after [`Self::newest`]. The batch store must still have its batches.
    pub fn add(&self, index: Index, page: &Page) -> io::Result<()> {
        let (label, bytes) = (page.label(), state_file::encode(page::VERSION, page));
        self.disk.replace(&page_path(index, &label), &bytes)?;
        self.shelves.lock()[index].add(label, bytes.len() as u64);
        Ok(())
    }

    /// Takes a file that the batch store has done with. Unless a page names it, it is removed.
    /// Not synced: a file that a power loss brings back to the store is released again.
    pub fn retire(&self, index: Index, file: u64) -> io::Result<()> {
        let (from, to) = (live_path(index, file), file_path(index, file));
        if !self.shelves.lock()[index].files.contains_key(&file) {
            return self.disk.remove(&from);
        }
        let bytes = self.disk.open(&from)?.size()?;
        self.disk.rename(&from, &to)?;
        let is_still_named = self.shelves.lock()[index].adopt(file, bytes);
        if is_still_named { Ok(()) } else { self.disk.remove(&to) }
    }

    /// The sound pages that have any of the commits.
    pub fn pages(&self, index: Index, commits: &RangeInclusive<Commit>) -> Vec<Arc<Page>> {
        let labels = Vec::from_iter(self.shelves.lock()[index].labels(commits).cloned());
        labels.iter().filter_map(|label| self.page(index, label)).collect()
    }

    fn page(&self, index: Index, label: &Label) -> Option<Arc<Page>> {
        if let Some(page) = self.shelves.lock()[index].cached.iter().find(|page| page.first() == label.first)
        {
            return Some(page.clone());
        }
        let loaded = state_file::load(&*self.disk, &page_path(index, label), page::VERSION);
        let page =
            loaded.inspect_err(|error| tracing::warn!(%error, "cannot read archived records")).ok()??;
        let (page, cached) = (Arc::new(page), &mut self.shelves.lock()[index].cached);
        cached.truncate(CACHED_PAGES - 1);
        cached.push_front(Arc::clone(&page));
        Some(page)
    }

    /// The records after `after`, to the end of their page.
    pub fn records(&self, index: Index, after: Commit) -> Vec<Arc<Record>> {
        let label = self.shelves.lock()[index].labels(&(after.next()..=Commit::NEVER)).next().cloned();
        let page = label.and_then(|label| self.page(index, &label));
        let records = page.as_ref().map_or(&[][..], |page| page.records_after(after));
        if records.first().is_some_and(|first| first.may_follow(after)) {
            records.to_vec()
        } else {
            Vec::new()
        }
    }

    /// Some slots of a batch, if it is sound.
    pub fn read(&self, index: Index, place: Place, slots: SlotRange) -> Option<Slice> {
        // In this order, so that a file that is moved in between is found.
        let file = self.disk.open(&live_path(index, place.file));
        let file = file.or_else(|_| self.disk.open(&file_path(index, place.file))).ok()?;
        let batch = file.read_at(place.offset, place.bytes as usize).ok()?;
        let layout = Layout::parse(&batch).ok().filter(|layout| layout.id == place.id)?;
        Some(layout.slice(&batch, slots))
    }

    /// Removes one page that ends at or before `unwanted`. Returns whether there was one.
    pub fn remove_unwanted(&self, unwanted: Commits) -> bool {
        self.remove_oldest(|index, label| label.last <= unwanted[index]).is_some()
    }

    /// Removes the oldest pages until that has freed `bytes`, or none is left.
    pub fn give_way(&self, mut bytes: u64) {
        while bytes > 0
            && let Some(freed) = self.remove_oldest(|_, _| true)
        {
            bytes = bytes.saturating_sub(freed);
        }
    }

    pub fn contents(&self) -> io::Result<Contents> {
        let numbers = |names: Vec<String>| names.iter().filter_map(|name| batch_file_number(name)).collect();
        let files = PerIndex::try_from_fn(|index| self.disk.list(&folder(index)).map(numbers))?;
        Ok(Contents { through: Commits::from_fn(|index| self.newest(index)), files })
    }

    /// Removes those contents for good, and leaves what has come since.
    pub fn remove(&self, contents: &Contents) -> io::Result<()> {
        while self.remove_unwanted(contents.through) {}
        for (index, files) in contents.files.iter() {
            // That only warns of a file that it cannot remove, and leaves one that lies within a later page's range.
            files.iter().try_for_each(|&file| self.disk.remove(&file_path(index, file)))?;
            self.disk.sync_dir(&folder(index))?;
        }
        Ok(())
    }

    /// Removes the oldest of the indexes' first pages that `may_go`, and returns how many bytes that freed.
    fn remove_oldest(&self, may_go: impl Fn(Index, &Label) -> bool) -> Option<u64> {
        let (paths, bytes) = {
            let mut shelves = self.shelves.lock();
            let firsts = shelves.iter().filter_map(|(index, shelf)| Some((index, &shelf.pages.front()?.0)));
            let (index, _) =
                firsts.filter(|&(index, label)| may_go(index, label)).min_by_key(|it| it.1.time)?;
            shelves[index].pop(index)
        };
        for path in paths {
            if let Err(error) = self.disk.remove(&path) {
                tracing::warn!(%error, path, "cannot remove an archived file");
            }
        }
        Some(bytes)
    }
}

fn live_path(index: Index, file: u64) -> String {
    format!("{}/{}", batch_folder(index), batch_file_name(file))
}
