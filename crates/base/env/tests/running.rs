//! Lanes on real threads, and nodes on the testbed.

use std::{
    sync::{Arc, mpsc},
    time::Duration,
};

use futures::FutureExt;
use tidemark_core::Index;
use tidemark_env::{Env, Lane, MemoryDisk, Testbed, URGENT_BACKLOG};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, sleep, timeout},
};

fn one_core() -> Env {
    Env::real_with(Arc::new(MemoryDisk::default()), 1)
}

#[tokio::test]
async fn a_stuck_lane_holds_up_no_other_and_skips_jobs_that_were_dropped() {
    let (env, stuck) = (one_core(), Lane::Apply(Index::Dense));
    let (release, released) = mpsc::channel();
    let mut blocker = Box::pin(env.run(stuck, move || released.recv().unwrap()));
    assert!((&mut blocker).now_or_never().is_none());
    let (mark, marks) = mpsc::channel();
    assert!(env.run(stuck, move || mark.send(())).now_or_never().is_none());

    for lane in Lane::all().filter(|lane| *lane != stuck) {
        assert_eq!(
            env.run(lane, || std::thread::current().name().map(String::from)).await,
            Some(lane.to_string())
        );
    }
    assert!(env.load(stuck).queued >= 1);
    release.send(()).unwrap();
    blocker.await;
    env.run(stuck, || ()).await;
    assert_eq!(marks.try_recv(), Err(mpsc::TryRecvError::Disconnected));
}

#[tokio::test]
async fn a_panic_reaches_the_caller_and_the_lane_lives_on() {
    let env = one_core();
    let caller = env.clone();
    assert!(
        tokio::spawn(async move { caller.run(Lane::Search, || panic!("a broken job")).await }).await.is_err()
    );
    assert_eq!(env.run(Lane::Search, || 7).await, 7);
}

const APPLY: Lane = Lane::Apply(Index::Keyword);

/// Runs a job that applies for this much CPU time while searches queue. Returns when it began.
async fn apply_while_searches_queue(env: &Env, cpu: Duration) -> Instant {
    let (started, has_started) = tokio::sync::oneshot::channel();
    let (release, released) = mpsc::channel();
    let clock = env.clone();
    let first = env.run(APPLY, move || {
        let began = Instant::now();
        started.send(()).unwrap();
        released.recv().unwrap();
        let until = clock.thread_cpu_time() + cpu;
        while clock.thread_cpu_time() < until {}
        began
    });
    let crowd = async {
        has_started.await.unwrap();
        let search = || env.run(Lane::Search, || std::thread::sleep(Duration::from_millis(20)));
        tokio::join!(search(), search(), search());
        release.send(()).unwrap();
    };
    tokio::join!(first, crowd).0
}

/// Queues a search that holds its core until the sender is dropped.
fn hold_a_core(env: &Env) -> (mpsc::Sender<()>, impl Future) {
    let (release, released) = mpsc::channel();
    let mut search = Box::pin(env.run(Lane::Search, move || released.recv()));
    assert!((&mut search).now_or_never().is_none());
    (release, search)
}

#[tokio::test]
async fn applying_rests_after_a_job_during_which_searches_queued() {
    let env = one_core();
    let first_began = apply_while_searches_queue(&env, Duration::from_millis(135)).await;
    let _search = hold_a_core(&env);
    // The job used 135 ms of the one core: its share of 900 ms, of which 500 are on credit.
    assert!(env.run(APPLY, Instant::now).await - first_began >= Duration::from_millis(390));
}

