//! One barrier for each wave, and what they have shown.
//!
//! A request waits for the next wave, so the wave's barrier begins after the request arrived and therefore
//! covers every delete acknowledged before it. The barrier of any later wave would do as well, so one that
//! is lost or slow delays nobody for long.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tidemark_api::{ApiError, CommitFault, CommitFaultKind, ErrorCode};
use tidemark_consensus::{Barrier, Passed};
use tidemark_core::{
    Closure, Commit, CommitStamp, Commits, Index, Level, PerIndex, ReadTerms, Timestamp, Waiver, WholeThrough,
};
use tidemark_env::Env;
use tidemark_wire::Address;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, timeout_at},
};

use super::wanted::Wanted;
use crate::{
    error::{lost_session, lost_view, no_such_commit, unavailable, unknown_session},
    staleness::{Diverged, History, Now, Sighting},
};

/// With the waves' pace, it also bounds the barriers in flight.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Barriers {
    env: Env,
    barrier: Barrier,
    passed: watch::Sender<Option<Arc<Seen>>>,
    memory: Mutex<Memory>,
    saw_loss: Notify,
}

/// What the barriers up to one wave have shown.
pub struct Seen {
    number: u64,
    pub started: Instant,
    pub newest: PerIndex<CommitStamp>,
    pub leaders: PerIndex<Option<Address>>,
    pub terms: ReadTerms,
    /// See [`ReadTerms::last_before_walls`].
    pub last_before_walls: Commits,
    /// The commits that `terms` are as of. An earlier wave may have seen later ones.
    terms_at: Commits,
    /// See [`Passed::whole_by_clock`].
    pub whole_by_clock: Option<WholeThrough>,
    pub waivers: PerIndex<Option<Waiver>>,
    ceiling: Commits,
}

#[derive(Default)]
struct Memory {
    history: History,
    /// For good: commit numbers no longer mean what they did when this gateway started.
    diverged: Option<Diverged>,
    /// What the latest barrier since then has shown. Only the status uses it.
    closure_after_loss: Option<(Option<Closure>, Option<WholeThrough>)>,
    /// Why the latest barrier failed, if it did.
    failure: Option<String>,
}

impl Seen {
    pub fn commits(&self) -> Commits {
        self.newest.map(|stamp| stamp.commit)
    }

    /// Whether `terms` has every change up to this keyword commit. They can be older than `newest`.
    pub fn has_terms_through(&self, keyword: Commit) -> bool {
        self.terms_at.keyword >= keyword
    }

    /// Whether it shows if each of these numbers, as clients count, is a commit of this history. A shard can serve a commit that
    /// only the leader has applied, and a barrier that misses the leader then has only a ceiling over it.
    pub fn can_judge(&self, named: Commits) -> bool {
        let [known, ceiling] = [self.terms_at, self.ceiling].map(|it| self.terms.numbering.outer_commits(it));
        named.iter().all(|(index, &commit)| commit <= known[index] || commit > ceiling[index])
    }

    /// Refuses a request that names a commit which the log has lost.
    pub fn check_kept(&self, wanted: &Wanted) -> Result<(), ApiError> {
        for index in Index::ALL {
            if let Some(at) = wanted.at[index].filter(|&at| self.terms.is_lost(index, at)) {
                return Err(lost_view(index, at));
            }
        }
        self.check_session_kept(wanted.whole_session())
    }

    pub fn check_session_kept(&self, session: Commits) -> Result<(), ApiError> {
        let lost = session.iter().find(|&(index, &commit)| self.terms.is_lost(index, commit));
        lost.map_or(Ok(()), |(index, &commit)| Err(lost_session(index, commit)))
    }

    /// Refuses commits that certainly did not exist when the barrier began.
    pub fn check_exists(&self, wanted: Commits, session: Commits) -> Result<(), ApiError> {
        match wanted.iter().find(|&(index, &commit)| commit > self.ceiling[index]) {
            Some((index, &commit)) => {
                let error = no_such_commit(index, commit, self.newest[index].commit);
                Err(if commit == session[index] { unknown_session(error) } else { error })
            }
            None => Ok(()),
        }
    }
}

impl Barriers {
    pub fn new(env: Env, barrier: Barrier) -> Arc<Self> {
        Arc::new(Self {
            env,
            barrier,
            passed: watch::Sender::new(None),
            memory: Mutex::default(),
            saw_loss: Notify::new(),
        })
    }

