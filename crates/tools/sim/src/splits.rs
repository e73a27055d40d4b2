//! An operator who splits the partitions, and sometimes cancels first.

use std::{pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tidemark_map::ShardsForSplit;
use tidemark_wire::map::{NodeState, Role};
use tokio::time::{Instant, sleep, timeout};

use crate::{Cluster, trace, within};

const CALL_TIME: Duration = Duration::from_secs(3);
/// Outlasts the faults.
const PATIENCE: Duration = Duration::from_secs(400);
/// How long the operator watches a split before looking for what it lacks.
const LOOK_AFTER: Duration = Duration::from_secs(120);

impl Cluster {
    /// Starts as many shards as a split into this many partitions needs.
    pub async fn add_shards_for(self: &Arc<Self>, partitions: u16, spare: bool) -> Result<()> {
        let map = self.map().await?;
        let shards = ShardsForSplit::count(&map.settings, map.members.iter(), partitions);
        (0..shards.needed).for_each(|_| drop(self.add(Role::Shard, spare)));
        Ok(())
    }

    /// Asks until the split has begun, which it does once its shards have joined.
    pub async fn begin_split(&self, partitions: u16) -> Result<()> {
        let begin = async || {
            let logs = self.with_role(Role::Log);
            tidemark_map::begin_split(&self.operator, &logs, partitions, Instant::now() + CALL_TIME).await
        };
        within(PATIENCE, begin).await.context("the split did not begin")
    }

    pub async fn cancel_split(&self, staying_at: u16) -> Result<()> {
        let logs = self.with_role(Role::Log);
        Ok(tidemark_map::cancel_split(&self.operator, &logs, staying_at, Instant::now() + CALL_TIME).await?)
    }

    /// Waits until no split is under way, and returns the number of partitions.
    pub async fn until_split_ends(&self) -> Result<u16> {
        let ended = async || {
            let map = self.map().await?;
            ensure!(map.splits.other.is_none(), "the split did not end: {map:?}");
            Ok(map.settings.partitions)
        };
        within(PATIENCE, ended).await
    }
}

/// Splits the cluster by 2 or 3, at a moment that the seed gives.
pub(crate) async fn split(cluster: &Arc<Cluster>, seed: u64) -> Result<()> {
    let mut random = StdRng::seed_from_u64(!seed);
    let before = cluster.shape.partitions;
    let after = before * if before == 1 { random.random_range(2..=3) } else { 2 };
    let spare = random.random();
    within(PATIENCE, async || cluster.add_shards_for(after, spare).await).await?;
    sleep(Duration::from_millis(random.random_range(0..10_000))).await;
    if random.random_ratio(1, 3) {
        cluster.begin_split(after).await?;
        sleep(Duration::from_millis(random.random_range(0..2000))).await;
        trace::add("splits cancelled".into(), cluster.cancel_split(before).await.is_ok().into());
        sleep(Duration::from_millis(random.random_range(0..8000))).await;
    }
    // A cancellation that got no answer may yet take effect, and the only map within reach may be an old one.
    while see_through(cluster).await? != after {
        cluster.begin_split(after).await?;
    }
    trace::add("splits finished".into(), 1);
    Ok(())
}

/// As [`Cluster::until_split_ends`], with the runbook's help.
async fn see_through(cluster: &Arc<Cluster>) -> Result<u16> {
    let mut ended = pin!(cluster.until_split_ends());
    if let Ok(outcome) = timeout(LOOK_AFTER, &mut ended).await {
        return outcome;
    }
    add_shards_for_second_zones(cluster).await?;
    ended.await
}

/// So many machines may have moved to one zone that no placement gives every parent and child a second. The split then
/// rightly waits, and the runbook has the operator start those that are lacking.
async fn add_shards_for_second_zones(cluster: &Arc<Cluster>) -> Result<()> {
    let map = within(PATIENCE, async || cluster.map().await).await?;
    let zones = Vec::from_iter((0..cluster.shape.zones).map(|zone| Some(format!("zone{zone}"))));
    let outside = |zone: &&Option<String>| {
        let usable = map.with_role(Role::Shard).filter(|it| it.state != NodeState::Down && !it.draining);
        usable.filter(|it| it.zone != **zone).count()
    };
    if let Some((fullest, emptiest)) = zones.iter().min_by_key(outside).zip(zones.iter().max_by_key(outside))
        && map.settings.replicas > 1
        && fullest != emptiest
    {
        for _ in outside(&fullest)..map.partitionings().partitions().count() {
            cluster.add_in_zone(Role::Shard, true, emptiest.clone());
            trace::add("shards added for a split's second zone".into(), 1);
        }
    }
    Ok(())
}
