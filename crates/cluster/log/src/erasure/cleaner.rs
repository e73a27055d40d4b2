//! Rids one log node's disk of the batches that an erasure covers.
//!
//! It removes no batch that the log still needs. It closes the files that have such batches, waits until trimming has
//! removed them, and then removes what the archive has by then, once the replicas that are up have no need of it.
//! The keyword group's Raft files have the filters of past seals, so those from before the cut go too.

use std::{io, sync::Arc, time::Duration};

use tidemark_consensus::Group;
use tidemark_core::{Commit, Commits, Index, PerIndex};
use tidemark_env::{Disk, Env, Lane, disk::is_full, state_file};
use tidemark_wire::{
    erasure::{Clean, Cleanness, FINISH_TIME, Goal},
    map::TrimPoint,
};
use tokio::{
    sync::{Mutex, oneshot, watch},
    time::{Instant, sleep},
};

use super::last_expiry;
use crate::{
    LogClient,
    archive::{Archive, Contents},
    caretaker::Caretaker,
    health::Health,
    sequencer::State,
    store::{BatchStore, batch_folder},
};

/// This file has the cut of the last erasure that this disk has been through. It only spares the archive from being emptied again.
const FILE: &str = "erased";
const VERSION: u32 = 1;

const PAUSE: Duration = Duration::from_millis(100);
const CALL_TIME: Duration = Duration::from_secs(2);
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// An erasure finishes without a node that is paused or cut off. One that has not asked for this long may have missed one.
const CHECK_LASTS: Duration = Duration::from_secs(10);
/// A node that lacks an erasure's commit, and has got no other for this long, is cut from the leader. It counts as away.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Progress {
    /// What [`FILE`] says, once it has been read.
    erased: Option<Commits>,
    /// A cut, and what the archive had once no other file had a batch from before it.
    to_remove: Option<(Commits, Arc<Contents>)>,
}

#[derive(Clone)]
pub struct Cleaner {
    env: Env,
    client: LogClient,
    keyword: Group<State>,
    stores: PerIndex<BatchStore>,
    caretakers: PerIndex<Caretaker>,
    archive: Arc<Archive>,
    trim_point: watch::Receiver<TrimPoint>,
    health: Health,
    /// Held through each attempt.
    progress: Arc<Mutex<Progress>>,
    /// When the node last asked which erasure had finished, if it has carried that one out.
    checked: watch::Sender<Option<Instant>>,
    /// When the node last let an erasure go on without it.
    excused: watch::Sender<Option<Instant>>,
    /// The keyword commit that the node had when it was last asked to clean, and since when it has been seen there.
    standing: Arc<parking_lot::Mutex<Option<(Commit, Instant)>>>,
    /// When the last batches in the closed files expire.
    expiries: watch::Sender<Commits>,
}

impl Cleaner {
    /// Starts with any erasure that finished while the node was away.
    #[expect(clippy::too_many_arguments, reason = "it cleans every part of the node")]
    pub fn start(
        env: Env,
        client: LogClient,
        keyword: Group<State>,
        stores: PerIndex<BatchStore>,
        caretakers: PerIndex<Caretaker>,
        archive: Arc<Archive>,
        trim_point: watch::Receiver<TrimPoint>,
        health: Health,
    ) -> Self {
        let cleaner = Self {
            env,
            client: client.clone(),
            keyword,
            stores,
            caretakers,
            archive,
            trim_point,
            health,
            progress: Arc::default(),
            standing: Arc::default(),
            excused: watch::Sender::default(),
            checked: watch::Sender::default(),
            expiries: watch::Sender::default(),
        };
        cleaner.env.spawn(hurry(client, cleaner.expiries.subscribe()));
        cleaner.env.spawn(cleaner.clone().keep_up());
        cleaner
    }

    pub fn has_caught_up(&self) -> bool {
        let Some(asked) = *self.checked.borrow() else { return false };
        asked.elapsed() < CHECK_LASTS
            && self.excused.borrow().is_none_or(|excused| asked > excused + FINISH_TIME)
    }

