//! Rids one log node's disk of the batches that an erasure covers.
//!
//! It removes no batch that the log still needs. It closes the files that have such batches, waits until trimming has
//! removed them, and then empties the archive. Raft's files have no content, and are left alone.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use tidemark_core::{Commits, Index, PerIndex};
use tidemark_env::{Disk, Env, Lane, state_file};
use tidemark_wire::erasure::{Cleanness, Goal};
use tokio::{
    sync::{Mutex, oneshot, watch},
    time::{Instant, sleep},
};

use super::last_expiry;
use crate::{
    LogClient,
    archive::Archive,
    caretaker::Caretaker,
    store::{BatchStore, batch_folder},
};

/// This file has the cut of the last erasure that this disk has been through. It only spares the archive from being emptied again.
const FILE: &str = "erased";
const VERSION: u32 = 1;

const PAUSE: Duration = Duration::from_millis(100);
const CALL_TIME: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Cleaner {
    env: Env,
    stores: PerIndex<BatchStore>,
    caretakers: PerIndex<Caretaker>,
    archive: Arc<Archive>,
    /// What [`FILE`] says, once it has been read. Held through each attempt.
    erased: Arc<Mutex<Option<Commits>>>,
    has_caught_up: Arc<AtomicBool>,
    /// When the last batches in the closed files expire.
    expiries: watch::Sender<Commits>,
}

impl Cleaner {
    /// Starts with any erasure that finished while the node was away.
    pub fn start(
        env: Env,
        client: LogClient,
        stores: PerIndex<BatchStore>,
        caretakers: PerIndex<Caretaker>,
        archive: Arc<Archive>,
    ) -> Self {
        let cleaner = Self {
            env,
            stores,
            caretakers,
            archive,
            erased: Arc::default(),
            has_caught_up: Arc::default(),
            expiries: watch::Sender::default(),
        };
        cleaner.env.spawn(hurry(client.clone(), cleaner.expiries.subscribe()));
        cleaner.env.spawn(cleaner.clone().catch_up(client));
        cleaner
    }

    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up.load(Relaxed)
    }

    async fn catch_up(self, client: LogClient) {
        let required = loop {
            match client.erasures(Instant::now() + CALL_TIME).await {
                Ok(erasures) => break erasures.required,
                Err(_) => sleep(PAUSE).await,
            }
        };
        while let Some(goal) = required
            && self.clone().clean(goal).await != Cleanness::Clean
        {
            sleep(5 * PAUSE).await;
        }
        self.has_caught_up.store(true, Relaxed);
    }

    /// Does what can be done by now. It runs to its end even if the caller stops waiting.
    pub async fn clean(self, goal: Goal) -> Cleanness {
        let (done, outcome) = oneshot::channel();
        self.env.clone().spawn(async move { drop(done.send(self.attempt(goal.cut).await)) });
        match outcome.await {
            Ok(Ok(cleanness)) => cleanness,
            Ok(Err(error)) => Cleanness::Waiting(format!("its disk failed: {error}")),
            Err(_) => Cleanness::Waiting("it is stopping".into()),
        }
    }

    async fn attempt(&self, cut: Commits) -> io::Result<Cleanness> {
        let Ok(mut erased) = self.erased.try_lock() else {
            return Ok(Cleanness::Waiting("it is removing files".into()));
        };
        if erased.is_none() {
            let load = |disk: &dyn Disk| state_file::load(disk, FILE, VERSION).ok().flatten();
            *erased = Some(self.on_disk(load).await.unwrap_or_default());
        }
        if erased.is_some_and(|erased| erased.reaches(&cut)) {
            return Ok(Cleanness::Clean);
        }
        let expiries = PerIndex::from_fn(|index| self.stores[index].close_files(last_expiry(cut[index])));
        let has_batches = expiries.values().any(Option::is_some);
        let target = expiries.map(|expiry| expiry.unwrap_or_default());
        self.expiries.send_if_modified(|known| std::mem::replace(known, target) != target && has_batches);
        // Until the commits through the cut have been trimmed, repair could fetch one of their batches again.
        if has_batches || self.caretakers.iter().any(|(index, caretaker)| caretaker.trimmed() < cut[index]) {
            return Ok(Cleanness::Waiting(
                "it keeps batches until two live replicas of every partition have saved them, and 30 s more"
                    .into(),
            ));
        }
        let (stores, archive) = (self.stores.clone(), self.archive.clone());
        let remove = move |disk: &dyn Disk| {
            for index in Index::ALL {
                if stores[index].has_released_files()? {
                    return Ok(false);
                }
                disk.sync_dir(&batch_folder(index))?;
            }
            archive.empty()?;
            state_file::save(disk, FILE, VERSION, &cut).map(|()| true)
        };
        if !self.on_disk(remove).await? {
            return Ok(Cleanness::Waiting("it is removing files".into()));
        }
        *erased = Some(cut);
        Ok(Cleanness::Clean)
    }

    async fn on_disk<T: Send + 'static>(&self, job: impl FnOnce(&dyn Disk) -> T + Send + 'static) -> T {
        let disk = self.env.disk();
        self.env.run(Lane::Io(Index::Dense), move || job(&*disk)).await
    }
}

/// A batch that was never ordered, or was trimmed before the node started, is released only when it expires.
async fn hurry(client: LogClient, mut expiries: watch::Receiver<Commits>) {
    while expiries.changed().await.is_ok() {
        let target = *expiries.borrow_and_update();
        while client.hurry_to(target).await.is_err() {
            sleep(5 * PAUSE).await;
        }
    }
}
