//! A larger cluster takes more searches with no more work for each node.

use tidemark_sim::{block_on, growth::measure};
use tidemark_wire::map::Role;

#[test]
fn with_twice_the_nodes_and_searches_shards_and_gateways_work_no_harder() {
    let [small, large] = [42, 84].map(|nodes| block_on(measure(nodes, 5)).unwrap());
    for role in [Role::Shard, Role::Gateway] {
        let (before, after) = (small.roles[&role].mean_calls, large.roles[&role].mean_calls);
        assert!(after < before * 1.25, "{small}\n{large}");
    }
    // Barriers and heartbeats grow with the nodes. Records and batches are relayed, and don't.
    let (before, after) = (small.roles[&Role::Log].mean_calls, large.roles[&Role::Log].mean_calls);
    assert!(after < before * 1.5, "{small}\n{large}");
}
