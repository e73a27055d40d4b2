//! A test may start many clusters in turn. If the earlier ones ran on, each would make the rest slower.

use std::sync::Arc;

use tidemark_sim::Shape;
use tokio::{runtime::Handle, time::sleep};

use crate::support::*;

#[tokio::test(start_paused = true)]
async fn a_cluster_stops_when_it_is_dropped() {
    let (cluster, client) = loaded(Shape::default()).await;
    let tasks = || Handle::current().metrics().num_alive_tasks();
    let (running, weak) = (tasks(), Arc::downgrade(&cluster));
    drop((cluster, client));
    assert!(weak.upgrade().is_none());
    sleep(seconds(1)).await;
    assert!(tasks() < running / 2, "{} of {running} tasks are left", tasks());
}
