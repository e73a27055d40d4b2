//! A voter that was frozen confirms nothing until it has asked whether a recovery was forced meanwhile.
//!
//! Frozen voters look lost, so an operator may rightly force a recovery without them. When they wake they are a majority
//! again, and whatever they confirm is lost with their log. So each first asks its fellow voters and the shards which era
//! they have followed. It waits for as long as one has named a later era than its own, also if that one falls silent.
//!
//! If none that knows is in reach, all looks as if one voter were down, and the others go on.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use tidemark_rpc::{CallError, Rpc};
use tidemark_wire::{Address, map::WhichEra};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

/// A recovery waits a second for the silent voters in each of three roll calls, so none fits into a shorter freeze.
const FREEZE: Duration = Duration::from_secs(2);
const TICK: Duration = Duration::from_millis(250);
/// For a node to answer. It is well under [`FREEZE`], since a freeze during the questions voids their answers.
const PATIENCE: Duration = Duration::from_secs(1);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

pub(crate) struct Waking {
    /// The voter has asked about every freeze that began before this.
    checked: watch::Sender<Instant>,
    /// Changes with each round of questions that began with a later era known.
    held: watch::Sender<()>,
    pub shards: Mutex<BTreeSet<Address>>,
}

impl Default for Waking {
    fn default() -> Self {
        Self {
            checked: watch::Sender::new(Instant::now()),
            held: watch::Sender::new(()),
            shards: Mutex::default(),
        }
    }
}

impl Waking {
    pub fn is_awake(&self) -> bool {
        self.checked.borrow().elapsed() < FREEZE
    }

    /// Never returns if a recovery is found meanwhile. The voter may wake by giving up its log, and the caller's entry with it.
    pub async fn until_cleared(&self) {
        let (mut checks, held) = (self.checked.subscribe(), self.held.subscribe());
        while !self.is_awake() || held.has_changed().unwrap_or(true) {
            let _ = checks.changed().await;
        }
    }

    /// Never returns. `own_era` gives none while the node has no log.
    pub async fn watch(
        &self,
        rpc: &Rpc,
        fellows: impl Fn() -> BTreeSet<Address>,
        own_era: impl Fn() -> Option<u64>,
    ) {
        let mut ahead = BTreeMap::<Address, u64>::new();
        loop {
            let began = Instant::now();
            if !ahead.is_empty() {
                self.held.send_replace(());
            }
            if let Some(own) = own_era().filter(|_| !self.is_awake()) {
                let known = &fellows() | &self.shards.lock();
                let asked = if ahead.is_empty() { known } else { ahead.keys().cloned().collect() };
                let eras = join_all(asked.iter().map(|node| era_of(rpc, node, began + PATIENCE))).await;
                for (node, era) in asked.into_iter().zip(eras) {
                    let Some(era) = era else { continue };
                    if ahead.insert(node.clone(), era).is_none() && era > own {
                        tracing::warn!(
                            %node,
                            "this voter was frozen, and that node has followed a forced recovery, so this one confirms \
                             nothing. Run `tidemark admin adopt` on the forced log. If that is lost or unwanted, stop \
                             that node and restart this one"
                        );
                    }
                }
                ahead.retain(|_, era| *era > own);
            } else {
                ahead.clear();
            }
            if ahead.is_empty() {
                self.checked.send_replace(began);
            }
            sleep_until(began + TICK).await;
        }
    }
}

/// It tries again, since the other end may have closed the connection during the freeze.
async fn era_of(rpc: &Rpc, node: &Address, deadline: Instant) -> Option<u64> {
    loop {
        match rpc.call(node, &WhichEra, deadline).await {
            Ok(era) => return Some(era),
            Err(CallError::Refused(_)) => return None,
            Err(_) if Instant::now() + RETRY_PAUSE >= deadline => return None,
            Err(_) => sleep(RETRY_PAUSE).await,
        }
    }
}
