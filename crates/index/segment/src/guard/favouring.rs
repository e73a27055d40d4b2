//! Steering the kernel's evictions to the windows that searches need least.
//!
//! Files are mapped without read-ahead, and Linux ignores all uses through such a mapping. Left alone it evicts the
//! oldest pages, however busy they are. So while pages are coming in, upkeep goes round the windows and reports a use of
//! each one that should stay. See journal/staying-level.md.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
};

use super::{GuardedFile, file::windows_of, paging::WINDOW_BYTES, restoring::WINDOWS_A_ROUND};

/// Favouring goes on for this many rounds after a page-in: some minutes, which outlasts the pause between large merges.
const ROUNDS_AFTER_A_PAGE_IN: u32 = 1000;

/// How searches use a part of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    /// Only merges and rare requests read it.
    Idle,
    /// A search reads a few of its rows.
    Scattered,
    Swept,
}

/// For each window, the greatest need of any of its bytes.
pub(super) struct Needs(Box<[AtomicU8]>);

impl Needs {
    pub fn new(bytes: usize) -> Self {
        Self((0..bytes.div_ceil(WINDOW_BYTES)).map(|_| AtomicU8::new(Need::Swept as u8)).collect())
    }
}

impl GuardedFile {
    /// Lowers the need of the windows that lie wholly in `part`.
    pub(crate) fn lower_need(&self, part: &[u8], need: Need) {
        let Range { start, end } = self.range_of(part);
        for number in start.div_ceil(WINDOW_BYTES)..end / WINDOW_BYTES {
            self.needs.0[number].fetch_min(need as u8, Relaxed);
        }
    }

    pub(super) fn is_needed(&self, number: usize, at_least: Need) -> bool {
        self.needs.0[number].load(Relaxed) >= at_least as u8
    }
}

/// The least need that is favoured, if any is. Enough must be left out for the kernel to evict.
fn least_favoured(file_bytes: u64, room: u64) -> Option<Need> {
    match room.checked_sub(file_bytes) {
        None => Some(Need::Swept),
        Some(spare) if spare < file_bytes / 4 => Some(Need::Scattered),
        Some(_) => None,
    }
}

/// What one round of favouring leaves for the next.
#[derive(Default)]
pub(super) struct Favourer {
    page_ins: Option<u64>,
    rounds_left: u32,
    /// A window, counted through all the files.
    next: usize,
}

impl Favourer {
    pub fn note_page_ins(&mut self, count: u64) {
        if self.page_ins.replace(count).is_some_and(|before| before != count) {
            self.rounds_left = ROUNDS_AFTER_A_PAGE_IN;
        }
    }

    pub fn go_round(&mut self, files: &[Arc<GuardedFile>], file_bytes: u64, room: u64) {
        let turn = self.next_turn(files, file_bytes, room);
        for windows in turn.chunk_by(|a, b| std::ptr::eq(a.0, b.0)) {
            let file = windows[0].0;
            let parts = windows.iter().map(|&(_, number)| file.window_range(number));
            if let Some(uncached) = &file.uncached {
                uncached.report_uses(parts.filter(|part| file.is_cached(part.clone())));
            }
        }
    }

    fn next_turn<'a>(
        &mut self,
        files: &'a [Arc<GuardedFile>],
        file_bytes: u64,
        room: u64,
    ) -> Vec<(&'a GuardedFile, usize)> {
        self.rounds_left = self.rounds_left.saturating_sub(1);
        let Some(least) = least_favoured(file_bytes, room).filter(|_| self.rounds_left > 0) else {
            return Vec::new();
        };
        let mut turn = Vec::from_iter(windows_of(files).skip(self.next).take(WINDOWS_A_ROUND));
        self.next = if turn.len() < WINDOWS_A_ROUND { 0 } else { self.next + turn.len() };
        turn.retain(|&(file, number)| file.is_needed(number, least));
        turn
    }
}

#[cfg(test)]
mod tests {
    use tidemark_env::{Disk, MemoryDisk};

    use super::*;
    use crate::{Guard, SectionWriter, Sections};

    #[test]
    fn the_less_room_there_is_after_a_page_in_the_fewer_windows_are_favoured() {
        let mut bytes = Vec::new();
        let mut out = SectionWriter::with_block_checksums(&mut bytes);
        // Window 0 is swept, 1 and 2 are scattered, 3 and 4 idle, and 5 has the checksums.
        for (name, mib) in [("words", 1), ("texts", 2), ("keys", 2), ("ids", 3), ("copied", 2)] {
            out.section(name, &vec![7; mib << 20]).unwrap();
        }
        out.finish().unwrap();
        let disk = Arc::new(MemoryDisk::default());
        disk.replace("file", &bytes).unwrap();
        let files = [GuardedFile::open(&Arc::new(Guard::new(disk)), "file").unwrap().unwrap()];
        let sections = Sections::of_file(files[0].clone()).unwrap();
        sections.rank(&["texts", "keys", "ids"], &["ids"]);
        sections.paged("copied").unwrap().copied();

        let mut favourer = Favourer::default();
        favourer.note_page_ins(5);
        assert!(favourer.next_turn(&files, 100, 90).is_empty());
        favourer.note_page_ins(6);
        let mut favoured = |room| Vec::from_iter(favourer.next_turn(&files, 100, room).iter().map(|it| it.1));
        assert!(favoured(130).is_empty());
        assert_eq!(favoured(110), [0, 1, 2, 5]);
        assert_eq!(favoured(90), [0, 5]);
        assert!((0..ROUNDS_AFTER_A_PAGE_IN).any(|_| favoured(90).is_empty()));
    }
}
