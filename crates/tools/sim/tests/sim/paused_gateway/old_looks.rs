//! No rule destroys a correction or withholds more than its matches, whatever overtakes it, and no lag starves a seal.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde_json::{from_value, json};
use tidemark_api::{
    DoubtQuery, Finding, ListRequest, Op, ReadRequest, SealOrderRequest, Session, SettleRequest, Wait,
    WriteRequest,
};
use tidemark_check::{Failure, Gateway};
use tidemark_core::{Index, Revision};
use tidemark_gateway::Caller;
use tidemark_sim::{Client, Cluster, Shape, block_on, filings, within};
use tidemark_wire::map::Role;
use tokio::time::{Instant, sleep};

use crate::{corrections::stamped, support::*};

fn small() -> Shape {
    Shape { partitions: 1, replicas: 1, gateways: 2, ..Shape::default() }
}

fn lag(cluster: &Arc<Cluster>, index: Index, by: Duration) {
    cluster.delay_applying(&cluster.with_role(Role::Shard)[0], index, by);
}

fn filed(number: u64, revision: u64, docket: &str) -> Op {
    let fields = from_value(json!({"docket": docket})).unwrap();
    Op::put_text(filings::id(number), Revision(revision), "a motion", Some(fields))
}

fn searchable(op: Op) -> WriteRequest {
    WriteRequest { wait: Some(Wait::Searchable), ..vec![op].into() }
}

async fn is_told_it_won(client: &Client, request: WriteRequest) -> bool {
    let answer = client.write(Index::Keyword, request).await.unwrap();
    answer.superseded.unwrap().is_empty() && answer.withheld.is_empty()
}

/// Returns the request that goes on with it, which has no cursor once the seal holds.
async fn seal(client: &Client, request: SealOrderRequest) -> Result<SealOrderRequest, Failure> {
    let sent = request.clone();
    let answer = client.call(|gateway| async move { gateway.seal(sent).await }).await?;
    Ok(SealOrderRequest { cursor: answer.cursor, ..request })
}

/// Follows the cursors until the seal holds.
async fn finish(client: &Client, mut request: SealOrderRequest) -> Result<(), Failure> {
    while request.cursor.is_some() {
        request = seal(client, request).await?;
    }
    Ok(())
}

async fn place_rule(client: &Client, docket: &str) -> SealOrderRequest {
    seal(client, from_value(json!({"filter": {"docket": docket}, "forever": true})).unwrap()).await.unwrap()
}

async fn is_held(client: &Client, number: u64) -> bool {
    let session = client.write(Index::Keyword, WriteRequest::default()).await.unwrap().session;
    count_held(client, number..number + 1, session).await == 1
}

/// Pauses a gateway at each step of its work on a filing in a sealed docket, and corrects that filing through another.
fn correct_during_pauses(is_sweep: bool, has_watermark: bool) {
    block_on(async {
        let (cluster, paused) = loaded(small()).await;
        let (other, speed) = (cluster.clients().remove(1), cluster.bed.speed(&paused.address));
        let mut kept = 0;
        for step in 0..60 {
            let docket = format!("sealed-{step}");
            let (client, draft) = (paused.clone(), filed(step, 2, &docket));
            let late = if is_sweep {
                assert!(is_told_it_won(&other, searchable(draft)).await);
                let sweep = place_rule(&other, &docket).await;
                tokio::spawn(async move { seal(&client, sweep).await.map(drop) })
            } else {
                seal(&paused, place_rule(&other, &docket).await).await.unwrap();
                let mut request = WriteRequest::from(vec![draft]);
                if has_watermark {
                    let now = other.write(Index::Keyword, WriteRequest::default()).await.unwrap().commit_time;
                    (request.writer, request.complete_through) = (Some("current".into()), Some(now));
                }
                tokio::spawn(async move { client.write(Index::Keyword, request).await.map(drop) })
            };
            sleep(Duration::from_millis(step + step * step / 40)).await;
            speed.pause();
            let was_shown = is_told_it_won(&other, searchable(filed(step, 3, "open"))).await;
            speed.resume();
            late.await.unwrap().unwrap();
            assert!(!is_held(&other, step).await, "paused at step {step}");
            assert_eq!(find_all_public(&other).await.unwrap(), [filings::id(step)]);
            assert!(is_held(&other, step).await, "paused at step {step}");
            kept += u64::from(was_shown);
        }
        assert!((1..60).contains(&kept), "the pauses missed the race: {kept} kept");
    });
}

