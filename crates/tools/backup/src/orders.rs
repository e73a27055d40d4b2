//! The seal orders in a backup, and how a follower keeps them current.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_core::{Revision, stored::or_default};
use tidemark_seals::{
    Edition, End, EndedOrder, RuleId, StandingOrder,
    earlier::{PastSeal, Rule},
};

use crate::{Backup, Cluster, error::Result};

/// Names the file that has the orders. They may be large and seldom change, so they are kept out of the seals file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OrdersFile {
    name: String,
    edition: Edition,
    pub rules: u64,
}

/// What that file has.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedOrders {
    pub standing: Vec<StandingOrder>,
    pub ended: Vec<EndedOrder>,
}

/// What it had in formats 2 to 4.
#[derive(Deserialize)]
struct EarlierRules {
    standing: Vec<Rule>,
    #[serde(deserialize_with = "or_default")]
    past: Vec<PastSeal>,
    #[serde(deserialize_with = "or_default")]
    _imported: BTreeSet<RuleId>,
}

impl From<EarlierRules> for SavedOrders {
    fn from(EarlierRules { standing, past, .. }: EarlierRules) -> Self {
        let standing = standing.into_iter().map(Into::into).collect();
        Self { standing, ended: past.into_iter().map(Into::into).collect() }
    }
}

impl SavedOrders {
    /// Unites them with the cluster's, and returns the rules that only the backup has.
    ///
    /// The cluster has all that the backup has, unless it has lost commits. Then the backup keeps whatever withholds more: a
    /// lost rule stays until the cluster has its end or has it again, and a rule whose lift was lost stands again.
    fn follow(&mut self, cluster: SavedOrders) -> BTreeSet<RuleId> {
        let made = BTreeSet::from_iter(cluster.standing.iter().map(name));
        let mut ends = BTreeMap::<RuleId, Vec<&EndedOrder>>::new();
        cluster.ended.iter().for_each(|end| ends.entry(end.id.rule).or_default().push(end));
        self.standing.retain(|own| {
            let mut ends = ends.get(&own.order.rule()).into_iter().flatten();
            !made.contains(&name(own)) && !ends.any(|end| end.ends(&own.order))
        });
        let lost = self.standing.iter().map(|it| it.order.rule()).collect();
        let mut ended = BTreeMap::from_iter(self.ended.drain(..).map(|end| (end.id, end)));
        for mut theirs in cluster.ended {
            // A sweep that the cluster has lost still binds the backup's rows.
            match ended.get(&theirs.id) {
                Some(own) if theirs.end == End::Withdrawn => theirs = own.clone(),
                Some(own) => theirs.binds_before = theirs.binds_before.max(own.binds_before),
                None => {}
            }
            ended.insert(theirs.id, theirs);
        }
        self.standing.extend(cluster.standing);
        self.standing.iter().for_each(|it| drop(ended.remove(&it.order.id)));
        self.ended = ended.into_values().collect();
        lost
    }
}

/// Orders that share it are one rule to users.
fn name(StandingOrder { order, .. }: &StandingOrder) -> (RuleId, Revision) {
    (order.rule(), order.extent.through())
}

impl Backup {
    /// Saves the cluster's orders if they have changed. They belong to the backup once the seals file is saved.
    pub(crate) async fn copy_orders(&mut self, cluster: &Cluster) -> Result<()> {
        let current = cluster.seal_orders().await?;
        if current.edition() != self.seals.orders.as_ref().map_or(0, |file| file.edition) {
            let mut orders = self.orders().await?;
            let standing = current.standing.iter().cloned().collect();
            let lost_rules =
                orders.follow(SavedOrders { standing, ended: current.ended.iter().cloned().collect() });

            let file = format!("{}/rules/{}", self.manifest.id, cluster.unique_name());
            self.archive.write(&file, &orders).await?;
            let rules = BTreeSet::from_iter(orders.standing.iter().map(name)).len() as u64;
            self.seals.orders = Some(OrdersFile { name: file, edition: current.edition(), rules });
            self.seals.lost_rules = lost_rules;
        }
        Ok(())
    }

    pub(crate) async fn orders(&self) -> Result<SavedOrders> {
        let Some(file) = &self.seals.orders else { return Ok(SavedOrders::default()) };
        self.archive.read_either(&file.name, 4, |old: EarlierRules| old.into()).await
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::{Commit, Timestamp};
    use tidemark_seals::{Extent, SealOrder};

    use super::*;

    /// The orders all have one filter, and differ in their numbers.
    fn orders(standing: &[u64], ended: &[u64]) -> SavedOrders {
        let rule = |&number: &u64| {
            let order = SealOrder::new(Default::default(), Extent::Forever, Timestamp(0), number);
            StandingOrder { swept_at: Some(Commit(number)), ..StandingOrder::foreign(order) }
        };
        SavedOrders {
            standing: standing.iter().map(rule).collect(),
            ended: ended.iter().map(|it| rule(it).lifted()).collect(),
        }
    }

    #[test]
    fn an_end_follows_the_clusters_unless_that_has_lost_its_sweep() {
        let (old_seal, lifted) = (End::Swept(Commit(1)), End::Lifted(None));
        for (own, theirs, expected) in [
            (End::Withdrawn, lifted, lifted),
            (lifted, End::Withdrawn, lifted),
            (old_seal, lifted, lifted),
            (lifted, old_seal, old_seal),
        ] {
            let (mut backup, mut cluster) = (orders(&[], &[1]), orders(&[], &[1]));
            (backup.ended[0].end, cluster.ended[0].end) = (own, theirs);
            backup.follow(cluster);
            assert_eq!(Vec::from_iter(backup.ended.iter().map(|it| it.end)), [expected]);
        }
    }

    #[test]
    fn a_forced_recovery_takes_no_rule_out_of_a_backup() {
        for (story, mut backup, cluster, expected, lost) in [
            ("a rule is lifted", orders(&[1], &[]), orders(&[], &[1]), orders(&[], &[1]), 0),
            ("it is lost", orders(&[1], &[]), orders(&[], &[]), orders(&[1], &[]), 1),
            ("it is lost and made again", orders(&[1], &[]), orders(&[2], &[]), orders(&[2], &[]), 0),
            ("another order ends", orders(&[1], &[]), orders(&[], &[2]), orders(&[1], &[2]), 1),
            ("a second making is lost", orders(&[2], &[1]), orders(&[], &[1]), orders(&[2], &[1]), 1),
            ("a lift is lost", orders(&[], &[1]), orders(&[1], &[]), orders(&[1], &[]), 0),
            ("so is a second making", orders(&[2], &[1]), orders(&[1], &[]), orders(&[1], &[]), 0),
        ] {
            let found = backup.follow(cluster);
            assert_eq!((backup, found.len()), (expected, lost), "{story}");
        }
    }
}
