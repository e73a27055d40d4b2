//! What the guard verifies, and when.

use std::sync::Arc;

use tidemark_env::{Disk, MemoryDisk};
use tidemark_segment::{
    Guard, GuardedFile, Paged, SectionWriter, Sections, checked, checked_apart, checked_in_order,
};

const BLOCK: usize = 512;
const BLOCKS: usize = 70;

/// Files of 2dc3b9e store no checksums of blocks.
fn disk_with_file(stores_checksums: bool) -> MemoryDisk {
    let mut file = Vec::new();
    let mut out = match stores_checksums {
        true => SectionWriter::with_block_checksums(&mut file),
        false => SectionWriter::new(&mut file),
    };
    out.section("rows", &Vec::from_iter((0..BLOCKS * BLOCK).map(|place| (place % 251) as u8))).unwrap();
    out.finish().unwrap();
    let disk = MemoryDisk::new(1);
    disk.replace("file", &file).unwrap();
    disk.replace("other", &[0]).unwrap();
    disk
}

fn open(disk: &MemoryDisk) -> Option<(Arc<Guard>, Arc<GuardedFile>, Paged)> {
    let guard = Arc::new(Guard::new(Arc::new(disk.clone())));
    let file = GuardedFile::open(&guard, "file").unwrap()?;
    file.verify_cached();
    let rows = Sections::of_file(file.clone()).ok()?.paged("rows").ok()?;
    Some((guard, file, rows))
}

#[test]
fn a_read_is_refused_exactly_if_one_of_its_blocks_has_gone_bad() {
    for disk in [false, true].map(disk_with_file) {
        for bad in (0..BLOCKS).step_by(3) {
            for read in [0..1, 511..513, 5 * BLOCK..9 * BLOCK, 63 * BLOCK + 1..BLOCKS * BLOCK] {
                let ((guard, _, rows), bit) = (open(&disk).unwrap(), 8 * (bad * BLOCK + 100) as u64);
                disk.rot_bit("file", bit).unwrap();
                checked(|| rows.read(read.clone()).len());
                disk.rot_bit("file", bit).unwrap();
                let is_hit = read.start < (bad + 1) * BLOCK && bad * BLOCK < read.end;
                assert_eq!(guard.damaged().is_some(), is_hit, "block {bad}, {read:?}");
            }
        }
    }
}

#[test]
fn a_pass_finds_damage_anywhere_in_a_file_its_checksums_included() {
    for disk in [false, true].map(disk_with_file) {
        let bytes = disk.read("file").unwrap().len() as u64;
        for byte in (0..bytes - 400).step_by(97).chain(bytes - 400..bytes) {
            disk.rot_bit("file", 8 * byte + byte % 8).unwrap();
            assert!(open(&disk).is_none_or(|(guard, ..)| guard.damaged().is_some()), "byte {byte}");
            disk.rot_bit("file", 8 * byte + byte % 8).unwrap();
        }
        assert_eq!(open(&disk).unwrap().0.damaged(), None);
    }
}

#[test]
fn nothing_is_verified_twice_while_nothing_is_paged_in() {
    let disk = disk_with_file(true);
    let (guard, file, rows) = open(&disk).unwrap();
    let verified_by = |jobs, range: std::ops::Range<usize>| {
        let before = guard.verified_bytes();
        (0..jobs).for_each(|_| _ = checked(|| rows.read(range.clone()).len()));
        guard.verified_bytes() - before
    };
    assert_eq!(verified_by(10, 0..10), 0);

    disk.rot_bit("other", 0).unwrap();
    assert_eq!(verified_by(1, 0..10), BLOCK as u64);
    assert_eq!(verified_by(1000, 0..10), 0);
    assert_eq!(verified_by(10, BLOCK..BLOCK + 10), BLOCK as u64);

    file.verify_cached_if_due();
    assert_eq!(verified_by(1, 0..BLOCKS * BLOCK), 0);
    disk.rot_bit("file", 0).unwrap();
    verified_by(1, 0..10);
    assert_eq!(guard.damaged(), Some("file"));
}

#[test]
fn a_job_apart_verifies_its_own_reads_and_leaves_the_others_to_their_job() {
    for bad in [0, 1] {
        let disk = disk_with_file(true);
        let (guard, _, rows) = open(&disk).unwrap();
        disk.rot_bit("file", 8 * (bad * BLOCK) as u64).unwrap();
        checked(|| {
            rows.read(0..1);
            checked_apart(|| rows.read(BLOCK..BLOCK + 1).len());
            assert_eq!(guard.damaged().is_some(), bad == 1);
        });
        assert_eq!(guard.damaged(), Some("file"));
    }
}

#[test]
fn a_long_job_answers_for_what_went_bad_after_it_was_noted() {
    for is_in_order in [false, true] {
        let disk = disk_with_file(true);
        let (guard, _, rows) = open(&disk).unwrap();
        let job = || {
            rows.read(0..1);
            (0..100_000).for_each(|turn| _ = rows.read(turn % 2 * 20_000 + 9000..turn % 2 * 20_000 + 9001));
            disk.rot_bit("file", 0).unwrap();
        };
        if is_in_order {
            checked_in_order(job)
        } else {
            checked(job)
        }
        assert_eq!(guard.damaged(), Some("file"));
    }
}
