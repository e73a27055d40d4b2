use std::sync::Arc;

use openraft::{
    EntryPayload, RaftSnapshotBuilder, StorageError,
    storage::{RaftLogStorage, RaftStateMachine},
    testing::log::{StoreBuilder, Suite},
};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tidemark_env::{Disk, MemoryDisk, Testbed};

use super::*;
use crate::{
    StateMachine,
    messages::Lineage,
    raft::{self, Ballot, Entry, LogId, Name, Types},
};

const NODE: &str = "a:1";
const SEGMENT_BYTES: u64 = 200;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Nothing;

impl StateMachine for Nothing {
    type Command = ();
    type Output = ();

    fn apply(&mut self, (): ()) {}
}

impl From<u64> for Name {
    fn from(number: u64) -> Self {
        Self(number.to_string().into())
    }
}

async fn open(testbed: &Testbed) -> Result<Storage, StateFileError> {
    Storage::open(&testbed.env(NODE), GroupId::Map, Arc::new(RwLock::new(Nothing)), SEGMENT_BYTES).await
}

fn entry(term: u64, index: u64) -> Entry {
    let log_id = LogId::new(Ballot { term, node_id: 1.into() }, index);
    Entry {
        log_id,
        payload: EntryPayload::Normal(crate::format::encode::<Nothing>(
            Default::default(),
            &[index as u8; 17],
        )),
    }
}

async fn append(storage: &Storage, entry: Entry) {
    let found = |head: &mut Head| head.lineage = Some(Lineage { era: 0, cluster: 1 });
    storage.log.save(Some(Change::Append(vec![entry])), found).await.unwrap();
}

fn ids(storage: &Storage) -> Vec<LogId> {
    storage.log.contents().entries.values().map(|entry| entry.log_id.clone()).collect()
}

/// A stopped node with eight entries in several segments.
async fn written() -> Testbed {
    let testbed = Testbed::new(1);
    let storage = open(&testbed).await.unwrap();
    for index in 0..8 {
        append(&storage, entry(1, index)).await;
    }
    testbed.kill(NODE);
    testbed
}

fn files(disk: &MemoryDisk) -> Vec<String> {
    disk.list("raft/map").unwrap().iter().map(|name| format!("raft/map/{name}")).collect()
}

struct Fresh;

impl StoreBuilder<Types, Log, Machine, Testbed> for Fresh {
    async fn build(&self) -> Result<(Testbed, Log, Machine), StorageError<Types>> {
        let testbed = Testbed::new(1);
        let Storage { log, machine } = open(&testbed).await.unwrap();
        Ok((testbed, log, machine))
    }
}

#[tokio::test(start_paused = true)]
async fn passes_the_suite_of_openraft() {
    raft::seeded(1, Suite::test_all(Fresh)).await.unwrap();
}

