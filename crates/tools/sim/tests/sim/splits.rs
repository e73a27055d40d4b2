//! Splitting the partitions of a cluster that serves.

use std::{cell::Cell, collections::BTreeSet, convert::Infallible, sync::Arc, time::Duration};

use tidemark_api::{HoldRequest, Op, SearchRequest, SearchResponse, Session};
use tidemark_check::Gateway;
use tidemark_core::{Index, Partition, Revision};
use tidemark_env::Disk;
use tidemark_map::NodeAction;
use tidemark_sim::{Client, Cluster, Shape, block_on, filings, within};
use tidemark_wire::{
    Address,
    map::{ClusterMap, NodeState, Role},
};
use tokio::time::{Instant, sleep};

use crate::{
    beyond_the_copies::try_opening_past_down_shards,
    forced_recovery::open,
    support::{FILINGS, assert_repeats, count_held, delete, loaded, seconds, write},
};

/// These are deleted so long before a split that their tombstones are cold.
const DELETED: u64 = 40;
const PARENT: Partition = Partition { factor: 1, number: 0 };
const CHILD: Partition = Partition { factor: 2, number: 1 };

/// A cluster with deleted filings, and a hold whose rows have all been replaced since.
struct Story {
    cluster: Arc<Cluster>,
    client: Client,
    held: Vec<(SearchRequest, SearchResponse)>,
    session: Cell<Session>,
    next_filing: Cell<u64>,
}

impl Story {
    async fn begin(shape: Shape) -> Self {
        let (cluster, client) = loaded(Shape { retention: seconds(2), ..shape }).await;
        for number in 0..DELETED {
            delete(&client, number).await.unwrap();
        }
        sleep(seconds(1)).await;
        let hold = HoldRequest { ttl_seconds: 3600, ..HoldRequest::default() };
        let at = client.place_hold(hold).await.unwrap().at;
        let mut held = Vec::new();
        for number in 0..6 {
            let query = SearchRequest { at: Some(at), candidates: Some(10), ..filings::query(number) };
            held.push((query.clone(), client.search(query).await.unwrap()));
        }
        let mut session = Session::default();
        for index in Index::ALL {
            let ops = Vec::from_iter((DELETED..FILINGS.end).map(|number| filings::put(index, number, 2)));
            session.0 = session.0.merge(client.write(index, ops.into()).await.unwrap().session.0);
        }
        sleep(seconds(15)).await;
        Self { cluster, client, held, session: session.into(), next_filing: FILINGS.end.into() }
    }

    async fn begin_split(&self, partitions: u16, spare: bool) {
        self.cluster.add_shards_for(partitions, spare).await.unwrap();
        self.cluster.begin_split(partitions).await.unwrap();
    }

    /// Looks often, since a phase can be short.
    async fn until_map(&self, condition: impl Fn(&ClusterMap) -> bool) -> ClusterMap {
        let deadline = Instant::now() + seconds(120);
        loop {
            match self.cluster.map().await {
                Ok(map) if condition(&map) => return map,
                map => assert!(Instant::now() < deadline, "{map:?}"),
            }
            sleep(Duration::from_millis(10)).await;
        }
    }

    async fn add_filing(&self) {
        let number = self.next_filing.get();
        for index in Index::ALL {
            let session = write(&self.client, index, filings::put(index, number, 1)).await.unwrap();
            self.session.set(Session(self.session.get().0.merge(session.0)));
        }
        self.next_filing.set(number + 1);
    }

    /// Writes and searches, none of which may fail.
    async fn serve(&self) -> Infallible {
        loop {
            self.add_filing().await;
            for client in self.cluster.clients() {
                let asked = Instant::now();
                let query = filings::query(self.next_filing.get());
                let answer = client.search(query.clone()).await.unwrap();
                assert!(asked.elapsed() < Duration::from_millis(200), "{:?}", asked.elapsed());
                assert_repeats(&self.client, &query, &answer).await;
                assert_repeats(&client, &self.held[0].0, &self.held[0].1).await;
            }
        }
    }

