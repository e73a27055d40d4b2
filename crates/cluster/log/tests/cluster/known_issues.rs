//! Bugs that are still open. Each test is expected to fail, with the message that it names.

use std::sync::Arc;

use tidemark_core::{Condition, Filter, Scalar};
use tidemark_log::ForLeader;
use tidemark_wire::seals::{GetRules, RuleChange};

use crate::harness::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "one new rule made the leader send the whole book")]
async fn a_gateway_fetches_only_the_rules_that_have_changed() {
    let cluster = Cluster::start(1, 1, 0).await;
    let add = async |docket| {
        let filter = Filter(vec![("docket".into(), Condition::AnyOf(vec![Scalar::Integer(docket)]))]);
        let change = RuleChange::Import { filter: Arc::new(filter), created: None };
        cluster.client.change_seal_rules(change, soon()).await.unwrap();
    };
    for docket in 0..20 {
        add(docket).await;
    }
    let request = GetRules { known_edition: cluster.client.seal_rules(soon()).await.unwrap().edition };
    add(20).await;
    let request = ForLeader::of_any_log(INDEX, request);
    let sent = cluster.rpc.call(&cluster.logs[0], &request, soon()).await.unwrap().unwrap();
    assert_eq!(sent.book.rules.len(), 1, "one new rule made the leader send the whole book");
}
