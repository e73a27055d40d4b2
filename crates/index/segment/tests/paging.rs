//! Reads of a real file that is not in memory. The kernel counts page-ins for the process, so this test has its own.
#![cfg(target_os = "linux")]

use std::{os::unix::fs::FileExt, sync::Arc};

use rustix::fs::{Advice, fadvise};
use tidemark_env::{Disk, RealDisk, disk::cached_parts};
use tidemark_segment::{Guard, GuardedFile, Paged, SectionWriter, Sections, checked};

const PAGE: usize = 4096;
const PAGES: usize = 700;

#[test]
fn rows_that_are_not_in_memory_are_verified_and_stay_out_of_it() {
    let contents = Vec::from_iter((0..PAGES * PAGE).map(|place| (place % 251) as u8));
    let mut bytes = Vec::new();
    let mut out = SectionWriter::with_block_checksums(&mut bytes);
    out.section("rows", &contents).unwrap();
    out.finish().unwrap();
    // More than are read at once. Some cross from one page to the next.
    let ranges = Vec::from_iter((1..200).map(|row| row * 3 * PAGE + row * 20..row * 3 * PAGE + row * 23));

    for is_damaged in [false, true] {
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
        disk.replace("file", &bytes).unwrap();
        let raw = std::fs::File::options().write(true).open(folder.path().join("file")).unwrap();
        if is_damaged {
            raw.write_all_at(&[255], ranges[150].start as u64).and_then(|()| raw.sync_all()).unwrap();
        }
        fadvise(&raw, 0, None, Advice::DontNeed).unwrap();
        drop(raw);
        if disk.open_uncached("file").is_none() || !cached_parts(&disk.map("file").unwrap()).is_empty() {
            return eprintln!("skipped: this file system evicts nothing, or has no reads past its cache");
        }
        let open = || {
            let guard = Arc::new(Guard::new(disk.clone()));
            let file = GuardedFile::open(&guard, "file").unwrap().unwrap();
            (guard, file)
        };

        let (guard, file) = open();
        let rows = checked(|| Sections::of_file(file).unwrap().paged("rows").unwrap());
        guard.fit_to_memory(u64::MAX);
        let read = || {
            let (wanted, mut copies) = (ranges.iter().map(|range| (&rows, range.clone())), Vec::new());
            checked(|| Paged::read_scattered(wanted, &mut copies).concat())
        };
        let cached = || cached_parts(&rows.unnoted()[PAGE..600 * PAGE]).len();
        let expected = Vec::from_iter(ranges.iter().flat_map(|range| &contents[range.clone()]).copied());
        assert_eq!(read() == expected, !is_damaged);
        assert_eq!((guard.damaged().is_some(), cached()), (is_damaged, 0));

        let (other_guard, file) = open();
        assert!(!file.verify_cached() && other_guard.damaged().is_none());
        file.verify_before_use().unwrap();
        assert_eq!((other_guard.damaged().is_some(), cached()), (is_damaged, 0));

        // Rows that are wanted again at once are worth keeping.
        assert_eq!(read() == expected, !is_damaged);
        assert_eq!(cached(), ranges.len());

        // Where all fits, what is missing is read back and verified, with no page-in for jobs to answer for.
        let page_ins = disk.page_ins();
        let (third_guard, _file) = open();
        third_guard.fit_to_memory(0);
        assert_eq!((third_guard.damaged().is_some(), cached()), (is_damaged, 1));
        assert!(disk.page_ins().unwrap() < page_ins.unwrap() + PAGES as u64);
    }
}
