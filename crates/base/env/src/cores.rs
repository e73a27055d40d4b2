//! Starts each piece of heavy work on the core that has least of it.
//!
//! The kernel may wake a thread on a busy core while others are idle, and take longer than a search lasts to move it.
//! Some virtual machines do that on purpose, to keep few cores awake. So a thread is bound to the chosen core, but only
//! until it runs there. After that the kernel may move it, as it must when several processes share a machine.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{
    Env,
    lanes::{Lane, lower_priority},
};
pub(crate) use system::Thread;

/// The cores that the process was allowed when it started.
pub(crate) struct Cores {
    numbers: Vec<usize>,
    /// For each, the weight of the work that has been placed on it.
    loads: Mutex<Vec<i32>>,
}

/// One thread's work on one core. It counts there until it is dropped.
pub(crate) struct Place {
    cores: Arc<Cores>,
    index: usize,
    weight: i32,
    is_bound: bool,
}

impl Cores {
    pub fn new() -> Arc<Self> {
        Self::numbered(system::allowed_cores())
    }

    fn numbered(numbers: Vec<usize>) -> Arc<Self> {
        Arc::new(Self { loads: Mutex::new(vec![0; numbers.len()]), numbers })
    }

    /// Of the cores with least work, the first from `near` on. A thread's last core has its data, and is likelier to be
    /// free of other processes.
    pub fn place(self: &Arc<Self>, lane: Lane, near: usize) -> Place {
        let first = self.numbers.partition_point(|&number| number < near);
        let mut loads = self.loads.lock();
        let in_order = (first..loads.len()).chain(0..first);
        let index = in_order.min_by_key(|&index| loads[index]).expect("a process has a core");
        // A core is best shared with work that gives way.
        let weight = Lane::LOWEST_NICE + 1 - lane.nice();
        loads[index] += weight;
        Place { cores: self.clone(), index, weight, is_bound: false }
    }

    /// Moves the calling thread, unless no core has less work than its own.
    pub fn enter(self: &Arc<Self>, lane: Lane) -> Place {
        self.place(lane, Thread::current().core).enter()
    }
}

impl Env {
    /// Makes the calling thread a job's helper, which takes only the time that no lane wants. Helpers are numbered from 0, and
    /// each starts on the core of its number.
    pub fn become_helper(number: usize) {
        const NICE: i32 = Lane::LOWEST_NICE + 5;
        let cores = system::allowed_cores();
        let thread = Thread::current();
        if thread.keep_to(&[cores[number % cores.len()]]) {
            thread.keep_to(&cores);
        }
        lower_priority(NICE);
    }
}

impl Place {
    fn core(&self) -> usize {
        self.cores.numbers[self.index]
    }

    /// Makes a sleeping thread wake here. It must then call [`Self::enter`].
    pub fn bind(&mut self, thread: Thread) {
        self.is_bound = thread.keep_to(&[self.core()]);
    }

    /// Brings the calling thread here, and leaves it free to be moved.
    pub fn enter(mut self) -> Self {
        let thread = Thread::current();
        if !self.is_bound && thread.core != self.core() {
            self.bind(thread);
        }
        if self.is_bound {
            thread.keep_to(&self.cores.numbers);
        }
        self
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.cores.loads.lock()[self.index] -= self.weight;
    }
}

#[cfg(target_os = "linux")]
mod system {
    use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

    /// A thread, and the core on which it was seen.
    #[derive(Clone, Copy)]
    pub struct Thread {
        id: Pid,
        pub core: usize,
    }

    impl Thread {
        pub fn current() -> Self {
            thread_local!(static ID: Pid = gettid());
            Self { id: ID.with(|id| *id), core: sched_getcpu() }
        }

        pub fn is(self, other: Self) -> bool {
            self.id == other.id
        }

        /// False if the system refuses, which only leaves the choice to the kernel.
        pub(super) fn keep_to(self, cores: &[usize]) -> bool {
            let mut set = CpuSet::new();
            cores.iter().filter(|&&core| core < CpuSet::MAX_CPU).for_each(|&core| set.set(core));
            sched_setaffinity(Some(self.id), &set).is_ok()
        }
    }

    /// In order. If they can't be read, a core that does not exist, to which no thread can be bound.
    pub fn allowed_cores() -> Vec<usize> {
        match sched_getaffinity(None) {
            Ok(set) => (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect(),
            Err(_) => vec![usize::MAX],
        }
    }
}

/// Other systems can't bind a thread to a core.
#[cfg(not(target_os = "linux"))]
mod system {
    #[derive(Clone, Copy)]
    pub struct Thread {
        id: std::thread::ThreadId,
        pub core: usize,
    }

    impl Thread {
        pub fn current() -> Self {
            Self { id: std::thread::current().id(), core: 0 }
        }

        pub fn is(self, other: Self) -> bool {
            self.id == other.id
        }

        pub(super) fn keep_to(self, _: &[usize]) -> bool {
            false
        }
    }

    pub fn allowed_cores() -> Vec<usize> {
        vec![0]
    }
}

#[cfg(test)]
mod tests {
    use tidemark_core::Index;

    use super::*;

    #[test]
    fn a_search_takes_a_free_core_and_failing_that_shares_with_a_merge() {
        let cores = Cores::numbered(vec![2, 3, 6, 7]);
        let busy = [(Lane::Apply(Index::Dense), 3), (Lane::Compact(Index::Dense), 3), (Lane::Search, 3)]
            .map(|(lane, near)| cores.place(lane, near));
        assert_eq!(busy.each_ref().map(Place::core), [3, 6, 7]);
        let searches = [(); 2].map(|()| cores.place(Lane::Search, 7));
        assert_eq!(searches.each_ref().map(Place::core), [2, 6]);
        drop(busy);
        assert_eq!(cores.place(Lane::Search, 6).core(), 7);
    }

    #[test]
    fn a_thread_that_was_moved_may_again_run_anywhere() {
        let (cores, before) = (Cores::new(), system::allowed_cores());
        let _places = Vec::from_iter(before.iter().map(|_| cores.enter(Lane::Search)));
        assert_eq!(system::allowed_cores(), before);
    }
}
