//! Reading all three indexes back from their last checkpoints, on several threads.
//!
//! Entering rows in the table one by one would miss the cache several times for each. So opening has three stages,
//! each made of independent pieces:
//!
//! 1. Each file is verified, and its rows are sorted by the part of the table that they belong to.
//! 2. Each part, which fits the caches, [joins](super::join) its rows by key, and packs each entry once.
//! 3. Each segment gets its rows' lives, counts its words, and makes the sketches of the common ones.

use std::{cmp::Reverse, sync::Arc, thread};

use parking_lot::Mutex;
use tidemark_core::{Commit, Index, PerIndex};
use tidemark_keyword::{Change, Tally};
use tidemark_segment::Sections;
use tidemark_vector::{DenseSegment, TokenSegment};

use super::{
    IndexStore, Pruner, Shared, checked,
    files::{self, Manifest},
    join::{self, SortedFile, WarmTombstones},
    open::read_manifest,
    removals::SavedRemovals,
};
use crate::{
    StoreError,
    formats::{IndexFormat, KeywordFormat},
    segment::Segment,
    tombstones::{self, Cold},
};

/// Counting its words makes a keyword row about this many times the work of another.
const KEYWORD_WEIGHT: u64 = 8;

pub struct Reopened {
    pub keyword: IndexStore<KeywordFormat>,
    pub dense: IndexStore<DenseSegment>,
    pub token: IndexStore<TokenSegment>,
    pub tally: Tally,
}

struct File {
    number: u64,
    sections: Sections,
    sorted: SortedFile,
}

enum AnySegment {
    Keyword(Arc<Segment<KeywordFormat>>, Change),
    Dense(Arc<Segment<DenseSegment>>),
    Token(Arc<Segment<TokenSegment>>),
}

/// Verifies every file, and fills the empty table of `shared`.
pub fn reopen(shared: &Shared) -> Result<Reopened, StoreError> {
    let Shared { disk, config, documents, .. } = shared;
    let threads = config.most_threads;
    let manifests = PerIndex::try_from_fn(|index| read_manifest(&**disk, index, config))?;
    documents.tombstones.publish_cold(Arc::new(open_cold_store(shared, &manifests)?));

    let names =
        manifests.iter().flat_map(|(index, it)| it.segments.iter().map(move |&number| (index, number)));
    let names = Vec::from_iter(names);
    let size = |&(index, number): &(Index, u64)| {
        disk.open(&files::segment_path(index, number)).and_then(|file| file.size()).unwrap_or(0)
    };
    shared.guard.fit_to_memory(names.iter().map(size).sum());
    let files = spread(threads, names, size, |(index, number)| read_file(shared, index, number));
    let mut files: Vec<File> = files.into_iter().collect::<Result<_, _>>()?;

    // While files were being read in, no epoch lasted.
    let mapped = files.iter().flat_map(|file| file.sections.file());
    spread(threads, mapped, |file| file.bytes().len() as u64, |file| file.verify_cached());

    let retentions = manifests.map(|manifest| manifest.retention.clone());
    documents.gaps.reopen(PerIndex::from_fn(|index| (&retentions[index], &manifests[index].timeline)));
    let mut removals = SavedRemovals::default();
    files.iter().for_each(|File { sorted, .. }| removals.extend(sorted.index, &sorted.removals));
    let warm = WarmTombstones::read(&documents.tombstones.cold(), files.iter().map(|file| &file.sorted));
    // With a tombstone missing, opening would go on to take dead rows for live ones.
    checked(&shared.guard, || ())?;
    let mut sorted = Vec::from_iter(files.iter_mut().map(|file| &mut file.sorted));
    join::sort_tombstones(&mut sorted, |files, work| {
        _ = spread(threads, files, |file| file.rows() as u64, |file| work(file))
    });
    let parts = join::parts(sorted.into_iter(), &warm);
    let successions = spread(threads, parts, |_| 0, |part| part.enter(documents, &retentions, &removals));
    let pruner = |index: Index| {
        let mut all = Vec::from_iter(successions.iter().flat_map(|part| &part[index]).copied());
        all.sort_unstable();
        let mut pruner = Pruner::default();
        all.into_iter().for_each(|(commit, ordinal)| pruner.note(commit, ordinal));
        pruner
    };

    let commit = manifests.keyword.timeline.newest().commit;
    let work = |File { sorted, .. }: &File| {
        sorted.rows() as u64 * if sorted.index == Index::Keyword { KEYWORD_WEIGHT } else { 1 }
    };
    let (mut keyword, mut dense, mut token, mut shares) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    for segment in spread(threads, files, work, |file| file.into_any_segment(commit)) {
        match segment? {
            AnySegment::Keyword(segment, share) => {
                keyword.push(segment);
                shares.push(share);
            }
            AnySegment::Dense(segment) => dense.push(segment),
            AnySegment::Token(segment) => token.push(segment),
        }
    }
    let reopened = Reopened {
        keyword: IndexStore::open(shared.clone(), manifests.keyword, keyword.into(), pruner(Index::Keyword))?,
        dense: IndexStore::open(shared.clone(), manifests.dense, dense.into(), pruner(Index::Dense))?,
        token: IndexStore::open(shared.clone(), manifests.token, token.into(), pruner(Index::Token))?,
        tally: Tally::sum(commit, shares),
    };
    removals.note_those_without_rows(documents);
    reopened.keyword.note_saved_facts()?;
    for index in Index::ALL {
        crate::store::with_index!(reopened, index, |store| store.recall_replaced_drafts());
    }
    Ok(reopened)
}