#[test]
fn a_paused_put_under_a_rule_deletes_no_later_revision() {
    correct_during_pauses(false, true);
    correct_during_pauses(false, false);
}

#[test]
fn a_paused_sweep_deletes_no_correction() {
    correct_during_pauses(true, false);
}

#[test]
fn under_a_lag_of_a_minute_a_seal_hides_soon_ends_and_keeps_a_correction() {
    for index in Index::ALL {
        block_on(async {
            let (cluster, client) = loaded(Shape { lag_bound: seconds(600), ..small() }).await;
            for number in 0..5 {
                write(&client, Index::Keyword, filed(number, 2, "sealed")).await.unwrap();
            }
            lag(&cluster, index, seconds(60));
            sleep(seconds(70)).await;
            write(&client, Index::Keyword, filed(0, 3, "open")).await.unwrap();
            write(&client, Index::Keyword, filed(5, 2, "sealed")).await.unwrap();
            let sweep = place_rule(&client, "sealed").await;
            sleep(seconds(20)).await;
            assert_eq!(count_held(&client, 1..5, Session::default()).await, 0, "{index}");

            within(seconds(55), async || finish(&client, sweep.clone()).await).await.unwrap();
            lag(&cluster, index, Duration::ZERO);
            sleep(seconds(65)).await;
            assert!(!is_held(&client, 0).await && !is_held(&client, 5).await, "{index}");
            find_all_public(&client).await.unwrap();
            assert!(is_held(&client, 0).await, "{index}");
        });
    }
}

#[test]
fn under_that_lag_a_listing_a_matching_put_and_a_call_to_withhold_all_end() {
    block_on(async {
        let (cluster, client) = loaded(Shape { lag_bound: seconds(600), ..small() }).await;
        seal(&client, place_rule(&client, "sealed").await).await.unwrap();
        lag(&cluster, Index::Keyword, seconds(60));
        sleep(seconds(70)).await;
        write(&client, Index::Keyword, filed(0, 2, "sealed")).await.unwrap();
        assert_eq!(count_held(&client, 0..1, Session::default()).await, 0);

        let withhold = from_value(json!({"filter": {"docket": "cited"}, "through": 1})).unwrap();
        client.call(|gateway| async move { gateway.withhold(withhold).await }).await.unwrap();

        write(&client, Index::Keyword, filed(1, 2, "listed")).await.unwrap();
        let mut request: ListRequest = from_value(json!({"filter": {"docket": "listed"}})).unwrap();
        let list = async |request| {
            client.call(|gateway| async move { gateway.list(&Caller::local(), request).await }).await
        };
        request.cursor = list(request.clone()).await.unwrap().cursor;
        let page = within(seconds(65), async || list(request.clone()).await).await.unwrap();
        assert_eq!(page.documents[0].id, filings::id(1));
    });
}

#[test]
fn a_writer_that_keeps_sending_an_old_revision_does_not_keep_a_filing_public() {
    block_on(async {
        let (cluster, client) = loaded(small()).await;
        assert!(is_told_it_won(&client, searchable(filed(0, 2, "sealed"))).await);
        lag(&cluster, Index::Keyword, seconds(2));
        for round in 0..100 {
            write(&client, Index::Keyword, filed(0, 1, "open")).await.unwrap();
            if round == 10 {
                place_rule(&client, "sealed").await;
            }
            sleep(Duration::from_millis(200)).await;
        }
        assert_eq!(count_held(&client, 0..1, Session::default()).await, 0);
    });
}