    /// Begins the barrier of one wave.
    pub fn begin(self: &Arc<Self>, wave: u64) {
        let (barriers, deadline) = (self.clone(), Instant::now() + BARRIER_TIMEOUT);
        self.env.spawn(async move {
            match barriers.barrier.pass_now(deadline).await {
                Ok(passed) => barriers.note_passed(wave, &passed),
                Err(error) => barriers.note_failed(error.to_string()),
            }
        });
    }

    fn note_passed(&self, number: u64, passed: &Passed) {
        let Passed { started, stamps, ceiling, heard_leader, .. } = *passed;
        let Passed { clocks, allowances, .. } = passed;
        let sighting = Sighting { started, newest: stamps, allowances, ceiling, heard_leader, clocks };
        let whole_by_clock = passed.whole_by_clock(self.env.now());
        let mut memory = self.memory.lock();
        if memory.diverged.is_some() {
            memory.closure_after_loss = Some((passed.terms.closure, whole_by_clock));
            return;
        }
        let known = memory.history.newest();
        let skipped = known.iter().find(|(index, stamp)| passed.terms.is_skipped(*index, stamp.commit));
        let observed = match skipped {
            Some((index, stamp)) => Err(Diverged { index, commit: stamp.commit }),
            None => memory.history.observe(&sighting, self.now()),
        };
        if let Err(diverged @ Diverged { index, commit }) = observed {
            tracing::error!(%index, %commit, "the log has lost or changed a commit; refusing all reads");
            memory.diverged = Some(diverged);
            self.saw_loss.notify_one();
            return;
        }
        if memory.failure.take().is_some() {
            tracing::info!("a majority of the log's voters answers again");
        }
        let newest = memory.history.newest();
        let ceiling = ceiling.merge(newest.map(|stamp| stamp.commit));
        let seen = Arc::new(Seen {
            number,
            started,
            newest,
            terms: passed.terms.clone(),
            last_before_walls: passed.last_before_walls,
            terms_at: stamps.map(|stamp| stamp.commit),
            whole_by_clock,
            leaders: passed.leaders.clone(),
            waivers: memory.history.waivers(),
            ceiling,
        });
        drop(memory);
        self.passed.send_if_modified(|latest| {
            let is_later = latest.as_ref().is_none_or(|latest| latest.number < number);
            if is_later {
                *latest = Some(seen);
            }
            is_later
        });
    }

    /// The level whose rules requests follow, as of the latest barrier.
    pub fn rules(&self) -> Level {
        let seen = self.passed.borrow().as_ref().map(|seen| seen.terms.level);
        seen.map_or(self.env.level(), |level| level.max(Level::OLDEST))
    }

    /// Whether a later level than the barrier's may govern this keyword commit. Whoever told this gateway of such a commit
    /// has also raised the level that it speaks.
    pub(super) fn may_have_later_rules(&self, seen: &Seen, at: Commit) -> bool {
        !seen.has_terms_through(at) && self.env.level() > seen.terms.level.max(Level::OLDEST)
    }

    fn note_failed(&self, error: String) {
        if self.memory.lock().failure.replace(error.clone()).is_none() {
            tracing::warn!(%error, "a barrier failed");
        }
    }

    fn now(&self) -> Now {
        Now { monotonic: Instant::now(), wall: self.env.now() }
    }

    /// Waits for the barrier of this wave, or of a later one.
    pub async fn pass(&self, wave: u64, deadline: Instant) -> Result<Arc<Seen>, ApiError> {
        self.check_history()?;
        let mut passed = self.passed.subscribe();
        let covers = |seen: &Option<Arc<Seen>>| seen.as_ref().is_some_and(|seen| seen.number >= wave);
        let seen =
            timeout_at(deadline, passed.wait_for(covers)).await.ok().and_then(|seen| seen.ok()?.clone());
        seen.ok_or_else(|| self.no_barrier())
    }

    pub fn no_barrier(&self) -> ApiError {
        let cause = self.memory.lock().failure.clone().unwrap_or_else(|| "the deadline passed".into());
        unavailable(format!(
            "seals could not be checked with a majority of the log's voters ({cause}); try again, and if \
             it lasts, start the voters that /v1/status shows as down. If most are running and wait for those, an admin can \
             run `tidemark admin trust-disks`"
        ))
    }

    /// Waits for a commit that this gateway has seen and the log turns out to lack.
    pub async fn until_loss(&self) -> (Index, CommitStamp) {
        self.saw_loss.notified().await;
        let memory = self.memory.lock();
        let Diverged { index, .. } = memory.diverged.expect("it is set before the notice");
        (index, memory.history.newest()[index])
    }

