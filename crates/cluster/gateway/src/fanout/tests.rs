//! Calls to one partition of three scripted replicas, under paused time.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_core::{Commit, Commits, Index, Partitioning, SlotRange, Stake, TokenBits};
use tidemark_env::{Env, Testbed};
use tidemark_rpc::{CallError, Router, Rpc};
use tidemark_wire::{
    Refusal,
    map::{ClusterMap, Member, NodeState, Role, Settings},
    shard::{self, Addressed, Gather, Load, Progress, SLICE_EVERY, Slice, WatchProgress},
};
use tokio::time::{Instant, sleep, sleep_until};

use super::{Errand, Seat, Shards, Waves};

const ADDRESSES: [&str; 3] = ["a:1", "b:1", "c:1"];
const USUAL_MS: u64 = 2;

/// How one replica answers. A call is the milliseconds that it takes, and its reply is the replica's place.
#[derive(Clone, Default)]
struct Script {
    refusal: Option<Refusal>,
    load: Load,
    /// It never gets the commits that calls need.
    is_behind: bool,
    /// The size of each batch so far.
    batches: Vec<usize>,
}

struct Partition {
    testbed: Testbed,
    scripts: Vec<Arc<Mutex<Script>>>,
    waves: Arc<Waves>,
    waves_begun: Arc<AtomicUsize>,
}

async fn serve(env: Env, place: usize) -> Arc<Mutex<Script>> {
    let (router, script) = (Router::default(), Arc::<Mutex<Script>>::default());
    let (polled, called) = (script.clone(), script.clone());
    router.route(move |_: WatchProgress, _| {
        let progress = Progress { slots: Some(SlotRange::ALL), ready: true, ..Progress::default() };
        let load = polled.lock().load;
        std::future::ready(Ok((progress, Load { least_wait: load.queue_wait, ..load })))
    });
    router.route_in_parts(move |batch: Addressed<Gather>, _, slices| {
        called.lock().batches.push(batch.calls.len());
        let (Script { refusal, load, is_behind, .. }, arrived) = (called.lock().clone(), Instant::now());
        let ready_at = |call: &Bytes| {
            let work = Duration::from_millis(if is_behind { 60_000 } else { shard::decode(call).unwrap() });
            arrived + load.queue_wait + work
        };
        let mut owed = Vec::from_iter((0..).zip(batch.calls.iter().map(ready_at)));
        async move {
            loop {
                sleep_until(owed.iter().fold(Instant::now() + SLICE_EVERY, |next, call| next.min(call.1)))
                    .await;
                let done = owed.extract_if(.., |call| call.1 <= Instant::now());
                let answers = done.map(|call| {
                    (call.0, refusal.clone().map_or(Ok(shard::encode(Default::default(), &place)), Err))
                });
                let load = Load { held: arrived.elapsed(), least_wait: load.queue_wait, ..load };
                let slice = Slice { load, is_behind, waits: Vec::new(), answers: answers.collect() };
                if owed.is_empty() {
                    return Ok(slice);
                }
                slices.send(slice);
            }
        }
    });
    Rpc::new(env).listen(ADDRESSES[place], router).await.unwrap();
    script
}

async fn ask(seat: &Seat, work_ms: u64, at: Commits) -> Result<usize, CallError> {
    let deadline = Instant::now() + Duration::from_secs(2);
    let (errand, answer) =
        Errand::new::<Gather>(0, at, shard::encode(Default::default(), &work_ms), deadline);
    seat.convoy.ask(vec![errand]);
    Ok(shard::decode(&answer.until(deadline + SLICE_EVERY).await?).unwrap())
}

