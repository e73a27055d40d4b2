//! Reading the seal rules.

use std::sync::Arc;

use tidemark_core::{Condition, Filter, Scalar};
use tidemark_wire::seals::{RuleChange, RuleId};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn one_rule_is_fetched_without_the_others() {
    let cluster = Cluster::start(1, 1, 0).await;
    let filter = |docket| Filter(vec![("docket".into(), Condition::AnyOf(vec![Scalar::Integer(docket)]))]);
    for docket in 0..20 {
        let change = RuleChange::Import { filter: Arc::new(filter(docket)), created: None };
        cluster.client.change_seal_rules(change, soon()).await.unwrap();
    }
    let (id, all) = (RuleId::of(&filter(7)), cluster.client.seal_rules(soon()).await.unwrap());
    let one = cluster.client.seal_rule(id, soon()).await.unwrap();
    assert_eq!((&one.rules, &one.imported), (&[(id, all.rules[&id].clone())].into(), &[id].into()));
    assert_eq!(one.version, all.version);
    assert_eq!(cluster.client.last_seal_rules().rules.len(), 20, "puts are tested against all");
    assert!(cluster.client.seal_rule(RuleId::of(&filter(20)), soon()).await.unwrap().rules.is_empty());
}
