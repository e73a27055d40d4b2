//! Rebuilds the keyword files that have earlier rules for words, from their stored text, before the store opens.
//!
//! Every row keeps its key, its version and its commits, and the dead ones are rebuilt too. So each retained or held
//! view has the rows that it had, and is searched by today's rules. A row's words depend on its text alone, which makes
//! replicas answer alike however their files were merged, and wherever they stopped.
//!
//! Files are rebuilt one at a time, in two steps:
//!
//! 1. Several threads each build a *part*: a small segment of some of the rows.
//! 2. The parts are merged into a draft, which is renamed over the old file.
//!
//! So a crash leaves each file whole, old or new, and the next opening goes on with the old ones. Only at the end does
//! the manifest name the new rules. It takes the room of one more file, and as much again for the parts, which stay in
//! memory unless that is short and the disk is not.

use std::{
    io::{self, Write},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_core::{Commit, Index, Level};
use tidemark_env::{Disk, state_file};
use tidemark_keyword::StoredTexts;
use tidemark_requests::Migration;
use tidemark_segment::{Damaged, Format, Guard, Origin, SectionWriter, Sections};

use super::{
    checked_in_order,
    files::{self, Manifest, PageWriter},
    open::{read_manifest, remove_others},
    reopen::spread,
};
use crate::{
    Store, StoreConfig, StoreError,
    formats::{self, KeywordFormat, PART_BYTES},
    retention::Retention,
    segment::{Catalog, Keyed, Keys, Merge, Segment},
    table::Ordinal,
};

/// What building one part takes at worst.
const THREAD_BYTES: u64 = 40 * PART_BYTES as u64;
/// A small file may grow by more than its share, and takes whole blocks.
const FILE_SLACK_BYTES: u64 = 8192;

impl Store {
    /// Brings the keyword files up to date, as [`Self::open`] does, within about `memory_bytes`. It calls `report` as it
    /// goes, but not at all if nothing is to be done. No store may be open on the disk. Returns the level of their words.
    pub fn migrate(
        disk: &Arc<dyn Disk>,
        config: &StoreConfig,
        memory_bytes: Option<u64>,
        report: &(dyn Fn(Migration) + Sync),
    ) -> Result<Level, StoreError> {
        let manifest = read_manifest(&**disk, Index::Keyword, config)?;
        match config.level.through(Level::LAST).find(|level| level.formats().words == manifest.words) {
            Some(level) => Ok(level),
            None => {
                config.level.apply(|| Self::rebuild_all(disk, config, manifest, memory_bytes, report))?;
                Ok(config.level)
            }
        }
    }

    fn rebuild_all(
        disk: &Arc<dyn Disk>,
        config: &StoreConfig,
        manifest: Manifest,
        memory_bytes: Option<u64>,
        report: &(dyn Fn(Migration) + Sync),
    ) -> Result<(), StoreError> {
        // No file is changed in a store that can't be opened, as when one is damaged or of a later version.
        let mut paths = Vec::new();
        for index in Index::ALL {
            let segments = read_manifest(&**disk, index, config)?.segments;
            paths.extend(segments.into_iter().map(|number| (index, files::segment_path(index, number))));
        }
        // Half of it is for building the parts, and half for keeping them.
        let half_of_memory = disk.cache_room().min(memory_bytes.unwrap_or(u64::MAX)) / 2;
        let migrator = Migrator {
            disk: &**disk,
            guard: Arc::new(Guard::new(disk.clone())),
            threads: config.most_threads.min((half_of_memory / THREAD_BYTES) as usize).max(1),
            most_kept_bytes: half_of_memory,
            progress: Mutex::default(),
            report,
        };
        let files = spread(config.most_threads, paths, |_| 0, |(index, path)| migrator.open(index, path));
        let mut files =
            Vec::from_iter(files.into_iter().collect::<Result<Vec<_>, _>>()?.into_iter().flatten());
        remove_others(&**disk, &files::folder(Index::Keyword), &manifest.paths(Index::Keyword).collect())?;
        let count = |files: &[File]| files.iter().map(|file| u64::from(file.rows)).sum();
        let rows = count(&files);
        files.retain(|file| file.is_old);
        migrator.note(|progress| *progress = Migration { rows, rows_left: count(&files), lacking_bytes: 0 });
        let save = |words| {
            let (path, manifest) =
                (files::manifest_path(Index::Keyword), Manifest { words, ..manifest.clone() });
            state_file::save(&**disk, &path, files::VERSION, &manifest).map_err(StoreError::io(&path))
        };
        let room = rooms(&files);
        // After a crash the store may be opened at the earlier level, as when its disk has moved to another shard.
        if let Some(first) = files.first().filter(|_| manifest.words != 0) {
            migrator.room_for(&first.path, &first.sections, room[0])?;
            save(0)?;
        }
        files.into_iter().zip(room).try_for_each(|(file, room)| migrator.rebuild(file, room))?;
        save(config.level.formats().words)
    }
}

struct Migrator<'a> {
    disk: &'a dyn Disk,
    guard: Arc<Guard>,
    threads: usize,
    /// The parts of a larger file go to the disk.
    most_kept_bytes: u64,
    progress: Mutex<Migration>,
    report: &'a (dyn Fn(Migration) + Sync),
}

