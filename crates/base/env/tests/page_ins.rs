//! The count is of the whole process, so this test has one to itself.
#![cfg(target_os = "linux")]

use rustix::fs::{Advice, fadvise, statfs};
use tidemark_env::{Disk, RealDisk};

#[test]
fn only_a_read_through_a_mapping_counts_as_a_page_in() {
    const TMPFS: i64 = 0x0102_1994;
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    if statfs(folder.path()).unwrap().f_type == TMPFS {
        return eprintln!("skipped: this file system evicts nothing");
    }
    let disk = RealDisk::open(folder.path()).unwrap();
    disk.replace("f", &[7; 1 << 16]).unwrap();
    let file = std::fs::File::open(folder.path().join("f")).unwrap();
    let counts = |read: &dyn Fn() -> u8| {
        fadvise(&file, 0, None, Advice::DontNeed).unwrap();
        let before = disk.page_ins().unwrap();
        assert_eq!(read(), 7);
        disk.page_ins().unwrap() > before
    };
    // The first read may page in this program's own code.
    counts(&|| disk.read("f").unwrap()[30_000]);
    assert!(!counts(&|| disk.read("f").unwrap()[30_000]));
    assert!(counts(&|| disk.map("f").unwrap()[30_000]));
}
