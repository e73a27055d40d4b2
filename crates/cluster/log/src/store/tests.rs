use std::time::Duration;

use futures::future;
use proptest::{collection::vec, prelude::*};
use tidemark_core::{DocKey, PutStamp, Revision, record::Put};
use tidemark_env::{Disk, Testbed};

use super::*;

const NODE: &str = "log:1";
const INDEX: Index = Index::Token;
const FIRST_FILE: &str = "batches/token/000000000000.batches";

fn id(number: u8) -> BatchId {
    BatchId([number; 16])
}

/// Ten puts of `bytes` each. It expires at commit `number`.
fn batch(number: u8, bytes: usize) -> Bytes {
    let put = |place: u8| {
        let id = format!("{number}-{place}");
        Put {
            key: DocKey::of(&id),
            id,
            revision: Revision(1),
            stamp: PutStamp::ZERO,
            content: vec![place; bytes].into(),
        }
    };
    batch::encode(id(number), Commit(number.into()), &(0..10).map(put).collect::<Vec<_>>(), &[]).unwrap()
}

async fn open(bed: &Testbed) -> BatchStore {
    let env = bed.env(NODE);
    BatchStore::open(&env, Arc::new(Archive::open(env.disk()).unwrap()), INDEX).await.unwrap()
}

async fn whole(store: &BatchStore, number: u8) -> Option<Bytes> {
    let slice = store.fetch(&[id(number)], SlotRange::ALL, None).await.remove(0)?;
    Some([slice.head, slice.runs].concat().into())
}