struct File {
    path: String,
    sections: Sections,
    rows: u32,
    is_old: bool,
}

/// How much a file may grow. Today's rules mark more words than earlier ones did.
fn growth(sections: &Sections) -> u64 {
    sections.size() / 8
}

/// For each file, the free bytes that are enough to rebuild it and then all those after it.
fn rooms(files: &[File]) -> Vec<u64> {
    let from_last = files.iter().rev().scan(0, |room, File { sections, .. }| {
        *room = FILE_SLACK_BYTES + growth(sections) + sections.size().max(*room);
        Some(*room)
    });
    Vec::from_iter(from_last).into_iter().rev().collect()
}

impl Migrator<'_> {
    fn note(&self, change: impl FnOnce(&mut Migration)) {
        let mut progress = self.progress.lock();
        change(&mut progress);
        (self.report)(*progress);
    }

    /// Verifies a segment, and returns it if it is of the keyword index.
    fn open(&self, index: Index, path: String) -> Result<Option<File>, StoreError> {
        files::verify(&path, &*self.disk.open(&path).map_err(StoreError::reading(&path))?)?;
        checked_in_order(&self.guard, || {
            let sections = files::map_segment(&self.guard, &path)?;
            if index != Index::Keyword {
                return Ok(None);
            }
            let rows = Catalog::open(&sections).map_err(StoreError::damaged(&path))?.rows();
            Ok(Some(File { is_old: !tidemark_keyword::has_rules_in_force(&sections), path, sections, rows }))
        })?
    }

    /// The size that a file may have once it is rebuilt, and the free bytes, if those are enough. If not, it asks for `room`.
    fn room_for(&self, path: &str, sections: &Sections, room: u64) -> Result<(u64, u64), StoreError> {
        let new_bytes = sections.size() + growth(sections);
        let free_bytes = self.disk.space().map_err(StoreError::io(path))?.free_bytes;
        if free_bytes < new_bytes {
            self.note(|progress| progress.lacking_bytes = room - free_bytes);
            let cause = format!(
                "rebuilding it and the later files for this version needs {room} free bytes, and the disk has {free_bytes}"
            );
            return Err(StoreError::io(path)(io::Error::new(io::ErrorKind::StorageFull, cause)));
        }
        Ok((new_bytes, free_bytes))
    }

    fn rebuild(&self, File { path, sections, .. }: File, room: u64) -> Result<(), StoreError> {
        let (new_bytes, free_bytes) = self.room_for(&path, &sections, room)?;
        // Each part repeats the common words.
        let parts_bytes = new_bytes + new_bytes / 2;
        let spills = parts_bytes > self.most_kept_bytes && free_bytes >= new_bytes + parts_bytes;

        let opened = checked_in_order(&self.guard, || {
            let old = open_old(&sections)?;
            let ranges =
                formats::cut((0..old.rows()).map(|row| old.format.texts.text_bytes(row)), PART_BYTES);
            Ok((old, ranges))
        })?;
        let (mut old, ranges) = opened.map_err(StoreError::damaged(&path))?;
        let part_path = |rows: &Range<usize>| format!("{path}.part-{}", rows.start);
        let build = |rows: &Range<usize>| self.build_part(&old.format.texts, rows, &part_path(rows), spills);
        let parts = spread(self.threads, &ranges, |_| 0, build);

        let draft = format!("{path}.draft");
        let written = parts.into_iter().collect::<Result<_, _>>().and_then(|parts| {
            old.format.parts = parts;
            let (inputs, keeps_all) = ([Arc::new(old)], Retention::default());
            self.write(&draft, |out| Merge::new(&inputs, &keeps_all).write(out))
        });
        let renamed = written.and_then(|()| {
            let renamed = self.disk.rename(&draft, &path);
            renamed
                .and_then(|()| self.disk.sync_dir(&files::folder(Index::Keyword)))
                .map_err(StoreError::io(&path))
        });
        // What can't be removed now goes at the next opening.
        let spilled = ranges.iter().filter(|_| spills).map(part_path);
        spilled.chain(renamed.is_err().then_some(draft)).for_each(|path| _ = self.disk.remove(&path));
        renamed
    }

    fn build_part(
        &self,
        texts: &StoredTexts,
        rows: &Range<usize>,
        path: &str,
        spills: bool,
    ) -> Result<Part, StoreError> {
        // The reads are verified before anything is made of them.
        let contents = checked_in_order(&self.guard, || {
            Vec::from_iter(rows.clone().map(|row| texts.content(row as u32)))
        })?;
        let mut order = Vec::new();
        let build = |mut out: SectionWriter<'_>| {
            order = KeywordFormat::build(&contents, &mut out)?;
            out.finish()
        };
        let sections = if spills {
            self.write(path, build)?;
            files::map_segment(&self.guard, path)?
        } else {
            Sections::in_memory(0, build).map_err(StoreError::io(path))?
        };
        let format = checked_in_order(&self.guard, || KeywordFormat::open(&sections))?;
        self.note(|progress| progress.rows_left -= rows.len() as u64);
        Ok(Part {
            format: format.map_err(StoreError::damaged(path))?,
            old_rows: order.into_iter().map(|place| rows.start as u32 + place).collect(),
        })
    }

    /// Writes a durable file, unless what was read for it is damaged.
    fn write(
        &self,
        path: &str,
        write: impl FnOnce(SectionWriter<'_>) -> io::Result<()>,
    ) -> Result<(), StoreError> {
        let written = checked_in_order(&self.guard, || {
            let file = self.disk.create(path)?;
            let mut out = PageWriter::new(&*file, true, &|_| ());
            write(SectionWriter::with_block_checksums(&mut out))?;
            out.flush()?;
            file.sync()
        });
        written?.map_err(StoreError::io(path))
    }
}

