//! Connecting by a name that is slow to look up.

use std::{future::ready, io, sync::Arc, time::Duration};

use futures::future::BoxFuture;
use serde::{Deserialize, Serialize};
use tidemark_env::{Env, Listener, Network, Stream, Testbed};
use tidemark_rpc::{Router, Rpc};
use tidemark_wire::Call;
use tokio::time::{Instant, sleep};

const NAME: &str = "name:1";

#[derive(Serialize, Deserialize)]
struct Ping;

impl Call for Ping {
    const METHOD: u16 = 1;
    type Reply = ();
}

/// Takes 1.2 s to find that [`NAME`] stands for a dead address and a live one.
struct SlowNames(Arc<dyn Network>);

impl Network for SlowNames {
    fn listen<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Listener>>> {
        self.0.listen(address)
    }

    fn resolve<'a>(&'a self, _: &'a str) -> BoxFuture<'a, io::Result<Vec<String>>> {
        Box::pin(async {
            sleep(Duration::from_millis(1200)).await;
            Ok(vec!["dead:1".into(), "server:1".into()])
        })
    }

    fn connect<'a>(&'a self, address: &'a str) -> BoxFuture<'a, io::Result<Box<dyn Stream>>> {
        self.0.connect(address)
    }
}

#[tokio::test(start_paused = true)]
async fn calls_with_short_deadlines_get_through_once_the_name_has_been_looked_up() {
    let (bed, router) = (Testbed::new(1), Router::new());
    router.route(|_: Ping, _| ready(Ok(())));
    Rpc::new(bed.env("server:1")).listen("server:1", router).await.unwrap();
    bed.network.isolate("dead:1");
    let network = Arc::new(SlowNames(bed.network.node("caller:1")));
    let caller = Rpc::new(Env::simulated(bed.clock("caller:1"), Arc::new(bed.disk("caller:1")), network, 1));

    let mut answered = Vec::new();
    for _ in 0..6 {
        answered.push(
            caller.call(&NAME.into(), &Ping, Instant::now() + Duration::from_millis(500)).await.is_ok(),
        );
    }
    assert_eq!(answered, [false, false, false, false, true, true]);
}
