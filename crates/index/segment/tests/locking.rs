//! Stray page-ins under a real file. The kernel counts them for the process, so this test has its own.
#![cfg(target_os = "linux")]

use std::{fs, os::unix::fs::FileExt, sync::Arc};

use rustix::fs::{Advice, fadvise};
use tidemark_env::{
    Disk, RealDisk,
    disk::{lock_in_memory, unlock_in_memory},
};
use tidemark_segment::{Guard, GuardedFile, SectionWriter, Sections, checked};

const MIB: usize = 1 << 20;

#[test]
fn a_much_used_window_is_verified_again_only_after_another_program_has_used_its_file() {
    let mut bytes = Vec::new();
    let mut out = SectionWriter::with_block_checksums(&mut bytes);
    out.section("rows", &vec![7; 5 * MIB]).unwrap();
    out.finish().unwrap();
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let disk = Arc::new(RealDisk::open(folder.path()).unwrap());
    disk.replace("file", &bytes).and_then(|()| disk.replace("stray", &[1; 4096])).unwrap();
    let page_in = || {
        let (path, before) = (folder.path().join("stray"), disk.page_ins());
        fadvise(fs::File::open(&path).unwrap(), 0, None, Advice::DontNeed).unwrap();
        fs::read(&path).unwrap();
        disk.page_ins() > before
    };
    let may_lock = lock_in_memory(&bytes[..4 * MIB]).is_ok();
    unlock_in_memory(&bytes[..4 * MIB]);
    if !may_lock || disk.open_uncached("file").is_none() || !page_in() {
        return eprintln!("skipped: this system evicts nothing, or lets no memory be locked");
    }

    let guard = Arc::new(Guard::new(disk.clone()));
    let file = GuardedFile::open(&guard, "file").unwrap().unwrap();
    let rows = Sections::of_file(file).unwrap().paged("rows").unwrap();
    let verified_by_reading = |start: usize| {
        let before = guard.verified_bytes();
        page_in();
        checked(|| rows.read(start..start + 8192).len());
        guard.verified_bytes() - before
    };
    guard.fit_to_memory(u64::MAX);
    (0..150).for_each(|_| assert_eq!(verified_by_reading(MIB), 8192));
    guard.fit_to_memory(u64::MAX);
    assert_eq!([verified_by_reading(MIB), verified_by_reading(3 * MIB)], [0, 8192]);

    guard.fit_to_memory(0);
    assert_eq!(verified_by_reading(MIB), 8192, "nothing stays locked once the files fit");
    (0..150).for_each(|_| _ = verified_by_reading(MIB));
    guard.fit_to_memory(u64::MAX);
    (0..150).for_each(|_| _ = verified_by_reading(MIB));
    guard.fit_to_memory(u64::MAX);
    assert_eq!(verified_by_reading(MIB), 0);

    let other = fs::File::options().write(true).open(folder.path().join("file")).unwrap();
    other.write_all_at(&[0], MIB as u64).unwrap();
    drop(other);
    assert_eq!(guard.damaged(), None);
    verified_by_reading(MIB);
    assert_eq!(guard.damaged(), Some("file"));
}
