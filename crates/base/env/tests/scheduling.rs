//! Searches taking turns on real threads, and in a simulation.

use std::{
    cell::Cell,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    time::Duration,
};

use parking_lot::Mutex;
use tidemark_core::Stake;
use tidemark_env::{Batch, Env, Kind, Lane, MemoryDisk, Testbed, Unserved};
use tokio::time::{Instant, sleep};

type Stop<'a> = &'a dyn Fn() -> bool;

fn with_cores(cores: usize) -> Env {
    Env::real_with(Arc::new(MemoryDisk::default()), cores)
}

fn far_off() -> Instant {
    Instant::now() + Duration::from_secs(600)
}

fn endless(stop: Stop<'_>) {
    while !stop() {}
}

async fn until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(Duration::from_millis(1)).await;
    }
}

/// Asks again after a refusal, which a test machine that stalls can cause.
async fn served(env: &Env, job: impl FnOnce(Stop<'_>) -> u32 + Clone + Send + 'static) -> u32 {
    loop {
        match env.schedule(Kind::Search, far_off(), job.clone()).await {
            Err(Unserved::Overloaded) => sleep(Duration::from_millis(1)).await,
            outcome => return outcome.unwrap(),
        }
    }
}

#[tokio::test]
async fn short_jobs_pass_endless_ones_which_start_once_and_end_with_their_caller() {
    for cores in [1, 2] {
        let (env, starts) = (with_cores(cores), Arc::new(AtomicUsize::new(0)));
        let job = |number| {
            let starts = starts.clone();
            (number, Stake::CLUSTER, move |stop: Stop<'_>| {
                starts.fetch_add(1, SeqCst);
                endless(stop);
            })
        };
        let long = Batch::default();
        env.schedule_all(&long, Kind::Search, far_off(), (0..16).map(job));
        for number in 0..20 {
            assert_eq!(served(&env, move |_| number).await, number);
        }
        until(|| starts.load(SeqCst) == 16).await;
        drop(long);
        until(|| Arc::strong_count(&starts) == 1).await;
        assert_eq!((starts.load(SeqCst), env.load(Lane::Search).queued), (16, 0));
    }
}

#[tokio::test]
async fn a_job_stops_at_its_deadline_and_a_late_one_never_starts() {
    let env = with_cores(1);
    let soon = Instant::now() + Duration::from_millis(30);
    assert_eq!(env.schedule(Kind::Search, soon, endless).await, Err(Unserved::DeadlinePassed));
    assert_eq!(
        env.schedule(Kind::Lookup, soon, |_| panic!("it ran")).await,
        Err::<(), _>(Unserved::DeadlinePassed)
    );
}

#[tokio::test]
async fn a_batch_gives_its_quick_results_without_waiting_for_a_slow_job() {
    let env = with_cores(1);
    let job = |number| {
        move |stop: Stop<'_>| {
            while number == 0 && !stop() {}
            number
        }
    };
    let (batch, mut results) = (Batch::default(), Vec::new());
    env.schedule_all(
        &batch,
        Kind::Search,
        far_off(),
        (0..3).map(|number| (number, Stake::CLUSTER, job(number))),
    );
    while results.len() < 2 {
        sleep(Duration::from_millis(1)).await;
        results.extend(batch.take());
    }
    results.sort_by_key(|(number, _)| *number);
    assert_eq!(results, [(1, Ok(1)), (2, Ok(2))]);
}

#[tokio::test]
async fn what_cannot_start_in_time_is_refused_while_the_rest_still_waits() {
    let env = with_cores(1);
    let (release, released) = mpsc::channel();
    let released = Arc::new(Mutex::new(released));
    let job = |number| {
        let released = released.clone();
        (number, Stake::CLUSTER, move |_: Stop<'_>| released.lock().recv().is_err())
    };
    let batch = Batch::default();
    env.schedule_all(&batch, Kind::Search, far_off(), (0..1000).map(job));
    let refused = batch.take();
    assert!(refused.iter().all(|(_, result)| *result == Err(Unserved::Overloaded)));
    assert!((500..1000).contains(&refused.len()) && env.load(Lane::Search).wait > Duration::from_millis(100));
    drop::<mpsc::Sender<()>>(release);
    batch.ended().await;
    let answered = batch.take();
    assert!(answered.iter().all(|(_, result)| *result == Ok(true)));
    assert_eq!((refused.len() + answered.len(), batch.take()), (1000, vec![]));
}

#[tokio::test]
async fn a_job_that_is_parked_with_a_lock_runs_when_the_others_wait_for_it() {
    let (env, lock) = (with_cores(1), Arc::new(Mutex::new(0)));
    let job = |number| {
        let lock = lock.clone();
        (number, Stake::CLUSTER, move |stop: Stop<'_>| {
            let (mut count, began) = (lock.lock(), Instant::now());
            while began.elapsed() < Duration::from_millis(10) && !stop() {}
            *count += 1;
        })
    };
    let batch = Batch::default();
    env.schedule_all(&batch, Kind::Search, far_off(), (0..4).map(job));
    batch.ended().await;
    assert_eq!(*lock.lock(), 4);
}

