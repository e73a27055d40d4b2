//! What the guard verifies, and when.

use std::{
    cell::Cell,
    sync::{Arc, Once, OnceLock},
};

use tidemark_env::{Disk, MemoryDisk};
use tidemark_segment::{
    Guard, GuardedFile, Paged, SectionWriter, Sections, checked, checked_apart, checked_in_order,
    verify_reads,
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

/// Returns how often the job was begun.
fn runs_of(guard: &Arc<Guard>, job: impl Fn()) -> usize {
    let mut runs = 0;
    checked(|| {
        guard.trusting(|| {
            runs += 1;
            job()
        })
    });
    runs
}

#[test]
fn a_trusting_job_is_refused_exactly_if_one_of_its_blocks_goes_bad_before_its_end() {
    let damages = [MemoryDisk::rot_bit, MemoryDisk::flip_bit];
    for (damage, bad) in damages.into_iter().flat_map(|damage| [(damage, 0), (damage, 1)]) {
        for step in 0..3 {
            let disk = disk_with_file(true);
            let ((guard, _file, rows), next) = (open(&disk).unwrap(), Cell::new(0));
            assert_eq!(runs_of(&guard, || _ = rows.read(0..1)), 1);
            let take_step = || {
                if next.replace(next.get() + 1) == step {
                    damage(&disk, "file", 8 * (bad * BLOCK) as u64).unwrap();
                }
            };
            take_step();
            let runs = runs_of(&guard, || {
                take_step();
                rows.with_rows(&[3], 8);
                take_step();
            });
            assert_eq!((runs, guard.damaged().is_some()), (2, bad == 0), "step {step}");
        }
    }
}

#[test]
fn an_overtaken_job_shares_nothing_until_damage_is_recorded() {
    let disk = disk_with_file(true);
    let (guard, _file, rows) = open(&disk).unwrap();
    let (once, was_found) = (Once::new(), OnceLock::new());
    let runs = runs_of(&guard, || {
        once.call_once(|| disk.rot_bit("file", 0).unwrap());
        rows.read(0..1);
        verify_reads();
        was_found.get_or_init(|| guard.damaged().is_some());
    });
    assert_eq!((runs, was_found.get()), (2, Some(&true)));
}

#[test]
fn a_job_apart_takes_notes_within_a_trusting_one() {
    let disk = disk_with_file(true);
    let ((guard, _file, rows), once, was_found) = (open(&disk).unwrap(), Once::new(), OnceLock::new());
    runs_of(&guard, || {
        once.call_once(|| disk.rot_bit("file", 0).unwrap());
        checked_apart(|| rows.read(0..1).len());
        was_found.get_or_init(|| guard.damaged().is_some());
    });
    assert_eq!(was_found.get(), Some(&true));
}

#[test]
fn a_file_that_is_closed_after_a_page_in_overtakes_its_job() {
    let disk = disk_with_file(true);
    let (guard, file, rows) = open(&disk).unwrap();
    let open = Cell::new(Some((file, rows)));
    let runs = runs_of(&guard, || {
        disk.rot_bit("file", 0).unwrap();
        open.take().inspect(|(_, rows)| _ = rows.read(0..1));
    });
    assert_eq!(runs, 2);
}

#[test]
fn few_jobs_run_twice_however_often_pages_come_in() {
    let disk = disk_with_file(true);
    let (guard, file, rows) = open(&disk).unwrap();
    let run = |pages_in: bool| {
        file.verify_cached();
        let once = Once::new();
        runs_of(&guard, || {
            rows.read(0..1);
            once.call_once(|| _ = pages_in.then(|| disk.rot_bit("other", 0).unwrap()));
        })
    };
    let second_runs = (0..10_000).filter(|_| run(true) == 2).count();
    assert!((1..200).contains(&second_runs), "{second_runs}");
    (0..1000).for_each(|_| assert_eq!(run(false), 1));
    assert_eq!(run(true), 2, "jobs trust again");
}
