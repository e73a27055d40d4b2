//! Which process answers at a node's address.
//!
//! A cloned machine reports under its original's address, but nobody can fetch from it. If its checkpoints counted,
//! the log would be trimmed of batches that no reachable shard has. So the leader calls each new process back.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_env::Env;
use tidemark_rpc::Detours;
use tidemark_wire::{Address, map::WhichStart};
use tokio::time::Instant;

use crate::MapClient;

const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub(super) enum Standing {
    /// The process has answered at its address.
    Reached,
    /// Another one has, since this one first reported.
    Rival,
    Unknown,
}

/// Processes are named by the number that they drew at their start.
#[derive(Default)]
struct Callback {
    reached: Option<u64>,
    rival: Option<u64>,
    /// The process that the last call was meant for, if nobody answered it.
    unanswered: Option<u64>,
    is_under_way: bool,
}

pub(super) struct Callbacks {
    env: Env,
    client: MapClient,
    detours: Detours,
    by_address: Arc<Mutex<BTreeMap<Address, Callback>>>,
}

impl Callbacks {
    pub fn new(env: Env, client: MapClient) -> Self {
        Self { env, detours: Detours::new(client.rpc().clone()), client, by_address: Arc::default() }
    }

    /// What is known now. Unless the process has been reached, this also calls its address again.
    pub fn standing(&self, address: &Address, start: u64) -> Standing {
        let mut by_address = self.by_address.lock();
        let callback = by_address.entry(address.clone()).or_default();
        if callback.reached == Some(start) {
            return Standing::Reached;
        }
        self.call(callback, address, start);
        if callback.rival == Some(start) { Standing::Rival } else { Standing::Unknown }
    }

    /// Whether the last call to this process went unanswered. It also makes the next.
    pub fn is_deaf(&self, address: &Address, start: u64) -> bool {
        let mut by_address = self.by_address.lock();
        let callback = by_address.entry(address.clone()).or_default();
        self.call(callback, address, start);
        callback.unanswered == Some(start)
    }

    fn call(&self, callback: &mut Callback, address: &Address, start: u64) {
        if !std::mem::replace(&mut callback.is_under_way, true) {
            let (client, detours) = (self.client.clone(), self.detours.clone());
            let (by_address, address) = (self.by_address.clone(), address.clone());
            self.env.spawn(async move {
                let deadline = Instant::now() + CALL_TIMEOUT;
                let answer =
                    detours.call(&address, || client.log_nodes(), &WhichStart, deadline).await.outcome;
                let mut by_address = by_address.lock();
                let callback = by_address.entry(address).or_default();
                callback.is_under_way = false;
                callback.unanswered = answer.is_err().then_some(start);
                if let Ok(reached) = answer {
                    callback.reached = Some(reached);
                    callback.rival = if reached == start { callback.rival } else { Some(start) };
                }
            });
        }
    }
}