    /// Requires that nothing was lost or revived, that the hold has its bits, and that no shard or file is left over.
    async fn ends_with(&self, partitions: u16) {
        let Self { cluster, client, .. } = self;
        assert_eq!(cluster.until_split_ends().await.unwrap(), partitions);
        let is_whole = |map: &ClusterMap| {
            map.serving().partitions().all(|it| map.scattered_ready(it).len() >= map.settings.replicas.into())
        };
        self.until_map(is_whole).await;
        cluster.until_healthy(seconds(60)).await.unwrap();

        let late = Vec::from_iter((0..DELETED).map(|number| filings::put(Index::Keyword, number, 1)));
        client.write(Index::Keyword, late.into()).await.unwrap();
        self.add_filing().await;
        let end = self.next_filing.get();
        for client in cluster.clients() {
            assert_eq!(count_held(&client, 0..DELETED, self.session.get()).await, 0);
            assert_eq!(count_held(&client, DELETED..end, self.session.get()).await as u64, end - DELETED);
            for (query, answer) in &self.held {
                assert_repeats(&client, query, answer).await;
            }
        }
        let keeps_copy = |shard: &Address| {
            cluster.bed.disk(shard).list("").unwrap().iter().any(|it| it.starts_with("kept-"))
        };
        let is_tidy = async || cluster.all().into_iter().find(keeps_copy).map_or(Ok(()), Err);
        within(seconds(30), is_tidy).await.unwrap();
    }

    /// Goes on with one log node, and opens the cluster again.
    async fn force_recovery(&self, survivor: &Address) {
        self.force(survivor).await;
        within(seconds(60), async || try_opening_past_down_shards(&self.cluster, &self.client).await)
            .await
            .unwrap();
    }

    async fn force(&self, survivor: &Address) {
        let force = async || self.cluster.force_recovery(std::slice::from_ref(survivor)).await;
        within(seconds(60), force).await.unwrap();
    }
}

fn holders(map: &ClusterMap, partition: Partition) -> Vec<Address> {
    map.holders(partition).map(|member| member.address.clone()).collect()
}

fn has_begun(map: &ClusterMap) -> bool {
    map.holders(CHILD).count() >= 2
}

fn is_half_filled(map: &ClusterMap) -> bool {
    map.members.iter().any(|it| it.state == NodeState::Ready && it.partition.is_some_and(|it| it.factor == 2))
}

fn has_switched(map: &ClusterMap) -> bool {
    map.partitionings().retiring().is_some()
}

fn one_partition() -> Shape {
    Shape { partitions: 1, ..Shape::default() }
}

#[test]
fn no_request_fails_or_is_slow_while_a_cluster_is_split_twice() {
    block_on(async {
        let story = Story::begin(one_partition()).await;
        for (partitions, spare) in [(3, true), (6, false)] {
            let split = async {
                story.begin_split(partitions, spare).await;
                story.cluster.until_split_ends().await.unwrap();
                sleep(seconds(2)).await;
            };
            tokio::select! {
                biased;
                () = split => {}
                never = story.serve() => match never {},
            }
            story.ends_with(partitions).await;
        }
    });
}

/// Cuts the power of some nodes in each phase of a split, and may wipe their disks.
fn strike_in_each_phase(victims: fn(&ClusterMap) -> Vec<Address>, wipes: bool) {
    for phase in [has_begun, is_half_filled, has_switched] {
        block_on(async {
            let story = Story::begin(one_partition()).await;
            story.begin_split(2, true).await;
            let victims = victims(&story.until_map(phase).await);
            for victim in &victims {
                story.cluster.cut_power(victim);
                if wipes {
                    story.cluster.bed.disk(victim).restore(&Default::default());
                }
            }
            sleep(seconds(8)).await;
            victims.iter().for_each(|victim| story.cluster.boot(victim));
            story.ends_with(2).await;
        });
    }
}