impl Partition {
    async fn start() -> Self {
        let testbed = Testbed::new(1);
        let scripts = join_all((0..3).map(|place| serve(testbed.env(ADDRESSES[place]), place))).await;
        let members = ADDRESSES.map(|address| Member {
            address: address.into(),
            role: Role::Shard,
            zone: None,
            partition: Some(0.into()),
            state: NodeState::Ready,
            draining: false,
            voter: false,
        });
        let settings = Settings {
            partitions: 1,
            replicas: 3,
            dense_dims: 2,
            token_dims: 2,
            retention_ms: 1,
            lag_bound_ms: 1,
            token_bits: TokenBits::Eight,
            models: None,
        };
        let env = testbed.env("gateway:1");
        let shards = Shards::start(
            env.clone(),
            Rpc::new(env),
            None,
            Partitioning { initial: 1, factor: 1 },
            Arc::default(),
        );
        shards.follow(
            &ClusterMap {
                level: Default::default(),
                cluster: 1,
                version: 1,
                settings,
                splits: Default::default(),
                members: members.into(),
            },
            &"gateway:1".into(),
        );
        let waves_begun = Arc::new(AtomicUsize::new(0));
        let count = waves_begun.clone();
        let waves = Waves::start(shards, move |_| {
            count.fetch_add(1, Relaxed);
            Commits::default()
        });
        sleep(Duration::from_millis(100)).await;
        assert!(waves.latest().survey.complete);
        Self { testbed, scripts, waves, waves_begun }
    }

    /// Makes the first replica the one that calls go to.
    async fn favour_the_first(&self) {
        self.scripts[1..].iter().for_each(|script| script.lock().load.queue_wait = Duration::from_millis(5));
        sleep(Duration::from_millis(50)).await;
    }

    /// The replica that answered, and the milliseconds that it took.
    async fn call(&self, work_ms: u64) -> Result<(usize, u128), CallError> {
        let started = Instant::now();
        let replica = ask(&self.waves.join().await, work_ms, Commits::default()).await?;
        Ok((replica, started.elapsed().as_millis()))
    }

    /// How many of these calls, made at once, each replica answers.
    async fn wave(&self, calls: usize, work_ms: u64) -> [usize; 3] {
        let mut answered = [0; 3];
        for outcome in join_all((0..calls).map(|_| self.call(work_ms))).await {
            answered[outcome.unwrap().0] += 1;
        }
        answered
    }

    /// Offers a search every 2 ms for two seconds, and counts those that are shed.
    async fn shed_of_a_steady_load(&self) -> usize {
        let searches = (0..1000).map(|number| async move {
            sleep(Duration::from_millis(2 * number)).await;
            self.waves.shedding.admit(Stake::CLUSTER).ok()?;
            Some(self.call(USUAL_MS).await.unwrap())
        });
        join_all(searches).await.iter().filter(|answer| answer.is_none()).count()
    }

    fn batches(&self) -> Vec<usize> {
        self.scripts.iter().flat_map(|script| script.lock().batches.clone()).collect()
    }

    fn calls(&self) -> usize {
        self.batches().iter().sum()
    }
}