/// Runs `sealing` at a lag of 3 s, while a writer puts filing 0 every 200 ms. It must end long before the writer does.
fn seal_beside_a_busy_writer(put: fn(u64) -> Op, sealing: impl AsyncFnOnce(&Client)) {
    block_on(async {
        let (cluster, client) = loaded(small()).await;
        lag(&cluster, Index::Keyword, seconds(3));
        let writing = async {
            for round in 0..150 {
                client.write(Index::Keyword, stamped(&client, vec![put(round)].into()).await).await.unwrap();
                sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::select! {
            biased;
            () = async { sleep(seconds(5)).await; sealing(&client).await } => {}
            () = writing => panic!("the writer starved the seal"),
        }
    });
}

#[test]
fn a_sweep_ends_while_its_filings_get_revisions_above_its_own() {
    seal_beside_a_busy_writer(
        |round| filed(0, 2 + round, "sealed"),
        async |client| {
            let order = from_value(json!({"filter": {"docket": "sealed"}, "through": 1})).unwrap();
            let sweep = seal(client, order).await.unwrap();
            within(seconds(25), async || seal(client, sweep.clone()).await).await.unwrap();
        },
    );
}

#[test]
fn a_rule_seals_a_new_revision_while_the_held_one_keeps_being_sent() {
    seal_beside_a_busy_writer(
        |_| filed(0, 1, "open"),
        async |client| {
            seal(client, place_rule(client, "sealed").await).await.unwrap();
            write(client, Index::Keyword, filed(0, 2, "sealed")).await.unwrap();
            assert_eq!(count_held(client, 0..1, Session::default()).await, 0);
        },
    );
}

/// One filing's race. A sweep, a put in the sealed docket and, for most filings, a public correction each have a gateway.
/// Returns whether the correction was shown at its own commit, and whether the filing must be withheld, if the order of the calls
/// says. It must not be if its only match lost before the rule was made, and so was never stored.
async fn race(clients: &[Client], number: u64, delays: [Duration; 3]) -> (bool, Option<bool>) {
    let (docket, patience) = (format!("sealed-{number}"), seconds(400));
    let put = async |client, revision, docket| {
        let put = async || write(client, Index::Keyword, filed(number, revision, docket)).await;
        let sent = Instant::now();
        (within(patience, put).await.unwrap(), sent..Instant::now())
    };
    let sweep = async {
        sleep(delays[0]).await;
        let order: SealOrderRequest =
            from_value(json!({"filter": {"docket": docket}, "forever": true})).unwrap();
        let sent = Instant::now();
        let placed = within(patience, async || seal(&clients[0], order.clone()).await).await.unwrap();
        let making = sent..Instant::now();
        within(patience, async || finish(&clients[0], placed.clone()).await).await.unwrap();
        making
    };
    let misfile = async {
        sleep(delays[1]).await;
        put(&clients[1], 3, &docket).await.1
    };
    let correct = async {
        if number.is_multiple_of(5) {
            return (false, None);
        }
        sleep(delays[2]).await;
        let (session, correcting) = put(&clients[2], 4, "open").await;
        let at = Some(session.0.keyword);
        let read = ReadRequest { ids: vec![filings::id(number)], at, ..ReadRequest::default() };
        let read = within(patience, async || clients[2].read(Index::Keyword, read.clone()).await).await;
        (read.unwrap().documents[0].text.is_some(), Some(correcting))
    };
    let (making, misfiling, (has_won, correcting)) = tokio::join!(sweep, misfile, correct);
    let is_met = number.is_multiple_of(2)
        || making.end < misfiling.start
        || correcting.as_ref().is_none_or(|it| misfiling.end < it.start);
    let is_unmet = correcting.is_some_and(|it| it.end < misfiling.start) && misfiling.end < making.start;
    (has_won, (is_met || is_unmet).then_some(is_met))
}

/// Releases every withheld filing, and returns their ids in order.
async fn find_all_public(client: &Client) -> Result<Vec<String>, Failure> {
    client
        .call(|gateway| async move {
            let filings = gateway.doubts(DoubtQuery::default()).await?.filings.into_iter();
            let (ids, looks): (BTreeSet<_>, _) =
                filings.filter(|it| !it.only_vectors).map(|it| (it.id.unwrap(), it.look)).unzip();
            gateway.settle(SettleRequest { finding: Finding::Public, whole: false, looks }).await?;
            Ok(ids.into_iter().collect())
        })
        .await
}

/// `RACE_SEEDS=100..150` runs other seeds.
#[test]
fn in_races_of_two_writers_and_a_sweep_every_match_and_nothing_else_is_withheld_and_no_correction_is_lost() {
    const RACED: u64 = 20;
    let seeds = std::env::var("RACE_SEEDS").unwrap_or("0..9".into());
    let (first, end) = seeds.split_once("..").expect("RACE_SEEDS is a range");
    let seeds = first.parse().unwrap()..end.parse::<u64>().unwrap();
    let outcomes = Vec::from_iter(seeds.flat_map(|seed| {
        block_on(async {
            let mut random = StdRng::seed_from_u64(seed);
            let mut up_to = |ms| Duration::from_millis(random.random_range(0..ms));
            let (cluster, client) = loaded(Shape { gateways: 3, lag_bound: seconds(600), ..small() }).await;
            let drafts = (0..RACED).step_by(2).map(|number| filed(number, 2, &format!("sealed-{number}")));
            client.write(Index::Keyword, Vec::from_iter(drafts).into()).await.unwrap();
            let behind = [Duration::ZERO, up_to(800), seconds(60)][seed as usize % 3];
            lag(&cluster, [Index::Keyword, Index::Keyword, Index::Dense][seed as usize / 3 % 3], behind);
            sleep(behind + seconds(1)).await;

            let clients = cluster.clients();
            let races =
                join_all((0..RACED).map(|number| race(&clients, number, [500, 900, 900].map(&mut up_to))));
            let pauses = Vec::from_iter((0..12).map(|_| (up_to(60), up_to(300))));
            let faults = async {
                for (turn, (running, paused)) in pauses.into_iter().enumerate() {
                    let speed = cluster.bed.speed(&clients[turn % 2].address);
                    sleep(running).await;
                    speed.pause();
                    if turn == 3 && seed % 4 == 3 {
                        let voter = &cluster.with_role(Role::Log)[seed as usize / 4 % 3];
                        cluster.kill(voter);
                        cluster.boot(voter);
                    }
                    sleep(paused).await;
                    speed.resume();
                }
            };
            let (won, must_hide): (Vec<_>, Vec<_>) = tokio::join!(races, faults).0.into_iter().unzip();
            sleep(behind).await;
            lag(&cluster, Index::Keyword, Duration::ZERO);
            let settled = async || {
                let session = within(seconds(60), async || delete(&client, 99).await).await.unwrap();
                sleep(behind).await;
                session
            };
            let session = settled().await;
            let mut hidden = BTreeSet::new();
            for (number, must_hide) in (0..).zip(must_hide) {
                let is_hidden = count_held(&client, number..number + 1, session).await == 0;
                assert_ne!(must_hide, Some(!is_hidden), "seed {seed}, filing {number}");
                hidden.extend(is_hidden.then(|| filings::id(number)));
            }
            assert_eq!(count_held(&client, RACED..99, session).await as u64, 99 - RACED, "seed {seed}");
            let released = within(seconds(400), async || find_all_public(&client).await).await.unwrap();
            assert_eq!(BTreeSet::from_iter(released), hidden, "seed {seed}");
            let (ids, session) = ((0..RACED).map(filings::id).collect(), Some(settled().await));
            let read =
                client.read(Index::Keyword, ReadRequest { ids, session, ..ReadRequest::default() }).await;
            for (number, it) in (0u64..).zip(read.unwrap().documents) {
                let newest = Revision(if number.is_multiple_of(5) { 3 } else { 4 });
                assert!(it.revision == Some(newest) && it.text.is_some(), "seed {seed}, filing {number}");
            }
            won
        })
    }));
    let won = outcomes.iter().filter(|&&has_won| has_won).count();
    assert!(0 < won && won < outcomes.len() * 4 / 5, "the races were not close: {won} corrections won");
}

#[test]
fn of_two_puts_with_one_stamp_that_come_together_the_loser_is_told() {
    block_on(async {
        let (_cluster, client) = loaded(small()).await;
        let one = stamped(&client, searchable(filed(0, 2, "one"))).await;
        let other = WriteRequest { stamp: one.stamp, ..searchable(filed(0, 2, "other")) };
        let both = tokio::try_join!(client.write(Index::Keyword, one), client.write(Index::Keyword, other));
        let (one, other) = both.unwrap();
        assert_ne!(one.commit, other.commit);
        assert_eq!([one, other].map(|it| it.superseded.unwrap()).concat(), [filings::id(0)]);
    });
}
