//! Reading the seal rules.

use std::sync::Arc;

use tidemark_core::{Condition, Filter, Scalar};
use tidemark_seals::{Extent, OrderChange, RuleId};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn one_rule_is_fetched_without_the_others() {
    let cluster = Cluster::start(1, 1, 0).await;
    let filter = |docket| Filter(vec![("docket".into(), Condition::AnyOf(vec![Scalar::Integer(docket)]))]);
    for docket in 0..20 {
        let change =
            OrderChange::Place { filter: Arc::new(filter(docket)), extent: Extent::Forever, nonce: 1 };
        cluster.client.change_orders(change, soon()).await.unwrap();
    }
    let rule = RuleId::of(&filter(7));
    let all = cluster.client.seal_orders(soon()).await.unwrap();
    let one = cluster.client.orders_of(rule, soon()).await.unwrap();
    assert_eq!(Vec::from_iter(one.standing.iter().map(|it| it.order.rule())), [rule]);
    assert_eq!(one.version(), all.version());
    assert_eq!(cluster.client.last_seal_orders().standing.iter().len(), 20, "puts are tested against all");
    assert!(cluster.client.orders_of(RuleId::of(&filter(20)), soon()).await.unwrap().standing.is_empty());
}