#[tokio::test]
async fn upkeep_stands_while_searches_queue_and_yet_has_its_turn() {
    let env = one_core();
    let _searches = [(); 3].map(|()| hold_a_core(&env));
    sleep(Duration::from_millis(20)).await;
    let own = env.clone();
    let job = move || {
        let began = Instant::now();
        own.as_upkeep(0.0, || {
            std::thread::sleep(Duration::from_millis(2));
            tidemark_env::give_way();
        });
        began.elapsed()
    };
    // A tenth of a core is a turn of 20 ms after 180. With no turn, it would stand until its share was whole, after 20 s.
    let stood = env.run(Lane::Compact(Index::Dense), job).await;
    assert!((Duration::from_millis(180)..Duration::from_secs(10)).contains(&stood), "{stood:?}");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn upkeep_ranks_below_searches_and_those_below_applying() {
    let env = one_core();
    let nice = |lane| env.run(lane, || rustix::process::getpriority_process(None).unwrap());
    let (search, apply) = (nice(Lane::Search).await, nice(APPLY).await);
    assert!(search > apply && nice(Lane::Move).await == apply);
    assert!(nice(Lane::Background).await > search && nice(Lane::Compact(Index::Dense)).await > search);
}

#[tokio::test]
async fn urgent_upkeep_takes_a_core_from_the_searches_and_gives_it_back() {
    let env = one_core();
    let searches = [(); 3].map(|()| hold_a_core(&env));
    sleep(Duration::from_millis(20)).await;
    let own = env.clone();
    let job = move || {
        own.as_upkeep(URGENT_BACKLOG, || {
            std::thread::sleep(Duration::from_millis(2));
            let asked = Instant::now();
            tidemark_env::give_way();
            asked
        })
    };
    let lent = env.run(Lane::Background, job).await;
    drop(searches);
    let mut next = Box::pin(env.run(Lane::Search, Instant::now));
    let began = loop {
        env.load(Lane::Search);
        if let Ok(began) = timeout(Duration::from_millis(5), &mut next).await {
            break began;
        }
    };
    assert!(began - lent >= Duration::from_millis(20));
}

#[tokio::test(start_paused = true)]
async fn a_seed_fixes_randomness_and_each_machine_has_its_own_clock() {
    let draw = |seed| Testbed::new(seed).env("a:1").random_id();
    assert!(draw(1) == draw(1) && draw(1) != draw(2));

    let bed = Testbed::new(1);
    let before = bed.env("a:1").now();
    bed.clock("b:1").set_skew_ms(-500);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(["a:1", "b:1"].map(|name| bed.env(name).now().millis_since(before)), [2000, 1500]);
}

#[tokio::test(start_paused = true)]
async fn a_cut_holds_bytes_back_and_a_kill_ends_tasks_and_connections() {
    let bed = Testbed::new(1);
    let mut listener = bed.env("a:1").network().listen("a:1").await.unwrap();
    let mut client = bed.env("b:1").network().connect("a:1").await.unwrap();
    let mut server = listener.accept().await.unwrap();

    bed.network.cut("b:1", "a:1");
    client.write_u8(1).await.unwrap();
    server.write_u8(2).await.unwrap();
    assert_eq!(client.read_u8().await.unwrap(), 2);
    assert!(timeout(Duration::from_secs(60), server.read_u8()).await.is_err());
    bed.network.heal();
    assert_eq!(server.read_u8().await.unwrap(), 1);

    let task = bed.env("a:1").spawn(std::future::pending());
    bed.kill("a:1");
    task.await.unwrap();
    assert!(client.read_u8().await.is_err());
    assert!(bed.env("b:1").network().connect("a:1").await.is_err());
}

/// An open bug, and the likely reason why an erasure can take very long on an overloaded machine: its steps run on this lane,
/// whose low priority is meant for searches but yields to any program. Both threads lose alike to whatever else runs.
#[cfg(target_os = "linux")]
#[tokio::test]
#[should_panic(expected = "the rewriting was starved")]
async fn rewriting_with_no_search_in_sight_has_half_as_much_of_a_core_as_another_program() {
    use std::sync::{
        Barrier,
        atomic::{AtomicBool, Ordering::Relaxed},
    };

    use rustix::{
        thread::{CpuSet, sched_getcpu, sched_setaffinity},
        time::{ClockId, clock_gettime},
    };

    let mut core = CpuSet::new();
    core.set(sched_getcpu());
    let race = Arc::new((Barrier::new(2), AtomicBool::new(false)));
    // Works on that core until either has had 300 ms of it, and returns its own time.
    let work = move || {
        let (start, is_over) = &*race;
        sched_setaffinity(None, &core).unwrap();
        start.wait();
        let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        while !is_over.load(Relaxed) && used() < Duration::from_millis(300) {}
        is_over.store(true, Relaxed);
        used()
    };
    let rival = std::thread::spawn(work.clone());
    let rewriting = one_core().run(Lane::Compact(Index::Keyword), work).await;
    let rival = rival.join().unwrap();
    assert!(2 * rewriting > rival, "the rewriting was starved: {rewriting:?} against {rival:?}");
}