/// Takes one step of a script that appends, truncates, snapshots and purges.
async fn play(storage: &Storage, step: u64) {
    let (mut log, mut machine) = (storage.log.clone(), storage.machine.clone());
    match step {
        0..6 => append(storage, entry(1, step)).await,
        6 => log.truncate_after(Some(entry(1, 3).log_id)).await.unwrap(),
        7..10 => append(storage, entry(2, step - 3)).await,
        10 => {
            machine.apply(futures::stream::iter([Ok((entry(2, 5), None))])).await.unwrap();
            machine.get_snapshot_builder().await.build_snapshot().await.unwrap();
        }
        11 => {
            log.purge(entry(2, 5).log_id).await.unwrap();
            log.flush().await.unwrap();
        }
        _ => append(storage, entry(2, step - 5)).await,
    }
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_at_any_point_keeps_every_finished_step_and_is_never_taken_for_damage() {
    for (changes, seed) in (0..100).flat_map(|changes| (0..8).map(move |seed| (changes, seed))) {
        let testbed = Testbed::new(seed);
        let storage = open(&testbed).await.unwrap();
        testbed.disk(NODE).fail_after(changes);
        let (mut before, mut finished) = (Vec::new(), true);
        for step in 0..15 {
            before = ids(&storage);
            finished = tokio::time::timeout(raft::LEASE, play(&storage, step)).await.is_ok();
            if !finished {
                break;
            }
        }
        assert!(finished || changes < 99, "the script has more steps than are tried");
        testbed.crash(NODE);
        let reopened = ids(&open(&testbed).await.unwrap());
        assert!(
            reopened == ids(&storage) || (!finished && reopened == before),
            "{changes} changes, seed {seed}"
        );
        assert!(testbed.disk(NODE).list("raft/map.aside").unwrap().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn no_flipped_bit_passes_for_a_shorter_log() {
    let testbed = written().await;
    let (disk, mut harmless) = (testbed.disk(NODE), 0);
    let sound = disk.snapshot();
    for file in files(&disk) {
        disk.restore(&sound);
        for bit in (0..8 * disk.read(&file).unwrap().len() as u64).step_by(3) {
            disk.restore(&sound);
            disk.flip_bit(&file, bit).unwrap();
            let storage = open(&testbed).await.unwrap();
            if ids(&storage).len() == 8 {
                harmless += 1;
            } else {
                assert_eq!(
                    (ids(&storage).len(), &storage.log.contents().head),
                    (0, &Head::default()),
                    "{file}, {bit}"
                );
                assert!(files(&disk).is_empty() && !disk.list("raft/map.aside").unwrap().is_empty());
            }
            testbed.kill(NODE);
        }
    }
    assert!((1..=54).contains(&harmless), "only the last, empty frame may be dropped: {harmless}");
}

#[tokio::test(start_paused = true)]
async fn a_missing_segment_is_damage() {
    for missing in 0..2 {
        let testbed = written().await;
        let disk = testbed.disk(NODE);
        disk.remove(&files(&disk)[missing]).unwrap();
        assert_eq!(open(&testbed).await.unwrap().log.contents().head, Head::default());
    }
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_while_setting_damage_aside_leaves_no_part_of_the_log() {
    for changes in 0..25 {
        let testbed = written().await;
        let disk = testbed.disk(NODE);
        disk.flip_bit(&files(&disk)[1], 300).unwrap();
        disk.fail_after(changes);
        let _ = open(&testbed).await;
        testbed.crash(NODE);
        assert_eq!(open(&testbed).await.unwrap().log.contents().head, Head::default(), "{changes} changes");
    }
}

#[tokio::test(start_paused = true)]
async fn a_newer_format_is_refused_and_left_alone_even_beside_damage() {
    for newer in ["raft/map/snapshot", "raft/map/000000000002.log"] {
        let testbed = written().await;
        let disk = testbed.disk(NODE);
        disk.flip_bit(files(&disk).last().unwrap(), 3).unwrap();
        state_file::save(&disk, newer, FORMAT_VERSION.readable() + 1, &()).unwrap();
        let before = files(&disk);
        assert!(matches!(open(&testbed).await, Err(StateFileError::Newer { .. })), "{newer}");
        assert_eq!(files(&disk), before);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_to_a_full_disk_waits_for_room() {
    for room in (0..120).step_by(7) {
        let testbed = written().await;
        let disk = testbed.disk(NODE);
        disk.set_capacity(disk.used_bytes() + room);
        let storage = open(&testbed).await.unwrap();
        let make_room = async {
            tokio::time::sleep(raft::LEASE).await;
            assert!(storage.log.is_stalled());
            disk.set_capacity(u64::MAX);
        };
        let write = async {
            append(&storage, entry(1, 8)).await;
            append(&storage, entry(1, 9)).await;
        };
        tokio::join!(make_room, write);
        testbed.crash(NODE);
        assert_eq!(ids(&open(&testbed).await.unwrap()).len(), 10);
    }
}

#[tokio::test(start_paused = true)]
async fn the_machine_is_returned_only_once_a_slow_snapshot_has_been_installed() {
    let testbed = Testbed::new(1);
    let storage = open(&testbed).await.unwrap();
    let mut lent = storage.machine.lend().await;
    let mut snapshot = lent.get_snapshot_builder().await.build_snapshot().await.unwrap();
    snapshot.meta.last_log_id = Some(entry(1, 5).log_id);
    testbed.speed(NODE).set_disk_time(std::time::Duration::from_secs(5));
    tokio::spawn(async move { lent.install_snapshot(&snapshot.meta, snapshot.snapshot).await });
    storage.machine.until_returned().await;
    assert_eq!(storage.machine.applied().log_id, Some(entry(1, 5).log_id));
}
