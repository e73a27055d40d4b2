//! The seal barrier. The harness checks what each pass covers; these tests are about when it passes.

use crate::harness::{Cluster, address, pause};

#[tokio::test(start_paused = true)]
async fn barriers_go_on_without_delay_through_an_election() {
    let cluster = Cluster::new(1, "abc").await;
    let [leader, ..] = cluster.by_role::<3>("abc");
    cluster.write(1).await;
    cluster.isolate(&leader);
    for _ in 0..100 {
        assert!(cluster.pass(10).await.is_some());
        pause(20).await;
    }
    let passed = cluster.pass(10).await.unwrap();
    assert_eq!(passed.leaders.keyword, cluster.leader().map(address));
    assert_eq!(passed.clocks.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_stalls_with_a_stamped_command_does_not_vouch_that_it_is_still_to_come() {
    let cluster = Cluster::new(1, "a").await;
    cluster.write(1).await;
    let ceiling = async || cluster.pass(1_000).await.unwrap().ceiling.keyword;
    let (before, draft) = (ceiling().await, cluster.node('a').group.draft());
    pause(200).await;
    assert_eq!(ceiling().await, before.next());
    cluster.write(1).await;
    assert_eq!(ceiling().await, before.next());
    drop(draft);
    drop(cluster.node('a').group.draft());
    assert_eq!(ceiling().await, before.next(), "a draft that is given up counts no longer");
}

#[tokio::test(start_paused = true)]
async fn a_minority_gives_no_barrier() {
    let cluster = Cluster::new(1, "abcde").await;
    cluster.isolate("abc");
    assert!(cluster.pass(3_000).await.is_none());
    cluster.testbed.network.heal();
    assert!(cluster.pass(1_000).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn retired_voters_cannot_pass_a_cut_off_gateway() {
    let cluster = Cluster::new(1, "abc").await;
    cluster.start("def").await;
    cluster.testbed.network.isolate("gateway:1");
    cluster.isolate("c");
    cluster.change_voters('a', "def").await.unwrap();
    cluster.write(5).await;

    cluster.testbed.network.heal();
    cluster.isolate("def");
    assert!(cluster.pass(3_000).await.is_none());
    cluster.testbed.network.heal();
    assert!(cluster.pass(2_000).await.is_some());
}

#[tokio::test(start_paused = true)]
async fn new_seeds_lead_to_voters_that_are_all_new() {
    let cluster = Cluster::new(1, "abc").await;
    cluster.start("def").await;
    cluster.testbed.network.isolate("gateway:1");
    cluster.change_voters('a', "def").await.unwrap();
    cluster.kill("abc");
    cluster.testbed.network.heal();
    cluster.barrier.set_seeds(vec![address('e')]);
    cluster.settle("def").await;
}
