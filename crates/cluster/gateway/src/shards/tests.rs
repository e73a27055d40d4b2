//! Calls to one partition of three scripted replicas, under paused time.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use tidemark_core::{Commit, Commits, Index, SlotRange};
use tidemark_env::Testbed;
use tidemark_rpc::{CallError, Router};
use tidemark_wire::{
    Refusal,
    map::{Member, Settings},
    shard::{Addressed, Answer, HoldCosts, Progress},
};

use super::*;

const ADDRESSES: [&str; 3] = ["a:1", "b:1", "c:1"];
const USUAL: Duration = Duration::from_millis(2);

/// How one replica answers. Its reply is its own place.
struct Script {
    delay: Mutex<Duration>,
    refusal: Mutex<Option<Refusal>>,
    calls: AtomicUsize,
}

struct Partition {
    testbed: Testbed,
    scripts: Vec<Arc<Script>>,
    shards: Arc<Shards>,
    rotation: Mutex<Rotation>,
}

async fn serve(env: Env, place: usize) -> Arc<Script> {
    let script = Arc::new(Script { delay: Mutex::new(USUAL), refusal: Mutex::default(), calls: 0.into() });
    let (router, shared) = (Router::default(), script.clone());
    router.route(|request: GetProgress, _| async move {
        sleep(Duration::from_millis(if request.beyond.is_some() { 20 } else { 0 })).await;
        Ok(Progress { slots: Some(SlotRange::ALL), ready: true, ..Progress::default() })
    });
    router.route(move |_: Addressed<HoldCosts>, _| {
        shared.calls.fetch_add(1, Relaxed);
        let (delay, refusal) = (*shared.delay.lock(), shared.refusal.lock().clone());
        async move {
            sleep(delay).await;
            refusal.map_or(Ok(Answer { applied: Commits::default(), reply: vec![place as u64] }), Err)
        }
    });
    Rpc::new(env).listen(ADDRESSES[place], router).await.unwrap();
    script
}

