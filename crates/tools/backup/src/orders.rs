//! The seal orders in a backup, and how a follower keeps them current.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidemark_core::stored::or_default;
use tidemark_seals::{
    Edition, End, EndedOrder, Extent, Orders, RuleId, StandingOrder,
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
    fn rules(&self) -> BTreeSet<RuleId> {
        self.standing.iter().filter(|it| it.order.is_rule()).map(|it| it.order.rule()).collect()
    }

    /// Unites them with the cluster's, and returns the rules that only the backup has.
    ///
    /// The cluster has all that the backup has, unless it has lost commits. So a rule stays until the cluster has its end,
    /// or has it again. A lift that a forced recovery lost holds until an admin confirms the rules that stand.
    fn follow(&mut self, cluster: &Orders, are_rules_in_doubt: bool) -> BTreeSet<RuleId> {
        let mut own_ends = BTreeMap::<RuleId, Vec<EndedOrder>>::new();
        for end in self.ended.drain(..) {
            own_ends.entry(end.id.rule).or_default().push(end);
        }
        let mut standing = Vec::new();
        for theirs in cluster.standing.iter() {
            let ends = own_ends.entry(theirs.order.rule()).or_default();
            let is_lost_lift =
                |end: &EndedOrder| end.ends(&theirs.order) && cluster.ended.get(end.id).is_none();
            if !(are_rules_in_doubt && ends.iter().any(is_lost_lift)) {
                ends.retain(|end| end.id != theirs.order.id);
                standing.push(theirs.clone());
            }
        }
        let mut made_again =
            BTreeSet::from_iter(standing.iter().map(|it| (it.order.rule(), it.order.extent.through())));
        for theirs in cluster.ended.iter() {
            let ends = own_ends.entry(theirs.id.rule).or_default();
            // The cluster may since have learnt that another had swept for a rule which was withdrawn here.
            ends.retain(|end| end.id != theirs.id || end.end != End::Withdrawn);
            // A lift that is repeated after a recovery does not move the end, since filings were public from the first.
            if ends.iter().all(|end| end.id != theirs.id) {
                // Another order's sweep does a lost sweep's work. But an end under another id need not be a rule's lift.
                if theirs.through != Extent::Forever.through() && matches!(theirs.end, End::Swept(_)) {
                    made_again.insert((theirs.id.rule, theirs.through));
                }
                ends.push(theirs.clone());
            }
        }
        self.standing.retain(|StandingOrder { order, .. }| {
            let ends_it = |end: &EndedOrder| end.ends(order) && cluster.ended.get(end.id).is_some();
            let has_ended = own_ends.get(&order.rule()).is_some_and(|ends| ends.iter().any(ends_it));
            !has_ended && !made_again.contains(&(order.rule(), order.extent.through()))
        });
        let lost = self.rules();
        self.standing.extend(standing);
        self.ended = own_ends.into_values().flatten().collect();
        lost
    }
}

impl Backup {
    /// Saves the cluster's orders if they have changed. They belong to the backup once the seals file is saved.
    pub(crate) async fn copy_orders(&mut self, cluster: &Cluster) -> Result<()> {
        let terms = &cluster.passed().await?.terms;
        let current = cluster.seal_orders().await?;
        let are_in_doubt = terms.rules_in_doubt.is_some();
        let known_edition = self.seals.orders.as_ref().map_or(0, |file| file.edition);
        if current.edition() != known_edition || are_in_doubt != self.seals.were_rules_in_doubt {
            let mut orders = self.orders().await?;
            let lost_rules = orders.follow(&current, are_in_doubt);

            let name = format!("{}/rules/{}", self.manifest.id, cluster.unique_name());
            self.archive.write(&name, &orders).await?;
            let rules = orders.rules().len() as u64;
            self.seals.orders = Some(OrdersFile { name, edition: current.edition(), rules });
            self.seals.lost_rules = lost_rules;
            self.seals.were_rules_in_doubt = are_in_doubt;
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
            StandingOrder {
                swept_at: Some(Commit(number)),
                is_swept_by_ancestor: true,
                ..StandingOrder::foreign(order)
            }
        };
        SavedOrders {
            standing: standing.iter().map(rule).collect(),
            ended: ended.iter().map(|it| rule(it).ended()).collect(),
        }
    }

    #[test]
    fn a_swept_end_takes_the_place_of_a_withdrawn_one() {
        let (mut backup, cluster) = (orders(&[], &[1]), orders(&[], &[1]));
        backup.ended[0].end = End::Withdrawn;
        backup.follow(&Orders::restored(Vec::new(), cluster.ended.clone()), false);
        assert_eq!(backup, cluster);
    }

    #[test]
    fn a_forced_recovery_takes_no_rule_or_lift_out_of_a_backup() {
        for (story, mut backup, cluster, is_in_doubt, expected, lost) in [
            ("a rule is lifted", orders(&[1], &[]), orders(&[], &[1]), false, orders(&[], &[1]), 0),
            ("it is lost", orders(&[1], &[]), orders(&[], &[]), false, orders(&[1], &[]), 1),
            ("it is lost and made again", orders(&[1], &[]), orders(&[2], &[]), false, orders(&[2], &[]), 0),
            ("another order ends", orders(&[1], &[]), orders(&[], &[2]), false, orders(&[1], &[2]), 1),
            ("a second making is lost", orders(&[2], &[1]), orders(&[], &[1]), false, orders(&[2], &[1]), 1),
            ("a lift is lost", orders(&[], &[1]), orders(&[1], &[]), true, orders(&[], &[1]), 0),
            ("so is a second making", orders(&[2], &[1]), orders(&[1], &[]), true, orders(&[2], &[1]), 1),
            ("an admin confirms the rule", orders(&[], &[1]), orders(&[1], &[]), false, orders(&[1], &[]), 0),
        ] {
            let found = backup.follow(&Orders::restored(cluster.standing, cluster.ended), is_in_doubt);
            assert_eq!((backup, found.len()), (expected, lost), "{story}");
        }
    }
}
