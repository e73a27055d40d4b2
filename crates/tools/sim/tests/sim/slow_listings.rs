//! A shard may need longer than a read's timeout for one pass over a filter's matches.

use serde_json::{from_value, json};
use tidemark_sim::{Shape, block_on};
use tokio::time::{Instant, sleep};

use crate::support::{loaded, replicas, seconds};

#[test]
fn a_listing_for_a_seal_waits_for_a_shard_that_is_only_slow() {
    block_on(async {
        let (cluster, client) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
        sleep(seconds(5)).await;
        cluster.bed.speed(&replicas(&cluster, 0).await[0]).set_search_time(seconds(20));
        let (request, began) = (from_value(json!({"filter": {"docket": "sealed"}})).unwrap(), Instant::now());
        let caller = tidemark_gateway::Caller::local();
        let page = client.call(move |gateway| async move { gateway.list(&caller, request).await }).await;
        assert_eq!(page.unwrap().cursor, None);
        assert!(began.elapsed() >= seconds(20), "no pass was slow");
    });
}

/// An open bug: see journal/bugs/slow-pass-starves-a-seal.md.
#[test]
#[should_panic(expected = "every try began the pass again")]
fn a_listing_that_is_repeated_ends_however_long_a_pass_takes() {
    block_on(async {
        let (cluster, client) = loaded(Shape { partitions: 1, replicas: 1, ..Shape::default() }).await;
        sleep(seconds(5)).await;
        cluster.bed.speed(&replicas(&cluster, 0).await[0]).set_search_time(seconds(40));
        for _ in 0..4 {
            let (request, began) =
                (from_value(json!({"filter": {"docket": "sealed"}})).unwrap(), Instant::now());
            let caller = tidemark_gateway::Caller::local();
            match client.call(move |gateway| async move { gateway.list(&caller, request).await }).await {
                Ok(page) => return assert_eq!(page.cursor, None),
                Err(failure) => assert!(began.elapsed() >= seconds(5), "{failure}"),
            }
        }
        panic!("every try began the pass again");
    });
}