    pub fn check_history(&self) -> Result<(), ApiError> {
        self.memory.lock().diverged.map_or(Ok(()), |Diverged { index, commit }| {
            let fault = CommitFault { index, commit, kind: CommitFaultKind::Changed };
            let advice = "The log no longer has it as this gateway saw it. Restart the gateway to accept the log's history";
            Err(ApiError::about(ErrorCode::Unavailable, fault, advice))
        })
    }

    /// The latest barrier. It began before the caller's request did, so it proves nothing about seals.
    pub fn seen(&self) -> Option<Arc<Seen>> {
        self.passed.borrow().clone()
    }

    /// That of the latest barrier, with how far the log is whole, even if this gateway heeds no barrier any more.
    pub fn latest_closure(&self) -> Option<(Closure, Option<WholeThrough>)> {
        let heeded = || self.seen().map(|seen| (seen.terms.closure, seen.whole_by_clock));
        let (closure, whole) = self.memory.lock().closure_after_loss.or_else(heeded)?;
        Some((closure?, whole))
    }

    /// The newest commits that a barrier has shown.
    pub fn saved(&self) -> Commits {
        self.seen().map(|seen| seen.commits()).unwrap_or_default()
    }

    /// Whether this gateway has watched each index commit, without which it can tell no commit's age.
    pub fn knows_ages(&self) -> bool {
        self.with_history(|history, now| {
            history.newest().iter().all(|(index, stamp)| history.age_ms(index, stamp, now).is_some())
        })
    }

    /// The time of day, by the voters' clocks if this machine's is slow.
    pub fn wall(&self) -> Timestamp {
        self.with_history(History::wall)
    }

    pub fn with_history<T>(&self, read: impl FnOnce(&History, Now) -> T) -> T {
        let memory = self.memory.lock();
        read(&memory.history, self.now())
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::RoleChange;
    use tidemark_env::Testbed;
    use tidemark_rpc::Rpc;

    use super::*;

    const RENAMED_AT: Commit = Commit(5);

    /// What voters show who have applied this commit.
    fn passed(commit: Commit) -> Passed {
        let mut terms = ReadTerms::default();
        if commit >= RENAMED_AT {
            let change = RoleChange { title: Some("name".into()), ..RoleChange::default() };
            terms.ranking.change(RENAMED_AT, &change);
        }
        Passed {
            stamps: PerIndex::from_fn(|_| CommitStamp { commit, ..CommitStamp::default() }),
            allowances: PerIndex::from_fn(|_| Arc::default()),
            terms,
            last_before_walls: Commits::default(),
            ceiling: Commits::from_fn(|_| RENAMED_AT),
            heard_leader: PerIndex::from_fn(|_| false),
            sources: PerIndex::from_fn(|_| "log:1".into()),
            leaders: PerIndex::from_fn(|_| None),
            clocks: Vec::new(),
            started: Instant::now(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_commit_has_one_set_of_roles_though_a_later_barrier_shows_less() {
        let testbed = Testbed::new(1);
        let env = testbed.env("gateway:1");
        let barriers = Barriers::new(env.clone(), Barrier::start(Rpc::new(env), Vec::new()));
        // The leader has applied the change. The second wave hears only from voters that have not.
        for (wave, commit, title) in [(1, 5, Some("name")), (2, 4, None), (3, 5, Some("name"))] {
            barriers.note_passed(wave, &passed(Commit(commit)));
            let seen = barriers.seen().unwrap();
            assert_eq!(seen.commits().keyword, RENAMED_AT);
            let roles = seen.has_terms_through(RENAMED_AT).then(|| seen.terms.ranking.roles_at(RENAMED_AT));
            assert_eq!(roles.map(|roles| &*roles.title), title, "wave {wave}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_barrier_that_misses_the_leader_cannot_judge_the_commits_up_to_its_ceiling() {
        let env = Testbed::new(1).env("gateway:1");
        let barriers = Barriers::new(env.clone(), Barrier::start(Rpc::new(env), Vec::new()));
        barriers.note_passed(1, &passed(Commit(3)));
        let can_judge = |dense| {
            barriers.seen().unwrap().can_judge(Commits { dense: Commit(dense), ..Commits::default() })
        };
        assert_eq!([3, 4, 5, 6].map(can_judge), [true, false, false, true]);
    }
}