#[tokio::test(start_paused = true)]
async fn in_a_simulation_the_seed_decides_the_order_and_deadlines_hold() {
    let run = async |seed| {
        let bed = Testbed::new(seed);
        bed.speed("a:1").set_cpu_time(Duration::from_millis(100));
        let deadline = Instant::now() + Duration::from_millis(25);
        let (batch, jobs) =
            (Batch::default(), (0..20).map(|number| (number, Stake::CLUSTER, |_: Stop<'_>| ())));
        bed.env("a:1").schedule_all(&batch, Kind::Search, deadline, jobs);
        batch.ended().await;
        batch.take()
    };
    let results = run(1).await;
    assert!(results == run(1).await && results != run(2).await);
    assert!(
        [Ok(()), Err(Unserved::DeadlinePassed)].iter().all(|kind| results.iter().any(|(_, it)| it == kind))
    );
}

#[tokio::test]
async fn parked_threads_give_up_their_free_memory_only_when_they_are_many() {
    thread_local!(static HAS_RELEASED: Cell<bool> = const { Cell::new(false) });
    tidemark_env::release_memory_by(|| HAS_RELEASED.set(true));
    for (jobs, is_expected) in [(8, false), (48, true)] {
        let env = with_cores(1);
        let started = Arc::new(AtomicUsize::new(0));
        let reports = Arc::new(Mutex::new(Vec::new()));
        let job = |number| {
            let started = started.clone();
            let reports = reports.clone();
            (number, Stake::CLUSTER, move |stop: Stop<'_>| {
                started.fetch_add(1, SeqCst);
                let is_due = || started.load(SeqCst) == jobs && (HAS_RELEASED.get() || !is_expected);
                while !is_due() && !stop() {}
                reports.lock().push(HAS_RELEASED.get());
                endless(stop);
            })
        };
        let batch = Batch::default();
        env.schedule_all(&batch, Kind::Lookup, far_off(), (0..jobs as u16).map(job));
        until(|| reports.lock().len() == jobs).await;
        assert_eq!(*reports.lock(), vec![is_expected; jobs]);

        // After the rush, the threads that go on working soon keep theirs.
        drop(batch);
        until(|| Arc::strong_count(&reports) == 1).await;
        let (later, mut released) = (Batch::default(), 0);
        for _ in 0..100 {
            let job = |_: Stop<'_>| HAS_RELEASED.replace(false);
            env.schedule_all(&later, Kind::Lookup, far_off(), [(0, Stake::CLUSTER, job)]);
            later.ended().await;
            released += usize::from(later.take()[0].1 == Ok(true));
            sleep(Duration::from_millis(1)).await;
        }
        assert!(released <= jobs, "{released}");
    }
}

#[tokio::test]
async fn parked_jobs_share_a_gibibyte_which_shuts_out_neither_the_oldest_nor_a_small_one() {
    for (sizes_mib, expected) in [([400, 400, 400, 1], [2]), ([4000, 3, 1, 1], [1])] {
        let (env, jobs, mut refused) = (with_cores(1), Batch::default(), Vec::new());
        for (number, mib) in (0..).zip(sizes_mib) {
            let has_lasted = Arc::new(AtomicUsize::new(0));
            let noted = has_lasted.clone();
            let job = move |stop: Stop<'_>| {
                tidemark_env::note_allocated(mib << 20);
                noted.store(1, SeqCst);
                // Its turn is over by then.
                std::thread::sleep(Duration::from_millis(25));
                while !stop() {
                    noted.store(2, SeqCst);
                }
            };
            env.schedule_all(&jobs, Kind::Search, far_off(), [(number, Stake::CLUSTER, job.clone())]);
            while has_lasted.load(SeqCst) < 2 && !refused.contains(&number) {
                sleep(Duration::from_millis(1)).await;
                for (number, outcome) in jobs.take() {
                    assert_eq!((outcome, has_lasted.load(SeqCst)), (Err(Unserved::Overloaded), 1));
                    refused.push(number);
                }
            }
        }
        assert_eq!(refused, expected);
    }
}