impl Partition {
    async fn start() -> Self {
        let testbed = Testbed::new(1);
        let scripts = join_all((0..3).map(|place| serve(testbed.env(ADDRESSES[place]), place))).await;
        let members = ADDRESSES.map(|address| Member {
            address: address.into(),
            role: Role::Shard,
            zone: None,
            partition: Some(0),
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
            models: None,
        };
        let env = testbed.env("gateway:1");
        let shards = Shards::start(env.clone(), Rpc::new(env), 1, Arc::default());
        shards.follow(
            &ClusterMap { cluster: 1, version: 1, settings, members: members.into() },
            &"gateway:1".into(),
        );
        sleep(Duration::from_millis(100)).await;
        let partition = Self { testbed, scripts, shards, rotation: Rotation::new(1, Instant::now()).into() };
        assert!(partition.survey().complete);
        partition
    }

    fn survey(&self) -> Survey {
        self.shards.survey(&mut self.rotation.lock(), Commits::default())
    }

    /// The replica that answered, and the milliseconds that it took.
    async fn call(&self, first: &Arc<Replica>, pace: Pace) -> Result<(u64, u128), CallError> {
        self.call_at(first, Commits::default(), pace).await
    }

    async fn call_at(&self, first: &Arc<Replica>, at: Commits, pace: Pace) -> Result<(u64, u128), CallError> {
        let call = HoldCosts { holds: Vec::new() };
        let request =
            Addressed { slots: SlotRange::ALL, history: Default::default(), fence: Default::default(), call };
        let started = Instant::now();
        let reply =
            self.shards.call(0, Some(first), at, &request, pace, started + Duration::from_secs(2)).await?;
        Ok((reply[0], started.elapsed().as_millis()))
    }

    async fn call_first(&self, pace: Pace) -> Result<(u64, u128), CallError> {
        self.call(&self.shards.replicas()[0][0], pace).await
    }

    fn calls(&self) -> usize {
        self.scripts.iter().map(|script| script.calls.load(Relaxed)).sum()
    }
}

#[tokio::test(start_paused = true)]
async fn a_crashed_replica_costs_no_waiting() {
    let partition = Partition::start().await;
    partition.testbed.kill(ADDRESSES[0]);
    let (replica, took) = partition.call_first(Pace::Quick).await.unwrap();
    assert!(replica != 0 && took < 25, "replica {replica} after {took} ms");
}

#[tokio::test(start_paused = true)]
async fn every_call_to_a_silent_replica_is_hedged_in_time_whatever_the_budget() {
    let partition = Partition::start().await;
    partition.testbed.network.isolate(ADDRESSES[0]);
    for outcome in join_all((0..1000).map(|_| partition.call_first(Pace::Quick))).await {
        assert!(outcome.unwrap().1 < 90);
    }
    assert!(partition.call_first(Pace::Quick).await.unwrap().1 < 10, "later calls pass it over");
}

#[tokio::test(start_paused = true)]
async fn hedges_do_not_multiply_the_load_on_a_partition_that_is_slow_throughout() {
    let partition = Partition::start().await;
    partition.scripts.iter().for_each(|script| *script.delay.lock() = Duration::from_millis(150));
    let outcomes = join_all((0..2000).map(|_| partition.call_first(Pace::Quick))).await;
    assert!(outcomes.iter().all(Result::is_ok));
    assert!((2001..2300).contains(&partition.calls()), "{} calls", partition.calls());
}

#[tokio::test(start_paused = true)]
async fn a_long_call_is_repeated_only_if_its_replica_is_lost() {
    let partition = Partition::start().await;
    partition.scripts.iter().for_each(|script| *script.delay.lock() = Duration::from_millis(700));
    assert_eq!((partition.call_first(Pace::Slow).await.unwrap().0, partition.calls()), (0, 1));
    partition.testbed.network.isolate(ADDRESSES[0]);
    assert_ne!(partition.call_first(Pace::Slow).await.unwrap().0, 0);
}

#[tokio::test(start_paused = true)]
async fn a_commit_has_expired_only_if_no_replica_keeps_it() {
    let partition = Partition::start().await;
    let expired = Refusal::Expired { index: Index::Dense, wanted: Commit(1), oldest: Commit(2) };
    partition.scripts[..2].iter().for_each(|script| *script.refusal.lock() = Some(expired.clone()));
    assert_eq!(partition.call_first(Pace::Quick).await.unwrap().0, 2);
    partition.testbed.kill(ADDRESSES[2]);
    assert!(
        matches!(partition.call_first(Pace::Quick).await, Err(CallError::Refused(refusal)) if refusal == expired)
    );
}

#[tokio::test(start_paused = true)]
async fn a_slower_replica_gets_fewer_searches() {
    let partition = Partition::start().await;
    *partition.scripts[0].delay.lock() = 4 * USUAL;
    let env = partition.testbed.env("gateway:1");
    let mut answered = [0; 3];
    for _ in 0..300 {
        let route = partition.survey().route(|| env.random() as u32);
        for outcome in
            join_all((0..16).map(|_| partition.call(route[0].as_ref().unwrap(), Pace::Quick))).await
        {
            answered[outcome.unwrap().0 as usize] += 1;
        }
    }
    assert!(answered[0] > 0 && 2 * answered[0] < answered[1].min(answered[2]), "{answered:?}");
}

#[tokio::test(start_paused = true)]
async fn a_large_wave_spreads_over_the_replicas_and_a_small_one_stays_together() {
    let partition = Partition::start().await;
    let wave = async |calls| {
        let mut answered = [0; 3];
        for outcome in join_all((0..calls).map(|_| partition.call_first(Pace::Quick))).await {
            answered[outcome.unwrap().0 as usize] += 1;
        }
        answered
    };
    assert_eq!(wave(2).await, [2, 0, 0]);
    let answered = wave(90).await;
    assert!(answered.iter().all(|calls| (24..=36).contains(calls)), "{answered:?}");
}

#[tokio::test(start_paused = true)]
async fn calls_are_not_repeated_just_because_their_replica_has_left_the_rotation() {
    let partition = Partition::start().await;
    partition.scripts.iter().for_each(|script| *script.delay.lock() = Duration::from_millis(40));
    join_all((0..300).map(|_| partition.call_first(Pace::Quick))).await;
    let before = partition.calls();
    let leave = async {
        sleep(Duration::from_millis(5)).await;
        partition.shards.replicas()[0][0].set_in_rotation(false);
    };
    tokio::join!(join_all((0..300).map(|_| partition.call_first(Pace::Quick))), leave);
    assert_eq!(partition.calls() - before, 300);
}

#[tokio::test(start_paused = true)]
async fn a_session_that_is_ahead_goes_to_a_replica_that_has_its_commits() {
    let partition = Partition::start().await;
    let (replicas, ahead) = (&partition.shards.replicas()[0], Commits::from_fn(|_| Commit(3)));
    replicas[2].note_answer(ahead);
    let has_them = ADDRESSES.iter().position(|address| **address == *replicas[2].address).unwrap();
    for pace in [Pace::Lookup, Pace::Quick, Pace::Slow] {
        assert_eq!(partition.call_at(&replicas[0], ahead, pace).await.unwrap().0, has_them as u64);
    }
}