#[test]
fn a_split_outlives_a_parents_disk() {
    strike_in_each_phase(|map| holders(map, PARENT)[..1].to_vec(), true);
}

#[test]
fn a_child_that_loses_all_its_disks_is_filled_again_until_the_parents_retire() {
    strike_in_each_phase(|map| holders(map, CHILD), true);
}

#[test]
fn a_split_goes_on_after_the_whole_cluster_loses_power() {
    strike_in_each_phase(|map| map.members.iter().map(|it| it.address.clone()).collect(), false);
}

#[test]
fn a_split_can_be_cancelled_until_it_switches() {
    block_on(async {
        let story = Story::begin(Shape::default()).await;
        story.begin_split(4, true).await;
        story.until_map(is_half_filled).await;
        story.cluster.cancel_split(2).await.unwrap();
        story.ends_with(2).await;

        story.cluster.begin_split(4).await.unwrap();
        story.until_map(has_switched).await;
        let refusal = story.cluster.cancel_split(2).await.unwrap_err().to_string();
        assert!(refusal.contains("can no longer be cancelled"), "{refusal}");
        story.ends_with(4).await;
    });
}

#[test]
fn the_parents_become_third_replicas_in_the_zones_that_the_children_lack() {
    block_on(async {
        let story = Story::begin(Shape { replicas: 3, zones: 3, ..one_partition() }).await;
        let zones = |map: &ClusterMap, child| {
            BTreeSet::from_iter(map.scattered_ready(child).map(|it| &it.zone)).len()
        };
        let fewest_zones = |map: &ClusterMap| map.serving().partitions().map(|child| zones(map, child)).min();
        story.begin_split(2, true).await;
        assert_eq!(story.cluster.with_role(Role::Shard).len(), 7);
        assert_eq!(fewest_zones(&story.until_map(has_switched).await), Some(2));
        story.until_map(|map| fewest_zones(map) == Some(3)).await;
        story.ends_with(2).await;
    });
}

#[test]
fn a_parent_and_a_child_can_be_drained_during_a_split() {
    block_on(async {
        let story = Story::begin(Shape { spare_shards: 2, ..one_partition() }).await;
        story.begin_split(2, true).await;
        let map = story.until_map(has_begun).await;
        let leavers = [PARENT, CHILD].map(|partition| holders(&map, partition).remove(0));
        for leaver in &leavers {
            story.cluster.administer(leaver, NodeAction::Drain).await.unwrap();
        }
        story.until_map(|map| leavers.iter().all(|it| map.member(it).unwrap().partition.is_none())).await;
        leavers.iter().for_each(|leaver| story.cluster.retire(leaver));
        story.ends_with(2).await;
    });
}

#[test]
fn a_parent_that_was_away_throughout_returns_as_a_child() {
    block_on(async {
        let story = Story::begin(Shape { replicas: 3, ..one_partition() }).await;
        story.begin_split(2, true).await;
        let away = holders(&story.until_map(has_begun).await, PARENT).remove(0);
        story.cluster.kill(&away);
        story.cluster.until_split_ends().await.unwrap();
        story.cluster.boot(&away);
        story.until_map(|map| map.member(&away).unwrap().partition.is_some()).await;
        story.ends_with(2).await;
    });
}