/// Only the whole store knows which rows have died, so all count as alive.
fn open_old(sections: &Sections) -> Result<Segment<OldKeyword>, Damaged> {
    let versions = Catalog::open(sections)?.versions()?;
    let lives = (0..).zip(&versions).map(|(row, version)| (Ordinal(row), version.born(), Commit::NEVER));
    Segment::open(sections, None, lives)
}

/// An old file's rows, as the only input of a [`Merge`], which then carries over all that the store keeps beside them.
struct OldKeyword {
    texts: StoredTexts,
    parts: Vec<Part>,
}

struct Part {
    format: KeywordFormat,
    /// For each of its rows, that row in the old file.
    old_rows: Vec<u32>,
}

impl Keyed for OldKeyword {
    const KEYS: Keys = KeywordFormat::KEYS;
}

impl Format for OldKeyword {
    fn build(contents: &[Bytes], out: &mut SectionWriter<'_>) -> io::Result<Vec<u32>> {
        KeywordFormat::build(contents, out)
    }

    fn merge(inputs: &[(&Self, &[u32])], out: &mut SectionWriter<'_>) -> io::Result<Vec<Origin>> {
        let [(Self { parts, .. }, kept)] = inputs else { panic!("files are rebuilt one at a time") };
        let rows = Vec::from_iter(0..kept.len() as u32);
        let inputs = Vec::from_iter(parts.iter().map(|part| (&part.format, &rows[..part.old_rows.len()])));
        let origins = KeywordFormat::merge(&inputs, out)?;
        assert_eq!(origins.len(), kept.len(), "every row is kept");
        let old = |Origin { segment, row }| Origin {
            segment: 0,
            row: parts[segment as usize].old_rows[row as usize],
        };
        Ok(origins.into_iter().map(old).collect())
    }

    fn open(sections: &Sections) -> Result<Self, Damaged> {
        Ok(Self { texts: StoredTexts::open(sections)?, parts: Vec::new() })
    }

    fn row_bytes(&self, row: u32) -> u64 {
        self.texts.text_bytes(row) as u64
    }
}
