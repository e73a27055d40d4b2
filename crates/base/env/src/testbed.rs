//! Several nodes in one test, best run under `#[tokio::test(start_paused = true)]`.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use rand::{RngCore, SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use crate::{Env, MemoryDisk, MemoryNetwork, Speed, VirtualClock};

/// Machines on one [`MemoryNetwork`], named by address. Each keeps its disk and clock across restarts.
pub struct Testbed {
    pub network: MemoryNetwork,
    origin: Instant,
    random: Mutex<StdRng>,
    machines: Mutex<BTreeMap<String, Machine>>,
}

struct Machine {
    disk: MemoryDisk,
    clock: Arc<VirtualClock>,
    running: Option<Env>,
}

impl Testbed {
    pub fn new(seed: u64) -> Self {
        let random = Mutex::new(StdRng::seed_from_u64(seed));
        Self { network: MemoryNetwork::default(), origin: Instant::now(), random, machines: Mutex::default() }
    }

    /// The environment of the process at `address`: a new one the first time, and after each kill or crash.
    pub fn env(&self, address: &str) -> Env {
        self.with_machine(address, |Machine { disk, clock, running }| {
            let start = || {
                let seed = self.random.lock().next_u64();
                let speed = Some(Arc::new(Speed::new(tracing::debug_span!("node", address))));
                Env::with_speed(
                    clock.clone(),
                    Arc::new(disk.clone()),
                    self.network.node(address),
                    seed,
                    speed,
                )
            };
            running.get_or_insert_with(start).clone()
        })
    }

    /// Pauses or slows the process at `address`. The next one starts at full speed.
    pub fn speed(&self, address: &str) -> Arc<Speed> {
        self.env(address).0.speed.clone().expect("a testbed's processes have a speed")
    }

    pub fn disk(&self, address: &str) -> MemoryDisk {
        self.with_machine(address, |machine| machine.disk.clone())
    }

    pub fn clock(&self, address: &str) -> Arc<VirtualClock> {
        self.with_machine(address, |machine| machine.clock.clone())
    }

    /// Ends the process: the tasks it started with [`Env::spawn`], and its connections. Unsynced writes stay.
    pub fn kill(&self, address: &str) {
        if let Some(env) = self.with_machine(address, |machine| machine.running.take()) {
            env.stop();
            // A library's own tasks may linger, and must not touch the disk again.
            env.0.speed.iter().for_each(|speed| speed.pause());
        }
        self.network.kill(address);
    }

    /// A power loss: ends the process, and loses or tears its unsynced writes.
    pub fn crash(&self, address: &str) {
        self.kill(address);
        self.disk(address).crash();
    }

    fn with_machine<T>(&self, address: &str, action: impl FnOnce(&mut Machine) -> T) -> T {
        let build = || Machine {
            disk: MemoryDisk::new(self.random.lock().next_u64()),
            clock: Arc::new(VirtualClock::new(self.origin)),
            running: None,
        };
        action(self.machines.lock().entry(address.into()).or_insert_with(build))
    }
}
