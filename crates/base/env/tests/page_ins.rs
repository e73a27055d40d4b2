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

    // A page that was read ahead is used with no major fault, so it must count before then.
    assert!(counts(&|| {
        let (mapped, before) = (disk.map("f").unwrap(), disk.page_ins());
        disk.read_ahead(&mapped[30_000..30_001]);
        assert!(disk.page_ins() > before);
        mapped[30_000]
    }));
    assert_eq!(disk.list("").unwrap(), ["f"]);

    // With every page cached and mapped, a read past the cache still goes to the device, and is no page-in.
    let mapped = disk.map("f").unwrap();
    assert!(mapped.iter().all(|byte| *byte == 7));
    let (read_before, page_ins) = (bytes_read_from_devices(), disk.page_ins());
    let handle = disk.open("f").unwrap();
    assert_eq!(handle.read_past_cache(3, 65_533).unwrap(), mapped[3..]);
    assert!(bytes_read_from_devices() - read_before >= 1 << 16);
    assert_eq!(disk.page_ins(), page_ins);
    assert!(handle.read_past_cache(3, 65_534).is_err());
    assert_eq!(handle.read_at(1, 2).unwrap(), mapped[1..3]);
}

fn bytes_read_from_devices() -> u64 {
    let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")).unwrap().parse().unwrap()
}