#[tokio::test(start_paused = true)]
async fn each_round_of_a_wave_is_one_batch_and_a_slow_call_holds_up_no_other() {
    let partition = Partition::start().await;
    let two_rounds = async |work_ms| {
        let (started, seat) = (Instant::now(), partition.waves.join().await);
        ask(&seat, work_ms, Commits::default()).await.unwrap();
        ask(&seat, USUAL_MS, Commits::default()).await.unwrap();
        started.elapsed().as_millis()
    };
    let took = join_all((0..20).map(|number| two_rounds(if number == 7 { 500 } else { USUAL_MS }))).await;
    assert_eq!(partition.batches(), [20, 19, 1]);
    assert!(took.iter().enumerate().all(|(number, &ms)| number == 7 || ms < 20), "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_lone_client_waits_for_no_wave() {
    let partition = Partition::start().await;
    partition.call(USUAL_MS).await.unwrap();
    for _ in 0..20 {
        let started = Instant::now();
        let seat = partition.waves.join().await;
        assert_eq!(started.elapsed(), Duration::ZERO);
        ask(&seat, USUAL_MS, Commits::default()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn waves_and_so_barriers_keep_their_pace_however_many_searches_come() {
    let partition = &Partition::start().await;
    for per_ms in [1, 10] {
        let before = partition.waves_begun.load(Relaxed);
        join_all((0..600 * per_ms).map(|number| async move {
            sleep(Duration::from_millis(number / per_ms)).await;
            partition.call(USUAL_MS).await.unwrap()
        }))
        .await;
        let begun = partition.waves_begun.load(Relaxed) - before;
        assert!((115..125).contains(&begun), "{begun} waves at {per_ms} a millisecond");
    }
}

#[tokio::test(start_paused = true)]
async fn a_crashed_replica_costs_no_waiting() {
    let partition = Partition::start().await;
    partition.favour_the_first().await;
    partition.testbed.kill(ADDRESSES[0]);
    let (replica, took) = partition.call(USUAL_MS).await.unwrap();
    assert!(replica != 0 && took < 25, "replica {replica} after {took} ms");
}

#[tokio::test(start_paused = true)]
async fn every_call_to_a_silent_replica_is_hedged_in_time_whatever_the_budget() {
    let partition = Partition::start().await;
    partition.testbed.network.isolate(ADDRESSES[0]);
    for outcome in join_all((0..1000).map(|_| partition.call(USUAL_MS))).await {
        assert!(outcome.unwrap().1 < 90);
    }
    assert!(partition.call(USUAL_MS).await.unwrap().1 < 10, "later calls pass it over");
}

#[tokio::test(start_paused = true)]
async fn hedges_do_not_multiply_the_load_on_a_partition_that_is_slow_throughout() {
    let partition = Partition::start().await;
    partition.scripts.iter().for_each(|script| script.lock().load.queue_wait = Duration::from_millis(150));
    partition.wave(2000, USUAL_MS).await;
    assert!((2000..2300).contains(&partition.calls()), "{} calls", partition.calls());
    partition.waves.next().await;
    partition.waves.shedding.admit(Stake::CLUSTER).err().expect("such queues shed searches");
}

#[tokio::test(start_paused = true)]
async fn only_what_is_unanswered_is_repeated_and_only_once_its_replica_is_lost() {
    let partition = Partition::start().await;
    partition.favour_the_first().await;
    assert_eq!((partition.call(700).await.unwrap().0, partition.calls()), (0, 1));
    let lose = async {
        sleep(Duration::from_millis(100)).await;
        partition.testbed.network.isolate(ADDRESSES[0]);
    };
    let (quick, slow, ()) = tokio::join!(partition.wave(9, USUAL_MS), partition.call(700), lose);
    assert_eq!((quick, partition.batches()), ([9, 0, 0], vec![1, 10, 1]));
    assert_ne!(slow.unwrap().0, 0);
}

#[tokio::test(start_paused = true)]
async fn calls_leave_a_replica_that_lacks_their_commits_or_has_a_sudden_queue() {
    let sudden_queue = Load { queue_wait: Duration::from_secs(1), ..Load::default() };
    for script in
        [Script { is_behind: true, ..Script::default() }, Script { load: sudden_queue, ..Script::default() }]
    {
        let partition = Partition::start().await;
        partition.favour_the_first().await;
        *partition.scripts[0].lock() = script;
        let (replica, took) = partition.call(USUAL_MS).await.unwrap();
        assert!(replica != 0 && took < 50 && partition.calls() == 2, "replica {replica} after {took} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn every_call_leaves_a_replica_that_has_stopped_following_the_log_whatever_the_budget() {
    let partition = Partition::start().await;
    partition.scripts[0].lock().is_behind = true;
    let pass_it = async {
        sleep(Duration::from_millis(10)).await;
        partition.scripts[1..].iter().for_each(|it| it.lock().load.applied = Commits::from_fn(|_| Commit(1)));
    };
    let (outcomes, ()) = tokio::join!(join_all((0..3000).map(|_| partition.call(USUAL_MS))), pass_it);
    assert!(outcomes.into_iter().all(|outcome| outcome.unwrap().1 < 90));
}

#[tokio::test(start_paused = true)]
async fn a_replica_that_lacks_seals_gets_no_more_calls_until_it_follows_the_log_again() {
    let partition = Partition::start().await;
    // After a queue on every replica, one may trail for seconds.
    partition.scripts.iter().for_each(|it| it.lock().load.queue_wait = Duration::from_millis(20));
    sleep(Duration::from_millis(100)).await;
    let applied = Commits::from_fn(|_| Commit(1));
    *partition.scripts[0].lock() = Script { is_behind: true, ..Script::default() };
    partition.scripts[1..].iter().for_each(|it| it.lock().load.applied = applied);
    sleep(Duration::from_millis(100)).await;
    partition.wave(3000, USUAL_MS).await;
    partition.scripts[0].lock().batches.clear();
    sleep(Duration::from_millis(200)).await;
    partition.wave(100, USUAL_MS).await;
    assert!(partition.scripts[0].lock().batches.is_empty());

    *partition.scripts[0].lock() = Script { load: Load { applied, ..Load::default() }, ..Script::default() };
    sleep(Duration::from_millis(100)).await;
    assert_eq!(partition.call(USUAL_MS).await.unwrap().0, 0);
}

#[tokio::test(start_paused = true)]
async fn slow_work_is_repeated_once_its_replica_gets_through_searches_far_slower_than_another() {
    for (micros, calls) in [(190, 1), (400, 2)] {
        let partition = Partition::start().await;
        partition.favour_the_first().await;
        partition.scripts[0].lock().load.wait_per_search = Duration::from_micros(micros);
        partition.call(100).await.unwrap();
        assert_eq!(partition.calls(), calls);
    }
}

#[tokio::test(start_paused = true)]
async fn every_call_that_a_full_replica_refuses_goes_to_another() {
    let partition = Partition::start().await;
    partition.scripts[0].lock().refusal = Some(Refusal::Overloaded);
    assert_eq!(partition.wave(3000, USUAL_MS).await[0], 0);
}

#[tokio::test(start_paused = true)]
async fn a_commit_has_expired_only_if_no_replica_keeps_it() {
    let partition = Partition::start().await;
    let expired = Refusal::Expired { index: Index::Dense, wanted: Commit(1), oldest: Commit(2) };
    partition.scripts[..2].iter().for_each(|script| script.lock().refusal = Some(expired.clone()));
    assert_eq!(partition.call(USUAL_MS).await.unwrap().0, 2);
    partition.testbed.kill(ADDRESSES[2]);
    assert_eq!(partition.call(USUAL_MS).await, Err(CallError::Refused(expired)));
}

#[tokio::test(start_paused = true)]
async fn an_expired_commit_is_reported_if_a_replica_that_lags_says_nothing_in_time() {
    let partition = Partition::start().await;
    partition.favour_the_first().await;
    let expired = Refusal::Expired { index: Index::Dense, wanted: Commit(1), oldest: Commit(2) };
    partition.scripts[..2].iter().for_each(|script| script.lock().refusal = Some(expired.clone()));
    partition.scripts[2].lock().is_behind = true;
    let (seat, deadline) = (partition.waves.join().await, Instant::now() + Duration::from_secs(2));
    let (errand, answer) =
        Errand::new::<Gather>(0, Commits::default(), shard::encode(Default::default(), &USUAL_MS), deadline);
    seat.convoy.ask(vec![errand]);
    // The caller's timer wins the race with the last replica's.
    assert_eq!(answer.until(deadline - SLICE_EVERY).await, Err(CallError::Refused(expired)));
}

#[tokio::test(start_paused = true)]
async fn a_replica_with_a_longer_queue_gets_fewer_searches() {
    let partition = Partition::start().await;
    partition.scripts[0].lock().load.queue_wait = Duration::from_millis(8);
    sleep(Duration::from_millis(50)).await;
    let answered = partition.wave(320, USUAL_MS).await;
    assert!(answered[0] > 0 && answered[0] < answered[1].min(answered[2]), "{answered:?}");
}

#[tokio::test(start_paused = true)]
async fn a_later_round_leaves_its_replica_only_for_a_far_shorter_queue() {
    for (queue_ms, stays) in [(10, true), (20, false)] {
        let partition = Partition::start().await;
        partition.favour_the_first().await;
        let seat = partition.waves.join().await;
        assert_eq!(ask(&seat, USUAL_MS, Commits::default()).await, Ok(0));
        partition.scripts[0].lock().load.queue_wait = Duration::from_millis(queue_ms);
        sleep(Duration::from_millis(50)).await;
        assert_eq!(ask(&seat, USUAL_MS, Commits::default()).await == Ok(0), stays);
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_wave_spreads_over_the_replicas_and_a_small_one_stays_together() {
    let partition = Partition::start().await;
    assert!(partition.wave(20, USUAL_MS).await.contains(&20));
    assert_eq!(partition.wave(96, USUAL_MS).await, [32; 3]);
}

#[tokio::test(start_paused = true)]
async fn dear_searches_go_in_smaller_batches_and_more_of_them_to_the_faster_machine() {
    let partition = Partition::start().await;
    for (script, micros) in partition.scripts.iter().zip([300, 900, 900]) {
        script.lock().load.wait_per_search = Duration::from_micros(micros);
    }
    sleep(Duration::from_millis(50)).await;
    assert_eq!(partition.wave(70, USUAL_MS).await[0] / 8, 5);
    assert!(partition.batches().iter().all(|size| (7..=8).contains(size)), "{:?}", partition.batches());
}

#[tokio::test(start_paused = true)]
async fn calls_are_not_repeated_just_because_their_replica_has_left_the_rotation() {
    let partition = Partition::start().await;
    partition.favour_the_first().await;
    let ahead = Commits::from_fn(|_| Commit(3));
    partition.scripts[1..].iter().for_each(|script| script.lock().load.applied = ahead);
    assert_eq!((partition.wave(20, 700).await, partition.calls()), ([20, 0, 0], 20));
    assert_eq!(partition.waves.next().await.survey.watermark, ahead);
}

#[tokio::test(start_paused = true)]
async fn a_session_that_is_ahead_goes_to_a_replica_that_has_its_commits() {
    let (partition, ahead) = (Partition::start().await, Commits::from_fn(|_| Commit(3)));
    partition.scripts[2].lock().load.applied = ahead;
    partition.favour_the_first().await;
    assert_eq!(ask(&partition.waves.join().await, USUAL_MS, ahead).await, Ok(2));
}

#[tokio::test(start_paused = true)]
async fn a_session_that_is_ahead_of_every_replica_is_hedged_only_once_one_has_its_commits() {
    let (partition, ahead) = (Partition::start().await, Commits::from_fn(|_| Commit(3)));
    partition.favour_the_first().await;
    partition.scripts[..2].iter().for_each(|script| script.lock().is_behind = true);
    let apply = async {
        sleep(Duration::from_millis(120)).await;
        assert_eq!(partition.calls(), 1);
        partition.scripts[2].lock().load.applied = ahead;
    };
    let seat = partition.waves.join().await;
    assert_eq!((tokio::join!(ask(&seat, USUAL_MS, ahead), apply).0, partition.calls()), (Ok(2), 2));
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_is_not_taken_for_overload_and_overload_after_it_is_still_shed() {
    let partition = Partition::start().await;
    for one_way_ms in [65, 80, 200] {
        partition.testbed.network.set_delay(Duration::from_millis(one_way_ms));
        assert_eq!(partition.shed_of_a_steady_load().await, 0, "{one_way_ms} ms");
        assert!(partition.call(USUAL_MS).await.unwrap().1 >= u128::from(one_way_ms));
    }
    partition.scripts.iter().for_each(|script| script.lock().load.queue_wait = Duration::from_millis(150));
    assert!(partition.shed_of_a_steady_load().await > 600);
}

#[tokio::test(start_paused = true)]
async fn a_short_pause_of_the_gateway_or_of_every_replica_sheds_nothing() {
    let partition = Partition::start().await;
    for paused in [&["gateway:1"][..], &ADDRESSES] {
        let pause = async {
            sleep(Duration::from_millis(500)).await;
            paused.iter().for_each(|node| partition.testbed.speed(node).pause());
            sleep(Duration::from_millis(150)).await;
            paused.iter().for_each(|node| partition.testbed.speed(node).resume());
        };
        assert_eq!(tokio::join!(partition.shed_of_a_steady_load(), pause).0, 0);
    }
}
