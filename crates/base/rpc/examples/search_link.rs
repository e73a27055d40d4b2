//! Measures what pacing a link's writes saves and costs: `cargo run --release --example search_link`.
//!
//! One process holds both ends of one loopback connection, with TLS. Calls arrive at random at a fixed rate,
//! on the paced search link and on the unpaced control link in turn.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidemark_env::{Env, MemoryDisk};
use tidemark_rpc::{ClusterKey, Router, Rpc};
use tidemark_wire::{Address, Call, Link};
use tokio::{runtime::Runtime, time::Instant};

const RUN: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Echo {
    paced: bool,
    payload: Bytes,
}

impl Call for Echo {
    const METHOD: u16 = 1;
    type Reply = Bytes;

    fn link(&self) -> Link {
        if self.paced { Link::Search } else { Link::Control }
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let env = Env::real_with(Arc::new(MemoryDisk::default()), 1);
    let rpc = Rpc::with_key(env.clone(), Some(ClusterKey::from_pem(ClusterKey::generate_pem()?.as_bytes())?));
    let router = Router::new();
    router.route(|request: Echo, _| async { Ok(request.payload) });
    let address = runtime.block_on(rpc.listen("127.0.0.1:0", router))?;

    println!("calls/s  paced  writes/s each way  CPU µs/call  p50 µs  p99 µs");
    for rate in [200, 3000, 20_000] {
        for paced in [false, true].repeat(3) {
            let (flushes, cpu) = (rpc.traffic().flushes, env.process_usage().cpu - env.thread_cpu_time());
            let latencies = offer_load(&runtime, &env, &rpc, &address, rate, paced);
            let writes = (rpc.traffic().flushes - flushes) / 2 / RUN.as_secs();
            let cpu = (env.process_usage().cpu - env.thread_cpu_time() - cpu) / latencies.len() as u32;
            let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100].as_micros());
            println!("{rate:7}  {paced:5}  {writes:17}  {:11}  {p50:6}  {p99:6}", cpu.as_micros());
        }
    }
    Ok(())
}

/// Returns the calls' latencies, sorted. It spins between calls, since timers would send them in clumps.
fn offer_load(
    runtime: &Runtime,
    env: &Env,
    rpc: &Rpc,
    address: &Address,
    rate: u32,
    paced: bool,
) -> Vec<Duration> {
    let (mut due, end) = (Instant::now(), Instant::now() + RUN);
    let mut calls = Vec::new();
    while due < end {
        while Instant::now() < due {
            std::hint::spin_loop();
        }
        let (rpc, address) = (rpc.clone(), address.clone());
        calls.push(runtime.spawn(async move {
            let request = Echo { paced, payload: Bytes::from_static(&[0; 500]) };
            rpc.call(&address, &request, due + RUN).await.expect("the echo is answered");
            due.elapsed()
        }));
        let uniform = (env.random() as f64 + 1.0) / u64::MAX as f64;
        due += Duration::from_secs_f64(-uniform.ln() / f64::from(rate));
    }
    let mut latencies = runtime.block_on(futures::future::try_join_all(calls)).expect("no call panics");
    latencies.sort();
    latencies
}