/// Refuses a cold store that does not fit the indexes, as after a copy that was cut short.
fn open_cold_store(
    Shared { disk, guard, .. }: &Shared,
    manifests: &PerIndex<Manifest>,
) -> Result<Cold, StoreError> {
    let cold = Cold::open(&**disk, guard)?;
    for (index, manifest) in manifests.iter() {
        let damaged =
            |file: String| StoreError::Damaged { file, cause: "it is missing or out of date".into() };
        if cold.through[index] < manifest.cooled {
            return Err(damaged(tombstones::MANIFEST.into()));
        } else if cold.through[index] > manifest.timeline.newest().commit {
            return Err(damaged(files::manifest_path(index)));
        }
    }
    Ok(cold)
}

fn read_file(
    Shared { disk, guard, documents, .. }: &Shared,
    index: Index,
    number: u64,
) -> Result<File, StoreError> {
    let path = files::segment_path(index, number);
    // A plain read brings the file into the cache far faster than page faults would.
    let verify = if guard.is_memory_short() { files::verify_on_device } else { files::verify };
    verify(&path, &*disk.open(&path).map_err(StoreError::reading(&path))?)?;
    let sections = files::map_segment(guard, &path)?;
    let sorted = SortedFile::new(index, &sections, documents.tombstones.cooled(index))
        .map_err(StoreError::damaged(&path))?;
    Ok(File { number, sections, sorted })
}

impl File {
    /// A keyword segment comes with its share of the statistics at `commit`.
    fn into_any_segment(self, commit: Commit) -> Result<AnySegment, StoreError> {
        match self.sorted.index {
            Index::Keyword => self.into_segment::<KeywordFormat>().map(|segment| {
                let share = Tally::share(&segment.format.text, &segment.visible_set(commit));
                AnySegment::Keyword(segment, share)
            }),
            Index::Dense => self.into_segment().map(AnySegment::Dense),
            Index::Token => self.into_segment().map(AnySegment::Token),
        }
    }

    fn into_segment<F: IndexFormat>(self) -> Result<Arc<Segment<F>>, StoreError> {
        self.sections.rank(F::COLD_SECTIONS, F::IDLE_SECTIONS);
        // Where memory is short, the file was not cached as it was verified.
        self.sections.warm(F::COLD_SECTIONS);
        let segment = Segment::open(&self.sections, Some(self.number), self.sorted.into_lives().into_iter());
        segment.map(Arc::new).map_err(StoreError::damaged(&files::segment_path(F::INDEX, self.number)))
    }
}

/// Does `work` on every item, the heaviest first, on this thread and others. The results are in the items' order.
pub(super) fn spread<T: Send, R: Send + 'static>(
    threads: usize,
    items: impl IntoIterator<Item = T>,
    weight: impl Fn(&T) -> u64,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let mut items = Vec::from_iter(items.into_iter().enumerate());
    items.sort_by_cached_key(|(_, item)| Reverse(weight(item)));
    let threads = threads.min(items.len());
    let (queue, results) = (Mutex::new(items.into_iter()), Mutex::new(Vec::new()));
    let level = tidemark_core::Level::in_force();
    let serve = || {
        for (place, item) in std::iter::from_fn(|| queue.lock().next()) {
            let result = tidemark_segment::checked_in_order(|| level.apply(|| work(item)));
            results.lock().push((place, result));
        }
    };
    thread::scope(|scope| {
        (1..threads).for_each(|_| _ = scope.spawn(serve));
        serve();
    });
    let mut results = results.into_inner();
    results.sort_by_key(|&(place, _)| place);
    results.into_iter().map(|(_, result)| result).collect()
}
