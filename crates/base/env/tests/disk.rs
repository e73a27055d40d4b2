//! Both disks keep the same contract, and the one in memory loses exactly what a real one may.

use std::{collections::BTreeSet, io::ErrorKind};

use tidemark_env::{
    Disk, MemoryDisk, RealDisk,
    state_file::{self, StateFileError},
};

fn on_both_disks(test: impl Fn(&dyn Disk)) {
    let folder = tempfile::tempdir().unwrap();
    test(&RealDisk::open(&folder.path().join("new/data")).unwrap());
    test(&MemoryDisk::default());
}

/// Everything that the file `f` can hold after `action` and a power loss.
fn outcomes(action: impl Fn(&MemoryDisk)) -> BTreeSet<Option<Vec<u8>>> {
    let outcome = |seed| {
        let disk = MemoryDisk::new(seed);
        action(&disk);
        disk.crash();
        disk.snapshot().remove("f")
    };
    (0..200).map(outcome).collect()
}

fn set<const N: usize>(contents: [Option<&str>; N]) -> BTreeSet<Option<Vec<u8>>> {
    contents.map(|text| text.map(Vec::from)).into()
}

#[test]
fn files_are_appended_read_and_truncated() {
    on_both_disks(|disk| {
        disk.create("a/b/log").unwrap().append(b"hello").unwrap();
        let file = disk.open("a/b/log").unwrap();
        file.truncate(4).unwrap();
        file.append(b"!").unwrap();
        assert_eq!((file.size().unwrap(), &file.read_at(2, 3).unwrap()[..]), (5, &b"ll!"[..]));
        assert_eq!(file.read_at(3, 3).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        assert_eq!(disk.read("a/none").unwrap_err().kind(), ErrorKind::NotFound);
    });
}

#[test]
fn mapped_bytes_are_aligned_and_outlive_their_file() {
    on_both_disks(|disk| {
        disk.replace("segment", b"old").unwrap();
        let mapped = disk.map("segment").unwrap();
        disk.create("segment").unwrap();
        assert!(disk.map("segment").unwrap().is_empty());
        disk.remove("segment").unwrap();
        assert_eq!((&mapped[..], mapped.as_ptr() as usize % 64), (&b"old"[..], 0));
    });
}

#[test]
fn folders_are_listed_in_order_and_removed_whole() {
    on_both_disks(|disk| {
        for path in ["b", "a/y", "a/x/1", "a.1"] {
            disk.create(path).unwrap();
        }
        disk.rename("b", "c/b").unwrap();
        assert_eq!(disk.list("").unwrap(), ["a", "a.1", "c"]);
        assert_eq!(disk.list("a").unwrap(), ["x", "y"]);
        for _ in 0..2 {
            disk.remove("a").unwrap();
        }
        assert!(disk.list("a").unwrap().is_empty());
        assert_eq!(disk.list("").unwrap(), ["a.1", "c"]);
    });
}

#[test]
fn no_path_leaves_the_data_folder() {
    on_both_disks(|disk| {
        for path in ["../x", "a/../../x", "a//b"] {
            assert_eq!(disk.create(path).err().unwrap().kind(), ErrorKind::InvalidInput);
        }
    });
}

#[test]
fn two_nodes_cannot_share_a_folder() {
    let folder = tempfile::tempdir().unwrap();
    let first = RealDisk::open(folder.path()).unwrap();
    first.remove("").unwrap();
    assert!(RealDisk::open(folder.path()).err().unwrap().to_string().contains("another node is using"));
    drop(first);
    assert!(RealDisk::open(folder.path()).is_ok());
}

#[test]
fn a_crash_loses_or_tears_only_what_was_not_synced() {
    let synced_file = |disk: &MemoryDisk| {
        let file = disk.create("f").unwrap();
        file.append(b"ab").unwrap();
        file.sync().unwrap();
        file
    };
    assert_eq!(outcomes(|disk| drop(synced_file(disk))), set([None, Some("ab")]));

    let durable_file = |disk: &MemoryDisk| (synced_file(disk), disk.sync_dir("").unwrap()).0;
    let torn = ["ab", "abc", "abcd", "abc\0", "ab\0\0"].map(Some);
    assert_eq!(outcomes(|disk| durable_file(disk).append(b"cd").unwrap()), set(torn));
    assert_eq!(outcomes(|disk| durable_file(disk).truncate(1).unwrap()), set([Some("a"), Some("ab")]));
    assert_eq!(outcomes(|disk| (durable_file(disk), disk.remove("f").unwrap()).1), set([None, Some("ab")]));
}

#[test]
fn a_replaced_file_is_old_or_new_whichever_step_fails() {
    for steps in 0..=5 {
        let seen = outcomes(|disk| {
            disk.replace("f", b"old").unwrap();
            disk.fail_after(steps);
            assert_eq!(disk.replace("f", b"new").is_ok(), steps == 5);
        });
        let allowed = if steps == 5 { set([Some("new")]) } else { set([Some("old"), Some("new")]) };
        assert!(seen.is_subset(&allowed), "{steps} steps: {seen:?}");
    }
}

#[test]
fn a_full_disk_takes_what_fits_and_a_crash_ends_open_files() {
    let disk = MemoryDisk::default();
    disk.set_capacity(3);
    let file = disk.create("f").unwrap();
    assert_eq!(file.append(b"hello").unwrap_err().kind(), ErrorKind::StorageFull);
    assert_eq!((file.size().unwrap(), disk.space().unwrap().free_bytes), (3, 0));
    disk.crash();
    assert!(file.sync().is_err());
}

#[test]
fn a_state_file_tells_damage_from_a_newer_format() {
    let disk = MemoryDisk::default();
    let load = |version| state_file::load::<String>(&disk, "state", version);
    assert_eq!(load(2).unwrap(), None);
    state_file::save(&disk, "state", 2, &"value").unwrap();
    assert_eq!(load(2).unwrap().unwrap(), "value");
    assert!(matches!(load(1), Err(StateFileError::Newer { found: 2, .. })));
    for bit in 0..disk.used_bytes() * 8 {
        disk.flip_bit("state", bit).unwrap();
        assert!(matches!(load(2), Err(StateFileError::Damaged { .. })), "bit {bit}");
        disk.flip_bit("state", bit).unwrap();
    }
}

#[cfg(target_os = "linux")]
#[test]
fn another_programs_use_of_a_mapped_file_changes_its_epoch() {
    let folder = tempfile::tempdir().unwrap();
    let disk = RealDisk::open(folder.path()).unwrap();
    disk.replace("f", b"contents").unwrap();
    let (_mapped, watch) = (disk.map("f").unwrap(), disk.watch("f").unwrap());
    let epoch = || {
        disk.foreign_writes();
        watch.epoch(Some(0))
    };
    let before = epoch().unwrap();
    assert_eq!(epoch(), Some(before));

    let reader = std::fs::File::open(folder.path().join("f")).unwrap();
    assert_eq!(epoch(), None);
    drop(reader);
    assert!(epoch().unwrap() > before && !watch.was_written());

    std::fs::write(folder.path().join("f"), b"Contents").unwrap();
    assert!(disk.foreign_writes() > 0 && watch.was_written());
}

#[test]
fn a_file_is_allocated_and_shrinks_again() {
    on_both_disks(|disk| {
        let file = disk.create("room").unwrap();
        file.allocate(10_000).unwrap();
        file.allocate(5_000).unwrap();
        assert_eq!(file.size().unwrap(), 10_000);
        file.truncate(4_000).unwrap();
        assert_eq!(file.size().unwrap(), 4_000);
    });
}

#[test]
fn what_a_failed_sync_covered_is_only_in_the_cache() {
    let disk = MemoryDisk::default();
    let file = disk.create("f").unwrap();
    file.append(b"ab").and_then(|()| file.sync()).and_then(|()| file.append(b"c")).unwrap();
    disk.fail_after(0);
    file.sync().unwrap_err();
    disk.fail_after(u64::MAX);
    file.sync().unwrap();
    assert_eq!(&disk.read("f").unwrap()[..], b"abc");
    file.forget_cached().unwrap();
    assert_eq!(&disk.read("f").unwrap()[..], b"ab\0");
}

#[test]
fn reporting_uses_does_not_look_like_another_programs_read() {
    let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let disk = RealDisk::open(folder.path()).unwrap();
    disk.replace("f", &[7; 20_000]).unwrap();
    let Some(file) = disk.open_uncached("f") else {
        return eprintln!("skipped: this file system has no reads past its cache");
    };
    let watch = disk.watch("f").unwrap();
    let before = watch.epoch(Some(0));
    file.report_uses([0..4096, 8192..20_000].into_iter());
    disk.foreign_writes();
    assert_eq!(watch.epoch(Some(0)), before);
}
