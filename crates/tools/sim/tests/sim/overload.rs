//! Shards whose searches take time, under more than they can answer.
//!
//! Each shard has one core with the real queue. A search takes it [`COST`], so three replicas answer [`CAPACITY`] a second.

use std::{
    ops::Range,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_api::SearchRequest;
use tidemark_core::Index;
use tidemark_env::Kind;
use tidemark_gateway::{
    Caller,
    keys::{self, Key},
};
use tidemark_sim::{Client, Cluster, Shape, block_on, filings};
use tidemark_wire::{Address, map::Role};
use tokio::time::{Instant, sleep};

use crate::support::{delete, loaded, seconds, write};

const COST: Duration = Duration::from_millis(3);
const CAPACITY: f64 = 1000.0;
/// The searches of a key with this share take twenty times as long.
const DEAR: u16 = 2;

async fn cluster(gateways: usize) -> (Arc<Cluster>, Vec<Client>) {
    let (cluster, _) =
        loaded(Shape { partitions: 1, replicas: 3, gateways, zones: 3, ..Shape::default() }).await;
    for shard in cluster.with_role(Role::Shard) {
        cluster.bed.speed(&shard).set_search_cost(|stake, kind| match kind {
            Kind::Lookup => Duration::ZERO,
            Kind::Search if stake.share.get() == DEAR => 20 * COST,
            Kind::Search => COST,
        });
    }
    sleep(seconds(1)).await;
    let clients = cluster.clients();
    (cluster, clients)
}

fn caller(name: &str, share: u16) -> Caller {
    Caller::of(Arc::new(Key::new(name, &[keys::Role::Search]).with_share(share.try_into().unwrap())))
}

#[derive(Debug)]
struct Outcome {
    answered: usize,
    missed: usize,
    /// Answered after 200 ms.
    late: usize,
    /// Missed, and not at once.
    timed_out: usize,
    p99_ms: u128,
}

/// Offers searches at random moments, to the gateways in turn. `load` is a part of the capacity, and `during` is in seconds.
async fn offer(caller: &Caller, gateways: &[Client], load: f64, during: Range<u64>, seed: u64) -> Outcome {
    let (mut random, mut due) = (StdRng::seed_from_u64(seed), during.start as f64);
    let moments = std::iter::from_fn(|| {
        due -= (1.0 - random.random::<f64>()).ln() / (load * CAPACITY);
        (due < during.end as f64).then(|| Duration::from_secs_f64(due))
    });
    let searches = moments.zip(gateways.iter().cycle()).map(|(due, gateway)| async move {
        sleep(due).await;
        let text = filings::query(due.as_millis() as u64).text;
        let query = SearchRequest { text, limit: Some(1), candidates: Some(1), ..SearchRequest::default() };
        let (began, caller) = (Instant::now(), caller.clone());
        let answer = gateway.call(|gateway| async move { gateway.search(&caller, query).await }).await;
        answer.map(|_| began.elapsed()).map_err(|_| began.elapsed())
    });
    let all = join_all(searches).await;
    let mut took = Vec::from_iter(all.iter().flatten());
    took.sort_unstable();
    let p99_ms = took.get(took.len() * 99 / 100).map_or(0, |it| it.as_millis());
    let late = took.iter().filter(|it| it.as_millis() >= 200).count();
    let timed_out = all.iter().filter(|it| it.is_err_and(|took| took > seconds(1))).count();
    let outcome = Outcome { answered: took.len(), missed: all.len() - took.len(), late, timed_out, p99_ms };
    eprintln!("{load} of the capacity, in {during:?}: {outcome:?}");
    outcome
}

/// The part of the capacity that an outcome's answers took.
fn part(outcome: &Outcome, seconds: u64) -> f64 {
    outcome.answered as f64 / CAPACITY / seconds as f64
}

#[test]
fn a_flood_costs_the_usual_key_no_search_through_whichever_gateways_they_come() {
    for (seed, usual_at, flood_at) in [(1, 0..1, 0..1), (2, 0..1, 1..3), (3, 0..3, 0..1)] {
        block_on(async {
            let (_cluster, gateways) = cluster(3).await;
            let (usual, flood) = (caller("usual", 1), caller("flood", 1));
            let (usual, flood) = tokio::join!(
                offer(&usual, &gateways[usual_at], 0.4, 0..7, seed),
                offer(&flood, &gateways[flood_at], 2.0, 1..6, seed + 10),
            );
            assert!(usual.missed == 0 && usual.p99_ms < 100, "{usual:?}");
            assert!(part(&flood, 5) > 0.5, "the flood has its share: {flood:?}");
        });
    }
}

/// Offers each gateway its own load, from its own second on. Returns the share that each missed from the tenth second on.
async fn shares_missed(gateways: &[Client], loads: [(f64, u64); 3], seed: u64) -> Vec<f64> {
    let usual = &caller("usual", 1);
    let each = gateways.chunks(1).zip(loads).zip(10 * seed..).map(async |((gateway, (load, from)), seed)| {
        let (_, late) = tokio::join!(
            offer(usual, gateway, load, from..10, seed),
            offer(usual, gateway, load, 10..15, seed + 5)
        );
        late.missed as f64 / (late.missed + late.answered) as f64
    });
    join_all(each).await
}

#[test]
fn every_gateway_refuses_the_same_share_of_an_overload() {
    let cases = [[(0.6, 0), (0.3, 0), (0.3, 0)], [(1.2, 0), (0.2, 4), (0.1, 6)], [(0.37, 0); 3]];
    for (seed, loads) in (1..).zip(cases) {
        block_on(async {
            let (_cluster, gateways) = cluster(3).await;
            let excess = 1.0 - 1.0 / loads.iter().map(|(load, _)| load).sum::<f64>();
            let shares = shares_missed(&gateways, loads, seed).await;
            assert!(
                shares.iter().all(|share| (0.7..1.3).contains(&(share / excess))),
                "{excess}: {shares:?}"
            );
        });
    }
}

#[test]
fn gateways_refuse_evenly_beside_one_that_hangs() {
    block_on(async {
        let (cluster, gateways) = cluster(4).await;
        cluster.bed.speed(&gateways[3].address).pause();
        let shares = shares_missed(&gateways, [(1.2, 0), (0.2, 4), (0.1, 6)], 1).await;
        assert!(shares.iter().all(|share| (0.25..0.42).contains(share)), "{shares:?}");
    });
}

#[test]
fn a_gateway_that_reaches_too_few_replicas_makes_no_other_refuse() {
    block_on(async {
        let (cluster, gateways) = cluster(3).await;
        for shard in &cluster.with_role(Role::Shard)[1..] {
            cluster.bed.network.cut(&gateways[0].address, shard);
        }
        let shares = shares_missed(&gateways, [(1.0, 0), (0.1, 0), (0.1, 0)], 1).await;
        assert!(shares[0] > 0.5 && shares[1..] == [0.0; 2], "{shares:?}");
    });
}

#[test]
fn nothing_is_shed_while_one_replica_has_room() {
    block_on(async {
        let (cluster, gateways) = uneven_cluster().await;
        // The three have 1 + 1/4 + 1/4 cores, which is half of the capacity.
        cluster.with_role(Role::Shard)[1..].iter().for_each(|shard| cluster.bed.speed(shard).set_rivals(3));
        let usual = offer(&caller("usual", 1), &gateways, 0.4, 0..10, 1).await;
        assert_eq!(usual.missed, 0, "{usual:?}");
    });
}

#[test]
fn a_few_dear_searches_count_by_their_time() {
    block_on(async {
        let (_cluster, gateways) = cluster(2).await;
        let (usual, dear) = (caller("usual", 3), caller("dear", DEAR));
        let (usual, dear) =
            tokio::join!(offer(&usual, &gateways, 0.4, 0..10, 1), offer(&dear, &gateways, 0.1, 1..10, 2));
        assert!(usual.missed == 0 && usual.p99_ms < 200, "{usual:?}");
        assert!(dear.missed > 0 && dear.answered > 0, "{dear:?}");
    });
}

fn overloads_of_dear_searches() -> [Outcome; 3] {
    [(1, 1.3), (2, 2.0), (3, 6.0)].map(|(seed, overload)| {
        block_on(async {
            let (_cluster, gateways) = cluster(2).await;
            offer(&caller("dear", DEAR), &gateways, overload / 20.0, 0..30, seed).await
        })
    })
}

#[test]
fn under_an_overload_of_dear_searches_most_of_the_capacity_is_answered() {
    let all = overloads_of_dear_searches();
    assert!(all.iter().all(|dear| 20.0 * part(dear, 30) > 0.8), "{all:?}");
    // So that the open bug below gets no worse. It spares the mildest overload, and the sum is 6-7% as the order of tasks varies.
    let sum = |count: fn(&Outcome) -> usize| all.iter().map(count).sum::<usize>();
    assert!(all.iter().all(|dear| dear.timed_out * 7 < dear.answered), "{all:?}");
    assert!(all[0].timed_out * 50 < all[0].answered, "{all:?}");
    assert!(sum(|it| it.timed_out) * 100 < sum(|it| it.answered) * 8, "{all:?}");
}

/// An open bug: for every ten that are answered, about one runs out of time.
#[test]
#[should_panic(expected = "too many ran out of time")]
fn the_rest_of_an_overload_of_dear_searches_is_refused_at_once() {
    for dear in overloads_of_dear_searches() {
        assert!(dear.timed_out * 50 < dear.answered, "too many ran out of time: {dear:?}");
    }
}

#[test]
fn keys_that_all_want_more_have_time_by_their_shares() {
    block_on(async {
        let (_cluster, gateways) = cluster(2).await;
        let (small, large) = (caller("small", 1), caller("large", 3));
        let (small, large) =
            tokio::join!(offer(&small, &gateways, 1.5, 0..6, 1), offer(&large, &gateways[..1], 1.0, 0..6, 2));
        assert!((0.22..0.28).contains(&part(&small, 6)), "{small:?}");
        assert!((0.71..0.79).contains(&part(&large, 6)), "{large:?}");
    });
}

#[test]
fn an_analyst_and_deletes_get_through_a_flood_of_many_keys() {
    block_on(async {
        let (_cluster, gateways) = cluster(2).await;
        let (analyst, jobs) =
            (caller("analyst", 1), Vec::from_iter((0..20).map(|it| caller(&format!("job {it}"), 1))));
        let floods =
            join_all(jobs.iter().zip(10..).map(|(job, seed)| offer(job, &gateways, 0.15, 1..6, seed)));
        let deletes = async {
            for number in 0..50 {
                delete(&gateways[0], number).await.unwrap();
                sleep(Duration::from_millis(100)).await;
            }
        };
        let (analyst, floods, ()) = tokio::join!(offer(&analyst, &gateways, 0.01, 0..6, 1), floods, deletes);
        assert!(analyst.missed == 0 && analyst.p99_ms < 200, "{analyst:?}");
        assert!(floods.iter().all(|flood| (0.04..0.06).contains(&part(flood, 5))), "{floods:?}");
    });
}

/// Costs as uneven as real searches', with the same mean: one in fifty takes fifteen times that.
async fn uneven_cluster() -> (Arc<Cluster>, Vec<Client>) {
    let (cluster, clients) = cluster(3).await;
    cluster
        .with_role(Role::Shard)
        .iter()
        .zip(0..)
        .for_each(|(shard, seed)| set_uneven_costs(&cluster, shard, seed));
    (cluster, clients)
}

fn set_uneven_costs(cluster: &Cluster, shard: &Address, seed: u64) {
    let random = Mutex::new(StdRng::seed_from_u64(seed));
    cluster.bed.speed(shard).set_search_cost(move |_, kind| {
        Duration::from_millis(match (kind, random.lock().unwrap().random_range(0..100)) {
            (Kind::Lookup, _) => 0,
            (_, 0..2) => 45,
            (_, 2..12) => 7,
            (_, 12..64) => 2,
            _ => 1,
        })
    });
}

#[test]
fn a_killed_shard_costs_only_what_the_others_cannot_answer() {
    for (load, most_missed) in [(0.55, 0.001), (0.7, 0.05)] {
        block_on(async {
            let (cluster, gateways) = uneven_cluster().await;
            let (usual, shard) = (caller("usual", 1), &cluster.with_role(Role::Shard)[0]);
            let loss = async {
                sleep(seconds(1)).await;
                cluster.kill(shard);
                sleep(seconds(12)).await;
                cluster.boot(shard);
                set_uneven_costs(&cluster, shard, 9);
            };
            let (usual, ()) = tokio::join!(offer(&usual, &gateways, load, 0..16, 1), loss);
            assert!((usual.missed as f64) < most_missed * usual.answered as f64, "{usual:?}");
        });
    }
}

#[test]
fn searches_go_around_a_shard_that_has_lost_most_of_its_core() {
    for (load, rivals) in [(0.3, 3), (0.55, 3)] {
        block_on(async {
            let (cluster, gateways) = uneven_cluster().await;
            let (usual, shard) = (caller("usual", 1), &cluster.with_role(Role::Shard)[0]);
            let hog = async {
                sleep(seconds(1)).await;
                cluster.bed.speed(shard).set_rivals(rivals);
            };
            let (usual, ()) = tokio::join!(offer(&usual, &gateways, load, 0..10, 1), hog);
            assert!(usual.missed == 0 && usual.late * 200 < usual.answered, "{usual:?}");
        });
    }
}

/// An open bug: a gateway's bound on open requests is common to all keys.
#[test]
#[should_panic(expected = "the flood took the analyst's place")]
fn searches_that_wait_in_a_gateway_cost_another_key_none() {
    block_on(async {
        let (cluster, gateways) = cluster(1).await;
        let gateway = &gateways[0];
        for shard in cluster.with_role(Role::Shard) {
            cluster.delay_applying(&shard, Index::Dense, seconds(5));
        }
        cluster.until_healthy(seconds(60)).await.unwrap();
        let search = |caller: Caller, session| {
            let query = SearchRequest { session, ..filings::query(1) };
            gateway.call(|gateway| async move { gateway.search(&caller, query).await })
        };
        let (analyst, flood) = (caller("analyst", 1), caller("flood", 1));
        search(analyst.clone(), None).await.unwrap();

        // These wait for a put that no shard has applied, and so take none of the shards' time.
        let session = write(gateway, Index::Dense, filings::put(Index::Dense, 0, 2)).await.unwrap();
        let waiting = join_all((0..10_000).map(|_| search(flood.clone(), Some(session))));
        let meanwhile = async {
            sleep(seconds(1)).await;
            search(analyst, None).await
        };
        let (_, answer) = tokio::join!(waiting, meanwhile);
        assert!(answer.is_ok(), "the flood took the analyst's place: {answer:?}");
    });
}
