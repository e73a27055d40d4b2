//! Restoring on a disk that reads nothing ahead, because it cannot count such reads.
#![cfg(target_os = "linux")]

use std::{fs, sync::Arc};

use rustix::fs::{Advice, fadvise};
use tidemark_env::{Disk, RealDisk, disk::cached_parts};
use tidemark_segment::{Guard, GuardedFile, SectionWriter};

const MIB: usize = 1 << 20;

#[test]
fn a_window_that_cannot_be_read_back_keeps_the_pages_that_it_has() {
    let mut bytes = Vec::new();
    let mut out = SectionWriter::with_block_checksums(&mut bytes);
    out.section("rows", &vec![7; 3 * MIB]).unwrap();
    out.finish().unwrap();

    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
    disk.replace("file", &bytes).unwrap();
    fadvise(fs::File::open(folder.path().join("file")).unwrap(), 0, None, Advice::DontNeed).unwrap();
    // A folder in its place makes the disk's probe fail.
    fs::create_dir(folder.path().join("read-ahead-probe")).unwrap();
    let guard = Arc::new(Guard::new(disk.clone()));
    let file = GuardedFile::open(&guard, "file").unwrap().unwrap();
    disk.read_in(file.bytes(), &|| panic!("the probe should have failed"));

    let used = &file.bytes()[MIB..=MIB];
    let stays_cached = |_| {
        std::hint::black_box(used.to_vec());
        guard.fit_to_memory(0);
        !cached_parts(used).is_empty()
    };
    // The machine may evict the page by itself, but not every time.
    assert!((0..20).any(stays_cached));
}
