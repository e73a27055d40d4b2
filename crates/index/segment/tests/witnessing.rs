//! A trickle of page-ins under a real file. The kernel counts them for the process, so this test has its own.
#![cfg(target_os = "linux")]

use std::{fs, os::unix::fs::FileExt, sync::Arc};

use rustix::fs::{Advice, fadvise};
use tidemark_env::{Disk, RealDisk, disk::cached_parts};
use tidemark_segment::{Guard, GuardedFile, SectionWriter, Sections, checked};

const MIB: usize = 1 << 20;
const READ_BYTES: usize = MIB / 4;

/// Evicts the second window as the kernel would: out of every mapping, and then out of the cache.
fn evict(file: &fs::File, path: &str) {
    for line in fs::read_to_string("/proc/self/maps").unwrap().lines().filter(|line| line.ends_with(path)) {
        let start = usize::from_str_radix(line.split_once('-').unwrap().0, 16).unwrap();
        let window = std::ptr::without_provenance_mut(start + 2 * MIB);
        // SAFETY: the mapping is of a file, and nobody is reading it.
        unsafe { rustix::mm::madvise(window, 2 * MIB, rustix::mm::Advice::LinuxDontNeed) }.unwrap();
    }
    fadvise(file, 2 * MIB as u64, (2 * MIB as u64).try_into().ok(), Advice::DontNeed).unwrap();
}

#[test]
fn a_much_verified_window_is_spared_until_it_leaves_memory_or_another_program_uses_its_file() {
    let mut bytes = Vec::new();
    let mut out = SectionWriter::with_block_checksums(&mut bytes);
    out.section("rows", &vec![7; 7 * MIB]).unwrap();
    out.finish().unwrap();

    for is_damage_silent in [true, false] {
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let path = folder.path().canonicalize().unwrap().join("file");
        let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
        disk.replace("file", &bytes).and_then(|()| disk.replace("stray", &[1; 4096])).unwrap();
        let page_in = || {
            let (path, before) = (folder.path().join("stray"), disk.page_ins());
            fadvise(fs::File::open(&path).unwrap(), 0, None, Advice::DontNeed).unwrap();
            fs::read(&path).unwrap();
            disk.page_ins() > before
        };
        if disk.open_uncached("file").and_then(|file| file.witness()).is_none() || !page_in() {
            return eprintln!("skipped: this system evicts nothing, or has no witnesses");
        }
        // These are made before the file is watched, and a write through a mapping gives no sign.
        let raw = fs::File::options().read(true).write(true).open(&path).unwrap();
        // SAFETY: it is written to only while nothing reads the file.
        let mut medium = unsafe { memmap2::MmapMut::map_mut(&raw) }.unwrap();

        let guard = Arc::new(Guard::new(disk.clone()));
        let file = GuardedFile::open(&guard, "file").unwrap().unwrap();
        let rows = Sections::of_file(file).unwrap().paged("rows").unwrap();
        let verified_by_reading = |start: usize| {
            assert!((0..1000).any(|_| page_in()));
            let before = guard.verified_bytes();
            checked(|| std::hint::black_box(rows.read(start..start + READ_BYTES).to_vec()));
            (guard.verified_bytes() - before) as usize
        };
        // The machine may evict or move a page at any moment, so a window can need more than one admission.
        let comes_to_be_spared = |start: usize| {
            (0..1000).any(|_| {
                guard.fit_to_memory(0);
                verified_by_reading(start) == 0
            })
        };
        assert_eq!(verified_by_reading(3 * MIB), READ_BYTES);
        assert!(comes_to_be_spared(3 * MIB));
        assert_eq!(verified_by_reading(5 * MIB), READ_BYTES, "a window that was never read is not trusted");
        assert!(comes_to_be_spared(6 * MIB), "the last window is short");

        // Such a window needs no notes either, however many other pages come in.
        let runs_of_trusting = |meanwhile: &dyn Fn()| {
            let (mut runs, before) = (0, guard.verified_bytes());
            let mut job = || {
                runs += 1;
                meanwhile();
                std::hint::black_box(rows.read(3 * MIB..3 * MIB + READ_BYTES).to_vec());
            };
            checked(|| guard.trusting(&mut job));
            (runs, (guard.verified_bytes() - before) as usize)
        };
        let stray = || assert!((0..1000).any(|_| page_in()));
        assert!((0..10).any(|_| comes_to_be_spared(3 * MIB) && runs_of_trusting(&stray) == (1, 0)));
        assert_eq!(runs_of_trusting(&|| evict(&raw, path.to_str().unwrap())), (2, READ_BYTES));
        assert!(comes_to_be_spared(3 * MIB));

        evict(&raw, path.to_str().unwrap());
        assert_eq!(verified_by_reading(3 * MIB), READ_BYTES);
        assert!(comes_to_be_spared(3 * MIB));
        assert!(!cached_parts(&rows.unnoted()[2 * MIB..3 * MIB]).is_empty(), "the rest was restored");
        assert_eq!(guard.damaged(), None);

        if is_damage_silent {
            medium[3 * MIB] = 0;
            medium.flush().unwrap();
            evict(&raw, path.to_str().unwrap());
            // All of the window is back in memory before any job ends.
            std::hint::black_box(rows.unnoted().to_vec());
        } else {
            raw.write_all_at(&[0], 3 * MIB as u64).unwrap();
        }
        verified_by_reading(3 * MIB);
        assert_eq!(guard.damaged(), Some("file"));
    }
}