async fn settle() {
    tokio::time::sleep(Duration::from_millis(1)).await;
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_at_any_step_keeps_every_acknowledged_batch() {
    for (seed, steps) in (0..20).flat_map(|seed| (0..16).map(move |steps| (seed, steps))) {
        let bed = Testbed::new(seed);
        let store = open(&bed).await;
        bed.disk(NODE).fail_after(steps);
        let mut outcomes = Vec::new();
        for group in [0..3, 3..6, 6..9] {
            outcomes.extend(future::join_all(group.map(|number| store.store(batch(number, 500)))).await);
        }
        assert!(steps < 15 || outcomes.iter().all(Result::is_ok), "batches did not share their syncs");
        bed.crash(NODE);

        let store = open(&bed).await;
        store.store(batch(9, 500)).await.unwrap();
        for (number, outcome) in (0..).zip(outcomes.iter().chain([&Ok(())])) {
            let kept = whole(&store, number).await;
            assert!(
                kept == Some(batch(number, 500)) || (kept.is_none() && outcome.is_err()),
                "{seed} {steps}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn older_files_leave_the_cache_and_can_still_be_read() {
    let bed = Testbed::new(1);
    let store = open(&bed).await;
    // Two fill a file.
    let put_bytes = 1_700_000;
    for number in 0..5 {
        store.store(batch(number, put_bytes)).await.unwrap();
    }
    let newest_bytes: usize = (2..5).map(|number| batch(number, put_bytes).len()).sum();
    assert_eq!(bed.disk(NODE).cached_bytes(), newest_bytes as u64);
    assert!(whole(&store, 0).await == Some(batch(0, put_bytes)));
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_a_start_finds_survives_a_power_loss_even_if_its_sync_failed() {
    for (seed, steps, goes_on) in
        (0..10).flat_map(|seed| (0..8).flat_map(move |steps| [false, true].map(|on| (seed, steps, on))))
    {
        let bed = Testbed::new(seed);
        let store = open(&bed).await;
        bed.disk(NODE).fail_after(steps);
        for number in 0..2 {
            let _ = store.store(batch(number, 500)).await;
        }
        bed.disk(NODE).fail_after(u64::MAX);
        if goes_on {
            store.store(batch(2, 500)).await.unwrap();
        }
        bed.kill(NODE);

        let held = |store: BatchStore| [0, 1, 2].map(|number| store.contains(id(number)));
        let found = held(open(&bed).await);
        bed.crash(NODE);
        let kept = held(open(&bed).await);
        assert!(found.iter().zip(kept).all(|(found, kept)| kept || !found), "{seed} {steps} {goes_on}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flipped_bit_costs_only_its_own_batch() {
    let size = batch(0, 8).len() as u64;
    for (bit, while_running) in (size * 8..size * 16).step_by(13).zip([false, true].into_iter().cycle()) {
        let bed = Testbed::new(bit);
        let store = open(&bed).await;
        future::try_join_all((0..3).map(|number| store.store(batch(number, 8)))).await.unwrap();
        bed.crash(NODE);
        let running = if while_running { Some(open(&bed).await) } else { None };
        bed.disk(NODE).flip_bit(FIRST_FILE, bit).unwrap();
        let store = match running {
            Some(store) => store,
            None => open(&bed).await,
        };

        let kept = future::join_all((0..3).map(|number| whole(&store, number))).await;
        assert_eq!(kept, [Some(batch(0, 8)), None, Some(batch(2, 8))]);
        assert_eq!((store.contains(id(1)), store.damaged()), (false, u64::from(while_running)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_damaged_on_its_way_is_refused() {
    let store = open(&Testbed::new(1)).await;
    let mut damaged = batch(1, 100).to_vec();
    damaged[500] ^= 1;
    assert!(matches!(store.store(damaged.into()).await, Err(Refusal::Invalid(_))));
    assert_eq!(store.disk_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_filling_disk_keeps_its_reserve_and_recovers_when_batches_are_released() {
    let bed = Testbed::new(1);
    let disk = bed.disk(NODE);
    disk.set_capacity(800_000);
    let store = open(&bed).await;
    let mut stored = 0;
    while store.store(batch(stored, 1000)).await.is_ok() {
        stored += 1;
    }
    assert_eq!(store.store(batch(stored, 1000)).await, Err(Refusal::DiskFull));
    assert!((100_000..120_000).contains(&disk.space().unwrap().free_bytes));

    store.release((1..stored).map(id));
    settle().await;
    assert_eq!(whole(&store, 0).await, Some(batch(0, 1000)));
    store.release([id(0)]);
    settle().await;
    assert_eq!((disk.used_bytes(), store.disk_bytes()), (0, 0));
    store.store(batch(stored, 1000)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn large_batches_roll_files_and_come_back_in_bounded_replies() {
    let bed = Testbed::new(1);
    let store = open(&bed).await;
    for number in 0..12 {
        store.store(batch(number, 300_000)).await.unwrap();
    }
    store.store(batch(12, 6_700_000)).await.unwrap();
    assert_eq!(bed.disk(NODE).list("batches/token").unwrap().len(), 2);
    assert_eq!(store.fetch(&(0..13).map(id).collect::<Vec<_>>(), SlotRange::ALL, None).await.len(), 2);
    assert!(whole(&store, 12).await == Some(batch(12, 6_700_000)));
}

#[tokio::test(start_paused = true)]
async fn each_expired_batch_is_named_once() {
    let store = open(&Testbed::new(1)).await;
    future::try_join_all((1..4).map(|number| store.store(batch(number, 1)))).await.unwrap();
    assert_eq!(store.take_expired(Commit(2)), [id(1), id(2)]);
    assert_eq!(store.take_expired(Commit(3)), [id(3)]);
    store.renew_expiries();
    assert_eq!(store.take_expired(Commit(1)), [id(1)]);
}

proptest! {
    #[test]
    fn batches_are_found_among_any_noise(noise in vec(vec(any::<u8>(), 0..100), 1..6), torn in 0..300usize) {
        let bed = Testbed::new(1);
        let file = bed.disk(NODE).create(FIRST_FILE).unwrap();
        for (number, noise) in (0..).zip(&noise) {
            file.append(&[&batch(99, 8)[..torn], noise, &batch(number, 8)].concat()).unwrap();
        }
        let disk = Arc::new(bed.disk(NODE));
let archive = Arc::new(Archive::open(disk.clone()).unwrap());
let (catalog, _) = Folder::new(disk, archive, INDEX).recover().unwrap();
        prop_assert!((0..noise.len() as u8).all(|number| catalog.get(id(number)).is_some()));
        prop_assert!(catalog.get(id(99)).is_none());
    }
}

#[tokio::test(start_paused = true)]
async fn an_unreadable_batch_is_not_held_but_is_kept_in_case_that_passes() {
    let bed = Testbed::new(1);
    open(&bed).await.store(batch(1, 100)).await.unwrap();
    bed.kill(NODE);
    let store = open(&bed).await;
    bed.disk(NODE).set_bad_sector(FIRST_FILE, Some(10)).unwrap();
    assert_eq!(whole(&store, 1).await, None);
    assert_eq!((store.contains(id(1)), store.damaged()), (false, 1));
    settle().await;
    bed.disk(NODE).set_bad_sector(FIRST_FILE, None).unwrap();
    assert_eq!(whole(&store, 1).await, Some(batch(1, 100)));
    assert!(store.contains(id(1)));
}

#[tokio::test(start_paused = true)]
async fn a_file_whose_removal_failed_goes_once_the_disk_works() {
    // The disk fails as a file is released, or at each step of making one.
    for changes in [None, Some(1), Some(2), Some(3)] {
        let bed = Testbed::new(1);
        let store = open(&bed).await;
        changes.inspect(|&changes| bed.disk(NODE).fail_after(changes));
        assert_eq!(store.store(batch(1, 100)).await.is_ok(), changes.is_none());
        bed.disk(NODE).fail_after(0);
        store.release([id(1)]);
        settle().await;
        assert!(store.has_released_files().unwrap());
        bed.disk(NODE).stop_failing();
        tokio::time::sleep(Duration::from_secs(10)).await;
        assert!(!store.has_released_files().unwrap(), "{changes:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_batch_that_was_never_ordered_keeps_little_of_a_small_disk() {
    let bed = Testbed::new(1);
    let (store, disk) = (open(&bed).await, bed.disk(NODE));
    disk.set_capacity(1 << 20);
    let mut stored = 0;
    while store.store(batch(stored, 1000)).await.is_ok() {
        stored += 1;
    }
    assert!(disk.used_bytes() > 800 << 10);
    store.release((0..stored - 1).map(id));
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(disk.used_bytes() < 32 << 10, "{} bytes stay", disk.used_bytes());
    assert_eq!(whole(&store, stored - 1).await, Some(batch(stored - 1, 1000)));
}