    async fn keep_up(self) {
        let mut reached = None;
        loop {
            let asked = Instant::now();
            let answer = self.client.required_erasure(asked + CALL_TIME).await;
            let required = answer.goal;
            if !answer.is_sure {
                sleep(PAUSE).await;
                continue;
            }
            // A leader that had yet to clean itself may have refilled this node since.
            let is_due =
                |goal: &Goal| required != reached || !self.keyword.has_nothing_before(goal.cut.keyword);
            if let Some(goal) = required.filter(is_due) {
                if !self.progress.lock().await.erased.is_some_and(|erased| erased.reaches(&goal.cut)) {
                    self.checked.send_replace(None);
                }
                // A node that is not ready costs more than a replica that has to copy a peer.
                if self.clone().reach(goal, false).await != Cleanness::Clean {
                    sleep(5 * PAUSE).await;
                    continue;
                }
                reached = required;
            }
            self.checked.send_replace(Some(asked));
            sleep(CHECK_EVERY).await;
        }
    }

    /// Does what can be done by now. It runs to its end even if the caller stops waiting.
    pub async fn clean(self, Clean { goal, has_turn }: Clean) -> Cleanness {
        if !self.health.is_failing() {
            let cleanness = self.clone().reach(goal, !has_turn).await;
            if cleanness == Cleanness::Clean || !self.stands_still_before(goal.cut.keyword) {
                return cleanness;
            }
        }
        self.excused.send_replace(Some(Instant::now()));
        Cleanness::Away
    }

    /// Whether Raft's files wait for this commit, and nothing has come of the log for long.
    fn stands_still_before(&self, cut: Commit) -> bool {
        let (commit, mut standing) = (self.keyword.read(|state| state.newest().commit), self.standing.lock());
        standing.take_if(|(last, _)| *last != commit);
        let (_, since) = standing.get_or_insert((commit, Instant::now()));
        commit < cut && !self.keyword.has_nothing_before(cut) && since.elapsed() >= LONGEST_STANDSTILL
    }

    async fn reach(self, goal: Goal, spares_replicas: bool) -> Cleanness {
        let (done, outcome) = oneshot::channel();
        self.env.clone().spawn(async move { drop(done.send(self.attempt(goal.cut, spares_replicas).await)) });
        match outcome.await {
            Ok(Ok(cleanness)) => cleanness,
            Ok(Err(error)) => Cleanness::Waiting(format!("its disk failed: {error}")),
            Err(_) => Cleanness::Waiting("it is stopping".into()),
        }
    }

    async fn attempt(&self, cut: Commits, spares_replicas: bool) -> io::Result<Cleanness> {
        let Ok(mut progress) = self.progress.try_lock() else {
            return Ok(Cleanness::Waiting("it is removing files".into()));
        };
        let batches = self.remove_batches(&mut progress, cut, spares_replicas).await?;
        let is_raft_clean = self.keyword.forget_before(cut.keyword, &self.client.voter_set()).await?;
        Ok(match batches {
            Cleanness::Clean if !is_raft_clean => Cleanness::Waiting("it is compacting Raft's log".into()),
            batches => batches,
        })
    }

    async fn remove_batches(
        &self,
        progress: &mut Progress,
        cut: Commits,
        spares_replicas: bool,
    ) -> io::Result<Cleanness> {
        let Progress { erased, to_remove } = progress;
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
        let contents = match to_remove.clone().filter(|(listed_for, _)| listed_for.reaches(&cut)) {
            Some((_, contents)) => contents,
            None => match self.list_archive().await? {
                Some(contents) => to_remove.insert((cut, Arc::new(contents))).1.clone(),
                None => return Ok(Cleanness::Waiting("it is removing files".into())),
            },
        };
        if spares_replicas && !self.trim_point.borrow().followed.reaches(&contents.through) {
            return Ok(Cleanness::Waiting("a replica that is behind still reads its archive".into()));
        }
        let archive = self.archive.clone();
        self.on_disk(move |disk| {
            archive.remove(&contents)?;
            // The disk is clean, even if it has no room to say so.
            state_file::save(disk, FILE, VERSION, &cut)
                .or_else(|error| if is_full(&error) { Ok(()) } else { Err(error) })
        })
        .await?;
        *to_remove = None;
        *erased = Some(cut);
        Ok(Cleanness::Clean)
    }

    /// None while a file that the batch stores have released is still among theirs.
    async fn list_archive(&self) -> io::Result<Option<Contents>> {
        let (stores, archive) = (self.stores.clone(), self.archive.clone());
        let list = move |disk: &dyn Disk| {
            for index in Index::ALL {
                if stores[index].has_released_files()? {
                    return Ok(None);
                }
                disk.sync_dir(&batch_folder(index))?;
            }
            archive.contents().map(Some)
        };
        self.on_disk(list).await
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
