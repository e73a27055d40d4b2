//! The benchmark in small, while some replicas are slow: analysts in sessions that go from gateway to gateway, and
//! writers that search at each of their commits.
//!
//! Each shard has one core with the real queue, on which a search takes 3 ms on average.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_api::{ErrorCode, SearchRequest, Session};
use tidemark_check::Gateway;
use tidemark_core::Index;
use tidemark_env::Kind;
use tidemark_sim::{Client, Cluster, Shape, block_on, filings};
use tidemark_wire::{Address, map::Role};
use tokio::{
    sync::mpsc::unbounded_channel,
    time::{Instant, sleep, sleep_until},
};

use crate::support::{loaded, seconds, write};

const CAPACITY: f64 = 1000.0;
/// An analyst's mean time between two searches, in seconds.
const THINKING: f64 = 3.0;
/// One analyst in this many goes on from the newest session that a writer's search has had.
const EAGER_ONE_IN: usize = 20;
const WRITE_EVERY: Duration = Duration::from_millis(40);
const LENGTH: Duration = Duration::from_secs(10);

fn p99(mut times: Vec<Duration>) -> Duration {
    times.sort_unstable();
    times[times.len() * 99 / 100]
}

fn query(number: u64, session: Session) -> SearchRequest {
    let (text, session) = (filings::query(number).text, Some(session));
    SearchRequest { text, session, limit: Some(1), candidates: Some(1), ..SearchRequest::default() }
}

/// Each search's time, unless it was missed.
async fn analysts(gateways: &[Client], newest: &Mutex<Session>, rate: f64) -> Vec<Option<Duration>> {
    let sessions = Vec::from_iter((0..(rate * THINKING) as usize).map(|_| Mutex::new(Session::default())));
    let (mut random, mut due, mut searches) = (StdRng::seed_from_u64(1), Instant::now(), Vec::new());
    let (sessions, end) = (Arc::new(sessions), due + LENGTH);
    while due < end {
        due += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / rate);
        sleep_until(due).await;
        let (sessions, analyst) = (sessions.clone(), random.random_range(0..sessions.len()));
        let gateway = gateways[searches.len() % gateways.len()].clone();
        let session = *if analyst % EAGER_ONE_IN == 0 { newest } else { &sessions[analyst] }.lock().unwrap();
        searches.push(tokio::spawn(async move {
            let answer = gateway.search(query(analyst as u64, session)).await.ok()?;
            let mut session = sessions[analyst].lock().unwrap();
            *session = session.merge(answer.session);
            Some(due.elapsed())
        }));
    }
    join_all(searches).await.into_iter().map(Result::unwrap).collect()
}

/// How long each write took to become searchable. As in the benchmark, one search at a time stands for all that it has reached.
async fn writer(gateways: &[Client], newest: &Mutex<Session>, index: Index) -> Vec<Duration> {
    let ((acknowledged, mut to_probe), end) = (unbounded_channel(), Instant::now() + LENGTH);
    let write = async move {
        for revision in (2..).take_while(|_| Instant::now() < end) {
            let (sent, put) = (Instant::now(), filings::put(index, revision % 100, revision));
            acknowledged.send((sent, write(&gateways[0], index, put).await.unwrap())).unwrap();
            sleep_until(sent + WRITE_EVERY).await;
        }
    };
    let probe = async {
        let (mut times, mut gateways) = (Vec::new(), gateways.iter().cycle());
        let (mut reached, mut reached_at) = (Session::default(), Instant::now());
        while let Some((sent, session)) = to_probe.recv().await {
            while !reached.0.reaches(&session.0) {
                match gateways.next().unwrap().search(query(0, session)).await {
                    Ok(answer) => (reached, reached_at) = (answer.session, Instant::now()),
                    Err(_) => sleep(Duration::from_millis(50)).await,
                }
            }
            *newest.lock().unwrap() = reached;
            times.push(reached_at.saturating_duration_since(sent));
        }
        times
    };
    tokio::join!(write, probe).1
}

fn set_costs(cluster: &Cluster, shard: &Address, seed: u64) {
    let random = Mutex::new(StdRng::seed_from_u64(seed));
    cluster.bed.speed(shard).set_search_cost(move |_, kind| match kind {
        Kind::Lookup => Duration::ZERO,
        Kind::Search => Duration::from_millis([1, 2, 2, 3, 3, 7][random.lock().unwrap().random_range(0..6)]),
    });
}

