//! One core in a simulation. Its jobs wait in the real [`Queue`], and each takes the time that a test has set.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tidemark_core::Stake;

use super::{
    batch::{Batch, refusal},
    lines::Kind,
    queue::{Next, Queue},
};
use crate::Env;

pub(crate) type Cost = Arc<dyn Fn(Stake, Kind) -> Duration + Send + Sync>;

pub(crate) struct Job {
    left: Duration,
    is_unwanted: Box<dyn Fn(Instant) -> bool + Send>,
    run: Box<dyn FnOnce() + Send>,
}

#[derive(Clone)]
pub(crate) struct SimulatedCore {
    pub cost: Cost,
    pub queue: Arc<Mutex<Queue<Job, Job>>>,
}

pub(crate) fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

impl SimulatedCore {
    pub fn new(cost: Cost) -> Self {
        Self { cost, queue: Arc::new(Mutex::new(Queue::new(1))) }
    }

    pub fn submit<T, F>(
        &self,
        env: &Env,
        batch: &Batch<T>,
        kind: Kind,
        deadline: Instant,
        jobs: impl IntoIterator<Item = (u16, Stake, F)>,
    ) where
        T: Send + 'static,
        F: FnOnce(&dyn Fn() -> bool) -> T + Send + 'static,
    {
        for (number, stake, job) in jobs {
            let (results, mut queue) = (batch.expect(), self.queue.lock());
            if let Some(refusal) = refusal(queue.wait_of(stake, kind, now()), now(), deadline) {
                results.end(number, Ok(Err(refusal)));
                continue;
            }
            let watched = results.clone();
            let job = Job {
                left: (self.cost)(stake, kind),
                is_unwanted: Box::new(move |now| watched.is_unwanted(deadline, now)),
                run: Box::new(move || results.run(number, deadline, job, None)),
            };
            queue.push(stake, kind, job, now());
        }
        self.dispatch(env);
    }

    fn dispatch(&self, env: &Env) {
        let mut queue = self.queue.lock();
        let Some((turn, Next::Start(mut job) | Next::Resume(mut job))) = queue.next(now()) else { return };
        if (job.is_unwanted)(now()) {
            job.left = Duration::ZERO;
        }
        let (core, own_env, length) = (self.clone(), env.clone(), job.left.min(queue.turn));
        let slowdown = env.0.speed.as_ref().map_or(1, |speed| speed.search_slowdown());
        env.spawn(async move {
            if !length.is_zero() {
                tokio::time::sleep(length * slowdown).await;
            }
            job.left -= length;
            if job.left.is_zero() {
                (job.run)();
                core.queue.lock().end(turn, None, now());
            } else {
                core.queue.lock().end(turn, Some(job), now());
            }
            core.dispatch(&own_env);
        });
    }
}