async fn until_children_are_ready(cluster: &Cluster, count: usize) -> Vec<Address> {
    let ready = async || {
        let mut members = cluster.map().await.unwrap().members;
        members.retain(|it| it.state == NodeState::Ready && it.partition.is_some_and(|it| it.factor == 2));
        let ready = Vec::from_iter(members.into_iter().map(|it| it.address));
        Some(ready).filter(|it| it.len() == count).ok_or("the children are not ready")
    };
    within(seconds(20), ready).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_parent_lends_its_files_although_it_applies_no_new_commit() {
    let (cluster, _) = loaded(Shape { voters: 1, partitions: 1, gateways: 1, ..Shape::default() }).await;
    for shard in cluster.with_role(Role::Shard) {
        cluster.delay_applying(&shard, Index::Keyword, seconds(60));
    }
    sleep(seconds(80)).await;
    cluster.add_shards_for(2, true).await.unwrap();
    cluster.begin_split(2).await.unwrap();
    until_children_are_ready(&cluster, 4).await;
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_child_that_returns_in_the_next_split_answers_as_its_parent_did() {
    let (cluster, client) = loaded(Shape { voters: 1, partitions: 1, gateways: 1, ..Shape::default() }).await;
    let before = cluster.all();
    cluster.add_shards_for(2, true).await.unwrap();
    let spares = Vec::from_iter(cluster.all().into_iter().filter(|it| !before.contains(it)));
    sleep(seconds(10)).await;
    // Without this one, the split can't switch.
    cluster.kill(&spares[0]);
    cluster.begin_split(2).await.unwrap();
    let children = until_children_are_ready(&cluster, 3).await;
    let put = async |numbers: std::ops::Range<u64>| {
        for index in Index::ALL {
            let ops = Vec::from_iter(numbers.clone().map(|number| filings::put(index, number, 2)));
            client.write(index, ops.into()).await.unwrap();
        }
        sleep(seconds(10)).await;
    };
    put(50..200).await;
    children.iter().for_each(|child| cluster.kill(child));
    cluster.cancel_split(1).await.unwrap();
    put(200..400).await;
    let query = SearchRequest { total: true, ..filings::query(1) };
    let answer = client.search(query.clone()).await.unwrap();
    let hold = HoldRequest { at: Some(answer.at()), ttl_seconds: 3600, ..HoldRequest::default() };
    client.place_hold(hold).await.unwrap();

    // They begin the next split before their copies are removed.
    spares.iter().for_each(|spare| cluster.boot(spare));
    cluster.begin_split(2).await.unwrap();
    assert_eq!(cluster.until_split_ends().await.unwrap(), 2);
    assert_repeats(&client, &query, &answer).await;
    assert_eq!(count_held(&client, 0..400, answer.session).await, 400);
}

#[test]
fn a_split_goes_on_after_a_forced_recovery_in_any_phase() {
    for phase in [has_begun, is_half_filled, has_switched] {
        block_on(async {
            let story = Story::begin(one_partition()).await;
            story.begin_split(2, true).await;
            story.until_map(phase).await;
            let logs = story.cluster.with_role(Role::Log);
            logs[1..].iter().for_each(|log| story.cluster.retire(log));
            story.force_recovery(&logs[0]).await;
            story.ends_with(2).await;
        });
    }
}

#[test]
fn a_map_that_is_set_back_to_before_a_split_finds_the_children_on_their_disks() {
    for restarts_shards in [false, true] {
        block_on(async {
            let story = Story::begin(Shape { gateways: 1, ..one_partition() }).await;
            let cluster = &story.cluster;
            let logs = cluster.with_role(Role::Log);
            let parents = cluster.with_role(Role::Shard);
            let old_disk = cluster.bed.disk(&logs[0]).snapshot();
            story.begin_split(2, true).await;
            story.ends_with(2).await;
            parents.iter().for_each(|parent| cluster.retire(parent));
            sleep(seconds(10)).await;

            logs[1..].iter().for_each(|log| cluster.retire(log));
            let restarted = if restarts_shards { cluster.all() } else { logs[..1].to_vec() };
            restarted.iter().for_each(|node| cluster.kill(node));
            cluster.bed.disk(&logs[0]).restore(&old_disk);
            restarted.iter().for_each(|node| cluster.boot(node));
            story.force_recovery(&logs[0]).await;
            story.until_map(has_switched).await;
            story.ends_with(2).await;
        });
    }
}

#[test]
fn a_cancelled_split_stays_cancelled_although_its_parent_is_away() {
    for has_copied in [false, true] {
        block_on(async {
            let story = Story::begin(one_partition()).await;
            let cluster = &story.cluster;
            let parents = cluster.with_role(Role::Shard);
            cluster.add_shards_for(2, true).await.unwrap();
            sleep(seconds(3)).await;
            // Either fault stalls the split.
            let spare = cluster.with_role(Role::Shard).into_iter().find(|it| !parents.contains(it)).unwrap();
            let mut away = if has_copied { vec![spare] } else { parents.clone() };
            away.iter().for_each(|shard| cluster.kill(shard));
            cluster.begin_split(2).await.unwrap();
            sleep(seconds(35)).await;
            cluster.cancel_split(1).await.unwrap();
            if has_copied {
                parents.iter().for_each(|shard| cluster.kill(shard));
                away.extend(parents);
            }
            sleep(seconds(40)).await;
            assert_eq!(cluster.map().await.unwrap().settings.partitions, 1, "copied: {has_copied}");
            away.iter().for_each(|shard| cluster.boot(shard));
            story.ends_with(1).await;
        });
    }
}

#[test]
fn children_hand_over_to_a_parent_that_a_recovery_chose_while_their_split_was_forgotten() {
    block_on(async {
        let story = Story::begin(Shape { gateways: 1, ..Shape::default() }).await;
        let cluster = &story.cluster;
        let logs = cluster.with_role(Role::Log);
        let away = [logs[0].clone(), holders(&cluster.map().await.unwrap(), PARENT).remove(0)];
        away.iter().for_each(|node| cluster.kill(node));
        sleep(seconds(10)).await;
        cluster.add(Role::Shard, true);
        story.begin_split(4, true).await;
        cluster.until_split_ends().await.unwrap();
        let map = cluster.map().await.unwrap();
        let idle =
            map.with_role(Role::Shard).filter(|it| it.partition.is_none() && !away.contains(&it.address));
        idle.for_each(|parent| cluster.retire(&parent.address));
        for _ in 0..20 {
            story.add_filing().await;
        }
        sleep(seconds(10)).await;

        logs[1..].iter().for_each(|log| cluster.retire(log));
        cluster.all().iter().for_each(|node| cluster.kill(node));
        // Without one child the map can't switch, so the parent has time to offer its basis.
        let late = holders(&map, CHILD);
        cluster.all().iter().filter(|it| !late.contains(it)).for_each(|node| cluster.boot(node));
        let boot_late = async {
            sleep(seconds(60)).await;
            late.iter().for_each(|shard| cluster.boot(shard));
        };
        tokio::join!(story.force_recovery(&logs[0]), boot_late);
        story.until_map(has_switched).await;
        story.ends_with(4).await;
    });
}

#[test]
fn a_cluster_stays_closed_until_the_children_of_a_forgotten_split_have_handed_over() {
    block_on(async {
        let story = Story::begin(Shape { gateways: 1, ..one_partition() }).await;
        let Story { cluster, client, .. } = &story;
        let (logs, parents) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
        cluster.kill(&logs[0]);
        sleep(seconds(10)).await;
        story.begin_split(2, true).await;
        let slow = holders(&story.until_map(has_switched).await, CHILD);
        parents.iter().for_each(|parent| cluster.kill(parent));
        for number in DELETED..FILINGS.end {
            delete_through(client, number, 2).await;
        }
        sleep(seconds(10)).await;

        logs[1..].iter().for_each(|log| cluster.retire(log));
        cluster.all().iter().for_each(|node| cluster.kill(node));
        for shard in &slow {
            parents.iter().for_each(|parent| cluster.bed.network.cut(shard, parent));
        }
        cluster.all().iter().for_each(|node| cluster.boot(node));
        story.force(&logs[0]).await;
        story.until_map(|map| map.scattered_ready(PARENT).len() == 2).await;
        sleep(seconds(10)).await;
        let refusal = open(client).await.expect_err("it opened without the deletes").to_string();
        assert!(slow.iter().all(|shard| refusal.contains(&**shard)), "{refusal}");
        assert!(!slow.iter().any(|shard| cluster.is_ready(shard)));

        cluster.bed.network.heal();
        within(seconds(60), async || open(client).await).await.unwrap();
        assert_eq!(count_held(client, FILINGS, Session::default()).await, 0);
        cluster.until_healthy(seconds(60)).await.unwrap();
    });
}

async fn delete_through(client: &Client, number: u64, revision: u64) {
    write(client, Index::Keyword, Op::delete(filings::id(number), Revision(revision))).await.unwrap();
}

#[test]
fn a_split_can_be_cancelled_after_a_recovery_that_its_parent_missed() {
    block_on(async {
        let story = Story::begin(one_partition()).await;
        let cluster = &story.cluster;
        let (logs, parents) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
        cluster.add_shards_for(2, true).await.unwrap();
        sleep(seconds(3)).await;
        parents.iter().for_each(|parent| cluster.kill(parent));
        cluster.begin_split(2).await.unwrap();
        sleep(seconds(5)).await;
        logs[1..].iter().for_each(|log| cluster.retire(log));
        story.force_recovery(&logs[0]).await;
        sleep(seconds(35)).await;
        cluster.cancel_split(1).await.unwrap();
        sleep(seconds(5)).await;
        parents.iter().for_each(|parent| cluster.boot(parent));
        story.ends_with(1).await;
    });
}

#[test]
fn a_retiring_parent_fills_a_child_that_lost_its_disks_with_the_log() {
    for is_parent_late in [false, true] {
        block_on(async {
            let story = Story::begin(one_partition()).await;
            let cluster = &story.cluster;
            let (logs, parents) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
            story.begin_split(2, true).await;
            let emptied = holders(&story.until_map(has_switched).await, CHILD);
            sleep(seconds(1)).await;
            logs[1..].iter().for_each(|log| cluster.retire(log));
            let late = if is_parent_late { parents } else { Vec::new() };
            emptied.iter().chain(&late).for_each(|shard| cluster.cut_power(shard));
            story.force(&logs[0]).await;
            sleep(seconds(5)).await;
            for shard in &emptied {
                cluster.bed.disk(shard).restore(&Default::default());
                cluster.boot(shard);
            }
            sleep(seconds(60)).await;
            late.iter().for_each(|shard| cluster.boot(shard));
            within(seconds(120), async || open(&story.client).await).await.unwrap();
            story.ends_with(2).await;
        });
    }
}

#[test]
fn a_cancel_outlives_a_recovery_from_a_log_that_lacks_it() {
    block_on(async {
        let story = Story::begin(one_partition()).await;
        let cluster = &story.cluster;
        let (logs, parents) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
        cluster.add_shards_for(2, true).await.unwrap();
        sleep(seconds(3)).await;
        let spare = cluster.with_role(Role::Shard).into_iter().find(|it| !parents.contains(it)).unwrap();
        cluster.kill(&spare);
        cluster.begin_split(2).await.unwrap();
        sleep(seconds(5)).await;
        cluster.kill(&logs[0]);
        sleep(seconds(5)).await;
        cluster.cancel_split(1).await.unwrap();
        sleep(seconds(10)).await;

        logs[1..].iter().for_each(|log| cluster.retire(log));
        cluster.all().iter().for_each(|node| cluster.kill(node));
        cluster.all().iter().for_each(|node| cluster.boot(node));
        story.force_recovery(&logs[0]).await;
        story.ends_with(1).await;

        cluster.begin_split(2).await.unwrap();
        story.ends_with(2).await;
    });
}

/// The parent lacks commits that the child had kept, so it would give other answers under the same numbers.
#[test]
fn a_child_that_loses_its_disks_after_a_recovery_is_filled_from_a_parent_that_was_away_only_by_another() {
    block_on(async {
        let story = Story::begin(one_partition()).await;
        let cluster = &story.cluster;
        let (logs, parents) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
        story.begin_split(2, true).await;
        let emptied = holders(&story.until_map(has_switched).await, CHILD);
        sleep(seconds(1)).await;
        // The children then apply commits that the survivor lacks, so their basis is not the parent's.
        parents.iter().chain(&logs[..1]).for_each(|node| cluster.kill(node));
        sleep(seconds(4)).await;
        logs[1..].iter().for_each(|log| cluster.retire(log));
        cluster.boot(&logs[0]);
        story.force(&logs[0]).await;
        sleep(seconds(7)).await;
        assert!(
            has_switched(&cluster.map().await.unwrap())
                && cluster.map().await.unwrap().splits.other.is_some()
        );
        for shard in &emptied {
            cluster.cut_power(shard);
            cluster.bed.disk(shard).restore(&Default::default());
        }
        emptied.iter().chain(&parents).for_each(|shard| cluster.boot(shard));
        sleep(seconds(120)).await;
        let is_filled = |map: &ClusterMap| map.scattered_ready(CHILD).next().is_some();
        assert!(!is_filled(&cluster.map().await.unwrap()));
        story.force(&logs[0]).await;
        story.until_map(is_filled).await;
        within(seconds(120), async || open(&story.client).await).await.unwrap();
        story.ends_with(2).await;
    });
}

/// A shard sees a split cancelled, and is down while a recovery is forced and a like split begins. Returns whether that
/// split is still under way once the shard is back.
async fn outlives_a_sleeper(has_second_recovery: bool) -> bool {
    let story = Story::begin(one_partition()).await;
    let cluster = &story.cluster;
    let (logs, parents) = (cluster.with_role(Role::Log), cluster.with_role(Role::Shard));
    cluster.add_shards_for(3, true).await.unwrap();
    sleep(seconds(3)).await;
    let spares =
        Vec::from_iter(cluster.with_role(Role::Shard).into_iter().filter(|it| !parents.contains(it)));
    let begin_without_parents = async || {
        parents.iter().for_each(|parent| cluster.kill(parent));
        cluster.begin_split(2).await.unwrap();
        sleep(seconds(3)).await;
    };
    let is_splitting = async || cluster.map().await.unwrap().splits.other.is_some();
    begin_without_parents().await;
    cluster.cancel_split(1).await.unwrap();
    parents.iter().for_each(|parent| cluster.boot(parent));
    sleep(seconds(10)).await;
    cluster.kill(&spares[0]);
    logs[1..].iter().for_each(|log| cluster.retire(log));
    story.force_recovery(&logs[0]).await;
    sleep(seconds(10)).await;

    begin_without_parents().await;
    if has_second_recovery {
        let voters = [(); 2].map(|()| cluster.add(Role::Log, false));
        sleep(seconds(60)).await;
        voters.iter().for_each(|log| cluster.retire(log));
        story.force(&logs[0]).await;
        sleep(seconds(10)).await;
    }
    assert!(is_splitting().await);
    cluster.boot(&spares[0]);
    sleep(seconds(10)).await;
    is_splitting().await
}

#[test]
fn a_shard_that_slept_through_a_recovery_cancels_no_new_split() {
    assert!(block_on(outlives_a_sleeper(false)), "the new split was cancelled");
}

/// An open bug: see journal/bugs/recovery-resumes-cancelled-split.md.
#[test]
#[should_panic(expected = "the new split was cancelled")]
fn a_shard_that_slept_through_two_recoveries_cancels_no_split_from_between_them() {
    assert!(block_on(outlives_a_sleeper(true)), "the new split was cancelled");
}