/// Requires the benchmark's two limits on p99, and no miss. `load` is a part of what the three replicas can answer.
fn assert_run_counts(load: f64, fault: impl AsyncFnOnce(&Cluster, &[Address])) {
    block_on(async {
        let shape = Shape { partitions: 1, replicas: 3, gateways: 3, zones: 3, ..Shape::default() };
        let (cluster, _) = loaded(shape).await;
        let (shards, gateways) = (cluster.with_role(Role::Shard), cluster.clients());
        shards.iter().zip(100..).for_each(|(shard, seed)| set_costs(&cluster, shard, seed));
        let of_writers = Index::ALL.len() as f64 / WRITE_EVERY.as_secs_f64();
        let rate = load * CAPACITY - of_writers;
        let newest = Mutex::default();
        let (searches, writes, ()) = tokio::join!(
            analysts(&gateways, &newest, rate),
            join_all(Index::ALL.map(|index| writer(&gateways, &newest, index))),
            async {
                sleep(seconds(1)).await;
                fault(&cluster, &shards).await
            }
        );
        let missed = searches.iter().filter(|took| took.is_none()).count();
        let (search, searchable) = (p99(searches.into_iter().flatten().collect()), p99(writes.concat()));
        assert!(
            missed == 0 && search < Duration::from_millis(200) && searchable < seconds(1),
            "{missed} were missed; p99 is {search:?} for searches, and {searchable:?} until searchable"
        );
    })
}

#[test]
fn a_run_counts_although_replicas_in_turn_get_no_records_for_seconds() {
    assert_run_counts(0.6, async |cluster, shards| {
        for shard in &shards[..2] {
            cluster.with_role(Role::Log).iter().for_each(|log| cluster.bed.network.cut(log, shard));
            sleep(seconds(3)).await;
            cluster.bed.network.heal();
            sleep(seconds(1)).await;
        }
    });
}

#[test]
fn a_run_counts_although_one_replica_has_half_of_its_core_and_applies_slowly() {
    assert_run_counts(0.6, async |cluster, shards| {
        cluster.bed.speed(&shards[0]).set_rivals(1);
        cluster.bed.speed(&shards[0]).set_cpu_time(Duration::from_millis(400));
    });
}

/// All three are needed, so searches must not follow the writers to the one that is ahead.
#[test]
fn a_run_counts_near_capacity_although_each_replica_applies_at_another_pace() {
    assert_run_counts(0.85, async |cluster, shards| {
        for (shard, step_ms) in shards.iter().zip([40, 150, 400]) {
            cluster.bed.speed(shard).set_cpu_time(Duration::from_millis(step_ms));
        }
    });
}

#[test]
fn a_busy_partitions_trailing_replica_gets_no_search_refused_for_staleness() {
    block_on(async {
        let shape = Shape { partitions: 1, replicas: 3, gateways: 1, zones: 3, ..Shape::default() };
        let (cluster, client) = loaded(shape).await;
        let (shards, gateways, newest) =
            (cluster.with_role(Role::Shard), cluster.clients(), Mutex::default());
        shards.iter().zip(100..).for_each(|(shard, seed)| set_costs(&cluster, shard, seed));
        cluster.delay_applying(&shards[0], Index::Token, Duration::from_millis(1200));
        let probe = async {
            let (end, mut refused, mut stalest) = (Instant::now() + LENGTH, 0, 0);
            while Instant::now() < end {
                let plain = query(0, Session::default());
                let limited = SearchRequest { max_staleness_ms: Some(1000), ..plain.clone() };
                let outcome = client.search(limited).await;
                refused += usize::from(outcome.is_err_and(|it| it.code() == Some(ErrorCode::TooStale)));
                sleep(Duration::from_millis(400)).await;
                stalest = stalest.max(client.search(plain).await.map_or(0, |it| it.staleness_ms));
            }
            (refused, stalest)
        };
        let (_, (refused, stalest)) = tokio::join!(analysts(&gateways, &newest, 0.5 * CAPACITY), probe);
        assert!(stalest > 1000, "the replica was not kept");
        assert_eq!(refused, 0);
    })
}

#[test]
fn a_replica_catches_up_although_jobs_of_a_low_priority_get_no_core() {
    block_on(async {
        let shape = Shape { voters: 1, partitions: 1, replicas: 1, gateways: 1, ..Shape::default() };
        let (cluster, client) = loaded(shape).await;
        let speed = cluster.bed.speed(&cluster.with_role(Role::Shard)[0]);
        speed.set_cpu_time(Duration::from_millis(200));
        speed.set_catch_up_time(seconds(6));
        let writes = async {
            for revision in 2.. {
                let put = filings::put(Index::Keyword, revision % 100, revision);
                write(&client, Index::Keyword, put).await.unwrap();
                sleep(WRITE_EVERY).await;
            }
        };
        let staleness = async {
            let mut staleness = Vec::new();
            for _ in 0..40 {
                sleep(seconds(1)).await;
                staleness.push(client.search(filings::query(0)).await.unwrap().staleness_ms);
            }
            staleness
        };
        let staleness = tokio::select! {
            () = writes => unreachable!("the writes go on"),
            staleness = staleness => staleness,
        };
        let stale = staleness.iter().filter(|&&millis| millis > 2000).count();
        // The first slow build does hold it up.
        assert!((1..=12).contains(&stale), "staleness each second, in ms: {staleness:?}");
    })
}
